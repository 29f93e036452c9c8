//! Every partition's profile, kept up from the nodes' readings.
//!
//! A profile belongs to the partition and not to a node, so it survives moves. Those that have
//! changed are written to the directory now and then, so it survives restarts but for a short gap.
//!
//! It records work, at the packer's prices, and only the tenant's own: what a move writes is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_layout::{PartitionId, TenantId};
use rookery_packer::{
    Amounts, COSTLY_MISSES_PER_TRANSACTION, Capacity, Experience, FORWARDING, Knees, LIMIT_SECONDS,
    Load, PooledProfile, Prices, Profile, Resource, Second, Work, processor_knee,
};
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, NodeId};

use super::pins::Pins;
use super::{Division, Eviction};
use crate::api::{DatabaseProfile, PartitionProfile};
use crate::connections::LastingPool;
use crate::directory::roles::Autopilot;
use crate::directory::rows::{Rows, Single};
use crate::node::agent;
use crate::node::machine::{Briefing, Bulletin, Reading, Readings, Supplement};
use crate::record::PartitionRecord;
use crate::{Error, Result};

const READING_PATIENCE: Duration = Duration::from_secs(1);
const SAVE_PAUSE: Duration = Duration::from_secs(20);
const PRESENT_SECONDS: f64 = 10.0;
const LATEST_HALF_LIFE_SECONDS: f64 = 5.0;
const PROFILES_PER_COMMIT_MAX: usize = 256;

/// On a node that is overloaded, meters also count the time for which threads were put aside.
const TIMED_SHARE_MAX: f32 = 0.9;
/// A node's load has jumped, and earlier rounds say nothing of it, if it changes by this factor and so many cores.
const JUMP_FACTOR: f32 = 1.3;
const JUMP_CORES: f32 = 0.03;
/// A node that has less than it is asked for does less too, by an unknown amount. It is taken to be this.
const SWAMPED_FACTOR: f32 = 1.5;
const SWAMPED_UTILIZATION: f32 = 0.9;
const SWAMPED_WORK_MIN: f32 = 0.6;
/// A partition with fewer transactions a second often has none in a round.
const SPORADIC_TPS_MAX: f32 = 5.0;
/// What a copy or a bulk load has written is compacted for so long.
const AFTERMATH_SECONDS: f64 = 10.0;
/// The bytes that a byte of rows is taken to need on a disk. The log and small files make a nearly empty one seem worse.
const DISK_RATIO: std::ops::RangeInclusive<f32> = 0.3..=1.0;
/// A reading of fewer says less of the share that crosses partitions.
const TRANSACTIONS_AS_SAMPLE: f32 = 30.0;
/// What each round keeps of the earlier ones' sums.
const MEMORY: f64 = 0.8;
/// The same for the rounds in which misses made a partition late. Seven in a row are most, which a cold start is not.
const MISSES_MEMORY: f32 = 0.9;

#[derive(Default)]
pub struct Census {
    partitions: BTreeMap<PartitionId, Counted>,
    /// Every node has been asked for what happened up to here.
    now: Second,
    machines: BTreeMap<NodeId, Machine>,
    prices: Prices,
    /// All nodes' work of the last round, before it is priced.
    pub(super) counted_cores: f32,
    knees: Knees,
    /// Of the last day.
    pub(super) evictions: Vec<Eviction>,
    /// When any tenant last did anything.
    stirred_at: Second,
    /// Of the tenants whose rows are being moved.
    pub(super) divisions: BTreeMap<TenantId, Division>,
    pub(super) pins: Pins,
    /// Of the partitions of split tenants. Connections are counted by those.
    homes: BTreeMap<PartitionId, PartitionId>,
    is_loaded: bool,
    unsaved: BTreeSet<PartitionId>,
    saved_at: Moment,
}

/// What a node last said of itself, and what has been made of that.
#[derive(Default)]
struct Machine {
    capacity: Option<Capacity>,
    supplement: Option<Supplement>,
    heard_at: Second,
    /// When it last took part in a copy or a bulk load.
    disturbed_at: Second,
    /// The cores of its work, over its latest rounds.
    cores: f32,
    has_jumped: bool,
    seems_swamped: bool,
    is_swamped: bool,
    misses_per_transaction: f32,
}

