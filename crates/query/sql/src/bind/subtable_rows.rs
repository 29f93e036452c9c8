//! A subtable's row is also one of each table above it, whose columns may lie in another order.

use rookery_value::Type;
use rookery_value::cast::{self, CastContext};

use super::Binder;
use crate::catalog::{Catalog, Oid};
use crate::expr::Expr;

impl Catalog {
    /// The row types of the tables above the one whose row type this is, with the nearest first.
    pub(crate) fn row_types_above(&self, ty: Type) -> impl Iterator<Item = Type> {
        let table = match ty {
            Type::Row(oid) => Some(oid),
            _ => None,
        };
        table.into_iter().flat_map(|oid| self.ancestors(Oid(oid))).map(|it| Type::Row(it.oid.0))
    }

    pub(crate) fn is_row_type_beneath(&self, ty: Type, above: Type) -> bool {
        self.row_types_above(ty).any(|it| it == above)
    }
}

impl Binder<'_> {
    pub(super) fn may_cast(&self, expr: &Expr, to: Type, context: CastContext) -> bool {
        cast::allowed(expr.ty, to, context) || self.catalog.is_row_type_beneath(expr.ty, to)
    }

    /// The row type of one of these that all the others' tables are beneath, if some are.
    pub(super) fn topmost_row_type(&self, exprs: &[Expr]) -> Option<Type> {
        let types = || exprs.iter().map(Expr::row_type).filter(|it| *it != Type::Unknown);
        let mut above = types().flat_map(|it| self.catalog.row_types_above(it));
        let top = above.find(|&top| {
            types().all(|it| it == top || self.catalog.is_row_type_beneath(it, top))
        })?;
        types().any(|it| it == top).then_some(top)
    }

    /// The type by which a function is chosen for `argument`, where functions take the types that `is_taken`.
    pub(super) fn type_for_call(&self, argument: &Expr, is_taken: impl Fn(Type) -> bool) -> Type {
        let own = argument.row_type();
        let above = self.catalog.row_types_above(own).find(|&it| is_taken(it));
        above.map_or(argument.ty, |above| if is_taken(own) { own } else { above })
    }
}
