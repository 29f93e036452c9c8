//! A large owner has a *tree* of its own: a column family, with its own files. All others share the default one.
//!
//! The trees share RocksDB's sequence numbers, snapshots, cache, threads and budget of memtables.
//! See `journal/replicas-as-files.md`.
//!
//! TREE-1. All trees are flushed together, always. So a crash keeps a prefix of whole batches (S1), and
//!         one stamp and one cut of the log hold for all of them. A new tree is given out only once no flush
//!         is left that began without it (`listings.rs`).
//! TREE-2. A tree counts only by its *route*, a row in the default tree. So giving an owner other
//!         files is one batch like any other, and a crash leaves the old rows or the new.
//! TREE-3. A tree is dropped only after a flush that has the batch which ended its route.
//! TREE-4. Routes change in memory before their batch is written, and a snapshot is taken again if they changed
//!         meanwhile. So no snapshot looks in a tree that is not yet whole, or no longer.
//! TREE-5. A file is imported with the bounds that it had. It holds its deleted ranges whole, and only those cut
//!         them. Bounds that were worked out from its contents would overlap its neighbours', or hide later rows.
//! TREE-6. RocksDB gives a flush up if any tree is dropped as it begins, and so a compaction, which begins with one.
//!         Neither has been done then, and neither has failed. Both are asked for again.
//! TREE-7. A flush counts as done only by evidence, and not since RocksDB's wait for it has ended (`flushed.rs`).
//!         An ingestion fails if that wait ends early, and is asked for again.
//!
//! The bindings cannot import files, so this uses the C interface, and `bindings.cc`.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_char, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::atomic::{
    AtomicBool, AtomicU64, AtomicUsize,
    Ordering::{Acquire, Relaxed},
};
use std::sync::{Arc, Weak};
use std::time::Duration;

use librocksdb_sys as ffi;
use parking_lot::{Mutex, RwLock};
use rocksdb::{
    AsColumnFamilyRef, AsRawPtr, BoundColumnFamily, ColumnFamilyDescriptor, DB,
    DEFAULT_COLUMN_FAMILY_NAME, ErrorKind, FlushOptions, IngestExternalFileOptions, Options,
    WriteBatch,
};

use super::leftovers::Sweeper;
use super::listings::{Listing, Listings};
use super::tuning::{Tuning, checking_options};
use super::{BEYOND_ALL, STAMP_KEY, flushed, is_unreadable, links};
use crate::durable::damaged;
use crate::durable::pacing::Pacer;
use crate::{Error, FileId, Owner, Result, StoreFile};

/// How RocksDB's error begins (TREE-6).
const DROPPED: &str = "Column family dropped";

const FLUSH_POLL: Duration = Duration::from_millis(1);
/// After so many it is asked for again, which shows whether it has failed.
const FLUSH_POLLS_MAX: usize = 1000;

/// What a compaction does with the files that are at the last level already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastLevel {
    Stays,
    IsRewritten,
}

pub struct Tree {
    handle: Handle,
    name: String,
    is_dropped: AtomicBool,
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

impl AsColumnFamilyRef for Tree {
    fn inner(&self) -> *mut ffi::rocksdb_column_family_handle_t {
        match &self.handle {
            Handle::Opened(handle) => handle.inner(),
            Handle::Made(handle) => *handle,
        }
    }
}

#[repr(C)]
pub(super) struct Text(*const u8, usize);

impl Text {
    fn of(bytes: &[u8]) -> Text {
        Text(bytes.as_ptr(), bytes.len())
    }

