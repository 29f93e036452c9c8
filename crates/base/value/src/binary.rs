//! The binary format of every type, as the extended protocol and binary COPY carry it.

use rookery_budget::checkpoint;

use crate::bits;
use crate::datetime::{ZonedTime, out_of_range};
use crate::hstore::Hstore;
use crate::search::{CONFIGURATIONS, Query, Vector};
use crate::text::{self, char_byte, char_value};
use crate::types::{oid_alias, range_type};
use crate::{Array, Date, Error, Interval, MICROS_PER_DAY, Numeric, Result, Settings, SqlState};
use crate::{Category, Embedding, Network, Range, Time, Timestamp, Type, Value};

const JSONB_VERSION: u8 = 1;
const NULL_LENGTH: i32 = -1;

/// What the sign word of a numeric can say.
mod sign {
    pub const POSITIVE: u16 = 0;
    pub const NEGATIVE: u16 = 0x4000;
    pub const NAN: u16 = 0xc000;
    pub const INFINITY: u16 = 0xd000;
    pub const NEG_INFINITY: u16 = 0xf000;
}

pub fn parse(mut bytes: &[u8], ty: Type) -> Result<Value> {
    let value = take_value(&mut bytes, ty)?;
    if bytes.is_empty() { Ok(value) } else { Err(invalid("incorrect binary data format")) }
}

/// The fields of a row, which must be of these types.
pub fn parse_fields(mut bytes: &[u8], types: &[Type]) -> Result<Vec<Value>> {
    let mismatch =
        |what| Error::new(SqlState::DATATYPE_MISMATCH, format!("wrong {what} in a binary row"));
    if take_i32(&mut bytes)? as usize != types.len() {
        return Err(mismatch("number of columns"));
    }
    let field = |&ty: &Type| match take_i32(&mut bytes)? as u32 == ty.oid() {
        true => take_framed(&mut bytes, |field| parse(field, ty)),
        false => Err(mismatch("data type")),
    };
    let fields = types.iter().map(field).collect::<Result<_>>()?;
    if bytes.is_empty() { Ok(fields) } else { Err(invalid("incorrect binary data format")) }
}

/// Appends the value, without the length that frames it. NULL appends nothing.
pub fn write(value: &Value, ty: Type, out: &mut Vec<u8>) {
    checkpoint();
    match value {
        Value::Null | Value::Void => {}
        Value::Bool(truth) => out.push(u8::from(*truth)),
        Value::Int(int) => match ty {
            Type::Int2 => out.extend((*int as i16).to_be_bytes()),
            Type::Int8 => out.extend(int.to_be_bytes()),
            Type::Timetz => {
                let ZonedTime { time, seconds_west } = ZonedTime::unpack(*int);
                out.extend(time.0.to_be_bytes());
                out.extend((seconds_west as i32).to_be_bytes());
            }
            _ => out.extend((*int as i32).to_be_bytes()),
        },
        Value::Float(float) if ty == Type::Float4 => out.extend((*float as f32).to_be_bytes()),
        Value::Float(float) => out.extend(float.to_be_bytes()),
        Value::Numeric(numeric) => write_numeric(numeric, out),
        Value::Text(text) if ty == Type::Char => out.push(char_byte(text)),
        Value::Text(text) | Value::Bpchar(text) | Value::Citext(text) | Value::Enum(_, text) => {
            write_text(text, ty, out)
        }
        Value::Bytea(_) if ty.category() == Category::Network => {
            out.extend(Network::of(value).into_iter().flat_map(|network| network.to_wire(ty)))
        }
        Value::Bytea(_)
            if ty.subtype().is_some()
                && let Some(range) = Range::of(value) =>
        {
            range.write_binary(ty, out)
        }
        Value::Bytea(_)
            if ty == Type::Vector
                && let Some(own) = Embedding::of(value) =>
        {
            own.write_binary(out)
        }
        Value::Bytea(bytes) => out.extend_from_slice(bytes),
        Value::Uuid(bytes) => out.extend(bytes),
        Value::Xid8(id) => out.extend(id.to_be_bytes()),
        Value::Date(Date(days)) => out.extend(days.to_be_bytes()),
        Value::Time(Time(micros)) | Value::Timestamp(Timestamp(micros)) => {
            out.extend(micros.to_be_bytes());
        }
        Value::Interval(interval) => {
            out.extend(interval.micros.to_be_bytes());
            out.extend(interval.days.to_be_bytes());
            out.extend(interval.months.to_be_bytes());
        }
        Value::Jsonb(json) => {
            out.push(JSONB_VERSION);
            json.write(out);
        }
        Value::Array(array) => write_array(array, ty.element().unwrap_or(array.element), out),
        Value::Record(fields, _) => {
            out.extend((fields.len() as i32).to_be_bytes());
            for (ty, value) in fields.iter() {
                out.extend(ty.oid().to_be_bytes());
                write_framed(value, out, |out| write(value, *ty, out));
            }
        }
    }
}

