//! Making a value fit its type's modifier: cutting and padding strings, and rounding the rest.

use std::iter::repeat_n;

use super::CastContext;
use crate::datetime::{ZonedTime, out_of_range};
use crate::typmod::field;
use crate::value::unpadded;
use crate::{Array, Timestamp, Type, Typmod, Value};
use crate::{Error, Interval, MICROS_PER_HOUR, MICROS_PER_MINUTE, Result, SqlState, Time};

/// A string that is too long is cut by an explicit cast, and otherwise only if the rest is blank.
pub fn apply_typmod(value: Value, ty: Type, typmod: Typmod, context: CastContext) -> Result<Value> {
    if typmod.is_none() {
        return Ok(value);
    }
    Ok(match &value {
        Value::Text(bits) if matches!(ty, Type::Bit | Type::Varbit) => {
            crate::bits::fit(bits, ty, typmod, context)?
        }
        Value::Text(text) | Value::Bpchar(text) => {
            let Some(limit) = typmod.characters() else { return Ok(value) };
            if ty != Type::Bpchar && text.len() <= limit {
                return Ok(value);
            }
            let wrap = if ty == Type::Bpchar { Value::Bpchar } else { Value::Text };
            let length = text.chars().count();
            if length > limit {
                let cut = text.char_indices().nth(limit).map_or(text.len(), |(at, _)| at);
                if context != CastContext::Explicit && unpadded(text).len() > cut {
                    let message = format!("value too long for type {}", ty.format(typmod));
                    return Err(Error::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message));
                }
                wrap(text[..cut].into())
            } else if length < limit && ty == Type::Bpchar {
                let mut padded = Vec::with_capacity(text.len() + limit - length);
                padded.extend_from_slice(text.as_bytes());
                padded.extend(repeat_n(b' ', limit - length));
                wrap(str::from_utf8(&padded).expect("text and blanks are text").into())
            } else {
                value
            }
        }
        Value::Bytea(bytes) if ty == Type::Vector => {
            crate::Embedding::fit(bytes, typmod).map(|()| value)?
        }
        Value::Numeric(numeric) => match typmod.precision_and_scale() {
            Some((precision, scale)) => numeric.fit(precision, scale)?.into(),
            None => value,
        },
        Value::Time(time) => Time(round(time.0, typmod)?).into(),
        Value::Int(packed) if ty == Type::Timetz => {
            let zoned = ZonedTime::unpack(*packed);
            ZonedTime { time: Time(round(zoned.time.0, typmod)?), ..zoned }.pack().into()
        }
        Value::Timestamp(timestamp) if timestamp.is_finite() => {
            Timestamp::checked(round(timestamp.0, typmod)?)?.into()
        }
        Value::Interval(interval) => fit_interval(*interval, typmod)?.into(),
        Value::Array(array) => {
            let element = ty.element().unwrap_or(array.element);
            let items =
                array.items.iter().map(|v| apply_typmod(v.clone(), element, typmod, context));
            Array::gather(array.lower_bound, element, items)?
        }
        _ => value,
    })
}

/// Half away from zero, to the modifier's digits of a second.
fn round(micros: i64, typmod: Typmod) -> Result<i64> {
    let step = 10_i64.pow(6 - typmod.second_digits().unwrap_or(6));
    let nudged = micros.checked_add(step / 2 * micros.signum());
    nudged.map(|nudged| nudged / step * step).ok_or_else(|| out_of_range("interval"))
}

/// Drops whatever is finer than the modifier's last field.
fn fit_interval(Interval { months, days, micros }: Interval, typmod: Typmod) -> Result<Interval> {
    let has = |field: i32| typmod.interval_fields() & field != 0;
    let (months, days, micros) = match () {
        () if has(field::SECOND) => (months, days, round(micros, typmod)?),
        () if has(field::MINUTE) => (months, days, micros - micros % MICROS_PER_MINUTE),
        () if has(field::HOUR) => (months, days, micros - micros % MICROS_PER_HOUR),
        () if has(field::DAY) => (months, days, 0),
        () if has(field::MONTH) => (months, 0, 0),
        () => (months - months % 12, 0, 0),
    };
    Ok(Interval { months, days, micros })
}
