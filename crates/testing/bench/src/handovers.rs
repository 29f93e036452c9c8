//! How long moves keep tenants waiting, when many are moved at once.
//!
//! Every tenant sends interactive transactions in an open loop, the first ones far more than the last.
//! Half of them get a new leader, then a new replica that is also their leader, and last a node is
//! drained. Each tenant is judged by its slowest transaction. Those that are left where they are show
//! how much of that is the machine's own noise.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::database::{Database, Setback};
use crate::driver::Arrivals;
use crate::latency::{Latencies, Percentiles};
use crate::local::{LocalCluster, Placement, Status};
use crate::report;
use crate::round_trip::RoundTrip;

const STALL_MAX: Duration = Duration::from_millis(100);
const CALLS_AT_ONCE: usize = 32;
const POLL_PAUSE: Duration = Duration::from_millis(200);
const TABLE: &str = "CREATE TABLE till (id int PRIMARY KEY, sales bigint NOT NULL)";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(2..))]
    tenants: u32,
    /// Transactions a second, of all tenants together.
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    /// How long each order is watched, at least.
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, value_delimiter = ',', default_value = "rest,leaders,replicas,drain")]
    orders: Vec<Order>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Order {
    Rest,
    Leaders,
    Replicas,
    Drain,
}

struct Tenant {
    name: String,
    database: Database,
    tills: u32,
    arrivals: Mutex<Arrivals>,
    /// When each committed transaction was due, what it took, and how often it was tried again.
    timings: Mutex<Vec<(Instant, Duration, usize)>>,
}

pub async fn run(options: Options) -> Result<Report> {
    let status = options.round_trip.impose_on(&options.cluster).await?;
    options.cluster.operate(&status, "fleet autopilot off").await?;
    let run = rand::random::<u16>();
    let names = Vec::from_iter((0..options.tenants).map(|it| format!("handovers_{run}_{it}")));
    let databases = status.api().create_many(&names, 1 << 30, options.rate, CALLS_AT_ONCE)?;
    let tables = stream::iter(&databases).map(async |(database, _)| {
        let rows = "INSERT INTO till SELECT generate_series(0, 999), 0";
        anyhow::Ok(database.connect().await?.batch_execute(&format!("{TABLE}; {rows}")).await?)
    });
    tables.buffered(CALLS_AT_ONCE).try_collect::<()>().await?;

    let weights: f64 = (1..=options.tenants).map(|rank| 1.0 / f64::from(rank)).sum();
    let tenants =
        names.into_iter().zip(databases).zip(1_u32..).map(|((name, (database, _)), rank)| {
            let rate = (f64::from(options.rate) / weights / f64::from(rank)).ceil() as u32;
            let (arrivals, tills) =
                (Arrivals::new(rate, rank.into()).into(), (2 + rate / 15).min(1000));
            Arc::new(Tenant { name, database, tills, arrivals, timings: Mutex::default() })
        });
    let (tenants, is_over) = (Vec::from_iter(tenants), Arc::new(AtomicBool::new(false)));
    let tills = tenants.iter().flat_map(|it| (0..it.tills).map(|till| (it.clone(), till)));
    let selling =
        Vec::from_iter(tills.map(|(it, till)| tokio::spawn(it.sell(till, is_over.clone()))));
    sleep(Duration::from_secs(options.seconds)).await;
    let mut acts = Vec::new();
    for &order in &options.orders {
        acts.push(act(&options, &status, &tenants, order).await?);
    }
    is_over.store(true, Relaxed);
    try_join_all(selling).await?.into_iter().collect::<Result<()>>()?;

    let audits = stream::iter(&tenants).map(|tenant| tenant.audit()).buffered(CALLS_AT_ONCE);
    let wrong = audits.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    Ok(Report { rows: acts.iter().flat_map(|act| act.judge(&tenants)).collect(), wrong })
}

impl Tenant {
    async fn sell(self: Arc<Self>, till: u32, is_over: Arc<AtomicBool>) -> Result<()> {
        let sale = format!("UPDATE till SET sales = sales + 1 WHERE id = {till}");
        let statements = ["BEGIN", &format!("SELECT FROM till WHERE id = {till}"), &sale, "COMMIT"];
        let client = self.database.connect().await?;
        let transact = async || {
            for statement in statements {
                client.batch_execute(statement).await?;
            }
            Ok(())
        };
        while !is_over.load(Relaxed) {
            let (due, mut retries) = (self.arrivals.lock().draw(), 0);
            sleep_until(due).await;
            while let Err(error) = transact().await {
                ensure!(Setback::of(&error) == Setback::Retryable, error);
                client.batch_execute("ROLLBACK").await?;
                retries += 1;
            }
            self.timings.lock().push((due, due.elapsed(), retries));
        }
        Ok(())
    }

