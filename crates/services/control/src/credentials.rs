//! Tenants' passwords.
//!
//! Nothing is stored but hashes. A password is derived from the cluster's secret and the request
//! that asked for it, so a repeated request recognizes its own tenant and gets the same URL.

use std::fmt;

use rookery_auth::{Secret, hash, hex, scram, sign};
use rookery_layout::{TenantId, TenantNonce};
use rookery_runtime::{Env, UnixMicros, format};
use rookery_transaction::PasswordId;
use serde::{Deserialize, Serialize};

const PASSWORD_BYTES: usize = 16;
const SALT_BYTES: usize = 16;

#[derive(Clone)]
pub(crate) struct Password {
    pub text: String,
    salt: [u8; SALT_BYTES],
}

impl Password {
    #[cfg(test)]
    pub fn example(text: String) -> Password {
        Password { text, salt: [0; SALT_BYTES] }
    }

    /// That of the tenant `name`, if the request with this key creates it for `customer`. Keys may be
    /// easy to guess, so another customer that repeats the request must get another password.
    pub fn derive(
        secret: &Secret,
        customer: Option<&str>,
        name: &str,
        request_key: &[u8],
    ) -> Password {
        let request = format::encode(&(customer, name, request_key));
        let seed = sign(&secret.derive("passwords"), &request);
        let salt = *seed.last_chunk().expect("a signature is longer than a salt");
        Password { text: hex(&seed[..PASSWORD_BYTES]), salt }
    }

    /// A random one with the same salt, since a client is told the salt before it shows which
    /// password it has.
    pub fn succeeding(former: &Verifier, env: &dyn Env) -> Password {
        let mut random = [0; PASSWORD_BYTES];
        env.fill_random(&mut random);
        Password { text: hex(&random), salt: former.salt }
    }

    /// RFC 5802, section 3. It computes for about a millisecond.
    pub fn verifier(&self) -> Verifier {
        let [stored_key, server_key] = scram::keys(&self.text, &self.salt);
        Verifier { salt: self.salt, stored_key, server_key }
    }
}

/// What a server needs to check a password by SCRAM-SHA-256. It displays as PostgreSQL stores it.
/// No password fits the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Verifier {
    salt: [u8; SALT_BYTES],
    stored_key: [u8; 32],
    server_key: [u8; 32],
}

/// What a tenant has from one whose place it has taken.
#[derive(Clone, Copy)]
pub(crate) enum Inheritance {
    /// The id that its user and its host are named after. It may be another cluster's.
    Login = 1,
    /// The backups and the archive, from before a rewind.
    History,
    /// The same, from a cluster that was lost. In place of an id it notes a [`rookery_backup::lineage_id`].
    /// From format 8 on, like the next.
    Lineage,
    /// It was suspended in that cluster.
    Suspension,
    /// In place of an id it notes the [`rookery_backup::Hold::order`] of the rewind that made it. From format 10 on.
    Rewind,
    /// A state that took its place in a history which its disks have lost (BEHIND-4).
    Successor,
    /// It was dropped in such a history.
    Ended,
}

impl Verifier {
    /// One that no password fits, and that notes an inheritance. A tenant's record has no field for that,
    /// and whoever checks a login has only the record. From format 6 on.
    pub fn noting(&self, kind: Inheritance, from: TenantId) -> Verifier {
        let mut server_key = [0; 32];
        server_key[..8].copy_from_slice(&from.0.to_be_bytes());
        Verifier { salt: self.salt, stored_key: [kind as u8; 32], server_key }
    }

    /// A note that also says when it was made. Earlier builds pass over that.
    pub fn dated(mut self, at: UnixMicros) -> Verifier {
        self.server_key[8..16].copy_from_slice(&at.0.to_be_bytes());
        self
    }

    pub fn date(&self) -> Option<UnixMicros> {
        let at = i64::from_be_bytes(*self.server_key[8..].first_chunk()?);
        (at != 0 && self.is_note()).then_some(UnixMicros(at))
    }

    pub fn inherited(&self, kind: Inheritance) -> Option<TenantId> {
        let id = self.server_key.first_chunk().filter(|_| self.stored_key == [kind as u8; 32])?;
        Some(TenantId(u64::from_be_bytes(*id)))
    }

    pub fn is_note(&self) -> bool {
        use Inheritance::*;
        [Login, History, Lineage, Suspension, Rewind, Successor, Ended]
            .into_iter()
            .any(|it| self.inherited(it).is_some())
    }

    pub fn salt(&self) -> &[u8] {
        &self.salt
    }

    /// The salt serves as one: each tenant keeps its own for life, and shares it only with what it is rewound to.
    pub fn nonce(&self) -> TenantNonce {
        TenantNonce(*self.salt.first_chunk().expect("a salt is longer than a nonce"))
    }
}

/// Of a verifier as it is displayed.
pub fn password_id(verifier: &str) -> PasswordId {
    let digest = hash(verifier.as_bytes());
    PasswordId(u64::from_be_bytes(*digest.first_chunk().expect("a hash is longer than an id")))
}

impl fmt::Display for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&scram::verifier(&self.salt, [self.stored_key, self.server_key]))
    }
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;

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
        let password =
            |secret, name, key| Password::derive(&Secret::stretch(secret), None, name, key).text;
        let first = password(b"one", "shop", b"request");
        assert_eq!(first, password(b"one", "shop", b"request"));
        assert_ne!(first, password(b"one", "shop", b"another"));
        assert_ne!(first, password(b"one", "shopr", b"equest"));
        assert_ne!(first, password(b"two", "shop", b"request"));
    }
}
