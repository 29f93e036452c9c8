//! The seal: a note at the end of every write to the log, which says what was durable before it.
//!
//! `raft-engine` takes whatever it cannot read in its newest files for a torn write, cuts it off,
//! and does not miss a file that is gone. The newest seal tells these from a torn write. It is
//! found by its salt rather than by parsing, so it is found on the far side of damage too.
//!
//! A seal is the salt, eight numbers of eight bytes, and an end mark. It is smaller than a sector,
//! so a torn one lacks its salt or its end, and the search passes over it.

use std::fs;
use std::path::Path;

use super::{damaged, unreadable};
use crate::Result;

const END: &[u8; 4] = b"seal";

#[derive(Clone, Copy, Debug, Default)]
pub struct Seal {
    /// The number of the write that carries this seal.
    pub log_writes: u64,
    pub store_flushed: u64,
    pub extents: Extents,
}

/// `raft-engine` has two queues of numbered files: for new writes, and for old ones still needed.
pub type Extents = [Extent; 2];
const SUFFIXES: [&str; 2] = ["raftlog", "rewrite"];

/// The durable part of one queue.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub first_file: u64,
    pub last_file: u64,
    pub last_file_bytes: u64,
}

impl Default for Extent {
    fn default() -> Extent {
        Extent { first_file: 1, last_file: 1, last_file_bytes: 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId {
    pub queue: usize,
    pub number: u64,
}

impl FileId {
    pub fn of(path: &Path) -> Option<FileId> {
        let (number, suffix) = path.file_name()?.to_str()?.split_once('.')?;
        let queue = SUFFIXES.iter().position(|&known| known == suffix)?;
        Some(FileId { queue, number: number.parse().ok()? })
    }

    pub fn holds_new_writes(self) -> bool {
        self.queue == 0
    }

    pub fn name(self) -> String {
        format!("{:016}.{}", self.number, SUFFIXES[self.queue])
    }

    pub fn list(directory: &Path) -> Result<Vec<FileId>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(directory)? {
            files.extend(FileId::of(&entry?.path()));
        }
        files.sort();
        Ok(files)
    }
}

impl Seal {
    pub fn encode(&self, salt: &[u8]) -> Vec<u8> {
        let extents = self.extents.iter();
        let extents = extents.flat_map(|it| [it.first_file, it.last_file, it.last_file_bytes]);
        let mut bytes = Vec::with_capacity(salt.len() + 8 * 8 + END.len());
        bytes.extend(salt);
        for number in [self.log_writes, self.store_flushed].into_iter().chain(extents) {
            bytes.extend(number.to_le_bytes());
        }
        bytes.extend(END);
        bytes
    }

    /// Reads what follows a salt.
    pub fn decode(bytes: &[u8]) -> Option<Seal> {
        let (numbers, rest) = bytes.split_at_checked(8 * 8)?;
        let number = |at: usize| u64::from_le_bytes(numbers.as_chunks().0[at]);
        let extent = |at| Extent {
            first_file: number(at),
            last_file: number(at + 1),
            last_file_bytes: number(at + 2),
        };
        let extents = [extent(2), extent(5)];
        rest.starts_with(END).then(|| Seal {
            log_writes: number(0),
            store_flushed: number(1),
            extents,
        })
    }

    /// The newest seal in `directory`, whether or not the write that carried it was finished.
    pub fn find(directory: &Path, salt: &[u8]) -> Result<Seal> {
        for file in FileId::list(directory)?.into_iter().rev().filter(|file| file.queue == 0) {
            let bytes = fs::read(directory.join(file.name())).map_err(unreadable)?;
            let mut salts = memchr::memmem::rfind_iter(&bytes, salt);
            if let Some(seal) = salts.find_map(|at| Seal::decode(&bytes[at + salt.len()..])) {
                return Ok(seal);
            }
        }
        damaged("the log is empty, or is another node's")
    }

    /// Checks that the files that this seal vouches for are there. Older ones that a crash kept
    /// from being deleted are needed again, since the engine will read them and rely on them.
    pub fn adopt_files(&mut self, directory: &Path) -> Result<()> {
        for (queue, extent) in self.extents.iter_mut().enumerate() {
            let exists = |number| directory.join(FileId { queue, number }.name()).exists();
            while extent.first_file > 1 && exists(extent.first_file - 1) {
                extent.first_file -= 1;
            }
            for number in extent.first_file..=extent.last_file {
                let name = FileId { queue, number }.name();
                let path = directory.join(&name);
                if !path.try_exists()? {
                    return damaged(format!("log file {name} is missing"));
                }
                if number == extent.last_file && path.metadata()?.len() < extent.last_file_bytes {
                    return damaged(format!("log file {name} is cut short"));
                }
            }
        }
        Ok(())
    }
}
