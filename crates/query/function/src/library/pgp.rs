//! `pgcrypto`'s encryption with a password: the packets of OpenPGP (RFC 4880), with AES and an integrity check.

use aes::cipher::KeyIvInit;
use rookery_value::{Error, Result, Value, text};
use sha1::{Digest, Sha1};

use super::cipher::{BLOCK_BYTES, failure, with_aes};
use super::crypto::{bytes, digest};
use crate::Context;
use crate::argument::with;
use crate::registry::Registry;

const SESSION_KEY: u8 = 3;
const COMPRESSED: u8 = 8;
const UNPROTECTED: u8 = 9;
const LITERAL: u8 = 11;
const PROTECTED: u8 = 18;
/// The header of the packet that holds the digest.
const DIGEST_HEADER: [u8; 2] = [0xd3, 0x14];
const INFLATED_BYTES_MAX: usize = 16 << 20;

pub fn register(r: &mut Registry) {
    for (suffix, ty) in [("", "text"), ("_bytea", "bytea")] {
        for options in ["", ", text"] {
            r.function(
                format!("pgp_sym_encrypt{suffix}({ty}, text{options}) -> bytea"),
                with!(_, cx, |data: &Value, password: &str, options: Option<&str>| encrypt(
                    data,
                    password,
                    algorithm_in(options)?,
                    cx
                )?),
            )
            .volatile();
            r.function(
                format!("pgp_sym_decrypt{suffix}(bytea, text{options}) -> {ty}"),
                with!(call, cx, |message: &[u8], password: &str, options: Option<&str>| {
                    algorithm_in(options)?;
                    match decrypt(message, password, cx)? {
                        (_, data) if !call.result.is_string() => data.into(),
                        (b't' | b'u', data) => Value::text(text::utf8(&data)?),
                        _ => return Err(failure("Not text data")),
                    }
                }),
            );
        }
    }
}

fn corrupt() -> Error {
    failure("Wrong key or corrupt data")
}

/// The number of the cipher. Compression is only advice, and no option is taken that would change anything else.
fn algorithm_in(options: Option<&str>) -> Result<u8> {
    let mut algorithm = 7;
    for option in
        options.unwrap_or_default().to_ascii_lowercase().replace(' ', "").split_terminator(',')
    {
        match option.split_once('=') {
            Some(("cipher-algo", "aes" | "aes128")) => algorithm = 7,
            Some(("cipher-algo", "aes192")) => algorithm = 8,
            Some(("cipher-algo", "aes256")) => algorithm = 9,
            Some(
                ("compress-algo" | "compress-level" | "unicode-mode" | "sess-key", _)
                | ("s2k-mode", "3")
                | ("convert-crlf" | "disable-mdc", "0"),
            ) => {}
            _ => return Err(Error::unsupported(format!("the PGP option {option}"))),
        }
    }
    Ok(algorithm)
}

fn key_bytes(algorithm: u8) -> Result<usize> {
    match algorithm {
        7..=9 => Ok(usize::from(algorithm - 5) * 8),
        _ => Err(Error::unsupported("a PGP cipher other than AES")),
    }
}

fn encrypt(
    data: &Value,
    password: &str,
    algorithm: u8,
    context: &mut dyn Context,
) -> Result<Vec<u8>> {
    let (mut salt, mut prefix) = ([0; 8], [0; BLOCK_BYTES]);
    context.fill_random(&mut salt);
    context.fill_random(&mut prefix);
    // Salted SHA-1, iterated over 128 KiB.
    let session = [&[4, algorithm, 3, 2][..], &salt, &[112]].concat();
    let key = session_key(&session, password, context)?;
    let kind = if let Value::Bytea(_) = data { b'b' } else { b't' };
    let literal = packet(LITERAL, &[&[kind, 0, 0, 0, 0, 0], bytes(data)].concat());
    let mut body = [&prefix, &prefix[BLOCK_BYTES - 2..], &literal, &DIGEST_HEADER].concat();
    body.extend(Sha1::digest(&body));
    with_aes!(key.len(), Aes => cfb_mode::Encryptor::<Aes>::new_from_slices(&key, &[0; BLOCK_BYTES])
        .map_err(|_| corrupt())?.encrypt(&mut body));
    Ok([packet(SESSION_KEY, &session), packet(PROTECTED, &[&[1], &body[..]].concat())].concat())
}

