//! A change of the schema that passes over a large table while its writers go on.
//!
//! The statement stays one transaction, so it is all or nothing, in a block too. It just takes the table's lock last.
//!
//! 1. A short transaction *apart* from it gives the table a change log, where writers note each row that they change (`logging`).
//! 2. The jobs run as ever, but read the table without locks. What they build, nobody else sees.
//! 3. In rounds, the log is closed and another is opened, and the jobs are done again for the rows in the closed one (`replay`).
//! 4. Once a round is short, it locks the table, replays the last log, and saves the new definition, which has no log.
//!
//! ONLINE-1. Whoever opens or closes a log, or takes the last lock, waits for every writer of the table, at every partition.
//!           So a version of a row that is read afterwards is either the last, or a later log has the change that ended it.
//! ONLINE-2. Two rows may be read at different times, so a duplicate among them proves nothing. It is tried again in each round,
//!           and is an error only under the lock. A flaw of a single row is an error at once.
//! ONLINE-3. Any other change of the table ends its log, and a pass whose log has ended gets 40001. So that this is rare, changes
//!           of a large table first take turns at its *claim*, which no writer asks for, and so nobody queues behind them.
//! ONLINE-4. A log whose claim is free is left over, and whoever next uses the table has it removed in the background.
//! ONLINE-5. No wait for a large table's lock is long, since all its writers would queue behind it. It is given up and tried again.

mod locking;
mod logging;
mod replay;

use std::collections::BTreeSet;

use rookery_kv::{Access, ColumnSet, IndexId, KeyRange, Wait};
use rookery_runtime::format::Format;
use rookery_value::{Result, SqlState};

use super::DdlContinuation;
use super::editor::{Editor, table_in};
use super::job::{Job, Pass, Task};
use crate::Context;
use crate::catalog::{ChangeLog, Index, Oid, Table, Timing};
use crate::context::overtaken;
use crate::error::KvResult;
use crate::write::TableWriter;
use locking::{Attempts, PAUSE, claim};
pub use logging::LogStep;
use replay::Replay;

/// A smaller table is passed over in about the time that opening a log takes.
const ROWS_MIN: i64 = 2000;
/// A round of no more changes than this is the last before the lock.
const SHORT_ROUND_CHANGES: usize = 200;
/// So is one that has gained this little on the writers.
const ROUND_GAIN_MIN: f64 = 0.1;
/// A transaction apart may be waiting for the statement's own, unseen. The likelier that is, the sooner it gives up.
const ATTEMPTS_AFTER_OTHER_WORK: u32 = 3;
const ATTEMPTS_IN_BLOCK: u32 = 400;
const ATTEMPTS_PER_ROUND: u32 = 20;

/// Whether a pass could keep this index up from a log, for which it must get the same entries whenever it computes them.
fn can_follow(index: &Index) -> bool {
    !index.calls_routine() && index.exclusion.is_none() && index.timing() == Timing::NotDeferrable
}

/// How a change goes about its table depends on that one's size, of which a partition has only heard.
pub(super) async fn refresh_sizes(context: &mut Context<'_>) {
    if let Some(spread) = context.kv.spread() {
        spread.recount().await;
    }
}

/// ONLINE-1. Those who have prepared may have let go of the table's entry before their rows are in view everywhere.
async fn await_writers(context: &mut Context<'_>, rows: IndexId) -> Result<()> {
    context.kv.lock_range(rows, &KeyRange::ALL, Access::read(ColumnSet::UNMARKED)).await.sql()
}

impl Editor<'_, '_> {
    /// Whether its rows are too many to hold its writers up for.
    pub(super) fn is_large(&self, table: &Table) -> bool {
        self.context.session.format() >= Format::TWELVE
            && self.context.kv.size(table.rows).rows >= ROWS_MIN
    }

    pub(super) fn can_build_online(&self, table: &Table, index: &Index) -> bool {
        self.is_large(table) && can_follow(index)
    }

    /// ONLINE-3. It holds these entries, and is about to write them.
    pub(super) fn end_logs(&mut self, entries: &BTreeSet<Oid>) {
        for &oid in entries {
            let log = table_in(self.context.catalog(), oid).and_then(|it| it.logging.0);
            log.into_iter().flat_map(ChangeLog::stores).for_each(|it| self.context.kv.discard(it));
            if table_in(&self.catalog, oid).is_some_and(|it| it.logging.0.is_some()) {
                self.change_table(oid, |table| table.logging.0 = None);
            }
        }
    }

