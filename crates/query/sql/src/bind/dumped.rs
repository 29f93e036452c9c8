//! A dump puts the operands of some comparisons in arrays (`crate::system::operator`). They are taken out again here, so that a
//! restored index is still the one that queries and ON CONFLICT name.

use rookery_value::Value;

use crate::expr::{Comparison, Expr, Kind, Op};

pub(super) fn without_arrays(expr: Expr) -> Expr {
    let bare = match expr.as_apply() {
        Some((op @ (Op::Compare(Comparison::Equal) | Op::Distinct(_)), [left, right])) => {
            nullable_item(left).zip(nullable_item(right)).map(|sides| (op, sides))
        }
        Some((Op::Subscript, [array, Expr { kind: Kind::Constant(Value::Int(1)), .. }]))
            if let Some((op @ Op::NullIf(_), [left, right])) = array.as_apply() =>
        {
            item(left).zip(item(right)).map(|sides| (op, sides))
        }
        _ => None,
    };
    let Some((op, (left, right))) = bare else { return expr };
    Expr::apply(op.clone(), vec![left.clone(), right.clone()], expr.ty)
}

/// That of `ARRAY[item]`.
fn item(array: &Expr) -> Option<&Expr> {
    match array.as_apply()? {
        (Op::Array(ty), [item]) if ty.extension().is_some() => Some(item),
        _ => None,
    }
}

/// That of `NULLIF(ARRAY[item], ARRAY[NULL])`.
fn nullable_item(expr: &Expr) -> Option<&Expr> {
    let (Op::NullIf(_), [array, null]) = expr.as_apply()? else { return None };
    item(null).filter(|it| matches!(it.kind, Kind::Constant(Value::Null))).and(item(array))
}
