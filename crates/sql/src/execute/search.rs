//! What SKIP LOCKED has looked at without locks, and checking later that it has missed nothing.
//!
//! A lock on the range would make workers wait for each other, and producers for workers. So the
//! search is validated instead, as in optimistic concurrency control: once the transaction has all
//! its locks, the range is read again. A row there is a *phantom*, and the transaction must abort, if
//! - it may meet the search's conditions, and is not as the search saw it,
//! - it would have come before the last row that was taken, or the rows ran out, and
//! - nobody had claimed it during the search, and nobody has claimed it now.
//!
//! That is also checked around later statements, so that not even a transaction that fails shows both
//! a search and what it missed. To make phantoms rare, inserts wait a little (`transaction::searched`).

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_kv::{Access, ColumnSet, Direction, KeyRange, Sees, Stretch, Whose};
use rookery_value::key::Order;
use rookery_value::{AbortCause, Error, Result, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::Xxh3Default;

use super::Frame;
use super::range::Stretches;
use super::scan::Scanning;
use super::sort::Ranked;
use crate::catalog::{Entry, Oid, row};
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::{Expr, NoSession, Slot};
use crate::plan::{CacheId, Marks, Scan, SearchOrder, TableRow};

/// So many of the latest are also checked around a statement. A loop that takes one job after
/// another in one transaction would otherwise do quadratic work.
const CHECKED_EARLY_MAX: usize = 4;
/// How long inserts wait for a worker whose search they are likely to spoil.
const DELAY: Duration = Duration::from_millis(500);
/// The same before that is known. Across partitions, a statement can take longer than a whole insert.
const EARLY_DELAY: Duration = Duration::from_millis(100);
const ROW_STEPS: usize = 512;

/// Those of one transaction. Like locks, they outlast a rollback to a savepoint.
#[derive(Default)]
pub struct Searches {
    all: Vec<Arc<Search>>,
    /// The transaction's last statement is a query of one table, and the first to lock any rows. It
    /// then has no later read or write for a search to disagree with.
    pub stand_alone: bool,
    /// A statement has used a table since the client was last answered.
    pub has_read_on: bool,
    /// How many of `all` have asked inserts to wait.
    guarded: usize,
}

/// One statement's search of one table.
pub(super) struct Search {
    table: Oid,
    /// The first keys of its order, over `columns`.
    order: Vec<(Expr, Order)>,
    columns: Vec<Slot>,
    /// Whether rows that are equal in those keys may come in any order.
    is_whole_order: bool,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    looks: Vec<Arc<Look>>,
    /// The greatest keys of a row that the lock step came to.
    furthest: Option<Vec<Ranked>>,
    has_run_out: bool,
    /// Digests of their keys.
    skipped: FxHashSet<u64>,
}

/// One run of the search's scan.
pub(super) struct Look {
    plan: Arc<Scan>,
    columns: Vec<Slot>,
    /// Those of its conditions that depend on `columns` alone, and can be tested at any time.
    filter: Vec<Expr>,
    stretches: Stretches,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// For each row that passed the filter, digests of its key and of its columns.
    rows: FxHashMap<u64, u64>,
    last_entry: Option<Vec<u8>>,
    has_ended: bool,
    /// The entries that others had locked for writing when it began, or when its statement ended.
    /// A lock on a range does not count, since it would excuse whatever anybody put there later.
    claimed: FxHashSet<Vec<u8>>,
}

impl Search {
    pub fn begun(cache: CacheId, frame: &mut Frame) -> Option<Arc<Search>> {
        frame.recall::<Arc<Search>>(cache, &[]).cloned()
    }

    /// The search of `row` in this run of the statement, which begins now unless it has already.
    pub fn of(
        cache: CacheId,
        row: &TableRow,
        order: &SearchOrder,
        context: &mut Context<'_>,
        frame: &mut Frame,
    ) -> Arc<Search> {
        if let Some(search) = Search::begun(cache, frame) {
            return search;
        }
        let columns = Vec::from_iter(row.columns_in(&order.slots()).map(|at| row.slot(at)));
        let keys = Vec::from_iter(order.keys.iter().map_while(|key| {
            let is_own = key.expr.slots().iter().all(|slot| columns.contains(slot));
            let expr = is_own.then(|| key.expr.portable(&columns, context, frame))??;
            Some((Expr::from(expr), key.order))
        }));
        let search = Arc::new(Search {
            table: row.table.oid,
            is_whole_order: order.is_known && keys.len() == order.keys.len(),
            order: keys,
            columns,
            progress: Mutex::default(),
        });
        frame.keep(cache, &[], search.clone());
        context.state.searches.all.push(search.clone());
        search
    }

    /// Notes that the lock step has come to the frame's present row.
    pub fn come_to(&self, frame: &Frame) {
        let keys = self.keys(&frame.save(&self.columns));
        let furthest = &mut self.progress.lock().furthest;
        *furthest = furthest.take().max(keys);
    }

    pub fn skip(&self, key: &[u8]) {
        self.progress.lock().skipped.insert(digest(key));
    }

    pub fn run_out(&self) {
        self.progress.lock().has_run_out = true;
    }

    pub async fn look(
        &self,
        plan: &Arc<Scan>,
        stretches: &Stretches,
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Result<Arc<Look>> {
        let all = plan.row.table.columns.iter().enumerate();
        let decoded = all.filter(|(_, column)| plan.decoded.overlaps(ColumnSet::of(column.id)));
        let columns = Vec::from_iter(decoded.map(|(position, _)| plan.row.slot(position)));
        let of_columns = plan.filter.iter().filter(|it| !it.reads_any(&[plan.row.key()].into()));
        let filter = of_columns.filter_map(|test| test.portable(&columns, context, frame));
        let filter = filter.map(Expr::from).collect();
        let (plan, stretches, seen) = (plan.clone(), stretches.clone(), Mutex::default());
        let look = Arc::new(Look { plan, columns, filter, stretches, seen });
        let delay = if context.kv.spread().is_some() { EARLY_DELAY } else { Duration::ZERO };
        look.note_claims(look.ranges(), delay, context).await?;
        self.progress.lock().looks.push(look.clone());
        Ok(look)
    }

    fn keys(&self, columns: &[Value]) -> Option<Vec<Ranked>> {
        let session = &mut NoSession::default();
        let key = |(expr, order): &(Expr, Order)| {
            Some(Ranked(expr.eval_alone(session, columns).ok()?, *order))
        };
        self.order.iter().map(key).collect()
    }

    /// Whether the lock step could have done the same with a row of these values in its way.
    fn could_pass(&self, row: &TableRow, key: &[u8], values: &[Value]) -> bool {
        let (keys, progress) = (self.keys(&pick(row, &self.columns, values)), self.progress.lock());
        let comes_later = match (&keys, &progress.furthest) {
            (Some(own), Some(furthest)) => own > furthest || own == furthest && self.is_whole_order,
            _ => false,
        };
        comes_later && !progress.has_run_out || progress.skipped.contains(&digest(key))
    }

    /// Those that could have missed a row. Without an order, any rows will do if there are enough.
    fn looks_at_risk(&self, context: &Context<'_>) -> Vec<Arc<Look>> {
        let progress = self.progress.lock();
        let is_content = self.order.is_empty() && self.is_whole_order && !progress.has_run_out;
        let looks =
            progress.looks.iter().filter(|it| !is_content && it.is_of_present_table(context));
        looks.cloned().collect()
    }

    /// Has inserts wait where they are likely to be phantoms.
    async fn guard(&self, context: &mut Context<'_>) -> Result<()> {
        // A sort by one ascending key is taken for the order of arrival, in which new rows come last.
        let new_rows_come_later = matches!(&self.order[..], [(_, order)] if !order.descending)
            && !self.progress.lock().has_run_out;
        for look in self.looks_at_risk(context) {
            if !(new_rows_come_later && look.seen.lock().has_ended) {
                look.note_claims(look.passed_ranges(), DELAY, context).await?;
            }
        }
        Ok(())
    }

    async fn validate(&self, context: &mut Context<'_>) -> Result<()> {
        for look in self.looks_at_risk(context) {
            if self.finds_phantom(&look, context).await? {
                let message = format!(
                    "could not serialize access: SKIP LOCKED missed a row of \"{}\" that was written meanwhile",
                    look.plan.row.table.name
                );
                return Err(Error::aborted(AbortCause::StaleRead, message));
            }
        }
        Ok(())
    }

    async fn finds_phantom(&self, look: &Look, context: &mut Context<'_>) -> Result<bool> {
        let (plan, table) = (&look.plan, &look.plan.row.table);
        let mut again = Scanning::over(plan, look.stretches.clone());
        let mut values = vec![Value::Null; table.columns.len()];
        while let Some((entry, mut stored)) = again.next_entry(context).await? {
            if !look.has_passed(&entry) {
                break;
            }
            context.take_turns(ROW_STEPS).await;
            let key = if plan.reads_entries() { row::pointer(&stored) } else { &entry }.to_vec();
            if plan.reads_entries() {
                let row =
                    context.kv.get(table.rows, &key, Access::UNLOCKED, Sees::EarlierStatements);
                let Some(row) = row.await.sql()? else { continue };
                stored = row;
            }
            row::decode(table, &stored, plan.decoded, &mut values)?;
            if look.accounts_for(&entry, &key, &pick(&plan.row, &look.columns, &values))
                || self.could_pass(&plan.row, &key, &values)
                || look.is_claimed_now(&key, context).await?
            {
                continue;
            }
            // So was a row that has changed since it was read a moment ago.
            let now = context.kv.get(table.rows, &key, Access::UNLOCKED, Sees::EarlierStatements);
            if now.await.sql()? == Some(stored) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Look {
    /// Notes the frame's present row, which was found by `entry`. False if it has been seen before,
    /// as one can be that moves within the index.
    pub fn see(&self, entry: &[u8], key: &[u8], frame: &Frame) -> bool {
        let (columns, mut seen) = (frame.save(&self.columns), self.seen.lock());
        entry.clone_into(seen.last_entry.get_or_insert_default());
        if !self.may_match(&columns) {
            return true;
        }
        let is_new = !seen.rows.contains_key(&digest(key));
        seen.rows.insert(digest(key), digest(&columns));
        is_new
    }

    pub fn end(&self) {
        self.seen.lock().has_ended = true;
    }

    /// Whole keys are left out, since a list of them may be long.
    fn ranges(&self) -> Vec<KeyRange> {
        let range =
            |it: &Stretch| if let Stretch::Range(range) = it { Some(range.clone()) } else { None };
        self.stretches.iter().filter_map(range).collect()
    }

    fn passed_ranges(&self) -> Vec<KeyRange> {
        let (mut ranges, direction) = (self.ranges(), self.plan.path.direction);
        let last =
            Some(self.seen.lock()).filter(|it| !it.has_ended).and_then(|it| it.last_entry.clone());
        ranges.retain_mut(|range| match &last {
            Some(last) if range.contains(last) => {
                *range = range.take_through(last, direction);
                true
            }
            _ => self.has_passed(&range.start),
        });
        ranges
    }

    async fn note_claims(
        &self,
        ranges: Vec<KeyRange>,
        delay: Duration,
        context: &mut Context<'_>,
    ) -> Result<()> {
        for range in &ranges {
            let claims =
                context.kv.claims(self.plan.index(), range, Whose::Others { delay }).await.sql()?;
            let marks = Marks::of(&self.plan.row.table);
            let is_of_one_entry = |range: &KeyRange| *range == KeyRange::only(&range.start);
            let claims = claims.into_iter().filter(|it| marks.is_claim(it.1));
            let entries = claims.map(|it| it.0).filter(is_of_one_entry);
            self.seen.lock().claimed.extend(entries.map(|it| it.start));
        }
        Ok(())
    }

    /// What this transaction has written itself is claimed too, unless its lock is on other columns
    /// than the search reads, and so has kept nobody from making the row match.
    async fn is_claimed_now(&self, key: &[u8], context: &mut Context<'_>) -> Result<bool> {
        let (table, searched, row) = (&self.plan.row.table, self.plan.decoded, KeyRange::only(key));
        let is_claim = |lock: &(KeyRange, Access)| Marks::of(table).is_claim(lock.1);
        let mut held = context.kv.claims(table.rows, &row, Whose::Anybody).await.sql()?;
        held.retain(is_claim);
        let bears =
            |lock: Access| lock.writes().overlaps(searched) || lock.reads().covers(searched);
        if held.is_empty() || held.iter().any(|it| bears(it.1)) {
            return Ok(!held.is_empty());
        }
        let others = Whose::Others { delay: Duration::ZERO };
        Ok(context.kv.claims(table.rows, &row, others).await.sql()?.iter().any(is_claim))
    }

    fn may_match(&self, columns: &[Value]) -> bool {
        let session = &mut NoSession::default();
        let mut outcomes = self.filter.iter().map(|test| test.eval_alone(session, columns));
        outcomes.all(|outcome| matches!(outcome, Ok(Value::Bool(true)) | Err(_)))
    }

    fn has_passed(&self, entry: &[u8]) -> bool {
        let seen = self.seen.lock();
        seen.has_ended
            || seen.last_entry.as_deref().is_some_and(|last| match self.plan.path.direction {
                Direction::Forward => entry <= last,
                Direction::Backward => entry >= last,
            })
    }

    fn accounts_for(&self, entry: &[u8], key: &[u8], columns: &[Value]) -> bool {
        let seen = self.seen.lock();
        !self.may_match(columns)
            || seen.rows.get(&digest(key)) == Some(&digest(columns))
            || seen.claimed.contains(entry)
    }

    /// If not, this transaction has changed the table, which it has had to itself since its last check.
    fn is_of_present_table(&self, context: &Context<'_>) -> bool {
        let then = &self.plan.row.table;
        let Some(Entry::Table(now)) = context.catalog().entry(then.oid) else { return false };
        let has_index = now.indexes.iter().any(|index| index.entries == self.plan.index());
        now.rows == then.rows && (has_index || !self.plan.reads_entries())
    }
}

impl Context<'_> {
    /// Before a statement that `uses` a table that was searched. It might change a phantom, which
    /// would then pass for the transaction's own.
    pub(crate) async fn validate_searches_of(&mut self, uses: impl Fn(Oid) -> bool) -> Result<()> {
        let latest = self.state.searches.all.iter().rev().filter(|search| uses(search.table));
        for search in latest.take(CHECKED_EARLY_MAX).cloned().collect::<Vec<_>>() {
            search.validate(self).await?;
        }
        Ok(())
    }

    /// Before the client is answered, in a transaction that goes on.
    pub(crate) async fn tend_searches(&mut self) -> Result<()> {
        while let Some(search) = self.state.searches.all.get(self.state.searches.guarded).cloned() {
            search.guard(self).await?;
            self.state.searches.guarded += 1;
        }
        if std::mem::take(&mut self.state.searches.has_read_on) && !self.state.searches.stand_alone
        {
            self.validate_searches_of(|_| true).await?;
        }
        Ok(())
    }

    /// The last thing before a commit.
    pub(crate) async fn validate_searches(&mut self) -> Result<()> {
        if !self.state.searches.stand_alone {
            self.kv.complete_locks().await.sql()?;
            for search in self.state.searches.all.clone() {
                search.validate(self).await?;
            }
        }
        Ok(())
    }
}

impl Searches {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}

/// Those of a row's `values` that belong in `slots`.
fn pick(row: &TableRow, slots: &[Slot], values: &[Value]) -> Vec<Value> {
    slots.iter().filter_map(|&slot| Some(values[row.position(slot)?].clone())).collect()
}

fn digest(value: &(impl Hash + ?Sized)) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest()
}
