//! The transactions that read one view without locks, and so outlast their leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv as kv;
use rookery_multiraft::View;

use super::{Leader, Shared};
use crate::GlobalTxnId;
use crate::locks::LockRequest;
use crate::reading::exported::ExportedViews;
use crate::transfer::forwarded::ForwardedCall;

#[derive(Default)]
pub(crate) struct Readers {
    pub viewers: BTreeSet<GlobalTxnId>,
    /// Those of them that have given way, and have yet to notice.
    pub gave_way: BTreeMap<GlobalTxnId, RetainedSnapshot>,
    /// FENCE-3. Those that a fence has aborted, each with the view that it may go on in after all.
    pub fenced_off: BTreeMap<GlobalTxnId, Arc<View>>,
    /// FENCE-3. The viewers that have advisory locks, here or at another partition.
    pub lock_holders: BTreeSet<GlobalTxnId>,
    pub exported: ExportedViews,
}

/// What a transaction that gave way goes on with.
pub(crate) struct RetainedSnapshot {
    pub view: Arc<View>,
    pub reads: Vec<LockRequest>,
    /// The statement that it gave way to.
    pub other_statement: Option<kv::QueryId>,
}

impl Readers {
    pub(super) fn remove(&mut self, owner: GlobalTxnId) {
        self.viewers.remove(&owner);
        self.gave_way.remove(&owner);
        self.fenced_off.remove(&owner);
        self.lock_holders.remove(&owner);
    }
}

impl Shared {
    /// For a leader that is deposed. Advisory locks outlast it only if they were carried.
    pub fn reads_on(&self, owner: GlobalTxnId) -> bool {
        self.readers.viewers.contains(&owner)
            && (!self.readers.lock_holders.contains(&owner) || self.is_carried(owner))
    }
}

impl Leader {
    /// Has a transaction that has only read give way. One that reads a view already is left alone:
    /// it has no locks left to say what it has read, and its view must stay the one that it has.
    pub(crate) fn ask_to_give_way(&self, shared: &mut Shared, owner: GlobalTxnId) {
        if shared.transactions.open.contains_key(&owner) && !shared.readers.viewers.contains(&owner)
        {
            shared.locks.ask_to_give_way(owner);
            self.announce(shared);
        }
    }

    /// For one that goes on in a view.
    pub(crate) fn release_locks(&self, shared: &mut Shared, owner: GlobalTxnId) {
        shared.post(owner, ForwardedCall::ReleaseLocks);
        shared.locks.release_all_but_advisory(owner);
        shared.barriers.leave(owner);
        self.announce(shared);
    }
}
