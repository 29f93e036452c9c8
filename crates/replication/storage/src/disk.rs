//! The simulated disk: a real one, made as slow as a [`DiskSpec`] says.
//!
//! Every write and flush really happens, and its thread then waits until the simulated disk would
//! have finished. That disk has two queues, one of bytes and one of flushes, each served in order
//! of arrival at its capped rate. The log and the store stand in the same queues, so each delays
//! the other. Reads are not simulated.

#![allow(clippy::disallowed_methods, reason = "it is the real disk (R7)")]

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use parking_lot::Mutex;

use crate::DiskActivity;

/// A large write queues piece by piece, as in a real disk, so that small ones pass in between.
const PIECE_BYTES: u64 = 256 << 10;
const FSYNC_MAX: Duration = Duration::from_secs(60);

/// Written `fsync=2ms,iops=500,mib=100`, or any part of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpec {
    /// The least time that a flush takes.
    pub fsync: Duration,
    /// Flushes a second.
    pub iops: Option<NonZeroU32>,
    /// MiB written a second.
    pub mib: Option<NonZeroU32>,
    /// Written `size=10GB`. Moves that would not fit are refused, but no write fails for it.
    pub size_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a disk setting; write any of fsync=2ms,iops=500,mib=100,size=10GB")]
pub struct DiskSpecError(String);

impl FromStr for DiskSpec {
    type Err = DiskSpecError;

    fn from_str(text: &str) -> Result<DiskSpec, DiskSpecError> {
        let mut spec = DiskSpec::default();
        for setting in text.split(',').map(str::trim) {
            spec.set(setting).ok_or_else(|| DiskSpecError(setting.to_owned()))?;
        }
        Ok(spec)
    }
}

impl DiskSpec {
    fn set(&mut self, setting: &str) -> Option<()> {
        match setting.split_once('=')? {
            ("fsync", time) => self.fsync = parse_time(time).filter(|&time| time <= FSYNC_MAX)?,
            ("iops", rate) => self.iops = Some(rate.parse().ok()?),
            ("mib", rate) => self.mib = Some(rate.parse().ok()?),
            ("size", size) => self.size_bytes = Some(parse_size(size)?),
            _ => return None,
        }
        Some(())
    }
}

/// Above zero. A number without a unit is in bytes, and is refused if it is so small that it was
/// more likely meant in another unit.
pub fn parse_size(text: &str) -> Option<u64> {
    const BARE_BYTES_MIN: u64 = 1_000_000;
    let least = if text.trim().parse::<f64>().is_ok() { BARE_BYTES_MIN } else { 1 };
    Some(text.parse::<ByteSize>().ok()?.0).filter(|&bytes| bytes >= least)
}

fn parse_time(text: &str) -> Option<Duration> {
    if text == "0" {
        return Some(Duration::ZERO);
    }
    let (number, per_second) = [("us", 1e6), ("ms", 1e3), ("s", 1.0)]
        .into_iter()
        .find_map(|(unit, per_second)| Some((text.strip_suffix(unit)?, per_second)))?;
    Duration::try_from_secs_f64(number.parse::<f64>().ok()? / per_second).ok()
}

impl fmt::Display for DiskSpec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "fsync={}ms", self.fsync.as_nanos() as f64 / 1e6)?;
        self.iops.map_or(Ok(()), |iops| write!(f, ",iops={iops}"))?;
        self.mib.map_or(Ok(()), |mib| write!(f, ",mib={mib}"))?;
        self.size_bytes.map_or(Ok(()), |bytes| write!(f, ",size={bytes}B"))
    }
}

pub(crate) struct Disk {
    fsync: Duration,
    bytes: Option<Queue>,
    flushes: Option<Queue>,
    pub activity: Mutex<DiskActivity>,
}

impl Disk {
    pub fn new(spec: DiskSpec) -> Disk {
        Disk {
            fsync: spec.fsync,
            bytes: spec.mib.map(|mib| Queue::new(u64::from(mib.get()) << 20)),
            flushes: spec.iops.map(|iops| Queue::new(u64::from(iops.get()))),
            activity: Mutex::default(),
        }
    }

    /// Runs `real_flush`, and returns once this disk too would have flushed `bytes`.
    pub fn flush<T>(&self, bytes: u64, real_flush: impl FnOnce() -> T) -> T {
        let result = self.wait_for(bytes, real_flush);
        self.activity.lock().all_bytes += bytes;
        result
    }

    /// The same, for a flush that commits wait for.
    pub fn flush_log<T>(&self, bytes: u64, real_flush: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = self.flush(bytes, real_flush);
        self.activity.lock().note_log_flush(bytes, began.elapsed());
        result
    }

    /// The same, for bytes that are no part of the node's work.
    pub fn wait_for<T>(&self, bytes: u64, real_flush: impl FnOnce() -> T) -> T {
        if let Some(queue) = &self.bytes {
            for _ in 0..bytes / PIECE_BYTES {
                sleep_until(queue.join(PIECE_BYTES).end);
            }
        }
        let mut start = Instant::now();
        if let Some(queue) = &self.bytes {
            start = queue.join(bytes % PIECE_BYTES).end;
        }
        if let Some(queue) = &self.flushes {
            start = start.max(queue.join(1).start);
        }
        let result = real_flush();
        sleep_until(start + self.fsync);
        result
    }
}

struct Queue {
    units_per_second: u64,
    free_at: Mutex<Instant>,
}

impl Queue {
    fn new(units_per_second: u64) -> Queue {
        Queue { units_per_second, free_at: Mutex::new(Instant::now()) }
    }

    /// When `units` that arrive now are served.
    fn join(&self, units: u64) -> std::ops::Range<Instant> {
        let mut free_at = self.free_at.lock();
        let start = Instant::now().max(*free_at);
        *free_at = start + Duration::from_secs_f64(units as f64 / self.units_per_second as f64);
        start..*free_at
    }
}

fn sleep_until(deadline: Instant) {
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
}
