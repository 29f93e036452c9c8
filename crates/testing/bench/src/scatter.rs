//! One load, scattered over more and more tenants.
//!
//! The transaction is pgbench's simple-update, and the accounts are as many in all however many
//! tenants share them. Every tenant keeps a connection open, as an application would, and each
//! client goes from one of its connections to another, favouring some.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio_postgres::{Client, Statement};

use crate::database::{Database, Setback};
use crate::driver::{self, Attempt, Figures, Load};
use crate::local::Status;
use crate::race::stage::{Stage, await_quiet};
use crate::report;

const ACCOUNTS: u32 = 900_000;
const AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    stage: Stage,
    #[arg(long, value_delimiter = ',', default_value = "1,1000,9000")]
    tenants: Vec<u32>,
    /// Keep at least this many open, to tell what connections cost from what tenants do.
    #[arg(long, default_value_t = 0)]
    connections: u32,
    /// Each number of tenants in turn, each time on a new cluster.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    #[command(flatten)]
    load: Load,
}

pub async fn run(options: Options) -> Result<Report> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    options.stage.move_to_client_cores()?;
    let series = options.tenants.iter().map(|&count| (count, Vec::new())).collect();
    let mut report = Report { series };
    for _ in 0..options.runs {
        for (count, runs) in &mut report.series {
            let work = async |cluster| measure(&options, &cluster, *count).await;
            let figures = options.stage.with_cluster(&[], work).await?;
            eprintln!("{count:>5} tenants: {:.0} tps", figures.total.per_second);
            runs.push(figures);
            runs.sort_by(|one, other| one.total.per_second.total_cmp(&other.total.per_second));
        }
    }
    Ok(report)
}

async fn measure(options: &Options, cluster: &Status, count: u32) -> Result<Figures> {
    let (api, servers, load) = (cluster.api(), cluster.processes()?, options.load);
    ensure!((1..=ACCOUNTS).contains(&count), "there can be 1 to {ACCOUNTS} tenants");
    let create = async |number| {
        let (api, name) = (api.clone(), format!("one_of_{count}_{number}"));
        let database = spawn_blocking(move || api.obtain(&name, 1 << 30, 50)).await??;
        Tenant::fill(database, ACCOUNTS / count).await
    };
    let tenants = stream::iter(0..count).map(create);
    let tenants: Vec<_> = tenants.buffered(AT_ONCE).try_collect().await?;

    let lines =
        tenants.iter().cycle().take(count.max(load.clients).max(options.connections) as usize);
    let lines: Vec<_> = stream::iter(lines).map(Line::open).buffered(AT_ONCE).try_collect().await?;
    let new = |number| Teller {
        lines: Vec::new(),
        random: SmallRng::seed_from_u64(load.seed << 32 | u64::from(number)),
    };
    let mut tellers: Vec<_> = (0..load.clients).map(new).collect();
    for (line, teller) in lines.into_iter().zip((0..tellers.len()).cycle()) {
        tellers[teller].lines.push(line);
    }
    await_quiet(&servers)?;
    let figures = driver::drive(tellers, load, &servers).await?;
    let audits = stream::iter(&tenants).map(|tenant| tenant.audit()).buffered(AT_ONCE);
    audits.try_collect::<()>().await.map(|()| figures)
}

struct Tenant {
    database: Database,
    accounts: u32,
    /// The sum of the deposits that were acknowledged.
    deposited: AtomicI64,
}

impl Tenant {
    async fn fill(database: Database, accounts: u32) -> Result<Arc<Tenant>> {
        let script = format!(
            "DROP TABLE IF EXISTS account, history;
            CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL, filler char(84));
            CREATE TABLE history (account int, amount int, made timestamp);
            INSERT INTO account SELECT generate_series(1, {accounts}), 0, ''"
        );
        database.connect().await?.batch_execute(&script).await?;
        Ok(Arc::new(Tenant { database, accounts, deposited: AtomicI64::new(0) }))
    }

    async fn audit(&self) -> Result<()> {
        let query =
            "SELECT sum(balance), (SELECT coalesce(sum(amount), 0) FROM history) FROM account";
        let row = self.database.connect().await?.query_one(query, &[]).await?;
        let (found, deposited): ([i64; 2], _) =
            ([row.get(0), row.get(1)], self.deposited.load(Relaxed));
        ensure!(found == [deposited; 2], "{deposited} was deposited, not {found:?}");
        Ok(())
    }
}

struct Line {
    tenant: Arc<Tenant>,
    client: Client,
    update: Statement,
    select: Statement,
    insert: Statement,
}

impl Line {
    async fn open(tenant: &Arc<Tenant>) -> Result<Line> {
        let client = tenant.database.connect().await?;
        Ok(Line {
            update: client
                .prepare("UPDATE account SET balance = balance + $2 WHERE id = $1")
                .await?,
            select: client.prepare("SELECT balance FROM account WHERE id = $1").await?,
            insert: client.prepare("INSERT INTO history VALUES ($1, $2, now())").await?,
            tenant: tenant.clone(),
            client,
        })
    }

    /// Returns the balance.
    async fn deposit(&mut self, account: i32, amount: i32) -> Result<i32, tokio_postgres::Error> {
        let transaction = self.client.transaction().await?;
        transaction.execute(&self.update, &[&account, &amount]).await?;
        let balance = transaction.query_one(&self.select, &[&account]).await?.get(0);
        transaction.execute(&self.insert, &[&account, &amount]).await?;
        transaction.commit().await.map(|()| balance)
    }
}

struct Teller {
    lines: Vec<Line>,
    random: SmallRng,
}

impl driver::Client for Teller {
    /// The line, the account and the amount.
    type Request = (usize, i32, i32);

    fn next_request(&mut self) -> Self::Request {
        let line = (self.random.random::<f64>().powi(2) * self.lines.len() as f64) as usize;
        let account = self.random.random_range(1..=self.lines[line].tenant.accounts);
        (line, account as i32, self.random.random_range(1..=100))
    }

    fn kind(_: &Self::Request) -> &'static str {
        "deposit"
    }

    async fn attempt(&mut self, &(line, account, amount): &Self::Request) -> Result<Attempt> {
        let line = &mut self.lines[line];
        match line.deposit(account, amount).await {
            Ok(balance) => ensure!(balance >= amount, "{balance} is left of a deposit of {amount}"),
            Err(error) if Setback::of(&error) == Setback::Retryable => return Ok(Attempt::Refused),
            Err(error) => return Err(error.into()),
        }
        line.tenant.deposited.fetch_add(amount.into(), Relaxed);
        Ok(Attempt::Done)
    }
}

#[derive(Serialize)]
pub struct Report {
    /// By the number of tenants, and the slowest first.
    series: Vec<(u32, Vec<Figures>)>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &[]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "tenants  median tps   worst  of the first  p99 ms  server CPU each")?;
        let mut first = None;
        for (tenants, runs) in &self.series {
            let Figures { total, server_cpu_micros_each: cpu, .. } = &runs[(runs.len() - 1) / 2];
            let (tps, p99, cpu) = (total.per_second, total.latency.p99_ms, cpu.unwrap_or_default());
            let (worst, share) =
                (runs[0].total.per_second, 100.0 * tps / *first.get_or_insert(tps));
            writeln!(
                f,
                "{tenants:>7}{tps:>12.0}{worst:>8.0}{share:>13.0}%{p99:>8.1}{cpu:>14.0} us"
            )?;
        }
        Ok(())
    }
}
