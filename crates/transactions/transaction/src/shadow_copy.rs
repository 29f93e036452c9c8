//! The two ends of a bulk copy into a shadow: reading an index at a source, and writing at a target.
//!
//! A source sends its rows in order of key, and each target commits its share by itself.
//!
//! COPY-1. A target keeps a *cursor* for each stream, in the same entry as the rows: it has had its
//!         share of all keys before that. It takes a batch only from there on, so none counts twice.
//! COPY-2. A batch is for one round of one move, and is refused in any other. It shares the lock on
//!         the move's record until it is applied, so no step comes in between.

use std::sync::Arc;

use rookery_kv::{
    self as kv, Access, ColumnSet, Direction, IndexId, IndexSize, KeyRange, PackedRows, Pair,
    Transaction, cells,
};
use rookery_layout::PartitionId;
use rookery_multiraft::{Change, Commit, Shadowing, Space, View, Write};
use rookery_runtime::format;
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::leader::{OnApply, uphold};
use crate::locks::LockRequest;
use crate::overflow::{
    INLINE_ROW_BYTES_MAX, PIECES_AT_ONCE, has_pointers, piece_keys, whole_bytes,
};
use crate::read::{Batch, Reader, disk_error};
use crate::shadow::{IndexKey, STEP};
use crate::{Leader, LocalTransaction};

/// Other commits wait behind each entry, in the log and in the store.
const ENTRY_COST_BYTES: usize = 256 << 10;
/// What a row costs to copy besides its bytes.
const ROW_OVERHEAD_BYTES: usize = 64;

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
    pub rows: PackedRows,
    /// Another source may have sent the same keys. The row that came first then stays, and the key is
    /// noted as written, so that the next round finds out whether both sources still have it.
    pub may_repeat_keys: bool,
}

/// The first key that is still to come, if any is.
type Cursor = Option<Vec<u8>>;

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
}

impl Leader {
    /// A view from some time in the open round, so that whatever differs from it is noted there.
    async fn view_for_copy(&self, shadowing: Shadowing) -> kv::Result<Arc<View>> {
        if self.state().shadowing != Some(shadowing) {
            self.await_rows().await?;
        }
        let view = self.view(&mut *self.lock()?);
        if view.state.shadowing == Some(shadowing) { Ok(view) } else { Err(kv::Error::StaleLayout) }
    }

    /// Any row that is ever here from this key on has been written in the open round.
    pub async fn copy_end(&self, stream: CopyStream) -> kv::Result<Vec<u8>> {
        let view = self.view_for_copy(stream.shadowing).await?;
        let reader = Reader::committed(self, &view);
        let last = reader.scan_inline(stream.index, &KeyRange::ALL, Direction::Backward, 1).await?;
        Ok(last.rows.first().map_or_else(Vec::new, |(key, _)| KeyRange::successor(key)))
    }

