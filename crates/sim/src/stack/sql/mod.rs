//! Whole nodes, as the server assembles them. Clients are a PostgreSQL driver on in-memory streams,
//! and the operator uses the control plane's own calls.

mod machine;
mod session;

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use rookery_cluster::Cluster;
use rookery_control::api::{CreateDatabase, MovePartition, NodeName};
use rookery_control::{Control, Error, Settings};
use rookery_layout::PartitionId;
use rookery_node::Parts;
use rookery_runtime::NodeId;
use tokio::io::DuplexStream;
use tokio_postgres::Config;

use super::{Hardware, Session, Stack};
use crate::fleet::Fleet;
use machine::SimulatedMachine;
use session::{SCHEMA, SqlSession};

/// Larger than any message, so that no schedule depends on how long the driver's own names are.
const STREAM_BYTES: usize = 1 << 20;

/// The latest node on each machine, and each tenant's credentials.
#[derive(Default)]
pub struct Listing {
    nodes: Mutex<BTreeMap<usize, Arc<rookery_node::Node>>>,
    tenants: Mutex<Vec<(Config, PartitionId)>>,
}

impl Listing {
    pub fn credentials(&self, tenant: usize) -> Config {
        self.tenants.lock()[tenant].0.clone()
    }

    pub fn dial(&self, fleet: &Fleet, machine: usize) -> Option<DuplexStream> {
        let (near, far) = tokio::io::duplex(STREAM_BYTES);
        let process = fleet.node(machine)?.process;
        process.run(self.nodes.lock()[&machine].gateway.clone().serve(far));
        Some(near)
    }
}

pub struct SqlStack {
    tenants: usize,
    listing: Arc<Listing>,
}

fn name(tenant: usize) -> String {
    format!("tenant{tenant}")
}

impl SqlStack {
    pub fn new(tenants: usize) -> SqlStack {
        SqlStack { tenants, listing: Arc::default() }
    }

    fn tenant_of(&self, partition: PartitionId) -> usize {
        self.listing.tenants.lock().iter().position(|it| it.1 == partition).expect("we listed it")
    }

    /// Makes a call of the control plane on some node.
    async fn control<T, F>(&self, fleet: &Fleet, call: impl FnOnce(Arc<Control>) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let machine = fleet.any_machine();
        fleet.on(machine, |_| call(self.listing.nodes.lock()[&machine].control.clone())).await
    }

    /// Wakes the tenant, and returns its partition and its leader's name if no move is running.
    async fn settled(&self, fleet: &Fleet, tenant: usize) -> Option<(PartitionId, NodeName)> {
        let shown = self.control(fleet, |it| async move { it.show_database(&name(tenant)).await });
        let mut shown = shown.await?.ok().filter(|it| it.database.moves_running == 0)?;
        let home = shown.partitions.pop()?;
        Some((PartitionId(home.id), home.leader?))
    }
}

/// Asks the partition's leader itself, since the control plane names machines and not disks.
async fn voters_of(fleet: &Fleet, partition: PartitionId) -> Option<Vec<NodeId>> {
    let leads = |machine| Some((machine, fleet.node(machine)?.cluster.leader(partition)?));
    let (machine, leader) = fleet.machines().find_map(leads)?;
    fleet
        .on(machine, |_| async move { leader.settled_state().await.ok().map(|_| leader.voters()) })
        .await?
}

#[async_trait]
impl Stack for SqlStack {
    fn assemble(&self, machine: usize, hardware: Hardware) -> Arc<Cluster> {
        let Hardware { env, network, log, store, newborn } = hardware;
        let (secret, public_address) = (b"a secret".to_vec(), "rookery:5432".into());
        let settings = Settings {
            secret,
            public_address,
            absent_seeds: Box::new(Vec::new),
            machine: Arc::new(SimulatedMachine),
        };
        let cutter = |request: &_| Ok(rookery_cutter::cut(request));
        let parts = Parts { env, network, log, store, newborn, settings, tls: None, cutter };
        let node = Arc::new(rookery_node::Node::assemble(parts).expect("memory does not fail"));
        self.listing.nodes.lock().insert(machine, node.clone());
        node.cluster.clone()
    }

    async fn retire(&self, fleet: &Fleet, machine: usize) {
        let node = self.listing.nodes.lock()[&machine].clone();
        fleet.on(machine, |_| async move { node.retire().await }).await;
    }

    async fn found(&self, fleet: &Arc<Fleet>) {
        let founded = self.control(fleet, |it| async move { it.init().await }).await;
        founded.expect("every node runs").expect("a sound fleet can be founded");
        for tenant in 0..self.tenants {
            let order = CreateDatabase { name: name(tenant), size_bytes: 1 << 40, tps: 100_000 };
            let created =
                self.control(fleet, |it| async move { it.create_database(order, None).await });
            let created = created.await.expect("every node runs").expect("a tenant can be created");
            let (partition, _) =
                fleet.insist("find a new tenant", || self.settled(fleet, tenant)).await;
            self.listing
                .tenants
                .lock()
                .push((created.url.parse().expect("it is a URL"), partition));
            let mut session = SqlSession::new(fleet, &self.listing, tenant);
            session.run_script(SCHEMA).await.expect("a new tenant takes its schema");
        }
    }

    fn partitions(&self, tenant: usize) -> Vec<PartitionId> {
        vec![self.listing.tenants.lock()[tenant].1]
    }

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session> {
        Box::new(SqlSession::new(fleet, &self.listing, tenant))
    }

    async fn voters(&self, fleet: &Fleet, partition: PartitionId) -> Option<Vec<NodeId>> {
        voters_of(fleet, self.settled(fleet, self.tenant_of(partition)).await?.0).await
    }

    /// An operator names only the leader, and the control plane chooses the rest.
    async fn reshape(
        &self,
        fleet: &Fleet,
        partition: PartitionId,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> Option<()> {
        let to = NodeName::Index(fleet.machine_of(lead.unwrap_or(voters[0]))? as u32);
        let tenant = self.tenant_of(partition);
        let (_, leader) = self.settled(fleet, tenant).await?;
        if leader == to {
            return Some(());
        }
        let order = MovePartition { partition: partition.0, to };
        self.control(fleet, |it| async move { it.move_partition(&name(tenant), order).await })
            .await;
        None
    }

    async fn forget(&self, fleet: &Fleet, node: NodeId) -> Option<()> {
        // A node that has just started knows of nobody, and would say that there is nothing to forget.
        let links = |machine| Some(fleet.node(machine)?.cluster.network().linked().len());
        fleet
            .machines()
            .all(|machine| links(machine) == Some(fleet.machines().len()))
            .then_some(())?;
        let name = Fleet::machine_named_in(node).to_string();
        match self.control(fleet, |it| async move { it.forget(&name).await }).await? {
            Ok(forgotten) => forgotten.not_told.is_empty().then_some(()),
            // Nobody knows of a disk there but the one that runs.
            Err(Error::Refused(_)) => Some(()),
            Err(_) => None,
        }
    }

    /// The control plane repairs by itself, and its own partition too.
    async fn repair(&self, fleet: &Fleet, partition: PartitionId) -> Option<()> {
        let mut voters = self.voters(fleet, partition).await?;
        voters.extend(voters_of(fleet, PartitionId::DIRECTORY).await?);
        voters.iter().all(|&voter| fleet.machine_of(voter).is_some()).then_some(())
    }
}
