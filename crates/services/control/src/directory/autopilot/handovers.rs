//! Putting the partitions that are in use before the packer's `leaders`, and ordering what it chooses.
//!
//! Partitions that have long been idle are left alone: to move them would wake them (R8), and a slow node
//! hands over those that it has in memory by itself. So is the directory, which no commit waits for (R12).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_packer::{
    self as packer, Condition, Handover, Host, Led, Mobility, Motive, PRESSED_UTILIZATION, Phase,
};
use rookery_runtime::{Moment, NodeId};

use super::Census;
use super::packing::{CROSSING_MIN, seats};
use crate::Result;
use crate::directory::roles::Autopilot;
use crate::record::{PartitionRecord, TenantRecord};

/// Between one balancing and the next, so that connections have followed and that has been measured.
const BALANCING_PAUSE: Duration = Duration::from_secs(15);
/// A node that is swamped does less than it is asked to, and so may need more relief than was planned.
const URGENT_PAUSE: Duration = Duration::from_secs(7);
const RETURN_PAUSE: Duration = Duration::from_secs(8);
/// After a handover, until the census has surely seen the new leader.
const SETTLING: Duration = Duration::from_secs(5);
/// A partition is not moved again so soon, unless its node is slow or pressed.
const REST: Duration = Duration::from_secs(60);
const DISPLACEMENT_MEMORY: Duration = Duration::from_secs(3600);
/// A node takes only this part of its free space in one round. The packer sees to the rest.
const FREE_BYTES_DIVISOR: u64 = 8;
/// In one round, and the busiest first.
const HANDOVERS_MAX: usize = 256;
/// All at once, they would hold up the tenants of the nodes that take them.
const HANDOVER_INTERVAL: Duration = Duration::from_millis(7);

/// What has been ordered lately.
#[derive(Default)]
pub struct Handovers {
    partitions: BTreeMap<PartitionId, Handed>,
    balance_at: Moment,
    /// The nodes that have been announced as slow.
    announced: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
struct Handed {
    at: Moment,
    displaced_from: Option<NodeId>,
}

type Owner = (Arc<TenantRecord>, PartitionId);

impl Handovers {
    pub(super) fn lately_balanced(&self, now: Moment) -> BTreeSet<PartitionId> {
        self.partitions.iter().filter(|(_, it)| now - it.at < REST).map(|(&id, _)| id).collect()
    }
}

/// Whether elections have left a split tenant's leaders less evenly spread than they were placed.
/// Every order rewrites that placement, so to restore it undoes neither the packer's nor an operator's.
fn is_bunched(census: &Census, record: &TenantRecord) -> bool {
    let pairs = |leader: &dyn Fn(&PartitionRecord) -> Option<NodeId>| {
        let mut leaders = Vec::from_iter(record.serving().filter_map(leader));
        leaders.sort_unstable();
        leaders.chunk_by(PartialEq::eq).map(|it| it.len() * (it.len() - 1)).sum::<usize>()
    };
    record.is_split()
        && pairs(&|it| seats(census, it).first().copied())
            > pairs(&|it| it.destined().first().copied())
}

impl Autopilot {
    /// Returns whether it has begun to shift load between nodes that are not slow.
    pub(super) async fn hand_over_leaders(&self) -> Result<bool> {
        self.announce_slow_nodes().await?;
        let now = self.cluster().env().now();
        let is_tightening = self.packing().calm.is_time_to_tighten(now);
        let is_emptying = is_tightening && !self.being_emptied().is_empty();
        let phase = self.directory.census.lock().processors.phase();
        if self.directory.census.lock().processors.is_peaking() {
            self.monitor().handovers.balance_at = now;
        }
        let (may_balance, is_any_slow) = {
            let super::Monitor { health, handovers, .. } = &mut *self.monitor();
            let memory = |it: &Handed| it.displaced_from.map_or(REST, |_| DISPLACEMENT_MEMORY);
            handovers.partitions.retain(|_, it| now - it.at < memory(it));
            let may_balance = !is_emptying && health.is_informed() && now >= handovers.balance_at;
            (may_balance, health.slow().next().is_some())
        };
        if !may_balance && !is_any_slow || self.directory.census.lock().is_quiet() {
            return Ok(false);
        }
        let controller = self.clone();
        let choose = move || {
            let (led, owners) = controller.partitions_in_use(now);
            (
                packer::handovers(&controller.hosts(phase), &led, phase.filter(|_| may_balance)),
                owners,
            )
        };
        let (mut chosen, owners) = self.cluster().env().offload(choose).await;
        chosen.truncate(HANDOVERS_MAX);
        if chosen.is_empty() {
            return Ok(false);
        }
        self.note_handovers(&chosen, &owners, now);
        let balanced = chosen.iter().filter(|it| matches!(it.motive, Motive::Balance { .. }));
        let takers = Vec::from_iter(balanced.flat_map(|it| it.voters.clone()));
        if takers.iter().any(|node| self.packing().spare.contains(node)) {
            self.packing().limits.descent.fail(now);
        }
        self.take_back(&takers).await?;
        let orders = chosen.iter().map(|Handover { partition, voters, .. }| {
            let (record, id) = owners[*partition].clone();
            (record, id, voters.clone())
        });
        self.cluster().env().spawn(self.clone().give_orders(orders.collect(), HANDOVER_INTERVAL));
        for (action, reason) in self.explain_handovers(&chosen) {
            self.log_decision(action, reason).await?;
        }
        Ok(chosen.iter().any(|it| it.motive != Motive::Evacuate))
    }

