//! Keeps the process within its memory, whatever else in it has grown.
//!
//! Budgets count what tenants hold, and not the store's cache, the log, stacks or fragmentation. So
//! a thread reads the resident size, gives the budgets only the room that is really left, and has
//! the largest evicted when they hold more than that. If not even their least is left, as beside very
//! many replicas, the cache gives way.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use rookery_admission::{Resources, Shares};
use rookery_storage::Store;

use crate::memory::heap;
use crate::process;

const RESIDENT_PERCENT_MAX: u64 = 90;
/// Even if the process is too large already, since ending every session would not cure that.
const BUDGETS_PERCENT_MIN: u64 = 10;
const BUDGETS_BYTES_MIN: u64 = 48 << 20;
const FREED_BYTES_MIN: u64 = 8 << 20;
/// It looks often for a while after tenants have held a quarter of what they may.
const CAPACITY_PER_BUSY_PEAK: u64 = 4;
const BUSY_PERIOD: Duration = Duration::from_secs(2);
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const QUIET_INTERVAL: Duration = Duration::from_millis(100);
const UNUSED_INTERVAL: Duration = Duration::from_millis(400);
/// The cache changes by one of so many steps at a time, and freed pages need a while to show.
const CACHE_STEPS: u64 = 32;
const CACHE_STEP_INTERVAL: Duration = Duration::from_millis(200);
const CACHE_STEPS_MIN: u64 = 4;
/// A cache that is smaller than this has too little to give.
const CACHE_BYTES_MIN: u64 = 32 << 20;

pub fn start(shares: &Arc<Shares>, store: Arc<dyn Store>) -> io::Result<()> {
    let (memory, resources) = (shares.memory().clone(), shares.resources());
    heap::keep_no_freed_huge_blocks();
    let mut busy_until = Instant::now();
    let (mut cache_bytes, mut resized_at) = (resources.cache_bytes, Instant::now());
    let watch = move || {
        loop {
            let (now, peak_bytes, held_bytes) =
                (Instant::now(), memory.take_peak_bytes(), memory.held_bytes());
            let mut capacity = capacity_bytes(resources, held_bytes);
            if peak_bytes >= capacity / CAPACITY_PER_BUSY_PEAK {
                busy_until = now + BUSY_PERIOD;
            }
            // Pages that were freed and not yet handed back must not get anyone refused.
            let may_bind = capacity < 2 * held_bytes || peak_bytes >= held_bytes + FREED_BYTES_MIN;
            if may_bind && capacity < resources.budgets_bytes_max() {
                heap::return_freed_pages();
                capacity = capacity_bytes(resources, memory.held_bytes());
            }
            memory.set_capacity(capacity);
            memory.evict_excess();
            let next_bytes = next_cache_bytes(resources, cache_bytes, capacity);
            if next_bytes != cache_bytes && now - resized_at >= CACHE_STEP_INTERVAL {
                (cache_bytes, resized_at) = (next_bytes, now);
                store.resize_cache(cache_bytes);
            }
            thread::sleep(match () {
                () if now < busy_until => BUSY_INTERVAL,
                () if peak_bytes + held_bytes == 0 => UNUSED_INTERVAL,
                () => QUIET_INTERVAL,
            });
        }
    };
    thread::Builder::new().name("rookery-memory".into()).spawn(watch).map(drop)
}

fn capacity_bytes(resources: Resources, held_bytes: u64) -> u64 {
    capacity_beside(resources, process::resident_bytes().unwrap_or(0).saturating_sub(held_bytes))
}

fn capacity_beside(resources: Resources, other_bytes: u64) -> u64 {
    let percent_bytes = resources.memory_bytes / 100;
    let room_bytes = (percent_bytes * RESIDENT_PERCENT_MAX).saturating_sub(other_bytes);
    room_bytes.max(least_capacity_bytes(resources)).min(resources.budgets_bytes_max())
}

fn least_capacity_bytes(resources: Resources) -> u64 {
    BUDGETS_BYTES_MIN.max(resources.memory_bytes / 100 * BUDGETS_PERCENT_MIN)
}

fn next_cache_bytes(resources: Resources, cache_bytes: u64, capacity_bytes: u64) -> u64 {
    let (least_bytes, step_bytes) =
        (least_capacity_bytes(resources), resources.cache_bytes / CACHE_STEPS);
    let next_bytes = match capacity_bytes {
        it if it <= least_bytes => cache_bytes - step_bytes,
        it if it >= least_bytes + 2 * step_bytes => cache_bytes + step_bytes,
        _ => cache_bytes,
    };
    next_bytes.max(CACHE_BYTES_MIN.max(CACHE_STEPS_MIN * step_bytes)).min(resources.cache_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_way_to_what_no_budget_counts_and_grows_back() {
        let (memory_bytes, mut cache_bytes) = (1 << 30, 400 << 20);
        let resources = Resources { cores: 1, memory_bytes, cache_bytes, is_fair: true };
        let settled_mib = [100, 600, 1000, 100].map(|other_mib: u64| {
            for _ in 0..2 * CACHE_STEPS {
                let capacity = capacity_beside(resources, (other_mib << 20) + cache_bytes);
                cache_bytes = next_cache_bytes(resources, cache_bytes, capacity);
            }
            cache_bytes >> 20
        });
        assert_eq!(settled_mib, [400, 212, 50, 400]);
    }
}
