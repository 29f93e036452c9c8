//! A PostgreSQL driver, which takes SQLSTATEs to mean what `docs/promises.md` says.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use rookery_checker::{Answer, Failure, Step};
use tokio::sync::oneshot;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::Listing;
use super::steps::{self, Table};
use crate::fleet::Fleet;
use crate::stack::{Manner, Session};

const ROLLBACK_PATIENCE: Duration = Duration::from_secs(3);
/// It has no rows, and makes a pipeline of whatever it is sent with.
const FILLER: &str = "SELECT WHERE false";

pub struct SqlSession {
    fleet: Arc<Fleet>,
    listing: Arc<Listing>,
    tenant: usize,
    machine: usize,
    /// Whether it uses the extended protocol, or sends simple queries.
    extended: bool,
    /// Taken while a request is under way, so that dropping the request hangs up.
    connection: Option<Connection>,
    /// Sent ahead of a transaction's first statement.
    begin: Option<&'static str>,
    read_only: bool,
    in_transaction: bool,
}

impl Drop for SqlSession {
    fn drop(&mut self) {
        self.leave();
    }
}

pub struct Connection {
    client: Client,
    /// The stream closes when this is dropped.
    _open: oneshot::Sender<()>,
}

impl SqlSession {
    pub fn new(fleet: &Arc<Fleet>, listing: &Arc<Listing>, tenant: usize) -> SqlSession {
        let (machine, extended) = (fleet.any_machine(), fleet.dice().one_in(2));
        let (fleet, listing) = (fleet.clone(), listing.clone());
        SqlSession {
            fleet,
            listing,
            tenant,
            machine,
            extended,
            connection: None,
            begin: None,
            read_only: false,
            in_transaction: false,
        }
    }

    fn leave(&mut self) {
        if let Some(connection) = self.connection.take().filter(|_| !self.in_transaction) {
            self.listing
                .pool
                .lock()
                .entry((self.tenant, self.machine))
                .or_default()
                .push(connection);
        }
    }

    /// Only between transactions.
    async fn connect(&mut self) -> Result<(), Failure> {
        let is_open = |it: &Connection| !it.client.is_closed();
        let pooled = || {
            let mut pool = self.listing.pool.lock();
            let idle = pool.get_mut(&(self.tenant, self.machine))?;
            idle.retain(is_open);
            idle.pop()
        };
        self.connection = self.connection.take().filter(is_open).or_else(pooled);
        if self.connection.is_some() {
            return Ok(());
        }
        let unreachable = || Failure::Refused("could not connect".into());
        let stream = self.listing.dial(&self.fleet, self.machine).ok_or_else(unreachable)?;
        let connected = self.listing.credentials(self.tenant).connect_raw(stream, NoTls).await;
        let (client, traffic) = connected.map_err(|error| {
            // An error that no retry would cure, such as an unknown database, panics here.
            failure(&error, "connecting");
            unreachable()
        })?;
        let (open, closed) = oneshot::channel();
        self.fleet.outside.spawn(async {
            tokio::select! {
                biased;
                _ = closed => {}
                _ = traffic => {}
            }
        });
        self.connection = Some(Connection { client, _open: open });
        Ok(())
    }

    pub async fn run_script(&mut self, script: &str) -> Result<(), Failure> {
        self.connect().await?;
        // A script that fails may leave its transaction open.
        self.query(script, false).await.map(drop).inspect_err(|_| self.connection = None)
    }

    /// "ok", or the SQLSTATE of its error, whichever that is, or "lost" with the connection.
    #[cfg(test)]
    pub async fn state_after(&mut self, script: &str) -> String {
        self.connect().await.unwrap();
        let answer = self.send(async |client| client.batch_execute(script).await).await.unwrap();
        let state =
            |error: tokio_postgres::Error| error.code().map_or("lost", |it| it.code()).into();
        answer.map_or_else(state, |()| "ok".into())
    }

    /// The same, of a `COPY` of these lines.
    #[cfg(test)]
    pub async fn state_after_copy(&mut self, table: &str, lines: String) -> String {
        self.connect().await.unwrap();
        let copy = async move |client: &Client| {
            let mut sink = pin!(client.copy_in(&format!("COPY {table} FROM STDIN")).await?);
            futures::SinkExt::send(&mut sink, bytes::Bytes::from(lines)).await?;
            sink.finish().await
        };
        let answer = self.send(copy).await.unwrap();
        answer.map_or_else(|error| error.code().unwrap().code().into(), |_| "ok".into())
    }

    pub async fn count(&mut self, table: &str) -> Option<u64> {
        self.connect().await.ok()?;
        let counted = self.query(&format!("SELECT count(*) FROM {table}"), false).await.ok()?;
        counted[0][0].as_ref()?.parse().ok()
    }

    async fn send<T>(
        &mut self,
        request: impl AsyncFnOnce(&Client) -> Result<T, tokio_postgres::Error>,
    ) -> Result<Result<T, tokio_postgres::Error>, Failure> {
        let connection = self.connection.take().ok_or(Failure::Refused("not connected".into()))?;
        let answer = request(&connection.client).await;
        self.connection = Some(connection);
        Ok(answer)
    }

    pub async fn query(&mut self, sql: &str, extended: bool) -> Result<Table, Failure> {
        let table = if extended {
            let cells = |row: &tokio_postgres::Row| (0..row.len()).map(|at| row.get(at)).collect();
            let rows = self.send(async |client| client.query_typed(sql, &[]).await).await?;
            rows.map(|rows| rows.iter().map(cells).collect())
        } else {
            let messages = self.send(async |client| client.simple_query(sql).await).await?;
            messages.map(|it| it.iter().filter_map(cells).collect())
        };
        table.map_err(|error| failure(&error, sql))
    }

