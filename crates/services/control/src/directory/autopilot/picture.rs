//! The fleet as the planner is shown it, and what it makes of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_packer::{self as packer, Bounds, Capacity, Demand, Mobility, Plan, Planner, Reason};
use rookery_runtime::NodeId;

use super::Census;
use super::packing::{Moved, REST};
use crate::directory::roles::Autopilot;
use crate::record::{PartitionRecord, TenantRecord};

/// After a move, until the census has surely seen the new leader.
const SETTLING: Duration = Duration::from_secs(5);
/// The directory's rows are not measured.
const DIRECTORY_BYTES: u64 = 4 << 20;

pub(super) struct Picture {
    pub fleet: packer::Fleet,
    pub plan: Plan,
    pub bounds: Bounds,
    pub capacities: BTreeMap<NodeId, Capacity>,
    /// Of each partition. The directory's comes last, and is nobody's.
    pub owners: Vec<Owner>,
}

type Owner = (Arc<TenantRecord>, PartitionId);

impl Autopilot {
    /// A preview changes nothing, and goes on to where the planner's steps would lead.
    pub(super) async fn picture(&self, is_preview: bool) -> Picture {
        let (controller, env) = (self.clone(), self.cluster().env());
        let (now, mut planner) = (env.now(), self.packing().planner.clone());
        let draw = move || {
            let (mut partitions, owners) = controller.partitions_to_pack();
            partitions.push(controller.directory_to_pack());
            let (nodes, capacities) = controller.nodes_to_pack(&owners);
            let counted_cores = controller.directory.census.lock().counted_cores;
            let fleet = packer::Fleet { nodes, partitions, counted_cores };
            let plan =
                if is_preview { planner.preview(now, &fleet) } else { planner.plan(now, &fleet) };
            let bounds = plan.bounds(&fleet, capacities.values(), controller.declared());
            (Picture { fleet, plan, bounds, capacities, owners }, planner)
        };
        // On a full machine, work in the background takes seconds. Otherwise it takes a core from this node's tenants.
        let is_urgent = self.directory.census.lock().is_any_swamped();
        let (picture, planner) =
            if is_urgent { env.offload(draw).await } else { env.in_background(draw).await };
        if !is_preview {
            self.packing().planner.succeed(planner);
        }
        picture
    }

    fn nodes_to_pack(&self, owners: &[Owner]) -> (Vec<packer::Node>, BTreeMap<NodeId, Capacity>) {
        let (fleet, me) = (self.mirrored_fleet(), self.cluster().network().me());
        let mut members = Vec::from_iter(fleet.nodes().filter(|it| !it.is_gone() || it.load > 0));
        members.sort_by_key(|node| node.member.arrival);
        let conditions = Vec::from_iter(members.iter().map(|it| self.monitor().condition(it.id())));
        let census = self.directory.census.lock();
        let partitions = owners.iter().filter_map(|(record, id)| record.partition(*id));
        let (ceilings, kept) = (census.ceilings(partitions), census.nodes_with_lasting_sessions());
        let nodes = members.iter().zip(conditions).map(|(node, condition)| packer::Node {
            id: node.id(),
            zone: node.member.info.zone.clone(),
            ceilings: ceilings
                .get(&node.id())
                .filter(|_| node.is_alive() && node.is_open())
                .copied(),
            is_off: !node.is_alive() && node.is_open() && node.load == 0,
            is_spare: node.is_spare,
            condition,
            keeps_sessions: kept.contains_key(&node.id()),
            leads_directory: node.id() == me,
        });
        let capacities = members.iter().filter_map(|it| Some((it.id(), census.capacity(it.id())?)));
        (nodes.collect(), capacities.collect())
    }

