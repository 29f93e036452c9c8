//! A partition's rows at one place in its log.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use parking_lot::RwLock;
use rookery_kv::{Direction, IndexId, KeyRange, Pair};
use rookery_layout::PartitionId;
use rookery_storage::{self as storage, Order, Reach, Snapshot, Store, Visit};

use crate::repartition::fold::lay_over;
use crate::rows::state::Prefix;
use crate::{Change, RunId, Shadowing, State};

/// A scan returns at most this much at once, plus one row.
const SCAN_BYTES_MAX: usize = 256 << 10;
/// A shadow is read ahead of its index by this many entries at first, and then by ever more.
const ENTRIES_AHEAD_MIN: usize = 8;
/// A scan that must not block gives up once it has passed this many rows that have left.
const MARKS_PASSED_MAX: usize = 2048;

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

type Scan<'a> = dyn Fn(&KeyRange, &mut Visit<'_>) -> storage::Result<()> + 'a;
type VisitBoth<'a> = dyn FnMut(&[u8], Option<&[u8]>, Option<&[u8]>) -> ControlFlow<()> + 'a;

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
        let Some(overlay) = self.overlay(space) else { return self.get_beneath(space, key, reach) };
        Ok(match self.get_beneath(overlay, key, reach)? {
            None => self.get_beneath(space, key, reach)?,
            Some(entry) if Shadowing::is_mark(&entry) => None,
            Some(entry) => {
                lay_over(self.get_beneath(space, key, reach)?.as_deref(), &entry).map(Vec::from)
            }
        })
    }

    /// It heeds no overlay.
    pub(crate) fn get_beneath(
        &self,
        space: Space,
        key: &[u8],
        reach: Reach,
    ) -> storage::Result<Option<Vec<u8>>> {
        let value =
            self.snapshot.read_recursive().get(self.prefix(space).then(key).bytes(), reach)?;
        if let Some(pages) = self.pages(space) {
            return match value {
                Some(own) => Ok(Shadowing::unless_void(&own).map(Vec::from)),
                None => self.paged_mark(&pages, key, reach), // PAGE-2
            };
        }
        Ok(if self.is_adopted(space) {
            value.and_then(|it| unmark(&it).map(Vec::from))
        } else {
            value
        })
    }

    /// The start of `range` with about so many `bytes` of an index's rows, unless it has fewer or that cannot be told. It blocks.
    pub fn first_part(&self, index: IndexId, range: &KeyRange, bytes: usize) -> Option<KeyRange> {
        let all_bytes = self.state.sizes.get(&index).filter(|it| it.bytes > bytes as i64)?.bytes;
        let prefix = self.prefix(Space::Committed(index));
        let (all, start) = (prefix.bytes()..&prefix.end()[..], prefix.clone().then(&range.start));
        let end =
            self.snapshot().key_beyond(all, start.bytes(), bytes as f64 / all_bytes as f64)?;
        let end = end.strip_prefix(prefix.bytes()).filter(|it| range.contains(it))?;
        Some(KeyRange { start: range.start.clone(), end: Some(end.to_vec()) })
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
        let Some(overlay) = self.overlay(space) else {
            return self.visit_beneath(space, range, direction, reach, visit);
        };
        let mut marks_left = if reach == Reach::Memory { MARKS_PASSED_MAX } else { usize::MAX };
        self.visit_both([space, overlay], range, direction, reach, &mut |key, row, entry| {
            if let Some(row) = entry.map_or(row.map(Into::into), |entry| lay_over(row, entry)) {
                return visit(key, &row);
            }
            marks_left -= 1;
            if marks_left > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        if marks_left > 0 { Ok(()) } else { Err(storage::Error::NotInMemory) }
    }

    fn visit_both(
        &self,
        [rows, entries]: [Space; 2],
        range: &KeyRange,
        direction: Direction,
        reach: Reach,
        visit: &mut VisitBoth<'_>,
    ) -> storage::Result<()> {
        let scan = |space| {
            move |range: &KeyRange, visit: &mut Visit<'_>| {
                self.visit_beneath(space, range, direction, reach, visit)
            }
        };
        merge_join([&scan(rows), &scan(entries)], range, direction, visit)
    }

    fn visit_beneath(
        &self,
        space: Space,
        range: &KeyRange,
        direction: Direction,
        reach: Reach,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> storage::Result<()> {
        let Some(pages) = self.pages(space) else {
            return self.visit_stored(space, range, direction, reach, visit);
        };
        // PAGE-2.
        merge_join(
            [
                &|range, visit| self.visit_pages(&pages, range, direction, reach, visit),
                &|range, visit| self.visit_stored(space, range, direction, reach, visit),
            ],
            range,
            direction,
            &mut |key, mark, own| match own.map_or(mark, Shadowing::unless_void) {
                Some(entry) => visit(key, entry),
                None => ControlFlow::Continue(()),
            },
        )
    }

    fn visit_stored(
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
        let listed = self.state.adopted.keys().map(|it| it.live()).filter(|&it| it >= from);
        Ok(listed.chain(stored).min())
    }

    /// The same, of the indexes that a run may have changes of, or else of those whose shadows may have rows.
    pub fn next_in_run(
        &self,
        run: Option<RunId>,
        from: IndexId,
    ) -> storage::Result<Option<IndexId>> {
        let Some(run) = run.or(self.state.shadowing.map(|it| it.run)) else { return Ok(None) };
        self.first_stored(Prefix::rows(self.partition, self.state.generation).run(run), from)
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

    fn overlay(&self, space: Space) -> Option<Space> {
        let Space::Committed(index) = space else { return None };
        self.state.overlay(index).map(|run| Space::Staged(run, index))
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

/// A scan cannot be paused, so the entries are read ahead, some at a time.
fn merge_join(
    [rows, entries]: [&Scan<'_>; 2],
    range: &KeyRange,
    direction: Direction,
    visit: &mut VisitBoth<'_>,
) -> storage::Result<()> {
    let (mut rest, mut ahead) = (range.clone(), ENTRIES_AHEAD_MIN);
    let (mut bytes, mut ends) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let mut through = None;
        entries(&rest, &mut |key, entry| {
            let start = bytes.len();
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(entry);
            ends.push((start, start + key.len(), bytes.len()));
            if ends.len() < ahead && bytes.len() < SCAN_BYTES_MAX {
                return ControlFlow::Continue(());
            }
            through = Some(key.to_vec());
            ControlFlow::Break(())
        })?;
        let covered = match through {
            Some(through) => rest.take_through(&through, direction),
            None => std::mem::replace(&mut rest, KeyRange::EMPTY),
        };
        let mut page = ends.iter().map(|it| (&bytes[it.0..it.1], &bytes[it.1..it.2])).peekable();
        let mut visit_row = |key: &[u8], row: &[u8]| {
            let is_before = |next: &(&[u8], _)| match direction {
                Direction::Forward => next.0 < key,
                Direction::Backward => next.0 > key,
            };
            while let Some((key, entry)) = page.next_if(is_before) {
                visit(key, None, Some(entry))?;
            }
            visit(key, Some(row), page.next_if(|next| next.0 == key).map(|next| next.1))
        };
        let mut flow = ControlFlow::Continue(());
        rows(&covered, &mut |key, row| {
            flow = visit_row(key, row);
            flow
        })?;
        if flow.is_break() || page.any(|(key, entry)| visit(key, None, Some(entry)).is_break()) {
            break;
        }
        bytes.clear();
        ends.clear();
        ahead = ahead.saturating_mul(4);
    }
    Ok(())
}

/// An index that adopted a run holds staged changes among the plain rows written since.
fn unmark(value: &[u8]) -> Option<&[u8]> {
    match Change::from_staged(value) {
        Change::Put(row) | Change::Patch(row) => Some(row),
        Change::Delete => None,
    }
}
