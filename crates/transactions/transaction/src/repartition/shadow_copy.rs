//! The two ends of a bulk copy into shadows: finding the rows that leave a source, and writing at a target.
//!
//! A source goes in order of key. It commits its marks, and then each target its share, by itself.
//!
//! COPY-1. A target keeps a *cursor* for each stream, in the same entry as the rows: it has had its
//!         share of all keys before that. It takes a batch only from there on, so none counts twice.
//! COPY-2. A batch is for one round of one move, and is refused in any other. It shares the lock on
//!         the move's record until it is applied, so no step comes in between.
//! COPY-3. Where a parent is may change between two attempts, and its child must not be sent to two targets
//!         or to none. So a source has a cursor too. Before it, the marks say where rows go. From it on,
//!         one attempt decides, and any other that began from the same cursor fails before it sends.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use rookery_kv::{
    self as kv, Access, ColumnSet, Direction, IndexId, IndexSize, KeyRange, PackedRows,
    Transaction, cells,
};
use rookery_layout::{Destination, PartitionId, Placement, Transition};
use rookery_multiraft::{Change, Commit, Shadowing, Space, View, Write};
use rookery_runtime::format;
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::leader::{OnApply, uphold};
use crate::locks::{Key, LockRequest};
use crate::reading::read::{Reader, disk_error};
use crate::repartition::shadow::{IndexKey, STEP};
use crate::repartition::shadow_entry::{Placer, ROWS_BEFORE_SEEK, Step, growth, marked_for, walk};
use crate::writing::overflow::{
    INLINE_ROW_BYTES_MAX, PIECES_AT_ONCE, has_pointers, piece_keys, whole_bytes,
};
use crate::{Leader, LocalTransaction, Presence};

/// Other commits wait behind each entry, in the log and in the store.
pub(crate) const ENTRY_COST_BYTES: usize = 256 << 10;
/// What a row costs to copy besides its bytes.
const ROW_OVERHEAD_BYTES: usize = 64;
/// Passing a row that stays costs much less than copying it.
const PASSED_BYTES_PER_COPIED_BYTE: usize = 16;
/// A shadow with more entries is not searched for marks.
const ENTRIES_SEARCHED_MAX: usize = 1 << 16;

/// One index, on its way from one source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyStream {
    pub shadowing: Shadowing,
    pub index: IndexId,
    pub source: PartitionId,
}

#[derive(Serialize, Deserialize)]
pub struct CopyBatch {
    pub stream: CopyStream,
    /// The rows are the target's whole share of this, but for those that are noted in the open round.
    pub range: KeyRange,
    /// As entries of the shadow.
    pub rows: PackedRows,
    /// Another source may have sent the same keys. The row that came first then stays, and the key is
    /// noted as written, so that the next round finds out whether both sources still have it.
    pub may_repeat_keys: bool,
}

/// The first key that is still to come, if any is.
pub type Cursor = Option<Vec<u8>>;

/// The rows of a range that other partitions must hear of, and where each goes.
#[derive(Default)]
pub struct Stretch {
    pub rows: PackedRows,
    pub destinations: Vec<Destination>,
    /// What it cost to pass the others.
    pub passed_cost_bytes: usize,
}

/// How a partition takes a batch in.
enum Intake {
    /// For the log.
    Entries(Vec<Vec<u8>>),
    /// To be assigned one by one. Those that have an entry already are left out.
    Rows { rows: PackedRows, repeated: Vec<(Key, bool)> },
}

impl CopyStream {
    fn index_key(&self) -> [u8; 8] {
        Shadowing::replacement_key(self.shadowing.open_round, self.index)
    }

    fn cursor_key(&self) -> Vec<u8> {
        [self.index_key(), self.source.0.to_be_bytes()].concat()
    }
}

impl CopyBatch {
    /// What copying a row counts for, against a node's pace and the size of a batch.
    pub fn cost_bytes(key: &[u8], row: &[u8]) -> usize {
        key.len() + whole_bytes(row) + ROW_OVERHEAD_BYTES
    }

