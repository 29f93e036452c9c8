//! Giving back the room of a large range that was deleted.
//!
//! RocksDB drops such rows only when it compacts for some other reason. On a quiet node that is never,
//! and the files of a dropped tenant or a replica that has moved would stay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rocksdb::{BottommostLevelCompaction, CompactOptions, DB};

/// A compaction keeps what a snapshot can see, and those from before the deletion need time to end.
pub const DELAY: Duration = Duration::from_secs(2);
/// A smaller range is not worth a compaction of its own.
const RANGE_BYTES_MIN: u64 = 8 << 20;
const RANGES_MAX: usize = 4096;

/// One that runs beside the automatic ones.
pub fn manual_compaction(last_level: BottommostLevelCompaction) -> CompactOptions {
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    options.set_bottommost_level_compaction(last_level);
    options
}

/// Its first range is the one being worked on.
#[derive(Default)]
pub struct Reclaimer(Mutex<VecDeque<Range<Vec<u8>>>>);

impl Reclaimer {
    /// Returns whether somebody must now call [`Reclaimer::work`] until it is done.
    pub fn note(&self, db: &DB, start: &[u8], end: &[u8]) -> bool {
        if db.get_approximate_sizes(&[rocksdb::Range::new(start, end)])[0] < RANGE_BYTES_MIN {
            return false;
        }
        let mut ranges = self.0.lock();
        if ranges.len() < RANGES_MAX {
            ranges.push_back(start.to_vec()..end.to_vec());
        }
        ranges.len() == 1
    }

    /// Compacts one range, and returns whether there are more.
    pub fn work(&self, db: &DB) -> bool {
        let Range { start, end } = self.0.lock()[0].clone();
        let options = manual_compaction(BottommostLevelCompaction::Skip);
        db.compact_range_opt(Some(start), Some(end), &options);
        let mut ranges = self.0.lock();
        ranges.pop_front();
        !ranges.is_empty()
    }
}
