//! Turning each round's readings into what the packer judges nodes by, and showing that to operators.

use std::collections::{BTreeMap, BTreeSet};

use rookery_packer::{
    self as packer, Condition, CpuUse, Experience, Health, LIMIT_SECONDS, Vitals, processor_knee,
};
use rookery_runtime::NodeId;

use super::latency::{RecentLatency, Served};
use super::tails::Tails;
use crate::Result;
use crate::api::NodeLoad;
use crate::directory::roles::Autopilot;
use crate::node::machine::Readings;

/// Fewer writes of the log than this say nothing of a disk.
const LOG_WRITES_MIN: u64 = 5;
/// What each round keeps of a node's usual round trip.
const ROUND_TRIP_MEMORY: f32 = 0.7;
/// A node is tense while a tenant is nearer to the limit than this.
const QUICK_SECONDS: f32 = 0.8 * LIMIT_SECONDS;
/// A descent ends near the knee, so below this a node is pressed only if its tenants feel it.
const PRESSED_SHARE: f32 = 0.85;

/// What the autopilot knows of how its nodes serve, in the present term.
#[derive(Default)]
pub struct Monitor {
    pub(super) health: Health,
    pub(super) latency: RecentLatency,
    pub(super) tails: Tails,
    /// The nodes that have been announced as slow.
    announced: BTreeSet<NodeId>,
    nodes: BTreeMap<NodeId, Latest>,
}

#[derive(Clone, Copy, Default)]
struct Latest {
    vitals: Vitals,
    cpu: CpuUse,
    usual_round_trip: f32,
}

impl Monitor {
    /// Whether any node kept a tenant over the limit in the last round, or had little time left for copies.
    pub(super) fn is_any_node_pressed(&self) -> bool {
        self.nodes.values().any(|Latest { vitals, cpu, .. }| {
            let is_busy = cpu.own_cores > processor_knee(cpu.cores) * cpu.cores;
            vitals.is_to_blame() && (vitals.over_limit > 0.0 || is_busy)
                || cpu.own_cores > PRESSED_SHARE * cpu.cores
        })
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.health.slowness(node).is_some()
    }

    pub(super) fn condition(&self, node: NodeId) -> Condition {
        match () {
            () if self.health.slowness(node).is_some() => Condition::Slow,
            () if self.health.is_suspect(node) => Condition::Suspect,
            () if self.nodes.get(&node).is_some_and(Latest::is_full) => Condition::Full,
            () if self.health.is_strained(node)
                || self.tails.of(node).p99_seconds > QUICK_SECONDS =>
            {
                Condition::Tense
            }
            () => Condition::Sound,
        }
    }

    fn experience(
        &self,
        node: NodeId,
        Latest { vitals, .. }: &Latest,
        late_share: f32,
    ) -> Experience {
        let has_lasted =
            self.health.has_long_been_strained(node) || self.tails.of(node).stays_over_limit;
        Experience {
            utilization: vitals.utilization,
            stolen: vitals.stolen,
            is_late: late_share.min(vitals.over_limit) > 0.0,
            is_strained: has_lasted && vitals.over_limit > 0.0 && vitals.is_to_blame(),
            is_quick: self.condition(node) == Condition::Sound,
            ..Experience::default()
        }
    }

    pub(super) fn usual_round_trip(&self, node: NodeId) -> f32 {
        self.nodes.get(&node).map_or(0.0, |it| it.usual_round_trip)
    }
}

