//! `pg_catalog` and `information_schema`: tables that are computed from the [`Catalog`] as they are
//! read, and the functions and casts that go with them. Nothing of them is stored or kept for a
//! tenant. A new table is one entry, such as
//!
//! ```text
//! each(2604, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", pg_attrdef)
//! ```
//!
//! A view that is a query over others goes in `views.txt`, and a table without rows in `empty.txt`.
//!
//! A column that is declared with `= value` is the same in every row, and the rows leave it out.
//!
//! A statement that reads what a change of the schema could alter relies on the catalog's head
//! (C1 and C2 in `crate::context`), which puts it wholly before or after every such change.
//! Only a question about one relation or schema computes and locks less (`by_name`).
//!
//! Left out: the types `aclitem`, `pg_node_tree` and `xid`, for which
//! `text` and `oid` stand in.
//!
//! [`Catalog`]: crate::catalog::Catalog

mod access;
mod administration;
mod body;
mod builtin;
mod by_name;
mod class;
mod definition;
mod dependency;
mod derived;
mod domain;
mod explicit;
mod extension_function;
mod fields;
mod function;
mod information_schema;
pub mod monitoring;
mod name;
mod operator;
mod operator_class;
mod operator_tables;
pub mod outdated_rows;
mod partitioning;
mod privilege;
mod procedure_oids;
mod relation;
pub mod replication;
mod routine;
mod row_type;
pub mod spelling;
mod trigger;
mod types;
mod view;

use futures::future::BoxFuture;
use rookery_budget::Lazy;
use rookery_value::{Error, Result, Settings, Type, Value, text};

pub(crate) use access::explode;
pub use builtin::{PROCEDURES, procedure};
pub use class::{Class, Names, is_system_schema, split_name};
pub(crate) use derived::Derived;
pub use extension_function::{oid_of_extension_function, oid_of_operator_function};
pub use fields::Field;
pub use function::functions;
pub use name::{depends_on_catalog, has_names, is_named};
pub use operator_class::{admit_class, has_default_class};
pub use partitioning::subtable_condition;
use row_type::relation_of;

use crate::Context;
use crate::catalog::{Entry, Oid};
use crate::plan::{Rows, RowsKey};

