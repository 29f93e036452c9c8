//! One ordered map for all of a node's rows.
//!
//! The store has no log of its own. After a crash it holds some prefix of the batches written,
//! each whole or not at all, and that prefix includes everything written before the last flush.
//! Keys are never empty, and never start with sixteen bytes of ones.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use crate::{Assembled, Bundle, Export, PiecedFile, Result, Staged, TemporaryFile};

/// Lays a patch over a value or over an earlier patch. It must be associative.
pub type Merge = fn(base: &[u8], patch: &[u8]) -> Vec<u8>;

/// Takes a key and its value, and says whether the scan goes on.
pub type Visit<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Writes the contents of a file.
pub type Fill<'a> = dyn FnMut(&mut dyn std::io::Write) -> Result<()> + 'a;

/// The keys that begin with the same eight bytes. That is a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner(pub u64);

impl Owner {
    pub(crate) fn of(key: &[u8]) -> Option<Owner> {
        key.first_chunk().map(|&it| Owner(u64::from_be_bytes(it)))
    }

    /// `None` unless it has all of these keys.
    pub(crate) fn of_range(keys: Range<&[u8]>) -> Option<Owner> {
        Owner::of(keys.start).filter(|it| *keys.end <= it.keys().end[..])
    }

    pub(crate) fn is_within(self, keys: Range<&[u8]>) -> bool {
        *keys.start <= self.keys().start[..] && self.keys().end[..] <= *keys.end
    }

    /// The last owner has none.
    pub(crate) fn keys(self) -> Range<[u8; 8]> {
        self.0.to_be_bytes()..self.0.saturating_add(1).to_be_bytes()
    }
}

