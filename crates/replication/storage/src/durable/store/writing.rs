//! Turning a batch into one of RocksDB's, over the trees that its keys lie in.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::MutexGuard;
use rocksdb::{WriteBatch, WriteOptions};

use super::trees::{Routes, Tree};
use super::{DurableStore, STAMP_KEY, Writer};
use crate::durable::reclaim;
use crate::durable::rows::Advice;
use crate::{Owner, Result, StoreBatch, StoreWrite};

pub(super) fn add_write(batch: &mut WriteBatch, tree: &Tree, write: StoreWrite<'_>) {
    match write {
        StoreWrite::Put { key, value } => batch.put_cf(tree, key, value),
        StoreWrite::Merge { key, patch } => batch.merge_cf(tree, key, patch),
        StoreWrite::Delete { key } => batch.delete_cf(tree, key),
        StoreWrite::DeleteRange { start, end } => batch.delete_range_cf(tree, start, end),
    }
}

/// A batch for RocksDB, with the routes that it leaves.
pub(super) struct RoutedBatch {
    writes: WriteBatch,
    routes: Arc<Routes>,
    is_rerouted: bool,
    retired: Vec<Arc<Tree>>,
}

impl RoutedBatch {
    fn new(routes: Arc<Routes>, bytes: usize) -> RoutedBatch {
        let writes = WriteBatch::with_capacity_bytes(bytes * 9 / 8 + 64);
        RoutedBatch { writes, routes, is_rerouted: false, retired: Vec::new() }
    }

    fn reroute(&mut self, owner: Owner, tree: Option<Arc<Tree>>) {
        self.retired.extend(Arc::make_mut(&mut self.routes).set(owner, tree, &mut self.writes));
        self.is_rerouted = true;
    }

    /// Returns the tree that was kept.
    pub(super) fn keep(
        &mut self,
        owner: Owner,
        kept: Option<(u64, Arc<Tree>)>,
    ) -> Option<Arc<Tree>> {
        self.is_rerouted = true;
        Arc::make_mut(&mut self.routes).set_kept(owner, kept, &mut self.writes)
    }

    pub(super) fn discard_kept(&mut self, owner: Owner) {
        let former = self.keep(owner, None);
        self.retired.extend(former);
    }
}

impl DurableStore {
    fn reclaim_soon(&self, tree: &Tree, owner: Option<Owner>, keys: Range<Vec<u8>>) {
        if self.shared.reclaimer.note(tree, owner, keys, self.db().latest_sequence_number()) {
            let shared = Arc::downgrade(&self.shared);
            std::thread::spawn(move || {
                std::thread::sleep(reclaim::DELAY);
                let sound = || shared.upgrade().filter(|it| it.known_damage.get().is_none()); // S4
                while sound().is_some_and(|it| it.reclaimer.work(&it.trees)) {
                    std::thread::sleep(reclaim::DELAY);
                }
            });
        }
    }

    /// A tree that would be left with nothing loses its route instead.
    fn delete_range(&self, keys: Range<&[u8]>, batch: &mut RoutedBatch) {
        for (owner, keys) in batch.routes.divide(keys.start..keys.end.min(STAMP_KEY)) {
            match owner.filter(|it| keys.start == it.keys().start && keys.end == it.keys().end) {
                Some(owner) => batch.reroute(owner, None),
                None => {
                    let tree = batch.routes.of(owner);
                    batch.writes.delete_range_cf(tree, &keys.start, &keys.end);
                    self.reclaim_soon(tree, owner, keys);
                }
            }
        }
    }

    /// The rows that the owner has elsewhere go in the same batch.
    pub(super) fn give_route(
        &self,
        writer: &mut Writer,
        (owner, tree): (Owner, Arc<Tree>),
        mut batch: RoutedBatch,
    ) -> Result<()> {
        self.delete_range(&owner.keys().start..&owner.keys().end, &mut batch);
        batch.reroute(owner, Some(tree));
        Ok(self.finish_write(writer, batch, &self.unlogged)?)
    }

    /// The same, where the tree has other rows.
    pub(super) fn replace_rows(
        &self,
        mut writer: MutexGuard<'_, Writer>,
        (owner, tree): (Owner, Arc<Tree>),
        batch: RoutedBatch,
    ) -> Result<()> {
        writer.separation.take_if(|it| it.is_of(owner));
        self.shared.rows.note_erasure(owner);
        self.shared.gaps.note_replacement(owner, self.shared.rows.under_way());
        self.give_route(&mut writer, (owner, tree.clone()), batch)?;
        drop(writer);
        self.review_compactions_of(&tree);
        Ok(())
    }

    /// For the writer.
    pub(super) fn new_batch(&self) -> RoutedBatch {
        RoutedBatch::new(self.shared.trees.routes(), 0)
    }

    pub(super) fn write_as(
        &self,
        writer: &mut Writer,
        batch: &StoreBatch,
        options: &WriteOptions,
    ) -> std::result::Result<(), rocksdb::Error> {
        let mut routed = RoutedBatch::new(self.shared.trees.routes(), batch.size_bytes());
        let sorted = batch.sorted();
        self.shared.gaps.note(&sorted, self.shared.rows.under_way());
        for &write in &sorted {
            let advice = self.shared.rows.note(write);
            if let StoreWrite::Delete { .. } | StoreWrite::DeleteRange { .. } = write {
                self.has_deleted.store(true, Ordering::Relaxed);
            }
            let write = match (write, &advice) {
                (StoreWrite::DeleteRange { start, end }, _) => {
                    self.delete_range(start..end, &mut routed);
                    let erased =
                        routed.routes.kept.keys().copied().filter(|it| it.is_within(start..end));
                    Vec::from_iter(erased).into_iter().for_each(|it| routed.discard_kept(it));
                    continue;
                }
                (StoreWrite::Merge { key, .. }, Some(Advice::WriteWhole(value))) => {
                    StoreWrite::Put { key, value }
                }
                (StoreWrite::Merge { key, .. }, Some(Advice::Fetch)) => {
                    writer.to_fetch.push(key.to_vec());
                    write
                }
                _ => write,
            };
            add_write(&mut routed.writes, routed.routes.of(write.owner()), write);
        }
        writer.separation.as_ref().inspect(|it| it.mirror(&sorted, &mut routed.writes));
        self.finish_write(writer, routed, options)?;
        writer.separation.take_if(|it| !it.note(&sorted));
        self.written_bytes.fetch_add(batch.size_bytes() as u64, Ordering::Relaxed);
        Ok(())
    }

    pub(super) fn finish_write(
        &self,
        writer: &mut Writer,
        mut batch: RoutedBatch,
        options: &WriteOptions,
    ) -> std::result::Result<(), rocksdb::Error> {
        let stamp = writer.stamp.max(self.progress.log_writes.load(Ordering::Acquire));
        if writer.stamp < stamp {
            batch.writes.put(STAMP_KEY, stamp.to_le_bytes()); // S2
        }
        if batch.is_rerouted {
            self.shared.trees.reroute(batch.routes); // TREE-4
        }
        self.db().write_opt(batch.writes, options)?;
        if batch.is_rerouted {
            self.shared.trees.retire(batch.retired); // TREE-3
        }
        writer.stamp = stamp;
        self.shared.rows.finish_write();
        Ok(())
    }
}
