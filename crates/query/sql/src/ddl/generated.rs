//! Comparing the generated columns of a table from before format 12 with their formulas, in short transactions as `backfill` does.
//!
//! Earlier builds computed some functions otherwise. The stored values may have been relied on, so none is changed. Whoever uses
//! the table is told which columns differ, until an UPDATE names one of them. Then they are compared again.

use std::collections::BTreeSet;

use rookery_kv::{Access, ColumnId, ColumnSet, Direction, IndexId, KeyRange, Pair, Scan, Sees};
use rookery_runtime::format::Format;
use rookery_syntax::ast::NodeEnum;
use rookery_value::{Notice, Result, SqlState, Value, cell};
use serde::{Deserialize, Serialize};

use super::backfill::{DdlContinuation, batch_rows, is_interruption};
use super::certainty::{is_certain, take_on_those_of};
use super::editor::Editor;
use crate::Context;
use crate::catalog::{Catalog, ComparedColumns, Entry, Oid, Table, row};
use crate::error::KvResult;
use crate::tree::each;
use crate::write::{TableWriter, WRITE_STEPS};

/// The work ends if the table has got other storage since it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnComparison {
    table: Oid,
    rows: IndexId,
    rest: KeyRange,
    differing: BTreeSet<ColumnId>,
}

impl ColumnComparison {
    pub(super) fn due_for(table: &Table) -> Option<ColumnComparison> {
        let is_outdated = |it: &ComparedColumns| it.rows != table.rows && !it.differing.is_empty();
        let is_due = table.has_generated() && table.compared.as_ref().is_none_or(is_outdated);
        let (rest, differing) = (KeyRange::ALL, BTreeSet::new());
        is_due.then_some(ColumnComparison { table: table.oid, rows: table.rows, rest, differing })
    }

    pub(super) async fn run(mut self, context: &mut Context<'_>, failures: u32) -> Result<()> {
        if self.rest.is_empty() {
            return self.finish(context).await;
        }
        context.kv.intend_to_write().await.sql()?;
        context.refresh().await?;
        if self.is_due(context) {
            context.rely_on(&[self.table]).await?;
        }
        if !self.is_due(context) {
            return Ok(());
        }
        let writer = context.writer(self.table)?;
        let columns = writer.generated_and_inputs();
        let mut scan = Scan {
            index: self.rows,
            range: self.rest,
            direction: Direction::Forward,
            access: Access::read(columns),
            sees: Sees::Everything,
            limit: Some(batch_rows(failures)),
        };
        let batch = context.kv.scan(&mut scan).await.sql()?;
        let role = context.catalog().owner(self.table);
        let owner = context.restricted_to(role);
        take_on_those_of(owner.context, role);
        self.differing.extend(differing(owner.context, &writer, columns, &batch).await?);
        drop(owner);
        self.rest = scan.range;
        context.session.leave(DdlContinuation::CompareColumns(self));
        Ok(())
    }

    fn is_due(&self, context: &Context<'_>) -> bool {
        let Some(Entry::Table(table)) = context.catalog().entry(self.table) else { return false };
        ColumnComparison::due_for(table).is_some_and(|it| it.rows == self.rows)
    }

    async fn finish(self, context: &mut Context<'_>) -> Result<()> {
        let mut editor = Editor::open(context, "ALTER TABLE").await?;
        if !self.is_due(editor.context) {
            return Ok(());
        }
        let compared = ComparedColumns { rows: self.rows, differing: self.differing };
        editor.change_table(self.table, |table| table.compared = Some(compared));
        editor.save().await
    }
}

