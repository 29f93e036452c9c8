//! How many round trips in a row a client waits for, timed on a cluster with a long `--rtt`.
//!
//! One trip is the time of an empty query. Each kind of transaction is sent through the address that
//! `db create` prints, through a follower, and through a node without a replica if there is one.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::Serialize;

use crate::local::LocalCluster;
use crate::report;
use crate::wire::{Answer, Wire};

const TENANT_SIZE_BYTES: u64 = 1 << 30;
const TENANT_TPS: u32 = 1_000;
/// Below this, flushes and the machine's noise would pass for trips.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(5);
const READ: &str = "SELECT n FROM counts WHERE id = 1";
const WRITE: &str = "UPDATE counts SET n = n + 1 WHERE id = 1";
const INSERT: &str = "INSERT INTO counts (n) VALUES (0) RETURNING id";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// The tenant to create.
    #[arg(long, default_value = "trips")]
    name: String,
    /// Each figure is the median of so many.
    #[arg(long, default_value_t = 21, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
}

/// What is sent before each wait.
type Exchanges = Vec<Vec<&'static str>>;

fn kinds() -> [(&'static str, Exchanges); 8] {
    let block = |statements: &[&'static str]| [&["BEGIN"], statements, &["COMMIT"]].concat();
    let one_by_one = |statements: &[_]| block(statements).into_iter().map(|it| vec![it]).collect();
    [
        ("a lone read", vec![vec![READ]]),
        ("a lone write", vec![vec![WRITE]]),
        ("BEGIN, two reads, COMMIT", one_by_one(&[READ, READ])),
        ("BEGIN, two writes, COMMIT", one_by_one(&[WRITE, WRITE])),
        ("the same, the second returning a serial id", one_by_one(&[WRITE, INSERT])),
        ("a pipeline of ten reads", vec![vec![READ; 10]]),
        ("a pipeline of ten writes", vec![vec![WRITE; 10]]),
        ("the same between BEGIN and COMMIT", vec![block(&[WRITE; 10])]),
    ]
}

pub async fn run(Options { cluster, name, repeats }: Options) -> Result<Report> {
    let status = cluster.all_up().await?;
    cluster.operate(&status, "fleet autopilot off").await?;
    let database = status.api().create(&name, TENANT_SIZE_BYTES, TENANT_TPS)?;
    let mut printed = Wire::connect(&database.resolved().await?)?;
    printed.rows("CREATE TABLE counts (id serial PRIMARY KEY, n bigint)")?;
    printed.rows("INSERT INTO counts (n) VALUES (0)")?;
    let round_trip = time(&mut printed, &vec![vec![""]], repeats)?;
    ensure!(round_trip >= ROUND_TRIP_MIN, "start the cluster with `local up --rtt 20ms`");

    let home = &cluster.operate(&status, &format!("db show {name}")).await?["partitions"][0];
    let mut ways = vec![("its address", printed)];
    for (way, has_replica) in [("a follower", true), ("no replica", false)] {
        let holds =
            |index: usize| home["replicas"].as_array().is_some_and(|it| it.contains(&index.into()));
        let fits = |index: usize| home["leader"] != index && holds(index) == has_replica;
        if let Some(node) = status.nodes.iter().find(|node| fits(node.index)) {
            ways.push((way, Wire::connect(&database.at(&node.sql)?)?));
        }
    }
    let (mut rows, mut written) = (Vec::new(), 0);
    for (kind, exchanges) in kinds() {
        let trips = ways.iter_mut().map(|(_, wire)| time(wire, &exchanges, repeats));
        let trips = trips.map(|took| Ok(took?.div_duration_f64(round_trip)));
        rows.push(Row { kind, trips: trips.collect::<Result<_>>()? });
        let writes = exchanges.iter().flatten().filter(|&&statement| statement == WRITE).count();
        written += writes * usize::from(repeats) * ways.len();
    }
    let found = ways[0].1.rows(READ)?;
    let is_right = found == [[Some(written.to_string())]];
    Ok(Report {
        round_trip_ms: round_trip.as_secs_f64() * 1e3,
        through: ways.iter().map(|(way, _)| *way).collect(),
        rows,
        wrong: Vec::from_iter((!is_right).then(|| format!("{written} writes came to {found:?}"))),
    })
}

fn time(wire: &mut Wire, exchanges: &Exchanges, repeats: u16) -> Result<Duration> {
    let mut times = Vec::new();
    for _ in 0..repeats {
        let began = Instant::now();
        for statements in exchanges {
            if let Answer::Failed { state, message } = wire.ask_pipelined(statements)? {
                bail!("{state}: {message}, from {statements:?}");
            }
        }
        times.push(began.elapsed());
    }
    times.sort();
    Ok(times[times.len() / 2])
}

#[derive(Serialize)]
pub struct Report {
    round_trip_ms: f64,
    through: Vec<&'static str>,
    rows: Vec<Row>,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct Row {
    kind: &'static str,
    /// In the order of [`Report::through`].
    trips: Vec<f64>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:44}", format!("Round trips of {:.1} ms, through", self.round_trip_ms))?;
        self.through.iter().try_for_each(|way| write!(f, "{way:>13}"))?;
        for Row { kind, trips } in &self.rows {
            write!(f, "\n{kind:44}")?;
            trips.iter().try_for_each(|trips| write!(f, "{trips:>13.1}"))?;
        }
        writeln!(f)
    }
}
