//! What a builder asks of any replica: the rows of a pinned view, their sums, and the entries that follow.
//!
//! PIN-1. All of a partition's replicas have the same view at one entry, so any of them may answer. Followers
//!        are asked, and the leader only if none of them can. One that a comparison has accused is not.
//! PIN-2. A view is kept until it is released, or its replica has no more part in that move.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use rookery_kv::{self as kv, Direction, IndexId, IndexSize, KeyRange};
use rookery_layout::PartitionId;
use rookery_multiraft::{Space, View};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{MESSAGE_BYTES_MAX, NodeId, ServiceId, format};
use rookery_storage::{self as storage, Reach};
use rookery_transaction::{
    Change, Changes, LogRecord, RunId, Shadowing, disk_error, size_of_stored,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::builder::BuildCall;
use super::leader_asks::PinEntry;
use super::shadows::ROW_OVERHEAD_BYTES;
use crate::Coordinator;
use crate::two_phase::participant::{Notice, reply};

/// So many reads of pinned views run on a node at once.
const READS_AT_ONCE: usize = 4;
const PAGE_BYTES_MAX: usize = 1 << 20;
/// It leaves room for the rest of a page, and of a batch.
const SENDABLE_BYTES_MAX: usize = MESSAGE_BYTES_MAX - (4 << 20);
/// To hash a byte, or to send it to a builder elsewhere, costs a node this many times less than to copy it.
const READ_PER_COPIED_BYTE: usize = 8;
/// A builder's node is the busiest, so its pace is the least. Of more views than this, it reads only those that it must.
const OWN_VIEWS_MAX: usize = 4;
/// For a follower to come as far as a pin. The leader keeps its own view for longer.
const PIN_PATIENCE: Duration = Duration::from_secs(2);
/// A node that is silent holds a move up for this long, unless it has been chosen already.
const PREFERENCE: Duration = Duration::from_millis(50);
/// It hears of the pin at its leader's next tick.
const LONE_FOLLOWER_PATIENCE: Duration = Duration::from_millis(300);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A read goes round a view's holders this often.
const READ_ATTEMPTS: usize = 4;
const READ_RETRY: Duration = Duration::from_millis(500);

/// To a node. Each is answered with a `kv::Result`.
#[derive(Serialize, Deserialize)]
pub(crate) enum NodeCall {
    Pin(Shadowing, PinId),
    Scan {
        pin: PinId,
        shelf: Shelf,
        start: ByteBuf,
        rows_max: usize,
    },
    Sum {
        pin: PinId,
        shelf: Shelf,
        start: ByteBuf,
    },
    Log {
        at: Shadowing,
        partition: PartitionId,
        after: u64,
        through: Option<u64>,
    },
    /// With the tenant's home.
    Build(PartitionId, Shadowing, BuildCall),
    /// Only shows that the node answers.
    Ping,
    /// From format 13: the word of its replica, as a witness: see [`crate::sequence`].
    Witness(PartitionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PinId(PartitionId, u64);

/// One ordered map within a pinned view.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Shelf {
    Rows(IndexId),
    Shadow(IndexId),
    Staged(RunId, IndexId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The index of its entry.
    pub applied: u64,
    /// By what the store has, whatever `sizes` say.
    pub shelves: Vec<Shelf>,
    pub sizes: BTreeMap<IndexId, IndexSize>,
}

/// Of any number of rows, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sum {
    pub size: IndexSize,
    hash: u64,
}

/// What the entries after some index did to the tenant's rows. There may be none yet.
#[derive(Serialize, Deserialize)]
pub(crate) struct Excerpt {
    pub records: Vec<LogRecord>,
    pub through: u64,
    /// The runs that are still staged then, if that is known.
    pub staged: Option<Vec<RunId>>,
}

pub(crate) struct Pins {
    views: Mutex<BTreeMap<PinId, Arc<View>>>,
    reads: Semaphore,
}

/// How many of some views each node has been chosen to read. Those of one node share its pace, and the slowest binds.
pub(crate) struct Readers {
    builder: NodeId,
    views: Mutex<BTreeMap<NodeId, usize>>,
}

/// A builder's hold on one view. Dropping it releases that.
pub(crate) struct Pinned {
    coordinator: Arc<Coordinator>,
    id: PinId,
    /// The nodes that may have it, in the order in which they are asked.
    pub holders: Vec<NodeId>,
    pub contents: Contents,
}

/// Whether a move has anything to do with the index.
pub(crate) fn is_placed(index: IndexId) -> bool {
    let index = index.without_overflow();
    index == IndexId::CATALOG || (IndexId::FIRST_USER..IndexId::FIRST_SHADOW).contains(&index)
}

impl Default for Pins {
    fn default() -> Pins {
        Pins { views: Mutex::default(), reads: Semaphore::new(READS_AT_ONCE) }
    }
}

impl Readers {
    pub fn new(builder: NodeId, views: usize) -> Readers {
        let own = (views > OWN_VIEWS_MAX).then_some((builder, views));
        Readers { builder, views: Mutex::new(own.into_iter().collect()) }
    }

    /// Puts a view's followers in the order in which to ask them, and counts on the first.
    fn choose(&self, followers: &mut [NodeId]) {
        let mut views = self.views.lock();
        followers.sort_by_key(|&it| (views.get(&it).copied(), it != self.builder));
        followers.first().inspect(|&&it| *views.entry(it).or_default() += 1);
    }
}

impl Pins {
    pub fn release(&self, pin: PinId) {
        self.views.lock().remove(&pin);
    }
}

impl std::ops::AddAssign for Sum {
    fn add_assign(&mut self, other: Sum) {
        self.size.rows += other.size.rows;
        self.size.bytes += other.size.bytes;
        self.hash = self.hash.wrapping_add(other.hash);
    }
}

impl Shelf {
    /// Shows `visit` the first rows from `start` on, within limits, and returns their cost and the next key. It blocks.
    fn read(
        self,
        view: &View,
        start: ByteBuf,
        (mut rows_left, cost_max): (usize, usize),
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> storage::Result<(usize, Option<ByteBuf>)> {
        let space = match self {
            Shelf::Rows(index) => Space::Committed(index),
            Shelf::Shadow(index) => Space::Committed(index.shadow()),
            Shelf::Staged(run, index) => Space::Staged(run, index),
        };
        let (range, mut cost, mut next) =
            (KeyRange { start: start.into_vec(), end: None }, 0, None);
        view.visit(space, &range, Direction::Forward, Reach::DiskInPassing, |key, row| {
            if rows_left == 0 || cost >= cost_max {
                next = Some(ByteBuf::from(key));
                return ControlFlow::Break(());
            }
            visit(key, row);
            (rows_left, cost) = (rows_left - 1, cost + key.len() + row.len() + ROW_OVERHEAD_BYTES);
            ControlFlow::Continue(())
        })?;
        Ok((cost, next))
    }

    pub fn index(self) -> IndexId {
        let (Shelf::Rows(index) | Shelf::Shadow(index) | Shelf::Staged(_, index)) = self;
        index
    }
}

/// It blocks.
fn contents(view: &View) -> storage::Result<Contents> {
    let mut shelves = Vec::new();
    let mut list = |next: &dyn Fn(_) -> storage::Result<_>, shelf: &dyn Fn(_) -> _| {
        let mut from = IndexId(0);
        while let Some(index) = next(from)? {
            shelves.extend(is_placed(index).then(|| shelf(index)));
            from = IndexId(index.0 + 1);
        }
        storage::Result::Ok(())
    };
    list(&|from| view.next_index(from), &Shelf::Rows)?;
    list(&|from| view.next_in_run(None, from), &Shelf::Shadow)?;
    for run in view.state.staged_runs() {
        list(&|from| view.next_in_run(Some(run), from), &|index| Shelf::Staged(run, index))?;
    }
    Ok(Contents { applied: view.state.applied.index, shelves, sizes: view.state.sizes.clone() })
}

impl Coordinator {
    pub(crate) async fn call_node<T: DeserializeOwned>(
        &self,
        node: NodeId,
        call: &NodeCall,
    ) -> kv::Result<T> {
        let call = format::encode_in(format::Format::TWELVE, call).into();
        let reply = self.cluster.network().call(node, ServiceId::Coordinator, call).await;
        reply.ok().and_then(|it| format::decode(&it).ok()).unwrap_or(Err(kv::Error::LeaderLost))
    }

    /// Asks all of these nodes. It takes the first's answer if that comes soon, and otherwise any.
    pub(crate) async fn call_any<T: DeserializeOwned + Send>(
        &self,
        nodes: &[NodeId],
        call: &NodeCall,
    ) -> Option<(NodeId, T)> {
        let handicap = self.env.now() + PREFERENCE;
        let ask = |(place, &node): (usize, &NodeId)| async move {
            let answer = self.call_node(node, call).await?;
            if place > 0 {
                self.env.sleep(handicap - self.env.now()).await;
            }
            kv::Result::Ok((node, answer))
        };
        let asks = Vec::from_iter(nodes.iter().enumerate().map(ask).map(Box::pin));
        if asks.is_empty() { None } else { select_ok(asks).await.ok().map(|it| it.0) }
    }

    pub(crate) async fn answer_node_call(
        self: &Arc<Self>,
        caller: NodeId,
        call: NodeCall,
    ) -> Bytes {
        match call {
            NodeCall::Pin(at, pin) => reply(self.keep_view(at, pin).await),
            NodeCall::Scan { pin, shelf, start, rows_max } => {
                reply(self.scan(pin, shelf, start, rows_max, caller).await)
            }
            NodeCall::Sum { pin, shelf, start } => reply(self.sum(pin, shelf, start).await),
            NodeCall::Log { at, partition, after, through } => {
                reply(self.read_log(partition, at, after, through).await)
            }
            NodeCall::Build(home, at, call) => call.answer(self, home, at).await,
            NodeCall::Ping => reply(Ok(())),
            NodeCall::Witness(partition) => reply(Ok(self.cluster.witness(partition))),
        }
    }

    async fn keep_view(self: &Arc<Self>, at: Shadowing, pin: PinId) -> kv::Result<Contents> {
        let is_of_move =
            move |shadowing: Option<Shadowing>| shadowing.is_some_and(|it| it.is_same_move(at));
        let view = self.env.timeout(PIN_PATIENCE, self.cluster.take_view(pin.0, pin.1)).await;
        let view = view.ok().filter(|it| is_of_move(it.state.shadowing));
        let view = Arc::new(view.ok_or(kv::Error::SnapshotTooOld)?);
        self.pins.views.lock().insert(pin, view.clone());
        let coordinator = self.clone();
        self.env.spawn(async move {
            let Coordinator { pins, cluster, env, .. } = &*coordinator;
            while pins.views.lock().contains_key(&pin) {
                env.sleep(WATCH_INTERVAL).await;
                if !is_of_move(cluster.held_log(pin.0).await.and_then(|it| it.state.shadowing)) {
                    pins.release(pin); // PIN-2
                }
            }
        });
        self.env.offload(move || contents(&view)).await.map_err(disk_error)
    }

    /// `read` is given the most that it may cost, and says what it did. It keeps to the node's pace, in which
    /// `discount` bytes count as one.
    async fn read_pinned<T: Send + 'static>(
        &self,
        pin: PinId,
        discount: usize,
        read: impl FnOnce(&View, usize) -> storage::Result<(usize, T)> + Send + 'static,
    ) -> kv::Result<T> {
        let view = self.pins.views.lock().get(&pin).cloned().ok_or(kv::Error::SnapshotTooOld)?;
        let _turn = self.pins.reads.acquire().await;
        let (began, cost_max) = (self.env.now(), self.cluster.pace().burst_bytes());
        let cost_max = cost_max.min(PAGE_BYTES_MAX) * discount;
        let read = self.env.offload_bulk(move || read(&view, cost_max));
        let (cost, found) = read.await.map_err(disk_error)?;
        self.cluster.rest_after_copying(began, cost / discount).await;
        Ok(found)
    }

    async fn scan(
        &self,
        pin: PinId,
        shelf: Shelf,
        start: ByteBuf,
        rows_max: usize,
        builder: NodeId,
    ) -> kv::Result<(Changes, Option<ByteBuf>)> {
        let read = move |view: &View, cost_max: usize| {
            let mut page = Changes::default();
            let (cost, next) =
                shelf.read(view, start, (rows_max, cost_max.min(PAGE_BYTES_MAX)), |key, row| {
                    match shelf {
                        Shelf::Staged(..) => page.push(key, Change::from_staged(row)),
                        _ => page.push(key, Change::Put(row)),
                    }
                })?;
            Ok((cost, (page, next)))
        };
        let discount = if builder == self.me() { 1 } else { READ_PER_COPIED_BYTE };
        let (page, next) = self.read_pinned(pin, discount, read).await?;
        // An earlier build let a row grow to any size, and its cells that are in line are sent together.
        match (page.size_bytes(), kv::ROW_BYTES_MAX) {
            (..=SENDABLE_BYTES_MAX, _) => Ok((page, next)),
            (bytes, limit) => Err(kv::Error::TooLarge(format!(
                "a row of about {bytes} bytes is past the limit of {limit}"
            ))),
        }
    }

    async fn sum(
        &self,
        pin: PinId,
        shelf: Shelf,
        start: ByteBuf,
    ) -> kv::Result<(Sum, Option<ByteBuf>)> {
        let read = move |view: &View, cost_max| {
            let (mut sum, limits) = (Sum::default(), (usize::MAX, cost_max));
            let (cost, next) = shelf.read(view, start, limits, |key, row| {
                let size = size_of_stored(shelf.index(), key, row);
                sum += Sum { size, hash: xxh3_64_with_seed(row, xxh3_64(key)) };
            })?;
            Ok((cost, (sum, next)))
        };
        self.read_pinned(pin, READ_PER_COPIED_BYTE, read).await
    }

    /// `None` if this node's replica no longer has those entries.
    pub(crate) async fn read_log(
        &self,
        partition: PartitionId,
        at: Shadowing,
        after: u64,
        through: Option<u64>,
    ) -> kv::Result<Option<Excerpt>> {
        let held = self.cluster.held_log(partition).await;
        let Some(held) = held.filter(|it| it.start.index <= after) else { return Ok(None) };
        let applied = held.state.applied.index;
        // BUILD-4.
        if applied >= after && !held.state.shadowing.is_some_and(|it| it.is_same_move(at)) {
            return Err(kv::Error::StaleLayout);
        }
        let mut excerpt = Excerpt { records: Vec::new(), through: after, staged: None };
        if applied <= after {
            return Ok(Some(excerpt));
        }
        let log = self.cluster.log();
        let read = move || {
            let entries = held.read(&*log, after, PAGE_BYTES_MAX).map_err(disk_error)?;
            for entry in entries.iter().take_while(|it| through.is_none_or(|end| it.index <= end)) {
                excerpt.records.extend(LogRecord::of(entry)?.map(|it| it.0));
                excerpt.through = entry.index;
            }
            excerpt.staged =
                (excerpt.through == applied).then(|| held.state.staged_runs().collect());
            Ok(Some(excerpt))
        };
        self.env.offload(read).await
    }
}

impl Pinned {
    /// PIN-1. A node that is `shunned` is asked last, even after the leader (COMPARE-2).
    pub async fn take(
        coordinator: &Arc<Coordinator>,
        at: Shadowing,
        PinEntry { partition, id, leader, mut voters }: PinEntry,
        shunned: Option<NodeId>,
        readers: &Readers,
    ) -> kv::Result<Pinned> {
        let id = PinId(partition, id);
        voters.retain(|&it| it == leader || coordinator.cluster.is_linked(it));
        let last = Vec::from_iter(voters.extract_if(.., |it| Some(*it) == shunned));
        let next = Vec::from_iter(voters.extract_if(.., |it| *it == leader));
        readers.choose(&mut voters);
        let call = NodeCall::Pin(at, id);
        let mut holders = Vec::new();
        // The follower that is left may be silent, and the one that is shunned does not stand in for it.
        let patience = (!last.is_empty() && !next.is_empty()).then_some(LONE_FOLLOWER_PATIENCE);
        for (nodes, patience) in [(voters, patience), (next, None), (last, None)] {
            let answer = coordinator.call_any(&nodes, &call);
            let answer = match patience {
                Some(patience) => coordinator.env.timeout(patience, answer).await.ok().flatten(),
                None => answer.await,
            };
            // The others keep it too, if they can, and stand by.
            holders.extend(nodes);
            if let Some((first, contents)) = answer {
                holders.sort_by_key(|&it| it != first);
                return Ok(Pinned { coordinator: coordinator.clone(), id, holders, contents });
            }
        }
        Err(kv::Error::SnapshotTooOld)
    }

    pub fn partition(&self) -> PartitionId {
        self.id.0
    }

    /// The next rows, and the key after them.
    pub async fn scan(
        &self,
        shelf: Shelf,
        start: ByteBuf,
    ) -> kv::Result<(Changes, Option<ByteBuf>)> {
        let rows_max = self.coordinator.batch_rows_max();
        self.ask(&NodeCall::Scan { pin: self.id, shelf, start, rows_max }).await
    }

    pub async fn sum(&self, shelf: Shelf) -> kv::Result<Sum> {
        let (mut sum, mut next) = (Sum::default(), Some(ByteBuf::new()));
        while let Some(start) = next {
            let part: Sum;
            (part, next) = self.ask(&NodeCall::Sum { pin: self.id, shelf, start }).await?;
            sum += part;
        }
        Ok(sum)
    }

    async fn ask<T: DeserializeOwned>(&self, call: &NodeCall) -> kv::Result<T> {
        for _ in 0..READ_ATTEMPTS {
            let mut may_return = false;
            for &node in &self.holders {
                match self.coordinator.call_node(node, call).await {
                    Err(kv::Error::LeaderLost) => may_return = true,
                    Err(kv::Error::SnapshotTooOld | kv::Error::Disk(_)) => {}
                    answer => return answer,
                }
            }
            if !may_return {
                break;
            }
            self.coordinator.env.sleep(READ_RETRY).await;
        }
        Err(kv::Error::SnapshotTooOld)
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.holders.iter().for_each(|&it| self.coordinator.notify(it, &Notice::Release(self.id)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reader of each view, if node 1 builds.
    fn chosen(views: &[[u64; 2]]) -> Vec<u64> {
        let readers = Readers::new(NodeId(1), views.len());
        let choose = |view: &[u64; 2]| {
            let mut followers = view.map(NodeId);
            readers.choose(&mut followers);
            followers[0].0
        };
        views.iter().map(choose).collect()
    }

    #[test]
    fn views_are_spread_over_followers_and_many_spare_the_builder() {
        assert_eq!(chosen(&[[2, 1]]), [1]);
        assert_eq!(chosen(&[[2, 1], [1, 2], [1, 3]]), [1, 2, 3]);
        assert_eq!(chosen(&[[1, 2], [1, 2], [2, 3], [3, 4], [3, 5]]), [2, 2, 3, 4, 5]);
    }
}
