//! Eager aggregation (Yan and Larson): threads or partitions group a scan's rows before they are joined.
//!
//! If the aggregates read only one table of a join, its rows that agree in all else that is read of them go through
//! the join as one, with the states of their aggregates. `sum(m.minutes)` of messages joined to their accounts then looks up each account once a morsel.
//! If all the aggregates are DISTINCT they have no states, and repeated rows are left out.

use std::sync::Arc;

use rookery_value::key;

use super::{Arrangement, Consumer, Grouping, Join, Plan, Scan, Step, Subtables};
use crate::expr::{Expr, SlotSet};

impl Grouping {
    /// `read` has the slots that `input` reads or that are read above the grouping, unless `input` is volatile.
    pub(super) fn offer_to(&self, input: &mut Plan, read: Option<SlotSet>, keeps_order: bool) {
        if let Step::Subtables(subtables) = &mut input.step
            && let Some(Subtables { arms, arrangement: Arrangement::Forward, .. }) =
                Arc::get_mut(subtables)
        {
            let arms = arms
                .iter_mut()
                .flatten()
                .filter(|it| !keeps_order && matches!(it.step, Step::Scan(_) | Step::Subtables(_)));
            return arms.for_each(|arm| self.offer_to(arm, read.clone(), false));
        }
        let is_direct = matches!(input.step, Step::Scan(_));
        let calls = || self.calls.iter().map(|(_, call)| call);
        let exprs = || self.keys.iter().chain(calls().flat_map(|call| call.exprs()));
        let Some(read) = read.filter(|_| !exprs().any(Expr::is_volatile)) else { return };
        if !keeps_order
            && calls().all(|call| call.distinct || call.can_be_merged())
            && let Some(scan) = input.first_scan()
        {
            scan.consumer = if is_direct { Consumer::Aggregate } else { Consumer::Unordered };
        }
        let aggregated = calls().flat_map(|call| call.exprs()).flat_map(Expr::slots).collect();
        let Some(scan) = input.scan_for(&aggregated) else { return };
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
    pub(super) fn first_scan(&mut self) -> Option<&mut Scan> {
        self.scan_for(&SlotSet::new())
    }

    /// The lookup that fills some of `slots`, or else the first scan, through the steps that pass a row's states on.
    fn scan_for(&mut self, slots: &SlotSet) -> Option<&mut Scan> {
        match &mut self.step {
            Step::Scan(scan) => Some(Arc::make_mut(scan)),
            Step::Join(join) => {
                let Join { left, right, .. } = Arc::get_mut(join)?;
                let fills = matches!(&right.step, Step::Scan(it) if it.row.columns_in(slots).next().is_some());
                if fills { right } else { left }.scan_for(slots)
            }
            Step::Filter(over) => Arc::get_mut(over)?.input.scan_for(slots),
            Step::ReadAhead(over) => Arc::get_mut(over)?.input.scan_for(slots),
            _ => None,
        }
    }
}
