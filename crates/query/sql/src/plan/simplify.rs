//! Rewriting conditions before they are planned, so that indexes and joins can use them.
//!
//! - What depends only on parameters is decided: `$1 IS NULL OR shop = $1` becomes `shop = $1`, or nothing. The planner
//!   only asks for such a truth. The statement then has a plan for each set of answers (`crate::variants`).
//! - What all arms of an OR say is also said outside it, as in PostgreSQL's `prepqual.c` and `orclauses.c`.
//! - A full join whose padded rows could not pass becomes a left join, and a row's IN becomes a join.
//!
//! Among conditions NULL is as good as false, so a NOT is moved inward, and none of this is done beneath one.

use rookery_value::{Type, Value};

use super::implication::formulas_of;
use super::path::{Restriction, restriction};
use super::ranking::limited_by_rank;
use super::{Grouping, JoinKind, Plan, Planner, Relation, Stage, Step};
use crate::expr::{Comparison, Expr, Kind, Op, SlotSet, Subquery, Volatility, Yield};

/// Each costs every run of the statement its computation.
const TRUTHS_MAX: usize = 32;
/// Work on pairs is done for no more terms, or tables, than this.
const COMPARED_MAX: usize = 16;
const FACTORED_SIZE_MAX: u32 = 2000;

