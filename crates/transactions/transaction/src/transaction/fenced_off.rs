//! FENCE-3. How a transaction that is a writer only for its advisory locks outlasts a change of layout.

use rookery_kv as kv;
use rookery_runtime::panic::MutexGuard;

use super::Mode;
use crate::leader::{RetainedSnapshot, Shared};
use crate::transfer::venue::Venue;
use crate::{Leader, LocalTransaction};

impl LocalTransaction {
    /// [`Leader::lock_for`], for a call that can do with one view.
    pub(super) fn enter<'a>(
        &mut self,
        leader: &'a Leader,
    ) -> kv::Result<Venue<MutexGuard<'a, Shared>>> {
        let entered = leader.lock_for(self.owner).or_else(|error| match self.take_up_last_view() {
            true => leader.lock_for(self.owner),
            false => Err(error),
        });
        self.venue_after(entered)
    }

    /// It has been carried, or has met a fence. Its advisory locks must then be confirmed after each statement.
    pub(super) fn could_lose_a_lock_unnoticed(&self) -> bool {
        let has_left = || match self.leader.locked_venue(self.owner) {
            Venue::Here(shared) => shared.readers.fenced_off.contains_key(&self.owner),
            Venue::StandIn(_) => true,
        };
        self.may_hold_advisory_lock && (self.is_fenced_off || has_left())
    }

    pub(super) fn take_up_last_view(&mut self) -> bool {
        let mut shared = self.leader.shared();
        let view = shared.readers.fenced_off.remove(&self.owner);
        // Some writes need no lock, so the fence could not tell.
        let Some(view) = view.filter(|_| !self.has_buffered_writes()) else { return false };
        shared.heal(self.owner);
        shared.readers.viewers.insert(self.owner);
        shared.readers.lock_holders.insert(self.owner);
        let kept = RetainedSnapshot { view, reads: Vec::new(), other_statement: None };
        (self.mode, self.is_fenced_off) = (Mode::GaveWay(kept), true);
        true
    }

    pub(super) fn check_not_fenced_off(&self) -> kv::Result<()> {
        if self.is_fenced_off { Err(kv::Error::StaleLayout) } else { Ok(()) }
    }

    /// For a part of a larger transaction, which is about to give way.
    pub(crate) fn become_reader(&mut self) {
        if let Mode::Writing = self.mode {
            assert!(
                !self.has_buffered_writes(),
                "FENCE-3: a transaction that has written gives way"
            );
            self.mode = Mode::Reading;
            self.leader.shared().readers.lock_holders.insert(self.owner);
        }
    }
}
