//! The life of a replica on a node: created or invited, loaded, evicted, and at last erased.
//!
//! ```text
//!            input               loaded              closed              erased
//! Dormant ----------> Waiting ----------> Loaded ----------> Waiting ----------> Dormant
//!    ^                                      |                                  (a tombstone)
//!    +--------------- evicted --------------+
//! ```

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};
use rookery_storage::Entry;

use super::{Disposal, Host};
use crate::job::Work;
use crate::messaging::message::{Message, ReplicaMessage};
use crate::messaging::peers::Incarnation;
use crate::outside::ReplicaContext;
use crate::record::{Record, Standing};
use crate::recovery::rejoin::{PeerReports, TERM_JUMP};
use crate::replica::Replica;
use crate::tail::Tail;
use crate::{Effect, Members, Position, State};

/// Messages and requests beyond this are dropped while a replica loads. Their senders repeat them.
const WAITING_INPUTS_MAX: usize = 64;
const FOUNDING_MAX: Duration = Duration::from_secs(30);

pub(super) enum Slot {
    Dormant(Box<Record>),
    /// A job is loading or erasing the replica.
    Waiting(Box<Record>, Vec<Input>),
    Loaded(Box<Replica>),
}

pub(super) enum Input {
    Message(NodeId, ReplicaMessage),
    Want,
    Recalled(PeerReports),
    Members(Members),
    Drop(Disposal),
}

/// A partition that this node has just created.
pub(super) struct Bootstrap {
    partition: PartitionId,
    members: Members,
    /// Only a run of a node that is older than the partition can be sure that it promised nothing.
    invited: Vec<(NodeId, Incarnation)>,
    until: Moment,
}

impl Bootstrap {
    fn invite(&self, out: &mut ReplicaContext) {
        for &(voter, incarnation) in &self.invited {
            if incarnation == out.peers.incarnation(voter) {
                out.send(
                    voter,
                    Message::Create { partition: self.partition, members: self.members.clone() },
                );
            }
        }
    }
}

impl Slot {
    pub fn record(&self) -> &Record {
        match self {
            Slot::Dormant(record) | Slot::Waiting(record, _) => record,
            Slot::Loaded(replica) => replica.record(),
        }
    }

    /// What the replica has recalled, and has yet to make good.
    pub fn debt(&self) -> Option<&PeerReports> {
        match self {
            Slot::Dormant(_) => None,
            Slot::Waiting(_, inputs) => inputs.iter().rev().find_map(|input| match input {
                Input::Recalled(peer_reports) => Some(peer_reports),
                _ => None,
            }),
            Slot::Loaded(replica) => replica.owes().then(|| replica.debt()),
        }
    }
}

impl Host {
    pub(super) fn found(&mut self, partition: PartitionId, voters: Vec<NodeId>) {
        let Position { term: since_term, index: since } = Position::BIRTH;
        let members = Members { voters, since, since_term, ..Members::default() };
        if self.create(partition, members.clone()) {
            let others = members.all().filter(|&voter| voter != self.out.me);
            let invited = others.map(|voter| (voter, self.out.peers.incarnation(voter))).collect();
            let founding =
                Bootstrap { partition, members, invited, until: self.out.now + FOUNDING_MAX };
            founding.invite(&mut self.out);
            self.foundings.push(founding);
            self.with(partition, Replica::campaign_unopposed);
        }
    }

    /// Repeats the invitations to partitions that have yet to have a leader.
    pub(super) fn tick_foundings(&mut self) {
        self.foundings.retain(|it| {
            self.out.now < it.until && self.slots[&it.partition].record().last() == Position::BIRTH
        });
        self.foundings.iter().for_each(|founding| founding.invite(&mut self.out));
    }

    /// Returns false if the node has held this partition before.
    pub(super) fn create(&mut self, partition: PartitionId, members: Members) -> bool {
        if self.slots.contains_key(&partition) {
            return false;
        }
        self.rejoin.cancel(partition);
        let record = Record::at(Position::BIRTH, members);
        self.out.log.push(partition, [record.write(partition)]);
        self.instantiate(partition, record);
        true
    }

    /// Makes a replica that has nothing on the disk to load.
    fn instantiate(&mut self, partition: PartitionId, record: Record) {
        let state = State::initial(&record);
        let replica = Replica::new(
            partition,
            Tail::new(record, Vec::new(), &self.out.cache_bytes),
            state,
            &self.out,
        );
        self.slots.insert(partition, Slot::Loaded(Box::new(replica)));
    }

