//! The record that some of a series' backups were given up, which outlasts their folders.
//!
//! Whoever writes a backup may be paused for any length of time, and a request to a bucket may arrive
//! late or twice. So a manifest can appear in a folder whose chunks have been removed, and no check by
//! its writer can rule that out. A tombstone tells such remains from a backup that was damaged (K5).
//!
//! It is an empty file whose name says it all, so writing it late or twice changes nothing. It covers a
//! range of ids, so that one stands for all that are older than the oldest backup that is kept.

use std::fmt;

use crate::Listing;
use crate::series::Name;

const SUFFIX: &str = ".removed";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tombstone {
    lineage: String,
    first_id: u64,
    last_id: u64,
}

impl Tombstone {
    pub fn of(backup: &Name) -> Tombstone {
        Tombstone { first_id: backup.id, ..Tombstone::of_all_through(backup) }
    }

    pub fn of_all_through(backup: &Name) -> Tombstone {
        Tombstone { lineage: backup.lineage.to_owned(), first_id: 0, last_id: backup.id }
    }

    /// Those in a database's folder.
    pub fn all_in(listing: &Listing) -> Vec<Tombstone> {
        listing.files.keys().filter_map(|name| Tombstone::parse(name)).collect()
    }

    fn parse(name: &str) -> Option<Tombstone> {
        let mut parts = name.strip_suffix(SUFFIX)?.rsplitn(3, '-');
        let mut id = || u64::from_str_radix(parts.next()?, 16).ok();
        let (last_id, first_id) = (id()?, id()?);
        Some(Tombstone { lineage: parts.next()?.to_owned(), first_id, last_id })
    }

    pub fn covers(&self, other: &Tombstone) -> bool {
        self.lineage == other.lineage
            && self.first_id <= other.first_id
            && other.last_id <= self.last_id
    }
}

/// The name of its file.
impl fmt::Display for Tombstone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}-{:x}{SUFFIX}", self.lineage, self.first_id, self.last_id)
    }
}
