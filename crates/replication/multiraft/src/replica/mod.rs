//! One replica that is in memory: a Raft node, and its way to the log and the store.
//!
//! REPLICA-1. A vote or an acknowledgement leaves only after the log write that holds it is durable. A
//!            leader sends entries while it writes them, and counts itself only once it has. Likewise a
//!            candidate asks for votes while it writes its own, and counts them only once it has.
//! REPLICA-2. An entry is applied only when it is committed and durable here. But a leader does not
//!            wait for its own disk once its followers make a majority. If the power fails, its store
//!            may then be ahead of its log, which the `survey` mends.
//! REPLICA-3. The log is truncated only up to what the store has flushed.
//! REPLICA-4. A snapshot is acknowledged, and replaces the log, only after the store has flushed it.
//! REPLICA-5. At most one job writes a replica's rows at a time.
//! REPLICA-6. A replica's rows are erased only after its tombstone is durable. One with neither could
//!            not vote, and could not say that it was removed.

mod backlog;
mod confirming;
mod election;
mod leading;
mod transfer;
mod yielding;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, RawNode, Ready, StateRole};
use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};
use rookery_storage::{Entry, GroupId, LogWrite};

pub use self::transfer::files::{CopiedFiles, FilesWanted, Offered};
use crate::job::{Application, READ_BYTES_MAX, Work};
use crate::members::{MemberChange, Swap};
use crate::messaging::message::{Message, RaftMessage, ReplicaMessage};
use crate::messaging::peers::Incarnation;
use crate::outside::ReplicaContext;
use crate::record::Record;
use crate::recovery::rejoin::ReplicaReport;
use crate::tail::{Need, Tail};
use crate::{Command, Effect, Members, Position, State, View};

const APPEND_BYTES_MAX: u64 = 256 << 10;
const APPENDS_IN_FLIGHT_MAX: usize = 128;
/// The log is kept for a lagging follower while it is smaller than the snapshot that would
/// replace it, within these bounds.
const RETAINED_BYTES: std::ops::RangeInclusive<u64> = (1 << 20)..=(4 << 30);
/// A follower that is being filled from a snapshot would have to start again. For that, this many times
/// the snapshot is kept beyond the upper bound, but never more than the disk has left to spare.
const RETAINED_SNAPSHOTS_MAX: u64 = 16;
/// A replica may be evicted after this long without a request or a message, and sooner on a node that is overrun.
pub const IDLE_AFTER: Duration = Duration::from_secs(60);
/// Followers learn of a commit with the next entry. They are told apart only if none comes for this long.
pub(crate) const DOZE: Duration = Duration::from_secs(2);

fn bytes_of(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.data.len()).sum()
}

pub(crate) struct Replica {
    partition: PartitionId,
    raft: RawNode<Tail>,
    state: Arc<State>,
    /// Raft's batches that the log has yet to make durable, oldest first.
    unwritten: VecDeque<Unwritten>,
    /// What the log holds without those.
    durable: Logged,
    /// Answers to a campaign that came before its own vote was durable (REPLICA-1).
    early_votes: Vec<eraftpb::Message>,
    backlog: backlog::Backlog,
    store_busy: bool,
    reading_entries: bool,
    /// What was applied when the running flush of the store began.
    flushing: u64,
    /// About how much of the log is this replica's.
    log_bytes: u64,
    /// The archive has the log up to here.
    pub archived: u64,
    /// A move has yet to read the log after this index.
    pub held_for_move: Option<(crate::Shadowing, u64)>,
    /// The term that this node's gateway may swear is still the latest.
    witness: Option<u64>,
    election: election::Election,
    leadership: Option<Box<leading::Leadership>>,
    incoming: Option<Box<transfer::Incoming>>,
    lack: Option<Box<transfer::files::Lack>>,
    /// An entry that loads files, which came while it was away or which it is known not to have (FILES-4).
    pub doubted_load: Option<Position>,
    yielding: yielding::Yielding,
    /// The record that the replica leaves behind, once its jobs have come back.
    tombstone: Option<Box<Record>>,
    /// The latest term in which it has led, since it was loaded.
    pub led_in: u64,
    pub used_at: Moment,
    /// When its log last grew, plus [`DOZE`].
    dozes_until: Moment,
    /// Whether the host has it on its list of those that doze.
    pub is_dozing: bool,
}

