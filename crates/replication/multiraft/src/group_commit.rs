//! One write to the log at a time, holding all that every replica asked for meanwhile (R9).
//!
//! A write starts as soon as the last has ended, but for one case. An entry that just misses a flush
//! waits for two, and on a quiet node the entries of a commit across partitions do that to each other
//! every time. So they *linger* for a fraction of a flush, unless anything else is waiting.

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::Moment;
use rookery_storage::LogWrite;

use crate::job::Work;
use crate::{Effect, Job, Part, Stamp};

/// On a disk that flushes faster than this, a timer would cost more than a second flush.
const LINGERING_FLUSHES: std::ops::Range<Duration> =
    Duration::from_micros(1500)..Duration::from_millis(20);

/// With more than this still to write, leaders wait for their own disk again (R10).
const BACKLOG_BYTES_MAX: usize = 8 << 20;
/// With more than this, followers take no large append, and with twice as much none at all.
pub(crate) const INTAKE_BYTES_MAX: usize = 32 << 20;
const SMALL_APPEND_BYTES_MAX: usize = 16 << 10;
const QUICK_WRITE_MAX: Duration = Duration::from_millis(60);
/// A log *crawls* once this many writes in a row have each taken this long.
const CRAWLING_WRITES_MIN: u32 = 3;
const CRAWLING_WRITE_MIN: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct GroupCommit {
    waiting: Vec<LogWrite>,
    /// When the most pressing of `waiting` should start.
    due: Option<Moment>,
    /// The replicas to tell when `waiting`, and when the write in flight, is durable.
    waiting_for: Vec<PartitionId>,
    writing_for: Vec<PartitionId>,
    pub writing_since: Option<Moment>,
    /// How long the last few writes took.
    flush: Duration,
    slow_writes_in_a_row: u32,
    /// Writes are numbered from one.
    started: u64,
    pub durable: u64,
    pub bytes_since_checkpoint: usize,
    /// Of the entries in `waiting`, and in the write in flight.
    waiting_bytes: usize,
    writing_bytes: usize,
    /// Of the next write, of the one in flight, and of the last that is durable.
    pub stamp: Stamp,
    writing_stamp: Stamp,
    pub durable_stamp: Stamp,
}

impl GroupCommit {
    /// Returns the number of the write that will hold `writes`.
    pub fn push(
        &mut self,
        partition: PartitionId,
        writes: impl IntoIterator<Item = LogWrite>,
    ) -> u64 {
        self.push_by(Moment::default(), partition, writes)
    }

    pub fn push_by(
        &mut self,
        due: Moment,
        partition: PartitionId,
        writes: impl IntoIterator<Item = LogWrite>,
    ) -> u64 {
        self.waiting.extend(writes);
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        if self.waiting_for.last() != Some(&partition) {
            self.waiting_for.push(partition);
        }
        self.started + 1
    }

    /// Of entries that are being pushed.
    pub fn count_bytes(&mut self, bytes: usize) {
        self.bytes_since_checkpoint += bytes;
        self.waiting_bytes += bytes;
    }

    pub fn is_backlogged(&self) -> bool {
        self.waiting_bytes + self.writing_bytes > BACKLOG_BYTES_MAX
    }

