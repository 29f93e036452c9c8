//! Filling a new partition from a backup, before anybody is let in.
//!
//! The rows arrive as numbered pages. Each commit also records how many pages are in, so after any
//! failure the next leader goes on from there, and a late loader can add none twice.
//!
//! The rows hold unique ids, as the keys of tables that have no primary key and as the names of
//! sequences. Ids begin with a term, and a new partition's terms begin again. So it adds to its own
//! terms all those of the partition that the backup was taken from.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rookery_kv::{self as kv, Direction, IndexId, IndexSize, KeyRange, Pair, cells};
use rookery_multiraft::{Change, Command, Commit, State, Write, load_tag};
use rookery_runtime::format;

use crate::commit::expiry::{HORIZON, Horizon};
use crate::commit::outcome::decode;
use crate::leader::{COUNT_BITS, OnApply};
use crate::reading::read::Reader;
use crate::writing::buffer::Pending;
use crate::writing::overflow::{INLINE_ROW_BYTES_MAX, assembled_bytes};
use crate::{Leader, LocalTransaction};

pub(crate) const RESTORED: IndexId = IndexId(8);
pub(crate) const PAGES: &[u8] = b"pages";
pub(crate) const TERMS: &[u8] = b"terms";
/// The chunks that a partition which was filled from files has yet to get as pages.
const LEFT_OUT: &[u8] = b"left out";
const DONE: &[u8] = b"done";

/// What a row adds to the size of a table or an index. `None` for one of any other, and for a whole row that must be put in pieces.
pub fn size_of_stored_row(index: IndexId, key: &[u8], row: &[u8]) -> Option<IndexSize> {
    let bytes = match index {
        _ if index.without_overflow() < IndexId::FIRST_USER => return None,
        // A piece's bytes count with its row's.
        _ if index.is_overflow() => 0,
        _ => {
            key.len()
                + assembled_bytes(row)
                    .or(Some(row.len()).filter(|&it| it <= INLINE_ROW_BYTES_MAX))?
        }
    };
    Some(IndexSize { rows: 1, bytes: bytes as i64 })
}

impl LocalTransaction {
    /// The state of the view that it reads, once it keeps one.
    pub fn viewed_state(&mut self) -> kv::Result<Arc<State>> {
        Ok(self.peek()?.state.clone())
    }

    /// Takes the first rows off `range`, in the view that it keeps. They are as they are stored, so that
    /// none is large: with pointers, or the pieces of an overflow index.
    pub async fn export(
        &mut self,
        index: IndexId,
        range: &mut KeyRange,
        bytes_max: usize,
    ) -> kv::Result<Vec<Pair>> {
        let view = self.peek()?;
        let batch =
            Reader::committed(&self.leader, &view).scan_in_bulk(index, range, bytes_max).await?;
        batch.take_from(range, Direction::Forward);
        Ok(batch.rows)
    }

    /// Takes what [`LocalTransaction::export`] gave, or the whole rows that earlier builds did.
    async fn import(&mut self, index: IndexId, (key, row): Pair) -> kv::Result<()> {
        let bytes = match assembled_bytes(&row) {
            // A piece's bytes count with its row's.
            _ if index.is_overflow() => 0,
            Some(bytes) => (key.len() + bytes) as i64,
            None => return self.insert_unlocked(index, vec![(key, row)]).await,
        };
        self.buffer.statement().grow(index, IndexSize { rows: 1, bytes });
        self.buffer.statement().write(index, key, Pending::Put(row));
        self.keep_within_memory().await
    }
}

impl Leader {
    pub async fn pages_loaded(self: &Arc<Self>) -> kv::Result<u64> {
        Ok(self.begin(None)?.lock_record(RESTORED, PAGES).await?.unwrap_or_default())
    }

    /// Adds pages, of which the first is number `first`. It fails unless that is the next one.
    pub async fn load(
        self: &Arc<Self>,
        first: u64,
        pages: Vec<(IndexId, Vec<Pair>)>,
    ) -> kv::Result<()> {
        let mut transaction = self.begin(None)?;
        if transaction.lock_record(RESTORED, PAGES).await?.unwrap_or(0) != first {
            return Err(kv::Error::StaleRead(None));
        }
        transaction.put_record(RESTORED, PAGES, &(first + pages.len() as u64));
        for (index, rows) in pages {
            for row in rows {
                transaction.import(index, row).await?;
            }
        }
        transaction.commit(None).await
    }

