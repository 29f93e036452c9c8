//! Steps as SQL, and SQLSTATEs as what INTERFACE.md says that they mean.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use rookery_history::{Answer, Counter, Failure, LISTS, Row, Status, Step};
use tokio::sync::oneshot;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::Listing;
use crate::fleet::Fleet;
use crate::stack::Session;

/// A list is text: each item, followed by a space.
pub const SCHEMA: &str = "
    CREATE TABLE items (
        id int PRIMARY KEY,
        birth bigint NOT NULL,
        list0 text NOT NULL DEFAULT '',
        list1 text NOT NULL DEFAULT ''
    );
    CREATE TABLE witnesses (attempt int, n int, filler text, PRIMARY KEY (attempt, n));
    CREATE SEQUENCE numbers;
    CREATE SEQUENCE ids";

const ROLLBACK_PATIENCE: Duration = Duration::from_secs(3);

type Table = Vec<Vec<Option<String>>>;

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
}

struct Connection {
    client: Client,
    /// The stream closes when this is dropped.
    _open: oneshot::Sender<()>,
}

impl SqlSession {
    pub fn new(fleet: &Arc<Fleet>, listing: &Arc<Listing>, tenant: usize) -> SqlSession {
        let (machine, extended) = (fleet.any_machine(), fleet.dice().one_in(2));
        let (fleet, listing) = (fleet.clone(), listing.clone());
        SqlSession { fleet, listing, tenant, machine, extended, connection: None, begin: None }
    }

    /// Only between transactions.
    async fn connect(&mut self) -> Result<(), Failure> {
        if self.connection.as_ref().is_some_and(|it| !it.client.is_closed()) {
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
        self.query(script, false).await.map(drop)
    }

    async fn query(&mut self, sql: &str, extended: bool) -> Result<Table, Failure> {
        let connection = self.connection.take().ok_or(Failure::Refused("not connected".into()))?;
        let table = if extended {
            let cells = |row: &tokio_postgres::Row| (0..row.len()).map(|at| row.get(at)).collect();
            connection
                .client
                .query_typed(sql, &[])
                .await
                .map(|rows| rows.iter().map(cells).collect())
        } else {
            let cells = |message: &SimpleQueryMessage| match message {
                SimpleQueryMessage::Row(row) => {
                    Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
                }
                _ => None,
            };
            connection
                .client
                .simple_query(sql)
                .await
                .map(|it| it.iter().filter_map(cells).collect())
        };
        self.connection = Some(connection);
        table.map_err(|error| failure(&error, sql))
    }
}

#[async_trait]
impl Session for SqlSession {
    fn enter_by(&mut self, machine: usize) {
        (self.machine, self.connection) = (machine, None);
    }

    fn begin(&mut self, read_only: bool) {
        self.begin = Some(if read_only { "BEGIN READ ONLY" } else { "BEGIN" });
    }

    async fn step(&mut self, step: &Step) -> Result<Answer, Failure> {
        if let Some(begin) = self.begin.take() {
            self.run_script(begin).await?;
        }
        self.query(&statement(step), self.extended).await.map(|table| answer(step, &table))
    }

    async fn commit(&mut self) -> Result<(), Failure> {
        self.query("COMMIT", self.extended).await.map(drop)
    }

    async fn step_alone(&mut self, step: &Step) -> Result<Answer, Failure> {
        self.connect().await?;
        self.step(step).await
    }

