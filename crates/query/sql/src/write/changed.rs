//! The rows that a statement has already updated or deleted.
//!
//! No statement changes a row twice: an UPDATE or DELETE skips it, and an upsert or a MERGE fails.
//! Values cannot tell, since an update may store what was there before. So keys are recorded, where
//! a row can be met again: by an upsert or a MERGE, or in a table that several parts write.

use std::collections::{BTreeMap, BTreeSet};

use rookery_value::{Result, Value};

use crate::catalog::{Catalog, Oid};
use crate::execute::Frame;

/// Empty for most statements, which then allocate nothing for it.
pub struct ChangedRows(Option<Box<Record>>);

#[derive(Default)]
struct Record {
    /// The tables that more than one part of the statement writes.
    shared_tables: Vec<Oid>,
    keys: BTreeMap<Oid, BTreeSet<Vec<u8>>>,
    /// The key of the target's last row, if a trigger has cancelled its write.
    cancelled: Option<(Oid, Value)>,
}

impl ChangedRows {
    /// `targets` has the table of each part of the statement that writes.
    pub fn new(targets: &[Oid]) -> ChangedRows {
        let is_repeat = |&(index, table): &(usize, &Oid)| targets[..index].contains(table);
        let repeats = targets.iter().enumerate().filter(is_repeat);
        let shared_tables = Vec::from_iter(repeats.map(|it| *it.1));
        let is_needed = !shared_tables.is_empty();
        ChangedRows(is_needed.then(|| Box::new(Record { shared_tables, ..Record::default() })))
    }

    pub(super) fn note_cancelled(&mut self, key: (Oid, Value)) {
        self.0.get_or_insert_default().cancelled = Some(key);
    }

    pub fn take_cancelled(&mut self) -> Option<(Oid, Value)> {
        self.0.as_mut()?.cancelled.take()
    }

    pub(super) fn is_shared(&self, catalog: &Catalog, table: Oid) -> bool {
        self.0.as_ref().is_some_and(|it| it.shared_tables.contains(&catalog.root_of(table)))
    }

    pub(super) fn contains(&self, table: Oid, key: &[u8]) -> bool {
        self.0.as_ref().and_then(|it| it.keys.get(&table)).is_some_and(|keys| keys.contains(key))
    }
}

impl Frame {
    /// `key` is the one that the row had before the statement.
    pub(super) fn record_change(&mut self, table: Oid, key: Vec<u8>) -> Result<()> {
        self.hold(key.capacity() + 2 * size_of_val(&key))?;
        self.changed.0.get_or_insert_default().keys.entry(table).or_default().insert(key);
        Ok(())
    }
}
