//! The six comparisons, for every type that has an order.

use rookery_value::Value;

use super::number::{FLOATS, INTEGERS};
use crate::Comparison;
use crate::argument::pure;
use crate::registry::{Body, Registry};

const OPERATORS: [(&str, Comparison); 6] = [
    ("=", Comparison::Equal),
    ("<>", Comparison::NotEqual),
    ("<", Comparison::Less),
    ("<=", Comparison::LessOrEqual),
    (">", Comparison::Greater),
    (">=", Comparison::GreaterOrEqual),
];

/// The other types compare as one of these: varchar as text, regclass as oid.
const TYPES: &str = "bool numeric text bpchar name char oid xid8 bytea uuid inet date time timetz timestamp \
                     timestamptz interval jsonb oidvector record anyarray anyenum";

pub fn register(r: &mut Registry) {
    // Widths mix without a cast, so that an index on the narrower side stays usable.
    let mixed = |types: &'static [&str]| {
        types.iter().flat_map(move |&left| types.iter().map(move |&right| (left, right)))
    };
    mixed(&INTEGERS).chain(mixed(&FLOATS)).for_each(|(left, right)| register_pair(r, left, right));
    register_for(r, TYPES);
    r.function("booleq(bool, bool) -> bool", pure!(|a: bool, b: bool| a == b));
    r.function("boolne(bool, bool) -> bool", pure!(|a: bool, b: bool| a != b));
    r.function("num_nulls(any...) -> int4", |_, values, _| Ok(count(values, true))).takes_nulls();
    r.function("num_nonnulls(any...) -> int4", |_, values, _| Ok(count(values, false)))
        .takes_nulls();
}

pub fn register_for(r: &mut Registry, types: &str) {
    types.split(' ').for_each(|ty| register_pair(r, ty, ty));
}

fn register_pair(r: &mut Registry, left: &str, right: &str) {
    for (symbol, comparison) in OPERATORS {
        r.add(format!("{symbol}({left}, {right}) -> bool"), Body::Comparison(comparison));
    }
}

fn count(values: &[Value], null: bool) -> Value {
    Value::Int(values.iter().filter(|value| value.is_null() == null).count() as i64)
}
