//! Giving back the room of a large range that was deleted.
//!
//! RocksDB drops such rows only when it compacts for some other reason. On a quiet node that is never,
//! and the files of a dropped tenant or a replica that has moved would stay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rocksdb::{BottommostLevelCompaction, CompactOptions, DB};

use super::store::trees::{Tree, Trees};
use crate::{Error, Owner, Result};

/// A compaction keeps what a snapshot can see, and those from before the deletion need time to end.
pub const DELAY: Duration = Duration::from_secs(2);
/// A smaller range is not worth a compaction of its own.
const RANGE_BYTES_MIN: u64 = 8 << 20;
const RANGES_MAX: usize = 4096;

/// Runs beside the automatic compactions, and blocks. It fails if any of them does meanwhile.
pub fn compact(
    db: &DB,
    tree: &Tree,
    keys: Option<&Range<Vec<u8>>>,
    last_level: BottommostLevelCompaction,
) -> Result<()> {
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    options.set_bottommost_level_compaction(last_level);
    // The bindings drop the outcome.
    let failures = || db.property_int_value(c"rocksdb.background-errors");
    let failures_before = failures()?;
    db.compact_range_cf_opt(tree, keys.map(|it| &it.start), keys.map(|it| &it.end), &options);
    if failures()? > failures_before {
        return Err(Error::Io("a compaction of the store failed".into()));
    }
    Ok(())
}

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
            && let Err(error) =
                compact(&trees.db, &tree, Some(&keys), BottommostLevelCompaction::Skip)
        {
            tracing::warn!(%error, "cannot give back the room of rows that were dropped");
        }
        let mut ranges = self.0.lock();
        ranges.pop_front();
        !ranges.is_empty()
    }
}
