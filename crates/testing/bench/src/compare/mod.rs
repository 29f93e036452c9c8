//! Random SQL, whose answers are compared with PostgreSQL's.
//!
//! A seed makes a script: a schema with keys and indexes of every kind, rows, and then queries,
//! writes, transactions with savepoints and changes of the schema, and last a few sketches. It is written against PostgreSQL
//! (`script`), and replayed on three new tenants: one whole, one that is given a random layout
//! now and then, and one whose rows are kept moving from layout to layout meanwhile.
//!
//! There is one session, so this says nothing of concurrency: that is what `chaos` is for.

mod author;
mod definition;
mod expression;
mod idiom;
mod query;
mod reference;
mod script;
mod sketch;
mod subtable;
mod verdict;
mod write;

use std::fmt::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde_json::json;

use self::script::Episode;
use self::verdict::Verdict;
use crate::database::Database;
use crate::local::{Api, LocalCluster};
use crate::schema::Schema;
use crate::wire::{Block, Wire};

const TENANT_BYTES: u64 = 1 << 30;
const TENANT_TPS: u32 = 5000;
const EPISODES_PER_LAYOUT: usize = 40;
const ATTEMPTS_MAX: usize = 10;
/// No policy binds a superuser.
const CREATE_OWNER: &str = "do $$ begin
    if current_setting('is_superuser') = 'off' then return; end if;
    if to_regrole('compare_owner') is null then create role compare_owner; end if;
    execute format('grant create on database %I to compare_owner', current_database());
end $$";
const BECOME_OWNER: &str = "select set_config('role', 'compare_owner', false) where current_setting('is_superuser') = 'on'";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// A PostgreSQL 15 database with the C locale, in which schemas may be created.
    #[arg(long, value_name = "URL")]
    postgres: Database,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The transactions of each script, after those that load it.
    #[arg(long, default_value_t = 200)]
    transactions: usize,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Where to leave each script that showed a difference.
    #[arg(long, default_value = "compare-records")]
    records: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    Whole,
    Split,
    Moving,
}

#[derive(Default, Serialize)]
pub struct Report {
    seeds: u64,
    statements: usize,
    /// Of those, the ones that were meant to fail, and did.
    errors: usize,
    layouts: usize,
    retries: usize,
    /// Runs that ended early, at a statement with two right answers.
    parted: usize,
    wrong: Vec<String>,
}

struct Run<'a> {
    options: &'a Options,
    api: Api,
    report: Mutex<Report>,
}

