//! The locks that were freed since some transactions began to *watch*.
//!
//! A transaction none of whose locks conflicts with those could have held them all ever since. So it may take
//! its place in the serial order at the beginning of its watch. SKIP LOCKED uses that (`sql::execute::search`).
//! A second list has only the locks of commits, and a third only those of commits across partitions, for who reads a `local_view`.
//!
//! FREED-1. A lock is listed when it is freed, and before that if it is lent.
//! FREED-2. Nothing is kept while nobody watches. A watch that has lasted for too many locks knows nothing.

use std::collections::{BTreeMap, VecDeque};

use rookery_kv::{Access, ColumnSet, IndexId, KeyRange, Meanwhile};

use super::{CLAIMS_SEARCHED_MAX, GlobalTxnId, Holdings, LockRequest, LockTable};

const FREED_MAX: usize = 1 << 15;
/// The leader's mutex is held meanwhile.
const COMPARISONS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Freed {
    locks: VecDeque<LockRequest>,
    /// How many have been listed. A place in the list is such a count.
    count: u64,
    watches: BTreeMap<GlobalTxnId, Watch>,
}

struct Watch {
    since: Option<u64>,
    asked_at: u64,
}

impl Freed {
    fn first(&self) -> u64 {
        self.count - self.locks.len() as u64
    }

    pub fn end_watch(&mut self, owner: GlobalTxnId) {
        if self.watches.remove(&owner).is_some() {
            let needed = self.watches.values().map(|it| it.since.unwrap_or(it.asked_at)).min();
            match needed {
                Some(place) => {
                    drop(self.locks.drain(..place.saturating_sub(self.first()) as usize))
                }
                None => self.locks = VecDeque::new(),
            }
        }
    }

    fn watch(&mut self, owner: GlobalTxnId) {
        self.watches.insert(owner, Watch { since: Some(self.count), asked_at: self.count });
    }

    fn since_watch(
        &self,
        owner: GlobalTxnId,
    ) -> Option<impl Iterator<Item = &LockRequest> + Clone> {
        let skipped = self.watches.get(&owner)?.since?.checked_sub(self.first())?;
        Some(self.locks.range(skipped as usize..))
    }

    /// Of one that has very many, whole indexes are listed.
    fn list(&mut self, holdings: &Holdings) {
        let before = self.locks.len() as u64;
        let locks = &mut self.locks;
        if holdings.claims.len() <= CLAIMS_SEARCHED_MAX {
            locks.extend(holdings.claims.iter().cloned());
        } else {
            locks.extend(holdings.weights.iter().map(|&((index, writes), _)| {
                let access = if writes { Access::EXCLUSIVE } else { Access::read(ColumnSet::ALL) };
                LockRequest::range(index, KeyRange::ALL, access)
            }));
        }
        self.count += locks.len() as u64 - before;
        locks.drain(..locks.len().saturating_sub(FREED_MAX));
    }
}

impl LockTable {
    /// FREED-1.
    pub(super) fn list_as_freed(&mut self, owner: GlobalTxnId) {
        if !self.freed.watches.is_empty() {
            self.holdings.get(&owner).inspect(|it| self.freed.list(it));
        }
    }

    pub fn watch_crossers(&mut self, owner: GlobalTxnId) {
        self.freed_by_crossers.watch(owner);
    }

    pub fn unwatch_crossers(&mut self, owner: GlobalTxnId) {
        self.freed_by_crossers.end_watch(owner);
    }

    pub fn are_crossers_watched(&self) -> bool {
        !self.freed_by_crossers.watches.is_empty()
    }

    pub fn list_as_freed_by_a_crosser(&mut self, owner: GlobalTxnId) {
        self.holdings.get(&owner).inspect(|it| self.freed_by_crossers.list(it));
    }

    /// Whether a lock that conflicts with one of `reads` may have been, since `owner` began to watch.
    pub fn was_freed_by_a_crosser(&self, owner: GlobalTxnId, reads: &[LockRequest]) -> bool {
        let Some(freed) = self.freed_by_crossers.since_watch(owner) else { return true };
        let mut writes = freed.filter(|it| !it.access.writes().is_empty());
        writes.clone().count() * reads.len() > COMPARISONS_MAX
            || writes.any(|write| reads.iter().any(|read| read.conflicts_with(write)))
    }

    pub fn watch(&mut self, owner: GlobalTxnId) {
        self.freed.watch(owner);
        self.freed_by_commits.watch(owner);
    }

    pub fn is_watched(&self) -> bool {
        !self.freed_by_commits.watches.is_empty()
    }

    pub fn list_as_freed_by_a_commit(&mut self, owner: GlobalTxnId) {
        self.holdings.get(&owner).inspect(|it| self.freed_by_commits.list(it));
    }

    /// See [`rookery_kv::Transaction::renew_watch`].
    pub fn renew_watch(&mut self, owner: GlobalTxnId) {
        self.freed.watches.entry(owner).and_modify(|it| it.since = Some(it.asked_at));
    }

    /// See [`rookery_kv::Transaction::meanwhile`]. It does not know of commits that have yet to free their locks.
    pub fn meanwhile(&mut self, owner: GlobalTxnId, tables: &[IndexId]) -> Meanwhile {
        let asked_at = self.freed.count;
        let watch = self.freed.watches.entry(owner).or_insert(Watch { since: None, asked_at });
        watch.asked_at = asked_at;
        let Some(mut freed) = self.freed.since_watch(owner) else { return Meanwhile::UNKNOWN };
        let classes = self.holdings.get(&owner).map_or(&[][..], |it| &it.weights);
        let conflicts = |other: &LockRequest| {
            let may_conflict = |&((index, writes), _): &_| {
                index == other.index && (writes || !other.access.writes().is_empty())
            };
            let is_own = |(holder, access): (_, Access)| {
                holder == owner && access.conflicts_with(other.access)
            };
            classes.iter().any(may_conflict)
                && self
                    .indexes
                    .get(&other.index)
                    .is_some_and(|it| it.overlapping(other).any(is_own))
        };
        let writes =
            |it: &LockRequest| !it.access.writes().is_empty() && tables.contains(&it.index);
        Meanwhile {
            is_preceded: freed.clone().any(conflicts),
            has_changed: freed.any(writes),
            claimed: Vec::new(),
        }
    }

    /// Some of the keys that were claimed against `access` by those who have committed since `owner` began to watch.
    pub fn claimed_by_commits(
        &self,
        owner: GlobalTxnId,
        index: IndexId,
        access: Access,
    ) -> Vec<Vec<u8>> {
        let freed = self.freed_by_commits.since_watch(owner).into_iter().flatten();
        let is_claim = |held: Access| !held.writes().is_empty() && held.is_claim();
        let claims = freed.filter(|it| {
            it.index == index && is_claim(it.access) && it.access.conflicts_with(access)
        });
        let keys = claims.map(|it| it.to_range()).filter(|it| *it == KeyRange::only(&it.start));
        keys.take(CLAIMS_SEARCHED_MAX).map(|it| it.start).collect()
    }

    pub fn writes_in(&self, owner: GlobalTxnId, index: IndexId) -> bool {
        self.holdings
            .get(&owner)
            .is_some_and(|it| it.weights.iter().any(|it| it.0 == (index, true)))
    }
}
