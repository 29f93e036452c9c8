//! Dealing rows and changes out to the partitions that are to have them, in one ordered stream for each.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Owners, PartitionId, Transition};
use rookery_transaction::{Change, Fill, FillPart, Paging, Shadowing, size_of_stored};
use tokio::sync::{mpsc, oneshot};

use super::builder::Stretch;
use super::leader_asks::BuilderAsk;
use super::placer::{Place, Placer};
use crate::Coordinator;

/// What a row costs to copy besides its bytes.
pub(crate) const ROW_OVERHEAD_BYTES: usize = 64;
/// A batch takes no more shares once it costs this much. Other commits wait behind it, in the log and in the store.
pub(crate) const BATCH_BYTES: usize = 256 << 10;
const QUEUED_SHARES_MAX: usize = 4;
/// FILL-3. Pages that cost this much make a file. A replica has them all in memory for that.
const FILE_BYTES: usize = 24 << 20;
/// Under a limit for tests, so many batches' rows do.
const BATCHES_PER_FILE: usize = 3;

/// What one partition gets of some stretches.
type Share = BTreeMap<IndexId, FillPart>;

enum Queued {
    Share {
        share: Share,
        has_new_rows: bool,
    },
    /// It is told where the partition stands once that has all that came before.
    Mark(oneshot::Sender<Shadowing>),
}

pub(crate) struct Shadows(BTreeMap<PartitionId, mpsc::Sender<Queued>>);

pub(crate) fn cost_bytes<'a>(parts: impl IntoIterator<Item = &'a FillPart>) -> usize {
    let cost = |it: &FillPart| it.changes.size_bytes() + it.changes.count() * ROW_OVERHEAD_BYTES;
    parts.into_iter().map(cost).sum()
}

/// It blocks.
fn deal(
    placer: &Placer,
    stretches: &[Stretch],
    has_new_rows: bool,
) -> kv::Result<BTreeMap<PartitionId, Share>> {
    // For each index, its targets and their parts.
    let mut dealt = BTreeMap::<IndexId, (Owners, Vec<FillPart>)>::new();
    for &Stretch { source, part: FillPart { index, discards, ref changes, .. } } in stretches {
        let (targets, parts) = dealt.entry(index).or_insert_with(|| {
            let targets = placer.transition.targets(index.without_overflow());
            let parts = vec![FillPart::new(index); targets.len()];
            (targets, parts)
        });
        if discards {
            parts.fill(FillPart { discards, ..FillPart::new(index) });
        }
        for (key, change) in changes.iter().take_while(|_| !targets.is_empty()) {
            let place = placer.place(index, key, change, source)?;
            for (&target, part) in targets.iter().zip(&mut *parts) {
                match (place, change) {
                    (Place::At(it), _) if it != target => {}
                    (Place::NowAt(it), _) if it != target && has_new_rows => {}
                    (Place::NowAt(it), _) if it != target => part.changes.push(key, Change::Delete),
                    (_, Change::Put(row)) if has_new_rows => {
                        part.grow(size_of_stored(index, key, row));
                        part.changes.push(key, change);
                    }
                    _ => part.changes.push(key, change),
                }
            }
        }
    }
    let mut shares = BTreeMap::<_, Share>::new();
    for (target, part) in dealt.into_values().flat_map(|it| it.0.into_iter().zip(it.1)) {
        if part.discards || part.changes.count() > 0 {
            shares.entry(target).or_default().insert(part.index, part);
        }
    }
    Ok(shares)
}

