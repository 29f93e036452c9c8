//! Bits of a lock that stand for no column. With them, claims on a row conflict with each other and
//! not with a plain read, and SKIP LOCKED can tell a claim from a lock that was taken in passing.

use rookery_kv::{Access, ColumnId, ColumnSet};

use crate::catalog::Table;

/// A table of over 60 columns has not both to spare. Its first is then shared with a column.
#[derive(Clone, Copy)]
pub struct Marks {
    /// FOR UPDATE and FOR NO KEY UPDATE write it. The locks of rule L3 read it.
    pub update: ColumnSet,
    /// FOR UPDATE writes it. FOR KEY SHARE reads it, and so does the claim of a row that L3 has picked.
    pub key: ColumnSet,
    /// ON CONFLICT writes it to keep out others that look for the same key. That claims no row.
    pub probe: ColumnSet,
}

impl Marks {
    pub fn of(table: &Table) -> Marks {
        let used: ColumnSet = table.columns.iter().map(|column| column.id).collect();
        let probe = ColumnSet::of(ColumnId(0)).without(used);
        let bits = (1..ColumnSet::COLUMNS).map(|id| ColumnSet::of(ColumnId(id)));
        let mut spare = bits.filter(|&bit| !used.overlaps(bit));
        let update = spare.next().unwrap_or(ColumnSet::of(table.next_column));
        Marks { update, key: spare.next().unwrap_or_default(), probe }
    }

    /// What LOCK TABLE takes on all rows to keep writers out. It claims none of them, so SKIP LOCKED
    /// goes past it, or waits if it `is_exclusive`.
    pub fn against_writers(self, is_exclusive: bool) -> Access {
        let unmarked = ColumnSet::ALL.without(self.update | self.key);
        match is_exclusive {
            _ if self.key.is_empty() => Access::read(ColumnSet::ALL),
            true => self.in_passing(unmarked, self.update),
            false => Access::read(unmarked),
        }
    }

    /// Rule L3's lock on all that a scan passes over, to pick rows by `reads`.
    pub fn in_passing(self, reads: ColumnSet, writes: ColumnSet) -> Access {
        let is_marked = !writes.is_empty() && !self.key.is_empty();
        Access::new(if is_marked { reads | self.update } else { reads }, writes)
    }

    /// Whether a lock for writing is neither one in passing nor a probe.
    pub fn is_claim(self, lock: Access) -> bool {
        let reads = lock.reads();
        let is_in_passing =
            !self.key.is_empty() && reads.overlaps(self.update) && !reads.overlaps(self.key);
        !is_in_passing && !self.probe.covers(lock.writes())
    }
}
