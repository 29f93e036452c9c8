//! Exact numbers.

use num_integer::Integer;
use rookery_value::{Numeric, Result, Type};

use super::transcendental::{exp, ln, log, power, rescale, sqrt};
use super::{check_buckets, fit, out_of_range};
use crate::argument::pure;
use crate::registry::{Registry, ScalarBody};

/// The factorial of one more has too many digits.
const FACTORIAL_MAX: i64 = 32177;

pub fn register(r: &mut Registry) {
    let mut binary = |names: &str, body: ScalarBody| {
        for name in names.split(' ') {
            r.function(format!("{name}(numeric, numeric) -> numeric"), body);
        }
    };
    binary("+", pure!(|a: &Numeric, b: &Numeric| a.add(b)?));
    binary("-", pure!(|a: &Numeric, b: &Numeric| a.sub(b)?));
    binary("*", pure!(|a: &Numeric, b: &Numeric| a.mul(b)?));
    binary("/", pure!(|a: &Numeric, b: &Numeric| a.div(b)?));
    binary("% mod", pure!(|a: &Numeric, b: &Numeric| a.rem(b)?));
    binary("div", pure!(|a: &Numeric, b: &Numeric| a.div_trunc(b)?));
    binary("^ pow power", pure!(|a: &Numeric, b: &Numeric| power(a, b)?));
    binary("log", pure!(|base: &Numeric, a: &Numeric| log(base, a)?));
    binary("gcd", pure!(|a: &Numeric, b: &Numeric| on_integers(a, b, Integer::gcd)?));
    binary("lcm", pure!(|a: &Numeric, b: &Numeric| on_integers(a, b, Integer::lcm)?));

    let mut unary = |names: &str, body: ScalarBody| {
        for name in names.split(' ') {
            r.function(format!("{name}(numeric) -> numeric"), body);
        }
    };
    unary("+", pure!(|a: &Numeric| a.clone()));
    unary("-", pure!(|a: &Numeric| a.neg()));
    unary("@ abs", pure!(|a: &Numeric| a.abs()));
    unary("sign", pure!(|a: &Numeric| a.signum()));
    unary("ceil ceiling", pure!(|a: &Numeric| a.ceil()?));
    unary("floor", pure!(|a: &Numeric| a.floor()?));
    unary("round", pure!(|a: &Numeric| a.round(0)?));
    unary("trunc", pure!(|a: &Numeric| a.trunc(0)?));
    unary("trim_scale", pure!(|a: &Numeric| a.normalized()));
    unary("sqrt", pure!(|a: &Numeric| sqrt(a)?));
    unary("exp", pure!(|a: &Numeric| exp(a)?));
    unary("ln", pure!(|a: &Numeric| ln(a)?));
    unary("log log10", pure!(|a: &Numeric| log(&Numeric::from(10i64), a)?));

    r.function("round(numeric, int4) -> numeric", pure!(|a: &Numeric, to: i32| a.round(to)?));
    r.function("trunc(numeric, int4) -> numeric", pure!(|a: &Numeric, to: i32| a.trunc(to)?));
    r.function("scale(numeric) -> int4", pure!(|a: &Numeric| scale(a)));
    r.function("min_scale(numeric) -> int4", pure!(|a: &Numeric| scale(&a.normalized())));
    r.function("factorial(int8) -> numeric", pure!(|n: i64| factorial(n)?));
    r.function(
        "width_bucket(numeric, numeric, numeric, int4) -> int4",
        pure!(|x: &Numeric, from: &Numeric, to: &Numeric, count: i32| {
            fit(width_bucket(x, from, to, count)?, Type::Int4)?
        }),
    );
}

fn scale(a: &Numeric) -> Option<i64> {
    a.is_finite().then(|| i64::from(a.scale()))
}

/// Applies a function of whole numbers to two that are counted in units of the finer one.
fn on_integers(
    a: &Numeric,
    b: &Numeric,
    function: fn(&num_bigint::BigInt, &num_bigint::BigInt) -> num_bigint::BigInt,
) -> Result<Numeric> {
    let (Some(a), Some(b)) = (a.parts(), b.parts()) else { return Ok(Numeric::NAN) };
    let scale = i64::from(a.1.max(b.1));
    let (a, b) = (rescale(a.0, a.1.into(), scale), rescale(b.0, b.1.into(), scale));
    Numeric::from_parts(function(&a, &b), scale)
}

fn factorial(n: i64) -> Result<Numeric> {
    match n {
        ..0 => Err(out_of_range("factorial of a negative number is undefined")),
        0..=FACTORIAL_MAX => Numeric::from_parts((1..=n).product(), 0),
        _ => Err(out_of_range("value overflows numeric format")),
    }
}

fn width_bucket(x: &Numeric, from: &Numeric, to: &Numeric, count: i32) -> Result<Option<i64>> {
    let class = |a: &Numeric| if a.is_finite() { 0.0 } else { a.to_f64() };
    check_buckets(class(x), [class(from), class(to)], count, from == to)?;
    let (before, after) = if from < to { (x < from, x >= to) } else { (x > from, x <= to) };
    if before || after {
        return Ok(Some(if before { 0 } else { i64::from(count) + 1 }));
    }
    let bucket = x.sub(from)?.mul(&i64::from(count).into())?.div_trunc(&to.sub(from)?)?;
    Ok(bucket.to_i64().map(|bucket| bucket + 1))
}
