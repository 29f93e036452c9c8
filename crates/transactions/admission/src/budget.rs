//! A node's two budgets, for its processor and for its log, out of which all that tenants are granted must come.
//!
//! A rate limit takes back what was lent. That is not enough if what tenants are *due* is more than the node has:
//! many small ones each have a floor for their long statements, and declared rates are not reserved. A node that
//! stays overloaded therefore cuts the budget of the resource that is short. Its *level* is one while nothing is short.
//! As the level falls, the floors go first, then tenants' growth beyond their recent use, and last that use.
//!
//! Like a rate limit, a level grows back by a formula, so a node says only when it cuts.

use std::time::Duration;

use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};

use crate::ration::MULTIPLE_MIN;

/// What a cut leaves. It is gentle, so that a stall is over before it has cost any tenant a part of its rate.
const KEPT: f64 = 0.8;
/// The same while commits are quick, and the log is only beyond its budget.
const TRIMMED: f64 = 0.96;
/// The floors have fallen to this share of themselves when declared rates begin to.
pub const FLOORS_LEVEL: f64 = 1.0 / 16.0;
const LEVEL_MIN: f64 = FLOORS_LEVEL / 48.0;
/// A tenant's recent use counts with this much room to waver.
const RECENT_USE_SLACK: f64 = 1.25;

/// Commits take half of the limit, and tasks wait this long for a thread, when the processor is short.
const SWAMPED_COMMIT: Duration = Duration::from_millis(25);
const SWAMPED_THREAD_WAIT: Duration = Duration::from_millis(2);
/// The log is to blame for slow commits if one of its writes takes this share of one,
const WRITE_SHARE_OF_COMMIT: f64 = 0.25;
/// and it carries this share of its knee, or in any case this much. Otherwise the disk is merely slow.
const BLAMED_SHARE_OF_KNEE: f64 = 0.25;
const BLAMED_BYTES_PER_SECOND: f64 = 4e6;
/// Once it has been short, the log is held to this share of its knee. Its bytes delay commits only seconds
/// later, when the store writes them again.
const BUDGET_SHARE_OF_KNEE: f64 = 0.6;
const LOG_MEMORY_SECONDS: f64 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Processor,
    Log,
}

impl Resource {
    pub const ALL: [Resource; 2] = [Resource::Processor, Resource::Log];

    fn doubling(self) -> Duration {
        Duration::from_secs(if self == Resource::Log { 3 } else { 1 })
    }

    /// The multiple of its declared rate that a tenant gets at `level`, if it has lately used the multiple `recent`.
    pub fn multiple(self, level: f64, recent: f64) -> f64 {
        let growth = MULTIPLE_MIN * (level / FLOORS_LEVEL).min(1.0);
        // To hold back transactions that a node has carried would only make others late. A few tenants
        // can have most of the log, though.
        let due = if self == Resource::Log { 4.0 * growth } else { MULTIPLE_MIN };
        growth.max((recent * RECENT_USE_SLACK).min(due).min(MULTIPLE_MIN))
    }
}

/// A node's word that it is short of something.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shortage {
    pub resource: Resource,
    pub level: f64,
}

#[derive(Clone, Copy)]
pub struct Budget {
    pub shortage: Shortage,
    pub since: Moment,
}

impl Budget {
    /// `None` once it has grown back.
    pub fn level(self, now: Moment) -> Option<f64> {
        let Shortage { resource, level } = self.shortage;
        let doublings = (now - self.since).div_duration_f64(resource.doubling());
        Some(level.max(LEVEL_MIN) * doublings.exp2()).filter(|&level| level < 1.0)
    }
}

/// What a node's log has done since it was last asked, for all the replicas there.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogUse {
    pub bytes: u64,
    pub mean_write: Duration,
    /// The bytes a second at which commits are expected to wait too long.
    pub knee_bytes: Option<f64>,
}

/// What a node has measured of itself in one round.
#[derive(Clone, Copy, Default)]
pub struct Symptoms {
    pub length: Duration,
    /// The mean of its small commits, and whether that is too long.
    pub commit: Duration,
    pub are_commits_slow: bool,
    pub thread_wait: Duration,
    pub log: LogUse,
}

