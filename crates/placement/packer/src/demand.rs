//! What a partition asks of the nodes that hold it, and what a node can give.

use std::fmt;
use std::ops::{AddAssign, SubAssign};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::profile::{Load, Profile, SLOTS, Second};
use crate::{DiskModel, disk};

/// A node's processors are full at this share, with what it would inherit from one that fails. Its
/// tenants' latency mostly stops the packing before that.
pub(crate) const CORES_CEILING: f32 = 0.95;
/// One partition has no reserve for a failure beside it, and cannot be relieved by moving others.
const PARTITION_CORES_CEILING: f32 = 0.8;
/// A node is full at these shares of what it has. The rest is for tenants that wake, for errors in
/// the measurements, and for the time that relief takes.
const KNEE_CEILING: f32 = 0.8;
/// The cache holds blocks, and so more than the rows that are wanted.
const CACHE_CEILING: f32 = 0.6;
/// Compaction and copies need room of their own.
const STORAGE_CEILING: f32 = 0.65;
/// Even one that is idle is listed in memory, and must be rebuilt if its node is lost.
const REPLICAS_CEILING: f32 = 100_000.0;
/// A node has one for so much of its cache, which is a fixed share of its memory.
const CACHE_BYTES_PER_REPLICA: f32 = 4096.0;

/// Until it is measured, a tenant is taken to use these shares of what it declared. Most use less.
const EXPECTED_SHARE_OF_RATE: f32 = 0.04;
const EXPECTED_SHARE_OF_SIZE: f32 = 0.01;
const ORDINARY_TRANSACTION: Load = Load {
    leader_cores: 250e-6,
    replica_cores: 50e-6,
    transactions: 1.0,
    commits: 0.5,
    log_bytes: 250.0,
    rows_written: 2.0,
};
/// What a tenant sends beyond this multiple of its rate is lent to it, and not planned for.
const RATE_PLANNED_FOR: f32 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Processor,
    DiskWrites,
    Cache,
    Storage,
    Replicas,
}

impl Resource {
    pub const ALL: [Resource; 5] = [
        Resource::Processor,
        Resource::DiskWrites,
        Resource::Cache,
        Resource::Storage,
        Resource::Replicas,
    ];
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Resource::Processor => "CPU",
            Resource::DiskWrites => "disk write bandwidth",
            Resource::Cache => "memory for the cache",
            Resource::Storage => "disk space",
            Resource::Replicas => "room for replicas",
        })
    }
}

/// An amount of each [`Resource`], or a share of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amounts(pub [f32; 5]);

impl Amounts {
    pub fn of(&self, resource: Resource) -> f32 {
        self.0[resource as usize]
    }

    pub fn greatest(&self) -> (Resource, f32) {
        let each = Resource::ALL.map(|resource| (resource, self.of(resource)));
        each.into_iter().reduce(|best, it| if it.1 > best.1 { it } else { best }).expect("five")
    }

