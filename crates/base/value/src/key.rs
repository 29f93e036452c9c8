//! Values as bytes that sort as the values do. This is a disk format.
//!
//! K1. Comparing two encodings byte by byte gives SQL's order, and equal values encode alike.
//! K2. No encoding is a prefix of another, so a key is its columns one after another, and its
//!     leading columns are a prefix of its bytes.
//! K3. NULL is the byte 0x00 or 0xff, and no other encoding starts with either.
//! K4. Descending order is the same bytes inverted, which keeps K2 and K3.

use rookery_budget::{checkpoint, checkpoint_before};

use crate::cell::corrupt;
use crate::types::{canonical_text, oid_alias};
use crate::value::{folded, ordered_bits, unpadded};
use crate::{DAYS_PER_MONTH, Date, Interval, Json, MICROS_PER_DAY, Numeric, Result, Text, Time};
use crate::{Timestamp, Type, Value};

const NULL_FIRST: u8 = 0x00;
const NULL_LAST: u8 = 0xff;
/// Closes a sequence, and sorts before anything that could have continued it.
const END: u8 = 0x01;
/// Opens a value whose own bytes could break K3, and each item of a sequence.
const MORE: u8 = 0x02;
/// Lifts the bytes of a string clear of [`END`]. UTF-8 stops at 0xf4, so there is room.
const LIFT: u8 = 2;

/// Small integers are this byte plus their value. Of the others, the first byte gives the length
/// of the rest, counting down from here if they are negative, and up from [`INT_LONG`] if not.
const INT_ZERO: u8 = 0x09;
const INT_LONG: u8 = 0xf6;

