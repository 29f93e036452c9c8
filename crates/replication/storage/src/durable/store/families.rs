//! A large owner has a column family of its own, and so its own files. All others share the default one.
//!
//! The families share RocksDB's sequence numbers, snapshots, cache, threads and budget of memtables.
//! See `journal/replicas-as-files.md`.
//!
//! FAMILY-1. All families are flushed together, always. So a crash keeps a prefix of whole batches (S1), and
//!           one stamp and one cut of the log hold for all of them.
//! FAMILY-2. A family counts only by its *route*, a row in the default family. So giving an owner other
//!           files is one batch like any other, and a crash leaves the old rows or the new.
//! FAMILY-3. A family is dropped only after a flush that has the batch which ended its route.
//! FAMILY-4. Routes change in memory before their batch is written, and a snapshot is taken again if they changed
//!           meanwhile. So no snapshot looks in a family that is not yet whole, or no longer.
//!
//! The bindings cannot import files, so this uses the C interface.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_char};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use librocksdb_sys as ffi;
use parking_lot::{Mutex, RwLock};
use rocksdb::{
    AsColumnFamilyRef, AsRawPtr, BoundColumnFamily, ColumnFamilyDescriptor, DB,
    DEFAULT_COLUMN_FAMILY_NAME, FlushOptions, Options, WriteBatch,
};

use super::STAMP_KEY;
use super::tuning::Tuning;
use crate::durable::damaged;
use crate::{Error, FileId, Owner, Result, StoreFile};

pub struct Family {
    handle: Handle,
    name: String,
    /// It comes last, to outlive the handle.
    db: Arc<DB>,
}

enum Handle {
    Opened(Arc<BoundColumnFamily<'static>>),
    Made(*mut ffi::rocksdb_column_family_handle_t),
}

// SAFETY: RocksDB's handles may be used from any thread.
unsafe impl Send for Handle {}
// SAFETY: likewise.
unsafe impl Sync for Handle {}

impl Drop for Handle {
    fn drop(&mut self) {
        if let Handle::Made(handle) = *self {
            // SAFETY: it is ours alone, and its database is still open.
            unsafe { ffi::rocksdb_column_family_handle_destroy(handle) }
        }
    }
}

impl AsColumnFamilyRef for Family {
    fn inner(&self) -> *mut ffi::rocksdb_column_family_handle_t {
        match &self.handle {
            Handle::Opened(handle) => handle.inner(),
            Handle::Made(handle) => *handle,
        }
    }
}

/// Makes a call that reports its failure in its last argument.
fn checked<T>(call: impl FnOnce(*mut *mut c_char) -> T) -> Result<T> {
    let mut failure = null_mut();
    let value = call(&raw mut failure);
    if failure.is_null() {
        return Ok(value);
    }
    // SAFETY: RocksDB has put a string there, which is ours to free.
    let text = unsafe {
        let text = CStr::from_ptr(failure).to_string_lossy().into_owned();
        ffi::rocksdb_free(failure.cast());
        text
    };
    Err(if text.starts_with("Corruption") { Error::Damaged(text) } else { Error::Io(text) })
}

fn c_string(bytes: impl Into<Vec<u8>>) -> CString {
    CString::new(bytes).expect("names and paths have no zero")
}

pub fn file_name(file: FileId) -> String {
    format!("{:032x}.sst", file.0)
}

impl Family {
    fn opened(db: &Arc<DB>, name: &str) -> Option<Arc<Family>> {
        type Bound<'a> = Arc<BoundColumnFamily<'a>>;
        // SAFETY: the family keeps the database that the handle borrows.
        let handle =
            unsafe { std::mem::transmute::<Bound<'_>, Bound<'static>>(db.cf_handle(name)?) };
        Some(Arc::new(Family { handle: Handle::Opened(handle), name: name.into(), db: db.clone() }))
    }

    fn create(db: &Arc<DB>, name: String, options: &Options) -> Result<Family> {
        let c_name = c_string(&*name);
        // SAFETY: all arguments outlive the call.
        let handle = checked(|failure| unsafe {
            let (db, options) = (db.as_raw_ptr(), options.as_raw_ptr());
            ffi::rocksdb_create_column_family(db, options, c_name.as_ptr(), failure)
        })?;
        Ok(Family { handle: Handle::Made(handle), name, db: db.clone() })
    }

