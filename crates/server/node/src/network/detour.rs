//! A link by way of a third node, for two that both run and cannot reach each other.
//!
//! Both would go on leading, each with a majority of its own, and a transaction that needs the two
//! would wait for as long as the cut lasted. So a node whose dialling meets silence, or is refused for
//! a while, asks one of its peers to dial instead, and to pass bytes on. Nothing above the link can tell
//! the difference. It is resumed on the direct way as soon as that is open.

use std::io;

use rand::seq::IteratorRandom;
use rookery_auth::PADDING_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::TcpNetwork;
use super::frame::Kind;
use super::handshake::{HANDSHAKE_TIMEOUT, receive, send};
use super::secure::Secured;

/// A detour costs three handshakes. A node that lacks many links is more likely starved, or beside a dead zone.
pub const OPENING_MAX: usize = 4;

impl TcpNetwork {
    /// A secure stream that leads to `address`, through any one peer.
    pub(super) async fn open_detour(&self, address: &str) -> io::Result<Secured> {
        let _turn = self.detours_opening.try_acquire().map_err(io::Error::other)?;
        let peers: Vec<_> = self.peers.read().values().map(|it| it.info().address).collect();
        let helper = peers.into_iter().filter(|it| it != address).choose(&mut rand::rng());
        let Secured { mut stream, secret } =
            self.open(&helper.ok_or(io::ErrorKind::HostUnreachable)?).await?;
        let ask = async {
            send(&mut stream, &[]).await?;
            send(&mut stream, address.as_bytes()).await?;
            let _helpers_hello = receive(&mut stream).await?;
            stream.read_u8().await
        };
        timeout(HANDSHAKE_TIMEOUT, ask).await??;
        Ok(Secured { stream, secret })
    }

    /// Answers a caller that sent an empty hello.
    pub(super) async fn pass_on(&self, caller: Secured) -> io::Result<()> {
        let (Secured { stream: mut caller, secret }, keyring) = (caller, self.keyring.clone());
        let address = String::from_utf8(receive(&mut caller).await?).map_err(io::Error::other)?;
        self.probe_link(&address);
        let mut called = self.open(&address).await?.stream;
        caller.write_u8(1).await?;
        caller.flush().await?;
        // It ends when either end hangs up, as each does when the other falls silent.
        self.env.spawn(async move {
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut caller, &mut called) => {}
                () = keyring.withdrawn(&secret) => {}
            }
        });
        Ok(())
    }

    /// A link outlasts the narrowing of its path for as long as it carries only small frames. It could
    /// keep a node leading to which no detour can be made, so it must pass what a handshake would.
    fn probe_link(&self, address: &str) {
        let peer = self.peers.read().values().find(|it| it.info().address == address).cloned();
        peer.inspect(|peer| peer.tell(Kind::Ping, vec![0; PADDING_BYTES].into()));
    }
}
