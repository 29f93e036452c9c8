//! A *summary* is a statement that reads much and writes one table, its *target*: INSERT ... SELECT, CREATE TABLE AS and REFRESH.
//!
//! It begins with locks, like any writer. Once those hold a writer up, it begins again and reads a snapshot instead. Its place in
//! the serial order is then that snapshot's, before the writers that commit during it. So it is the target's readers who wait.
//!
//! SUMMARY-1. It is the whole of its transaction. What a later statement wrote, somebody might have read since the snapshot.
//! SUMMARY-2. It locks its target before it takes the snapshot, and reads all else from that.
//! SUMMARY-3. A reader of one view takes no lock. So in between it commits a *notice* to the catalog, and its own commit removes that.
//! SUMMARY-4. Whoever finds a notice of what it is about to read begins again once that has gone. One that has answered its client
//!            cannot, and *withdraws* the notice. The summary then begins again with locks. If it has committed, the reader gets 40001.
//! SUMMARY-5. A table that it makes is missing from the catalog meanwhile. So the notice is committed as that table would be.
//!
//! The rows of a temporary table have no other readers, and need neither lock nor notice. `model` checks these rules.

#[cfg(test)]
mod model;
mod notice;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Either, pending, ready, select};
use futures::{FutureExt, StreamExt};
use rookery_kv::{IndexId, Transaction};
use rookery_runtime::format::Format;
use rookery_value::{Error, Result, SqlState};

use crate::Context;
use crate::bind::Bound;
use crate::catalog::{Catalog, Entry, Oid, Table};
use crate::context::overtaken;
pub use notice::NoticeStep;

/// A statement is a summary if one of its scans is expected to cost as much as reading so many rows,
const COST_MIN: f64 = 10_000.0;
/// or once it has worked for so many turns.
const TURNS_MIN: u32 = 32;
/// How often it asks whom it holds up.
const WATCH_PERIOD: Duration = Duration::from_millis(5);
/// A table that writers hold for longer than this is not closed to them.
const TARGET_PATIENCE: Duration = Duration::from_millis(20);

/// How a statement is to read, if it turns out to be a summary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SummaryMode {
    #[default]
    Locks,
    /// Until they hold a writer up.
    LocksAtFirst,
    Snapshot,
}

/// A transaction's part in summaries: its own, and those that it meets.
#[derive(Default)]
pub struct Summaries {
    /// The caller sets this for a statement that is the whole of its transaction (SUMMARY-1).
    pub mode: SummaryMode,
    /// If the statement has failed and this is set, the caller runs it again so, in a new transaction.
    pub again: Option<SummaryMode>,
    /// The caller sets this while the client has seen nothing of the transaction.
    pub may_begin_again: bool,
    /// Its own, until the commit.
    notice: Option<u64>,
    /// Its own, and those that it knows to be withdrawn.
    passed: Vec<u64>,
    turns: Option<Arc<AtomicU32>>,
}

impl Summaries {
    pub(crate) fn count_turn(&self) {
        self.turns.iter().for_each(|it| _ = it.fetch_add(1, Relaxed));
    }
}

/// A transaction that reads one snapshot, apart from the statement's own.
pub trait SnapshotReader: Send {
    fn kv(&mut self) -> &mut dyn Transaction;
}

/// Where a statement's query reads. `None` is its own transaction.
pub(crate) type SummarySource = Option<Box<dyn SnapshotReader>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Writes {
    /// It adds rows to a table that others may be using.
    Rows,
    /// It has locked the target already, and replaces all its rows.
    Contents,
    /// The same, and the catalog will show more than it did.
    Definition,
}

/// Resolves if the statement had better begin again.
pub(crate) struct Watch<'c>(BoxFuture<'c, SummaryMode>);

impl Watch<'_> {
    pub async fn over<T>(self, work: impl Future<Output = T>) -> Result<T, SummaryMode> {
        match select(pin!(work), self.0).await {
            Either::Left((outcome, _)) => Ok(outcome),
            Either::Right((mode, _)) => Err(mode),
        }
    }
}

/// Whether a function of the tenant's is called for this table's rows, or this domain's values.
fn calls_routine(catalog: &Catalog, oid: Oid) -> bool {
    let supports = catalog.entry(oid).map(Entry::supports).unwrap_or_default();
    supports.into_iter().any(|it| {
        catalog.routine(it).is_some() || catalog.domain(it).is_some() && calls_routine(catalog, it)
    })
}

