//! The proof that a disk is the one that its node last ran on (`multiraft/src/recovery/runs.rs`, RUN-5).
//!
//! The stamp of each write to the log is kept in a file in the machine's shared memory. That outlives
//! the process, is gone when the machine restarts, and is in no snapshot of a volume.
//!
//! - The stamp is kept after its write is durable, and before anybody is told so.
//! - Only a stamp of this process is. A repair at the start writes none, and leaves that of a disk which may be old.
//! - The file is named after the node, so every directory that holds a copy of it meets the same one.
//! - Each run makes the file anew, and holds a lock on it. One that still runs can neither vouch for a
//!   copy, since it may go on promising things, nor write to its successor's file.
//! - A process that becomes a new run (RUN-3) does so too. It may have lost the file to a copy, whose disk
//!   would otherwise still be proved, whatever this one goes on to promise.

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

use crate::disk::data_dir::DataDir;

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
    let (found, kept) = (Stamp::read(&*log), take_over(&path)?);
    let origin = found.judge(kept).unwrap_or(files);
    let kept = if origin == DiskOrigin::Proved { found } else { kept.voided() };
    let proof = Mutex::new(Proof::create(&path, kept)?);
    Ok((Arc::new(ProvedLog { log, found, path, proof }), origin))
}

/// Removes the file, and returns the stamp that it had. Whatever fails afterwards, no proof is left
/// that this run does not keep up.
fn take_over(path: &Path) -> io::Result<Stamp> {
    let Ok(mut earlier) = File::open(path) else { return Ok(Stamp::default()) };
    let (has_ended, mut bytes) = (earlier.try_lock().is_ok(), Vec::new());
    earlier.read_to_end(&mut bytes)?;
    let kept: Stamp = format::decode(&bytes).unwrap_or_default();
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(if has_ended { kept } else { kept.voided() }),
    }
}

struct Proof {
    file: File,
    kept: Stamp,
}

impl Proof {
    fn create(path: &Path, kept: Stamp) -> io::Result<Proof> {
        let file = File::create_new(path)?;
        file.lock()?;
        file.write_all_at(&format::encode(&kept), 0)?;
        Ok(Proof { file, kept })
    }

    fn keep(&mut self, stamp: Stamp, path: &Path) -> io::Result<()> {
        if !stamp.is_of_same_run(self.kept) && self.file.metadata()?.nlink() == 0 {
            let kept = take_over(path)?.voided().keep_after(self.kept);
            match Proof::create(path, kept) {
                Ok(proof) => *self = proof,
                // The other process has done the same just now, and so has no proof either.
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(()),
                // Somebody has emptied the machine's shared memory, which is no fault of the disk.
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        self.kept = stamp.keep_after(self.kept);
        self.file.write_all_at(&format::encode(&self.kept), 0)
    }
}

struct ProvedLog {
    log: Arc<dyn Log>,
    /// What the disk had at the start.
    found: Stamp,
    path: PathBuf,
    proof: Mutex<Proof>,
}

impl Log for ProvedLog {
    fn write(&self, writes: Vec<LogWrite>) -> Result<()> {
        self.log.write(writes)?;
        let (mut proof, stamp) = (self.proof.lock(), Stamp::read(&*self.log));
        if stamp == self.found {
            return Ok(());
        }
        let kept = proof.keep(stamp, &self.path);
        kept.map_err(|error| Error::Io(format!("in {SHARED_MEMORY}: {error}")))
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

#[cfg(test)]
mod tests {
    use rookery_storage::MemoryLog;

    use super::*;

    /// Writes what a current disk does in the run of this number.
    fn write(log: &dyn Log, number: u64, write: u64) {
        let (group, run) = (GroupId(u64::MAX - 1), (number, number));
        let record = format::encode(&(run, true, (run, write), (run, write - 1)));
        log.write(vec![LogWrite::Record { group, record }]).unwrap();
    }

    #[test]
    fn a_copy_is_not_proved_once_the_original_whose_file_it_took_has_succeeded_it() {
        let memory = tempfile::tempdir().unwrap();
        let start = |disk: &Arc<MemoryLog>| {
            check_in(memory.path(), NodeId(1), disk.clone(), DiskOrigin::LastUsed).unwrap()
        };
        let original = Arc::new(MemoryLog::default());
        let (frozen, _) = start(&original);
        write(&*frozen, 1, 1);
        let copy = Arc::new(original.copy());
        write(&*start(&copy).0, 2, 1);

        write(&*frozen, 3, 1);
        drop(frozen);
        assert_eq!(start(&copy).1, DiskOrigin::Copy);
    }

    #[test]
    fn an_old_disk_is_not_proved_by_its_repair() {
        let memory = tempfile::tempdir().unwrap();
        let start = |disk: &Arc<MemoryLog>| {
            check_in(memory.path(), NodeId(1), disk.clone(), DiskOrigin::LastUsed).unwrap()
        };
        let disk = Arc::new(MemoryLog::default());
        write(&*start(&disk).0, 1, 1);
        let old = Arc::new(disk.copy());
        write(&*start(&disk).0, 2, 1);

        start(&old).0.write(vec![LogWrite::Erase { group: GroupId(7) }]).unwrap();
        assert_eq!(start(&old).1, DiskOrigin::Copy);
    }

    #[test]
    fn a_new_run_goes_on_without_proof_if_the_folder_of_stamps_has_been_removed() {
        let (memory, disk) = (tempfile::tempdir().unwrap(), Arc::new(MemoryLog::default()));
        let (log, _) = check_in(memory.path(), NodeId(1), disk, DiskOrigin::LastUsed).unwrap();
        write(&*log, 1, 1);
        drop(memory);
        write(&*log, 2, 1);
    }
}
