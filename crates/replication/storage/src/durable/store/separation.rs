//! Giving an owner that has grown large a tree of its own, while it is read and written.
//!
//! Its rows are copied in slices, each into one sorted file. Readers know nothing of that until one batch
//! gives the tree its route, and deletes the rows where they were. A crash before that loses only the copy.
//!
//! SEPARATE-1. Between slices, the new tree has exactly the owner's rows before the *boundary*. So every write
//!             there goes to both trees, in one batch.
//! SEPARATE-2. The writes that a slice's snapshot has missed are replayed over its file, in order, before the boundary moves.
//! SEPARATE-3. A file that is ingested for the owner waits for the slice to end, and sets the boundary back to its first key.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rocksdb::{IngestExternalFileOptions, ReadOptions, SstFileWriter, WriteBatch};

use super::trees::{Tree, Unrouted};
use super::{DurableStore, Writer, add_write, draft_prefix};
use crate::{Order, Owner, Reach, Result, Store, StoreBatch, StoreWrite};

/// Each has a memtable, and adds a file to every flush.
const TREES_MAX: usize = 128;
/// Up to this many, an owner gets one early, when that is still quickly done. A load then goes on in it.
const EARLY_TREES_MAX: usize = 32;
const EARLY_BYTES_PER_LARGE_BYTE: u64 = 8;
/// The node's own keys begin with a byte of ones.
const FIRST_RESERVED: Owner = Owner(0xff << 56);
/// With so much missed, the owner's bulk writes wait for the slice to end. With the other, it is given up.
const MISSED_BYTES: Range<usize> = 8 << 20..128 << 20;
const BULK_BYTES_MIN: usize = 32 << 10;
/// Other writers wait behind this much of a replay, and what they have added to it.
const REPLAY_STEP_BYTES: usize = 128 << 10;
/// Lets those in that have waited for a slice.
const SLICE_PAUSE_MIN: Duration = Duration::from_millis(10);

pub(super) struct Separation {
    owner: Owner,
    tree: Unrouted,
    boundary: Vec<u8>,
    /// While a slice is being copied.
    missed: Option<VecDeque<StoreBatch>>,
    missed_bytes: usize,
}

/// The part of a write that lies within `keys`.
fn clip<'a>(write: StoreWrite<'a>, keys: Range<&'a [u8]>) -> Option<StoreWrite<'a>> {
    match write {
        StoreWrite::DeleteRange { start, end } => {
            let (start, end) = (start.max(keys.start), end.min(keys.end));
            (start < end).then_some(StoreWrite::DeleteRange { start, end })
        }
        _ => keys.contains(&write.key()?).then_some(write),
    }
}

