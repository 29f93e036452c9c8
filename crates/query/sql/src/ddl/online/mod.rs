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
//! ONLINE-6. Nobody enforces a foreign key that is being added. So its parent has a log too, which tells of the keys that it loses.
//! ONLINE-7. The search for deadlocks knows that the statement waits for its transaction apart. If that one keeps losing
//!           deadlocks, the statement fails with its error, and so lets go of its claims.
//! ONLINE-8. An update can take a floating row from a partition that the pass has yet to read to one that it has. So each is logged.
//! ONLINE-9. A job sees only the edited catalog, as it does under the lock, where that has been saved before it runs.
//! ONLINE-10. A check that is not immutable, as one against `now()`, says nothing of a row that was written after the statement began.
//!            So it goes beside writers only if they enforce it already, and a row that fails it is excused if a log has that row.

mod locking;
mod logging;
mod replay;

use std::collections::{BTreeMap, BTreeSet};

use rookery_kv::{self as kv, Access, ColumnSet, IndexId, KeyRange};
use rookery_runtime::format::Format;
use rookery_value::{AbortCause, Error, Result, SqlState};

use super::DdlContinuation;
use super::editor::{Editor, table_in};
use super::formula::require_immutable;
use super::job::{Job, Pass, Task};
use crate::Context;
use crate::bind::Clause;
use crate::catalog::{Catalog, ChangeLog, Check, ForeignKey, Index, Oid, Table, Timing};
use crate::context::{OtherCatalog, overtaken};
use crate::error::{KvResult, kv_error};
use crate::write::TableWriter;
use locking::{Attempts, PAUSE, take_claim};
pub use logging::LogStep;
use replay::Replay;

/// A smaller table is passed over in about the time that opening a log takes.
const ROWS_MIN: i64 = 2000;
/// With this setting, tests have small tables changed as large ones are.
const ROWS_MIN_SETTING: &str = "rookery_test.large_table_rows";
/// A round of no more changes than this is the last before the lock.
const SHORT_ROUND_CHANGES: usize = 200;
/// So is one that has gained this little on the writers.
const ROUND_GAIN_MIN: f64 = 0.1;
/// A transaction apart may be waiting for the statement's own. The likelier that is, the sooner it gives up.
const ATTEMPTS_AFTER_OTHER_WORK: u32 = 3;
const ATTEMPTS_IN_BLOCK: u32 = 400;
const ATTEMPTS_PER_ROUND: u32 = 20;
/// ONLINE-7. A single one may have been with writers that met its locks at two partitions.
const DEADLOCKS_MAX: u32 = ATTEMPTS_AFTER_OTHER_WORK;

/// Whether a pass could keep this index up from a log, for which it must get the same entries whenever it computes them.
fn can_follow(index: &Index) -> bool {
    !index.calls_routine() && index.exclusion.is_none() && index.timing() == Timing::NotDeferrable
}

pub(super) fn has_many_rows(context: &Context<'_>, table: &Table) -> bool {
    let set = context.session.setting(ROWS_MIN_SETTING).and_then(|it| it.parse().ok());
    context.kv.size(table.rows).rows >= set.unwrap_or(ROWS_MIN)
}

/// How a change goes about its table depends on that one's size, of which a partition has only heard.
pub(super) async fn refresh_sizes(context: &mut Context<'_>) {
    if let Some(spread) = context.kv.spread() {
        spread.recount().await;
    }
}

/// ONLINE-1. Those who have prepared may have let go of the table's entry before their rows are in view everywhere.
pub(super) async fn await_writers(context: &mut Context<'_>, rows: IndexId) -> Result<()> {
    context.kv.lock_range(rows, &KeyRange::ALL, Access::read(ColumnSet::UNMARKED)).await.sql()
}

fn is_deadlock(error: &Error) -> bool {
    matches!(error.abort_cause(), Some(AbortCause::OrderDeadlock | AbortCause::UpgradeDeadlock))
}

fn is_enforced(table: &Table, key: &ForeignKey) -> bool {
    table.foreign_keys.iter().any(|it| it.oid == key.oid)
}

/// The tables that a pass follows, each with its log. The first is its own, and the others are parents (ONLINE-6).
type Logs<'b> = Vec<(&'b Table, ChangeLog)>;

