//! Views. A materialized one is a table that only REFRESH writes, and that remembers its query.

use std::sync::Arc;

use rookery_kv::ColumnId;
use rookery_syntax::ast::{self, ViewCheckOption};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::column::{admit_column_type, append_for};
use super::drop::require_kind;
use super::editor::Editor;
use super::table::admit_destination;
use super::{destination, formula};
use crate::bind::Bound;
use crate::catalog::{
    Entry, Form, Index, Materialized, Oid, Relation, Table, View, ViewColumn, ViewSource,
};
use crate::expr::{Kind, Op};
use crate::plan::{Output, Query};
use crate::tree;

impl Editor<'_, '_> {
    pub fn create_view(&mut self, create: &ast::ViewStmt) -> Result<()> {
        if create.with_check_option() != ViewCheckOption::NoCheckOption {
            return Err(Error::unsupported("a view WITH CHECK OPTION"));
        }
        let (name, select) = (tree::given(create.view.as_ref())?, tree::select(&create.query)?);
        if name.relpersistence == "u" {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "views cannot be unlogged"));
        }
        let (query, bound) = self.bind_view(select)?;
        let schema = match self.reads_temporary(&bound) {
            true => self.temporary_schema(&name.schemaname)?,
            false => self.home_of(name)?,
        };
        let mut columns = columns_of(&query.outputs, &tree::names(&create.aliases))?;
        let (oid, comment) = match self.relation_in(schema, &name.relname) {
            Some(Relation::View(old)) if create.replace => {
                admit_replacement(old, &mut columns, &bound)?;
                (old.oid, old.comment.clone())
            }
            Some(other) if create.replace => return Err(other.is_not("a view")),
            _ => {
                self.admit_relation_name(schema, &name.relname)?;
                self.admit_type_name(schema, &name.relname)?;
                (self.catalog.new_oid()?, None)
            }
        };
        let is_new = self.catalog.entry(oid).is_none();
        let view = View {
            comment,
            ..self.define_view(oid, schema, &name.relname, select, columns, &bound)?
        };
        self.catalog.put(Entry::View(Arc::new(view)));
        if is_new {
            self.transfer(oid, self.role);
        }
        self.require_owner(oid)?;
        self.change_security(oid, |it| it.options.clear());
        self.set_view_options(oid, &create.options, false)
    }

    fn reads_temporary(&self, bound: &Bound) -> bool {
        let mut sources = bound.relations.iter().filter_map(|&oid| self.catalog.relation(oid));
        sources.any(|source| self.is_temporary(source.schema()))
    }

    pub fn bind_view(&self, select: &ast::SelectStmt) -> Result<(Query, Bound)> {
        let mut binder = self.binder();
        let (query, bound) = (binder.query(select, &[])?, binder.finish()?);
        if bound.writes || destination(select).is_some() {
            return Err(Error::unsupported("a view that writes or locks rows"));
        }
        formula::refuse_parameters(&bound).map(|()| (query, bound))
    }

    pub fn define_view(
        &mut self,
        oid: Oid,
        schema: Oid,
        name: &str,
        select: &ast::SelectStmt,
        columns: Vec<ViewColumn>,
        bound: &Bound,
    ) -> Result<View> {
        let (sql, sources) = (formula::restate(select.clone())?, self.sources_of(select, bound)?);
        let (name, search_path) = (name.to_owned(), self.context.search_path().to_vec());
        let view = View { oid, schema, name, sql, search_path, columns, sources, comment: None };
        Ok(View { sql: self.stored_statement(&view.sql, &Form::Query(&view))?, ..view })
    }

    /// Gives the number of rows, unless it was asked for none.
    pub async fn create_materialized(
        &mut self,
        into: &ast::IntoClause,
        select: &ast::SelectStmt,
        if_not_exists: bool,
    ) -> Result<Option<u64>> {
        admit_destination(into)?;
        let ((query, bound), name) = (self.bind_view(select)?, tree::given(into.rel.as_ref())?);
        if name.relpersistence == "u" {
            return Err(Error::unsupported("an unlogged materialized view"));
        }
        if self.reads_temporary(&bound) {
            return Err(Error::unsupported("a materialized view of a temporary relation"));
        }
        let columns = columns_of(&query.outputs, &tree::names(&into.col_names))?;
        let Some(oid) = self.new_table(name, if_not_exists, into.on_commit())? else {
            return Ok(None);
        };
        for (column, output) in columns.iter().zip(&query.outputs) {
            append_for(self, oid, &column.name, &output.expr)?;
        }
        let view = Arc::new(self.define_view(
            oid,
            self.table(oid).schema,
            &name.relname,
            select,
            columns,
            &bound,
        )?);
        self.change_table(oid, |table| {
            table.materialized = Some(Materialized { view, is_populated: false })
        });
        self.transfer(oid, self.role);
        self.materialize(oid, !into.skip_data, None).await
    }

    pub async fn refresh(&mut self, refresh: &ast::RefreshMatViewStmt) -> Result<()> {
        let relation = self.find(tree::given(refresh.relation.as_ref())?)?;
        require_kind(relation, ast::ObjectType::ObjectMatview)?;
        if let (true, Relation::Table(table)) = (refresh.concurrent, relation) {
            admit_concurrent_refresh(table, refresh)?;
        }
        let oid = relation.oid();
        self.require_owner(oid)?;
        let mut former = self.table(oid);
        Arc::make_mut(&mut former).materialized.iter_mut().for_each(|it| it.is_populated = true);
        self.revive_indexes(oid, |_| true);
        self.renew_storage(oid)?;
        self.materialize(oid, !refresh.skip_data, Some(&former)).await.map(drop)
    }

    async fn materialize(
        &mut self,
        oid: Oid,
        with_data: bool,
        former: Option<&Arc<Table>>,
    ) -> Result<Option<u64>> {
        let view = self.change_table(oid, |table| {
            let own = table.materialized.as_mut()?;
            own.is_populated = with_data;
            with_data.then(|| own.view.clone())
        });
        let Some(view) = view else { return Ok(None) };
        // Its functions run as its owner, whoever refreshes it.
        let outer = self.context.restrict_to(self.catalog.owner(oid));
        let rows = self.fill_from(oid, &view, former).await;
        self.context.resume(outer);
        rows.map(Some)
    }

    async fn fill_from(
        &mut self,
        oid: Oid,
        view: &View,
        former: Option<&Arc<Table>>,
    ) -> Result<u64> {
        let (query, bound) = {
            let mut binder = self.binder().knowing(&*self.context.kv, self.context.cache);
            (binder.view_query(view)?, binder.finish()?)
        };
        self.fill(oid, &query, &bound, Vec::new(), former).await
    }

    pub fn change_view(&mut self, oid: Oid, change: impl FnOnce(&mut View)) {
        let mut entry = self.catalog.entry(oid).expect("it was found as a view").clone();
        match &mut entry {
            Entry::View(view) => change(Arc::make_mut(view)),
            Entry::Table(table) => change(Arc::make_mut(
                &mut Arc::make_mut(table)
                    .materialized
                    .as_mut()
                    .expect("it was found as a view")
                    .view,
            )),
            _ => unreachable!("it was found as a view"),
        }
        self.catalog.put(entry);
    }

    /// The relations that a query names itself, in FROM or as in `nextval('name')`, and not through another view.
    pub(super) fn sources_of(
        &self,
        select: &impl serde::Serialize,
        bound: &Bound,
    ) -> Result<Vec<ViewSource>> {
        let find = |(schema, name): (String, String)| self.resolve(&schema, &name);
        let quoted = bound.relative_literals.iter().filter_map(|(_, literal)| match literal.kind {
            Kind::Constant(Value::Int(oid)) if literal.ty == Type::Regclass => {
                self.catalog.relation(Oid(oid as u32))
            }
            _ => None,
        });
        let named = formula::relation_names(select)?.into_iter().filter_map(find).chain(quoted);
        let mut sources: Vec<ViewSource> = Vec::new();
        for relation in named.filter(|found| bound.relations.contains(&found.oid())) {
            let (oid, name) = (relation.oid(), relation.name().to_owned());
            let columns = match relation {
                _ if sources.iter().any(|source| source.oid == oid) => continue,
                Relation::Table(table) => {
                    table.columns.iter().map(|c| (c.id, c.name.clone())).collect()
                }
                Relation::View(view) => {
                    (1..).map(ColumnId).zip(view.columns.iter().map(|c| c.name.clone())).collect()
                }
                Relation::Index(..) | Relation::Sequence(_) | Relation::Composite(_) => Vec::new(),
            };
            let used =
                bound.columns.iter().filter(|used| used.0 == oid).map(|used| used.1).collect();
            let schema = self.catalog.schema(relation.schema()).name.clone();
            sources.push(ViewSource { oid, schema, name, columns, used });
        }
        Ok(sources)
    }
}

