//! Messages from other nodes: those about the nodes themselves end here, and the rest go on to
//! their replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, heartbeat_interval};

use super::slots::{Input, Slot};
use super::{Host, RECALL_AGAIN_INTERVAL, RECALL_INTERVAL, TICK, is_due, take_slice};
use crate::messaging::message::{Message, ReplicaMessage};
use crate::record::Standing;
use crate::recovery::rejoin::{ReplicaReport, TERM_JUMP};
use crate::recovery::runs::KnownRun;
use crate::{Envelope, Position};

/// A pulse may be lost.
const NEWS_REPEATED_FOR: Duration = Duration::from_secs(1);
const CANVASSED_AT_ONCE_MAX: usize = 4;
/// A voter that has been in touch all along counts as caught up, unless it lacks more than this.
const LAG_ENTRIES_MAX: u64 = 1024;

/// What a peer has asked, and the log write that the answer waits for.
#[derive(Default)]
pub(super) struct Question {
    partitions: BTreeSet<PartitionId>,
    inventory: bool,
    log_write: u64,
}

impl Host {
    pub(super) fn receive(&mut self, from: NodeId, envelope: Envelope) {
        if !self.admits_run(from, &envelope) {
            return;
        }
        let (was_heard, was_alive) = (self.out.peers.is_heard(from), self.out.peers.is_alive(from));
        let restarted = self.out.peers.hear(from, envelope.from.incarnation, self.out.now);
        if restarted {
            self.end_run_of(from);
        }
        envelope.quarantines.inspect(|quarantines| self.merge_bars(quarantines));
        if envelope.to == self.out.incarnation {
            self.out.peers.note_timestamps(from, envelope.timestamps, self.out.now);
            let is_barred = self.is_barred(from);
            self.prefetch(envelope.messages.iter().filter_map(|message| match message {
                Message::Replica(partition, _) => Some(*partition),
                _ => None,
            }));
            for message in envelope.messages {
                // A message may make this a new run (RUN-3).
                let is_heeded = !is_barred || matches!(message, Message::NodeHeartbeat { .. });
                if is_heeded && envelope.to == self.out.incarnation {
                    self.receive_message(from, message);
                }
            }
        }
        let revived = self.out.peers.is_alive(from) && (restarted || !was_alive);
        if restarted || !was_heard || revived {
            self.pulse(from);
        }
        if revived {
            self.rejoin.inventories.insert(from);
            self.ask_recall();
        }
    }

    /// P5.
    pub(super) fn recall_again_from(&mut self, node: NodeId) {
        self.rejoin.void_reports_of(node);
        self.lags.retain(|_, (holder, _)| *holder != node);
        for (&partition, slot) in &self.slots {
            if let Some(debt) = slot.debt().filter(|debt| debt.has_heard(node)) {
                self.rejoin.begin(partition, debt.members.clone());
            }
        }
    }

    /// All peers hear from this node at the cell's interval, and often while it has news for them.
    /// So does one that is not known to hear it.
    pub(super) fn send_pulses(&mut self, linked: &[NodeId]) {
        let (me, now) = (self.out.me, self.out.now);
        let news = (self.out.fit, self.is_quick(), self.durable_digest());
        if self.pulsed.replace(news) != Some(news) {
            self.due.news_until = now + NEWS_REPEATED_FOR;
        }
        let interval = heartbeat_interval(linked.len().saturating_sub(1)) - TICK / 2;
        let to_all = is_due(&mut self.due.pulse_to_all, now, interval) || now < self.due.news_until;
        for &node in linked.iter().filter(|&&node| node != me) {
            if to_all || !self.out.peers.is_alive(node) {
                self.pulse(node);
            }
        }
    }

    fn is_quick(&self) -> bool {
        self.out.log.is_quick(self.out.now) && !self.is_cold()
    }

    pub(super) fn pulse(&mut self, to: NodeId) {
        let (fit, quick) = (self.out.fit, self.is_quick());
        let (hears_you, quarantines) = (self.out.peers.is_heard(to), self.durable_digest());
        let (next_within, write) =
            (self.due.pulse_to_all - self.out.now, self.out.log.marked_write());
        self.out.send(
            to,
            Message::NodeHeartbeat { hears_you, fit, quick, quarantines, next_within, write },
        );
    }

