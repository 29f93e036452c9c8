//! What a relation's name stands for: a table, a view, a sequence, a system table or a WITH query.

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::ColumnId;
use rookery_syntax::ast::{NodeEnum, RangeVar};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::scope::{DeclaredRow, Item, Lockable, RowType};
use super::select::Select;
use super::{Binder, Clause, Located, Origin, fault, unplaced};
use crate::catalog::{
    self, Catalog, Entry, Index, Oid, PartSource, Sequence, Table, View, ViewColumn,
};
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::{Expr, Op};
use crate::plan::{
    Computed, IndexShape, Output, Query, Relation, Rows, Step, TableRow, TableSource,
};
use crate::system::{Class, SystemTable};
use crate::tree;

/// The guess at the size of a relation whose rows are computed.
const COMPUTED_ROWS: f64 = 100.0;

impl<'a> Binder<'a> {
    /// Looks up the table that a statement writes.
    pub fn table(&mut self, name: &RangeVar) -> Result<Arc<Table>> {
        self.refuse_other_database(name)?;
        if self.system_table(name).is_some() {
            let message = format!("permission denied for table {}", name.relname);
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        match self.entry(name)? {
            Entry::Table(table) if table.materialized.is_some() => {
                let message = format!("cannot change materialized view \"{}\"", table.name);
                Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
            }
            Entry::Table(table) => Ok(table),
            Entry::View(view) => {
                Err(Error::unsupported(format!("COPY into view \"{}\"", view.name)))
            }
            _ => {
                let message = format!("cannot change sequence \"{}\"", name.relname);
                Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
            }
        }
    }

    /// Gives a table slots, and puts it in the present scope.
    pub fn add_table(&mut self, table: &Arc<Table>, alias: Option<&str>) -> TableRow {
        let row = self.table_row(table);
        let seen = TableRow { table: self.as_seen(table), ..row };
        self.show_table(&seen, alias);
        if !Arc::ptr_eq(&seen.table, table) {
            let now = table_item(self.catalog, &row).columns;
            let item = self.scope_mut().items.pop().map(|item| declared(item, now));
            self.scope_mut().items.extend(item);
        }
        self.scope_mut().items.last_mut().into_iter().for_each(|item| item.is_target = true);
        row
    }

    /// A table as the text knows it. If that is stored, its columns have the names of that day, or none.
    pub fn as_seen(&self, table: &Arc<Table>) -> Arc<Table> {
        match self.view.as_ref().and_then(|origin| origin.catalog.entry(table.oid)) {
            Some(Entry::Table(then)) => then.clone(),
            _ => table.clone(),
        }
    }

    /// Gives the table that was last put in scope a `ctid`, since its rows will come from a scan.
    pub fn show_ctid(&mut self, row: &TableRow) {
        self.scope_mut().items.last_mut().into_iter().for_each(|item| item.hidden.push(ctid(row)));
    }

    /// The table whose `ctid` this is, under whatever name.
    pub(super) fn table_of_ctid(&self, expr: &Expr) -> Option<Oid> {
        self.ctids.get(&expr.as_slot()?).copied()
    }

    /// For a client that may come back with each `ctid`.
    pub fn show_tids(&self, outputs: &mut [Output]) {
        for Output { expr, .. } in outputs {
            if let Some(table) = self.table_of_ctid(expr) {
                let arguments = vec![Expr::constant(table.into(), Type::Oid), expr.clone()];
                *expr = crate::expr::Effect::call("_pg_tid", arguments, Type::Text);
            }
        }
    }

    /// Like [`Binder::show_ctid`], for the `xmax` of an INSERT's rows, which is zero unless ON CONFLICT has updated the row.
    /// That is all that clients want of it. An INSERT has no other use for the slot.
    pub fn show_xmax(&mut self, row: &TableRow) {
        let xmax = Output {
            name: "xmax".to_owned(),
            expr: Expr::slot(row.stored(), Type::Oid),
            origin: None,
        };
        if let Some(item) = self.scope_mut().items.last_mut().filter(|item| item.table.is_some()) {
            item.hidden.push(xmax);
        }
    }

    pub(super) fn show_table(&mut self, row: &TableRow, alias: Option<&str>) {
        let name = alias.unwrap_or(&row.table.name).to_owned();
        let schema = Some(row.table.schema).filter(|_| name == row.table.name);
        let item = Item { name, schema, ..table_item(self.catalog, row) };
        self.scope_mut().has_present_formulas |= row.table.has_present_formulas;
        self.scope_mut().items.push(item);
    }

    /// For the table's own expressions, which need no privilege on its columns.
    pub(super) fn show_unchecked(&mut self, row: &TableRow) {
        self.show_table(row, None);
        let columns =
            self.scope_mut().items.last_mut().into_iter().flat_map(|item| &mut item.columns);
        columns.for_each(|column| column.origin = None);
    }

    /// For a policy, which knows the columns as they were `then`. Its whole row has those of today.
    pub(super) fn show_as_it_was(&mut self, then: &TableRow) {
        self.show_unchecked(then);
        let now = TableRow { table: self.catalog.table(then.table.oid).clone(), ..*then };
        let mut columns = table_item(self.catalog, &now).columns;
        columns.iter_mut().for_each(|column| column.origin = None);
        let item = self.scope_mut().items.pop().map(|item| declared(item, columns));
        self.scope_mut().items.extend(item);
    }

    /// The rows of a name in FROM, and their item, which has yet to be given its name.
    pub(super) fn named(&mut self, name: &RangeVar) -> Result<(Relation, Item)> {
        if name.schemaname.is_empty()
            && let Some(select) = self.cte(&name.relname).at(name.location)?
        {
            return self.derived(Select { lockable: Lockable::default(), ..select });
        }
        if let Some(rows) = self.transition_table(name) {
            return self.rows_of_array(rows);
        }
        self.refuse_other_database(name)?;
        let (relation, item) = match self.system_table(name) {
            Some(table) => self.system_rows(table)?,
            None => self.own_rows(name)?,
        };
        let schema = self.names().resolve(&name.schemaname, &name.relname).ok().map(Class::schema);
        Ok((relation, Item { schema, ..item }))
    }

    pub(super) fn refuse_other_database(&self, name: &RangeVar) -> Result<()> {
        let path = [&*name.catalogname, &name.schemaname, &name.relname];
        self.names().refuse_other_database(&path).at(name.location)
    }

    fn own_rows(&mut self, name: &RangeVar) -> Result<(Relation, Item)> {
        let entry = self.entry(name)?;
        self.require_readable(entry.oid());
        match entry {
            Entry::Table(table) => {
                if table.materialized.as_ref().is_some_and(|own| !own.is_populated) {
                    self.unpopulated = Some(table.name.clone());
                }
                let row = self.table_row(&table);
                let now = TableRow { table: self.catalog.table(table.oid).clone(), ..row };
                self.note_only(name.inh, &row);
                let item = Item {
                    hidden: vec![ctid(&row), tableoid(&row, true)],
                    ..table_item(self.catalog, &row)
                };
                let mut item = declared(item, table_item(self.catalog, &now).columns);
                self.keep_places(table.oid, &mut item.columns);
                self.note_route(&row);
                let locks =
                    if self.authority.locked.is_some() { catalog::privilege::UPDATE } else { 0 };
                Ok((self.permitted_rows(&row, &[locks, catalog::privilege::SELECT])?, item))
            }
            Entry::View(view) => {
                let Some(Entry::View(now)) = self.catalog.entry(view.oid) else {
                    return tree::given(None);
                };
                let select = self.view(now).map_err(unplaced)?;
                let (relation, mut item) = self.derived(select)?;
                let now = std::mem::take(&mut item.columns);
                let as_then = |(output, then): (&Output, &ViewColumn)| Output {
                    name: then.name.clone(),
                    ..output.clone()
                };
                item.columns = now.iter().zip(&view.columns).map(as_then).collect();
                Ok((relation, declared(item, now)))
            }
            Entry::Sequence(sequence) => {
                let columns = [
                    ("last_value", Type::Int8),
                    ("log_cnt", Type::Int8),
                    ("is_called", Type::Bool),
                ];
                let select = self.computed(sequence, &columns);
                self.derived(select)
            }
            _ => tree::given(None),
        }
    }

    /// A list of aliases names columns by their places. So in a view, those that have since been
    /// dropped still have theirs. The view cannot use them, or they could not have been dropped.
    fn keep_places(&self, table: Oid, columns: &mut Vec<Output>) {
        let mut sources = self.view.iter().flat_map(|origin| &origin.sources);
        let Some(source) = sources.find(|source| source.oid == table) else { return };
        for (place, (id, name)) in source.columns.iter().enumerate() {
            if columns.get(place).is_none_or(|column| column.origin != Some((table, *id))) {
                columns.insert(
                    place,
                    Output { name: name.clone(), expr: Expr::null(Type::Text), origin: None },
                );
            }
        }
    }

    pub fn system_table(&self, name: &RangeVar) -> Option<&'static SystemTable> {
        match self.names().resolve(&name.schemaname, &name.relname) {
            Ok(Class::System(table)) => Some(table),
            _ => None,
        }
    }

