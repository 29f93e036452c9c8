//! Which run of each node is heeded, and whether this one's disk is current. The rules are in `runs`.

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, format};
use rookery_storage::{GroupId, LogWrite};

use super::slots::Slot;
use super::{Host, is_due};
use crate::messaging::message::Message;
use crate::record::Standing;
use crate::recovery::rejoin::{Disk, Trust};
use crate::recovery::runs::{KnownRun, Mark, Run, next_epoch};
use crate::recovery::survey::{SIGHTINGS, STAMP};
use crate::replica::Replica;
use crate::{DiskOrigin, Envelope, UnprovedStarts};

/// How often a node that is writing keeps the marks that it has heard, to know old disks after a restart.
const MARKS_INTERVAL: Duration = Duration::from_millis(500);

impl Host {
    /// RUN-1, RUN-7. A node that made its disk has had no run before, and need not wait.
    pub(super) fn begin_run(&mut self, after: u64, origin: DiskOrigin) {
        let number = match origin {
            DiskOrigin::New => after,
            DiskOrigin::Proved => after + 1,
            DiskOrigin::LastUsed | DiskOrigin::Copy => next_epoch(after),
        };
        let run = Run { number, incarnation: self.out.incarnation };
        self.out.log.stamp.run = run;
        self.rejoin.sightings.merge(self.out.me, KnownRun::of(run));
        self.set_origin(origin, self.out.log.stamp.mark);
    }

    fn set_origin(&mut self, origin: DiskOrigin, began: Mark) {
        self.rejoin.note_disk(self.out.me, Disk { origin, began });
        self.out.log.stamp.is_current = self.rejoin.trust(self.out.me) == Trust::Current;
        if origin != DiskOrigin::New {
            self.out.log.push(STAMP, [self.out.log.stamp.write()]);
        }
    }

    /// P15.
    pub fn unproved_starts(&self) -> UnprovedStarts {
        self.rejoin.unproved_starts.clone()
    }

    /// The layer above has found that the node has all that it should.
    pub(super) fn note_caught_up(&mut self) {
        if !self.out.log.stamp.is_current && self.is_caught_up() {
            self.set_origin(DiskOrigin::Proved, Mark { run: self.out.log.stamp.run, write: 0 });
        }
    }

    /// RUN-2. A refusal is heeded whoever sends it, and is never answered.
    pub(super) fn admits_run(&mut self, from: NodeId, envelope: &Envelope) -> bool {
        if let [Message::Succeeded { by }] = envelope.messages[..] {
            if envelope.to == self.out.incarnation {
                self.outbid(by);
            }
            return false;
        }
        self.note_sighting(from, KnownRun::of(envelope.from));
        let highest = self.rejoin.sightings.get(from).map_or(envelope.from, |it| it.run);
        if highest != envelope.from {
            self.out.refuse(from, envelope.from.incarnation, highest.number);
        }
        highest == envelope.from
    }

    pub(super) fn note_sighting(&mut self, node: NodeId, seen: KnownRun) {
        let own = self.out.log.stamp.run;
        if node == self.out.me && seen.run != own && seen.run.number >= own.number {
            self.outbid(seen.run.number);
        }
        let had_alert = self.rejoin.unproved_starts.is_refuted;
        let is_higher = self.rejoin.merge_sighting(node, seen);
        if !had_alert && self.rejoin.unproved_starts.is_refuted {
            tracing::error!(
                "this node started on an old disk, and has served; commits may be lost"
            );
        }
        if is_higher {
            self.sightings_write = self.out.log.push(SIGHTINGS, []);
            self.are_sightings_changed = true;
            // A third node's word may come before any envelope of the new run.
            self.out.peers.end_run(node);
            self.end_run_of(node);
        }
        let is_refuted = || self.rejoin.trust(node) != Trust::Current;
        if node == self.out.me && self.out.log.stamp.is_current && is_refuted() {
            self.set_origin(DiskOrigin::Copy, self.out.log.stamp.mark);
        }
    }

    /// Unlearns what a peer's earlier run has said, since the next may have an older disk.
    pub(super) fn end_run_of(&mut self, node: NodeId) {
        self.out.unsend(node);
        self.questions.remove(&node);
        self.rejoin.accepted.remove(&node);
        for slot in self.slots.values_mut() {
            if let Slot::Loaded(replica) = slot {
                replica.peer_restarted(node);
            }
        }
        self.renew_witnesses(node);
        self.recall_again_from(node);
    }

    /// A witness speaks for one run, and to one run of its leader.
    fn renew_witnesses(&mut self, node: NodeId) {
        for partition in self.loaded_with(|replica| replica.record().members.contains(node)) {
            if let Some(Slot::Loaded(replica)) = self.slots.get_mut(&partition) {
                replica.bear_witness(None, &mut self.out);
                replica.name_partners(&mut self.out);
            }
        }
    }

    fn loaded_with(&mut self, test: impl Fn(&Replica) -> bool) -> Vec<PartitionId> {
        let passing = self.replicas().filter(|(_, replica, _)| test(replica));
        passing.map(|(partition, ..)| partition).collect()
    }

    /// Many runs may be met at once, so they are written once for each batch of events. Marks only go with
    /// a write that starts anyway: each write is news to the peers, and the fleet would never fall idle.
    pub(super) fn write_sightings(&mut self) {
        let now = self.out.now;
        let are_marks_due = self.out.log.deadline().is_some_and(|start| start <= now)
            && is_due(&mut self.due.marks, now, MARKS_INTERVAL);
        if std::mem::take(&mut self.are_sightings_changed) || are_marks_due {
            let (me, peers) = (self.out.me, &self.out.peers);
            self.rejoin.sightings.trim(|node| node == me || peers.is_remembered(node));
            self.rejoin.last_marks.retain(|node| self.rejoin.sightings.get(node).is_some());
            let (group, record) = (GroupId(SIGHTINGS.0), format::encode(&self.rejoin.sightings));
            self.out.log.push(SIGHTINGS, [LogWrite::Record { group, record }]);
        }
    }

    /// RUN-3.
    fn outbid(&mut self, number: u64) {
        tracing::warn!(
            "this node has run on another disk, or still does; it recalls what it promised there"
        );
        let origin = match self.rejoin.disk().origin {
            DiskOrigin::Copy => DiskOrigin::Copy,
            _ => DiskOrigin::LastUsed,
        };
        self.out.reincarnate();
        self.begin_run(number.max(self.out.log.stamp.run.number), origin);
        self.newborn = false;
        self.seals.clear();
        self.foundings.clear();
        self.questions.clear();
        self.rejoin.void_all_reports();
        for partition in self.loaded_with(|replica| !replica.is_closing()) {
            self.with(partition, Replica::renounce);
        }
        for partition in Vec::from_iter(self.hosted()) {
            let slot = &self.slots[&partition];
            if slot.record().is_blank() && !matches!(slot, Slot::Waiting(..)) {
                // It may not know whom to ask, so it waits to be invited again.
                self.close(partition, Standing::Removed, None);
            } else {
                self.rejoin.begin(partition, slot.record().members.clone());
            }
        }
    }
}
