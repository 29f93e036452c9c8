//! The [`Store`] on RocksDB.
//!
//! S1. RocksDB's own log is off. A batch is never divided between flushes (`trees.rs`), and
//!     those take effect in order, so a crash keeps a prefix of whole batches.
//! S2. With any batch comes the *stamp*: how many writes the log had finished by then. It is
//!     kept under a key beyond all of the callers', which no scan shows. As the first key, it would
//!     make every flushed file of a bulk load overlap all that was loaded before.
//! S3. A read that was cut short for lack of a cached block is an error, never an absent key or
//!     the end of a scan.
//! S4. A store that is known to be damaged is never compacted, in this run or a later one. RocksDB takes
//!     no more writes once a compaction has met a bad block, and the rest may be somebody's last copy.

mod bisection;
mod bundle;
#[cfg(test)]
mod crash_tests;
mod edges;
#[cfg(test)]
mod file_tests;
mod flushed;
pub(crate) mod ingestion;
pub(super) mod leftovers;
mod links;
mod listings;
mod passing;
mod pieces;
mod separation;
mod snapshot;
#[cfg(test)]
mod tests;
pub(crate) mod trees;
pub(super) mod tuning;
mod writing;

use std::ffi::CStr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rocksdb::{Cache, DB, ErrorKind, InfoLogger, LogLevel, ReadOptions, WriteBatch, WriteOptions};

use self::leftovers::Leftovers;
use self::separation::Separation;
use self::snapshot::{Admission, DurableSnapshot};
use self::trees::{LastLevel, Tree, Trees};
use self::tuning::{
    FLUSHED_FILES, MANIFEST_LIMIT, MEMTABLES_MAX, NO_MANIFEST_GROWTH, Tuning, cache_bytes,
    divide_cache,
};
use self::writing::add_write;
use super::gaps::Gaps;
use super::pacing::{self, Arrears, Intake, Pacer};
use super::reclaim::Reclaimer;
use super::reserve::Footprint;
use super::rows::RowCache;
use super::shred::{Backlog, Purged};
use super::temporary::TemporaryFiles;
use super::uncompared::Uncompared;
use super::{Progress, StorageOptions, damaged, manifest};
use crate::disk::Disk;
use crate::files::StagedRows;
use crate::{
    Bundle, Error, Export, Owner, Reach, Result, Room, Snapshot, Staged, Store, StoreBatch,
    StoreWrite, TemporaryFile, Visit,
};

const STAMP_KEY: &[u8] = &[0xff; 16];
/// Even that and the routes.
const BEYOND_ALL: &[u8] = &[0xff; 32];
/// Beside RocksDB's own files. It says what was found (S4).
const DAMAGE_FILE: &str = "damage";
/// Of files and folders there that end with the run.
const DRAFT_PREFIX: &str = "ingesting-";
/// A tree that has shrunk to this part of a memtable is sent as rows, which then need none.
const MEMTABLE_BYTES_PER_SENT_BYTE: u64 = 4;

/// RocksDB warns of these, though nothing is wrong.
const OF_EVERY_INGESTED_FILE: [&str; 2] = ["Tail prefetch size", "opened without unique ID"];

/// About what it costs to wake a thread and to be woken by it.
const QUICK_READ_MAX: Duration = Duration::from_micros(60);
/// The time of a read is a moving average over about so many. One of 10 ms is too slow by itself.
const READS_AVERAGED: u64 = 128;

pub struct DurableStore {
    shared: Arc<Shared>,
    unlogged: WriteOptions,
    /// RocksDB refuses such a write where it would stall another.
    unlogged_or_refused: WriteOptions,
    progress: Arc<Progress>,
    /// Held for the whole of a write (K1).
    writer: Mutex<Writer>,
    slice_ended: Condvar,
    /// Whether large owners may have their own.
    has_files: AtomicBool,
    disk: Arc<Disk>,
    written_bytes: AtomicU64,
    pacer: Pacer,
    has_deleted: AtomicBool,
    has_compaction_lacked_room: Arc<AtomicBool>,
    /// Held while automatic compactions are switched on or off.
    awaits_room: Mutex<bool>,
    room: Mutex<Option<Room>>,
    temporary_files: Arc<TemporaryFiles>,
    damage_file: PathBuf,
    ingestion: ingestion::Ingestion,
    assemblies: pieces::Assemblies,
    pub(super) to_shred: Backlog,
    uncompared: Uncompared,
}

