//! Runs the sqllogictest files in `tests/sql`, unchanged, on PostgreSQL and on Rookery, and those
//! in `tests/sql/rookery` on Rookery alone. Each run of a file has a fresh database.
//! On Rookery a file runs on a whole tenant, on one split by hash, and on one whose tables are
//! given random placements as they appear. `tests/sql/README.md` says how to write a file, and `scripts/slt` runs chosen ones.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{env, fs, future, thread};

use futures::executor::block_on;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rookery_bench::schema::Schema;
use rookery_bench::wire::{Protocol, Wire};
use sqllogictest::{
    DB, ExpectedError, MakeConnection, QueryExpect, Record, RecordOutput, Runner, StatementExpect,
    default_normalizer, default_validator, parse_file, strict_column_validator,
    update_record_with_output,
};

use crate::harness::{Cluster, with_large_tables};
use crate::reference::Postgres;
use crate::script_client::{Client, Failure, Letter};

const FILES_AT_ONCE: usize = 8;
/// Later failures of a file mostly follow from earlier ones.
const FAILURES_SHOWN_MAX: usize = 12;

#[test]
fn on_postgres() {
    let postgres = Postgres::start();
    if env::var_os("SLT_FILL").is_some() {
        each(&files(""), |file| fill(file, &postgres.create(&database(file, "fill"))));
    }
    each(&files(""), |file| check_both_protocols(file, |name| postgres.create(name)));
}

#[test]
fn on_rookery() {
    let files = [files(""), files("rookery")].concat();
    if let Ok(url) = env::var("SLT_URL") {
        // They share a database, so they take turns.
        return files
            .chunks(1)
            .for_each(|one| each(one, |f| check(f, &url, Protocol::Simple, || {})));
    }
    let cluster = Cluster::start();
    each(&files, |file| check_both_protocols(file, |name| cluster.create(name)));
}

/// Each change of the schema goes the way that it takes for a large table.
#[test]
fn on_tables_that_count_as_large() {
    let cluster = Cluster::start();
    let mut files = files("");
    files.retain(|file| {
        let text = fs::read_to_string(file).unwrap().to_lowercase();
        ["alter ", " index ", "reindex", "cascade"].iter().any(|word| text.contains(word))
    });
    each(&files, |file| {
        let url = with_large_tables(&cluster.create(&database(file, "large")));
        check(file, &url, Protocol::Simple, || {})
    });
}

/// `SLT_SEED` gives other layouts.
#[test]
fn on_split_tenants() {
    let cluster = Cluster::start();
    let seed = env::var("SLT_SEED").map_or(0, |seed| seed.parse().unwrap());
    each(&[files(""), files("rookery")].concat(), |file| {
        let [hashed, placed] = ["hashed", "placed"].map(|purpose| database(file, purpose));
        let url = cluster.create(&hashed);
        cluster.run(&format!("db split {hashed} --partitions 3 --by hash --wait"));
        check(file, &url, Protocol::Extended, || {})
            .map_err(|it| format!("{it}(split by hash)"))?;

        let url = cluster.create(&placed);
        let mut wire = Wire::connect(&url.parse().unwrap()).unwrap();
        let (mut dice, mut known, mut story) = (StdRng::seed_from_u64(seed), 0, String::new());
        let place_new_tables = || {
            let schema = Schema::read(&mut wire).unwrap();
            if std::mem::replace(&mut known, schema.tables.len()) < known {
                let layout = schema.random_layout(3, &mut dice);
                cluster.run(&cluster.split_command(&placed, &layout));
                story += &format!("{layout}\n");
            }
        };
        check(file, &url, Protocol::Simple, place_new_tables).map_err(|it| format!("{it}{story}"))
    });
}

/// The scripts in a directory under `tests/sql`: all, or those that `SLT_FILES` names.
fn files(directory: &str) -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/sql").join(directory);
    let entries = fs::read_dir(root.canonicalize().unwrap()).unwrap();
    let mut files: Vec<PathBuf> = entries.map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| file.extension().is_some_and(|extension| extension == "slt"));
    assert!(!files.is_empty());
    let chosen = env::var("SLT_FILES").unwrap_or_default();
    let stems: Vec<_> = chosen.split_whitespace().map(|name| Path::new(name).file_stem()).collect();
    files.retain(|file| stems.is_empty() || stems.contains(&file.file_stem()));
    files.sort();
    files
}

