//! What runs on each node, and how clients and operators reach it.

mod kv;

mod sql;

use std::sync::Arc;

use async_trait::async_trait;
use rookery_cluster::Cluster;
use rookery_history::{Answer, Failure, Step};
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, SharedEnv, SharedNetwork};
use rookery_storage::{Log, Store};

use crate::fleet::Fleet;
use crate::scenario::{Scenario, Workload};

pub use kv::Cut;

pub fn for_scenario(scenario: &Scenario) -> Box<dyn Stack> {
    match scenario.workload {
        Workload::Kv | Workload::Split => Box::new(kv::KvStack::new(scenario)),
        Workload::Sql => Box::new(sql::SqlStack::new(scenario.tenants)),
    }
}

pub struct Hardware {
    pub env: SharedEnv,
    pub network: SharedNetwork,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub newborn: bool,
}

/// Tenants are numbered from zero. What returns an `Option` tries once, and may be called again.
#[async_trait]
pub trait Stack: Send + Sync {
    /// Starts a node.
    fn assemble(&self, machine: usize, hardware: Hardware) -> Arc<Cluster>;

    /// Does what the node does on SIGTERM, short of exiting.
    async fn retire(&self, fleet: &Fleet, machine: usize);

    /// Creates the tenants, on a fleet that has just started.
    async fn found(&self, fleet: &Arc<Fleet>);

    /// All that exist for the tenant, whether or not they hold rows.
    fn partitions(&self, tenant: usize) -> Vec<PartitionId>;

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session>;

    async fn voters(&self, fleet: &Fleet, partition: PartitionId) -> Option<Vec<NodeId>>;

    /// Asks that the partition's voters be `voters`, and that `lead` lead them.
    async fn reshape(
        &self,
        fleet: &Fleet,
        partition: PartitionId,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> Option<()>;

    /// Says that a disk is gone for good.
    async fn forget(&self, fleet: &Fleet, node: NodeId) -> Option<()>;

    /// Replaces the replicas on disks that are gone. Succeeds once there are none.
    async fn repair(&self, fleet: &Fleet, partition: PartitionId) -> Option<()>;

    /// Ignored while another split is under way, and by a stack whose tenants stay whole.
    fn order_split(&self, _tenant: usize, _cut: Cut) {}

    /// Succeeds once the last split that was ordered is done.
    async fn pursue_split(&self, _fleet: &Fleet, _tenant: usize) -> Option<()> {
        Some(())
    }

    /// Succeeds once nothing is open or prepared, and asserts that the partitions then hold these
    /// many rows and witnesses and no strays. It is for a stack that can see inside them.
    async fn check_remains(
        &self,
        _fleet: &Fleet,
        _tenant: usize,
        _counts: [usize; 2],
    ) -> Option<()> {
        Some(())
    }
}

/// One client's way to one tenant. After a failure, or a call that was dropped, comes `abandon`.
#[async_trait]
pub trait Session: Send + Sync {
    /// The machine that later transactions enter by.
    fn enter_by(&mut self, machine: usize);

    fn begin(&mut self, read_only: bool);

    async fn step(&mut self, step: &Step) -> Result<Answer, Failure>;

    async fn commit(&mut self) -> Result<(), Failure>;

    /// One statement that commits by itself.
    async fn step_alone(&mut self, step: &Step) -> Result<Answer, Failure>;

    /// Rolls back whatever is open, or hangs up.
    async fn abandon(&mut self);
}
