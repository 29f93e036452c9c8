//! How a leader confirms that it still leads (R1).
//!
//! A round is numbered before it is sent, so a majority that answers it had seen no later term at
//! some moment after the reader arrived. It answers for all who asked before it left.
//!
//! One round at a time is seen through to its end. Those who ask meanwhile would wait for that and then for
//! their own. So once they are many, an *early* round follows it to the same followers. Nothing repeats that one:
//! if it is lost, the next ordinary round answers for it. A node that is short of processor time sends none.
//!
//! A round goes to as few followers as make a majority: the quickest, or one that is nearly as quick
//! and is being written to anyway. The others are asked only if an answer is late. Who is asked
//! decides how soon a round is confirmed, and never whether it may be.

use std::time::Duration;

use rookery_runtime::{Moment, NodeId};

use super::Replica;
use crate::Effect;
use crate::message::{Message, ReplicaMessage};
use crate::outside::ReplicaContext;

/// Every voter is asked this often, so that each stays in memory and can be a witness.
const ASK_ALL_INTERVAL: Duration = Duration::from_secs(10);
/// Four lone reads, each of which takes a number for its id and one for its round.
const EARLY_ROUND_STEP_MIN: u64 = 8;
const EARLY_ROUND_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct Rounds {
    pub wanted: u64,
    pub sent: u64,
    pub confirmed: u64,
    answers: Vec<(NodeId, u64)>,
    /// Who has been sent the round in flight, when, and when the others will be.
    asked: Vec<NodeId>,
    sent_at: Moment,
    late_at: Moment,
    /// These were late and have not answered since. They are still asked, but not counted on.
    late: Vec<NodeId>,
    ask_all_at: Moment,
    /// The last round to have left, early or not, and when it did.
    latest: (u64, Moment),
}

impl Rounds {
    pub fn is_in_flight(&self) -> bool {
        self.sent > self.confirmed
    }

    fn has_answered(&self, node: NodeId, round: u64) -> bool {
        self.answers.iter().any(|&(from, answered)| from == node && answered >= round)
    }

    fn is_early_round_due(&self, now: Moment) -> bool {
        let (round, sent_at) = self.latest;
        self.is_in_flight()
            && self.wanted >= round + EARLY_ROUND_STEP_MIN
            && (sent_at + EARLY_ROUND_INTERVAL..self.late_at).contains(&now)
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
        let Some(rounds) = self.rounds(term) else { return };
        rounds.late.retain(|&node| node != from);
        match rounds.answers.iter_mut().find(|(node, _)| *node == from) {
            Some((_, answered)) => *answered = round.max(*answered),
            None => rounds.answers.push((from, round)),
        }
    }

    pub fn advance_rounds(&mut self, out: &mut ReplicaContext) {
        let members = &self.raft.store().record.members;
        let Some(leadership) = self.leadership.as_deref_mut() else { return };
        let (rounds, mut unsent) = (&mut leadership.rounds, false);
        while rounds.confirmed < rounds.wanted {
            if !rounds.is_in_flight() {
                (rounds.sent, unsent) = (rounds.wanted, true);
            }
            let is_confirmed = |&round: &u64| {
                round > rounds.confirmed
                    && members
                        .majority(|voter| voter == out.me || rounds.has_answered(voter, round))
            };
            let candidates = rounds.answers.iter().map(|&(_, round)| round).chain([rounds.sent]);
            let Some(round) = candidates.filter(is_confirmed).max() else { break };
            rounds.confirmed = round;
            if !rounds.is_in_flight() {
                out.rounds_late_at.remove(&(rounds.late_at, self.partition));
            }
            out.effects.push(Effect::Confirmed { partition: self.partition, round });
        }
        if unsent && rounds.is_in_flight() {
            rounds.latest = (rounds.sent, out.now);
            self.ask_the_quickest(out);
        } else if rounds.is_early_round_due(out.now) && out.outbox.batching_percent == 0 {
            let (term, round) = (leadership.term, rounds.wanted);
            rounds.latest = (round, out.now);
            for &voter in &rounds.asked {
                out.send(
                    voter,
                    Message::Replica(self.partition, ReplicaMessage::Confirm { term, round }),
                );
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
        let patience = rounds.asked.iter().map(|&node| out.peers.patience(node)).max();
        (rounds.sent_at, rounds.late_at) = (now, now + patience.unwrap_or_default());
        out.rounds_late_at.insert((rounds.late_at, self.partition));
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
            self.send(voter, ReplicaMessage::Confirm { term, round: rounds.sent }, out);
        }
        true
    }
}