pub trait Store: Send + Sync + 'static {
    /// Applies a batch atomically. Several threads may write at once.
    fn write(&self, batch: StoreBatch) -> Result<()>;

    /// The same, unless that could mean waiting for the disk or for another writer. It then writes
    /// nothing, and returns false.
    fn try_write(&self, _batch: &StoreBatch) -> Result<bool> {
        Ok(false)
    }

    /// A cheaper write, for puts of one [`Owner`] in ascending order, after all that `file` has. Nobody may read their keys
    /// until it is ingested. If it is dropped instead, they may or may not be there.
    fn write_sorted(&self, _file: &mut SortedFile, batch: StoreBatch) -> Result<()> {
        self.write(batch)
    }

    /// Its rows may outlast a crash that earlier batches do not.
    fn ingest(&self, _file: SortedFile) -> Result<()> {
        Ok(())
    }

    /// Puts a file together, and fails unless it meets all its checksums. While the result is held, ingesting it is quick.
    fn assemble(&self, file: &PiecedFile) -> Result<Assembled>;

    /// Nobody may have read its keys. Earlier snapshots may come to have them, and they may outlast a crash
    /// that earlier batches do not. The pieces stay.
    fn ingest_pieces(&self, file: &PiecedFile) -> Result<()>;

    /// Says that an owner is about to take so much. One that has hardly any rows may get files of its own at once.
    fn expect(&self, _owner: Owner, _bytes: u64) -> Result<()> {
        Ok(())
    }

    /// Large owners may have files of their own from now on, and send them. Builds before format 12 cannot open such a store.
    fn allow_own_files(&self);

    /// Whether the owner has files of its own, and enough rows for those to be worth sending.
    fn has_own_files(&self, owner: Owner) -> bool;

    /// Flushes the store, and pins those files. `None` if the owner has none.
    fn export(&self, owner: Owner) -> Result<Option<Export>>;

    /// For the files of another store's export, or for new ones.
    fn new_bundle(&self, owner: Owner) -> Result<Arc<dyn Bundle>>;

    /// Puts rows that this store has staged in place of all their owner's. That counts as one batch.
    fn adopt(&self, rows: Staged) -> Result<()>;

    /// Whether an owner that took so much would get files of its own now.
    fn gives_own_files(&self, bytes: u64) -> bool;

    /// Sets staged rows by, in place of any with a lesser tag, and otherwise drops them. That counts as one batch.
    /// Nobody reads them, and they go when all of their owner's keys are deleted.
    fn keep(&self, rows: Staged, tag: u64) -> Result<()>;

    fn kept_tag(&self, owner: Owner) -> Option<u64>;

    /// Shows `visit` the rows that are kept until it breaks, and returns their tag.
    fn scan_kept(&self, owner: Owner, visit: &mut Visit<'_>) -> Result<Option<u64>>;

    /// Drops the rows that are kept, if their tag is less than this one.
    fn discard_kept(&self, owner: Owner, tag: u64) -> Result<()>;

    /// Adopts them, with the owner's `puts` laid over them. After a crash, they may have those and still be kept.
    fn adopt_kept(&self, owner: Owner, puts: StoreBatch) -> Result<()>;

    /// For an error that was met in one of its exports.
    fn report_damage(&self, _error: crate::Error) {}

    /// The store as it is now. Taking one is cheap; keeping one pins old versions.
    fn snapshot(&self) -> Arc<dyn Snapshot>;

    /// Makes every batch written so far durable.
    fn flush(&self) -> Result<()>;

    /// The same, where nobody waits for it. It may take seconds, to stay out of the way of commits.
    fn flush_gently(&self) -> Result<()> {
        self.flush()
    }

    /// The size of all batches since it was opened. A snapshot pins no more than is written after it.
    fn written_bytes(&self) -> u64;

    /// A file on the same disk, which is no part of the store. It blocks.
    fn temporary_file(&self) -> Result<Box<dyn TemporaryFile>>;

    /// Durably keeps what `fill` writes in a file beside the store, until that is removed.
    fn set_aside(&self, name: &str, fill: &mut Fill<'_>) -> Result<()>;

    /// The names and sizes of those files.
    fn list_set_aside(&self) -> Result<BTreeMap<String, u64>>;

    /// `name` must have been listed.
    fn read_set_aside(&self, name: &str) -> Result<Box<dyn std::io::Read>>;

    /// Likewise.
    fn remove_set_aside(&self, name: &str) -> Result<()>;

    /// Has a range that was just deleted leave the files soon, and the log's dropped entries with it.
    fn shred(&self, _keys: Range<&[u8]>) {}

    /// Whether a look at the disk has shown that to be done for this very range, in this run or an earlier one.
    fn has_shredded(&self, _keys: Range<&[u8]>) -> bool {
        true
    }

    /// For a range that is about to have rows again. It then neither waits, nor is done.
    fn forget_shredded(&self, _keys: Range<&[u8]>) {}

    /// The owners whose rows an earlier build may have left wrong, and which are yet to be compared with their copies.
    fn uncompared(&self) -> Vec<Owner> {
        Vec::new()
    }

    /// It blocks.
    fn note_compared(&self, _owner: Owner) {}

    /// Whether any range is still waiting for that, and so for its room to come back.
    fn is_shredding(&self) -> bool {
        false
    }

    /// Holds its cache to so much, which must be no more than it began with.
    fn resize_cache(&self, _bytes: u64) {}

    /// Whether its cache can take more rows without giving any up.
    fn has_room_for_rows(&self) -> bool {
        false
    }

    /// Whether a bulk write should wait. If it went on, every writer would soon have to.
    fn is_behind(&self) -> bool {
        false
    }

    /// Whether reading one row beyond [`Reach::Memory`] has lately taken less time than handing the read
    /// to another thread would, as when the kernel has the files in memory.
    fn reads_quickly(&self) -> bool {
        false
    }

    /// On the disk that it shares with the log, as of a moment ago. It does not block.
    fn room(&self) -> Option<Room>;
}

/// Rows on their way into the store: see [`Store::write_sorted`].
#[derive(Default)]
pub struct SortedFile(pub(crate) Option<Box<crate::durable::Draft>>);

/// How much more a disk can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// What is left above the reserve. It is negative once the reserve is being used.
    pub spare_bytes: i64,
    pub reserve_bytes: u64,
    /// So little is free that the next large write might fail.
    pub is_exhausted: bool,
    /// What is set aside for a compaction, besides the reserve. Other nodes are not told.
    pub compaction_bytes: u64,
}

impl Room {
    /// More than can be written between one measurement and the next.
    pub const AMPLE_BYTES: i64 = 1 << 30;

    pub fn is_ample(self) -> bool {
        self.spare_bytes > Room::AMPLE_BYTES
    }

    pub fn suffices_to_compact(self) -> bool {
        self.spare_bytes > -(self.reserve_bytes as i64)
    }

    /// Less than three quarters of the reserve are used.
    pub fn suffices_for_small_partitions(self) -> bool {
        !self.is_exhausted && self.spare_bytes > -(self.reserve_bytes as i64) / 4 * 3
    }

    /// The reserve is whole, if what is set aside for a compaction may be used. Sorted files need none.
    pub fn suffices_for_sorted_files(self) -> bool {
        !self.is_exhausted && self.spare_bytes.saturating_add_unsigned(self.compaction_bytes) > 0
    }

    /// Half of the reserve is used. With much more, the store could not compact.
    pub fn is_short(self) -> bool {
        self.is_exhausted || self.spare_bytes < -(self.reserve_bytes as i64) / 2
    }
}

