//! Disk space for what does not fit in memory, and need not outlive the process.
//!
//! SPILL-1. A temporary file has no name, so it is gone when it is dropped or its process dies.
//! SPILL-2. Blocks are appended to a file, which is dropped with the last of them. It counts in
//!          full against its [`SpillSpace`] until then.
//! SPILL-3. A block that is not read back as it was written is an error.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use rookery_runtime::panic::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result, Store};

/// A file takes blocks until it has this much, or this part of what its space holds. Small files
/// are freed sooner, and large ones take fewer descriptors.
const FILE_BYTES_MIN: u64 = 16 << 20;
const HELD_PER_FILE: u64 = 16;

/// SPILL-1. Its calls block.
pub trait TemporaryFile: Send + Sync {
    /// Fails with [`Error::NoRoom`] rather than take the disk that the log and the store need.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> Result<()>;
}

/// The temporary files of one owner. While it has no blocks, it has no file (R8).
#[derive(Default)]
pub struct SpillSpace {
    held_bytes: AtomicU64,
    latest: Mutex<Weak<Segment>>,
}

struct Segment {
    space: Arc<SpillSpace>,
    file: Box<dyn TemporaryFile>,
    bytes: AtomicU64,
}

#[derive(Clone)]
pub struct SpillBlock {
    segment: Arc<Segment>,
    offset: u64,
    length: usize,
    checksum: u64,
}

impl SpillSpace {
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    /// Blocks. It fails with [`Error::NoRoom`] if the space would then hold more than `bytes_max`.
    pub fn write(
        self: &Arc<Self>,
        store: &dyn Store,
        bytes: &[u8],
        bytes_max: u64,
    ) -> Result<SpillBlock> {
        let (mut latest, length) = (self.latest.lock(), bytes.len() as u64);
        if self.held_bytes() + length > bytes_max {
            let mebibytes = bytes_max >> 20;
            return Err(Error::NoRoom(format!("they may take {mebibytes} MiB for this database")));
        }
        let full_bytes = FILE_BYTES_MIN.max(self.held_bytes() / HELD_PER_FILE);
        let segment = match latest.upgrade().filter(|it| it.bytes.load(Relaxed) < full_bytes) {
            Some(segment) => segment,
            None => {
                let (space, file) = (self.clone(), store.temporary_file()?);
                Arc::new(Segment { space, file, bytes: AtomicU64::new(0) })
            }
        };
        *latest = Arc::downgrade(&segment);
        self.held_bytes.fetch_add(length, Relaxed);
        let offset = segment.bytes.fetch_add(length, Relaxed);
        drop(latest);
        segment.file.write_at(offset, bytes)?;
        Ok(SpillBlock { segment, offset, length: bytes.len(), checksum: xxh3_64(bytes) })
    }
}

impl SpillBlock {
    /// Blocks.
    pub fn read(&self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.length];
        self.segment.file.read_at(self.offset, &mut bytes)?;
        if xxh3_64(&bytes) != self.checksum {
            return Err(Error::Io("a temporary file does not hold what was written".to_owned()));
        }
        Ok(bytes)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.space.held_bytes.fetch_sub(self.bytes.load(Relaxed), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    #[test]
    fn a_space_is_bounded_and_gets_its_room_back_a_file_at_a_time() {
        let (space, store) = (Arc::<SpillSpace>::default(), MemoryStore::new(|_, it| it.to_vec()));
        let write = |byte: u8| space.write(&store, &vec![byte; 1 << 20], 40 << 20);
        let mut blocks = Vec::from_iter((0..).map_while(|byte| write(byte).ok()));
        assert_eq!((blocks.len(), space.held_bytes()), (40, 40 << 20));
        assert_eq!(blocks[17].read().unwrap(), vec![17; 1 << 20]);
        blocks.drain(..20);
        assert_eq!(space.held_bytes(), 24 << 20);
        blocks[0].checksum ^= 1;
        assert!(blocks[0].read().is_err());
        drop(blocks);
        assert_eq!(space.held_bytes(), 0);
    }
}
