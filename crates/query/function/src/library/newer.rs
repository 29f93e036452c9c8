//! The small functions of PostgreSQL 16 to 18, Unicode's normal forms, and the types' `send`.

use rookery_value::{Array, Error, Interval, Result, SqlState, TimeZone, Timestamp, Value, binary};

use super::invalid_parameter;
use super::session::random_uuid;
use super::time::{negate, shift};
use crate::argument::{mistyped, pure, take, with};
use crate::registry::Registry;
use crate::{Call, Context};

/// Tenths of a microsecond from 1582-10-15, where a UUID of version 1 begins, to 1970.
const GREGORIAN_TO_UNIX: i64 = 122_192_928_000_000_000;
/// The time in a UUID of version 7 is in these.
const TICKS_PER_MILLISECOND: i128 = 4096;

pub fn register(r: &mut Registry) {
    r.function("uuidv4() -> uuid", |_, _, context| Ok(random_uuid(context))).volatile();
    for line in ["uuidv7() -> uuid", "uuidv7(shift interval) -> uuid"] {
        r.function(line, with!(_, context, |by: Option<Interval>| ordered_uuid(by, context)?))
            .volatile();
    }
    r.function("uuid_extract_version(uuid) -> int2", pure!(|id: &Value| version(bits(id)?)));
    r.function(
        "uuid_extract_timestamp(uuid) -> timestamptz",
        pure!(|id: &Value| moment(bits(id)?)),
    );

    for t in ["int4", "int8"] {
        r.function(
            format!("random(min {t}, max {t}) -> {t}"),
            with!(_, context, |min: i64, max: i64| between(min, max, context)?),
        )
        .volatile();
    }
    r.function(
        "random_normal(mean float8 = 0, stddev float8 = 1) -> float8",
        with!(_, context, |mean: f64, deviation: f64| {
            let mut uniform =
                || between(1, 1 << 52, context).map(|it| it as f64 / (1u64 << 52) as f64);
            mean + deviation
                * (-2.0 * uniform()?.ln()).sqrt()
                * (std::f64::consts::TAU * uniform()?).sin()
        }),
    )
    .volatile();
    r.function(
        "array_shuffle(anyarray) -> anyarray",
        with!(_, context, |a: &Array| Value::array_from(
            a.lower_bound,
            a.element,
            sample(a, a.items.len() as i64, context)?
        )),
    )
    .volatile();
    r.function(
        "array_sample(anyarray, int4) -> anyarray",
        with!(_, context, |a: &Array, n: i64| Value::array(a.element, sample(a, n, context)?)),
    )
    .volatile();
    r.function(
        "array_reverse(anyarray) -> anyarray",
        pure!(|a: &Array| Value::array_from(
            a.lower_bound,
            a.element,
            a.items.iter().rev().cloned().collect()
        )),
    );

    register_conversions(r);
}

fn register_conversions(r: &mut Registry) {
    r.function(
        "normalize(text, text = NFC) -> text",
        pure!(|text: &str, form: &str| normalized(text, form)?),
    );
    r.function(
        "is_normalized(text, text = NFC) -> bool",
        pure!(|text: &str, form: &str| normalized(text, form)? == text),
    );
    r.function("to_bin(int4) -> text", pure!(|a: i32| format!("{a:b}")));
    r.function("to_bin(int8) -> text", pure!(|a: i64| format!("{a:b}")));
    r.function("to_oct(int4) -> text", pure!(|a: i32| format!("{a:o}")));
    r.function("to_oct(int8) -> text", pure!(|a: i64| format!("{a:o}")));
    r.function(
        "crc32(bytea) -> int8",
        pure!(|b: &[u8]| crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, b) as i64),
    );
    r.function(
        "crc32c(bytea) -> int8",
        pure!(|b: &[u8]| crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, b) as i64),
    );

    for name in ["date_add", "date_subtract"] {
        r.function(format!("{name}(timestamptz, interval) -> timestamptz"), add_in_zone).stable();
        r.function(format!("{name}(timestamptz, interval, text) -> timestamptz"), add_in_zone);
    }
    for t in ["bool", "int2", "int4", "int8", "oid", "float4", "float8", "text", "bytea"] {
        r.function(format!("{t}send({t}) -> bytea"), send);
    }
    for t in ["numeric", "uuid", "date", "time", "timestamp", "timestamptz", "interval", "jsonb"] {
        r.function(format!("{t}_send({t}) -> bytea"), send);
    }
}

