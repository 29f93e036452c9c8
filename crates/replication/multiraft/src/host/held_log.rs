//! Keeping replicas' logs until they have been archived or a move has read them, and reading them for that.
//!
//! The archive may be away for hours, and the disk is shared. So past a bound, the largest logs are
//! truncated all the same, and their archives have a gap.

use std::sync::Arc;

use rookery_layout::PartitionId;
use rookery_storage::{self as storage, Entry, GroupId, Log};

use super::Host;
use super::slots::Slot;
use crate::record::{Record, Standing};
use crate::rows::state::decode;
use crate::{Position, Shadowing, State};

/// A restart reads all of the log, so this also bounds how much longer that takes.
const HELD_BYTES_MAX: u64 = 4 << 30;
/// The log is held only while it takes less than one in so many of the disk's spare bytes.
pub(crate) const SPARE_BYTES_PER_HELD_BYTE: u64 = 4;

/// A tenant's replica that has applied entries in its log.
#[derive(Clone)]
pub struct HeldLog {
    pub partition: PartitionId,
    /// The last entry that the log no longer has.
    pub start: Position,
    /// The index of the last that it has, committed or not.
    pub end: u64,
    pub state: Arc<State>,
    pub leads: bool,
}

impl HeldLog {
    /// The first of the applied entries after an index. There are none if the disk has yet to get them, or
    /// has them no longer. It blocks.
    pub fn read(&self, log: &dyn Log, after: u64, bytes_max: usize) -> storage::Result<Vec<Entry>> {
        let (group, applied) = (GroupId(self.partition.0), self.state.applied);
        let Some(record) = log.record(group) else { return Ok(Vec::new()) };
        let record: Record = decode(&record, "the record", self.partition)?;
        // The disk may still have entries that a later leader has replaced.
        match record.position(applied.index.min(record.last_index)) {
            Some(last) if last.term == applied.term && last.index > after => {
                Ok(log.entries(group, after + 1..last.index + 1, bytes_max)?.unwrap_or_default())
            }
            _ => Ok(Vec::new()),
        }
    }
}

impl Host {
    pub fn held_log(&self, partition: PartitionId) -> Option<HeldLog> {
        match self.slots.get(&partition)? {
            Slot::Loaded(replica) if !partition.is_directory() => replica.held_log(),
            _ => None,
        }
    }

    /// In order of partition.
    pub fn held_logs(&self) -> Vec<HeldLog> {
        let mut logs = Vec::from_iter(self.untruncated.iter().filter_map(|&it| self.held_log(it)));
        logs.sort_unstable_by_key(|it| it.partition);
        logs
    }

    /// The replicas that have entries, though they have applied none since the node started.
    pub fn unread_logs(&self) -> Vec<PartitionId> {
        let has_entries =
            |it: &Record| it.standing == Standing::Member && it.last_index > it.truncated.index;
        let slots = self
            .slots
            .iter()
            .filter(|it| has_entries(it.1.record()) && !self.untruncated.contains(it.0));
        let mut partitions = Vec::from_iter(slots.map(|it| *it.0));
        partitions.sort_unstable();
        partitions
    }

    pub fn log_ends(&self) -> Vec<(PartitionId, u64)> {
        let members = self.slots.iter().filter(|it| it.1.record().standing == Standing::Member);
        members.map(|(&partition, slot)| (partition, slot.record().last_index)).collect()
    }

    /// Whether a replica has this entry in its log, and has not heard that it is archived.
    pub fn holds_for_archive(&self, partition: PartitionId, index: u64) -> bool {
        let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
        index > replica.archived.max(replica.record().truncated.index) && !partition.is_directory()
    }

    /// It wakes no replica.
    pub(super) fn note_archived(&mut self, indexes: Vec<(PartitionId, u64)>) {
        for (partition, index) in indexes {
            if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
                replica.archived = index;
            }
        }
    }

    pub(super) fn hold_for_move(&mut self, partition: PartitionId, at: Shadowing, after: u64) {
        if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
            replica.held_for_move = Some((at, after));
        }
    }

    /// A log of fewer bytes than this is kept until it has been archived.
    pub(super) fn held_bytes_max(&self, spare_bytes: u64) -> u64 {
        if !self.holds_logs {
            return 0;
        }
        let bytes = |partition| match self.slots.get(partition) {
            Some(Slot::Loaded(replica)) => replica.log_bytes(),
            _ => 0,
        };
        let mut sizes = Vec::from_iter(self.untruncated.iter().map(bytes));
        sizes.sort_unstable();
        let (room, mut held) = (HELD_BYTES_MAX.min(spare_bytes / SPARE_BYTES_PER_HELD_BYTE), 0);
        let overflows = |&size: &u64| {
            held += size;
            held > room
        };
        sizes.into_iter().find(overflows).unwrap_or(u64::MAX)
    }
}