    /// Its range must start at the partition's cursor. It blocks.
    fn prepare(self, leader: &Leader, view: &View, is_source: bool) -> storage::Result<Intake> {
        let (CopyBatch { stream, range, .. }, cursor) = (&self, &self.range.start[..]);
        let mut rows = Vec::from_iter(self.rows.iter().filter(|(key, _)| **key >= *cursor)); // COPY-1
        let is_covered = rows.last().is_none_or(|(key, _)| range.contains(key));
        assert!(is_covered, "COPY-1: a row lies beyond the cursor that goes with it");
        let keys = Vec::from_iter(rows.iter().map(|it| it.0).take_while(|_| self.may_repeat_keys));
        let repeated = repeated(view, *stream, &keys)?;
        // Only a source has the rows that its marks are made from.
        let is_ready = |entry: &[u8]| {
            let is_small = entry.len() <= INLINE_ROW_BYTES_MAX && !has_pointers(entry);
            is_small && (is_source || !Shadowing::is_mark(entry))
        };
        if repeated.is_empty() && rows.iter().all(|(_, entry)| is_ready(entry)) {
            return Ok(Intake::Entries(encode_entries(leader, *stream, &rows, range.end.clone())));
        }
        let taken = BTreeSet::from_iter(repeated.iter().filter(|it| it.1).map(|it| &it.0[..]));
        rows.retain(|row| !taken.contains(row.0));
        let mut packed = PackedRows::default();
        rows.into_iter().for_each(|(key, entry)| packed.push(key, entry));
        Ok(Intake::Rows { rows: packed, repeated })
    }
}

impl Leader {
    /// A view from some time in the open round, so that whatever differs from it is noted there.
    async fn view_for_copy(&self, shadowing: Shadowing) -> kv::Result<Arc<View>> {
        if self.state().shadowing != Some(shadowing) {
            self.await_rows().await?;
        }
        let view = self.view(&mut *self.lock()?);
        if is_under_way(&view, shadowing) { Ok(view) } else { Err(kv::Error::StaleLayout) }
    }

    /// Any row that is ever here from this key on stays, or has been written in the open round.
    pub async fn copy_end(&self, stream: CopyStream) -> kv::Result<Vec<u8>> {
        let view = self.view_for_copy(stream.shadowing).await?;
        let (transition, seen) = (self.transition(&view).await?, view.clone());
        let all_stay = self.env.offload(move || all_stay(&seen, &transition, stream.index));
        if all_stay.await.map_err(disk_error)? {
            return Ok(Vec::new());
        }
        let reader = Reader::committed(self, &view);
        let last = reader.scan_inline(stream.index, &KeyRange::ALL, Direction::Backward, 1).await?;
        Ok(last.rows.first().map_or_else(Vec::new, |(key, _)| KeyRange::successor(key)))
    }

    /// Takes the first rows off `range`, as they are stored at some time in the stream's round.
    /// `decided` is this source's own cursor (COPY-3).
    pub async fn read_for_copy(
        &self,
        CopyStream { shadowing, index, source }: CopyStream,
        range: &mut KeyRange,
        decided: Cursor,
        (rows_max, cost_bytes_max): (usize, usize),
    ) -> kv::Result<Stretch> {
        let (view, rest) = (self.view_for_copy(shadowing).await?, range.clone());
        let transition = self.transition(&view).await?;
        let read = move || {
            let (mut stretch, mut placer) = (Stretch::default(), Placer::new(&view, &transition));
            let (mut read, mut cost_bytes) = (IndexSize::default(), 0);
            let [was_copied, is_copied] = transition.is_copied(index);
            let is_in_order_of_parents = transition.to.placement(index).parent().is_some();
            let next = walk(&view, index, rest, |key, row, entry| {
                if read.rows as usize >= rows_max
                    || cost_bytes + stretch.passed_cost_bytes >= cost_bytes_max
                {
                    return Ok(Step::Stop);
                }
                let own_cost_bytes = CopyBatch::cost_bytes(key, row.or(entry).unwrap_or_default());
                stretch.passed_cost_bytes += own_cost_bytes / PASSED_BYTES_PER_COPIED_BYTE;
                let Some(row) = row else { return Ok(Step::Next) };
                (read.rows, read.bytes) = (read.rows + 1, read.bytes + own_cost_bytes as i64);
                let is_decided = !is_copied && decided.as_deref().is_none_or(|next| key < next);
                let destination = match is_decided {
                    true => Destination::Partition(entry.and_then(marked_for).unwrap_or(source)),
                    false if is_in_order_of_parents => placer.place(index, key, row)?,
                    false => transition.destination((index, key), row, source),
                };
                if destination == Destination::Partition(source) && !was_copied {
                    let family = transition.family_bytes(index, key).filter(|_| !is_decided);
                    return Ok(family.map_or(Step::Next, Step::Skip));
                }
                cost_bytes += own_cost_bytes;
                stretch.rows.push(key, row);
                stretch.destinations.push(destination);
                Ok(Step::Next)
            })?;
            Ok((stretch, read, next))
        };
        let (stretch, read, next) = self.env.offload(read).await.map_err(disk_error)?;
        match next {
            Some(next) => range.start = next,
            None => *range = KeyRange::EMPTY,
        }
        let IndexSize { rows, bytes } = self.read_by_copy(index);
        let total = IndexSize { rows: rows + read.rows, bytes: bytes + read.bytes };
        self.shared().moving.read.insert(index, (shadowing, total));
        Ok(stretch)
    }

