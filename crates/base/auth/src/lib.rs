//! How the two ends of a connection come to trust each other. `docs/security.md` says against whom.
//!
//! Whatever two parties already share also authenticates their TLS: the cluster's [`Secret`] between
//! nodes, a token between the command and the API ([`TokenHash`]), and a password between a driver
//! and a gateway ([`Certificate::binding`]). So nobody has to hand out certificates, though an
//! operator may. Until a connection has proved whose it is, it waits in a [`PreAuthLimiter`].
//!
//! This crate opens no socket, and knows neither tenants nor what a token allows.

mod certificate;
mod keys;
mod origin;
mod preauth;
pub mod scram;
mod secret;
mod token;

pub use certificate::{Certificate, Certificates};
pub use keys::{cryptography, hash, hex, sign};
pub use origin::{AddressScope, Origin};
pub use preauth::{PreAuthLimiter, PreAuthSlot, Purpose};
pub use secret::{Fingerprint, Keyring, PADDING_BYTES, Secret};
pub use token::{TokenHash, TokenId};
