//! Dealing rows and changes out to the partitions that are to have them, in one ordered stream for each.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Owners, PartitionId, Transition};
use rookery_storage::Bundle;
use rookery_transaction::{
    Change, FileStep, Fill, FillPart, ShadowFile, Shadowing, disk_error, size_of_stored,
};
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

/// What one partition gets of some stretches.
pub(crate) type Share = BTreeMap<IndexId, FillPart>;

pub(crate) enum Queued {
    Share {
        share: Share,
        has_new_rows: bool,
    },
    /// So many bytes of files.
    Expect(u64),
    File(Arc<dyn Bundle>, ShadowFile),
    /// It is told where the partition stands once that has all that came before.
    Mark(oneshot::Sender<Shadowing>),
}

pub(crate) struct Shadows(BTreeMap<PartitionId, mpsc::Sender<Queued>>);

pub(crate) fn cost_bytes<'a>(parts: impl IntoIterator<Item = &'a FillPart>) -> usize {
    let cost = |it: &FillPart| it.changes.size_bytes() + it.changes.count() * ROW_OVERHEAD_BYTES;
    parts.into_iter().map(cost).sum()
}

/// It blocks.
pub(crate) fn deal(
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
            let stream = Stream { coordinator, target, at };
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
            self.queue(target, Queued::Share { share, has_new_rows }).await?;
        }
        Ok(())
    }

    pub async fn queue(&self, target: PartitionId, queued: Queued) -> kv::Result<()> {
        self.reserve(target).await.map(|place| place.send(queued))
    }

    /// Each index that is being copied may keep one place for as long as it likes.
    pub async fn reserve(&self, target: PartitionId) -> kv::Result<mpsc::Permit<'_, Queued>> {
        const { assert!(QUEUED_SHARES_MAX >= super::copy::STREAMS_AT_ONCE) };
        self.0[&target].reserve().await.map_err(|_| kv::Error::Interrupted)
    }

    /// Where each partition stands, once it has all that was queued.
    pub async fn flush(&self) -> kv::Result<BTreeMap<PartitionId, Shadowing>> {
        let mut marks = Vec::new();
        for &target in self.0.keys() {
            let (sender, mark) = oneshot::channel();
            self.queue(target, Queued::Mark(sender)).await?;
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
}

impl Stream<'_> {
    /// What has queued up during one batch makes the next.
    async fn run(mut self, mut queue: mpsc::Receiver<Queued>) -> kv::Result<()> {
        let mut next = None;
        loop {
            let first = if next.is_some() { next.take() } else { queue.recv().await };
            let (mut batch, has_new_rows) = match first {
                Some(Queued::Share { share, has_new_rows }) => (share, has_new_rows),
                Some(Queued::Expect(bytes)) => {
                    self.send(BuilderAsk::FillFile(self.at, FileStep::Expect(bytes))).await?;
                    continue;
                }
                Some(Queued::File(bundle, file)) => {
                    self.send_file(bundle, file).await?;
                    continue;
                }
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
            let fill = Fill { at: self.at, parts: batch.into_values().collect() };
            self.send(BuilderAsk::Fill { fill, has_new_rows }).await?;
        }
    }

    /// FILL-5. One piece is read while the last is sent.
    async fn send_file(&mut self, bundle: Arc<dyn Bundle>, file: ShadowFile) -> kv::Result<()> {
        let (env, id, bytes) = (&self.coordinator.env, file.file.id, file.file.bytes);
        let read = |number: u32| {
            let edge = |number: u32| bytes * u64::from(number) / u64::from(file.pieces);
            let (bundle, start, end) = (bundle.clone(), edge(number), edge(number + 1));
            env.offload(move || bundle.read(id, start, (end - start) as usize))
        };
        let mut next = Some(read(0));
        for number in 0..file.pieces {
            let piece = next.take().expect("it was asked for").await.map_err(disk_error)?;
            next = (number + 1 < file.pieces).then(|| read(number + 1));
            self.send(BuilderAsk::FillFile(self.at, FileStep::Piece(number, piece.into()))).await?;
        }
        self.send(BuilderAsk::FillFile(self.at, FileStep::Ingest(file))).await
    }

    async fn send(&mut self, ask: BuilderAsk) -> kv::Result<()> {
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
