//! Every partition's profile, kept up from the nodes' readings.
//!
//! A profile belongs to the partition and not to a node, so it survives moves. Those that have
//! changed are written to the directory now and then, so it survives restarts but for a short gap.
//!
//! A meter times only statements. The gateway, the network, consensus and the store work for all
//! tenants at once, so the whole fleet's processor time is shared out in proportion to what was
//! timed. It counts at the packer's price, which is what the same work would take on a full node. One
//! factor for all nodes keeps a partition's cost the same wherever it is moved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_layout::{PartitionId, TenantId};
use rookery_packer::{
    Capacity, FORWARDING_SHARE, Load, PooledProfile, Processors, Profile, Second,
};
use rookery_runtime::{Moment, NodeId};
use rookery_transaction::Usage;

use super::Division;
use super::pins::Pins;
use crate::api::{DatabaseProfile, PartitionProfile};
use crate::directory::roles::Autopilot;
use crate::directory::rows::Rows;
use crate::node::agent;
use crate::node::machine::{Briefing, Reading, Readings};
use crate::{Error, Result};

const READING_PATIENCE: Duration = Duration::from_secs(1);
const SAVE_PAUSE: Duration = Duration::from_secs(20);
const PRESENT_SECONDS: f64 = 10.0;
const LATEST_HALF_LIFE_SECONDS: f64 = 2.0;
const PROFILES_PER_COMMIT_MAX: usize = 256;

/// What a replica spends on an entry, before the fleet's factor is applied.
const ENTRY_SECONDS: f64 = 10e-6;
const ROW_SECONDS: f64 = 2e-6;
const BYTE_SECONDS: f64 = 3e-9;
const REPLICAS: f64 = 3.0;
/// Past the upper bound the fleet is nearly idle, and what it spends is not its tenants' doing.
const OVERHEAD: std::ops::RangeInclusive<f64> = 0.25..=6.0;
/// The leaders on a node cost at most this multiple of what that node spent, gateways elsewhere
/// included. On a node that is overloaded the meters also count the time that threads were put aside.
const SPENT_ELSEWHERE_MAX: f64 = 1.5;
/// A reading of fewer says less of the share that crosses partitions.
const TRANSACTIONS_AS_SAMPLE: f32 = 30.0;
/// What each round keeps of the earlier ones' sums.
const MEMORY: f64 = 0.8;

#[derive(Default)]
pub struct Census {
    partitions: BTreeMap<PartitionId, Counted>,
    /// Every node has been asked for what happened up to here.
    now: Second,
    /// What each node last said of itself.
    capacities: BTreeMap<NodeId, Capacity>,
    pub(super) processors: Processors,
    /// When any tenant last did anything.
    stirred_at: Second,
    /// Of the tenants whose rows are being moved.
    pub(super) divisions: BTreeMap<TenantId, Division>,
    pub(super) pins: Pins,
    is_loaded: bool,
    unsaved: BTreeSet<PartitionId>,
    saved_at: Moment,
    spent_seconds: f64,
    timed_seconds: f64,
    priced_seconds: f64,
    overhead: Option<f64>,
    /// Nodes are being emptied. That takes time which is not the tenants' own, and will end.
    pub(super) is_emptying: bool,
}

#[derive(Default)]
struct Counted {
    profile: Profile,
    /// Over its latest readings, and when the last of them was.
    latest: (Load, Second),
    /// It had a reading in the round before that, too.
    has_lasted: bool,
    cache_misses: u64,
    leader: Option<NodeId>,
    /// Its transactions, and those that crossed partitions, at the last reading.
    tally: Option<(u64, u64)>,
    /// When it last had a large transaction open.
    staged_at: Second,
    spared_until: Second,
}

impl Census {
    /// The time to ask profiles about.
    pub fn now(&self) -> Second {
        self.now
    }

    /// `None` for a partition that has yet to be measured.
    pub fn profile(&self, partition: PartitionId) -> Option<&Profile> {
        self.partitions.get(&partition).map(|counted| &counted.profile)
    }

    /// What it has used over the last few seconds.
    pub fn present(&self, profile: &Profile) -> Load {
        profile.mean(self.now, PRESENT_SECONDS)
    }

    /// Like [`Census::present`], but it follows a change within two or three rounds.
    pub fn latest(&self, partition: PartitionId) -> Load {
        self.partitions.get(&partition).map(|it| it.latest_at(self.now)).unwrap_or_default()
    }

