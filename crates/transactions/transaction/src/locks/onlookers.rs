//! Those who read without locks, and so could show up a worker of SKIP LOCKED that comes before a producer which has committed.
//!
//! Until that worker has committed too, a view has the producer's writes and lacks its own. No serial order has that state. So
//! the worker *seals* each partition that it has written before it commits, and otherwise fails:
//!
//! FIRST-1. No view that was taken since its watch began is still open, and none has been read where the worker has written.
//! FIRST-2. No other has searched, since then, a table into which it has put rows. That one would have to come before it.
//! FIRST-3. Under a seal a query takes locks. A view that must be taken all the same aborts the worker.
//! FIRST-4. Once the worker's commit is in the log, nobody gives way until it has been applied.

use std::collections::{BTreeMap, BTreeSet};

use rookery_kv::IndexId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::freed::Freed;
use super::summary::CarriedSummary;
use super::{GlobalTxnId, LockTable, Serial, Summary};

const SEARCHED_MAX: usize = 4096;
/// For all the watches of a handover together. It counts indexes too.
const CARRIED_LOCKS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Onlookers {
    /// When each began to watch.
    workers: BTreeMap<GlobalTxnId, Serial>,
    seals: BTreeMap<GlobalTxnId, Seal>,
    /// When each open one was taken, unless that is still under way.
    views: BTreeMap<GlobalTxnId, Option<Serial>>,
    /// What was read in those that have ended.
    pub viewed: Freed,
    /// The last search of each index, and the last by another.
    searches: FxHashMap<IndexId, [(Option<GlobalTxnId>, Serial); 2]>,
    /// FIRST-4.
    evictions: BTreeSet<GlobalTxnId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Seal {
    /// It keeps new views off while the earlier ones end.
    Wanted,
    Granted,
    Logged,
}

/// From format 15: what a worker's watch has seen, for the next leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct CarriedWatch {
    freed: CarriedSummary,
    viewed: CarriedSummary,
    searched: Vec<IndexId>,
}

impl Onlookers {
    pub fn note_worker(&mut self, owner: GlobalTxnId, now: Serial) {
        self.workers.entry(owner).or_insert(now);
    }

    fn has_open_view(&self, worker: GlobalTxnId, began: Serial) -> bool {
        self.views.iter().any(|(&it, taken)| it != worker && taken.is_none_or(|at| at > began))
    }

    fn was_searched(&self, index: IndexId, worker: GlobalTxnId, began: Serial) -> bool {
        let mut searches = self.searches.get(&index).into_iter().flatten();
        searches.any(|&(owner, at)| owner != Some(worker) && at > began)
    }

    fn has_logged_seal(&self) -> bool {
        self.seals.values().any(|&it| it == Seal::Logged)
    }

    /// FIRST-4. Says whether `reader` keeps its locks for now.
    pub fn puts_off(&mut self, reader: GlobalTxnId) -> bool {
        let is_logged = self.has_logged_seal();
        self.evictions.extend(is_logged.then_some(reader));
        is_logged
    }
}

impl LockTable {
    /// FIRST-1 and FIRST-2. `None` while it is worth waiting.
    pub fn seal(&mut self, worker: GlobalTxnId, produced: &[IndexId]) -> Option<bool> {
        let onlookers = &self.onlookers;
        let Some(&began) = onlookers.workers.get(&worker) else { return Some(false) };
        if produced.iter().any(|&it| onlookers.was_searched(it, worker, began))
            || onlookers
                .viewed
                .since_watch(worker)
                .is_none_or(|it| self.holds_against_any(worker, it))
        {
            return Some(false);
        }
        // Or a stream of seals could put those off for ever.
        onlookers.evictions.is_empty().then_some(())?;
        let is_granted = !onlookers.has_open_view(worker, began);
        self.onlookers.seals.insert(worker, if is_granted { Seal::Granted } else { Seal::Wanted });
        is_granted.then_some(true)
    }

    pub fn is_sealed(&self) -> bool {
        !self.onlookers.seals.is_empty()
    }

    pub fn has_logged_seal(&self) -> bool {
        self.onlookers.has_logged_seal()
    }

    pub fn note_logged(&mut self, owner: GlobalTxnId) {
        self.onlookers.seals.entry(owner).and_modify(|it| *it = Seal::Logged);
    }

    /// FIRST-3. The caller must abort these.
    pub fn break_seals(&mut self) -> Vec<GlobalTxnId> {
        self.onlookers.seals.extract_if(.., |_, it| *it == Seal::Granted).map(|it| it.0).collect()
    }

    pub fn is_to_give_way(&self, reader: GlobalTxnId) -> bool {
        self.onlookers.evictions.contains(&reader)
    }

    /// One that is not yet `taken` may come to hold commits that follow a later watch.
    pub fn note_view(&mut self, reader: GlobalTxnId, is_taken: bool) {
        if is_taken && self.onlookers.workers.is_empty() {
            self.onlookers.views.remove(&reader);
        } else {
            self.onlookers.views.insert(reader, is_taken.then(|| self.serial.advance()));
        }
    }

    /// Whether it matters what `reader` reads in its view.
    pub fn is_onlooker(&self, reader: GlobalTxnId) -> bool {
        self.onlookers.views.contains_key(&reader)
    }

