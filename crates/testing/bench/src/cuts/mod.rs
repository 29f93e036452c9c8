//! How well a tenant is cut, on workloads whose best cuts are known.
//!
//! One tenant is loaded, and taken through a list of steps: traffic, splits and drifts. Each stretch
//! of traffic gives a line of figures, from the counters of `rookery db show` before and after it.
//! Answers are checked as they come, and the whole database at the end.
//!
//! With rivals there are three such tenants on the same nodes, and they take each step in turn. Short
//! stretches then meet the same weather on a machine that does other work too.

mod app;
mod bank;
mod documents;
mod market;
mod postings;
mod tracker;
mod workload;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use self::workload::{Kind, Workload};
use crate::driver::Load;
use crate::local::{LocalCluster, Status};
use crate::report::{self, MIB};
use crate::round_trip::RoundTrip;
use crate::tpcc::Scale;

const SIZE_BYTES: u64 = 2_000_000_000;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    #[arg(value_enum)]
    workload: Kind,
    /// In order, any of: run=SECONDS, rest=SECONDS, workload=PARTITIONS, hash=PARTITIONS, drift=PERCENT
    #[arg(default_values = ["run=20", "workload=4", "run=20", "workload=8", "run=20"])]
    steps: Vec<Step>,
    /// Also run a tenant that is split by hash instead, and one that is never split.
    #[arg(long)]
    rivals: bool,
    /// The rate that the tenant declares.
    #[arg(long, default_value_t = 20_000)]
    tps: u32,
    /// How many groups of rows there are [default: 16 warehouses, 200 circles, and else 500]
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..))]
    groups: Option<u32>,
    #[command(flatten)]
    scale: Scale,
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// Open loop: this many transactions a second.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Run { seconds: u64 },
    Rest { seconds: u64 },
    Split { by: &'static str, partitions: u64 },
    Drift { percent: u64 },
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Step> {
        Ok(match text.split_once('=').and_then(|(name, it)| Some((name, it.parse().ok()?))) {
            Some(("run", seconds @ 1..)) => Step::Run { seconds },
            Some(("rest", seconds)) => Step::Rest { seconds },
            Some(("workload", partitions)) => Step::Split { by: "workload", partitions },
            Some(("hash", partitions)) => Step::Split { by: "hash", partitions },
            Some(("drift", percent @ ..=100)) => Step::Drift { percent },
            _ => bail!("see --help for the steps"),
        })
    }
}

#[derive(Deserialize)]
struct Shown {
    used_bytes: u64,
    committed: u64,
    committed_cross_partition: u64,
    lookups_fanned_out: u64,
    lock_waits: u64,
    lock_wait_micros: u64,
    moves_running: u64,
    moves_done: u64,
    partitions: Vec<ShownPartition>,
}

#[derive(Deserialize)]
struct ShownPartition {
    id: u64,
    committed: u64,
}

#[derive(Serialize)]
struct Stretch {
    tenant: String,
    /// The steps since the last traffic.
    after: String,
    partitions: usize,
    per_second: f64,
    p99_ms: f64,
    retried_percent: f64,
    cross_partition_percent: f64,
    best_percent: f64,
    /// The transactions that were anchored at the busiest partition, over the mean.
    busiest_load: f64,
    lookups_fanned_out_each: f64,
    /// Between partitions, by kind.
    requests_each: BTreeMap<String, f64>,
    lock_waits_each: f64,
    lock_wait_ms_each: f64,
    server_cpu_micros_each: f64,
    used_bytes: u64,
    moves_running: u64,
    moves_done: u64,
}

#[derive(Default, Serialize)]
pub struct Report {
    stretches: Vec<Stretch>,
    wrong: Vec<String>,
}

struct Tenant {
    name: String,
    role: Role,
    workload: Workload,
    /// The steps since the last traffic.
    after: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    AsTold,
    Hashed,
    Unsplit,
}

pub async fn run(options: Options) -> Result<Report> {
    let Options { cluster, steps, clients, rate, seed, .. } = &options;
    let (status, number) = (options.round_trip.impose_on(cluster).await?, rand::random::<u16>());
    let roles = [("cut", Role::AsTold), ("hash", Role::Hashed), ("whole", Role::Unsplit)];
    let (mut tenants, mut report) = (Vec::new(), Report::default());
    for &(name, role) in &roles[..if options.rivals { roles.len() } else { 1 }] {
        let name = format!("{name}-{number:04x}");
        let database = status.api().create(&name, SIZE_BYTES, options.tps)?;
        let size = (options.groups, options.scale);
        let workload = Workload::load(options.workload, database, size, *seed).await?;
        tenants.push(Tenant { name, role, workload, after: Vec::new() });
    }
    for (&step, seed) in steps.iter().zip(seed << 16..) {
        let load = Load { clients: *clients, seconds: 0, warmup_seconds: 0, rate: *rate, seed };
        for tenant in &mut tenants {
            let stretch = tenant.take(step, (cluster, &status), load).await?;
            report.stretches.extend(stretch.inspect(|stretch| eprint!("{stretch}")));
        }
    }
    for tenant in tenants {
        report.wrong.extend(tenant.workload.audit().await?);
    }
    Ok(report)
}

