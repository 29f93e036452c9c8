//! Reading one field of a date, time or interval, and rounding down to it.

use rookery_value::{
    Date, Error, Interval, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND,
    Numeric, Result, SqlState, Time, TimeZone, Timestamp, Type, Value, ZonedTime,
};

use super::zoned::utc_micros;
use super::{
    common_era, day_of_year, era_number, iso_week, iso_weekday, out_of_range, overflow, timestamps,
    zone,
};
use crate::argument::{mistyped, pure, take, with};
use crate::library::invalid_parameter;
use crate::registry::Registry;
use crate::{Call, Context};

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Weekday,
    IsoWeekday,
    DayOfYear,
    IsoYear,
    Julian,
    Epoch,
    Offset,
    OffsetHour,
    OffsetMinute,
}

use Field::*;

pub fn register(r: &mut Registry) {
    for (name, result) in [("extract", "numeric"), ("date_part", "float8")] {
        for t in ["date", "time", "timetz", "interval"] {
            r.function(format!("{name}(text, {t}) -> {result}"), extract);
        }
        timestamps(r, &format!("{name}(text, T) -> {result}"), extract);
    }
    timestamps(
        r,
        "date_trunc(text, T) -> T",
        with!(call, context, |unit: &str, t: Timestamp| {
            truncate(Unit::parse(unit, call.result)?, t, zone(call, context))?
        }),
    );
    r.function(
        "date_trunc(text, timestamptz, text) -> timestamptz",
        with!(call, _, |unit: &str, t: Timestamp, zone: &str| {
            truncate(Unit::parse(unit, call.result)?, t, &TimeZone::in_expression(zone)?)?
        }),
    )
    .stable();
    r.function(
        "date_trunc(text, interval) -> interval",
        pure!(|unit: &str, i: Interval| truncate_interval(Unit::parse(unit, Type::Interval)?, i)?),
    );
    for t in ["timestamp", "timestamptz"] {
        r.function(
            format!("date_bin(interval, {t}, {t}) -> {t}"),
            pure!(|stride: Interval, t: Timestamp, origin: Timestamp| bin(stride, t, origin)?),
        );
    }
}

/// A field as the client named it, for a value of type `ty`.
#[derive(Clone, Copy)]
struct Unit<'a> {
    field: Field,
    name: &'a str,
    ty: Type,
}

impl Unit<'_> {
    fn parse(name: &str, ty: Type) -> Result<Unit<'_>> {
        // Only the first ten letters count.
        let field = match name[..name.floor_char_boundary(10)].to_ascii_lowercase().as_str() {
            "microsecon" | "us" | "usec" | "usecs" | "usecond" | "useconds" => Microsecond,
            "millisecon" | "ms" | "msec" | "msecs" | "msecond" | "mseconds" => Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Hour,
            "day" | "days" | "d" => Day,
            "week" | "weeks" | "w" => Week,
            "month" | "months" | "mon" | "mons" => Month,
            "quarter" | "qtr" => Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Year,
            "decade" | "decades" | "dec" | "decs" => Decade,
            "century" | "centuries" | "c" | "cent" => Century,
            "millennium" | "millennia" | "mil" | "mils" => Millennium,
            "dow" => Weekday,
            "isodow" => IsoWeekday,
            "doy" => DayOfYear,
            "isoyear" => IsoYear,
            "julian" | "j" => Julian,
            "epoch" => Epoch,
            "timezone" => Offset,
            "timezone_h" => OffsetHour,
            "timezone_m" => OffsetMinute,
            _ => return Err(Unit::unrecognized(name, ty)),
        };
        Ok(Unit { field, name, ty })
    }

    /// The fields that can be extracted, but that nothing could be rounded to.
    fn is_derived(self) -> bool {
        matches!(self.field, Weekday | IsoWeekday | DayOfYear | IsoYear | Julian | Epoch)
    }

    fn unrecognized(name: &str, ty: Type) -> Error {
        invalid_parameter(format!("unit \"{name}\" not recognized for type {ty}"))
    }

    fn unsupported(self) -> Error {
        let message = format!("unit \"{}\" not supported for type {}", self.name, self.ty);
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
    }

    /// The length of a unit below a day.
    fn micros(self) -> Option<i64> {
        Some(match self.field {
            Microsecond => 1,
            Millisecond => 1000,
            Second => MICROS_PER_SECOND,
            Minute => MICROS_PER_MINUTE,
            Hour => MICROS_PER_HOUR,
            _ => return None,
        })
    }
}

