//! Running a plan.
//!
//! A plan is opened as a [`Cursor`], and each call of `next` leaves one more row in the slots of
//! the [`Frame`]. Both are plain owned data that borrow the transaction only during a call, so a
//! portal can be suspended between any two rows, and many can be open at once.
//!
//! Most rows need no waiting, since a scan reads them in batches. They go through the steps by plain
//! calls ([`Operator::ready`]), and only the rest pay for a future at each step.
//!
//! Steps stream unless they must hold rows back. Those that do charge the frame for the memory,
//! and most of them `spill` to disk when it runs short. What a recursion has seen and
//! subqueries' sets do not, and fail with 53200 at the limit. Every step counts its rows towards
//! giving other tenants a turn. A long scan hands its filter, and the sort or the
//! grouping above it, to other threads or to the partitions that have the rows (`morsels`, `pipeline`).

mod byte_sort;
mod dive;
mod explain;
mod fragment;
mod frame;
mod group;
mod hash;
mod join;
mod key_table;
mod lock;
mod morsels;
mod pages;
mod parallel;
mod pipeline;
mod postings;
mod preload;
mod pushdown;
mod range;
mod read_ahead;
mod scan;
mod search;
mod set;
mod snapshot;
mod sort;
mod source;
mod spill;
mod stream;
mod subquery;
mod subtables;
mod ties;
mod window;

use futures::future::BoxFuture;
use rookery_value::{Result, Value};

pub use byte_sort::ByteSorter;
pub use explain::describe;
pub use fragment::{evaluate_fragment, fetch_some, fetching, packing, read_pack, read_packed};
pub use frame::{Frame, Shape};
pub use search::{Searches, Wariness};
pub use snapshot::EarlierRows;
pub(crate) use snapshot::{Era, Footprint, Snapshot, Snapshots};
pub use spill::SpillQueue;

use crate::context::Context;
use crate::expr::{Expr, Slot, bounded};
use crate::plan::{Output, Plan, Query, Step};

/// A plan that is being run.
pub struct Cursor {
    operator: Box<dyn Operator>,
    /// The plan's identity, to count its rows under.
    step: usize,
    has_ended: bool,
}

/// One step's share of a run. It is not called again once it has said that there is no next row.
trait Operator: Send {
    fn next<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        frame: &'a mut Frame,
    ) -> BoxFuture<'a, Result<bool>>;

    /// The same, or `None` if `next` must go on from here.
    fn ready(&mut self, _: &mut Context<'_>, _: &mut Frame) -> Result<Option<bool>> {
        Ok(None)
    }

    /// If its last row stands for several that it has grouped, the states of their aggregates.
    fn states(&self) -> &[Value] {
        &[]
    }

    /// Passes over the first of `count` rows as far as it can do so without making them, and says how many.
    fn skip<'a>(
        &'a mut self,
        _count: usize,
        _: &'a mut Context<'_>,
        _: &'a mut Frame,
    ) -> BoxFuture<'a, Result<usize>> {
        Box::pin(async move { Ok(0) })
    }

    /// Makes it as good as new, if that is cheaper than opening another.
    fn rewind(&mut self) -> bool {
        false
    }
}

/// How many rows the reader is going to ask for, so that a scan locks no further than it must.
#[derive(Clone, Copy)]
enum Appetite {
    All,
    AtMost(usize),
    /// It may come back for more, since some will be thrown away.
    About(usize),
    /// As many as a cursor's client has yet to get from its present fetch: [`Frame::rows_to_fetch`].
    Fetched,
}

impl Appetite {
    /// For a step that reads past its last row, to see that the next is different.
    fn and_one_more(self) -> Appetite {
        match self {
            Appetite::AtMost(rows) | Appetite::About(rows) => {
                Appetite::About(rows.saturating_add(1))
            }
            Appetite::All | Appetite::Fetched => Appetite::All,
        }
    }

    fn loosened(self) -> Appetite {
        if let Appetite::AtMost(rows) = self { Appetite::About(rows) } else { self }
    }
}

impl Plan {
    /// Does no work until the first row is asked for.
    pub fn open(&self) -> Cursor {
        self.open_for(Appetite::All)
    }

