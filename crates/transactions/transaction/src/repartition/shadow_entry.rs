//! What a shadow holds for a key, and what a partition can tell by itself of where its rows go.
//!
//! ENTRY-1. A row that stays has no entry. One that *arrives* is there as it is stored. One that *leaves*
//!          has a *mark*, and so has each of its pieces.
//! ENTRY-2. A mark says where the row goes, so that its children can follow without asking. It has the
//!          row's size and pointers, so that it can be taken back when the row has changed.
//! ENTRY-3. A shadow's size is what arrives less what leaves.
//! ENTRY-4. No row arrives anywhere unless its source has marked it, even if it is gone from there by
//!          then. Copied indexes aside, a key without an entry at its source has none anywhere.

use std::ops::ControlFlow;

use rookery_kv::{ColumnId, Direction, IndexId, IndexSize, KeyRange, cells};
use rookery_layout::{Destination, PartitionId, Transition};
use rookery_multiraft::{Lookahead, Shadowing, Space, View};
use rookery_runtime::format;
use rookery_storage::{self as storage, Reach};
use serde::{Deserialize, Serialize};

use crate::writing::overflow::{assembled_bytes, only_pointers};

/// No table has this column.
const DEPARTURE: ColumnId = ColumnId(u16::MAX - 1);
const DEPARTURE_BYTES_MAX: usize = 24;
/// A seek costs about as much as reading this many rows.
pub(crate) const ROWS_BEFORE_SEEK: usize = 16;

/// How a key stands at one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    #[default]
    Absent,
    Stays,
    Leaves,
    Arrives,
}

/// ENTRY-2.
#[derive(Serialize, Deserialize)]
struct Departure {
    to: PartitionId,
    /// `None` if there is no row.
    row_bytes: Option<u64>,
}

/// The mark for a stored row that goes `to` another partition. Whoever lacks the row leaves it to the
/// partition that is assigned the mark to fill that in.
pub fn mark(row: Option<&[u8]>, to: PartitionId) -> Vec<u8> {
    let mut mark = row.map(only_pointers).unwrap_or_default();
    let mut departure = Vec::with_capacity(DEPARTURE_BYTES_MAX);
    format::append(&mut departure, &Departure { to, row_bytes: row.map(row_bytes) });
    mark.reserve(departure.len() + 2 * Shadowing::MARK.len());
    cells::push(&mut mark, (DEPARTURE, Some(&departure)));
    mark.extend_from_slice(Shadowing::MARK);
    mark
}

fn departure(entry: &[u8]) -> Option<Departure> {
    Shadowing::is_mark(entry).then_some(())?;
    format::decode(cells::iter(entry).find(|cell| cell.0 == DEPARTURE)?.1?).ok()
}

/// `None` unless the entry is a mark.
pub(crate) fn marked_for(entry: &[u8]) -> Option<PartitionId> {
    departure(entry).map(|it| it.to)
}

/// Whether an entry is the mark that this row would get now.
pub(crate) fn is_mark_of(entry: &[u8], row: &[u8]) -> bool {
    departure(entry).is_some_and(|it| it.row_bytes == Some(row_bytes(row)))
        && only_pointers(entry) == only_pointers(row)
}

fn row_bytes(row: &[u8]) -> u64 {
    assembled_bytes(row).unwrap_or(row.len()) as u64
}

/// ENTRY-3.
pub(crate) fn growth(key: &[u8], entry: &[u8]) -> IndexSize {
    let (rows, row_bytes) = match departure(entry) {
        None => (1, row_bytes(entry)),
        Some(Departure { row_bytes: Some(bytes), .. }) => (-1, bytes),
        Some(_) => (0, 0),
    };
    IndexSize { rows, bytes: rows * (key.len() as u64 + row_bytes) as i64 }
}

/// Finds where rows go, as far as one partition's view can tell. It blocks.
pub(crate) struct Placer<'a> {
    view: &'a View,
    transition: &'a Transition,
    parents: Lookahead<'a>,
    /// The last parent that was looked for, since siblings come together.
    last: Option<([IndexId; 2], Vec<u8>, Option<PartitionId>)>,
}

impl<'a> Placer<'a> {
    pub fn new(view: &'a View, transition: &'a Transition) -> Placer<'a> {
        Placer { view, transition, parents: Lookahead::new(view), last: None }
    }

    /// It is [`Destination::Beside`] only a parent that other partitions must be asked about.
    pub fn place(
        &mut self,
        index: IndexId,
        key: &[u8],
        row: &[u8],
    ) -> storage::Result<Destination> {
        let (transition, here) = (self.transition, self.view.partition);
        let destination = transition.destination((index, key), row, here);
        let Destination::Beside(parent, parent_key) = &destination else { return Ok(destination) };
        if transition.to.placement(index).lacks_parent(row) {
            return Ok(Destination::Partition(transition.place_orphan((index, key), here)));
        }
        let found = match &self.last {
            Some((last, key, found)) if (*last, key) == ([index, *parent], parent_key) => *found,
            _ => {
                let get = |index| self.view.get(Space::Committed(index), parent_key, Reach::Disk);
                let found = match self.parents.get(parent.shadow(), parent_key)? {
                    Some(entry) => Some(marked_for(entry).unwrap_or(here)),
                    None if transition.is_beside_parents(index, here) => Some(here),
                    None if !transition.to.partitions.contains(&here) => None,
                    None => get(*parent)?.map(|_| here),
                };
                self.last = Some(([index, *parent], parent_key.clone(), found));
                found
            }
        };
        Ok(found.map_or(destination, Destination::Partition))
    }
}

/// How a [`walk`] goes on after a key.
pub(crate) enum Step {
    Next,
    /// It may leave out the keys that start with as many of this one's bytes, and have no entry.
    Skip(usize),
    /// This key was not dealt with.
    Stop,
}

/// Shows `visit` the keys of an index and of its shadow, each with its row and its entry. Returns the key
/// that it stopped at. It blocks.
pub(crate) fn walk(
    view: &View,
    index: IndexId,
    mut rest: KeyRange,
    mut visit: impl FnMut(&[u8], Option<&[u8]>, Option<&[u8]>) -> storage::Result<Step>,
) -> storage::Result<Option<Vec<u8>>> {
    while !rest.is_empty() {
        let (mut ended, mut skipped) = (Ok(None), None);
        let (mut prefix, mut alike) = (Vec::new(), 0);
        view.visit_with_shadow(index, &rest, |key, row, entry| {
            match visit(key, row, entry) {
                Ok(Step::Next) => alike = 0,
                Ok(Step::Skip(bytes)) if key[..bytes] == prefix => alike += 1,
                Ok(Step::Skip(bytes)) => {
                    key[..bytes].clone_into(&mut prefix);
                    alike = 1;
                }
                stop => {
                    ended = stop.map(|_| Some(key.to_vec()));
                    return ControlFlow::Break(());
                }
            }
            if alike < ROWS_BEFORE_SEEK {
                return ControlFlow::Continue(());
            }
            let end = KeyRange::prefixed(&prefix).end;
            skipped = Some(KeyRange { start: KeyRange::successor(key), end });
            ControlFlow::Break(())
        })?;
        let Some(skipped) = skipped else { return ended };
        let shadow = Space::Committed(index.shadow());
        let entry = view.scan(shadow, &skipped, Direction::Forward, 1, Reach::Disk)?.0.pop();
        match entry.map(|(key, _)| key).or(skipped.end) {
            Some(next) => rest.start = next,
            None => break,
        }
    }
    Ok(None)
}
