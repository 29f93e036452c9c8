//! Counts of nodes to hold a plan against. Each takes every node to be as large as the largest, and
//! partitions to be divisible at will.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::bin::{Bin, Role};
use crate::{Amounts, Demand, FILL, Fleet};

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

impl Bounds {
    /// `declared` is the sum of all tenants' sizes and rates.
    pub fn of(fleet: &Fleet, declared: (u64, u64)) -> Bounds {
        let largest = |one: Amounts, other| one.zip(other, f32::max);
        let all = everything(fleet);
        let voters = fleet.partitions.iter().map(|it| it.voters.len()).max().unwrap_or(0);
        let stored_each = all.stored_bytes as f32 / fleet.nodes.len() as f32;
        let whole =
            fleet.nodes.iter().filter_map(|it| Some(it.capacity.as_ref()?.whole(stored_each)));
        let whole = whole.reduce(largest).unwrap_or_default();
        let nodes = |amounts: Amounts| {
            let each =
                amounts.zip(whole, |amount, whole| if whole > 0.0 { amount / whole } else { 0.0 });
            (each.greatest().1.ceil() as usize).max(voters)
        };
        let reserved = |demand: Demand| {
            nodes(
                demand
                    .peak(false)
                    .zip(demand.peak(true), |follower, leader| 2.0 * follower + leader),
            )
        };
        Bounds {
            at_least: at_least(fleet),
            by_plain_sums: nodes(all.peaks()),
            by_declared_sizes: reserved(Demand::ordinary(declared.0, 0.0)),
            by_declared_rates: reserved(Demand::ordinary(0, declared.1 as f32)),
        }
    }
}

pub(crate) fn at_least(fleet: &Fleet) -> usize {
    let voters = fleet.partitions.iter().map(|it| it.voters.len()).max().unwrap_or(0);
    let all = everything(fleet);
    let nodes = |fullness: Amounts| (fullness.greatest().1 / FILL).ceil() as usize;
    let unharmed = nodes(all.fullness()).max(voters);
    if voters < 3 {
        return unharmed;
    }
    // Some node has no more than its share of the replicas, and the others must outlast its failure.
    unharmed.max(1 + nodes(all.fullness_without_followers(1.0 / unharmed as f32)))
}

/// One node that holds every replica.
fn everything(fleet: &Fleet) -> Bin {
    let ceilings = fleet.ceilings().into_iter().flatten();
    let mut all = Bin::new(ceilings.reduce(|one, other| one.zip(other, f32::max)));
    let replicas = fleet.partitions.iter().flat_map(|partition| {
        let role = |seat| if seat == 0 { Role::Leader } else { Role::Follower };
        (0..partition.voters.len()).map(move |seat| (&partition.demand, role(seat)))
    });
    replicas.enumerate().for_each(|(index, (demand, role))| all.add(index, demand, role));
    all
}
