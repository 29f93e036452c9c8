//! The [`Network`] over TCP.
//!
//! Two nodes have one link, which carries everything between them. [`discovery`] finds peers and
//! keeps dialling them, [`handshake`] proves who is there, [`peer`] runs a link, and [`frame`] packs
//! whatever is waiting into each write. Every node links to every other of its cell, by a [`detour`]
//! or a [`tunnel`] if it must, and to those that are [`far`] while it has a use for them. By [`resumption`] a link
//! outlives its connection.

mod admission;
mod detour;
mod discovery;
mod failure_detector;
mod far;
mod frame;
mod handshake;
mod peer;
mod replay;
mod resumption;
mod secure;
#[cfg(test)]
mod tests;
mod tunnel;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::{Mutex, RwLock};
use rookery_auth::Keyring;
use rookery_runtime::format::Formats;
use rookery_runtime::{
    CallError, Caller, CellId, ClusterId, Link, Network, NodeId, NodeInfo, Service, ServiceId,
    SharedEnv,
};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use self::admission::Refusals;
use self::discovery::AddressBook;
pub use self::discovery::Addresses;
use self::failure_detector::FalseAlarms;
use self::far::Far;
use self::peer::Peer;
use self::tunnel::{TunnelService, Tunnels};
use crate::disk::cluster_identity::ClusterIdentity;
use crate::env::poll_vital;
use crate::latency::Latency;

pub struct TcpNetwork {
    env: SharedEnv,
    id: NodeId,
    info: RwLock<NodeInfo>,
    formats: Arc<Mutex<Formats>>,
    pub cluster_identity: ClusterIdentity,
    /// Held while the node joins a cluster.
    joining: Mutex<()>,
    refusals: Refusals,
    keyring: Keyring,
    latency: Latency,
    book: AddressBook,
    far: Far,
    this: Weak<TcpNetwork>,
    peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    services: RwLock<BTreeMap<ServiceId, Arc<dyn Service>>>,
    links_lost: AtomicU64,
    false_alarms: FalseAlarms,
    detours_opening: Semaphore,
    tunnels: Tunnels,
    /// By a peer, since the last tick of the [`failure_detector`].
    is_alerted: AtomicBool,
    /// Never breaks.
    link_to_self: Link,
}

impl TcpNetwork {
    /// `seeds` are addresses that are never given up.
    pub fn new(
        env: SharedEnv,
        info: NodeInfo,
        formats: Arc<Mutex<Formats>>,
        cluster_identity: ClusterIdentity,
        keyring: Keyring,
        seeds: Vec<String>,
        latency: Latency,
    ) -> Arc<TcpNetwork> {
        Arc::new_cyclic(|this| TcpNetwork {
            env,
            id: info.id,
            info: RwLock::new(info),
            far: Far::default(),
            this: this.clone(),
            formats,
            cluster_identity,
            joining: Mutex::default(),
            refusals: Refusals::default(),
            keyring,
            latency,
            book: AddressBook::new(seeds),
            peers: RwLock::default(),
            services: RwLock::default(),
            links_lost: AtomicU64::new(0),
            false_alarms: FalseAlarms::default(),
            detours_opening: Semaphore::new(detour::OPENING_MAX),
            tunnels: Tunnels::default(),
            is_alerted: AtomicBool::new(false),
            link_to_self: Link::default(),
        })
    }

    /// Starts to make links. It is a step of its own, so that no peer finds a service missing.
    pub fn connect(self: &Arc<Self>, listener: TcpListener, remembered: Addresses) {
        self.serve(ServiceId::Tunnel, Arc::new(TunnelService(self.this.clone())));
        self.open_book(remembered);
        self.env.spawn(self.clone().admit_all(listener));
        self.env.spawn(self.clone().watch_links());
    }

    /// Sends a message over every link there is, near or far. One that is locked comes last, since a thread
    /// that has crashed may hold that.
    pub fn broadcast(&self, service: ServiceId, message: &Bytes) {
        let mut peers = Vec::from_iter(self.peers.read_recursive().values().cloned());
        peers.sort_by_cached_key(|peer| peer.is_locked());
        peers.iter().for_each(|peer| peer.send(service, message.clone()));
    }

