//! The committed entries that a follower puts off applying.
//!
//! Nobody reads a follower's rows, so it applies ordinary commits many at a time. They then share one
//! write of its state, and one waking of a thread. What it puts off is bounded, since it must apply
//! all of that before it can lead: in size here, and in time by [`super::DOZE`].

use raft::eraftpb::EntryType;
use rookery_storage::Entry;

use crate::Command;

const DEFERRED_BYTES_MAX: usize = 16 << 10;
/// So that small entries are bounded in number too.
const ENTRY_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Backlog {
    due_through: u64,
    deferred_bytes: usize,
}

impl Backlog {
    /// The entries up to here are to be applied as soon as can be.
    pub fn due_through(&self) -> u64 {
        self.due_through
    }

    pub fn add(&mut self, committed: &Entry) {
        self.deferred_bytes += committed.data.len() + ENTRY_OVERHEAD_BYTES;
        if self.deferred_bytes > DEFERRED_BYTES_MAX
            || committed.entry_type != EntryType::EntryNormal
            || Command::publishes(&committed.data)
            || Command::checksum_id(committed).is_some()
        {
            self.make_due(committed.index);
        }
    }

    pub fn make_due(&mut self, through: u64) {
        *self = Backlog { due_through: through, deferred_bytes: 0 };
    }
}
