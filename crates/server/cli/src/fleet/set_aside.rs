//! `rookery fleet set-aside`: the replicas that nodes keep in files.

use anyhow::{Context, Result};
use clap::Subcommand;
use rookery_control::api::{RestoreSetAside, RestoredSetAside, SetAside, SetAsideReplica};
use ureq::http::Method;

use crate::backup::await_restore;
use crate::client::Client;
use crate::db::parse_size;
use crate::output::{Output, list, or_dash, size, table};

const TORN: &str = "it is made from several files, which may be from different moments, so it may show part of a transaction";

#[derive(Subcommand)]
pub enum Command {
    /// Show them all
    List,
    /// Make a new database from one, and print its URL
    Restore {
        /// The new database
        name: String,
        /// NODE/FILE. For each other partition of a split database, the latest file is taken
        #[arg(long, value_name = "REPLICA")]
        from: String,
        /// How large it may grow [default: as the old one, or twice the files]
        #[arg(long, value_parser = parse_size)]
        size: Option<u64>,
        /// The transactions a second that it can count on [default: as the old one, or 10]
        #[arg(long)]
        tps: Option<u32>,
        /// Whose tokens are to reach it [default: as for `db create`]
        #[arg(long)]
        customer: Option<String>,
        /// Print its URL at once; `rookery db show` says when it is served
        #[arg(long)]
        no_wait: bool,
        // Off by default, since a whole state can often be had from a backup. It gives back a split
        // database's last commits. Give it to copy rows out by hand. See journal/safe-defaults.md.
        /// Go on though it is made from several files, and so may show part of a transaction
        #[arg(long)]
        accept_loss: bool,
    },
    /// Delete one, for good
    Remove {
        /// NODE/FILE
        replica: String,
    },
}

impl Command {
    pub fn run(self, client: &Client) -> Result<Output> {
        match self {
            Command::List => Ok(describe(&client.get(&["fleet", "set-aside"])?)),
            Command::Restore {
                name,
                from,
                size: size_bytes,
                tps,
                customer,
                no_wait,
                accept_loss,
            } => {
                let order = RestoreSetAside { name, from, size_bytes, tps, customer };
                let consent = format!("accept_loss={accept_loss}");
                let RestoredSetAside { created, may_be_torn } =
                    client.post_where(&consent, &["fleet", "set-aside", "restores"], &order)?;
                let mut output = await_restore(client, created, no_wait)?;
                output.warning = may_be_torn.then(|| TORN.into());
                Ok(output)
            }
            Command::Remove { replica } => {
                let (node, file) = (replica.rsplit_once('/'))
                    .context("give NODE/FILE, as `rookery fleet set-aside list` shows it")?;
                let removed: SetAsideReplica =
                    client.call(Method::DELETE, &["fleet", node, "set-aside", file], &())?;
                Ok(Output::new(&removed, format!("removed {replica}")))
            }
        }
    }
}

fn describe(all: &SetAside) -> Output {
    let row = |it: &SetAsideReplica| {
        let known = it.database.as_ref().or(it.flaw.as_ref()).or(it.database_id.as_ref());
        let database = known.map_or("(the directory)", String::as_str).to_owned();
        [it.id.clone(), size(it.bytes), or_dash(it.partitions), database]
    };
    let mut text =
        table(["REPLICA", "SIZE", "PARTITIONS", "DATABASE"], all.replicas.iter().map(row));
    if !all.not_heard.is_empty() {
        text += &format!("\nNo answer came from {}", list(&all.not_heard));
    }
    Output::new(all, text)
}
