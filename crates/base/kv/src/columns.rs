//! The parts of a row that a lock covers.

use std::ops::{BitAnd, BitOr, BitOrAssign};

use serde::{Deserialize, Serialize};

/// A column of a table. Ids are never reused within a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ColumnId(pub u16);

/// Some of a row's columns, and possibly the fact that the row exists.
///
/// Tables with over 59 columns share bits, which can cause a needless wait and nothing worse.
///
/// The last bits are *marks*, which stand for no column. With them, claims on a row conflict with each
/// other and not with a plain read, and a claim can be told from a lock that was taken in passing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSet(u64);

impl ColumnSet {
    /// How many it can tell apart.
    pub const COLUMNS: u16 = 59;
    pub const NONE: ColumnSet = ColumnSet(0);
    pub const EXISTENCE: ColumnSet = ColumnSet(1);
    /// The row's existence and every column.
    pub const UNMARKED: ColumnSet = ColumnSet((2 << ColumnSet::COLUMNS) - 1);
    /// ON CONFLICT writes it to keep out others that look for the same key, and so does a cursor that
    /// reads ahead of its claims. That claims no row.
    pub const PROBE_MARK: ColumnSet = ColumnSet(1 << 60);
    /// FOR UPDATE and FOR NO KEY UPDATE write it. A lock that is taken in passing reads it.
    pub const UPDATE_MARK: ColumnSet = ColumnSet(1 << 61);
    /// FOR UPDATE writes it. FOR KEY SHARE and foreign keys read it, and so does the claim of a row that was picked in passing.
    pub const KEY_MARK: ColumnSet = ColumnSet(1 << 62);
    /// Nobody writes it. See [`Access::conditional`].
    const CONDITION_MARK: ColumnSet = ColumnSet(1 << 63);
    pub const ALL: ColumnSet = ColumnSet(!ColumnSet::CONDITION_MARK.0);

    pub const fn of(column: ColumnId) -> ColumnSet {
        ColumnSet(2 << (column.0 % ColumnSet::COLUMNS))
    }

    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub const fn overlaps(self, other: ColumnSet) -> bool {
        self.0 & other.0 != 0
    }

    pub const fn covers(self, other: ColumnSet) -> bool {
        other.0 & !self.0 == 0
    }

    pub const fn without(self, other: ColumnSet) -> ColumnSet {
        ColumnSet(self.0 & !other.0)
    }
}

impl BitOr for ColumnSet {
    type Output = ColumnSet;

    fn bitor(self, other: ColumnSet) -> ColumnSet {
        ColumnSet(self.0 | other.0)
    }
}

impl BitAnd for ColumnSet {
    type Output = ColumnSet;

    fn bitand(self, other: ColumnSet) -> ColumnSet {
        ColumnSet(self.0 & other.0)
    }
}

impl BitOrAssign for ColumnSet {
    fn bitor_assign(&mut self, other: ColumnSet) {
        self.0 |= other.0;
    }
}

impl FromIterator<ColumnId> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(columns: I) -> ColumnSet {
        columns.into_iter().map(ColumnSet::of).fold(ColumnSet::NONE, BitOr::bitor)
    }
}

/// What a transaction means to do with a row. Every lock also reads the row's existence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// Locked against writers. It includes `write`.
    read: ColumnSet,
    /// Locked against readers and writers.
    write: ColumnSet,
}

impl Access {
    pub const EXISTS: Access = Access::read(ColumnSet::NONE);
    /// What a foreign key needs of its parent. Like FOR KEY SHARE, it is in the way of FOR UPDATE.
    pub const REFERENCE: Access = Access::read(ColumnSet::KEY_MARK);
    /// What an insert or a delete needs.
    pub const EXCLUSIVE: Access = Access::new(ColumnSet::ALL, ColumnSet::ALL);
    /// A look that takes no lock and never waits, to find rows that are worth trying to lock.
    /// Nothing that it shows may reach a client.
    pub const UNLOCKED: Access = Access { read: ColumnSet::NONE, write: ColumnSet::NONE };

    pub const fn new(read: ColumnSet, write: ColumnSet) -> Access {
        Access { read: ColumnSet(read.0 | write.0 | ColumnSet::EXISTENCE.0), write }
    }

    pub const fn read(columns: ColumnSet) -> Access {
        Access::new(columns, ColumnSet::NONE)
    }

    /// The lock on all that a scan passes over. A row that it picks gets a claim of its own.
    pub fn in_passing(read: ColumnSet, write: ColumnSet) -> Access {
        let mark = if write.is_empty() { ColumnSet::NONE } else { ColumnSet::UPDATE_MARK };
        Access::new(read & ColumnSet::UNMARKED | mark, write.without(ColumnSet::KEY_MARK))
    }

    /// What `LOCK TABLE` takes on all rows to keep writers out. It claims no row, so SKIP LOCKED goes
    /// past it, or waits if it `is_exclusive`.
    pub fn of_table(is_exclusive: bool) -> Access {
        let mark = if is_exclusive { ColumnSet::UPDATE_MARK } else { ColumnSet::NONE };
        Access::new(ColumnSet::UNMARKED | ColumnSet::PROBE_MARK, mark)
    }

    pub fn is_table_lock(self) -> bool {
        self == Access::of_table(false) || self == Access::of_table(true)
    }

    /// A lock that keeps out the same writers and claims, but none of those who only read.
    pub fn beside_readers(self) -> Access {
        let marks = self.write & (ColumnSet::UPDATE_MARK | ColumnSet::KEY_MARK);
        Access::new(self.read.without(ColumnSet::PROBE_MARK), marks)
    }

    /// The same lock, on a row that has yet to be tested: see [`crate::Transaction::unclaim`].
    pub fn conditional(self) -> Access {
        Access { read: self.read | ColumnSet::CONDITION_MARK, ..self }
    }

    pub const fn is_conditional(self) -> bool {
        self.read.overlaps(ColumnSet::CONDITION_MARK)
    }

    pub const fn is_in_passing(self) -> bool {
        self.read.overlaps(ColumnSet::UPDATE_MARK) && !self.read.overlaps(ColumnSet::KEY_MARK)
    }

    /// Whether it is a lock for writing, and neither one in passing nor a probe.
    pub const fn is_claim(self) -> bool {
        !self.is_in_passing() && !ColumnSet::PROBE_MARK.covers(self.write)
    }

    pub const fn reads(self) -> ColumnSet {
        self.read
    }

    pub const fn writes(self) -> ColumnSet {
        self.write
    }

    pub const fn conflicts_with(self, other: Access) -> bool {
        self.write.overlaps(other.read) || other.write.overlaps(self.read)
    }

    pub const fn covers(self, other: Access) -> bool {
        self.read.covers(other.read.without(ColumnSet::CONDITION_MARK))
            && self.write.covers(other.write)
    }
}

impl BitOr for Access {
    type Output = Access;

    fn bitor(self, other: Access) -> Access {
        Access { read: self.read | other.read, write: self.write | other.write }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accesses_conflict_only_where_one_writes_what_the_other_uses() {
        let (tax, balance) = (ColumnSet::of(ColumnId(1)), ColumnSet::of(ColumnId(2)));
        let payment = Access::new(ColumnSet::NONE, balance);
        assert!(!payment.conflicts_with(Access::read(tax)));
        assert!(!payment.conflicts_with(Access::EXISTS));
        assert!(payment.conflicts_with(Access::read(balance)));
        assert!(payment.conflicts_with(payment));
        assert!(Access::EXCLUSIVE.conflicts_with(Access::EXISTS));
    }
}
