//! A connection that runs prepared statements in its caller's task.
//!
//! It sends what `tokio-postgres` would. But that passes each statement through two channels and a task
//! of its own, which takes about as much processor time as the server needs for the answer.

use std::io;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::BytesMut;
use futures::FutureExt;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{DataRowBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::fallible_iterator::FallibleIterator;

use crate::database::{Database, Setback, Stream};
use crate::wire::{Answer, failure};

const BINARY: Option<i16> = Some(1);
const READ_BYTES_MIN: usize = 4 << 10;

pub struct Session {
    stream: Box<dyn Stream>,
    incoming: BytesMut,
    outgoing: BytesMut,
    /// Its statements' names lose their `s`.
    pub hides_driver: bool,
}

pub struct Statement {
    /// An `s` and a number, as in `tokio-postgres`. A gateway knows that driver by it, and retires no unknown one.
    pub name: &'static str,
    pub sql: &'static str,
}

/// In the binary format.
pub struct Row(DataRowBody);

impl Row {
    pub fn bytes(&self, column: usize) -> Result<&[u8]> {
        let range = self.0.ranges().nth(column)?.flatten().context("a value is missing")?;
        Ok(&self.0.buffer()[range])
    }

    pub fn bigint(&self, column: usize) -> Result<i64> {
        Ok(i64::from_be_bytes(self.bytes(column)?.try_into()?))
    }
}

/// What an error of a [`Session`] means for its transaction.
pub fn setback(error: &anyhow::Error) -> Setback {
    let otherwise = if error.is::<io::Error>() { Setback::Severed } else { Setback::Fatal };
    error.downcast_ref().copied().unwrap_or(otherwise)
}

impl Session {
    pub async fn open(database: &Database) -> Result<Session> {
        let (incoming, outgoing) = Default::default();
        Ok(Session { stream: database.log_in().await?, incoming, outgoing, hides_driver: false })
    }

    /// All in one round trip.
    pub async fn prepare(&mut self, statements: &[Statement]) -> Result<()> {
        for Statement { name, sql } in statements {
            let name = &name[usize::from(self.hides_driver)..];
            frontend::parse(name, sql, [], &mut self.outgoing)?;
            frontend::describe(b'S', name, &mut self.outgoing)?;
            frontend::sync(&mut self.outgoing);
        }
        for _ in statements {
            self.exchange().await?;
        }
        Ok(())
    }

    pub async fn command(&mut self, sql: &str) -> Result<()> {
        frontend::query(sql, &mut self.outgoing)?;
        self.exchange().await.map(drop)
    }

    /// The parameters are in the binary format.
    pub async fn run(&mut self, statement: Statement, parameters: &[&[u8]]) -> Result<Option<Row>> {
        let put = |value: &&[u8], out: &mut BytesMut| {
            out.extend_from_slice(value);
            Ok(IsNull::No)
        };
        let (out, name) = (&mut self.outgoing, &statement.name[usize::from(self.hides_driver)..]);
        let bound = frontend::bind("", name, BINARY, parameters, put, BINARY, out);
        ensure!(bound.is_ok(), "the parameters are too large");
        frontend::execute("", 0, out)?;
        frontend::sync(out);
        self.exchange().await
    }

    pub async fn query(&mut self, statement: Statement, parameters: &[&[u8]]) -> Result<Row> {
        self.run(statement, parameters).await?.context("an answer has no row")
    }

    /// Whether the server has ended the session since its last answer.
    pub fn is_closed(&mut self) -> bool {
        let mut unasked = std::iter::from_fn(|| self.receive().now_or_never());
        unasked.any(|it| matches!(it, Ok(Message::ErrorResponse(_)) | Err(_)))
    }

    /// Sends what is waiting, and reads one answer.
    async fn exchange(&mut self) -> Result<Option<Row>> {
        self.send().await?;
        let mut answer = Ok(None);
        loop {
            match self.receive().await {
                Ok(Message::DataRow(row)) => {
                    ensure!(matches!(answer, Ok(None)), "an answer has several rows");
                    answer = Ok(Some(Row(row)));
                }
                Ok(Message::ErrorResponse(body)) => {
                    let Answer::Failed { state, message } = failure(&body)? else { unreachable!() };
                    answer =
                        Err(anyhow!(Setback::of_code(&state))
                            .context(format!("{state}: {message}")));
                }
                Ok(Message::ReadyForQuery(_)) => return answer,
                Ok(_) => {}
                Err(error) => return answer.and(Err(error.into())),
            }
        }
    }

    async fn send(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.outgoing).await?;
        self.stream.flush().await
    }

    async fn receive(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.incoming)? {
                return Ok(message);
            }
            self.incoming.reserve(READ_BYTES_MIN);
            if self.stream.read_buf(&mut self.incoming).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        frontend::terminate(&mut self.outgoing);
        _ = self.send().now_or_never();
    }
}
