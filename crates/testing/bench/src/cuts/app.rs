//! What the small applications share: loading, connections, retries and the final audit.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, Statement};

use super::stretch::{Gauge, Stretch};
use crate::database::{Database, Setback};
use crate::driver::{self, Attempt, Load};

const LOGINS_AT_ONCE: usize = 16;
const RECONNECT_PATIENCE: Duration = Duration::from_secs(60);

pub trait App: Send + Sync + 'static {
    type Request: Send + Sync;
    /// What a transaction leaves for later ones to use.
    type Made: Send;

    /// Counts the rows of which each request that [`App::adds_row`] has added one.
    const ADDED: &str;
    /// Each counts rows that should not be.
    const FLAWS: &[&str];

    /// Statements that make and fill its tables.
    fn script(&self) -> Vec<String>;

    fn request(&self, dice: &mut SmallRng) -> Self::Request;

    fn kind(request: &Self::Request) -> &'static str;

    fn adds_row(request: &Self::Request) -> bool;

    /// It needs no BEGIN.
    fn is_one_statement(_request: &Self::Request) -> bool {
        false
    }

    /// What comes between BEGIN and COMMIT.
    fn transact(
        &self,
        sql: &mut Connection,
        request: &Self::Request,
    ) -> impl Future<Output = Result<Self::Made>> + Send;

    fn committed(&self, made: Self::Made);
}

/// One of `count`. The first tenth get almost a third of the draws.
pub fn skewed(dice: &mut SmallRng, count: usize) -> usize {
    (dice.random::<f64>().powi(2) * count as f64) as usize
}

/// Statements that add rows to `table`, given as `(a, b)`.
pub fn inserts(table: &str, rows: impl Iterator<Item = String>) -> Vec<String> {
    let insert = |rows: &[String]| format!("INSERT INTO {table} VALUES {}", rows.join(", "));
    rows.collect::<Vec<_>>().chunks(1000).map(insert).collect()
}

/// It prepares each statement when it is first used.
pub struct Connection {
    client: Client,
    prepared: HashMap<&'static str, Statement>,
}

impl Connection {
    pub async fn rows(
        &mut self,
        sql: &'static str,
        values: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>> {
        if !self.prepared.contains_key(sql) {
            self.prepared.insert(sql, self.client.prepare(sql).await?);
        }
        Ok(self.client.query(&self.prepared[sql], values).await?)
    }

    pub async fn row(&mut self, sql: &'static str, values: &[&(dyn ToSql + Sync)]) -> Result<Row> {
        let only = <[Row; 1]>::try_from(self.rows(sql, values).await?).ok();
        only.map(|[row]| row).with_context(|| format!("not one row for {values:?}: {sql}"))
    }
}

pub struct Running<A> {
    pub app: A,
    database: Database,
    /// Rows that were loaded, or whose adding was acknowledged.
    added: AtomicU64,
    in_doubt: AtomicU64,
}

impl<A: App> Running<A> {
    pub async fn load(database: Database, app: A) -> Result<Arc<Running<A>>> {
        let client = database.connect().await?;
        for statement in app.script() {
            client.batch_execute(&statement).await?;
        }
        let added = count(&client, A::ADDED).await?.into();
        Ok(Arc::new(Running { app, database, added, in_doubt: AtomicU64::new(0) }))
    }

    pub async fn drive(self: &Arc<Self>, load: Load, gauge: Gauge<'_>) -> Result<Stretch> {
        let open = |number| async move {
            let dice = SmallRng::seed_from_u64(load.seed << 16 | u64::from(number));
            anyhow::Ok(User {
                running: self.clone(),
                dice,
                connection: Some(self.connect().await?),
            })
        };
        let users = stream::iter(0..load.clients).map(open).buffered(LOGINS_AT_ONCE);
        gauge.drive(users.try_collect().await?, load).await
    }

    pub async fn audit(&self) -> Result<Vec<String>> {
        let (client, mut wrong) = (self.connect().await?.client, Vec::new());
        let [sure, unsure] = [&self.added, &self.in_doubt].map(|it| it.load(Ordering::Relaxed));
        let found = count(&client, A::ADDED).await?;
        if !(sure..=sure + unsure).contains(&found) {
            wrong
                .push(format!("{sure} rows were added, and {unsure} may have been; found {found}"));
        }
        for flaw in A::FLAWS {
            let found = count(&client, flaw).await?;
            wrong.extend((found > 0).then(|| format!("{found} rows answer to: {flaw}")));
        }
        Ok(wrong)
    }

    async fn connect(&self) -> Result<Connection> {
        let client = self.database.connect_within(RECONNECT_PATIENCE).await?;
        Ok(Connection { client, prepared: HashMap::new() })
    }
}

async fn count(client: &Client, query: &str) -> Result<u64> {
    let row = client.query_one(query, &[]).await.with_context(|| query.to_owned())?;
    Ok(row.try_get::<_, i64>(0)?.try_into()?)
}

struct User<A> {
    running: Arc<Running<A>>,
    dice: SmallRng,
    /// `None` after it was lost.
    connection: Option<Connection>,
}

impl<A: App> driver::Client for User<A> {
    type Request = A::Request;

    fn next_request(&mut self) -> A::Request {
        self.running.app.request(&mut self.dice)
    }

    fn kind(request: &A::Request) -> &'static str {
        A::kind(request)
    }

    async fn attempt(&mut self, request: &A::Request) -> Result<Attempt> {
        let Running { app, added, in_doubt, .. } = &*self.running;
        let mut sql = match self.connection.take() {
            Some(connection) => connection,
            None => self.running.connect().await?,
        };
        let (rows, mut commit_sent) = (A::adds_row(request).into(), false);
        let transaction = async {
            if A::is_one_statement(request) {
                commit_sent = A::adds_row(request);
                return app.transact(&mut sql, request).await;
            }
            sql.client.batch_execute("BEGIN").await?;
            let made = app.transact(&mut sql, request).await?;
            commit_sent = true;
            sql.client.batch_execute("COMMIT").await?;
            anyhow::Ok(made)
        };
        let error = match transaction.await {
            Ok(made) => {
                app.committed(made);
                added.fetch_add(rows, Ordering::Relaxed);
                self.connection = Some(sql);
                return Ok(Attempt::Done);
            }
            Err(error) => error,
        };
        match error.downcast_ref().map_or(Setback::Fatal, Setback::of) {
            Setback::Fatal => return Err(error),
            Setback::Severed if commit_sent => {
                in_doubt.fetch_add(rows, Ordering::Relaxed);
                return Ok(Attempt::Unknown);
            }
            Setback::Severed => {}
            Setback::Retryable => {
                self.connection = sql.client.batch_execute("ROLLBACK").await.ok().map(|()| sql);
            }
        }
        Ok(Attempt::Refused)
    }
}
