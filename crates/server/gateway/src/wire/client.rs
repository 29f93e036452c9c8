//! The bytes to and from one client, cut into frames.
//!
//! Replies gather in `output` until the session flushes them, so that a batch of messages costs
//! one write. Frames that have arrived can be looked at before their turn, which is how a
//! statement learns that it is the last of its transaction.
//!
//! A session waits for its client only here, so this is where one that is evicted finds out.

use std::pin::pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use futures::future::poll_fn;
use rookery_budget::prefetch::{Lines, Recording};
use rookery_budget::{Budget, Stop, reserve};
use rookery_runtime::Env;
use rookery_value::{Error, Result, SqlState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::wire::message::Output;
use crate::wire::rewound::Rewound;

/// For a message that carries parameters or COPY data: the largest row, written in hex.
const LARGE_BYTES_MAX: usize = 2 * rookery_kv::ROW_BYTES_MAX;
/// A query goes to the leader along with its literals, and both must fit one request.
const QUERY_BYTES_MAX: usize = rookery_runtime::MESSAGE_BYTES_MAX / 2 - (1 << 20);
/// For every other message, and so for all that is sent before authentication.
const SMALL_BYTES_MAX: usize = 10_000;
/// How far to read ahead while a statement runs.
const AHEAD_BYTES_MAX: usize = 256 << 10;
/// A large message is read this much at a time, with a yield after each. Fresh memory is slow to fill.
const TURN_BYTES: usize = 256 << 10;
const INPUT_BYTES: usize = 8 << 10;
/// The least room that a read is given.
const READ_BYTES: usize = 1 << 10;
/// A buffer that has held more than this is not kept for an idle connection.
const IDLE_BYTES_MAX: usize = 32 << 10;
const PARTING_LIMIT: Duration = Duration::from_secs(5);
const LINGERING_LIMIT: Duration = Duration::from_secs(10);
const HEADER_BYTES: usize = 5;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

pub struct Frame {
    pub tag: u8,
    /// Or why there was no room for it, and it was skipped.
    pub body: Result<BytesMut>,
}

pub struct Client {
    stream: Box<dyn Stream>,
    /// Blocks that only libraries know of: those of TLS, and the input's reference count.
    hidden_lines: Vec<Lines>,
    input: BytesMut,
    input_grew: bool,
    /// Nothing more will arrive.
    hung_up: bool,
    /// The rest of a frame for which there was no room.
    skipped_bytes: usize,
    turn_bytes_read: usize,
    /// All that it has ever read.
    pub bytes_read: u64,
    /// Once it has logged in.
    budget: Option<Budget>,
    pub output: BytesMut,
    pub encoding: rookery_value::Encoding,
}

impl Client {
    pub fn new(stream: Box<dyn Stream>) -> Client {
        let (input, output) = (BytesMut::with_capacity(INPUT_BYTES), BytesMut::new());
        Client {
            stream,
            hidden_lines: Vec::new(),
            input,
            input_grew: false,
            hung_up: false,
            skipped_bytes: 0,
            turn_bytes_read: 0,
            bytes_read: 0,
            budget: None,
            output,
            encoding: Default::default(),
        }
    }

    /// For a stream whose blocks were all `made` in its handshake.
    pub fn secured(stream: Box<dyn Stream>, made: &Recording) -> Client {
        Client { hidden_lines: made.lines().collect(), ..Client::new(stream) }
    }

    /// What the next exchange will touch.
    pub fn lines(&self) -> impl Iterator<Item = Lines> {
        let buffers = [&self.input, &self.output].map(|buffer| Lines::of_buffer(buffer));
        let stream = [Lines::of(&*self.stream)].into_iter();
        stream.chain(self.hidden_lines.iter().copied()).chain(buffers)
    }

    pub fn charge_to(&mut self, budget: Budget) {
        self.budget = Some(budget);
        let (mut input, mut made) = (BytesMut::with_capacity(INPUT_BYTES), Recording::default());
        input.extend_from_slice(&self.input);
        self.input = made.during(|| input.split_off(0));
        self.hidden_lines.extend(made.lines());
    }

    /// Gives up the stream for a TLS handshake. Bytes that came early could have been injected by
    /// anyone, and must not be taken as sent under TLS.
    pub fn take_stream(&mut self) -> Option<Box<dyn Stream>> {
        let stream = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        self.input.is_empty().then_some(stream)
    }

    /// Waits for the first byte. No startup packet begins with that of a TLS handshake.
    pub async fn begins_with_tls(&mut self) -> bool {
        const HANDSHAKE_RECORD: u8 = 0x16;
        while self.input.is_empty() && poll_fn(|context| self.poll_fill(context)).await.is_ok() {}
        self.input.first() == Some(&HANDSHAKE_RECORD)
    }

    /// Gives up the stream, from which what has come is then read again.
    pub fn rewind(&mut self) -> Box<dyn Stream> {
        let rest = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        Box::new(Rewound { first: self.input.split().to_vec(), rest })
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
        poll_fn(|context| self.poll_frame(context)).await?.body
    }

    /// Takes the next frame. After an error the stream makes no sense, and must be closed.
    pub fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame>> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return Poll::Ready(Ok(frame));
            }
            if let Some((tag, length)) = header(&self.input)?
                && let Err(stop) = self.make_room(HEADER_BYTES + length)
            {
                self.skipped_bytes = HEADER_BYTES + length - self.input.len();
                self.input = BytesMut::with_capacity(INPUT_BYTES);
                return Poll::Ready(Ok(Frame { tag, body: Err(stop.into()) }));
            }
            ready!(self.poll_fill(context))?;
        }
    }

    /// The next frame, if all of it has arrived.
    pub fn take_frame(&mut self) -> Result<Option<Frame>> {
        let Some((tag, body)) = cut(&self.input)? else { return Ok(None) };
        let length = body.len();
        self.input.advance(HEADER_BYTES);
        Ok(Some(Frame { tag, body: Ok(self.take(length)) }))
    }

    /// A large frame is charged for as a whole once some of it has come, and never moved after that.
    fn make_room(&mut self, frame_bytes: usize) -> Result<(), Stop> {
        if self.input.len() >= IDLE_BYTES_MAX && frame_bytes > self.input.capacity() {
            let capacity = frame_bytes + AHEAD_BYTES_MAX.min(frame_bytes);
            reserve(capacity)?;
            let begun = std::mem::replace(&mut self.input, BytesMut::with_capacity(capacity));
            self.input.extend_from_slice(&begun);
        }
        Ok(())
    }

    /// A large body takes its buffer along, so that nothing else keeps that alive.
    fn take(&mut self, length: usize) -> BytesMut {
        let body = self.input.split_to(length);
        if length > AHEAD_BYTES_MAX {
            self.input = BytesMut::from(&self.input[..]);
        }
        body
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

    /// Whether nothing has arrived that has not been taken, not even part of a frame.
    pub fn is_silent(&self) -> bool {
        self.input.is_empty()
    }

    /// Reads ahead, to notice a client that leaves while its statement runs.
    pub fn poll_hung_up(&mut self, context: &mut Context<'_>) -> Poll<Error> {
        while self.input.len() < AHEAD_BYTES_MAX {
            if let Err(reason) = ready!(self.poll_fill(context)) {
                return Poll::Ready(reason);
            }
        }
        poll_evicted(&self.budget, context)
    }

    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        if self.turn_bytes_read >= TURN_BYTES {
            self.turn_bytes_read = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if !self.hung_up {
            if self.input.len() < IDLE_BYTES_MAX || self.input.len() == self.input.capacity() {
                self.input.reserve(READ_BYTES.max(self.input.len().min(AHEAD_BYTES_MAX)));
            }
            let mut room = (&mut self.input).limit(TURN_BYTES);
            let Poll::Ready(read) = pin!(self.stream.read_buf(&mut room)).poll(context) else {
                self.turn_bytes_read = 0;
                return poll_evicted(&self.budget, context).map(Err);
            };
            self.hung_up = !matches!(read, Ok(1..));
            let bytes = read.unwrap_or(0);
            (self.turn_bytes_read, self.bytes_read) =
                (self.turn_bytes_read + bytes, self.bytes_read + bytes as u64);
            let skipped_bytes = self.skipped_bytes.min(self.input.len());
            self.input.advance(skipped_bytes);
            self.skipped_bytes -= skipped_bytes;
            self.input_grew |= self.input.len() > IDLE_BYTES_MAX;
        }
        Poll::Ready(if self.hung_up { Err(gone()) } else { Ok(()) })
    }

    pub async fn flush(&mut self) -> Result<()> {
        if self.output.is_empty() {
            return Ok(());
        }
        if self.encoding != rookery_value::Encoding::Utf8 {
            self.output = crate::wire::transcoding::outgoing(self.encoding, &self.output);
        }
        let write = async {
            self.stream.write_all_buf(&mut self.output).await?;
            self.stream.flush().await
        };
        tokio::select! {
            biased;
            written = write => written.map_err(|_| gone()),
            eviction = poll_fn(|context| poll_evicted(&self.budget, context)) => Err(eviction),
        }
    }

    /// Gives back what a large message or result took, once the client has been answered.
    /// Other buffers are rewound, so that each exchange uses the same few lines of them.
    pub fn shrink(&mut self) {
        if self.input.is_empty() && std::mem::take(&mut self.input_grew) {
            self.input = BytesMut::with_capacity(INPUT_BYTES);
        }
        if self.output.is_empty() && self.output.try_reclaim(IDLE_BYTES_MAX) {
            self.output = BytesMut::new();
        }
        for buffer in [&mut self.input, &mut self.output].into_iter().filter(|it| it.is_empty()) {
            _ = buffer.try_reclaim(buffer.capacity() + 1);
        }
    }

    /// Ends the connection, saying why if the client did not ask for it.
    pub async fn part(&mut self, env: &dyn Env, reason: Option<Error>) {
        self.input = BytesMut::new();
        if self.budget.take().is_some_and(|it| it.is_evicted())
            && self.output.len() > IDLE_BYTES_MAX
        {
            // It is in the middle of a reply that it does not read, and which cannot be kept.
            return self.output = BytesMut::new();
        }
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

    /// After [`Client::part`], waits for the client to hang up too. Once the socket is closed, anything that it
    /// sends resets the connection, and takes along what has yet to reach it.
    pub async fn linger(&mut self, env: &dyn Env) {
        self.output = BytesMut::new();
        let mut rest = (&mut self.stream).take(AHEAD_BYTES_MAX as u64);
        _ = env.timeout(LINGERING_LIMIT, tokio::io::copy(&mut rest, &mut tokio::io::sink())).await;
    }
}

fn poll_evicted(budget: &Option<Budget>, context: &Context<'_>) -> Poll<Error> {
    match budget.as_ref().map(|budget| budget.poll_stop(context)) {
        Some(Poll::Ready(Stop::Evicted)) => Poll::Ready(Stop::Evicted.into()),
        _ => Poll::Pending,
    }
}

/// The first frame in `bytes`, if all of it is there.
fn cut(bytes: &[u8]) -> Result<Option<(u8, &[u8])>> {
    Ok(header(bytes)?.and_then(|(tag, length)| Some((tag, bytes[HEADER_BYTES..].get(..length)?))))
}

/// The first frame's tag, and the length of its body.
fn header(bytes: &[u8]) -> Result<Option<(u8, usize)>> {
    let Some(&[tag, a, b, c, d]) = bytes.first_chunk() else { return Ok(None) };
    let limit = match tag {
        b'B' | b'F' | b'd' => LARGE_BYTES_MAX,
        b'Q' | b'P' => QUERY_BYTES_MAX,
        b'C' | b'D' | b'E' | b'H' | b'S' | b'X' | b'c' | b'f' | b'p' => SMALL_BYTES_MAX,
        _ => return Err(violation(format!("invalid frontend message type {tag}"))),
    };
    match (u32::from_be_bytes([a, b, c, d]) as usize).checked_sub(4) {
        Some(length) if length <= limit => Ok(Some((tag, length))),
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
