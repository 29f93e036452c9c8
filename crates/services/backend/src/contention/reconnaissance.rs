//! Taking the update locks of one query in the order of their keys, so that two cannot deadlock.
//!
//! A join finds its rows in the order of the basket. So it is first run without locks on the indexes
//! concerned, and its rows are thrown away. What it read there is then locked in order, and it is run
//! again. If it reads something else then, it locks that as it would have anyway.

use std::sync::Arc;

use rookery_kv::{self as kv, Access, IndexId, KeyRange, Pair, Scan, Transaction, Wait};
use rookery_sql::{Outcome, Prepared, kv_error};
use rookery_value::{Result, Value};

use crate::work::Worker;

/// Beyond these, the rest of the query's locks are left to be taken as they come.
const READS_MAX: usize = 128;
const ROWS_MAX: usize = 1024;

pub(crate) struct Reconnaissance {
    indexes: Vec<IndexId>,
    reads: Vec<Read>,
}

struct Read {
    index: IndexId,
    start: Vec<u8>,
    /// `None` for one key.
    range: Option<KeyRange>,
    access: Access,
}

impl Reconnaissance {
    /// Returns the access to read it with.
    pub fn peek_key(&mut self, index: IndexId, key: &[u8], access: Access) -> Access {
        if !self.indexes.contains(&index) {
            return access;
        }
        self.note(Read { index, start: key.to_vec(), range: None, access });
        Access::UNLOCKED
    }

    pub async fn scan(
        &mut self,
        kv: &mut dyn Transaction,
        scan: &mut Scan,
    ) -> kv::Result<Vec<Pair>> {
        let Scan { index, access, .. } = *scan;
        if !self.indexes.contains(&index) {
            return kv.scan(scan).await;
        }
        let mut peek = Scan { access: Access::UNLOCKED, ..scan.clone() };
        let rows = kv.scan(&mut peek).await?;
        let range = std::mem::replace(&mut scan.range, peek.range);
        match scan.limit {
            // It will lock only as far as it reads.
            Some(_) => rows.iter().for_each(|(key, _)| _ = self.peek_key(index, key, access)),
            None => {
                self.note(Read { index, start: range.start.clone(), range: Some(range), access })
            }
        }
        Ok(rows)
    }

    fn note(&mut self, read: Read) {
        self.reads.extend((self.reads.len() < READS_MAX).then_some(read));
    }

    async fn lock_in_order(mut self, kv: &mut dyn Transaction) -> kv::Result<()> {
        self.reads.sort_by(|one, other| (one.index, &one.start).cmp(&(other.index, &other.start)));
        for Read { index, start, range, access } in self.reads {
            match range {
                Some(range) => kv.lock_range(index, &range, access).await?,
                None => drop(kv.lock(index, &start, access, Wait::Yes).await?),
            }
        }
        Ok(())
    }
}

/// Ends a reconnaissance even if it is cancelled, or later statements would read without locks.
struct Peeking<'w, 'a, 's, 'k>(&'w mut Worker<'a, 's, 'k>);

impl Drop for Peeking<'_, '_, '_, '_> {
    fn drop(&mut self) {
        self.0.open.kv.reconnaissance = None;
    }
}

impl Worker<'_, '_, '_> {
    /// `prepared` has no effects.
    pub(super) async fn reconnoitre(
        &mut self,
        prepared: &Arc<Prepared>,
        arguments: &[Value],
        indexes: Vec<IndexId>,
    ) -> Result<()> {
        self.open.kv.reconnaissance = Some(Box::new(Reconnaissance { indexes, reads: Vec::new() }));
        let peeking = Peeking(self);
        let ran = peeking.0.run_unseen(prepared, arguments).await;
        let reconnaissance = peeking.0.open.kv.reconnaissance.take().expect("it was set above");
        drop(peeking);
        match ran {
            // An error that shows rows must not come from rows that were not locked (R3).
            Err(error) if !rookery_sql::may_show_catalog(&error) => Err(error),
            _ => reconnaissance.lock_in_order(self.open.kv.unrecorded()).await.map_err(kv_error),
        }
    }

    async fn run_unseen(&mut self, prepared: &Arc<Prepared>, arguments: &[Value]) -> Result<()> {
        let (mut sql, _) = self.sql();
        if let Outcome::Rows(mut rows) = sql.execute(prepared, arguments.to_vec()).await? {
            for _ in 0..ROWS_MAX {
                let Some(_) = rows.next(&mut sql).await? else { break };
            }
        }
        Ok(())
    }
}