    fn hosts(&self, phase: Option<Phase>) -> BTreeMap<NodeId, Host> {
        let fleet = self.mirrored_fleet();
        let hosts = fleet.nodes().filter(|it| it.is_alive() && it.is_open()).filter_map(|node| {
            let id = node.id();
            let is_strained = match phase {
                Some(Phase::NewLoad) => self.monitor().health.is_strained(id),
                _ => self.monitor().health.has_long_been_strained(id),
            };
            // That takes as long to tell as a load is new, so until then it is about an earlier one.
            let stays_over_limit = self.monitor().tails.of(id).stays_over_limit;
            let is_strained = is_strained || stays_over_limit && phase != Some(Phase::NewLoad);
            let (capacity, line) = {
                let census = self.directory.census.lock();
                (census.capacity(id)?, census.processors.line(id, is_strained))
            };
            let has_room = self.has_room_but_for_processor(id);
            let health = &self.monitor().health;
            let condition = match () {
                () if health.slowness(id).is_some() => Condition::Slow,
                () if health.is_suspect(id) => Condition::Suspect,
                () if node.is_spare => Condition::Spare,
                () => Condition::Sound,
            };
            let host = Host {
                zone: node.member.info.zone.clone(),
                condition,
                is_strained,
                cores: capacity.cores,
                line,
                room_bytes: if has_room { capacity.free_bytes / FREE_BYTES_DIVISOR } else { 0 },
            };
            Some((id, host))
        });
        hosts.collect()
    }

