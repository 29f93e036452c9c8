//! Removing the last bytes of a purged range from the files of the store and of the log.
//!
//! A deletion only hides rows. They stay in the store's files until those are compacted, and in the log's
//! until those are given up, which on a quiet node is never.
//!
//! SHRED-1. A compaction keeps what a snapshot can see, so a range waits for the snapshots from before it was deleted.
//! SHRED-2. The ranges that wait are listed in a file, and those that are done in another. Neither is synced:
//!          at its start a node asks again for each purged replica that is not listed as done.

use std::collections::HashSet;
use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

/// Both lie beside RocksDB's own files. Each range is a line of two keys, in hexadecimal.
const WAITING: &str = "to-shred";
const DONE: &str = "shredded";

type Keys = Range<Vec<u8>>;

/// Neither list has more ranges than the node has had replicas.
pub struct Backlog {
    directory: PathBuf,
    /// Each with the store's sequence number once it was deleted.
    ranges: Mutex<Vec<(Keys, u64)>>,
    done: Mutex<HashSet<Keys>>,
}

impl Backlog {
    pub fn open(directory: &Path) -> Backlog {
        let waiting = read(&directory.join(WAITING)).into_iter().map(|range| (range, 0));
        Backlog {
            directory: directory.to_owned(),
            ranges: Mutex::new(waiting.collect()),
            done: Mutex::new(read(&directory.join(DONE))),
        }
    }

    /// A disk that is too full for the file must still be able to purge.
    pub fn add(&self, range: Keys, sequence: u64) {
        let mut ranges = self.ranges.lock();
        if let Err(error) = self.append(WAITING, &line(&range)) {
            tracing::warn!(%error, "cannot list the rows that are to be shredded");
        }
        ranges.push((range, sequence));
    }

    pub fn is_done(&self, range: &Keys) -> bool {
        self.done.lock().contains(range)
    }

    /// SHRED-1. The first ranges, as far as no snapshot sees them.
    pub fn ready(&self, oldest_snapshot: Option<u64>) -> Vec<Range<Vec<u8>>> {
        let ranges = self.ranges.lock();
        let unseen = ranges.iter().take_while(|it| oldest_snapshot.is_none_or(|at| at >= it.1));
        unseen.map(|(range, _)| range.clone()).collect()
    }

    pub fn remove_first(&self, count: usize) -> io::Result<()> {
        let mut ranges = self.ranges.lock();
        let done = Vec::from_iter(ranges.drain(..count).map(|(range, _)| range));
        self.append(DONE, &String::from_iter(done.iter().map(line)))?;
        self.done.lock().extend(done);
        let draft = self.directory.join(WAITING).with_extension("new");
        fs::write(&draft, String::from_iter(ranges.iter().map(|(range, _)| line(range))))?;
        fs::rename(draft, self.directory.join(WAITING))
    }

    fn append(&self, name: &str, lines: &str) -> io::Result<()> {
        let file = fs::File::options().create(true).append(true).open(self.directory.join(name));
        file?.write_all(lines.as_bytes())
    }
}

fn read(file: &Path) -> HashSet<Keys> {
    let parse = |line: &str| {
        let (start, end) = line.split_once(' ')?;
        Some(unhex(start)?..unhex(end)?).filter(|range| !range.is_empty())
    };
    String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).lines().filter_map(parse).collect()
}

fn line(range: &Range<Vec<u8>>) -> String {
    let hex = |key: &[u8]| String::from_iter(key.iter().map(|byte| format!("{byte:02x}")));
    format!("{} {}\n", hex(&range.start), hex(&range.end))
}

fn unhex(text: &str) -> Option<Vec<u8>> {
    (0..text.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok())
        .collect()
}