struct Writer {
    stamp: u64,
    /// Rows that the cache wants. That may take the disk, so it is left to a write that may wait.
    to_fetch: Vec<Vec<u8>>,
    separation: Option<Separation>,
}

struct Shared {
    trees: Arc<Trees>,
    rows: RowCache,
    gaps: Gaps,
    admission: Mutex<Admission>,
    blocks: Cache,
    block_bytes: AtomicUsize,
    /// Of both caches. It is held while they are resized.
    cache_bytes: Mutex<u64>,
    damage: SyncSender<Error>,
    known_damage: OnceLock<String>,
    reclaimer: Reclaimer,
    /// Of reading one row with leave to use the disk.
    read_nanos: AtomicU64,
}

impl Shared {
    fn reads_quickly(&self) -> bool {
        Duration::from_nanos(self.read_nanos.load(Ordering::Relaxed)) <= QUICK_READ_MAX
    }

    fn has_room_for_blocks(&self) -> bool {
        self.blocks.get_usage() < self.block_bytes.load(Ordering::Relaxed) / 2
    }

    fn note_read(&self, took: Duration) {
        let kept = self.read_nanos.load(Ordering::Relaxed) * (READS_AVERAGED - 1);
        self.read_nanos.store((kept + took.as_nanos() as u64) / READS_AVERAGED, Ordering::Relaxed);
    }

    /// A reader can only fail its own statement, so the scrubber is told as well.
    fn check<T>(&self, read: std::result::Result<T, impl Into<Error>>) -> Result<T> {
        read.map_err(Into::into).inspect_err(|error| {
            if let Error::Damaged(_) = error {
                _ = self.damage.try_send(error.clone());
            }
        })
    }
}

impl DurableStore {
    pub fn open(
        directory: &Path,
        options: &StorageOptions,
        create: bool,
        disk: Arc<Disk>,
        progress: Arc<Progress>,
        damage: SyncSender<Error>,
    ) -> Result<DurableStore> {
        if !create && !directory.join("CURRENT").try_exists()? {
            return damaged("the store is missing");
        }
        manifest::check(directory)?;
        let cache_bytes = cache_bytes(options);
        let (row_bytes, block_bytes) = divide_cache(cache_bytes, (0, cache_bytes));
        let blocks = Cache::new_hyper_clock_cache(block_bytes, 0);
        let pacer = Pacer::new(Instant::now());
        let damage_file = directory.join(DAMAGE_FILE);
        let known_damage = std::fs::read(&damage_file).map_or_else(
            |_| OnceLock::new(),
            |found| String::from_utf8_lossy(&found).into_owned().into(),
        );
        let ingestion = ingestion::Ingestion::open(directory)?;
        let mut has_compaction_lacked_room = Arc::default();
        let tuning = Tuning::new(options, &blocks, |tuning| {
            tuning.create_if_missing(create);
            has_compaction_lacked_room = super::no_room::forget_failures(tuning);
            pacer.govern(tuning);
            links::watch(tuning);
            tuning.set_disable_auto_compactions(known_damage.get().is_some()); // S4
            let disk = disk.clone();
            let observe = move |level, line: &str| observe(&disk, level, line);
            tuning.set_info_logger(InfoLogger::new_callback_logger(LogLevel::Info, observe));
        })?;
        let trees = Trees::open(directory, tuning, pacer.clone())?;
        let stamp = trees.db.get(STAMP_KEY)?.and_then(|stamp| stamp.try_into().ok());
        let uncompared = Uncompared::open(directory, trees.routes().own.keys().copied());
        let mut unlogged = WriteOptions::new();
        unlogged.disable_wal(true); // S1
        let mut unlogged_or_refused = WriteOptions::new();
        unlogged_or_refused.disable_wal(true);
        unlogged_or_refused.set_no_slowdown(true);
        let admission = Mutex::new(Admission::new());
        let stamp = stamp.map_or(0, u64::from_le_bytes);
        let rows = RowCache::new(row_bytes, options.merge);
        Ok(DurableStore {
            shared: Arc::new(Shared {
                trees,
                rows,
                gaps: Gaps::new(),
                admission,
                blocks,
                block_bytes: block_bytes.into(),
                cache_bytes: cache_bytes.into(),
                damage,
                known_damage,
                reclaimer: Reclaimer::default(),
                read_nanos: AtomicU64::new(2 * QUICK_READ_MAX.as_nanos() as u64),
            }),
            unlogged,
            unlogged_or_refused,
            progress,
            writer: Mutex::new(Writer { stamp, to_fetch: Vec::new(), separation: None }),
            slice_ended: Condvar::new(),
            has_files: AtomicBool::new(false),
            disk,
            written_bytes: AtomicU64::new(0),
            pacer,
            has_deleted: AtomicBool::new(false),
            has_compaction_lacked_room,
            awaits_room: Mutex::new(false),
            room: Mutex::default(),
            temporary_files: TemporaryFiles::new(directory),
            damage_file,
            ingestion,
            assemblies: Default::default(),
            to_shred: Backlog::open(directory),
            uncompared,
        })
    }

