//! The bytes of an encrypted file: a header, and then segments that can each be read alone.
//!
//! This is the STREAM construction over AES-256-GCM. Each file has a key of its own, derived from the host's and a
//! random salt. A segment's nonce is its number, and says whether it is the last. Only the last is short, if need be empty.

use std::ops::Range;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce};
use ring::hkdf;
use rookery_auth::{hash, hex, sign};
use rookery_runtime::format::Format;

/// Then the key's id, the salt, and a checksum of all three. It begins with its format, as every record does.
const MAGIC: [u8; 8] = [Format::THIRTEEN.0, b'r', b'k', b'c', b'r', b'y', b'p', b't'];
const ID_BYTES: usize = 8;
pub const SALT_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 8;
pub const HEADER_BYTES: usize = MAGIC.len() + ID_BYTES + SALT_BYTES + CHECKSUM_BYTES;
/// One flipped bit spoils this much.
const SEGMENT_BYTES: usize = 4096;
const SEALED_BYTES: usize = SEGMENT_BYTES + MAX_TAG_LEN;

/// One line of the host's file.
pub struct Key(pub Vec<u8>);

impl Key {
    fn id(&self) -> [u8; ID_BYTES] {
        *sign(&self.0, b"the id of a key for backups").first_chunk().expect("an id is shorter")
    }
}

pub struct Header([u8; HEADER_BYTES]);

impl Header {
    /// `None` if the file is not encrypted, or its header is damaged.
    pub fn of(file: &[u8]) -> Option<Header> {
        let header = file.first_chunk::<HEADER_BYTES>()?;
        let (fields, checksum) = header.split_at(HEADER_BYTES - CHECKSUM_BYTES);
        (fields.starts_with(&MAGIC) && hash(fields).starts_with(checksum))
            .then_some(Header(*header))
    }

    fn key_id(&self) -> &[u8] {
        &self.0[MAGIC.len()..][..ID_BYTES]
    }

    pub fn is_of(&self, key: &Key) -> bool {
        key.id() == self.key_id()
    }

    /// Fails with the id of the key that it needs.
    pub fn cipher(&self, keys: &[Key]) -> Result<Cipher, String> {
        let key = keys.iter().find(|it| self.is_of(it));
        key.map(|key| self.derive(key)).ok_or_else(|| hex(self.key_id()))
    }

    fn derive(&self, key: &Key) -> Cipher {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &self.0).extract(&key.0);
        let key = secret.expand(&[b"a file of a backup"], &AES_256_GCM).expect("a key is short");
        Cipher(LessSafeKey::new(key.into()))
    }
}

fn nonce(segment: u64, is_last: bool) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&segment.to_be_bytes());
    nonce[11] = is_last.into();
    Nonce::assume_unique_for_key(nonce)
}

pub fn encrypted_bytes(plain_bytes: u64) -> u64 {
    let tag_bytes = (plain_bytes / SEGMENT_BYTES as u64 + 1) * MAX_TAG_LEN as u64;
    plain_bytes.saturating_add(HEADER_BYTES as u64 + tag_bytes)
}

pub fn encrypt(key: &Key, salt: [u8; SALT_BYTES], plain: &[u8]) -> Vec<u8> {
    let segments = plain.len() / SEGMENT_BYTES + 1;
    let mut file = Vec::with_capacity(encrypted_bytes(plain.len() as u64) as usize);
    file.extend([&MAGIC[..], &key.id(), &salt].concat());
    file.extend(&hash(&file)[..CHECKSUM_BYTES]);
    let Cipher(cipher) = Header::of(&file).expect("it was just written").derive(key);
    for (number, segment) in plain.chunks(SEGMENT_BYTES).chain([&[][..]]).take(segments).enumerate()
    {
        let (start, nonce) = (file.len(), nonce(number as u64, segment.len() < SEGMENT_BYTES));
        file.extend_from_slice(segment);
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::empty(), &mut file[start..]);
        file.extend_from_slice(tag.expect("a segment is short").as_ref());
    }
    file
}

