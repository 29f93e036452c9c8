//! UPDATE and DELETE. The planner finds the rows, and locks each for writing as it first reads it.

use std::collections::VecDeque;

use rookery_kv::ColumnSet;
use rookery_syntax::ast::{self, Node, NodeEnum};
use rookery_value::{Error, Result, Value};

use super::assignment::Assignments;
use super::rival::Trial;
use super::row_check::select_if_read;
use super::trigger::DELETE;
use super::writer::Found;
use super::{Buffers, TableWriter, Tally, batch, need};
use crate::Context;
use crate::bind::{Binder, Clause, RowAge};
use crate::catalog::{Oid, privilege};
use crate::execute::{Cursor, Frame};
use crate::expr::{Expr, Slot};
use crate::plan::{Plan, TableRow};
use crate::tree;

pub struct Modify {
    writer: TableWriter,
    pub(super) target: TableRow,
    pub(super) plan: Plan,
    /// `None` deletes.
    assignments: Option<Assignments>,
    pub(super) returning: crate::bind::Returning,
    trial: Option<Trial>,
    /// What it needs of each row, if it removes index entries and could not tell that its rows are read ahead.
    carried: Option<Vec<Slot>>,
}

/// What the two statements have in common.
struct Clauses<'a> {
    table: Option<&'a ast::RangeVar>,
    set: Option<&'a [Node]>,
    from: &'a [Node],
    filter: Option<&'a Node>,
    returning: Option<&'a ast::ReturningClause>,
}

impl Modify {
    pub fn update(binder: &mut Binder<'_>, update: &ast::UpdateStmt) -> Result<Modify> {
        binder.with(update.with_clause.as_ref(), update)?;
        let clauses = Clauses {
            table: update.relation.as_ref(),
            set: Some(&update.target_list),
            from: &update.from_clause,
            filter: update.where_clause.as_deref(),
            returning: update.returning_clause.as_ref(),
        };
        Modify::bind(binder, clauses)
    }

    pub fn delete(binder: &mut Binder<'_>, delete: &ast::DeleteStmt) -> Result<Modify> {
        binder.with(delete.with_clause.as_ref(), delete)?;
        let clauses = Clauses {
            table: delete.relation.as_ref(),
            set: None,
            from: &delete.using_clause,
            filter: delete.where_clause.as_deref(),
            returning: delete.returning_clause.as_ref(),
        };
        Modify::bind(binder, clauses)
    }

    fn bind(binder: &mut Binder<'_>, clauses: Clauses<'_>) -> Result<Modify> {
        if let Some(Node { node: Some(NodeEnum::CurrentOfExpr(_)) }) = clauses.filter {
            return Err(Error::unsupported("WHERE CURRENT OF"));
        }
        let name = tree::given(clauses.table)?;
        let written = binder.target(name)?;
        let writer = TableWriter::new(binder.catalog(), &written.table)?;
        let target = binder.add_target(&written);
        // It is the row's key, which a view may leave out.
        if !written.is_view() {
            binder.show_ctid(&target);
        }
        let sources = binder.from(clauses.from)?;
        let filter =
            clauses.filter.map(|node| binder.condition(node, Clause::Where)).transpose()?;

        let returning = binder.returning(clauses.returning, &written, None)?;
        let assignments =
            clauses.set.map(|list| Assignments::bind(binder, &writer, &written, &target, list));
        let mut assignments = assignments.transpose()?;
        let returned = returning.reads(&target);
        let read = filter.iter().chain(&returned);
        let select =
            select_if_read(&target, read.chain(assignments.iter().flat_map(Assignments::exprs)));
        let command = if assignments.is_some() { privilege::UPDATE } else { privilege::DELETE };
        match &mut assignments {
            Some(set) => {
                set.checks =
                    binder.row_checks(&target, &[(command, RowAge::New), (select, RowAge::Old)])?
            }
            None => binder.require_command(&written, &target, command, &[]),
        }
        let filter = written.narrow(filter);

        let mut needed = assignments.as_ref().map(Assignments::slots).unwrap_or_default();
        needed.extend(returning.slots(&target));
        let (reads, writes) = match &assignments {
            Some(set) => (set.change.access.reads(), set.change.access.writes()),
            None => (writer.delete_inputs_within(binder.catalog())?, ColumnSet::ALL),
        };
        need(&mut needed, &target, reads);
        let is_steady = !sources.is_volatile()
            && !filter.as_ref().is_some_and(Expr::is_volatile)
            && !writer.has_triggers()
            && binder
                .catalog()
                .descendants(written.table.oid)
                .iter()
                .all(|it| it.triggers.is_empty());
        let removes_entries = writer.secondary.iter().any(|index| index.inputs.overlaps(writes));
        let carried =
            (is_steady && removes_entries).then(|| Vec::from_iter(&needed | &target.slots()));
        let plan =
            binder.plan_target(&target, sources, filter, &needed, writes, &[command, select])?;
        let trial = assignments
            .as_ref()
            .filter(|set| set.checks.is_empty() && returning.versions.is_none())
            .and_then(|set| Trial::new(&plan, &writer, set, &returning.outputs));
        Ok(Modify { writer, target, plan, assignments, returning, trial, carried })
    }