    /// Whether it has been given neither a page nor files.
    pub async fn takes_files(self: &Arc<Self>) -> kv::Result<bool> {
        Ok(self.pages_loaded().await? == 0 && self.left_out_of_files().await?.is_none())
    }

    /// For files that its replicas are to keep. Those with an earlier tag can then no longer be loaded.
    pub fn draw_tag(&self) -> kv::Result<u64> {
        let count = u32::try_from(self.unique_id()? % (1 << COUNT_BITS));
        Ok(load_tag(self.term(), count.map_err(|_| kv::Error::LeaderLost)?))
    }

    /// Makes the files that its replicas keep its rows (LOAD-1). It fails unless it still takes files.
    pub async fn load_files(
        self: &Arc<Self>,
        tag: u64,
        growth: Vec<(IndexId, IndexSize)>,
        left_out: Vec<usize>,
    ) -> kv::Result<()> {
        let mut locks = self.begin(None)?;
        if locks.lock_record::<u64>(RESTORED, PAGES).await?.is_some_and(|pages| pages > 0)
            || locks.lock_record::<Vec<usize>>(RESTORED, LEFT_OUT).await?.is_some()
        {
            return Err(kv::Error::StaleRead(None));
        }
        let row = cells::single(&format::encode(&left_out));
        let writes = vec![Write { index: RESTORED, key: LEFT_OUT, change: Change::Put(&row) }];
        let command = Command::Load { tag, commit: Commit { writes, growth, ..Commit::default() } };
        self.propose(&command, OnApply::Nothing)?.await.map_err(|_| kv::Error::LeaderLost)
    }

    /// `None` unless it was filled from files.
    pub async fn left_out_of_files(self: &Arc<Self>) -> kv::Result<Option<Vec<usize>>> {
        self.begin(None)?.lock_record(RESTORED, LEFT_OUT).await
    }

    /// From now on, gives out only ids beyond any that the leader who drew `id` could have. An
    /// earlier transaction counts as expired, unless its commit was brought along.
    pub async fn skip_ids_through(self: &Arc<Self>, id: u64) -> kv::Result<()> {
        let (terms, mut transaction) = ((id >> COUNT_BITS) + 1, self.begin(None)?);
        let skipped = transaction.lock_record::<u64>(RESTORED, TERMS).await?.unwrap_or(0);
        if skipped < terms {
            let mut horizon: Horizon =
                transaction.lock_record(HORIZON, &[]).await?.unwrap_or_default();
            horizon.expire_below(terms << COUNT_BITS);
            transaction.put_record(HORIZON, &[], &horizon);
            transaction.put_record(RESTORED, TERMS, &terms);
        }
        transaction.commit(None).await?;
        self.terms_skipped.fetch_max(terms.max(skipped), Ordering::SeqCst);
        Ok(())
    }

    /// Records at the home that every partition has all its rows and the layout.
    pub async fn note_restored(self: &Arc<Self>) -> kv::Result<()> {
        let mut transaction = self.begin(None)?;
        transaction.lock_record::<()>(RESTORED, DONE).await?;
        transaction.put_record(RESTORED, DONE, &());
        transaction.commit(None).await
    }

    pub async fn is_restored(self: &Arc<Self>) -> kv::Result<bool> {
        let mut transaction = self.begin(None)?;
        let is_done = transaction.lock_record::<()>(RESTORED, DONE).await?.is_some();
        transaction.commit(None).await.map(|()| is_done)
    }

    pub(crate) async fn recall_skipped_ids(&self, reader: &Reader<'_>) -> kv::Result<()> {
        if let Some(row) = reader.get(RESTORED, TERMS).await? {
            self.terms_skipped.store(decode(&row)?, Ordering::SeqCst);
        }
        Ok(())
    }
}
