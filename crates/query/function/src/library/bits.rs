//! Bit strings, which are held as their digits.

use rookery_value::bits::{of_bits, of_integer};
use rookery_value::{Error, Result, SqlState, Type, Typmod, Value};

use crate::argument::pure;
use crate::limit::check_bytes;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function("&(bit, bit) -> bit", pure!(|a: &str, b: &str| combine(a, b, "AND", |a, b| a & b)?));
    r.function("|(bit, bit) -> bit", pure!(|a: &str, b: &str| combine(a, b, "OR", |a, b| a | b)?));
    r.function("#(bit, bit) -> bit", pure!(|a: &str, b: &str| combine(a, b, "XOR", |a, b| a ^ b)?));
    r.function("~(bit) -> bit", pure!(|a: &str| of_bits(bits(a).map(|bit| !bit))));
    r.function("<<(bit, int4) -> bit", pure!(|a: &str, by: i64| shift(a, by)));
    r.function(">>(bit, int4) -> bit", pure!(|a: &str, by: i64| shift(a, -by)));
    r.function(
        "||(varbit, varbit) -> varbit",
        pure!(|a: &str, b: &str| check_bytes(a.len() + b.len()).map(|()| [a, b].concat())?),
    );
    for name in ["length", "bit_length"] {
        r.function(format!("{name}(bit) -> int4"), pure!(|a: &str| a.len() as i64));
    }
    r.function("octet_length(bit) -> int4", pure!(|a: &str| a.len().div_ceil(8) as i64));
    r.function("bit_count(bit) -> int8", pure!(|a: &str| a.matches('1').count() as i64));
    r.function(
        "position(bit, bit) -> int4",
        pure!(|a: &str, part: &str| a
            .find(part)
            .filter(|_| !a.is_empty())
            .map_or(0, |at| at as i64 + 1)),
    );
    for length in ["", ", int4"] {
        r.function(
            format!("overlay(bit, bit, int4{length}) -> bit"),
            pure!(|a: &str, new: &str, from: i64, count: Option<i64>| {
                check_bytes(a.len() + new.len())?;
                let rest = from + count.unwrap_or(new.len() as i64);
                [part(a, 1, Some(from - 1))?, new, part(a, rest, None)?].concat()
            }),
        );
        r.function(
            format!("substring(bit, int4{length}) -> bit"),
            pure!(|a: &str, from: i64, count: Option<i64>| part(a, from, count)?),
        );
    }
    r.function(
        "get_bit(bit, int4) -> int4",
        pure!(|a: &str, at: i64| i32::from(a.as_bytes()[index(a, at)?] == b'1')),
    );
    r.function(
        "set_bit(bit, int4, int4) -> bit",
        pure!(|a: &str, at: i64, new: i64| set(a, index(a, at)?, new)?),
    );
    // A cast to `bit(n)`, which unlike any other depends on the length.
    r.function(
        "_pg_bits(int8, int4) -> bit",
        pure!(|integer: i64, length: i32| of_integer(
            integer,
            Typmod::new(Type::Bit, &[length])?.0 as u32
        )),
    );
}

fn bits(digits: &str) -> impl Iterator<Item = bool> {
    digits.bytes().map(|digit| digit == b'1')
}

fn combine(a: &str, b: &str, name: &str, operation: fn(bool, bool) -> bool) -> Result<Value> {
    if a.len() != b.len() {
        let message = format!("cannot {name} bit strings of different sizes");
        return Err(Error::new(SqlState::STRING_DATA_LENGTH_MISMATCH, message));
    }
    Ok(of_bits(bits(a).zip(bits(b)).map(|(a, b)| operation(a, b))))
}

fn shift(digits: &str, left: i64) -> Value {
    let is_set =
        |at: i64| usize::try_from(at).is_ok_and(|at| digits.as_bytes().get(at) == Some(&b'1'));
    of_bits((left..left + digits.len() as i64).map(is_set))
}

fn part(digits: &str, from: i64, count: Option<i64>) -> Result<&str> {
    let offset = |position: i64| (position - 1).clamp(0, digits.len() as i64) as usize;
    match count {
        Some(..0) => {
            Err(Error::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed"))
        }
        _ => Ok(&digits[offset(from)..count.map_or(digits.len(), |count| offset(from + count))]),
    }
}

fn index(digits: &str, at: i64) -> Result<usize> {
    usize::try_from(at).ok().filter(|&at| at < digits.len()).ok_or_else(|| {
        let message = format!("bit index {at} out of valid range (0..{})", digits.len() as i64 - 1);
        Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn set(digits: &str, at: usize, new: i64) -> Result<Value> {
    if !matches!(new, 0 | 1) {
        return Err(super::invalid_parameter("new bit must be 0 or 1"));
    }
    Ok(of_bits(bits(digits).enumerate().map(|(own, bit)| if own == at { new == 1 } else { bit })))
}
