//! From a connection to a link.
//!
//! 1. TLS, in which each end proves that it knows the cluster's secret. Nothing of ours is decoded
//!    before that.
//! 2. Each sends a [`Hello`], which starts with the version of the format.
//! 3. Both nodes may have dialled, so the one with the lower id decides. If it has no link to the
//!    other, it takes this connection as the link, and sends one byte to say so. If not, it hangs up.

use std::io;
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
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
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
                    network
                        .greet(network.credentials.acceptor.accept(connection).await?.into())
                        .await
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
        let mut failure = io::Error::other("the name has no address");
        for resolved in tokio::net::lookup_host(address).await? {
            match timeout(CONNECT_TIMEOUT, TcpStream::connect(resolved)).await {
                Ok(Ok(connection)) => {
                    return timeout(HANDSHAKE_TIMEOUT, self.call_on(connection)).await?;
                }
                Ok(Err(error)) => failure = error,
                Err(elapsed) => failure = elapsed.into(),
            }
        }
        Err(failure)
    }

    async fn call_on(self: &Arc<Self>, connection: TcpStream) -> io::Result<NodeId> {
        connection.set_nodelay(true)?;
        let securing =
            self.credentials.connector.connect(self.credentials.name.clone(), connection);
        let stream = securing.await.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => {
                io::Error::other("it does not have this cluster's secret")
            }
            _ => error,
        })?;
        self.greet(stream.into()).await
    }

    async fn greet(self: &Arc<Self>, mut stream: Stream) -> io::Result<NodeId> {
        let mine = format::encode(&self.hello);
        stream.write_u16(mine.len().try_into().map_err(io::Error::other)?).await?;
        stream.write_all(&mine).await?;
        stream.flush().await?;
        let mut theirs = vec![0; usize::from(stream.read_u16().await?)];
        stream.read_exact(&mut theirs).await?;
        let hello: Hello = format::decode(&theirs).map_err(io::Error::other)?;

        let node = hello.info.id;
        let peer = Arc::new(Peer::new(hello));
        if self.me() < node {
            if Arc::ptr_eq(self.peers.write().entry(node).or_insert_with(|| peer.clone()), &peer) {
                self.env.spawn(self.clone().keep(peer, stream));
            }
        } else if self.me() > node && stream.read_u8().await.is_ok() {
            // The other end has already given up any older link.
            if let Some(older) = self.peers.write().insert(node, peer.clone()) {
                older.link.sever();
            }
            self.env.spawn(self.clone().keep(peer, stream));
        }
        Ok(node)
    }

    /// Runs a link that has been entered in `peers`, and takes it out again at its end.
    async fn keep(self: Arc<Self>, peer: Arc<Peer>, mut stream: Stream) {
        let NodeInfo { id, name, .. } = &peer.hello.info;
        tracing::info!("linked to node {name} ({id})");
        // Of two newcomers, the one that was entered later hears of the other.
        let addresses: Vec<_> =
            self.peers.read().values().map(|it| it.hello.address.clone()).collect();
        peer.tell(Kind::Addresses, format::encode(&addresses).into());
        self.learn(vec![peer.hello.address.clone()]);

        let verdict = if self.me() < *id { stream.write_u8(1).await } else { Ok(()) };
        let error = match verdict {
            Ok(()) => peer.run(&self, stream).await,
            Err(error) => error,
        };
        self.peers.write().retain(|_, entered| !Arc::ptr_eq(entered, &peer));
        peer.close();
        tracing::info!("lost the link to node {name} ({id}): {error}");
    }
}
