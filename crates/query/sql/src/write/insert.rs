//! INSERT.

use std::sync::Arc;

use rookery_syntax::ast::{self, OverridingKind};
use rookery_value::key::{self, Order};
use rookery_value::{Error, Result, SqlState, Type, Value};

use super::batch::{Batch, is_conflict};
use super::conflict::{OnConflict, Progress};
use super::{Buffers, Bulk, INSERT, TableWriter, Tally, WRITE_STEPS, default_of, target_positions};
use crate::Context;
use crate::bind::{Binder, RowAge, Target};
use crate::catalog::{ColumnDefault, Table, privilege};
use crate::execute::{Cursor, Frame};
use crate::expr::{Expr, Op};
use crate::plan::{Plan, TableRow};
use crate::tree::{self, each};

/// A statement that has inserted this many rows is taken to be a load.
const SINGLE_ROWS_MAX: usize = 256;
const RANDOM_UUIDS: [&str; 2] = ["gen_random_uuid", "uuid_generate_v4"];

/// The values for the columns that were listed. `None` is DEFAULT.
type Row = Vec<Option<Expr>>;

pub struct Insert {
    writer: TableWriter,
    /// The frame holds each new row here.
    pub(super) target: TableRow,
    /// With a query, `rows` has one row, which is evaluated for each of the query's.
    pub(super) query: Option<Plan>,
    rows: Vec<Row>,
    /// For each column of the table: its place in a row of `rows`, and its default if that is used.
    columns: Vec<(Option<usize>, Expr)>,
    /// See [`super::writer::Change::of_domain`].
    of_domain: Vec<usize>,
    on_conflict: Option<OnConflict>,
    /// The table or one of its subtables has.
    has_triggers: bool,
    checks: super::RowChecks,
    pub(super) returning: crate::bind::Returning,
}

/// How far the statement has come through its query, or else its list of rows.
struct Source {
    cursor: Option<Cursor>,
    taken: usize,
    /// That of the last row, if the table is partitioned.
    leaf: Option<Arc<TableWriter>>,
}

/// The columns that a statement gives values for.
pub(super) struct Listed<'a> {
    table: &'a Table,
    pub positions: Vec<usize>,
    explicit: bool,
    overriding: OverridingKind,
}