    async fn abandon(&mut self) {
        let (fleet, polite) = (self.fleet.clone(), !self.fleet.dice().one_in(8));
        let rollback = async { polite && self.query("ROLLBACK", false).await.is_ok() };
        if fleet.outside.timeout(ROLLBACK_PATIENCE, rollback).await != Ok(true) {
            self.connection = None;
        }
    }
}

fn failure(error: &tokio_postgres::Error, doing: &str) -> Failure {
    let Some(error) = error.as_db_error() else { return Failure::Unknown };
    match error.code().code() {
        "40001" | "40P01" => Failure::Refused(error.message().into()),
        "RK001" => Failure::AlreadyCommitted,
        code if code == "40003" || code.starts_with("08") || code.starts_with("57P") => {
            Failure::Unknown
        }
        code => panic!("{doing}: {code}: {}", error.message()),
    }
}

fn columns(lists: [bool; LISTS]) -> String {
    let list = |list: usize| if lists[list] { format!("list{list}") } else { "NULL::text".into() };
    format!("id::text AS key, birth::text, {}", (0..LISTS).map(list).collect::<Vec<_>>().join(", "))
}

fn statement(step: &Step) -> String {
    match *step {
        Step::Get { key, lists } => format!("SELECT {} FROM items WHERE id = {key}", columns(lists)),
        Step::Scan { first, last, backward, limit, lists } => format!(
            "SELECT {} FROM items WHERE id BETWEEN {first} AND {last} ORDER BY id {} LIMIT {}",
            columns(lists),
            if backward { "DESC" } else { "ASC" },
            limit.map_or("ALL".into(), |limit| limit.to_string()),
        ),
        Step::Append { key, list, mark } => format!(
            "UPDATE items SET list{list} = list{list} || '{mark} ' WHERE id = {key} RETURNING {}",
            columns(std::array::from_fn(|other| other == list)),
        ),
        Step::Insert { key, birth } => format!(
            "INSERT INTO items (id, birth) VALUES ({key}, {birth}) \
             ON CONFLICT (id) DO UPDATE SET birth = items.birth RETURNING {}",
            columns([false; LISTS]),
        ),
        Step::Delete { key } => {
            format!("DELETE FROM items WHERE id = {key} RETURNING {}", columns([true; LISTS]))
        }
        Step::Savepoint => "SAVEPOINT s".into(),
        Step::RollBack => "ROLLBACK TO s".into(),
        Step::Witness { attempt, rows, row_bytes } => format!(
            "INSERT INTO witnesses SELECT {attempt}, n, repeat('w', {row_bytes}) \
             FROM generate_series(1, {rows}) AS n"
        ),
        Step::CountWitnesses => {
            "SELECT attempt::text AS owner, count(*)::text FROM witnesses GROUP BY attempt ORDER BY attempt".into()
        }
        Step::Draw(Counter::Sequence) => "SELECT nextval('numbers')::text".into(),
        Step::Draw(Counter::UniqueId) => "SELECT nextval('ids')::text".into(),
        Step::Draw(Counter::TransactionId) => "SELECT pg_current_xact_id()::text".into(),
        Step::ClaimIdempotencyKey(key) => format!("SET LOCAL rookery.idempotency_key = '{key}'"),
        Step::AskStatus { id, .. } => format!("SELECT pg_xact_status('{id}'::xid8)"),
    }
}

fn number<T: std::str::FromStr>(text: Option<&str>) -> T {
    text.and_then(|text| text.parse().ok()).unwrap_or_else(|| panic!("{text:?} is not a number"))
}

fn answer(step: &Step, table: &Table) -> Answer {
    let items = |list: &str| list.split_whitespace().map(|item| number(Some(item))).collect();
    let row = |cells: &Vec<Option<String>>| Row {
        key: number(cells[0].as_deref()),
        birth: number(cells[1].as_deref()),
        lists: std::array::from_fn(|list| cells[2 + list].as_deref().map(items)),
    };
    match step {
        Step::Savepoint | Step::RollBack | Step::Witness { .. } | Step::ClaimIdempotencyKey(_) => {
            Answer::Done
        }
        Step::CountWitnesses => Answer::Witnesses(
            table.iter().map(|it| (number(it[0].as_deref()), number(it[1].as_deref()))).collect(),
        ),
        Step::Draw(_) => Answer::Number(number(table[0][0].as_deref())),
        Step::AskStatus { .. } => Answer::Status(match table[0][0].as_deref() {
            Some("in progress") => Status::InProgress,
            Some("committed") => Status::Committed,
            Some("aborted") => Status::Aborted,
            None => Status::Expired,
            Some(other) => panic!("{other:?} is not a status"),
        }),
        _ => Answer::Rows(table.iter().map(row).collect()),
    }
}
