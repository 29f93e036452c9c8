//! The one task that looks at a node's tenants and at its strain, and tells the cell.
//!
//! Strain is measured on what all tenants wait for alike: a thread, and the log. A tenant's own
//! latency would not do, since it could wait for its own locks and so have others rationed. The
//! task runs only while a tenant is active here or a neighbour needs protecting, and probes the
//! threads only while a ration could help.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use rookery_runtime::format::Format;
use rookery_runtime::{Moment, NodeId, Service, ServiceId, format};
use serde::{Deserialize, Serialize};

use crate::budget::{Budget, Governor, Resource, Symptoms, is_swamped};
use crate::ration::{MULTIPLE_MIN, RateLimit, Table, UsageRatio};
use crate::{Share, Shares, log_bytes};

const ROUND: Duration = Duration::from_millis(50);
const PROBES_PER_ROUND: u32 = 10;
/// A timer may be this late on a node that has nothing else to do.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// The mean wait for a thread. An order makes a hundred such waits, and has 50 ms for them.
const THREAD_WAIT_MAX: Duration = Duration::from_micros(200);
/// The mean time of a small commit, unless the disk is so slow that the quickest take a third of it.
const COMMIT_MAX: Duration = Duration::from_millis(10);
const COMMIT_PER_QUICKEST: u32 = 3;
/// The quickest commit is forgotten by this much each round, in case the disk has changed.
const QUICKEST_DRIFT: Duration = Duration::from_micros(10);
/// What a cut leaves the greediest, under the least strain and under the most.
const KEPT_MAX: f64 = 0.8;
const KEPT_MIN: f64 = 0.4;
/// A tenant, or a node's word, is forgotten after this.
const MEMORY: Duration = Duration::from_secs(3);
const WORD_INTERVAL: Duration = Duration::from_secs(1);
/// In a crowd, one partition's reads replace at most this much of the cache in a minute.
const CACHE_PERCENT_A_MINUTE: f64 = 25.0;

/// More shares than this are looked at only so often, unless one is hungry or there is a ration.
const SURVEYED_EACH_ROUND_MAX: usize = 256;
const SURVEY_GAP_MAX: Duration = Duration::from_millis(500);

/// What a node tells its cell: once a second while it has active tenants, and when it has news.
#[derive(Serialize, Deserialize)]
struct LoadReport {
    table: Option<Table>,
    cut_to: Option<f64>,
}

/// By the node that declared each.
#[derive(Default)]
pub(crate) struct Limits {
    pub rations: BTreeMap<NodeId, RateLimit>,
    pub budgets: BTreeMap<(NodeId, Resource), Budget>,
}

#[derive(Default)]
pub(crate) struct Watch {
    is_running: bool,
    heard: BTreeMap<NodeId, (Moment, Table)>,
    told: Option<(Moment, Table)>,
}

/// The small commits of the present round.
#[derive(Default)]
pub(crate) struct Commits {
    count: AtomicU64,
    micros: AtomicU64,
}

impl Commits {
    pub fn note(&self, took: Duration) {
        self.count.fetch_add(1, Relaxed);
        self.micros.fetch_add(took.as_micros() as u64, Relaxed);
    }

    fn take_mean(&self) -> Option<Duration> {
        let (count, micros) = (self.count.swap(0, Relaxed), self.micros.swap(0, Relaxed));
        micros.checked_div(count).map(Duration::from_micros)
    }
}

pub(crate) struct LoadReceiver(pub Arc<Shares>);

impl Service for LoadReceiver {
    fn receive(&self, from: NodeId, message: Bytes) {
        let (shares, now) = (&self.0, self.0.env.now());
        if !shares.resources.is_fair {
            return;
        } else if Format::of(&message) == Ok(Format::TWELVE) {
            let Ok(shortage) = format::decode(&message) else { return };
            shares.note_shortage(from, Budget { shortage, since: now });
        } else if let Ok(LoadReport { table, cut_to }) = format::decode(&message) {
            shares.watch.lock().heard.extend(table.map(|table| (from, (now, table))));
            cut_to.inspect(|&multiple| shares.declare(from, RateLimit { multiple, since: now }));
        }
        shares.rouse();
    }
}

/// Shares hold their node and their leaders, and only the watch lets go of them. So it does that too if it is
/// dropped unfinished, as the tasks of a simulated node are.
struct Watching(Option<Arc<Shares>>);

