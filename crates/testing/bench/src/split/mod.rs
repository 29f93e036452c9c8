//! How fast a tenant's rows move to a new layout, and what its clients notice meanwhile.
//!
//! The tenant is loaded (`load`), put under a steady load (`client`), and given one layout after
//! another, each after a rest. At the end every row is checked (`audit`). It needs only the API, so
//! the cluster may be anywhere, and its machines may fail meanwhile.

mod audit;
mod client;
mod load;
mod schema;

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep};

use self::audit::Audit;
use self::client::{History, Outcome, RECONNECT_PATIENCE, Timing, Traffic};
use self::load::Load;
use self::schema::Schema;
use crate::driver::Arrivals;
use crate::latency::{Latencies, Percentiles};
use crate::local::{Api, LocalCluster, Program};
use crate::process::Processes;
use crate::report;

const TENANT_SIZE_BYTES: u64 = 1 << 40;
const TENANT_TPS: u32 = 100_000;
const POLL_PAUSE: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    /// The directory of a cluster that `rookery local up` started.
    #[arg(long, conflicts_with = "api")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    rookery: Program,
    /// The API of any other cluster, at several of its nodes if one may fail. Turn its autopilot off first.
    #[arg(long, requires = "token", value_delimiter = ',')]
    api: Vec<String>,
    #[arg(long, env = "ROOKERY_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// HOST:PORT of each node that clients may connect to [default: the tenant's own address]
    #[arg(long, value_delimiter = ',')]
    gateways: Vec<String>,
    /// The tenant to create.
    #[arg(long, default_value = "split")]
    name: String,
    #[arg(long, default_value_t = 1000)]
    megabytes: u64,
    /// The text in each row.
    #[arg(long, default_value_t = 500)]
    note_bytes: usize,
    #[arg(long, default_value_t = 4)]
    entries_per_account: u32,
    /// Go on with the tenant that an earlier run with the same sizes has left, even in the midst of a split load.
    #[arg(long)]
    resume: bool,
    /// Load it into so many partitions, by id, as a tenant that no one disk holds must be. Each has 256 families.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    load_into: u8,
    /// Connections that fill each table of a split tenant, and that check it at the end.
    #[arg(long, default_value = "8")]
    loaders: NonZeroUsize,
    /// Print the latency of each second.
    #[arg(long)]
    each_second: bool,
    /// How many it is to have, one order after another.
    #[arg(long, value_delimiter = ',', default_value = "4,8,1")]
    partitions: Vec<usize>,
    /// Hash every key, instead of keeping families together.
    #[arg(long)]
    by_hash: bool,
    /// Transfers a second. With zero, each client sends its next at once.
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    /// With zero, the tenant is idle.
    #[arg(long, default_value_t = 128)]
    clients: u32,
    /// How long it is served before each rest, without being measured.
    #[arg(long, default_value_t = 2)]
    settling_seconds: u64,
    /// How long the tenant is left alone before each order.
    #[arg(long, default_value_t = 15)]
    rest_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// What the API says of the tenant.
#[derive(Clone, Deserialize)]
struct Shown {
    moves_running: u64,
    moves_done: u64,
    used_bytes: u64,
    committed: u64,
    committed_cross_partition: u64,
    split_rows_done: u64,
    split_rows: u64,
    partitions: Vec<Value>,
}

type Sample = (Instant, Shown);

/// One order: when the rest before it began, when it was given, and when it was last seen running.
struct Order {
    partitions: usize,
    samples: [Sample; 3],
    ended: Instant,
    /// What the nodes had spent at the start of the rest, at the order, and at its end.
    spent: [Spent; 3],
}

/// By the nodes of a local cluster, so far.
#[derive(Clone, Copy)]
struct Spent {
    cpu_seconds: f64,
    written_megabytes: f64,
}

/// A cluster's APIs, and its processes if it is local.
struct Cluster {
    apis: Vec<Api>,
    nodes: Processes,
}