    pub(super) fn system_rows(&mut self, table: &'static SystemTable) -> Result<(Relation, Item)> {
        let columns = table.columns.iter().map(|column| (column.name, column.ty));
        let mut select = match table.query() {
            Some(sql) => {
                let origin = Origin::without_sources(Vec::new());
                self.unmentioned(|binder| binder.stored_query(sql, origin))?
            }
            None => {
                let columns: Vec<_> = columns.chain([("tableoid", Type::Oid)]).collect();
                self.computed(Arc::new(table), &columns)
            }
        };
        for (output, column) in select.outputs.iter_mut().zip(&table.columns) {
            column.name.clone_into(&mut output.name);
        }
        let (relation, mut item) = self.derived(select)?;
        item.hidden = item.columns.split_off(table.columns.len());
        // pgAdmin asks for it.
        let xmin = Output { name: "xmin".to_owned(), expr: Expr::null(Type::Oid), origin: None };
        item.hidden.extend((!table.is_view()).then_some(xmin));
        Ok((relation, item))
    }

    fn entry(&mut self, name: &RangeVar) -> Result<Entry> {
        let Class::Own(relation) =
            self.names().resolve(&name.schemaname, &name.relname).at(name.location)?
        else {
            return tree::given(None);
        };
        self.names().refuse_foreign(relation)?;
        let entry = match relation {
            catalog::Relation::Table(table) => Entry::Table(table.clone()),
            catalog::Relation::View(view) => Entry::View(view.clone()),
            catalog::Relation::Sequence(sequence) => Entry::Sequence(sequence.clone()),
            catalog::Relation::Composite(_) => {
                let message = format!("\"{}\" is a composite type", name.relname);
                return fault(SqlState::WRONG_OBJECT_TYPE, name.location, message);
            }
            catalog::Relation::Index(..) => {
                let message = format!("\"{}\" is an index", name.relname);
                return fault(SqlState::WRONG_OBJECT_TYPE, name.location, message);
            }
        };
        self.rely_on([entry.oid()]);
        Ok(entry)
    }