impl Planner<'_> {
    /// Whether it is true in every run of this plan or in none, if that is known.
    pub(super) fn truth(&self, test: &Expr) -> Option<bool> {
        if let Kind::Constant(value) = &test.kind {
            return Some(matches!(value, Value::Bool(true)));
        }
        if !is_fixed(test) {
            return None;
        }
        let doubts = &mut *self.doubts.borrow_mut();
        if let Some((_, truth)) = doubts.assumed.iter().find(|it| it.0 == *test) {
            return *truth;
        }
        if doubts.truths.len() < TRUTHS_MAX && !doubts.truths.contains(test) {
            doubts.truths.push(test.clone());
        }
        None
    }

    pub(super) fn simplified(&self, relation: Relation) -> Relation {
        let within = |input: Box<Relation>| Box::new(self.simplified(*input));
        match relation {
            Relation::Table(_) | Relation::Source(_) => relation,
            Relation::Stage(input, Stage::Sort(mut keys)) => {
                let formulas = formulas_of(&[&input]);
                keys.iter_mut().for_each(|key| key.expr = self.as_indexed(&key.expr, &formulas));
                let input = within(input);
                if let Relation::Stage(beneath, stage) = &*input {
                    keys.iter_mut()
                        .for_each(|key| key.expr = stage.expose_indexed(&key.expr, beneath));
                }
                Relation::Stage(input, Stage::Sort(keys))
            }
            Relation::Stage(input, Stage::Compute(mut values)) => {
                let formulas = formulas_of(&[&input]);
                values.iter_mut().for_each(|it| it.1 = self.as_indexed(&it.1, &formulas));
                Relation::Stage(within(input), Stage::Compute(values))
            }
            Relation::Stage(input, stage) => Relation::Stage(within(input), stage),
            Relation::Join { kind, left, right, on } => {
                let on = self.conditions(&on, &[&left, &right]);
                Relation::Join { kind, left: within(left), right: within(right), on }
            }
            Relation::Filter(input, conditions) => {
                let mut conditions = self.conditions(&conditions, &[&input]);
                let input = match self.simplified(*input) {
                    input if conditions.iter().any(Expr::is_volatile) => input,
                    table @ Relation::Table(_) => joined_to_rows(table, &mut conditions),
                    input if input.is_volatile() => input,
                    input => {
                        limited_by_rank(without_needless_padding(input, &conditions), &conditions)
                    }
                };
                Relation::Filter(Box::new(input), conditions)
            }
        }
    }

    fn conditions(&self, conditions: &[Expr], inputs: &[&Relation]) -> Vec<Expr> {
        let (terms, formulas) =
            (conditions.iter().flat_map(|it| self.terms(it)), formulas_of(inputs));
        let mut terms = Vec::from_iter(terms.map(|it| self.as_indexed(&it, &formulas)));
        // The others might fail on a row, which PostgreSQL never shows them.
        if terms.iter().any(is_never) {
            return vec![never()];
        }
        if terms.len() <= COMPARED_MAX {
            let all = terms.clone();
            terms
                .retain(|term| !all.iter().any(|other| self.is_tighter(other, term) == Some(true)));
        }
        let derived = Vec::from_iter(terms.iter().flat_map(|term| of_each_table(term, inputs)));
        [terms, derived].concat()
    }

    /// FALSE, if `test` is so for the constants that `stage` computes. As in PostgreSQL, the rows beneath are then not read.
    pub(super) fn refutation(&self, stage: &Stage, test: &Expr) -> Option<Expr> {
        let (Stage::Compute(values), true) = (stage, test.is_pure()) else { return None };
        let read = test.slots();
        let constants =
            values.iter().filter(|(slot, value)| read.contains(slot) && is_fixed(value));
        let pairs = Vec::from_iter(constants.map(|(slot, it)| (it.in_slot(*slot), it.clone())));
        if pairs.is_empty() {
            return None;
        }
        self.terms(&test.replacing(&pairs)).into_iter().find(is_never)
    }

    /// What must all be true for `condition` to be.
    pub(super) fn terms(&self, condition: &Expr) -> Vec<Expr> {
        match (self.truth(condition), condition.as_apply()) {
            (Some(true), _) => Vec::new(),
            (Some(false), _) => vec![never()],
            _ if condition.is_volatile() => vec![condition.clone()],
            _ if self.cannot_hold(condition) => vec![never()],
            (_, Some((Op::And, terms))) => terms.iter().flat_map(|it| self.terms(it)).collect(),
            (_, Some((Op::Not, [test])))
                if let opposite = test.opposite()
                    && opposite != *condition =>
            {
                self.terms(&opposite)
            }
            (_, Some((Op::Compare(Comparison::Equal), [test, value])))
                if test.ty == Type::Bool
                    && test.as_apply().is_some()
                    && self.truth(value) == Some(true) =>
            {
                self.terms(test)
            }
            (_, Some((Op::Or, arms))) if condition.size() <= FACTORED_SIZE_MAX => {
                factored(arms.iter().map(|arm| self.terms(arm)).collect())
            }
            (_, Some((Op::Case, [arms @ .., otherwise]))) => {
                let arms = arms.as_chunks().0.iter().map(|[test, then]| (self.truth(test), then));
                match Vec::from_iter(arms).into_iter().find(|it| it.0 != Some(false)) {
                    Some((None, _)) => vec![condition.clone()],
                    taken => self.terms(taken.map_or(otherwise, |it| it.1)),
                }
            }
            _ => vec![condition.clone()],
        }
    }

    /// Whether some part of it keeps it from being true, whatever the row.
    fn cannot_hold(&self, condition: &Expr) -> bool {
        let is_null = |it: &Expr| is_null(it, &SlotSet::new());
        match condition.as_apply() {
            _ if is_null(condition) => true,
            Some((Op::Not, [test])) if let Some((Op::In, all)) = test.as_apply() => {
                all.iter().any(is_null)
            }
            Some((Op::FieldsAre { null: true }, [row]))
                if let Some((Op::Row { .. }, fields)) = row.as_apply() =>
            {
                let is_given = |it: &Expr| {
                    self.truth(&Expr::apply(Op::IsNotNull, vec![it.clone()], Type::Bool))
                };
                fields.iter().any(|it| is_given(it) == Some(true))
            }
            Some((Op::Subquery(it), _)) => matches!(it.yields, Yield::Exists) && is_empty(&it.plan),
            Some((Op::InSorted { .. }, [_, set]))
                if let Some((Op::Subquery(it), _)) = set.as_apply() =>
            {
                matches!(it.yields, Yield::Set { .. }) && is_empty(&it.plan)
            }
            _ => false,
        }
    }

    /// Of two bounds on the same side of a column.
    fn is_tighter(&self, one: &Expr, other: &Expr) -> Option<bool> {
        let (Op::Compare(_), sides) = one.as_apply().filter(|_| one != other)? else { return None };
        let column = sides.iter().find(|it| it.as_slot().is_some())?;
        let [one, other] = [one, other].map(|it| restriction(it, column, &column.slots()));
        let (less, greater) = match (one?, other?) {
            (Restriction::Lower(one), Restriction::Lower(other)) => (other.value, one.value),
            (Restriction::Upper(one), Restriction::Upper(other)) => (one.value, other.value),
            _ => return None,
        };
        self.truth(&Expr::apply(Op::Compare(Comparison::Less), vec![less, greater], Type::Bool))
    }
}

