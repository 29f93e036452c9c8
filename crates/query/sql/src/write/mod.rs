//! INSERT, UPDATE, DELETE and MERGE.
//!
//! A statement computes rows and hands them to the table's [`TableWriter`], which alone writes
//! rows and index entries, and enforces what can be told from one row. What cannot, because a
//! later row may put it right, becomes a *duty* that is settled when the statement ends, or at
//! commit if its constraint is deferred.
//!
//! Left out: writing to slices of arrays, and `WHERE CURRENT OF`.

mod assignment;
mod batch;
mod bulk;
mod capture;
mod change_log;
mod changed;
mod conflict;
mod deferred_check;
mod entry;
mod exclusion;
mod insert;
mod link;
mod merge;
mod modify;
mod queue;
mod removal;
mod rival;
mod routing;
mod row_check;
mod trigger;
mod violation;
mod writer;

use std::sync::Arc;

use rookery_kv::ColumnSet;
use rookery_syntax::ast::NodeEnum;
use rookery_value::{Error, Result, Value};

pub use assignment::{default_of, target_positions};
pub use bulk::Bulk;
pub use capture::Described;
pub use change_log::LoggedChange;
pub use changed::ChangedRows;
pub use deferred_check::{DeferredChecks, Due};
pub use entry::{IndexWriter, Uniqueness};
pub use link::Link;
pub use routing::Membership;
pub use row_check::RowChecks;
pub use trigger::{INSERT, TRUNCATE};
pub use violation::{describe_key, on_table};
pub use writer::{Buffers, TableWriter};

use crate::Context;
use crate::bind::{Binder, Returning};
use crate::catalog::Table;
use crate::execute::Frame;
use crate::expr::SlotSet;
use crate::plan::{Output, Plan, TableRow};
use insert::Insert;
use merge::Merge;
use modify::Modify;

/// What writing a row counts for, towards giving other tasks a turn.
pub const WRITE_STEPS: usize = 2048;

pub struct Write {
    kind: Kind,
    /// Its writing WITH queries that nothing reads. As in PostgreSQL they run after it, last first.
    afterwards: Vec<Arc<Write>>,
}

enum Kind {
    Insert(Box<Insert>),
    Modify(Box<Modify>),
    Merge(Box<Merge>),
}

pub fn bind(binder: &mut Binder<'_>, statement: &NodeEnum) -> Result<Write> {
    let kind = match statement {
        NodeEnum::InsertStmt(insert) => Kind::Insert(Box::new(Insert::bind(binder, insert)?)),
        NodeEnum::UpdateStmt(update) => Kind::Modify(Box::new(Modify::update(binder, update)?)),
        NodeEnum::DeleteStmt(delete) => Kind::Modify(Box::new(Modify::delete(binder, delete)?)),
        NodeEnum::MergeStmt(merge) => Kind::Merge(Box::new(Merge::bind(binder, merge)?)),
        _ => return Err(Error::unsupported("this kind of statement here")),
    };
    let write = Write { kind, afterwards: binder.take_unread_writes() };
    binder.note_target(write.source().0.oid);
    if !matches!(statement, NodeEnum::InsertStmt(it) if it.on_conflict_clause.is_none()) {
        binder.note_cascade();
    }
    Ok(write)
}

impl Write {
    /// How it finds the rows that it changes.
    pub fn search(&self) -> Option<&crate::plan::Plan> {
        if let Kind::Modify(modify) = &self.kind { Some(&modify.plan) } else { None }
    }

