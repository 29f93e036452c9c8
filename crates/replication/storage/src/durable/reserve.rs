//! Measuring the [`Room`] on a node's disk, and making more of it when it is short.
//!
//! The free space overstates it. What the memtables hold is yet to be written, and a compaction writes
//! its files before it removes the old ones. Both are set aside first, and then the *reserve*, which is
//! for the writes that are never refused. What a long log may have to copy comes out of the room above that.
//!
//! Another program can still fill the disk. So a disk that is not ample has a *ballast*: a file that holds
//! nothing, and is removed by a node that would otherwise have no room to start.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raft_engine::env::DefaultFileSystem;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::log::DurableLog;
use super::reclaim;
use super::shred::Purged;
use super::store::DurableStore;
use super::store::leftovers::Leftovers;
use crate::{Log, Room, Store};

const BALLAST: &str = "reserve";
const BALLAST_BYTES_MAX: u64 = 64 << 20;
const DISK_BYTES_PER_RESERVE_BYTE: u64 = 8;
const RESERVE_BYTES: RangeInclusive<u64> = 16 << 20..=1 << 30;
/// In a small store one compaction may rewrite everything. In a large one they take about this much.
const COMPACTION_BYTES_MAX: u64 = 1 << 30;
/// Between measurements, of a disk that is nearly full and of one that is ample.
const MEASURING_PAUSE: RangeInclusive<Duration> =
    Duration::from_millis(20)..=Duration::from_millis(250);
const SHREDDING_PAUSE: Duration = Duration::from_millis(250);
const SEPARATING_RETRY: Duration = Duration::from_secs(10);
/// After measuring or compacting, it rests at least so many times as long as that took.
const REST_FACTOR: u32 = 10;

#[derive(Clone, Copy)]
pub(crate) struct Volume {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Volume {
    pub fn of(directory: &Path) -> io::Result<Volume> {
        let it = statvfs(directory)?;
        Ok(Volume { total_bytes: it.f_blocks * it.f_frsize, free_bytes: it.f_bavail * it.f_frsize })
    }

    pub fn reserve_bytes(self) -> u64 {
        let (least, most) = RESERVE_BYTES.into_inner();
        (self.total_bytes / DISK_BYTES_PER_RESERVE_BYTE).clamp(least, most)
    }
}

/// What the store takes of the disk, and what it and the log soon will.
#[derive(Clone, Copy, Default)]
pub(super) struct Footprint {
    pub unflushed_bytes: u64,
    pub live_bytes: u64,
    /// Files that are being written, or are about to be removed.
    pub passing_bytes: u64,
    /// What the log may have to copy, beyond what the reserve allows for.
    pub uncopied_log_bytes: u64,
}

impl Footprint {
    fn needed_bytes(self) -> u64 {
        let compaction_bytes = COMPACTION_BYTES_MAX.min(self.live_bytes + self.unflushed_bytes);
        (self.unflushed_bytes + compaction_bytes).saturating_sub(self.passing_bytes)
    }

    /// Keys take several times as much in memory as in a file, and are set aside for twice. So after a large
    /// delete there may seem to be no room to compact, or for another, until they have been flushed.
    fn is_worth_flushing(self, room: Room) -> bool {
        room.spare_bytes < 0 && !room.is_exhausted && self.unflushed_bytes >= room.reserve_bytes / 4
    }

    fn room_on(self, volume: Volume) -> Room {
        let reserve_bytes = volume.reserve_bytes();
        let left_bytes = volume.free_bytes as i64 - (self.needed_bytes() + reserve_bytes) as i64;
        Room {
            // The log seldom makes that copy, so it stops growth but keeps nobody from the reserve.
            spare_bytes: left_bytes - left_bytes.clamp(0, self.uncopied_log_bytes as i64),
            reserve_bytes,
            is_exhausted: volume.free_bytes < self.unflushed_bytes + reserve_bytes / 4,
            compaction_bytes: self.needed_bytes().saturating_sub(self.unflushed_bytes),
        }
    }
}

pub struct Reserve {
    directory: PathBuf,
    log: Arc<DurableLog<DefaultFileSystem>>,
    store: Arc<DurableStore>,
    /// Purged ranges that wait only for those files to go.
    rewritten: Mutex<VecDeque<(Vec<Purged>, Leftovers)>>,
}

impl Reserve {
    pub(super) fn new(
        directory: &Path,
        log: Arc<DurableLog<DefaultFileSystem>>,
        store: Arc<DurableStore>,
    ) -> Reserve {
        Reserve { directory: directory.to_owned(), log, store, rewritten: Mutex::default() }
    }

