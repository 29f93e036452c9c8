//! The certificate that drivers and browsers are shown.

use std::error::Error;
use std::sync::Arc;

use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use ring::digest::{self, SHA256, SHA384, SHA512};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, alg_id};
use rustls::server::NoServerSessionStorage;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::sync::watch;

use crate::keys::cryptography;

/// As PostgreSQL's are. libpq reads this much and then polls the socket, so it would wait for ever
/// for the rest of a larger record, which OpenSSL has already taken from there.
const SQL_RECORD_BYTES_MAX: usize = 8 << 10;

/// Whichever is in force. A connection keeps the one that it began with.
pub type Certificates = watch::Receiver<Arc<Certificate>>;

pub struct Certificate {
    pub(crate) key: Arc<CertifiedKey>,
    pub sql_server: Arc<ServerConfig>,
    /// What SCRAM-SHA-256-PLUS ties a login to (RFC 5929, section 4), so that the password also
    /// proves that nobody is in the middle. It is not defined for every kind of signature.
    pub binding: Option<Vec<u8>>,
}

impl Certificate {
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Certificate, Box<dyn Error + Send + Sync>> {
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(key)?;
        let key = Arc::new(CertifiedKey::from_der(chain, key, &cryptography())?);
        let mut sql_server = ServerConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(key.clone())));
        sql_server.alpn_protocols = vec![b"postgresql".to_vec()];
        // Nor does PostgreSQL resume sessions, so no driver counts on that.
        sql_server.session_storage = Arc::new(NoServerSessionStorage {});
        sql_server.send_tls13_tickets = 0;
        sql_server.max_fragment_size = Some(SQL_RECORD_BYTES_MAX);
        let binding = binding(key.end_entity_cert()?);
        Ok(Certificate { key, sql_server: Arc::new(sql_server), binding })
    }

    /// A new certificate, followed by its key: of the cheapest kind that every client knows.
    pub fn self_signed_pem(host: &str) -> Result<String, rcgen::Error> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let names = CertificateParams::new([host.to_owned(), "localhost".to_owned()])?;
        Ok(names.self_signed(&key)?.pem() + &key.serialize_pem())
    }
}

/// The certificate's hash, by the function that its signature uses. None of these identifiers can
/// stand for a public key, so whichever is found in the certificate is its signature's.
fn binding(certificate: &[u8]) -> Option<Vec<u8>> {
    let signatures = [
        (alg_id::ECDSA_SHA256, &SHA256),
        (alg_id::ECDSA_SHA384, &SHA384),
        (alg_id::ECDSA_SHA512, &SHA512),
        (alg_id::RSA_PKCS1_SHA256, &SHA256),
        (alg_id::RSA_PKCS1_SHA384, &SHA384),
        (alg_id::RSA_PKCS1_SHA512, &SHA512),
    ];
    let names = |id: &[u8]| certificate.windows(id.len()).any(|window| window == id);
    let (_, function) = signatures.into_iter().find(|(id, _)| names(id))?;
    Some(digest::digest(function, certificate).as_ref().to_vec())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConnection};

    use super::*;

    /// Delivers all that `from` has to send, and returns it.
    fn deliver(from: &mut Connection, to: &mut Connection) -> Vec<u8> {
        let mut bytes = Vec::new();
        while from.write_tls(&mut bytes).unwrap() > 0 {}
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread).unwrap();
            to.process_new_packets().unwrap();
            _ = std::io::copy(&mut to.reader(), &mut std::io::sink());
        }
        bytes
    }

    #[test]
    fn no_record_of_the_sql_port_is_larger_than_libpq_reads_at_once() {
        const HEADER_BYTES: usize = 5;
        /// The record's true type, and its tag.
        const SEAL_BYTES: usize = 17;
        let pem = Certificate::self_signed_pem("localhost").unwrap();
        let certificate = Certificate::from_pem(pem.as_bytes(), pem.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.key.cert[0].clone()).unwrap();
        let config = ClientConfig::builder_with_provider(cryptography());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = Arc::new(config.with_root_certificates(roots).with_no_client_auth());
        let mut client: Connection =
            ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap().into();
        let mut server: Connection = ServerConnection::new(certificate.sql_server).unwrap().into();
        while server.is_handshaking() {
            deliver(&mut client, &mut server);
            deliver(&mut server, &mut client);
        }
        server.writer().write_all(&[0; 40_000]).unwrap();
        let sent = deliver(&mut server, &mut client);
        let mut rest = &sent[..];
        assert!(rest.len() > 40_000);
        while let [_, _, _, high, low, ..] = *rest {
            let length = usize::from(u16::from_be_bytes([high, low]));
            assert!(length <= 8192 + SEAL_BYTES, "a record of {length} bytes");
            rest = &rest[HEADER_BYTES + length..];
        }
    }
}