impl Insert {
    pub fn bind(binder: &mut Binder<'_>, insert: &ast::InsertStmt) -> Result<Insert> {
        binder.with(insert.with_clause.as_ref(), insert)?;
        let name = tree::given(insert.relation.as_ref())?;
        let written = binder.target(name)?;
        let writer = TableWriter::new(binder.catalog(), &written.table)?;
        let listed = Listed::new(&written, &insert.cols, insert.r#override())?;
        let (query, rows) = match insert.select_stmt {
            None => (None, vec![Vec::new()]),
            Some(_) => listed.bind_source(binder, tree::select(&insert.select_stmt)?)?,
        };

        let target = binder.add_target(&written);
        binder.show_xmax(&target);
        let mut columns = Vec::new();
        for (position, column) in written.table.columns.iter().enumerate() {
            let place = listed.positions.iter().take(rows[0].len()).position(|&at| at == position);
            let default = match place {
                Some(place) if rows.iter().all(|row| row[place].is_some()) => Expr::null(column.ty),
                _ => default_of(binder, &target, position)?,
            };
            columns.push((place, default));
        }
        let returning = binder.returning(insert.returning_clause.as_ref(), &written, None)?;
        let on_conflict = (insert.on_conflict_clause.as_deref())
            .map(|clause| {
                OnConflict::bind(binder, &writer, (&written, &target), clause, &returning)
            })
            .transpose()?;
        binder.require_command(
            &written,
            &target,
            privilege::INSERT,
            &listed.positions[..rows[0].len()],
        );
        let names_arbiter = insert.on_conflict_clause.as_ref().is_some_and(|it| it.infer.is_some());
        let select = if names_arbiter {
            privilege::SELECT
        } else {
            super::row_check::select_if_read(&target, &returning.reads(&target))
        };
        let checks = binder
            .row_checks(&target, &[(privilege::INSERT, RowAge::New), (select, RowAge::Old)])?;
        let is_of_domain = |&(place, &position): &(usize, &usize)| {
            let column = &written.table.columns[position];
            rows.iter()
                .all(|row| matches!(row.get(place), Some(Some(it)) if it.is_of_domain_of(column)))
        };
        let of_domain =
            listed.positions.iter().enumerate().filter(is_of_domain).map(|it| *it.1).collect();
        let tree = binder.catalog().tree_of(written.table.oid);
        Ok(Insert {
            has_triggers: tree.iter().any(|&it| !binder.catalog().table(it).triggers.is_empty()),
            writer,
            of_domain,
            checks,
            target,
            query,
            rows,
            columns,
            on_conflict,
            returning,
        })
    }

    pub(super) async fn run(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        tally: &mut Tally<'_>,
    ) -> Result<()> {
        let (mut buffers, mut progress) = (Buffers::default(), Progress::default());
        let mut source =
            Source { cursor: self.query.as_ref().map(Plan::open), taken: 0, leaf: None };
        let is_lone = self.query.is_none() && self.rows.len() == 1;
        self.writer.begin(context, INSERT).await?;
        if let Some(event) = self.on_conflict.as_ref().and_then(OnConflict::event) {
            self.writer.begin(context, event).await?;
        }
        // A trigger or a function would notice rows that are held back.
        let may_hold_back = self.on_conflict.is_none() && frame.snapshot.is_none();
        // RETURNING could tell that later rows were computed first, by asking for `currval`.
        if context
            .kv
            .spread()
            .is_some_and(|it| !(is_lone && it.expects_here(self.writer.table.rows)))
            && may_hold_back
            && !self.returning.outputs.iter().any(|output| output.expr.is_volatile())
        {
            return Box::pin(self.run_in_batches(context, frame, source, tally)).await;
        }
        while self.compute_next(context, frame, &mut source).await? {
            let writer = source.leaf.as_deref().unwrap_or(&self.writer);
            let written = match &self.on_conflict {
                None => {
                    writer.insert(context, frame.row(&self.target), &mut buffers).await?;
                    true
                }
                Some(clause) => {
                    let upsert =
                        clause.write(context, frame, writer, tally, &mut progress, &mut buffers);
                    Box::pin(upsert).await?
                }
            };
            if written {
                tally.record(context, frame).await?;
            }
            if source.taken == SINGLE_ROWS_MAX && may_hold_back && self.returning.outputs.is_empty()
            {
                return Box::pin(self.run_in_bulk(context, frame, source, tally)).await;
            }
        }
        Ok(())
    }

    async fn run_in_bulk(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        mut source: Source,
        tally: &mut Tally<'_>,
    ) -> Result<()> {
        let mut bulk = Bulk::default();
        loop {
            context.take_turns(WRITE_STEPS).await;
            let computed = self.compute_next(context, frame, &mut source).await;
            if let Ok(true) = computed {
                bulk.push(
                    context,
                    (&self.writer, source.leaf.as_ref()),
                    tally.count,
                    frame.row(&self.target),
                )?;
                tally.record(context, frame).await?;
                if !bulk.is_full() {
                    continue;
                }
            }
            // Also after an error, since an earlier row's comes first.
            if !computed.as_ref().is_err_and(is_conflict) {
                bulk.insert(context, &self.writer).await.map_err(|(error, _)| error)?;
            }
            if !computed? {
                return Ok(());
            }
        }
    }

    async fn run_in_batches(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        mut source: Source,
        tally: &mut Tally<'_>,
    ) -> Result<()> {
        let (mut batch, mut buffers) = (Batch::default(), Buffers::default());
        loop {
            let computed = self.compute_next(context, frame, &mut source).await;
            if let Ok(true) = computed {
                batch.push(frame.row(&self.target), source.leaf.take());
                if !batch.is_full() {
                    continue;
                }
            }
            // Also after an error, since an earlier row's comes first.
            if !computed.as_ref().is_err_and(is_conflict) {
                for (mut values, leaf) in batch.take(context, &self.writer).await? {
                    leaf.as_deref()
                        .unwrap_or(&self.writer)
                        .insert(context, &values, &mut buffers)
                        .await?;
                    frame.set_origin(&self.target, leaf.map(|it| it.table.oid));
                    frame.row_mut(&self.target).swap_with_slice(&mut values);
                    tally.record(context, frame).await?;
                }
            }
            if !computed? {
                return Ok(());
            }
        }
    }

    /// Puts the next new row in the frame, if there is one.
    async fn compute_next(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        source: &mut Source,
    ) -> Result<bool> {
        while self.propose_next(context, frame, source).await? {
            frame[self.target.stored()] = Value::Int(0);
            source.leaf = self.writer.route(context, frame.row(&self.target))?;
            frame.set_origin(&self.target, source.leaf.as_ref().map(|it| it.table.oid));
            let writer = source.leaf.as_deref().unwrap_or(&self.writer);
            let row = frame.row_mut(&self.target);
            if !writer.has_triggers() || writer.before_row(context, INSERT, None, Some(row)).await?
            {
                if !self.checks.is_empty() {
                    writer.generate(context, row, None)?;
                    Box::pin(self.checks.enforce(context, frame)).await?;
                }
                return writer
                    .complete(context, frame.row_mut(&self.target), &self.of_domain)
                    .map(|()| true);
            }
        }
        Ok(false)
    }

    /// The same, before triggers and constraints have seen it.
    async fn propose_next(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        source: &mut Source,
    ) -> Result<bool> {
        let row = match &mut source.cursor {
            Some(cursor) => cursor.next(context, frame).await?.then(|| &self.rows[0]),
            None => self.rows.get(source.taken),
        };
        let Some(row) = row else { return Ok(false) };
        source.taken += 1;
        for (position, (place, default)) in self.columns.iter().enumerate() {
            let expr = place.and_then(|place| row[place].as_ref()).unwrap_or(default);
            let value = expr.value(context, frame).await?;
            // A trigger may use the value before the row does.
            if matches!(value, Value::Uuid(_))
                && !self.has_triggers
                && matches!(expr.as_apply(), Some((Op::Call(call), [])) if RANDOM_UUIDS.contains(&call.name()))
            {
                let mut random = Vec::new();
                key::encode(&value, Order::ASCENDING, &mut random);
                context.kv.declare_random(&random);
            }
            frame[self.target.slot(position)] = value;
        }
        Ok(true)
    }
}

impl<'a> Listed<'a> {
    pub fn new(
        written: &'a Target,
        list: &[ast::Node],
        overriding: OverridingKind,
    ) -> Result<Self> {
        if each!(ResTarget in list).any(|column| !column.indirection.is_empty()) {
            return Err(Error::unsupported("inserting into a part of a column"));
        }
        let (table, explicit) = (&*written.table, !list.is_empty());
        let named = each!(ResTarget in list).map(|column| written.position_of(column));
        let positions =
            if explicit { target_positions(table, named)? } else { written.positions() };
        Ok(Listed { table, positions, explicit, overriding })
    }

