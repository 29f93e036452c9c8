//! Telling a transaction's own writes from phantoms.
//!
//! A search is validated in the transaction's own view, where its writes could hide a phantom or look
//! like one. A lock cannot tell which, since it may have come after another's change. So:
//!
//! OWN-1. From the first statement that searches a table, a row is *pinned* before it is first written:
//!        all its columns are locked. No other can change it from then on, and validation passes it by.
//! OWN-2. The searches that came before are validated against the row as it was when it was pinned.
//! OWN-3. A row that was written earlier is validated like any other, as each search saw that write.
//!        But if a rollback to a savepoint could undo the write, the row is pinned before any search.

use std::collections::BTreeSet;

use rookery_kv::{Access, ColumnSet, IndexId, KeyRange, Sees, Wait};
use rookery_value::{Result, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Look, Searches, digest, pick};
use crate::catalog::{Table, row};
use crate::context::Context;
use crate::error::KvResult;
use crate::write::TableWriter;

const PIN: Access = Access::read(ColumnSet::UNMARKED);
/// Beyond this many rows of OWN-3, their whole table is pinned.
const UNDOABLE_MAX: usize = 4096;

/// Each table goes by the index that has its rows.
#[derive(Default)]
pub struct OwnWrites {
    pub has_savepoints: bool,
    /// The keys that were changed under a savepoint, in tables that have not been searched.
    undoable: FxHashMap<IndexId, Vec<Vec<u8>>>,
    searched: FxHashMap<IndexId, Pinned>,
    /// How many looks have begun.
    pub(super) looks: usize,
    /// SEARCH-3. The indexes of the tables in which it has since written a row that no search had given it.
    pub(super) produced: BTreeSet<IndexId>,
}

#[derive(Default)]
struct Pinned {
    is_all: bool,
    /// Digests of their keys.
    keys: FxHashSet<u64>,
    /// Those that some look has not accounted for, in the order in which they were pinned.
    former: Vec<Former>,
}

/// A row as it was when it was pinned.
pub(super) struct Former {
    looks_before: usize,
    pub key: Vec<u8>,
    pub stored: Vec<u8>,
    /// Where it stood in each index that had it.
    pub entries: Vec<(IndexId, Vec<u8>)>,
}

impl OwnWrites {
    /// An insert locks all of its key, where there is no row to have missed.
    fn note_insert(&mut self, table: &Table, key: &[u8]) {
        self.note_produced(table);
        if let Some(pinned) = self.searched.get_mut(&table.rows) {
            pinned.keys.insert(digest(key));
        }
    }

    fn note_produced(&mut self, table: &Table) {
        if self.looks > 0 && self.produced.insert(table.rows) {
            self.produced.extend(table.indexes.iter().map(|it| it.entries));
        }
    }

    pub(super) fn is_pinned(&self, rows: IndexId, key: &[u8]) -> bool {
        self.searched.get(&rows).is_some_and(|it| it.is_all || it.keys.contains(&digest(key)))
    }

    /// OWN-2.
    pub(super) fn pinned_since(&self, look: &Look) -> &[Former] {
        let former = self.searched.get(&look.plan.row.table.rows).map_or(&[][..], |it| &it.former);
        &former[former.partition_point(|it| it.looks_before <= look.number)..]
    }
}

impl Context<'_> {
    /// Before a statement that searches a table has written anything.
    pub(crate) async fn prepare_search(&mut self, rows: IndexId) -> Result<()> {
        let own = &mut self.state.searches.own;
        if own.searched.contains_key(&rows) {
            return Ok(());
        }
        let undoable = own.undoable.get(&rows).map_or(&[][..], Vec::as_slice);
        let mut pinned = Pinned { is_all: undoable.len() > UNDOABLE_MAX, ..Pinned::default() };
        if pinned.is_all {
            self.kv.lock_range(rows, &KeyRange::ALL, PIN).await.sql()?;
        }
        for key in undoable.iter().take_while(|_| !pinned.is_all) {
            self.kv.lock(rows, key, PIN, Wait::Yes).await.sql()?;
            pinned.keys.insert(digest(key.as_slice()));
        }
        own.undoable.remove(&rows);
        own.searched.insert(rows, pinned);
        Ok(())
    }

    pub(crate) fn note_new_row(&mut self, table: &Table, key: &[u8]) {
        self.retire_tid(table, key);
        self.state.searches.own.note_insert(table, key);
    }

    /// Before a row is updated or deleted.
    pub(crate) async fn before_change(&mut self, writer: &TableWriter, key: &[u8]) -> Result<()> {
        self.retire_tid(&writer.table, key);
        let (Searches { all, own, .. }, rows) = (&mut self.state.searches, writer.table.rows);
        if !all.iter().any(|it| it.table == writer.table.oid && it.has_given(key)) {
            own.note_produced(&writer.table);
        }
        if own.searched.contains_key(&rows) {
            if !own.is_pinned(rows, key) {
                Box::pin(self.pin(writer, key)).await?;
            }
        } else if own.has_savepoints {
            let undoable = own.undoable.entry(rows).or_default();
            undoable.extend((undoable.len() <= UNDOABLE_MAX).then(|| key.to_vec()));
        }
        Ok(())
    }

    async fn pin(&mut self, writer: &TableWriter, key: &[u8]) -> Result<()> {
        let rows = writer.table.rows;
        let former = match self.kv.get(rows, key, PIN, Sees::Everything).await.sql()? {
            Some(stored) => self.unaccounted_for(writer, key, stored)?,
            None => None,
        };
        let pinned = self.state.searches.own.searched.entry(rows).or_default();
        pinned.former.extend(former);
        pinned.keys.insert(digest(key));
        Ok(())
    }

    /// Most rows that a worker writes are those that its search has given it, and need not be kept.
    fn unaccounted_for(
        &mut self,
        writer: &TableWriter,
        key: &[u8],
        stored: Vec<u8>,
    ) -> Result<Option<Former>> {
        let table = &*writer.table;
        let mut values = vec![Value::Null; table.columns.len()];
        row::decode(table, &stored, ColumnSet::ALL, &mut values)?;
        let is_news = |look: &Look| -> Result<bool> {
            // The look's table may have had other columns.
            let then = &look.plan.row.table;
            let mut values = vec![Value::Null; then.columns.len()];
            row::decode(then, &stored, look.plan.decoded, &mut values)?;
            Ok(!look.has_seen_or_refused(key, &pick(&look.plan.row, &look.columns, &values)))
        };
        let mut is_missed = false;
        for search in self.state.searches.all.iter().filter(|it| it.table == table.oid) {
            let progress = search.progress.lock();
            for look in progress.looks.iter().filter(|it| it.plan.row.table.rows == table.rows) {
                is_missed = is_missed || is_news(look)?;
            }
        }
        if !is_missed {
            return Ok(None);
        }
        let mut entries = vec![(table.rows, key.to_vec())];
        for index in &writer.secondary {
            let mut entry = Vec::new();
            if index.entry(self, &values, key, &mut entry)?.is_some() {
                entries.push((index.index.entries, entry));
            }
        }
        let looks_before = self.state.searches.own.looks;
        Ok(Some(Former { looks_before, key: key.to_vec(), stored, entries }))
    }
}