    fn db(&self) -> &DB {
        &self.shared.trees.db
    }

    pub fn known_damage(&self) -> Option<&str> {
        self.shared.known_damage.get().map(String::as_str)
    }

    /// S4. If the note is lost, the damage is found again.
    pub fn note_damage(&self, damage: &str) {
        if self.shared.known_damage.set(damage.to_owned()).is_ok() {
            self.switch_compactions(*self.awaits_room.lock());
            _ = std::fs::write(&self.damage_file, damage);
        }
    }

    pub fn stamp(&self) -> u64 {
        self.writer.lock().stamp
    }

    pub(super) fn footprint(&self) -> Footprint {
        Footprint {
            unflushed_bytes: self.counts(c"rocksdb.cur-size-all-mem-tables").sum(),
            live_bytes: self.counts(c"rocksdb.live-sst-files-size").sum(),
            ..Footprint::default()
        }
    }

    pub(super) fn note_room(&self, room: Room) {
        *self.room.lock() = Some(room);
        self.temporary_files.note_room(room);
        // RocksDB would try again each second, and each try takes all the room that the log has.
        let has_failed = self.has_compaction_lacked_room.swap(false, Ordering::Relaxed);
        let mut awaits_room = self.awaits_room.lock();
        let must_wait = !room.suffices_to_compact() && (has_failed || *awaits_room);
        if std::mem::replace(&mut *awaits_room, must_wait) != must_wait {
            self.switch_compactions(must_wait);
        }
    }

    fn switch_compactions(&self, awaits_room: bool) {
        let are_off = awaits_room || self.known_damage().is_some(); // S4
        self.shared.trees.routes().all().for_each(|it| it.switch_compactions(are_off));
    }

    /// For one that is new.
    fn review_compactions_of(&self, tree: &Tree) {
        let awaits_room = self.awaits_room.lock();
        let are_off = *awaits_room || self.known_damage().is_some(); // S4
        self.shared.trees.stall(|| tree.switch_compactions(are_off));
    }

    /// Of the files that owners share, and by how much that must grow for another to have become large.
    pub(super) fn shared_bytes(&self) -> (u64, u64) {
        let trees = &self.shared.trees;
        let has_files = self.has_files.load(Ordering::Relaxed);
        let bytes = if has_files { trees.routes().default.file_bytes() } else { 0 };
        (bytes, trees.tuning.memtable_bytes / 4)
    }

    /// Gives back the room of trees that have lost their routes. It blocks.
    pub(super) fn drop_retired(&self) -> Result<()> {
        if self.shared.trees.has_retired() { self.flush() } else { Ok(()) }
    }