impl Drop for Watching {
    fn drop(&mut self) {
        drop(self.0.take().map(|shares| std::mem::take(&mut *shares.active.write())));
    }
}

impl Shares {
    pub(crate) fn rouse(self: &Arc<Self>) {
        if !std::mem::replace(&mut self.watch.lock().is_running, true) {
            let (mut watching, shares) = (Watching(Some(self.clone())), self.clone());
            self.env.spawn(async move {
                shares.keep_watch().await;
                watching.0 = None;
                drop(watching);
            });
        }
    }

    async fn keep_watch(self: Arc<Self>) {
        let (mut quickest_commit, mut may_ration) = (COMMIT_MAX, false);
        let (mut own, mut surveyed_at) = (None, self.env.now());
        let (mut governor, mut seen) = (Governor::default(), Symptoms::default());
        let take_log_use = || self.gauges.get().map(|it| it.take_log_use()).unwrap_or_default();
        take_log_use();
        loop {
            let began = self.env.now();
            let thread_wait = if may_ration || is_swamped(seen.commit) {
                self.probe_threads().await
            } else {
                self.env.sleep(ROUND).await;
                Duration::ZERO
            };
            let now = self.env.now();
            let commit = self.commits.take_mean();
            quickest_commit =
                commit.map_or(quickest_commit, |it| it.min(quickest_commit + QUICKEST_DRIFT));
            let commit_max = COMMIT_MAX.max(quickest_commit * COMMIT_PER_QUICKEST);
            let strain = (commit.unwrap_or_default().div_duration_f64(commit_max))
                .max(thread_wait.div_duration_f64(THREAD_WAIT_MAX));

            if self.is_one_hungry.swap(false, Relaxed)
                || self.is_rationed.load(Relaxed)
                || self.active.read().len() <= SURVEYED_EACH_ROUND_MAX
                || now - surveyed_at >= SURVEY_GAP_MAX
            {
                (own, surveyed_at) = (self.survey(now, (now - surveyed_at).max(ROUND)), now);
            }
            let cell = self.cell(now, own);
            self.pool.set_crowded(cell.is_some_and(|it| it.modest.is_some()));
            may_ration = cell.and_then(Table::ration_min).is_some();
            let cut_to = cell.filter(|_| strain > 1.0).and_then(|it| self.cut(now, it, strain));
            tracing::trace!(?thread_wait, ?commit, ?cell, ?cut_to);
            let (length, commit, log) = (now - began, commit.unwrap_or_default(), take_log_use());
            let are_commits_slow = commit > commit_max;
            seen = Symptoms { length, commit, are_commits_slow, thread_wait, log };
            governor.observe(&seen);
            // What was lent is taken back first, and a cut must be for the sake of a tenant within its rate.
            let least = cell.and_then(Table::ration_min).filter(|_| strain > 1.0);
            let modest = cell.and_then(|it| it.modest);
            if cut_to <= least && modest.is_some_and(|it| it.multiple <= MULTIPLE_MIN) {
                Resource::ALL.into_iter().for_each(|it| self.review_budget(it, &governor, &seen));
            }
            self.lift_rations(now);
            self.tell(now, LoadReport { table: own, cut_to });

            let mut watch = self.watch.lock();
            if !may_ration && self.active.read().is_empty() && !self.is_rationed.load(Relaxed) {
                return watch.is_running = false;
            }
        }
    }

    /// Lasts a round, and returns how long a task that became ready waited on average.
    async fn probe_threads(&self) -> Duration {
        let (nap, began) = (ROUND / PROBES_PER_ROUND, self.env.now());
        let (mut waited, mut probes) = (Duration::ZERO, 0);
        while probes == 0 || self.env.now() - began < ROUND {
            let due = self.env.now() + nap + TIMER_SLACK;
            self.env.sleep(nap).await;
            let woken = self.env.now();
            self.env.yield_now().await;
            waited += (woken - due) + (self.env.now() - woken);
            probes += 1;
        }
        waited / probes
    }

    /// Looks at each share's last `period`, and forgets those that are idle.
    fn survey(&self, now: Moment, period: Duration) -> Option<Table> {
        let (mut appetites, mut idle) = (Vec::new(), Vec::new());
        for (&place, share) in self.active.read().iter() {
            let (multiple, used_at) = share.survey(now, period);
            // One whose work has been kept waiting uses nothing, and needs its neighbours held back most.
            if now - used_at < MEMORY || Arc::strong_count(share) > 1 {
                appetites.push(UsageRatio { tenant: place.0, multiple });
            } else {
                idle.push(place);
            }
        }
        for place in idle {
            self.active.write().remove(&place);
        }
        Table::of(appetites).filter(|_| self.resources.is_fair)
    }