pub trait Snapshot: Send + Sync + 'static {
    fn get(&self, key: &[u8], reach: Reach) -> Result<Option<Vec<u8>>>;

    /// Shows `visit` each key and value in `keys` until it breaks. It may have seen some of them
    /// when the scan fails.
    fn scan(
        &self,
        keys: Range<&[u8]>,
        order: Order,
        reach: Reach,
        visit: &mut Visit<'_>,
    ) -> Result<()>;

    /// A guess at the key that lies a `share` of all of one owner's `keys` beyond `start`, which is among them.
    /// It lies between `start` and their end. There is none if less is left, or the store cannot tell. It blocks.
    fn key_beyond(&self, _keys: Range<&[u8]>, _start: &[u8], _share: f64) -> Option<Vec<u8>> {
        None
    }
}

/// How far a read may go. Tasks try memory first, so that a cache miss stalls no neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Memory,
    Disk,
    /// To the disk, leaving nothing in the cache for more than a moment.
    DiskInPassing,
    /// To the disk, leaving in the cache a row that is read by its key, and its blocks only while those have room.
    DiskForRow,
    /// To the disk, for a query's scan, which may fill the cache at any rate until that is half full.
    DiskEagerly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreWrite<'a> {
    Put {
        key: &'a [u8],
        value: &'a [u8],
    },
    /// Merges without reading. Over an absent key, the patch becomes the value.
    Merge {
        key: &'a [u8],
        patch: &'a [u8],
    },
    Delete {
        key: &'a [u8],
    },
    DeleteRange {
        start: &'a [u8],
        end: &'a [u8],
    },
}

impl<'a> StoreWrite<'a> {
    /// `None` for a range.
    pub(crate) fn key(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Put { key, .. } | Self::Merge { key, .. } | Self::Delete { key } => Some(key),
            Self::DeleteRange { .. } => None,
        }
    }

    /// `None` for a range of several.
    pub(crate) fn owner(&self) -> Option<Owner> {
        match *self {
            Self::DeleteRange { start, end } => Owner::of_range(start..end),
            _ => Owner::of(self.key()?),
        }
    }
}

/// Writes in order, packed into one buffer.
#[derive(Clone, Debug, Default)]
pub struct StoreBatch {
    bytes: Vec<u8>,
    writes: Vec<(Kind, usize, usize)>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Put,
    Merge,
    Delete,
    DeleteRange,
}

impl StoreBatch {
    pub fn push(&mut self, write: StoreWrite<'_>) {
        self.push_under(&[], write);
    }

    /// Puts `prefix` before each key of `write`.
    #[inline]
    pub fn push_under(&mut self, prefix: &[u8], write: StoreWrite<'_>) {
        let (kind, first, second) = match write {
            StoreWrite::Put { key, value } => (Kind::Put, key, value),
            StoreWrite::Merge { key, patch } => (Kind::Merge, key, patch),
            StoreWrite::Delete { key } => (Kind::Delete, key, &[][..]),
            StoreWrite::DeleteRange { start, end } => (Kind::DeleteRange, start, end),
        };
        let second_prefix = if let Kind::DeleteRange = kind { prefix } else { &[] };
        for part in [prefix, first, second_prefix, second] {
            self.bytes.extend_from_slice(part);
        }
        self.writes.push((kind, prefix.len() + first.len(), second_prefix.len() + second.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = StoreWrite<'_>> {
        let mut rest = self.bytes.as_slice();
        self.writes.iter().map(move |&(kind, first_len, second_len)| {
            let (first, second);
            (first, rest) = rest.split_at(first_len);
            (second, rest) = rest.split_at(second_len);
            match kind {
                Kind::Put => StoreWrite::Put { key: first, value: second },
                Kind::Merge => StoreWrite::Merge { key: first, patch: second },
                Kind::Delete => StoreWrite::Delete { key: first },
                Kind::DeleteRange => StoreWrite::DeleteRange { start: first, end: second },
            }
        })
    }

    /// Writes that have the same effect, in the order of their keys and without those that are overwritten.
    pub(crate) fn sorted(&self) -> Vec<StoreWrite<'_>> {
        let mut writes = Vec::from_iter(self.iter());
        if writes.iter().all(|write| write.key().is_some()) {
            writes.sort_by_key(StoreWrite::key);
            writes.dedup_by(|later, earlier| {
                let overwrites =
                    later.key() == earlier.key() && !matches!(later, StoreWrite::Merge { .. });
                overwrites.then(|| *earlier = *later).is_some()
            });
        }
        writes
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }
}
