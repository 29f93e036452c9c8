//! Whole nodes, as the server assembles them. Clients are a PostgreSQL driver on in-memory streams,
//! and the operator uses the control plane's own calls.

#[cfg(test)]
mod allocations;
#[cfg(test)]
mod anchors;
mod backup_store;
#[cfg(test)]
mod backups;
mod cells;
#[cfg(test)]
mod cold;
#[cfg(test)]
mod counting;
#[cfg(test)]
mod disposal;
#[cfg(test)]
mod drains;
#[cfg(test)]
mod dropped;
#[cfg(test)]
mod inversion;
#[cfg(test)]
mod isolation;
#[cfg(test)]
mod logins;
mod machine;
#[cfg(test)]
mod migrations;
#[cfg(test)]
mod neighbours;
#[cfg(test)]
mod notifications;
#[cfg(test)]
mod old_disks;
#[cfg(test)]
mod orders;
#[cfg(test)]
mod outages;
#[cfg(test)]
mod packing;
#[cfg(test)]
mod panics;
#[cfg(test)]
mod pins;
#[cfg(test)]
mod recovery;
#[cfg(test)]
mod revocations;
#[cfg(test)]
mod room;
#[cfg(test)]
mod routing;
#[cfg(test)]
mod salvage;
pub mod scale;
mod schema;
mod session;
#[cfg(test)]
mod shoppers;
#[cfg(test)]
mod sizing;
#[cfg(test)]
mod slow_nodes;
#[cfg(test)]
mod spreading;
#[cfg(test)]
mod stalls;
mod steps;
#[cfg(test)]
mod stream;
#[cfg(test)]
mod tenancy;
#[cfg(test)]
mod trips;
#[cfg(test)]
mod upgrade;
#[cfg(test)]
mod waits;
#[cfg(test)]
mod waking;
#[cfg(test)]
mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_auth::{Keyring, Origin, Secret};
use rookery_backup::Site;
use rookery_checker::Row;
use rookery_cluster::Cluster;
use rookery_control::api::{Consent, CreateDatabase, MovePartition, NodeName, PartitionDetail};
use rookery_control::{Control, Error, NameSettings, Scope, Settings};
use rookery_kv::IndexId;
use rookery_layout::PartitionId;
use rookery_node::Parts;
use rookery_runtime::NodeId;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio_postgres::Config;
use tracing::{info, trace};

use super::{Cut, Hardware, Operator, Session, Stack};
use crate::fleet::Fleet;
use backup_store::{Files, SimulatedVault};
use machine::SimulatedMachine;
use session::Connection;
pub use session::SqlSession;

/// Larger than any message, so that no schedule depends on how long the driver's own names are.
const STREAM_BYTES: usize = 1 << 20;
const REPLICAS: usize = 3;

/// The latest node on each machine, and each tenant's credentials.
#[derive(Default)]
pub struct Listing {
    nodes: Mutex<BTreeMap<usize, Arc<rookery_node::Node>>>,
    machines: Mutex<BTreeMap<usize, Arc<SimulatedMachine>>>,
    tenants: Mutex<Vec<Tenant>>,
    files: Arc<Files>,
    /// Where machines are started from now on. Nothing on their disks shows it.
    /// At one with "test bed" in its name, they are told that they are one.
    place: Mutex<&'static str>,
    /// That of the machines that are started from now on, if it has been replaced.
    secret: Mutex<Option<[u8; 32]>>,
    /// Connections that are between transactions, by tenant and machine. A new one costs more than
    /// many statements, for the hashing of its password.
    pool: Mutex<BTreeMap<(usize, usize), Vec<Connection>>>,
}

struct Tenant {
    credentials: Config,
    partitions: Vec<PartitionId>,
    /// The cut that it is to get, and whether the directory has taken the order.
    split: Option<(Cut, bool)>,
}

impl Listing {
    pub fn credentials(&self, tenant: usize) -> Config {
        self.tenants.lock()[tenant].credentials.clone()
    }

    /// A driver's own connection, for a story that expects errors which no retry would cure.
    #[cfg(test)]
    pub async fn log_in(
        &self,
        fleet: &Fleet,
        credentials: &Config,
        machine: usize,
    ) -> Result<tokio_postgres::Client, tokio_postgres::Error> {
        let stream = self.dial(fleet, machine).expect("the node runs");
        let (client, traffic) = credentials.connect_raw(stream, tokio_postgres::NoTls).await?;
        fleet.outside.spawn(async { drop(traffic.await) });
        Ok(client)
    }

