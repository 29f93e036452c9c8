//! What shows that a change of the schema has held an entry, even if it left the definition alone (C5 in `crate::context`).
//!
//! An entry's row ends in its revision, which earlier builds pass over. In a row that one of those wrote, the last
//! bytes of the definition stand in for it. That will do, since all that is asked of a revision is whether it is the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Catalog, Oid};

/// Those of the committed entries. A transaction's own changes do not show here: nobody else can raise what it holds.
#[derive(Clone, Debug, Default)]
pub(super) struct Revisions(Arc<BTreeMap<Oid, u32>>);

/// What becomes of an entry's revision when its row is written.
#[derive(Clone, Copy)]
pub(crate) enum Revision {
    Kept = 0,
    Raised = 1,
}

impl Revisions {
    pub fn read(&mut self, oid: Oid, record: &[u8]) {
        let last = record.last_chunk().copied().unwrap_or_default();
        Arc::make_mut(&mut self.0).insert(oid, u32::from_le_bytes(last));
    }

    pub fn append(&self, oid: Oid, revision: Revision, record: &mut Vec<u8>) {
        record.extend(self.of(oid).wrapping_add(revision as u32).to_le_bytes());
    }

    fn of(&self, oid: Oid) -> u32 {
        self.0.get(&oid).copied().unwrap_or_default()
    }
}

impl Catalog {
    /// Whether a change has held this table since, as one of a subtable or of a foreign key to it does.
    pub(crate) fn is_revised_in(&self, later: &Catalog, table: Oid) -> bool {
        matches!(self.entry(table), Some(super::Entry::Table(_)))
            && self.revisions.of(table) != later.revisions.of(table)
    }
}