impl<'c> Context<'c> {
    /// SUMMARY-2. Writing a row must read nothing else, and nobody may read the table without locking it, as for a foreign key (C3) or through a parent (SUB-2).
    fn may_summarize(&self, target: &Table, bound: &Bound) -> bool {
        let catalog = self.catalog();
        self.state.summaries.mode != SummaryMode::Locks
            && self.session.format() >= Format::THIRTEEN
            && !self.state.nesting.is_nested()
            && !(bound.writes || bound.reaches_effects || bound.shows_sizes)
            && !bound.tables_read.is_empty()
            && !self.has_locked(Oid::HEAD)
            && !(target.is_partitioned() || target.parent().is_some())
            && target.triggers.is_empty()
            && target.foreign_keys.is_empty()
            && catalog.references_to(target.oid).next().is_none()
            && !calls_routine(catalog, target.oid)
    }

    /// For a statement that has read nothing yet. It `is_plain` if its query has no effects, and nothing else of it reads.
    pub(crate) async fn begin_summary(
        &mut self,
        target: &Table,
        writes: Writes,
        (bound, is_plain): (&Bound, bool),
    ) -> Result<(SummarySource, Watch<'c>)> {
        if !(is_plain && self.may_summarize(target, bound)) {
            return Ok((None, Watch(pending().boxed())));
        }
        let held_up = self.session.held_up_writers(WATCH_PERIOD).flat_map(futures::stream::iter);
        if self.state.summaries.mode == SummaryMode::LocksAtFirst {
            let turns = if bound.dearest_scan >= COST_MIN { TURNS_MIN } else { 0 };
            let turns = self.state.summaries.turns.insert(Arc::new(turns.into())).clone();
            let own = target.stores();
            let is_held_up = held_up.any(move |(index, access)| {
                let is_source = index >= IndexId::FIRST_USER && !own.contains(&index);
                ready(is_source && !access.writes().is_empty() && turns.load(Relaxed) >= TURNS_MIN)
            });
            return Ok((None, Watch(is_held_up.map(|_| SummaryMode::Snapshot).boxed())));
        }
        let mut setbacks = vec![pending().boxed()];
        if writes != Writes::Rows || !self.is_temporary_relation(target.oid) {
            if writes == Writes::Rows {
                self.lock_target(target.oid).await?;
                // With locks it would be in the way of no writer of the target's.
                let waits = |(index, _)| ready(index == IndexId::CATALOG);
                setbacks.push(held_up.any(waits).boxed());
            }
            let (id, cache) = (self.post_notice(target.oid, writes).await?, self.cache);
            let ticks = self.session.ticks(WATCH_PERIOD);
            setbacks.push(ticks.any(move |()| ready(cache.knows_withdrawn(id))).boxed());
        }
        let setback = futures::future::select_all(setbacks).map(|_| SummaryMode::Locks);
        Ok((Some(self.session.open_snapshot().await?), Watch(setback.boxed())))
    }

    async fn lock_target(&mut self, target: Oid) -> Result<()> {
        self.kv.change_lock_timeout(Some(TARGET_PATIENCE));
        let locked = crate::ddl::lock_entry(self, target).await;
        self.kv.change_lock_timeout(self.session.lock_timeout());
        match locked {
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                Err(self.begin_again(SummaryMode::Locks))
            }
            locked => locked,
        }
    }

    /// Takes what [`Watch::over`] gave.
    pub(crate) async fn end_summary<T>(
        &mut self,
        outcome: Result<Result<T>, SummaryMode>,
    ) -> Result<T> {
        let done = outcome.map_err(|mode| self.begin_again(mode))??;
        // Its functions may have brought in the snapshot's catalog.
        self.refresh().await.map(|()| done)
    }

    fn begin_again(&mut self, mode: SummaryMode) -> Error {
        self.state.summaries.again = Some(mode);
        overtaken()
    }

    pub(crate) fn reading<'a>(&'a mut self, source: &'a mut SummarySource) -> Context<'a> {
        let kv: &mut dyn Transaction = match source {
            Some(snapshot) => snapshot.kv(),
            None => &mut *self.kv,
        };
        Context { kv, cache: self.cache, state: &mut *self.state, session: &mut *self.session }
    }
}