impl Tenant {
    async fn take(
        &mut self,
        step: Step,
        (cluster, status): (&LocalCluster, &Status),
        load: Load,
    ) -> Result<Option<Stretch>> {
        let Tenant { name, role, workload, after } = self;
        match step {
            Step::Rest { seconds } => {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                after.push(format!("{seconds} s of rest"));
            }
            Step::Drift { percent } => {
                workload.drift(percent, load.seed)?;
                after.push(format!("a drift of {percent}%"));
            }
            Step::Split { .. } if *role == Role::Unsplit => {}
            Step::Split { by, partitions } => {
                let by = if *role == Role::Hashed { "hash" } else { by };
                let split = format!("db split {name} --partitions {partitions} --by {by} --wait");
                let began = Instant::now();
                cluster.operate(status, &split).await?;
                after.push(format!("a split by {by} ({:.0} s)", began.elapsed().as_secs_f64()));
            }
            Step::Run { seconds } => {
                let stretch = measure((cluster, status, name), workload, Load { seconds, ..load });
                let after = std::mem::take(after).join(", ");
                return Ok(Some(Stretch { after, ..stretch.await? }));
            }
        }
        Ok(None)
    }
}

async fn measure(
    (cluster, status, tenant): (&LocalCluster, &Status, &str),
    workload: &Workload,
    load: Load,
) -> Result<Stretch> {
    let show = async || -> Result<Shown> {
        Ok(serde_json::from_value(cluster.operate(status, &format!("db show {tenant}")).await?)?)
    };
    let (before, requests_before) = (show().await?, status.partition_requests()?);
    let figures = workload.drive(load, &status.processes()?).await?;
    let (mut requests_each, after) = (status.partition_requests()?, show().await?);
    let committed = (after.committed - before.committed) as f64;
    for (kind, count) in &mut requests_each {
        *count = (*count - requests_before.get(kind).unwrap_or(&0.0)) / committed;
    }
    let each = |counter: fn(&Shown) -> u64| (counter(&after) - counter(&before)) as f64 / committed;
    let anchored = |now: &ShownPartition| {
        let then = before.partitions.iter().find(|it| it.id == now.id);
        now.committed - then.map_or(0, |it| it.committed)
    };
    let (busiest, partitions) =
        (after.partitions.iter().map(anchored).max(), after.partitions.len());
    Ok(Stretch {
        tenant: tenant.to_owned(),
        after: String::new(),
        partitions,
        per_second: figures.total.per_second,
        p99_ms: figures.total.latency.p99_ms,
        retried_percent: figures.total.retried_percent,
        cross_partition_percent: 100.0 * each(|it| it.committed_cross_partition),
        best_percent: 100.0 * workload.share_between_groups() * (1.0 - 1.0 / partitions as f64),
        busiest_load: busiest.unwrap_or_default() as f64 * partitions as f64 / committed,
        lookups_fanned_out_each: each(|it| it.lookups_fanned_out),
        requests_each,
        lock_waits_each: each(|it| it.lock_waits),
        lock_wait_ms_each: each(|it| it.lock_wait_micros) / 1000.0,
        server_cpu_micros_each: figures.server_cpu_micros_each.unwrap_or_default(),
        used_bytes: after.used_bytes,
        moves_running: after.moves_running,
        moves_done: after.moves_done,
    })
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stretch { partitions, per_second, p99_ms, retried_percent, busiest_load, .. } = self;
        write!(f, "{:<11}", self.tenant)?;
        write!(f, "{partitions:>5}{per_second:>8.0}{p99_ms:>8.1}{retried_percent:>7.1}%")?;
        write!(f, "{:>6.1}%{:>6.1}%", self.cross_partition_percent, self.best_percent)?;
        write!(f, "{busiest_load:>8.2}{:>7.3}", self.lookups_fanned_out_each)?;
        write!(f, "{:>9.2}", self.requests_each.values().sum::<f64>())?;
        write!(f, "{:>7.3}{:>8.2}", self.lock_waits_each, self.lock_wait_ms_each)?;
        write!(f, "{:>7.0}{:>7.1}", self.server_cpu_micros_each, self.used_bytes as f64 / MIB)?;
        writeln!(f, "{:>4}+{}  {}", self.moves_done, self.moves_running, self.after)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Lookups fanned out, requests between partitions, lock waits and CPU are for each commit."
        )?;
        writeln!(
            f,
            "tenant     parts     tps  p99 ms retried  cross   best busiest fanned requests  waits wait ms CPU us    MiB moves  after"
        )?;
        self.stretches.iter().try_for_each(|stretch| stretch.fmt(f))?;
        if self.wrong.is_empty() { writeln!(f, "Every answer was right.") } else { Ok(()) }
    }
}