    /// [`TcpNetwork::broadcast`], which blocks until every peer has answered or is lost.
    pub fn broadcast_and_wait(&self, service: ServiceId, message: &Bytes) {
        self.broadcast(service, message);
        let peers = Vec::from_iter(self.peers.read().values().cloned());
        let answers = peers.iter().flat_map(|peer| peer.call(service, message.clone()));
        futures::executor::block_on(futures::future::join_all(answers));
    }

    fn this(&self) -> Arc<TcpNetwork> {
        self.this.upgrade().expect("a network is only ever used through its Arc")
    }

    /// Has every link look again at how near its two ends are.
    fn review_links(&self) {
        let (network, peers) = (self.this(), Vec::from_iter(self.peers.read().values().cloned()));
        peers.iter().for_each(|peer| peer.review(&network));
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

impl Network for TcpNetwork {
    fn me(&self) -> NodeId {
        self.id
    }

    fn linked(&self) -> Vec<NodeInfo> {
        let mut nodes = vec![self.info.read().clone()];
        nodes.extend(self.peers.read().values().filter(|it| it.is_near()).map(|it| it.info()));
        nodes.sort_by_key(|node| node.id);
        nodes
    }

    fn linked_ids(&self) -> Vec<NodeId> {
        let mut ids =
            Vec::from_iter(self.peers.read().iter().filter(|it| it.1.is_near()).map(|it| *it.0));
        ids.insert(ids.partition_point(|&id| id < self.id), self.id);
        ids
    }

    fn cell(&self) -> Option<CellId> {
        self.info.read().cell
    }

    fn is_in_cluster(&self) -> bool {
        self.cluster_identity.cluster().is_some()
    }

    fn found_cluster(&self) -> BoxFuture<'_, std::io::Result<()>> {
        Box::pin(async move { self.this().join_cluster(ClusterId::Drawn(rand::random())).await })
    }

    fn refusals(&self) -> Vec<String> {
        self.refusals.list()
    }

    fn settle(&self, cell: CellId, mates: &[NodeInfo]) {
        self.info.write().cell = Some(cell);
        self.this().learn(mates.iter().map(|mate| mate.address.clone()).collect());
        self.review_links();
    }

    fn introduce(&self, node: &NodeInfo) {
        if node.id != self.id && (node.cell.is_none() || node.cell != self.cell()) {
            self.far.note(node);
        }
    }

    fn successor_of<'a>(&'a self, node: &'a NodeInfo) -> BoxFuture<'a, Option<NodeInfo>> {
        Box::pin(async move { self.this().find_successor(node).await })
    }

    fn far_seeds(&self) -> BoxFuture<'_, Vec<NodeInfo>> {
        Box::pin(async move { self.this().find_far_seeds().await })
    }

    fn is_foreign(&self, node: NodeId) -> bool {
        // It may have been introduced before this node had joined the same cell.
        self.far.cell_of(node).is_some_and(|cell| Some(cell) != self.cell())
    }

    fn keep(&self, nodes: &[NodeInfo]) {
        if self.this().replace_kept(nodes) {
            self.review_links();
        }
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

    fn call(
        &self,
        to: NodeId,
        service: ServiceId,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move {
            if to == self.me() {
                return self.call_self(service, request).await;
            }
            let peer = match self.peer(to) {
                Some(peer) => peer,
                None => Box::pin(self.this().reach(to)).await.ok_or(CallError::NotSent)?,
            };
            let reply = peer.call(service, request)?;
            reply.await.unwrap_or(Err(CallError::Lost))
        })
    }

    fn withdraw_calls(&self, to: NodeId) -> bool {
        self.peer(to).is_some_and(|peer| peer.withdraw_calls())
    }

    fn sever(&self, node: NodeId) {
        tracing::warn!(%node, "a message could not be read");
        self.peer(node).inspect(|peer| peer.link.sever());
    }

    fn serve(&self, id: ServiceId, service: Arc<dyn Service>) {
        self.services.write().insert(id, service);
    }
}
