//! The sending end of a routed request: finding a partition's leader by asking.
//!
//! Nothing here has to be right. A node that does not lead says so without having done anything,
//! so the request can be sent on, and it is carried out at most once.

use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use rookery_layout::PartitionId;
use rookery_runtime::{CallError, NodeId, ServiceId};
use rustc_hash::FxHashMap;

use crate::Cluster;
use crate::dispatch::{RequestMode, Verdict};

const ROUTES_MAX: usize = 1 << 17;
/// The pause after asking every likely node in vain doubles between these.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// A replica that has yet to notice that its leader is gone is given this long, this often. Two
/// replicas may notice a pulse and a tick apart, and their clocks need not run alike.
const NAP: Duration = Duration::from_millis(50);
const NAPS_MAX: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RouteError {
    #[error("no leader could be reached, and the request was not carried out")]
    Unavailable,
    #[error("the partition has been destroyed")]
    Gone,
    #[error("the leader was lost, and the request may or may not have been carried out")]
    Lost,
}

/// Where each partition's leader was last found.
#[derive(Default)]
pub(crate) struct Routes {
    leaders: RwLock<FxHashMap<PartitionId, NodeId>>,
    default_hints: OnceLock<Box<Hints>>,
}

type Hints = dyn Fn(PartitionId) -> Vec<NodeId> + Send + Sync;

impl Routes {
    fn get(&self, partition: PartitionId) -> Option<NodeId> {
        self.leaders.read().get(&partition).copied()
    }

    pub fn set(&self, partition: PartitionId, leader: NodeId) {
        let mut routes = self.leaders.write();
        if routes.len() >= ROUTES_MAX {
            routes.clear();
        }
        routes.insert(partition, leader);
    }
}

impl Cluster {
    /// Calls a partition's leader, and says which node that was. `hints` are nodes that probably
    /// hold a replica. The search gives up after `patience`; the request itself may take longer.
    pub fn call(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        id: ServiceId,
        request: Bytes,
        patience: Duration,
    ) -> impl Future<Output = Result<(NodeId, Bytes), RouteError>> {
        self.call_while(partition, hints, id, request, patience, |_| true)
    }

    /// The same. `may_ask` hears of each node before the request goes there, and can end the search.
    pub async fn call_while(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        id: ServiceId,
        request: Bytes,
        patience: Duration,
        may_ask: impl Fn(NodeId) -> bool,
    ) -> Result<(NodeId, Bytes), RouteError> {
        let request = RequestMode::Fresh.seal(partition, request);
        let known = self.routes.get(partition);
        let (mut next, mut asked) = (known, Vec::new());
        let (mut deadline, mut pause, mut naps) = (None, PAUSE_MIN, 0);
        loop {
            let Some(node) = next.take().or_else(|| self.next_to_ask(partition, hints, &asked))
            else {
                let now = self.env.now();
                if now >= *deadline.get_or_insert(now + patience) {
                    return Err(RouteError::Unavailable);
                }
                self.env.sleep(pause).await;
                (next, pause) = (self.routes.get(partition), (pause * 2).min(PAUSE_MAX));
                asked.clear();
                continue;
            };
            if !may_ask(node) {
                return Err(RouteError::Unavailable);
            }
            match self.knock(node, id, request.clone()).await? {
                Verdict::Answered(reply) => {
                    if known != Some(node) {
                        self.routes.set(partition, node);
                    }
                    return Ok((node, reply));
                }
                // It may have obeyed a purge while it was cut off, and have yet to hear that none was made.
                Verdict::Gone
                    if node != self.network.me()
                        && Box::pin(self.was_ever_forgotten(node)).await =>
                {
                    asked.push(node);
                }
                Verdict::Gone => return Err(RouteError::Gone),
                // Asked at once, the next replica would be elected in place of the intended heir.
                Verdict::Elsewhere(Some(leader))
                    if naps < NAPS_MAX && asked.contains(&leader) && !self.is_linked(leader) =>
                {
                    self.env.sleep(NAP).await;
                    (next, naps) = (Some(node), naps + 1);
                }
                Verdict::Elsewhere(leader) => {
                    // A node that was asked before may since have won, so it is asked once more.
                    asked.push(node);
                    next =
                        leader.filter(|leader| asked.iter().filter(|&it| it == leader).count() < 2);
                    deadline.get_or_insert_with(|| self.env.now() + patience);
                }
            }
        }
    }

