//! Byte strings: cutting them, their digests, and their encodings as text.

use data_encoding::{BASE64, HEXLOWER, HEXLOWER_PERMISSIVE};
use md5::{Digest, Md5};
use rookery_value::{Error, Result, Settings, SqlState, Type, Value, text};
use sha2::{Sha224, Sha256, Sha384, Sha512};

use super::{overlay_offsets, span};
use crate::argument::pure;
use crate::library::invalid_parameter;
use crate::limit::check_bytes;
use crate::registry::{Registry, ScalarBody};

/// That makes lines of 76 characters.
const BASE64_LINE_BYTES: usize = 57;

pub fn register(r: &mut Registry) {
    r.function("||(bytea, bytea) -> bytea", pure!(|a: &[u8], b: &[u8]| join(&[a, b])?));
    r.function("length(bytea) -> int4", pure!(|b: &[u8]| b.len() as i64));
    r.function("octet_length(bytea) -> int4", pure!(|b: &[u8]| b.len() as i64));
    r.function("bit_length(bytea) -> int4", pure!(|b: &[u8]| b.len() as i64 * 8));
    r.function(
        "bit_count(bytea) -> int8",
        pure!(|b: &[u8]| b.iter().map(|byte| i64::from(byte.count_ones())).sum::<i64>()),
    );
    r.function(
        "position(bytea, bytea) -> int4",
        pure!(|b: &[u8], part: &[u8]| memchr::memmem::find(b, part).map_or(0, |at| at as i64 + 1)),
    );
    let substring: ScalarBody = pure!(|b: &[u8], start: i64, length: Option<i64>| {
        let span = span(start, length)?;
        split(split(b, span.start).1, span.len()).0
    });
    for name in ["substr", "substring"] {
        r.function(format!("{name}(bytea, int4) -> bytea"), substring);
        r.function(format!("{name}(bytea, int4, int4) -> bytea"), substring);
    }
    let overlay: ScalarBody = pure!(|b: &[u8], new: &[u8], start: i64, count: Option<i64>| {
        let (before, after) = overlay_offsets(start, count.unwrap_or(new.len() as i64))?;
        join(&[split(b, before).0, new, split(b, after).1])?
    });
    r.function("overlay(bytea, bytea, int4) -> bytea", overlay);
    r.function("overlay(bytea, bytea, int4, int4) -> bytea", overlay);
    r.function("ltrim(bytea, bytea) -> bytea", pure!(|b: &[u8], set: &[u8]| ltrim(b, set)));
    r.function("rtrim(bytea, bytea) -> bytea", pure!(|b: &[u8], set: &[u8]| rtrim(b, set)));
    r.function(
        "btrim(bytea, bytea) -> bytea",
        pure!(|b: &[u8], set: &[u8]| ltrim(rtrim(b, set), set)),
    );
    r.function(
        "get_byte(bytea, int4) -> int4",
        pure!(|b: &[u8], n: i64| i64::from(b[index(n, b.len())?])),
    );
    r.function(
        "get_bit(bytea, int8) -> int4",
        pure!(|b: &[u8], n: i64| i64::from(b[index(n, b.len() * 8)? / 8] >> (n % 8) & 1)),
    );
    r.function(
        "set_byte(bytea, int4, int4) -> bytea",
        pure!(|b: &[u8], n: i64, new: i64| patch(b, index(n, b.len())?, |_| new as u8)),
    );
    r.function(
        "set_bit(bytea, int8, int4) -> bytea",
        pure!(|b: &[u8], n: i64, new: i64| set_bit(b, index(n, b.len() * 8)?, new)?),
    );
    register_codes(r);
}

