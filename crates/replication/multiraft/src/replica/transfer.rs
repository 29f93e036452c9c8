//! Snapshots, for a follower that is behind the log.
//!
//! The leader offers a view of its store. The follower pulls it a chunk at a time, asking for the
//! next only when it has written the last, so memory is bounded and a slow disk sets the pace. The
//! chunks go to the generation not in use, and until the last one the follower is what it was.
//! From then until the store has flushed, it is *switching*, and deaf to Raft.
//! A follower that has no room for both generations gives up the old one, and begins again as a new replica.
//! All but the start of a large snapshot is written to sorted files, which the store ingests.
//! But a replica that has files of its own is copied as those, and not in chunks (`files.rs`).
//!
//! A node's snapshots take turns, so a follower may wait long between chunks. It says so meanwhile, and
//! the leader keeps its offer, and the log that follows it.

pub(super) mod files;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, SnapshotStatus};
use rookery_kv::KeyRange;
use rookery_runtime::{Moment, NodeId};
use rookery_storage::Room;
use serde_bytes::ByteBuf;

use super::Replica;
use crate::job::{Installation, Intake, Purpose, Work};
use crate::messaging::message::{Chunk, ReplicaMessage};
use crate::outside::ReplicaContext;
use crate::{Effect, Position, State, View};

const FETCH_RETRY: Duration = Duration::from_secs(1);
/// Either side gives a transfer up after this long without progress, and it starts again.
const STALL_MAX: Duration = Duration::from_secs(5);
/// Erasing a smaller replica would make no room to speak of.
const IN_THE_WAY_BYTES_MIN: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Offer {
    wanted: bool,
    used_at: Moment,
    /// Whether anybody has fetched a chunk of it.
    is_taken: bool,
    /// The followers that have taken up an offer, and have yet to catch up with the log after it.
    pub filling: BTreeSet<NodeId>,
}

pub(super) struct Incoming {
    /// Raft's description of the snapshot, which Raft sees only once the rows are durable.
    offer: eraftpb::Message,
    /// As the leader knows it. Files may be of a later entry.
    offered_index: u64,
    start: ByteBuf,
    step: Step,
    intake: Intake,
    progressed_at: Moment,
    /// When the leader was last told that the snapshot is being taken.
    told_at: Moment,
}

enum Step {
    Queued,
    Fetching {
        since: Moment,
    },
    Received(Box<Chunk>),
    Writing,
    /// The shell is at work on files.
    Copying,
    Copied(Box<files::CopiedFiles>),
    Switching,
}

impl Incoming {
    fn index(&self) -> u64 {
        self.offer.get_snapshot().get_metadata().index
    }
}

/// Why `taker` needs a snapshot of a partition with these voters.
fn purpose(
    taker: NodeId,
    mut voters: impl Iterator<Item = NodeId>,
    out: &ReplicaContext,
) -> Purpose {
    let is_short = voters.any(|voter| voter == taker || !out.is_alive(voter));
    if is_short { Purpose::Repair } else { Purpose::Move }
}

