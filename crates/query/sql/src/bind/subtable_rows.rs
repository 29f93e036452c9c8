//! A subtable's row is also one of each table above it, whose columns may lie in another order.

use rookery_value::cast::{self, CastContext};
use rookery_value::{Array, Result, Type, Value};

use super::Binder;
use crate::catalog::{Catalog, Entry, Oid};
use crate::expr::Expr;
use crate::system::Field;

impl Catalog {
    /// The row types of the tables above the one whose row type this is, with the nearest first.
    pub(crate) fn row_types_above(&self, ty: Type) -> impl Iterator<Item = Type> {
        let table = match ty {
            Type::Row(oid) => Some(oid),
            _ => None,
        };
        table.into_iter().flat_map(|oid| self.ancestors(Oid(oid))).map(|it| Type::Row(it.oid.0))
    }

    /// A whole row is a plain record on its way through a query. So one that is to become a partitioned table's row, and
    /// has just the names of that table's columns, is taken for a subtable's and put in the table's order.
    pub(crate) fn in_order_of(&self, value: &Value, ty: Type) -> Result<Value> {
        let is_partitioned =
            |oid| matches!(self.entry(Oid(oid)), Some(Entry::Table(it)) if it.is_partitioned());
        match (value, ty.element()) {
            (Value::Array(array), Some(element)) if ty.relation().is_some_and(is_partitioned) => {
                let items = array.items.iter().map(|it| self.in_order_of(it, element));
                Array::gather(array.lower_bound, array.element, items)
            }
            (Value::Record(own, Some(names)), None)
                if ty.relation().is_some_and(is_partitioned) =>
            {
                let fields = self.fields(ty).unwrap_or_default();
                let find = |field: &Field| {
                    Some(own[names.iter().position(|it| *it == field.name)?].clone())
                };
                match fields.iter().map(find).collect::<Option<Vec<_>>>() {
                    Some(ordered) if ordered.len() == own.len() => Value::record(ordered),
                    _ => Ok(value.clone()),
                }
            }
            _ => Ok(value.clone()),
        }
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
