//! How a move fills a partition's shadows: in numbered batches, through its log.
//!
//! FILL-1. A batch names its move, and how many came before it. It does nothing unless that is just where the
//!         replica stands. So one that is repeated, late or out of turn is harmless, and needs no lock.
//! FILL-2. It changes no content. The archive and the checksums pass over it, and the handover stands for it.

use rookery_kv::{ColumnId, IndexId, IndexSize, cells};
use serde::{Deserialize, Serialize};

use crate::rows::apply::{Applier, push};
use crate::{Change, Shadowing};

const KEY: ColumnId = ColumnId(0);
const ROW: ColumnId = ColumnId(1);
const PATCH: ColumnId = ColumnId(2);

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
}

/// Keys of one index, each with its change, in one buffer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    #[serde(with = "serde_bytes")]
    cells: Vec<u8>,
    count: usize,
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
        let mut cells = cells::iter(&self.cells);
        std::iter::from_fn(move || {
            let key = cells.next()?.1?;
            Some(match cells.next()? {
                (PATCH, Some(patch)) => (key, Change::Patch(patch)),
                (_, Some(row)) => (key, Change::Put(row)),
                (_, None) => (key, Change::Delete),
            })
        })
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
        FillPart { index, discards: false, changes, growth }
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
    pub fn fill(&mut self, fill: &Fill) {
        if self.state.shadowing != Some(fill.at) {
            return; // FILL-1
        }
        self.state.shadowing = Some(fill.at.next());
        for FillPart { index, discards, changes, growth } in &fill.parts {
            let shadow = index.shadow();
            if *discards {
                self.discard(shadow);
            }
            if changes.count() > 0 {
                let prefix = self.state.prefix(self.partition, shadow);
                changes.iter().for_each(|(key, change)| push(self.batch, &prefix, key, change));
                let size = self.state.sizes.entry(shadow).or_default();
                (size.rows, size.bytes) = (size.rows + growth.rows, size.bytes + growth.bytes);
            }
        }
    }
}