/// The first byte of a numeric.
mod class {
    pub const NEG_INFINITY: u8 = 1;
    pub const NEGATIVE: u8 = 2;
    pub const ZERO: u8 = 3;
    pub const POSITIVE: u8 = 4;
    pub const INFINITY: u8 = 5;
    pub const NAN: u8 = 6;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Order {
    pub descending: bool,
    pub nulls_first: bool,
}

impl Order {
    pub const ASCENDING: Order = Order { descending: false, nulls_first: false };
    pub const DESCENDING: Order = Order { descending: true, nulls_first: true };
}

pub fn encode(value: &Value, order: Order, out: &mut Vec<u8>) {
    if value.is_null() {
        return out.push(if order.nulls_first { NULL_FIRST } else { NULL_LAST });
    }
    inverted_if(order.descending, out, |out| push_value(value, out));
}

/// Takes one value from the front of `bytes`. It equals the one encoded, and is the very same if
/// its type [`is_lossless`]. Records cannot be decoded, since their fields' types are not kept.
pub fn decode(bytes: &mut &[u8], ty: Type, order: Order) -> Result<Value> {
    Reader { bytes, mask: if order.descending { 0xff } else { 0 } }
        .value(ty)
        .ok_or_else(|| corrupt(ty))
}

pub fn skip(bytes: &mut &[u8], ty: Type, order: Order) -> Result<()> {
    decode(bytes, ty, order).map(drop)
}

/// Whether equal values are indistinguishable, unlike 1.0 and 1.00, so that a key can stand in for
/// a cell.
pub fn is_lossless(ty: Type) -> bool {
    use Type::*;
    let ty = ty.element().unwrap_or(ty);
    !matches!(
        ty,
        Float4 | Float8 | Numeric | Bpchar | Citext | Interval | Jsonb | Record | Row(_) | Enum(_)
    )
}

fn inverted_if(invert: bool, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    body(out);
    if invert {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

fn push_value(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => out.push(NULL_LAST),
        Value::Void => out.push(END),
        Value::Bool(truth) => push_int((*truth).into(), out),
        Value::Int(int) | Value::Time(Time(int)) | Value::Timestamp(Timestamp(int)) => {
            push_int(*int, out);
        }
        Value::Date(Date(days)) => push_int((*days).into(), out),
        Value::Xid8(id) => push_unsigned(*id, out),
        Value::Enum(rank, _) => push_unsigned((*rank).into(), out),
        Value::Float(float) => push_unsigned(ordered_bits(*float), out),
        Value::Numeric(numeric) => push_numeric(numeric, out),
        Value::Text(text) => push_text(text, out),
        Value::Bpchar(text) => push_text(unpadded(text), out),
        Value::Citext(text) => push_text(&String::from_iter(folded(text)), out),
        Value::Uuid(bytes) => {
            out.push(MORE);
            out.extend(bytes);
        }
        Value::Bytea(bytes) => {
            checkpoint_before(bytes.len());
            out.push(MORE);
            for &byte in bytes.iter() {
                out.push(byte);
                out.extend((byte == 0).then_some(MORE));
            }
            out.extend([0, END]);
        }
        Value::Interval(interval) => {
            let (span, day) = (interval.span_micros(), i128::from(MICROS_PER_DAY));
            push_int(span.div_euclid(day) as i64, out);
            push_int(span.rem_euclid(day) as i64, out);
        }
        Value::Jsonb(json) if json.sorts_first() => out.push(END),
        Value::Jsonb(json) => push_json(json, out),
        Value::Array(array) => {
            push_sequence(array.items.iter(), out);
            push_int(array.lower_bound.into(), out);
        }
        Value::Record(fields, _) => push_sequence(fields.iter().map(|field| &field.1), out),
    }
}

fn length_of(magnitude: u64) -> u8 {
    (magnitude | 1).ilog2() as u8 / 8 + 1
}

fn push_int(int: i64, out: &mut Vec<u8>) {
    if let Ok(unsigned) = int.try_into() {
        return push_unsigned(unsigned, out);
    }
    let length = length_of(!int as u64);
    out.push(INT_ZERO - length);
    out.extend_from_slice(&int.to_be_bytes()[usize::from(8 - length)..]);
}

fn push_unsigned(unsigned: u64, out: &mut Vec<u8>) {
    if unsigned <= u64::from(INT_LONG - INT_ZERO) {
        return out.push(INT_ZERO + unsigned as u8);
    }
    let length = length_of(unsigned);
    out.push(INT_LONG + length);
    out.extend_from_slice(&unsigned.to_be_bytes()[usize::from(8 - length)..]);
}

fn push_text(text: &str, out: &mut Vec<u8>) {
    checkpoint_before(text.len());
    out.extend(text.bytes().map(|byte| byte + LIFT));
    out.push(END);
}

/// The class, then the exponent, then the significant digits two to a byte.
fn push_numeric(numeric: &Numeric, out: &mut Vec<u8>) {
    let negative = numeric.is_negative();
    out.push(match (numeric.is_finite(), negative) {
        _ if numeric.is_zero() => return out.push(class::ZERO),
        _ if numeric.is_nan() => class::NAN,
        (true, true) => class::NEGATIVE,
        (true, false) => class::POSITIVE,
        (false, true) => class::NEG_INFINITY,
        (false, false) => class::INFINITY,
    });
    numeric.with_significant_digits(|digits, exponent| {
        inverted_if(negative, out, |out| {
            push_int(exponent, out);
            let digit = |pair: &[u8], at: usize| pair.get(at).map_or(0, |digit| digit - b'0');
            out.extend(digits.as_bytes().chunks(2).map(|p| LIFT + digit(p, 0) * 10 + digit(p, 1)));
            out.push(END);
        });
    });
}

fn push_sequence<'a>(items: impl Iterator<Item = &'a Value>, out: &mut Vec<u8>) {
    for item in items {
        checkpoint();
        out.push(MORE);
        push_value(item, out);
    }
    out.push(END);
}

fn push_json(json: &Json, out: &mut Vec<u8>) {
    checkpoint();
    out.push(LIFT + json.rank());
    match json {
        Json::Null => {}
        Json::String(text) => push_text(text, out),
        Json::Number(number) => push_numeric(number, out),
        Json::Bool(truth) => push_int((*truth).into(), out),
        Json::Array(items) => {
            push_unsigned(items.len() as u64, out);
            items.iter().for_each(|item| push_json(item, out));
        }
        Json::Object(pairs) => {
            push_unsigned(pairs.len() as u64, out);
            for (key, value) in pairs {
                push_text(key, out);
                push_json(value, out);
            }
        }
    }
}

struct Reader<'a, 'b> {
    bytes: &'a mut &'b [u8],
    /// Undoes the inversion of a descending column.
    mask: u8,
}

impl<'b> Reader<'_, 'b> {
    fn byte(&mut self) -> Option<u8> {
        Some(self.bytes.split_off_first()? ^ self.mask)
    }

    fn eat(&mut self, byte: u8) -> bool {
        self.bytes.first() == Some(&(byte ^ self.mask)) && self.byte().is_some()
    }

