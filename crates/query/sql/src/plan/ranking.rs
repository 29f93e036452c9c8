//! A bound on a window's rank as a LIMIT, like PostgreSQL's run conditions.
//!
//! `SELECT * FROM (SELECT *, row_number() OVER (ORDER BY at) AS n FROM sale) s WHERE n <= 20` needs only the first
//! 20 sales, which an index or a bounded sort can give. With `rank()` it needs their ties too. The condition stays.

use rookery_value::Type;

use super::path::{Choice, Restriction, restriction};
use super::{JoinKind, Limit, Relation, Stage, Window, WindowCall, WindowFunction};
use crate::expr::{Expr, Op};

/// Leaves out rows of `relation` that would fail `conditions`. Neither may be volatile.
pub(super) fn limited_by_rank(relation: Relation, conditions: &[Expr]) -> Relation {
    let within = |input: Box<Relation>| limited_by_rank(*input, conditions);
    match relation {
        Relation::Filter(input, own) => Relation::Filter(Box::new(within(input)), own),
        Relation::Join { kind: kind @ JoinKind::Inner, left, right, on } => {
            within(left).join(kind, within(right), on)
        }
        Relation::Join { kind: kind @ JoinKind::Left, left, right, on } => {
            within(left).join(kind, *right, on)
        }
        Relation::Stage(input, stage @ (Stage::Compute(_) | Stage::Sort(_))) => {
            within(input).then(stage)
        }
        Relation::Stage(input, Stage::Window(window))
            if let Some(limit) =
                window.calls.iter().find_map(|it| window.limit(it, conditions)) =>
        {
            use WindowFunction::*;
            let only_ranks =
                window.calls.iter().all(|it| matches!(it.function, RowNumber | Rank | DenseRank));
            match only_ranks {
                true => input.then(limit).then(Stage::Window(window)),
                false => input.then(Stage::Window(window)).then(limit),
            }
        }
        _ => relation,
    }
}

impl Window {
    fn limit(&self, call: &WindowCall, conditions: &[Expr]) -> Option<Stage> {
        let ties = match call.function {
            _ if !self.partition.is_empty() => return None,
            WindowFunction::RowNumber => Vec::new(),
            WindowFunction::Rank if !self.order.is_empty() => {
                self.order.iter().map(|key| key.expr.clone()).collect()
            }
            _ => return None,
        };
        let rank = Expr::slot(call.slot, Type::Int8);
        let mut bounds =
            conditions.iter().filter_map(|it| match restriction(it, &rank, &rank.slots())? {
                Restriction::Upper(edge) => Some(edge.value),
                Restriction::Equal(Choice::One(value)) => Some(value),
                _ => None,
            });
        let bound =
            bounds.find(|it| it.ty.is_integer() && it.is_pure() && it.slots().is_empty())?;
        let none = Expr::constant(0.into(), Type::Int8);
        let count = Some(Expr::apply(Op::Greatest, vec![bound, none], Type::Int8));
        Some(Stage::Limit(Box::new(Limit { offset: None, count, ties })))
    }
}