    /// Small appends go on for longer, so that one tenant's bulk load does not shut out the others.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        let limit = INTAKE_BYTES_MAX * if bytes <= SMALL_APPEND_BYTES_MAX { 2 } else { 1 };
        bytes == 0 || self.waiting_bytes + self.writing_bytes <= limit
    }

    /// A prepare waits for its siblings, and a decision for its client's next commit. One that finds
    /// a write under way gets company while it waits for that.
    pub fn patience(&self, part: Part) -> Duration {
        let flush = self.flush.min(LINGERING_FLUSHES.end);
        match part {
            _ if flush < LINGERING_FLUSHES.start || self.writing_since.is_some() => Duration::ZERO,
            Part::Whole => Duration::ZERO,
            Part::Prepare => flush / 10,
            Part::Decision => flush / 2,
        }
    }

    /// When the next write is to start, unless that waits for the one under way.
    pub fn deadline(&self) -> Option<Moment> {
        self.due.filter(|_| self.writing_since.is_none() && !self.waiting.is_empty())
    }

    pub fn start(&mut self, now: Moment) -> Option<Effect> {
        self.deadline().filter(|&due| due <= now)?;
        self.started += 1;
        self.stamp.advance(self.started);
        self.writing_stamp = self.stamp;
        self.waiting.push(self.stamp.write());
        (self.writing_since, self.due) = (Some(now), None);
        self.writing_bytes = std::mem::take(&mut self.waiting_bytes);
        self.writing_for = std::mem::take(&mut self.waiting_for);
        Some(Effect::Run(Job(Work::WriteLog(std::mem::take(&mut self.waiting)))))
    }

    pub fn finish(&mut self, now: Moment) -> Vec<PartitionId> {
        let took = now - self.writing_since.take().expect("a write was started");
        (self.durable, self.flush) = (self.started, (self.flush * 3 + took) / 4);
        (self.writing_bytes, self.durable_stamp) = (0, self.writing_stamp);
        self.slow_writes_in_a_row =
            if took >= CRAWLING_WRITE_MIN { self.slow_writes_in_a_row + 1 } else { 0 };
        std::mem::take(&mut self.writing_for)
    }

    /// Whether the disk has the number of this run (RUN-1). The first needs none.
    pub fn has_run(&self) -> bool {
        self.stamp.run.number == self.durable_stamp.run.number
    }

    /// The latest write that shows this run's disk to be current, or zero.
    pub fn marked_write(&self) -> u64 {
        let Stamp { run, is_current, mark, .. } = self.durable_stamp;
        if is_current && self.stamp.is_current && run == self.stamp.run { mark.write } else { 0 }
    }

    pub fn crawls(&self) -> bool {
        self.slow_writes_in_a_row >= CRAWLING_WRITES_MIN
    }

    pub fn is_quick(&self, now: Moment) -> bool {
        self.flush.max(now - self.writing_since.unwrap_or(now)) <= QUICK_WRITE_MAX
    }
}

#[cfg(test)]
mod tests {
    use rookery_storage::GroupId;

    use super::*;

    fn at(micros: u64) -> Moment {
        Moment(Duration::from_micros(micros))
    }

    #[test]
    fn a_log_crawls_when_it_is_slow_again_and_again_and_not_for_one_hiccup() {
        let (mut log, mut now) = (GroupCommit::default(), 0);
        let mut write = |millis: u64| {
            assert!(arrives(&mut log, at(now), Part::Whole, 1));
            now += millis * 1000;
            log.finish(at(now));
            (log.crawls(), log.is_quick(at(now)))
        };
        assert_eq!([2, 3000, 2].map(&mut write), [(false, true), (false, false), (false, false)]);
        assert_eq!([700, 700, 700, 2].map(|millis| write(millis).0), [false, false, true, false]);
    }

    /// Whether a write starts when this entry arrives.
    fn arrives(log: &mut GroupCommit, now: Moment, part: Part, partition: u64) -> bool {
        let write = LogWrite::Erase { group: GroupId(partition) };
        log.push_by(now + log.patience(part), PartitionId(partition), [write]);
        matches!(log.start(now), Some(Effect::Run(_)))
    }

    #[test]
    fn the_entries_of_a_commit_across_partitions_share_a_flush_and_hold_up_no_other() {
        let log = &mut GroupCommit { flush: Duration::from_millis(5), ..GroupCommit::default() };
        assert!(!arrives(log, at(0), Part::Prepare, 1) && !arrives(log, at(200), Part::Prepare, 2));
        assert!(matches!(log.start(at(500)), Some(Effect::Run(_))));
        assert_eq!(log.finish(at(5500)).len(), 2);
        assert!(!arrives(log, at(6000), Part::Decision, 1));
        assert!(arrives(log, at(6100), Part::Whole, 3));
    }
}
