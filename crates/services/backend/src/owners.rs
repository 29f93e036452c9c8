//! Which session each transaction that is anchored on this node belongs to. Lock tables know only
//! transactions, and people ask about sessions.

use std::ops::Deref;
use std::sync::Arc;

use rookery_layout::PartitionId;
use rookery_runtime::panic::Mutex;
use rookery_transaction::GlobalTxnId;
use rustc_hash::FxHashMap;

const SHARDS: usize = 32;

/// It has one entry for each open transaction, and is bounded as those are.
#[derive(Default)]
pub struct Owners([Arc<Shard>; SHARDS]);

#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<FxHashMap<GlobalTxnId, i32>>);

/// Keeps a transaction listed for as long as it lives, and may carry the transaction itself.
pub(crate) struct Listed<T = ()> {
    shard: Arc<Shard>,
    owner: GlobalTxnId,
    transaction: T,
}

impl Owners {
    pub(crate) fn list<T>(&self, owner: GlobalTxnId, pid: i32, transaction: T) -> Listed<T> {
        let shard = self.0[pid as usize % SHARDS].clone();
        rookery_budget::uncharged(|| shard.0.lock().insert(owner, pid));
        Listed { shard, owner, transaction }
    }

    /// Each with its session's process id.
    pub fn anchored_at(&self, partitions: &[PartitionId]) -> Vec<(GlobalTxnId, i32)> {
        let mut found = Vec::new();
        for shard in self.0.iter().filter(|_| !partitions.is_empty()) {
            let pids = shard.0.lock();
            let wanted = pids.iter().filter(|(owner, _)| partitions.contains(&owner.anchor));
            found.extend(wanted.map(|(&owner, &pid)| (owner, pid)));
        }
        found
    }
}

impl<T> Deref for Listed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.transaction
    }
}

impl<T> Drop for Listed<T> {
    fn drop(&mut self) {
        self.shard.0.lock().remove(&self.owner);
    }
}
