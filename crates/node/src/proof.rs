//! The proof that a disk is the one that its node last ran on (`partition/src/runs.rs`, RUN-5).
//!
//! The stamp of each write to the log is kept in a file in the machine's shared memory. That outlives
//! the process, is gone when the machine restarts, and is in no snapshot of a volume.
//!
//! - The stamp is kept after its write is durable, and before anybody is told so.
//! - The file is named after the node, so every directory that holds a copy of it meets the same one.
//! - Each run makes the file anew, and holds a lock on it. One that still runs can neither vouch for a
//!   copy, since it may go on promising things, nor write to its successor's file.
//! - A process that becomes a new run (RUN-3) does so too. It may have lost the file to a copy, whose disk
//!   would otherwise still be proved, whatever this one goes on to promise.
//! - A test bed is no successor. So a run that takes the file of one that still runs leaves it under a second
//!   name, until it is in its original's company (`network/discovery.rs`). That *displaced* file counts for
//!   nothing until the original has *reclaimed* it: one that stands still until it is killed has been replaced.
//! - A reclaimed file is no proof, but a disk that agrees with it is not old because of what the test bed wrote.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_cluster::{DiskOrigin, Stamp};
use rookery_runtime::{NodeId, format};
use rookery_storage::{Entry, Error, GroupId, Log, LogWrite, Result};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::data_dir::DataDir;

const SHARED_MEMORY: &str = "/dev/shm";
const RECLAIM_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the log to use from now on, and what the disk is, given what its `files` show.
pub fn check(
    data_dir: &DataDir,
    node: NodeId,
    log: Arc<dyn Log>,
    files: DiskOrigin,
) -> io::Result<(Arc<dyn Log>, DiskOrigin)> {
    // A node that shuns addresses already would not notice that it is in its original's company.
    let may_be_test_bed = !data_dir.peers().shuns_any();
    let checked =
        directory().and_then(|it| check_in(&it, node, log.clone(), files, may_be_test_bed));
    let (log, origin): (Arc<dyn Log>, _) = match checked {
        Ok((log, origin)) => {
            tokio::spawn(keep_reclaiming(Arc::downgrade(&log)));
            (log, origin)
        }
        Err(error) => {
            tracing::warn!(%error, "cannot use {SHARED_MEMORY}, so after a restart nothing proves this disk current");
            (log, files)
        }
    };
    if (files, origin) == (DiskOrigin::Copy, DiskOrigin::Proved) {
        data_dir.adopt_files()?;
    }
    Ok((log, origin))
}

/// This run is among the peers of the one that it may have displaced, and so has succeeded it.
pub fn note_company(node: NodeId) {
    if let Ok(directory) = directory() {
        _ = remove_other_names(&directory.join(node.to_string()));
    }
}

/// An idle node writes nothing, so this cannot be left to the writes.
async fn keep_reclaiming(log: Weak<ProvedLog>) {
    while log.upgrade().map(|log| log.reclaim_file()).is_some() {
        tokio::time::sleep(RECLAIM_INTERVAL).await;
    }
}

fn displaced(path: &Path) -> PathBuf {
    path.with_added_extension("displaced")
}

fn reclaimed(path: &Path) -> PathBuf {
    path.with_added_extension("reclaimed")
}

/// In this order, since the first may be renamed to the second at any time.
fn remove_other_names(path: &Path) -> io::Result<()> {
    take_over(&displaced(path))?;
    take_over(&reclaimed(path)).map(drop)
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
    may_be_test_bed: bool,
) -> io::Result<(Arc<ProvedLog>, DiskOrigin)> {
    let (path, found) = (directory.join(node.to_string()), Stamp::read(&*log));
    let own = read(&reclaimed(&path))?
        .filter(|&(kept, has_ended)| has_ended && found.judge(kept) == Some(DiskOrigin::Proved));
    if own.is_some() {
        take_over(&reclaimed(&path))?;
    }
    if may_be_test_bed && matches!(read(&path)?, Some((_, false))) {
        // If this fails, as when another test bed came first, the worst that follows is a wait.
        _ = fs::hard_link(&path, displaced(&path));
    }
    let latest = take_over(&path)?;
    let kept = own.map_or(latest, |(kept, _)| kept.voided());
    let origin = found.judge(kept).unwrap_or(files);
    let kept = if origin == DiskOrigin::Proved { found } else { kept.voided() };
    let proof = Mutex::new(Proof::create(&path, kept)?);
    Ok((Arc::new(ProvedLog { log, path, proof }), origin))
}

