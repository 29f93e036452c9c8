//! A local cluster of several cells, which serves and heals while ever more of it fails.
//!
//! Some tenants keep a `pulse` through the one address, so most are served by a node of another cell.
//! At each fault they all connect anew. In the end every busy tenant must hold exactly what was
//! acknowledged, and every other must still be listed.

pub mod pulse;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::Value;
use tokio::time::sleep_until;

use self::pulse::Pulse;
use crate::database::Database;
use crate::latency::Percentiles;
use crate::local::{LocalCluster, Node, Status};
use crate::process::Processes;
use crate::report::{self, MIB};

const CREATORS: usize = 128;
const COMMANDS_AT_ONCE: usize = 8;
const PASSAGES: usize = 24;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[arg(long, default_value_t = 9_000)]
    tenants: usize,
    /// How many of them commit five times a second.
    #[arg(long, default_value_t = 300)]
    busy: usize,
    /// The least that each phase lasts.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

struct Trial<'a> {
    options: &'a Options,
    status: Status,
    busy: &'a [(String, Database)],
    pulse: Pulse,
    phases: Vec<Phase>,
}

pub async fn run(options: Options) -> Result<Report> {
    let (cluster, status) = (&options.cluster, options.cluster.all_up().await?);
    let mut cells = BTreeMap::<u16, BTreeMap<String, usize>>::new();
    for Node { cell, zone, .. } in &status.nodes {
        let zones = cells.entry(cell.unwrap_or_default()).or_default();
        *zones.entry(zone.clone().unwrap_or_default()).or_default() += 1;
    }
    let is_fit = cells.len() > 1 && cells.values().all(|zones| zones.len() >= 3);
    ensure!(
        is_fit,
        "this needs cells, in three zones: see --cell-nodes and --zones of `rookery local up`"
    );
    let names = Vec::from_iter((0..options.tenants).map(|number| format!("cells_{number}")));
    let began = Instant::now();
    let created = status.api().create_many(&names, 1 << 30, 10, CREATORS)?;
    let create_seconds = began.elapsed().as_secs_f64();
    let busy = names.into_iter().zip(created.into_iter().map(|(database, _)| database));
    let busy = Vec::from_iter(busy.take(options.busy));
    let pulse = Pulse::start(&busy, Duration::from_millis(200));
    pulse.await_served(|_| true).await?;

    let mut trial = Trial { options: &options, status, busy: &busy, pulse, phases: Vec::new() };
    trial.suffer(&Vec::from_iter(cells.keys().copied())).await?;
    let Trial { status, pulse, phases, .. } = trial;
    let resident_bytes = status.processes()?.resident_bytes_of_each()?.iter().sum();
    let (commits, mut wrong) = match pulse.finish().await {
        Ok(commits) => (commits, Vec::new()),
        Err(error) => (0, vec![format!("{error:#}")]),
    };
    let listed = cluster.operate(&status, "db list").await?.as_array().map_or(0, Vec::len);
    wrong.extend((listed < options.tenants).then(|| format!("only {listed} tenants are listed")));
    Ok(Report {
        cells,
        tenants: options.tenants,
        create_seconds,
        phases,
        resident_bytes,
        commits,
        wrong,
    })
}

