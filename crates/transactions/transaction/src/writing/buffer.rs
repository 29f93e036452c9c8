//! A transaction's writes, until it commits.
//!
//! They lie in a stack of layers: one at the bottom, one above each savepoint, and one on top for
//! the running statement. Rolling back drops layers, and releasing folds them down. Within a layer,
//! older writes may have been *staged* in the store to keep memory bounded; layers are staged from
//! the bottom up, so a staged write is never newer than one of the same key in memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rookery_kv::{IndexId, IndexSize, KeyRange, Savepoint, Sees, cells};
use rookery_multiraft::{Change, Commit, RunId, Tally, Write};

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
        self.memory_bytes += upper.memory_bytes;
        for (index, writes) in upper.memory {
            self.merge(index, writes);
        }
        upper.growth.into_iter().for_each(|(index, growth)| self.grow(index, growth));
        self.discards.extend(upper.discards);
        self.net_bytes += upper.net_bytes;
        self.changes_schema |= upper.changes_schema;
    }

    /// Takes in newer writes, whose bytes are counted already. The fewer are moved to the more, or
    /// releasing many savepoints would move the same writes once for each.
    fn merge(&mut self, index: IndexId, mut moved: BTreeMap<Vec<u8>, Pending>) {
        let kept = self.memory.entry(index).or_default();
        let moves_older = kept.len() < moved.len();
        if moves_older {
            std::mem::swap(kept, &mut moved);
        }
        for (key, write) in moved {
            let mut entry = match kept.entry(key) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => {
                    entry.insert(write);
                    continue;
                }
            };
            let other = entry.insert(Pending::Delete);
            self.memory_bytes -=
                entry.key().len() + OVERHEAD_BYTES + write.size_bytes() + other.size_bytes();
            let merged = if moves_older { other.over(&write) } else { write.over(&other) };
            self.memory_bytes += merged.size_bytes();
            entry.insert(merged);
        }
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
        let floor = floor.clamp(1, self.layers.len());
        let (kept, released) = self.layers.split_at_mut(floor);
        released.iter_mut().for_each(|upper| kept[floor - 1].absorb(std::mem::take(upper)));
        self.layers.truncate(floor);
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

#[cfg(test)]
mod tests {
    use rookery_kv::ColumnId;

    use super::*;

    const INDEX: IndexId = IndexId::FIRST_USER;

    fn cell(column: u16, value: u8) -> Vec<u8> {
        let mut row = Vec::new();
        cells::push(&mut row, (ColumnId(column), Some(&[value][..])));
        row
    }

    #[test]
    fn folding_layers_gives_what_writing_to_one_would_whichever_is_larger() {
        for counts in [[2, 5, 9], [9, 5, 2], [5, 9, 2]] {
            let (mut buffer, mut flat) = (Buffer::default(), Layer::default());
            for (level, count) in (0..).zip(counts) {
                for key in 0..count {
                    let write = match (key + level) % 3 {
                        0 => Pending::Put(cell(0, level)),
                        1 => Pending::Patch(cell(key.into(), level)),
                        _ if level == 2 => Pending::Delete,
                        _ => Pending::Patch(cell(0, level)),
                    };
                    flat.write(INDEX, vec![key], write.clone());
                    buffer.statement().write(INDEX, vec![key], write);
                }
                buffer.savepoint();
            }
            let folded = buffer.flatten();
            assert_eq!(format!("{:?}", folded.memory), format!("{:?}", flat.memory));
            assert_eq!(folded.memory_bytes, flat.memory_bytes);
        }
    }

    /// A write that is moved to another map changes its address.
    #[test]
    fn releasing_savepoints_leaves_the_bulk_of_the_writes_where_they_are() {
        let mut buffer = Buffer::default();
        let mut savepoints = Vec::new();
        for key in 0..8 {
            buffer.statement().write(INDEX, vec![1, key], Pending::Delete);
            savepoints.push(buffer.savepoint());
        }
        (0..200).for_each(|key| buffer.statement().write(INDEX, vec![0, key], Pending::Delete));
        let address = |buffer: &Buffer| {
            let mut maps = buffer.layers.iter().filter_map(|layer| layer.memory.get(&INDEX));
            maps.find_map(|writes| writes.get(&[0, 50][..])).map(std::ptr::from_ref)
        };
        let before = address(&buffer);
        for savepoint in savepoints.into_iter().rev() {
            buffer.release(savepoint);
            assert_eq!(address(&buffer), before);
        }
    }
}
