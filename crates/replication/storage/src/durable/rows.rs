//! The latest values of the keys that were lately read, in front of RocksDB.
//!
//! Finding a row in RocksDB takes some thirty dependent reads of memory, and finding it here takes
//! three. The cache holds one version, and serves every snapshot for which that is the right one:
//!
//! K1. Writes are made one at a time, and numbered. A snapshot knows the last that it surely holds.
//! K2. Before a write reaches RocksDB it changes the cached values, and leaves its number on them and on
//!     the *stripe* of each key. A snapshot reads a value, or fills a stripe, only if it holds that write.
//! K3. Erasing a range does the same for all keys of its *owner* at once, and voids all that is cached of those.
//!
//! Blocks leave their cache with their file at each compaction, and give way to whatever was read later. Rows
//! outlast compactions, and give way only to rows that are read again. So this is what keeps a tenant's share.
//!
//! A row that is not to be cached is still read several times by its transaction: to find it, to lock it, to refer to it.
//! So it stays for a moment in a small table of *passing* rows, where it displaces no other kind.
//!
//! K6. No write changes a passing row. It serves only while its stripe has had no write since it was read.
//!
//! It also keeps hot rows cheap to scan: every few patches, one is replaced by the whole row.

use std::hash::BuildHasher;
use std::slice::from_ref;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use quick_cache::unsync::Cache;
use quick_cache::{DefaultHashBuilder, Weighter};
use rookery_runtime::panic::{Mutex, MutexGuard};

use super::absent::AbsentKeys;
use crate::{Merge, Owner, StoreBatch, StoreWrite};

const SHARDS_MAX: u64 = 256;
/// Smaller shards would hold so few large rows that some overflowed by chance.
const SHARD_BYTES_MIN: u64 = 256 << 10;
const ROOMY_PERCENT_MAX: u64 = 90;
const STRIPES: usize = 32 << 10;
const ROW_BYTES_MAX: usize = 16 << 10;
/// A write takes a larger row out, so that it never copies much.
const UPDATED_ROW_BYTES_MAX: usize = 2 << 10;
const PASSING_ROW_BYTES_MAX: usize = 2 << 10;
/// So they add an eighth to the cache at most.
const BYTES_PER_PASSING_ROW: u64 = 8 * PASSING_ROW_BYTES_MAX as u64;
/// A key's owner is named by so many of its first bytes. That is a partition.
const OWNER_BYTES: usize = 8;
/// Owners whose numbers differ by a multiple of this void each other's rows.
const OWNER_SLOTS: u64 = 4093;
/// What the cache and the allocator spend on each row, beyond its bytes.
const OVERHEAD_BYTES: usize = 128;
const PATCHES_IN_A_ROW_MAX: u32 = 8;
/// A row that is patched this often and never read is fetched, so that it can be written whole.
const BLIND_PATCHES_MAX: u32 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(pub u64);

pub struct RowCache {
    shards: Box<[Mutex<Shard>]>,
    pub absent: AbsentKeys,
    merge: Merge,
    /// Seeded at random, since tenants choose the keys.
    hasher: DefaultHashBuilder,
    finished: AtomicU64,
    /// By owner, the last write that erased a range.
    erased_by: Box<[AtomicU64]>,
}

#[repr(align(64))]
struct Shard {
    rows: Cache<Key, Row, Weight>,
    stripes: Box<[Stripe]>,
    /// Each has the last row of some stripes.
    passing: Box<[Option<PassingRow>]>,
}

struct PassingRow {
    key_and_value: Box<[u8]>,
    key_bytes: u32,
    /// Part of the key's hash, so that a miss follows no pointer.
    mark: u32,
    read_at: WriteNumber,
}

#[derive(Clone, Copy, Default)]
struct Stripe {
    written_by: WriteNumber,
    /// Part of the hash of the last key that was patched and not cached, and how often in a row.
    blind: (u32, u32),
}

/// Inline if it is short, which saves a lookup one read of memory.
type Key = smallvec::SmallVec<[u8; 40]>;

struct Row {
    value: Box<[u8]>,
    /// What the snapshot that it was read from held.
    read_at: WriteNumber,
    /// No later write has changed it.
    written_by: WriteNumber,
    patches: u32,
}