    /// Calls one node, to continue work that began at the leader there.
    pub async fn call_at(
        &self,
        node: NodeId,
        partition: PartitionId,
        id: ServiceId,
        request: Bytes,
    ) -> Result<Bytes, RouteError> {
        match self.knock(node, id, RequestMode::Continuing.seal(partition, request)).await? {
            Verdict::Answered(reply) => Ok(reply),
            Verdict::Elsewhere(_) => Err(RouteError::Unavailable),
            Verdict::Gone => Err(RouteError::Gone),
        }
    }

    /// Where the partition's leader was last found.
    pub fn likely_leader(&self, partition: PartitionId) -> Option<NodeId> {
        self.routes.get(partition)
    }

    /// Whether this node's next call to the partition's leader begins at its own replica.
    pub fn asks_itself_first(&self, partition: PartitionId) -> bool {
        self.routes.get(partition) == Some(self.network.me())
    }

    /// Makes it begin at the leader instead, if that has taken over from this node. It sends no message, and wakes nothing.
    pub async fn review_route(&self, partition: PartitionId) {
        if self.asks_itself_first(partition)
            && self.leader(partition).is_none()
            && let Some(leader) = self.ask(move |host| host.successor(partition)).await
        {
            self.routes.set(partition, leader);
        }
    }

    /// Makes it begin at its own, so that this replica is elected if the group has no leader by then.
    pub fn ask_itself_first(&self, partition: PartitionId) {
        self.routes.set(partition, self.network.me());
    }

    /// For the calls that bring no hints, as those between a tenant's partitions. Whoever is asked
    /// first leads a group that had no leader, so these decide where a split tenant wakes.
    pub fn set_default_hints(
        &self,
        hints: impl Fn(PartitionId) -> Vec<NodeId> + Send + Sync + 'static,
    ) {
        _ = self.routes.default_hints.set(Box::new(hints));
    }

    pub(crate) async fn knock(
        &self,
        node: NodeId,
        id: ServiceId,
        sealed: Bytes,
    ) -> Result<Verdict, RouteError> {
        match self.network.call(node, id, sealed).await {
            Ok(reply) => Verdict::unseal(reply)
                .ok_or(RouteError::Lost)
                .inspect_err(|_| self.network.sever(node)),
            Err(CallError::NotSent) => Ok(Verdict::Elsewhere(None)),
            Err(CallError::Lost) => {
                self.call_lost.notify_one();
                Err(RouteError::Lost)
            }
        }
    }

    pub fn is_linked(&self, node: NodeId) -> bool {
        self.network.linked_ids().contains(&node)
    }

    /// Every gateway asks in the same order, so they mostly start one election and not several.
    /// The order differs between partitions, so that they do not all elect the same node.
    fn next_to_ask(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        asked: &[NodeId],
    ) -> Option<NodeId> {
        let unasked = |node: &NodeId| !asked.contains(node);
        let anyone = || {
            // The nodes of this cell know nothing of another's partitions.
            if !hints.is_empty() && hints.iter().all(|&node| self.network.is_foreign(node)) {
                return None;
            }
            let mut linked = self.network.linked();
            let turn = partition.0 as usize % linked.len();
            linked.rotate_left(turn);
            linked.iter().map(|node| node.id).find(unasked)
        };
        let by_default = || self.routes.default_hints.get()?(partition).into_iter().find(unasked);
        hints.iter().copied().find(unasked).or_else(by_default).or_else(anyone)
    }
}
