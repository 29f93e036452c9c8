//! Bounded, concurrent memory of what texts have turned out to mean.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use quick_cache::Weighter;

/// What a cached value keeps alive, roughly.
pub(crate) trait Footprint {
    fn footprint_bytes(&self) -> usize;
}

/// Texts that are seen once do not push out those that are seen often.
pub(crate) struct Cache<T>(quick_cache::sync::Cache<Arc<str>, Arc<Kept<T>>, ByFootprint>);

struct Kept<T> {
    value: Arc<T>,
    used: AtomicBool,
}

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
        let kept = self.0.get(text)?;
        if !kept.used.load(Ordering::Relaxed) {
            kept.used.store(true, Ordering::Relaxed);
        }
        Some(kept.value.clone())
    }

    pub fn insert(&self, text: Arc<str>, value: Arc<T>) {
        self.0.insert(text, Arc::new(Kept { value, used: AtomicBool::new(true) }));
    }

    /// Drops what has not been used since the last call.
    pub fn sweep(&self) {
        self.0.retain(|_, kept| kept.used.swap(false, Ordering::Relaxed));
    }
}

#[derive(Clone)]
struct ByFootprint;

impl<T: Footprint> Weighter<Arc<str>, Arc<Kept<T>>> for ByFootprint {
    fn weight(&self, text: &Arc<str>, kept: &Arc<Kept<T>>) -> u64 {
        (text.len() + size_of::<T>() + kept.value.footprint_bytes()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Footprint for () {
        fn footprint_bytes(&self) -> usize {
            0
        }
    }

    #[test]
    fn a_sweep_keeps_only_what_was_used_since_the_last() {
        let cache = Cache::new(1 << 20);
        cache.insert("used".into(), Arc::new(()));
        cache.insert("unused".into(), Arc::new(()));
        cache.sweep();
        assert!(cache.get("used").is_some());
        cache.sweep();
        assert!(cache.get("used").is_some() && cache.get("unused").is_none());
    }
}
