//! The ports on which a node meets customers.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use anyhow::Result;
use axum::serve::Listener;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use ppp::v2;
use rookery_auth::{AddressScope, Origin};
use rookery_budget::prefetch::{PrefetchList, Recording};
use rookery_control::api::AddressRange;
use rookery_runtime::panic::contain;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::env::poll_vital;
use crate::latency::Latency;
use crate::sockets::api::Api;
use crate::sockets::guard::{Guard, GuardedPort};
use crate::sockets::port::{self, Port};
use crate::threads::express::LANE;
use crate::{Node, Plaintext};

const PROXY_HEAD_BYTES: usize = 16;
const PROXY_PATIENCE: Duration = Duration::from_secs(5);

pub struct Listeners {
    pub sql: Port,
    pub api: Port,
}

/// Which kind of port a client has come to.
#[derive(Clone)]
pub enum Door {
    Own,
    Guarded(Arc<Guard>),
    Shared,
}

/// What stands behind the doors, a node's own and the shared ones alike.
pub struct Acceptor {
    pub node: Arc<Node>,
    pub api: Api,
    pub plaintext: Plaintext,
    pub proxies: Vec<AddressRange>,
    pub latency: Latency,
}

impl Listeners {
    /// Dropping this closes the ports, and leaves the connections that they accepted.
    pub async fn serve(self, reception: Arc<Acceptor>) -> Result<Infallible> {
        let (sql, api) = (self.sql, self.api.open()?);
        // Without names, a client that lost its connection might have nowhere else to go.
        Ok(match reception.node.control.names {
            Some(_) => {
                let sql = GuardedPort::open(sql)?;
                let door = Door::Guarded(sql.guard.clone());
                reception.serve(sql, api, door).await
            }
            None => reception.serve(sql.open()?, api, Door::Own).await,
        })
    }
}

impl Acceptor {
    /// A panic in one of its tasks ends a connection, not the process.
    pub async fn serve(
        self: Arc<Self>,
        mut sql: impl Listener<Io = TcpStream>,
        mut api: impl Listener<Io = TcpStream>,
        door: Door,
    ) -> Infallible {
        // Bounded by the number of sockets that the process may have.
        let (arrivals, queue) = mpsc::unbounded_channel();
        let (env, reception) = (self.node.cluster.env().clone(), self.clone());
        let serve = move |stream| reception.clone().serve_sql(stream, door.clone());
        self.node.cluster.env().spawn(usher(queue, serve, move |task| env.spawn_boxed(task)));
        loop {
            tokio::select! {
                (stream, _) = sql.accept() => {
                    drop(stream.into_std().map(|it| LANE.admit(|| arrivals.send(it))))
                }
                (stream, _) = api.accept() => drop(tokio::spawn(self.clone().serve_api(stream))),
            }
        }
    }

    async fn serve_sql(self: Arc<Self>, mut stream: TcpStream, door: Door) {
        let was_reset = if let Door::Guarded(guard) = &door { Some(guard.watch()) } else { None };
        if let Some(mut origin) = self.origin(&mut stream, self.plaintext.sql).await {
            origin.is_balanced |= matches!(door, Door::Shared);
            let socket = stream.as_raw_fd();
            // SAFETY: the gateway calls this only while it has the stream.
            #[allow(unsafe_code)]
            let tune =
                move |settings| port::tune(unsafe { BorrowedFd::borrow_raw(socket) }, settings);
            self.node
                .gateway
                .clone()
                .serve(self.latency.to_client(stream), origin, tune, was_reset)
                .await;
        } else {
            port::hang_up(&stream);
        }
    }

    async fn serve_api(self: Arc<Self>, mut stream: TcpStream) {
        let served = pin!(async {
            if let Some(origin) = self.origin(&mut stream, self.plaintext.api).await {
                self.api.serve(stream, origin, &self.latency).await;
            }
        });
        _ = contain(served).await;
    }

