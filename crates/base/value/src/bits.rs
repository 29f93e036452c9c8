//! Bit strings. They are held as their digits, which also sort as they should.

use crate::binary::{invalid, take_i32};
use crate::cast::CastContext;
use crate::{Error, Result, SqlState, Type, Typmod, Value};

const HEX_DIGITS_MAX: usize = 16 << 20;

/// Binary digits, perhaps after a `b`, or hexadecimal ones after an `x`.
pub fn parse(text: &str) -> Result<Value> {
    let (digits, radix, name) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 16, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 2, "binary"),
    };
    if let Some(odd) = digits.chars().find(|it| !it.is_digit(radix)) {
        let message = format!("\"{odd}\" is not a valid {name} digit");
        return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
    }
    if radix == 2 {
        return Ok(Value::text(digits));
    }
    if digits.len() > HEX_DIGITS_MAX {
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "bit string is too long"));
    }
    let nibbles = digits.chars().filter_map(|it| it.to_digit(16));
    Ok(of_bits(nibbles.flat_map(|nibble| [8, 4, 2, 1].map(|bit| nibble & bit != 0))))
}

pub fn of_bits(bits: impl Iterator<Item = bool>) -> Value {
    Value::Text(bits.map(|bit| if bit { '1' } else { '0' }).collect())
}

/// The last so many bits of its two's complement.
pub fn of_integer(integer: i64, length: u32) -> Value {
    of_bits((0..length).rev().map(|place| integer >> place.min(63) & 1 == 1))
}

pub(crate) fn to_integer(bits: &str, ty: Type) -> Result<Value> {
    if bits.len() > ty.length() as usize * 8 {
        return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{ty} out of range")));
    }
    let integer = bits.bytes().fold(0_i64, |sum, digit| sum << 1 | i64::from(digit == b'1'));
    Ok(if ty == Type::Int4 { (integer as i32).into() } else { integer.into() })
}

pub(crate) fn fit(bits: &str, ty: Type, typmod: Typmod, context: CastContext) -> Result<Value> {
    let wanted =
        if ty == Type::Bit { typmod.0 as usize } else { bits.len().min(typmod.0 as usize) };
    if wanted == bits.len() || context == CastContext::Explicit {
        return Ok(of_bits((0..wanted).map(|at| bits.as_bytes().get(at) == Some(&b'1'))));
    }
    let state = if ty == Type::Bit {
        SqlState::STRING_DATA_LENGTH_MISMATCH
    } else {
        SqlState::STRING_DATA_RIGHT_TRUNCATION
    };
    Err(Error::new(
        state,
        format!("bit string length {} does not match type {}", bits.len(), ty.format(typmod)),
    ))
}

pub(crate) fn write(bits: &str, out: &mut Vec<u8>) {
    out.extend((bits.len() as i32).to_be_bytes());
    let byte = |digits: &[u8]| {
        (0..8).fold(0, |sum, at| sum << 1 | u8::from(digits.get(at) == Some(&b'1')))
    };
    out.extend(bits.as_bytes().chunks(8).map(byte));
}

pub(crate) fn take(bytes: &mut &[u8]) -> Result<Value> {
    let length = take_i32(bytes)?.cast_unsigned() as usize;
    let packed = bytes.split_off(..length.div_ceil(8)).filter(|_| length <= 4 * HEX_DIGITS_MAX);
    let packed = packed.ok_or_else(|| invalid("invalid length in external bit string"))?;
    Ok(of_bits((0..length).map(|at| packed[at / 8] << (at % 8) & 0x80 != 0)))
}
