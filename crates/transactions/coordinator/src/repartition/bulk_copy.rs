//! Copying the rows of an index that change partitions, straight from each source to the targets.
//!
//! The home's leader only says which *stream* is next. Its source reads ahead, finds the rows that leave,
//! marks them, and sends each target its share of a batch, which that commits by itself. After a
//! failure the stream goes on from the earliest of its targets' cursors (COPY-1, COPY-3).
//!
//! BULK-1. An index is begun only when all of a lower rank are complete. A row then goes where its parent's
//!         mark says, and only if its source lacks the parent are the other partitions asked.
//! BULK-2. A batch has at least one row, and a row may have 120 MiB. Each target fetches its pieces
//!         (OVERFLOW-5), but holds some megabytes of them. A node therefore has one *large* batch at
//!         a time, from before it is read until it is delivered, to one target after another.
//! BULK-3. A stream ends at the key that was its source's last when it began, or it would follow rows
//!         that are appended for ever. Those are noted in the open round (MOVE-1).
//! BULK-4. A few batches are on their way at once, so that a target finds its next waiting, and none waits for
//!         another. One that overtakes is refused (COPY-1), and is sent again when the earlier ones are through.
//!
//! A row that has changed may end up anywhere, or twice. The next round's catch-up mends that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use futures::stream::{self, FuturesOrdered, StreamExt, TryStreamExt};
use rookery_kv::{self as kv, IndexId, KeyRange, PackedRows};
use rookery_layout::{Destination, PartitionId, Transition};
use rookery_runtime::{MESSAGE_BYTES_MAX, NodeId, ServiceId, format};
use rookery_transaction::{
    CopyBatch, CopyStream, Cursor, IndexKey, Shadowing, Stretch, mark, whole_bytes,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::{SemaphorePermit, mpsc};

use crate::two_phase::participant::Request;
use crate::two_phase::site::CoordinatorState;
use crate::{Coordinator, Progress, SEARCH_MAX, decode_reply};

/// With the limits on batches, this bounds the memory that copies take at a source.
pub(crate) const STREAMS_PER_NODE_MAX: usize = 4;
/// Looking for parents is the slowest stage of a stream.
const BATCHES_DEALT_AT_ONCE_MAX: usize = 3;
/// BULK-4.
const BATCHES_SENT_AT_ONCE_MAX: usize = 3;
/// More than a batch of ordinary rows has.
pub(crate) const LARGE_BYTES: usize = 4 << 20;
/// It leaves room for the rest of a batch.
const SENDABLE_BYTES_MAX: usize = MESSAGE_BYTES_MAX - LARGE_BYTES;
/// What a batch of a few rows has besides them, mostly the keys of its range.
const FRAMING_BYTES: usize = 4 * kv::KEY_BYTES_MAX;
/// A source reports after this long, and is then told to go on.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(crate) struct Copied {
    rows: u64,
    is_complete: bool,
}

/// A range of an index on its way through the stages of a stream.
struct Batch<'a, Rows> {
    range: KeyRange,
    rows: Rows,
    /// The source reports after it.
    is_last: bool,
    /// BULK-2.
    large_turn: Option<SemaphorePermit<'a>>,
}

/// The entries that a batch gives each partition's shadow.
#[derive(Default)]
struct Shares {
    entries: BTreeMap<PartitionId, PackedRows>,
    /// Instead of those of the targets, if the index is copied to them all.
    common: Option<PackedRows>,
    cost_bytes: usize,
    /// Of the rows that move.
    count: usize,
}

/// A batch, as each target that is to hear of it gets it.
struct Delivery<'a> {
    shares: Vec<(PartitionId, KeyRange, Arc<PackedRows>)>,
    large_turn: Option<SemaphorePermit<'a>>,
}

/// One stream's work at its source between two reports. Its stages run side by side.
struct Pipeline<'a> {
    coordinator: &'a Coordinator,
    site: &'a CoordinatorState,
    stream: CopyStream,
    transition: Arc<Transition>,
    /// The source's own cursor when it began (COPY-3).
    decided: Cursor,
}

