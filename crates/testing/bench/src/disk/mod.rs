//! A slow disk for any server, imposed from outside by a preloaded library.
//!
//! Every write and flush really happens, and then waits as `rookery node --disk` would have it wait:
//! in one queue of bytes and one of flushes. The queues are in a file that all the machine's
//! processes map. Reads are not slowed.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::process::printed;

/// Where the counts are in the `disk` of disk.c. The caps come before them.
const COUNTS_AT: u64 = 24;
const STATE_BYTES: u64 = 56;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Caps {
    /// The least time that a flush takes.
    #[arg(long, default_value_t = 2000)]
    pub flush_micros: u32,
    /// A node's flushes a second, or 0 for any number.
    #[arg(long, default_value_t = 500)]
    pub iops: u32,
    /// The MiB that a node writes in a second, or 0 for any number.
    #[arg(long, default_value_t = 100)]
    pub mib: u32,
}

impl Caps {
    pub fn of_flushes(flush_micros: u32) -> Caps {
        Caps { flush_micros, ..Caps::default() }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub flushes: u64,
    pub bytes: u64,
}

pub struct Disk {
    dir: PathBuf,
    state: File,
}

impl Disk {
    /// It covers the file system of `dir`, where it keeps its own files.
    pub fn create(dir: &Path, caps: Caps) -> Result<Disk> {
        fs::write(dir.join("disk.c"), include_str!("disk.c"))?;
        let compile = ["-O2", "-shared", "-fPIC", "-o", "disk.so", "disk.c"];
        printed(Command::new("cc").args(compile).current_dir(dir))?;
        let state = File::create_new(dir.join("disk.state"))?;
        state.set_len(STATE_BYTES)?;
        // The server may run as another user.
        state.set_permissions(fs::Permissions::from_mode(0o666))?;
        let disk = Disk { dir: dir.to_owned(), state };
        disk.cap(caps)?;
        Ok(disk)
    }

    pub fn impose_on(&self, server: &mut Command) {
        server.env("LD_PRELOAD", self.dir.join("disk.so"));
        server.env("BENCH_DISK", self.dir.join("disk.state"));
    }

    /// Takes effect at once.
    pub fn cap(&self, caps: Caps) -> Result<()> {
        let gap = |rate: u32| 1_000_000_000_u64.checked_div(rate.into()).unwrap_or(0);
        let nanos = [u64::from(caps.flush_micros) * 1000, gap(caps.iops), gap(caps.mib)];
        Ok(self.state.write_all_at(nanos.map(u64::to_ne_bytes).as_flattened(), 0)?)
    }

    pub fn counts(&self) -> Result<Counts> {
        let mut words = [[0; 8]; 2];
        self.state.read_exact_at(words.as_flattened_mut(), COUNTS_AT)?;
        let [flushes, bytes] = words.map(u64::from_ne_bytes);
        Ok(Counts { flushes, bytes })
    }
}
