//! Checking the foreign keys of a table from before format 10, in short transactions as `backfill` does.
//!
//! The cascades of earlier builds could leave orphans. A key that has one becomes NOT VALID.

use rookery_kv::{Access, ColumnSet, Direction, IndexId, KeyRange, Pair, Scan, Sees};
use rookery_value::{Result, Value};
use serde::{Deserialize, Serialize};

use super::backfill::{DdlContinuation, batch_rows};
use super::editor::Editor;
use crate::Context;
use crate::catalog::{Entry, Oid, Table, row};
use crate::error::KvResult;
use crate::write::{Link, WRITE_STEPS};

/// The work ends if the table has got other storage since it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrphanSearch {
    table: Oid,
    rows: IndexId,
    rest: KeyRange,
    step: OrphanStep,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum OrphanStep {
    Batch,
    /// The next batch breaks this foreign key.
    Invalidate(Oid),
    Finish,
}

impl OrphanSearch {
    pub(super) fn due_for(table: &Table) -> Option<OrphanSearch> {
        let is_due = !table.has_checked_keys && table.foreign_keys.iter().any(|key| key.validated);
        let (rest, step) = (KeyRange::ALL, OrphanStep::Batch);
        is_due.then_some(OrphanSearch { table: table.oid, rows: table.rows, rest, step })
    }

    pub(super) async fn run(self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        let next = match self.step {
            OrphanStep::Batch => self.check_batch(context, failures).await?,
            OrphanStep::Invalidate(key) => {
                let invalidate = |table: &mut Table| {
                    table.foreign_keys.iter_mut().for_each(|it| it.validated &= it.oid != key);
                };
                self.change_table(context, invalidate).await?;
                Some(OrphanSearch { step: OrphanStep::Batch, ..self })
            }
            OrphanStep::Finish => {
                return self.change_table(context, |table| table.has_checked_keys = true).await;
            }
        };
        next.into_iter().for_each(|it| context.session.leave(DdlContinuation::FindOrphans(it)));
        Ok(())
    }

    fn is_due(&self, context: &Context<'_>) -> bool {
        let Some(Entry::Table(table)) = context.catalog().entry(self.table) else { return false };
        OrphanSearch::due_for(table).is_some_and(|it| it.rows == self.rows)
    }

    async fn check_batch(self, context: &mut Context<'_>, failures: u32) -> Result<Option<Self>> {
        context.kv.intend_to_write().await.sql()?;
        context.refresh().await?;
        if self.is_due(context) {
            context.rely_on(&[self.table]).await?;
        }
        if !self.is_due(context) {
            return Ok(None);
        }
        let writer = context.writer(self.table)?;
        let links = Vec::from_iter(
            writer.parents.iter().filter(|it| it.key.validated && !it.depends_on_time_zone()),
        );
        let access =
            Access::read(links.iter().fold(ColumnSet::NONE, |all, it| all | it.child_columns));
        let (direction, sees, limit) =
            (Direction::Forward, Sees::Everything, Some(batch_rows(failures)));
        let mut scan =
            Scan { index: self.rows, range: self.rest.clone(), direction, access, sees, limit };
        let batch = context.kv.scan(&mut scan).await.sql()?;
        let (rest, step) = match first_broken(context, &writer.table, &links, &batch).await? {
            Some(key) => (self.rest, OrphanStep::Invalidate(key)),
            None if batch.is_empty() || scan.range.is_empty() => (scan.range, OrphanStep::Finish),
            None => (scan.range, OrphanStep::Batch),
        };
        Ok(Some(OrphanSearch { rest, step, ..self }))
    }

    async fn change_table(
        &self,
        context: &mut Context<'_>,
        change: impl FnOnce(&mut Table) + Send,
    ) -> Result<()> {
        let mut editor = Editor::open(context, "ALTER TABLE").await?;
        if !self.is_due(editor.context) {
            return Ok(());
        }
        editor.change_table(self.table, change);
        editor.save().await
    }
}

pub(super) async fn first_broken(
    context: &mut Context<'_>,
    table: &Table,
    links: &[&Link],
    rows: &[Pair],
) -> Result<Option<Oid>> {
    for link in links {
        let mut children = vec![vec![Value::Null; table.columns.len()]; rows.len()];
        for (values, (_, stored)) in children.iter_mut().zip(rows) {
            row::decode(table, stored, link.child_columns, values)?;
        }
        let reads = children.iter().filter_map(|it| link.check_for(context, it)).collect();
        context.prefetch_reads(reads).await?;
        for child in &children {
            context.take_turns(WRITE_STEPS).await;
            if link.is_orphan(context, child).await? {
                return Ok(Some(link.key.oid));
            }
        }
    }
    Ok(None)
}
