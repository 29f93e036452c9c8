//! FENCE-2. Advisory locks stay when a transaction that is still open loses all its others.

use rookery_kv::{IndexId, Savepoint};

use super::{GlobalTxnId, LockRequest, LockTable};

impl LockRequest {
    fn is_advisory(&self) -> bool {
        self.index == IndexId::ADVISORY_LOCKS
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
