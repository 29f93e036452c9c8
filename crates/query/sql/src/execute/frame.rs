//! All that one run of a statement keeps between rows, apart from its cursors.

use std::any::Any;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use parking_lot::Mutex;
use rookery_memory::{Allowance, Holding, Shortage};
use rookery_value::{Result, Value};
use rustc_hash::FxHashMap;

use super::source::Kept;
use super::{Footprint, Snapshot};
use crate::catalog::Oid;
use crate::context::{Context, OtherCatalog};
use crate::error::memory_error;
use crate::expr::{Slot, is_identical};
use crate::plan::{CacheId, TableRow};
use crate::write::{ChangedRows, Write};

/// What all the sorts, hash tables and groups of one statement may hold together.
const STATEMENT_MEMORY_BYTES_MAX: usize = 512 << 20;
/// Spilling less than this would gain too little.
const SPILLED_BYTES_MIN: usize = 1 << 20;
/// What the allocator and a container add to each row that is held.
const ROW_OVERHEAD_BYTES: usize = 48;
/// The least that a row counts for, at each step of a plan. A large statement's count for more.
const ROW_STEPS_MIN: usize = 512;

/// What a statement needs of its frame.
#[derive(Clone, Default)]
pub struct Shape {
    pub slots: usize,
    /// Roughly the size of its expressions.
    pub nodes: usize,
    /// The WITH queries that change data, and where to keep the rows that they return.
    pub writes: Vec<(CacheId, Arc<Write>)>,
    /// The table of each part that writes, or the root of that if it is a subtable.
    pub targets: Vec<Oid>,
    /// One of them does more than insert.
    pub may_cascade: bool,
    /// It writes, and its subqueries neither lock rows nor have effects.
    pub has_plain_subqueries: bool,
    /// A subquery locks rows, which a function of the query around it may change first.
    pub skips_changed_rows: bool,
    /// It locks rows, and has no test of its own for those that have been changed.
    pub has_untested_claims: bool,
    /// Only a statement whose functions or triggers may write has one.
    pub(crate) footprint: Option<Footprint>,
}

pub struct Frame {
    slots: Vec<Value>,
    parameters: Vec<Value>,
    caches: FxHashMap<CacheId, Cached>,
    /// Made on first use, so that a statement which holds no rows back allocates nothing for it.
    held: Option<Arc<Mutex<Held>>>,
    allowance: Option<Arc<Allowance>>,
    row_steps: usize,
    /// Never repeats within a run.
    rounds: i64,
    /// For EXPLAIN ANALYZE: the rows that each step has given.
    pub(super) counts: Option<Box<FxHashMap<usize, u64>>>,
    /// And the microseconds that each has taken, with its inputs.
    pub(super) times: Option<Box<FxHashMap<usize, i64>>>,
    /// Whether a subquery that begins now is a plain read, and the statement around it is not.
    pub(super) next_subquery_is_plain: bool,
    pub(crate) changed: ChangedRows,
    /// Whether it has WITH queries that write.
    pub(crate) has_writes: bool,
    /// Only a statement that goes on reading after a later one has written has one.
    pub(crate) snapshot: Option<Arc<Snapshot>>,
    /// The same, for the system tables.
    pub(crate) catalog: Option<Box<OtherCatalog>>,
    /// Only a cursor that locks rows has it.
    pub(crate) rows_to_fetch: Option<usize>,
    /// It locks and gives no row that its transaction has changed since it began.
    pub(crate) skips_changed_rows: bool,
}

struct Cached {
    /// The values of the outer slots that it was computed from.
    basis: Vec<Value>,
    content: Box<dyn Any + Send + Sync>,
}

/// Memory that counts against the statement's limit until this is dropped.
#[derive(Default)]
pub(super) struct Charge {
    held: Option<Arc<Mutex<Held>>>,
    bytes: usize,
}

/// All the charges of one statement.
struct Held {
    bytes: usize,
    holding: Option<Holding>,
}