    async fn audit(&self) -> Result<Option<String>> {
        let client = self.database.connect().await?;
        let stored: i64 =
            client.query_one("SELECT sum(sales)::bigint FROM till", &[]).await?.get(0);
        let (name, acknowledged) = (&self.name, self.timings.lock().len() as i64);
        Ok((stored != acknowledged).then(|| format!("{name} has {stored} of {acknowledged} sales")))
    }
}

struct Act {
    order: Order,
    when: Range<Instant>,
    /// For each tenant.
    was_moved: Vec<bool>,
}

async fn act(
    options: &Options,
    status: &Status,
    tenants: &[Arc<Tenant>],
    order: Order,
) -> Result<Act> {
    let (before, began) = (placements(status, tenants).await?, Instant::now());
    if order == Order::Drain {
        let node = before[0].leader;
        options.cluster.operate(status, &format!("fleet drain {node}")).await?;
        options.cluster.operate(status, &format!("fleet drain {node} --undo")).await?;
    } else if order != Order::Rest {
        let moved = tenants.iter().zip(&before).step_by(2);
        let moves = stream::iter(moved).map(async |(tenant, from)| {
            let others =
                (1..status.nodes.len()).map(|step| (from.leader + step) % status.nodes.len());
            let mut fitting =
                others.filter(|it| from.replicas.contains(it) == (order == Order::Leaders));
            let to = fitting.next().context("replicas can move only among four nodes or more")?;
            let (api, name, partition) = (status.api(), tenant.name.clone(), from.id);
            spawn_blocking(move || api.move_partition(&name, partition, to, POLL_PAUSE)).await?
        });
        moves.buffer_unordered(CALLS_AT_ONCE).try_collect::<()>().await?;
    }
    sleep_until(began + Duration::from_secs(options.seconds)).await;
    let (when, after) = (began..Instant::now(), placements(status, tenants).await?);
    Ok(Act { order, when, was_moved: before.iter().zip(&after).map(|(a, b)| a != b).collect() })
}

async fn placements(status: &Status, tenants: &[Arc<Tenant>]) -> Result<Vec<Placement>> {
    let placements = stream::iter(tenants).then(async |tenant| {
        let (api, name) = (status.api(), tenant.name.clone());
        spawn_blocking(move || api.placement(&name)).await?
    });
    placements.try_collect().await
}

impl Act {
    fn judge(&self, tenants: &[Arc<Tenant>]) -> impl Iterator<Item = Row> {
        let rows = [true, false].map(|were_moved| {
            let (mut slowest, mut retries) = (Vec::new(), 0);
            for (tenant, _) in tenants.iter().zip(&self.was_moved).filter(|it| *it.1 == were_moved)
            {
                let timings = tenant.timings.lock();
                let during = timings.iter().filter(|(due, ..)| self.when.contains(due));
                retries += during.clone().map(|(.., retries)| retries).sum::<usize>();
                slowest.extend(during.map(|&(_, took, _)| took).max());
            }
            Row {
                order: self.order,
                were_moved,
                seconds: (self.when.end - self.when.start).as_secs(),
                stalled: slowest.iter().filter(|&&took| took > STALL_MAX).count(),
                slowest: Latencies::from_iter(slowest).percentiles(),
                retries,
            }
        });
        rows.into_iter().filter(|row| row.slowest.count > 0)
    }
}

#[derive(Serialize)]
struct Row {
    order: Order,
    were_moved: bool,
    seconds: u64,
    /// Over the tenants, of each one's slowest transaction.
    slowest: Percentiles,
    stalled: usize,
    retries: usize,
}

#[derive(Serialize)]
pub struct Report {
    rows: Vec<Row>,
    wrong: Vec<String>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Each tenant's slowest transaction:")?;
        writeln!(
            f,
            "order     tenants seconds{}  over {STALL_MAX:?}  retries",
            Percentiles::HEADING
        )?;
        self.rows.iter().try_for_each(
            |Row { order, were_moved, seconds, slowest, stalled, retries }| {
                let order = format!("{order:?}").to_lowercase();
                let tenants = if *were_moved { "moved" } else { "others" };
                writeln!(f, "{order:<10}{tenants:<8}{seconds:>7}{slowest}{stalled:>12}{retries:>9}")
            },
        )
    }
}
