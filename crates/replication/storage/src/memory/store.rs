//! A [`Store`] made of a persistent map, so that a snapshot is a clone.

use std::ops::{Bound, ControlFlow, Range};
use std::sync::Arc;

use imbl::OrdMap;
use parking_lot::Mutex;
use rookery_runtime::format;

use super::bundle::{self, MemoryBundle};
use crate::files::StagedRows;
use crate::{
    Bundle, Error, Export, Merge, Order, Owner, Reach, Result, Room, Snapshot, Staged, Store,
    StoreBatch, StoreWrite, TemporaryFile, Visit,
};

type Rows = OrdMap<Arc<[u8]>, Arc<[u8]>>;

/// An owner's kept rows are one row under this, which no scan shows: their tag, and a list of them.
const KEPT: &[u8] = &[0xff; 16];

fn kept_key(owner: Owner) -> Vec<u8> {
    [KEPT, &owner.keys().start].concat()
}

fn staged_rows(Staged { owner, rows }: Staged) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let StagedRows::Memory(staged) = rows else { panic!("another store has staged them") };
    let (Range { start, end }, mut rows) = (&owner.keys(), Vec::new());
    staged.scan(start..end, Order::Ascending, Reach::Disk, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

pub struct MemoryStore {
    merge: Merge,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    current: Rows,
    flushed: Rows,
    unflushed: Vec<StoreBatch>,
    cold: bool,
    cache: Option<Cache>,
    room: Option<Room>,
    is_shredding: bool,
    written_bytes: u64,
    set_aside: std::collections::BTreeMap<String, Vec<u8>>,
    temporary_files_made: usize,
    allows_own_files: bool,
    /// An owner with so many rows counts as large.
    large_rows_min: Option<usize>,
    adoptions: usize,
    uncompared: Vec<Owner>,
}

impl MemoryStore {
    pub fn new(merge: Merge) -> MemoryStore {
        MemoryStore { merge, state: Mutex::default() }
    }

    /// The contents of the files that were set aside.
    pub fn files_set_aside(&self) -> Vec<Vec<u8>> {
        self.state.lock().set_aside.values().cloned().collect()
    }

    pub fn temporary_files_made(&self) -> usize {
        self.state.lock().temporary_files_made
    }

    /// How many batches a power loss could take away.
    pub fn unflushed_batches(&self) -> usize {
        self.state.lock().unflushed.len()
    }

    /// Another disk, which holds what was flushed here and at most `batches_kept` batches more.
    pub fn after_power_loss(&self, batches_kept: usize) -> MemoryStore {
        let state = self.state.lock();
        let mut rows = state.flushed.clone();
        for batch in state.unflushed.iter().take(batches_kept) {
            apply(&mut rows, batch, self.merge);
        }
        let set_aside = state.set_aside.clone();
        let uncompared = state.uncompared.clone();
        let state = State {
            current: rows.clone(),
            flushed: rows,
            set_aside,
            uncompared,
            ..State::default()
        };
        MemoryStore { merge: self.merge, state: Mutex::new(state) }
    }

    /// Another disk that holds everything written here so far.
    pub fn copy(&self) -> MemoryStore {
        self.after_power_loss(usize::MAX)
    }

    /// It only says so. No write fails for it.
    pub fn set_shredding(&self, is_shredding: bool) {
        self.state.lock().is_shredding = is_shredding;
    }

    /// Without this, no owner has files of its own.
    pub fn set_large_from(&self, rows: usize) {
        self.state.lock().large_rows_min = Some(rows);
    }

    /// See [`Store::uncompared`].
    pub fn set_uncompared(&self, owners: Vec<Owner>) {
        self.state.lock().uncompared = owners;
    }

    /// How often it has taken another store's files over.
    pub fn adoptions(&self) -> usize {
        self.state.lock().adoptions
    }

    fn replacement(&self, owner: Owner, rows: &[(Vec<u8>, Vec<u8>)]) -> StoreBatch {
        let (Range { start, end }, mut batch) = (&owner.keys(), StoreBatch::default());
        batch.push(StoreWrite::DeleteRange { start, end });
        rows.iter().for_each(|(key, value)| batch.push(StoreWrite::Put { key, value }));
        self.state.lock().adoptions += 1;
        batch
    }

    pub fn set_room(&self, room: Room) {
        self.state.lock().room = Some(room);
    }

    /// Snapshots taken while the store is cold refuse every read that is limited to memory.
    pub fn set_cold(&self, cold: bool) {
        self.state.lock().cold = cold;
    }

    /// Later snapshots refuse such a read unless another, from the same key, has since gone to the disk.
    pub fn empty_cache(&self) {
        self.state.lock().cache = Some(Cache::default());
    }
}

fn apply(rows: &mut Rows, batch: &StoreBatch, merge: Merge) {
    for write in batch.iter() {
        match write {
            StoreWrite::Put { key, value } => drop(rows.insert(key.into(), value.into())),
            StoreWrite::Merge { key, patch } => {
                let value = rows.get(key).map_or(patch.into(), |base| merge(base, patch).into());
                rows.insert(key.into(), value);
            }
            StoreWrite::Delete { key } => drop(rows.remove(key)),
            StoreWrite::DeleteRange { start, end } => {
                for (key, _) in between(&rows.clone(), start..end) {
                    rows.remove(key);
                }
                for (key, _) in between(&rows.clone(), KEPT..&kept_key(Owner(u64::MAX))) {
                    if Owner::of(&key[KEPT.len()..]).is_some_and(|it| it.is_within(start..end)) {
                        rows.remove(key);
                    }
                }
            }
        }
    }
}

fn between<'a>(
    rows: &'a Rows,
    keys: Range<&[u8]>,
) -> impl DoubleEndedIterator<Item = (&'a Arc<[u8]>, &'a Arc<[u8]>)> + use<'a> {
    let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end));
    (!keys.is_empty()).then(|| rows.range::<_, [u8]>(bounds)).into_iter().flatten()
}

