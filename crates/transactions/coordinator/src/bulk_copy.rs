//! Copying whole indexes into their shadows, straight from each source to the targets.
//!
//! The home's leader only says which *stream* is next. Its source reads ahead, finds the rows'
//! destinations, and sends each target its share of a batch, which that commits by itself. After a
//! failure the stream goes on from the earliest of its targets' cursors (COPY-1).
//!
//! BULK-1. A row that has not changed gets the same destination at every attempt, or it could be
//!         sent to two targets or to none. So an index is begun only when all of a lower rank are
//!         complete, and a parent that several targets have counts as being at the first.
//! BULK-2. A batch has at least one row, and a row may have 120 MiB. Each target fetches its pieces
//!         (OVERFLOW-5), but holds some megabytes of them. A node therefore has one *large* batch at
//!         a time, from before it is read until it is delivered, to one target after another.
//! BULK-3. A stream ends at the key that was its source's last when it began, or it would follow rows
//!         that are appended for ever. Those are noted in the open round (MOVE-1).
//!
//! A row that has changed may end up anywhere, or twice. The next round's catch-up mends that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use futures::{FutureExt, TryFutureExt};
use rookery_kv::{self as kv, IndexId, KeyRange, PackedRows, Pair};
use rookery_layout::{Destination, PartitionId, Transition};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{MESSAGE_BYTES_MAX, NodeId, ServiceId, format};
use rookery_transaction::{CopyBatch, CopyStream, IndexKey, Shadowing, whole_bytes};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::{SemaphorePermit, mpsc};

use crate::participant::Request;
use crate::site::CoordinatorState;
use crate::{Coordinator, Progress, SEARCH_MAX, decode_reply};

/// With the limits on batches and holders, this bounds the memory that copies take at a source.
pub(crate) const STREAMS_PER_NODE_MAX: usize = 4;
/// Batches of one stream that are on their way to being sent.
const BATCHES_AHEAD_MAX: usize = 3;
/// More than a batch of ordinary rows has.
pub(crate) const LARGE_BYTES: usize = 4 << 20;
/// It leaves room for the rest of a batch.
const SENDABLE_BYTES_MAX: usize = MESSAGE_BYTES_MAX - LARGE_BYTES;
/// What a batch of a few rows has besides them, mostly the keys of its range.
const FRAMING_BYTES: usize = 4 * kv::KEY_BYTES_MAX;
const HOLDERS_BYTES_MAX: usize = 16 << 20;
const HOLDER_OVERHEAD_BYTES: usize = 80;
/// A source reports after this long, and is then told to go on.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(crate) struct Copied {
    rows: u64,
    is_complete: bool,
}

/// A stretch of an index, dealt out.
struct Shares {
    range: KeyRange,
    /// In the order of the index's targets.
    rows: Vec<PackedRows>,
    /// Instead of those, if the index is copied to every target.
    common: Option<PackedRows>,
    rows_read: u64,
    cost_bytes: usize,
}

/// Comes with a batch that is large (BULK-2).
type LargeTurn<'a> = Option<SemaphorePermit<'a>>;

/// Where a stream has lately found parents. That does not change while it lasts (BULK-1).
#[derive(Default)]
struct Holders {
    partitions: FxHashMap<IndexKey, PartitionId>,
    bytes: usize,
}

