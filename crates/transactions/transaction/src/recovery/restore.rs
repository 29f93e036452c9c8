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

use rookery_kv::{self as kv, Direction, IndexId, IndexSize, KeyRange, Pair};
use rookery_multiraft::State;

use crate::commit::expiry::{HORIZON, Horizon};
use crate::commit::outcome::decode;
use crate::leader::COUNT_BITS;
use crate::reading::read::{BATCH_ROWS_MAX, Reader};
use crate::writing::buffer::Pending;
use crate::writing::overflow::assembled_bytes;
use crate::{Leader, LocalTransaction};

pub(crate) const RESTORED: IndexId = IndexId(8);
pub(crate) const PAGES: &[u8] = b"pages";
pub(crate) const TERMS: &[u8] = b"terms";
const DONE: &[u8] = b"done";

impl LocalTransaction {
    /// The state of the view that it reads, once it keeps one.
    pub fn viewed_state(&mut self) -> kv::Result<Arc<State>> {
        Ok(self.peek()?.state.clone())
    }

    /// Takes the first rows off `range`, in the view that it keeps. They are as they are stored, so that
    /// none is large: with pointers, or the pieces of an overflow index.
    pub async fn export(&mut self, index: IndexId, range: &mut KeyRange) -> kv::Result<Vec<Pair>> {
        let view = self.peek()?;
        let reader = Reader::committed(&self.leader, &view);
        let batch = reader.scan_inline(index, range, Direction::Forward, BATCH_ROWS_MAX).await?;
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
