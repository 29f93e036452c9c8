//! What becomes of the locks that were taken since a savepoint, when their owner rolls back to it.
//!
//! PostgreSQL frees them. Here the client may still use what it has read, so:
//!
//! UNDO-1. A lock on rows, names or the catalog becomes one that reads the same columns, and has no mark.
//!         So it claims nothing, and still covers each read that took no lock because of it.
//! UNDO-2. One under which nothing can have been read is freed: an advisory lock, and that of `LOCK TABLE`
//!         on a table's rows, if its owner has asked for no other lock on them since.
//! UNDO-3. A span is undone like any lock that was granted when it was made, so it is not stretched after a
//!         later savepoint. Before it is undone, the stale keys that rely on it are swept (STALE-2).
//! UNDO-4. The locks that a span replaces are remembered if they were held at a savepoint that still
//!         exists. A rollback to that one holds them again before it undoes the span.
//! UNDO-5. Of too many to remember one by one, those of each savepoint are remembered as one span.

use rookery_kv::{Access, ColumnId, ColumnSet, IndexId, Savepoint};
use serde::{Deserialize, Serialize};

use super::stale::REMOVED_AT_ONCE_MAX;
use super::{
    Class, GlobalTxnId, Holdings, LockRequest, LockTable, Span, Standing, WEIGHT_MAX, span_of,
    weight,
};

/// UNDO-5. For each class. Beyond it, one more is remembered for each savepoint at most.
const REPLACED_WEIGHT_MAX: usize = WEIGHT_MAX;

/// UNDO-4. It was held at the savepoints from its own serial up to `until`.
#[derive(Clone)]
pub(super) struct Replaced {
    pub claim: LockRequest,
    pub until: Serial,
    pub is_span: bool,
}

impl Holdings {
    /// UNDO-3.
    pub(super) fn is_since_savepoint(&self, claim: &LockRequest) -> bool {
        self.savepoints.last().is_none_or(|last| claim.serial > *last)
    }

    /// UNDO-4. `claims` are of `class`, and are about to be replaced by the next lock after `latest`.
    pub(super) fn remember(&mut self, class: Class, claims: &[LockRequest], mut latest: Serial) {
        let mut held = Vec::from_iter(claims.iter().filter(|it| !self.is_since_savepoint(it)));
        if held.is_empty() {
            return;
        }
        held.sort_by_key(|it| it.serial);
        let (savepoints, until) = (&self.savepoints, latest.advance());
        let next_savepoint =
            |it: &LockRequest| savepoints.get(savepoints.partition_point(|at| *at < it.serial));
        let replaced = self.replaced.entry(class).or_default();
        replaced.retain(|it| next_savepoint(&it.claim).is_some_and(|at| *at < it.until));
        let all = replaced.iter().map(|it| &it.claim).chain(held.iter().copied());
        if all.map(weight).sum::<usize>() <= REPLACED_WEIGHT_MAX {
            let span = self.spanned.contains(&class).then(|| claims[0].serial);
            return replaced.extend(held.into_iter().map(|it| Replaced {
                claim: it.clone(),
                until,
                is_span: span == Some(it.serial),
            }));
        }
        // UNDO-5. It is as if a span had been made before each savepoint.
        let mut span = held[0].clone();
        let mut groups =
            held.chunk_by(|one, other| next_savepoint(one) == next_savepoint(other)).peekable();
        while let Some(group) = groups.next() {
            span = LockRequest { serial: group[0].serial, ..span_of(&span, group.iter().copied()) };
            let until = groups.peek().map_or(until, |next| next[0].serial);
            replaced.push(Replaced { claim: span.clone(), until, is_span: true });
        }
    }
}

/// Counts the locks that a table has granted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Serial(u64);

impl Serial {
    pub(super) fn advance(&mut self) -> Serial {
        self.0 += 1;
        *self
    }
}

impl LockRequest {
    pub fn is_table_lock(&self) -> bool {
        matches!(self.span, Span::Range(_)) && self.access.is_table_lock()
    }

    /// UNDO-1. The partition's own records keep their locks.
    fn access_when_undone(&self) -> Access {
        let columns = match self.index {
            // An entry has one cell. Its other columns stand for the modes of `LOCK TABLE`.
            IndexId::CATALOG => ColumnSet::of(ColumnId(0)),
            index if index >= IndexId::FIRST_USER || index == IndexId::NAMES => ColumnSet::UNMARKED,
            _ => return self.access,
        };
        Access::read(self.access.reads() & columns)
    }
}

