//! VALUES, UNION, INTERSECT and EXCEPT: rows from several places, brought to common types.

use std::sync::Arc;

use rookery_syntax::ast::{Node, SelectStmt, SetOperation};
use rookery_value::{Result, SqlState};

use super::output::refuse_if_too_wide;
use super::scope::Lockable;
use super::select::{Select, comparable};
use super::{Binder, Clause, fault};
use crate::expr::{Expr, Slot, SlotSet};
use crate::plan::{Append, Combine, Output, Plan, Query, Relation, Source, Stage, Step, Values};
use crate::tree::{self, each};

const REPLANNED_ARMS_MAX: usize = 32;

impl Binder<'_> {
    pub(super) fn values(&mut self, lists: &[Node]) -> Result<Select> {
        let (mut columns, mut free, volatiles) =
            (Vec::<Vec<Expr>>::new(), SlotSet::new(), self.volatiles);
        for list in each!(List in lists) {
            refuse_if_too_wide(list.items.len())?;
            let row = self.in_clause(Clause::Values, |binder| binder.bind_all(&list.items))?;
            if !columns.is_empty() && columns.len() != row.len() {
                let location = row.first().map_or(-1, |expr| expr.location);
                return fault(
                    SqlState::SYNTAX_ERROR,
                    location,
                    "VALUES lists must all be the same length",
                );
            }
            columns.resize(row.len(), Vec::new());
            row.iter().for_each(|expr| expr.add_slots(&mut free));
            columns.iter_mut().zip(row).for_each(|(column, expr)| column.push(expr));
        }
        let (mut rows, mut outputs) = (vec![Vec::new(); lists.len()], Vec::new());
        for (column, number) in columns.into_iter().zip(1..) {
            let column = self.unify("VALUES", column)?;
            let name = format!("column{number}");
            outputs.push(Output { name, expr: Expr::null_like(&column), origin: None });
            rows.iter_mut().zip(column).for_each(|(row, expr)| row.push(expr));
        }
        let step = |slots| Step::Values(Arc::new(Values { rows, slots }));
        Ok(self.source(outputs, lists.len() as f64, free, self.volatiles > volatiles, step))
    }

    pub(super) fn set_operation(&mut self, select: &SelectStmt) -> Result<Select> {
        let (op, all, volatiles) = (select.op(), select.all, self.volatiles);
        let title = match op {
            SetOperation::SetopIntersect => "INTERSECT",
            SetOperation::SetopExcept => "EXCEPT",
            _ => "UNION",
        };
        let bind_arm = |(position, arm)| {
            let may_recur = op == SetOperation::SetopUnion
                || !all && (position == 0 || op == SetOperation::SetopIntersect);
            self.refusing_recursion((!may_recur).then_some(title), |binder| binder.select(arm))
        };
        let mut arms =
            arms(select)?.into_iter().enumerate().map(bind_arm).collect::<Result<Vec<_>>>()?;
        let outputs = self.unify_arms(title, &mut arms)?;
        if !all || op != SetOperation::SetopUnion {
            outputs.iter().try_for_each(|output| comparable(output.expr.clone()).map(drop))?;
        }
        let is_open = op == SetOperation::SetopUnion
            && arms.len() <= REPLANNED_ARMS_MAX
            && self.volatiles == volatiles
            && !arms.iter().any(|arm| arm.relation.is_volatile());
        let meanings = arms.iter().filter(|_| is_open);
        let meanings = meanings.map(|arm| (arm.relation.clone(), arm.outputs.clone())).collect();
        let (mut arms, free) = self.plan_arms(arms);
        let rows = arms.iter().map(|arm| arm.plan.rows).sum();
        let step = |slots| match op {
            SetOperation::SetopUnion => {
                Step::Append(Arc::new(Append { arms, slots, order: Vec::new() }))
            }
            _ => {
                let (right, left) = (arms.remove(1), arms.remove(0));
                let intersect = op == SetOperation::SetopIntersect;
                Step::Combine(Arc::new(Combine { left, right, intersect, all, slots }))
            }
        };
        let mut combined = self.source(outputs, rows, free, self.volatiles > volatiles, step);
        if let Relation::Source(source) = &mut combined.relation {
            Arc::get_mut(source).expect("it was just made").arms = meanings;
        }
        if op == SetOperation::SetopUnion && !all {
            let keys = combined.outputs.iter().map(|output| output.expr.clone()).collect();
            combined.relation = combined.relation.then(Stage::Distinct(keys));
        }
        Ok(combined)
    }

    /// Casts the outputs of the arms to common types. Gives the names and types of the whole.
    pub(super) fn unify_arms(&mut self, title: &str, arms: &mut [Select]) -> Result<Vec<Output>> {
        let width = arms[0].outputs.len();
        if let Some(odd) = arms.iter().find(|arm| arm.outputs.len() != width) {
            let location = odd.outputs.first().map_or(-1, |output| output.expr.location);
            let message = format!("each {title} query must have the same number of columns");
            return fault(SqlState::SYNTAX_ERROR, location, message);
        }
        let mut outputs = Vec::with_capacity(width);
        for position in 0..width {
            let column = arms.iter().map(|arm| arm.outputs[position].expr.clone()).collect();
            let column = self.unify(title, column)?;
            let name = arms[0].outputs[position].name.clone();
            outputs.push(Output { name, expr: Expr::null_like(&column), origin: None });
            arms.iter_mut().zip(column).for_each(|(arm, expr)| arm.outputs[position].expr = expr);
        }
        Ok(outputs)
    }

    pub(super) fn plan_arms(&mut self, arms: Vec<Select>) -> (Vec<Query>, SlotSet) {
        let (queries, frees): (_, Vec<_>) =
            arms.into_iter().map(|arm| self.plan_select(arm)).unzip();
        (queries, frees.into_iter().flatten().collect())
    }

    /// A relation that is one planned step. It fills new slots, named and typed as `outputs` are.
    pub(super) fn source(
        &mut self,
        mut outputs: Vec<Output>,
        rows: f64,
        free: SlotSet,
        volatile: bool,
        step: impl FnOnce(Vec<Slot>) -> Step,
    ) -> Select {
        let slots: Vec<_> = outputs.iter().map(|_| self.new_slot()).collect();
        outputs
            .iter_mut()
            .zip(&slots)
            .for_each(|(output, &slot)| output.expr = output.expr.in_slot(slot));
        let defines = slots.iter().copied().collect();
        let source = Source {
            plan: Plan { step: step(slots), rows },
            defines,
            free,
            volatile,
            arms: Vec::new(),
        };
        Select {
            relation: Relation::Source(Arc::new(source)),
            outputs,
            lockable: Lockable::default(),
        }
    }
}

/// The two arms of a set operation, or all those of a chain of like unions.
fn arms(select: &SelectStmt) -> Result<Vec<&SelectStmt>> {
    let continues = |left: &SelectStmt| {
        [left.op(), select.op()] == [SetOperation::SetopUnion; 2]
            && left.all == select.all
            && !has_own_clauses(left)
            && left.with_clause.is_none()
    };
    let (mut arms, mut link) = (Vec::new(), select);
    loop {
        arms.push(tree::given(link.rarg.as_deref())?);
        link = tree::given(link.larg.as_deref())?;
        if !continues(link) {
            arms.push(link);
            arms.reverse();
            return Ok(arms);
        }
    }
}

/// Whether anything is done to a set operation's rows afterwards.
pub(super) fn has_own_clauses(select: &SelectStmt) -> bool {
    !select.sort_clause.is_empty()
        || !select.locking_clause.is_empty()
        || select.limit_count.is_some()
        || select.limit_offset.is_some()
}