    pub fn bind_row(&self, binder: &mut Binder<'_>, values: &[ast::Node]) -> Result<Row> {
        let mut row = Vec::with_capacity(values.len());
        for node in values {
            match tree::is_default(node) {
                true => row.push(None),
                false => row.extend(binder.listed(node)?.into_iter().map(Some)),
            }
        }
        self.fit(binder, row)
    }

    fn bind_source(
        &self,
        binder: &mut Binder<'_>,
        select: &ast::SelectStmt,
    ) -> Result<(Option<Plan>, Vec<Row>)> {
        if crate::ddl::destination(select).is_some() {
            return Err(Error::new(SqlState::SYNTAX_ERROR, "SELECT ... INTO is not allowed here"));
        }
        let is_plain_list = !select.values_lists.is_empty()
            && select.sort_clause.is_empty()
            && select.locking_clause.is_empty()
            && select.limit_count.is_none()
            && select.limit_offset.is_none()
            && select.with_clause.is_none();
        if !is_plain_list {
            // The literal of an interval is left to be read with its column's fields.
            let hint = |ty| if ty == Type::Interval { Type::Unknown } else { ty };
            let hints: Vec<_> =
                self.positions.iter().map(|&at| hint(self.table.columns[at].ty)).collect();
            let query = binder.query(select, &hints)?;
            let row = query.outputs.into_iter().map(|output| Some(output.expr)).collect();
            return Ok((Some(query.plan), vec![self.fit(binder, row)?]));
        }
        let mut rows: Vec<Vec<_>> = Vec::with_capacity(select.values_lists.len());
        for list in each!(List in select.values_lists) {
            let row = self.bind_row(binder, &list.items)?;
            if rows.first().is_some_and(|first| first.len() != row.len()) {
                let message = "VALUES lists must all be the same length";
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            rows.push(row);
        }
        Ok((None, rows))
    }

    /// Converts a row's values to their columns' types.
    fn fit(&self, binder: &mut Binder<'_>, mut row: Row) -> Result<Row> {
        if row.len() > self.positions.len() {
            let message = "INSERT has more expressions than target columns";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        if self.explicit && row.len() < self.positions.len() {
            let message = "INSERT has more target columns than expressions";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        for (value, &position) in row.iter_mut().zip(&self.positions) {
            let column = &self.table.columns[position];
            let Some(expr) = value.take() else { continue };
            let expr = binder.assign(expr, column)?;
            let refusal = |kind: &str| {
                let name = &column.name;
                let message = format!("cannot insert a non-DEFAULT value into column \"{name}\"");
                let detail = format!("Column \"{name}\" is {kind}.");
                Error::new(SqlState::GENERATED_ALWAYS, message).with_detail(detail)
            };
            *value = match (&column.default, self.overriding) {
                (Some(ColumnDefault::Generated(_)), _) => {
                    return Err(refusal("a generated column"));
                }
                (Some(ColumnDefault::Identity { .. }), OverridingKind::OverridingUserValue) => None,
                (Some(ColumnDefault::Identity { always: true, .. }), how)
                    if how != OverridingKind::OverridingSystemValue =>
                {
                    let error = refusal("an identity column defined as GENERATED ALWAYS");
                    return Err(error.with_hint("Use OVERRIDING SYSTEM VALUE to override."));
                }
                _ => Some(expr),
            };
        }
        Ok(row)
    }
}
