//! From a layout that is declared by names to one that places each index.
//!
//! An index whose key holds its table's family is placed by that key, so that a lookup asks one
//! partition. Any other floats beside its row, except a unique one: that is hashed, because a new
//! entry must be shown absent wherever it could be, and so that should be one place. One
//! that starts with the key of a floating parent goes under that parent.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{ColumnId, Transaction};
use rookery_layout::{
    self as layout, Declaration, DeclaredFamily, DeclaredMap, DeclaredPlacement, DeclaredRule,
    Family, FamilyMap, Field, KeyColumn, PartitionId, Placement, Rule, Scheme, Slot,
};
use rookery_value::key::{self, Order};
use rookery_value::{Error, Result, Settings, SqlState, Type, text};

use crate::catalog::{Catalog, Entry, ForeignKey, Index, Oid, Table, row};
use crate::error::KvResult;
use crate::system::Names;

/// Where a table's rows go, once its names are known.
#[derive(Clone)]
enum Home<'a> {
    By { columns: Vec<ColumnId>, map: usize },
    WithParent(&'a ForeignKey),
    Copied,
    Whole(Slot),
}

struct Resolver<'a> {
    catalog: &'a Catalog,
    declaration: &'a Declaration,
    partitions: usize,
    /// The maps in use, each with its name and the types of its families.
    maps: Vec<(Option<&'a str>, Vec<Type>, FamilyMap)>,
    homes: BTreeMap<Oid, Home<'a>>,
}

/// The scheme over `partitions` that `declaration` means in the committed catalog.
pub async fn resolve_layout(
    kv: &mut dyn Transaction,
    declaration: &Declaration,
    partitions: Vec<PartitionId>,
) -> Result<Scheme> {
    let (_, rows) = kv.read_catalog().await.sql()?;
    scheme(&Catalog::decode(&rows)?, declaration, partitions)
}

fn scheme(
    catalog: &Catalog,
    declaration: &Declaration,
    partitions: Vec<PartitionId>,
) -> Result<Scheme> {
    let (maps, homes) = Default::default();
    let mut resolver = Resolver { catalog, declaration, partitions: partitions.len(), maps, homes };
    for (name, placement) in &declaration.tables {
        let table = resolver.table(name)?;
        let home = resolver.home(table, placement)?;
        if resolver.homes.insert(table.oid, home).is_some() {
            return refuse(format!("table {name} is listed twice"));
        }
    }
    // A subtable goes as its nearest ancestor does, unless it is listed itself.
    let mut listed = declaration
        .tables
        .iter()
        .map(|(name, it)| Ok((resolver.table(name)?.oid, it)))
        .collect::<Result<Vec<_>>>()?;
    listed.sort_by_key(|it| std::cmp::Reverse(catalog.ancestors(it.0).count()));
    for (oid, placement) in listed {
        for subtable in catalog.descendants(oid) {
            if !resolver.homes.contains_key(&subtable.oid) {
                let home = resolver.home(subtable, placement)?;
                resolver.homes.insert(subtable.oid, home);
            }
        }
    }
    while resolver.inherit()? {}
    let mut scheme = Scheme::hashed(partitions);
    for (&oid, home) in &resolver.homes {
        let table = catalog.table(oid);
        if let Home::WithParent(key) = home
            && catalog.table(key.parent).is_partitioned()
        {
            let (child, parent) = (&table.name, &catalog.table(key.parent).name);
            return refuse(format!(
                "table {child} can be with the partitioned table {parent} only if it has the columns which that is placed by"
            ));
        }
        scheme.placements.insert(table.rows, resolver.place_rows(table, home));
        let entries =
            table.secondary().map(|it| (it.entries, resolver.place_entries(table, it, home)));
        scheme.placements.extend(entries);
    }
    resolver.put_under_parents(&mut scheme);
    scheme.maps = resolver.maps.into_iter().map(|(.., map)| map).collect();
    scheme.check().or_else(refuse)?;
    Ok(scheme)
}

