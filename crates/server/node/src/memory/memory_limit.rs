//! Keeps the process within its memory, whatever else in it has grown.
//!
//! Budgets count what tenants hold, and not the store's cache, the log, stacks or fragmentation. So
//! a thread reads the resident size, gives the budgets only the room that is really left, and has
//! the largest evicted when they hold more than that.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use rookery_admission::{Resources, Shares};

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

pub fn start(shares: &Arc<Shares>) -> io::Result<()> {
    let (memory, resources) = (shares.memory().clone(), shares.resources());
    let mut busy_until = Instant::now();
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
    let percent_bytes = resources.memory_bytes / 100;
    let other_bytes = process::resident_bytes().unwrap_or(0).saturating_sub(held_bytes);
    let room_bytes = (percent_bytes * RESIDENT_PERCENT_MAX).saturating_sub(other_bytes);
    let least_bytes = BUDGETS_BYTES_MIN.max(percent_bytes * BUDGETS_PERCENT_MIN);
    room_bytes.max(least_bytes).min(resources.budgets_bytes_max())
}
