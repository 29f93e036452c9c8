//! Tenants' passwords and the operator's token, all derived from the cluster's secret.
//!
//! Nothing here is stored but hashes. Deriving the token lets any node check it while the
//! directory is down, which is when `fleet forget` is needed. Deriving a password from the request
//! that asked for it lets a repeated request recognize its own tenant and get the same URL.

use std::fmt;
use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

/// Random passwords need no stretching, but some drivers refuse fewer rounds than this.
const SCRAM_ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
const PASSWORD_BYTES: usize = 16;
const SALT_BYTES: usize = 16;

/// The token of the cluster that has this secret.
pub fn operator_token(secret: &[u8]) -> String {
    format!("rk_{}", hex(&sign(secret, b"rookery operator token")))
}

pub(crate) struct Keys {
    token_hash: [u8; 32],
    password_key: [u8; 32],
}

impl Keys {
    pub fn new(secret: &[u8]) -> Keys {
        Keys {
            token_hash: hash(operator_token(secret).as_bytes()),
            password_key: sign(secret, b"rookery tenant passwords"),
        }
    }

    pub fn accepts_token(&self, token: &str) -> bool {
        hash(token.as_bytes()).ct_eq(&self.token_hash).into()
    }

    /// The password of the tenant `name`, if it is created by the request with this key.
    pub fn password(&self, name: &str, request_key: &[u8]) -> Password {
        let seed = sign(&self.password_key, &[name.as_bytes(), b"\0", request_key].concat());
        let salt = *seed.last_chunk().expect("a signature is longer than a salt");
        Password { text: hex(&seed[..PASSWORD_BYTES]), salt }
    }
}

#[derive(Clone)]
pub(crate) struct Password {
    pub text: String,
    salt: [u8; SALT_BYTES],
}

impl Password {
    /// RFC 5802, section 3. It computes for about a millisecond.
    pub fn verifier(&self) -> Verifier {
        let mut salted = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, SCRAM_ITERATIONS, &self.salt, self.text.as_bytes(), &mut salted);
        Verifier {
            salt: self.salt,
            stored_key: hash(&sign(&salted, b"Client Key")),
            server_key: sign(&salted, b"Server Key"),
        }
    }
}

/// What a server needs to check a password by SCRAM-SHA-256. It displays as PostgreSQL stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Verifier {
    salt: [u8; SALT_BYTES],
    stored_key: [u8; 32],
    server_key: [u8; 32],
}

impl fmt::Display for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let salt = STANDARD.encode(self.salt);
        let [stored, server] = [self.stored_key, self.server_key].map(|key| STANDARD.encode(key));
        write!(f, "SCRAM-SHA-256${SCRAM_ITERATIONS}:{salt}${stored}:{server}")
    }
}

fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("HMAC-SHA-256 gives 32 bytes")
}

fn hash(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_verifier_is_that_of_rfc_7677() {
        let salt = STANDARD.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap().try_into().unwrap();
        assert_eq!(
            Password { text: "pencil".into(), salt }.verifier().to_string(),
            "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$\
             WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:\
             wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU="
        );
    }

    #[test]
    fn only_the_same_request_gets_the_same_password() {
        let password = |secret, name, key| Keys::new(secret).password(name, key).text;
        let first = password(b"one", "shop", b"request");
        assert_eq!(first, password(b"one", "shop", b"request"));
        assert_ne!(first, password(b"one", "shop", b"another"));
        assert_ne!(first, password(b"one", "shopr", b"equest"));
        assert_ne!(first, password(b"two", "shop", b"request"));
    }

    #[test]
    fn a_token_opens_only_its_own_cluster() {
        assert!(Keys::new(b"one").accepts_token(&operator_token(b"one")));
        assert!(!Keys::new(b"one").accepts_token(&operator_token(b"two")));
        assert!(!Keys::new(b"one").accepts_token(""));
    }
}
