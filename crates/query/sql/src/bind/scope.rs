//! What names mean at each level of a query.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{ColumnRef, NodeEnum, WindowDef};
use rookery_value::{Error, FieldNames, Result, SqlState, Type, Value};

use super::with::Cte;
use super::{Binder, Located, Usage, fault};
use crate::catalog::Oid;
use crate::expr::{Expr, Kind, Slot, SlotSet};
use crate::plan::{AggregateCall, CacheId, Output, SetCall, TableRow, Window};
use crate::tree;

/// Where an expression stands, which decides what may be in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Clause {
    #[default]
    Select,
    JoinOn,
    FromFunction,
    Where,
    GroupBy,
    Having,
    Filter,
    Window,
    OrderBy,
    Limit,
    Offset,
    Values,
    Set,
    Returning,
    Check,
    Default,
    Index,
    Generated,
    /// ALTER COLUMN ... USING.
    Transform,
    CopyWhere,
    /// One of EXECUTE.
    Argument,
}

/// One level of a query: a SELECT, or the statement around it.
#[derive(Default)]
pub(super) struct Scope {
    /// The row type and the name of each field that a function in FROM has as a column, if anyone has asked.
    pub function_fields: std::collections::BTreeMap<Slot, (Oid, String)>,
    pub items: Vec<Item>,
    /// The items before this one are out of sight, as they are from a join's ON.
    pub first_visible: usize,
    /// The items before this one are outside a join that has an alias, so their names may recur in it.
    pub first_rival: usize,
    pub ctes: Vec<Cte>,
    /// If any of `ctes` is volatile and correlated: a slot that changes with each run of this level,
    /// and the outer slots that they read.
    pub round: Option<(Slot, SlotSet)>,
    /// Whether it has GROUP BY or DISTINCT, whose keys must be recognized where they are repeated.
    pub matches_keys: bool,
    /// Whether it has grouping sets, which may blank one of two columns that hold the same.
    pub has_grouping_sets: bool,
    /// If `matches_keys`, the first subquery with each outline.
    pub subqueries: BTreeMap<String, CacheId>,
    pub clause: Clause,
    /// That of a table in it.
    pub has_present_formulas: bool,
    pub aggregates: Vec<(Slot, AggregateCall)>,
    /// The tenant's own aggregates, each computed from what one of those has gathered.
    pub folds: Vec<(Slot, Expr)>,
    /// The calls of GROUPING.
    pub groupings: Vec<(Slot, Vec<Expr>)>,
    pub named_windows: Vec<WindowDef>,
    pub windows: Vec<Window>,
    /// Like `folds`, for those that are called over a window.
    pub window_folds: Vec<(Slot, Expr)>,
    pub sets: Vec<SetCall>,
    /// Within the WHERE that picks an arbiter, which is bound as an index's predicate is.
    pub takes_parameters: bool,
    /// Within the RETURNING of a MERGE.
    pub merge_action: Option<Slot>,
}

/// A column, by the places of its scope, of its item there, and of itself in that.
pub(super) type Referent = [usize; 3];

/// Something in FROM.
#[derive(Default)]
pub(super) struct Item {
    /// It is in scope without being in a FROM, so it can have no list of aliases.
    pub is_target: bool,
    /// What its columns can be qualified by. It is empty if they cannot.
    pub name: String,
    /// The schema that its name can be qualified by, if it is a relation without an alias.
    pub schema: Option<Oid>,
    /// The location of its [`super::Mention`], if those are being gathered.
    pub source: Option<usize>,
    pub columns: Vec<Output>,
    /// Columns that `*` leaves out.
    pub hidden: Vec<Output>,
    /// Its columns are now reached through a join's, unless they are qualified.
    pub joined: bool,
    /// It is the result of a join.
    pub is_join: bool,
    /// The table that it is.
    pub table: Option<TableRow>,
    /// The tables that FOR UPDATE of it locks, or the reason that it cannot.
    pub lockable: Lockable,
    /// On the nullable side of an outer join: something that is NULL just when it had no row to give.
    pub presence: Option<Expr>,
    pub row_type: RowType,
}

/// What an item's own name stands for.
#[derive(Default)]
pub(super) enum RowType {
    /// A row whose fields are named as its columns are.
    #[default]
    Record,
    Declared(DeclaredRow),
    /// The one value that a function returns.
    Scalar,
}

