//! Keeps a new tree from being written while a flush is under way that does not know of it.
//!
//! A flush that is asked for *lists* the trees first. It then waits, for as long as it would stall the writers, and
//! takes the memtables of only those trees. Every compaction that is asked for begins with such a flush.
//! Those that RocksDB starts itself, and those of an ingestion, do both while no tree can be added or written.

use std::collections::BTreeSet;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub struct Listings {
    numbers: Mutex<Numbers>,
    ended: Condvar,
}

#[derive(Default)]
struct Numbers {
    /// One for each thread that is flushing.
    open: BTreeSet<u64>,
    next: u64,
}

/// Held from before a flush is asked for until it has taken its memtables, or longer.
pub struct Listing<'a> {
    listings: &'a Listings,
    number: u64,
}

impl Listings {
    pub fn begin(&self) -> Listing<'_> {
        let mut numbers = self.numbers.lock();
        let number = numbers.next;
        numbers.next += 1;
        numbers.open.insert(number);
        Listing { listings: self, number }
    }

    /// Blocks until those have ended that began before this call. It holds no later one up.
    pub fn outwait(&self) {
        let mut numbers = self.numbers.lock();
        let next = numbers.next;
        self.ended.wait_while(&mut numbers, |it| it.open.first().is_some_and(|&it| it < next));
    }
}

impl Drop for Listing<'_> {
    fn drop(&mut self) {
        self.listings.numbers.lock().open.remove(&self.number);
        self.listings.ended.notify_all();
    }
}