impl Coordinator {
    /// At the home. `rows` has the indexes, and about how many rows each has.
    pub(crate) async fn copy_all(
        &self,
        site: &CoordinatorState,
        order: u64,
        transition: &Arc<Transition>,
        shadowing: Shadowing,
        rows: &BTreeMap<IndexId, u64>,
    ) -> kv::Result<()> {
        site.pursuit.lock().progress =
            Progress { rows: rows.values().sum(), ..Progress::default() };
        let mut ranks = BTreeMap::<usize, BTreeMap<PartitionId, Vec<CopyStream>>>::new();
        for &index in rows.keys() {
            for source in transition.sources(index) {
                let streams = ranks.entry(transition.rank(index)).or_default().entry(source);
                streams.or_default().push(CopyStream { shadowing, index, source });
            }
        }
        // BULK-1.
        for sources in ranks.into_values() {
            let copy = |streams: Vec<CopyStream>| {
                let copies = streams.into_iter().map(|it| self.follow(site, order, transition, it));
                let copies = stream::iter(Vec::from_iter(copies));
                copies.buffer_unordered(STREAMS_PER_NODE_MAX).try_collect::<()>()
            };
            try_join_all(sources.into_values().map(copy)).await?;
        }
        Ok(())
    }

    /// Keeps a source at a stream until that is complete, or no longer wanted.
    async fn follow(
        &self,
        site: &CoordinatorState,
        order: u64,
        transition: &Arc<Transition>,
        stream: CopyStream,
    ) -> kv::Result<()> {
        let mut known_end = None::<ByteBuf>;
        while site.pursuit.lock().order == order && !site.leader.is_deposed() {
            let copied = async {
                let end = match known_end.clone() {
                    Some(end) => end,
                    None => self.ask(stream.source, &Request::CopyEnd(stream)).await?,
                };
                known_end = Some(end.clone()); // BULK-3
                self.ask(stream.source, &Request::Copy(stream, transition.clone(), end)).await
            };
            match copied.await {
                Ok(Copied { rows, is_complete }) => {
                    let progress = &mut site.pursuit.lock().progress;
                    progress.rows_seen = progress.rows.min(progress.rows_seen + rows);
                    if is_complete {
                        return Ok(());
                    }
                }
                Err(kv::Error::StaleLayout) => break,
                Err(lasting @ kv::Error::TooLarge(_)) => return Err(lasting),
                Err(_) => self.env.sleep(RETRY_PAUSE).await,
            }
        }
        Err(kv::Error::StaleLayout)
    }

    /// At the source.
    pub(crate) async fn copy(
        &self,
        site: &CoordinatorState,
        stream: CopyStream,
        transition: Arc<Transition>,
        end: Vec<u8>,
    ) -> kv::Result<Copied> {
        let _turn = self.streams.acquire().await;
        let (mut asked, request) = (transition.targets(stream.index), Request::CopyCursor(stream));
        asked.retain(|target| *target != stream.source);
        let cursors =
            try_join_all(asked.iter().map(|&it| self.ask::<Cursor>(it, &request))).await?;
        let decided = site.leader.copy_cursor(stream).await?;
        let Some(start) = cursors.iter().chain([&decided]).flatten().min().cloned() else {
            return Ok(Copied { rows: 0, is_complete: true });
        };
        let rows_read = || site.leader.read_by_copy(stream.index).rows as u64;
        let (pipeline, rows_before) =
            (Pipeline { coordinator: self, site, stream, transition, decided }, rows_read());
        let (read, dealt, marked) = (mpsc::channel(1), mpsc::channel(1), mpsc::channel(1));
        let (.., is_complete) = futures::try_join!(
            pipeline.read(KeyRange { start: start.clone(), end: Some(end) }, read.0).boxed(),
            pipeline.deal(read.1, dealt.0).boxed(),
            pipeline.mark(dealt.1, marked.0).boxed(),
            pipeline.deliver(marked.1, &asked, start).boxed(),
        )?;
        Ok(Copied { rows: rows_read().saturating_sub(rows_before), is_complete })
    }

    async fn send(&self, target: PartitionId, request: Bytes) -> kv::Result<()> {
        let call = self.cluster.call(target, &[], ServiceId::Participant, request, SEARCH_MAX);
        let reply = call.await.and_then(|(_, reply)| decode_reply(&reply));
        reply.map_err(|_| kv::Error::LeaderLost)?
    }