    /// The one table that all the jobs are about, as it was, if they can be done beside its writers.
    fn online_table<'b>(&self, before: &'b crate::catalog::Catalog) -> Option<&'b Table> {
        let old = table_in(before, self.jobs.first()?.table)?;
        let new = table_in(&self.catalog, old.oid)?;
        let can_do = |(at, job): (usize, &Job)| match &job.task {
            _ if job.table != old.oid => false,
            Task::Rewrite { from, fill } => {
                let mut values = fill.iter().flat_map(|it| &it.values);
                (at, *from) == (0, old.rows)
                    && values.all(|it| it.1.is_pure())
                    && new.secondary().all(can_follow)
            }
            Task::Build(oid) => new.rows == old.rows && new.index(*oid).is_some_and(can_follow),
            Task::NotNull(_) => true,
            Task::Bound(_) => old.parent() != new.parent(),
            Task::Check(oid) => {
                new.checks.iter().any(|it| it.oid == *oid && !it.condition.calls_routine())
            }
            // Its parents are not logged, so it must be enforced already.
            Task::ForeignKey(oid) => {
                new.rows == old.rows && old.foreign_keys.iter().any(|it| it.oid == *oid)
            }
        };
        // CREATE INDEX CONCURRENTLY has found the table large, where it was then anchored.
        let is_resumed = |job: &Job| {
            matches!(job.task, Task::Build(oid) if old.index(oid).is_some_and(|it| it.is_abandoned))
                && self.command == "CREATE INDEX"
        };
        let is_rewritten = matches!(self.jobs[0].task, Task::Rewrite { .. });
        (self.may_go_online
            && (self.is_large(old) || self.jobs.iter().any(is_resumed))
            && !self.context.has_locked(old.oid)
            && is_rewritten == (new.rows != old.rows)
            && self.jobs.iter().enumerate().all(can_do))
        .then_some(old)
    }

    /// Does the jobs beside the table's writers, if it can. It then holds the table, and has discarded the stores that it gives.
    pub(super) async fn pass_online(&mut self, changed: &BTreeSet<Oid>) -> Result<Vec<IndexId>> {
        let before = self.base.clone();
        let Some(old) = self.online_table(&before) else { return Ok(Vec::new()) };
        let writer = TableWriter::new(&self.catalog, self.catalog.table(old.oid))?;
        let recorded = Replay::recorded(&writer, &self.jobs);
        let held = self.held_for(changed);
        self.claim_large(&held).await?;
        let Some(mut log) = self.open_log(old, recorded).await? else { return Ok(Vec::new()) };
        self.has_written = true;
        // They can be read until the commit, and no longer count against the tenant's size.
        let mut unused = old.stores();
        unused.retain(|store| !writer.table.stores().contains(store));
        unused.iter().for_each(|&store| self.context.kv.discard(store));

        let jobs = std::mem::take(&mut self.jobs);
        self.reserve_ids(1).await?;
        let mut pass = Pass::beside(old, &writer, &jobs, log.open, self.catalog.new_index_id()?);
        for job in &jobs {
            job.run(self.context, &writer, &mut pass).await?;
        }
        let mut replay = Replay::new(self.context, &writer, &jobs, pass)?;
        let (mut earlier_changes, mut is_lockable) = (usize::MAX, false);
        while !is_lockable {
            self.reserve_ids(1).await?;
            let open = self.catalog.new_index_id()?;
            let next = ChangeLog { open, closed: Some(log.open), recorded };
            if !self.set_log(old.oid, next, ATTEMPTS_PER_ROUND).await? {
                break;
            }
            let changes = replay.log(self.context, log.open).await?;
            replay.retry(self.context, false).await?;
            is_lockable = changes <= SHORT_ROUND_CHANGES
                || changes as f64 > earlier_changes as f64 * (1.0 - ROUND_GAIN_MIN);
            (log, earlier_changes) = (next, changes);
        }

        self.lock_patiently(held).await?;
        await_writers(self.context, old.rows).await?;
        self.context.refresh().await?;
        let last = table_in(self.context.catalog(), old.oid).and_then(|it| it.logging.0);
        // A round that seemed to fail may have begun.
        let last = last.filter(|it| it.stores().any(|it| it == log.open)).ok_or_else(overtaken)?;
        for store in last.stores().skip_while(|&it| it != log.open) {
            replay.log(self.context, store).await?;
        }
        replay.finish(self.context).await.map(|()| unused)
    }

    /// `None` if the table's lock was not to be had.
    async fn open_log(&mut self, old: &Table, recorded: ColumnSet) -> Result<Option<ChangeLog>> {
        let attempts = match (self.context.has_done_nothing(), self.context.in_block()) {
            (false, _) => ATTEMPTS_AFTER_OTHER_WORK,
            (true, true) => ATTEMPTS_IN_BLOCK,
            (true, false) => u32::MAX,
        };
        claim(self.context, old.oid, Access::EXCLUSIVE, Wait::Yes).await?;
        let parents = self.jobs.iter().filter_map(|job| match job.task {
            Task::ForeignKey(oid) => old.foreign_keys.iter().find(|it| it.oid == oid),
            _ => None,
        });
        let mut relied = Vec::from_iter(parents.map(|it| it.parent).filter(|&it| it != old.oid));
        self.context.rely_on(&relied).await?;
        self.reserve_ids(1).await?;
        let log = ChangeLog { open: self.catalog.new_index_id()?, closed: None, recorded };
        if !self.set_log(old.oid, log, attempts).await? {
            return Ok(None);
        }
        self.context.refresh().await?;
        relied.push(old.oid);
        match relied.iter().all(|&it| self.base.entry(it) == self.context.catalog().entry(it)) {
            true => Ok(Some(log)),
            false => Err(overtaken()),
        }
    }

    /// Says whether that is known to have been done.
    async fn set_log(&mut self, table: Oid, log: ChangeLog, attempts_max: u32) -> Result<bool> {
        let (mut attempts, mut setbacks) = (Attempts::default(), 0);
        while attempts.failures < attempts_max {
            let step = DdlContinuation::Log(LogStep::Set(table, log));
            match self.context.session.run_apart(step, attempts.failures).await {
                Ok(()) => return Ok(true),
                Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    attempts.pause(self.context, error).await?;
                }
                Err(error) if !super::backfill::is_interruption(&error) => return Err(error),
                Err(_) if setbacks < ATTEMPTS_AFTER_OTHER_WORK => {
                    setbacks += 1;
                    self.context.session.sleep(PAUSE).await;
                }
                // Its leader has gone. To pass under the lock instead would stop the writers.
                Err(_) if log.closed.is_none() => return Err(overtaken()),
                Err(_) => break,
            }
        }
        Ok(false)
    }
}
