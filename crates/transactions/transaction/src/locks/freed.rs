//! The locks that were freed since some transactions began to *watch*.
//!
//! A transaction none of whose locks conflicts with those could have held them all ever since. So it may take
//! its place in the serial order at the beginning of its watch. SKIP LOCKED uses that (`sql::execute::search`).
//! A second list has only the locks of commits, and a third only those of commits across partitions, for who reads a `local_view`.
//!
//! FREED-1. A lock is listed when it is freed, and before that if it is lent.
//! FREED-2. Nothing is kept while nobody watches. A watch that has lasted for too many locks has the first of them summed up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use rookery_kv::{Access, ColumnSet, IndexId, KeyRange, Meanwhile};

use super::{CLAIMS_SEARCHED_MAX, GlobalTxnId, Holdings, LockRequest, LockTable, Summary};

const FREED_MAX: usize = 1 << 15;
/// The leader's mutex is held during each of these.
const SUMMED_UP_AT_ONCE: usize = 1 << 12;
const CLAIMS_SUMMED_UP_MAX: usize = 1 << 14;
const COMPARISONS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Freed {
    locks: VecDeque<LockRequest>,
    /// How many have been listed. A place in the list is such a count.
    count: u64,
    watches: BTreeMap<GlobalTxnId, Watch>,
}

struct Watch {
    /// FREED-2. Those before `since`, which is never before the list's first.
    earlier: Summary,
    since: u64,
    /// Where a renewal has it begin, unless `earlier` has got a lock from after that.
    asked_at: Option<u64>,
}

impl Freed {
    fn first(&self) -> u64 {
        self.count - self.locks.len() as u64
    }

    pub fn end_watch(&mut self, owner: GlobalTxnId) {
        if self.watches.remove(&owner).is_some() {
            match self.watches.values().map(|it| it.since).min() {
                Some(place) => drop(self.locks.drain(..(place - self.first()) as usize)),
                None => self.locks = VecDeque::new(),
            }
        }
    }

    pub fn watch(&mut self, owner: GlobalTxnId, earlier: Summary) {
        self.watches.insert(owner, Watch { earlier, since: self.count, asked_at: None });
    }

    /// One who asks without having watched knows nothing until it renews.
    pub fn note_question(&mut self, owner: GlobalTxnId) {
        let late = Watch { earlier: Summary::UNKNOWN, since: self.count, asked_at: None };
        self.watches.entry(owner).or_insert(late).asked_at = Some(self.count);
    }

    pub fn renew(&mut self, owner: GlobalTxnId) {
        if let Some(watch) = self.watches.get_mut(&owner)
            && let Some(asked_at) = watch.asked_at
        {
            (watch.earlier, watch.since) = (Summary::default(), asked_at);
        }
    }

    pub fn since_watch(
        &self,
        owner: GlobalTxnId,
    ) -> Option<impl Iterator<Item = &LockRequest> + Clone> {
        Some(self.watches.get(&owner)?.earlier.locks()?.chain(self.listed_since_watch(owner)))
    }

    /// Without those that have been summed up.
    fn listed_since_watch(&self, owner: GlobalTxnId) -> impl Iterator<Item = &LockRequest> + Clone {
        let since = self.watches.get(&owner).map_or(self.count, |it| it.since);
        self.locks.range((since - self.first()) as usize..)
    }

    /// All that each watch has seen, for a leader that hands over.
    pub fn sum_up_all(&mut self) -> BTreeMap<GlobalTxnId, Summary> {
        self.sum_up(self.locks.len());
        self.watches.iter().map(|(&owner, it)| (owner, it.earlier.clone())).collect()
    }

    /// FREED-2, for the first `count` of the list.
    fn sum_up(&mut self, count: usize) {
        let first = self.first();
        let end = first + count as u64;
        let mut behind = Vec::from_iter(self.watches.values_mut().filter(|it| it.since < end));
        behind.sort_by_key(|it| Reverse(it.since));
        let (mut summary, mut rest) = (Summary::default(), count);
        for watch in behind {
            let start = (watch.since - first) as usize;
            self.locks.range(start..rest).for_each(|it| summary.add(it));
            watch.earlier.merge(&summary);
            watch.asked_at.take_if(|it| *it < end);
            (watch.since, rest) = (end, start);
        }
        self.locks.drain(..count);
    }

    fn extend(&mut self, locks: impl Iterator<Item = LockRequest>) {
        let before = self.locks.len();
        self.locks.extend(locks);
        self.count += (self.locks.len() - before) as u64;
        if self.locks.len() > FREED_MAX {
            self.sum_up(self.locks.len() - FREED_MAX + SUMMED_UP_AT_ONCE);
        }
    }

    pub fn list_summary(&mut self, summary: &Summary) {
        match summary.locks() {
            _ if self.watches.is_empty() => {}
            Some(locks) => self.extend(locks.cloned()),
            None => {
                for watch in self.watches.values_mut() {
                    (watch.earlier, watch.asked_at) = (Summary::UNKNOWN, None);
                }
            }
        }
    }

