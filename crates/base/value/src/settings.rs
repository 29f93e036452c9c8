//! What a session's text formats and casts depend on.

use serde::{Deserialize, Serialize};

use crate::{TimeZone, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub zone: TimeZone,
    /// When the transaction began, for the literals `now`, `today` and their kin.
    pub now: Timestamp,
    /// If positive, floats are written in the fewest digits that read back exactly.
    pub extra_float_digits: i32,
    pub interval_style: IntervalStyle,
    /// DateStyle's `DMY`. Nothing that depends on it is computed at another node.
    #[serde(skip)]
    pub is_day_first: bool,
    /// Nor is what depends on these.
    #[serde(skip)]
    pub is_year_first: bool,
    #[serde(skip)]
    pub date_style: DateStyle,
    #[serde(skip)]
    pub encoding: crate::Encoding,
    /// `bytea_output` is `escape`.
    #[serde(skip)]
    pub escapes_bytes: bool,
}

/// How dates are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DateStyle {
    #[default]
    Iso,
    Sql,
    Postgres,
    German,
}

impl DateStyle {
    pub const ALL: [(DateStyle, &str); 4] = [
        (DateStyle::Iso, "ISO"),
        (DateStyle::Sql, "SQL"),
        (DateStyle::Postgres, "Postgres"),
        (DateStyle::German, "German"),
    ];
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            zone: TimeZone::UTC,
            now: Timestamp(0),
            extra_float_digits: 1,
            interval_style: IntervalStyle::Postgres,
            is_day_first: false,
            is_year_first: false,
            date_style: DateStyle::Iso,
            escapes_bytes: false,
            encoding: crate::Encoding::Utf8,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IntervalStyle {
    Postgres,
    PostgresVerbose,
    /// It also changes how intervals are read: a leading minus, if it is the only sign, covers all.
    SqlStandard,
    Iso8601,
}

impl IntervalStyle {
    /// As `SET IntervalStyle` spells them.
    pub const NAMES: [&str; 4] = ["postgres", "postgres_verbose", "sql_standard", "iso_8601"];

    pub fn named(name: &str) -> Option<IntervalStyle> {
        use IntervalStyle::*;
        let at = IntervalStyle::NAMES.iter().position(|&known| known == name)?;
        Some([Postgres, PostgresVerbose, SqlStandard, Iso8601][at])
    }
}
