//! Addresses, and the ports that a node listens on.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::num::NonZeroU32;
use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;

use anyhow::{Result, anyhow};
use rookery_gateway::TcpSettings;
use rustix::time::{ClockId, clock_getres};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const BACKLOG_MAX: u32 = 4096;
const BIND_ATTEMPTS_MAX: u32 = 100;
const BIND_PAUSE: Duration = Duration::from_millis(10);
/// Out of descriptors, most likely: trying again at once would only spin.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A client whose machine vanishes must not keep its locks for ever.
const KEEPALIVE_IDLE_SECONDS: u32 = 30;
const KEEPALIVE_INTERVAL_SECONDS: u32 = 5;
const KEEPALIVE_PROBES: u32 = 9;
/// Linux takes no more.
const KEEPALIVE_SECONDS_MAX: u32 = 32_767;
const KEEPALIVE_PROBES_MAX: u32 = 127;

/// A port that is ours, but refuses connections until it is opened.
pub struct Port {
    socket: TcpSocket,
    purpose: &'static str,
    address: SocketAddr,
}

impl Port {
    pub fn claim(purpose: &'static str, address: SocketAddr) -> Result<Port> {
        let bind = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            // Accepted connections inherit these.
            socket.set_nodelay(true)?;
            SockRef::from(&socket).set_tcp_keepalive(&keepalive(TcpSettings::default()))?;
            socket.bind(address)?;
            Ok(Port { address: socket.local_addr()?, socket, purpose })
        };
        bind().map_err(|error| refusal(purpose, address, error))
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn open(self) -> Result<TcpListener> {
        self.socket.listen(BACKLOG_MAX).map_err(|error| refusal(self.purpose, self.address, error))
    }
}

fn keepalive(settings: TcpSettings) -> TcpKeepalive {
    let time = |seconds: Option<NonZeroU32>, default| {
        Duration::from_secs(seconds.map_or(default, u32::from).min(KEEPALIVE_SECONDS_MAX).into())
    };
    TcpKeepalive::new()
        .with_time(time(settings.idle_seconds, KEEPALIVE_IDLE_SECONDS))
        .with_interval(time(settings.interval_seconds, KEEPALIVE_INTERVAL_SECONDS))
        .with_retries(settings.probes.map_or(KEEPALIVE_PROBES, u32::from).min(KEEPALIVE_PROBES_MAX))
}

/// Gives a client's socket the options that its session has chosen.
pub fn tune(socket: BorrowedFd<'_>, settings: TcpSettings) {
    let socket = SockRef::from(&socket);
    let timeout = settings.user_timeout_millis.map(|it| Duration::from_millis(it.get().into()));
    let tuned = socket.set_tcp_keepalive(&keepalive(settings));
    if let Err(error) = tuned.and_then(|()| socket.set_tcp_user_timeout(timeout)) {
        tracing::warn!(%error, "cannot set the options of a client's socket");
    }
}

fn refusal(purpose: &str, address: SocketAddr, error: io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::AddrInUse => anyhow!("the {purpose} port {address} is in use; choose another"),
        _ => anyhow!("cannot listen on the {purpose} port {address}: {error}"),
    }
}

/// For a port that a dying process may hold for a moment longer.
pub fn bind_patiently<T>(bind: impl Fn() -> Result<T>) -> Result<T> {
    let attempt = || bind().inspect_err(|_| std::thread::sleep(BIND_PAUSE));
    (1..BIND_ATTEMPTS_MAX).find_map(|_| attempt().ok()).map_or_else(attempt, Ok)
}

/// Closes a connection though another process has it too.
pub fn hang_up(stream: &TcpStream) {
    _ = SockRef::from(stream).shutdown(Shutdown::Both);
}

pub async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// At least how long ago the latest bytes reached a TCP socket, whether or not this process ran then.
#[allow(unsafe_code)]
pub fn time_since_data(socket: RawFd) -> Duration {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it is all integers, and the call writes no more than `length` bytes of it, or none.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let into = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut length);
        info
    };
    // The kernel counts it in ticks.
    let tick = clock_getres(ClockId::MonotonicCoarse).try_into().unwrap_or_default();
    Duration::from_millis(info.tcpi_last_data_recv.into()).saturating_sub(tick)
}

/// Takes `HOST` or `HOST:PORT` apart. An IPv6 address needs brackets only before a port.
pub fn split(address: &str) -> (&str, Option<u16>) {
    let with_port = address.rsplit_once(':').filter(|_| address.parse::<IpAddr>().is_err());
    let with_port = with_port.and_then(|(host, port)| Some((host, Some(port.parse().ok()?))));
    let (host, port) = with_port.unwrap_or((address, None));
    (host.trim_matches(['[', ']']), port)
}

/// Makes `HOST:PORT` of `HOST` or `HOST:PORT`.
pub fn complete(address: &str, default_port: u16) -> String {
    let (host, port) = split(address);
    let port = port.unwrap_or(default_port);
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_gets_the_default_port_unless_it_has_one() {
        let completed =
            ["a", "a:1", "10.0.0.1", "::1", "[::1]", "[::1]:1"].map(|it| complete(it, 7));
        assert_eq!(completed, ["a:7", "a:1", "10.0.0.1:7", "[::1]:7", "[::1]:7", "[::1]:1"]);
    }

    #[test]
    fn the_time_that_bytes_have_waited_is_known_though_nobody_had_accepted_their_connection() {
        let (listener, pause) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), ACCEPT_PAUSE);
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        io::Write::write_all(&mut client, b"DELETE").unwrap();
        std::thread::sleep(pause * 4);
        let (stream, _) = listener.accept().unwrap();
        assert!(time_since_data(std::os::fd::AsRawFd::as_raw_fd(&stream)) >= pause);
    }

    #[tokio::test]
    async fn a_port_that_is_open_cannot_be_claimed_again() {
        let listener = Port::claim("SQL", "127.0.0.1:0".parse().unwrap()).unwrap().open().unwrap();
        let address = listener.local_addr().unwrap();
        let _client = TcpStream::connect(address).await.unwrap();
        assert!(accept(&listener).await.nodelay().unwrap());
        let refusal = Port::claim("SQL", address).err().unwrap();
        assert_eq!(
            refusal.to_string(),
            format!("the SQL port {address} is in use; choose another")
        );
    }
}
