//! The messages of a client whose encoding is not UTF-8. Rows and parameters are converted by the leader,
//! which knows their types, and where a character that does not fit can still fail its statement.

use bytes::{Buf, BufMut, BytesMut};
use rookery_value::{Encoding, Result};

/// Converts the names and the statement with which a message begins.
pub fn incoming(encoding: Encoding, tag: u8, body: BytesMut) -> Result<BytesMut> {
    let strings = match tag {
        b'Q' | b'E' | b'D' | b'C' => 1,
        b'P' | b'B' => 2,
        _ => return Ok(body),
    };
    let (mut converted, mut parts) = (BytesMut::new(), body.splitn(strings + 1, |&byte| byte == 0));
    for part in parts.by_ref().take(strings) {
        converted.extend_from_slice(encoding.decode(part)?.as_bytes());
        converted.put_u8(0);
    }
    converted.extend_from_slice(parts.next().unwrap_or_default());
    Ok(converted)
}

/// Converts the names of columns, errors, notices, notifications and settings among whole messages.
pub fn outgoing(encoding: Encoding, mut messages: &[u8]) -> BytesMut {
    let mut out = BytesMut::new();
    while let (Ok(tag), Ok(length)) = (messages.try_get_u8(), messages.try_get_u32()) {
        let Some(mut body) = messages.split_off(..(length as usize).saturating_sub(4)) else {
            break;
        };
        // The bytes that are no text: before the first string, and after each.
        let (mut fixed, between) = match tag {
            b'T' => (2, 18),
            b'A' => (4, 0),
            b'E' | b'N' | b'S' => (0, 0),
            _ => (body.len(), 0),
        };
        let mut converted = Vec::new();
        while let Some(kept) = body.split_off(..fixed) {
            converted.extend_from_slice(kept);
            let Some(string) =
                body.iter().position(|&it| it == 0).and_then(|end| body.split_off(..=end))
            else {
                break;
            };
            converted.extend(lossily(encoding, &String::from_utf8_lossy(string)));
            fixed = between;
        }
        out.put_u8(tag);
        out.put_u32(converted.len() as u32 + 4);
        out.extend_from_slice(&converted);
    }
    out
}

/// With a question mark for each character that does not fit.
pub fn lossily(encoding: Encoding, text: &str) -> Vec<u8> {
    let characters =
        text.split_inclusive(|_| true).map(|it| encoding.encode(it).unwrap_or(b"?".into()));
    Vec::from_iter(characters).concat()
}
