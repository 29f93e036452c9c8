//! Integers of every width are computed in 64 bits, and then checked against the result's type.

use rookery_value::{Error, Result, Type, Value};

use super::{INTEGERS, out_of_range, pairs};
use crate::argument::{pure, with};
use crate::registry::{Registry, ScalarBody};

/// A body whose result is `None` on overflow.
macro_rules! checked {
    (|$($name:ident),*| $result:expr) => {
        with!(call, _, |$($name: i64),*| fit($result, call.result)?)
    };
}

pub fn register(r: &mut Registry) {
    for [a, b, wider] in pairs(&INTEGERS) {
        r.function(format!("+({a}, {b}) -> {wider}"), checked!(|a, b| a.checked_add(b)));
        r.function(format!("-({a}, {b}) -> {wider}"), checked!(|a, b| a.checked_sub(b)));
        r.function(format!("*({a}, {b}) -> {wider}"), checked!(|a, b| a.checked_mul(b)));
        r.function(format!("/({a}, {b}) -> {wider}"), checked!(|a, b| a.checked_div(divisor(b)?)));
    }
    let remainder: ScalarBody = pure!(|a: i64, b: i64| a.wrapping_rem(divisor(b)?));
    for t in INTEGERS {
        r.function(format!("%({t}, {t}) -> {t}"), remainder);
        r.function(format!("mod({t}, {t}) -> {t}"), remainder);
        r.function(format!("+({t}) -> {t}"), pure!(|a: i64| a));
        r.function(format!("-({t}) -> {t}"), checked!(|a| a.checked_neg()));
        r.function(format!("@({t}) -> {t}"), checked!(|a| a.checked_abs()));
        r.function(format!("abs({t}) -> {t}"), checked!(|a| a.checked_abs()));
        r.function(format!("&({t}, {t}) -> {t}"), pure!(|a: i64, b: i64| a & b));
        r.function(format!("|({t}, {t}) -> {t}"), pure!(|a: i64, b: i64| a | b));
        r.function(format!("#({t}, {t}) -> {t}"), pure!(|a: i64, b: i64| a ^ b));
        r.function(format!("~({t}) -> {t}"), pure!(|a: i64| !a));
    }
    // Shifts wrap, in the count as well as in the result.
    r.function("<<(int2, int4) -> int2", pure!(|a: i32, n: i32| a.wrapping_shl(n as u32) as i16));
    r.function(">>(int2, int4) -> int2", pure!(|a: i32, n: i32| a.wrapping_shr(n as u32)));
    r.function("<<(int4, int4) -> int4", pure!(|a: i32, n: i32| a.wrapping_shl(n as u32)));
    r.function(">>(int4, int4) -> int4", pure!(|a: i32, n: i32| a.wrapping_shr(n as u32)));
    r.function("<<(int8, int4) -> int8", pure!(|a: i64, n: i32| a.wrapping_shl(n as u32)));
    r.function(">>(int8, int4) -> int8", pure!(|a: i64, n: i32| a.wrapping_shr(n as u32)));
    for t in ["int4", "int8"] {
        r.function(format!("gcd({t}, {t}) -> {t}"), checked!(|a, b| gcd(a, b).try_into().ok()));
        r.function(format!("lcm({t}, {t}) -> {t}"), checked!(|a, b| lcm(a, b)));
    }
    r.function("to_hex(int4) -> text", pure!(|a: i32| format!("{a:x}")));
    r.function("to_hex(int8) -> text", pure!(|a: i64| format!("{a:x}")));
}

#[inline]
pub fn fit(int: Option<i64>, ty: Type) -> Result<Value> {
    match (int, ty) {
        (Some(int), Type::Int8) => Ok(Value::Int(int)),
        (Some(int), Type::Int4) if i32::try_from(int).is_ok() => Ok(Value::Int(int)),
        (Some(int), Type::Int2) if i16::try_from(int).is_ok() => Ok(Value::Int(int)),
        _ => Err(out_of_range(format!("{ty} out of range"))),
    }
}

fn divisor(int: i64) -> Result<i64> {
    if int == 0 { Err(Error::division_by_zero()) } else { Ok(int) }
}

fn gcd(a: i64, b: i64) -> u64 {
    let (mut a, mut b) = (a.unsigned_abs(), b.unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

fn lcm(a: i64, b: i64) -> Option<i64> {
    let share = a.unsigned_abs().checked_div(gcd(a, b)).unwrap_or(0);
    share.checked_mul(b.unsigned_abs())?.try_into().ok()
}