    async fn origin(&self, stream: &mut TcpStream, plaintext: AddressScope) -> Option<Origin> {
        let here = stream.local_addr().ok()?.ip();
        let last_hop = plaintext.exempting(stream.peer_addr().ok()?.ip(), here);
        if !self.proxies.iter().any(|it| it.contains(last_hop.address)) {
            return Some(last_hop);
        }
        let client = timeout(PROXY_PATIENCE, proxied_client(stream)).await.ok()?.ok()?;
        let client = plaintext.exempting(client.unwrap_or(last_hop.address), here);
        let needs_tls = client.needs_tls || last_hop.needs_tls;
        Some(Origin { needs_tls, is_balanced: true, ..client })
    }
}

/// Takes sockets into the workers' care. Each connection gets its first turn here, in order of
/// arrival, or the lobby would take a newcomer for its oldest stranger.
async fn usher<F: Future<Output = ()> + Send + 'static>(
    mut queue: mpsc::UnboundedReceiver<std::net::TcpStream>,
    serve: impl Fn(TcpStream) -> F + Clone + Send + 'static,
    mut spawn: impl FnMut(BoxFuture<'static, ()>),
) {
    while let Some(stream) = queue.recv().await {
        let (mut recording, registration) = (Recording::default(), PrefetchList::<1>::default());
        let Ok(stream) = recording.during(|| TcpStream::from_std(stream)) else { continue };
        registration.fill(recording.lines());
        let serve = serve.clone();
        // All of it is one block, since each further one would cost every message a miss in the cache.
        let connection = async move {
            let served = pin!(serve(stream));
            let (mut contained, mut pass) = (contain(served), LANE.pass());
            let poll = |context: &mut Context<'_>| {
                registration.prefetch_to_write();
                pass.poll(context, |it| contained.poll_unpin(it).map(drop))
            };
            poll_fn(poll).await
        };
        let mut connection = connection.boxed();
        if futures::poll!(poll_fn(|context| poll_vital(&mut connection, context))).is_pending() {
            LANE.admit(|| spawn(connection));
        }
    }
}

/// Reads a header of the PROXY protocol, version 2, if one is there. No other protocol that a node
/// speaks begins with the same byte.
async fn proxied_client(stream: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let mut bytes = vec![0; PROXY_HEAD_BYTES];
    stream.peek(&mut bytes[..1]).await?;
    if bytes[0] != v2::PROTOCOL_PREFIX[0] {
        return Ok(None);
    }
    stream.read_exact(&mut bytes).await?;
    let rest_bytes = u16::from_be_bytes(*bytes.last_chunk().expect("the head ends in a length"));
    stream.take(rest_bytes.into()).read_to_end(&mut bytes).await?;
    Ok(match v2::Header::try_from(&bytes[..]).map_err(io::Error::other)?.addresses {
        v2::Addresses::IPv4(ends) => Some(ends.source_address.into()),
        v2::Addresses::IPv6(ends) => Some(ends.source_address.into()),
        v2::Addresses::Unspecified | v2::Addresses::Unix(_) => None,
    })
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::net::TcpListener;

    use super::*;

    /// An idle worker can run a late task ahead of those that wait at a busy one.
    #[tokio::test]
    async fn connections_begin_in_order_of_arrival_though_their_tasks_run_in_reverse() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (arrivals, queue) = mpsc::unbounded_channel();
        let mut clients = Vec::new();
        for _ in 0..3 {
            clients.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            arrivals.send(listener.accept().await.unwrap().0.into_std().unwrap()).unwrap();
        }
        drop(arrivals);
        let ((preauth, entered), mut tasks) = (std::sync::mpsc::channel(), Vec::new());
        let serve = move |stream: TcpStream| {
            let preauth = preauth.clone();
            async move {
                preauth.send(stream.peer_addr().unwrap()).unwrap();
                pending().await
            }
        };
        usher(queue, serve, |task| tasks.push(task)).await;
        tasks.into_iter().rev().for_each(|task| _ = task.now_or_never());
        let arrived = Vec::from_iter(clients.iter().map(|it| it.local_addr().unwrap()));
        assert_eq!(Vec::from_iter(entered.try_iter()), arrived);
    }
}
