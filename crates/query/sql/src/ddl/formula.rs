//! Keeping expressions and queries as SQL text, and keeping that text true.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rookery_budget::{Reservation, checkpoint, reserve};
use rookery_function::{Volatility, quote_identifier};
use rookery_runtime::format::Format;
use rookery_syntax::Statement;
use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Type, Value, text};
use serde_json::Value as Json;

use super::editor::Editor;
use super::respell::Edits;
use crate::Context;
use crate::bind::{Binder, Bound, Clause, Survey, Usage};
use crate::catalog::{Entry, Form, Formula, Oid, Routine, StoredSql, Table};
use crate::expr::{Expr, Kind};
use crate::plan::TableRow;
use crate::tree::{self, each};

const PREFIX: &str = "SELECT ";
/// What a copy of a parse tree takes. As JSON, each node is a B-tree with room for eleven fields.
const JSON_BYTES_PER_NODE: usize = 640;
const DEPARSER_BYTES_PER_NODE: usize = 100;
const COPIED_BYTES_PER_BYTE: usize = 3;

impl Editor<'_, '_> {
    /// Checks an expression over a table's row, and gives it as text and as `bind` makes it.
    pub fn formula(
        &mut self,
        table: &Arc<Table>,
        node: &Node,
        bind: impl Fn(&mut Binder<'_>, &Node) -> Result<Expr>,
    ) -> Result<(Formula, Expr)> {
        let table = &self.marked_for(table, |binder| bind(binder, node));
        let bind_text = |binder: &mut Binder<'_>, text: &str| {
            binder.add_table(table, None);
            bind(binder, &parse_expression(&text[PREFIX.len()..])?)
        };
        let mut binder = self.binder();
        binder.add_table(table, None);
        bind(&mut binder, node)?;
        refuse_parameters(&binder.finish()?)?;
        let mut columns = BTreeSet::new();
        let text = rewrite_columns(restate(tree::select_of([node.clone()]))?, |name| {
            columns.extend(table.position_of(name).map(|position| table.columns[position].id));
            name.to_owned()
        })?;
        let survey = self.binder().surveying(|binder| bind_text(binder, &text));
        let (mut text, mut sequences) = self.pin(&text, survey)?;
        sequences.retain(|&oid| matches!(self.catalog.entry(oid), Some(Entry::Sequence(_))));
        let expr = bind_text(&mut self.binder(), &text)?;
        let (sql, columns) = (text.split_off(PREFIX.len()), columns.into_iter().collect());
        Ok((Formula { sql, columns, sequences }, expr))
    }