    fn receive_message(&mut self, from: NodeId, message: Message) {
        match message {
            Message::NodeHeartbeat { hears_you, fit, quick, quarantines, next_within, write } => {
                if let Some(known) = self.rejoin.sightings.get(from) {
                    self.rejoin.sightings.merge(from, KnownRun { write, ..known });
                }
                self.out.peers.expect_pulse(from, next_within);
                self.out.peers.pulse(from, hears_you, fit, quick);
                quarantines.inspect(|&quarantines| self.out.peers.note_bars(from, quarantines));
                if quarantines == Some(self.out.bars_digest) {
                    self.returns.confirm(from);
                }
            }
            Message::Rejoin { partitions, inventory, is_current } => {
                let log_write = if is_current { 0 } else { self.sightings_write };
                let new = Question { log_write, ..Question::default() };
                let question = self.questions.entry(from).or_insert(new);
                question.partitions.extend(partitions);
                question.inventory |= inventory;
                self.answer_questions();
            }
            // Only by itself, and that ends before any message is looked at.
            Message::Succeeded { .. } => {}
            // BAR-3. The question is asked again.
            Message::Recalled { quarantines, .. } if Some(quarantines) != self.durable_digest() => {
            }
            Message::Recalled { promises, inventory, disk, sightings, .. } => {
                let asker = self.out.incarnation;
                sightings.into_iter().for_each(|(node, seen)| self.note_sighting(node, seen));
                if self.out.incarnation != asker {
                    return;
                }
                self.rejoin.note_disk(from, disk);
                let mut began = false;
                for (partition, promise) in promises {
                    self.note_lag(partition, from, &promise, inventory);
                    began |= self.hear_promise(partition, from, promise);
                }
                if inventory {
                    self.rejoin.inventories.remove(&from);
                }
                self.finish_recalls();
                if began {
                    self.due.rejoin = self.out.now;
                }
            }
            Message::Create { partition, members } => drop(self.create(partition, members)),
            Message::Members { partition, members } => {
                self.deliver(partition, Input::Members(members))
            }
            Message::Dropped { partition, .. } => self.hear_of_drop(partition),
            Message::Seal(absent, partition, report) => {
                self.seals.insert(from, (absent, partition, report));
            }
            Message::Sealed(absent, partition, report) => {
                self.hear_of_own_seal((absent, from), partition, report)
            }
            Message::Unseal => {
                self.seals.remove(&from);
                self.out.send(from, Message::Unsealed);
            }
            Message::Unsealed => self.out.seal = self.out.seal.filter(|it| it.1 != from),
            Message::Replica(..) if self.out.seal.is_some_and(|it| it.0 == from) => {}
            Message::Replica(partition, _) if !self.is_readmitted(from, partition) => {}
            // P16. Raft repeats whatever is lost.
            Message::Replica(partition, ReplicaMessage::Raft(message))
                if self.is_unheeded_leap(partition, message.term()) =>
            {
                self.ask(from, vec![partition], false)
            }
            Message::Replica(partition, message) => {
                self.deliver(partition, Input::Message(from, message))
            }
        }
    }

    /// The leap began from the terms of other replicas, which may have been behind, so half of it counts.
    fn is_unheeded_leap(&self, partition: PartitionId, term: u64) -> bool {
        let leaps_from = |known| term >= known + TERM_JUMP / 2;
        let record = || self.slots.get(&partition).map(Slot::record);
        leaps_from(0)
            && record().is_some_and(|it| it.is_whole() && leaps_from(it.term))
            && self.heeded_leaps.get(&partition).is_none_or(|&heeded| leaps_from(heeded))
    }

    pub(super) fn ask_recall(&mut self) {
        self.due.rejoin = self.out.now + RECALL_INTERVAL;
        self.pursue_lags();
        let mut questions = self.rejoin.questions(&self.out.quarantines);
        if is_due(&mut self.due.recall_again, self.out.now, RECALL_AGAIN_INTERVAL) {
            for (node, partition) in self.rejoin.reporters() {
                questions.entry(node).or_default().push(partition); // P6
            }
            let (before, after): (Vec<_>, Vec<_>) =
                self.out.peers.alive().partition(|&node| node <= self.rejoin.last_canvassed);
            for node in after.into_iter().chain(before).take(CANVASSED_AT_ONCE_MAX) {
                self.rejoin.last_canvassed = node;
                if self.rejoin.open().next().is_some() {
                    questions.insert(node, self.rejoin.open().collect()); // P7
                }
            }
        }
        for (node, partition) in std::mem::take(&mut self.rejoin.referrals) {
            questions.entry(node).or_default().push(partition);
        }
        for (node, partitions) in questions {
            tracing::trace!(%node, ?partitions, "a question is open");
            if self.out.peers.is_alive(node) {
                let inventory = self.rejoin.inventories.contains(&node);
                self.ask(node, partitions, inventory);
            }
        }
    }

