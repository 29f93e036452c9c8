//! Time zones, from a database that is compiled in so that every node agrees.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use jiff::tz::{AmbiguousOffset, Offset};
use rookery_budget::Lazy;
use serde::{Deserialize, Serialize};

use super::abbreviation::{self, Meaning};
use super::{DAYS_PER_ERA, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp};
use crate::scan::Scanner;
use crate::{Error, Result, SqlState, Text};

const NAME_BYTES_MAX: usize = 255;

/// The one abbreviation that follows a place whose clocks have also gone by other names. It then
/// keeps its usual offset. The time zone database no longer uses any of the others.
const MOSCOW_STANDARD_TIME: (&str, i32) = ("MSK", 3 * 3600);
/// When a POSIX rule that does not say has summer time: as in the United States.
const DEFAULT_SUMMER: &str = ",M3.2.0,M11.1.0";

/// Each is read when it is first used. In jiff's own database, zones that have agreed since 1970 share one history.
static LISTED: Lazy<BTreeMap<&str, OnceLock<Option<jiff::tz::TimeZone>>>> =
    Lazy::new(|| tzdb_data::TZ_NAMES.iter().map(|&name| (name, OnceLock::new())).collect());

/// Serialized as its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Text", try_from = "Text")]
pub struct TimeZone {
    name: Text,
    rules: jiff::tz::TimeZone,
}

impl TimeZone {
    pub const UTC: TimeZone =
        TimeZone { name: Text::new_static("UTC"), rules: jiff::tz::TimeZone::UTC };

    /// As `SET TIME ZONE` reads a name: `Europe/Oslo`, hours east such as `-8`, or a POSIX rule.
    pub fn named(name: &str) -> Result<TimeZone> {
        let hours_east = name.parse::<f64>().ok().filter(|hours| hours.abs() < 25.0);
        hours_east
            .map(|hours| TimeZone::fixed((hours * 3600.0) as i32))
            .or_else(|| TimeZone::listed(name))
            .or_else(|| TimeZone::posix(name))
            .ok_or_else(|| unrecognized(name))
    }

    /// As `AT TIME ZONE` and timestamp literals read a name. Abbreviations come first, so `CET` has
    /// no summer time, and a bare number is a POSIX rule, so it counts westward.
    pub fn in_expression(name: &str) -> Result<TimeZone> {
        TimeZone::abbreviated(name)
            .or_else(|| TimeZone::listed(name))
            .or_else(|| TimeZone::posix(name))
            .ok_or_else(|| unrecognized(name))
    }

    /// Offsets of more than a day are cut to a day.
    pub fn fixed(east_seconds: i32) -> TimeZone {
        let east_seconds = east_seconds.clamp(-86_400, 86_400);
        let seconds = east_seconds.abs();
        let amount = match (seconds / 3600, seconds / 60 % 60, seconds % 60) {
            (hours, 0, 0) => format!("{hours:02}"),
            (hours, minutes, 0) => format!("{hours:02}:{minutes:02}"),
            (hours, minutes, seconds) => format!("{hours:02}:{minutes:02}:{seconds:02}"),
        };
        let (east, west) = if east_seconds < 0 { ('-', '+') } else { ('+', '-') };
        TimeZone::offset(&format!("<{east}{amount}>{west}{amount}"), east_seconds)
            .expect("a day is a valid offset")
    }

    fn offset(name: &str, east_seconds: i32) -> Option<TimeZone> {
        let rules = Offset::from_seconds(east_seconds).ok()?.to_time_zone();
        Some(TimeZone { name: name.into(), rules })
    }

    fn abbreviated(name: &str) -> Option<TimeZone> {
        let upper = smol_str::StrExt::to_ascii_uppercase_smolstr(name);
        match abbreviation::meaning(name)? {
            Meaning::EastMinutes(minutes) => TimeZone::offset(&upper, minutes * 60),
            Meaning::Place(place) => Some(TimeZone { name: upper, ..TimeZone::listed(place)? }),
        }
    }

