//! The first places of keys that lie close together, as serial ids do, at a byte a key.
//!
//! A *block* has those of the 256 keys that differ only in their last byte. A copy goes through keys in order, so it
//! writes only the latest blocks, and the earlier ones give their memory up for a file.

use std::collections::{BTreeMap, VecDeque};

use rookery_layout::Slot;
use rookery_storage::{self as storage, TemporaryFile};

use super::Room;

const BLOCK_BYTES: usize = 256;
const SEGMENT_BYTES: usize = if cfg!(test) { 16 } else { 256 } * BLOCK_BYTES;
/// What the map takes for the blocks of a segment.
const STEMS_BYTES: usize = SEGMENT_BYTES / BLOCK_BYTES * 48;
/// With fewer keys in a block, on average, a table of fingerprints is smaller.
const KEYS_PER_BLOCK_MIN: usize = 60;
/// So many blocks, at most, are begun before they have shown that.
const TRIAL_BLOCKS_MAX: usize = 16 << 10;

/// All of a key but its last byte, and its length.
type Stem = [u8; 24];

/// Its calls block.
pub(super) struct Blocks {
    room: Room,
    /// Where each block begins, in the file and the segments together. A byte there is zero, or one more than a slot.
    starts: BTreeMap<Stem, usize>,
    file: Option<Box<dyn TemporaryFile>>,
    file_bytes: usize,
    segments: VecDeque<Vec<u8>>,
    keys: usize,
    trial_blocks: usize,
    memory_bytes: usize,
}

fn divide(key: &[u8]) -> Option<(Stem, usize)> {
    let ((&last, start), mut stem) = (key.split_last()?, Stem::default());
    let (length, bytes) = stem.split_last_mut()?;
    bytes.get_mut(..start.len())?.copy_from_slice(start);
    *length = start.len() as u8;
    Some((stem, last.into()))
}

impl Blocks {
    pub fn new(expected: usize, room: Room) -> Blocks {
        let (starts, file, file_bytes, segments, keys, memory_bytes) = Default::default();
        let trial_blocks = (expected / KEYS_PER_BLOCK_MIN).min(TRIAL_BLOCKS_MAX);
        Blocks { room, starts, file, file_bytes, segments, keys, trial_blocks, memory_bytes }
    }

    pub fn keys(&self) -> usize {
        self.keys
    }

    /// Where the key's byte is, if it has a block.
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        let (stem, last) = divide(key)?;
        Some(self.starts.get(&stem)? + last)
    }

    pub fn get(&self, at: usize) -> storage::Result<Option<Slot>> {
        let mut byte = [0];
        match (at.checked_sub(self.file_bytes), &self.file) {
            (Some(at), _) => byte[0] = self.segments[at / SEGMENT_BYTES][at % SEGMENT_BYTES],
            (None, file) => file.as_ref().expect("it has bytes").read_at(at as u64, &mut byte)?,
        }
        Ok(byte[0].checked_sub(1).map(Slot))
    }

    pub fn set(&mut self, at: usize, slot: Slot) -> storage::Result<()> {
        self.keys += 1;
        match (at.checked_sub(self.file_bytes), &self.file) {
            (Some(at), _) => self.segments[at / SEGMENT_BYTES][at % SEGMENT_BYTES] = slot.0 + 1,
            (None, file) => {
                file.as_ref().expect("it has bytes").write_at(at as u64, &[slot.0 + 1])?
            }
        }
        Ok(())
    }

    /// Gives a block to a key that has none, if that is likely to pay.
    pub fn add(&mut self, key: &[u8]) -> storage::Result<Option<usize>> {
        let pays = self.starts.len() < self.trial_blocks + self.keys / KEYS_PER_BLOCK_MIN;
        let Some((stem, last)) = divide(key).filter(|_| pays) else { return Ok(None) };
        let start = self.starts.len() * BLOCK_BYTES;
        if start == self.file_bytes + self.segments.len() * SEGMENT_BYTES && !self.add_segment()? {
            return Ok(None);
        }
        self.starts.insert(stem, start);
        Ok(Some(start + last))
    }

    fn add_segment(&mut self) -> storage::Result<bool> {
        while !self.room.take(SEGMENT_BYTES + STEMS_BYTES) {
            let Some(earliest) = self.segments.front() else { return Ok(false) };
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(self.room.store.temporary_file()?),
            };
            file.write_at(self.file_bytes as u64, earliest)?;
            self.segments.pop_front();
            self.file_bytes += SEGMENT_BYTES;
            self.memory_bytes -= SEGMENT_BYTES;
            self.room.give_back(SEGMENT_BYTES);
        }
        self.memory_bytes += SEGMENT_BYTES + STEMS_BYTES;
        self.segments.push_back(vec![0; SEGMENT_BYTES]);
        Ok(true)
    }
}

impl Drop for Blocks {
    fn drop(&mut self) {
        self.room.give_back(self.memory_bytes);
    }
}
