//! Plans. They are immutable, shared between threads, and hold nothing of any one run.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::{Access, ColumnId, ColumnSet, IndexId};
use rookery_value::{Result, Value};

use super::{
    Contention, Covered, Expansion, Grouping, Limit, Path, SortKey, TableRow, Watch, Window,
};
use crate::catalog::Oid;
use crate::context::Context;
use crate::expr::{Expr, Slot, SlotSet};

#[derive(Clone)]
pub struct Plan {
    pub step: Step,
    /// A guess at how many rows one run gives. One means that there cannot be more.
    pub rows: f64,
}

#[derive(Clone)]
pub enum Step {
    Scan(Arc<Scan>),
    Subtables(Arc<super::Subtables>),
    Values(Arc<Values>),
    Computed(Arc<Computed>),
    Replay(Arc<Replay>),
    Recursion(Arc<Recursion>),
    Append(Arc<Append>),
    Combine(Arc<Combine>),
    Join(Arc<Join>),
    FullJoin(Arc<FullJoin>),
    Hashed(Arc<Hashed>),
    Filter(Arc<Over<Vec<Expr>>>),
    Compute(Arc<Over<Vec<(Slot, Expr)>>>),
    Expand(Arc<Over<Expansion>>),
    Group(Arc<Over<Aggregation>>),
    Window(Arc<Over<Window>>),
    Sort(Arc<Over<Sort>>),
    Distinct(Arc<Over<Vec<Expr>>>),
    Limit(Arc<Over<Limit>>),
    Lock(Arc<Over<Locks>>),
    /// Passes its rows on. In a split or cold tenant it reads many first, and announces their lookups together.
    ReadAhead(Arc<Over<Vec<Lookup>>>),
}

pub struct Aggregation {
    pub grouping: Grouping,
    /// Rows that are equal in these come together, and no group goes on past them.
    pub presorted: Vec<Expr>,
    /// The groups must go out in the order that their rows come in.
    pub keeps_order: bool,
    /// In a split tenant its rows may come in any order, whatever `presorted` says.
    pub takes_any_order: bool,
}

pub struct Sort {
    pub keys: Vec<SortKey>,
    /// The first of them, in whose order the input is already.
    pub presorted: Vec<Expr>,
}

/// A scan that a later step will run for each row, and how many of its rows are wanted if not all.
pub struct Lookup {
    pub scan: Arc<Scan>,
    pub count: Option<Expr>,
    /// Its statement claims rows, so no lock may be taken ahead of its turn.
    pub is_only_preloaded: bool,
    /// It is not run for a row of which one of these holds. They are computed in turn.
    pub unless: Vec<Expr>,
}

/// A plan, and what to make of each of its rows.
#[derive(Clone)]
pub struct Query {
    pub plan: Plan,
    pub outputs: Vec<Output>,
    /// Whether it calls a volatile function in its plan, or in an output that has a subquery.
    pub is_volatile_within: bool,
}

#[derive(Clone)]
pub struct Output {
    pub name: String,
    pub expr: Expr,
    /// The table's column that it is, if it is just that.
    pub origin: Option<(Oid, ColumnId)>,
}

/// A place in the frame where a result is kept for reuse within one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CacheId(pub u32);

/// A step with one input.
pub struct Over<T> {
    pub input: Plan,
    pub task: T,
    /// The input's slots that are read above. A step that holds rows back saves and restores them.
    pub carried: Vec<Slot>,
}

