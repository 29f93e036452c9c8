//! `pg_lsn`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Value;

/// A position in a change stream, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn parse(text: &str) -> Option<Lsn> {
        let half = |digits: &str| {
            let is_plain = digits.len() <= 8 && digits.bytes().all(|it| it.is_ascii_hexdigit());
            u64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
        };
        let (high, low) = text.split_once('/')?;
        Some(Lsn(half(high)? << 32 | half(low)?))
    }

    /// Zero for any other value.
    pub fn of(value: &Value) -> Lsn {
        if let Value::Xid8(lsn) = *value { Lsn(lsn) } else { Lsn(0) }
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl From<Lsn> for Value {
    fn from(lsn: Lsn) -> Value {
        Value::Xid8(lsn.0)
    }
}
