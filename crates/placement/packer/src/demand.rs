//! What a partition asks of the nodes that hold it, and what a node can give.

use std::fmt;
use std::ops::{Index, IndexMut};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::profile::{HOURS, Load, Profile, RECENT_SLOTS, Second, WINDOW_SECONDS};
use crate::{DiskModel, FORWARDING, disk};

/// A demand has an amount for the present, for each of the two spans before, and for five parts of the coming hours.
pub const SLOTS: usize = 8;
pub const NOW: usize = 0;
const FIRST_COMING: usize = 3;
const SPAN_SECONDS: f64 = 20.0;
const PRESENT_SECONDS: f64 = 10.0;

/// Of the square root of its cores, a node must leave this much idle, and of the cores themselves the second share.
const IDLE_MIN: (f32, f32) = (0.35, 0.15);
/// Of a node's ceiling. One partition cannot be relieved by moving others.
const PARTITION_CORES_SHARE: f32 = 0.94;
/// The rest is for tenants that wake, for errors in the measurements, and for the time that relief takes.
const KNEE_CEILING: f32 = 0.8;
/// The cache holds blocks, and so more than the rows that are wanted.
const CACHE_CEILING: f32 = 0.6;
/// So disks are filled to 80%. The rest is for compactions, and for the largest move.
const STORAGE_CEILING: f32 = 0.89;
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
const LOG_BYTES_PER_CREDIT: f32 = 8192.0;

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

    /// Whether most of it moves with a leader.
    pub(crate) fn is_leaders(self) -> bool {
        matches!(self, Resource::Processor | Resource::Cache)
    }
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

impl Index<Resource> for Amounts {
    type Output = f32;

    fn index(&self, resource: Resource) -> &f32 {
        &self.0[resource as usize]
    }
}

impl IndexMut<Resource> for Amounts {
    fn index_mut(&mut self, resource: Resource) -> &mut f32 {
        &mut self.0[resource as usize]
    }
}

