//! A row that is looked up by its key is claimed before it is tested, or two that test and then
//! write it would deadlock. If it fails the test, the claim becomes a read lock, and SKIP LOCKED gives
//! the row to others.
//!
//! The read lock is on every column that the claim had, so all that was read stays as it is. And a
//! claim is kept if anything else may have come to rely on it.

use rookery_kv::{self as kv, IndexId};

use crate::LocalTransaction;
use crate::leader::Shared;
use crate::locks::LockRequest;
use crate::transfer::venue::Venue;

/// The last conditional claim of a statement, if it is new and has served nothing else.
#[derive(Default)]
pub(crate) struct Conditional {
    claim: Option<LockRequest>,
    /// NOWAIT locks a row first, and then reads it.
    is_read: bool,
}

impl Conditional {
    /// Call it before asking for any lock.
    pub fn note(&mut self, wanted: &LockRequest, is_read: bool, is_held: impl FnOnce() -> bool) {
        if !wanted.access.is_conditional() {
            self.claim.take_if(|it| it.is_at(wanted));
            return;
        }
        let is_same = |it: LockRequest| it.access == wanted.access && it.is_at(wanted);
        let is_new = self.claim.take().is_some_and(is_same) && !self.is_read;
        if is_new || !is_held() {
            *self = Conditional { claim: Some(wanted.clone()), is_read };
        }
    }

    pub fn keep(&mut self) {
        self.claim = None;
    }
}

impl LocalTransaction {
    /// [`Conditional::note`], wherever its locks are.
    pub(crate) async fn note_claim(
        &mut self,
        wanted: &LockRequest,
        is_read: bool,
    ) -> kv::Result<()> {
        let is_held = wanted.access.is_conditional() && self.holds(wanted).await?;
        self.conditional.note(wanted, is_read, || is_held);
        Ok(())
    }

    pub(crate) async fn give_up_claim(&mut self, index: IndexId, key: &[u8]) -> kv::Result<()> {
        match self.conditional.claim.take_if(|it| it.is_key(index, key)) {
            Some(claim) => self.downgrade(&claim).await,
            None => Ok(()),
        }
    }

    pub(crate) async fn downgrade(&mut self, claim: &LockRequest) -> kv::Result<()> {
        self.forget_claims();
        let downgrade = |shared: &mut Shared| {
            shared.locks.downgrade(self.owner(), claim);
            self.leader.announce(shared);
        };
        match self.try_here(downgrade)? {
            Venue::Here(()) => Ok(()),
            Venue::StandIn(stand_in) => stand_in.downgrade(claim).await,
        }
    }
}
