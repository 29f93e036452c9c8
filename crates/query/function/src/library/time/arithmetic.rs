//! Sums and differences of dates, times and intervals.

use rookery_value::{
    DAYS_PER_MONTH, Date, Error, Interval, MICROS_PER_DAY, Result, Time, TimeZone, Timestamp, Value,
};

use super::{out_of_range, overflow, timestamps, zone};
use crate::argument::{pure, take, with};
use crate::registry::Registry;
use crate::{Call, Context};

pub fn register(r: &mut Registry) {
    r.function("+(date, int4) -> date", pure!(|d: Date, n: i64| add_days(d, n)?));
    r.function("+(int4, date) -> date", pure!(|n: i64, d: Date| add_days(d, n)?));
    r.function("-(date, int4) -> date", pure!(|d: Date, n: i64| add_days(d, -n)?));
    r.function("-(date, date) -> int4", pure!(|a: Date, b: Date| days_between(a, b)?));
    for name in ["+", "timestamp"] {
        r.function(
            format!("{name}(date, time) -> timestamp"),
            pure!(|d: Date, t: Time| Timestamp::new(d, t)?),
        );
    }
    r.function("+(time, date) -> timestamp", pure!(|t: Time, d: Date| Timestamp::new(d, t)?));
    r.function("+(date, interval) -> timestamp", pure!(|d: Date, i: Interval| shift_date(d, i)?));
    r.function("+(interval, date) -> timestamp", pure!(|i: Interval, d: Date| shift_date(d, i)?));
    r.function(
        "-(date, interval) -> timestamp",
        pure!(|d: Date, i: Interval| shift_date(d, negate(i)?)?),
    );
    r.function("+(time, interval) -> time", pure!(|t: Time, i: Interval| turn(t, i.micros, 1)));
    r.function("+(interval, time) -> time", pure!(|i: Interval, t: Time| turn(t, i.micros, 1)));
    r.function("-(time, interval) -> time", pure!(|t: Time, i: Interval| turn(t, i.micros, -1)));
    r.function(
        "-(time, time) -> interval",
        pure!(|a: Time, b: Time| Interval { micros: a.0 - b.0, ..Interval::default() }),
    );
    timestamps(
        r,
        "+(T, interval) -> T",
        with!(call, context, |t: Timestamp, i: Interval| shift(t, i, zone(call, context))?),
    );
    timestamps(
        r,
        "+(interval, T) -> T",
        with!(call, context, |i: Interval, t: Timestamp| shift(t, i, zone(call, context))?),
    );
    timestamps(
        r,
        "-(T, interval) -> T",
        with!(call, context, |t: Timestamp, i: Interval| {
            shift(t, negate(i)?, zone(call, context))?
        }),
    );
    for t in ["timestamp", "timestamptz"] {
        r.function(
            format!("-({t}, {t}) -> interval"),
            pure!(|a: Timestamp, b: Timestamp| difference(a, b)?),
        );
        r.function(format!("age({t}) -> interval"), age).stable();
        r.function(format!("isfinite({t}) -> bool"), pure!(|t: Timestamp| t.is_finite()));
    }
    r.function("isfinite(date) -> bool", pure!(|d: Date| d.is_finite()));
    timestamps(r, "age(T, T) -> interval", age);
    register_overlaps(r);
    register_intervals(r);
}

fn register_overlaps(r: &mut Registry) {
    for line in ["T, T, T, T", "T, interval, T, interval", "T, T, T, interval", "T, interval, T, T"]
    {
        for (t, stable) in
            [("time", false), ("timestamp", false), ("timestamptz", line.contains("interval"))]
        {
            let entry = r.function(format!("overlaps({}) -> bool", line.replace('T', t)), overlaps);
            if stable { entry.stable() } else { entry }.takes_nulls();
        }
    }
    r.function("overlaps(timetz, timetz, timetz, timetz) -> bool", overlaps).takes_nulls();
}

