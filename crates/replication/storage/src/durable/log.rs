//! The [`Log`] on `raft-engine`.
//!
//! D1. A write is one batch, synced before it returns. The engine syncs no empty batch, and none
//!     is empty, since each ends with a [`Seal`].
//! D2. Recovery may cut off only what the newest seal does not vouch for, which is the last write.
//!     If anything else is unreadable or missing, the log is damaged, and is left as it was found.
//! D3. What recovery read is synced before anyone sees it: it may have come from the page cache (`tail.rs`).
//! D4. A file is deleted only after what is needed of it, and then a seal without it, are synced.
//! D5. Dropped entries stay dropped. The engine forgets a truncation when it deletes the file that
//!     held it, and then revives the entries that it had moved to its rewrite queue. So a group
//!     keeps its *floor*, below which it has no entries, and recovery truncates to it again.
//! D6. A read that fails beside `reclaim` proves nothing, and is repeated after it.
//! D7. The engine copies the entries of old files before it gives those up. So `reclaim` waits while
//!     most of the log was appended since entries were last dropped: the next truncation frees that uncopied.
//! D8. When it is made to, the engine gives files up without regard to a write that is under way. So none is.
//! D9. The engine cleans its files of copies when most of their items are dead. Idle groups have many small
//!     ones that never die, so `reclaim` also goes by bytes.
//! D10. Once a change to the files has failed, whoever made it, no other is made, and the node must exit.
//! D11. Damage that upkeep finds raises the alarm, and the node serves on until it can be rebuilt.
//!     Nothing is copied from then on.
//! D12. The engine cannot bear that an entry is replaced while it is copied. So such a write waits.
//!
//! The engine caches the block that each thread read last, by its position alone: one thread must
//! not read from two logs.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::SyncSender;

use parking_lot::{Condvar, Mutex, MutexGuard};
use raft_engine::env::FileSystem;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use rookery_runtime::panic::{Panicked, contain_call};
use rustc_hash::FxHashMap;

use super::files::Files;
use super::reserve::Volume;
use super::seal::{FileId, Seal};
use super::{Progress, damaged, tail};
use crate::disk::Disk;
use crate::{Entry, Error, GroupId, Log, LogWrite, Result};

const RECORD_KEY: &[u8] = b"r";
const FLOOR_KEY: &[u8] = b"f";
const SEAL_KEY: &[u8] = b"s";
/// The seal needs some group. Erasing that one does no harm, since the seal is written after.
const SEAL_GROUP: u64 = 0;
/// The floor of a group that has no entries.
const ABOVE_ALL: u64 = u64::MAX;
/// Only bulk loads are compressed: ordinary commits are short of processor time, not of bytes.
const COMPRESS_FROM_BYTES: u64 = 128 << 10;
/// The size of a group's entries is estimated from so many.
const SAMPLED_ENTRIES: u64 = 8;
const VERIFIED_BYTES_PER_READ: usize = 1 << 20;

pub struct LogOptions {
    pub directory: PathBuf,
    pub create: bool,
    pub salt: [u8; 16],
    pub file_bytes: u64,
    pub total_bytes: u64,
    /// The latest write to the log that the store's contents may depend on.
    pub store_stamp: u64,
    /// Hears of all damage, and of the failures of upkeep.
    pub alarm: SyncSender<Error>,
}

/// D12. While entries are copied: for each group written since, where its entries ended before.
type CopiedEnds = Option<FxHashMap<GroupId, u64>>;

pub struct DurableLog<F: FileSystem> {
    engine: Engine<Files<F>>,
    files: Arc<Files<F>>,
    disk: Arc<Disk>,
    options: LogOptions,
    progress: Arc<Progress>,
    writing: Mutex<CopiedEnds>,
    copy_ended: Condvar,
    /// D11.
    is_damaged: AtomicBool,
    /// D9. By how much the copies exceeded the estimate, when they had last been cleaned.
    reclaiming: Mutex<u64>,
    /// D7. As they are on the disk.
    appended_bytes: AtomicU64,
}

struct RaftEntries;

