//! What one partition uses of the node that leads it.
//!
//! A meter is a few counters that only grow, and it ends with its leader, so a tenant that sleeps
//! has none. Followers have none either: they write the same entries, and read nothing.

use std::future::poll_fn;
use std::ops::Sub;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rookery_layout::Account;
use rookery_runtime::Env;
use serde::{Deserialize, Serialize};

use crate::WaitCounter;
use crate::usage::latency::LatencyCounter;
use crate::usage::working_set::WorkingSet;

#[derive(Default)]
pub struct Meter {
    busy_nanos: AtomicU64,
    entries: AtomicU64,
    log_bytes: AtomicU64,
    billed_bytes: AtomicU64,
    rows_written: AtomicU64,
    cache_misses: AtomicU64,
    copied_bytes: AtomicU64,
    crossings: AtomicU64,
    entered_here: AtomicU64,
    entered_elsewhere: AtomicU64,
    latencies: LatencyCounter,
    pub waits: WaitCounter,
    pub(crate) working_set: WorkingSet,
    last_reading: Mutex<Option<Usage>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// How long its requests held a thread. Waiting for locks, peers or the disk does not count.
    pub busy: Duration,
    pub entries: u64,
    pub log_bytes: u64,
    /// See [`Meter::billed_bytes`].
    pub billed_bytes: u64,
    pub rows_written: u64,
    pub cache_misses: u64,
}

impl Meter {
    /// Runs `work`, and counts the time for which it holds its thread.
    pub fn time<F: Future + Unpin>(
        &self,
        env: &dyn Env,
        mut work: F,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let began = env.now();
            let outcome = Pin::new(&mut work).poll(context);
            self.busy_nanos.fetch_add((env.now() - began).as_nanos() as u64, Relaxed);
            outcome
        })
    }

    /// Since the leader's term began.
    pub fn usage(&self) -> Usage {
        Usage {
            busy: Duration::from_nanos(self.busy_nanos.load(Relaxed)),
            entries: self.entries.load(Relaxed),
            log_bytes: self.log_bytes.load(Relaxed),
            billed_bytes: self.billed_bytes(),
            rows_written: self.rows_written.load(Relaxed),
            cache_misses: self.cache_misses.load(Relaxed),
        }
    }

    /// What was used since the last call, if anything. The first call always has news: this leader.
    pub fn read(&self) -> Option<Usage> {
        let mut last = self.last_reading.lock();
        let usage = self.usage();
        let before = last.replace(usage);
        (before != Some(usage)).then(|| usage - before.unwrap_or_default())
    }

    /// The cache that would hold what the partition reads again, once that is known.
    pub fn working_set_bytes(&self) -> Option<u64> {
        self.working_set.bytes()
    }

    /// How much of its rows this leader has sent to replicas that lacked them.
    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Relaxed)
    }

    /// Of the tenant's transactions that were anchored here and committed.
    pub fn latencies(&self) -> &LatencyCounter {
        &self.latencies
    }

    /// How many of those came from sessions at this node, and how many from others.
    pub fn entered(&self) -> (u64, u64) {
        (self.entered_here.load(Relaxed), self.entered_elsewhere.load(Relaxed))
    }

    pub fn count_commit(&self, has_entered_here: bool) {
        let count = if has_entered_here { &self.entered_here } else { &self.entered_elsewhere };
        count.fetch_add(1, Relaxed);
    }

    /// How many of those have needed another partition since the last call.
    pub fn take_crossings(&self) -> u64 {
        self.crossings.swap(0, Relaxed)
    }

    pub fn count_crossings(&self, transactions: u64) {
        self.crossings.fetch_add(transactions, Relaxed);
    }

    pub fn count_copy(&self, bytes: usize) {
        self.copied_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// The part of the log that the tenant's own transactions wrote. It does not pay for moves.
    pub fn billed_bytes(&self) -> u64 {
        self.billed_bytes.load(Relaxed)
    }

    pub(crate) fn bill(&self, payer: Option<Account>, bytes: usize) {
        if payer.is_some() {
            self.billed_bytes.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub(crate) fn count_entry(&self, bytes: usize) {
        self.entries.fetch_add(1, Relaxed);
        self.log_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn count_cache_miss(&self) {
        self.cache_misses.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_rows(&self, rows: usize) {
        self.rows_written.fetch_add(rows as u64, Relaxed);
    }
}

impl Sub for Usage {
    type Output = Usage;

    fn sub(self, earlier: Usage) -> Usage {
        Usage {
            busy: self.busy - earlier.busy,
            entries: self.entries - earlier.entries,
            log_bytes: self.log_bytes - earlier.log_bytes,
            billed_bytes: self.billed_bytes - earlier.billed_bytes,
            rows_written: self.rows_written - earlier.rows_written,
            cache_misses: self.cache_misses - earlier.cache_misses,
        }
    }
}