impl Autopilot {
    pub(in crate::directory) fn monitor(&self) -> parking_lot::MutexGuard<'_, Monitor> {
        self.directory.monitor.lock()
    }

    /// `asked` has the cores that each node's replicas asked of it. A node that was too slow to answer
    /// is still judged, by its peers' probes.
    pub(super) fn take_vitals(
        &self,
        answers: &[(NodeId, Readings)],
        asked: &BTreeMap<NodeId, f32>,
    ) {
        let probes = answers.iter().flat_map(|(_, it)| it.round_trips.iter().copied());
        let (round_trips, now) = (packer::round_trips(probes), self.cluster().env().now());
        let (mates, census) = (self.agent().mates(), &mut *self.directory.census.lock());
        let monitor = &mut *self.monitor();
        let mut nodes = BTreeMap::new();
        for node in mates.into_iter().map(|node| node.id) {
            let (round_trip, usual) =
                (round_trips.get(&node).copied(), monitor.usual_round_trip(node));
            let usual_round_trip =
                round_trip.map_or(usual, |new| new + (usual - new) * ROUND_TRIP_MEMORY);
            let is_copying = census.is_disturbed(node);
            let vitals = Vitals { round_trip, is_copying, ..Vitals::default() };
            let mut latest = Latest { vitals, usual_round_trip, ..Latest::default() };
            if let Some((_, readings)) = answers.iter().find(|it| it.0 == node) {
                let served = served(readings);
                latest.complete(readings, &served, asked.get(&node).copied().unwrap_or_default());
                monitor.latency.add(now, node, &served);
                monitor.tails.add(now, node, &served, usual_round_trip);
            }
            tracing::debug!(%node, vitals = ?latest.vitals, cpu = ?latest.cpu);
            nodes.insert(node, latest);
        }
        monitor.health.observe(now, &nodes.iter().map(|(&node, it)| (node, it.vitals)).collect());
        for (&node, latest) in &nodes {
            let earlier = monitor.nodes.get(&node).map_or(0.0, |it| it.vitals.over_limit);
            let is_strained = latest.vitals.is_strained();
            census.note_experience(
                now,
                node,
                monitor.experience(node, latest, earlier),
                is_strained,
            );
        }
        monitor.nodes = nodes;
    }

    pub(super) async fn announce_slow_nodes(&self) -> Result<()> {
        let slow = BTreeMap::from_iter(self.monitor().health.slow());
        let nodes = slow.keys().copied().collect();
        let announced = std::mem::replace(&mut self.monitor().announced, nodes);
        for (&node, slowness) in slow.iter().filter(|(node, _)| !announced.contains(node)) {
            let action = format!("keep leaders off node {}", self.agent().name_of(node));
            self.log_decision(action, slowness.to_string()).await?;
        }
        for &node in announced.iter().filter(|node| !slow.contains_key(node)) {
            let action = format!("let node {} lead again", self.agent().name_of(node));
            self.log_decision(action, "it is no longer found slow".into()).await?;
        }
        Ok(())
    }

    pub(in crate::directory) fn loads(&self) -> BTreeMap<NodeId, NodeLoad> {
        let nodes = self.monitor().nodes.clone().into_iter();
        let load = |(node, Latest { vitals, cpu, usual_round_trip })| {
            let Monitor { health, latency, .. } = &*self.monitor();
            let (recent, millis) = (latency.summary(node, usual_round_trip), |it: f32| it * 1e3);
            let load = NodeLoad {
                leads_directory: node == self.cluster().network().me(),
                slow: health.slowness(node).map(|slowness| slowness.to_string()),
                strained: health.is_strained(node),
                utilization: vitals.utilization,
                own_cores: cpu.own_cores,
                stolen_share: cpu.stolen_share,
                waiting_threads: cpu.waiting_threads,
                demand: vitals.demand,
                slope: 1.0,
                round_trip_ms: vitals.round_trip.map(millis),
                flush_ms: vitals.flush.map(millis),
                service_p99_ms: vitals.service_time.map(millis),
                tenants_active: recent.active,
                tenants_over_limit: recent.over_limit,
            };
            (node, load)
        };
        nodes.map(load).collect()
    }
}

impl Latest {
    fn is_full(&self) -> bool {
        self.vitals.own_use > processor_knee(self.cpu.cores) && self.vitals.is_to_blame()
    }

    fn complete(&mut self, readings: &Readings, served: &Served, asked_cores: f32) {
        let (vitals, writes) = (&mut self.vitals, &readings.log_writes);
        let round = served.summary(vitals.round_trip.unwrap_or(self.usual_round_trip));
        let flush = writes.quantile(0.5).filter(|_| writes.transactions() >= LOG_WRITES_MIN);
        (vitals.flush, vitals.service_time) = (flush.map(|it| it as f32), round.service_time);
        vitals.over_limit = round.over_limit as f32 / round.active.max(1) as f32;
        if let Some(cpu) = readings.cpu_use {
            vitals.note_processors(&cpu);
            (vitals.demand, self.cpu) = (asked_cores / cpu.cores, cpu);
        }
    }
}

fn served(readings: &Readings) -> Served {
    let active = readings.partitions.iter().filter(|it| it.latencies.transactions() > 0);
    let partitions = active.map(|it| (it.partition, it.latencies.clone())).collect();
    Served { commits: readings.commits.clone(), partitions }
}
