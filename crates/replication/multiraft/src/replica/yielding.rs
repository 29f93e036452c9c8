//! A replica is the *last resort* as a leader if it lacks its rows (LOAD-3), or a comparison has *accused* them.
//!
//! It cannot be barred from leading, since it may have the only log that can win an election.
//!
//! YIELD-1. It wakes the others, and stands only once they have failed to produce a leader, or it has turned one down.
//! YIELD-2. If it leads, it hands over as soon as another has its log. None hands over to an accused one by choice.

use std::time::Duration;

use rookery_runtime::{Moment, NodeId};

use super::Replica;
use crate::messaging::message::ReplicaMessage;
use crate::outside::ReplicaContext;

/// For the others to elect one of themselves.
const PATIENCE: Duration = Duration::from_secs(2);
const WAKE_INTERVAL: Duration = Duration::from_millis(500);
/// An accused leader whose heir has not taken over serves for so long before it tries again.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(10);

/// It starts afresh whenever another leader is heard.
#[derive(Default)]
pub(super) struct Yielding {
    stands_from: Option<Moment>,
    wakes_from: Moment,
    hands_over_from: Moment,
}

impl Replica {
    /// Where all are, none is.
    pub fn is_accused(&self, node: NodeId, out: &ReplicaContext) -> bool {
        out.accused.get(&self.partition).is_some_and(|accused| {
            accused.contains(&node) && !self.members().voters.iter().all(|it| accused.contains(it))
        })
    }

    /// YIELD-1.
    pub(super) fn holds_back(&self, out: &ReplicaContext) -> bool {
        (self.lacks_rows() || self.is_accused(out.me, out))
            && self.yielding.stands_from.is_none_or(|it| out.now < it)
    }

    /// For when a leader is wanted.
    pub(super) fn defer_to_others(&mut self, out: &mut ReplicaContext) {
        if self.holds_back(out) && self.fit_leader(out).is_none() {
            self.yielding.stands_from.get_or_insert(out.now + PATIENCE);
            self.wake_others(out);
        }
    }

    pub(super) fn stop_holding_back(&mut self, out: &ReplicaContext) {
        self.yielding.stands_from =
            self.holds_back(out).then_some(out.now).or(self.yielding.stands_from);
    }

    /// Its leader, if it has one.
    pub(super) fn wake_others(&mut self, out: &mut ReplicaContext) {
        if self.is_leader() || out.now < self.yielding.wakes_from {
            return;
        }
        self.yielding.wakes_from = out.now + WAKE_INTERVAL;
        let leader = self.fit_leader(out);
        for &voter in &self.members().voters {
            if voter != out.me && out.is_alive(voter) && leader.is_none_or(|it| it == voter) {
                self.send(voter, ReplicaMessage::Wake, out);
            }
        }
    }

    /// YIELD-2.
    pub(super) fn advance_yielding(&mut self, out: &mut ReplicaContext) {
        let is_due = || self.is_accused(out.me, out) && out.now >= self.yielding.hands_over_from;
        if !self.could_hand_over() || self.lack.is_none() && !is_due() {
            return;
        }
        let is_heir = |&it: &NodeId| {
            it != out.me
                && out.peers.is_fit(it)
                && self.keeps_up(it, out)
                && !self.is_accused(it, out)
        };
        let heirs = Vec::from_iter(self.members().voters.iter().copied().filter(is_heir));
        if !heirs.is_empty() {
            self.yielding =
                Yielding { hands_over_from: out.now + HANDOVER_INTERVAL, ..Yielding::default() };
            self.hand_over(&heirs, out);
        }
    }
}
