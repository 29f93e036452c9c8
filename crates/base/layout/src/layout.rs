//! Which partitions may hold a key, and which should get a new row.

use std::collections::BTreeMap;

use rookery_kv::{IndexId, KeyRange, cells};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::placement::{family_of_key, family_of_range, key_of_row};
use crate::{FamilyMap, PartitionId, Placement, Slot};

/// Grows by one with each change of a layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutVersion(pub u64);

/// Every partition of a tenant keeps the layout, and one transaction changes it in all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub version: LayoutVersion,
    /// The number of the order that asked for `scheme`. An order with a lower one is out of date.
    pub order: u64,
    pub scheme: Scheme,
    /// Earlier builds stored a second scheme here while they moved rows. This one cannot serve such a
    /// layout, and says [`Layout::HALF_MOVED`].
    pub half_moved_from: Option<Scheme>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheme {
    /// The first is the tenant's *home*, which it has from birth and never loses. Sequences,
    /// transaction ids and idempotency keys live there, so that no move has to carry them.
    pub partitions: Vec<PartitionId>,
    /// The catalog is always copied, and any other index that is not listed is hashed.
    pub placements: BTreeMap<IndexId, Placement>,
    pub maps: Vec<FamilyMap>,
}

/// The partitions that must be asked about a key or a range, in order of id.
pub type Owners = SmallVec<[PartitionId; 4]>;

/// Where a new row goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Destination {
    Partition(PartitionId),
    Everywhere,
    /// Wherever this key is. If that is nowhere, any partition of the scheme will do.
    Beside(IndexId, Vec<u8>),
}

impl Destination {
    pub fn parent(&self) -> Option<(IndexId, &[u8])> {
        if let Destination::Beside(index, key) = self { Some((*index, key)) } else { None }
    }
}

impl Layout {
    pub const HALF_MOVED: &str = "an earlier build of Rookery had begun to move this database's \
        rows, and this build cannot finish that; let the earlier build finish it first";

    /// The layout of a new tenant.
    pub fn whole(home: PartitionId) -> Layout {
        Layout {
            version: LayoutVersion::default(),
            order: 0,
            scheme: Scheme::hashed(vec![home]),
            half_moved_from: None,
        }
    }

    pub fn home(&self) -> PartitionId {
        self.scheme.partitions[0]
    }

    pub fn is_whole(&self) -> bool {
        self.scheme.partitions.len() == 1
    }

    pub fn partitions(&self) -> Owners {
        self.owners(None)
    }

    pub fn may_have_rows_in(&self, partition: PartitionId) -> bool {
        self.half_moved_from
            .iter()
            .chain([&self.scheme])
            .any(|it| it.partitions.contains(&partition))
    }

    pub fn is_copied(&self, index: IndexId) -> bool {
        *self.scheme.placement(index) == Placement::Copied
    }

    pub fn owners_of_key(&self, index: IndexId, key: &[u8]) -> Owners {
        self.owners(self.scheme.slot_of_key(index, key))
    }

    pub fn owners_of_range(&self, index: IndexId, range: &KeyRange) -> Owners {
        self.owners(self.scheme.slot_of_range(index, range))
    }

    /// The one in this slot, or all.
    fn owners(&self, slot: Option<Slot>) -> Owners {
        let mut owners = match slot {
            Some(slot) => smallvec![self.scheme.partitions[usize::from(slot.0)]],
            None => Owners::from(&self.scheme.partitions[..]),
        };
        owners.sort_unstable();
        owners
    }
}

impl Scheme {
    pub const PARTITIONS_MAX: usize = 128;

    pub fn hashed(partitions: Vec<PartitionId>) -> Scheme {
        Scheme { partitions, placements: BTreeMap::new(), maps: Vec::new() }
    }

    pub fn placement(&self, index: IndexId) -> &Placement {
        let unlisted = if [IndexId::CATALOG, IndexId::NAMES].contains(&index) {
            &Placement::Copied
        } else {
            &Placement::Hashed
        };
        self.placements.get(&index).unwrap_or(unlisted)
    }

    /// The indexes whose entries are under those of `parent`.
    pub fn under(&self, parent: IndexId) -> impl Iterator<Item = IndexId> {
        self.placements.iter().filter(move |it| it.1.parent() == Some(parent)).map(|it| *it.0)
    }

    /// The table of an index each of whose entries is sure to lie where its row's key says. One that others follow stays
    /// with those, also when its key passes to another row.
    pub fn keyed_table_of(&self, index: IndexId) -> Option<IndexId> {
        let Placement::WithRow { table } = *self.placement(index) else { return None };
        let rows = self.placement(table);
        let is_followed = || self.placements.values().any(|it| it.follows() == Some(index));
        (!rows.floats() && *rows != Placement::Copied && !is_followed()).then_some(table)
    }

    pub fn destination(&self, index: IndexId, key: &[u8], row: &[u8]) -> Destination {
        let slot = match self.placement(index) {
            Placement::Copied => return Destination::Everywhere,
            Placement::WithParent { parent, columns } => {
                return Destination::Beside(*parent, key_of_row(columns, row));
            }
            Placement::WithRow { table } => {
                return Destination::Beside(*table, cells::first(row).to_vec());
            }
            under @ Placement::UnderParent { table, .. } => {
                let (index, key) = under.parent_of_key(key).unwrap_or((*table, cells::first(row)));
                return Destination::Beside(index, key.to_vec());
            }
            Placement::ByColumns { columns, map } => {
                self.maps[*map].slot(&key_of_row(columns, row))
            }
            // For a row that no transaction is making. Any partition would be right.
            Placement::WhereMade => self.hashed_slot(key),
            _ => self.slot_of_key(index, key).expect("the other placements are keyed"),
        };
        Destination::Partition(self.partitions[usize::from(slot.0)])
    }

