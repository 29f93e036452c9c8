//! Bulk loads, on Rookery and on PostgreSQL in turn.
//!
//! A load is timed until its last commit is acknowledged. Its CPU is counted until the servers have
//! gone quiet, so it includes compaction and standbys. Then every row is counted and summed.

use std::fmt::{self, Write};
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use futures::SinkExt;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio_postgres::Client;

use super::Side;
use super::stage::{Stage, await_quiet};
use crate::database::Database;
use crate::process::Processes;
use crate::process::printed;
use crate::report;

const CHUNK_ROWS: usize = 1000;
const PIECES: usize = 10;
const ACCOUNTS_PER_SCALE: u32 = 100_000;
const COLUMNS: &str = "id bigint NOT NULL, customer int NOT NULL, placed timestamp NOT NULL,
    total numeric(10, 2) NOT NULL, note text";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    stage: Stage,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "plain,keyed,pieces,indexed,shuffled,pgbench"
    )]
    shapes: Vec<Shape>,
    #[arg(long, default_value_t = 5_000_000)]
    rows: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Leave PostgreSQL out.
    #[arg(long)]
    alone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Shape {
    /// One COPY into a table with no index.
    Plain,
    /// One COPY in the order of a primary key.
    Keyed,
    /// The same in ten transactions.
    Pieces,
    /// Keyed, with a second index whose keys come in no order.
    Indexed,
    /// Keyed, but the rows come in no order.
    Shuffled,
    /// `pgbench --initialize`: a COPY, and then its primary keys.
    Pgbench,
}

pub async fn run(options: Options) -> Result<Report> {
    options.stage.move_to_client_cores()?;
    let compare = async |cluster: crate::local::Status| {
        let url = cluster.api().obtain_url("loads", 100 << 30, 5000)?;
        let mut sides = vec![(Side::Rookery, url, cluster.processes()?)];
        let peer = (!options.alone).then(|| options.stage.start_peer(false)).transpose()?;
        if let Some(peer) = &peer {
            sides.push((Side::Direct, peer.url("postgres", false), Processes::new(peer.pids())));
        }
        let mut report = Report { rows: options.rows, series: Vec::new() };
        for &shape in &options.shapes {
            let new = |&(side, ..): &(Side, _, _)| Series { shape, side, runs: Vec::new() };
            let mut all: Vec<_> = sides.iter().map(new).collect();
            for _ in 0..options.runs {
                let cargo = Cargo::new(shape, options.rows);
                for (series, (side, url, servers)) in all.iter_mut().zip(&sides) {
                    let run = cargo.load(&format!("{url}?sslmode=disable"), servers).await?;
                    eprintln!("{shape:?} on {}: {run:.2?}", side.title());
                    series.runs.push(run);
                }
            }
            report.series.extend(all);
        }
        Ok(report)
    };
    options.stage.with_cluster(&[], compare).await
}

/// New rows for each run, made before it starts.
struct Cargo {
    shape: Shape,
    chunks: Vec<Bytes>,
    /// The rows, the sum of their ids, and that of their customers, cents and notes' lengths.
    sums: [i64; 3],
}

impl Cargo {
    fn new(shape: Shape, rows: u32) -> Cargo {
        let count = i64::from(rows);
        if shape == Shape::Pgbench {
            let count = i64::from(rows.next_multiple_of(ACCOUNTS_PER_SCALE));
            return Cargo { shape, chunks: Vec::new(), sums: [count, count * (count + 1) / 2, 0] };
        }
        let (mut random, mut ids) = (SmallRng::from_os_rng(), Vec::from_iter(1..=rows));
        if shape == Shape::Shuffled {
            ids.shuffle(&mut random);
        }
        let mut sum = 0;
        let write_chunk = |ids: &[u32]| {
            let mut text = String::new();
            for id in ids {
                let [customer, cents, day, minute] =
                    [1_000_000, 100_000, 28, 60].map(|end| random.random_range(0..end));
                let note = format!("parcel {:x} by the gate", random.random::<u128>());
                sum += customer + cents + note.len() as i64;
                let placed = format_args!("2026-03-{:02} 12:{minute:02}:00", day + 1);
                let total = format_args!("{}.{:02}", cents / 100, cents % 100);
                _ = writeln!(text, "{id}\t{customer}\t{placed}\t{total}\t{note}");
            }
            Bytes::from(text)
        };
        let chunks = ids.chunks(CHUNK_ROWS).map(write_chunk).collect();
        Cargo { shape, chunks, sums: [count, count * (count + 1) / 2, sum] }
    }

