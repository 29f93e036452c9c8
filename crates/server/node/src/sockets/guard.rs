//! A second process that frees the clients of a node whose own has stopped running.
//!
//! The kernel goes on answering for a process that is stopped or swapped out, so nothing tells its clients
//! that their databases have failed over. The *guard* holds the SQL port and each of its connections too, and
//! reads none. If the node's pulse stops, it closes the port, and later resets the connections.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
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
const EVENTS_MAX: usize = 256;

/// The node's end. A guard that is gone or behind is done without.
struct Guard(OwnedFd);

impl Guard {
    fn start() -> io::Result<Arc<Guard>> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
        let mut command = Command::new(crate::process::own_program()?);
        let mut child = command.arg("guard").stdin(theirs).stdout(Stdio::null()).spawn()?;
        let guard = Arc::new(Guard(ours));
        let pulsing = guard.clone();
        thread::Builder::new().name("pulse".into()).spawn(move || {
            while !pulsing.send(&[]).is_err_and(|it| it.kind() != ErrorKind::WouldBlock) {
                thread::sleep(PULSE_INTERVAL);
            }
            tracing::warn!(status = ?child.wait(), "the guard of the SQL port has ended");
        })?;
        Ok(guard)
    }

    fn send(&self, sockets: &[BorrowedFd<'_>]) -> io::Result<()> {
        descriptors::send(&self.0, sockets)
    }
}

/// The SQL port. Whoever takes a connection from it must shut that down in the end, or the guard's copy keeps it open.
pub struct GuardedPort {
    listener: TcpListener,
    address: SocketAddr,
    guard: Arc<Guard>,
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

/// The whole life of the guard, which ends with its node's.
pub fn serve_guard() -> Result<Infallible> {
    let (node, events) = (io::stdin(), epoll::create(CreateFlags::CLOEXEC)?);
    let key = |socket: BorrowedFd<'_>| socket.as_raw_fd() as u64;
    epoll::add(&events, &node, EventData::new_u64(key(node.as_fd())), EventFlags::IN)?;
    let (mut port, mut connections, mut waits) = (None, HashMap::new(), 0);
    let mut ready = Vec::with_capacity(EVENTS_MAX);
    loop {
        ready.clear();
        match epoll::wait(&events, spare_capacity(&mut ready), Some(&WAIT.try_into()?)) {
            Ok(0) => waits += 1,
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        for ended in ready.iter().filter_map(|event| connections.remove(&event.data.u64())) {
            epoll::delete(&events, &ended)?;
        }
        loop {
            let sockets = match descriptors::receive(&node) {
                Ok(Some(sockets)) => sockets,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                _ => std::process::exit(0),
            };
            waits = 0;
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
        port.take_if(|_| waits >= WAITS_UNTIL_CLOSING).inspect(reset);
        if waits >= WAITS_UNTIL_RESET {
            connections.values().for_each(reset);
        }
    }
}
