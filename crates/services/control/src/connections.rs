//! What a node's gateway tells the control plane of its clients (R15).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rookery_layout::PartitionId;
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};

/// More are left out until the autopilot has taken these.
const TENANTS_MAX: usize = 1 << 15;

#[derive(Default)]
pub struct Connections {
    sessions: AtomicU64,
    retired: AtomicU64,
    entered_at_leader: AtomicU64,
    entered_elsewhere: AtomicU64,
    /// By home, since the autopilot last asked.
    by_name: Mutex<BTreeMap<PartitionId, Entered>>,
    /// By home, for the tenants that have any.
    sessions_by_name: Mutex<BTreeMap<PartitionId, u32>>,
    lasting_pools: Mutex<Vec<LastingPool>>,
    /// The homes of the tenants whose connections may be ended so that this node can stop, and until when.
    evicted: Mutex<(BTreeSet<PartitionId>, Moment)>,
}

/// A pool that has stayed behind its leader, or would in any case. From format 12 on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastingPool {
    pub home: PartitionId,
    /// Some of its sessions are not ended even to switch a node off.
    pub refuses: bool,
}

/// The transactions of a tenant's sessions that came by its name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Entered {
    pub transactions: u32,
    /// Those whose sessions would stay here if the leader left.
    pub pinned: u32,
}

/// All but `sessions` count from the node's start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ConnectionCounts {
    pub sessions: u64,
    pub retired: u64,
    pub entered_at_leader: u64,
    pub entered_elsewhere: u64,
}

impl Connections {
    pub fn set_sessions(&self, sessions: usize) {
        self.sessions.store(sessions as u64, Relaxed);
    }

    /// For a session that came by its tenant's name.
    pub fn count_arrival(&self, home: PartitionId) {
        *self.sessions_by_name.lock().entry(home).or_default() += 1;
    }

    pub fn count_departure(&self, home: PartitionId) {
        if let Entry::Occupied(mut sessions) = self.sessions_by_name.lock().entry(home) {
            *sessions.get_mut() -= 1;
            if *sessions.get() == 0 {
                sessions.remove();
            }
        }
    }

    pub(crate) fn sessions_by_name(&self, home: PartitionId) -> u32 {
        self.sessions_by_name.lock().get(&home).copied().unwrap_or(0)
    }

    pub fn set_lasting_pools(&self, pools: Vec<LastingPool>) {
        *self.lasting_pools.lock() = pools;
    }

    pub(crate) fn lasting_pools(&self) -> Vec<LastingPool> {
        self.lasting_pools.lock().clone()
    }

    pub(crate) fn evict(&self, homes: BTreeSet<PartitionId>, until: Moment) {
        *self.evicted.lock() = (homes, until);
    }

    pub fn is_evicted(&self, home: PartitionId, now: Moment) -> bool {
        let (homes, until) = &*self.evicted.lock();
        now < *until && homes.contains(&home)
    }

    pub fn count_retirement(&self) {
        self.retired.fetch_add(1, Relaxed);
    }

    /// For a transaction of a whole tenant that entered at this node.
    pub fn count_commit(&self, is_at_leader: bool) {
        let count = if is_at_leader { &self.entered_at_leader } else { &self.entered_elsewhere };
        count.fetch_add(1, Relaxed);
    }

    pub fn add(&self, home: PartitionId, entered: Entered) {
        let mut by_name = self.by_name.lock();
        if entered.transactions > 0 && by_name.len() < TENANTS_MAX {
            let sum = by_name.entry(home).or_default();
            sum.transactions = sum.transactions.saturating_add(entered.transactions);
            sum.pinned = sum.pinned.saturating_add(entered.pinned);
        }
    }

    pub(crate) fn take_entered(&self) -> BTreeMap<PartitionId, Entered> {
        std::mem::take(&mut self.by_name.lock())
    }

    pub(crate) fn counts(&self) -> ConnectionCounts {
        ConnectionCounts {
            sessions: self.sessions.load(Relaxed),
            retired: self.retired.load(Relaxed),
            entered_at_leader: self.entered_at_leader.load(Relaxed),
            entered_elsewhere: self.entered_elsewhere.load(Relaxed),
        }
    }
}