    /// Moves the files out of `folder`, each to its level.
    pub fn import(
        db: &Arc<DB>,
        name: String,
        options: &Options,
        folder: &Path,
        files: &[StoreFile],
    ) -> Result<Family> {
        let (c_name, folder) = (c_string(&*name), c_string(folder.as_os_str().as_bytes()));
        // SAFETY: the setters copy their strings, the list takes each file over, and the description takes the list.
        let handle = checked(|failure| unsafe {
            let list = ffi::rocksdb_livefiles_create();
            for file in files {
                let it = ffi::rocksdb_livefile_create();
                ffi::rocksdb_livefile_set_name(it, c_string(file_name(file.id)).as_ptr());
                ffi::rocksdb_livefile_set_directory(it, folder.as_ptr());
                ffi::rocksdb_livefile_set_level(it, file.level.into());
                ffi::rocksdb_livefile_set_size(it, file.bytes as usize);
                ffi::rocksdb_livefile_set_smallest_seqno(it, file.sequences.0);
                ffi::rocksdb_livefile_set_largest_seqno(it, file.sequences.1);
                ffi::rocksdb_livefiles_add(list, it);
            }
            let description = ffi::rocksdb_export_import_files_metadata_create();
            ffi::rocksdb_export_import_files_metadata_set_files(description, list);
            let order = c"leveldb.BytewiseComparator".as_ptr();
            ffi::rocksdb_export_import_files_metadata_set_db_comparator_name(description, order);
            let how = ffi::rocksdb_import_column_family_options_create();
            ffi::rocksdb_import_column_family_options_set_move_files(how, 1);
            let (db, options, name) = (db.as_raw_ptr(), options.as_raw_ptr(), c_name.as_ptr());
            let handle = ffi::rocksdb_create_column_family_with_import(
                db,
                options,
                name,
                how,
                description,
                failure,
            );
            ffi::rocksdb_import_column_family_options_destroy(how);
            ffi::rocksdb_export_import_files_metadata_destroy(description);
            handle
        })?;
        Ok(Family { handle: Handle::Made(handle), name, db: db.clone() })
    }

    /// Reads every block of every family of its database.
    pub fn verify_database(&self) -> Result<()> {
        // SAFETY: the database is open.
        checked(|failure| unsafe { ffi::rocksdb_verify_checksum(self.db.as_raw_ptr(), failure) })
    }

    /// With their names in the store, and as yet without ids.
    pub fn files(&self) -> Vec<(String, StoreFile)> {
        // SAFETY: the strings are copied before the list that has them is destroyed.
        unsafe {
            let list = ffi::rocksdb_livefiles(self.db.as_raw_ptr());
            let text = |it| CStr::from_ptr(it).to_string_lossy();
            let is_own =
                |&at: &i32| text(ffi::rocksdb_livefiles_column_family_name(list, at)) == self.name;
            let describe = |at| {
                let file = StoreFile {
                    id: FileId(0),
                    bytes: ffi::rocksdb_livefiles_size(list, at) as u64,
                    level: ffi::rocksdb_livefiles_level(list, at) as u8,
                    sequences: (
                        ffi::rocksdb_livefiles_smallest_seqno(list, at),
                        ffi::rocksdb_livefiles_largest_seqno(list, at),
                    ),
                };
                (text(ffi::rocksdb_livefiles_name(list, at)).trim_start_matches('/').into(), file)
            };
            let files =
                (0..ffi::rocksdb_livefiles_count(list)).filter(is_own).map(describe).collect();
            ffi::rocksdb_livefiles_destroy(list);
            files
        }
    }

    /// It can still be read. Its files go with the last handle.
    fn drop_from_database(&self) -> Result<()> {
        match self.handle {
            Handle::Opened(_) => Ok(self.db.drop_cf(&self.name)?),
            // SAFETY: both are open.
            Handle::Made(handle) => checked(|failure| unsafe {
                ffi::rocksdb_drop_column_family(self.db.as_raw_ptr(), handle, failure)
            }),
        }
    }