    pub(super) fn deliver(&mut self, partition: PartitionId, input: Input) {
        if let Some(Slot::Waiting(_, inputs)) = self.slots.get_mut(&partition) {
            let repeated = matches!(input, Input::Message(..) | Input::Want);
            if !repeated || inputs.len() < WAITING_INPUTS_MAX {
                inputs.push(input);
            }
            return;
        }
        let standing = self.slots.get(&partition).map(|slot| slot.record().standing);
        match (input, standing) {
            (input, Some(Standing::Dropped)) => self.turn_away(partition, input),
            (Input::Drop(disposal), _) => self.drop_replica(partition, disposal),
            (Input::Members(members), Some(Standing::Member)) => {
                self.hear_members(partition, members)
            }
            (Input::Members(members), _) => self.hear_members_without_replica(partition, members),
            (
                Input::Message(from, ReplicaMessage::Raft(message)),
                None | Some(Standing::Removed),
            ) if message.is_from_leader() => {
                self.rejoin.consult(partition, from);
                self.due.rejoin = self.out.now;
            }
            // The leader that would have brought us in may be gone, and our vote needed to replace it.
            (
                Input::Message(from, ReplicaMessage::Raft(message)),
                None | Some(Standing::Removed),
            ) if message.is_from_candidate() && !self.rejoin.is_open(partition) => {
                self.rejoin.consult(partition, from);
                self.turn_away(partition, Input::Message(from, ReplicaMessage::Raft(message)));
            }
            (input, _) if self.rejoin.is_open(partition) => self.turn_away(partition, input),
            (input @ (Input::Message(..) | Input::Want), _)
                if self.is_being_set_aside(partition) =>
            {
                self.turn_away(partition, input)
            }
            (Input::Message(_, ReplicaMessage::Raft(message)), Some(Standing::Member))
                if message.displaces(self.slots[&partition].record())
                    && !self.set_aside(partition, None) => {}
            // P12. Its list of members may be among what was lost, so it keeps none.
            (Input::Message(from, ReplicaMessage::Raft(message)), Some(Standing::Member))
                if message.contradicts(self.slots[&partition].record()) =>
            {
                tracing::warn!(%partition, %from, "a replica holds commits that were given up, and is rebuilt");
                self.close(partition, Standing::Removed, Some(Members::default()));
            }
            (input, Some(Standing::Member)) => self.deliver_to_member(partition, input),
            (input, _) => self.deliver_to_stranger(partition, input),
        }
    }

    pub(super) fn deliver_to_member(&mut self, partition: PartitionId, input: Input) {
        if let Some(Slot::Dormant(record)) = self.slots.get(&partition) {
            let record = record.clone();
            if !record.is_blank() {
                self.out.run(Work::Load(partition, record.clone()));
                self.slots.insert(partition, Slot::Waiting(record, vec![input]));
                return;
            }
            self.instantiate(partition, *record);
        }
        if let Input::Message(
            from,
            message @ (ReplicaMessage::Confirm { .. } | ReplicaMessage::Confirmed { .. }),
        ) = input
        {
            return self.with_rounds(partition, |replica, out| replica.receive(from, message, out));
        }
        self.with(partition, |replica, out| match input {
            Input::Message(from, message) => replica.receive(from, message, out),
            Input::Want => replica.want_leader(out),
            Input::Recalled(peer_reports) => replica.recalled(peer_reports, out),
            Input::Members(members) => replica.learn_of_commit(members.made_at()),
            Input::Drop(_) => unreachable!("it ends a replica, and never reaches it"),
        });
    }

    /// A node that holds no replica gets a blank one only by recalling, even when a leader speaks to
    /// it as a member: it may have held one on a newer disk, or the message may be an old one.
    fn deliver_to_stranger(&mut self, partition: PartitionId, input: Input) {
        let closing = matches!(self.slots.get(&partition), Some(Slot::Loaded(_)));
        if closing || !matches!(input, Input::Recalled(_)) {
            return self.turn_away(partition, input);
        }
        let record = self.slots.get(&partition).map(|slot| slot.record().blanked());
        self.instantiate(partition, record.unwrap_or_default());
        self.deliver_to_member(partition, input);
    }

    fn turn_away(&mut self, partition: PartitionId, input: Input) {
        let standing = self.slots.get(&partition).map(|slot| slot.record().standing);
        match (input, standing == Some(Standing::Dropped)) {
            (Input::Want, true) => self.out.effects.push(Effect::Gone { partition }),
            (Input::Want, false) => {
                self.out.effects.push(Effect::Elsewhere { partition, leader: None })
            }
            (Input::Message(from, _), true) => self.tell_of_drop(from, partition),
            (Input::Message(from, _), false) if standing == Some(Standing::Removed) => {
                let members = self.slots[&partition].record().members.clone();
                self.out.send(from, Message::Members { partition, members });
            }
            _ => {}
        }
    }

    pub(super) fn tell_of_drop(&mut self, node: NodeId, partition: PartitionId) {
        let members = self.slots[&partition].record().members.clone();
        self.out.send(node, Message::Dropped { partition, members });
    }

