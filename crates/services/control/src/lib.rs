//! The control plane: which tenants and nodes exist, and which nodes keep whose replicas.
//!
//! The truth is the `directory`: rows in one partition, replicated like any tenant's and changed
//! by ordinary transactions at its leader, so no single process matters. Every node follows the
//! directory's feed of changes into a `mirror`, which is all that a gateway needs, so tenants go
//! on while the directory is down (R12). An `agent` on every node does what only that node can.
//!
//! [`Control`] offers the `calls` of customers and operators on any node, and [`http`] is a thin
//! layer over it. Everything else uses only `Env`, `Network` and `Cluster` (R7).
//!
//! The directory's leader also runs the autopilot, which moves tenants by what each node's
//! `machine` reports them to use.
//!
//! All of that is one cell. A large fleet has several, and `cells` is how they reach each other.

pub mod api;
mod bootstrap;
mod calls;
mod cells;
mod clock;
mod connections;
mod credentials;
mod directory;
mod error;
pub mod http;
mod names;
mod node;
mod orders;
mod placement;
mod record;
mod recovery;
mod revocations;
mod strikes;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rookery_auth::Keyring;
use rookery_backup::{BackupStore, Backups, Site};
use rookery_cluster::Cluster;
use rookery_coordinator::Coordinator;
use rookery_runtime::{Moment, NodeInfo, ServiceId};
use rookery_storage::Store;

pub use calls::{Bearer, Gauge, Scope};
pub use cells::{CELL_NODES_DEFAULT, directory_of};
pub use connections::{Connections, Entered, LastingPool};
pub use credentials::password_id;
pub use error::{Error, Result};
pub use names::{ANSWERS_KEPT_MAX, NAME_LIFETIME, NameAnswer, NameSettings, Names, Reception};
pub use node::machine::{Commons, Machine};
pub use node::tenants::{Edition, Tenant, Tenants};
pub use record::LoginKey;
pub use recovery::damage::Prospect;
pub use recovery::former_files::FormerFiles;
pub use strikes::Strikes;

use crate::directory::Directory;
use crate::node::agent::Agent;
use crate::node::local_state::LocalState;
use crate::node::mirror::Mirror;

pub struct Settings {
    /// The same on every node. Passwords and the operator's token are derived from it.
    pub keyring: Keyring,
    /// The `host:port` in the URLs that customers are given.
    pub public_address: String,
    /// With these, each database has a host of its own instead.
    pub names: Option<NameSettings>,
    pub urls_require_tls: bool,
    /// The nodes that this one was told to join, and has no link to at the moment.
    pub absent_seeds: Box<dyn Fn() -> Vec<String> + Send + Sync>,
    pub machine: Arc<dyn Machine>,
    /// About how many nodes make a cell.
    pub cell_nodes: usize,
    pub backup_store: Arc<dyn BackupStore>,
    pub site: Site,
    pub is_test_bed: bool,
}

/// One node's part of the control plane, and its door to the rest.
pub struct Control {
    cluster: Arc<Cluster>,
    coordinator: Arc<Coordinator>,
    backups: Arc<Backups>,
    mirror: Arc<Mirror>,
    agent: Arc<Agent>,
    tenants: Arc<Tenants>,
    keyring: Keyring,
    /// By customer, for those that have called in the last two seconds.
    calls_paid_until: Mutex<BTreeMap<Arc<str>, Moment>>,
    gauges: Mutex<Vec<Gauge>>,
    log_reading: tokio::sync::Mutex<()>,
    pub strikes: Arc<Strikes>,
    pub names: Option<Arc<Names>>,
    public_address: String,
    urls_require_tls: bool,
}

