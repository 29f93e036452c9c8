//! When the store is flushed, so that the log can be truncated.
//!
//! A flush bounds the replay after a crash. But however little it holds, it has keys from all over the
//! store, and every few flushes a compaction rewrites all that lies between them. So while little is
//! logged, a larger store is flushed less often. One that has gone quiet is flushed soon, to free memory.

use std::time::Duration;

use rookery_runtime::Moment;

const INTERVAL_MIN: Duration = Duration::from_secs(5);
const INTERVAL_MAX: Duration = Duration::from_secs(60);
/// A flush is put off by a second for each this many bytes in the partitions that were written.
const STORED_BYTES_PER_SECOND: u64 = 2 << 20;
/// With this much to replay, a flush is not put off, and with this much it does not even wait its turn.
const REPLAY_BYTES: std::ops::Range<usize> = 24 << 20..128 << 20;

#[derive(Default)]
pub(crate) struct Checkpoints {
    last: Moment,
    next_look: Moment,
    logged_bytes_at_look: usize,
}

impl Checkpoints {
    /// `logged_bytes` counts from the last flush.
    pub fn is_due(
        &mut self,
        now: Moment,
        logged_bytes: usize,
        stored_bytes: impl FnOnce() -> u64,
    ) -> bool {
        if now < self.next_look {
            return logged_bytes >= REPLAY_BYTES.end;
        }
        self.next_look = now + INTERVAL_MIN;
        let is_quiet =
            std::mem::replace(&mut self.logged_bytes_at_look, logged_bytes) == logged_bytes;
        let interval = Duration::from_secs(stored_bytes() / STORED_BYTES_PER_SECOND);
        is_quiet
            || logged_bytes >= REPLAY_BYTES.start
            || now - self.last >= interval.min(INTERVAL_MAX)
    }

    pub fn start(&mut self, now: Moment) {
        *self = Checkpoints { last: now, next_look: now + INTERVAL_MIN, logged_bytes_at_look: 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the first flush comes, if this much is logged in each second, for so many seconds.
    fn first_flush(stored_bytes: u64, bytes_per_second: usize, busy_seconds: u64) -> u64 {
        let mut checkpoints = Checkpoints::default();
        checkpoints.start(Moment::default());
        let is_due = |&second: &u64| {
            let logged_bytes = bytes_per_second * second.min(busy_seconds) as usize;
            checkpoints.is_due(Moment(Duration::from_secs(second)), logged_bytes, || stored_bytes)
        };
        (1..).find(is_due).unwrap()
    }

    #[test]
    fn only_a_large_store_that_is_written_slowly_is_flushed_seldom() {
        assert_eq!(first_flush(1 << 20, 1000, 100), 5);
        assert_eq!(first_flush(1 << 30, 1000, 100), 60);
        assert_eq!(first_flush(1 << 30, 1000, 7), 15);
        assert_eq!(first_flush(1 << 30, 1 << 20, 100), 25);
        assert_eq!(first_flush(1 << 30, 64 << 20, 100), 2);
    }
}
