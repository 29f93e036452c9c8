//! Measuring tenants for `sizing`, asking the cutter what it advises, ordering what should pay, and taking back what did not.
//!
//! A cut takes seconds, so this runs beside the autopilot's rounds, for one tenant at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_layout::{PartitionId, Scheme, TenantId};
use rookery_packer::{Amounts, Capacity, Demand, Load, Profile, Resource, Second};
use rookery_partitioner::{Cut, Explanation, Goal};
use rookery_runtime::NodeId;

use super::sizing::{self, Advice, Measures, STRAIN_AFTER_SPLIT, TREND_SPAN_SECONDS, Watch};
use super::trial::{Outcome, Trial};
use super::{Census, ROUND_PAUSE, spare_cache};
use crate::Result;
use crate::calls::consult_cutter;
use crate::directory::roles::Autopilot;
use crate::directory::rows::Rows;
use crate::record::{Author, Provenance, TenantRecord};

/// A tenant's present load is its mean over this long.
const PRESENT_SECONDS: f64 = 10.0;
/// Load beyond this multiple of its rate is only lent to it. Splitting would spread a flood over its
/// neighbours' nodes, so that load counts only if it has none, and once it has lasted this long.
const RATE_PLANNED_FOR: f32 = 1.5;
const LASTING_SECONDS: f64 = 90.0;
/// A tenant with fewer transactions a second is nobody's neighbour.
const NEIGHBOUR_RATE_MIN: f32 = 1.0;
const CHANCE_DEVIATIONS: f32 = 2.0;

type Watches = BTreeMap<TenantId, Watch>;
type Trials = BTreeMap<TenantId, Trial>;

impl Autopilot {
    /// Runs until the term ends.
    pub(super) async fn keep_resizing(&self) {
        let (mut watches, mut trials) = Default::default();
        loop {
            self.cluster().env().sleep(ROUND_PAUSE.max(self.agent().mirror.survey_pause())).await;
            if let Err(error) = self.resize_one(&mut watches, &mut trials).await {
                tracing::info!(%error, "the autopilot could not change a layout");
            }
        }
    }

