//! A node that has restarted catches up by degrees, and is spared other work until it has.
//!
//! Loading and filling all its replicas at once would keep it from answering anything for a second or more.
//! Only a replica whose partition serves without it waits for its turn.

use std::time::Duration;

use rookery_runtime::Moment;

use crate::Position;
use crate::outside::ReplicaContext;
use crate::recovery::rejoin::PeerReports;

/// So many replicas begin to catch up at each tick, and one more for so many that wait.
const TURNS_MIN: usize = 16;
const WAITING_PER_TURN: usize = 64;
/// One replica may wait for a person, or take a large snapshot.
const COLD_MAX: Duration = Duration::from_secs(30);

pub(super) struct Warmup {
    cold_until: Option<Moment>,
    turns: usize,
}

impl Warmup {
    pub fn new(has_replicas: bool, now: Moment) -> Warmup {
        Warmup { cold_until: has_replicas.then_some(now + COLD_MAX), turns: TURNS_MIN }
    }

    pub fn is_cold(&self) -> bool {
        self.cold_until.is_some()
    }

    /// Returns whether a replica may be waiting for its turn.
    pub fn tick(&mut self, now: Moment, has_caught_up: bool, recalling: usize) -> bool {
        self.cold_until.take_if(|until| has_caught_up || now >= *until);
        std::mem::replace(&mut self.turns, TURNS_MIN + recalling / WAITING_PER_TURN) == 0
    }

    /// Whether a replica whose log ends at `last` may act on what it has recalled.
    pub fn admits(&mut self, last: Position, reports: &PeerReports, out: &ReplicaContext) -> bool {
        let is_behind = reports.logs.iter().any(|&(_, log)| log > last);
        let serves = |voter| reports.is_current(voter) && out.peers.is_fit(voter);
        if !is_behind || !reports.members.majority(serves) {
            return true;
        }
        self.turns.checked_sub(1).map(|left| self.turns = left).is_some()
    }
}