impl Cluster {
    fn spent(&self) -> Result<Spent> {
        let written_megabytes = self.nodes.written_bytes() as f64 / 1e6;
        Ok(Spent { cpu_seconds: self.nodes.cpu()?.as_secs_f64(), written_megabytes })
    }

    /// At the first API that answers.
    fn call<T>(&self, call: impl Fn(&Api) -> Result<T>) -> Result<T> {
        let next = |outcome: Result<T>, api| outcome.or_else(|_| call(api));
        block_in_place(|| self.apis[1..].iter().fold(call(&self.apis[0]), next))
    }
}

pub async fn run(options: Options) -> Result<Report> {
    let cluster = options.connect().await?;
    let mut database = cluster.apis[0].obtain(&options.name, TENANT_SIZE_BYTES, TENANT_TPS)?;
    if !options.gateways.is_empty() {
        database = database.behind(&options.gateways)?;
    }
    let (bytes, entries) = (options.megabytes * 1_000_000, options.entries_per_account.into());
    let schema = Schema::of_size(bytes, options.note_bytes, entries, options.load_into);
    let (partitions, began) = (usize::from(options.load_into), Instant::now());
    let loaders = (partitions > 1).then_some(options.loaders.get());
    let patient = database.clone().waiting_out_silence();
    let load = Load { schema, database: &patient, loaders };
    if !options.resume {
        load.create().await?;
        if loaders.is_some() {
            options.split(&cluster, partitions, Schema::loading_layout()).await?;
        }
    }
    load.run().await?;
    let load_seconds = began.elapsed().as_secs_f64();
    eprintln!("the load took {load_seconds:.0} s");

    let earlier = client::earlier_transfers(schema, &patient).await?;
    let arrivals = (options.rate > 0).then(|| Arrivals::new(options.rate, options.seed).into());
    let (next_id, first_id) = ((earlier.len() as i64).into(), earlier.len());
    let (is_over, errors, second) = Default::default();
    let traffic =
        Arc::new(Traffic { schema, database, arrivals, next_id, is_over, errors, second });
    if options.each_second {
        tokio::spawn(client::tell_each_second(traffic.clone()));
    }
    let serve = |number| client::serve(traffic.clone(), options.seed << 32 | u64::from(number));
    let (mut clients, mut orders) =
        (JoinSet::from_iter((0..options.clients).map(serve)), Vec::new());
    for &partitions in &options.partitions {
        tokio::select! {
            order = options.give(&cluster, partitions) => orders.push(order?),
            Some(ended) = clients.join_next() => bail!(ended?.err().expect("it is not over")),
        }
    }
    sleep(Duration::from_secs(options.rest_seconds)).await;
    traffic.is_over.store(true, Ordering::Relaxed);
    let after_rests = orders.iter().skip(1).map(|it| it.spent[1]).chain([cluster.spent()?]);

    let mut all = History { transfers: earlier, timings: Vec::new() };
    while let Some(history) = clients.join_next().await {
        let History { transfers, timings } = history??;
        all.transfers.extend(transfers);
        all.timings.extend(timings);
    }
    traffic.errors.lock().iter().for_each(|(error, count)| eprintln!("{count} times: {error}"));
    all.transfers.sort_unstable_by_key(|transfer| transfer.id);
    all.timings.sort_unstable_by_key(|timing| timing.ended);
    let count =
        |outcome| all.transfers[first_id..].iter().filter(|it| it.outcome == outcome).count();
    let mut report = Report {
        load_seconds,
        orders: orders
            .iter()
            .zip(after_rests)
            .map(|it| OrderFigures::new(it.0, it.1, &all.timings))
            .collect(),
        acknowledged: count(Outcome::Acknowledged),
        unknown: count(Outcome::Unknown),
        wrong: Vec::new(),
    };
    // The audit of a large tenant is long, and the figures should not be lost with it.
    eprintln!("{}\nchecking every row", serde_json::to_string(&report.orders)?);
    report.wrong = Audit::run(schema, &patient, options.loaders.get(), &all.transfers).await?;
    Ok(report)
}

