//! Where each floating key was first sent, in `blocks` if it has many neighbours, and otherwise in a table.
//!
//! A table takes about five bytes a key. It keeps a fingerprint of a key, and not the key. A stranger may so be taken for a key that came before it.
//! That only puts it somewhere else than it would have gone, and always in the same place: a cell never
//! changes, and a table that is full takes no more.

mod blocks;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rookery_layout::Slot;
use rookery_storage::{self as storage, Store, TemporaryFile};
use xxhash_rust::xxh3::xxh3_64;

use self::blocks::Blocks;

/// Of all a node's moves. Further places lie in temporary files.
const MEMORY_BYTES_MAX: usize = if cfg!(test) { 64 << 10 } else { 256 << 20 };
/// The rest of a cell is a fingerprint, which is never zero.
const SLOT_BITS: u32 = 7;
const BUCKET_CELLS: usize = 16;
const BUCKET_BYTES: usize = size_of::<Bucket>();
/// A table is full with so many in a bucket, on average.
const KEYS_PER_BUCKET: usize = 13;
const KEYS_MIN: usize = 1024;
const ZEROED_AT_ONCE: usize = 1 << 20;

type Bucket = [[u8; 4]; BUCKET_CELLS];

/// Where tables are kept.
#[derive(Clone)]
pub(crate) struct Room {
    pub store: Arc<dyn Store>,
    pub memory_bytes: Arc<AtomicUsize>,
}

impl Room {
    /// Says whether there was so much memory.
    fn take(&self, bytes: usize) -> bool {
        let take = |used| Some(used + bytes).filter(|&it| it <= MEMORY_BYTES_MAX);
        self.memory_bytes.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    fn give_back(&self, bytes: usize) {
        self.memory_bytes.fetch_sub(bytes, Relaxed);
    }
}

/// Its calls block.
pub(crate) struct FirstPlaces {
    room: Room,
    blocks: Blocks,
    /// All but the last are full.
    tables: Vec<Table>,
    /// How many keys the next table is for. The first is spared those that the blocks have taken.
    expected: usize,
}

struct Table {
    buckets: Buckets,
    count: usize,
    keys_left: usize,
}

enum Buckets {
    InMemory(Vec<Bucket>),
    InFile(Box<dyn TemporaryFile>),
}

/// What a table has for a hash: its slot, or the cell that it would take.
enum Probe {
    Found(Slot),
    Free(usize, usize),
}

fn fingerprint(hash: u64) -> u32 {
    (hash as u32 >> SLOT_BITS).max(1)
}

impl Table {
    fn new(keys: usize, room: &Room) -> storage::Result<Table> {
        let count = keys.div_ceil(KEYS_PER_BUCKET);
        let bytes = count * BUCKET_BYTES;
        let buckets = if room.take(bytes) {
            Buckets::InMemory(vec![Bucket::default(); count])
        } else {
            let (file, zeroes) = (room.store.temporary_file()?, vec![0; ZEROED_AT_ONCE]);
            for start in (0..bytes).step_by(ZEROED_AT_ONCE) {
                file.write_at(start as u64, &zeroes[..ZEROED_AT_ONCE.min(bytes - start)])?;
            }
            Buckets::InFile(file)
        };
        Ok(Table { buckets, count, keys_left: keys })
    }

    fn probe(&self, hash: u64) -> storage::Result<Probe> {
        let (mut number, mut read) =
            ((((hash >> 32) * self.count as u64) >> 32) as usize, Bucket::default());
        loop {
            let bucket = match &self.buckets {
                Buckets::InMemory(buckets) => &buckets[number],
                Buckets::InFile(file) => {
                    file.read_at((number * BUCKET_BYTES) as u64, read.as_flattened_mut())?;
                    &read
                }
            };
            for (place, cell) in bucket.iter().map(|&it| u32::from_le_bytes(it)).enumerate() {
                if cell == 0 {
                    return Ok(Probe::Free(number, place));
                } else if cell >> SLOT_BITS == fingerprint(hash) {
                    return Ok(Probe::Found(Slot((cell % (1 << SLOT_BITS)) as u8)));
                }
            }
            number = (number + 1) % self.count;
        }
    }

    fn set(
        &mut self,
        (number, place): (usize, usize),
        hash: u64,
        slot: Slot,
    ) -> storage::Result<()> {
        let cell = (fingerprint(hash) << SLOT_BITS | u32::from(slot.0)).to_le_bytes();
        self.keys_left -= 1;
        match &mut self.buckets {
            Buckets::InMemory(buckets) => buckets[number][place] = cell,
            Buckets::InFile(file) => {
                file.write_at((number * BUCKET_BYTES + place * cell.len()) as u64, &cell)?;
            }
        }
        Ok(())
    }
}

impl FirstPlaces {
    pub fn new(expected: usize, room: Room) -> FirstPlaces {
        let (blocks, expected) = (Blocks::new(expected, room.clone()), expected + expected / 8);
        FirstPlaces { room, blocks, tables: Vec::new(), expected }
    }

