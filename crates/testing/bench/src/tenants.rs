//! What thousands of small, idle tenants cost: to create, to keep, and to wake.
//!
//! Tenants are created, and each is given a table of rows that name it, so that
//! an answer from the wrong tenant shows. The cluster is then left alone, but for any that are
//! to stay busy, and measured. Finally
//! tenants that nobody has touched since they were filled are asked one query on a fresh connection:
//! some now, and others after every node has been killed and restarted.

use std::fmt;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::Serialize;

use crate::cells::pulse::Pulse;
use crate::database::Database;
use crate::latency::{Latencies, Percentiles};
use crate::local::{Api, LocalCluster};
use crate::process::Processes;
use crate::report::{self, KIB, MIB};
use crate::round_trip::RoundTrip;

const TENANT_SIZE_BYTES: u64 = 1 << 30;
const TENANT_TPS: u32 = 10;
/// Creation is reported for this many tenants at each end.
const COHORT: usize = 1_000;
const FILLERS: usize = 16;
const SAMPLE_SEED: u64 = 1;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    #[arg(long, default_value_t = 9_000, value_parser = clap::value_parser!(u32).range(2..))]
    tenants: u32,
    /// How many are created at once.
    #[arg(long, default_value = "1")]
    creators: NonZeroUsize,
    /// How many commit once a second while the nodes are measured.
    #[arg(long, default_value_t = 0)]
    busy: usize,
    /// In each tenant's table.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rows: u32,
    /// When to measure the idle nodes, in seconds after the load. CPU is the mean since the last.
    #[arg(long, value_delimiter = ',', default_value = "10,30,60")]
    idle_seconds: Vec<u64>,
    /// How many tenants to wake, both before and after the restart.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    wake: u32,
    /// Begins each tenant's name.
    #[arg(long, default_value = "tenant")]
    prefix: String,
}

pub async fn run(options: Options) -> Result<Report> {
    let cluster = &options.cluster;
    let status = options.round_trip.impose_on(cluster).await?;
    let nodes = status.processes()?;
    let meter = IdleMeter { empty_bytes: nodes.resident_bytes_of_each()?, options: &options };

    let began = Instant::now();
    let (mut tenants, creations) = create(&status.api(), &options)?;
    let created_per_second = creations.len() as f64 / began.elapsed().as_secs_f64();
    let cohort = COHORT.min(creations.len());
    let percentiles = |times: &[Duration]| Latencies::from_iter(times.to_vec()).percentiles();
    let fills = stream::iter(&tenants)
        .map(Tenant::fill)
        .buffer_unordered(FILLERS.max(options.creators.get()));
    let fills: Vec<Duration> = fills.try_collect().await?;

    // Both samples span old and new tenants, and share none.
    tenants.shuffle(&mut SmallRng::seed_from_u64(SAMPLE_SEED));
    let sample = |offset| tenants.iter().skip(offset).step_by(2).take(options.wake as usize);
    let mut wrong = Vec::new();
    let busy =
        tenants.iter().rev().take(options.busy).map(|it| (it.name.clone(), it.database.clone()));
    let busy = Vec::from_iter(busy);
    let (idle, commits) = meter.watch_beside(&nodes, &busy).await?;
    let after_load = Phase { idle, commits, waking: Waking::measure(sample(0), &mut wrong).await? };

    let killed = cluster.kill(&status.nodes).await?;
    for node in &status.nodes {
        cluster.start(node.index).await?;
    }
    let nodes = cluster.all_up().await?.processes()?;
    let restart_seconds = killed.elapsed().as_secs_f64();
    let waking = Waking::measure(sample(1), &mut wrong).await?;
    let (idle, commits) = meter.watch_beside(&nodes, &busy).await?;
    let after_restart = Phase { idle, commits, waking };

    Ok(Report {
        tenants: tenants.len(),
        create_first: percentiles(&creations[..cohort]),
        create_last: percentiles(&creations[creations.len() - cohort..]),
        create_all: percentiles(&creations),
        created_per_second,
        fill: percentiles(&fills),
        empty_bytes: meter.empty_bytes,
        after_load,
        restart_seconds,
        after_restart,
        wrong,
    })
}

fn create(api: &Api, options: &Options) -> Result<(Vec<Tenant>, Vec<Duration>)> {
    let names = Vec::from_iter((0..options.tenants).map(|it| format!("{}_{it}", options.prefix)));
    let created = api.create_many(&names, TENANT_SIZE_BYTES, TENANT_TPS, options.creators.get())?;
    let tenant = |(name, (database, took))| (Tenant { name, database, rows: options.rows }, took);
    Ok(names.into_iter().zip(created).map(tenant).collect())
}

struct Tenant {
    name: String,
    database: Database,
    rows: u32,
}

impl Tenant {
    /// How long it took to connect, create the table and insert the rows.
    async fn fill(&self) -> Result<Duration> {
        let Tenant { name, database, rows } = self;
        let started = Instant::now();
        let client = database.connect().await.with_context(|| name.clone())?;
        let create = "CREATE TABLE notes (id integer PRIMARY KEY, owner text NOT NULL)";
        client.batch_execute(create).await.with_context(|| format!("{name}: {create}"))?;
        let values: Vec<String> = (1..=*rows).map(|id| format!("({id}, '{name}')")).collect();
        let insert = format!("INSERT INTO notes VALUES {}", values.join(", "));
        let inserted = client.execute(&insert, &[]).await.with_context(|| name.clone())?;
        ensure!(inserted == u64::from(*rows), "{name} took {inserted} rows of {rows}");
        Ok(started.elapsed())
    }
}