/// Rows whose floating parents have yet to be found.
struct Unplaced {
    rows: Vec<(Pair, Destination)>,
    /// In order, and each once.
    parents: Vec<IndexKey>,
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
        let (targets, request) = (transition.targets(stream.index), Request::CopyCursor(stream));
        let cursors = targets.iter().map(|&it| self.ask::<Option<Vec<u8>>>(it, &request));
        let Some(start) = try_join_all(cursors).await?.into_iter().flatten().min() else {
            return Ok(Copied { rows: 0, is_complete: true });
        };
        let report_at = self.env.now() + REPORT_INTERVAL;
        // Even if nothing is left, one batch must tell the targets so.
        let read = async |rest: Option<KeyRange>| {
            let Some(mut rest) = rest else { return Ok(None) };
            let limits =
                (self.batch_rows_max.load(Ordering::Relaxed), self.cluster.pace().burst_bytes());
            let start = rest.start.clone();
            let mut turn = match site.leader.has_large_rows(stream.index) {
                true => self.large_batch.acquire().await.ok(),
                false => None,
            };
            let rows = site.leader.read_for_copy(stream, &mut rest, limits).await?;
            rows.iter().try_for_each(|(_, row)| check_sendable(row))?;
            turn.take_if(|_| rows.iter().all(|(_, row)| whole_bytes(row) < LARGE_BYTES));
            let range = KeyRange { start, end: (!rest.is_empty()).then(|| rest.start.clone()) };
            let goes_on = !rest.is_empty() && self.env.now() < report_at;
            Ok(Some(((range, rows, turn), goes_on.then_some(rest))))
        };
        let ((ready, batches), known) = (mpsc::channel(1), Arc::default());
        let prepare = stream::try_unfold(Some(KeyRange { start, end: Some(end) }), read)
            .map_ok(|(range, rows, turn)| {
                let dealt = self.deal(stream, transition.clone(), &known, range, rows);
                dealt.map_ok(|shares| (shares, turn))
            })
            .try_buffered(BATCHES_AHEAD_MAX)
            .try_for_each(move |shares| {
                let ready = ready.clone();
                async move { ready.send(shares).await.map_err(|_| kv::Error::Interrupted) }
            });
        let deliver = self.deliver(stream, &transition, batches);
        Ok(futures::try_join!(prepare.boxed(), deliver)?.1)
    }

    async fn deal(
        &self,
        stream: CopyStream,
        transition: Arc<Transition>,
        known: &Arc<Mutex<Holders>>,
        range: KeyRange,
        rows: Vec<Pair>,
    ) -> kv::Result<Shares> {
        let (index, targets) = (stream.index, transition.targets(stream.index));
        let (shared, known_before) = (transition.clone(), known.clone());
        let sort = move || Unplaced::new(&shared, index, rows, &known_before);
        let unplaced = self.env.offload(sort).await;
        let mut holders = vec![None; unplaced.parents.len()];
        if !holders.is_empty() {
            let request = Request::ShadowsHave(stream.shadowing, unplaced.parents.clone());
            let answers = targets.iter().map(|&it| self.ask::<Vec<bool>>(it, &request));
            for (&target, has) in targets.iter().zip(try_join_all(answers).await?) {
                let found = holders.iter_mut().zip(has).filter(|it| it.1);
                found.for_each(|(holder, _)| _ = holder.get_or_insert(target)); // BULK-1
            }
        }
        let known = known.clone();
        let deal = move || {
            known.lock().remember(&unplaced.parents, &holders);
            unplaced.deal(&transition, index, &holders, range)
        };
        Ok(self.env.offload(deal).await)
    }

    async fn deliver(
        &self,
        stream: CopyStream,
        transition: &Transition,
        mut batches: mpsc::Receiver<(Shares, LargeTurn<'_>)>,
    ) -> kv::Result<Copied> {
        let (targets, mut copied) =
            (transition.targets(stream.index), Copied { rows: 0, is_complete: false });
        let may_repeat_keys = transition.may_repeat_keys(stream.index);
        while let Some((shares, turn)) = batches.recv().await {
            let Shares { range, rows, common, rows_read, cost_bytes } = shares;
            let began = self.env.now();
            let send = async |(target, rows): (PartitionId, PackedRows)| {
                let rows = common.clone().unwrap_or(rows);
                self.send(target, CopyBatch { stream, range: range.clone(), rows, may_repeat_keys })
                    .await
            };
            let sends = stream::iter(Vec::from_iter(targets.iter().copied().zip(rows).map(send)));
            let at_once = if turn.is_some() { 1 } else { targets.len().max(1) };
            sends.buffer_unordered(at_once).try_collect::<()>().await?;
            copied = Copied { rows: copied.rows + rows_read, is_complete: range.end.is_none() };
            self.cluster.rest_after_copying(began, cost_bytes).await;
        }
        Ok(copied)
    }

    /// A batch may be one very wide row, so it is kept only as encoded, in a buffer that need not grow.
    async fn send(&self, target: PartitionId, batch: CopyBatch) -> kv::Result<()> {
        let mut request = Vec::with_capacity(batch.rows.size().bytes as usize + FRAMING_BYTES);
        format::append(&mut request, &Request::AcceptCopy(batch));
        let call =
            self.cluster.call(target, &[], ServiceId::Participant, request.into(), SEARCH_MAX);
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

impl Holders {
    fn remember(&mut self, parents: &[IndexKey], holders: &[Option<PartitionId>]) {
        if self.bytes >= HOLDERS_BYTES_MAX {
            *self = Holders::default();
        }
        for (parent, &holder) in parents.iter().zip(holders) {
            self.partitions.extend(holder.map(|holder| (parent.clone(), holder)));
            self.bytes += parent.1.len() + HOLDER_OVERHEAD_BYTES;
        }
    }
}

impl Unplaced {
    fn new(
        transition: &Transition,
        index: IndexId,
        rows: Vec<Pair>,
        known: &Mutex<Holders>,
    ) -> Unplaced {
        let mut parents = Vec::<IndexKey>::new();
        let place = |(key, row): Pair| {
            let mut destination = transition.destination(index, &key, &row);
            if let Destination::Beside(parent, key) = &destination {
                let parent = (parent.shadow(), key.clone().into());
                match known.lock().partitions.get(&parent) {
                    Some(&holder) => destination = Destination::Partition(holder),
                    None => parents.push(parent),
                }
            }
            ((key, row), destination)
        };
        let rows = rows.into_iter().map(place).collect();
        parents.sort_unstable();
        parents.dedup();
        Unplaced { rows, parents }
    }

    /// `holders` says where each of the parents is.
    fn deal(
        self,
        transition: &Transition,
        index: IndexId,
        holders: &[Option<PartitionId>],
        range: KeyRange,
    ) -> Shares {
        let (targets, rows_read) = (transition.targets(index), self.rows.len() as u64);
        let rows = vec![PackedRows::default(); targets.len()];
        let mut shares = Shares { range, rows, common: None, rows_read, cost_bytes: 0 };
        for ((key, row), destination) in self.rows {
            let only = match destination {
                Destination::Everywhere => {
                    shares.common.get_or_insert_default().push(&key, &row);
                    shares.cost_bytes += targets.len() * CopyBatch::cost_bytes(&key, &row);
                    continue;
                }
                Destination::Partition(partition) => partition,
                Destination::Beside(parent, parent_key) => {
                    let at = self.parents.binary_search(&(parent.shadow(), parent_key.into()));
                    let holder = holders[at.expect("it was listed")];
                    holder.unwrap_or_else(|| transition.place_orphan(&key))
                }
            };
            for (&target, rows) in targets.iter().zip(&mut shares.rows) {
                if only == target {
                    rows.push(&key, &row);
                    shares.cost_bytes += CopyBatch::cost_bytes(&key, &row);
                }
            }
        }
        let is_dealt = |rows: &PackedRows| rows.iter().next().is_some();
        let is_mixed = shares.common.is_some() && shares.rows.iter().any(is_dealt);
        assert!(!is_mixed, "BULK-1: some rows of an index go everywhere, and others do not");
        shares
    }
}
