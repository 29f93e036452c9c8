//! What runs on each node, and how clients and operators reach it.

mod kv;
mod kv_service;
mod sql;
mod sql_session;

use std::sync::Arc;

use async_trait::async_trait;
use rookery_cluster::Cluster;
use rookery_history::{Answer, Failure, Step};
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, SharedEnv, SharedNetwork};
use rookery_storage::{Log, Store};

use crate::fleet::Fleet;
use crate::scenario::{Scenario, Workload};

pub fn for_scenario(scenario: &Scenario) -> Box<dyn Stack> {
    match scenario.workload {
        Workload::Kv => Box::new(kv::KvStack::new(scenario)),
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

    fn partition(&self, tenant: usize) -> PartitionId;

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session>;

    async fn voters(&self, fleet: &Fleet, tenant: usize) -> Option<Vec<NodeId>>;

    /// Asks that the tenant's voters be `voters`, and that `lead` lead them.
    async fn reshape(
        &self,
        fleet: &Fleet,
        tenant: usize,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> Option<()>;

    /// Says that a disk is gone for good.
    async fn forget(&self, fleet: &Fleet, node: NodeId) -> Option<()>;

    /// Replaces the tenant's replicas on disks that are gone. Succeeds once there are none.
    async fn repair(&self, fleet: &Fleet, tenant: usize) -> Option<()>;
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