fn register_intervals(r: &mut Registry) {
    r.function("-(interval) -> interval", pure!(|i: Interval| negate(i)?));
    r.function(
        "+(interval, interval) -> interval",
        pure!(|a: Interval, b: Interval| add_intervals(a, b)?),
    );
    r.function(
        "-(interval, interval) -> interval",
        pure!(|a: Interval, b: Interval| add_intervals(a, negate(b)?)?),
    );
    r.function(
        "*(interval, float8) -> interval",
        pure!(|i: Interval, n: f64| scale(i, |x| x * n)?),
    );
    r.function(
        "*(float8, interval) -> interval",
        pure!(|n: f64, i: Interval| scale(i, |x| x * n)?),
    );
    r.function("/(interval, float8) -> interval", pure!(|i: Interval, n: f64| divide(i, n)?));
    r.function("justify_hours(interval) -> interval", pure!(|i: Interval| justify_hours(i)?));
    r.function(
        "justify_days(interval) -> interval",
        pure!(|i: Interval| {
            let days = i64::from(i.months) * DAYS_PER_MONTH + i64::from(i.days);
            interval(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, i.micros.into())?
        }),
    );
    r.function(
        "justify_interval(interval) -> interval",
        pure!(|i: Interval| {
            let (span, day) = (i.span_micros(), i128::from(MICROS_PER_DAY));
            let days = (span / day) as i64;
            interval(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, span % day)?
        }),
    );
    r.function("isfinite(interval) -> bool", |_, _, _| Ok(true.into()));
}

