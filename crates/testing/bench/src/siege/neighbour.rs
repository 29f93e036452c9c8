//! The honest tenants: one that pays small amounts at a steady rate, and one that overwrites its rows.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::sync::{Mutex, oneshot};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, interval, timeout};
use tokio_postgres::Client;

use crate::database::Database;
use crate::local::Node;

pub const TPS: u32 = 100;
const CONNECTIONS_PER_NODE: usize = 4;
const ACCOUNTS: usize = 1000;
const PATIENCE: Duration = Duration::from_secs(10);
const LOGIN_EVERY: usize = 50;
const CHURN_PAUSE: Duration = Duration::from_millis(5);

pub struct Neighbour {
    stop: oneshot::Sender<()>,
    payments: JoinHandle<Vec<Payment>>,
    database: Database,
}

pub struct Payment {
    pub due: Instant,
    /// From when it was due.
    pub latency: Duration,
    pub result: Result<()>,
}

impl Neighbour {
    /// Pays in an open loop, through every node, and logs in again now and then.
    pub async fn start(database: &Database, nodes: &[Node]) -> Result<Neighbour> {
        let schema = format!(
            "create table account (id int primary key, balance int not null);
             create table payment (id int primary key, account int not null references account);
             insert into account select n, 0 from generate_series(0, {ACCOUNTS}) n"
        );
        database.connect().await?.batch_execute(&schema).await?;
        let mut clients = Vec::new();
        for node in nodes.iter().cycle().take(nodes.len() * CONNECTIONS_PER_NODE) {
            let database = database.at(&node.sql)?;
            clients.push(Arc::new((Mutex::new(database.connect().await?), database)));
        }
        let (stop, mut stopped) = oneshot::channel();
        let payments = tokio::spawn(async move {
            let (mut ticks, mut payments) =
                (interval(Duration::from_secs(1) / TPS), JoinSet::new());
            for number in 0.. {
                let due = tokio::select! { due = ticks.tick() => due, _ = &mut stopped => break };
                let client = clients[number % clients.len()].clone();
                payments.spawn(async move {
                    let paid = async { pay(&*client.0.lock().await, number).await };
                    let mut result = within_patience(paid).await;
                    let latency = due.elapsed();
                    if result.is_ok() && number % LOGIN_EVERY == 0 {
                        result = within_patience(client.1.connect()).await.map(drop);
                    }
                    Payment { due, latency, result }
                });
            }
            payments.join_all().await
        });
        Ok(Neighbour { stop, payments, database: database.clone() })
    }

    /// Gives every payment, and whether the books agree with them.
    pub async fn stop(self) -> (Vec<Payment>, Result<()>) {
        _ = self.stop.send(());
        let payments = self.payments.await.expect("the neighbour does not panic");
        if let Some(error) = payments.iter().find_map(|payment| payment.result.as_ref().err()) {
            let failed = payments.iter().filter(|payment| payment.result.is_err()).count();
            let error = anyhow!("{failed} errors, such as: {error:#}");
            return (payments, Err(error));
        }
        let audit = async {
            let sql = "select (select sum(balance) from account), (select count(*) from payment)";
            let row = self.database.connect().await?.query_typed_one(sql, &[]).await?;
            let books: [i64; 2] = [row.get(0), row.get(1)];
            ensure!(
                books == [payments.len() as i64; 2],
                "{books:?} of {} payments",
                payments.len()
            );
            Ok(())
        };
        let audited = within_patience(audit).await;
        (payments, audited)
    }
}

async fn within_patience<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(PATIENCE, work).await.with_context(|| format!("no answer in {PATIENCE:?}"))?
}

async fn pay(client: &Client, number: usize) -> Result<()> {
    let account = number % ACCOUNTS;
    for sql in [
        "begin".to_owned(),
        format!("update account set balance = balance + 1 where id = {account}"),
        format!("insert into payment values ({number}, {account})"),
        "commit".to_owned(),
    ] {
        if let Err(error) = client.batch_execute(&sql).await {
            _ = client.batch_execute("rollback").await;
            return Err(error.into());
        }
    }
    Ok(())
}

/// Overwrites 24 MB of rows that do not compress, at up to 16 MB a second, until it is dropped.
pub async fn churn(database: Database) -> Result<()> {
    let client = database.connect().await?;
    let schema = "create table page (id int primary key, body text);
        insert into page select n, '' from generate_series(0, 2999) n";
    client.batch_execute(schema).await?;
    let noise: String = (0..80_000).map(|_| rand::random_range('0'..='z')).collect();
    let update = "update page set body = $2::int || substr($1, id % 10 * 8000 + 1, 8000)
        where id between $2 % 300 * 10 and $2 % 300 * 10 + 9";
    let update = client.prepare(update).await?;
    let mut ticks = interval(CHURN_PAUSE);
    for round in 0_i32.. {
        ticks.tick().await;
        client.execute(&update, &[&noise, &round]).await?;
    }
    Ok(())
}
