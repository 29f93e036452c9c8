//! Going on from one replica, once an operator has forgotten so many voters that no majority is left.
//!
//! No majority can agree to that, so it is done outside Raft, and whatever only the others held is lost.
//!
//! SALVAGE-1. Those voters were forgotten by an operator during this very run.
//! SALVAGE-2. The caller has made sure that no node knows a later list of members, and that no other member
//!     has a better [`Claim`]. In the midst of a move, two may be left.
//! SALVAGE-3. The replica applies its whole log, and starts again as the only member, at a position far
//!     beyond any that the others can have reached. If they turn up, they find themselves removed.
//! SALVAGE-4. The store is flushed first, and after a crash the survey brings the log into line.

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use super::Host;
use super::slots::Slot;
use crate::job::Work;
use crate::record::{Record, Standing};
use crate::{Members, Position};

/// What one node has of a partition that may have to be salvaged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// Where the latest list of members that it knows was made.
    pub members_since: Position,
    last: Position,
    /// It wrote its last entry as the leader. Its appends may still be on their way, and can make
    /// another's log as long but no longer. Since it wins that tie, the two never both go on.
    is_author: bool,
    pub node: NodeId,
}

impl Claim {
    /// Of two members, the one with the later log goes on.
    pub fn beats(&self, other: &Claim) -> bool {
        (self.last, self.is_author, self.node) > (other.last, other.is_author, other.node)
    }
}

/// A replica that meets SALVAGE-1.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub partition: PartitionId,
    pub claim: Claim,
    /// Its list, less the nodes that were forgotten.
    pub remaining: Members,
}

impl Host {
    pub fn salvageable(&self) -> Vec<Candidate> {
        let slots = self.slots.iter().filter(|&(&id, slot)| self.is_salvageable(id, slot));
        let candidate = |(&partition, slot): (&PartitionId, &Slot)| {
            let mut remaining = slot.record().members.clone();
            remaining.voters.retain(|node| !self.recall.forgotten.contains(node));
            remaining.learners.retain(|node| !self.recall.forgotten.contains(node));
            let claim = Claim { members_since: remaining.made_at(), ..self.claim(partition) };
            Candidate { partition, claim, remaining }
        };
        slots.map(candidate).collect()
    }

    pub fn claim(&self, partition: PartitionId) -> Claim {
        let slot = self.slots.get(&partition);
        let last = slot.map(|it| it.record().last()).unwrap_or_default();
        let is_author = matches!(slot, Some(Slot::Loaded(it)) if it.led_in == last.term);
        Claim { members_since: self.members_since(partition), last, is_author, node: self.out.me }
    }

    /// Where the latest list of members that this node knows was made (SALVAGE-2).
    pub(super) fn members_since(&self, partition: PartitionId) -> Position {
        let recalled = self.recall.members_since(partition);
        match self.slots.get(&partition) {
            Some(slot) if slot.record().standing == Standing::Dropped => {
                Position { term: u64::MAX, index: u64::MAX }
            }
            Some(slot) => {
                let owed = slot.debt().map(|debt| debt.members.made_at()).unwrap_or_default();
                slot.record().members.made_at().max(recalled).max(owed)
            }
            None => recalled,
        }
    }

    /// The partitions of which this node is the only voter.
    pub fn held_alone(&self) -> impl Iterator<Item = PartitionId> {
        self.hosted().filter(|it| self.slots[it].record().members.voters == [self.out.me])
    }

    fn is_salvageable(&self, partition: PartitionId, slot: &Slot) -> bool {
        let record = slot.record();
        record.standing == Standing::Member
            && !record.is_blank()
            && !self.is_being_set_aside(partition)
            && record.members.contains(self.out.me)
            && !record.members.majority(|voter| !self.recall.forgotten.contains(&voter))
    }

    /// Passes over a replica that has a job running, so it is to be asked for again.
    pub(super) fn salvage(&mut self, partitions: Vec<PartitionId>) {
        let mut work = Vec::new();
        for partition in partitions {
            if !self.slots.get(&partition).is_some_and(|it| self.is_salvageable(partition, it)) {
                continue;
            }
            let record = match self.slots.get_mut(&partition) {
                Some(Slot::Dormant(record)) => Record::clone(record),
                Some(Slot::Loaded(replica)) if replica.is_quiet() => {
                    replica.end_leadership(&mut self.out);
                    replica.bear_witness(None, &mut self.out);
                    replica.record().clone()
                }
                _ => continue,
            };
            let Position { term, index } = Position::SALVAGE_LEAP;
            let (since_term, since) = (record.term + term, record.last_index + index);
            let members =
                Members { voters: vec![self.out.me], since, since_term, ..Members::default() };
            self.recall.cancel(partition);
            self.untruncated.remove(&partition);
            self.slots.insert(partition, Slot::Waiting(Box::new(record.clone()), Vec::new()));
            work.push((partition, record, members));
        }
        if !work.is_empty() {
            self.out.run(Work::Salvage(work));
        }
    }

    pub(super) fn salvaged(&mut self, partition: PartitionId, members: Members) {
        tracing::debug!(%partition, "a replica goes on alone");
        let record = Record::at(members.made_at(), members);
        self.out.log.push(partition, record.rewrite(partition));
        self.resume(partition, |_, _| Slot::Dormant(Box::new(record)));
    }
}
