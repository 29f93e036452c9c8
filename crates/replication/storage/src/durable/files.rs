//! The file system as `raft-engine` sees it: one that knows what is durable, refuses to cut that
//! off, deletes nothing by itself, changes nothing after a failure, and is as slow as the simulated disk.

use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::seal::{Extents, FileId};
use super::sync_directory;
use crate::disk::Disk;

/// The first change to the files that failed. The engine would go on, in files that it cannot open again.
#[derive(Default)]
pub struct Poison(OnceLock<String>);

impl Poison {
    pub fn set(&self, reason: &dyn ToString) {
        self.0.get_or_init(|| reason.to_string());
    }

    pub fn check(&self) -> io::Result<()> {
        let refusal = |reason| io::Error::other(format!("a write to the log failed: {reason}"));
        self.0.get().map(refusal).map_or(Ok(()), Err)
    }

    fn guard<T>(&self, change: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check()?;
        change().inspect_err(|error| self.set(&format!("{error} ({})", error.kind())))
    }
}

pub struct Files<F> {
    pub real: F,
    pub poison: Arc<Poison>,
    disk: Arc<Disk>,
    extents: Arc<Mutex<Extents>>,
}

impl<F: FileSystem> Files<F> {
    pub fn new(real: F, disk: Arc<Disk>, extents: Extents) -> Files<F> {
        Files { real, poison: Arc::default(), disk, extents: Arc::new(Mutex::new(extents)) }
    }

    pub fn extents(&self) -> Extents {
        *self.extents.lock()
    }

    fn wrap(&self, path: &Path, real: F::Handle) -> io::Result<File<F>> {
        Ok(File {
            id: identify(path)?,
            real: Arc::new(real),
            poison: self.poison.clone(),
            disk: self.disk.clone(),
            extents: self.extents.clone(),
            written_to: AtomicU64::new(0),
            unsynced_bytes: AtomicU64::new(0),
        })
    }
}

fn identify(path: &Path) -> io::Result<FileId> {
    FileId::of(path).ok_or_else(|| io::Error::other(format!("stray file {}", path.display())))
}

impl<F: FileSystem> FileSystem for Files<F> {
    type Handle = File<F>;
    type Reader = F::Reader;
    type Writer = Writer<F>;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File<F>> {
        let path = path.as_ref();
        let real = self.poison.guard(|| self.real.create(path))?;
        // A seal may name the file as soon as it is first synced.
        self.poison
            .guard(|| self.disk.flush(0, || path.parent().map_or(Ok(()), sync_directory)))?;
        self.wrap(path, real)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File<F>> {
        self.wrap(path.as_ref(), self.real.open(&path, permission)?)
    }

    /// Only moves the queue's start: the file must stay until a seal says that it is not needed.
    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let id = identify(path.as_ref())?;
        let extent = &mut self.extents.lock()[id.queue];
        extent.first_file = extent.first_file.max(id.number + 1);
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.real.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File<F>>) -> io::Result<F::Reader> {
        self.real.new_reader(file.real.clone())
    }

    fn new_writer(&self, file: Arc<File<F>>) -> io::Result<Writer<F>> {
        Ok(Writer { real: self.poison.guard(|| self.real.new_writer(file.real.clone()))?, file })
    }
}

pub struct File<F: FileSystem> {
    id: FileId,
    real: Arc<F::Handle>,
    poison: Arc<Poison>,
    disk: Arc<Disk>,
    extents: Arc<Mutex<Extents>>,
    // The engine writes and syncs a file under one lock, so these need no ordering of their own.
    written_to: AtomicU64,
    unsynced_bytes: AtomicU64,
}

impl<F: FileSystem> Handle for File<F> {
    /// Called in recovery alone, to cut off what could not be read.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let extent = self.extents.lock()[self.id.queue];
        if (self.id.number, offset as u64) < (extent.last_file, extent.last_file_bytes) {
            let reason = format!("log file {} is unreadable at byte {offset}", self.id.name());
            return Err(io::Error::new(ErrorKind::InvalidData, reason));
        }
        self.real.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.poison.guard(|| self.real.file_size())
    }

    /// The engine would panic at an error, even while it is dropped. Its callers ask the [`Poison`].
    fn sync(&self) -> io::Result<()> {
        let bytes = self.unsynced_bytes.swap(0, Ordering::Relaxed);
        let flushed = self.poison.guard(|| match self.id.holds_new_writes() {
            true => self.disk.flush_log(bytes, || self.real.sync()),
            false => self.disk.flush(bytes, || self.real.sync()),
        });
        if flushed.is_err() {
            return Ok(());
        }
        let synced = (self.id.number, self.written_to.load(Ordering::Relaxed));
        let extent = &mut self.extents.lock()[self.id.queue];
        (extent.last_file, extent.last_file_bytes) =
            synced.max((extent.last_file, extent.last_file_bytes));
        Ok(())
    }
}

pub struct Writer<F: FileSystem> {
    real: F::Writer,
    file: Arc<File<F>>,
}

impl<F: FileSystem> Write for Writer<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.poison.guard(|| self.real.write(bytes))?;
        let position = self.stream_position()?;
        self.file.written_to.store(position, Ordering::Relaxed);
        self.file.unsynced_bytes.fetch_add(written as u64, Ordering::Relaxed);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.real.flush()
    }
}

impl<F: FileSystem> Seek for Writer<F> {
    /// It changes no file, so poison does not refuse it. The engine seeks after a failed write, and would panic.
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.real.seek(position).inspect_err(|error| self.file.poison.set(error))
    }
}

impl<F: FileSystem> WriteExt for Writer<F> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.poison.guard(|| self.real.truncate(offset))
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.real.allocate(offset, size)
    }
}
