//! Whether an update's answer hangs on commits that are not yet durable.
//!
//! A hot row is read as it will be once they are, and the client must then wait for them. That
//! would hold the row's lock across a flush. But most updates of such a row add to a balance, and
//! would have been answered the same whichever of its *rivals*, the older versions, came to stand.
//! So each rival is tried, and if all agree, the answer need not wait.

use rookery_kv::{ColumnSet, cells};
use rookery_value::Result;

use super::TableWriter;
use super::assignment::Assignments;
use crate::Context;
use crate::catalog::row;
use crate::execute::{Frame, all_hold};
use crate::expr::{Expr, SlotSet};
use crate::plan::{Output, Plan, Scan, Step};

pub(super) struct Trial {
    scan: std::sync::Arc<Scan>,
    returned: ColumnSet,
}

impl Trial {
    /// `None` if the update does more than compute some cells of a row from that row.
    pub fn new(
        plan: &Plan,
        writer: &TableWriter,
        set: &Assignments,
        returning: &[Output],
    ) -> Option<Trial> {
        let Step::Scan(scan) = &plan.step else { return None };
        let mut slots = SlotSet::default();
        returning.iter().for_each(|output| output.expr.add_slots(&mut slots));
        let returned = scan.row.column_set(&slots);
        let repeatable = |expr: &Expr| expr.is_pure() && !expr.is_volatile();
        let fits = writer.touches_row_alone(&set.change)
            && !returned.overlaps(set.change.access.writes())
            && returning.iter().all(|output| output.expr.routines().is_empty())
            && set.exprs().chain(&scan.filter).all(repeatable);
        fits.then(|| Trial { scan: scan.clone(), returned })
    }

    /// Call it once the row in the frame has been updated. It leaves that row's slots spoiled.
    pub async fn hold(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        writer: &TableWriter,
        set: &Assignments,
    ) {
        let (rows, target) = (writer.table.rows, &self.scan.row);
        for rival in context.kv.rivals(rows, frame.key(target)).to_vec() {
            if !matches!(self.agrees(context, frame, writer, set, &rival).await, Ok(true)) {
                return;
            }
        }
        context.kv.vouch(rows, frame.key(target));
    }

    async fn agrees(
        &self,
        context: &mut Context<'_>,
        frame: &mut Frame,
        writer: &TableWriter,
        set: &Assignments,
        rival: &[u8],
    ) -> Result<bool> {
        let Scan { row: target, decoded, filter, .. } = &*self.scan;
        let is_returned = |cell: &cells::Cell<'_>| self.returned.overlaps(ColumnSet::of(cell.0));
        let returned = |stored| cells::iter(stored).filter(is_returned);
        if !returned(rival).eq(returned(frame.stored(target))) {
            return Ok(false);
        }
        row::decode(&writer.table, rival, *decoded, frame.row_mut(target))?;
        if !all_hold(filter, context, frame).await? {
            return Ok(false);
        }
        let mut new = Vec::new();
        set.apply(context, frame, target, &mut new).await?;
        writer.admits(context, &set.change, &new)
    }
}
