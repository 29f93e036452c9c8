//! PostgreSQL's protocol, spoken directly. The usual driver gives either a result's text or its
//! types, hides the state of the transaction, and cannot be made to send nonsense.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_postgres::types::Type;

use crate::database::Database;

/// A server that says nothing for this long has hung.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    /// Wherever it can be used: for one statement that mentions no parameter.
    Extended,
}

pub type Row = Vec<Option<String>>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    /// `COPY TO` gives a row for each line.
    Done {
        tag: String,
        columns: Option<Vec<(String, u32)>>,
        rows: Vec<Row>,
    },
    Failed {
        state: String,
        message: String,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Block {
    Outside,
    Open,
    Failed,
}

pub struct Wire {
    stream: TcpStream,
    incoming: BytesMut,
    outgoing: BytesMut,
    /// As of the last answer.
    pub block: Block,
    /// Those of the types of the last columns that were described.
    pub modifiers: Vec<i32>,
}

impl Answer {
    /// The SQLSTATE, if it failed.
    pub fn state(&self) -> Option<&str> {
        if let Answer::Failed { state, .. } = self { Some(state) } else { None }
    }
}

impl Wire {
    /// A connection on which nothing has been said.
    pub fn dial(address: &str) -> io::Result<Wire> {
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        stream.set_nodelay(true)?;
        let (incoming, outgoing) = Default::default();
        Ok(Wire { stream, incoming, outgoing, block: Block::Outside, modifiers: Vec::new() })
    }

    pub fn connect(database: &Database) -> io::Result<Wire> {
        Wire::connect_with(database, &[])
    }

    /// The settings become the session's defaults, to which `RESET` returns.
    pub fn connect_with(database: &Database, settings: &[(&str, &str)]) -> io::Result<Wire> {
        let (mut wire, config) = (Wire::dial(&database.address())?, database.config());
        let names = [("user", config.get_user()), ("database", config.get_dbname())];
        let names = names.into_iter().filter_map(|(key, name)| Some((key, name?)));
        frontend::startup_message(names.chain(settings.iter().copied()), &mut wire.outgoing)?;
        let password = config.get_password().unwrap_or_default();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            match wire.receive()? {
                Message::AuthenticationSasl(_) => {
                    let first = scram.message();
                    frontend::sasl_initial_response(SCRAM_SHA_256, first, &mut wire.outgoing)?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut wire.outgoing)?;
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::ErrorResponse(body) => {
                    return Err(io::Error::other(format!("{:?}", failure(&body)?)));
                }
                Message::ReadyForQuery(_) => return Ok(wire),
                _ => {}
            }
        }
    }

    /// For statements that may take minutes. `None` waits for ever.
    pub fn set_patience(&self, patience: Option<Duration>) -> io::Result<()> {
        self.stream.set_read_timeout(patience)
    }

    pub fn into_stream(self) -> TcpStream {
        self.stream
    }

    /// Of several statements, the last one's outcome counts. `COPY FROM` is given no rows.
    pub fn ask(&mut self, sql: &str, protocol: Protocol) -> io::Result<Answer> {
        self.ask_with_input(sql, protocol, &[])
    }

    /// Each `COPY FROM` is given the next of the inputs.
    pub fn ask_with_input(
        &mut self,
        sql: &str,
        protocol: Protocol,
        inputs: &[String],
    ) -> io::Result<Answer> {
        let is_extended = protocol == Protocol::Extended && !sql.contains([';', '$']);
        match is_extended {
            true => self.send_extended(&[sql])?,
            false => frontend::query(sql, &mut self.outgoing)?,
        }
        self.hear(is_extended, inputs)
    }

    /// Sends them all at once, with one Sync. The last one's outcome counts.
    pub fn ask_pipelined(&mut self, statements: &[&str]) -> io::Result<Answer> {
        self.send_extended(statements)?;
        self.hear(true, &[])
    }

    fn hear(&mut self, is_extended: bool, inputs: &[String]) -> io::Result<Answer> {
        let mut inputs = inputs.iter();
        let (mut columns, mut rows) = (None, Vec::new());
        let mut answer = Answer::Done { tag: String::new(), columns: None, rows: Vec::new() };
        loop {
            match self.receive()? {
                Message::RowDescription(body) => {
                    let fields = body.fields().map(|it| Ok((it.name().to_owned(), it.type_oid())));
                    columns = Some(fields.collect()?);
                    self.modifiers = body.fields().map(|it| Ok(it.type_modifier())).collect()?;
                }
                Message::DataRow(body) => rows.push(cells(&body)?),
                Message::CopyInResponse(_) => {
                    if let Some(input) = inputs.next() {
                        frontend::CopyData::new(input.as_bytes())?.write(&mut self.outgoing);
                    }
                    frontend::copy_done(&mut self.outgoing);
                    is_extended.then(|| frontend::sync(&mut self.outgoing));
                }
                Message::CopyOutResponse(_) => {
                    columns = Some(vec![(String::new(), Type::TEXT.oid())]);
                }
                Message::CopyData(body) => {
                    rows.push(vec![Some(text(body.data().trim_ascii_end()))])
                }
                Message::CommandComplete(body) => {
                    let (tag, rows) = (body.tag()?.to_owned(), std::mem::take(&mut rows));
                    answer = Answer::Done { tag, columns: columns.take(), rows };
                }
                Message::ErrorResponse(body) => answer = failure(&body)?,
                Message::ReadyForQuery(body) => {
                    self.block = match body.status() {
                        b'I' => Block::Outside,
                        b'T' => Block::Open,
                        _ => Block::Failed,
                    };
                    return Ok(answer);
                }
                _ => {}
            }
        }
    }

    /// The rows of statements that must succeed.
    pub fn rows(&mut self, sql: &str) -> io::Result<Vec<Row>> {
        match self.ask(sql, Protocol::Simple)? {
            Answer::Done { rows, .. } => Ok(rows),
            Answer::Failed { state, message } => {
                Err(io::Error::other(format!("{state}: {message}, from: {sql}")))
            }
        }
    }

    fn send_extended(&mut self, statements: &[&str]) -> io::Result<()> {
        let out = &mut self.outgoing;
        for sql in statements {
            frontend::parse("", sql, [], out)?;
            let bound = frontend::bind("", "", [], [(); 0], |(), _| Ok(IsNull::Yes), [], out);
            assert!(bound.is_ok());
            frontend::describe(b'P', "", out)?;
            frontend::execute("", 0, out)?;
        }
        frontend::sync(out);
        Ok(())
    }

    /// Sends what is waiting, and reads one message.
    fn receive(&mut self) -> io::Result<Message> {
        self.stream.write_all(&self.outgoing.split())?;
        loop {
            if let Some(message) = Message::parse(&mut self.incoming)? {
                return Ok(message);
            }
            let mut chunk = [0; 8192];
            match self.stream.read(&mut chunk)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.incoming.extend_from_slice(&chunk[..length]),
            }
        }
    }
}

fn cells(row: &DataRowBody) -> io::Result<Row> {
    row.ranges().map(|range| Ok(range.map(|range| text(&row.buffer()[range])))).collect()
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

pub fn failure(body: &ErrorResponseBody) -> io::Result<Answer> {
    let field = |code| {
        let found = body.fields().find(|field| Ok(field.type_() == code))?;
        io::Result::Ok(found.map(|field| text(field.value_bytes())).unwrap_or_default())
    };
    Ok(Answer::Failed { state: field(b'C')?, message: field(b'M')? })
}