    pub fn end_view(&mut self, reader: GlobalTxnId, reads: &Summary) {
        if self.onlookers.views.remove(&reader).is_some() {
            self.onlookers.viewed.list_summary(reads);
        }
    }

    /// FIRST-2. It has no `owner` if that was at an earlier leader.
    pub fn note_search(&mut self, owner: Option<GlobalTxnId>, index: IndexId) {
        let Onlookers { workers, searches, viewed, .. } = &mut self.onlookers;
        if workers.is_empty() {
            return;
        }
        if searches.len() >= SEARCHED_MAX {
            searches.clear();
            viewed.list_summary(&Summary::UNKNOWN);
        }
        let [last, before] = searches.entry(index).or_default();
        if last.0 != owner {
            *before = *last;
        }
        *last = (owner, self.serial.advance());
    }

    /// For one whose locks have been freed. Returns the waiters to look at again.
    pub(super) fn end_as_onlooker_or_worker(&mut self, owner: GlobalTxnId) -> Vec<GlobalTxnId> {
        self.end_view(owner, &Summary::UNKNOWN);
        let onlookers = &mut self.onlookers;
        onlookers.evictions.remove(&owner);
        if onlookers.workers.remove(&owner).is_none() {
            return Vec::new();
        }
        onlookers.viewed.end_watch(owner);
        onlookers.seals.remove(&owner);
        if onlookers.workers.is_empty() {
            onlookers.searches = FxHashMap::default();
        }
        let mut readers = std::mem::take(&mut onlookers.evictions);
        readers.retain(|&it| !self.is_writer(it));
        readers.into_iter().flat_map(|it| self.evict(it)).collect()
    }

    /// For a handover, after which only those who are `carried` still have their locks.
    pub fn export_watches(
        &mut self,
        carried: &BTreeSet<GlobalTxnId>,
    ) -> BTreeMap<GlobalTxnId, CarriedWatch> {
        let holders = BTreeSet::from_iter(self.holdings.keys().copied());
        holders.difference(carried).for_each(|&it| self.list_as_freed(it));
        let (freed, viewed) = (self.freed.sum_up_all(), self.onlookers.viewed.sum_up_all());
        let (onlookers, mut room) = (&self.onlookers, CARRIED_LOCKS_MAX);
        let export = |(&owner, &began): (&GlobalTxnId, &Serial)| {
            let indexes = onlookers.searches.keys().copied();
            let mut searched =
                Vec::from_iter(indexes.filter(|&it| onlookers.was_searched(it, owner, began)));
            searched.sort_unstable();
            room = room.checked_sub(searched.len())?;
            // A view stays here, and what is read in it will never be heard of there.
            let viewed = viewed.get(&owner).filter(|_| !onlookers.has_open_view(owner, began));
            let viewed = viewed.and_then(|it| it.export(&mut room));
            Some((
                owner,
                CarriedWatch { freed: freed.get(&owner)?.export(&mut room), viewed, searched },
            ))
        };
        onlookers.workers.iter().filter(|it| carried.contains(it.0)).filter_map(export).collect()
    }

    pub fn import_watch(&mut self, owner: GlobalTxnId, watch: CarriedWatch) {
        let CarriedWatch { freed, viewed, searched } = watch;
        self.watch_after(owner, Summary::import(freed), Summary::import(viewed));
        searched.into_iter().for_each(|it| self.note_search(None, it));
    }
}

#[cfg(test)]
mod tests {
    use rookery_kv::Access;
    use rookery_layout::PartitionId;

    use super::super::{LockRequest, Role, Verdict};
    use super::*;

    const JOBS: IndexId = IndexId(1000);
    const WORKER: GlobalTxnId = GlobalTxnId { id: 1, anchor: PartitionId(1) };
    const READER: GlobalTxnId = GlobalTxnId { id: 2, ..WORKER };

    fn working() -> LockTable {
        let mut locks = LockTable::default();
        locks.watch(WORKER);
        locks.set_role(WORKER, Role::Writer);
        locks.try_acquire(WORKER, LockRequest::key(JOBS, &[1], Access::EXCLUSIVE)).unwrap();
        locks
    }

    #[test]
    fn a_seal_waits_for_a_view_and_is_refused_if_that_has_shown_the_workers_row() {
        for (key, is_granted) in [(1, false), (2, true)] {
            let mut locks = working();
            locks.note_view(READER, true);
            assert_eq!(locks.seal(WORKER, &[]), None);
            let read = LockRequest::key(JOBS, &[key], Access::EXISTS);
            locks.end_view(READER, &[&read].into_iter().collect());
            assert_eq!(locks.seal(WORKER, &[]), Some(is_granted));
        }
    }

    #[test]
    fn a_reader_gives_way_only_once_a_sealed_commit_has_been_applied() {
        let mut locks = working();
        assert_eq!(locks.seal(WORKER, &[]), Some(true));
        locks.note_logged(WORKER);
        locks.try_acquire(READER, LockRequest::key(JOBS, &[2], Access::EXISTS)).unwrap();
        locks.ask_to_give_way(READER);
        assert!(locks.verdicts.is_empty() && locks.break_seals().is_empty());
        locks.release(WORKER);
        assert!(matches!(locks.verdicts[..], [(READER, Verdict::GaveWay(..))]));
    }
}
