//! `rookery db`: the commands of customers, and splitting and moving by hand.

mod addresses;
pub mod dropped;
mod explanation;
mod log;
mod moves;
mod sessions;
mod usage;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Subcommand, ValueEnum};
use rookery_control::api::{
    ChangeConnections, CreateDatabase, CreatedDatabase, Cut, Database, DatabaseDetail, Driver,
    MovePartition, Propagated, ResizeDatabase, RetirePolicy, SplitDatabase,
};
use ureq::http::Method;

use crate::backup;
use crate::client::Client;
use crate::output::{Output, list, or_dash, size, table};

#[derive(Subcommand)]
pub enum Command {
    /// Create a database, and print its URL
    Create {
        name: String,
        /// How large it may grow, such as 10GB or 2GiB
        #[arg(long, value_parser = parse_size, allow_hyphen_values = true)]
        size: u64,
        /// The transactions a second that it can count on
        #[arg(long, allow_hyphen_values = true)]
        tps: u32,
        /// Whose tokens may reach it [default: the caller's]
        #[arg(long, value_name = "NAME")]
        customer: Option<String>,
        /// The language by whose rules it orders text, such as en-US or sv [default: by bytes]
        #[arg(long, value_name = "TAG", value_parser = parse_locale)]
        locale: Option<String>,
        #[command(flatten)]
        form: UrlForm,
    },
    /// List the databases
    List {
        /// Instead, those that were dropped and can be brought back, and until when
        #[arg(long)]
        dropped: bool,
    },
    /// Show a database, and where its partitions are
    Show { name: String },
    /// Say why a database's transactions had to be retried, and to an operator how its tables are placed
    Explain { name: String },
    /// Show what a database has used in a month, or what all have, for billing
    Usage {
        name: Option<String>,
        /// In UTC, such as 2031-04 [default: this one, so far]
        #[arg(long)]
        month: Option<String>,
    },
    /// Change a database's size, its rate, or both
    Resize {
        name: String,
        /// How large it may grow, such as 10GB or 2GiB
        #[arg(long, value_parser = parse_size, allow_hyphen_values = true)]
        size: Option<u64>,
        /// The transactions a second that it can count on
        #[arg(long, allow_hyphen_values = true)]
        tps: Option<u32>,
    },
    /// Add a password, and print the new URL. The older ones work until they are retired
    Password {
        name: String,
        /// Instead, retire all but the latest, and end the sessions that used them
        #[arg(long, conflicts_with = "driver")]
        retire: bool,
        #[command(flatten)]
        form: UrlForm,
    },
    /// List a database's sessions on all nodes: what each runs, and whom it waits for
    Sessions { name: String },
    /// Say whether connections are retired when the database's leader moves, so that pools follow it
    Connections {
        name: String,
        // `always` brought every pool that was tried to the leader (HikariCP to 83%), which saves
        // each statement a round trip. It is off because applications saw 163 errors in 138,000
        // requests. Turn it on for one that retries after 57P01. See
        // journal/retiring-connections.md.
        /// auto: if their pools absorb that. always: even if the application then sees SQLSTATE 57P01
        #[arg(long, value_name = "auto|off|always", value_parser = parse_policy)]
        retire: RetirePolicy,
    },
    /// Show a database's latest logins, failed logins and DDL
    Log(log::Options),
    /// Show or change the addresses from which a database takes logins
    Addresses(addresses::Options),
    /// End a database's sessions on every node, and refuse new ones. Its rows stay
    Suspend { name: String },
    /// Let a suspended database's clients in again
    Resume { name: String },
    /// End a database's sessions and free its name. It is kept for a day, and then erased
    Drop {
        name: String,
        /// Erase it now and for good. If no database has the name, erase the dropped one that had it
        #[arg(long)]
        purge: bool,
        /// Which of that name to purge, from `rookery db list --dropped`
        #[arg(long, requires = "purge")]
        id: Option<String>,
    },
    /// Bring a dropped database back, with its URL, its passwords and all its rows
    Undrop {
        name: String,
        /// Which of that name, from `rookery db list --dropped` [default: the one dropped last]
        #[arg(long)]
        id: Option<String>,
    },
    /// Back a database up now, and print the backup's address once it is durable
    Backup(backup::Take),
    /// List backups, the latest first
    Backups {
        /// A database, which may have been dropped, or the address of its folder
        name: String,
    },
    /// Make a new database from a backup, and print its URL once it is served
    Restore(backup::Restore),
    /// Take a database back to a moment, at the same URL. What it has now is kept as a dropped one is
    Rewind(backup::Rewind),
    /// Copy a PostgreSQL database into a new one, and follow it until --finish switches over
    Import(crate::import::Import),
    /// Spread a database's rows over partitions, or merge them, while it is in use
    Split {
        name: String,
        /// How many it is to have; 1 merges
        #[arg(long, allow_hyphen_values = true, required_unless_present = "cancel")]
        partitions: Option<usize>,
        /// Call off the one that is under way, and keep the present layout
        #[arg(long, conflicts_with_all = ["partitions", "by", "layout"])]
        cancel: bool,
        // `workload` commits 1.7 to 3.7 times as much as `hash`, for under half the CPU
        // (docs/benchmarks.md). It is not the default because its result depends on recent traffic:
        // with no trace it can only guess from the schema. Choose it for any database that has been
        // in typical use, as the autopilot does. See journal/cutting.md and
        // journal/cheap-split-transactions.md.
        /// How to choose the partition of each row
        #[arg(long, default_value = "hash")]
        by: By,
        /// A JSON file that says how to place each table, in place of --by
        #[arg(long, value_name = "FILE", conflicts_with = "by")]
        layout: Option<PathBuf>,
        /// Return only when the rows have moved
        #[arg(long)]
        wait: bool,
    },
    /// Have a node lead a partition, moving a replica there first if it has none
    ///
    /// A database lies in one cell, so if the node is in another, all of it moves there.
    Move {
        name: String,
        /// The partition's id, from `rookery db show`
        #[arg(long, requires = "to", required_unless_present = "cell")]
        partition: Option<u64>,
        /// The node that is to lead it, as `rookery fleet status` names it
        #[arg(long, value_name = "NODE", requires = "partition")]
        to: Option<String>,
        /// Move the whole database to this cell, and let it choose the nodes
        #[arg(long, conflicts_with_all = ["partition", "to"])]
        cell: Option<u16>,
        /// Return only when the move has finished
        #[arg(long)]
        wait: bool,
    },
}

