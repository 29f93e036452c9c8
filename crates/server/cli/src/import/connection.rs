//! Connecting to either side of an import, with TLS as libpq has it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use postgres::{Client, Config};
use rookery_auth::cryptography;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres_rustls::MakeRustlsConnect;
use ureq::http::StatusCode;

use crate::client;

pub const APPLICATION: &str = "rookery db import";
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
/// With these, both sides write every value alike, and read what the other wrote.
pub const SETTINGS: &str = "SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = 'UTC';
    SET extra_float_digits = 3; SET bytea_output = hex; SET standard_conforming_strings = on; SET search_path = '';
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET row_security = off;
    SET default_transaction_read_only = off; SET check_function_bodies = off;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('transaction_timeout', 'idle_session_timeout')";

#[derive(Clone)]
pub struct Server {
    pub config: Config,
    /// For a command line, which others can see.
    pub url_without_password: String,
    tls: MakeRustlsConnect,
}

impl Server {
    pub fn parse(url: &str) -> Result<Server> {
        let (address, query) = url.split_once('?').unwrap_or((url, ""));
        let (scheme, rest) = address.split_once("://").context("it is no URL")?;
        let options = Vec::from_iter(query.split('&').filter_map(|it| it.split_once('=')));
        let option = |name| options.iter().find(|it| it.0 == name).map(|it| it.1);
        let is_verified = option("sslmode").is_some_and(|it| it.starts_with("verify-"));
        let own =
            options.iter().filter(|it| it.0 != "sslrootcert").map(|&(name, value)| match name {
                "sslmode" if is_verified => "sslmode=require".into(),
                _ => format!("{name}={value}"),
            });
        let mut config: Config = format!("{address}?{}", Vec::from_iter(own).join("&")).parse()?;
        config.connect_timeout(CONNECT_PATIENCE).application_name(APPLICATION);
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }

        let tls = ClientConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()?;
        let tls = match option("sslrootcert").or(is_verified.then_some("system")) {
            Some(file) => {
                tls.with_root_certificates(roots(&percent_decode_str(file).decode_utf8()?)?)
            }
            None => {
                let verifier = AnyCertificate(cryptography().signature_verification_algorithms);
                tls.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
            }
        };
        let without_password = |(login, rest): (&str, &str)| {
            format!("{}@{rest}", login.split(':').next().unwrap_or(login))
        };
        let rest = rest.split_once('@').map_or(rest.into(), without_password);
        let public = options
            .iter()
            .filter(|it| it.0 != "password")
            .map(|(name, value)| format!("{name}={value}"));
        let url_without_password =
            format!("{scheme}://{rest}?{}", Vec::from_iter(public).join("&"));
        Ok(Server {
            config,
            url_without_password,
            tls: MakeRustlsConnect::new(tls.with_no_client_auth()),
        })
    }

    pub fn connect(&self) -> Result<Client> {
        let mut client = self.config.connect(self.tls.clone())?;
        client.batch_execute(SETTINGS)?;
        Ok(client)
    }
}

fn roots(file: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match file {
        "system" => rustls_native_certs::load_native_certs().certs,
        _ => CertificateDer::pem_file_iter(file).into_iter().flatten().flatten().collect(),
    });
    ensure!(!roots.is_empty(), "sslrootcert={file} has no certificate");
    Ok(roots)
}

/// Whether the same may well succeed in a moment, as after a failover.
pub fn is_transient(error: &anyhow::Error) -> bool {
    let is_passing =
        |state: &str| ["08", "40", "57P", "55006"].iter().any(|it| state.starts_with(it));
    error.chain().any(|cause| {
        let inner =
            cause.downcast_ref::<std::io::Error>().and_then(|it| it.get_ref()?.downcast_ref());
        match (
            inner.or(cause.downcast_ref::<postgres::Error>()),
            cause.downcast_ref::<client::Error>(),
        ) {
            (Some(error), _) => error.code().is_none_or(|it| is_passing(it.code())),
            (_, Some(client::Error::Lost(_))) => true,
            (_, error) => error.is_some_and(|it| it.has_status(StatusCode::SERVICE_UNAVAILABLE)),
        }
    })
}

/// For `sslmode=prefer` and `require`, which encrypt and do not authenticate.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, shown, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, shown, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_password_reaches_a_command_line() {
        for url in [
            "postgres://ann:secret@host/shop?sslmode=require",
            "postgres://ann@host/shop?password=secret&sslmode=require",
        ] {
            let server = Server::parse(url).unwrap();
            assert_eq!(server.url_without_password, "postgres://ann@host/shop?sslmode=require");
            assert_eq!(server.config.get_password(), Some(&b"secret"[..]));
        }
    }
}
