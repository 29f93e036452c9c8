//! Giving columns their values: defaults, and the SET of UPDATE and ON CONFLICT.

use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, SqlState, Value};
use rustc_hash::FxHashMap;

use super::TableWriter;
use super::routing::Course;
use super::writer::{Change, Departure};
use crate::Context;
use crate::bind::{Binder, Clause, Target, is_star};
use crate::catalog::{Column, ColumnDefault, Oid, Table};
use crate::execute::Frame;
use crate::expr::{Expr, Slot, SlotSet};
use crate::plan::TableRow;
use crate::tree::{self, each};

/// A bound SET list.
pub struct Assignments {
    /// The subqueries of `(a, b) = (SELECT ..)`, each run once for a row.
    shared: Vec<(Slot, Expr)>,
    values: Vec<(usize, Expr)>,
    /// If the table is partitioned, its `access` does for all leaves.
    pub change: Change,
    leaves: FxHashMap<Oid, Change>,
    /// For the new row. The statement fills them in, since they depend on what else it reads.
    pub checks: super::RowChecks,
}

impl Assignments {
    pub fn bind(
        binder: &mut Binder<'_>,
        writer: &TableWriter,
        written: &Target,
        row: &TableRow,
        list: &[Node],
    ) -> Result<Assignments> {
        let table = &writer.table;
        let targets: Vec<_> = each!(ResTarget in list).collect();
        let positions: Vec<_> =
            targets.iter().map(|target| written.position_of(target)).collect::<Result<_>>()?;
        let (mut shared, mut values) = (Vec::new(), Vec::<(usize, Expr)>::new());
        let mut from_subquery = Vec::new().into_iter();
        for (place, (target, &position)) in targets.iter().zip(&positions).enumerate() {
            let column = &table.columns[position];
            let earlier = values.iter().position(|(earlier, _)| *earlier == position);
            if earlier.is_some() && target.indirection.is_empty() {
                let message = format!("multiple assignments to same column \"{}\"", column.name);
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            let expr = match source_of(target)? {
                Source::Node(node) if tree::is_default(node) && target.indirection.is_empty() => {
                    if !written.is_view() {
                        values.push((position, default_of(binder, row, position)?));
                        continue;
                    }
                    // It means the view's own default, and a view has none.
                    Expr::null(column.ty)
                }
                Source::Node(node) => binder.expr(node, Clause::Set)?,
                Source::FirstOfSubquery(node, width) => {
                    let group = positions[place..].iter().take(width);
                    let hints: Vec<_> = group.map(|&at| table.columns[at].ty).collect();
                    let (first, exprs) = binder.row(node, &hints)?;
                    if exprs.len() != width {
                        return Err(wrong_width());
                    }
                    shared.extend(first);
                    from_subquery = exprs.into_iter();
                    tree::given(from_subquery.next())?
                }
                Source::RestOfSubquery => tree::given(from_subquery.next())?,
            };
            refuse_if_computed(column)?;
            let expr = match &target.indirection[..] {
                [] => expr,
                path => {
                    let whole = earlier.map_or(Expr::slot(row.slot(position), column.ty), |at| {
                        values.remove(at).1
                    });
                    binder.assign_item(whole, column, path, expr)?
                }
            };
            values.push((position, binder.assign(expr, column)?));
        }
        binder.require_command(written, row, crate::catalog::privilege::UPDATE, &positions);
        let mut change = writer.change(positions.clone());
        change.of_domain.extend(
            values.iter().filter(|it| it.1.is_of_domain_of(&table.columns[it.0])).map(|it| it.0),
        );
        let mut leaves = FxHashMap::default();
        for leaf in writer.leaves(binder.catalog()) {
            let leaf = leaf?;
            let mut own = leaf.change(positions.clone());
            (own.of_domain, own.departure) =
                (change.of_domain.clone(), Departure::Within(table.oid));
            change.access = change.access | table.access_for(&leaf.table, own.access);
            leaves.insert(leaf.table.oid, own);
        }
        Ok(Assignments { shared, values, checks: super::RowChecks(Vec::new()), change, leaves })
    }

    /// For the writer of its table, or of a leaf of that.
    #[inline]
    pub fn change_of(&self, writer: &TableWriter) -> &Change {
        self.leaves.get(&writer.table.oid).unwrap_or(&self.change)
    }

    pub fn forbid_moves(&mut self) {
        self.leaves
            .values_mut()
            .chain([&mut self.change])
            .for_each(|it| it.departure = Departure::RefusedToUpsert);
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.shared.iter().map(|pair| &pair.1).chain(self.values.iter().map(|pair| &pair.1))
    }

    pub fn slots(&self) -> SlotSet {
        let mut slots = SlotSet::default();
        self.exprs().for_each(|expr| expr.add_slots(&mut slots));
        self.checks.add_slots(&mut slots);
        slots
    }

    /// [`TableWriter::update`] of the row in the frame, under row security.
    pub async fn store_checked(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        (writer, row): (&TableWriter, &TableRow),
        (key, stored): (&[u8], &[u8]),
        new: &mut [Value],
        buffers: &mut super::Buffers,
    ) -> Result<bool> {
        // As in PostgreSQL, a policy comes after the BEFORE triggers, and before the constraints and the write.
        let (change, mut widened) = (self.change_of(writer), None);
        if writer.has_triggers() {
            widened = writer.before_update(context, change, frame.row(row), new).await?;
            if widened.is_none() {
                return Ok(false);
            }
        }
        let changes = (change, widened.as_ref().unwrap_or(change));
        let (values, snapshot) = (frame.row(row), frame.snapshot.as_deref());
        let old = super::writer::Found { key, stored, values, snapshot };
        let course = writer.steer(context, changes, old, new, buffers).await?;
        if !self.checks.is_empty() && !matches!(course, Course::Cancelled) {
            writer.generate(context, new, Some(changes.1))?;
            self.checks.enforce_on(context, frame, row, new).await?;
        }
        let (values, snapshot) = (frame.row(row), frame.snapshot.as_deref());
        let old = super::writer::Found { key, stored, values, snapshot };
        writer.finish_update(context, (changes.0, changes.1, course), old, new, buffers).await
    }

    /// Makes `new` the row that is in the frame, with the assignments done.
    pub async fn apply(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        row: &TableRow,
        new: &mut Vec<Value>,
    ) -> Result<()> {
        new.clear();
        new.extend_from_slice(frame.row(row));
        for (slot, expr) in &self.shared {
            frame[*slot] = expr.value(context, frame).await?;
        }
        for (position, expr) in &self.values {
            new[*position] = expr.value(context, frame).await?;
        }
        Ok(())
    }
}

enum Source<'a> {
    Node(&'a Node),
    FirstOfSubquery(&'a Node, usize),
    RestOfSubquery,
}

fn source_of(target: &ast::ResTarget) -> Result<Source<'_>> {
    let Some(NodeEnum::MultiAssignRef(multiple)) = tree::inner(&target.val) else {
        return tree::given(target.val.as_deref()).map(Source::Node);
    };
    let (place, width) = (multiple.colno as usize - 1, multiple.ncolumns as usize);
    match tree::inner(&multiple.source) {
        // How many values `ROW(t.*)` has is known only once it is bound, as for a subquery.
        Some(NodeEnum::RowExpr(row))
            if !each!(ColumnRef in row.args).any(is_star) && row.args.len() == width =>
        {
            Ok(Source::Node(&row.args[place]))
        }
        Some(NodeEnum::RowExpr(row)) if !each!(ColumnRef in row.args).any(is_star) => {
            Err(wrong_width())
        }
        Some(NodeEnum::SubLink(_) | NodeEnum::RowExpr(_)) if place > 0 => {
            Ok(Source::RestOfSubquery)
        }
        Some(NodeEnum::SubLink(_) | NodeEnum::RowExpr(_)) => {
            Ok(Source::FirstOfSubquery(tree::given(multiple.source.as_deref())?, width))
        }
        _ => Err(Error::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression",
        )),
    }
}

