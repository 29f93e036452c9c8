//! Keeping expressions and queries as SQL text, and keeping that text true.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rookery_budget::{Reservation, checkpoint, reserve};
use rookery_function::{Volatility, quote_identifier};
use rookery_syntax::Statement;
use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, Settings, SqlState, Type, Value, text};
use serde_json::Value as Json;

use super::editor::Editor;
use crate::bind::{Binder, Bound, Variables};
use crate::catalog::{ColumnDefault, Entry, Formula, Oid, PartSource, Routine, Table};
use crate::expr::Expr;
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
        let bind = |editor: &Self, node: &Node| {
            let mut binder = editor.binder();
            binder.add_table(table, None);
            Ok::<_, Error>((bind(&mut binder, node)?, binder.finish()?))
        };
        let bind_text =
            |editor: &Self, text: &str| bind(editor, &parse_expression(&text[PREFIX.len()..])?);
        refuse_parameters(&bind(self, node)?.1)?;
        let mut columns = BTreeSet::new();
        let mut text = rewrite_columns(restate(tree::select_of([node.clone()]))?, |name| {
            columns.extend(table.position_of(name).map(|position| table.columns[position].id));
            name.to_owned()
        })?;
        let literals = bind_text(self, &text)?.1.relative_literals;
        let mut sequences = self.pin(&mut text, literals)?;
        sequences.retain(|&oid| matches!(self.catalog.entry(oid), Some(Entry::Sequence(_))));
        let (expr, _) = bind_text(self, &text)?;
        let (sql, columns) = (text.split_off(PREFIX.len()), columns.into_iter().collect());
        Ok((Formula { sql, columns, sequences }, expr))
    }

    /// The text of a view's query.
    pub fn query_text(&mut self, select: &ast::SelectStmt) -> Result<String> {
        self.query_text_with(select, None)
    }

    pub fn query_text_with(
        &mut self,
        select: &ast::SelectStmt,
        variables: Option<Arc<Variables>>,
    ) -> Result<String> {
        let mut text = restate(select.clone())?;
        let mut binder = self.binder().with_variables(variables);
        binder.query(select_in(&*rookery_syntax::parse(&text)?)?, &[])?;
        let literals = binder.finish()?.relative_literals;
        self.pin(&mut text, literals)?;
        Ok(text)
    }

    /// Respells literals so that they mean for ever what they mean now: a time with its zone, and
    /// a relation, a type, a schema or a function by its oid. Gives those of the relations.
    fn pin(&mut self, text: &mut String, literals: Vec<(i32, Expr)>) -> Result<Vec<Oid>> {
        let mut relations = Vec::new();
        for (location, literal) in literals.into_iter().collect::<BTreeMap<_, _>>().iter().rev() {
            let value = literal.eval_row(self.context, &[])?;
            if let (true, Ok(start)) = (value.is_null(), usize::try_from(*location)) {
                text.replace_range(dotted_name_at(text, start), &literal.ty.to_string());
                continue;
            }
            if let (Type::Void, Value::Int(oid), Ok(start)) =
                (literal.ty, &value, usize::try_from(*location))
            {
                let place = dotted_name_at(text, start);
                let name = tree::given(crate::system::split_name(&text[place.clone()])?.pop())?;
                text.replace_range(
                    place,
                    &format!("{}{oid}.{}", Routine::PINNED_SCHEMA, quote_identifier(&name)),
                );
                continue;
            }
            let Some(place) = literal_at(text, *location) else { continue };
            if literal.ty.definition().is_some() && !text[place.end..].starts_with("::") {
                text.insert_str(place.end, &format!("::{}", literal.ty));
            }
            let relation = value.as_int().filter(|_| literal.ty == Type::Regclass);
            relations.extend(relation.map(|oid| Oid(oid as u32)));
            let spelled = text::to_string(&value, literal.ty, &Settings::default());
            text.replace_range(place, &quoted(&spelled));
        }
        Ok(relations)
    }
}

pub fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Whether stored SQL uses one of the tenant's own types or functions, or an extension.
pub fn mentions(sql: &str, entry: Oid) -> bool {
    crate::catalog::named_in(sql).any(|oid| oid == entry)
}

