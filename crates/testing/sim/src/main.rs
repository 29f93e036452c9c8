//! `rookery-sim`: runs a range of seeds on all cores, or replays one.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use rookery_sim::{Report, Workload, run, scale};

/// Runs Rookery's nodes in a simulated world full of faults, and checks what clients were told.
#[derive(Parser)]
struct Options {
    #[arg(long, value_enum, default_value = "kv")]
    workload: Workload,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 1)]
    failures_max: usize,
    /// Start no more seeds after this many seconds.
    #[arg(long)]
    seconds_max: Option<u64>,
    /// Run this seed alone, and print all that happens.
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    #[command(flatten)]
    shape: scale::Shape,
}

/// How much of its trace is printed with the first failure.
const TRACE_LINES: usize = 40;

#[derive(Default)]
struct Totals {
    seeds: u64,
    simulated: Duration,
    counts: BTreeMap<String, u64>,
    failures: BTreeMap<u64, String>,
}

impl Totals {
    fn add(&mut self, seed: u64, report: Report) {
        self.seeds += 1;
        self.simulated += report.simulated;
        for (message, count) in report.counts {
            *self.counts.entry(message).or_default() += count;
        }
        self.failures.extend(report.failure.map(|failure| (seed, failure)));
    }
}

fn main() -> ExitCode {
    let options = Options::parse();
    if options.shape.nodes.is_some() {
        scale::run(options.shape, options.from);
        return ExitCode::SUCCESS;
    }
    let passed =
        options.replay.map_or_else(|| sweep(&options), |seed| replay(options.workload, seed));
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(workload: Workload, seed: u64) -> bool {
    let report = run(workload, seed, true);
    println!("{}seed {seed}: {}", report.trace, report.failure.as_deref().unwrap_or("passed"));
    report.failure.is_none()
}

fn sweep(options: &Options) -> bool {
    // A panic is a failure like any other. Its replay says where it was.
    std::panic::set_hook(Box::new(|_| {}));
    let (started, next, totals) =
        (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let work = || {
        while let done = next.fetch_add(1, Ordering::Relaxed)
            && done < options.seeds
            && options.seconds_max.is_none_or(|limit| started.elapsed().as_secs() < limit)
            && totals.lock().failures.len() < options.failures_max
        {
            let seed = options.from.wrapping_add(done);
            let report = run(options.workload, seed, false);
            if let Some(failure) = &report.failure {
                eprintln!("seed {seed} failed: {}", failure.lines().next().unwrap_or_default());
            }
            totals.lock().add(seed, report);
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for _ in 0..options.threads.unwrap_or(cores) {
            scope.spawn(work);
        }
    });
    let Totals { seeds, simulated, counts, failures } = totals.into_inner();
    counts.iter().for_each(|(message, count)| println!("{count:>12}  {message}"));
    let (hours, took) = (simulated.as_secs_f64() / 3600.0, started.elapsed());
    println!("{seeds} seeds, {hours:.1} simulated hours in {took:.0?}: {} failed", failures.len());
    for (seed, failure) in &failures {
        println!("\nseed {seed}: {failure}");
    }
    let Some(&seed) = failures.keys().next() else { return true };
    let trace = run(options.workload, seed, true).trace;
    let lines: Vec<&str> = trace.lines().collect();
    println!(
        "\nseed {seed} ends:\n{}",
        lines[lines.len().saturating_sub(TRACE_LINES)..].join("\n")
    );
    let workload = options.workload.to_possible_value().expect("every workload has a name");
    println!("\nfor all of it: rookery-sim --workload {} --replay {seed}", workload.get_name());
    false
}
