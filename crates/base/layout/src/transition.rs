//! What it takes to get from one scheme to another: which rows change partitions, and in which order.
//!
//! An index that changes gets a *shadow* at each of its *sources* and *targets*, with only the rows that
//! leave or arrive there. A floating row whose placement is as before moves only when its parent does.

use std::collections::{BTreeMap, BTreeSet};

use rookery_kv::IndexId;
use serde::{Deserialize, Serialize};

use crate::placement::family_of_key;
use crate::{Destination, Owners, PartitionId, Placement, Scheme};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transition {
    pub from: Scheme,
    pub to: Scheme,
    /// See [`Transition::rank`].
    ranks: BTreeMap<IndexId, usize>,
    /// A child must hear of its parent's changes, so floating indexes have shadows all or none.
    rebuilds_floating: bool,
}

impl Transition {
    pub fn new(from: Scheme, to: Scheme) -> Transition {
        let rank = |(&index, placement): (&IndexId, &Placement)| match *placement {
            Placement::UnderParent { table, .. } if table != index => {
                (index, (2 * to.depth(index)).max(2 * to.depth(table) + 1))
            }
            _ => (index, 2 * to.depth(index)),
        };
        let ranks = to.placements.iter().map(rank).collect();
        let mut floating = to.placements.iter().filter(|it| it.1.floats());
        let rebuilds_floating = floating.any(|(&index, _)| !to.places_alike(&from, index));
        Transition { from, to, ranks, rebuilds_floating }
    }

    /// Those of both schemes, in order of id, as all lists of partitions here are.
    pub fn partitions(&self) -> Owners {
        sorted(self.from.partitions.iter().chain(&self.to.partitions).copied())
    }

    /// Whether the index stays as it is at this partition.
    pub fn keeps(&self, partition: PartitionId, index: IndexId) -> bool {
        let is_alike = match self.to.placement(index).floats() {
            true => !self.rebuilds_floating,
            false => self.to.places_alike(&self.from, index),
        };
        is_alike || [&self.from, &self.to].iter().all(|it| holds_all(it, partition, index))
    }

    /// Whether the partition may have rows of the index: before, and after.
    pub fn holds(&self, partition: PartitionId, index: IndexId) -> [bool; 2] {
        [&self.from, &self.to].map(|scheme| holders(scheme, index).any(|it| it == partition))
    }

    /// Whether every partition has all of the index: before, and after.
    pub fn is_copied(&self, index: IndexId) -> [bool; 2] {
        [&self.from, &self.to].map(|scheme| *scheme.placement(index) == Placement::Copied)
    }

    /// Whether the partition has a row that was found at `source`.
    pub fn has_row(&self, partition: PartitionId, index: IndexId, source: PartitionId) -> bool {
        partition == source || self.is_copied(index)[0] && self.from.partitions.contains(&partition)
    }

    /// The index's sources and targets.
    pub fn shadowed_at(&self, index: IndexId) -> Owners {
        sorted(self.sources(index).into_iter().chain(self.targets(index)))
    }

    /// The partitions that are to have rows of the index, and not just those that they have now.
    pub fn targets(&self, index: IndexId) -> Owners {
        sorted(holders(&self.to, index).filter(|&it| !self.keeps(it, index)))
    }

    /// The partitions that its rows are read from.
    pub fn sources(&self, index: IndexId) -> Owners {
        let copies = if *self.from.placement(index) == Placement::Copied { 1 } else { usize::MAX };
        sorted(holders(&self.from, index).take(copies))
    }

    /// Those of them that may have this key.
    pub fn sources_of_key(&self, index: IndexId, key: &[u8]) -> Owners {
        self.from.owner_of_key(index, key).map_or_else(|| self.sources(index), |it| [it][..].into())
    }

    /// Whether a key can go from one source to another, and so be read at both.
    pub fn may_repeat_keys(&self, index: IndexId) -> bool {
        self.from.placement(index).floats() && self.from.partitions.len() > 1
    }

    /// Rows go beside those of indexes with a lower rank, which therefore move first.
    pub fn rank(&self, index: IndexId) -> usize {
        self.ranks.get(&index).copied().unwrap_or(0)
    }

    /// These indexes, and all whose rows go beside theirs.
    pub fn with_followers(&self, mut indexes: BTreeSet<IndexId>) -> BTreeSet<IndexId> {
        let mut placed = Vec::from_iter(&self.to.placements);
        placed.sort_by_key(|it| self.to.depth(*it.0));
        for (&index, placement) in placed {
            let is_moved = |it| indexes.contains(&it) && self.to.placement(it).floats();
            if placement.follows().is_some_and(is_moved) {
                indexes.insert(index);
            }
        }
        indexes
    }

