//! Eager aggregation (Yan and Larson): threads or partitions group a scan's rows before they are joined.
//!
//! If the aggregates read only a join's first table, its rows that agree in all else that is read of them go through
//! the join as one, with the states of their aggregates. `sum(m.minutes)` of messages joined to their accounts then looks up each account once a morsel.
//! If all the aggregates are DISTINCT they have no states, and repeated rows are left out.

use std::sync::Arc;

use rookery_value::key;

use super::{Consumer, Grouping, Plan, Scan, Step};
use crate::expr::{Expr, SlotSet};

impl Grouping {
    /// `read` has the slots that `input` reads or that are read above the grouping, unless `input` is volatile.
    pub(super) fn offer_to(&self, input: &mut Plan, read: Option<SlotSet>, keeps_order: bool) {
        let is_direct = matches!(input.step, Step::Scan(_));
        let calls = || self.calls.iter().map(|(_, call)| call);
        let exprs = || self.keys.iter().chain(calls().flat_map(|call| call.exprs()));
        let (Some(scan), Some(read)) = (input.first_scan(), read) else { return };
        if exprs().any(Expr::is_volatile) {
            return;
        }
        let offered = match calls().all(|call| call.distinct) {
            true => Grouping { keys: exprs().cloned().collect(), calls: Vec::new() },
            false => self.clone(),
        };
        scan.grouping = match is_direct {
            true => Some(Arc::new(offered)),
            false => {
                offered.eager_keys(scan, read).map(|keys| Arc::new(Grouping { keys, ..offered }))
            }
        };
        if !keeps_order && calls().all(|call| call.distinct || call.can_be_merged()) {
            scan.consumer = if is_direct { Consumer::Aggregate } else { Consumer::Unordered };
        }
    }

    fn eager_keys(&self, scan: &Scan, mut read: SlotSet) -> Option<Vec<Expr>> {
        let (own, mut exprs) =
            (scan.row.slots(), self.calls.iter().flat_map(|(_, call)| call.exprs()));
        if !exprs.all(|expr| expr.slots().is_subset(&own)) {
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
    pub(super) fn first_scan(&mut self) -> Option<&mut Scan> {
        match &mut self.step {
            Step::Scan(scan) => Arc::get_mut(scan),
            Step::Join(join) => Arc::get_mut(join)?.left.first_scan(),
            Step::Filter(over) => Arc::get_mut(over)?.input.first_scan(),
            Step::ReadAhead(over) => Arc::get_mut(over)?.input.first_scan(),
            _ => None,
        }
    }
}
