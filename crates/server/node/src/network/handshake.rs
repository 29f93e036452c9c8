//! From a connection to a link.
//!
//! 1. TLS, in which each end proves that it knows the cluster's secret. Nothing of ours is decoded
//!    before that.
//! 2. Each sends its [`Formats`] and its [`NodeInfo`], always in the first format, and hangs up unless
//!    both can read what the other requires. A [`Hello`] follows them, which format 1 lacked and passes over.
//!    Each hangs up if that names another cluster. An empty hello asks for a detour.
//!    Last comes the link that is to be resumed, if any. Builds before format 7 lack that too.
//! 3. Both nodes may have dialled, so the one with the lower id decides. If it has no link to the
//!    other, it takes this connection as the link, and sends a [`Verdict`] to say so. If not, it hangs up.

use std::collections::btree_map::Entry;
use std::io;
use std::io::ErrorKind::{ConnectionRefused, Other};
use std::sync::Arc;
use std::time::Duration;

use rookery_auth::{PreAuthLimiter, PreAuthSlot};
use rookery_runtime::format::Formats;
use rookery_runtime::{ClusterId, Network, NodeId, NodeInfo, format};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::either::Either;

use super::TcpNetwork;
use super::admission::check_formats;
use super::peer::Peer;
use super::resumption::{LinkToken, Path};
use super::secure::{self, Secured, Stream};
use crate::sockets::port;

/// Short, so that the kernel's own backing off does not delay a link once a cut has healed.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const SECOND_TRY_TIMEOUT: Duration = Duration::from_millis(300);
const HANDSHAKES_MAX: usize = 1024;

/// How to take a connection that is refused. It mostly means that the node is not running, but a
/// firewall may answer in its place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Refusal {
    AsAbsence,
    AsCut,
    /// As absence, and so is silence. No detour is tried.
    Final,
}

pub(super) enum Verdict {
    /// A new link, with a build that cannot resume one.
    Linked = 1,
    /// A new link. Its token follows.
    Resumable,
    Resumed,
    /// The link has gone on to another connection.
    Late,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    /// `None` from a blank node.
    cluster: Option<ClusterId>,
}

impl TcpNetwork {
    pub(super) async fn admit_all(self: Arc<Self>, listener: TcpListener) {
        let preauth = PreAuthLimiter::new(self.env.clone(), HANDSHAKES_MAX, self.env.random_u64());
        loop {
            let (network, connection) = (self.clone(), port::accept(&listener).await);
            let Ok(caller) = connection.peer_addr() else { continue };
            let visit = preauth.enter(caller.ip());
            self.env.spawn(async move {
                let handshake = timeout(HANDSHAKE_TIMEOUT, network.admit(connection, &visit));
                if let Some(Ok(Err(error))) = visit.host(handshake).await {
                    tracing::debug!(%error, "refused a connection to the node port");
                }
            });
        }
    }

    async fn admit(self: &Arc<Self>, connection: TcpStream, visit: &PreAuthSlot) -> io::Result<()> {
        visit.take_turn().await;
        let mut secured =
            secure::accept(Either::Left(self.latency.to_node(connection)), &self.keyring).await?;
        visit.welcome();
        match self.exchange_hellos(&mut secured.stream, None).await? {
            hello if hello.is_empty() => self.pass_on(secured).await,
            hello => {
                let path = Path { secured, is_detour: false, preface: Vec::new() };
                self.adopt(path, &hello, None).await.map(drop)
            }
        }
    }

    /// Says who is at `address`. There is probably a link to that node afterwards.
    pub async fn dial(self: &Arc<Self>, address: &str) -> io::Result<NodeId> {
        self.dial_taking(address, Refusal::AsAbsence).await
    }

    pub(super) async fn dial_taking(
        self: &Arc<Self>,
        address: &str,
        refusal: Refusal,
    ) -> io::Result<NodeId> {
        self.book.check_dialling(address)?;
        let (secured, is_detour) = match self.open(address).await {
            Ok(direct) => (direct, false),
            // Its machine has answered, so the way is clear.
            Err(error) if error.kind() == Other || refusal == Refusal::Final => {
                return Err(error);
            }
            Err(error) if error.kind() == ConnectionRefused && refusal == Refusal::AsAbsence => {
                return Err(error);
            }
            Err(error) => {
                let detour = match self.open_detour(address).await {
                    Ok(detour) => detour,
                    Err(_) => self.open_tunnel(address).await.ok_or(error)?,
                };
                // More often than not, a detour opens because the whole cut has just healed.
                match timeout(SECOND_TRY_TIMEOUT, self.open(address)).await {
                    Ok(Ok(direct)) => (direct, false),
                    _ => (detour, true),
                }
            }
        };
        timeout(HANDSHAKE_TIMEOUT, self.greet(secured, is_detour, None)).await?
    }

