//! One transaction's locks, as they go from a leader to its successor (`succession`).

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_kv::{Access, IndexId, KeyRange, QueryId, Savepoint};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{GlobalTxnId, LockRequest, LockTable, Overtaking, Role, Span, Standing, span_of};

/// Fewer locks on one index are not worth the rows between them.
const MERGED_MIN: usize = 16;

/// A [`LockRequest`] as it is stored and sent.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CarriedLock {
    index: IndexId,
    keys: CarriedKeys,
    access: Access,
    statement: Option<QueryId>,
    is_plain_read: bool,
    is_query: bool,
    standing: Standing,
}

#[derive(Clone, Serialize, Deserialize)]
enum CarriedKeys {
    One(ByteBuf),
    Range(KeyRange),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CarriedLocks {
    /// Those from before the first savepoint, and then those since each.
    by_savepoint: Vec<Vec<CarriedLock>>,
    pub is_writer: bool,
    patience: Duration,
    overtaking: Overtaking,
    overtaken: Vec<GlobalTxnId>,
    has_undone: bool,
}

impl CarriedLocks {
    pub fn count(&self) -> usize {
        self.by_savepoint.iter().map(Vec::len).sum()
    }
}

impl CarriedLock {
    pub fn new(lock: &LockRequest) -> CarriedLock {
        let LockRequest { index, access, statement, is_plain_read, is_query, standing, .. } = *lock;
        let keys = match &lock.span {
            Span::Key(key) => CarriedKeys::One(key.to_vec().into()),
            Span::Range(range) => CarriedKeys::Range(range.clone()),
        };
        CarriedLock { index, keys, access, statement, is_plain_read, is_query, standing }
    }

    pub fn to_request(&self) -> LockRequest {
        let CarriedLock { index, access, statement, is_plain_read, is_query, standing, .. } = *self;
        let plain = match &self.keys {
            CarriedKeys::One(key) => LockRequest::key(index, key, access),
            CarriedKeys::Range(range) => LockRequest::range(index, range.clone(), access),
        };
        LockRequest { statement, is_plain_read, is_query, standing, ..plain }
    }

    pub fn key(&self) -> Option<(IndexId, &[u8], Access)> {
        let CarriedKeys::One(key) = &self.keys else { return None };
        Some((self.index, key, self.access))
    }

    pub fn range(&self) -> Option<(IndexId, Access)> {
        matches!(self.keys, CarriedKeys::Range(_)).then_some((self.index, self.access))
    }
}

impl LockTable {
    pub fn count(&self, owner: GlobalTxnId) -> usize {
        self.holdings.get(&owner).map_or(0, |holdings| holdings.claims.len())
    }

    pub fn export(&self, owner: GlobalTxnId) -> CarriedLocks {
        self.export_those(owner, |_| true)
    }

    /// Lock escalation: neighbouring locks become one range, wherever nobody else is in between. The
    /// ranges are taken here too, so that those of the next owner keep clear of them.
    pub fn export_merged(&mut self, owner: GlobalTxnId) -> CarriedLocks {
        let mut classes = BTreeMap::<_, Vec<&LockRequest>>::new();
        for lock in self.holdings.get(&owner).into_iter().flat_map(|it| &it.claims) {
            classes.entry(lock.class()).or_default().push(lock);
        }
        classes.retain(|_, all| all.len() >= MERGED_MIN && all.iter().any(|it| it.is_on_rows()));
        let mut carried = self.export_those(owner, |it| !classes.contains_key(&it.class()));
        let mut merged = Vec::new();
        for mut locks in classes.into_values() {
            locks.sort_by_key(|&it| match &it.span {
                Span::Key(key) => &key[..],
                Span::Range(range) => &range.start[..],
            });
            let mut runs = vec![&locks[..]];
            while let Some(run) = runs.pop() {
                let span = span_of(run[0], run.iter().copied());
                match run {
                    &[one] => merged.push(one.clone()),
                    _ if self.conflicting(owner, &span).next().is_none() => merged.push(span),
                    _ => runs.extend(<[_; 2]>::from(run.split_at(run.len() / 2))),
                }
            }
        }
        for lock in merged {
            carried.by_savepoint[0].push(CarriedLock::new(&lock));
            if let Span::Range(_) = lock.span {
                self.record(owner, lock);
            }
        }
        carried
    }

    /// A span may stand for locks from before any savepoint, so no rollback undoes it afterwards.
    fn export_those(
        &self,
        owner: GlobalTxnId,
        is_wanted: impl Fn(&LockRequest) -> bool,
    ) -> CarriedLocks {
        let Some(holdings) = self.holdings.get(&owner) else { return CarriedLocks::default() };
        let mut by_savepoint = vec![Vec::new(); holdings.savepoints.len() + 1];
        for (place, lock) in holdings.claims.iter().enumerate().filter(|it| is_wanted(it.1)) {
            let earlier = holdings.savepoints.partition_point(|it| *it < lock.serial);
            let depth = if place < holdings.spanned.len() { 0 } else { earlier };
            by_savepoint[depth].push(CarriedLock::new(lock));
        }
        CarriedLocks {
            by_savepoint,
            is_writer: self.is_writer(owner),
            patience: holdings.patience,
            overtaking: holdings.overtaking,
            overtaken: holdings.overtaken.clone(),
            has_undone: holdings.has_undone,
        }
    }

    /// They were all held at once, so none need wait.
    pub fn import(&mut self, owner: GlobalTxnId, locks: CarriedLocks) {
        let holdings = self.holdings.entry(owner).or_default();
        holdings.role = if locks.is_writer { Role::Writer } else { holdings.role };
        (holdings.patience, holdings.has_undone) = (locks.patience, locks.has_undone);
        (holdings.overtaking, holdings.overtaken) = (locks.overtaking, locks.overtaken);
        for (depth, locks) in locks.by_savepoint.iter().enumerate() {
            if depth > 0 {
                self.set_savepoint(owner, Savepoint(depth));
            }
            locks.iter().for_each(|lock| self.record(owner, lock.to_request()));
        }
    }

    /// Has `owner` hold what `former` holds of an index, beside it. Returns false if that is nothing.
    pub fn share(&mut self, owner: GlobalTxnId, former: GlobalTxnId, index: IndexId) -> bool {
        let held = self.holdings.get(&former).into_iter().flat_map(|it| &it.claims);
        let held = Vec::from_iter(held.filter(|it| it.index == index).cloned());
        held.iter().for_each(|lock| self.record(owner, lock.clone()));
        !held.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    #[test]
    fn merged_locks_are_few_cover_their_own_keys_and_none_of_anothers() {
        let owners = [1, 2].map(|id| GlobalTxnId { id, anchor: PartitionId(1) });
        let lock =
            |key: u32| LockRequest::key(IndexId(1000), &key.to_be_bytes(), Access::EXCLUSIVE);
        let owner_of = |key: u32| owners[usize::from(key == 700 || (4000..6000).contains(&key))];
        let [mut former, mut successor] = [(); 2].map(|()| LockTable::default());
        for key in (0..10_000).step_by(2) {
            assert!(former.try_acquire(owner_of(key), lock(key)).is_ok());
        }
        for owner in owners {
            let carried = former.export_merged(owner);
            assert!(carried.count() < 30);
            successor.import(owner, carried);
        }
        for key in 0..10_000 {
            let holders =
                Vec::from_iter(owners.into_iter().filter(|&it| successor.holds(it, &lock(key))));
            assert!(if key % 2 == 0 { holders == [owner_of(key)] } else { holders.len() < 2 });
        }
    }
}
