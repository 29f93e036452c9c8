//! What a node can find out about its disk: by watching its own writes, and by trying some.
//!
//! It sees only how long things took, so a simulated disk and a real one are alike to it.

#![allow(clippy::disallowed_methods, reason = "it is the real disk (R7)")]

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::LogWrite;
use crate::disk::Disk;
use crate::durable::reserve::Volume;

/// Flushes beyond this go unlisted until somebody takes the list.
const LISTED_FLUSHES_MAX: usize = 1 << 15;
const BULK_ENTRY_BYTES: u64 = 128 << 10;
const PROBE_BYTES: std::ops::RangeInclusive<usize> = (64 << 10)..=(4 << 20);
/// A probe's large write grows until its bytes take this long.
const PROBE_TIME: Duration = Duration::from_millis(15);
const PROBE_FLUSHES: usize = 3;
const PAGE_BYTES: usize = 4096;

#[derive(Debug, Default)]
pub struct DiskActivity {
    /// Of the log, in order.
    pub flush_seconds: Vec<f32>,
    pub log_bytes: u64,
    /// Of the log's, those in entries so large that they come from bulk loads, before compression.
    pub bulk_bytes: u64,
    /// The sum of the squares of the entries' sizes.
    pub squared_bytes: u64,
    /// The log's, the store's, and those that either writes again.
    pub all_bytes: u64,
}

impl DiskActivity {
    pub(crate) fn note_entries(&mut self, writes: &[LogWrite]) {
        for write in writes {
            let LogWrite::Append { entries, .. } = write else { continue };
            for bytes in entries.iter().map(|entry| entry.data.len() as u64) {
                self.bulk_bytes += if bytes >= BULK_ENTRY_BYTES { bytes } else { 0 };
                self.squared_bytes = self.squared_bytes.saturating_add(bytes * bytes);
            }
        }
    }

    pub(crate) fn note_log_flush(&mut self, bytes: u64, took: Duration) {
        self.log_bytes += bytes;
        if self.flush_seconds.len() < LISTED_FLUSHES_MAX {
            self.flush_seconds.push(took.as_secs_f32());
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct DiskProbe {
    pub bytes_per_second: f64,
    /// How long a small flush takes beside a large write.
    pub busy_flush: Duration,
}

pub struct DiskGauge {
    pub(crate) disk: Arc<Disk>,
    pub(crate) directory: PathBuf,
}

impl DiskGauge {
    /// Since the last call.
    pub fn take_activity(&self) -> DiskActivity {
        std::mem::take(&mut self.disk.activity.lock())
    }

    /// Writes a few megabytes at most, to files that have no name. It blocks.
    pub fn probe(&self) -> io::Result<DiskProbe> {
        if Volume::of(&self.directory)?.free_bytes < 4 * *PROBE_BYTES.end() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (small, large) =
            (tempfile::tempfile_in(&self.directory)?, tempfile::tempfile_in(&self.directory)?);
        let quiet_flush = self.usual_flush(&small, || true)?;
        let mut bytes = *PROBE_BYTES.start();
        let took = loop {
            let took = self.time(&large, bytes)?.saturating_sub(quiet_flush);
            if took >= PROBE_TIME || bytes >= *PROBE_BYTES.end() {
                break took;
            }
            bytes *= 2;
        };
        let bytes = (bytes * 4).min(*PROBE_BYTES.end());
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| self.time(&large, bytes));
            let busy_flush = self.usual_flush(&small, || !writer.is_finished())?.max(quiet_flush);
            let took =
                writer.join().map_err(|_| io::Error::other("the probe panicked"))??.max(took);
            let seconds = took.saturating_sub(quiet_flush.min(took / 2)).as_secs_f64();
            Ok(DiskProbe { bytes_per_second: bytes as f64 / seconds.max(1e-4), busy_flush })
        })
    }

    /// The median of a few small flushes, made one after another while `goes_on`.
    fn usual_flush(&self, file: &File, goes_on: impl Fn() -> bool) -> io::Result<Duration> {
        // The first may find the disk rested.
        let mut times = vec![self.time(file, PAGE_BYTES)?];
        while times.len() <= PROBE_FLUSHES && goes_on() {
            times.push(self.time(file, PAGE_BYTES)?);
        }
        times.sort();
        Ok(times[times.len() / 2])
    }

    fn time(&self, file: &File, bytes: usize) -> io::Result<Duration> {
        let (page, began) = (vec![0xa5; bytes], Instant::now());
        self.disk.wait_for(bytes as u64, || {
            file.write_all_at(&page, 0).and_then(|()| file.sync_data())
        })?;
        Ok(began.elapsed())
    }
}
