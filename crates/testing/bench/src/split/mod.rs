//! How fast a tenant's rows move to a new layout, and what its clients notice meanwhile.
//!
//! The tenant is loaded (`schema`), put under a steady load (`client`), and given one layout after
//! another, each after a rest. At the end every row is checked (`audit`). It needs only the API, so
//! the cluster may be anywhere, and its machines may fail meanwhile.

mod audit;
mod client;
mod schema;

use std::collections::BTreeSet;
use std::fmt;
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
use self::schema::Schema;
use crate::driver::Arrivals;
use crate::latency::{Latencies, Percentiles};
use crate::local::{Api, LocalCluster, Program};
use crate::report;

const TENANT_SIZE_BYTES: u64 = 1 << 40;
const TENANT_TPS: u32 = 100_000;
const WARM_UP: Duration = Duration::from_secs(2);
const POLL_PAUSE: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    /// The directory of a cluster that `rookery local up` started.
    #[arg(long, conflicts_with = "api")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    rookery: Program,
    /// The API of any other cluster. Turn its autopilot off first.
    #[arg(long, requires = "token")]
    api: Option<String>,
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
}

pub async fn run(options: Options) -> Result<Report> {
    let api = options.connect().await?;
    let mut database = api.create(&options.name, TENANT_SIZE_BYTES, TENANT_TPS)?;
    if !options.gateways.is_empty() {
        database = database.behind(&options.gateways)?;
    }
    let (bytes, entries) = (options.megabytes * 1_000_000, options.entries_per_account.into());
    let (schema, began) = (Schema::of_size(bytes, options.note_bytes, entries), Instant::now());
    schema.load(&database).await?;
    let load_seconds = began.elapsed().as_secs_f64();
    eprintln!("the load took {load_seconds:.0} s");

    let arrivals = (options.rate > 0).then(|| Arrivals::new(options.rate, options.seed).into());
    let (next_id, is_over) = Default::default();
    let traffic = Arc::new(Traffic { schema, database, arrivals, next_id, is_over });
    let serve = |number| client::serve(traffic.clone(), options.seed << 32 | u64::from(number));
    let (mut clients, mut orders) =
        (JoinSet::from_iter((0..options.clients).map(serve)), Vec::new());
    for &partitions in &options.partitions {
        tokio::select! {
            order = options.give(&api, partitions) => orders.push(order?),
            Some(ended) = clients.join_next() => bail!(ended?.err().expect("it is not over")),
        }
    }
    traffic.is_over.store(true, Ordering::Relaxed);

    let mut all = History::default();
    while let Some(history) = clients.join_next().await {
        let History { transfers, timings } = history??;
        all.transfers.extend(transfers);
        all.timings.extend(timings);
    }
    all.transfers.sort_unstable_by_key(|transfer| transfer.id);
    all.timings.sort_unstable_by_key(|timing| timing.ended);
    let count = |outcome| all.transfers.iter().filter(|it| it.outcome == outcome).count();
    let mut report = Report {
        load_seconds,
        orders: orders.iter().map(|order| OrderFigures::new(order, &all.timings)).collect(),
        acknowledged: count(Outcome::Acknowledged),
        unknown: count(Outcome::Unknown),
        wrong: Vec::new(),
    };
    // The audit of a large tenant is long, and the figures should not be lost with it.
    eprintln!("{}\nchecking every row", serde_json::to_string(&report.orders)?);
    let client = traffic.database.connect_within(RECONNECT_PATIENCE).await?;
    report.wrong = Audit::run(schema, &client, &all.transfers).await?;
    Ok(report)
}

impl Options {
    async fn connect(&self) -> Result<Api> {
        let Some(dir) = self.dir.clone() else {
            let given = self.api.as_ref().zip(self.token.as_ref());
            return given
                .map(|it| Api::new(it.0, it.1))
                .context("give --dir, or --api and --token");
        };
        let cluster = LocalCluster { dir, rookery: self.rookery.clone() };
        let status = cluster.all_up().await?;
        cluster.operate(&status, "fleet autopilot off").await?;
        Ok(status.api())
    }

    async fn give(&self, api: &Api, partitions: usize) -> Result<Order> {
        sleep(WARM_UP.min(Duration::from_secs(self.rest_seconds))).await;
        let rested = self.sample(api).await?;
        sleep(Duration::from_secs(self.rest_seconds)).await;
        let given = self.sample(api).await?;
        let by = if self.by_hash { json!("hash") } else { json!({ "layout": Schema::layout() }) };
        block_in_place(|| {
            api.start_split(&self.name, &json!({ "partitions": partitions, "by": by }))
        })?;
        let (mut running, mut told) = (given.clone(), given.0);
        loop {
            let (now, shown) = self.sample(api).await?;
            if shown.moves_running == 0 && shown.moves_done > given.1.moves_done {
                ensure!(shown.partitions.len() == partitions, "the split has ended too soon");
                eprintln!("to {partitions} took {:.1?}", now - given.0);
                return Ok(Order { partitions, samples: [rested, given, running], ended: now });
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
    async fn sample(&self, api: &Api) -> Result<Sample> {
        let give_up = Instant::now() + RECONNECT_PATIENCE;
        loop {
            match block_in_place(|| api.show(&self.name)) {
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
    fn new(Order { partitions, samples, ended }: &Order, timings: &[Timing]) -> OrderFigures {
        let [rested, given, running] = samples;
        let leaders = given.1.partitions.iter().map(|it| it["leader"].to_string());
        OrderFigures {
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
        for OrderFigures { partitions, megabytes, giving_nodes, before, during } in &self.orders {
            let rate = megabytes / during.seconds;
            writeln!(f, "  rest  {before}\n{:<8}{during}", format!("to {partitions}"))?;
            writeln!(
                f,
                "        {megabytes:.0} MB at {rate:.1} MB/s, or {:.1} from each of {giving_nodes} nodes",
                rate / *giving_nodes as f64
            )?;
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