    /// Call it before anything is written in `directory`.
    pub fn make_room_to_start(directory: &Path) {
        if let Ok(volume) = Volume::of(directory) {
            drop_ballast_if_full(directory, volume);
        }
    }

    /// Never returns. Until it is called, the store knows nothing of its room.
    pub fn keep(&self) {
        std::thread::scope(|scope| {
            scope.spawn(|| self.keep_tidy());
            scope.spawn(|| self.keep_shredding());
            scope.spawn(|| self.keep_separating());
            loop {
                let began = Instant::now();
                let (least, most) = MEASURING_PAUSE.into_inner();
                let is_ample = self.measure().is_none_or(Room::is_ample);
                self.store.review_pace(is_ample);
                self.store.review_cache();
                let rest = if is_ample { most } else { began.elapsed() * REST_FACTOR };
                std::thread::sleep(rest.clamp(least, most));
            }
        })
    }

    /// `None` on a file system that does not say how large it is.
    fn measure(&self) -> Option<Room> {
        let volume = || Volume::of(&self.directory).ok().filter(|it| it.total_bytes > 0);
        let mut footprint = self.store.footprint();
        let mut room = footprint.room_on(volume()?);
        if !room.is_ample() {
            footprint.passing_bytes = self.table_file_bytes().saturating_sub(footprint.live_bytes);
            footprint.uncopied_log_bytes = self.log.uncopied_bytes();
            room = footprint.room_on(volume()?);
        }
        self.store.note_room(room);
        Some(room)
    }

    fn table_file_bytes(&self) -> u64 {
        let files = fs::read_dir(self.directory.join("store")).into_iter().flatten().flatten();
        let tables = files.filter(|it| it.path().extension().is_some_and(|it| it == "sst"));
        tables.filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum()
    }

    /// It looks for large owners whenever the files that they share have grown.
    fn keep_separating(&self) {
        super::pacing::lower_priority();
        let mut least_bytes = 0;
        loop {
            std::thread::sleep(*MEASURING_PAUSE.end());
            let (began, (bytes, step_bytes)) = (Instant::now(), self.store.shared_bytes());
            least_bytes = least_bytes.min(bytes);
            if bytes - least_bytes < step_bytes {
                continue;
            }
            match self.store.separate_large() {
                Ok(false) => least_bytes = bytes,
                outcome => {
                    if let Err(error) = outcome {
                        tracing::warn!(%error, "cannot give a large replica files of its own");
                    }
                    std::thread::sleep(SEPARATING_RETRY.max(began.elapsed()));
                }
            }
        }
    }

    /// A purge waits for this, so it looks often, and rests only from rewriting.
    fn keep_shredding(&self) {
        let mut rested_at = Instant::now();
        loop {
            let began = Instant::now();
            let mut outcome = Ok(());
            if began >= rested_at && self.store.is_shredding() {
                outcome = self.store.drop_retired().and_then(|()| self.rewrite_purged());
                rested_at = Instant::now() + began.elapsed() * REST_FACTOR;
            }
            let began = Instant::now();
            if let Err(error) = outcome.and_then(|()| self.confirm_shredded()) {
                tracing::warn!(%error, "purged rows are still in some files");
                std::thread::sleep(reclaim::DELAY);
            }
            std::thread::sleep(SHREDDING_PAUSE.max(began.elapsed() * REST_FACTOR));
        }
    }

    /// Takes purged ranges as far out of the files as can be done now (`shred.rs`).
    pub fn shred(&self) -> crate::Result<()> {
        self.store.drop_retired()?;
        self.rewrite_purged()?;
        self.confirm_shredded()
    }