/// A formula that now fails on a row differs too. One whose function follows a setting is not judged.
async fn differing(
    context: &mut Context<'_>,
    writer: &TableWriter,
    columns: ColumnSet,
    rows: &[Pair],
) -> Result<BTreeSet<ColumnId>> {
    let (table, mut found, mut judged) = (&*writer.table, BTreeSet::new(), BTreeSet::new());
    let as_stored = |value: &Value| {
        let mut bytes = Vec::new();
        (!value.is_null()).then(|| cell::encode(value, &mut bytes)).map(|()| bytes)
    };
    for (_, stored) in rows {
        context.take_turns(WRITE_STEPS).await;
        let mut values = vec![Value::Null; table.columns.len()];
        row::decode(table, stored, columns, &mut values)?;
        for (position, formula) in writer.generations() {
            let present = match formula.eval_row(context, &values).map(|it| as_stored(&it)) {
                Ok(present) if present == as_stored(&values[position]) => continue,
                Err(error) if is_interruption(&error) => return Err(error),
                present => present.ok(),
            };
            let is_the_same = |context: &mut Context<'_>| {
                formula.eval_row(context, &values).ok().map(|it| as_stored(&it)) == present
            };
            if judged.insert(position)
                && (formula.routines().is_empty() || is_certain(context, &is_the_same).await?)
            {
                found.insert(table.columns[position].id);
            }
        }
    }
    Ok(found)
}

impl Table {
    /// The names of the generated columns that are known to hold other values than their formulas give.
    fn differing_columns(&self) -> impl Iterator<Item = &str> {
        let compared = self.compared.as_ref().filter(|it| it.rows == self.rows);
        let generated = self.columns.iter().filter(|it| it.generation().is_some());
        generated
            .filter(move |column| compared.is_some_and(|it| it.differing.contains(&column.id)))
            .map(|column| column.name.as_str())
    }

    /// For a statement that uses it.
    pub(crate) fn warning_of_differences(&self, catalog: &Catalog) -> Option<Notice> {
        use rookery_function::quote_identifier as quote;
        self.differing_columns().next()?;
        let names = Vec::from_iter(self.differing_columns().map(|it| quote(it).to_string()));
        let table = format!("{}.{}", quote(&catalog.schema(self.schema).name), quote(&self.name));
        let message = format!(
            "table {table} has generated values that their expressions no longer give, in: {}",
            names.join(", ")
        );
        let hint = format!(
            "To compute them again, run UPDATE {table} SET {} = DEFAULT. To keep them, drop the expression.",
            names.join(" = DEFAULT, ")
        );
        Some(Notice::warning(SqlState::WARNING, message).with_hint(hint))
    }

    /// Whether `statement`, which writes it, computes a column again that differs.
    pub(crate) fn is_mended_by(&self, statement: &Option<NodeEnum>) -> bool {
        let Some(NodeEnum::UpdateStmt(update)) = statement else { return false };
        each!(ResTarget in update.target_list)
            .any(|target| self.differing_columns().any(|it| it == target.name))
    }
}

impl Editor<'_, '_> {
    /// A table's first generated columns are filled by this build.
    pub(super) fn note_new_generations(&mut self, before: &Catalog, changed: &BTreeSet<Oid>) {
        if self.context.session.format() < Format::TWELVE {
            return;
        }
        for &oid in changed {
            let has_some = |catalog: &Catalog| matches!(catalog.entry(oid), Some(Entry::Table(it)) if it.has_generated());
            if has_some(&self.catalog) && !has_some(before) {
                self.change_table(oid, |table| {
                    let differing = BTreeSet::new();
                    table.compared = Some(ComparedColumns { rows: table.rows, differing });
                });
            }
        }
    }
}

/// Has `table` compared again once this transaction has committed.
pub async fn compare_again(context: &mut Context<'_>, table: Oid) -> Result<()> {
    let mut editor = Editor::open(context, "ALTER TABLE").await?;
    editor.is_cosmetic = true;
    for attempt in 0.. {
        if editor.catalog.entry(table).is_some() {
            editor.permitted.insert(table);
            editor.change_table(table, |table| table.compared = None);
        }
        match editor.save().await {
            Ok(()) => break,
            Err(error) => editor.start_over(error, attempt).await?,
        }
    }
    Ok(())
}
