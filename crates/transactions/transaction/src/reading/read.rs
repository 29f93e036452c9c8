//! Reading a view through a transaction's own writes. Locks are not this module's concern.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{self as kv, ColumnSet, Direction, IndexId, KeyRange, Pair, cells};
use rookery_multiraft::{Change, Position, Space, View};
use rookery_storage::{self as storage, Reach};

use crate::Leader;
use crate::locks::{Key, LockRequest};
use crate::transfer::venue::Venue;
use crate::writing::buffer::{Layer, Pending, runs_near};

/// The most rows that one step of a scan reads.
pub(crate) const BATCH_ROWS_MAX: usize = 512;
/// What a miss brings into the cache.
const BLOCK_BYTES: usize = 4 << 10;
/// What the cache spends on a row beyond its bytes.
const CACHED_ROW_OVERHEAD_BYTES: usize = 128;
/// So many misses of a tenant that is short of cache bring in one's blocks, among which are indexes and filters.
const MISSES_PER_CACHED_BLOCK: u32 = 32;
const KEYS_PER_THREAD: usize = 512;
/// Of a scan in bulk.
const BYTES_PER_THREAD: usize = 512 << 10;

pub(crate) struct Reader<'a> {
    pub leader: &'a Leader,
    pub view: &'a Arc<View>,
    /// Oldest first.
    pub layers: &'a [Layer],
    pub unlocked_read: Option<&'a UnlockedRead>,
}

/// A committed row that was just read without a lock, and is likely to be read again under one.
pub(crate) struct UnlockedRead {
    /// The last entry that the view had.
    applied: Position,
    index: IndexId,
    key: Key,
    row: Option<Vec<u8>>,
}

/// One step of a scan.
pub(crate) struct Batch {
    pub rows: Vec<Pair>,
    /// The key that the step read up to, or `None` if it read to the end.
    pub through: Option<Vec<u8>>,
}

/// The first writes of one layer or run within a range, and whether they are all of them.
type Overlay = (Vec<(Vec<u8>, Pending)>, bool);