    async fn load(&self, url: &str, servers: &Processes) -> Result<Run> {
        let client = url.parse::<Database>()?.connect().await?;
        let (table, sums) = match self.shape {
            Shape::Pgbench => ("pgbench_accounts", "sum(aid), sum(abalance)"),
            _ => ("orders", "sum(id)::int8, sum(customer + total * 100 + length(note))::int8"),
        };
        client.batch_execute(&self.schema()).await?;
        await_quiet(servers)?;
        let (cpu_before, started) = (servers.cpu()?, Instant::now());
        self.send(url, &client).await?;
        let seconds = started.elapsed().as_secs_f64();
        await_quiet(servers)?;
        let cpu_seconds = servers.cpu()?.saturating_sub(cpu_before).as_secs_f64();

        let row = client.query_one(&format!("SELECT count(*), {sums} FROM {table}"), &[]).await?;
        let found: [i64; 3] = [row.get(0), row.get(1), row.get(2)];
        ensure!(found == self.sums, "{:?} left {found:?}, not {:?}", self.shape, self.sums);
        client.batch_execute(&format!("DROP TABLE {table}")).await?;
        await_quiet(servers).map(|()| Run { seconds, cpu_seconds })
    }

    fn schema(&self) -> String {
        let keyed = format!("CREATE TABLE orders ({COLUMNS}, PRIMARY KEY (id))");
        match self.shape {
            Shape::Pgbench => String::new(),
            Shape::Plain => format!("CREATE TABLE orders ({COLUMNS})"),
            Shape::Indexed => format!("{keyed}; CREATE INDEX ON orders (customer)"),
            Shape::Keyed | Shape::Pieces | Shape::Shuffled => keyed,
        }
    }

    async fn send(&self, url: &str, client: &Client) -> Result<()> {
        if self.shape == Shape::Pgbench {
            let scale = format!("--scale={}", self.sums[0] / i64::from(ACCOUNTS_PER_SCALE));
            return printed(Command::new("pgbench").args(["--initialize", &scale, url])).map(drop);
        }
        let pieces = if self.shape == Shape::Pieces { PIECES } else { 1 };
        for piece in self.chunks.chunks(self.chunks.len().div_ceil(pieces)) {
            let mut sink = std::pin::pin!(client.copy_in("COPY orders FROM STDIN").await?);
            for chunk in piece {
                sink.feed(chunk.clone()).await?;
            }
            sink.finish().await?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
pub struct Report {
    rows: u32,
    series: Vec<Series>,
}

#[derive(Serialize)]
struct Series {
    shape: Shape,
    side: Side,
    runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Run {
    seconds: f64,
    cpu_seconds: f64,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &[]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<22} median s  worst s  CPU s", format!("{} rows", self.rows))?;
        for Series { shape, side, runs } in &self.series {
            let mut runs = runs.clone();
            runs.sort_by(|one, other| one.seconds.total_cmp(&other.seconds));
            let (Run { seconds, cpu_seconds }, worst) =
                (runs[runs.len() / 2], runs[runs.len() - 1]);
            let (shape, side, worst) = (format!("{shape:?}"), side.title(), worst.seconds);
            writeln!(f, "{shape:<10}{side:<12}{seconds:>9.2}{worst:>9.2}{cpu_seconds:>7.1}")?;
        }
        Ok(())
    }
}
