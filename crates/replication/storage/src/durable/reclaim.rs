//! Giving back the room of a large range that was deleted.
//!
//! RocksDB drops such rows only when it compacts for some other reason. On a quiet node that is never,
//! and the files of a dropped tenant or a replica that has moved would stay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use super::store::trees::{LastLevel, Tree, Trees};
use crate::Owner;

/// A compaction keeps what a snapshot can see, and those from before the deletion need time to end.
pub const DELAY: Duration = Duration::from_secs(2);
/// A smaller range is not worth a compaction of its own.
const RANGE_BYTES_MIN: u64 = 8 << 20;
const RANGES_MAX: usize = 4096;

/// Its first range is the one being worked on.
#[derive(Default)]
pub struct Reclaimer(Mutex<VecDeque<Place>>);

/// A range in an owner's own tree, or in the default one.
type Place = (Option<Owner>, Range<Vec<u8>>);

impl Reclaimer {
    /// Returns whether somebody must now call [`Reclaimer::work`] until it is done.
    pub fn note(&self, tree: &Tree, place: Place) -> bool {
        if tree.bytes_within(&place.1.start..&place.1.end) < RANGE_BYTES_MIN {
            return false;
        }
        let mut ranges = self.0.lock();
        if ranges.len() < RANGES_MAX {
            ranges.push_back(place);
        }
        ranges.len() == 1
    }

    /// Compacts one range, and returns whether there are more.
    pub fn work(&self, trees: &Trees) -> bool {
        let ((owner, keys), routes) = (self.0.lock()[0].clone(), trees.routes());
        let tree = owner.map_or(Some(&routes.default), |it| routes.own.get(&it)).cloned();
        drop(routes);
        if let Some(tree) = tree
            && let Err(error) = tree.compact(Some(&keys), LastLevel::Stays)
        {
            tracing::warn!(%error, "cannot give back the room of rows that were dropped");
        }
        let mut ranges = self.0.lock();
        ranges.pop_front();
        !ranges.is_empty()
    }
}
