//! How often and how long transactions have waited for locks, by the kind of lock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Leader, Tally};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitKind {
    /// One in the lock table.
    Lock,
    UpdateLock,
    /// These four are for serial locks.
    SerialUnknown,
    SerialTables,
    SerialKey,
    SerialSlot,
    /// Commits, for a snapshot across partitions.
    Snapshot,
    /// For the fence or the throttle of a split or a merge.
    Move,
}

impl WaitKind {
    pub const ALL: [WaitKind; 8] = [
        WaitKind::Lock,
        WaitKind::UpdateLock,
        WaitKind::SerialUnknown,
        WaitKind::SerialTables,
        WaitKind::SerialKey,
        WaitKind::SerialSlot,
        WaitKind::Snapshot,
        WaitKind::Move,
    ];

    pub fn name(self) -> &'static str {
        match self {
            WaitKind::Lock => "lock",
            WaitKind::UpdateLock => "update_lock",
            WaitKind::SerialUnknown => "serial_unknown",
            WaitKind::SerialTables => "serial_tables",
            WaitKind::SerialKey => "serial_key",
            WaitKind::SerialSlot => "serial_slot",
            WaitKind::Snapshot => "snapshot",
            WaitKind::Move => "move",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitCount {
    pub kind: WaitKind,
    pub count: u64,
    pub micros: u64,
}

#[derive(Default)]
pub struct WaitCounter([[AtomicU64; 2]; WaitKind::ALL.len()]);

impl WaitCounter {
    pub fn read(&self) -> [WaitCount; WaitKind::ALL.len()] {
        WaitKind::ALL.map(|kind| {
            let [count, micros] = self.0[kind as usize].each_ref().map(|it| it.load(Relaxed));
            WaitCount { kind, count, micros }
        })
    }

    fn count(&self, kind: WaitKind, micros: u64) {
        let [count, sum] = &self.0[kind as usize];
        count.fetch_add(1, Relaxed);
        sum.fetch_add(micros, Relaxed);
    }
}

impl Leader {
    pub(crate) fn count_wait(&self, kind: WaitKind, waited: Duration) {
        let lock_wait_micros = waited.as_micros() as u64;
        self.count(Tally { lock_waits: 1, lock_wait_micros, ..Tally::default() });
        self.meter().waits.count(kind, lock_wait_micros);
        self.node_waits.count(kind, lock_wait_micros);
    }
}
