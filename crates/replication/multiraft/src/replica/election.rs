//! Elections on demand.
//!
//! No timer starts an election. A replica campaigns when somebody wants a leader and it knows of
//! none on a fit node. If it does know one it says so, and *doubts* it: the leader is asked to show
//! itself, and is forgotten if it does not. A replica with a leader that it has no reason to forget
//! ignores pre-votes, so one node with a bad link cannot unseat a good leader.

use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use rookery_runtime::{Moment, NodeId};

use super::Replica;
use crate::messaging::message::{Message, ReplicaMessage};
use crate::outside::ReplicaContext;
use crate::recovery::rejoin::{PeerReports, TERM_JUMP};
use crate::{Effect, Position};

/// How long one request for a leader keeps a replica trying.
const WANTED_FOR: Duration = Duration::from_secs(1);
const DOUBT_FOR: Duration = Duration::from_secs(1);
/// The pause between campaigns. It doubles with each term that yields no leader, for slow disks.
const BACKOFF_MIN: Duration = Duration::from_millis(100);
const BACKOFF_DOUBLINGS_MAX: u64 = 4;
const WAKE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Election {
    wanted_until: Moment,
    doubt_until: Option<Moment>,
    campaign_after: Moment,
    /// Its logs are those that this one must reach before the replica is itself again (P4).
    owed: PeerReports,
    wake_after: Moment,
}

impl Election {
    pub fn is_over(&self, now: Moment) -> bool {
        now >= self.wanted_until && self.doubt_until.is_none() && self.owed.logs.is_empty()
    }
}

