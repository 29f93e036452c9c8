//! Each tenant's latency, and how much of it is its node's doing. It is plain data, and is told the time.
//!
//! A leader times a transaction from its first statement to the end of its commit, so with the
//! client's round trips in between. It cannot see BEGIN, the first statement's way in or the last
//! answer's way out. Those are counted as two more round trips, as long as the node's peers find them.
//!
//! A tenant can be slow by itself: it may wait for its own locks, run reports, or think between
//! statements. So each node also has a *service time*, made of only what all its tenants wait for
//! alike. A tenant's latency is put down to its node only up to a multiple of that.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_packer::LIMIT_SECONDS;
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::Latencies;

const UNSEEN_ROUND_TRIPS: f32 = 2.0;
/// Those of the transaction that a service time is of: BEGIN, two statements and COMMIT.
const SERVICE_ROUND_TRIPS: f32 = 4.0;
const BLAME_PER_SERVICE_TIME: f32 = 2.0;
/// Fewer commits than this say nothing of a node.
const COMMITS_MIN: u64 = 10;
/// Two of these are kept: the present one and the last.
const PERIOD: Duration = Duration::from_secs(20);

/// What one node has served, in a round or in a period.
#[derive(Clone, Default)]
pub struct Served {
    pub commits: Latencies,
    pub partitions: BTreeMap<PartitionId, Latencies>,
}

/// Times are in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Summary {
    pub service_time: Option<f32>,
    pub active: usize,
    pub over_limit: usize,
    /// The highest p99 of a tenant, as far as the node is the cause.
    pub tail: f32,
}

#[derive(Default)]
pub struct RecentLatency {
    periods: [BTreeMap<NodeId, Served>; 2],
    turned_at: Moment,
}

impl Served {
    pub fn summary(&self, round_trip: f32) -> Summary {
        let p99 = |latencies: &Latencies| latencies.quantile(0.99).map(|it| it as f32);
        let commit = p99(&self.commits).filter(|_| self.commits.transactions() >= COMMITS_MIN);
        let service_time = commit.map(|it| it + SERVICE_ROUND_TRIPS * round_trip);
        let whole = self.partitions.values().filter_map(p99);
        let whole = Vec::from_iter(whole.map(|it| it + UNSEEN_ROUND_TRIPS * round_trip));
        let blame_max = service_time.unwrap_or(0.0) * BLAME_PER_SERVICE_TIME;
        Summary {
            service_time,
            active: whole.len(),
            over_limit: whole.iter().filter(|&&it| it > LIMIT_SECONDS).count(),
            tail: whole.into_iter().fold(0.0, f32::max).min(blame_max),
        }
    }

    pub fn add(&mut self, other: &Served) {
        self.commits += &other.commits;
        for (&partition, latencies) in &other.partitions {
            *self.partitions.entry(partition).or_default() += latencies;
        }
    }
}

impl RecentLatency {
    pub fn add(&mut self, now: Moment, node: NodeId, round: &Served) {
        if now - self.turned_at >= PERIOD {
            self.periods.swap(0, 1);
            (self.periods[0], self.turned_at) = (BTreeMap::new(), now);
        }
        self.periods[0].entry(node).or_default().add(round);
    }

    pub fn summary(&self, node: NodeId, round_trip: f32) -> Summary {
        let mut served = Served::default();
        self.periods.iter().flat_map(|it| it.get(&node)).for_each(|it| served.add(it));
        served.summary(round_trip)
    }

    pub fn is_over_limit(&self, node: NodeId, partition: PartitionId, round_trip: f32) -> bool {
        let each = self.periods.iter().flat_map(|it| it.get(&node)?.partitions.get(&partition));
        let p99 = each.filter_map(|latencies| latencies.quantile(0.99)).fold(0.0, f64::max);
        p99 as f32 + UNSEEN_ROUND_TRIPS * round_trip > LIMIT_SECONDS
    }
}

#[cfg(test)]
mod tests {
    use rookery_transaction::LatencyCounter;

    use super::*;

    fn all_take(millis: u64) -> Latencies {
        let counter = LatencyCounter::default();
        (0..100).for_each(|_| counter.count(Duration::from_millis(millis)));
        counter.take()
    }

    fn served(commit_millis: u64, tenants_millis: &[u64]) -> Served {
        let partitions = (0..).map(PartitionId).zip(tenants_millis.iter().map(|&it| all_take(it)));
        Served { commits: all_take(commit_millis), partitions: partitions.collect() }
    }

    #[test]
    fn a_tenant_that_is_slow_by_itself_is_over_the_limit_and_its_node_is_not_blamed() {
        let summary = served(4, &[8, 900]).summary(0.001);
        assert_eq!((summary.active, summary.over_limit), (2, 1));
        assert!(summary.tail < 0.02, "{summary:?}");
        assert!(served(30, &[8, 900]).summary(0.001).tail > LIMIT_SECONDS);
    }

    #[test]
    fn the_round_trips_that_a_leader_cannot_see_count_too() {
        let over_limit = |round_trip| served(4, &[36]).summary(round_trip).over_limit;
        assert_eq!([0.001, 0.008].map(over_limit), [0, 1]);
    }

    #[test]
    fn a_bad_time_is_forgotten_within_two_periods() {
        let (mut recent, node) = (RecentLatency::default(), NodeId(1));
        let mut over_limit_at = |second, millis| {
            recent.add(Moment(Duration::from_secs(second)), node, &served(4, &[millis]));
            recent.summary(node, 0.0).over_limit
        };
        assert_eq!([over_limit_at(0, 90), over_limit_at(21, 9), over_limit_at(42, 9)], [1, 1, 0]);
    }
}
