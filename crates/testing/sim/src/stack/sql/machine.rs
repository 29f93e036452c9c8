//! The [`Machine`] of a simulated node, on which nothing takes processor time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_control::{Commons, Machine};
use rookery_packer::{Capacity, DiskModel};
use rookery_runtime::format::{Format, Formats};

use super::scale::SharedMirrors;

#[derive(Default)]
pub struct SimulatedMachine {
    /// Its disk is said to be so slow that any tenant that writes must be moved off it.
    pub is_squeezed: AtomicBool,
    pub formats: Mutex<Formats>,
    pub shared_mirrors: Option<Arc<SharedMirrors>>,
    /// Or only so slow that twenty small commits a second are too many.
    pub is_small: AtomicBool,
    pub has_no_room: AtomicBool,
}

#[cfg(test)]
impl super::SqlStack {
    /// Its machines read nothing newer, so the fleet is founded in this format and stays in it.
    pub(super) fn in_format(self, format: Format, machines: usize) -> Self {
        for machine in 0..machines {
            let old = SimulatedMachine::default();
            old.formats.lock().newest = format;
            self.listing.machines.lock().insert(machine, Arc::new(old));
        }
        self
    }
}

impl Machine for SimulatedMachine {
    fn room_bytes(&self) -> u64 {
        if self.has_no_room.load(Ordering::Relaxed) { 0 } else { u64::MAX }
    }

    fn commons(&self) -> Option<&Commons> {
        Some(&self.shared_mirrors.as_ref()?.commons)
    }

    fn formats(&self) -> Formats {
        *self.formats.lock()
    }

    fn require_format(&self, format: Format) -> std::io::Result<()> {
        self.formats.lock().required = format;
        Ok(())
    }

    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    fn capacity(&self) -> Option<Capacity> {
        let usual = if self.is_small.load(Ordering::Relaxed) { 3e3 } else { 1e9 };
        let disk = DiskModel {
            bytes_per_second: if self.is_squeezed.load(Ordering::Relaxed) { 100.0 } else { usual },
            amplification: 2.0,
            floor_seconds: 0.01,
            limit_seconds: 0.04,
        };
        let cache_bytes = self
            .shared_mirrors
            .as_ref()
            .map_or(1 << 30, |shared_mirrors| shared_mirrors.cache_bytes);
        Some(Capacity { cores: 64.0, cache_bytes, free_bytes: 1 << 40, disk })
    }
}
