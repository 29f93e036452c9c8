//! When the store is flushed, so that the log can be truncated.
//!
//! A flush bounds the replay after a crash. But however little it holds, it has keys from all over the
//! store, and every few flushes a compaction rewrites all that lies between them. So while little is
//! logged, a larger store is flushed less often. One that has gone quiet is flushed soon, to free memory.
//! So is one on a small disk, of which the log would otherwise take the reserve.

use std::time::Duration;

use rookery_runtime::Moment;

const INTERVAL_MIN: Duration = Duration::from_secs(5);
const INTERVAL_MAX: Duration = Duration::from_secs(60);
/// A flush is put off by a second for each this many bytes in the partitions that were written.
const STORED_BYTES_PER_SECOND: u64 = 2 << 20;
/// With this much to replay, a flush is not put off, and with this much it does not even wait its turn.
const REPLAY_BYTES: std::ops::Range<usize> = 24 << 20..128 << 20;
/// Nor does it wait once the log has taken one in so many bytes of the room that the last flush left.
const SPARE_BYTES_PER_LOGGED_BYTE: u64 = 4;
/// On a disk that has no room, this keeps flushes apart.
const URGENT_BYTES_MIN: u64 = 2 << 20;
/// Each snapshot wants a flush, and each flush makes a file. A store that has too many to compact holds all writes up.
const PAUSE_WHILE_BEHIND: Duration = Duration::from_secs(1);
/// Among many tenants each such file spans all keys, however small it is. This is about what paced compactions take for one.
const PAUSE_WHILE_CROWDED: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(crate) struct Checkpoints {
    last: Moment,
    next_look: Moment,
    logged_bytes_at_look: usize,
    rests_until: Moment,
    pub is_crowded: bool,
    /// On the disk, after the last flush.
    pub spare_bytes: Option<u64>,
}

impl Checkpoints {
    /// `logged_bytes` counts from the last flush.
    pub fn is_due(
        &mut self,
        now: Moment,
        logged_bytes: usize,
        stored_bytes: impl FnOnce() -> u64,
    ) -> bool {
        let urgent_bytes = |spare| URGENT_BYTES_MIN.max(spare / SPARE_BYTES_PER_LOGGED_BYTE);
        if self.spare_bytes.is_some_and(|spare| logged_bytes as u64 >= urgent_bytes(spare)) {
            return true;
        }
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
        (self.last, self.next_look, self.logged_bytes_at_look) = (now, now + INTERVAL_MIN, 0);
    }

    pub fn finish(&mut self, now: Moment, is_store_behind: bool) {
        let pause = PAUSE_WHILE_CROWDED * self.is_crowded.into();
        self.rests_until = now + pause.max(PAUSE_WHILE_BEHIND * is_store_behind.into());
    }

    /// Whether there may be one before it is due.
    pub fn may_hurry(&self, now: Moment) -> bool {
        now >= self.rests_until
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
    fn snapshots_share_their_flushes_in_a_store_that_is_behind_or_serves_many() {
        let flushes_in_ten_seconds = |(is_behind, is_crowded)| {
            let mut checkpoints = Checkpoints { is_crowded, ..Default::default() };
            let moments = (0..100).map(|it| Moment(Duration::from_millis(100 * it)));
            let flush =
                |now| checkpoints.may_hurry(now).then(|| checkpoints.finish(now, is_behind));
            moments.filter_map(flush).count()
        };
        let stores = [(false, false), (true, false), (false, true)];
        assert_eq!(stores.map(flushes_in_ten_seconds), [100, 10, 4]);
    }

    #[test]
    fn the_log_takes_little_of_a_disk_that_is_short_of_room() {
        let is_due = |spare_bytes, logged_bytes| {
            let mut checkpoints =
                Checkpoints { spare_bytes: Some(spare_bytes), ..Default::default() };
            checkpoints.start(Moment::default());
            checkpoints.is_due(Moment::default(), logged_bytes, || 1 << 30)
        };
        assert!(is_due(0, 2 << 20) && is_due(40 << 20, 10 << 20));
        assert!(!is_due(0, 1 << 20) && !is_due(1 << 30, 100 << 20));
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
