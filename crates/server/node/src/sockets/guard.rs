//! A second process that frees the clients of a node whose own has stopped running.
//!
//! The kernel goes on answering for a process that is stopped or swapped out, so nothing tells its clients
//! that their databases have failed over. The *guard* holds the SQL port and each of its connections too, and
//! reads none. If the node's pulse stops, it closes the port, and later resets the connections.
//! It tells the node first, which must not go on with what it had read from them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rookery_gateway::WasReset;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, connect_unspec, socketpair, sockopt};
use tokio::net::{TcpListener, TcpStream};

use super::descriptors;
use super::port::{ACCEPT_PAUSE, Port};

const PULSE_INTERVAL: Duration = Duration::from_millis(250);
/// Silence is counted in the guard's own waits, so that a pause of the whole machine counts as one.
const WAIT: Duration = Duration::from_millis(350);
/// By then the node's databases are being led elsewhere.
const WAITS_UNTIL_CLOSING: u32 = 2;
/// A stop of under two seconds costs the clients no more than its time, though the silence begins up to a pulse before it.
const WAITS_UNTIL_RESET: u32 = 7;
/// No reset begins so soon after a pulse.
const PULSE_LIFETIME: Duration = Duration::from_secs(1);
const EVENTS_MAX: usize = 256;

/// The node's end. A guard that is gone or behind is done without.
pub struct Guard {
    channel: OwnedFd,
    started: Instant,
    /// Since then, when the last pulse was sent. The resets before that have been counted.
    pulse_millis: AtomicU64,
    resets: AtomicU64,
    counting: Mutex<()>,
}

impl Guard {
    fn start() -> io::Result<Arc<Guard>> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
        let mut command = Command::new(crate::process::own_program()?);
        let mut child = command.arg("guard").stdin(theirs).stdout(Stdio::null()).spawn()?;
        let (pulse_millis, resets, counting) = Default::default();
        let guard = Arc::new(Guard {
            channel: ours,
            started: Instant::now(),
            pulse_millis,
            resets,
            counting,
        });
        let pulsing = guard.clone();
        thread::Builder::new().name("pulse".into()).spawn(move || {
            while !pulsing.pulse().is_err_and(|it| it.kind() != ErrorKind::WouldBlock) {
                thread::sleep(PULSE_INTERVAL);
            }
            tracing::warn!(status = ?child.wait(), "the guard of the SQL port has ended");
        })?;
        Ok(guard)
    }

    fn send(&self, sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
        descriptors::send(&self.channel, sockets)
    }

    fn pulse(&self) -> io::Result<()> {
        let (now, sent) = (self.started.elapsed(), self.send(&[]));
        self.count_resets();
        self.pulse_millis.store(now.as_millis() as u64, SeqCst);
        sent
    }

    fn count_resets(&self) {
        let _alone = self.counting.lock();
        while let Ok(Some(_)) = descriptors::receive(&self.channel) {
            self.resets.fetch_add(1, SeqCst);
        }
    }

    /// How often it has reset all connections. While the pulse is regular, this only reads the clock.
    fn resets(&self) -> u64 {
        let pulse = Duration::from_millis(self.pulse_millis.load(SeqCst));
        if self.started.elapsed() > pulse + PULSE_LIFETIME {
            self.count_resets();
        }
        self.resets.load(SeqCst)
    }

    /// For a connection from which nothing has been read yet.
    pub fn watch(self: &Arc<Self>) -> WasReset {
        let (guard, before) = (self.clone(), self.resets());
        Arc::new(move || guard.resets() != before)
    }
}

/// The SQL port. Whoever takes a connection from it must shut that down in the end, or the guard's copy keeps it open.
pub struct GuardedPort {
    listener: TcpListener,
    address: SocketAddr,
    pub guard: Arc<Guard>,
}

impl GuardedPort {
    pub fn open(port: Port) -> Result<GuardedPort> {
        let (address, guard, listener) = (port.address(), Guard::start()?, port.open()?);
        _ = guard.send(&[listener.as_fd()]);
        Ok(GuardedPort { listener, address, guard })
    }