    pub fn command(&self) -> &'static str {
        if self.assignments.is_some() { "UPDATE" } else { "DELETE" }
    }

    pub(super) async fn run(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        tally: &mut Tally<'_>,
    ) -> Result<()> {
        let (mut cursor, mut buffers, mut new) = (self.plan.open(), Buffers::default(), Vec::new());
        let is_shared = frame.changed.is_shared(context.catalog(), self.writer.table.oid);
        let event = self.assignments.as_ref().map_or(DELETE, |set| set.change.event());
        self.writer.begin(context, event).await?;
        let (mut ahead, mut rows) = (VecDeque::new(), 0);
        while match self.carried.as_ref().filter(|_| rows >= batch::ROWS_MIN) {
            Some(carried) if context.kv.spread().is_some() => {
                if ahead.is_empty() {
                    ahead = Box::pin(self.read_ahead(&mut cursor, carried, context, frame)).await?;
                }
                ahead.pop_front().map(|row| frame.fill(carried, row)).is_some()
            }
            _ => cursor.next(context, frame).await?,
        } {
            rows += 1;
            let leaf = self.writer.leaf_of(context, frame, &self.target)?;
            let writer = leaf.as_deref().unwrap_or(&self.writer);
            let table = writer.table.oid;
            if is_shared && frame.changed.contains(table, frame.key(&self.target)) {
                continue;
            }
            let Some(set) = &self.assignments else {
                let is_written = writer.delete(context, self.found(frame), &mut buffers).await?;
                if self.note(frame, table, is_written, is_shared)? {
                    tally.record_deleted(context, frame).await?;
                }
                continue;
            };
            set.apply(context, frame, &self.target, &mut new).await?;
            let old = self.found(frame);
            let is_written = if set.checks.is_empty() {
                writer.update(context, set.change_of(writer), old, &mut new, &mut buffers).await?
            } else {
                let (key, stored, target) =
                    (old.key.to_vec(), old.stored.to_vec(), (writer, &self.target));
                Box::pin(set.store_checked(
                    context,
                    frame,
                    target,
                    (&key, &stored),
                    &mut new,
                    &mut buffers,
                ))
                .await?
            };
            if !self.note(frame, table, is_written, is_shared)? {
                continue;
            }
            tally.keep_old(frame);
            tally.record_instead(context, frame, &mut new, buffers.moved_to.take()).await?;
            if let Some(trial) = &self.trial
                && !context.state.nesting.is_nested()
                && !context.kv.rivals(self.writer.table.rows, frame.key(&self.target)).is_empty()
            {
                Box::pin(trial.hold(context, frame, &self.writer, set)).await;
            }
        }
        Ok(())
    }

    /// A row whose write a trigger has cancelled may yet be written. Returns `is_written`.
    fn note(
        &self,
        frame: &mut Frame,
        table: Oid,
        is_written: bool,
        is_shared: bool,
    ) -> Result<bool> {
        if !is_written {
            let key = frame[self.target.key()].clone();
            frame.changed.note_cancelled((table, key));
        } else if is_shared {
            frame.record_change(table, frame.key(&self.target).to_vec())?;
        }
        Ok(is_written)
    }

    /// The next rows, having found in a round or two which partitions have their entries.
    async fn read_ahead(
        &self,
        cursor: &mut Cursor,
        carried: &[Slot],
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<VecDeque<Vec<Value>>> {
        let written = self.assignments.as_ref().map_or(ColumnSet::ALL, |it| it.change.written);
        let (mut rows, mut reads, mut bytes) = (VecDeque::new(), Vec::new(), 0);
        while rows.len() < batch::ROWS_MAX
            && reads.len() < batch::READS_MAX
            && bytes < batch::BYTES_MAX
            && cursor.next(context, frame).await?
        {
            let (Found { key, values, .. }, row) = (self.found(frame), frame.save(carried));
            let leaf = self.writer.leaf_of(context, frame, &self.target)?;
            let writer = leaf.as_deref().unwrap_or(&self.writer);
            let written = writer.table.columns_for(&self.writer.table, written);
            writer.list_places(context, (key, values), written, &mut reads);
            bytes += row.iter().map(Value::memory_bytes).sum::<usize>();
            rows.push_back(row);
        }
        context.prefetch_reads(reads).await.map(|()| rows)
    }

    fn found<'a>(&self, frame: &'a Frame) -> Found<'a> {
        let (row, snapshot) = (&self.target, frame.snapshot.as_deref());
        Found { key: frame.key(row), stored: frame.stored(row), values: frame.row(row), snapshot }
    }
}
