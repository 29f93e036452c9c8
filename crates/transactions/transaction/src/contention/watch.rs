//! A partition's part in [`rookery_kv::Transaction::watch`]. The lock table has the list (`locks::freed`).

use std::time::Duration;

use rookery_kv::{IndexId, KeyRange, Meanwhile};

use crate::LocalTransaction;

impl LocalTransaction {
    pub(crate) fn begin_watch(&mut self, index: IndexId, range: &KeyRange) -> bool {
        let Ok(mut shared) = self.leader.lock() else { return false };
        shared.locks.watch(self.owner());
        self.reservations_at_watch = Some(shared.reservations.count);
        drop(shared);
        let claimed = self.claims_here(index, range, Duration::ZERO);
        claimed.map(|it| self.claimed_at_watch = it).is_ok()
    }

    /// One that has been carried, or reads a view, has no locks here that could tell.
    pub(crate) fn since_watch(&mut self, tables: &[IndexId]) -> Meanwhile {
        let (claimed, owner) = (std::mem::take(&mut self.claimed_at_watch), self.owner());
        let Ok(mut shared) = self.leader.lock() else {
            return Meanwhile { claimed, ..Meanwhile::UNKNOWN };
        };
        let has_lost_locks =
            shared.readers.viewers.contains(&owner) || shared.check_unwounded(owner).is_err();
        let mut meanwhile = match has_lost_locks {
            true => Meanwhile::UNKNOWN,
            false => shared.locks.meanwhile(owner, tables),
        };
        // COMMIT-4.
        let writes = |&it: &_| tables.iter().any(|&table| shared.locks.writes_in(it, table));
        meanwhile.has_changed |= shared.prepared.keys().any(writes);
        Meanwhile { claimed, ..meanwhile }
    }
}
