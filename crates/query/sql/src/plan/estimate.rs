//! Guesses at how many rows a relation has, and what reading them costs.
//!
//! A plan outlives the sizes that it was made for, so they lean towards
//! indexes: a needless index lookup costs a constant factor, and a needless scan has no bound.

use rookery_kv::IndexId;

use super::feedback::PathId;
use super::path::{self, Candidate, EQUAL_SHARE, InterestingOrder};
use super::selectivity::{LIMIT_ROWS, Selectivity, UNKNOWN_SHARE};
use super::{JoinKind, Planner, Relation, Stage, TableSource, Watch};
use crate::expr::{Comparison, Expr, Op, SlotSet};

/// A smaller table may be one that has yet to be filled.
const TABLE_ROWS_MIN: f64 = 1000.0;
/// Only what is certain to be a single row is guessed at less.
const SEVERAL: f64 = 2.0;
/// Planning does not yield, so once it has looked at this much it stops comparing.
const EFFORT_MAX: usize = 500_000;
const SEEK_COST: f64 = 2.0;
/// In a smaller table, the sample has no say in the choice of a path.
const WEIGHED_ROWS_MIN: f64 = 64.0;
/// Reading a whole table locks it whole. So a row of it costs nearly as much as one through an index.
const WHOLE_TABLE_COST: f64 = 2.9;
const SORT_COST: f64 = 0.5;
const EXPANSION_ROWS: f64 = 100.0;

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub rows: f64,
    /// In rows read from a table.
    pub cost: f64,
    pub ordered: bool,
    /// How much of it a run was seen to read, that was expected to stop far earlier.
    pub share_overrun: f64,
}

