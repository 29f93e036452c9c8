//! The connection that SQL scripts run on. It speaks the protocol itself, because the usual driver
//! gives either a result's text or its types, and scripts check both.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::BytesMut;
use postgres::config::{Config, Host};
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::{Kind, Type};
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use sqllogictest::{ColumnType, DB, DBOutput};

/// Guards against a statement that waits for another connection of the same script.
const PATIENCE: Duration = Duration::from_secs(60);

/// How a `query` line spells each type. An array is `_` and then its element; any other type is
/// its name in angle brackets.
const LETTERS: [(Type, char); 21] = [
    (Type::BOOL, 'B'),
    (Type::INT2, 'S'),
    (Type::INT4, 'I'),
    (Type::INT8, 'L'),
    (Type::FLOAT4, 'f'),
    (Type::FLOAT8, 'F'),
    (Type::NUMERIC, 'R'),
    (Type::TEXT, 'T'),
    (Type::VARCHAR, 'V'),
    (Type::BPCHAR, 'C'),
    (Type::CHAR, 'c'),
    (Type::NAME, 'N'),
    (Type::OID, 'O'),
    (Type::BYTEA, 'Y'),
    (Type::UUID, 'U'),
    (Type::DATE, 'D'),
    (Type::TIMESTAMP, 'M'),
    (Type::TIMESTAMPTZ, 'Z'),
    (Type::INTERVAL, 'P'),
    (Type::JSON, 'j'),
    (Type::JSONB, 'J'),
];

/// One character of the types on a `query` line.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Letter(char);

impl ColumnType for Letter {
    fn from_char(letter: char) -> Option<Letter> {
        Some(Letter(letter))
    }

    fn to_char(&self) -> char {
        self.0
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    /// Wherever it can be used: for one statement that mentions no parameter.
    Extended,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{state}: {message}")]
    Server { state: String, message: String },
    #[error("the connection failed: {0}")]
    Connection(#[from] io::Error),
}

pub struct Client {
    stream: TcpStream,
    protocol: Protocol,
    incoming: BytesMut,
    outgoing: BytesMut,
}

impl Client {
    pub fn connect(url: &str, protocol: Protocol) -> Result<Client, Failure> {
        let config: Config = url.parse().unwrap();
        let [Host::Tcp(host)] = config.get_hosts() else { panic!("{url} must name one host") };
        let stream = TcpStream::connect((&**host, *config.get_ports().first().unwrap_or(&5432)))?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_nodelay(true)?;
        let (incoming, outgoing) = Default::default();
        let mut client = Client { stream, protocol, incoming, outgoing };
        let names = [("user", config.get_user()), ("database", config.get_dbname())];
        let names = names.into_iter().filter_map(|(key, name)| Some((key, name?)));
        frontend::startup_message(names, &mut client.outgoing)?;
        let password = config.get_password().unwrap_or_default();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            match client.receive()? {
                Message::AuthenticationSasl(_) => {
                    let first = scram.message();
                    frontend::sasl_initial_response(SCRAM_SHA_256, first, &mut client.outgoing)?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut client.outgoing)?;
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::ErrorResponse(body) => return Err(failure(&body)?),
                Message::ReadyForQuery(_) => return Ok(client),
                _ => {}
            }
        }
    }

    fn send(&mut self, sql: &str) -> io::Result<()> {
        let out = &mut self.outgoing;
        if self.protocol == Protocol::Simple || sql.contains([';', '$']) {
            return frontend::query(sql, out);
        }
        frontend::parse("", sql, [], out)?;
        let bound = frontend::bind("", "", [], [(); 0], |(), _| Ok(IsNull::Yes), [], out);
        assert!(bound.is_ok());
        frontend::describe(b'P', "", out)?;
        frontend::execute("", 0, out)?;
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

impl DB for Client {
    type Error = Failure;
    type ColumnType = Letter;

    /// Of several statements, the last one's outcome counts. `COPY TO` gives a row for each line.
    fn run(&mut self, sql: &str) -> Result<DBOutput<Letter>, Failure> {
        self.send(sql)?;
        let (mut spelling, mut rows) = (None::<String>, Vec::new());
        let mut outcome = Ok(DBOutput::StatementComplete(0));
        loop {
            match self.receive()? {
                Message::RowDescription(body) => {
                    let types: Vec<u32> = body.fields().map(|f| Ok(f.type_oid())).collect()?;
                    spelling = Some(types.into_iter().map(spell).collect());
                }
                Message::DataRow(body) => rows.push(cells(&body)?),
                Message::CopyOutResponse(_) => spelling = Some(spell(Type::TEXT.oid())),
                Message::CopyData(body) => rows.push(vec![cell(body.data().trim_ascii_end())]),
                Message::CommandComplete(body) => {
                    let count = body.tag()?.rsplit(' ').next().and_then(|word| word.parse().ok());
                    let rows = std::mem::take(&mut rows);
                    let types = spelling.take().map(|s| s.chars().map(Letter).collect());
                    outcome = Ok(match types {
                        Some(types) => DBOutput::Rows { types, rows },
                        None => DBOutput::StatementComplete(count.unwrap_or(0)),
                    });
                }
                Message::ErrorResponse(body) => outcome = Err(failure(&body)?),
                Message::ReadyForQuery(_) => return outcome,
                _ => {}
            }
        }
    }

    fn error_sql_state(failure: &Failure) -> Option<String> {
        match failure {
            Failure::Server { state, .. } => Some(state.clone()),
            Failure::Connection(_) => None,
        }
    }
}

fn spell(oid: u32) -> String {
    let Some(ty) = Type::from_oid(oid) else { return format!("<{oid}>") };
    match (LETTERS.iter().find(|(lettered, _)| *lettered == ty), ty.kind()) {
        (Some((_, letter)), _) => letter.to_string(),
        (None, Kind::Array(element)) if ty.name().starts_with('_') => {
            format!("_{}", spell(element.oid()))
        }
        (None, _) => format!("<{}>", ty.name()),
    }
}

fn cells(row: &DataRowBody) -> io::Result<Vec<String>> {
    let show = |range: Option<_>| range.map_or("NULL".into(), |range| cell(&row.buffer()[range]));
    row.ranges().map(|range| Ok(show(range))).collect()
}

fn cell(bytes: &[u8]) -> String {
    match String::from_utf8_lossy(bytes).replace('\n', "\\n") {
        text if text.is_empty() => "(empty)".into(),
        text if text.trim().is_empty() => "(blank)".into(),
        text => text,
    }
}

fn failure(body: &ErrorResponseBody) -> io::Result<Failure> {
    let field = |code| {
        let found = body.fields().find(|field| Ok(field.type_() == code))?;
        io::Result::Ok(found.map(|field| cell(field.value_bytes())).unwrap_or_default())
    };
    Ok(Failure::Server { state: field(b'C')?, message: field(b'M')? })
}
