//! The catalog of a backup: what it would be if every session had ended, and nothing dangling.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{IndexId, Pair, SequenceId, SequenceRule, Transaction};
use rookery_value::Result;

use super::dependency::{Object, users_of_missing};
use crate::catalog::{Catalog, Entry, Enumeration, Oid, Schema, Table, is_temporary};
use crate::kv_error;

/// Of the temporary schemas that a backup keeps. No session's has such a name, so an order to drop
/// them is harmless however late it comes.
const LEFTOVER_PREFIX: &str = "pg_temp_restored_";

/// Takes the temporary schemas out of a catalog's rows, with all that is in them and all that depends
/// on that, or on anything else that is missing. Returns the indexes that are no longer needed.
///
/// A restore does this too, since backups of format 1 kept what depended on temporary objects.
pub fn remove_temporary(rows: &mut Vec<Pair>) -> Result<BTreeSet<IndexId>> {
    let whole = Catalog::decode(rows)?;
    let is_passing = |schema: Oid| matches!(whole.entry(schema), Some(Entry::Schema(it)) if is_temporary(&it.name));
    let goes = |entry: &&Entry| match entry {
        Entry::Schema(schema) => is_passing(schema.oid),
        Entry::Extension(extension) => is_passing(extension.schema),
        Entry::Collation(collation) => is_passing(collation.schema),
        _ => entry.names().first().is_some_and(|&(schema, _)| is_passing(schema)),
    };
    let mut catalog = whole.clone();
    whole.entries().filter(goes).for_each(|entry| catalog.remove(entry.oid()));

    spare_what_shapes_rows(&whole, &mut catalog);
    catalog.forget_unpublished();

    let parents = catalog.tables().flat_map(|table| &table.foreign_keys).map(|key| key.parent);
    let wanted: BTreeSet<_> = catalog.entries().flat_map(Entry::supports).chain(parents).collect();
    let missing = wanted.into_iter().filter(|&oid| catalog.entry(oid).is_none());
    let mut users: BTreeSet<_> = missing.flat_map(|oid| users_of_missing(&catalog, oid)).collect();
    for table in whole.tables().filter(|table| !is_passing(table.schema)) {
        spare_key(table, &mut catalog, &mut users);
    }
    let keyless = catalog.erase(&catalog.with_dependents(&Vec::from_iter(users)).0);
    assert!(keyless.is_empty(), "the columns of a key stay, with their types");

    catalog.forget_orphaned_grants();
    let head = rows.iter().find(|(key, _)| *key == Oid::HEAD.key()).cloned();
    let has_row = |oid: &Oid| *oid != Oid::PUBLIC || rows.iter().any(|row| row.0 == oid.key());
    let entries = catalog.entries().map(Entry::oid).filter(has_row);
    let entries = entries.filter_map(|oid| Some((oid.key().to_vec(), catalog.encode(oid)?)));
    *rows = head.into_iter().chain(entries).collect();

    let stores =
        |catalog: &Catalog| BTreeSet::from_iter(catalog.tables().flat_map(|it| it.stores()));
    Ok(&stores(&whole) - &stores(&catalog))
}

/// Those of the indexes that [`remove_temporary`] returns which belong to temporary tables. The others may yet
/// outlast what they depend on.
pub fn temporary_stores(rows: &[Pair]) -> Result<BTreeSet<IndexId>> {
    let (catalog, unused) = (Catalog::decode(rows)?, remove_temporary(&mut rows.to_vec())?);
    let is_passing = |schema: Oid| matches!(catalog.entry(schema), Some(Entry::Schema(it)) if is_temporary(&it.name));
    let stores = catalog.tables().filter(|it| is_passing(it.schema)).flat_map(|it| it.stores());
    Ok(stores.filter(|it| unused.contains(it)).collect())
}

/// The indexes that a catalog's tables keep.
pub fn stores(rows: &[Pair]) -> Result<BTreeSet<IndexId>> {
    Ok(Catalog::decode(rows)?.tables().flat_map(|it| it.stores()).collect())
}

