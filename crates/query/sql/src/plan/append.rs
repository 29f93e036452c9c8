//! Taking conditions and an order into the arms of a UNION, as for a view over several tables.
//!
//! The arms were planned when they were bound. They are planned again if there is something to take in.

use std::sync::Arc;

use super::estimate::{Estimate, filtered};
use super::path::InterestingOrder;
use super::planner::{Demand, Planned};
use super::{Append, Output, Plan, Planner, Query, Relation, SortKey, Source, Step};
use crate::expr::{Expr, Slot};

/// One arm, with the demands on the whole in its own terms.
struct Arm<'s> {
    relation: Relation,
    outputs: &'s [Output],
    order: Vec<SortKey>,
}

/// The arms, the slots that they fill, and the conditions that stay above them.
type Pushed<'s> = (Vec<Arm<'s>>, &'s [Slot], Vec<Expr>);

impl Planner<'_> {
    fn push<'s>(
        &self,
        source: &'s Source,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Option<Pushed<'s>> {
        let Step::Append(append) = &source.plan.step else { return None };
        let within = |outputs: &[Output], expr: &Expr| {
            self.effort.update(|effort| effort + expr.size() as usize);
            let read = expr.slots();
            let pairs = append.slots.iter().zip(outputs).filter(|it| read.contains(it.0));
            expr.replacing(&Vec::from_iter(
                pairs.map(|(&slot, it)| (it.expr.in_slot(slot), it.expr.clone())),
            ))
        };
        let may_enter = |expr: &Expr| {
            !expr.is_volatile() && source.arms.iter().all(|arm| within(&arm.1, expr).is_pure())
        };
        if source.arms.is_empty() || self.is_spent() {
            return None;
        }
        let (pushed, rest): (Vec<_>, Vec<_>) = conditions.iter().cloned().partition(may_enter);
        let merges = wish.limit.is_some() && wish.order.iter().all(|key| may_enter(&key.expr));
        let order = if merges { wish.order } else { &[] };
        let arms = source.arms.iter().map(|(relation, outputs)| {
            let pushed = pushed.iter().map(|it| within(outputs, it)).collect();
            let order =
                order.iter().map(|key| SortKey { expr: within(outputs, &key.expr), ..*key });
            let relation = self.simplified(Relation::Filter(Box::new(relation.clone()), pushed));
            // A key that is the same for all of an arm's rows asks nothing of it.
            Arm {
                relation,
                outputs,
                order: order.filter(|key| !key.expr.slots().is_empty()).collect(),
            }
        });
        (pushed.len() + order.len() > 0).then(|| (arms.collect(), &append.slots[..], rest))
    }

    pub(super) fn estimate_arms(
        &self,
        source: &Source,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Option<Estimate> {
        let (arms, _, rest) = self.push(source, conditions, wish)?;
        let merges = arms.iter().any(|arm| !arm.order.is_empty());
        let mut sum = Estimate {
            rows: 0.0,
            cost: 0.0,
            ordered: merges,
            is_single: false,
            share_overrun: 0.0,
        };
        for Arm { relation, order, .. } in &arms {
            let each = self.estimate(
                relation,
                &[],
                InterestingOrder { order, limit: wish.limit.filter(|_| merges) },
            );
            if merges && !each.ordered {
                return self.estimate_arms(source, conditions, InterestingOrder::default());
            }
            (sum.rows, sum.cost) = (sum.rows + each.rows, sum.cost + each.cost);
        }
        Some(Estimate { rows: filtered(sum.rows, &rest), ..sum })
    }

    pub(super) fn meet_in_arms(&mut self, source: &Source, demand: &Demand) -> Option<Planned> {
        let estimate = self.estimate_arms(source, &demand.conditions, demand.wish)?;
        let wish = if estimate.ordered { demand.wish } else { InterestingOrder::default() };
        let (arms, slots, rest) = self.push(source, &demand.conditions, wish)?;
        let (mut read, mut ordered) = (demand.needed.clone(), estimate.ordered);
        rest.iter()
            .chain(wish.order.iter().map(|key| &key.expr))
            .for_each(|it| it.add_slots(&mut read));
        let arms = Vec::from_iter(arms.into_iter().map(|Arm { relation, outputs, order }| {
            let outputs = slots.iter().zip(outputs).filter(|it| read.contains(it.0));
            let outputs = Vec::from_iter(outputs.map(|it| it.1.clone()));
            let below = Demand {
                needed: outputs.iter().flat_map(|it| it.expr.slots()).collect(),
                wish: InterestingOrder { order: &order, ..wish },
                repeat: demand.repeat.clone(),
                ..Demand::default()
            };
            let planned = self.apart(|planner| planner.meet(relation, below));
            ordered &= planned.ordered || order.is_empty();
            Query { plan: planned.plan, outputs, is_volatile_within: false }
        }));
        let slots = slots.iter().copied().filter(|slot| read.contains(slot)).collect();
        let order = if ordered { wish.order.to_vec() } else { Vec::new() };
        let step = Step::Append(Arc::new(Append { arms, slots, order }));
        Some(Planned { plan: Plan { step, rows: estimate.planned_rows() }.filter(rest), ordered })
    }
}
