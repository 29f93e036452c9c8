//! Which order a stage asks of its input: interesting orders, as in System R.
//!
//! Under a LIMIT, a sort may ask for only its first keys and sort their ties (an incremental sort),
//! and a grouping passes on an order that cannot tell a group's rows apart.

use std::sync::Arc;

use super::path::InterestingOrder;
use super::{Choice, Consumer, Grouping, Plan, Planner, Relation, SortKey, Stage, Step};
use crate::expr::{Expr, Slot};

const PREFIXES_TRIED_MAX: usize = 3;

impl Planner<'_> {
    /// Also says whether rows that come in that order go out in the one that is wished for `above`.
    pub(super) fn wish_below<'w>(
        &self,
        input: &Relation,
        stage: &'w Stage,
        conditions: &[Expr],
        above: InterestingOrder<'w>,
    ) -> (InterestingOrder<'w>, bool) {
        let wish = match stage {
            _ if stage.keeps_order(above.order) => return (above, true),
            Stage::Group(grouping) if above.limit.is_some() && grouping.can_keep(above.order) => {
                let wish = self.with_ties(input, conditions, above, |limit, ties| limit * ties);
                return (wish.unwrap_or_default(), wish.is_some());
            }
            Stage::Sort(order) => {
                self.sort_wish(input, conditions, InterestingOrder { order, ..above })
            }
            Stage::Window(window) if window.can_stream() && stage.gives_order(above.order) => {
                InterestingOrder { order: &[], ..above }
            }
            Stage::Limit(limit) => InterestingOrder {
                order: &[],
                limit: limit.count.as_ref().map(|_| self.wanted(limit)),
            },
            _ => InterestingOrder::default(),
        };
        (wish, false)
    }

    fn sort_wish<'w>(
        &self,
        input: &Relation,
        conditions: &[Expr],
        whole: InterestingOrder<'w>,
    ) -> InterestingOrder<'w> {
        let longest = whole.order.len().saturating_sub(1).min(PREFIXES_TRIED_MAX);
        // A scan that claims rows must know whether a sort will hold them back.
        let may_be_incremental = longest > 0 && whole.limit.is_some() && self.claims.is_empty();
        if !may_be_incremental || self.estimate(input, conditions, whole).ordered {
            return whole;
        }
        let mut prefixes = (1..=longest)
            .rev()
            .map(|keys| InterestingOrder { order: &whole.order[..keys], ..whole });
        let worthwhile = |wish| self.with_ties(input, conditions, wish, |limit, ties| limit + ties);
        prefixes.find_map(worthwhile).unwrap_or(whole)
    }

    /// For a step that must read all the rows that tie in `wish`: the same with its limit `widened` by
    /// their number, if the input can be had so, and that beats reading all of it.
    fn with_ties<'w>(
        &self,
        input: &Relation,
        conditions: &[Expr],
        wish: InterestingOrder<'w>,
        widened: impl Fn(f64, f64) -> f64,
    ) -> Option<InterestingOrder<'w>> {
        if !input.has_index_on(&wish.order[0].expr) {
            return None;
        }
        self.deciding(|| {
            let all = self.estimate(input, conditions, InterestingOrder::default());
            let ties = all.rows * self.share_alike(input, wish.order.iter().map(|key| &key.expr));
            let wish =
                InterestingOrder { limit: Some(widened(wish.limit?, ties.max(1.0))), ..wish };
            let first = self.estimate(input, conditions, wish);
            (first.ordered && first.cost <= all.cost + all.rows).then_some(wish)
        })
    }
}

impl Grouping {
    /// A column that is no key can be named above a grouping only if the keys determine it.
    fn can_keep(&self, order: &[SortKey]) -> bool {
        let is_shared = |expr: &Expr| {
            self.keys.contains(expr)
                || expr.as_slot().is_some_and(|slot| self.calls.iter().all(|call| call.0 != slot))
        };
        !self.keys.is_empty() && !order.is_empty() && order.iter().all(|key| is_shared(&key.expr))
    }

    /// Those of its keys by which `input` happens to be sorted.
    pub(super) fn presorted_in(&self, input: &Plan) -> Vec<Expr> {
        let key = |slot| self.keys.iter().find(|key| key.as_slot() == Some(slot)).cloned();
        input.sorted_by().into_iter().map_while(key).collect()
    }
}

impl Plan {
    /// A sort keeps ties in the order that they came in. If it has the primary key there are none, so any order will do.
    pub(super) fn note_sort(&mut self, keys: &[SortKey]) {
        let Step::Scan(scan) = &mut self.step else { return };
        let table = &*scan.row.table;
        let is_key =
            |id| keys.iter().any(|it| it.expr.as_slot() == Some(scan.row.slot(table.position(id))));
        let is_total = table
            .clustered()
            .is_some_and(|it| it.parts.iter().all(|part| part.column().is_some_and(is_key)));
        if is_total && !keys.iter().map(|key| &key.expr).chain(&scan.filter).any(Expr::is_volatile)
        {
            Arc::make_mut(scan).consumer = Consumer::Unordered;
        }
    }

    fn sorted_by(&self) -> Vec<Slot> {
        match &self.step {
            Step::Scan(scan) => {
                let table = &*scan.row.table;
                let index = scan.path.index.map(|at| &table.indexes[at]).or(table.clustered());
                let fixed = match &scan.path.spans[..] {
                    [span] => span
                        .equal
                        .iter()
                        .take_while(|it| matches!(it, Choice::One(_) | Choice::Null))
                        .count(),
                    _ => 0,
                };
                let parts = index.into_iter().flat_map(|index| index.key_parts()).skip(fixed);
                parts
                    .map_while(|part| Some(scan.row.slot(table.position(part.column()?))))
                    .collect()
            }
            Step::Join(join) if join.sorts_for.is_none() => join.left.sorted_by(),
            Step::Filter(over) => over.input.sorted_by(),
            Step::Compute(over) => over.input.sorted_by(),
            Step::ReadAhead(over) => over.input.sorted_by(),
            _ => Vec::new(),
        }
    }
}
