//! The text format of every type: what literals, text parameters and COPY hold, and clients see.

mod bytes;
mod composite;
mod datetime;
mod float;
mod interval;
mod interval_style;
mod moment;

use rookery_budget::checkpoint;

use crate::Lsn;
use crate::datetime::ZonedTime;
use crate::scan::{Scanner, trim};
use crate::types::{oid_alias, range_type};
use crate::{Category, Embedding, Network, Range};
use crate::{Error, Interval, Json, Result, Settings, SqlState, Text, Type, Typmod, Value, cast};

pub use composite::split_record;

const NAME_BYTES_MAX: usize = 63;

/// Checks bytes that came from a client. NUL is refused too, since text cannot hold it.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let valid_bytes = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(text) => text.len(),
        Err(error) => error.valid_up_to(),
    };
    let rest = &bytes[bytes[..valid_bytes].iter().position(|&b| b == 0).unwrap_or(valid_bytes)..];
    let claimed_bytes = match rest[0].leading_ones() {
        length @ 2..=4 => length as usize,
        _ => 1,
    };
    let shown: String = rest.iter().take(claimed_bytes).map(|b| format!(" 0x{b:02x}")).collect();
    let message = format!("invalid byte sequence for encoding \"UTF8\":{shown}");
    Err(Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message))
}

/// The aliases of oid are read as numbers alone; whoever has the catalog resolves names first.
/// An enum is read as the text of its label, which whoever has the catalog must then rank. A row too
/// stays text, for [`split_record`].
pub fn parse(text: &str, ty: Type, settings: &Settings) -> Result<Value> {
    checkpoint();
    Ok(match ty {
        Type::Unknown | Type::Text | Type::Varchar | Type::Enum(_) | Type::Row(_) => {
            Value::text(text)
        }
        Type::Bpchar => Value::Bpchar(text.into()),
        Type::Name => Value::text(as_name(text)),
        Type::Char => char_value(parse_char(text)),
        Type::Bool => Value::Bool(parse_bool(text).ok_or_else(|| invalid(ty, text))?),
        Type::Int2 | Type::Int4 | Type::Int8 => parse_integer(text, ty, |int| fit(int, ty))?,
        Type::Oid | oid_alias!() => parse_integer(text, ty, |int| {
            let wrapped = i32::try_from(int).map(i32::cast_unsigned);
            wrapped.or(u32::try_from(int)).ok().map(Value::from)
        })?,
        Type::Xid8 => Value::Xid8(parse_xid8(text)),
        Type::PgLsn => Lsn::parse(text).ok_or_else(|| invalid(ty, text))?.into(),
        Type::Float4 | Type::Float8 => Value::Float(float::parse(text, ty)?),
        Type::Numeric => Value::Numeric(text.parse()?),
        Type::Inet | Type::Cidr => Network::parse(text, ty)?,
        Type::Bytea => bytes::parse_bytea(text)?.into(),
        Type::Uuid => Value::Uuid(bytes::parse_uuid(text).ok_or_else(|| invalid(ty, text))?),
        Type::Date | Type::Time | Type::Timetz | Type::Timestamp | Type::Timestamptz => {
            moment::parse(text, ty, settings)?
        }

        Type::Interval => Interval::parse(text, Typmod::NONE, settings.interval_style)?.into(),
        Type::Json => Json::check(text).map(|()| Value::text(text))?,
        Type::Jsonb => Value::Jsonb(Json::parse(text)?.into()),
        Type::Void => Value::Void,
        range_type!() => Range::parse(text, ty, settings)?.into(),
        Type::Citext => Value::Citext(text.into()),
        Type::Bit | Type::Varbit => crate::bits::parse(text)?,
        Type::Jsonpath => crate::json_path::JsonPath::parse(text)?.to_string().into(),
        Type::Tsvector => crate::search::Vector::parse(text)?.into_value()?,
        Type::Tsquery => crate::search::Query::parse(text)?.into_value()?,
        Type::Regconfig => crate::search::configuration(text)?.into(),
        Type::Hstore => crate::hstore::Hstore::parse(text)?.into(),
        Type::Ltree => crate::ltree::parse_path(text)?,
        Type::Lquery => crate::ltree::PathPattern::parse(text)?.to_string().into(),
        Type::Vector => Embedding::parse(text)?.into(),
        Type::Record => return Err(Error::unsupported("input of anonymous composite types")),
        Type::Array(element) => composite::parse_array(text, element.ty(), settings)?,
        Type::Int2Vector => composite::parse_vector(text, Type::Int2, settings)?,
        Type::OidVector => composite::parse_vector(text, Type::Oid, settings)?,
    })
}