    pub fn table_row(&mut self, table: &Arc<Table>) -> TableRow {
        TableRow { table: table.clone(), first: self.new_slots(TableRow::slot_count(table)) }
    }

    pub(super) fn table_relation(&mut self, row: &TableRow) -> Result<Relation> {
        self.note_read(row.table.oid);
        Ok(Relation::Table(Arc::new(self.table_source(row)?)))
    }

    pub(super) fn table_source(&mut self, row: &TableRow) -> Result<TableSource> {
        let indexes = row.table.indexes.iter().enumerate().filter(|it| it.1.is_readable());
        let shapes = indexes.map(|(position, index)| self.index_shape(row, position, index));
        let mut indexes = shapes.collect::<Result<Vec<_>>>()?;
        if row.table.awaits_audit() {
            let may_differ = |it: &Expr| self.catalog.may_have_been_corrected(it);
            indexes.retain(|it| !it.parts.iter().chain(&it.predicate).any(may_differ));
        }
        Ok(TableSource { row: row.clone(), indexes, subtables: self.subtable_sources(row)? })
    }

    fn index_shape(
        &mut self,
        row: &TableRow,
        position: usize,
        index: &Index,
    ) -> Result<IndexShape> {
        let mut parts = Vec::new();
        for part in &index.parts {
            parts.push(match &part.source {
                PartSource::Column(id) => column_expr(self.catalog, row, row.table.position(*id)),
                PartSource::Expression(formula) => {
                    self.formula(&formula.sql, row, Clause::Index)?
                }
            });
        }
        let predicate = match &index.predicate {
            Some(formula) => self.formula(&formula.sql, row, Clause::Index)?.conjuncts(),
            None => Vec::new(),
        };
        Ok(IndexShape { position, parts, predicate })
    }

    /// Binds a query that was written for these names, and that sees nothing of the statement.
    fn stored_query(&mut self, sql: &str, origin: Origin) -> Result<Select> {
        let statement = rookery_syntax::parse(sql)?;
        let Some(NodeEnum::SelectStmt(query)) = &statement.tree else { return tree::given(None) };
        self.within(origin, |binder| binder.select(query))
    }

    /// Binds and plans the query of a view.
    pub fn view_query(&mut self, view: &View) -> Result<Query> {
        let mut select = self.view(view).map_err(unplaced)?;
        self.resolve_outputs(&mut select.outputs, &[])?;
        Ok(self.plan_select(select).0)
    }

    pub fn view_outputs(&mut self, view: &View) -> Result<Vec<Output>> {
        let mut select = self.nested(1, 1, |binder| binder.view_text(view))?;
        select.outputs.truncate(view.columns.len());
        self.resolve_outputs(&mut select.outputs, &[])?;
        Ok(select.outputs)
    }

