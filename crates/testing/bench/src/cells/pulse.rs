//! Tenants that commit steadily, and remember how long each commit took.
//!
//! Each inserts the numbers from one upward, and repeats a number until it is acknowledged. So in the
//! end its table must hold exactly those, and a commit's time includes every retry.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, sleep_until};
use tokio_postgres::Client;

use crate::database::Database;
use crate::latency::{Latencies, Percentiles};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const COMMIT_PATIENCE: Duration = Duration::from_secs(240);

pub struct Pulse {
    shared: Arc<Shared>,
    writers: Vec<JoinHandle<Result<u64>>>,
}

struct Shared {
    latencies: Mutex<Latencies>,
    /// For each tenant, when its latest acknowledged attempt began.
    served_at: Mutex<Vec<Instant>>,
    /// Connections that were made before this are given up.
    connect_after: Mutex<Instant>,
    is_ending: AtomicBool,
}

impl Pulse {
    pub fn start(tenants: &[(String, Database)], pause: Duration) -> Pulse {
        let (now, count) = (Instant::now(), tenants.len());
        let shared = Arc::new(Shared {
            latencies: Mutex::default(),
            served_at: Mutex::new(vec![now; count]),
            connect_after: Mutex::new(now),
            is_ending: false.into(),
        });
        let write = |(index, (name, database)): (usize, (String, Database))| {
            let shared = shared.clone();
            tokio::spawn(async move {
                sleep(pause.mul_f64(index as f64 / count as f64)).await;
                shared.write(index, &database, pause).await.context(name)
            })
        };
        Pulse { writers: tenants.iter().cloned().enumerate().map(write).collect(), shared }
    }

    /// Of the commits since the last call.
    pub fn take_latencies(&self) -> Percentiles {
        std::mem::take(&mut *self.shared.latencies.lock()).percentiles()
    }

    /// Has every tenant connect anew, and returns how long it takes until those `among` them commit.
    pub async fn await_served(&self, among: impl Fn(usize) -> bool) -> Result<Duration> {
        let began = Instant::now();
        *self.shared.connect_after.lock() = began;
        let waiting = || {
            let served_at = self.shared.served_at.lock();
            (0..served_at.len()).find(|&index| among(index) && served_at[index] < began)
        };
        while let Some(index) = waiting() {
            ensure!(began.elapsed() < COMMIT_PATIENCE, "busy tenant {index} commits nothing");
            sleep(RETRY_PAUSE).await;
        }
        Ok(began.elapsed())
    }

    /// Checks every table, and returns how many commits there were.
    pub async fn finish(self) -> Result<u64> {
        self.shared.is_ending.store(true, Ordering::Relaxed);
        try_join_all(self.writers).await?.into_iter().sum()
    }
}

impl Shared {
    async fn write(&self, index: usize, database: &Database, pause: Duration) -> Result<u64> {
        let (mut connection, mut last) = (None, 0);
        let create = "DROP TABLE IF EXISTS beats; CREATE TABLE beats (n bigint PRIMARY KEY)";
        self.insist(database, &mut connection, create).await?;
        while !self.is_ending.load(Ordering::Relaxed) {
            last += 1;
            let (due, insert) = (
                Instant::now(),
                format!("INSERT INTO beats VALUES ({last}) ON CONFLICT DO NOTHING"),
            );
            let served_at = self.insist(database, &mut connection, &insert).await?;
            self.served_at.lock()[index] = served_at;
            self.latencies.lock().record(due.elapsed());
            sleep_until((due + pause).into()).await;
        }
        let client = database.connect_within(COMMIT_PATIENCE).await?;
        let row =
            client.query_typed_one("SELECT count(*), coalesce(max(n), 0) FROM beats", &[]).await?;
        let found: (i64, i64) = (row.try_get(0)?, row.try_get(1)?);
        ensure!(found == (last, last), "{last} numbers were acknowledged, and it has {found:?}");
        Ok(last.unsigned_abs())
    }

    /// Returns when the attempt that succeeded began.
    async fn insist(
        &self,
        database: &Database,
        connection: &mut Option<(Instant, Client)>,
        statement: &str,
    ) -> Result<Instant> {
        let deadline = Instant::now() + COMMIT_PATIENCE;
        loop {
            let began = Instant::now();
            connection
                .take_if(|(at, client)| client.is_closed() || *at < *self.connect_after.lock());
            let attempt = async {
                let (_, client) = match connection {
                    Some(connection) => connection,
                    None => connection.insert((began, database.open().await?.0)),
                };
                client.batch_execute(statement).await
            };
            match attempt.await {
                Ok(()) => return Ok(began),
                Err(error) if began > deadline || !may_pass(&error) => return Err(error.into()),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

/// Whether a fault can explain it. None explains that the database does not exist.
fn may_pass(error: &tokio_postgres::Error) -> bool {
    let passing = ["40001", "40003", "08", "57P01", "57P03"];
    error.code().is_none_or(|state| passing.iter().any(|it| state.code().starts_with(it)))
}