/// The share of its cores at which a node is full, unless its tenants have suffered sooner. Fewer cores queue
/// sooner (square-root staffing): 65% of one, 75% of two, and 85% of six or more.
pub fn processor_knee(cores: f32) -> f32 {
    1.0 - (IDLE_MIN.0 / cores.max(1.0).sqrt()).max(IDLE_MIN.1)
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
            self.cores * processor_knee(self.cores),
            self.disk.knee_bytes() as f32 * KNEE_CEILING,
            self.cache_bytes as f32 * CACHE_CEILING,
            1.0_f32.max((self.free_bytes as f32 + stored_bytes) * STORAGE_CEILING),
            self.replicas_max(),
        ];
        ceilings.iter().all(|it| (1e-3..1e18).contains(it)).then_some(Amounts(ceilings))
    }

    /// How much one partition should have at most, of a node with these `ceilings`.
    pub fn partition_ceilings(&self, mut ceilings: Amounts) -> Amounts {
        ceilings[Resource::Processor] *= PARTITION_CORES_SHARE;
        ceilings[Resource::Cache] = self.cache_bytes as f32 * CACHE_CEILING;
        ceilings
    }

    /// The rows that fill a node which holds `stored_bytes` of them in files of `used_bytes`, and refuses growth
    /// after `spare_bytes` more. A byte of rows takes `ratio` bytes of the disk.
    pub fn storage_ceiling(
        &self,
        stored_bytes: f32,
        used_bytes: u64,
        spare_bytes: i64,
        ratio: f32,
    ) -> f32 {
        let (free, used) = (self.free_bytes as f32, used_bytes as f32);
        let usable = (free - (1.0 - STORAGE_CEILING) * (free + used)).min(spare_bytes as f32);
        (stored_bytes + usable / ratio).max(1.0)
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
    /// So the partition is not moved on the strength of it.
    pub is_guess: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Activity {
    replica_cores: Series,
    log_bytes: Series,
    /// What a leader needs beyond what a follower does.
    leader_cores: Series,
    cache_bytes: Series,
}

impl Activity {
    /// Adds so much of another's replica, of its leader's work, and of its cache.
    pub fn add(&mut self, other: &Activity, [replica, work, cache]: [f32; 3]) {
        self.replica_cores.add(&other.replica_cores, replica);
        self.log_bytes.add(&other.log_bytes, replica);
        self.leader_cores.add(&other.leader_cores, work);
        self.cache_bytes.add(&other.cache_bytes, cache);
    }

    pub fn amounts(
        &self,
        stored_bytes: f32,
        replicas: f32,
        of: impl Fn(&Series) -> f32,
    ) -> Amounts {
        let mut cores = self.replica_cores;
        cores.add(&self.leader_cores, 1.0);
        Amounts([of(&cores), of(&self.log_bytes), of(&self.cache_bytes), stored_bytes, replicas])
    }
}

impl Demand {
    /// By its last few seconds and its whole day. `None` if the profile is absurd.
    pub fn measured(profile: &Profile, now: Second, declared_tps: u32) -> Option<Demand> {
        let present = profile.mean(now, PRESENT_SECONDS);
        Demand::forecast(profile, now, declared_tps, present, HOURS as usize)
    }

    /// The coming `hours` are expected to be like yesterday's. Bulk loads count for nothing, since they end.
    pub fn forecast(
        profile: &Profile,
        now: Second,
        declared_tps: u32,
        present: Load,
        hours: usize,
    ) -> Option<Demand> {
        let (mut loads, hours) = ([Load::default(); SLOTS], hours.min(HOURS as usize - 1));
        let windows_in_a_span = (SPAN_SECONDS / WINDOW_SECONDS) as usize;
        loads[NOW] = Some(present).filter(Load::is_plausible)?;
        for (slot, load) in profile.slots(now) {
            let load = Some(load).filter(Load::is_plausible)?;
            match slot.checked_sub(RECENT_SLOTS).map(|age| (HOURS as usize - age) % HOURS as usize)
            {
                _ if load.is_bulk() => {}
                None if 1 + slot / windows_in_a_span < FIRST_COMING => {
                    loads[1 + slot / windows_in_a_span] += load * (1.0 / windows_in_a_span as f32);
                }
                Some(ahead) if ahead <= hours => {
                    let part =
                        &mut loads[FIRST_COMING + ahead * (SLOTS - FIRST_COMING) / (hours + 1)];
                    *part = part.max(load);
                }
                _ => {}
            }
        }
        let planned_tps = declared_tps as f32 * RATE_PLANNED_FOR;
        let within_rate = |load: Load| {
            let credits = load.transactions.max(load.log_bytes / LOG_BYTES_PER_CREDIT);
            load * (planned_tps / credits).min(1.0)
        };
        let loads = loads.into_iter().map(within_rate).enumerate();
        let loads = loads.filter(|(_, load)| *load != Load::default() && !load.is_bulk());
        let working_set_bytes = profile.working_set_bytes.min(profile.stored_bytes);
        Some(Demand::new(profile.stored_bytes, working_set_bytes, loads))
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
            activity.replica_cores.0[slot] = load.replica_cores;
            activity.log_bytes.0[slot] = disk::log_bytes_on_disk(&load);
            activity.leader_cores.0[slot] = load.leader_cores;
            activity.cache_bytes.0[slot] = working_set_bytes as f32;
        }
        Demand { stored_bytes, activity, is_guess: false }
    }

    /// Has its leader's node do the gateway's work too, for the share of its transactions that is `forwarded`.
    pub fn add_forwarding(&mut self, forwarded: f32) {
        if let Some(Activity { leader_cores, .. }) = self.activity.as_deref_mut() {
            let own = *leader_cores;
            leader_cores.add(&own, forwarded * (FORWARDING.0 + FORWARDING.1 - 1.0));
        }
    }

    /// Now or a moment ago.
    pub(crate) fn is_in_use(&self) -> bool {
        let has_work = |it: &Activity| it.leader_cores.0[..FIRST_COMING].iter().any(|&it| it > 0.0);
        self.activity.as_deref().is_some_and(has_work)
    }

    /// Both now and half a minute ago, unlike a tenant that has only woken for a visit.
    pub(crate) fn is_in_lasting_use(&self) -> bool {
        self.activity.as_deref().is_some_and(|it| it.leader_cores.lasting() > 0.0)
    }

    /// The most that one of its replicas needs in any slot.
    pub fn peak(&self, leads: bool) -> Amounts {
        let mut activity = Activity::default();
        self.activity.iter().for_each(|it| activity.add(it, [1.0, leads.into(), leads.into()]));
        activity.amounts(self.stored_bytes as f32, 1.0, |it| it.max(Slots::All))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Slots {
    Now,
    /// Now, and the coming hours.
    Coming,
    All,
}

/// An amount in each slot.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Series([f32; SLOTS]);

impl Series {
    pub fn max(&self, slots: Slots) -> f32 {
        let first = match slots {
            Slots::Now => SLOTS,
            Slots::Coming => FIRST_COMING,
            Slots::All => 0,
        };
        self.0[first..].iter().fold(self.0[NOW].max(0.0), |most, &it| most.max(it))
    }

    pub fn lasting(&self) -> f32 {
        self.0[..FIRST_COMING].iter().fold(f32::MAX, |least, &it| least.min(it)).max(0.0)
    }

    fn add(&mut self, other: &Series, times: f32) {
        self.0.iter_mut().zip(other.0).for_each(|(it, other)| *it += other * times);
    }
}
