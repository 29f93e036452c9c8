//! The files of a [`super::MemoryStore`], which are made when they are asked for.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_runtime::format;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::files::StagedRows;
use crate::{
    Bundle, Error, Export, FileId, FileWriter, MemoryStore, Owner, PiecedFile, Result, Snapshot,
    Staged, Store, StoreBatch, StoreFile, StoreWrite,
};

#[derive(Default)]
pub struct MemoryBundle(Arc<Mutex<BTreeMap<FileId, Vec<u8>>>>);

struct MemoryWriter(MemoryBundle, Vec<(Vec<u8>, Vec<u8>)>);

impl FileWriter for MemoryWriter {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if self.1.last().is_some_and(|last| *last.0 >= *key) {
            return Err(Error::Io("a file's keys must ascend".into()));
        }
        self.1.push((key.into(), value.into()));
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<StoreFile> {
        Ok(self.0.add(format::encode(&self.1)))
    }
}

pub fn export(rows: &[(&[u8], &[u8])]) -> Export {
    let (bundle, mut files) = (MemoryBundle::default(), Vec::new());
    // Keys decide where a file ends, so most files outlast a write, as on a disk.
    let usual_rows = (rows.len().isqrt() as u64 / 2).next_power_of_two();
    for rows in rows.split_inclusive(|(key, _)| xxh3_64(key).is_multiple_of(usual_rows)) {
        files.push(bundle.add(format::encode(&rows)));
    }
    Export { bundle: Arc::new(bundle), files }
}

/// The puts that the file stands for.
pub fn assemble(pieced: &PiecedFile, store: &dyn Snapshot) -> Result<StoreBatch> {
    let (mut bytes, mut batch) = (Vec::new(), StoreBatch::default());
    for key in &pieced.pieces {
        bytes.extend(PiecedFile::piece(store, key)?);
    }
    if xxh3_128(&bytes) != pieced.file.id.0 {
        return Err(Error::Damaged("a file has the wrong checksum".into()));
    }
    let rows: Vec<(&[u8], &[u8])> = format::decode(&bytes).expect("its checksum was right");
    for (key, value) in rows {
        batch.push(StoreWrite::Put { key: &pieced.rename(key), value });
    }
    Ok(batch)
}

impl MemoryBundle {
    fn add(&self, file: Vec<u8>) -> StoreFile {
        let (id, bytes) = (FileId(xxh3_128(&file)), file.len() as u64);
        self.0.lock().insert(id, file);
        StoreFile::of_new_rows(id, bytes)
    }

    fn whole(&self, file: FileId) -> Result<Vec<u8>> {
        self.0.lock().get(&file).cloned().ok_or_else(|| Error::Damaged("a file is missing".into()))
    }
}

impl Bundle for MemoryBundle {
    fn read(&self, file: FileId, offset: u64, bytes: usize) -> Result<Vec<u8>> {
        let files = self.0.lock();
        let piece = files.get(&file).and_then(|it| it.get(offset as usize..)?.get(..bytes));
        piece.map(Vec::from).ok_or_else(|| Error::Io("no such piece".into()))
    }

    fn write(&self, file: FileId, offset: u64, bytes: &[u8]) -> Result<()> {
        super::store::write_at(self.0.lock().entry(file).or_default(), offset, bytes);
        Ok(())
    }

    fn writer(&self) -> Result<Box<dyn FileWriter>> {
        Ok(Box::new(MemoryWriter(MemoryBundle(self.0.clone()), Vec::new())))
    }

    fn verify(&self, files: &[StoreFile]) -> Result<()> {
        files.iter().try_for_each(|it| match xxh3_128(&self.whole(it.id)?) == it.id.0 {
            true => Ok(()),
            false => Err(Error::Damaged("a file has the wrong checksum".into())),
        })
    }

    fn retain(&self, files: &[FileId]) -> Result<()> {
        self.0.lock().retain(|it, _| files.contains(it));
        Ok(())
    }

    fn stage(&self, owner: Owner, files: &[StoreFile]) -> Result<Staged> {
        let (store, mut batch) = (MemoryStore::new(|_, _| unreachable!()), StoreBatch::default());
        for file in files {
            let bytes = self.whole(file.id)?;
            let rows: Vec<(&[u8], &[u8])> = format::decode(&bytes).expect("it was verified");
            rows.into_iter().for_each(|(key, value)| batch.push(StoreWrite::Put { key, value }));
        }
        store.write(batch)?;
        Ok(Staged { owner, rows: StagedRows::Memory(store.snapshot()) })
    }
}
