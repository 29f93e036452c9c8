//! PostgreSQL's own regression scripts, run statement by statement on both servers.
//!
//! Each script gets a new tenant and a new PostgreSQL database, with the tables of the suite's
//! set-up script. `psql` cuts it into statements, `pair` runs each on both, and `outcome` sorts what
//! they said. The suite's expected output is not used: the running PostgreSQL is the reference.
//!
//! Rows, their columns' names and types, command tags and SQLSTATEs are compared. Notices and the
//! wording of errors are not.

mod known;
mod outcome;
mod pair;
mod psql;

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::{fs, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use regex::Regex;
use serde::Serialize;
use serde_json::json;

use self::known::Known;
use self::outcome::{Kind, Outcome};
use self::pair::Pair;
use self::psql::{Script, Statement, Step, patterns};
use crate::database::Database;
use crate::local::{Api, LocalCluster};
use crate::wire::{Answer, Wire};

const TENANT_BYTES: u64 = 1 << 30;
const TENANT_TPS: u32 = 5000;
const PARTITIONS: u8 = 3;
const SETUP: &str = "test_setup";
/// Later scripts count on the indexes that this one gives to the large tables.
const INDEXES: &str = "create_index";

patterns! {
    LARGE_TABLE = r"(?i)\b(onek|tenk)";
    LARGE_TABLE_INDEX = r"\ACREATE INDEX (onek|tenk)\w+ ON \w+ USING btree";
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: LocalCluster,
    /// A superuser's URL at a PostgreSQL 15 server with the C locale, which may be littered.
    #[arg(long, value_name = "URL")]
    postgres: Database,
    /// A source tree of PostgreSQL 15.
    #[arg(long, value_name = "DIRECTORY")]
    source: PathBuf,
    /// The list of skipped scripts and known differences.
    #[arg(long, default_value = "tests/regress/known.txt")]
    known: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "whole,split")]
    shapes: Vec<Shape>,
    #[arg(long, default_value_t = 6)]
    threads: usize,
    /// Where to write, for each shape and script, every statement whose outcome was not the same.
    #[arg(long, default_value = "regress-records")]
    records: PathBuf,
    /// Such as `join` [default: all that are not skipped]
    scripts: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Shape {
    Whole,
    /// By hash, before any table is made.
    Split,
}

type Counts = BTreeMap<Kind, usize>;

#[derive(Default, Serialize)]
pub struct Report {
    counts: BTreeMap<Shape, BTreeMap<String, Counts>>,
    /// After a run of every script: the known differences that did not show.
    unmet: Vec<String>,
    wrong: Vec<String>,
}

struct Run<'a> {
    options: &'a Options,
    suite: PathBuf,
    known: Known,
    api: Api,
    report: Mutex<Report>,
}

pub async fn run(options: Options) -> Result<Report> {
    let suite = options.source.join("src/test/regress");
    let schedule = fs::read_to_string(suite.join("parallel_schedule"))
        .with_context(|| format!("{:?} is not a source tree of PostgreSQL", options.source))?;
    let known =
        Known::parse(&fs::read_to_string(&options.known).context("read the known differences")?)?;
    let mut scripts = options.scripts.clone();
    if scripts.is_empty() {
        let scheduled = schedule.lines().filter_map(|line| line.strip_prefix("test:"));
        scripts.extend(scheduled.flat_map(str::split_whitespace).map(str::to_owned));
        scripts.retain(|script| !known.skipped.contains(script));
    }
    let api = options.cluster.status().await?.api();
    let run = Run { options: &options, suite, known, api, report: Mutex::default() };
    // PostgreSQL's roles are the whole server's, so a script runs on one shape at a time.
    let jobs = Mutex::new(
        scripts.iter().map(|script| options.shapes.iter().map(move |&shape| (shape, script))),
    );
    thread::scope(|scope| {
        for _ in 0..options.threads {
            scope.spawn(|| {
                for (shape, script) in std::iter::from_fn(|| jobs.lock().next()).flatten() {
                    if let Err(error) = run.try_on(shape, script) {
                        run.report.lock().wrong.push(format!("{script}, {shape:?}: {error:#}"));
                    }
                }
            });
        }
    });
    let mut report = run.report.into_inner();
    report.wrong.sort();
    if options.scripts.is_empty() {
        report.unmet = run.known.unmet();
    }
    Ok(report)
}

