//! Checkouts in real shops, on PostgreSQL and on whole and split tenants, across a round trip.
//!
//! A shop is a program that takes an empty database and says how its shoppers fared: see
//! `tests/shops/README.md`. Every run has a new database. PostgreSQL runs at its default level, with
//! quorum commit, and with the same round trip to its clients and its standbys.

use std::collections::BTreeMap;
use std::fmt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::disk::Caps;
use crate::local::{LocalCluster, Status};
use crate::postgres::{self, STANDBYS, Servers};
use crate::process::{pinned, printed};
use crate::race::Stage;
use crate::report;

const FIRST_CHECKOUTS: usize = 100;
const STATEMENT_SECONDS_MAX: f64 = 10.0;
const POSTGRES_SETTINGS: &str = "listen_addresses = '127.0.0.1'\nenable_seqscan = on";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    stage: Stage,
    /// A name, and the command that runs it.
    #[arg(long = "shop", value_name = "NAME=COMMAND", required = true)]
    shops: Vec<String>,
    #[arg(long, value_delimiter = ',', default_value = "8,32")]
    shoppers: Vec<usize>,
    #[arg(long, default_value_t = 2000)]
    checkouts: usize,
    /// The orders that a shop has before its shoppers come, if it can make a history.
    #[arg(long, default_value_t = 50_000)]
    old_orders: usize,
    #[arg(long, value_delimiter = ',', default_value = "postgres,whole,split")]
    kinds: Vec<Kind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
enum Kind {
    Postgres,
    Whole,
    /// Every row is hashed over three partitions, so that nearly every statement crosses them.
    Split,
}

/// What a shop prints.
#[derive(Deserialize, Serialize)]
struct Outcome {
    /// The numbers of the checkouts that failed.
    failed: Vec<usize>,
    seconds: f64,
    wrong_orders: u64,
    /// In items.
    wrong_stock: u64,
    /// For a checkout and for some pages, the median time in statements and commits.
    #[serde(default)]
    sql_millis: BTreeMap<String, f64>,
}

#[derive(Serialize)]
struct Run {
    shop: String,
    shoppers: usize,
    kind: Kind,
    checkouts_per_second: f64,
    outcome: Outcome,
    /// As `db explain` gives them.
    aborts: Vec<serde_json::Value>,
    /// Of those that succeeded. It is not known for PostgreSQL.
    longest_statement_seconds: Option<f64>,
}

#[derive(Default, Serialize)]
pub struct Report {
    runs: Vec<Run>,
    wrong: Vec<String>,
}

pub async fn run(options: Options) -> Result<Report> {
    let stage = &options.stage;
    let run_all = async |status: Status| {
        let cluster = stage.cluster();
        // It would merge the split tenants again.
        cluster.operate(&status, "fleet autopilot off").await?;
        let (_servers, postgres) = start_postgres(stage)?;
        let (sides, mut report) = (Sides { cluster, status, postgres }, Report::default());
        for shop in &options.shops {
            for &shoppers in &options.shoppers {
                for &kind in &options.kinds {
                    report.add(sides.run(&options, shop, shoppers, kind).await?, options.checkouts);
                }
            }
        }
        Ok(report)
    };
    stage.with_cluster(&[], run_all).await
}

/// Returns the address for clients too.
fn start_postgres(stage: &Stage) -> Result<(Servers, String)> {
    let (dir, cores, port) =
        (stage.dir.join("peer"), stage.server_cores.clone(), stage.peer_port());
    let mut servers =
        Servers::new(dir, Some(cores), Caps::of_flushes(stage.flush_micros), POSTGRES_SETTINGS)?;
    servers.start_primary(port)?;
    let address = postgres::delayed(format!("127.0.0.1:{port}"), stage.round_trip.time())?;
    for (name, port) in STANDBYS.into_iter().zip(port + 1..) {
        servers.start_standby(name, &address, port)?;
    }
    Ok((servers, address))
}

struct Sides {
    cluster: LocalCluster,
    status: Status,
    postgres: String,
}

fn longest_statement_seconds(url: &str) -> Result<f64> {
    let query = "SELECT max(max_exec_time) / 1000 FROM pg_stat_statements";
    let seconds = printed(Command::new("psql").args(["-XAt", url, "-c", query]))?;
    Ok(serde_json::from_slice(&seconds)?)
}