struct Unwritten {
    ready: u64,
    log_write: u64,
    logged: Logged,
    /// Held back by REPLICA-1, each for the run of its receiver that it was meant for.
    messages: Vec<(Incarnation, eraftpb::Message)>,
}

/// A replica's term, its vote and the end of its log.
#[derive(Clone, Copy)]
struct Logged {
    term: u64,
    vote: u64,
    last_index: u64,
}

impl Logged {
    /// Whether it holds all that `message` promises. A later term ends the promises of earlier ones.
    fn covers(self, message: &eraftpb::Message) -> bool {
        let is_kept = match message.msg_type {
            _ if message.reject => return true,
            MessageType::MsgRequestVoteResponse => self.vote == message.to,
            MessageType::MsgAppendResponse if message.index > 0 => self.last_index >= message.index,
            _ => return true,
        };
        self.term > message.term || self.term == message.term && is_kept
    }
}

impl Replica {
    pub fn new(
        partition: PartitionId,
        mut tail: Tail,
        state: State,
        out: &ReplicaContext,
    ) -> Replica {
        // It may have voted in this term on a newer disk (P3). A vote for itself blocks another.
        if tail.record.vote == 0 && tail.record.term > 0 {
            tail.record.vote = out.me.0;
        }
        let Record { term, vote, last_index, .. } = tail.record;
        let config = raft::Config {
            id: out.me.0,
            applied: tail.record.digested,
            pre_vote: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // Followers learn of a commit with the next entry or the next tick.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        Replica {
            partition,
            raft: RawNode::new(&config, tail, &out.logger).expect("the configuration is valid"),
            state: Arc::new(state),
            unwritten: VecDeque::new(),
            durable: Logged { term, vote, last_index },
            early_votes: Vec::new(),
            backlog: backlog::Backlog::default(),
            store_busy: false,
            reading_entries: false,
            flushing: 0,
            log_bytes: 0,
            archived: 0,
            held_for_move: None,
            witness: None,
            election: election::Election::default(),
            leadership: None,
            incoming: None,
            lack: None,
            doubted_load: None,
            yielding: yielding::Yielding::default(),
            tombstone: None,
            led_in: 0,
            used_at: out.now,
            dozes_until: out.now,
            is_dozing: false,
        }
    }

    pub fn record(&self) -> &Record {
        self.tombstone.as_deref().unwrap_or(&self.raft.store().record)
    }

    /// Includes what is not yet durable: too much is safe, and too little is not.
    pub fn promise(&self, to: NodeId, out: &ReplicaContext) -> ReplicaReport {
        let mut promise = ReplicaReport::from(self.record());
        if self.tombstone.is_none() {
            (promise.term, promise.last) = (self.term(), self.last());
            promise.vouches = self.vouches_for(to, out);
        }
        promise
    }

    pub fn members(&self) -> &Members {
        &self.record().members
    }

    fn term(&self) -> u64 {
        self.raft.raft.term
    }

