//! Asking the catalog about one relation or schema, without computing or locking all the rest.
//!
//! A scan whose conditions fix a name or an oid makes only those rows, and takes a predicate lock in place of the head.
//! A change of the schema takes the locks of all that it bears on. Like the head, it does so only as it commits.
//!
//! - A scan that reads only what an object keeps for as long as it has its name locks that *name*, in every schema.
//!   A migration tool asks so whether its own table exists, and keeps that transaction open while its
//!   other connection commits a migration, which would otherwise wait for it for ever.
//! - Any other locks the relation's *description*, by its name or its oid. A change of a relation bears on its own, and on those
//!   of all that mention it or a namesake. Any other change, such as of a type or a role, bears on all.

use std::collections::BTreeSet;

use rookery_kv::{Access, IndexId, Wait};
use rookery_runtime::format::Format;
use rookery_value::{Result, Value};

use super::{Body, Class, Sheet, SystemTable, TABLES};
use crate::Context;
use crate::catalog::{Catalog, Entry, Name, Oid, Relation, Security};
use crate::error::KvResult;
use crate::plan::RowsKey;

/// Of each table, the columns that a lock on the name covers. The name's own comes first.
const COVERED: [(&str, &[&str]); 2] = [
    ("pg_class", &["relname", "oid", "relnamespace", "relowner", "relkind", "relpersistence"]),
    ("pg_namespace", &["nspname", "oid", "nspowner", "nspacl"]),
];

/// Of each table, the columns that have the name or the oid of a relation of the very entry that gives the row.
const DESCRIBED: [(&str, &[&str]); 16] = [
    ("pg_class", &["oid", "relname"]),
    ("pg_attribute", &["attrelid"]),
    ("pg_attrdef", &["adrelid"]),
    ("pg_index", &["indexrelid", "indrelid"]),
    ("pg_sequence", &["seqrelid"]),
    ("pg_policy", &["polrelid"]),
    ("pg_rewrite", &["ev_class"]),
    ("tables", &["table_name"]),
    ("columns", &["table_name"]),
    ("views", &["table_name"]),
    ("table_constraints", &["table_name"]),
    ("key_column_usage", &["table_name"]),
    ("table_privileges", &["table_name"]),
    ("role_table_grants", &["table_name"]),
    ("triggers", &["event_object_table"]),
    ("pg_constraint", &["conrelid"]),
];

/// A change that bears on more descriptions than this locks them all at once.
const DESCRIPTIONS_MAX: usize = 256;

impl SystemTable {
    /// The narrowest lock comes first.
    pub(super) fn row_keys(&self) -> Vec<RowsKey> {
        let positions = |tables: &[(&str, &[&str])]| {
            let names = tables.iter().filter(|it| it.0 == self.name).flat_map(|it| it.1);
            Vec::from_iter(
                names.filter_map(|&it| self.columns.iter().position(|own| own.name == it)),
            )
        };
        let covered = positions(&COVERED);
        let by_name =
            covered.first().map(|&column| RowsKey { column, covers: Some(covered.clone()) });
        let described =
            positions(&DESCRIBED).into_iter().map(|column| RowsKey { column, covers: None });
        by_name.into_iter().chain(described).collect()
    }

    pub(super) async fn rows_with(
        &'static self,
        context: &mut Context<'_>,
        key: &RowsKey,
        value: &Value,
    ) -> Result<Vec<Vec<Value>>> {
        let oid = value.as_int().map(|it| Oid(it as u32));
        match (value.as_str(), oid) {
            (None, None) => return Ok(Vec::new()),
            (Some(name), _) if key.covers.is_some() => {
                context.rely_on_names([Name::in_any_schema(name)]).await?;
            }
            // A node of an earlier release does not lock descriptions. The constraints of domains have no relation.
            _ if context.session.format() < Format::TWELVE || oid == Some(Oid(0)) => {
                context.rely_on(&[Oid::HEAD]).await?;
            }
            (name, oid) => {
                let own = name.map(Name::description).or(oid.map(Name::description_by_oid));
                context.rely_on_names(own.into_iter().chain([Name::all_descriptions()])).await?;
            }
        }
        let (context, mut sheet) = (&*context, Sheet { table: self, rows: Vec::new() });
        let catalog = context.catalog();
        match self.body {
            Body::Each(fill) => {
                let is_meant = |it: &&SystemTable| {
                    value.as_str() == Some(it.name)
                        || oid.is_some_and(|oid| [it.oid, Oid(0)].contains(&oid))
                };
                TABLES
                    .iter()
                    .filter(is_meant)
                    .for_each(|it| fill(context, Class::System(it), &mut sheet));
                let entries = match (value.as_str(), oid) {
                    (Some(name), _) => catalog.entries_named(name),
                    (_, oid) => oid
                        .and_then(|it| catalog.relation(it))
                        .map(Relation::entry)
                        .into_iter()
                        .collect(),
                };
                let entries = entries.into_iter().filter_map(|it| catalog.entry(it));
                entries.for_each(|entry| self.fill_from(context, entry, &mut sheet));
            }
            Body::Whole(fill) => fill(context, &mut sheet),
            _ => unreachable!("{} has no rows by name", self.name),
        }
        sheet.rows.retain(|row| row[key.column] == *value);
        Ok(sheet.rows)
    }
}

