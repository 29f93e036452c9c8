//! bytea and uuid, which are both mostly hexadecimal.

use crate::{Error, Result, SqlState};

pub(super) fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    if let Some(hex) = text.strip_prefix("\\x") {
        return parse_hex(hex);
    }
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', digits @ ..] => (digits.get(..3).and_then(octal).ok_or_else(bad_escape)?, 4),
            [byte, ..] => (*byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

fn bad_escape() -> Error {
    Error::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea")
}

pub(super) fn octal(digits: &[u8]) -> Option<u8> {
    let add = |sum: u32, &digit| Some(sum * 8 + char::from(digit).to_digit(8)?);
    digits.iter().try_fold(0, add)?.try_into().ok()
}

fn parse_hex(hex: &str) -> Result<Vec<u8>> {
    let invalid = |message: String| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let nibble = |digit: char| {
        digit.to_digit(16).ok_or_else(|| invalid(format!("invalid hexadecimal digit: \"{digit}\"")))
    };
    let mut bytes = Vec::with_capacity(hex.len() / 2);
    let mut digits = hex.chars();
    while let Some(high) = digits.find(|digit| !matches!(digit, ' ' | '\n' | '\t' | '\r')) {
        let high = nibble(high)?;
        let odd = || invalid("invalid hexadecimal data: odd number of digits".into());
        bytes.push((high << 4 | nibble(digits.next().ok_or_else(odd)?)?) as u8);
    }
    Ok(bytes)
}

/// Braces are optional, and so is a hyphen after any group of four digits.
pub(super) fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let bare = text.strip_prefix('{').map_or(Some(text), |braced| braced.strip_suffix('}'))?;
    let mut digits = bare.chars().peekable();
    let mut bytes = [0; 16];
    for (at, byte) in bytes.iter_mut().enumerate() {
        digits.next_if(|&digit| digit == '-' && at > 0 && at % 2 == 0);
        *byte = (digits.next()?.to_digit(16)? << 4 | digits.next()?.to_digit(16)?) as u8;
    }
    digits.next().is_none().then_some(bytes)
}

pub(super) fn write_bytea(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(b"\\x");
    write_hex(bytes, out);
}

pub(super) fn write_escaped(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes.chunks(4096).inspect(|_| rookery_budget::checkpoint()).flatten() {
        match byte {
            b'\\' => out.extend(br"\\"),
            b' '..=b'~' => out.push(byte),
            _ => out.extend([b'\\', b'0' + (byte >> 6), b'0' + (byte >> 3 & 7), b'0' + (byte & 7)]),
        }
    }
}

pub(super) fn write_uuid(bytes: &[u8; 16], out: &mut Vec<u8>) {
    write_hex(&bytes[..4], out);
    for group in [4..6, 6..8, 8..10, 10..16] {
        out.push(b'-');
        write_hex(&bytes[group], out);
    }
}

fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    let digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    out.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
}
