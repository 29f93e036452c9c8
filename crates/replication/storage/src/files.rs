//! A large owner's rows as the store's own files, which another store takes over as they are.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Order, Owner, Reach, Result, Snapshot, Store};

const NEW_FILE_BYTES_MAX: usize = 64 << 20;

/// Follows from a file's contents, so it is the same in every store that has the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u128);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreFile {
    pub id: FileId,
    pub bytes: u64,
    /// Its place in the tree. The greatest has the oldest rows.
    pub(crate) level: u8,
    pub(crate) sequences: (u64, u64),
    /// The order of flushed files.
    pub(crate) epoch: u64,
    /// RocksDB's first and last key, to which its deleted ranges are cut. Both are empty if it was written as new rows.
    pub(crate) bounds: (Vec<u8>, Vec<u8>),
}

impl StoreFile {
    /// At the last of RocksDB's seven levels.
    pub(crate) fn of_new_rows(id: FileId, bytes: u64) -> StoreFile {
        StoreFile { id, bytes, level: 6, sequences: (0, 0), epoch: 1, bounds: Default::default() }
    }
}

/// Files beside the store, until this is dropped or the node stops. Everything here blocks.
pub trait Bundle: Send + Sync + 'static {
    fn read(&self, file: FileId, offset: u64, bytes: usize) -> Result<Vec<u8>>;

    /// The pieces of a file may come in any order.
    fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> Result<()>;

    /// For a file of new rows. Those of one bundle must not overlap, and are then staged as an export's are.
    fn writer(&self) -> Result<Box<dyn FileWriter>>;

    /// Makes files of one export durable, and fails with `Damaged` unless they meet all their checksums.
    fn verify(&self, files: &[StoreFile]) -> Result<()>;

    /// Removes all other files.
    fn retain(&self, files: &[FileId]) -> Result<()>;

    /// Opens all the files of an export, which must have been verified. They stay in the bundle too.
    fn stage(&self, owner: Owner, files: &[StoreFile]) -> Result<Staged>;
}

/// Everything here blocks.
pub trait FileWriter: Send {
    /// In ascending order.
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()>;

    /// It must have a row. The file is then durable, and needs no verifying.
    fn finish(self: Box<Self>) -> Result<StoreFile>;
}

/// A file of any store's [`FileWriter`], which has come here as values.
pub struct PiecedFile {
    pub file: StoreFile,
    /// Their keys, in order.
    pub pieces: Vec<Vec<u8>>,
    /// As it is to be here.
    pub first_key: Vec<u8>,
    /// All its keys take so many first bytes from that, in place of their own. Unless it is zero, the file is rewritten.
    pub renamed_bytes: usize,
}

impl PiecedFile {
    pub(crate) fn piece(store: &dyn Snapshot, key: &[u8]) -> Result<Vec<u8>> {
        let piece = store.get(key, Reach::DiskInPassing)?;
        piece.ok_or_else(|| crate::Error::Damaged("a piece of a file is missing".into()))
    }

    pub(crate) fn owner(&self) -> Owner {
        Owner::of(&self.first_key).expect("a sorted file has an owner")
    }

    pub(crate) fn rename(&self, key: &[u8]) -> Vec<u8> {
        [&self.first_key[..self.renamed_bytes], &key[self.renamed_bytes..]].concat()
    }
}

/// See [`crate::Store::assemble`].
pub type Assembled = Arc<dyn Send + Sync>;

/// An owner's rows after some batch, with every batch before the export.
pub struct Export {
    pub bundle: Arc<dyn Bundle>,
    /// The oldest come first. No two have one id.
    pub files: Vec<StoreFile>,
}

impl Export {
    /// Of an owner that has no files of its own, by writing some. `None` if it has no rows. It blocks.
    pub fn of_rows(store: &dyn Store, owner: Owner) -> Result<Option<Export>> {
        let (mut files, snapshot) = (NewFiles::new(store.new_bundle(owner)?), store.snapshot());
        let (Range { start, end }, mut written) = (&owner.keys(), Ok(()));
        snapshot.scan(start..end, Order::Ascending, Reach::DiskInPassing, &mut |key, value| {
            written = files.put(key, value);
            if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        written.and_then(|()| files.finish())
    }
}

/// Writes any number of ascending rows as files. Everything here blocks.
pub struct NewFiles {
    export: Export,
    /// With the size of its rows.
    open: Option<(Box<dyn FileWriter>, usize)>,
}

impl NewFiles {
    pub fn new(bundle: Arc<dyn Bundle>) -> NewFiles {
        NewFiles { export: Export { bundle, files: Vec::new() }, open: None }
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if let Some((full, _)) = self.open.take_if(|it| it.1 >= NEW_FILE_BYTES_MAX) {
            self.export.files.push(full.finish()?);
        }
        let (writer, bytes) = match &mut self.open {
            Some(open) => open,
            none => none.insert((self.export.bundle.writer()?, 0)),
        };
        *bytes += key.len() + value.len();
        writer.put(key, value)
    }

    /// `None` if there was no row.
    pub fn finish(mut self) -> Result<Option<Export>> {
        let Some((last, _)) = self.open else { return Ok(None) };
        self.export.files.push(last.finish()?);
        Ok(Some(self.export))
    }
}

/// Rows that are ready for [`crate::Store::adopt`]. Dropping them does not block.
pub struct Staged {
    pub(crate) owner: Owner,
    pub(crate) rows: StagedRows,
}

pub(crate) enum StagedRows {
    Durable(crate::durable::Unrouted),
    Memory(Arc<dyn Snapshot>),
}

impl Staged {
    /// It blocks.
    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        match &self.rows {
            StagedRows::Durable(tree) => tree.get(key),
            StagedRows::Memory(rows) => rows.get(key, Reach::Disk),
        }
    }
}
