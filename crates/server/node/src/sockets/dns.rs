//! The name server's sockets. [`zone`] reads and writes its messages, and `Names` chooses addresses.
//!
//! It has one thread, so a flood takes at most one core, and none of the threads that serve tenants.
//! A datagram for which there is no room is dropped, and its sender asks again or elsewhere.

mod zone;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rookery_control::Names;
use rookery_runtime::panic::contain;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::{sleep, timeout};

use self::zone::{Transport, Zone};
use crate::sockets::port::{self, Port};
use crate::sockets::shared_ports::DEFERENCE;
use crate::threads::priority;

const QUERY_BYTES_MAX: usize = 1232;
const DATAGRAMS_IN_PROGRESS_MAX: usize = 2048;
/// One more closes the oldest.
const CONNECTIONS_MAX: usize = 256;
/// For a query over TCP to arrive and for its answer to be taken.
const EXCHANGE_PATIENCE: Duration = Duration::from_secs(10);

/// One address, for both transports.
pub struct Sockets {
    pub udp: std::net::UdpSocket,
    pub tcp: std::net::TcpListener,
}

impl Sockets {
    pub fn open(address: SocketAddr) -> Result<Sockets> {
        let tcp = Port::claim("DNS", address)?.open()?.into_std()?;
        let udp = std::net::UdpSocket::bind(tcp.local_addr()?)
            .with_context(|| format!("cannot listen on the DNS port {address}"))?;
        udp.set_nonblocking(true)?;
        Ok(Sockets { udp, tcp })
    }
}

/// Whether other nodes read the same sockets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readers {
    ThisNode,
    AllNodes,
}

/// Dropping it closes its sockets.
pub struct NameServer(mpsc::UnboundedSender<(Sockets, Readers)>);

impl NameServer {
    pub fn start(origin: &str, names: Arc<Names>) -> Result<NameServer> {
        let zone = Arc::new(Zone::new(origin, names)?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (sender, mut additions) = mpsc::unbounded_channel();
        let serve = async move {
            while let Some((sockets, readers)) = additions.recv().await {
                if let Err(error) = listen(sockets, readers, &zone) {
                    tracing::error!(%error, "cannot answer DNS queries");
                }
            }
        };
        std::thread::Builder::new().name("dns".into()).spawn(move || {
            priority::wake_promptly();
            runtime.block_on(serve)
        })?;
        Ok(NameServer(sender))
    }

    pub fn serve(&self, sockets: Sockets, readers: Readers) {
        _ = self.0.send((sockets, readers));
    }
}

fn listen(sockets: Sockets, readers: Readers, zone: &Arc<Zone>) -> io::Result<()> {
    tokio::spawn(serve_udp(Arc::new(UdpSocket::from_std(sockets.udp)?), readers, zone.clone()));
    tokio::spawn(serve_tcp(TcpListener::from_std(sockets.tcp)?, readers, zone.clone()));
    Ok(())
}

/// A node that could only fail a query leaves it to the others for a moment.
fn defers(readers: Readers, zone: &Zone) -> bool {
    readers == Readers::AllNodes && !zone.names.can_answer()
}

async fn serve_udp(socket: Arc<UdpSocket>, readers: Readers, zone: Arc<Zone>) {
    let room = Arc::new(Semaphore::new(DATAGRAMS_IN_PROGRESS_MAX));
    let mut buffer = [0; QUERY_BYTES_MAX];
    while socket.readable().await.is_ok() {
        if defers(readers, &zone) {
            sleep(DEFERENCE).await;
        }
        if let Ok((bytes, client)) = socket.try_recv_from(&mut buffer)
            && let Ok(permit) = room.clone().try_acquire_owned()
        {
            let (query, socket, zone) = (buffer[..bytes].to_vec(), socket.clone(), zone.clone());
            tokio::spawn(async move {
                if let Ok(Some(reply)) = contain(pin!(zone.answer(&query, Transport::Udp))).await {
                    _ = socket.send_to(&reply, client).await;
                }
                drop(permit);
            });
        }
        // Under a flood the socket is always readable.
        yield_now().await;
    }
}

async fn serve_tcp(listener: TcpListener, readers: Readers, zone: Arc<Zone>) {
    let mut connections: VecDeque<JoinHandle<()>> = VecDeque::new();
    loop {
        if defers(readers, &zone) {
            sleep(DEFERENCE).await;
        }
        let accepting = if defers(readers, &zone) { Duration::ZERO } else { DEFERENCE };
        let stream = match readers {
            Readers::ThisNode => Ok(port::accept(&listener).await),
            Readers::AllNodes => timeout(accepting, port::accept(&listener)).await,
        };
        let (Ok(mut stream), zone) = (stream, zone.clone()) else { continue };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= CONNECTIONS_MAX {
            connections.pop_front().inspect(JoinHandle::abort);
        }
        connections.push_back(tokio::spawn(async move {
            while let Ok(Some(())) = timeout(EXCHANGE_PATIENCE, exchange(&mut stream, &zone)).await
            {
            }
        }));
    }
}

/// One query and its answer. `None` ends the connection.
async fn exchange(stream: &mut TcpStream, zone: &Zone) -> Option<()> {
    let mut buffer = [0; QUERY_BYTES_MAX];
    let query = buffer.get_mut(..usize::from(stream.read_u16().await.ok()?))?;
    stream.read_exact(query).await.ok()?;
    let reply = contain(pin!(zone.answer(query, Transport::Tcp))).await.ok()??;
    let length = u16::try_from(reply.len()).ok()?.to_be_bytes();
    stream.write_all(&[&length[..], &reply].concat()).await.ok()
}
