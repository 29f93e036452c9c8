//! What becomes of the locks that were taken since a savepoint, when their owner rolls back to it.
//!
//! PostgreSQL frees them. Here the client may still use what it has read, so:
//!
//! UNDO-1. A lock on rows, names or the catalog becomes one that reads the same columns, and has no mark.
//!         So it claims nothing, and still covers each read that took no lock because of it.
//! UNDO-2. One under which nothing can have been read is freed: an advisory lock, and that of `LOCK TABLE`
//!         on a table's rows, if its owner has asked for no other lock on them since.
//! UNDO-3. A span is as old as the oldest lock that it has replaced. Before it is undone, the stale keys
//!         that rely on it are swept (STALE-2).
//! UNDO-4. A span remembers its first locks. If it has no others from before the savepoint, those are
//!         held on their own again and the span is undone. Otherwise it stays whole.

use rookery_kv::{Access, ColumnId, ColumnSet, IndexId};

use super::stale::REMOVED_AT_ONCE_MAX;
use super::{Claim, Holdings, LockTable, Owner, SPAN_WEIGHT, Span, Standing, weight};

/// UNDO-4. They are locked again at once, and must not come near to needing a span themselves.
const FIRST_LOCKS_MAX: usize = REMOVED_AT_ONCE_MAX;
const FIRST_LOCKS_WEIGHT_MAX: usize = SPAN_WEIGHT / 2;

/// UNDO-4.
pub(super) struct FirstLocks {
    claims: Vec<Claim>,
    /// That of the oldest other lock that their span stands for.
    rest: Serial,
}

impl FirstLocks {
    /// Of the locks that a class's first span replaces, in the order in which they were held.
    pub fn of(replaced: &[Claim]) -> Option<FirstLocks> {
        let mut total = 0;
        let fits = |claim: &&Claim| {
            total += weight(claim);
            total <= FIRST_LOCKS_WEIGHT_MAX
        };
        let claims =
            Vec::from_iter(replaced.iter().take(FIRST_LOCKS_MAX).take_while(fits).cloned());
        let rest = replaced[claims.len()..].iter().map(|it| it.serial).min()?;
        (!claims.is_empty()).then_some(FirstLocks { claims, rest })
    }
}

/// Counts the locks that a table has granted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Serial(u64);

impl Serial {
    pub(super) fn advance(&mut self) -> Serial {
        self.0 += 1;
        *self
    }
}