/// Where the segments lie that have these bytes of the plain file.
pub fn segments_of(plain: &Range<u64>) -> Range<u64> {
    let place = |segment: u64| HEADER_BYTES as u64 + segment * SEALED_BYTES as u64;
    place(plain.start / SEGMENT_BYTES as u64)..place(plain.end.div_ceil(SEGMENT_BYTES as u64))
}

pub struct Cipher(LessSafeKey);

impl Cipher {
    /// Of what lies at [`segments_of`] that range. A segment that is damaged gives zeros: the checksums of the
    /// plain file then say what is lost, and keep the rest, just as if it had been stored so.
    pub fn decrypt(&self, sealed: &[u8], wanted: &Range<u64>) -> Vec<u8> {
        let mut plain = Vec::with_capacity(sealed.len());
        let numbers = wanted.start / SEGMENT_BYTES as u64..;
        for (number, segment) in numbers.zip(sealed.chunks(SEALED_BYTES)) {
            let (start, nonce) = (plain.len(), nonce(number, segment.len() < SEALED_BYTES));
            plain.extend_from_slice(segment);
            if self.0.open_in_place(nonce, Aad::empty(), &mut plain[start..]).is_err() {
                plain[start..].fill(0);
            }
            plain.truncate(start + segment.len().saturating_sub(MAX_TAG_LEN));
        }
        plain.drain(..plain.len().min(wanted.start as usize % SEGMENT_BYTES));
        plain.truncate((wanted.end - wanted.start) as usize);
        plain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(text: &str) -> Key {
        Key(text.into())
    }

    fn read(file: &[u8], wanted: Range<u64>) -> Vec<u8> {
        let cipher = Header::of(file).unwrap().cipher(&[key("other"), key("own")]).unwrap();
        let Range { start, end } = segments_of(&wanted);
        let within = |place: u64| file.len().min(place as usize);
        cipher.decrypt(&file[within(start)..within(end)], &wanted)
    }

    #[test]
    fn any_range_of_any_file_comes_back_as_far_as_the_file_goes() {
        let edges = [0, 1, 4095, 4096, 4097, 8192, 10_000];
        for length in edges {
            let plain = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
            let file = encrypt(&key("own"), [7; SALT_BYTES], &plain);
            assert_eq!(file.len() as u64, encrypted_bytes(length as u64));
            for (start, end) in edges.into_iter().flat_map(|start| edges.map(|end| (start, end))) {
                let expected =
                    plain.get(start.min(length)..end.min(length)).filter(|_| start <= end);
                let read = expected.map(|_| read(&file, start as u64..end as u64));
                assert_eq!(read.as_deref(), expected, "{start}..{end} of {length}");
            }
        }
    }

    #[test]
    fn damage_spoils_only_its_segment_and_is_never_taken_for_another_key() {
        let file = encrypt(&key("own"), [7; SALT_BYTES], &[1; 9000]);
        assert!(Header::of(&file).unwrap().cipher(&[key("other")]).is_err());
        let flipped = |place: usize| {
            let mut file = file.clone();
            file[place] ^= 1;
            file
        };
        assert!((0..HEADER_BYTES).all(|place| Header::of(&flipped(place)).is_none()));
        let expected = [&[1; 4096][..], &[0; 4096], &[1; 808]].concat();
        assert_eq!(read(&flipped(HEADER_BYTES + SEALED_BYTES), 0..9000), expected);
    }

    /// Backups keep these bytes for good. The sum is that of OpenSSL's cipher.
    #[test]
    fn the_bytes_of_a_file_never_change() {
        let file = encrypt(&key("own"), [7; SALT_BYTES], &[1; 5000]);
        assert_eq!(hex(&hash(&file)[..8]), "7aa731d87aaa3c24");
    }
}
