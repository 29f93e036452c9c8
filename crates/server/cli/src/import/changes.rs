//! Turning the source's changes into statements, and running those many at a time.

use anyhow::{Result, ensure};
use postgres::{Client, SimpleQueryMessage};
use postgres_protocol::escape::escape_literal;

use super::pgoutput::{Change, Value};
use super::source::{Column, Table};

const SCRIPT_BYTES: usize = 64 << 10;

/// Statements that are yet to be run, each of which must change one row.
#[derive(Default)]
pub struct Script<'a> {
    text: String,
    tables: Vec<&'a Table>,
}

fn literal(value: &Value) -> String {
    match value {
        Value::Text(text) => escape_literal(text),
        Value::Null | Value::Unchanged => "NULL".into(),
    }
}

fn joined(parts: impl Iterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(parts).join(separator)
}

fn insert(table: &Table, row: &[Value]) -> String {
    let columns = joined(table.columns.iter().map(|it| it.name.clone()), ", ");
    match joined(row.iter().map(literal), ", ") {
        _ if row.is_empty() => format!("INSERT INTO {} DEFAULT VALUES", table.name),
        values => format!(
            "INSERT INTO {} ({columns}) OVERRIDING SYSTEM VALUE VALUES ({values})",
            table.name
        ),
    }
}

/// Without a key, rows are compared as text, since not every type has an equality. That can
/// find too many: `(,)` is null, and a cast drops the blanks that end a `bpchar`.
fn condition(table: &Table, row: &[Value]) -> String {
    let identifying = table.columns.iter().zip(row).filter(|it| it.0.is_key || !table.has_key);
    let test = |(Column { name, ty, is_key, .. }, value): (&Column, &Value)| match value {
        Value::Null => format!("{name} IS NULL"),
        _ if *is_key => format!("{name} = {}", literal(value)),
        _ => format!("{name}::text = {}::{ty}::text", literal(value)),
    };
    if row.is_empty() { "true".into() } else { joined(identifying.map(test), " AND ") }
}

fn missing(table: &Table) -> String {
    format!(
        "{} lacks a row that the source has changed; give --cancel, and begin again",
        table.name
    )
}

impl<'a> Script<'a> {
    pub fn add(&mut self, target: &mut Client, table: &'a Table, change: Change) -> Result<()> {
        let name = &table.name;
        match change {
            Change::Insert(new) => self.push(target, table, &insert(table, &new)),
            Change::Delete(old) if table.has_key => self.push(
                target,
                table,
                &format!("DELETE FROM {name} WHERE {}", condition(table, &old)),
            ),
            Change::Delete(old) => self.replace(target, table, &old, None),
            Change::Update { old, new } => {
                let old = old.as_ref().unwrap_or(&new);
                let columns = table.columns.iter().zip(&new).zip(old);
                let may_differ = columns.filter(|&((it, new), old)| {
                    *new != Value::Unchanged && !(it.is_key && new == old)
                });
                let changed = Vec::from_iter(may_differ.map(|it| it.0));
                if !table.has_key || changed.iter().any(|it| it.0.is_always_identity) {
                    return self.replace(target, table, old, Some(&new));
                } else if changed.is_empty() {
                    return Ok(());
                }
                let settings = joined(
                    changed.iter().map(|(it, new)| format!("{} = {}", it.name, literal(new))),
                    ", ",
                );
                self.push(
                    target,
                    table,
                    &format!("UPDATE {name} SET {settings} WHERE {}", condition(table, old)),
                )
            }
        }
    }

    /// For what no UPDATE or DELETE can do. All rows that are found go, and all but the one that is meant are put back.
    fn replace(
        &mut self,
        target: &mut Client,
        table: &'a Table,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        self.run(target)?;
        // What is meant comes back too, since the settings here may write it otherwise than the source's did.
        let meant = table.columns.iter().zip(old).filter(|_| !table.has_key);
        let meant = meant.map(|(column, value)| format!("{}::{}", literal(value), column.ty));
        let own = table.columns.iter().map(|it| it.name.clone());
        let columns = joined(own.chain(meant).chain(["1".into()]), ", ");
        let removal = format!(
            "DELETE FROM {} WHERE {} RETURNING {columns}",
            table.name,
            condition(table, old)
        );
        let mut is_missing = true;
        for message in target.simple_query(&removal)? {
            let SimpleQueryMessage::Row(row) = message else { continue };
            let mut row = Vec::from_iter(
                (0..row.len() - 1).map(|it| row.get(it).map_or(Value::Null, Value::Text)),
            );
            let meant = row.split_off(table.columns.len());
            if (table.has_key || row == meant) && std::mem::take(&mut is_missing) {
                let Some(new) = new else { continue };
                row.iter_mut()
                    .zip(new)
                    .filter(|it| *it.1 != Value::Unchanged)
                    .for_each(|(old, new)| *old = *new);
            }
            self.push(target, table, &insert(table, &row))?;
        }
        ensure!(!is_missing, missing(table));
        Ok(())
    }

    pub fn empty(&mut self, target: &mut Client, table: &Table) -> Result<()> {
        self.run(target)?;
        // TRUNCATE is refused while checks are pending, as those of earlier commits may be.
        let command = if table.has_deferrable_constraint { "DELETE FROM" } else { "TRUNCATE" };
        Ok(target.batch_execute(&format!("{command} {}", table.name))?)
    }

    fn push(&mut self, target: &mut Client, table: &'a Table, statement: &str) -> Result<()> {
        self.text.extend([statement, ";\n"]);
        self.tables.push(table);
        if self.text.len() >= SCRIPT_BYTES { self.run(target) } else { Ok(()) }
    }

    pub fn run(&mut self, target: &mut Client) -> Result<()> {
        let Script { text, tables } = std::mem::take(self);
        if !tables.is_empty() {
            for (answer, table) in target.simple_query(&text)?.into_iter().zip(tables) {
                ensure!(matches!(answer, SimpleQueryMessage::CommandComplete(1)), missing(table));
            }
        }
        Ok(())
    }
}
