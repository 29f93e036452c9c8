//! Dates and times as PostgreSQL's own integers, counted from 2000-01-01 in the proleptic
//! Gregorian calendar. The extremes of each integer are the infinities, so they sort as they are.

mod abbreviation;
mod zone;
mod zoned_time;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::{Error, Result, SqlState};

pub use zone::TimeZone;
pub use zoned_time::ZonedTime;

pub const MICROS_PER_SECOND: i64 = 1_000_000;
pub const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
pub const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
pub const MICROS_PER_DAY: i64 = 24 * MICROS_PER_HOUR;
/// What a month counts for when intervals are compared, or a fraction of one is taken.
pub const DAYS_PER_MONTH: i64 = 30;

/// The calendar repeats every 400 years.
const DAYS_PER_ERA: i64 = 146_097;
/// The calendar's arithmetic starts years in March, so that a leap day comes last.
const DAYS_BEFORE_MARCH_2000: i64 = 60;
const UNIX_EPOCH: Timestamp = Timestamp(-10_957 * MICROS_PER_DAY);

/// Days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Date(pub i32);

/// Microseconds since midnight, up to and including 24:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub i64);

/// Microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

/// Three counts, because neither months nor days have a fixed length.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

pub(crate) fn out_of_range(what: &str) -> Error {
    Error::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

impl Date {
    pub const INFINITY: Date = Date(i32::MAX);
    pub const NEG_INFINITY: Date = Date(i32::MIN);
    /// The Julian day number of 2000-01-01.
    pub const JULIAN_EPOCH: i64 = 2_451_545;
    /// From 4714-11-24 BC to 5874897-12-31.
    const RANGE: std::ops::Range<i64> = -2_451_545..2_145_031_949;

    pub fn checked(days: i64) -> Result<Date> {
        if Date::RANGE.contains(&days) { Ok(Date(days as i32)) } else { Err(out_of_range("date")) }
    }

    /// Year 0 is 1 BC. `None` if there is no such day, or it is out of range.
    pub fn from_civil(year: i32, month: u32, day: u32) -> Option<Date> {
        if !(1..=12).contains(&month) || !(1..=Date::days_in_month(year, month)).contains(&day) {
            return None;
        }
        let years = i64::from(year) - 2000 - i64::from(month <= 2);
        let (era, year_of_era) = (years.div_euclid(400), years.rem_euclid(400));
        let day_of_year = i64::from((153 * ((month + 9) % 12) + 2) / 5 + day - 1);
        let day_of_era = year_of_era * 365 + year_of_era / 4 - year_of_era / 100 + day_of_year;
        Date::checked(era * DAYS_PER_ERA + day_of_era + DAYS_BEFORE_MARCH_2000).ok()
    }

    /// Year, month and day. Year 0 is 1 BC.
    pub fn civil(self) -> (i32, u32, u32) {
        let days = i64::from(self.0) - DAYS_BEFORE_MARCH_2000;
        let (era, day) = (days.div_euclid(DAYS_PER_ERA), days.rem_euclid(DAYS_PER_ERA));
        let year = (day - day / 1460 + day / 36_524 - day / 146_096) / 365;
        let day_of_year = (day - (365 * year + year / 4 - year / 100)) as u32;
        let months_since_march = (5 * day_of_year + 2) / 153;
        let month = (months_since_march + 2) % 12 + 1;
        let year = 2000 + era * 400 + year + i64::from(month <= 2);
        (year as i32, month, day_of_year - (153 * months_since_march + 2) / 5 + 1)
    }

    pub fn days_in_month(year: i32, month: u32) -> u32 {
        match month {
            2 => 28 + u32::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    pub fn is_finite(self) -> bool {
        self != Date::INFINITY && self != Date::NEG_INFINITY
    }

    /// Sunday is 0.
    pub fn weekday(self) -> u32 {
        (i64::from(self.0) + 6).rem_euclid(7) as u32
    }

    pub fn midnight(self) -> Result<Timestamp> {
        match self {
            Date::INFINITY => Ok(Timestamp::INFINITY),
            Date::NEG_INFINITY => Ok(Timestamp::NEG_INFINITY),
            _ => {
                Timestamp::checked(i64::from(self.0).saturating_mul(MICROS_PER_DAY)).map_err(|_| {
                    Error::new(SqlState::DATETIME_FIELD_OVERFLOW, "date out of range for timestamp")
                })
            }
        }
    }
}

impl Time {
    /// Allows a leap second and 24:00:00, as PostgreSQL does.
    pub fn from_clock(hour: u32, minute: u32, second: u32, micro: u32) -> Option<Time> {
        let seconds = (i64::from(hour) * 60 + i64::from(minute)) * 60 + i64::from(second);
        let valid = hour <= 24 && minute < 60 && second <= 60 && micro <= 1_000_000;
        let micros = valid.then(|| seconds * MICROS_PER_SECOND + i64::from(micro))?;
        (micros <= MICROS_PER_DAY).then_some(Time(micros))
    }

    /// Hour, minute, second and microsecond.
    pub fn clock(self) -> (u32, u32, u32, u32) {
        let seconds = (self.0 / MICROS_PER_SECOND) as u32;
        (seconds / 3600, seconds / 60 % 60, seconds % 60, (self.0 % MICROS_PER_SECOND) as u32)
    }
}

impl Timestamp {
    pub const INFINITY: Timestamp = Timestamp(i64::MAX);
    pub const NEG_INFINITY: Timestamp = Timestamp(i64::MIN);
    /// From 4714-11-24 BC to the end of 294276.
    const RANGE: std::ops::Range<i64> = -211_813_488_000_000_000..9_223_371_331_200_000_000;

    pub fn checked(micros: i64) -> Result<Timestamp> {
        if !Timestamp::RANGE.contains(&micros) {
            return Err(out_of_range("timestamp"));
        }
        Ok(Timestamp(micros))
    }

    /// Infinite if the date is.
    pub fn new(date: Date, time: Time) -> Result<Timestamp> {
        date.midnight()?.plus_micros(time.0)
    }

    /// A local time, which may lie just out of range although the instant that it names does not.
    pub(crate) fn local(date: Date, time: Time) -> Result<Timestamp> {
        let micros = i64::from(date.0)
            .checked_mul(MICROS_PER_DAY)
            .and_then(|midnight| midnight.checked_add(time.0));
        micros.map_or_else(|| Timestamp::new(date, time), |micros| Ok(Timestamp(micros)))
    }

    pub fn from_unix_micros(micros: i64) -> Timestamp {
        Timestamp(micros.saturating_add(UNIX_EPOCH.0))
    }

    pub fn unix_micros(self) -> i64 {
        self.0.saturating_sub(UNIX_EPOCH.0)
    }

    pub fn is_finite(self) -> bool {
        self != Timestamp::INFINITY && self != Timestamp::NEG_INFINITY
    }

    /// Leaves the infinities as they are.
    pub fn plus_micros(self, micros: i64) -> Result<Timestamp> {
        if self.is_finite() { Timestamp::checked(self.0.saturating_add(micros)) } else { Ok(self) }
    }

    pub fn split(self) -> (Date, Time) {
        match self {
            Timestamp::INFINITY => (Date::INFINITY, Time(0)),
            Timestamp::NEG_INFINITY => (Date::NEG_INFINITY, Time(0)),
            Timestamp(micros) => (
                Date(micros.div_euclid(MICROS_PER_DAY) as i32),
                Time(micros.rem_euclid(MICROS_PER_DAY)),
            ),
        }
    }
}

impl Interval {
    /// The length by which intervals are compared: a month is 30 days, and a day 24 hours.
    pub fn span_micros(self) -> i128 {
        let days = i64::from(self.months) * DAYS_PER_MONTH + i64::from(self.days);
        i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(self.micros)
    }
}

impl Ord for Interval {
    fn cmp(&self, other: &Interval) -> Ordering {
        self.span_micros().cmp(&other.span_micros())
    }
}

impl PartialOrd for Interval {
    fn partial_cmp(&self, other: &Interval) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Interval {
    fn eq(&self, other: &Interval) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Interval {}

impl Hash for Interval {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.span_micros().hash(state);
    }
}