    /// Looks here for the parents that a stretch still lacks. Several stretches may be at that at once.
    pub async fn place_for_copy(
        &self,
        stream: CopyStream,
        mut stretch: Stretch,
    ) -> kv::Result<Stretch> {
        let view = self.view_for_copy(stream.shadowing).await?;
        let transition = self.transition(&view).await?;
        let place = move || {
            let mut placer = Placer::new(&view, &transition);
            let rows = stretch.rows.iter().zip(&mut stretch.destinations);
            let mut rows = Vec::from_iter(rows.filter(|it| it.1.parent().is_some()));
            rows.sort_by(|one, other| one.1.parent().cmp(&other.1.parent()));
            for ((key, row), destination) in rows {
                *destination = placer.place(stream.index, key, row)?;
            }
            Ok(stretch)
        };
        self.env.offload(place).await.map_err(disk_error)
    }

    /// How much of an index this leader has read for the present round's bulk copy.
    pub fn read_by_copy(&self, index: IndexId) -> IndexSize {
        let shared = self.shared();
        let read = shared.moving.read.get(&index).filter(|it| Some(it.0) == shared.state.shadowing);
        read.map(|it| it.1).unwrap_or_default()
    }

    /// OVERFLOW-5.
    pub async fn read_pieces_for_copy(
        &self,
        shadowing: Shadowing,
        keys: Vec<IndexKey>,
    ) -> kv::Result<Vec<Option<ByteBuf>>> {
        let view = self.view_for_copy(shadowing).await?;
        let get = move |(index, key): IndexKey| {
            Ok(view.get(Space::Committed(index), &key, Reach::DiskInPassing)?.map(ByteBuf::from))
        };
        let read = move || keys.into_iter().map(get).collect::<storage::Result<_>>();
        self.env.offload(read).await.map_err(disk_error)
    }

    /// Where a stream must go on for this target, unless it has had all.
    pub async fn copy_cursor(self: &Arc<Self>, stream: CopyStream) -> kv::Result<Cursor> {
        self.join_copy(stream.shadowing).await?.lock_cursor(stream).await
    }

    /// Which of these keys would be here after a handover, with every batch that was ever acknowledged.
    pub async fn shadows_have(
        self: &Arc<Self>,
        shadowing: Shadowing,
        keys: &[IndexKey],
    ) -> kv::Result<Vec<bool>> {
        let mut transaction = self.join_copy(shadowing).await?;
        let has = transaction.presences(keys).await?.into_iter();
        let has = has.map(|it| matches!(it, Presence::Stays | Presence::Arrives)).collect();
        transaction.confirm().await.map(|()| has)
    }

    /// COPY-3. Commits a source's own marks, if its cursor is still `expected`.
    pub async fn mark_for_copy(
        self: &Arc<Self>,
        batch: CopyBatch,
        expected: &[u8],
    ) -> kv::Result<()> {
        self.take_batch(batch, Some(expected), |_| async { unreachable!("a mark has no pieces") })
            .await
    }

    /// `fetch_pieces` asks the source for [`Leader::read_pieces_for_copy`].
    pub async fn accept_copy<F: Future<Output = kv::Result<Vec<Option<ByteBuf>>>>>(
        self: &Arc<Self>,
        batch: CopyBatch,
        fetch_pieces: impl Fn(Vec<IndexKey>) -> F,
    ) -> kv::Result<()> {
        self.take_batch(batch, None, fetch_pieces).await
    }