/// Runs several files at once, and fails at the end if any of them did.
fn each(files: &[PathBuf], run: impl Fn(&Path) -> Result<(), String> + Sync) {
    let (waiting, failed) = (Mutex::new(files.iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..FILES_AT_ONCE {
            scope.spawn(|| {
                while let Some(file) = next() {
                    if let Err(report) = run(file) {
                        eprintln!("{report}");
                        failed.lock().unwrap().push(file.file_name().unwrap());
                    }
                }
            });
        }
    });
    let failed = failed.into_inner().unwrap();
    assert!(failed.is_empty(), "these scripts failed: {failed:?}");
}

fn database(file: &Path, purpose: &str) -> String {
    format!("{}_{purpose}", file.file_stem().unwrap().display()).replace('-', "_")
}

/// The simple protocol has its literals lifted into parameters, and the extended one does not.
fn check_both_protocols(file: &Path, create: impl Fn(&str) -> String) -> Result<(), String> {
    check(file, &create(&database(file, "simple")), Protocol::Simple, || {})?;
    check(file, &create(&database(file, "extended")), Protocol::Extended, || {})
}

/// Calls `interlude` whenever tables may have been created, and no transaction is open.
fn check(
    file: &Path,
    url: &str,
    protocol: Protocol,
    mut interlude: impl FnMut(),
) -> Result<(), String> {
    let (blocks, mut is_due) = (Arc::default(), false);
    let mut runner = runner(url, protocol, Arc::clone(&blocks));
    let failures = records(file)?.into_iter().filter_map(|record| {
        if let Record::Statement { sql, .. } | Record::Query { sql, .. } = &record {
            let creates = sql.to_lowercase().contains("create table");
            if !creates && blocks.load(Relaxed) == 0 && std::mem::take(&mut is_due) {
                interlude();
            }
            is_due |= creates;
        }
        runner.run(record).err()
    });
    let shown = failures.take(FAILURES_SHOWN_MAX).map(|failure| format!("{failure}\n"));
    match shown.collect::<String>() {
        report if report.is_empty() => Ok(()),
        report => Err(format!("==== {} ({protocol:?} protocol)\n{report}", file.display())),
    }
}

/// Rewrites what `file` expects to what the server answers.
fn fill(file: &Path, url: &str) -> Result<(), String> {
    let mut runner = runner(url, Protocol::Simple, Arc::default());
    let filled = records(file)?.into_iter().map(|record| {
        let output = block_on(runner.apply_record(record.clone()));
        format!("{}\n", expecting(record, &output))
    });
    let text: String = filled.collect();
    fs::write(file, format!("{}\n", text.trim_end())).map_err(|error| error.to_string())
}

fn expecting(record: Record<Letter>, output: &RecordOutput<Letter>) -> Record<Letter> {
    let (RecordOutput::Statement { error: Some(error), .. }
    | RecordOutput::Query { error: Some(error), .. }) = output
    else {
        let (rows, types) = (default_validator, strict_column_validator);
        let updated =
            update_record_with_output(&record, output, " ", rows, default_normalizer, types);
        return updated.unwrap_or(record);
    };
    // The library would expect the message, where we expect the SQLSTATE.
    let state = error.downcast_ref::<Failure>().and_then(Client::error_sql_state).unwrap();
    match record {
        Record::Statement {
            expected: StatementExpect::Error(ExpectedError::Inline(ref text)),
            ..
        }
        | Record::Query { expected: QueryExpect::Error(ExpectedError::Inline(ref text)), .. }
            if text.is_match(&error.to_string()) =>
        {
            record
        }
        Record::Statement { loc, conditions, connection, sql, retry, .. }
        | Record::Query { loc, conditions, connection, sql, retry, .. } => {
            let expected = StatementExpect::Error(ExpectedError::SqlState(state));
            Record::Statement { loc, conditions, connection, sql, expected, retry }
        }
        record => record,
    }
}

fn records(file: &Path) -> Result<Vec<Record<Letter>>, String> {
    parse_file(file).map_err(|error| error.to_string())
}

fn runner(
    url: &str,
    protocol: Protocol,
    blocks: Arc<AtomicUsize>,
) -> Runner<Client, impl MakeConnection<Conn = Client>> {
    let mut runner =
        Runner::new(move || future::ready(Client::connect(url, protocol, blocks.clone())));
    runner.with_column_validator(strict_column_validator);
    runner
}
