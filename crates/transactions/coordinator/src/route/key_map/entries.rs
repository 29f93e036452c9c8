//! One partition's entries of a key map: the latest in a bounded part of the node's memory, and any others on disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rookery_storage::{Result, Store};

use super::spill::{self, Runs};
use super::table::{BYTES_PER_KEY, EMPTY_BYTES, Fingerprint, Table, over};

/// A map that spills is not worth less memory than so many keys take.
const RESIDENT_KEYS_MIN: u64 = 1 << 16;
/// Entries are spilled when they fill one of so many parts of their memory. The rest is for those that come meanwhile.
const RESIDENT_PARTS: u64 = 3;

/// What all of a node's maps have of its memory.
pub(crate) struct KeyMapMemory {
    used_bytes: Arc<AtomicU64>,
    /// For tests.
    pub resident_keys_max: AtomicU64,
}

struct Reservation(Arc<AtomicU64>, u64);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

pub(super) struct Entries {
    latest: Table,
    /// These stay in memory until they are among the runs.
    spilling: Option<Arc<Table>>,
    pub runs: Arc<Runs>,
    keys_max: u64,
    resident_keys_max: u64,
    memory: Arc<Reservation>,
}

impl KeyMapMemory {
    pub fn new() -> KeyMapMemory {
        KeyMapMemory { used_bytes: Arc::default(), resident_keys_max: u64::MAX.into() }
    }

    /// A map takes at most half of what is left of `bytes_max`, so that a large one leaves room for the next.
    pub(super) fn allot(&self, keys_max: u64, bytes_max: u64) -> Option<Entries> {
        let fixed_bytes = 2 * EMPTY_BYTES + spill::memory_bytes(keys_max);
        let (mut keys, mut bytes) = (0, 0);
        let take = |used: u64| {
            let room = (bytes_max.checked_sub(used)? / 2).checked_sub(fixed_bytes)?;
            keys = keys_max.min(room / BYTES_PER_KEY);
            bytes = fixed_bytes + keys * BYTES_PER_KEY;
            (keys >= RESIDENT_KEYS_MIN.min(keys_max)).then_some(used + bytes)
        };
        self.used_bytes.fetch_update(Relaxed, Relaxed, take).ok()?;
        Some(Entries {
            latest: Table::new(),
            spilling: None,
            runs: Arc::default(),
            keys_max,
            resident_keys_max: keys.min(self.resident_keys_max.load(Relaxed)),
            memory: Arc::new(Reservation(self.used_bytes.clone(), bytes)),
        })
    }
}

impl Entries {
    /// Leaves out the runs.
    pub fn get_resident(&self, key: Fingerprint) -> Option<u8> {
        over(self.latest.get(key), self.spilling.as_ref().and_then(|it| it.get(key)))
    }

    /// Returns false if they have become too many. Building the map anew also rids it of the keys that have been deleted.
    pub fn set(&mut self, key: Fingerprint, value: u8) -> bool {
        self.latest.set(key, value);
        let resident = self.resident_keys();
        resident <= self.resident_keys_max && resident + self.runs.keys() <= self.keys_max
    }

    fn resident_keys(&self) -> u64 {
        self.latest.keys() + self.spilling.as_ref().map_or(0, |it| it.keys())
    }

    /// The last of the memory is kept for marks, since no proof holds without all of those.
    pub fn has_room_for_hints(&self) -> bool {
        let last = self.resident_keys_max / RESIDENT_PARTS;
        !self.may_spill() || self.resident_keys() + last < self.resident_keys_max
    }

    fn may_spill(&self) -> bool {
        self.resident_keys_max < self.keys_max
    }

    pub fn is_due_to_spill(&self) -> bool {
        self.may_spill() && self.latest.keys() >= self.resident_keys_max / RESIDENT_PARTS
    }

    /// The job blocks, and its outcome is for [`Entries::end_spill`].
    pub fn begin_spill(&mut self) -> Option<impl FnOnce(&dyn Store) -> Result<Runs> + use<>> {
        if self.spilling.is_some() || !self.is_due_to_spill() {
            return None;
        }
        let table = Arc::new(std::mem::replace(&mut self.latest, Table::new()));
        self.spilling = Some(table.clone());
        let (runs, memory) = (self.runs.clone(), self.memory.clone());
        Some(move |store: &dyn Store| {
            let _memory = memory;
            runs.with(&table, store)
        })
    }

    pub fn end_spill(&mut self, runs: Runs) {
        (self.spilling, self.runs) = (None, Arc::new(runs));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maps_of_billions_of_keys_fit_in_a_small_nodes_memory_and_give_it_back() {
        let (memory, bytes_max) = (KeyMapMemory::new(), 256 << 20);
        let keys = [750_000_000, 100_000, 200_000_000, 100_000];
        let maps = keys.map(|keys| memory.allot(keys, bytes_max).unwrap());
        assert_eq!(maps.each_ref().map(Entries::may_spill), [true, false, true, false]);
        assert!(memory.allot(1 << 40, bytes_max).is_none());
        assert!(memory.used_bytes.load(Relaxed) <= bytes_max);
        drop(maps);
        assert_eq!(memory.used_bytes.load(Relaxed), 0);
    }
}