    fn partitions_in_use(&self, now: Moment) -> (Vec<Led>, Vec<Owner>) {
        let (tenants, wall) = (self.agent().mirror.tenants(), self.cluster().env().wall_clock());
        let (census, monitor) = (self.directory.census.lock(), self.monitor());
        let each = tenants.iter().flat_map(|record| {
            let is_bunched = is_bunched(&census, record);
            record.serving().map(move |it| (record, it, is_bunched))
        });
        let in_use = each.filter_map(|(record, partition, is_bunched)| {
            let (id, profile) = (partition.id, census.profile(partition.id)?);
            let leader = census.leader(id).filter(|_| profile.was_used_lately(census.now()))?;
            let is_in_use = profile.is_in_use(census.now());
            let handed = monitor.handovers.partitions.get(&id);
            let is_handed_within = |time| handed.is_some_and(|it| now - it.at < time);
            let displaced_from = handed.and_then(|it| it.displaced_from).filter(|_| is_in_use);
            let intended = partition.replicas.first().filter(|&&it| is_bunched && it != leader);
            let displaced_from = displaced_from.or(intended.copied().filter(|_| is_in_use));
            let is_busy = partition.moving.is_some()
                || record.migration.is_some()
                || record.splitting
                || census.is_loading(id)
                || census.is_spared(id)
                || is_handed_within(SETTLING);
            // An operator's choice of leader yields only to the limit, and is then restored.
            let round_trip = monitor.usual_round_trip(leader);
            let yields = || {
                displaced_from.is_some() || monitor.latency.is_over_limit(leader, id, round_trip)
            };
            let pinned_at = census.pins.node_of(id);
            let mobility = match () {
                () if is_busy || record.is_held(wall) && !yields() => Mobility::Fixed,
                () if record.is_held(wall) => Mobility::Reluctant,
                () if !is_in_use || profile.crossing >= CROSSING_MIN => Mobility::Reluctant,
                () if !census.has_traffic(id) => Mobility::Reluctant,
                () if is_handed_within(REST) => Mobility::Resting,
                () => Mobility::Free,
            };
            let (voters, load) = (seats(&census, partition), census.latest(id));
            let (leader_cores, replica_cores) = (load.leader_cores, load.replica_cores);
            let stored_bytes = profile.stored_bytes;
            let led = Led {
                voters,
                leader_cores,
                replica_cores,
                stored_bytes,
                mobility,
                displaced_from,
                pinned_at,
            };
            Some((led, (record.clone(), id)))
        });
        in_use.unzip()
    }

    fn note_handovers(&self, chosen: &[Handover], owners: &[Owner], now: Moment) {
        self.packing().calm.delay(now, REST);
        let super::Monitor { handovers, tails, .. } = &mut *self.monitor();
        let Handovers { partitions, balance_at, .. } = handovers;
        for handover in chosen {
            tails.forget(handover.from);
            let pause = match handover.motive {
                Motive::Evacuate => Duration::ZERO,
                Motive::Return => RETURN_PAUSE,
                Motive::Balance { utilization, .. } if utilization > PRESSED_UTILIZATION => {
                    URGENT_PAUSE
                }
                Motive::Balance { .. } => BALANCING_PAUSE,
            };
            *balance_at = (*balance_at).max(now + pause);
            let (_, id) = owners[handover.partition];
            let first = partitions.get(&id).and_then(|it| it.displaced_from);
            let displaced_from = first
                .or(Some(handover.from))
                .filter(|&node| handover.motive == Motive::Evacuate && node != handover.voters[0]);
            partitions.insert(id, Handed { at: now, displaced_from });
        }
    }

    async fn announce_slow_nodes(&self) -> Result<()> {
        let slow = BTreeMap::from_iter(self.monitor().health.slow());
        let nodes = slow.keys().copied().collect();
        let announced = std::mem::replace(&mut self.monitor().handovers.announced, nodes);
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

    /// One line for each node and motive.
    fn explain_handovers(&self, chosen: &[Handover]) -> Vec<(String, String)> {
        let mut groups = BTreeMap::<String, (usize, usize, String)>::new();
        for handover in chosen {
            let [from, to] = [handover.from, handover.voters[0]].map(|it| self.agent().name_of(it));
            let (way, copies, reason) = match handover.motive {
                Motive::Evacuate => (format!("off node {from}"), 0, "it is slow".into()),
                Motive::Return => (
                    format!("back to node {to}"),
                    0,
                    "it has recovered, or has their clients".into(),
                ),
                Motive::Balance { utilization, copies } => {
                    let reason = format!("it is {:.0}% busy", utilization * 100.0);
                    (format!("from node {from} to idler ones"), copies, reason)
                }
            };
            let group = groups.entry(way).or_insert((0, 0, reason));
            (group.0, group.1) = (group.0 + 1, group.1 + copies);
        }
        let line = |(way, (count, copies, reason))| {
            let plural = |count| if count == 1 { "" } else { "s" };
            let copying = format!(", with {copies} new replica{}", plural(copies));
            let copying = if copies > 0 { copying.as_str() } else { "" };
            (format!("hand {count} leader{} {way}{copying}", plural(count)), reason)
        };
        groups.into_iter().map(line).collect()
    }
}
