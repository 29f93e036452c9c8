//! The certificate that SQL clients are shown.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::CertificateFiles;
use crate::data_dir::DataDir;

const SELF_SIGNED: &str = "certificate.pem";

#[allow(
    deprecated,
    reason = "`ring` lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub fn cryptography() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub fn given(files: &CertificateFiles) -> Result<Arc<ServerConfig>> {
    let load = || server_config(&std::fs::read(&files.chain)?, &std::fs::read(&files.key)?);
    load().with_context(|| {
        let (chain, key) = (files.chain.display(), files.key.display());
        format!("cannot use the certificate {chain} with the key {key}")
    })
}

/// The one kept in `directory`, or a new one for `host` if that is missing or unreadable.
pub fn self_signed(directory: &DataDir, host: &str) -> Result<Arc<ServerConfig>> {
    let kept = directory.read(SELF_SIGNED)?.and_then(|pem| server_config(&pem, &pem).ok());
    if let Some(kept) = kept {
        return Ok(kept);
    }
    let made = rcgen::generate_simple_self_signed([host.to_owned(), "localhost".to_owned()])?;
    let pem = (made.cert.pem() + &made.signing_key.serialize_pem()).into_bytes();
    directory.write(SELF_SIGNED, &pem)?;
    server_config(&pem, &pem)
}

fn server_config(chain: &[u8], key: &[u8]) -> Result<Arc<ServerConfig>> {
    let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
    let provider = cryptography();
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(Arc::new(config))
}
