//! Aggregates. All but those that gather arrays and documents skip NULLs.

mod fold;
mod gather;
mod ordered;
mod regression;
mod statistics;

use rookery_value::{Result, Type, Value};

use crate::argument::{Argument, mistyped, take};
use crate::registry::Registry;

pub use ordered::is_ordered_set;

pub fn register(r: &mut Registry) {
    fold::register(r);
    gather::register(r);
    ordered::register(r);
    regression::register(r);
    statistics::register(r);
}

pub fn register_newer(r: &mut Registry) {
    r.aggregate("any_value(anyelement) -> anyelement", |_| {
        fold::fold(|first, _| Ok(first.clone()))
    });
    gather::register_newer(r);
}

/// A tenant's own aggregate gathers the rows of its arguments, and then runs over those.
pub fn register_for_own(r: &mut Registry) {
    for parameters in ["", "any..."] {
        r.aggregate(format!("_pg_rows({parameters}) -> _record"), |call| {
            gather::gather(
                call,
                |call, row, _| {
                    Value::record(call.arguments.iter().copied().zip(row.iter().cloned()))
                },
                |_, rows| Ok(Value::array(Type::Record, rows.to_vec())),
            )
        });
    }
}

/// A partial state of several parts.
pub(super) fn pack<const N: usize>(parts: [(Type, Value); N]) -> Value {
    Value::Record(parts.into(), None)
}

pub(super) fn unpack<'a, T: Argument<'a>>(partial: &'a Value, index: usize) -> Result<T> {
    let Value::Record(parts, _) = partial else { return Err(mistyped()) };
    take(parts.get(index).map(|part| &part.1))
}
