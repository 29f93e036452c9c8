//! Fleets to plan for, and a judge of placements that shares no arithmetic with the packer.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::{PartitionId, TenantId};
use rookery_packer::{
    Capacity, Demand, DiskModel, Fleet, Load, Node, Partition, Plan, Resource, SLOTS, plan,
};
use rookery_runtime::NodeId;

pub const MB: f32 = 1e6;
pub const GB: u64 = 1_000_000_000;

/// Its ceilings are 0.95 of the cores, and 0.8 of a knee that is a quarter of the bandwidth.
pub fn capacity(cores: f32, disk_mb: f32, disk_gb: u64) -> Capacity {
    let disk = DiskModel {
        bytes_per_second: f64::from(disk_mb * MB),
        amplification: 2.0,
        floor_seconds: 0.02,
        limit_seconds: 0.04,
    };
    Capacity { cores, cache_bytes: cores as u64 * 2 * GB, free_bytes: disk_gb * GB, disk }
}

pub fn cpu(leader_cores: f32) -> Load {
    Load { leader_cores, ..Load::default() }
}

pub fn log(megabytes: f32) -> Load {
    Load { log_bytes: megabytes * MB, ..Load::default() }
}

pub struct Stage {
    pub fleet: Fleet,
    shape: Capacity,
    /// Each partition's working set, and its load in each slot.
    truth: Vec<(u64, Vec<Load>)>,
}

impl Stage {
    /// Nodes are numbered from zero, and dealt over `zones` if there are any.
    pub fn new(nodes: u64, zones: u64, shape: Capacity) -> Stage {
        let nodes = (0..nodes).map(|id| Node {
            id: NodeId(id),
            zone: id.checked_rem(zones).map(|zone| zone.to_string()),
            capacity: Some(shape.clone()),
            is_spare: false,
        });
        let (nodes, partitions) = (nodes.collect(), Vec::new());
        let fleet = Fleet { nodes, partitions, is_calm: true, nodes_min: 0 };
        Stage { fleet, shape, truth: Vec::new() }
    }

    pub fn add(&mut self, voters: [u64; 3], load: impl Fn(usize) -> Load) -> &mut Partition {
        self.add_sized(voters, 1_000_000, 0, load)
    }

    pub fn add_sized(
        &mut self,
        voters: [u64; 3],
        stored_bytes: u64,
        working_set_bytes: u64,
        load: impl Fn(usize) -> Load,
    ) -> &mut Partition {
        let loads: Vec<Load> = (0..SLOTS).map(load).collect();
        let slots = loads.iter().copied().enumerate().filter(|it| it.1 != Load::default());
        let id = self.truth.len() as u64 + 1;
        self.fleet.partitions.push(Partition {
            id: PartitionId(id),
            tenant: TenantId(id),
            voters: voters.map(NodeId).to_vec(),
            demand: Demand::new(stored_bytes, working_set_bytes, slots),
            is_fixed: false,
            pinned_at: None,
            shares_transactions: false,
        });
        self.truth.push((working_set_bytes, loads));
        self.fleet.partitions.last_mut().unwrap()
    }

    /// Plans, and makes every move.
    pub fn act(&mut self) -> Plan {
        self.act_on_first(usize::MAX)
    }

    pub fn act_on_first(&mut self, moves: usize) -> Plan {
        let mut stored = BTreeMap::<NodeId, u64>::new();
        for Partition { voters, demand, .. } in &self.fleet.partitions {
            voters.iter().for_each(|&node| *stored.entry(node).or_default() += demand.stored_bytes);
        }
        for Node { id, capacity, .. } in &mut self.fleet.nodes {
            let free_bytes = self.shape.free_bytes.saturating_sub(*stored.entry(*id).or_default());
            capacity.iter_mut().for_each(|capacity| capacity.free_bytes = free_bytes);
        }
        let plan = plan(&self.fleet);
        for planned in plan.moves.iter().take(moves) {
            self.fleet.partitions[planned.partition].voters = planned.voters.clone();
        }
        plan
    }

    pub fn in_use(&self) -> Vec<u64> {
        let voters = self.fleet.partitions.iter().flat_map(|partition| &partition.voters);
        voters.map(|node| node.0).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The greatest share of any ceiling, in any slot, with any one node down or none.
    pub fn fullest(&self) -> f32 {
        let ceilings = self.shape.ceilings(0.0).unwrap();
        let failures = self.in_use().into_iter().map(|id| Some(NodeId(id))).chain([None]);
        let mut fullest = 0.0_f32;
        for failed in failures {
            let mut sums = vec![[[0.0; 4]; SLOTS]; self.fleet.nodes.len()];
            for (partition, (working_set, loads)) in self.fleet.partitions.iter().zip(&self.truth) {
                let alive = partition.voters.iter().filter(|&&node| Some(node) != failed);
                for (seat, node) in alive.enumerate() {
                    for (sum, load) in sums[node.0 as usize].iter_mut().zip(loads) {
                        let leads = f32::from(seat == 0 && *load != Load::default());
                        sum[0] += load.replica_cores + leads * load.leader_cores;
                        sum[1] += load.log_bytes;
                        sum[2] += leads * *working_set as f32;
                        sum[3] += partition.demand.stored_bytes as f32;
                    }
                }
            }
            let shares = sums.iter().flatten().flat_map(|sum| sum.iter().zip(Resource::ALL));
            fullest = shares.map(|(sum, it)| sum / ceilings.of(it)).fold(fullest, f32::max);
        }
        fullest
    }

    pub fn assert_spread(&self) {
        for Partition { id, voters, .. } in &self.fleet.partitions {
            let place = |node: &NodeId| {
                self.fleet.nodes[node.0 as usize].zone.clone().unwrap_or(node.to_string())
            };
            assert_eq!(voters.iter().map(place).collect::<BTreeSet<_>>().len(), 3, "{id}");
        }
    }
}
