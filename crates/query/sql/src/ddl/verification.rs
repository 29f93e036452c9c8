//! Comparing an index of an earlier build with its table, in short transactions as `backfill` does.
//!
//! Earlier builds could leave an entry behind, lose one, or store one key at two partitions. Writers now keep right whatever is right,
//! so each batch that agrees goes on agreeing. An index that differs anywhere becomes stale (`crate::catalog::stale`).

use rookery_kv::{Access, Direction, IndexId, KeyRange, Pair, Read, Scan, Sees};
use rookery_runtime::format::Format;
use rookery_value::{Result, Value};
use serde::{Deserialize, Serialize};

use super::audit::AuditStep;
use super::backfill::{DdlContinuation, batch_rows, secure, table_of};
use super::editor::Editor;
use super::generated::ColumnComparison;
use super::inversion::find;
use super::orphans::OrphanSearch;
use crate::Context;
use crate::catalog::{Oid, Table, row};
use crate::error::KvResult;
use crate::write::{IndexWriter, WRITE_STEPS};

/// The work ends if the index has got other storage since it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verification {
    index: Oid,
    entries: IndexId,
    step: VerificationStep,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum VerificationStep {
    /// No key is there twice, and each entry is one that its row should have.
    Entries(KeyRange),
    /// Each row has the entries that it should.
    Rows(KeyRange),
    Finish {
        is_sound: bool,
    },
}

/// The first of those that a table from an earlier format still awaits, unless it has a log that may be left over.
pub(crate) fn next_check(table: &Table, in_force: Format) -> Option<DdlContinuation> {
    if let Some(step) = super::online::LogStep::due_for(table) {
        return Some(DdlContinuation::Log(step));
    }
    let Some(index) = table.next_to_verify() else {
        let columns = ColumnComparison::due_for(table).filter(|_| in_force >= Format::TWELVE);
        let keys = OrphanSearch::due_for(table).map(DdlContinuation::FindOrphans);
        let audit =
            || AuditStep::due_for(table, in_force).map(|it| DdlContinuation::Audit(it.into()));
        return keys.or(columns.map(DdlContinuation::CompareColumns)).or_else(audit);
    };
    let step = VerificationStep::Entries(KeyRange::ALL);
    Some(DdlContinuation::Verify(Verification { index: index.oid, entries: index.entries, step }))
}

impl Verification {
    pub(super) async fn run(self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        use VerificationStep::*;
        let range = match self.step.clone() {
            Entries(range) | Rows(range) => range,
            Finish { .. } => return self.finish(context).await,
        };
        context.refresh().await?;
        if !self.is_due(context) {
            return Ok(());
        }
        secure(context, self.index).await?;
        if !self.is_due(context) {
            return Ok(());
        }
        let writer = context.writer(table_of(context, self.index)?)?;
        let own = crate::tree::given(writer.indexes().find(|it| it.index.oid == self.index))?;
        let (table, reads_rows) = (&*writer.table, matches!(self.step, Rows(_)));
        let (index, access) = match reads_rows {
            true => (table.rows, Access::read(own.inputs)),
            false if self.entries == table.rows => (table.rows, Access::EXISTS),
            false => (self.entries, Access::read(row::POINTER)),
        };
        let limit = Some(batch_rows(failures));
        let (direction, sees) = (Direction::Forward, Sees::Everything);
        let mut scan = Scan { index, range, direction, access, sees, limit };
        // REMOVAL-3, in `crate::write`.
        let batch = match own.index.has_terms && matches!(self.step, Entries(_)) {
            true => Vec::new(),
            false => context.kv.scan(&mut scan).await.sql()?,
        };
        let has_ended = batch.is_empty() || scan.range.is_empty();
        let owner = context.restricted_to(context.catalog().owner(table.oid));
        let agrees = match reads_rows {
            true => have_entries(owner.context, table, own, &batch).await,
            false => have_rows(owner.context, table, own, &batch).await,
        };
        drop(owner);
        let step = match (agrees?, has_ended) {
            (true, false) if reads_rows => Rows(scan.range),
            (true, false) => Entries(scan.range),
            (true, true) if !reads_rows && self.entries != table.rows => Rows(KeyRange::ALL),
            (is_sound, _) => Finish { is_sound },
        };
        context.session.leave(DdlContinuation::Verify(Verification { step, ..self }));
        Ok(())
    }

    fn is_due(&self, context: &Context<'_>) -> bool {
        find(context, self.index)
            .is_some_and(|index| index.entries == self.entries && index.awaits_verification())
    }

    async fn finish(self, context: &mut Context<'_>) -> Result<()> {
        let mut editor = Editor::open(context, "REINDEX").await?;
        if !self.is_due(editor.context) {
            return Ok(());
        }
        let table = table_of(editor.context, self.index)?;
        let is_sound = matches!(self.step, VerificationStep::Finish { is_sound: true });
        let in_force = editor.context.session.format();
        let next = editor.change_table(table, |table| {
            // If two rows have one key, no entry says which of them it means.
            let spoils_all = !is_sound && self.entries == table.rows;
            for index in table.indexes.iter_mut().filter(|it| it.is_complete() && it.has_entries())
            {
                if spoils_all || index.oid == self.index {
                    (index.is_verified, index.is_stale) = (true, !is_sound);
                }
            }
            next_check(table, in_force)
        });
        editor.save().await?;
        next.into_iter().for_each(|next| context.session.leave(next));
        Ok(())
    }
}

async fn have_rows(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    entries: &[Pair],
) -> Result<bool> {
    // A scan gives all that have one key in one batch.
    if entries.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        return Ok(false);
    }
    if index.index.entries == table.rows {
        return Ok(true);
    }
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
        if !keys_of(context, table, index, row_key, &stored)?.is_some_and(|it| it.contains(key)) {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn have_entries(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    rows: &[Pair],
) -> Result<bool> {
    let (mut keys, mut holders) = (Vec::new(), Vec::new());
    for (row_key, stored) in rows {
        context.take_turns(WRITE_STEPS).await;
        let Some(own) = keys_of(context, table, index, row_key, stored)? else { return Ok(false) };
        keys.extend(own);
        holders.resize(keys.len(), row_key);
    }
    index.announce(context, keys.iter()).await?;
    for (key, row_key) in keys.iter().zip(holders) {
        if !index.has_entry(context, key, row_key).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Those of the entries that a row should have, or `None` if a formula fails on it.
pub(super) fn keys_of(
    context: &mut Context<'_>,
    table: &Table,
    index: &IndexWriter,
    row_key: &[u8],
    stored: &[u8],
) -> Result<Option<Vec<Vec<u8>>>> {
    let (mut values, mut key) = (vec![Value::Null; table.columns.len()], Vec::new());
    row::decode(table, stored, index.inputs, &mut values)?;
    let terms = index.term_entries(context, &values, row_key).ok();
    let entry = index.entry(context, &values, row_key, &mut key).ok();
    Ok(terms.zip(entry).map(|(terms, entry)| terms.into_iter().chain(entry.map(|_| key)).collect()))
}