    /// Whether it did anything in both of the last rounds, other than a bulk load. That ends, and so do the compactions
    /// after it, whereas a leader that was moved for their sake may then be pinned where it went.
    pub fn has_traffic(&self, partition: PartitionId) -> bool {
        let latest = self.partitions.get(&partition).filter(|it| it.has_lasted).map(|it| it.latest);
        latest.is_some_and(|(load, at)| at == self.now && !load.is_bulk())
    }

    /// Of all partitions with lasting traffic that is no bulk load.
    pub fn lasting_tps(&self) -> f32 {
        let profiles = self.partitions.values().map(|counted| &counted.profile);
        let loads = profiles.filter(|it| it.is_in_use(self.now)).map(|it| self.present(it));
        loads.filter(|load| !load.is_bulk()).map(|load| load.transactions).sum()
    }

    /// Takes up the profile of a partition that has come from another cell.
    pub fn adopt(&mut self, partition: PartitionId, profile: Profile) {
        self.partitions.insert(partition, Counted { profile, ..Counted::default() });
    }

    pub(super) fn bequeath(&mut self, partition: PartitionId, estate: &PooledProfile, share: f32) {
        self.partitions.entry(partition).or_default().profile.inherit(estate, share, self.now);
        self.unsaved.insert(partition);
    }

    /// The node that was last seen to lead it.
    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        self.partitions.get(&partition)?.leader
    }

    /// Whether it is in the midst of large transactions, which a move would throw away.
    pub fn is_loading(&self, partition: PartitionId) -> bool {
        let is_lately = |at: Second| (0.0..PRESENT_SECONDS).contains(&(self.now.0 - at.0));
        self.partitions.get(&partition).is_some_and(|counted| is_lately(counted.staged_at))
    }

    /// Whether sessions hold advisory locks there, which a move would take from them.
    pub fn is_spared(&self, partition: PartitionId) -> bool {
        self.partitions.get(&partition).is_some_and(|counted| counted.spared_until.0 > self.now.0)
    }

    pub fn capacity(&self, node: NodeId) -> Option<Capacity> {
        self.capacities.get(&node).cloned()
    }

    /// Whether the latest slots of every profile are empty.
    pub fn is_quiet(&self) -> bool {
        self.now.0 - self.stirred_at.0 > PRESENT_SECONDS
    }

    /// Returns the cores that each node's replicas asked of it.
    fn count(&mut self, now: Second, nodes: &[(NodeId, Readings)]) -> BTreeMap<NodeId, f32> {
        (self.spent_seconds, self.timed_seconds) =
            (self.spent_seconds * MEMORY, self.timed_seconds * MEMORY);
        self.priced_seconds *= MEMORY;
        for (_, readings) in nodes {
            let price = readings.cpu_use.map_or(1.0, |cpu| self.processors.price(&cpu));
            self.priced_seconds += readings.cpu_time.as_secs_f64() * f64::from(price);
            self.spent_seconds += readings.cpu_time.as_secs_f64();
            for Reading { usage, .. } in &readings.partitions {
                self.timed_seconds += usage.busy.as_secs_f64() + REPLICAS * replica_seconds(usage);
            }
        }
        // Statements share nothing on a fuller node, so what was timed is never cheaper there.
        let seconds = self.priced_seconds.max(self.timed_seconds.min(self.spent_seconds));
        let most = self.overhead.filter(|_| self.is_emptying).unwrap_or(*OVERHEAD.end());
        let overhead =
            (seconds / self.timed_seconds.max(f64::EPSILON)).clamp(*OVERHEAD.start(), most);
        self.overhead = Some(overhead);
        let (mut asked, mut loads) = (BTreeMap::<NodeId, f32>::new(), Vec::new());
        for &(node, Readings { elapsed, cpu_time, ref capacity, ref partitions, .. }) in nodes {
            let busy: Duration = partitions.iter().map(|it| it.usage.busy).sum();
            let most = cpu_time.div_duration_f64(busy) * SPENT_ELSEWHERE_MAX;
            let overhead = overhead.min(most).max(*OVERHEAD.start());
            match capacity {
                Some(capacity) => self.capacities.insert(node, capacity.clone()),
                None => self.capacities.remove(&node),
            };
            for reading in partitions.iter().filter(|it| !it.partition.is_directory()) {
                self.stirred_at = now;
                self.unsaved.insert(reading.partition);
                let counted = self.partitions.entry(reading.partition).or_default();
                (counted.leader, counted.has_lasted) = (Some(node), counted.latest.1 == self.now);
                let load = counted.take(now, elapsed.as_secs_f64().max(1e-3), reading, overhead);
                *asked.entry(node).or_default() += load.leader_cores;
                loads.push((reading.partition, load));
                let entries = self.pins.latest_shares(reading.partition);
                for (gateway, share) in entries.filter(|it| it.0 != node) {
                    *asked.entry(gateway).or_default() +=
                        FORWARDING_SHARE * share * load.leader_cores;
                }
                for &voter in &reading.voters {
                    *asked.entry(voter).or_default() += load.replica_cores;
                }
            }
        }
        let machines = nodes.iter().filter_map(|(node, readings)| {
            Some((*node, asked.get(node).copied().unwrap_or_default(), readings.cpu_use?))
        });
        self.processors.observe(&Vec::from_iter(machines));
        if self.processors.has_just_surged() {
            // A mean with earlier rounds would make nodes seem to have room, and leaders seem small.
            for (partition, load) in loads {
                self.partitions.entry(partition).and_modify(|it| it.latest = (load, now));
            }
        }
        self.now = now;
        let divisions = std::mem::take(&mut self.divisions);
        divisions.values().for_each(|division| division.provide_for_newborn(self));
        self.divisions = divisions;
        asked
    }
}

