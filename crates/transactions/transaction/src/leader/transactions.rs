//! The transactions that are open at a leader: how each begins, is aborted from outside, and ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{self as kv, TransactionId};
use rookery_layout::{Account, LayoutVersion};
use rookery_multiraft::RunId;
use rookery_runtime::Moment;
use rookery_runtime::panic::MutexGuard;

use super::{Leader, Shared};
use crate::locks::LockRequest;
use crate::transfer::succession::OpenPart;
use crate::{GlobalTxnId, LocalTransaction};

const TRANSACTIONS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Transactions {
    pub open: BTreeMap<GlobalTxnId, OpenPart>,
    /// Those that have been aborted from outside, and what to tell them.
    pub(super) wounded: BTreeMap<GlobalTxnId, kv::Error>,
    /// Writers, each with when its anchor last said that it is idle.
    pub idle: BTreeMap<GlobalTxnId, Moment>,
    /// Ids given to those that have neither ended nor had their commit applied.
    pub running: BTreeMap<TransactionId, GlobalTxnId>,
    /// The runs that they have staged.
    pub runs: BTreeMap<RunId, GlobalTxnId>,
}

/// What a transaction holds until it ends, or if it commits, until its writes are applied.
#[derive(Clone, Copy)]
pub(crate) struct Hold {
    pub owner: GlobalTxnId,
    pub id: Option<TransactionId>,
}

impl Transactions {
    fn remove(&mut self, Hold { owner, id }: Hold) {
        self.open.remove(&owner);
        self.wounded.remove(&owner);
        self.idle.remove(&owner);
        id.inspect(|id| _ = self.running.remove(id));
        if !self.runs.is_empty() {
            self.runs.retain(|_, it| *it != owner);
        }
    }
}

impl Shared {
    pub fn check_unwounded(&self, owner: GlobalTxnId) -> kv::Result<()> {
        self.transactions.wounded.get(&owner).cloned().map_or(Ok(()), Err)
    }

    pub fn heal(&mut self, owner: GlobalTxnId) {
        self.transactions.wounded.remove(&owner);
    }
}

