//! Carrying out a cast. Whatever has no arm of its own goes by way of text.

use super::{context, is_oid, is_relabel};
use crate::datetime::ZonedTime;
use crate::text::{self, char_byte, char_value};
use crate::value::unpadded;
use crate::{Array, Embedding, Network, Timestamp, Type, Value, bits};
use crate::{Error, Interval, Json, MICROS_PER_DAY, Numeric, Result, Settings, SqlState, Time};

pub fn cast(value: Value, from: Type, to: Type, settings: &Settings) -> Result<Value> {
    if value.is_null() || is_relabel(from, to) {
        return Ok(value);
    }
    let is_number = to.category() == crate::Category::Numeric;
    match (&value, to) {
        (Value::Text(text), Type::Int4) if from == Type::Char => {
            Ok(Value::Int(char_byte(text).cast_signed().into()))
        }
        (Value::Text(text), Type::Int4 | Type::Int8) if from == Type::Bit => {
            bits::to_integer(text, to)
        }
        (Value::Int(int), Type::Bit) => Ok(bits::of_integer(*int, 1)),
        (Value::Text(text), Type::Json | Type::Jsonb) if from == Type::Hstore => {
            text::parse(&crate::hstore::Hstore::parse(text)?.to_json().to_string(), to, settings)
        }
        (Value::Bpchar(text), _) if to.is_string() => text::parse(unpadded(text), to, settings),
        (Value::Text(text) | Value::Bpchar(text), _) if from != Type::Char => {
            text::parse(text, to, settings)
        }
        (Value::Bool(truth), Type::Int4) => Ok(Value::Int((*truth).into())),
        (Value::Bool(truth), Type::Text | Type::Varchar | Type::Bpchar | Type::Citext) => {
            text::parse(if *truth { "true" } else { "false" }, to, settings)
        }
        (Value::Int(int), _) if is_number || matches!(to, Type::Bool | Type::Char) => {
            from_int(*int, from, to)
        }
        (Value::Float(float), _) if is_number => from_float(*float, from, to),
        (Value::Numeric(numeric), _) if is_number => from_numeric(numeric, to, settings),
        (Value::Date(date), Type::Timestamp | Type::Timestamptz) => {
            from_local(date.midnight()?, to, settings)
        }
        (Value::Int(packed), Type::Time) => Ok(ZonedTime::unpack(*packed).time.into()),
        (Value::Time(time), Type::Timetz) => ZonedTime::at(*time, settings.now, settings),
        (Value::Timestamp(instant), Type::Timetz) if instant.is_finite() => {
            ZonedTime::at(settings.zone.to_local(*instant)?.split().1, *instant, settings)
        }
        (Value::Timestamp(_), Type::Timetz) => Ok(Value::Null),
        (Value::Timestamp(timestamp), _) if !to.is_string() => match from {
            Type::Timestamptz => from_local(settings.zone.to_local(*timestamp)?, to, settings),
            _ => from_local(*timestamp, to, settings),
        },
        (Value::Bytea(_), _)
            if from.category() == crate::Category::Network
                && let Some(own) = Network::of(&value) =>
        {
            match to {
                Type::Cidr => Ok(own.network().into()),
                _ => text::parse(&own.to_string(), to, settings),
            }
        }
        (Value::Time(time), Type::Interval) => {
            Ok(Interval { micros: time.0, ..Interval::default() }.into())
        }
        (Value::Interval(interval), Type::Time) => {
            Ok(Time(interval.micros.rem_euclid(MICROS_PER_DAY)).into())
        }
        (Value::Jsonb(json), _) if is_number || to == Type::Bool => from_jsonb(json, to, settings),
        (Value::Array(array), _) if to.element().is_some() || to == Type::Vector => {
            from_array(array, from, to, settings)
        }
        (_, Type::Array(_)) if from == Type::Vector => {
            Ok(Embedding::of(&value).map(|it| it.to_array()).into())
        }
        _ if context(from, to).is_some() => {
            text::parse(&text::to_string(&value, from, settings), to, settings)
        }
        _ => Err(Error::new(SqlState::CANNOT_COERCE, format!("cannot cast type {from} to {to}"))),
    }
}