impl MessageExt for RaftEntries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl<F: FileSystem + 'static> DurableLog<F> {
    pub fn open(
        options: LogOptions,
        file_system: F,
        disk: Arc<Disk>,
        progress: Arc<Progress>,
    ) -> Result<DurableLog<F>> {
        let mut newest = Seal::default();
        if !options.create {
            newest = Seal::find(&options.directory, &options.salt)?;
            newest.adopt_files(&options.directory)?;
            tail::settle(&options.directory, &newest.extents, &file_system)?; // D3
        }
        let Some(dir) = options.directory.to_str().map(str::to_owned) else {
            return Err(Error::Io("the path of the data directory is not UTF-8".into()));
        };
        let config = Config {
            dir,
            target_file_size: ReadableSize(options.file_bytes),
            purge_threshold: ReadableSize(options.total_bytes),
            batch_compression_threshold: ReadableSize(COMPRESS_FROM_BYTES),
            recovery_read_block_size: ReadableSize::kb(256),
            // A recycled file would be full of old seals.
            enable_log_recycle: false,
            ..Config::default()
        };
        let files = Arc::new(Files::new(file_system, disk.clone(), newest.extents));
        let engine = Engine::open_with_file_system(config, files.clone())?;
        let (writing, copy_ended, is_damaged, reclaiming, appended_bytes) = Default::default();
        let log = DurableLog {
            engine,
            files,
            disk,
            options,
            progress,
            writing,
            copy_ended,
            is_damaged,
            reclaiming,
            appended_bytes,
        };
        log.resume(&newest)?;
        Ok(log)
    }

    fn resume(&self, newest: &Seal) -> Result<()> {
        let recovered = self.engine.get(SEAL_GROUP, SEAL_KEY);
        let recovered = recovered.and_then(|seal| Seal::decode(&seal[self.options.salt.len()..]));
        let log_writes = recovered.unwrap_or_default().log_writes;
        if self.options.store_stamp > log_writes {
            return damaged("the log is older than the store"); // P1
        }
        if self.options.store_stamp < newest.store_flushed {
            return damaged("the store is older than the log"); // P2
        }
        self.progress.log_writes.store(log_writes, Ordering::Release);
        self.progress.store_flushed.store(newest.store_flushed, Ordering::Release);

        let mut batch = LogBatch::default();
        for group in self.engine.raft_groups() {
            let floor = self.engine.get(group, FLOOR_KEY).and_then(|floor| floor.try_into().ok());
            let floor = floor.map_or(0, u64::from_le_bytes);
            if self.engine.first_index(group).is_some_and(|first| first < floor) {
                batch.add_command(group, Command::Compact { index: floor }); // D5
            }
        }
        self.commit(batch, self.writing.lock())?;
        self.delete_unneeded_files()
    }

    /// Returns how many bytes were written.
    fn commit(&self, mut batch: LogBatch, _writing: MutexGuard<CopiedEnds>) -> Result<u64> {
        let seal = Seal {
            log_writes: self.progress.log_writes.load(Ordering::Acquire) + 1,
            store_flushed: self.progress.store_flushed.load(Ordering::Acquire),
            extents: self.files.extents(),
        };
        batch.put(SEAL_GROUP, SEAL_KEY.to_vec(), seal.encode(&self.options.salt))?;
        let bytes = self.change(|| Ok(self.engine.write(&mut batch, true)?))?; // D1
        self.progress.log_writes.store(seal.log_writes, Ordering::Release);
        Ok(bytes as u64)
    }

    /// D10. Every call that has the engine change its files goes through here. It tells of some failures by a panic.
    fn change<T>(&self, call: impl FnOnce() -> Result<T>) -> Result<T> {
        self.files.poison.check()?;
        let outcome = contain_call(call);
        let outcome =
            outcome.unwrap_or_else(|Panicked| Err(Error::Io("its engine gave up".into())));
        if let Err(Error::Io(reason)) = &outcome {
            self.files.poison.set(reason);
        }
        self.files.poison.check().map_err(Error::from).and(outcome)
    }

    /// D12. The same for a call that copies entries.
    fn copy(&self, call: impl FnOnce() -> Result<()>) -> Result<()> {
        *self.writing.lock() = Some(FxHashMap::default());
        let outcome = self.change(call);
        *self.writing.lock() = None;
        self.copy_ended.notify_all();
        outcome
    }

    /// D12.
    fn await_turn(&self, first_indexes: &[(GroupId, u64)]) -> MutexGuard<'_, CopiedEnds> {
        let mut writing = self.writing.lock();
        self.copy_ended.wait_while(&mut writing, |ends| {
            let Some(ends) = ends else { return false };
            let mut end = |group| *ends.entry(group).or_insert_with(|| self.held(group).end);
            first_indexes.iter().any(|&(group, first)| first < end(group))
        });
        writing
    }

    /// Reads every entry. Recovery does not, and the engine panics if it is made to copy a bad one.
    pub fn verify(&self) -> Result<()> {
        self.read_all(|group, indexes| {
            Ok(self.entries(group, indexes, VERIFIED_BYTES_PER_READ)?.unwrap_or_default())
        })
    }

    /// The same for one who holds `reclaiming`.
    fn verify_before_copying(&self) -> Result<()> {
        self.read_all(|group, indexes| Ok(self.fetch(group, &indexes, VERIFIED_BYTES_PER_READ)?))
    }

    fn read_all(&self, read: impl Fn(GroupId, Range<u64>) -> Result<Vec<Entry>>) -> Result<()> {
        for group in self.engine.raft_groups().into_iter().map(GroupId) {
            let mut unread = self.held(group);
            while !unread.is_empty() {
                let count = read(group, unread.clone())?.len().max(1) as u64;
                unread.start = self.held(group).start.max(unread.start + count);
            }
        }
        Ok(())
    }

    /// D10, D11.
    fn reported<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| {
            let is_damage = matches!(error, Error::Damaged(_));
            self.is_damaged.fetch_or(is_damage, Ordering::Relaxed);
            if is_damage || self.files.poison.check().is_err() {
                _ = self.options.alarm.try_send(error.clone());
            }
        })
    }

    /// In the files of new writes, and in those of the copies.
    fn queue_bytes(&self) -> [u64; 2] {
        let mut bytes = [0; 2];
        for file in FileId::list(&self.options.directory).unwrap_or_default() {
            let metadata = self.options.directory.join(file.name()).metadata();
            bytes[file.queue] += metadata.map_or(0, |it| it.len());
        }
        bytes
    }

    /// About how much more `reclaim` may copy than it would of a log of the usual size.
    pub fn uncopied_bytes(&self) -> u64 {
        let [new_bytes, copied_bytes] = self.queue_bytes();
        new_bytes.saturating_sub(self.options.total_bytes + copied_bytes)
    }

    /// D7.
    fn awaits_truncation(&self) -> bool {
        let twice_bytes = 2 * self.appended_bytes.load(Ordering::Relaxed);
        twice_bytes > self.options.total_bytes && twice_bytes > self.queue_bytes()[0]
    }

    /// All that [`DurableLog::rewrite`] may have to copy.
    pub fn file_bytes(&self) -> u64 {
        self.queue_bytes().iter().sum()
    }

    /// Copies what is needed to new files, and deletes the old ones with every entry that was dropped
    /// before the call. Writes wait only while files are opened and closed.
    pub fn rewrite(&self) -> Result<()> {
        self.reported(self.copy_everything())
    }

    fn copy_everything(&self) -> Result<()> {
        /// The engine's number for the step that copies, after which it would give files up (D8).
        const COPYING: u64 = 2;
        let (_reclaiming, purger) = (self.reclaiming.lock(), self.engine.purge_manager());
        let begin_new_files = || {
            let _writing = self.writing.lock(); // D8
            self.change(|| {
                purger.must_purge_all_stale();
                Ok(self.engine.file_span(LogQueue::Append).1 - 1)
            })
        };
        self.verify_before_copying()?; // D11
        let last_closed = begin_new_files()?;
        self.copy(|| {
            purger.must_rewrite_append_queue(Some(last_closed), Some(COPYING));
            Ok(())
        })?;
        begin_new_files()?;
        self.renew_copies()
    }

    /// Copies what is needed of the copies, and deletes their old files.
    fn renew_copies(&self) -> Result<()> {
        self.copy(|| {
            self.engine.purge_manager().must_rewrite_rewrite_queue();
            Ok(())
        })?;
        self.commit(LogBatch::default(), self.writing.lock())?; // D4
        self.delete_unneeded_files()
    }

    fn give_old_files_up(&self) -> Result<()> {
        let mut reclaiming = self.reclaiming.lock();
        let first_files = || self.files.extents().map(|extent| extent.first_file);
        let before = first_files();
        // The engine names groups that hold old files up. If they go on doing so it moves them.
        self.copy(|| Ok(self.engine.purge_expired_files().map(drop)?))?;
        if first_files() != before {
            self.commit(LogBatch::default(), self.writing.lock())?; // D4
            self.delete_unneeded_files()?;
        }
        self.clean_copies(&mut reclaiming)
    }

    /// D9.
    fn clean_copies(&self, unexplained_bytes: &mut u64) -> Result<()> {
        let copied_bytes = self.queue_bytes()[1];
        let is_mostly_dead = |live: u64| copied_bytes > self.options.file_bytes + 2 * live;
        // The node must exit if this fills the disk (D10).
        let has_room =
            || Volume::of(&self.options.directory).is_ok_and(|it| it.free_bytes > copied_bytes);
        if is_mostly_dead(*unexplained_bytes) && has_room() {
            let entry_bytes = self.estimate_entry_bytes()?;
            if is_mostly_dead(entry_bytes + *unexplained_bytes) {
                self.verify_before_copying()?;
                self.renew_copies()?;
                *unexplained_bytes = self.queue_bytes()[1].saturating_sub(entry_bytes);
            }
        }
        Ok(())
    }

    fn estimate_entry_bytes(&self) -> Result<u64> {
        let mut bytes = 0;
        for group in self.engine.raft_groups().into_iter().map(GroupId) {
            let held = self.held(group);
            let stride = (held.end - held.start).div_ceil(SAMPLED_ENTRIES) | 1;
            for index in held.step_by(stride as usize) {
                let sample = self.fetch(group, &(index..index + 1), 0)?;
                bytes += sample.first().map_or(0, |it| it.data.len() as u64) * stride;
            }
        }
        Ok(bytes)
    }

    fn delete_unneeded_files(&self) -> Result<()> {
        let extents = self.files.extents();
        for file in FileId::list(&self.options.directory)? {
            if file.number < extents[file.queue].first_file {
                self.files.real.delete(self.options.directory.join(file.name()))?;
            }
        }
        Ok(())
    }

    /// The indexes of the group's entries.
    fn held(&self, group: GroupId) -> Range<u64> {
        let span = self.engine.first_index(group.0).zip(self.engine.last_index(group.0));
        span.map_or(0..0, |(first, last)| first..last + 1)
    }

    fn fetch(
        &self,
        group: GroupId,
        indexes: &Range<u64>,
        bytes_max: usize,
    ) -> raft_engine::Result<Vec<Entry>> {
        use raft_engine::Error::{Corruption, EntryCompacted, EntryNotFound, Other};
        loop {
            let held = self.held(group);
            let mut entries = Vec::new();
            if indexes.is_empty() || !held.contains(&indexes.start) {
                return Ok(entries);
            }
            let (start, end, limit) = (indexes.start, indexes.end.min(held.end), Some(bytes_max));
            let fetched = contain_call(|| {
                self.engine.fetch_entries_to::<RaftEntries>(
                    group.0,
                    start,
                    end,
                    limit,
                    &mut entries,
                )
            });
            // No checksum covers the bit that says whether a batch is compressed.
            match fetched.unwrap_or_else(|Panicked| Err(Corruption("a malformed batch".into()))) {
                Err(EntryCompacted | EntryNotFound) => {} // A write came in between.
                Err(Other(decompression)) => return Err(Corruption(decompression.to_string())),
                outcome => return outcome.map(|_| entries),
            }
        }
    }
}

