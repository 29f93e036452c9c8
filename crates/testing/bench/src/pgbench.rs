//! Unmodified pgbench against any URL: what its load costs in memory, and its scripts in CPU.
//!
//! pgbench is given no `--max-tries`, so a single serialization failure counts against the server.
//! Each run empties the history table and then logs every transfer there, so afterwards the
//! balances must have moved by exactly the history's sum.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use tokio::process::Command;
use tokio_postgres::Client;

use crate::database::Database;
use crate::process::{Processes, Servers};
use crate::report::{self, MIB};

const ACCOUNTS_PER_SCALE: i64 = 100_000;
const EVEN_DRAW: &str = "random(1, 100000 * :scale)";
const SKEWED_DRAW: &str =
    "1 + permute(random_exponential(1, 100000 * :scale, 10), 100000 * :scale)";
const MEMORY_SAMPLE_GAP: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Options {
    /// The database. Its pgbench tables are replaced.
    #[arg(long)]
    url: String,
    /// Hundreds of thousands of accounts.
    #[arg(long, default_value_t = 100)]
    scale: u32,
    /// Keep the tables that an earlier run loaded.
    #[arg(long, conflicts_with = "scale")]
    skip_load: bool,
    #[arg(long, default_value_t = 64)]
    clients: u32,
    /// pgbench's own threads.
    #[arg(long, default_value_t = 8)]
    threads: u32,
    /// Draw accounts unevenly: a tenth of them, scattered, get nearly two thirds of the traffic.
    #[arg(long)]
    skewed: bool,
    /// How long each script runs in each mode. With 0, none does.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Instead of a time, which logging in counts against: how many transactions each client runs.
    #[arg(long, conflicts_with = "seconds")]
    transactions: Option<u32>,
    #[arg(long, value_delimiter = ',', default_value = "select-only,simple-update,tpcb-like")]
    scripts: Vec<Script>,
    #[arg(long, value_delimiter = ',', default_value = "simple,extended,prepared")]
    modes: Vec<Mode>,
    /// The pgbench command.
    #[arg(long, default_value = "pgbench", value_name = "PATH")]
    pgbench: PathBuf,
    #[command(flatten)]
    servers: Servers,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Script {
    SelectOnly,
    SimpleUpdate,
    TpcbLike,
}

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    Simple,
    Extended,
    Prepared,
}

/// Our names for scripts and modes are pgbench's.
fn name(choice: impl ValueEnum) -> String {
    choice.to_possible_value().expect("no choice is hidden").get_name().to_owned()
}

pub async fn run(options: Options) -> Result<Report> {
    let bench = Bench {
        client: options.url.parse::<Database>()?.connect().await?,
        servers: options.servers.find().await?,
        options,
    };
    let mut report = Report::default();
    if !bench.options.skip_load {
        report.load = Some(bench.load().await?);
    }
    let mut before = Books::read(&bench.client).await?;
    if let Some(load) = &report.load {
        let loaded = Books { rows: i64::from(load.scale) * ACCOUNTS_PER_SCALE, ..Books::default() };
        if before != loaded {
            report.wrong.push(format!("the load left {before:?}, not {loaded:?}"));
        }
    }
    for &script in bench.options.scripts.iter().filter(|_| bench.options.seconds > 0) {
        for &mode in &bench.options.modes {
            let run = bench.measure(script, mode, before.rows / ACCOUNTS_PER_SCALE).await?;
            let after = Books::read(&bench.client).await?;
            let expected = before.after(script, run.transactions, after.history_sum);
            let title = format!("{} ({})", run.script, run.mode);
            if after != expected {
                report.wrong.push(format!("{title} left {after:?}, not {expected:?}"));
            }
            if run.failed > 0 {
                report.wrong.push(format!("{title} had {} failed transactions", run.failed));
            }
            report.runs.push(run);
            before = after;
        }
    }
    Ok(report)
}

struct Bench {
    options: Options,
    client: Client,
    servers: Processes,
}

impl Bench {
    async fn load(&self) -> Result<Load> {
        let scale = self.options.scale;
        let before = self.servers.resident_bytes_of_each()?;
        let mut peaks = before.clone();
        let started = Instant::now();
        let arguments = ["--initialize".to_owned(), format!("--scale={scale}")];
        let mut loading = std::pin::pin!(self.pgbench(&arguments));
        let output = loop {
            for (peak, now) in peaks.iter_mut().zip(self.servers.resident_bytes_of_each()?) {
                *peak = now.max(*peak);
            }
            if let Ok(output) = tokio::time::timeout(MEMORY_SAMPLE_GAP, &mut loading).await {
                break output?;
            }
        };
        Ok(Load {
            scale,
            seconds: started.elapsed().as_secs_f64(),
            phases: output.lines().last().unwrap_or_default().to_owned(),
            peak_extra_bytes: peaks.iter().zip(before).map(|(peak, was)| peak - was).collect(),
        })
    }