    async fn take_batch<F: Future<Output = kv::Result<Vec<Option<ByteBuf>>>>>(
        self: &Arc<Self>,
        batch: CopyBatch,
        expected: Option<&[u8]>,
        fetch_pieces: impl Fn(Vec<IndexKey>) -> F,
    ) -> kv::Result<()> {
        let CopyBatch { stream, range, rows: packed, may_repeat_keys } = batch;
        self.await_store().await;
        let mut transaction = self.join_copy(stream.shadowing).await?;
        if may_repeat_keys {
            transaction.lock_record::<()>(Shadowing::CURSORS, &stream.index_key()).await?;
        }
        let cursor = transaction.lock_cursor(stream).await?;
        if expected.is_some() && expected != cursor.as_deref() {
            return Err(kv::Error::Interrupted); // COPY-3
        }
        let Some(cursor) = cursor else { return Ok(()) };
        if !range.contains(&cursor) {
            return if cursor < range.start { Err(kv::Error::Interrupted) } else { Ok(()) };
        }
        let (leader, view, end) = (self.clone(), transaction.peek()?, range.end.clone());
        let (range, is_source) = (KeyRange { start: cursor, ..range }, expected.is_some());
        let batch = CopyBatch { stream, range, rows: packed, may_repeat_keys };
        let intake = self.env.offload(move || batch.prepare(&leader, &view, is_source));
        let (rows, repeated) = match intake.await.map_err(disk_error)? {
            Intake::Entries(entries) => return transaction.commit_copy(stream, entries).await,
            Intake::Rows { rows, repeated } => (rows, repeated),
        };
        let changed = Shadowing::changed_keys_prefix(stream.shadowing.open_round, stream.index);
        for (key, _) in repeated {
            transaction.put_record(Shadowing::CHANGES, &[&changed, &key[..]].concat(), &());
        }
        let shadow = stream.index.shadow();
        for (key, entry) in rows.iter() {
            transaction
                .assign(&[(shadow, key.to_vec().into())], vec![Some(entry.to_vec().into())])
                .await?;
            if !Shadowing::is_mark(entry) {
                for keys in piece_keys(stream.index, key, entry).chunks(PIECES_AT_ONCE) {
                    let pieces = fetch_pieces(keys.to_vec()).await?;
                    transaction.assign_pieces(keys.iter().cloned().zip(pieces)).await?;
                }
            }
        }
        transaction.put_record(Shadowing::CURSORS, &stream.cursor_key(), &end);
        transaction.commit(None).await
    }

    /// COPY-2.
    pub(crate) async fn join_copy(
        self: &Arc<Self>,
        shadowing: Shadowing,
    ) -> kv::Result<LocalTransaction> {
        let mut transaction = self.begin(None)?;
        // Or it would give way to a step.
        transaction.intend_to_write().await?;
        let claim = LockRequest::key(Shadowing::RECORDS, STEP, Access::read(ColumnSet::ALL));
        let is_current = is_under_way(&*transaction.acquire(claim).await?, shadowing);
        if is_current { Ok(transaction) } else { Err(kv::Error::StaleLayout) }
    }
}

impl LocalTransaction {
    async fn lock_cursor(&mut self, stream: CopyStream) -> kv::Result<Cursor> {
        let cursor = self.lock_record(Shadowing::CURSORS, &stream.cursor_key()).await?;
        Ok(cursor.unwrap_or(Some(Vec::new())))
    }

    async fn commit_copy(
        mut self,
        stream: CopyStream,
        mut entries: Vec<Vec<u8>>,
    ) -> kv::Result<()> {
        let (leader, last) = (self.leader.clone(), entries.pop().expect("it has a cursor"));
        let applied = {
            let shared = leader.lock()?;
            shared.check_unwounded(self.owner())?;
            let is_current = shared.state.shadowing == Some(stream.shadowing);
            let mut shared = uphold(shared, is_current, "COPY-2: a batch outlasts its round");
            for entry in entries {
                drop(leader.propose_locked(&mut shared, entry, OnApply::Nothing));
            }
            let sequel = OnApply::Committed([self.hold.take(), None], None);
            leader.propose_locked(&mut shared, last, sequel)
        };
        applied.await.map_err(|_| kv::Error::OutcomeUnknown)
    }
}

/// SHADOW-6.
fn is_under_way(view: &View, shadowing: Shadowing) -> bool {
    view.state.shadowing == Some(shadowing) && shadowing.is_incremental()
}