#[derive(Default)]
struct Counted {
    profile: Profile,
    /// Over its latest readings, and when the last of them was.
    latest: (Load, Second),
    /// It had a reading in the round before that, too.
    has_lasted: bool,
    cache_misses: u64,
    /// The share of its latest rounds in which it missed the cache, and was over the limit.
    late_with_misses: f32,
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

    /// What its clients are taken to ask of it now. A burst of one round counts only by its mean.
    pub fn offered(&self, partition: PartitionId) -> Load {
        let Some(counted) = self.partitions.get(&partition) else { return Load::default() };
        let (machine, (latest, at)) =
            (counted.leader.and_then(|it| self.machines.get(&it)), counted.latest);
        let load = match () {
            () if self.has_traffic(partition)
                || machine.is_some_and(|it| it.heard_at == at && at < self.now) =>
            {
                latest
            }
            () if latest.transactions > SPORADIC_TPS_MAX && at < self.now => Load::default(),
            () => counted
                .latest_at(self.now)
                .min(counted.profile.mean(self.now, 3.0 * PRESENT_SECONDS)),
        };
        // A partition that is yet to be filled has only what it inherits.
        let load = if at == Second::default() { self.present(&counted.profile) } else { load };
        load * if machine.is_some_and(|it| it.is_swamped) { SWAMPED_FACTOR } else { 1.0 }
    }

    /// Whether it did anything in both of the last rounds, other than a bulk load. That ends, and so do the compactions
    /// after it, whereas a leader that was moved for their sake may then be pinned where it went.
    pub fn has_traffic(&self, partition: PartitionId) -> bool {
        let latest = self.partitions.get(&partition).filter(|it| it.has_lasted).map(|it| it.latest);
        latest.is_some_and(|(load, at)| at == self.now && !load.is_bulk())
    }

    /// Whether misses of the cache keep making it late.
    pub(super) fn suffers_from_misses(&self, partition: PartitionId) -> bool {
        self.partitions.get(&partition).is_some_and(|it| {
            it.late_with_misses > 0.5 && self.now.0 - it.latest.1.0 < PRESENT_SECONDS
        })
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
        self.machines.get(&node)?.capacity.clone()
    }

    pub fn measured_nodes(&self) -> Vec<NodeId> {
        self.machines.iter().filter(|it| it.1.capacity.is_some()).map(|it| *it.0).collect()
    }

    /// Whether the load of some node has just changed, or is too much for it.
    pub fn is_unsteady(&self) -> bool {
        self.machines.values().any(|it| it.heard_at == self.now && (it.has_jumped || it.is_swamped))
    }

    /// Whether some node is asked for more than it does.
    pub(super) fn is_any_swamped(&self) -> bool {
        self.machines.values().any(|it| it.heard_at == self.now && it.is_swamped)
    }

    /// Whether it took part in a copy or a bulk load in the last round.
    pub(super) fn is_disturbed(&self, node: NodeId) -> bool {
        self.machines.get(&node).is_some_and(|it| it.disturbed_at == self.now)
    }

