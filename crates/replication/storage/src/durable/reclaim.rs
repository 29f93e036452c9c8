//! Giving back the room of a large range that was deleted.
//!
//! RocksDB drops such rows only when it compacts for some other reason. On a quiet node that is never,
//! and the files of a dropped tenant or a replica that has moved would stay.
//!
//! RECLAIM-1. A range is compacted only once its deletion has been written and flushed, however long that is held up.
//! RECLAIM-2. A compaction keeps what a snapshot can see. So if one from before the deletion was there,
//!            the range is compacted again once that has ended.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use super::store::trees::{LastLevel, Tree, Trees};
use crate::Owner;

/// Most snapshots from before a deletion have ended by then.
pub const DELAY: Duration = Duration::from_secs(2);
/// A smaller range is not worth a compaction of its own.
const RANGE_BYTES_MIN: u64 = 8 << 20;
const RANGES_MAX: usize = 4096;

/// A range stays in it while it is being worked on.
#[derive(Default)]
pub struct Reclaimer(Mutex<VecDeque<Deleted>>);

#[derive(Clone)]
struct Deleted {
    /// If it is not in the default tree.
    owner: Option<Owner>,
    keys: Range<Vec<u8>>,
    /// The store's last sequence number before the deletion.
    after: u64,
    was_compacted: bool,
}

fn is_large(tree: &Tree, keys: &Range<Vec<u8>>) -> bool {
    tree.bytes_within(&keys.start..&keys.end) >= RANGE_BYTES_MIN
}

impl Reclaimer {
    /// For the writer, before it writes the deletion. Returns whether somebody must now call [`Reclaimer::work`] until it is done.
    pub fn note(
        &self,
        tree: &Tree,
        owner: Option<Owner>,
        keys: Range<Vec<u8>>,
        after: u64,
    ) -> bool {
        if !is_large(tree, &keys) {
            return false;
        }
        let mut ranges = self.0.lock();
        if ranges.len() < RANGES_MAX {
            ranges.push_back(Deleted { owner, keys, after, was_compacted: false });
        }
        ranges.len() == 1
    }

    /// Compacts one range at most, and returns whether any is left.
    pub fn work(&self, trees: &Trees) -> bool {
        let (latest, routes) = (trees.db.latest_sequence_number(), trees.routes());
        let has_snapshots = routes.default.count(c"rocksdb.num-snapshots") > 0;
        let oldest =
            has_snapshots.then(|| routes.default.count(c"rocksdb.oldest-snapshot-sequence"));
        let is_unseen = |it: &Deleted| oldest.is_none_or(|oldest| oldest > it.after);
        let is_due = |it: &Deleted| latest > it.after && (!it.was_compacted || is_unseen(it));
        let due = self.0.lock().iter().cloned().enumerate().find(|it| is_due(&it.1));
        let Some((place, range)) = due else { return true };
        let tree = range.owner.map_or(Some(&routes.default), |it| routes.own.get(&it)).cloned();
        drop(routes);
        let last_level =
            if range.was_compacted { LastLevel::IsRewritten } else { LastLevel::Stays };
        if let Some(tree) = tree.filter(|it| !range.was_compacted || is_large(it, &range.keys))
            && let Err(error) =
                trees.flush().and_then(|()| trees.compact(&tree, Some(&range.keys), last_level))
        {
            tracing::warn!(%error, "cannot give back the room of rows that were dropped");
        }
        let mut ranges = self.0.lock();
        match is_unseen(&range) {
            true => drop(ranges.remove(place)),
            false => ranges[place].was_compacted = true,
        }
        !ranges.is_empty()
    }
}
