//! Functions that tools for administration call.

use rookery_value::Value;

use super::class::Class;
use super::function::{class, oid};
use super::information_schema::writable_columns;
use super::{relation, table_named};
use crate::Context;
use crate::expr::Effect;

/// The bits of `pg_relation_is_updatable` for UPDATE, INSERT and DELETE.
const ALL_COMMANDS: i32 = 4 | 8 | 16;

pub fn functions() -> Vec<Effect> {
    vec![
        Effect::of_catalog("pg_relation_is_updatable(regclass, bool) -> int4", |a, c| {
            let is_writable = class(a, c).is_some_and(|it| writable(c, it).contains(&true));
            Ok(if is_writable { ALL_COMMANDS } else { 0 }.into())
        }),
        Effect::of_catalog("pg_column_is_updatable(regclass, int2, bool) -> bool", |a, c| {
            let is_writable = |class: Class<'_>| {
                let numbers = class.attributes(c).into_iter().map(|it| Value::from(it.number));
                numbers.zip(writable(c, class)).any(|it| it.1 && it.0 == a[1])
            };
            Ok(class(a, c).is_some_and(is_writable).into())
        }),
        Effect::of_catalog("pg_stat_get_live_tuples(oid) -> int8", |a, c| {
            Ok(class(a, c).map_or(0, |it| relation::size(c, it).rows).into())
        }),
        Effect::lookup("pg_stat_get_dead_tuples(oid) -> int8", |_, _| Ok(Value::Null)),
        Effect::of_catalog("pg_describe_object(oid, oid, int4) -> text", |a, c| {
            let column = a[2].as_int().and_then(|it| it.try_into().ok()).unwrap_or(i16::MAX);
            Ok(super::dependency::describe(c.names(), (oid(&a[0]), oid(&a[1]), column))?.into())
        }),
        // No node is a standby.
        Effect::lookup("pg_is_wal_replay_paused() -> bool", |_, _| Ok(false.into())),
        Effect::lookup("pg_last_xact_replay_timestamp() -> timestamptz", |_, _| Ok(Value::Null)),
        Effect::lookup("_pg_truetypid(record, record) -> oid", |a, _| {
            Ok(beneath_domain(a, "atttypid", "typbasetype"))
        }),
        Effect::lookup("_pg_truetypmod(record, record) -> int4", |a, _| {
            Ok(beneath_domain(a, "atttypmod", "typtypmod"))
        }),
    ]
}

/// For each of its columns.
fn writable(context: &Context<'_>, class: Class<'_>) -> Vec<bool> {
    match class.kind() {
        "r" | "p" => vec![true; class.attributes(context).len()],
        _ => writable_columns(context, class),
    }
}

/// Takes a row of `pg_attribute` and one of `pg_type`. For any other rows it is null.
fn beneath_domain(rows: &[Value], of_column: &str, of_domain: &str) -> Value {
    let field = |at: usize, table, name| {
        let columns = &table_named(table)?.columns;
        let Value::Record(fields, _) = &rows[at] else { return None };
        let found = columns.iter().zip(fields.iter()).find(|it| it.0.name == name);
        found.filter(|(column, field)| column.ty == field.0).map(|it| it.1.1.clone())
    };
    match field(1, "pg_type", "typtype") == Some("d".into()) {
        true => field(1, "pg_type", of_domain).into(),
        false => field(0, "pg_attribute", of_column).into(),
    }
}
