//! A run of the fleet in which one node of a local cluster becomes slow, and stays so to the end.
//!
//! Tenants that it did not lead must be within the limit over the whole run. Its own must be from
//! [`RECOVERY_SECONDS`] after it became slow.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Run;
use super::side::Side;
use super::traffic::Clock;
use super::verdict::{self, Group};
use crate::chaos::{ClientRelay, Rig};
use crate::local::{LocalCluster, Node, Status};
use crate::report;

/// Of the measuring. Before it, the run finds out which node leads each tenant.
const FAULT_SECOND: u64 = 5;
const RECOVERY_SECONDS: u64 = 30;
const PACKET_DELAY: Duration = Duration::from_millis(5);
const STALLED_SHARE: f64 = 0.4;
const STATUS_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    run: Run,
    #[arg(long)]
    fault: Fault,
    /// The node that becomes slow [default: the one that leads the directory]
    #[arg(long)]
    node: Option<usize>,
    /// With `--fault processor`, how long the node is stopped at a time.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u64).range(1..500))]
    stall_millis: u64,
    /// With `--fault disk`, what each flush takes longer. It makes one of 2 ms ten times as slow.
    #[arg(long, default_value_t = 18)]
    flush_millis: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
enum Fault {
    /// Its process is stopped for two fifths of the time.
    Processor,
    /// All that it sends, to peers and to clients, arrives 5 ms later. It restarts the cluster.
    Network,
    /// It restarts the cluster.
    Disk,
}

#[derive(Serialize)]
pub struct Report {
    fault: Fault,
    node: usize,
    led_directory: bool,
    /// When `fleet status` first called it slow, and why.
    found: Option<(f64, String)>,
    own: Group,
    others: Group,
    /// What the autopilot did from the fault on, as far as it remembers.
    decisions: Vec<String>,
    fleet: verdict::Report,
}

pub async fn run(options: Options) -> Result<Report> {
    let mut cluster = options.run.fleet.local().context("give --dir")?;
    let rig = match options.fault {
        Fault::Processor => None,
        Fault::Network | Fault::Disk => Some(Rig::install(&mut cluster).await?),
    };
    let status = cluster.all_up().await?;
    let directory = directory_leader(&cluster, &status).await?;
    let node = status.nodes.get(options.node.unwrap_or(directory)).context("no such node")?;
    let api = status.api();
    let mut victim = Victim { node, status: &status, rig, options: &options, relay: None };
    if options.fault == Fault::Network {
        let (own, relayed) = (node.sql.parse()?, other_loopback(node.sql.parse()?)?);
        victim.relay = Some(ClientRelay::start(relayed, own).await?);
        api.resolver().context("give the cluster a --dns-zone")?.redirect(own.ip(), relayed.ip());
    }
    let (mut found, mut fault_unix) = (None, 0);
    let meanwhile = async |clock: Clock| {
        let begins = clock.start + Duration::from_secs(FAULT_SECOND);
        fault_unix = (clock.begun_unix + (begins - clock.begun)).as_secs();
        sleep_until(begins).await;
        let watch = async {
            let why = await_verdict(&cluster, &status, node).await?;
            found = Some((begins.elapsed().as_secs_f64(), why));
            Ok(())
        };
        let both = async { tokio::try_join!(victim.afflict(), watch) };
        let outcome = timeout_at(clock.end, both).await;
        victim.cure()?;
        outcome.map_or(Ok(()), |ended| ended.map(drop))
    };
    let side = Side::Rookery { api, gateways: Vec::new() };
    let fleet = options.run.measure(side, meanwhile).await?;
    let (name, from) = (node.index.to_string(), (FAULT_SECOND + RECOVERY_SECONDS) as usize);
    Ok(Report {
        fault: options.fault,
        node: node.index,
        led_directory: node.index == directory,
        found,
        own: fleet.group(|leader| leader == name, from),
        others: fleet.group(|leader| leader != name, 0),
        decisions: decisions_since(&cluster, &status, fault_unix).await?,
        fleet,
    })
}

struct Victim<'a> {
    node: &'a Node,
    status: &'a Status,
    options: &'a Options,
    rig: Option<Rig>,
    relay: Option<ClientRelay>,
}

