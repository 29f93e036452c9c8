//! `rookery token`: the operator's first token, and issuing and revoking others.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use rookery_control::api::{IssueToken, IssuedToken, Propagated, Token};
use ureq::http::Method;

use crate::client::{Client, Endpoint};
use crate::output::{Output, pending_cells, table};
use crate::secret::SecretFile;

#[derive(Args)]
#[command(subcommand_negates_reqs = true, arg_required_else_help = true)]
pub struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    secret: Option<SecretFile>,
    /// Print the token that opens only nodes' metrics, also while a directory is down
    #[arg(long, requires = "secret_file")]
    metrics: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Issue a token, and print it. A customer gets another like its own
    Create {
        /// Let it reach only this customer's databases
        #[arg(long, value_name = "NAME")]
        customer: Option<String>,
        /// Let it reach everything
        #[arg(long, conflicts_with = "customer")]
        operator: bool,
        /// Let it change nothing
        #[arg(long)]
        read_only: bool,
        /// A note of what it is for
        #[arg(long, default_value = "", hide_default_value = true)]
        label: String,
    },
    /// List the tokens that were issued
    List,
    /// Revoke a token, by the id that `rookery token list` shows
    Revoke { id: String },
}

impl Options {
    pub fn run(self, endpoint: &Endpoint) -> Result<Output> {
        match (self.command, self.secret) {
            (Some(command), _) => command.run(&endpoint.client()?),
            (None, Some(secret)) if self.metrics => secret.metrics_token(),
            (None, secret) => {
                secret.context("give --secret-file, or a command; see --help")?.token()
            }
        }
    }
}

impl Command {
    fn run(self, client: &Client) -> Result<Output> {
        match self {
            Command::Create { customer, operator, read_only, label } => {
                let order = IssueToken { customer, operator, read_only, label };
                let issued: Propagated<IssuedToken> =
                    client.call(Method::POST, &["tokens"], &order)?;
                let mut output = Output::new(&issued, &issued.token);
                output.warning = pending_cells(&issued);
                Ok(output)
            }
            Command::List => {
                let tokens: Vec<Token> = client.get(&["tokens"])?;
                let row = |Token { id, customer, read_only, label, issued_unix_seconds }| {
                    let issued =
                        jiff::Timestamp::from_second(issued_unix_seconds).unwrap_or_default();
                    let may = if read_only { "read" } else { "change" };
                    [
                        id,
                        customer.unwrap_or("(operator)".into()),
                        may.into(),
                        issued.to_string(),
                        label,
                    ]
                };
                let rows = tokens.iter().cloned().map(row);
                Ok(Output::new(&tokens, table(["ID", "CUSTOMER", "MAY", "ISSUED", "LABEL"], rows)))
            }
            Command::Revoke { id } => {
                let revoked: Propagated<Token> =
                    client.call_once(Method::DELETE, &["tokens", &id])?;
                Ok(Output::propagated(&revoked, format!("revoked {}", revoked.id)))
            }
        }
    }
}
