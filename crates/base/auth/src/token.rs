//! A token authenticates the server as well as its bearer.
//!
//! Nodes keep only a token's hash, and both ends derive a key from that. The command names its token
//! by an id among the protocols that it offers (ALPN), and a node that knows the token answers with
//! that key's certificate. So the token is sent only to a server that has proved to know it,
//! whatever address it was reached at. Any other client is shown the node's ordinary certificate.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::Certificates;
use crate::keys::{certify, cryptography, hash, sign};

const HTTP: &[u8] = b"http/1.1";
const PROTOCOL_PREFIX: &str = "rookery-token/";

/// Names a token in public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(pub u64);

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<TokenId, ParseIntError> {
        u64::from_str_radix(text, 16).map(TokenId)
    }
}

/// All that is kept of a token. Comparing two takes the same time wherever they differ.
#[derive(Clone, Copy, Eq, Serialize, Deserialize)]
pub struct TokenHash([u8; 32]);

impl PartialEq for TokenHash {
    fn eq(&self, other: &TokenHash) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl fmt::Debug for TokenHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "token {}", self.id())
    }
}

impl TokenHash {
    pub fn of(token: &str) -> TokenHash {
        TokenHash(hash(token.as_bytes()))
    }

    pub fn id(&self) -> TokenId {
        TokenId(u64::from_be_bytes(*sign(&self.0, b"id").first_chunk().expect("it has 32 bytes")))
    }

    fn proof(&self) -> Arc<CertifiedKey> {
        certify(sign(&self.0, b"server key"), "api.rookery.invalid")
    }

    /// Trusts a server that knows this token, or one whose certificate the system trusts for its
    /// name, such as a proxy's.
    pub fn api_client(&self) -> Arc<ClientConfig> {
        let algorithms = cryptography().signature_verification_algorithms;
        let mut config = ClientConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()
            .expect("`ring` has the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ServerVerifier {
                proof: self.proof(),
                algorithms,
            }))
            .with_no_client_auth();
        config.alpn_protocols = vec![HTTP.into(), format!("{PROTOCOL_PREFIX}{}", self.id()).into()];
        config.resumption = Resumption::disabled();
        Arc::new(config)
    }

    /// The other end of [`TokenHash::api_client`], for the tokens that `find` knows.
    pub fn api_server(
        certificates: Certificates,
        find: impl Fn(TokenId) -> Option<TokenHash> + Send + Sync + 'static,
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()
            .expect("`ring` has the default versions")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(Prover { certificates, find: Box::new(find) }));
        config.alpn_protocols = vec![HTTP.into()];
        Arc::new(config)
    }
}

struct Prover {
    certificates: Certificates,
    find: Box<dyn Fn(TokenId) -> Option<TokenHash> + Send + Sync>,
}

impl fmt::Debug for Prover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Prover")
    }
}

impl ResolvesServerCert for Prover {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let id =
            |protocol| str::from_utf8(protocol).ok()?.strip_prefix(PROTOCOL_PREFIX)?.parse().ok();
        let token = hello.alpn().into_iter().flatten().find_map(id).and_then(&self.find);
        Some(token.map_or_else(|| self.certificates.borrow().key.clone(), |token| token.proof()))
    }
}

#[derive(Debug)]
struct ServerVerifier {
    proof: Arc<CertifiedKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let shown_key = ParsedCertificate::try_from(shown)?.subject_public_key_info();
        if Some(shown_key) == self.proof.key.public_key() {
            return Ok(ServerCertVerified::assertion());
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let system = WebPkiServerVerifier::builder_with_provider(roots.into(), cryptography());
        let system = system.build().map_err(|_| CertificateError::UnknownIssuer)?;
        system.verify_server_cert(shown, chain, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, shown, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, shown, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rustls::sign::SingleCertAndKey;
    use rustls::{ClientConnection, Connection, ServerConnection};
    use tokio::sync::watch;

    use super::*;
    use crate::Certificate;

    fn server_that_knows(token: &str) -> Arc<ServerConfig> {
        let pem = Certificate::self_signed_pem("localhost").unwrap();
        let certificate = Arc::new(Certificate::from_pem(pem.as_bytes(), pem.as_bytes()).unwrap());
        let token = TokenHash::of(token);
        TokenHash::api_server(watch::channel(certificate).1, move |_| Some(token))
    }

    fn shake_hands(token: &str, server: Arc<ServerConfig>) -> Result<(), Error> {
        let (config, name) = (TokenHash::of(token).api_client(), "localhost".try_into().unwrap());
        let mut speaker = Connection::from(ClientConnection::new(config, name)?);
        let mut listener = Connection::from(ServerConnection::new(server)?);
        while speaker.is_handshaking() || listener.is_handshaking() {
            let mut bytes = Vec::new();
            speaker.write_tls(&mut bytes).unwrap();
            listener.read_tls(&mut &bytes[..]).unwrap();
            listener.process_new_packets()?;
            std::mem::swap(&mut speaker, &mut listener);
        }
        Ok(())
    }

    #[test]
    fn only_a_server_that_knows_the_token_is_trusted_with_it() {
        assert_eq!(shake_hands("ours", server_that_knows("ours")), Ok(()));
        assert!(shake_hands("ours", server_that_knows("another customer's")).is_err());
    }

    #[test]
    fn a_copy_of_the_right_certificate_is_no_use_without_its_key() {
        let (real, own) = (TokenHash::of("ours").proof(), TokenHash::of("guess").proof());
        let forged = CertifiedKey::new(real.cert.clone(), own.key.clone());
        let mut server = (*server_that_knows("guess")).clone();
        server.cert_resolver = Arc::new(SingleCertAndKey::from(forged));
        let refusal = shake_hands("ours", Arc::new(server));
        assert_eq!(refusal, Err(CertificateError::BadSignature.into()));
    }
}