    pub fn dial(&self, fleet: &Fleet, machine: usize) -> Option<DuplexStream> {
        let (near, far) = tokio::io::duplex(STREAM_BYTES);
        self.serve(fleet, machine, far).map(|()| near)
    }

    fn serve(
        &self,
        fleet: &Fleet,
        machine: usize,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> Option<()> {
        let process = fleet.node(machine)?.process;
        let origin =
            Origin { address: [127, 0, 0, 1].into(), needs_tls: false, is_balanced: false };
        process.run(self.nodes.lock()[&machine].gateway.clone().serve(stream, origin, drop, None));
        Some(())
    }
}

#[derive(Clone)]
pub struct SqlStack {
    tenants: usize,
    cell_nodes: usize,
    zones: usize,
    moves_in_small_batches: bool,
    /// The last byte of the address that a name leads to is the machine.
    has_names: bool,
    /// Only in a fleet that is too large for every node to have its own copy of everything.
    shared_mirrors: Option<Arc<scale::SharedMirrors>>,
    listing: Arc<Listing>,
}

fn secret() -> Secret {
    Secret::from_key([7; 32])
}

/// A few, or with `SEEDS=100..200` those.
#[cfg(test)]
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(given) = std::env::var("SEEDS") else { return 0..usual };
    let (from, to) = given.split_once("..").expect("SEEDS is a range, such as 100..200");
    let seeds = from.parse().unwrap()..to.parse().unwrap();
    assert!(!seeds.is_empty(), "SEEDS names no seed");
    seeds
}

fn name(tenant: usize) -> String {
    format!("tenant{tenant}")
}

impl SqlStack {
    /// Gives each partition's lead to its next replica.
    #[cfg(test)]
    async fn move_leaders(&self, fleet: &Fleet) {
        for partition in self.partitions(0) {
            let mut voters = fleet.insist("find the voters", || voters_of(fleet, partition)).await;
            voters.sort();
            let former = fleet.id(fleet.leader_of(partition).unwrap().0);
            let next = voters.iter().copied().find(|&it| it > former).unwrap_or(voters[0]);
            fleet
                .insist("move", || self.reshape(fleet, partition, voters.clone(), Some(next)))
                .await;
        }
    }

    pub fn new(tenants: usize, cell_nodes: usize) -> SqlStack {
        let (zones, moves_in_small_batches, has_names, shared_mirrors, listing) =
            Default::default();
        SqlStack {
            tenants,
            cell_nodes,
            zones,
            moves_in_small_batches,
            has_names,
            shared_mirrors,
            listing,
        }
    }

    pub fn moving_in_small_batches(self) -> SqlStack {
        SqlStack { moves_in_small_batches: true, ..self }
    }

    pub fn in_zones(self, zones: usize) -> SqlStack {
        SqlStack { zones, ..self }
    }

    #[cfg(test)]
    pub fn with_names(self) -> SqlStack {
        SqlStack { has_names: true, ..self }
    }

    fn tenant_of(&self, partition: PartitionId) -> Option<usize> {
        self.listing.tenants.lock().iter().position(|it| it.partitions.contains(&partition))
    }

    /// Makes a call of the control plane on some node.
    async fn control<T, F>(&self, fleet: &Fleet, call: impl FnOnce(Arc<Control>) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        let machine = fleet.any_machine();
        fleet.on(machine, |_| call(self.listing.nodes.lock()[&machine].control.clone())).await
    }

    /// Wakes the tenant, and returns its partitions if all have leaders and no move is running.
    async fn settled(&self, fleet: &Fleet, tenant: usize) -> Option<Vec<PartitionDetail>> {
        let shown = self.about(fleet, name(tenant), |it, name| async move {
            it.show_database(&Scope::Operator, &name).await
        });
        let shown = shown.await?.ok()?;
        let ids = shown.partitions.iter().map(|it| PartitionId(it.id));
        self.listing.tenants.lock()[tenant].partitions = ids.collect();
        (shown.database.moves_running == 0).then_some(shown.partitions)
    }
}

/// Asks the partition's leader itself, since the control plane names machines and not disks.
async fn voters_of(fleet: &Fleet, partition: PartitionId) -> Option<Vec<NodeId>> {
    let (machine, leader) = fleet.leader_of(partition)?;
    fleet
        .on(machine, |_| async move { leader.settled_state().await.ok().map(|_| leader.voters()) })
        .await?
}

