//! How a leader confirms that it still leads (R1).
//!
//! A round is numbered before it is sent, so a majority that answers it had seen no later term at
//! some moment after the reader arrived. It answers for all who asked before it left.
//!
//! One round at a time is seen through to its end. Those who ask meanwhile would wait for that and then for
//! their own, so *early* rounds follow it to the same followers. Nothing repeats those: when the round before
//! them is confirmed, the last of them takes its place.
//!
//! A round goes to as few followers as make a majority: the quickest, or one that is nearly as quick
//! and is being written to anyway. The others are asked only if an answer is late. Who is asked
//! decides how soon a round is confirmed, and never whether it may be.

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};

use super::Replica;
use crate::Effect;
use crate::messaging::message::ReplicaMessage;
use crate::outside::ReplicaContext;

/// Every voter is asked this often, so that each stays in memory and can be a witness.
const ASK_ALL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Rounds {
    pub wanted: u64,
    pub sent: u64,
    /// That one, or the last early one.
    latest: u64,
    pub confirmed: u64,
    answers: Vec<(NodeId, u64)>,
    /// Who has been sent the round in flight, when, and when the others will be.
    asked: Vec<NodeId>,
    sent_at: Moment,
    late_at: Moment,
    /// These were late and have not answered since. They are still asked, but not counted on.
    late: Vec<NodeId>,
    ask_all_at: Moment,
}

impl Rounds {
    pub fn is_in_flight(&self) -> bool {
        self.sent > self.confirmed
    }

    fn await_answers(&mut self, partition: PartitionId, out: &mut ReplicaContext) {
        let counted_on = self.asked.iter().filter(|it| !self.late.contains(it));
        let patience = counted_on.map(|&node| out.peers.patience(node)).max();
        (self.sent_at, self.late_at) = (out.now, out.now + patience.unwrap_or_default());
        out.rounds_late_at.insert((self.late_at, partition));
    }

    fn has_answered(&self, node: NodeId, round: u64) -> bool {
        self.answers.iter().any(|&(from, answered)| from == node && answered >= round)
    }
}

impl Replica {
    fn rounds(&mut self, term: u64) -> Option<&mut Rounds> {
        Some(&mut self.serving(term)?.rounds)
    }

    pub fn confirm(&mut self, term: u64, round: u64) {
        if let Some(rounds) = self.rounds(term) {
            rounds.wanted = rounds.wanted.max(round);
        }
    }

    pub(super) fn confirmed(&mut self, from: NodeId, term: u64, round: u64) {
        let Some(rounds) = self.rounds(term).filter(|it| round <= it.latest) else { return };
        rounds.late.retain(|&node| node != from);
        match rounds.answers.iter_mut().find(|(node, _)| *node == from) {
            Some((_, answered)) => *answered = round.max(*answered),
            None => rounds.answers.push((from, round)),
        }
    }

    pub fn advance_rounds(&mut self, out: &mut ReplicaContext) {
        let members = &self.raft.store().record.members;
        let Some(leadership) = self.leadership.as_deref_mut() else { return };
        let (rounds, partition) = (&mut leadership.rounds, self.partition);
        if rounds.confirmed == rounds.wanted {
            return;
        }
        let is_confirmed = |&round: &u64| {
            round > rounds.confirmed
                && members.majority(|voter| voter == out.me || rounds.has_answered(voter, round))
        };
        // A leader that is a majority by itself has no answers.
        let candidates = rounds.answers.iter().map(|it| it.1).chain([rounds.wanted]);
        if let Some(round) = candidates.filter(is_confirmed).max() {
            rounds.confirmed = round;
            out.effects.push(Effect::Confirmed { partition, round });
            if round >= rounds.sent {
                rounds.sent = round;
                out.rounds_late_at.remove(&(rounds.late_at, partition));
            }
        }
        let is_on_time = out.now < rounds.late_at;
        if rounds.is_in_flight() {
            if is_on_time && rounds.latest < rounds.wanted {
                rounds.latest = rounds.wanted;
                self.ask(|rounds, voter| rounds.asked.contains(&voter), out);
            }
        } else if rounds.confirmed < rounds.wanted {
            let has_left = is_on_time && rounds.latest == rounds.wanted;
            (rounds.sent, rounds.latest) = (rounds.wanted, rounds.wanted);
            if has_left {
                rounds.await_answers(partition, out);
            } else {
                self.ask_the_quickest(out);
            }
        }
    }

    /// Whether a round is in flight for which no deadline is left to wake the replica.
    pub fn repeats_round_by_ticks(&self, out: &ReplicaContext) -> bool {
        let rounds = self.leadership.as_deref().map(|it| &it.rounds);
        rounds.is_some_and(|it| it.is_in_flight() && it.late_at <= out.now)
    }

    fn ask_the_quickest(&mut self, out: &mut ReplicaContext) {
        let (members, me, now) = (&self.raft.store().record.members, out.me, out.now);
        let Some(leadership) = self.leadership.as_deref_mut() else { return };
        let rounds = &mut leadership.rounds;
        let others = || members.voters.iter().copied().filter(|&voter| voter != me);
        let cost = |&node: &NodeId| {
            let round_trip = out.peers.round_trip(node);
            let time = if out.outbox.has_envelope_for(node) { round_trip / 2 } else { round_trip };
            (!out.peers.is_quick(node), time)
        };
        rounds.asked.clear();
        let mut suffices = now < rounds.ask_all_at;
        while suffices && !members.majority(|voter| voter == me || rounds.asked.contains(&voter)) {
            let unasked = others().filter(|it| !rounds.asked.contains(it));
            match unasked
                .filter(|it| out.is_alive(*it) && !rounds.late.contains(it))
                .min_by_key(cost)
            {
                Some(quickest) => rounds.asked.push(quickest),
                None => suffices = false,
            }
        }
        if !suffices {
            (rounds.ask_all_at, rounds.late_at) = (now + ASK_ALL_INTERVAL, now);
            self.ask_all(out);
            return;
        }
        rounds.await_answers(self.partition, out);
        rounds.asked.extend(others().filter(|it| out.is_alive(*it) && rounds.late.contains(it)));
        self.ask(|rounds, voter| rounds.asked.contains(&voter), out);
    }

    /// The round in flight has not been answered in time.
    pub fn ask_the_rest(&mut self, out: &mut ReplicaContext) {
        let Some(rounds) = self.rounds(self.term()).filter(|it| it.is_in_flight()) else { return };
        for &node in &rounds.asked {
            if !rounds.has_answered(node, rounds.sent) && !rounds.late.contains(&node) {
                rounds.late.push(node);
                out.peers.note_unanswered(node, out.now - rounds.sent_at);
            }
        }
        self.ask(|rounds, voter| !rounds.asked.contains(&voter), out);
    }

    /// Sends the round in flight to every voter, and returns whether there is one.
    pub(super) fn ask_all(&self, out: &mut ReplicaContext) -> bool {
        self.ask(|_, _| true, out)
    }

    fn ask(&self, whom: impl Fn(&Rounds, NodeId) -> bool, out: &mut ReplicaContext) -> bool {
        let Some(leadership) = self.leadership.as_deref().filter(|it| it.rounds.is_in_flight())
        else {
            return false;
        };
        let (term, rounds, me) = (leadership.term, &leadership.rounds, out.me);
        for &voter in self.members().voters.iter().filter(|&&it| it != me && whom(rounds, it)) {
            self.send(voter, ReplicaMessage::Confirm { term, round: rounds.latest }, out);
        }
        true
    }
}
