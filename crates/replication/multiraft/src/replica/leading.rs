//! What a leader does: take proposals, hand over, and change the members.
//!
//! A leader *serves* once it has applied the empty entry that opens its term, and with it every
//! commit of earlier terms. It serves at most once per term. So the layer above can keep locks and
//! counters in memory, and know that the commands applied while it serves are its own, in order.

use std::time::Duration;

use bytes::Bytes;

use raft::ProgressState;
use raft::eraftpb::{self, MessageType};
use rookery_runtime::{Moment, NodeId};
use rookery_storage::Entry;

use super::Replica;
use super::confirming::Rounds;
use crate::messaging::peers::Incarnation;
use crate::outside::ReplicaContext;
use crate::{Effect, Goal, MemberChange, Progress};

/// A learner this close to the end of the log can be promoted without stalling commits.
const PROMOTION_LAG_ENTRIES_MAX: u64 = 1024;
const HANDOVER_MAX: Duration = Duration::from_secs(1);
/// A follower's node may be alive while its replica takes no part (P1). A leader that has had no
/// majority's answer for this long steps down, so that its requests fail instead of waiting for ever.
const UNANSWERED_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Leadership {
    pub term: u64,
    phase: Phase,
    proposals: Vec<Entry>,
    pub rounds: Rounds,
    goal: Option<Box<Goal>>,
    /// The learner that this leader added, and which run of it.
    invited: Option<(NodeId, Incarnation)>,
    /// Since when it has waited for a majority, and the commit and the round that it has had since.
    unanswered: Option<(Moment, [u64; 2])>,
    pub offer: super::transfer::Offer,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Opening,
    Serving,
    HandingOver {
        until: Moment,
    },
}