impl Shape {
    /// Runs the WITH queries that change data. The rest of the statement does not see their changes.
    pub async fn begin(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        if context.state.nesting.is_read_only {
            frame.snapshot.clone_from(&context.state.nesting.snapshot);
        } else {
            match (&frame.snapshot, &self.footprint) {
                (Some(earlier), Some(footprint)) => earlier.use_tables(footprint),
                (None, Some(it)) => frame.snapshot = Some(context.state.snapshots.take(it)),
                (_, None) => {}
            }
            context.state.nesting.running = frame.snapshot.as_ref().map(Arc::downgrade);
        }
        for (cache, write) in &self.writes {
            let mut returned = Vec::new();
            Box::pin(write.run(context, frame, &mut returned)).await?;
            let kept = Kept::complete(returned, frame)?;
            frame.keep(*cache, &[], kept);
        }
        Ok(())
    }
}

impl Frame {
    pub fn new(shape: &Shape, parameters: Vec<Value>) -> Frame {
        Frame {
            slots: vec![Value::Null; shape.slots],
            parameters,
            caches: FxHashMap::default(),
            held: None,
            allowance: None,
            row_steps: shape.nodes.max(ROW_STEPS_MIN),
            rounds: 0,
            counts: None,
            times: None,
            next_subquery_is_plain: shape.has_plain_subqueries,
            changed: ChangedRows::new(&shape.targets),
            has_writes: !shape.writes.is_empty(),
            snapshot: None,
            catalog: None,
            rows_to_fetch: None,
            skips_changed_rows: shape.skips_changed_rows,
        }
    }

    /// Makes the rows that it holds count against the tenant's share of the node's memory.
    pub fn counted_in(self, context: &Context<'_>) -> Frame {
        Frame { allowance: context.state.allowance.clone(), ..self }
    }

    /// Counts memory that is held until the statement ends.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.held().lock().grow(bytes)
    }

    fn held(&mut self) -> &Arc<Mutex<Held>> {
        let holding = || self.allowance.as_ref().map(Allowance::holding);
        self.held.get_or_insert_with(|| Arc::new(Mutex::new(Held { bytes: 0, holding: holding() })))
    }

    /// Whether other statements may come between its rows.
    pub(super) fn is_cursor(&self) -> bool {
        self.catalog.is_some()
    }

    pub fn slots(&self) -> &[Value] {
        &self.slots
    }

    pub fn parameters(&self) -> &[Value] {
        &self.parameters
    }

    /// Columns that the plan was not asked for hold anything.
    pub fn row(&self, row: &TableRow) -> &[Value] {
        &self.slots[row.first.0 as usize..row.key().0 as usize]
    }

    pub fn row_mut(&mut self, row: &TableRow) -> &mut [Value] {
        &mut self.slots[row.first.0 as usize..row.key().0 as usize]
    }

    /// The key of a row that is claimed.
    pub fn key(&self, row: &TableRow) -> &[u8] {
        self.bytes(row.key())
    }

    /// A target's row as it is stored.
    pub fn stored(&self, row: &TableRow) -> &[u8] {
        self.bytes(row.stored())
    }

    fn bytes(&self, slot: Slot) -> &[u8] {
        if let Value::Bytea(bytes) = &self[slot] { bytes } else { &[] }
    }

    /// Makes the steps count their rows, for [`super::describe`].
    pub fn start_counting(&mut self, is_timed: bool) {
        self.counts = Some(Box::default());
        self.times = is_timed.then(Box::default);
    }

    /// Call it with -1 as a step begins to work, and with 1 as it ceases.
    #[inline]
    pub(super) fn clock(&mut self, step: usize, sign: i64, context: &mut Context<'_>) {
        if let Some(times) = &mut self.times {
            *times.entry(step).or_default() += sign * context.functions().wall_clock().0;
        }
    }

    #[inline]
    pub(super) fn count_rows(&mut self, step: usize, rows: u64) {
        if let Some(counts) = &mut self.counts {
            *counts.entry(step).or_default() += rows;
        }
    }

    /// Counts one row's worth of work, and lets other tasks run if enough has been done.
    #[inline]
    pub(super) async fn take_turns(&self, context: &mut Context<'_>) {
        context.take_turns(self.row_steps).await;
    }

    /// The same for code that cannot wait, which must then leave the row to code that can.
    #[inline]
    pub(super) fn is_turn_over(&self, context: &mut Context<'_>) -> bool {
        context.is_turn_over(self.row_steps)
    }

    pub(crate) fn new_round(&mut self) -> Value {
        self.rounds += 1;
        Value::Int(self.rounds)
    }

    pub(crate) fn save(&self, slots: &[Slot]) -> Vec<Value> {
        self.copies(slots).collect()
    }

    pub(super) fn copies(&self, slots: &[Slot]) -> impl Iterator<Item = Value> {
        slots.iter().map(|&slot| self[slot].clone())
    }

    pub(crate) fn fill(&mut self, slots: &[Slot], values: impl IntoIterator<Item = Value>) {
        slots.iter().zip(values).for_each(|(&slot, value)| self[slot] = value);
    }

    pub(super) fn clear(&mut self, slots: &[Slot]) {
        self.fill(slots, std::iter::repeat(Value::Null));
    }

    /// Keeps something for as long as the `free` slots hold what they hold now.
    pub(super) fn keep(&mut self, cache: CacheId, free: &[Slot], content: impl Any + Send + Sync) {
        self.caches.insert(cache, Cached { basis: self.save(free), content: Box::new(content) });
    }

    pub(super) fn forget(&mut self, cache: CacheId) {
        self.caches.remove(&cache);
    }

    pub(super) fn recall<T: Any>(&mut self, cache: CacheId, free: &[Slot]) -> Option<&mut T> {
        let cached = self.caches.get_mut(&cache)?;
        let is_unchanged =
            |(slot, then): (&Slot, _)| is_identical(&self.slots[slot.0 as usize], then);
        let is_fresh = free.iter().zip(&cached.basis).all(is_unchanged);
        cached.content.downcast_mut().filter(|_| is_fresh)
    }
}