    /// If there is room to.
    fn rewrite_purged(&self) -> crate::Result<()> {
        let has_room = |bytes| self.store.room().is_none_or(|it| it.spare_bytes >= bytes as i64);
        let mut ranges = self.store.ready_to_shred();
        ranges.retain(|range| !self.rewritten.lock().iter().any(|it| it.0.contains(range)));
        let ranges = self.settled(ranges)?;
        if ranges.is_empty() || !has_room(0) {
            return Ok(());
        }
        self.store.flush()?;
        ranges.iter().try_for_each(|range| self.store.rewrite(&range.keys))?;
        // What is in the files of new writes is copied twice.
        if !has_room(2 * self.log.file_bytes()) {
            std::thread::sleep(reclaim::DELAY);
            return Ok(());
        }
        self.log.rewrite()?;
        self.store.begin_manifest()?;
        self.rewritten.lock().push_back((ranges, Leftovers::default()));
        Ok(())
    }

    /// Those of them that meet SHRED-3.
    fn settled(&self, ranges: Vec<Purged>) -> crate::Result<Vec<Purged>> {
        let is_settled = |it: Purged| Ok((!self.store.has_in_passing(&it.keys)?).then_some(it));
        ranges.into_iter().map(is_settled).filter_map(Result::transpose).collect()
    }

    /// SHRED-4.
    fn confirm_shredded(&self) -> crate::Result<()> {
        let mut rewritten = self.rewritten.lock();
        while let Some((_, leftovers)) = rewritten.front_mut()
            && self.store.sweep(leftovers)?
            && let Some((ranges, _)) = rewritten.pop_front()
        {
            self.store.to_shred.finish(&self.settled(ranges)?)?;
        }
        Ok(())
    }

