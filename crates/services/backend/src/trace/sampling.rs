//! Which transactions are recorded (TRACE-1).
//!
//! A tenant is cut when it is about to fill its node, and its trace must then grow long within a minute.
//! So the tenants that each make a third of the node's calls have a large budget. All others share
//! a small one, which still fills the node's memory for traces in the time that a trace is kept.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rookery_layout::TenantId;
use rookery_runtime::Moment;
use rustc_hash::FxHashMap;

/// In recorded reads and writes. A transaction costs as much as a few more.
const DOMINANT_CALLS_PER_SECOND: f64 = 80_000.0;
const OTHER_CALLS_PER_SECOND: f64 = 4_000.0;
const CALLS_PER_TRANSACTION: usize = 3;
const DOMINANT_MAX: usize = 2;
const PERIOD: Duration = Duration::from_millis(200);
const ONE_IN_MAX: f64 = 1024.0;

/// Read without a lock by every transaction.
#[derive(Default)]
pub struct Rates {
    dominant: [AtomicU64; DOMINANT_MAX],
    dominant_one_in: AtomicU32,
    others_one_in: AtomicU32,
}

/// An estimate of the calls that were made since the rates were set.
#[derive(Default)]
pub struct Period {
    pub start: Moment,
    calls: FxHashMap<TenantId, usize>,
}

impl Rates {
    pub fn one_in(&self, tenant: TenantId) -> u32 {
        let is_dominant = self.dominant.iter().any(|it| it.load(Relaxed) == tenant.0);
        let one_in = if is_dominant { &self.dominant_one_in } else { &self.others_one_in };
        one_in.load(Relaxed).max(1)
    }

    pub fn record_all(&self) {
        self.dominant_one_in.store(1, Relaxed);
        self.others_one_in.store(1, Relaxed);
    }

    /// Sets them by `period`, if that is over.
    pub fn review(&self, period: &mut Period, now: Moment) {
        let elapsed = now - period.start;
        if elapsed < PERIOD {
            return;
        }
        let all: usize = period.calls.values().sum();
        let mut dominant = period.calls.iter().filter(|it| it.1 * (DOMINANT_MAX + 1) > all);
        let dominant_calls: usize = dominant.clone().map(|it| it.1).sum();
        for place in &self.dominant {
            place.store(dominant.next().map_or(u64::MAX, |(tenant, _)| tenant.0), Relaxed);
        }
        let one_in = |calls: usize, budget: f64| {
            (calls as f64 / elapsed.as_secs_f64() / budget).ceil().min(ONE_IN_MAX) as u32
        };
        self.dominant_one_in.store(one_in(dominant_calls, DOMINANT_CALLS_PER_SECOND), Relaxed);
        self.others_one_in.store(one_in(all - dominant_calls, OTHER_CALLS_PER_SECOND), Relaxed);
        period.start = now;
        period.calls.clear();
    }
}

impl Period {
    /// For a sample that stands for `weight` transactions.
    pub fn count(&mut self, tenant: TenantId, calls: usize, weight: u32) {
        let calls = (calls + CALLS_PER_TRANSACTION) * weight as usize;
        rookery_budget::uncharged(|| *self.calls.entry(tenant).or_default() += calls);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_may_fill_its_node_is_recorded_whole_and_a_crowd_is_sampled() {
        let (rates, mut period) = (Rates::default(), Period::default());
        let mut after_a_second = |first_tps, others_tps| {
            period.count(TenantId(1), 2, first_tps);
            (2..102).for_each(|tenant| period.count(TenantId(tenant), 2, others_tps));
            let now = period.start + Duration::from_secs(1);
            rates.review(&mut period, now);
            [1, 2].map(|tenant| rates.one_in(TenantId(tenant)))
        };
        assert_eq!(after_a_second(5, 5), [1, 1]);
        assert_eq!(after_a_second(2_000, 60), [10, 10]);
        assert_eq!(after_a_second(8_000, 40), [1, 5]);
        assert_eq!(after_a_second(48_000, 1), [3, 1]);
    }
}
