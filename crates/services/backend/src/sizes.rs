//! The tenant's size, as its steps have lately brought it to a leader.
//!
//! A step commits by the size that it came with. After a long wait that may be out of date, so it leaves the commit to the next step,
//! and keeps its locks for a flush and a round trip more. In the queue of a busy row that would keep all others waiting as long,
//! for good. But there others keep coming, and show that the size is still the same.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rookery_runtime::Moment;

/// A size is good for a commit for this long.
const LIFETIME: Duration = Duration::from_secs(1);
/// So that few steps write to what all share.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct LatestSize {
    bytes: AtomicU64,
    heard_at_micros: AtomicU64,
}

impl LatestSize {
    fn age(&self, bytes: u64, now: Moment) -> Option<Duration> {
        let heard_at = Duration::from_micros(self.heard_at_micros.load(Relaxed));
        (self.bytes.load(Relaxed) == bytes).then(|| now.0.saturating_sub(heard_at))
    }

    pub fn hear(&self, bytes: u64, at: Moment) {
        if self.age(bytes, at).is_none_or(|age| age >= RENEWAL_INTERVAL) {
            self.bytes.store(bytes, Relaxed);
            self.heard_at_micros.store(at.0.as_micros() as u64, Relaxed);
        }
    }

    /// For a step that came with a size of `bytes` when it `began`.
    pub fn may_have_changed(&self, bytes: u64, began: Moment, now: Moment) -> bool {
        now - began > LIFETIME && self.age(bytes, now).is_none_or(|age| age > LIFETIME)
    }
}