fn register_codes(r: &mut Registry) {
    r.function("md5(text) -> text", pure!(|s: &str| HEXLOWER.encode(&Md5::digest(s))));
    r.function("md5(bytea) -> text", pure!(|b: &[u8]| HEXLOWER.encode(&Md5::digest(b))));
    r.function("sha224(bytea) -> bytea", pure!(|b: &[u8]| Sha224::digest(b).to_vec()));
    r.function("sha256(bytea) -> bytea", pure!(|b: &[u8]| Sha256::digest(b).to_vec()));
    r.function("sha384(bytea) -> bytea", pure!(|b: &[u8]| Sha384::digest(b).to_vec()));
    r.function("sha512(bytea) -> bytea", pure!(|b: &[u8]| Sha512::digest(b).to_vec()));
    r.function("encode(bytea, text) -> text", pure!(|b: &[u8], code: &str| encode(b, code)?));
    r.function("decode(text, text) -> bytea", pure!(|s: &str, code: &str| decode(s, code)?));
    r.function(
        "convert_to(text, name) -> bytea",
        pure!(|s: &str, encoding: &str| encoding_named(encoding)?.encode(s)?.into_owned()),
    );
    r.function(
        "convert_from(bytea, name) -> text",
        pure!(|b: &[u8], encoding: &str| rookery_value::Value::text(
            encoding_named(encoding)?.decode(b)?
        )),
    );
}

fn join(parts: &[&[u8]]) -> Result<Vec<u8>> {
    check_bytes(parts.iter().map(|part| part.len()).sum())?;
    Ok(parts.concat())
}

fn split(bytes: &[u8], count: usize) -> (&[u8], &[u8]) {
    bytes.split_at(count.min(bytes.len()))
}

fn among(set: &[u8]) -> impl Fn(&&u8) -> bool {
    let mut members = [false; 256];
    set.iter().for_each(|&byte| members[usize::from(byte)] = true);
    move |&&byte| members[usize::from(byte)]
}

fn ltrim<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    &bytes[bytes.iter().take_while(among(set)).count()..]
}

fn rtrim<'a>(bytes: &'a [u8], set: &[u8]) -> &'a [u8] {
    &bytes[..bytes.len() - bytes.iter().rev().take_while(among(set)).count()]
}

fn index(n: i64, count: usize) -> Result<usize> {
    usize::try_from(n).ok().filter(|&index| index < count).ok_or_else(|| {
        let message = format!("index {n} out of valid range, 0..{}", count as i64 - 1);
        Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn patch(bytes: &[u8], index: usize, change: impl Fn(u8) -> u8) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[index] = change(bytes[index]);
    bytes
}

fn set_bit(bytes: &[u8], index: usize, bit: i64) -> Result<Vec<u8>> {
    let mask = 1 << (index % 8);
    match bit {
        0 => Ok(patch(bytes, index / 8, |byte| byte & !mask)),
        1 => Ok(patch(bytes, index / 8, |byte| byte | mask)),
        _ => Err(invalid_parameter("new bit must be 0 or 1")),
    }
}

fn encoding_named(name: &str) -> Result<rookery_value::Encoding> {
    rookery_value::Encoding::named(name)
        .ok_or_else(|| Error::unsupported(format!("the encoding {name}")))
}

fn unknown_code(code: &str) -> Error {
    invalid_parameter(format!("unrecognized encoding: \"{code}\""))
}

fn encode(bytes: &[u8], code: &str) -> Result<String> {
    let mut text = String::new();
    match code.to_ascii_lowercase().as_str() {
        "hex" => HEXLOWER.encode_append(bytes, &mut text),
        "base64" => {
            for line in bytes.chunks(BASE64_LINE_BYTES) {
                BASE64.encode_append(line, &mut text);
                text += if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
            }
        }
        "escape" => {
            for &byte in bytes {
                match byte {
                    0 | 0x80.. => text += &format!("\\{byte:03o}"),
                    b'\\' => text += r"\\",
                    _ => text.push(byte.into()),
                }
            }
        }
        _ => return Err(unknown_code(code)),
    }
    check_bytes(text.len())?;
    Ok(text)
}

fn decode(encoded: &str, code: &str) -> Result<Value> {
    let encoding = match code.to_ascii_lowercase().as_str() {
        "hex" => HEXLOWER_PERMISSIVE,
        "base64" => BASE64,
        "escape" if encoded.starts_with(r"\x") => {
            let message = "invalid input syntax for type bytea";
            return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
        }
        "escape" => return text::parse(encoded, Type::Bytea, &Settings::default()),
        _ => return Err(unknown_code(code)),
    };
    let symbols: Vec<_> = encoded.bytes().filter(|byte| !byte.is_ascii_whitespace()).collect();
    let decoded = encoding.decode(&symbols);
    decoded
        .map(Value::from)
        .map_err(|error| invalid_parameter(format!("invalid {code} data: {error}")))
}