pub async fn run(options: Options) -> Result<Report> {
    let api = options.cluster.status().await?.api();
    let run = Run { options: &options, api, report: Mutex::default() };
    Wire::connect(&options.postgres).context("connect to PostgreSQL")?.rows(CREATE_OWNER)?;
    let seeds = Mutex::new(options.seed..options.seed + options.seeds);
    thread::scope(|scope| {
        let workers: Vec<_> =
            (0..options.threads).map(|_| scope.spawn(|| run.work(&seeds))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker does not panic"))
    })?;
    Ok(run.report.into_inner())
}

impl Run<'_> {
    fn work(&self, seeds: &Mutex<Range<u64>>) -> Result<()> {
        let mut reference =
            Wire::connect(&self.options.postgres).context("connect to PostgreSQL")?;
        reference.rows("set time zone 'UTC'; set jit = off; set statement_timeout = '10s'")?;
        reference.rows(BECOME_OWNER)?;
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let script = script::compose(seed, self.options.transactions, &mut reference)?;
            for shape in [Shape::Whole, Shape::Split, Shape::Moving] {
                let mut record = String::new();
                let Err(error) = self.try_on(shape, seed, &script, &mut record) else { continue };
                std::fs::create_dir_all(&self.options.records)?;
                std::fs::write(self.options.records.join(format!("{seed}.sql")), record)?;
                eprintln!("seed {seed} differs: {error:#}");
                self.report.lock().wrong.push(format!("seed {seed}, {shape:?}: {error:#}"));
                break;
            }
            self.report.lock().seeds += 1;
        }
        Ok(())
    }

    fn try_on(
        &self,
        shape: Shape,
        seed: u64,
        script: &[Episode],
        record: &mut String,
    ) -> Result<()> {
        let name = format!("compare_{seed}_{shape:?}_{}", std::process::id()).to_lowercase();
        let mut wire = Wire::connect(&self.api.create(&name, TENANT_BYTES, TENANT_TPS)?)?;
        let (schema, is_over) =
            (Mutex::new(&script[0].schema), AtomicBool::new(shape != Shape::Moving));
        let mut dice = StdRng::seed_from_u64(seed);
        let mut movers_dice = StdRng::from_rng(&mut dice);
        let stillness = Mutex::new(());
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    let moving = stillness.lock();
                    // It is refused if the schema has changed meanwhile.
                    let schema = *schema.lock();
                    _ = self.lay_out(&name, schema, &mut movers_dice);
                    MutexGuard::unlock_fair(moving);
                }
            });
            let mut replay = || {
                for (position, episode) in script.iter().enumerate() {
                    if !self.play(episode, &mut wire, &stillness, record)? {
                        break;
                    }
                    *schema.lock() = &episode.schema;
                    if shape == Shape::Split && position % EPISODES_PER_LAYOUT == 10 {
                        writeln!(
                            record,
                            "-- {}",
                            self.lay_out(&name, &episode.schema, &mut dice)?
                        )?;
                    }
                }
                anyhow::Ok(())
            };
            let outcome = replay();
            is_over.store(true, Relaxed);
            outcome
        })?;
        self.api.drop_database(&name)
    }

    fn lay_out(&self, name: &str, schema: &Schema, dice: &mut StdRng) -> Result<serde_json::Value> {
        let partitions = dice.random_range(2..=4);
        let order = match dice.random_range(0..12) {
            0 => json!({"partitions": 1, "by": "hash"}),
            1 | 2 => json!({"partitions": partitions, "by": "hash"}),
            _ => {
                json!({"partitions": partitions, "by": {"layout": schema.random_layout(partitions, dice)}})
            }
        };
        self.api.split(name, &order)?;
        self.report.lock().layouts += 1;
        Ok(order)
    }

    /// Fails on a difference. Says whether the script can go on.
    fn play(
        &self,
        episode: &Episode,
        wire: &mut Wire,
        stillness: &Mutex<()>,
        record: &mut String,
    ) -> Result<bool> {
        'attempts: for attempt in 0..ATTEMPTS_MAX {
            // A transaction that takes longer than a move would meet one every time.
            // And SKIP LOCKED may skip a row that is on its way: see docs/compatibility.md.
            let skips = episode.statements.iter().any(|it| it.sql.ends_with("skip locked"));
            let _still = (attempt > 1 || skips).then(|| stillness.lock());
            for expected in &episode.statements {
                writeln!(record, "{};", expected.sql)?;
                let given =
                    wire.ask(&expected.sql, expected.protocol).context(expected.sql.clone())?;
                if given.state() == Some("40001") {
                    if wire.block != Block::Outside {
                        wire.rows("rollback")?;
                    }
                    writeln!(record, "-- That got 40001, and its transaction is repeated.")?;
                    self.report.lock().retries += 1;
                    continue 'attempts;
                }
                let mut report = self.report.lock();
                match expected.judge(&given) {
                    Verdict::Same => report.statements += 1,
                    Verdict::Different(how) => anyhow::bail!(how),
                    Verdict::Parted => {
                        report.parted += 1;
                        return Ok(false);
                    }
                }
                report.errors += usize::from(given.state().is_some());
            }
            return Ok(true);
        }
        anyhow::bail!("a transaction got 40001 {ATTEMPTS_MAX} times")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { seeds, statements, errors, layouts, retries, parted, wrong } = self;
        writeln!(f, "{seeds} seeds: {statements} answers were the same, {errors} of them errors")?;
        writeln!(f, "{layouts} changes of layout, {retries} transactions tried again")?;
        writeln!(f, "{parted} runs ended at a statement with two right answers")?;
        writeln!(f, "{} differences", wrong.len())
    }
}

impl crate::report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
