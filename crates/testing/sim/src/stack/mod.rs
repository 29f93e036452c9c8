//! What runs on each node, and how clients and operators reach it.

mod cut;
mod kv;

mod sql;

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use rookery_checker::{Answer, Failure, Row, Step};
use rookery_cluster::{Cluster, DiskOrigin};
use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, SharedEnv, SharedNetwork};
use rookery_storage::{Log, Store};

use crate::fleet::Fleet;
use crate::scenario::{Scenario, Workload};

pub use cut::{Cut, Place};
#[cfg(test)]
pub use sql::SqlSession;
pub use sql::scale;

pub fn for_scenario(scenario: &Scenario) -> Box<dyn Stack> {
    match scenario.workload {
        Workload::Kv | Workload::Split | Workload::Skewed => Box::new(kv::KvStack::new(scenario)),
        Workload::Sql | Workload::Garbled | Workload::Cells | Workload::Churn => {
            let stack = sql::SqlStack::new(scenario.tenants, scenario.cell_nodes);
            Box::new(stack.in_zones(scenario.zones).moving_in_small_batches())
        }
    }
}

/// Tenants have few rows, so most machines take very few at a time when they move them.
fn move_batch_rows(machine: usize) -> usize {
    [2, 7, usize::MAX][machine % 3]
}

pub struct Hardware {
    pub env: SharedEnv,
    pub network: SharedNetwork,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub origin: DiskOrigin,
    pub loaded_replicas_max: usize,
}

/// Tenants are numbered from zero. What returns an `Option` tries once, and may be called again.
#[async_trait]
pub trait Stack: Send + Sync {
    /// Starts a node.
    fn assemble(&self, machine: usize, hardware: Hardware) -> Arc<Cluster>;

    /// How many the machines are dealt into. Zero if they have none.
    fn zones(&self) -> usize;

    fn zone(&self, machine: usize) -> Option<String> {
        machine.checked_rem(self.zones()).map(|zone| zone.to_string())
    }

    /// Does what the node does on SIGTERM, short of exiting.
    async fn retire(&self, fleet: &Fleet, machine: usize);

    /// Creates the tenants, on a fleet that has just started.
    async fn found(&self, fleet: &Arc<Fleet>);

    /// The tenant's, as last heard, whether or not they hold rows. The home is first.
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
    async fn repair(&self, fleet: &Fleet, tenant: usize) -> Option<()>;

    /// Ignored while another split is under way.
    fn order_split(&self, tenant: usize, cut: Cut);

    /// Succeeds once the last split that was ordered is done.
    async fn pursue_split(&self, fleet: &Fleet, tenant: usize) -> Option<()>;

    /// Calls off that split, if it still can be. To pursue it is then to order it again.
    async fn cancel_split(&self, fleet: &Fleet, tenant: usize);

    /// Asserts that a tenant with these rows and this many witnesses can have indexes of these sizes.
    fn check_sizes(&self, sizes: &BTreeMap<IndexId, usize>, rows: &[Row], witnesses: usize);

    /// What only whole nodes can be asked.
    fn operator(&self) -> Option<&dyn Operator> {
        None
    }
}

#[async_trait]
pub trait Operator: Send + Sync {
    /// A connection through `machine`, for a story that has statements of its own.
    #[cfg(test)]
    fn connect(&self, fleet: &Arc<Fleet>, machine: usize) -> SqlSession;

    async fn run_script(&self, fleet: &Arc<Fleet>, tenant: usize, script: &str) -> Option<()>;

    /// Makes some change that no client's statement minds.
    async fn change_schema(&self, fleet: &Arc<Fleet>, tenant: usize) -> Option<()>;

    /// Gives a unique key to another row between two reads of one transaction, which writes in
    /// between. It panics if they find different rows.
    async fn pass_unique_key(&self, fleet: &Arc<Fleet>, tenant: usize) -> Option<()>;

    async fn set_draining(&self, fleet: &Fleet, machine: usize, draining: bool) -> Option<()>;

    /// Succeeds if `fleet status` has a node for each machine, and all are up.
    async fn check_all_up(&self, fleet: &Fleet) -> Option<()>;

    /// Has a machine report almost no capacity, so that the autopilot moves tenants off it.
    fn squeeze(&self, machine: usize, is_squeezed: bool);

    async fn drop_tenant(&self, fleet: &Fleet, tenant: usize) -> Option<()>;

    /// Orders the tenant to some cell.
    async fn change_cell(&self, fleet: &Fleet, tenant: usize);

    /// Tries to have two tenants of one name, or one tenant in two cells, and panics if it can.
    async fn contest_names(&self, fleet: &Fleet, tenant: usize);

    /// Drops whatever that has left.
    async fn end_contest(&self, fleet: &Fleet) -> Option<()>;
}

/// One of the ways to put a step, which all mean the same. A session ignores one that does not fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    Plain,
    /// An append that does not ask for the row.
    Blind,
    /// A row is read from the error of an update that fails its CHECK.
    Vetoed,
    /// Rows are found by a column that may have an index.
    Sideways,
    /// Rows are joined to their parents, and their second list is gathered from their children.
    Joined,
}

/// One client's way to one tenant. After a failure, or a call that was dropped, comes `abandon`.
#[async_trait]
pub trait Session: Send + Sync {
    /// The machine that later transactions enter by.
    fn enter_by(&mut self, machine: usize);

    fn begin(&mut self, read_only: bool);

    /// That of its last commit, unless a gateway issues them.
    fn token(&self) -> Option<rookery_transaction::CommitToken> {
        None
    }

    async fn step(&mut self, step: &Step, manner: Manner) -> Result<Answer, Failure>;

    /// Sends all before it waits, if it can. Adds to `answers` those that come before any failure.
    async fn pipeline(&mut self, steps: &[Step], answers: &mut Vec<Answer>) -> Result<(), Failure> {
        for step in steps {
            answers.push(self.step(step, Manner::Plain).await?);
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<(), Failure>;

    /// One statement that commits by itself.
    async fn step_alone(&mut self, step: &Step, manner: Manner) -> Result<Answer, Failure>;

    /// Rolls back whatever is open, or hangs up.
    async fn abandon(&mut self);
}
