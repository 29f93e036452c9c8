//! Ranges of integers, dates and timestamps. A value of one is bytes that sort as ranges do.
//!
//! Left out: `numrange`, multiranges and range types of one's own.

use crate::binary::{self, take, take_framed, write_framed};
use crate::text::{self, split_record};
use crate::{Date, Error, Result, Settings, SqlState, Timestamp, Type, Value, cast};

/// The first and the last *place* that it covers. Each value has a place, with one just before it and one just after.
/// So `(1,5]` runs from the place after 1 to that of 5, and no operator need ask which bounds are inclusive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Range {
    pub first: i128,
    pub last: i128,
}

/// NULL if there is none, and whether it is inclusive.
pub type Bound = (Value, bool);

const PLACES_PER_VALUE: i128 = 4;
const INFINITY: i128 = 1 << 70;
const PLACE_BYTES: usize = 9;

// The flags of the binary format. Those of the upper bound are twice the lower's.
const IS_EMPTY: u8 = 1;
const IS_INCLUSIVE: u8 = 2;
const IS_INFINITE: u8 = 8;

impl Range {
    pub const ALL: Range = Range { first: -INFINITY, last: INFINITY };
    const EMPTY: Range = Range { first: INFINITY, last: -INFINITY };

    pub fn new([lower, upper]: [Bound; 2], ty: Type) -> Result<Range> {
        let (from, to) = (Range::place(&lower.0), Range::place(&upper.0));
        if from.zip(to).is_some_and(|(from, to)| from > to) {
            let message = "range lower bound must be less than or equal to range upper bound";
            return Err(Error::new(SqlState::DATA_EXCEPTION, message));
        }
        let first = from.map_or(-INFINITY, |it| it + i128::from(!lower.1));
        let last = to.map_or(INFINITY, |it| it - i128::from(!upper.1));
        if first > last {
            return Ok(Range::EMPTY);
        }
        // A range of discrete values is always `[)`.
        let next = |value: &Value, is_needed: bool| match *value {
            Value::Int(int) if is_needed => {
                let overflow =
                    || Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
                cast::fit_int(int.checked_add(1).ok_or_else(overflow)?, subtype(ty))
            }
            Value::Date(date) if is_needed && date.is_finite() => {
                Ok(Date::checked(i64::from(date.0) + 1)?.into())
            }
            _ => Ok(Value::Null),
        };
        Ok(Range {
            first: Range::place(&next(&lower.0, !lower.1)?).unwrap_or(first),
            last: Range::place(&next(&upper.0, upper.1)?).map_or(last, |it| it - 1),
        })
    }

    fn place(value: &Value) -> Option<i128> {
        match *value {
            Value::Int(int) | Value::Timestamp(Timestamp(int)) => {
                Some(i128::from(int) * PLACES_PER_VALUE)
            }
            Value::Date(Date(days)) => Some(i128::from(days) * PLACES_PER_VALUE),
            _ => None,
        }
    }

    pub fn of(value: &Value) -> Option<Range> {
        let Value::Bytea(bytes) = value else { return None };
        let place =
            |bytes: &[u8]| bytes.iter().fold(0, |all, &it| all << 8 | i128::from(it)) - INFINITY;
        let places = bytes.split_at_checked(PLACE_BYTES);
        Some(
            places.map_or(Range::EMPTY, |(first, last)| Range {
                first: place(first),
                last: place(last),
            }),
        )
    }

    /// The lower and the upper.
    pub fn bounds(self, ty: Type) -> [Bound; 2] {
        [self.first, self.last].map(|place| {
            let nearest = (place + 1).div_euclid(PLACES_PER_VALUE) as i64;
            let value = match subtype(ty) {
                _ if self.is_empty() || place.abs() == INFINITY => return (Value::Null, false),
                Type::Int4 | Type::Int8 => Value::Int(nearest),
                Type::Date => Date(nearest as i32).into(),
                _ => Timestamp(nearest).into(),
            };
            (value, place % PLACES_PER_VALUE == 0)
        })
    }

    pub fn is_empty(self) -> bool {
        self.first > self.last
    }

    pub fn holds(self, value: &Value) -> bool {
        Range::place(value).is_some_and(|it| (self.first..=self.last).contains(&it))
    }

    pub fn intersection(self, other: Range) -> Range {
        Range { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    pub fn overlaps(self, other: Range) -> bool {
        !self.intersection(other).is_empty()
    }

    pub(crate) fn parse(literal: &str, ty: Type, settings: &Settings) -> Result<Range> {
        let whole = crate::scan::trim(literal);
        if whole.eq_ignore_ascii_case("empty") {
            return Ok(Range::EMPTY);
        }
        let inside = whole.strip_prefix(['[', '(']).and_then(|it| it.strip_suffix([']', ')']));
        let Some(Ok(fields)) = inside.map(|it| split_record(&format!("({it})"), 2)) else {
            let message = format!("malformed range literal: \"{literal}\"");
            return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
        };
        let read = |at: usize| {
            fields[at].as_ref().map_or(Ok(Value::Null), |it| text::parse(it, subtype(ty), settings))
        };
        Range::new([(read(0)?, whole.starts_with('[')), (read(1)?, whole.ends_with(']'))], ty)
    }

    pub(crate) fn write_text(self, ty: Type, settings: &Settings, out: &mut Vec<u8>) {
        if self.is_empty() {
            return out.extend(b"empty");
        }
        let show = |value| match text::to_string(value, subtype(ty), settings) {
            shown if shown.contains(' ') => format!("\"{shown}\""),
            shown => shown,
        };
        let [lower, upper] = self.bounds(ty);
        let (open, close) = (if lower.1 { '[' } else { '(' }, if upper.1 { ']' } else { ')' });
        out.extend(format!("{open}{},{}{close}", show(&lower.0), show(&upper.0)).bytes());
    }

    pub(crate) fn take(bytes: &mut &[u8], ty: Type) -> Result<Range> {
        let [flags] = take(bytes)?;
        if flags & IS_EMPTY != 0 {
            return Ok(Range::EMPTY);
        }
        let mut bound = |flags: u8| match flags & IS_INFINITE {
            0 => take_framed(bytes, |it| binary::parse(it, subtype(ty)))
                .map(|it| (it, flags & IS_INCLUSIVE != 0)),
            _ => Ok((Value::Null, false)),
        };
        Range::new([bound(flags)?, bound(flags >> 1)?], ty)
    }

    pub(crate) fn write_binary(self, ty: Type, out: &mut Vec<u8>) {
        if self.is_empty() {
            return out.push(IS_EMPTY);
        }
        let bounds = self.bounds(ty);
        let flags =
            |it: &Bound| if it.0.is_null() { IS_INFINITE } else { u8::from(it.1) * IS_INCLUSIVE };
        out.push(flags(&bounds[0]) | flags(&bounds[1]) << 1);
        for (value, _) in bounds.iter().filter(|it| !it.0.is_null()) {
            write_framed(value, out, |out| binary::write(value, subtype(ty), out));
        }
    }
}

fn subtype(ty: Type) -> Type {
    ty.subtype().unwrap_or(ty)
}

impl From<Range> for Value {
    fn from(range: Range) -> Value {
        let bytes =
            |place: i128| (place + INFINITY).to_be_bytes().into_iter().skip(16 - PLACE_BYTES);
        Value::Bytea(
            bytes(range.first).chain(bytes(range.last)).filter(|_| !range.is_empty()).collect(),
        )
    }
}