    pub(super) async fn greet(
        self: &Arc<Self>,
        mut secured: Secured,
        is_detour: bool,
        resumed: Option<LinkToken>,
    ) -> io::Result<NodeId> {
        let hello = self.exchange_hellos(&mut secured.stream, resumed).await?;
        self.adopt(Path { secured, is_detour, preface: Vec::new() }, &hello, resumed).await
    }

    /// The newest secret is tried first, so that the link outlasts the older one.
    pub(super) async fn open(&self, address: &str) -> io::Result<Secured> {
        for secret in self.keyring.all().into_iter().rev() {
            let securing =
                secure::connect(Either::Left(self.latency.to_node(reach(address).await?)), secret);
            if let Some(secured) = timeout(HANDSHAKE_TIMEOUT, securing).await?? {
                return Ok(secured);
            }
        }
        Err(io::Error::other("it does not have this cluster's secret"))
    }

    async fn exchange_hellos(
        &self,
        stream: &mut Stream,
        resumed: Option<LinkToken>,
    ) -> io::Result<Vec<u8>> {
        let hello = Hello { cluster: self.cluster_identity.cluster().cloned() };
        let hello = format::encode(&(*self.formats.lock(), &*self.info.read(), hello, resumed));
        send(stream, &hello).await?;
        receive(stream).await
    }

    async fn adopt(
        self: &Arc<Self>,
        mut path: Path,
        hello: &[u8],
        resumed: Option<LinkToken>,
    ) -> io::Result<NodeId> {
        let (theirs, info): (Formats, NodeInfo) =
            format::decode(hello).map_err(io::Error::other)?;
        let checked = self.check_hello(theirs, hello).await;
        checked.inspect_err(|reason| self.refusals.note(&info.name, reason))?;
        self.note_company(std::slice::from_ref(&info.address));
        if info.zone.is_some()
            && info.zone == self.info.read().zone
            && let Either::Left(connection) = path.secured.stream.get_mut().0
        {
            self.latency.note_same_zone(connection);
        }
        let node = info.id;
        let offer = format::decode::<(Formats, NodeInfo, Hello, Option<LinkToken>)>(hello);
        let offer = offer.ok().map(|(.., named)| named);
        if let Some(token) = resumed.or(offer.flatten()) {
            offer.ok_or(io::ErrorKind::Unsupported)?;
            self.adopt_resumed(node, token, path).await?;
        } else if self.me() < node {
            let token = offer.map(|_| LinkToken(rand::random()));
            path.preface.push(token.map_or(Verdict::Linked, |_| Verdict::Resumable) as u8);
            path.preface.extend(token.iter().flat_map(|it| it.0.to_be_bytes()));
            let peer = Arc::new(Peer::new(info, token));
            if let Entry::Vacant(entry) = self.peers.write().entry(node) {
                self.state_cluster(entry.insert(peer.clone()));
                self.start_link(peer, path);
            }
        } else if self.me() > node
            && let Ok(verdict) = path.secured.stream.read_u8().await
        {
            let token = match verdict == Verdict::Resumable as u8 {
                true => Some(LinkToken(path.secured.stream.read_u64().await?)),
                false => None,
            };
            let peer = Arc::new(Peer::new(info, token));
            // The other end has already given up any older link.
            let mut peers = self.peers.write();
            self.state_cluster(&peer);
            if let Some(older) = peers.insert(node, peer.clone()) {
                older.link.sever();
            }
            self.start_link(peer, path);
        }
        Ok(node)
    }

    async fn check_hello(self: &Arc<Self>, theirs: Formats, hello: &[u8]) -> io::Result<()> {
        check_formats(*self.formats.lock(), theirs)?;
        let (_, _, hello): (Formats, NodeInfo, Hello) =
            format::decode(hello).map_err(io::Error::other)?;
        match hello.cluster {
            Some(cluster) => self.meet_cluster(cluster).await,
            None => Ok(()),
        }
    }

    fn start_link(self: &Arc<Self>, peer: Arc<Peer>, path: Path) {
        self.env.spawn_urgently(Box::pin(self.clone().maintain(peer, path)));
    }

    /// Runs a link that has been entered in `peers`, and takes it out again at its end.
    async fn maintain(self: Arc<Self>, peer: Arc<Peer>, path: Path) {
        let NodeInfo { id, name, .. } = &peer.info();
        peer.review(&self);
        let is_news = peer.is_near();
        if is_news {
            tracing::info!(node = %id, name, by_detour = path.is_detour, "linked to a node");
        }

        let error = self.carry(&peer, path).await;
        self.peers.write().retain(|_, entered| !Arc::ptr_eq(entered, &peer));
        peer.close();
        if is_news {
            self.links_lost.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            tracing::info!(node = %id, name, %error, "lost the link to a node");
        }
    }
}

async fn reach(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for resolved in tokio::net::lookup_host(address).await? {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(resolved)).await {
            Ok(Ok(connection)) => return connection.set_nodelay(true).map(|()| connection),
            Ok(Err(error)) => failure = error,
            Err(elapsed) => failure = elapsed.into(),
        }
    }
    Err(failure)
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
