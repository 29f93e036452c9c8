//! What one node carries in each slot, now and after the worst failure of another.

use std::collections::{BTreeMap, BTreeSet};

use crate::demand::{Activity, Amounts, Demand, Leading, Series};
use crate::profile::RECENT_SLOTS;

/// What a replica is to its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leader,
    /// It is asked to lead if that node fails.
    HeirTo(usize),
    Follower,
}

#[derive(Clone)]
pub struct Bin {
    /// `None` for a node that takes no part: it is down, being drained, or has said nothing sensible.
    pub ceilings: Option<Amounts>,
    pub partitions: BTreeSet<usize>,
    pub stored_bytes: f64,
    load: Activity,
    /// What it would inherit from each node, and the most from any one.
    legacies: BTreeMap<usize, Leading>,
    worst_legacy: Leading,
    /// Of the resources that vary by slot.
    peaks: [f32; 3],
}

impl Bin {
    pub fn new(ceilings: Option<Amounts>) -> Bin {
        let (partitions, stored_bytes, load, legacies, worst_legacy, peaks) = Default::default();
        Bin { ceilings, partitions, stored_bytes, load, legacies, worst_legacy, peaks }
    }

    pub fn add(&mut self, partition: usize, demand: &Demand, role: Role) {
        self.partitions.insert(partition);
        self.stored_bytes += demand.stored_bytes as f64;
        let Some(activity) = &demand.activity else { return };
        self.load.cores += &activity.cores;
        self.load.disk_bytes += &activity.disk_bytes;
        match role {
            Role::Leader => self.load.leading += &activity.leading,
            Role::HeirTo(leader) => {
                let legacy = self.legacies.entry(leader).or_default();
                *legacy += &activity.leading;
                self.worst_legacy.raise_to(legacy);
            }
            Role::Follower => {}
        }
        self.peaks = self.series().each_ref().map(Series::max);
    }

    pub fn remove(&mut self, partition: usize, demand: &Demand, role: Role) {
        self.partitions.remove(&partition);
        self.stored_bytes -= demand.stored_bytes as f64;
        let Some(activity) = &demand.activity else { return };
        self.load.cores -= &activity.cores;
        self.load.disk_bytes -= &activity.disk_bytes;
        match role {
            Role::Leader => self.load.leading -= &activity.leading,
            Role::HeirTo(leader) => {
                *self.legacies.entry(leader).or_default() -= &activity.leading;
                self.worst_legacy = Leading::default();
                self.legacies.values().for_each(|legacy| self.worst_legacy.raise_to(legacy));
            }
            Role::Follower => {}
        }
        self.peaks = self.series().each_ref().map(Series::max);
    }

    /// The most of each resource that it uses in any slot.
    pub fn peaks(&self) -> Amounts {
        let [cores, disk, cache] = self.peaks;
        Amounts([cores, disk, cache, self.stored_bytes as f32, self.partitions.len() as f32])
    }

    /// The share of each ceiling that is reached in the worst slot.
    pub fn fullness(&self) -> Amounts {
        self.shares(self.peaks, 0.0, 0)
    }

    /// Of the processor and the cache, if `share` of its replicas were lost, and none of its leading.
    pub fn fullness_without_followers(&self, share: f32) -> Amounts {
        let mut cores = Series(self.load.cores.0.map(|cores| cores * (1.0 - share)));
        cores += &self.load.leading.cores;
        let peaks = [cores.max(), 0.0, self.load.leading.cache_bytes.max()];
        let Amounts([cores, _, cache, ..]) = self.shares(peaks, 0.0, 0);
        Amounts([cores, 0.0, cache, 0.0, 0.0])
    }

    pub fn fullness_with(&self, demand: &Demand, role: Role) -> Amounts {
        let peaks = demand.activity.as_ref().map_or(self.peaks, |activity| {
            let mut legacy = self.worst_legacy;
            match role {
                Role::Leader => legacy += &activity.leading,
                Role::HeirTo(leader) => {
                    let mut from_leader = self.legacies.get(&leader).copied().unwrap_or_default();
                    from_leader += &activity.leading;
                    legacy.raise_to(&from_leader);
                }
                Role::Follower => {}
            }
            let [mut cores, mut disk, cache] = self.series_after(legacy);
            cores += &activity.cores;
            disk += &activity.disk_bytes;
            [cores.max(), disk.max(), cache.max()]
        });
        self.shares(peaks, demand.stored_bytes as f64, 1)
    }

    /// Like [`Bin::fullness`], but only of load that has lasted until now or comes round each day.
    /// A burst that is over keeps a node from being given more, and is no reason to move anything.
    pub fn pressure(&self) -> Amounts {
        self.pressure_after(self.worst_legacy)
    }

    /// The same while no other node has failed.
    pub fn own_pressure(&self) -> Amounts {
        self.pressure_after(Leading::default())
    }

    fn pressure_after(&self, legacy: Leading) -> Amounts {
        let lasting = |series: Series| {
            let hours = series.0[RECENT_SLOTS..].iter().copied();
            hours.fold(series.0[0].min(series.0[1]), f32::max)
        };
        self.shares(self.series_after(legacy).map(lasting), 0.0, 0)
    }

    /// What has been in use throughout the latest `windows`.
    pub fn in_use(&self, windows: usize) -> Amounts {
        let least = |series: Series| series.0[..windows].iter().copied().fold(f32::MAX, f32::min);
        let [cores, disk, cache] = self.series_after(Leading::default()).map(least);
        Amounts([cores, disk, cache, self.stored_bytes as f32, self.partitions.len() as f32])
    }

    /// How far it is past `limit`, summed over slots and resources, so that any relief shows.
    pub fn excess(&self, limit: f32) -> f32 {
        let Some(ceilings) = self.ceilings else { return 0.0 };
        let over = |share: f32| (share - limit).max(0.0);
        let varying = self.series().into_iter().zip(ceilings.0).map(|(series, ceiling)| {
            series.0.iter().map(|amount| over(amount / ceiling)).sum::<f32>()
        });
        varying.chain(self.fullness().0[3..].iter().copied().map(over)).sum()
    }

    fn series(&self) -> [Series; 3] {
        self.series_after(self.worst_legacy)
    }

    fn series_after(&self, mut leading: Leading) -> [Series; 3] {
        leading += &self.load.leading;
        leading.cores += &self.load.cores;
        [leading.cores, self.load.disk_bytes, leading.cache_bytes]
    }

    fn shares(&self, [cores, disk, cache]: [f32; 3], more_bytes: f64, more: usize) -> Amounts {
        let (stored, replicas) = (self.stored_bytes + more_bytes, self.partitions.len() + more);
        let amounts = Amounts([cores, disk, cache, stored as f32, replicas as f32]);
        let share = |ceilings| amounts.zip(ceilings, |amount, ceiling| amount / ceiling);
        self.ceilings.map(share).unwrap_or_default()
    }
}