/// The counter and the rule of each sequence in the catalog with these rows.
pub fn sequence_rules(rows: &[Pair]) -> Result<Vec<(SequenceId, SequenceRule)>> {
    let rule = |entry: &Entry| match entry {
        Entry::Sequence(sequence) => Some((sequence.counter, sequence.rule)),
        _ => None,
    };
    Ok(Catalog::decode(rows)?.entries().filter_map(rule).collect())
}

/// A schema that [`spare_what_shapes_rows`] left to be dropped.
pub struct Leftover {
    pub name: String,
    /// For if it cannot be dropped. No schema had this name.
    pub permanent_name: String,
}

pub(super) fn is_leftover(schema: &str) -> bool {
    schema.starts_with(LEFTOVER_PREFIX)
}

/// Only a database that is being restored has any.
pub async fn leftover_schemas(kv: &mut dyn Transaction) -> Result<Vec<Leftover>> {
    let (_, rows) = kv.read_catalog().await.map_err(kv_error)?;
    let catalog = Catalog::decode(&rows)?;
    let taken: BTreeSet<_> = catalog.schemas().map(|schema| &schema.name).collect();
    let free = (1u32..).map(|number| format!("restored_{number}")).filter(|it| !taken.contains(it));
    let names = taken.iter().filter(|name| is_leftover(name)).map(|name| name.to_string());
    Ok(names.zip(free).map(|(name, permanent_name)| Leftover { name, permanent_name }).collect())
}

/// Rows are copied under their keys, so a column of such a key cannot go. If a backup of format 1 has lost
/// its enum, one without labels joins the table. Values carry their own.
fn spare_key(table: &Table, catalog: &mut Catalog, doomed: &mut BTreeSet<Object>) {
    let Some(key) = table.clustered() else { return };
    let mut columns: Vec<_> = key.inputs().chain(key.include.iter().copied()).collect();
    let formulas: Vec<_> = columns.iter().filter_map(|&id| table.column(id).generation()).collect();
    columns.extend(formulas.iter().flat_map(|formula| &formula.columns));
    for &id in &columns {
        if doomed.remove(&Object::Column(table.oid, id)) && table.column(id).generation().is_none()
        {
            doomed.insert(Object::Default(table.oid, id));
        }
    }
    let types = columns.iter().filter_map(|&id| table.column(id).ty.enumeration().map(Oid));
    for oid in types.chain(formulas.iter().flat_map(|formula| formula.enumerations())) {
        if catalog.entry(oid).is_none() {
            let (schema, name) = (table.schema, format!("pg_temp_type_{}", oid.0));
            let lost = Enumeration { oid, schema, name, labels: Vec::new(), comment: None };
            catalog.put(Entry::Enumeration(Arc::new(lost)));
        }
    }
}

/// Rows are copied as they are. So a temporary object stays, with all that it rests on, if dropping it would take
/// a lasting table's key or a lasting type's attribute. The restore drops it, and writes those rows again.
fn spare_what_shapes_rows(whole: &Catalog, lasting: &mut Catalog) {
    let shapes_rows = |object: &Object| match *object {
        _ if lasting.entry(object.entry()).is_none() => false,
        Object::Index(table, index) => {
            whole.table(table).clustered().is_some_and(|key| key.oid == index)
        }
        other => matches!(other, Object::Attribute(..)),
    };
    let must_stay = |&object: &Object| whole.with_dependents(&[object]).0.iter().any(shapes_rows);
    let mut used = BTreeSet::from_iter(lasting.entries().flat_map(Entry::supports));
    used.retain(|&oid| lasting.entry(oid).is_none());
    let used = used.into_iter().filter_map(|oid| Object::of_entry(whole.entry(oid)?));
    let mut unseen = Vec::from_iter(used.filter(must_stay).map(Object::entry));
    while let Some(oid) = unseen.pop() {
        match whole.entry(oid).filter(|_| lasting.entry(oid).is_none()) {
            Some(Entry::Schema(_)) => {
                let name = format!("{LEFTOVER_PREFIX}{}", oid.0);
                lasting.put(Entry::Schema(Arc::new(Schema { oid, name, comment: None })));
            }
            Some(entry) => {
                unseen.extend(entry.supports());
                lasting.put(entry.clone());
            }
            None => {}
        }
    }
}