fn columns_of(outputs: &[Output], aliases: &[&str]) -> Result<Vec<ViewColumn>> {
    if aliases.len() > outputs.len() {
        let message = "CREATE VIEW specifies more column names than columns";
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    let mut columns: Vec<ViewColumn> = Vec::new();
    for (place, Output { name, expr, .. }) in outputs.iter().enumerate() {
        let name = aliases.get(place).copied().unwrap_or(name);
        if columns.iter().any(|column| column.name == name) {
            let message = format!("column \"{name}\" specified more than once");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        if expr.ty == Type::Record
            && !matches!(expr.as_apply(), Some((Op::Row { names: None, .. }, _)))
        {
            return Err(Error::unsupported("a whole row as a column of a view"));
        }
        admit_column_type(name, expr.ty)?;
        columns.push(ViewColumn {
            name: name.into(),
            ty: expr.ty,
            typmod: expr.typmod,
            comment: None,
        });
    }
    Ok(columns)
}

/// Other views rely on the old columns, so a replacement may only add to them.
fn admit_replacement(old: &View, columns: &mut [ViewColumn], bound: &Bound) -> Result<()> {
    let invalid = |message: String| Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
    if bound.relations.contains(&old.oid) {
        return Err(Error::unsupported("a view that reads itself"));
    }
    if columns.len() < old.columns.len() {
        return invalid("cannot drop columns from view".into());
    }
    for (old, new) in old.columns.iter().zip(columns) {
        let (name, from, to) = (&old.name, old.ty.format(old.typmod), new.ty.format(new.typmod));
        if old.name != new.name {
            return invalid(format!(
                "cannot change name of view column \"{name}\" to \"{}\"",
                new.name
            ));
        }
        if from != to {
            return invalid(format!(
                "cannot change data type of view column \"{name}\" from {from} to {to}"
            ));
        }
        new.comment.clone_from(&old.comment);
    }
    Ok(())
}

/// It is refreshed like any other, but what PostgreSQL asks for is asked for here too.
fn admit_concurrent_refresh(table: &Table, refresh: &ast::RefreshMatViewStmt) -> Result<()> {
    let is_key = |index: &Index| {
        index.unique && index.predicate.is_none() && index.plain_columns().is_some()
    };
    Err(if table.materialized.as_ref().is_some_and(|own| !own.is_populated) {
        Error::unsupported("CONCURRENTLY for a materialized view that is not populated")
    } else if refresh.skip_data {
        Error::new(
            SqlState::SYNTAX_ERROR,
            "CONCURRENTLY and WITH NO DATA options cannot be used together",
        )
    } else if !table.valid_indexes().any(is_key) {
        let message = format!("cannot refresh materialized view \"{}\" concurrently", table.name);
        Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Give it a unique index of whole columns and all rows.")
    } else {
        return Ok(());
    })
}
