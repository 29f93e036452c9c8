//! Messages and calls between nodes.
//!
//! A node has a standing link to each node that is *near*: those of its own cell, and the few that
//! it keeps, or that keep it, because they share a replica. Any other node is *far*. It is dialled
//! when it is called, and the link is closed again once neither end has any use for it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// The largest message, request or reply. Anything that may be larger is streamed in pieces.
pub const MESSAGE_BYTES_MAX: usize = 256 << 20;

/// A link to a far node is closed when it has been of no use for this long.
pub const FAR_IDLE_MAX: Duration = Duration::from_secs(20);

/// How often a node that is linked to so many others tells each that it is well. It would otherwise
/// spend most of its idle time on that. The loss of a link does not wait for this to be noticed.
pub fn heartbeat_interval(peers: usize) -> Duration {
    const LEAST: Duration = Duration::from_millis(200);
    const PEERS_AT_LEAST: usize = 11;
    const PER_FURTHER_PEER: Duration = Duration::from_millis(100);
    const MOST: Duration = Duration::from_secs(10);
    MOST.min(LEAST + PER_FURTHER_PEER * peers.saturating_sub(PEERS_AT_LEAST) as u32)
}

/// About a hundred nodes with a directory of their own. Ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CellId(pub u16);

impl CellId {
    /// The one that `rookery init` founds.
    pub const FIRST: CellId = CellId(0);

    /// Whether nodes of these cells are near each other. One that has no cell yet is near any.
    pub fn are_near(one: Option<CellId>, other: Option<CellId>) -> bool {
        one.zip(other).is_none_or(|(one, other)| one == other)
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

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
    /// Where it listens for other nodes.
    pub address: String,
    /// `None` until it has been given one, which it then has for life.
    pub cell: Option<CellId>,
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
    /// What any node answers for its whole cell.
    Cell,
    /// Taking a backup and loading one, at the leader of a tenant's partition.
    Backup,
    /// What backups ask of any node.
    BackupStore,
    /// What any node knows of a tenant's sessions, locks and statements.
    Survey,
    /// One-way reports of the room on a node's disk.
    Room,
    /// A gateway's consent to a commit.
    Consent,
    /// An order to compare a partition's replicas, at its leader.
    Consistency,
    /// The checksum of a slice of any replica.
    Checksum,
    /// The bytes of a link between two other nodes.
    Tunnel,
    /// The files of a large replica. From format 12.
    Files,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the node cannot be reached, and the request was not sent")]
    NotSent,
    #[error("the link to the node broke, and the request may or may not have been carried out")]
    Lost,
}

/// One node's view of the others. A node may address itself, which costs no I/O.
pub trait Network: Send + Sync + 'static {
    fn me(&self) -> NodeId;

    /// The near nodes that this one has a link to at the moment, itself included, in order of id.
    fn linked(&self) -> Vec<NodeInfo>;

    /// Only their ids, which is much cheaper.
    fn linked_ids(&self) -> Vec<NodeId> {
        self.linked().iter().map(|node| node.id).collect()
    }

    fn cell(&self) -> Option<CellId>;

    /// Whether this node belongs to a cluster, and so links to no other's nodes. One that does not
    /// takes on the cluster of the first peer that has one. A network that has no others says no.
    fn is_in_cluster(&self) -> bool {
        false
    }

    /// Durably makes this node the first of a new cluster, unless it belongs to one.
    fn found_cluster(&self) -> BoxFuture<'_, std::io::Result<()>> {
        Box::pin(async move { Ok(()) })
    }

    /// The links that this node keeps refusing though they prove the secret, each with the reason.
    fn refusals(&self) -> Vec<String> {
        Vec::new()
    }

    /// Makes this node one of `cell`. It finds the others there through any of `mates`.
    fn settle(&self, cell: CellId, mates: &[NodeInfo]);

    /// Says where a node is, so that it can be called even if it is far.
    fn introduce(&self, node: &NodeInfo);

    /// The other node that now answers at the address of `node`, if there is one.
    fn successor_of<'a>(&'a self, node: &'a NodeInfo) -> BoxFuture<'a, Option<NodeInfo>>;

    /// The nodes of other cells that answer at the addresses which this one was told to join.
    fn far_seeds(&self) -> BoxFuture<'_, Vec<NodeInfo>>;

    /// Whether `node` was introduced as one of another cell.
    fn is_foreign(&self, node: NodeId) -> bool;

    /// Makes these nodes near, in place of those that were kept before.
    fn keep(&self, nodes: &[NodeInfo]);

    /// Sends a message that may be lost, repeated, delayed or overtaken. Never waits.
    fn send(&self, to: NodeId, service: ServiceId, message: Bytes);

    /// Sends a request at most once and waits for its reply. A link that falls silent for about a
    /// second is broken, so a call to a dead, paused or cut-off node ends without a timer.
    /// Dropping the future abandons the reply; the request still runs to its end.
    fn call(
        &self,
        to: NodeId,
        service: ServiceId,
        request: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, CallError>>;

    /// Takes back the large requests that were made on this thread's budget, and have yet to leave
    /// in full for `to`. Their calls end as `NotSent`, on a sound link. Says whether there were any.
    fn withdraw_calls(&self, _to: NodeId) -> bool {
        false
    }

    /// Breaks the link to a node that has sent what cannot be read. That is how both ends know to
    /// let go of whatever the lost request or reply was about. They soon link again.
    fn sever(&self, node: NodeId);

    /// Hands what arrives for `id` to `service`. Until then, calls to it are `NotSent`.
    fn serve(&self, id: ServiceId, service: Arc<dyn Service>);
}

pub type SharedNetwork = Arc<dyn Network>;

pub trait Service: Send + Sync + 'static {
    /// Answers a [`Network::call`]. Calls run concurrently, in no particular order.
    fn answer(&self, _caller: Caller, _request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move { Bytes::new() })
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

    /// Counts this and its clones. A service that keeps anything for a caller keeps one.
    pub fn holders(&self) -> usize {
        Arc::strong_count(&self.0)
    }

    pub async fn broken(&self) {
        let breaking = self.0.breaking.notified();
        if !self.is_broken() {
            breaking.await;
        }
    }
}
