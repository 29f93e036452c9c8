//! The real file system, with a model of what has reached the platter, and with calls that fail.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

/// Smaller than any real one, so that small writes tear too.
const SECTOR_BYTES: usize = 128;
const LARGE_WRITE_BYTES: usize = 64 << 10;
const SECTORS_PER_HOLE: usize = LARGE_WRITE_BYTES / SECTOR_BYTES;

pub type Image = BTreeMap<OsString, Vec<u8>>;

#[derive(Clone)]
pub struct Watched(Arc<Mutex<Platter>>);

struct Platter {
    directory: TempDir,
    synced: Image,
    /// The sectors that the next sync of each file will write.
    dirty: BTreeMap<OsString, BTreeSet<usize>>,
    /// The files that were deleted since the directory was synced.
    deleted: Image,
    /// Recorded once somebody has asked for them.
    losses: Option<Vec<Image>>,
    random: StdRng,
    calls_until_failure: i64,
    before_large_write: Option<Box<dyn FnOnce() + Send>>,
}

impl Default for Watched {
    fn default() -> Watched {
        Watched::holding(Image::new())
    }
}

impl Watched {
    pub fn holding(synced: Image) -> Watched {
        let directory = tempfile::tempdir().unwrap();
        for (name, bytes) in &synced {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        Watched(Arc::new(Mutex::new(Platter {
            directory,
            synced,
            dirty: BTreeMap::new(),
            deleted: Image::new(),
            losses: None,
            random: StdRng::seed_from_u64(1),
            calls_until_failure: i64::MAX,
            before_large_write: None,
        })))
    }

    pub fn path(&self) -> PathBuf {
        self.0.lock().directory.path().to_owned()
    }

    pub fn synced(&self) -> Image {
        self.0.lock().synced.clone()
    }

    /// What a loss of power could have left, before each sync and after each deletion since the last call.
    pub fn take_losses(&self) -> BTreeSet<Image> {
        self.0.lock().losses.replace(Vec::new()).into_iter().flatten().collect()
    }

    /// That one alone, counted from now.
    pub fn fail_call(&self, number: i64) {
        self.0.lock().calls_until_failure = number;
    }

    pub fn has_failed(&self) -> bool {
        self.0.lock().calls_until_failure < 0
    }

    pub fn before_large_write(&self, once: impl FnOnce() + Send + 'static) {
        self.0.lock().before_large_write = Some(Box::new(once));
    }

    fn call(&self) -> io::Result<()> {
        let left = &mut self.0.lock().calls_until_failure;
        *left -= 1;
        // At this word the engine tries again in a new file.
        if *left == -1 { Err(io::Error::other("nospace")) } else { Ok(()) }
    }
}

impl Platter {
    /// A file, if those of its dirty sectors are written for whose rank and count `is_kept` says so.
    fn written(&self, name: &OsString, mut is_kept: impl FnMut(usize, usize) -> bool) -> Vec<u8> {
        let cached = fs::read(self.directory.path().join(name)).unwrap();
        let (mut bytes, dirty) = (self.synced[name].clone(), self.dirty.get(name));
        bytes.resize(cached.len(), 0);
        for (rank, sector) in dirty.into_iter().flatten().enumerate() {
            let [start, end] = [*sector, sector + 1].map(|it| cached.len().min(it * SECTOR_BYTES));
            if is_kept(rank, dirty.map_or(0, BTreeSet::len)) {
                bytes[start..end].copy_from_slice(&cached[start..end]);
            }
        }
        bytes
    }

    /// A file without the second half of its changed bytes, and without the first, however few they are.
    fn torn(&self, name: &OsString) -> [Vec<u8>; 2] {
        let new = fs::read(self.directory.path().join(name)).unwrap();
        let start = self.synced[name].iter().zip(&new).take_while(|(old, new)| old == new).count();
        let end = new.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1).max(start);
        let middle = start.midpoint(end);
        [middle..end, start..middle].map(|lost| {
            let mut torn = new.clone();
            torn[lost].fill(0);
            torn
        })
    }

