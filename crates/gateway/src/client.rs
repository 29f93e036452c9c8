//! The bytes to and from one client, cut into frames.
//!
//! Replies gather in `output` until the session flushes them, so that a batch of messages costs
//! one write. Frames that have arrived can be looked at before their turn, which is how a
//! statement learns that it is the last of its transaction.

use std::pin::pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures::future::poll_fn;
use rookery_runtime::Env;
use rookery_value::{Error, Result, SqlState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::message::Output;

/// For a message that carries a query, parameters or COPY data: the largest row, written in hex.
const LARGE_BYTES_MAX: usize = 2 * rookery_kv::ROW_BYTES_MAX;
/// For every other message, and so for all that is sent before authentication.
const SMALL_BYTES_MAX: usize = 10_000;
/// How far to read ahead while a statement runs.
const AHEAD_BYTES_MAX: usize = 256 << 10;
const INPUT_BYTES: usize = 8 << 10;
/// The least room that a read is given.
const READ_BYTES: usize = 1 << 10;
/// A buffer that has held more than this is not kept for an idle connection.
const IDLE_BYTES_MAX: usize = 32 << 10;
const PARTING_LIMIT: Duration = Duration::from_secs(5);
const HEADER_BYTES: usize = 5;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

pub struct Frame {
    pub tag: u8,
    pub body: BytesMut,
}

pub struct Client {
    stream: Box<dyn Stream>,
    input: BytesMut,
    input_grew: bool,
    /// Nothing more will arrive.
    hung_up: bool,
    pub output: BytesMut,
}

impl Client {
    pub fn new(stream: Box<dyn Stream>) -> Client {
        let (input, output) = (BytesMut::with_capacity(INPUT_BYTES), BytesMut::new());
        Client { stream, input, input_grew: false, hung_up: false, output }
    }

    /// Gives up the stream for a TLS handshake. Bytes that came early could have been injected by
    /// anyone, and must not be taken as sent under TLS.
    pub fn into_stream(self) -> Option<Box<dyn Stream>> {
        self.input.is_empty().then_some(self.stream)
    }

    /// Reads one of the untagged packets that open a connection, without its length.
    pub async fn opening(&mut self) -> Result<BytesMut> {
        loop {
            if let Some(length) = self.input.first_chunk().map(|bytes| u32::from_be_bytes(*bytes)) {
                let length = length as usize;
                if !(8..=SMALL_BYTES_MAX).contains(&length) {
                    return Err(violation("invalid length of startup packet"));
                }
                if self.input.len() >= length {
                    return Ok(self.input.split_to(length).split_off(4));
                }
            }
            poll_fn(|context| self.poll_fill(context)).await?;
        }
    }

    /// Reads a step of authentication, and buffers nothing else for a stranger.
    pub async fn password(&mut self) -> Result<BytesMut> {
        while self.input.is_empty() {
            poll_fn(|context| self.poll_fill(context)).await?;
        }
        if !self.input.starts_with(b"p") {
            return Err(violation("expected a SASL response"));
        }
        Ok(poll_fn(|context| self.poll_frame(context)).await?.body)
    }

    /// Takes the next frame. After an error the stream makes no sense, and must be closed.
    pub fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame>> {
        loop {
            if let Some((tag, body)) = cut(&self.input)? {
                let length = body.len();
                self.input.advance(HEADER_BYTES);
                return Poll::Ready(Ok(Frame { tag, body: self.input.split_to(length) }));
            }
            ready!(self.poll_fill(context))?;
        }
    }

    /// Takes all the COPY data that has arrived. Most clients send a frame for each row.
    pub fn take_copy_data(&mut self, data: &mut BytesMut) {
        let mut taken = 0;
        for (_, body) in self.ahead().take_while(|&(tag, _)| tag == b'd') {
            data.extend_from_slice(body);
            taken += HEADER_BYTES + body.len();
        }
        self.input.advance(taken);
    }

    /// The tags and bodies of the frames that have arrived and not been taken.
    pub fn ahead(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut rest = &self.input[..];
        std::iter::from_fn(move || {
            let (tag, body) = cut(rest).ok()??;
            rest = &rest[HEADER_BYTES + body.len()..];
            Some((tag, body))
        })
    }

    /// Reads ahead, to notice a client that leaves while its statement runs.
    pub fn poll_hung_up(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.input.len() < AHEAD_BYTES_MAX {
            if ready!(self.poll_fill(context)).is_err() {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    /// The buffer grows with what arrives, never with what a header promises.
    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        if !self.hung_up {
            self.input.reserve(READ_BYTES.max(self.input.len().min(AHEAD_BYTES_MAX)));
            let read = ready!(pin!(self.stream.read_buf(&mut self.input)).poll(context));
            self.hung_up = !matches!(read, Ok(1..));
            self.input_grew |= self.input.len() > IDLE_BYTES_MAX;
        }
        Poll::Ready(if self.hung_up { Err(gone()) } else { Ok(()) })
    }

    pub async fn flush(&mut self) -> Result<()> {
        if self.output.is_empty() {
            return Ok(());
        }
        self.stream.write_all_buf(&mut self.output).await.map_err(|_| gone())?;
        self.stream.flush().await.map_err(|_| gone())
    }

    /// Gives back what a large message or result took, once the client has been answered.
    pub fn shrink(&mut self) {
        if self.input.is_empty() && std::mem::take(&mut self.input_grew) {
            self.input = BytesMut::with_capacity(INPUT_BYTES);
        }
        if self.output.is_empty() && self.output.try_reclaim(IDLE_BYTES_MAX) {
            self.output = BytesMut::new();
        }
    }

    /// Ends the connection, saying why if the client did not ask for it.
    pub async fn part(&mut self, env: &dyn Env, reason: Option<Error>) {
        if let Some(reason) = reason {
            self.output.error("FATAL", &reason);
        }
        let farewell = async {
            self.flush().await.ok()?;
            self.stream.shutdown().await.ok()
        };
        // Whether or not the client listens, it is over.
        let _ = env.timeout(PARTING_LIMIT, farewell).await;
    }
}

/// The first frame in `bytes`, if all of it is there.
fn cut(bytes: &[u8]) -> Result<Option<(u8, &[u8])>> {
    let Some((&[tag, a, b, c, d], rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let limit = match tag {
        b'Q' | b'P' | b'B' | b'F' | b'd' => LARGE_BYTES_MAX,
        b'C' | b'D' | b'E' | b'H' | b'S' | b'X' | b'c' | b'f' | b'p' => SMALL_BYTES_MAX,
        _ => return Err(violation(format!("invalid frontend message type {tag}"))),
    };
    match (u32::from_be_bytes([a, b, c, d]) as usize).checked_sub(4) {
        Some(length) if length <= limit => Ok(rest.get(..length).map(|body| (tag, body))),
        _ => Err(violation("invalid message length")
            .with_detail(format!("A message of this type holds at most {limit} bytes."))),
    }
}

pub fn violation(message: impl Into<String>) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, message)
}

pub fn gone() -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, "connection to client lost")
}