impl Stack for SqlStack {
    fn assemble(&self, machine: usize, hardware: Hardware) -> Arc<Cluster> {
        let Hardware { env, network, log, store, origin, loaded_replicas_max } = hardware;
        let store = self
            .shared_mirrors
            .as_ref()
            .map_or(store.clone(), |it| it.wrap(store, network.clone()));
        let fresh = || {
            Arc::new(SimulatedMachine {
                shared_mirrors: self.shared_mirrors.clone(),
                ..Default::default()
            })
        };
        let settings = Settings {
            keyring: Keyring::new(vec![
                self.listing.secret.lock().map_or_else(secret, Secret::from_key),
            ]),
            public_address: "rookery:5432".into(),
            names: self.has_names.then(|| NameSettings {
                zone: "db.test".into(),
                sql: ([10, 0, 0, machine as u8], 5432).into(),
            }),
            urls_require_tls: false,
            backup_store: Arc::new(SimulatedVault(env.clone(), self.listing.files.clone())),
            site: Site::described_by(&format!("{machine} {}", self.listing.place.lock()), false),
            is_test_bed: self.listing.place.lock().contains("test bed"),
            absent_seeds: Box::new(Vec::new),
            cell_nodes: self.cell_nodes,
            machine: self.listing.machines.lock().entry(machine).or_insert_with(fresh).clone(),
        };
        // METIS draws from the C library's one generator, so no seed would replay it.
        let cutter = |request: &rookery_partitioner::Request| match request.with_metis {
            true => Err("METIS is not simulated".to_owned()),
            false => Ok(rookery_partitioner::answer(request)),
        };
        let resources = rookery_node::Resources {
            cores: 2,
            memory_bytes: 1 << 30,
            cache_bytes: 400 << 20,
            is_fair: true,
        };
        let parts = Parts {
            env,
            network,
            log,
            store,
            origin,
            settings,
            resources,
            loaded_replicas_max,
            tls: None,
            cutter,
            is_tracing: true,
        };
        let node = Arc::new(rookery_node::Node::assemble(parts).expect("memory does not fail"));
        node.coordinator.move_in_any_format();
        // Both kinds of key map are tried: those that spill, and those that fit.
        node.coordinator.limit_key_maps(if machine % 3 == 2 { u64::MAX } else { 96 });
        if self.moves_in_small_batches {
            node.coordinator.limit_move_batches(super::move_batch_rows(machine));
        }
        self.listing.nodes.lock().insert(machine, node.clone());
        node.cluster.clone()
    }

    fn zones(&self) -> usize {
        self.zones
    }

