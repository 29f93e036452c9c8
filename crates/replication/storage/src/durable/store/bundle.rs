//! Files on their way from one store to another: a folder in the store, of links or of copies.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rocksdb::{DB, Options};
use rustix::fs::{Advice, fadvise};
use tempfile::TempDir;

use super::families::{Families, Family, file_name};
use super::{DRAFT_PREFIX, DurableStore};
use crate::disk::Disk;
use crate::files::StagedRows;
use crate::{Bundle, Error, Export, FileId, Owner, Result, Staged, StoreFile};

/// The end of a file names the run of RocksDB that wrote it, and its number there.
const NAMING_BYTES: u64 = 16 << 10;

pub(super) struct DurableBundle {
    folder: PathBuf,
    families: Arc<Families>,
    disk: Arc<Disk>,
}

impl Drop for DurableBundle {
    fn drop(&mut self) {
        let folder = std::mem::take(&mut self.folder);
        std::thread::spawn(move || fs::remove_dir_all(folder));
    }
}

fn new_folder(within: &Path) -> io::Result<TempDir> {
    tempfile::Builder::new().prefix(DRAFT_PREFIX).tempdir_in(within)
}

fn identify(path: &Path, bytes: u64) -> io::Result<FileId> {
    let mut end = vec![0; bytes.min(NAMING_BYTES) as usize];
    let offset = bytes - end.len() as u64;
    File::open(path)?.read_exact_at(&mut end, offset)?;
    Ok(FileId(xxhash_rust::xxh3::xxh3_128_with_seed(&end, bytes)))
}

impl DurableStore {
    pub(super) fn empty_bundle(&self) -> Result<DurableBundle> {
        let (families, disk) = (self.shared.families.clone(), self.disk.clone());
        Ok(DurableBundle { folder: new_folder(families.db.path())?.keep(), families, disk })
    }

    /// It must have been flushed.
    pub(super) fn link_files(&self, family: &Family) -> Result<Export> {
        let (bundle, db) = (self.empty_bundle()?, &self.shared.families.db);
        let link = |(name, file): (String, StoreFile)| {
            let path = db.path().join(name);
            let id = identify(&path, file.bytes)?;
            fs::hard_link(path, bundle.path(id)).map(|()| StoreFile { id, ..file })
        };
        db.disable_file_deletions()?;
        let files: io::Result<Vec<_>> = family.files().into_iter().map(link).collect();
        db.enable_file_deletions()?;
        let mut files = files?;
        files.sort_by_key(|it| std::cmp::Reverse(it.level));
        Ok(Export { bundle: Arc::new(bundle), files })
    }
}

impl DurableBundle {
    fn path(&self, file: FileId) -> PathBuf {
        self.folder.join(file_name(file))
    }

    /// RocksDB takes the links that it is given.
    fn link_again(&self, files: &[StoreFile]) -> io::Result<TempDir> {
        let folder = new_folder(&self.folder)?;
        let link =
            |it: &StoreFile| fs::hard_link(self.path(it.id), folder.path().join(file_name(it.id)));
        files.iter().try_for_each(link).map(|()| folder)
    }
}

impl Bundle for DurableBundle {
    fn read(&self, file: FileId, offset: u64, bytes: usize) -> Result<Vec<u8>> {
        let mut piece = vec![0; bytes];
        File::open(self.path(file))?.read_exact_at(&mut piece, offset)?;
        Ok(piece)
    }

    fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> Result<()> {
        let file =
            File::options().write(true).create(true).truncate(false).open(self.path(file))?;
        self.disk.flush(bytes.len() as u64, || file.write_all_at(bytes, offset))?;
        // That starts writing them back, so that the file's sync does not hold up the log's.
        _ = fadvise(&file, offset, (bytes.len() as u64).try_into().ok(), Advice::DontNeed);
        Ok(())
    }

    fn verify(&self, files: &[StoreFile]) -> Result<()> {
        for file in files {
            self.disk.flush(0, || File::open(self.path(file.id))?.sync_data())?;
            if identify(&self.path(file.id), file.bytes)? != file.id {
                return Err(Error::Damaged(format!("{} is another file", file_name(file.id))));
            }
        }
        // RocksDB checks only whole databases, so they get one.
        let (links, mut options) = (self.link_again(files)?, Options::default());
        options.create_if_missing(true);
        options.set_disable_auto_compactions(true);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);
        options.set_max_file_opening_threads(1);
        let db = Arc::new(DB::open(&options, links.path().join("database"))?);
        Family::import(&db, "files".into(), &options, links.path(), files)?.verify_database()
    }

    fn retain(&self, files: &[FileId]) -> Result<()> {
        let kept = std::collections::HashSet::<_>::from_iter(files.iter().map(|&it| self.path(it)));
        for entry in self.folder.read_dir()? {
            let path = entry?.path();
            if path.is_file() && !kept.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn stage(&self, owner: Owner, files: &[StoreFile]) -> Result<Staged> {
        let links = self.link_again(files)?;
        let family = self.families.add(owner, Some((links.path(), files)))?;
        // RocksDB has linked them into the store, and does not sync that.
        crate::durable::sync_directory(self.families.db.path())?;
        Ok(Staged { owner, rows: StagedRows::Durable(family) })
    }
}
