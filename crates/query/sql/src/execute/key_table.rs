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
}

/// Says that a key is absent.
pub(super) struct Vacancy(u32);

#[inline]
fn spread(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl KeyTable {
    #[inline]
    pub fn find(&self, key: &[Value]) -> Result<usize, Vacancy> {
        let hash = FxBuildHasher.hash_one(key);
        let hash = (hash ^ hash >> 32) as u32;
        let is_same = |it: &(u32, u32)| it.0 == hash && self.is_at(it.1 as usize, key);
        self.numbers.find(spread(hash), is_same).map(|it| it.1 as usize).ok_or(Vacancy(hash))
    }

    #[inline]
    pub fn is_at(&self, number: usize, key: &[Value]) -> bool {
        self.values[number * key.len()..][..key.len()] == *key
    }

    pub fn insert(&mut self, Vacancy(hash): Vacancy, key: &[Value]) -> usize {
        let number = self.numbers.len();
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
