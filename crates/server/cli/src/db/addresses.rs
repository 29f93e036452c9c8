//! `rookery db addresses`.

use anyhow::Result;
use clap::Args;
use rookery_control::api::{AddressRange, AllowedAddresses, Propagated};
use ureq::http::Method;

use crate::client::Client;
use crate::output::{Output, list};

#[derive(Args)]
pub struct Options {
    name: String,
    /// Let only these log in from now on: addresses, and ranges such as 203.0.113.0/24
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
    allow: Option<Vec<AddressRange>>,
    /// Let any address log in again
    #[arg(long, conflicts_with = "allow")]
    allow_all: bool,
}

impl Options {
    pub fn run(self, client: &Client) -> Result<Output> {
        let (name, path) = (&self.name, ["databases", &self.name, "addresses"]);
        let describe = |it: &AllowedAddresses| match &it.allowed {
            Some(ranges) => format!("{name} takes logins only from {}", list(ranges)),
            None => format!("{name} takes logins from any address"),
        };
        if self.allow.is_none() && !self.allow_all {
            let present = client.get(&path)?;
            return Ok(Output::new(&present, describe(&present)));
        }
        let changed: Propagated<AllowedAddresses> =
            client.call(Method::PUT, &path, &AllowedAddresses { allowed: self.allow })?;
        Ok(Output::propagated(&changed, describe(&changed.outcome)))
    }
}