    /// At a target, whose node keeps to its own pace too.
    pub(crate) async fn accept_copy(
        &self,
        site: &CoordinatorState,
        batch: CopyBatch,
        sender: NodeId,
    ) -> kv::Result<()> {
        let costs = batch.rows.iter().map(|(key, row)| CopyBatch::cost_bytes(key, row));
        let (began, cost_bytes) = (self.env.now(), costs.sum());
        let CopyStream { shadowing, source, .. } = batch.stream;
        let fetch_pieces =
            |keys| async move { self.ask(source, &Request::CopyPieces(shadowing, keys)).await };
        site.leader.accept_copy(batch, fetch_pieces).await?;
        if sender != self.me() {
            self.cluster.rest_after_copying(began, cost_bytes).await;
        }
        Ok(())
    }
}

/// An earlier build let a row grow to any size, and its cells that are in line are sent together.
pub(crate) fn check_sendable(row: &[u8]) -> kv::Result<()> {
    if row.len() <= SENDABLE_BYTES_MAX {
        return Ok(());
    }
    let (bytes, limit) = (row.len(), kv::ROW_BYTES_MAX);
    Err(kv::Error::TooLarge(format!("a row of {bytes} bytes is past the limit of {limit}")))
}

impl<'a> Pipeline<'a> {
    /// Even if nothing is left, one batch must tell the targets so.
    async fn read(
        &self,
        mut rest: KeyRange,
        next: mpsc::Sender<Batch<'a, Stretch>>,
    ) -> kv::Result<()> {
        let Pipeline { coordinator, site, stream, .. } = *self;
        let (env, cluster) = (&coordinator.env, &coordinator.cluster);
        let (mut start, report_at) = (rest.start.clone(), env.now() + REPORT_INTERVAL);
        loop {
            let mut large_turn = match site.leader.has_large_rows(stream.index) {
                true => coordinator.large_batch.acquire().await.ok(),
                false => None,
            };
            let limits =
                (coordinator.batch_rows_max.load(Ordering::Relaxed), cluster.pace().burst_bytes());
            let (began, decided) = (env.now(), self.decided.clone());
            let rows = site.leader.read_for_copy(stream, &mut rest, decided, limits).await?;
            rows.rows.iter().try_for_each(|(_, row)| check_sendable(row))?;
            large_turn.take_if(|_| rows.rows.iter().all(|(_, row)| whole_bytes(row) < LARGE_BYTES));
            let (is_last, cost_bytes) =
                (rest.is_empty() || env.now() >= report_at, rows.passed_cost_bytes);
            if is_last || !rows.destinations.is_empty() {
                let end = (!rest.is_empty()).then(|| rest.start.clone());
                let range =
                    KeyRange { start: std::mem::replace(&mut start, rest.start.clone()), end };
                pass_on(&next, Batch { range, rows, is_last, large_turn }).await?;
            }
            if is_last {
                return Ok(());
            }
            cluster.rest_after_copying(began, cost_bytes).await;
        }
    }

