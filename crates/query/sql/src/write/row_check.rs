//! The conditions that row security sets for the rows which a statement writes.

use rookery_value::{Error, Result, Value};

use crate::Context;
use crate::catalog::{Privileges, privilege};
use crate::execute::Frame;
use crate::expr::{Expr, SlotSet};
use crate::plan::TableRow;

/// Each with the error for a row of which it does not hold.
pub struct RowChecks(pub Vec<(Expr, Error)>);

impl RowChecks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_slots(&self, slots: &mut SlotSet) {
        self.0.iter().for_each(|(condition, _)| condition.add_slots(slots));
    }

    /// For the row that is in the frame.
    pub async fn enforce(&self, context: &mut Context<'_>, frame: &mut Frame) -> Result<()> {
        for (condition, error) in &self.0 {
            if !condition.holds(context, frame).await? {
                return Err(error.clone());
            }
        }
        Ok(())
    }

    /// For another version of that row.
    pub async fn enforce_on(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        row: &TableRow,
        new: &mut [Value],
    ) -> Result<()> {
        frame.row_mut(row).swap_with_slice(new);
        let verdict = self.enforce(context, frame).await;
        frame.row_mut(row).swap_with_slice(new);
        verdict
    }
}

/// A write that reads its target's columns is held to the policies for SELECT too.
pub fn select_if_read<'e>(row: &TableRow, exprs: impl IntoIterator<Item = &'e Expr>) -> Privileges {
    let is_read =
        row.table.has_row_security && exprs.into_iter().any(|it| it.reads_any(&row.slots()));
    if is_read { privilege::SELECT } else { 0 }
}