/// The only step that reads a table.
#[derive(Clone)]
pub struct Scan {
    pub row: TableRow,
    pub path: Path,
    /// The lock on the entries of a secondary index.
    pub entry_access: Access,
    pub access: Access,
    /// What a cursor takes instead of `access` if it must read ahead, and a lock step follows (L7).
    pub cursor_access: Option<Access>,
    /// NOWAIT: fail rather than wait for those locks.
    pub impatient: bool,
    pub at_idle_writer: AtIdleWriter,
    pub decoded: ColumnSet,
    pub covered: Covered,
    /// Its rows are only read, and not claimed.
    pub is_plain: bool,
    pub filter: Vec<Expr>,
    /// Those of them that are tested before the path's keys are computed.
    pub guards: Vec<Expr>,
    pub keeps_key: bool,
    pub keeps_stored: bool,
    /// SKIP LOCKED: the search that it is a part of.
    pub search: Option<CacheId>,
    pub watch: Option<Watch>,
    /// Only a plan by chance has this. It takes threads after its first row, in morsels of so many.
    pub morsel_rows: Option<usize>,
    /// It may give one row for several that agree in these keys, with the states of these aggregates.
    pub grouping: Option<Arc<Grouping>>,
    pub consumer: Consumer,
}

/// What a scan knows of the step that its rows go to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Consumer {
    /// It may depend on their order.
    Ordered,
    /// It takes them all before it gives any, and their order changes nothing that was promised.
    Unordered,
    /// The same, and it is a grouping with no step in between.
    Aggregate,
}

/// Locks the rows that scans have found, and reads the rest of their columns.
pub struct Locks {
    pub rows: Vec<RowLock>,
    pub order: SearchOrder,
}

/// The order in which rows come to a lock step.
pub struct SearchOrder {
    pub keys: Vec<SortKey>,
    /// If not, more than `keys` decides which rows come first.
    pub is_known: bool,
}

impl SearchOrder {
    pub fn slots(&self) -> SlotSet {
        self.keys.iter().flat_map(|key| key.expr.slots()).collect()
    }
}

pub struct RowLock {
    pub row: TableRow,
    pub access: Access,
    pub decoded: ColumnSet,
    pub contention: Contention,
    pub once: bool,
    /// For SKIP LOCKED: the columns by which the row was picked and joined before it was locked.
    pub watched: Vec<Slot>,
    /// And where its search is kept.
    pub search: Option<CacheId>,
    /// If the table is partitioned: the same for each leaf that is read, to be used in place of this.
    pub leaves: BTreeMap<Oid, RowLock>,
}

pub struct Values {
    pub rows: Vec<Vec<Expr>>,
    pub slots: Vec<Slot>,
}

/// A relation that is not stored as rows, such as a sequence or a table of `pg_catalog`.
pub trait Rows: Send + Sync {
    fn name(&self) -> &str;

    /// Whether any change of the schema might alter them.
    fn reads_catalog(&self) -> bool {
        false
    }

    /// The best comes first.
    fn keys(&self) -> Vec<RowsKey> {
        Vec::new()
    }

    /// Only the rows that have this value in a key. It takes its own locks.
    fn with<'a>(
        &'a self,
        _: &'a mut Context<'_>,
        _: &'a RowsKey,
        _: &'a Value,
    ) -> BoxFuture<'a, Result<Vec<Vec<Value>>>> {
        Box::pin(async move { Ok(Vec::new()) })
    }

    /// The next rows, until there are `None`. `position` starts at zero, and is its own to use.
    fn batch<'a>(
        &'a self,
        context: &'a mut Context<'_>,
        position: &'a mut u32,
    ) -> BoxFuture<'a, Result<Option<Vec<Vec<Value>>>>>;
}

/// A column by which some [`Rows`] can be looked up.
pub struct RowsKey {
    pub column: usize,
    /// The columns that may then be read, unless all may.
    pub covers: Option<Vec<usize>>,
}

pub struct Computed {
    pub rows: Arc<dyn Rows>,
    /// If set, only the rows are read that have this value there, or one of this array.
    pub key: Option<(RowsKey, Expr)>,
    pub slots: Vec<Slot>,
}

/// Reads rows that are kept in the frame: those of a WITH query.
pub struct Replay {
    pub name: String,
    pub cache: CacheId,
    /// What fills the cache on demand. Without it, the rows were put there beforehand.
    pub shared: Option<Arc<Shared>>,
    /// Whether it is the first to read `shared`, in the text.
    pub is_first: bool,
    pub slots: Vec<Slot>,
}

