//! The [`Network`] over TCP.
//!
//! Two nodes have one link, which carries everything between them. [`discovery`] finds peers and
//! keeps dialling them, [`handshake`] proves who is there, [`peer`] runs a link, and [`frame`] packs
//! whatever is waiting into each write. Every node links to every other that it hears of, which
//! suits a cell of about a hundred, and by a [`detour`] if it must.

mod detour;
mod discovery;
mod frame;
mod handshake;
mod peer;
mod secure;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::RwLock;
use rookery_guard::Keyring;
use rookery_runtime::{
    CallError, Caller, Link, Network, NodeId, NodeInfo, Service, ServiceId, SharedEnv,
};
use tokio::net::TcpListener;

use self::discovery::AddressBook;
use self::handshake::Hello;
use self::peer::Peer;
use crate::env::poll_vital;

pub struct TcpNetwork {
    env: SharedEnv,
    hello: Hello,
    keyring: Keyring,
    book: AddressBook,
    peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    services: RwLock<BTreeMap<ServiceId, Arc<dyn Service>>>,
    /// Never breaks.
    link_to_self: Link,
}

impl TcpNetwork {
    /// `address` is where others reach this node. `seeds` are addresses that are never given up.
    pub fn new(
        env: SharedEnv,
        info: NodeInfo,
        address: String,
        keyring: Keyring,
        seeds: Vec<String>,
    ) -> Arc<TcpNetwork> {
        Arc::new(TcpNetwork {
            env,
            hello: Hello { info, address },
            keyring,
            book: AddressBook::new(seeds),
            peers: RwLock::default(),
            services: RwLock::default(),
            link_to_self: Link::default(),
        })
    }

    /// Starts to make links. It is a step of its own, so that no peer finds a service missing.
    pub fn connect(self: &Arc<Self>, listener: TcpListener, remembered: Vec<String>) {
        self.env.spawn(self.clone().admit_all(listener));
        self.learn([self.book.seeds.clone(), remembered].concat());
    }

    fn peer(&self, node: NodeId) -> Option<Arc<Peer>> {
        self.peers.read().get(&node).cloned()
    }

    fn service(&self, id: ServiceId) -> Option<Arc<dyn Service>> {
        self.services.read().get(&id).cloned()
    }

    async fn call_self(&self, service: ServiceId, request: Bytes) -> Result<Bytes, CallError> {
        let service = self.service(service).ok_or(CallError::NotSent)?;
        let caller = Caller { node: self.me(), link: self.link_to_self.clone() };
        let answer = Box::pin(async move { service.answer(caller, request).await });
        let mut call = InlineCall { env: &self.env, unfinished: Some(answer) };
        let answer = call.unfinished.as_mut().expect("it was put there just now");
        let reply = poll_fn(|context| poll_vital(answer, context)).await;
        call.unfinished = None;
        Ok(reply)
    }
}

/// A call to this very node runs on its caller's task. If the caller gives up, it gets its own.
struct InlineCall<'a> {
    env: &'a SharedEnv,
    unfinished: Option<BoxFuture<'static, Bytes>>,
}

impl Drop for InlineCall<'_> {
    fn drop(&mut self) {
        if let Some(answer) = self.unfinished.take() {
            self.env.spawn(async move { drop(answer.await) });
        }
    }
}

#[async_trait]
impl Network for TcpNetwork {
    fn me(&self) -> NodeId {
        self.hello.info.id
    }

    fn linked(&self) -> Vec<NodeInfo> {
        let mut nodes = vec![self.hello.info.clone()];
        nodes.extend(self.peers.read().values().map(|peer| peer.hello.info.clone()));
        nodes.sort_by_key(|node| node.id);
        nodes
    }

    fn send(&self, to: NodeId, service: ServiceId, message: Bytes) {
        if let Some(peer) = self.peer(to) {
            peer.send(service, message);
        } else if to == self.me()
            && let Some(service) = self.service(service)
        {
            // Not inline: the sender may hold a lock that the receiver takes.
            self.env.spawn(async move { service.receive(to, message) });
        }
    }

    async fn call(
        &self,
        to: NodeId,
        service: ServiceId,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        if to == self.me() {
            return self.call_self(service, request).await;
        }
        let reply = self.peer(to).ok_or(CallError::NotSent)?.call(service, request)?;
        reply.await.unwrap_or(Err(CallError::Lost))
    }

    fn sever(&self, node: NodeId) {
        tracing::warn!(%node, "a message could not be read");
        self.peer(node).inspect(|peer| peer.link.sever());
    }

    fn serve(&self, id: ServiceId, service: Arc<dyn Service>) {
        self.services.write().insert(id, service);
    }
}
