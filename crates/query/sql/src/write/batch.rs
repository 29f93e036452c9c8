//! Rows that wait together, so that a split tenant checks or finds all their keys in a round or two.

use std::sync::Arc;

use rookery_kv::{Access, ColumnSet, Read, Sees, Stretch};
use rookery_value::{Error, Result, SqlState, Value};

use super::{IndexWriter, TableWriter, Uniqueness};
use crate::Context;

pub(super) const ROWS_MAX: usize = 256;
/// Fewer old rows than this are not worth a round of their own.
pub(super) const ROWS_MIN: usize = 8;
pub(super) const READS_MAX: usize = 1024;
pub(super) const BYTES_MAX: usize = 1 << 20;

/// With the writer of its leaf, if its table is partitioned.
type Row = (Vec<Value>, Option<Arc<TableWriter>>);

/// Rows that were completed.
#[derive(Default)]
pub struct Batch {
    rows: Vec<Row>,
    bytes: usize,
}

impl Batch {
    pub fn push(&mut self, values: &[Value], leaf: Option<Arc<TableWriter>>) {
        self.bytes += values.iter().map(Value::memory_bytes).sum::<usize>();
        self.rows.push((values.to_vec(), leaf));
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= ROWS_MAX || self.bytes >= BYTES_MAX
    }

    /// Hands the rows over to be inserted, having announced what that will read.
    pub async fn take(
        &mut self,
        context: &mut Context<'_>,
        writer: &TableWriter,
    ) -> Result<Vec<Row>> {
        let (rows, mut reads) = (std::mem::take(&mut self.rows), Vec::new());
        self.bytes = 0;
        for (values, leaf) in &rows {
            leaf.as_deref().unwrap_or(writer).list_checks(context, values, &mut reads);
        }
        context.prefetch_reads(reads).await?;
        Ok(rows)
    }
}

/// Whether an error came of meeting another transaction, after which this one must write no more.
pub fn is_conflict(error: &Error) -> bool {
    [SqlState::SERIALIZATION_FAILURE, SqlState::DEADLOCK_DETECTED, SqlState::LOCK_NOT_AVAILABLE]
        .contains(&error.state)
}

impl TableWriter {
    /// Adds the reads that will find where a row lies, and those of its entries that depend on the `written` columns.
    pub(super) fn list_places(
        &self,
        context: &mut Context<'_>,
        (row_key, values): (&[u8], &[Value]),
        written: ColumnSet,
        reads: &mut Vec<Read>,
    ) {
        let mut keys = vec![(self.table.rows, row_key.to_vec())];
        for index in self.secondary.iter().filter(|index| index.inputs.overlaps(written)) {
            let mut key = Vec::new();
            // An error is left for the write to meet.
            if let Ok(Some(_)) = index.entry(context, values, row_key, &mut key) {
                keys.push((index.index.entries, key));
            }
        }
        let (access, sees) = (Access::EXISTS, Sees::Everything);
        let Some(spread) = context.kv.spread() else { return };
        keys.retain(|it| spread.partitions_for(it.0, &Stretch::Point(it.1.clone())).len() > 1);
        reads.extend(keys.into_iter().map(|(index, key)| Read {
            index,
            key,
            access,
            sees,
            expects_row: true,
        }));
    }

    /// Adds the reads that inserting a row will make.
    pub(super) fn list_checks(
        &self,
        context: &mut Context<'_>,
        values: &[Value],
        reads: &mut Vec<Read>,
    ) {
        reads.extend(self.indexes().filter_map(|index| index.claim_for(context, values)));
        reads.extend(self.parents.iter().filter_map(|link| link.check_for(context, values)));
    }
}

impl IndexWriter {
    /// The read that shows a new row's key to be unique. An error is left for the write to meet.
    pub fn claim_for(&self, context: &mut Context<'_>, values: &[Value]) -> Option<Read> {
        if !self.index.unique {
            return None;
        }
        let mut key = Vec::new();
        let entry = self.entry(context, values, &[], &mut key).ok()??;
        let (index, access, sees) = (self.index.entries, Access::EXCLUSIVE, Sees::Everything);
        (entry.uniqueness == Uniqueness::ByKey).then_some(Read {
            index,
            key,
            access,
            sees,
            expects_row: false,
        })
    }
}
