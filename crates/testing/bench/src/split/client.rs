//! The tenant's clients, which send transfers as interactive transactions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep_until};
use tokio_postgres::{Client, Statement};

use super::schema::{BRANCHES, Schema, Table};
use crate::database::{Database, Setback};
use crate::driver::Arrivals;
use crate::latency::{Latencies, Percentiles};

pub const RECONNECT_PATIENCE: Duration = Duration::from_secs(120);
const CROSS_BRANCH_SHARE: f64 = 0.05;

/// What all clients share.
pub struct Traffic {
    pub schema: Schema,
    pub database: Database,
    pub arrivals: Option<Mutex<Arrivals>>,
    pub next_id: AtomicI64,
    pub is_over: AtomicBool,
    /// How often each error was met.
    pub errors: Mutex<BTreeMap<String, usize>>,
    /// Of the transactions that have ended in this second, and how many of them met an error.
    pub second: Mutex<(Latencies, usize)>,
}

/// One attempt, which moves a unit of money. A retry has a new id, so that a refusal which was
/// applied after all shows.
pub struct Transfer {
    pub id: i64,
    pub from: i64,
    pub to: i64,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged,
    Refused,
    Unknown,
}

/// One transaction with all its attempts.
pub struct Timing {
    pub due: Instant,
    pub ended: Instant,
    pub met_error: bool,
}

#[derive(Default)]
pub struct History {
    pub transfers: Vec<Transfer>,
    pub timings: Vec<Timing>,
}

struct Session {
    client: Client,
    change: Statement,
    record: Statement,
}

impl Session {
    async fn open(database: &Database) -> Result<Session> {
        let client = database.connect_within(RECONNECT_PATIENCE).await?;
        let (change, record) = tokio::try_join!(
            client.prepare("UPDATE account SET balance = balance + $2 WHERE id = $1"),
            client.prepare("INSERT INTO entry (account_id, transfer, note) VALUES ($1, $2, $3)")
        )?;
        Ok(Session { client, change, record })
    }

    async fn send(&self, transfer: &mut Transfer) -> Result<()> {
        self.client.batch_execute("BEGIN").await?;
        // In order of account, so that no two transfers deadlock.
        let mut changes = [(transfer.from, -1_i64), (transfer.to, 1)];
        changes.sort_unstable();
        for (account, change) in changes {
            let rows = self.client.execute(&self.change, &[&account, &change]).await?;
            ensure!(rows == 1, "an update of account {account} found {rows} rows");
        }
        let payee = transfer.to.to_string();
        self.client.execute(&self.record, &[&transfer.from, &transfer.id, &payee]).await?;
        transfer.outcome = Outcome::Unknown;
        self.client.batch_execute("COMMIT").await?;
        transfer.outcome = Outcome::Acknowledged;
        Ok(())
    }
}

/// Those of earlier runs, in order of id from zero, as their entries have them. The balances must still agree with these.
pub async fn earlier_transfers(schema: Schema, database: &Database) -> Result<Vec<Transfer>> {
    let client = database.connect_within(RECONNECT_PATIENCE).await?;
    let query = "SELECT transfer, account_id, note::bigint FROM entry WHERE id >= $1";
    let mut transfers = Vec::new();
    for row in client.query(query, &[&schema.rows(Table::Entry)]).await? {
        let (id, from, to): (i64, _, _) = (row.get(0), row.get(1), row.get(2));
        let unentered = |id| Transfer { id, from: -1, to: -1, outcome: Outcome::Refused };
        transfers.extend((transfers.len() as i64..=id).map(unentered));
        transfers[id as usize] = Transfer { id, from, to, outcome: Outcome::Acknowledged };
    }
    Ok(transfers)
}

pub async fn serve(traffic: Arc<Traffic>, seed: u64) -> Result<History> {
    let (mut history, mut session) = (History::default(), None);
    let mut random = SmallRng::seed_from_u64(seed);
    while !traffic.is_over.load(Ordering::Relaxed) {
        let due = traffic.arrivals.as_ref().map_or_else(Instant::now, |next| next.lock().draw());
        sleep_until(due).await;
        let [from, to] = pick(traffic.schema, &mut random);
        for attempt in 0.. {
            let id = traffic.next_id.fetch_add(1, Ordering::Relaxed);
            let mut transfer = Transfer { id, from, to, outcome: Outcome::Refused };
            attempt_in(&mut session, &traffic, &mut transfer).await?;
            let outcome = transfer.outcome;
            history.transfers.push(transfer);
            if outcome != Outcome::Refused {
                let met_error = attempt > 0 || outcome == Outcome::Unknown;
                history.timings.push(Timing { due, ended: Instant::now(), met_error });
                let (latencies, errors) = &mut *traffic.second.lock();
                latencies.record(due.elapsed());
                *errors += usize::from(met_error);
                break;
            }
        }
    }
    Ok(history)
}

/// Prints a line each second, with the Unix time, by which it can be matched with the nodes' logs.
pub async fn tell_each_second(traffic: Arc<Traffic>) {
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    seconds.tick().await;
    while !traffic.is_over.load(Ordering::Relaxed) {
        seconds.tick().await;
        let (latencies, errors) = std::mem::take(&mut *traffic.second.lock());
        let Percentiles { count, p50_ms, p99_ms, max_ms, .. } = latencies.percentiles();
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        eprintln!(
            "{now} tps {count} p50 {p50_ms:.0} p99 {p99_ms:.0} max {max_ms:.0} errors {errors}"
        );
    }
}

/// Begins a transaction at a random partition, by giving it a first row there. A `COPY` or a scan by
/// itself runs at the tenant's home, whose node would then bound a whole load or audit.
pub async fn begin_anywhere(client: &Client, schema: Schema) -> Result<()> {
    let branch = rand::random_range(0..schema.branches());
    client.batch_execute("BEGIN").await?;
    client.execute("SELECT FROM branch WHERE id = $1 FOR KEY SHARE", &[&branch]).await?;
    Ok(())
}

/// Mostly of one branch. Low branches are the busier, and so are low ids.
fn pick(schema: Schema, random: &mut SmallRng) -> [i64; 2] {
    let stays_in_branch = !random.random_bool(CROSS_BRANCH_SHARE);
    let mut skewed = |count: i64| (random.random::<f64>().powf(1.5) * count as f64) as i64;
    let (branch, per_branch) = (skewed(BRANCHES), schema.rows(Table::Account) / BRANCHES);
    let branches = [branch, if stays_in_branch { branch } else { skewed(BRANCHES) }];
    let [from, to] = branches.map(|branch| skewed(per_branch) * BRANCHES + branch);
    [from, if stays_in_branch { schema.relative(from, to, per_branch * BRANCHES) } else { to }]
}

async fn attempt_in(
    session: &mut Option<Session>,
    Traffic { database, errors, .. }: &Traffic,
    transfer: &mut Transfer,
) -> Result<()> {
    let sent = async {
        match session {
            Some(session) => session.send(transfer).await,
            None => session.insert(Session::open(database).await?).send(transfer).await,
        }
    };
    let Err(error) = sent.await else { return Ok(()) };
    *errors.lock().entry(format!("{error:#}")).or_default() += 1;
    let error: tokio_postgres::Error = error.downcast()?;
    match Setback::of(&error) {
        Setback::Fatal => return Err(error.into()),
        Setback::Severed => *session = None,
        Setback::Retryable => {
            transfer.outcome = Outcome::Refused;
            if let Some(open) = session
                && open.client.batch_execute("ROLLBACK").await.is_err()
            {
                *session = None;
            }
        }
    }
    Ok(())
}