    fn value(&mut self, ty: Type) -> Option<Value> {
        if self.eat(NULL_FIRST) || self.eat(NULL_LAST) {
            return Some(Value::Null);
        }
        Some(match ty {
            Type::Bool => Value::Bool(self.int()? != 0),
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => Value::Int(self.int()?),
            oid_alias!() | Type::Timetz => Value::Int(self.int()?),
            Type::Xid8 | Type::PgLsn => Value::Xid8(self.int()? as u64),
            Type::Enum(_) => Value::Enum(self.int()? as u32, Text::default()),
            Type::Date => Date(self.int()?.try_into().ok()?).into(),
            Type::Time => Time(self.int()?).into(),
            Type::Timestamp | Type::Timestamptz => Timestamp(self.int()?).into(),
            Type::Float4 | Type::Float8 => {
                let bits = self.int()?;
                f64::from_bits(if bits < 0 { bits & i64::MAX } else { !bits } as u64).into()
            }
            Type::Numeric => self.numeric()?.into(),
            Type::Unknown | Type::Text | Type::Varchar | Type::Name | Type::Char | Type::Json => {
                Value::Text(self.text()?)
            }
            Type::Bpchar => Value::Bpchar(self.text()?),
            Type::Citext => Value::Citext(self.text()?),
            canonical_text!() => Value::Text(self.text()?),
            Type::Uuid => {
                let (bytes, mask) = (self.bytes.split_off(..17)?, self.mask);
                Value::Uuid(bytes.last_chunk()?.map(|byte| byte ^ mask))
            }
            Type::Bytea | Type::Inet | Type::Cidr | Type::Vector | crate::types::range_type!() => {
                self.bytea()?.into()
            }
            Type::Interval => self.interval()?.into(),
            Type::Jsonb if self.eat(END) => Value::Jsonb(Json::Array(Vec::new()).into()),
            Type::Jsonb => Value::Jsonb(self.json()?.into()),
            Type::Void => self.eat(END).then_some(Value::Void)?,
            Type::Array(_) | Type::Int2Vector | Type::OidVector => {
                let (element, mut items) = (ty.element()?, Vec::new());
                while self.byte()? == MORE {
                    items.push(self.value(element)?);
                }
                Value::array_from(self.int()?.try_into().ok()?, element, items)
            }
            Type::Record | Type::Row(_) => return None,
        })
    }

    /// An unsigned number comes back as the integer of the same bits.
    fn int(&mut self) -> Option<i64> {
        let (sign, length) = match self.byte()? {
            first @ ..INT_ZERO => (-1, INT_ZERO - first),
            first @ INT_ZERO..=INT_LONG => return Some((first - INT_ZERO).into()),
            first => (0, first - INT_LONG),
        };
        (0..length).try_fold(sign, |sum, _| Some(sum << 8 | i64::from(self.byte()?)))
    }

    /// The lifted bytes that come before the next [`END`], lowered again.
    fn lifted(&mut self, mask: u8) -> Option<impl Iterator<Item = u8> + Clone + use<'b>> {
        let length = self.bytes.iter().position(|byte| byte ^ mask == END)?;
        let lifted = &self.bytes.split_off(..=length)?[..length];
        Some(lifted.iter().map(move |byte| (byte ^ mask).wrapping_sub(LIFT)))
    }

    fn text(&mut self) -> Option<Text> {
        let bytes: smallvec::SmallVec<[u8; 64]> = self.lifted(self.mask)?.collect();
        str::from_utf8(&bytes).ok().map(Text::new)
    }

    fn bytea(&mut self) -> Option<Vec<u8>> {
        let mut bytes = self.eat(MORE).then(Vec::new)?;
        loop {
            match self.byte()? {
                0 if self.byte()? == END => return Some(bytes),
                byte => bytes.push(byte),
            }
        }
    }

    fn numeric(&mut self) -> Option<Numeric> {
        let negative = match self.byte()? {
            class::NEG_INFINITY => return Some(Numeric::NEG_INFINITY),
            class::ZERO => return Some(Numeric::ZERO),
            class::INFINITY => return Some(Numeric::INFINITY),
            class::NAN => return Some(Numeric::NAN),
            class => class == class::NEGATIVE,
        };
        let mask = if negative { !self.mask } else { self.mask };
        let exponent = i32::try_from(Reader { bytes: self.bytes, mask }.int()?).ok()?;
        let pairs = self.lifted(mask)?;
        let count = pairs.clone().count() * 2 - usize::from(pairs.clone().last()? % 10 == 0);
        let digits = pairs.flat_map(|pair| [b'0' + pair / 10 % 10, b'0' + pair % 10]).take(count);
        Numeric::from_digits(negative, digits, count as i64 - i64::from(exponent)).ok()
    }

    fn interval(&mut self) -> Option<Interval> {
        let (total_days, micros) = (self.int()?, self.int()?);
        let clamp = |count: i64| count.clamp(i32::MIN.into(), i32::MAX.into());
        let months = clamp(total_days / DAYS_PER_MONTH);
        let days = clamp(total_days - months * DAYS_PER_MONTH);
        let spilled = i128::from(total_days - months * DAYS_PER_MONTH - days);
        let micros = (spilled * i128::from(MICROS_PER_DAY) + i128::from(micros)).try_into().ok()?;
        Some(Interval { months: months as i32, days: days as i32, micros })
    }

    fn json(&mut self) -> Option<Json> {
        Some(match self.byte()?.checked_sub(LIFT)? {
            0 => Json::Null,
            1 => Json::String(self.text()?),
            2 => Json::Number(self.numeric()?),
            3 => Json::Bool(self.int()? != 0),
            4 => Json::Array((0..self.int()?).map(|_| self.json()).collect::<Option<_>>()?),
            _ => {
                let pairs = (0..self.int()?).map(|_| Some((self.text()?, self.json()?)));
                Json::Object(pairs.collect::<Option<_>>()?)
            }
        })
    }
}