    pub(super) fn view_text(&mut self, view: &View) -> Result<Select> {
        let attempt = |it: &mut Self| it.stored_query(&view.sql, Origin::of(view, it.catalog));
        let mut select = self.within_view(view.oid, |binder| {
            binder.as_it_was_made(attempt, |select| select.has_types_of(view))
        })?;
        if self.authority.is_enforced
            && self.catalog.security(view.oid).has_option("security_barrier")
        {
            select.relation =
                select.relation.then(crate::plan::Stage::Barrier { is_of_view: true });
        }
        Ok(select)
    }

    pub(super) fn view(&mut self, view: &View) -> Result<Select> {
        let mut select = self.unmentioned(|binder| binder.view_text(view))?;
        select.outputs.truncate(view.columns.len());
        for ((output, column), number) in select.outputs.iter_mut().zip(&view.columns).zip(1..) {
            output.name.clone_from(&column.name);
            output.origin = Some((view.oid, ColumnId(number)));
        }
        Ok(select)
    }

    /// A relation whose rows are computed when it is read.
    fn computed(&mut self, rows: Arc<dyn Rows>, columns: &[(&str, Type)]) -> Select {
        let columns = columns.iter().map(|&(name, ty)| Output {
            name: name.to_owned(),
            expr: Expr::null(ty),
            origin: None,
        });
        let step = |slots| Step::Computed(Arc::new(Computed { rows, slots, key: None }));
        self.source(columns.collect(), COMPUTED_ROWS, Default::default(), false, step)
    }
}

/// A row's key tells it from the others within a statement, which is all that clients want of `ctid`.
fn ctid(row: &TableRow) -> Output {
    Output { name: "ctid".to_owned(), expr: Expr::slot(row.key(), Type::Bytea), origin: None }
}

/// A row that a query reads may be the padding of an outer join.
pub(super) fn tableoid(row: &TableRow, may_be_padded: bool) -> Output {
    let own = Expr::constant(row.table.oid.into(), Type::Oid);
    let expr = match (row.table.is_partitioned(), may_be_padded) {
        (true, _) => Expr::slot(row.origin(), Type::Oid),
        (false, true) => own.unless_null(Expr::slot(row.key(), Type::Bytea)),
        // It counts as a read of the row, which the policies for SELECT must allow.
        (false, false) if row.table.has_row_security => {
            let read =
                Expr::apply(Op::IsNull, vec![Expr::slot(row.key(), Type::Bytea)], Type::Bool);
            Expr::apply(Op::Case, vec![read, own.clone(), own], Type::Oid)
        }
        (false, false) => own,
    };
    Output { name: "tableoid".to_owned(), expr, origin: None }
}

pub(super) fn column_expr(catalog: &Catalog, row: &TableRow, position: usize) -> Expr {
    let column = &row.table.columns[position];
    let collation = catalog.collation_of(column);
    Expr::slot(row.slot(position), column.ty)
        .with_typmod(column.typmod)
        .collated(collation)
        .declared_as(column.domain)
}

fn declared(item: Item, now: Vec<Output>) -> Item {
    let origins = now.iter().filter_map(|column| column.origin).collect();
    let (fields, names) = now.into_iter().map(|column| (column.expr, column.name.into())).unzip();
    let row =
        DeclaredRow { fields, origins, names: Arc::new(names), columns: item.columns.clone() };
    Item { row_type: RowType::Declared(row), ..item }
}

fn table_item(catalog: &Catalog, row: &TableRow) -> Item {
    let shown = row.table.columns.iter().enumerate().filter(|(_, column)| !column.is_hidden());
    let columns = shown.map(|(position, column)| Output {
        name: column.name.clone(),
        expr: column_expr(catalog, row, position),
        origin: Some((row.table.oid, column.id)),
    });
    let (table, lockable) = (Some(row.clone()), Lockable::Tables(vec![row.clone()]));
    Item { columns: columns.collect(), table, lockable, ..Item::default() }
}

impl Rows for Sequence {
    fn name(&self) -> &str {
        &self.name
    }

    fn batch<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        position: &'a mut u32,
    ) -> BoxFuture<'a, Result<Option<Vec<Vec<Value>>>>> {
        Box::pin(async move {
            if std::mem::replace(position, 1) > 0 {
                return Ok(None);
            }
            let state = context.kv.sequence_state(self.counter).await.sql()?;
            let (last_value, is_called) =
                state.map_or((self.rule.start, false), |state| (state.last_value, state.is_called));
            Ok(Some(vec![vec![last_value.into(), 0.into(), is_called.into()]]))
        })
    }
}
