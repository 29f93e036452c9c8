//! The cluster's secret, and what is derived from it.
//!
//! Every node derives the same key for its links, and certifies it with itself. That certificate is
//! the only one that nodes trust, in either direction, so finishing a TLS handshake proves knowledge
//! of the secret. While the secret is being replaced a node has two, and a caller names the one it
//! means as the server's name.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

use ring::pbkdf2;
use rustls::pki_types::ServerName;
use rustls::server::WebPkiClientVerifier;
use rustls::sign::SingleCertAndKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;

use crate::keys::{Timeless, certify, cryptography, hex, sign};

const DOMAIN: &str = "node.rookery.invalid";
/// Anyone who watches a link being made could test guesses at the secret against what they see.
const STRETCHING_ROUNDS: NonZeroU32 = NonZeroU32::new(20_000).unwrap();
/// Each end adds this much to the handshake, which is more than a jumbo frame. So on a path that drops
/// large packets the handshake fails, as on one that is cut, and no link is made that would only stall.
pub const PADDING_BYTES: usize = 10_000;
const PROTOCOL_NAME_BYTES: usize = 250;
const SECRET_BYTES_MIN: usize = 16;
/// Chance makes a few bytes of a random secret predictable.
const UNPREDICTABLE_BYTES_MIN: usize = 12;

/// Names a secret without giving it away.
pub type Fingerprint = [u8; 32];

pub struct Secret {
    key: [u8; 32],
    link: OnceLock<(Arc<ServerConfig>, Arc<ClientConfig>)>,
}

impl Secret {
    /// From what an operator chose. It computes for some milliseconds.
    pub fn stretch(text: &[u8]) -> Secret {
        let (mut key, algorithm) = ([0; 32], pbkdf2::PBKDF2_HMAC_SHA256);
        pbkdf2::derive(algorithm, STRETCHING_ROUNDS, DOMAIN.as_bytes(), text, &mut key);
        Secret::from_key(key)
    }

    /// Whether it is short, or made of repeats and of runs such as `abcd`. Words are not recognized.
    pub fn is_guessable(text: &[u8]) -> bool {
        let step = |from: u8, to: u8| i16::from(to) - i16::from(from);
        let is_run = |&&[a, b, c]: &&[u8; 3]| step(a, b) == step(b, c) && step(a, b).abs() <= 1;
        let triples = BTreeSet::from_iter(text.array_windows().filter(|it| !is_run(it)));
        text.len() < SECRET_BYTES_MIN || triples.len() < UNPREDICTABLE_BYTES_MIN
    }

    pub fn from_key(key: [u8; 32]) -> Secret {
        Secret { key, link: OnceLock::new() }
    }

