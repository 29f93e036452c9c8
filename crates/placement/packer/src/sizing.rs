//! Whether some nodes are enough, by sums. Partitions are taken to be divisible at will.

use std::collections::{BTreeMap, BTreeSet};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Amounts, Capacity, Condition, Demand, Fleet, Plan, Resource, Stay};

/// The share of their ceilings to which nodes are filled, with one of them lost. More are called on
/// only at the ceilings, so a load that wavers by less than the gap starts and stops nothing.
pub const FILL: f32 = 0.9;
const COPIES: usize = 3;

pub struct Sizing<'a> {
    fleet: &'a Fleet,
    /// What is expected of a node that has yet to be started.
    typical: Amounts,
    copies: usize,
    /// How many copies one zone may have.
    copies_in_a_zone: usize,
}

impl<'a> Sizing<'a> {
    /// `None` while no node has been measured.
    pub fn new(fleet: &'a Fleet) -> Option<Sizing<'a>> {
        let median = |resource| {
            let mut all = Vec::from_iter(
                fleet.nodes.iter().flat_map(|it| it.ceilings).map(|it| it.of(resource)),
            );
            all.sort_by(f32::total_cmp);
            all.get(all.len() / 2).copied()
        };
        median(Resource::Processor)?;
        let typical = Amounts(Resource::ALL.map(|it| median(it).unwrap_or_default()));
        let usable = fleet.nodes.iter().filter(|it| it.ceilings.is_some() || it.is_off);
        let zones = BTreeSet::from_iter(usable.map(|it| it.zone.as_ref().ok_or(it.id))).len();
        let copies = COPIES.min(fleet.nodes.len());
        let is_zoned = fleet.nodes.iter().any(|it| it.zone.is_some());
        Some(Sizing {
            fleet,
            typical,
            copies,
            copies_in_a_zone: if is_zoned { copies.div_ceil(zones) } else { 1 },
        })
    }

    /// How many typical nodes `total` would fill.
    pub fn in_nodes(&self, total: Amounts, resource: Resource) -> f32 {
        total.of(resource) / self.typical.of(resource)
    }

    /// What `nodes` lack to carry `total` at `limit` of their ceilings. An index past the fleet's is a node to be added.
    pub fn shortfall(&self, nodes: &BTreeSet<usize>, total: Amounts, limit: f32) -> Option<Stay> {
        let has_room = |resource: Resource| {
            let (needed, one_copy) = (total.of(resource), total.of(resource) / self.copies as f32);
            let (mut all, mut largest, mut zones) = (0.0, 0.0_f32, BTreeMap::<_, f32>::new());
            for &at in nodes {
                let node = self.fleet.nodes.get(at);
                let is_useless =
                    resource.is_leaders() && node.is_some_and(|it| it.condition == Condition::Slow);
                let ceilings = node.and_then(|it| it.ceilings).unwrap_or(self.typical);
                let room = if is_useless { 0.0 } else { limit * ceilings.of(resource) };
                (all, largest) = (all + room, largest.max(room));
                *zones.entry(node.and_then(|it| it.zone.as_ref()).ok_or(at)).or_default() +=
                    room.min(one_copy);
            }
            let in_zones: f32 =
                zones.values().map(|it| it.min(one_copy * self.copies_in_a_zone as f32)).sum();
            let reserve = if self.copies < COPIES { 0.0 } else { largest };
            needed <= all - reserve && (resource.is_leaders() || needed <= in_zones * 1.0001)
        };
        // Three copies of anything take as many nodes and zones, and no node is short of room for their mere number.
        match Resource::ALL.into_iter().rev().find(|&it| !has_room(it))? {
            Resource::Replicas
                if total.of(Resource::Replicas) < self.typical.of(Resource::Replicas) =>
            {
                Some(Stay::Copies)
            }
            resource => Some(Stay::Needed(resource)),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Bounds {
    /// With nodes filled as far as the packer fills them, also after one has failed.
    pub at_least: usize,
    /// If measured loads simply added up until a node had nothing left.
    pub by_plain_sums: usize,
    /// If every tenant's declared size were reserved, until a node had nothing left.
    pub by_declared_sizes: usize,
    /// The same for its declared rate, of ordinary transactions.
    pub by_declared_rates: usize,
}

impl Plan {
    /// Each takes every node to be as large as the largest. `declared` is the sum of all tenants' sizes and rates.
    pub fn bounds<'a>(
        &self,
        fleet: &Fleet,
        capacities: impl Iterator<Item = &'a Capacity>,
        declared: (u64, u64),
    ) -> Bounds {
        let largest = |one: Amounts, other| one.zip(other, f32::max);
        let total = self.total;
        let voters = fleet.partitions.iter().map(|it| it.voters.len()).max().unwrap_or(0);
        let stored_each = total.of(Resource::Storage) / fleet.nodes.len() as f32;
        let whole = capacities.map(|it| it.whole(stored_each)).reduce(largest);
        let ceilings = fleet.nodes.iter().flat_map(|it| it.ceilings).reduce(largest);
        let nodes = |amounts: Amounts, each: Option<Amounts>, limit: f32| {
            each.map_or(0.0, |each| amounts.zip(each, |a, b| a / b).greatest().1 / limit).ceil()
                as usize
        };
        let reserved = |it: Demand| {
            let all = it.peak(false).zip(it.peak(true), |follower, leader| 2.0 * follower + leader);
            nodes(all, whole, 1.0).max(voters)
        };
        Bounds {
            at_least: (nodes(total, ceilings, FILL) + usize::from(voters >= COPIES)).max(voters),
            by_plain_sums: nodes(total, whole, 1.0).max(voters),
            by_declared_sizes: reserved(Demand::ordinary(declared.0, 0.0)),
            by_declared_rates: reserved(Demand::ordinary(0, declared.1 as f32)),
        }
    }
}
