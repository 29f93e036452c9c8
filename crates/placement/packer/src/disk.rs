//! How long commits wait for one node's disk as its load grows, learned from that disk.
//!
//! Commits share flushes, so their number costs almost nothing. Bytes cost more than themselves: the
//! store writes them again, and while it does, each flush of the log queues behind it. A longer flush
//! then gathers more bytes for the next. Large entries count for up to a quarter more. So the 99th percentile of the wait follows
//!
//! ```text
//! wait(load) = floor / (1 - amplification * load / bandwidth)
//! ```
//!
//! and the *knee* is the load at which that uses up the disk's part of the limit. A probe gives the
//! first curve, before there is any load. From then on the curve is bent through what the log really
//! saw, the more so the higher the load was. Whatever the node writes is in that: its followers'
//! entries, its compactions, and the copies that it takes.
//!
//! Left out: a bulk load, unless it goes on for minutes. It writes as fast as the disk allows and then
//! pauses, so its waits are long at any mean load, and say nothing of where the knee is. And a bad
//! spell: waits that are too long at under half the knee are the machine's and not the load's. They are
//! believed only once they have gone on for ten minutes, and then only for an hour.

use std::collections::{BTreeMap, VecDeque};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Load;

/// What the disk may take of a transaction's 50 ms. The rest goes on statements, locks and peers.
const WAIT_SECONDS_MAX: f64 = 0.033;
/// A disk that is too slow for that at any load has its knee where it is this much slower still.
const HOPELESS_SLOWDOWN: f64 = 1.4;
/// What the log writes for each entry besides the entry.
const ENTRY_OVERHEAD_BYTES: f32 = 64.0;
/// An entry of this size would count double, but none counts as larger than the second.
const DOUBLING_ENTRY_BYTES: f32 = 256e3;
const LUMP_BYTES_MAX: f32 = 64e3;

/// Long enough to hold two flushes of the store.
const PERIOD_SECONDS: f64 = 10.0;
const PERIOD_FLUSHES_MAX: usize = 1 << 16;
/// Below this the log is idle, and a slow flush says nothing about load.
const LOAD_BYTES_MIN: f64 = 128e3;
/// A period is spoiled if this share of its log is bulk, and so is the next, in which the store settles.
const BULK_SHARE: f64 = 0.2;
const SPOILED_PERIODS_MAX: u32 = 18;
/// Waits that are too long below this share of the knee are taken for a bad spell, so many times.
const SPELL_SHARE_OF_KNEE: f64 = 0.5;
const SPELL_PERIODS_MAX: u32 = 60;
const SPELL_MEMORY_SECONDS: f64 = 3600.0;
const LEVELS_PER_OCTAVE: f64 = 4.0;
const PERIODS_PER_LEVEL_MAX: usize = 7;
/// So many periods at one level, and all above it, are believed whatever the curve says.
const PERIODS_AS_PROOF: usize = 3;
/// A disk may recover, and a node that is never again filled so far would not find out.
const MEMORY_SECONDS: f64 = 86_400.0;

/// Each byte is written to the log and to the store. It counts as this many seconds at full speed.
const AMPLIFICATION_AT_FIRST: f64 = 2.2;
const FIRST_GUESS_SECONDS: f64 = 2.0;
const AMPLIFICATION_MAX: f64 = 30.0;
/// Amplification is the mean over so many seconds of writing at full speed.
const AMPLIFICATION_MEMORY_SECONDS: f64 = 120.0;
/// Under a load below this share of the bandwidth, copies and upkeep write more than the load does.
const TELLING_SHARE_OF_BANDWIDTH: f64 = 0.05;
/// If its probe differs by more than this, it is another disk than the one that was learned.
const SAME_DISK_RATIO: f64 = 1.7;
/// The probe counts for as much as one period at half of its knee.
const PROBE_WEIGHT: f64 = 0.0625;

pub(crate) fn log_bytes_on_disk(load: &Load) -> f32 {
    let weight = if load.commits > 0.0 { lumpiness(load.log_bytes / load.commits) } else { 1.0 };
    load.log_bytes * weight + load.commits * ENTRY_OVERHEAD_BYTES
}