#[derive(clap::Args)]
pub struct UrlForm {
    /// Print the URL with which this driver's pools get through a failure soonest
    #[arg(long, value_name = "libpq|jdbc|pgx|asyncpg", value_parser = parse_driver)]
    driver: Option<Driver>,
}

impl UrlForm {
    fn show(&self, created: &CreatedDatabase) -> Output {
        let url = self.driver.and_then(|it| created.urls.get(&it));
        let mut output = Output::new(created, url.unwrap_or(&created.url));
        output.warning = (self.driver.is_some() && url.is_none())
            .then(|| "this cluster gives all drivers the same URL until it is upgraded".into());
        output
    }
}

fn parse_driver(text: &str) -> Result<Driver, &'static str> {
    serde_json::from_value(text.into())
        .map_err(|_| "it is one of libpq, jdbc, pgx and asyncpg; others take the plain URL")
}

#[derive(Clone, Copy, ValueEnum)]
pub enum By {
    /// Every row by a hash of its whole primary key
    Hash,
    /// Rows that recent transactions used together stay together
    Workload,
}

impl Command {
    pub fn run(self, client: &Client) -> Result<Output> {
        match self {
            Command::Create { name, size, tps, customer, locale, form } => {
                let order = CreateDatabase { name, size_bytes: size, tps, customer };
                let created: CreatedDatabase = client.call(Method::POST, &["databases"], &order)?;
                if let Some(locale) = locale {
                    set_locale(&order.name, &created.url, &locale)?;
                }
                Ok(form.show(&created))
            }
            Command::List { dropped: true } => dropped::list(client),
            Command::List { dropped: false } => {
                let databases: Vec<Database> = client.get(&["databases"])?;
                let row =
                    |it: &Database| [it.name.clone(), size(it.size_bytes), it.tps.to_string()];
                let text = table(["NAME", "SIZE", "TPS"], databases.iter().map(row));
                Ok(Output::new(&databases, text))
            }
            Command::Show { name } => Ok(describe(&client.get(&["databases", &name])?)),
            Command::Explain { name } => explanation::show(client, &name),
            Command::Usage { name, month } => {
                usage::show(client, name.as_deref(), month.as_deref())
            }
            Command::Resize { name, size: size_bytes, tps } => {
                let resize = ResizeDatabase { size_bytes, tps };
                let now: Database = client.call(Method::PATCH, &["databases", &name], &resize)?;
                let text = format!("{name} now has {} and {} tps", size(now.size_bytes), now.tps);
                Ok(Output::new(&now, text))
            }
            Command::Password { name, retire, form } => {
                change_passwords(client, &name, retire, &form)
            }
            Command::Sessions { name } => sessions::show(client, &name),
            Command::Log(options) => options.run(client),
            Command::Addresses(options) => options.run(client),
            Command::Connections { name, retire } => change_connections(client, &name, retire),
            Command::Suspend { name } => change_suspension(client, &name, Method::PUT, "suspended"),
            Command::Resume { name } => change_suspension(client, &name, Method::DELETE, "resumed"),
            Command::Drop { name, purge: false, .. } => dropped::drop_database(client, &name),
            Command::Drop { name, purge: true, id } => dropped::purge_wholly(client, &name, id),
            Command::Undrop { name, id } => dropped::undrop(client, &name, id),
            Command::Backup(order) => order.run(client),
            Command::Backups { name } => backup::list(client, &name),
            Command::Restore(order) => order.run(client),
            Command::Import(order) => order.run(client),
            Command::Rewind(order) => order.run(client),
            Command::Split { name, partitions: None, .. } => moves::cancel_split(client, &name),
            Command::Split { name, partitions: Some(partitions), by, layout, wait, .. } => {
                let by = match (layout, by) {
                    (Some(file), _) => moves::read_layout(&file)?,
                    (None, By::Hash) => Cut::Hash,
                    (None, By::Workload) => Cut::Workload,
                };
                moves::split(client, &name, &SplitDatabase { partitions, by }, wait)
            }
            Command::Move { name, cell: Some(cell), wait, .. } => {
                moves::change_cell(client, &name, cell, wait)
            }
            Command::Move { name, partition, to, wait, .. } => {
                let (partition, to) = partition.zip(to).context("give --partition and --to")?;
                let order = MovePartition { partition, to: to.as_str().into() };
                moves::move_partition(client, &name, &order, wait)
            }
        }
    }
}