    pub fn command(&self) -> &'static str {
        match &self.kind {
            Kind::Insert(_) => "INSERT",
            Kind::Merge(_) => "MERGE",
            Kind::Modify(modify) => modify.command(),
        }
    }

    /// The table that it writes, and the plan of the rows that it takes, if they come from one.
    pub fn source(&self) -> (&Table, Option<&Plan>) {
        match &self.kind {
            Kind::Insert(insert) => (&insert.target.table, insert.query.as_ref()),
            Kind::Modify(modify) => (&modify.target.table, Some(&modify.plan)),
            Kind::Merge(merge) => (&merge.target.table, Some(&merge.plan)),
        }
    }

    pub fn outputs(&self) -> &[Output] {
        &self.returning().0.outputs
    }

    fn returning(&self) -> (&Returning, &TableRow) {
        match &self.kind {
            Kind::Insert(insert) => (&insert.returning, &insert.target),
            Kind::Modify(modify) => (&modify.returning, &modify.target),
            Kind::Merge(merge) => (&merge.returning, &merge.target),
        }
    }

    /// Gives the number of rows written. The caller settles the duties that it leaves.
    pub async fn run(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        returned: &mut Vec<Vec<Value>>,
    ) -> Result<u64> {
        let (returning, target) = self.returning();
        let mut tally = Tally { returning, target, returned, count: 0, has_old: false };
        match &self.kind {
            Kind::Insert(insert) => insert.run(context, frame, &mut tally).await?,
            Kind::Modify(modify) => modify.run(context, frame, &mut tally).await?,
            Kind::Merge(merge) => Box::pin(merge.run(context, frame, &mut tally)).await?,
        }
        let table = self.source().0;
        if !table.triggers.is_empty() {
            Box::pin(context.queue_ends(table.oid, None)).await?;
        }
        for write in self.afterwards.iter().rev() {
            Box::pin(write.run(context, frame, &mut Vec::new())).await?;
        }
        Ok(tally.count)
    }
}

/// Counts the rows that were written, and gathers what RETURNING makes of them.
struct Tally<'a> {
    returning: &'a Returning,
    target: &'a TableRow,
    returned: &'a mut Vec<Vec<Value>>,
    count: u64,
    has_old: bool,
}

impl Tally<'_> {
    /// Call it while the target still has the row that the next one to be recorded replaces.
    fn keep_old(&mut self, frame: &mut Frame) {
        self.has_old = true;
        self.fill_version(frame, 0, true);
    }

    fn fill_version(&self, frame: &mut Frame, which: usize, is_present: bool) {
        let Some(row) = self.returning.versions.as_ref().map(|it| &it[which]) else { return };
        frame[row.key()] = is_present.then_some(true).into();
        for position in 0..row.table.columns.len() {
            frame[row.slot(position)] =
                is_present.then(|| frame[self.target.slot(position)].clone()).into();
        }
    }

    /// RETURNING sees the `new` row, which is in that `leaf`, and then a join that is still at work sees the old again.
    async fn record_instead(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        new: &mut [Value],
        leaf: Option<crate::catalog::Oid>,
    ) -> Result<()> {
        frame.row_mut(self.target).swap_with_slice(new);
        let origin = frame.set_origin(self.target, leaf);
        self.record(context, frame).await?;
        frame.set_origin(self.target, origin);
        frame.row_mut(self.target).swap_with_slice(new);
        Ok(())
    }

    async fn record_deleted(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        self.keep_old(frame);
        self.record_as(context, frame, false).await
    }

    fn record(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> impl Future<Output = Result<()>> {
        self.record_as(context, frame, true)
    }

    async fn record_as(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        has_new: bool,
    ) -> Result<()> {
        self.count += 1;
        let outputs = &self.returning.outputs;
        if outputs.is_empty() {
            return Ok(());
        }
        if !std::mem::take(&mut self.has_old) {
            self.fill_version(frame, 0, false);
        }
        self.fill_version(frame, 1, has_new);
        let mut row = Vec::with_capacity(outputs.len());
        for output in outputs {
            row.push(output.expr.value(context, frame).await?);
        }
        frame.hold(size_of_val(&row) + row.iter().map(Value::memory_bytes).sum::<usize>())?;
        self.returned.push(row);
        Ok(())
    }
}

pub fn columns_at(table: &Table, positions: impl IntoIterator<Item = usize>) -> ColumnSet {
    positions.into_iter().map(|position| table.columns[position].id).collect()
}

/// Adds the slots that hold `columns` of `row`.
fn need(slots: &mut SlotSet, row: &TableRow, columns: ColumnSet) {
    for (position, column) in row.table.columns.iter().enumerate() {
        if columns.overlaps(ColumnSet::of(column.id)) {
            slots.insert(row.slot(position));
        }
    }
}
