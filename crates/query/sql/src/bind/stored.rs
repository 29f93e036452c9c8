//! Binding the SQL that the catalog keeps (STORED-2, in `catalog::stored_sql`), and finding what it uses.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{Node, NodeEnum};
use rookery_value::{Result, Type, Value};

use super::scope::Scope;
use super::{Binder, Clause, Mention, Variables, unplaced};
use crate::catalog::{
    Catalog, Column, Entry, Form, Oid, Routine, StoredSql, Table, View, ViewSource,
};
use crate::ddl::formula::select_in;
use crate::expr::{Expr, Kind};
use crate::plan::{Output, TableRow};
use crate::system::Names;
use crate::tree::{self, each};

/// The schema as it was when stored SQL was written.
pub(super) struct Origin {
    pub catalog: Catalog,
    pub search_path: Vec<String>,
    pub sources: Vec<ViewSource>,
    /// The text is that of the statement itself, and not of something that the statement uses.
    pub sees_variables: bool,
    /// It may be from a release that read all dates with the month first, and so left them as they were written.
    pub has_month_first: bool,
}

/// Where the text of a statement that has variables comes from.
#[derive(Clone, PartialEq)]
pub enum Provenance {
    /// Its names are looked up as a client's are.
    Written,
    Condition,
    Body(Arc<View>),
}

/// What binding a text has shown of it. Locations count [`Form::prefix`].
pub struct Survey {
    /// See [`super::Bound::relative_literals`].
    pub literals: Vec<(i32, Expr)>,
    /// In the order in which they were bound.
    pub usages: Vec<(i32, Usage)>,
    pub mentions: BTreeMap<usize, Mention>,
    /// After an error, the rest has only what came before it.
    pub outcome: Result<()>,
}

#[derive(Clone, PartialEq)]
pub enum Usage {
    BuiltInCall(String),
    /// Of one of the tenant's own functions, with the type of each argument that had to be converted.
    Call(Oid, Vec<Option<Type>>),
    /// A call that binds only because it is stored, since a default is not of the type that its arguments give. With the
    /// arguments that would say so.
    ConvertedDefaults(Vec<String>),
    /// As `Call`, of an extension's function.
    ExtensionCall(String, Vec<Option<Type>>),
    /// A cast to one of the tenant's own types that is written as a call.
    CastCall(Type),
    /// A NULLIF that has this type, and not that of its first operand.
    WideNullif(Type),
    /// `ON CONSTRAINT` and the name of this index.
    Arbiter(Oid),
    /// A column of a select list that has no alias.
    Output {
        name: String,
        is_reference: bool,
    },
    /// The functions of an item in FROM, by the first. It is called `name`. If there are several, their columns
    /// are called after them too.
    Functions {
        name: String,
        has_alias: bool,
        columns: Option<Vec<String>>,
    },
    /// A field of a row type. It has a location if it is a column of a function in FROM.
    Field(Oid, String),
    AllFields(Oid),
    /// The table or the view that a statement writes.
    Target {
        oid: Oid,
        has_alias: bool,
    },
    /// A reference to a column, in a statement that has such a target.
    Column(Referred),
    /// A `*` that stands for the target's columns, and perhaps for others.
    Star(Vec<Referred>),
    /// A reference to a variable by its name, or to a field of one.
    Variable {
        name: String,
        field: Option<String>,
    },
}

#[derive(Clone, PartialEq)]
pub struct Referred {
    /// A column that a join has made has none.
    pub qualifier: Option<String>,
    pub name: String,
    pub of_target: Option<(Oid, ColumnId)>,
}

impl Origin {
    pub fn of(view: &View, catalog: &Catalog) -> Origin {
        let (search_path, sources) = (view.search_path.clone(), view.sources.clone());
        Origin {
            catalog: catalog.as_seen_by(view),
            search_path,
            sources,
            has_month_first: true,
            sees_variables: false,
        }
    }

    /// For a text that reads none of the tenant's relations.
    pub fn without_sources(search_path: Vec<String>) -> Origin {
        Origin {
            catalog: Catalog::empty(),
            search_path,
            sources: Vec::new(),
            has_month_first: false,
            sees_variables: false,
        }
    }

    /// Early builds left names in the literals of tables and of parameters, as in `'mood'::regtype`. Only those need a path.
    fn of_expression(table: Option<&Table>, catalog: &Catalog) -> Origin {
        let schemas = table.map(|table| table.schema).into_iter().chain([Oid::PUBLIC]);
        let names = schemas.filter_map(|oid| match catalog.entry(oid)? {
            Entry::Schema(schema) => Some(schema.name.clone()),
            _ => None,
        });
        Origin { has_month_first: table.is_some(), ..Origin::without_sources(names.collect()) }
    }