    fn retire<'a>(&'a self, fleet: &'a Fleet, machine: usize) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let node = self.listing.nodes.lock()[&machine].clone();
            fleet.on(machine, |_| async move { node.retire().await }).await;
        })
    }

    fn found<'a>(&'a self, fleet: &'a Arc<Fleet>) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let founded = self.control(fleet, |it| async move { it.init().await }).await;
            founded.expect("every node runs").expect("a sound fleet can be founded");
            if fleet.machines().len() > self.cell_nodes {
                fleet.insist("form cells", || self.check_all_up(fleet)).await;
            }
            for tenant in 0..self.tenants {
                let order = CreateDatabase {
                    name: name(tenant),
                    size_bytes: 1 << 40,
                    tps: 100_000,
                    customer: None,
                };
                let created = self.control(fleet, |it| async move {
                    it.create_database(&Scope::Operator, order, None).await
                });
                let created =
                    created.await.expect("every node runs").expect("a tenant can be created");
                let credentials = created.url.parse().expect("it is a URL");
                let listed = Tenant { credentials, partitions: Vec::new(), split: None };
                self.listing.tenants.lock().push(listed);
                fleet.insist("find a new tenant", || self.settled(fleet, tenant)).await;
                let mut session = SqlSession::new(fleet, &self.listing, tenant);
                let changes = fleet.dice().several(fleet.dice().below(6), schema::CHANGES);
                for script in [schema::TABLES].into_iter().chain(changes) {
                    session.run_script(script).await.expect("a new tenant takes its schema");
                }
            }
        })
    }

    fn partitions(&self, tenant: usize) -> Vec<PartitionId> {
        self.listing.tenants.lock()[tenant].partitions.clone()
    }

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session> {
        Box::new(SqlSession::new(fleet, &self.listing, tenant))
    }

    fn voters<'a>(
        &'a self,
        fleet: &'a Fleet,
        partition: PartitionId,
    ) -> BoxFuture<'a, Option<Vec<NodeId>>> {
        Box::pin(async move {
            self.settled(fleet, self.tenant_of(partition)?).await?;
            voters_of(fleet, partition).await
        })
    }

    /// An operator names only the leader, and the control plane chooses the rest.
    fn reshape<'a>(
        &'a self,
        fleet: &'a Fleet,
        partition: PartitionId,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let to = NodeName::Index(fleet.machine_of(lead.unwrap_or(voters[0]))? as u32);
            let tenant = self.tenant_of(partition)?;
            let shown = self.settled(fleet, tenant).await?;
            if shown.iter().any(|it| it.id == partition.0 && it.leader == to) {
                return Some(());
            }
            let order = MovePartition { partition: partition.0, to };
            self.about(fleet, name(tenant), |it, name| async move {
                it.move_partition(&name, order).await
            })
            .await;
            None
        })
    }

    fn forget<'a>(&'a self, fleet: &'a Fleet, node: NodeId) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            // A node that has just started knows of nobody, and would say that there is nothing to forget.
            let links = |machine| Some(fleet.node(machine)?.cluster.network().linked());
            let is_linked = |machine| {
                links(machine).is_some_and(|it| fleet.has_mates(machine, it.iter().map(|it| it.id)))
            };
            fleet.machines().all(is_linked).then_some(())?;
            let name = Fleet::machine_named_in(node).to_string();
            // It is a machine that is named, and its present disk may fail to answer just then.
            for disk in [node, fleet.id(Fleet::machine_named_in(node))] {
                fleet.redundancy.set_forgotten(disk, true);
            }
            // Beside another disk that is away or unproved, the fleet cannot know that nothing is lost.
            let forget = |it: Arc<Control>| async move {
                match it.forget(&name, Consent::WITHHELD).await {
                    Err(Error::Refused(_)) => it.forget(&name, Consent::GIVEN).await,
                    outcome => outcome,
                }
            };
            match self.control(fleet, forget).await? {
                Ok(forgotten) => forgotten.not_told.is_empty().then_some(()),
                // Nobody knows of a disk there but the one that runs.
                Err(Error::Refused(_)) => Some(()),
                Err(_) => None,
            }
        })
    }

    /// The control plane repairs by itself, and its own partition too.
    fn repair<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let partitions =
                self.settled(fleet, tenant).await?.into_iter().map(|it| PartitionId(it.id));
            for partition in
                partitions.chain(fleet.cells().into_iter().map(rookery_control::directory_of))
            {
                let voters = voters_of(fleet, partition).await?;
                let sound = voters.iter().all(|&voter| fleet.machine_of(voter).is_some());
                (sound && voters.len() >= REPLICAS).then_some(())?;
            }
            if fleet.cells().len() > 1 { self.is_at_home(fleet, tenant).await } else { Some(()) }
        })
    }

    #[cfg(test)]
    fn limit_move_batches(&self, rows_max: usize) {
        let nodes = self.listing.nodes.lock();
        nodes.values().for_each(|it| it.coordinator.limit_move_batches(rows_max));
    }

    fn order_split(&self, tenant: usize, cut: Cut) {
        self.listing.tenants.lock()[tenant].split.get_or_insert((cut, false));
    }

    fn pursue_split<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let split = self.listing.tenants.lock()[tenant].split.clone();
            let Some((cut, ordered)) = split else { return Some(()) };
            if !ordered {
                let order = schema::order(&cut);
                let ordering = |it: Arc<Control>, name: String| async move {
                    it.split_database(&name, order).await
                };
                let answer = self.about(fleet, name(tenant), ordering).await?;
                assert!(
                    !matches!(answer, Err(Error::Invalid(_))),
                    "{cut:?} was refused: {answer:?}"
                );
                answer.ok()?;
                info!(tenant, ?cut, "a split is ordered");
                self.listing.tenants.lock()[tenant].split = Some((cut.clone(), true));
            }
            let done = self.settled(fleet, tenant).await?.len() == cut.partitions;
            // If it is not, an order that was held up on its way has come after this one.
            self.listing.tenants.lock()[tenant].split = (!done).then_some((cut, false));
            done.then(|| info!("a split is done"))
        })
    }

    fn cancel_split<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            self.about(fleet, name(tenant), |it, name| async move { it.cancel_split(&name).await })
                .await;
        })
    }

    fn check_sizes(&self, sizes: &BTreeMap<IndexId, usize>, rows: &[Row], witnesses: usize) {
        let notes = rows.iter().filter_map(|row| row.lists[1].as_ref()).map(Vec::len).sum();
        let tables = [rows.len(), notes, witnesses, schema::FAMILIES];
        let fits =
            tables.iter().all(|&table| table == 0 || sizes.values().any(|&size| size == table))
                && sizes.values().all(|size| tables.contains(size));
        assert!(fits, "the tables have {tables:?} rows, and the indexes {sizes:?}");
    }

    fn operator(&self) -> Option<&dyn Operator> {
        Some(self)
    }
}

