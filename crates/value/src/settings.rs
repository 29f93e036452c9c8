//! What a session's text formats and casts depend on. DateStyle is always `ISO, MDY`,
//! IntervalStyle `postgres` and bytea_output `hex`.

use serde::{Deserialize, Serialize};

use crate::{TimeZone, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub zone: TimeZone,
    /// When the transaction began, for the literals `now`, `today` and their kin.
    pub now: Timestamp,
    /// If positive, floats are written in the fewest digits that read back exactly.
    pub extra_float_digits: i32,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { zone: TimeZone::UTC, now: Timestamp(0), extra_float_digits: 1 }
    }
}
