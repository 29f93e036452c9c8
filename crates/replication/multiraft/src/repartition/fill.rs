//! How a move fills a partition's shadows: in numbered batches, through its log.
//!
//! FILL-1. A batch names its move, and how many came before it. It does nothing unless that is just where the
//!         replica stands. So one that is repeated, late or out of turn is harmless, and needs no lock.
//! FILL-2. It changes no content. The archive and the checksums pass over it, and the handover stands for it.
//! FILL-3. Builds of format 12 had new rows kept in *pages*, each one row of the store, until a batch *unpacked* them
//!         into a sorted file. Their entries apply as they did. Now the builder writes the `files`.
//! FILL-4. Such a file may outlast a crash that its batch does not (S5). The log then unpacks the same rows again,
//!         and repeats all that followed.

use std::ops::ControlFlow;

use rookery_kv::{ColumnId, IndexId, IndexSize, cells};
use rookery_storage::{self as storage, Order, Reach, SortedFile, StoreBatch};
use serde::{Deserialize, Serialize};

use crate::rows::apply::{Applier, push};
use crate::rows::state::Prefix;
use crate::{Change, Shadowing};

const KEY: ColumnId = ColumnId(0);
const ROW: ColumnId = ColumnId(1);
const PATCH: ColumnId = ColumnId(2);
/// Pages lie beyond all shadows, so that no file of theirs spans one.
const PAGES: IndexId = IndexId(u32::MAX);
/// Fewer are not worth a file.
const FILE_BYTES_MIN: usize = 1 << 20;
/// The store's other writers wait while it takes note of so much.
const APPENDED_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub at: Shadowing,
    pub parts: Vec<FillPart>,
}

/// What a batch does to one index's shadow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FillPart {
    pub index: IndexId,
    /// The shadow is emptied first.
    pub discards: bool,
    pub changes: Changes,
    pub growth: IndexSize,
    pub paging: Paging,
}

/// FILL-3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Paging {
    None,
    /// The changes are puts, and make a page.
    Page,
    /// Likewise, and then all of the index's pages are unpacked. That keeps the partition's commits waiting.
    LastPage,
}

/// Keys of one index, each with its change, in one buffer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    #[serde(with = "serde_bytes")]
    cells: Vec<u8>,
    count: usize,
}

fn unpacked(cells: &[u8]) -> impl Iterator<Item = (&[u8], Change<'_>)> {
    let mut cells = cells::iter(cells);
    std::iter::from_fn(move || {
        let key = cells.next()?.1?;
        Some(match cells.next()? {
            (PATCH, Some(patch)) => (key, Change::Patch(patch)),
            (_, Some(row)) => (key, Change::Put(row)),
            (_, None) => (key, Change::Delete),
        })
    })
}

impl Changes {
    #[inline]
    pub fn push(&mut self, key: &[u8], change: Change<'_>) {
        cells::push(&mut self.cells, (KEY, Some(key)));
        let cell = match change {
            Change::Put(row) => (ROW, Some(row)),
            Change::Patch(patch) => (PATCH, Some(patch)),
            Change::Delete => (ROW, None),
        };
        cells::push(&mut self.cells, cell);
        self.count += 1;
    }

    /// In the order in which they came.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Change<'_>)> {
        unpacked(&self.cells)
    }

    /// Those that follow the first so many bytes, as long as their keys are less than `end`.
    pub fn slice(&self, after_bytes: usize, end: Option<&[u8]>) -> Changes {
        let (rest, mut slice) = (unpacked(&self.cells[after_bytes..]), Changes::default());
        let within = rest.take_while(|it| end.is_none_or(|end| it.0 < end));
        within.for_each(|(key, change)| slice.push(key, change));
        slice
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn size_bytes(&self) -> usize {
        self.cells.len()
    }
}

impl FillPart {
    pub fn new(index: IndexId) -> FillPart {
        let (changes, growth) = Default::default();
        FillPart { index, discards: false, changes, growth, paging: Paging::None }
    }

    /// Takes the changes of a later one, which does not discard.
    pub fn append(&mut self, later: &FillPart) {
        self.changes.cells.extend_from_slice(&later.changes.cells);
        self.changes.count += later.changes.count;
        self.grow(later.growth);
    }

    pub fn grow(&mut self, by: IndexSize) {
        self.growth.rows += by.rows;
        self.growth.bytes += by.bytes;
    }
}

impl Applier<'_> {
    pub fn fill(&mut self, Fill { at, parts }: &Fill) -> storage::Result<()> {
        if self.state.shadowing != Some(*at) {
            return Ok(()); // FILL-1
        }
        let unpacks = parts.iter().any(|it| it.paging == Paging::LastPage);
        assert!(!unpacks || parts.len() == 1, "APPLY-1: half of a batch is written out");
        for FillPart { index, discards, changes, growth, paging } in parts {
            let shadow = index.shadow();
            if *discards {
                self.discard(shadow);
            }
            let rows = self.state.prefix(self.partition, shadow);
            let pages = self.rows().run(at.run).index(PAGES).index(*index);
            match paging {
                Paging::None => {
                    changes.iter().for_each(|(key, change)| push(self.batch, &rows, key, change));
                }
                Paging::Page => {
                    push(
                        self.batch,
                        &pages,
                        &at.open_round.to_be_bytes(),
                        Change::Put(&changes.cells),
                    );
                }
                Paging::LastPage => self.unpack(&pages, changes, &rows)?,
            }
            if changes.count() > 0 {
                self.grow_shadow(*index, *growth);
            }
        }
        self.state.shadowing = Some(at.next());
        Ok(())
    }

    pub(super) fn grow_shadow(&mut self, index: IndexId, growth: IndexSize) {
        let size = self.state.sizes.entry(index.shadow()).or_default();
        (size.rows, size.bytes) = (size.rows + growth.rows, size.bytes + growth.bytes);
    }

    /// FILL-3. The store must have the entries before this one, which therefore has no other part.
    fn unpack(&mut self, pages: &Prefix, last: &Changes, shadow: &Prefix) -> storage::Result<()> {
        self.write_out()?;
        let (keys, mut read) = (pages.bytes()..&pages.end()[..], Vec::new());
        self.store.snapshot().scan(
            keys,
            Order::Ascending,
            Reach::DiskInPassing,
            &mut |key, page| {
                push(self.batch, pages, &key[pages.bytes().len()..], Change::Delete);
                read.push(page.to_vec());
                ControlFlow::Continue(())
            },
        )?;
        let all = read.iter().chain([&last.cells]);
        let is_small = all.clone().map(Vec::len).sum::<usize>() < FILE_BYTES_MIN;
        let mut rows = Vec::from_iter(all.flat_map(|page| unpacked(page)));
        if is_small {
            rows.into_iter().for_each(|(key, row)| push(self.batch, shadow, key, row));
            return Ok(());
        }
        // Several sources' pages are mingled. A key that two of them had is for the comparison to find.
        rows.sort_by_key(|it| it.0);
        rows.dedup_by_key(|it| it.0);
        let (mut file, mut sorted) = (SortedFile::default(), StoreBatch::default());
        for (key, row) in rows {
            push(&mut sorted, shadow, key, row);
            if sorted.size_bytes() >= APPENDED_BYTES {
                self.store.write_sorted(&mut file, std::mem::take(&mut sorted))?;
            }
        }
        self.store.write_sorted(&mut file, sorted)?;
        self.store.ingest(file)
    }
}
