//! What a shop's orders notice of each migration, on PostgreSQL and on a whole and a split tenant in turn.
//!
//! `shop.sql` has paragraphs that begin with a name. The first loads the shop, and the others are run in order, each beside
//! the orders. Afterwards every order that was acknowledged must be there, by each index.

mod orders;

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use tokio::time::sleep;

use crate::database::{Database, Setback};
use crate::latency::Percentiles;
use crate::local::LocalCluster;
use crate::queries::paragraphs;
use orders::{Orders, Shop};

const PARTITIONS: u32 = 4;
const ROWS_PER_CUSTOMER: u32 = 20;
/// Orders run for so long before a migration, and after it.
const MARGIN: Duration = Duration::from_millis(500);
const FAILOVER_DELAY: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// A PostgreSQL server, without a database's name.
    #[arg(long, value_name = "URL")]
    postgres: String,
    #[arg(long, default_value_t = 20_000_000, value_parser = clap::value_parser!(u32).range(1000..))]
    rows: u32,
    /// Orders a second.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, value_delimiter = ',', default_value = "postgres,whole,split")]
    sides: Vec<Side>,
    /// Only the migrations whose names have one of these. Some need an earlier one.
    #[arg(long, value_delimiter = ',', default_value = "")]
    only: Vec<String>,
    /// Kill the tenant's leader during each migration that lasts long enough, and try the migration again if it fails.
    #[arg(long)]
    failover: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Side {
    Postgres,
    Whole,
    Split,
}

#[derive(Default, Serialize)]
pub struct Report {
    sides: Vec<(Side, Vec<Timing>)>,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct Timing {
    name: &'static str,
    seconds: f64,
    /// How often its client had to send it.
    attempts: u32,
    orders: Percentiles,
    aborted: usize,
    first_abort: Option<String>,
}

impl Side {
    fn name(self) -> &'static str {
        ["postgres", "whole", "split"][self as usize]
    }
}

pub async fn run(options: Options) -> Result<Report> {
    let (api, mut report) = (options.cluster.status().await?.api(), Report::default());
    let shop = Shop {
        rows: options.rows,
        customers: options.rows / ROWS_PER_CUSTOMER,
        rate: options.rate,
    };
    let mut paragraphs = paragraphs(include_str!("shop.sql"));
    let load = paragraphs.next().context("a paragraph that loads the shop")?.1;
    let load = load
        .replace("{rows}", &shop.rows.to_string())
        .replace("{customers}", &shop.customers.to_string());
    let migrations =
        Vec::from_iter(paragraphs.filter(|it| options.only.iter().any(|word| it.0.contains(word))));
    for &side in &options.sides {
        let name = format!("migrations_{}", side.name());
        let database: Database = match side {
            Side::Postgres => {
                perform(
                    &format!("{}/postgres", options.postgres).parse()?,
                    &format!("CREATE DATABASE {name}"),
                )
                .await?;
                format!("{}/{name}", options.postgres).parse()?
            }
            _ => api.create(&name, 40 << 30, 50_000)?,
        };
        let database = database.waiting_out_silence();
        perform(&database, &load).await?;
        if side == Side::Split {
            let by = |column: &str| json!({"by": {"columns": [column]}});
            let layout = json!({"tables": {"customer": by("id"), "orders": by("id")}});
            api.split(&name, &json!({"partitions": PARTITIONS, "by": {"layout": layout}}))?;
        }
        let (mut timings, mut committed, mut unknown) = (Vec::new(), 0, 0);
        for &(migration, text) in &migrations {
            let orders = Orders::start(&database, shop).await?;
            sleep(MARGIN).await;
            let leader = (options.failover && side != Side::Postgres)
                .then(|| api.leader(&name))
                .transpose()?;
            let (seconds, attempts) =
                migrate(&options.cluster, &database, text, leader).await.context(migration)?;
            sleep(MARGIN).await;
            let tally = orders.stop().await.context(migration)?;
            (committed, unknown) = (committed + tally.committed, unknown + tally.unknown);
            let (orders, aborted) = (tally.latencies.percentiles(), tally.aborts.len());
            let first_abort = tally.aborts.into_iter().next();
            let timing =
                Timing { name: migration, seconds, attempts, orders, aborted, first_abort };
            eprint!("{:<9}{timing}", side.name());
            timings.push(timing);
        }
        let wrong = audit(&database, shop, committed..=committed + unknown).await?;
        report.wrong.extend(wrong.map(|it| format!("{}: {it}", side.name())));
        report.sides.push((side, timings));
        if side != Side::Postgres {
            api.drop_database(&name)?;
        }
    }
    Ok(report)
}