impl Separation {
    /// SEPARATE-1.
    pub fn mirror(&self, writes: &[StoreWrite<'_>], batch: &mut WriteBatch) {
        let start = self.owner.keys().start;
        for write in writes.iter().filter_map(|&it| clip(it, &start..&self.boundary)) {
            add_write(batch, self.tree.tree(), write);
        }
    }

    /// SEPARATE-2. Returns whether it can go on after these, which have been written.
    pub fn note(&mut self, writes: &[StoreWrite<'_>]) -> bool {
        let (Range { start, end }, mut batch) = (&self.owner.keys(), StoreBatch::default());
        if let Some(missed) = &mut self.missed {
            let beyond = writes.iter().filter_map(|&it| clip(it, &self.boundary..end));
            beyond.for_each(|write| batch.push(write));
            self.missed_bytes += batch.size_bytes();
            missed.extend(Some(batch).filter(|it| !it.is_empty()));
        }
        let erasure = Some(StoreWrite::DeleteRange { start, end });
        self.missed_bytes < MISSED_BYTES.end
            && !writes.iter().any(|&it| clip(it, start..end) == erasure)
    }

    pub fn is_of(&self, owner: Owner) -> bool {
        self.owner == owner
    }

    /// Whether the slices would not gain on such writes.
    pub fn holds_up(&self, batch: &StoreBatch) -> bool {
        self.missed_bytes >= MISSED_BYTES.start
            && batch.size_bytes() >= BULK_BYTES_MIN
            && batch.iter().all(|it| it.owner() == Some(self.owner))
    }
}

impl DurableStore {
    /// SEPARATE-3.
    pub(super) fn prepare_to_ingest(
        &self,
        writer: &mut MutexGuard<'_, Writer>,
        first_key: &[u8],
    ) -> Result<()> {
        let is_its = |it: &Separation| Some(it.owner) == Owner::of(first_key);
        self.slice_ended.wait_while(writer, |writer| {
            writer.separation.as_ref().is_some_and(|it| is_its(it) && it.missed.is_some())
        });
        let separation = writer.separation.as_mut();
        let Some(it) = separation.filter(|it| is_its(it) && *it.boundary > *first_key) else {
            return Ok(());
        };
        let copied_end = std::mem::replace(&mut it.boundary, first_key.to_vec());
        let tree = &**it.tree.tree();
        Ok(self.db().delete_range_cf_opt(tree, first_key, &copied_end[..], &self.unlogged)?)
    }

    /// Separates the owners that have grown large, and returns whether any is left for later. It blocks.
    pub(in crate::durable) fn separate_large(&self) -> Result<bool> {
        let default = self.shared.trees.routes().default.clone();
        let files = self.db().live_files()?;
        let files =
            files.iter().filter(|it| it.column_family_name == rocksdb::DEFAULT_COLUMN_FAMILY_NAME);
        let edges = files.flat_map(|it| [&it.start_key, &it.end_key]).flatten();
        let mut is_any_left = false;
        for owner in BTreeSet::from_iter(edges.filter_map(|key| Owner::of(key))) {
            let Range { start, end } = &owner.keys();
            let bytes = default.bytes_within(start..end);
            let has_own = self.shared.trees.routes().own.contains_key(&owner);
            if owner < FIRST_RESERVED && !has_own && self.is_large(bytes) && self.has_rows(owner)? {
                is_any_left |= !(self.may_separate(bytes)
                    && self.separate(owner, bytes >= self.large_bytes())?);
            }
        }
        Ok(is_any_left)
    }

    /// The files of one that was erased may still be there, and nothing would end its route.
    fn has_rows(&self, owner: Owner) -> Result<bool> {
        let (Range { start, end }, mut has_rows) = (&owner.keys(), false);
        self.snapshot().scan(start..end, Order::Ascending, Reach::DiskInPassing, &mut |_, _| {
            has_rows = true;
            ControlFlow::Break(())
        })?;
        Ok(has_rows)
    }

    fn large_bytes(&self) -> u64 {
        EARLY_BYTES_PER_LARGE_BYTE * self.shared.trees.tuning.memtable_bytes
    }

    pub(super) fn is_large(&self, bytes: u64) -> bool {
        match self.shared.trees.routes().own.len() {
            ..EARLY_TREES_MAX => bytes >= self.shared.trees.tuning.memtable_bytes,
            EARLY_TREES_MAX..TREES_MAX => bytes >= self.large_bytes(),
            _ => false,
        }
    }

    pub(super) fn may_separate(&self, bytes: u64) -> bool {
        let has_room = |it: crate::Room| it.spare_bytes - crate::Room::AMPLE_BYTES > bytes as i64;
        self.has_files.load(Relaxed)
            && self.known_damage().is_none()
            && self.room().is_none_or(has_room)
    }

    /// In one step, for which other writers wait. It does nothing to an owner that has more than a few rows.
    pub(super) fn separate_at_once(&self, owner: Owner) -> Result<()> {
        let (Range { start, end }, trees) = (&owner.keys(), &self.shared.trees);
        let rows = || {
            let (mut rows, is_shared) =
                (StoreBatch::default(), !trees.routes().own.contains_key(&owner));
            let is_few = |rows: &StoreBatch| is_shared && rows.size_bytes() < REPLAY_STEP_BYTES;
            self.snapshot().scan(
                start..end,
                Order::Ascending,
                Reach::Disk,
                &mut |key, value| {
                    rows.push(StoreWrite::Put { key, value });
                    if is_few(&rows) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                },
            )?;
            Result::Ok(Some(rows).filter(is_few))
        };
        if rows()?.is_none() {
            return Ok(());
        }
        let (tree, mut writer) = (trees.add(owner, None)?, self.writer.lock());
        let is_under_way = writer.separation.as_ref().is_some_and(|it| it.is_of(owner));
        let Some(rows) = rows()?.filter(|_| !is_under_way) else { return Ok(()) };
        let (tree, mut copy) = (tree.into_tree(), WriteBatch::default());
        rows.iter().for_each(|write| add_write(&mut copy, &tree, write));
        self.db().write_opt(copy, &self.unlogged)?;
        self.give_route(&mut writer, (owner, tree.clone()), self.new_batch())?;
        drop(writer);
        self.review_compactions_of(&tree);
        Ok(())
    }

    /// Returns false if it was given up. Files that are `final` are compressed as the last level's are.
    pub(super) fn separate(&self, owner: Owner, are_final: bool) -> Result<bool> {
        let (tree, boundary) = (self.shared.trees.add(owner, None)?, owner.keys().start.into());
        let (began, mut writer) = (Instant::now(), self.writer.lock());
        if self.shared.trees.routes().own.contains_key(&owner) {
            return Ok(true);
        }
        let copy = tree.tree().clone();
        writer.separation =
            Some(Separation { owner, tree, boundary, missed: None, missed_bytes: 0 });
        drop(writer);
        self.review_compactions_of(&copy);
        let outcome = loop {
            let bytes_before = copy.file_bytes();
            match self.copy_slice(owner, &copy, are_final) {
                Ok(None) if self.may_separate(0) => {
                    let bytes = copy.file_bytes().saturating_sub(bytes_before);
                    std::thread::sleep(self.pacer.pause_after(bytes).max(SLICE_PAUSE_MIN));
                }
                outcome => break outcome.map(|it| it == Some(true)),
            }
        };
        self.writer.lock().separation = None;
        self.slice_ended.notify_all();
        if outcome == Ok(true) {
            self.review_compactions_of(&copy);
            let (partition, bytes, took) = (owner.0, copy.file_bytes(), began.elapsed());
            tracing::info!(partition, bytes, ?took, "a large replica now has files of its own");
        }
        outcome
    }

    /// `None` if more is to come, and otherwise whether the owner has been separated.
    fn copy_slice(&self, owner: Owner, copy: &Tree, are_final: bool) -> Result<Option<bool>> {
        let (trees, last_end) = (&self.shared.trees, owner.keys().end);
        let mut writer = self.writer.lock();
        let Some(separation) = &mut writer.separation else { return Ok(Some(false)) };
        separation.missed = Some(VecDeque::new());
        let (start, mut options) = (separation.boundary.clone(), ReadOptions::default());
        options.set_iterate_range(&start[..]..&last_end[..]);
        options.fill_cache(false);
        let mut rows = self.db().raw_iterator_opt(options);
        drop(writer);

        let draft = tempfile::NamedTempFile::with_prefix_in(draft_prefix(owner), self.db().path())?;
        let tuning = &trees.tuning;
        let mut file = SstFileWriter::create(if are_final { &tuning.own } else { &tuning.default });
        file.open(draft.path())?;
        rows.seek(&start);
        let has_rows = rows.valid();
        while let Some((key, value)) = rows.item()
            && file.file_size() < tuning.memtable_bytes / 2
        {
            file.put(key, value)?;
            rows.next();
        }
        self.shared.check(rows.status())?;
        let end = rows.key().unwrap_or(&last_end).to_vec();
        drop(rows);
        if has_rows {
            self.disk.flush(file.file_size(), || file.finish())?;
            let mut options = IngestExternalFileOptions::default();
            options.set_move_files(true);
            options.set_snapshot_consistency(false);
            trees.stall(|| trees.ingest(copy, &options, draft.path()))?;
        }
        let Some(mut writer) = self.replay_missed(copy, &start..&end)? else {
            return Ok(Some(false));
        };
        self.slice_ended.notify_all();
        let Some(done) = writer.separation.take_if(|_| end == last_end) else { return Ok(None) };
        self.give_route(&mut writer, (owner, done.tree.into_tree()), self.new_batch())
            .map(|()| Some(true))
    }

    /// SEPARATE-2. Unless it has been given up, the boundary is then at the end of `keys`.
    fn replay_missed(
        &self,
        copy: &Tree,
        keys: Range<&[u8]>,
    ) -> Result<Option<MutexGuard<'_, Writer>>> {
        let (mut writer, mut left_bytes) = (self.writer.lock(), usize::MAX);
        loop {
            let Some(separation) = &mut writer.separation else { return Ok(None) };
            let missed = separation.missed.as_mut().expect("a slice is being copied");
            left_bytes = left_bytes.min(separation.missed_bytes).saturating_sub(REPLAY_STEP_BYTES);
            let mut replay = WriteBatch::default();
            while let Some(batch) = missed.pop_front_if(|_| separation.missed_bytes > left_bytes) {
                separation.missed_bytes -= batch.size_bytes();
                let within = batch.iter().filter_map(|it| clip(it, keys.clone()));
                within.for_each(|write| add_write(&mut replay, copy, write));
            }
            self.db().write_opt(replay, &self.unlogged)?;
            if missed.is_empty() {
                (separation.missed, separation.boundary) = (None, keys.end.to_vec());
                return Ok(Some(writer));
            }
            MutexGuard::bump(&mut writer);
        }
    }
}
