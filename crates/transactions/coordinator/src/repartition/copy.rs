//! Going through the rows that the sources had at a cut, parents first.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::{OptionFuture, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use rookery_layout::Transition;
use rookery_transaction::FillPart;
use serde_bytes::ByteBuf;

use super::builder::{Attempt, Failure, Sink, Stretch};
use super::replicas::{Pinned, Shelf};

/// With the limits on pages and queues, this bounds the memory that a copy takes.
pub(crate) const STREAMS_AT_ONCE: usize = 4;

/// The rows that some partition is to get from this source.
pub(crate) fn moved_shelves<'a>(
    transition: &'a Transition,
    source: &'a Pinned,
) -> impl Iterator<Item = Shelf> + use<'a> {
    source.contents.shelves.iter().copied().filter(|shelf| {
        let index = shelf.index().without_overflow();
        matches!(shelf, Shelf::Rows(_))
            && !transition.targets(index).is_empty()
            && transition.sources(index).contains(&source.partition())
    })
}

pub(crate) fn rows_of(source: &Pinned, shelf: Shelf) -> u64 {
    let size = source.contents.sizes.get(&shelf.index()).filter(|_| !shelf.index().is_overflow());
    size.map_or(0, |it| it.rows.max(0) as u64)
}

impl Attempt<'_> {
    pub async fn copy(
        &self,
        sources: &[Pinned],
        sink: &Sink,
        rows_seen: &AtomicU64,
    ) -> Result<(), Failure> {
        let (transition, mut ranks) = (&self.placer.transition, BTreeMap::<_, Vec<_>>::new());
        for source in sources {
            for shelf in moved_shelves(transition, source) {
                let index = shelf.index();
                // Pieces follow their rows.
                let rank = (transition.rank(index.without_overflow()), index.is_overflow());
                ranks.entry(rank).or_default().push((source, shelf));
            }
        }
        for mut shelves in ranks.into_values() {
            let bytes = |it: &Pinned, index| it.contents.sizes.get(&index).map(|size| size.bytes);
            shelves.sort_by_key(|&(it, shelf)| std::cmp::Reverse(bytes(it, shelf.index())));
            let copies = shelves.into_iter().map(|it| self.copy_shelf(it, sink, rows_seen));
            let copies = stream::iter(Vec::from_iter(copies));
            copies.buffer_unordered(STREAMS_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// One page is read while the last is dealt.
    async fn copy_shelf(
        &self,
        (source, shelf): (&Pinned, Shelf),
        sink: &Sink,
        rows_seen: &AtomicU64,
    ) -> Result<(), Failure> {
        let mut page = Some(source.scan(shelf, ByteBuf::new()).await?);
        while let Some((changes, next)) = page {
            let rows = if shelf.index().is_overflow() { 0 } else { changes.count() as u64 };
            let part = FillPart { changes, ..FillPart::new(shelf.index()) };
            let dealing = self.deal(sink, vec![Stretch { source: source.partition(), part }], true);
            let reading = OptionFuture::from(next.map(|start| source.scan(shelf, start)));
            (page, ()) = try_join(async { Ok(reading.await.transpose()?) }, dealing).await?;
            rows_seen.fetch_add(rows, Relaxed);
        }
        Ok(())
    }
}