impl Editor<'_, '_> {
    /// Whether its rows are too many to hold its writers up for.
    pub(super) fn is_large(&self, table: &Table) -> bool {
        self.context.session.format() >= Format::TWELVE && has_many_rows(self.context, table)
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
    fn online_table<'b>(&self, before: &'b Catalog) -> Option<&'b Table> {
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
            Task::Compute(oid) => new.index(*oid).is_none_or(can_follow),
            Task::NotNull(_) => true,
            Task::Bound(_) => old.parent() != new.parent(),
            Task::Check(oid) => {
                new.checks.iter().any(|it| it.oid == *oid && self.can_test_beside(old, it))
            }
            Task::Unreferenced(_) => false,
            Task::ForeignKey(oid) => {
                let key = new.foreign_keys.iter().find(|it| it.oid == *oid);
                new.rows == old.rows
                    && key.is_some_and(|it| is_enforced(old, it) || self.can_log_parent(old, it))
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

    /// ONLINE-10.
    fn can_test_beside(&self, old: &Table, check: &Check) -> bool {
        let (new, mut binder) = (self.catalog.table(old.oid), self.binder());
        let row = binder.add_table(new, None);
        let bound = binder.formula(&check.condition.sql, &row, Clause::Check);
        let is_enforced = (old.rows, &old.columns) == (new.rows, &new.columns)
            && old.checks.iter().any(|it| it.oid == check.oid && it.condition == check.condition);
        !check.condition.calls_routine()
            && (is_enforced || bound.and_then(|it| require_immutable(&it, "")).is_ok())
    }

    /// ONLINE-6. The indexes by which it looks for parents and children must be complete.
    fn can_log_parent(&self, child: &Table, key: &ForeignKey) -> bool {
        let parent = table_in(&self.base, key.parent);
        let mut indexes = parent.into_iter().flat_map(|it| &it.indexes);
        let is_plain = |it: &Table| !it.is_partitioned() && it.parent().is_none();
        key.parent != child.oid
            && is_plain(child)
            && parent.is_some_and(is_plain)
            && !self.context.has_locked(key.parent)
            && parent == table_in(&self.catalog, key.parent)
            && indexes.any(|it| it.oid == key.parent_index && !it.needs_building())
            && !self.jobs.iter().any(|job| matches!(job.task, Task::Build(_)))
    }

    /// Does the jobs beside the table's writers, if it can. It then holds the table, and has discarded the stores that it gives.
    /// `changed` gains the parents whose logs must be ended.
    pub(super) async fn pass_online(
        &mut self,
        changed: &mut BTreeSet<Oid>,
    ) -> Result<Vec<IndexId>> {
        let before = self.base.clone();
        let Some(old) = self.online_table(&before) else { return Ok(Vec::new()) };
        let held = self.held_for(changed);
        self.claim_large(&held).await?;
        // Whoever had those claims has done by now. After the pass it would be too late to start over.
        self.context.refresh().await?;
        if self.is_overtaken(held.iter(), changed.iter().chain(&self.sources)) {
            return Err(overtaken());
        }
        let edited = self.context.foresee(self.catalog.clone(), changed);
        let writer = {
            let catalog = self.context.show(Some(&edited)).context.catalog().clone();
            TableWriter::new(&catalog, catalog.table(old.oid))?
        };
        let Some(logs) = self.open_logs(&before, &writer).await? else { return Ok(Vec::new()) };
        self.has_written = true;
        // They can be read until the commit, and no longer count against the tenant's size.
        let mut unused = old.stores();
        unused.retain(|store| !writer.table.stores().contains(store));
        unused.iter().for_each(|&store| self.context.kv.discard(store));

        let parents = Vec::from_iter(logs[1..].iter().map(|it| it.0.oid));
        changed.extend(&parents);
        let Err(error) = self.follow(logs, (&edited, &writer), held).await else {
            return Ok(unused);
        };
        // A small parent can be changed without its claim, and may have been given other stores.
        let is_doubtful = crate::may_show_catalog(&error) && !parents.is_empty();
        if is_doubtful && !self.are_unchanged(&parents).await? {
            return Err(overtaken());
        }
        Err(error)
    }

    async fn follow(
        &mut self,
        mut logs: Logs<'_>,
        (edited, writer): (&OtherCatalog, &TableWriter),
        held: BTreeSet<Oid>,
    ) -> Result<()> {
        let ((old, first), jobs) = (logs[0], std::mem::take(&mut self.jobs));
        self.reserve_ids(1).await?;
        let mut pass = Pass::beside(old, writer, &jobs, first.open, self.catalog.new_index_id()?);
        // ONLINE-9.
        let edited = Some(edited);
        for job in &jobs {
            job.run(self.context.show(edited).context, writer, &mut pass).await?;
        }
        let mut replay = Replay::new(self.context.show(edited).context, writer, &jobs, pass)?;
        let (mut earlier_changes, mut is_lockable) = (usize::MAX, false);
        'rounds: while !is_lockable {
            let mut changes = 0;
            for (table, log) in &mut logs {
                self.reserve_ids(1).await?;
                let open = self.catalog.new_index_id()?;
                let next = ChangeLog { open, closed: Some(log.open), ..*log };
                if !self.set_log(table.oid, next, ATTEMPTS_PER_ROUND).await? {
                    break 'rounds;
                }
                let closed = (table.oid, std::mem::replace(log, next).open);
                changes += replay.log(self.context.show(edited).context, closed, false).await?;
            }
            replay.retry(self.context.show(edited).context, false).await?;
            is_lockable = changes <= SHORT_ROUND_CHANGES
                || changes as f64 > earlier_changes as f64 * (1.0 - ROUND_GAIN_MIN);
            earlier_changes = changes;
        }

        self.lock_patiently(held).await?;
        for (table, _) in &logs {
            await_writers(self.context, table.rows).await?;
        }
        self.context.refresh().await?;
        for (table, log) in logs {
            let last = table_in(self.context.catalog(), table.oid).and_then(|it| it.logging.0);
            // A round that seemed to fail may have begun.
            let last = last.filter(|it| it.stores().any(|it| it == log.open));
            for store in last.ok_or_else(overtaken)?.stores().skip_while(|&it| it != log.open) {
                replay.log(self.context.show(edited).context, (table.oid, store), true).await?;
            }
        }
        replay.finish(self.context.show(edited).context).await
    }

