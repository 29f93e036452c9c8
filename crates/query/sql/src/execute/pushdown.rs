//! Deciding what of a scan's work to send to the partitions that have its rows.
//!
//! This is done as the scan runs, not as it is planned: one plan then serves every layout, and what
//! does not depend on the row, such as a parameter or `now()`, can be sent as its value.

use rookery_kv::ColumnSet;

use super::Frame;
use super::fragment::{Fragment, Task};
use super::pipeline::{FoldCall, Reduction, StoredColumn};
use crate::context::Context;
use crate::expr::{Expr, Portable, Slot, by_name};
use crate::plan::{AggregateCall, Covered, Grouping, Scan, SortKey};

pub(super) struct Packer<'a, 'c> {
    scan: &'a Scan,
    /// The slots of the columns that the scan decodes.
    pub columns: Vec<Slot>,
    context: &'a mut Context<'c>,
    frame: &'a Frame,
}

impl<'a, 'c> Packer<'a, 'c> {
    pub fn new(scan: &'a Scan, context: &'a mut Context<'c>, frame: &'a Frame) -> Packer<'a, 'c> {
        let filled = (0..scan.row.table.columns.len()).filter(|&position| scan.fills(position));
        let columns = filled.map(|position| scan.row.slot(position)).collect();
        Packer { scan, columns, context, frame }
    }

    /// A fragment that leaves out rows, if any can be. `best` is a sort and its LIMIT. For a scan
    /// that `is_long` it is worth leaving out columns alone.
    pub fn sift(&mut self, best: Option<(&[SortKey], usize)>, is_long: bool) -> Option<Vec<u8>> {
        if self.scan.reads_entries() || self.scan.impatient || self.needs_catalog() {
            return None;
        }
        let scan = self.scan;
        let filter: Vec<_> = scan.filter.iter().filter_map(|test| self.expr(test)).collect();
        let shown = if scan.keeps_stored { ColumnSet::ALL } else { scan.decoded };
        let best = best.filter(|_| filter.len() == scan.filter.len()).and_then(|(keys, count)| {
            let order = keys.iter().map(|key| Some((self.expr(&key.expr)?, key.order)));
            Some(Task::Best { shown, order: order.collect::<Option<_>>()?, count: count.max(1) })
        });
        let task = best.or((is_long || !filter.is_empty()).then_some(Task::Sift(shown)))?;
        Fragment { columns: self.decoding().0, filter, task }.pack()
    }

    /// For a pipeline: the first of the scan's tests, and if those are all, what it can do for the step above.
    pub fn work(
        &mut self,
        best: Option<(&[SortKey], usize)>,
    ) -> (Vec<Portable>, Option<Reduction>) {
        let scan = self.scan;
        let filter = Vec::from_iter(scan.filter.iter().map_while(|test| self.expr(test)));
        let reduction = match (&scan.grouping, best) {
            _ if filter.len() < scan.filter.len() => None,
            (Some(grouping), _) => self.grouping(grouping),
            (_, Some((keys @ [first, ..], count)))
                if !keys.iter().any(|it| it.expr.is_volatile()) =>
            {
                self.expr(&first.expr).map(|key| Reduction::Best { key, order: first.order, count })
            }
            _ => None,
        };
        (filter, reduction)
    }

    fn grouping(&mut self, grouping: &Grouping) -> Option<Reduction> {
        let calls =
            grouping.calls.iter().map(|(_, call)| self.call(call)).collect::<Option<_>>()?;
        Some(Reduction::Group { keys: self.exprs(&grouping.keys)?, calls })
    }

    fn call(&mut self, call: &AggregateCall) -> Option<FoldCall> {
        let AggregateCall { aggregate, arguments, filter, .. } = call;
        if !call.can_be_merged() || !by_name::finds(aggregate) {
            return None;
        }
        let (arguments, filter) = (self.exprs(arguments)?, self.exprs(filter.as_slice())?.pop());
        Some(FoldCall { aggregate: aggregate.clone(), arguments, filter })
    }

    fn expr(&mut self, expr: &Expr) -> Option<Portable> {
        if expr.reads_any(&[self.scan.row.key()].into()) {
            return None;
        }
        expr.portable(&self.columns, self.context, self.frame)
    }

    fn exprs(&mut self, exprs: &[Expr]) -> Option<Vec<Portable>> {
        exprs.iter().map(|expr| self.expr(expr)).collect()
    }

    /// Whether its columns cannot be decoded by their types alone.
    pub fn needs_catalog(&self) -> bool {
        let mut columns = self.scan.row.table.columns.iter().enumerate();
        columns.any(|(position, it)| !it.inner_enums.is_empty() && self.scan.fills(position))
    }

    /// How to decode its columns.
    pub fn decoding(&self) -> (Vec<StoredColumn>, Covered) {
        let row = &self.scan.row;
        let positions = Vec::from_iter(self.columns.iter().filter_map(|&slot| row.position(slot)));
        let columns = positions.iter().map(|&position| &row.table.columns[position]);
        let columns = columns.map(|column| (column.id, column.ty, column.missing.clone()));
        (columns.collect(), self.scan.covered.among(&positions))
    }
}
