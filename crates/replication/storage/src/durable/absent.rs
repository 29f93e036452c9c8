//! A negative cache, so that inserting rising keys takes no read to prove each of them new.
//!
//! A key's *stem* is all of it but the last byte. After several keys of one stem were sought in vain,
//! one scan finds which of its 256 keys exist. With ids 1000 to 1007 missed, that answers up to 1023.
//!
//! K4. A stem's set has every key that a snapshot could see which holds all that the scan held. A
//!     write adds its keys before it reaches RocksDB, and nothing takes a key out.
//! K5. A write leaves its number on its stem's slot. A scan counts only if it holds that write.

use std::hash::BuildHasher;

use quick_cache::DefaultHashBuilder;
use rookery_runtime::panic::{Mutex, MutexGuard};

use super::rows::WriteNumber;

const SLOTS: usize = 4096;
const STEM_BYTES_MAX: usize = 48;
/// A scan costs about as much as this many reads.
const MISSES_PER_SCAN: u16 = 8;

/// A set of last bytes.
#[derive(Clone, Copy, Default)]
pub struct Endings([u64; 4]);

impl Endings {
    pub fn add(&mut self, ending: u8) {
        self.0[usize::from(ending / 64)] |= 1 << (ending % 64);
    }

    fn has(&self, ending: u8) -> bool {
        self.0[usize::from(ending / 64)] >> (ending % 64) & 1 == 1
    }
}

pub struct AbsentKeys {
    slots: Box<[Mutex<Slot>]>,
    /// Seeded at random, since tenants choose the keys.
    hasher: DefaultHashBuilder,
}

#[derive(Default)]
struct Slot {
    written_by: WriteNumber,
    /// Part of the hash of the last stem that was missed, and how often in a row.
    missed: (u16, u16),
    scanned: Option<Scanned>,
}

struct Scanned {
    stem: smallvec::SmallVec<[u8; STEM_BYTES_MAX]>,
    held: WriteNumber,
    endings: Endings,
}

impl AbsentKeys {
    pub fn new() -> AbsentKeys {
        let slots = std::iter::repeat_with(Mutex::default).take(SLOTS).collect();
        AbsentKeys { slots, hasher: Default::default() }
    }

    /// No snapshot that holds the returned write has the key (K4).
    pub fn absent_since(&self, key: &[u8]) -> Option<WriteNumber> {
        let (&ending, stem) = key.split_last()?;
        let (slot, _) = self.place(stem)?;
        let scanned = slot.scanned.as_ref().filter(|it| *it.stem == *stem)?;
        (!scanned.endings.has(ending)).then_some(scanned.held)
    }

    /// Counts a key that a snapshot lacks. `scan` lists what that snapshot has of a stem, or gives up.
    pub fn note_miss(
        &self,
        key: &[u8],
        held: WriteNumber,
        scan: impl FnOnce(&[u8]) -> Option<Endings>,
    ) -> Option<()> {
        let (_, stem) = key.split_last()?;
        let (mut slot, mark) = self.place(stem)?;
        let misses = if slot.missed.0 == mark { slot.missed.1.wrapping_add(1) } else { 1 };
        slot.missed = (mark, misses);
        // A scan that was of no use is repeated ever less often.
        if misses < MISSES_PER_SCAN || !misses.is_power_of_two() || slot.written_by > held {
            return None;
        }
        drop(slot);
        let endings = scan(stem)?;
        let (mut slot, _) = self.place(stem).filter(|(it, _)| it.written_by <= held)?; // K5
        slot.scanned = Some(Scanned { stem: stem.into(), held, endings });
        Some(())
    }

    pub fn note_write(&self, key: &[u8], number: WriteNumber) {
        let Some((&ending, stem)) = key.split_last() else { return };
        let Some((mut slot, _)) = self.place(stem) else { return };
        slot.written_by = number;
        if let Some(scanned) = slot.scanned.as_mut().filter(|it| *it.stem == *stem) {
            scanned.endings.add(ending);
        }
    }

    fn place(&self, stem: &[u8]) -> Option<(MutexGuard<'_, Slot>, u16)> {
        let hash = (stem.len() <= STEM_BYTES_MAX).then(|| self.hasher.hash_one(stem))?;
        Some((self.slots[(hash >> 32) as usize % SLOTS].lock(), hash as u16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rising_keys_are_read_a_few_times_for_each_stem() {
        let (absent, held, mut reads) = (AbsentKeys::new(), WriteNumber::default(), 0);
        for key in (0..1024_u32).map(u32::to_be_bytes) {
            if absent.absent_since(&key).is_none() {
                reads += 1;
                absent.note_miss(&key, held, |_| {
                    let mut endings = Endings::default();
                    (0..key[3]).for_each(|ending| endings.add(ending));
                    Some(endings)
                });
            }
            absent.note_write(&key, held);
            assert_eq!(absent.absent_since(&key), None);
        }
        assert_eq!(reads, 4 * MISSES_PER_SCAN);
    }
}