#[derive(Clone)]
struct Weight;

impl Weighter<Key, Row> for Weight {
    fn weight(&self, key: &Key, row: &Row) -> u64 {
        (OVERHEAD_BYTES + key.len() + row.value.len()) as u64
    }
}

/// What the cache advises about a patch.
pub enum Advice {
    WriteWhole(Vec<u8>),
    /// Once it is written.
    Fetch,
}

impl RowCache {
    pub fn new(bytes: u64, merge: Merge) -> RowCache {
        let count: usize = 1 << (bytes / SHARD_BYTES_MIN).clamp(1, SHARDS_MAX).ilog2();
        let shard = |_| {
            let rows = Cache::with_weighter(bytes / count as u64, Weight);
            let places = (bytes / BYTES_PER_PASSING_ROW).min(STRIPES as u64) as usize / count;
            let passing = std::iter::repeat_with(|| None).take(places.max(1)).collect();
            let stripes = vec![Stripe::default(); STRIPES / count].into();
            Mutex::new(Shard { rows, stripes, passing })
        };
        let (hasher, finished) = Default::default();
        let erased_by = (0..OWNER_SLOTS).map(|_| AtomicU64::new(0)).collect();
        let (shards, absent) = ((0..count).map(shard).collect(), AbsentKeys::new());
        RowCache { shards, absent, merge, hasher, finished, erased_by }
    }

    pub fn resize(&self, bytes: u64) {
        let each = bytes / self.shards.len() as u64;
        for shard in &self.shards {
            let rows = &mut shard.lock().rows;
            // Each change rounds the hot rows' share down.
            if rows.capacity().abs_diff(each) > each / 100 {
                rows.set_capacity(each);
            }
        }
    }