impl Store for MemoryStore {
    fn write(&self, batch: StoreBatch) -> Result<()> {
        let mut state = self.state.lock();
        apply(&mut state.current, &batch, self.merge);
        state.written_bytes += batch.size_bytes() as u64;
        state.unflushed.push(batch);
        Ok(())
    }

    fn assemble(&self, file: &crate::PiecedFile) -> Result<crate::Assembled> {
        Ok(Arc::new(bundle::assemble(file, &*self.snapshot())?))
    }

    fn ingest_pieces(&self, file: &crate::PiecedFile) -> Result<()> {
        self.write(bundle::assemble(file, &*self.snapshot())?)
    }

    fn allow_own_files(&self) {
        self.state.lock().allows_own_files = true;
    }

    fn has_own_files(&self, owner: Owner) -> bool {
        let (state, Range { start, end }) = (self.state.lock(), &owner.keys());
        let is_large = |rows| between(&state.current, start..end).take(rows).count() == rows;
        state.allows_own_files && state.large_rows_min.is_some_and(is_large)
    }

    fn export(&self, owner: Owner) -> Result<Option<Export>> {
        if !self.gives_own_files(0) {
            return Ok(None);
        }
        self.flush()?;
        let (state, Range { start, end }) = (self.state.lock(), &owner.keys());
        let rows = between(&state.flushed, start..end).map(|(key, value)| (&**key, &**value));
        Ok(Some(bundle::export(&Vec::from_iter(rows))).filter(|it| !it.files.is_empty()))
    }

    fn new_bundle(&self, _: Owner) -> Result<Arc<dyn Bundle>> {
        Ok(Arc::<MemoryBundle>::default())
    }

    fn adopt(&self, rows: Staged) -> Result<()> {
        let (owner, key) = (rows.owner, &kept_key(rows.owner));
        let mut batch = self.replacement(owner, &staged_rows(rows)?);
        let kept = self.state.lock().current.get(&key[..]).cloned();
        kept.inspect(|value| batch.push(StoreWrite::Put { key, value }));
        self.write(batch)
    }

    fn gives_own_files(&self, _: u64) -> bool {
        let state = self.state.lock();
        state.allows_own_files && state.large_rows_min.is_some()
    }

    fn keep(&self, rows: Staged, tag: u64) -> Result<()> {
        let (key, mut batch) = (&kept_key(rows.owner), StoreBatch::default());
        if self.kept_tag(rows.owner) < Some(tag) {
            batch.push(StoreWrite::Put { key, value: &format::encode(&(tag, staged_rows(rows)?)) });
        }
        self.write(batch)
    }

    fn kept_tag(&self, owner: Owner) -> Option<u64> {
        format::decode(self.state.lock().current.get(&kept_key(owner)[..])?).ok()
    }

    fn scan_kept(&self, owner: Owner, visit: &mut Visit<'_>) -> Result<Option<u64>> {
        let kept = self.state.lock().current.get(&kept_key(owner)[..]).cloned();
        Ok(kept.map(|kept| {
            let (tag, rows): (u64, Vec<(&[u8], _)>) =
                format::decode(&kept).expect("it encoded them");
            _ = rows.into_iter().try_for_each(|(key, value)| visit(key, value));
            tag
        }))
    }

    fn discard_kept(&self, owner: Owner, tag: u64) -> Result<()> {
        if self.kept_tag(owner).is_none_or(|kept| kept >= tag) {
            return Ok(());
        }
        let mut batch = StoreBatch::default();
        batch.push(StoreWrite::Delete { key: &kept_key(owner) });
        self.write(batch)
    }

