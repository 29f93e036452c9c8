//! What a node takes from its leaders while its disk is short of room.

use rookery_layout::PartitionId;
use rookery_storage::Room;

use super::Host;
use super::slots::Slot;
use crate::Envelope;
use crate::record::Standing;

/// Small replicas go on catching up, until together they have taken this part of the reserve.
const RESERVE_BYTES_PER_CAUGHT_UP_BYTE: u64 = 4;

impl Host {
    pub(super) fn shed_bulk(&mut self, envelope: &mut Envelope, room: Room) {
        let caught_up_bytes = &mut self.caught_up_bytes;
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
