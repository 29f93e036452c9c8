//! What a node takes from its leaders while its disk is short of room.

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use rookery_storage::Room;

use super::Host;
use super::slots::Slot;
use crate::Envelope;
use crate::messaging::message::BULK_BYTES_MIN;
use crate::record::Standing;

/// An exhausted disk takes small entries up to this part of its reserve, since one may be the drop that frees it.
const RESERVE_BYTES_PER_TRICKLED_BYTE: u64 = 64;

pub struct Shortage {
    pub room: Room,
    /// Where all other members are among these, a leader goes on writing (DISK-8).
    pub roomy_nodes: Vec<NodeId>,
}

impl Host {
    pub(super) fn shed_bulk(&mut self, envelope: &mut Envelope, shortage: &Shortage) {
        let room = shortage.room;
        let can_wait = |partition| match self.slots.get(&partition) {
            Some(Slot::Loaded(replica)) => replica.can_wait_for(room, &self.out),
            _ => false,
        };
        for partition in envelope.shed_bulk(room.is_exhausted, can_wait) {
            self.make_room_for_snapshot(partition);
        }
        let is_roomy = |node| self.out.is_alive(node) && shortage.roomy_nodes.contains(&node);
        envelope.shed_entries(|partition, bytes| {
            let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
            if !replica.members().all().all(|it| it == self.out.me || is_roomy(it)) {
                return false;
            } else if !room.is_exhausted {
                return bytes >= BULK_BYTES_MIN && replica.can_wait_for(room, &self.out);
            }
            self.trickled_bytes += bytes as u64;
            self.trickled_bytes > room.reserve_bytes / RESERVE_BYTES_PER_TRICKLED_BYTE
        });
    }

    /// Erases a replica whose rows are in the way of their successors. Its leader then invites it again,
    /// and it recalls what it had promised (R6).
    fn make_room_for_snapshot(&mut self, partition: PartitionId) {
        if let Some(Slot::Loaded(replica)) = self.slots.get(&partition)
            && replica.is_in_the_way(&self.out)
            && !self.is_being_set_aside(partition)
            && !self.rejoin.is_open(partition)
        {
            tracing::warn!(%partition, "an outdated replica is erased, to make room for its snapshot");
            self.close(partition, Standing::Removed, None);
        }
    }
}