/// A canonical text can always be read again.
fn write_text(text: &str, ty: Type, out: &mut Vec<u8>) {
    match ty {
        Type::Bit | Type::Varbit => bits::write(text, out),
        Type::Jsonpath | Type::Ltree | Type::Lquery => {
            out.extend([JSONB_VERSION].iter().chain(text.as_bytes()))
        }
        Type::Tsvector => Vector::parse(text).unwrap_or_default().write(out),
        Type::Tsquery => Query::parse(text).unwrap_or_default().write(out),
        Type::Hstore => Hstore::parse(text).unwrap_or_default().write(out),
        Type::Regconfig => out.extend(
            CONFIGURATIONS.iter().filter(|it| it.1 == text).flat_map(|it| it.0.to_be_bytes()),
        ),
        _ => out.extend_from_slice(text.as_bytes()),
    }
}

/// A string that ends in a zero.
pub(crate) fn take_string<'a>(bytes: &mut &'a [u8]) -> Result<&'a str> {
    let length = bytes
        .iter()
        .position(|&byte| byte == 0)
        .ok_or_else(|| invalid("invalid string in message"))?;
    let string = text::utf8(&bytes[..length]);
    *bytes = &bytes[length + 1..];
    string
}

pub(crate) fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
    let (taken, rest) = bytes.split_first_chunk().ok_or_else(|| {
        Error::new(SqlState::PROTOCOL_VIOLATION, "insufficient data left in message")
    })?;
    *bytes = rest;
    Ok(*taken)
}

pub(crate) fn take_i32(bytes: &mut &[u8]) -> Result<i32> {
    take(bytes).map(i32::from_be_bytes)
}

fn take_i64(bytes: &mut &[u8]) -> Result<i64> {
    take(bytes).map(i64::from_be_bytes)
}

/// Appends a length and then what `body` writes, or a mark alone if `value` is NULL.
pub(crate) fn write_framed(value: &Value, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    out.extend(NULL_LENGTH.to_be_bytes());
    if !value.is_null() {
        let start = out.len();
        body(out);
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

pub(crate) fn take_framed(
    bytes: &mut &[u8],
    body: impl Fn(&[u8]) -> Result<Value>,
) -> Result<Value> {
    match take_i32(bytes)? {
        NULL_LENGTH => Ok(Value::Null),
        length => {
            let framed = usize::try_from(length).ok().and_then(|length| bytes.split_off(..length));
            body(framed.ok_or_else(|| invalid("insufficient data left in message"))?)
        }
    }
}

fn take_value(bytes: &mut &[u8], ty: Type) -> Result<Value> {
    checkpoint();
    let take_text = |bytes: &mut &[u8]| {
        text::parse(text::utf8(std::mem::take(bytes))?, ty, &Settings::default())
    };
    Ok(match ty {
        Type::Bool => Value::Bool(take(bytes)? != [0]),
        Type::Int2 => i16::from_be_bytes(take(bytes)?).into(),
        Type::Int4 => take_i32(bytes)?.into(),
        Type::Int8 => take_i64(bytes)?.into(),
        Type::Oid | oid_alias!() => u32::from_be_bytes(take(bytes)?).into(),
        Type::Xid8 | Type::PgLsn => Value::Xid8(u64::from_be_bytes(take(bytes)?)),
        Type::Float4 => f32::from_be_bytes(take(bytes)?).into(),
        Type::Float8 => f64::from_be_bytes(take(bytes)?).into(),
        Type::Numeric => take_numeric(bytes)?.into(),
        Type::Char => char_value(u8::from_be_bytes(take(bytes)?)),
        // Whoever has the catalog reads a row from its bytes, with `parse_fields`.
        Type::Bytea | Type::Row(_) => std::mem::take(bytes).into(),
        Type::Inet | Type::Cidr => Network::from_wire(std::mem::take(bytes), ty)
            .ok_or_else(|| invalid(format!("invalid external \"{ty}\" value")))?,
        Type::Uuid => Value::Uuid(take(bytes)?),
        Type::Date => match Date(take_i32(bytes)?) {
            date if date.is_finite() => Date::checked(date.0.into())?.into(),
            infinite => infinite.into(),
        },
        Type::Time => match take_i64(bytes)? {
            micros @ 0..=MICROS_PER_DAY => Time(micros).into(),
            _ => return Err(out_of_range("time")),
        },
        Type::Timetz => {
            let (time, seconds_west) = (Time(take_i64(bytes)?), take_i32(bytes)?.into());
            let zoned =
                (0..=MICROS_PER_DAY).contains(&time.0).then_some(ZonedTime { time, seconds_west });
            zoned.and_then(ZonedTime::pack).ok_or_else(|| out_of_range("time"))?
        }
        Type::Timestamp | Type::Timestamptz => Timestamp(take_i64(bytes)?).plus_micros(0)?.into(),
        Type::Interval => {
            Interval { micros: take_i64(bytes)?, days: take_i32(bytes)?, months: take_i32(bytes)? }
                .into()
        }
        Type::Bit | Type::Varbit => bits::take(bytes)?,
        Type::Tsvector => Vector::take(bytes)?.into_value()?,
        Type::Tsquery => Query::take(bytes)?.into_value()?,
        Type::Hstore => Hstore::take(bytes)?.into(),
        Type::Regconfig => crate::search::configuration(&take_i32(bytes)?.to_string())?.into(),
        Type::Vector => Embedding::take(bytes)?.into(),
        Type::Jsonb | Type::Jsonpath | Type::Ltree | Type::Lquery => match take(bytes)? {
            [JSONB_VERSION] => take_text(bytes)?,
            [other] => return Err(invalid(format!("unsupported {ty} version number {other}"))),
        },
        Type::Unknown | Type::Text | Type::Varchar | Type::Bpchar | Type::Name | Type::Json => {
            take_text(bytes)?
        }
        Type::Enum(_) | Type::Citext => take_text(bytes)?,
        Type::Void => Value::Void,
        range_type!() => Range::take(bytes, ty)?.into(),
        Type::Record => return Err(Error::unsupported("input of anonymous composite types")),
        Type::Array(element) => take_array(bytes, element.ty())?,
        Type::Int2Vector => take_array(bytes, Type::Int2)?,
        Type::OidVector => take_array(bytes, Type::Oid)?,
    })
}

fn write_numeric(numeric: &Numeric, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; 8]);
    let weight = numeric.with_groups(|weight, groups| {
        groups.for_each(|group| out.extend(group.to_be_bytes()));
        weight
    });
    let sign = match (numeric.is_finite(), numeric.is_negative()) {
        _ if numeric.is_nan() => sign::NAN,
        (true, false) => sign::POSITIVE,
        (true, true) => sign::NEGATIVE,
        (false, false) => sign::INFINITY,
        (false, true) => sign::NEG_INFINITY,
    };
    let count = (out.len() - start - 8) / 2;
    // PostgreSQL's infinities happen to have a scale of 32 on the wire.
    let scale = if numeric.is_finite() || numeric.is_nan() { numeric.scale() as u16 } else { 32 };
    let header = [count as u16, weight.unwrap_or(0) as u16, sign, scale];
    out[start..start + 8].copy_from_slice(header.map(u16::to_be_bytes).as_flattened());
}

