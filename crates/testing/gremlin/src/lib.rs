//! The switches by which a test makes one node's disk, clock and network misbehave.
//!
//! They are a [`Panel`] in a file that two processes map: the test, and an unmodified node into
//! which `preload` was loaded. Nothing else on the machine is affected, and no privilege is needed.
//! Nothing here is part of the `rookery` command.
//!
//! For a loss of power the panel also lists what the node has written and not yet flushed. It
//! takes files to be written from front to back, as the log's and the store's are, so one offset
//! for each says it all. Left out: creations, renames and deletions, which count as durable at once.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]
#![allow(unsafe_code, reason = "two processes share memory")]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU16, AtomicU64};

const PEERS_MAX: usize = 200;
const UNFLUSHED_FILES_MAX: usize = 256;

/// All zeros, as in a new file, is a sound machine.
#[repr(C)]
pub struct Panel {
    /// Set by the node, so that a test which has no effect cannot pass.
    pub is_obeyed: AtomicBool,
    /// Added to the wall clock.
    pub clock_offset_seconds: AtomicI64,
    /// Each flush waits this long, or until this is lowered, before it begins.
    pub flush_delay_millis: AtomicU64,
    pub flushes_fail: AtomicBool,
    /// Flushes succeed, and keep nothing. No database survives that, which tests the test.
    pub flushes_lie: AtomicBool,
    /// While this is set, writes use up `room_bytes` and then fail.
    pub is_filling: AtomicBool,
    pub room_bytes: AtomicU64,
    pub detours: [Detour; PEERS_MAX],
    unflushed: [Unflushed; UNFLUSHED_FILES_MAX],
}

/// A connection to one port goes to another.
#[repr(C)]
pub struct Detour {
    pub port: AtomicU16,
    pub by: AtomicU16,
}

#[repr(C)]
struct Unflushed {
    /// Zero if the slot is free.
    inode: AtomicU64,
    /// The offset of the first byte at risk, with its bits inverted, so that zero stands for none.
    inverted_offset: AtomicU64,
}

impl Panel {
    /// Beside the node's directory, since tests replace that.
    pub fn path(data_dir: &Path) -> PathBuf {
        data_dir.with_extension("gremlin")
    }

    pub fn create(data_dir: &Path) -> io::Result<&'static Panel> {
        File::create(Panel::path(data_dir))?;
        Panel::open(data_dir)
    }

    pub fn open(data_dir: &Path) -> io::Result<&'static Panel> {
        let file = File::options().read(true).write(true).open(Panel::path(data_dir))?;
        let (bytes, access) = (size_of::<Panel>(), libc::PROT_READ | libc::PROT_WRITE);
        file.set_len(bytes as u64)?;
        // SAFETY: the file is long enough, it is never unmapped, and it holds only atomics.
        unsafe {
            let anywhere = std::ptr::null_mut();
            match libc::mmap(anywhere, bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0) {
                libc::MAP_FAILED => Err(io::Error::last_os_error()),
                address => Ok(&*address.cast()),
            }
        }
    }

    pub fn note_write(&self, inode: u64, offset: u64) {
        let claim =
            |slot: &&Unflushed| slot.inode.compare_exchange(0, inode, SeqCst, SeqCst).is_ok();
        if let Some(slot) = self.slot_of(inode).or_else(|| self.unflushed.iter().find(claim)) {
            slot.inverted_offset.fetch_max(!offset, SeqCst);
        }
    }

    pub fn note_flush(&self, inode: u64) {
        if let Some(slot) = self.slot_of(inode) {
            slot.inverted_offset.store(0, SeqCst);
            slot.inode.store(0, SeqCst);
        }
    }

    /// Each file's inode and its first byte at risk. Call it only while the node is dead.
    pub fn take_unflushed(&self) -> Vec<(u64, u64)> {
        let take =
            |slot: &Unflushed| (slot.inode.swap(0, SeqCst), !slot.inverted_offset.swap(0, SeqCst));
        self.unflushed.iter().map(take).filter(|&(inode, _)| inode != 0).collect()
    }

    fn slot_of(&self, inode: u64) -> Option<&Unflushed> {
        self.unflushed.iter().find(|slot| slot.inode.load(SeqCst) == inode)
    }
}