impl Leader {
    /// For the commit or the prepare of `owner`, which must not have been aborted. OVERTAKE-3 and OVERTAKE-4.
    pub(crate) fn lock_to_log(&self, owner: GlobalTxnId) -> kv::Result<MutexGuard<'_, Shared>> {
        let mut shared = self.lock()?;
        shared.check_unwounded(owner)?;
        let (among_writers, is_upgrade, other_statement) = (false, false, None);
        let deadlock = kv::Error::Deadlock { among_writers, is_upgrade, other_statement };
        shared.locks.bar_overtaking(owner).map_err(|_| deadlock)?;
        shared.locks.note_logged(owner);
        Ok(shared)
    }

    /// Begins a transaction that has nothing to do with other partitions, whatever the layout.
    /// `account` is whom to charge, or `None` for Rookery's own work.
    pub fn begin(self: &Arc<Self>, account: Option<Account>) -> kv::Result<LocalTransaction> {
        self.open_transaction(&mut *self.lock()?, None, account)
    }

    /// Begins this partition's part of a transaction that is anchored at another. The layout is
    /// checked (R5), except for the transaction that changes it, which gives no `version`.
    pub async fn join(
        self: &Arc<Self>,
        owner: GlobalTxnId,
        account: Option<Account>,
        version: Option<LayoutVersion>,
    ) -> kv::Result<LocalTransaction> {
        self.open_under(version, Some(owner), account).await
    }

    /// Like [`Leader::begin`], for Rookery's own look at the rows that this partition has under one
    /// version of the layout (R5).
    pub async fn begin_under(
        self: &Arc<Self>,
        version: LayoutVersion,
    ) -> kv::Result<LocalTransaction> {
        self.open_under(Some(version), None, None).await
    }

    async fn open_under(
        self: &Arc<Self>,
        version: Option<LayoutVersion>,
        owner: Option<GlobalTxnId>,
        account: Option<Account>,
    ) -> kv::Result<LocalTransaction> {
        let open = |shared: &mut Shared| match version {
            _ if owner.is_some() && shared.drain.is_closed => None,
            // The change may have been applied at the anchor, and be on its way here.
            Some(version) if version > shared.layout.version && shared.barriers.fence.is_some() => {
                None
            }
            Some(version) if version != shared.layout.version => Some(Err(kv::Error::StaleLayout)),
            _ => Some(self.open_transaction(shared, owner, account)),
        };
        let mut transaction = self.until(open).await??;
        transaction.layout_version = version;
        Ok(transaction)
    }

    pub(crate) fn open_transaction(
        self: &Arc<Self>,
        shared: &mut Shared,
        owner: Option<GlobalTxnId>,
        account: Option<Account>,
    ) -> kv::Result<LocalTransaction> {
        self.check_tenant(account)?;
        // Our own work is bounded by the transactions that it serves, and must not fail them.
        if account.is_some() && shared.transactions.open.len() >= TRANSACTIONS_MAX {
            return Err(kv::Error::Overloaded(format!("{TRANSACTIONS_MAX} transactions are open")));
        }
        let owner = match owner {
            Some(owner) => owner,
            None => GlobalTxnId { id: self.unique_id()?, anchor: self.partition },
        };
        if shared.transactions.open.contains_key(&owner) {
            return Err(kv::Error::LeaderLost);
        }
        let tenant = account.map(|it| (it, shared.layout.version));
        let begun_at = tenant.map(|_| self.env.now());
        shared
            .transactions
            .open
            .insert(owner, OpenPart { tenant, begun_at, ..OpenPart::default() });
        shared.activity.used = true;
        Ok(LocalTransaction::new(self.clone(), owner, shared, account))
    }

    /// The transactions whose locks keep `claim` from `owner`, but for those that have prepared.
    pub(crate) fn holders(
        &self,
        owner: GlobalTxnId,
        claim: &LockRequest,
    ) -> kv::Result<BTreeSet<GlobalTxnId>> {
        let shared = self.lock()?;
        let holders = shared.locks.holders(owner, claim).map(|(holder, _)| holder);
        Ok(holders.filter(|holder| !shared.prepared.contains_key(holder)).collect())
    }

    /// Aborts this partition's part of a transaction, unless it has prepared.
    pub fn wound(&self, owner: GlobalTxnId) {
        let mut shared = self.shared();
        match shared.deposed {
            true => drop(shared.stop_forwarding(owner)),
            false => self.wound_locked(&mut shared, owner, kv::Error::LeaderLost),
        }
    }

    /// Aborts a transaction that is anchored here, unless it has begun to commit.
    pub fn supersede(&self, owner: GlobalTxnId) {
        if let Ok(mut shared) = self.lock()
            && shared.barriers.place_of(owner) == Some(false)
        {
            self.wound_locked(&mut shared, owner, kv::Error::LeaderLost);
        }
    }

    /// Whether a transaction that writes still has here all the locks that it took.
    pub fn has_locks(&self, owner: GlobalTxnId) -> bool {
        self.lock().is_ok_and(|it| it.locks.is_writer(owner) && it.check_unwounded(owner).is_ok())
    }

    pub(crate) fn wound_locked(&self, shared: &mut Shared, owner: GlobalTxnId, error: kv::Error) {
        if self.note_wound(shared, owner, error) {
            shared.locks.release(owner);
            self.announce(shared);
        }
    }

    /// Says whether it could be aborted. Its locks are left to the caller.
    pub(crate) fn note_wound(
        &self,
        shared: &mut Shared,
        owner: GlobalTxnId,
        error: kv::Error,
    ) -> bool {
        let is_running =
            shared.transactions.open.contains_key(&owner) && !shared.prepared.contains_key(&owner);
        if is_running {
            shared.waiting.remove(&owner).map(|(_, waiter)| waiter.send(Err(error.clone())));
            shared.transactions.wounded.insert(owner, error);
            shared.readers.fenced_off.remove(&owner);
            shared.update_locks.release(owner, self.env.now());
        }
        is_running
    }

    pub(crate) fn end(&self, shared: &mut Shared, hold: Hold) {
        if shared.deposed {
            shared.readers.remove(hold.owner);
            shared.stop_forwarding(hold.owner);
        } else {
            self.let_go(shared, hold);
        }
    }

    pub(crate) fn let_go(&self, shared: &mut Shared, hold @ Hold { owner, .. }: Hold) {
        assert!(!shared.is_in_doubt(owner), "COMMIT-4: locks are freed before the decision");
        if shared.locks.are_crossers_watched() && shared.may_commit_across(self.partition, owner) {
            shared.locks.list_as_freed_by_a_crosser(owner);
        }
        if shared.locks.is_watched()
            && shared.transactions.open.get(&owner).is_some_and(|it| it.is_logged)
        {
            shared.locks.list_as_freed_by_a_commit(owner);
        }
        shared.transactions.remove(hold);
        shared.waiting.remove(&owner);
        shared.readers.remove(owner);
        shared.lenders.pop_front_if(|(lender, _)| *lender == owner);
        if shared.barriers.lift(owner) | shared.captures.end(owner) | shared.searched.release(owner)
        {
            self.changed();
        }
        if !shared.update_locks.is_empty() {
            shared.update_locks.confirm_guesses(owner, &shared.locks);
            shared.update_locks.release(owner, self.env.now());
        }
        let was_watched = shared.locks.is_watched();
        shared.locks.release(owner);
        if was_watched && !shared.locks.is_watched() {
            shared.reservations.forget();
        }
        self.announce(shared);
    }
}
