//! Which lookups can be announced for many outer rows at once: a batched key access join.

use std::sync::Arc;

use super::{Contention, Lookup, Over, Path, Plan, Planner, Scan, Span, Step};
use crate::expr::{Expr, Op, Slot, Yield};

impl Planner<'_> {
    /// `input` must not be volatile, and `carried` has those of its slots that anything later reads.
    pub(crate) fn read_ahead(
        &self,
        input: Plan,
        lookups: impl IntoIterator<Item = Lookup>,
        carried: &[Slot],
    ) -> Plan {
        let (mut task, rows) = (Vec::from_iter(lookups), input.rows);
        let has_claims = !self.claims.is_empty();
        let all_wait = self.claims.iter().all(|it| it.lock.contention == Contention::Wait);
        if task.is_empty() || rows <= 1.0 || has_claims && !(all_wait && input.claims_nothing()) {
            return input;
        }
        task.iter_mut().for_each(|lookup| lookup.is_only_preloaded |= has_claims);
        Plan {
            step: Step::ReadAhead(Arc::new(Over { input, task, carried: carried.to_vec() })),
            rows,
        }
    }
}

impl Plan {
    /// The scan that each of its runs begins with, if that depends on the run. `count` limits the rows that are asked of it.
    pub(super) fn first_lookup(&self, count: Option<Expr>) -> Option<Lookup> {
        let (scan, count) = self.opening_scan(count.as_ref())?;
        let varies = scan.path.keys().any(|key| !key.slots().is_empty());
        let is_only_preloaded = !scan.is_plain;
        varies.then(|| Lookup { scan: scan.clone(), count: count.cloned(), is_only_preloaded })
    }

    /// The scan that it begins with and the limit on its rows, if computing those and its keys has no effect.
    pub(crate) fn opening_scan<'a>(
        &'a self,
        count: Option<&'a Expr>,
    ) -> Option<(&'a Arc<Scan>, Option<&'a Expr>)> {
        match &self.step {
            Step::Scan(scan) => {
                let is_known = |key: &Expr| key.is_pure() && !key.is_volatile();
                scan.path.keys().chain(count).all(is_known).then_some((scan, count))
            }
            Step::Limit(over) => over.input.opening_scan(over.task.count.as_ref()),
            Step::Join(join) => join.left.opening_scan(count),
            Step::Filter(over) | Step::Distinct(over) => over.input.opening_scan(count),
            Step::Compute(over) => over.input.opening_scan(count),
            Step::ReadAhead(over) => over.input.opening_scan(count),
            Step::Sort(over) if over.task.presorted.is_empty() => over.input.opening_scan(None),
            Step::Group(over) if !over.task.keeps_order => over.input.opening_scan(None),
            _ => None,
        }
    }

    /// False if in doubt.
    fn claims_nothing(&self) -> bool {
        match &self.step {
            Step::Scan(scan) => scan.is_plain,
            Step::Subtables(subtables) => subtables.plans().all(Plan::claims_nothing),
            Step::Values(_) | Step::Computed(_) => true,
            Step::Join(join) => join.left.claims_nothing() && join.right.claims_nothing(),
            Step::Filter(over) => over.input.claims_nothing(),
            Step::Compute(over) => over.input.claims_nothing(),
            Step::Expand(over) => over.input.claims_nothing(),
            Step::ReadAhead(over) => over.input.claims_nothing(),
            _ => false,
        }
    }
}

impl Path {
    pub(crate) fn keys(&self) -> impl Iterator<Item = &Expr> {
        self.spans.iter().flat_map(Span::exprs)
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