fn wrong_width() -> Error {
    Error::new(SqlState::SYNTAX_ERROR, "number of columns does not match number of values")
}

fn refuse_if_computed(column: &Column) -> Result<()> {
    let kind = match column.default {
        Some(ColumnDefault::Generated(_)) => "a generated column",
        Some(ColumnDefault::Identity { always: true, .. }) => {
            "an identity column defined as GENERATED ALWAYS"
        }
        _ => return Ok(()),
    };
    let message = format!("column \"{}\" can only be updated to DEFAULT", column.name);
    let detail = format!("Column \"{}\" is {kind}.", column.name);
    Err(Error::new(SqlState::GENERATED_ALWAYS, message).with_detail(detail))
}

/// Where the columns of a list stand. None may repeat.
pub fn target_positions(
    table: &Table,
    list: impl Iterator<Item = Result<usize>>,
) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    for position in list {
        let position = position?;
        if positions.contains(&position) {
            let name = &table.columns[position].name;
            let message = format!("column \"{name}\" specified more than once");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        positions.push(position);
    }
    Ok(positions)
}

/// What a column gets when it is given no value. The writer fills in a generated one.
pub fn default_of(binder: &mut Binder<'_>, row: &TableRow, position: usize) -> Result<Expr> {
    let column = &row.table.columns[position];
    let of_domain = || binder.catalog().domain(column.domain?)?.value.default.as_ref();
    let expr = match column.default.as_ref().or_else(of_domain) {
        None | Some(ColumnDefault::Generated(_)) => return Ok(Expr::null(column.ty)),
        Some(ColumnDefault::Expression(formula)) => {
            binder.column_formula(&formula.sql, row, column, Clause::Default)?
        }
        Some(ColumnDefault::Sequence(sequence) | ColumnDefault::Identity { sequence, .. }) => {
            binder.note_default_sequence(*sequence);
            Expr::nextval(*sequence, matches!(column.default, Some(ColumnDefault::Identity { .. })))
        }
    };
    binder.assign(expr, column)
}