/// The stamp in a file, and whether the run that kept it has ended.
fn read(path: &Path) -> io::Result<Option<(Stamp, bool)>> {
    let Ok(mut file) = File::open(path) else { return Ok(None) };
    let (has_ended, mut bytes) = (file.try_lock().is_ok(), Vec::new());
    file.read_to_end(&mut bytes)?;
    Ok(Some((format::decode(&bytes).unwrap_or_default(), has_ended)))
}

/// Removes the file, and returns the stamp that it had. Whatever fails afterwards, no proof is left
/// that this run does not keep up.
fn take_over(path: &Path) -> io::Result<Stamp> {
    let Some((kept, has_ended)) = read(path)? else { return Ok(Stamp::default()) };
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

    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let own = self.file.metadata()?.ino();
        Ok(fs::metadata(path).is_ok_and(|it| it.ino() == own))
    }

    fn keep(&mut self, stamp: Stamp, path: &Path) -> io::Result<()> {
        if !stamp.is_of_same_run(self.kept) && !self.is_at(path)? {
            remove_other_names(path)?;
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
    path: PathBuf,
    proof: Mutex<Proof>,
}

impl ProvedLog {
    fn reclaim_file(&self) {
        let (from, to) = (displaced(&self.path), reclaimed(&self.path));
        let is_displaced = self.proof.lock().is_at(&from).unwrap_or(false);
        // A test bed that is displaced by another must not take its original's place.
        if is_displaced && renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE).is_ok() {
            tracing::warn!("a copy of this node's disk has been started on this machine");
        }
    }
}

impl Log for ProvedLog {
    fn write(&self, writes: Vec<LogWrite>) -> Result<()> {
        self.log.write(writes)?;
        let mut proof = self.proof.lock();
        let kept = proof.keep(Stamp::read(&*self.log), &self.path);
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
            check_in(memory.path(), NodeId(1), disk.clone(), DiskOrigin::LastUsed, true).unwrap()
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
    fn a_new_run_goes_on_without_proof_if_the_folder_of_stamps_has_been_removed() {
        let (memory, disk) = (tempfile::tempdir().unwrap(), Arc::new(MemoryLog::default()));
        let (log, _) =
            check_in(memory.path(), NodeId(1), disk, DiskOrigin::LastUsed, true).unwrap();
        write(&*log, 1, 1);
        drop(memory);
        write(&*log, 2, 1);
    }

    #[test]
    fn a_test_bed_leaves_its_original_unproved_and_a_successor_leaves_it_old() {
        // The original has stopped before the copy starts; the copy has met its peers; it is put back itself.
        for (has_stopped, is_in_company, is_put_back, origin) in [
            (false, false, false, DiskOrigin::LastUsed),
            (true, false, false, DiskOrigin::Copy),
            (false, true, false, DiskOrigin::Copy),
            (false, false, true, DiskOrigin::Copy),
        ] {
            let (memory, node) = (tempfile::tempdir().unwrap(), NodeId(1));
            let start = |disk: &Arc<MemoryLog>| {
                check_in(memory.path(), node, disk.clone(), DiskOrigin::LastUsed, true).unwrap()
            };
            let original = Arc::new(MemoryLog::default());
            let (running, _) = start(&original);
            write(&*running, 1, 1);
            let snapshot = Arc::new(original.copy());
            let running = Some(running).filter(|_| !has_stopped);
            write(&*start(&Arc::new(original.copy())).0, 2, 1);
            running.iter().for_each(|running| running.reclaim_file());
            if is_in_company {
                remove_other_names(&memory.path().join(node.to_string())).unwrap();
            }
            running.into_iter().for_each(|running| write(&*running, 1, 2));
            assert_eq!(start(if is_put_back { &snapshot } else { &original }).1, origin);
        }
    }

    #[test]
    fn an_original_that_stood_still_from_before_its_copy_started_until_it_was_killed_is_old() {
        let memory = tempfile::tempdir().unwrap();
        let start = |disk: &Arc<MemoryLog>| {
            check_in(memory.path(), NodeId(1), disk.clone(), DiskOrigin::LastUsed, true).unwrap()
        };
        let original = Arc::new(MemoryLog::default());
        let (frozen, _) = start(&original);
        write(&*frozen, 1, 1);
        let (successor, _) = start(&Arc::new(original.copy()));
        write(&*successor, 2, 1);
        successor.reclaim_file();
        drop((frozen, successor));
        assert_eq!(start(&original).1, DiskOrigin::Copy);
    }
}
