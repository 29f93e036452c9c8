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
}

impl Marks {
    pub fn of(table: &Table) -> Marks {
        let used: ColumnSet = table.columns.iter().map(|column| column.id).collect();
        // ON CONFLICT has the bit of id zero.
        let bits = (1..ColumnSet::COLUMNS).map(|id| ColumnSet::of(ColumnId(id)));
        let mut spare = bits.filter(|&bit| !used.overlaps(bit));
        let update = spare.next().unwrap_or(ColumnSet::of(table.next_column));
        Marks { update, key: spare.next().unwrap_or_default() }
    }

    /// Rule L3's lock on all that a scan passes over, to pick rows by `reads`.
    pub fn in_passing(self, reads: ColumnSet, writes: ColumnSet) -> Access {
        let is_marked = !writes.is_empty() && !self.key.is_empty();
        Access::new(if is_marked { reads | self.update } else { reads }, writes)
    }

    pub fn is_in_passing(self, lock: Access) -> bool {
        let reads = lock.reads();
        !self.key.is_empty() && reads.overlaps(self.update) && !reads.overlaps(self.key)
    }
}