impl Options {
    async fn connect(&self) -> Result<Cluster> {
        let Some(dir) = self.dir.clone() else {
            let token = self.token.as_ref().filter(|_| !self.api.is_empty());
            let token = token.context("give --dir, or --api and --token")?;
            let apis = self.api.iter().map(|url| Api::new(url, token)).collect();
            return Ok(Cluster { apis, nodes: Processes::new(Vec::new()) });
        };
        let cluster = LocalCluster { dir, rookery: self.rookery.clone() };
        let status = cluster.all_up().await?;
        cluster.operate(&status, "fleet autopilot off").await?;
        Ok(Cluster { apis: vec![status.api()], nodes: status.processes()? })
    }

    async fn give(&self, cluster: &Cluster, partitions: usize) -> Result<Order> {
        sleep(Duration::from_secs(self.settling_seconds.min(self.rest_seconds))).await;
        let (rested, at_rest) = (self.sample(cluster).await?, cluster.spent()?);
        sleep(Duration::from_secs(self.rest_seconds)).await;
        let (at_order, ([given, running], ended)) =
            (cluster.spent()?, self.split(cluster, partitions, Schema::layout()).await?);
        let spent = [at_rest, at_order, cluster.spent()?];
        Ok(Order { partitions, samples: [rested, given, running], ended, spent })
    }

    /// Returns the samples from before it and from just before its end, and when that was.
    async fn split(
        &self,
        cluster: &Cluster,
        partitions: usize,
        layout: Value,
    ) -> Result<([Sample; 2], Instant)> {
        let by = if self.by_hash { json!("hash") } else { json!({ "layout": layout }) };
        let (given, order) =
            (self.sample(cluster).await?, json!({ "partitions": partitions, "by": by }));
        cluster.call(|api| api.start_split(&self.name, &order))?;
        let (mut running, mut told) = (given.clone(), given.0);
        loop {
            let (now, shown) = self.sample(cluster).await?;
            if shown.moves_running == 0 && shown.moves_done > given.1.moves_done {
                ensure!(shown.partitions.len() == partitions, "the split has ended too soon");
                eprintln!("to {partitions} took {:.1?}", now - given.0);
                return Ok(([given, running], now));
            }
            if now - told >= PROGRESS_INTERVAL {
                ensure!(shown.moves_running > 0, "the split was called off; see the nodes' logs");
                eprintln!("{} of {} rows", shown.split_rows_done, shown.split_rows);
                told = now;
            }
            running = (now, shown);
            sleep(POLL_PAUSE).await;
        }
    }

