//! `rookery fleet verify`: comparing replicas, and waiting for the verdict.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rookery_control::api::{Database, FleetStatus, Verification, Verify};
use serde_json::json;
use ureq::http::{Method, StatusCode};

use crate::client::Client;
use crate::output::{Output, progress_bar, size};

/// Most of a small database's check is spent waiting for its followers.
const AT_ONCE: usize = 8;
const STANDSTILL_MAX: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

enum Subject {
    Database(String),
    /// A database of a list, which may have been dropped since.
    Listed(String),
    Directory(u16),
}

pub fn run(client: &Client, database: Option<String>) -> Result<Output> {
    let subjects = match database {
        Some(name) => vec![Subject::Database(name)],
        None => everything(client)?,
    };
    let (next, bar) = (AtomicUsize::new(0), progress_bar("comparing replicas".into()));
    bar.set_length(subjects.len() as u64);
    let work = || {
        let turns = std::iter::from_fn(|| subjects.get(next.fetch_add(1, Ordering::Relaxed)));
        Vec::from_iter(turns.map(|it| it.verify(client)).inspect(|_| bar.inc(1)))
    };
    let outcomes: Vec<_> = thread::scope(|scope| {
        let workers = [(); AT_ONCE].map(|()| scope.spawn(work));
        workers.into_iter().flat_map(|it| it.join().expect("a worker does not panic")).collect()
    });
    let differences =
        Vec::from_iter(outcomes.iter().flatten().flat_map(|it| it.differences.clone()));
    ensure!(differences.is_empty(), "{}", differences.join(". "));
    let bytes = outcomes.into_iter().map(|it| Ok(it?.bytes)).sum::<Result<u64>>()?;
    let databases = subjects.iter().filter(|it| !matches!(it, Subject::Directory(_))).count();
    let facts = json!({ "databases": databases, "bytes": bytes });
    Ok(Output::new(&facts, format!("the replicas are alike; {} were compared", size(bytes))))
}

fn everything(client: &Client) -> Result<Vec<Subject>> {
    let fleet: FleetStatus = client.get(&["fleet"])?;
    let cells = BTreeSet::from_iter(fleet.nodes.iter().filter_map(|node| node.cell));
    let databases: Vec<Database> = client.get(&["databases"])?;
    let databases = databases.into_iter().map(|it| Subject::Listed(it.name));
    Ok(cells.into_iter().map(Subject::Directory).chain(databases).collect())
}

impl Subject {
    /// Its `bytes` are those of all calls.
    fn verify(&self, client: &Client) -> Result<Verification> {
        let (mut order, mut bytes, mut moved_at) = (Verify::default(), 0, Instant::now());
        loop {
            let (what, turn) = match self {
                Subject::Database(name) | Subject::Listed(name) => {
                    let path = ["databases", name, "verification"];
                    (format!("database {name:?}"), client.call(Method::POST, &path, &order))
                }
                Subject::Directory(cell) => {
                    let turn = client.post_in_cell(*cell, &["fleet", "verification"], &order);
                    (format!("the directory of cell {cell}"), turn)
                }
            };
            let turn: Verification = match (turn, self) {
                (Err(error), Subject::Listed(_)) if error.has_status(StatusCode::NOT_FOUND) => {
                    return Ok(Verification::default());
                }
                (turn, _) => turn.with_context(|| format!("cannot verify {what}"))?,
            };
            bytes += turn.bytes;
            match turn.waiting_for {
                _ if turn.done => return Ok(Verification { bytes, waiting_for: None, ..turn }),
                None => moved_at = Instant::now(),
                Some(awaited) => {
                    ensure!(
                        moved_at.elapsed() < STANDSTILL_MAX,
                        "cannot verify {what} without {awaited}"
                    );
                    thread::sleep(RETRY_PAUSE);
                }
            }
            order.begun = turn.begun;
        }
    }
}