impl Replica {
    /// Whether a follower is fetching a snapshot, which another leader would have it begin again.
    pub fn is_sending_snapshot(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.offer.is_taken)
            && self.followers().any(|(_, it)| it.state == ProgressState::Snapshot)
    }

    /// Notes that Raft lacks a snapshot to offer, and returns whether a view should be taken for it.
    /// A leader that does not serve yet offers one too: it may have no majority without its taker.
    pub(super) fn want_offer(&mut self) -> bool {
        self.leadership.iter_mut().for_each(|leadership| leadership.offer.wanted = true);
        self.leadership.is_some()
    }

    pub(super) fn offer(&mut self, view: &View, out: &ReplicaContext) {
        // FILES-1. Files of a store that has gone on to a later entry of an earlier term would never meet it.
        let Position { term, index } = view.state.applied;
        let is_replaying =
            term < self.term() && index < self.raft.raft.raft_log.committed && self.lack.is_none();
        if let Some(leadership) =
            self.leadership.as_mut().filter(|it| it.offer.wanted && !is_replaying)
        {
            let offer = &mut leadership.offer;
            (offer.wanted, offer.used_at, offer.is_taken) = (false, out.now, false);
            self.raft.mut_store().offer = Some(view.clone());
            self.raft.ping();
        }
    }

    pub(super) fn serve_chunk(
        &mut self,
        to: NodeId,
        index: u64,
        start: ByteBuf,
        out: &mut ReplicaContext,
    ) {
        let purpose = purpose(to, self.members().voters.iter().copied(), out);
        if let Some(view) = self.renew_offer(to, index, out) {
            self.leadership.iter_mut().for_each(|leadership| leadership.offer.is_taken = true);
            out.run(Work::ReadChunk { view, start, to, purpose });
        }
    }

    /// Keeps the snapshot at `index` on offer for `taker`, or tells it that it is too late.
    pub(super) fn renew_offer(
        &mut self,
        taker: NodeId,
        index: u64,
        out: &mut ReplicaContext,
    ) -> Option<View> {
        // Without the log after it, it is of no use, and would only keep deleted rows on the disk.
        let is_useful = index >= self.record().truncated.index;
        let offer = self.raft.store().offer.clone();
        let offer = offer.filter(|it| is_useful && it.state.applied.index == index);
        let (Some(view), Some(leadership)) = (offer, &mut self.leadership) else {
            self.send(taker, ReplicaMessage::Withdrawn { index }, out);
            return None;
        };
        leadership.offer.used_at = out.now;
        leadership.offer.filling.insert(taker);
        Some(view)
    }

    /// Whether Raft would replace its log with the snapshot that `offer` describes.
    fn needs(&self, offer: &eraftpb::Message) -> bool {
        let (snapshot, raft) = (offer.get_snapshot().get_metadata(), &self.raft.raft);
        let members = snapshot.get_conf_state();
        (offer.term, offer.from) == (raft.term, raft.leader_id)
            && [&members.voters, &members.voters_outgoing, &members.learners]
                .iter()
                .any(|it| it.contains(&raft.id))
            && snapshot.index > raft.raft_log.committed
            && !raft.raft_log.match_term(snapshot.index, snapshot.term)
    }

    pub(super) fn receive_offer(&mut self, offer: eraftpb::Message, out: &mut ReplicaContext) {
        let snapshot = offer.get_snapshot().get_metadata();
        let log = &self.raft.raft.raft_log;
        if snapshot.index < log.committed || log.match_term(snapshot.index, snapshot.term) {
            // Raft answers with how far the log already reaches.
            drop(self.raft.step(offer));
        } else if self.needs(&offer) {
            match self.incoming.as_deref() {
                None => out.fetch_queue.push_back(self.partition),
                Some(former) if former.index() >= snapshot.index => return,
                // The later offer has taken its place at the leader, and takes its turn here.
                Some(Incoming { step: Step::Queued, .. }) => {}
                Some(Incoming { step: Step::Fetching { .. } | Step::Copying, .. }) => {
                    out.fetch_queue.push_back(self.partition)
                }
                Some(_) => return,
            }
            let (start, step, progressed_at, told_at) =
                (ByteBuf::new(), Step::Queued, out.now, out.now);
            self.incoming = Some(Box::new(Incoming {
                offered_index: snapshot.index,
                offer,
                start,
                step,
                progressed_at,
                told_at,
                intake: Intake::default(),
            }));
        }
    }

    /// Whether it is large enough to be what fills the disk.
    pub fn is_large_for(&self, room: Room) -> bool {
        let taken_bytes = self.incoming.as_ref().map_or(0, |it| it.intake.bytes as u64);
        self.stored_bytes() + taken_bytes >= room.reserve_bytes / 2
    }

    /// Whether it takes a snapshot that may go on. With no old rows to erase, holding that up would only make it start over.
    pub fn can_be_rebuilt_in(&self, room: Room) -> bool {
        self.incoming.is_some()
            && self.stored_bytes() < IN_THE_WAY_BYTES_MIN
            && room.suffices_for_sorted_files()
    }

    /// Whether its rows may go before the snapshot that it takes is whole. A majority has committed that
    /// without this replica, and so has every commit that this one has. All the others must be there too.
    pub fn is_in_the_way(&self, out: &ReplicaContext) -> bool {
        let Some(incoming) = &self.incoming else { return false };
        let listed = incoming.offer.get_snapshot().get_metadata().get_conf_state();
        let lists = [&listed.voters, &listed.voters_outgoing, &listed.learners];
        let mut others = lists.into_iter().flatten().filter(|&&it| it != out.me.0);
        matches!(incoming.step, Step::Fetching { .. } | Step::Copying)
            && self.needs(&incoming.offer)
            && (self.stored_bytes() >= IN_THE_WAY_BYTES_MIN || self.state.is_staging())
            && others.all(|&it| out.is_alive(NodeId(it)))
    }

    /// Asks for the next chunk, now that it is this replica's turn.
    pub fn fetch(&mut self, out: &mut ReplicaContext) {
        let Some(incoming) = self.incoming.as_deref_mut() else { return };
        match incoming.step {
            Step::Queued => incoming.progressed_at = out.now,
            Step::Fetching { .. } => {}
            _ => return,
        }
        (incoming.step, incoming.told_at) = (Step::Fetching { since: out.now }, out.now);
        let (leader, index, start) =
            (NodeId(incoming.offer.from), incoming.index(), incoming.start.clone());
        self.send(leader, ReplicaMessage::Fetch { index, start }, out);
    }

    /// Whether a chunk for this replica is on the network or in memory.
    pub fn holds_chunk(&self) -> bool {
        let step = self.incoming.as_ref().map(|it| &it.step);
        matches!(step, Some(Step::Fetching { .. } | Step::Received(_) | Step::Writing))
    }

    pub(super) fn receive_chunk(&mut self, from: NodeId, chunk: Box<Chunk>) {
        if let Some(incoming) = self.incoming.as_deref_mut()
            && matches!(incoming.step, Step::Fetching { .. })
            && (from.0, chunk.index, &chunk.start)
                == (incoming.offer.from, incoming.index(), &incoming.start)
        {
            incoming.step = Step::Received(chunk);
        }
    }

    /// Gives up its place at once. A chunk that has come is written first, and the next is then refused too.
    pub(super) fn offer_withdrawn(&mut self, from: NodeId, index: u64) {
        self.incoming.take_if(|it| {
            matches!(it.step, Step::Queued | Step::Fetching { .. } | Step::Copying)
                && (from.0, index) == (it.offer.from, it.index())
        });
    }

    pub(super) fn advance_transfer(&mut self, out: &mut ReplicaContext) {
        if self.store_busy || self.is_switching() {
            return;
        }
        let Some(mut incoming) = self.incoming.take().filter(|it| self.needs(&it.offer)) else {
            return;
        };
        incoming.step = match incoming.step {
            Step::Received(chunk) => {
                if let Some((last, _)) = chunk.rows.last() {
                    incoming.start = KeyRange::successor(last).into();
                }
                let step = if chunk.state.is_some() { Step::Switching } else { Step::Writing };
                let voters = &incoming.offer.get_snapshot().get_metadata().get_conf_state().voters;
                let purpose = purpose(out.me, voters.iter().copied().map(NodeId), out);
                self.store_busy = true;
                out.run(Work::Install(Box::new(Installation {
                    partition: self.partition,
                    generation: self.state.generation.other(),
                    blank: self.record().is_blank(),
                    chunk: *chunk,
                    purpose,
                    intake: std::mem::take(&mut incoming.intake),
                })));
                step
            }
            Step::Copied(files) => self.adopt_files(&mut incoming.offer, files, out),
            step => step,
        };
        self.incoming = Some(incoming);
    }

    pub fn installed(
        &mut self,
        state: Option<Box<State>>,
        intake: Intake,
        out: &mut ReplicaContext,
    ) {
        assert!(self.store_busy, "REPLICA-5: two jobs have written a replica's rows");
        self.store_busy = false;
        if let Some(state) = state {
            self.state = Arc::from(state);
            out.flush_wanted = true;
        } else if let Some(incoming) = self.incoming.as_deref_mut() {
            (incoming.step, incoming.intake) = (Step::Queued, intake);
            out.fetch_queue.push_back(self.partition);
        }
    }

    pub(super) fn is_switching(&self) -> bool {
        self.incoming.as_ref().is_some_and(|incoming| matches!(incoming.step, Step::Switching))
    }

    /// Lets Raft see the snapshot, if the flush that has just finished covered it (REPLICA-4).
    pub(super) fn finish_switch(&mut self) {
        if let Some(incoming) = self.incoming.take_if(|it| it.index() == self.flushing) {
            tracing::debug!(partition = %self.partition, index = self.flushing, "a snapshot is installed");
            // A recall may have raised the term meanwhile. What is committed holds in any term.
            let mut offer = incoming.offer;
            let is_outdated = offer.term < self.term();
            offer.term = offer.term.max(self.term());
            self.raft.step(offer).expect("the offer is from a leader");
            assert!(self.raft.snap().is_some(), "REPLICA-4: a replica changed while switching");
            if is_outdated {
                self.forget_leader();
            }
        }
    }

    pub(super) fn tick_transfer(&mut self, out: &mut ReplicaContext) -> bool {
        if let Some(incoming) = &self.incoming
            && let Step::Fetching { since } = incoming.step
        {
            if out.now - incoming.progressed_at >= STALL_MAX {
                self.incoming = None;
            } else if out.now - since >= FETCH_RETRY {
                self.fetch(out);
            }
        } else if let Some(incoming) = self.incoming.as_deref_mut()
            && out.now - incoming.told_at >= FETCH_RETRY
        {
            incoming.told_at = out.now;
            if let Step::Copying = incoming.step {
                out.effects.push(Effect::CopyFiles { partition: self.partition });
            }
            let (leader, index) = (NodeId(incoming.offer.from), incoming.offered_index);
            self.send(leader, ReplicaMessage::Taking { index }, out);
        }
        self.tick_offer(out);
        self.incoming.is_some() || self.raft.store().offer.is_some()
    }

    fn tick_offer(&mut self, out: &mut ReplicaContext) {
        let Some(leadership) = &self.leadership else { return };
        let idle = out.now - leadership.offer.used_at;
        let takers = self.followers().filter(|(_, it)| it.state == ProgressState::Snapshot);
        let takers: Vec<NodeId> = takers.map(|(node, _)| node).collect();
        if idle >= STALL_MAX || (takers.is_empty() && idle >= FETCH_RETRY) {
            self.raft.mut_store().offer = None;
            for taker in takers {
                self.raft.report_snapshot(taker.0, SnapshotStatus::Failure);
                self.leadership.iter_mut().for_each(|it| _ = it.offer.filling.remove(&taker));
            }
        } else if idle >= FETCH_RETRY {
            takers.into_iter().for_each(|taker| self.ask_if_installed(taker, out));
        }
    }

    /// A follower says only once that it has installed a snapshot, and that may be lost. An empty
    /// append at the snapshot's end has it say so again.
    fn ask_if_installed(&self, NodeId(to): NodeId, out: &mut ReplicaContext) {
        let Some(offer) = &self.raft.store().offer else { return };
        let Position { term: log_term, index } = offer.state.applied;
        let (msg_type, term) = (MessageType::MsgAppend, self.term());
        let append = eraftpb::Message { msg_type, to, term, log_term, index, ..Default::default() };
        self.send_raft(append, out);
    }
}
