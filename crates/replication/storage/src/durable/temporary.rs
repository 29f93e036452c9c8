//! A [`TemporaryFile`] on the node's disk.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use crate::{Error, Result, Room, TemporaryFile};

/// Closing a larger file frees so many pages that it would hold up the thread's other tasks.
const CLOSED_INLINE_BYTES_MAX: u64 = 1 << 20;

/// All of a node's temporary files. Together they take no more of the disk than they leave free, and
/// no more than a quarter of its reserve.
pub struct TemporaryFiles {
    directory: PathBuf,
    bytes: AtomicU64,
    /// How much more they may take until the disk is measured again.
    allowed_bytes: AtomicI64,
}

struct DiskFile {
    all: Arc<TemporaryFiles>,
    /// `None` only while it is dropped.
    file: Option<File>,
    bytes: AtomicU64,
}

impl TemporaryFiles {
    pub fn new(directory: &Path) -> Arc<TemporaryFiles> {
        let (bytes, allowed_bytes) = (AtomicU64::new(0), AtomicI64::new(i64::MAX));
        Arc::new(TemporaryFiles { directory: directory.to_owned(), bytes, allowed_bytes })
    }

    pub fn note_room(&self, room: Room) {
        self.allowed_bytes.store(room.spare_bytes + room.reserve_bytes as i64 / 4, Relaxed);
    }

    pub fn create(self: &Arc<Self>) -> Result<Box<dyn TemporaryFile>> {
        let file = Some(tempfile::tempfile_in(&self.directory).map_err(failure)?);
        Ok(Box::new(DiskFile { all: self.clone(), file, bytes: AtomicU64::new(0) }))
    }
}

impl DiskFile {
    fn file(&self) -> &File {
        self.file.as_ref().expect("it has not been dropped")
    }
}

impl TemporaryFile for DiskFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let length = bytes.len() as u64;
        let disk = rustix::fs::fstatvfs(self.file()).map_err(|error| failure(error.into()))?;
        if self.all.bytes.load(Relaxed) + 2 * length > disk.f_bavail * disk.f_frsize
            || self.all.allowed_bytes.fetch_sub(length as i64, Relaxed) < length as i64
        {
            return Err(Error::NoRoom("the node's disk has no more room for them".to_owned()));
        }
        self.all.bytes.fetch_add(length, Relaxed);
        self.bytes.fetch_add(length, Relaxed);
        self.file().write_all_at(bytes, offset).map_err(failure)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        self.file().read_exact_at(bytes, offset).map_err(failure)
    }
}

impl Drop for DiskFile {
    fn drop(&mut self) {
        let (file, bytes) = (self.file.take(), self.bytes.load(Relaxed));
        self.all.bytes.fetch_sub(bytes, Relaxed);
        if bytes > CLOSED_INLINE_BYTES_MAX {
            // If there is no thread to be had, the file is closed here after all.
            _ = std::thread::Builder::new().spawn(move || drop(file));
        }
    }
}

/// Never [`Error::Damaged`], which would make the node start over.
fn failure(error: std::io::Error) -> Error {
    Error::Io(format!("in a temporary file: {error}"))
}
