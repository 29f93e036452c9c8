//! Which partition a row, or a change of one, is sent to.
//!
//! PLACE-1. A floating table's key stays where it was first sent, whatever becomes of its row. So does that of
//!          any index that others follow, or that has large rows. Any place is right for a floating row.
//! PLACE-2. An entry under a parent goes by the parent's key alone, whether or not that has a row.
//! PLACE-3. Any other floating entry goes with the row that it points to. It may have pointed to another
//!          before, so a put is a delete everywhere else. Its other changes go everywhere, and are taken where it is.
//! PLACE-4. An entry that is [sure to be beside its row](rookery_layout::Scheme::keyed_table_of) is never left elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Destination, PartitionId, Placement, Slot, Transition};
use rookery_runtime::panic::Mutex;
use rookery_transaction::{Change, disk_error, row_key_of_piece};

use super::first_places::{FirstPlaces, Room};
use super::replicas::Pinned;

/// Its calls block.
pub(crate) struct Placer {
    pub transition: Arc<Transition>,
    /// PLACE-1.
    first: BTreeMap<IndexId, Mutex<FirstPlaces>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    /// As it has been, for this key, all through the move.
    At(PartitionId),
    /// PLACE-3.
    NowAt(PartitionId),
    Everywhere,
}

impl Placer {
    pub fn new(transition: Arc<Transition>, sources: &[Pinned], room: &Room) -> Placer {
        let placements = &transition.to.placements;
        let followed = BTreeSet::from_iter(placements.values().filter_map(Placement::follows));
        let sizes = |index| sources.iter().filter_map(move |it| it.contents.sizes.get(&index));
        let mut first = BTreeMap::new();
        for (&index, placement) in placements.iter().filter(|it| it.1.floats()) {
            let is_entry =
                matches!(placement, Placement::WithRow { .. } | Placement::UnderParent { .. });
            if !is_entry || followed.contains(&index) || sizes(index.overflow()).next().is_some() {
                // Only those of its keys that are under no parent need a place of their own.
                let rows = sizes(index).filter(|_| placement.parent().is_none());
                let rows = rows.map(|it| it.rows.max(0) as usize).sum();
                first.insert(index, Mutex::new(FirstPlaces::new(rows, room.clone())));
            }
        }
        Placer { transition, first }
    }

    /// For a change that was found at `source`.
    pub fn place(
        &self,
        index: IndexId,
        key: &[u8],
        change: Change<'_>,
        source: PartitionId,
    ) -> kv::Result<Place> {
        if index.is_overflow() {
            // OVERFLOW-5.
            let row = (index.without_overflow(), row_key_of_piece(key));
            return match self.place(row.0, row.1, Change::Delete, source)? {
                // The next attempt knows that the index has large rows.
                Place::Everywhere if self.transition.to.placement(row.0).floats() => {
                    Err(kv::Error::Interrupted)
                }
                place => Ok(place),
            };
        }
        let scheme = &self.transition.to;
        let placement = match (&scheme.partitions[..], scheme.placement(index)) {
            (&[only], _) => return Ok(Place::At(only)),
            (_, placement) if placement.floats() => placement,
            _ => return Ok(scheme.owner_of_key(index, key).map_or(Place::Everywhere, Place::At)),
        };
        let orphan = || self.transition.place_orphan((index, key), source);
        if let Some(parent) = placement.parent_of_key(key) {
            return self.settle(parent, orphan()).map(Place::At); // PLACE-2
        }
        let is_remembered = self.first.contains_key(&index);
        let wanted = match change {
            Change::Put(row) => match self.transition.destination((index, key), row, source) {
                Destination::Partition(partition) => partition,
                // A parent that has yet to come should not be drawn to its child.
                Destination::Beside(parent, key) if is_remembered => {
                    self.find((parent, &key))?.unwrap_or_else(orphan)
                }
                Destination::Beside(table, key) => self.settle((table, &key), orphan())?,
                Destination::Everywhere => unreachable!("it floats"),
            },
            _ if is_remembered => orphan(),
            _ => return Ok(Place::Everywhere),
        };
        if !is_remembered {
            return Ok(Place::NowAt(wanted));
        }
        let place = self.settle((index, key), wanted)?;
        // PLACE-4. The next attempt finds the key with the row that has it now.
        if place != wanted
            && matches!(change, Change::Put(_))
            && scheme.keyed_table_of(index).is_some()
        {
            return Err(kv::Error::Interrupted);
        }
        Ok(Place::At(place))
    }

    /// The places that decide for a floating key: its parent's if it is under one, or else its own.
    fn places_of<'k>(
        &self,
        (index, key): (IndexId, &'k [u8]),
    ) -> Option<(&Mutex<FirstPlaces>, &'k [u8])> {
        let (index, key) =
            self.transition.to.placement(index).parent_of_key(key).unwrap_or((index, key));
        Some((self.first.get(&index)?, key))
    }

    fn find(&self, key: (IndexId, &[u8])) -> kv::Result<Option<PartitionId>> {
        let Some((places, key)) = self.places_of(key) else { return Ok(None) };
        let slot = places.lock().get(key).map_err(disk_error)?;
        Ok(slot.map(|it| self.transition.to.partitions[usize::from(it.0)]))
    }

    fn settle(&self, key: (IndexId, &[u8]), wanted: PartitionId) -> kv::Result<PartitionId> {
        let Some((places, key)) = self.places_of(key) else { return Ok(wanted) };
        let partitions = &self.transition.to.partitions;
        let wanted = partitions.iter().position(|&it| it == wanted).expect("it is the scheme's");
        let slot = places.lock().settle(key, Slot(wanted as u8)).map_err(disk_error)?;
        Ok(partitions[usize::from(slot.0)])
    }
}