fn replica_seconds(usage: &Usage) -> f64 {
    usage.entries as f64 * ENTRY_SECONDS
        + usage.rows_written as f64 * ROW_SECONDS
        + usage.log_bytes as f64 * BYTE_SECONDS
}

/// What is left of a load after so long.
fn halvings(seconds: f64) -> f32 {
    (-seconds.max(0.0) / LATEST_HALF_LIFE_SECONDS).exp2() as f32
}

impl Counted {
    fn latest_at(&self, now: Second) -> Load {
        self.latest.0 * halvings(now.0 - self.latest.1.0)
    }

    fn take(&mut self, now: Second, seconds: f64, reading: &Reading, overhead: f64) -> Load {
        let Reading { usage, tally, stored_bytes, working_set_bytes, .. } = *reading;
        let tally = (tally.committed, tally.cross_partition);
        let before = self.tally.replace(tally).unwrap_or(tally);
        let (transactions, crossed) =
            (tally.0.saturating_sub(before.0), tally.1.saturating_sub(before.1));
        self.cache_misses += usage.cache_misses;
        if reading.is_staging {
            self.staged_at = now;
        }
        self.spared_until = Second(now.0 + reading.reprieve.as_secs_f64());
        let profile = &mut self.profile;
        profile.stored_bytes = stored_bytes;
        profile.working_set_bytes = working_set_bytes.unwrap_or(profile.working_set_bytes);
        if transactions > 0 {
            let crossing = (crossed as f32 / transactions as f32).min(1.0);
            let weight = (transactions as f32 / TRANSACTIONS_AS_SAMPLE).min(1.0);
            profile.crossing += (crossing - profile.crossing) * (1.0 - MEMORY as f32) * weight;
        }
        let rate = |amount: f64| (amount / seconds) as f32;
        let load = Load {
            leader_cores: rate(usage.busy.as_secs_f64() * overhead),
            replica_cores: rate(replica_seconds(&usage) * overhead),
            transactions: rate(transactions as f64),
            commits: rate(usage.entries as f64),
            log_bytes: rate(usage.log_bytes as f64),
            rows_written: rate(usage.rows_written as f64),
        };
        profile.record(now, seconds, load);
        self.latest = (self.latest_at(now), now);
        self.latest.0 += load * (1.0 - halvings(seconds));
        load
    }
}

impl Autopilot {
    pub(super) async fn take_census(&self) -> Result<()> {
        let (env, census) = (self.cluster().env(), &self.directory.census);
        if !census.lock().is_loaded {
            let profiles = Rows::snapshot(&self.leader)?.profiles().await?.into_iter();
            let counted = |(id, profile)| (id, Counted { profile, ..Counted::default() });
            let partitions = profiles.map(counted).collect();
            *census.lock() = Census { partitions, is_loaded: true, ..Census::default() };
        }
        let now = Second(env.wall_clock().0 as f64 / 1e6);
        let is_active = !census.lock().is_quiet();
        let slow_nodes = self.monitor().health.slow().map(|(node, _)| node).collect();
        let request = agent::Request::Readings(Briefing { is_active, slow_nodes });
        let answers = self.agent().ask_all(&request, READING_PATIENCE).await;
        let answers = answers.into_iter().filter_map(|(node, it)| Some((node.id, it.ok()?)));
        let answers: Vec<_> = answers.collect();
        self.monitoring().watch(&answers);
        census.lock().pins.observe(&answers);
        let asked = census.lock().count(now, &answers);
        self.take_vitals(&answers, &asked);
        if env.now() - census.lock().saved_at >= SAVE_PAUSE {
            census.lock().saved_at = env.now();
            self.save_profiles().await?;
        }
        Ok(())
    }

