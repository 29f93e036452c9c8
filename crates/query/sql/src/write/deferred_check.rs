//! What a write leaves to be checked or done once its statement, or its transaction, is over.
//!
//! A duty is a suspicion, not a verdict: it is settled against the rows as they are by then. A
//! child that finds its parent at once leaves none, since whoever removes the parent leaves one.

use std::collections::{BTreeMap, BTreeSet};

use rookery_value::{Error, Result, Value};
use serde::{Deserialize, Serialize};

use super::queue::Queue;
use super::trigger::Operation;
use super::{TableWriter, WRITE_STEPS, batch};
use crate::Context;
use crate::catalog::{Catalog, Oid, Timing, TriggerEvent};
use crate::routine::Firing;

/// `table` is the one that has the constraint. Keys are in the types of the parent's columns.
#[derive(Serialize, Deserialize)]
pub enum DeferredCheck {
    /// The row at `row_key` was written while its parent was not there.
    Orphan { table: Oid, constraint: Oid, row_key: Vec<u8>, key: Vec<Value> },
    /// A parent's key was deleted, or changed to `new`.
    ParentGone { table: Oid, constraint: Oid, old: Vec<Value>, new: Option<Vec<Value>> },
    /// A deferrable unique index had two entries with these parts.
    Unique { table: Oid, index: Oid, parts: Vec<u8>, error: Error },
    /// An AFTER trigger is to fire, with the old row and the new.
    Trigger { table: Oid, trigger: Oid, event: TriggerEvent, rows: [Value; 2] },
    /// This entry was added under a deferrable exclusion constraint.
    Exclusion { table: Oid, index: Oid, entry: Vec<u8> },
    /// The AFTER triggers for a statement are to fire, unless a cascade has written more since.
    EndOfOperation { table: Oid, event: TriggerEvent },
    /// The same as `Orphan`, for a child whose parent was there.
    Recheck { table: Oid, constraint: Oid, row_key: Vec<u8>, key: Vec<Value> },
}

impl DeferredCheck {
    fn table(&self) -> Oid {
        let (DeferredCheck::Orphan { table, .. }
        | DeferredCheck::Recheck { table, .. }
        | DeferredCheck::ParentGone { table, .. }
        | DeferredCheck::Trigger { table, .. }
        | DeferredCheck::EndOfOperation { table, .. }
        | DeferredCheck::Exclusion { table, .. }
        | DeferredCheck::Unique { table, .. }) = *self;
        table
    }
}

#[derive(Clone, Default)]
pub struct Due {
    checks: Queue,
    /// The reads of the first so many have been announced.
    announced: usize,
    pub(super) operations: Vec<Operation>,
    /// The deletion or insertion that is being done is a part of an update.
    pub(super) is_moving_row: bool,
}

impl Due {
    fn is_empty(&self) -> bool {
        self.checks.is_empty() && self.operations.is_empty()
    }
}

#[derive(Clone, Default)]
pub struct DeferredChecks {
    /// When the running statement ends.
    pub due: Due,
    deferred: Queue,
    /// The tables whose writes left the deferred ones.
    waiting: BTreeSet<Oid>,
    /// By constraint, the tables whose deferred checks have passed ahead of their time.
    passed: BTreeMap<Oid, Oid>,
    /// What SET CONSTRAINTS said of all constraints, and then of some: true is DEFERRED.
    defer_all: Option<bool>,
    defer: BTreeMap<Oid, bool>,
}

impl DeferredChecks {
    pub fn is_empty(&self) -> bool {
        self.due.is_empty() && self.deferred.is_empty()
    }

    pub fn is_untouched(&self) -> bool {
        let DeferredChecks { due, deferred, waiting, passed, defer_all, defer } = self;
        due.is_empty()
            && deferred.is_empty()
            && waiting.is_empty()
            && passed.is_empty()
            && defer_all.is_none()
            && defer.is_empty()
    }

    pub fn wait_on(&self, table: Oid) -> bool {
        self.waiting.contains(&table)
    }

