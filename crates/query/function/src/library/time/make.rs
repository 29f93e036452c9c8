//! Making dates, times and intervals from numbers, and moving timestamps between zones.

use rookery_value::{
    Date, Interval, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND, Result, Time, TimeZone,
    Timestamp, Type, Typmod, Value, text,
};

use super::arithmetic::interval;
use super::{out_of_range, overflow};
use crate::argument::{pure, take, with};
use crate::library::invalid_parameter;
use crate::registry::Registry;

const FIELDS: &str = "year int4, month int4, mday int4, hour int4, min int4, sec float8";

pub fn register(r: &mut Registry) {
    r.function(
        "make_date(year int4, month int4, day int4) -> date",
        pure!(|year: i32, month: i32, day: i32| date(year, month, day)?),
    );
    r.function(
        "make_time(hour int4, min int4, sec float8) -> time",
        pure!(|hour: i32, minute: i32, seconds: f64| time(hour, minute, seconds)?),
    );
    r.function(format!("make_timestamp({FIELDS}) -> timestamp"), |_, values, _| {
        Ok(timestamp(values)?.into())
    });
    r.function(format!("make_timestamptz({FIELDS}) -> timestamptz"), |_, values, context| {
        Ok(context.settings().zone.to_utc(timestamp(values)?)?.into())
    })
    .stable();
    r.function(
        format!("make_timestamptz({FIELDS}, timezone text) -> timestamptz"),
        |_, values, _| Ok(iso_zone(take(values.last())?)?.to_utc(timestamp(values)?)?.into()),
    )
    .stable();
    r.function(
        "make_interval(years int4 = 0, months int4 = 0, weeks int4 = 0, days int4 = 0, \
         hours int4 = 0, mins int4 = 0, secs float8 = 0) -> interval",
        pure!(|years: i64,
               months: i64,
               weeks: i64,
               days: i64,
               hours: i64,
               mins: i64,
               secs: f64| {
            let whole = hours * MICROS_PER_HOUR + mins * MICROS_PER_MINUTE;
            let micros = micros(secs).ok_or_else(|| out_of_range("interval"))?;
            interval(years * 12 + months, weeks * 7 + days, i128::from(whole) + i128::from(micros))?
        }),
    );
    register_conversions(r);
}

fn register_conversions(r: &mut Registry) {
    // The binder makes this of `INTERVAL '-1 2' DAY TO HOUR`, whose meaning depends on the style.
    r.function(
        "_pg_interval(text, int4) -> interval",
        with!(_, context, |text: &str, typmod: i32| Interval::parse(
            text,
            Typmod(typmod),
            context.settings().interval_style
        )?),
    )
    .stable();
    r.function(
        "_pg_intervals(text, int4) -> _interval",
        with!(_, context, |list: &str, typmod: i32| {
            let ty = Type::Interval.array().expect("intervals have arrays");
            text::parse_modified(list, ty, Typmod(typmod), context.settings())?
        }),
    )
    .stable();
    r.function(
        "timestamptz(date, time) -> timestamptz",
        with!(_, context, |d: Date, t: Time| context
            .settings()
            .zone
            .to_utc(Timestamp::new(d, t)?)?),
    )
    .stable();
    r.function("to_timestamp(float8) -> timestamptz", pure!(|seconds: f64| from_epoch(seconds)?));
    r.function(
        "timezone(text, timestamptz) -> timestamp",
        pure!(|zone: &str, t: Timestamp| TimeZone::in_expression(zone)?.to_local(t)?),
    );
    r.function(
        "timezone(text, timestamp) -> timestamptz",
        pure!(|zone: &str, t: Timestamp| TimeZone::in_expression(zone)?.to_utc(t)?),
    );
    r.function(
        "timezone(interval, timestamptz) -> timestamp",
        pure!(|east: Interval, t: Timestamp| t.plus_micros(offset(east)?)?),
    );
    r.function(
        "timezone(interval, timestamp) -> timestamptz",
        with!(_, _, |east: Interval, t: Timestamp| t.plus_micros(-offset(east)?)?),
    );
}

fn micros(seconds: f64) -> Option<i64> {
    let micros = (seconds * 1e6).round_ties_even();
    (micros.abs() < i64::MAX as f64).then_some(micros as i64)
}

/// A negative year is BC.
fn date(year: i32, month: i32, day: i32) -> Result<Date> {
    let date = Date::from_civil(year + i32::from(year < 0), month as u32, day as u32);
    date.filter(|_| year != 0).ok_or_else(|| {
        overflow(format!("date field value out of range: {year}-{month:02}-{day:02}"))
    })
}

fn time(hour: i32, minute: i32, seconds: f64) -> Result<Time> {
    let micros = micros(seconds).filter(|micros| (0..=MICROS_PER_MINUTE).contains(micros));
    let time = micros.and_then(|micros| {
        let (second, micro) = (micros / MICROS_PER_SECOND, micros % MICROS_PER_SECOND);
        Time::from_clock(hour as u32, minute as u32, second as u32, micro as u32)
    });
    time.ok_or_else(|| {
        overflow(format!("time field value out of range: {hour}:{minute:02}:{seconds:02}"))
    })
}

fn timestamp(values: &[Value]) -> Result<Timestamp> {
    let int = |index| take(values.get(index));
    Timestamp::new(date(int(0)?, int(1)?, int(2)?)?, time(int(3)?, int(4)?, take(values.get(5))?)?)
}

/// Here, unlike in AT TIME ZONE, a bare offset counts eastward.
fn iso_zone(name: &str) -> Result<TimeZone> {
    let invalid = || invalid_parameter(format!("invalid numeric time zone: \"{name}\""));
    let (sign, amount) = match name.split_at_checked(1) {
        Some(("+", amount)) => (1, amount),
        Some(("-", amount)) => (-1, amount),
        _ if name.starts_with(|first: char| first.is_ascii_digit()) => return Err(invalid()),
        _ => return TimeZone::in_expression(name),
    };
    let part = |digits: &str| if digits.is_empty() { Ok(0) } else { digits.parse::<u16>() };
    let parts: Vec<_> =
        amount.split(':').map(part).collect::<Result<_, _>>().map_err(|_| invalid())?;
    let parts = match parts[..] {
        [joined] if amount.len() > 2 => [joined / 100, joined % 100, 0],
        [hours] => [hours, 0, 0],
        [hours, minutes] => [hours, minutes, 0],
        _ => parts.try_into().map_err(|_| invalid())?,
    };
    let [hours @ ..16, minutes @ ..60, seconds @ ..60] = parts.map(i32::from) else {
        return Err(invalid());
    };
    Ok(TimeZone::fixed(sign * (hours * 3600 + minutes * 60 + seconds)))
}

fn from_epoch(seconds: f64) -> Result<Timestamp> {
    if seconds.is_infinite() {
        return Ok(if seconds > 0.0 { Timestamp::INFINITY } else { Timestamp::NEG_INFINITY });
    }
    let since_2000 = seconds - (Timestamp(0).unix_micros() / MICROS_PER_SECOND) as f64;
    Timestamp::checked(micros(since_2000).ok_or_else(|| out_of_range("timestamp"))?)
}

pub fn offset(east: Interval) -> Result<i64> {
    if east.months != 0 || east.days != 0 {
        return Err(invalid_parameter("interval time zone must not include months or days"));
    }
    Ok(east.micros / MICROS_PER_SECOND * MICROS_PER_SECOND)
}
