//! A link outlives its connection: it is *resumed* on another, as in QUIC's connection migration (RFC 9000, 9).
//!
//! Transactions end with their link, so a link should end only with its peer. Either end dials again when the
//! connection is reset, when it falls silent, or when its detour is no longer needed. Each then says how many bytes it
//! has had, and the other [`replay`](super::replay)s the rest. The failure detector runs on meanwhile.
//!
//! RESUME-1. The dialler names the link by a token that only the two processes know. It never makes a new link.
//! RESUME-2. The end with the lower id decides, and the token then changes. So if both dial, one connection wins.
//! RESUME-3. A peer that has given the link up only hangs up. So the link ends if a few connections in a row bring nothing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_auth::Secret;
use rookery_runtime::{Network, NodeId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use super::TcpNetwork;
use super::handshake::{HANDSHAKE_TIMEOUT, Verdict};
use super::peer::{Peer, Progress};
use super::secure::Secured;

/// The most that this adds to a failover, if the peer was killed. Its machine usually refuses at once.
const RESUMPTION_MAX: Duration = Duration::from_millis(400);
const DIRECT_TRY_PAUSE: Duration = Duration::from_secs(2);
const MUTE_CONNECTIONS_MAX: u32 = 4;

/// Names one link on its present connection.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkToken(pub u64);

/// A connection that has been chosen for a link.
pub struct Path {
    pub secured: Secured,
    /// Whether this end dialled it by way of a third node.
    pub is_detour: bool,
    /// The deciding end's verdict, which has yet to be sent.
    pub preface: Vec<u8>,
}

#[derive(Default)]
pub struct Resumption {
    /// `None` with an earlier build.
    token: Mutex<Option<LinkToken>>,
    next: Mutex<Option<Path>>,
    chosen: Notify,
    pub faltered: Notify,
}

impl Resumption {
    pub fn new(token: Option<LinkToken>) -> Resumption {
        Resumption { token: Mutex::new(token), ..Resumption::default() }
    }

    pub fn token(&self) -> Option<LinkToken> {
        *self.token.lock()
    }

    /// RESUME-2. Returns the path if another has won.
    fn choose(&self, named: LinkToken, path: Path) -> Option<Path> {
        let mut token = self.token.lock();
        if *token != Some(named) {
            return Some(path);
        }
        (*token, *self.next.lock()) = (Some(LinkToken(named.0.wrapping_add(1))), Some(path));
        self.chosen.notify_one();
        None
    }

    async fn next(&self) -> Path {
        loop {
            self.chosen.notified().await;
            if let Some(path) = self.next.lock().take() {
                return path;
            }
        }
    }
}

impl TcpNetwork {
    /// Runs a link on one connection after another, and says why it ended.
    pub(super) async fn carry(self: &Arc<Self>, peer: &Arc<Peer>, mut path: Path) -> io::Error {
        let (mut progress, mut mute_connections) = (Progress::default(), 0);
        loop {
            let received_before = progress.received_bytes();
            let Path { secured: Secured { stream, secret }, is_detour, preface } = path;
            let (_in_use, closed) = oneshot::channel();
            self.env.spawn(self.clone().tend(peer.clone(), secret, is_detour, closed));
            let outcome = tokio::select! {
                biased;
                next = peer.resumption.next() => Ok(next),
                error = peer.run(self, stream, preface, &mut progress) => Err(error),
            };
            let was_mute = progress.received_bytes() == received_before;
            mute_connections = if was_mute { mute_connections + 1 } else { 0 };
            path = match outcome {
                Ok(next) => next,
                Err(error) if mute_connections >= MUTE_CONNECTIONS_MAX => return error, // RESUME-3
                Err(error) => match Box::pin(self.reconnect(peer)).await {
                    Some(next) => next,
                    None => return error,
                },
            };
            let (info, by_detour) = (peer.info(), path.is_detour);
            tracing::info!(node = %info.id, name = info.name, by_detour, "resumed a link");
        }
    }

    async fn reconnect(self: &Arc<Self>, peer: &Peer) -> Option<Path> {
        if !peer.is_worth_resuming() {
            return None;
        }
        let address = peer.info().address;
        let dial = async {
            self.book.check_dialling(&address)?;
            match self.open(&address).await {
                Ok(direct) => self.resume(peer, direct, false).await?,
                Err(_) => self.resume(peer, self.open_detour(&address).await?, true).await?,
            }
            std::future::pending::<io::Result<()>>().await
        };
        tokio::select! {
            biased;
            next = peer.resumption.next() => Some(next),
            () = peer.link.broken() => None,
            _ = timeout(RESUMPTION_MAX, dial) => None,
        }
    }

    /// Looks after one connection until it is `closed`. No attempt is abandoned for that, since it may be the cause.
    async fn tend(
        self: Arc<Self>,
        peer: Arc<Peer>,
        secret: Arc<Secret>,
        is_detour: bool,
        mut closed: oneshot::Receiver<()>,
    ) {
        loop {
            let wants_detour = tokio::select! {
                _ = &mut closed => return,
                // Whoever is at the other end must then prove to know the secret that took its place.
                () = self.keyring.withdrawn(&secret) => return peer.link.sever(),
                () = peer.resumption.faltered.notified() => true,
                () = sleep(DIRECT_TRY_PAUSE), if is_detour => false,
            };
            _ = Box::pin(self.try_path(&peer, wants_detour)).await;
        }
    }

    async fn try_path(self: &Arc<Self>, peer: &Peer, is_detour: bool) -> io::Result<()> {
        let address = peer.info().address;
        self.book.check_dialling(&address)?;
        if !is_detour {
            return self.resume(peer, self.open(&address).await?, false).await;
        }
        let detour = self.open_detour(&address).await?;
        if peer.is_faltering() { self.resume(peer, detour, true).await } else { Ok(()) }
    }

    async fn resume(
        self: &Arc<Self>,
        peer: &Peer,
        secured: Secured,
        is_detour: bool,
    ) -> io::Result<()> {
        let Some(token) = peer.resumption.token() else {
            peer.link.sever();
            return Ok(());
        };
        timeout(HANDSHAKE_TIMEOUT, self.greet(secured, is_detour, Some(token))).await?.map(drop)
    }

    /// Ends a handshake in which either end has named a link. It fails if there is no such link.
    pub(super) async fn adopt_resumed(
        &self,
        node: NodeId,
        token: LinkToken,
        mut path: Path,
    ) -> io::Result<()> {
        let peer = self.peer(node).ok_or(io::ErrorKind::NotConnected)?;
        if self.me() < node {
            path.preface.push(Verdict::Resumed as u8);
            if let Some(mut loser) = peer.resumption.choose(token, path) {
                loser.secured.stream.write_u8(Verdict::Late as u8).await?;
                loser.secured.stream.flush().await?;
            }
        } else if path.secured.stream.read_u8().await? == Verdict::Resumed as u8 {
            peer.resumption.choose(token, path);
        }
        Ok(())
    }
}
