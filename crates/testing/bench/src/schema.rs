//! A database's tables as its catalog shows them, and random layouts that fit them.

use std::io;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Map, Value, json};

use crate::wire::{Row, Wire};

const COLUMNS: &str = "
    select attrelid::regclass, quote_ident(attname), format_type(atttypid, null), concat(attgenerated, attidentity, relkind)
    from pg_attribute join pg_class on pg_class.oid = attrelid
    where relkind in ('r', 'p') and not relispartition and relname !~ '^subtable' and relpersistence <> 't' and attnum > 0 and not attisdropped
        and relnamespace = (select oid from pg_namespace where nspname = current_schema())
    order by relname, attnum";
const CONSTRAINTS: &str = "
    select conrelid::regclass, conname, contype, pg_get_constraintdef(oid) from pg_constraint
        where conparentid = 0 and connamespace = (select oid from pg_namespace where nspname = current_schema())
    order by conname, 1";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Schema {
    pub tables: Vec<Table>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Table {
    pub name: String,
    pub is_partitioned: bool,
    pub columns: Vec<Column>,
    pub constraints: Vec<String>,
    /// The columns of its primary key and of each unique constraint.
    pub keys: Vec<Vec<String>>,
    pub references: Vec<Reference>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    pub name: String,
    pub ty: String,
    pub is_generated: bool,
    pub is_identity: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Reference {
    pub name: String,
    pub columns: Vec<String>,
    pub parent: String,
    pub parent_columns: Vec<String>,
}

impl Schema {
    /// The tables of the session's current schema.
    pub fn read(wire: &mut Wire) -> io::Result<Schema> {
        let mut tables: Vec<Table> = Vec::new();
        for [table, name, ty, generated] in wire.rows(COLUMNS)?.into_iter().map(cells) {
            if tables.last().is_none_or(|last| last.name != table) {
                tables.push(Table {
                    name: table,
                    is_partitioned: generated.contains('p'),
                    ..Table::default()
                });
            }
            let column = Column {
                name,
                ty,
                is_generated: generated.contains('s'),
                is_identity: generated.contains('d'),
            };
            tables.last_mut().expect("it was just added").columns.push(column);
        }
        for [table, name, kind, definition] in wire.rows(CONSTRAINTS)?.into_iter().map(cells) {
            let Some(table) = tables.iter_mut().find(|it| it.name == table) else { continue };
            table.constraints.push(name.clone());
            // As in `FOREIGN KEY (a, b) REFERENCES parent(c, d) ON DELETE CASCADE`.
            let pieces: Vec<_> = definition.split(['(', ')']).collect();
            let list = |at: usize| pieces[at].split(", ").map(str::to_owned).collect();
            match kind.as_str() {
                "p" | "u" => table.keys.push(list(1)),
                "f" => table.references.push(Reference {
                    name,
                    columns: list(1),
                    parent: pieces[2].trim_start_matches(" REFERENCES ").to_owned(),
                    parent_columns: list(3),
                }),
                _ => {}
            }
        }
        Ok(Schema { tables })
    }

    pub fn table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    /// A declaration for `rookery db split --layout` that draws on every kind of placement and map.
    pub fn random_layout(&self, partitions: u8, dice: &mut impl Rng) -> Value {
        let mut tables = Map::new();
        let mut waiting: Vec<_> = self.tables.iter().collect();
        while !waiting.is_empty() {
            let is_placed = |it: &Reference| waiting.iter().all(|table| table.name != it.parent);
            let next = waiting.iter().position(|table| table.references.iter().all(is_placed));
            let table = waiting.remove(next.unwrap_or(0));
            let can_lead = |it: &&Reference| {
                tables.get(&it.parent).is_some_and(|it| it != "copied")
                    && self.table(&it.parent).is_some_and(|it| !it.is_partitioned)
            };
            let parents: Vec<_> = table.references.iter().filter(can_lead).collect();
            let placement = match (parents.choose(dice), dice.random_range(0..10)) {
                (Some(parent), 0..6) => json!({ "with_parent": parent.name }),
                (_, 6) | (None, 0) => json!("copied"),
                (_, 7) => json!({ "whole": dice.random_range(0..partitions) }),
                (_, 8) => continue,
                _ => table.by_own_columns(dice).unwrap_or(json!("copied")),
            };
            tables.insert(table.name.clone(), placement);
        }
        let mut at =
            |value: i32| json!({"values": [value], "partition": dice.random_range(0..partitions)});
        let map =
            json!({"rule": {"ranges": [at(0), at(2), at(4), at(10)]}, "families": [at(1), at(5)]});
        json!({ "tables": tables, "maps": { "numbers": map } })
    }
}

impl Table {
    fn by_own_columns(&self, dice: &mut impl Rng) -> Option<Value> {
        let can_place = |it: &&Column| it.ty != "json" && !it.name.starts_with('"');
        let columns: Vec<_> = self.columns.iter().filter(can_place).collect();
        // Early columns are more often in a key.
        let columns = if dice.random() { &columns[..columns.len().min(2)] } else { &columns };
        let count = if dice.random_bool(0.8) { 1 } else { 2 };
        let chosen: Vec<_> = columns.choose_multiple(dice, count).collect();
        let is_number = matches!(chosen.first()?.ty.as_str(), "smallint" | "integer" | "bigint");
        let map = (is_number && chosen.len() == 1 && dice.random()).then_some("numbers");
        let names: Vec<_> = chosen.iter().map(|column| &column.name).collect();
        Some(json!({"by": {"columns": names, "map": map}}))
    }
}

fn cells(row: Row) -> [String; 4] {
    std::array::from_fn(|at| row[at].clone().unwrap_or_default())
}