/// A query that runs once for all its readers, and only as far as they read.
pub struct Shared {
    pub query: Query,
    /// It runs again when one of these has changed.
    pub free: Vec<Slot>,
}

pub struct Recursion {
    pub initial: Query,
    pub step: Query,
    pub distinct: bool,
    /// Where `step` finds the rows of the last round.
    pub work: CacheId,
    /// Changes with each round, so that whatever was cached from `work` goes stale.
    pub round: Slot,
    pub slots: Vec<Slot>,
}

/// The rows of each arm in turn.
pub struct Append {
    /// If there is one, each arm's rows come in it, and they are merged.
    pub order: Vec<SortKey>,
    pub arms: Vec<Query>,
    pub slots: Vec<Slot>,
}

/// INTERSECT or EXCEPT.
pub struct Combine {
    pub left: Query,
    pub right: Query,
    pub intersect: bool,
    pub all: bool,
    pub slots: Vec<Slot>,
}

/// Runs `right` for each row of `left`. The join's condition is part of `right`.
pub struct Join {
    pub left: Plan,
    pub right: Plan,
    pub pairing: Pairing,
    /// Where `right` keeps volatile rows. They serve one run of the join, and no more.
    pub drawn: Option<CacheId>,
    /// If this table of `right` goes to disk, the left rows may be sorted by their keys in it.
    pub sorts_for: Option<Arc<Hashed>>,
    /// The slots of `left` that are read by `right`, or above.
    pub carried: Vec<Slot>,
}

/// What a join makes of a left row and its matches.
pub enum Pairing {
    Inner,
    /// With the slots to set to NULL when there is no match.
    Left(Vec<Slot>),
    /// The row once, if it has any.
    Semi,
    /// The row, if it has none.
    Anti,
}

pub struct FullJoin {
    pub left: Plan,
    pub right: Arc<Hashed>,
    pub condition: Vec<Expr>,
    pub left_slots: Vec<Slot>,
    /// As in [`Join`].
    pub drawn: Option<CacheId>,
}

/// Runs `input` once and keeps its rows. Each run then gives those whose `keys` equal `probes`.
pub struct Hashed {
    pub input: Plan,
    pub keys: Vec<Expr>,
    pub probes: Vec<Expr>,
    pub carried: Vec<Slot>,
    /// The rows are dropped when one of these has changed.
    pub free: Vec<Slot>,
    pub cache: CacheId,
    /// Later rows go to disk, even if there is memory for them.
    pub kept_rows_max: usize,
}

impl Scan {
    /// The index that the path runs through.
    pub fn index(&self) -> IndexId {
        let table = &self.row.table;
        self.path.index.map_or(table.rows, |position| table.indexes[position].entries)
    }

    /// Whether it puts a column in its slot.
    pub fn fills(&self, position: usize) -> bool {
        self.decoded.overlaps(ColumnSet::of(self.row.table.columns[position].id))
            || self.covered.has(position)
    }

    /// Whether its path runs through a secondary index, whose entries point to the rows.
    pub fn reads_entries(&self) -> bool {
        self.index() != self.row.table.rows
    }
}

impl Plan {
    /// Tests `conditions`, if there are any.
    pub(super) fn filter(self, conditions: Vec<Expr>) -> Plan {
        if conditions.is_empty() {
            return self;
        }
        let rows = super::estimate::filtered(self.rows, &conditions);
        let over = Over { input: self, task: cheap_first(conditions), carried: Vec::new() };
        Plan { step: Step::Filter(Arc::new(over)), rows }
    }
}

/// Puts subqueries last, and otherwise keeps the order that the conditions were written in.
pub(super) fn cheap_first(mut conditions: Vec<Expr>) -> Vec<Expr> {
    conditions.sort_by_key(|condition| !condition.is_pure());
    conditions
}

/// What a scan does once an idle writer has long held it up (L8).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtIdleWriter {
    /// As its statement does.
    AsEver,
    /// It looks whether it would pick one of that writer's rows.
    Looks,
    /// It has looked, and reads the committed rows. Until then it took this lock on each.
    ReadsAround(rookery_kv::Access),
}