    /// The one partition that may have a key, unless the index floats or is copied.
    pub fn owner_of_key(&self, index: IndexId, key: &[u8]) -> Option<PartitionId> {
        self.slot_of_key(index, key).map(|slot| self.partitions[usize::from(slot.0)])
    }

    /// The bytes that decide where a key lives, if any do: its family, all of it, or none.
    pub fn locator(&self, index: IndexId, key: &[u8]) -> Option<Vec<u8>> {
        match self.placement(index) {
            Placement::Whole(_) => Some(Vec::new()),
            Placement::Hashed => Some(key.to_vec()),
            Placement::ByKey { fields, family, .. } => Some(family_of_key(fields, family, key)?.0),
            _ => None,
        }
    }

    /// The partition of the keys that have this [`Scheme::locator`].
    pub fn locate(&self, index: IndexId, locator: &[u8]) -> Option<PartitionId> {
        let slot = match self.placement(index) {
            Placement::ByKey { map, .. } => self.maps[*map].slot(locator),
            _ => self.slot_of_key(index, locator)?,
        };
        Some(self.partitions[usize::from(slot.0)])
    }

    /// For a new row that goes by its columns: its family, and an index whose keys that locates.
    pub fn locator_of_row(&self, index: IndexId, row: &[u8]) -> Option<(IndexId, Vec<u8>)> {
        let Placement::ByColumns { columns, map } = self.placement(index) else { return None };
        let shares = |it: &Placement| matches!(it, Placement::ByKey { map: own, .. } if own == map);
        let (&keyed, _) = self.placements.iter().find(|it| shares(it.1))?;
        Some((keyed, key_of_row(columns, row)))
    }

    /// Whether every row of `index` that is in place under `other` is in place under this scheme.
    pub fn places_alike(&self, other: &Scheme, index: IndexId) -> bool {
        let placement = self.placement(index);
        self.partitions == other.partitions
            && placement == other.placement(index)
            && match placement {
                Placement::ByKey { map, .. } | Placement::ByColumns { map, .. } => {
                    self.maps[*map] == other.maps[*map]
                }
                Placement::Hashed => self.key_buckets() == other.key_buckets(),
                _ => placement.follows().is_none_or(|parent| self.places_alike(other, parent)),
            }
    }

    /// Whether the index is [`Placement::WhereMade`], or goes beside one that is.
    pub fn goes_where_made(&self, index: IndexId) -> bool {
        let mut ancestors = std::iter::successors(Some(index), |&it| self.placement(it).follows());
        ancestors.any(|it| *self.placement(it) == Placement::WhereMade)
    }

    /// How many indexes must be in place before this one.
    pub fn depth(&self, index: IndexId) -> usize {
        let ancestors = std::iter::successors(Some(index), |&it| self.placement(it).follows());
        ancestors.take(self.placements.len() + 2).count() - 1
    }

    /// Says why the scheme cannot be used, if it cannot. The other methods rely on this.
    pub fn check(&self) -> Result<(), &'static str> {
        let slots = self.partitions.len();
        let distinct = self.partitions.iter().collect::<std::collections::BTreeSet<_>>().len();
        if !(1..=Scheme::PARTITIONS_MAX).contains(&slots) || distinct != slots {
            return Err("a layout has from 1 to 128 different partitions");
        }
        if !self.maps.iter().all(|map| map.is_valid(slots)) {
            return Err("a family map leaves families out or names a partition that is not there");
        }
        for (&index, placement) in &self.placements {
            let valid = match placement {
                Placement::Whole(slot) => usize::from(slot.0) < slots,
                Placement::ByKey { map, .. } | Placement::ByColumns { map, .. } => {
                    *map < self.maps.len()
                }
                Placement::UnderParent { parent, .. }
                    if !self.placement(*parent).can_be_parent() =>
                {
                    false
                }
                _ => self.depth(index) <= self.placements.len(),
            };
            if !valid || index < IndexId::FIRST_USER {
                return Err(
                    "a placement names what is not there, or tables follow each other in a circle",
                );
            }
        }
        Ok(())
    }

    fn slot_of_key(&self, index: IndexId, key: &[u8]) -> Option<Slot> {
        match self.placement(index) {
            Placement::Whole(slot) => Some(*slot),
            Placement::Hashed => Some(self.hashed_slot(key)),
            Placement::ByKey { fields, family, map } => {
                // A key that is not of the expected shape still needs exactly one owner.
                let family = family_of_key(fields, family, key).map(|(family, _)| family);
                Some(self.maps[*map].slot(&family.unwrap_or_default()))
            }
            _ => None,
        }
    }

    fn slot_of_range(&self, index: IndexId, range: &KeyRange) -> Option<Slot> {
        match self.placement(index) {
            Placement::Whole(slot) => Some(*slot),
            Placement::ByKey { fields, family, map } => {
                Some(self.maps[*map].slot(&family_of_range(fields, family, range)?))
            }
            _ => None,
        }
    }
}
