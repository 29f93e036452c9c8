//! Disks that have been given up, and how one that turns up again is let back in.
//!
//! A restarted replica may stop waiting for a member that is *barred* (`rejoin`, P8 to P10). That is
//! safe only if a bar that the replica has since disregarded cannot be found on a sound peer:
//!
//! BAR-1. A disk is barred when an operator forgets its node, or when another disk answers to its
//!        node's name. Nothing that it says about any partition is heeded while it is barred.
//! BAR-2. Bars spread with every envelope, and of two words on one disk the later wins. So whoever
//!        acknowledges an entry knows all that its leader knew of bars.
//! BAR-3. A node reports on its replicas only once its bars are durable, and a report counts only if
//!        both ends then had the same bars.
//! BAR-4. Only the barred disk lifts its bar, on hearing of it. No delayed message can.
//! BAR-5. A node that has seen a bar lifted heeds that disk in a partition only once every other
//!        member, unless it is barred itself, has the lifting on its own disk.
//!
//! Left out: a member that was barred while another's bar was lifted may return with the stale bar.
//! It misleads only a replica on an old disk, and those are two losses at once.

use std::collections::{BTreeMap, BTreeSet};

use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::Members;

/// There is an entry for each disk that the fleet has ever given up. Any beyond these are waited for.
const ENTRIES_MAX: usize = 1 << 16;

/// The latest word on a disk. Within one round, each replaces those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Quarantine {
    /// Another disk has taken its node's name.
    Replaced,
    /// An operator has said that it is gone for good.
    Forgotten,
    Lifted,
}

/// For each disk, how many of its bars were lifted before the latest, and what became of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quarantines(BTreeMap<NodeId, (u32, Quarantine)>);

/// Equal for equal [`Quarantines`], and zero for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(u64);

impl Quarantines {
    /// Why `node` is barred, if it is.
    pub fn on(&self, node: NodeId) -> Option<Quarantine> {
        self.0.get(&node).map(|&(_, bar)| bar).filter(|&bar| bar != Quarantine::Lifted)
    }

    pub fn has_ever_been_on(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// What is to be merged to bar `node` (BAR-1).
    pub fn against(&self, node: NodeId, bar: Quarantine) -> Quarantines {
        let round = self.0.get(&node).map_or(0, |it| it.0 + u32::from(it.1 == Quarantine::Lifted));
        Quarantines([(node, (round, bar))].into())
    }

    /// Takes in what is news to the node `me` (BAR-2, BAR-4). Returns the disks that it was about, and
    /// whether each was barred before.
    pub fn merge(&mut self, other: &Quarantines, me: NodeId) -> Vec<(NodeId, bool)> {
        let mut changes = Vec::new();
        for (&node, &(round, bar)) in &other.0 {
            let word = (round, if node == me { Quarantine::Lifted } else { bar });
            if self.0.get(&node).is_none_or(|known| *known < word) {
                changes.push((node, self.on(node).is_some()));
                self.0.insert(node, word);
            }
        }
        while self.0.len() > ENTRIES_MAX {
            self.0.pop_last();
        }
        changes.retain(|(node, _)| self.0.contains_key(node));
        changes
    }

    pub(crate) fn digest(&self) -> Digest {
        let numbers = self.0.iter().flat_map(|(id, it)| [id.0, u64::from(it.0) << 8 | it.1 as u64]);
        let mix = |sum: u64, number: u64| (sum ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Digest(numbers.fold(0, |sum, number| mix(sum, number).rotate_left(29)))
    }
}

/// The disks whose bars this run has seen lifted, each with the peers that have that on disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Returns(BTreeMap<NodeId, BTreeSet<NodeId>>);

impl Returns {
    pub fn begin(&mut self, node: NodeId) {
        self.0.insert(node, BTreeSet::new());
    }

    /// Notes that `peer` has on its disk just the bars that this node has now.
    pub fn confirm(&mut self, peer: NodeId) {
        self.0.values_mut().for_each(|peers| _ = peers.insert(peer));
    }

    pub fn includes(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// The members on whose account `me` may not yet heed `node` (BAR-5).
    pub fn awaited(
        &self,
        node: NodeId,
        me: NodeId,
        members: &Members,
        quarantines: &Quarantines,
    ) -> impl Iterator<Item = NodeId> {
        let confirmed = self.0.get(&node);
        members.all().filter(move |member| {
            confirmed.is_some_and(|peers| !peers.contains(member))
                && ![me, node].contains(member)
                && quarantines.on(*member).is_none()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_barred_disk_lifts_its_bar_and_no_old_word_brings_that_back() {
        let [here, gone] = [1, 2].map(NodeId);
        let (mut ours, mut theirs) = (Quarantines::default(), Quarantines::default());
        ours.merge(&ours.against(gone, Quarantine::Replaced), here);
        ours.merge(&ours.against(gone, Quarantine::Forgotten), here);
        assert_eq!(ours.merge(&ours.against(gone, Quarantine::Replaced), here), []);
        let old = ours.clone();

        theirs.merge(&ours, gone);
        assert_ne!(theirs.digest(), ours.digest());
        assert_eq!(ours.merge(&theirs, here), [(gone, true)]);
        assert_eq!(ours.merge(&old, here), []);
        assert_eq!((ours.on(gone), ours.digest()), (None, theirs.digest()));

        ours.merge(&ours.against(gone, Quarantine::Replaced), here);
        ours.merge(&theirs, here);
        assert_eq!(ours.on(gone), Some(Quarantine::Replaced));
    }
}
