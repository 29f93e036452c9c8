//! Comparing a table from before format 16 with its definition, in short transactions as `backfill` does.
//!
//! Earlier releases could store a key twice, miss an entry, leave an orphan, get a row past a check or into the wrong
//! subtable, or keep a value in the former shape of its type. Nothing that they left shows where, so every table is read once.
//! That begins only in format 16, when no node can do such things any more. So each batch that is sound stays so.
//!
//! AUDIT-1. Few tables have a flaw, so each is trusted until one is found. That is then saved at once.
//! AUDIT-2. A formula that fails proves nothing, and nor does one whose result depends on the session's settings.
//!          The first row of a batch that differs decides that for the others.
//! AUDIT-3. A value is given the present shape of its type, as the change of that type should have done. No other is changed.

use std::collections::BTreeSet;

use rookery_kv::{Access, ColumnSet, Direction, IndexId, KeyRange, Pair, Read, Scan, Sees, cells};
use rookery_runtime::format::Format;
use rookery_value::{Result, SqlState, Value};
use serde::{Deserialize, Serialize};

use super::backfill::{DdlContinuation, batch_rows, is_interruption};
use super::certainty::{is_certain, take_on_those_of};
use super::editor::{Editor, table_in};
use super::job::{RowTest, Task};
use super::orphans::first_broken;
use super::verification::keys_of;
use crate::bind::Clause;
use crate::catalog::{Audit, Flaw, Oid, Table, row};
use crate::error::KvResult;
use crate::expr::is_identical;
use crate::write::{IndexWriter, TableWriter, WRITE_STEPS};
use crate::{Context, may_show_catalog};

/// After so many it saves, and lets the tenant's other chores have a turn. To save is to lock the table, so they take some minutes.
const BATCHES_MAX: u32 = 20_000;

/// From format 15.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditStep {
    table: Oid,
    /// The work ends if the table has another by now.
    saved: Option<Audit>,
    reached: Audit,
    /// Since the chore began.
    batches: u32,
}

impl AuditStep {
    /// A log would not hear of AUDIT-3.
    pub(super) fn due_for(table: &Table, in_force: Format) -> Option<AuditStep> {
        let is_due =
            in_force >= Format::SIXTEEN && table.awaits_audit() && table.logging.0.is_none();
        let start = || Audit { rest: Some((table.rows, KeyRange::ALL)), flaws: BTreeSet::new() };
        is_due.then(|| AuditStep {
            table: table.oid,
            saved: table.audit.clone(),
            reached: table.audit.clone().unwrap_or_else(start),
            batches: 0,
        })
    }

    pub(super) async fn run(mut self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        let may_go_on = self.batches < BATCHES_MAX && self.news().next().is_none();
        let Some((store, range)) = self.reached.rest.clone().filter(|_| may_go_on) else {
            return self.save(context).await;
        };
        context.kv.intend_to_write().await.sql()?;
        context.refresh().await?;
        if self.is_due(context) {
            context.rely_on(&[self.table]).await?;
        }
        if !self.is_due(context) {
            return Ok(());
        }
        let role = context.catalog().owner(self.table);
        let owner = context.restricted_to(role);
        take_on_those_of(owner.context, role);
        let rest = self.read_batch(owner.context, (store, range), failures).await;
        drop(owner);
        self.batches += 1;
        self.reached.rest = match rest {
            // To fail would keep the other tables from their turns.
            Err(error) if may_show_catalog(&error) && !is_interruption(&error) => {
                self.reached.flaws.insert(Flaw::Unreadable);
                None
            }
            rest => rest?,
        };
        context.session.leave(DdlContinuation::Audit(Box::new(self)));
        Ok(())
    }

    fn is_due(&self, context: &Context<'_>) -> bool {
        let table = table_in(context.catalog(), self.table);
        let due = table.and_then(|it| AuditStep::due_for(it, context.session.format()));
        due.is_some_and(|it| it.saved == self.saved)
    }

    fn news(&self) -> impl Iterator<Item = Flaw> {
        let is_known = |flaw: &Flaw| self.saved.as_ref().is_some_and(|it| it.flaws.contains(flaw));
        self.reached.flaws.iter().copied().filter(move |it| !is_known(it))
    }

    async fn save(self, context: &mut Context<'_>) -> Result<()> {
        let mut editor = Editor::open(context, "ALTER TABLE").await?;
        if !self.is_due(editor.context) {
            return Ok(());
        }
        let compares_again = self.saved.is_none() && may_generate_otherwise(&editor, self.table);
        editor.change_table(self.table, |table| {
            self.news().for_each(|flaw| table.heed(flaw));
            if compares_again {
                table.compared = None;
            }
            table.audit = Some(self.reached.clone());
        });
        editor.save().await?;
        if let Some(next) = self.next(context).filter(|_| self.batches < BATCHES_MAX) {
            let next = AuditStep { batches: self.batches, ..next };
            context.session.leave(DdlContinuation::Audit(Box::new(next)));
        }
        Ok(())
    }

