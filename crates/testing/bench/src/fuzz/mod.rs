//! Bad input at every door of a running cluster: no input may panic, hang or exhaust a node.
//!
//! Each target takes input that is nearly right, since that gets furthest, and spoils it as the seed
//! says. Whatever it is answered counts as right, except an internal error or silence. Meanwhile a
//! neighbouring tenant must go on committing, and every node must keep its process and stay small.
//!
//! Nodes talk over authenticated links, so here their port only meets strangers. Damaged messages
//! between them are tried in the simulator: `rookery-sim --workload garbled`.

mod bytes;
mod excess;
mod http;
mod protocol;
mod sql;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Serialize;

use crate::database::Database;
use crate::local::{Api, LocalCluster, Status};
use crate::process::Processes;
use crate::report::MIB;
use crate::wire::{Protocol, Wire};

const TENANT_BYTES: u64 = 1 << 30;
const TENANT_TPS: u32 = 5000;
const NODE_BYTES_MAX: u64 = 3 << 30;
const FAILURES_MAX: usize = 5;
const NEIGHBOUR_PAUSE: Duration = Duration::from_millis(20);
/// What Rookery answers when it has caught its own panic.
const INTERNAL_ERROR: &str = "XX000";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    targets: Vec<Target>,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 200)]
    seeds: u64,
    /// The sqllogictest files whose statements are spoiled.
    #[arg(long, default_value = "tests/sql")]
    scripts: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
enum Target {
    /// Statements with tokens dropped, swapped and replaced.
    Sql,
    /// PostgreSQL's messages, before and after authentication.
    Protocol,
    Http,
    /// The port on which nodes listen to each other.
    Peers,
    /// Statements that ask for too much: one for each seed, in turn.
    Excess,
}

#[derive(Default, Serialize)]
pub struct Report {
    inputs: BTreeMap<Target, usize>,
    /// The one that took longest to be refused or cancelled, and its seconds.
    slowest_excess: (f64, String),
    neighbour_commits: usize,
    neighbour_seconds_max: f64,
    node_bytes_max: u64,
    wrong: Vec<String>,
}

/// What one seed's attack on one target has to work with.
struct Attack<'a> {
    seed: u64,
    dice: StdRng,
    status: &'a Status,
    api: &'a Api,
    report: &'a mut Report,
}

pub async fn run(options: Options) -> Result<Report> {
    let status = options.cluster.all_up().await?;
    let (api, nodes, is_over) = (status.api(), status.processes()?, AtomicBool::new(false));
    let name = format!("fuzz_neighbour_{}", std::process::id());
    let neighbour = api.create(&name, TENANT_BYTES, TENANT_TPS)?;
    let mut report = thread::scope(|scope| {
        let watched = scope.spawn(|| watch(&neighbour, &nodes, &is_over));
        let attacked = attack_all(&options, &status, &api);
        is_over.store(true, Relaxed);
        let mut report = attacked?;
        match watched.join().expect("the neighbour does not panic") {
            Ok(seen) => {
                report = Report {
                    inputs: report.inputs,
                    slowest_excess: report.slowest_excess,
                    wrong: report.wrong,
                    ..seen
                }
            }
            Err(error) => report.wrong.push(format!("the neighbour: {error:#}")),
        }
        anyhow::Ok(report)
    })?;
    for (before, after) in status.nodes.iter().zip(options.cluster.status().await?.nodes) {
        let log = std::fs::read_to_string(&before.log)?;
        if before.pid().ok() != after.pid().ok() || log.contains("panicked") {
            report.wrong.push(format!("a node panicked or died: see {}", before.log.display()));
        }
    }
    api.drop_database(&name).map(|()| report)
}

fn attack_all(options: &Options, status: &Status, api: &Api) -> Result<Report> {
    let (mut report, scripts) = (Report::default(), sql::read_scripts(&options.scripts)?);
    let targets =
        if options.targets.is_empty() { Target::value_variants() } else { &options.targets };
    for seed in options.seed..options.seed + options.seeds {
        for &target in targets {
            let dice = StdRng::seed_from_u64(seed);
            let mut attack = Attack { seed, dice, status, api, report: &mut report };
            let inputs = match target {
                Target::Sql => {
                    attack.on_tenant(|attack, victim| attack.spoil_script(victim, &scripts))
                }
                Target::Protocol => attack.on_tenant(Attack::spoil_protocol),
                Target::Http => attack.spoil_http(),
                Target::Peers => attack.knock_as_a_stranger(),
                Target::Excess => attack.on_tenant(Attack::ask_too_much),
            };
            match inputs {
                Ok(inputs) => *report.inputs.entry(target).or_default() += inputs,
                Err(error) => report.wrong.push(format!("seed {seed}, {target:?}: {error:#}")),
            }
            if report.wrong.len() >= FAILURES_MAX {
                return Ok(report);
            }
        }
    }
    Ok(report)
}

impl Attack<'_> {
    /// Gives the attack a new tenant, which for every other seed is split.
    fn on_tenant(
        &mut self,
        attack: impl FnOnce(&mut Self, &Database) -> Result<usize>,
    ) -> Result<usize> {
        let name = format!("fuzz_victim_{}_{}", std::process::id(), self.seed);
        let victim = self.api.create(&name, TENANT_BYTES, TENANT_TPS)?;
        if self.seed % 2 == 1 {
            self.api.split(&name, &serde_json::json!({"partitions": 3, "by": "hash"}))?;
        }
        let inputs = attack(self, &victim);
        let dropped = self.api.drop_database(&name);
        inputs.and_then(|inputs| dropped.map(|()| inputs))
    }
}

/// Commits in another tenant, and looks at the nodes' memory, until it is all over.
fn watch(neighbour: &Database, nodes: &Processes, is_over: &AtomicBool) -> Result<Report> {
    let (mut wire, mut seen) = (Wire::connect(neighbour)?, Report::default());
    wire.rows("create table counter (n int); insert into counter values (0)")?;
    while !is_over.load(Relaxed) {
        let started = Instant::now();
        match wire.ask("update counter set n = n + 1", Protocol::Simple)?.state() {
            None => seen.neighbour_commits += 1,
            Some(state) => ensure!(state == "40001", "it got {state}"),
        }
        seen.neighbour_seconds_max =
            seen.neighbour_seconds_max.max(started.elapsed().as_secs_f64());
        let bytes = nodes.resident_bytes_of_each()?.into_iter();
        seen.node_bytes_max = bytes.fold(seen.node_bytes_max, u64::max);
        thread::sleep(NEIGHBOUR_PAUSE);
    }
    let counted = wire.rows("select n from counter")?;
    ensure!(counted == [[Some(seen.neighbour_commits.to_string())]], "it counts {counted:?}");
    ensure!(seen.node_bytes_max <= NODE_BYTES_MAX, "a node grew to {} bytes", seen.node_bytes_max);
    Ok(seen)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (target, inputs) in &self.inputs {
            writeln!(f, "{inputs:>9} inputs  {target:?}")?;
        }
        if let (seconds @ 0.001.., statement) = &self.slowest_excess {
            writeln!(f, "slowest to stop, in {seconds:.1} s: {statement}")?;
        }
        let (commits, seconds) = (self.neighbour_commits, self.neighbour_seconds_max);
        writeln!(f, "a neighbour committed {commits} times, and waited {seconds:.2} s at most")?;
        writeln!(f, "the largest node took {:.0} MiB", self.node_bytes_max as f64 / MIB)
    }
}

impl crate::report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
