//! The measure: how much of Larkspur's traffic fits on how few nodes, for Rookery and for PostgreSQL.
//! docs/larkspur.md has the method.
//!
//! Both sides stand on one [`rig`] and one [`network`]. A [`site`] is a side's cluster with the
//! tenants in it. The [`search`] chooses trials to run there, and the [`judge`] says which pass.

mod autopilot;
mod breakdown;
mod failures;
mod judge;
mod network;
mod page_cache;
mod postgres;
mod rig;
mod rookery;
mod search;
mod site;
mod steady;
mod summary;

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use tokio::time::Instant;

use self::judge::Verdict;
use self::rig::{Retirable, Rig, Shape};
use self::search::{NodeSearch, RateSearch, rate_at, step_near};
use self::site::{Outcome, Site, Trial};
use self::summary::{Finding, Highest, Summary};
use super::roll::{Class, Roll, Tenant};
use crate::report::Format;

const COPIES: usize = 3;
/// Tenants declare the plans that they need at this rate, whatever they then send.
const PEAK_TPS: u32 = 60_000;
const WARMUP_SECONDS: u16 = 3;
/// Caches are cold after the load, and leaders are not yet balanced.
const FIRST_WARMUP_SECONDS: u16 = 15;
/// After a node is lost, nothing is judged for this long.
const RECOVERY_SECONDS: u16 = 10;
/// How many void trials are repeated, outside the search for a rate. Any more void the run.
const REPEATS: u32 = 3;

#[derive(clap::Args)]
pub struct Options {
    /// What to find.
    #[arg(long, value_delimiter = ',', default_value = "rate,nodes,autopilot")]
    part: Vec<Part>,
    /// For whom [default: both]
    #[arg(long, value_delimiter = ',')]
    side: Vec<Side>,
    #[command(flatten)]
    shape: Shape,
    /// Decides the tenants and their traffic.
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// 520 of them have lasting traffic, and a fifth wake now and then.
    #[arg(long, default_value_t = 9_000, value_parser = clap::value_parser!(u32).range(650..))]
    tenants: u32,
    /// The size of the large tenants' products together.
    #[arg(long, default_value_t = 3_072)]
    products_mib: u32,
    /// How long a trial is judged for.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u16).range(1..=600))]
    seconds: u16,
    /// The search for the highest rate starts here [default: near the side's last known one]
    #[arg(long, value_name = "TPS")]
    first_rate: Option<u32>,
    /// It stops after so many trials, whether they counted or not.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    trials: u32,
    /// It tries the rates on the lines of this file instead, as for profiling. A pipe will do.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["first_rate", "trials"])]
    rates_from: Option<PathBuf>,
    /// The rate for which the fewest nodes are sought, and at which the autopilot flies.
    #[arg(long, default_value_t = 40_000, value_name = "TPS", value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The fewest nodes to try.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..))]
    nodes_min: u8,
    /// The most nodes to try, and those that the autopilot has.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(3..=100))]
    nodes_max: u8,
    /// A side's search for the fewest nodes tries no count that would end later than this.
    #[arg(long, default_value_t = 14)]
    minutes: u64,
    /// The tenants start on so many of the autopilot's nodes [default: all, or four for the day]
    #[arg(long, value_name = "NODES", value_parser = clap::value_parser!(u8).range(3..))]
    from: Option<u8>,
    /// How long the autopilot has, and how long the day is.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(30..=7200))]
    autopilot_seconds: u16,
    /// The autopilot gets a sixth of --rate until this second, and is judged in windows of 5 s.
    #[arg(long, value_name = "SECOND")]
    surge: Option<u16>,
    /// No node is switched off, though the autopilot allows it.
    #[arg(long)]
    keep_spares: bool,
    /// What the day's oracle takes one node to carry [default: a third of the highest rate, which is found first]
    #[arg(long, value_name = "TPS", value_parser = clap::value_parser!(u32).range(1..))]
    node_tps: Option<u32>,
    /// The failures, in order [default: all]
    #[arg(long, value_delimiter = ',')]
    event: Vec<failures::Event>,
    /// How long clients keep an address during those, whatever the answer says. The default is Java's.
    #[arg(long, default_value_t = 30)]
    address_seconds: u64,
    #[command(flatten)]
    steady: steady::Options,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    /// The highest rate on three nodes.
    Rate,
    /// The fewest nodes for --rate, with and without losing the busiest.
    Nodes,
    /// The nodes at which the autopilot settles.
    Autopilot,
    /// The autopilot's node-seconds in a day that peaks at --rate, and PostgreSQL's fewest nodes for that.
    Day,
    /// Where the time goes on --nodes-min nodes: at a quarter of --rate, at it, and beyond until it fails.
    Time,
    /// What tenants notice of restarts and lost nodes, at --rate on --nodes-min nodes in three zones.
    Failures,
    /// The highest rate of TPC-C that three nodes keep up, with data on a disk and beyond their memory.
    Steady,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
enum Side {
    Rookery,
    Postgres,
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Side::Rookery { "Rookery" } else { "PostgreSQL" })
    }
}

