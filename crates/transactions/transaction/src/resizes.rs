//! A step brings the tenant's size along, and may then run for hours before it commits. So a leader is told
//! of each new size, for the steps that are running.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
pub struct Resizes {
    count: AtomicU64,
    size_bytes: AtomicU64,
}

impl Resizes {
    pub fn note(&self, size_bytes: u64) {
        self.size_bytes.store(size_bytes, Ordering::Relaxed);
        self.count.fetch_add(1, Ordering::Release);
    }

    pub fn count(&self) -> u64 {
        self.count.load(Ordering::Acquire)
    }

    /// The latest size, if there has been a new one since the `count` was taken.
    pub fn since(&self, count: u64) -> Option<u64> {
        (self.count() != count).then(|| self.size_bytes.load(Ordering::Relaxed))
    }
}
