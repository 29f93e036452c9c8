//! Whether a split that the autopilot ordered has paid. It is plain data, and is told the time.
//!
//! A tenant's *capacity* is the rate at which its busiest partition would fill a node. That can be compared
//! before and after, whatever the tenant is sent meanwhile. It cannot show waits for locks, so a tenant
//! that commits less than it did, and is over the limit, has not gained either.

use std::time::Duration;

use rookery_runtime::Moment;

use super::sizing::Measures;

/// Caches are cold after a move, and connections and leaders have yet to spread.
const SETTLING: Duration = Duration::from_secs(20);
/// It has paid once it has seemed to for this long, and has failed if it has not by the end.
const STEADY: Duration = Duration::from_secs(10);
const TRIAL_MAX: Duration = Duration::from_secs(45);
const CAPACITY_GAIN_MIN: f32 = 1.1;
const RATE_KEPT_MIN: f32 = 0.9;
/// A load that has fallen to this share of itself, and is served in time, says nothing of capacity.
const RATE_JUDGED_MIN: f32 = 0.3;
/// After a failure the tenant is not split for this long, and twice as long after each further one.
const BACKOFF: Duration = Duration::from_secs(3600);
const BACKOFF_DOUBLINGS_MAX: u32 = 7;

#[derive(Default)]
pub struct Trial {
    running: Option<Running>,
    failures: u32,
    failed_at: Moment,
}

struct Running {
    before: Measures,
    moved_at: Moment,
    has_paid_since: Option<Moment>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    pub has_paid: bool,
    pub former_partitions: usize,
    /// Over what they were before.
    pub capacity: f32,
    pub rate: f32,
}

impl Trial {
    pub fn begin(&mut self, now: Moment, before: Measures) {
        self.running = Some(Running { before, moved_at: now, has_paid_since: None });
    }

    pub fn note_moving(&mut self, now: Moment) {
        self.running.iter_mut().for_each(|it| it.moved_at = now);
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn bars_splits(&self, now: Moment) -> bool {
        self.is_running() || self.failures > 0 && now - self.failed_at < self.backoff()
    }

    /// Failures are remembered for as long again as they bar splits.
    pub fn is_worth_keeping(&self, now: Moment) -> bool {
        self.running.as_ref().is_some_and(|it| now - it.moved_at < BACKOFF)
            || self.failures > 0 && now - self.failed_at < 2 * self.backoff()
    }

    fn backoff(&self) -> Duration {
        BACKOFF * 2_u32.pow(self.failures.saturating_sub(1).min(BACKOFF_DOUBLINGS_MAX))
    }

    /// It is given again until the trial is [ended](Trial::end).
    pub fn judge(&mut self, now: Moment, after: &Measures) -> Option<Outcome> {
        let running = self.running.as_mut().filter(|it| now - it.moved_at >= SETTLING)?;
        let before = &running.before;
        let rate = after.transactions / before.transactions;
        let capacity = rate * before.busiest_work / after.busiest_work.max(f32::MIN_POSITIVE);
        let is_overruled = after.is_held || after.partitions <= before.partitions;
        if is_overruled || rate < RATE_JUDGED_MIN && !after.is_over_limit {
            self.running = None;
            return None;
        }
        let pays = capacity >= CAPACITY_GAIN_MIN && (rate >= RATE_KEPT_MIN || !after.is_over_limit);
        running.has_paid_since = pays.then(|| running.has_paid_since.unwrap_or(now));
        let is_due = match running.has_paid_since {
            Some(since) => now - since >= STEADY,
            None => now - running.moved_at >= TRIAL_MAX,
        };
        is_due.then_some(Outcome {
            has_paid: pays,
            former_partitions: before.partitions,
            capacity,
            rate,
        })
    }

    pub fn end(&mut self, now: Moment, outcome: Outcome) {
        let failures = if outcome.has_paid { 0 } else { self.failures + 1 };
        *self = Trial { running: None, failures, failed_at: now };
    }
}

impl Outcome {
    pub fn describe(&self, partitions: usize) -> String {
        let Outcome { capacity, rate, .. } = self;
        let verdict = if self.has_paid { "paid" } else { "did not pay" };
        format!(
            "The split into {partitions} {verdict}: as measured, it could carry {capacity:.1} times \
             the former load, and committed {rate:.1} times as much."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::super::sizing::tests::tenant;
    use super::*;

    fn at(second: u64) -> Moment {
        Moment(Duration::from_secs(second))
    }

    /// When the split of a full tenant is judged, and whether it has paid. Its rows take 100 s to move.
    fn verdict(trial: &mut Trial, after: impl Fn(u64) -> Measures) -> Option<(u64, bool)> {
        trial.begin(at(0), tenant(1, 1.0, 0.0));
        trial.note_moving(at(100));
        let (second, outcome) =
            (100..400).find_map(|it| Some((it, trial.judge(at(it), &after(it))?)))?;
        trial.end(at(second), outcome);
        Some((second - 100, outcome.has_paid))
    }

    #[test]
    fn a_split_pays_if_it_could_carry_more_whatever_it_is_sent() {
        let judged = |after: Measures| verdict(&mut Trial::default(), |_| after);
        let sent = |transactions, strain| Measures { transactions, ..tenant(4, strain, 0.0) };
        assert_eq!(judged(sent(1000.0, 0.4)), Some((30, true)));
        assert_eq!(judged(sent(500.0, 0.2)), Some((30, true)));
        assert_eq!(judged(Measures { is_over_limit: true, ..sent(2500.0, 1.0) }), Some((30, true)));
        assert_eq!(judged(sent(1000.0, 0.95)), Some((45, false)));
        assert_eq!(
            judged(Measures { is_over_limit: true, ..sent(200.0, 0.05) }),
            Some((45, false))
        );
        assert_eq!(judged(sent(10.0, 0.05)), None);
        assert_eq!(judged(tenant(1, 1.0, 0.0)), None);
        let slow_start = |second| sent(1000.0, if second < 140 { 1.0 } else { 0.4 });
        assert_eq!(verdict(&mut Trial::default(), slow_start), Some((50, true)));
    }

    #[test]
    fn each_failure_puts_the_next_split_off_twice_as_long() {
        let mut trial = Trial::default();
        for hours in [1, 2, 4] {
            verdict(&mut trial, |_| Measures { transactions: 900.0, ..tenant(4, 1.0, 0.5) });
            assert!(
                trial.bars_splits(at(hours * 3600)) && !trial.bars_splits(at(hours * 3600 + 200))
            );
        }
    }
}