    pub fn of_statement(provenance: &Provenance, catalog: &Catalog) -> Option<Arc<Origin>> {
        let origin = match provenance {
            Provenance::Written => return None,
            Provenance::Condition => Origin::without_sources(Vec::new()),
            Provenance::Body(view) => Origin::of(view, catalog),
        };
        Some(Arc::new(Origin { sees_variables: true, ..origin }))
    }
}

impl Routine {
    /// For a statement of its body.
    pub(crate) fn provenance_of(&self, text: &str) -> Provenance {
        let Some(body) = &self.bound_body else { return Provenance::Written };
        let found = body.statements.iter().find(|it| it.sql == text.trim_end_matches(';'));
        Provenance::Body(found.expect("a bound body is compiled from its statements").clone())
    }
}

impl StoredSql<'_> {
    pub(crate) fn statement(&self) -> String {
        [self.form.prefix(), self.text].concat()
    }

    pub(crate) fn survey(&self, catalog: &Catalog) -> Survey {
        Survey::of(catalog, &self.form, &self.statement())
    }

    /// The tenant's own objects that it names in literals, as in `'audit'::regclass`, each with the type of its
    /// literal. As in PostgreSQL, nothing depends on the items of an array.
    pub(crate) fn objects(&self, catalog: &Catalog) -> Vec<(Type, Oid)> {
        // Earlier releases left a name in the bare default of a parameter.
        let may_have_name =
            matches!(self.form, Form::Expression(None, _)) && self.text.ends_with('\'');
        if !may_have_name && self.quoted_oids().next().is_none() {
            return Vec::new();
        }
        let named = self.survey(catalog).literals.into_iter().filter_map(|(_, it)| match it.kind {
            Kind::Constant(Value::Int(oid)) => Some((it.ty, Oid(oid as u32))),
            _ => None,
        });
        named.filter(|&(ty, oid)| catalog.owner_of(ty, oid).is_some()).collect()
    }

    /// Those objects are among these, which take no binding to find.
    pub(crate) fn quoted_oids(&self) -> impl Iterator<Item = Oid> {
        self.text
            .split('\'')
            .filter_map(|word| word.parse().ok().map(Oid))
            .filter(|&oid| oid >= Oid::PUBLIC)
    }
}

impl Survey {
    /// `statement` is stored SQL with its [`Form::prefix`].
    pub fn of(catalog: &Catalog, form: &Form<'_>, statement: &str) -> Survey {
        Binder::of_stored(catalog, form).surveying(|binder| binder.statement(form, statement))
    }
}

