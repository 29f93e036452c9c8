//! New rows, inserted a couple of thousand at a time.
//!
//! If none of their keys is taken, they are locked, looked for and written together. Otherwise they
//! go in one by one, and so meet the same errors in the same order as if they had never waited here.
//! The same goes for their entries in each index.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::{ColumnId, IndexId, PackedRows, cells};
use rookery_value::{Error, Result, Value};

use super::entry::{IndexWriter, Uniqueness};
use super::{Buffers, TableWriter, WRITE_STEPS, batch};
use crate::Context;
use crate::catalog::{Actions, Oid, row};
use crate::error::KvResult;

const BYTES_IN_LEAVES_MAX: usize = 4 << 20;

#[derive(Default)]
pub struct Bulk {
    rows: PackedRows,
    /// The line that each row came from.
    lines: Vec<u64>,
    buffers: Buffers,
    /// If the table is partitioned its rows are here, by their leaves.
    leaves: BTreeMap<Oid, (Arc<TableWriter>, Bulk)>,
    bytes_in_leaves: usize,
    has_full_leaf: bool,
}

impl Bulk {
    /// Takes a row that was completed.
    pub fn push(
        &mut self,
        context: &mut Context<'_>,
        (writer, leaf): (&TableWriter, Option<&Arc<TableWriter>>),
        line: u64,
        values: &[Value],
    ) -> Result<()> {
        if let Some(leaf) = leaf {
            let (_, own) = self
                .leaves
                .entry(leaf.table.oid)
                .or_insert_with(|| (leaf.clone(), Bulk::default()));
            let before = own.rows.size().bytes;
            own.push(context, (leaf, None), line, values)?;
            self.bytes_in_leaves += (own.rows.size().bytes - before) as usize;
            self.has_full_leaf |= own.is_full();
            return Ok(());
        }
        let Buffers { encoder, row_key, .. } = &mut self.buffers;
        writer.place(context, values, row_key)?;
        self.rows.push(row_key, encoder.row(&writer.table, values));
        self.lines.push(line);
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.rows.is_full() || self.has_full_leaf || self.bytes_in_leaves > BYTES_IN_LEAVES_MAX
    }

    /// An error comes with the line of the row that met it.
    pub async fn insert(
        &mut self,
        context: &mut Context<'_>,
        writer: &TableWriter,
    ) -> std::result::Result<(), (Error, u64)> {
        (self.bytes_in_leaves, self.has_full_leaf) = (0, false);
        for (leaf, mut own) in std::mem::take(&mut self.leaves).into_values() {
            own.insert_all(context, &leaf).await?;
        }
        let inserted = self.insert_all(context, writer).await;
        self.rows.clear();
        self.lines.clear();
        inserted
    }

    async fn insert_all(
        &mut self,
        context: &mut Context<'_>,
        writer: &TableWriter,
    ) -> std::result::Result<(), (Error, u64)> {
        let Some(&first_line) = self.lines.first() else { return Ok(()) };
        let table = &*writer.table;
        let together = context.kv.insert_together(table.rows, &self.rows).await;
        let together = together.sql().map_err(|error| (error, first_line))?;
        for (row_key, _) in self.rows.iter().take_while(|_| together) {
            context.note_new_row(table, row_key);
            context.state.snapshots.note_insert(table.rows, row_key);
        }
        context.spill_images().await;
        let mut filled = Vec::new();
        for index in writer.secondary.iter().take_while(|_| together && !writer.has_triggers()) {
            let entered = self.enter_together(context, writer, index).await;
            filled.extend(entered.map_err(|error| (error, first_line))?);
        }
        if !together
            || filled.len() < writer.secondary.len()
            || !writer.parents.is_empty()
            || writer.is_logged()
            || writer.publishing.captures(Actions::INSERT)
        {
            let inputs = (writer.indexes().map(|index| index.inputs))
                .chain(writer.parents.iter().map(|link| link.child_columns))
                .fold(writer.captured_inputs(Actions::INSERT), |all, group| all | group);
            let mut values = vec![Value::Null; table.columns.len()];
            for (at, ((row_key, stored), &line)) in self.rows.iter().zip(&self.lines).enumerate() {
                let insert = async {
                    if at.is_multiple_of(batch::ROWS_MAX) && context.kv.spread().is_some() {
                        let mut reads = Vec::new();
                        for (_, stored) in self.rows.iter().skip(at).take(batch::ROWS_MAX) {
                            row::decode(table, stored, inputs, &mut values)?;
                            writer.list_checks(context, &values, &mut reads);
                        }
                        let is_written =
                            |index| together && index == table.rows || filled.contains(&index);
                        reads.retain(|it| it.expects_row || !is_written(it.index));
                        context.prefetch_reads(reads).await?;
                    }
                    row::decode(table, stored, inputs, &mut values)?;
                    if !together {
                        writer.insert_row(context, row_key, stored.to_vec(), &values).await?;
                    }
                    writer
                        .enter_row(context, row_key, &values, &mut self.buffers.key, &filled)
                        .await
                };
                insert.await.map_err(|error| (error, line))?;
            }
        }
        Ok(())
    }

    /// Returns the index if all the rows now have their entries there. Otherwise none has, and any error is left for its row to meet.
    async fn enter_together(
        &self,
        context: &mut Context<'_>,
        writer: &TableWriter,
        index: &IndexWriter,
    ) -> Result<Option<IndexId>> {
        // A split tenant posts such entries, without waiting for an answer.
        let is_posted = !index.index.unique && context.kv.spread().is_some();
        if index.index.has_terms || index.is_intricate || is_posted {
            return Ok(None);
        }
        let mut values = vec![Value::Null; writer.table.columns.len()];
        let (mut entries, mut key, mut cell, mut are_free) =
            (PackedRows::default(), Vec::new(), Vec::new(), true);
        for (row_key, stored) in self.rows.iter() {
            context.take_turns(WRITE_STEPS).await;
            let entry = row::decode(&writer.table, stored, index.inputs, &mut values)
                .and_then(|()| index.require_executable(context, &values))
                .and_then(|()| index.entry(context, &values, row_key, &mut key));
            match entry.map(|it| it.map(|it| it.uniqueness)) {
                Ok(None) => continue,
                Ok(Some(Uniqueness::Free)) => {}
                Ok(Some(Uniqueness::ByKey)) => are_free = false,
                Ok(Some(Uniqueness::Eventual | Uniqueness::Exclusive)) | Err(_) => return Ok(None),
            }
            cell.clear();
            cells::push(&mut cell, (ColumnId(0), Some(row_key)));
            entries.push(&key, &cell);
        }
        let id = index.index.entries;
        let inserted = match are_free {
            true => context.kv.insert_absent_together(id, &entries),
            false => context.kv.insert_together(id, &entries),
        };
        if !inserted.await.sql()? {
            return Ok(None);
        }
        entries.iter().for_each(|(key, _)| context.state.snapshots.note_insert(id, key));
        context.spill_images().await;
        Ok(Some(id))
    }
}
