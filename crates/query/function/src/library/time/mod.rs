//! Dates, times and intervals.
//!
//! A timestamp is treated as a timestamptz whose zone is UTC, so one body serves both.

mod arithmetic;
mod field;
mod make;
mod read;
mod template;
mod write;
mod zoned;

use rookery_value::{Date, Error, SqlState, TimeZone, Type};

use crate::Context;
use crate::registry::{Function, Registry, ScalarBody};

pub use arithmetic::{add_intervals, divide, interval_between, negate, shift};
pub use read::read_exactly;
pub use template::{Token, tokens};

pub fn register(r: &mut Registry) {
    for name in ["now", "transaction_timestamp"] {
        r.function(format!("{name}() -> timestamptz"), |_, _, c| Ok(c.settings().now.into()))
            .stable();
    }
    r.function("statement_timestamp() -> timestamptz", |_, _, c| Ok(c.statement_start().into()))
        .stable();
    r.function("clock_timestamp() -> timestamptz", |_, _, c| Ok(c.wall_clock().into())).volatile();
    arithmetic::register(r);
    field::register(r);
    make::register(r);
    read::register(r);
    write::register(r);
    zoned::register(r);
}

/// Enters `line` with `T` as timestamp, and again as timestamptz, which depends on the session.
fn timestamps<'a>(r: &'a mut Registry, line: &str, body: ScalarBody) -> &'a mut Function {
    r.function(line.replace('T', "timestamp"), body);
    r.function(line.replace('T', "timestamptz"), body).stable()
}

/// The zone in which to read a call's timestamps.
pub fn zone<'a>(call: &crate::Call, context: &'a dyn Context) -> &'a TimeZone {
    static UTC: TimeZone = TimeZone::UTC;
    if call.arguments.contains(&Type::Timestamptz) { &context.settings().zone } else { &UTC }
}

fn overflow(message: impl Into<String>) -> Error {
    Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
}

fn out_of_range(what: &str) -> Error {
    overflow(format!("{what} out of range"))
}

fn day_of_year(date: Date) -> u32 {
    let (year, month, day) = date.civil();
    (1..month).map(|earlier| Date::days_in_month(year, earlier)).sum::<u32>() + day
}

/// Monday is 1.
fn iso_weekday(date: Date) -> u32 {
    (date.weekday() + 6) % 7 + 1
}

/// The ISO year and week, which are those of the week's Thursday.
fn iso_week(date: Date) -> (i32, u32) {
    let thursday = Date(date.0 + 4 - iso_weekday(date) as i32);
    (thursday.civil().0, day_of_year(thursday).div_ceil(7))
}

/// As people count: 1 BC is -1, and no year is 0.
fn common_era(year: i32) -> i64 {
    i64::from(year) - i64::from(year <= 0)
}

/// The number of the century or millennium, which starts with a year that ends in 1.
fn era_number(year: i32, years: i64) -> i64 {
    let year = common_era(year);
    (year + (years - 1) * year.signum()) / years
}
