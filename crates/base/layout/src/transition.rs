//! What it takes to get from one scheme to another: which rows change partitions, and in which order.
//!
//! An index that changes is read at its *sources*, and built anew in a *shadow* at each of its *targets*.

use std::collections::{BTreeMap, BTreeSet};

use rookery_kv::IndexId;
use serde::{Deserialize, Serialize};

use crate::{Destination, Owners, PartitionId, Placement, Scheme};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transition {
    pub from: Scheme,
    pub to: Scheme,
    /// See [`Transition::rank`].
    ranks: BTreeMap<IndexId, usize>,
    /// A child goes where its parent has been sent, so floating indexes have shadows all or none.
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

    /// Whether every partition has all of the index: before, and after.
    pub fn is_copied(&self, index: IndexId) -> [bool; 2] {
        [&self.from, &self.to].map(|scheme| *scheme.placement(index) == Placement::Copied)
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

    /// Rows go beside those of indexes with a lower rank, which therefore move first.
    pub fn rank(&self, index: IndexId) -> usize {
        self.ranks.get(&index).copied().unwrap_or(0)
    }

    /// Whether the index's rows at `source` follow the same parents as before, and may stay there.
    fn floats_as_before(&self, index: IndexId, source: PartitionId) -> bool {
        let placement = self.to.placement(index);
        placement.follows().is_some_and(|parent| self.is_copied(parent) == [false; 2])
            && placement == self.from.placement(index)
            && self.to.partitions.contains(&source)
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
        let may_stay =
            [&self.from, &self.to].iter().all(|it| *it.placement(index) == Placement::WhereMade)
                && self.to.partitions.contains(&source);
        match self.to.destination(index, key, row) {
            // Only a partition that is new takes its share of such rows.
            Destination::Partition(hashed)
                if may_stay && self.from.partitions.contains(&hashed) =>
            {
                Destination::Partition(source)
            }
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
