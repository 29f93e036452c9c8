//! Transactions across partitions, and moving rows between them.
//!
//! A transaction runs at the leader of one partition, its *anchor*. In a tenant with one partition
//! that is all there is to it. In a split tenant the anchor routes each read and write by the
//! layout (`split`, `router`, `merge`, `prefetch`) to a `branches` of ordinary local transactions, one at each partition that
//! it touches (`member`, `participant`, `op`). They hold the locks and the writes, so two-phase locking works
//! across partitions as it does within one. What is left is what no one partition can do:
//!
//! - committing at all of them or none, in one round of replication (`commit`);
//! - a consistent snapshot, so that a reader can give way (`snapshot`);
//! - finding deadlocks, and finishing commits whose anchor is gone (`site`, `deadlock`).
//!
//! Rows that are keyed by surrogate ids float, and would need every partition for an insert or for a
//! look at their children. They are spared that by `fresh`, `key_map` and `parents`. SKIP LOCKED `claims` them where they lie.
//! A header that is inserted first follows the rest of its transaction by an `adoption`.
//!
//! Rows that change partitions are built anew from a cut and the logs, and then handed over (`repartition`).
//!
//! Left out: a transaction keeps the anchor of its first row that is no copy, so a later statement
//! whose rows lie elsewhere pays a round trip for each read. And only the anchor borrows hot rows.

mod backlog;
mod contention;
mod counts;
mod export;
mod import;
mod repartition;
mod report;
mod route;
mod sequence;
mod size;
mod tenant;
mod two_phase;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use rookery_admission::Shares;
use rookery_cluster::{Cluster, RouteError};
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_runtime::panic::Mutex;
use rookery_runtime::{NodeId, ServiceId, SharedEnv, format};
use rookery_transaction::{GlobalTxnId, unless_moved};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;

pub use backlog::{StreamCut, StreamSnapshot};
pub use contention::{SerialLock, SerialReach};
pub use export::{Export, Inventory};
pub use repartition::leader_asks::NEEDS_UPGRADE;
pub use repartition::relayout::Progress;
pub use report::{PartitionReport, Report};
pub use route::adoption::{NewRow, Parcel};
pub use route::made_rows::MadeRows;
pub use sequence::Draws;
pub use tenant::{Begun, Redirect, TenantTransaction};
pub use two_phase::deadlock::AdvisoryWaitEdge;
use two_phase::participant::{Notice, Request};

/// How long a request looks for a partition's leader.
const SEARCH_MAX: Duration = Duration::from_secs(5);
/// A request follows so many leaders that hand over before they have answered it.
const SUCCESSORS_MAX: usize = 64;
/// Before a question is put again, if its leader has handed over without answering it.
const HEIR_PAUSE: Duration = Duration::from_millis(2);

/// One node's part in all transactions across partitions.
pub struct Coordinator {
    cluster: Arc<Cluster>,
    env: SharedEnv,
    /// By partition and term. Those of former leaders stay for as long as they have readers.
    sites: Mutex<BTreeMap<(PartitionId, u64), Arc<two_phase::site::CoordinatorState>>>,
    /// The split transactions that are anchored on this node.
    anchored: Mutex<FxHashMap<GlobalTxnId, Weak<two_phase::snapshot::SharedBranches>>>,
    evaluator: OnceLock<kv::Evaluator>,
    shares: OnceLock<Arc<Shares>>,
    requests: counts::RequestCounts,
    key_map_memory: route::key_map::KeyMapMemory,
    batch_rows_max: AtomicUsize,
    moves_in_any_format: AtomicBool,
    builds: repartition::builder::Builds,
    pins: repartition::replicas::Pins,
}

impl Coordinator {
    pub fn start(cluster: &Arc<Cluster>) -> Arc<Coordinator> {
        let (env, (sites, anchored, evaluator, shares)) =
            (cluster.env().clone(), Default::default());
        let coordinator = Arc::new(Coordinator {
            cluster: cluster.clone(),
            env,
            sites,
            anchored,
            evaluator,
            shares,
            requests: Default::default(),
            key_map_memory: route::key_map::KeyMapMemory::new(),
            batch_rows_max: usize::MAX.into(),
            moves_in_any_format: false.into(),
            builds: Default::default(),
            pins: Default::default(),
        });
        cluster.reach_leaders_by(coordinator.clone());
        let service = Arc::new(two_phase::participant::Services(coordinator.clone()));
        cluster.serve(ServiceId::Participant, service.clone());
        cluster.network().serve(ServiceId::Coordinator, service);
        coordinator
    }

    /// Says who runs the fragments that scans bring along, which this crate cannot read.
    pub fn evaluate_with(&self, evaluator: kv::Evaluator) {
        self.evaluator.get_or_init(|| evaluator);
    }

    /// The one in force.
    pub fn format(&self) -> format::Format {
        self.cluster.format()
    }

    /// Has the work of transactions that are anchored elsewhere charged to their tenants here.
    pub fn pace_with(&self, shares: Arc<Shares>) {
        self.shares.get_or_init(|| shares);
    }

    /// The requests that this node has had from other partitions since it started, by kind.
    pub fn requests(&self) -> Vec<(&'static str, u64)> {
        self.requests.read()
    }

    /// Asks a partition's leader, and says which node that was.
    async fn locate<T: DeserializeOwned>(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        request: &Request,
        patience: Duration,
    ) -> Result<(NodeId, kv::Result<T>), RouteError> {
        for _ in 0..SUCCESSORS_MAX {
            let request = format::encode(request).into();
            let (node, reply) = self
                .cluster
                .call(partition, hints, ServiceId::Participant, request, patience)
                .await?;
            if let Some(answer) = unless_moved(decode_reply(&reply)?).transpose() {
                return Ok((node, answer));
            }
        }
        Err(RouteError::Unavailable)
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        partition: PartitionId,
        request: &Request,
    ) -> kv::Result<T> {
        let give_up = self.env.now() + SEARCH_MAX;
        loop {
            let located = self.locate(partition, &[], request, SEARCH_MAX).await;
            match located.map_err(|_| kv::Error::LeaderLost)?.1 {
                Err(kv::Error::LeaderLost)
                    if request.is_of_a_reader() && self.env.now() < give_up =>
                {
                    self.env.sleep(HEIR_PAUSE).await;
                }
                answer => return answer,
            }
        }
    }

    /// Asks the node at which a transaction has joined the partition.
    async fn ask_at<T: DeserializeOwned>(
        &self,
        node: NodeId,
        partition: PartitionId,
        request: &Request,
    ) -> Result<kv::Result<T>, RouteError> {
        let request = format::encode(request).into();
        decode_reply(&self.cluster.call_at(node, partition, ServiceId::Participant, request).await?)
    }

    fn notify(&self, node: NodeId, notice: &Notice) {
        self.cluster.network().send(node, ServiceId::Coordinator, format::encode(notice).into());
    }

    fn anchored_here(
        &self,
        owner: GlobalTxnId,
    ) -> Option<Arc<two_phase::snapshot::SharedBranches>> {
        self.anchored.lock().get(&owner)?.upgrade()
    }

    fn me(&self) -> NodeId {
        self.cluster.network().me()
    }
}

fn decode_reply<T: DeserializeOwned>(reply: &Bytes) -> Result<kv::Result<T>, RouteError> {
    format::decode(reply).map_err(|_| RouteError::Lost)
}