    /// Of one that has very many, whole indexes are listed.
    fn list(&mut self, Holdings { claims, weights, .. }: &Holdings) {
        if claims.len() <= CLAIMS_SEARCHED_MAX {
            return self.extend(claims.iter().cloned());
        }
        if claims.len() <= CLAIMS_SUMMED_UP_MAX {
            return self.list_summary(&claims.iter().collect());
        }
        self.extend(weights.iter().map(|&((index, writes), _)| {
            let access = if writes { Access::EXCLUSIVE } else { Access::read(ColumnSet::ALL) };
            LockRequest::range(index, KeyRange::ALL, access)
        }));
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
        self.freed_by_crossers.watch(owner, Summary::default());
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
        self.watch_after(owner, Summary::default(), Summary::default());
    }

    /// For one that has already seen these locks `freed`, and these reads of views.
    pub(super) fn watch_after(&mut self, owner: GlobalTxnId, freed: Summary, viewed: Summary) {
        self.freed.watch(owner, freed);
        self.freed_by_commits.watch(owner, Summary::default());
        self.onlookers.viewed.watch(owner, viewed);
        self.onlookers.note_worker(owner, self.serial.advance());
    }

    pub fn is_watched(&self) -> bool {
        !self.freed_by_commits.watches.is_empty()
    }

    pub fn list_as_freed_by_a_commit(&mut self, owner: GlobalTxnId) {
        self.holdings.get(&owner).inspect(|it| self.freed_by_commits.list(it));
    }

    /// See [`rookery_kv::Transaction::renew_watch`].
    pub fn renew_watch(&mut self, owner: GlobalTxnId) {
        self.freed.renew(owner);
        self.onlookers.viewed.renew(owner);
    }

    /// See [`rookery_kv::Transaction::meanwhile`]. It does not know of commits that have yet to free their locks.
    pub fn meanwhile(&mut self, owner: GlobalTxnId, tables: &[IndexId]) -> Meanwhile {
        self.freed.note_question(owner);
        self.onlookers.viewed.note_question(owner);
        self.onlookers.note_worker(owner, self.serial.advance());
        tables.iter().for_each(|&it| self.note_search(Some(owner), it));
        let Some(mut freed) = self.freed.since_watch(owner) else { return Meanwhile::UNKNOWN };
        let writes =
            |it: &LockRequest| !it.access.writes().is_empty() && tables.contains(&it.index);
        Meanwhile {
            is_preceded: self.holds_against_any(owner, freed.clone()),
            has_changed: freed.any(writes),
            claimed: Vec::new(),
        }
    }

    pub(super) fn holds_against_any<'a>(
        &self,
        owner: GlobalTxnId,
        mut others: impl Iterator<Item = &'a LockRequest>,
    ) -> bool {
        let classes = self.holdings.get(&owner).map_or(&[][..], |it| &it.weights);
        others.any(|other| {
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
        })
    }

    /// Some of the keys that were claimed against `access` by those who have committed since `owner` began to watch.
    pub fn claimed_by_commits(
        &self,
        owner: GlobalTxnId,
        index: IndexId,
        access: Access,
    ) -> Vec<Vec<u8>> {
        let freed = self.freed_by_commits.listed_since_watch(owner);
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

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    const JOBS: IndexId = IndexId(1000);
    const VISITS: IndexId = IndexId(1001);

    fn lock(locks: &mut LockTable, id: u64, index: IndexId, key: u32) -> GlobalTxnId {
        let owner = GlobalTxnId { id, anchor: PartitionId(1) };
        let claim = LockRequest::key(index, &key.to_be_bytes(), Access::EXCLUSIVE);
        locks.try_acquire(owner, claim).map(|()| owner).unwrap()
    }

    #[test]
    fn a_watch_outlasts_any_number_of_locks_and_forgets_none() {
        let mut locks = LockTable::default();
        let (idler, worker) = (lock(&mut locks, 1, JOBS, 0), lock(&mut locks, 2, JOBS, 2));
        locks.watch(idler);
        for (key, is_before) in [(1, true), (3, true), (4, false)] {
            (!is_before).then(|| locks.watch(worker));
            let producer = lock(&mut locks, 3, JOBS, key);
            locks.release(producer);
        }
        assert!(locks.meanwhile(worker, &[JOBS]).has_changed);
        let producer = lock(&mut locks, 3, JOBS, 5);
        locks.release(producer);
        for key in 0..3 * FREED_MAX as u32 {
            let visitor = lock(&mut locks, 3, VISITS, key);
            locks.release(visitor);
        }
        locks.renew_watch(worker);
        lock(&mut locks, 2, JOBS, 3);
        assert!(!locks.meanwhile(worker, &[]).is_preceded);
        lock(&mut locks, 2, JOBS, 5);
        assert!(locks.meanwhile(worker, &[]).is_preceded);
    }
}