impl<'a> Reader<'a> {
    pub fn committed(leader: &'a Leader, view: &'a Arc<View>) -> Reader<'a> {
        Reader { leader, view, layers: &[], unlocked_read: None }
    }

    pub async fn unlocked_read(&self, index: IndexId, key: &[u8]) -> kv::Result<UnlockedRead> {
        let row = self.get_stored(Space::Committed(index), key).await?;
        Ok(UnlockedRead { applied: self.view.state.applied, index, key: Key::from_slice(key), row })
    }

    pub async fn get(&self, index: IndexId, key: &[u8]) -> kv::Result<Option<Vec<u8>>> {
        match self.get_inline(index, key).await? {
            Some(row) if self.has_overflow(index) => {
                Box::pin(self.assemble(index, key, &row)).await.map(Some)
            }
            row => Ok(row),
        }
    }

    /// The row as it is stored, with pointers in place of its large cells.
    pub async fn get_inline(&self, index: IndexId, key: &[u8]) -> kv::Result<Option<Vec<u8>>> {
        let mut found: Option<Pending> = None;
        let mut add = |older: &Pending| {
            let write = found.take().map_or_else(|| older.clone(), |newer| newer.over(older));
            !matches!(found.insert(write), Pending::Patch(_))
        };
        'layers: for layer in self.layers.iter().rev() {
            if layer.memory.get(&index).and_then(|writes| writes.get(key)).is_some_and(&mut add) {
                break;
            }
            for run in Vec::from_iter(runs_near(layer.runs.iter().rev(), index, key)) {
                if let Some(value) = self.get_stored(Space::Staged(run, index), key).await?
                    && add(&Pending::from_change(Change::from_staged(&value)))
                {
                    break 'layers;
                }
            }
        }
        match found {
            Some(Pending::Put(row)) => Ok(Some(row)),
            Some(Pending::Delete) => Ok(None),
            Some(Pending::Patch(patch)) => {
                let row = self.get_stored(Space::Committed(index), key).await?;
                Ok(row.map(|row| cells::merge(&row, &patch)))
            }
            None => self.get_stored(Space::Committed(index), key).await,
        }
    }

    /// Whether anything is stored under one of `keys` in one of `spaces`. Other threads do the looking.
    pub async fn finds_any(&self, spaces: Vec<Space>, keys: &[&[u8]]) -> kv::Result<bool> {
        if spaces.is_empty() {
            return Ok(false);
        }
        if let Venue::StandIn(stand_in) = self.leader.venue_of(self.view)? {
            return Box::pin(stand_in.finds_any(spaces, keys)).await;
        }
        let is_crowded = self.leader.allowance.get().is_some_and(|it| it.is_crowded());
        let look = |keys: &[&[u8]]| {
            let (view, spaces, reach) =
                (self.view.clone(), spaces.clone(), self.reach_after_a_miss());
            let keys: Vec<_> = keys.iter().map(|key| Key::from_slice(key)).collect();
            self.leader.env.offload(move || {
                let pairs = spaces.iter().flat_map(|&space| keys.iter().map(move |it| (space, it)));
                pairs.map(|(space, key)| view.get(space, key, reach)).find_map(Result::transpose)
            })
        };
        let parts = keys.chunks(if is_crowded { keys.len() } else { KEYS_PER_THREAD });
        for found in parts.map(look).collect::<Vec<_>>() {
            if found.await.transpose().map_err(|it| self.leader.read_error(it))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A whole index, which must be one that is known to be small.
    pub async fn all(&self, index: IndexId) -> kv::Result<Vec<Pair>> {
        let (mut rest, mut rows) = (KeyRange::ALL, Vec::new());
        while !rest.is_empty() {
            let batch = self.scan(index, &rest, Direction::Forward, BATCH_ROWS_MAX).await?;
            batch.take_from(&mut rest, Direction::Forward);
            rows.extend(batch.rows);
        }
        Ok(rows)
    }

    /// Reads the start of a range that is not empty. Own deletes may leave a batch with no rows.
    pub async fn scan(
        &self,
        index: IndexId,
        range: &KeyRange,
        direction: Direction,
        rows_max: usize,
    ) -> kv::Result<Batch> {
        let batch = self.scan_inline(index, range, direction, rows_max).await?;
        match self.has_overflow(index) {
            true => Box::pin(self.assemble_batch(index, batch)).await,
            false => Ok(batch),
        }
    }

    pub async fn scan_inline(
        &self,
        index: IndexId,
        range: &KeyRange,
        direction: Direction,
        rows_max: usize,
    ) -> kv::Result<Batch> {
        let (rows, complete) =
            self.scan_stored(Space::Committed(index), range, direction, rows_max).await?;
        let overlays = self
            .overlays((index, range, direction), rows_max, complete.then_some(&rows[..]))
            .await?;
        let Batch { rows, mut through } = Batch::new(rows, complete);
        if overlays.iter().all(|(writes, _)| writes.is_empty()) {
            return Ok(Batch { rows, through });
        }
        let beyond = |key: &[u8], through: &Option<Vec<u8>>| match (through, direction) {
            (None, _) => false,
            (Some(through), Direction::Forward) => *key > **through,
            (Some(through), Direction::Backward) => *key < **through,
        };
        let mut merged: BTreeMap<_, _> =
            rows.into_iter().map(|(key, row)| (key, Pending::Put(row))).collect();
        for (writes, complete) in overlays {
            if let Some((last, _)) =
                writes.last().filter(|(last, _)| !complete && !beyond(last, &through))
            {
                through = Some(last.clone());
            }
            for (key, write) in writes {
                let older = merged.remove(&key);
                merged.insert(key, write.over(&older.unwrap_or(Pending::Patch(Vec::new()))));
            }
        }
        let rows = merged.into_iter().filter_map(|(key, write)| match write {
            Pending::Put(row) if !beyond(&key, &through) => Some((key, row)),
            _ => None,
        });
        let mut rows = in_direction(rows, direction, usize::MAX);
        if rows.len() > rows_max {
            rows.truncate(rows_max);
            through = rows.last().map(|(key, _)| key.clone());
        }
        Ok(Batch { rows, through })
    }

    /// Oldest first. `beneath` has the range's committed rows, if they have all been read.
    async fn overlays(
        &self,
        (index, range, direction): (IndexId, &KeyRange, Direction),
        rows_max: usize,
        beneath: Option<&[Pair]>,
    ) -> kv::Result<Vec<Overlay>> {
        let mut overlays: Vec<Overlay> = Vec::new();
        for layer in self.layers {
            for run in &layer.runs {
                if run.bounds.get(&index).is_some_and(|bounds| bounds.overlaps(range)) {
                    let space = Space::Staged(run.id, index);
                    let (rows, complete) =
                        self.scan_stored(space, range, direction, rows_max).await?;
                    let decode = |(key, value): Pair| {
                        (key, Pending::from_change(Change::from_staged(&value)))
                    };
                    overlays.push((rows.into_iter().map(decode).collect(), complete));
                }
            }
            if let Some(writes) = layer.memory.get(&index) {
                // A transaction may have inserted and deleted very many rows, which hide nothing.
                let beneath = beneath.filter(|_| overlays.iter().all(|it| it.0.is_empty()));
                let matters = |&(key, write): &(&Vec<u8>, &Pending)| {
                    let by_key = |row: &Pair| match direction {
                        Direction::Forward => row.0.cmp(key),
                        Direction::Backward => key.cmp(&row.0),
                    };
                    !matches!(write, Pending::Delete)
                        || beneath.is_none_or(|rows| rows.binary_search_by(by_key).is_ok())
                };
                let writes = writes.range::<[u8], _>(range.bounds()).filter(matters);
                let writes = in_direction(
                    writes.map(|(key, it)| (key.clone(), it.clone())),
                    direction,
                    rows_max,
                );
                let complete = writes.len() < rows_max;
                overlays.push((writes, complete));
            }
        }
        Ok(overlays)
    }

    pub async fn get_stored(&self, space: Space, key: &[u8]) -> kv::Result<Option<Vec<u8>>> {
        if let Venue::StandIn(stand_in) = self.leader.venue_of(self.view)? {
            return Box::pin(stand_in.get(space, key)).await;
        }
        if let Some(seen) = self.unlocked_read
            && matches!(space, Space::Committed(index) if index == seen.index)
            && (seen.applied, &seen.key[..]) == (self.view.state.applied, key)
        {
            return Ok(seen.row.clone());
        }
        match self.view.get(space, key, Reach::Memory) {
            Err(storage::Error::NotInMemory) if self.leader.store.reads_quickly() => {
                self.view.get(space, key, self.reach_for_a_row(space))
            }
            Err(storage::Error::NotInMemory) => {
                let (view, key) = (self.view.clone(), key.to_vec());
                let reach = self.reach_for_a_row(space);
                self.leader.env.offload(move || view.get(space, &key, reach)).await
            }
            read => read,
        }
        .inspect(|row| row.iter().for_each(|row| self.touch(space, key, row)))
        .map_err(|it| self.leader.read_error(it))
    }

    pub async fn scan_stored(
        &self,
        space: Space,
        range: &KeyRange,
        direction: Direction,
        rows_max: usize,
    ) -> kv::Result<(Vec<Pair>, bool)> {
        if let Venue::StandIn(stand_in) = self.leader.venue_of(self.view)? {
            return Box::pin(stand_in.scan(space, range, direction, rows_max)).await;
        }
        match self.view.scan(space, range, direction, rows_max, Reach::Memory) {
            Err(storage::Error::NotInMemory) => {
                let (view, range) = (self.view.clone(), range.clone());
                let reach = self.reach_after_a_miss();
                self.leader
                    .env
                    .offload(move || view.scan(space, &range, direction, rows_max, reach))
                    .await
            }
            read => read,
        }
        .inspect(|(rows, _)| rows.iter().for_each(|(key, row)| self.touch(space, key, row)))
        .map_err(|it| self.leader.read_error(it))
    }

    /// The first committed rows as they are stored, up to about so many bytes. Other threads read them,
    /// and leave nothing in the cache.
    pub async fn scan_in_bulk(
        &self,
        index: IndexId,
        range: &KeyRange,
        bytes_max: usize,
    ) -> kv::Result<Batch> {
        if let Venue::StandIn(_) = self.leader.venue_of(self.view)? {
            return self.scan_inline(index, range, Direction::Forward, BATCH_ROWS_MAX).await;
        }
        let (mut rest, mut rows) = (range.clone(), Vec::new());
        while rows.is_empty() && !rest.is_empty() {
            rows = self.take_parts(index, &mut rest, bytes_max).await?;
        }
        Ok(Batch::new(rows, rest.is_empty()))
    }

    /// Reads the first parts of `range` side by side, and takes them off it. They may have no rows.
    async fn take_parts(
        &self,
        index: IndexId,
        range: &mut KeyRange,
        bytes_max: usize,
    ) -> kv::Result<Vec<Pair>> {
        let (env, threads) = (&self.leader.env, (bytes_max / BYTES_PER_THREAD).max(1));
        let (mut rest, mut scans) = (range.clone(), Vec::new());
        while scans.len() < threads && !rest.is_empty() {
            let (view, beyond) = (self.view.clone(), rest.clone());
            let divide = move || view.first_part(index, &beyond, BYTES_PER_THREAD);
            let part = if threads > 1 { env.offload(divide).await } else { None };
            // A part that has more than was guessed wastes those after it, so it has some slack.
            let bytes_max = match part {
                Some(_) => 2 * BYTES_PER_THREAD,
                None => bytes_max - scans.len() * BYTES_PER_THREAD,
            };
            let part = part.unwrap_or(rest);
            rest = part
                .end
                .clone()
                .map_or(KeyRange::EMPTY, |start| KeyRange { start, end: range.end.clone() });
            let view = self.view.clone();
            scans.push((
                rest.clone(),
                env.offload(move || read_in_bulk(&view, index, &part, bytes_max)),
            ));
        }
        let mut rows = Vec::new();
        for (rest, scan) in scans {
            let mut batch = scan.await.map_err(|it| self.leader.read_error(it))?;
            rows.append(&mut batch.rows);
            match batch.through {
                Some(last) => {
                    range.take_through(&last, Direction::Forward);
                    break;
                }
                None => *range = rest,
            }
        }
        Ok(rows)
    }

    /// The store has a limit of its own on what long scans leave in the cache.
    pub fn reach_after_a_miss(&self) -> Reach {
        self.leader.meter().count_cache_miss();
        self.leader.preloading.note_miss();
        let may_cache = self.leader.allowance.get().is_none_or(|it| it.may_cache(BLOCK_BYTES));
        if may_cache { Reach::Disk } else { Reach::DiskInPassing }
    }

    /// After a miss by key. A row takes about a tenth of its block, so a tenant that misses much spends its share on rows.
    pub fn reach_for_a_row(&self, space: Space) -> Reach {
        let Leader { allowance, preloading, store, .. } = self.leader;
        let (Space::Committed(index), Some(allowance)) = (space, allowance.get()) else {
            return self.reach_after_a_miss();
        };
        if allowance.has_cache_to_spare() {
            return self.reach_after_a_miss();
        }
        self.leader.meter().count_cache_miss();
        let is_turn_of_blocks = preloading.note_miss().is_multiple_of(MISSES_PER_CACHED_BLOCK);
        let size = self.view.state.sizes.get(&index).copied().unwrap_or_default();
        let row_bytes = (size.bytes.max(0) / size.rows.max(1)) as usize + CACHED_ROW_OVERHEAD_BYTES;
        if is_turn_of_blocks && allowance.may_cache(BLOCK_BYTES) {
            Reach::Disk
        } else if store.has_room_for_rows() || allowance.may_cache(row_bytes.min(BLOCK_BYTES)) {
            Reach::DiskForRow
        } else {
            Reach::DiskInPassing
        }
    }

    pub fn touch(&self, space: Space, key: &[u8], row: &[u8]) {
        if let Space::Committed(index) = space {
            self.leader.meter().working_set.touch(index, key, row);
        }
    }

    /// Whether this reader and `other` find the same under `claim`.
    pub async fn agrees_with(&self, other: &Reader<'_>, claim: &LockRequest) -> kv::Result<bool> {
        if claim.index == IndexId::NAMES {
            return Ok(self.view.state.schema == other.view.state.schema);
        }
        let mut rest = claim.to_range();
        while !rest.is_empty() {
            let ours = self.scan(claim.index, &rest, Direction::Forward, BATCH_ROWS_MAX).await?;
            let mut theirs = Vec::new();
            let mut passed = ours.take_from(&mut rest, Direction::Forward);
            while !passed.is_empty() && theirs.len() <= ours.rows.len() {
                let batch =
                    other.scan(claim.index, &passed, Direction::Forward, BATCH_ROWS_MAX).await?;
                batch.take_from(&mut passed, Direction::Forward);
                theirs.extend(batch.rows);
            }
            let same = |(ours, theirs): (&Pair, &Pair)| {
                ours.0 == theirs.0 && same_cells(&ours.1, &theirs.1, claim)
            };
            if ours.rows.len() != theirs.len() || !ours.rows.iter().zip(&theirs).all(same) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn read_in_bulk(
    view: &View,
    index: IndexId,
    range: &KeyRange,
    bytes_max: usize,
) -> storage::Result<Batch> {
    let (mut rows, mut bytes, space) = (Vec::new(), 0, Space::Committed(index));
    view.visit(space, range, Direction::Forward, Reach::DiskInPassing, |key, row| {
        rows.push((key.to_vec(), row.to_vec()));
        bytes += key.len() + row.len();
        if bytes < bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(Batch::new(rows, bytes < bytes_max))
}

fn same_cells(one: &[u8], other: &[u8], claim: &LockRequest) -> bool {
    let used = |cell: &cells::Cell<'_>| ColumnSet::of(cell.0).overlaps(claim.access.reads());
    cells::iter(one).filter(used).eq(cells::iter(other).filter(used))
}

impl Batch {
    /// The first rows of a range, which may be all of them.
    pub fn new(rows: Vec<Pair>, complete: bool) -> Batch {
        Batch { through: rows.last().filter(|_| !complete).map(|(key, _)| key.clone()), rows }
    }

    /// Cuts off and returns the part of `range` that this batch covers.
    pub fn take_from(&self, range: &mut KeyRange, direction: Direction) -> KeyRange {
        match &self.through {
            Some(through) => range.take_through(through, direction),
            None => std::mem::replace(range, KeyRange::EMPTY),
        }
    }
}

fn in_direction<T>(
    items: impl DoubleEndedIterator<Item = T>,
    direction: Direction,
    count: usize,
) -> Vec<T> {
    match direction {
        Direction::Forward => items.take(count).collect(),
        Direction::Backward => items.rev().take(count).collect(),
    }
}

impl Leader {
    /// A damaged node hands over what it leads, and the statement is then sent again. If it still leads
    /// after a while, no other replica can take over, and a retry would be in vain.
    pub(crate) fn read_error(&self, error: storage::Error) -> kv::Error {
        const HANDOVER_MAX: std::time::Duration = std::time::Duration::from_secs(5);
        let now = self.env.now();
        match error {
            storage::Error::Damaged(_)
                if now > *self.damaged_at.get_or_init(|| now) + HANDOVER_MAX =>
            {
                kv::Error::Disk(
                    "stored rows are damaged, and no other replica can serve them".into(),
                )
            }
            error => disk_error(error),
        }
    }
}

pub fn disk_error(error: storage::Error) -> kv::Error {
    match error {
        // The store has raised the alarm, and the node is about to start over.
        storage::Error::Damaged(_) => kv::Error::LeaderLost,
        storage::Error::NoRoom(_) => kv::Error::NoRoomToSpill(error.to_string()),
        storage::Error::SnapshotReleased => kv::Error::SnapshotTooOld,
        _ => kv::Error::Disk(error.to_string()),
    }
}
