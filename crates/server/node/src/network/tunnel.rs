//! A [`detour`](super::detour) that needs no new connection, since it is carried on the links that there are.
//!
//! It is the last resort, for a node that keeps its old connections and can neither make nor take another.
//! A *tunnel* is a stream of bytes between two peers. Each end sends a piece once the last has been answered,
//! which keeps them in order and bounds what waits. The third node joins two tunnels, and TLS runs through both.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rookery_runtime::format;
use rookery_runtime::{Caller, Service, ServiceId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, WriteHalf};
use tokio::time::timeout;
use tokio_util::either::Either;

use super::TcpNetwork;
use super::handshake::HANDSHAKE_TIMEOUT;
use super::peer::Peer;
use super::secure::{self, Secured};

const PIECE_BYTES_MAX: usize = 256 << 10;

/// Each is answered with whether it was done.
#[derive(Serialize, Deserialize)]
enum TunnelRequest {
    /// To the node at `address`, which is the receiver or one of its peers.
    Open { id: u64, address: String },
    /// An empty one is the last.
    Piece { id: u64, bytes: Vec<u8> },
}

type Inlet = Arc<tokio::sync::Mutex<WriteHalf<DuplexStream>>>;

/// Each ends with its link, or when the link that it carries does.
#[derive(Default)]
pub struct Tunnels(pub(super) Mutex<BTreeMap<u64, Inlet>>);

pub struct TunnelService(pub Weak<TcpNetwork>);

impl Service for TunnelService {
    fn answer(&self, caller: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let done = async {
                let network = self.0.upgrade()?;
                match format::decode(&request).ok()? {
                    TunnelRequest::Open { id, address } => {
                        network.accept_tunnel(network.peer(caller.node)?, id, address).await
                    }
                    TunnelRequest::Piece { id, bytes } => {
                        let inlet = network.tunnels.0.lock().get(&id)?.clone();
                        let mut inlet = inlet.lock().await;
                        match bytes.is_empty() {
                            true => inlet.shutdown().await.ok(),
                            false => inlet.write_all(&bytes).await.ok(),
                        }
                    }
                }
            };
            format::encode(&done.await.is_some()).into()
        })
    }
}

async fn ask(peer: &Peer, request: TunnelRequest) -> Option<()> {
    let reply = peer.call(ServiceId::Tunnel, format::encode(&request).into()).ok()?;
    format::decode::<bool>(&reply.await.ok()?.ok()?).ok()?.then_some(())
}

impl TcpNetwork {
    /// A secure stream that leads to `address`, through any one peer.
    pub(super) async fn open_tunnel(&self, address: &str) -> Option<Secured> {
        let _turn = self.detours_opening.try_acquire().ok()?;
        let peers = Vec::from_iter(self.peers.read().values().cloned());
        let helpers = peers.into_iter().filter(|it| it.info().address != address);
        let helper = helpers.choose(&mut rand::rng())?;
        let open = async {
            for secret in self.keyring.all().into_iter().rev() {
                let tunnel = Either::Right(self.dig(helper.clone(), address.to_owned()).await?);
                if let Some(secured) = secure::connect(tunnel, secret).await.ok()? {
                    return Some(secured);
                }
            }
            None
        };
        timeout(HANDSHAKE_TIMEOUT, open).await.ok()?
    }

    async fn dig(&self, peer: Arc<Peer>, address: String) -> Option<DuplexStream> {
        let id = rand::random();
        let stream = self.start_tunnel(peer.clone(), id);
        ask(&peer, TunnelRequest::Open { id, address }).await.map(|()| stream)
    }

    async fn accept_tunnel(&self, caller: Arc<Peer>, id: u64, address: String) -> Option<()> {
        if self.info.read().address == address {
            let (network, tunnel) = (self.this(), Either::Right(self.start_tunnel(caller, id)));
            let admit = async move {
                network.greet(secure::accept(tunnel, &network.keyring).await?, false, None).await
            };
            self.env.spawn(async move { drop(timeout(HANDSHAKE_TIMEOUT, admit).await) });
            return Some(());
        }
        let called = self.peers.read().values().find(|it| it.info().address == address)?.clone();
        let mut called = self.dig(called, address).await?;
        let mut caller = self.start_tunnel(caller, id);
        self.env.spawn(async move {
            _ = tokio::io::copy_bidirectional(&mut caller, &mut called).await;
        });
        Some(())
    }

    /// Returns this node's end of it.
    fn start_tunnel(&self, peer: Arc<Peer>, id: u64) -> DuplexStream {
        let (own, other) = tokio::io::duplex(PIECE_BYTES_MAX);
        let ((mut outlet, inlet), network) = (tokio::io::split(other), self.this());
        self.tunnels.0.lock().insert(id, Arc::new(inlet.into()));
        self.env.spawn(async move {
            let send = async {
                let mut buffer = vec![0; PIECE_BYTES_MAX];
                loop {
                    let length = outlet.read(&mut buffer).await?;
                    let piece = TunnelRequest::Piece { id, bytes: buffer[..length].to_vec() };
                    if ask(&peer, piece).await.is_none() || length == 0 {
                        return io::Result::Ok(());
                    }
                }
            };
            tokio::select! {
                _ = send => {}
                () = peer.link.broken() => {}
            }
            network.tunnels.0.lock().remove(&id);
        });
        own
    }
}