/// Whether no row of an index leaves, as far as can be told without reading it. It blocks.
fn all_stay(view: &View, transition: &Transition, index: IndexId) -> storage::Result<bool> {
    if !transition.floats_as_before(index, view.partition) {
        return Ok(transition.to.places_alike(&transition.from, index));
    }
    let placement = transition.to.placement(index);
    let table = match *placement {
        Placement::UnderParent { table, .. } if table != index => Some(table),
        _ => None,
    };
    let (mut entries, mut may_leave) = (0, false);
    for parent in placement.follows().into_iter().chain(table) {
        let shadow = Space::Committed(parent.shadow());
        view.visit(shadow, &KeyRange::ALL, Direction::Forward, Reach::Disk, |_, entry| {
            entries += 1;
            may_leave |= entries > ENTRIES_SEARCHED_MAX || Shadowing::is_mark(entry);
            if may_leave { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
    }
    Ok(!may_leave)
}

/// Those of a batch's `keys` that this partition knows from elsewhere, and whether each has an entry.
/// They are in order. It blocks.
fn repeated(view: &View, stream: CopyStream, keys: &[&[u8]]) -> storage::Result<Vec<(Key, bool)>> {
    let (mut rest, mut found) = (keys, Vec::new());
    while let Some((first, last)) = rest.first().zip(rest.last()) {
        let range = KeyRange { start: first.to_vec(), end: Some(KeyRange::successor(last)) };
        let (mut passed, mut has_stopped) = (0, false);
        let mut visit = |key: &[u8], entry: Option<&[u8]>| {
            let before = rest.iter().take_while(|it| it[..] < *key).count();
            (rest, passed) = (&rest[before..], if before == 0 { passed + 1 } else { 0 });
            if rest.first().is_some_and(|next| next[..] == *key) {
                found.push((Key::from_slice(key), entry.is_some()));
                (rest, passed) = (&rest[1..], 0);
            }
            has_stopped = passed >= 4 * ROWS_BEFORE_SEEK;
            if has_stopped { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        if stream.source == view.partition {
            let shadow = Space::Committed(stream.index.shadow());
            view.visit(shadow, &range, Direction::Forward, Reach::Disk, |key, entry| {
                visit(key, Some(entry))
            })?;
        } else {
            view.visit_with_shadow(stream.index, &range, |key, _, entry| visit(key, entry))?;
        }
        if !has_stopped {
            break;
        }
    }
    Ok(found)
}

/// Any first few of them may be all that commits, so each has its own cursor.
fn encode_entries(
    leader: &Leader,
    stream: CopyStream,
    mut rest: &[(&[u8], &[u8])],
    end: Cursor,
) -> Vec<Vec<u8>> {
    let mut entries = Vec::new();
    loop {
        let mut cost_bytes = 0;
        let fitting = rest.iter().take_while(|(key, row)| {
            let room = cost_bytes < ENTRY_COST_BYTES;
            cost_bytes += CopyBatch::cost_bytes(key, row);
            room
        });
        let rows;
        (rows, rest) = rest.split_at(fitting.count());
        let Some((next, _)) = rest.first() else {
            entries.push(encode_entry(leader, stream, rows, end));
            return entries;
        };
        entries.push(encode_entry(leader, stream, rows, Some(next.to_vec())));
    }
}

fn encode_entry(
    leader: &Leader,
    stream: CopyStream,
    rows: &[(&[u8], &[u8])],
    cursor: Cursor,
) -> Vec<u8> {
    let (index, key) = (stream.index.shadow(), stream.cursor_key());
    let cursor = cells::single(&format::encode(&cursor));
    let put = |index, (key, row)| Write { index, key, change: Change::Put(row) };
    let are_paged = rows.iter().all(|it| Shadowing::is_mark(it.1));
    let (marks, others) = rows.split_at(if are_paged { rows.len() } else { 0 });
    let pages = Shadowing::pages(stream.index, marks);
    let pages = pages.iter().map(|(key, page)| put(Shadowing::PAGES, (&key[..], &page[..])));
    let writes = others.iter().map(|&pair| put(index, pair)).chain(pages);
    let writes = writes.chain([put(Shadowing::CURSORS, (&key, &cursor))]).collect();
    let sizes = rows.iter().map(|(key, entry)| growth(key, entry));
    let add = |sum: IndexSize, it: IndexSize| IndexSize {
        rows: sum.rows + it.rows,
        bytes: sum.bytes + it.bytes,
    };
    let growth = Vec::from_iter(sizes.reduce(add).map(|size| (index, size)));
    format::encode(&leader.local_commit(Commit { writes, growth, ..Commit::default() }))
}
