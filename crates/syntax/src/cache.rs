//! Bounded, concurrent memory of what texts have turned out to mean.

use std::sync::Arc;

use quick_cache::Weighter;

/// What a cached value keeps alive, roughly.
pub(crate) trait Footprint {
    fn footprint_bytes(&self) -> usize;
}

/// Texts that are seen once do not push out those that are seen often.
pub(crate) struct Cache<T>(quick_cache::sync::Cache<Arc<str>, Arc<T>, ByFootprint>);

/// Each shard gets an equal share of the bytes, and keeps nothing larger than its share.
const SHARDS: usize = 16;
const ENTRIES_EXPECTED: usize = 4096;

impl<T: Footprint> Cache<T> {
    pub fn new(bytes_max: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .shards(SHARDS)
            .estimated_items_capacity(ENTRIES_EXPECTED)
            .weight_capacity(bytes_max)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = Default::default();
        Cache(quick_cache::sync::Cache::with_options(options, ByFootprint, hasher, lifecycle))
    }

    pub fn get(&self, text: &str) -> Option<Arc<T>> {
        self.0.get(text)
    }

    pub fn insert(&self, text: Arc<str>, value: Arc<T>) {
        self.0.insert(text, value);
    }
}

#[derive(Clone)]
struct ByFootprint;

impl<T: Footprint> Weighter<Arc<str>, Arc<T>> for ByFootprint {
    fn weight(&self, text: &Arc<str>, value: &Arc<T>) -> u64 {
        (text.len() + size_of::<T>() + value.footprint_bytes()) as u64
    }
}
