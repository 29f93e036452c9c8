//! A transaction's writes, until it commits.
//!
//! They lie in a stack of layers: one at the bottom, one above each savepoint, and one on top for
//! the running statement. Rolling back drops layers, and releasing folds them down. Within a layer,
//! older writes may have been *staged* in the store to keep memory bounded; layers are staged from
//! the bottom up, so a staged write is never newer than one of the same key in memory.

use std::collections::BTreeMap;

use rookery_kv::{IndexId, IndexSize, KeyRange, Savepoint, Sees, cells};
use rookery_partition::{Change, Commit, RunId, Tally, Write};

/// What a write costs in memory beyond its key and its row.
const OVERHEAD_BYTES: usize = 96;

#[derive(Clone, Debug)]
pub(crate) enum Pending {
    Put(Vec<u8>),
    Patch(Vec<u8>),
    Delete,
}

impl Pending {
    pub fn as_change(&self) -> Change<'_> {
        match self {
            Pending::Put(row) => Change::Put(row),
            Pending::Patch(patch) => Change::Patch(patch),
            Pending::Delete => Change::Delete,
        }
    }

    pub fn from_change(change: Change<'_>) -> Pending {
        match change {
            Change::Put(row) => Pending::Put(row.to_vec()),
            Change::Patch(patch) => Pending::Patch(patch.to_vec()),
            Change::Delete => Pending::Delete,
        }
    }

    /// The one write that does what `older` and then this would.
    pub fn over(self, older: &Pending) -> Pending {
        match (self, older) {
            (Pending::Patch(patch), Pending::Put(row)) => Pending::Put(cells::merge(row, &patch)),
            (Pending::Patch(patch), Pending::Patch(first)) => {
                Pending::Patch(cells::merge(first, &patch))
            }
            (newer, _) => newer,
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Pending::Put(bytes) | Pending::Patch(bytes) => bytes.len(),
            Pending::Delete => 0,
        }
    }
}

/// Writes that are staged in the store.
pub(crate) struct Run {
    pub id: RunId,
    /// The keys of each index lie within these, which spares most reads a look.
    pub bounds: BTreeMap<IndexId, KeyRange>,
}

impl Run {
    pub fn cover(&mut self, index: IndexId, new: KeyRange) {
        let KeyRange { start, end } = self.bounds.remove(&index).unwrap_or_else(|| new.clone());
        self.bounds.insert(index, KeyRange { start: start.min(new.start), end: end.max(new.end) });
    }
}

#[derive(Default)]
pub(crate) struct Layer {
    /// Oldest first.
    pub runs: Vec<Run>,
    pub memory: BTreeMap<IndexId, BTreeMap<Vec<u8>, Pending>>,
    pub memory_bytes: usize,
    pub growth: Vec<(IndexId, IndexSize)>,
    pub discards: Vec<IndexId>,
    /// What the layer adds to the tenant's size, net of what it frees.
    pub net_bytes: i64,
    pub changes_schema: bool,
}

