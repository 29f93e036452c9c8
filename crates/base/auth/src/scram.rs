//! What a server keeps of a password, for SCRAM-SHA-256 (RFC 5802, section 3).

use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::pbkdf2;

use crate::{hash, sign};

/// PostgreSQL's number. Some drivers refuse fewer.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
pub const PREFIX: &str = "SCRAM-SHA-256$";

/// The stored key and the server key. It computes for about a millisecond.
pub fn keys(password: &str, salt: &[u8]) -> [[u8; 32]; 2] {
    let password = stringprep::saslprep(password).unwrap_or(password.into());
    let mut salted = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, salt, password.as_bytes(), &mut salted);
    [hash(&sign(&salted, b"Client Key")), sign(&salted, b"Server Key")]
}

/// As PostgreSQL stores it.
pub fn verifier(salt: &[u8], keys: [[u8; 32]; 2]) -> String {
    let [stored, server] = keys.map(|key| STANDARD.encode(key));
    format!("{PREFIX}{ITERATIONS}:{}${stored}:{server}", STANDARD.encode(salt))
}