    async fn resize_one(&self, watches: &mut Watches, trials: &mut Trials) -> Result<()> {
        if !self.is_autopilot_on().await? {
            watches.clear();
            trials.clear();
            return Ok(());
        }
        let (now, mut former) = (self.cluster().env().now(), std::mem::take(watches));
        trials.retain(|_, trial| trial.is_worth_keeping(now));
        let (mut advised, mut judged) = (Vec::new(), None);
        for (record, measures) in self.remarkable_tenants() {
            // Until its new partitions have carried their load for a while, they seem to need no nodes.
            if record.splitting && !measures.is_held {
                self.packing().planner.disturb(now);
            }
            let watch = former.remove(&record.id).unwrap_or(Watch::new(now));
            let watch = watches.entry(record.id).or_insert(watch);
            if record.splitting {
                watch.start_over(now);
            }
            let mut measures = measures;
            if let Some(trial) = trials.get_mut(&record.id) {
                if record.splitting {
                    trial.note_moving(now);
                } else if let Some(outcome) =
                    trial.judge(now, &measures).filter(|_| !record.is_moving())
                {
                    judged = Some((record.clone(), measures, outcome));
                }
                if trial.is_running() {
                    continue;
                } else if trial.bars_splits(now) && sizing::is_work(measures.tightest.0) {
                    measures.nodes_with_room = 0;
                }
            }
            let advice = watch.advise(now, &measures).filter(|_| !record.is_moving());
            advised.extend(advice.map(|advice| (record, measures, advice)));
        }
        if let Some((record, measures, outcome)) = judged {
            self.act_on_trial(&record, measures.partitions, outcome).await?;
            trials.entry(record.id).or_default().end(now, outcome);
        }
        let neediest = advised.into_iter().max_by(|a, b| a.1.tightest.1.total_cmp(&b.1.tightest.1));
        let Some((record, measures, advice)) = neediest else { return Ok(()) };
        let objection = self.follow(&record, &measures, advice).await;
        let (now, watch) = (self.cluster().env().now(), watches.entry(record.id));
        let watch = watch.or_insert(Watch::new(now));
        let is_news = watch.refuse(now, advice);
        match objection? {
            None => {
                watch.start_over(now);
                if matches!(advice, Advice::Split(_)) && sizing::is_work(measures.tightest.0) {
                    trials.entry(record.id).or_default().begin(now, measures);
                }
            }
            Some(why) if is_news => {
                self.log_decision(format!("leave {} alone", record.name), why).await?
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Records the outcome of a split beside its prediction, and takes back one that did not pay.
    async fn act_on_trial(
        &self,
        record: &TenantRecord,
        partitions: usize,
        outcome: Outcome,
    ) -> Result<()> {
        let (name, count, measured) =
            (&record.name, outcome.former_partitions, outcome.describe(partitions));
        if outcome.has_paid {
            let mut rows = Rows::locking(&self.leader).await?;
            if let Some(mut provenance) = rows.take_provenance(record.id).await? {
                provenance
                    .explanation
                    .iter_mut()
                    .for_each(|it| it.summary += &format!(" {measured}"));
                rows.set_provenance(record.id, &provenance).await?;
            }
            rows.commit().await?;
            return self
                .log_decision(format!("keep {name} in {partitions} partitions"), measured)
                .await;
        }
        let tried = Rows::snapshot(&self.leader)?.provenance(record.id).await?;
        let hoped = tried.and_then(|it| it.explanation).unwrap_or_default().summary;
        let (scheme, mut explanation) = match count {
            1 => (Scheme::hashed(vec![PartitionId(0)]), Explanation::default()),
            _ => {
                let cut = consult_cutter(self.cluster(), record, Goal::Partitions(count)).await?;
                (cut.scheme, cut.explanation)
            }
        };
        let summary = format!(
            "{} {measured} So it was taken back. Of that split: {hoped}",
            explanation.summary
        );
        explanation.summary = summary.trim_start().to_owned();
        let author = Author::Autopilot { ordered_at: record.ordered_at };
        let provenance = Provenance { author, explanation: Some(explanation), baseline: None };
        self.order_split(name, record.id, scheme, &provenance).await?;
        self.log_decision(format!("merge {name} back into {count}"), measured).await
    }

    fn remarkable_tenants(&self) -> Vec<(Arc<TenantRecord>, Measures)> {
        let (mut capacities, now) =
            (self.packing().outlooks.clone(), self.cluster().env().wall_clock());
        capacities.retain(|&node, _| self.monitor().health.slowness(node).is_none());
        let ceilings = capacities
            .values()
            .filter_map(|(capacity, it)| Some(capacity.partition_ceilings(it.ceilings?)));
        let cache_bytes: f32 = ceilings.clone().map(|it| it.of(Resource::Cache)).sum();
        let Some(ceilings) = ceilings.reduce(|one, other| one.zip(other, f32::max)) else {
            return Vec::new();
        };
        // Its partitions are spread over them once the planner has had them started.
        let (rooms, off) = (self.rooms(), self.packing().nodes_off);
        let (tenants, census) = (self.agent().mirror.served(), self.directory.census.lock());
        let is_busy = |record: &&Arc<TenantRecord>| {
            let profiles = record.serving().filter_map(|it| census.profile(it.id));
            is_neighbour(profiles, census.now())
        };
        let is_crowded = tenants.iter().filter(is_busy).nth(1).is_some();
        let cache_left_for = |own: &TenantRecord| {
            let others = tenants.iter().filter(|it| it.id != own.id).flat_map(|it| it.serving());
            let ceiling = ceilings.of(Resource::Cache);
            let claims = others.filter_map(|it| census.profile(it.id));
            let claims = claims.map(|it| spare_cache::claim(it, census.now(), ceiling));
            cache_bytes / ceiling + off as f32 - claims.sum::<f32>()
        };
        let remarkable = |record: Arc<TenantRecord>| {
            let (nodes, is_held) = (capacities.len() + off, record.is_held(now));
            let partitions = Vec::from_iter(record.serving().map(|it| it.id));
            let measures = measure(&census, &partitions, record.quota.tps, ceilings, is_crowded)?;
            if !measures.is_remarkable() {
                return None;
            }
            let rooms = || rooms.iter().map(|(node, room)| (*node, room.of(measures.tightest.0)));
            let gains = measures.tightest.0 != Resource::Cache
                || spare_cache::is_worth_a_split(&measures, cache_left_for(&record));
            let room = rooms().filter(|_| gains).map(|it| it.1).fold(0.0, f32::max);
            let roomy = rooms().filter(|it| it.1 >= STRAIN_AFTER_SPLIT).map(|it| it.0);
            let own = record.serving().flat_map(|it| it.replicas.iter().copied());
            let nodes_with_room = BTreeSet::from_iter(roomy.chain(own)).len() + off;
            let leaders = Vec::from_iter(
                record.serving().filter_map(|it| Some((census.leader(it.id)?, it.id))),
            );
            Some((record, Measures { nodes, room, nodes_with_room, is_held, ..measures }, leaders))
        };
        let is_slight = |profile: &Profile| {
            !profile.was_used_lately(census.now())
                && (profile.stored_bytes as f32) < ceilings.of(Resource::Storage) / 10.0
        };
        let may_matter = |record: &Arc<TenantRecord>| {
            record.is_split()
                || !record.serving().filter_map(|it| census.profile(it.id)).all(is_slight)
        };
        let mattering = tenants.iter().filter(|it| may_matter(it)).cloned();
        let found = Vec::from_iter(mattering.filter_map(remarkable));
        drop(census);
        let monitor = self.monitor();
        let is_over = |(node, partition)| {
            monitor.latency.is_over_limit(node, partition, monitor.usual_round_trip(node))
        };
        let timed = found.into_iter().map(|(record, measures, leaders)| {
            (record, Measures { is_over_limit: leaders.into_iter().any(is_over), ..measures })
        });
        timed.collect()
    }

    /// The share of each of its ceilings that each node is not using now.
    fn rooms(&self) -> Vec<(NodeId, Amounts)> {
        let outlooks = self.packing().outlooks.clone().into_iter();
        let able = outlooks.filter(|&(node, _)| !self.monitor().health.is_strained(node));
        let rooms = able.filter_map(|(node, (capacity, outlook))| {
            Some((node, room(outlook.in_use, outlook.ceilings?, &capacity)))
        });
        rooms.collect()
    }

    /// Orders a new layout, or says why not.
    async fn follow(
        &self,
        record: &TenantRecord,
        measures: &Measures,
        advice: Advice,
    ) -> Result<Option<String>> {
        let Measures { partitions, tightest: (resource, strain), .. } = *measures;
        let provenance = Rows::snapshot(&self.leader)?.provenance(record.id).await?;
        if measures.is_held && provenance.is_none_or(|it| it.explanation.is_none()) {
            return Ok(Some("an operator chose its layout".into()));
        }
        let (name, strain) = (&record.name, percent(strain.into()));
        let (count, action, need) = match advice {
            Advice::Split(count) => {
                let trend =
                    if measures.is_about_to_fill() { ", and its load is rising" } else { "" };
                let need =
                    format!("a partition takes {strain} of a node's ceiling for {resource}{trend}");
                (count, format!("split {name} into {count} partitions"), need)
            }
            Advice::Recut => {
                let need =
                    format!("{} of its transactions cross", percent(measures.crossing.into()));
                (partitions, format!("cut {name} again"), need)
            }
            Advice::Merge(count) => {
                let peak = percent(measures.peak_strain.into());
                (
                    count,
                    format!("merge {name} into {count}"),
                    format!("at most it has taken {peak} of a node"),
                )
            }
        };
        let (scheme, explanation, reason) = if count == 1 {
            (Scheme::hashed(vec![PartitionId(0)]), None, need)
        } else {
            let Cut { scheme, is_new, explanation, .. } =
                consult_cutter(self.cluster(), record, Goal::Partitions(count)).await?;
            let Explanation { predicted, pays, summary, .. } = &explanation;
            let is_worth = match advice {
                Advice::Split(_) => *pays || resource == Resource::Storage,
                Advice::Recut => {
                    // With as many partitions as before, the last rival is the present layout.
                    let both = predicted.zip(explanation.rivals.last()).filter(|_| is_new);
                    both.is_some_and(|(new, old)| measures.are_bettered_by(&new, &old.figures))
                }
                Advice::Merge(_) => is_new && predicted.is_some(),
            };
            if !is_worth {
                return Ok(Some(format!("no layout is worth it, though {need}. {summary}")));
            }
            let hope = predicted
                .map(|it| format!(", and {} should cross", percent(it.cross_partition_share)));
            (scheme, Some(explanation), need + &hope.unwrap_or_default())
        };
        let author = Author::Autopilot { ordered_at: record.ordered_at };
        let provenance = Provenance { author, explanation, baseline: None };
        self.order_split(name, record.id, scheme, &provenance).await?;
        self.log_decision(action, reason).await.map(|()| None)
    }
}

/// A node's ceiling for its cache is stretched while nobody feels its misses, which makes no room for another's working set.
fn room(in_use: Amounts, mut ceilings: Amounts, capacity: &Capacity) -> Amounts {
    ceilings[Resource::Cache] = capacity.partition_ceilings(ceilings).of(Resource::Cache);
    in_use.zip(ceilings, |amount, ceiling| 1.0 - amount / ceiling)
}

/// Whether the tenant with these profiles is busy enough to mind a flood. One that has been counts
/// for as long as it is in use at all, since it may be the flood that has slowed it.
fn is_neighbour<'a>(profiles: impl Iterator<Item = &'a Profile>, now: Second) -> bool {
    let rate = |it: &Profile| {
        let [present, lasting] = [PRESENT_SECONDS, LASTING_SECONDS].map(|span| it.mean(now, span));
        let former = if it.is_in_use(now) { it.peak(now) } else { Load::default() };
        present.max(lasting).max(former).transactions
    };
    profiles.map(rate).sum::<f32>() >= NEIGHBOUR_RATE_MIN
}

/// All but what is the same for every tenant. `None` until each partition has a profile.
pub(super) fn measure(
    census: &Census,
    partitions: &[PartitionId],
    declared_tps: u32,
    ceilings: Amounts,
    is_crowded: bool,
) -> Option<Measures> {
    let profiles: Option<Vec<_>> = partitions.iter().map(|&it| census.profile(it)).collect();
    let (profiles, now) = (profiles?, census.now());
    let rate = |profile: &Profile| profile.mean(now, PRESENT_SECONDS).transactions;
    let transactions: f32 = profiles.iter().map(|it| rate(it)).sum();
    let planned = (declared_tps as f32 * RATE_PLANNED_FOR / transactions).min(1.0);
    let strain = |profile: &Profile, load, counts_cache: bool| {
        let working_set_bytes =
            profile.working_set_bytes.min(profile.stored_bytes) * u64::from(counts_cache);
        let demand = Demand::new(profile.stored_bytes, working_set_bytes, [(0, load)].into_iter());
        demand.peak(true).zip(ceilings, |amount, ceiling| amount / ceiling).greatest()
    };
    // A working set is a reason for a split only if it is felt, and one against a merge in any case.
    let suffers = partitions.iter().any(|&it| census.suffers_from_misses(it));
    let present =
        |it: &&Profile| strain(it, load_to_split_for(it, now, planned, is_crowded), suffers);
    let strains: Vec<_> = profiles.iter().map(present).collect();
    let (busiest, all) =
        (profiles.iter().map(|it| rate(it)).fold(0.0, f32::max), transactions.max(1.0));
    // Arrivals are random, and in a light load one partition is often well ahead by chance.
    let busiest = busiest - CHANCE_DEVIATIONS * (busiest / PRESENT_SECONDS as f32).sqrt();
    let work = |it: &&Profile| {
        let demand = Demand::new(0, 0, [(0, it.mean(now, PRESENT_SECONDS))].into_iter());
        demand.peak(true).zip(ceilings, |amount, ceiling| amount / ceiling).greatest().1
    };
    // Among neighbours, it is not split for what it would send beyond its rate.
    let growth_max =
        if is_crowded { declared_tps as f32 * RATE_PLANNED_FOR / all } else { f32::MAX };
    Some(Measures {
        nodes_with_room: 0,
        growth: growth(&profiles, now).min(growth_max).max(1.0),
        busiest_work: profiles.iter().map(work).fold(0.0, f32::max),
        is_over_limit: false,
        partitions: profiles.len(),
        nodes: 0,
        room: 0.0,
        is_held: false,
        tightest: strains.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1))?,
        strain: strains.iter().map(|it| it.1).sum(),
        peak_strain: profiles.iter().map(|it| strain(it, it.peak(now), true).1).sum(),
        transactions,
        crossing: profiles.iter().map(|it| it.crossing * rate(it)).sum::<f32>() / all,
        unevenness: busiest * profiles.len() as f32 / all,
    })
}

