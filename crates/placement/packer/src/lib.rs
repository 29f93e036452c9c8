//! Which nodes should hold which partitions: the fewest on which every time slot fits, also after
//! any one of them fails.
//!
//! A `profile` is what a partition has used over time, and its `demand` what that asks of a leader
//! and of a follower. Each node has a capacity, in which the `disk` counts by what it has been seen
//! to do. [`plan`] starts from the present placement and changes as little as it must (`search`).
//! Whole machines' load (`processor`) and tenants' latency limit how few nodes it may aim for (`descent`,
//! `peaks`). Between plans, busy `leaders` are moved for balance, and off nodes whose `health` is poor.
//!
//! Everything here is a pure function of measurements, and knows nothing of the cluster.
//!
//! Left out: the loss of a node is planned for as its leaders' work passing to their heirs. Its
//! replicas are rebuilt later, on whatever nodes then have room.

mod bin;
mod board;
mod bounds;
mod demand;
mod descent;
mod disk;
mod health;
mod leaders;
mod level;
mod peaks;
mod processor;
mod profile;
mod search;

use std::collections::BTreeMap;

use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::NodeId;

use board::WorkingPlacement;
pub use bounds::Bounds;
pub use demand::{Amounts, Capacity, Demand, Resource};
pub use descent::{Busy, Descent, Finding, LIMIT_SECONDS, Round, Tail};
pub use disk::{DiskLearner, DiskModel, SavedDiskModel, Written};
pub use health::{Health, Slowness, Symptom, Vitals, round_trips};
pub use leaders::{
    Condition, FORWARDING_SHARE, Handover, Host, Led, Mobility, Motive, PRESSED_UTILIZATION, Phase,
    handovers,
};
pub use peaks::{Arrivals, Level, Peaks};
pub use processor::{CpuUse, Line, Processor, Processors};
pub use profile::{Load, PooledProfile, Profile, RECENT_SLOTS, SLOTS, Second};
pub use search::FILL;

pub struct Fleet {
    pub nodes: Vec<Node>,
    pub partitions: Vec<Partition>,
    /// Enough has been seen, and for long enough, to move things that need not be moved.
    pub is_calm: bool,
    /// No node is chosen for emptying that would leave fewer in use. See [`nodes_min`].
    pub nodes_min: usize,
}

pub struct Node {
    pub id: NodeId,
    pub zone: Option<String>,
    /// `None` for a node that must be neither given anything nor counted on.
    pub capacity: Option<Capacity>,
    /// An earlier plan set out to empty it.
    pub is_spare: bool,
}

pub struct Partition {
    pub id: PartitionId,
    pub tenant: TenantId,
    /// The leader, then the one that is asked to lead if it fails.
    pub voters: Vec<NodeId>,
    pub demand: Demand,
    pub is_fixed: bool,
    /// Where its clients' connections are, if they would not follow its leader. That node stays in use,
    /// and the leader is taken off it only for relief that nothing else gives.
    pub pinned_at: Option<NodeId>,
    /// Many of its transactions also use another partition of the tenant.
    pub shares_transactions: bool,
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// They may be cut short anywhere. As far as that allows, those that copy nothing come first.
    pub moves: Vec<Move>,
    /// In the order of the fleet's.
    pub nodes: Vec<Outlook>,
    /// The different sets of nodes that hold a partition, after the moves.
    pub copysets: Vec<[NodeId; 3]>,
}

#[derive(Clone, Debug)]
pub struct Move {
    /// Its index among the fleet's.
    pub partition: usize,
    /// In the same order as [`Partition::voters`].
    pub voters: Vec<NodeId>,
    /// How many replicas are made.
    pub copies: usize,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// The node is at `share` of its ceiling.
    Relieve {
        node: NodeId,
        resource: Resource,
        share: f32,
    },
    Empty(NodeId),
    /// The node leads partitions that it shares transactions with.
    Gather(NodeId),
}

/// One node before and after the moves. Fullness is one at the node's ceilings.
#[derive(Clone, Debug)]
pub struct Outlook {
    pub in_use: Amounts,
    /// Without the bursts.
    pub lasting_use: Amounts,
    pub fullness: Amounts,
    pub planned_fullness: Amounts,
    pub replicas: usize,
    pub planned_replicas: usize,
    /// What it will still be past its ceiling of, for want of anywhere to move it.
    pub shortage: Option<Resource>,
}

impl Partition {
    pub fn is_movable(&self) -> bool {
        !self.is_fixed && !self.demand.is_guess
    }
}

impl Fleet {
    fn ceilings(&self) -> Vec<Option<Amounts>> {
        let mut stored = BTreeMap::<NodeId, f64>::new();
        for Partition { voters, demand, .. } in
            self.partitions.iter().filter(|it| !it.demand.is_guess)
        {
            voters
                .iter()
                .for_each(|&it| *stored.entry(it).or_default() += demand.stored_bytes as f64);
        }
        let ceilings = |node: &Node| {
            node.capacity.as_ref()?.ceilings(stored.get(&node.id).map_or(0.0, |&it| it as f32))
        };
        self.nodes.iter().map(ceilings).collect()
    }
}

pub fn plan(fleet: &Fleet) -> Plan {
    let start = WorkingPlacement::new(fleet);
    let mut goal = start.clone();
    goal.relieve();
    if fleet.partitions.iter().any(|partition| partition.pinned_at.is_some()) {
        goal.keeps_pins = false;
        goal.relieve();
        goal.keeps_pins = true;
    }
    if fleet.is_calm && start.is_whole() && goal.reasons.is_empty() {
        goal.consolidate(bounds::at_least(fleet));
        goal.gather();
    }
    let mut end = start.clone();
    end.keeps_pins = false;
    let moves = end.approach(&goal);
    let nodes = start.bins.iter().zip(&end.bins).map(|(before, after)| Outlook {
        in_use: before.in_use(1),
        lasting_use: before.in_use(RECENT_SLOTS),
        fullness: before.fullness(),
        planned_fullness: after.fullness(),
        replicas: before.partitions.len(),
        planned_replicas: after.partitions.len(),
        shortage: Some(after.pressure().greatest()).filter(|it| it.1 > 1.0).map(|it| it.0),
    });
    Plan { moves, nodes: nodes.collect(), copysets: end.copysets() }
}
