//! A numeric as digits: in decimal for text and keys, and in base 10,000 for the binary protocol.

use std::fmt;
use std::iter::repeat_n;
use std::str::FromStr;

use num_bigint::BigInt;

use super::{Numeric, Repr, SCALE_MAX, WHOLE_DIGITS_MAX, overflow};
use crate::scan::{Scanner, trim};
use crate::{Error, Result, SqlState, Type};

/// Any number of this many digits fits an `i128`.
const SMALL_DIGITS_MAX: usize = 38;

impl Numeric {
    /// Lends the coefficient's digits, without a sign, if the number is finite.
    fn with_digits<T>(&self, read: impl FnOnce(&str) -> T) -> Option<T> {
        if let Repr::Big { coefficient, .. } = &self.0 {
            return Some(read(&coefficient.magnitude().to_string()));
        }
        let magnitude = self.small()?.0.unsigned_abs();
        let mut buffer = itoa::Buffer::new();
        Some(read(match u64::try_from(magnitude) {
            Ok(narrow) => buffer.format(narrow),
            Err(_) => buffer.format(magnitude),
        }))
    }

    /// Lends the digits d and the exponent e such that the magnitude is 0.d × 10^e, where d neither
    /// starts nor ends with a zero. Equal numbers give the same, and zero gives no digits.
    pub(crate) fn with_significant_digits<T>(
        &self,
        read: impl FnOnce(&str, i64) -> T,
    ) -> Option<T> {
        self.with_digits(|digits| match digits {
            "0" => read("", 0),
            _ => read(digits.trim_end_matches('0'), digits.len() as i64 - i64::from(self.scale())),
        })
    }

    /// Lends the weight of the first digit in base 10,000, and the digits.
    pub(crate) fn with_groups<T>(
        &self,
        read: impl FnOnce(i64, &mut dyn Iterator<Item = i16>) -> T,
    ) -> Option<T> {
        self.with_significant_digits(|digits, exponent| {
            let weight = if digits.is_empty() { 0 } else { (exponent - 1).div_euclid(4) };
            let padding = (-exponent).rem_euclid(4) as usize;
            let mut digits =
                repeat_n(b'0', padding).chain(digits.bytes()).map(|digit| digit - b'0');
            let mut groups = std::iter::from_fn(|| {
                let first = i16::from(digits.next()?);
                Some((1..4).fold(first, |sum, _| sum * 10 + i16::from(digits.next().unwrap_or(0))))
            });
            read(weight, &mut groups)
        })
    }

    /// The integer that ASCII `digits` spell, times 10^-`scale`.
    pub(crate) fn from_digits(
        negative: bool,
        digits: impl Iterator<Item = u8> + Clone,
        scale: i64,
    ) -> Result<Numeric> {
        let digits = digits.skip_while(|&digit| digit == b'0');
        let count = digits.clone().count();
        let zeros = if count == 0 { 0 } else { (-scale).max(0) as usize };
        if scale > SCALE_MAX || count > 0 && count as i64 - scale > WHOLE_DIGITS_MAX {
            return Err(overflow());
        }
        let magnitude = if count + zeros <= SMALL_DIGITS_MAX {
            let digits = digits.chain(repeat_n(b'0', zeros));
            let coefficient = digits.fold(0, |sum, digit| sum * 10 + i128::from(digit - b'0'));
            Numeric::new(coefficient, scale.max(0) as u16)
        } else {
            let coefficient = BigInt::parse_bytes(&digits.collect::<Vec<u8>>(), 10);
            Numeric::from_parts(coefficient.ok_or_else(overflow)?, scale)?
        };
        Ok(if negative { magnitude.neg() } else { magnitude })
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        if self.is_negative() {
            out.push(b'-');
        }
        let scale = self.scale() as usize;
        let written = self.with_digits(|digits| {
            let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
            out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
            if scale > 0 {
                out.push(b'.');
                out.extend(repeat_n(b'0', scale - fraction.len()));
                out.extend_from_slice(fraction);
            }
        });
        if written.is_none() {
            out.extend_from_slice(if self.is_nan() { b"NaN" } else { b"Infinity" });
        }
    }

    /// The nearest float, which is infinite if the number is too large.
    pub fn to_f64(&self) -> f64 {
        match self.small() {
            // Both sides are exact as floats, so the quotient is correctly rounded.
            Some((coefficient, scale @ ..=22)) if coefficient.unsigned_abs() < 1 << 53 => {
                coefficient as i64 as f64 / super::POWERS_OF_TEN[usize::from(scale)] as f64
            }
            _ => self.to_string().parse().unwrap_or(f64::NAN),
        }
    }

    /// To fifteen significant digits, as the cast from float8 has it.
    pub fn from_f64(float: f64) -> Numeric {
        Numeric::from_float(float, f64::DIGITS)
    }

    pub(crate) fn from_float(float: f64, digits: u32) -> Numeric {
        let text = format!("{float:.*e}", digits as usize - 1);
        text.parse::<Numeric>().expect("every float is within a numeric's range").normalized()
    }
}

impl FromStr for Numeric {
    type Err = Error;

    fn from_str(text: &str) -> Result<Numeric> {
        let invalid = || Error::syntax(SqlState::INVALID_TEXT_REPRESENTATION, Type::Numeric, text);
        let mut scanner = Scanner::new(trim(text));
        if scanner.rest().eq_ignore_ascii_case("nan") {
            return Ok(Numeric::NAN);
        }
        let negative = scanner.sign();
        if ["inf", "infinity"].iter().any(|word| scanner.rest().eq_ignore_ascii_case(word)) {
            return Ok(Numeric::infinity(negative));
        }
        let whole = scanner.digits();
        let fraction = if scanner.eat(b'.') { scanner.digits() } else { "" };
        if whole.is_empty() && fraction.is_empty() {
            return Err(invalid());
        }
        let mut scale = fraction.len() as i64;
        if scanner.eat(b'e') || scanner.eat(b'E') {
            let (negative, digits) = (scanner.sign(), scanner.digits());
            let exponent = match digits.parse::<i32>() {
                Ok(exponent) => i64::from(exponent),
                Err(_) if digits.is_empty() => return Err(invalid()),
                Err(_) => return Err(overflow()),
            };
            scale += if negative { exponent } else { -exponent };
        }
        if !scanner.is_done() {
            return Err(invalid());
        }
        Numeric::from_digits(negative, whole.bytes().chain(fraction.bytes()), scale)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write(&mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