fn growth(profiles: &[&Profile], now: Second) -> f32 {
    let stored_bytes = profiles.iter().map(|it| it.stored_bytes).sum();
    let in_spans = |span_seconds: f32| {
        let total = |spans: usize| {
            let seconds = f64::from(span_seconds) * spans as f64;
            profiles.iter().map(|it| it.mean(now, seconds).transactions * spans as f32).sum::<f32>()
        };
        let rates = std::array::from_fn(|span| total(span + 1) - total(span));
        sizing::growth(rates, span_seconds, stored_bytes)
    };
    TREND_SPAN_SECONDS.into_iter().map(in_spans).fold(1.0, f32::max)
}

/// `planned` is the share of what it does now that is within its tenant's rate.
fn load_to_split_for(profile: &Profile, now: Second, planned: f32, is_crowded: bool) -> Load {
    let [lasting, present] = [LASTING_SECONDS, PRESENT_SECONDS].map(|span| profile.mean(now, span));
    let lent = if is_crowded { Load::default() } else { lasting.min(present) };
    // A bulk load will end, and a split would abort it.
    if present.is_bulk() { Load::default() } else { lent.max(present * planned) }
}

fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_that_slows_down_is_still_one_until_it_stops() {
        let (mut profile, mut now) = (Profile::default(), Second(1e9));
        let mut counts_after = |seconds: f64, transactions| {
            now.0 += seconds;
            profile.record(now, seconds, Load { transactions, ..Load::default() });
            is_neighbour([&profile].into_iter(), now)
        };
        assert!(!counts_after(90.0, 0.4));
        assert!(counts_after(15.0, 2.0));
        assert!(counts_after(45.0, 0.4));
        assert!(!counts_after(25.0, 0.0));
    }

    #[test]
    fn a_cache_that_is_outgrown_has_no_room_though_its_misses_are_not_felt() {
        let disk = rookery_packer::DiskModel {
            bytes_per_second: 1e8,
            amplification: 2.0,
            floor_seconds: 0.002,
            limit_seconds: 0.033,
        };
        let capacity = Capacity { cores: 2.0, cache_bytes: 200 << 20, free_bytes: 1 << 40, disk };
        let room_beside = |working_set_bytes: f32| {
            let (mut in_use, mut ceilings) = (Amounts::default(), capacity.ceilings(0.0).unwrap());
            (in_use[Resource::Cache], ceilings[Resource::Cache]) = (working_set_bytes, 1e9);
            room(in_use, ceilings, &capacity).of(Resource::Cache)
        };
        assert!(room_beside(1e7) >= STRAIN_AFTER_SPLIT);
        assert!(room_beside(3e8) < 0.0);
    }

    #[test]
    fn a_bulk_load_is_no_reason_to_split_while_it_runs_or_after() {
        let (mut profile, mut now) = (Profile::default(), Second(1e9));
        let mut cores_after = |seconds: f64, leader_cores, transactions, rows_written| {
            now.0 += seconds;
            let load = Load { leader_cores, transactions, rows_written, ..Load::default() };
            profile.record(now, seconds, load);
            load_to_split_for(&profile, now, 1.0, false).leader_cores.round()
        };
        assert_eq!(cores_after(90.0, 8.0, 3.0, 2e5), 0.0);
        assert_eq!(cores_after(15.0, 1.0, 500.0, 5e3), 1.0);
        assert_eq!(cores_after(15.0, 8.0, 4e3, 4e4), 8.0);
    }
}
