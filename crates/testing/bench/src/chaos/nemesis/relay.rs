//! The network between a local cluster's nodes, as relays that can be told to misbehave.
//!
//! TCP hides a lost packet by sending it again, so here a cut holds bytes back and loss stalls
//! them. What was held arrives when the cut heals, however late, and even if its sender has died.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use bytes::BytesMut;
use rookery_gremlin::Panel;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::local::Node;

const READ_BYTES: usize = 64 << 10;
const READS_IN_FLIGHT_MAX: usize = 1024;
/// Linux's shortest wait before it sends a packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// Of what one node sends to another.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub is_cut: bool,
    pub delay: Duration,
    /// The chance that a read is lost, and again that each repetition of it is.
    pub loss: f64,
    /// The chance that a read ends the connection, as a middlebox may.
    pub reset: f64,
}

pub const CUT: Weather = Weather { is_cut: true, delay: Duration::ZERO, loss: 0.0, reset: 0.0 };

pub struct Network {
    /// By sender, and then by receiver.
    weather: Vec<Vec<watch::Sender<Weather>>>,
    panels: Vec<&'static Panel>,
}

impl Network {
    /// Takes in the connections that the nodes make from now on.
    pub async fn lay(nodes: &[Node], panels: &[&'static Panel]) -> Result<Network> {
        let row = |_| nodes.iter().map(|_| watch::Sender::default()).collect();
        let weather: Vec<Vec<_>> = nodes.iter().map(row).collect();
        for (from, panel) in panels.iter().enumerate() {
            for (to, detour) in nodes.iter().zip(&panel.detours) {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
                detour.by.store(listener.local_addr()?.port(), SeqCst);
                detour.port.store(to.peers.port(), SeqCst);
                let both = [&weather[from][to.index], &weather[to.index][from]];
                tokio::spawn(relay(listener, to.peers, both.map(watch::Sender::subscribe)));
            }
        }
        Ok(Network { weather, panels: panels.to_vec() })
    }

    pub fn set(&self, senders: &[Node], receivers: &[Node], weather: Weather) {
        for (from, to) in senders.iter().flat_map(|from| receivers.iter().map(move |to| (from, to)))
        {
            self.weather[from.index][to.index].send_replace(weather);
        }
    }

    pub fn heal(&self) {
        self.weather.iter().flatten().for_each(|it| _ = it.send_replace(Weather::default()));
    }
}

impl Drop for Network {
    /// The relays end with this process, and the nodes then find each other directly.
    fn drop(&mut self) {
        self.heal();
        let detours = self.panels.iter().flat_map(|panel| &panel.detours);
        detours.for_each(|detour| detour.port.store(0, SeqCst));
    }
}

/// Stands between clients and one node.
pub struct ClientRelay(watch::Sender<Weather>);

impl ClientRelay {
    pub async fn start(address: SocketAddr, node: SocketAddr) -> Result<ClientRelay> {
        let (fair, answers) = (watch::Sender::default(), watch::Sender::default());
        let weather = [fair.subscribe(), answers.subscribe()];
        tokio::spawn(relay(TcpListener::bind(address).await?, node, weather));
        Ok(ClientRelay(answers))
    }

    /// Of what the node sends.
    pub fn delay(&self, delay: Duration) {
        self.0.send_replace(Weather { delay, ..Weather::default() });
    }
}

async fn relay(listener: TcpListener, target: SocketAddr, weather: [watch::Receiver<Weather>; 2]) {
    while let Ok((caller, _)) = listener.accept().await {
        let [out, back] = weather.clone();
        tokio::spawn(async move {
            let called = TcpStream::connect(target).await?;
            caller.set_nodelay(true).and(called.set_nodelay(true))?;
            let (caller, called) = (caller.into_split(), called.into_split());
            tokio::try_join!(carry(caller.0, called.1, out), carry(called.0, caller.1, back))
        });
    }
}

/// Fails only to reset the connection.
async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut weather: watch::Receiver<Weather>,
) -> io::Result<()> {
    let (wire, mut arrivals) = mpsc::channel(READS_IN_FLIGHT_MAX);
    let take = async move {
        let mut bytes = BytesMut::with_capacity(READ_BYTES);
        while from.read_buf(&mut bytes).await.is_ok_and(|count| count > 0)
            && wire.send((Instant::now(), bytes.split())).await.is_ok()
        {
            bytes.reserve(READ_BYTES / 2);
        }
        Ok(())
    };
    let deliver = async move {
        loop {
            // The end of the stream, too, waits for a cut to heal.
            let arrival = arrivals.recv().await;
            let now = weather.wait_for(|it| !it.is_cut).await.map(|it| *it).unwrap_or_default();
            let Some((sent, bytes)) = arrival else { return Ok(()) };
            if !now.delay.is_zero() {
                sleep_until(sent + now.delay).await;
            }
            let mut pause = RETRANSMISSION;
            while rand::random_bool(weather.borrow().loss) {
                sleep(pause).await;
                pause *= 2;
            }
            if rand::random_bool(now.reset) {
                return Err(io::Error::from(io::ErrorKind::ConnectionReset));
            } else if to.write_all(&bytes).await.is_err() {
                return Ok(());
            }
        }
    };
    tokio::try_join!(take, deliver).map(drop)
}
