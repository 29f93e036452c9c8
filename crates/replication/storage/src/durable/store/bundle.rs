//! Files on their way from one store to another: a folder in the store, of links or of copies.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use rocksdb::{DB, Options, SstFileWriter};
use rustix::fs::{Advice, fadvise};
use tempfile::{TempDir, TempPath};

use super::trees::{Tree, Trees, file_name};
use super::tuning::{checking_options, compress_last_level, table_format};
use super::{DurableStore, draft_prefix};
use crate::disk::Disk;
use crate::files::StagedRows;
use crate::{Bundle, Error, Export, FileId, FileWriter, Owner, Result, Staged, StoreFile};

/// The end of a file names the run of RocksDB that wrote it, and its number there.
const NAMING_BYTES: u64 = 16 << 10;

static LAST_LEVEL_OPTIONS: LazyLock<Options> = LazyLock::new(|| {
    let mut options = Options::default();
    options.set_block_based_table_factory(&table_format());
    compress_last_level(&mut options);
    options
});

struct DurableWriter {
    file: SstFileWriter<'static>,
    path: TempPath,
    disk: Arc<Disk>,
}

impl FileWriter for DurableWriter {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        Ok(self.file.put(key, value)?)
    }

    fn finish(mut self: Box<Self>) -> Result<StoreFile> {
        self.disk.flush(self.file.file_size(), || self.file.finish())?;
        let bytes = self.path.metadata()?.len();
        let id = identify(&self.path, bytes)?;
        fs::rename(&self.path, self.path.with_file_name(file_name(id)))?;
        Ok(StoreFile::of_new_rows(id, bytes))
    }
}

pub(super) struct DurableBundle {
    folder: PathBuf,
    trees: Arc<Trees>,
    disk: Arc<Disk>,
}

impl Drop for DurableBundle {
    fn drop(&mut self) {
        let folder = std::mem::take(&mut self.folder);
        std::thread::spawn(move || fs::remove_dir_all(folder));
    }
}

fn identify(path: &Path, bytes: u64) -> io::Result<FileId> {
    let mut end = vec![0; bytes.min(NAMING_BYTES) as usize];
    let offset = bytes - end.len() as u64;
    File::open(path)?.read_exact_at(&mut end, offset)?;
    Ok(FileId(xxhash_rust::xxh3::xxh3_128_with_seed(&end, bytes)))
}

impl DurableStore {
    pub(super) fn empty_bundle(&self, owner: Owner) -> Result<DurableBundle> {
        let (trees, disk) = (self.shared.trees.clone(), self.disk.clone());
        let folder = TempDir::with_prefix_in(draft_prefix(owner), trees.db.path())?.keep();
        Ok(DurableBundle { folder, trees, disk })
    }

    /// It must have been flushed.
    pub(super) fn link_files(&self, owner: Owner, tree: &Tree) -> Result<Export> {
        let (bundle, db) = (self.empty_bundle(owner)?, &self.shared.trees.db);
        let link = || -> io::Result<Vec<StoreFile>> {
            let (mut named, mut ids, mut files) = (tree.files(), BTreeSet::new(), Vec::new());
            // A replay ingests a file again. It has only puts, so the later twin hides all of the earlier.
            named.sort_by_key(|(_, it)| (it.level, Reverse(it.sequences)));
            for (name, file) in named {
                let path = db.path().join(name);
                let id = identify(&path, file.bytes)?;
                if ids.insert(id) {
                    fs::hard_link(path, bundle.path(id))?;
                    files.push(StoreFile { id, ..file });
                }
            }
            Ok(files)
        };
        db.disable_file_deletions()?;
        let files = link();
        db.enable_file_deletions()?;
        let mut files = files?;
        files.reverse();
        Ok(Export { bundle: Arc::new(bundle), files })
    }
}

impl DurableBundle {
    pub(super) fn path(&self, file: FileId) -> PathBuf {
        self.folder.join(file_name(file))
    }

    /// RocksDB takes the links that it is given.
    fn link_again(&self, files: &[StoreFile]) -> io::Result<TempDir> {
        let folder = TempDir::new_in(&self.folder)?;
        let link =
            |it: &StoreFile| fs::hard_link(self.path(it.id), folder.path().join(file_name(it.id)));
        files.iter().try_for_each(link).map(|()| folder)
    }

    /// Makes a file durable, and checks only that it is the one that was meant.
    pub(super) fn seal(&self, file: &StoreFile) -> Result<()> {
        self.disk.flush(0, || File::open(self.path(file.id))?.sync_data())?;
        if identify(&self.path(file.id), file.bytes)? != file.id {
            return Err(Error::Damaged(format!("{} is another file", file_name(file.id))));
        }
        Ok(())
    }

    /// RocksDB reads only whole databases, so they get one.
    pub(super) fn open_alone<T>(
        &self,
        files: &[StoreFile],
        mut options: Options,
        read: impl FnOnce(&DB, &Tree) -> Result<T>,
    ) -> Result<T> {
        let links = self.link_again(files)?;
        options.create_if_missing(true);
        options.set_disable_auto_compactions(true);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);
        options.set_max_file_opening_threads(1);
        let db = Arc::new(DB::open(&options, links.path().join("database"))?);
        read(&db, &Tree::import(&db, "files".into(), &options, links.path(), files)?)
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

    fn writer(&self) -> Result<Box<dyn FileWriter>> {
        let path = tempfile::NamedTempFile::new_in(&self.folder)?.into_temp_path();
        let file = SstFileWriter::create(&LAST_LEVEL_OPTIONS);
        file.open(&path)?;
        Ok(Box::new(DurableWriter { file, path, disk: self.disk.clone() }))
    }

    fn verify(&self, files: &[StoreFile]) -> Result<()> {
        files.iter().try_for_each(|it| self.seal(it))?;
        self.open_alone(files, checking_options(), |_, tree| tree.verify_database())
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
        let tree = self.trees.add(owner, Some((links.path(), files)))?;
        Ok(Staged { owner, rows: StagedRows::Durable(tree) })
    }
}
