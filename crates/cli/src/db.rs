//! `rookery db`: the commands of customers, and moving a partition by hand.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Subcommand;
use rookery_control::api::{
    CreateDatabase, CreatedDatabase, Database, DatabaseDetail, MovePartition, NodeName,
    ResizeDatabase,
};
use serde_json::json;
use ureq::http::Method;

use crate::client::{self, Client};
use crate::output::{Output, list, or_dash, size, spinner, table};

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
    },
    /// List the databases
    List,
    /// Show a database, and where its partitions are
    Show { name: String },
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
    /// Delete a database and all its rows, for good
    Drop { name: String },
    /// Have a node lead a partition, moving a replica there first if it has none
    Move {
        name: String,
        /// The partition's id, from `rookery db show`
        #[arg(long)]
        partition: u64,
        #[arg(long, value_name = "NODE")]
        to: String,
        /// Return only when the move has finished
        #[arg(long)]
        wait: bool,
    },
}

impl Command {
    pub fn run(self, client: &Client) -> Result<Output> {
        match self {
            Command::Create { name, size, tps } => {
                let order = CreateDatabase { name, size_bytes: size, tps };
                let created: CreatedDatabase = client.call(Method::POST, &["databases"], &order)?;
                Ok(Output::new(&created, &created.url))
            }
            Command::List => {
                let databases: Vec<Database> = client.get(&["databases"])?;
                let row =
                    |it: &Database| [it.name.clone(), size(it.size_bytes), it.tps.to_string()];
                let text = table(["NAME", "SIZE", "TPS"], databases.iter().map(row));
                Ok(Output::new(&databases, text))
            }
            Command::Show { name } => Ok(describe(&client.get(&["databases", &name])?)),
            Command::Resize { name, size: size_bytes, tps } => {
                let resize = ResizeDatabase { size_bytes, tps };
                let now: Database = client.call(Method::PATCH, &["databases", &name], &resize)?;
                let text = format!("{name} now has {} and {} tps", size(now.size_bytes), now.tps);
                Ok(Output::new(&now, text))
            }
            Command::Drop { name } => drop_database(client, &name),
            Command::Move { name, partition, to, wait } => {
                let order = MovePartition { partition, to: to.as_str().into() };
                move_partition(client, &name, &order, wait)
            }
        }
    }
}

pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let size = text.parse::<ByteSize>().ok().filter(|size| size.0 > 0);
    size.map(|size| size.0).ok_or("a size is above zero, and looks like 10GB or 2GiB")
}

fn describe(detail: &DatabaseDetail) -> Output {
    let Database { name, size_bytes, tps, moves_running, moves_done } = &detail.database;
    let partitions = detail.partitions.iter().map(|it| {
        [
            it.id.to_string(),
            or_dash(it.leader.as_ref()),
            list(&it.replicas),
            or_dash(it.bytes.map(size)),
        ]
    });
    let text = [
        format!("name       {name}"),
        format!("used       {} of {}", or_dash(detail.used_bytes.map(size)), size(*size_bytes)),
        format!("rate       {tps} tps"),
        format!("committed  {}", or_dash(detail.committed)),
        format!("moves      {moves_running} running, {moves_done} done\n"),
        table(["PARTITION", "LEADER", "REPLICAS", "SIZE"], partitions),
    ];
    Output::new(detail, text.join("\n"))
}

/// A drop is never sent twice: someone may have taken the name in between.
fn drop_database(client: &Client, name: &str) -> Result<Output> {
    match client.call_once::<Database>(Method::DELETE, &["databases", name]) {
        Ok(_) => {}
        Err(lost @ client::Error::Lost(_)) => {
            let databases: Vec<Database> = client.get(&["databases"])?;
            ensure!(databases.iter().all(|database| database.name != name), lost);
        }
        Err(error) => return Err(error.into()),
    }
    Ok(Output::new(&json!({ "name": name }), format!("dropped {name}")))
}

fn move_partition(
    client: &Client,
    name: &str,
    order: &MovePartition,
    wait: bool,
) -> Result<Output> {
    let MovePartition { partition, to } = order;
    let started: Database = client.call(Method::POST, &["databases", name, "moves"], order)?;
    let progress = format!("moving partition {partition} of {name} to node {to}");
    if !wait {
        return Ok(Output::new(&started, progress));
    }
    let _spinner = spinner(progress);
    let finished = client.poll(&["databases", name], |now: DatabaseDetail| {
        (now.database.moves_done > started.moves_done).then_some(now)
    })?;
    let is_there = |node: &NodeName| node == to;
    ensure!(
        finished
            .partitions
            .iter()
            .any(|it| it.id == *partition && it.replicas.iter().any(is_there)),
        "node {to} was lost during the move, so partition {partition} is elsewhere"
    );
    Ok(Output::new(&finished, format!("moved partition {partition} of {name} to node {to}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_decimal_or_binary_and_above_zero() {
        assert_eq!(parse_size("10GB"), Ok(10_000_000_000));
        assert_eq!(parse_size("2GiB"), Ok(2 << 30));
        assert_eq!(parse_size("1.5 mb"), Ok(1_500_000));
        assert_eq!(parse_size("4096"), Ok(4096));
        for bad in ["", "0", "0GB", "-1GB", "ten", "10 parsecs", "GB", "1.2.3GB"] {
            assert!(parse_size(bad).is_err(), "{bad:?}");
        }
    }
}
