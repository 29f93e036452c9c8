//! Each node's tail latency as the limit is meant, over long enough to pack by. It is plain data, and is told the time.
//!
//! A tenant with few transactions has no p99 but its slowest, so those are judged as one pool. And one
//! stall spoils one period, so a node counts by the median of its last three.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rookery_packer::LIMIT_SECONDS;
use rookery_runtime::{Moment, NodeId};

use super::latency::Served;

const PERIOD: Duration = Duration::from_secs(10);
const PERIODS: usize = 3;
const JUDGED_ALONE_FROM: u64 = 200;

/// The latency of a node's tenants, as far as the node is the cause.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tail {
    /// The highest of any tenant.
    pub p99_seconds: f32,
    /// It is over the limit, and has been for longer than one stall would explain.
    pub stays_over_limit: bool,
}

#[derive(Default)]
pub struct Tails {
    nodes: BTreeMap<NodeId, History>,
}

struct History {
    began: Moment,
    present: Served,
    /// The latest last.
    past: VecDeque<Tail>,
}

impl Tails {
    pub fn add(&mut self, now: Moment, node: NodeId, round: &Served, round_trip: f32) {
        self.nodes.retain(|_, it| now - it.began < PERIOD * PERIODS as u32);
        let fresh = || History { began: now, present: Served::default(), past: VecDeque::new() };
        let History { began, present, past } = self.nodes.entry(node).or_insert_with(fresh);
        present.add(round);
        if now - *began >= PERIOD {
            past.push_back(judge(std::mem::take(present), round_trip));
            past.drain(..past.len().saturating_sub(PERIODS));
            *began = now;
        }
    }

    pub fn of(&self, node: NodeId) -> Tail {
        let mut past = Vec::from_iter(self.nodes.get(&node).into_iter().flat_map(|it| &it.past));
        past.sort_by(|one, other| one.p99_seconds.total_cmp(&other.p99_seconds));
        let Some(&&median) = past.get(past.len() / 2) else { return Tail::default() };
        Tail {
            stays_over_limit: past.len() == PERIODS && past[0].p99_seconds > LIMIT_SECONDS,
            ..median
        }
    }
}

pub fn judge(mut served: Served, round_trip: f32) -> Tail {
    let small = served.partitions.extract_if(.., |_, it| it.transactions() < JUDGED_ALONE_FROM);
    let pool = small.reduce(|(first, mut pool), (_, latencies)| {
        pool += &latencies;
        (first, pool)
    });
    served.partitions.extend(pool);
    Tail { p99_seconds: served.summary(round_trip).tail, stays_over_limit: false }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;
    use rookery_transaction::{Latencies, LatencyCounter};

    use super::*;

    fn latencies(timely: u32, late: u32) -> Latencies {
        let counter = LatencyCounter::default();
        (0..timely).for_each(|_| counter.count(Duration::from_millis(10)));
        (0..late).for_each(|_| counter.count(Duration::from_millis(90)));
        counter.take()
    }

    fn served(tenants: &[(u32, u32)]) -> Served {
        let each = tenants.iter().map(|&(timely, late)| latencies(timely, late));
        Served { commits: latencies(0, 50), partitions: (0..).map(PartitionId).zip(each).collect() }
    }

    #[test]
    fn small_tenants_are_judged_together_and_large_ones_alone() {
        let is_over = |tenants| judge(served(tenants), 0.0).p99_seconds > LIMIT_SECONDS;
        assert!(!is_over(&[(5, 1), (150, 0), (150, 0)]));
        assert!(is_over(&[(5, 1), (9000, 0)]));
        assert!(is_over(&[(200, 5), (9000, 0)]));
    }

    #[test]
    fn one_stall_counts_for_nothing_and_three_bad_periods_in_a_row_are_lasting() {
        let (mut tails, node, mut second) = (Tails::default(), NodeId(1), 0);
        let verdicts = [0, 0, 0, 9, 0, 0, 9, 9, 9, 0].map(|late| {
            second += 10;
            tails.add(Moment(Duration::from_secs(second)), node, &served(&[(300, late)]), 0.0);
            let tail = tails.of(node);
            u8::from(tail.p99_seconds > LIMIT_SECONDS) + u8::from(tail.stays_over_limit)
        });
        assert_eq!(verdicts, [0, 0, 0, 0, 0, 0, 0, 1, 2, 1]);
    }
}
