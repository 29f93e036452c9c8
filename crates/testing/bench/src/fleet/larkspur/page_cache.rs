//! Holds a node to its memory, by taking its files' pages out of the kernel's cache. A limit of the
//! kernel's own would need a control group, which a container may not have, and would kill a server
//! that is briefly over it.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// They are written once and not read, so the kernel would give their pages up first.
const LOGS: [&str; 2] = ["log", "pg_wal"];
const PIECE_BYTES: u64 = 4 << 20;
const SYS_CACHESTAT: libc::c_long = 451;

/// The files under `dir` with their sizes, but for those of logs.
pub fn data_files(dir: &Path) -> Vec<(PathBuf, u64)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(it) if it.is_file() => files.push((entry.path(), it.len())),
            Ok(it) if it.is_dir() && !LOGS.iter().any(|log| entry.file_name() == *log) => {
                files.extend(data_files(&entry.path()));
            }
            _ => {}
        }
    }
    files
}

/// A hand that goes round a node's files, so that each page stays about equally long.
pub struct Evictor {
    dir: PathBuf,
    hand: (PathBuf, u64),
}

impl Evictor {
    pub fn new(dir: PathBuf) -> Evictor {
        Evictor { dir, hand: Default::default() }
    }

    pub fn keep_within(&mut self, bytes: u64) -> Result<()> {
        let mut files = data_files(&self.dir);
        files.retain(|it| it.1 >= PIECE_BYTES / 4);
        files.sort();
        // One may have been deleted meanwhile.
        let opened = files.iter().filter_map(|it| Some((it, File::open(&it.0).ok()?)));
        let (opened, mut pieces, mut cached) = (Vec::from_iter(opened), Vec::new(), 0);
        for ((path, length), file) in &opened {
            cached += cached_bytes(file, 0, *length)?;
            pieces.extend((0..*length).step_by(PIECE_BYTES as usize).map(|at| (path, at, file)));
        }
        let passed = pieces.partition_point(|it| (it.0, it.1) <= (&self.hand.0, self.hand.1));
        pieces.rotate_left(passed);
        for (path, at, file) in pieces {
            if cached <= bytes {
                break;
            }
            cached = cached.saturating_sub(cached_bytes(file, at, PIECE_BYTES)?);
            evict(file, at);
            self.hand = (path.clone(), at);
        }
        Ok(())
    }
}

#[allow(unsafe_code)]
fn cached_bytes(file: &File, at: u64, length: u64) -> Result<u64> {
    let (range, mut pages) = ([at, length], [0_u64; 5]);
    // SAFETY: the call reads two words and writes five, and keeps neither pointer.
    let result = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), pages.as_mut_ptr(), 0)
    };
    ensure!(result == 0, "cachestat, which takes Linux 6.5: {}", io::Error::last_os_error());
    Ok(pages[0] * procfs::page_size())
}

#[allow(unsafe_code)]
fn evict(file: &File, at: u64) {
    // SAFETY: it takes no pointer.
    unsafe {
        libc::posix_fadvise(file.as_raw_fd(), at as _, PIECE_BYTES as _, libc::POSIX_FADV_DONTNEED);
    }
}