    /// For a cursor that must lock no row before it is fetched.
    pub fn open_for_fetches(&self) -> Cursor {
        self.open_for(Appetite::Fetched)
    }

    /// Whether it claims rows as it reads ahead, and not as it gives them.
    fn claims_ahead(&self) -> bool {
        match &self.step {
            Step::Scan(scan) => scan.claims_rows(),
            Step::Subtables(subtables) => subtables.plans().any(Plan::claims_ahead),
            Step::Compute(over) => over.input.claims_ahead(),
            Step::Lock(over) => over.claims_together(),
            _ => false,
        }
    }

    fn open_for(&self, appetite: Appetite) -> Cursor {
        let operator: Box<dyn Operator> = match &self.step {
            Step::Scan(plan) => Box::new(scan::Scanning::new(plan, appetite)),
            Step::Subtables(plan) => Box::new(subtables::Visiting::new(plan, appetite)),
            Step::Values(plan) => Box::new(source::Listing::new(plan)),
            Step::Computed(plan) => Box::new(source::Computing::new(plan)),
            Step::Replay(plan) => Box::new(source::Replaying::new(plan)),
            Step::Recursion(plan) => Box::new(set::Recursing::new(plan)),
            Step::Append(plan) if !plan.order.is_empty() => {
                Box::new(set::Merging::new(plan, appetite))
            }
            Step::Append(plan) => Box::new(set::Appending::new(plan, appetite)),
            Step::Combine(plan) => Box::new(set::Combining::new(plan)),
            Step::Join(plan) => Box::new(join::Joining::new(plan, appetite)),
            Step::FullJoin(plan) => Box::new(join::FullJoining::new(plan)),
            Step::Hashed(plan) => Box::new(hash::Probing::new(plan)),
            Step::Filter(plan) => Box::new(stream::Filtering::new(plan, appetite)),
            Step::Compute(plan) => Box::new(stream::Projecting::new(plan, appetite)),
            Step::Expand(plan) => Box::new(stream::Expanding::new(plan, appetite)),
            Step::Distinct(plan) => Box::new(stream::Deduplicating::new(plan, appetite)),
            Step::Limit(plan) => Box::new(stream::Limiting::new(plan, appetite)),
            Step::Group(plan) => Box::new(group::Grouper::new(plan, appetite)),
            Step::Window(plan) => Box::new(window::Windowing::new(plan, appetite)),
            Step::Sort(plan) => Box::new(sort::Sorting::new(plan, appetite)),
            Step::ReadAhead(plan) => Box::new(read_ahead::ReadingAhead::new(plan, appetite)),
            Step::Lock(plan) => Box::new(lock::Locking::new(plan, appetite)),
        };
        self.cursor(operator)
    }

    fn cursor(&self, operator: Box<dyn Operator>) -> Cursor {
        Cursor { operator, step: std::ptr::from_ref(self).addr(), has_ended: false }
    }
}

