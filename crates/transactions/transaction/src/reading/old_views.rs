//! Bounds what a view that is held for long can cost other tenants.
//!
//! A view is a snapshot of the whole node's store, so it keeps every tenant's overwritten rows on
//! disk. That is never more than the store has been written since. A leader therefore notes each
//! view that somebody still holds when it is replaced, whoever that is and for whatever reason:
//!
//! VIEW-1. Once the store has been written as much as the view's partition holds, the view's rows
//!         are copied to temporary files and its snapshot is released. Its readers see no change,
//!         and it costs nobody else anything more, however long it lasts.
//! VIEW-2. A leader's copies are made one at a time, the oldest first, and are bounded together.
//!         A view that gets no copy is released all the same, and its next read fails.
//! VIEW-3. On a disk that has used half of its reserve, a view is due much sooner. Deletes go on there,
//!         and each that a view keeps from being compacted takes room instead of giving it.
//!
//! Waiting that long means that a copy never writes more than the node has meanwhile.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rookery_multiraft::View;
use rookery_runtime::panic::Mutex;
use rookery_runtime::{SharedEnv, format};
use rookery_storage::{
    self as storage, Order, Reach, Snapshot, SpillBlock, SpillSpace, Store, Visit,
};
use serde_bytes::{ByteBuf, Bytes};

/// A smaller partition is treated as if it held this much.
const PARTITION_BYTES_MIN: u64 = 32 << 20;
/// VIEW-2. The copies may take this many times what the partition holds. One is always allowed.
const COPIES_MAX: u64 = 4;
/// VIEW-2. A view gets no copy if this many times as much was written before its turn came.
const DELAY_FACTOR_MAX: u64 = 4;
/// VIEW-3.
const RESERVE_BYTES_PER_PINNED_BYTE: u64 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const BLOCK_BYTES: usize = 32 << 10;
/// A copy pauses after so many blocks, for as long as they took.
const BLOCKS_PER_STEP: usize = 32;

pub(crate) struct OldViews {
    env: SharedEnv,
    store: Arc<dyn Store>,
    /// `None` while no task tends them.
    views: Mutex<Option<VecDeque<Retired>>>,
    copies: Arc<SpillSpace>,
    /// The store's written bytes when the leader's present view was taken.
    present_since: AtomicU64,
}

/// A view, and the store's written bytes when it was taken.
type Retired = (Weak<View>, u64);

/// A partition's rows in order, in blocks that are each known by their first key.
#[derive(Default)]
struct Copy {
    blocks: Vec<(Vec<u8>, SpillBlock)>,
}

/// Stands for a snapshot that was released without a copy.
struct Released;

impl OldViews {
    pub fn new(env: SharedEnv, store: Arc<dyn Store>) -> Arc<OldViews> {
        Arc::new(OldViews {
            env,
            store,
            views: Mutex::default(),
            copies: Arc::default(),
            present_since: 0.into(),
        })
    }

    /// Call it when the leader takes a view, unless that is to replace one.
    pub fn note_new_view(&self) {
        self.present_since.store(self.store.written_bytes(), Relaxed);
    }

    /// Takes a view that the leader will give out no more.
    pub fn retire(self: &Arc<Self>, view: Option<Arc<View>>) {
        // The write that has replaced it counts too, and may be a whole large transaction.
        let since = self.present_since.swap(self.store.written_bytes(), Relaxed);
        let Some(view) = view.filter(|view| Arc::strong_count(view) > 1) else { return };
        let mut views = self.views.lock();
        if views.is_none() {
            self.env.spawn(self.clone().tend());
        }
        views.get_or_insert_default().push_back((Arc::downgrade(&view), since));
    }

    async fn tend(self: Arc<Self>) {
        while self.has_views() {
            self.env.sleep(CHECK_INTERVAL).await;
            while let Some((view, pinned_bytes)) = self.take_due() {
                let copy = self.copy(&view, pinned_bytes).await;
                let replacement: Arc<dyn Snapshot> = match copy {
                    Some(copy) => Arc::new(copy),
                    None => Arc::new(Released),
                };
                // It waits for the reads that are under way.
                let replace = move || view.upgrade().inspect(|it| it.replace_snapshot(replacement));
                self.env.offload(replace).await;
            }
        }
    }

    /// If not, the task must end.
    fn has_views(&self) -> bool {
        let mut views = self.views.lock();
        views.iter_mut().for_each(|views| views.retain(|(view, _)| view.strong_count() > 0));
        views.take_if(|views| views.is_empty());
        views.is_some()
    }

