//! The [`Machine`] of a server.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rookery_control::Machine;
use rustix::time::{ClockId, clock_gettime};

pub struct RealMachine {
    pub data_dir: PathBuf,
    /// Of a simulated disk, which holds the data directory and nothing else.
    pub disk_bytes: Option<u64>,
}

impl Machine for RealMachine {
    fn cpu_time(&self) -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    fn room_bytes(&self) -> u64 {
        let free = rustix::fs::statvfs(&self.data_dir).map_or(0, |it| it.f_bavail * it.f_frsize);
        let left = |size: u64| size.saturating_sub(stored_bytes(&self.data_dir));
        self.disk_bytes.map_or(free, |size| left(size).min(free))
    }
}

/// Files come and go meanwhile, and one that has gone counts for nothing.
fn stored_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| stored_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}
