//! `rookery db log`.

use anyhow::Result;
use clap::Args;
use jiff::Timestamp;
use rookery_control::api::{DatabaseEvent, DatabaseLog};

use crate::client::Client;
use crate::output::{Output, list, table};

#[derive(Args)]
pub struct Options {
    name: String,
    /// Only these events
    #[arg(long, value_parser = ["login", "failed-login", "ddl"])]
    kind: Option<String>,
    /// Only those before this time, such as 2031-04-01T07:30:00Z
    #[arg(long, value_name = "TIME")]
    before: Option<Timestamp>,
    /// How many of the latest [default: 100]
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

impl Options {
    pub fn run(self, client: &Client) -> Result<Output> {
        let query = [
            ("kind", self.kind),
            ("before_unix_micros", self.before.map(|it| it.as_microsecond().to_string())),
            ("limit", self.limit.map(|it| it.to_string())),
        ];
        let query = query.iter().filter_map(|(name, value)| Some((*name, value.as_deref()?)));
        let log: DatabaseLog = client.get_where(&["databases", &self.name, "log"], query)?;
        let row = |it: &DatabaseEvent| {
            let time = Timestamp::from_microsecond(it.unix_micros).unwrap_or_default();
            // Clients have chosen some of it, and it goes to a terminal.
            let [user, details] =
                [&it.user, &it.details].map(|it| it.replace(char::is_control, " "));
            [
                format!("{time:.6}"),
                it.kind.to_string(),
                it.count.to_string(),
                user,
                it.address.clone(),
                details,
            ]
        };
        let head = ["TIME", "EVENT", "COUNT", "USER", "ADDRESS", "DETAILS"];
        let mut output = Output::new(&log, table(head, log.events.iter().map(row)));
        output.warning = (!log.not_heard.is_empty())
            .then(|| format!("the events of nodes {} are missing", list(&log.not_heard)));
        Ok(output)
    }
}
