//! The commands for whoever holds the cluster's secret.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::Args;
use rookery_auth::Secret;
use rookery_node::{read_secret, refuse_guessable};
use serde_json::json;
use ureq::http::Method;

use crate::client::Endpoint;
use crate::output::Output;

#[derive(Args)]
pub struct SecretFile {
    /// A file that every node has a copy of, such as the output of `openssl rand -hex 32`
    #[arg(long, value_name = "FILE")]
    pub secret_file: PathBuf,
}

impl SecretFile {
    /// The token is derived from the secret, so presenting it proves the secret without sending it.
    pub fn init(&self, endpoint: &Endpoint) -> Result<Output> {
        refuse_guessable(&read_secret(&self.secret_file)?, &self.secret_file)?;
        let client = endpoint.client_with(&operator_token(&self.secret_file)?)?;
        match client.call_once::<()>(Method::POST, &["init"]) {
            Ok(()) => self.token(),
            Err(error) if error.is_about_the_token() => {
                bail!("{} is not the secret that the node has", self.secret_file.display())
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn token(&self) -> Result<Output> {
        Ok(show(&operator_token(&self.secret_file)?))
    }

    pub fn metrics_token(&self) -> Result<Output> {
        Ok(show(&Secret::stretch(&read_secret(&self.secret_file)?).metrics_token()))
    }
}

fn show(token: &str) -> Output {
    Output::new(&json!({ "token": token }), token)
}

pub fn operator_token(secret_file: &Path) -> Result<String> {
    Ok(Secret::stretch(&read_secret(secret_file)?).operator_token())
}
