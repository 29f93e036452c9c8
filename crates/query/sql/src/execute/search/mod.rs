//! What SKIP LOCKED has looked at without locks, and checking later that it has missed nothing.
//!
//! A lock on the range would make workers wait for each other, and producers for workers. So the
//! search is validated instead, as in optimistic concurrency control: once the transaction has all
//! its locks, the range is read again. A row there is a *phantom*, and the transaction must abort, if
//! - it may meet the search's conditions, and is not as the search saw it,
//! - it would have come before the last row that was taken, or the rows ran out, and
//! - nobody had claimed it during the search, and nobody has claimed it now.
//!
//! The transaction's own writes are kept out of that (`own`). It is also checked around later statements, so that not even a transaction that fails shows both
//! a search and what it missed.
//!
//! Mostly the range need not be read again. The transaction [watches](rookery_kv::Transaction::watch) the locks that others free:
//!
//! SEARCH-1. If nobody has written the table or the index since the search or its last validation, it still holds.
//! SEARCH-2. If none of those locks conflicts with one of its own, the transaction comes before all who freed them.
//!           That is allowed for a *batch*, which has a LIMIT and has taken a row, and while the transaction has written nothing.
//!           Others say that no more such rows exist, and two that each acted on that would both have to come first.
//! SEARCH-3. A writer commits that way only if nobody can see the others' commits without its own, which
//!           [its partitions must grant](rookery_kv::Transaction::come_first). It asks only for a phantom that it has found.
//!           A subscriber of the change stream would see just that.
//!
//! Where neither is likely, inserts wait a little, to make phantoms rare (`wariness`, `transaction::searched`).

mod own;
mod wariness;

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rookery_kv::{Access, ColumnSet, Direction, IndexId, KeyRange, Meanwhile, Sees, Stretch};
use rookery_value::key::Order;
use rookery_value::{AbortCause, Error, Result, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::Xxh3Default;

use self::own::OwnWrites;
pub use self::wariness::Wariness;
use self::wariness::Worker;
use super::Frame;
use super::range::Stretches;
use super::scan::Scanning;
use super::sort::Ranked;
use crate::catalog::{Entry, Oid, row};
use crate::context::Context;
use crate::error::KvResult;
use crate::expr::{Expr, NoSession, Slot};
use crate::plan::{CacheId, RowLock, Scan, SearchOrder, TableRow};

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
    /// The client's statement has used a table, itself or in a function, and may go on to.
    pub has_used_table: bool,
    pub own: OwnWrites,
    /// SEARCH-2. No search has begun or gone on since the watch began, but for the one that began it.
    is_settled: bool,
    /// The look that began the watch.
    watched: Option<Arc<Look>>,
}

/// One statement's search of one table.
pub(super) struct Search {
    table: Oid,
    /// The first keys of its order, over `columns`.
    order: Vec<(Expr, Order)>,
    columns: Vec<Slot>,
    /// Whether rows that are equal in those keys may come in any order.
    is_whole_order: bool,
    access: Access,
    has_limit: bool,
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
    claimed: FxHashSet<u64>,
    /// It may rely on SEARCH-2, and so has no insert wait.
    is_trusting: bool,
    /// It has asked inserts to wait, if need be, as it does before its client is first answered.
    is_guarded: bool,
    /// A cursor or a portal has gone on with it since, and it has yet to be validated.
    has_resumed: bool,
}

