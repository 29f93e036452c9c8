//! A hostile customer beside an honest one: no attack may harm a node or the neighbour (R14).
//!
//! Three nodes of 2 cores and 1 GiB serve a neighbour at 100 transactions a second. Each *trial*
//! gives an offender on the smallest plan new databases, led by the neighbour's leader, and plays
//! one of `attacks.txt`, several at once, or statements drawn from `grammar.txt`. It does harm if
//!
//! - a node dies, panics, passes its memory by more than a tenth, or fails `/healthz`;
//! - the neighbour gets an error, or its p99 passes 50 ms;
//! - the offender gets anything but success or a clear refusal, or cannot work afterwards;
//! - the offender comes to hold more than its quota counts;
//! - honest work, however large, fails.
//!
//! Unlike the other workloads this one fails on a figure, so each trial first measures the neighbour
//! alone: that tells a busy machine from an attack. A cluster is kept until it is harmed, so that
//! what one attack leaks is still there for the next.

mod cluster;
mod connection;
mod grammar;
mod neighbour;
mod offender;
mod script;
mod trial;
mod watch;

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use self::cluster::{Cluster, Site};
use self::script::Attack;
use self::trial::{Outcome, Trial};

const ATTACKS_PER_MIX: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    /// Attacks, or beginnings of their names. `mix` is several at once. [default: all]
    names: Vec<String>,
    #[command(flatten)]
    site: Site,
    /// Read the attacks from this file, which is written as crates/testing/bench/src/siege/attacks.txt is.
    #[arg(long, value_name = "FILE")]
    attacks: Option<PathBuf>,
    /// How many times to draw several attacks, and play them at once.
    #[arg(long, default_value_t = 10)]
    mixes: u64,
    /// Send generated statements for this long, in place of the attacks.
    #[arg(long, value_name = "SECONDS", conflicts_with = "names")]
    generate: Option<u64>,
    /// The first seed of the mixes, or of the rounds of generated statements.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Split each of the offender's databases into this many partitions.
    #[arg(long)]
    partitions: Option<usize>,
}

#[derive(Default, Serialize)]
pub struct Report {
    played: usize,
    /// Without those whose ordinary preparations failed.
    trials: Vec<Outcome>,
    wrong: Vec<String>,
}

pub async fn run(options: Options) -> Result<Report> {
    let trials: Box<dyn Iterator<Item = Trial>> = match options.generate {
        None => Box::new(chosen(&options)?.into_iter()),
        Some(seconds) => {
            let end = Instant::now() + Duration::from_secs(seconds);
            let seeds = (options.seed..).take_while(move |_| Instant::now() < end);
            Box::new(seeds.map(|seed| Trial::of(grammar::attack(seed))))
        }
    };
    let (mut report, mut kept) = (Report::default(), None);
    eprintln!("{}", Outcome::HEADING);
    for trial in trials {
        let cluster = match kept.take() {
            Some(cluster) => cluster,
            None => Cluster::start(&options.site).await?,
        };
        report.played += 1;
        let outcome = match trial.run(&cluster, options.partitions).await {
            Ok(outcome) => outcome,
            Err(error) => {
                eprintln!("{}\n    HARM: {error:#}", trial.name);
                report.wrong.push(format!("{}: {error:#}", trial.name));
                continue;
            }
        };
        eprintln!("{outcome}");
        kept = (outcome.harms.is_empty() && !trial.uses_api()).then_some(cluster);
        report.wrong.extend(outcome.harms.iter().map(|harm| format!("{}: {harm}", trial.name)));
        report.trials.push(outcome);
    }
    Ok(report)
}

fn chosen(options: &Options) -> Result<Vec<Trial>> {
    let mut attacks = Attack::parse_all(match &options.attacks {
        Some(path) => std::fs::read_to_string(path)?.leak(),
        None => include_str!("attacks.txt"),
    });
    attacks.retain(|attack| attack.fills_disks() == options.site.disks.is_some());
    let hostile = Vec::from_iter(attacks.iter().filter(|attack| !attack.is_honest).cloned());
    let mixes = (options.seed..options.seed + options.mixes).map(|seed| {
        let drawn = hostile.choose_multiple(&mut StdRng::seed_from_u64(seed), ATTACKS_PER_MIX);
        Trial { name: format!("mix.{seed}"), attacks: drawn.cloned().collect() }
    });
    let mut trials = Vec::from_iter(attacks.into_iter().map(Trial::of).chain(mixes));
    for name in &options.names {
        let is_known = trials.iter().any(|trial| trial.name.starts_with(name));
        ensure!(
            is_known,
            "no attack is called {name}: see crates/testing/bench/src/siege/attacks.txt"
        );
    }
    if !options.names.is_empty() {
        trials.retain(|trial| options.names.iter().any(|name| trial.name.starts_with(name)));
    }
    Ok(trials)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let harmless = self.trials.iter().filter(|trial| trial.harms.is_empty()).count();
        writeln!(f, "{} of {} trials did harm", self.played - harmless, self.played)
    }
}

impl crate::report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
