//! Going on from the one voter that is left, once an operator has forgotten all the others.
//!
//! No majority can agree to that, so it is done outside Raft, and whatever only the others held is lost.
//!
//! SALVAGE-1. Every other voter was forgotten by an operator during this very run.
//! SALVAGE-2. The caller has made sure that no node knows a later list of members.
//! SALVAGE-3. The replica applies its whole log, and starts again as the only member, at a position far
//!     beyond any that the others can have reached. If they turn up, they find themselves removed.
//! SALVAGE-4. The store is flushed first, and after a crash the survey brings the log into line.

use rookery_layout::PartitionId;

use super::Host;
use super::slots::Slot;
use crate::job::Work;
use crate::record::{Record, Standing};
use crate::{Members, Position};

impl Host {
    /// The replicas that meet SALVAGE-1, each with where its list of members was made.
    pub fn salvageable(&self) -> Vec<(PartitionId, Position)> {
        let slots = self.slots.iter().filter(|(_, slot)| self.is_salvageable(slot.record()));
        slots.map(|(&partition, slot)| (partition, slot.record().members.made_at())).collect()
    }

    /// Where the latest list of members that this node knows was made (SALVAGE-2).
    pub fn members_since(&self, partition: PartitionId) -> Position {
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

    fn is_salvageable(&self, record: &Record) -> bool {
        let voters = &record.members.voters;
        let remaining = voters.iter().filter(|voter| !self.recall.forgotten.contains(voter));
        record.standing == Standing::Member
            && !record.is_blank()
            && voters.len() > 1
            && remaining.eq([&self.out.me])
    }

    /// Passes over a replica that has a job running, so it is to be asked for again.
    pub(super) fn salvage(&mut self, partitions: Vec<PartitionId>) {
        let mut work = Vec::new();
        for partition in partitions {
            if !self.slots.get(&partition).is_some_and(|it| self.is_salvageable(it.record())) {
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