    /// Takes the first rows off `range`, as they are stored at some time in the stream's round.
    pub async fn read_for_copy(
        &self,
        CopyStream { shadowing, index, .. }: CopyStream,
        range: &mut KeyRange,
        (rows_max, cost_bytes_max): (usize, usize),
    ) -> kv::Result<Vec<Pair>> {
        let (view, mut rest) = (self.view_for_copy(shadowing).await?, range.clone());
        let rows_max = rows_max.min(cost_bytes_max / ROW_OVERHEAD_BYTES);
        let read = move || {
            let (mut rows, mut cost_bytes) = (Vec::new(), 0);
            while !rest.is_empty() && rows.len() < rows_max && cost_bytes < cost_bytes_max {
                let (space, wanted) = (Space::Committed(index), rows_max - rows.len());
                let (mut page, mut is_complete) =
                    view.scan(space, &rest, Direction::Forward, wanted, Reach::Disk)?;
                // The scan's own limit knows nothing of pieces.
                let fills_batch = |(key, row): &Pair| {
                    cost_bytes += CopyBatch::cost_bytes(key, row);
                    cost_bytes >= cost_bytes_max && has_pointers(row)
                };
                if let Some(last) = page.iter().position(fills_batch) {
                    is_complete &= last + 1 == page.len();
                    page.truncate(last + 1);
                }
                let page = Batch::new(page, is_complete);
                page.take_from(&mut rest, Direction::Forward);
                rows.extend(page.rows);
            }
            Ok((rows, rest))
        };
        let rows;
        (rows, *range) = self.env.offload(read).await.map_err(disk_error)?;
        Ok(rows)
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
    pub async fn copy_cursor(self: &Arc<Self>, stream: CopyStream) -> kv::Result<Option<Vec<u8>>> {
        self.join_copy(stream.shadowing).await?.lock_cursor(stream).await
    }

    /// Which of these keys the shadows here have, with every batch that was ever acknowledged.
    pub async fn shadows_have(
        self: &Arc<Self>,
        shadowing: Shadowing,
        keys: &[IndexKey],
    ) -> kv::Result<Vec<bool>> {
        let mut transaction = self.join_copy(shadowing).await?;
        let has = transaction.has_rows(keys).await?;
        transaction.confirm().await.map(|()| has)
    }

    /// `fetch_pieces` asks the source for [`Leader::read_pieces_for_copy`].
    pub async fn accept_copy<F: Future<Output = kv::Result<Vec<Option<ByteBuf>>>>>(
        self: &Arc<Self>,
        batch: CopyBatch,
        fetch_pieces: impl Fn(Vec<IndexKey>) -> F,
    ) -> kv::Result<()> {
        let CopyBatch { stream, range, rows: packed, may_repeat_keys } = batch;
        self.await_store().await;
        let mut transaction = self.join_copy(stream.shadowing).await?;
        if may_repeat_keys {
            transaction.lock_record::<()>(Shadowing::CURSORS, &stream.index_key()).await?;
        }
        let Some(cursor) = transaction.lock_cursor(stream).await? else { return Ok(()) };
        if !range.contains(&cursor) {
            return if cursor < range.start { Err(kv::Error::Interrupted) } else { Ok(()) };
        }
        let shadow = stream.index.shadow();
        let mut rows = Vec::from_iter(packed.iter().filter(|(key, _)| **key >= *cursor)); // COPY-1
        let is_covered = rows.last().is_none_or(|(key, _)| range.contains(key));
        assert!(is_covered, "COPY-1: a row lies beyond the cursor that goes with it");
        if may_repeat_keys {
            let keys = Vec::from_iter(rows.iter().map(|&(key, _)| (shadow, key.to_vec().into())));
            let mut has = transaction.has_rows(&keys).await?.into_iter();
            let changed = Shadowing::changed_keys_prefix(stream.shadowing.open_round, stream.index);
            for (key, _) in rows.extract_if(.., |_| has.next() == Some(true)) {
                transaction.put_record(Shadowing::CHANGES, &[&changed, key].concat(), &());
            }
        }
        if !transaction.has_writes()
            && rows.iter().all(|(_, row)| row.len() <= INLINE_ROW_BYTES_MAX && !has_pointers(row))
        {
            return transaction.commit_copy(stream, &rows, range.end).await;
        }
        for (key, row) in rows {
            transaction.replace(shadow, key, None, Some(row.to_vec())).await?;
            for keys in piece_keys(stream.index, key, row).chunks(PIECES_AT_ONCE) {
                let pieces = fetch_pieces(keys.to_vec()).await?;
                transaction.assign_pieces(keys.iter().cloned().zip(pieces)).await?;
            }
        }
        transaction.put_record(Shadowing::CURSORS, &stream.cursor_key(), &range.end);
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
        let is_current = transaction.acquire(claim).await?.state.shadowing == Some(shadowing);
        if is_current { Ok(transaction) } else { Err(kv::Error::StaleLayout) }
    }
}

impl LocalTransaction {
    async fn lock_cursor(&mut self, stream: CopyStream) -> kv::Result<Cursor> {
        let cursor = self.lock_record(Shadowing::CURSORS, &stream.cursor_key()).await?;
        Ok(cursor.unwrap_or(Some(Vec::new())))
    }

    /// Logs the rows as they are, in several entries at once. Any first few of those may be all
    /// that commits, so each has its own cursor.
    async fn commit_copy(
        mut self,
        stream: CopyStream,
        mut rest: &[(&[u8], &[u8])],
        end: Cursor,
    ) -> kv::Result<()> {
        let (leader, mut entries) = (self.leader.clone(), Vec::new());
        let last = loop {
            let mut cost_bytes = 0;
            let fitting = rest.iter().take_while(|(key, row)| {
                let room = cost_bytes < ENTRY_COST_BYTES;
                cost_bytes += CopyBatch::cost_bytes(key, row);
                room
            });
            let rows;
            (rows, rest) = rest.split_at(fitting.count());
            match rest.first() {
                Some((next, _)) => {
                    entries.push(encode_entry(&leader, stream, rows, Some(next.to_vec())))
                }
                None => break encode_entry(&leader, stream, rows, end),
            }
        };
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

fn encode_entry(
    leader: &Leader,
    stream: CopyStream,
    rows: &[(&[u8], &[u8])],
    cursor: Cursor,
) -> Vec<u8> {
    let (index, key) = (stream.index.shadow(), stream.cursor_key());
    let cursor = cells::single(&format::encode(&cursor));
    let put = |index, (key, row)| Write { index, key, change: Change::Put(row) };
    let writes = rows.iter().map(|&pair| put(index, pair));
    let writes = writes.chain([put(Shadowing::CURSORS, (&key, &cursor))]).collect();
    let bytes = rows.iter().map(|(key, row)| (key.len() + row.len()) as i64).sum();
    let growth =
        (!rows.is_empty()).then_some((index, IndexSize { rows: rows.len() as i64, bytes }));
    let growth = growth.into_iter().collect();
    format::encode(&leader.local_commit(Commit { writes, growth, ..Commit::default() }))
}