    fn last(&self) -> Position {
        let log = &self.raft.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    fn send(&self, to: NodeId, message: ReplicaMessage, out: &mut ReplicaContext) {
        out.send(to, Message::Replica(self.partition, message));
    }

    /// The news of a removal is sent once, so a node that missed it is told whenever it speaks up.
    fn tell_if_removed(&self, node: NodeId, out: &mut ReplicaContext) {
        if !self.members().contains(node) {
            let (partition, members) = (self.partition, self.members().clone());
            out.send(node, Message::Members { partition, members });
        }
    }

    pub fn receive(&mut self, from: NodeId, message: ReplicaMessage, out: &mut ReplicaContext) {
        match message {
            ReplicaMessage::Raft(message) => {
                if let Some(message) = message.into_raft(from.0, out.me.0) {
                    self.receive_raft(message, out);
                }
            }
            ReplicaMessage::Wake => {
                self.tell_if_removed(from, out);
                if self.is_leader() { self.raft.ping() } else { self.want_leader(out) }
            }
            ReplicaMessage::Confirm { term, round } if self.term() <= term => {
                self.send(from, ReplicaMessage::Confirmed { term, round }, out);
                self.learn_of_leader(from, term);
                let sound = !self.owes() && self.tombstone.is_none() && self.term() == term;
                self.bear_witness(sound.then(|| self.term()), out);
            }
            ReplicaMessage::Confirm { .. } => {}
            ReplicaMessage::Overrated => self.reset_progress(from),
            ReplicaMessage::Confirmed { term, round } => self.confirmed(from, term, round),
            ReplicaMessage::Fetch { index, start } => self.serve_chunk(from, index, start, out),
            ReplicaMessage::Chunk(chunk) => self.receive_chunk(from, chunk),
            ReplicaMessage::Taking { index } => drop(self.renew_offer(from, index, out)),
            ReplicaMessage::Withdrawn { index } => self.offer_withdrawn(from, index),
            ReplicaMessage::InFiles { index } => self.hear_of_files(from, index, out),
        }
    }

    fn receive_raft(&mut self, message: eraftpb::Message, out: &mut ReplicaContext) {
        let eraftpb::Message { msg_type: kind, term, log_term, index, commit, reject, .. } =
            message;
        let (partition, from, entries) =
            (self.partition, NodeId(message.from), message.entries.len());
        tracing::trace!(%partition, %from, ?kind, term, log_term, index, commit, reject, entries, "heard");
        if self.is_switching() || !self.admits(&message, out) {
            return;
        }
        match message.msg_type {
            MessageType::MsgSnapshot => self.receive_offer(message, out),
            // The leader has counted an answer from before this replica was erased and added again.
            MessageType::MsgHeartbeat if message.commit > self.last().index => {
                self.send(from, ReplicaMessage::Overrated, out);
            }
            // As if it were lost: the leader repeats it until it is answered.
            MessageType::MsgAppend if !out.log.has_room_for(bytes_of(&message.entries)) => {}
            MessageType::MsgRequestVoteResponse if !self.unwritten.is_empty() => {
                self.early_votes.push(message);
            }
            // Raft refuses answers from nodes that are no longer members, and that is all.
            _ => drop(self.raft.step(message)),
        }
    }

    /// Entries that it has only put off count as applied, since they would take no time.
    pub fn applied_index(&self) -> u64 {
        let (applied, digested) = (self.state.applied.index, self.record().digested);
        if applied < self.backlog.due_through() { applied } else { applied.max(digested) }
    }

    /// Stops putting off the entries that have been committed so far.
    pub fn end_deferral(&mut self) {
        self.backlog.make_due(self.record().digested);
    }

    /// Makes whatever progress is possible. The host calls it after any event that touched us.
    pub fn advance(&mut self, out: &mut ReplicaContext) {
        if self.tombstone.is_some() {
            return;
        }
        loop {
            self.advance_election(out);
            self.advance_yielding(out);
            self.advance_leadership(out);
            if !self.raft.has_ready() {
                break;
            }
            let ready = self.raft.ready();
            self.take_ready(ready, out);
        }
        self.advance_transfer(out);
        self.advance_lack(out);
        self.start_jobs(out);
    }

    fn take_ready(&mut self, mut ready: Ready, out: &mut ReplicaContext) {
        // Before any message of a new term can leave.
        self.bear_witness(self.witness.filter(|&term| term == self.term()), out);
        for message in ready.take_messages() {
            self.send_raft(message, out);
        }
        let members_since = self.members().since;
        for entry in ready.take_committed_entries() {
            self.digest(&entry, out);
        }
        let log_is_durable =
            self.unwritten.is_empty() && ready.entries().is_empty() && ready.snapshot().is_empty();
        let mut log_write = self.write_ready(&mut ready, out);
        if log_write.is_none() && self.members().since != members_since {
            // Raft may forget a commit, but a node that has been removed will not be there to help.
            log_write = Some(out.log.push(self.partition, [self.record().write(self.partition)]));
        }
        let mut messages = Vec::new();
        for message in ready.take_persisted_messages() {
            if message.msg_type == MessageType::MsgRequestVote && log_is_durable {
                self.send_raft(message, out);
            } else {
                messages.push((out.peers.incarnation(NodeId(message.to)), message));
            }
        }
        let log_write = log_write.or(self.unwritten.back().map(|it| it.log_write)).unwrap_or(0);
        let raft = &self.raft.raft;
        let logged =
            Logged { term: raft.term, vote: raft.vote, last_index: raft.raft_log.last_index() };
        self.unwritten.push_back(Unwritten { ready: ready.number(), log_write, logged, messages });
        self.raft.advance_append_async(ready);
        self.log_written(out);
    }

    /// Queues what `ready` must make durable, and returns the number of the write that will.
    fn write_ready(&mut self, ready: &mut Ready, out: &mut ReplicaContext) -> Option<u64> {
        let (partition, group) = (self.partition, GroupId(self.partition.0));
        if self.owes()
            && let Some(load) = ready.entries().iter().rfind(|it| Command::loads(it))
        {
            self.doubted_load = Some(Position { term: load.term, index: load.index });
        }
        let tail = self.raft.mut_store();
        if !ready.snapshot().is_empty() {
            let record = tail.record.restarted_at(self.state.applied, self.state.members.clone());
            let index = ready.snapshot().get_metadata().index;
            assert_eq!(record.last_index, index, "REPLICA-4: the store lacks the snapshot");
            *tail = Tail::new(record, Vec::new(), &out.cache_bytes);
            out.log.push(partition, [LogWrite::Erase { group }]);
            (self.log_bytes, self.flushing) = (0, 0);
        }
        if let Some(hard) = ready.hs() {
            (tail.record.term, tail.record.vote) = (hard.term, hard.vote);
            tail.record.commit = hard.commit;
        }
        let part = ready.entries().iter().map(|entry| Command::part(&entry.data)).min();
        let due = out.now + out.log.patience(part.unwrap_or_default());
        if !ready.entries().is_empty() {
            let entries = ready.take_entries();
            let bytes = bytes_of(&entries);
            self.log_bytes += bytes as u64;
            self.dozes_until = out.now + DOZE;
            out.log.count_bytes(bytes);
            tail.append(&entries);
            out.log.push_by(due, partition, [LogWrite::Append { group, entries }]);
        }
        ready.must_sync().then(|| out.log.push_by(due, partition, [tail.record.write(partition)]))
    }

    /// Takes note of a committed entry. Members change now; rows change when it is applied.
    fn digest(&mut self, entry: &Entry, out: &mut ReplicaContext) {
        self.backlog.add(entry);
        if Command::checksum_id(entry).is_some() || Command::loads(entry) {
            // The followers are to hear at the next tick that it is committed.
            self.dozes_until = out.now;
        }
        let record = &mut self.raft.mut_store().record;
        record.digested = entry.index;
        let swap = record.members.swap;
        let Some(change) = record.members.follow(entry) else { return };
        let (partition, members) = (self.partition, record.members.clone());
        tracing::debug!(%partition, ?members, "the members change");
        self.raft.apply_conf_change(&change.to_raft()).expect("a leader checked the change");
        self.name_partners(out);
        let ((MemberChange::Remove(node), _)
        | (MemberChange::EndSwap, Some(Swap { leaving: node, .. }))) = (change, swap)
        else {
            return;
        };
        if node == out.me {
            out.removals.push((partition, members));
        } else {
            out.send(node, Message::Members { partition, members });
        }
    }

    fn send_raft(&self, message: eraftpb::Message, out: &mut ReplicaContext) {
        assert!(self.durable.covers(&message), "REPLICA-1: a promise leaves before it is durable");
        let to = NodeId(message.to);
        let bytes = bytes_of(&message.entries);
        let message = ReplicaMessage::Raft(RaftMessage::new(message));
        out.send_sized(to, Message::Replica(self.partition, message), bytes);
    }

    pub fn log_written(&mut self, out: &mut ReplicaContext) {
        while let Some(written) = self.unwritten.pop_front_if(|it| it.log_write <= out.log.durable)
        {
            self.raft.on_persist_ready(written.ready);
            self.durable = written.logged;
            for (incarnation, message) in written.messages {
                if incarnation == out.peers.incarnation(NodeId(message.to)) {
                    self.send_raft(message, out);
                }
            }
        }
        // A snapshot is digested before the log has it, and Raft must not hear of that until it has.
        let digested = self.raft.store().record.digested;
        if digested <= self.raft.raft.raft_log.persisted {
            self.raft.advance_apply_to(digested);
        }
        for vote in std::mem::take(&mut self.early_votes) {
            self.receive_raft(vote, out);
        }
    }

    fn start_jobs(&mut self, out: &mut ReplicaContext) {
        let mut view_wanted = false;
        for need in self.raft.mut_store().take_needs() {
            match need {
                Need::Entries(_) if self.reading_entries => {}
                Need::Entries(indexes) => {
                    self.reading_entries = true;
                    out.run(Work::ReadEntries(self.partition, indexes));
                }
                Need::Snapshot => view_wanted |= self.want_offer(),
            }
        }
        if self.is_leader() || !self.may_doze(out) {
            self.end_deferral();
        }
        let (applied, through) = (self.state.applied.index, self.last_to_apply(out));
        if !self.store_busy && !self.is_switching() && (applied < through || view_wanted) {
            let committed = self.raft.raft.raft_log.committed.max(applied);
            assert!(through <= committed, "REPLICA-2: an entry is applied before it is committed");
            self.store_busy = true;
            let entries = self.raft.store().cached(applied + 1..through + 1, READ_BYTES_MAX as u64);
            let (partition, state) = (self.partition, self.state.clone());
            out.applications.push(Application { partition, state, through, entries });
        }
    }

    /// REPLICA-2. Raft hands over only what is durable here, and a change of members must wait for that.
    fn last_to_apply(&self, out: &ReplicaContext) -> u64 {
        let (applied, digested) = (self.state.applied.index, self.record().digested);
        if self.lack.is_some() {
            return applied; // LOAD-3
        }
        if applied < digested || !self.is_serving() || out.log.is_backlogged() {
            return digested.min(self.backlog.due_through()).max(applied);
        }
        self.raft.store().last_plain(self.raft.raft.raft_log.committed).max(applied)
    }

    pub fn applied(&mut self, view: View, commands: usize, out: &mut ReplicaContext) {
        assert!(self.store_busy, "REPLICA-5: two jobs have written a replica's rows");
        self.store_busy = false;
        self.state = view.state.clone();
        let unneeded = self.followers().filter(|&(node, _)| out.is_alive(node));
        let unneeded = unneeded.map(|(_, it)| it.matched).fold(self.state.applied.index, u64::min);
        self.raft.mut_store().shed(unneeded);
        self.offer(&view, out);
        if self.is_serving() {
            out.effects.push(Effect::Applied { view, commands });
        }
    }

    /// Has Raft try again for the followers that were waiting for old entries.
    pub fn entries_read(&mut self, entries: Vec<Entry>) {
        self.reading_entries = false;
        if self.is_leader() && self.tombstone.is_none() {
            self.raft.mut_store().replace_fetched(entries);
            self.raft.raft.bcast_append();
            self.raft.mut_store().shed(0);
        }
    }

    /// How far each other member has come, if this replica leads.
    fn followers(&self) -> impl Iterator<Item = (NodeId, &raft::Progress)> {
        let raft = &self.raft.raft;
        let others = raft.prs().iter().filter(move |&(&id, _)| self.is_leader() && id != raft.id);
        others.map(|(&id, progress)| (NodeId(id), progress))
    }

    pub fn stored_bytes(&self) -> u64 {
        self.state.stored_bytes()
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_bytes
    }

    pub fn held_log(&self) -> Option<crate::HeldLog> {
        let (partition, start, state) =
            (self.partition, self.record().truncated, self.state.clone());
        let is_whole = self.tombstone.is_none() && !self.record().is_blank();
        is_whole.then(|| crate::HeldLog {
            partition,
            start,
            end: self.record().last_index,
            state,
            leads: self.is_serving(),
        })
    }

    pub fn flush_started(&mut self) {
        self.flushing = self.state.applied.index;
    }

    /// Truncates the log, and returns whether nothing is left to truncate.
    pub fn flush_finished(
        &mut self,
        spare_bytes: u64,
        held_bytes_max: u64,
        out: &mut ReplicaContext,
    ) -> bool {
        if self.tombstone.is_some() {
            return true;
        }
        if self.is_switching() {
            self.finish_switch();
            return false;
        }
        let (start, end) = (self.record().truncated.index, self.record().last_index);
        let needed = self.retained_from(spare_bytes, out).unwrap_or(u64::MAX);
        let is_held = self.log_bytes < held_bytes_max && !self.partition.is_directory();
        let needed = if is_held { needed.min(self.archived) } else { needed };
        let needed = self.needed_by_move(spare_bytes).map_or(needed, |it| it.min(needed));
        let index = needed.min(self.flushing).min(self.record().digested);
        if index > start {
            assert!(
                index <= self.state.applied.index,
                "REPLICA-3: the log is cut beyond the store"
            );
            tracing::debug!(partition = %self.partition, index, "the log is truncated");
            self.log_bytes -= self.log_bytes / (end - start) * (index - start);
            let tail = self.raft.mut_store();
            tail.record.truncate_through(index);
            tail.shed(index);
            let truncate =
                LogWrite::Truncate { group: GroupId(self.partition.0), index: index + 1 };
            out.log.push(self.partition, [tail.record.write(self.partition), truncate]);
        }
        self.record().truncated.index == self.state.applied.index
    }

    /// A move that finds its entries gone begins again.
    fn needed_by_move(&self, spare_bytes: u64) -> Option<u64> {
        let (held_for, after) = self.held_for_move?;
        let fits = self.log_bytes < spare_bytes / crate::host::SPARE_BYTES_PER_HELD_BYTE;
        (fits && self.state.shadowing?.is_same_move(held_for)).then_some(after)
    }

    /// The earliest index after which some follower needs the log, and is worth keeping it for.
    fn retained_from(&mut self, spare_bytes: u64, out: &ReplicaContext) -> Option<u64> {
        let mut filling = std::mem::take(&mut self.leadership.as_mut()?.offer.filling);
        let (start, end) = (self.record().truncated.index, self.record().last_index);
        let ((least, most), stored) = (RETAINED_BYTES.into_inner(), self.state.stored_bytes());
        let entry_bytes = (self.log_bytes / (end - start).max(1)).max(1);
        let usual_max = stored.clamp(least, most) / entry_bytes;
        let filling_max = spare_bytes.min(most + RETAINED_SNAPSHOTS_MAX * stored) / entry_bytes;
        let mut needs = Vec::new();
        for (node, progress) in self.followers().filter(|it| out.peers.is_remembered(it.0)) {
            let is_taking = progress.state == ProgressState::Snapshot;
            let index = if is_taking { progress.pending_snapshot } else { progress.matched };
            let lag = end - index.max(start);
            let is_filling = filling.contains(&node)
                && out.is_alive(node)
                && index >= start
                && (is_taking || lag > usual_max);
            if lag <= usual_max || is_filling && lag <= filling_max {
                needs.push((node, index.max(start), is_filling));
            }
        }
        filling.retain(|&node| needs.iter().any(|&(it, _, is_filling)| it == node && is_filling));
        self.leadership.as_mut()?.offer.filling = filling;
        needs.into_iter().map(|(_, index, _)| index).min()
    }

    /// Repeats what may have been lost, and returns whether there is any reason to tick again.
    pub fn tick(&mut self, out: &mut ReplicaContext) -> bool {
        if self.tombstone.is_some() {
            return false;
        }
        let busy = self.tick_election(out)
            | self.tick_leadership(out)
            | self.tick_transfer(out)
            | self.tick_lack(out);
        if !busy && !self.store_busy {
            let applied = self.state.applied.index;
            self.raft.mut_store().shed(applied);
            self.raft.mut_store().shrink();
            self.raft.raft.maybe_free_inflight_buffers();
            self.unwritten.shrink_to_fit();
        }
        busy || self.store_busy
    }

    /// Whether a tick would only tidy up after entries that are likely to be followed by more.
    pub fn may_doze(&self, out: &ReplicaContext) -> bool {
        out.now < self.dozes_until
            && self.incoming.is_none()
            && !self.lacks_rows()
            && self.raft.store().offer.is_none()
            && self.election.is_over(out.now)
            && self.is_leadership_steady(out)
    }

    fn has_jobs(&self) -> bool {
        self.store_busy || self.reading_entries || !self.unwritten.is_empty()
    }

    /// Whether its record says all that its log and its store hold.
    pub fn is_quiet(&self) -> bool {
        !self.has_jobs() && !self.is_switching()
    }

    pub fn is_idle(&self, now: Moment) -> bool {
        now - self.used_at >= IDLE_AFTER
    }

    pub fn is_evictable(&self) -> bool {
        !self.has_jobs() && !self.owes() && self.state.shadowing.is_none() && !self.lacks_rows()
    }

    /// Takes back all that this run has yet to say, since another may have said otherwise (RUN-3).
    pub fn renounce(&mut self, out: &mut ReplicaContext) {
        self.step_down(out);
        self.forget_campaign();
        self.bear_witness(None, out);
        self.raft.raft.msgs.clear();
        self.early_votes.clear();
        self.unwritten.iter_mut().for_each(|it| it.messages.clear());
        if self.raft.raft.vote == 0 {
            self.raft.raft.vote = out.me.0; // P3
        }
    }

    /// Ends the replica's work. The host erases it once it [`Replica::is_closed`].
    pub fn close(&mut self, mut tombstone: Record, out: &mut ReplicaContext) {
        self.end_leadership(out);
        self.bear_witness(None, out);
        (self.incoming, self.lack, self.doubted_load) = (None, None, None);
        tombstone.term = self.term();
        self.tombstone = Some(Box::new(tombstone));
    }

    /// What the model tells replicas apart by: all but timers and caches.
    #[cfg(test)]
    pub fn describe(&self, out: &ReplicaContext) -> String {
        let raft = &self.raft.raft;
        let role = (raft.state, raft.leader_id, self.is_serving(), raft.raft_log.committed);
        let progress =
            |(node, it): (_, &raft::Progress)| (node, it.matched, self.vouches_for(node, out));
        let followers = Vec::from_iter(self.followers().map(progress));
        let debt = self.owes().then(|| self.debt());
        format!("{:?}", (self.record(), role, followers, debt, self.incoming.is_some()))
    }

    pub fn is_closing(&self) -> bool {
        self.tombstone.is_some()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closing() && !self.has_jobs()
    }
}
