//! The ports that all the nodes of a local cluster serve.
//!
//! Each is one listening socket that every node holds, so there is one queue, and a connection
//! stays in it until some node takes it. A node that is paused or dead takes none. The first node
//! to start makes the sockets, and later ones get them from any that has them, through a third
//! socket that is shared in the same way. The last to stop closes them.
//!
//! A thread waits in `accept` for each, because Linux wakes such waiters one at a time and in
//! turn. It wakes all who poll, and the same one would win most races.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::SharedPorts;
use crate::sockets::port::{Port, bind_patiently};
use crate::sockets::{descriptors, dns};

/// The longest that a thread waits before it looks at whether it should go on.
const TURN: Duration = Duration::from_millis(400);
/// How long a node that is cut off leaves a connection to the others.
pub const DEFERENCE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const LENDING_BACKLOG_MAX: i32 = 1024;

/// For SQL, for the API, and for lending them all. With a DNS zone, its UDP and TCP sockets follow.
type Sockets = Vec<Socket>;

pub struct Sharing {
    is_leaving: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

/// The connections that this node has taken from one port.
pub struct Arrivals(mpsc::Receiver<Socket>, SocketAddr);

impl Sharing {
    /// Blocks while the only nodes that have the sockets are paused. It gives the arrivals for SQL
    /// and for the API, and the name server's sockets.
    pub fn join(
        ports: SharedPorts,
        is_cut_off: impl Fn() -> bool + Clone + Send + 'static,
    ) -> Result<(Sharing, [Arrivals; 2], Option<dns::Sockets>)> {
        let sockets = Arc::new(obtain(ports)?);
        let dns = match &sockets[..] {
            [_, _, _, udp, tcp] => {
                Some(dns::Sockets { udp: udp.try_clone()?.into(), tcp: tcp.try_clone()?.into() })
            }
            _ => None,
        };
        let mut sharing = Sharing { is_leaving: Arc::default(), threads: Vec::new() };
        let lent = sockets.clone();
        sharing.attend(&sockets, 2, || false, move |borrower| _ = lend(&lent, &borrower));
        let arrivals = [(0, ports.sql), (1, ports.api)].map(|(which, address)| {
            let (sender, receiver) = mpsc::channel(1);
            let welcome = move |connection| _ = sender.blocking_send(connection);
            sharing.attend(&sockets, which, is_cut_off.clone(), welcome);
            Arrivals(receiver, address)
        });
        Ok((sharing, arrivals, dns))
    }

    /// Blocks until this node takes no more connections.
    pub fn leave(self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.threads.into_iter().for_each(|thread| _ = thread.join());
    }

    fn attend(
        &mut self,
        sockets: &Arc<Sockets>,
        which: usize,
        defers: impl Fn() -> bool + Send + 'static,
        welcome: impl Fn(Socket) + Send + 'static,
    ) {
        let (sockets, is_leaving) = (sockets.clone(), self.is_leaving.clone());
        self.threads.push(thread::spawn(move || {
            while !is_leaving.load(Ordering::Relaxed) {
                // If nobody else will serve a client, an error that says why is better than silence.
                if defers() && !has_queue(&sockets[which]) {
                    thread::sleep(DEFERENCE);
                    continue;
                }
                match sockets[which].accept() {
                    Ok((connection, _)) => welcome(connection),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    Err(_) => thread::sleep(RETRY_PAUSE),
                }
            }
        }));
    }
}

impl axum::serve::Listener for Arrivals {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        while let Some(connection) = self.0.recv().await {
            let adopt = |()| TcpStream::from_std(connection.try_clone()?.into());
            if let Ok(stream) = connection.set_nonblocking(true).and_then(adopt) {
                return (stream, self.1);
            }
        }
        std::future::pending().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.1)
    }
}

fn has_queue(listener: &Socket) -> bool {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

fn obtain(ports: SharedPorts) -> Result<Sockets> {
    // An abstract name, which goes with the socket's last holder and leaves no file behind.
    let name = SockAddr::unix(format!("\0rookery at {}", ports.sql))?;
    loop {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.set_read_timeout(Some(TURN))?;
        socket.set_write_timeout(Some(TURN))?;
        match socket.bind(&name) {
            Ok(()) => {
                socket.listen(LENDING_BACKLOG_MAX)?;
                let mut sockets =
                    vec![listen("SQL", ports.sql)?, listen("API", ports.api)?, socket];
                if let Some(address) = ports.dns {
                    let dns::Sockets { udp, tcp } = bind_patiently(|| dns::Sockets::open(address))?;
                    sockets.extend([udp.into(), tcp.into()]);
                }
                return Ok(sockets);
            }
            Err(error) if error.kind() == ErrorKind::AddrInUse => {
                match socket.connect(&name).and_then(|()| borrow(&socket)) {
                    Ok(sockets) => return Ok(sockets),
                    Err(_) => thread::sleep(RETRY_PAUSE),
                }
            }
            Err(error) => return Err(error).context("cannot share the cluster's ports"),
        }
    }
}

fn listen(purpose: &'static str, address: SocketAddr) -> Result<Socket> {
    let port = bind_patiently(|| Port::claim(purpose, address))?;
    let socket = Socket::from(port.open()?.into_std()?);
    socket.set_nonblocking(false)?;
    socket.set_read_timeout(Some(TURN))?;
    Ok(socket)
}

/// Anyone on the machine can connect to an abstract name, or take one.
fn check_user(other: &Socket) -> io::Result<()> {
    let is_us = sockopt::socket_peercred(other)?.uid == rustix::process::geteuid();
    if is_us { Ok(()) } else { Err(ErrorKind::PermissionDenied.into()) }
}

fn lend(sockets: &Sockets, borrower: &Socket) -> io::Result<()> {
    check_user(borrower)?;
    descriptors::send(borrower, &Vec::from_iter(sockets.iter().map(AsFd::as_fd)))
}

fn borrow(lender: &Socket) -> io::Result<Sockets> {
    check_user(lender)?;
    let sockets =
        Vec::from_iter(descriptors::receive(lender)?.into_iter().flatten().map(Socket::from));
    if sockets.len() >= 3 { Ok(sockets) } else { Err(ErrorKind::UnexpectedEof.into()) }
}