impl Stage {
    /// `expr`, computing for itself those of the stage's values that an index beneath has.
    pub(super) fn expose_indexed(&self, expr: &Expr, input: &Relation) -> Expr {
        let (Stage::Compute(values), true) = (self, expr.is_pure()) else { return expr.clone() };
        let (read, mut pairs) = (expr.slots(), Vec::new());
        for (slot, value) in values.iter().filter(|it| read.contains(&it.0)) {
            pairs.extend(input.has_index_on(value).then(|| (value.in_slot(*slot), value.clone())));
        }
        if pairs.is_empty() { expr.clone() } else { expr.replacing(&pairs) }
    }
}

/// Whether it depends on parameters alone.
pub(super) fn is_fixed(expr: &Expr) -> bool {
    expr.is_pure() && expr.volatility() == Volatility::Immutable && expr.slots().is_empty()
}

fn never() -> Expr {
    Expr::constant(Value::Bool(false), Type::Bool)
}

pub(super) fn is_never(condition: &Expr) -> bool {
    matches!(condition.kind, Kind::Constant(Value::Bool(false)))
}

/// Whether its conditions leave it no rows. As in PostgreSQL, no side of such a join is read.
pub(super) fn is_refuted(relation: &Relation) -> bool {
    match relation {
        Relation::Filter(input, conditions) => conditions.iter().any(is_never) || is_refuted(input),
        Relation::Join { kind: JoinKind::Inner, left, right, on } => {
            on.iter().any(is_never) || is_refuted(left) || is_refuted(right)
        }
        Relation::Join { kind: JoinKind::Left, left, .. } => is_refuted(left),
        _ => false,
    }
}

fn is_empty(plan: &Plan) -> bool {
    match &plan.step {
        Step::Values(values) => values.rows.is_empty(),
        Step::Filter(it) | Step::Distinct(it) => is_empty(&it.input),
        Step::Compute(it) => is_empty(&it.input),
        Step::Sort(it) => is_empty(&it.input),
        Step::Limit(it) => is_empty(&it.input),
        _ => false,
    }
}

fn any_of(arms: Vec<Vec<Expr>>) -> Expr {
    Expr::junction(Op::Or, arms.into_iter().map(|arm| Expr::junction(Op::And, arm)).collect())
}

/// The terms of an OR, given those of its arms: `(a AND b) OR (a AND c)` is `(b OR c) AND a`.
fn factored(mut arms: Vec<Vec<Expr>>) -> Vec<Expr> {
    arms.retain(|arm| !arm.iter().any(is_never));
    let Some(mut common) = arms.first().cloned() else { return vec![never()] };
    common.retain(|term| arms[1..].iter().all(|arm| arm.contains(term)));
    arms.iter_mut().for_each(|arm| arm.retain(|term| !common.contains(term)));
    let rest = (!arms.iter().any(Vec::is_empty)).then(|| any_of(arms));
    rest.into_iter().chain(common).collect()
}

/// What an OR over several tables says of each alone. Only tests that cannot fail on a row are taken out of their place.
fn of_each_table(condition: &Expr, inputs: &[&Relation]) -> Vec<Expr> {
    let is_small = condition.size() <= FACTORED_SIZE_MAX && !condition.is_volatile();
    let Some((Op::Or, arms)) = condition.as_apply().filter(|_| is_small) else { return Vec::new() };
    let (read, mut tables) = (condition.slots(), Vec::new());
    for input in inputs {
        input.walk(&mut |part| match part {
            Relation::Table(it) if it.row.columns_in(&read).next().is_some() => tables.push(it),
            _ => {}
        });
    }
    let of_table = |own: SlotSet| {
        let is_plain = |it: &Expr| match it.as_slot() {
            Some(slot) => own.contains(&slot),
            None => it.is_pure() && it.slots().is_empty(),
        };
        let is_own = |term: &Expr| match term.as_apply() {
            Some((Op::Compare(_) | Op::In | Op::IsNull, sides)) => {
                term.reads_any(&own) && sides.iter().all(is_plain)
            }
            _ => false,
        };
        let arms = Vec::from_iter(
            arms.iter().map(|it| Vec::from_iter(it.conjuncts().into_iter().filter(is_own))),
        );
        (!arms.iter().any(Vec::is_empty)).then(|| any_of(arms))
    };
    let is_join = (2..=COMPARED_MAX).contains(&tables.len());
    tables.iter().filter(|_| is_join).filter_map(|it| of_table(it.row.slots())).collect()
}