    /// How much makes each node full, given all `partitions`.
    pub(super) fn ceilings<'a>(
        &self,
        partitions: impl Iterator<Item = &'a PartitionRecord>,
    ) -> BTreeMap<NodeId, Amounts> {
        let (mut stored, mut cached) =
            (BTreeMap::<NodeId, f32>::new(), BTreeMap::<NodeId, f32>::new());
        for (record, Counted { profile, leader, .. }) in
            partitions.filter_map(|it| Some((it, self.partitions.get(&it.id)?)))
        {
            record
                .replicas
                .iter()
                .for_each(|&it| *stored.entry(it).or_default() += profile.stored_bytes as f32);
            if let Some(leader) = leader.filter(|_| profile.was_used_lately(self.now)) {
                *cached.entry(leader).or_default() +=
                    profile.working_set_bytes.min(profile.stored_bytes) as f32;
            }
        }
        let of = |all: &BTreeMap<NodeId, f32>, node| all.get(node).copied().unwrap_or(0.0);
        let disks = self
            .machines
            .iter()
            .filter_map(|(node, it)| Some((of(&stored, node), it.supplement.as_ref()?.disk?.0)));
        let (rows, files) = disks.fold((1.0, 1.0), |sum, it| (sum.0 + it.0, sum.1 + it.1 as f32));
        let ratio = (files / rows).clamp(*DISK_RATIO.start(), *DISK_RATIO.end());
        let each =
            self.machines.iter().filter_map(|(node, Machine { capacity, supplement, .. })| {
                let (capacity, stored) = (capacity.as_ref()?, of(&stored, node));
                let mut ceilings = capacity.ceilings(stored)?;
                if let Some((used, spare)) = supplement.as_ref().and_then(|it| it.disk) {
                    ceilings[Resource::Storage] =
                        capacity.storage_ceiling(stored, used, spare, ratio);
                }
                self.knees.correct(*node, &mut ceilings, of(&cached, node));
                Some((*node, ceilings))
            });
        each.collect()
    }

    /// `seen` has what its tenants have felt, and `is_strained` says so of the last round alone.
    pub(super) fn note_experience(
        &mut self,
        now: Moment,
        node: NodeId,
        seen: Experience,
        is_strained: bool,
    ) {
        let Some(machine) = self.machines.get_mut(&node).filter(|it| it.heard_at == self.now)
        else {
            return;
        };
        let Some(cores) = machine.capacity.as_ref().map(|it| it.cores) else { return };
        let work = machine.cores / (cores * processor_knee(cores));
        let is_short = machine.supplement.as_ref().is_some_and(|it| it.is_short);
        let seems_swamped = is_short
            || is_strained && seen.utilization >= SWAMPED_UTILIZATION && work >= SWAMPED_WORK_MIN;
        // One such round under a level load is a flush or a compaction, and leaders that fled it would swamp the next node.
        let seemed_swamped = std::mem::replace(&mut machine.seems_swamped, seems_swamped);
        machine.is_swamped = seems_swamped && (seemed_swamped || machine.has_jumped);
        let is_strained =
            seen.is_strained && self.now.0 - machine.disturbed_at.0 > AFTERMATH_SECONDS;
        let misses_per_transaction = machine.misses_per_transaction;
        self.knees.observe(
            now,
            node,
            Experience { work, misses_per_transaction, is_strained, ..seen },
        );
    }

    /// The pools there that have not followed their leaders, or that may not be ended.
    pub(super) fn pools_left_at(&self, node: NodeId) -> &[LastingPool] {
        let supplement = self
            .machines
            .get(&node)
            .filter(|it| it.heard_at == self.now)
            .and_then(|it| it.supplement.as_ref());
        supplement.map_or(&[], |it| &it.pools)
    }

    /// For each node that has connections which may not be ended, the home of one such database, and whether it refuses.
    pub(super) fn nodes_with_lasting_sessions(&self) -> BTreeMap<NodeId, (PartitionId, bool)> {
        let (mut nodes, now) =
            (BTreeMap::new(), rookery_runtime::UnixMicros((self.now.0 * 1e6) as i64));
        for eviction in &self.evictions {
            let left = self
                .machines
                .keys()
                .flat_map(|&node| self.pools_left_at(node).iter().map(move |it| (node, it.home)));
            let pinned =
                eviction.homes.iter().filter_map(|&home| Some((self.pins.node_of(home)?, home)));
            for (node, home) in left.filter(|it| eviction.homes.contains(&it.1)).chain(pinned) {
                if !(eviction.is_in_force(now) && eviction.nodes.contains(&node)) {
                    nodes.insert(node, (home, false));
                }
            }
        }
        for &node in self.machines.keys() {
            nodes.extend(
                self.pools_left_at(node)
                    .iter()
                    .find(|it| it.refuses)
                    .map(|it| (node, (it.home, true))),
            );
        }
        nodes
    }

    /// Whether the latest slots of every profile are empty.
    pub fn is_quiet(&self) -> bool {
        self.now.0 - self.stirred_at.0 > PRESENT_SECONDS
    }

    /// Returns the cores that each node's replicas asked of it.
    fn count(&mut self, now: Second, nodes: &[(NodeId, Readings)]) -> BTreeMap<NodeId, f32> {
        let (mut work, mut loads) = (BTreeMap::<NodeId, Work>::new(), Vec::new());
        for (node, Readings { elapsed, cpu_time, capacity, partitions, .. }) in nodes {
            let busy: Duration = partitions.iter().map(|it| it.usage.busy).sum();
            let believed = (cpu_time.div_duration_f32(busy) * TIMED_SHARE_MAX).min(1.0);
            let (seconds, mut misses, mut transactions) =
                (elapsed.as_secs_f64().max(1e-3), 0.0, 1.0);
            for reading in partitions.iter().filter(|it| !it.partition.is_directory()) {
                let load = self
                    .partitions
                    .entry(reading.partition)
                    .or_default()
                    .take(now, seconds, reading, believed);
                (misses, transactions) = (
                    misses + reading.usage.cache_misses as f32,
                    transactions + load.transactions * seconds as f32,
                );
                if load.is_bulk()
                    || reading.is_staging
                    || reading.usage.log_bytes > 4 * reading.usage.billed_bytes + (1 << 16)
                {
                    self.disturb(now, reading.voters.iter().copied());
                } else {
                    self.share_out(&mut work, *node, reading, &load);
                }
                loads.push((*node, reading.partition, seconds, load));
            }
            let machine = self.machines.entry(*node).or_default();
            (machine.capacity, machine.heard_at) = (capacity.clone(), now);
            machine.misses_per_transaction = misses / transactions;
        }
        let is_calm = |node| now.0 - self.machines[node].disturbed_at.0 > AFTERMATH_SECONDS;
        // What a node that is silent leads would be missing from its followers' work.
        if self.machines.values().all(|it| it.heard_at == now || it.heard_at < self.now) {
            let calm = nodes.iter().filter(|it| is_calm(&it.0));
            self.prices
                .observe(calm.filter_map(|(node, it)| Some((*work.get(node)?, it.cpu_use?))));
        }
        self.counted_cores = work.values().map(|it| it.counted).sum();
        let asked =
            BTreeMap::from_iter(work.into_iter().map(|(node, it)| (node, self.prices.cores(it))));
        for (node, Readings { elapsed, .. }) in nodes {
            let (machine, cores) =
                (self.machines.entry(*node).or_default(), asked.get(node).copied().unwrap_or(0.0));
            machine.has_jumped =
                cores.max(machine.cores) > JUMP_FACTOR * cores.min(machine.cores) + JUMP_CORES;
            let kept = if machine.has_jumped { 0.0 } else { halvings(elapsed.as_secs_f64()) };
            machine.cores = cores + (machine.cores - cores) * kept;
        }
        for (node, partition, seconds, load) in loads {
            self.record(now, node, partition, seconds, load);
        }
        self.now = now;
        let divisions = std::mem::take(&mut self.divisions);
        divisions.values().for_each(|division| division.provide_for_newborn(self));
        self.divisions = divisions;
        asked
    }

    fn record(
        &mut self,
        now: Second,
        node: NodeId,
        partition: PartitionId,
        seconds: f64,
        load: Load,
    ) {
        let (counted, load) =
            (self.partitions.entry(partition).or_default(), self.prices.price(load));
        counted.profile.record(now, seconds, load);
        let (earlier, former_leader) = (counted.latest, counted.leader.replace(node));
        let mut latest = counted.latest_at(now);
        latest += load * (1.0 - halvings(seconds));
        let latest = match () {
            // Its former leader's last moments are in no reading.
            () if former_leader.is_some_and(|it| it != node)
                && now.0 - earlier.1.0 < PRESENT_SECONDS =>
            {
                earlier.0.max(latest)
            }
            () if self.machines[&node].has_jumped || earlier.0.is_bulk() => load,
            () => latest,
        };
        (counted.latest, counted.has_lasted) =
            ((latest, now), earlier.1 >= self.now || former_leader.is_some_and(|it| it != node));
        self.unsaved.insert(partition);
        self.stirred_at = now;
    }

    /// Adds a load to the nodes that had its work: its leader, its replicas, and those that forwarded for it.
    fn share_out(
        &self,
        work: &mut BTreeMap<NodeId, Work>,
        leader: NodeId,
        reading: &Reading,
        load: &Load,
    ) {
        let (leading, following) = Prices::counted(load);
        let mut lead = |node, share: f32| {
            let work = work.entry(node).or_default();
            (work.timed, work.counted) =
                (work.timed + share * load.leader_cores, work.counted + share * leading);
        };
        lead(leader, 1.0);
        let home = self.homes.get(&reading.partition).unwrap_or(&reading.partition);
        for (gateway, share) in self.pins.latest_shares(*home).filter(|it| it.0 != leader) {
            lead(gateway, share * FORWARDING.0);
            lead(leader, share * (FORWARDING.1 - 1.0));
        }
        reading.voters.iter().for_each(|&it| work.entry(it).or_default().counted += following);
    }

    fn disturb(&mut self, now: Second, nodes: impl Iterator<Item = NodeId>) {
        nodes.for_each(|node| self.machines.entry(node).or_default().disturbed_at = now);
    }
}