async fn perform(database: &Database, text: &str) -> Result<()> {
    let client = database.connect_within(PATIENCE).await?;
    for statement in text.split(';') {
        client.batch_execute(statement).await?;
    }
    Ok(())
}

/// Gives its seconds and its attempts. It kills the node `victim` meanwhile, and starts it again afterwards.
async fn migrate(
    cluster: &LocalCluster,
    database: &Database,
    text: &str,
    victim: Option<usize>,
) -> Result<(f64, u32)> {
    let status = cluster.status().await?;
    // Its gateway is at another node.
    let gateway = victim.map(|it| &status.nodes[(it + 1) % status.nodes.len()].sql);
    let database = &gateway.map_or(Ok(database.clone()), |it| database.at(it))?;
    let mut work = std::pin::pin!(async {
        let began = Instant::now();
        for attempts in 1.. {
            match perform(database, text).await {
                Ok(()) => return Ok((began.elapsed().as_secs_f64(), attempts)),
                Err(error) if error.downcast_ref().map(Setback::of) == Some(Setback::Retryable) => {
                }
                Err(error) => return Err(error),
            }
        }
        unreachable!("it tries for ever")
    });
    let Some(victim) = victim else { return work.await };
    if let Ok(outcome) = tokio::time::timeout(FAILOVER_DELAY, &mut work).await {
        return outcome;
    }
    cluster.kill(&status.nodes[victim..=victim]).await?;
    let outcome = work.await;
    cluster.start(victim).await?;
    cluster.all_up().await.and(outcome)
}

/// Each order has added a row, and one to the items of another.
async fn audit(
    database: &Database,
    shop: Shop,
    placed: std::ops::RangeInclusive<u64>,
) -> Result<Option<String>> {
    let client = database.connect_within(PATIENCE).await?;
    let count = async |what: &str, condition: &str| {
        let row = client
            .query_one(&format!("SELECT ({what})::int8 FROM orders WHERE {condition}"), &[])
            .await?;
        anyhow::Ok(row.get::<_, i64>(0) as u64)
    };
    let added = format!("count(*) - {}", shop.rows);
    let counts = [
        count(&added, "total >= 0").await?,
        count("sum(items) - count(*)", "true").await?,
        count(&added, "ref >= '00000000-0000-0000-0000-000000000000'").await?,
        count(&added, "customer >= 0").await?,
    ];
    let is_right = placed.contains(&counts[0]) && counts.iter().all(|&it| it == counts[0]);
    Ok((!is_right)
        .then(|| format!("{placed:?} orders were placed, and these were counted: {counts:?}")))
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timing { name, seconds, attempts, orders, aborted, first_abort } = self;
        let reason = first_abort.as_deref().unwrap_or_default();
        writeln!(f, "{name:<36}{seconds:>8.2}{attempts:>6}{orders}{aborted:>8}  {reason}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (side, timings) in &self.sides {
            writeln!(f, "{:<36} seconds tries{} aborted", side.name(), Percentiles::HEADING)?;
            timings.iter().try_for_each(|timing| timing.fmt(f))?;
        }
        Ok(())
    }
}

impl crate::report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
