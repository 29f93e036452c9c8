//! What a node's gateway tells the control plane of its clients (R15).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

#[derive(Default)]
pub struct Connections {
    sessions: AtomicU64,
    retired: AtomicU64,
    entered_at_leader: AtomicU64,
    entered_elsewhere: AtomicU64,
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

    pub fn count_retirement(&self) {
        self.retired.fetch_add(1, Relaxed);
    }

    /// For a transaction of a whole tenant that entered at this node.
    pub fn count_commit(&self, is_at_leader: bool) {
        let count = if is_at_leader { &self.entered_at_leader } else { &self.entered_elsewhere };
        count.fetch_add(1, Relaxed);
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