    fn ask(&mut self, node: NodeId, partitions: Vec<PartitionId>, inventory: bool) {
        let is_current = self.out.log.stamp.is_current;
        self.out.send(node, Message::Rejoin { partitions, inventory, is_current });
    }

    /// Asks every peer about the partitions that we think it shares with us. It finds replicas that
    /// missed their own removal, which nobody will ever speak to again.
    pub(super) fn compare_notes(&mut self) {
        let mut shared: BTreeMap<NodeId, Vec<PartitionId>> = BTreeMap::new();
        for partition in take_slice(&mut self.uncompared) {
            for node in self.members(partition).into_iter().flat_map(|it| it.all()) {
                shared.entry(node).or_default().push(partition);
            }
        }
        for (node, partitions) in shared {
            if self.out.peers.is_alive(node) {
                self.ask(node, partitions, false);
            }
        }
    }

    /// A node that was out of touch has no debt, but the next must not go until it has caught up.
    fn note_lag(
        &mut self,
        partition: PartitionId,
        from: NodeId,
        promise: &ReplicaReport,
        was_away: bool,
    ) {
        let Some(record) = self.slots.get(&partition).map(Slot::record) else { return };
        let is_far = promise.last.index.saturating_sub(record.last_index) > LAG_ENTRIES_MAX;
        if (was_away || is_far)
            && [from, self.out.me].iter().all(|it| promise.members.voters.contains(it))
        {
            self.note_lag_behind(partition, from, promise.last);
        }
    }

    pub(super) fn note_lag_behind(
        &mut self,
        partition: PartitionId,
        holder: NodeId,
        log: crate::Position,
    ) {
        if self.lags_behind(partition, log) {
            let lag = self.lags.entry(partition).or_insert((holder, log));
            *lag = std::cmp::max_by_key(*lag, (holder, log), |it| it.1);
        }
    }

    fn pursue_lags(&mut self) {
        for (partition, (holder, log)) in std::mem::take(&mut self.lags) {
            let is_voter = self.slots[&partition].record().members.voters.contains(&holder);
            if is_voter && self.lags_behind(partition, log) && self.out.is_alive(holder) {
                self.out.send(holder, Message::Replica(partition, ReplicaMessage::Wake));
                self.lags.insert(partition, (holder, log));
            }
        }
    }

    pub(super) fn answer_questions(&mut self) {
        let durable = self.out.log.durable;
        let due = self.questions.extract_if(.., |_, question| question.log_write <= durable);
        for (node, question) in Vec::from_iter(due) {
            self.answer_recall(node, question);
        }
    }

    fn answer_recall(&mut self, to: NodeId, Question { mut partitions, inventory, .. }: Question) {
        let Some(quarantines) = self.durable_digest() else { return }; // BAR-3
        self.report_seal(to);
        if inventory {
            let shared = self.slots.iter().filter(|(_, slot)| slot.record().members.contains(to));
            partitions.extend(shared.map(|(&partition, _)| partition));
        }
        let promises = Vec::from_iter(partitions.into_iter().map(|it| (it, self.promise(it, to))));
        let mut named = BTreeSet::from([to]);
        named.extend(promises.iter().flat_map(|(_, promise)| promise.members.all()));
        let sighting = |node| Some((node, self.rejoin.sightings.get(node)?));
        let ended = self.rejoin.last_marks.of(to).filter(|_| inventory); // P15
        let ended = ended.map(|it| (to, KnownRun { write: it.write, ..KnownRun::of(it.run) }));
        let (disk, sightings) =
            (self.rejoin.disk(), named.into_iter().filter_map(sighting).chain(ended).collect());
        self.out.send(to, Message::Recalled { promises, inventory, quarantines, disk, sightings });
    }

    pub(super) fn promise(&self, partition: PartitionId, to: NodeId) -> ReplicaReport {
        let Some(slot) = self.slots.get(&partition) else { return ReplicaReport::default() };
        let mut promise = match slot {
            Slot::Loaded(replica) => replica.promise(to, &self.out),
            _ => ReplicaReport::from(slot.record()),
        };
        promise.is_current = slot.record().standing == Standing::Member
            && !self.rejoin.is_open(partition)
            && slot.debt().is_none();
        let told = |node| Some((node, *self.rejoin.told.get(&node)?));
        promise.told = promise.members.all().filter_map(told).collect();
        promise
    }