    fn cell(&self, now: Moment, own: Option<Table>) -> Option<Table> {
        let heard = &mut self.watch.lock().heard;
        heard.retain(|_, (at, _)| now - *at < MEMORY);
        let tables = heard.values().map(|(_, table)| *table).chain(own);
        Table::of(tables.flat_map(Table::appetites).collect())
    }

    fn cut(&self, now: Moment, cell: Table, strain: f64) -> Option<f64> {
        let me = self.network.me();
        let present = self.limits.read().rations.get(&me).map(|ration| ration.at(now));
        let multiple = cell.cut(present, (1.0 / strain).clamp(KEPT_MIN, KEPT_MAX))?;
        self.declare(me, RateLimit { multiple, since: now });
        Some(multiple)
    }

    fn declare(&self, node: NodeId, ration: RateLimit) {
        let mut limits = self.limits.write();
        limits.rations.insert(node, ration);
        self.is_rationed.store(true, Relaxed);
    }

    fn review_budget(&self, resource: Resource, governor: &Governor, seen: &Symptoms) {
        let (me, now) = (self.network.me(), self.env.now());
        let level = self.limits.read().budgets.get(&(me, resource)).and_then(|it| it.level(now));
        let Some(shortage) = governor.cut(resource, level, seen) else { return };
        tracing::trace!(?shortage, ?seen.log);
        self.note_shortage(me, Budget { shortage, since: now });
        if self.gauges.get().is_some_and(|it| it.format_in_force() >= Format::TWELVE) {
            self.broadcast(format::encode_in(Format::TWELVE, &shortage));
        }
    }

    fn note_shortage(&self, node: NodeId, budget: Budget) {
        let mut limits = self.limits.write();
        limits.budgets.insert((node, budget.shortage.resource), budget);
        self.is_rationed.store(true, Relaxed);
    }

    fn lift_rations(&self, now: Moment) {
        let Limits { rations, budgets } = &mut *self.limits.write();
        rations.retain(|_, ration| !ration.has_lapsed(now) && self.pool.is_crowded());
        budgets.retain(|_, budget| budget.level(now).is_some() && self.pool.is_crowded());
        self.is_rationed.store(!rations.is_empty() || !budgets.is_empty(), Relaxed);
    }

    fn tell(&self, now: Moment, word: LoadReport) {
        let told = &mut self.watch.lock().told;
        let is_news = |table: Table| {
            told.is_none_or(|(at, before)| {
                now - at >= WORD_INTERVAL
                    || table.greediest.multiple > 2.0 * before.greediest.multiple.max(0.5)
            })
        };
        if word.cut_to.is_some() || word.table.is_some_and(is_news) {
            *told = word.table.map(|table| (now, table));
            self.broadcast(format::encode(&word));
        }
    }

    fn broadcast(&self, message: Vec<u8>) {
        let message = Bytes::from(message);
        for node in self.network.linked().iter().filter(|it| it.id != self.network.me()) {
            self.network.send(node.id, ServiceId::Share, message.clone());
        }
    }
}

impl Share {
    /// Its appetite, and when it was last used.
    fn survey(&self, now: Moment, period: Duration) -> (f64, Moment) {
        let (shares, seconds) = (&self.shares, period.as_secs_f64());
        let a_minute = shares.resources.cache_bytes as f64 * CACHE_PERCENT_A_MINUTE / 100.0;
        self.allowance.grant_cache((a_minute * seconds / 60.0) as i64, a_minute as i64);
        let (tps, log_bytes) = (self.tps.load(Relaxed).into(), log_bytes(self.leader.as_ref()));
        let credits_used = self.credits_used.swap(0, Relaxed) as f64 / 100.0;
        let is_rationed = shares.is_rationed.load(Relaxed);
        let is_short = is_rationed && self.grant(now, shares.network.me()).levels != [None; 2];
        let mut buckets = self.buckets.lock();
        buckets.count_log(log_bytes);
        if !is_rationed {
            buckets.forgive();
        }
        (buckets.survey(now, seconds, tps, credits_used, is_short), buckets.used_at)
    }
}
