//! Guesses at how many rows a relation has, and what reading them costs.
//!
//! They are crude on purpose. A plan outlives the sizes that it was made for, so they lean towards
//! indexes: a needless index lookup costs a constant factor, and a needless scan has no bound.

use super::path::{self, Candidate, Wish};
use super::{JoinKind, Planner, Relation, Stage, TableSource};
use crate::expr::{Comparison, Expr, Op, SlotSet};

/// A smaller table may be one that has yet to be filled.
const TABLE_ROWS_MIN: f64 = 1000.0;
/// Only what is certain to be a single row is guessed at less.
const SEVERAL: f64 = 2.0;
/// Planning does not yield, so once it has looked at this much it stops comparing.
const EFFORT_MAX: usize = 500_000;
const SEEK_COST: f64 = 2.0;
const LIMIT_ROWS: f64 = 10.0;
const EXPANSION_ROWS: f64 = 100.0;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub rows: f64,
    /// In rows read from a table.
    pub cost: f64,
    pub ordered: bool,
}

pub(super) fn filtered<'a>(rows: f64, conditions: impl IntoIterator<Item = &'a Expr>) -> f64 {
    let share = |condition: &Expr| match condition.as_apply() {
        Some((Op::Compare(Comparison::Equal), _)) => 0.01,
        _ => 0.3,
    };
    (rows * conditions.into_iter().map(share).product::<f64>()).max(rows.min(SEVERAL))
}

impl Candidate {
    pub(super) fn estimate(&self, conditions: &[Expr]) -> Estimate {
        let read = if self.pointed { self.rows } else { self.rows.max(SEVERAL) };
        let unsettled = conditions.iter().enumerate().filter(|(at, _)| !self.settled.contains(at));
        let rows = filtered(read, unsettled.map(|(_, condition)| condition));
        Estimate { rows, cost: SEEK_COST + read * self.cost_per_row, ordered: self.ordered }
    }
}

impl Stage {
    pub(super) fn rows_from(&self, input: f64) -> f64 {
        match self {
            Stage::Expand(_) => input * EXPANSION_ROWS,
            Stage::Group(grouping) if grouping.keys.is_empty() => 1.0,
            Stage::Group(_) | Stage::Distinct(_) => (input / 10.0).max(input.min(SEVERAL)),
            Stage::Limit(limit) if limit.count.is_some() => input.min(LIMIT_ROWS),
            _ => input,
        }
    }
}

impl Planner<'_> {
    pub(super) fn is_spent(&self) -> bool {
        self.effort.get() > EFFORT_MAX
    }

    fn defines(&self, relation: &Relation) -> SlotSet {
        let slots = relation.defines();
        self.effort.update(|effort| effort + slots.len());
        slots
    }

    pub(super) fn path(&self, source: &TableSource, conditions: &[Expr], wish: Wish) -> Candidate {
        let rows = self.sizes.map_or(0, |sizes| sizes.size(source.row.table.rows).rows);
        path::choose(source, (rows as f64).max(TABLE_ROWS_MIN), conditions, wish)
    }

    /// One run of `relation` under `conditions`. It takes time in proportion to the relation's
    /// size, because joins within it are not ordered but judged by their cheapest side.
    pub(super) fn estimate(
        &self,
        relation: &Relation,
        conditions: &[Expr],
        wish: Wish,
    ) -> Estimate {
        self.effort.update(|effort| effort + 1 + conditions.len());
        match relation {
            _ if self.is_spent() => {
                Estimate { rows: TABLE_ROWS_MIN, cost: TABLE_ROWS_MIN, ordered: false }
            }
            Relation::Table(source) => self.path(source, conditions, wish).estimate(conditions),
            Relation::Source(source) => {
                let rows = filtered(source.plan.rows, conditions);
                Estimate { rows, cost: source.plan.rows, ordered: wish.order.is_empty() }
            }
            Relation::Filter(input, own) => self.estimate(input, &[own, conditions].concat(), wish),
            Relation::Stage(input, stage) => {
                let defined = self.defines(input);
                let (early, late): (Vec<_>, Vec<_>) =
                    conditions.iter().cloned().partition(|test| stage.lets_through(test, &defined));
                let keeps_order = stage.keeps_order(wish.order);
                let input =
                    self.estimate(input, &early, if keeps_order { wish } else { Wish::default() });
                let rows = stage.rows_from(input.rows);
                let (cost, ordered) = (input.cost + rows, keeps_order && input.ordered);
                Estimate { rows: filtered(rows, &late), cost, ordered }
            }
            Relation::Join { kind, left, right, .. } => {
                let side = |side: &Relation, other: &Relation| {
                    self.estimate(side, &without(conditions, &self.defines(other)), wish)
                };
                let (left, right) = (side(left, right), side(right, left));
                let right_leads = *kind == JoinKind::Inner && right.cost < left.cost;
                let leader = if right_leads { right } else { left };
                let (rows, cost) = (leader.rows * SEVERAL, leader.cost * SEVERAL * SEVERAL);
                Estimate { rows, cost, ordered: leader.ordered && *kind != JoinKind::Full }
            }
        }
    }
}

/// The conditions that read none of `slots`.
pub(super) fn without(conditions: &[Expr], slots: &SlotSet) -> Vec<Expr> {
    conditions.iter().filter(|condition| !condition.reads_any(slots)).cloned().collect()
}
