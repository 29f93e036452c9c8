//! A client of the replication protocol, which keeps a copy and checks each change against that.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use rookery_value::Lsn;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::super::Listing;
use crate::fleet::Fleet;

/// A server that says nothing for so long is given up.
const SILENCE_MAX: Duration = Duration::from_secs(40);

pub type Row = Vec<String>;
/// By table and by the first column.
pub type Rows = BTreeMap<(String, String), Row>;
/// An SQLSTATE and a message, or "lost".
pub type Outcome<T> = Result<T, String>;

pub struct Connection<'a> {
    fleet: &'a Fleet,
    stream: DuplexStream,
    input: BytesMut,
}

pub struct Transaction {
    pub end: Lsn,
    /// The table, the old row and the new.
    pub changes: Vec<(String, Option<Row>, Option<Row>)>,
}

pub enum Event {
    Committed(Transaction),
    Keepalive(Lsn),
}

/// What lasts from one message of a stream to the next.
#[derive(Default)]
pub struct Decoder {
    tables: BTreeMap<u32, String>,
    open: Option<(Lsn, Transaction)>,
    last_position: Lsn,
}

fn lost<E>(_: E) -> String {
    "lost".into()
}

fn string(body: &mut Bytes) -> String {
    let text = body.split_to(body.iter().position(|&it| it == 0).unwrap());
    body.advance(1);
    String::from_utf8(text.into()).unwrap()
}

fn field(body: &mut Bytes) -> String {
    let length = body.get_i32().max(0) as usize;
    String::from_utf8(body.split_to(length).into()).unwrap()
}

fn tuple(body: &mut Bytes) -> Row {
    (0..body.get_u16())
        .map(|_| if body.get_u8() == b't' { field(body) } else { String::new() })
        .collect()
}

impl<'a> Connection<'a> {
    pub async fn open(
        fleet: &'a Fleet,
        listing: &Listing,
        machine: usize,
    ) -> Outcome<Connection<'a>> {
        let (stream, login) = (listing.dial(fleet, machine).ok_or("lost")?, listing.credentials(0));
        let (mut own, mut out) =
            (Connection { fleet, stream, input: BytesMut::new() }, BytesMut::new());
        let names =
            [("user", login.get_user().unwrap()), ("database", login.get_dbname().unwrap())];
        frontend::startup_message(names.into_iter().chain([("replication", "database")]), &mut out)
            .unwrap();
        let mut scram =
            ScramSha256::new(login.get_password().unwrap(), ChannelBinding::unsupported());
        loop {
            own.stream.write_all_buf(&mut out).await.map_err(lost)?;
            match own.next().await? {
                (b'Z', _) => return Ok(own),
                (b'R', mut body) => match body.get_u32() {
                    10 => frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut out)
                        .unwrap(),
                    11 => {
                        scram.update(&body).unwrap();
                        frontend::sasl_response(scram.message(), &mut out).unwrap();
                    }
                    _ => {}
                },
                _ => {}
            }
        }
    }

    async fn next(&mut self) -> Outcome<(u8, Bytes)> {
        let length =
            |input: &[u8]| Some(1 + u32::from_be_bytes(*input.get(1..)?.first_chunk()?) as usize);
        while length(&self.input).is_none_or(|it| self.input.len() < it) {
            let read =
                self.fleet.outside.timeout(SILENCE_MAX, self.stream.read_buf(&mut self.input));
            read.await.map_err(lost)?.ok().filter(|&it| it > 0).ok_or("lost")?;
        }
        let mut frame = self.input.split_to(length(&self.input).unwrap()).freeze();
        let (tag, mut body) = (frame[0], frame.split_off(5));
        if tag != b'E' {
            return Ok((tag, body));
        }
        let fields = std::iter::from_fn(|| (body[0] != 0).then(|| string(&mut body)));
        let shown = fields.filter(|it| it.starts_with(['C', 'M'])).map(|it| it[1..].to_owned());
        Err(Vec::from_iter(shown).join(" "))
    }

    async fn send(&mut self, tag: u8, body: &[u8]) -> Outcome<()> {
        let frame = [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat();
        self.stream.write_all(&frame).await.map_err(lost)
    }

    /// Until the server is ready, or begins to stream. After an error the connection is of no more use.
    pub async fn query(&mut self, text: &str) -> Outcome<Vec<Row>> {
        self.send(b'Q', &[text.as_bytes(), &[0]].concat()).await?;
        self.rows().await
    }

    async fn rows(&mut self) -> Outcome<Vec<Row>> {
        let mut rows = Vec::new();
        loop {
            match self.next().await? {
                (b'Z' | b'W', _) => return Ok(rows),
                (b'D', mut body) => {
                    rows.push((0..body.get_u16()).map(|_| field(&mut body)).collect())
                }
                _ => {}
            }
        }
    }

    pub async fn confirm(&mut self, position: Lsn) -> Outcome<()> {
        let mut body = vec![b'r'];
        [position.0, position.0, position.0, 0].into_iter().for_each(|it| body.put_u64(it));
        body.push(0);
        self.send(b'd', &body).await
    }

    /// If it succeeds, the server has heard all that was confirmed.
    pub async fn stop(&mut self) -> Outcome<()> {
        self.send(b'c', &[]).await?;
        self.rows().await.map(drop)
    }

    pub async fn event(&mut self, decoder: &mut Decoder) -> Outcome<Event> {
        loop {
            let (tag, body) = self.next().await?;
            assert_eq!(tag, b'd');
            if let Some(event) = decoder.take(body) {
                return Ok(event);
            }
        }
    }
}

impl Decoder {
    fn take(&mut self, mut body: Bytes) -> Option<Event> {
        let (kind, position) = (body.get_u8(), Lsn(body.get_u64()));
        if kind == b'k' {
            assert!(
                self.open.as_ref().is_none_or(|it| position <= it.0),
                "a keepalive passes an open transaction"
            );
            return Some(Event::Keepalive(position));
        }
        body.advance(16);
        let tag = body.get_u8();
        if tag != b'R' {
            assert!(
                std::mem::replace(&mut self.last_position, position) < position,
                "positions go back"
            );
        }
        match tag {
            b'B' => {
                let transaction = Transaction { end: Lsn(0), changes: Vec::new() };
                assert!(self.open.replace((Lsn(body.get_u64()), transaction)).is_none());
            }
            b'C' => {
                let (announced, transaction) = self.open.take().expect("it has begun");
                let (_flags, commit, end) =
                    (body.get_u8(), Lsn(body.get_u64()), Lsn(body.get_u64()));
                assert_eq!((commit, end), (announced, position));
                return Some(Event::Committed(Transaction { end, ..transaction }));
            }
            b'R' => {
                let (oid, _schema) = (body.get_u32(), string(&mut body));
                self.tables.insert(oid, string(&mut body));
            }
            _ => {
                let table = self.tables[&body.get_u32()].clone();
                let mut row = |tag| {
                    (body.first() == Some(&tag)).then(|| (body.advance(1), tuple(&mut body)).1)
                };
                self.open.as_mut().expect("it has begun").1.changes.push((
                    table,
                    row(b'O'),
                    row(b'N'),
                ));
            }
        }
        None
    }
}