fn from_array(array: &Array, from: Type, to: Type, settings: &Settings) -> Result<Value> {
    match to {
        Type::Array(element) => {
            let (from, to) = (from.element().unwrap_or(array.element), element.ty());
            let items = array.items.iter().map(|item| cast(item.clone(), from, to, settings));
            Array::gather(array.lower_bound, to, items)
        }
        Type::Vector => Ok(Embedding::of_array(array, settings)?.into()),
        _ => to_vector(array, to),
    }
}

fn to_vector(array: &Array, to: Type) -> Result<Value> {
    if array.items.is_empty() || array.items.iter().any(Value::is_null) {
        let message = format!("array is not a valid {to}");
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
    }
    Ok(Value::vector(array.element, array.items.clone()))
}

fn out_of_range(what: impl std::fmt::Display) -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{what} out of range"))
}

/// The integer as a value of an integer or OID type, which must be able to hold it.
#[inline]
pub fn fit_int(int: i64, ty: Type) -> Result<Value> {
    match ty {
        Type::Int2 if i16::try_from(int).is_err() => Err(out_of_range(ty)),
        Type::Int4 if i32::try_from(int).is_err() => Err(out_of_range(ty)),
        _ if is_oid(ty) && u32::try_from(int).is_err() => Err(out_of_range("OID")),
        _ => Ok(Value::Int(int)),
    }
}

fn from_int(int: i64, from: Type, to: Type) -> Result<Value> {
    Ok(match to {
        Type::Bool => Value::Bool(int != 0),
        Type::Char => char_value(i8::try_from(int).map_err(|_| out_of_range(to))?.cast_unsigned()),
        Type::Float4 => (int as f32).into(),
        Type::Float8 => (int as f64).into(),
        Type::Numeric => Numeric::from(int).into(),
        // An OID and an integer of the same width keep their bits.
        Type::Int4 if is_oid(from) => (int as i32).into(),
        _ if is_oid(to) && from != Type::Int8 => (int as u32).into(),
        _ => fit_int(int, to)?,
    })
}

fn from_float(float: f64, from: Type, to: Type) -> Result<Value> {
    let beyond = |way: &str| {
        Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {way}")))
    };
    match to {
        Type::Numeric if from == Type::Float4 => Ok(Numeric::from_float(float, f32::DIGITS).into()),
        Type::Numeric => Ok(Numeric::from_f64(float).into()),
        Type::Float4 => match float as f32 {
            single if single.is_infinite() && float.is_finite() => beyond("overflow"),
            0.0 if float != 0.0 => beyond("underflow"),
            single => Ok(single.into()),
        },
        _ if (i64::MIN as f64..-(i64::MIN as f64)).contains(&float) => {
            fit_int(float.round_ties_even() as i64, to)
        }
        _ => Err(out_of_range(to)),
    }
}

fn from_numeric(numeric: &Numeric, to: Type, settings: &Settings) -> Result<Value> {
    match to {
        Type::Numeric => Ok(numeric.clone().into()),
        Type::Float8 if numeric.to_f64().is_normal() => Ok(numeric.to_f64().into()),
        Type::Float4 | Type::Float8 => text::parse(&numeric.to_string(), to, settings),
        _ if numeric.is_finite() => fit_int(numeric.to_i64().ok_or_else(|| out_of_range(to))?, to),
        _ => {
            let what = if numeric.is_nan() { "NaN" } else { "infinity" };
            Err(Error::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                format!("cannot convert {what} to {to}"),
            ))
        }
    }
}

fn from_local(local: Timestamp, to: Type, settings: &Settings) -> Result<Value> {
    Ok(match to {
        Type::Date => local.split().0.into(),
        Type::Time => local.is_finite().then(|| local.split().1).into(),
        Type::Timestamptz => settings.zone.to_utc(local)?.into(),
        _ => local.into(),
    })
}

fn from_jsonb(json: &Json, to: Type, settings: &Settings) -> Result<Value> {
    let kind = match json {
        Json::Bool(truth) if to == Type::Bool => return Ok(Value::Bool(*truth)),
        Json::Number(number) if to != Type::Bool => return from_numeric(number, to, settings),
        Json::Number(_) => "numeric",
        _ => json.kind(),
    };
    let message = format!("cannot cast jsonb {kind} to type {to}");
    Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
}