    fn reopen(&mut self) -> Result<()> {
        tracing::warn!("this node has stood still, and its SQL port was closed meanwhile");
        self.listener = Port::claim("SQL", self.address)?.open()?;
        _ = self.guard.send(&[self.listener.as_fd()]);
        Ok(())
    }
}

impl Drop for GuardedPort {
    fn drop(&mut self) {
        _ = connect_unspec(&self.listener);
    }
}

impl axum::serve::Listener for GuardedPort {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        loop {
            let outcome = match self.listener.accept().await {
                Ok(accepted) => {
                    _ = self.guard.send(&[accepted.0.as_fd()]);
                    return accepted;
                }
                Err(error) if error.kind() == ErrorKind::InvalidInput => self.reopen(),
                Err(error) => Err(error.into()),
            };
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

/// How long the node has been silent, in waits that have run their time. Other events do not put them off.
struct Silence {
    waits: u32,
    wait_ends: Instant,
}

impl Silence {
    fn since(now: Instant) -> Silence {
        Silence { waits: 0, wait_ends: now + WAIT }
    }

    /// Says whether a wait has ended.
    fn go_on_to(&mut self, now: Instant) -> bool {
        let has_ended = now >= self.wait_ends;
        if has_ended {
            (self.waits, self.wait_ends) = (self.waits.saturating_add(1), now + WAIT);
        }
        has_ended
    }
}

/// The whole life of the guard, which ends with its node's.
pub fn serve_guard() -> Result<Infallible> {
    crate::process::close_inherited_files();
    let (node, events) = (io::stdin(), epoll::create(CreateFlags::CLOEXEC)?);
    let key = |socket: BorrowedFd<'_>| socket.as_raw_fd() as u64;
    epoll::add(&events, &node, EventData::new_u64(key(node.as_fd())), EventFlags::IN)?;
    let (mut port, mut connections, mut silence) =
        (None, HashMap::new(), Silence::since(Instant::now()));
    let mut ready = Vec::with_capacity(EVENTS_MAX);
    loop {
        ready.clear();
        let left = silence.wait_ends.saturating_duration_since(Instant::now());
        match epoll::wait(&events, spare_capacity(&mut ready), Some(&left.try_into()?)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        for ended in ready.iter().filter_map(|event| connections.remove(&event.data.u64())) {
            epoll::delete(&events, &ended)?;
        }
        let has_waited = silence.go_on_to(Instant::now());
        loop {
            let sockets = match descriptors::receive(&node) {
                Ok(Some(sockets)) => sockets,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                _ => std::process::exit(0),
            };
            silence = Silence::since(Instant::now());
            for socket in sockets {
                let key = key(socket.as_fd());
                if sockopt::socket_acceptconn(&socket) == Ok(true) {
                    port = Some(socket);
                } else if epoll::add(&events, &socket, EventData::new_u64(key), EventFlags::HUP)
                    .is_ok()
                {
                    connections.insert(key, socket);
                }
            }
        }
        // This also discards what a client has sent, which must not run long after it was given up.
        let reset = |socket: &OwnedFd| _ = connect_unspec(socket);
        port.take_if(|_| silence.waits >= WAITS_UNTIL_CLOSING).inspect(reset);
        if has_waited && silence.waits == WAITS_UNTIL_RESET && descriptors::send(&node, &[]).is_ok()
        {
            connections.values().for_each(reset);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_grows_however_often_the_guard_wakes_and_by_one_wait_if_it_was_stopped_too() {
        let began = Instant::now();
        let mut silence = Silence::since(began);
        (1..=70).for_each(|tenths| _ = silence.go_on_to(began + WAIT * tenths / 10));
        assert_eq!(silence.waits, 7);
        assert!(silence.go_on_to(began + WAIT * 1000) && silence.waits == 8);
    }
}
