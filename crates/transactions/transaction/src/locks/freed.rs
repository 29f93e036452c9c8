//! The locks that were freed since some transactions began to *watch*.
//!
//! A transaction none of whose locks conflicts with those could have held them all ever since. So it may take
//! its place in the serial order at the beginning of its watch. SKIP LOCKED uses that (`sql::execute::search`).
//!
//! FREED-1. A lock is listed when it is freed, and before that if it is lent.
//! FREED-2. Nothing is kept while nobody watches. A watch that has lasted for too many locks knows nothing.

use std::collections::{BTreeMap, VecDeque};

use rookery_kv::{Access, ColumnSet, IndexId, KeyRange, Meanwhile};

use super::{CLAIMS_SEARCHED_MAX, GlobalTxnId, LockRequest, LockTable};

const FREED_MAX: usize = 1 << 15;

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
}

impl LockTable {
    /// FREED-1. Of one that has very many, whole indexes are listed.
    pub(super) fn list_as_freed(&mut self, owner: GlobalTxnId) {
        let Freed { locks, count, watches } = &mut self.freed;
        let Some(holdings) = self.holdings.get(&owner).filter(|_| !watches.is_empty()) else {
            return;
        };
        let before = locks.len();
        if holdings.claims.len() <= CLAIMS_SEARCHED_MAX {
            locks.extend(holdings.claims.iter().cloned());
        } else {
            locks.extend(holdings.weights.iter().map(|&((index, writes), _)| {
                let access = if writes { Access::EXCLUSIVE } else { Access::read(ColumnSet::ALL) };
                LockRequest::range(index, KeyRange::ALL, access)
            }));
        }
        *count += (locks.len() - before) as u64;
        locks.drain(..locks.len().saturating_sub(FREED_MAX));
    }

    /// An earlier watch goes on.
    pub fn watch(&mut self, owner: GlobalTxnId) {
        let now = self.freed.count;
        self.freed.watches.entry(owner).or_insert(Watch { since: Some(now), asked_at: now });
    }

    /// See [`rookery_kv::Transaction::renew_watch`].
    pub fn renew_watch(&mut self, owner: GlobalTxnId) {
        self.freed.watches.entry(owner).and_modify(|it| it.since = Some(it.asked_at));
    }

    /// See [`rookery_kv::Transaction::meanwhile`]. It does not know of commits that have yet to free their locks.
    pub fn meanwhile(&mut self, owner: GlobalTxnId, tables: &[IndexId]) -> Meanwhile {
        let (first, asked_at) = (self.freed.first(), self.freed.count);
        let watch = self.freed.watches.entry(owner).or_insert(Watch { since: None, asked_at });
        watch.asked_at = asked_at;
        let Some(skipped) = watch.since.and_then(|it| it.checked_sub(first)) else {
            return Meanwhile::UNKNOWN;
        };
        let mut freed = self.freed.locks.range(skipped as usize..);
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

    pub fn writes_in(&self, owner: GlobalTxnId, index: IndexId) -> bool {
        self.holdings
            .get(&owner)
            .is_some_and(|it| it.weights.iter().any(|it| it.0 == (index, true)))
    }
}
