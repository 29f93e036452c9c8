//! Looks databases' host names up at a cluster's own name servers, as a caching resolver would: an
//! answer is kept for as long as it says, and a server that fails or is silent is passed over.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use hickory_proto::op::{Message, MessageType, OpCode, Query};
use hickory_proto::rr::{Name, RecordType};
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout};

const REPLY_PATIENCE: Duration = Duration::from_millis(500);
const FIXED_LIFE: Duration = Duration::from_hours(24 * 365);
const REPLY_BYTES_MAX: usize = 512;

pub struct Resolver {
    servers: Mutex<Vec<SocketAddr>>,
    /// Each host's address, and when that expires.
    cache: Mutex<HashMap<String, (IpAddr, Instant)>>,
    redirects: Mutex<HashMap<IpAddr, IpAddr>>,
    ports: HashMap<IpAddr, SocketAddr>,
    life_min: Duration,
}

impl Resolver {
    pub fn new(servers: Vec<SocketAddr>) -> Resolver {
        let (cache, redirects, ports, life_min) = Default::default();
        Resolver { servers: servers.into(), cache, redirects, ports, life_min }
    }

    /// It keeps each answer at least this long, as Java does.
    pub fn keeping(self, life_min: Duration) -> Resolver {
        Resolver { life_min, ..self }
    }

    /// For nodes that share their machine's address. Each is named by one of its own, which stands for a port there.
    pub fn forwarding(self, ports: HashMap<IpAddr, SocketAddr>) -> Resolver {
        Resolver { ports, ..self }
    }

    /// The port that an answer stands for, if any.
    pub fn forwarded(&self, address: IpAddr) -> Option<SocketAddr> {
        self.ports.get(&address).copied()
    }

    /// Another that asks the same servers, and remembers nothing yet.
    pub fn afresh(&self) -> Resolver {
        Resolver::new(self.servers.lock().clone())
    }

    /// Asks these from now on.
    pub fn set_servers(&self, servers: Vec<SocketAddr>) {
        *self.servers.lock() = servers;
    }

    /// Gives `to` from now on, wherever a server answers `from`.
    pub fn redirect(&self, from: IpAddr, to: IpAddr) {
        self.redirects.lock().insert(from, to);
    }

    /// Gives this address for the host from now on, without asking, as a hosts file would.
    pub fn fix(&self, host: &str, address: IpAddr) {
        self.cache.lock().insert(host.to_owned(), (address, Instant::now() + FIXED_LIFE));
    }

    /// `None` if no server gives an address.
    pub async fn look_up(&self, host: &str) -> Option<IpAddr> {
        let cached = self.cache.lock().get(host).copied();
        if let Some((address, _)) = cached.filter(|&(_, expiry)| Instant::now() < expiry) {
            return Some(address);
        }
        let servers = self.servers.lock().clone();
        let first = usize::from(rand::random::<u16>()).checked_rem(servers.len())?;
        for &server in servers.iter().cycle().skip(first).take(servers.len()) {
            if let Ok(Ok((address, life))) = timeout(REPLY_PATIENCE, ask(server, host)).await {
                let address = self.redirects.lock().get(&address).copied().unwrap_or(address);
                self.cache
                    .lock()
                    .insert(host.to_owned(), (address, Instant::now() + life.max(self.life_min)));
                return Some(address);
            }
        }
        None
    }
}

async fn ask(server: SocketAddr, host: &str) -> Result<(IpAddr, Duration)> {
    let mut query = Message::new(rand::random(), MessageType::Query, OpCode::Query);
    query.add_query(Query::query(Name::from_ascii(format!("{host}."))?, RecordType::A));
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    socket.connect(server).await?;
    socket.send(&query.to_vec()?).await?;
    let mut reply = [0; REPLY_BYTES_MAX];
    let bytes = socket.recv(&mut reply).await?;
    let reply = Message::from_vec(&reply[..bytes])?;
    let answer = reply.answers.first().context("there is no answer")?;
    let address = answer.data.ip_addr().context("the answer is no address")?;
    Ok((address, Duration::from_secs(answer.ttl.into())))
}
