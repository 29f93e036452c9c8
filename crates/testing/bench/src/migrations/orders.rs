//! A steady stream of orders, in an open loop. Each is timed from when it was due, with its retries.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::Client;

use crate::database::{Database, Setback};
use crate::latency::Latencies;

const CLIENTS: usize = 48;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Shop {
    pub rows: u32,
    pub customers: u32,
    pub rate: u32,
}

#[derive(Default)]
pub struct Tally {
    pub latencies: Latencies,
    pub committed: u64,
    /// The message of each attempt that was aborted.
    pub aborts: Vec<String>,
    /// Those whose outcome their client did not learn.
    pub unknown: u64,
}

pub struct Orders {
    is_over: Arc<AtomicBool>,
    clients: JoinSet<Result<Tally>>,
}

impl Orders {
    pub async fn start(database: &Database, shop: Shop) -> Result<Orders> {
        let connections =
            futures::future::try_join_all((0..CLIENTS).map(|_| database.connect())).await?;
        let (is_over, taken) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
        let (began, mut clients) = (Instant::now(), JoinSet::new());
        for mut client in connections {
            let (database, is_over, taken) = (database.clone(), is_over.clone(), taken.clone());
            clients.spawn(async move {
                let (mut tally, mut end) = (Tally::default(), None);
                loop {
                    let due = began + Duration::from_secs(taken.fetch_add(1, Relaxed)) / shop.rate;
                    // Those that were held up until the end count too.
                    end = end.or_else(|| is_over.load(Relaxed).then(Instant::now));
                    if end.is_some_and(|end| due > end) {
                        return Ok(tally);
                    }
                    sleep_until(due).await;
                    place(&database, &mut client, shop, &mut tally).await?;
                    tally.latencies.record(due.elapsed());
                }
            });
        }
        Ok(Orders { is_over, clients })
    }

    pub async fn stop(self) -> Result<Tally> {
        self.is_over.store(true, Relaxed);
        let mut all = Tally::default();
        for tally in self.clients.join_all().await {
            let Tally { latencies, committed, aborts, unknown } = tally?;
            all.latencies.merge(&latencies);
            (all.committed, all.unknown) = (all.committed + committed, all.unknown + unknown);
            all.aborts.extend(aborts);
        }
        Ok(all)
    }
}

/// It looks at its customer, adds an order, and changes an older one.
async fn place(
    database: &Database,
    client: &mut Client,
    shop: Shop,
    tally: &mut Tally,
) -> Result<()> {
    let (customer, older) =
        (rand::rng().random_range(0..shop.customers), rand::rng().random_range(1..=shop.rows));
    let steps = [
        format!("BEGIN; SELECT credit FROM customer WHERE id = {customer}"),
        format!("INSERT INTO orders (customer, total) VALUES ({customer}, 9.99)"),
        format!("UPDATE orders SET state = 'paid', items = items + 1 WHERE id = {older}; COMMIT"),
    ];
    loop {
        let attempt = async {
            for step in &steps {
                client.batch_execute(step).await?;
            }
            Ok(())
        };
        let Err(error) = attempt.await else {
            tally.committed += 1;
            return Ok(());
        };
        match Setback::of(&error) {
            Setback::Fatal => return Err(error.into()),
            Setback::Retryable if client.batch_execute("ROLLBACK").await.is_ok() => {
                tally.aborts.extend(error.as_db_error().map(|it| it.message().to_owned()));
                continue;
            }
            Setback::Retryable => {}
            Setback::Severed => tally.unknown += 1,
        }
        sleep(RECONNECT_PAUSE).await;
        *client = database.connect_within(Duration::from_secs(60)).await?;
    }
}
