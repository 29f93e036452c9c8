//! Deciding what of a scan's work to send to the partitions that have its rows.
//!
//! This is done as the scan runs, not as it is planned: one plan then serves every layout, and what
//! does not depend on the row, such as a parameter or `now()`, can be sent as its value.

use rookery_kv::{Access, ColumnSet};
use rookery_runtime::format;

use super::Frame;
use super::fragment::{FoldCall, Fragment, Task};
use crate::context::Context;
use crate::expr::{Expr, Portable, Slot, by_name};
use crate::plan::{AggregateCall, Grouping, Scan, SortKey};

/// A fragment goes with every request of its scan.
const FRAGMENT_BYTES_MAX: usize = 64 << 10;
/// Their results do not depend on the order of the rows, beyond the rounding of floats.
const FOLDED: &str = "count sum avg min max bool_and bool_or every bit_and bit_or \
    stddev stddev_pop stddev_samp variance var_pop var_samp";

pub(super) struct Packer<'a, 'c> {
    scan: &'a Scan,
    /// The slots of the columns that the scan decodes.
    pub columns: Vec<Slot>,
    context: &'a mut Context<'c>,
    frame: &'a Frame,
}

impl<'a, 'c> Packer<'a, 'c> {
    pub fn new(scan: &'a Scan, context: &'a mut Context<'c>, frame: &'a Frame) -> Packer<'a, 'c> {
        let all = scan.row.table.columns.iter().enumerate();
        let decoded = all.filter(|(_, column)| scan.decoded.overlaps(ColumnSet::of(column.id)));
        let columns = decoded.map(|(position, _)| scan.row.slot(position)).collect();
        Packer { scan, columns, context, frame }
    }

    /// A fragment that leaves out rows, if any can be. `best` is a sort and its LIMIT. For a scan
    /// that `is_long` it is worth leaving out columns alone.
    pub fn sift(&mut self, best: Option<(&[SortKey], usize)>, is_long: bool) -> Option<Vec<u8>> {
        if self.scan.reads_entries() || self.scan.impatient {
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
        self.pack(filter, task)
    }

    /// A fragment that groups the rows, if all of the scan and of `grouping` can be sent.
    pub fn fold(&mut self, grouping: &Grouping) -> Option<Vec<u8>> {
        // Entries can be counted, but have none of their rows' columns.
        let has_columns = self.scan.access != Access::EXISTS || !self.scan.covered.is_empty();
        if self.scan.reads_entries() && has_columns || self.scan.keeps_key {
            return None;
        }
        let (filter, (keys, calls)) = (self.exprs(&self.scan.filter)?, self.grouping(grouping)?);
        self.pack(filter, Task::Fold { keys, calls })
    }

    pub fn grouping(&mut self, grouping: &Grouping) -> Option<(Vec<Portable>, Vec<FoldCall>)> {
        let calls =
            grouping.calls.iter().map(|(_, call)| self.call(call)).collect::<Option<_>>()?;
        Some((self.exprs(&grouping.keys)?, calls))
    }

    fn call(&mut self, call: &AggregateCall) -> Option<FoldCall> {
        let AggregateCall { aggregate, arguments, distinct: false, filter, order } = call else {
            return None;
        };
        let is_folded = FOLDED.split(' ').any(|name| name == aggregate.name());
        if !is_folded || !order.is_empty() || !by_name::finds(aggregate) {
            return None;
        }
        let (arguments, filter) = (self.exprs(arguments)?, self.exprs(filter.as_slice())?.pop());
        Some(FoldCall { aggregate: aggregate.clone(), arguments, filter })
    }

    pub fn expr(&mut self, expr: &Expr) -> Option<Portable> {
        if expr.reads_any(&[self.scan.row.key()].into()) {
            return None;
        }
        expr.portable(&self.columns, self.context, self.frame)
    }

    fn exprs(&mut self, exprs: &[Expr]) -> Option<Vec<Portable>> {
        exprs.iter().map(|expr| self.expr(expr)).collect()
    }

    fn pack(&self, filter: Vec<Portable>, task: Task) -> Option<Vec<u8>> {
        let row = &self.scan.row;
        let columns =
            self.columns.iter().filter_map(|&slot| Some(&row.table.columns[row.position(slot)?]));
        let columns =
            columns.map(|column| (column.id, column.ty, column.missing.clone())).collect();
        Some(format::encode(&Fragment { columns, filter, task }))
            .filter(|bytes| bytes.len() <= FRAGMENT_BYTES_MAX)
    }
}
