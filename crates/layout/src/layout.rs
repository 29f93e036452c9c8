//! Which partitions may hold a key, and which should get a new row.

use std::collections::BTreeMap;

use rookery_kv::{IndexId, KeyRange, cells};
use rookery_value::key::Order;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::family::spread;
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
    /// Where rows belong.
    pub scheme: Scheme,
    /// Where they may still be, during a move. It copies the same indexes as `scheme`.
    pub leaving: Option<Scheme>,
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

impl Layout {
    /// The layout of a new tenant.
    pub fn whole(home: PartitionId) -> Layout {
        Layout {
            version: LayoutVersion::default(),
            order: 0,
            scheme: Scheme::hashed(vec![home]),
            leaving: None,
        }
    }

    pub fn home(&self) -> PartitionId {
        self.scheme.partitions[0]
    }

    pub fn is_whole(&self) -> bool {
        self.scheme.partitions.len() == 1 && self.leaving.is_none()
    }

    pub fn partitions(&self) -> Owners {
        self.owners(|scheme| scheme.partitions[..].into())
    }

    pub fn is_copied(&self, index: IndexId) -> bool {
        *self.scheme.placement(index) == Placement::Copied
    }

    /// What the layout is still leaving once a move has been through every index.
    ///
    /// Until a move has ended, a late batch may yet carry a parent away from what is under it. So
    /// those indexes are gone through once more, in a move in which their parents stay.
    pub fn left_to_leave(&self) -> Option<Scheme> {
        let (leaving, mut rest) = (self.leaving.as_ref()?, self.scheme.clone());
        let stayed = |parent| self.scheme.places_alike(leaving, parent);
        rest.placements.retain(|_, placement| placement.parent().is_none_or(stayed));
        (rest.placements.len() < self.scheme.placements.len()).then_some(rest)
    }

    pub fn owners_of_key(&self, index: IndexId, key: &[u8]) -> Owners {
        self.owners(|scheme| scheme.one_or_all(scheme.slot_of_key(index, key)))
    }

    pub fn owners_of_range(&self, index: IndexId, range: &KeyRange) -> Owners {
        self.owners(|scheme| scheme.one_or_all(scheme.slot_of_range(index, range)))
    }

    fn owners(&self, under: impl Fn(&Scheme) -> Owners) -> Owners {
        let mut owners = under(&self.scheme);
        owners.extend(self.leaving.iter().flat_map(under));
        owners.sort_unstable();
        owners.dedup();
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
            _ => self.slot_of_key(index, key).expect("the other placements are keyed"),
        };
        Destination::Partition(self.partitions[usize::from(slot.0)])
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

    /// Keys around `key` that are known to belong where it does, without a look at their rows.
    pub fn stretch(&self, index: IndexId, key: &[u8]) -> Option<KeyRange> {
        match self.placement(index) {
            Placement::Whole(_) => Some(KeyRange::ALL),
            Placement::ByKey { fields, family, map } => {
                let (name, length) = family_of_key(fields, family, key)?;
                let keys_sort_as_families = family.iter().copied().eq(0..fields.len())
                    && fields.iter().all(|field| field.order == Order::ASCENDING);
                let range = self.maps[*map].range_of(&name).filter(|_| keys_sort_as_families);
                Some(range.unwrap_or_else(|| KeyRange::prefixed(&key[..length])))
            }
            _ => None,
        }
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
                _ => placement.follows().is_none_or(|parent| self.places_alike(other, parent)),
            }
    }

    /// How many indexes must be in place before this one.
    pub fn depth(&self, index: IndexId) -> usize {
        let ancestors = std::iter::successors(Some(index), |&it| self.placement(it).follows());
        ancestors.take(self.placements.len() + 2).count() - 1
    }

    /// Says why the scheme cannot be used, if it cannot. The other methods rely on this.
    pub fn check(&self) -> Result<(), &'static str> {
        self.check_with_parents(Placement::can_be_parent)
    }

    /// The same for a scheme that is being left. A move that is to copy a table copies it at its
    /// start, whatever is under its rows.
    pub fn check_as_leaving(&self) -> Result<(), &'static str> {
        self.check_with_parents(|it| it.can_be_parent() || *it == Placement::Copied)
    }

    fn check_with_parents(
        &self,
        can_be_parent: fn(&Placement) -> bool,
    ) -> Result<(), &'static str> {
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
                    if !can_be_parent(self.placement(*parent)) =>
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
            Placement::Hashed => Some(Slot(spread(key, self.partitions.len()) as u8)),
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

    fn one_or_all(&self, slot: Option<Slot>) -> Owners {
        match slot {
            Some(slot) => smallvec![self.partitions[usize::from(slot.0)]],
            None => self.partitions[..].into(),
        }
    }
}
