//! The tenant's clients: tellers that send transfers on schedule, and one who keeps adding up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::{Client, Statement};

use super::bank::{Account, Bank};
use crate::database::{Database, Setback};
use crate::driver::Arrivals;

const RECONNECT_PATIENCE: Duration = Duration::from_secs(60);
const SUM_PAUSE: Duration = Duration::from_secs(1);

/// What all clients share.
pub struct Office {
    pub bank: Bank,
    pub database: Database,
    pub arrivals: Option<Mutex<Arrivals>>,
    pub next_id: AtomicI64,
    pub closed: AtomicBool,
}

/// One attempt. A retry has a new id, so that a refusal which was applied after all shows.
pub struct Transfer {
    pub id: i64,
    accounts: [Account; 2],
    amount: i32,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged,
    Refused,
    Unknown,
}

impl Transfer {
    /// In order of account, so that no two transfers deadlock.
    pub fn changes(&self) -> [(Account, i64); 2] {
        let ([from, to], amount) = (self.accounts, i64::from(self.amount));
        if from < to { [(from, -amount), (to, amount)] } else { [(to, amount), (from, -amount)] }
    }
}

/// One transaction with all its attempts.
pub struct Timing {
    pub due: Instant,
    pub latency: Duration,
    pub retried: bool,
}

#[derive(Default)]
pub struct Daybook {
    pub transfers: Vec<Transfer>,
    pub timings: Vec<Timing>,
    /// The message of each refusal.
    pub refusals: Vec<String>,
}

pub struct Desk {
    client: Client,
    change: Statement,
    record: Statement,
}

impl Desk {
    pub async fn open(database: &Database) -> Result<Desk> {
        let client = database.connect_within(RECONNECT_PATIENCE).await?;
        let change = "UPDATE account SET balance = balance + $3 WHERE branch = $1 AND id = $2";
        let (change, record) = tokio::try_join!(
            client.prepare(change),
            client.prepare("INSERT INTO ledger VALUES ($1, $2, $3)")
        )?;
        Ok(Desk { client, change, record })
    }

    async fn send(&self, transfer: &mut Transfer) -> Result<()> {
        self.client.batch_execute("BEGIN").await?;
        for (Account { branch, id }, change) in transfer.changes() {
            let rows = self.client.execute(&self.change, &[&branch, &id, &change]).await?;
            ensure!(rows == 1, "an update of account {id} in branch {branch} found {rows} rows");
        }
        let Transfer { id, accounts: [from, _], amount, .. } = *transfer;
        self.client.execute(&self.record, &[&from.branch, &id, &amount]).await?;
        transfer.outcome = Outcome::Unknown;
        self.client.batch_execute("COMMIT").await?;
        transfer.outcome = Outcome::Acknowledged;
        Ok(())
    }
}

pub async fn serve(office: Arc<Office>, desk: Desk, seed: u64) -> Result<Daybook> {
    let (mut daybook, mut desk) = (Daybook::default(), Some(desk));
    let mut random = SmallRng::seed_from_u64(seed);
    while !office.closed.load(Ordering::Relaxed) {
        let due = office.arrivals.as_ref().map_or_else(Instant::now, |next| next.lock().draw());
        sleep_until(due).await;
        let (accounts, amount) = (office.bank.pick(&mut random), random.random_range(1..100));
        for attempt in 0.. {
            let id = office.next_id.fetch_add(1, Ordering::Relaxed);
            let mut transfer = Transfer { id, accounts, amount, outcome: Outcome::Refused };
            let refusal = attempt_at(&mut desk, &office.database, &mut transfer).await?;
            daybook.refusals.extend(refusal);
            let outcome = transfer.outcome;
            daybook.transfers.push(transfer);
            if outcome != Outcome::Refused {
                let retried = attempt > 0 || outcome == Outcome::Unknown;
                daybook.timings.push(Timing { due, latency: due.elapsed(), retried });
                break;
            }
        }
    }
    Ok(daybook)
}

/// Returns the message of a retryable error, if there was one.
async fn attempt_at(
    desk: &mut Option<Desk>,
    database: &Database,
    transfer: &mut Transfer,
) -> Result<Option<String>> {
    let sent = async {
        match desk {
            Some(desk) => desk.send(transfer).await,
            None => desk.insert(Desk::open(database).await?).send(transfer).await,
        }
    };
    let Err(error) = sent.await else { return Ok(None) };
    let error: tokio_postgres::Error = error.downcast()?;
    match Setback::of(&error) {
        Setback::Fatal => return Err(error.into()),
        Setback::Severed => *desk = None,
        Setback::Retryable => {
            transfer.outcome = Outcome::Refused;
            if let Some(open) = desk
                && open.client.batch_execute("ROLLBACK").await.is_err()
            {
                *desk = None;
            }
        }
    }
    Ok(error.as_db_error().map(|error| error.message().to_owned()))
}

/// One look at the whole table.
pub struct Sum {
    pub began: Instant,
    pub ended: Instant,
    /// The accounts and the money in them, unless the statement failed.
    pub found: Option<(i64, i64)>,
}

pub async fn keep_summing(office: Arc<Office>) -> Result<Vec<Sum>> {
    let mut sums = Vec::new();
    while !office.closed.load(Ordering::Relaxed) {
        let client = office.database.connect_within(RECONNECT_PATIENCE).await?;
        let began = Instant::now();
        let statement = "SELECT count(*), sum(balance)::bigint FROM account";
        let found = match client.query_one(statement, &[]).await {
            Ok(row) => Some((row.get(0), row.get(1))),
            Err(error) if Setback::of(&error) == Setback::Fatal => return Err(error.into()),
            Err(_) => None,
        };
        sums.push(Sum { began, ended: Instant::now(), found });
        sleep(SUM_PAUSE).await;
    }
    Ok(sums)
}
