//! GROUP BY, and the rule that what comes after it may use only what a group has one of.

use rookery_syntax::ast::{CoercionForm, Node, NodeEnum};
use rookery_value::{Result, SqlState};

use super::call::expand;
use super::grouping_sets::{GroupBy, is_constant};
use super::scope::{Item, Scope};
use super::select::{Projection, comparable};
use super::{Binder, Clause, fault};
use crate::expr::{Expr, Op, Slot, SlotSet};
use crate::plan::{Grouping, Output, Relation, Stage, Window};

impl Binder<'_> {
    pub(super) fn group_keys(
        &mut self,
        nodes: &[Node],
        outputs: &mut [Output],
    ) -> Result<Vec<Expr>> {
        let mut keys = Vec::new();
        for node in nodes {
            match &node.node {
                Some(NodeEnum::RowExpr(row))
                    if row.row_format() == CoercionForm::CoerceImplicitCast =>
                {
                    keys.extend(self.group_keys(&row.args, outputs)?);
                }
                _ => {
                    keys.push(comparable(self.key(node, Clause::GroupBy, "GROUP BY", outputs)?)?)
                }
            }
            super::output::refuse_if_too_wide(keys.len())?;
        }
        if let Some(key) = keys.iter().find(|key| self.scope().reads_aggregate(key)) {
            let message = "aggregate functions are not allowed in GROUP BY";
            return fault(SqlState::GROUPING_ERROR, key.location, message);
        }
        if let Some(key) = keys.iter().find(|key| self.scope().reads_window(key)) {
            let message = "window functions are not allowed in GROUP BY";
            return fault(SqlState::WINDOWING_ERROR, key.location, message);
        }
        Ok(keys)
    }

    pub(super) fn group(
        &mut self,
        input: Relation,
        mut clause: GroupBy,
        mut having: Option<Expr>,
        projection: &mut Projection,
    ) -> Result<Relation> {
        let (groupings, is_plain) = (self.grouping_values(&clause)?, clause.is_plain());
        let keys = &mut clause.keys;

        // The set-returning functions that the keys read must run before the grouping.
        let mut read: SlotSet = keys.iter().flat_map(Expr::slots).collect();
        let mut early = Vec::new();
        let sets = &mut self.scope_mut().sets;
        while let Some(last) = sets.iter().rposition(|set| read.contains(&set.slots[0])) {
            early.insert(0, sets.remove(last));
            early[0].arguments.iter().for_each(|argument| argument.add_slots(&mut read));
        }
        let input = expand(input, early);

        let mut ungrouped = input.defines();
        let pinned = self.pin(keys, projection, |key| !is_plain && is_constant(key));
        // A key may also be a part of what is computed from the groups.
        let pairs =
            Vec::from_iter(pinned.iter().map(|(slot, key)| (key.clone(), key.in_slot(*slot))));
        if !pairs.is_empty() {
            let later =
                projection.exprs_mut().chain(&mut having).chain(self.scope_mut().exprs_mut());
            later.for_each(|expr| *expr = expr.replacing(&pairs));
        }
        let scope = self.scope();
        let place_of = |slot: Slot| keys.iter().position(|key| key.as_slot() == Some(slot));
        let is_in_every_set =
            |slot| place_of(slot).is_some_and(|at| clause.sets.iter().all(|set| set.contains(&at)));
        for row in scope.items.iter().filter_map(|item| item.table.as_ref()) {
            let key = row.table.clustered().and_then(|index| index.plain_columns());
            if key.is_some_and(|key| {
                key.iter().all(|&id| is_in_every_set(row.slot(row.table.position(id))))
            }) {
                ungrouped = &ungrouped - &row.slots();
            }
        }
        ungrouped.retain(|&slot| place_of(slot).is_none());
        let check = Check { scope, keys, ungrouped };
        projection.exprs_mut().try_for_each(|expr| check.expr(expr))?;
        let windows = scope.windows.iter().flat_map(Window::exprs);
        let sets = scope.sets.iter().flat_map(|set| &set.arguments);
        having.iter().chain(windows).chain(sets).try_for_each(|expr| check.expr(expr))?;

        let (input, gathered) = (input.compute(pinned), self.scope().aggregate_slots().collect());
        let folds = std::mem::take(&mut self.scope_mut().folds);
        if !is_plain {
            let groups = self.group_by_sets(input, &clause, groupings, &mut having, projection)?;
            return Ok(conclude(groups, folds, having, &gathered));
        }
        let calls = std::mem::take(&mut self.scope_mut().aggregates);
        // With neither keys nor aggregates there is one group, whatever the rows are.
        let input =
            if calls.is_empty() && clause.keys.is_empty() { Relation::unit() } else { input };
        let zeros = groupings.into_iter().map(|(slot, mut values)| (slot, values.remove(0)));
        let groups = input.then(Stage::Group(Grouping { keys: clause.keys, calls }));
        Ok(conclude(groups.compute(zeros.collect()), folds, having, &gathered))
    }
}

