//! How records and messages become bytes: the number of a [`Format`], then `postcard`.
//!
//! Postcard writes no field names, so a type that is stored or sent cannot change within a format.
//! `docs/formats.md` says how to add one. The rules that let old and new builds run side by side:
//!
//! F1. A build reads every format from the first to its newest. A later one is refused, never misread.
//! F2. Bytes name the oldest format that has their shape. So what has not changed is read by all.
//! F3. Nothing is written in a format until that is *in force*, which it is only once every node
//!     has durably come to *require* it. An older build can then neither start there nor link to them.
//! F4. A build cannot work as one did before [`Format::BASE`], so that one is always in force. A node
//!     links only to those that require it, and leaves an older disk alone until all nodes are stopped.

use std::any::type_name;
use std::fmt;
use std::marker::PhantomData;

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// A version of all that is stored and sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    pub const FIRST: Format = Format(1);
    /// The oldest that this build can run in (F4): the newest of 0.2.0.
    pub const BASE: Format = Format::ELEVEN;
    /// These only name the shapes of bytes (F2).
    pub const FIVE: Format = Format(5);
    pub const SIX: Format = Format(6);
    pub const SEVEN: Format = Format(7);
    pub const EIGHT: Format = Format(8);
    pub const NINE: Format = Format(9);
    pub const TEN: Format = Format(10);
    pub const ELEVEN: Format = Format(11);
    /// What these added is written and sent only once it is in force (F3).
    pub const TWELVE: Format = Format(12);
    pub const THIRTEEN: Format = Format(13);
    pub const FOURTEEN: Format = Format(14);
    pub const FIFTEEN: Format = Format(15);
    pub const SIXTEEN: Format = Format(16);
    /// The newest that this build reads.
    pub const NEWEST: Format = Format::SIXTEEN;

    /// The one that encoded bytes are in, for a type that has had several shapes.
    #[inline]
    pub fn of(bytes: &[u8]) -> Result<Format, FormatError> {
        match bytes.first().copied().map(Format) {
            Some(format) if format > Format::NEWEST => Err(FormatError::Newer(format)),
            Some(format) if format >= Format::FIRST => Ok(format),
            _ => Err(FormatError::Malformed),
        }
    }
}

impl Default for Format {
    fn default() -> Format {
        Format::BASE
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "format {}", self.0)
    }
}

/// Where one node stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// Its disk may hold this one, and its peers must read it.
    pub required: Format,
    /// The newest that its build reads.
    pub newest: Format,
}

impl Default for Formats {
    fn default() -> Formats {
        Formats { required: Format::BASE, newest: Format::NEWEST }
    }
}

/// The field of a variant that no build which can link sends any more. The variant keeps the later ones' numbers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Retired {}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{0} is newer than this build reads ({newest}); upgrade this node", newest = Format::NEWEST.0)]
    Newer(Format),
    #[error("the bytes are damaged or of another kind")]
    Malformed,
}

/// For a type that has had no other shape, but for variants at the end of an enum.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_in(Format::FIRST, value)
}

/// `format` must be in force (F3).
pub fn encode_in<T: Serialize + ?Sized>(format: Format, value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    append_in(format, &mut bytes, value);
    bytes
}

/// Encodes a value at the end of `bytes`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    append_in(Format::FIRST, bytes, value);
}

fn append_in<T: Serialize + ?Sized>(format: Format, bytes: &mut Vec<u8>, value: &T) {
    bytes.push(format.0);
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("our own types serialize");
}

/// Room is made for this much after a large field, so that the rest does not double the buffer.
const LARGE_BYTES_MIN: usize = 1 << 20;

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
            _ => {
                if bytes.len() > LARGE_BYTES_MIN && 2 * bytes.len() > self.0.len() {
                    self.0.reserve_exact(bytes.len() + LARGE_BYTES_MIN);
                }
                self.0.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FormatError> {
    let parse = |_| postcard::from_bytes(&bytes[1..]).map_err(|_| FormatError::Malformed);
    Format::of(bytes).and_then(parse).inspect_err(|error| report(error, type_name::<Decoded<T>>()))
}

/// Its name leaves every type that is decoded in the binary, where the pin of formats finds them, tuples included.
struct Decoded<T>(PhantomData<T>);

#[cold]
fn report(error: &FormatError, kind: &str) {
    tracing::debug!(%error, kind, "cannot decode");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_refused() {
        assert_eq!(encode(&(300_u32, "a", Some(-1_i64))), [1, 0xac, 2, 1, b'a', 1, 1]);
        assert_eq!(decode::<u32>(&encode_in(Format::NEWEST, &7_u32)), Ok(7));
        let next = Format(Format::NEWEST.0 + 1);
        assert_eq!(decode::<u32>(&encode_in(next, &7_u32)), Err(FormatError::Newer(next)));
    }
}