/// What is left of a load after so long.
fn halvings(seconds: f64) -> f32 {
    (-seconds.max(0.0) / LATEST_HALF_LIFE_SECONDS).exp2() as f32
}

impl Counted {
    fn latest_at(&self, now: Second) -> Load {
        self.latest.0 * halvings(now.0 - self.latest.1.0)
    }

    /// Returns the tenant's own load, of which only the statements have a price yet. `believed` is the share of their time that counts.
    fn take(&mut self, now: Second, seconds: f64, reading: &Reading, believed: f32) -> Load {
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
        let own = (usage.billed_bytes as f64 / usage.log_bytes.max(1) as f64).min(1.0);
        let load = Load {
            leader_cores: rate(usage.busy.as_secs_f64()) * believed,
            replica_cores: 0.0,
            transactions: rate(transactions as f64),
            commits: rate(usage.entries as f64 * own),
            log_bytes: rate(usage.log_bytes as f64 * own),
            rows_written: rate(usage.rows_written as f64 * own),
        };
        let suffers = !load.is_bulk()
            && !reading.is_staging
            && usage.cache_misses as f32 > COSTLY_MISSES_PER_TRANSACTION * transactions as f32
            && reading.latencies.quantile(0.99).is_some_and(|it| it as f32 > LIMIT_SECONDS);
        self.late_with_misses +=
            (f32::from(suffers) - self.late_with_misses) * (1.0 - MISSES_MEMORY);
        load
    }
}