    pub(super) fn review_pace(&self, has_room: bool) {
        let intake = Intake { batches: self.shared.rows.finished().0, bytes: self.written_bytes() };
        let full_memtables = self.counts(c"rocksdb.num-immutable-mem-table").fold(0, u64::max);
        let arrears = Arrears {
            memtables: full_memtables.saturating_sub(1),
            files: self.flushed_files().saturating_sub(FLUSHED_FILES),
        };
        self.pacer.review(Instant::now(), intake, arrears, has_room);
    }

    pub(super) fn review_cache(&self) {
        let Shared { rows, blocks, block_bytes, cache_bytes, .. } = &*self.shared;
        let bytes = cache_bytes.lock();
        let (for_rows, for_blocks) =
            divide_cache(*bytes, (rows.bytes(), blocks.get_usage() as u64));
        rows.resize(for_rows);
        blocks.clone().set_capacity(for_blocks);
        block_bytes.store(for_blocks, Ordering::Relaxed);
    }

    fn flushed_files(&self) -> u64 {
        self.counts(c"rocksdb.num-files-at-level0").fold(0, u64::max)
    }

    /// Whether anything was deleted since the last call.
    pub(super) fn take_deletions(&self) -> bool {
        self.has_deleted.swap(false, Ordering::Relaxed)
    }

    /// Drops all that is dead and that no snapshot sees. It blocks.
    pub(super) fn compact(&self) {
        if self.known_damage().is_some() {
            return; // S4
        }
        // RocksDB logs a failure, and more garbage brings another try.
        for tree in self.shared.trees.routes().all() {
            _ = self.shared.trees.compact(tree, None, LastLevel::Stays);
        }
    }

    /// Those that can be compacted away now.
    pub(super) fn ready_to_shred(&self) -> Vec<Purged> {
        let has_snapshots = self.count(c"rocksdb.num-snapshots") > 0;
        let oldest = has_snapshots.then(|| self.count(c"rocksdb.oldest-snapshot-sequence"));
        let mut ranges = self.to_shred.ready(oldest);
        ranges.retain(|_| self.known_damage().is_none()); // S4
        ranges
    }

    /// SHRED-3. Whether anything of the range's owner is on its way into the store, or out of it.
    pub(super) fn has_in_passing(&self, keys: &Range<Vec<u8>>) -> Result<bool> {
        let Some(owner) = Owner::of(&keys.start) else { return Ok(false) };
        let prefix = draft_prefix(owner);
        for entry in self.db().path().read_dir()? {
            if entry?.file_name().to_string_lossy().starts_with(&prefix) {
                return Ok(true);
            }
        }
        Ok(self.shared.trees.has_unrouted(owner))
    }

    /// A manifest has the first and the last key of every file since it was begun. It blocks.
    pub(super) fn begin_manifest(&self) -> Result<()> {
        let (trees, folder) = (&self.shared.trees, self.db().path());
        trees.set_options(NO_MANIFEST_GROWTH);
        let begin = || {
            let (former, writer) = (manifest::name(folder)?, self.writer.lock());
            // So that there is something to flush.
            self.db().put_opt(STAMP_KEY, writer.stamp.to_le_bytes(), &self.unlogged)?;
            drop(writer);
            self.flush()?;
            let is_begun = manifest::name(folder)? != former;
            is_begun.then_some(()).ok_or_else(|| Error::Io("no new manifest was begun".into()))
        };
        let outcome = begin();
        trees.set_options(MANIFEST_LIMIT);
        outcome
    }

    pub(super) fn sweep(&self, leftovers: &mut Leftovers) -> Result<bool> {
        leftovers.sweep(self.db())
    }

    /// Rewrites every shared file that has keys of this range. It blocks.
    pub(super) fn rewrite(&self, keys: &Range<Vec<u8>>) -> Result<()> {
        let default = self.shared.trees.routes().default.clone();
        self.shared.trees.compact(&default, Some(keys), LastLevel::IsRewritten)
    }

    fn count(&self, property: &CStr) -> u64 {
        self.db().property_int_value(property).ok().flatten().unwrap_or(0)
    }

