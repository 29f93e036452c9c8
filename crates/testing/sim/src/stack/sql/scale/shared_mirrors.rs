//! What lets a thousand nodes and a million tenants fit in one computer's memory.
//!
//! Every node keeps a mirror of its cell in memory and another on its disk, which is a hundred
//! million records twice over. Here equal records in memory are one, and a cell's nodes keep their
//! mirrors on one disk: whichever is furthest on writes it. So a node that restarts finds its mirror
//! a few seconds fresher than it would have. Nothing else is shared.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_control::Commons;
use rookery_runtime::{CellId, SharedNetwork, format};
use rookery_storage::{
    MemoryStore, Order, Reach, Result, Snapshot, Store, StoreBatch, StoreWrite, Visit,
};

/// Where the control plane keeps its mirror's records, and how far they reach.
const RECORDS: &[u8] = &[0xff, 1];
const CURSOR: &[u8] = &[0xff, 2];

/// How far it reaches, and the disk that it is on.
type Mirror = (u64, Arc<MemoryStore>);

pub struct SharedMirrors {
    pub commons: Commons,
    /// What each machine says that it has, which decides how many replicas fill it.
    pub cache_bytes: u64,
    mirrors: Mutex<BTreeMap<Option<CellId>, Mirror>>,
}

#[derive(Clone)]
struct Thrifty<T> {
    own: T,
    shared_mirrors: Arc<SharedMirrors>,
    network: SharedNetwork,
}

impl SharedMirrors {
    pub fn new(cache_bytes: u64) -> Arc<SharedMirrors> {
        Arc::new(SharedMirrors {
            commons: Commons::default(),
            cache_bytes,
            mirrors: Mutex::default(),
        })
    }

    pub fn wrap(self: &Arc<Self>, own: Arc<dyn Store>, network: SharedNetwork) -> Arc<dyn Store> {
        Arc::new(Thrifty { own, shared_mirrors: self.clone(), network })
    }
}

impl Store for Thrifty<Arc<dyn Store>> {
    fn write(&self, batch: StoreBatch) -> Result<()> {
        let Some(StoreWrite::Put { key: CURSOR, value }) = batch.iter().last() else {
            return self.own.write(batch);
        };
        let cursor: u64 = format::decode(value).expect("a cursor is a number");
        let empty = || (0, Arc::new(MemoryStore::new(rookery_kv::cells::merge)));
        let mut mirrors = self.shared_mirrors.mirrors.lock();
        let (furthest, store) = mirrors.entry(self.network.cell()).or_insert_with(empty);
        if cursor > *furthest {
            *furthest = cursor;
            store.write(batch)?;
        }
        store.flush()
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let Thrifty { own, shared_mirrors, network } = self.clone();
        Arc::new(Thrifty { own: own.snapshot(), shared_mirrors, network })
    }

    fn assemble(&self, file: &rookery_storage::PiecedFile) -> Result<rookery_storage::Assembled> {
        self.own.assemble(file)
    }

    fn ingest_pieces(&self, file: &rookery_storage::PiecedFile) -> Result<()> {
        self.own.ingest_pieces(file)
    }

    fn allow_own_files(&self) {
        self.own.allow_own_files();
    }

    fn has_own_files(&self, owner: rookery_storage::Owner) -> bool {
        self.own.has_own_files(owner)
    }

    fn export(&self, owner: rookery_storage::Owner) -> Result<Option<rookery_storage::Export>> {
        self.own.export(owner)
    }

    fn new_bundle(
        &self,
        owner: rookery_storage::Owner,
    ) -> Result<Arc<dyn rookery_storage::Bundle>> {
        self.own.new_bundle(owner)
    }

    fn adopt(&self, rows: rookery_storage::Staged) -> Result<()> {
        self.own.adopt(rows)
    }

    fn gives_own_files(&self, bytes: u64) -> bool {
        self.own.gives_own_files(bytes)
    }

    fn keep(&self, rows: rookery_storage::Staged, tag: u64) -> Result<()> {
        self.own.keep(rows, tag)
    }

    fn kept_tag(&self, owner: rookery_storage::Owner) -> Option<u64> {
        self.own.kept_tag(owner)
    }

    fn scan_kept(
        &self,
        owner: rookery_storage::Owner,
        visit: &mut rookery_storage::Visit<'_>,
    ) -> Result<Option<u64>> {
        self.own.scan_kept(owner, visit)
    }

    fn discard_kept(&self, owner: rookery_storage::Owner, tag: u64) -> Result<()> {
        self.own.discard_kept(owner, tag)
    }

    fn adopt_kept(&self, owner: rookery_storage::Owner, puts: StoreBatch) -> Result<()> {
        self.own.adopt_kept(owner, puts)
    }

    fn room(&self) -> Option<rookery_storage::Room> {
        self.own.room()
    }

    fn written_bytes(&self) -> u64 {
        self.own.written_bytes()
    }

    fn list_set_aside(&self) -> Result<std::collections::BTreeMap<String, u64>> {
        self.own.list_set_aside()
    }

    fn read_set_aside(&self, name: &str) -> Result<Box<dyn std::io::Read>> {
        self.own.read_set_aside(name)
    }

    fn remove_set_aside(&self, name: &str) -> Result<()> {
        self.own.remove_set_aside(name)
    }

    fn set_aside(&self, name: &str, fill: &mut rookery_storage::Fill<'_>) -> Result<()> {
        self.own.set_aside(name, fill)
    }

    fn temporary_file(&self) -> Result<Box<dyn rookery_storage::TemporaryFile>> {
        self.own.temporary_file()
    }

    fn flush(&self) -> Result<()> {
        self.own.flush()
    }
}

impl Snapshot for Thrifty<Arc<dyn Snapshot>> {
    fn get(&self, key: &[u8], reach: Reach) -> Result<Option<Vec<u8>>> {
        self.own.get(key, reach)
    }

    fn scan(
        &self,
        keys: Range<&[u8]>,
        order: Order,
        reach: Reach,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        let shared =
            || Some(self.shared_mirrors.mirrors.lock().get(&self.network.cell())?.1.snapshot());
        let shared = [RECORDS, CURSOR].contains(&keys.start).then(shared).flatten();
        shared.as_ref().unwrap_or(&self.own).scan(keys, order, reach, visit)
    }
}