    fn partitions_to_pack(&self) -> (Vec<packer::Partition>, Vec<Owner>) {
        let (tenants, env) = (self.agent().mirror.tenants(), self.cluster().env());
        let (now, wall, moved) = (env.now(), env.wall_clock(), self.packing().moved.clone());
        let stored = self
            .packing()
            .outlooks
            .values()
            .map(|it| it.1.in_use[packer::Resource::Storage])
            .fold(0.0, f32::max);
        let (census, monitor) = (self.directory.census.lock(), self.monitor());
        let each = tenants.iter().flat_map(|record| {
            let is_bunched = is_bunched(&census, record);
            record.partitions.iter().map(move |it| (record, it, is_bunched))
        });
        let each = each.map(|(record, partition, is_bunched)| {
            let (id, mut voters) = (partition.id, seats(&census, partition));
            let moved = moved.get(&id);
            if let Some(moved) = moved.filter(|it| now - it.at < SETTLING) {
                voters.sort_by_key(|&node| node != moved.leader);
            }
            let intended =
                partition.replicas.first().copied().filter(|&it| is_bunched && it != voters[0]);
            let displaced_from = moved.and_then(|it| it.displaced_from).or(intended);
            let mut demand = demand(&census, record, id, Planner::horizon_hours(stored));
            let is_busy = record.migration.is_some()
                || record.splitting
                || partition.retired_at.is_some()
                || demand.is_guess
                || census.is_loading(id)
                || census.is_spared(id) && !monitor.is_slow(voters[0]);
            // An operator's choice of leader yields only to the limit, and is then restored.
            let yields = || {
                let round_trip = monitor.usual_round_trip(voters[0]);
                displaced_from.is_some() || monitor.latency.is_over_limit(voters[0], id, round_trip)
            };
            let is_moving =
                partition.moving.is_some() || moved.is_some_and(|it| now - it.at < SETTLING / 2);
            let mobility = match () {
                () if record.is_held(wall) && (is_busy || is_moving || !yields()) => Mobility::Held,
                () if record.is_held(wall) => Mobility::Yielding,
                () if is_moving => Mobility::Moving,
                () if is_busy => Mobility::Busy,
                () if moved.is_some_and(|it| now - it.at < REST) => Mobility::Resting,
                () => Mobility::Free,
            };
            let (is_part, home) = (record.is_split(), record.home().id);
            let pinned_at =
                if is_part { census.pins.main_gateway(home) } else { census.pins.node_of(id) };
            if is_part && pinned_at.is_none() {
                // It is spread over the tenant's leaders, as the connections are.
                let forwarded = census.pins.latest_shares(home).filter(|it| it.0 != voters[0]);
                demand.add_forwarding(forwarded.map(|it| it.1).sum());
            }
            let leaving = moved.filter(|_| mobility == Mobility::Moving);
            let leaving = leaving.and_then(|it| what_it_leaves(&census, partition, it));
            (
                packer::Partition {
                    voters,
                    demand,
                    mobility,
                    pinned_at,
                    is_part,
                    displaced_from,
                    leaving,
                },
                (record.clone(), id),
            )
        });
        each.unzip()
    }

    fn directory_to_pack(&self) -> packer::Partition {
        let mut voters = self.leader.voters();
        voters.sort_by_key(|&node| node != self.cluster().network().me());
        let demand = Demand::new(DIRECTORY_BYTES, 0, std::iter::empty());
        packer::Partition { voters, demand, ..Default::default() }
    }
}

/// Its voters and the reason, if it is being given a replica by the autopilot's order. A repair names no leader.
fn what_it_leaves(
    census: &Census,
    partition: &PartitionRecord,
    moved: &Moved,
) -> Option<(Vec<NodeId>, Reason)> {
    let (to, mut voters) = (partition.moving.as_ref()?, partition.replicas.clone());
    let is_copied = to.voters.iter().any(|it| !voters.contains(it));
    voters.sort_by_key(|&node| Some(node) != census.leader(partition.id));
    (is_copied && to.lead == Some(moved.leader)).then_some((voters, moved.reason))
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

/// The leader first, and then in the order in which gateways would ask the others to lead.
pub(super) fn seats(census: &Census, partition: &PartitionRecord) -> Vec<NodeId> {
    let planned = partition.moving.as_ref().and_then(|moving| moving.lead);
    let (leader, mut voters) =
        (planned.or(census.leader(partition.id)), partition.destined().to_vec());
    voters.sort_by_key(|&node| Some(node) != leader);
    voters
}

/// Now, and for the coming `hours`.
pub(super) fn demand(
    census: &Census,
    record: &TenantRecord,
    partition: PartitionId,
    hours: usize,
) -> Demand {
    let (quota, profile) = (record.quota, census.profile(partition));
    if record.is_dropped() {
        return Demand::new(profile.map_or(0, |it| it.stored_bytes), 0, std::iter::empty());
    }
    let forecast =
        |it| Demand::forecast(it, census.now(), quota.tps, census.offered(partition), hours);
    profile.and_then(forecast).unwrap_or_else(|| Demand::expected(quota.size_bytes, quota.tps))
}
