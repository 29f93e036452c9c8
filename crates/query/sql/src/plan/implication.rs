//! Matching a statement's conditions with the formulas of indexes, as PostgreSQL's `predtest.c` does.
//!
//! A formula has constants where a statement often has parameters, since drivers bind them and the gateway lifts them.
//! So what PostgreSQL would compute from two constants is here a *truth* that is asked of the parameters (`simplify`).

use rookery_value::{Type, Value, key};

use super::path::{Restriction, restriction};
use super::simplify::{fails, is_fixed};
use super::{Planner, Relation, Stage};
use crate::expr::{Comparison, Expr, Kind, Op, SlotSet};

/// Each arm of an OR is tried with each of another.
const PROOF_SIZE_MAX: u32 = 4000;
const LISTED_MAX: usize = 1000;

impl Planner<'_> {
    /// `expr`, with each part that differs from a formula of `inputs` only by parameters that have its constants' values.
    pub(super) fn as_indexed(&self, expr: &Expr, formulas: &[Expr]) -> Expr {
        let Some((op, operands)) = expr.as_apply() else { return expr.clone() };
        if formulas.is_empty() || expr.size() > PROOF_SIZE_MAX || formulas.contains(expr) {
            return expr.clone();
        }
        let is_meant = |formula: &&Expr| {
            let mut tests = Vec::new();
            is_alike(expr, formula, &mut tests) && self.all_hold(tests)
        };
        if let Some(formula) = Vec::from_iter(formulas.iter().filter(is_meant)).first() {
            return Expr { kind: formula.kind.clone(), ..*expr };
        }
        let rewritten = Vec::from_iter(operands.iter().map(|it| self.as_indexed(it, formulas)));
        match rewritten == operands {
            true => expr.clone(),
            false => Expr { kind: Expr::apply(op.clone(), rewritten, expr.ty).kind, ..*expr },
        }
    }

    /// Whether a term of a partial index's predicate follows from `conditions`, which have been rewritten.
    pub(super) fn follows(&self, term: &Expr, conditions: &[Expr]) -> bool {
        let own = term.slots();
        let relevant = || conditions.iter().filter(|it| it.reads_any(&own) && !it.is_volatile());
        let holds = |term: &Expr| relevant().any(|condition| self.implies(condition, term));
        relevant().any(|it| it == term || it.is_equivalent(term))
            || all_asked(&self.terms(term), holds)
    }

    fn implies(&self, condition: &Expr, term: &Expr) -> bool {
        if condition == term || condition.is_equivalent(term) {
            return true;
        }
        if condition.size().saturating_mul(term.size()) > PROOF_SIZE_MAX * 10 {
            return false;
        }
        match (condition.as_apply(), term.as_apply()) {
            (_, Some((Op::And, terms))) => all_asked(terms, |it| self.implies(condition, it)),
            (Some((Op::Or, arms)), _) => all_asked(arms, |arm| self.implies(arm, term)),
            (Some((Op::And, terms)), _) => terms.iter().any(|it| self.implies(it, term)),
            (_, Some((Op::IsNotNull, [tested]))) if rejects_null(condition, tested) => true,
            (_, Some((Op::Or, arms))) if arms.iter().any(|it| self.implies(condition, it)) => true,
            _ => subject(condition).is_some_and(|subject| {
                by_values(condition, subject, term)
                    .or_else(|| by_array(condition, subject, term))
                    .or_else(|| by_bound(condition, subject, term))
                    .or_else(|| by_exclusion(condition, subject, term))
                    .is_some_and(|tests| self.all_hold(tests))
            }),
        }
    }

    fn all_hold(&self, tests: Vec<Expr>) -> bool {
        tests.is_empty() || self.truth(&Expr::junction(Op::And, tests)) == Some(true)
    }

    /// [`Stage::lets_through`]. A barrier also admits what might fail and is known not to: a computation
    /// on parameters that has succeeded, and an expression that an index has computed for every row.
    pub(super) fn crosses(
        &self,
        stage: &Stage,
        (input, defined): (&Relation, &SlotSet),
        condition: &Expr,
    ) -> bool {
        let Stage::Barrier { is_of_view } = stage else {
            return stage.lets_through(condition, defined);
        };
        if stage.lets_through(condition, defined) {
            return true;
        }
        let mut harmless = Vec::new();
        input.walk(&mut |part| match part {
            Relation::Table(source) if !is_of_view => {
                let complete = source.indexes.iter().filter(|it| it.predicate.is_empty());
                let parts = complete.flat_map(|it| &it.parts);
                for part in parts.filter(|it| it.as_apply().is_some() && !it.is_fickle()) {
                    let slot = part.slots().first().map(|&slot| part.in_slot(slot));
                    harmless.extend(slot.map(|slot| (part.clone(), slot)));
                }
            }
            _ => {}
        });
        let mut computed = Vec::new();
        fixed_parts(condition, &mut computed);
        harmless.extend(computed.iter().map(|it| (it.clone(), Expr::null(it.ty))));
        condition.size() <= PROOF_SIZE_MAX
            && stage.lets_through(&condition.replacing(&harmless), defined)
            && self.all_hold(computed.iter().map(|it| identical(it, it)).collect())
    }
}