/// Decides when to cut a node's budgets.
#[derive(Default)]
pub struct Governor {
    log_bytes_per_second: f64,
}

impl Governor {
    pub fn observe(&mut self, Symptoms { length, log, .. }: &Symptoms) {
        let seconds = length.as_secs_f64().max(1e-3);
        let weight = 1.0 - (-seconds / LOG_MEMORY_SECONDS).exp();
        self.log_bytes_per_second +=
            weight * (log.bytes as f64 / seconds - self.log_bytes_per_second);
    }

    /// `level` is the present one, if the budget has been cut.
    pub fn cut(&self, resource: Resource, level: Option<f64>, seen: &Symptoms) -> Option<Shortage> {
        let kept = match resource {
            Resource::Processor => {
                (is_swamped(seen.commit) && seen.thread_wait >= SWAMPED_THREAD_WAIT).then_some(KEPT)
            }
            Resource::Log => {
                // The mean still has the bytes that earlier cuts have answered.
                let latest = seen.log.bytes as f64 / seen.length.as_secs_f64();
                let rate = self.log_bytes_per_second.min(latest);
                let knee = seen.log.knee_bytes.unwrap_or(f64::INFINITY);
                let is_blamed = seen.log.mean_write >= seen.commit.mul_f64(WRITE_SHARE_OF_COMMIT)
                    && rate >= BLAMED_BYTES_PER_SECOND.min(BLAMED_SHARE_OF_KNEE * knee);
                let is_overspent = level.is_some() && rate > BUDGET_SHARE_OF_KNEE * knee;
                (seen.are_commits_slow && is_blamed)
                    .then_some(KEPT)
                    .or(is_overspent.then_some(TRIMMED))
            }
        };
        Some(Shortage { resource, level: (level.unwrap_or(1.0) * kept?).max(LEVEL_MIN) })
    }
}