fn normalized(text: &str, form: &str) -> Result<String> {
    use icu_normalizer::{
        ComposingNormalizerBorrowed as Composing, DecomposingNormalizerBorrowed as Decomposing,
    };
    let normal = match &*form.to_ascii_uppercase() {
        "NFC" => Composing::new_nfc().normalize(text),
        "NFKC" => Composing::new_nfkc().normalize(text),
        "NFD" => Decomposing::new_nfd().normalize(text),
        "NFKD" => Decomposing::new_nfkd().normalize(text),
        _ => return Err(invalid_parameter(format!("invalid normalization form: {form}"))),
    };
    crate::limit::check_bytes(normal.len()).map(|()| normal.into_owned())
}

fn send(call: &Call, values: &[Value], _: &mut dyn Context) -> Result<Value> {
    let mut bytes = Vec::new();
    binary::write(take(values.first())?, call.arguments[0], &mut bytes);
    Ok(bytes[..].into())
}

fn add_in_zone(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let (moment, by, zone): (_, _, Option<&str>) =
        (take(values.first())?, take(values.get(1))?, take(values.get(2))?);
    let zone = zone.map_or_else(|| Ok(context.settings().zone.clone()), TimeZone::in_expression)?;
    Ok(shift(moment, if call.name() == "date_add" { by } else { negate(by)? }, &zone)?.into())
}

/// Those that one statement makes ascend.
fn ordered_uuid(by: Option<Interval>, context: &mut dyn Context) -> Result<Value> {
    let ticks_at = |it: Timestamp| {
        (i128::from(it.0) - i128::from(Timestamp::from_unix_micros(0).0)) * TICKS_PER_MILLISECOND
            / 1000
    };
    let now = context.wall_clock();
    let mut none = 0;
    let latest = context.latest_tick().unwrap_or(&mut none);
    *latest = (ticks_at(now) as i64).max(*latest + 1);
    let ticks = i128::from(*latest) - ticks_at(now)
        + ticks_at(shift(now, by.unwrap_or_default(), &context.settings().zone)?);
    if !(0..TICKS_PER_MILLISECOND << 48).contains(&ticks) {
        return Err(Error::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            "timestamp out of range for a UUID",
        ));
    }
    let (millis, fraction) =
        ((ticks / TICKS_PER_MILLISECOND) as u128, (ticks % TICKS_PER_MILLISECOND) as u128);
    let random = bits(&random_uuid(context))? & u128::from(u64::MAX);
    Ok(Value::Uuid((millis << 80 | 7 << 76 | fraction << 64 | random).to_be_bytes()))
}

fn bits(id: &Value) -> Result<u128> {
    if let Value::Uuid(bytes) = id { Ok(u128::from_be_bytes(*bytes)) } else { Err(mistyped()) }
}

/// Only the variant of RFC 9562 has one.
fn version(id: u128) -> Option<i64> {
    (id >> 62 & 3 == 2).then_some((id >> 76 & 15) as i64)
}

fn moment(id: u128) -> Option<Timestamp> {
    let micros = match version(id)? {
        1 => {
            let tenths = (id >> 96 | (id >> 80 & 0xffff) << 32 | (id >> 64 & 0xfff) << 48) as i64;
            tenths / 10 - GREGORIAN_TO_UNIX / 10
        }
        7 => (id >> 80) as i64 * 1000,
        _ => return None,
    };
    Some(Timestamp::from_unix_micros(micros))
}

fn between(min: i64, max: i64, context: &mut dyn Context) -> Result<i64> {
    if min > max {
        return Err(invalid_parameter("lower bound must be less than or equal to upper bound"));
    }
    let mut bytes = [0; 16];
    context.fill_random(&mut bytes);
    Ok(min.wrapping_add((u128::from_le_bytes(bytes) % (u128::from(max.abs_diff(min)) + 1)) as i64))
}

fn sample(array: &Array, count: i64, context: &mut dyn Context) -> Result<Vec<Value>> {
    let (mut items, all) = (array.items.clone(), array.items.len() as i64);
    if !(0..=all).contains(&count) {
        return Err(invalid_parameter(format!("sample size must be between 0 and {all}")));
    }
    for at in 0..count {
        items.swap(at as usize, between(at, all - 1, context)? as usize);
    }
    items.truncate(count as usize);
    Ok(items)
}
