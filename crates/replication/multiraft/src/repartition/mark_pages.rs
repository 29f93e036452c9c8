//! The marks of a move in formats 7 to 11, stored many to a row.
//!
//! A store's cost is mostly by the row, and its writes are made one at a time. A source that wrote a row for
//! each mark would do as much as all its targets together, with its tenant's commits waiting behind that.
//!
//! PAGE-1. A *page* has consecutive marks of one index, and lies under the last of their keys. An index's
//!         pages do not overlap, and never change.
//! PAGE-2. A key's entry is its own row in the shadow if it has one, and otherwise its mark in a page.
//!         Only [`View`] reads so. The same holds once the shadow is an overlay.
//! PAGE-3. So a mark in a page is taken back by a row that is *void*, and never by a delete. A patch that is
//!         laid over a void is the whole entry.
//! PAGE-4. No row is erased while a page has its key, and the pages end with their shadow or overlay.
//!
//! ```text
//! pages     [a  b  d]  [e  g]
//! rows          void   c=3
//! entries    a  c=3  d  e  g
//! ```

use std::ops::ControlFlow;

use rookery_kv::{Direction, IndexId, KeyRange, cells};
use rookery_storage::{self as storage, Order, Reach};

use crate::repartition::shadow::is_tracked;
use crate::rows::state::Prefix;
use crate::{Change, RunId, Shadowing, Space, View};

#[cfg(test)]
const PAGE_BYTES: usize = 32;

impl Shadowing {
    /// PAGE-1. The keys and rows that [`Shadowing::PAGES`] is to be given for some marks, which are in order.
    #[cfg(test)]
    pub fn pages(index: IndexId, marks: &[(&[u8], &[u8])]) -> Vec<(Vec<u8>, Vec<u8>)> {
        assert!(is_tracked(index), "PAGE-2: nobody would look for these pages");
        let (mut pages, mut page) = (Vec::new(), Vec::new());
        for (count, &(key, mark)) in (1..).zip(marks) {
            cells::push(&mut page, (rookery_kv::ColumnId(0), Some(key)));
            cells::push(&mut page, (rookery_kv::ColumnId(1), Some(mark)));
            if page.len() >= PAGE_BYTES || count == marks.len() {
                pages.push(([&index.0.to_be_bytes(), key].concat(), page.clone()));
                page.clear();
            }
        }
        pages
    }

    /// PAGE-3. What a shadow's own row stands for.
    pub fn unless_void(row: &[u8]) -> Option<&[u8]> {
        match Change::from_staged(row) {
            Change::Put(patch) => Some(patch).filter(|it| !it.is_empty()),
            _ => Some(row),
        }
    }
}

fn marks(page: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut cells = cells::iter(page);
    std::iter::from_fn(move || cells.next()?.1.zip(cells.next()?.1))
}

pub(crate) fn mark_in<'a>(page: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
    // Neighbours begin alike, so this spares most of them a comparison.
    marks(page).find(|it| it.0.last() == key.last() && it.0 == key).map(|it| it.1)
}

impl Prefix {
    /// Under that of a replica's rows.
    pub fn pages(self, run: RunId, index: IndexId) -> Prefix {
        self.run(run).index(Shadowing::PAGES.live()).index(index)
    }
}

impl View {
    /// Where the pages of a shadow or an overlay are. Any other space has none.
    pub(crate) fn pages(&self, space: Space) -> Option<Prefix> {
        let (run, index) = match space {
            Space::Committed(index) if index.is_shadow() => {
                (self.state.noting()?.run, index.live())
            }
            Space::Staged(run, index) if self.state.overlay(index) == Some(run) => (run, index),
            _ => return None,
        };
        is_tracked(index)
            .then(|| Prefix::rows(self.partition, self.state.generation).pages(run, index))
    }

    pub(crate) fn paged_mark(
        &self,
        pages: &Prefix,
        key: &[u8],
        reach: Reach,
    ) -> storage::Result<Option<Vec<u8>>> {
        let find = |page: &[u8]| mark_in(page, key).map(Vec::from);
        Ok(self.read_page(pages, key, reach, find)?.flatten())
    }

    /// PAGE-4. The first key in the pages that end with `key` or later, or `key` if that is less. It blocks.
    pub(crate) fn start_of_page(&self, pages: &Prefix, key: &[u8]) -> storage::Result<Vec<u8>> {
        let first = |page: &[u8]| marks(page).next().map_or(key, |it| it.0.min(key)).to_vec();
        Ok(self.read_page(pages, key, Reach::Disk, first)?.unwrap_or_else(|| key.to_vec()))
    }

    /// The only page that could have `key`.
    fn read_page<T>(
        &self,
        pages: &Prefix,
        key: &[u8],
        reach: Reach,
        mut read: impl FnMut(&[u8]) -> T,
    ) -> storage::Result<Option<T>> {
        let (start, mut found) = (pages.clone().then(key), None);
        self.snapshot().scan(
            start.bytes()..&pages.end(),
            Order::Ascending,
            reach,
            &mut |_, page| {
                found = Some(read(page));
                ControlFlow::Break(())
            },
        )?;
        Ok(found)
    }

    pub(crate) fn visit_pages(
        &self,
        pages: &Prefix,
        range: &KeyRange,
        direction: Direction,
        reach: Reach,
        visit: &mut storage::Visit<'_>,
    ) -> storage::Result<()> {
        let mut show = |page: &[u8]| {
            let mut within = marks(page).skip_while(|it| *it.0 < *range.start);
            let is_beyond = |key: &[u8]| range.end.as_deref().is_some_and(|end| key >= end);
            match direction {
                Direction::Forward => within.try_for_each(|(key, mark)| {
                    if is_beyond(key) { ControlFlow::Break(()) } else { visit(key, mark) }
                }),
                Direction::Backward => {
                    let within = Vec::from_iter(within.take_while(|it| !is_beyond(it.0)));
                    within.into_iter().rev().try_for_each(|(key, mark)| visit(key, mark))
                }
            }
        };
        let (order, end) = match (direction, &range.end) {
            (Direction::Forward, _) => (Order::Ascending, pages.end()),
            (Direction::Backward, None) => (Order::Descending, pages.end()),
            (Direction::Backward, Some(end)) => {
                if self.read_page(pages, end, reach, &mut show)?.is_some_and(|it| it.is_break()) {
                    return Ok(());
                }
                (Order::Descending, [pages.bytes(), end].concat())
            }
        };
        let start = pages.clone().then(&range.start);
        self.snapshot().scan(start.bytes()..&end, order, reach, &mut |_, page| show(page))
    }
}
