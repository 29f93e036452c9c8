//! Fleets to plan for, and a judge of placements that shares no arithmetic with the packer.

use std::collections::BTreeSet;
use std::time::Duration;

use rookery_packer::{
    Bounds, Capacity, Condition, Demand, DiskModel, Fleet, Load, Node, Partition, Plan, Planner,
    Resource, SLOTS,
};
use rookery_runtime::{Moment, NodeId};

pub const MB: f32 = 1e6;
pub const GB: u64 = 1_000_000_000;

/// Its ceilings are 0.65 to 0.85 of the cores, and 0.8 of a knee that is a quarter of the bandwidth.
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
    pub planner: Planner,
    pub now: Moment,
    pub plans: u32,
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
            ceilings: shape.ceilings(0.0),
            is_off: false,
            is_spare: false,
            condition: Condition::Sound,
            keeps_sessions: false,
            leads_directory: false,
        });
        let (nodes, partitions) = (nodes.collect(), Vec::new());
        let fleet = Fleet { nodes, partitions, ..Fleet::default() };
        Stage {
            fleet,
            planner: Planner::default(),
            now: Moment::default(),
            plans: 0,
            shape,
            truth: Vec::new(),
        }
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
        self.fleet.partitions.push(Partition {
            voters: voters.map(NodeId).to_vec(),
            demand: Demand::new(stored_bytes, working_set_bytes, slots),
            ..Partition::default()
        });
        self.truth.push((working_set_bytes, loads));
        self.fleet.partitions.last_mut().unwrap()
    }

    /// Plans, makes every move, and lets a minute pass.
    pub fn act(&mut self) -> Plan {
        self.act_on_first(usize::MAX)
    }

    pub fn act_on_first(&mut self, moves: usize) -> Plan {
        let plan = self.planner.plan(self.now, &self.fleet);
        for planned in plan.moves.iter().take(moves) {
            self.fleet.partitions[planned.partition].voters = planned.voters.clone();
        }
        self.fleet.nodes.iter_mut().for_each(|it| it.is_spare = plan.spare.contains(&it.id));
        (self.now, self.plans) = (self.now + Duration::from_secs(60), self.plans + 1);
        plan
    }

    /// Acts until three plans in a row move nothing, and returns the last. It lets the time pass that is asked for.
    pub fn settle(&mut self) -> Plan {
        let mut quiet = 0;
        let act = |_| {
            self.now = self.now + self.planner.wait(self.now);
            self.act()
        };
        let last = (0..60).map(act).find(|plan| {
            quiet = if plan.moves.is_empty() { quiet + 1 } else { 0 };
            quiet == 3
        });
        last.expect("it never settles")
    }

    pub fn preview(&self) -> Plan {
        self.planner.preview(self.now, &self.fleet)
    }

    pub fn bounds(&self) -> Bounds {
        self.preview().bounds(&self.fleet, [&self.shape].into_iter(), (0, 0))
    }

    pub fn in_use(&self) -> Vec<u64> {
        let voters = self.fleet.partitions.iter().flat_map(|partition| &partition.voters);
        voters.map(|node| node.0).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// The greatest share of any ceiling, in any slot, also at the moment when any one node has failed and its heirs have taken over.
    pub fn fullest(&self) -> f32 {
        self.fullest_without(self.in_use().into_iter().map(|id| Some(NodeId(id))).chain([None]))
    }

    /// The same with no node down.
    pub fn fullest_while_all_run(&self) -> f32 {
        self.fullest_without([None])
    }

    fn fullest_without(&self, failures: impl IntoIterator<Item = Option<NodeId>>) -> f32 {
        let ceilings = self.shape.ceilings(0.0).unwrap();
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
        for Partition { voters, .. } in &self.fleet.partitions {
            let place = |node: &NodeId| {
                self.fleet.nodes[node.0 as usize].zone.clone().unwrap_or(node.to_string())
            };
            assert_eq!(voters.iter().map(place).collect::<BTreeSet<_>>().len(), 3, "{voters:?}");
        }
    }
}