/// Computes the tenant's own aggregates, and applies HAVING. One with effects has them also for a group that another aggregate rules out.
fn conclude(
    groups: Relation,
    folds: Vec<(Slot, Expr)>,
    having: Option<Expr>,
    aggregates: &SlotSet,
) -> Relation {
    let Some(effect) = folds.iter().find(|it| it.1.is_volatile()).map(|it| it.1.in_slot(it.0))
    else {
        return groups.compute(folds).filter(having);
    };
    let after_it = |test: Expr| match test.reads_any(aggregates) {
        true => {
            let read = Expr::apply(Op::IsNull, vec![effect.clone()], test.ty);
            Expr::apply(Op::Case, vec![read, test.clone(), test.clone()], test.ty)
        }
        false => test,
    };
    let tests = having.map(|it| it.conjuncts().into_iter().map(after_it).collect());
    groups.compute(folds).filter(tests.map(|it| Expr::junction(Op::And, it)))
}

impl Scope {
    /// Those of its windows and its set-returning functions.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let windows = self.windows.iter_mut().flat_map(Window::exprs_mut);
        windows.chain(self.sets.iter_mut().flat_map(|set| &mut set.arguments))
    }

    pub fn aggregate_slots(&self) -> impl Iterator<Item = Slot> {
        self.aggregates.iter().map(|it| it.0).chain(self.folds.iter().map(|it| it.0))
    }

    pub fn reads_aggregate(&self, expr: &Expr) -> bool {
        expr.reads_any(&self.aggregate_slots().collect())
    }

    pub fn reads_window(&self, expr: &Expr) -> bool {
        let calls = self.windows.iter().flat_map(|window| &window.calls);
        let folds = self.window_folds.iter().map(|it| it.0);
        expr.reads_any(&calls.map(|call| call.slot).chain(folds).collect())
    }

    pub fn reads_set(&self, expr: &Expr) -> bool {
        expr.reads_any(&self.sets.iter().flat_map(|set| &set.slots).copied().collect())
    }

    fn name_of(&self, slot: Slot) -> String {
        let name_in = |item: &Item| {
            let column = item.columns.iter().find(|column| column.expr.as_slot() == Some(slot))?;
            Some(format!("{}.{}", item.name, column.name))
        };
        self.items.iter().find_map(name_in).unwrap_or_else(|| "?column?".to_owned())
    }
}

struct Check<'a> {
    scope: &'a Scope,
    keys: &'a [Expr],
    /// The slots that may differ within a group.
    ungrouped: SlotSet,
}

impl Check<'_> {
    fn expr(&self, expr: &Expr) -> Result<()> {
        if self.keys.contains(expr) {
            return Ok(());
        }
        let message = match (expr.as_slot(), expr.as_apply()) {
            (Some(slot), _) if self.ungrouped.contains(&slot) => format!(
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                self.scope.name_of(slot)
            ),
            (_, Some((Op::Subquery(subquery), _))) => {
                let Some(&slot) = subquery.free.iter().find(|slot| self.ungrouped.contains(slot))
                else {
                    return Ok(());
                };
                let name = self.scope.name_of(slot);
                format!("subquery uses ungrouped column \"{name}\" from outer query")
            }
            (_, Some((_, operands))) => {
                return operands.iter().try_for_each(|operand| self.expr(operand));
            }
            (_, None) => return Ok(()),
        };
        fault(SqlState::GROUPING_ERROR, expr.location, message)
    }
}
