//! Writing the rows that a partition is to have as sorted files, once for all its replicas (FILL-5).
//!
//! Each index and each target has a writer, and they all work side by side. What is too little for a file goes as rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{try_join_all, try_join3};
use futures::{Stream, StreamExt, TryStreamExt};
use rookery_kv::{self as kv, IndexId, IndexSize};
use rookery_layout::PartitionId;
use rookery_runtime::panic::Mutex;
use rookery_storage::{self as storage, Bundle, Owner, Store};
use rookery_transaction::{Change, FillPart, RowWriter, ShadowFile, Shadowing, disk_error};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

use super::builder::{Attempt, Failure, Stretch};
use super::shadows::{BATCH_BYTES, Queued, Shadows, cost_bytes, deal};

/// With less for each target, all goes as rows. Its files would crowd the first level of a tree that others share.
const SHARE_BYTES_MIN: u64 = 128 << 20;
/// What the rows of a file cost. Writers on each replica's node wait while the store notes one.
const FILE_BYTES_MIN: usize = 1 << 20;
const FILE_BYTES_MAX: usize = 48 << 20;
/// Within those bounds. Up to five wait on the builder's disk for a target that is slow.
const FILES_PER_TARGET: u64 = 32;
/// Under a limit for tests any tenant has files. One has the rows of half a batch at least, and ends with those of so many.
const BATCHES_PER_FILE: usize = 3;
const QUEUED_PARTS_MAX: usize = 2;
/// About so much is dealt to each target at once, since each part takes a turn at another thread.
const PART_BYTES: usize = 64 << 10;
/// Rows take about this many times as much as their files.
const COMPRESSION: u64 = 2;
/// Partitions that are each to get so many bytes of files are told so.
const LARGE_BYTES_MIN: u64 = 8 << 20;
const DEFERRED_BYTES_MAX: usize = 32 << 20;

/// All of one copy's.
pub(crate) struct Files<'a> {
    attempt: &'a Attempt<'a>,
    shadows: &'a Shadows,
    /// A file ends once its rows cost this much.
    file_bytes: usize,
    /// Only of a large copy.
    deferred: Option<Mutex<Deferred>>,
}

/// Rows that made no file. They go last, since a store could put no file beneath one that it had flushed with
/// keys on both sides.
#[derive(Default)]
struct Deferred {
    parts: Vec<(PartitionId, FillPart)>,
    cost_bytes: usize,
}

struct Draft {
    bundle: Arc<dyn Bundle>,
    writer: RowWriter,
    first_key: ByteBuf,
    growth: IndexSize,
    cost_bytes: usize,
}

impl Draft {
    fn open(
        store: &dyn Store,
        target: PartitionId,
        at: Shadowing,
        first_key: &[u8],
    ) -> storage::Result<Draft> {
        let bundle = store.new_bundle(Owner(target.0))?;
        let writer = RowWriter::new(target, &*bundle)?.shadowing(at);
        let (first_key, growth) = (ByteBuf::from(first_key), IndexSize::default());
        Ok(Draft { bundle, writer, first_key, growth, cost_bytes: 0 })
    }

    /// The part has sorted runs, which come after all that the draft has. It blocks.
    fn add(
        draft: Option<Draft>,
        part: &FillPart,
        open: impl FnOnce(&[u8]) -> storage::Result<Draft>,
    ) -> Result<Draft, Failure> {
        let mut rows = Vec::from_iter(part.changes.iter());
        rows.sort_by_key(|it| it.0);
        if rows.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            return Err(Failure::Differs(part.index));
        }
        let mut draft = draft.map_or_else(|| open(rows[0].0), Ok).map_err(disk_error)?;
        for (key, change) in rows {
            let Change::Put(row) = change else { unreachable!("a copy has whole rows") };
            draft.writer.put(part.index, key, row).map_err(disk_error)?;
        }
        draft.growth.rows += part.growth.rows;
        draft.growth.bytes += part.growth.bytes;
        draft.cost_bytes += cost_bytes([part]);
        Ok(draft)
    }

    /// It blocks.
    fn finish(self, index: IndexId) -> storage::Result<Queued> {
        let Draft { bundle, writer, first_key, growth, .. } = self;
        let file = writer.finish()?;
        // Even the least has two, so that a few rows try all that many would.
        let pieces = file.bytes.div_ceil(BATCH_BYTES as u64).max(2) as u32;
        Ok(Queued::File(bundle, ShadowFile { index, first_key, growth, file, pieces }))
    }
}