    pub fn count(&self, property: &CStr) -> u64 {
        self.db.property_int_value_cf(self, property).ok().flatten().unwrap_or(0)
    }

    pub fn file_bytes(&self) -> u64 {
        self.count(c"rocksdb.live-sst-files-size")
    }

    /// Of its files, about.
    pub fn bytes_within(&self, keys: Range<&[u8]>) -> u64 {
        self.db.get_approximate_sizes_cf(self, &[rocksdb::Range::new(keys.start, keys.end)])[0]
    }

    /// The change holds even if there is no room to note it in RocksDB's file of options.
    pub fn switch_compactions(&self, are_off: bool) {
        _ = self.db.set_options_cf(self, &[("disable_auto_compactions", &are_off.to_string())]);
    }
}

/// Which family has which keys.
#[derive(Clone)]
pub struct Routes {
    pub default: Arc<Family>,
    pub own: BTreeMap<Owner, Arc<Family>>,
}

fn route_key(owner: Owner) -> Vec<u8> {
    [STAMP_KEY, &owner.keys().start].concat()
}

impl Routes {
    pub fn of(&self, owner: Option<Owner>) -> &Family {
        owner.and_then(|it| self.own.get(&it)).unwrap_or(&self.default)
    }

    pub fn all(&self) -> impl Iterator<Item = &Family> {
        [&self.default].into_iter().chain(self.own.values()).map(|it| &**it)
    }

    /// The parts of `keys` in ascending order, each with its owner if that has its own family.
    pub fn divide(&self, keys: Range<&[u8]>) -> Vec<(Option<Owner>, Range<Vec<u8>>)> {
        let (mut parts, mut rest) = (Vec::new(), keys.start.to_vec());
        for &owner in self.own.keys() {
            let Range { start, end } = &owner.keys();
            for (owner, end) in [(None, start), (Some(owner), end)] {
                let end = keys.end.min(&end[..]);
                if *rest < *end {
                    parts.push((owner, std::mem::replace(&mut rest, end.to_vec())..end.to_vec()));
                }
            }
        }
        parts.extend((*rest < *keys.end).then(|| (None, rest..keys.end.to_vec())));
        parts
    }

    /// FAMILY-2. Returns the family that the owner had, which is to be retired once `batch` is written.
    pub fn set(
        &mut self,
        owner: Owner,
        family: Option<Arc<Family>>,
        batch: &mut WriteBatch,
    ) -> Option<Arc<Family>> {
        let Some(family) = family else {
            batch.delete(route_key(owner));
            return self.own.remove(&owner);
        };
        batch.put(route_key(owner), &family.name);
        self.own.insert(owner, family)
    }
}

pub struct Families {
    routes: RwLock<Arc<Routes>>,
    /// They wait for a flush (FAMILY-3).
    retired: Mutex<Vec<Arc<Family>>>,
    /// Routed or not.
    count: AtomicUsize,
    last_number: AtomicU64,
    /// How many threads may be holding RocksDB's writers up, to change its files or families.
    stalling: AtomicUsize,
    pub tuning: Tuning,
    pub db: Arc<DB>,
}

/// A family that has no route yet. It is retired if it is dropped. Until then it is not compacted.
pub struct Unrouted {
    family: Option<Arc<Family>>,
    families: Arc<Families>,
}

impl Unrouted {
    pub fn family(&self) -> &Arc<Family> {
        self.family.as_ref().expect("only giving it a route takes it")
    }

    pub fn into_family(mut self) -> Arc<Family> {
        self.family.take().expect("only giving it a route takes it")
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.families.db.get_cf(&**self.family(), key)?)
    }
}

impl Drop for Unrouted {
    fn drop(&mut self) {
        self.families.retire(self.family.take());
    }
}