/// One run of the search's scan.
pub(super) struct Look {
    /// How many looks the transaction had begun before it.
    number: usize,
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
        RowLock { row, access, .. }: &RowLock,
        (order, has_limit): (&SearchOrder, bool),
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
            access: *access,
            has_limit,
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
        let mut progress = self.advance();
        progress.furthest = progress.furthest.take().max(keys);
    }

    pub fn note_try(&self, key: &[u8], is_claimed: bool) {
        let Progress { skipped, claimed, .. } = &mut *self.progress.lock();
        if is_claimed { claimed } else { skipped }.insert(digest(key));
    }

    pub fn run_out(&self) {
        self.advance().has_run_out = true;
    }

    fn advance(&self) -> MutexGuard<'_, Progress> {
        let mut progress = self.progress.lock();
        progress.has_resumed = progress.is_guarded;
        progress
    }

    pub async fn look(
        &self,
        plan: &Arc<Scan>,
        stretches: &Stretches,
        context: &mut Context<'_>,
        frame: &Frame,
    ) -> Result<Arc<Look>> {
        context.prepare_search(plan.row.table.rows).await?;
        let all = plan.row.table.columns.iter().enumerate();
        let decoded = all.filter(|(_, column)| plan.decoded.overlaps(ColumnSet::of(column.id)));
        let columns = Vec::from_iter(decoded.map(|(position, _)| plan.row.slot(position)));
        let of_columns = plan.filter.iter().filter(|it| !it.reads_any(&[plan.row.key()].into()));
        let filter = of_columns.filter_map(|test| test.portable(&columns, context, frame));
        let filter = filter.map(Expr::from).collect();
        let (plan, stretches, seen) = (plan.clone(), stretches.clone(), Mutex::default());
        let number = context.state.searches.own.looks;
        context.state.searches.own.looks += 1;
        let look = Arc::new(Look { number, plan, columns, filter, stretches, seen });
        let (index, ranges) = (look.plan.index(), look.ranges());
        let rows = look.plan.row.table.rows;
        let is_watched = matches!(&look.stretches[..], [Stretch::Range(range)] if number == 0 && context.kv.watch(index, range));
        let has_failed = context.is_wary(rows, Worker::Unanswered);
        let is_trusting = is_watched && !context.is_wary(rows, Worker::Any) && !has_failed;
        context.state.searches.is_settled = is_watched;
        if !is_trusting {
            let is_remote = context
                .kv
                .spread()
                .is_some_and(|it| ranges.iter().any(|range| it.is_remote(index, range)));
            let delay = if is_remote { EARLY_DELAY } else { Duration::ZERO };
            look.note_claims(ranges, if has_failed { DELAY } else { delay }, context).await?;
        }
        context
            .kv
            .spread()
            .into_iter()
            .for_each(|it| it.expect_claims(index, rows, Some(self.access)));
        context.state.searches.watched =
            is_watched.then(|| look.clone()).or(context.state.searches.watched.take());
        let mut progress = self.progress.lock();
        progress.looks.push(look.clone());
        progress.is_trusting = is_trusting;
        Ok(look)
    }

    fn is_batch(&self) -> bool {
        self.has_limit && !self.progress.lock().claimed.is_empty()
    }

    /// SEARCH-2.
    fn may_come_first(&self, has_writes: bool) -> bool {
        !has_writes || self.is_batch()
    }

    /// For a phantom. An empty search that is run again unnoticed finds that row, and is then a batch.
    fn fail(&self, look: &Look, wariness: &Wariness) -> Error {
        let (table, was_answered) = (&look.plan.row.table, self.progress.lock().is_guarded);
        if !was_answered && !self.has_limit && !self.progress.lock().claimed.is_empty() {
            wariness.raise(table.rows, Worker::Unanswered, false);
        }
        if was_answered || self.is_batch() {
            wariness.raise(table.rows, Worker::Any, was_answered);
        }
        let message = format!(
            "could not serialize access: SKIP LOCKED missed a row of \"{}\" that was written meanwhile",
            table.name
        );
        Error::aborted(AbortCause::StaleRead, message)
    }

    /// A sort by one ascending key is taken for the order of arrival.
    fn new_rows_come_later(&self) -> bool {
        matches!(&self.order[..], [(_, order)] if !order.descending)
            && !self.progress.lock().has_run_out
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

    /// Such a row is excused whatever it holds, so it need not be fetched or decoded.
    fn has_skipped(&self, key: &[u8]) -> bool {
        self.progress.lock().skipped.contains(&digest(key))
    }

    fn has_given(&self, key: &[u8]) -> bool {
        self.progress.lock().claimed.contains(&digest(key))
    }

    /// Without an order, any rows will do if there are enough.
    fn is_content(&self) -> bool {
        self.order.is_empty() && self.is_whole_order && !self.progress.lock().has_run_out
    }

    /// Whether it has looked only for whole keys, and has locked a row for each.
    fn has_claimed_all(&self) -> bool {
        let progress = self.progress.lock();
        let mut stretches = progress.looks.iter().flat_map(|look| &look.stretches);
        stretches.clone().count() == progress.claimed.len()
            && stretches.all(|it| matches!(it, Stretch::Point(_)))
    }

    /// Whether it asked the same as an `earlier` search and went as far, so that a phantom which has
    /// yet to come for that one will be one for this too.
    fn repeats(&self, earlier: &Search) -> bool {
        let (own, other) = (self.progress.lock(), earlier.progress.lock());
        let ([look], [former]) = (&own.looks[..], &other.looks[..]) else { return false };
        let (has_ended, last_entry) = {
            let seen = former.seen.lock();
            (seen.has_ended, seen.last_entry.clone())
        };
        let has_scanned_as_far = match has_ended {
            true => look.seen.lock().has_ended,
            false => last_entry.is_none_or(|it| look.has_passed(&it)),
        };
        let has_come_as_far = own.has_run_out
            || !other.has_run_out && other.furthest.is_some() && own.furthest >= other.furthest;
        Arc::ptr_eq(&look.plan, &former.plan)
            && (&look.filter, &look.stretches, &self.order)
                == (&former.filter, &former.stretches, &earlier.order)
            && self.is_whole_order == earlier.is_whole_order
            && has_scanned_as_far
            && has_come_as_far
    }

    /// Those that could have missed a row.
    fn looks_at_risk(&self, context: &Context<'_>) -> Vec<Arc<Look>> {
        let (is_content, progress) = (self.is_content(), self.progress.lock());
        let looks =
            progress.looks.iter().filter(|it| !is_content && it.is_of_present_table(context));
        looks.cloned().collect()
    }

    /// Has inserts wait where they are likely to be phantoms.
    async fn guard(&self, context: &mut Context<'_>) -> Result<()> {
        let is_trusting = context.state.searches.is_settled && self.progress.lock().is_trusting;
        for look in self.looks_at_risk(context) {
            if is_trusting && (self.is_batch() || !look.needs_guard_when_idle(context)) {
                continue;
            }
            if !(self.new_rows_come_later() && look.seen.lock().has_ended) {
                look.note_claims(look.passed_ranges(), DELAY, context).await?;
            }
        }
        Ok(())
    }

    /// Returns the first of its looks that has a phantom.
    async fn validate(&self, context: &mut Context<'_>) -> Result<Option<Arc<Look>>> {
        for look in self.looks_at_risk(context) {
            if let Some(spread) = context.kv.spread() {
                spread.set_validating(true);
                spread.expect_claims(look.plan.index(), look.plan.row.table.rows, None);
            }
            if self.has_pinned_phantom(&look, context)?
                || self.finds_phantom(&look, context).await?
            {
                return Ok(Some(look));
            }
        }
        context.kv.spread().into_iter().for_each(|it| it.set_validating(false));
        Ok(None)
    }

    fn has_pinned_phantom(&self, look: &Look, context: &Context<'_>) -> Result<bool> {
        let (plan, table) = (&look.plan, &look.plan.row.table);
        let mut values = vec![Value::Null; table.columns.len()];
        for former in context.state.searches.own.pinned_since(look) {
            let entry = former.entries.iter().find(|it| it.0 == plan.index());
            let Some((_, entry)) = entry.filter(|it| look.has_passed(&it.1)) else { continue };
            let has_entry = |stretch: &Stretch| match stretch {
                Stretch::Point(key) => key == entry,
                Stretch::Range(range) => range.contains(entry),
            };
            row::decode(table, &former.stored, plan.decoded, &mut values)?;
            if !self.excuses(look, entry, &former.key, &values)
                && look.stretches.iter().any(has_entry)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether what the search did is right even with this row in its range.
    fn excuses(&self, look: &Look, entry: &[u8], key: &[u8], values: &[Value]) -> bool {
        look.has_seen_or_refused(key, &pick(&look.plan.row, &look.columns, values))
            || look.seen.lock().claimed.contains(entry)
            || self.could_pass(&look.plan.row, key, values)
    }

    /// In a split tenant it takes two round trips to clear a suspect, and rivals meanwhile finish ever more of the first.
    /// So only a few are tried as they come, and the rest from the last, which is the likeliest to be free.
    async fn finds_phantom(&self, look: &Look, context: &mut Context<'_>) -> Result<bool> {
        let (plan, table) = (&look.plan, &look.plan.row.table);
        let mut again = Scanning::over(plan, look.passed_stretches());
        let mut values = vec![Value::Null; table.columns.len()];
        let (mut suspects, mut count) = (Vec::new(), 0_usize);
        while let Some((entry, mut stored)) = again.next_entry(context).await? {
            if !look.has_passed(&entry) {
                break;
            }
            context.take_turns(ROW_STEPS).await;
            let key = if plan.reads_entries() { row::pointer(&stored) } else { &entry }.to_vec();
            if self.has_skipped(&key) || context.state.searches.own.is_pinned(table.rows, &key) {
                continue;
            }
            if plan.reads_entries() {
                let row =
                    context.kv.get(table.rows, &key, Access::UNLOCKED, Sees::EarlierStatements);
                let Some(row) = row.await.sql()? else { continue };
                stored = row;
            }
            row::decode(table, &stored, plan.decoded, &mut values)?;
            if self.excuses(look, &entry, &key, &values) {
                continue;
            }
            count += 1;
            if !count.is_power_of_two() && context.kv.spread().is_some() {
                suspects.push((key, digest(&stored)));
            } else if look.is_still_free(&key, digest(&stored), context).await? {
                return Ok(true);
            }
        }
        while let Some((key, row_digest)) = suspects.pop() {
            context.take_turns(ROW_STEPS).await;
            if look.is_still_free(&key, row_digest, context).await? {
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

    fn needs_guard_when_idle(&self, context: &mut Context<'_>) -> bool {
        context.kv.has_writes() || context.is_wary(self.plan.row.table.rows, Worker::Idle)
    }

    /// Whole keys are left out, since a list of them may be long.
    fn ranges(&self) -> Vec<KeyRange> {
        let range =
            |it: &Stretch| if let Stretch::Range(range) = it { Some(range.clone()) } else { None };
        self.stretches.iter().filter_map(range).collect()
    }

    /// Without what lies beyond its last entry, so that all partitions can send all of it at once.
    fn passed_stretches(&self) -> Stretches {
        let mut stretches = self.stretches.clone();
        stretches.retain_mut(|stretch| match stretch {
            Stretch::Point(key) => self.has_passed(key),
            Stretch::Range(range) => self.trim(range),
        });
        stretches
    }

    fn passed_ranges(&self) -> Vec<KeyRange> {
        let mut ranges = self.ranges();
        ranges.retain_mut(|range| self.trim(range));
        ranges
    }

    /// Leaves of a range what it has passed, and says whether that is anything.
    fn trim(&self, range: &mut KeyRange) -> bool {
        let last =
            Some(self.seen.lock()).filter(|it| !it.has_ended).and_then(|it| it.last_entry.clone());
        match last {
            Some(last) if range.contains(&last) => {
                *range = range.take_through(&last, self.plan.path.direction);
                true
            }
            _ => self.has_passed(&range.start),
        }
    }

    async fn note_claims(
        &self,
        ranges: Vec<KeyRange>,
        delay: Duration,
        context: &mut Context<'_>,
    ) -> Result<()> {
        for range in &ranges {
            let claims = context
                .kv
                .claims(self.plan.index(), range, delay)
                .await
                .map_err(crate::error::read_error)?;
            self.excuse(claims);
        }
        Ok(())
    }

    fn excuse(&self, claims: Vec<(KeyRange, Access)>) {
        let is_of_one_entry = |range: &KeyRange| *range == KeyRange::only(&range.start);
        let claims = claims.into_iter().filter(|it| it.1.is_claim());
        let entries = claims.map(|it| it.0).filter(is_of_one_entry);
        self.seen.lock().claimed.extend(entries.map(|it| it.start));
    }

    /// Whether nobody has claimed a row now, nor has changed it since it had this digest.
    async fn is_still_free(
        &self,
        key: &[u8],
        row_digest: u64,
        context: &mut Context<'_>,
    ) -> Result<bool> {
        let (rows, row) = (self.plan.row.table.rows, KeyRange::only(key));
        let held = context.kv.claims(rows, &row, Duration::ZERO).await.sql()?;
        if held.iter().any(|it| it.1.is_claim()) {
            return Ok(false);
        }
        let now = context.kv.get(rows, key, Access::UNLOCKED, Sees::EarlierStatements);
        Ok(now.await.sql()?.is_some_and(|it| digest(&it) == row_digest))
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

    fn has_seen_or_refused(&self, key: &[u8], columns: &[Value]) -> bool {
        !self.may_match(columns)
            || self.seen.lock().rows.get(&digest(key)) == Some(&digest(columns))
    }

    /// If not, it looked at a table that this transaction had changed, and has since undone that.
    fn is_of_present_table(&self, context: &Context<'_>) -> bool {
        let then = &self.plan.row.table;
        let Some(Entry::Table(now)) = context.catalog().entry(then.oid) else { return false };
        let has_index = now.indexes.iter().any(|index| index.entries == self.plan.index());
        now.rows == then.rows && (has_index || !self.plan.reads_entries())
    }
}

impl Context<'_> {
    fn is_wary(&mut self, rows: IndexId, worker: Worker) -> bool {
        let partitions = self.kv.spread().map_or(1, |it| it.partition_count());
        self.cache.wariness.is_called_for(rows, worker, partitions)
    }

    /// Before a query of a table. While inserts wait, nothing else would show that it needs them to.
    pub(crate) fn note_query_after_searches(&self) {
        for search in self.state.searches.all.iter().filter(|it| !it.is_batch()) {
            for look in search.looks_at_risk(self) {
                self.cache.wariness.raise(look.plan.row.table.rows, Worker::Idle, true);
            }
        }
    }

    /// Before a statement that `uses` a table that was searched. Even its error might show a phantom.
    /// A batch is left until afterwards, when the statement's locks show whether it could have.
    pub(crate) async fn validate_searches_before(
        &mut self,
        uses: impl Fn(Oid) -> bool,
    ) -> Result<()> {
        let Searches { all, is_settled, .. } = &self.state.searches;
        let is_due = |it: &Arc<Search>| uses(it.table) && !(*is_settled && it.is_batch());
        if all.iter().any(is_due) && !self.do_searches_stand().await? {
            self.validate_searches_of(uses).await?;
        }
        Ok(())
    }

    async fn validate_searches_of(&mut self, uses: impl Fn(Oid) -> bool) -> Result<()> {
        match self.find_phantom(uses).await? {
            Some((search, look)) => Err(search.fail(&look, &self.cache.wariness)),
            None => Ok(()),
        }
    }

    async fn find_phantom(
        &mut self,
        uses: impl Fn(Oid) -> bool,
    ) -> Result<Option<(Arc<Search>, Arc<Look>)>> {
        let used = self.state.searches.all.iter().filter(|search| uses(search.table));
        for search in Vec::from_iter(used.cloned()) {
            if let Some(look) = search.validate(self).await? {
                return Ok(Some((search, look)));
            }
        }
        Ok(None)
    }

    async fn validate_all_searches(&mut self) -> Result<()> {
        if !self.do_searches_stand().await? {
            self.validate_searches_of(|_| true).await?;
            self.kv.renew_watch();
            self.state.searches.is_settled = true;
        }
        Ok(())
    }

    fn searches_at_risk(&self) -> Vec<Arc<Search>> {
        let all = self.state.searches.all.iter();
        all.filter(|it| !it.looks_at_risk(self).is_empty()).cloned().collect()
    }

    /// Whether SEARCH-1 or SEARCH-2 holds for all of them.
    async fn do_searches_stand(&mut self) -> Result<bool> {
        let at_risk = self.searches_at_risk();
        Ok(at_risk.is_empty()
            || self.is_unpreceded(&at_risk).await?
            || self.are_tables_unchanged(&at_risk).await?)
    }

    /// SEARCH-2. If it does not hold, inserts had better wait next time.
    async fn is_unpreceded(&mut self, at_risk: &[Arc<Search>]) -> Result<bool> {
        let (is_settled, has_writes) = (self.state.searches.is_settled, self.kv.has_writes());
        let may_come_first = is_settled && at_risk.iter().all(|it| it.may_come_first(has_writes));
        if may_come_first && !self.meanwhile(&[]).await?.is_preceded {
            return Ok(true);
        }
        for search in at_risk {
            if !search.new_rows_come_later() && search.progress.lock().is_guarded {
                let rows = search.looks_at_risk(self)[0].plan.row.table.rows;
                match search.is_batch() {
                    true if may_come_first => self.cache.wariness.raise(rows, Worker::Any, true),
                    true => {}
                    false => self.cache.wariness.raise(rows, Worker::Idle, true),
                }
            }
        }
        Ok(false)
    }

    /// SEARCH-1. An entry can lie apart from its row, at a partition that hears of no change of the table.
    async fn are_tables_unchanged(&mut self, at_risk: &[Arc<Search>]) -> Result<bool> {
        let looks = at_risk.iter().flat_map(|it| it.looks_at_risk(self));
        let mut read =
            Vec::from_iter(looks.flat_map(|it| [it.plan.row.table.rows, it.plan.index()]));
        read.sort_unstable();
        read.dedup();
        let are_unchanged = !self.meanwhile(&read).await?.has_changed;
        // Only one partition's answer is of one moment.
        if are_unchanged && self.kv.spread().is_none() {
            self.kv.renew_watch();
        }
        self.state.searches.is_settled |= are_unchanged;
        Ok(are_unchanged)
    }

    async fn meanwhile(&mut self, tables: &[IndexId]) -> Result<Meanwhile> {
        let mut meanwhile = self.kv.meanwhile(tables).await.sql()?;
        let claimed = std::mem::take(&mut meanwhile.claimed);
        self.state.searches.watched.as_ref().inspect(|it| it.excuse(claimed));
        Ok(meanwhile)
    }

    /// For a table that the transaction has just got to itself, and may now change in any way.
    pub(crate) async fn conclude_searches_of(&mut self, table: Oid) -> Result<()> {
        if self.state.searches.all.iter().any(|it| it.table == table) {
            self.state.searches.is_settled = false;
            self.validate_all_searches().await?;
        }
        self.state.searches.all.retain(|search| search.table != table);
        Ok(())
    }

    /// Before the client is answered, in a transaction that goes on.
    pub(crate) async fn tend_searches(&mut self) -> Result<()> {
        self.validate_resumed_searches().await?;
        let is_new = |search: &&Arc<Search>| !search.progress.lock().is_guarded;
        let new = Vec::from_iter(self.state.searches.all.iter().filter(is_new).cloned());
        for search in &new {
            search.guard(self).await?;
        }
        let is_due = std::mem::take(&mut self.state.searches.has_read_on)
            && !self.state.searches.stand_alone;
        // One that has met a rival while it claimed its rows can still be run again unnoticed.
        if is_due || self.state.searches.is_settled && new.iter().any(|it| it.is_batch()) {
            self.validate_all_searches().await?;
        }
        new.into_iter().for_each(|it| it.progress.lock().is_guarded = true);
        if is_due {
            self.state.searches.drop_redundant();
        }
        Ok(())
    }

    /// The last thing before a commit.
    pub(crate) async fn validate_searches(&mut self) -> Result<()> {
        self.validate_resumed_searches().await?;
        if self.state.searches.stand_alone {
            return Ok(());
        }
        self.kv.complete_locks().await.sql()?;
        let at_risk = self.searches_at_risk();
        if at_risk.is_empty() || !self.kv.has_writes() {
            return self.validate_all_searches().await;
        }
        let is_unpreceded = self.is_unpreceded(&at_risk).await?;
        if self.are_tables_unchanged(&at_risk).await? {
            return Ok(());
        }
        let Some((search, look)) = self.find_phantom(|_| true).await? else { return Ok(()) };
        // SEARCH-3.
        let produced = Vec::from_iter(self.state.searches.own.produced.iter().copied());
        let may_ask = is_unpreceded && !self.state.has_recorded_changes();
        if may_ask && self.kv.come_first(&produced).await.sql()? {
            return Ok(());
        }
        if !search.progress.lock().is_guarded {
            self.cache.wariness.raise(look.plan.row.table.rows, Worker::Unanswered, false);
        }
        Err(search.fail(&look, &self.cache.wariness))
    }

    /// What a search gives now must agree with what it gave before, even if it stands alone.
    async fn validate_resumed_searches(&mut self) -> Result<()> {
        let has_resumed = |it: &&Arc<Search>| std::mem::take(&mut it.progress.lock().has_resumed);
        if self.state.searches.all.iter().filter(has_resumed).count() > 0 {
            self.state.searches.is_settled = false;
            self.validate_all_searches().await?;
        }
        Ok(())
    }
}

impl Searches {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// For when all have just been validated. A loop that takes one job after another in one
    /// transaction would otherwise validate each search again after every later statement.
    fn drop_redundant(&mut self) {
        // A statement or cursor that may go on searching has its search in its frame.
        let is_over = |search: &Arc<Search>| Arc::strong_count(search) == 1;
        let latest = self.all.pop_if(|it| is_over(it));
        let is_repeated = |it: &Search| latest.as_ref().is_some_and(|latest| latest.repeats(it));
        self.all.retain(|it| {
            !(is_over(it) && (it.is_content() || it.has_claimed_all() || is_repeated(it)))
        });
        self.all.extend(latest);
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
