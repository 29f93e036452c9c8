//! `time with time zone`.

use rookery_value::{
    Date, Error, Interval, MICROS_PER_SECOND, Result, SqlState, TimeZone, Timestamp, Value,
    ZonedTime,
};

use super::arithmetic::turn;
use super::make::offset;
use crate::argument::{pure, with};
use crate::registry::{Registry, ScalarBody};

pub fn register(r: &mut Registry) {
    r.function("+(timetz, interval) -> timetz", pure!(|t: ZonedTime, i: Interval| shift(t, i, 1)));
    r.function("+(interval, timetz) -> timetz", pure!(|i: Interval, t: ZonedTime| shift(t, i, 1)));
    r.function("-(timetz, interval) -> timetz", pure!(|t: ZonedTime, i: Interval| shift(t, i, -1)));
    let dated: ScalarBody = pure!(|d: Date, t: ZonedTime| on_date(t, d)?);
    r.function("+(date, timetz) -> timestamptz", dated);
    r.function("timestamptz(date, timetz) -> timestamptz", dated);
    r.function("+(timetz, date) -> timestamptz", pure!(|t: ZonedTime, d: Date| on_date(t, d)?));
    r.function(
        "timezone(text, timetz) -> timetz",
        with!(_, context, |zone: &str, t: ZonedTime| {
            in_zone(t, TimeZone::in_expression(zone)?.offset_at(context.settings().now).into())?
        }),
    )
    .stable();
    r.function(
        "timezone(interval, timetz) -> timetz",
        pure!(|east: Interval, t: ZonedTime| in_zone(t, offset(east)? / MICROS_PER_SECOND)?),
    );
}

/// Microseconds since midnight in UTC, which may be negative or more than a day.
pub fn utc_micros(zoned: ZonedTime) -> i64 {
    zoned.time.0 + zoned.seconds_west * MICROS_PER_SECOND
}

fn shift(zoned: ZonedTime, by: Interval, direction: i64) -> Option<Value> {
    ZonedTime { time: turn(zoned.time, by.micros, direction), ..zoned }.pack()
}

fn on_date(zoned: ZonedTime, date: Date) -> Result<Timestamp> {
    date.midnight()?.plus_micros(utc_micros(zoned))
}

fn in_zone(zoned: ZonedTime, east_seconds: i64) -> Result<Value> {
    let gained = (zoned.seconds_west + east_seconds).saturating_mul(MICROS_PER_SECOND);
    let moved = ZonedTime { time: turn(zoned.time, gained, 1), seconds_west: -east_seconds };
    moved.pack().ok_or_else(|| {
        let state = SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE;
        Error::new(state, "time zone displacement out of range")
    })
}
