//! What a server keeps of a password, for SCRAM-SHA-256 (RFC 5802, section 3).

use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::pbkdf2;
use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

use crate::{hash, sign};

/// PostgreSQL's number. Some drivers refuse fewer.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
pub const PREFIX: &str = "SCRAM-SHA-256$";

/// The stored key and the server key. It computes for about a millisecond.
pub fn keys(password: &str, salt: &[u8]) -> [[u8; 32]; 2] {
    let password = normalize(password).unwrap_or(password.into());
    let mut salted = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, salt, password.as_bytes(), &mut salted);
    [hash(&sign(&salted, b"Client Key")), sign(&salted, b"Server Key")]
}

/// SASLprep as libpq has it. Unlike RFC 4013, that judges the characters before they are normalized, and leaves a
/// password as it is if none of it would remain.
fn normalize(password: &str) -> Option<String> {
    const PROHIBITED: [fn(char) -> bool; 9] = [
        tables::ascii_control_character,
        tables::non_ascii_control_character,
        tables::private_use,
        tables::non_character_code_point,
        tables::inappropriate_for_plain_text,
        tables::inappropriate_for_canonical_representation,
        tables::change_display_properties_or_deprecated,
        tables::tagging_character,
        tables::unassigned_code_point,
    ];
    let spaced =
        password.chars().map(|it| if tables::non_ascii_space_character(it) { ' ' } else { it });
    let mapped = String::from_iter(spaced.filter(|&it| !tables::commonly_mapped_to_nothing(it)));
    let (is_leftward, is_prohibited) =
        (tables::bidi_r_or_al, |it| PROHIBITED.iter().any(|is| is(it)));
    let has_one_direction = !mapped.contains(is_leftward)
        || !mapped.contains(tables::bidi_l)
            && mapped.starts_with(is_leftward)
            && mapped.ends_with(is_leftward);
    (!mapped.is_empty() && !mapped.contains(is_prohibited) && has_one_direction)
        .then(|| mapped.nfkc().collect())
}

/// As PostgreSQL stores it.
pub fn verifier(salt: &[u8], keys: [[u8; 32]; 2]) -> String {
    let [stored, server] = keys.map(|key| STANDARD.encode(key));
    format!("{PREFIX}{ITERATIONS}:{}${stored}:{server}", STANDARD.encode(salt))
}