    fn listed(name: &str) -> Option<TimeZone> {
        let name = tzdb_data::normalize_name(name.as_bytes())?;
        let read = || jiff::tz::TimeZone::tzif(name, tzdb_data::find_raw(name.as_bytes())?).ok();
        Some(TimeZone { name: name.into(), rules: LISTED.get(name)?.get_or_init(read).clone()? })
    }

    fn posix(name: &str) -> Option<TimeZone> {
        let name = (name.len() <= NAME_BYTES_MAX).then(|| name.to_ascii_uppercase())?;
        let mut scanner = Scanner::new(&name);
        if scanner.eat(b'<') {
            scanner.take_while(|byte| byte != b'>');
            scanner.eat(b'>');
        } else {
            scanner.letters();
        }
        let east = scanner.sign();
        let mut seconds = i32::from(scanner.digits().parse::<u8>().ok()?) * 3600;
        for unit_seconds in [60, 1] {
            if scanner.eat(b':') {
                seconds += i32::from(scanner.digits().parse::<u8>().ok()?) * unit_seconds;
            }
        }
        if scanner.is_done() {
            return TimeZone::offset(&name, if east { seconds } else { -seconds });
        }
        let rule =
            if name.contains(',') { name.clone() } else { format!("{name}{DEFAULT_SUMMER}") };
        Some(TimeZone { rules: jiff::tz::TimeZone::posix(&rule).ok()?, name: name.into() })
    }

    /// As `SHOW TimeZone` gives it, and [`TimeZone::named`] takes it.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Seconds east of Greenwich.
    pub fn offset_at(&self, utc: Timestamp) -> i32 {
        let (name, usual_seconds) = MOSCOW_STANDARD_TIME;
        if self.name == name && self.abbreviation_at(utc) != name {
            return usual_seconds;
        }
        self.rules.to_offset(instant(utc)).seconds()
    }

    /// Whether it is a place whose clocks have changed, so that a time alone has no offset there.
    pub(crate) fn needs_date(&self) -> bool {
        self.rules.preceding(instant(Timestamp::INFINITY)).next().is_some()
            && abbreviation::meaning(&self.name).is_none()
    }

    pub fn abbreviation_at(&self, utc: Timestamp) -> String {
        self.rules.to_offset_info(instant(utc)).abbreviation().to_owned()
    }

    pub fn to_local(&self, utc: Timestamp) -> Result<Timestamp> {
        utc.plus_micros(i64::from(self.offset_at(utc)) * MICROS_PER_SECOND)
    }

    /// A local time that a change of clocks skips or repeats is taken as the later instant.
    pub fn to_utc(&self, local: Timestamp) -> Result<Timestamp> {
        let civil = Offset::UTC.to_datetime(instant(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            self.rules.to_ambiguous_timestamp(civil).offset();
        let behind = |seconds: i32| local.plus_micros(-i64::from(seconds) * MICROS_PER_SECOND);
        let utc = behind(offset.seconds())?;
        if self.name == MOSCOW_STANDARD_TIME.0 { behind(self.offset_at(utc)) } else { Ok(utc) }
    }
}

fn unrecognized(name: &str) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("time zone \"{name}\" not recognized"))
}

/// The library stops at the year 9999, so later times go back by whole turns of the calendar.
fn instant(timestamp: Timestamp) -> jiff::Timestamp {
    const ERA: i64 = DAYS_PER_ERA * MICROS_PER_DAY;
    let micros = if timestamp.0 >= 2 * ERA { ERA + timestamp.0 % ERA } else { timestamp.0 };
    let seconds = Timestamp(micros).unix_micros().div_euclid(MICROS_PER_SECOND);
    jiff::Timestamp::from_second(seconds).unwrap_or(jiff::Timestamp::MIN)
}

impl Default for TimeZone {
    fn default() -> TimeZone {
        TimeZone::UTC
    }
}

impl From<TimeZone> for Text {
    fn from(zone: TimeZone) -> Text {
        zone.name
    }
}

impl TryFrom<Text> for TimeZone {
    type Error = Error;

    fn try_from(name: Text) -> Result<TimeZone> {
        if name == "UTC" { Ok(TimeZone::UTC) } else { TimeZone::named(&name) }
    }
}
