//! Floats. Unlike in IEEE 754, finite operands never give an infinity, nor nonzero ones a zero.

use rookery_value::{Error, Result, Type};

use super::{
    FLOATS, bad_logarithm, check_buckets, complex_power, fit, negative_root, out_of_range, pairs,
    zero_to_negative_power,
};
use crate::Context;
use crate::argument::{pure, with};
use crate::registry::{Registry, ScalarBody};

pub fn register(r: &mut Registry) {
    for [a, b, wider] in pairs(&FLOATS) {
        let operators: [(&str, ScalarBody); 4] = [
            ("+", with!(call, _, |a: f64, b: f64| fit_float(a + b, [a, b], call.result)?)),
            ("-", with!(call, _, |a: f64, b: f64| fit_float(a - b, [a, b], call.result)?)),
            ("*", with!(call, _, |a: f64, b: f64| scaled(a * b, [a, b], call.result)?)),
            ("/", with!(call, _, |a: f64, b: f64| divide(a, b, call.result)?)),
        ];
        for (symbol, body) in operators {
            r.function(format!("{symbol}({a}, {b}) -> {wider}"), body);
        }
    }
    for t in FLOATS {
        r.function(format!("+({t}) -> {t}"), pure!(|a: f64| a));
        r.function(format!("-({t}) -> {t}"), pure!(|a: f64| -a));
        r.function(format!("@({t}) -> {t}"), pure!(|a: f64| a.abs()));
        r.function(format!("abs({t}) -> {t}"), pure!(|a: f64| a.abs()));
    }
    for name in ["^", "pow", "power"] {
        r.function(format!("{name}(float8, float8) -> float8"), pure!(|a: f64, b: f64| pow(a, b)?));
    }
    r.function("atan2(float8, float8) -> float8", pure!(|y: f64, x: f64| y.atan2(x)));
    r.function("pi() -> float8", |_, _, _| Ok(std::f64::consts::PI.into()));
    r.function("random() -> float8", |_, _, context| Ok(random(context).into())).volatile();
    r.function(
        "width_bucket(float8, float8, float8, int4) -> int4",
        pure!(|x: f64, from: f64, to: f64, count: i32| {
            fit(Some(width_bucket(x, from, to, count)?), Type::Int4)?
        }),
    );
    register_unary(r);
}

fn register_unary(r: &mut Registry) {
    let mut unary = |names: &str, body: ScalarBody| {
        for name in names.split(' ') {
            r.function(format!("{name}(float8) -> float8"), body);
        }
    };
    unary("ceil ceiling", pure!(|a: f64| a.ceil()));
    unary("floor", pure!(|a: f64| a.floor()));
    unary("round", pure!(|a: f64| a.round_ties_even()));
    unary("trunc", pure!(|a: f64| a.trunc()));
    unary("sign", pure!(|a: f64| f64::from(i8::from(a > 0.0) - i8::from(a < 0.0))));
    unary("sqrt |/", pure!(|a: f64| if a < 0.0 { Err(negative_root())? } else { a.sqrt() }));
    unary("cbrt ||/", pure!(|a: f64| a.cbrt()));
    unary("exp", pure!(|a: f64| scaled(a.exp(), [a, 1.0], Type::Float8)?));
    unary("ln", pure!(|a: f64| positive(a)?.ln()));
    unary("log log10", pure!(|a: f64| positive(a)?.log10()));
    unary("degrees", pure!(|a: f64| divide(a, 1f64.to_radians(), Type::Float8)?));
    unary("radians", pure!(|a: f64| scaled(a.to_radians(), [a, 1.0], Type::Float8)?));
    unary("sin", pure!(|a: f64| in_domain(a, f64::sin)?));
    unary("cos", pure!(|a: f64| in_domain(a, f64::cos)?));
    unary("tan", pure!(|a: f64| in_domain(a, f64::tan)?));
    unary("cot", pure!(|a: f64| 1.0 / in_domain(a, f64::tan)?));
    unary("asin", pure!(|a: f64| in_domain(a, f64::asin)?));
    unary("acos", pure!(|a: f64| in_domain(a, f64::acos)?));
    unary("atan", pure!(|a: f64| a.atan()));
    unary("sinh", pure!(|a: f64| a.sinh()));
    unary("cosh", pure!(|a: f64| a.cosh()));
    unary("tanh", pure!(|a: f64| a.tanh()));
    unary("asinh", pure!(|a: f64| if a.abs() < HUGE { a.asinh() } else { ln_of_twice(a) }));
    unary(
        "acosh",
        pure!(|a: f64| if a < HUGE { in_domain(a, f64::acosh)? } else { ln_of_twice(a) }),
    );
    unary("atanh", pure!(|a: f64| in_domain(a, f64::atanh)?));
}

/// Rounds to the result's type, and refuses an overflow.
#[inline]
pub fn fit_float(result: f64, operands: [f64; 2], ty: Type) -> Result<f64> {
    let result = if ty == Type::Float4 { f64::from(result as f32) } else { result };
    if result.is_infinite() && operands.iter().all(|operand| operand.is_finite()) {
        return Err(out_of_range("value out of range: overflow"));
    }
    Ok(result)
}

/// For products and the like, which can underflow too.
#[inline]
fn scaled(result: f64, operands: [f64; 2], ty: Type) -> Result<f64> {
    let result = fit_float(result, operands, ty)?;
    if result == 0.0 && operands.iter().all(|&operand| operand != 0.0 && operand.is_finite()) {
        return Err(out_of_range("value out of range: underflow"));
    }
    Ok(result)
}

fn divide(a: f64, b: f64, ty: Type) -> Result<f64> {
    if b == 0.0 && !a.is_nan() { Err(Error::division_by_zero()) } else { scaled(a / b, [a, b], ty) }
}

fn pow(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        return Err(zero_to_negative_power());
    }
    if base < 0.0 && exponent.floor() < exponent {
        return Err(complex_power());
    }
    scaled(base.powf(exponent), [base, exponent], Type::Float8)
}

fn positive(a: f64) -> Result<f64> {
    if a <= 0.0 { Err(bad_logarithm(a == 0.0)) } else { Ok(a) }
}

fn in_domain(a: f64, function: fn(f64) -> f64) -> Result<f64> {
    let result = function(a);
    if result.is_nan() && !a.is_nan() {
        return Err(out_of_range("input is out of range"));
    }
    Ok(result)
}

fn random(context: &mut dyn Context) -> f64 {
    let mut bytes = [0; 8];
    context.fill_random(&mut bytes);
    (u64::from_le_bytes(bytes) >> 12) as f64 / (1u64 << 52) as f64
}

fn width_bucket(x: f64, from: f64, to: f64, count: i32) -> Result<i64> {
    check_buckets(x, [from, to], count, from == to)?;
    let (x, from, to) = if from < to { (x, from, to) } else { (-x, -from, -to) };
    let count = i64::from(count);
    Ok(match x {
        _ if x < from => 0,
        _ if x >= to => count + 1,
        _ => ((count as f64 * (x - from) / (to - from)) as i64).min(count - 1) + 1,
    })
}

/// From here on, the inverse hyperbolic functions are [`ln_of_twice`], and their formulas overflow.
const HUGE: f64 = 1e150;

fn ln_of_twice(a: f64) -> f64 {
    (a.abs().ln() + std::f64::consts::LN_2).copysign(a)
}
