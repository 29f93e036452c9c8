//! Keeping the backups of a cluster apart from those of a copy of it, which has the same place and ids.
//!
//! From inside, a copy cannot be told from a cluster that has moved, or whose machines have all
//! restarted. But none of them has a node left at its former [`Site`]. Such a cluster begins a new
//! *branch* of every series, and leaves the branch that it was on to whoever may still be there.
//!
//! BRANCH-1. A cluster writes only to its last branch, and removes from no other until an operator
//!     has *adopted* the earlier ones.
//! BRANCH-2. It reads its earlier branches too, so a cluster that was recovered finds all its backups.
//! BRANCH-3. A backup of a branch that is not its own is restored only if it is named.

use std::collections::BTreeSet;

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Backups;
use crate::manifest::checksum;
use crate::service::Question;

/// The backups of a branch that is forgotten stay, and are found by their address.
const BRANCHES_MAX: usize = 1024;

/// Where a node runs. It outlasts the process, and no copy of its disk is started at the same one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Site {
    pub fingerprint: u64,
    /// Whether the disk itself shows that it was last used elsewhere. Not every copy's does.
    pub is_known_to_be_new: bool,
    /// Whether the disk was made by a build that wrote backups without recording any sites.
    pub predates_records: bool,
}

impl Site {
    pub fn described_by(description: &str, is_known_to_be_new: bool) -> Site {
        let digest = *checksum(description.as_bytes()).first_chunk().expect("it has 32 bytes");
        let fingerprint = u64::from_be_bytes(digest);
        Site { fingerprint, is_known_to_be_new, predates_records: false }
    }

    /// Whether nodes at these `sites` are sure to be the cell that has written its backups so far.
    pub fn have_stayed(sites: &[Site], recorded: Option<&BTreeSet<u64>>) -> bool {
        match recorded {
            Some(recorded) => sites.iter().any(|it| recorded.contains(&it.fingerprint)),
            None if sites.iter().any(|it| it.predates_records) => false,
            None => sites.iter().any(|it| !it.is_known_to_be_new),
        }
    }
}

/// Those that a cluster has begun, the latest last. The one that it was founded on has no id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branches {
    ids: Vec<u32>,
    /// An operator has said that no other cluster needs the earlier ones.
    pub are_adopted: bool,
}

impl Branches {
    /// A repeat changes nothing.
    pub fn begin(&mut self, at: Site) {
        let id = at.fingerprint as u32;
        if !self.ids.contains(&id) {
            self.ids.drain(..(self.ids.len() + 1).saturating_sub(BRANCHES_MAX));
            self.ids.push(id);
            self.are_adopted = false;
        }
    }

    pub fn last(&self) -> Option<u32> {
        self.ids.last().copied()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Option<u32>> {
        [None].into_iter().chain(self.ids.iter().copied().map(Some))
    }

    /// Greater for a later branch, and `None` for one that is another cluster's.
    pub(crate) fn rank(&self, branch: Option<u32>) -> Option<usize> {
        branch.map_or(Some(0), |id| Some(1 + self.ids.iter().position(|&it| it == id)?))
    }
}

/// A cluster, as the names of its backups show it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writer {
    /// Tells its backups from those of any cluster but its copies.
    pub cluster: u32,
    pub branches: Branches,
}

impl Backups {
    pub fn site(&self) -> Site {
        self.site
    }

    /// Of the nodes that answer, this one among them.
    pub async fn sites(&self) -> Vec<Site> {
        let (me, mut others) = (self.cluster.network().me(), self.cluster.network().linked());
        others.retain(|node| node.id != me);
        let answers = join_all(others.iter().map(|it| self.ask(it.id, &Question::Site))).await;
        answers.into_iter().flatten().chain([self.site]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disks_from_before_sites_were_recorded_may_be_copies_though_nothing_shows_it() {
        let later = Site::described_by("later", false);
        let earlier = Site { predates_records: true, ..Site::described_by("earlier", false) };
        assert!(Site::have_stayed(&[later], None));
        assert!(!Site::have_stayed(&[later, earlier], None));
        assert!(Site::have_stayed(&[earlier], Some(&[earlier.fingerprint].into())));
    }
}