/// The row of a table or a view. It has the columns and the names that the relation has now, whatever
/// an alias calls them, and also within a view that is older.
pub(super) struct DeclaredRow {
    pub fields: Vec<Expr>,
    pub names: FieldNames,
    pub origins: Vec<(Oid, ColumnId)>,
    /// What `(row).name` and `(row).*` select: the columns as they were when that was written.
    pub columns: Vec<Output>,
}

#[derive(Clone)]
pub(super) enum Lockable {
    Tables(Vec<TableRow>),
    /// The end of a message that begins with the locking clause.
    Refused(&'static str),
}

impl Default for Lockable {
    fn default() -> Lockable {
        Lockable::Tables(Vec::new())
    }
}

impl Clause {
    /// As messages name it, after "in".
    pub(super) fn name(self) -> &'static str {
        match self {
            Clause::Select => "SELECT",
            Clause::JoinOn => "JOIN conditions",
            Clause::FromFunction => "functions in FROM",
            Clause::Where => "WHERE",
            Clause::GroupBy => "GROUP BY",
            Clause::Having => "HAVING",
            Clause::Filter => "FILTER",
            Clause::Window => "window definitions",
            Clause::OrderBy => "ORDER BY",
            Clause::Limit => "LIMIT",
            Clause::Offset => "OFFSET",
            Clause::Values => "VALUES",
            Clause::Set => "UPDATE",
            Clause::Returning => "RETURNING",
            Clause::Check => "check constraints",
            Clause::Default => "DEFAULT expressions",
            Clause::Index => "index expressions",
            Clause::Generated => "column generation expressions",
            Clause::Transform => "transform expressions",
            Clause::CopyWhere => "COPY FROM WHERE conditions",
            Clause::Argument => "EXECUTE parameters",
        }
    }

    /// Whether it is computed from the groups, or has their keys.
    pub(super) fn sees_keys(self) -> bool {
        use Clause::*;
        matches!(self, Select | GroupBy | Having | Window | OrderBy)
    }

    /// Whether a call here with these arguments may stand for an earlier one like it. A key repeats
    /// an output, but each volatile output is computed by itself.
    pub(super) fn may_repeat<'e>(self, arguments: impl IntoIterator<Item = &'e Expr>) -> bool {
        self != Clause::Select || !arguments.into_iter().any(Expr::is_volatile)
    }

    /// Whether it is computed from one row alone, as all that belongs to a table's definition is.
    pub(super) fn is_stored(self) -> bool {
        use Clause::*;
        matches!(self, Check | Default | Index | Generated | Transform | CopyWhere)
    }
}

impl Item {
    fn home(&self) -> Option<Oid> {
        self.schema.or(self.table.as_ref().map(|row| row.table.schema))
    }
}

impl Scope {
    pub fn visible(&self) -> &[Item] {
        self.items.get(self.first_visible..).unwrap_or_default()
    }

    /// The columns that `*` stands for.
    pub fn all_columns(&self) -> impl Iterator<Item = &Output> {
        self.visible().iter().filter(|item| !item.joined).flat_map(|item| &item.columns)
    }
}