/// `(a, b) IN (SELECT x, y ...)` as a join with the distinct pairs, which can then be looked up by both columns.
fn joined_to_rows(table: Relation, conditions: &mut Vec<Expr>) -> Relation {
    let as_join = |(at, condition): (usize, &Expr)| {
        let (Op::InSorted { row: true }, [tested, set]) = condition.as_apply()? else {
            return None;
        };
        let (Op::Subquery(subquery), _) = set.as_apply()? else { return None };
        let Subquery { yields: Yield::Set { item, .. }, relation: Some(relation), free, .. } =
            &**subquery
        else {
            return None;
        };
        let ((Op::Row { .. }, keys), (Op::Row { .. }, columns)) =
            (item.as_apply()?, tested.as_apply()?)
        else {
            return None;
        };
        let is_plain =
            free.is_empty() && item.is_pure() && columns.iter().all(|it| it.as_slot().is_some());
        is_plain.then(|| {
            let on =
                keys.iter().zip(columns).map(|(key, column)| super::semi_join::equal(key, column));
            let distinct = Stage::Group(Grouping { keys: keys.to_vec(), calls: Vec::new() });
            (at, relation.clone().then(distinct), on.collect())
        })
    };
    let Some((at, rows, on)) = conditions.iter().enumerate().find_map(as_join) else {
        return table;
    };
    conditions.remove(at);
    table.join(JoinKind::Inner, rows, on)
}

fn without_needless_padding(join: Relation, conditions: &[Expr]) -> Relation {
    let Relation::Join { kind: JoinKind::Full, left, right, on } = join else { return join };
    let is_steady = !left.is_volatile() && !right.is_volatile();
    match [&left, &right].map(|side| is_steady && rejects_padding(conditions, side)) {
        [true, _] => left.join(JoinKind::Left, *right, on),
        [_, true] => right.join(JoinKind::Left, *left, on),
        _ => left.join(JoinKind::Full, *right, on),
    }
}

/// Whether the rows in which an outer join pads `side` with NULLs would all fail one of `conditions`.
pub(super) fn rejects_padding(conditions: &[Expr], side: &Relation) -> bool {
    let nulls = side.defines();
    conditions.iter().any(|condition| fails(condition, &nulls))
}

pub(super) fn fails(condition: &Expr, nulls: &SlotSet) -> bool {
    match condition.as_apply() {
        Some((Op::And, terms)) => terms.iter().any(|term| fails(term, nulls)),
        Some((Op::Or, arms)) => arms.iter().all(|arm| fails(arm, nulls)),
        Some((op, [tested, ..])) if *op == Op::IsNotNull || op.is_membership() => {
            is_null(tested, nulls)
        }
        _ => is_null(condition, nulls),
    }
}

/// Whether it is NULL whenever the slots of `nulls` are.
pub(crate) fn is_null(expr: &Expr, nulls: &SlotSet) -> bool {
    let strict_in = match expr.as_apply() {
        None if matches!(expr.kind, Kind::Constant(Value::Null)) => return true,
        None => return expr.as_slot().is_some_and(|slot| nulls.contains(&slot)),
        Some((Op::Compare(_) | Op::Cast { .. } | Op::Not, operands)) => operands,
        Some((Op::Call(call), operands)) if call.is_strict() => operands,
        Some((Op::In, operands)) => &operands[..1],
        Some(_) => &[],
    };
    strict_in.iter().any(|operand| is_null(operand, nulls))
}