    async fn measure(&self, script: Script, mode: Mode, scale: i64) -> Result<Run> {
        let Options { clients, threads, seconds, transactions, .. } = self.options;
        let (script, mode) = (name(script), name(mode));
        let file = tempfile::NamedTempFile::new()?;
        let mut choice = vec![format!("--builtin={script}")];
        if self.options.skewed {
            let text = self.pgbench(&[format!("--show-script={script}")]).await?;
            ensure!(text.contains(EVEN_DRAW), "pgbench's script has changed:\n{text}");
            std::fs::write(&file, text.replace(EVEN_DRAW, SKEWED_DRAW))?;
            choice = vec![format!("--file={}", file.path().display()), format!("--scale={scale}")];
        }
        let cpu_before = self.servers.cpu()?;
        let pace = [
            format!("--protocol={mode}"),
            format!("--client={clients}"),
            format!("--jobs={threads}"),
            transactions.map_or(format!("--time={seconds}"), |it| format!("--transactions={it}")),
        ];
        let output = self.pgbench(&[&choice[..], &pace].concat()).await?;
        let cpu = self.servers.cpu()?.saturating_sub(cpu_before);
        let transactions: i64 = figure(&output, "number of transactions actually processed: ")?;
        let micros_each = cpu.as_secs_f64() * 1e6 / transactions.max(1) as f64;
        Ok(Run {
            script,
            mode,
            transactions,
            failed: figure(&output, "number of failed transactions: ")?,
            tps: figure(&output, "tps = ")?,
            latency_mean_ms: figure(&output, "latency average = ")?,
            server_cpu_micros_each: (!self.servers.is_empty()).then_some(micros_each),
        })
    }

    /// Everything that pgbench printed.
    async fn pgbench(&self, arguments: &[String]) -> Result<String> {
        let mut command = Command::new(&self.options.pgbench);
        command.args(arguments).arg(&self.options.url).env("LC_ALL", "C").kill_on_drop(true);
        let output = command.output().await.context("run pgbench")?;
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        // pgbench carries on after a failed VACUUM or TRUNCATE, and only says so.
        let succeeded = output.status.success() && !text.contains("pgbench: error");
        ensure!(succeeded, "pgbench {} failed:\n{text}", arguments.join(" "));
        Ok(text)
    }
}

/// The number that follows `label` at the start of a line.
fn figure<T: std::str::FromStr>(output: &str, label: &str) -> Result<T> {
    let rest = output.lines().find_map(|line| line.strip_prefix(label));
    let number = rest.and_then(|rest| rest.split([' ', '/']).next()?.parse().ok());
    number.with_context(|| format!("pgbench 15 or later prints \"{label}\", but not:\n{output}"))
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Books {
    rows: i64,
    accounts: i64,
    tellers: i64,
    branches: i64,
    history_rows: i64,
    history_sum: i64,
}

impl Books {
    async fn read(client: &Client) -> Result<Books> {
        let count_and_sum = async |table: &str, column: &str| -> Result<(i64, i64)> {
            let query = format!("SELECT count(*), coalesce(sum({column}), 0) FROM pgbench_{table}");
            // Unnamed, since a pooler may give each round trip another session.
            let row = client.query_typed_one(&query, &[]).await.context(query)?;
            Ok((row.try_get(0)?, row.try_get(1)?))
        };
        let (rows, accounts) = count_and_sum("accounts", "abalance").await?;
        let (_, tellers) = count_and_sum("tellers", "tbalance").await?;
        let (_, branches) = count_and_sum("branches", "bbalance").await?;
        let (history_rows, history_sum) = count_and_sum("history", "delta").await?;
        Ok(Books { rows, accounts, tellers, branches, history_rows, history_sum })
    }

    /// What the books must say once `transactions` of `script` have logged `history_sum`.
    fn after(self, script: Script, transactions: i64, history_sum: i64) -> Books {
        let passed_on = if script == Script::TpcbLike { history_sum } else { 0 };
        Books {
            rows: self.rows,
            accounts: self.accounts + history_sum,
            tellers: self.tellers + passed_on,
            branches: self.branches + passed_on,
            history_rows: if script == Script::SelectOnly { 0 } else { transactions },
            history_sum,
        }
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    load: Option<Load>,
    runs: Vec<Run>,
    wrong: Vec<String>,
}

#[derive(Serialize)]
struct Load {
    scale: u32,
    seconds: f64,
    /// pgbench's own account of where the time went.
    phases: String,
    /// How far each server's resident memory rose above where it began.
    peak_extra_bytes: Vec<u64>,
}

#[derive(Serialize)]
struct Run {
    script: String,
    mode: String,
    transactions: i64,
    failed: u64,
    tps: f64,
    latency_mean_ms: f64,
    server_cpu_micros_each: Option<f64>,
}

impl report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(load) = &self.load {
            writeln!(f, "load at scale {}: {}", load.scale, load.phases)?;
            for (server, &bytes) in load.peak_extra_bytes.iter().enumerate() {
                writeln!(f, "  server {server}: at most {:.0} MiB more", bytes as f64 / MIB)?;
            }
        }
        writeln!(f, "script         mode           tps  mean ms   failed  server CPU each")?;
        for run in &self.runs {
            let Run { script, mode, tps, latency_mean_ms, failed, .. } = run;
            let cpu = run.server_cpu_micros_each.map_or("-".into(), |us| format!("{us:.0} us"));
            writeln!(
                f,
                "{script:<15}{mode:<9}{tps:>9.0}{latency_mean_ms:>9.2}{failed:>9}{cpu:>17}"
            )?;
        }
        if self.wrong.is_empty() {
            writeln!(f, "No transaction failed, and the balances agree after every run.")?;
        }
        Ok(())
    }
}