impl Cursor {
    /// Moves to the next row, if there is one.
    pub async fn next(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<bool> {
        if let Some(found) = self.ready(context, frame)? {
            return Ok(found);
        }
        frame.take_turns(context).await;
        frame.clock(self.step, -1, context);
        let found = self.operator.next(context, frame).await;
        frame.clock(self.step, 1, context);
        Ok(self.note(found?, frame))
    }

    #[inline]
    fn ready(&mut self, context: &mut Context<'_>, frame: &mut Frame) -> Result<Option<bool>> {
        if self.has_ended {
            return Ok(Some(false));
        }
        if frame.is_turn_over(context) {
            return Ok(None);
        }
        if frame.times.is_some() {
            return self.ready_timed(context, frame);
        }
        Ok(self.operator.ready(context, frame)?.map(|found| self.note(found, frame)))
    }

    #[cold]
    fn ready_timed(
        &mut self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<bool>> {
        frame.clock(self.step, -1, context);
        let found = self.operator.ready(context, frame);
        frame.clock(self.step, 1, context);
        Ok(found?.map(|found| self.note(found, frame)))
    }

    #[inline]
    fn note(&mut self, found: bool, frame: &mut Frame) -> bool {
        match found {
            true => frame.count_rows(self.step, 1),
            false => self.has_ended = true,
        }
        found
    }

    fn rewind(&mut self) -> bool {
        self.has_ended = false;
        self.operator.rewind()
    }
}

impl Query {
    /// Appends the outputs of the current row.
    pub async fn row(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        into: &mut Vec<Value>,
    ) -> Result<()> {
        into.reserve(self.outputs.len());
        for output in &self.outputs {
            into.push(output.expr.value(context, frame).await?);
        }
        bounded(into).map(drop)
    }

    /// Whether it has effects and reads no table, and so can wait until its row is asked for. One
    /// that uses a sequence must keep its place among any such calls that cannot wait.
    fn can_wait(&self, output: &Expr) -> bool {
        let is_tied = output.has_subquery() || self.is_volatile_within && output.uses_sequence();
        !output.is_pure() && output.is_volatile() && !is_tied
    }

    fn postponed(&self) -> impl Iterator<Item = (usize, &Expr)> {
        let outputs = self.outputs.iter().map(|output| &output.expr).enumerate();
        outputs.filter(|(_, expr)| self.can_wait(expr))
    }

    pub fn postpones(&self) -> bool {
        self.postponed().next().is_some()
    }

    fn postponed_slots(&self) -> Vec<Slot> {
        self.postponed().flat_map(|(_, expr)| expr.slots()).collect()
    }

    /// Like `row`, with NULL for each postponed output, and then the slots that those will read.
    pub async fn partial_row(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Vec<Value>> {
        let mut row = Vec::with_capacity(self.outputs.len());
        for Output { expr, .. } in &self.outputs {
            row.push(if self.can_wait(expr) {
                Value::Null
            } else {
                expr.value(context, frame).await?
            });
        }
        row.extend(frame.save(&self.postponed_slots()));
        bounded(&row)?;
        Ok(row)
    }

    pub async fn complete_row(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        row: &mut Vec<Value>,
    ) -> Result<()> {
        frame.fill(&self.postponed_slots(), row.drain(self.outputs.len()..));
        for (position, expr) in Vec::from_iter(self.postponed()) {
            row[position] = expr.value(context, frame).await?;
        }
        bounded(row).map(drop)
    }

    /// The outputs of the next row of `cursor`, which was opened on this query's plan.
    async fn next_row(
        &self,
        cursor: &mut Cursor,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Result<Option<Vec<Value>>> {
        if !cursor.next(context, frame).await? {
            return Ok(None);
        }
        let mut row = Vec::new();
        self.row(context, frame, &mut row).await?;
        Ok(Some(row))
    }
}

async fn values(
    exprs: &[Expr],
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<Vec<Value>> {
    let mut values = Vec::with_capacity(exprs.len());
    for expr in exprs {
        values.push(expr.value(context, frame).await?);
    }
    Ok(values)
}

pub async fn all_hold(
    tests: &[Expr],
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<bool> {
    for test in tests {
        if !test.holds(context, frame).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// How far testing a row has come without waiting.
enum Tested {
    All(bool),
    /// So many tests hold, and the next might wait.
    Some(usize),
}

#[inline]
fn test_now(tests: &[Expr], context: &mut Context<'_>, frame: &mut Frame) -> Result<Tested> {
    for (position, test) in tests.iter().enumerate() {
        match test.value_now(context, frame)? {
            Some(Value::Bool(true)) => {}
            Some(_) => return Ok(Tested::All(false)),
            None => return Ok(Tested::Some(position)),
        }
    }
    Ok(Tested::All(true))
}

/// Computes as many of `exprs` as need no waiting, and says whether those were all.
#[inline]
fn refill_now(
    values: &mut Vec<Value>,
    exprs: &[Expr],
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<bool> {
    values.clear();
    for expr in exprs {
        let Some(value) = expr.value_now(context, frame)? else { return Ok(false) };
        values.push(value);
    }
    Ok(true)
}

#[inline]
async fn refill(
    values: &mut Vec<Value>,
    exprs: &[Expr],
    context: &mut Context<'_>,
    frame: &mut Frame,
) -> Result<()> {
    refill_now(values, exprs, context, frame)?;
    for expr in &exprs[values.len()..] {
        values.push(expr.value(context, frame).await?);
    }
    Ok(())
}
