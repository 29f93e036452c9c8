//! The real log loses power before every sync and after every deletion that it makes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::log::{contents, open, random_writes};
use crate::{Log, MemoryLog};

type Image = BTreeMap<OsString, Vec<u8>>;

/// The real file system, with a record of what a loss of power would have left at each step.
#[derive(Clone, Default)]
struct Watched(Arc<Mutex<Platter>>);

#[derive(Default)]
struct Platter {
    synced: Image,
    losses: Vec<Image>,
}

struct WatchedFile {
    real: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    path: PathBuf,
    watched: Watched,
}

impl FileSystem for Watched {
    type Handle = WatchedFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<WatchedFile> {
        DefaultFileSystem.create(&path)?;
        self.0.lock().synced.insert(path.as_ref().file_name().unwrap().into(), Vec::new());
        self.open(path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<WatchedFile> {
        let real = Arc::new(DefaultFileSystem.open(&path, permission)?);
        Ok(WatchedFile { real, path: path.as_ref().into(), watched: self.clone() })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let Platter { synced, losses } = &mut *self.0.lock();
        synced.remove(path.as_ref().file_name().unwrap());
        losses.push(synced.clone());
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        unreachable!("files are not recycled")
    }

    fn new_reader(&self, file: Arc<WatchedFile>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.real.clone())
    }

    fn new_writer(&self, file: Arc<WatchedFile>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.real.clone())
    }
}

impl Handle for WatchedFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.real.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.real.file_size()
    }

    /// Of the bytes not yet synced, a loss keeps none, the first half, or the second half.
    fn sync(&self) -> io::Result<()> {
        let Platter { synced, losses } = &mut *self.watched.0.lock();
        let name = self.path.file_name().unwrap();
        let new = fs::read(&self.path)?;
        let start = synced[name].iter().zip(&new).take_while(|(old, new)| old == new).count();
        let end = new.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1).max(start);
        let middle = start.midpoint(end);
        for lost in [start..end, middle..end, start..middle] {
            let mut torn = new.clone();
            torn[lost].fill(0);
            let mut image = synced.clone();
            image.insert(name.into(), torn);
            losses.push(image);
        }
        synced.insert(name.into(), new);
        Ok(())
    }
}

#[test]
fn a_loss_of_power_at_any_step_keeps_every_finished_write() {
    let mut random = StdRng::seed_from_u64(2);
    let (directory, watched) = (tempfile::tempdir().unwrap(), Watched::default());
    let log = open(directory.path(), watched.clone(), true).unwrap();
    watched.0.lock().losses.clear();
    let model = MemoryLog::default();
    let recover = |image: Image| {
        let directory = tempfile::tempdir().unwrap();
        for (name, bytes) in image {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        contents(&open(directory.path(), DefaultFileSystem, false).unwrap())
    };
    let take_losses = || std::mem::take(&mut watched.0.lock().losses);

    for step in 0..80 {
        let before = contents(&model);
        log.write(random_writes(&mut random, &model)).unwrap();
        let after = contents(&model);
        for recovered in take_losses().into_iter().map(recover) {
            assert!(recovered == before || recovered == after, "during write {step}");
        }
        log.reclaim().unwrap();
        for image in take_losses().into_iter().chain([watched.0.lock().synced.clone()]) {
            assert_eq!(recover(image), after, "after write {step}");
        }
    }
    assert!(!directory.path().join("0000000000000001.raftlog").exists(), "nothing was reclaimed");
}

#[test]
fn a_file_that_outlived_its_reclaiming_is_kept_while_the_engine_relies_on_it() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path(), DefaultFileSystem, true).unwrap();
    (0..100).for_each(|_| log.write(vec![super::record(1, "filler")]).unwrap());
    let before = tempfile::tempdir().unwrap();
    super::copy_directory(directory.path(), before.path());
    log.reclaim().unwrap();
    drop(log);
    let oldest = "0000000000000001.raftlog";
    assert!(!directory.path().join(oldest).exists());

    super::copy_directory(directory.path(), before.path());
    let log = open(before.path(), DefaultFileSystem, false).unwrap();
    assert!(before.path().join(oldest).exists());
    log.reclaim().unwrap();
    assert!(!before.path().join(oldest).exists());
}
