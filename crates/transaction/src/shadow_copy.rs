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
use rookery_partition::{Change, Command, Commit, Shadowing, Space, Write};
use rookery_runtime::format;
use rookery_storage::Reach;
use serde::{Deserialize, Serialize};

use crate::leader::Sequel;
use crate::locks::Claim;
use crate::overflow::INLINE_ROW_BYTES_MAX;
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
    /// The rows are the target's whole share of this.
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
        key.len() + row.len() + ROW_OVERHEAD_BYTES
    }
}

impl Leader {
    /// Takes the first rows off `range`, as they are now or were at some time in the stream's round.
    pub async fn read_for_copy(
        &self,
        CopyStream { shadowing, index, .. }: CopyStream,
        range: &mut KeyRange,
        (rows_max, cost_bytes_max): (usize, usize),
    ) -> kv::Result<Vec<Pair>> {
        if self.state().shadowing != Some(shadowing) {
            self.await_rows().await?;
        }
        let view = self.view(&mut *self.lock()?);
        if view.state.shadowing != Some(shadowing) {
            return Err(kv::Error::StaleLayout);
        }
        let rows_max = rows_max.min(cost_bytes_max / ROW_OVERHEAD_BYTES);
        let reader = Reader::committed(self, &view);
        if reader.has_overflow(index) {
            let batch = reader.scan(index, range, Direction::Forward, rows_max).await?;
            batch.take_from(range, Direction::Forward);
            return Ok(batch.rows);
        }
        let (view, mut rest) = (view.clone(), range.clone());
        let read = move || {
            let (mut rows, mut cost_bytes) = (Vec::new(), 0);
            while !rest.is_empty() && rows.len() < rows_max && cost_bytes < cost_bytes_max {
                let (space, wanted) = (Space::Committed(index), rows_max - rows.len());
                let page = view.scan(space, &rest, Direction::Forward, wanted, Reach::Disk)?;
                let page = Batch::new(page.0, page.1);
                page.take_from(&mut rest, Direction::Forward);
                let costs = page.rows.iter().map(|(key, row)| CopyBatch::cost_bytes(key, row));
                cost_bytes += costs.sum::<usize>();
                rows.extend(page.rows);
            }
            Ok((rows, rest))
        };
        let rows;
        (rows, *range) = self.env.offload(read).await.map_err(disk_error)?;
        Ok(rows)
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

    pub async fn accept_copy(self: &Arc<Self>, batch: CopyBatch) -> kv::Result<()> {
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
        if may_repeat_keys {
            let keys = Vec::from_iter(rows.iter().map(|&(key, _)| (shadow, key.to_vec().into())));
            let mut has = transaction.has_rows(&keys).await?.into_iter();
            let changed = Shadowing::changed_keys_prefix(stream.shadowing.open_round, stream.index);
            for (key, _) in rows.extract_if(.., |_| has.next() == Some(true)) {
                transaction.put_record(Shadowing::CHANGES, &[&changed, key].concat(), &());
            }
        }
        if !transaction.has_writes()
            && rows.iter().all(|(_, row)| row.len() <= INLINE_ROW_BYTES_MAX)
        {
            return transaction.commit_copy(stream, &rows, range.end).await;
        }
        let rows = rows.iter().map(|(key, row)| (key.to_vec(), row.to_vec())).collect();
        drop(packed);
        transaction.insert_unlocked(shadow, rows).await?;
        transaction.put_record(Shadowing::CURSORS, &stream.cursor_key(), &range.end);
        transaction.commit(None).await
    }

    /// COPY-2.
    async fn join_copy(self: &Arc<Self>, shadowing: Shadowing) -> kv::Result<LocalTransaction> {
        let mut transaction = self.begin(None)?;
        // Or it would give way to a step.
        transaction.intend_to_write().await?;
        let claim = Claim::key(Shadowing::RECORDS, STEP, Access::read(ColumnSet::ALL));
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
                Some((next, _)) => entries.push(encode_entry(stream, rows, Some(next.to_vec()))),
                None => break encode_entry(stream, rows, end),
            }
        };
        let applied = {
            let mut shared = leader.lock()?;
            shared.check_unwounded(self.owner())?;
            for entry in entries {
                drop(leader.propose_locked(&mut shared, entry, Sequel::Nothing));
            }
            let sequel = Sequel::Committed([self.hold.take(), None], None);
            leader.propose_locked(&mut shared, last, sequel)
        };
        applied.await.map_err(|_| kv::Error::OutcomeUnknown)
    }
}

fn encode_entry(stream: CopyStream, rows: &[(&[u8], &[u8])], cursor: Cursor) -> Vec<u8> {
    let (index, key) = (stream.index.shadow(), stream.cursor_key());
    let cursor = cells::single(&format::encode(&cursor));
    let put = |index, (key, row)| Write { index, key, change: Change::Put(row) };
    let writes = rows.iter().map(|&pair| put(index, pair));
    let writes = writes.chain([put(Shadowing::CURSORS, (&key, &cursor))]).collect();
    let bytes = rows.iter().map(|(key, row)| (key.len() + row.len()) as i64).sum();
    let growth =
        (!rows.is_empty()).then_some((index, IndexSize { rows: rows.len() as i64, bytes }));
    let growth = growth.into_iter().collect();
    format::encode(&Command::Commit(Commit { writes, growth, ..Commit::default() }))
}