pub fn set_locale(name: &str, url: &str, locale: &str) -> Result<()> {
    let statement = format!("ALTER DATABASE \"{name}\" SET rookery.locale = '{locale}'");
    let server = crate::import::connection::Server::parse(url)?;
    let set = || anyhow::Ok(server.connect()?.batch_execute(&statement)?);
    set().with_context(|| {
        format!("the database was created without its locale; run `{statement}` at {url}")
    })
}

pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    rookery_node::parse_size(text)
        .ok_or("a size is above zero, has a unit, and looks like 10GB or 2GiB")
}

fn describe(detail: &DatabaseDetail) -> Output {
    let Database { name, customer, size_bytes, tps, moves_running, moves_done, .. } =
        &detail.database;
    let partitions = detail
        .partitions
        .iter()
        .map(|it| [it.id.to_string(), it.leader.to_string(), list(&it.replicas), size(it.bytes)]);
    let suspension = if detail.suspended { " (suspended)" } else { "" };
    let text = [
        format!("name       {name}{suspension}{}", describe_chore(&detail.database)),
        format!("customer   {}", or_dash(customer.as_ref())),
        format!("used       {} of {}", size(detail.used_bytes), size(*size_bytes)),
        format!("rate       {tps} tps"),
        format!(
            "committed  {}, {} across partitions",
            detail.committed, detail.committed_cross_partition
        ),
        format!("moves      {moves_running} running, {moves_done} done\n"),
        table(["PARTITION", "LEADER", "REPLICAS", "SIZE"], partitions),
    ];
    let waits = explanation::tabulate_waits(&detail.waits).map(|it| format!("\n\n{it}"));
    Output::new(detail, text.join("\n") + &waits.unwrap_or_default())
}

