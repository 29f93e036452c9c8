//! A Bloom filter of the keys that a transaction has staged.
//!
//! Each large statement gets a run of its own, and random keys lie within the bounds of all. Without this, a key that is
//! new would be looked for in the store once for each earlier statement.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use rookery_kv::IndexId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const WORDS_MIN: usize = 4 << 10;
const WORDS_MAX: usize = 512 << 10;
/// About one absent key in 300 then passes.
const KEYS_PER_WORD: usize = 4;
const BITS_PER_KEY: u64 = 6;

/// Runs share one until it is full.
pub(crate) struct StagedKeys {
    words: Box<[AtomicU64]>,
    count: AtomicUsize,
}

impl StagedKeys {
    /// The one for a new run, if `former` is full and not yet the largest.
    pub fn after(former: Option<&StagedKeys>) -> Option<StagedKeys> {
        let words = former.map_or(WORDS_MIN, |it| 4 * it.words.len());
        let is_full = |it: &StagedKeys| it.count.load(Relaxed) >= it.words.len() * KEYS_PER_WORD;
        (former.is_none_or(is_full) && words <= 2 * WORDS_MAX).then(|| StagedKeys {
            words: (0..words.min(WORDS_MAX)).map(|_| AtomicU64::new(0)).collect(),
            count: AtomicUsize::new(0),
        })
    }

    fn bits_of(&self, index: IndexId, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = xxh3_64_with_seed(key, index.0.into());
        let bits = (0..BITS_PER_KEY).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
        (&self.words[(hash >> (6 * BITS_PER_KEY)) as usize % self.words.len()], bits)
    }

    pub fn add(&self, index: IndexId, key: &[u8]) {
        let (word, bits) = self.bits_of(index, key);
        word.store(word.load(Relaxed) | bits, Relaxed);
        self.count.store(self.count.load(Relaxed) + 1, Relaxed);
    }

    pub fn may_have(&self, index: IndexId, key: &[u8]) -> bool {
        let (word, bits) = self.bits_of(index, key);
        word.load(Relaxed) & bits == bits
    }
}
