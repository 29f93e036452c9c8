//! Waking those who wait in the lock table, which is plain data and wakes nobody itself.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_kv as kv;
use rookery_runtime::Moment;
use tokio::sync::oneshot;

use super::{Leader, RetainedSnapshot, Shared};
use crate::locks::Verdict;
use crate::{GlobalTxnId, Wait};

/// Each with when it began to wait.
pub(crate) type LockWaiters = BTreeMap<GlobalTxnId, (Moment, oneshot::Sender<kv::Result<()>>)>;

impl Leader {
    /// Who waits for whom here, if anybody has waited for `age`.
    pub fn waits(&self, age: Duration) -> Vec<Wait> {
        let (shared, now) = (self.shared(), self.env.now());
        let (soft, soft_since): (Vec<_>, Vec<_>) = shared.soft_waits().unzip();
        let mut since = shared.waiting.values().map(|(since, _)| *since).chain(soft_since);
        let overdue = since.any(|since| now - since >= age);
        if overdue { shared.locks.waits().chain(soft).collect() } else { Vec::new() }
    }

    /// Ends a wait that is part of a deadlock across partitions, if it still stands.
    pub fn break_wait(&self, wait: Wait, among_writers: bool) {
        if let Ok(mut shared) = self.lock() {
            shared.break_wait(wait, among_writers, self.env.now());
            self.announce(&mut shared);
        }
    }

    /// Fails a transaction's wait for a lock, if it is in one. It keeps the locks that it has.
    pub fn interrupt(&self, owner: GlobalTxnId) -> kv::Result<()> {
        let mut shared = self.lock()?;
        shared.update_locks.release(owner, self.env.now());
        if let Some((_, waiter)) = shared.waiting.remove(&owner) {
            let _ = waiter.send(Err(kv::Error::Interrupted));
            shared.locks.cancel_wait(owner);
            self.announce(&mut shared);
        }
        Ok(())
    }

    /// Passes on what the lock table has decided. It follows every change to the table.
    pub(crate) fn announce(&self, shared: &mut Shared) {
        while let Some((owner, verdict)) = shared.locks.verdicts.pop().filter(|_| !shared.deposed) {
            let result = match verdict {
                Verdict::Granted => Ok(()),
                Verdict::Deadlock(error) => Err(error),
                Verdict::GaveWay(reads, other_statement) => {
                    let view = self.view(shared);
                    let kept = RetainedSnapshot { view, reads, other_statement };
                    let is_first = shared.readers.gave_way.insert(owner, kept).is_none();
                    let is_wounded = shared.transactions.wounded.contains_key(&owner);
                    assert!(is_first || is_wounded, "{owner:?} has given way twice");
                    shared
                        .readers
                        .viewers
                        .extend(shared.transactions.open.contains_key(&owner).then_some(owner));
                    shared.barriers.leave(owner);
                    self.note_view(shared, owner, true);
                    Ok(())
                }
                Verdict::Nudged => {
                    shared
                        .transactions
                        .open
                        .get(&owner)
                        .into_iter()
                        .flat_map(|it| &it.nudge)
                        .for_each(|nudge| nudge());
                    continue;
                }
            };
            if let Some((_, waiter)) = shared.waiting.remove(&owner) {
                // It has the lock from now on, and others may be behind it.
                self.env.hurry();
                _ = waiter.send(result);
            }
        }
        if shared.locks.begin_sweeping() {
            self.this.upgrade().inspect(|leader| self.env.spawn(leader.clone().sweep_locks()));
        }
    }
}