impl<'a> Files<'a> {
    /// For rows that take about so many bytes in all. `None` if they are too few.
    pub async fn begin(
        attempt: &'a Attempt<'a>,
        shadows: &'a Shadows,
        bytes: u64,
    ) -> kv::Result<Option<Files<'a>>> {
        let targets = &attempt.placer.transition.to.partitions;
        let share = bytes / targets.len() as u64;
        if share < SHARE_BYTES_MIN && attempt.coordinator.batch_rows_max() == usize::MAX {
            return Ok(None);
        }
        let file_bytes =
            ((share / FILES_PER_TARGET) as usize).clamp(FILE_BYTES_MIN, FILE_BYTES_MAX);
        let bytes = share / COMPRESSION;
        let is_large = bytes >= LARGE_BYTES_MIN;
        for &target in targets.iter().filter(|_| is_large) {
            shadows.queue(target, Queued::Expect(bytes)).await?;
        }
        Ok(Some(Files { attempt, shadows, file_bytes, deferred: is_large.then(Mutex::default) }))
    }

    /// Deals all of an index's rows out. Each step's keys come after those of the last.
    pub async fn write(
        &self,
        index: IndexId,
        steps: impl Stream<Item = kv::Result<Vec<Stretch>>>,
    ) -> Result<(), Failure> {
        let Attempt { coordinator, placer, .. } = self.attempt;
        let (mut queues, mut writers) = (BTreeMap::new(), Vec::new());
        for target in placer.transition.targets(index.without_overflow()) {
            let (sender, queue) = mpsc::channel(QUEUED_PARTS_MAX);
            queues.insert(target, sender);
            writers.push(self.write_for(target, index, queue));
        }
        let (bytes_min, (sender, mut gathered)) = (PART_BYTES * writers.len(), mpsc::channel(1));
        let gathering = async move {
            let mut steps = std::pin::pin!(steps.fuse());
            while let Ok(place) = sender.reserve().await {
                let (mut stretches, mut bytes, mut rows) = (Vec::new(), 0, 0);
                while bytes < bytes_min
                    && rows < coordinator.batch_rows_max()
                    && let Some(step) = steps.try_next().await?
                {
                    bytes += cost_bytes(step.iter().map(|it| &it.part));
                    rows += step.iter().map(|it| it.part.changes.count()).sum::<usize>();
                    stretches.extend(step);
                }
                if stretches.is_empty() {
                    break;
                }
                place.send(stretches);
            }
            Ok(())
        };
        let dealing = async move {
            while let Some(stretches) = gathered.recv().await {
                let placer = placer.clone();
                let shares = coordinator.env.offload_bulk(move || deal(&placer, &stretches, true));
                for (target, mut share) in shares.await? {
                    let part = share.remove(&index).expect("it has no other");
                    queues[&target].send(part).await.map_err(|_| kv::Error::Interrupted)?;
                }
            }
            Ok(())
        };
        try_join3(try_join_all(writers), dealing, gathering).await.map(drop)
    }

    async fn write_for(
        &self,
        target: PartitionId,
        index: IndexId,
        mut queue: mpsc::Receiver<FillPart>,
    ) -> Result<(), Failure> {
        let (coordinator, at) = (self.attempt.coordinator, self.attempt.build.at);
        let finish = async |draft: Draft, place: mpsc::Permit<'_, Queued>| {
            let file = coordinator.env.offload_bulk(move || draft.finish(index)).await;
            file.map(|it| place.send(it)).map_err(disk_error)
        };
        let (mut draft, mut held) = (None, None::<FillPart>);
        while let Some(mut part) = queue.recv().await {
            if let Some(mut earlier) = held.take() {
                earlier.append(&part);
                part = earlier;
            }
            let batch_rows = coordinator.batch_rows_max();
            let is_little =
                cost_bytes([&part]) < FILE_BYTES_MIN && part.changes.count() < batch_rows / 2;
            if draft.is_none() && is_little {
                held = Some(part);
                continue;
            }
            let (open, place) = match draft.take() {
                Some((open, place)) => (Some(open), place),
                None => (None, self.shadows.reserve(target).await?),
            };
            let store = coordinator.cluster.store();
            let add = move || Draft::add(open, &part, |key| Draft::open(&*store, target, at, key));
            let added = coordinator.env.offload_bulk(add).await?;
            if added.cost_bytes < self.file_bytes
                && (added.growth.rows as usize) < batch_rows.saturating_mul(BATCHES_PER_FILE)
            {
                draft = Some((added, place));
            } else {
                finish(added, place).await?;
            }
        }
        if let Some((draft, place)) = draft {
            finish(draft, place).await?;
        }
        match held.and_then(|part| self.defer(target, part)) {
            Some(part) => Ok(self.send_rows(target, part).await?),
            None => Ok(()),
        }
    }

    /// Returns the part if it cannot wait.
    fn defer(&self, target: PartitionId, part: FillPart) -> Option<FillPart> {
        let deferred = self.deferred.as_ref().map(Mutex::lock);
        let Some(mut deferred) = deferred.filter(|it| it.cost_bytes < DEFERRED_BYTES_MAX) else {
            return Some(part);
        };
        deferred.cost_bytes += cost_bytes([&part]);
        deferred.parts.push((target, part));
        None
    }

    async fn send_rows(&self, target: PartitionId, part: FillPart) -> kv::Result<()> {
        let share = [(part.index, part)].into();
        self.shadows.queue(target, Queued::Share { share, has_new_rows: true }).await
    }

    pub async fn end(&self) -> kv::Result<()> {
        let deferred = self.deferred.as_ref().map(|it| std::mem::take(&mut it.lock().parts));
        for (target, part) in deferred.unwrap_or_default() {
            self.send_rows(target, part).await?;
        }
        Ok(())
    }
}