    /// Returns whether the promise raised new questions.
    fn hear_promise(
        &mut self,
        partition: PartitionId,
        from: NodeId,
        promise: ReplicaReport,
    ) -> bool {
        let record = self.slots.get(&partition).map(Slot::record);
        if record.is_some_and(|record| record.standing == Standing::Dropped) {
            // A peer's restart may have opened a recall while the replica was closing (P5).
            self.rejoin.cancel(partition);
            if !promise.dropped {
                self.tell_of_drop(from, partition);
            }
            return false;
        }
        if promise.dropped {
            self.hear_of_drop(partition);
            return false;
        }
        let held = record.is_some_and(|record| record.standing == Standing::Member);
        // P14. It must not take the reporter's term, and pass that on to those who share its list.
        if held && record.is_some_and(|record| record.is_superseded_by(&promise.members)) {
            self.deliver(partition, Input::Members(promise.members));
            return true;
        }
        let known_since = record.map(|record| record.members.made_at()).unwrap_or_default();
        let (since, listed) = (promise.members.made_at(), promise.members.contains(self.out.me));
        let behind = record.is_none_or(|record| record.last() < promise.last);
        if self.is_unheeded_leap(partition, promise.term) {
            self.heeded_leaps.insert(partition, promise.term);
        }
        let remembers_all = self.newborn && !self.cleared.contains(&partition);
        if !held && listed && since >= known_since && !remembers_all {
            self.rejoin.begin(partition, promise.members.clone());
        }
        // There is nothing to recall for a node that holds nothing and is not in the latest list.
        let latest_since = known_since.max(self.rejoin.members_since(partition));
        let latest_since = latest_since.max(Position { term: 0, index: 1 });
        if !held && !listed && since >= latest_since {
            self.rejoin.cancel(partition);
        }
        // A replica that was replaced takes no part, so it need not wait to hear from its successor.
        let replaced = held && behind && !listed && since > known_since;
        if self.rejoin.is_open(partition) && !replaced {
            let vouches = promise.vouches || remembers_all;
            self.rejoin.hear(partition, from, ReplicaReport { vouches, ..promise });
            return !held || since > known_since;
        }
        if held && listed && since > known_since && !promise.members.contains(from) {
            self.rejoin.refer(partition, &promise.members);
        }
        self.deliver(partition, Input::Members(promise.members));
        if listed && behind {
            self.out.send(from, Message::Replica(partition, ReplicaMessage::Wake));
        }
        false
    }

