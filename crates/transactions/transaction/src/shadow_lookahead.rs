//! Looking many keys up in a shadow or in a move's notes, where they tend to come in order.
//!
//! It reads a stretch of entries ahead, as a file system does. The next stretch is twice as long if this one
//! has saved more lookups than it cost, and otherwise half.

use std::ops::{ControlFlow, RangeInclusive};

use rookery_kv::{Direction, IndexId, KeyRange, PackedRows};
use rookery_multiraft::{Space, View};
use rookery_storage::{self as storage, Reach};

const AHEAD_BYTES: RangeInclusive<usize> = 512..=256 << 10;
/// Reading this much ahead costs about as much as a lookup.
const BYTES_PER_LOOKUP: usize = 4 << 10;

pub(crate) struct Lookahead<'a> {
    view: &'a View,
    /// All that this index has in this range is among the `entries`.
    known: (IndexId, KeyRange),
    entries: PackedRows,
    ahead_bytes: usize,
    saved_lookups: usize,
}

impl<'a> Lookahead<'a> {
    pub fn new(view: &'a View) -> Lookahead<'a> {
        let (known, entries) = ((IndexId::CATALOG, KeyRange::EMPTY), PackedRows::default());
        Lookahead { view, known, entries, ahead_bytes: 0, saved_lookups: 0 }
    }

    /// It blocks.
    pub fn get(&mut self, index: IndexId, key: &[u8]) -> storage::Result<Option<&[u8]>> {
        if self.known.0 == index && self.known.1.contains(key) {
            self.saved_lookups += 1;
        } else {
            self.read_from(index, key)?;
        }
        Ok(self.entries.get(key))
    }

    fn read_from(&mut self, index: IndexId, start: &[u8]) -> storage::Result<()> {
        let has_paid =
            std::mem::take(&mut self.saved_lookups) * BYTES_PER_LOOKUP >= self.ahead_bytes;
        let next_bytes = if has_paid { 2 * self.ahead_bytes } else { self.ahead_bytes / 2 };
        self.ahead_bytes = next_bytes.clamp(*AHEAD_BYTES.start(), *AHEAD_BYTES.end());
        self.known.1 = KeyRange::EMPTY;
        self.entries.clear();
        let (rest, mut end, mut bytes) = (KeyRange { start: start.to_vec(), end: None }, None, 0);
        let space = Space::Committed(index);
        self.view.visit(space, &rest, Direction::Forward, Reach::Disk, |key, entry| {
            if bytes >= self.ahead_bytes {
                end = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            bytes += key.len() + entry.len();
            self.entries.push(key, entry);
            ControlFlow::Continue(())
        })?;
        self.known = (index, KeyRange { end, ..rest });
        Ok(())
    }
}
