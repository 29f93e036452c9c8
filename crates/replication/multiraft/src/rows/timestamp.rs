//! Where a commit stands in its tenant's serial order. `transaction/src/commit/clock.rs` has the rules.

use std::ops::Add;
use std::time::Duration;

use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

/// A reading of a hybrid logical clock, in microseconds since 1970. Zero comes before every commit.
///
/// It is always encoded in eight bytes, so that it can be set in an entry that is encoded already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "[u8; 8]", into = "[u8; 8]")]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub const ZERO: Timestamp = Timestamp(0);

    pub fn next(self) -> Timestamp {
        Timestamp(self.0 + 1)
    }
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, later: Duration) -> Timestamp {
        Timestamp(self.0 + later.as_micros() as u64)
    }
}

impl From<UnixMicros> for Timestamp {
    fn from(time: UnixMicros) -> Timestamp {
        Timestamp(time.0.max(0) as u64)
    }
}

impl From<[u8; 8]> for Timestamp {
    fn from(bytes: [u8; 8]) -> Timestamp {
        Timestamp(u64::from_be_bytes(bytes))
    }
}

impl From<Timestamp> for [u8; 8] {
    fn from(timestamp: Timestamp) -> [u8; 8] {
        timestamp.0.to_be_bytes()
    }
}
