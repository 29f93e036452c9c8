//! The proof that a disk is the one that its node last ran on (`partition/src/runs.rs`, RUN-5).
//!
//! The stamp of each write to the log is kept in a file in the machine's shared memory. That outlives
//! the process, is gone when the machine restarts, and is in no snapshot of a volume.
//!
//! - The stamp is kept after its write is durable, and before anybody is told so.
//! - The file is named after the node, so every directory that holds a copy of it meets the same one.
//! - Each run makes the file anew, and holds a lock on it. One that still runs can neither vouch for a
//!   copy, since it may go on promising things, nor write to its successor's file.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_cluster::{DiskOrigin, Stamp};
use rookery_runtime::{NodeId, format};
use rookery_storage::{Entry, Error, GroupId, Log, LogWrite, Result};

use crate::data_dir::DataDir;

const SHARED_MEMORY: &str = "/dev/shm";

/// Returns the log to use from now on, and what the disk is, given what its `files` show.
pub fn check(
    data_dir: &DataDir,
    node: NodeId,
    log: Arc<dyn Log>,
    files: DiskOrigin,
) -> io::Result<(Arc<dyn Log>, DiskOrigin)> {
    let checked = directory().and_then(|it| check_in(&it, node, log.clone(), files));
    let (log, origin) = checked.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot use {SHARED_MEMORY}, so after a restart nothing proves this disk current");
        (log, files)
    });
    if (files, origin) == (DiskOrigin::Copy, DiskOrigin::Proved) {
        data_dir.adopt_files()?;
    }
    Ok((log, origin))
}

fn directory() -> io::Result<PathBuf> {
    if rustix::fs::statfs(SHARED_MEMORY)?.f_type as u64 != libc::TMPFS_MAGIC as u64 {
        return Err(io::Error::other("it is not in memory"));
    }
    let user = rustix::process::geteuid().as_raw();
    let path = Path::new(SHARED_MEMORY).join(format!("rookery-{user}"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    let found = fs::symlink_metadata(&path)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o022 != 0 {
        return Err(io::Error::other(format!("others can write to {}", path.display())));
    }
    Ok(path)
}

fn check_in(
    directory: &Path,
    node: NodeId,
    log: Arc<dyn Log>,
    files: DiskOrigin,
) -> io::Result<(Arc<dyn Log>, DiskOrigin)> {
    let path = directory.join(node.to_string());
    let (found, mut kept) = (Stamp::read(&*log), Stamp::default());
    if let Ok(mut earlier) = File::open(&path) {
        let (has_ended, mut bytes) = (earlier.try_lock().is_ok(), Vec::new());
        earlier.read_to_end(&mut bytes)?;
        kept = format::decode(&bytes).unwrap_or_default();
        kept = if has_ended { kept } else { kept.voided() };
        // Whatever fails below, no proof is left that this run does not keep up.
        fs::remove_file(&path)?;
    }
    let origin = found.judge(kept).unwrap_or(files);
    let kept = if origin == DiskOrigin::Proved { found } else { kept.voided() };
    let file = File::create_new(&path)?;
    file.lock()?;
    file.write_all_at(&format::encode(&kept), 0)?;
    Ok((Arc::new(ProvedLog { log, file, kept: Mutex::new(kept) }), origin))
}

struct ProvedLog {
    log: Arc<dyn Log>,
    file: File,
    kept: Mutex<Stamp>,
}

impl Log for ProvedLog {
    fn write(&self, writes: Vec<LogWrite>) -> Result<()> {
        self.log.write(writes)?;
        let mut kept = self.kept.lock();
        *kept = Stamp::read(&*self.log).keep_after(*kept);
        let written = self.file.write_all_at(&format::encode(&*kept), 0);
        written.map_err(|error| Error::Io(format!("in {SHARED_MEMORY}: {error}")))
    }

    fn groups(&self) -> Vec<GroupId> {
        self.log.groups()
    }

    fn record(&self, group: GroupId) -> Option<Vec<u8>> {
        self.log.record(group)
    }

    fn entries(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Vec<Entry>>> {
        self.log.entries(group, indexes, bytes_max)
    }

    fn reclaim(&self) -> Result<()> {
        self.log.reclaim()
    }
}
