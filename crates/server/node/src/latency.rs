//! A simulated round trip, for clusters on one machine. See `journal/simulated-latency.md`.
//!
//! Only what a node sends is held back: for half the round trip on the way to another node, which
//! does the same, and for all of it on the way to a client. A write is copied to a queue and returns
//! at once. A thread passes each write to its socket when it is due, because the runtime's timers
//! are no finer than a millisecond. A larger node has several, since one can send only some 80,000 a second.
//!
//! Left out: the round trip of TCP's own handshake, loss, and any limit on bandwidth.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::seq::IndexedRandom;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::sockets::direct::Direct;

/// Beyond this, peers would take each other for dead.
pub const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);
/// What one connection may have on its way, like a window of TCP.
const IN_FLIGHT_BYTES_MAX: usize = 1 << 20;
/// How soon a socket that was full is tried again, at first. The pause grows with the wait.
const RETRY_PAUSE: Duration = Duration::from_micros(200);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(100);
/// How long the last bytes of a closed connection wait for a receiver that does not read.
const LINGER_MAX: Duration = Duration::from_secs(30);
const CORES_PER_THREAD: usize = 4;
const THREADS_MAX: usize = 4;

pub type Connection = Either<Direct, Delayed>;

/// The default adds nothing.
#[derive(Clone, Default)]
pub struct Latency {
    round_trip: Duration,
    /// Between two nodes of one zone, if that differs.
    zone_round_trip: Option<Duration>,
    /// The first is for other nodes, so that nothing sent to them waits behind the answers to clients.
    schedules: Arc<[Arc<Schedule>]>,
}

impl Latency {
    pub fn start(round_trip: Duration, cores: usize) -> io::Result<Latency> {
        let start = |_| {
            let schedule = Arc::new(Schedule::default());
            let served = schedule.clone();
            std::thread::Builder::new().name("latency".into()).spawn(move || served.serve())?;
            Ok(schedule)
        };
        let threads =
            if round_trip.is_zero() { 0 } else { THREADS_MAX.min(1 + cores / CORES_PER_THREAD) };
        let schedules = (0..threads).map(start).collect::<io::Result<_>>()?;
        Ok(Latency { round_trip, zone_round_trip: None, schedules })
    }

    pub fn within_zones(self, zone_round_trip: Option<Duration>) -> Latency {
        Latency { zone_round_trip, ..self }
    }

    /// For a connection whose other end has turned out to be a node of this one's zone.
    pub fn note_same_zone(&self, connection: &mut Connection) {
        if let (Either::Right(delayed), Some(round_trip)) = (connection, self.zone_round_trip) {
            delayed.delay = round_trip / 2;
        }
    }

    pub fn to_node(&self, stream: TcpStream) -> Connection {
        delay(stream, self.round_trip / 2, self.schedules.first())
    }

    pub fn to_client(&self, stream: TcpStream) -> Connection {
        let own = self.schedules.get(1..).and_then(|it| it.choose(&mut rand::rng()));
        delay(stream, self.round_trip, own.or(self.schedules.first()))
    }
}

fn delay(stream: TcpStream, delay: Duration, schedule: Option<&Arc<Schedule>>) -> Connection {
    let Some(schedule) = schedule.cloned() else { return Either::Left(Direct(stream)) };
    let socket = Arc::new(Socket { stream, queue: Mutex::default() });
    Either::Right(Delayed { socket, delay, schedule })
}

pub struct Delayed {
    socket: Arc<Socket>,
    delay: Duration,
    schedule: Arc<Schedule>,
}

struct Socket {
    stream: TcpStream,
    queue: Mutex<Queue>,
}

impl Drop for Socket {
    fn drop(&mut self) {
        crate::sockets::port::hang_up(&self.stream);
    }
}

/// The socket is in the schedule exactly while this has any writes.
#[derive(Default)]
struct Queue {
    /// Each with when it is due. An empty one shuts the socket down.
    writes: VecDeque<(Instant, Bytes)>,
    bytes: usize,
    writer: Option<Waker>,
    failure: Option<ErrorKind>,
}

#[derive(Default)]
struct Schedule {
    /// The address makes the key unique.
    due: Mutex<BTreeMap<(Instant, usize), Arc<Socket>>>,
    changed: Condvar,
}

