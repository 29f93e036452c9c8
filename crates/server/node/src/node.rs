//! How the layers of one node fit together, on a server and in the simulator alike.

use std::sync::Arc;

use rookery_admission::{Resources, Shares};
use rookery_auth::Certificates;
use rookery_backend::{Backend, Cutter};
use rookery_cluster::{Cluster, DiskOrigin};
use rookery_control::{Control, Settings};
use rookery_coordinator::Coordinator;
use rookery_gateway::Gateway;
use rookery_runtime::{SharedEnv, SharedNetwork};
use rookery_storage::{Log, Store};

/// Everything that a node knows of the world.
pub struct Parts {
    pub env: SharedEnv,
    pub network: SharedNetwork,
    pub log: Arc<dyn Log>,
    /// Opened with `rookery_kv::cells::merge`.
    pub store: Arc<dyn Store>,
    pub origin: DiskOrigin,
    pub settings: Settings,
    pub resources: Resources,
    /// Idle replicas are evicted while more than this many are in memory.
    pub loaded_replicas_max: usize,
    /// Offered to SQL clients.
    pub tls: Option<Certificates>,
    pub cutter: Cutter,
    /// Whether it notes which rows transactions touch, for the cutter.
    pub is_tracing: bool,
}

pub struct Node {
    pub cluster: Arc<Cluster>,
    pub coordinator: Arc<Coordinator>,
    pub control: Arc<Control>,
    pub gateway: Arc<Gateway>,
    pub shares: Arc<Shares>,
}

impl Node {
    /// Starts every layer. It blocks while they read from the log and the store.
    pub fn assemble(parts: Parts) -> rookery_storage::Result<Node> {
        let Parts { env, network, log, store, origin, settings, resources, tls, .. } = parts;
        let shares = Shares::start(env.clone(), network.clone(), resources);
        let cluster =
            Cluster::start(env, network, log, store.clone(), origin, parts.loaded_replicas_max);
        let coordinator = Coordinator::start(&cluster);
        let backend = Backend::start(
            &cluster,
            coordinator.clone(),
            shares.clone(),
            parts.cutter,
            parts.is_tracing,
        );
        let control = Control::start(cluster.clone(), coordinator.clone(), store, settings)?;
        let gateway = Gateway::start(cluster.clone(), &control, shares.clone(), backend, tls);
        Ok(Node { cluster, coordinator, control, gateway, shares })
    }

    /// Leaves the names and hands leaderships over, but serves on for a few seconds: resolvers have yet
    /// to forget its address, and pools to follow. Without names it does nothing.
    pub async fn send_clients_away(&self) {
        if let Some(names) = &self.control.names {
            names.withdraw();
            futures::join!(self.control.give_up_leading(), self.gateway.await_pools_gone());
        }
    }

    /// Lets open transactions finish, for a bounded time, and hands leaderships over.
    pub async fn retire(&self) {
        futures::join!(
            self.gateway.shut_down(),
            self.cluster.retire(),
            self.control.clear_old_disk_alert()
        );
    }
}