impl Replica {
    pub fn is_serving(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.phase == Phase::Serving)
    }

    /// Whether it leads, and has not begun to.
    pub(super) fn could_hand_over(&self) -> bool {
        let is_staying = |it: &Leadership| !matches!(it.phase, Phase::HandingOver { .. });
        self.is_leader() && self.leadership.as_deref().is_some_and(is_staying)
    }

    pub(super) fn serving(&mut self, term: u64) -> Option<&mut Leadership> {
        self.leadership.as_deref_mut().filter(|it| it.term == term && it.phase == Phase::Serving)
    }

    /// A proposal for a term that has ended is dropped, and its sender has been told of the end.
    pub fn propose(&mut self, term: u64, command: Bytes) {
        if let Some(leadership) = self.serving(term) {
            leadership.proposals.push(Entry { data: command, ..Entry::default() });
        }
    }

    /// A request that comes from a follower's own node can carry that follower's confirmation.
    pub fn bear_witness(&mut self, term: Option<u64>, out: &mut ReplicaContext) {
        if std::mem::replace(&mut self.witness, term) != term {
            let word = term.map(|term| out.incarnation.witness(term));
            out.effects.push(Effect::Witness { partition: self.partition, word });
        }
    }

    pub fn name_partners(&self, out: &mut ReplicaContext) {
        if self.is_serving() {
            let (members, me) = (self.members(), out.me);
            let suffices = |&node: &NodeId| members.majority(|voter| voter == me || voter == node);
            let word = |node| (node, out.peers.incarnation(node).witness(self.term()));
            let nodes = members.voters.iter().copied().filter(suffices).map(word).collect();
            out.effects.push(Effect::Partners { partition: self.partition, nodes });
        }
    }

    pub fn reshape(&mut self, term: u64, goal: Box<Goal>) {
        if let Some(leadership) = self.serving(term) {
            leadership.goal = Some(goal);
        }
    }

    /// Stops serving, and passes the lead to the best of `transferees`, or of all voters if none fits.
    pub fn hand_over(&mut self, transferees: &[NodeId], out: &mut ReplicaContext) {
        let voters = self
            .followers()
            .filter(|&(node, _)| self.members().voters.contains(&node) && out.peers.is_fit(node));
        let transferee = voters.max_by_key(|&(node, it)| {
            let is_sound = !self.is_accused(node, out); // YIELD-2
            (is_sound, self.keeps_up(node, out), transferees.contains(&node), it.matched, node)
        });
        let transferee = transferee.map(|(node, _)| node);
        self.advance_leadership(out);
        let Some(leadership) = self.leadership.as_deref_mut() else { return };
        let until = out.now + if transferee.is_some() { HANDOVER_MAX } else { Duration::ZERO };
        if std::mem::replace(&mut leadership.phase, Phase::HandingOver { until }) == Phase::Serving
        {
            out.effects.push(Effect::Deposed { partition: self.partition });
        }
        tracing::debug!(partition = %self.partition, ?transferee, "a leader hands over");
        transferee.inspect(|transferee| self.raft.transfer_leader(transferee.0));
    }

    /// The voters that would serve at once, and better than a leader whose log crawls. If their
    /// disks are no quicker, as under a bulk load, a change would only cost the running transactions.
    pub fn quicker_heirs(&self, out: &ReplicaContext) -> Vec<NodeId> {
        let voters = self.members().voters.iter().copied().filter(|_| self.is_serving());
        let voters = voters.filter(|&node| !self.is_accused(node, out));
        voters.filter(|&node| out.peers.is_quick(node) && self.keeps_up(node, out)).collect()
    }

    pub fn end_leadership(&mut self, out: &mut ReplicaContext) {
        if self.is_serving() {
            out.effects.push(Effect::Deposed { partition: self.partition });
        }
        self.leadership = None;
        self.raft.mut_store().offer = None;
    }

    /// Whether this replica leads though it could not commit.
    pub fn is_stranded(&self, out: &ReplicaContext) -> bool {
        self.is_leader() && !self.members().majority(|voter| out.is_alive(voter))
    }

    pub fn step_down(&mut self, out: &mut ReplicaContext) {
        if self.is_leader() {
            tracing::debug!(partition = %self.partition, "a leader steps down");
            self.forget_leader();
            self.end_leadership(out);
        }
    }

    pub(super) fn advance_leadership(&mut self, out: &mut ReplicaContext) {
        let term = self.term();
        if !self.raft.raft.promotable() {
            self.step_down(out);
        }
        if self.leadership.as_ref().is_some_and(|it| it.term != term || !self.is_leader()) {
            self.end_leadership(out);
        }
        if !self.is_leader() {
            return;
        }
        self.led_in = term;
        let leadership = self
            .leadership
            .get_or_insert_with(|| Box::new(Leadership { term, ..Leadership::default() }));
        if leadership.phase == Phase::Opening && self.state.applied.term == term {
            leadership.phase = Phase::Serving;
            let (partition, state) = (self.partition, self.state.clone());
            tracing::debug!(%partition, term, "a leader serves");
            out.effects.push(Effect::Leading { partition, term, state });
            self.name_partners(out);
        }
        let Some(leadership) = self.serving(term) else { return };
        if !leadership.proposals.is_empty() {
            let entries = std::mem::take(&mut leadership.proposals).into();
            let (msg_type, from) = (MessageType::MsgPropose, out.me.0);
            let proposal = eraftpb::Message { msg_type, from, entries, ..Default::default() };
            self.raft.step(proposal).expect("a serving leader takes every proposal");
        }
        self.advance_rounds(out);
        self.advance_goal(out);
    }

    pub(super) fn vouches_for(&self, node: NodeId, out: &ReplicaContext) -> bool {
        let invited = self.leadership.as_ref().and_then(|leadership| leadership.invited);
        invited == Some((node, out.peers.incarnation(node)))
            && self.members().learners.contains(&node)
    }

    fn advance_goal(&mut self, out: &mut ReplicaContext) {
        let Some(goal) = self.leadership.as_ref().and_then(|it| it.goal.as_deref()) else { return };
        if self.raft.raft.has_pending_conf() {
            return;
        }
        let next = goal.next_change(self.members(), &self.progress(goal, out));
        if next.is_err() || goal.is_reached_by(self.members()) {
            // Whoever set a goal learns of its refusal by `Goal::check`.
            self.leadership.iter_mut().for_each(|leadership| leadership.goal = None);
        }
        let Ok(Some(change)) = next else { return };
        if let (MemberChange::Invite(node), Some(leadership)) = (change, &mut self.leadership) {
            leadership.invited = Some((node, out.peers.incarnation(node)));
        }
        let proposed = self.raft.propose_conf_change(Vec::new(), change.to_raft());
        proposed.expect("no other change is pending");
    }

    /// Whether a member could vote, or lead, without anyone's having to wait for it.
    pub fn keeps_up(&self, node: NodeId, out: &ReplicaContext) -> bool {
        node == out.me
            || out.is_alive(node)
                && self.followers().any(|(follower, progress)| {
                    follower == node
                        && progress.state != ProgressState::Snapshot
                        && progress.matched >= self.members().since
                        && self.last().index - progress.matched <= PROMOTION_LAG_ENTRIES_MAX
                })
    }

    /// An index that no committed change of members is after, if this replica leads.
    pub fn members_changed_by(&self) -> u64 {
        self.raft.raft.pending_conf_index.min(self.raft.raft.raft_log.committed)
    }

    pub fn is_on_every_follower(&self, index: u64) -> bool {
        self.is_leader() && self.followers().all(|(_, progress)| progress.matched >= index)
    }

    fn progress(&self, goal: &Goal, out: &ReplicaContext) -> Progress {
        // A disk that has just been replaced may still pass for alive, and a late order may name it.
        let wanted = goal.voters.iter().copied().filter(|&it| out.quarantines.on(it).is_none());
        let members = self.members();
        Progress {
            leader: out.me,
            alive: members.all().chain(wanted).filter(|&node| out.is_alive(node)).collect(),
            caught_up: members.all().filter(|&node| self.keeps_up(node, out)).collect(),
            vouched_for: members.learners.iter().copied().find(|&it| self.vouches_for(it, out)),
        }
    }

    fn is_unanswered(&mut self, now: Moment) -> bool {
        let (last, committed) = (self.last().index, self.raft.raft.raft_log.committed);
        let Some(Leadership { rounds, unanswered, .. }) = self.serving(self.term()) else {
            return false;
        };
        let reached = [committed, rounds.confirmed];
        let since = unanswered.filter(|it| it.1 == reached).map_or(now, |it| it.0);
        *unanswered = (reached != [last, rounds.sent]).then_some((since, reached));
        now - since >= UNANSWERED_MAX
    }

    /// Whether nothing is left to do but to tell the followers of an ordinary commit.
    pub(super) fn is_leadership_steady(&self, out: &ReplicaContext) -> bool {
        let Some(leadership) = &self.leadership else { return true };
        let (log, members) = (&self.raft.raft.raft_log, self.members());
        let has_all = |(node, it): (NodeId, &raft::Progress)| {
            it.matched == log.last_index() && it.committed_index >= members.since
                || !out.is_alive(node)
        };
        leadership.phase == Phase::Serving
            && !leadership.rounds.is_in_flight()
            && log.committed == log.last_index()
            && members.swap.is_none()
            && self.followers().all(has_all)
    }

    pub(super) fn tick_leadership(&mut self, out: &mut ReplicaContext) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let phase = leadership.phase;
        // A round that was asked for in this batch of events has yet to be sent, and may be lost.
        let is_round_due = leadership.rounds.wanted > leadership.rounds.sent;
        if self.is_stranded(out)
            || self.is_unanswered(out.now)
            || matches!(phase, Phase::HandingOver { until } if out.now >= until)
        {
            self.step_down(out);
            return false;
        }
        let (last, committed) = (self.last().index, self.raft.raft.raft_log.committed);
        let lagging = self.followers().any(|(node, progress)| {
            out.is_alive(node) && (progress.matched < last || progress.committed_index < committed)
        });
        // A heartbeat finds what was lost, and tells a leader that has been replaced.
        let unfinished = self.ask_all(out) || lagging || committed < last;
        if unfinished {
            self.raft.ping();
        }
        unfinished || is_round_due || phase != Phase::Serving
    }
}
