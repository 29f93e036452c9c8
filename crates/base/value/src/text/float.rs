//! Floats as text. Ryu finds the digits, as in PostgreSQL, and this lays them out as C's `%g` does.

use std::io::Write;
use std::iter::repeat_n;

use super::{invalid, write_integer};
use crate::scan::trim;
use crate::{Error, Result, SqlState, Type};

pub(super) fn parse(text: &str, ty: Type) -> Result<f64> {
    let number = trim(text);
    let parsed = match ty {
        Type::Float4 => number.parse::<f32>().map(f64::from),
        _ => number.parse(),
    };
    let float = parsed.map_err(|_| invalid(ty, text))?;
    let mantissa = number.bytes().take_while(|byte| !byte.is_ascii_alphabetic());
    if (float == 0.0 || float.is_infinite()) && mantissa.max() > Some(b'0') {
        let message = format!("\"{text}\" is out of range for type {ty}");
        return Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    Ok(float)
}

/// A magnitude as d.ddd × 10^`exponent`, without trailing zeros.
struct Decimal {
    significand: u64,
    digits: i32,
    exponent: i32,
}

impl Decimal {
    /// Reads a finite magnitude as Rust prints it, with or without an exponent.
    fn read(text: &str) -> Decimal {
        let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
        let exponent: i32 = exponent.parse().expect("an exponent is an integer");
        let digits = mantissa.trim_end_matches(['0', '.']).bytes().filter(u8::is_ascii_digit);
        let Some(zeros) = digits.clone().position(|digit| digit != b'0') else {
            return Decimal { significand: 0, digits: 1, exponent: 0 };
        };
        Decimal {
            significand: digits.clone().fold(0, |sum, digit| sum * 10 + u64::from(digit - b'0')),
            digits: (digits.count() - zeros) as i32,
            exponent: exponent + mantissa.find('.').unwrap_or(mantissa.len()) as i32
                - zeros as i32
                - 1,
        }
    }

    fn rounded(magnitude: f64, digits: i32) -> Decimal {
        let mut buffer = [b' '; 32];
        write!(&mut buffer[..], "{magnitude:.*e}", digits as usize - 1).expect("17 digits fit");
        Decimal::read(str::from_utf8(&buffer).expect("digits are ASCII").trim_end())
    }

    /// PostgreSQL never lands exactly halfway to the next float, though that would read back too.
    fn shortest(magnitude: f64, ty: Type) -> Decimal {
        let (single, mut ryu) = (magnitude as f32, ryu::Buffer::new());
        let (mut decimal, gap) = match ty {
            Type::Float4 => {
                (Decimal::read(ryu.format(single)), f64::from(single.next_up() - single))
            }
            _ => (Decimal::read(ryu.format(magnitude)), magnitude.next_up() - magnitude),
        };
        let mut digits = decimal.digits;
        let is_halfway = |int: u128| int.abs_diff(magnitude as u128) == gap as u128 / 2;
        while gap >= 2.0 && digits < 17 && decimal.integer().is_some_and(is_halfway) {
            digits += 1;
            decimal = Decimal::rounded(magnitude, digits);
        }
        decimal
    }

    fn integer(&self) -> Option<u128> {
        let zeros = (self.exponent + 1 - self.digits).try_into().ok()?;
        10_u128.checked_pow(zeros)?.checked_mul(self.significand.into())
    }
}

pub(super) fn write(float: f64, ty: Type, extra_digits: i32, out: &mut Vec<u8>) {
    if float.is_nan() {
        return out.extend_from_slice(b"NaN");
    }
    if float.is_sign_negative() {
        out.push(b'-');
    }
    if float.is_infinite() || ty == Type::Float4 && (float as f32).is_infinite() {
        return out.extend_from_slice(b"Infinity");
    }
    let exact_digits = if ty == Type::Float4 { f32::DIGITS } else { f64::DIGITS } as i32;
    let precision = (exact_digits + extra_digits.min(0)).max(1);
    let Decimal { significand, exponent, .. } = match extra_digits {
        1.. => Decimal::shortest(float.abs(), ty),
        _ => Decimal::rounded(float.abs(), precision),
    };
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(significand).as_bytes();
    if !(-4..precision).contains(&exponent) {
        write_with_point(digits, 1, out);
        out.extend_from_slice(if exponent < 0 { b"e-" } else { b"e+" });
        out.extend((exponent.abs() < 10).then_some(b'0'));
        write_integer(exponent.abs(), out);
    } else if exponent < 0 {
        out.extend_from_slice(b"0.");
        out.extend(repeat_n(b'0', (-exponent - 1) as usize));
        out.extend_from_slice(digits);
    } else {
        write_with_point(digits, exponent as usize + 1, out);
    }
}

fn write_with_point(digits: &[u8], whole_digits: usize, out: &mut Vec<u8>) {
    let (whole, fraction) = digits.split_at(whole_digits.min(digits.len()));
    out.extend_from_slice(whole);
    out.extend(repeat_n(b'0', whole_digits - whole.len()));
    out.extend((!fraction.is_empty()).then_some(b'.'));
    out.extend_from_slice(fraction);
}