fn or_all<T: ValueEnum>(chosen: &[T]) -> &[T] {
    if chosen.is_empty() { T::value_variants() } else { chosen }
}

pub async fn run(mut options: Options, format: Format) -> Result<()> {
    let (began, parts) = (Instant::now(), or_all(&options.part));
    let Options { nodes_min, nodes_max, from, seed, tenants, products_mib, .. } = options;
    ensure!(nodes_min <= nodes_max, "--nodes-min is above --nodes-max");
    ensure!(from <= Some(nodes_max), "--from is above --nodes-max");
    let has_zones = parts.contains(&Part::Failures);
    ensure!(!has_zones || parts.len() == 1, "--part failures goes with no other part");
    let is_steady = parts.contains(&Part::Steady);
    ensure!(!is_steady || parts.len() == 1, "--part steady goes with no other part");
    if is_steady {
        options.shape.node_mib = options.steady.steady_node_mib;
        options.shape.disk_dir = Some(options.steady.data_dir.clone());
    }
    if parts.contains(&Part::Day) {
        options.shape.node_disk_mib.get_or_insert(2048 + 2 * products_mib);
    }
    let nodes = match parts {
        [Part::Failures | Part::Time] => nodes_min.into(),
        [Part::Rate | Part::Steady] => COPIES,
        _ => nodes_max.into(),
    };
    let addresses_kept = Duration::from_secs(options.address_seconds) * has_zones.into();
    let shape = Shape { has_zones, addresses_kept, ..options.shape.clone() };
    let Some(rig) = Rig::enter(shape, nodes).await? else { return Ok(()) };
    let flags = format!(
        "--tenants {tenants} --shops {PEAK_TPS} --products-mib {products_mib} --seed {seed}"
    );
    let mut tenants = Roll::from_flags(&flags)?.call().tenants;
    tenants.sort_by_key(|it| it.class != Class::Large);
    let summary = Summary { setting: options.setting(), ..Summary::default() };
    eprintln!("{}", summary.setting);
    let mut run = Run { options: &options, rig: &rig, tenants, summary, repeats: 0 };
    for part in parts {
        for &side in or_all(&options.side) {
            let finding = match (part, side) {
                (Part::Rate, _) => run.highest_rate(side).await?,
                (Part::Day, Side::Rookery) => run.day().await?,
                (Part::Nodes | Part::Day, _) => run.fewest_nodes(side).await?,
                (Part::Autopilot, Side::Rookery) => run.autopilot().await?,
                (Part::Autopilot, Side::Postgres) => Finding::NoAutopilot,
                (Part::Time, _) => run.breakdowns(side).await?,
                (Part::Failures, Side::Rookery) => run.failures().await?,
                (Part::Failures, Side::Postgres) => continue,
                (Part::Steady, _) => run.steady(side).await?,
            };
            eprintln!("{side}: {finding}");
            run.summary.findings.push((side, finding));
        }
    }
    run.summary.seconds = began.elapsed().as_secs();
    format.publish(&run.summary)?;
    ensure!(run.summary.void.is_empty(), "the run is void");
    Ok(())
}

impl Options {
    fn setting(&self) -> String {
        let Options { seed, tenants, products_mib, seconds, .. } = self;
        let Shape { node_cores, node_mib, disk, postgres_settings, retirable, .. } = &self.shape;
        let changes = postgres_settings.iter().map(|it| format!("\nPostgreSQL has {it}."));
        let changes = changes.chain(match retirable {
            Retirable::All => Some("\nEvery pool can be retired.".into()),
            Retirable::Half => None,
            Retirable::None => Some("\nNo pool can be retired.".into()),
        });
        let tenants = match self.part[..] {
            [Part::Steady] => "TPC-C".to_owned(),
            _ => format!("{tenants} tenants, {products_mib} MiB of products"),
        };
        format!(
            "Larkspur, seed {seed}: {tenants}, trials of {seconds} s.\n\
            Nodes of {node_cores} cores and {node_mib} MiB, {:?} apart; flushes of {} us, {} of them and {} MiB a second.",
            self.shape.round_trip(),
            disk.flush_micros,
            disk.iops,
            disk.mib,
        ) + &String::from_iter(changes)
    }

    /// Those of `--rates-from`. Each is read only when it is wanted.
    fn listed_rates(&self) -> Result<Option<Box<dyn Iterator<Item = Result<u32>>>>> {
        let Some(path) = &self.rates_from else { return Ok(None) };
        let lines = BufReader::new(File::open(path).context("--rates-from")?).lines();
        Ok(Some(Box::new(lines.map(|line| line?.trim().parse().context("--rates-from")))))
    }

