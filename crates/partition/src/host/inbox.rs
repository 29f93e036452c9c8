//! Messages from other nodes: those about the nodes themselves end here, and the rest go on to
//! their replicas.

use rookery_layout::PartitionId;
use rookery_runtime::NodeId;

use super::slots::{Input, Slot};
use super::{Host, RECALL_INTERVAL};
use crate::Envelope;
use crate::message::{Message, ReplicaMessage};
use crate::recall::Promise;
use crate::record::Standing;

impl Host {
    pub(super) fn receive(&mut self, from: NodeId, envelope: Envelope) {
        let (was_heard, was_alive) = (self.out.peers.is_heard(from), self.out.peers.is_alive(from));
        let restarted = self.out.peers.hear(from, envelope.from, self.out.now);
        if restarted {
            self.out.unsend(from);
            self.replicas().for_each(|(_, replica, _)| replica.peer_restarted(from));
        }
        if envelope.to == self.out.incarnation {
            for message in envelope.messages {
                self.receive_message(from, message);
            }
        }
        let revived = self.out.peers.is_alive(from) && (restarted || !was_alive);
        if restarted || !was_heard || revived {
            self.pulse(from);
        }
        if revived {
            self.recall.inventories.insert(from);
            self.ask_recall();
        }
    }

    pub(super) fn pulse(&mut self, to: NodeId) {
        let pulse = Message::Pulse { hears_you: self.out.peers.is_heard(to), fit: self.out.fit };
        self.out.send(to, pulse);
    }

    fn receive_message(&mut self, from: NodeId, message: Message) {
        match message {
            Message::Pulse { hears_you, fit } => self.out.peers.pulse(from, hears_you, fit),
            Message::Recall { partitions, inventory } => {
                self.answer_recall(from, partitions, inventory)
            }
            Message::Recalled { promises, inventory } => {
                let mut began = false;
                for (partition, promise) in promises {
                    began |= self.hear_promise(partition, from, promise);
                }
                if inventory {
                    self.recall.inventories.remove(&from);
                }
                self.finish_recalls();
                if began {
                    self.due.recall = self.out.now;
                }
            }
            Message::Create { partition, members } => drop(self.create(partition, members)),
            Message::Removed { partition, members } => {
                self.deliver(partition, Input::Remove(members))
            }
            Message::Dropped { partition } => self.deliver(partition, Input::Drop),
            Message::Replica(partition, message) => {
                self.deliver(partition, Input::Message(from, message))
            }
        }
    }

    pub(super) fn ask_recall(&mut self) {
        self.due.recall = self.out.now + RECALL_INTERVAL;
        for (node, partitions) in self.recall.questions() {
            if self.out.peers.is_alive(node) {
                let inventory = self.recall.inventories.contains(&node);
                self.out.send(node, Message::Recall { partitions, inventory });
            }
        }
    }

    fn answer_recall(&mut self, to: NodeId, mut partitions: Vec<PartitionId>, inventory: bool) {
        if inventory {
            let shared = self.slots.iter().filter(|(_, slot)| slot.record().members.contains(to));
            partitions.extend(shared.map(|(&partition, _)| partition));
            partitions.sort_unstable();
            partitions.dedup();
        }
        let promises = partitions.into_iter().map(|it| (it, self.promise(it, to))).collect();
        self.out.send(to, Message::Recalled { promises, inventory });
    }

    fn promise(&self, partition: PartitionId, to: NodeId) -> Promise {
        match self.slots.get(&partition) {
            Some(Slot::Loaded(replica)) => replica.promise(to, &self.out),
            Some(slot) => Promise::from(slot.record()),
            None => Promise::default(),
        }
    }

    /// Returns whether the promise raised new questions.
    fn hear_promise(&mut self, partition: PartitionId, from: NodeId, promise: Promise) -> bool {
        if promise.dropped {
            self.deliver(partition, Input::Drop);
            return false;
        }
        let record = self.slots.get(&partition).map(Slot::record);
        let held = record.is_some_and(|record| record.standing == Standing::Member);
        let known_since = record.map_or(0, |record| record.members.since);
        let (since, listed) = (promise.members.since, promise.members.contains(self.out.me));
        let behind = record.is_none_or(|record| record.last() < promise.last);
        if !held && listed && since >= known_since && !self.newborn {
            self.recall.begin(partition, promise.members.clone());
        }
        if self.recall.is_open(partition) {
            self.recall.hear(partition, from, promise);
            return !held || since > known_since;
        }
        if !listed {
            self.deliver(partition, Input::Remove(promise.members));
        } else if behind {
            self.out.send(from, Message::Replica(partition, ReplicaMessage::Wake));
        }
        false
    }

    pub(super) fn finish_recalls(&mut self) {
        for (partition, mut recollection) in self.recall.take_finished() {
            let (term, last) = match self.slots.get(&partition).map(Slot::record) {
                Some(record) => (record.term, record.last()),
                None => Default::default(),
            };
            tracing::debug!(%partition, term, ?last, ?recollection, "a replica has recalled");
            let members = &recollection.members;
            recollection.logs.retain(|&(holder, log)| {
                log > last
                    && members.voters.contains(&holder)
                    && !self.recall.forgotten.contains(&holder)
            });
            if !members.contains(self.out.me) {
                self.deliver(partition, Input::Remove(recollection.members));
            } else if recollection.term > term || !recollection.logs.is_empty() {
                self.deliver(partition, Input::Recalled(recollection));
            }
        }
    }
}
