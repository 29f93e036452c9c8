//! A list whose later items go to disk once memory runs short, and can still be read in any order.

use std::collections::VecDeque;

use rookery_value::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::frame::Charge;
use super::{Frame, SpillQueue};
use crate::context::Context;

const PAGE_BYTES: usize = 64 << 10;
/// Enough for a reader that goes along at a few places, and for most steps of its binary searches.
const CACHED_PAGES_MAX: usize = 32;
const CACHED_BYTES_MAX: usize = 2 * CACHED_PAGES_MAX * PAGE_BYTES;

pub(super) struct Pages<T> {
    /// The first items, then those on disk, each page with the count up to its end, and then the last.
    first: Vec<T>,
    pages: Vec<(usize, SpillQueue)>,
    last: Vec<T>,
    last_bytes: usize,
    largest_page_bytes: usize,
    /// With their places, the latest used first.
    cached: VecDeque<(usize, Vec<T>)>,
    charge: Charge,
}

impl<T> Default for Pages<T> {
    fn default() -> Pages<T> {
        let (first, pages, last, last_bytes, largest_page_bytes, cached, charge) =
            Default::default();
        Pages { first, pages, last, last_bytes, largest_page_bytes, cached, charge }
    }
}

impl<T: Serialize + DeserializeOwned> Pages<T> {
    /// The position of the first item of a page, or of those after all pages.
    fn start(&self, place: usize) -> usize {
        self.pages[..place].last().map_or(self.first.len(), |page| page.0)
    }

    pub fn len(&self) -> usize {
        self.start(self.pages.len()) + self.last.len()
    }

    pub async fn push(
        &mut self,
        item: T,
        bytes: usize,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<()> {
        if self.len() == self.first.len() && !self.charge.should_spill() {
            self.first.push(item);
            return self.charge.add(frame, bytes);
        }
        if self.last_bytes >= PAGE_BYTES {
            let (end, mut page) = (self.len(), SpillQueue::default());
            for item in std::mem::take(&mut self.last) {
                page.push(&item, context).await?;
            }
            page.flush(context).await?;
            self.pages.push((end, page));
            self.largest_page_bytes =
                self.largest_page_bytes.max(std::mem::take(&mut self.last_bytes));
        }
        self.last.push(item);
        self.last_bytes += bytes;
        Ok(())
    }

    #[inline]
    pub async fn get(&mut self, at: usize) -> Result<&T> {
        if at < self.first.len() { Ok(&self.first[at]) } else { Box::pin(self.get_later(at)).await }
    }

    async fn get_later(&mut self, at: usize) -> Result<&T> {
        let place = self.pages.partition_point(|page| page.0 <= at);
        let within = at - self.start(place);
        let Some((_, page)) = self.pages.get(place) else { return Ok(&self.last[within]) };
        let known =
            self.cached.iter().position(|it| it.0 == place).and_then(|it| self.cached.remove(it));
        let mut items = known.map_or_else(Vec::new, |it| it.1);
        if items.is_empty() {
            let mut page = page.clone();
            while let Some(item) = page.pop().await? {
                items.push(item);
            }
        }
        self.cached.truncate(CACHED_PAGES_MAX.min(CACHED_BYTES_MAX / self.largest_page_bytes));
        self.cached.push_front((place, items));
        Ok(&self.cached[0].1[within])
    }

    /// Like [`slice::partition_point`].
    pub async fn partition_point(&mut self, is_before: impl Fn(&T) -> bool) -> Result<usize> {
        let (mut low, mut high) = (0_usize, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if is_before(self.get(middle).await?) { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }
}
