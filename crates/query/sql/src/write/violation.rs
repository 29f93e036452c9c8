//! Broken constraints, in PostgreSQL's words and with the fields that drivers read.

use rookery_function::quote_identifier;
use rookery_value::{Error, Result, SqlState, Type, Value, text};

use super::IndexWriter;
use crate::Context;
use crate::catalog::{Check, Column, PartSource, Table};

const SHOWN_BYTES_MAX: usize = 64;

pub fn on_table(error: Error, context: &Context<'_>, table: &Table) -> Error {
    error.with_schema(&context.catalog().schema(table.schema).name).with_table(&table.name)
}

pub fn null(context: &Context<'_>, table: &Table, column: &Column) -> Error {
    let message = format!(
        "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
        column.name, table.name
    );
    let error = Error::new(SqlState::NOT_NULL_VIOLATION, message).with_column(&column.name);
    on_table(error, context, table)
}

pub fn check(context: &Context<'_>, table: &Table, check: &Check) -> Error {
    let message = format!(
        "new row for relation \"{}\" violates check constraint \"{}\"",
        table.name, check.name
    );
    let error = Error::new(SqlState::CHECK_VIOLATION, message).with_constraint(&check.name);
    on_table(error, context, table)
}

pub fn with_row(error: Error, context: &Context<'_>, table: &Table, values: &[Value]) -> Error {
    let shown = table.columns.iter().zip(values).map(|(column, value)| {
        let mut text = show(context, value, column.ty);
        if text.len() > SHOWN_BYTES_MAX {
            text.truncate(text.floor_char_boundary(SHOWN_BYTES_MAX));
            text.push_str("...");
        }
        text
    });
    context.disclose(
        error,
        table,
        format!("Failing row contains ({}).", shown.collect::<Vec<_>>().join(", ")),
    )
}

pub fn duplicate(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    values: &[Value],
) -> Result<Error> {
    let name = &index.index.name;
    let message = format!("duplicate key value violates unique constraint \"{name}\"");
    let detail = format!("{} already exists.", describe_key(context, table, index, values)?);
    let error = context.disclose(Error::new(SqlState::UNIQUE_VIOLATION, message), table, detail);
    Ok(on_table(error.with_constraint(name), context, table))
}

/// `Key (a, b)=(1, 2)`, for a row's entry in an index.
pub fn describe_key(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    values: &[Value],
) -> Result<String> {
    let mut parts = Vec::new();
    for (part, expr) in index.index.parts.iter().zip(&index.parts) {
        let name = match &part.source {
            PartSource::Column(id) => quote_identifier(&table.column(*id).name).to_string(),
            PartSource::Expression(formula) => formula.as_index_part(),
        };
        let value = expr.eval_row(context, values)?;
        parts.push((name, show(context, &value, expr.ty)));
    }
    Ok(key(parts.into_iter()))
}

pub fn key(parts: impl Iterator<Item = (String, String)>) -> String {
    let (names, values): (Vec<_>, Vec<_>) = parts.unzip();
    format!("Key ({})=({})", names.join(", "), values.join(", "))
}

pub fn show(context: &Context<'_>, value: &Value, ty: Type) -> String {
    match value {
        Value::Null => "null".into(),
        _ => text::to_string(value, ty, context.session.settings()),
    }
}

/// NEST-3, in `crate::routine`.
pub fn already_modified(verb: &str) -> Error {
    let message = format!(
        "tuple to be {verb} was already modified by an operation triggered by the current command"
    );
    let hint = "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.";
    Error::new(SqlState::TRIGGERED_DATA_CHANGE_VIOLATION, message).with_hint(hint)
}

pub fn move_beneath_a_key() -> Error {
    let message = "cannot move tuple across partitions when a non-root ancestor of the source partition is directly referenced in a foreign key";
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_hint("Update the table that the foreign key points at, or define the key on the table that you update.")
}

pub fn upsert_moves() -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, "invalid ON UPDATE specification").with_detail(
        "The result tuple would appear in a different partition than the original tuple.",
    )
}
