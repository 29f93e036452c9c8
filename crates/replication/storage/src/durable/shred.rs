//! Removing the last bytes of a purged range from the files of the store and of the log.
//!
//! A deletion only hides rows. They stay in the store's files until those are compacted, and in the log's
//! until those are given up, which on a quiet node is never.
//!
//! SHRED-1. A compaction keeps what a snapshot can see, so a range waits for the snapshots from before it was deleted.
//! SHRED-2. The ranges that wait are listed in a file, and those that are done in another. Neither is synced:
//!          at its start a node asks again for each purged replica that is not listed as done.
//! SHRED-3. It also waits until its owner has no tree without a route, and no file on its way to or from another store.
//! SHRED-4. It is done once the files that had it are rewritten, a new manifest is begun, and a listing of the
//!          folder has shown that every file is gone which no tree had by then (`leftovers.rs`).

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

#[derive(Clone, PartialEq, Eq)]
pub struct Purged {
    pub keys: Keys,
    /// The store's, once they were deleted.
    sequence: u64,
}

/// Neither list has more ranges than the node has had replicas.
pub struct Backlog {
    directory: PathBuf,
    ranges: Mutex<Vec<Purged>>,
    done: Mutex<HashSet<Keys>>,
}

impl Backlog {
    pub fn open(directory: &Path) -> Backlog {
        let waiting = read(&directory.join(WAITING));
        let done = &read(&directory.join(DONE)) - &waiting;
        let waiting = waiting.into_iter().map(|keys| Purged { keys, sequence: 0 });
        Backlog {
            directory: directory.to_owned(),
            ranges: Mutex::new(waiting.collect()),
            done: Mutex::new(done),
        }
    }

    /// A disk that is too full for the file must still be able to purge.
    pub fn add(&self, range: Keys, sequence: u64) {
        let mut ranges = self.ranges.lock();
        self.undo(&range);
        if let Err(error) = self.append(WAITING, &line(&range)) {
            tracing::warn!(%error, "cannot list the rows that are to be shredded");
        }
        ranges.push(Purged { keys: range, sequence });
    }

    pub fn is_done(&self, range: &Keys) -> bool {
        self.done.lock().contains(range)
    }

    /// It is neither done nor waits.
    pub fn forget(&self, range: &Keys) {
        let mut ranges = self.ranges.lock();
        if ranges.extract_if(.., |it| it.keys == *range).count() > 0 {
            _ = self.replace(WAITING, ranges.iter().map(|it| &it.keys));
        }
        self.undo(range);
    }

    fn undo(&self, range: &Keys) {
        let mut done = self.done.lock();
        if done.remove(range)
            && let Err(error) = self.replace(DONE, done.iter())
        {
            tracing::warn!(%error, "cannot list the rows that have been shredded");
        }
    }

    /// SHRED-1. The first ranges, as far as no snapshot sees them.
    pub fn ready(&self, oldest_snapshot: Option<u64>) -> Vec<Purged> {
        let is_unseen = |it: &&Purged| oldest_snapshot.is_none_or(|at| at >= it.sequence);
        self.ranges.lock().iter().take_while(is_unseen).cloned().collect()
    }

    pub fn finish(&self, purged: &[Purged]) -> io::Result<()> {
        let (mut ranges, mut done) = (self.ranges.lock(), self.done.lock());
        let mut purged = Vec::from_iter(ranges.extract_if(.., |it| purged.contains(it)));
        purged.retain(|purged| ranges.iter().all(|it| it.keys != purged.keys));
        done.extend(purged.iter().map(|it| it.keys.clone()));
        self.append(DONE, &String::from_iter(purged.iter().map(|it| line(&it.keys))))?;
        self.replace(WAITING, ranges.iter().map(|it| &it.keys))
    }

    fn replace<'a>(&self, name: &str, ranges: impl Iterator<Item = &'a Keys>) -> io::Result<()> {
        let draft = self.directory.join(name).with_extension("new");
        fs::write(&draft, String::from_iter(ranges.map(line)))?;
        fs::rename(draft, self.directory.join(name))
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