impl Schedule {
    fn add(&self, at: Instant, socket: Arc<Socket>) {
        let mut due = self.due.lock();
        let is_first = due.first_key_value().is_none_or(|((first, _), _)| at < *first);
        due.insert((at, Arc::as_ptr(&socket).addr()), socket);
        drop(due);
        if is_first {
            self.changed.notify_one();
        }
    }

    fn serve(&self) {
        // Linux would otherwise add 50 µs to every wait.
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1)).ok();
        let mut due = self.due.lock();
        loop {
            match due.first_key_value().map(|((at, _), _)| *at) {
                None => self.changed.wait(&mut due),
                Some(at) if at > Instant::now() => drop(self.changed.wait_until(&mut due, at)),
                Some(_) => {
                    let (_, socket) = due.pop_first().expect("it was there just now");
                    MutexGuard::unlocked(&mut due, || {
                        if let Some(next) = socket.send_due() {
                            self.add(next, socket);
                        }
                    });
                }
            }
        }
    }
}

impl Socket {
    /// Returns when to call again, if anything is left.
    fn send_due(self: &Arc<Self>) -> Option<Instant> {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        let next = loop {
            let Some((due, bytes)) = queue.writes.front_mut() else { break None };
            if *due > now {
                break Some(*due);
            }
            let is_abandoned = Arc::strong_count(self) == 1 && now - *due > LINGER_MAX;
            match self.send(bytes) {
                Ok(sent_bytes) => {
                    bytes.advance(sent_bytes);
                    queue.writes.pop_front_if(|(_, bytes)| bytes.is_empty());
                    queue.bytes -= sent_bytes;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock && !is_abandoned => {
                    break Some(now + ((now - *due) / 8).clamp(RETRY_PAUSE, RETRY_PAUSE_MAX));
                }
                Err(error) => {
                    (queue.writes, queue.bytes) = Default::default();
                    queue.failure = Some(error.kind());
                }
            }
        };
        if let Some(writer) = queue.writer.take() {
            writer.wake();
        }
        next
    }

    fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        let socket = SockRef::from(&self.stream);
        match bytes {
            [] => socket.shutdown(Shutdown::Write).map(|()| 0),
            _ => socket.send(bytes),
        }
    }
}

impl Delayed {
    fn enqueue(&self, mut queue: MutexGuard<'_, Queue>, bytes: &[u8]) {
        let due = Instant::now() + self.delay;
        queue.writes.push_back((due, Bytes::copy_from_slice(bytes)));
        queue.bytes += bytes.len();
        if queue.writes.len() == 1 {
            self.schedule.add(due, self.socket.clone());
        }
    }
}

impl AsyncRead for Delayed {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.stream.poll_read_ready(context))?;
            match self.socket.stream.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}

impl AsyncWrite for Delayed {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut queue = self.socket.queue.lock();
        if let Some(failure) = queue.failure {
            return Poll::Ready(Err(failure.into()));
        }
        if queue.bytes == IN_FLIGHT_BYTES_MAX {
            queue.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let taken = &bytes[..bytes.len().min(IN_FLIGHT_BYTES_MAX - queue.bytes)];
        if !taken.is_empty() {
            self.enqueue(queue, taken);
        }
        Poll::Ready(Ok(taken.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.enqueue(self.socket.queue.lock(), &[]);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn all_that_was_written_arrives_late_and_in_order_though_the_writer_has_gone() {
        let (round_trip, began) = (Duration::from_millis(30), Instant::now());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let mut server = Latency::start(round_trip, 8).unwrap().to_client(stream);
        let sent = Vec::from_iter((0..8 * IN_FLIGHT_BYTES_MAX).map(|it| (it % 251) as u8));

        let writing = async {
            for piece in sent.chunks(70_001) {
                server.write_all(piece).await.unwrap();
            }
            drop(server);
        };
        let reading = async {
            let mut received = vec![client.read_u8().await.unwrap()];
            assert!(began.elapsed() >= round_trip);
            client.read_to_end(&mut received).await.unwrap();
            received
        };
        assert!(tokio::join!(writing, reading).1 == sent);
    }
}
