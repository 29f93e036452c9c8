//! Rookery beside PostgreSQL: the same cores, flush time, data and client, in turn.
//!
//! Both run throughout, so that both have warm caches. After every run the next waits until all
//! servers have gone quiet, so that neither pays for the other's compaction or vacuum. Each side
//! first finds its best number of clients. A wrong answer anywhere ends the comparison.

mod chart;
pub mod load;
pub mod overflow;
mod peer;
pub(crate) mod stage;
mod workload;

use std::path::PathBuf;
use std::time::Instant;
use std::{fmt, fs};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::Value;

use self::peer::Peer;
pub(crate) use self::stage::Stage;
use self::stage::await_quiet;
use self::workload::{Run, Workload};
use crate::local::Status;
use crate::process::{Processes, pinned, printed};
use crate::report;

/// The open-loop runs are at this share of the peer's best throughput.
const PACED_SHARE: f64 = 0.7;
const PACED_CLIENTS: u32 = 64;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    stage: Stage,
    #[arg(long, value_delimiter = ',', default_value = "rookery,direct,pooled")]
    sides: Vec<Side>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "select-only,simple-update,tpcb-like,hot-row,tpcc"
    )]
    workloads: Vec<Workload>,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// How long each number of clients is tried. With 0, all sides take the same usual one.
    #[arg(long, default_value_t = 5)]
    trial_seconds: u32,
    /// Draw the medians into this SVG file.
    #[arg(long, value_name = "FILE")]
    chart: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Side {
    Rookery,
    Direct,
    Pooled,
}

impl Side {
    fn title(self) -> &'static str {
        match self {
            Side::Rookery => "Rookery",
            Side::Direct => "PostgreSQL",
            Side::Pooled => "PgBouncer",
        }
    }
}

pub async fn run(options: Options) -> Result<Report> {
    let contest = async |cluster| Contest::start(&options, cluster)?.hold().await;
    let report = options.stage.with_cluster(&[], contest).await?;
    if let Some(path) = &options.chart {
        fs::write(path, chart::draw(&report.closed_loop))?;
    }
    Ok(report)
}

struct Contest<'a> {
    options: &'a Options,
    cluster: Status,
    peer: Option<Peer>,
}

