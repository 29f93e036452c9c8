//! `pgcrypto`'s raw ciphers: `encrypt`, `decrypt` and their kin.

use aes::cipher::block_padding::NoPadding;
use aes::cipher::{BlockModeDecrypt, BlockModeEncrypt, KeyInit, KeyIvInit};
use rookery_value::{Error, Result, SqlState};

use super::invalid_parameter;
use crate::argument::pure;
use crate::registry::Registry;

pub fn register(r: &mut Registry) {
    r.function(
        "encrypt(bytea, bytea, text) -> bytea",
        pure!(|data: &[u8], key: &[u8], kind: &str| Cipher::new(kind, key, &[])?.encrypt(data)?),
    );
    r.function(
        "decrypt(bytea, bytea, text) -> bytea",
        pure!(|data: &[u8], key: &[u8], kind: &str| Cipher::new(kind, key, &[])?.decrypt(data)?),
    );
    r.function(
        "encrypt_iv(bytea, bytea, bytea, text) -> bytea",
        pure!(|data: &[u8], key: &[u8], iv: &[u8], kind: &str| Cipher::new(kind, key, iv)?
            .encrypt(data)?),
    );
    r.function(
        "decrypt_iv(bytea, bytea, bytea, text) -> bytea",
        pure!(|data: &[u8], key: &[u8], iv: &[u8], kind: &str| Cipher::new(kind, key, iv)?
            .decrypt(data)?),
    );
}

/// Evaluates `$body` with `$cipher` as the AES for a key of this length.
macro_rules! with_aes {
    ($key_bytes:expr, $cipher:ident => $body:expr) => {
        match $key_bytes {
            16 => {
                type $cipher = aes::Aes128;
                $body
            }
            24 => {
                type $cipher = aes::Aes192;
                $body
            }
            _ => {
                type $cipher = aes::Aes256;
                $body
            }
        }
    };
}
pub(super) use with_aes;

pub const BLOCK_BYTES: usize = 16;

struct Cipher {
    key: Vec<u8>,
    /// `None` is ECB.
    iv: Option<Vec<u8>>,
    is_padded: bool,
}

pub fn failure(message: &str) -> Error {
    Error::new(SqlState::EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, message)
}

impl Cipher {
    /// `kind` is like `aes-cbc/pad:pkcs`. Short keys are filled up with zeros, and long ones cut.
    fn new(kind: &str, key: &[u8], iv: &[u8]) -> Result<Cipher> {
        let lower = kind.to_ascii_lowercase();
        let (name, padding) = lower.split_once('/').unwrap_or((&lower, "pad:pkcs"));
        let (algorithm, mode) = name.split_once('-').unwrap_or((name, "cbc"));
        if matches!(algorithm, "bf" | "blowfish" | "des" | "3des" | "cast5") {
            return Err(Error::unsupported(format!("the cipher {algorithm}")));
        }
        if !matches!(
            (algorithm, mode, padding),
            ("aes" | "rijndael", "cbc" | "ecb", "pad:pkcs" | "pad:none")
        ) {
            return Err(invalid_parameter(format!(
                "Cannot use \"{kind}\": No such cipher algorithm"
            )));
        }
        let (mut key, mut iv) = (key.to_vec(), iv.to_vec());
        key.resize(key.len().next_multiple_of(8).clamp(16, 32), 0);
        iv.resize(BLOCK_BYTES, 0);
        Ok(Cipher { key, iv: (mode == "cbc").then_some(iv), is_padded: padding == "pad:pkcs" })
    }

    fn encrypt(&self, data: &[u8]) -> Result<Vec<u8>> {
        let padding = if self.is_padded { BLOCK_BYTES - data.len() % BLOCK_BYTES } else { 0 };
        let (mut data, length) = (data.to_vec(), data.len() + padding);
        data.resize(length, padding as u8);
        let is_done = with_aes!(self.key.len(), Aes => match &self.iv {
            Some(iv) => cbc::Encryptor::<Aes>::new_from_slices(&self.key, iv)
                .is_ok_and(|it| it.encrypt_padded::<NoPadding>(&mut data, length).is_ok()),
            None => ecb::Encryptor::<Aes>::new_from_slice(&self.key)
                .is_ok_and(|it| it.encrypt_padded::<NoPadding>(&mut data, length).is_ok()),
        });
        if is_done { Ok(data) } else { Err(failure("encrypt error: Encryption failed")) }
    }

    fn decrypt(&self, data: &[u8]) -> Result<Vec<u8>> {
        let mut data = data.to_vec();
        let is_done = with_aes!(self.key.len(), Aes => match &self.iv {
            Some(iv) => cbc::Decryptor::<Aes>::new_from_slices(&self.key, iv)
                .is_ok_and(|it| it.decrypt_padded::<NoPadding>(&mut data).is_ok()),
            None => ecb::Decryptor::<Aes>::new_from_slice(&self.key)
                .is_ok_and(|it| it.decrypt_padded::<NoPadding>(&mut data).is_ok()),
        });
        let plain = match data.last() {
            _ if !self.is_padded => Some(&data[..]),
            Some(&padding @ 1..=16) => data.strip_suffix(&vec![padding; padding.into()][..]),
            _ => None,
        };
        plain
            .filter(|_| is_done)
            .map(Vec::from)
            .ok_or_else(|| failure("decrypt error: Decryption failed"))
    }
}