impl Operator for SqlStack {
    #[cfg(test)]
    fn connect(&self, fleet: &Arc<Fleet>, machine: usize) -> SqlSession {
        let mut session = SqlSession::new(fleet, &self.listing, 0);
        session.enter_by(machine);
        session
    }

    fn run_script<'a>(
        &'a self,
        fleet: &'a Arc<Fleet>,
        tenant: usize,
        script: &'a str,
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            SqlSession::new(fleet, &self.listing, tenant).run_script(script).await.ok()
        })
    }

    fn change_schema<'a>(
        &'a self,
        fleet: &'a Arc<Fleet>,
        tenant: usize,
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let change = fleet.dice().pick(&schema::CHANGES);
            info!(tenant, change, "a change of schema begins");
            self.run_script(fleet, tenant, change).await?;
            info!(tenant, "a schema has changed");
            Some(())
        })
    }

    fn pass_unique_key<'a>(
        &'a self,
        fleet: &'a Arc<Fleet>,
        tenant: usize,
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            const ASK: &str = "SELECT id::text FROM seats WHERE turn = 1";
            self.run_script(fleet, tenant, schema::SEATS).await?;
            let mut reader = SqlSession::new(fleet, &self.listing, tenant);
            reader.begin(false);
            reader.run_script("BEGIN").await.ok()?;
            let before = reader.query(ASK, false).await.ok()?;
            let seat = fleet.dice().below(schema::FAMILIES);
            let pass = format!(
                "UPDATE seats SET turn = NULL WHERE turn = 1; UPDATE seats SET turn = 1 WHERE id = {seat}"
            );
            self.run_script(fleet, tenant, &pass).await;
            reader.query("UPDATE seats SET visits = visits + 1 WHERE id = 0", false).await.ok()?;
            let after = reader.query(ASK, false).await.ok()?;
            assert_eq!(before, after, "one transaction has found two rows under a unique key");
            reader.commit().await.ok()
        })
    }

    fn set_draining<'a>(
        &'a self,
        fleet: &'a Fleet,
        machine: usize,
        draining: bool,
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let name = machine.to_string();
            self.control(fleet, |it| async move { it.set_draining(&name, draining).await })
                .await?
                .ok()
        })
    }

    fn check_all_up<'a>(&'a self, fleet: &'a Fleet) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let status = self.control(fleet, |it| async move { it.fleet_status().await }).await?;
            for node in status.nodes.iter().filter(|node| !node.up) {
                trace!(node = %node.id, waiting_for = node.waiting_for, "a node is not up");
            }
            (status.nodes.iter().filter(|node| node.up).count() == fleet.machines().len())
                .then_some(())
        })
    }

    fn squeeze(&self, machine: usize, is_squeezed: bool) {
        self.listing.machines.lock()[&machine].is_squeezed.store(is_squeezed, Ordering::Relaxed);
    }

    fn drop_tenant<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move { self.drop_named(fleet, name(tenant)).await })
    }

    fn end_contest<'a>(&'a self, fleet: &'a Fleet) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move { self.drop_named(fleet, cells::CONTESTED.into()).await })
    }

    fn change_cell<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            self.send_somewhere(fleet, name(tenant)).await;
        })
    }

    fn contest_names<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let name = name(tenant);
            futures::join!(
                self.usurp(fleet, tenant),
                self.catch_rivals(fleet, &name),
                self.contest(fleet)
            );
        })
    }
}
