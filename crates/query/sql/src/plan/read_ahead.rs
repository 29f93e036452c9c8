//! Which lookups can be announced for many outer rows at once: a batched key access join.

use std::sync::Arc;

use rookery_value::Type;

use super::{Contention, Lookup, Over, Path, Plan, Planner, Scan, Span, Step};
use crate::expr::{Expr, Op, Slot, SlotSet, Yield};

/// They are computed once more for each lookup that depends on them.
const CONDITIONS_MAX: usize = 4;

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

    /// [`Plan::filter`], with the lookups of the conditions announced. `input` must not be volatile, and fills `own`.
    pub(super) fn filter_ahead(
        &self,
        input: Plan,
        conditions: Vec<Expr>,
        (own, needed): (&SlotSet, &SlotSet),
    ) -> Plan {
        if !self.claims.is_empty() || conditions.iter().any(Expr::is_volatile) {
            return input.filter(conditions);
        }
        let (looking, others): (Vec<_>, _) =
            conditions.into_iter().partition(|it| Lookup::depends_on(it, own));
        let mut needed = needed.clone();
        looking.iter().for_each(|condition| condition.add_slots(&mut needed));
        let carried = Vec::from_iter(&needed & own);
        looking.into_iter().fold(input.filter(others), |plan, condition| {
            self.read_ahead(plan, Lookup::within(&condition), &carried).filter(vec![condition])
        })
    }
}

impl Plan {
    /// The scan that each of its runs begins with, if that depends on the run. `count` limits the rows that are asked of it.
    pub(super) fn first_lookup(&self, count: Option<Expr>) -> Option<Lookup> {
        let (scan, count) = self.opening_scan(count.as_ref())?;
        let varies = scan.path.keys().any(|key| !key.slots().is_empty());
        let is_only_preloaded = !scan.is_plain;
        varies.then(|| Lookup {
            scan: scan.clone(),
            count: count.cloned(),
            is_only_preloaded,
            unless: Vec::new(),
        })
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
            Step::Append(append) => append.arms.first()?.plan.opening_scan(count),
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
        Some(Expr::constant(1.into(), Type::Int8))
    }

    /// Whether computing `expr` makes one whose key reads any of `slots`.
    pub(super) fn depends_on(expr: &Expr, slots: &SlotSet) -> bool {
        Lookup::within(expr).iter().any(|it| it.scan.path.keys().any(|key| key.reads_any(slots)))
    }

    /// Those of the subqueries that computing `expr` may run.
    pub(crate) fn within(expr: &Expr) -> Vec<Lookup> {
        match expr.as_apply().filter(|_| !expr.is_pure() && !expr.is_volatile()) {
            Some((Op::Subquery(subquery), _)) => {
                let count = Lookup::one_row().filter(|_| matches!(subquery.yields, Yield::Exists));
                Vec::from_iter(subquery.plan.first_lookup(count))
            }
            Some((Op::Let(_), [first, ..])) => Lookup::within(first),
            Some((op @ (Op::And | Op::Or | Op::Case | Op::Coalesce), operands)) => {
                Lookup::among_choices(op, operands)
            }
            Some((_, operands)) => operands.iter().flat_map(Lookup::within).collect(),
            None => Vec::new(),
        }
    }

    /// For an op that computes an operand only if the earlier ones have not decided it.
    fn among_choices(op: &Op, operands: &[Expr]) -> Vec<Lookup> {
        let test = |op, operands| Expr::apply(op, operands, Type::Bool);
        let truth = |it: bool| Expr::constant(it.into(), Type::Bool);
        let (mut lookups, mut deciding) = (Vec::new(), Vec::new());
        for (at, operand) in operands.iter().enumerate() {
            let mut unless = deciding.clone();
            match op {
                Op::Case if at % 2 == 1 => {
                    let condition = unless.pop().expect("it came before");
                    unless.push(test(Op::Case, vec![condition, truth(false), truth(true)]));
                }
                Op::And => deciding.push(operand.clone().negated_if(true)),
                Op::Coalesce => deciding.push(test(Op::IsNotNull, vec![operand.clone()])),
                _ => deciding.push(operand.clone()),
            }
            if unless.len() > CONDITIONS_MAX || unless.iter().any(|it| !it.routines().is_empty()) {
                break;
            }
            for mut lookup in Lookup::within(operand) {
                lookup.unless.splice(..0, unless.iter().cloned());
                lookups.extend((lookup.unless.len() <= CONDITIONS_MAX).then_some(lookup));
            }
        }
        lookups
    }
}
