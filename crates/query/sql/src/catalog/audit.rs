//! How far a table from before format 16 has been compared with its definition (`crate::ddl::audit`), and what was found.

use std::collections::BTreeSet;

use rookery_function::quote_identifier as quote;
use rookery_kv::{ColumnId, IndexId, KeyRange};
use rookery_value::{Notice, SqlState};
use serde::{Deserialize, Serialize};

use super::{Catalog, Oid, Table};

/// From format 16. A new table has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// Where it goes on, among the rows or the entries of an index. `None` once it has ended.
    pub rest: Option<(IndexId, KeyRange)>,
    pub flaws: BTreeSet<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Flaw {
    /// The index with these entries differs from the rows. If those are the rows themselves, a key is there twice.
    Index(IndexId),
    /// A row breaks this check or foreign key.
    Constraint(Oid),
    Null(ColumnId),
    /// A row is outside the subtable's bounds.
    Misplaced,
    /// Its definition or its rows gave an error that would come again.
    Unreadable,
}

impl Table {
    /// Keeps anybody from relying on what a flaw has disproved.
    pub(crate) fn heed(&mut self, flaw: Flaw) {
        match flaw {
            Flaw::Index(entries) => {
                // If two rows have one key, no entry says which of them it means.
                let spoils_all = entries == self.rows;
                let built =
                    self.indexes.iter_mut().filter(|it| it.is_complete() && it.has_entries());
                built.for_each(|it| it.is_stale |= spoils_all || it.entries == entries);
            }
            Flaw::Constraint(oid) => {
                self.checks.iter_mut().for_each(|it| it.validated &= it.oid != oid);
                self.foreign_keys.iter_mut().for_each(|it| it.validated &= it.oid != oid);
            }
            Flaw::Null(_) | Flaw::Misplaced | Flaw::Unreadable => {}
        }
    }

    /// Has it audited again, unless it was found sound.
    pub(crate) fn forget_flaws(&mut self) {
        self.audit.take_if(|it| !it.flaws.is_empty());
    }

    /// `None` if it has been mended, or will be by the next write.
    fn describe_flaw(&self, flaw: Flaw) -> Option<String> {
        match flaw {
            Flaw::Index(entries) => {
                let index = self.indexes.iter().find(|it| it.entries == entries && it.is_stale)?;
                index.unique.then(|| format!("may repeat a key of {}", quote(&index.name)))
            }
            Flaw::Constraint(oid) => {
                let broken = self.constraints().find(|it| it.oid() == oid && !it.is_validated())?;
                Some(format!("break constraint {}", quote(broken.name())))
            }
            Flaw::Null(id) => {
                let column = self.columns.iter().find(|it| it.id == id && it.not_null)?;
                Some(format!("have nulls in column {}", quote(&column.name)))
            }
            Flaw::Misplaced => self.parent().map(|_| "belong in another partition".into()),
            Flaw::Unreadable => Some("could not be checked".into()),
        }
    }

    /// For a statement that uses it.
    pub(crate) fn warning_of_flaws(&self, catalog: &Catalog) -> Option<Notice> {
        let flaws = self.audit.iter().flat_map(|it| &it.flaws);
        let found = Vec::from_iter(flaws.filter_map(|&it| self.describe_flaw(it)));
        if found.is_empty() {
            return None;
        }
        let table = format!("{}.{}", quote(&catalog.schema(self.schema).name), quote(&self.name));
        let message = format!(
            "an earlier release has left rows in table {table} that {}",
            found.join(", and that ")
        );
        let hint = format!(
            "Mend those rows, and validate any such constraint. REINDEX TABLE {table} then has the table checked again."
        );
        Some(Notice::warning(SqlState::WARNING, message).with_hint(hint))
    }
}