    pub(super) fn finish_recalls(&mut self) {
        let has_turn = |partition, reports: &_| {
            let held = self.slots.get(&partition).map(Slot::record).filter(|it| it.is_whole());
            held.is_none_or(|record| self.warmup.admits(record.last(), reports, &self.out))
        };
        let finished = self.rejoin.take_finished(&self.out.quarantines, has_turn);
        for (partition, mut peer_reports) in finished {
            let (term, last, known_since) = match self.slots.get(&partition).map(Slot::record) {
                Some(record) => (record.term, record.last(), record.members.made_at()),
                None => Default::default(),
            };
            tracing::debug!(%partition, term, ?last, ?peer_reports, "a replica has recalled");
            let leap = self.rejoin.leap(&peer_reports, term, &self.out.quarantines);
            peer_reports.term = peer_reports.term.max(leap);
            let in_debt = self.slots.get(&partition).and_then(Slot::debt).is_some();
            let members = peer_reports.members.clone();
            peer_reports
                .logs
                .retain(|&(holder, log)| log > last && members.voters.contains(&holder));
            let news = peer_reports.term > term || !peer_reports.logs.is_empty() || in_debt;
            // A list from before our removal comes with logs that may lack what we acknowledged.
            if news && members.contains(self.out.me) && members.made_at() >= known_since {
                self.deliver(partition, Input::Recalled(peer_reports));
            }
            self.deliver(partition, Input::Members(members));
        }
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::{self, MessageType};
    use rookery_runtime::Moment;
    use rookery_storage::{MemoryLog, MemoryStore};

    use super::*;
    use crate::messaging::message::RaftMessage;
    use crate::record::Record;
    use crate::recovery::quarantines::{Quarantine, Quarantines};
    use crate::recovery::rejoin::Disk;
    use crate::recovery::runs::Run;
    use crate::{DiskOrigin, Effect, Event, Members, Position, StartupScan, TICK};

    fn recalled(promises: Vec<(PartitionId, ReplicaReport)>) -> Message {
        let disk = Disk { origin: DiskOrigin::LastUsed, began: Default::default() };
        let (quarantines, sightings) = Default::default();
        Message::Recalled { promises, inventory: false, quarantines, disk, sightings }
    }

    #[test]
    fn a_dropped_replica_does_not_wait_to_recall_because_a_peer_has_yet_to_drop_its_own() {
        let (partition, [me, late, other]) = (PartitionId(7), [1, 2, 3].map(NodeId));
        let members = Members { voters: vec![me, late, other], ..Members::default() };
        let live = Record::at(Position::BIRTH, members);
        let mut dropped = live.blanked();
        dropped.standing = Standing::Dropped;
        let survey =
            StartupScan { records: vec![(partition, dropped.clone())], ..StartupScan::default() };
        let mut host = Host::new(me, DiskOrigin::LastUsed, survey, 0, Moment::default());

        for (from, record) in [(late, &live), (other, &dropped)] {
            let promises = vec![(partition, ReplicaReport::from(record))];
            host.receive_message(from, recalled(promises));
        }
        assert!(host.status().caught_up);
    }

    #[test]
    fn no_replica_is_erased_on_a_peers_tombstone() {
        let list = |since| Members { voters: VOTERS.into(), since, ..Members::default() };
        for (is_recalling, since) in
            [true, false].into_iter().flat_map(|it| [1, 5, 9].map(|at| (it, at)))
        {
            let mut host = newborn();
            host.create(PARTITION, list(5));
            if is_recalling {
                host.rejoin.begin(PARTITION, list(5));
            }
            let report =
                ReplicaReport { dropped: true, members: list(since), ..Default::default() };
            for peer in [VOTERS[1], VOTERS[2]] {
                let members = list(since);
                host.receive_message(peer, Message::Dropped { partition: PARTITION, members });
                host.receive_message(peer, recalled(vec![(PARTITION, report.clone())]));
            }
            settle(&mut host);
            assert_eq!(host.members(PARTITION), Some(&list(5)));
            assert_eq!(
                (host.rejoin.is_open(PARTITION), host.tombstones_heard()),
                (is_recalling, 4)
            );
        }
    }

    #[test]
    fn a_node_that_waits_for_a_dead_member_learns_that_it_was_replaced() {
        let (partition, [me, leader, dead]) = (PartitionId(7), [1, 2, 3].map(NodeId));
        let mut host = restarted(me);
        let report = |host: &mut Host, since, voters, learners| {
            let members = Members { voters, learners, since, ..Members::default() };
            let promises = vec![(partition, ReplicaReport { members, ..ReplicaReport::default() })];
            host.receive_message(leader, recalled(promises));
        };
        host.out.peers.hear(leader, Default::default(), Moment::default());
        host.out.peers.pulse(leader, true, true, true);
        report(&mut host, 1, vec![leader, dead], vec![me]);
        assert_eq!(host.status().awaited, [dead]);

        host.ask_recall();
        let is_question = |message: &Message| matches!(message, Message::Rejoin { .. });
        assert!(host.flush().iter().any(|effect| {
            matches!(effect, Effect::Send { envelope, .. } if envelope.messages.iter().any(is_question))
        }));
        report(&mut host, 2, vec![leader], Vec::new());
        assert!(host.status().caught_up);
    }

    const PARTITION: PartitionId = PartitionId(7);
    const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn newborn() -> Host {
        Host::new(VOTERS[0], DiskOrigin::New, StartupScan::default(), 0, Moment::default())
    }

    /// It holds nothing, and has written the number of its run.
    fn restarted(me: NodeId) -> Host {
        let mut host =
            Host::new(me, DiskOrigin::LastUsed, StartupScan::default(), 0, Moment::default());
        settle(&mut host);
        host
    }

    /// Does the host's jobs until it has no more, and returns what its replica has sent.
    fn settle(host: &mut Host) -> Vec<ReplicaMessage> {
        let (log, store) = (MemoryLog::default(), MemoryStore::new(rookery_kv::cells::merge));
        let (mut effects, mut sent) = (host.flush(), Vec::new());
        while let Some(effect) = effects.pop() {
            match effect {
                Effect::Run(job) => {
                    host.step(host.out.now, Event::Done(job.run(&log, &store).unwrap()));
                    effects.extend(host.flush());
                }
                Effect::Send { envelope, .. } => sent.extend(envelope.messages),
                _ => {}
            }
        }
        let of_replica = |message| match message {
            Message::Replica(_, message) => Some(message),
            _ => None,
        };
        sent.into_iter().filter_map(of_replica).collect()
    }

    fn heartbeat(commit: u64) -> Message {
        let (msg_type, term) = (MessageType::MsgHeartbeat, Position::BIRTH.term + 1);
        let message = eraftpb::Message { msg_type, term, commit, ..Default::default() };
        Message::Replica(PARTITION, ReplicaMessage::Raft(RaftMessage::new(message)))
    }

    #[test]
    fn a_replica_takes_a_term_from_after_a_leap_only_if_the_senders_list_leaves_it_in_place() {
        use MessageType::{MsgAppendResponse, MsgHeartbeat};
        let (sender, term) = (VOTERS[1], 2 + TERM_JUMP);
        for (msg_type, voters) in [MsgHeartbeat, MsgAppendResponse]
            .into_iter()
            .flat_map(|it| [(it, &VOTERS[..]), (it, &VOTERS[1..2])])
        {
            let own =
                Members { voters: VOTERS.into(), since: 1, since_term: 1, ..Members::default() };
            let mut host = newborn();
            host.create(PARTITION, own.clone());
            let hear = |host: &mut Host, message| {
                let message = ReplicaMessage::Raft(RaftMessage::new(message));
                host.receive_message(sender, Message::Replica(PARTITION, message));
                settle(host);
                host.slots[&PARTITION].record().term
            };
            let entries = vec![eraftpb::Entry { term: 2, index: 2, ..Default::default() }].into();
            let append =
                eraftpb::Message { term: 2, log_term: 1, index: 1, entries, ..Default::default() };
            hear(&mut host, eraftpb::Message { msg_type: MessageType::MsgAppend, ..append });
            let leapt = eraftpb::Message { msg_type, term, ..Default::default() };
            assert_eq!(hear(&mut host, leapt.clone()), 2);

            let members = Members { voters: voters.into(), since: 9, since_term: term, ..own };
            let report = ReplicaReport { members, term, ..ReplicaReport::default() };
            host.receive_message(sender, recalled(vec![(PARTITION, report)]));
            settle(&mut host);
            match voters == VOTERS {
                true => assert_eq!(hear(&mut host, leapt), term),
                false => assert_eq!(host.members(PARTITION), None),
            }
        }
    }

    #[test]
    fn a_candidate_asks_again_for_the_votes_that_it_has_not_heard_of() {
        let (mut host, partition) = (newborn(), PARTITION);
        host.step(Moment::default(), Event::Create { partition, voters: VOTERS.into() });
        settle(&mut host);
        host.step(Moment::default(), Event::Want { partition });
        host.step(Moment(TICK), Event::Tick { linked: VOTERS.into() });
        let Some(ReplicaMessage::Raft(request)) = settle(&mut host).pop() else { panic!("none") };
        assert_eq!(request.into_raft(1, 2).unwrap().msg_type, MessageType::MsgRequestVote);
    }

    #[test]
    fn a_replica_that_was_added_again_tells_a_leader_that_credits_it_with_its_former_log() {
        let mut host = newborn();
        host.create(PARTITION, Members { voters: VOTERS.into(), ..Members::default() });
        host.receive_message(VOTERS[1], heartbeat(100));
        assert!(matches!(settle(&mut host)[..], [ReplicaMessage::Overrated]));
    }

    #[test]
    fn a_node_that_was_out_of_touch_has_not_caught_up_while_a_voter_has_a_longer_log() {
        let (mut host, holder) = (newborn(), VOTERS[1]);
        let members = Members { voters: VOTERS.into(), since: 1, ..Members::default() };
        host.create(PARTITION, members.clone());
        host.out.peers.hear(holder, Default::default(), Moment::default());
        host.out.peers.pulse(holder, true, true, true);
        assert!(host.status().caught_up);
        host.step(Moment(Duration::from_secs(60)), Event::Alarm);
        assert!(!host.status().caught_up, "it has been paused, and has yet to ask");

        let promise = ReplicaReport {
            members,
            last: Position { term: 1, index: 2 },
            ..ReplicaReport::default()
        };
        let mut answer = recalled(vec![(PARTITION, promise)]);
        if let Message::Recalled { inventory, .. } = &mut answer {
            *inventory = true;
        }
        host.receive_message(holder, answer);
        assert!(!host.status().caught_up);
        let [lag] = &host.status().lags[..] else { panic!("it does not say what it lacks") };
        assert_eq!(
            (lag.partition, lag.last.index, lag.holder, lag.owed.index),
            (PARTITION, 1, holder, 2)
        );

        let entries = vec![eraftpb::Entry { term: 2, index: 2, ..Default::default() }].into();
        let (msg_type, term, log_term, index) = (MessageType::MsgAppend, 2, 1, 1);
        let append =
            eraftpb::Message { msg_type, term, log_term, index, entries, ..Default::default() };
        let append = ReplicaMessage::Raft(RaftMessage::new(append));
        host.receive_message(holder, Message::Replica(PARTITION, append));
        settle(&mut host);
        assert!(host.status().caught_up);
    }

    #[test]
    fn a_peer_that_is_dead_when_its_run_or_this_one_is_succeeded_is_not_waited_for() {
        let [me, dead, _] = VOTERS;
        for succeeded in [me, dead] {
            let mut host = restarted(me);
            host.out.peers.hear(dead, Default::default(), Moment::default());
            host.out.peers.pulse(dead, true, true, true);
            let woken = Moment(Duration::from_secs(60));
            host.step(woken, Event::Alarm);
            assert_eq!(host.status().awaited, [dead]);

            host.note_sighting(succeeded, KnownRun::of(Run { number: 9, ..Run::default() }));
            host.step(woken, Event::Tick { linked: vec![me] });
            assert!(host.status().caught_up);
        }
    }

    #[test]
    fn a_forget_from_before_disks_had_stamps_still_counts_at_first_hand() {
        let [me, other, gone] = VOTERS;
        let members = Members { voters: VOTERS.into(), since: 1, ..Members::default() };
        let record = Record::at(Position::BIRTH, members);
        for has_been_current in [false, true] {
            let (records, quarantines) = (
                vec![(PARTITION, record.clone())],
                Quarantines::default().against(gone, Quarantine::Forgotten),
            );
            let mut survey = StartupScan { records, quarantines, ..StartupScan::default() };
            survey.stamp.mark.write = has_been_current.into();
            let mut host = Host::new(me, DiskOrigin::LastUsed, survey, 0, Moment::default());
            host.step(Moment::default(), Event::ForgottenEarlier { node: gone });
            host.rejoin.hear(PARTITION, other, ReplicaReport::from(&record));
            assert_eq!(host.status().awaited.contains(&gone), has_been_current);
        }
    }

    #[test]
    fn no_disk_lets_a_restarted_replica_pass_over_a_member_that_is_only_away() {
        for origin in [DiskOrigin::Proved, DiskOrigin::LastUsed, DiskOrigin::Copy] {
            let members = Members { voters: VOTERS.into(), since: 1, ..Members::default() };
            let record = Record::at(Position::BIRTH, members);
            let report = ReplicaReport { is_current: true, ..ReplicaReport::from(&record) };
            let survey =
                StartupScan { records: vec![(PARTITION, record)], ..StartupScan::default() };
            let mut host = Host::new(VOTERS[0], origin, survey, 0, Moment::default());
            host.receive_message(VOTERS[1], recalled(vec![(PARTITION, report)]));
            host.step(Moment(Duration::from_secs(60)), Event::Tick { linked: VOTERS[..2].into() });
            assert_eq!(host.status().awaited, [VOTERS[2]], "{origin:?}");
        }
    }

    #[test]
    fn a_late_message_does_not_have_a_removed_node_wait_for_a_dead_member() {
        let mut host = Host::new(
            NodeId(9),
            DiskOrigin::LastUsed,
            StartupScan::default(),
            0,
            Moment::default(),
        );
        host.receive_message(VOTERS[0], heartbeat(0));
        assert!(!host.status().caught_up);
        let members = Members { voters: VOTERS.into(), since: 5, ..Members::default() };
        let promise = ReplicaReport { members, ..ReplicaReport::default() };
        host.receive_message(VOTERS[0], recalled(vec![(PARTITION, promise)]));
        assert!(host.status().caught_up);
    }

    #[test]
    fn a_leader_whose_bar_was_lifted_is_heeded_though_a_tombstone_lists_a_silent_node() {
        let (me, leader) = (NodeId(9), VOTERS[0]);
        let members = Members { voters: VOTERS.into(), since: 5, ..Members::default() };
        let mut tombstone = Record::at(Position::BIRTH, members).blanked();
        tombstone.standing = Standing::Removed;
        let survey =
            StartupScan { records: vec![(PARTITION, tombstone)], ..StartupScan::default() };
        let mut host = Host::new(me, DiskOrigin::LastUsed, survey, 0, Moment::default());
        host.returns.begin(leader);
        host.receive_message(leader, heartbeat(0));
        assert_eq!(host.status().awaited, [leader]);
    }

    #[test]
    fn a_recall_that_was_opened_while_a_replica_was_being_dropped_ends() {
        let members = Members { voters: VOTERS.into(), since: 5, ..Members::default() };
        let mut dropped = Record::at(Position::BIRTH, members.clone()).blanked();
        dropped.standing = Standing::Dropped;
        let survey =
            StartupScan { records: vec![(PARTITION, dropped.clone())], ..StartupScan::default() };
        let mut host = Host::new(VOTERS[0], DiskOrigin::LastUsed, survey, 0, Moment::default());
        host.rejoin.begin(PARTITION, members);
        host.receive_message(VOTERS[1], recalled(vec![(PARTITION, ReplicaReport::from(&dropped))]));
        assert!(host.status().caught_up);
    }

    #[test]
    fn a_replica_asks_the_members_that_a_former_member_names() {
        let (mut host, [me, former, _], successor) = (newborn(), VOTERS, NodeId(9));
        host.create(PARTITION, Members { voters: VOTERS.into(), since: 1, ..Members::default() });
        host.out.peers.hear(successor, Default::default(), Moment::default());
        host.out.peers.pulse(successor, true, true, true);
        let members = Members { voters: vec![me, successor], since: 5, ..Members::default() };
        let promise = ReplicaReport { members, ..ReplicaReport::default() };
        host.receive_message(former, recalled(vec![(PARTITION, promise)]));

        host.ask_recall();
        let is_question = |it: &Message| matches!(it, Message::Rejoin { partitions, .. } if partitions == &[PARTITION]);
        assert!(host.flush().iter().any(|effect| {
            matches!(effect, Effect::Send { to, envelope } if *to == successor && envelope.messages.iter().any(is_question))
        }));
    }

    /// A node without a replica, which is listed by the first of these voters and has heard from it.
    fn recalling(voters: Vec<NodeId>) -> (Host, ReplicaReport) {
        let me = NodeId(9);
        let mut host =
            Host::new(me, DiskOrigin::LastUsed, StartupScan::default(), 0, Moment::default());
        let members = Members { voters, learners: vec![me], since: 5, ..Members::default() };
        let promise = ReplicaReport { members, ..ReplicaReport::default() };
        host.receive_message(VOTERS[0], recalled(vec![(PARTITION, promise.clone())]));
        (host, promise)
    }

    #[test]
    fn a_node_keeps_in_touch_with_the_members_that_have_reported_while_it_waits_for_another() {
        let (host, _) = recalling(VOTERS.into());
        assert_eq!(Vec::from_iter(host.associates()), VOTERS);
    }

    #[test]
    fn a_recall_that_was_ended_from_above_is_not_begun_again_by_the_same_stale_list() {
        let members = Box::new(Members { voters: VOTERS.into(), since: 6, ..Members::default() });
        let partition = PARTITION;
        for end in [
            Event::Dispose { partition, disposal: crate::Disposal::Erase },
            Event::Members { partition, members },
        ] {
            let (mut host, stale) = recalling(VOTERS.into());
            host.step(Moment::default(), end);
            settle(&mut host);
            host.receive_message(VOTERS[0], recalled(vec![(PARTITION, stale)]));
            assert!(host.status().caught_up);
        }
    }

    #[test]
    fn a_later_list_from_above_replaces_the_awaited_members_and_voids_their_reports() {
        let (mut host, ReplicaReport { members, .. }) = recalling(VOTERS.into());
        let members = Box::new(Members { voters: VOTERS[..2].into(), since: 6, ..members });
        host.step(Moment::default(), Event::Members { partition: PARTITION, members });
        assert_eq!(host.status().awaited, VOTERS[..2]);
    }

    /// The holder takes itself for a learner, and those that can lead get no vote from this replica.
    #[test]
    fn the_holder_of_a_log_that_is_owed_is_told_that_it_is_a_voter() {
        let [me, lost, holder] = VOTERS;
        let mut host = restarted(me);
        host.out.peers.hear(holder, Default::default(), Moment::default());
        host.out.peers.pulse(holder, true, true, true);
        let (voters, learners) = (vec![me, lost], vec![holder]);
        let before = Members { voters, learners, since: 5, ..Members::default() };
        let after = Members { voters: VOTERS.into(), since: 6, ..Members::default() };
        for (from, members, index) in [(lost, after.clone(), 6), (holder, before, 7)] {
            let promise = ReplicaReport {
                members,
                last: Position { term: 1, index },
                ..ReplicaReport::default()
            };
            host.receive_message(from, recalled(vec![(PARTITION, promise)]));
        }
        let is_list =
            |it: &Message| matches!(it, Message::Members { members, .. } if *members == after);
        assert!(host.flush().iter().any(|effect| {
            matches!(effect, Effect::Send { to, envelope } if *to == holder && envelope.messages.iter().any(is_list))
        }));
    }

    #[test]
    fn a_node_does_not_wait_for_a_silent_leader_of_a_partition_that_it_does_not_hold() {
        let mut host = newborn();
        host.out.peers.hear(VOTERS[1], Default::default(), Moment::default());
        host.receive_message(VOTERS[1], heartbeat(0));
        assert!(!host.status().caught_up);
        host.step(Moment(TICK), Event::Tick { linked: vec![VOTERS[0]] });
        assert!(host.status().caught_up);
    }
}