impl Shadows {
    /// The future does the sending, and ends only if that fails.
    pub fn open<'a>(
        coordinator: &'a Coordinator,
        at: Shadowing,
        transition: &Transition,
    ) -> (Shadows, impl Future<Output = kv::Result<()>> + use<'a>) {
        let (mut queues, mut streams) = (BTreeMap::new(), Vec::new());
        for &target in &transition.to.partitions {
            let (sender, queue) = mpsc::channel(QUEUED_SHARES_MAX);
            queues.insert(target, sender);
            let is_new = !transition.from.partitions.contains(&target);
            let stream = Stream { coordinator, target, at, paged: is_new.then(BTreeMap::new) };
            streams.push(stream.run(queue));
        }
        (Shadows(queues), async { try_join_all(streams).await.map(drop) })
    }

    /// It returns once they are queued. `has_new_rows` says that they are all puts, of keys that no shadow has.
    pub async fn take(
        &self,
        coordinator: &Coordinator,
        placer: &Arc<Placer>,
        stretches: Vec<Stretch>,
        has_new_rows: bool,
    ) -> kv::Result<()> {
        let placer = placer.clone();
        let shares = coordinator.env.offload(move || deal(&placer, &stretches, has_new_rows));
        for (target, share) in shares.await? {
            let queued = self.0[&target].send(Queued::Share { share, has_new_rows }).await;
            queued.map_err(|_| kv::Error::Interrupted)?;
        }
        Ok(())
    }

    /// Where each partition stands, once it has all that was queued.
    pub async fn flush(&self) -> kv::Result<BTreeMap<PartitionId, Shadowing>> {
        let mut marks = Vec::new();
        for (&target, queue) in &self.0 {
            let (sender, mark) = oneshot::channel();
            queue.send(Queued::Mark(sender)).await.map_err(|_| kv::Error::Interrupted)?;
            marks.push((target, mark));
        }
        let mut filled = BTreeMap::new();
        for (target, mark) in marks {
            filled.insert(target, mark.await.map_err(|_| kv::Error::Interrupted)?);
        }
        Ok(filled)
    }
}

struct Stream<'a> {
    coordinator: &'a Coordinator,
    target: PartitionId,
    at: Shadowing,
    /// The cost and the rows of each index's pages. Only a partition that serves nobody yet has any.
    paged: Option<BTreeMap<IndexId, (usize, usize)>>,
}

impl Stream<'_> {
    /// What has queued up during one batch makes the next.
    async fn run(mut self, mut queue: mpsc::Receiver<Queued>) -> kv::Result<()> {
        let mut next = None;
        loop {
            let first = if next.is_some() { next.take() } else { queue.recv().await };
            if !matches!(first, Some(Queued::Share { has_new_rows: true, .. })) {
                for index in self.paged.take().into_iter().flat_map(BTreeMap::into_keys) {
                    self.send(
                        vec![FillPart { paging: Paging::LastPage, ..FillPart::new(index) }],
                        true,
                    )
                    .await?;
                }
            }
            let (mut batch, has_new_rows) = match first {
                Some(Queued::Share { share, has_new_rows }) => (share, has_new_rows),
                Some(Queued::Mark(mark)) => {
                    _ = mark.send(self.at);
                    continue;
                }
                None => return Ok(()),
            };
            let rows = |batch: &Share| batch.values().map(|it| it.changes.count()).sum::<usize>();
            while next.is_none()
                && cost_bytes(batch.values()) < BATCH_BYTES
                && rows(&batch) < self.coordinator.batch_rows_max()
            {
                match queue.try_recv() {
                    Ok(Queued::Share { share, has_new_rows: own }) if own == has_new_rows => {
                        share.into_values().for_each(|part| add(&mut batch, part));
                    }
                    Ok(other) => next = Some(other),
                    Err(_) => break,
                }
            }
            let mut parts = Vec::from_iter(batch.into_values());
            parts.iter_mut().for_each(|part| self.page(part));
            for last in Vec::from_iter(parts.extract_if(.., |it| it.paging == Paging::LastPage)) {
                self.send(vec![last], has_new_rows).await?;
            }
            if !parts.is_empty() {
                self.send(parts, has_new_rows).await?;
            }
        }
    }

    fn page(&mut self, part: &mut FillPart) {
        let Some(paged) = &mut self.paged else { return };
        let (bytes, rows) = paged.remove(&part.index).unwrap_or_default();
        let (bytes, rows) = (bytes + cost_bytes([&*part]), rows + part.changes.count());
        let rows_max = self.coordinator.batch_rows_max().saturating_mul(BATCHES_PER_FILE);
        part.paging = if bytes < FILE_BYTES && rows < rows_max {
            paged.insert(part.index, (bytes, rows));
            Paging::Page
        } else {
            Paging::LastPage
        };
    }

    async fn send(&mut self, parts: Vec<FillPart>, has_new_rows: bool) -> kv::Result<()> {
        let ask = BuilderAsk::Fill { fill: Fill { at: self.at, parts }, has_new_rows };
        self.coordinator.ask_patiently::<()>(self.target, ask).await?;
        self.at = self.at.next();
        Ok(())
    }
}

fn add(batch: &mut Share, part: FillPart) {
    match batch.get_mut(&part.index).filter(|_| !part.discards) {
        Some(earlier) => earlier.append(&part),
        None => drop(batch.insert(part.index, part)),
    }
}
