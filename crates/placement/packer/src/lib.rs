//! Which nodes should run, and which of them should hold and lead each partition.
//!
//! A `profile` is the work that a partition has had done over time, at the fleet's `prices`, and its `demand` what
//! that asks of a leader and of a follower. Each node has ceilings, at the `knees` beyond which its tenants wait too
//! long. The `disk` has a model of its own for that, and a node whose `health` is poor leads nothing.
//!
//! The [`Planner`] is asked every round. By sums and their `trend` it chooses the nodes that serve (`sizing`). Then it moves leaders and
//! replicas among those wherever that lowers one score (`board`) by more than the move costs (`search`).
//!
//! Everything here is a pure function of measurements and of the time that it is told, and knows nothing of the cluster.

mod board;
mod demand;
mod disk;
mod health;
mod knees;
mod planner;
mod prices;
mod profile;
mod search;
mod sizing;
mod trend;

use std::collections::BTreeSet;

use rookery_runtime::NodeId;

pub use demand::{Amounts, Capacity, Demand, NOW, Resource, SLOTS, processor_knee};
pub use disk::{DiskLearner, DiskModel, SavedDiskModel, Written};
pub use health::{Health, Slowness, Symptom, Vitals, round_trips};
pub use knees::{COSTLY_MISSES_PER_TRANSACTION, Experience, Knees};
pub use planner::Planner;
pub use prices::{CpuUse, FORWARDING, Prices, Work};
pub use profile::{Load, PooledProfile, Profile, Second};
pub use sizing::{Bounds, FILL};

/// A tenant's 99th percentile, for its whole transactions.
pub const LIMIT_SECONDS: f32 = 0.050;

#[derive(Clone, Default)]
pub struct Fleet {
    /// In order of arrival. Later ones are the first to be switched off.
    pub nodes: Vec<Node>,
    pub partitions: Vec<Partition>,
    /// All its work of the last round, at fixed prices. Fitted ones fall as nodes fill, which would hide a rise.
    pub counted_cores: f32,
}

#[derive(Clone)]
pub struct Node {
    pub id: NodeId,
    pub zone: Option<String>,
    /// How much makes it full. `None` for a node that must be neither given anything nor counted on.
    pub ceilings: Option<Amounts>,
    /// It holds nothing and does not run, and could be started.
    pub is_off: bool,
    /// An earlier plan found that it is not needed.
    pub is_spare: bool,
    pub condition: Condition,
    /// It has connections that may not be ended, so nothing is gained by emptying it.
    pub keeps_sessions: bool,
    /// To empty it would interrupt the autopilot.
    pub leads_directory: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    #[default]
    Sound,
    /// A tenant of its is near the limit, so it is not counted on for what other nodes hold.
    Tense,
    /// Its processors are all but full, whatever its work is priced at. It takes leaders only from a node that cannot keep them.
    Full,
    /// It takes no leaders.
    Suspect,
    /// It gives its leaders up.
    Slow,
}

#[derive(Clone, Default)]
pub struct Partition {
    /// The leader, then the one that is asked to lead if it fails.
    pub voters: Vec<NodeId>,
    pub demand: Demand,
    pub mobility: Mobility,
    /// Where its clients' connections are, if they would not follow its leader.
    pub pinned_at: Option<NodeId>,
    /// Its tenant is split. Its leader is then better off away from the pin, which has all the tenant's forwarding to do.
    pub is_part: bool,
    /// The node that is meant to lead it, if something has driven it from there.
    pub displaced_from: Option<NodeId>,
    /// While an earlier plan's move is copying it: the voters that it still has, and why it is leaving them.
    pub leaving: Option<(Vec<NodeId>, Reason)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mobility {
    /// An operator has placed it.
    Held,
    /// The same, but its leader may leave a slow node, and go back there.
    Yielding,
    /// For now, it has work that a move would harm.
    Busy,
    /// It counts as being where it is going.
    Moving,
    /// It has lately been moved, and is moved for balance only off a node that is past a ceiling.
    Resting,
    #[default]
    Free,
}

#[derive(Clone, Debug)]
pub struct Plan {
    /// The most urgent first. They may be cut short anywhere.
    pub moves: Vec<Move>,
    /// In the order of the fleet's.
    pub nodes: Vec<Outlook>,
    /// The different sets of nodes that hold a partition, after the moves.
    pub copysets: Vec<[NodeId; 3]>,
    /// The nodes that are to hold nothing.
    pub spare: BTreeSet<NodeId>,
    /// How many should run, so that the rest keep the limit when any one is lost.
    pub nodes_wanted: usize,
    /// What the whole fleet will use by the time that another machine could help.
    pub expected: Amounts,
    /// The most that all partitions use together, now, lately or in the coming hours.
    total: Amounts,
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
    /// That node is slow.
    Evacuate(NodeId),
    /// The node is at `share` of its ceiling.
    Relieve {
        node: NodeId,
        resource: Resource,
        share: f32,
    },
    /// That node has its clients, or is meant to lead it.
    Return(NodeId),
    /// That node has just come into service, or back.
    Fill(NodeId),
    /// Its heir would be past a ceiling if its leader failed.
    Secure,
    Empty(NodeId),
    /// The copy that is under way has lost its reason.
    GiveUp,
}

/// One node before and after the moves. Fullness is one at the node's ceilings.
#[derive(Clone, Debug)]
pub struct Outlook {
    pub ceilings: Option<Amounts>,
    pub in_use: Amounts,
    /// Without the bursts.
    pub lasting_use: Amounts,
    pub fullness: Amounts,
    pub planned_fullness: Amounts,
    pub replicas: usize,
    pub planned_replicas: usize,
    /// What it will still be past its ceiling of, for want of anywhere to move it.
    pub shortage: Option<Resource>,
    /// `None` for a node that takes no part, or that will hold nothing.
    pub stays: Option<Stay>,
}

/// Why a node is not emptied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stay {
    /// The others are too few, or in too few zones, for three copies.
    Copies,
    /// The others would be short of this, now, lately or in the coming hours, if one of them were lost.
    Needed(Resource),
    /// That partition cannot be moved now.
    Immovable(usize),
    /// That partition fits on no other node.
    NoRoom(usize),
    /// See [`Node::keeps_sessions`].
    Sessions,
    /// It would run as the spare anyway, and has connections that would stay or a part of much work.
    Spare,
    /// That node is away, slow, past a ceiling, or has a tenant near the limit.
    Trouble(NodeId),
    /// The fleet has lately changed or needed it, the load is rising, or other nodes are being emptied first.
    Later,
}