impl<'a> Binder<'a> {
    /// One for stored SQL of this form, and for nothing else.
    pub fn of_stored(catalog: &'a Catalog, form: &Form<'_>) -> Binder<'a> {
        let origin = match form {
            Form::Expression(table, _) => Origin::of_expression(table.as_deref(), catalog),
            Form::Condition(_) => Origin::without_sources(Vec::new()),
            Form::Query(view) | Form::Statement(_, view) => Origin::of(view, catalog),
        };
        let view = Some(Arc::new(Origin { sees_variables: true, ..origin }));
        Binder { view, ..Binder::new(Names::of_stored_text(catalog, &[]), &[]).for_form(form) }
    }

    /// Puts the row or the variables in scope that a text of this form has.
    pub fn for_form(mut self, form: &Form<'_>) -> Binder<'a> {
        let variables = match form {
            Form::Expression(table, _) => {
                table.iter().for_each(|table| _ = self.add_table(table, None));
                None
            }
            Form::Query(_) => None,
            Form::Condition(table) => Some(Variables::of_condition(table)),
            Form::Statement(routine, view) => Some(Variables::of_parameters(routine, &view.name)),
        };
        self.with_variables(variables)
    }

    /// Binds a text with its [`Form::prefix`]. It may be a list of expressions.
    pub fn statement(&mut self, form: &Form<'_>, text: &str) -> Result<()> {
        let statement = rookery_syntax::parse(text)?;
        match (form.view(), tree::given(statement.tree.as_ref())?) {
            (Some(_), NodeEnum::SelectStmt(select)) => self.query(select, &[]).map(drop),
            (Some(_), write) => crate::write::bind(self, write).map(drop),
            (None, _) => {
                each!(ResTarget in select_in(&statement)?.target_list).try_for_each(|target| {
                    let expr = self.expr(tree::given(target.val.as_deref())?, Clause::Check)?;
                    match *form {
                        Form::Expression(_, (ty, typmod)) if expr.ty == Type::Unknown => {
                            self.convert_with(expr, ty, typmod).map(drop)
                        }
                        _ => Ok(()),
                    }
                })
            }
        }
    }

    /// Notes what `bind` finds in its own text, and not in that of the views and formulas that it comes to.
    pub fn surveying<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Survey {
        self.mentions = Some(BTreeMap::new());
        let outcome = bind(self).map(drop);
        let (mentions, usages) =
            (self.mentions.take().unwrap_or_default(), std::mem::take(&mut self.usages));
        Survey { literals: self.relative_literals.clone(), usages, mentions, outcome }
    }

    pub fn note_usage(&mut self, location: i32, usage: impl FnOnce() -> Usage) {
        if self.mentions.is_some() {
            self.usages.push((location, usage()));
        }
    }

    pub(super) fn note_column(&mut self, location: i32, column: &Output) {
        if self.mentions.is_none() {
            return;
        }
        let mut items = self.scopes.iter().flat_map(|scope| &scope.items);
        let usage = match self.field_behind(column) {
            Some((row, name)) => Usage::Field(row, name),
            None if items.any(|item| item.is_target) => Usage::Column(self.referred(column)),
            None => return,
        };
        self.usages.push((location, usage));
    }

    /// Notes a `*` if it has a target's columns, and says whether it has.
    pub(super) fn note_star(&mut self, location: i32, columns: &[Output]) -> bool {
        let asked = columns.iter().filter(|_| self.mentions.is_some());
        let all = Vec::from_iter(asked.map(|column| self.referred(column)));
        let has_target = all.iter().any(|it| it.of_target.is_some());
        self.usages.extend(has_target.then_some((location, Usage::Star(all))));
        has_target
    }

    fn referred(&self, column: &Output) -> Referred {
        let is_same = |it: &Output| it.expr == column.expr && it.name == column.name;
        let mut items = self.scopes.iter().rev().flat_map(|scope| scope.visible());
        let item = items.find(|item| !item.name.is_empty() && item.columns.iter().any(is_same));
        let of_target = column.origin.filter(|_| item.is_some_and(|it| it.is_target));
        Referred { qualifier: item.map(|it| it.name.clone()), name: column.name.clone(), of_target }
    }

    /// The row type and the field that a column is, if it is that of a function in FROM.
    pub(super) fn field_behind(&self, column: &Output) -> Option<(Oid, String)> {
        let slot = self.mentions.as_ref().and(column.expr.as_slot())?;
        self.scopes.iter().find_map(|scope| scope.function_fields.get(&slot)).cloned()
    }

    /// Binds an expression that the catalog keeps as text, in a scope of `row` alone.
    pub fn formula(&mut self, sql: &str, row: &TableRow, clause: Clause) -> Result<Expr> {
        self.stored_expression(sql, Some(row), |binder, node| binder.expr(node, clause))
    }

    /// The same for the default or the generation of a column, as a value for that.
    pub fn column_formula(
        &mut self,
        sql: &str,
        row: &TableRow,
        column: &Column,
        clause: Clause,
    ) -> Result<Expr> {
        self.stored_expression(sql, Some(row), |binder, node| {
            let expr = binder.expr(node, clause)?;
            binder.assign(expr, column)
        })
    }

    pub(super) fn stored_expression(
        &mut self,
        sql: &str,
        row: Option<&TableRow>,
        bind: impl Fn(&mut Self, &Node) -> Result<Expr>,
    ) -> Result<Expr> {
        let statement = rookery_syntax::parse(&format!("SELECT {sql}"))?;
        let target = tree::given(each!(ResTarget in select_in(&statement)?.target_list).next())?;
        let node = tree::given(target.val.as_deref())?;
        let attempt = |binder: &mut Self| {
            let origin = Origin::of_expression(row.map(|row| &*row.table), binder.catalog);
            binder.within(origin, |binder| {
                row.inspect(|row| binder.show_unchecked(row));
                bind(binder, node)
            })
        };
        let expr = self.unmentioned(|binder| binder.as_it_was_made(attempt, |_| true));
        Ok(expr.map_err(unplaced)?.at(-1))
    }

    /// Binds a text that was written for these names, and that sees nothing of the statement.
    pub(super) fn within<T>(&mut self, origin: Origin, bind: impl FnOnce(&mut Self) -> T) -> T {
        let names = self.view.replace(Arc::new(origin));
        let scopes = std::mem::replace(&mut self.scopes, vec![Scope::default()]);
        let bound = bind(self);
        (self.view, self.scopes) = (names, scopes);
        bound
    }
}
