//! Eager aggregation (Yan and Larson): a scan's threads group its rows before they are joined.
//!
//! If the aggregates read only a join's first table, its rows that agree in all else that is read of them go through
//! the join as one, with the states of their aggregates. `sum(m.minutes)` of messages joined to their accounts then looks up each account once a morsel.

use std::sync::Arc;

use rookery_value::key;

use super::{Grouping, Plan, Scan, Step};
use crate::expr::{Expr, SlotSet};

impl Grouping {
    /// `read` has the slots that `input` reads or that are read above the grouping, unless `input` is volatile.
    pub(super) fn offer_to(&self, input: &mut Plan, read: Option<SlotSet>) {
        let is_direct = matches!(input.step, Step::Scan(_));
        if let Some(scan) = input.first_scan() {
            let keys = if is_direct {
                Some(self.keys.clone())
            } else {
                read.and_then(|read| self.eager_keys(scan, read))
            };
            scan.grouping = keys.map(|keys| Arc::new(Grouping { keys, calls: self.calls.clone() }));
        }
    }

    fn eager_keys(&self, scan: &Scan, mut read: SlotSet) -> Option<Vec<Expr>> {
        let (own, mut exprs) =
            (scan.row.slots(), self.calls.iter().flat_map(|(_, call)| call.exprs()));
        if self.keys.iter().any(Expr::is_volatile)
            || !exprs.all(|expr| expr.slots().is_subset(&own))
        {
            return None;
        }
        self.keys.iter().for_each(|key| key.add_slots(&mut read));
        let columns = scan.row.columns_in(&read).filter(|&position| scan.fills(position));
        // Values that are merely equal could be told apart later.
        let key = |position: usize| {
            let ty = scan.row.table.columns[position].ty;
            key::is_lossless(ty).then(|| Expr::slot(scan.row.slot(position), ty))
        };
        columns.map(key).collect()
    }
}

impl Plan {
    /// Through the steps that pass a row's states on.
    fn first_scan(&mut self) -> Option<&mut Scan> {
        match &mut self.step {
            Step::Scan(scan) => Arc::get_mut(scan),
            Step::Join(join) => Arc::get_mut(join)?.left.first_scan(),
            Step::Filter(over) => Arc::get_mut(over)?.input.first_scan(),
            Step::ReadAhead(over) => Arc::get_mut(over)?.input.first_scan(),
            _ => None,
        }
    }
}
