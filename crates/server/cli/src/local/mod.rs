//! `rookery local`: a cluster on one machine, each node its own process, sockets and directory.
//!
//! Nothing supervises the nodes. Each command finds them again from the files in their [`Home`].

mod home;
mod nodes;
mod process;

use std::fs::{self, File};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use rookery_node::DiskSpec;
use serde::Serialize;
use ureq::http::{Method, StatusCode};

use crate::db::parse_size;
use crate::output::{Output, or_dash, table};
use home::{Home, Shape};
use nodes::Stage;

/// A node that was killed a moment ago may not have finished dying.
const DYING_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Subcommand)]
pub enum Command {
    /// Make a cluster, or restart a stopped one, and leave it running
    Up {
        /// Where the cluster keeps its data and its logs
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: Box<ShapeOptions>,
    },
    /// Show the cluster's addresses, its token and its nodes
    Status {
        /// Where the cluster keeps its data and its logs
        #[arg(long)]
        dir: PathBuf,
    },
    /// Start one node again, on whatever its directory now holds
    Start {
        /// Where the cluster keeps its data and its logs
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, value_name = "INDEX")]
        node: u16,
    },
    /// Add nodes to a running cluster
    Add {
        /// Where the cluster keeps its data and its logs
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, value_name = "COUNT", default_value = "1")]
        nodes: NonZeroU16,
    },
    /// Stop every node, and keep the data
    Down {
        /// Where the cluster keeps its data and its logs
        #[arg(long)]
        dir: PathBuf,
    },
}

/// On a restart, what is not given stays as it was.
#[derive(Args)]
pub struct ShapeOptions {
    /// How many nodes [default: 3]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<u16>,
    /// The port of all databases. The API and the nodes take those above it [default: 6543]
    #[arg(long)]
    port: Option<u16>,
    // This, `dns_zone`, the key, `disk` and `rtt` are off by default. They become options of each node, and
    // `node::Options` says what each gains, when to turn it on, and where the journal has it.
    /// Deal the nodes out over this many zones
    #[arg(long, value_name = "COUNT")]
    zones: Option<NonZeroU16>,
    /// About how many nodes make a cell [default: 100]
    #[arg(long, value_name = "COUNT", value_parser = crate::node::parse_cell_nodes)]
    cell_nodes: Option<usize>,
    /// Give each database a host in this DNS zone, and each node a loopback address of its own
    #[arg(long, value_name = "ZONE", value_parser = crate::node::parse_dns_zone)]
    dns_zone: Option<String>,
    /// Encrypt backups and the archive with the first key in this file
    #[arg(long, value_name = "FILE")]
    backup_key_file: Option<PathBuf>,
    /// Simulate each node's disk, such as fsync=2ms,iops=500,mib=100
    #[arg(long, value_name = "SPEC")]
    disk: Option<DiskSpec>,
    /// Simulate a network: add this round trip, such as 1ms, between nodes and from clients
    #[arg(long, value_name = "TIME", value_parser = crate::node::parse_round_trip)]
    rtt: Option<Duration>,
    /// With --rtt and --zones: the round trip between two nodes of one zone, such as 200us
    #[arg(long, value_name = "TIME", value_parser = crate::node::parse_round_trip, requires = "rtt")]
    zone_rtt: Option<Duration>,
    /// How many cores each node uses [default: all]
    #[arg(long, value_name = "COUNT")]
    node_cores: Option<NonZeroUsize>,
    /// How much memory each node uses, such as 2GiB [default: all]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    node_memory: Option<u64>,
    /// Whether tenants are protected from each other. Switch it off only to compare [default: on]
    #[arg(long, value_parser = ["on", "off"])]
    fair_shares: Option<String>,
    /// Whether layouts can be learnt from transactions. Switch it off only to compare [default: on]
    #[arg(long, value_parser = ["on", "off"])]
    tracing: Option<String>,
}