    /// Answers as the row count does, or as the error of a failed CHECK.
    async fn update(&mut self, sql: &str, step: &Step) -> Result<Answer, Failure> {
        match self.send(async |client| client.simple_query(sql).await).await? {
            Ok(messages) => match messages[..] {
                [SimpleQueryMessage::CommandComplete(0)] => Ok(Answer::Rows(Vec::new())),
                [SimpleQueryMessage::CommandComplete(1)] if !step.only_reads() => Ok(Answer::Done),
                _ => panic!("{sql} was answered with {messages:?}"),
            },
            Err(error) if error.code() == Some(&SqlState::CHECK_VIOLATION) && step.only_reads() => {
                let detail = error.as_db_error().and_then(|error| error.detail());
                Ok(steps::failing_row(step, detail.expect("the error shows the row")))
            }
            Err(error) => Err(failure(&error, sql)),
        }
    }

    async fn take(&mut self, step: &Step, manner: Manner, alone: bool) -> Result<Answer, Failure> {
        let sql = steps::statement(step, manner);
        match (step, manner) {
            (Step::Append { list: 0, .. }, Manner::Blind) => self.update(&sql, step).await,
            (Step::Get { .. }, Manner::Vetoed) if alone => self.update(&sql, step).await,
            (Step::Get { .. }, Manner::Vetoed) => {
                self.query("SAVEPOINT veto", false).await?;
                let answer = self.update(&sql, step).await?;
                self.query("ROLLBACK TO veto", false).await.map(|_| answer)
            }
            _ if alone && self.fleet.dice().one_in(4) => {
                let scripts = [format!("BEGIN; {sql}; COMMIT"), format!("{sql}; {FILLER}")];
                let script = self.fleet.dice().pick(&scripts);
                self.query(&script, false).await.map(|table| steps::answer(step, &table))
            }
            _ => self.query(&sql, self.extended).await.map(|table| steps::answer(step, &table)),
        }
    }
}

impl Session for SqlSession {
    fn enter_by(&mut self, machine: usize) {
        self.leave();
        self.machine = machine;
    }

    fn begin(&mut self, read_only: bool) {
        (self.read_only, self.in_transaction) = (read_only, true);
        self.begin = Some(if read_only { "BEGIN READ ONLY" } else { "BEGIN" });
    }

    fn step<'a>(
        &'a mut self,
        step: &'a Step,
        manner: Manner,
    ) -> BoxFuture<'a, Result<Answer, Failure>> {
        Box::pin(async move {
            if let Some(begin) = self.begin.take() {
                self.run_script(begin).await?;
            }
            let fits = manner != Manner::Vetoed || !self.read_only;
            self.take(step, if fits { manner } else { Manner::Plain }, false).await
        })
    }

    fn pipeline<'a>(
        &'a mut self,
        sent: &'a [Step],
        answers: &'a mut Vec<Answer>,
    ) -> BoxFuture<'a, Result<(), Failure>> {
        Box::pin(async move {
            let begin = self.begin.take();
            if begin.is_some() {
                self.connect().await?;
            }
            let statements = sent.iter().map(|step| steps::statement(step, Manner::Plain));
            let script =
                Vec::from_iter(begin.map(String::from).into_iter().chain(statements)).join("; ");
            let mut asked = begin.map(|_| None).into_iter().chain(sent.iter().map(Some));
            let hear = async |client: &Client| {
                let (mut messages, mut table) =
                    (pin!(client.simple_query_raw(&script).await?), Vec::new());
                while let Some(message) = messages.try_next().await? {
                    table.extend(cells(&message));
                    if let SimpleQueryMessage::CommandComplete(_) = message {
                        let (step, table) = (asked.next().flatten(), std::mem::take(&mut table));
                        answers.extend(step.map(|step| steps::answer(step, &table)));
                    }
                }
                Ok(())
            };
            self.send(hear).await?.map_err(|error| failure(&error, &script))
        })
    }

    fn commit(&mut self) -> BoxFuture<'_, Result<(), Failure>> {
        Box::pin(async move {
            match self.fleet.dice().one_in(4) {
                true => self.query(&format!("{FILLER}; COMMIT"), false).await?,
                false => self.query("COMMIT", self.extended).await?,
            };
            self.in_transaction = false;
            Ok(())
        })
    }

    fn step_alone<'a>(
        &'a mut self,
        step: &'a Step,
        manner: Manner,
    ) -> BoxFuture<'a, Result<Answer, Failure>> {
        Box::pin(async move {
            self.connect().await?;
            self.take(step, manner, true).await
        })
    }

    fn abandon(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let (fleet, polite) = (self.fleet.clone(), !self.fleet.dice().one_in(8));
            let rollback = async { polite && self.query("ROLLBACK", false).await.is_ok() };
            if fleet.outside.timeout(ROLLBACK_PATIENCE, rollback).await != Ok(true) {
                self.connection = None;
            }
            self.in_transaction = false;
        })
    }
}

fn cells(message: &SimpleQueryMessage) -> Option<Vec<Option<String>>> {
    let SimpleQueryMessage::Row(row) = message else { return None };
    Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
}

fn failure(error: &tokio_postgres::Error, doing: &str) -> Failure {
    let Some(error) = error.as_db_error() else { return Failure::Unknown };
    match error.code().code() {
        "40001" | "40P01" => Failure::Refused(error.message().into()),
        "23505" if error.constraint() == Some("witnesses_pkey") => {
            Failure::Refused("id in use".into())
        }
        "RK001" => Failure::AlreadyCommitted,
        code if code == "40003" || code.starts_with("08") || code.starts_with("57P") => {
            Failure::Unknown
        }
        code => panic!("{doing}: {code}: {}", error.message()),
    }
}