    pub fn have_passed_on(&self, table: Oid) -> bool {
        self.passed.values().any(|&it| it == table)
    }

    pub(super) fn note_pending(&mut self, table: Oid, constraint: Oid, timing: Timing) {
        if self.defers(constraint, timing) {
            self.passed.insert(constraint, table);
        }
    }

    pub fn forget_passed(&mut self) {
        self.passed.clear();
    }

    fn defers(&self, constraint: Oid, timing: Timing) -> bool {
        let told = self.defer.get(&constraint).copied().or(self.defer_all);
        timing != Timing::NotDeferrable && told.unwrap_or(timing == Timing::InitiallyDeferred)
    }
}

impl Context<'_> {
    pub(super) async fn owe(&mut self, deferred_check: DeferredCheck) -> Result<()> {
        self.state.duties.due.checks.push(self.kv, &deferred_check).await
    }

    /// Ends a statement: does the duties that are due, and those that they lead to.
    pub(crate) async fn settle(&mut self) -> Result<()> {
        if !self.state.duties.due.operations.is_empty() {
            Box::pin(self.queue_other_ends()).await?;
        }
        while !self.state.duties.due.is_empty() {
            Box::pin(self.discharge_next()).await?;
            match self.state.duties.due.announced.checked_sub(1).filter(|&left| left > 0) {
                Some(left) => self.state.duties.due.announced = left,
                None if self.kv.spread().is_some() => Box::pin(self.announce_due()).await?,
                None => {}
            }
            self.take_turns(WRITE_STEPS).await;
        }
        Ok(())
    }

    /// In a split tenant, finds the children of the next parents that have gone in a few rounds.
    async fn announce_due(&mut self) -> Result<()> {
        let next = self.state.duties.due.checks.peek::<DeferredCheck>(batch::ROWS_MAX)?;
        self.state.duties.due.announced = next.len();
        if next.len() < batch::ROWS_MIN {
            return Ok(());
        }
        let mut by_constraint = BTreeMap::<_, Vec<_>>::new();
        for check in &next {
            if let DeferredCheck::ParentGone { table, constraint, old, new } = check {
                by_constraint.entry((*table, *constraint)).or_default().push((old, new));
            }
        }
        for ((table, constraint), mut gone) in by_constraint.into_iter().filter(|it| it.1.len() > 1)
        {
            self.rely_on_children(table, constraint).await?;
            if self.catalog().entry(table).is_none() {
                continue;
            }
            let writer = self.writer(table)?;
            for link in writer.parents.iter().filter(|link| link.key.oid == constraint) {
                gone.retain(|it| !self.state.duties.defers(constraint, link.timing_for(it.1)));
                let gone = Vec::from_iter(gone.iter().map(|it| (&it.0[..], it.1.is_some())));
                link.announce_children(self, &writer, &gone).await?;
            }
        }
        Ok(())
    }

    /// SET CONSTRAINTS, for some or for all.
    pub(crate) async fn set_constraints(
        &mut self,
        some: Option<&[Oid]>,
        defer: bool,
    ) -> Result<()> {
        self.settle().await?;
        let duties = &mut self.state.duties;
        match some {
            Some(some) => duties.defer.extend(some.iter().map(|&oid| (oid, defer))),
            None => (duties.defer_all, duties.defer) = (Some(defer), BTreeMap::new()),
        }
        if !defer {
            duties.due.checks = std::mem::take(&mut duties.deferred);
            duties.waiting.clear();
            duties.passed.retain(|it, _| some.is_some_and(|some| !some.contains(it)));
        }
        self.settle().await
    }

    /// A duty whose constraint has been dropped is dropped too.
    async fn discharge_next(&mut self) -> Result<()> {
        let Some(deferred_check) =
            self.state.duties.due.checks.pop::<DeferredCheck>(self.kv).await?
        else {
            self.state.duties.due.operations.clear();
            return Ok(());
        };
        let table = deferred_check.table();
        let model = match deferred_check {
            DeferredCheck::ParentGone { constraint, .. } => {
                self.rely_on_children(table, constraint).await?
            }
            _ => self.rely_on(&[table]).await.map(|()| table)?,
        };
        if self.catalog().entry(table).is_none() {
            return Ok(());
        }
        let writer = self.writer_like(table, model)?;
        self.discharge(&writer, deferred_check).await
    }

    /// A foreign key's action is a statement on the table that the key was declared on, and may move a child anywhere beneath that (SUB-2).
    /// Gives that table.
    async fn rely_on_children(&mut self, table: Oid, key: Oid) -> Result<Oid> {
        let top = |catalog: &Catalog| {
            let own = catalog.constraint(key).filter(|_| catalog.ancestors(table).next().is_some());
            own.and_then(|it| catalog.lineage(it.0, key).last()).map_or(table, |it| it.0.oid)
        };
        loop {
            let guess = top(self.catalog());
            self.rely_on(&[guess, table]).await?;
            if top(self.catalog()) == guess {
                return Ok(guess);
            }
        }
    }

    async fn discharge(
        &mut self,
        writer: &TableWriter,
        deferred_check: DeferredCheck,
    ) -> Result<()> {
        let table = writer.table.oid;
        let link = |constraint| writer.parents.iter().find(|link| link.key.oid == constraint);
        match &deferred_check {
            DeferredCheck::Orphan { constraint, row_key, key, .. } => match link(*constraint) {
                Some(link) if self.state.duties.defers(*constraint, link.key.timing) => {
                    self.defer(table, &deferred_check).await
                }
                Some(link) => link.settle_orphan(self, row_key, key, false).await,
                None => Ok(()),
            },
            DeferredCheck::Recheck { constraint, row_key, key, .. } => match link(*constraint) {
                Some(link) if !self.state.duties.defers(*constraint, link.key.timing) => {
                    link.settle_orphan(self, row_key, key, true).await
                }
                _ => Ok(()),
            },
            DeferredCheck::ParentGone { constraint, old, new, .. } => match link(*constraint) {
                Some(link) if self.state.duties.defers(*constraint, link.timing_for(new)) => {
                    self.defer(link.key.parent, &deferred_check).await
                }
                Some(link) => link.settle_bereaved(self, writer, old, new.as_deref()).await,
                None => Ok(()),
            },
            DeferredCheck::EndOfOperation { event, .. } => {
                Box::pin(self.end_operation(table, *event)).await
            }
            DeferredCheck::Trigger { trigger, event, rows, .. } => {
                let found = writer.table.triggers.iter().find(|it| it.oid == *trigger);
                let Some(trigger) = found else { return Ok(()) };
                if trigger
                    .timing
                    .is_some_and(|timing| self.state.duties.defers(trigger.oid, timing))
                {
                    return self.defer(table, &deferred_check).await;
                }
                Box::pin(self.fire_queued(Firing::new(
                    &writer.table,
                    trigger,
                    *event,
                    rows.clone(),
                )))
                .await
            }
            DeferredCheck::Unique { index, parts, .. }
            | DeferredCheck::Exclusion { index, entry: parts, .. } => {
                let found = writer.secondary.iter().find(|bound| bound.index.oid == *index);
                let Some(index) = found else { return Ok(()) };
                let constraint = index.index.constraint.as_ref();
                if constraint.is_some_and(|key| self.state.duties.defers(key.oid, key.timing)) {
                    return self.defer(table, &deferred_check).await;
                }
                let fault = match &deferred_check {
                    DeferredCheck::Unique { error, .. } => {
                        (index.count(self, parts, 2).await? > 1).then(|| error.clone())
                    }
                    _ => index
                        .is_still_excluded(self, &writer.table, parts)
                        .await?
                        .then(|| index.conflict(self, &writer.table)),
                };
                fault.map_or(Ok(()), Err)
            }
        }
    }

    async fn defer(&mut self, written: Oid, deferred_check: &DeferredCheck) -> Result<()> {
        self.refuse_if_restricted("fire deferred trigger")?;
        self.state.duties.waiting.insert(written);
        self.state.duties.deferred.push(self.kv, deferred_check).await
    }
}