    /// Of each tree.
    fn counts(&self, property: &CStr) -> impl Iterator<Item = u64> {
        Vec::from_iter(self.shared.trees.routes().all().map(|it| it.count(property))).into_iter()
    }

    /// Of all trees.
    pub(super) fn file_names(&self) -> Result<Vec<String>> {
        let files = self.db().live_files()?.into_iter();
        Ok(files.map(|it| it.name.trim_start_matches('/').into()).collect())
    }

    /// Reads what a scan does not, such as its filter, unless the store has done with that file.
    pub(super) fn verify_file(&self, name: &String) -> Result<()> {
        match trees::check_opening(&self.db().path().join(name)) {
            Err(_) if !self.file_names()?.contains(name) => Ok(()),
            outcome => self.shared.check(outcome),
        }
    }

    /// Reads from `start` on, and keeps nothing. A block that is not cached meets its checksum.
    pub fn verify(&self, start: &[u8], visit: &mut Visit<'_>) -> Result<()> {
        let routes = self.shared.trees.routes();
        for (owner, keys) in routes.divide(start..BEYOND_ALL) {
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            options.set_iterate_upper_bound(keys.end);
            let mut rows = self.db().raw_iterator_cf_opt(routes.of(owner), options);
            rows.seek(keys.start);
            while let Some((key, value)) = rows.item() {
                if visit(key, value).is_break() {
                    return Ok(());
                }
                rows.next();
            }
            self.shared.check(rows.status())?;
        }
        Ok(())
    }
}

fn draft_prefix(owner: Owner) -> String {
    format!("{DRAFT_PREFIX}{:x}-", owner.0)
}

/// RocksDB reports each file on the thread that wrote it, before the file counts and with no lock
/// held. That is the one place where the bindings let us make it wait for the simulated disk.
/// It reports the start of a flush or a compaction on that thread too.
fn observe(disk: &Disk, level: LogLevel, line: &str) {
    if let Some(bytes) = created_file_bytes(line) {
        disk.flush(bytes, || ());
        // Its directory, and the manifest.
        disk.flush(0, || ());
        disk.flush(0, || ());
    } else if line.contains(r#""flush_started""#) || line.contains(r#""compaction_started""#) {
        pacing::lower_priority();
    } else if matches!(level, LogLevel::Warn | LogLevel::Error | LogLevel::Fatal)
        && !OF_EVERY_INGESTED_FILE.iter().any(|it| line.contains(it))
    {
        tracing::warn!("store: {}", line.trim_end());
    }
}

