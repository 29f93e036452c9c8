//! One client's connection: it reconnects through any address, varies the protocol, and has every
//! error judged. After an error no transaction is open.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Notification, SimpleQueryMessage, Statement};

use super::errors::{Error, Intent};
use super::tenant::Tenant;

const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
const NOTEWORTHY_WAIT_SECONDS: u64 = 10;
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// A `COPY` is drawn out, so that faults fall inside it.
const COPY_PIECE_BYTES: usize = 32 << 10;
const COPY_PAUSE: Duration = Duration::from_millis(25);
/// How long a cluster without faults may take to carry out one transaction, retries included.
pub const RECOVERY_MAX: Duration = Duration::from_secs(90);

/// Every query casts its columns to text.
pub type Table = Vec<Vec<Option<String>>>;

pub struct Session {
    pub tenant: Arc<Tenant>,
    pub dice: StdRng,
    /// An index into the tenant's doors.
    pub door: usize,
    /// Whether it stays with its door, and waits for every answer.
    is_steady: bool,
    link: Option<Link>,
    intent: Intent,
    foreseen: &'static [&'static str],
    in_block: bool,
}

#[derive(Clone, Copy)]
enum Protocol {
    Simple,
    Unnamed,
    Prepared,
}

struct Link {
    client: Client,
    socket: AbortHandle,
    protocol: Protocol,
    prepared: HashMap<String, Statement>,
    notifications: mpsc::UnboundedReceiver<Notification>,
    /// In the last command tag.
    count: Option<u64>,
}

impl Session {
    pub fn new(tenant: &Arc<Tenant>, seed: u64) -> Session {
        let mut dice = StdRng::seed_from_u64(seed);
        let door = dice.random_range(0..tenant.doors.len());
        let (tenant, intent) = (tenant.clone(), Intent::Read);
        let (link, foreseen, in_block) = (None, &[][..], false);
        Session { tenant, dice, door, is_steady: false, link, intent, foreseen, in_block }
    }

    pub fn steady(tenant: &Arc<Tenant>, door: usize, seed: u64) -> Session {
        Session { door, is_steady: true, ..Session::new(tenant, seed) }
    }

    pub fn one_in(&mut self, chances: u32) -> bool {
        self.dice.random_ratio(1, chances)
    }

    pub fn below(&mut self, limit: i64) -> i64 {
        self.dice.random_range(0..limit)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }

