//! Arithmetic and mathematics.

mod float;
mod integer;
mod numeric;
mod picture;
mod transcendental;

use rookery_value::{Error, SqlState};

use crate::registry::Registry;

pub use float::fit_float;
pub use integer::fit;
pub use picture::ordinal_suffix;
pub use transcendental::square_root;

/// Narrowest first.
pub const INTEGERS: [&str; 3] = ["int2", "int4", "int8"];
pub const FLOATS: [&str; 2] = ["float4", "float8"];

pub fn register(r: &mut Registry) {
    integer::register(r);
    float::register(r);
    numeric::register(r);
    picture::register(r);
}

/// Every pair of `types`, and the wider of the two.
fn pairs(types: &[&'static str]) -> impl Iterator<Item = [&'static str; 3]> {
    let indexes = 0..types.len();
    indexes
        .clone()
        .flat_map(move |a| indexes.clone().map(move |b| [types[a], types[b], types[a.max(b)]]))
}

fn out_of_range(message: impl Into<String>) -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

fn negative_root() -> Error {
    bad_power("cannot take square root of a negative number")
}

fn zero_to_negative_power() -> Error {
    bad_power("zero raised to a negative power is undefined")
}

fn complex_power() -> Error {
    bad_power("a negative number raised to a non-integer power yields a complex result")
}

fn bad_power(message: &str) -> Error {
    Error::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message)
}

fn bad_logarithm(is_zero: bool) -> Error {
    let what = if is_zero { "zero" } else { "a negative number" };
    let message = format!("cannot take logarithm of {what}");
    Error::new(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM, message)
}

/// Checks what `width_bucket` was given, which floats stand in for well enough.
fn check_buckets(operand: f64, bounds: [f64; 2], count: i32, equal: bool) -> Result<(), Error> {
    let message = if count <= 0 {
        "count must be greater than zero"
    } else if operand.is_nan() || bounds.iter().any(|bound| bound.is_nan()) {
        "operand, lower bound, and upper bound cannot be NaN"
    } else if bounds.iter().any(|bound| bound.is_infinite()) {
        "lower and upper bounds must be finite"
    } else if equal {
        "lower bound cannot equal upper bound"
    } else {
        return Ok(());
    };
    Err(Error::new(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, message))
}
