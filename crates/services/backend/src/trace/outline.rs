//! The catalog, as the cutter sees it.

use std::sync::Arc;

use rookery_kv::{ColumnId, IndexId, IndexSize};
use rookery_partitioner::folding::Kinship;
use rookery_partitioner::schema::{Column, Index, Link, Schema, Table};
use rookery_sql::catalog::{self, Catalog, ColumnDefault, Oid, row};
use rookery_value::Type;
use rustc_hash::FxHashMap;

/// Columns in no key, index or foreign key are traced only up to so many a table. Strings are more
/// often prose than names, and take more room.
const LOOSE_NUMBERS_MAX: usize = 12;
const LOOSE_STRINGS_MAX: usize = 3;

/// Its sizes are all zero.
pub(crate) fn outline(catalog: &Catalog) -> Schema {
    let numbers = catalog.tables().enumerate().map(|(at, table)| (table.oid, at)).collect();
    let mut of_roots = FxHashMap::default();
    let outlined = |own: &Arc<catalog::Table>| {
        let root = catalog.table(catalog.root_of(own.oid));
        let traced: &Vec<_> = of_roots.entry(root.oid).or_insert_with(|| key_like(catalog, root));
        table(
            catalog,
            &numbers,
            own,
            &Vec::from_iter(traced.iter().map(|&id| own.namesake(root, id))),
        )
    };
    Schema { tables: catalog.tables().map(outlined).collect() }
}

/// For each table of the outline.
pub(crate) fn kinships(catalog: &Catalog) -> Vec<Option<Kinship>> {
    let numbers: FxHashMap<_, _> =
        catalog.tables().enumerate().map(|(at, table)| (table.oid, at)).collect();
    let kinship = |table: &Arc<catalog::Table>| {
        let (mut bounds, mut own) = (Vec::new(), table.oid);
        for parent in catalog.ancestors(table.oid) {
            bounds.extend(parent.partitioning.as_ref().and_then(|it| it.bound_of(own)));
            own = parent.oid;
        }
        let is_related = table.is_partitioned() || table.parent().is_some();
        let bounds = (!table.is_partitioned()).then(|| rookery_runtime::format::encode(&bounds));
        is_related.then(|| Kinship { root: numbers[&own], bounds })
    };
    catalog.tables().map(kinship).collect()
}

fn table(
    catalog: &Catalog,
    numbers: &FxHashMap<Oid, usize>,
    table: &catalog::Table,
    traced: &[ColumnId],
) -> Table {
    let column = |it: &catalog::Column| {
        let is_serial =
            matches!(it.default, Some(ColumnDefault::Sequence(_) | ColumnDefault::Identity { .. }));
        Column { id: it.id, name: it.name.clone(), ty: it.ty, is_serial }
    };
    let columns =
        Vec::from_iter(table.columns.iter().filter(|it| traced.contains(&it.id)).map(column));
    let position = |id: ColumnId| columns.iter().position(|column| column.id == id);
    let index = |id: IndexId, parts: &[catalog::IndexPart]| {
        let parts = parts.iter().map_while(|it| Some((position(it.column()?)?, row::order(it))));
        Index { id, parts: parts.collect(), size: IndexSize::default() }
    };
    let mut indexes = vec![index(table.rows, table.clustered().map_or(&[], |key| &key.parts))];
    indexes.extend(table.secondary().map(|it| index(it.entries, it.key_parts())));
    let link = |key: &catalog::ForeignKey| {
        // A restore can have left a key whose parent is gone.
        let parent = *numbers.get(&key.parent)?;
        let primary = catalog.table(key.parent).clustered().filter(|it| it.oid == key.parent_index);
        let own = |theirs| key.columns.iter().zip(&key.parent_columns).find(|it| *it.1 == theirs);
        let columns = primary?.parts.iter().map(|part| position(*own(part.column()?)?.0));
        Some(Link { columns: columns.collect::<Option<_>>()?, parent })
    };
    let links = table.foreign_keys.iter().filter_map(link).collect();
    let name = match table.schema {
        Oid::PUBLIC => table.name.clone(),
        schema => format!("{}.{}", catalog.schema(schema).name, table.name),
    };
    Table { name, columns, indexes, links }
}

/// All the subtables of a table have the same.
fn key_like(catalog: &Catalog, table: &catalog::Table) -> Vec<ColumnId> {
    let mut ids = Vec::new();
    for own in catalog.tree_of(table.oid).into_iter().map(|it| catalog.table(it)) {
        let indexed = own.indexes.iter().flat_map(|it| &it.parts).filter_map(|part| part.column());
        let linked = own.foreign_keys.iter().flat_map(|key| key.columns.iter().copied());
        ids.extend(indexed.chain(linked).map(|id| table.namesake(own, id)));
    }
    ids.sort_unstable();
    ids.dedup();
    let loose = || table.columns.iter().filter(|column| !ids.contains(&column.id));
    let numbers = loose().filter(|it| it.ty.is_integer() || it.ty == Type::Uuid);
    let strings = loose().filter(|it| it.ty.is_string() && it.ty != Type::Bpchar);
    let loose = numbers.take(LOOSE_NUMBERS_MAX).chain(strings.take(LOOSE_STRINGS_MAX));
    ids.extend(loose.map(|column| column.id).collect::<Vec<_>>());
    ids
}