impl<'a> Contest<'a> {
    fn start(options: &'a Options, cluster: Status) -> Result<Contest<'a>> {
        let has_peer = options.sides.iter().any(|&side| side != Side::Rookery);
        let peer = has_peer.then(|| options.stage.start_peer(true)).transpose()?;
        Ok(Contest { options, cluster, peer })
    }

    async fn hold(&self) -> Result<Report> {
        let Options { sides, workloads, seconds, .. } = self.options;
        let mut report = Report::default();
        for group in workloads.chunk_by(|one, next| one.data() == next.data()) {
            report.loads.extend(self.load(group[0])?);
            for &workload in group {
                let tuned = sides.iter().map(|&side| self.tune(workload, side));
                let mut all: Vec<_> = tuned.collect::<Result<_>>()?;
                self.take_turns(&mut all, |it| workload.subcommand(it.side, it.clients, *seconds))?;
                report.closed_loop.extend(all);
            }
        }
        let peer = |it: &&Series| (it.workload, it.side) == (Workload::Tpcc, Side::Direct);
        if let Some(peer) = report.closed_loop.iter().find(peer) {
            let rate = (PACED_SHARE * peer.median().tps) as u32;
            let paced = |&side| Series::new(Workload::Tpcc, side, PACED_CLIENTS);
            report.open_loop = sides.iter().map(paced).collect();
            let words = |it: &Series| it.workload.subcommand(it.side, it.clients, *seconds);
            self.take_turns(&mut report.open_loop, |it| format!("{} --rate {rate}", words(it)))?;
        }
        for &side in sides.iter().filter(|_| workloads.contains(&Workload::Tpcc)) {
            self.child("tpcc check", &self.url(side, Workload::Tpcc)?)?;
        }
        Ok(report)
    }

    fn load(&self, workload: Workload) -> Result<Vec<Loaded>> {
        let (database, subcommand) = workload.data();
        self.peer.as_ref().map(|peer| peer.create(database)).transpose()?;
        let ours = self.options.sides.iter().copied().filter(|&side| side == Side::Rookery);
        let load = |side| {
            let (url, started) = (self.url(side, workload)?, Instant::now());
            self.child(subcommand, &url)?;
            let seconds = started.elapsed().as_secs_f64();
            self.await_quiet().map(|()| Loaded { subcommand, side, seconds })
        };
        ours.chain(self.peer.as_ref().map(|_| Side::Direct)).map(load).collect()
    }

    fn tune(&self, workload: Workload, side: Side) -> Result<Series> {
        let counts = workload.client_counts();
        let mut best = (0.0, counts[1]);
        for &clients in counts.iter().filter(|_| self.options.trial_seconds > 0) {
            let words = workload.subcommand(side, clients, self.options.trial_seconds);
            let tps = self.measure(workload, side, &words)?.tps;
            if tps > best.0 {
                best = (tps, clients);
            }
        }
        Ok(Series::new(workload, side, best.1))
    }

    fn take_turns(&self, all: &mut [Series], words: impl Fn(&Series) -> String) -> Result<()> {
        for _ in 0..self.options.runs {
            for series in &mut *all {
                series.runs.push(self.measure(series.workload, series.side, &words(series))?);
            }
        }
        all.iter_mut().for_each(|series| series.runs.sort_by(|a, b| a.tps.total_cmp(&b.tps)));
        Ok(())
    }

    fn measure(&self, workload: Workload, side: Side, words: &str) -> Result<Run> {
        let pids: Vec<_> = self.pids(side)?.iter().map(i32::to_string).collect();
        let words = format!("{words} --pids {}", pids.join(","));
        let run = workload.read(&self.child(&words, &self.url(side, workload)?)?)?;
        eprintln!("{:<14}{:<11}{:>8.0} tps", workload.name(), side.title(), run.tps);
        self.await_quiet().map(|()| run)
    }

    fn child(&self, words: &str, url: &str) -> Result<Value> {
        let mut child = pinned(&self.options.stage.client_cores, &std::env::current_exe()?);
        let report = printed(child.args(words.split(' ')).args(["--json", "--url", url]))?;
        Ok(serde_json::from_slice(&report)?)
    }

    fn await_quiet(&self) -> Result<()> {
        await_quiet(&Processes::new([self.pids(Side::Rookery)?, self.pids(Side::Direct)?].concat()))
    }

    fn pids(&self, side: Side) -> Result<Vec<i32>> {
        match side {
            Side::Rookery => self.cluster.nodes.iter().map(|node| node.pid()).collect(),
            _ => Ok(self.peer.as_ref().map(Peer::pids).unwrap_or_default()),
        }
    }

    /// The peer speaks no TLS, so nobody does.
    fn url(&self, side: Side, workload: Workload) -> Result<String> {
        let (database, _) = workload.data();
        let url = match self.peer.as_ref().filter(|_| side != Side::Rookery) {
            Some(peer) => peer.url(database, side == Side::Pooled),
            None => {
                let url = self.cluster.api().obtain_url(database, 100 << 30, 5000)?;
                // Where its name would lead (R15). The shared port forwards two connections in three.
                match self.cluster.api().leader_name(database)? {
                    Some(leader) => {
                        let leader = &self.cluster.nodes[leader.parse::<usize>()?];
                        let (login, _) = url.rsplit_once('@').context("the URL has no user")?;
                        format!("{login}@{}/{database}", leader.sql)
                    }
                    None => url,
                }
            }
        };
        Ok(format!("{url}?sslmode=disable"))
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    loads: Vec<Loaded>,
    closed_loop: Vec<Series>,
    open_loop: Vec<Series>,
}

#[derive(Serialize)]
struct Loaded {
    subcommand: &'static str,
    side: Side,
    seconds: f64,
}

#[derive(Serialize)]
struct Series {
    workload: Workload,
    side: Side,
    clients: u32,
    /// The slowest first.
    runs: Vec<Run>,
}

impl Series {
    fn new(workload: Workload, side: Side, clients: u32) -> Series {
        Series { workload, side, clients, runs: Vec::new() }
    }

    fn median(&self) -> Run {
        self.runs[(self.runs.len() - 1) / 2]
    }
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &[]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Loaded { subcommand, side, seconds } in &self.loads {
            writeln!(f, "{subcommand}: {seconds:.1} s on {}", side.title())?;
        }
        writeln!(f, "workload      side     clients  median   worst  CPU us retried")?;
        for series in &self.closed_loop {
            let Run { tps, cpu_micros_each: cpu, retried_percent: retried, .. } = series.median();
            let (name, side, worst) =
                (series.workload.name(), series.side.title(), series.runs[0].tps);
            let clients = series.clients;
            writeln!(
                f,
                "{name:<14}{side:<11}{clients:>5}{tps:>8.0}{worst:>8.0}{cpu:>8.0}{retried:>7.1}%"
            )?;
        }
        for series in &self.open_loop {
            let tails = series.runs.iter().filter_map(|run| run.tail_ms);
            let tails: Vec<_> = tails.map(|[p99, p999]| format!("{p99:.0}/{p999:.0}")).collect();
            let (side, tps) = (series.side.title(), series.median().tps);
            writeln!(f, "open loop at {tps:.0} tps, {side}: p99/p99.9 ms {}", tails.join(" "))?;
        }
        Ok(())
    }
}