impl Run<'_> {
    fn try_on(&self, shape: Shape, script: &str) -> Result<()> {
        let name =
            format!("{script}_{shape:?}_{}", std::process::id()).to_lowercase().replace('.', "_");
        let tenant = self.api.create(&name, TENANT_BYTES, TENANT_TPS)?;
        if shape == Shape::Split {
            self.api.split(&name, &json!({"partitions": PARTITIONS, "by": "hash"}))?;
        }
        let mut server = Wire::connect(&self.options.postgres).context("connect to PostgreSQL")?;
        let reference = self.create_reference(&mut server, &tenant, &name)?;
        let (mut counts, mut record) = (Counts::new(), String::new());
        let played =
            self.play(script, &tenant, &reference, |statement, Outcome { kind, detail }| {
                let reason = kind
                    .is_wrong()
                    .then(|| self.known.reason(kind, script, &statement.sql))
                    .flatten();
                let kind = if reason.is_some() { Kind::Known } else { kind };
                *counts.entry(kind).or_default() += 1;
                if !detail.is_empty() {
                    let (Statement { sql, line, .. }, reason) =
                        (statement, reason.unwrap_or_default());
                    _ = writeln!(
                        record,
                        "== {} {script}.sql:{line} {reason}\n{sql};\n{detail}",
                        kind.name()
                    );
                }
            });
        let path = self.options.records.join(format!("{shape:?}/{script}.txt").to_lowercase());
        fs::create_dir_all(path.parent().expect("it is in a directory"))?;
        fs::write(&path, record)?;
        let wrong: usize = counts.iter().filter(|(kind, _)| kind.is_wrong()).map(|it| it.1).sum();
        let mut report = self.report.lock();
        report.wrong.extend((wrong > 0).then(|| format!("{wrong} in {}", path.display())));
        report.counts.entry(shape).or_default().insert(script.to_owned(), counts);
        drop(report);
        let roles = format!(
            "select roleid::regrole from pg_auth_members join pg_database on member = datdba where datname = '{name}'"
        );
        let roles = server.rows(&roles)?;
        server.rows(&format!("drop database {name} with (force)"))?;
        for role in roles.into_iter().flatten().flatten() {
            server.rows(&format!("drop role {role}"))?;
        }
        played.and(self.api.drop_database(&name))
    }

    /// Like a tenant's, its user owns it and is no superuser. Answers can show both names, so they are the tenant's.
    fn create_reference(
        &self,
        server: &mut Wire,
        tenant: &Database,
        name: &str,
    ) -> Result<Database> {
        let user = tenant.config().get_user().context("a tenant has a user")?;
        let password = self.options.postgres.config().get_password().unwrap_or_default();
        let password = String::from_utf8_lossy(password).replace('\'', "''");
        server.rows(&format!("create user \"{user}\" createrole password '{password}'"))?;
        server.rows(&format!("create database {name} owner \"{user}\""))?;
        let superuser =
            self.options.postgres.config().get_user().context("name PostgreSQL's user")?;
        Ok(self.options.postgres.sibling(superuser, name))
    }

    fn play(
        &self,
        script: &str,
        tenant: &Database,
        reference: &Database,
        mut note: impl FnMut(&Statement, Outcome),
    ) -> Result<()> {
        let text = self.read(script)?;
        let mut pair = Pair::connect(tenant, reference)?;
        for statement in self.setup(script, &text)? {
            let (outcome, _) = pair.run(&statement).context("set up")?;
            if outcome.kind.is_wrong() {
                note(&statement, outcome);
            }
        }
        let mut steps = Script::new(&text, &self.suite);
        while let Some(step) = steps.next() {
            let Step::Send(statement) = step else {
                pair = Pair::connect(tenant, reference)?;
                continue;
            };
            let (outcome, expected) =
                pair.run(&statement).with_context(|| format!("line {}", statement.line))?;
            note(&statement, outcome);
            if let Some(prefix) = &statement.variable_prefix
                && let Some(Answer::Done { columns: Some(columns), rows, .. }) = expected
            {
                for ((name, _), value) in columns.iter().zip(rows.into_iter().flatten()) {
                    steps.set(format!("{prefix}{name}"), value.unwrap_or_default());
                }
            }
        }
        Ok(())
    }

    /// What must run before the script. The large tables are made only for one that names them.
    fn setup(&self, script: &str, text: &str) -> Result<Vec<Statement>> {
        let statements = |name| {
            let text = if script == name { String::new() } else { self.read(name)? };
            let steps = Script::new(&text, &self.suite);
            anyhow::Ok(
                steps
                    .filter_map(|step| if let Step::Send(it) = step { Some(it) } else { None })
                    .collect::<Vec<_>>(),
            )
        };
        let mut setup = statements(SETUP)?;
        if script != SETUP {
            setup.extend(
                statements(INDEXES)?.into_iter().filter(|it| LARGE_TABLE_INDEX.is_match(&it.sql)),
            );
        }
        if !LARGE_TABLE.is_match(text) {
            setup.retain(|it| !LARGE_TABLE.is_match(&it.sql));
        }
        Ok(setup)
    }

    fn read(&self, script: &str) -> Result<String> {
        let bytes = fs::read(self.suite.join(format!("sql/{script}.sql")))
            .with_context(|| format!("read {script}.sql"))?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |f: &mut fmt::Formatter<'_>, name: &str, counts: &Counts| {
            let count = |kind| counts.get(&kind).copied().unwrap_or_default();
            let all: usize = counts.values().sum();
            let same = 100.0 * (count(Kind::SameAnswer) + count(Kind::SameError)) as f64
                / all.max(1) as f64;
            write!(f, "{name:24} {all:10} {same:5.1}%")?;
            Kind::ALL
                .iter()
                .try_for_each(|&kind| write!(f, " {:1$}", count(kind), kind.name().len()))?;
            writeln!(f)
        };
        for (shape, scripts) in &self.counts {
            writeln!(
                f,
                "{:24} statements   same {}",
                format!("{shape:?}"),
                Kind::ALL.map(Kind::name).join(" ")
            )?;
            let mut total = Counts::new();
            for (script, counts) in scripts {
                row(f, script, counts)?;
                counts.iter().for_each(|(&kind, count)| *total.entry(kind).or_default() += count);
            }
            row(f, &format!("all {}", scripts.len()), &total)?;
        }
        self.unmet.iter().try_for_each(|line| writeln!(f, "known, and not met in this run: {line}"))
    }
}

impl crate::report::Report for Report {
    fn wrong(&self) -> &[String] {
        &self.wrong
    }
}