    /// CORRECTED-1. Marks the table if that changes the meaning of a new formula, and of none that it has.
    fn marked_for(
        &mut self,
        table: &Arc<Table>,
        bind: impl Fn(&mut Binder<'_>) -> Result<Expr>,
    ) -> Arc<Table> {
        if table.has_present_formulas || self.context.session.format() < Format::TWELVE {
            return table.clone();
        }
        let marked = Arc::new(Table { has_present_formulas: true, ..Table::clone(table) });
        let differs = |bind: &dyn Fn(&mut Binder<'_>, &TableRow) -> Result<Expr>| {
            let [former, present] = [table, &marked].map(|table| {
                let mut binder = self.binder();
                let row = binder.add_table(table, None);
                bind(&mut binder, &row).ok()
            });
            former != present
        };
        let generations = table.columns.iter().filter_map(|it| it.generation());
        let mut stored = generations.chain(table.indexes.iter().flat_map(|it| it.formulas()));
        if !differs(&|binder, _| bind(binder))
            || stored.any(|it| differs(&|binder, row| binder.formula(&it.sql, row, Clause::Index)))
        {
            return table.clone();
        }
        self.change_table(table.oid, |table| table.has_present_formulas = true);
        marked
    }

    /// An expression as it is stored, for one that is no formula of a table.
    pub fn stored_expression(&mut self, node: &Node, form: &Form<'_>) -> Result<String> {
        let text = restate(tree::select_of([node.clone()]))?;
        Ok(self.stored_statement(&text, form)?.split_off(PREFIX.len()))
    }

    /// `text` is as the deparser writes it.
    pub fn stored_statement(&mut self, text: &str, form: &Form<'_>) -> Result<String> {
        let survey = self.binder().for_form(form).surveying(|binder| binder.statement(form, text));
        Ok(self.pin(text, survey)?.0)
    }

    /// STORED-1. Respells a text so that it means for ever what it means now: a time with its zone, and
    /// a relation, a type, a schema or a function by its oid. Gives those of the relations too.
    fn pin(&mut self, text: &str, survey: Survey) -> Result<(String, Vec<Oid>)> {
        survey.outcome.clone()?;
        let (mut edits, mut relations, mut types) = (Edits::to(text), Vec::new(), BTreeSet::new());
        for (location, name) in &survey.literals {
            let (Kind::Constant(value), Ok(start)) = (&name.kind, usize::try_from(*location))
            else {
                continue;
            };
            let place = dotted_name_at(text, start);
            let last = || tree::given(crate::system::split_name(&text[place.clone()])?.pop());
            match (name.ty, value) {
                (ty, Value::Null) => {
                    types.insert(last()?);
                    edits.replace(place, ty.to_string());
                }
                (Type::Void, Value::Int(oid)) => {
                    let name =
                        format!("{}{oid}.{}", Routine::PINNED_SCHEMA, quote_identifier(&last()?));
                    edits.replace(place, name);
                }
                _ => {}
            }
        }
        edits.name_outputs(&survey, |name, is_reference| !is_reference && types.contains(name));
        edits.spell_literals(&survey, |literal| {
            let value = literal.eval_row(self.context, &[])?;
            let relation = value.as_int().filter(|_| literal.ty == Type::Regclass);
            relations.extend(relation.map(|oid| Oid(oid as u32)));
            Ok(Some(value))
        })?;
        Ok((edits.apply(), relations))
    }

    /// Has each `ON CONFLICT ON CONSTRAINT` that means `index` use the `new` name that it is about to get.
    pub(super) fn follow_arbiter(&mut self, index: Oid, new: &str) -> Result<()> {
        const CLAUSE: &str = "ON CONSTRAINT ";
        let catalog = self.catalog.clone();
        self.respell_all(|_, stored| {
            if !matches!(stored.form, Form::Statement(..)) || !stored.text.contains(CLAUSE) {
                return Ok(stored.text.to_owned());
            }
            let (survey, mut edits) = (stored.survey(&catalog), Edits::to(stored.text));
            for (start, _) in survey.located().filter(|it| *it.1 == Usage::Arbiter(index)) {
                edits.replace(
                    dotted_name_at(stored.text, start + CLAUSE.len()),
                    quote_identifier(new),
                );
            }
            Ok(edits.apply())
        })
    }

    /// STORED-3. Gives all stored SQL the text that `respell` does, whoever owns it.
    pub fn respell_all(
        &mut self,
        mut respell: impl FnMut(&mut Context<'_>, &StoredSql<'_>) -> Result<String>,
    ) -> Result<()> {
        let mut changed = Vec::new();
        for entry in self.catalog.entries() {
            changed.extend(entry.respelled(|stored| respell(self.context, stored))?);
        }
        self.permitted.extend(changed.iter().map(Entry::oid));
        changed.into_iter().for_each(|entry| self.catalog.put(entry));
        Ok(())
    }
}

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The collations that stored SQL has in COLLATE clauses.
pub fn collations_in(sql: &str) -> impl Iterator<Item = String> {
    sql.split(" COLLATE ")
        .skip(1)
        .filter_map(|rest| crate::system::split_name(&rest[dotted_name_at(rest, 0)]).ok()?.pop())
}

pub fn refuse_parameters(bound: &Bound) -> Result<()> {
    if !bound.parameters.is_empty() {
        return Err(Error::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
    }
    Ok(())
}

/// Its locations are those in `SELECT sql`.
pub fn parse_expression(sql: &str) -> Result<Node> {
    let statement = rookery_syntax::parse(&format!("{PREFIX}{sql}"))?;
    let target = each!(ResTarget in select_in(&statement)?.target_list).next();
    tree::given(target.and_then(|target| target.val.as_deref().cloned()))
}

/// An expression as the deparser writes it.
pub fn expression_text(node: &Node) -> Result<String> {
    Ok(restate(tree::select_of([node.clone()]))?.split_off(PREFIX.len()))
}

pub fn select_in(statement: &Statement) -> Result<&ast::SelectStmt> {
    match &statement.tree {
        Some(NodeEnum::SelectStmt(select)) => Ok(select),
        _ => tree::given(None),
    }
}

/// The extent of a quoted literal, as [`deparse`] writes one.
pub fn literal_at(text: &str, location: i32) -> Option<Range<usize>> {
    let start = usize::try_from(location).ok()?;
    let literal = text.get(start..)?;
    let inside = literal.strip_prefix('E').unwrap_or(literal).strip_prefix('\'')?;
    let mut quoted = true;
    let length = inside.find(|c: char| {
        quoted ^= c == '\'';
        !quoted && c != '\''
    });
    Some(start..text.len() - inside.len() + length.unwrap_or(inside.len()))
}

pub fn require_immutable(expr: &Expr, message: &str) -> Result<()> {
    if expr.volatility() != Volatility::Immutable || !expr.is_pure_but_for_routines() {
        return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
    }
    Ok(())
}

pub fn restate(select: ast::SelectStmt) -> Result<String> {
    statement_text(&NodeEnum::SelectStmt(Box::new(select)))
}

/// The deparser is not always right, so its text is parsed again and compared.
pub fn statement_text(statement: &NodeEnum) -> Result<String> {
    let (wanted, mut text) = (as_json(statement)?, deparse(statement)?);
    let unfaithful = || Error::unsupported("keeping this expression, which cannot be written back");
    let reread = |text: &str| {
        let statement = rookery_syntax::parse(text).map_err(|error| match error.state {
            SqlState::SYNTAX_ERROR => unfaithful(),
            _ => error,
        })?;
        as_json(&statement.tree)
    };
    let mut found = reread(&text)?;
    // It writes `pg_catalog.bpchar` as `char`, which has one character.
    let cut = padded_types(&wanted).zip(padded_types(&found)).filter(|(a, b)| a.1 != b.1);
    let cut: BTreeSet<_> = cut.map(|(_, found)| found.0).collect();
    if !cut.is_empty() {
        cut.iter().rev().for_each(|&start| text.insert_str(start, "pg_catalog.bp"));
        found = reread(&text)?;
    }
    if is_same_tree(&wanted, &found) { Ok(text) } else { Err(unfaithful()) }
}

/// Where each `pg_catalog.bpchar` is named, and whether it has a length.
fn padded_types(tree: &Json) -> impl Iterator<Item = (usize, bool)> {
    nodes_of_kind(tree, "type_name").into_iter().filter_map(|name| {
        let is_padded =
            name["names"].as_array()?.len() == 2 && last_name(&name["names"])? == "bpchar";
        let has_length = !name["typmods"].as_array()?.is_empty();
        is_padded.then_some((name["location"].as_u64()? as usize, has_length))
    })
}

/// Whether two differ only in where and how things are written.
fn is_same_tree(one: &Json, other: &Json) -> bool {
    let is_of_form = |field: &str| {
        field.ends_with("location")
            || ["list_start", "list_end"].iter().any(|end| field.ends_with(end))
            || ["funcformat", "row_format"].contains(&field)
    };
    // `'t'::boolean` is written as `true`.
    let truth = |node: &Json| {
        let (cast, constant) = (&node["TypeCast"], &node["AConst"]["val"]["Boolval"]);
        let text = cast["arg"]["node"]["AConst"]["val"]["Sval"]["sval"].as_str();
        let text = text.filter(|_| last_name(&cast["type_name"]["names"]) == Some("bool"));
        constant["boolval"].as_bool().or_else(|| text::parse_bool(text?))
    };
    let mut unseen = vec![(one, other)];
    while let Some(pair) = unseen.pop() {
        match pair {
            (one, other) if truth(one).is_some() && truth(one) == truth(other) => {}
            (Json::Array(one), Json::Array(other)) if one.len() == other.len() => {
                unseen.extend(one.iter().zip(other));
            }
            (Json::Object(one), Json::Object(other)) if one.keys().eq(other.keys()) => {
                let fields = one.iter().zip(other.values()).filter(|it| !is_of_form(it.0.0));
                unseen.extend(fields.map(|((_, one), other)| (one, other)));
            }
            (Json::Array(_) | Json::Object(_), _) => return false,
            (one, other) if one != other => return false,
            _ => {}
        }
    }
    true
}

fn deparse(statement: &NodeEnum) -> Result<String> {
    let _working_memory = room_for_a_copy(statement, DEPARSER_BYTES_PER_NODE)?;
    let text = statement.deparse(Default::default());
    text.map_err(|error| Error::unsupported(format!("keeping this expression ({error})")))
}

/// A formula's text, with another name for a column.
pub fn with_column_renamed(sql: &str, old: &str, new: &str) -> Result<String> {
    let rename = |name: &str| if name == old { new } else { name }.to_owned();
    Ok(rewrite_columns(format!("{PREFIX}{sql}"), rename)?.split_off(PREFIX.len()))
}

/// The schema and name of everything that a statement reads or writes. Some may be its own WITH queries.
pub fn relation_names(select: &impl serde::Serialize) -> Result<Vec<(String, String)>> {
    let tree = as_json(select)?;
    let text = |name: &Json, field: &str| name[field].as_str().unwrap_or_default().to_owned();
    let names = ["RangeVar", "relation"].into_iter().flat_map(|kind| nodes_of_kind(&tree, kind));
    Ok(names.map(|name| (text(name, "schemaname"), text(name, "relname"))).collect())
}

/// Where each column that is assigned to is named, in the statement whose target is at that location.
pub fn assigned_columns(text: &str, target: usize) -> Result<Vec<usize>> {
    fn items<'a>(list: &'a Json, kind: &'a str) -> impl Iterator<Item = &'a Json> {
        list.as_array().into_iter().flatten().map(move |item| &item["node"][kind])
    }
    let tree = as_json(&rookery_syntax::parse(text)?.tree)?;
    let writes = ["InsertStmt", "UpdateStmt", "MergeStmt"]
        .into_iter()
        .flat_map(|it| nodes_of_kind(&tree, it));
    let clauses =
        writes.filter(|write| write["relation"]["location"] == target).flat_map(|write| {
            items(&write["merge_when_clauses"], "MergeWhenClause")
                .chain([write, &write["on_conflict_clause"]])
        });
    let lists = clauses.flat_map(|clause| [&clause["cols"], &clause["target_list"]]);
    let columns = lists.flat_map(|list| items(list, "ResTarget"));
    Ok(columns.filter_map(|column| Some(column["location"].as_u64()? as usize)).collect())
}

/// The last name of each reference to a column in an expression.
pub fn column_names(expression: &Node) -> Result<Vec<String>> {
    let tree = as_json(expression)?;
    let references = nodes_of_kind(&tree, "ColumnRef").into_iter();
    Ok(references.filter_map(|it| last_name(&it["fields"])).map(String::from).collect())
}

/// The first name of each such reference, and the second if it has one.
pub fn qualified_columns(expression: &Node) -> Result<Vec<(String, Option<String>)>> {
    let tree = as_json(expression)?;
    let name = |it: &Json, at: usize| {
        it["fields"][at]["node"]["String"]["sval"].as_str().map(String::from)
    };
    Ok(nodes_of_kind(&tree, "ColumnRef")
        .into_iter()
        .filter_map(|it| Some((name(it, 0)?, name(it, 1))))
        .collect())
}

/// Replaces each reference to a column, qualified or not, with the bare name that `rename` gives.
fn rewrite_columns(mut text: String, mut rename: impl FnMut(&str) -> String) -> Result<String> {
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
    Ok(text)
}

pub fn last_name(path: &Json) -> Option<&str> {
    path.as_array()?.last()?["node"]["String"]["sval"].as_str()
}

pub fn dotted_name_at(text: &str, start: usize) -> Range<usize> {
    let mut quoted = false;
    let length = text[start..].find(|c: char| {
        quoted ^= c == '"';
        !(quoted || c.is_ascii_alphanumeric() || !c.is_ascii() || "\"._$".contains(c))
    });
    start..length.map_or(text.len(), |length| start + length)
}

/// The tree's own walker skips many kinds of node, and its serialization none.
pub fn as_json(tree: &impl serde::Serialize) -> Result<Json> {
    drop(room_for_a_copy(tree, JSON_BYTES_PER_NODE)?);
    serde_json::to_value(tree).map_err(|error| Error::internal(error.to_string()))
}

/// Charges ahead for a copy of a tree that a library will make, which has no checkpoints.
fn room_for_a_copy(tree: &impl serde::Serialize, bytes_per_node: usize) -> Result<Reservation> {
    #[derive(Default)]
    struct Counter {
        nodes: usize,
        bytes: usize,
    }
    impl io::Write for Counter {
        fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
            checkpoint();
            self.nodes += usize::from(piece == b"{");
            self.bytes += piece.len();
            Ok(piece.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut counter = Counter::default();
    serde_json::to_writer(&mut counter, tree)
        .map_err(|error| Error::internal(error.to_string()))?;
    let bytes = counter.nodes * bytes_per_node + counter.bytes * COPIED_BYTES_PER_BYTE;
    Ok(reserve(bytes).unwrap_or_else(|stop| stop.unwind()))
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
