//! Keeping what may be the last copy of some commits.
//!
//! When an operator has had a partition go on without proof, its terms leap (`recall`, P11). A replica
//! that took no part in that may hold commits which the others lack.
//!
//! ASIDE-1. Such a replica is copied to a file before any of it is erased or overwritten.
//! ASIDE-2. It takes no part while it is being copied.
//! ASIDE-3. Only a person deletes the file.

use rookery_layout::PartitionId;

use super::Host;
use super::slots::Input;
use crate::Members;
use crate::job::Work;
use crate::replica::Replica;

pub(super) enum Aside {
    /// With the list to act on afterwards. Messages are sent again, and so are not kept.
    Copying(Option<Members>),
    /// The copy holds the log up to its entries of this term.
    Copied { term: u64 },
}

impl Host {
    /// Returns whether the replica has been set aside, and begins that if not.
    pub(super) fn set_aside(&mut self, partition: PartitionId, list: Option<&Members>) -> bool {
        let record = self.slots[&partition].record().clone();
        match self.asides.get_mut(&partition) {
            Some(Aside::Copied { term }) if *term == record.last().term => return true,
            Some(Aside::Copying(kept)) => *kept = list.cloned().or(kept.take()),
            _ => {
                self.with(partition, Replica::step_down);
                self.asides.insert(partition, Aside::Copying(list.cloned()));
                self.out.run(Work::SetAside(partition, Box::new(record)));
            }
        }
        false
    }

    pub(super) fn is_being_set_aside(&self, partition: PartitionId) -> bool {
        matches!(self.asides.get(&partition), Some(Aside::Copying(_)))
    }

    pub(super) fn was_set_aside(&mut self, partition: PartitionId, term: u64) {
        tracing::warn!(%partition, "a replica may hold commits that the others lack, and is set aside");
        let before = self.asides.insert(partition, Aside::Copied { term });
        if let Some(Aside::Copying(Some(members))) = before {
            self.deliver(partition, Input::Members(members));
        }
    }
}