    /// The rest of this table, or else the smallest other one, so that most are done before they are used.
    fn next(&self, context: &Context<'_>) -> Option<AuditStep> {
        let due = context.catalog().tables().filter_map(|table| {
            let (step, rows) = (
                AuditStep::due_for(table, context.session.format())?,
                context.kv.size(table.rows).rows,
            );
            (rows > 0).then_some(((table.oid != self.table, rows), step))
        });
        due.min_by_key(|it| it.0).map(|it| it.1)
    }

    /// Gives what is left.
    async fn read_batch(
        &mut self,
        context: &mut Context<'_>,
        (store, range): (IndexId, KeyRange),
        failures: u32,
    ) -> Result<Option<(IndexId, KeyRange)>> {
        let writer = &*context.writer(self.table)?;
        let table = &*writer.table;
        if !table.stores().contains(&store) {
            return Ok(Some((table.rows, KeyRange::ALL)));
        }
        let (access, limit) = (Access::read(ColumnSet::UNMARKED), Some(batch_rows(failures)));
        let (direction, sees) = (Direction::Forward, Sees::Everything);
        let mut scan = Scan { index: store, range, direction, access, sees, limit };
        let mut batch = context.kv.scan(&mut scan).await.sql()?;
        let flaws = &mut self.reached.flaws;
        // A scan gives all that have one key in one batch.
        if batch.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            flaws.insert(Flaw::Index(store));
        }
        if store == table.rows {
            conform(context, table, &mut batch).await?;
            test_rows(context, writer, &batch, flaws).await?;
        }
        for index in trusted(writer) {
            let is_sound = match store {
                _ if store == table.rows => have_entries(context, table, index, &batch).await?,
                _ if store == index.index.entries => {
                    have_rows(context, table, index, &batch).await?
                }
                _ => true,
            };
            flaws.extend((!is_sound).then_some(Flaw::Index(index.index.entries)));
        }
        if !batch.is_empty() && !scan.range.is_empty() {
            return Ok(Some((store, scan.range)));
        }
        // Only these can have an entry too many. An inverted index may keep some (REMOVAL-3, in `crate::write`).
        let indexes = trusted(writer).map(|it| &it.index).filter(|it| {
            !it.has_terms && (it.is_intricate() || it.unique && context.may_be_anywhere(it.entries))
        });
        let later = indexes.map(|it| it.entries).filter(|&it| store == table.rows || it > store);
        Ok(later.min().map(|it| (it, KeyRange::ALL)))
    }
}

/// A function of the tenant's own may have come to give other results, and some built-in ones have.
fn may_generate_otherwise(editor: &Editor<'_, '_>, table: Oid) -> bool {
    let (table, mut binder) = (editor.table(table), editor.context.formula_binder());
    let row = binder.add_table(&table, None);
    table.columns.iter().filter_map(|it| it.generation()).any(|formula| {
        let bound = binder.formula(&formula.sql, &row, Clause::Generated);
        formula.calls_routine() || bound.is_ok_and(|it| editor.catalog.may_have_been_corrected(&it))
    })
}

fn trusted(writer: &TableWriter) -> impl Iterator<Item = &IndexWriter> {
    writer.secondary.iter().filter(|it| it.index.is_readable())
}

/// AUDIT-3. If that gives a row other entries, its index is then found to differ.
async fn conform(context: &mut Context<'_>, table: &Table, rows: &mut [Pair]) -> Result<()> {
    let (mut values, mut encoder) =
        (vec![Value::Null; table.columns.len()], row::Encoder::default());
    for (at, column) in table.columns.iter().enumerate().filter(|it| it.1.ty.definition().is_some())
    {
        for (key, stored) in &mut *rows {
            context.take_turns(WRITE_STEPS).await;
            row::decode(table, stored, ColumnSet::of(column.id), &mut values)?;
            let Ok(present) = context.catalog().conform(&values[at], column.ty) else { continue };
            if !has_same_shape(&values[at], &present) {
                let patch = encoder.cells([(column, &present)].into_iter());
                context.kv.update(table.rows, key, stored, patch.to_vec()).await.sql()?;
                *stored = cells::merge(stored, patch);
            }
        }
    }
    Ok(())
}

