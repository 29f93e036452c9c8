//! Keeps flushes and compactions out of the way of commits, as SILK does (Balmau et al., 2019).
//!
//! Left alone, either takes a whole core and all of the disk's bandwidth, and every write of the
//! log queues behind it. So while small commits keep coming, compactions share a modest rate, which doubles
//! with each flushed file that has to wait. Flushes go at a few times what the store takes in, unless somebody waits
//! for one. Both run freely on an idle node, under a bulk load, and on a disk that is short of room.
//! See `journal/pacing-compactions.md`.
//!
//! RocksDB's own limiter cannot be changed through its C interface. A compaction filter is shown every
//! row, with no lock held, so that is where they wait. It is in `bindings.cc`, since only there can it ask for flushes.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::sync::Arc;
use std::time::{Duration, Instant};

use librocksdb_sys as ffi;
use parking_lot::Mutex;
use rocksdb::{AsRawPtr, Options};

/// Files are written, and their writers paused, this much at a time.
pub const STEP_BYTES: u64 = 128 << 10;
const BYTES_PER_SECOND_MIN: u64 = 8 << 20;
const DOUBLINGS_MAX: u64 = 3;
const FLUSHED_BYTES_PER_SECOND_MIN: u64 = 6 << 20;
const FLUSHED_BYTES_PER_BYTE_TAKEN: f64 = 4.0;
/// However small a row is, it takes as much processor time as this many bytes of a large one.
const ROW_BYTES_MIN: u64 = 96;
/// A store that takes more than this is being loaded, and one with fewer batches is idle.
const BULK_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
const BUSY_BATCHES_PER_SECOND: f64 = 40.0;
/// Commits that have stopped for less may be waiting for the disk, which is when they need the pace most.
const STALL_MAX: Duration = Duration::from_secs(2);
const NICENESS: i32 = 10;
/// Longer than a worker's, which can then take the core as soon as it wakes.
const SLICE: Duration = Duration::from_millis(4);

unsafe extern "C" {
    fn rookery_pace(
        options: *mut ffi::rocksdb_options_t,
        state: *mut c_void,
        step: unsafe extern "C" fn(*mut c_void, bool),
        release: unsafe extern "C" fn(*mut c_void),
        step_bytes: u64,
        row_bytes_min: u64,
    );
}

/// How much a store has been given, ever.
#[derive(Clone, Copy, Default)]
pub struct Intake {
    pub batches: u64,
    pub bytes: u64,
}

/// What waits, beyond that which one flush or one compaction takes.
#[derive(Clone, Copy, Default)]
pub struct Arrears {
    pub memtables: u64,
    pub files: u64,
}

#[derive(Clone)]
pub struct Pacer(Arc<Mutex<Pace>>);

struct Pace {
    compactions: Lane,
    flushes: Lane,
    /// How many threads wait for a flush.
    awaiting: usize,
    reviewed: (Instant, Intake),
    /// When small commits were last seen, unless a load has been since.
    busy_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Lane {
    bytes_per_second: Option<u64>,
    next_step: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        let (free, reviewed) =
            (Lane { bytes_per_second: None, next_step: now }, (now, Intake::default()));
        Pacer(Arc::new(Mutex::new(Pace {
            compactions: free,
            flushes: free,
            awaiting: 0,
            reviewed,
            busy_at: None,
        })))
    }

    pub fn govern(&self, options: &mut Options) {
        unsafe extern "C" fn step(state: *mut c_void, is_flush: bool) {
            // SAFETY: it is the pacer below, which is released only after the last filter.
            let pacer = unsafe { &*state.cast::<Pacer>() };
            std::thread::sleep(pacer.book_step(Instant::now(), is_flush));
        }
        unsafe extern "C" fn release(state: *mut c_void) {
            // SAFETY: it is the box below, and is released once.
            drop(unsafe { Box::from_raw(state.cast::<Pacer>()) });
        }
        let state = Box::into_raw(Box::new(self.clone())).cast();
        // SAFETY: the options are borrowed for the call, and own what it gives them.
        unsafe {
            rookery_pace(options.as_raw_ptr(), state, step, release, STEP_BYTES, ROW_BYTES_MIN)
        }
    }

    pub fn review(&self, now: Instant, intake: Intake, arrears: Arrears, has_room: bool) {
        let mut pace = self.0.lock();
        let (then, before) = std::mem::replace(&mut pace.reviewed, (now, intake));
        let per_second = |count: u64| count as f64 / (now - then).as_secs_f64();
        let taken = per_second(intake.bytes - before.bytes);
        let is_busy = per_second(intake.batches - before.batches) >= BUSY_BATCHES_PER_SECOND;
        let busy_at = is_busy.then_some(now).or(pace.busy_at);
        pace.busy_at = busy_at.filter(|&at| now - at < STALL_MAX && taken < BULK_BYTES_PER_SECOND);
        let is_paced = pace.busy_at.is_some() && has_room;
        pace.compactions.bytes_per_second = (is_paced && arrears.files <= DOUBLINGS_MAX)
            .then(|| BYTES_PER_SECOND_MIN << arrears.files);
        pace.flushes.bytes_per_second = (is_paced && arrears.memtables == 0).then(|| {
            FLUSHED_BYTES_PER_SECOND_MIN.max((taken * FLUSHED_BYTES_PER_BYTE_TAKEN) as u64)
        });
    }

    /// For work that may wait for a flush. Meanwhile those run freely, even one that has begun.
    pub fn hurry<T>(&self, work: impl FnOnce() -> T) -> T {
        self.0.lock().awaiting += 1;
        let outcome = work();
        self.0.lock().awaiting -= 1;
        outcome
    }

