//! `rookery quota`: how much a customer may ask for, over all its databases.

use anyhow::Result;
use clap::Args;
use rookery_control::api::{CustomerQuota, Propagated, SetQuota, Totals};
use ureq::http::Method;

use crate::client::Client;
use crate::db::parse_size;
use crate::output::{Output, size, table};

#[derive(Args)]
pub struct Options {
    /// Whose [default: the caller's, or for an operator, that of every customer without its own]
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// Set how many databases it may have
    #[arg(long, value_name = "COUNT")]
    databases: Option<u64>,
    /// Set what their sizes may add up to, such as 2TB
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// Set what their rates may add up to
    #[arg(long)]
    tps: Option<u64>,
}

impl Options {
    pub fn run(self, client: &Client) -> Result<Output> {
        let Options { customer, databases, size: size_bytes, tps } = self;
        let quota: Propagated<CustomerQuota> = match (databases.or(size_bytes).or(tps), &customer) {
            (None, None) => client.get(&["quota"])?,
            (None, Some(customer)) => client.get(&["quota", customer])?,
            (Some(_), _) => {
                let order = SetQuota { customer, databases, size_bytes, tps };
                client.call(Method::PATCH, &["quota"], &order)?
            }
        };
        let row = |title: &str, it: Totals| {
            [title.to_owned(), it.databases.to_string(), size(it.size_bytes), it.tps.to_string()]
        };
        let used = quota.customer.as_ref().map(|_| row("used", quota.used));
        let rows = [row("quota", quota.limit)].into_iter().chain(used);
        Ok(Output::propagated(&quota, table(["", "DATABASES", "SIZE", "TPS"], rows)))
    }
}
