//! The stored form of a value: the bytes of one cell of a row. This is a disk format.
//!
//! It is lossless, and short because the reader knows the type and the row records the length.
//! Integers of any width drop the high bytes that only repeat their sign, so widening a column
//! rewrites nothing. Types too rare to deserve a form of their own keep their binary wire format.

use rookery_budget::{checkpoint, checkpoint_before};

use crate::binary::{self, take, take_framed, write_framed};
use crate::types::{canonical_text, oid_alias};
use crate::{Date, Error, Numeric, Result, SqlState, Time, Timestamp, Type, Value};

/// In place of a numeric's scale: the wire format follows, rather than a coefficient.
const WIDE_NUMERIC: u8 = u8::MAX;

/// In place of a field's type: its name comes first. So a row is read without the catalog.
const FIELD_NAME: [u8; 4] = [0; 4];

/// NULL is the row's to record, and appends nothing.
pub fn encode(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null | Value::Void => {}
        Value::Bool(truth) => push_integer((*truth).into(), out),
        Value::Int(int) | Value::Time(Time(int)) | Value::Timestamp(Timestamp(int)) => {
            push_integer((*int).into(), out);
        }
        Value::Date(Date(days)) => push_integer((*days).into(), out),
        Value::Float(float) if f64::from(*float as f32) == *float => {
            out.extend((*float as f32).to_be_bytes());
        }
        Value::Float(float) => out.extend(float.to_be_bytes()),
        Value::Numeric(numeric) => match numeric.small() {
            Some((coefficient, scale)) if scale < WIDE_NUMERIC.into() => {
                out.push(scale as u8);
                push_integer(coefficient, out);
            }
            _ => {
                out.push(WIDE_NUMERIC);
                binary::write(value, Type::Numeric, out);
            }
        },
        Value::Text(text) | Value::Bpchar(text) | Value::Citext(text) => {
            push_bytes(text.as_bytes(), out)
        }
        Value::Bytea(bytes) => push_bytes(bytes, out),
        Value::Enum(rank, label) => {
            out.extend(rank.to_be_bytes());
            out.extend_from_slice(label.as_bytes());
        }
        Value::Uuid(_) => binary::write(value, Type::Uuid, out),
        Value::Xid8(_) => binary::write(value, Type::Xid8, out),
        Value::Interval(_) => binary::write(value, Type::Interval, out),
        Value::Jsonb(_) => binary::write(value, Type::Jsonb, out),
        Value::Array(array) => {
            out.extend(array.lower_bound.to_be_bytes());
            for item in &array.items {
                checkpoint();
                write_framed(item, out, |out| encode(item, out));
            }
        }
        Value::Record(fields, names) => {
            checkpoint();
            for (at, (ty, field)) in fields.iter().enumerate() {
                if let Some(name) = names.as_ref().and_then(|names| names.get(at)) {
                    out.extend(FIELD_NAME.iter().chain(name.as_bytes()).chain(&[0]));
                }
                out.extend(u32::from(*ty).to_be_bytes());
                write_framed(field, out, |out| encode(field, out));
            }
        }
    }
}

#[inline]
pub fn decode(bytes: &[u8], ty: Type) -> Result<Value> {
    match ty {
        // The commonest, without a call.
        Type::Int2 | Type::Int4 | Type::Int8 => read_i64(bytes).map(Value::Int),
        _ => read(bytes, ty),
    }
    .ok_or_else(|| corrupt(ty))
}

#[cold]
pub(crate) fn corrupt(ty: Type) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("a stored value of type {ty} is malformed"))
}

fn read(mut bytes: &[u8], ty: Type) -> Option<Value> {
    Some(match ty {
        Type::Bool => Value::Bool(!bytes.is_empty()),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => Value::Int(read_i64(bytes)?),
        oid_alias!() | Type::Timetz => Value::Int(read_i64(bytes)?),
        Type::Date => Date(read_i64(bytes)?.try_into().ok()?).into(),
        Type::Time => Time(read_i64(bytes)?).into(),
        Type::Timestamp | Type::Timestamptz => Timestamp(read_i64(bytes)?).into(),
        Type::Float4 | Type::Float8 => match bytes.try_into() {
            Ok(single) => f32::from_be_bytes(single).into(),
            Err(_) => f64::from_be_bytes(bytes.try_into().ok()?).into(),
        },
        Type::Numeric => match bytes.split_first()? {
            (&WIDE_NUMERIC, wide) => binary::parse(wide, ty).ok()?,
            (&scale, coefficient) => Numeric::new(read_i128(coefficient), scale.into()).into(),
        },
        Type::Unknown | Type::Text | Type::Varchar | Type::Name | Type::Char | Type::Json => {
            Value::text(str::from_utf8(bytes).ok()?)
        }
        Type::Bpchar => Value::Bpchar(str::from_utf8(bytes).ok()?.into()),
        Type::Citext => Value::Citext(str::from_utf8(bytes).ok()?.into()),
        canonical_text!() => Value::text(str::from_utf8(bytes).ok()?),
        Type::Enum(_) => Value::Enum(
            u32::from_be_bytes(take(&mut bytes).ok()?),
            str::from_utf8(bytes).ok()?.into(),
        ),
        Type::Bytea | Type::Inet | Type::Cidr | Type::Vector | crate::types::range_type!() => {
            bytes.into()
        }
        Type::Uuid | Type::Xid8 | Type::PgLsn | Type::Interval | Type::Jsonb | Type::Void => {
            binary::parse(bytes, ty).ok()?
        }
        Type::Array(_) | Type::Int2Vector | Type::OidVector => {
            let (element, lower_bound) = (ty.element()?, take(&mut bytes).ok()?);
            let mut items = Vec::new();
            while !bytes.is_empty() {
                items.push(take_framed(&mut bytes, |item| decode(item, element)).ok()?);
            }
            Value::array_from(i32::from_be_bytes(lower_bound), element, items)
        }
        Type::Record | Type::Row(_) => {
            let (mut fields, mut names) = (Vec::new(), Vec::new());
            while !bytes.is_empty() {
                if let Some(rest) = bytes.strip_prefix(&FIELD_NAME) {
                    let name = std::ffi::CStr::from_bytes_until_nul(rest).ok()?.to_str().ok()?;
                    bytes = &rest[name.len() + 1..];
                    names.push(name.into());
                }
                let ty = Type::try_from(u32::from_be_bytes(take(&mut bytes).ok()?)).ok()?;
                fields.push((ty, take_framed(&mut bytes, |field| decode(field, ty)).ok()?));
            }
            Value::Record(fields.into(), (!names.is_empty()).then(|| names.into()))
        }
    })
}

/// Many cells may share one value, which costs nothing until it is written.
fn push_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    checkpoint_before(bytes.len());
    out.extend_from_slice(bytes);
}

/// Little-endian two's complement in the fewest bytes, which for zero is none.
fn push_integer(integer: i128, out: &mut Vec<u8>) {
    let bits = i128::BITS + 1 - (integer ^ integer >> 127).leading_zeros();
    let length = if integer == 0 { 0 } else { bits.div_ceil(8) };
    out.extend_from_slice(&integer.to_le_bytes()[..length as usize]);
}

#[inline]
fn read_i128(bytes: &[u8]) -> i128 {
    let Some((top, rest)) = bytes.split_last() else { return 0 };
    rest.iter().rfold(top.cast_signed().into(), |sum, &byte| sum << 8 | i128::from(byte))
}

#[inline]
fn read_i64(bytes: &[u8]) -> Option<i64> {
    (bytes.len() <= size_of::<i64>()).then(|| read_i128(bytes) as i64)
}
