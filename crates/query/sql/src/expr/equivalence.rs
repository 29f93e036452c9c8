//! Whether two expressions that were written differently mean the same.
//!
//! It knows only what lies between a stored expression and PostgreSQL's spelling of it: IN as ANY or
//! ALL of an array, and NOT moved inward. For anything else it says no.

use rookery_value::cast;
use rookery_value::{Settings, Type};

use super::{Comparison, Expr, Kind, Op};

impl Expr {
    pub fn is_equivalent(&self, other: &Expr) -> bool {
        self.ty == other.ty && normal(self) == normal(other)
    }

    /// The form in which equivalent ones are equal.
    pub fn normal(&self) -> Expr {
        normal(self)
    }

    /// Those of an array that is written out.
    pub fn items(&self) -> Option<Vec<Expr>> {
        items(self)
    }

    /// Its negation, with the NOT moved inward.
    pub fn opposite(&self) -> Expr {
        negated(self)
    }
}

fn normal(expr: &Expr) -> Expr {
    let Some((op, operands)) = expr.as_apply() else { return expr.clone() };
    let mut operands: Vec<_> = operands.iter().map(normal).collect();
    match (op, &operands[..]) {
        (Op::Not, [only]) => negated(only),
        (Op::And | Op::Or, _) => junction(op.clone(), operands),
        (Op::In, _) => membership(operands.remove(0), operands),
        (Op::InSorted { row: false }, [tested, set]) if let Some(items) = items(set) => {
            membership(tested.clone(), items)
        }
        // To a comparison of records a NULL is a value, and to one of rows it is not.
        (Op::Quantified { test, all }, [tested, array])
            if **test
                == Op::Compare(if *all { Comparison::NotEqual } else { Comparison::Equal })
                && tested.ty != Type::Record
                && let Some(items) = items(array) =>
        {
            membership(tested.clone(), items).negated_if(*all)
        }
        _ => Expr::apply(op.clone(), operands, expr.ty),
    }
}

fn negated(expr: &Expr) -> Expr {
    use Comparison::*;
    match expr.as_apply() {
        Some((Op::Not, [only])) => only.clone(),
        Some((Op::And, terms)) => junction(Op::Or, terms.iter().map(negated).collect()),
        Some((Op::Or, terms)) => junction(Op::And, terms.iter().map(negated).collect()),
        Some((Op::IsNull, tested)) => Expr::apply(Op::IsNotNull, tested.to_vec(), Type::Bool),
        Some((Op::IsNotNull, tested)) => Expr::apply(Op::IsNull, tested.to_vec(), Type::Bool),
        Some((Op::Compare(comparison), sides)) => {
            let opposite = match comparison {
                Equal => NotEqual,
                NotEqual => Equal,
                Less => GreaterOrEqual,
                LessOrEqual => Greater,
                Greater => LessOrEqual,
                GreaterOrEqual => Less,
            };
            Expr::apply(Op::Compare(opposite), sides.to_vec(), Type::Bool)
        }
        _ => expr.clone().negated_if(true),
    }
}

fn junction(op: Op, terms: Vec<Expr>) -> Expr {
    let flat = terms.iter().flat_map(|term| match term.as_apply() {
        Some((inner, terms)) if *inner == op => terms,
        _ => std::slice::from_ref(term),
    });
    Expr::junction(op.clone(), flat.cloned().collect())
}

/// The constants come last, each once and in order.
fn membership(tested: Expr, items: Vec<Expr>) -> Expr {
    let (mut operands, mut constants) = (vec![tested], Vec::new());
    for item in items {
        match item.kind {
            Kind::Constant(value) => constants.push(value),
            _ => operands.push(item),
        }
    }
    constants.sort();
    constants.dedup();
    operands.extend(constants.into_iter().map(|value| Expr::constant(value, Type::Unknown)));
    Expr::apply(Op::In, operands, Type::Bool)
}

fn items(array: &Expr) -> Option<Vec<Expr>> {
    match (&array.kind, array.as_apply()) {
        (Kind::Constant(value), _) => {
            let array = value.as_array()?;
            Some(
                array
                    .items
                    .iter()
                    .map(|item| Expr::constant(item.clone(), array.element))
                    .collect(),
            )
        }
        (_, Some((Op::Array(_), items))) => Some(items.to_vec()),
        (_, Some((Op::Cast { from, to }, [inner]))) => {
            let (from, to) = (from.element()?, to.element()?);
            let convert = |item: Expr| match &item.kind {
                _ if cast::is_relabel(from, to) => Some(item),
                Kind::Constant(value) if cast::is_immutable(from, to) => {
                    let value = cast::cast(value.clone(), from, to, &Settings::default());
                    Some(Expr::constant(value.ok()?, to))
                }
                _ => Some(Expr::apply(Op::Cast { from, to }, vec![item], to)),
            };
            items(inner)?.into_iter().map(convert).collect()
        }
        _ => None,
    }
}
