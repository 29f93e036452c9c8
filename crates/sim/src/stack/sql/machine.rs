//! The [`Machine`] of a simulated node, on which nothing takes processor time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rookery_control::Machine;
use rookery_packer::{Capacity, DiskModel};

#[derive(Default)]
pub struct SimulatedMachine {
    /// Its disk is said to be so slow that any tenant that writes must be moved off it.
    pub is_squeezed: AtomicBool,
}

impl Machine for SimulatedMachine {
    fn room_bytes(&self) -> u64 {
        u64::MAX
    }

    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    fn capacity(&self) -> Option<Capacity> {
        let disk = DiskModel {
            bytes_per_second: if self.is_squeezed.load(Ordering::Relaxed) { 100.0 } else { 1e9 },
            amplification: 2.0,
            floor_seconds: 0.01,
            limit_seconds: 0.04,
        };
        Some(Capacity { cores: 64.0, cache_bytes: 1 << 30, free_bytes: 1 << 40, disk })
    }
}
