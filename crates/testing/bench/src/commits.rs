//! What a commit at two partitions costs, beside one at a single partition.
//!
//! Two tables lie whole in two partitions, which different nodes lead. A transaction adds one to two
//! rows, either both in the first table or one in each, and is timed from BEGIN to the end of COMMIT.
//! The two kinds run one after the other under the same load, so neither waits for the other's
//! flushes.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde_json::json;
use tokio_postgres::{Client, Statement};

use crate::database::Database;
use crate::driver::{self, Attempt, Figures, Load};
use crate::local::LocalCluster;
use crate::report;
use crate::round_trip::RoundTrip;

const TENANT_SIZE_BYTES: u64 = 1 << 30;
const TENANT_TPS: u32 = 100_000;
const ROWS: i32 = 100_000;
const TABLES: [&str; 2] = ["near", "far"];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    #[command(flatten)]
    round_trip: RoundTrip,
    /// The tenant to create.
    #[arg(long, default_value = "commits")]
    name: String,
    #[command(flatten)]
    load: Load,
}

pub async fn run(Options { cluster, round_trip, name, load }: Options) -> Result<Report> {
    let status = round_trip.impose_on(&cluster).await?;
    cluster.operate(&status, "fleet autopilot off").await?;
    let database = status.api().create(&name, TENANT_SIZE_BYTES, TENANT_TPS)?;
    let client = database.connect().await?;
    for table in TABLES {
        let create = format!("CREATE TABLE {table} (id int PRIMARY KEY, count bigint)");
        let fill = format!("INSERT INTO {table} SELECT generate_series(0, {ROWS}), 0");
        client.batch_execute(&format!("{create}; {fill}")).await?;
    }
    let layout = json!({ "tables": { "near": { "whole": 0 }, "far": { "whole": 1 } } });
    let shown = cluster.split(&status, &name, 2, &layout).await?;
    for at in 0..2 {
        let partition = &shown["partitions"][at];
        let (id, to) = (&partition["id"], &partition["replicas"][at]);
        let order = format!("db move {name} --partition {id} --to {to} --wait");
        cluster.operate(&status, &order).await?;
    }
    let added = Arc::new(AtomicI64::new(0));
    let measure = async |second: &str| {
        let open = |number| Adder::open(&database, second, load.seed << 32 | number, &added);
        let adders = try_join_all((0..load.clients.into()).map(open)).await?;
        driver::drive(adders, load, &status.processes()?).await
    };
    let (one, two) = (measure(TABLES[0]).await?, measure(TABLES[1]).await?);
    let total = "SELECT ((SELECT sum(count) FROM near) + (SELECT sum(count) FROM far))::bigint";
    let found: i64 = client.query_one(total, &[]).await?.get(0);
    let added = added.load(Ordering::Relaxed);
    let wrong = (found != added).then(|| format!("{added} was added, and {found} is there"));
    let median_ratio = two.total.latency.p50_ms / one.total.latency.p50_ms;
    Ok(Report { one, two, median_ratio, wrong: wrong.into_iter().collect() })
}

struct Adder {
    client: Client,
    updates: [Statement; 2],
    random: SmallRng,
    added: Arc<AtomicI64>,
}

impl Adder {
    async fn open(
        database: &Database,
        second: &str,
        seed: u64,
        added: &Arc<AtomicI64>,
    ) -> Result<Adder> {
        let client = database.connect().await?;
        let update = |table| format!("UPDATE {table} SET count = count + 1 WHERE id = $1");
        let updates =
            [client.prepare(&update(TABLES[0])).await?, client.prepare(&update(second)).await?];
        Ok(Adder { client, updates, random: SmallRng::seed_from_u64(seed), added: added.clone() })
    }
}

impl driver::Client for Adder {
    /// In order, so that no two deadlock.
    type Request = [i32; 2];

    fn next_request(&mut self) -> [i32; 2] {
        [0..ROWS / 2, ROWS / 2..ROWS].map(|ids| self.random.random_range(ids))
    }

    fn kind(_: &[i32; 2]) -> &'static str {
        "add"
    }

    async fn attempt(&mut self, ids: &[i32; 2]) -> Result<Attempt> {
        self.client.batch_execute("BEGIN").await?;
        for (update, id) in self.updates.iter().zip(ids) {
            ensure!(self.client.execute(update, &[id]).await? == 1, "row {id} is missing");
        }
        self.client.batch_execute("COMMIT").await?;
        self.added.fetch_add(2, Ordering::Relaxed);
        Ok(Attempt::Done)
    }
}

#[derive(Serialize)]
pub struct Report {
    one: Figures,
    two: Figures,
    median_ratio: f64,
    wrong: Vec<String>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "One partition: {}\nTwo partitions: {}\n", self.one, self.two)?;
        writeln!(f, "The median at two partitions is {:.2} times that at one.", self.median_ratio)
    }
}
