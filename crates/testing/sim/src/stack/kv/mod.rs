//! Clients at `kv::Transaction`, on nodes that have a `Cluster` and a `Coordinator` and no more.
//! The stack does the control plane's work itself: it places replicas, notices disks that were
//! replaced, and remembers where a split is going.

mod scheme;
mod service;
mod session;
mod steps;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rookery_checker::Row;
use rookery_cluster::{Cluster, RouteError, Shape, Zones};
use rookery_coordinator::Coordinator;
use rookery_kv as kv;
use rookery_layout::{PartitionId, Scheme};
use rookery_runtime::{NodeId, ServiceId, format};
use rookery_transaction::MovePriority;
use tracing::info;

use super::{Cut, Hardware, Session, Stack};
use crate::fleet::{Fleet, Node};
use crate::scenario::Scenario;

use service::{KvService, Reply, Request};
use session::KvSession;

const PATIENCE: Duration = Duration::from_secs(3);
const WATCH_PAUSE: Duration = Duration::from_millis(500);
const RESHAPE_PATIENCE: Duration = Duration::from_secs(10);

pub struct KvStack {
    scenario: Scenario,
    /// The latest on each machine.
    coordinators: Mutex<BTreeMap<usize, Arc<Coordinator>>>,
    tenants: Vec<Mutex<Tenant>>,
}

struct Tenant {
    /// What it has, or is on its way to.
    scheme: Scheme,
    order: u64,
    moving: bool,
    /// Created with the tenant, and never yet part of its layout.
    spare: Vec<PartitionId>,
}

/// Calls `at`, or whoever leads, from the node on `machine`.
async fn call(
    fleet: &Fleet,
    machine: usize,
    partition: PartitionId,
    at: Option<NodeId>,
    request: &Request,
) -> Result<(NodeId, kv::Result<Reply>), RouteError> {
    fleet.node(machine).ok_or(RouteError::Unavailable)?;
    let request = format::encode(request).into();
    let hints = [fleet.id(fleet.any_machine())];
    let called = fleet.on(machine, |Node { cluster, .. }| async move {
        match at {
            Some(at) => {
                Ok((at, cluster.call_at(at, partition, ServiceId::Backend, request).await?))
            }
            None => cluster.call(partition, &hints, ServiceId::Backend, request, PATIENCE).await,
        }
    });
    let (leader, reply) = called.await.ok_or(RouteError::Lost)??;
    Ok((leader, format::decode(&reply).expect("the service encoded it")))
}

/// A disk's id says which machine it was in, so no roster is needed.
async fn bar_former_disks(cluster: Arc<Cluster>) {
    loop {
        cluster.env().sleep(WATCH_PAUSE).await;
        let (associates, linked) = (cluster.associates().await, cluster.network().linked());
        for disk in associates {
            let machine = Fleet::machine_named_in(disk);
            let present = linked.iter().find(|it| Fleet::machine_named_in(it.id) == machine);
            if present.is_some_and(|node| node.id != disk) {
                cluster.note_replaced(disk);
            }
        }
    }
}

/// The home first.
fn partitions(scenario: &Scenario, tenant: usize) -> Vec<PartitionId> {
    let first = 1 + tenant * scenario.partitions;
    (first..first + scenario.partitions).map(|id| PartitionId(id as u64)).collect()
}

impl KvStack {
    pub fn new(scenario: &Scenario) -> KvStack {
        let tenant = |tenant| {
            let mut home = partitions(scenario, tenant);
            let spare = home.split_off(1);
            Mutex::new(Tenant { scheme: Scheme::hashed(home), order: 0, moving: false, spare })
        };
        let coordinators = Mutex::default();
        let tenants = (0..scenario.tenants).map(tenant).collect();
        KvStack { scenario: scenario.clone(), coordinators, tenants }
    }
}

impl Stack for KvStack {
    fn assemble(&self, machine: usize, hardware: Hardware) -> Arc<Cluster> {
        let Hardware { env, network, log, store, origin, loaded_replicas_max } = hardware;
        let cluster = Cluster::start(env.clone(), network, log, store, origin, loaded_replicas_max);
        // A machine that restarts, or is added, learns of the upgrade at once.
        let is_first =
            machine < self.scenario.machines && !self.coordinators.lock().contains_key(&machine);
        cluster.take_up_format(match self.scenario.upgrades && is_first {
            true => format::Format::BASE,
            false => format::Format::NEWEST,
        });
        let coordinator = Coordinator::start(&cluster);
        coordinator.limit_move_batches(super::move_batch_rows(machine));
        cluster.serve(ServiceId::Backend, Arc::new(KvService::new(env, coordinator.clone())));
        self.coordinators.lock().insert(machine, coordinator);
        cluster.env().spawn(bar_former_disks(cluster.clone()));
        cluster
    }

    fn zones(&self) -> usize {
        self.scenario.zones
    }

