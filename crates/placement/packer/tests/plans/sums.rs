//! Fleets on which the fewest nodes by plain sums break the limit, and the packer's keep it.
//!
//! Latency is that of a model which shares no arithmetic with the packer: a queue at each node's
//! disk, simulated request by request. The packer is told only what a node would measure of it.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{Capacity, DiskModel, LIMIT_SECONDS, Load};
use rookery_runtime::NodeId;

use crate::stage::{GB, Stage};

const NODES: u64 = 30;
const TENANTS: u64 = 120;
const TPS_EACH: f64 = 100.0;
const FLUSH_SECONDS: f64 = 0.002;
const BYTES_PER_SECOND: f64 = 100e6;
/// Each byte of the log is written again by the store, and twice more by its compactions.
const AMPLIFICATION: f64 = 4.0;
const READ_SECONDS: f64 = 0.002;
/// A block of the cache holds rows that nobody wants, too.
const CACHED_BYTES_PER_BYTE: f64 = 1.5;
/// What a transaction takes besides its wait for the disk.
const TRIPS_SECONDS: f64 = 0.008;

#[derive(Clone, Copy)]
struct Tenant {
    entry_bytes: f64,
    working_set_bytes: u64,
}

fn shape() -> Capacity {
    let floor_seconds = commit_wait(100.0, 1000.0);
    let disk = DiskModel {
        bytes_per_second: BYTES_PER_SECOND,
        amplification: AMPLIFICATION,
        floor_seconds,
        limit_seconds: 0.033,
    };
    Capacity { cores: 8.0, cache_bytes: 4 * GB, free_bytes: 1000 * GB, disk }
}

/// Ten seconds of a Poisson process.
fn arrivals(per_second: f64) -> impl Iterator<Item = f64> {
    let (mut dice, mut now) = (SmallRng::seed_from_u64(1), 0.0);
    std::iter::from_fn(move || {
        now -= (1.0 - dice.random::<f64>()).ln() / per_second;
        (now < 10.0).then_some(now)
    })
}

/// Of `count` transactions, of which those that are not listed did not wait.
fn p99(mut waits: Vec<f64>, count: usize) -> f64 {
    waits.sort_by(|one, other| other.total_cmp(one));
    waits.get(count / 100).copied().unwrap_or(0.0)
}

/// With group commit: each flush takes all that arrived during the last.
fn commit_wait(per_second: f64, entry_bytes: f64) -> f64 {
    let (mut arrivals, mut free_at, mut waits) = (arrivals(per_second).peekable(), 0.0, Vec::new());
    while let Some(start) = arrivals.peek().map(|first| first.max(free_at)) {
        let batch = Vec::from_iter(std::iter::from_fn(|| arrivals.next_if(|&it| it <= start)));
        let bytes = batch.len() as f64 * entry_bytes * AMPLIFICATION;
        free_at = start + FLUSH_SECONDS + bytes / BYTES_PER_SECOND;
        waits.extend(batch.iter().map(|arrival| free_at - arrival));
    }
    p99(waits, (10.0 * per_second) as usize)
}

fn read_wait(per_second: f64, working_set_bytes: f64, cache_bytes: f64) -> f64 {
    let missing = (1.0 - cache_bytes / (working_set_bytes * CACHED_BYTES_PER_BYTE)).max(0.0);
    let mut free_at = 0.0;
    let waits = arrivals(per_second * missing).map(|arrival| {
        free_at = arrival.max(free_at) + READ_SECONDS;
        free_at - arrival
    });
    p99(waits.collect(), (10.0 * per_second) as usize)
}

impl Tenant {
    /// Dealt evenly over so many nodes.
    fn fleet(self, nodes: u64) -> Stage {
        let (mut stage, commits) = (Stage::new(NODES, 0, shape()), TPS_EACH as f32);
        let log_bytes = commits * self.entry_bytes as f32;
        let load = Load { leader_cores: 0.02, commits, log_bytes, ..Load::default() };
        for tenant in 0..TENANTS {
            let voters = [0, 1, 2].map(|seat| (tenant + seat) % nodes);
            stage.add_sized(voters, GB, self.working_set_bytes, |_| load);
        }
        stage
    }

    /// The p99 at the worst node, if `failed` is down.
    fn worst_seconds(self, stage: &Stage, failed: Option<u64>) -> f32 {
        let at = |node: u64| {
            let seats = stage.fleet.partitions.iter().filter_map(|partition| {
                let mut alive = partition.voters.iter().filter(|it| Some(it.0) != failed);
                alive.position(|&it| it == NodeId(node))
            });
            let (held, led) =
                (seats.clone().count() as f64, seats.filter(|&it| it == 0).count() as f64);
            let working_set_bytes = led * self.working_set_bytes as f64;
            TRIPS_SECONDS
                + commit_wait(held * TPS_EACH, self.entry_bytes)
                + read_wait(led * TPS_EACH, working_set_bytes, (4 * GB) as f64)
        };
        stage.in_use().into_iter().map(at).fold(0.0, f64::max) as f32
    }

    /// Returns the nodes by plain sums, the fewest that keep the limit while none fails, and the packer's.
    fn compare(self) -> [usize; 3] {
        let mut stage = self.fleet(NODES);
        let by_sums = stage.bounds().by_plain_sums;
        assert!(self.worst_seconds(&self.fleet(by_sums as u64), None) > LIMIT_SECONDS);
        stage.settle();
        for failed in stage.in_use().into_iter().map(Some).chain([None]) {
            assert!(self.worst_seconds(&stage, failed) <= LIMIT_SECONDS, "without {failed:?}");
        }
        let keeps = |&nodes: &u64| self.worst_seconds(&self.fleet(nodes), None) <= LIMIT_SECONDS;
        [by_sums, (3..NODES).find(keeps).unwrap() as usize, stage.in_use().len()]
    }
}

#[test]
fn on_a_fleet_that_is_bound_by_log_writes() {
    let nodes = Tenant { entry_bytes: 8e3, working_set_bytes: 0 }.compare();
    assert!(matches!(nodes, [3, 14, ..=22]), "{nodes:?}");
}

#[test]
fn on_a_fleet_that_is_bound_by_working_sets() {
    let nodes = Tenant { entry_bytes: 200.0, working_set_bytes: GB / 5 }.compare();
    assert!(matches!(nodes, [6, 8, ..=15]), "{nodes:?}");
}