    /// Whether the index's rows at `source` follow the same parents as before, and may stay there.
    pub fn floats_as_before(&self, index: IndexId, source: PartitionId) -> bool {
        let placement = self.to.placement(index);
        placement.follows().is_some_and(|parent| self.is_copied(parent) == [false; 2])
            && placement == self.from.placement(index)
            && self.to.partitions.contains(&source)
    }

    /// Whether the index's rows at `source` are taken to have their parents there, without a look.
    pub fn is_beside_parents(&self, index: IndexId, source: PartitionId) -> bool {
        self.from.partitions.len() == 1 || self.floats_as_before(index, source)
    }

    /// How many of its bytes a key has in common with others that surely go where it goes.
    pub fn family_bytes(&self, index: IndexId, key: &[u8]) -> Option<usize> {
        match self.to.placement(index) {
            _ if self.to.partitions.len() == 1 => Some(0),
            Placement::Whole(_) => Some(0),
            Placement::ByKey { fields, family, .. } => Some(family_of_key(fields, family, key)?.1),
            placement => Some(placement.parent_of_key(key)?.1.len()),
        }
    }

    /// Where a row of `source` goes. It is [`Destination::Beside`] only a floating row of a lower rank.
    pub fn destination(
        &self,
        (index, key): (IndexId, &[u8]),
        row: &[u8],
        source: PartitionId,
    ) -> Destination {
        if let [only] = self.to.partitions[..] {
            return Destination::Partition(only);
        }
        if *self.to.placement(index) == Placement::WhereMade
            && self.to.places_alike(&self.from, index)
        {
            return Destination::Partition(source);
        }
        match self.to.destination(index, key, row) {
            Destination::Beside(parent, parent_key)
                if !self.to.placement(parent).floats() || self.rank(parent) >= self.rank(index) =>
            {
                let owner = self.to.owner_of_key(parent, &parent_key);
                Destination::Partition(
                    owner.unwrap_or_else(|| self.place_orphan((index, key), source)),
                )
            }
            destination => destination,
        }
    }

    /// Where a row goes whose parent is nowhere.
    pub fn place_orphan(&self, (index, key): (IndexId, &[u8]), source: PartitionId) -> PartitionId {
        match self.floats_as_before(index, source) {
            true => source,
            false => self.to.partitions[usize::from(self.to.hashed_slot(key).0)],
        }
    }
}

/// The partitions that may have rows of the index, the home first.
fn holders(scheme: &Scheme, index: IndexId) -> impl Iterator<Item = PartitionId> {
    let partitions = match *scheme.placement(index) {
        Placement::Whole(slot) => &scheme.partitions[usize::from(slot.0)..][..1],
        _ => &scheme.partitions[..],
    };
    partitions.iter().copied()
}

fn holds_all(scheme: &Scheme, partition: PartitionId, index: IndexId) -> bool {
    match scheme.placement(index) {
        Placement::Copied => scheme.partitions.contains(&partition),
        _ => holders(scheme, index).eq([partition]),
    }
}

fn sorted(partitions: impl Iterator<Item = PartitionId>) -> Owners {
    BTreeSet::from_iter(partitions).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Slot;

    const TABLE: IndexId = IndexId(16);

    fn scheme(partitions: u64, placement: Placement) -> Scheme {
        let hashed = Scheme::hashed((1..=partitions).map(PartitionId).collect());
        Scheme { placements: [(TABLE, placement)].into(), ..hashed }
    }

    fn targets(from: Scheme, to: Scheme) -> Vec<u64> {
        Transition::new(from, to).targets(TABLE).iter().map(|it| it.0).collect()
    }

    #[test]
    fn an_index_has_targets_only_where_it_changes() {
        use Placement::{Copied, Hashed, Whole};
        assert_eq!(targets(scheme(1, Hashed), scheme(3, Hashed)), [1, 2, 3]);
        assert_eq!(targets(scheme(3, Hashed), scheme(3, Hashed)), [0; 0]);
        assert_eq!(targets(scheme(1, Hashed), scheme(3, Whole(Slot(0)))), [0; 0]);
        assert_eq!(targets(scheme(1, Hashed), scheme(3, Whole(Slot(2)))), [3]);
        assert_eq!(targets(scheme(2, Copied), scheme(3, Copied)), [3]);
        assert_eq!(targets(scheme(3, Copied), scheme(1, Hashed)), [0; 0]);
    }
}