fn created_file_bytes(line: &str) -> Option<u64> {
    let (_, event) = line.split_once(r#""event": "table_file_creation""#)?;
    let (_, size) = event.split_once(r#""file_size": "#)?;
    size.split(',').next()?.parse().ok()
}

impl Store for DurableStore {
    fn write(&self, batch: StoreBatch) -> Result<()> {
        let mut writer = self.writer.lock();
        self.slice_ended.wait_while(&mut writer, |writer| {
            writer.separation.as_ref().is_some_and(|it| it.holds_up(&batch))
        });
        self.write_as(&mut writer, &batch, &self.unlogged)?;
        let hot = std::mem::take(&mut writer.to_fetch);
        drop(writer);
        hot.iter().try_for_each(|key| self.snapshot().get(key, Reach::Disk).map(drop))
    }

    fn try_write(&self, batch: &StoreBatch) -> Result<bool> {
        let erases = batch.iter().any(|write| matches!(write, StoreWrite::DeleteRange { .. }));
        let may_wait = erases || self.shared.trees.may_stall();
        let writer = self.writer.try_lock().filter(|it| !may_wait && it.to_fetch.is_empty());
        let Some(mut writer) = writer else { return Ok(false) };
        match self.write_as(&mut writer, batch, &self.unlogged_or_refused) {
            Ok(()) => Ok(true),
            Err(error) if error.kind() == ErrorKind::Incomplete => {
                self.shared.rows.abandon_write(batch);
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        Arc::new(DurableSnapshot::take(self.shared.clone()))
    }

    fn flush(&self) -> Result<()> {
        self.pacer.hurry(|| self.flush_gently())
    }

    fn flush_gently(&self) -> Result<()> {
        let stamp = self.stamp();
        // RocksDB takes no more writes after this fails, and whoever asked may not stop the node.
        let flushed = self.shared.trees.flush();
        flushed.inspect_err(|error| _ = self.shared.damage.try_send(error.clone()))?;
        self.progress.store_flushed.fetch_max(stamp, Ordering::AcqRel);
        Ok(())
    }

    fn write_sorted(&self, file: &mut crate::SortedFile, batch: StoreBatch) -> Result<()> {
        if self.append(file, &batch)? { Ok(()) } else { self.write(batch) }
    }

    fn ingest(&self, file: crate::SortedFile) -> Result<()> {
        self.take_in(file)
    }

    fn assemble(&self, file: &crate::PiecedFile) -> Result<crate::Assembled> {
        Ok(self.assemble_ahead(file)?)
    }

    fn ingest_pieces(&self, file: &crate::PiecedFile) -> Result<()> {
        self.take_in_pieces(file)
    }

    fn expect(&self, owner: Owner, bytes: u64) -> Result<()> {
        if self.gives_own_files(bytes) { self.separate_at_once(owner) } else { Ok(()) }
    }

    fn allow_own_files(&self) {
        self.has_files.store(true, Ordering::Relaxed);
    }

    fn has_own_files(&self, owner: Owner) -> bool {
        let trees = &self.shared.trees;
        let least_bytes = trees.tuning.memtable_bytes / MEMTABLE_BYTES_PER_SENT_BYTE;
        trees.routes().own.get(&owner).is_some_and(|it| it.file_bytes() >= least_bytes)
    }

    fn export(&self, owner: Owner) -> Result<Option<Export>> {
        // One that loses its route meanwhile has the files of some batch.
        let tree = self.shared.trees.routes().own.get(&owner).cloned();
        let export = tree.map(|it| self.flush().and_then(|()| self.link_files(owner, &it)));
        Ok(export.transpose()?.filter(|it| !it.files.is_empty()))
    }

    fn report_damage(&self, error: Error) {
        _ = self.shared.check::<()>(Err(error));
    }

    fn new_bundle(&self, owner: Owner) -> Result<Arc<dyn Bundle>> {
        Ok(Arc::new(self.empty_bundle(owner)?))
    }

    fn adopt(&self, Staged { owner, rows }: Staged) -> Result<()> {
        let StagedRows::Durable(rows) = rows else { panic!("another store has staged them") };
        let writer = self.writer.lock();
        self.replace_rows(writer, (owner, rows.into_tree()), self.new_batch())
    }

    fn gives_own_files(&self, bytes: u64) -> bool {
        self.is_large(bytes) && self.may_separate(bytes)
    }

    fn keep(&self, Staged { owner, rows }: Staged, tag: u64) -> Result<()> {
        let StagedRows::Durable(rows) = rows else { panic!("another store has staged them") };
        let (mut writer, mut batch) = (self.writer.lock(), self.new_batch());
        if self.kept_tag(owner) < Some(tag) {
            batch.discard_kept(owner);
            batch.keep(owner, Some((tag, rows.into_tree())));
        }
        Ok(self.finish_write(&mut writer, batch, &self.unlogged)?)
    }

    fn kept_tag(&self, owner: Owner) -> Option<u64> {
        self.shared.trees.routes().kept.get(&owner).map(|(tag, _)| *tag)
    }

    fn scan_kept(&self, owner: Owner, visit: &mut Visit<'_>) -> Result<Option<u64>> {
        let kept = self.shared.trees.routes().kept.get(&owner).cloned();
        let (Some((tag, tree)), mut options) = (kept, ReadOptions::default()) else {
            return Ok(None);
        };
        options.fill_cache(false);
        let mut rows = self.db().raw_iterator_cf_opt(&*tree, options);
        rows.seek_to_first();
        while rows.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            rows.next();
        }
        self.shared.check(rows.status()).map(|()| Some(tag))
    }

    fn discard_kept(&self, owner: Owner, tag: u64) -> Result<()> {
        let is_due = || self.kept_tag(owner).is_some_and(|kept| kept < tag);
        let Some(mut writer) = is_due().then(|| self.writer.lock()).filter(|_| is_due()) else {
            return Ok(());
        };
        let mut batch = self.new_batch();
        batch.discard_kept(owner);
        Ok(self.finish_write(&mut writer, batch, &self.unlogged)?)
    }

    fn adopt_kept(&self, owner: Owner, puts: StoreBatch) -> Result<()> {
        let (writer, mut batch, mut over) =
            (self.writer.lock(), self.new_batch(), WriteBatch::default());
        let tree = batch.keep(owner, None).ok_or_else(|| Error::Io("no rows are kept".into()))?;
        // Before the route, so that no snapshot sees the one without the other (TREE-4).
        puts.iter().for_each(|write| add_write(&mut over, &tree, write));
        self.db().write_opt(over, &self.unlogged)?;
        self.replace_rows(writer, (owner, tree), batch)
    }

    fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    fn temporary_file(&self) -> Result<Box<dyn TemporaryFile>> {
        self.temporary_files.create()
    }

    fn list_set_aside(&self) -> Result<std::collections::BTreeMap<String, u64>> {
        super::aside::list(self.db().path())
    }

    fn read_set_aside(&self, name: &str) -> Result<Box<dyn std::io::Read>> {
        super::aside::read(self.db().path(), name)
    }

    fn remove_set_aside(&self, name: &str) -> Result<()> {
        super::aside::remove(self.db().path(), name)
    }

    fn set_aside(&self, name: &str, fill: &mut crate::Fill<'_>) -> Result<()> {
        super::aside::keep(self.db().path(), name, fill)
    }

    fn shred(&self, keys: Range<&[u8]>) {
        let sequence = self.db().latest_sequence_number();
        self.to_shred.add(keys.start.to_vec()..keys.end.to_vec(), sequence);
    }

    fn has_shredded(&self, keys: Range<&[u8]>) -> bool {
        self.to_shred.is_done(&(keys.start.to_vec()..keys.end.to_vec()))
    }

    fn forget_shredded(&self, keys: Range<&[u8]>) {
        self.to_shred.forget(&(keys.start.to_vec()..keys.end.to_vec()));
    }

    fn uncompared(&self) -> Vec<Owner> {
        self.uncompared.owners()
    }

    fn note_compared(&self, owner: Owner) {
        self.uncompared.remove(owner);
    }

    fn is_shredding(&self) -> bool {
        !self.to_shred.ready(None).is_empty() || self.shared.trees.has_retired()
    }

    fn room(&self) -> Option<Room> {
        *self.room.lock()
    }

    fn reads_quickly(&self) -> bool {
        self.shared.reads_quickly()
    }

    fn resize_cache(&self, bytes: u64) {
        *self.shared.cache_bytes.lock() = bytes;
        self.review_cache();
    }

    fn has_room_for_rows(&self) -> bool {
        self.shared.rows.has_room()
    }

    fn is_behind(&self) -> bool {
        self.flushed_files() >= 2 * FLUSHED_FILES
            || self
                .counts(c"rocksdb.num-immutable-mem-table")
                .any(|it| it >= MEMTABLES_MAX as u64 / 2)
    }
}

/// Whether an error of RocksDB's tells of a missing file or a bad sector. The latter from a write or a flush only stops the node.
fn is_unreadable(error: &str) -> bool {
    error.contains("No such file or directory")
        || error.contains("Input/output error")
            && ["While pread", "While reading file"].iter().any(|read| error.contains(read))
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Error {
        match error.kind() {
            ErrorKind::Incomplete => Error::NotInMemory,
            ErrorKind::Corruption => Error::Damaged(format!("in the store: {error}")),
            ErrorKind::IOError if is_unreadable(error.as_ref()) => {
                Error::Damaged(format!("in the store: {error}"))
            }
            _ => Error::Io(error.into_string()),
        }
    }
}
