//! What lies beneath a partitioned table that a statement reads.

use rookery_value::Result;

use super::table::column_expr;
use super::{Binder, Clause};
use crate::catalog::{PartSource, Table};
use crate::expr::Expr;
use crate::plan::{SubtableSources, TableRow};

impl Binder<'_> {
    pub(super) fn note_only(&mut self, has_subtables: bool, row: &TableRow) {
        self.only.extend((!has_subtables).then_some(row.first));
    }

    /// The key of a partitioned table, for a row of that table or of one beneath it.
    pub fn partition_key(&mut self, table: &Table, row: &TableRow) -> Result<Vec<Expr>> {
        let parts = table.partitioning.iter().flat_map(|it| &it.key);
        let key = parts.map(|part| match &part.source {
            PartSource::Column(id) => {
                let position = row.table.position(row.table.namesake(table, *id));
                Ok(column_expr(self.catalog, row, position))
            }
            PartSource::Expression(formula) => self.formula(&formula.sql, row, Clause::Index),
        });
        key.collect()
    }

    pub(super) fn subtable_sources(&mut self, row: &TableRow) -> Result<Option<SubtableSources>> {
        if !row.table.is_partitioned() || self.only.contains(&row.first) {
            return Ok(None);
        }
        // A view knows the columns by the names of its day.
        let (catalog, own) = (self.catalog, self.catalog.table(row.table.oid));
        let is_in_own_order =
            row.table.columns.iter().map(|it| it.id).eq(own.columns.iter().map(|it| it.id));
        let table = if is_in_own_order { own.clone() } else { row.table.clone() };
        let key =
            self.partition_key(&table, &TableRow { table: table.clone(), first: row.first })?;
        self.subtables.extend(table.subtables());
        let each = table.subtables().map(|oid| {
            let subtable =
                TableRow { table: catalog.table(oid).ordered_like(&table), first: row.first };
            self.nested(1, subtable.table.columns.len(), |binder| binder.table_source(&subtable))
        });
        Ok(Some(SubtableSources { key, each: each.collect::<Result<_>>()? }))
    }
}
