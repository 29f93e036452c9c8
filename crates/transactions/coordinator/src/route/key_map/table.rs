//! Fingerprints of keys, each with a byte, at about five bytes a key: a quotient filter with sorted buckets.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// With the bits in an entry they make 38, so among 100 million keys a new one in 2,700 seems known.
const BUCKET_BITS: u32 = 14;
const REMAINDER_BITS: u32 = 24;
pub const BYTES_PER_KEY: u64 = 5;
pub const EMPTY_BYTES: u64 = 56 << BUCKET_BITS;
/// In place of a slot.
pub const REGISTERED: u8 = 254;
pub const CLAIMED: u8 = 255;

/// What holds of a key that has two values: the later slot, or else the stronger mark.
pub fn over(newer: Option<u8>, older: Option<u8>) -> Option<u8> {
    [newer, older].into_iter().flatten().find(|&it| it < REGISTERED).or(newer.max(older))
}

/// A fingerprint's kept bits, and then its value.
#[derive(Clone, Copy)]
pub struct Entry(u64);

impl Entry {
    pub fn key(self) -> u64 {
        self.0 >> 8
    }

    pub fn value(self) -> u8 {
        self.0 as u8
    }

    pub fn over(self, older: Entry) -> Entry {
        let value = over(Some(self.value()), Some(older.value()));
        value.map_or(self, |it| Entry(self.key() << 8 | u64::from(it)))
    }

    pub fn encode(self) -> [u8; 6] {
        let [bytes @ .., _, _] = self.0.to_le_bytes();
        bytes
    }

    pub fn decode(bytes: &[u8; 6]) -> Entry {
        let mut all = [0; 8];
        all[..6].copy_from_slice(bytes);
        Entry(u64::from_le_bytes(all))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(u64);

impl Fingerprint {
    pub fn of(key: &[u8]) -> Fingerprint {
        Fingerprint(xxh3_64(key))
    }

    /// Which of so many partitions keeps it. That goes by the bits that no table holds.
    pub fn registrar(self, partitions: usize) -> usize {
        (self.0 >> (BUCKET_BITS + REMAINDER_BITS)) as usize % partitions
    }

    pub fn kept_bits(self) -> u64 {
        self.0 % (1 << (BUCKET_BITS + REMAINDER_BITS))
    }

    fn bucket(self) -> usize {
        (self.0 >> REMAINDER_BITS) as usize % (1 << BUCKET_BITS)
    }

    fn remainder(self) -> u32 {
        self.0 as u32 % (1 << REMAINDER_BITS)
    }
}

pub struct Table {
    buckets: Box<[Vec<u32>]>,
    keys: u64,
}

impl Table {
    pub fn new() -> Table {
        Table { buckets: vec![Vec::new(); 1 << BUCKET_BITS].into(), keys: 0 }
    }

    pub fn keys(&self) -> u64 {
        self.keys
    }

    /// In ascending order.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        (0_u64..).zip(&self.buckets).flat_map(|(number, bucket)| {
            bucket.iter().map(move |&it| Entry(number << (REMAINDER_BITS + 8) | u64::from(it)))
        })
    }

    pub fn get(&self, key: Fingerprint) -> Option<u8> {
        self.search(key).ok().map(|at| self.buckets[key.bucket()][at] as u8)
    }

    pub fn set(&mut self, key: Fingerprint, value: u8) {
        let (place, entry) = (self.search(key), key.remainder() << 8 | u32::from(value));
        let bucket = &mut self.buckets[key.bucket()];
        match place {
            Ok(at) => bucket[at] = entry,
            Err(at) => {
                if bucket.len() == bucket.capacity() {
                    rookery_budget::uncharged(|| bucket.reserve_exact(4 + bucket.len() / 4));
                }
                bucket.insert(at, entry);
                self.keys += 1;
            }
        }
    }

    fn search(&self, key: Fingerprint) -> Result<usize, usize> {
        self.buckets[key.bucket()].binary_search_by_key(&key.remainder(), |entry| entry >> 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_kept_within_the_stated_bytes_and_strangers_are_not_found() {
        let (mut table, keys) = (Table::new(), 1_000_000_u32);
        let key = |number: u32| Fingerprint::of(&number.to_be_bytes());
        (0..keys).for_each(|it| table.set(key(it), it as u8));
        assert!((0..keys).all(|it| table.get(key(it)).is_some()));
        assert!((0..keys).filter(|&it| table.get(key(it)) != Some(it as u8)).count() < 10);
        assert!((keys..2 * keys).filter_map(|it| table.get(key(it))).count() < 20);
        let bytes: usize = table.buckets.iter().map(|it| size_of_val(it) + 4 * it.capacity()).sum();
        assert!(bytes as u64 <= EMPTY_BYTES + BYTES_PER_KEY * table.keys());
    }
}
