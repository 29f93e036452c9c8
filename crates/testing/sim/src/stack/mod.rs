//! What runs on each node, and how clients and operators reach it.

mod cut;
mod kv;

mod sql;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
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
pub trait Stack: Send + Sync {
    /// Starts a node.
    fn assemble(&self, machine: usize, hardware: Hardware) -> Arc<Cluster>;

    /// How many the machines are dealt into. Zero if they have none.
    fn zones(&self) -> usize;

    fn zone(&self, machine: usize) -> Option<String> {
        machine.checked_rem(self.zones()).map(|zone| zone.to_string())
    }

    /// Does what the node does on SIGTERM, short of exiting.
    fn retire<'a>(&'a self, fleet: &'a Fleet, machine: usize) -> BoxFuture<'a, ()>;

    /// Creates the tenants, on a fleet that has just started.
    fn found<'a>(&'a self, fleet: &'a Arc<Fleet>) -> BoxFuture<'a, ()>;

    /// The tenant's, as last heard, whether or not they hold rows. The home is first.
    fn partitions(&self, tenant: usize) -> Vec<PartitionId>;

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session>;

    fn voters<'a>(
        &'a self,
        fleet: &'a Fleet,
        partition: PartitionId,
    ) -> BoxFuture<'a, Option<Vec<NodeId>>>;

    /// Asks that the partition's voters be `voters`, and that `lead` lead them.
    fn reshape<'a>(
        &'a self,
        fleet: &'a Fleet,
        partition: PartitionId,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> BoxFuture<'a, Option<()>>;

    /// Says that a disk is gone for good.
    fn forget<'a>(&'a self, fleet: &'a Fleet, node: NodeId) -> BoxFuture<'a, Option<()>>;

    /// Replaces the replicas on disks that are gone. Succeeds once there are none.
    fn repair<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>>;

    /// At every node, until it restarts.
    #[cfg(test)]
    fn limit_move_batches(&self, rows_max: usize);

    /// Ignored while another split is under way.
    fn order_split(&self, tenant: usize, cut: Cut);

    /// Succeeds once the last split that was ordered is done.
    fn pursue_split<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>>;

    /// Calls off that split, if it still can be. To pursue it is then to order it again.
    fn cancel_split<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()>;

    /// Asserts that a tenant with these rows and this many witnesses can have indexes of these sizes.
    fn check_sizes(&self, sizes: &BTreeMap<IndexId, usize>, rows: &[Row], witnesses: usize);

    /// What only whole nodes can be asked.
    fn operator(&self) -> Option<&dyn Operator> {
        None
    }
}

pub trait Operator: Send + Sync {
    /// A connection through `machine`, for a story that has statements of its own.
    #[cfg(test)]
    fn connect(&self, fleet: &Arc<Fleet>, machine: usize) -> SqlSession;

    fn run_script<'a>(
        &'a self,
        fleet: &'a Arc<Fleet>,
        tenant: usize,
        script: &'a str,
    ) -> BoxFuture<'a, Option<()>>;

    /// Makes some change that no client's statement minds.
    fn change_schema<'a>(
        &'a self,
        fleet: &'a Arc<Fleet>,
        tenant: usize,
    ) -> BoxFuture<'a, Option<()>>;

    /// Gives a unique key to another row between two reads of one transaction, which writes in
    /// between. It panics if they find different rows.
    fn pass_unique_key<'a>(
        &'a self,
        fleet: &'a Arc<Fleet>,
        tenant: usize,
    ) -> BoxFuture<'a, Option<()>>;

    fn set_draining<'a>(
        &'a self,
        fleet: &'a Fleet,
        machine: usize,
        draining: bool,
    ) -> BoxFuture<'a, Option<()>>;

    /// Succeeds if `fleet status` has a node for each machine, and all are up.
    fn check_all_up<'a>(&'a self, fleet: &'a Fleet) -> BoxFuture<'a, Option<()>>;

    /// Has a machine report almost no capacity, so that the autopilot moves tenants off it.
    fn squeeze(&self, machine: usize, is_squeezed: bool);

    fn drop_tenant<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>>;

    /// Orders the tenant to some cell.
    fn change_cell<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()>;

    /// Tries to have two tenants of one name, or one tenant in two cells, and panics if it can.
    fn contest_names<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()>;

    /// Drops whatever that has left.
    fn end_contest<'a>(&'a self, fleet: &'a Fleet) -> BoxFuture<'a, Option<()>>;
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
pub trait Session: Send + Sync {
    /// The machine that later transactions enter by.
    fn enter_by(&mut self, machine: usize);

    fn begin(&mut self, read_only: bool);

    /// That of its last commit, unless a gateway issues them.
    fn token(&self) -> Option<rookery_transaction::CommitToken> {
        None
    }

    fn step<'a>(
        &'a mut self,
        step: &'a Step,
        manner: Manner,
    ) -> BoxFuture<'a, Result<Answer, Failure>>;

    /// Sends all before it waits, if it can. Adds to `answers` those that come before any failure.
    fn pipeline<'a>(
        &'a mut self,
        steps: &'a [Step],
        answers: &'a mut Vec<Answer>,
    ) -> BoxFuture<'a, Result<(), Failure>> {
        Box::pin(async move {
            for step in steps {
                answers.push(self.step(step, Manner::Plain).await?);
            }
            Ok(())
        })
    }

    fn commit(&mut self) -> BoxFuture<'_, Result<(), Failure>>;

    /// One statement that commits by itself.
    fn step_alone<'a>(
        &'a mut self,
        step: &'a Step,
        manner: Manner,
    ) -> BoxFuture<'a, Result<Answer, Failure>>;

    /// Rolls back whatever is open, or hangs up.
    fn abandon(&mut self) -> BoxFuture<'_, ()>;
}
