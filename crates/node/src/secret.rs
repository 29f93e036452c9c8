//! What a node derives from its cluster's secret.
//!
//! Every node derives the same key, and certifies it with itself. That certificate is the only one
//! that nodes trust, in either direction, so finishing a TLS handshake proves knowledge of the
//! secret. It is valid for millennia, so no clock can shut a node out.

use std::num::NonZeroU32;
use std::sync::Arc;

use anyhow::Result;
use rcgen::{CertificateParams, KeyPair, PublicKeyData};
use ring::{digest, pbkdf2};
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const NAME: &str = "node.rookery.invalid";
/// Anyone who connects sees the public key, and could test guesses at the secret against it.
const STRETCHING_ROUNDS: NonZeroU32 = NonZeroU32::new(20_000).unwrap();
/// What PKCS #8 puts before the 32 bytes of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Names a cluster without giving its secret away.
pub type Fingerprint = [u8; 32];

#[derive(Clone)]
pub struct Credentials {
    pub fingerprint: Fingerprint,
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    pub name: ServerName<'static>,
}

impl Credentials {
    pub fn derive(secret: &[u8]) -> Result<Credentials> {
        let mut seed = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, STRETCHING_ROUNDS, NAME.as_bytes(), secret, &mut seed);
        let key = PrivateKeyDer::Pkcs8([PKCS8_PREFIX, &seed].concat().into());
        let pair = KeyPair::try_from(&key)?;
        let certificate = CertificateParams::new([NAME.to_owned()])?.self_signed(&pair)?;
        let chain = vec![certificate.der().clone()];
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let roots = Arc::new(roots);

        let provider = crate::certificate::cryptography();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Credentials {
            fingerprint: digest::digest(&digest::SHA256, pair.der_bytes()).as_ref().try_into()?,
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            name: ServerName::try_from(NAME)?,
        })
    }
}