/// [`parse`], for a column's type. An interval's fields say what its bare numbers count.
pub fn parse_modified(text: &str, ty: Type, typmod: Typmod, settings: &Settings) -> Result<Value> {
    if typmod.is_none() || ty.element().unwrap_or(ty) != Type::Interval {
        return parse(text, ty, settings);
    }
    let read = |text: &str| Ok(Interval::parse(text, typmod, settings.interval_style)?.into());
    if ty == Type::Interval {
        return read(text);
    }
    let texts = composite::parse_array(text, Type::Text, settings)?;
    let Some(texts) = texts.as_array() else { return Ok(texts) };
    let items = texts.items.iter().map(|item| item.as_str().map_or(Ok(Value::Null), read));
    Ok(Value::array_from(texts.lower_bound, Type::Interval, items.collect::<Result<_>>()?))
}

/// As much of it as a name can hold.
pub fn as_name(text: &str) -> &str {
    &text[..text.floor_char_boundary(NAME_BYTES_MAX)]
}

/// Appends the value. NULL has no text, so it appends nothing.
pub fn write(value: &Value, ty: Type, settings: &Settings, out: &mut Vec<u8>) {
    checkpoint();
    match value {
        Value::Null | Value::Void => {}
        Value::Bool(truth) => out.push(if *truth { b't' } else { b'f' }),
        Value::Int(0) if ty.is_oid_alias() => out.push(b'-'),
        Value::Int(packed) if ty == Type::Timetz => ZonedTime::unpack(*packed).write(settings, out),
        Value::Int(int) => write_integer(*int, out),
        Value::Xid8(lsn) if ty == Type::PgLsn => out.extend(Lsn(*lsn).to_string().bytes()),
        Value::Xid8(id) => write_integer(*id, out),
        Value::Float(float) => float::write(*float, ty, settings.extra_float_digits, out),
        Value::Numeric(numeric) => numeric.write(out),
        Value::Text(text) if ty == Type::Char && !text.is_ascii() => {
            let byte = char_byte(text);
            out.extend([b'\\', b'0' + (byte >> 6), b'0' + (byte >> 3 & 7), b'0' + (byte & 7)]);
        }
        Value::Text(text) | Value::Bpchar(text) | Value::Citext(text) | Value::Enum(_, text) => {
            out.extend_from_slice(text.as_bytes())
        }
        Value::Bytea(_) if ty.category() == Category::Network => out.extend(
            Network::of(value).into_iter().flat_map(|network| network.show(ty).into_bytes()),
        ),
        Value::Bytea(_)
            if ty.subtype().is_some()
                && let Some(range) = Range::of(value) =>
        {
            range.write_text(ty, settings, out)
        }
        Value::Bytea(_)
            if ty == Type::Vector
                && let Some(own) = Embedding::of(value) =>
        {
            own.write_text(out)
        }
        Value::Bytea(bytes) if settings.escapes_bytes => bytes::write_escaped(bytes, out),
        Value::Bytea(bytes) => bytes::write_bytea(bytes, out),
        Value::Uuid(bytes) => bytes::write_uuid(bytes, out),
        Value::Date(date) if settings.date_style != crate::DateStyle::Iso && date.is_finite() => {
            datetime::write_styled(*date, None, None, settings, out)
        }
        Value::Timestamp(instant)
            if settings.date_style != crate::DateStyle::Iso && instant.is_finite() =>
        {
            let zone = (ty == Type::Timestamptz).then_some(&settings.zone);
            let shift_micros =
                i64::from(zone.map_or(0, |it| it.offset_at(*instant))) * crate::MICROS_PER_SECOND;
            let (date, time) = crate::Timestamp(instant.0.saturating_add(shift_micros)).split();
            datetime::write_styled(
                date,
                Some(time),
                zone.map(|it| it.abbreviation_at(*instant)),
                settings,
                out,
            );
        }
        Value::Date(date) => datetime::write_date(*date, out),
        Value::Time(time) => datetime::write_clock(time.0.unsigned_abs(), out),
        Value::Timestamp(timestamp) => {
            let zone = (ty == Type::Timestamptz).then_some(&settings.zone);
            datetime::write_timestamp(*timestamp, zone, out);
        }
        Value::Interval(interval) => interval_style::write(*interval, settings.interval_style, out),
        Value::Jsonb(json) => json.write(out),
        Value::Array(array) if matches!(ty, Type::Int2Vector | Type::OidVector) => {
            composite::write_vector(array, settings, out);
        }
        Value::Array(array) => composite::write_array(array, settings, out),
        Value::Record(fields, _) => composite::write_record(fields, settings, out),
    }
}