/// The kind of the data, and the data.
fn decrypt(mut message: &[u8], password: &str, context: &mut dyn Context) -> Result<(u8, Vec<u8>)> {
    let (session, body) = match (take_packet(&mut message), take_packet(&mut message)) {
        (Some((SESSION_KEY, session)), Some((PROTECTED, body))) => (session, body),
        (Some((SESSION_KEY, _)), Some((UNPROTECTED, _))) => {
            return Err(Error::unsupported("a PGP message without an integrity check"));
        }
        _ => return Err(corrupt()),
    };
    let body = decipher(
        &session_key(&session, password, context)?,
        body.strip_prefix(&[1]).ok_or_else(corrupt)?,
    )?;
    let checked =
        body.split_last_chunk::<20>().filter(|(rest, digest)| Sha1::digest(rest)[..] == digest[..]);
    let mut inner = checked
        .and_then(|it| it.0.strip_suffix(&DIGEST_HEADER)?.get(BLOCK_BYTES + 2..))
        .ok_or_else(corrupt)?;
    let mut content = take_packet(&mut inner);
    if let Some((COMPRESSED, packed)) = &content {
        let inflated = match &packed[..] {
            [0, data @ ..] => Some(data.to_vec()),
            [1, data @ ..] => {
                miniz_oxide::inflate::decompress_to_vec_with_limit(data, INFLATED_BYTES_MAX).ok()
            }
            [2, data @ ..] => {
                miniz_oxide::inflate::decompress_to_vec_zlib_with_limit(data, INFLATED_BYTES_MAX)
                    .ok()
            }
            _ => None,
        };
        content = take_packet(
            &mut &inflated.ok_or_else(|| Error::unsupported("this compressed PGP message"))?[..],
        );
    }
    match content.as_ref().map(|(tag, body)| (*tag, &body[..])) {
        Some((LITERAL, [kind, name_bytes, rest @ ..])) => {
            Ok((*kind, rest.get(usize::from(*name_bytes) + 4..).ok_or_else(corrupt)?.to_vec()))
        }
        _ => Err(corrupt()),
    }
}

fn decipher(key: &[u8], data: &[u8]) -> Result<Vec<u8>> {
    let mut data = data.to_vec();
    with_aes!(key.len(), Aes => cfb_mode::Decryptor::<Aes>::new_from_slices(key, &[0; BLOCK_BYTES])
        .map_err(|_| corrupt())?.decrypt(&mut data));
    Ok(data)
}

/// Sections 3.7 and 5.3.
fn session_key(packet: &[u8], password: &str, context: &mut dyn Context) -> Result<Vec<u8>> {
    let &[4, algorithm, mode, hash, ref rest @ ..] = packet else { return Err(corrupt()) };
    let (salt, count, sealed) = match (mode, rest.split_at_checked(8)) {
        (0, _) => (&[][..], 0, rest),
        (1, Some((salt, sealed))) => (salt, 0, sealed),
        (3, Some((salt, [code, sealed @ ..]))) => {
            (salt, usize::from(16 + (code & 15)) << ((code >> 4) + 6), sealed)
        }
        _ => return Err(corrupt()),
    };
    let hashes = [(1, "md5"), (2, "sha1"), (8, "sha256"), (9, "sha384"), (10, "sha512")];
    let hash = hashes
        .iter()
        .find(|it| it.0 == hash)
        .ok_or_else(|| Error::unsupported("this PGP digest"))?
        .1;
    let (seed, mut key, mut zeros) = ([salt, password.as_bytes()].concat(), Vec::new(), Vec::new());
    let stretched = Vec::from_iter(seed.iter().copied().cycle().take(count.max(seed.len())));
    while key.len() < key_bytes(algorithm)? {
        context.effort().spend(stretched.len())?;
        key.extend(digest(&[&zeros[..], &stretched].concat(), hash)?);
        zeros.push(0);
    }
    key.truncate(key_bytes(algorithm)?);
    Ok(if sealed.is_empty() { key } else { decipher(&key, sealed)?.split_off(1) })
}

fn packet(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[0xc0 | tag, 255][..], &(body.len() as u32).to_be_bytes(), body].concat()
}

/// Section 4.2. Gives its tag and its body.
fn take_packet(input: &mut &[u8]) -> Option<(u8, Vec<u8>)> {
    let number = |input: &mut &[u8], bytes: usize| {
        Some(input.split_off(..bytes)?.iter().fold(0, |sum, &it| sum << 8 | usize::from(it)))
    };
    let (header, mut body) = (*input.split_off_first().filter(|it| **it >= 0x80)?, Vec::new());
    if header < 0xc0 {
        let length = if header & 3 == 3 { input.len() } else { number(input, 1 << (header & 3))? };
        return Some((header >> 2 & 15, input.split_off(..length)?.to_vec()));
    }
    loop {
        let (length, is_last) = match number(input, 1)? {
            first @ ..192 => (first, true),
            first @ 192..224 => (((first - 192) << 8) + number(input, 1)? + 192, true),
            255 => (number(input, 4)?, true),
            first => (1 << (first & 31), false),
        };
        body.extend_from_slice(input.split_off(..length)?);
        if is_last {
            return Some((header & 63, body));
        }
    }
}