impl Autopilot {
    pub(super) async fn take_census(&self) -> Result<()> {
        let (env, census) = (self.cluster().env(), &self.directory.census);
        if !census.lock().is_loaded {
            let mut rows = Rows::snapshot(&self.leader)?;
            let evictions = rows.single(Single::Evictions).await?.unwrap_or_default();
            let profiles = rows.profiles().await?.into_iter();
            let counted = |(id, profile)| (id, Counted { profile, ..Counted::default() });
            let partitions = profiles.map(counted).collect();
            *census.lock() = Census { partitions, evictions, is_loaded: true, ..Census::default() };
        }
        let now = Second(env.wall_clock().0 as f64 / 1e6);
        let answers = self.ask_for_readings().await;
        for record in Vec::from_iter(self.agent().mirror.read().restless.values().cloned()) {
            let copied = record
                .partitions
                .iter()
                .filter(|it| record.splitting || it.holders().count() > it.replicas.len());
            census.lock().disturb(now, copied.flat_map(PartitionRecord::holders));
        }
        self.monitoring().watch(&answers);
        let homes = self.agent().mirror.homes();
        census.lock().homes = homes;
        census.lock().pins.observe(&answers);
        let asked = census.lock().count(now, &answers);
        self.take_vitals(&answers, &asked);
        if env.now() - census.lock().saved_at >= SAVE_PAUSE {
            census.lock().saved_at = env.now();
            self.save_profiles().await?;
        }
        Ok(())
    }