/// Adds `write` to `batch`, and brings `held`, the indexes of its group's entries, up to date.
fn encode(write: LogWrite, held: &mut Range<u64>, batch: &mut LogBatch) -> Result<()> {
    let set_floor = |batch: &mut LogBatch, group: GroupId, floor: u64| {
        batch.put(group.0, FLOOR_KEY.to_vec(), floor.to_le_bytes().to_vec())
    };
    match write {
        LogWrite::Append { group, entries } => {
            let Some(first) = entries.first().map(|entry| entry.index) else { return Ok(()) };
            // Checked before the write, or the engine would panic at every recovery as well.
            assert!(held.is_empty() || first <= held.end, "an append left a gap");
            if held.is_empty() || first < held.start {
                batch.add_command(group.0, Command::Compact { index: ABOVE_ALL });
                set_floor(batch, group, first)?;
                held.start = first;
            }
            held.end = first + entries.len() as u64;
            batch.add_entries::<RaftEntries>(group.0, &entries)?;
        }
        LogWrite::Record { group, record } => batch.put(group.0, RECORD_KEY.to_vec(), record)?,
        LogWrite::Truncate { group, index } => {
            if !held.is_empty() && index > held.start {
                held.start = if index < held.end { index } else { ABOVE_ALL };
                batch.add_command(group.0, Command::Compact { index: held.start });
                set_floor(batch, group, held.start)?;
            }
        }
        LogWrite::Erase { group } => {
            batch.add_command(group.0, Command::Clean);
            *held = 0..0;
        }
    }
    Ok(())
}

