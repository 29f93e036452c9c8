//! Keeping expressions and queries as SQL text, and keeping that text true.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rookery_function::{Volatility, quote_identifier};
use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState};
use serde_json::Value as Json;

use super::editor::Editor;
use crate::bind::Clause;
use crate::catalog::{ColumnDefault, Formula, Oid, PartSource, Table};
use crate::expr::{Expr, relation_oid};
use crate::tree;

const PREFIX: &str = "SELECT ";

impl Editor<'_, '_> {
    /// Checks an expression over a table's row, and gives it as text and bound.
    pub fn formula(
        &self,
        table: &Arc<Table>,
        node: &Node,
        clause: Clause,
    ) -> Result<(Formula, Expr)> {
        let mut binder = self.binder();
        binder.add_table(table, None);
        let expr = match clause {
            Clause::Check => binder.condition(node, clause)?,
            _ => binder.expr(node, clause)?,
        };
        if !binder.finish()?.parameters.is_empty() {
            return Err(Error::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
        }
        if clause != Clause::Default && !expr.is_pure() {
            return Err(Error::unsupported("a function with effects in a constraint or an index"));
        }
        let select = deparse(tree::select_of([node.clone()]))?;
        let mut columns = Vec::new();
        let sql = rewrite_columns(select.strip_prefix(PREFIX).unwrap_or(&select), |name| {
            columns.extend(table.position_of(name).map(|position| table.columns[position].id));
            name.to_owned()
        })?;
        columns.sort_unstable();
        columns.dedup();
        let (sql, sequences) = self.pin_sequences(&sql)?;
        Ok((Formula { sql, columns, sequences }, expr))
    }

    /// Replaces the name in each `nextval('name')` with an oid, which no rename can change.
    fn pin_sequences(&self, sql: &str) -> Result<(String, Vec<Oid>)> {
        let mut text = format!("{PREFIX}{sql}");
        let tree = as_json(&rookery_syntax::parse(&text)?.tree)?;
        let calls = nodes_of_kind(&tree, "FuncCall").into_iter();
        let calls = calls.filter(|call| last_name(&call["funcname"]) == Some("nextval"));
        let literals = calls.filter_map(|call| {
            let argument = &call["args"][0]["node"];
            let bare = argument.get("TypeCast").map_or(argument, |cast| &cast["arg"]["node"]);
            let literal = &bare["AConst"];
            Some((literal["location"].as_u64()? as usize, literal["val"]["Sval"]["sval"].as_str()?))
        });
        let mut sequences = Vec::new();
        for (start, name) in literals.collect::<BTreeSet<_>>().into_iter().rev() {
            let written = format!("'{}'", name.replace('\'', "''"));
            if text[start..].starts_with(&written) {
                let oid = relation_oid(&self.catalog, self.context.search_path(), name)?;
                text.replace_range(start..start + written.len(), &format!("'{}'", oid.0));
                sequences.push(oid);
            }
        }
        Ok((text.split_off(PREFIX.len()), sequences))
    }
}

pub fn require_immutable(expr: &Expr, message: &str) -> Result<()> {
    if expr.volatility() != Volatility::Immutable {
        return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
    }
    Ok(())
}

pub fn deparse(select: ast::SelectStmt) -> Result<String> {
    let text = NodeEnum::SelectStmt(Box::new(select)).deparse(Default::default());
    text.map_err(|error| Error::unsupported(format!("keeping this expression ({error})")))
}

/// Renames a column in every formula of a table.
pub fn rename_column(table: &mut Table, position: usize, new: &str) -> Result<()> {
    let id = table.columns[position].id;
    let old = std::mem::replace(&mut table.columns[position].name, new.to_owned());
    for formula in formulas(table).filter(|formula| formula.columns.contains(&id)) {
        formula.sql =
            rewrite_columns(&formula.sql, |name| if name == old { new } else { name }.into())?;
    }
    Ok(())
}

pub fn formulas(table: &mut Table) -> impl Iterator<Item = &mut Formula> {
    let defaults = table.columns.iter_mut().filter_map(|column| match &mut column.default {
        Some(ColumnDefault::Expression(formula) | ColumnDefault::Generated(formula)) => {
            Some(formula)
        }
        _ => None,
    });
    let indexed = table.indexes.iter_mut().flat_map(|index| {
        let parts = index.parts.iter_mut().filter_map(|part| match &mut part.source {
            PartSource::Expression(formula) => Some(formula),
            PartSource::Column(_) => None,
        });
        parts.chain(&mut index.predicate)
    });
    defaults.chain(indexed).chain(table.checks.iter_mut().map(|check| &mut check.condition))
}

/// The schema and name of everything that a query reads from. Some may be its own WITH queries.
pub fn relation_names(select: &ast::SelectStmt) -> Result<Vec<(String, String)>> {
    let tree = as_json(select)?;
    let text = |name: &Json, field: &str| name[field].as_str().unwrap_or_default().to_owned();
    let names = nodes_of_kind(&tree, "RangeVar").into_iter();
    Ok(names.map(|name| (text(name, "schemaname"), text(name, "relname"))).collect())
}

/// Replaces each reference to a column, qualified or not, with the bare name that `rename` gives.
fn rewrite_columns(sql: &str, mut rename: impl FnMut(&str) -> String) -> Result<String> {
    let mut text = format!("{PREFIX}{sql}");
    let tree = as_json(&rookery_syntax::parse(&text)?.tree)?;
    let mut references = Vec::new();
    for reference in nodes_of_kind(&tree, "ColumnRef") {
        let name = last_name(&reference["fields"]);
        let name = name.ok_or_else(|| Error::unsupported("a whole row in a stored expression"))?;
        references.push((tree::given(reference["location"].as_u64())? as usize, name));
    }
    references.sort_unstable();
    references.dedup();
    for (start, name) in references.into_iter().rev() {
        text.replace_range(dotted_name_at(&text, start), &quote_identifier(&rename(name)));
    }
    Ok(text.split_off(PREFIX.len()))
}

fn last_name(path: &Json) -> Option<&str> {
    path.as_array()?.last()?["node"]["String"]["sval"].as_str()
}

fn dotted_name_at(text: &str, start: usize) -> Range<usize> {
    let mut quoted = false;
    let length = text[start..].find(|c: char| {
        quoted ^= c == '"';
        !(quoted || c.is_ascii_alphanumeric() || !c.is_ascii() || "\"._$".contains(c))
    });
    start..length.map_or(text.len(), |length| start + length)
}

/// The tree's own walker skips many kinds of node, and its serialization none.
fn as_json(tree: &impl serde::Serialize) -> Result<Json> {
    serde_json::to_value(tree).map_err(|error| Error::internal(error.to_string()))
}

fn nodes_of_kind<'a>(tree: &'a Json, kind: &str) -> Vec<&'a Json> {
    let (mut found, mut unseen) = (Vec::new(), vec![tree]);
    while let Some(node) = unseen.pop() {
        match node {
            Json::Array(items) => unseen.extend(items),
            Json::Object(fields) => {
                found.extend(fields.get(kind));
                unseen.extend(fields.values());
            }
            _ => {}
        }
    }
    found
}
