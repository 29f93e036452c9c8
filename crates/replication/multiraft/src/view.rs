//! A partition's rows at one place in its log.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use parking_lot::RwLock;
use rookery_kv::{Direction, IndexId, KeyRange, Pair};
use rookery_layout::PartitionId;
use rookery_storage::{self as storage, Order, Reach, Snapshot, Store};

use crate::state::Prefix;
use crate::{Change, RunId, State};

/// A scan returns at most this much at once, plus one row.
const SCAN_BYTES_MAX: usize = 256 << 10;

/// A consistent, durable state: it holds the commits up to `state.applied`, whole, and no others.
pub struct View {
    pub partition: PartitionId,
    pub state: Arc<State>,
    /// Its readers never queue behind a writer, which may be waiting for a read from disk.
    snapshot: RwLock<Arc<dyn Snapshot>>,
}

/// One ordered map within a view.
#[derive(Clone, Copy, Debug)]
pub enum Space {
    Committed(IndexId),
    /// Its values are read with [`crate::Change::from_staged`].
    Staged(RunId, IndexId),
}

impl Clone for View {
    fn clone(&self) -> View {
        View::new(self.partition, self.state.clone(), self.snapshot())
    }
}

impl View {
    pub fn new(partition: PartitionId, state: Arc<State>, snapshot: Arc<dyn Snapshot>) -> View {
        View { partition, state, snapshot: RwLock::new(snapshot) }
    }

    /// Of whatever the store has of a replica, which is not woken. It blocks.
    pub fn at_rest(partition: PartitionId, store: &dyn Store) -> storage::Result<Option<View>> {
        let snapshot = store.snapshot();
        let state = State::read(partition, &*snapshot)?;
        Ok(state.map(|state| View::new(partition, state.into(), snapshot)))
    }

    pub fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.snapshot.read_recursive().clone()
    }

    /// Blocks. `snapshot` must hold the same under [`View::keys`], or fail every read.
    pub fn replace_snapshot(&self, mut snapshot: Arc<dyn Snapshot>) {
        std::mem::swap(&mut *self.snapshot.write(), &mut snapshot);
    }

    /// All that it may read of the store.
    pub fn keys(&self) -> Range<Vec<u8>> {
        let rows = Prefix::rows(self.partition, self.state.generation);
        rows.bytes().to_vec()..rows.end()
    }

    pub fn get(&self, space: Space, key: &[u8], reach: Reach) -> storage::Result<Option<Vec<u8>>> {
        let value =
            self.snapshot.read_recursive().get(self.prefix(space).then(key).bytes(), reach)?;
        Ok(if self.is_adopted(space) {
            value.and_then(|it| unmark(&it).map(Vec::from))
        } else {
            value
        })
    }

    /// The first rows of `range`, and whether they are all of them.
    pub fn scan(
        &self,
        space: Space,
        range: &KeyRange,
        direction: Direction,
        rows_max: usize,
        reach: Reach,
    ) -> storage::Result<(Vec<Pair>, bool)> {
        let (mut rows, mut bytes, mut complete) = (Vec::new(), 0, true);
        let prefix_bytes = self.prefix(space).bytes().len();
        self.visit(space, range, direction, reach, |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            bytes += prefix_bytes + key.len() + value.len();
            complete = rows.len() < rows_max && bytes < SCAN_BYTES_MAX;
            if complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok((rows, complete))
    }

    /// Shows `visit` each key and row of `range`, until it breaks.
    pub fn visit(
        &self,
        space: Space,
        range: &KeyRange,
        direction: Direction,
        reach: Reach,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> storage::Result<()> {
        let (prefix, adopted) = (self.prefix(space), self.is_adopted(space));
        let start = prefix.clone().then(&range.start);
        let end =
            range.end.as_ref().map_or_else(|| prefix.end(), |end| [prefix.bytes(), end].concat());
        let order = match direction {
            Direction::Forward => Order::Ascending,
            Direction::Backward => Order::Descending,
        };
        let snapshot = self.snapshot.read_recursive();
        snapshot.scan(start.bytes()..&end, order, reach, &mut |key, value| match if adopted {
            unmark(value)
        } else {
            Some(value)
        } {
            Some(value) => visit(&key[prefix.bytes().len()..], value),
            None => ControlFlow::Continue(()),
        })
    }

    /// The first index from `from` on that may have rows. It asks the store and believes no count, so it blocks.
    pub fn next_index(&self, from: IndexId) -> storage::Result<Option<IndexId>> {
        let stored =
            self.first_stored(Prefix::rows(self.partition, self.state.generation), from)?;
        Ok(self.state.adopted.range(from..).map(|it| *it.0).take(1).chain(stored).min())
    }

    /// The same, of the indexes whose shadows may have rows.
    pub fn next_shadowed(&self, from: IndexId) -> storage::Result<Option<IndexId>> {
        let Some(shadowing) = self.state.shadowing else { return Ok(None) };
        self.first_stored(
            Prefix::rows(self.partition, self.state.generation).run(shadowing.run),
            from,
        )
    }

    fn first_stored(&self, indexes: Prefix, from: IndexId) -> storage::Result<Option<IndexId>> {
        let (start, end) = (indexes.clone().index(from), indexes.clone().index(IndexId(u32::MAX)));
        let (keys, mut first) = (start.bytes()..end.bytes(), None);
        self.snapshot().scan(keys, Order::Ascending, Reach::DiskInPassing, &mut |key, _| {
            first = key[indexes.bytes().len()..].first_chunk().copied();
            ControlFlow::Break(())
        })?;
        Ok(first.map(|id| IndexId(u32::from_be_bytes(id))))
    }

    fn is_adopted(&self, space: Space) -> bool {
        matches!(space, Space::Committed(index) if self.state.adopted.contains_key(&index))
    }

    fn prefix(&self, space: Space) -> Prefix {
        match space {
            Space::Committed(index) => self.state.prefix(self.partition, index),
            Space::Staged(run, index) => {
                Prefix::rows(self.partition, self.state.generation).run(run).index(index)
            }
        }
    }
}

/// An index that adopted a run holds staged changes among the plain rows written since.
fn unmark(value: &[u8]) -> Option<&[u8]> {
    match Change::from_staged(value) {
        Change::Put(row) | Change::Patch(row) => Some(row),
        Change::Delete => None,
    }
}