fn extract(call: &Call, values: &[Value], context: &mut dyn Context) -> Result<Value> {
    let unit = Unit::parse(take(values.first())?, call.arguments[1])?;
    let zone = zone(call, context);
    let number = match *take::<&Value>(values.get(1))? {
        Value::Date(date) if call.result == Type::Float8 => {
            of_timestamp(unit, date.midnight()?, zone)?
        }
        Value::Date(date) => of_date(unit, date)?,
        Value::Timestamp(instant) => of_timestamp(unit, instant, zone)?,
        Value::Time(time) if unit.field == Epoch => Some(decimal(time.0.into(), 6)?),
        Value::Time(time) => Some(of_clock(unit, time.0)?),
        Value::Int(packed) => Some(of_zoned_time(unit, ZonedTime::unpack(packed))?),
        Value::Interval(interval) => Some(of_interval(unit, interval)?),
        _ => return Err(mistyped()),
    };
    Ok(if call.result == Type::Float8 { number.map(|n| n.to_f64()).into() } else { number.into() })
}

fn decimal(units: i128, scale: i64) -> Result<Numeric> {
    Numeric::from_parts(units.into(), scale)
}

fn of_clock(unit: Unit, micros: i64) -> Result<Numeric> {
    let within_minute = (micros % MICROS_PER_MINUTE).into();
    match unit.field {
        Microsecond => decimal(within_minute, 0),
        Millisecond => decimal(within_minute, 3),
        Second => decimal(within_minute, 6),
        Minute => Ok((micros / MICROS_PER_MINUTE % 60).into()),
        Hour => Ok((micros / MICROS_PER_HOUR).into()),
        _ => Err(unit.unsupported()),
    }
}

fn of_zoned_time(unit: Unit, zoned: ZonedTime) -> Result<Numeric> {
    match unit.field {
        Epoch => decimal(utc_micros(zoned).into(), 6),
        Offset => Ok((-zoned.seconds_west).into()),
        OffsetHour => Ok((-zoned.seconds_west / 3600).into()),
        OffsetMinute => Ok((-zoned.seconds_west / 60 % 60).into()),
        _ => of_clock(unit, zoned.time.0),
    }
}

fn of_date(unit: Unit, date: Date) -> Result<Option<Numeric>> {
    if !date.is_finite() {
        of_date(unit, Date(0))?;
        return Ok(of_infinity(unit, date));
    }
    let (year, month, day) = date.civil();
    let count = match unit.field {
        Day => day.into(),
        Week => iso_week(date).1.into(),
        Month => month.into(),
        Quarter => month.div_ceil(3).into(),
        Year => common_era(year),
        Decade => year.div_euclid(10).into(),
        Century => era_number(year, 100),
        Millennium => era_number(year, 1000),
        Weekday => date.weekday().into(),
        IsoWeekday => iso_weekday(date).into(),
        DayOfYear => day_of_year(date).into(),
        IsoYear => common_era(iso_week(date).0),
        Julian => i64::from(date.0) + Date::JULIAN_EPOCH,
        Epoch => i64::from(date.0) * 86_400 + Timestamp(0).unix_micros() / MICROS_PER_SECOND,
        _ => return Err(unit.unsupported()),
    };
    Ok(Some(Numeric::from(count)))
}

/// Fields that only grow are infinite too, and those that go round have no value.
fn of_infinity(unit: Unit, date: Date) -> Option<Numeric> {
    matches!(unit.field, Year | Decade | Century | Millennium | IsoYear | Julian | Epoch)
        .then_some(if date.0 > 0 { Numeric::INFINITY } else { Numeric::NEG_INFINITY })
}

