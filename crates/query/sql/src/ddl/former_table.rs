//! What functions see of a table while they compute its new rows: the table as it was, with its old rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_value::{Error, Result, SqlState};

use crate::Context;
use crate::catalog::{Catalog, Entry, Table};
use crate::execute::{Footprint, Snapshot};

/// If the statement fails while one is shown, its rollback brings the catalog back.
#[must_use]
pub struct FormerTable {
    shown: Arc<Table>,
    present: Arc<Table>,
    /// Keeps the table from being altered (NEST-5), and tells whether its old rows were written.
    watch: Arc<Snapshot>,
}

impl FormerTable {
    /// The transaction has just saved the table with new storage.
    pub fn show(context: &mut Context<'_>, former: &Arc<Table>) -> FormerTable {
        let present = context.catalog().table(former.oid).clone();
        let footprint = Footprint {
            is_cursor: false,
            tables: [former.oid].into(),
            indexes: vec![former.rows],
            has_all_indexes: false,
        };
        put(context, former.clone());
        FormerTable {
            shown: former.clone(),
            present,
            watch: context.state.snapshots.take(&footprint),
        }
    }

    /// Fails if a function has changed the table, since that change would go with the old rows.
    pub fn withdraw(self, context: &mut Context<'_>) -> Result<()> {
        if self.watch.has_images()
            || context.catalog().entry(self.present.oid) != Some(&Entry::Table(self.shown))
        {
            let message = format!(
                "cannot change \"{}\" from a function while it is being rewritten",
                self.present.name
            );
            return Err(Error::new(SqlState::OBJECT_IN_USE, message));
        }
        put(context, self.present);
        Ok(())
    }
}

fn put(context: &mut Context<'_>, table: Arc<Table>) {
    let (mut catalog, changed) = (Catalog::clone(context.catalog()), BTreeSet::from([table.oid]));
    catalog.put(Entry::Table(table));
    context.adopt(catalog, &changed);
}
