//! Guesses at how many rows a relation has, and what reading them costs.
//!
//! They are crude on purpose. A plan outlives the sizes that it was made for, so they lean towards
//! indexes: a needless index lookup costs a constant factor, and a needless scan has no bound.

use std::sync::Arc;

use super::path::{self, Candidate, InterestingOrder, Span};
use super::{JoinKind, Planner, Relation, Stage, TableSource};
use crate::expr::{Comparison, Expr, Op, SlotSet};
use crate::statistics::Statistics;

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
    filtered_by(rows, conditions, |_| None)
}

/// `known` gives the share of rows in which an expression has any one value.
fn filtered_by<'a>(
    rows: f64,
    conditions: impl IntoIterator<Item = &'a Expr>,
    known: impl Fn(&Expr) -> Option<f64>,
) -> f64 {
    let share = |condition: &Expr| match condition.as_apply() {
        Some((Op::Compare(Comparison::Equal), sides)) => {
            sides.iter().find_map(&known).unwrap_or(0.01)
        }
        Some((Op::In, [tested, list @ ..])) if let Some(share) = known(tested) => {
            (share * list.len() as f64).min(1.0)
        }
        _ => known(condition).unwrap_or(0.3),
    };
    (rows * conditions.into_iter().map(share).product::<f64>()).max(rows.min(SEVERAL))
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

    pub(super) fn path(
        &self,
        source: &TableSource,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Candidate {
        path::choose(source, (self.rows(source) as f64).max(TABLE_ROWS_MIN), conditions, wish)
    }

    fn rows(&self, source: &TableSource) -> i64 {
        self.knowledge.map_or(0, |(kv, _)| kv.size(source.row.table.rows).rows)
    }

    fn statistics(&self, source: &TableSource) -> Option<Arc<Statistics>> {
        let (table, rows) = (&source.row.table, self.rows(source));
        let known = self.knowledge?.1.statistics(table.rows).filter(|it| it.fit(rows));
        if known.is_none() && self.is_ordering.get() {
            self.unsampled.borrow_mut().insert(table.oid);
        }
        known
    }

    /// A sample has no say in the choice of a path. It knows the usual value, and an index is often
    /// there for a rare one.
    pub(super) fn estimate_path(
        &self,
        source: &TableSource,
        chosen: &Candidate,
        conditions: &[Expr],
    ) -> Estimate {
        let (row, path) = (&source.row, &chosen.path);
        let statistics = if chosen.pointed { None } else { self.statistics(source) };
        let share = |expr: &Expr| {
            statistics.as_ref()?.share(row.table.columns[row.position(expr.as_slot()?)?].id)
        };
        let shape = source.indexes.iter().find(|shape| Some(shape.position) == path.index);
        let sampled = |span: &Span| span.share(|part| share(&shape?.parts[part]));
        let read = match statistics {
            _ if chosen.pointed => chosen.rows,
            Some(_) if shape.is_none_or(|shape| shape.predicate.is_empty()) => {
                (self.rows(source) as f64 * path.spans.iter().map(sampled).sum::<f64>())
                    .max(SEVERAL)
            }
            _ => chosen.rows.max(SEVERAL),
        };
        let unsettled =
            conditions.iter().enumerate().filter(|(at, _)| !chosen.settled.contains(at));
        let rows = filtered_by(read, unsettled.map(|(_, condition)| condition), share);
        // Reading a whole table locks it whole, however small it is.
        let priced =
            if path.spans.iter().any(Span::is_everything) { read.max(chosen.rows) } else { read };
        Estimate { rows, cost: SEEK_COST + priced * chosen.cost_per_row, ordered: chosen.ordered }
    }

    /// One run of `relation` under `conditions`. It takes time in proportion to the relation's
    /// size, because joins within it are not ordered but judged by their cheapest side.
    pub(super) fn estimate(
        &self,
        relation: &Relation,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Estimate {
        self.effort.update(|effort| effort + 1 + conditions.len());
        match relation {
            _ if self.is_spent() => {
                Estimate { rows: TABLE_ROWS_MIN, cost: TABLE_ROWS_MIN, ordered: false }
            }
            Relation::Table(source) => {
                self.estimate_path(source, &self.path(source, conditions, wish), conditions)
            }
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
                let input = self.estimate(
                    input,
                    &early,
                    if keeps_order { wish } else { InterestingOrder::default() },
                );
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
