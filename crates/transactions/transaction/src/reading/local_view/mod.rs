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
//!
//! One whose view is of no use begins again, with locks. `model` checks these rules.

#[cfg(test)]
mod model;

use crate::GlobalTxnId;
use crate::leader::Shared;
use crate::locks::LockRequest;
use crate::transaction::UNLOCKED_READS_MAX;
use rookery_layout::PartitionId;

impl Shared {
    /// LOCAL-2 and LOCAL-3, at the leader of `partition`.
    pub fn may_commit_across(&self, partition: PartitionId, owner: GlobalTxnId) -> bool {
        let Some(part) = self.transactions.open.get(&owner) else { return true };
        let is_running = owner.anchor == partition
            && self.barriers.place_of(owner) == Some(false)
            && part.authority.is_none();
        part.may_be_captured || !(part.commits_alone || is_running)
    }

    /// LOCAL-2.
    pub fn local_view_stands(
        &self,
        partition: PartitionId,
        reader: GlobalTxnId,
        reads: &[LockRequest],
    ) -> bool {
        let is_held = |read| {
            self.locks
                .passed(reader, read)
                .into_iter()
                .any(|it| self.may_commit_across(partition, it))
        };
        reads.len() <= UNLOCKED_READS_MAX
            && !reads.iter().any(is_held)
            && !self.locks.was_freed_by_a_crosser(reader, reads)
    }
}
