//! An OR whose arms need different indexes: a scan for each arm, and then each row once, by its key.
//!
//! A new row that meets the OR meets an arm, whose scan has locked its place.

use std::sync::Arc;

use rookery_value::Type;

use super::estimate::Estimate;
use super::path::{Candidate, InterestingOrder};
use super::planner::{Demand, Planned};
use super::{Append, Over, Plan, Planner, Query, Step, TableSource};
use crate::expr::{Expr, Op};

const ARMS_MAX: usize = 16;

pub(super) struct Union {
    /// The conditions of each scan.
    arms: Vec<Vec<Expr>>,
    pub estimate: Estimate,
}

impl Planner<'_> {
    /// The best union, if it beats `single`.
    pub(super) fn union(
        &self,
        source: &TableSource,
        single: &Candidate,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Option<Union> {
        if single.pointed || self.is_searched(source) || conditions.iter().any(Expr::is_volatile) {
            return None;
        }
        let open = (0..conditions.len()).filter(|at| !single.narrowing.contains(at));
        let unions = open.filter_map(|at| self.union_of(source, conditions, at));
        let best = unions.min_by(|a, b| a.estimate.cost.total_cmp(&b.estimate.cost))?;
        let single = self.deciding(|| self.estimate_path(source, single, conditions, wish));
        self.dice.or(best.estimate.cost_in_order() < single.cost_in_order()).then_some(best)
    }

    fn union_of(&self, source: &TableSource, conditions: &[Expr], or: usize) -> Option<Union> {
        let (Op::Or, arms) = conditions[or].as_apply()? else { return None };
        if arms.len() > ARMS_MAX || self.is_spent() {
            return None;
        }
        self.effort.update(|effort| effort + arms.len() * conditions.len());
        let with_path = |arm: &Expr| {
            let terms = arm.conjuncts();
            let all = [&terms, &conditions[..or], &conditions[or + 1..]].concat();
            let path = self.path(source, &all, InterestingOrder::default());
            path.narrowing.iter().any(|&at| at < terms.len()).then_some((all, path))
        };
        let arms: Vec<_> = arms.iter().map(with_path).collect::<Option<_>>()?;
        let estimates = arms.iter().map(|(all, path)| {
            self.deciding(|| self.estimate_path(source, path, all, InterestingOrder::default()))
        });
        let (rows, cost) = estimates.fold((0.0, 0.0), |sum, it| (sum.0 + it.rows, sum.1 + it.cost));
        let estimate =
            Estimate { rows, cost, ordered: false, is_single: false, share_overrun: 0.0 };
        Some(Union { arms: arms.into_iter().map(|it| it.0).collect(), estimate })
    }

    pub(super) fn unite(&mut self, source: &TableSource, union: Union, demand: Demand) -> Planned {
        let mut needed = demand.needed;
        needed.insert(source.row.key());
        let arm = |conditions: Vec<Expr>| {
            let path = self.path(source, &conditions, InterestingOrder::default());
            let demand = Demand { conditions, needed: needed.clone(), ..Demand::default() };
            let plan = self.scan(source, path, demand).plan;
            Query { plan, outputs: Vec::new(), is_volatile_within: false }
        };
        let (arms, rows) =
            (union.arms.into_iter().map(arm).collect(), union.estimate.planned_rows());
        let input = Plan {
            step: Step::Append(Arc::new(Append { arms, slots: Vec::new(), order: Vec::new() })),
            rows,
        };
        let task = vec![Expr::slot(source.row.key(), Type::Bytea)];
        let carried = needed.intersection(&source.row.slots()).copied().collect();
        let step = Step::Distinct(Arc::new(Over { input, task, carried }));
        Planned { plan: Plan { step, rows }, ordered: false }
    }
}