    pub(in crate::directory) fn profile(&self, name: &str) -> Result<DatabaseProfile> {
        let record = self.agent().mirror.tenant(name).ok_or_else(|| Error::no_database(name))?;
        let census = self.directory.census.lock();
        let partitions = record.serving().filter_map(|partition| {
            let (profile, leader) = (census.profile(partition.id)?, census.leader(partition.id));
            Some(PartitionProfile {
                id: partition.id.0,
                leader: leader.map(|node| self.agent().name_of(node)),
                stored_bytes: profile.stored_bytes,
                working_set_bytes: profile.working_set_bytes,
                cache_misses: census.partitions[&partition.id].cache_misses,
                now: census.present(profile),
                peak: profile.peak(census.now()),
            })
        });
        let held = record.is_held(self.cluster().env().wall_clock());
        Ok(DatabaseProfile { held, partitions: partitions.collect() })
    }

    async fn save_profiles(&self) -> Result<()> {
        let tenants = self.agent().mirror.tenants();
        let known: BTreeSet<_> =
            tenants.iter().flat_map(|record| &record.partitions).map(|it| it.id).collect();
        let changed: Vec<_> = {
            let members = self.agent().roster();
            let Census { partitions, capacities, processors, unsaved, now, divisions, .. } =
                &mut *self.directory.census.lock();
            divisions.retain(|id, division| {
                !division.is_older_than(*now, SAVE_PAUSE)
                    || tenants.iter().any(|record| record.id == *id && record.splitting)
            });
            capacities.retain(|&node, _| members.iter().any(|member| member.id == node));
            processors.retain(|node| capacities.contains_key(&node));
            let before = |id: &PartitionId| known.last().is_some_and(|newest| id < newest);
            partitions.retain(|id, counted| {
                counted.profile.forget(*now);
                // One that is newer than any in the mirror is not dropped, but yet to be heard of.
                known.contains(id) || !before(id)
            });
            let changed = std::mem::take(unsaved).into_iter().filter(|id| known.contains(id));
            changed.filter_map(|id| Some((id, partitions.get(&id)?.profile.clone()))).collect()
        };
        for changed in changed.chunks(PROFILES_PER_COMMIT_MAX) {
            let mut rows = Rows::locking(&self.leader).await?;
            for (partition, profile) in changed {
                rows.set_profile(*partition, profile).await?;
            }
            rows.commit().await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rookery_packer::CpuUse;
    use rookery_transaction::Tally;

    use super::*;

    const TENANT: PartitionId = PartitionId(7);

    /// Two seconds in which the tenant commits so many transactions of so many rows, each in a millisecond.
    fn round(census: &mut Census, transactions: u64, rows: u64) {
        let (busy, elapsed) = (Duration::from_millis(transactions), Duration::from_secs(2));
        let before = census.partitions.get(&TENANT).and_then(|it| it.tally).unwrap_or_default();
        let reading = Reading {
            partition: TENANT,
            voters: vec![NodeId(1)],
            usage: Usage { busy, rows_written: transactions * rows, ..Usage::default() },
            latencies: Default::default(),
            crossed: 0,
            tally: Tally { committed: before.0 + transactions, ..Tally::default() },
            stored_bytes: 0,
            counted_bytes: 0,
            working_set_bytes: None,
            is_staging: false,
            reprieve: Duration::ZERO,
        };
        let readings = Readings {
            elapsed,
            cpu_time: busy,
            cpu_use: Some(CpuUse { cores: 1.0, processors: 1.0, ..CpuUse::default() }),
            partitions: Vec::from_iter((transactions > 0).then_some(reading)),
            ..Readings::default()
        };
        census.count(Second(census.now.0 + 2.0), &[(NodeId(1), readings)]);
    }

    #[test]
    fn neither_a_bulk_load_nor_traffic_that_has_ended_is_there_to_be_balanced() {
        let mut census = Census::default();
        let seen =
            [(50, 1000), (50, 1000), (0, 0), (900, 2), (900, 2), (0, 0)].map(|(count, rows)| {
                round(&mut census, count, rows);
                census.has_traffic(TENANT)
            });
        assert_eq!(seen, [false, false, false, false, true, false]);
    }

    #[test]
    fn a_load_that_has_just_surged_counts_in_full() {
        let mut census = Census::default();
        [200, 200, 200, 1200].into_iter().for_each(|count| round(&mut census, count, 2));
        assert_eq!(census.latest(TENANT).transactions, 600.0);
    }
}