    /// VIEW-1. The oldest view that pins too much, and how much that may be.
    fn take_due(&self) -> Option<(Weak<View>, u64)> {
        let (mut views, written_bytes) = (self.views.lock(), self.store.written_bytes());
        let views = views.as_mut()?;
        let short = self.store.room().filter(|it| it.spare_bytes < -(it.reserve_bytes as i64 / 2));
        let is_due = |(view, since): &Retired| {
            let pinned_bytes = written_bytes - since;
            short.is_some_and(|room| {
                pinned_bytes >= room.reserve_bytes / RESERVE_BYTES_PER_PINNED_BYTE
            }) || pinned_bytes >= PARTITION_BYTES_MIN
                && view.upgrade().is_some_and(|view| pinned_bytes >= partition_bytes(&view))
        };
        let (view, since) = views.remove(views.iter().position(is_due)?)?;
        Some((view, written_bytes - since))
    }

    /// It gives up as soon as nobody else holds the view.
    async fn copy(&self, view: &Weak<View>, pinned_bytes: u64) -> Option<Copy> {
        let (size_bytes, used_bytes, mut rest) =
            view.upgrade().map(|it| (partition_bytes(&it), it.state.stored_bytes(), it.keys()))?;
        let held_bytes = self.copies.held_bytes();
        let bytes_max = if held_bytes == 0 { u64::MAX } else { COPIES_MAX * size_bytes };
        let is_late = held_bytes > 0 && pinned_bytes > DELAY_FACTOR_MAX * size_bytes;
        if is_late || held_bytes + used_bytes > bytes_max {
            return None;
        }
        let mut copy = Copy::default();
        while !rest.is_empty() {
            let (snapshot, began) = (view.upgrade()?.snapshot(), self.env.now());
            let (space, store) = (self.copies.clone(), self.store.clone());
            let step = move || {
                let write = |bytes: &[u8]| space.write(&*store, bytes, bytes_max);
                copy.extend(&*snapshot, &mut rest, write).map(|()| (copy, rest))
            };
            (copy, rest) = self.env.offload(step).await.ok()?;
            self.env.sleep(self.env.now() - began).await;
        }
        Some(copy)
    }
}

fn partition_bytes(view: &View) -> u64 {
    view.state.stored_bytes().max(PARTITION_BYTES_MIN)
}

impl Copy {
    /// Takes the first rows off `rest`.
    fn extend(
        &mut self,
        snapshot: &dyn Snapshot,
        rest: &mut Range<Vec<u8>>,
        write: impl Fn(&[u8]) -> storage::Result<SpillBlock>,
    ) -> storage::Result<()> {
        for _ in 0..BLOCKS_PER_STEP {
            let (mut rows, mut bytes, mut next) = (Vec::new(), 0, rest.end.clone());
            let keys = &rest.start[..]..&rest.end[..];
            snapshot.scan(keys, Order::Ascending, Reach::DiskInPassing, &mut |key, value| {
                if bytes >= BLOCK_BYTES {
                    next = key.to_vec();
                    return ControlFlow::Break(());
                }
                bytes += key.len() + value.len();
                rows.push((ByteBuf::from(key), ByteBuf::from(value)));
                ControlFlow::Continue(())
            })?;
            rest.start = next;
            let Some((first, _)) = rows.first() else { break };
            self.blocks.push((first.to_vec(), write(&format::encode(&rows))?));
        }
        Ok(())
    }
}

impl Snapshot for Copy {
    fn get(&self, key: &[u8], reach: Reach) -> storage::Result<Option<Vec<u8>>> {
        let (after, mut found) = ([key, &[0]].concat(), None);
        self.scan(key..&after, Order::Ascending, reach, &mut |_, value| {
            found = Some(value.to_vec());
            ControlFlow::Break(())
        })?;
        Ok(found)
    }

    fn scan(
        &self,
        keys: Range<&[u8]>,
        order: Order,
        reach: Reach,
        visit: &mut Visit<'_>,
    ) -> storage::Result<()> {
        if reach == Reach::Memory {
            return Err(storage::Error::NotInMemory);
        }
        let first = self.blocks.partition_point(|(key, _)| **key <= *keys.start).saturating_sub(1);
        let mut blocks = first..self.blocks.partition_point(|(key, _)| **key < *keys.end);
        let is_ascending = order == Order::Ascending;
        while let Some(block) = if is_ascending { blocks.next() } else { blocks.next_back() } {
            let bytes = self.blocks[block].1.read()?;
            let mut rows: Vec<(&Bytes, &Bytes)> =
                format::decode(&bytes).expect("its checksum was right");
            rows.retain(|(key, _)| keys.contains(&&key[..]));
            if !is_ascending {
                rows.reverse();
            }
            if rows.into_iter().try_for_each(|(key, value)| visit(key, value)).is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl Snapshot for Released {
    fn get(&self, _: &[u8], _: Reach) -> storage::Result<Option<Vec<u8>>> {
        Err(storage::Error::SnapshotReleased)
    }

    fn scan(&self, _: Range<&[u8]>, _: Order, _: Reach, _: &mut Visit<'_>) -> storage::Result<()> {
        Err(storage::Error::SnapshotReleased)
    }
}
