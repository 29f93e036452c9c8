//! Going through the rows that the sources had at a cut, parents first, and each index in the order of its keys.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{PartitionId, Transition};
use rookery_runtime::format::Format;
use rookery_transaction::{Changes, FillPart};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

use super::builder::{Attempt, Failure, Sink, Stretch};
use super::files::Files;
use super::replicas::{Pinned, Shelf};

/// With the limits on pages and queues, this bounds the memory that a copy takes.
pub(crate) const STREAMS_AT_ONCE: usize = 4;
/// Of one index, over all its sources.
const PAGES_AHEAD_MAX: usize = 128;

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

/// Some rows, and the key after them.
type Page = (Changes, Option<ByteBuf>);

/// How far one source's rows have been merged with the others'.
struct Cursor {
    source: PartitionId,
    pages: mpsc::Receiver<Page>,
    page: Page,
    taken_bytes: usize,
}

/// The merge waits for every source, and the more there are, the likelier it is that one is late.
fn pages_ahead(sources: usize) -> usize {
    (sources / 2).min(PAGES_AHEAD_MAX / sources).max(1)
}

/// The next pages are read while the last is dealt.
async fn read_pages(source: &Pinned, shelf: Shelf, pages: mpsc::Sender<Page>) -> kv::Result<()> {
    let mut next = Some(ByteBuf::new());
    while let Some(start) = next {
        let place = pages.reserve().await.map_err(|_| kv::Error::Interrupted)?;
        let page = source.scan(shelf, start).await?;
        next = page.1.clone();
        place.send(page);
    }
    Ok(())
}

/// All sources' next rows, up to the first key that any has yet to send. There are none only at the end.
async fn next_step(cursors: &mut [Cursor], index: IndexId) -> kv::Result<Vec<Stretch>> {
    for it in cursors.iter_mut() {
        if it.taken_bytes == it.page.0.size_bytes() && it.page.1.is_some() {
            (it.page, it.taken_bytes) = (it.pages.recv().await.ok_or(kv::Error::Interrupted)?, 0);
        }
    }
    let end = cursors.iter().filter_map(|it| it.page.1.as_ref()).min().cloned();
    let take = |it: &mut Cursor| {
        let changes = if it.taken_bytes == 0 && it.page.1 == end {
            std::mem::take(&mut it.page.0)
        } else {
            let changes = it.page.0.slice(it.taken_bytes, end.as_ref().map(|end| &end[..]));
            it.taken_bytes += changes.size_bytes();
            changes
        };
        Stretch { source: it.source, part: FillPart { changes, ..FillPart::new(index) } }
    };
    Ok(cursors.iter_mut().map(take).filter(|it| it.part.changes.count() > 0).collect())
}

impl Attempt<'_> {
    pub async fn copy(
        &self,
        sources: &[Pinned],
        sink: &Sink,
        rows_seen: &AtomicU64,
    ) -> Result<(), Failure> {
        let bytes = |index, sources: &[&Pinned]| -> u64 {
            let sizes = sources.iter().filter_map(|it| it.contents.sizes.get(&index));
            sizes.map(|it| it.bytes.max(0) as u64).sum()
        };
        let (transition, mut indexes) = (&self.placer.transition, BTreeMap::<_, Vec<_>>::new());
        for source in sources {
            for shelf in moved_shelves(transition, source) {
                indexes.entry(shelf.index()).or_default().push(source);
            }
        }
        let files = match sink {
            Sink::Shadows(shadows) if self.coordinator.format() >= Format::THIRTEEN => {
                let bytes = indexes.iter().map(|it| bytes(*it.0, it.1)).sum();
                Files::begin(self, shadows, bytes).await?
            }
            _ => None,
        };
        let mut ranks = BTreeMap::<_, Vec<_>>::new();
        for (index, sources) in indexes {
            // Pieces follow their rows.
            let rank = (transition.rank(index.without_overflow()), index.is_overflow());
            ranks.entry(rank).or_default().push((index, sources));
        }
        for mut shelves in ranks.into_values() {
            shelves.sort_by_key(|it| std::cmp::Reverse(bytes(it.0, &it.1)));
            let copy = |it| self.copy_index(it, sink, files.as_ref(), rows_seen);
            let copies = stream::iter(Vec::from_iter(shelves.into_iter().map(copy)));
            copies.buffer_unordered(STREAMS_AT_ONCE).try_collect::<()>().await?;
        }
        match files {
            Some(files) => Ok(files.end().await?),
            None => Ok(()),
        }
    }

    async fn copy_index(
        &self,
        (index, sources): (IndexId, Vec<&Pinned>),
        sink: &Sink,
        files: Option<&Files<'_>>,
        rows_seen: &AtomicU64,
    ) -> Result<(), Failure> {
        let (mut cursors, mut readers) = (Vec::new(), Vec::new());
        let ahead = pages_ahead(sources.len());
        for source in sources {
            let ((sender, pages), page) =
                (mpsc::channel(ahead), (Changes::default(), Some(ByteBuf::new())));
            cursors.push(Cursor { source: source.partition(), pages, page, taken_bytes: 0 });
            readers.push(read_pages(source, Shelf::Rows(index), sender));
        }
        let step = move |mut cursors: Vec<Cursor>| async move {
            let stretches = next_step(&mut cursors, index).await?;
            let rows: usize = stretches.iter().map(|it| it.part.changes.count()).sum();
            rows_seen.fetch_add(if index.is_overflow() { 0 } else { rows as u64 }, Relaxed);
            kv::Result::Ok((rows > 0).then_some((stretches, cursors)))
        };
        let mut steps = stream::try_unfold(cursors, step).boxed();
        let dealing = async move {
            if let Some(files) = files {
                return files.write(index, steps).await;
            }
            while let Some(stretches) = steps.try_next().await? {
                self.deal(sink, stretches, true).await?;
            }
            Ok(())
        };
        try_join(async { Ok(try_join_all(readers).await?) }, dealing).await.map(drop)
    }
}