    /// `None` if a table's lock was not to be had.
    async fn open_logs<'b>(
        &mut self,
        before: &'b Catalog,
        writer: &TableWriter,
    ) -> Result<Option<Logs<'b>>> {
        let attempts = match (self.context.has_done_nothing(), self.context.in_block()) {
            (false, _) => ATTEMPTS_AFTER_OTHER_WORK,
            (true, true) => ATTEMPTS_IN_BLOCK,
            (true, false) => u32::MAX,
        };
        let old = &**before.table(writer.table.oid);
        let (mut relied, mut parents) = (Vec::new(), BTreeMap::new());
        for link in &writer.parents {
            let ForeignKey { oid, parent, .. } = link.key;
            match self.jobs.iter().any(|it| matches!(it.task, Task::ForeignKey(key) if key == oid))
            {
                true if is_enforced(old, &link.key) => relied.push(parent),
                true => *parents.entry(parent).or_insert(ColumnSet::NONE) |= link.parent_columns,
                false => {}
            }
        }
        relied.retain(|it| *it != old.oid && !parents.contains_key(it));
        let own = (old.oid, Replay::recorded(writer, &self.jobs));
        let followed = Vec::from_iter([own].into_iter().chain(parents));
        for &(table, _) in &followed {
            if !take_claim(self.context, table).await? {
                return Ok(None);
            }
        }
        self.context.rely_on(&relied).await?;
        let mut logs = Logs::new();
        for (table, recorded) in followed {
            self.reserve_ids(1).await?;
            let log = ChangeLog { open: self.catalog.new_index_id()?, closed: None, recorded };
            if !self.set_log(table, log, attempts).await? {
                return Ok(None);
            }
            logs.push((before.table(table), log));
            relied.push(table);
        }
        self.are_unchanged(&relied).await?.then_some(Some(logs)).ok_or_else(overtaken)
    }

    async fn are_unchanged(&mut self, entries: &[Oid]) -> Result<bool> {
        self.context.refresh().await?;
        Ok(!self.is_overtaken(entries.iter(), [].iter()))
    }

    /// Says whether that is known to have been done.
    async fn set_log(&mut self, table: Oid, log: ChangeLog, attempts_max: u32) -> Result<bool> {
        let (mut attempts, mut setbacks, mut deadlocks) = (Attempts::default(), 0, 0);
        while attempts.failures < attempts_max {
            let step = DdlContinuation::Log(LogStep::Set(table, log));
            match self.context.session.run_apart(step, attempts.failures).await {
                Ok(()) => return Ok(true),
                Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    attempts.pause(self.context, error).await?;
                }
                Err(error) if is_deadlock(&error) => {
                    deadlocks += 1;
                    // A later round is simply left out, and the last lock then shows whether the deadlock stands.
                    if deadlocks > DEADLOCKS_MAX && log.closed.is_none() {
                        return Err(error);
                    }
                    attempts.pause(self.context, error).await?;
                }
                Err(error) if !super::backfill::is_interruption(&error) => return Err(error),
                Err(_) if setbacks < ATTEMPTS_AFTER_OTHER_WORK => {
                    setbacks += 1;
                    self.context.session.sleep(PAUSE).await;
                }
                // To pass under the lock instead would stop the writers. Whatever became of the step, the change was not made.
                Err(error) if log.closed.is_none() => {
                    let is_retryable = error.state == SqlState::SERIALIZATION_FAILURE;
                    return Err(if is_retryable { error } else { kv_error(kv::Error::LeaderLost) });
                }
                Err(_) => break,
            }
        }
        Ok(false)
    }
}
