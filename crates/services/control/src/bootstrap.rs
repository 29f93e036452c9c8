//! `rookery init`: founding the directory, once.
//!
//! There is no directory yet to agree in, so the nodes agree by unanimity.
//!
//! F1. Every node in the founder's `--join` list takes part. So a node with an empty disk founds
//!     nothing while those that might remember the cluster are away.
//! F2. If any node holds or has heard from a directory, there is one.
//! F3. Before the directory is created, every node durably pledges itself to its voters, and never
//!     to others. A founding that was cut short is finished on the same voters.
//! F4. The linked node with the lowest id does the founding, one attempt at a time, so of two
//!     racing calls the second is told that it came second.
//! F5. The cluster's id is drawn after the pledges, and before anything else is stored. So a node that has
//!     one, though nobody is pledged, has it from a cluster that exists elsewhere.

use std::time::Duration;

use rookery_layout::PartitionId;
use rookery_runtime::{CellId, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::cells::{CellAssignment, CellRequest};
use crate::directory::RootRequest;
use crate::node::agent::{self, Agent, Request};
use crate::node::local_state::{Keyspace, LocalState};
use crate::placement::{Fleet, Health};
use crate::record::Member;
use crate::{Control, Error, Result, directory};

/// For nodes that were started a moment before `init` was run.
const SEED_PATIENCE: Duration = Duration::from_secs(10);
const SEED_PAUSE: Duration = Duration::from_millis(20);
const STEP_PATIENCE: Duration = Duration::from_secs(10);
const FOUNDING_PATIENCE: Duration = Duration::from_secs(40);

pub struct Bootstrapper {
    absent_seeds: Box<dyn Fn() -> Vec<String> + Send + Sync>,
    pledge: Mutex<Option<Vec<NodeId>>>,
    bootstrap: Mutex<()>,
}

/// What a node knows of a directory.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Knowledge {
    Nothing,
    Pledged(Vec<NodeId>),
    Founded,
}

impl Bootstrapper {
    pub fn new(
        local_state: &LocalState,
        absent_seeds: Box<dyn Fn() -> Vec<String> + Send + Sync>,
    ) -> rookery_storage::Result<Bootstrapper> {
        let pledge = Mutex::new(local_state.load(Keyspace::Pledge)?.pop());
        Ok(Bootstrapper { absent_seeds, pledge, bootstrap: Mutex::new(()) })
    }
}

impl Control {
    /// Founds the directory on up to three nodes, registers those that fit in its cell, and puts the
    /// newest format in force.
    pub async fn init(&self) -> Result<()> {
        let nodes = self.agent.assemble().await?;
        agent::ask::<()>(&self.cluster, &nodes[0], &Request::Found, FOUNDING_PATIENCE).await?;
        if self.agent.machine.formats().newest > self.cluster.format()
            && let Err(error) = self.upgrade().await
        {
            tracing::warn!(%error, "the cluster starts in an older format; run `rookery fleet upgrade`");
        }
        Ok(())
    }
}

impl Agent {
    pub async fn knowledge(&self) -> Knowledge {
        let hosts_it = self.cluster.hosted().await.into_iter().any(PartitionId::is_directory);
        if hosts_it || !self.roster().is_empty() || !self.is_alone() {
            return Knowledge::Founded;
        }
        self.founder.pledge.lock().await.clone().map_or(Knowledge::Nothing, Knowledge::Pledged)
    }

    pub async fn pledge(&self, voters: Vec<NodeId>) -> Result<()> {
        self.await_contact(&voters).await?;
        let mut pledge = self.founder.pledge.lock().await;
        if pledge.as_ref().is_some_and(|pledged| *pledged != voters) {
            return Err(already_founded());
        }
        self.local_state.keep(Keyspace::Pledge, &voters).await?;
        if pledge.insert(voters).contains(&self.cluster.network().me()) {
            self.settle(CellAssignment::in_first_cell(Vec::new())).await?;
        }
        Ok(())
    }

    /// A link is up a moment before replication uses it, and a founding is announced only once.
    pub async fn await_contact(&self, nodes: &[NodeId]) -> Result<()> {
        let env = self.cluster.env();
        let is_in_contact = |alive: Vec<NodeId>| nodes.iter().all(|node| alive.contains(node));
        let contact = async {
            while !is_in_contact(self.cluster.status().await.alive) {
                env.sleep(SEED_PAUSE).await;
            }
        };
        env.timeout(STEP_PATIENCE / 2, contact).await.map_err(|_| {
            Error::Unavailable(format!("node {} cannot reach all the others", self.me().name))
        })
    }