pub const PG_CATALOG: Oid = Oid(11);
pub const INFORMATION_SCHEMA: Oid = Oid(13000);
const SCHEMAS: [(Oid, &str); 2] =
    [(PG_CATALOG, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")];
/// The oid that the database is shown with. pgAdmin hides one below [`Oid::FIRST_USER`], as the stored one is.
const SHOWN_DATABASE: Oid = Oid((1 << 30) - 1);
/// From here up, PostgreSQL too has its views.
const FIRST_VIEW: Oid = Oid(12000);

/// PostgreSQL has these tables, and we do not. A star stands for any ending.
const ABSENT: &str = "\
    pg_backend_memory_contexts pg_config pg_cursors pg_file_settings pg_hba_file_rules pg_ident_file_mappings \
    pg_largeobject pg_prepared_statements pg_replication_origin_status pg_shadow pg_shmem_allocations pg_stat* pg_timezone_abbrevs";
/// Functions without arguments that give the rows of a view.
const VIEW_FUNCTIONS: [(&str, &str); 2] = [
    ("pg_show_all_settings", "pg_settings"),
    ("pg_available_extensions", "pg_available_extensions"),
];

static TABLES: Lazy<Vec<SystemTable>> = Lazy::new(|| {
    let lists = [
        builtin::tables,
        access::tables,
        operator_class::tables,
        operator_tables::tables,
        types::tables,
        relation::tables,
        partitioning::tables,
        routine::tables,
        trigger::tables,
        dependency::tables,
        information_schema::tables,
        monitoring::tables,
        replication::tables,
    ];
    let mut tables: Vec<_> =
        lists.iter().flat_map(|list| list()).chain(empty_tables()).chain(views()).collect();
    tables.sort_by_key(|table| table.oid);
    assert!(tables.is_sorted_by(|a, b| a.oid < b.oid), "two system tables have one oid");
    tables
});

pub struct SystemTable {
    pub oid: Oid,
    pub name: &'static str,
    pub columns: Vec<SystemColumn>,
    body: Body,
}

pub struct SystemColumn {
    pub name: &'static str,
    pub ty: Type,
    constant: Option<Value>,
}

#[derive(Clone, Copy)]
enum Body {
    /// Rows that no change of the schema alters.
    Fixed(fn(&Context<'_>, &mut Sheet)),
    Whole(fn(&Context<'_>, &mut Sheet)),
    /// The rows that each relation gives.
    Each(fn(&Context<'_>, Class<'_>, &mut Sheet)),
    /// Rows that have to be waited for.
    Live(for<'a> fn(&'a mut Context<'_>, &'a mut Sheet) -> BoxFuture<'a, Result<()>>),
    /// A query over other system tables.
    Query(&'static str),
}

fn fixed(
    oid: u32,
    name: &'static str,
    columns: &'static str,
    fill: fn(&Context<'_>, &mut Sheet),
) -> SystemTable {
    SystemTable::new(oid, name, columns, Body::Fixed(fill))
}

fn whole(
    oid: u32,
    name: &'static str,
    columns: &'static str,
    fill: fn(&Context<'_>, &mut Sheet),
) -> SystemTable {
    SystemTable::new(oid, name, columns, Body::Whole(fill))
}

fn each(
    oid: u32,
    name: &'static str,
    columns: &'static str,
    fill: fn(&Context<'_>, Class<'_>, &mut Sheet),
) -> SystemTable {
    SystemTable::new(oid, name, columns, Body::Each(fill))
}

fn query(oid: u32, name: &'static str, columns: &'static str, sql: &'static str) -> SystemTable {
    SystemTable::new(oid, name, columns, Body::Query(sql))
}

/// The error for a name that was not found, if it is unsupported and not misspelt.
pub fn refusal(schema: &str, name: &str) -> Option<Error> {
    is_absent(schema, name).then(|| Error::unsupported(format!("the system table {name}")))
}

fn is_absent(schema: &str, name: &str) -> bool {
    let is_meant = |entry: &str| {
        entry.strip_suffix('*').map_or(name == entry, |start| name.starts_with(start))
    };
    let is_index = name.starts_with("pg_") && name.ends_with("_index");
    schema == "information_schema"
        || schema == "pg_toast"
        || matches!(schema, "" | "pg_catalog") && (ABSENT.split(' ').any(is_meant) || is_index)
}

fn empty_tables() -> impl Iterator<Item = SystemTable> {
    include_str!("empty.txt").split("\n\n").skip(1).map(|paragraph| {
        let (heading, columns) = paragraph.split_once('\n').expect(paragraph);
        let (oid, name) = heading.split_once(' ').expect(heading);
        fixed(oid.parse().expect(heading), name, columns, |_, _| {})
    })
}

/// Each one's query is given the declared types, and its null columns.
fn views() -> impl Iterator<Item = SystemTable> {
    include_str!("views.txt").split("\n\n").skip(1).map(|paragraph| {
        let (heading, rest) = paragraph.split_once('\n').expect(paragraph);
        let (oid, name) = heading.split_once(' ').expect(heading);
        let (columns, sql) = rest.split_at(rest.find("\nSELECT").expect(heading));
        let view = query(oid.parse().expect(heading), name, columns, "");
        let (mut outputs, mut given) = (Vec::new(), Vec::new());
        for SystemColumn { name, ty, constant } in &view.columns {
            given.extend(constant.is_none().then(|| format!("\"{name}\"")));
            let value = given.last().filter(|_| constant.is_none()).map_or("NULL", |it| it);
            outputs.push(format!("{value}::\"{}\"", ty.name()));
        }
        let names = format!("({})", given.join(", ")).replace("()", "");
        let sql = format!("SELECT {} FROM ({sql}) it {names}", outputs.join(", "));
        SystemTable { body: Body::Query(sql.leak()), ..view }
    })
}

fn table_named(name: &str) -> Option<&'static SystemTable> {
    TABLES.iter().find(|it| it.name == name)
}

/// The view whose rows a call of this function gives.
pub fn view_of_function(path: &[&str]) -> Option<&'static SystemTable> {
    let (["pg_catalog", name] | [name]) = path else { return None };
    table_named(VIEW_FUNCTIONS.iter().find(|it| it.0 == *name)?.1)
}

impl SystemTable {
    pub fn is_view(&self) -> bool {
        self.oid >= FIRST_VIEW
    }

    fn new(oid: u32, name: &'static str, columns: &'static str, body: Body) -> SystemTable {
        let column = |declaration: &'static str| {
            let words: Vec<_> = declaration.split_whitespace().collect();
            let ty = Type::from_name(words[1]).expect(declaration);
            let constant = words.get(3).map(|&constant| match constant {
                "null" => Value::Null,
                _ => text::parse(constant.trim_matches('\''), ty, &Settings::default())
                    .expect(declaration),
            });
            SystemColumn { name: words[0], ty, constant }
        };
        SystemTable { oid: Oid(oid), name, columns: columns.split(',').map(column).collect(), body }
    }

    pub fn schema(&self) -> Oid {
        if self.oid > INFORMATION_SCHEMA { INFORMATION_SCHEMA } else { PG_CATALOG }
    }

    /// The rows that one entry gives.
    fn fill_from(&self, context: &Context<'_>, entry: &Entry, sheet: &mut Sheet) {
        if let Body::Each(fill) = self.body
            && (self.schema() == PG_CATALOG || information_schema::is_shown(context, entry.oid()))
        {
            entry.shown_relations().for_each(|one| fill(context, Class::Own(one), sheet));
        }
    }

    /// What to bind in its place, if it is defined by a query.
    pub fn query(&self) -> Option<&'static str> {
        if let Body::Query(sql) = self.body { Some(sql) } else { None }
    }
}

/// Each row ends with the table's own oid, which is the hidden column `tableoid`.
impl Rows for &'static SystemTable {
    fn name(&self) -> &str {
        self.name
    }

    fn keys(&self) -> Vec<RowsKey> {
        self.row_keys()
    }

    fn reads_catalog(&self) -> bool {
        matches!(self.body, Body::Whole(_) | Body::Each(_))
    }

    fn with<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        key: &'a RowsKey,
        value: &'a Value,
    ) -> BoxFuture<'a, Result<Vec<Vec<Value>>>> {
        Box::pin(async move { self.rows_with(context, key, value).await })
    }

    /// What is built in comes first, and then one entry of the catalog at a time.
    fn batch<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        position: &'a mut u32,
    ) -> BoxFuture<'a, Result<Option<Vec<Vec<Value>>>>> {
        Box::pin(async move {
            let mut sheet = Sheet { table: self, rows: Vec::new() };
            match (self.body, std::mem::replace(position, 1)) {
                (Body::Fixed(fill) | Body::Whole(fill), 0) => fill(context, &mut sheet),
                (Body::Live(fill), 0) => fill(context, &mut sheet).await?,
                (Body::Each(fill), 0) => {
                    TABLES.iter().for_each(|table| fill(context, Class::System(table), &mut sheet));
                }
                (Body::Each(_), last) => {
                    context.kv.yield_now().await;
                    let Some(entry) = context.catalog().entry_after(Oid(last)) else {
                        return Ok(None);
                    };
                    self.fill_from(context, entry, &mut sheet);
                    *position = entry.oid().0;
                }
                _ => return Ok(None),
            }
            Ok(Some(sheet.rows))
        })
    }
}

/// The rows of a system table, as they are written.
struct Sheet {
    table: &'static SystemTable,
    rows: Vec<Vec<Value>>,
}

impl Sheet {
    /// Replaces these columns of the last row.
    fn amend(&mut self, columns: &str, values: impl IntoIterator<Item = Value>) {
        for (name, value) in columns.split(' ').zip(values) {
            let position = self.table.columns.iter().position(|it| it.name == name).expect(name);
            self.rows.last_mut().expect("one was pushed")[position] = value;
        }
    }

    fn push(&mut self, values: impl IntoIterator<Item = Value>) {
        let mut values = values.into_iter();
        let cells = self.table.columns.iter().map(|column| {
            column.constant.clone().or_else(|| values.next()).expect("a row has every column")
        });
        self.rows.push(cells.chain([self.table.oid.into()]).collect());
        assert!(values.next().is_none(), "a row of {} is too long", self.table.name);
    }
}

/// An array of values, from anything that converts to one.
macro_rules! values {
    ($($value:expr),* $(,)?) => { [$(rookery_value::Value::from($value)),*] };
}
use values;

impl From<Oid> for Value {
    fn from(oid: Oid) -> Value {
        oid.0.into()
    }
}