impl<F: FileSystem + 'static> Log for DurableLog<F> {
    fn write(&self, writes: Vec<LogWrite>) -> Result<()> {
        self.disk.activity.lock().note_entries(&writes);
        if writes.is_empty() {
            return Ok(());
        }
        let mut batch = LogBatch::with_capacity(writes.len() + 1);
        let (mut held, mut appends, mut drops) = (FxHashMap::default(), false, false);
        let mut first_indexes = Vec::with_capacity(writes.len());
        for write in writes {
            appends |= matches!(write, LogWrite::Append { .. });
            drops |= matches!(write, LogWrite::Truncate { .. } | LogWrite::Erase { .. });
            let (LogWrite::Append { group, .. }
            | LogWrite::Record { group, .. }
            | LogWrite::Truncate { group, .. }
            | LogWrite::Erase { group }) = write;
            let first = match &write {
                LogWrite::Append { entries, .. } => entries.first(),
                _ => None,
            };
            first_indexes.push((group, first.map_or(ABOVE_ALL, |entry| entry.index)));
            encode(write, held.entry(group).or_insert_with(|| self.held(group)), &mut batch)?;
        }
        let bytes = self.commit(batch, self.await_turn(&first_indexes))?;
        if drops {
            self.appended_bytes.store(0, Ordering::Relaxed);
        } else if appends {
            self.appended_bytes.fetch_add(bytes, Ordering::Relaxed);
        }
        Ok(())
    }

    fn groups(&self) -> Vec<GroupId> {
        let mut groups: Vec<_> = self.engine.raft_groups().into_iter().map(GroupId).collect();
        groups.retain(|&group| self.record(group).is_some());
        groups.sort();
        groups
    }

    fn record(&self, group: GroupId) -> Option<Vec<u8>> {
        self.engine.get(group.0, RECORD_KEY)
    }

    fn entries(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Vec<Entry>>> {
        let entries = self.fetch(group, &indexes, bytes_max).or_else(|_| {
            let _reclaiming = self.reclaiming.lock(); // D6
            self.fetch(group, &indexes, bytes_max)
        });
        let entries = self.reported(entries.map_err(Error::from))?;
        Ok(Some(entries).filter(|entries| !entries.is_empty()))
    }

    fn reclaim(&self) -> Result<()> {
        if self.awaits_truncation() {
            return Ok(());
        }
        if self.is_damaged.load(Ordering::Relaxed) {
            return Ok(()); // D11
        }
        match self.reported(self.give_old_files_up()) {
            Err(Error::Damaged(_)) => Ok(()),
            outcome => outcome,
        }
    }
}

impl From<raft_engine::Error> for Error {
    fn from(error: raft_engine::Error) -> Error {
        use raft_engine::Error::{Codec, Corruption, Io, Protobuf};
        match error {
            Io(error) if error.to_string() == "pread" => super::unreadable(error),
            Io(error) => error.into(),
            Corruption(_) | Codec(_) | Protobuf(_) => {
                Error::Damaged(format!("in the log: {error}"))
            }
            _ => Error::Io(error.to_string()),
        }
    }
}
