//! Keeps flushes and compactions out of the way of commits, as SILK does (Balmau et al., 2019).
//!
//! Left alone, a compaction takes a whole core and all of the disk's bandwidth, and every write of the
//! log queues behind it. So while small commits keep coming, compactions share a modest rate, which doubles
//! with each flushed file that has to wait. They run freely on an idle node, under a bulk load, and on
//! a disk that is short of room. See `journal/pacing-compactions.md`.
//!
//! RocksDB's own limiter cannot be changed through its C interface. A compaction filter is shown every
//! row, with no lock held, so that is where a compaction waits.

use std::ffi::CStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

/// Files are written, and compactions paused, this much at a time.
pub const STEP_BYTES: u64 = 128 << 10;
const BYTES_PER_SECOND_MIN: u64 = 8 << 20;
const DOUBLINGS_MAX: u64 = 3;
/// However small a row is, it takes as much processor time as this many bytes of a large one.
const ROW_BYTES_MIN: u64 = 96;
/// A store that takes more than this is being loaded, and one with fewer batches is idle.
const BULK_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
const BUSY_BATCHES_PER_SECOND: f64 = 40.0;
const NICENESS: i32 = 10;

/// How much a store has been given, ever.
#[derive(Clone, Copy, Default)]
pub struct Intake {
    pub batches: u64,
    pub bytes: u64,
}

#[derive(Clone)]
pub struct Pacer(Arc<Mutex<Pace>>);

struct Pace {
    bytes_per_second: Option<u64>,
    next_step: Instant,
    reviewed: (Instant, Intake),
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        let reviewed = (now, Intake::default());
        Pacer(Arc::new(Mutex::new(Pace { bytes_per_second: None, next_step: now, reviewed })))
    }

    /// `waiting_files` are the flushed files beyond those that one compaction takes.
    pub fn review(&self, now: Instant, intake: Intake, waiting_files: u64, has_room: bool) {
        let mut pace = self.0.lock();
        let (then, before) = std::mem::replace(&mut pace.reviewed, (now, intake));
        let per_second = |count: u64| count as f64 / (now - then).as_secs_f64();
        let is_paced = per_second(intake.batches - before.batches) >= BUSY_BATCHES_PER_SECOND
            && per_second(intake.bytes - before.bytes) < BULK_BYTES_PER_SECOND
            && waiting_files <= DOUBLINGS_MAX
            && has_room;
        pace.bytes_per_second = is_paced.then(|| BYTES_PER_SECOND_MIN << waiting_files);
    }

    /// For other work that rewrites files. It goes at the greatest pace of a compaction, or freely if those do.
    pub fn pause_after(&self, bytes: u64) -> Duration {
        let rate = self.0.lock().bytes_per_second.map(|_| BYTES_PER_SECOND_MIN << DOUBLINGS_MAX);
        rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }

    /// How long the next step must wait.
    fn book_step(&self, now: Instant) -> Duration {
        let mut pace = self.0.lock();
        let Some(rate) = pace.bytes_per_second else { return Duration::ZERO };
        let start = pace.next_step.max(now);
        pace.next_step = start + Duration::from_secs_f64(STEP_BYTES as f64 / rate as f64);
        start - now
    }
}

impl CompactionFilterFactory for Pacer {
    type Filter = PacedCompaction;

    fn create(&mut self, _: CompactionFilterContext) -> PacedCompaction {
        PacedCompaction { pacer: self.clone(), bytes: 0 }
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

pub struct PacedCompaction {
    pacer: Pacer,
    bytes: u64,
}

impl CompactionFilter for PacedCompaction {
    fn filter(&mut self, _: u32, key: &[u8], value: &[u8]) -> Decision {
        self.bytes += ROW_BYTES_MIN.max((key.len() + value.len()) as u64);
        while let Some(rest) = self.bytes.checked_sub(STEP_BYTES) {
            self.bytes = rest;
            std::thread::sleep(self.pacer.book_step(Instant::now()));
        }
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

/// Leaves the calling thread a tenth of a core that a worker wants. With less, as RocksDB's own
/// setting gives, a busy machine would stall the store.
pub fn lower_priority() {
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long compacting 16 MiB takes, after a second with this intake.
    fn millis(batches: u64, mib: u64, waiting_files: u64, has_room: bool) -> u128 {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let pacer = Pacer::new(start);
        pacer.review(start + second, Intake { batches, bytes: mib << 20 }, waiting_files, has_room);
        let waits = (0..=(16 << 20) / STEP_BYTES).map(|_| pacer.book_step(start + second));
        (waits.max().unwrap() + Duration::from_micros(1)).as_millis()
    }

    #[test]
    fn compactions_wait_only_for_small_commits_and_less_as_files_pile_up() {
        let by_files = [0, 1, 2, 3, 4].map(|files| millis(500, 2, files, true));
        assert_eq!(by_files, [2000, 1000, 500, 250, 0]);
        let [idle, loading, full] =
            [millis(5, 0, 0, true), millis(500, 50, 0, true), millis(500, 2, 0, false)];
        assert_eq!([idle, loading, full], [0; 3]);
    }
}