impl Families {
    pub fn open(directory: &Path, tuning: Tuning) -> Result<Arc<Families>> {
        let names = match directory.join("CURRENT").try_exists()? {
            true => DB::list_cf(&Options::default(), directory)?,
            false => vec![DEFAULT_COLUMN_FAMILY_NAME.into()],
        };
        let describe = |name: &String| {
            let is_default = name == DEFAULT_COLUMN_FAMILY_NAME;
            let options = if is_default { &tuning.default } else { &tuning.own };
            ColumnFamilyDescriptor::new(name, options.clone())
        };
        tuning.allow_for(names.len());
        let db = DB::open_cf_descriptors(&tuning.default, directory, names.iter().map(describe))?;
        let db = Arc::new(db);
        let open = |name: &String| Some((name.clone(), Family::opened(&db, name)?));
        let mut unrouted = BTreeMap::from_iter(names.iter().filter_map(open));
        let Some(default) = unrouted.remove(DEFAULT_COLUMN_FAMILY_NAME) else {
            return damaged("in the store: its default family is missing");
        };
        let mut routes = Routes { default, own: BTreeMap::new() };
        let mut rows = db.raw_iterator();
        rows.seek(route_key(Owner(0)));
        while let Some((key, name)) = rows.item() {
            let name = String::from_utf8_lossy(name);
            let (Some(owner), Some(family)) =
                (Owner::of(&key[STAMP_KEY.len()..]), unrouted.remove(&*name))
            else {
                return damaged(format!("in the store: the family {name} is missing"));
            };
            routes.own.insert(owner, family);
            rows.next();
        }
        rows.status()?;
        drop(rows);
        let numbers = names.iter().filter_map(|name| name.split_once('-')?.1.parse::<u64>().ok());
        Ok(Arc::new(Families {
            routes: RwLock::new(Arc::new(routes)),
            retired: Mutex::new(unrouted.into_values().collect()),
            count: names.len().into(),
            last_number: numbers.max().unwrap_or(0).into(),
            stalling: AtomicUsize::new(0),
            tuning,
            db,
        }))
    }

    pub fn routes(&self) -> Arc<Routes> {
        self.routes.read().clone()
    }

    /// FAMILY-4.
    pub fn snapshot(&self) -> (Arc<Routes>, rocksdb::Snapshot<'_>) {
        loop {
            let (routes, snapshot) = (self.routes(), self.db.snapshot());
            if Arc::ptr_eq(&routes, &self.routes.read()) {
                return (routes, snapshot);
            }
        }
    }

    /// For the writer, before it writes the batch that has them.
    pub fn reroute(&self, routes: Arc<Routes>) {
        *self.routes.write() = routes;
    }

    pub fn retire(&self, families: impl IntoIterator<Item = Arc<Family>>) {
        self.retired.lock().extend(families);
    }

    pub fn has_retired(&self) -> bool {
        !self.retired.lock().is_empty()
    }

    /// An empty one, or one of the files in a folder.
    pub fn add(
        self: &Arc<Self>,
        owner: Owner,
        files: Option<(&Path, &[StoreFile])>,
    ) -> Result<Unrouted> {
        let name = format!("{:x}-{}", owner.0, self.last_number.fetch_add(1, Relaxed) + 1);
        let mut options = self.tuning.own.clone();
        options.set_disable_auto_compactions(true);
        let family = self.stall(|| match files {
            None => Family::create(&self.db, name, &options),
            Some((folder, files)) => Family::import(&self.db, name, &options, folder, files),
        })?;
        self.tuning.allow_for(self.count.fetch_add(1, Relaxed) + 1);
        Ok(Unrouted { family: Some(Arc::new(family)), families: self.clone() })
    }

    /// For work during some of which RocksDB takes no write, not even to refuse it.
    pub fn stall<T>(&self, work: impl FnOnce() -> T) -> T {
        self.stalling.fetch_add(1, Relaxed);
        let outcome = work();
        self.stalling.fetch_sub(1, Relaxed);
        outcome
    }

    pub fn may_stall(&self) -> bool {
        self.stalling.load(Relaxed) > 0
    }

    /// FAMILY-1 and FAMILY-3.
    pub fn flush(&self) -> Result<()> {
        let retired = std::mem::take(&mut *self.retired.lock());
        // No list means all, even one that is added meanwhile.
        self.db.flush_cfs_opt(&[] as &[&Family], &FlushOptions::default())?;
        for family in retired {
            self.stall(|| family.drop_from_database())?;
            self.tuning.allow_for(self.count.fetch_sub(1, Relaxed) - 1);
        }
        Ok(())
    }
}
