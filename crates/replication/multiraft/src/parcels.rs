//! A prototype: rows that arrive are stored a whole entry to a row, and later ingested as one sorted file.

use std::ops::ControlFlow;

use rookery_kv::{IndexId, cells};
use rookery_storage::{self as storage, Order, Reach, SortedFile, StoreBatch, StoreWrite};

use crate::apply::{Applier, push};
use crate::{Change, Shadowing};

impl Shadowing {
    pub const PARCELS: IndexId = IndexId(6).shadow();
}

impl Applier<'_> {
    pub fn unpack(&mut self, index: IndexId) -> storage::Result<()> {
        self.write_out()?;
        let parcels = self.state.prefix(self.partition, Shadowing::PARCELS).index(index);
        let shadow = self.state.prefix(self.partition, index.shadow());
        let (mut file, mut written) = (SortedFile::default(), Ok(()));
        let keys = parcels.bytes()..&parcels.end();
        self.store.snapshot().scan(
            keys,
            Order::Ascending,
            Reach::DiskInPassing,
            &mut |key, parcel| {
                let (mut cells, mut rows) =
                    (cells::iter(parcel).flat_map(|it| it.1), StoreBatch::default());
                while let Some((key, row)) = cells.next().zip(cells.next()) {
                    push(&mut rows, &shadow, key, Change::Put(row));
                }
                self.batch.push(StoreWrite::Delete { key });
                written = self.store.write_sorted(&mut file, rows);
                if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            },
        )?;
        written?;
        self.store.ingest(file)
    }
}