    pub fn get(&self, key: &[u8]) -> storage::Result<Option<Slot>> {
        if let Some(slot) =
            self.blocks.find(key).map(|at| self.blocks.get(at)).transpose()?.flatten()
        {
            return Ok(Some(slot));
        }
        let probe = self.probe(xxh3_64(key))?;
        Ok(if let Some(Probe::Found(slot)) = probe { Some(slot) } else { None })
    }

    /// The key's slot, which is `wanted` unless it has one already.
    pub fn settle(&mut self, key: &[u8], wanted: Slot) -> storage::Result<Slot> {
        let in_block = self.blocks.find(key);
        if let Some(slot) = in_block.map(|at| self.blocks.get(at)).transpose()?.flatten() {
            return Ok(slot);
        }
        let hash = xxh3_64(key);
        loop {
            let probe = self.probe(hash)?;
            // A table may have taken it before its block was begun.
            if let Some(Probe::Found(slot)) = probe {
                return Ok(slot);
            }
            if let Some(at) = if in_block.is_some() { in_block } else { self.blocks.add(key)? } {
                return self.blocks.set(at, wanted).map(|()| wanted);
            }
            match (probe, self.tables.last_mut()) {
                (Some(Probe::Free(number, place)), Some(last)) if last.keys_left > 0 => {
                    return last.set((number, place), hash, wanted).map(|()| wanted);
                }
                (_, last) => {
                    let spared = if last.is_none() { self.blocks.keys() } else { 0 };
                    self.expected = self.expected.saturating_sub(spared).max(KEYS_MIN);
                    self.tables.push(Table::new(self.expected, &self.room)?);
                    // A second table is for the keys that came during the move, which are mostly few.
                    let is_first = self.tables.len() == 1;
                    self.expected = if is_first {
                        (self.expected / 4).max(KEYS_MIN)
                    } else {
                        self.expected * 2
                    };
                }
            }
        }
    }

    /// Of the first table that has it, or else of the last.
    fn probe(&self, hash: u64) -> storage::Result<Option<Probe>> {
        let mut probe = None;
        for table in &self.tables {
            if let Probe::Found(_) = probe.insert(table.probe(hash)?) {
                break;
            }
        }
        Ok(probe)
    }
}

impl Drop for FirstPlaces {
    fn drop(&mut self) {
        let in_memory = self.tables.iter().filter(|it| matches!(it.buckets, Buckets::InMemory(_)));
        self.room.give_back(in_memory.map(|it| it.count * BUCKET_BYTES).sum());
    }
}

#[cfg(test)]
mod tests {
    use rookery_storage::MemoryStore;

    use super::*;

    /// Returns whether its last table is in a file, if it has one.
    fn settle_all(expected: usize, count: u32, key_of: fn(u32) -> u32) -> Option<bool> {
        let store = Arc::new(MemoryStore::new(rookery_kv::cells::merge));
        let room = Room { store, memory_bytes: Arc::default() };
        let (mut places, keys) = (FirstPlaces::new(expected, room.clone()), 0..count);
        let (wanted, key) = (|it: u32| Slot((it % 128) as u8), |it| key_of(it).to_be_bytes());
        let settle = |it: u32| places.settle(&key(it), wanted(it)).unwrap();
        let first = Vec::from_iter(keys.clone().map(settle));
        assert!(room.memory_bytes.load(Relaxed) <= MEMORY_BYTES_MAX);
        assert!(keys.clone().filter(|&it| first[it as usize] != wanted(it)).count() < 5);
        for it in keys {
            assert_eq!(places.settle(&key(it), Slot(0)), Ok(first[it as usize]));
            assert_eq!(places.get(&key(it)), Ok(Some(first[it as usize])));
        }
        assert_eq!(places.get(b"stranger"), Ok(None));
        let is_in_file = places.tables.last().map(|it| matches!(it.buckets, Buckets::InFile(_)));
        drop(places);
        assert_eq!(room.memory_bytes.load(Relaxed), 0);
        is_in_file
    }

    #[test]
    fn a_first_place_stands_in_memory_and_in_files() {
        assert_eq!(settle_all(2000, 100_000, |it| it.wrapping_mul(0x9e37_79b9)), Some(true));
    }

    /// The last has more blocks than fit in memory.
    #[test]
    fn neighbours_need_no_table_until_their_blocks_are_too_many() {
        assert_eq!(settle_all(2000, 100_000, |it| it), None);
        assert_eq!(settle_all(100_000, 100_000, |it| it % 2 * 50_000 + it / 2), None);
        assert!(settle_all(2000, 400_000, |it| it).is_some());
    }

    #[test]
    fn a_key_keeps_its_place_in_a_table_when_its_neighbours_get_a_block() {
        assert!(settle_all(2000, 100_000, |it| it % 1000 * 256 + it / 1000).is_some());
    }
}
