//! How well a tenant is cut, on workloads whose best cuts are known.
//!
//! One tenant is loaded, and taken through a list of steps: traffic, splits and drifts. Each stretch
//! of traffic gives a line of figures, from the counters of `rookery db show` before and after it.
//! Answers are checked as they come, and the whole database at the end.
//!
//! With rivals there are three such tenants on the same nodes, and they take each step in turn. Short
//! stretches then meet the same weather on a machine that does other work too.
//!
//! *The reference* is what sharding by hand would give: each node leads a separate tenant with its share of the
//! groups, and nothing crosses. Clients come to any node, as those of a split tenant do.

mod app;
mod bank;
mod carts;
mod clinics;
mod documents;
mod market;
mod meters;
mod outbox;
mod parcels;
mod postings;
mod rooms;
mod schools;
mod stretch;
mod tills;
mod tracker;
mod workload;

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use serde::Serialize;

use self::stretch::{Gauge, HEADING, Stretch};
use self::workload::{Kind, Workload};
use crate::database::Database;
use crate::driver::Load;
use crate::local::{LocalCluster, Status};
use crate::report;
use crate::round_trip::RoundTrip;
use crate::tpcc::Scale;

const SIZE_BYTES: u64 = 2_000_000_000;
const MOVE_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    #[arg(value_enum)]
    workload: Kind,
    /// In order, any of: run=SECONDS, rest=SECONDS, workload=PARTITIONS, hash=PARTITIONS, drift=PERCENT.
    /// For the runs that follow: rate=PER_SECOND, load=PERCENT of what the first run made, clients=COUNT, warm=SECONDS.
    /// A load of 0 closes the loop again
    #[arg(default_values = ["run=20", "workload=4", "run=20", "workload=8", "run=20"])]
    steps: Vec<Step>,
    /// Also run a tenant that is split by hash instead, and one that is never split.
    #[arg(long)]
    rivals: bool,
    /// Run the reference instead: a separate tenant on each node, all at once.
    #[arg(long, conflicts_with = "rivals")]
    reference: bool,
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
    Rate { per_second: u32 },
    Load { percent: u64 },
    Split { by: &'static str, partitions: u64 },
    Drift { percent: u64 },
    Clients { count: u32 },
    Warm { seconds: u64 },
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Step> {
        Ok(match text.split_once('=').and_then(|(name, it)| Some((name, it.parse().ok()?))) {
            Some(("run", seconds @ 1..)) => Step::Run { seconds },
            Some(("warm", seconds)) => Step::Warm { seconds },
            Some(("rest", seconds)) => Step::Rest { seconds },
            Some(("rate", rate @ 1..)) => Step::Rate { per_second: rate.try_into()? },
            Some(("load", percent)) => Step::Load { percent },
            Some(("clients", count @ 1..)) => Step::Clients { count: count.try_into()? },
            Some(("workload", partitions)) => Step::Split { by: "workload", partitions },
            Some(("hash", partitions)) => Step::Split { by: "hash", partitions },
            Some(("drift", percent @ ..=100)) => Step::Drift { percent },
            _ => bail!("see --help for the steps"),
        })
    }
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
    for &(name, role) in
        &roles[..if options.rivals { roles.len() } else { usize::from(!options.reference) }]
    {
        let name = format!("{name}-{number:04x}");
        let database = status.api().create(&name, SIZE_BYTES, options.tps)?;
        let workload = options.load(database, 1).await?;
        tenants.push(Tenant { name, role, workload, after: Vec::new() });
    }
    if options.reference {
        tenants = options.reference_tenants(&status, number).await?;
    }
    let (mut clients, mut rate, mut warmup_seconds) = (*clients, *rate, 0);
    for (&step, seed) in steps.iter().zip(seed << 16..) {
        match step {
            Step::Rate { per_second } => rate = Some(per_second),
            Step::Load { percent } => {
                let first = report.stretches.first().context("a load must come after a run")?;
                rate =
                    Some((first.per_second * percent as f64 / 100.0) as u32).filter(|&it| it > 0);
            }
            Step::Clients { count } => clients = count,
            Step::Warm { seconds } => warmup_seconds = seconds,
            _ => {}
        }
        let load = Load { clients, seconds: 0, warmup_seconds, rate, seed };
        if options.reference {
            let share = |all: u32| all.div_ceil(tenants.len() as u32);
            let load = Load { clients: share(clients), rate: rate.map(share), ..load };
            let each =
                try_join_all(tenants.iter_mut().map(|it| it.take(step, (cluster, &status), load)));
            let all = Stretch::together(each.await?.into_iter().flatten().collect());
            report.stretches.extend(all.inspect(|stretch| eprint!("{stretch}")));
            continue;
        }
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

impl Options {
    /// With one of so many `shares` of the groups.
    async fn load(&self, database: Database, shares: usize) -> Result<Workload> {
        let groups = self.groups.unwrap_or(self.workload.usual_groups()) as usize;
        Workload::load(self.workload, database, (groups.div_ceil(shares), self.scale), self.seed)
            .await
    }

    async fn reference_tenants(&self, status: &Status, number: u16) -> Result<Vec<Tenant>> {
        let (api, mut tenants) = (status.api(), Vec::new());
        let addresses = Vec::from_iter(status.nodes.iter().map(|it| &it.sql));
        for node in &status.nodes {
            let name = format!("share-{number:04x}-{}", node.index);
            let database =
                api.create(&name, SIZE_BYTES, self.tps.div_ceil(addresses.len() as u32))?;
            api.move_partition(&name, api.placement(&name)?.id, node.index, MOVE_PAUSE)?;
            let workload = self.load(database.behind(&addresses)?, addresses.len()).await?;
            tenants.push(Tenant { name, role: Role::Unsplit, workload, after: Vec::new() });
        }
        Ok(tenants)
    }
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
            Step::Rate { .. } | Step::Load { .. } | Step::Clients { .. } | Step::Warm { .. } => {}
            Step::Split { .. } if *role == Role::Unsplit => {}
            Step::Split { by, partitions } => {
                let by = if *role == Role::Hashed { "hash" } else { by };
                let split = format!("db split {name} --partitions {partitions} --by {by} --wait");
                let began = Instant::now();
                cluster.operate(status, &split).await?;
                after.push(format!("a split by {by} ({:.0} s)", began.elapsed().as_secs_f64()));
            }
            Step::Run { seconds } => {
                let gauge = Gauge { cluster, status, tenant: name };
                let mut stretch = workload.drive(Load { seconds, ..load }, gauge).await?;
                stretch.after = std::mem::take(after).join(", ");
                stretch.best_percent = 100.0
                    * workload.share_between_groups()
                    * (1.0 - 1.0 / stretch.partitions as f64);
                return Ok(Some(stretch));
            }
        }
        Ok(None)
    }
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Lookups fanned out, requests between partitions, lock waits and CPU are for each commit."
        )?;
        writeln!(f, "{HEADING}")?;
        self.stretches.iter().try_for_each(|stretch| stretch.fmt(f))?;
        if self.wrong.is_empty() { writeln!(f, "Every answer was right.") } else { Ok(()) }
    }
}