    async fn deal(
        &self,
        mut batches: mpsc::Receiver<Batch<'a, Stretch>>,
        next: mpsc::Sender<Batch<'a, Shares>>,
    ) -> kv::Result<()> {
        let deal = |Batch { range, rows, is_last, large_turn }: Batch<'a, Stretch>| {
            async move {
                let rows = self.site.leader.place_for_copy(self.stream, rows).await?;
                let parents = self.find_parents(&rows.destinations).await?;
                let (transition, stream) = (self.transition.clone(), self.stream);
                let deal = move || Shares::new(&transition, stream, rows, &parents);
                let rows = self.coordinator.env.offload(deal).await;
                kv::Result::Ok(Batch { range, rows, is_last, large_turn })
            }
            .boxed()
        };
        let (mut dealing, mut is_read) = (FuturesOrdered::new(), false);
        let mut held = None::<Batch<'a, Shares>>;
        loop {
            tokio::select! {
                biased;
                batch = batches.recv(), if !is_read && dealing.len() < BATCHES_DEALT_AT_ONCE_MAX => {
                    is_read = batch.is_none();
                    dealing.extend(batch.map(deal));
                }
                Some(dealt) = dealing.next() => {
                    let batch = dealt?.after(held.take());
                    match self.is_worth_a_commit(&batch) {
                        true => pass_on(&next, batch).await?,
                        false => held = Some(batch),
                    }
                }
                else => return Ok(()),
            }
        }
    }

    /// Most of the rows that were read may have turned out to stay. Each target commits its share by itself,
    /// and those of all sources one at a time if keys may repeat, so a batch grows with its targets.
    fn is_worth_a_commit(&self, batch: &Batch<'_, Shares>) -> bool {
        let targets = batch.rows.entries.keys().filter(|&&it| it != self.stream.source).count();
        let shares = if self.transition.may_repeat_keys(self.stream.index) { targets } else { 1 };
        let full_bytes = self.coordinator.cluster.pace().burst_bytes() * shares.max(1);
        batch.is_last
            || batch.large_turn.is_some()
            || batch.rows.count >= self.coordinator.batch_rows_max.load(Ordering::Relaxed) / 2
            || batch.rows.cost_bytes >= full_bytes.min(LARGE_BYTES) / 2
    }

    /// BULK-1.
    async fn find_parents(
        &self,
        destinations: &[Destination],
    ) -> kv::Result<BTreeMap<IndexKey, PartitionId>> {
        let parents = BTreeSet::from_iter(destinations.iter().filter_map(parent_of));
        let (parents, mut found) = (Vec::from_iter(parents), BTreeMap::new());
        if !parents.is_empty() {
            let (all, request) = (
                &self.transition.to.partitions,
                Request::ShadowsHave(self.stream.shadowing, parents.clone()),
            );
            let answers = all.iter().map(|&it| self.coordinator.ask::<Vec<bool>>(it, &request));
            for (&partition, has) in all.iter().zip(try_join_all(answers).await?) {
                found.extend(
                    parents.iter().zip(has).filter(|it| it.1).map(|it| (it.0.clone(), partition)),
                );
            }
        }
        Ok(found)
    }

    /// COPY-3, ENTRY-4.
    async fn mark(
        &self,
        mut batches: mpsc::Receiver<Batch<'a, Shares>>,
        next: mpsc::Sender<Batch<'a, Shares>>,
    ) -> kv::Result<()> {
        while let Some(mut batch) = batches.recv().await {
            // A leader that is handing over needs a lull.
            if self.site.leader.is_draining() {
                return Err(kv::Error::LeaderLost);
            }
            let marks = batch.rows.entries.remove(&self.stream.source).unwrap_or_default();
            let undecided = self.decided.as_ref().map(|decided| decided.max(&batch.range.start));
            if let Some(expected) = undecided.filter(|it| batch.range.contains(it)) {
                let marks = self.batch(batch.range.clone(), marks);
                self.site.leader.mark_for_copy(marks, expected).await?;
            }
            pass_on(&next, batch).await?;
        }
        Ok(())
    }

    /// Says whether the stream is complete. A target that has no share hears with its next one.
    async fn deliver(
        &self,
        mut batches: mpsc::Receiver<Batch<'a, Shares>>,
        targets: &[PartitionId],
        start: Vec<u8>,
    ) -> kv::Result<bool> {
        let (env, cluster) = (&self.coordinator.env, &self.coordinator.cluster);
        let (mut starts, mut is_complete) = (vec![start; targets.len()], false);
        let (mut sending, mut is_all) = (FuturesOrdered::new(), false);
        let mut rest = None::<BoxFuture<'_, ()>>;
        loop {
            let may_send = !is_all && rest.is_none() && sending.len() < BATCHES_SENT_AT_ONCE_MAX;
            tokio::select! {
                biased;
                Some((delivery, sent)) = sending.next() => match sent {
                    // BULK-4. The later ones are seen to their end first, since one may hold the cursor's lock.
                    Err(kv::Error::Interrupted) => {
                        let later: Vec<(Delivery<'a>, _)> = sending.by_ref().collect().await;
                        self.send(delivery).await.1?;
                        for (delivery, _) in later {
                            self.send(delivery).await.1?;
                        }
                    }
                    sent => sent?,
                },
                Some(()) = OptionFuture::from(rest.as_mut()) => rest = None,
                batch = batches.recv(), if may_send => {
                    is_all = batch.is_none();
                    if let Some(batch) = batch {
                        is_complete = batch.range.end.is_none();
                        rest = Some(cluster.rest_after_copying(env.now(), batch.rows.cost_bytes).boxed());
                        sending.push_back(self.send(self.address(batch, targets, &mut starts)).boxed());
                    }
                }
                else => return Ok(is_complete),
            }
        }
    }

    fn address(
        &self,
        batch: Batch<'a, Shares>,
        targets: &[PartitionId],
        starts: &mut [Vec<u8>],
    ) -> Delivery<'a> {
        let (Batch { range, mut rows, is_last, large_turn }, mut shares) = (batch, Vec::new());
        let common = rows.common.map(Arc::new);
        for (&target, start) in targets.iter().zip(starts) {
            let share = common.clone().or(rows.entries.remove(&target).map(Arc::new));
            if is_last || share.is_some() {
                let start = std::mem::replace(start, range.end.clone().unwrap_or_default());
                shares.push((
                    target,
                    KeyRange { start, end: range.end.clone() },
                    share.unwrap_or_default(),
                ));
            }
        }
        Delivery { shares, large_turn }
    }

    async fn send(&self, delivery: Delivery<'a>) -> (Delivery<'a>, kv::Result<()>) {
        let send = |(target, range, rows): (PartitionId, KeyRange, Arc<PackedRows>)| async move {
            // It may be one very wide row, so the buffer must not have to grow.
            let mut request = Vec::with_capacity(
                rows.size().bytes as usize + 16 * rows.size().rows as usize + FRAMING_BYTES,
            );
            let batch = self.batch(range, Arc::unwrap_or_clone(rows));
            format::append(&mut request, &Request::AcceptCopy(batch));
            self.coordinator.send(target, request.into()).await
        };
        let at_once = if delivery.large_turn.is_some() { 1 } else { delivery.shares.len().max(1) };
        let sends = stream::iter(Vec::from_iter(delivery.shares.iter().cloned().map(send)));
        let sent = sends.buffer_unordered(at_once).try_collect::<()>().await;
        (delivery, sent)
    }

    fn batch(&self, range: KeyRange, rows: PackedRows) -> CopyBatch {
        let may_repeat_keys = self.transition.may_repeat_keys(self.stream.index);
        CopyBatch { stream: self.stream, range, rows, may_repeat_keys }
    }
}