    async fn ask_for_readings(&self) -> Vec<(NodeId, Readings)> {
        let (census, now) = (&self.directory.census, self.cluster().env().wall_clock());
        let is_active = !census.lock().is_quiet();
        let slow_nodes = self.monitor().health.slow().map(|(node, _)| node).collect();
        let briefing = Briefing { is_active, slow_nodes };
        if self.cluster().format() < Format::TWELVE {
            let answers =
                self.agent().ask_all(&agent::Request::Readings(briefing), READING_PATIENCE).await;
            return answers
                .into_iter()
                .filter_map(|(node, it)| Some((node.id, it.ok()?)))
                .collect();
        }
        let evictions =
            census.lock().evictions.iter().filter(|it| it.is_in_force(now)).cloned().collect();
        let request = agent::Request::Census(Bulletin {
            briefing,
            dismissed: self.power().dismissed,
            evictions,
        });
        let answers = self.agent().ask_all(&request, READING_PATIENCE).await;
        let answers = answers.into_iter().filter_map(|(node, answer)| {
            let (readings, supplement) = answer.ok()?;
            census.lock().machines.entry(node.id).or_default().supplement = Some(supplement);
            Some((node.id, readings))
        });
        answers.collect()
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
            let Census { partitions, machines, unsaved, now, divisions, .. } =
                &mut *self.directory.census.lock();
            divisions.retain(|id, division| {
                !division.is_older_than(*now, SAVE_PAUSE)
                    || tenants.iter().any(|record| record.id == *id && record.splitting)
            });
            machines.retain(|&node, _| members.iter().any(|member| member.id == node));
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
    use rookery_transaction::{LatencyCounter, Tally, Usage};

    use super::*;

    const TENANT: PartitionId = PartitionId(7);

    /// Two seconds in which the tenant commits so many transactions of so many rows, each in a millisecond.
    fn round(census: &mut Census, transactions: u64, rows: u64) {
        round_with(census, transactions, rows, |_| ());
    }

    fn round_with(census: &mut Census, transactions: u64, rows: u64, amend: impl Fn(&mut Reading)) {
        let (busy, elapsed) = (Duration::from_millis(transactions), Duration::from_secs(2));
        let before = census.partitions.get(&TENANT).and_then(|it| it.tally).unwrap_or_default();
        let mut reading = Reading {
            partition: TENANT,
            voters: vec![NodeId(1)],
            usage: Usage {
                busy,
                rows_written: transactions * rows,
                log_bytes: 1,
                billed_bytes: 1,
                ..Usage::default()
            },
            latencies: Default::default(),
            crossed: 0,
            tally: Tally { committed: before.0 + transactions, ..Tally::default() },
            stored_bytes: 0,
            counted_bytes: 0,
            working_set_bytes: None,
            is_staging: false,
            reprieve: Duration::ZERO,
        };
        amend(&mut reading);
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
    fn a_working_set_is_split_for_only_while_its_misses_keep_making_it_late() {
        let is_split_after = |rounds: &[(usize, u64, u64, u64)]| {
            let mut census = Census::default();
            for &(count, rows, misses, millis) in rounds {
                let amend = |reading: &mut Reading| {
                    let latencies = LatencyCounter::default();
                    (0..50).for_each(|_| latencies.count(Duration::from_millis(millis)));
                    (reading.latencies, reading.usage.cache_misses) = (latencies.take(), misses);
                    (reading.stored_bytes, reading.working_set_bytes) = (1 << 30, Some(1 << 30));
                };
                (0..count).for_each(|_| round_with(&mut census, 50, rows, amend));
            }
            let ceilings = Amounts([1.0, 1e8, 1e8, 1e12, 1e5]);
            let measures =
                super::super::resizing::measure(&census, &[TENANT], 1000, ceilings, true);
            let measures = measures.unwrap();
            assert!(measures.peak_strain > 1.0, "or it would be merged once it has been helped");
            measures.is_remarkable()
        };
        assert!(is_split_after(&[(10, 2, 100, 90)]));
        assert!(!is_split_after(&[(30, 2, 100, 9)]), "its misses cost nothing");
        assert!(!is_split_after(&[(30, 2, 0, 90)]), "it waits for something else");
        assert!(!is_split_after(&[(30, 1000, 100, 900), (4, 2, 100, 90)]), "it was only loaded");
    }

    #[test]
    fn a_load_that_has_just_surged_counts_in_full() {
        let mut census = Census::default();
        [200, 200, 200, 1200].into_iter().for_each(|count| round(&mut census, count, 2));
        assert_eq!(census.offered(TENANT).transactions, 600.0);
    }
}
