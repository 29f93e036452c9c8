//! From a connection to a link.
//!
//! 1. TLS, in which each end proves that it knows the cluster's secret. Nothing of ours is decoded
//!    before that.
//! 2. Each sends a [`Hello`], which starts with the version of the format. An empty one asks for a
//!    detour.
//! 3. Both nodes may have dialled, so the one with the lower id decides. If it has no link to the
//!    other, it takes this connection as the link, and sends one byte to say so. If not, it hangs up.

use std::io;
use std::io::ErrorKind::{ConnectionRefused, Other};
use std::sync::Arc;
use std::time::Duration;

use rookery_runtime::{Network, NodeId, NodeInfo, format};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use super::TcpNetwork;
use super::frame::Kind;
use super::peer::Peer;
use crate::port;

/// Short, so that the kernel's own backing off does not delay a link once a cut has healed.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const SECOND_TRY_TIMEOUT: Duration = Duration::from_millis(300);
const HANDSHAKES_MAX: usize = 1024;

pub type Stream = TlsStream<TcpStream>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    pub info: NodeInfo,
    /// Where the sender listens.
    pub address: String,
}

impl TcpNetwork {
    pub(super) async fn admit_all(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES_MAX));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let (network, connection) = (self.clone(), port::accept(&listener).await);
            self.env.spawn(async move {
                let handshake = async {
                    let mut stream = network.credentials.acceptor.accept(connection).await?.into();
                    match network.exchange_hellos(&mut stream).await? {
                        hello if hello.is_empty() => network.pass_on(stream).await,
                        hello => network.adopt(stream, &hello, None).await.map(drop),
                    }
                };
                if let Ok(Err(error)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
                    tracing::debug!("refused a connection to the node port: {error}");
                }
                drop(permit);
            });
        }
    }

    /// Says who is at `address`. There is probably a link to that node afterwards.
    pub(super) async fn dial(self: &Arc<Self>, address: &str) -> io::Result<NodeId> {
        let (mut stream, detour_to) = match self.open(address).await {
            Ok(stream) => (stream, None),
            // Its machine has answered, so the way is clear.
            Err(error) if matches!(error.kind(), ConnectionRefused | Other) => return Err(error),
            Err(error) => {
                let detour = self.open_detour(address).await.or(Err(error))?;
                // More often than not, a detour opens because the whole cut has just healed.
                match timeout(SECOND_TRY_TIMEOUT, self.open(address)).await {
                    Ok(Ok(stream)) => (stream, None),
                    _ => (detour, Some(address.into())),
                }
            }
        };
        let greet = async {
            let hello = self.exchange_hellos(&mut stream).await?;
            self.adopt(stream, &hello, detour_to).await
        };
        timeout(HANDSHAKE_TIMEOUT, greet).await?
    }

    pub(super) async fn open(&self, address: &str) -> io::Result<Stream> {
        let mut failure = io::Error::other("the name has no address");
        for resolved in tokio::net::lookup_host(address).await? {
            match timeout(CONNECT_TIMEOUT, TcpStream::connect(resolved)).await {
                Ok(Ok(connection)) => {
                    return timeout(HANDSHAKE_TIMEOUT, self.secure(connection)).await?;
                }
                Ok(Err(error)) => failure = error,
                Err(elapsed) => failure = elapsed.into(),
            }
        }
        Err(failure)
    }

    async fn secure(&self, connection: TcpStream) -> io::Result<Stream> {
        connection.set_nodelay(true)?;
        let securing =
            self.credentials.connector.connect(self.credentials.name.clone(), connection);
        let stream = securing.await.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => {
                io::Error::other("it does not have this cluster's secret")
            }
            _ => error,
        })?;
        Ok(stream.into())
    }

    async fn exchange_hellos(&self, stream: &mut Stream) -> io::Result<Vec<u8>> {
        send(stream, &format::encode(&self.hello)).await?;
        receive(stream).await
    }

    async fn adopt(
        self: &Arc<Self>,
        mut stream: Stream,
        hello: &[u8],
        detour_to: Option<String>,
    ) -> io::Result<NodeId> {
        let hello: Hello = format::decode(hello).map_err(io::Error::other)?;
        let node = hello.info.id;
        let peer = Arc::new(Peer::new(hello));
        if self.me() < node {
            if Arc::ptr_eq(self.peers.write().entry(node).or_insert_with(|| peer.clone()), &peer) {
                self.env.spawn(self.clone().keep(peer, stream, detour_to));
            }
        } else if self.me() > node && stream.read_u8().await.is_ok() {
            // The other end has already given up any older link.
            if let Some(older) = self.peers.write().insert(node, peer.clone()) {
                older.link.sever();
            }
            self.env.spawn(self.clone().keep(peer, stream, detour_to));
        }
        Ok(node)
    }

    /// Runs a link that has been entered in `peers`, and takes it out again at its end.
    async fn keep(self: Arc<Self>, peer: Arc<Peer>, mut stream: Stream, detour_to: Option<String>) {
        let NodeInfo { id, name, .. } = &peer.hello.info;
        let way = if detour_to.is_some() { ", by a detour" } else { "" };
        tracing::info!("linked to node {name} ({id}){way}");
        // Of two newcomers, the one that was entered later hears of the other.
        let addresses: Vec<_> =
            self.peers.read().values().map(|it| it.hello.address.clone()).collect();
        peer.tell(Kind::Addresses, format::encode(&addresses).into());
        self.learn(vec![peer.hello.address.clone()]);

        let verdict = if self.me() < *id { stream.write_u8(1).await } else { Ok(()) };
        let error = match (verdict, detour_to) {
            (Ok(()), None) => peer.run(&self, stream).await,
            (Ok(()), Some(address)) => tokio::select! {
                error = peer.run(&self, stream) => error,
                Err(error) = self.await_direct_way(&address) => error,
            },
            (Err(error), _) => error,
        };
        self.peers.write().retain(|_, entered| !Arc::ptr_eq(entered, &peer));
        peer.close();
        tracing::info!("lost the link to node {name} ({id}): {error}");
    }
}

pub async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_u16(bytes.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(bytes).await?;
    stream.flush().await
}

pub async fn receive(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; usize::from(stream.read_u16().await?)];
    stream.read_exact(&mut bytes).await.map(|_| bytes)
}