    /// Of the dirty sectors, a loss keeps none, either half, all but one, or any.
    /// Each of the deleted files may be back. Or one file is torn at the middle byte of its changes,
    /// or lacks one sector of each of its large writes in turn.
    fn lose_power(&mut self) {
        let Some(mut losses) = self.losses.take() else { return };
        let mut random = StdRng::from_rng(&mut self.random);
        for pattern in 0..5 {
            let (mut image, lost) = (self.deleted.clone(), random.random::<u32>() as usize);
            image.retain(|_, _| pattern > 2 && random.random());
            for name in self.synced.keys() {
                let is_kept = |rank, count| {
                    let is_early = rank < count / 2;
                    [false, is_early, !is_early, rank != lost % count, random.random()][pattern]
                };
                image.insert(name.clone(), self.written(name, is_kept));
            }
            losses.push(image);
        }
        for name in self.synced.keys().filter(|it| self.dirty.contains_key(*it)) {
            let holes = (SECTORS_PER_HOLE..self.dirty[name].len()).step_by(SECTORS_PER_HOLE);
            let holed = holes.map(|hole| self.written(name, |rank, _| rank != hole));
            for torn in holed.chain(self.torn(name)) {
                let mut image = self.synced.clone();
                image.insert(name.clone(), torn);
                losses.push(image);
            }
        }
        self.losses = Some(losses);
    }
}

pub struct WatchedFile {
    real: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    name: OsString,
    watched: Watched,
}

pub struct WatchedWriter(<DefaultFileSystem as FileSystem>::Writer, Arc<WatchedFile>);

fn name_of(path: impl AsRef<Path>) -> OsString {
    path.as_ref().file_name().unwrap().into()
}

impl FileSystem for Watched {
    type Handle = WatchedFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = WatchedWriter;

    /// The log syncs the directory after each.
    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<WatchedFile> {
        self.call()?;
        DefaultFileSystem.create(&path)?;
        self.0.lock().synced.insert(name_of(&path), Vec::new());
        self.0.lock().deleted.clear();
        self.open(path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<WatchedFile> {
        self.call()?;
        let real = Arc::new(DefaultFileSystem.open(&path, permission)?);
        Ok(WatchedFile { real, name: name_of(path), watched: self.clone() })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let platter = &mut *self.0.lock();
        platter.deleted.extend(platter.synced.remove_entry(&name_of(&path)));
        platter.lose_power();
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        unreachable!("files are not recycled")
    }

    fn new_reader(&self, file: Arc<WatchedFile>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.real.clone())
    }

    fn new_writer(&self, file: Arc<WatchedFile>) -> io::Result<WatchedWriter> {
        self.call()?;
        Ok(WatchedWriter(DefaultFileSystem.new_writer(file.real.clone())?, file))
    }
}

impl Handle for WatchedFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.watched.call().and_then(|()| self.real.truncate(offset))
    }

    fn file_size(&self) -> io::Result<usize> {
        self.watched.call().and_then(|()| self.real.file_size())
    }

    /// If it fails, the sectors count as written all the same, as in Linux.
    fn sync(&self) -> io::Result<()> {
        let (outcome, platter) = (self.watched.call(), &mut *self.watched.0.lock());
        platter.lose_power();
        let bytes = platter.written(&self.name, |_, _| outcome.is_ok());
        platter.synced.insert(self.name.clone(), bytes);
        platter.dirty.remove(&self.name);
        outcome
    }
}

impl Write for WatchedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let WatchedFile { watched, name, .. } = &*self.1;
        watched.call()?;
        let is_large = bytes.len() >= LARGE_WRITE_BYTES;
        let hook = watched.0.lock().before_large_write.take_if(|_| is_large);
        hook.into_iter().for_each(|hook| hook());
        let start = self.0.stream_position()? as usize;
        let sectors = start / SECTOR_BYTES..(start + bytes.len()).div_ceil(SECTOR_BYTES);
        watched.0.lock().dirty.entry(name.clone()).or_default().extend(sectors);
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Seek for WatchedWriter {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.1.watched.call().and_then(|()| self.0.seek(position))
    }
}

impl WriteExt for WatchedWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.1.watched.call().and_then(|()| self.0.truncate(offset))
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.0.allocate(offset, size)
    }
}