    pub fn bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().rows.weight()).sum()
    }

    /// The shards fill alike, so one speaks for all.
    pub fn has_room(&self) -> bool {
        let rows = &self.shards[0].lock().rows;
        rows.weight() < rows.capacity() / 100 * ROOMY_PERCENT_MAX
    }

    /// K1. Ask before taking the snapshot.
    pub fn finished(&self) -> WriteNumber {
        WriteNumber(self.finished.load(SeqCst))
    }

    /// For the writer.
    pub fn under_way(&self) -> WriteNumber {
        WriteNumber(self.finished().0 + 1)
    }

    /// Says that RocksDB has all that was noted.
    pub fn finish_write(&self) {
        self.finished.fetch_add(1, SeqCst);
    }

    /// Says that RocksDB has none of what was noted. No snapshot has seen it, and now none will.
    pub fn abandon_write(&self, batch: &StoreBatch) {
        for write in batch.iter() {
            if let StoreWrite::Put { key, .. } | StoreWrite::Merge { key, .. } = write {
                self.note(StoreWrite::Delete { key });
            }
        }
        self.finish_write();
    }

    pub fn get(&self, key: &[u8], held: WriteNumber) -> Option<Vec<u8>> {
        let (shard, stripe, mark) = self.place(key);
        let Some(row) = shard.rows.get(key) else {
            let row = shard.passing[stripe % shard.passing.len()]
                .as_ref()
                .filter(|it| it.mark == mark)?;
            let (own_key, value) = row.key_and_value.split_at(row.key_bytes as usize);
            let both_hold = row.read_at.min(held);
            let is_right = own_key == key && shard.stripes[stripe].written_by <= both_hold; // K6
            return (is_right && self.is_unerased(key, both_hold)).then(|| value.to_vec());
        };
        let is_right = row.written_by <= held;
        (is_right && self.is_unerased(key, row.read_at.min(held))).then(|| row.value.to_vec())
    }

    pub fn is_absent(&self, key: &[u8], held: WriteNumber) -> bool {
        self.absent
            .absent_since(key)
            .is_some_and(|since| since <= held && self.is_unerased(key, since))
    }

    /// Offers what a snapshot has found in RocksDB.
    pub fn fill(&self, key: &[u8], value: &[u8], held: WriteNumber) {
        let (mut shard, stripe, _) = self.place(key);
        let written_by = shard.stripes[stripe].written_by;
        let is_latest = written_by <= held && self.is_unerased(key, held);
        if is_latest && key.len() + value.len() <= ROW_BYTES_MAX {
            // The cache has a bound of its own, and a tenant a limit on how fast it fills it.
            rookery_budget::uncharged(|| {
                let row = Row { value: value.into(), read_at: held, written_by, patches: 0 };
                shard.rows.insert(key.into(), row);
            });
        }
    }

    /// The same, for a row that is to stay only for a moment.
    pub fn let_pass(&self, key: &[u8], value: &[u8], read_at: WriteNumber) {
        if key.len() + value.len() <= PASSING_ROW_BYTES_MAX {
            let (mut shard, stripe, mark) = self.place(key);
            let (place, key_bytes) = (stripe % shard.passing.len(), key.len() as u32);
            rookery_budget::uncharged(|| {
                let key_and_value = [key, value].concat().into();
                shard.passing[place] = Some(PassingRow { key_and_value, key_bytes, mark, read_at });
            });
        }
    }

    /// K2 and K3, for the write that is under way.
    pub fn note(&self, write: StoreWrite<'_>) -> Option<Advice> {
        let number = self.under_way();
        if let StoreWrite::DeleteRange { start, end } = write {
            let owners = match (start.first_chunk::<OWNER_BYTES>(), end.first_chunk()) {
                (Some(first), Some(last)) if first == last => from_ref(self.erased_by(start)),
                _ => &self.erased_by,
            };
            owners.iter().for_each(|it| it.store(number.0, SeqCst));
        }
        let key = write.key()?;
        self.absent.note_write(key, number);
        let (mut shard, stripe, mark) = self.place(key);
        let Shard { rows, stripes, .. } = &mut *shard;
        let stripe = &mut stripes[stripe];
        stripe.written_by = number;
        let row = rows.peek_mut(key).filter(|row| self.is_unerased(key, row.read_at));
        match (row, write) {
            (Some(mut row), StoreWrite::Put { value, .. })
                if value.len() <= UPDATED_ROW_BYTES_MAX =>
            {
                (row.value, row.written_by, row.patches) = (value.into(), number, 0);
                return None;
            }
            (Some(mut row), StoreWrite::Merge { patch, .. })
                if row.value.len() + patch.len() <= UPDATED_ROW_BYTES_MAX =>
            {
                (row.value, row.written_by) = ((self.merge)(&row.value, patch).into(), number);
                row.patches = (row.patches + 1) % PATCHES_IN_A_ROW_MAX;
                return (row.patches == 0).then(|| Advice::WriteWhole(row.value.to_vec()));
            }
            (None, StoreWrite::Merge { .. }) => {
                let count = if stripe.blind.0 == mark { stripe.blind.1 + 1 } else { 1 };
                stripe.blind = (mark, count % BLIND_PATCHES_MAX);
                return (count == BLIND_PATCHES_MAX).then_some(Advice::Fetch);
            }
            (None, _) => return None,
            (Some(_), _) => {}
        }
        rows.remove(key);
        None
    }

    /// K3.
    pub fn note_erasure(&self, owner: Owner) {
        self.erased_by(&owner.keys().start).store(self.under_way().0, SeqCst);
    }

    fn erased_by(&self, key: &[u8]) -> &AtomicU64 {
        let owner = key.first_chunk::<OWNER_BYTES>().map_or(0, |&it| u64::from_be_bytes(it));
        &self.erased_by[(owner % OWNER_SLOTS) as usize]
    }

    fn is_unerased(&self, key: &[u8], since: WriteNumber) -> bool {
        self.erased_by(key).load(SeqCst) <= since.0
    }

    /// A key's shard, its stripe there, and a little more of its hash.
    fn place(&self, key: &[u8]) -> (MutexGuard<'_, Shard>, usize, u32) {
        let hash = self.hasher.hash_one(key);
        let (place, shards) = ((hash >> 40) as usize % STRIPES, self.shards.len());
        (self.shards[place & (shards - 1)].lock(), place >> shards.trailing_zeros(), hash as u32)
    }
}