impl Context<'_> {
    /// Locks each name and each description that `edits` have made other than it is in `committed`.
    pub(crate) async fn lock_changed_names(
        &mut self,
        committed: &Catalog,
        edits: &BTreeSet<Oid>,
    ) -> Result<()> {
        let (old, new) = (holders(committed, edits), holders(self.catalog(), edits));
        let changed = old.symmetric_difference(&new).map(|it| Name::in_any_schema(it.0));
        // Owners and grants are covered too.
        let regranted =
            self.catalog().securities().filter(|it| edits.contains(&Security::entry_of(it.object)));
        let regranted = holders(self.catalog(), &regranted.map(|it| it.object).collect());
        let mut changed = BTreeSet::from_iter(
            changed.chain(regranted.iter().map(|it| Name::in_any_schema(it.0))),
        );
        if self.session.format() >= Format::TWELVE {
            let described = descriptions([committed, self.catalog()], edits);
            changed.extend(described.unwrap_or_else(|| vec![Name::all_descriptions()]));
        }
        if let Some(spread) = self.kv.spread() {
            let keys = changed.iter().map(Name::key).collect();
            return spread.lock_copies(IndexId::NAMES, keys).await.sql();
        }
        for name in changed {
            self.kv.lock(IndexId::NAMES, &name.key(), Access::EXCLUSIVE, Wait::Yes).await.sql()?;
        }
        Ok(())
    }
}

/// Those that `edits` bear on, unless that may be any.
fn descriptions(versions @ [old, new]: [&Catalog; 2], edits: &BTreeSet<Oid>) -> Option<Vec<Name>> {
    let both = |oid: Oid| versions.into_iter().filter_map(move |it| it.entry(oid));
    let mut affected = BTreeSet::new();
    for entry in edits.iter().flat_map(|&oid| both(oid)) {
        let object = if let Entry::Security(it) = entry { it.object } else { entry.oid() };
        match both(object).next()? {
            Entry::Table(_) | Entry::View(_) | Entry::Sequence(_) => _ = affected.insert(object),
            // One that comes or goes, as a session's temporary one does, is empty then.
            Entry::Schema(_) if both(object).count() == 1 => {}
            _ => return None,
        }
    }
    let relations = |oids: &BTreeSet<Oid>| {
        Vec::from_iter(oids.iter().flat_map(|&oid| both(oid)).flat_map(Entry::relations))
    };
    let parents = |entry: &Entry| match entry {
        Entry::Table(table) => Vec::from_iter(table.foreign_keys.iter().map(|key| key.parent)),
        _ => Vec::new(),
    };
    // A parent shows that it has children.
    let referenced = Vec::from_iter(affected.iter().flat_map(|&oid| both(oid)).flat_map(parents));
    // A name is shown with its schema once a namesake hides it.
    let namesakes = relations(&affected).into_iter().flat_map(|it| new.entries_named(it.name()));
    affected.extend(Vec::from_iter(namesakes));
    let mut mentioned = affected.clone();
    mentioned.retain(|&oid| old.entry(oid).is_some());
    while !mentioned.is_empty() && affected.len() <= DESCRIPTIONS_MAX {
        let oids = BTreeSet::from_iter(relations(&mentioned).into_iter().map(Relation::oid));
        let mentions = |entry: &&Entry| {
            let quoted = Vec::from_iter(entry.stored_sql().iter().flat_map(|it| it.quoted_oids()));
            [entry.supports(), parents(entry), quoted].concat().iter().any(|it| oids.contains(it))
        };
        let others = new.entries().filter(|it| !affected.contains(&it.oid()));
        mentioned = others
            .filter(|it| it.relations().next().is_some())
            .filter(mentions)
            .map(Entry::oid)
            .collect();
        affected.extend(&mentioned);
    }
    affected.extend(referenced);
    let both_ways =
        |it: Relation<'_>| [Name::description(it.name()), Name::description_by_oid(it.oid())];
    let names = Vec::from_iter(relations(&affected).into_iter().flat_map(both_ways));
    (mentioned.is_empty() && names.len() <= DESCRIPTIONS_MAX).then_some(names)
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
