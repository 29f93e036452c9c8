//! Whether the store's files seem to be in the kernel's memory.
//!
//! A block that the store's own cache lacks is often there, after a restart or a compaction, and
//! reading it then costs far less than handing the read to a thread that may block. RocksDB cannot
//! ask the kernel, so we go by how long such reads take. A long run of quick ones lets tasks read
//! for themselves, and a single slow one ends that. So at most one read in a long run can make the
//! neighbours on its thread wait for the disk.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

/// Too short for any but the very fastest disks, and those hold nobody up.
const QUICK_READ_MAX: Duration = Duration::from_micros(150);
const QUICK_READS_MIN: u32 = 64;

#[derive(Default)]
pub struct Warmth {
    quick_reads: AtomicU32,
}

impl Warmth {
    pub fn is_warm(&self) -> bool {
        self.quick_reads.load(Ordering::Relaxed) >= QUICK_READS_MIN
    }

    /// Runs a read that has missed the store's cache.
    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = read();
        self.note(started.elapsed());
        result
    }

    fn note(&self, took: Duration) {
        if took > QUICK_READ_MAX {
            self.quick_reads.store(0, Ordering::Relaxed);
        } else if !self.is_warm() {
            self.quick_reads.fetch_add(1, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_takes_many_quick_reads_to_earn_and_one_slow_one_to_lose() {
        let warmth = Warmth::default();
        for _ in 0..QUICK_READS_MIN {
            assert!(!warmth.is_warm());
            warmth.note(QUICK_READ_MAX);
        }
        assert!(warmth.is_warm());
        warmth.note(2 * QUICK_READ_MAX);
        assert!(!warmth.is_warm());
    }
}