impl Trial<'_> {
    async fn suffer(&mut self, cells: &[u16]) -> Result<()> {
        self.phase("nothing fails", async |_| Ok(None)).await?;
        self.phase("tenants change cells", async |it| it.change_cells(cells).await.map(Some))
            .await?;
        let holders = self.directory_holders().await?;
        let of_cell =
            |cell| Vec::from_iter(holders.iter().filter(|it| it.1 == cell).map(|it| it.0));
        self.lose("a cell's directory", &of_cell(cells[cells.len() - 1]), false).await?;
        self.lose("the root", &of_cell(cells[0]), false).await?;
        let victim = self.replicas(&self.busy[0].0).await?[0];
        self.lose("a node and its disk", &[victim], true).await?;
        let nodes = &self.status.nodes;
        let zone =
            Vec::from_iter(nodes.iter().filter(|it| it.zone == nodes[0].zone).map(|it| it.index));
        self.lose("a zone", &zone, false).await
    }

    async fn change_cells(&self, cells: &[u16]) -> Result<Duration> {
        let began = Instant::now();
        let send_on = async |(name, _): &(String, Database)| {
            let shown = self.operate(&format!("db show {name}")).await?;
            let at =
                cells.iter().position(|&cell| shown["cell"] == cell).context("no cell is shown")?;
            let next = cells[(at + 1) % cells.len()];
            self.operate(&format!("db move {name} --cell {next} --wait")).await.map(drop)
        };
        let moves = stream::iter(self.busy.iter().take(PASSAGES)).map(&send_on);
        moves.buffer_unordered(COMMANDS_AT_ONCE).try_collect::<()>().await.map(|()| began.elapsed())
    }

    /// Tenants that keep a majority must be served meanwhile, and all of them afterwards.
    async fn lose(&mut self, what: &str, indexes: &[usize], with_disks: bool) -> Result<()> {
        let cluster = &self.options.cluster;
        let placements = stream::iter(self.busy).map(|(name, _)| self.replicas(name));
        let placements: Vec<Vec<usize>> =
            placements.buffered(COMMANDS_AT_ONCE).try_collect().await?;
        let is_spared =
            |tenant: usize| placements[tenant].iter().filter(|it| indexes.contains(it)).count() < 2;
        let nodes = Vec::from_iter(indexes.iter().map(|&index| self.status.nodes[index].clone()));
        let kill = async |it: &Self| {
            cluster.kill(&nodes).await?;
            it.pulse.await_served(is_spared).await.map(Some)
        };
        self.phase(&format!("{what} is killed"), kill).await?;
        let heal = async |it: &Self| {
            let began = Instant::now();
            for node in &nodes {
                if with_disks {
                    std::fs::remove_dir_all(&node.data_dir)?;
                }
                cluster.start(node.index).await?;
            }
            cluster.all_up().await?;
            it.pulse.await_served(|_| true).await.map(|_| Some(began.elapsed()))
        };
        self.phase("  and started", heal).await
    }

    async fn phase(
        &mut self,
        name: &str,
        act: impl AsyncFnOnce(&Self) -> Result<Option<Duration>>,
    ) -> Result<()> {
        self.pulse.take_latencies();
        let began = Instant::now();
        let took = act(self).await.with_context(|| name.to_owned())?;
        self.status = self.options.cluster.status().await?;
        let running = Processes::new(self.status.nodes.iter().flat_map(Node::pid).collect());
        let (since, cpu_before) = (Instant::now(), running.cpu()?);
        let length = Duration::from_secs(self.options.seconds);
        sleep_until((began + length).max(since + length / 2).into()).await;
        let cores = running.cpu()?.saturating_sub(cpu_before).div_duration_f64(since.elapsed());
        let (seconds, commits) = (took.map(|it| it.as_secs_f64()), self.pulse.take_latencies());
        self.phases.push(Phase { name: name.to_owned(), seconds, cores, commits });
        Ok(())
    }

    async fn operate(&self, words: &str) -> Result<Value> {
        self.options.cluster.operate(&self.status, words).await
    }

    async fn replicas(&self, name: &str) -> Result<Vec<usize>> {
        let mut shown = self.operate(&format!("db show {name}")).await?;
        Ok(serde_json::from_value(shown["partitions"][0]["replicas"].take())?)
    }

    /// With their cells.
    async fn directory_holders(&self) -> Result<BTreeSet<(usize, u16)>> {
        let fleet = self.operate("fleet status").await?;
        let nodes = fleet["nodes"].as_array().context("no nodes are shown")?.iter();
        let holders = nodes.filter(|node| node["holds_directory"] == true);
        let pairs = holders.map(|node| serde_json::json!([node["id"], node["cell"]]));
        Ok(serde_json::from_value(pairs.collect())?)
    }
}

#[derive(Serialize)]
struct Phase {
    name: String,
    /// Until the moves were done, the tenants were served anew, or all nodes were up as well.
    seconds: Option<f64>,
    /// Of all nodes together, after that.
    cores: f64,
    commits: Percentiles,
}

#[derive(Serialize)]
pub struct Report {
    /// How many nodes each has in each zone.
    cells: BTreeMap<u16, BTreeMap<String, usize>>,
    tenants: usize,
    create_seconds: f64,
    phases: Vec<Phase>,
    resident_bytes: u64,
    commits: u64,
    wrong: Vec<String>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cells = Vec::from_iter(self.cells.values().map(|zones| Vec::from_iter(zones.values())));
        writeln!(f, "cells, by zone: {cells:?}")?;
        writeln!(f, "{} tenants were created in {:.0} s", self.tenants, self.create_seconds)?;
        writeln!(f, "{:<30}  done cores{}", "", Percentiles::HEADING)?;
        for Phase { name, seconds, cores, commits } in &self.phases {
            let done = seconds.map_or("-".into(), |seconds| format!("{seconds:.1}s"));
            writeln!(f, "{name:<30}{done:>6}{cores:>6.1}{commits}")?;
        }
        writeln!(
            f,
            "{:.0} MiB resident; {} commits checked",
            self.resident_bytes as f64 / MIB,
            self.commits
        )
    }
}
