//! One user on one connection: begins and ends transactions, and survives the server's failures.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio_postgres::Client;

use super::Names;
use super::batches::Batches;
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

/// How an application goes about its transactions.
#[derive(Clone, Copy)]
pub struct Manner {
    pub isolation: Isolation,
    pub names: Names,
    /// Whether it sends [`Batches`], or a statement for each row.
    pub is_batched: bool,
    /// New-Order has half as many lines, and sends statements for each, whatever the others do.
    pub has_interactive_orders: bool,
}

impl Manner {
    pub const USUAL: Manner = Manner {
        isolation: Isolation::Serializable,
        names: Names::Specified,
        is_batched: false,
        has_interactive_orders: false,
    };
}

pub struct Terminal {
    user: User,
    database: Database,
    manner: Manner,
    ledger: Arc<Ledger>,
    /// `None` after it was lost.
    connection: Option<Connection>,
}

struct Connection {
    client: Client,
    sql: Statements,
    batches: Option<Batches>,
}

impl Connection {
    async fn new(client: Client, Manner { names, is_batched, .. }: Manner) -> Result<Connection> {
        let batches = if is_batched { Some(Batches::prepare(&client, names).await?) } else { None };
        Ok(Connection { sql: Statements::prepare(&client, names).await?, batches, client })
    }
}

impl Terminal {
    pub async fn open(
        database: &Database,
        number: u32,
        seed: u64,
        manner: Manner,
        ledger: Arc<Ledger>,
    ) -> Result<Terminal> {
        let connection = Some(Connection::new(database.connect().await?, manner).await?);
        let user = User::new(seed, number, ledger.warehouses(), ledger.scale);
        Ok(Terminal { user, database: database.clone(), manner, ledger, connection })
    }

    /// After an error the transaction is certainly not applied, though it may still be open.
    async fn transact(&mut self, input: &Input) -> Result<Attempt> {
        let Connection { client, sql, batches } = match &mut self.connection {
            Some(connection) => connection,
            lost => {
                let client = self.database.connect_within(RECONNECT_PATIENCE).await?;
                lost.insert(Connection::new(client, self.manner).await?)
            }
        };
        let access = match input {
            Input::OrderStatus { .. } | Input::StockLevel { .. } => " READ ONLY",
            _ => "",
        };
        let begin = format!("BEGIN ISOLATION LEVEL {}{access}", self.manner.isolation.level());
        client.batch_execute(&begin).await?;

        let is_isolated = self.manner.isolation == Isolation::Serializable;
        let transaction = Transaction { client, sql, ledger: &self.ledger, is_isolated };
        let is_interactive =
            self.manner.has_interactive_orders && matches!(input, Input::NewOrder(_));
        let ending = match batches.as_ref().filter(|_| !is_interactive) {
            Some(batches) => batches.run(&transaction, input).await?,
            None => transaction.run(input).await?,
        };
        match ending {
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
        let mut input = self.user.next_input();
        if let (Input::NewOrder(order), true) = (&mut input, self.manner.has_interactive_orders) {
            // The last stays, since it may be the one that rolls the order back.
            let lines = std::mem::take(&mut order.lines);
            order.lines = lines.into_iter().skip(1).rev().step_by(2).rev().collect();
        }
        input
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