    fn trial(&self, tps: u32, round: u32, is_first: bool) -> Trial {
        let warmup_seconds = if is_first { FIRST_WARMUP_SECONDS } else { WARMUP_SECONDS };
        Trial {
            tps,
            round,
            warmup_seconds,
            seconds: self.seconds,
            loss: None,
            surge_second: None,
            script: None,
        }
    }
}

struct Run<'a> {
    options: &'a Options,
    rig: &'a Rig,
    tenants: Vec<Tenant>,
    summary: Summary,
    repeats: u32,
}

impl Run<'_> {
    async fn try_out(&mut self, site: &mut Site<'_>, mut trial: Trial) -> Result<Outcome> {
        loop {
            let outcome = site.run(trial).await?;
            eprintln!("  {outcome}");
            if outcome.void.is_none() || self.repeats == REPEATS {
                self.summary.void.extend(outcome.void.clone());
                return Ok(outcome);
            }
            self.repeats += 1;
            // Other tenants wake, since those are now in memory. A node that was lost stays lost.
            let round = trial.round + 16;
            trial = Trial { round, warmup_seconds: WARMUP_SECONDS, loss: None, ..trial };
        }
    }

    /// Two searches share the trials: for the lasting tenants alone, and then for all.
    async fn highest_rate(&mut self, side: Side) -> Result<Finding> {
        let mut site = Site::open(self.rig, side, COPIES, &self.tenants).await?;
        let known = if side == Side::Rookery { 20_400 } else { 15_200 };
        let first = self.options.first_rate.unwrap_or(known);
        let [mut lasting, mut all] = [first; 2].map(RateSearch::from_rate);
        let (mut steps, mut outcomes, mut is_settling) = (Vec::new(), Vec::new(), true);
        let (mut void, mut settling) = (0, 0);
        let mut listed = self.options.listed_rates()?;
        loop {
            let next = match listed.as_mut().map(Iterator::next) {
                Some(Some(tps)) => Some(step_near(tps?)),
                Some(None) => None,
                None if steps.len() == self.options.trials as usize => None,
                None => lasting.next().or(all.next()),
            };
            let Some(step) = next else { break };
            let round = steps.iter().filter(|&&it| it == step).count() as u32;
            let trial = self.options.trial(rate_at(step), round, steps.is_empty());
            let outcome = site.run(trial).await?;
            eprintln!("  {outcome}");
            steps.push(step);
            // The first traffic may set off a rewriting of what was loaded. A later one counts.
            is_settling &= outcome.is_rewriting();
            if is_settling && !outcome.verdict.passes() {
                settling += 1;
            } else if outcome.void.is_some() {
                void += 1;
            } else {
                lasting.record(step, outcome.verdict.passes_for_lasting());
                all.record(step, outcome.verdict.passes());
                outcomes.push(outcome);
            }
        }
        self.summary.wrong.extend(site.audit().await?);
        Ok(Finding::Rate {
            all: Highest::found(&all, &outcomes, Verdict::passes),
            lasting: Highest::found(&lasting, &outcomes, Verdict::passes_for_lasting),
            void,
            settling,
        })
    }

    /// Each count is a new cluster, so that none inherits another's placement.
    async fn fewest_nodes(&mut self, side: Side) -> Result<Finding> {
        let Options { rate: tps, nodes_min, nodes_max, minutes, .. } = *self.options;
        let mut whole = NodeSearch::between(nodes_min.into(), nodes_max.into());
        let mut after_loss = whole;
        let (deadline, mut longest) =
            (Instant::now() + Duration::from_mins(minutes), Duration::ZERO);
        while let Some(nodes) = whole.next().or(after_loss.next()) {
            let began = Instant::now();
            if began + longest > deadline {
                break;
            }
            let mut site = Site::open(self.rig, side, nodes, &self.tenants).await?;
            let mut outcome = self.try_out(&mut site, self.options.trial(tps, 0, true)).await?;
            if !outcome.verdict.passes() {
                outcome = self.try_out(&mut site, self.options.trial(tps, 1, false)).await?;
            }
            let mut passes = outcome.verdict.passes();
            whole.record(nodes, passes);
            if passes && after_loss.is_open_at(nodes) {
                eprintln!("  killing node {}", outcome.busiest());
                let loss = Some((outcome.busiest(), RECOVERY_SECONDS));
                let trial = Trial { loss, ..self.options.trial(tps, 2, false) };
                passes = self.try_out(&mut site, trial).await?.verdict.passes();
            }
            after_loss.record(nodes, passes);
            self.summary.wrong.extend(site.audit().await?);
            longest = longest.max(began.elapsed());
        }
        Ok(Finding::Nodes { tps, whole, after_loss })
    }
}