#[derive(Serialize)]
struct Waking {
    /// Authentication included, and so the client's side of SCRAM.
    connect: Percentiles,
    query: Percentiles,
    together: Percentiles,
}

impl Waking {
    async fn measure(
        tenants: impl Iterator<Item = &Tenant>,
        wrong: &mut Vec<String>,
    ) -> Result<Waking> {
        let [mut connect, mut query, mut together] = <[Latencies; 3]>::default();
        for Tenant { name, database, rows } in tenants {
            let started = Instant::now();
            let client = database.connect().await.with_context(|| name.clone())?;
            let connected = Instant::now();
            let question = "SELECT count(*), min(owner), max(owner) FROM notes";
            let answer = client.query_typed_one(question, &[]).await;
            let answered = Instant::now();
            connect.record(connected - started);
            query.record(answered - connected);
            together.record(answered - started);

            let row = answer.with_context(|| format!("{name}: {question}"))?;
            let found: (i64, Option<&str>, Option<&str>) =
                (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
            if found != (i64::from(*rows), Some(name), Some(name)) {
                wrong.push(format!("{name} answered {found:?} about its {rows} rows"));
            }
        }
        let [connect, query, together] = [connect, query, together].map(|one| one.percentiles());
        Ok(Waking { connect, query, together })
    }
}

struct IdleMeter<'a> {
    /// Each node's resident memory before the first tenant.
    empty_bytes: Vec<u64>,
    options: &'a Options,
}

impl IdleMeter<'_> {
    /// Also says how long the commits of the `busy` tenants took meanwhile.
    async fn watch_beside(
        &self,
        nodes: &Processes,
        busy: &[(String, Database)],
    ) -> Result<(Vec<Idle>, Percentiles)> {
        let pulse = Pulse::start(busy, Duration::from_secs(1));
        let (idle, commits) = (self.watch(nodes).await?, pulse.take_latencies());
        pulse.finish().await.map(|_| (idle, commits))
    }

    async fn watch(&self, nodes: &Processes) -> Result<Vec<Idle>> {
        let started = tokio::time::Instant::now();
        let tenants = f64::from(self.options.tenants);
        let mut readings = Vec::new();
        for &at_seconds in &self.options.idle_seconds {
            let (since, cpu_before) = (Instant::now(), nodes.cpu_of_each()?);
            tokio::time::sleep_until(started + Duration::from_secs(at_seconds)).await;
            let (cpu, elapsed) = (nodes.cpu_of_each()?, since.elapsed());
            for (node, resident_bytes) in nodes.resident_bytes_of_each()?.into_iter().enumerate() {
                let busy = cpu[node].saturating_sub(cpu_before[node]);
                let extra_bytes = resident_bytes.saturating_sub(self.empty_bytes[node]);
                readings.push(Idle {
                    at_seconds,
                    node,
                    cpu_percent: 100.0 * busy.div_duration_f64(elapsed),
                    resident_bytes,
                    bytes_per_tenant: resident_bytes as f64 / tenants,
                    extra_bytes_per_tenant: extra_bytes as f64 / tenants,
                });
            }
        }
        Ok(readings)
    }
}

#[derive(Serialize)]
struct Idle {
    at_seconds: u64,
    node: usize,
    /// Of one core.
    cpu_percent: f64,
    resident_bytes: u64,
    bytes_per_tenant: f64,
    /// Without what the node held before it had any tenant.
    extra_bytes_per_tenant: f64,
}

#[derive(Serialize)]
struct Phase {
    idle: Vec<Idle>,
    /// Of the busy tenants.
    commits: Percentiles,
    waking: Waking,
}

#[derive(Serialize)]
pub struct Report {
    tenants: usize,
    create_first: Percentiles,
    create_last: Percentiles,
    create_all: Percentiles,
    created_per_second: f64,
    fill: Percentiles,
    empty_bytes: Vec<u64>,
    after_load: Phase,
    /// From killing every node until all had caught up.
    restart_seconds: f64,
    after_restart: Phase,
    wrong: Vec<String>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<24}{}", format!("{} tenants", self.tenants), Percentiles::HEADING)?;
        writeln!(f, "create, the first       {}", self.create_first)?;
        writeln!(f, "create, the last        {}", self.create_last)?;
        writeln!(f, "create, all             {}", self.create_all)?;
        writeln!(f, "add a table and rows    {}", self.fill)?;
        writeln!(f, "{:.0} were created a second", self.created_per_second)?;
        write!(f, "\nAfter the load:\n{}", self.after_load)?;
        let seconds = self.restart_seconds;
        write!(f, "\nAfter killing all nodes, up again in {seconds:.1} s:\n{}", self.after_restart)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.commits.count > 0 {
            writeln!(f, "busy: commit            {}", self.commits)?;
        }
        writeln!(f, "wake: connect           {}", self.waking.connect)?;
        writeln!(f, "wake: first query       {}", self.waking.query)?;
        writeln!(f, "wake: both              {}", self.waking.together)?;
        writeln!(
            f,
            "idle for  node  % of a core  MiB resident  KiB a tenant  above an empty node"
        )?;
        for idle in &self.idle {
            write!(f, "{:>6} s{:>6}{:>13.2}", idle.at_seconds, idle.node, idle.cpu_percent)?;
            write!(f, "{:>14.1}", idle.resident_bytes as f64 / MIB)?;
            write!(f, "{:>14.1}", idle.bytes_per_tenant / KIB)?;
            writeln!(f, "{:>21.1}", idle.extra_bytes_per_tenant / KIB)?;
        }
        Ok(())
    }
}
