//! The partition ids that a directory draws.
//!
//! A directory that was salvaged may have lost its latest rows, and the end of its sequence with them.
//! So each salvage opens a new range of ids, and only of those does it know all that were handed out.

use rookery_layout::PartitionId;
use rookery_transaction::Leader;

use crate::cells::birthplace;

const RANGE_BITS: u32 = 32;

#[derive(Clone, Copy)]
pub struct IdRange {
    directory: PartitionId,
    salvages: u64,
}

impl IdRange {
    pub fn of(leader: &Leader) -> IdRange {
        IdRange { directory: leader.partition(), salvages: leader.state().applied.salvages() }
    }

    /// `None` once they have run out.
    pub fn nth(self, serial: u64) -> Option<PartitionId> {
        let id = PartitionId(self.start() + serial);
        (self.contains(id) && birthplace(id) == birthplace(self.directory)).then_some(id)
    }

    /// Whether the directory may have recorded `partition`, and lost the record.
    pub fn may_have_lost(self, partition: PartitionId) -> bool {
        self.salvages > 0 && !self.contains(partition)
    }

    fn start(self) -> u64 {
        self.directory.0 + (self.salvages << RANGE_BITS)
    }

    fn contains(self, partition: PartitionId) -> bool {
        partition.0 >> RANGE_BITS == self.start() >> RANGE_BITS
    }
}