fn of_timestamp(unit: Unit, instant: Timestamp, zone: &TimeZone) -> Result<Option<Numeric>> {
    let (date, time) = zone.to_local(instant)?.split();
    if !date.is_finite() {
        return Ok(of_infinity(unit, date));
    }
    let offset = || match unit.ty {
        Type::Timestamptz => Ok(i64::from(zone.offset_at(instant))),
        _ => Err(unit.unsupported()),
    };
    Ok(Some(match unit.field {
        Epoch => decimal(i128::from(instant.0) + i128::from(Timestamp(0).unix_micros()), 6)?,
        Julian => Numeric::from(time.0)
            .div(&MICROS_PER_DAY.into())?
            .add(&(i64::from(date.0) + Date::JULIAN_EPOCH).into())?,
        Offset => offset()?.into(),
        OffsetHour => (offset()? / 3600).into(),
        OffsetMinute => (offset()? / 60 % 60).into(),
        _ if unit.micros().is_some() => of_clock(unit, time.0)?,
        _ => return of_date(unit, date),
    }))
}

fn of_interval(unit: Unit, interval: Interval) -> Result<Numeric> {
    let months = i64::from(interval.months);
    Ok(Numeric::from(match unit.field {
        Day => interval.days.into(),
        Month => months % 12,
        Quarter => months % 12 / 3 + 1,
        Year => months / 12,
        Decade => months / 120,
        Century => months / 1200,
        Millennium => months / 12_000,
        Epoch => {
            // A whole year counts for 365.25 days, not for twelve months of 30.
            let extra = i128::from(months / 12) * i128::from(MICROS_PER_DAY * 21 / 4);
            return decimal(interval.span_micros() + extra, 6);
        }
        _ => return of_clock(unit, interval.micros),
    }))
}

fn truncate(unit: Unit, instant: Timestamp, zone: &TimeZone) -> Result<Timestamp> {
    if !instant.is_finite() {
        return Ok(instant);
    }
    let (date, time) = zone.to_local(instant)?.split();
    if let Some(micros) = unit.micros() {
        return instant.plus_micros(-(time.0 % micros));
    }
    let (year, month, _) = date.civil();
    let first = match unit.field {
        Day => Some(date),
        Week => Some(Date(date.0 + 1 - iso_weekday(date) as i32)),
        Month => Date::from_civil(year, month, 1),
        Quarter => Date::from_civil(year, month - (month - 1) % 3, 1),
        Year => Date::from_civil(year, 1, 1),
        Decade => Date::from_civil(year - year.rem_euclid(10), 1, 1),
        Century => Date::from_civil(year - (year - 1).rem_euclid(100), 1, 1),
        Millennium => Date::from_civil(year - (year - 1).rem_euclid(1000), 1, 1),
        _ if unit.is_derived() => return Err(Unit::unrecognized(unit.name, unit.ty)),
        _ => return Err(unit.unsupported()),
    };
    zone.to_utc(Timestamp::new(first.ok_or_else(|| out_of_range("timestamp"))?, Time(0))?)
}

fn truncate_interval(unit: Unit, interval: Interval) -> Result<Interval> {
    if let Some(micros) = unit.micros() {
        return Ok(Interval { micros: interval.micros / micros * micros, ..interval });
    }
    let months = match unit.field {
        Day => return Ok(Interval { micros: 0, ..interval }),
        Month => 1,
        Quarter => 3,
        Year => 12,
        Decade => 120,
        Century => 1200,
        Millennium => 12_000,
        _ if unit.is_derived() => return Err(Unit::unrecognized(unit.name, unit.ty)),
        _ => return Err(unit.unsupported()),
    };
    Ok(Interval { months: interval.months / months * months, ..Interval::default() })
}

fn bin(stride: Interval, instant: Timestamp, origin: Timestamp) -> Result<Timestamp> {
    if !instant.is_finite() {
        return Ok(instant);
    }
    if !origin.is_finite() {
        return Err(out_of_range("origin"));
    }
    if stride.months != 0 {
        let message = "timestamps cannot be binned into intervals containing months or years";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    if stride.span_micros() <= 0 {
        return Err(overflow("stride must be greater than zero"));
    }
    let stride = i64::try_from(stride.span_micros()).ok();
    let (stride, since) =
        stride.zip(instant.0.checked_sub(origin.0)).ok_or_else(|| out_of_range("interval"))?;
    instant.plus_micros(-since.rem_euclid(stride))
}
