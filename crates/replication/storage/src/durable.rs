//! The log and the store on a real disk, as a pair.
//!
//! Each can be sound by itself and yet not fit the other, as when their directory was copied while
//! the node ran. So each remembers how far the other had come, counted in writes to the log:
//!
//! P1. The store holds nothing from a time that the log has not reached.
//! P2. The store holds everything that was flushed before the log's last write, since that write
//!     may have dropped the entries that it came from.
//!
//! A pair that breaks either is damaged. A pair that is merely old passes, and is for R6 to catch.

#![allow(clippy::disallowed_methods, reason = "it is the real disk (R7)")]

mod absent;
mod aside;
pub(crate) mod files;
mod gaps;
pub(crate) mod log;
mod manifest;
mod no_room;
mod pacing;
mod reclaim;
pub(crate) mod reserve;
mod rows;
mod scrub;
mod seal;
mod shred;
mod store;
mod tail;
mod temporary;
mod uncompared;

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use raft_engine::env::DefaultFileSystem;

use self::log::{DurableLog, LogOptions};
pub use self::reserve::Reserve;
use self::reserve::Volume;
pub use self::scrub::Scrubber;
use self::store::DurableStore;
pub(crate) use self::store::ingestion::Draft;
pub(crate) use self::store::trees::Unrouted;
use crate::disk::Disk;
use crate::{DiskGauge, DiskSpec, Error, Log, Merge, Result, Store};

/// The log grows to this before any of it is reclaimed, by the size of the disk. A restart reads all of it.
const LOG_BYTES: RangeInclusive<u64> = 8 << 20..=256 << 20;
const DISK_BYTES_PER_LOG_BYTE: u64 = 16;
const LOG_FILES: u64 = 8;

pub struct Storage {
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub scrubber: Scrubber,
    pub reserve: Reserve,
    pub gauge: DiskGauge,
    pub cache_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct StorageOptions {
    pub merge: Merge,
    /// Random, kept from tenants, and the same at every opening. It marks the log's own notes.
    pub salt: [u8; 16],
    pub disk: DiskSpec,
    /// The whole node's, of which the store takes a share.
    pub memory_bytes: u64,
    pub cores: usize,
}

/// What the log and the store tell each other.
#[derive(Default)]
pub(crate) struct Progress {
    log_writes: AtomicU64,
    /// `log_writes` as it was when the last finished flush of the store began.
    store_flushed: AtomicU64,
}

impl Storage {
    /// Makes an empty log and store in `directory`, which must hold neither.
    pub fn create(directory: &Path, options: StorageOptions) -> Result<Storage> {
        fs::create_dir(directory.join("log"))?;
        let storage = Storage::start(directory, options, true)?;
        sync_directory(directory)?;
        Ok(storage)
    }

    /// Fails with [`Error::Damaged`] if anything that was durable is unreadable or missing.
    pub fn open(directory: &Path, options: StorageOptions) -> Result<Storage> {
        let store = directory.join("store");
        let opened = Storage::start(directory, options, false);
        match opened {
            Ok(_) => manifest::forget_uncut(&store)?,
            Err(Error::Damaged(_)) => manifest::undo_cut(&store)?,
            Err(_) => {}
        }
        opened
    }

    fn start(directory: &Path, options: StorageOptions, create: bool) -> Result<Storage> {
        let disk = Arc::new(Disk::new(options.disk));
        let progress = Arc::new(Progress::default());
        let (damage, reports) = std::sync::mpsc::sync_channel(1);
        aside::remove_drafts(&directory.join("store"))?;
        let store = DurableStore::open(
            &directory.join("store"),
            &options,
            create,
            disk.clone(),
            progress.clone(),
            damage.clone(),
        )?;
        let (least, most) = LOG_BYTES.into_inner();
        let log_bytes = match Volume::of(directory).map_or(0, |it| it.total_bytes) {
            0 => most,
            disk_bytes => (disk_bytes / DISK_BYTES_PER_LOG_BYTE).clamp(least, most),
        };
        let log_options = LogOptions {
            directory: directory.join("log"),
            create,
            salt: options.salt,
            file_bytes: log_bytes / LOG_FILES,
            total_bytes: log_bytes,
            store_stamp: store.stamp(),
            alarm: damage,
        };
        let log = DurableLog::open(log_options, DefaultFileSystem, disk.clone(), progress)?;
        let gauge = DiskGauge { disk, directory: directory.to_owned() };
        let (log, store) = (Arc::new(log), Arc::new(store));
        let reserve = Reserve::new(directory, log.clone(), store.clone());
        let scrubber = Scrubber::new(log.clone(), store.clone(), reports);
        Ok(Storage {
            log,
            store,
            scrubber,
            reserve,
            gauge,
            cache_bytes: store::tuning::cache_bytes(&options),
        })
    }
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// For the error of a read, in which EIO means a bad sector.
fn unreadable(error: io::Error) -> Error {
    const EIO: i32 = 5;
    // `raft-engine` keeps only an error's kind.
    if error.kind() == io::Error::from_raw_os_error(EIO).kind() {
        return Error::Damaged(format!("a file of the log cannot be read: {error}"));
    }
    error.into()
}

fn damaged<T>(reason: impl Into<String>) -> Result<T> {
    Err(Error::Damaged(reason.into()))
}
