//! Which lookups can be announced for many outer rows at once: a batched key access join.

use std::sync::Arc;

use super::{Lookup, Over, Plan, Planner, Span, Step};
use crate::expr::{Expr, Op, Slot, Yield};

impl Planner<'_> {
    /// `input` must not be volatile, and `carried` has those of its slots that anything later reads.
    pub(crate) fn read_ahead(
        &self,
        input: Plan,
        lookups: impl IntoIterator<Item = Lookup>,
        carried: &[Slot],
    ) -> Plan {
        let (task, rows) = (Vec::from_iter(lookups), input.rows);
        if task.is_empty() || rows <= 1.0 || !self.claims.is_empty() {
            return input;
        }
        Plan {
            step: Step::ReadAhead(Arc::new(Over { input, task, carried: carried.to_vec() })),
            rows,
        }
    }
}

impl Plan {
    /// The scan that each of its runs begins with, if that depends on the run. `count` limits the rows that are asked of it.
    pub(super) fn first_lookup(&self, count: Option<Expr>) -> Option<Lookup> {
        match &self.step {
            Step::Scan(scan) => {
                let keys = || scan.path.spans.iter().flat_map(Span::exprs);
                let is_known = keys().chain(&count).all(|key| key.is_pure() && !key.is_volatile());
                let varies = keys().any(|key| !key.slots().is_empty());
                (scan.is_plain && is_known && varies).then(|| Lookup { scan: scan.clone(), count })
            }
            Step::Limit(over) => over.input.first_lookup(over.task.count.clone()),
            Step::Join(join) => join.left.first_lookup(count),
            Step::Filter(over) | Step::Distinct(over) => over.input.first_lookup(count),
            Step::Compute(over) => over.input.first_lookup(count),
            Step::ReadAhead(over) => over.input.first_lookup(count),
            Step::Sort(over) if over.task.presorted.is_empty() => over.input.first_lookup(None),
            Step::Group(over) if !over.task.keeps_order => over.input.first_lookup(None),
            _ => None,
        }
    }
}

impl Lookup {
    pub(super) fn one_row() -> Option<Expr> {
        Some(Expr::constant(1.into(), rookery_value::Type::Int8))
    }

    /// Those of the subqueries that computing `expr` is sure to run.
    pub(crate) fn within(expr: &Expr) -> Vec<Lookup> {
        match expr.as_apply().filter(|_| !expr.is_pure() && !expr.is_volatile()) {
            Some((Op::Subquery(subquery), _)) => {
                let count = Lookup::one_row().filter(|_| matches!(subquery.yields, Yield::Exists));
                Vec::from_iter(subquery.plan.first_lookup(count))
            }
            Some((Op::And | Op::Or | Op::Case | Op::Coalesce | Op::Let(_), [first, ..])) => {
                Lookup::within(first)
            }
            Some((_, operands)) => operands.iter().flat_map(Lookup::within).collect(),
            None => Vec::new(),
        }
    }
}