    /// A key that tells nothing of the secret, nor of the key for any other purpose.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        sign(&self.key, purpose.as_bytes())
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.derive("fingerprint")
    }

    /// Any node can check this one while the directory is down, which is when `fleet forget` is needed.
    pub fn operator_token(&self) -> String {
        format!("rk_{}", hex(&self.derive("operator token")))
    }

    /// Likewise, but it opens only what a node tells of itself, which is needed most while the directory is down.
    pub fn metrics_token(&self) -> String {
        format!("rk_{}", hex(&self.derive("metrics token")))
    }

    /// What to call a node, in order to be answered under this secret.
    pub fn server_name(&self) -> ServerName<'static> {
        let name = format!("s{}.{DOMAIN}", hex(&self.derive("server name")[..8]));
        name.try_into().expect("letters, digits and dots make a name")
    }

    pub fn link_server(&self) -> Arc<ServerConfig> {
        self.link().0.clone()
    }

    pub fn link_client(&self) -> Arc<ClientConfig> {
        self.link().1.clone()
    }

    fn link(&self) -> &(Arc<ServerConfig>, Arc<ClientConfig>) {
        self.link.get_or_init(|| self.configure_link().expect("`ring` has all that this takes"))
    }

    fn configure_link(&self) -> Option<(Arc<ServerConfig>, Arc<ClientConfig>)> {
        let mut key =
            Arc::unwrap_or_clone(certify(self.derive("links"), &self.server_name().to_str()));
        // Neither the stapled status nor the protocols that are offered are ever looked at.
        key.ocsp = Some(vec![0; PADDING_BYTES]);
        let protocols = vec![vec![b'-'; PROTOCOL_NAME_BYTES]; PADDING_BYTES / PROTOCOL_NAME_BYTES];
        let mut roots = RootCertStore::empty();
        roots.add(key.cert[0].clone()).ok()?;
        let (roots, key) = (Arc::new(roots), Arc::new(SingleCertAndKey::from(key)));
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), cryptography());
        let server = ServerConfig::builder_with_provider(cryptography());
        let mut server = (server.with_protocol_versions(&[&TLS13]).ok()?)
            .with_client_cert_verifier(verifier.build().ok()?)
            .with_cert_resolver(key.clone());
        server.send_tls13_tickets = 0;
        server.time_provider = Arc::new(Timeless);
        let client = ClientConfig::builder_with_provider(cryptography());
        let mut client = (client.with_protocol_versions(&[&TLS13]).ok()?)
            .with_root_certificates(roots)
            .with_client_cert_resolver(key);
        client.alpn_protocols = protocols;
        client.time_provider = Arc::new(Timeless);
        Some((Arc::new(server), Arc::new(client)))
    }
}

/// The secrets that a node honours at the moment: the cluster's, and then any that is to replace it.
#[derive(Clone)]
pub struct Keyring(watch::Sender<Vec<Arc<Secret>>>);

impl Keyring {
    pub fn new(secrets: Vec<Secret>) -> Keyring {
        let keyring = Keyring(watch::Sender::default());
        keyring.replace(secrets);
        keyring
    }

    pub fn replace(&self, secrets: Vec<Secret>) {
        assert!(!secrets.is_empty(), "a node always has a secret");
        self.0.send_replace(secrets.into_iter().map(Arc::new).collect());
    }

    pub fn all(&self) -> Vec<Arc<Secret>> {
        self.0.borrow().clone()
    }

    pub fn current(&self) -> Arc<Secret> {
        self.0.borrow()[0].clone()
    }

    /// Returns once `secret` is no longer honoured.
    pub async fn withdrawn(&self, secret: &Secret) {
        let is_gone = |all: &Vec<Arc<Secret>>| all.iter().all(|it| it.key != secret.key);
        _ = self.0.subscribe().wait_for(is_gone).await;
    }
}

#[cfg(test)]
mod tests {
    use rustls::time_provider::TimeProvider;

    use super::*;

    #[test]
    fn short_and_patterned_secrets_are_guessable_and_random_ones_are_not() {
        let patterns = ["a", "ab", "password", "1234567890", "0123456789abcdef"];
        let patterned = patterns.map(|it| it.repeat(32));
        let others = ["x7Qp2vLm9Zk4Tb1", "abcdefghijklmnopqrstuvwxyz", "zyxwvutsrqponmlk"];
        for text in patterned.iter().map(String::as_str).chain(others) {
            assert!(Secret::is_guessable(text.as_bytes()), "{text}");
        }
        for seed in 0..10_000_u32 {
            let random = sign(&[0; 32], &seed.to_be_bytes());
            for text in [&random[..16], hex(&random[..16]).as_bytes(), hex(&random).as_bytes()] {
                assert!(!Secret::is_guessable(text), "{text:?}");
            }
        }
    }

    #[test]
    fn neither_end_of_a_link_checks_its_certificate_by_the_machines_clock() {
        let secret = Secret::from_key([1; 32]);
        assert_eq!(secret.link_server().time_provider.current_time(), Timeless.current_time());
        assert_eq!(secret.link_client().time_provider.current_time(), Timeless.current_time());
    }
}