impl Control {
    /// Blocks while it loads the mirror from `store`, in which it owns the keys from `0xFF` on.
    pub fn start(
        cluster: Arc<Cluster>,
        coordinator: Arc<Coordinator>,
        store: Arc<dyn Store>,
        settings: Settings,
    ) -> rookery_storage::Result<Arc<Control>> {
        let local_state = LocalState::new(cluster.env().clone(), store);
        let joining = cells::Joining::new(&cluster, &local_state, settings.cell_nodes)?;
        let (machine, has_names) = (settings.machine.clone(), settings.names.is_some());
        let mirror = Mirror::start(cluster.clone(), local_state.clone(), machine, has_names)?;
        let agent = Agent::new(
            cluster.clone(),
            mirror.clone(),
            local_state,
            joining,
            settings.absent_seeds,
            settings.machine,
        )?;
        let tenants = Arc::new(Tenants::new(agent.clone(), coordinator.clone()));
        let weak = Arc::downgrade(&tenants);
        cluster.set_default_hints(move |id| {
            weak.upgrade().map(|it| it.holders_of(id)).unwrap_or_default()
        });
        cluster.network().serve(ServiceId::Agent, agent.clone());
        let timekeeper = agent.clone();
        let cell_time = move || {
            let agent = timekeeper.clone();
            async move { agent.cell_time().await }.boxed()
        };
        let backups = Backups::start(
            cluster.clone(),
            coordinator.clone(),
            settings.backup_store,
            settings.site,
            Box::new(cell_time),
            Box::new(node::archiving::Archiving::new(agent.clone(), settings.is_test_bed)),
        );
        let keyring = settings.keyring.clone();
        let directory =
            Directory::service(agent.clone(), coordinator.clone(), backups.clone(), keyring);
        cluster.serve(ServiceId::Directory, directory);
        cluster.env().spawn_in_background(Box::pin(node::node_sync::run(agent.clone())));
        cluster.env().spawn(recovery::rebuilding::watch(agent.clone()));
        cluster.env().spawn_in_background(Box::pin(recovery::strays::watch(agent.clone())));
        cluster.env().spawn(recovery::lost_disks::watch(agent.clone()));
        cluster.env().spawn(node::isolation::watch(agent.clone()));
        cluster.env().spawn(cluster.clone().verify_routinely(calls::CHECK_INTERVAL));
        cells::start(&agent);
        let control = Arc::new(Control {
            tenants,
            names: settings.names.map(|names| Arc::new(Names::new(agent.clone(), names))),
            strikes: Arc::new(Strikes::new(cluster.env().clone())),
            cluster,
            coordinator,
            backups,
            mirror,
            agent,
            keyring: settings.keyring,
            calls_paid_until: Mutex::default(),
            urls_require_tls: settings.urls_require_tls,
            gauges: Mutex::default(),
            log_reading: Default::default(),
            public_address: settings.public_address,
        });
        let (agent, tenants) = (control.agent.clone(), control.tenants());
        control.cluster.env().spawn(node::isolation::make_up_for_absences(agent, tenants));
        control
            .cluster
            .network()
            .serve(ServiceId::Cell, cells::CellRequest::service(control.clone()));
        Ok(control)
    }

    fn withdrawer(&self) -> revocations::Withdrawer<'_> {
        revocations::Withdrawer { agent: &self.agent, coordinator: &self.coordinator }
    }

    fn names(&self) -> Result<&Names> {
        let refusal = || Error::Unavailable("the node has no --dns-zone; give all the same".into());
        self.names.as_deref().ok_or_else(refusal)
    }

    /// The nodes that this one's disk tells of, in any cell. There are none on a blank disk.
    pub fn known_nodes(&self) -> Vec<NodeInfo> {
        let contacts = self.agent.cells().into_iter().flat_map(|cell| self.agent.contacts(cell));
        contacts.chain(self.agent.roster()).chain(self.agent.visitors()).collect()
    }

    pub fn connections(&self) -> Arc<Connections> {
        self.agent.connections.clone()
    }

    pub fn tenants(&self) -> Arc<Tenants> {
        self.tenants.clone()
    }
}
