//! `rookery fleet audit`: who called the API, and what came of it.

use anyhow::Result;
use clap::Args;
use rookery_control::api::{AuditEntry, AuditLog};

use crate::client::Client;
use crate::output::{Output, list, or_dash, table};

#[derive(Args)]
pub struct Options {
    /// Only the calls that mention this, such as a database, a customer, an address or a token's id
    matching: Option<String>,
    /// Also the calls that only read
    #[arg(long)]
    reads: bool,
    /// How many of the latest
    #[arg(long, default_value_t = 100)]
    limit: usize,
}

impl Options {
    pub fn run(self, client: &Client) -> Result<Output> {
        let (reads, limit) = (self.reads.to_string(), self.limit.to_string());
        let matching = self.matching.unwrap_or_default();
        let query = [("matching", &*matching), ("reads", &reads), ("limit", &limit)];
        let log: AuditLog = client.get_where(&["audit"], query)?;
        let headings = ["TIME", "NODE", "FROM", "TOKEN", "CUSTOMER", "STATUS", "CALL"];
        let mut text = table(headings, log.entries.iter().map(row));
        if !log.not_heard.is_empty() {
            text += &format!(
                "\nThese nodes did not answer, so their calls are missing: {}",
                list(&log.not_heard)
            );
        }
        Ok(Output::new(&log, text))
    }
}

fn row(entry: &AuditEntry) -> [String; 7] {
    let AuditEntry { unix_micros, node, address, token, customer, method, path, details, status } =
        entry;
    [
        format!("{:.3}", jiff::Timestamp::from_microsecond(*unix_micros).unwrap_or_default()),
        node.clone(),
        address.clone(),
        or_dash(token.as_ref()),
        or_dash(customer.as_ref()),
        or_dash(*status),
        format!("{method} {path} {details}"),
    ]
}