impl Victim<'_> {
    /// Returns only if it fails.
    async fn afflict(&self) -> Result<()> {
        let Options { fault, stall_millis, flush_millis, .. } = *self.options;
        match (fault, &self.rig) {
            (Fault::Network, Some(rig)) => {
                rig.delay(self.node, &self.status.nodes, PACKET_DELAY);
                self.relay.iter().for_each(|relay| relay.delay(PACKET_DELAY));
            }
            (Fault::Disk, Some(rig)) => {
                rig.panel(self.node).flush_delay_millis.store(flush_millis, SeqCst);
            }
            _ => {
                let (stall, mut at) = (Duration::from_millis(stall_millis), Instant::now());
                loop {
                    self.node.signal(Signal::STOP)?;
                    sleep_until(at + stall).await;
                    self.node.signal(Signal::CONT)?;
                    at += stall.div_f64(STALLED_SHARE);
                    sleep_until(at).await;
                }
            }
        }
        std::future::pending().await
    }

    fn cure(&self) -> Result<()> {
        self.relay.iter().for_each(|relay| relay.delay(Duration::ZERO));
        if let Some(rig) = &self.rig {
            rig.heal();
            rig.panel(self.node).flush_delay_millis.store(0, SeqCst);
        }
        self.node.signal(Signal::CONT)
    }
}

/// A run that fails midway must not leave the node stopped.
impl Drop for Victim<'_> {
    fn drop(&mut self) {
        _ = self.cure();
    }
}

/// The same port at an address that no local cluster uses.
fn other_loopback(address: SocketAddr) -> Result<SocketAddr> {
    let IpAddr::V4(ip) = address.ip() else { bail!("a local cluster has IPv4 addresses") };
    Ok(SocketAddr::from((ip | std::net::Ipv4Addr::new(0, 255, 0, 0), address.port())))
}

async fn loads(cluster: &LocalCluster, status: &Status) -> Result<Vec<Value>> {
    let fleet = cluster.operate(status, "fleet status").await?;
    let nodes = fleet["nodes"].as_array().context("the fleet has no nodes")?;
    Ok(nodes.iter().map(|node| node["load"].clone()).collect())
}

async fn directory_leader(cluster: &LocalCluster, status: &Status) -> Result<usize> {
    for _ in 0..60 {
        let loads = loads(cluster, status).await?;
        match loads.iter().position(|load| load["leads_directory"] == true) {
            Some(node) => return Ok(node),
            None => sleep(STATUS_PAUSE).await,
        }
    }
    bail!("no node leads the directory")
}

async fn await_verdict(cluster: &LocalCluster, status: &Status, node: &Node) -> Result<String> {
    loop {
        match loads(cluster, status).await?[node.index]["slow"].as_str() {
            Some(why) => return Ok(why.to_owned()),
            None => sleep(STATUS_PAUSE).await,
        }
    }
}

async fn decisions_since(
    cluster: &LocalCluster,
    status: &Status,
    unix: u64,
) -> Result<Vec<String>> {
    let autopilot = cluster.operate(status, "fleet autopilot").await?;
    let decisions = autopilot["decisions"].as_array().into_iter().flatten().filter_map(|it| {
        let second = it["unix_seconds"].as_u64()?.checked_sub(unix)?;
        Some(format!("{second} s: {}, since {}", it["action"].as_str()?, it["reason"].as_str()?))
    });
    Ok(decisions.collect())
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.fleet.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { fault, node, own, others, .. } = self;
        write!(f, "{}", self.fleet)?;
        let role = if self.led_directory { ", which led the directory," } else { "" };
        writeln!(f, "Node {node}{role} was slow from second {FAULT_SECOND}: {fault:?}.")?;
        self.decisions.iter().try_for_each(|decision| writeln!(f, "  {decision}"))?;
        match &self.found {
            Some((seconds, why)) => writeln!(f, "It was found slow after {seconds:.1} s: {why}.")?,
            None => writeln!(f, "It was never found slow.")?,
        }
        let Group { tenants, over_limit, .. } = others;
        writeln!(
            f,
            "Of the {tenants} tenants that it did not lead, {over_limit} were over the limit."
        )?;
        let Group { tenants, over_limit, last_within_limit_from_second } = own;
        write!(
            f,
            "Of its own {tenants}, {over_limit} were not back within it in {RECOVERY_SECONDS} s"
        )?;
        match last_within_limit_from_second.map(|it| (it as u64).saturating_sub(FAULT_SECOND)) {
            Some(seconds) => writeln!(f, "; the last was after {seconds} s."),
            None => writeln!(f, "."),
        }
    }
}
