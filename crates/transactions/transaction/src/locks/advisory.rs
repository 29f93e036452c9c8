//! FENCE-2. Advisory locks stay when a transaction that is still open loses all its others.

use rookery_kv::{IndexId, Savepoint};

use super::{GlobalTxnId, LockRequest, LockTable};

impl LockRequest {
    fn is_advisory(&self) -> bool {
        self.index == IndexId::ADVISORY_LOCKS
    }

    /// A lock on a row that nobody asked for costs a wait. An advisory one is an answer, so SQL bounds their number instead.
    pub(super) fn may_be_spanned(&self) -> bool {
        !self.is_advisory()
    }
}

impl LockTable {
    fn claims_of(&self, owner: GlobalTxnId) -> impl Iterator<Item = &LockRequest> {
        self.holdings.get(&owner).into_iter().flat_map(|it| &it.claims)
    }

    pub fn has_advisory(&self, owner: GlobalTxnId) -> bool {
        self.is_writer(owner) && self.claims_of(owner).any(LockRequest::is_advisory)
    }

    pub fn awaits_advisory(&self, owner: GlobalTxnId) -> bool {
        self.position(owner).is_some_and(|it| self.waiters[it].claim.is_advisory())
    }

    /// Whether it has locked anything for writing, advisory locks aside.
    pub fn claims_rows(&self, owner: GlobalTxnId) -> bool {
        self.claims_of(owner).any(|it| !it.is_advisory() && !it.access.writes().is_empty())
    }

    /// Each stays under its savepoint. Their holder stays a writer, whom nobody asks to give way.
    pub(super) fn remove_all_but_advisory(&mut self, owner: GlobalTxnId) {
        if !self.has_advisory(owner) {
            return self.remove_all(owner);
        }
        let savepoints = &self.holdings[&owner].savepoints;
        let mut by_savepoint = vec![Vec::new(); savepoints.len() + 1];
        for claim in self.claims_of(owner).filter(|it| it.is_advisory()) {
            let depth = savepoints.iter().take_while(|&&it| it < claim.serial).count();
            by_savepoint[depth].push(claim.clone());
        }
        self.remove_all(owner);
        for (depth, claims) in by_savepoint.into_iter().enumerate() {
            if depth > 0 {
                self.set_savepoint(owner, Savepoint(depth));
            }
            self.restore(owner, claims.into_iter());
        }
    }
}

#[cfg(test)]
mod tests {
    use rookery_kv::Access;
    use rookery_layout::PartitionId;

    use super::super::WEIGHT_MAX;
    use super::*;

    #[test]
    fn no_number_of_locks_takes_an_advisory_one_that_was_not_asked_for() {
        let owner = GlobalTxnId { id: 1, anchor: PartitionId(1) };
        let lock =
            |index, key: usize| LockRequest::key(index, &key.to_be_bytes(), Access::EXCLUSIVE);
        for (tables, count) in [(20, 3000), (0, WEIGHT_MAX + 10)] {
            let mut locks = LockTable::default();
            for (table, key) in (0..tables).flat_map(|it| (0..9000).map(move |key| (it, key))) {
                locks.try_acquire(owner, lock(IndexId(1000 + table), key)).unwrap();
            }
            let advisory = |key| lock(IndexId::ADVISORY_LOCKS, key);
            (0..count).for_each(|it| locks.try_acquire(owner, advisory(2 * it)).unwrap());
            assert!((0..2 * count).all(|it| locks.holds(owner, &advisory(it)) == (it % 2 == 0)));
        }
    }
}