impl Sides {
    async fn run(&self, options: &Options, shop: &str, shoppers: usize, kind: Kind) -> Result<Run> {
        let (shop, command) = shop.split_once('=').context("write a shop as NAME=COMMAND")?;
        let name = format!("{shop}_{shoppers}_{kind:?}").to_lowercase();
        let url = self.create(&name, kind).await?;
        let mut program = pinned(&options.stage.client_cores, "sh".as_ref());
        program.args(["-c", &format!("exec {command} {shoppers} {}", options.checkouts)]);
        program.env("OLD_ORDERS", options.old_orders.to_string());
        let output = program.env("DATABASE_URL", &url).stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "{name} did not run to its end");
        let outcome: Outcome = serde_json::from_slice(&output.stdout)?;
        let aborts = match kind {
            Kind::Postgres => Vec::new(),
            _ => serde_json::from_value(
                self.operate(&format!("db explain {name}")).await?["aborts"].take(),
            )?,
        };
        let longest_statement_seconds =
            (kind != Kind::Postgres).then(|| longest_statement_seconds(&url)).transpose()?;
        let checkouts_per_second =
            (options.checkouts - outcome.failed.len()) as f64 / outcome.seconds;
        eprintln!(
            "{name}: {checkouts_per_second:.2} a second, and {} failed",
            outcome.failed.len()
        );
        let shop = shop.to_owned();
        Ok(Run {
            shop,
            shoppers,
            kind,
            checkouts_per_second,
            outcome,
            aborts,
            longest_statement_seconds,
        })
    }

    /// Returns its URL.
    async fn create(&self, name: &str, kind: Kind) -> Result<String> {
        if kind == Kind::Postgres {
            postgres::execute(&self.postgres, &format!("CREATE DATABASE {name}"))?;
            return Ok(postgres::url(&self.postgres, name));
        }
        let created = self.operate(&format!("db create {name} --size 10GB --tps 100000")).await?;
        if kind == Kind::Split {
            self.operate(&format!("db split {name} --partitions 3 --by hash --wait")).await?;
        }
        Ok(created["url"].as_str().context("the new database has no URL")?.to_owned())
    }

    async fn operate(&self, words: &str) -> Result<serde_json::Value> {
        self.cluster.operate(&self.status, words).await
    }
}

impl Outcome {
    fn failed_early(&self) -> usize {
        self.failed.iter().filter(|&&number| number < FIRST_CHECKOUTS).count()
    }
}

impl Report {
    /// PostgreSQL's default level promises neither.
    fn add(&mut self, run: Run, checkouts: usize) {
        let Run { shop, shoppers, kind, outcome, .. } = &run;
        let name = format!("{shop} with {shoppers} shoppers, {kind:?}");
        if *kind != Kind::Postgres && outcome.wrong_orders + outcome.wrong_stock > 0 {
            self.wrong.push(format!("{name}: its stock or its totals are wrong"));
        }
        if *kind != Kind::Postgres
            && (outcome.failed.len() * 1000 >= checkouts || outcome.failed_early() > 0)
        {
            self.wrong.push(format!("{name}: checkouts {:?} failed", outcome.failed));
        }
        if let Some(seconds) =
            run.longest_statement_seconds.filter(|&it| it > STATEMENT_SECONDS_MAX)
        {
            self.wrong.push(format!("{name}: a statement took {seconds:.1} s"));
        }
        self.runs.push(run);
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
            "shop     shoppers  on        a second  of PostgreSQL's  failed  of the first 100  wrong orders  wrong stock  longest statement"
        )?;
        for run in &self.runs {
            let Run { shop, shoppers, kind, checkouts_per_second: rate, outcome, aborts, .. } = run;
            let longest =
                run.longest_statement_seconds.map_or("-".into(), |it| format!("{it:.1} s"));
            let is_peer =
                |it: &&Run| (&it.shop, it.shoppers, it.kind) == (shop, *shoppers, Kind::Postgres);
            let peer = self.runs.iter().find(is_peer);
            let share = peer
                .map_or("-".into(), |it| format!("{:.0}%", 100.0 * rate / it.checkouts_per_second));
            let Outcome { failed, wrong_orders, wrong_stock, .. } = outcome;
            let (kind, failed, early) = (format!("{kind:?}"), failed.len(), outcome.failed_early());
            write!(f, "{shop:<8} {shoppers:>8}  {kind:<8}  {rate:>8.2}  {share:>15}  {failed:>6}")?;
            writeln!(f, "  {early:>16}  {wrong_orders:>12}  {wrong_stock:>11}  {longest:>17}")?;
            for (name, millis) in &outcome.sql_millis {
                let theirs = peer.and_then(|it| it.outcome.sql_millis.get(name));
                let ratio = theirs.map(|it| format!(", {:.2} times PostgreSQL's", millis / it));
                writeln!(f, "    {name}: {millis:.0} ms in SQL{}", ratio.unwrap_or_default())?;
            }
            aborts.iter().try_for_each(|abort| writeln!(f, "    {abort}"))?;
        }
        Ok(())
    }
}