impl ShapeOptions {
    fn over(self, base: Shape) -> Result<Shape> {
        let backup_key_file = self.backup_key_file.map(std::path::absolute).transpose()?;
        let shape = Shape {
            backup_key_file: backup_key_file.or(base.backup_key_file),
            nodes: self.nodes.unwrap_or(base.nodes),
            port: self.port.unwrap_or(base.port),
            zones: self.zones.or(base.zones),
            cell_nodes: self.cell_nodes.or(base.cell_nodes),
            dns_zone: self.dns_zone.or(base.dns_zone),
            disk: self.disk.map(|disk| disk.to_string()).or(base.disk),
            round_trip: self.rtt.or(base.round_trip),
            zone_round_trip: self.zone_rtt.or(base.zone_round_trip),
            node_cores: self.node_cores.or(base.node_cores),
            node_memory_bytes: self.node_memory.or(base.node_memory_bytes),
            fair_shares: self.fair_shares.or(base.fair_shares),
            tracing: self.tracing.or(base.tracing),
        };
        shape.check()?;
        Ok(shape)
    }
}

impl Command {
    pub fn run(self) -> Result<Output> {
        let home = match self {
            Command::Status { dir } => Home::open(&dir)?,
            Command::Up { dir, options } => {
                fs::create_dir_all(&dir)
                    .with_context(|| format!("cannot make {}", dir.display()))?;
                let up = if Home::exists(&dir) { restart } else { create };
                alone(&dir, || up(&dir, *options))?
            }
            Command::Start { dir, node } => alone(&dir, || start(Home::open(&dir)?, node))?,
            Command::Add { dir, nodes } => alone(&dir, || add(Home::open(&dir)?, nodes.get()))?,
            Command::Down { dir } => {
                let home = Home::open(&dir)?;
                process::stop(&home.processes(home.shape.indexes()))?;
                return Ok(Output::new(&Status::of(&home), "stopped"));
            }
        };
        let status = Status::of(&home);
        Ok(Output::new(&status, status.text()))
    }
}

/// Keeps two commands from starting the same node.
fn alone(dir: &Path, command: impl FnOnce() -> Result<Home>) -> Result<Home> {
    let lock = File::open(dir).and_then(|lock| lock.lock().map(|()| lock));
    let _lock = lock.with_context(|| format!("{} holds no cluster", dir.display()))?;
    command()
}

fn create(dir: &Path, options: ShapeOptions) -> Result<Home> {
    ensure!(!Home::exists(dir), "{} is already in use by another cluster", dir.display());
    let home = Home::create(dir, options.over(Shape::default())?)?;
    if let Err(error) = serve(&home) {
        home.remove();
        return Err(error);
    }
    Ok(home)
}

fn restart(dir: &Path, options: ShapeOptions) -> Result<Home> {
    let mut home = Home::open(dir)?;
    let (nodes, dir) = (home.shape.nodes, dir.display());
    ensure!(
        process::have_ended(&home.processes(home.shape.indexes()), DYING_PATIENCE),
        "{dir} is in use by a running cluster; see `rookery local start` or `rookery local down`"
    );
    home.shape = options.over(home.shape)?;
    ensure!(home.shape.nodes == nodes, "{dir} has {nodes} nodes; `rookery local add` adds more");
    home.check_ports(home.shape.indexes())?;
    home.save()?;
    serve(&home)?;
    Ok(home)
}

/// Leaves every node up, or none running.
fn serve(home: &Home) -> Result<()> {
    let attempt = || {
        home.check_ports(home.shape.indexes())?;
        home.start(home.shape.founders())?;
        // A conflict says that an earlier `up` got this far.
        if let Err(error) = home.client(0).call::<()>(Method::POST, &["init"], &())
            && !error.has_status(StatusCode::CONFLICT)
        {
            return Err(error.into());
        }
        home.start(home.shape.founders().end..home.shape.nodes)?;
        home.await_stage(home.shape.indexes(), Stage::Up)
    };
    attempt().or_else(|error| {
        process::kill(&home.processes(home.shape.indexes()))?;
        Err(error)
    })
}