    fn adopt_kept(&self, owner: Owner, puts: StoreBatch) -> Result<()> {
        let kept = self.state.lock().current.get(&kept_key(owner)[..]).cloned();
        let kept = kept.ok_or_else(|| Error::Io("no rows are kept".into()))?;
        let (_, rows): (u64, Vec<_>) = format::decode(&kept).expect("it encoded them");
        let mut batch = self.replacement(owner, &rows);
        puts.iter().for_each(|write| batch.push(write));
        self.write(batch)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let state = self.state.lock();
        Arc::new(MemorySnapshot {
            rows: state.current.clone(),
            cold: state.cold,
            cache: state.cache.clone(),
        })
    }

    fn flush(&self) -> Result<()> {
        let mut state = self.state.lock();
        state.flushed = state.current.clone();
        state.unflushed.clear();
        Ok(())
    }

    fn uncompared(&self) -> Vec<Owner> {
        self.state.lock().uncompared.clone()
    }

    fn note_compared(&self, owner: Owner) {
        self.state.lock().uncompared.retain(|&it| it != owner);
    }

    fn is_shredding(&self) -> bool {
        self.state.lock().is_shredding
    }

    fn room(&self) -> Option<Room> {
        self.state.lock().room
    }

    fn written_bytes(&self) -> u64 {
        self.state.lock().written_bytes
    }

    fn temporary_file(&self) -> Result<Box<dyn TemporaryFile>> {
        self.state.lock().temporary_files_made += 1;
        Ok(Box::<MemoryFile>::default())
    }

    fn list_set_aside(&self) -> Result<std::collections::BTreeMap<String, u64>> {
        Ok(self
            .state
            .lock()
            .set_aside
            .iter()
            .map(|(name, it)| (name.clone(), it.len() as u64))
            .collect())
    }

    fn read_set_aside(&self, name: &str) -> Result<Box<dyn std::io::Read>> {
        let file = self.state.lock().set_aside.get(name).cloned();
        Ok(Box::new(std::io::Cursor::new(
            file.ok_or_else(|| crate::Error::Io("no such file".into()))?,
        )))
    }

    fn remove_set_aside(&self, name: &str) -> Result<()> {
        self.state.lock().set_aside.remove(name);
        Ok(())
    }

    fn set_aside(&self, name: &str, fill: &mut crate::Fill<'_>) -> Result<()> {
        let mut file = Vec::new();
        fill(&mut file)?;
        self.state.lock().set_aside.insert(name.to_owned(), file);
        Ok(())
    }
}

#[derive(Default)]
struct MemoryFile(Mutex<Vec<u8>>);

pub(super) fn write_at(file: &mut Vec<u8>, offset: u64, bytes: &[u8]) {
    file.resize(file.len().max(offset as usize + bytes.len()), 0);
    file[offset as usize..][..bytes.len()].copy_from_slice(bytes);
}

impl TemporaryFile for MemoryFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        write_at(&mut self.0.lock(), offset, bytes);
        Ok(())
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        bytes.copy_from_slice(&self.0.lock()[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

struct MemorySnapshot {
    rows: Rows,
    cold: bool,
    cache: Option<Cache>,
}

type Cache = Arc<Mutex<std::collections::BTreeSet<Vec<u8>>>>;

impl MemorySnapshot {
    fn rows(&self, from: &[u8], reach: Reach) -> Result<&Rows> {
        if reach != Reach::Memory {
            self.cache.iter().for_each(|it| _ = it.lock().insert(from.to_vec()));
        } else if self.cold || self.cache.as_ref().is_some_and(|it| !it.lock().contains(from)) {
            return Err(Error::NotInMemory);
        }
        Ok(&self.rows)
    }
}

impl Snapshot for MemorySnapshot {
    fn get(&self, key: &[u8], reach: Reach) -> Result<Option<Vec<u8>>> {
        Ok(self.rows(key, reach)?.get(key).map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        keys: Range<&[u8]>,
        order: Order,
        reach: Reach,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        let mut rows = between(self.rows(keys.start, reach)?, keys.start..keys.end.min(KEPT));
        let _ = match order {
            Order::Ascending => rows.try_for_each(|(key, value)| visit(key, value)),
            Order::Descending => rows.rev().try_for_each(|(key, value)| visit(key, value)),
        };
        Ok(())
    }

    fn key_beyond(&self, keys: Range<&[u8]>, start: &[u8], share: f64) -> Option<Vec<u8>> {
        let rows = self.rows(keys.start, Reach::Disk).ok()?;
        let count = between(rows, keys.clone()).count() as f64 * share;
        Some(between(rows, start..keys.end).nth(1 + count as usize)?.0.to_vec())
    }
}
