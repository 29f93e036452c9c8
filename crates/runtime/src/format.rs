//! How records and messages become bytes: a version byte, then `postcard`.
//!
//! Postcard writes no field names, so a type that is stored or sent may gain enum variants at the
//! end and nothing else without a new version. A newer version is refused, never misread.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// The version that this build writes, and the newest that it reads.
pub const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("format {0} is newer than this build reads ({VERSION}); upgrade this node")]
    Newer(u8),
    #[error("the bytes are damaged or of another kind")]
    Malformed,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    append(&mut bytes, value);
    bytes
}

/// Encodes a value at the end of `bytes`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    bytes.push(VERSION);
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("our own types serialize");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most are numbers of one byte, for which a call to copy them would be all the cost.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FormatError> {
    match bytes.split_first() {
        Some((&VERSION, body)) => postcard::from_bytes(body).map_err(|_| FormatError::Malformed),
        Some((&version, _)) if version > VERSION => Err(FormatError::Newer(version)),
        _ => Err(FormatError::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_refused() {
        let mut bytes = encode(&7_u32);
        assert_eq!(decode::<u32>(&bytes), Ok(7));
        bytes[0] += 1;
        assert_eq!(decode::<u32>(&bytes), Err(FormatError::Newer(VERSION + 1)));
    }
}