    fn retire<'a>(&'a self, fleet: &'a Fleet, machine: usize) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            fleet.on(machine, |node| async move { node.cluster.retire().await }).await;
        })
    }

    fn found<'a>(&'a self, fleet: &'a Arc<Fleet>) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            for partition in (0..self.scenario.tenants).flat_map(|tenant| self.partitions(tenant)) {
                let ids = fleet.machines().map(|machine| fleet.id(machine));
                let voters = fleet.dice().several(self.scenario.replicas, ids);
                // However badly they are spread, since a partition must then stay as safe as it is.
                let mut zones = Zones { of: fleet.redundancy.zones(), ..Zones::default() };
                zones.of.retain(|node, _| voters.contains(node));
                let created = fleet.on(fleet.any_machine(), |node| async move {
                    node.cluster.create(partition, &voters, &zones, RESHAPE_PATIENCE).await
                });
                assert_eq!(
                    created.await,
                    Some(Ok(())),
                    "a sound fleet could not create {partition}"
                );
            }
        })
    }

    fn partitions(&self, tenant: usize) -> Vec<PartitionId> {
        partitions(&self.scenario, tenant)
    }

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session> {
        Box::new(KvSession::new(fleet, &self.scenario, self.partitions(tenant)[0]))
    }

    fn voters<'a>(
        &'a self,
        fleet: &'a Fleet,
        partition: PartitionId,
    ) -> BoxFuture<'a, Option<Vec<NodeId>>> {
        Box::pin(async move {
            match call(fleet, fleet.any_machine(), partition, None, &Request::Voters).await {
                Ok((_, Ok(Reply::Voters(voters)))) => Some(voters),
                _ => None,
            }
        })
    }

    fn reshape<'a>(
        &'a self,
        fleet: &'a Fleet,
        partition: PartitionId,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let zones = fleet.redundancy.zones();
            let shape = Shape { voters, lead, insistence: MovePriority::Firm, zones };
            let reshaped = fleet.on(fleet.any_machine(), |node| async move {
                node.cluster.reshape(partition, &[], &shape, RESHAPE_PATIENCE).await
            });
            reshaped.await?.ok()
        })
    }

    fn forget<'a>(&'a self, fleet: &'a Fleet, gone: NodeId) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            fleet.redundancy.set_forgotten(gone, true);
            let nodes = Vec::from_iter(fleet.machines().filter_map(|it| fleet.node(it)));
            nodes.iter().for_each(|node| node.cluster.forget(gone));
            (nodes.len() == fleet.machines().len()).then_some(())
        })
    }

    fn repair<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            for partition in self.partitions(tenant) {
                let present = self.voters(fleet, partition).await?;
                let mut voters: Vec<NodeId> =
                    fleet.machines().map(|machine| fleet.id(machine)).collect();
                // Among zones, a lost disk's own machine is the one place that is sure to be allowed.
                let machines =
                    Vec::from_iter(present.iter().map(|&it| Fleet::machine_named_in(it)));
                let is_elsewhere = |node| !machines.contains(&Fleet::machine_named_in(node));
                voters.sort_by_key(|&it| {
                    (!present.contains(&it), self.zones() > 0 && is_elsewhere(it))
                });
                voters.truncate(self.scenario.replicas);
                self.reshape(fleet, partition, voters, None).await?;
            }
            Some(())
        })
    }

    #[cfg(test)]
    fn limit_move_batches(&self, rows_max: usize) {
        self.coordinators.lock().values().for_each(|it| it.limit_move_batches(rows_max));
    }

    fn order_split(&self, tenant: usize, cut: Cut) {
        let Tenant { scheme, order, moving, spare } = &mut *self.tenants[tenant].lock();
        if !std::mem::replace(moving, true) {
            let mut partitions = scheme.partitions.clone();
            partitions.truncate(cut.kept.min(cut.partitions));
            partitions.extend(spare.drain(..spare.len().min(cut.partitions - partitions.len())));
            (*scheme, *order) = (scheme::of(&cut, partitions), *order + 1);
            info!(tenant, ?scheme, "a split is ordered");
        }
    }

    fn pursue_split<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, Option<()>> {
        Box::pin(async move {
            let (machine, tenant) = (fleet.any_machine(), &self.tenants[tenant]);
            let ordered =
                Some(tenant.lock()).filter(|it| it.moving).map(|it| (it.scheme.clone(), it.order));
            let Some((target, order)) = ordered else { return Some(()) };
            let coordinator = self.coordinators.lock()[&machine].clone();
            let progress = fleet.on(machine, |_| async move {
                coordinator.relayout(&target, order, MovePriority::Firm, &[]).await
            });
            progress.await?.ok().filter(|progress| progress.done)?;
            let mut tenant = tenant.lock();
            if tenant.order == order && std::mem::take(&mut tenant.moving) {
                info!("a split is done");
            }
            Some(())
        })
    }

    fn cancel_split<'a>(&'a self, fleet: &'a Fleet, tenant: usize) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let (machine, home) = (fleet.any_machine(), self.partitions(tenant)[0]);
            let cancelled =
                Some(self.tenants[tenant].lock()).filter(|it| it.moving).map(|mut it| {
                    it.order += 1;
                    it.order - 1
                });
            let Some(order) = cancelled else { return };
            let coordinator = self.coordinators.lock()[&machine].clone();
            fleet
                .on(
                    machine,
                    |_| async move { coordinator.abandon_relayout(home, order, &[]).await },
                )
                .await;
        })
    }

    fn check_sizes(&self, sizes: &BTreeMap<kv::IndexId, usize>, rows: &[Row], witnesses: usize) {
        assert_eq!(*sizes, [(steps::ROWS, rows.len()), (steps::WITNESSES, witnesses)].into());
    }
}