    fn hear_members(&mut self, partition: PartitionId, members: Members) {
        let (slot, made_at) = (&self.slots[&partition], members.made_at());
        let (record, is_listed) = (slot.record(), members.contains(self.out.me));
        let recalled_since = slot.debt().map(|debt| debt.members.made_at()).unwrap_or_default();
        let is_latest =
            members.since > 0 && made_at >= record.members.made_at().max(recalled_since);
        // P14. An entry from after a leap may be committed, though that is not known here yet.
        let is_given_up = record.last().term >= made_at.term + TERM_JUMP;
        if is_latest && !is_given_up && (!is_listed || record.is_superseded_by(&members)) {
            if self.must_be_set_aside(partition, made_at)
                && !self.set_aside(partition, Some(Input::Members(members.clone())))
            {
                return;
            }
            self.close(partition, Standing::Removed, Some(members.clone()));
            if is_listed {
                self.rejoin.begin(partition, members);
            }
        } else if self.rejoin.is_open(partition) {
            self.rejoin.adopt(partition, members);
        } else if made_at > record.members.made_at()
            && record.position(members.since) == Some(made_at)
        {
            self.deliver_to_member(partition, Input::Members(members));
        } else if made_at > self.members_since(partition) && !is_given_up {
            self.later_lists.insert(partition, members);
        }
    }

    /// There is nothing to recall for a node that holds nothing and is not in the latest list.
    fn hear_members_without_replica(&mut self, partition: PartitionId, members: Members) {
        // A recall that has no list yet ends with the answer of whoever began it.
        let is_latest = self.rejoin.members_since(partition).index > 0
            && members.made_at() >= self.members_since(partition);
        if members.contains(self.out.me) {
            self.rejoin.adopt(partition, members);
        } else if is_latest {
            self.close(partition, Standing::Removed, Some(members));
        }
    }

    /// A recall leaves a tombstone too, or the stale list that began it would begin it again.
    pub(super) fn close(
        &mut self,
        partition: PartitionId,
        standing: Standing,
        members: Option<Members>,
    ) {
        let was_recalling = self.rejoin.cancel(partition);
        self.later_lists.remove(&partition);
        self.heeded_leaps.remove(&partition);
        let held = self.slots.get(&partition).map(Slot::record);
        if was_recalling && held.is_none_or(|it| it.standing != Standing::Member) {
            tracing::debug!(%partition, "a node without a replica stops recalling");
        }
        let mut tombstone = held.map(Record::blanked).unwrap_or_default();
        tombstone.standing = standing;
        tombstone.members = members.unwrap_or(tombstone.members);
        match self.slots.get(&partition) {
            Some(Slot::Loaded(_)) => {
                self.with(partition, |replica, out| replica.close(tombstone, out))
            }
            None if !was_recalling => {}
            _ => {
                self.slots.insert(partition, Slot::Dormant(Box::new(tombstone)));
                self.erase(partition);
            }
        }
    }

    /// Puts the slot's tombstone in place of its log, and has its rows cleared after that (REPLICA-6).
    pub(super) fn erase(&mut self, partition: PartitionId) {
        let tombstone = self.slots[&partition].record().clone();
        tracing::debug!(%partition, standing = ?tombstone.standing, "a replica is erased");
        let log_write = self.out.log.push(partition, tombstone.rewrite(partition));
        self.erasing.push_back((log_write, partition));
        self.untruncated.remove(&partition);
        self.doubted_loads.remove(&partition);
        self.slots.insert(partition, Slot::Waiting(Box::new(tombstone), Vec::new()));
    }

    pub(super) fn erased(&mut self, partition: PartitionId) {
        self.resume(partition, |record, _| Slot::Dormant(record));
    }

    pub(super) fn loaded(&mut self, partition: PartitionId, state: State, undigested: Vec<Entry>) {
        self.untruncated.insert(partition);
        let doubted_load = self.doubted_loads.remove(&partition);
        self.resume(partition, |record, host| {
            let tail = Tail::new(*record, undigested, &host.out.cache_bytes);
            let mut replica = Box::new(Replica::new(partition, tail, state, &host.out));
            replica.doubted_load = doubted_load;
            Slot::Loaded(replica)
        });
    }

    pub(super) fn resume(
        &mut self,
        partition: PartitionId,
        slot: impl FnOnce(Box<Record>, &Host) -> Slot,
    ) {
        let Some(Slot::Waiting(record, inputs)) = self.slots.remove(&partition) else {
            unreachable!("a slot waits until its job is done");
        };
        self.slots.insert(partition, slot(record, self));
        for input in inputs {
            self.deliver(partition, input);
        }
    }
}
