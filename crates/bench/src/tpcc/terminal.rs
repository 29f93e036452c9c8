//! One user on one connection: begins and ends transactions, and survives the server's failures.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio_postgres::Client;

use super::Names;
use super::input::{Input, User};
use super::ledger::Ledger;
use super::statements::Statements;
use super::transactions::{Ending, Transaction};
use crate::database::{Database, Setback};
use crate::driver::{self, Attempt};

const RECONNECT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Isolation {
    Serializable,
    /// Weaker than clause 3.4 asks for, but what most PostgreSQL applications use.
    ReadCommitted,
}

impl Isolation {
    pub fn level(self) -> &'static str {
        match self {
            Isolation::Serializable => "SERIALIZABLE",
            Isolation::ReadCommitted => "READ COMMITTED",
        }
    }
}

pub struct Terminal {
    user: User,
    database: Database,
    isolation: Isolation,
    names: Names,
    ledger: Arc<Ledger>,
    /// `None` after it was lost.
    connection: Option<Connection>,
}

struct Connection {
    client: Client,
    sql: Statements,
}

impl Connection {
    async fn new(client: Client, names: Names) -> Result<Connection> {
        Ok(Connection { sql: Statements::prepare(&client, names).await?, client })
    }
}

impl Terminal {
    pub async fn open(
        database: &Database,
        number: u32,
        seed: u64,
        isolation: Isolation,
        ledger: Arc<Ledger>,
    ) -> Result<Terminal> {
        Terminal::open_with(database, number, seed, (isolation, Names::Specified), ledger).await
    }

    pub async fn open_with(
        database: &Database,
        number: u32,
        seed: u64,
        (isolation, names): (Isolation, Names),
        ledger: Arc<Ledger>,
    ) -> Result<Terminal> {
        let connection = Some(Connection::new(database.connect().await?, names).await?);
        let user = User::new(seed, number, ledger.warehouses(), ledger.scale);
        Ok(Terminal { user, database: database.clone(), isolation, names, ledger, connection })
    }

    /// After an error the transaction is certainly not applied, though it may still be open.
    async fn transact(&mut self, input: &Input) -> Result<Attempt> {
        let Connection { client, sql } = match &mut self.connection {
            Some(connection) => connection,
            lost => {
                let client = self.database.connect_within(RECONNECT_PATIENCE).await?;
                lost.insert(Connection::new(client, self.names).await?)
            }
        };
        let access = match input {
            Input::OrderStatus { .. } | Input::StockLevel { .. } => " READ ONLY",
            _ => "",
        };
        let begin = format!("BEGIN ISOLATION LEVEL {}{access}", self.isolation.level());
        client.batch_execute(&begin).await?;

        let is_isolated = self.isolation == Isolation::Serializable;
        let transaction = Transaction { client, sql, ledger: &self.ledger, is_isolated };
        match transaction.run(input).await? {
            Ending::RollBack => client.batch_execute("ROLLBACK").await?,
            Ending::CommitReads => client.batch_execute("COMMIT").await?,
            Ending::Commit(effect) => match client.batch_execute("COMMIT").await {
                Ok(()) => self.ledger.acknowledge(&effect),
                Err(error) => match Setback::of(&error) {
                    Setback::Retryable => return Ok(Attempt::Refused),
                    Setback::Severed => {
                        self.ledger.doubt(effect);
                        self.connection = None;
                        return Ok(Attempt::Unknown);
                    }
                    Setback::Fatal => return Err(error.into()),
                },
            },
        }
        Ok(Attempt::Done)
    }

    async fn roll_back(&mut self) {
        if let Some(Connection { client, .. }) = &self.connection
            && client.batch_execute("ROLLBACK").await.is_err()
        {
            self.connection = None;
        }
    }
}

impl driver::Client for Terminal {
    type Request = Input;

    fn next_request(&mut self) -> Input {
        self.user.next_input()
    }

    fn kind(input: &Input) -> &'static str {
        match input {
            Input::NewOrder(_) => "new-order",
            Input::Payment(_) => "payment",
            Input::OrderStatus { .. } => "order-status",
            Input::Delivery { .. } => "delivery",
            Input::StockLevel { .. } => "stock-level",
        }
    }

    async fn attempt(&mut self, input: &Input) -> Result<Attempt> {
        let error = match self.transact(input).await {
            Ok(attempt) => return Ok(attempt),
            Err(error) => error,
        };
        match error.downcast_ref().map_or(Setback::Fatal, Setback::of) {
            Setback::Retryable => self.roll_back().await,
            Setback::Severed => self.connection = None,
            Setback::Fatal => return Err(error).with_context(|| format!("{input:?}")),
        }
        Ok(Attempt::Refused)
    }
}