    /// The log and the store drop what is dead only as more is written, and on a full disk little is.
    fn keep_tidy(&self) {
        let (mut written_bytes, mut has_garbage) = (0, true);
        loop {
            std::thread::sleep(reclaim::DELAY);
            let Some(room) = self.store.room().filter(|it| !it.is_ample()) else { continue };
            if let Err(error) = lay_ballast(&self.directory, room) {
                tracing::debug!(%error, "no room is held back for the next start");
            }
            if !room.is_exhausted
                && let Err(error) = self.log.reclaim()
            {
                tracing::warn!(%error, "cannot give the log's room back");
            }
            let little_bytes = room.reserve_bytes / 4;
            let is_short = room.spare_bytes < room.reserve_bytes as i64;
            let can_compact = room.suffices_to_compact();
            if has_garbage && is_short && can_compact {
                let began = Instant::now();
                (written_bytes, has_garbage) = (self.store.written_bytes(), false);
                self.store.compact();
                std::thread::sleep(began.elapsed() * REST_FACTOR);
            } else if self.store.footprint().is_worth_flushing(room)
                && let Err(error) = self.store.flush()
            {
                tracing::warn!(%error, "cannot flush the store");
            }
            // Asked last, so that the snapshots which still see it have a while to end.
            has_garbage |= self.store.take_deletions()
                || self.store.written_bytes() - written_bytes >= little_bytes;
        }
    }
}

fn lay_ballast(directory: &Path, room: Room) -> io::Result<()> {
    let (path, bytes) = (directory.join(BALLAST), BALLAST_BYTES_MAX.min(room.reserve_bytes / 2));
    if room.spare_bytes < 2 * bytes as i64 || path.metadata().is_ok_and(|it| it.len() >= bytes) {
        return Ok(());
    }
    Ok(fallocate(File::create(path)?, FallocateFlags::empty(), 0, bytes)?)
}

fn drop_ballast_if_full(directory: &Path, volume: Volume) {
    if volume.free_bytes < volume.reserve_bytes()
        && fs::remove_file(directory.join(BALLAST)).is_ok()
    {
        tracing::warn!("the disk is full, and the node starts on the room that it had held back");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Storage, StoreBatch, StoreWrite};

    const MIB: u64 = 1 << 20;

    fn spare_mib(total: u64, free: u64, [unflushed, live, passing]: [u64; 3]) -> i64 {
        let volume = Volume { total_bytes: total * MIB, free_bytes: free * MIB };
        let [unflushed_bytes, live_bytes, passing_bytes] =
            [unflushed, live, passing].map(|it| it * MIB);
        let footprint =
            Footprint { unflushed_bytes, live_bytes, passing_bytes, uncopied_log_bytes: 0 };
        footprint.room_on(volume).spare_bytes / MIB as i64
    }

    #[test]
    fn room_is_kept_to_flush_and_to_compact_and_a_large_disk_gives_up_little() {
        assert_eq!(spare_mib(200, 200, [0, 0, 0]), 175);
        assert_eq!(spare_mib(200, 135, [30, 50, 0]), 0);
        assert_eq!(spare_mib(200, 95, [30, 50, 40]), 0, "a compaction is half done");
        assert_eq!(spare_mib(1 << 20, 10 << 10, [0, 1_000_000, 0]), 8 << 10);
    }

    #[test]
    fn sorted_files_may_take_the_room_of_a_compaction_but_not_the_reserve() {
        let room = |live: u64| {
            let volume = Volume { total_bytes: 800 * MIB, free_bytes: (800 - live) * MIB };
            Footprint { live_bytes: live * MIB, ..Footprint::default() }.room_on(volume)
        };
        assert!(room(520).is_short() && room(520).suffices_for_sorted_files());
        assert!(!room(701).suffices_for_sorted_files());
    }

    #[test]
    fn what_the_log_may_copy_is_taken_from_the_room_above_the_reserve_alone() {
        let spare_mib = |free| {
            let volume = Volume { total_bytes: 100 * MIB, free_bytes: free * MIB };
            let footprint = Footprint { uncopied_log_bytes: 10 * MIB, ..Footprint::default() };
            footprint.room_on(volume).spare_bytes / MIB as i64
        };
        assert_eq!([46, 20, 12].map(spare_mib), [20, 0, -4]);
    }

    #[test]
    fn deletes_in_memory_that_leave_no_room_to_compact_are_flushed() {
        let is_flushed = |free, unflushed| {
            let volume = Volume { total_bytes: 100 * MIB, free_bytes: free * MIB };
            let (unflushed_bytes, live_bytes) = (unflushed * MIB, 30 * MIB);
            let footprint = Footprint { unflushed_bytes, live_bytes, ..Footprint::default() };
            footprint.is_worth_flushing(footprint.room_on(volume))
        };
        assert!(is_flushed(47, 15));
        assert!(!is_flushed(47, 1) && !is_flushed(90, 15) && !is_flushed(16, 15));
    }

    #[test]
    fn a_node_that_is_below_its_reserve_flushes_its_store() {
        let directory = tempfile::tempdir().unwrap();
        let reserve = Storage::create(directory.path(), crate::tests::options()).unwrap().reserve;
        let (store, mut batch) = (reserve.store.clone(), StoreBatch::default());
        batch.push(StoreWrite::Put { key: b"key", value: b"value" });
        store.write(batch).unwrap();
        store.note_room(Room {
            spare_bytes: -1,
            reserve_bytes: 0,
            is_exhausted: false,
            compaction_bytes: 0,
        });
        std::thread::spawn(move || reserve.keep_tidy());
        let is_flushed = (0..1000).any(|_| {
            std::thread::sleep(Duration::from_millis(50));
            store.footprint().live_bytes > 0
        });
        store.note_room(Room {
            spare_bytes: i64::MAX,
            reserve_bytes: 0,
            is_exhausted: false,
            compaction_bytes: 0,
        });
        assert!(is_flushed);
    }

    #[test]
    fn room_is_held_back_while_there_is_some_and_given_up_to_start_on_a_full_disk() {
        let directory = tempfile::tempdir().unwrap();
        let held_bytes = || directory.path().join(BALLAST).metadata().map_or(0, |it| it.len());
        for (free, laid, left) in [(1, 0, 0), (100, 8, 8), (1, 8, 0)] {
            let volume = Volume { total_bytes: 128 * MIB, free_bytes: free * MIB };
            lay_ballast(directory.path(), Footprint::default().room_on(volume)).unwrap();
            assert_eq!(held_bytes(), laid * MIB);
            drop_ballast_if_full(directory.path(), volume);
            assert_eq!(held_bytes(), left * MIB);
        }
    }
}