async fn pass_on<T>(next: &mpsc::Sender<T>, batch: T) -> kv::Result<()> {
    next.send(batch).await.map_err(|_| kv::Error::Interrupted)
}

pub(crate) fn parent_of(destination: &Destination) -> Option<IndexKey> {
    destination.parent().map(|(index, key)| (index, key.to_vec().into()))
}

impl Batch<'_, Shares> {
    /// One batch in place of this and the one before it.
    fn after(self, earlier: Option<Self>) -> Self {
        let Some(Batch { range: KeyRange { start, .. }, mut rows, .. }) = earlier else {
            return self;
        };
        for (&partition, entries) in &self.rows.entries {
            rows.entries.entry(partition).or_default().append(entries);
        }
        self.rows.common.inspect(|common| rows.common.get_or_insert_default().append(common));
        rows.cost_bytes += self.rows.cost_bytes;
        rows.count += self.rows.count;
        let range = KeyRange { start, end: self.range.end };
        Batch { range, rows, is_last: self.is_last, large_turn: self.large_turn }
    }
}

impl Shares {
    fn new(
        transition: &Transition,
        CopyStream { index, source, .. }: CopyStream,
        Stretch { rows, destinations, .. }: Stretch,
        parents: &BTreeMap<IndexKey, PartitionId>,
    ) -> Shares {
        let (mut shares, mut holders) = (Shares::default(), transition.shadowed_at(index));
        holders.retain(|it| transition.has_row(*it, index, source));
        let targets = transition.targets(index).len();
        for ((key, row), destination) in rows.iter().zip(destinations) {
            let to = match destination {
                Destination::Everywhere => {
                    shares.common.get_or_insert_default().push(key, row);
                    shares.cost_bytes += targets * CopyBatch::cost_bytes(key, row);
                    shares.count += 1;
                    if !transition.to.partitions.contains(&source) {
                        shares.add(source, key, &mark(Some(row), transition.to.partitions[0]));
                    }
                    continue;
                }
                Destination::Partition(partition) => partition,
                Destination::Beside(parent, parent_key) => {
                    let found = parents.get(&(parent, parent_key.into())).copied();
                    found.unwrap_or_else(|| transition.place_orphan((index, key), source))
                }
            };
            for &holder in holders.iter().filter(|&&it| it != to) {
                shares.add(holder, key, &mark(Some(row), to));
            }
            if !holders.contains(&to) {
                shares.add(to, key, row);
            }
            // Reading has been charged for already.
            if holders[..] != [to] {
                shares.cost_bytes += CopyBatch::cost_bytes(key, row);
                shares.count += 1;
            }
        }
        shares
    }

    fn add(&mut self, partition: PartitionId, key: &[u8], entry: &[u8]) {
        self.entries.entry(partition).or_default().push(key, entry);
    }
}
