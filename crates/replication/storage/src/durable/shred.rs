//! Removing the last bytes of a purged range from the files of the store and of the log.
//!
//! A deletion only hides rows. They stay in the store's files until those are compacted, and in the log's
//! until those are given up, which on a quiet node is never.
//!
//! SHRED-1. A compaction keeps what a snapshot can see, so a range waits for the snapshots from before it was deleted.
//! SHRED-2. The ranges that wait are listed in a file, so a restart forgets none.

use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

/// Beside RocksDB's own files. Each range is a line of two keys, in hexadecimal.
const FILE: &str = "to-shred";

pub struct Backlog {
    file: PathBuf,
    /// Each with the store's sequence number once it was deleted. No more than the node has had replicas.
    ranges: Mutex<Vec<(Range<Vec<u8>>, u64)>>,
}

impl Backlog {
    pub fn open(directory: &Path) -> Backlog {
        let file = directory.join(FILE);
        let text = fs::read_to_string(&file).unwrap_or_default();
        let parse = |line: &str| {
            let (start, end) = line.split_once(' ')?;
            Some((unhex(start)?..unhex(end)?, 0))
        };
        Backlog { file, ranges: Mutex::new(text.lines().filter_map(parse).collect()) }
    }

    /// A disk that is too full for the file must still be able to purge.
    pub fn add(&self, range: Range<Vec<u8>>, sequence: u64) {
        let mut ranges = self.ranges.lock();
        let file = fs::File::options().create(true).append(true).open(&self.file);
        if let Err(error) = file.and_then(|mut it| it.write_all(line(&range).as_bytes())) {
            tracing::warn!(%error, "a restart may leave purged rows in the store's files");
        }
        ranges.push((range, sequence));
    }

    /// SHRED-1. The first ranges, as far as no snapshot sees them.
    pub fn ready(&self, oldest_snapshot: Option<u64>) -> Vec<Range<Vec<u8>>> {
        let ranges = self.ranges.lock();
        let unseen = ranges.iter().take_while(|it| oldest_snapshot.is_none_or(|at| at >= it.1));
        unseen.map(|(range, _)| range.clone()).collect()
    }

    pub fn remove_first(&self, count: usize) -> io::Result<()> {
        let mut ranges = self.ranges.lock();
        ranges.drain(..count);
        fs::write(&self.file, String::from_iter(ranges.iter().map(|(range, _)| line(range))))
    }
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