/// The expressions and the predicates of the indexes within `inputs`, and what those predicates compare.
pub(super) fn formulas_of(inputs: &[&Relation]) -> Vec<Expr> {
    fn add(expr: &Expr, formulas: &mut Vec<Expr>) {
        let Some((op, operands)) = expr.as_apply().filter(|_| !is_fixed(expr)) else { return };
        if !formulas.contains(expr) {
            formulas.push(expr.clone());
        }
        if op.is_test() || matches!(op, Op::And | Op::Or | Op::Not) {
            operands.iter().for_each(|operand| add(operand, formulas));
        }
    }
    let mut formulas = Vec::new();
    for input in inputs {
        input.walk(&mut |part| {
            let Relation::Table(source) = part else { return };
            let all = source.all_indexes().flat_map(|it| it.parts.iter().chain(&it.predicate));
            let keys =
                source.tree().into_iter().flat_map(|it| &it.subtables).flat_map(|it| &it.key);
            all.chain(keys).for_each(|expr| add(expr, &mut formulas));
        });
    }
    formulas
}

/// It does not stop at the first that fails, so that all their truths are asked for at once.
pub(super) fn all_asked(exprs: &[Expr], holds: impl Fn(&Expr) -> bool) -> bool {
    exprs.iter().filter(|it| !holds(it)).count() == 0
}

/// Whether the two are the same, provided that `tests` hold.
fn is_alike(expr: &Expr, formula: &Expr, tests: &mut Vec<Expr>) -> bool {
    match (expr.as_apply(), formula.as_apply()) {
        _ if expr == formula => true,
        _ if is_fixed(formula) => {
            let is_open = is_fixed(expr) && !matches!(expr.kind, Kind::Constant(_));
            tests.push(identical(expr, formula));
            is_open && (expr.ty == formula.ty || expr.ty.is_string() && formula.ty.is_string())
        }
        (
            Some((Op::In, [tested, list @ ..])),
            Some((Op::InSorted { row: false }, [their_tested, set])),
        ) if let Some(items) = set.items().filter(|_| list.iter().all(is_fixed)) => {
            // In any order, and with no NULL that could turn FALSE into NULL.
            let is_among = |one: &Expr, all: &[Expr]| {
                Expr::apply(Op::In, [std::slice::from_ref(one), all].concat(), Type::Bool)
            };
            let is_short = list.len() * items.len() <= LISTED_MAX;
            tests.extend(list.iter().filter(|_| is_short).map(|it| is_among(it, &items)));
            tests.extend(items.iter().filter(|_| is_short).map(|it| is_among(it, list)));
            is_short && is_alike(tested, their_tested, tests)
        }
        (Some((op, ours)), Some((their_op, theirs))) => {
            op == their_op
                && ours.len() == theirs.len()
                && ours.iter().zip(theirs).all(|(ours, theirs)| is_alike(ours, theirs, tests))
        }
        _ => false,
    }
}

fn fixed_parts(expr: &Expr, found: &mut Vec<Expr>) {
    match expr.as_apply() {
        Some(_) if is_fixed(expr) => found.push(expr.clone()),
        Some((_, operands)) => operands.iter().for_each(|it| fixed_parts(it, found)),
        None => {}
    }
}

fn test(op: Op, operands: &[&Expr]) -> Expr {
    Expr::apply(op, operands.iter().copied().cloned().collect(), Type::Bool)
}

fn identical(one: &Expr, other: &Expr) -> Expr {
    test(Op::Identical, &[one, other])
}

/// The one operand of a test that depends on the row.
fn subject(condition: &Expr) -> Option<&Expr> {
    match condition.as_apply()? {
        (Op::Not, [negated]) => subject(negated),
        (op, operands) if op.is_test() => {
            let mut open = operands.iter().filter(|it| !is_fixed(it));
            open.next().filter(|it| open.next().is_none() && !it.ty.is_row())
        }
        _ => None,
    }
}

