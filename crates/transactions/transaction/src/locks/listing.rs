//! A summary of the lock table, for people to read. Nothing that decides an answer uses it.

use std::collections::BTreeSet;

use rookery_kv::{Access, IndexId};
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use super::{GlobalTxnId, LockTable, Span, Waiter};
use crate::Leader;

/// Only the first waiters have all their blockers looked for, since the table is locked meanwhile.
/// Of the others, the one blocker that they point at is named.
const WAITERS_EXPLAINED_MAX: usize = 64;
const BLOCKERS_MAX: usize = 256;

/// One lock, or all the locks of one owner on one index that write, or all that do not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedLock {
    pub owner: GlobalTxnId,
    pub index: IndexId,
    /// Only in an index whose keys were asked for.
    pub key: Option<Vec<u8>>,
    pub access: Access,
    /// Unless it is held: since when it has been awaited, and who is in the way.
    pub wait: Option<(UnixMicros, BTreeSet<GlobalTxnId>)>,
}

impl Leader {
    /// At most `count_max`, those that are awaited first. `keyed` indexes are listed key by key.
    pub fn list_locks(&self, keyed: &[IndexId], count_max: usize) -> Vec<ListedLock> {
        let (shared, now, wall_clock) = (self.shared(), self.env.now(), self.env.wall_clock());
        let table = &shared.locks;
        let awaited = table.waiters.iter().enumerate().map(|(position, waiter)| {
            let Waiter { owner, claim, .. } = waiter;
            let since = shared.waiting.get(owner).map_or(now, |(since, _)| *since);
            let key = match &claim.span {
                Span::Key(key) if keyed.contains(&claim.index) => Some(key.to_vec()),
                _ => None,
            };
            let wait = Some((wall_clock - (now - since), table.blockers(waiter, position)));
            ListedLock { owner: *owner, index: claim.index, key, access: claim.access, wait }
        });
        let by_key = keyed.iter().flat_map(|&index| table.held_by_key(index));
        // A session that waits for a soft lock is shown to be blocked, like any other.
        let soft = shared.soft_waits().map(|(wait, since)| ListedLock {
            owner: wait.waiter,
            index: shared.update_locks.awaited_index(wait.waiter).unwrap_or(IndexId::CONTENTION),
            key: None,
            access: Access::EXISTS,
            wait: Some((wall_clock - (now - since), BTreeSet::from([wait.blocker]))),
        });
        awaited
            .chain(soft)
            .chain(table.held_by_class(keyed))
            .chain(by_key)
            .take(count_max)
            .collect()
    }
}

impl LockTable {
    fn blockers(&self, waiter: &Waiter, position: usize) -> BTreeSet<GlobalTxnId> {
        let Waiter { owner, claim, blocker, .. } = waiter;
        let mut blockers = BTreeSet::from([blocker.owner]);
        // A range may have any number of locked keys in it.
        if position < WAITERS_EXPLAINED_MAX && matches!(claim.span, Span::Key(_)) {
            blockers.extend(self.conflicting(*owner, claim).take(BLOCKERS_MAX).map(|it| it.owner));
        }
        blockers
    }

    fn held_by_class(&self, keyed: &[IndexId]) -> impl Iterator<Item = ListedLock> {
        self.holdings.iter().flat_map(move |(&owner, holdings)| {
            let classes = holdings.weights.iter().map(|(class, _)| *class);
            classes.filter(|(index, _)| !keyed.contains(index)).map(move |(index, writes)| {
                let access = if writes { Access::EXCLUSIVE } else { Access::EXISTS };
                ListedLock { owner, index, key: None, access, wait: None }
            })
        })
    }

    pub fn held_by_key(&self, index: IndexId) -> impl Iterator<Item = ListedLock> {
        let keys = self.indexes.get(&index).into_iter().flat_map(|locks| &locks.keys);
        keys.flat_map(move |(key, holders)| {
            let holders = holders.against(Access::EXCLUSIVE);
            holders.filter(|(owner, _)| !self.stale.is_released(*owner)).map(
                move |(owner, access)| ListedLock {
                    owner,
                    index,
                    key: Some(key.to_vec()),
                    access,
                    wait: None,
                },
            )
        })
    }
}