fn start(home: Home, index: u16) -> Result<Home> {
    let nodes = home.shape.nodes;
    ensure!(index < nodes, "there is no node {index}; the nodes are 0 to {}", nodes - 1);
    let node = index..index + 1;
    ensure!(
        process::have_ended(&home.processes(node.clone()), DYING_PATIENCE),
        "node {index} is already running, and its data directory is in use"
    );
    home.check_ports(node.clone())?;
    home.start(node)?;
    Ok(home)
}

fn add(mut home: Home, count: u16) -> Result<Home> {
    ensure!(
        !home.processes(home.shape.indexes()).is_empty(),
        "the cluster is stopped; run `rookery local up` first"
    );
    let added = home.shape.nodes..home.shape.nodes.saturating_add(count);
    home.shape.nodes = added.end;
    home.shape.check()?;
    home.check_ports(added.clone())?;
    // Saved first, so that `down` finds the new nodes whatever happens to this command.
    home.save()?;
    home.start(added.clone())?;
    home.await_stage(added, Stage::Up)?;
    Ok(home)
}

#[derive(Serialize)]
struct Status {
    address: String,
    api: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    dns: Option<String>,
    token: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    round_trip_micros: Option<u128>,
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    index: u16,
    pid: Option<u32>,
    up: bool,
    waiting_for: Option<String>,
    data_dir: String,
    log: String,
    sql: String,
    api: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    dns: Option<String>,
    peers: String,
    zone: Option<String>,
    cell: Option<u16>,
}

impl Status {
    fn of(home: &Home) -> Status {
        let answers = home.shape.indexes().zip(home.probe(home.shape.indexes()));
        let nodes = answers.map(|(index, answer)| Node {
            index,
            pid: home.process(index).map(|process| process.id),
            up: answer.as_ref().is_some_and(|answer| answer.up),
            cell: answer.as_ref().and_then(|answer| answer.cell),
            waiting_for: answer.and_then(|answer| answer.waiting_for),
            data_dir: home.data_dir(index).display().to_string(),
            log: home.log_file(index).display().to_string(),
            sql: home.shape.node(index).sql.to_string(),
            api: format!("http://{}", home.shape.node(index).api),
            dns: home.shape.node(index).dns.map(|dns| dns.to_string()),
            peers: home.shape.node(index).peers.to_string(),
            zone: home.shape.zone(index),
        });
        Status {
            address: home.shape.shared_sql().to_string(),
            api: format!("http://{}", home.shape.shared_api()),
            dns: home.shape.shared_dns().map(|dns| dns.to_string()),
            token: home.token.clone(),
            round_trip_micros: home.shape.round_trip.map(|time| time.as_micros()),
            nodes: nodes.collect(),
        }
    }

    fn text(&self) -> String {
        let row = |node: &Node| {
            let state = match (&node.waiting_for, node.pid) {
                _ if node.up => "up".to_owned(),
                (Some(awaited), _) => format!("waiting for {awaited}"),
                (None, Some(_)) => "not answering".to_owned(),
                (None, None) => "stopped".to_owned(),
            };
            [node.index.to_string(), or_dash(node.pid), node.sql.clone(), state]
        };
        let nodes = table(["NODE", "PID", "SQL", "STATE"], self.nodes.iter().map(row));
        let Status { address, api, token, .. } = self;
        let dns = self.dns.as_ref().map(|dns| format!("Their hosts are resolved at {dns}\n"));
        let dns = dns.unwrap_or_default();
        format!(
            "{nodes}\n\nDatabases are at {address}, and the console at {api}/console/\n\
             {dns}For `rookery db` and `rookery fleet`:\n\
             export ROOKERY_API={api} ROOKERY_TOKEN={token}"
        )
    }
}
