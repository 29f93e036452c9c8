//! Sorted files, which RocksDB ingests whole. Their rows pass no memtable, and most need no compaction.
//!
//! S5. A file is durable once it is ingested, ahead of batches that were written earlier. So its writer
//!     flushes first whatever must come before it.
//! S6. The caches hear of each key when it is added to a file, and nobody reads it until that is ingested.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use rocksdb::{DBCompressionType, IngestExternalFileOptions, Options, SstFileWriter};
use tempfile::{NamedTempFile, TempPath};

use super::tuning::{FLUSHED_FILES, table_format};
use super::{DRAFT_PREFIX, DurableStore, draft_prefix};
use crate::{Owner, Result, SortedFile, StoreBatch, StoreWrite};

/// Each has a buffer, a filter and an index in memory.
const OPEN_FILES_MAX: usize = 8;
/// A file that is ingested into the default tree mostly lands at its first level, and RocksDB slows all writers once
/// that has five times [`FLUSHED_FILES`]. So beyond this many, rows take the memtable, which makes far fewer files of them.
const FIRST_LEVEL_FILES_MAX: u64 = FLUSHED_FILES + 2;

static OPTIONS: LazyLock<Options> = LazyLock::new(|| {
    let mut options = Options::default();
    options.set_block_based_table_factory(&table_format());
    options.set_compression_type(DBCompressionType::Lz4);
    options
});

pub(super) struct Ingestion {
    /// Each open file has a clone.
    open: Arc<()>,
}

pub(crate) struct Draft {
    writer: SstFileWriter<'static>,
    path: TempPath,
    owner: Owner,
    first_key: Vec<u8>,
    _open: Arc<()>,
}

impl Ingestion {
    /// Removes the files that an earlier run left unfinished.
    pub fn open(directory: &Path) -> io::Result<Ingestion> {
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) {
                let remove =
                    if entry.path().is_dir() { fs::remove_dir_all } else { fs::remove_file };
                remove(entry.path())?;
            }
        }
        Ok(Ingestion { open: Arc::default() })
    }
}

impl DurableStore {
    fn is_crowded_for(&self, batch: &StoreBatch) -> bool {
        let (routes, key) = (self.shared.trees.routes(), batch.iter().find_map(|it| it.key()));
        !key.and_then(Owner::of).is_some_and(|owner| routes.own.contains_key(&owner))
            && routes.default.count(c"rocksdb.num-files-at-level0") >= FIRST_LEVEL_FILES_MAX
    }

    /// Returns false if too many files are open for another, or wait to be compacted.
    pub(super) fn append(&self, file: &mut SortedFile, batch: &StoreBatch) -> Result<bool> {
        let draft = match &mut file.0 {
            Some(draft) => draft,
            None if batch.is_empty()
                || self.is_crowded_for(batch)
                || Arc::strong_count(&self.ingestion.open) > OPEN_FILES_MAX =>
            {
                return Ok(false);
            }
            none => {
                let first_key = Vec::from(batch.iter().find_map(|it| it.key()).unwrap_or_default());
                let owner = Owner::of(&first_key).expect("a sorted file has an owner");
                let named = NamedTempFile::with_prefix_in(draft_prefix(owner), self.db().path());
                let (path, writer) = (named?.into_temp_path(), SstFileWriter::create(&OPTIONS));
                writer.open(&path)?;
                let _open = self.ingestion.open.clone();
                none.insert(Box::new(Draft { writer, path, owner, first_key, _open }))
            }
        };
        for write in batch.iter() {
            let StoreWrite::Put { key, value } = write else {
                panic!("a sorted file has only puts")
            };
            assert!(Owner::of(key) == Some(draft.owner), "a sorted file has one owner");
            draft.writer.put(key, value)?;
        }
        let _writer = self.writer.lock();
        batch.iter().for_each(|write| _ = self.shared.rows.note(write)); // S6
        self.shared.rows.finish_write();
        Ok(true)
    }

    pub(super) fn take_in(&self, file: SortedFile) -> Result<()> {
        let Some(mut draft) = file.0 else { return Ok(()) };
        self.disk.flush(draft.writer.file_size(), || draft.writer.finish())?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // RocksDB holds all writes up meanwhile, and one that must not wait sees this lock.
        let mut writer = self.writer.lock();
        self.prepare_to_ingest(&mut writer, &draft.first_key)?;
        self.shared.gaps.note_replacement(draft.owner, self.shared.rows.under_way());
        let routes = self.shared.trees.routes();
        self.shared.trees.ingest(routes.of(Some(draft.owner)), &options, &draft.path)?;
        self.shared.rows.finish_write();
        Ok(())
    }
}