/// Whether both have the same labels, and as many fields.
fn has_same_shape(stored: &Value, present: &Value) -> bool {
    match (stored, present) {
        (Value::Array(one), Value::Array(other)) => {
            one.items.iter().zip(&other.items).all(|(one, other)| has_same_shape(one, other))
        }
        (Value::Record(one, _), Value::Record(other, _)) => {
            let mut pairs = one.iter().zip(other.iter());
            one.len() == other.len() && pairs.all(|(one, other)| has_same_shape(&one.1, &other.1))
        }
        (Value::Enum(..), _) => is_identical(stored, present),
        _ => true,
    }
}

/// Adds the constraints that some of `rows` break.
async fn test_rows(
    context: &mut Context<'_>,
    writer: &TableWriter,
    rows: &[Pair],
    flaws: &mut BTreeSet<Flaw>,
) -> Result<()> {
    let (table, mut checks) = (&writer.table, Vec::new());
    for check in table.checks.iter().filter(|it| it.validated) {
        let test = RowTest::of(context, table, &Task::Check(check.oid))?;
        checks
            .extend(test.filter(RowTest::is_immutable).map(|it| (Flaw::Constraint(check.oid), it)));
    }
    let required = table.columns.iter().filter(|it| it.not_null).map(|it| it.id).collect();
    let wanted = checks.iter().fold(writer.bound_inputs() | required, |all, it| all | it.1.inputs);
    let (mut values, mut judged) = (vec![Value::Null; table.columns.len()], flaws.clone());
    for (_, stored) in rows {
        context.take_turns(WRITE_STEPS).await;
        row::decode(table, stored, wanted, &mut values)?;
        let nulls = table.columns.iter().zip(&values).filter(|it| it.0.not_null && it.1.is_null());
        flaws.extend(nulls.map(|it| Flaw::Null(it.0.id)));
        for (flaw, check) in
            checks.iter().map(|it| (it.0, Some(&it.1))).chain([(Flaw::Misplaced, None)])
        {
            let fails = |context: &mut Context<'_>| match check {
                Some(check) => (check.require(context, table, &values))
                    .is_err_and(|it| it.state == SqlState::CHECK_VIOLATION),
                None => writer.is_within_bounds(context, &values).is_ok_and(|is| !is),
            };
            if fails(context) && judged.insert(flaw) && is_certain(context, &fails).await? {
                flaws.insert(flaw);
            }
        }
    }
    for link in writer.parents.iter().filter(|it| it.key.validated && !it.depends_on_time_zone()) {
        flaws.extend(first_broken(context, table, &[link], rows).await?.map(Flaw::Constraint));
    }
    Ok(())
}

/// AUDIT-2. Whether the row has these keys in any session.
async fn are_certain(
    context: &mut Context<'_>,
    (table, index): (&Table, &IndexWriter),
    (row_key, stored): (&[u8], &[u8]),
    keys: &[Vec<u8>],
) -> Result<bool> {
    let has_them = |context: &mut Context<'_>| {
        keys_of(context, table, index, row_key, stored).is_ok_and(|it| it.as_deref() == Some(keys))
    };
    Ok(index.index.formulas().next().is_none() || is_certain(context, &has_them).await?)
}

async fn have_entries(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    rows: &[Pair],
) -> Result<bool> {
    let mut all = Vec::new();
    for (row_key, stored) in rows {
        context.take_turns(WRITE_STEPS).await;
        all.push(keys_of(context, table, index, row_key, stored)?.unwrap_or_default());
    }
    index.announce(context, Vec::from_iter(all.iter().flatten()).into_iter()).await?;
    for ((row_key, stored), keys) in rows.iter().zip(&all) {
        for key in keys {
            context.take_turns(WRITE_STEPS).await;
            if !index.has_entry(context, key, row_key).await? {
                return Ok(!are_certain(context, (table, index), (row_key, stored), keys).await?);
            }
        }
    }
    Ok(true)
}

async fn have_rows(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    entries: &[Pair],
) -> Result<bool> {
    let (access, sees) = (Access::read(index.inputs), Sees::Everything);
    let read = |(_, entry): &Pair| {
        let key = row::pointer(entry).to_vec();
        Read { index: table.rows, key, access, sees, expects_row: true }
    };
    context.prefetch_reads(entries.iter().map(read).collect()).await?;
    for (key, entry) in entries {
        context.take_turns(WRITE_STEPS).await;
        let row_key = row::pointer(entry);
        let Some(stored) = context.kv.get(table.rows, row_key, access, sees).await.sql()? else {
            return Ok(false);
        };
        if let Some(keys) = keys_of(context, table, index, row_key, &stored)?
            && !keys.contains(key)
        {
            return Ok(!are_certain(context, (table, index), (row_key, &stored), &keys).await?);
        }
    }
    Ok(true)
}
