//! The one seam between a transaction and a leader that may have handed over (`succession`).
//!
//! A leader can hand over at any moment, even while a call waits. So the [`Venue`] is found anew for each
//! call, and mostly by trying it here first. Only a venue yields the proxy through which a stand-in is
//! asked, and only this module tells a handover from a failure.

use std::sync::Arc;

use rookery_kv as kv;
use rookery_multiraft::View;
use rookery_runtime::panic::MutexGuard;

use crate::leader::Shared;
use crate::transfer::forwarding::is_remote;
use crate::transfer::proxy::StandInProxy;
use crate::{GlobalTxnId, Leader, LocalTransaction, PresentLeaders};

/// A call was not made, since its leader has handed over. If it cannot be made at the successor either,
/// the client is told to retry.
pub(crate) const HANDED_OVER: kv::Error = kv::Error::LeaderMoved;

/// Where a transaction's locks, views and ids are, and where it commits.
pub(crate) enum Venue<T = ()> {
    /// At the leader where it began, with what the call has yielded there.
    Here(T),
    /// That leader serves no more. Unless the transaction was carried, every call to the proxy fails.
    StandIn(StandInProxy),
}

impl<T> Venue<T> {
    pub fn is_here(&self) -> bool {
        matches!(self, Venue::Here(_))
    }
}

/// For a request to a partition, which any of its leaders can answer. `None` if this one has handed over,
/// and has done nothing.
pub fn unless_moved<T>(result: kv::Result<T>) -> kv::Result<Option<T>> {
    match result {
        Err(kv::Error::LeaderMoved) => Ok(None),
        result => result.map(Some),
    }
}

impl Shared {
    /// Why a leader that is deposed does nothing.
    pub fn refusal(&self) -> kv::Error {
        if self.succession.is_some() { HANDED_OVER } else { kv::Error::LeaderLost }
    }
}

impl Leader {
    /// As of now. Unless the mutex is held, the leader may be gone by the time that it is called.
    pub(crate) fn venue(&self, owner: GlobalTxnId) -> Venue {
        if self.is_deposed() { self.stand_in_of(owner) } else { Venue::Here(()) }
    }

    /// For a call that cannot fail.
    pub(crate) fn locked_venue(&self, owner: GlobalTxnId) -> Venue<MutexGuard<'_, Shared>> {
        let shared = self.shared();
        if shared.deposed { self.stand_in_of(owner) } else { Venue::Here(shared) }
    }

    /// For a call that was `tried` here.
    pub(crate) fn venue_after<T>(
        &self,
        owner: GlobalTxnId,
        tried: kv::Result<T>,
    ) -> kv::Result<Venue<T>> {
        Ok(unless_moved(tried)?.map_or_else(|| self.stand_in_of(owner), Venue::Here))
    }

    /// Where the rows of `view` are.
    pub(crate) fn venue_of(&self, view: &Arc<View>) -> kv::Result<Venue> {
        if !is_remote(view) {
            return Ok(Venue::Here(()));
        }
        let owner = self.shared().owner_of(view).ok_or(kv::Error::LeaderLost)?;
        Ok(self.stand_in_of(owner))
    }

    #[cold]
    fn stand_in_of<T>(&self, owner: GlobalTxnId) -> Venue<T> {
        Venue::StandIn(StandInProxy::new(self.this.upgrade().expect("it is in use"), owner))
    }

    /// Like [`Leader::lock`], for what a transaction notes here whatever its venue.
    pub(crate) fn lock_unless_lost(&self) -> kv::Result<MutexGuard<'_, Shared>> {
        let shared = self.shared();
        let is_lost = shared.deposed && shared.succession.is_none();
        if is_lost { Err(kv::Error::LeaderLost) } else { Ok(shared) }
    }

    /// Whom to ask instead, if a request that does no harm twice was `tried` at a leader that has handed over.
    pub(crate) fn successors_after<T>(
        &self,
        tried: &kv::Result<T>,
    ) -> Option<Arc<dyn PresentLeaders>> {
        let is_gone = tried.as_ref().is_err_and(kv::Error::is_leader_gone);
        if is_gone && self.has_moved() { self.present_leaders() } else { None }
    }
}

impl LocalTransaction {
    pub(crate) fn venue(&self) -> Venue {
        self.leader.venue(self.owner())
    }

    pub(crate) fn venue_after<T>(&self, tried: kv::Result<T>) -> kv::Result<Venue<T>> {
        self.leader.venue_after(self.owner(), tried)
    }

    /// For a view that it has just been given.
    pub(crate) fn venue_of(&self, view: &View) -> Venue {
        if is_remote(view) { self.leader.stand_in_of(self.owner()) } else { Venue::Here(()) }
    }

    /// Does `work` under the leader's mutex, unless that has handed over.
    pub(crate) fn try_here<T>(&self, work: impl FnOnce(&mut Shared) -> T) -> kv::Result<Venue<T>> {
        self.venue_after(self.leader.lock().map(|mut shared| work(&mut shared)))
    }

    /// The same, but it fails if it was aborted, and if it reads one view it stays here ([`Leader::lock_for`]).
    pub(crate) fn try_here_unless_aborted<T>(
        &self,
        work: impl FnOnce(&mut Shared) -> T,
    ) -> kv::Result<Venue<T>> {
        self.venue_after(self.leader.lock_for(self.owner()).map(|mut shared| work(&mut shared)))
    }
}