impl LockTable {
    /// Makes `savepoint` the owner's latest, as of now. Those that it made while it had no lock
    /// need no record, since they precede all that it has.
    pub fn set_savepoint(&mut self, owner: GlobalTxnId, Savepoint(number): Savepoint) {
        if let Some(holdings) = self.holdings.get_mut(&owner) {
            holdings.savepoints.resize(number - 1, Serial::default());
            holdings.savepoints.push(self.serial);
        }
    }

    /// UNDO-2.
    pub(super) fn note_use(&mut self, owner: GlobalTxnId, claim: &LockRequest) {
        if !self.unused_table_locks.is_empty() && !claim.is_table_lock() {
            self.use_table_locks(owner, claim.index);
        }
    }

    /// UNDO-2. Something may be read under those that `owner` holds on `index`.
    pub fn use_table_locks(&mut self, owner: GlobalTxnId, index: IndexId) {
        self.unused_table_locks.retain(|it| (it.0, it.1) != (owner, index));
    }

    /// Undoes some of `owner`'s locks that came after `savepoint`, from among its first `count`. Until it
    /// returns `None`, call it again with the count that it gives, and let the owner do nothing else.
    pub fn undo_some(
        &mut self,
        owner: GlobalTxnId,
        savepoint: Savepoint,
        count: usize,
    ) -> Option<usize> {
        let savepoints = &self.holdings.get(&owner)?.savepoints;
        let savepoint = savepoints.get(savepoint.0 - 1).copied().unwrap_or_default();
        self.forget_claims_since(owner, savepoint);
        let Holdings { claims, spanned, .. } = &self.holdings[&owner];
        if let Some(place) = claims[..spanned.len()].iter().position(|it| it.serial > savepoint) {
            match self.stale.has_keys_of(owner) {
                true => self.sweep_some_of(owner),
                false => self.hold_some_again(owner, place, savepoint),
            }
            return Some(usize::MAX);
        }
        let count = count.min(claims.len());
        let rest = count.saturating_sub(REMOVED_AT_ONCE_MAX);
        // The locks from before a savepoint that still exists precede those from after it.
        for place in (rest..count).rev() {
            if self.holdings[&owner].claims[place].serial <= savepoint {
                return None;
            }
            self.undo(owner, place);
        }
        (rest > 0).then_some(rest)
    }

    /// UNDO-4, for the span at `place`. With the last of them, that becomes a lock like any other.
    fn hold_some_again(&mut self, owner: GlobalTxnId, place: usize, savepoint: Serial) {
        let holdings = self.holdings.get_mut(&owner).expect("it has locks");
        let (class, first_place) = (holdings.claims[place].class(), holdings.claims.len());
        let replaced = holdings.replaced.entry(class).or_default();
        let earlier = replaced.partition_point(|it| it.until <= savepoint);
        let mut some =
            replaced.split_off(replaced.len().saturating_sub(REMOVED_AT_ONCE_MAX).max(earlier));
        let is_last = replaced.len() == earlier;
        some.retain(|it| it.claim.serial <= savepoint);
        // A span is older than those that were replaced with it.
        let has_span = some.first().is_some_and(|it| it.is_span);
        assert!(is_last || !has_span, "a span is held again last");
        some.into_iter().for_each(|it| self.record_as_granted(owner, it.claim));
        if !is_last {
            return;
        }
        let Holdings { claims, spanned, .. } = self.holdings.get_mut(&owner).expect("it has locks");
        spanned.retain(|it| has_span || *it != class);
        claims[place].serial = self.serial.advance();
        claims.swap(place, if has_span { first_place } else { spanned.len() });
        claims[spanned.len()..].sort_by_key(|it| it.serial);
    }

