//! The durable log and store, and their twins in memory, are held to the same stories, and then to
//! each other under random writes.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

mod disk;
mod log;
mod pair;
mod platter;
mod power_loss;
mod purge;
mod store;

use std::path::Path;

use crate::{DiskSpec, Entry, GroupId, Log, LogWrite, StorageOptions};

/// Associative, shows its order, and stays short.
fn merge(base: &[u8], patch: &[u8]) -> Vec<u8> {
    let joined = [base, patch].concat();
    joined[joined.len().saturating_sub(300)..].to_vec()
}

pub fn options() -> StorageOptions {
    let (salt, disk) = (*b"sixteen of these", DiskSpec::default());
    StorageOptions { merge, salt, disk, memory_bytes: 64 << 20, cores: 2 }
}

fn append(group: u64, indexes: std::ops::Range<u64>, data: &[u8]) -> LogWrite {
    let entry = |index| Entry { index, data: data.to_vec().into(), ..Entry::default() };
    LogWrite::Append { group: GroupId(group), entries: indexes.map(entry).collect() }
}

fn record(group: u64, record: &str) -> LogWrite {
    LogWrite::Record { group: GroupId(group), record: record.into() }
}

fn truncate(group: u64, index: u64) -> LogWrite {
    LogWrite::Truncate { group: GroupId(group), index }
}

/// A group's entries, for tests that keep to small indexes. They are read on a new thread, whose
/// cache cannot hold a block of another log.
fn entries(log: &dyn Log, group: u64) -> Vec<Entry> {
    let from = |first| log.entries(GroupId(group), first..u64::MAX, usize::MAX).unwrap();
    let read = || (0..1000).find_map(from).unwrap_or_default();
    apart(read)
}

fn apart<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}

fn copy_directory(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}