impl<'a> Resolver<'a> {
    fn table(&self, name: &str) -> Result<&'a Arc<Table>> {
        let search_path = ["public".to_owned()];
        let names = Names::of_stored_text(self.catalog, &search_path);
        match self.catalog.entry(names.oid_named(name, Type::Regclass)?) {
            Some(Entry::Table(table)) => Ok(table),
            _ => refuse(format!("{name} is not a table")),
        }
    }

    fn home(&mut self, table: &'a Table, placement: &'a DeclaredPlacement) -> Result<Home<'a>> {
        Ok(match placement {
            DeclaredPlacement::Copied => Home::Copied,
            DeclaredPlacement::Whole(slot) => Home::Whole(self.slot(*slot)?),
            DeclaredPlacement::By { columns, .. } if columns.is_empty() => {
                return refuse(format!("table {} is placed by no columns", table.name));
            }
            DeclaredPlacement::By { columns: names, map } => {
                let column =
                    |name: &String| match table.position_of(name).map(|at| &table.columns[at]) {
                        Some(column) if column.ty.is_ordered() => Ok((column.id, column.ty)),
                        Some(column) => refuse(format!(
                            "rows cannot be placed by {name}, which is {}",
                            column.ty
                        )),
                        None => refuse(format!("table {} has no column {name}", table.name)),
                    };
                let (columns, types) = names.iter().map(column).collect::<Result<_>>()?;
                Home::By { columns, map: self.map(map.as_deref(), types)? }
            }
            DeclaredPlacement::WithParent(name) => {
                let parent = self.table(name).ok().map(|parent| parent.oid);
                // A table that was attached may have another name for its parent's key.
                let is_named = |(table, key): (&Table, Oid)| {
                    table.foreign_keys.iter().any(|it| it.oid == key && it.name == *name)
                };
                let is_meant = |key: &&ForeignKey| {
                    self.catalog.lineage(table, key.oid).any(is_named) || Some(key.parent) == parent
                };
                match table.foreign_keys.iter().filter(is_meant).collect::<Vec<_>>()[..] {
                    [key] => Home::WithParent(key),
                    [] => {
                        return refuse(format!(
                            "table {} has no foreign key to {name}",
                            table.name
                        ));
                    }
                    _ => {
                        let table = &table.name;
                        return refuse(format!(
                            "table {table} has several foreign keys to {name}: name one"
                        ));
                    }
                }
            }
        })
    }

    /// Gives children their parents' homes, where they have the columns to find them by themselves.
    /// Says whether any did, since their own children may then follow.
    fn inherit(&mut self) -> Result<bool> {
        let mut inherited = Vec::new();
        for (&child, home) in &self.homes {
            let Home::WithParent(key) = home else { continue };
            let own = |id: &ColumnId| {
                Some(key.columns[key.parent_columns.iter().position(|it| it == id)?])
            };
            match self.homes.get(&key.parent) {
                Some(Home::Whole(slot)) => inherited.push((child, Home::Whole(*slot))),
                Some(Home::By { columns, map }) => {
                    let columns = columns.iter().map(own).collect::<Option<_>>();
                    inherited
                        .extend(columns.map(|columns| (child, Home::By { columns, map: *map })));
                }
                Some(Home::Copied) => {
                    let child = &self.catalog.table(child).name;
                    return refuse(format!(
                        "table {child} cannot be with its parent, which is copied"
                    ));
                }
                Some(Home::WithParent(_)) | None => {}
            }
        }
        let any = !inherited.is_empty();
        self.homes.extend(inherited);
        Ok(any)
    }

    /// The position in the scheme of the map of that name, for families of these types.
    fn map(&mut self, name: Option<&'a str>, types: Vec<Type>) -> Result<usize> {
        let Some(position) = self.maps.iter().position(|(known, ..)| *known == name) else {
            let even = DeclaredMap::default();
            let declared = match name.map(|name| (name, self.declaration.maps.get(name))) {
                None => &even,
                Some((_, Some(declared))) => declared,
                Some((name, None)) => return refuse(format!("there is no map called {name}")),
            };
            let map = self.family_map(declared, &types)?;
            self.maps.push((name, types, map));
            return Ok(self.maps.len() - 1);
        };
        let encoded_as = |ty: &Type| match ty {
            _ if ty.is_integer() => Type::Int8,
            _ if ty.is_string() => Type::Text,
            _ => *ty,
        };
        match name {
            Some(name)
                if !types
                    .iter()
                    .map(encoded_as)
                    .eq(self.maps[position].1.iter().map(encoded_as)) =>
            {
                refuse(format!(
                    "the tables that use map {name} are placed by columns of different types"
                ))
            }
            _ => Ok(position),
        }
    }

    fn family_map(&self, declared: &DeclaredMap, types: &[Type]) -> Result<FamilyMap> {
        let rule = match &declared.rule {
            None => Rule::Buckets((0..self.partitions).map(|slot| Slot(slot as u8)).collect()),
            Some(DeclaredRule::Buckets(slots)) => {
                Rule::Buckets(slots.iter().map(|&slot| self.slot(slot)).collect::<Result<_>>()?)
            }
            Some(DeclaredRule::Ranges(starts)) => {
                let mut starts =
                    starts.iter().map(|it| self.family(it, types)).collect::<Result<Vec<_>>>()?;
                if !starts.is_sorted_by(|one, next| one.0 < next.0) {
                    return refuse("the ranges of a map must be in ascending order");
                }
                starts.iter_mut().take(1).for_each(|(start, _)| start.clear());
                Rule::Ranges(starts.into_iter().map(|(start, slot)| (start.into(), slot)).collect())
            }
        };
        if declared.families.iter().any(|family| family.values.len() < types.len()) {
            return refuse("a family in a map has fewer values than its tables have columns");
        }
        let families = declared
            .families
            .iter()
            .map(|it| self.family(it, types))
            .collect::<Result<Vec<_>>>()?;
        Ok(FamilyMap { table: layout::Table::new(families.into_iter()), rule })
    }

    fn family(&self, declared: &DeclaredFamily, types: &[Type]) -> Result<(Family, Slot)> {
        if declared.values.len() > types.len() {
            return refuse("a family in a map has more values than its tables have columns");
        }
        let mut family = Family::new();
        for (literal, &ty) in declared.values.iter().zip(types) {
            let ty = if ty.is_integer() { Type::Int8 } else { ty };
            key::encode(
                &self.catalog.ranked(text::parse(&literal.0, ty, &Settings::default())?, ty)?,
                Order::ASCENDING,
                &mut family,
            );
        }
        Ok((family, self.slot(declared.partition)?))
    }

    fn slot(&self, slot: Slot) -> Result<Slot> {
        if usize::from(slot.0) >= self.partitions {
            let (named, count) = (slot.0, self.partitions);
            return refuse(format!(
                "there is no partition {named} among {count}, which are counted from 0"
            ));
        }
        Ok(slot)
    }

    /// A child's indexes that start with the foreign key that it follows, if its parent floats.
    fn put_under_parents(&self, scheme: &mut Scheme) {
        let mut children: Vec<_> = self.homes.keys().map(|&oid| self.catalog.table(oid)).collect();
        children.sort_by_key(|table| scheme.depth(table.rows));
        for table in children {
            let Placement::WithParent { parent, columns } = scheme.placement(table.rows).clone()
            else {
                continue;
            };
            let starts_so = |index: &&Index| {
                let parts = index.key_parts().iter().map(|part| (part.column(), row::order(part)));
                parts
                    .take(columns.len())
                    .eq(columns.iter().map(|it| (Some(it.column), it.field.order)))
            };
            let fields = columns.iter().map(|column| column.field).collect();
            let under = Placement::UnderParent { parent, fields, table: table.rows };
            if scheme.placement(parent).can_be_parent() {
                let indexes = table.indexes.iter().filter(starts_so);
                scheme.placements.extend(indexes.map(|index| (index.entries, under.clone())));
            }
        }
    }

    fn place_rows(&self, table: &Table, home: &Home) -> Placement {
        match home {
            Home::Copied => Placement::Copied,
            Home::Whole(slot) => Placement::Whole(*slot),
            Home::By { columns, map } => table
                .clustered()
                .and_then(|index| by_key(table, index, columns, *map))
                .unwrap_or_else(|| {
                    let columns = columns.iter().map(|&id| key_column(table, id, Order::ASCENDING));
                    Placement::ByColumns { columns: columns.collect(), map: *map }
                }),
            Home::WithParent(key) => {
                let indexes = &self.catalog.table(key.parent).indexes;
                let index = indexes.iter().find(|index| index.oid == key.parent_index);
                let index = index.expect("a foreign key keeps its parent's index alive");
                let columns = index.parts.iter().filter_map(|part| {
                    let at = key.parent_columns.iter().position(|&id| Some(id) == part.column())?;
                    Some(key_column(table, key.columns[at], row::order(part)))
                });
                Placement::WithParent { parent: index.entries, columns: columns.collect() }
            }
        }
    }

    fn place_entries(&self, table: &Table, index: &Index, home: &Home) -> Placement {
        // Children go beside the entry that their foreign key names, so it must be beside its row.
        let is_followed =
            |home: &Home| matches!(home, Home::WithParent(key) if key.parent_index == index.oid);
        match home {
            Home::Copied | Home::Whole(_) => self.place_rows(table, home),
            Home::By { columns, map } if let Some(keyed) = by_key(table, index, columns, *map) => {
                keyed
            }
            _ if index.is_keyed_by_parts(false) && !self.homes.values().any(is_followed) => {
                Placement::Hashed
            }
            _ => Placement::WithRow { table: table.rows },
        }
    }
}

/// The placement by an index's key, if all of `columns` are in it, ahead of any expression.
fn by_key(table: &Table, index: &Index, columns: &[ColumnId], map: usize) -> Option<Placement> {
    let position =
        |&id: &ColumnId| index.key_parts().iter().position(|part| part.column() == Some(id));
    let family: Vec<usize> = columns.iter().map(position).collect::<Option<_>>()?;
    let leading = index.parts[..=*family.iter().max()?].iter();
    let fields =
        leading.map(|part| Some(key_column(table, part.column()?, row::order(part)).field));
    Some(Placement::ByKey { fields: fields.collect::<Option<_>>()?, family, map })
}

fn key_column(table: &Table, column: ColumnId, order: Order) -> KeyColumn {
    KeyColumn { column, field: Field { ty: table.column(column).ty, order } }
}

fn refuse<T>(reason: impl Into<String>) -> Result<T> {
    Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, reason))
}