impl Index<Slot> for Frame {
    type Output = Value;

    #[inline]
    fn index(&self, slot: Slot) -> &Value {
        &self.slots[slot.0 as usize]
    }
}

impl IndexMut<Slot> for Frame {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Value {
        &mut self.slots[slot.0 as usize]
    }
}

impl Held {
    fn is_tight(&self) -> bool {
        self.bytes > STATEMENT_MEMORY_BYTES_MAX / 2
            || self.holding.as_ref().is_some_and(Holding::is_tight)
            || rookery_budget::is_memory_tight()
    }

    fn grow(&mut self, more_bytes: usize) -> Result<()> {
        let bytes = self.bytes + more_bytes;
        if bytes > STATEMENT_MEMORY_BYTES_MAX {
            return Err(memory_error(Shortage::ForGood { bytes_max: STATEMENT_MEMORY_BYTES_MAX }));
        }
        self.holding.as_mut().map_or(Ok(()), |it| it.resize(bytes)).map_err(memory_error)?;
        self.bytes = bytes;
        Ok(())
    }
}

impl Charge {
    /// Whether what it stands for should stop growing, and go on on disk.
    #[inline]
    pub fn should_spill(&self) -> bool {
        self.bytes >= SPILLED_BYTES_MIN && self.held.as_ref().is_some_and(|it| it.lock().is_tight())
    }

    pub fn add(&mut self, frame: &mut Frame, bytes: usize) -> Result<()> {
        self.held.get_or_insert_with(|| frame.held().clone()).lock().grow(bytes)?;
        self.bytes += bytes;
        Ok(())
    }

    pub fn add_row<'a>(
        &mut self,
        frame: &mut Frame,
        row: impl IntoIterator<Item = &'a Value>,
    ) -> Result<()> {
        self.add(
            frame,
            ROW_OVERHEAD_BYTES + row.into_iter().map(Value::memory_bytes).sum::<usize>(),
        )
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(held) = &self.held {
            let Held { bytes, holding } = &mut *held.lock();
            *bytes -= self.bytes;
            holding.iter_mut().for_each(|holding| holding.shrink_to(*bytes));
        }
    }
}
