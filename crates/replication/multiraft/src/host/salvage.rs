//! Going on from one replica, once an operator has forgotten so many voters that no majority is left.
//!
//! No majority can agree to that, so it is done outside Raft, and whatever only the others held is lost.
//!
//! SALVAGE-1. Those voters were forgotten by an operator during this very run.
//! SALVAGE-2. The caller has made sure that the latest list which any node knows has this replica and no
//!     majority, and that no other member has a better [`Claim`]. In the midst of a move, two may be left.
//! SALVAGE-3. The replica applies its whole log, and starts again as the only member, at a position far
//!     beyond any that the others can have reached. If they turn up, they find themselves removed.
//! SALVAGE-4. The store is flushed first, and after a crash the survey brings the log into line.

use std::collections::BTreeSet;

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use super::Host;
use super::slots::Slot;
use crate::job::Work;
use crate::record::{Record, Standing};
use crate::recovery::rejoin::TERM_JUMP;
use crate::{Members, Position};

/// What one node has of a partition that may have to be salvaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// Where the latest list of members that it knows was made.
    pub members_since: Position,
    /// That list, unless the partition has been dropped.
    members: Members,
    /// It has begun to go on alone, though its list does not show that yet.
    is_going_on: bool,
    last: Position,
    /// It wrote its last entry as the leader. Its appends may still be on their way, and can make
    /// another's log as long but no longer. Since it wins that tie, the two never both go on.
    is_author: bool,
    node: NodeId,
}

impl Claim {
    /// Of two members, the one with the later log goes on.
    fn beats(&self, other: &Claim) -> bool {
        (self.last, self.is_author, self.node) > (other.last, other.is_author, other.node)
    }
}

/// A replica that meets SALVAGE-1.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub partition: PartitionId,
    pub claim: Claim,
    forgotten: BTreeSet<NodeId>,
}

impl Candidate {
    pub fn has_member(&self, node: NodeId) -> bool {
        self.claim.members.contains(node) && !self.forgotten.contains(&node)
    }

    /// Where the latest list was made, if this replica is the one to go on (SALVAGE-2). It need not know
    /// that list: it may have been away while a move began, and the others may have no log to tell it from.
    pub fn judge(&self, claims: &[Claim]) -> Option<Position> {
        let own = &self.claim;
        let later = claims.iter().filter(|it| it.members_since > own.members_since);
        let latest = later.max_by_key(|it| it.members_since).unwrap_or(own);
        let (list, remains) = (&latest.members, |node| !self.forgotten.contains(&node));
        let is_stranded = list.made_at() == latest.members_since
            && list.contains(own.node)
            && !list.majority(remains)
            // Else the others have gone on without this log, and a leap from it would not pass theirs.
            && list.since_term < own.last.term + TERM_JUMP / 2;
        let is_rival = |node| self.has_member(node) || list.contains(node) && remains(node);
        let is_better = |it: &Claim| it.is_going_on || is_rival(it.node) && it.beats(own);
        let has_answered = |voter| claims.iter().any(|it| it.node == voter);
        let goes_on = is_stranded
            && !claims.iter().any(|it| it.node != own.node && is_better(it))
            && list.voters.iter().all(|&voter| !remains(voter) || has_answered(voter));
        goes_on.then_some(latest.members_since)
    }
}

impl Host {
    pub fn salvageable(&self) -> Vec<Candidate> {
        let slots = self.slots.iter().filter(|&(&id, slot)| self.is_salvageable(id, slot));
        let candidate = |(&partition, _)| {
            let forgotten = self.rejoin.forgotten.clone();
            Candidate { partition, claim: self.claim(partition), forgotten }
        };
        slots.map(candidate).collect()
    }