    /// For other work that rewrites files. It goes at the greatest pace of a compaction, or freely if those do.
    pub fn pause_after(&self, bytes: u64) -> Duration {
        let rate = self.0.lock().compactions.bytes_per_second;
        let rate = rate.map(|_| BYTES_PER_SECOND_MIN << DOUBLINGS_MAX);
        rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }

    /// How long the next step must wait.
    fn book_step(&self, now: Instant, is_flush: bool) -> Duration {
        let mut pace = self.0.lock();
        let lane = match is_flush {
            true if pace.awaiting > 0 => return Duration::ZERO,
            true => &mut pace.flushes,
            false => &mut pace.compactions,
        };
        let Some(rate) = lane.bytes_per_second else { return Duration::ZERO };
        let start = lane.next_step.max(now);
        lane.next_step = start + Duration::from_secs_f64(STEP_BYTES as f64 / rate as f64);
        start - now
    }
}

/// Leaves the calling thread a tenth of a core that a worker wants. With less, as RocksDB's own
/// setting gives, a busy machine would stall the store.
pub fn lower_priority() {
    // SAFETY: all its fields are numbers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    attributes.size = size_of_val(&attributes) as u32;
    (attributes.sched_policy, attributes.sched_nice) = (libc::SCHED_OTHER as u32, NICENESS);
    attributes.sched_runtime = SLICE.as_nanos() as u64;
    // SAFETY: it only reads `attributes`, as far as their size says.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second with this intake, and the moment of that.
    fn reviewed(batches: u64, mib: u64, arrears: Arrears, has_room: bool) -> (Pacer, Instant) {
        let start = Instant::now();
        let (pacer, now) = (Pacer::new(start), start + Duration::from_secs(1));
        pacer.review(now, Intake { batches, bytes: mib << 20 }, arrears, has_room);
        (pacer, now)
    }

    /// How long 16 MiB take.
    fn millis((pacer, now): &(Pacer, Instant), is_flush: bool) -> u128 {
        let waits = (0..=(16 << 20) / STEP_BYTES).map(|_| pacer.book_step(*now, is_flush));
        (waits.max().unwrap() + Duration::from_micros(1)).as_millis()
    }

    #[test]
    fn compactions_wait_only_for_small_commits_and_less_as_files_pile_up() {
        let millis = |batches, mib, files, has_room| {
            millis(&reviewed(batches, mib, Arrears { files, memtables: 0 }, has_room), false)
        };
        let by_files = [0, 1, 2, 3, 4].map(|files| millis(500, 2, files, true));
        assert_eq!(by_files, [2000, 1000, 500, 250, 0]);
        let [idle, loading, full] =
            [millis(5, 0, 0, true), millis(500, 50, 0, true), millis(500, 2, 0, false)];
        assert_eq!([idle, loading, full], [0; 3]);
    }

    #[test]
    fn flushes_wait_only_for_small_commits_and_stay_ahead_of_them() {
        let millis = |batches, mib, memtables, has_room| {
            millis(&reviewed(batches, mib, Arrears { files: 0, memtables }, has_room), true)
        };
        assert_eq!([1, 2, 8].map(|mib| millis(500, mib, 0, true)), [2666, 2000, 500]);
        let [idle, loading] = [millis(5, 0, 0, true), millis(500, 50, 0, true)];
        let [behind, full] = [millis(500, 2, 1, true), millis(500, 2, 0, false)];
        assert_eq!([idle, loading, behind, full], [0; 4]);
    }

    #[test]
    fn commits_that_stall_for_a_moment_are_not_taken_for_an_idle_store() {
        let millis_after = |seconds, mib: u64| {
            let (pacer, then) = reviewed(500, 0, Arrears::default(), true);
            let now = then + Duration::from_secs(seconds);
            pacer.review(now, Intake { batches: 500, bytes: mib << 20 }, Arrears::default(), true);
            millis(&(pacer, now), false)
        };
        assert_eq!([millis_after(1, 0), millis_after(2, 0), millis_after(1, 50)], [2000, 0, 0]);
    }

    #[test]
    fn a_flush_runs_freely_only_while_it_is_awaited() {
        let busy = reviewed(500, 2, Arrears::default(), true);
        assert_eq!(busy.0.hurry(|| [millis(&busy, true), millis(&busy, false)]), [0, 2000]);
        assert_eq!(millis(&busy, true), 2000);
    }

    #[test]
    fn rocksdb_books_the_steps_of_a_flush_apart_from_those_of_a_compaction() {
        let (pacer, _) = reviewed(500, 2, Arrears::default(), true);
        let (folder, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        options.create_if_missing(true);
        pacer.govern(&mut options);
        let db = rocksdb::DB::open(&options, folder.path()).unwrap();
        let booked = || {
            let pace = pacer.0.lock();
            [pace.flushes.next_step, pace.compactions.next_step]
        };
        let at_first = booked();
        for value in [1, 2] {
            (0..4000_u32).for_each(|key| db.put(key.to_be_bytes(), [value; 100]).unwrap());
            db.flush().unwrap();
        }
        let flushed = booked();
        assert!(flushed[0] > at_first[0] && flushed[1] == at_first[1]);
        db.compact_range::<&[u8], &[u8]>(None, None);
        assert!(booked()[0] == flushed[0] && booked()[1] > flushed[1]);
        assert_eq!(db.get(7_u32.to_be_bytes()).unwrap().unwrap(), [2; 100]);
        drop((db, options));
        assert_eq!(Arc::strong_count(&pacer.0), 1);
    }
}