/// The same bytes in fewer entries come more unevenly, and so make longer queues.
fn lumpiness(entry_bytes: f32) -> f32 {
    1.0 + entry_bytes.min(LUMP_BYTES_MAX) / DOUBLING_ENTRY_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct DiskModel {
    pub bytes_per_second: f64,
    /// All bytes written, for each that goes to the log.
    pub amplification: f64,
    /// The 99th percentile of a commit's wait, under a load that is only just noticed.
    pub floor_seconds: f64,
    /// The wait that counts as too long.
    pub limit_seconds: f64,
}

impl DiskModel {
    /// The bytes of log a second at which commits begin to wait too long.
    pub fn knee_bytes(&self) -> f64 {
        (1.0 - self.floor_seconds / self.limit_seconds) * self.saturation_bytes()
    }

    pub(crate) fn saturation_bytes(&self) -> f64 {
        self.bytes_per_second / self.amplification
    }

    fn with_knee(self, knee_bytes: f64) -> DiskModel {
        let floor_seconds = (1.0 - knee_bytes / self.saturation_bytes()) * self.limit_seconds;
        DiskModel { floor_seconds, ..self }
    }

    fn is_spell(&self, point: &Point) -> bool {
        point.wait_seconds > self.limit_seconds
            && point.load_bytes < SPELL_SHARE_OF_KNEE * self.knee_bytes()
    }

    /// The knee of the curve that has this wait at this load.
    fn knee_through(self, Point { load_bytes, wait_seconds, .. }: Point) -> f64 {
        let floor_seconds = wait_seconds * (1.0 - load_bytes / self.saturation_bytes()).max(0.05);
        // Past the knee less is written than is asked, and the wait says only that it is too long.
        DiskModel { floor_seconds, ..self }
            .knee_bytes()
            .max(load_bytes.min(self.saturation_bytes()) * 0.7)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Point {
    load_bytes: f64,
    wait_seconds: f64,
    at_seconds: f64,
}

/// What a disk has written in some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub log_bytes: u64,
    /// Of the log's, those that were part of a bulk load.
    pub bulk_bytes: u64,
    /// The sum of the squares of its entries' sizes, which says how large a typical byte's entry is.
    pub squared_bytes: u64,
    /// The log's, the store's, and those that either wrote again.
    pub all_bytes: u64,
}

#[derive(Default)]
pub struct DiskLearner {
    lessons: SavedDiskModel,
    period: Period,
    was_bulk: bool,
    spoiled_in_a_row: u32,
    spell_periods: u32,
    age_seconds: f64,
}

/// All that is worth keeping over a restart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedDiskModel {
    /// The best of the probes so far: bytes a second, and seconds for a flush beside a large write.
    probed: Option<(f64, f64)>,
    /// The latest periods at each level of load.
    levels: BTreeMap<u32, VecDeque<Point>>,
    log_bytes: f64,
    all_bytes: f64,
}

#[derive(Default)]
struct Period {
    seconds: f64,
    flush_seconds: Vec<f32>,
    log_bytes: f64,
    bulk_bytes: f64,
    all_bytes: f64,
}

impl DiskLearner {
    /// Whatever else used the disk meanwhile can only have made a probe slower.
    pub fn probe(&mut self, bytes_per_second: f64, busy_flush_seconds: f64) {
        let (speed, flush) = self.lessons.probed.unwrap_or((0.0, f64::MAX));
        self.lessons.probed = Some((speed.max(bytes_per_second), flush.min(busy_flush_seconds)));
    }

    pub fn lessons(&self) -> &SavedDiskModel {
        &self.lessons
    }

    /// Takes up what an earlier run learned, if the probes say that it was of this disk.
    pub fn recall(&mut self, earlier: &SavedDiskModel) -> bool {
        let is_near = |one: f64, other: f64, ratio: f64| (one / other).ln().abs() <= ratio.ln();
        let is_same_disk = self.lessons.probed.zip(earlier.probed).is_some_and(|(now, then)| {
            // A flush is timed only a few times, and varies more.
            is_near(now.0, then.0, SAME_DISK_RATIO)
                && is_near(now.1, then.1, SAME_DISK_RATIO.powi(2))
        });
        if !is_same_disk || !earlier.is_sound() {
            return false;
        }
        self.lessons = SavedDiskModel { probed: self.lessons.probed, ..earlier.clone() };
        self.age_seconds = earlier.points().map(|it| it.at_seconds).fold(0.0, f64::max);
        true
    }

    /// Takes what the disk did in the last `seconds`, with the length of each flush of the log.
    pub fn observe(&mut self, seconds: f64, flush_seconds: &[f32], written: Written) {
        let period = &mut self.period;
        period.seconds += seconds;
        let room = PERIOD_FLUSHES_MAX - period.flush_seconds.len();
        period.flush_seconds.extend(flush_seconds.iter().take(room));
        let entry_bytes = written.squared_bytes / written.log_bytes.max(1);
        period.log_bytes += written.log_bytes as f64 * f64::from(lumpiness(entry_bytes as f32));
        period.bulk_bytes += written.bulk_bytes as f64;
        period.all_bytes += written.all_bytes as f64;
        if period.seconds < PERIOD_SECONDS * 0.95 {
            return;
        }
        let period = std::mem::take(period);
        self.age_seconds += period.seconds;
        self.lessons.forget(self.age_seconds);
        let is_bulk = period.bulk_bytes > BULK_SHARE * period.log_bytes;
        let is_spoiled = std::mem::replace(&mut self.was_bulk, is_bulk) || is_bulk;
        self.spoiled_in_a_row = if is_spoiled { self.spoiled_in_a_row + 1 } else { 0 };
        let (load_bytes, wait_seconds) = (period.log_bytes / period.seconds, period.wait_seconds());
        let point = Point { load_bytes, wait_seconds, at_seconds: self.age_seconds };
        let is_spell = !is_spoiled && self.lessons.expected().is_some_and(|it| it.is_spell(&point));
        self.spell_periods = if is_spell { self.spell_periods + 1 } else { 0 };
        if !(1..=SPOILED_PERIODS_MAX).contains(&self.spoiled_in_a_row)
            && !(1..=SPELL_PERIODS_MAX).contains(&self.spell_periods)
        {
            self.lessons.learn(&period, point);
        }
    }

    /// `None` until the disk has been probed.
    pub fn model(&self) -> Option<DiskModel> {
        self.lessons.model()
    }
}

impl SavedDiskModel {
    fn points(&self) -> impl Iterator<Item = &Point> {
        self.levels.values().flatten()
    }

    /// They come from a file, which may be damaged.
    fn is_sound(&self) -> bool {
        let amounts = self.points().flat_map(|it| [it.load_bytes, it.wait_seconds, it.at_seconds]);
        amounts.chain([self.log_bytes, self.all_bytes]).all(|it| (0.0..1e15).contains(&it))
            && self.levels.values().all(|points| !points.is_empty())
    }

    fn forget(&mut self, now_seconds: f64) {
        let expected = self.expected();
        let is_kept = |point: &Point| {
            let is_spell = expected.is_some_and(|it| it.is_spell(point));
            let memory_seconds = if is_spell { SPELL_MEMORY_SECONDS } else { MEMORY_SECONDS };
            now_seconds - point.at_seconds < memory_seconds
        };
        self.levels.values_mut().for_each(|points| points.retain(is_kept));
        self.levels.retain(|_, points| !points.is_empty());
    }

    fn learn(&mut self, period: &Period, point: Point) {
        let load_bytes = point.load_bytes;
        let Some((speed, _)) = self.probed.as_mut().filter(|_| load_bytes >= LOAD_BYTES_MIN) else {
            return;
        };
        *speed = speed.max(period.all_bytes / period.seconds * 0.9);
        let weight = (load_bytes / (*speed * TELLING_SHARE_OF_BANDWIDTH)).min(1.0).powi(3);
        let kept = (-weight * period.all_bytes / (*speed * AMPLIFICATION_MEMORY_SECONDS)).exp();
        self.log_bytes = self.log_bytes * kept + weight * period.log_bytes;
        self.all_bytes = self.all_bytes * kept + weight * period.all_bytes;
        let points = self.levels.entry((load_bytes.log2() * LEVELS_PER_OCTAVE) as u32).or_default();
        points.push_front(point);
        points.truncate(PERIODS_PER_LEVEL_MAX);
    }

    fn model(&self) -> Option<DiskModel> {
        let probed = self.probed()?;
        Some(probed.with_knee(self.fitted_knee(probed).min(self.proven_knee(probed))))
    }

    /// The curve alone, whatever has been seen to contradict it.
    fn expected(&self) -> Option<DiskModel> {
        let probed = self.probed()?;
        Some(probed.with_knee(self.fitted_knee(probed)))
    }

    fn probed(&self) -> Option<DiskModel> {
        let (bytes_per_second, busy_flush_seconds) = self.probed?;
        let guessed_bytes = bytes_per_second * FIRST_GUESS_SECONDS;
        let amplification = (self.all_bytes + guessed_bytes)
            / (self.log_bytes + guessed_bytes / AMPLIFICATION_AT_FIRST);
        // A commit waits out the flush that is under way, and then its own.
        let floor_seconds = 2.0 * busy_flush_seconds;
        Some(DiskModel {
            bytes_per_second,
            amplification: amplification.clamp(1.0, AMPLIFICATION_MAX),
            floor_seconds,
            limit_seconds: WAIT_SECONDS_MAX.max(floor_seconds * HOPELESS_SLOWDOWN),
        })
    }

    fn fitted_knee(&self, probed: DiskModel) -> f64 {
        let (mut sum, mut weights) = (probed.knee_bytes() * PROBE_WEIGHT, PROBE_WEIGHT);
        for points in self.levels.values() {
            let typical = typical(points);
            let nearness = (typical.load_bytes / probed.knee_bytes()).min(1.0);
            let weight = points.len() as f64 * nearness.powi(4);
            sum += weight * probed.knee_through(typical);
            weights += weight;
        }
        sum / weights
    }

    /// The least load from which on the wait was always too long. It catches a disk that is not what
    /// its probe made it seem, such as one that allows a short burst.
    fn proven_knee(&self, probed: DiskModel) -> f64 {
        let levels = self.levels.values().rev().filter(|points| points.len() >= PERIODS_AS_PROOF);
        let broken = levels.map(typical).take_while(|it| it.wait_seconds > probed.limit_seconds);
        broken.last().map_or(f64::MAX, |point| point.load_bytes)
    }
}

/// The one whose wait two in three stay within. A hiccup teaches nothing, but compactions, which
/// miss many periods and still decide the 99th percentile, do.
fn typical(points: &VecDeque<Point>) -> Point {
    let mut points = Vec::from_iter(points.iter().copied());
    points.sort_by(|one, other| one.wait_seconds.total_cmp(&other.wait_seconds));
    points[(points.len() * 2 - 1) / 3]
}

impl Period {
    /// The wait that a commit arriving at a random moment would exceed one time in a hundred.
    fn wait_seconds(&self) -> f64 {
        let time_to_wait_longer = |wait: f32| {
            let each =
                self.flush_seconds.windows(2).map(|it| (it[0] + it[1] - wait).clamp(0.0, it[0]));
            f64::from(each.sum::<f32>())
        };
        let (mut low, mut high) = (1e-4_f32, 100.0);
        for _ in 0..12 {
            let middle = (low * high).sqrt();
            if time_to_wait_longer(middle) > self.seconds / 100.0 {
                low = middle
            } else {
                high = middle
            }
        }
        high.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: f64 = 1e6;

    /// 100 MB a second, on which a commit waits 10 ms when there is little to do.
    fn probed() -> DiskLearner {
        let mut learner = DiskLearner::default();
        learner.probe(100.0 * MB, 0.005);
        learner
    }

    fn carry(learner: &mut DiskLearner, load: f64, amplification: f64, wait: f64, periods: usize) {
        carry_bulk(learner, (load, 0.0), amplification, wait, periods);
    }

    fn carry_bulk(
        learner: &mut DiskLearner,
        (load, bulk_share): (f64, f64),
        amplification: f64,
        wait: f64,
        periods: usize,
    ) {
        let flushes = vec![wait as f32 / 2.0; (PERIOD_SECONDS * 2.0 / wait) as usize];
        let [log_bytes, bulk_bytes, all_bytes] =
            [1.0, bulk_share, amplification].map(|times| (load * PERIOD_SECONDS * times) as u64);
        for _ in 0..periods {
            learner.observe(
                PERIOD_SECONDS,
                &flushes,
                Written { log_bytes, bulk_bytes, all_bytes, squared_bytes: 0 },
            );
        }
    }

    fn knee(learner: &DiskLearner) -> f64 {
        learner.model().unwrap().knee_bytes() / MB
    }

    #[test]
    fn the_knee_is_found_from_loads_that_never_reached_it() {
        let mut learner = probed();
        let (amplification, floor) = (4.0, 0.015);
        for load in [6.0 * MB, 8.0 * MB, 10.0 * MB] {
            let wait = floor / (1.0 - amplification * load / (100.0 * MB));
            carry(&mut learner, load, amplification, wait, 7);
        }
        let truth = (1.0 - floor / WAIT_SECONDS_MAX) * 100.0 / amplification;
        assert!((knee(&learner) / truth - 1.0).abs() < 0.15, "{} for {truth}", knee(&learner));
        assert!(knee(&probed()) > 2.0 * truth, "the probe alone would have been wrong");
    }

    #[test]
    fn a_bad_spell_teaches_nothing_but_a_disk_that_keeps_failing_is_believed() {
        let mut learner = probed();
        carry(&mut learner, 2.0 * MB, 2.2, 0.011, 4);
        for _ in 0..3 {
            carry(&mut learner, 2.0 * MB, 2.2, 0.9, 50);
            assert!(knee(&learner) > 0.95 * knee(&probed()));
            carry(&mut learner, 2.0 * MB, 2.2, 0.011, 1);
        }
        carry(&mut learner, 2.0 * MB, 2.2, 0.9, 63);
        assert!(knee(&learner) <= 2.001);
        carry(&mut learner, 0.0, 2.2, 1.0, 361);
        assert!(knee(&learner) > 0.95 * knee(&probed()), "and is forgiven after an hour");
    }

    #[test]
    fn neither_a_bulk_load_nor_copies_beside_light_traffic_move_the_knee() {
        let mut learner = probed();
        carry_bulk(&mut learner, (10.0 * MB, 0.9), 5.0, 0.08, 10);
        carry(&mut learner, 0.5 * MB, 60.0, 0.02, 6);
        assert!(knee(&learner) > 0.95 * knee(&probed()), "{}", knee(&learner));
        carry_bulk(&mut learner, (10.0 * MB, 0.9), 5.0, 0.08, 25);
        assert!(knee(&learner) <= 10.0, "but bulk that never ends is what this disk is for");
    }

    #[test]
    fn lessons_outlive_a_restart_unless_the_disk_is_another_or_they_are_damaged() {
        let mut before = probed();
        carry(&mut before, 8.0 * MB, 4.0, 0.025, 7);
        let mut after = probed();
        assert!(after.recall(before.lessons()));
        assert_eq!(after.model(), before.model());

        let mut faster = DiskLearner::default();
        faster.probe(400.0 * MB, 0.005);
        assert!(!faster.recall(before.lessons()));
        assert!(!probed().recall(&SavedDiskModel { all_bytes: f64::NAN, ..before.lessons }));
    }

    #[test]
    fn a_disk_too_slow_for_the_limit_still_has_a_knee() {
        let mut learner = DiskLearner::default();
        assert_eq!(learner.model(), None);
        learner.probe(100.0 * MB, 0.050);
        assert!(knee(&learner) > 10.0);
    }
}