/// The names of those that stored SQL has in COLLATE clauses.
pub fn collations_in(sql: &str) -> impl Iterator<Item = String> {
    sql.split(" COLLATE ")
        .skip(1)
        .filter_map(|rest| crate::system::split_name(&rest[dotted_name_at(rest, 0)]).ok()?.pop())
}

/// Renames a label in stored SQL, where every literal of an enum is followed by its type.
pub fn relabel(sql: &mut String, enumeration: Type, old: &str, new: &str) {
    let (cast, settings) = (format!("::{enumeration}"), Settings::default());
    let rename =
        |label: &Value| if label.as_str() == Some(old) { new.into() } else { label.clone() };
    for token in pg_query::scan_tokens(sql).unwrap_or_default().iter().rev() {
        let Some(place) = literal_at(sql, token.start) else { continue };
        let Some(rest) = sql[place.end..].strip_prefix(&cast) else { continue };
        let ty = enumeration.array().filter(|_| rest.starts_with('[')).unwrap_or(enumeration);
        let written =
            sql.get(place.start + 1..place.end - 1).unwrap_or_default().replace("''", "'");
        let renamed = match text::parse(&written, ty, &settings) {
            Ok(Value::Array(array)) => Value::array_from(
                array.lower_bound,
                enumeration,
                array.items.iter().map(rename).collect(),
            ),
            Ok(label) => rename(&label),
            Err(_) => continue,
        };
        sql.replace_range(place, &quoted(&text::to_string(&renamed, ty, &settings)));
    }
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

/// A query as text. The deparser is not always right, so its text is parsed again and compared.
pub fn restate(select: ast::SelectStmt) -> Result<String> {
    let (wanted, mut text) = (as_json(&select)?, deparse(select)?);
    let unfaithful = || Error::unsupported("keeping this expression, which cannot be written back");
    let reread = |text: &str| {
        let statement = rookery_syntax::parse(text).map_err(|error| match error.state {
            SqlState::SYNTAX_ERROR => unfaithful(),
            _ => error,
        })?;
        as_json(select_in(&statement)?)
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

fn deparse(select: ast::SelectStmt) -> Result<String> {
    let _working_memory = room_for_a_copy(&select, DEPARSER_BYTES_PER_NODE)?;
    let text = NodeEnum::SelectStmt(Box::new(select)).deparse(Default::default());
    text.map_err(|error| Error::unsupported(format!("keeping this expression ({error})")))
}

/// Renames a column in every formula of a table.
pub fn rename_column(table: &mut Table, position: usize, new: &str) -> Result<()> {
    let id = table.columns[position].id;
    let old = std::mem::replace(&mut table.columns[position].name, new.to_owned());
    for formula in formulas(table).filter(|formula| formula.columns.contains(&id)) {
        let rename = |name: &str| if name == old { new } else { name }.to_owned();
        let mut text = rewrite_columns(format!("{PREFIX}{}", formula.sql), rename)?;
        formula.sql = text.split_off(PREFIX.len());
    }
    let conditions = table.triggers.iter_mut().filter_map(|trigger| trigger.condition.as_mut());
    for condition in conditions.filter(|it| it.columns.contains(&id)) {
        let tree = as_json(&parse_expression(&condition.sql)?)?;
        let is_meant =
            |it: &&Json| !it["fields"][1].is_null() && last_name(&it["fields"]) == Some(&old);
        let starts = nodes_of_kind(&tree, "ColumnRef")
            .into_iter()
            .filter(is_meant)
            .filter_map(|it| it["location"].as_u64());
        for start in BTreeSet::from_iter(starts).into_iter().rev() {
            let place =
                dotted_name_at(&condition.sql, start as usize - PREFIX.len() + "old.".len());
            condition.sql.replace_range(place, &quote_identifier(new));
        }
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
pub fn relation_names(select: &impl serde::Serialize) -> Result<Vec<(String, String)>> {
    let tree = as_json(select)?;
    let text = |name: &Json, field: &str| name[field].as_str().unwrap_or_default().to_owned();
    let names = nodes_of_kind(&tree, "RangeVar").into_iter();
    Ok(names.map(|name| (text(name, "schemaname"), text(name, "relname"))).collect())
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

fn last_name(path: &Json) -> Option<&str> {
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