    fn undo(&mut self, owner: GlobalTxnId, place: usize) {
        let holdings = self.holdings.get_mut(&owner).expect("it has locks");
        let held = &mut holdings.claims[place];
        let access = held.access_when_undone();
        let is_unused = held.index == IndexId::ADVISORY_LOCKS
            || self.unused_table_locks.contains(&(owner, held.index, held.serial));
        (held.standing, holdings.has_undone) = (Standing::Undone, true);
        if access == held.access && !is_unused {
            return;
        }
        // What takes its place has been undone already.
        let held = holdings.claims.swap_remove(place);
        holdings.reweigh(held.class(), weight(&held), 0);
        let locks = self.indexes.entry(held.index).or_default();
        match &held.span {
            Span::Key(key) => locks.remove_key(owner, key, held.access),
            Span::Range(range) => drop(locks.ranges.remove(owner, held.access, range)),
        }
        self.unused_table_locks.retain(|it| it.2 != held.serial);
        let read = LockRequest { access, ..held };
        // An unused lock on the table covers nothing, since it may be about to be freed.
        let has_unused =
            self.unused_table_locks.iter().any(|it| (it.0, it.1) == (owner, read.index));
        if !is_unused && (has_unused || !self.holds(owner, &read)) {
            self.record(owner, read);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rookery_kv::KeyRange;
    use rookery_layout::PartitionId;

    use super::*;

    const OWNER: GlobalTxnId = GlobalTxnId { id: 1, anchor: PartitionId(1) };
    const ROWS: IndexId = IndexId::FIRST_USER;

    fn range(number: u16, access: Access) -> LockRequest {
        let (start, end) = (number.to_be_bytes().into(), Some((number + 1).to_be_bytes().into()));
        LockRequest::range(ROWS, KeyRange { start, end }, access)
    }

    fn key(number: u32) -> LockRequest {
        LockRequest::key(ROWS, &number.to_be_bytes(), Access::EXCLUSIVE)
    }

    fn save(locks: &mut LockTable, number: usize) -> Savepoint {
        locks.set_savepoint(OWNER, Savepoint(number));
        Savepoint(number)
    }

    fn undo(locks: &mut LockTable, savepoint: Savepoint) {
        let mut left = Some(usize::MAX);
        while let Some(count) = left {
            left = locks.undo_some(OWNER, savepoint, count);
        }
        locks.set_savepoint(OWNER, savepoint);
    }

    #[test]
    fn an_undone_span_guards_its_reads_though_a_later_lock_on_the_table_is_freed() {
        let mut locks = LockTable::default();
        let savepoint = save(&mut locks, 1);
        (0..256).for_each(|it| locks.try_acquire(OWNER, range(it, Access::EXCLUSIVE)).unwrap());
        locks
            .try_acquire(OWNER, LockRequest::range(ROWS, KeyRange::ALL, Access::of_table(false)))
            .unwrap();
        undo(&mut locks, savepoint);
        let holds = |number| locks.holds(OWNER, &range(number, Access::read(ColumnSet::UNMARKED)));
        assert!((0..256).all(holds) && !holds(256));
    }

    #[test]
    fn a_span_is_undone_but_for_its_locks_from_before_the_savepoint() {
        let mut locks = LockTable::default();
        let mut savepoints = Vec::new();
        for numbers in [0..1, 1..100, 100..1000] {
            savepoints.push((save(&mut locks, savepoints.len() + 1), numbers.start));
            numbers.for_each(|it| locks.try_acquire(OWNER, range(it, Access::EXCLUSIVE)).unwrap());
        }
        for (savepoint, kept) in savepoints.into_iter().rev() {
            undo(&mut locks, savepoint);
            for number in 0..1000 {
                assert_eq!(locks.holds(OWNER, &range(number, Access::EXCLUSIVE)), number < kept);
                assert!(locks.holds(OWNER, &range(number, Access::read(ColumnSet::UNMARKED))));
            }
        }
    }

    #[test]
    fn a_span_leaves_out_the_first_locks_and_what_lies_between() {
        let loaded = 1_000_000..1_200_000;
        for first in [key(1), range(0, Access::EXCLUSIVE)] {
            let mut locks = LockTable::default();
            locks.try_acquire(OWNER, first.clone()).unwrap();
            for number in loaded.clone().rev() {
                locks.try_acquire(OWNER, key(number)).unwrap();
            }
            assert!(locks.holds(OWNER, &first) && !locks.holds(OWNER, &key(1 << 19)));
            assert!(loaded.clone().all(|it| locks.holds(OWNER, &key(it))));
        }
    }

    /// The keys that are undone lie between those that are kept, and beyond them.
    #[test]
    fn a_rollback_leaves_the_claims_of_its_savepoint_however_many() {
        for kept in [2_000, 70_000] {
            let mut locks = LockTable::default();
            let claimed = |locks: &LockTable| {
                Vec::from_iter((0..300_000).filter(|it| locks.holds(OWNER, &key(*it))))
            };
            (0..kept).for_each(|it| locks.try_acquire(OWNER, key(2 * it)).unwrap());
            let (before, savepoint) = (claimed(&locks), save(&mut locks, 1));
            for _ in 0..2 {
                for number in 0..300_000 {
                    if number % 100 == 0 {
                        save(&mut locks, 2);
                    }
                    locks.try_acquire(OWNER, key(number)).unwrap();
                }
                undo(&mut locks, savepoint);
                assert!(claimed(&locks) == before, "{kept}");
            }
        }
    }

    #[test]
    fn many_savepoints_take_one_span_each_and_none_keeps_a_later_claim() {
        const EACH: u16 = 50;
        let mut locks = LockTable::default();
        for number in 0..200 * EACH {
            if number % EACH == 0 {
                save(&mut locks, usize::from(number / EACH) + 1);
            }
            locks.try_acquire(OWNER, range(number, Access::EXCLUSIVE)).unwrap();
        }
        let remembered = locks.holdings[&OWNER].replaced[&(ROWS, true)].len();
        assert!(remembered <= REPLACED_WEIGHT_MAX / weight(&range(0, Access::EXCLUSIVE)) + 200);
        for kept in (0..200).rev().step_by(3) {
            undo(&mut locks, Savepoint(usize::from(kept) + 1));
            for number in 0..200 * EACH {
                let is_claimed = locks.holds(OWNER, &range(number, Access::EXCLUSIVE));
                assert_eq!(is_claimed, number < kept * EACH, "{kept} {number}");
            }
        }
    }

    fn assert_weighed(locks: &LockTable) {
        for Holdings { claims, weights, .. } in locks.holdings.values() {
            let mut counted = BTreeMap::new();
            claims.iter().for_each(|it| *counted.entry(it.class()).or_default() += weight(it));
            assert_eq!(counted, BTreeMap::from_iter(weights.clone()));
        }
    }

    #[test]
    fn a_span_that_was_stretched_to_a_longer_or_a_shorter_key_is_undone_and_freed() {
        for (length, last_length) in [(4, 300), (300, 4)] {
            let mut locks = LockTable::default();
            let savepoint = save(&mut locks, 1);
            for number in 0..=70_000_u32 {
                let mut key = number.to_be_bytes().to_vec();
                key.resize(if number < 70_000 { length } else { last_length }, 0);
                locks.try_acquire(OWNER, LockRequest::insert(ROWS, &key)).unwrap();
            }
            assert_weighed(&locks);
            undo(&mut locks, savepoint);
            assert_weighed(&locks);
            locks.release(OWNER);
            while locks.sweep() {}
            locks.shrink();
            assert!(locks.indexes.is_empty());
        }
    }

    /// Whatever spans come and go, no write that stands loses its lock, and no read.
    #[test]
    fn no_sequence_of_rollbacks_frees_a_write_that_stands_or_a_read() {
        for (seed, moves) in (1..=60_u64).flat_map(|seed| [(seed, false), (seed, true)]) {
            let mut state = seed;
            let mut below = |limit: usize| {
                state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                (state >> 33) as usize % limit
            };
            let mut locks = LockTable::default();
            let (mut standing, mut read, mut savepoints) = (Vec::new(), Vec::new(), Vec::new());
            for _ in 0..40 {
                if moves {
                    locks.hand_over();
                }
                let index = if below(3) == 0 { ROWS.overflow() } else { ROWS };
                match below(8) {
                    0 | 1 => {
                        savepoints.push((save(&mut locks, savepoints.len() + 1), standing.len()))
                    }
                    2 | 3 if !savepoints.is_empty() => {
                        savepoints.truncate(1 + below(savepoints.len()));
                        let (savepoint, count) = savepoints.last().unwrap();
                        undo(&mut locks, *savepoint);
                        standing.truncate(*count);
                        assert!(
                            standing.iter().chain(&read).all(|it| locks.holds(OWNER, it)),
                            "{seed}"
                        );
                    }
                    4 => {
                        standing.push(LockRequest::range(
                            index,
                            KeyRange::ALL,
                            Access::of_table(below(2) == 0),
                        ));
                        locks.try_acquire(OWNER, standing[standing.len() - 1].clone()).unwrap();
                    }
                    _ => {
                        let columns = ColumnSet::of(ColumnId(below(3) as u16));
                        let written = [ColumnSet::NONE, columns, ColumnSet::ALL][below(3)];
                        let access = Access::new(columns, written);
                        let (first, are_keys) = (below(60_000) as u16, below(3) == 0);
                        for number in first..first + [1, 30, 256, 1100][below(4)] {
                            let claim = match are_keys {
                                true => {
                                    let tail = vec![0; usize::from(number % 3) * 100];
                                    let key = [&number.to_be_bytes()[..], &tail].concat();
                                    LockRequest::key(index, &key, access)
                                }
                                false => LockRequest { index, ..range(number, access) },
                            };
                            locks.try_acquire(OWNER, claim.clone()).unwrap();
                            let reads = Access::read(access.reads() & ColumnSet::UNMARKED);
                            read.push(LockRequest { access: reads, ..claim.clone() });
                            standing.push(claim);
                        }
                    }
                }
                assert_weighed(&locks);
            }
            locks.release(OWNER);
            while locks.sweep() {}
            locks.shrink();
            assert!(locks.indexes.is_empty(), "{seed}");
        }
    }
}
