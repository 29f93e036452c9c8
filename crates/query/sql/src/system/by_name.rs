//! Asking `pg_class` or `pg_namespace` for one name, without locking the whole catalog.
//!
//! A migration tool asks whether its own table exists, and keeps that transaction open while its
//! other connection commits a migration. Had the question read the whole catalog, that commit would
//! wait for it for ever. So a scan that fixes the name, and reads only what an object keeps for as long
//! as it has that name, locks just the name, in every schema. A change of the schema takes the same
//! lock for each name that it gives, takes away or moves. Like the head, it does so only as it commits.

use std::collections::BTreeSet;

use rookery_kv::{Access, IndexId, Wait};
use rookery_value::{Result, Value};

use super::{Body, Class, Sheet, SystemTable, TABLES};
use crate::Context;
use crate::catalog::{Catalog, Entry, Name, Oid};
use crate::error::KvResult;

/// Of each table, the columns that a lock on the name covers. The name's own comes first.
const COVERED: [(&str, &[&str]); 2] = [
    ("pg_class", &["relname", "oid", "relnamespace", "relowner", "relkind", "relpersistence"]),
    ("pg_namespace", &["nspname", "oid", "nspowner", "nspacl"]),
];

impl SystemTable {
    /// The positions of those columns, or none if it is not such a table.
    pub(super) fn covered_by_name(&self) -> Vec<usize> {
        let names = COVERED.iter().filter(|it| it.0 == self.name).flat_map(|it| it.1);
        names.filter_map(|&name| self.columns.iter().position(|it| it.name == name)).collect()
    }

    pub(super) async fn rows_named(
        &'static self,
        context: &mut Context<'_>,
        name: &str,
    ) -> Result<Vec<Vec<Value>>> {
        context.rely_on_name(Name::in_any_schema(name)).await?;
        let (context, mut sheet) = (&*context, Sheet { table: self, rows: Vec::new() });
        match self.body {
            Body::Each(fill) => {
                let own =
                    context.catalog().entries().flat_map(Entry::shown_relations).map(Class::Own);
                let all = TABLES.iter().map(Class::System).chain(own);
                all.filter(|it| it.name() == name).for_each(|it| fill(context, it, &mut sheet));
            }
            Body::Whole(fill) => fill(context, &mut sheet),
            _ => unreachable!("{} has no rows by name", self.name),
        }
        let column = self.covered_by_name()[0];
        sheet.rows.retain(|row| row[column].as_str() == Some(name));
        Ok(sheet.rows)
    }
}

impl Context<'_> {
    /// Locks each name whose holders among `edits` are not what they are in `committed`.
    pub(crate) async fn lock_changed_names(
        &mut self,
        committed: &Catalog,
        edits: &BTreeSet<Oid>,
    ) -> Result<()> {
        let (old, new) = (holders(committed, edits), holders(self.catalog(), edits));
        let changed = old.symmetric_difference(&new).map(|it| Name::in_any_schema(it.0));
        // Owners and grants are covered too.
        let regranted = self
            .catalog()
            .securities()
            .filter(|it| edits.contains(&crate::catalog::Security::entry_of(it.object)));
        let regranted = holders(self.catalog(), &regranted.map(|it| it.object).collect());
        let changed = changed.chain(regranted.iter().map(|it| Name::in_any_schema(it.0)));
        for name in BTreeSet::from_iter(changed) {
            self.kv.lock(IndexId::NAMES, &name.key(), Access::EXCLUSIVE, Wait::Yes).await.sql()?;
        }
        Ok(())
    }
}

/// The name, oid and schema of each relation and schema of these entries.
fn holders<'a>(catalog: &'a Catalog, entries: &BTreeSet<Oid>) -> BTreeSet<(&'a str, Oid, Oid)> {
    let mut holders = BTreeSet::new();
    for entry in entries.iter().filter_map(|&oid| catalog.entry(oid)) {
        holders.extend(entry.relations().map(|it| (it.name(), it.oid(), it.schema())));
        if let Entry::Schema(schema) = entry {
            holders.insert((&*schema.name, schema.oid, Oid::HEAD));
        }
    }
    holders
}
