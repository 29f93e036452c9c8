//! Looking many keys up in a shadow or in a move's notes, where they tend to come in order.
//!
//! It reads a stretch of rows ahead, as a file system does. The next stretch is twice as long if this one
//! has saved more lookups than it cost, and otherwise half.

use std::ops::{ControlFlow, RangeInclusive};

use rookery_kv::{IndexId, KeyRange, PackedRows};
use rookery_storage::{self as storage, Order, Reach};

use crate::repartition::mark_pages::mark_in;
use crate::rows::state::Prefix;
use crate::{Shadowing, Space, View};

const AHEAD_BYTES: RangeInclusive<usize> = 256..=256 << 10;
/// Reading this much ahead costs about as much as a lookup.
const BYTES_PER_LOOKUP: usize = 4 << 10;
const ROW_OVERHEAD_BYTES: usize = 64;

pub struct Lookahead<'a> {
    view: &'a View,
    rows: Stretch,
    pages: Stretch,
}

/// All that the store has under one prefix, in one range.
#[derive(Default)]
struct Stretch {
    known: Option<(IndexId, KeyRange)>,
    /// It reads ahead no further than this key.
    last: Option<Vec<u8>>,
    rows: PackedRows,
    ahead_bytes: usize,
    saved_lookups: usize,
}

impl<'a> Lookahead<'a> {
    pub fn new(view: &'a View) -> Lookahead<'a> {
        Lookahead { view, rows: Stretch::default(), pages: Stretch::default() }
    }

    /// For keys that are known beforehand. A search for the next row would pass any number of tombstones,
    /// as a family leaves them that has been carried elsewhere.
    pub fn among<'k>(view: &'a View, keys: impl Iterator<Item = &'k [u8]>) -> Lookahead<'a> {
        let rows = Stretch { last: keys.max().map(Vec::from), ..Stretch::default() };
        Lookahead { rows, ..Lookahead::new(view) }
    }

    /// As [`View::get`] would (PAGE-2). It blocks.
    pub fn get(&mut self, shadow: IndexId, key: &[u8]) -> storage::Result<Option<&[u8]>> {
        let (view, rows) = (self.view, self.view.state.prefix(self.view.partition, shadow));
        if let Some((_, own)) = self.rows.seek(view, (shadow, &rows), key)?.filter(|it| it.0 == key)
        {
            return Ok(Shadowing::unless_void(own));
        }
        let Some(pages) = view.pages(Space::Committed(shadow)) else { return Ok(None) };
        Ok(self.pages.seek(view, (shadow, &pages), key)?.and_then(|(_, page)| mark_in(page, key)))
    }
}

impl Stretch {
    /// The first row from `key` on. One beyond both that and `last` may be missed.
    fn seek(
        &mut self,
        view: &View,
        (shadow, prefix): (IndexId, &Prefix),
        key: &[u8],
    ) -> storage::Result<Option<(&[u8], &[u8])>> {
        if self.known.as_ref().is_some_and(|it| it.0 == shadow && it.1.contains(key)) {
            self.saved_lookups += 1;
            return Ok(self.rows.seek(key));
        }
        let has_paid =
            std::mem::take(&mut self.saved_lookups) * BYTES_PER_LOOKUP >= self.ahead_bytes;
        let next_bytes = if has_paid { 2 * self.ahead_bytes } else { self.ahead_bytes / 2 };
        self.ahead_bytes = next_bytes.clamp(*AHEAD_BYTES.start(), *AHEAD_BYTES.end());
        self.known = None;
        self.rows.clear();
        let (start, mut bytes) = (prefix.clone().then(key), 0);
        let mut end = self.last.as_deref().map(|last| KeyRange::successor(last.max(key)));
        let limit = end.as_ref().map_or_else(|| prefix.end(), |end| [prefix.bytes(), end].concat());
        view.snapshot().scan(
            start.bytes()..&limit,
            Order::Ascending,
            Reach::Disk,
            &mut |key, row| {
                let key = &key[prefix.bytes().len()..];
                self.rows.push(key, row);
                bytes += key.len() + row.len() + ROW_OVERHEAD_BYTES;
                if bytes < self.ahead_bytes {
                    return ControlFlow::Continue(());
                }
                end = Some(KeyRange::successor(key));
                ControlFlow::Break(())
            },
        )?;
        self.known = Some((shadow, KeyRange { start: key.to_vec(), end }));
        Ok(self.rows.seek(key))
    }
}