    pub async fn found(&self) -> Result<()> {
        let _alone = self.founder.bootstrap.lock().await;
        let nodes = self.assemble().await?;
        let voters = match self.canvass(&nodes).await? {
            Some(pledged) => pledged,
            None if self.cluster.network().is_in_cluster() => return Err(already_founded()),
            None => fleet_of(&nodes).place(PartitionId::ROOT, &[])?,
        };
        if !voters.iter().all(|&voter| nodes.iter().any(|node| node.id == voter)) {
            return Err(Error::Refused(
                "an earlier `rookery init` chose a node that is away; start it and try again"
                    .into(),
            ));
        }
        for node in &nodes {
            agent::ask::<()>(&self.cluster, node, &Request::Pledge(voters.clone()), STEP_PATIENCE)
                .await?;
        }
        let drawn = self.cluster.network().found_cluster().await;
        drawn.map_err(|error| Error::Unavailable(format!("cannot record the cluster: {error}")))?;
        // A pledge stands (F3), also if a node has since come in another zone. Repair sees to that.
        let zones = fleet_of(&nodes).zones(|node| voters.contains(&node.id()));
        let created = self.cluster.create(PartitionId::ROOT, &voters, &zones, STEP_PATIENCE).await;
        created.map_err(|_| {
            Error::Unavailable("the directory elected no leader; see `rookery fleet status`".into())
        })?;
        // They would register themselves, but a tenant made before that would lack replicas.
        let (founders, others): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|it| voters.contains(&it.id));
        for node in founders.into_iter().chain(others).take(self.joining.cell_nodes) {
            self.enrol(node, &voters).await?;
        }
        Ok(())
    }

    async fn enrol(&self, node: NodeInfo, voters: &[NodeId]) -> Result<()> {
        let (cluster, first) = (&self.cluster, CellId::FIRST);
        if !voters.contains(&node.id) {
            let admit = directory::Request::Root(RootRequest::Admit(node.clone()));
            let berth: Option<CellAssignment> =
                directory::ask_of(cluster, first, voters, &admit, STEP_PATIENCE).await?;
            let Some(berth) = berth.filter(|berth| berth.cell.id == first) else { return Ok(()) };
            self.send_errand::<()>(&node, &CellRequest::Settle(berth), STEP_PATIENCE).await?;
        }
        let register = directory::Request::Register(node);
        directory::ask_of(cluster, first, voters, &register, STEP_PATIENCE).await
    }

    /// The linked nodes, once they include every seed (F1).
    async fn assemble(&self) -> Result<Vec<NodeInfo>> {
        let env = self.cluster.env();
        let deadline = env.now() + SEED_PATIENCE;
        loop {
            if self.knowledge().await == Knowledge::Founded {
                return Err(already_founded());
            }
            let absent = (self.founder.absent_seeds)();
            if absent.is_empty() {
                return Ok(self.cluster.network().linked());
            } else if env.now() > deadline {
                return Err(Error::Refused(format!(
                    "cannot reach {}; every node named by --join must run, with the same secret, \
                     before `rookery init`",
                    absent.join(", ")
                )));
            }
            env.sleep(SEED_PAUSE).await;
        }
    }

    /// The voters that an unfinished founding chose, if there was one (F2, F3).
    async fn canvass(&self, nodes: &[NodeInfo]) -> Result<Option<Vec<NodeId>>> {
        let mut pledged = None;
        for node in nodes {
            match agent::ask(&self.cluster, node, &Request::Canvass, STEP_PATIENCE).await? {
                Knowledge::Nothing => {}
                Knowledge::Pledged(voters) => pledged = pledged.or(Some(voters)),
                Knowledge::Founded => return Err(already_founded()),
            }
        }
        Ok(pledged)
    }
}

fn fleet_of(nodes: &[NodeInfo]) -> Fleet {
    let members =
        nodes.iter().map(|info| Member { info: info.clone(), arrival: 0, draining: false });
    Fleet::new(members.map(Into::into).collect(), |_| Health::Alive, |_| 0)
}

fn already_founded() -> Error {
    Error::Refused("this cluster is already initialized; `rookery token` prints its token".into())
}
