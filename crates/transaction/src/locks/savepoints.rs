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

use rookery_kv::{Access, ColumnId, ColumnSet, IndexId};

use super::stale::REMOVED_AT_ONCE_MAX;
use super::{Claim, Holdings, LockTable, Owner, Span, Standing, weight};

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
        let Holdings { claims, spanned, .. } = self.holdings.get_mut(&owner)?;
        if let Some(place) = claims[..spanned.len()].iter().position(|it| it.serial > savepoint) {
            if self.stale.has_keys_of(owner) {
                self.sweep_some_of(owner);
            } else {
                spanned.retain(|class| *class != claims[place].class());
                claims[place..].rotate_left(1);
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
        if !is_unused && !self.holds(owner, &read) {
            self.record(owner, read);
        }
    }
}