/// Whether commits that take so long call for a look at the threads.
pub fn is_swamped(commit: Duration) -> bool {
    commit >= SWAMPED_COMMIT
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buckets::{CREDIT_LOG_BYTES, Grant, Purchase, TokenBuckets};

    const ROUND: Duration = Duration::from_millis(50);
    const KNEE_BYTES: f64 = 12e6;

    #[derive(Clone, Copy)]
    struct Tenant {
        declared_tps: f64,
        tps: f64,
        bytes: u64,
        from_second: u32,
    }

    const SHOP: Tenant = Tenant { declared_tps: 20.0, tps: 20.0, bytes: 300, from_second: 0 };

    /// A minute on a node whose commits are slow while its log is past the knee. Of the last ten
    /// seconds it returns the log's bytes a second, and the share of each tenant's transactions that began.
    fn serve(tenants: &[Tenant]) -> (f64, Vec<f64>) {
        let fresh = |_| (TokenBuckets::new(Moment::default(), 0), 0_u64, 0.0);
        let mut accounts = Vec::from_iter(tenants.iter().map(fresh));
        let (mut governor, mut budget) = (Governor::default(), None::<Budget>);
        let (mut begun, mut log_bytes) = (vec![0.0; tenants.len()], 0.0);
        for round in 0..1200 {
            let (now, is_judged, mut bytes) = (Moment(ROUND * round), round >= 1000, 0);
            let level = budget.and_then(|it| it.level(now));
            for (at, (tenant, (buckets, written, due))) in
                tenants.iter().zip(&mut accounts).enumerate()
            {
                let grant = Grant { multiple: level.map(|_| MULTIPLE_MIN), levels: [None, level] };
                *due += f64::from(round >= 20 * tenant.from_second) * tenant.tps / 20.0;
                for _ in 0..*due as u32 {
                    buckets.count_log(*written);
                    buckets.fill(now, tenant.declared_tps, grant);
                    if buckets.buy(Purchase::Beginning(1.0)) {
                        (*written, bytes) = (*written + tenant.bytes, bytes + tenant.bytes);
                        begun[at] += f64::from(is_judged) / tenant.tps / 10.0;
                    }
                }
                *due = due.fract();
                buckets.count_log(*written);
                buckets.survey(now, 0.05, tenant.declared_tps, 0.0, level.is_some());
            }
            log_bytes += f64::from(is_judged) * bytes as f64 / 10.0;
            let are_commits_slow = governor.log_bytes_per_second > KNEE_BYTES;
            let commit = Duration::from_millis(if are_commits_slow { 40 } else { 5 });
            let log = LogUse { bytes, mean_write: commit / 2, knee_bytes: Some(KNEE_BYTES) };
            let seen =
                Symptoms { length: ROUND, commit, are_commits_slow, log, ..Symptoms::default() };
            governor.observe(&seen);
            let cut = governor.cut(Resource::Log, level, &seen);
            budget = cut.map(|shortage| Budget { shortage, since: now }).or(budget);
        }
        (log_bytes, begun)
    }

    #[test]
    fn the_floors_of_twenty_log_heavy_tenants_come_out_of_one_budget() {
        let heavy = Tenant { declared_tps: 14.0, tps: 14.0, bytes: 1 << 16, ..SHOP };
        let (log_bytes, begun) = serve(&[vec![SHOP], vec![heavy; 20]].concat());
        assert!((0.4 * KNEE_BYTES..0.7 * KNEE_BYTES).contains(&log_bytes), "{log_bytes}");
        assert!(begun[0] > 0.99 && begun[1..].iter().all(|&it| it > 0.2), "{begun:?}");
    }

    #[test]
    fn recent_use_comes_before_growth_within_the_same_declared_rate() {
        let bytes = CREDIT_LOG_BYTES as u64;
        let steady = Tenant { declared_tps: 200.0, tps: 140.0, bytes, ..SHOP };
        let sudden = Tenant { from_second: 30, ..steady };
        let (log_bytes, begun) = serve(&[vec![SHOP, steady], vec![sudden; 15]].concat());
        assert!(log_bytes < 0.7 * KNEE_BYTES, "{log_bytes}");
        assert!(begun[0] > 0.99 && begun[1] > 0.99 && begun[2] < 0.5, "{begun:?}");
    }

    #[test]
    fn a_load_that_has_crept_past_the_knee_is_cut_too() {
        let bytes = CREDIT_LOG_BYTES as u64;
        let late = |from_second| Tenant { declared_tps: 200.0, tps: 140.0, bytes, from_second };
        let (log_bytes, begun) =
            serve(&Vec::from_iter([SHOP].into_iter().chain((0..40).map(late))));
        assert!(log_bytes < 0.7 * KNEE_BYTES && begun[0] > 0.99, "{log_bytes} {begun:?}");
    }

    #[test]
    fn a_slow_disk_that_carries_little_cuts_nobody() {
        let (mut governor, commit) = (Governor::default(), Duration::from_millis(80));
        let log = LogUse { bytes: 10_000, mean_write: commit, knee_bytes: Some(KNEE_BYTES) };
        let seen =
            Symptoms { length: ROUND, commit, are_commits_slow: true, log, ..Symptoms::default() };
        (0..100).for_each(|_| governor.observe(&seen));
        assert!(Resource::ALL.iter().all(|&it| governor.cut(it, None, &seen).is_none()));
    }

    #[test]
    fn a_swamped_processor_spares_declared_rates_for_half_a_second_and_recent_use_for_good() {
        let (commit, thread_wait) = (SWAMPED_COMMIT, SWAMPED_THREAD_WAIT);
        let seen = Symptoms { commit, thread_wait, ..Symptoms::default() };
        let cut = |level| Some(Governor::default().cut(Resource::Processor, level, &seen)?.level);
        let after = |rounds| (0..rounds).fold(None, |level, _| cut(level)).unwrap();
        let multiple = |rounds, recent| Resource::Processor.multiple(after(rounds), recent);
        assert_eq!([multiple(10, 0.0), multiple(100, 0.8)], [MULTIPLE_MIN, 1.0]);
        assert!(multiple(100, 0.0) < 0.05);
    }
}