    pub fn zip(self, other: Amounts, join: impl Fn(f32, f32) -> f32) -> Amounts {
        Amounts(std::array::from_fn(|index| join(self.0[index], other.0[index])))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Capacity {
    pub cores: f32,
    pub cache_bytes: u64,
    /// What its disk could still take.
    pub free_bytes: u64,
    pub disk: DiskModel,
}

impl Capacity {
    /// How much makes the node full. `None` if it makes no sense, and the node is best left alone.
    pub fn ceilings(&self, stored_bytes: f32) -> Option<Amounts> {
        let ceilings = [
            self.cores * CORES_CEILING,
            self.disk.knee_bytes() as f32 * KNEE_CEILING,
            self.cache_bytes as f32 * CACHE_CEILING,
            (self.free_bytes as f32 + stored_bytes) * STORAGE_CEILING,
            self.replicas_max(),
        ];
        ceilings.iter().all(|it| (1e-3..1e18).contains(it)).then_some(Amounts(ceilings))
    }

    /// How much of it one partition should have at most.
    pub fn partition_ceilings(&self, stored_bytes: f32) -> Option<Amounts> {
        let mut ceilings = self.ceilings(stored_bytes)?;
        ceilings.0[Resource::Processor as usize] = self.cores * PARTITION_CORES_CEILING;
        Some(ceilings)
    }

    /// All that it has, as a data sheet would put it.
    pub(crate) fn whole(&self, stored_bytes: f32) -> Amounts {
        let (disk, cache) = (self.disk.bytes_per_second as f32, self.cache_bytes as f32);
        Amounts([
            self.cores,
            disk,
            cache,
            self.free_bytes as f32 + stored_bytes,
            self.replicas_max(),
        ])
    }

    fn replicas_max(&self) -> f32 {
        REPLICAS_CEILING.min(self.cache_bytes as f32 / CACHE_BYTES_PER_REPLICA)
    }

    /// All that it has beyond `in_use`, however badly it would serve with that gone too.
    pub fn spare(&self, in_use: Amounts) -> Amounts {
        let mut all = self.whole(in_use.of(Resource::Storage));
        all.0[Resource::DiskWrites as usize] = self.disk.saturation_bytes() as f32;
        all.zip(in_use, |all, in_use| (all - in_use).max(0.0))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Demand {
    pub stored_bytes: u64,
    /// `None` if it is idle in every slot, as most are.
    pub(crate) activity: Option<Box<Activity>>,
    /// It is a guess, so the partition is not moved on the strength of it.
    pub(crate) is_guess: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Activity {
    pub cores: Series,
    pub disk_bytes: Series,
    pub leading: Leading,
}

/// What a leader needs beyond what a follower does.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Leading {
    pub cores: Series,
    pub cache_bytes: Series,
}

impl Demand {
    /// `None` if the profile is absurd.
    pub fn measured(profile: &Profile, now: Second, declared_tps: u32) -> Option<Demand> {
        let planned_tps = declared_tps as f32 * RATE_PLANNED_FOR;
        let within_rate = |load: Load| load * (planned_tps / load.transactions).min(1.0);
        if !profile.slots(now).all(|(_, load)| load.is_plausible()) {
            return None;
        }
        let slots = profile.slots(now).map(|(slot, load)| (slot, within_rate(load)));
        let working_set_bytes = profile.working_set_bytes.min(profile.stored_bytes);
        Some(Demand::new(profile.stored_bytes, working_set_bytes, slots))
    }

    /// For a partition that has no history.
    pub fn expected(size_bytes: u64, tps: u32) -> Demand {
        let stored_bytes = (size_bytes as f32 * EXPECTED_SHARE_OF_SIZE) as u64;
        let demand = Demand::ordinary(stored_bytes, tps as f32 * EXPECTED_SHARE_OF_RATE);
        Demand { is_guess: true, ..demand }
    }

    pub(crate) fn ordinary(stored_bytes: u64, tps: f32) -> Demand {
        Demand::new(stored_bytes, 0, (0..SLOTS).map(|slot| (slot, ORDINARY_TRANSACTION * tps)))
    }

    pub fn new(
        stored_bytes: u64,
        working_set_bytes: u64,
        slots: impl Iterator<Item = (usize, Load)>,
    ) -> Demand {
        let mut activity: Option<Box<Activity>> = None;
        for (slot, load) in slots {
            let activity = activity.get_or_insert_default();
            activity.cores.0[slot] = load.replica_cores;
            activity.disk_bytes.0[slot] = disk::log_bytes_on_disk(&load);
            activity.leading.cores.0[slot] = load.leader_cores;
            activity.leading.cache_bytes.0[slot] = working_set_bytes as f32;
        }
        Demand { stored_bytes, activity, is_guess: false }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.activity.is_none()
    }

    /// The most that one of its replicas needs in any slot.
    pub fn peak(&self, leads: bool) -> Amounts {
        let [cores, disk, cache] = self.activity.as_ref().map_or([0.0; 3], |it| {
            let Leading { mut cores, cache_bytes } =
                if leads { it.leading } else { Leading::default() };
            cores += &it.cores;
            [cores.max(), it.disk_bytes.max(), cache_bytes.max()]
        });
        Amounts([cores, disk, cache, self.stored_bytes as f32, 1.0])
    }
}

/// An amount in each slot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Series(pub [f32; SLOTS]);

impl Series {
    pub fn max(&self) -> f32 {
        self.0.iter().fold(0.0, |most, &it| if it > most { it } else { most })
    }

    pub fn raise_to(&mut self, other: &Series) {
        self.0.iter_mut().zip(other.0).for_each(|(it, other)| *it = it.max(other));
    }
}

impl Default for Series {
    fn default() -> Series {
        Series([0.0; SLOTS])
    }
}

impl AddAssign<&Series> for Series {
    fn add_assign(&mut self, other: &Series) {
        self.0.iter_mut().zip(other.0).for_each(|(it, other)| *it += other);
    }
}

impl SubAssign<&Series> for Series {
    fn sub_assign(&mut self, other: &Series) {
        self.0.iter_mut().zip(other.0).for_each(|(it, other)| *it -= other);
    }
}

impl Leading {
    pub fn raise_to(&mut self, other: &Leading) {
        self.cores.raise_to(&other.cores);
        self.cache_bytes.raise_to(&other.cache_bytes);
    }
}

impl AddAssign<&Leading> for Leading {
    fn add_assign(&mut self, other: &Leading) {
        self.cores += &other.cores;
        self.cache_bytes += &other.cache_bytes;
    }
}

impl SubAssign<&Leading> for Leading {
    fn sub_assign(&mut self, other: &Leading) {
        self.cores -= &other.cores;
        self.cache_bytes -= &other.cache_bytes;
    }
}
