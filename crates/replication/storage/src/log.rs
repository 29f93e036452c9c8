//! One log for all of a node's Raft groups, so that one flush commits for all of them.

use std::ops::Range;

pub use raft_proto::eraftpb::Entry;

use crate::Result;

/// One stream of entries within the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct GroupId(pub u64);

#[derive(Clone, Debug)]
pub enum LogWrite {
    /// Adds consecutive entries, and drops any that the group had from the first one's index on.
    /// They leave no gap after the group's last entry, unless the group has none.
    Append { group: GroupId, entries: Vec<Entry> },
    /// Replaces the group's record: a small value that is kept beside its entries.
    Record { group: GroupId, record: Vec<u8> },
    /// Drops the group's entries below `index`, which may be past the last of them.
    Truncate { group: GroupId, index: u64 },
    /// Drops the group's entries and its record.
    Erase { group: GroupId },
}

pub trait Log: Send + Sync + 'static {
    /// Carries out `writes` in order. When it returns they are durable; a crash before that keeps
    /// all of them or none. One call at a time.
    fn write(&self, writes: Vec<LogWrite>) -> Result<()>;

    /// The groups that have a record, in order.
    fn groups(&self) -> Vec<GroupId>;

    /// Answered from memory.
    fn record(&self, group: GroupId) -> Option<Vec<u8>>;

    /// The first entries of `indexes`: at least one, and no more than fit in `bytes_max`.
    /// `None` if the log does not hold the first.
    fn entries(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Vec<Entry>>>;

    /// Gives the space of dropped entries back to the file system. It may run beside any call.
    fn reclaim(&self) -> Result<()>;
}