impl Claim {
    pub(super) fn is_table_lock(&self) -> bool {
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
    /// That of the last lock that was granted.
    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// UNDO-2.
    pub(super) fn note_use(&mut self, owner: Owner, claim: &Claim) {
        if !self.unused_table_locks.is_empty() && !claim.is_table_lock() {
            self.unused_table_locks.retain(|it| (it.0, it.1) != (owner, claim.index));
        }
    }

    /// Undoes some of `owner`'s locks that came after `savepoint`, from among its first `count`. Until it
    /// returns `None`, call it again with the count that it gives, and let the owner do nothing else.
    pub fn undo_some(&mut self, owner: Owner, savepoint: Serial, count: usize) -> Option<usize> {
        let Holdings { claims, spanned, first_locks, .. } = self.holdings.get_mut(&owner)?;
        let first_of =
            |span: &Claim| first_locks.iter().position(|it| it.claims[0].class() == span.class());
        let can_be_undone = |span: &Claim| {
            first_of(span).map_or(span.serial, |it| first_locks[it].rest) > savepoint
        };
        if let Some(place) = claims[..spanned.len()].iter().position(can_be_undone) {
            if self.stale.has_keys_of(owner) {
                self.sweep_some_of(owner);
                return Some(usize::MAX);
            }
            let first = first_of(&claims[place]).map(|it| first_locks.remove(it));
            spanned.retain(|class| *class != claims[place].class());
            claims[place].serial = self.serial.advance();
            claims[place..].rotate_left(1);
            if let Some(first) = first {
                self.hold_again(owner, first);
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

    /// Puts locks that a span covers back among those of their age.
    fn hold_again(&mut self, owner: Owner, first: FirstLocks) {
        let serials = Vec::from_iter(first.claims.iter().map(|it| it.serial));
        first.claims.into_iter().for_each(|claim| self.record(owner, claim));
        let Holdings { claims, spanned, .. } = self.holdings.get_mut(&owner).expect("it has locks");
        claims.iter_mut().rev().zip(serials.iter().rev()).for_each(|(it, was)| it.serial = *was);
        claims[spanned.len()..].sort_by_key(|it| it.serial);
    }

    fn undo(&mut self, owner: Owner, place: usize) {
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
        let class = holdings.weights.iter().position(|it| it.0 == held.class());
        let class = class.expect("a claim that is held is weighed");
        holdings.weights[class].1 -= weight(&held);
        if holdings.weights[class].1 == 0 {
            holdings.weights.remove(class);
        }
        let locks = self.indexes.entry(held.index).or_default();
        match &held.span {
            Span::Key(key) => locks.remove_key(owner, key, held.access),
            Span::Range(range) => {
                let is_it = |it: &(_, _, _)| (it.0, it.1, &it.2) == (owner, held.access, range);
                let listed = locks.ranges.iter().position(is_it);
                locks.ranges.remove(listed.expect("a claim that is held is in the table"));
            }
        }
        self.unused_table_locks.retain(|it| it.2 != held.serial);
        let read = Claim { access, ..held };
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
    use rookery_kv::KeyRange;
    use rookery_layout::PartitionId;

    use super::*;

    const OWNER: Owner = Owner { id: 1, anchor: PartitionId(1) };
    const ROWS: IndexId = IndexId::FIRST_USER;

    fn range(number: u16, access: Access) -> Claim {
        let (start, end) = (number.to_be_bytes().into(), Some((number + 1).to_be_bytes().into()));
        Claim::range(ROWS, KeyRange { start, end }, access)
    }

    fn undo(locks: &mut LockTable, savepoint: Serial) {
        let mut left = Some(usize::MAX);
        while let Some(count) = left {
            left = locks.undo_some(OWNER, savepoint, count);
        }
    }

    #[test]
    fn an_undone_span_guards_its_reads_though_a_later_lock_on_the_table_is_freed() {
        let mut locks = LockTable::default();
        let savepoint = locks.serial();
        (0..256).for_each(|it| locks.try_acquire(OWNER, range(it, Access::EXCLUSIVE)).unwrap());
        locks
            .try_acquire(OWNER, Claim::range(ROWS, KeyRange::ALL, Access::of_table(false)))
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
            savepoints.push((locks.serial(), numbers.start));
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

    /// Whatever spans come and go, no write that stands loses its lock, and no read.
    #[test]
    fn no_sequence_of_rollbacks_frees_a_write_that_stands_or_a_read() {
        for seed in 1..=60_u64 {
            let mut state = seed;
            let mut below = |limit: usize| {
                state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                (state >> 33) as usize % limit
            };
            let mut locks = LockTable::default();
            let (mut standing, mut read, mut savepoints) = (Vec::new(), Vec::new(), Vec::new());
            for _ in 0..40 {
                let index = if below(3) == 0 { ROWS.overflow() } else { ROWS };
                match below(8) {
                    0 | 1 => savepoints.push((locks.serial(), standing.len())),
                    2 | 3 if !savepoints.is_empty() => {
                        savepoints.truncate(1 + below(savepoints.len()));
                        let (serial, count) = savepoints.last_mut().unwrap();
                        undo(&mut locks, *serial);
                        *serial = locks.serial();
                        standing.truncate(*count);
                        assert!(
                            standing.iter().chain(&read).all(|it| locks.holds(OWNER, it)),
                            "{seed}"
                        );
                    }
                    4 => {
                        standing.push(Claim::range(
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
                                true => Claim::key(index, &number.to_be_bytes(), access),
                                false => Claim { index, ..range(number, access) },
                            };
                            locks.try_acquire(OWNER, claim.clone()).unwrap();
                            let reads = Access::read(access.reads() & ColumnSet::UNMARKED);
                            read.push(Claim { access: reads, ..claim.clone() });
                            standing.push(claim);
                        }
                    }
                }
            }
            locks.release(OWNER);
            while locks.sweep() {}
            locks.shrink();
            assert!(locks.indexes.is_empty(), "{seed}");
        }
    }
}
