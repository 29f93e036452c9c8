//! The catalog of a backup: what it would be if every session had ended, and nothing dangling.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{IndexId, Pair};
use rookery_value::Result;

use super::dependency::{Object, users_of_missing};
use crate::catalog::{Catalog, Entry, Enumeration, Oid, Table, is_temporary};

/// Takes the temporary schemas out of a catalog's rows, with all that is in them and all that depends
/// on that, or on anything else that is missing. Returns the indexes that are no longer needed.
///
/// A restore does this too, since backups of format 1 kept what depended on temporary objects.
pub fn remove_temporary(rows: &mut Vec<Pair>) -> Result<BTreeSet<IndexId>> {
    let whole = Catalog::decode(rows)?;
    let is_passing = |schema: Oid| is_temporary(&whole.schema(schema).name);
    let goes = |entry: &&Entry| match entry {
        Entry::Schema(schema) => is_passing(schema.oid),
        _ => entry.names().first().is_some_and(|&(schema, _)| is_passing(schema)),
    };
    let mut catalog = whole.clone();
    whole.entries().filter(goes).for_each(|entry| catalog.remove(entry.oid()));

    let parents = catalog.tables().flat_map(|table| &table.foreign_keys).map(|key| key.parent);
    let wanted: BTreeSet<_> = catalog.entries().flat_map(Entry::supports).chain(parents).collect();
    let missing = wanted.into_iter().filter(|&oid| catalog.entry(oid).is_none());
    let mut users: BTreeSet<_> = missing.flat_map(|oid| users_of_missing(&catalog, oid)).collect();
    for table in whole.tables().filter(|table| !is_passing(table.schema)) {
        spare_key(table, &whole, &mut catalog, &mut users);
    }
    let keyless = catalog.erase(&catalog.with_dependents(&Vec::from_iter(users)).0);
    assert!(keyless.is_empty(), "the columns of a key stay, with their types");

    let head = rows.iter().find(|(key, _)| *key == Oid::HEAD.key()).cloned();
    let has_row = |oid: &Oid| *oid != Oid::PUBLIC || rows.iter().any(|row| row.0 == oid.key());
    let entries = catalog.entries().map(Entry::oid).filter(has_row);
    let entries = entries.filter_map(|oid| Some((oid.key().to_vec(), catalog.encode(oid)?)));
    *rows = head.into_iter().chain(entries).collect();

    let stores =
        |catalog: &Catalog| BTreeSet::from_iter(catalog.tables().flat_map(|it| it.stores()));
    Ok(&stores(&whole) - &stores(&catalog))
}

/// Rows are copied under their keys, so a column of such a key cannot go. The enums that it needs
/// join its table instead, without their labels if those are lost. Values carry their own.
fn spare_key(table: &Table, whole: &Catalog, catalog: &mut Catalog, doomed: &mut BTreeSet<Object>) {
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
        let labels = match whole.entry(oid) {
            _ if catalog.entry(oid).is_some() => continue,
            Some(Entry::Enumeration(own)) => own.labels.clone(),
            _ => Vec::new(),
        };
        let (schema, name) = (table.schema, format!("pg_temp_type_{}", oid.0));
        let kept = Enumeration { oid, schema, name, labels, comment: None };
        catalog.put(Entry::Enumeration(Arc::new(kept)));
    }
}
