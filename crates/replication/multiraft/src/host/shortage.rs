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
/// Small replicas go on catching up, until together they have taken this part of it.
const RESERVE_BYTES_PER_CAUGHT_UP_BYTE: u64 = 4;

/// What the node has been sent since its disk became short, though no majority needed that.
#[derive(Default)]
pub(super) struct Taken {
    caught_up_bytes: u64,
    trickled_bytes: u64,
}

pub struct Shortage {
    pub room: Room,
    /// Where all other members are among these, a leader goes on writing (DISK-8).
    pub roomy_nodes: Vec<NodeId>,
}

impl Host {
    pub(super) fn shed_bulk(&mut self, envelope: &mut Envelope, shortage: &Shortage) {
        let room = shortage.room;
        let Taken { caught_up_bytes, trickled_bytes } = &mut self.taken_while_short;
        let can_wait = |partition, bytes| {
            let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
            if !replica.members().all().all(|it| it == self.out.me || self.out.is_alive(it)) {
                return false;
            } else if replica.is_large_for(room) {
                return true;
            }
            *caught_up_bytes += bytes as u64;
            *caught_up_bytes > room.reserve_bytes / RESERVE_BYTES_PER_CAUGHT_UP_BYTE
        };
        let held_up = envelope.shed_bulk(room.is_exhausted, can_wait);
        let is_roomy = |node| self.out.is_alive(node) && shortage.roomy_nodes.contains(&node);
        envelope.shed_entries(|partition, bytes| {
            let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
            if !replica.members().all().all(|it| it == self.out.me || is_roomy(it)) {
                return false;
            } else if !room.is_exhausted {
                return bytes >= BULK_BYTES_MIN && replica.is_large_for(room);
            }
            *trickled_bytes += bytes as u64;
            *trickled_bytes > room.reserve_bytes / RESERVE_BYTES_PER_TRICKLED_BYTE
        });
        for partition in held_up {
            self.make_room_for_snapshot(partition);
        }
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
