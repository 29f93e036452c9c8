//! Key locks that no longer count, and have yet to be taken out of the table.
//!
//! Removing a key takes as long as locking it did, a transaction may have millions, and the node's
//! consensus waits for the leader's mutex. So many keys are given up in an instant, and swept later.
//!
//! STALE-1. The stale keys of an owner that has released its locks hold nobody up. They are all
//!          swept before it locks anything again, so it cannot take them for its own.
//! STALE-2. Any other stale key lies in a range that its owner holds, so it may count or not.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{GlobalTxnId, LockRequest, LockTable, Span};
use crate::Leader;

/// This many keys take about a tenth of a millisecond.
pub(super) const REMOVED_AT_ONCE_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Stale {
    by_owner: BTreeMap<GlobalTxnId, Remains>,
    is_being_swept: bool,
}

#[derive(Default)]
struct Remains {
    batches: Vec<Vec<LockRequest>>,
    is_released: bool,
}

impl Stale {
    pub fn add(&mut self, owner: GlobalTxnId, claims: Vec<LockRequest>) {
        self.by_owner.entry(owner).or_default().batches.push(claims);
    }

    pub fn release(&mut self, owner: GlobalTxnId) {
        self.by_owner.entry(owner).and_modify(|remains| remains.is_released = true);
    }

    pub fn has_keys_of(&self, owner: GlobalTxnId) -> bool {
        self.by_owner.contains_key(&owner)
    }

    #[inline]
    pub fn is_released(&self, owner: GlobalTxnId) -> bool {
        self.by_owner.get(&owner).is_some_and(|remains| remains.is_released)
    }
}

impl LockTable {
    /// Whether the caller must now see to it that [`LockTable::sweep`] is called until it is done.
    pub fn begin_sweeping(&mut self) -> bool {
        !self.stale.by_owner.is_empty() && !std::mem::replace(&mut self.stale.is_being_swept, true)
    }

    /// Removes some stale keys, and says whether any are left.
    pub fn sweep(&mut self) -> bool {
        if let Some(&owner) = self.stale.by_owner.keys().next() {
            self.sweep_some_of(owner);
        }
        self.stale.is_being_swept = !self.stale.by_owner.is_empty();
        self.stale.is_being_swept
    }

    /// STALE-1.
    #[inline]
    pub(super) fn sweep_if_released(&mut self, owner: GlobalTxnId) {
        while self.stale.is_released(owner) {
            self.sweep_some_of(owner);
        }
    }

    pub(super) fn sweep_some_of(&mut self, owner: GlobalTxnId) {
        let batches = &mut self.stale.by_owner.get_mut(&owner).expect("it has some").batches;
        let claims = batches.last_mut().expect("it has some");
        for claim in claims.drain(claims.len().saturating_sub(REMOVED_AT_ONCE_MAX)..) {
            if let Span::Key(key) = &claim.span {
                self.indexes.entry(claim.index).or_default().remove_key(owner, key, claim.access);
            }
        }
        batches.pop_if(|claims| claims.is_empty());
        if batches.is_empty() {
            self.stale.by_owner.remove(&owner);
        }
    }
}

impl Leader {
    pub(crate) async fn sweep_locks(self: Arc<Self>) {
        while self.shared().locks.sweep() {
            self.env.defer().await;
        }
    }
}