impl Replica {
    fn leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raft.raft.leader_id)).filter(|leader| leader.0 != 0)
    }

    /// Another node that leads, as far as we know, and is fit to.
    pub(super) fn fit_leader(&self, out: &ReplicaContext) -> Option<NodeId> {
        self.leader().filter(|&leader| out.peers.is_fit(leader))
    }

    /// The same, if it has taken over from this replica.
    pub fn successor(&self, out: &ReplicaContext) -> Option<NodeId> {
        self.fit_leader(out).filter(|_| self.led_in > 0)
    }

    /// Only its leader asks a term to be confirmed. A replica that has been out of memory does not know which that is.
    pub(super) fn learn_of_leader(&mut self, leader: NodeId, term: u64) {
        if self.term() == term && self.raft.raft.state == raft::StateRole::Follower {
            self.raft.raft.leader_id = leader.0;
        }
    }

    pub(super) fn forget_leader(&mut self) {
        self.raft.raft.become_follower(self.term(), 0);
        self.election.doubt_until = None;
    }

    pub(super) fn forget_campaign(&mut self) {
        self.forget_leader();
        self.election.wanted_until = Moment::default();
    }

    pub fn want_leader(&mut self, out: &mut ReplicaContext) {
        self.election.wanted_until = out.now + WANTED_FOR;
        self.doubt_leader(out);
        self.defer_to_others(out);
        if !self.is_leader() && !self.may_lead(out) {
            out.effects.push(Effect::Elsewhere {
                partition: self.partition,
                leader: self.fit_leader(out),
            });
            self.election.wanted_until = out.now;
        }
    }

    fn doubt_leader(&mut self, out: &mut ReplicaContext) {
        if let (Some(leader), None) = (self.fit_leader(out), self.election.doubt_until) {
            self.election.doubt_until = Some(out.now + DOUBT_FOR);
            self.send(leader, ReplicaMessage::Wake, out);
        }
    }

    fn may_lead(&self, out: &ReplicaContext) -> bool {
        out.fit
            && self.raft.raft.promotable()
            && !self.owes()
            && !self.is_switching()
            && !self.holds_back(out)
    }

    /// Stands for election in a partition that has just been created, where nobody can object.
    pub fn campaign_unopposed(&mut self, out: &mut ReplicaContext) {
        self.raft.raft.campaign(raft::CAMPAIGN_ELECTION);
        self.back_off(out);
    }

    pub(super) fn advance_election(&mut self, out: &mut ReplicaContext) {
        let log = &self.raft.raft.raft_log;
        if !self.election.owed.logs.is_empty()
            && let Ok(term) = log.term(log.persisted)
        {
            let durable = Position { term, index: log.persisted };
            self.election.owed.logs.retain(|&(_, owed)| owed > durable);
        }
        if self.is_leader() || out.now >= self.election.wanted_until {
            return;
        }
        if let Some(leader) = self.fit_leader(out) {
            self.election.wanted_until = out.now;
            out.effects.push(Effect::Elsewhere { partition: self.partition, leader: Some(leader) });
        } else if out.now >= self.election.campaign_after
            && self.may_lead(out)
            && self.unwritten.is_empty()
            && !self.raft.has_ready()
            && self.members().majority(|voter| out.is_alive(voter))
        {
            self.raft.campaign().expect("a campaign cannot be refused");
            self.back_off(out);
        }
    }

    fn back_off(&mut self, out: &mut ReplicaContext) {
        // Nobody has campaigned in the terms that were leapt over.
        let barren_terms =
            (self.term().saturating_sub(self.last().term) % TERM_JUMP).min(BACKOFF_DOUBLINGS_MAX);
        self.election.campaign_after = out.now + out.jitter(BACKOFF_MIN * (1 << barren_terms));
    }

    /// Whether Raft may see a message.
    pub(super) fn admits(&mut self, message: &eraftpb::Message, out: &mut ReplicaContext) -> bool {
        let from = NodeId(message.from);
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat if message.term >= self.term() => {
                self.election.doubt_until = None;
                self.election.campaign_after = out.now;
                self.yielding = Default::default();
                true
            }
            // The transferee's answer can overtake its request for a vote, and must not set off a rival campaign.
            MessageType::MsgAppendResponse if message.term > self.term() => {
                if self.raft.raft.lead_transferee.is_some() {
                    self.back_off(out);
                }
                true
            }
            MessageType::MsgTimeoutNow => self.may_lead(out),
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.tell_if_removed(from, out);
                self.admits_candidate(message, out)
            }
            _ => true,
        }
    }

    fn admits_candidate(&mut self, request: &eraftpb::Message, out: &mut ReplicaContext) -> bool {
        let (candidate, log) =
            (NodeId(request.from), Position { term: request.log_term, index: request.index });
        if let Some(&(holder, _)) = self.election.owed.logs.iter().find(|&&(_, owed)| owed > log) {
            self.send(holder, ReplicaMessage::Wake, out);
            return false;
        }
        // A blank replica votes too, since a majority may need it. Its debt stands in for its log.
        // An entry of a later term proves our leader replaced, and the candidate may be no member
        // that such a leader would speak to.
        if request.msg_type == MessageType::MsgRequestPreVote && log.term <= self.term() {
            if self.is_leader() {
                // Either the candidate learns that we lead, or its reply shows that we do not.
                self.raft.ping();
                return false;
            }
            if self.leader() == Some(candidate) {
                self.forget_leader();
            } else if self.fit_leader(out).is_some() {
                self.doubt_leader(out);
                return false;
            }
        }
        if log < self.last() {
            // It cannot win, and whoever wanted it to still needs a leader.
            self.election.wanted_until = out.now + WANTED_FOR;
            self.stop_holding_back(out);
        } else if request.term > self.term() {
            // Not for a repeated request, or two candidates could hold each other back for ever.
            self.back_off(out);
        }
        true
    }

    pub(super) fn tick_election(&mut self, out: &mut ReplicaContext) -> bool {
        if self.election.doubt_until.is_some_and(|until| out.now >= until) {
            self.election.doubt_until = None;
            if !self.is_leader() {
                self.forget_leader();
            }
        }
        if self.owes() && out.now >= self.election.wake_after {
            self.election.wake_after = out.now + WAKE_INTERVAL;
            let holders = self.election.owed.logs.iter().filter(|(node, _)| out.is_alive(*node));
            if let Some(&(holder, _)) = holders.max_by_key(|(_, log)| log) {
                let woken = self.fit_leader(out).unwrap_or(holder);
                // It may not know that the entry which made it a voter is committed, and would not lead.
                let members = self.election.owed.members.clone();
                out.send(woken, Message::Members { partition: self.partition, members });
                self.send(woken, ReplicaMessage::Wake, out);
            }
        }
        let wanted = !self.is_leader() && out.now < self.election.wanted_until;
        if wanted {
            self.canvass_again(out);
        }
        wanted || self.owes() || self.election.doubt_until.is_some()
    }

    /// Repeats a campaign's requests. A new campaign would cost a term, and a longer pause after it.
    fn canvass_again(&self, out: &mut ReplicaContext) {
        // Its own vote must be durable first (REPLICA-1).
        let durable = self.unwritten.is_empty() && !self.raft.has_ready();
        if self.raft.raft.state != raft::StateRole::Candidate || !durable {
            return;
        }
        let (msg_type, term) = (MessageType::MsgRequestVote, self.term());
        let Position { term: log_term, index } = self.last();
        for &NodeId(to) in &self.members().voters {
            if to != out.me.0 {
                self.send_raft(
                    eraftpb::Message { msg_type, to, term, log_term, index, ..Default::default() },
                    out,
                );
            }
        }
    }

    /// Takes on what the other replicas remember (P3, P4).
    pub fn recalled(&mut self, peer_reports: PeerReports, out: &mut ReplicaContext) {
        if peer_reports.term > self.term() {
            self.raft.raft.become_follower(peer_reports.term, 0);
            self.raft.raft.vote = out.me.0;
        }
        self.election.owed = peer_reports;
        self.advance_election(out);
        self.tick_election(out);
    }

    /// Takes a node's word that an entry is committed. One that removed a voter cannot wait for a
    /// leader to say so: the voter has left, and may be needed for a majority of the old members.
    pub fn learn_of_commit(&mut self, entry: Position) {
        if !self.is_switching() && !self.is_leader() {
            self.raft.raft.raft_log.maybe_commit(entry.index, entry.term);
        }
    }

    pub fn debt(&self) -> &PeerReports {
        &self.election.owed
    }

    pub fn owes(&self) -> bool {
        !self.election.owed.logs.is_empty()
    }

    /// Unlearns what we knew of a node, since it may have come back with an older disk.
    pub fn peer_restarted(&mut self, node: NodeId) {
        self.raft.raft.msgs.retain(|message| message.to != node.0);
        if self.leader() == Some(node) {
            self.forget_leader();
        } else {
            self.reset_progress(node);
        }
    }

    /// Has Raft find out afresh how much of the log a follower holds.
    pub(super) fn reset_progress(&mut self, node: NodeId) {
        let next_index = self.last().index + 1;
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(node.0) {
            *progress = raft::Progress::new(next_index, super::APPENDS_IN_FLIGHT_MAX);
        }
    }
}