fn take_numeric(bytes: &mut &[u8]) -> Result<Numeric> {
    let bad = |part: &str| Err(invalid(format!("invalid {part} in external \"numeric\" value")));
    let mut word = || take(bytes).map(u16::from_be_bytes);
    let (count, weight, sign, scale) = (word()?, word()?.cast_signed(), word()?, word()?);
    let start = *bytes;
    for _ in 0..count {
        if u16::from_be_bytes(take(bytes)?) > 9999 {
            return bad("digit");
        }
    }
    let negative = match sign {
        _ if scale > 0x3fff => return bad("scale"),
        sign::POSITIVE | sign::NEGATIVE => sign == sign::NEGATIVE,
        sign::NAN => return Ok(Numeric::NAN),
        sign::INFINITY => return Ok(Numeric::INFINITY),
        sign::NEG_INFINITY => return Ok(Numeric::NEG_INFINITY),
        _ => return bad("sign"),
    };
    let groups = start.as_chunks().0[..count.into()].iter().map(|&group| u16::from_be_bytes(group));
    let digits = groups.flat_map(|group| [1000, 100, 10, 1].map(|place| group / place % 10));
    // Digits beyond the scale are dropped, and missing ones are zeros.
    let wanted = (4 * (i64::from(weight) + 1) + i64::from(scale)).max(0) as usize;
    let digits = digits.chain(std::iter::repeat(0)).take(wanted).map(|digit| b'0' + digit as u8);
    Numeric::from_digits(negative, digits, scale.into())
}

fn write_array(array: &Array, element: Type, out: &mut Vec<u8>) {
    let dimensions = i32::from(!array.items.is_empty());
    let has_null = i32::from(array.items.iter().any(Value::is_null));
    out.extend([dimensions, has_null, element.oid() as i32].map(i32::to_be_bytes).as_flattened());
    if dimensions > 0 {
        out.extend((array.items.len() as i32).to_be_bytes());
        out.extend(array.lower_bound.to_be_bytes());
    }
    for item in &array.items {
        write_framed(item, out, |out| write(item, element, out));
    }
}

fn take_array(bytes: &mut &[u8], element: Type) -> Result<Value> {
    let (dimensions, flags, oid) = (take_i32(bytes)?, take_i32(bytes)?, take_i32(bytes)? as u32);
    if !matches!(flags, 0 | 1) {
        return Err(invalid("invalid array flags"));
    }
    if oid != element.oid() {
        let given = Type::from_oid(oid).map_or("???".into(), |ty| ty.to_string());
        let message = format!(
            "binary data has array element type {oid} ({given}) instead of expected {} ({element})",
            element.oid()
        );
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let (count, lower_bound) = match dimensions {
        ..0 => return Err(invalid(format!("invalid number of dimensions: {dimensions}"))),
        0 => (0, 1),
        1 => (take_i32(bytes)? as u32, take_i32(bytes)?),
        _ => return Err(Array::multidimensional()),
    };
    let items = (0..count).map(|_| take_framed(bytes, |item| parse(item, element)));
    Array::gather(lower_bound, element, items)
}