pub fn interval(months: i64, days: i64, micros: i128) -> Result<Interval> {
    match (months.try_into(), days.try_into(), micros.try_into()) {
        (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
        _ => Err(out_of_range("interval")),
    }
}

pub fn negate(i: Interval) -> Result<Interval> {
    interval(-i64::from(i.months), -i64::from(i.days), -i128::from(i.micros))
}

pub fn add_intervals(a: Interval, b: Interval) -> Result<Interval> {
    interval(
        i64::from(a.months) + i64::from(b.months),
        i64::from(a.days) + i64::from(b.days),
        i128::from(a.micros) + i128::from(b.micros),
    )
}

pub fn interval_between(low: Interval, high: Interval, fraction: f64) -> Result<Interval> {
    add_intervals(low, scale(add_intervals(high, negate(low)?)?, |count| count * fraction)?)
}

pub fn divide(i: Interval, divisor: f64) -> Result<Interval> {
    if divisor == 0.0 { Err(Error::division_by_zero()) } else { scale(i, |count| count / divisor) }
}

/// Fractions of months spill into days, and fractions of days into microseconds.
fn scale(i: Interval, apply: impl Fn(f64) -> f64) -> Result<Interval> {
    let round = |x: f64| (x * 1e6).round_ties_even() / 1e6;
    let (months, days) = (apply(i.months.into()), apply(i.days.into()));
    let spilt_days = round(months.fract() * DAYS_PER_MONTH as f64);
    let spilt_seconds = round((days.fract() + spilt_days.fract()) * 86_400.0);
    let days = days.trunc() + spilt_days.trunc() + (spilt_seconds / 86_400.0).trunc();
    let micros = (apply(i.micros as f64) + spilt_seconds % 86_400.0 * 1e6).round_ties_even();
    if !micros.is_finite() {
        return Err(out_of_range("interval"));
    }
    interval(months as i64, days as i64, micros as i128)
}

fn justify_hours(i: Interval) -> Result<Interval> {
    let (span, day) = (Interval { months: 0, ..i }.span_micros(), i128::from(MICROS_PER_DAY));
    interval(i.months.into(), (span / day) as i64, span % day)
}

fn add_days(date: Date, days: i64) -> Result<Date> {
    if date.is_finite() { Date::checked(i64::from(date.0) + days) } else { Ok(date) }
}

fn days_between(a: Date, b: Date) -> Result<i64> {
    if !a.is_finite() || !b.is_finite() {
        return Err(overflow("cannot subtract infinite dates"));
    }
    Ok(i64::from(a.0) - i64::from(b.0))
}

pub fn turn(time: Time, micros: i64, direction: i64) -> Time {
    Time((time.0 + micros % MICROS_PER_DAY * direction).rem_euclid(MICROS_PER_DAY))
}

fn shift_date(date: Date, by: Interval) -> Result<Timestamp> {
    shift(date.midnight()?, by, &TimeZone::UTC)
}

/// Months and days move the calendar in `zone` and keep the time of day; the rest is elapsed time.
pub fn shift(mut instant: Timestamp, by: Interval, zone: &TimeZone) -> Result<Timestamp> {
    if by.months != 0 && instant.is_finite() {
        let (date, time) = zone.to_local(instant)?.split();
        let (year, month, day) = date.civil();
        let months = i64::from(year) * 12 + i64::from(month - 1) + i64::from(by.months);
        let (year, month) = (months.div_euclid(12) as i32, months.rem_euclid(12) as u32 + 1);
        let date = Date::from_civil(year, month, day.min(Date::days_in_month(year, month)));
        let local = date.and_then(|date| Timestamp::new(date, time).ok());
        instant = zone.to_utc(local.ok_or_else(|| out_of_range("timestamp"))?)?;
    }
    if by.days != 0 {
        let (date, time) = zone.to_local(instant)?.split();
        let local = add_days(date, by.days.into()).and_then(|date| Timestamp::new(date, time));
        instant = zone.to_utc(local.map_err(|_| out_of_range("timestamp"))?)?;
    }
    instant.plus_micros(by.micros)
}

fn difference(a: Timestamp, b: Timestamp) -> Result<Interval> {
    if !a.is_finite() || !b.is_finite() {
        return Err(overflow("cannot subtract infinite timestamps"));
    }
    justify_hours(interval(0, 0, i128::from(a.0) - i128::from(b.0))?)
}

/// The difference as the calendar has it. With one argument, it is counted from today's midnight.
fn age(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let local = |value| zone(call, context).to_local(take(value)?).map(Timestamp::split);
    let settings = context.settings();
    let to = match values.len() {
        1 => (settings.zone.to_local(settings.now)?.split().0, Time(0)),
        _ => local(values.first())?,
    };
    let from = local(values.last())?;
    if !from.0.is_finite() || !to.0.is_finite() {
        return Err(out_of_range("timestamp"));
    }
    let (early, late) = (from.min(to), from.max(to));
    let ((year, month, day), end) = (early.0.civil(), late.0.civil());
    let micros = late.1.0 - early.1.0;
    let days = i64::from(end.2) - i64::from(day) - i64::from(micros < 0);
    let months = i64::from(end.0 - year) * 12 + i64::from(end.1) - i64::from(month);
    let borrowed = if days < 0 { Date::days_in_month(year, month) } else { 0 };
    let micros = micros.rem_euclid(MICROS_PER_DAY).into();
    let age = interval(months - i64::from(days < 0), days + i64::from(borrowed), micros)?;
    Ok(if from > to { negate(age)? } else { age }.into())
}

/// Whether two half-open periods meet. NULL stands for an end that is not known.
fn overlaps(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let period = |index: usize| -> Result<(Value, Value)> {
        let start = take::<&Value>(values.get(index))?.clone();
        let end = match (&start, take(values.get(index + 1))?) {
            (&Value::Timestamp(start), &Value::Interval(length)) => {
                shift(start, length, zone(call, context))?.into()
            }
            (&Value::Time(start), Value::Interval(length)) => turn(start, length.micros, 1).into(),
            (_, Value::Interval(_)) => Value::Null,
            (_, end) => end.clone(),
        };
        Ok(if start <= end { (start, end) } else { (end, start) })
    };
    let (a, b) = (period(0)?, period(2)?);
    let (first, second) = if a.0 <= b.0 { (a, b) } else { (b, a) };
    let known = !first.1.is_null() && !second.1.is_null();
    let inside = !first.1.is_null() && first.0 < second.0 && second.0 < first.1;
    Ok(if inside { Some(true) } else { known.then(|| first.0 == second.0) }.into())
}
