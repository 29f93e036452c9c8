//! The commands for whoever holds the cluster's secret.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rookery_control::operator_token;
use serde_json::json;
use ureq::http::{Method, StatusCode};

use crate::client::Endpoint;
use crate::output::Output;

#[derive(Args)]
pub struct SecretFile {
    /// A file that every node has a copy of, such as the output of `openssl rand -hex 32`
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
}

impl SecretFile {
    pub fn read(&self) -> Result<Vec<u8>> {
        read(&self.secret_file)
    }

    /// The token is derived from the secret, so presenting it proves the secret without sending it.
    pub fn init(&self, endpoint: &Endpoint) -> Result<Output> {
        let client = endpoint.client_with(&operator_token(&self.read()?))?;
        match client.call_once::<()>(Method::POST, &["init"]) {
            Ok(()) => self.token(),
            Err(error) if error.has_status(StatusCode::UNAUTHORIZED) => {
                bail!("{} is not the secret that the node has", self.secret_file.display())
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn token(&self) -> Result<Output> {
        let token = operator_token(&self.read()?);
        Ok(Output::new(&json!({ "token": token }), &token))
    }
}

/// White space at either end does not count, since editors add and remove it.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let secret = bytes.trim_ascii();
    ensure!(!secret.is_empty(), "{} is empty; fill it with `openssl rand -hex 32`", path.display());
    Ok(secret.to_vec())
}
