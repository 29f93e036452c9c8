//! New rows, inserted a couple of thousand at a time.
//!
//! If none of their keys is taken, they are locked, looked for and written together. Otherwise they
//! go in one by one, and so meet the same errors in the same order as if they had never waited here.

use std::collections::BTreeMap;
use std::sync::Arc;

use rookery_kv::PackedRows;
use rookery_value::{Error, Result, Value};

use super::{Buffers, TableWriter, batch};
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
            context.state.searches.own.note_insert(table.rows, row_key);
            context.state.snapshots.note_insert(table.rows, row_key);
        }
        context.spill_images().await;
        if !together
            || !writer.secondary.is_empty()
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
                        reads.retain(|it| !together || it.expects_row || it.index != table.rows);
                        context.prefetch_reads(reads).await?;
                    }
                    row::decode(table, stored, inputs, &mut values)?;
                    if !together {
                        writer.insert_row(context, row_key, stored.to_vec(), &values).await?;
                    }
                    writer.enter_row(context, row_key, &values, &mut self.buffers.key).await
                };
                insert.await.map_err(|error| (error, line))?;
            }
        }
        Ok(())
    }
}