    /// # Safety
    /// What it points at must still be there.
    pub(super) unsafe fn bytes(&self) -> &[u8] {
        // SAFETY: the caller says so.
        unsafe { std::slice::from_raw_parts(self.0, self.1) }
    }
}

#[repr(C)]
struct FilePlace {
    name: Text,
    smallest: Text,
    largest: Text,
    bytes: u64,
    epoch: u64,
    first_sequence: u64,
    last_sequence: u64,
    level: i32,
}

unsafe extern "C" {
    fn rookery_visit_files(
        tree: *const ffi::rocksdb_column_family_metadata_t,
        state: *mut c_void,
        visit: unsafe extern "C" fn(*mut c_void, *const FilePlace),
    );
    fn rookery_place_file(file: *mut ffi::rocksdb_livefile_t, place: *const FilePlace);
    fn rookery_open_file(
        options: *const ffi::rocksdb_options_t,
        path: Text,
        failure: *mut *mut c_char,
    );
    fn rookery_set_options(db: *mut ffi::rocksdb_t, options: Text);
    fn rookery_compact(
        db: *mut ffi::rocksdb_t,
        tree: *mut ffi::rocksdb_column_family_handle_t,
        start: Text,
        end: Text,
        rewrites_last_level: bool,
        state: *mut c_void,
        has_flushed: unsafe extern "C" fn(*mut c_void),
        failure: *mut *mut c_char,
    );
}

type NamedFiles = Vec<(String, StoreFile)>;

unsafe extern "C" fn add_file(files: *mut c_void, place: *const FilePlace) {
    // SAFETY: `files` is the list that was passed in, and `place` and its texts last for this call.
    let (files, it) = unsafe { (&mut *files.cast::<NamedFiles>(), &*place) };
    // SAFETY: likewise.
    let copy = |text: &Text| unsafe { text.bytes().to_vec() };
    let file = StoreFile {
        id: FileId(0),
        bytes: it.bytes,
        level: it.level as u8,
        sequences: (it.first_sequence, it.last_sequence),
        epoch: it.epoch,
        bounds: (copy(&it.smallest), copy(&it.largest)), // TREE-5
    };
    files.push((String::from_utf8_lossy(&copy(&it.name)).into(), file));
}

unsafe extern "C" fn end_listing(listing: *mut c_void) {
    // SAFETY: it is the one that was passed in, on this thread.
    drop(unsafe { &mut *listing.cast::<Option<Listing<'_>>>() }.take());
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
    let is_damage = text.starts_with("Corruption") || is_unreadable(&text);
    Err(if is_damage { Error::Damaged(text) } else { Error::Io(text) })
}

fn c_string(bytes: impl Into<Vec<u8>>) -> CString {
    CString::new(bytes).expect("names and paths have no zero")
}

pub fn file_name(file: FileId) -> String {
    format!("{:032x}.sst", file.0)
}

/// Reads all of a file but its rows. It blocks.
pub fn check_opening(file: &Path) -> Result<()> {
    let (options, path) = (checking_options(), Text::of(file.as_os_str().as_bytes()));
    // SAFETY: all arguments outlive the call.
    checked(|failure| unsafe { rookery_open_file(options.as_raw_ptr(), path, failure) })
}

/// How the names of an owner's trees begin.
fn name_start(owner: Owner) -> String {
    format!("{:x}-", owner.0)
}

impl Tree {
    fn new(db: &Arc<DB>, name: String, handle: Handle) -> Tree {
        Tree { handle, name, is_dropped: AtomicBool::new(false), db: db.clone() }
    }

    fn opened(db: &Arc<DB>, name: &str) -> Option<Arc<Tree>> {
        type Bound<'a> = Arc<BoundColumnFamily<'a>>;
        // SAFETY: the tree keeps the database that the handle borrows.
        let handle =
            unsafe { std::mem::transmute::<Bound<'_>, Bound<'static>>(db.cf_handle(name)?) };
        Some(Arc::new(Tree::new(db, name.into(), Handle::Opened(handle))))
    }

    fn create(db: &Arc<DB>, name: String, options: &Options) -> Result<Tree> {
        let c_name = c_string(&*name);
        // SAFETY: all arguments outlive the call.
        let handle = checked(|failure| unsafe {
            let (db, options) = (db.as_raw_ptr(), options.as_raw_ptr());
            ffi::rocksdb_create_column_family(db, options, c_name.as_ptr(), failure)
        })?;
        Ok(Tree::new(db, name, Handle::Made(handle)))
    }

    /// Moves the files out of `folder`, each to its level.
    pub fn import(
        db: &Arc<DB>,
        name: String,
        options: &Options,
        folder: &Path,
        files: &[StoreFile],
    ) -> Result<Tree> {
        let (c_name, folder) = (c_string(&*name), c_string(folder.as_os_str().as_bytes()));
        // SAFETY: the setters copy their strings, the list takes each file over, and the description takes the list.
        let handle = checked(|failure| unsafe {
            let list = ffi::rocksdb_livefiles_create();
            for file in files {
                let (it, name) = (ffi::rocksdb_livefile_create(), file_name(file.id));
                let place = FilePlace {
                    name: Text::of(name.as_bytes()),
                    smallest: Text::of(&file.bounds.0),
                    largest: Text::of(&file.bounds.1),
                    bytes: file.bytes,
                    epoch: file.epoch,
                    first_sequence: file.sequences.0,
                    last_sequence: file.sequences.1,
                    level: file.level.into(),
                };
                rookery_place_file(it, &raw const place);
                ffi::rocksdb_livefile_set_directory(it, folder.as_ptr());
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
        Ok(Tree::new(db, name, Handle::Made(handle)))
    }

    /// Reads every block of every tree of its database.
    pub fn verify_database(&self) -> Result<()> {
        // SAFETY: the database is open.
        checked(|failure| unsafe { ffi::rocksdb_verify_checksum(self.db.as_raw_ptr(), failure) })
    }

    /// With their names in the store, and as yet without ids.
    pub fn files(&self) -> NamedFiles {
        let mut files = NamedFiles::new();
        // SAFETY: both are open, and the description is destroyed once it has been copied.
        unsafe {
            let tree =
                ffi::rocksdb_get_column_family_metadata_cf(self.db.as_raw_ptr(), self.inner());
            rookery_visit_files(tree, (&raw mut files).cast(), add_file);
            ffi::rocksdb_column_family_metadata_destroy(tree);
        }
        files
    }

    /// It can still be read. Its files go with the last handle.
    pub(super) fn drop_from_database(&self) -> Result<()> {
        self.is_dropped.store(true, Relaxed);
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

/// Which tree has which keys.
#[derive(Clone)]
pub struct Routes {
    pub default: Arc<Tree>,
    pub own: BTreeMap<Owner, Arc<Tree>>,
    /// See [`crate::Store::keep`]. Such a route has the tag after its key.
    pub kept: BTreeMap<Owner, (u64, Arc<Tree>)>,
}

fn route_key(owner: Owner) -> Vec<u8> {
    [STAMP_KEY, &owner.keys().start].concat()
}

impl Routes {
    pub fn of(&self, owner: Option<Owner>) -> &Tree {
        owner.and_then(|it| self.own.get(&it)).unwrap_or(&self.default)
    }

    pub fn all(&self) -> impl Iterator<Item = &Tree> {
        [&self.default].into_iter().chain(self.own.values()).map(|it| &**it)
    }

    /// The parts of `keys` in ascending order, each with its owner if that has its own tree.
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

    /// TREE-2. Returns the tree that the owner had, which is to be retired once `batch` is written.
    pub fn set(
        &mut self,
        owner: Owner,
        tree: Option<Arc<Tree>>,
        batch: &mut WriteBatch,
    ) -> Option<Arc<Tree>> {
        let Some(tree) = tree else {
            batch.delete(route_key(owner));
            return self.own.remove(&owner);
        };
        batch.put(route_key(owner), &tree.name);
        self.own.insert(owner, tree)
    }

    /// The same, of the one that is kept.
    pub fn set_kept(
        &mut self,
        owner: Owner,
        kept: Option<(u64, Arc<Tree>)>,
        batch: &mut WriteBatch,
    ) -> Option<Arc<Tree>> {
        let key = |tag: u64| [&route_key(owner)[..], &tag.to_be_bytes()].concat();
        let former = self.kept.remove(&owner).inspect(|(tag, _)| batch.delete(key(*tag)));
        if let Some((tag, tree)) = kept {
            batch.put(key(tag), &tree.name);
            self.kept.insert(owner, (tag, tree));
        }
        former.map(|(_, tree)| tree)
    }
}

pub struct Trees {
    routes: RwLock<Arc<Routes>>,
    /// They wait for a flush (TREE-3).
    retired: Mutex<Vec<Arc<Tree>>>,
    /// All that have not been dropped, routed or not.
    named: Mutex<BTreeMap<String, Weak<Tree>>>,
    /// See [`flushed::watch`].
    flushed: Arc<AtomicU64>,
    sweeper: Sweeper,
    last_number: AtomicU64,
    /// How many threads may be holding RocksDB's writers up, to change its files or trees.
    stalling: AtomicUsize,
    listings: Listings,
    pacer: Pacer,
    pub tuning: Tuning,
    pub db: Arc<DB>,
}

/// A tree that has no route yet. It is retired if it is dropped. Until then it is not compacted.
pub struct Unrouted {
    tree: Option<Arc<Tree>>,
    trees: Arc<Trees>,
}

impl Unrouted {
    pub fn tree(&self) -> &Arc<Tree> {
        self.tree.as_ref().expect("only giving it a route takes it")
    }

    pub fn into_tree(mut self) -> Arc<Tree> {
        self.tree.take().expect("only giving it a route takes it")
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.trees.db.get_cf(&**self.tree(), key)?)
    }
}

impl Drop for Unrouted {
    fn drop(&mut self) {
        self.trees.retire(self.tree.take());
    }
}

impl Trees {
    pub fn open(directory: &Path, mut tuning: Tuning, pacer: Pacer) -> Result<Arc<Trees>> {
        let names = match directory.join("CURRENT").try_exists()? {
            true => DB::list_cf(&Options::default(), directory)?,
            false => vec![DEFAULT_COLUMN_FAMILY_NAME.into()],
        };
        let flushed = flushed::watch(&mut tuning.default);
        let describe = |name: &String| {
            let is_default = name == DEFAULT_COLUMN_FAMILY_NAME;
            let options = if is_default { &tuning.default } else { &tuning.own };
            ColumnFamilyDescriptor::new(name, options.clone())
        };
        tuning.allow_for(names.len());
        let db = DB::open_cf_descriptors(&tuning.default, directory, names.iter().map(describe))?;
        let db = Arc::new(db);
        let open = |name: &String| Some((name.clone(), Tree::opened(&db, name)?));
        let mut unrouted = BTreeMap::from_iter(names.iter().filter_map(open));
        let named = unrouted.iter().map(|(name, it)| (name.clone(), Arc::downgrade(it))).collect();
        let Some(default) = unrouted.remove(DEFAULT_COLUMN_FAMILY_NAME) else {
            return damaged("in the store: its default tree is missing");
        };
        let mut routes = Routes { default, own: BTreeMap::new(), kept: BTreeMap::new() };
        let mut rows = db.raw_iterator();
        rows.seek(route_key(Owner(0)));
        while let Some((key, name)) = rows.item() {
            let name = String::from_utf8_lossy(name);
            let (Some(owner), Some(tree)) =
                (Owner::of(&key[STAMP_KEY.len()..]), unrouted.remove(&*name))
            else {
                return damaged(format!("in the store: the tree {name} is missing"));
            };
            match key[route_key(owner).len()..].try_into().map(u64::from_be_bytes) {
                Ok(tag) => drop(routes.kept.insert(owner, (tag, tree))),
                Err(_) => drop(routes.own.insert(owner, tree)),
            }
            rows.next();
        }
        rows.status()?;
        drop(rows);
        let numbers = names.iter().filter_map(|name| name.split_once('-')?.1.parse::<u64>().ok());
        Ok(Arc::new(Trees {
            routes: RwLock::new(Arc::new(routes)),
            retired: Mutex::new(unrouted.into_values().collect()),
            last_number: numbers.max().unwrap_or(0).into(),
            named: Mutex::new(named),
            flushed,
            sweeper: Sweeper::default(),
            stalling: AtomicUsize::new(0),
            listings: Listings::default(),
            pacer,
            tuning,
            db,
        }))
    }

    pub fn routes(&self) -> Arc<Routes> {
        self.routes.read().clone()
    }

    /// TREE-4.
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

    pub fn retire(&self, trees: impl IntoIterator<Item = Arc<Tree>>) {
        self.retired.lock().extend(trees);
    }

    pub fn has_retired(&self) -> bool {
        !self.retired.lock().is_empty()
    }

    /// Whether the owner has one that is yet to get its route, or to be dropped.
    pub fn has_unrouted(&self, owner: Owner) -> bool {
        let (routes, start) = (self.routes(), name_start(owner));
        let routed = [routes.own.get(&owner), routes.kept.get(&owner).map(|it| &it.1)];
        let is_routed = |name: &String| routed.iter().flatten().any(|it| it.name == *name);
        self.named.lock().keys().any(|it| it.starts_with(&start) && !is_routed(it))
    }

    fn change_named<T>(&self, change: impl FnOnce(&mut BTreeMap<String, Weak<Tree>>) -> T) {
        let mut named = self.named.lock();
        change(&mut named);
        self.tuning.allow_for(named.len());
    }

    /// Of the database as a whole.
    pub fn set_options(&self, options: &str) {
        // SAFETY: the database is open, and the text outlives the call.
        self.stall(|| unsafe {
            rookery_set_options(self.db.as_raw_ptr(), Text::of(options.as_bytes()))
        });
    }

    /// An empty one, or one of the files in a folder. It waits for flushes, so not for the writer.
    pub fn add(
        self: &Arc<Self>,
        owner: Owner,
        files: Option<(&Path, &[StoreFile])>,
    ) -> Result<Unrouted> {
        let name = format!("{}{}", name_start(owner), self.last_number.fetch_add(1, Relaxed) + 1);
        let mut options = self.tuning.own.clone();
        options.set_disable_auto_compactions(true);
        let tree = self.stall(|| match files {
            None => Tree::create(&self.db, name, &options),
            Some((folder, files)) => {
                links::synced(files.len(), || Tree::import(&self.db, name, &options, folder, files))
            }
        })?;
        let tree = Arc::new(tree);
        self.change_named(|named| named.insert(tree.name.clone(), Arc::downgrade(&tree)));
        self.pacer.hurry(|| self.listings.outwait()); // TREE-1
        Ok(Unrouted { tree: Some(tree), trees: self.clone() })
    }

    /// For work during some of which RocksDB takes no write, not even to refuse it.
    pub fn stall<T>(&self, work: impl FnOnce() -> T) -> T {
        self.stalling.fetch_add(1, Relaxed);
        let outcome = self.pacer.hurry(work);
        self.stalling.fetch_sub(1, Relaxed);
        outcome
    }

    pub fn may_stall(&self) -> bool {
        self.stalling.load(Relaxed) > 0
    }

    /// Runs beside the automatic compactions, and blocks.
    pub fn compact(
        &self,
        tree: &Tree,
        keys: Option<&Range<Vec<u8>>>,
        last_level: LastLevel,
    ) -> Result<()> {
        let (start, end) = keys.map_or((&[][..], BEYOND_ALL), |it| (&it.start, &it.end));
        let rewrites = last_level == LastLevel::IsRewritten;
        while !tree.is_dropped.load(Relaxed) {
            let (start, end) = (Text::of(start), Text::of(end));
            let mut listing = Some(self.listings.begin());
            let state = (&raw mut listing).cast();
            // SAFETY: all arguments outlive the call.
            match checked(|it| unsafe {
                let db = self.db.as_raw_ptr();
                rookery_compact(db, tree.inner(), start, end, rewrites, state, end_listing, it)
            }) {
                Err(Error::Io(text)) if text.starts_with(DROPPED) => {} // TREE-6
                outcome => return outcome,
            }
        }
        Ok(())
    }

    /// TREE-7. It blocks.
    pub fn ingest(
        &self,
        tree: &Tree,
        options: &IngestExternalFileOptions,
        file: &Path,
    ) -> Result<()> {
        loop {
            match self.db.ingest_external_file_cf_opts(tree, options, vec![file]) {
                Err(error) if error.kind() == ErrorKind::TryAgain => std::thread::sleep(FLUSH_POLL),
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Once it returns, every earlier write is in a file, or in a memtable that is to become one.
    fn ask_for_flush(&self) -> Result<()> {
        let _listing = self.listings.begin();
        // No list means all that there are now.
        while let Err(error) = self.db.flush_cfs_opt(&[] as &[&Tree], &FlushOptions::default()) {
            if error.kind() != ErrorKind::ColumnFamilyDropped {
                return Err(error.into()); // TREE-6
            }
        }
        Ok(())
    }

    /// TREE-7. For a flush that was asked for after this write. Returns whether it has been seen to end.
    fn await_flush(&self, sequence: u64) -> bool {
        let mut trees = Vec::from_iter(self.named.lock().values().filter_map(Weak::upgrade));
        let is_flushing = |it: &Tree| {
            !it.is_dropped.load(Relaxed) && it.count(c"rocksdb.num-immutable-mem-table") > 0
        };
        for _ in 0..FLUSH_POLLS_MAX {
            trees.retain(|it| is_flushing(it));
            // The first may never be so in a busy store, nor the second after an ingestion.
            if trees.is_empty() || self.flushed.load(Acquire) >= sequence {
                return true;
            }
            std::thread::sleep(FLUSH_POLL);
        }
        false
    }

    /// TREE-1 and TREE-3.
    pub fn flush(&self) -> Result<()> {
        let retired = std::mem::take(&mut *self.retired.lock());
        let sequence = self.db.latest_sequence_number();
        self.ask_for_flush()?;
        while !self.await_flush(sequence) {
            self.ask_for_flush()?;
        }
        for tree in retired {
            self.stall(|| tree.drop_from_database())?;
            self.change_named(|named| named.remove(&tree.name));
            self.sweeper.sweep_soon(&self.db);
        }
        Ok(())
    }
}
