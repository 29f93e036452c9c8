//! A hash table that numbers distinct keys as they come, and allocates nothing for each.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rookery_value::Value;
use rustc_hash::FxBuildHasher;

/// All its keys must be equally long.
#[derive(Default)]
pub(super) struct KeyTable {
    /// One key after another.
    values: Vec<Value>,
    /// Half of each key's hash, so that growing reads no key, and its number.
    numbers: HashTable<(u32, u32)>,
    /// Until then each key is one small integer, which is its own hash, and so need not be fetched from memory.
    has_hashed_keys: bool,
}

/// Says that a key is absent.
pub(super) struct Vacancy(u32);

#[inline]
fn spread(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(26)
}

#[inline]
fn small(key: &[Value]) -> Option<u32> {
    if let [Value::Int(int)] = key { u32::try_from(*int).ok() } else { None }
}

impl KeyTable {
    #[inline]
    pub fn find(&self, key: &[Value]) -> Result<usize, Vacancy> {
        let is_exact = small(key).is_some() && !self.has_hashed_keys;
        let hash = small(key).unwrap_or_else(|| {
            let hash = FxBuildHasher.hash_one(key);
            (hash ^ hash >> 32) as u32
        });
        let is_same =
            |it: &(u32, u32)| it.0 == hash && (is_exact || self.is_at(it.1 as usize, key));
        self.numbers.find(spread(hash), is_same).map(|it| it.1 as usize).ok_or(Vacancy(hash))
    }

    #[inline]
    pub fn is_at(&self, number: usize, key: &[Value]) -> bool {
        self.values[number * key.len()..][..key.len()] == *key
    }

    pub fn insert(&mut self, Vacancy(hash): Vacancy, key: &[Value]) -> usize {
        let number = self.numbers.len();
        self.has_hashed_keys |= small(key).is_none();
        self.values.extend_from_slice(key);
        self.numbers.insert_unique(spread(hash), (hash, number as u32), |it| spread(it.0));
        number
    }

    pub fn clear(&mut self) {
        self.values.clear();
        let usual = self.numbers.len();
        self.numbers.clear();
        // Clearing takes as long as the table has ever been large.
        self.numbers.shrink_to(4 * usual + 16, |it| spread(it.0));
    }

    /// The values of all keys, in the order of their numbers.
    pub fn into_values(self) -> Vec<Value> {
        self.values
    }
}