pub(super) fn filtered<'a>(rows: f64, conditions: impl IntoIterator<Item = &'a Expr>) -> f64 {
    let share = |condition: &Expr| match condition.as_apply() {
        Some((Op::Compare(Comparison::Equal), _)) => EQUAL_SHARE,
        _ => UNKNOWN_SHARE,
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

    /// The best way to the rows that meet all of `conditions`.
    pub(super) fn path(
        &self,
        source: &TableSource,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Candidate {
        let rows = (self.rows(source.row.table.rows) as f64).max(TABLE_ROWS_MIN);
        let mut candidates = path::candidates(source, rows, conditions, wish.order);
        let mut best = path::likeliest(&candidates, wish);
        if candidates[best].is_in_doubt_among(&candidates, wish) && !self.is_spent() {
            self.effort.update(|effort| effort + candidates.len() * conditions.len());
            let selectivity = self.selectivity(source, true);
            let cost = |it| self.cost(source, &selectivity, it, conditions, wish);
            // Even without statistics, since this is what puts the questions.
            let costs = Vec::from_iter(candidates.iter().map(cost));
            if selectivity.statistics.is_some() && selectivity.rows >= WEIGHED_ROWS_MIN {
                best = (0..costs.len()).fold(best, |a, b| if costs[b] < costs[a] { b } else { a });
            }
        }
        candidates.swap_remove(best)
    }

    pub(super) fn rows(&self, index: IndexId) -> i64 {
        self.knowledge.map_or(0, |(kv, _)| kv.size(index).rows)
    }

    fn overrun(&self, source: &TableSource, candidate: &Candidate) -> f64 {
        let rows = self.evidence.overruns.get(&PathId::of(source, &candidate.path));
        rows.map_or(0.0, |&rows| rows as f64)
    }

    /// The rows on a path, and the share of them that meets the other conditions.
    fn measure(
        &self,
        source: &TableSource,
        selectivity: &Selectivity,
        candidate: &Candidate,
        conditions: &[Expr],
    ) -> (f64, f64) {
        let path = &candidate.path;
        let shape = source.indexes.iter().find(|shape| Some(shape.position) == path.index);
        let is_left = |(at, condition): &(usize, &Expr)| {
            !candidate.narrowing.contains(at)
                && shape.is_none_or(|shape| !shape.predicate.contains(condition))
        };
        let left = conditions.iter().enumerate().filter(is_left).map(|(_, condition)| condition);
        let entries = selectivity.entries(shape, &path.spans);
        let entries = if selectivity.statistics.is_some() { entries } else { candidate.rows };
        (entries.max(self.overrun(source, candidate)), selectivity.of_all(left))
    }

    /// How many of those rows one run reads.
    fn rows_read(
        &self,
        source: &TableSource,
        candidate: &Candidate,
        (entries, share): (f64, f64),
        wish: InterestingOrder,
    ) -> f64 {
        let Some(wanted) = wish.limit.filter(|_| candidate.ordered) else { return entries };
        // The rows that the filter wants may lie evenly along the order, or all at its far end.
        let wanted = wanted.max(1.0).min(entries);
        let (even, worst) = ((wanted / share).min(entries), wanted + entries * (1.0 - share));
        let passed = even * (worst / even).max(1.0).cbrt();
        passed.max(self.overrun(source, candidate)).min(entries)
    }

    fn cost(
        &self,
        source: &TableSource,
        selectivity: &Selectivity,
        candidate: &Candidate,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> f64 {
        let (entries, share) = self.measure(source, selectivity, candidate, conditions);
        let read = self.rows_read(source, candidate, (entries, share), wish);
        let goes_by_order = read < entries && !wish.order.is_empty();
        let per_row = match candidate.reads_everything() && !goes_by_order {
            true => candidate.cost_per_row.max(WHOLE_TABLE_COST),
            false => candidate.cost_per_row,
        };
        let sorted = if candidate.ordered { 0.0 } else { entries * share };
        read * per_row + sorted * SORT_COST
    }

    /// Notes a path that the plan takes. If its table is in doubt, its runs are to be checked.
    pub(super) fn watch(
        &self,
        source: &TableSource,
        chosen: &Candidate,
        conditions: &[Expr],
        wish: InterestingOrder,
    ) -> Option<Watch> {
        let is_in_doubt = {
            let mut doubts = self.doubts.borrow_mut();
            doubts.reads_range |= !chosen.pointed;
            doubts.reads_everything |= chosen.reads_everything();
            doubts.tables.contains(&source.row.table.oid)
        };
        (is_in_doubt && !chosen.pointed).then(|| {
            let measured =
                self.measure(source, &self.selectivity(source, false), chosen, conditions);
            let expected = self.rows_read(source, chosen, measured, wish);
            Watch::new(&self.feedback, source, &chosen.path, expected)
        })
    }

    pub(super) fn estimate_path(
        &self,
        source: &TableSource,
        chosen: &Candidate,
        conditions: &[Expr],
    ) -> Estimate {
        let (read, rows) = if chosen.pointed {
            let left = conditions.iter().enumerate().filter(|(at, _)| !chosen.settled.contains(at));
            (chosen.rows, filtered(chosen.rows, left.map(|(_, condition)| condition)))
        } else {
            let selectivity = self.selectivity(source, self.is_ordering.get());
            let (entries, share) = self.measure(source, &selectivity, chosen, conditions);
            (entries.max(SEVERAL), (entries * share).max(SEVERAL))
        };
        // Reading a whole table locks it whole, however small it is.
        let priced = if chosen.reads_everything() { read.max(chosen.rows) } else { read };
        let (cost, ordered) = (SEEK_COST + priced * chosen.cost_per_row, chosen.ordered);
        Estimate { rows, cost, ordered, share_overrun: self.overrun(source, chosen) / read }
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
            _ if self.is_spent() => Estimate {
                rows: TABLE_ROWS_MIN,
                cost: TABLE_ROWS_MIN,
                ordered: false,
                share_overrun: 0.0,
            },
            Relation::Table(source) => {
                self.estimate_path(source, &self.path(source, conditions, wish), conditions)
            }
            Relation::Source(source) => {
                let rows = filtered(source.plan.rows, conditions);
                Estimate {
                    rows,
                    cost: source.plan.rows,
                    ordered: wish.order.is_empty(),
                    share_overrun: 0.0,
                }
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
                Estimate { rows: filtered(rows, &late), cost, ordered, ..input }
            }
            Relation::Join { kind, left, right, .. } => {
                let side = |side: &Relation, other: &Relation| {
                    self.estimate(side, &without(conditions, &self.defines(other)), wish)
                };
                let (left, right) = (side(left, right), side(right, left));
                let right_leads = *kind == JoinKind::Inner && right.cost < left.cost;
                let leader = if right_leads { right } else { left };
                let (rows, cost) = (leader.rows * SEVERAL, leader.cost * SEVERAL * SEVERAL);
                Estimate {
                    rows,
                    cost,
                    ordered: leader.ordered && *kind != JoinKind::Full,
                    ..leader
                }
            }
        }
    }
}

/// The conditions that read none of `slots`.
pub(super) fn without(conditions: &[Expr], slots: &SlotSet) -> Vec<Expr> {
    conditions.iter().filter(|condition| !condition.reads_any(slots)).cloned().collect()
}
