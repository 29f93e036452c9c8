//! PostgreSQL's protocol for a client that sends and is sent more than it could hold. Thousands of
//! connections share one copy of what they send, and keep only the beginning of what they receive.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};

use crate::database::Database;

const KEPT_BYTES_MAX: u64 = 1024;
const CANCEL_PAUSE: Duration = Duration::from_millis(500);
const CANCEL_HEADER: [u8; 8] = [0, 0, 0, 16, 4, 210, 22, 46];

/// Bytes to send, in pieces that may be shared.
pub type Pieces = Vec<Bytes>;

pub struct Connection {
    reader: BufReader<OwnedReadHalf>,
    writer: BufWriter<OwnedWriteHalf>,
    queued: Pieces,
    canceller: Canceller,
    pub is_in_failed_transaction: bool,
}

/// Cancels whatever one connection runs.
#[derive(Clone)]
pub struct Canceller {
    address: String,
    key: Vec<u8>,
}

pub enum Failure {
    Refused {
        state: String,
        message: String,
        is_fatal: bool,
    },
    /// The connection ended, and the server did not say why.
    Lost(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::Lost(error)
    }
}

impl Connection {
    pub async fn open(database: &Database) -> Result<Connection, Failure> {
        let (address, config) = (database.address(), database.config());
        let stream = dial(&address).await?;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        let (mut reader, mut writer) = (BufReader::new(reader), BufWriter::new(writer));
        let names = [("user", config.get_user()), ("database", config.get_dbname())];
        let names = names.map(|(key, name)| (key, name.unwrap_or_default()));
        let (mut out, mut key) = (BytesMut::new(), Vec::new());
        frontend::startup_message(names, &mut out)?;
        let password = config.get_password().unwrap_or_default();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            send(&mut writer, &[out.split().freeze()]).await?;
            let (tag, body) = receive(&mut reader).await?;
            match (tag, &body[..]) {
                (b'R', [0, 0, 0, 10, ..]) => {
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut out)?;
                }
                (b'R', [0, 0, 0, 11, challenge @ ..]) => {
                    scram.update(challenge)?;
                    frontend::sasl_response(scram.message(), &mut out)?;
                }
                (b'K', _) => key = body,
                (b'E', _) => return Err(refusal(&body)),
                (b'Z', _) => break,
                _ => {}
            }
        }
        let (queued, canceller) = (Vec::new(), Canceller { address, key });
        Ok(Connection { reader, writer, queued, canceller, is_in_failed_transaction: false })
    }

    pub fn canceller(&self) -> Canceller {
        self.canceller.clone()
    }

    pub fn queue(&mut self, tag: u8, body: impl IntoIterator<Item = Bytes>) {
        let body = Pieces::from_iter(body);
        let length = 4 + body.iter().map(Bytes::len).sum::<usize>() as u32;
        self.queued.push([&[tag][..], &length.to_be_bytes()].concat().into());
        self.queued.extend(body);
    }

    pub fn queue_query(&mut self, sql: Pieces) {
        self.queue(b'Q', terminated(sql));
    }

    /// Keeps back the last byte of a query, so that the server waits for it.
    pub fn withhold_terminator(&mut self) {
        self.queued.pop();
    }

    /// Sends what is queued, and reads nothing.
    pub async fn flush(&mut self) -> io::Result<()> {
        send(&mut self.writer, &std::mem::take(&mut self.queued)).await
    }

    /// Sends what is queued, and reads until the server is ready. Gives the last row's first value.
    pub async fn exchange(&mut self) -> Result<String, Failure> {
        let Connection { reader, writer, queued, is_in_failed_transaction, .. } = self;
        let queued = std::mem::take(queued);
        let answer = async {
            let mut answer = Ok(String::new());
            loop {
                let (tag, body) = receive(reader).await?;
                match tag {
                    b'D' => answer = Ok(first_value(&body)),
                    b'E' => match refusal(&body) {
                        fatal @ Failure::Refused { is_fatal: true, .. } => return Err(fatal),
                        refused => answer = Err(refused),
                    },
                    b'Z' => {
                        *is_in_failed_transaction = body == b"E";
                        return answer;
                    }
                    _ => {}
                }
            }
        };
        // If the server hangs up in mid-message, its reason is still there to be read.
        tokio::join!(answer, send(writer, &queued)).0
    }

    pub async fn ask(&mut self, sql: &str) -> Result<String, Failure> {
        self.queue_query(vec![Bytes::copy_from_slice(sql.as_bytes())]);
        self.exchange().await
    }
}

impl Canceller {
    /// Never returns: a request that comes before its statement has arrived does nothing.
    pub async fn insist(&self) {
        loop {
            if let Ok(mut stream) = dial(&self.address).await {
                _ = stream.write_all(&[&CANCEL_HEADER[..], &self.key].concat()).await;
                _ = stream.read_u8().await;
            }
            tokio::time::sleep(CANCEL_PAUSE).await;
        }
    }
}

/// From the same address as the neighbour and the health checks.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    // Closing by a reset leaves no port waiting, of which there would soon be none.
    socket.set_zero_linger()?;
    socket.connect(address.parse().map_err(io::Error::other)?).await
}

pub fn terminated(mut text: Pieces) -> Pieces {
    text.push(Bytes::from_static(b"\0"));
    text
}

async fn send(writer: &mut BufWriter<OwnedWriteHalf>, pieces: &[Bytes]) -> io::Result<()> {
    for piece in pieces {
        writer.write_all(piece).await?;
    }
    writer.flush().await
}

/// A message's tag, and the beginning of its body.
async fn receive(reader: &mut BufReader<OwnedReadHalf>) -> io::Result<(u8, Vec<u8>)> {
    let tag = reader.read_u8().await?;
    let length = u64::from(reader.read_u32().await?.saturating_sub(4));
    let mut body = vec![0; length.min(KEPT_BYTES_MAX) as usize];
    reader.read_exact(&mut body).await?;
    if length > KEPT_BYTES_MAX {
        let mut rest = reader.take(length - KEPT_BYTES_MAX);
        tokio::io::copy_buf(&mut rest, &mut tokio::io::sink()).await?;
    }
    Ok((tag, body))
}

fn first_value(row: &[u8]) -> String {
    let Some((&[_, _, a, b, c, d], rest)) = row.split_first_chunk() else { return String::new() };
    let length = i32::from_be_bytes([a, b, c, d]).max(0) as usize;
    String::from_utf8_lossy(&rest[..length.min(rest.len())]).into_owned()
}

fn refusal(body: &[u8]) -> Failure {
    let field = |code: u8| {
        let found = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[code]));
        String::from_utf8_lossy(found.unwrap_or_default()).chars().take(200).collect::<String>()
    };
    Failure::Refused { state: field(b'C'), message: field(b'M'), is_fatal: field(b'S') == "FATAL" }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Failure::Refused { state, message, .. } => write!(f, "{state} ({message})"),
            Failure::Lost(error) => write!(f, "a lost connection ({error})"),
        }
    }
}
