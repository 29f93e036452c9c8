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

use rookery_kv::{self as kv, IndexId, Pair};
use rookery_partition::State;

use crate::expiry::{HORIZON, Horizon};
use crate::leader::COUNT_BITS;
use crate::outcome::decode;
use crate::read::Reader;
use crate::{Leader, LocalTransaction};

const RESTORED: IndexId = IndexId(8);
const PAGES: &[u8] = b"pages";
const TERMS: &[u8] = b"terms";
const DONE: &[u8] = b"done";

impl LocalTransaction {
    /// The state of the view that it reads, once it keeps one.
    pub fn viewed_state(&mut self) -> kv::Result<Arc<State>> {
        Ok(self.peek()?.state.clone())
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
            transaction.insert_unlocked(index, rows).await?;
        }
        transaction.commit(None).await
    }

    /// From now on, gives out only ids beyond any that the leader who drew `id` could have. The
    /// outcomes of earlier transactions count as expired, since they were not brought along.
    pub async fn skip_ids_through(self: &Arc<Self>, id: u64) -> kv::Result<()> {
        let (terms, mut transaction) = ((id >> COUNT_BITS) + 1, self.begin(None)?);
        if transaction.lock_record::<u64>(RESTORED, TERMS).await?.is_none() {
            let mut horizon: Horizon =
                transaction.lock_record(HORIZON, &[]).await?.unwrap_or_default();
            horizon.expire_below(terms << COUNT_BITS);
            transaction.put_record(HORIZON, &[], &horizon);
            transaction.put_record(RESTORED, TERMS, &terms);
        }
        transaction.commit(None).await?;
        self.terms_skipped.store(terms, Ordering::SeqCst);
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
