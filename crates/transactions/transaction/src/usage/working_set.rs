//! How much cache a partition needs, from a sampled miss-ratio curve (SHARDS, FAST 2015).
//!
//! A key is sampled if its hash is below a threshold, so a sampled key is seen on every read. The
//! samples are kept in the order of their last use. The bytes ahead of one when it is read again,
//! scaled up by the sampling rate, are the smallest cache that would still have held it. When there
//! are too many samples the threshold drops, which bounds the memory whatever the partition's size.
//!
//! A row that is read once is in no working set, so a scan changes nothing.
//!
//! Left out: the store caches blocks, so rows that lie far apart need more than their own bytes.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_kv::IndexId;
use rookery_runtime::Moment;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SAMPLES_MAX: usize = 1024;
const THRESHOLD_MAX: u32 = u32::MAX / 32;
/// Sampling starts afresh this often, since a threshold that one scan has lowered never rises.
const HORIZON: Duration = Duration::from_secs(180);
/// A key that is read again within so few samples is in any cache. Counting those reads would let
/// one hot row, if it happens to be sampled, outvote all the others.
const NEAR_SAMPLES: usize = 4;
const REUSES_MIN: f32 = 16.0;
const HIT_RATIO: f32 = 0.98;
/// The curve has this many points for each doubling of the cache, up to a tebibyte.
const POINTS_PER_OCTAVE: f32 = 8.0;
const POINTS: usize = 320;

pub(crate) struct WorkingSet {
    threshold: AtomicU32,
    curve: Mutex<Option<Box<Curve>>>,
}

struct Curve {
    /// Hashes and sizes, the latest last.
    samples: Vec<(u32, u32)>,
    /// Reads by the cache that they needed, each weighted by the keys that it stands for.
    reuses: [f32; POINTS],
    reuses_seen: f32,
    since: Option<Moment>,
    /// The answer of the last horizon, which stands until this one's is larger or complete.
    former_bytes: Option<u64>,
}

impl Default for WorkingSet {
    fn default() -> WorkingSet {
        WorkingSet { threshold: AtomicU32::new(THRESHOLD_MAX), curve: Mutex::default() }
    }
}

impl WorkingSet {
    pub fn touch(&self, index: IndexId, key: &[u8], row: &[u8]) {
        let hash = xxh3_64_with_seed(key, index.0.into()) as u32;
        if hash < self.threshold.load(Relaxed) {
            let mut curve = self.curve.lock();
            let curve = curve.get_or_insert_with(|| Curve::after(None));
            curve.touch(hash, (key.len() + row.len()) as u32, &self.threshold);
        }
    }

    pub fn bytes(&self) -> Option<u64> {
        self.curve.lock().as_ref().and_then(|curve| curve.bytes().max(curve.former_bytes))
    }

    /// For while the partition is in use.
    pub fn age(&self, now: Moment) {
        if let Some(curve) = &mut *self.curve.lock()
            && now - *curve.since.get_or_insert(now) >= HORIZON
        {
            *curve = Curve::after(curve.bytes().or(Some(0)));
            self.threshold.store(THRESHOLD_MAX, Relaxed);
        }
    }

    /// Frees the samples of a partition that is idle (R8).
    pub fn rest(&self) {
        *self.curve.lock() = None;
        self.threshold.store(THRESHOLD_MAX, Relaxed);
    }
}

impl Curve {
    fn after(former_bytes: Option<u64>) -> Box<Curve> {
        let (samples, reuses) = (Vec::new(), [0.0; POINTS]);
        Box::new(Curve { samples, reuses, reuses_seen: 0.0, since: None, former_bytes })
    }

    fn touch(&mut self, hash: u32, bytes: u32, threshold: &AtomicU32) {
        let keys_per_sample = u32::MAX as f32 / threshold.load(Relaxed) as f32;
        if let Some(place) = self.samples.iter().rposition(|sample| sample.0 == hash) {
            let ahead = &self.samples[place..];
            if ahead.len() > NEAR_SAMPLES {
                let bytes: u64 = ahead.iter().map(|sample| u64::from(sample.1)).sum();
                let point = (bytes as f32 * keys_per_sample).log2() * POINTS_PER_OCTAVE;
                self.reuses[(point as usize).min(POINTS - 1)] += keys_per_sample;
                self.reuses_seen += 1.0;
            }
            self.samples.remove(place);
        }
        self.samples.push((hash, bytes));
        if self.samples.len() > SAMPLES_MAX {
            let lower = (threshold.load(Relaxed) / 8 * 7).max(1);
            threshold.store(lower, Relaxed);
            self.samples.retain(|sample| sample.0 < lower);
        }
    }

    fn bytes(&self) -> Option<u64> {
        let mut misses = self.reuses.iter().sum::<f32>() * (1.0 - HIT_RATIO);
        let point = self.reuses.iter().rposition(|reuses| {
            misses -= reuses;
            misses < 0.0
        })?;
        let bytes = ((point as f32 + 0.5) / POINTS_PER_OCTAVE).exp2() as u64;
        (self.reuses_seen >= REUSES_MIN).then_some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rows of 100 bytes, key included.
    fn read(set: &WorkingSet, rows: impl Iterator<Item = u64>) {
        rows.for_each(|row| set.touch(IndexId::FIRST_USER, &row.to_be_bytes(), &[0; 92]));
    }

    fn at_random(among: u64, reads: u64) -> impl Iterator<Item = u64> {
        (0..reads).map(move |read| xxh3_64_with_seed(&read.to_le_bytes(), 7) % among)
    }

    fn assert_near(set: &WorkingSet, truth: f64) {
        let error = set.bytes().unwrap() as f64 / truth - 1.0;
        assert!(error.abs() < 0.15, "off by {error}");
    }

    #[test]
    fn it_is_the_part_that_is_read_again_however_much_is_read_once() {
        let set = WorkingSet::default();
        read(&set, 0..500_000);
        assert_eq!(set.bytes(), None);
        read(&set, at_random(50_000, 1_000_000).map(|row| row + 1_000_000));
        assert_near(&set, 5e6);
    }

    #[test]
    fn a_few_hot_rows_do_not_hide_the_rest() {
        let set = WorkingSet::default();
        let with_hot_ones = |row| (0..40).chain([100 + row]);
        read(&set, at_random(20_000, 100_000).flat_map(with_hot_ones));
        assert_near(&set, 2e6);
    }

    #[test]
    fn one_that_has_shrunk_is_believed_after_a_whole_horizon() {
        let set = WorkingSet::default();
        let horizons = |count| Moment(HORIZON * count);
        read(&set, at_random(200_000, 2_000_000));
        set.age(horizons(0));
        set.age(horizons(1));
        read(&set, at_random(20_000, 200_000));
        assert_near(&set, 2e7);
        set.age(horizons(1));
        set.age(horizons(2));
        assert_near(&set, 2e6);
    }
}