    pub fn claim(&self, partition: PartitionId) -> Claim {
        let slot = self.slots.get(&partition);
        let last = slot.map(|it| it.record().last()).unwrap_or_default();
        Claim {
            members_since: self.members_since(partition),
            members: self.last_members(partition).unwrap_or_default(),
            is_going_on: self.salvaging.contains(&partition),
            last,
            is_author: matches!(slot, Some(Slot::Loaded(it)) if it.led_in == last.term),
            node: self.out.me,
        }
    }

    /// Where the latest list of members that this node knows was made (SALVAGE-2).
    pub(super) fn members_since(&self, partition: PartitionId) -> Position {
        let recalled = self.rejoin.members_since(partition);
        match self.slots.get(&partition) {
            Some(slot) if slot.record().standing == Standing::Dropped => {
                Position { term: u64::MAX, index: u64::MAX }
            }
            Some(slot) => {
                let owed = slot.debt().map(|debt| debt.members.made_at()).unwrap_or_default();
                let heard = self.later_lists.get(&partition).map(Members::made_at);
                slot.record()
                    .members
                    .made_at()
                    .max(recalled)
                    .max(owed)
                    .max(heard.unwrap_or_default())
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
        let is_lost = |list: Members| !list.majority(|it| !self.rejoin.forgotten.contains(&it));
        !self.rejoin.forgotten.is_empty()
            && record.standing == Standing::Member
            && !record.is_blank()
            && !self.is_being_set_aside(partition)
            && record.members.contains(self.out.me)
            && self.last_members(partition).is_some_and(is_lost)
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
            self.rejoin.cancel(partition);
            self.salvaging.insert(partition);
            self.untruncated.remove(&partition);
            self.doubted_loads.remove(&partition);
            self.slots.insert(partition, Slot::Waiting(Box::new(record.clone()), Vec::new()));
            work.push((partition, record, members));
        }
        if !work.is_empty() {
            self.out.run(Work::Salvage(work));
        }
    }

    pub(super) fn salvaged(&mut self, partition: PartitionId, members: Members) {
        tracing::debug!(%partition, "a replica goes on alone");
        self.salvaging.remove(&partition);
        let record = Record::at(members.made_at(), members);
        self.out.log.push(partition, record.rewrite(partition));
        self.resume(partition, |_, _| Slot::Dormant(Box::new(record)));
    }
}

#[cfg(test)]
mod tests {
    use rookery_runtime::Moment;

    use super::*;
    use crate::{DiskOrigin, Event, StartupScan};

    #[test]
    fn the_last_replica_goes_on_though_only_a_node_without_a_log_knows_that_a_move_had_begun() {
        let (partition, [me, first, second, joining]) = (PartitionId(7), [1, 2, 3, 4].map(NodeId));
        let host = |node, records| {
            let survey = StartupScan { records, ..StartupScan::default() };
            Host::new(node, DiskOrigin::LastUsed, survey, 0, Moment::default())
        };
        let voters = vec![me, first, second];
        let own = Members { voters, since: 1, since_term: 1, ..Members::default() };
        let record = Record::at(Position { term: 2, index: 9 }, own.clone());
        let mut survivor = host(me, vec![(partition, record)]);
        for node in [first, second] {
            survivor.step(Moment::default(), Event::Forget { node });
        }
        let begun = Members { learners: vec![joining], since: 20, since_term: 2, ..own };
        let ended = |voters: [NodeId; 3]| Members {
            voters: voters.into(),
            learners: Vec::new(),
            ..begun.clone()
        };
        for (later, goes_on) in [
            (begun.clone(), true),
            (ended([joining, first, second]), false),
            (ended([me, joining, second]), false),
            (Members { since_term: 2 + TERM_JUMP, ..begun.clone() }, false),
        ] {
            let mut other = host(joining, Vec::new());
            other.rejoin.begin(partition, later.clone());
            let claims = [survivor.claim(partition), other.claim(partition)];
            let verdict = survivor.salvageable()[0].judge(&claims);
            assert_eq!(verdict, goes_on.then_some(later.made_at()), "{later:?}");
        }
    }
}
