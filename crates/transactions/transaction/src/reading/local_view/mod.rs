//! A query of a split tenant that reads one partition's view, and takes no lock.
//!
//! That view may lack a commit which others have already acted on, at another partition. Then it is not strictly
//! serializable. Nothing here knows whether such a commit has begun, but it does hold its locks. So:
//!
//! LOCAL-1. It reads no other partition. No timestamp would say which commits there came before it.
//!          To go on, it locks what it has read, which must be unchanged.
//! LOCAL-2. Its answer *stands* only if nothing that it has read was locked for writing, when it began, by one who
//!          may be committing across partitions. Any other writer comes after it, and neither waits for the other.
//! LOCAL-3. A commit that was in flight here when a snapshot's capture began counts as such a one, since the snapshot may hold it.
//! LOCAL-4. If those in its way have all begun to commit, it begins again in a new view once they have ended. With locks it
//!          would wait in the queue of a busy row, where no writer behind it could borrow from one ahead (`early_release`).
//!
//! Any other whose view is of no use begins again with locks. `model` checks these rules, by which each view is judged anew.

#[cfg(test)]
mod model;

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_layout::PartitionId;

use crate::leader::Shared;
use crate::locks::LockRequest;
use crate::transaction::UNLOCKED_READS_MAX;
use crate::{GlobalTxnId, Leader};

const COMMITS_WAIT_MAX: Duration = Duration::from_millis(100);

#[derive(Debug, PartialEq, Eq)]
pub enum ViewVerdict {
    Stands,
    /// LOCAL-4, with the commits to wait for.
    IsEarly(BTreeSet<GlobalTxnId>),
    NeedsLocks,
}

impl Shared {
    /// LOCAL-2 and LOCAL-3, at the leader of `partition`.
    pub fn may_commit_across(&self, partition: PartitionId, owner: GlobalTxnId) -> bool {
        let Some(part) = self.transactions.open.get(&owner) else { return true };
        let is_running = owner.anchor == partition
            && self.barriers.place_of(owner) == Some(false)
            && part.authority.is_none();
        part.may_be_captured || !(part.commits_alone || is_running)
    }

    /// LOCAL-2 and LOCAL-4.
    pub fn judge_local_view(
        &self,
        partition: PartitionId,
        reader: GlobalTxnId,
        reads: &[LockRequest],
    ) -> ViewVerdict {
        if reads.len() > UNLOCKED_READS_MAX {
            return ViewVerdict::NeedsLocks;
        }
        let holders = reads.iter().flat_map(|read| self.locks.passed(reader, read));
        let crossers =
            BTreeSet::from_iter(holders.filter(|&it| self.may_commit_across(partition, it)));
        let is_committing =
            |it: &GlobalTxnId| self.barriers.is_inside(*it) || self.prepared.contains_key(it);
        if crossers.is_empty() && !self.locks.was_freed_by_a_crosser(reader, reads) {
            ViewVerdict::Stands
        } else if crossers.iter().all(is_committing) {
            ViewVerdict::IsEarly(crossers)
        } else {
            ViewVerdict::NeedsLocks
        }
    }
}

impl Leader {
    /// LOCAL-4. Says whether all of them have ended here within a short while.
    pub async fn await_commits(&self, commits: BTreeSet<GlobalTxnId>) -> bool {
        let have_ended = |shared: &mut Shared| {
            (!commits.iter().any(|it| shared.transactions.open.contains_key(it))).then_some(())
        };
        self.env.timeout(COMMITS_WAIT_MAX, self.until(have_ended)).await.is_ok_and(|it| it.is_ok())
    }
}