fn rejects_null(condition: &Expr, tested: &Expr) -> bool {
    match (tested.as_slot(), condition.as_apply()) {
        (Some(slot), _) => fails(condition, &SlotSet::from([slot])),
        (None, Some((Op::Compare(_), sides))) => sides.contains(tested),
        (None, Some((op, [first, ..]))) => (*op == Op::In || op.is_membership()) && first == tested,
        _ => false,
    }
}

/// The values of `subject` for which `condition` holds, if it lists them.
fn listed(condition: &Expr, subject: &Expr) -> Option<Vec<Expr>> {
    let values = match condition.as_apply()? {
        (Op::Compare(Comparison::Equal), [one, other]) if one == subject => vec![other.clone()],
        (Op::Compare(Comparison::Equal), [one, other]) if other == subject => vec![one.clone()],
        (Op::IsNull, [tested]) if tested == subject => vec![Expr::null(subject.ty)],
        (Op::In, [tested, list @ ..]) if tested == subject => list.to_vec(),
        (op, [tested, array]) if op.is_membership() && tested == subject => array.items()?,
        _ => return None,
    };
    Some(values).filter(|it| it.len() <= LISTED_MAX && it.iter().all(is_fixed))
}

fn with_value(expr: &Expr, subject: &Expr, value: Expr) -> Option<Expr> {
    let is_exact = key::is_lossless(subject.ty) || matches!(subject.ty, Type::Enum(_));
    (is_exact || expr.only_tests(subject))
        .then(|| expr.replacing(&[(subject.clone(), value)]))
        .filter(is_fixed)
}

/// `term` holds for each value that `condition` allows.
fn by_values(condition: &Expr, subject: &Expr, term: &Expr) -> Option<Vec<Expr>> {
    let seeks_null = matches!(condition.as_apply(), Some((Op::IsNull, _)));
    let mut values = listed(condition, subject)?;
    values.retain(|it| seeks_null || !matches!(it.kind, Kind::Constant(Value::Null)));
    values.into_iter().map(|it| with_value(term, subject, it)).collect()
}

/// The same for `= ANY($1)`.
fn by_array(condition: &Expr, subject: &Expr, term: &Expr) -> Option<Vec<Expr>> {
    let (op, [tested, array]) = condition.as_apply()? else { return None };
    if !op.is_membership() || tested != subject {
        return None;
    }
    let proof = match term.as_apply()? {
        (Op::Compare(comparison), [tested, value]) if tested == subject && is_fixed(value) => {
            let each = Box::new(Op::Compare(comparison.flipped()));
            test(Op::Quantified { test: each, all: true }, &[value, array])
        }
        _ => {
            let operands = [array.clone()].into_iter().chain(listed(term, subject)?);
            Expr::apply(Op::Among, operands.collect(), Type::Bool)
        }
    };
    Some(vec![proof])
}

/// Both are bounds on the same side, and that of `condition` is no looser.
fn by_bound(condition: &Expr, subject: &Expr, term: &Expr) -> Option<Vec<Expr>> {
    let [ours, theirs] = [condition, term].map(|it| restriction(it, subject, &subject.slots()));
    let (ours, theirs, beyond) = match (ours?, theirs?) {
        (Restriction::Lower(ours), Restriction::Lower(theirs)) => match ours.inclusive {
            true if !theirs.inclusive => (ours, theirs, Comparison::Greater),
            _ => (ours, theirs, Comparison::GreaterOrEqual),
        },
        (Restriction::Upper(ours), Restriction::Upper(theirs)) => match ours.inclusive {
            true if !theirs.inclusive => (ours, theirs, Comparison::Less),
            _ => (ours, theirs, Comparison::LessOrEqual),
        },
        _ => return None,
    };
    Some(vec![test(Op::Compare(beyond), &[&ours.value, &theirs.value])])
}

/// `term` fails only for NULL and for some values that it lists, and `condition` holds for none of those.
fn by_exclusion(condition: &Expr, subject: &Expr, term: &Expr) -> Option<Vec<Expr>> {
    let excluded = match term.as_apply()? {
        (Op::IsNotNull, [tested]) if tested == subject => Vec::new(),
        _ => listed(&term.normal().opposite(), subject)?,
    };
    let mut tests = Vec::from_iter(excluded.iter().map(|it| test(Op::IsNotNull, &[it])));
    let truth = Expr::constant(Value::Bool(true), Type::Bool);
    for value in excluded.into_iter().chain([Expr::null(subject.ty)]) {
        tests.push(identical(&with_value(condition, subject, value)?, &truth).negated_if(true));
    }
    Some(tests)
}