impl Layer {
    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.runs.is_empty() && self.discards.is_empty()
    }

    pub fn write(&mut self, index: IndexId, key: Vec<u8>, write: Pending) {
        use std::collections::btree_map::Entry;
        self.changes_schema |= index == IndexId::CATALOG;
        match self.memory.entry(index).or_default().entry(key) {
            Entry::Vacant(entry) => {
                self.memory_bytes += entry.key().len() + write.size_bytes() + OVERHEAD_BYTES;
                entry.insert(write);
            }
            Entry::Occupied(mut entry) => {
                let write = write.over(entry.get());
                self.memory_bytes += write.size_bytes();
                self.memory_bytes -= entry.insert(write).size_bytes();
            }
        }
    }

    pub fn writes_to(&self, index: IndexId) -> bool {
        self.memory.contains_key(&index)
            || self.runs.iter().any(|it| it.bounds.contains_key(&index))
    }

    /// Whether memory holds a write for one of `keys`, which all lie in `range`.
    pub fn buffers_any(&self, index: IndexId, keys: &[&[u8]], range: &KeyRange) -> bool {
        self.memory.get(&index).is_some_and(|writes| {
            writes.range::<[u8], _>(range.bounds()).next().is_some()
                && keys.iter().any(|&key| writes.contains_key(key))
        })
    }

    pub fn grow(&mut self, index: IndexId, growth: IndexSize) {
        match self.growth.iter_mut().find(|(grown, _)| *grown == index) {
            Some((_, size)) => {
                (size.rows, size.bytes) = (size.rows + growth.rows, size.bytes + growth.bytes)
            }
            None => self.growth.push((index, growth)),
        }
    }

    pub fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        self.memory.iter().flat_map(|(&index, writes)| {
            writes.iter().map(move |(key, write)| Write { index, key, change: write.as_change() })
        })
    }

    pub fn to_commit(&self, tally: Tally) -> Commit<'_> {
        Commit {
            runs: self.runs.iter().map(|run| run.id).collect(),
            writes: self.writes().collect(),
            growth: self.growth.clone(),
            discards: self.discards.clone(),
            changes_schema: self.changes_schema,
            tally,
            ..Commit::default()
        }
    }

    /// The run that the writes in memory go to next.
    pub fn staging_run(&mut self, new_id: RunId) -> RunId {
        if self.runs.is_empty() {
            self.runs.push(Run { id: new_id, bounds: BTreeMap::new() });
        }
        self.runs[self.runs.len() - 1].id
    }

    /// Forgets the writes in memory, now that the last run has them.
    pub fn staged(&mut self) {
        let run = self.runs.last_mut().expect("they were staged in it");
        for (index, writes) in std::mem::take(&mut self.memory) {
            let Some(((first, _), (last, _))) =
                writes.first_key_value().zip(writes.last_key_value())
            else {
                continue;
            };
            run.cover(
                index,
                KeyRange { start: first.clone(), end: Some(KeyRange::successor(last)) },
            );
        }
        self.memory_bytes = 0;
    }

    fn absorb(&mut self, upper: Layer) {
        if self.is_empty() {
            return *self = upper;
        }
        assert!(upper.runs.is_empty() || self.memory.is_empty(), "layers are staged bottom up");
        self.runs.extend(upper.runs);
        for (index, writes) in upper.memory {
            writes.into_iter().for_each(|(key, write)| self.write(index, key, write));
        }
        upper.growth.into_iter().for_each(|(index, growth)| self.grow(index, growth));
        self.discards.extend(upper.discards);
        self.net_bytes += upper.net_bytes;
        self.changes_schema |= upper.changes_schema;
    }
}

/// Savepoint `n` is the floor of `layers[n]`, and the last layer is the statement's.
pub(crate) struct Buffer {
    pub layers: Vec<Layer>,
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer { layers: vec![Layer::default(), Layer::default()] }
    }
}

impl Buffer {
    pub fn statement(&mut self) -> &mut Layer {
        self.layers.last_mut().expect("there is always a statement's layer")
    }

    /// Oldest first.
    pub fn visible(&self, sees: Sees) -> &[Layer] {
        &self.layers[..self.layers.len() - usize::from(sees == Sees::EarlierStatements)]
    }

    pub fn begin_statement(&mut self) {
        if !self.statement().is_empty() {
            self.release(Savepoint(self.layers.len() - 1));
        }
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.begin_statement();
        self.layers.push(Layer::default());
        Savepoint(self.layers.len() - 2)
    }

    /// Returns the runs that are no longer wanted.
    pub fn rollback_to(&mut self, Savepoint(floor): Savepoint) -> Vec<RunId> {
        let dropped = self.layers.drain(floor.min(self.layers.len())..);
        let runs = dropped.flat_map(|layer| layer.runs).map(|run| run.id).collect();
        self.layers.resize_with(floor + 2, Layer::default);
        runs
    }

    pub fn release(&mut self, Savepoint(floor): Savepoint) {
        while self.layers.len() > floor.max(1) {
            let upper = self.layers.pop().expect("the length was checked");
            self.statement().absorb(upper);
        }
        self.layers.push(Layer::default());
    }

    /// All the writes as one layer.
    pub fn flatten(&mut self) -> &mut Layer {
        self.release(Savepoint(1));
        &mut self.layers[0]
    }

    pub fn memory_bytes(&self) -> usize {
        self.layers.iter().map(|layer| layer.memory_bytes).sum()
    }

    pub fn net_bytes(&self) -> i64 {
        self.layers.iter().map(|layer| layer.net_bytes).sum()
    }

    pub fn growth_bytes(&self, index: IndexId) -> i64 {
        let growth = self.layers.iter().flat_map(|layer| &layer.growth);
        growth.filter(|(grown, _)| *grown == index).map(|(_, size)| size.bytes).sum()
    }
}
