//! What a node takes from its leaders while its disk is short of room.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use rookery_storage::Room;

use super::Host;
use super::slots::Slot;
use crate::Envelope;
use crate::record::Standing;

/// A disk that is passed over takes entries up to this part of its reserve, since one may be the drop that frees it.
const RESERVE_BYTES_PER_TRICKLED_BYTE: u64 = 64;
/// And up to this part, where there is no majority without it.
const RESERVE_BYTES_PER_NEEDED_BYTE: u64 = 16;
/// Small replicas go on catching up, until together they have taken this part of it.
const RESERVE_BYTES_PER_CAUGHT_UP_BYTE: u64 = 4;

/// What the node has been sent since its disk became short.
#[derive(Default)]
pub(super) struct Taken {
    caught_up_bytes: u64,
    trickled_bytes: u64,
}

pub struct Shortage {
    pub room: Room,
    /// Of the nodes whose room is known (DISK-8).
    pub has_plenty: BTreeMap<NodeId, bool>,
}

impl Host {
    pub(super) fn shed(&mut self, from: NodeId, envelope: &mut Envelope, shortage: &Shortage) {
        let sent = Vec::from_iter(envelope.log_ends());
        self.shed_bulk(envelope, shortage.room);
        if shortage.has_plenty.get(&from) == Some(&true) {
            self.shed_unadmitted(envelope, shortage);
        }
        // The node is not `up` until it has what it did not take, so that no other is stopped.
        let taken = BTreeSet::from_iter(envelope.log_ends());
        let lost = sent.into_iter().filter(|it| !taken.contains(it));
        for (partition, end) in lost.chain(envelope.snapshots()) {
            let is_voter = |it: &Slot| it.record().members.voters.contains(&self.out.me);
            if self.slots.get(&partition).is_some_and(is_voter) {
                self.note_lag_behind(partition, from, end);
            }
        }
    }

    fn shed_bulk(&mut self, envelope: &mut Envelope, room: Room) {
        let caught_up_bytes = &mut self.taken_while_short.caught_up_bytes;
        let can_wait = |partition, bytes| {
            let Some(Slot::Loaded(replica)) = self.slots.get(&partition) else { return false };
            let is_here = |it| self.out.is_alive(it) || self.out.now < self.due.peers_heard;
            if !replica.members().all().all(is_here) || replica.can_be_rebuilt_in(room) {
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

    /// A leader with plenty of room admits writes without regard to this disk, and may have done so for long (DISK-8).
    /// So whatever it sends, and in however small parts, must be bounded here.
    fn shed_unadmitted(&mut self, envelope: &mut Envelope, shortage: &Shortage) {
        let Shortage { room, has_plenty } = shortage;
        let trickled_bytes = &mut self.taken_while_short.trickled_bytes;
        envelope.shed_writes(|partition, bytes| {
            let Some(slot) = self.slots.get(&partition) else { return false };
            let others = || slot.record().members.voters.iter().filter(|&&it| it != self.out.me);
            if others().any(|it| has_plenty.get(it) == Some(&false))
                || matches!(slot, Slot::Loaded(replica) if replica.can_be_rebuilt_in(*room))
            {
                return false;
            }
            let is_needed = others().filter(|&&it| self.out.is_alive(it)).count() < 2;
            let is_large = matches!(slot, Slot::Loaded(replica) if replica.is_large_for(*room));
            if (is_needed || !is_large) && room.suffices_for_small_partitions() {
                return false;
            }
            let parts = match is_needed {
                true => RESERVE_BYTES_PER_NEEDED_BYTE,
                false => RESERVE_BYTES_PER_TRICKLED_BYTE,
            };
            let sum_bytes = trickled_bytes.saturating_add(bytes);
            let is_shed = sum_bytes > room.reserve_bytes / parts;
            *trickled_bytes = if is_shed { *trickled_bytes } else { sum_bytes };
            is_shed
        });
    }

    /// Erases a replica whose rows are in the way of their successors. Its leader then invites it again,
    /// and it recalls what it had promised (R6).
    pub(super) fn make_room_for_snapshot(&mut self, partition: PartitionId) {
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