pub fn to_string(value: &Value, ty: Type, settings: &Settings) -> String {
    let mut out = Vec::new();
    write(value, ty, settings, &mut out);
    String::from_utf8(out).expect("every text format is UTF-8")
}

fn invalid(ty: Type, text: &str) -> Error {
    Error::syntax(SqlState::INVALID_TEXT_REPRESENTATION, ty, text)
}

fn write_integer(integer: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
}

fn fit(int: i128, ty: Type) -> Option<Value> {
    cast::fit_int(int.try_into().ok()?, ty).ok()
}

fn parse_integer(text: &str, ty: Type, fit: impl Fn(i128) -> Option<Value>) -> Result<Value> {
    let mut scanner = Scanner::new(trim(text));
    let (negative, digits) = (scanner.sign(), scanner.digits());
    let magnitude = digits.parse::<u64>().ok().map(i128::from);
    match magnitude.and_then(|magnitude| fit(if negative { -magnitude } else { magnitude })) {
        Some(value) if scanner.is_done() => Ok(value),
        None if !digits.is_empty() => Err(Error::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("value \"{text}\" is out of range for type {ty}"),
        )),
        _ => Err(invalid(ty, text)),
    }
}

/// PostgreSQL 15 never refuses one: it reads as much as is a number in C, in any of C's bases.
fn parse_xid8(text: &str) -> u64 {
    let mut scanner = Scanner::new(trim(text));
    let negative = scanner.sign();
    let radix = match scanner.eat(b'0') {
        true if scanner.eat(b'x') || scanner.eat(b'X') => 16,
        true => 8,
        false => 10,
    };
    match scanner.take_while(|byte| char::from(byte).is_digit(radix)) {
        "" => 0,
        digits => u64::from_str_radix(digits, radix)
            .map_or(u64::MAX, |id| if negative { id.wrapping_neg() } else { id }),
    }
}

/// Any unambiguous prefix of a word for true or false, in any case.
pub fn parse_bool(text: &str) -> Option<bool> {
    let text = trim(text);
    let begins = |word: &&str| word.get(..text.len()).is_some_and(|w| w.eq_ignore_ascii_case(text));
    let truth = ["true", "yes", "on", "1"].iter().any(begins);
    let falsehood = ["false", "no", "off", "0"].iter().any(begins);
    (truth != falsehood).then_some(truth)
}

fn parse_char(text: &str) -> u8 {
    match text.as_bytes() {
        [b'\\', octal @ ..] if octal.len() == 3 => bytes::octal(octal).unwrap_or(b'\\'),
        bytes => bytes.first().copied().unwrap_or(0),
    }
}

/// A "char" is one byte, held as the character of that number, or as nothing if it is zero.
pub(crate) fn char_value(byte: u8) -> Value {
    Value::Text(Text::from_iter((byte != 0).then_some(char::from(byte))))
}

pub(crate) fn char_byte(text: &str) -> u8 {
    text.chars().next().map_or(0, |character| character as u8)
}