impl Binder<'_> {
    pub(super) fn scope(&self) -> &Scope {
        self.scopes.last().expect("the statement's own scope is never left")
    }

    pub(super) fn scope_mut(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("the statement's own scope is never left")
    }

    pub(super) fn in_new_scope<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.scopes.push(Scope::default());
        let bound = bind(self);
        self.scopes.pop();
        bound
    }

    pub(super) fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.scope_mut().clause, clause);
        let bound = bind(self);
        self.scope_mut().clause = outer;
        bound
    }

    pub(super) fn seeing_from<T>(&mut self, first: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.scope_mut().first_visible, first);
        let bound = bind(self);
        self.scope_mut().first_visible = outer;
        bound
    }

    pub(super) fn without_tables<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        self.seeing_from(usize::MAX, bind)
    }

    pub(super) fn add_item(&mut self, item: Item) -> Result<()> {
        let Scope { items, first_rival, .. } = self.scope_mut();
        let clashes = |other: &Item| {
            let in_other_schemas = item.home().zip(other.home()).is_some_and(|(a, b)| a != b);
            other.name == item.name && !in_other_schemas
        };
        if !item.name.is_empty() && items[*first_rival..].iter().any(clashes) {
            let message = format!("table name \"{}\" specified more than once", item.name);
            return Err(Error::new(SqlState::DUPLICATE_ALIAS, message));
        }
        items.push(item);
        Ok(())
    }

    /// A column, a whole row or a variable, as an output that is named after it.
    pub(super) fn column(&mut self, reference: &ColumnRef) -> Result<Output> {
        let column = self.table_column(reference);
        if self.variables.is_none() {
            return column;
        }
        let names = tree::names(&reference.fields);
        if is_star(reference) && self.row_variable(&names).is_none() {
            return column;
        }
        self.variable_or(&names, reference.location, column)
    }

    fn table_column(&mut self, reference: &ColumnRef) -> Result<Output> {
        let (names, location) = (tree::names(&reference.fields), reference.location);
        if self.scope().clause == Clause::Default {
            let message = "cannot use column reference in DEFAULT expression";
            return fault(SqlState::FEATURE_NOT_SUPPORTED, location, message);
        }
        self.mention_column(reference);
        let found = match (&names[..], is_star(reference)) {
            (_, true) => return self.whole_row(&names, location).at(location),
            ([name], false) => {
                let mut found =
                    self.scopes.iter().rev().map(|scope| only(scope.all_columns(), name));
                found.find_map(Result::transpose).transpose().at(location)?
            }
            ([qualifier @ .., name], false) => {
                only(self.item(qualifier).at(location)?.columns.iter(), name).at(location)?
            }
            ([], false) => None,
        };
        let found = match (found, &names[..]) {
            (Some(_), [name]) if self.is_hidden_nearer(name)? => None,
            _ => found,
        };
        let Some(column) = found.or_else(|| self.hidden_column(&names)).cloned() else {
            return match &names[..] {
                [_] if self.item(&names).is_ok() => self.whole_row(&names, location),
                [.., "ctid" | "xmin" | "xmax" | "cmin" | "cmax" | "tableoid"] => {
                    Err(Error::unsupported(format!("the system column {}", names.join("."))))
                }
                [_, .., name] if let Err(error) = self.refuse_call_as_field(name, Type::Record) => {
                    Err(error)
                }
                [name] => fault(
                    SqlState::UNDEFINED_COLUMN,
                    -1,
                    format!("column \"{name}\" does not exist"),
                ),
                _ => fault(
                    SqlState::UNDEFINED_COLUMN,
                    -1,
                    format!("column {} does not exist", names.join(".")),
                ),
            }
            .at(location);
        };
        // `ctid` shows the whole key, and `tableoid` a part of it.
        let is_hidden = |it: &Output| it.name == column.name && it.expr == column.expr;
        let mut items = self.scopes.iter().flat_map(|scope| &scope.items);
        if column.origin.is_none()
            && let Some(item) = items.find(|it| it.hidden.iter().any(is_hidden))
            && let Some(row) = &item.table
        {
            let (slot, table) = (row.key(), row.table.oid);
            self.ctids.insert(slot, table);
            self.require_select(table, None);
        }
        self.note_use(column.origin);
        self.note_referent(location, &column);
        self.note_column(location, &column);
        Ok(Output { expr: column.expr.at(location), ..column })
    }

    /// A join passes the columns of its sides on, so the first that is the same stands for all.
    fn note_referent(&mut self, location: i32, column: &Output) {
        let Some(referents) = self.referents.as_mut().filter(|_| location >= 0) else { return };
        let traits = |it: &Expr| (it.ty, it.typmod, it.collation);
        let is_same = |other: &Output| {
            other.name == column.name
                && other.expr == column.expr
                && traits(&other.expr) == traits(&column.expr)
        };
        let first = self.scopes.iter().enumerate().find_map(|(level, scope)| {
            let mut items = scope.items.iter().enumerate();
            items.find_map(|(at, item)| Some([level, at, item.columns.iter().position(is_same)?]))
        });
        referents.extend(first.map(|referent| (location, referent)));
    }

    /// Whether a system column of this level comes before a column of that name further out. Earlier releases took the latter,
    /// so their stored text still does, and a text that may be theirs or may be taken for it has to say which it means.
    fn is_hidden_nearer(&self, name: &str) -> Result<bool> {
        let scope = self.scope();
        let mut hidden = scope.visible().iter().filter(|it| !it.joined).flat_map(|it| &it.hidden);
        if !hidden.any(|it| it.name == name)
            || scope.all_columns().any(|it| it.name == name)
            || !self.is_fresh()
        {
            return Ok(false);
        }
        if self.is_transient() && self.variables.is_none() {
            Ok(true)
        } else {
            Err(unqualified(name))
        }
    }

    /// Whether the name means a system column.
    pub(super) fn is_system_column(&self, name: &str, column: &Output) -> bool {
        column.origin.is_none()
            && self.hidden_column(&[name]).is_some_and(|it| it.expr == column.expr)
    }

    fn hidden_column(&self, names: &[&str]) -> Option<&Output> {
        match names.split_last()? {
            // The row may have a new key by then.
            (&"ctid", _) if self.scopes.iter().any(|scope| scope.clause == Clause::Returning) => {
                None
            }
            (name, []) => {
                only(self.scope().visible().iter().flat_map(|item| &item.hidden), name).ok()?
            }
            (name, qualifier) => only(self.item(qualifier).ok()?.hidden.iter(), name).ok()?,
        }
    }

    /// The columns that `*` or `table.*` stands for.
    pub(super) fn spread_star(&mut self, reference: &ColumnRef) -> Result<Vec<Output>> {
        if let Some(row) = self.row_variable(&tree::names(&reference.fields)) {
            return self.fields_of(&row, "*");
        }
        let columns = self.star(&tree::names(&reference.fields))?;
        if !self.note_star(reference.location, &columns) {
            self.mention_star(reference);
        }
        Ok(columns)
    }

    fn star(&mut self, qualifier: &[&str]) -> Result<Vec<Output>> {
        let columns: Vec<_> = match qualifier {
            [] if self.scope().items.is_empty() => {
                let message = "SELECT * with no tables specified is not valid";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            [] => self.scope().all_columns().cloned().collect(),
            _ => self.item(qualifier)?.columns.clone(),
        };
        for column in &columns {
            self.note_use(column.origin);
            if let Some((row, _)) = self.field_behind(column) {
                self.note_usage(-1, || Usage::AllFields(row));
            }
        }
        Ok(columns)
    }

    fn whole_row(&mut self, qualifier: &[&str], location: i32) -> Result<Output> {
        self.mention_row(location, qualifier);
        match self.scope().clause {
            Clause::Generated => {
                let message = "cannot use whole-row variable in column generation expression";
                return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
            }
            Clause::Check | Clause::Index => {
                return Err(Error::unsupported("a whole row in a stored expression"));
            }
            _ => {}
        }
        if let Ok(Item { row_type: RowType::Declared(row), .. }) = self.item(qualifier) {
            row.origins
                .clone()
                .into_iter()
                .for_each(|(relation, column)| self.require_select(relation, Some(column)));
        }
        let row = match self.item(qualifier).map(|item| &item.row_type) {
            Ok(RowType::Declared(row)) => {
                Expr::named_row(row.fields.clone(), Some(row.names.clone()))
            }
            row_type => {
                let is_scalar = matches!(row_type, Ok(RowType::Scalar));
                let columns = self.star(qualifier)?.into_iter();
                let (mut fields, names): (Vec<_>, _) =
                    columns.map(|column| (column.expr, column.name.into())).unzip();
                if is_scalar {
                    fields.remove(0)
                } else {
                    Expr::named_row(fields, Some(Arc::new(names)))
                }
            }
        };
        let item = self.item(qualifier).ok();
        let declared = match item.map(|item| &item.row_type) {
            Some(RowType::Declared(row)) => row.origins.first().map(|it| it.0),
            _ => row.declared,
        };
        let expr = match item.and_then(|item| item.presence.clone()) {
            Some(presence) => row.unless_null(presence),
            None => row,
        }
        .declared_as(declared);
        Ok(Output {
            name: qualifier.last().copied().unwrap_or_default().to_owned(),
            expr,
            origin: None,
        })
    }

    /// `ctid` is a key here, which PostgreSQL's spelling of one would be compared with in silence.
    pub(super) fn refuse_ctid_literal<'e>(
        &self,
        tested: &Expr,
        mut others: impl Iterator<Item = &'e Expr>,
    ) -> Result<()> {
        if others.any(|other| self.is_ctid_and_tid(tested, other)) {
            return Err(Error::unsupported("comparing ctid with anything but bytea"));
        }
        Ok(())
    }

    pub(super) fn is_ctid_and_tid(&self, tested: &Expr, other: &Expr) -> bool {
        let is_spelled = match &other.kind {
            Kind::Constant(Value::Text(text)) => {
                text.trim_start_matches(['{', '"', ' ']).starts_with('(')
            }
            Kind::Parameter(_) => matches!(other.ty, Type::Unknown | Type::Text),
            _ => false,
        };
        is_spelled && self.table_of_ctid(tested).is_some()
    }

    pub(super) fn note_use(&mut self, origin: Option<(Oid, ColumnId)>) {
        origin.inspect(|&(relation, column)| self.require_select(relation, Some(column)));
        if self.view.is_none() {
            self.columns.extend(origin);
        }
    }

    /// The `source` and the columns of the relation whose whole row has these very names.
    pub(super) fn declared_columns_of(
        &self,
        names: &FieldNames,
    ) -> Option<(Option<usize>, Vec<Output>)> {
        self.scopes.iter().flat_map(|scope| &scope.items).find_map(|item| match &item.row_type {
            RowType::Declared(row) if Arc::ptr_eq(&row.names, names) => {
                Some((item.source, row.columns.clone()))
            }
            _ => None,
        })
    }

    pub(super) fn item(&self, qualifier: &[&str]) -> Result<&Item> {
        self.names().refuse_other_database(qualifier)?;
        let (schema, name) = match *qualifier {
            [name] => (None, name),
            [schema, name] | [_, schema, name] => (Some(self.names().schema_named(schema)), name),
            _ => {
                let message = "improper qualified name (too many dotted names)";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
        };
        // A schema is passed over only if nothing in sight has it, since the definition of a view may
        // have a subquery in the place of a table.
        let is_exact =
            |item: &Item| item.name == name && item.schema.is_some() && Some(item.schema) == schema;
        let has_exact =
            schema.is_some() && self.scopes.iter().flat_map(Scope::visible).any(is_exact);
        let is_meant = |item: &&Item| match schema {
            Some(_) if has_exact => is_exact(item),
            Some(schema) => item.name == name && (item.home().is_none() || item.home() == schema),
            None => item.name == name,
        };
        for scope in self.scopes.iter().rev() {
            let mut meant = scope.visible().iter().filter(is_meant);
            match (meant.next(), meant.next()) {
                (None, _) => {}
                (Some(item), None) => return Ok(item),
                _ => {
                    let message = format!("table reference \"{name}\" is ambiguous");
                    return Err(Error::new(SqlState::AMBIGUOUS_ALIAS, message));
                }
            }
        }
        let is_out_of_sight = |item: &Item| {
            item.name == name || item.table.as_ref().is_some_and(|row| row.table.name == name)
        };
        let exists = self.scopes.iter().flat_map(|scope| &scope.items).any(is_out_of_sight);
        let fault = if exists { "invalid reference to" } else { "missing" };
        let message = format!("{fault} FROM-clause entry for table \"{name}\"");
        Err(Error::new(SqlState::UNDEFINED_TABLE, message))
    }
}

pub(super) fn unqualified(name: &str) -> Error {
    Error::unsupported(format!(
        "the bare name {name}, which here is a system column's and also another's,"
    ))
    .with_hint("Put the name of the table or of the function before it.")
}

pub fn is_star(reference: &ColumnRef) -> bool {
    reference.fields.last().is_some_and(|field| matches!(field.node, Some(NodeEnum::AStar(_))))
}

/// The column of that name, if there is one, and an error if there are two.
pub(super) fn only<'a>(
    columns: impl Iterator<Item = &'a Output>,
    name: &str,
) -> Result<Option<&'a Output>> {
    let mut named = columns.filter(|column| column.name == name);
    match (named.next(), named.next()) {
        (found, None) => Ok(found),
        _ => {
            let message = format!("column reference \"{name}\" is ambiguous");
            Err(Error::new(SqlState::AMBIGUOUS_COLUMN, message))
        }
    }
}
