//! How long committed transactions took, counted in buckets that each span a quarter of a doubling.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKETS_PER_DOUBLING: u32 = 4;
/// The first bucket also takes all that is quicker than this, and the last all that is slower
/// than 16 seconds.
const MICROS_MIN: u64 = 64;
const BUCKETS: usize = 18 * BUCKETS_PER_DOUBLING as usize;

/// Costs a transaction one atomic addition.
pub struct LatencyCounter([AtomicU64; BUCKETS]);

/// What a [`LatencyCounter`] held: a count for each bucket that was not empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies(BTreeMap<u8, u64>);

impl Default for LatencyCounter {
    fn default() -> LatencyCounter {
        LatencyCounter([const { AtomicU64::new(0) }; BUCKETS])
    }
}

impl LatencyCounter {
    pub fn count(&self, latency: Duration) {
        let micros = (latency.as_micros() as u64).max(MICROS_MIN);
        let part = (micros >> (micros.ilog2() - BUCKETS_PER_DOUBLING.ilog2())) as u32;
        let doublings = (micros / MICROS_MIN).ilog2();
        let bucket = doublings * BUCKETS_PER_DOUBLING + part % BUCKETS_PER_DOUBLING;
        self.0[(bucket as usize).min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }

    pub fn read(&self) -> Latencies {
        self.collect(|count| count.load(Relaxed))
    }

    /// Reads, and starts again from nothing.
    pub fn take(&self) -> Latencies {
        self.collect(|count| count.swap(0, Relaxed))
    }

    fn collect(&self, read: impl Fn(&AtomicU64) -> u64) -> Latencies {
        Latencies((0..).zip(self.0.iter().map(read)).filter(|&(_, count)| count > 0).collect())
    }
}

impl Latencies {
    pub fn transactions(&self) -> u64 {
        self.0.values().sum()
    }

    /// The seconds within which this share of them ended, to about a tenth. `None` of none.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let mut rank = share * self.transactions() as f64;
        self.0.iter().find_map(|(&bucket, &count)| {
            let within = rank / count as f64;
            rank -= count as f64;
            (within <= 1.0).then(|| seconds(bucket, within))
        })
    }

    /// The middle of each bucket, in seconds, with its count.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        self.0.iter().map(|(&bucket, &count)| (seconds(bucket, 0.5), count))
    }
}

impl AddAssign<&Latencies> for Latencies {
    fn add_assign(&mut self, other: &Latencies) {
        other.0.iter().for_each(|(&bucket, count)| *self.0.entry(bucket).or_default() += count);
    }
}

/// The latency that lies `within` a bucket, from zero at its start to one at its end.
fn seconds(bucket: u8, within: f64) -> f64 {
    let (doublings, part) =
        (u32::from(bucket) / BUCKETS_PER_DOUBLING, u32::from(bucket) % BUCKETS_PER_DOUBLING);
    let stretch = 1.0 + (f64::from(part) + within) / f64::from(BUCKETS_PER_DOUBLING);
    MICROS_MIN as f64 * f64::from(doublings).exp2() * stretch / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_near_the_truth_and_nothing_falls_off_either_end() {
        let counter = LatencyCounter::default();
        (1..=1000).for_each(|tenths| counter.count(Duration::from_micros(tenths * 100)));
        let latencies = counter.take();
        for (share, truth) in [(0.01, 0.001), (0.5, 0.050), (0.99, 0.099)] {
            let found = latencies.quantile(share).unwrap();
            assert!((found / truth - 1.0).abs() < 0.15, "{found} for {truth}");
        }
        assert_eq!(counter.read().quantile(0.5), None);

        counter.count(Duration::ZERO);
        counter.count(Duration::from_secs(86_400));
        assert_eq!(counter.read().transactions(), 2);
    }
}