    /// Gets ready for a transaction, which is one statement unless [`Session::begin`] follows.
    pub async fn intend(
        &mut self,
        intent: Intent,
        foreseen: &'static [&'static str],
    ) -> Result<(), Error> {
        // Clients that never left would all end up at the node that has lived longest.
        let moves_on = !self.is_steady && self.one_in(300);
        if moves_on || self.link.as_ref().is_none_or(|link| link.client.is_closed()) {
            self.connect().await?;
        }
        (self.intent, self.foreseen) = (intent, foreseen);
        self.tenant.attempts.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    async fn connect(&mut self) -> Result<(), Error> {
        self.link = None;
        if !self.is_steady {
            self.door = self.dice.random_range(0..self.tenant.doors.len());
        }
        let (sender, notifications) = mpsc::unbounded_channel();
        let opening = self.tenant.doors[self.door].open_listening(move |it| _ = sender.send(it));
        let opened = timeout(CONNECT_PATIENCE, opening).await;
        match opened.map_err(|_| Error::Severed).and_then(|opened| Ok(opened?)) {
            Ok((client, socket)) => {
                let protocol =
                    self.pick(&[Protocol::Simple, Protocol::Unnamed, Protocol::Prepared]);
                let prepared = HashMap::new();
                self.link =
                    Some(Link { client, socket, protocol, prepared, notifications, count: None });
                Ok(())
            }
            Err(error) => {
                if let Some(breach) = error.breach(Intent::Read, &[]) {
                    self.tenant.wrong(format_args!("{breach}: {error}, on connecting"));
                }
                sleep(RETRY_PAUSE).await;
                Err(error)
            }
        }
    }

    pub async fn begin(&mut self) -> Result<(), Error> {
        let declared = self.intent == Intent::Read && self.one_in(2);
        self.in_block = true;
        let access = if declared { "READ ONLY" } else { "READ WRITE" };
        let level = self.pick(&["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]);
        self.query(&format!("BEGIN ISOLATION LEVEL {level} {access}"), &[]).await.map(drop)
    }

    pub async fn query(&mut self, sql: &str, arguments: &[i64]) -> Result<Table, Error> {
        let table = self.exchange(sql, arguments, None).await?;
        if !self.in_block {
            self.tenant.count_commit(self.intent != Intent::Read);
        } else if !self.is_steady && self.one_in(150) {
            // Long enough for a reader to give way, or for a fault to strike in mid-transaction.
            let millis = if self.one_in(40) { 1500 } else { 40 };
            sleep(Duration::from_millis(self.dice.random_range(0..millis))).await;
        }
        Ok(table)
    }

    /// Returns the count in its command tag.
    pub async fn execute(&mut self, sql: &str, arguments: &[i64]) -> Result<Option<i64>, Error> {
        self.query(sql, arguments).await?;
        Ok(self.link.as_ref().and_then(|it| it.count).map(|it| it as i64))
    }

    /// A `COPY` of these rows that commits by itself.
    pub async fn copy(&mut self, sql: &str, rows: String) -> Result<(), Error> {
        self.exchange(sql, &[], Some(rows)).await.map(|_| self.tenant.count_commit(true))
    }

    /// Now and then it hangs up on the answer, which leaves the outcome unknown.
    pub async fn commit(&mut self) -> Result<(), Error> {
        self.in_block = false;
        if self.is_steady || !self.one_in(200) {
            return self.query("COMMIT", &[]).await.map(drop);
        }
        let answer = timeout(Duration::from_millis(1), self.query("COMMIT", &[])).await;
        self.link = None;
        answer.unwrap_or(Err(Error::Severed)).map(drop)
    }

    /// Now and then it does so by hanging up.
    pub async fn roll_back(&mut self) {
        let (limit, hangs_up) = (self.tenant.patience.limit, self.one_in(30));
        self.in_block = false;
        if let Some(link) = self.link.take().filter(|_| !hangs_up)
            && let Ok(Ok(())) = timeout(limit, link.client.batch_execute("ROLLBACK")).await
        {
            self.link = Some(link);
        }
    }

    /// That ends its advisory locks and its LISTEN.
    pub fn hang_up(&mut self) {
        (self.link, self.in_block) = (None, false);
    }

    /// The payload of the next one, which must be due.
    pub async fn notification(&mut self) -> Result<String, Error> {
        let (tenant, link) = (&self.tenant, self.link.as_mut().ok_or(Error::Severed)?);
        let heard = timeout(tenant.patience.limit, link.notifications.recv()).await;
        if heard.is_err() && tenant.patience.is_promised {
            let address = tenant.doors[self.door].address();
            tenant.wrong(format_args!("a listener at {address} has missed a commit in silence"));
        }
        heard.ok().flatten().map(|it| it.payload().to_owned()).ok_or(Error::Severed)
    }

    async fn exchange(
        &mut self,
        sql: &str,
        arguments: &[i64],
        rows: Option<String>,
    ) -> Result<Table, Error> {
        let (tenant, link) = (&self.tenant, self.link.as_mut().ok_or(Error::Severed)?);
        let at = || format!("`{sql}` {arguments:?} at {}", tenant.doors[self.door].address());
        let sent = Instant::now();
        tenant.commits_sent.fetch_add((!self.in_block).into(), Ordering::Relaxed);
        let answer = async {
            match rows {
                Some(rows) => link.copy(sql, rows).await,
                None => link.send(sql, arguments).await,
            }
        };
        let answer = timeout(tenant.patience.limit, answer).await;
        if let took @ NOTEWORTHY_WAIT_SECONDS.. = sent.elapsed().as_secs() {
            tenant.logbook.note(format_args!("{} waited {took} s for {}", tenant.name, at()));
        }
        let error = match answer {
            Ok(Ok(table)) => return Ok(table),
            Ok(Err(error)) => Error::from(error),
            Err(_) if tenant.patience.is_promised => {
                tenant.wrong(format_args!("no answer in {:?} to {}", tenant.patience.limit, at()));
                Error::Severed
            }
            Err(_) => Error::Severed,
        };
        tenant.logbook.count_error(&error);
        if let Some(breach) = error.breach(self.intent, self.foreseen) {
            tenant.wrong(format_args!("{breach}: {error}, from {}", at()));
        }
        if error.ends_connection() {
            self.hang_up();
        } else if self.in_block {
            self.roll_back().await;
        }
        Err(error)
    }

    /// Repeats `work` until it succeeds, which it must once the faults are over.
    pub async fn insist<T>(
        &mut self,
        what: &str,
        mut work: impl AsyncFnMut(&mut Session) -> Result<T, Error>,
    ) -> anyhow::Result<T> {
        let deadline = Instant::now() + RECOVERY_MAX;
        loop {
            match work(self).await {
                Ok(value) => return Ok(value),
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                Err(error) => {
                    let address = self.tenant.doors[self.door].address();
                    anyhow::bail!("could not {what} at {address} in {RECOVERY_MAX:?}: {error}")
                }
            }
        }
    }
}

impl Link {
    async fn send(&mut self, sql: &str, arguments: &[i64]) -> Result<Table, tokio_postgres::Error> {
        let rows = match self.protocol {
            Protocol::Simple => return self.send_simply(sql, arguments).await,
            Protocol::Unnamed => {
                let typed: Vec<_> = arguments.iter().map(|&value| (value, Type::INT8)).collect();
                self.client.query_typed_raw(sql, typed).await?
            }
            Protocol::Prepared => {
                if !self.prepared.contains_key(sql) {
                    let types = vec![Type::INT8; arguments.len()];
                    self.prepared.insert(sql.into(), self.client.prepare_typed(sql, &types).await?);
                }
                self.client.query_raw(&self.prepared[sql], arguments).await?
            }
        };
        let mut stream = pin!(rows);
        let rows: Vec<_> = stream.as_mut().try_collect().await?;
        self.count = stream.rows_affected();
        Ok(rows.iter().map(|row| (0..row.len()).map(|at| row.get(at)).collect()).collect())
    }

    async fn copy(&self, sql: &str, rows: String) -> Result<Table, tokio_postgres::Error> {
        let mut sink = pin!(self.client.copy_in(sql).await?);
        for piece in rows.as_bytes().chunks(COPY_PIECE_BYTES) {
            sink.send(Bytes::copy_from_slice(piece)).await?;
            sleep(COPY_PAUSE).await;
        }
        sink.finish().await.map(|_| Table::new())
    }

    async fn send_simply(
        &mut self,
        sql: &str,
        arguments: &[i64],
    ) -> Result<Table, tokio_postgres::Error> {
        let sql = rookery_checker::depot::inline(sql, arguments);
        let cells = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
            }
            SimpleQueryMessage::CommandComplete(count) => {
                self.count = Some(*count);
                None
            }
            _ => None,
        };
        Ok(self.client.simple_query(&sql).await?.iter().filter_map(cells).collect())
    }
}

impl Drop for Link {
    /// Left alone, the driver would wait politely for the answers that are due.
    fn drop(&mut self) {
        self.socket.abort();
    }
}
