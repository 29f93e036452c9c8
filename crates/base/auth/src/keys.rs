//! The primitives, all of them `ring`'s.

use std::sync::Arc;

use rcgen::{CertificateParams, KeyPair};
use ring::{digest, hmac};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::UnixTime;
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;

/// What PKCS #8 puts before the 32 bytes of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[allow(
    deprecated,
    reason = "`ring` lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub fn cryptography() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // Without P-384, which costs ten times as much, and which a stranger could choose.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..default_provider() })
}

/// HMAC-SHA-256, which is also how one key is derived from another.
pub fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("HMAC-SHA-256 gives 32 bytes")
}

pub fn hash(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The key that everyone who knows `seed` arrives at, certified by itself. It is valid from 1975.
pub(crate) fn certify(seed: [u8; 32], name: &str) -> Arc<CertifiedKey> {
    let key = PrivateKeyDer::Pkcs8([PKCS8_PREFIX, &seed].concat().into());
    let certificate = KeyPair::try_from(&key)
        .and_then(|pair| CertificateParams::new([name.to_owned()])?.self_signed(&pair))
        .expect("any 32 bytes are an Ed25519 key");
    let certified = CertifiedKey::from_der(vec![certificate.into()], key, &cryptography());
    Arc::new(certified.expect("the certificate was made for this key"))
}

/// A moment at which every derived certificate is valid, so that no clock can shut anyone out.
#[derive(Debug)]
pub(crate) struct Timeless;

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(std::time::Duration::from_secs(1 << 30)))
    }
}