    /// It sits out a failover.
    async fn sample(&self, cluster: &Cluster) -> Result<Sample> {
        let give_up = Instant::now() + RECONNECT_PATIENCE;
        loop {
            match cluster.call(|api| api.show(&self.name)) {
                Err(_) if Instant::now() < give_up => sleep(POLL_PAUSE).await,
                shown => return Ok((Instant::now(), serde_json::from_value(shown?)?)),
            }
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    load_seconds: f64,
    orders: Vec<OrderFigures>,
    acknowledged: usize,
    unknown: usize,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct OrderFigures {
    partitions: usize,
    /// The whole tenant, indexes included, and the nodes that led its partitions.
    megabytes: f64,
    giving_nodes: usize,
    before: SpanFigures,
    during: SpanFigures,
    /// These are zero unless the cluster is local. The first is beyond what the nodes take at rest.
    cpu_seconds: f64,
    /// Until it was done, and until the end of the next rest, which has the compactions that it left.
    written_megabytes: [f64; 2],
}

#[derive(Serialize)]
struct SpanFigures {
    seconds: f64,
    tps: f64,
    crossing_percent: f64,
    latency: Percentiles,
    /// The longest time in which no transaction ended.
    pause_ms: f64,
    met_errors: usize,
}

impl OrderFigures {
    fn new(
        Order { partitions, samples, ended, spent }: &Order,
        after_rest: Spent,
        timings: &[Timing],
    ) -> OrderFigures {
        let [rested, given, running] = samples;
        let leaders = given.1.partitions.iter().map(|it| it["leader"].to_string());
        let cores_at_rest =
            (spent[1].cpu_seconds - spent[0].cpu_seconds) / (given.0 - rested.0).as_secs_f64();
        OrderFigures {
            cpu_seconds: spent[2].cpu_seconds
                - spent[1].cpu_seconds
                - cores_at_rest * (*ended - given.0).as_secs_f64(),
            written_megabytes: [spent[2], after_rest]
                .map(|it| it.written_megabytes - spent[1].written_megabytes),
            partitions: *partitions,
            megabytes: given.1.used_bytes as f64 / 1e6,
            giving_nodes: BTreeSet::from_iter(leaders).len(),
            before: SpanFigures::new(rested, &given.1, given.0, timings),
            during: SpanFigures::new(given, &running.1, *ended, timings),
        }
    }
}

impl SpanFigures {
    /// `timings` are in the order in which they ended.
    fn new((start, first): &Sample, last: &Shown, end: Instant, timings: &[Timing]) -> SpanFigures {
        let ends = timings.iter().map(|it| it.ended).filter(|it| (*start..end).contains(it));
        let (ends, seconds) = (Vec::from_iter(ends), (end - *start).as_secs_f64());
        let pause = ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default();
        let due = timings.iter().filter(|it| (*start..end).contains(&it.due));
        let crossed = last.committed_cross_partition - first.committed_cross_partition;
        SpanFigures {
            seconds,
            tps: ends.len() as f64 / seconds,
            crossing_percent: 100.0 * crossed as f64
                / (last.committed - first.committed).max(1) as f64,
            latency: due.clone().map(|it| it.ended - it.due).collect::<Latencies>().percentiles(),
            pause_ms: pause.as_secs_f64() * 1000.0,
            met_errors: due.filter(|it| it.met_error).count(),
        }
    }
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "        seconds    tps  crossing{}  pause ms  errors", Percentiles::HEADING)?;
        for order in &self.orders {
            let OrderFigures { partitions, megabytes, giving_nodes, before, during, .. } = order;
            let rate = megabytes / during.seconds;
            writeln!(f, "  rest  {before}\n{:<8}{during}", format!("to {partitions}"))?;
            writeln!(
                f,
                "        {megabytes:.0} MB at {rate:.1} MB/s, or {:.1} from each of {giving_nodes} nodes",
                rate / *giving_nodes as f64
            )?;
            let ([written, in_all], cpu_ms) =
                (order.written_megabytes, order.cpu_seconds * 1e3 / megabytes);
            if written > 0.0 {
                writeln!(
                    f,
                    "        {cpu_ms:.0} ms of CPU a MB; {written:.0} MB written, and {in_all:.0} after a rest"
                )?;
            }
        }
        let Report { acknowledged, unknown, load_seconds, .. } = self;
        writeln!(f, "The load took {load_seconds:.0} s.")?;
        writeln!(f, "{acknowledged} transfers were acknowledged, and {unknown} were in doubt.")?;
        if self.wrong.is_empty() {
            writeln!(f, "Every row is there once, and as it should be.")?;
        }
        Ok(())
    }
}

impl fmt::Display for SpanFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SpanFigures { seconds, tps, crossing_percent, latency, pause_ms, met_errors } = self;
        write!(f, "{seconds:>7.1}{tps:>7.0}{crossing_percent:>9.1}%{latency}")?;
        write!(f, "{pause_ms:>10.0}{met_errors:>8}")
    }
}
