//! Messages and calls between nodes.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// The largest message, request or reply. Anything that may be larger is streamed in pieces.
pub const MESSAGE_BYTES_MAX: usize = 256 << 20;

/// The identity of one disk, drawn at random when a node first finds its directory empty.
///
/// It names the disk rather than the machine because promises are kept on disks: a machine that
/// comes back empty has promised nothing, and must not be taken for the node that did. Never zero.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{:x}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// What a node tells its peers about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// What operators call the machine: its index in a local cluster, else its advertised address.
    /// It outlives the disk, so two ids with one name mean that a disk was replaced.
    pub name: String,
    pub zone: Option<String>,
}

/// Who on the receiving node a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ServiceId {
    /// Consensus, liveness and snapshots.
    Replication,
    /// Creating and moving replicas, at the leader of any partition.
    Membership,
    /// Statements, at the leader of a tenant's partition.
    Backend,
    /// A transaction's work at a partition that is not its anchor, and changes of layout.
    Participant,
    /// One-way notices between a transaction's anchor and its other partitions.
    Coordinator,
    /// Tenants and nodes, at the leader of the directory.
    Directory,
    /// What the control plane asks of any node.
    Agent,
    /// Cancellations, on their way to the node that holds the client's connection.
    Gateway,
    /// What a node has traced of a tenant, on its way to be cut.
    Trace,
    /// Who is greedy and who is modest, and the rations of strained nodes.
    Share,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the node cannot be reached, and the request was not sent")]
    NotSent,
    #[error("the link to the node broke, and the request may or may not have been carried out")]
    Lost,
}

/// One node's view of the others. A node may address itself, which costs no I/O.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    fn me(&self) -> NodeId;

    /// The nodes that this one has a link to at the moment, itself included, in order of id.
    fn linked(&self) -> Vec<NodeInfo>;

    /// Sends a message that may be lost, repeated, delayed or overtaken. Never waits.
    fn send(&self, to: NodeId, service: ServiceId, message: Bytes);

    /// Sends a request at most once and waits for its reply. A link that falls silent for about a
    /// second is broken, so a call to a dead, paused or cut-off node ends without a timer.
    /// Dropping the future abandons the reply; the request still runs to its end.
    async fn call(
        &self,
        to: NodeId,
        service: ServiceId,
        request: Bytes,
    ) -> Result<Bytes, CallError>;

    /// Breaks the link to a node that has sent what cannot be read. That is how both ends know to
    /// let go of whatever the lost request or reply was about. They soon link again.
    fn sever(&self, node: NodeId);

    /// Hands what arrives for `id` to `service`. Until then, calls to it are `NotSent`.
    fn serve(&self, id: ServiceId, service: Arc<dyn Service>);
}

pub type SharedNetwork = Arc<dyn Network>;

#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Answers a [`Network::call`]. Calls run concurrently, in no particular order.
    async fn answer(&self, _caller: Caller, _request: Bytes) -> Bytes {
        Bytes::new()
    }

    /// Takes a [`Network::send`]. It runs on the link's reader, so it must not wait.
    fn receive(&self, _from: NodeId, _message: Bytes) {}
}

#[derive(Clone, Debug)]
pub struct Caller {
    pub node: NodeId,
    /// The link that the request came over. What a service keeps for a caller between requests,
    /// such as an open transaction, it drops when this breaks.
    pub link: Link,
}

/// One unbroken stretch of contact between two nodes. A link that has broken stays broken.
#[derive(Clone, Debug, Default)]
pub struct Link(Arc<LinkState>);

#[derive(Debug, Default)]
struct LinkState {
    broken: AtomicBool,
    breaking: Notify,
}

impl Link {
    pub fn sever(&self) {
        self.0.broken.store(true, Ordering::Release);
        self.0.breaking.notify_waiters();
    }

    pub fn is_broken(&self) -> bool {
        self.0.broken.load(Ordering::Acquire)
    }

    pub async fn broken(&self) {
        let breaking = self.0.breaking.notified();
        if !self.is_broken() {
            breaking.await;
        }
    }
}
