//! A transaction's writes, until it commits.
//!
//! They lie in a stack of layers: one at the bottom, one above each savepoint, and one on top for
//! the running statement. Rolling back drops layers, and releasing folds them down. Within a layer,
//! older writes may have been *staged* in the store to keep memory bounded; layers are staged from
//! the bottom up, so a staged write is never newer than one of the same key in memory.
//!
//! Some drivers make a savepoint for each statement, and release none. So all but the last layers are *sealed*:
//! they are set aside, and one layer that sums them up takes their place, until a rollback or a release reaches them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use rookery_kv::{IndexId, IndexSize, KeyRange, Savepoint, Sees, cells};
use rookery_multiraft::{Change, Commit, RunId, Tally, Write};

use super::staged_keys::StagedKeys;

/// So many layers stay as they are when the others are sealed, which is when there are twice as many.
const UNSEALED_LAYERS: usize = 12;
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
#[derive(Clone)]
pub(crate) struct Run {
    pub id: RunId,
    /// The keys of each index lie within these, which spares most reads a look.
    pub bounds: BTreeMap<IndexId, KeyRange>,
    /// And pass this. A transaction's first run, which is often its only one, has none.
    pub keys: Option<Arc<StagedKeys>>,
}

/// Those of `runs` that may have a write for the key.
pub(crate) fn runs_near<'a>(
    runs: impl Iterator<Item = &'a Run>,
    index: IndexId,
    key: &[u8],
) -> impl Iterator<Item = RunId> {
    let mut last: Option<(&Arc<StagedKeys>, bool)> = None;
    let is_near = move |run: &&'a Run| {
        let may_have = run.keys.as_ref().is_none_or(|keys| {
            last = last.filter(|it| Arc::ptr_eq(it.0, keys));
            last.get_or_insert_with(|| (keys, keys.may_have(index, key))).1
        });
        may_have && run.bounds.get(&index).is_some_and(|bounds| bounds.contains(key))
    };
    runs.filter(is_near).map(|run| run.id)
}

impl Run {
    pub fn note<'a>(&self, index: IndexId, keys: impl Iterator<Item = &'a [u8]>) {
        if let Some(filter) = &self.keys {
            keys.for_each(|key| filter.add(index, key));
        }
    }

    pub fn cover(&mut self, index: IndexId, new: KeyRange) {
        let KeyRange { start, end } = self.bounds.remove(&index).unwrap_or_else(|| new.clone());
        self.bounds.insert(index, KeyRange { start: start.min(new.start), end: end.max(new.end) });
    }
}

#[derive(Clone, Default)]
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

    /// Forgets the writes in memory, now that the last run has them.
    pub fn staged(&mut self) {
        let run = self.runs.last_mut().expect("they were staged in it");
        for (index, writes) in std::mem::take(&mut self.memory) {
            let Some(((first, _), (last, _))) =
                writes.first_key_value().zip(writes.last_key_value())
            else {
                continue;
            };
            run.note(index, writes.keys().map(Vec::as_slice));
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

/// While none is sealed, savepoint `n` is the floor of `layers[n]`. The last layer is the statement's.
pub(crate) struct Buffer {
    pub layers: Vec<Layer>,
    /// If there are any, the first of `layers` stands for them.
    sealed: Vec<Layer>,
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer { layers: vec![Layer::default(), Layer::default()], sealed: Vec::new() }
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
            self.fold(self.layers.len() - 1);
        }
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.begin_statement();
        if self.layers.len() > 2 * UNSEALED_LAYERS {
            self.seal();
        }
        self.layers.push(Layer::default());
        Savepoint(self.hidden() + self.layers.len() - 2)
    }

    fn seal(&mut self) {
        if self.sealed.is_empty() {
            self.sealed.push(self.layers[0].clone());
        }
        for layer in Vec::from_iter(self.layers.drain(1..self.layers.len() - UNSEALED_LAYERS)) {
            self.layers[0].absorb(layer.clone());
            self.sealed.push(layer);
        }
    }

    pub fn unseal(&mut self) {
        if self.has_sealed() {
            self.layers.splice(..1, self.sealed.drain(..));
        }
    }

    pub fn has_sealed(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// How many more layers there would be if none were sealed.
    fn hidden(&self) -> usize {
        self.sealed.len().saturating_sub(1)
    }

    /// Returns the runs that are no longer wanted.
    pub fn rollback_to(&mut self, Savepoint(floor): Savepoint) -> Vec<RunId> {
        if floor < self.sealed.len() {
            self.unseal();
        }
        let floor = floor - self.hidden();
        let dropped = self.layers.drain(floor.min(self.layers.len())..);
        let runs = dropped.flat_map(|layer| layer.runs).map(|run| run.id).collect();
        self.layers.resize_with(floor + 2, Layer::default);
        runs
    }

    pub fn release(&mut self, Savepoint(floor): Savepoint) {
        if floor <= 1 {
            self.sealed.clear();
        } else if floor <= self.sealed.len() {
            self.unseal();
        }
        self.fold(floor - self.hidden());
    }

    /// Has the layer beneath `floor` take in those above it.
    fn fold(&mut self, floor: usize) {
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

    #[test]
    fn thousands_of_savepoints_leave_few_layers_to_read_and_each_can_be_returned_to() {
        let visible = |buffer: &Buffer| {
            let mut all = Layer::default();
            buffer.layers.iter().for_each(|layer| all.absorb(layer.clone()));
            format!("{:?}", all.memory)
        };
        let (mut buffer, mut savepoints) = (Buffer::default(), Vec::new());
        for step in 0..3000_usize {
            let write = [Pending::Put(cell(0, step as u8)), Pending::Patch(cell(1, step as u8))];
            buffer.statement().write(INDEX, vec![(step % 23) as u8], write[step % 2].clone());
            savepoints.push((buffer.savepoint(), visible(&buffer)));
            assert_eq!(savepoints.last().unwrap().0, Savepoint(savepoints.len()));
            assert!(buffer.layers.len() <= 2 * UNSEALED_LAYERS + 1);
            let kept = savepoints.len().saturating_sub(step % 41);
            if step % 53 == 0 && kept < savepoints.len() {
                savepoints.truncate(kept + 1);
                buffer.rollback_to(savepoints[kept].0);
                assert_eq!(visible(&buffer), savepoints[kept].1);
            } else if step % 59 == 0 && kept < savepoints.len() {
                let before = visible(&buffer);
                buffer.release(savepoints.split_off(kept)[0].0);
                assert_eq!(visible(&buffer), before);
            }
        }
        assert!(savepoints.len() > 500);
        let before = visible(&buffer);
        assert_eq!(format!("{:?}", buffer.flatten().memory), before);
    }

    #[test]
    fn a_new_key_is_seldom_looked_for_in_the_runs_of_earlier_statements() {
        let key = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()).to_be_bytes();
        let (keys, mut all) = (StagedKeys::after(None).map(Arc::new), Layer::default());
        for id in 0..100 {
            let run = Run { id: RunId(id), bounds: BTreeMap::new(), keys: keys.clone() };
            let mut layer = Layer { runs: vec![run], ..Layer::default() };
            (0..100).for_each(|at| layer.write(INDEX, key(id * 100 + at).into(), Pending::Delete));
            layer.staged();
            all.absorb(layer);
        }
        let near = |number| Vec::from_iter(runs_near(all.runs.iter(), INDEX, &key(number)));
        assert!((0..10_000).all(|number| near(number).contains(&RunId(number / 100))));
        assert!((10_000..20_000).filter(|&number| !near(number).is_empty()).count() < 100);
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