fn change_passwords(client: &Client, name: &str, retire: bool, form: &UrlForm) -> Result<Output> {
    let path = ["databases", name, "passwords"];
    if retire {
        let database: Database = client.call(Method::DELETE, &path, &())?;
        return Ok(Output::new(&database, format!("{name} has only its latest password")));
    }
    let renewed: CreatedDatabase = client.call(Method::POST, &path, &())?;
    Ok(form.show(&renewed))
}

fn parse_policy(text: &str) -> Result<RetirePolicy, &'static str> {
    RetirePolicy::named(text).ok_or("it is one of auto, off and always")
}

fn change_connections(client: &Client, name: &str, retire: RetirePolicy) -> Result<Output> {
    let path = ["databases", name, "connections"];
    let database: Propagated<Database> =
        client.call(Method::PUT, &path, &ChangeConnections { retire })?;
    let when = match retire {
        RetirePolicy::Auto => "retired if their pools absorb it",
        RetirePolicy::Off => "never retired",
        RetirePolicy::Always => "always retired",
    };
    Ok(Output::propagated(
        &database,
        format!("connections to {name} are {when} when its leader moves"),
    ))
}

fn change_suspension(client: &Client, name: &str, method: Method, done: &str) -> Result<Output> {
    let database: Propagated<Database> =
        client.call(method, &["databases", name, "suspension"], &())?;
    Ok(Output::propagated(&database, format!("{done} {name}")))
}

fn describe_chore(database: &Database) -> String {
    match (&database.failure, database.restoring, database.backing_up) {
        (Some(failure), true, _) => format!(", which could not be restored: {failure}"),
        (Some(failure), false, _) => format!(", whose latest backup failed: {failure}"),
        (None, true, _) => ", which is being restored".into(),
        (None, false, true) => ", which is being backed up".into(),
        (None, false, false) => String::new(),
    }
}

pub fn parse_locale(tag: &str) -> Result<String, String> {
    if ["C", "C.UTF-8"].contains(&tag) {
        return Ok(tag.into());
    }
    rookery_function::check_locale(tag)
        .map(|()| tag.to_owned())
        .map_err(|_| "give a language tag, such as en-US".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_decimal_or_binary_and_above_zero_and_small_ones_need_a_unit() {
        assert_eq!(parse_size("10GB"), Ok(10_000_000_000));
        assert_eq!(parse_size("2GiB"), Ok(2 << 30));
        assert_eq!(parse_size("1.5 mb"), Ok(1_500_000));
        assert_eq!(parse_size("4096B"), Ok(4096));
        assert_eq!(parse_size("2147483648"), Ok(2 << 30));
        for bad in
            ["", "10", "1.5", " 10240 ", "0", "0GB", "-1GB", "ten", "10 parsecs", "GB", "1.2.3GB"]
        {
            assert!(parse_size(bad).is_err(), "{bad:?}");
        }
    }
}
