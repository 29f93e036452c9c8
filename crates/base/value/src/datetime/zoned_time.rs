//! `time with time zone`, held as one integer that sorts as it does: by UTC, and then by offset.

use super::{MICROS_PER_SECOND, Time, Timestamp};
use crate::{Result, Settings, Type, Value, text};

/// No offset is as much as half of this many seconds.
const OFFSETS: i64 = 1 << 17;

#[derive(Clone, Copy)]
pub struct ZonedTime {
    pub time: Time,
    pub seconds_west: i64,
}

impl ZonedTime {
    pub fn unpack(packed: i64) -> ZonedTime {
        let seconds_west = packed.rem_euclid(OFFSETS) - OFFSETS / 2;
        let time = Time(packed.div_euclid(OFFSETS) - seconds_west * MICROS_PER_SECOND);
        ZonedTime { time, seconds_west }
    }

    /// `None` if the offset is too large to be one.
    pub fn pack(self) -> Option<Value> {
        let utc_micros = self.time.0 + self.seconds_west * MICROS_PER_SECOND;
        (self.seconds_west.abs() < OFFSETS / 2)
            .then(|| Value::Int(utc_micros * OFFSETS + self.seconds_west + OFFSETS / 2))
    }

    /// `time`, with the offset that the session's zone has at `instant`.
    pub(crate) fn at(time: Time, instant: Timestamp, settings: &Settings) -> Result<Value> {
        let seconds_west = (instant.0 - settings.zone.to_local(instant)?.0) / MICROS_PER_SECOND;
        Ok(ZonedTime { time, seconds_west }.pack().into())
    }

    pub(crate) fn write(self, settings: &Settings, out: &mut Vec<u8>) {
        text::write(&self.time.into(), Type::Time, settings, out);
        let (sign, seconds) =
            (if self.seconds_west > 0 { '-' } else { '+' }, self.seconds_west.abs());
        let offset =
            format!("{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
        out.extend(offset.trim_end_matches(":00").bytes());
    }
}
