//! Clients at `kv::Transaction`. Each tenant is a partition, and each session is its own gateway:
//! it has a lane, and resolves its tickets, sometimes while the commit is still on its way.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rookery_cluster::{Cluster, RouteError};
use rookery_history::{Answer, Failure, Step};
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, ServiceId, format};
use rookery_transaction::Ticket;
use tracing::info;

use super::kv_service::{KvService, Order, Reply, Request};
use super::{Hardware, Session, Stack};
use crate::fleet::{Fleet, Node};
use crate::scenario::Scenario;

const PATIENCE: Duration = Duration::from_secs(3);
const RESHAPE_PATIENCE: Duration = Duration::from_secs(10);

const RESOLVE_PAUSE: Duration = Duration::from_millis(100);

pub struct KvStack {
    scenario: Scenario,
    forgotten: Mutex<Vec<NodeId>>,
}

fn partition(tenant: usize) -> PartitionId {
    PartitionId(1 + tenant as u64)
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

impl KvStack {
    pub fn new(scenario: &Scenario) -> KvStack {
        KvStack { scenario: scenario.clone(), forgotten: Mutex::default() }
    }
}

#[async_trait]
impl Stack for KvStack {
    fn assemble(&self, _machine: usize, hardware: Hardware) -> Arc<Cluster> {
        let Hardware { env, network, log, store, newborn } = hardware;
        let cluster = Cluster::start(env, network, log, store, newborn);
        cluster.serve(ServiceId::Backend, Arc::new(KvService::new(cluster.env().clone())));
        self.forgotten.lock().iter().for_each(|&node| cluster.forget(node));
        cluster
    }

    async fn retire(&self, fleet: &Fleet, machine: usize) {
        fleet.on(machine, |node| async move { node.cluster.retire().await }).await;
    }

    async fn found(&self, fleet: &Arc<Fleet>) {
        for tenant in 0..self.scenario.tenants {
            let ids = fleet.machines().map(|machine| fleet.id(machine));
            let voters = fleet.dice().several(self.scenario.replicas, ids);
            let created = fleet.on(fleet.any_machine(), |node| async move {
                node.cluster.create(partition(tenant), &voters, RESHAPE_PATIENCE).await
            });
            assert!(
                matches!(created.await, Some(Ok(()))),
                "a sound fleet could not create a tenant"
            );
        }
    }

    fn partition(&self, tenant: usize) -> PartitionId {
        partition(tenant)
    }

    fn session(&self, fleet: &Arc<Fleet>, tenant: usize) -> Box<dyn Session> {
        let issued = fleet.outside.wall_clock();
        Box::new(KvSession {
            fleet: fleet.clone(),
            partition: partition(tenant),
            tickets_may_expire: self.scenario.outcomes_may_expire(),
            hasty_odds: self.scenario.hasty_odds,
            machine: fleet.any_machine(),
            handle: 0,
            opens: None,
            leader: None,
            ticket: Ticket { gateway: fleet.dice().number(), lane: 0, sequence: 0, issued },
            lane_is_free: true,
        })
    }

    async fn voters(&self, fleet: &Fleet, tenant: usize) -> Option<Vec<NodeId>> {
        match call(fleet, fleet.any_machine(), partition(tenant), None, &Request::Voters).await {
            Ok((_, Ok(Reply::Voters(voters)))) => Some(voters),
            _ => None,
        }
    }

    async fn reshape(
        &self,
        fleet: &Fleet,
        tenant: usize,
        voters: Vec<NodeId>,
        lead: Option<NodeId>,
    ) -> Option<()> {
        let reshaped = fleet.on(fleet.any_machine(), |node| async move {
            node.cluster.reshape(partition(tenant), &[], &voters, lead, RESHAPE_PATIENCE).await
        });
        reshaped.await?.ok()
    }

    async fn forget(&self, fleet: &Fleet, gone: NodeId) -> Option<()> {
        self.forgotten.lock().push(gone);
        fleet.machines().filter_map(|it| fleet.node(it)).for_each(|node| node.cluster.forget(gone));
        Some(())
    }

    async fn repair(&self, fleet: &Fleet, tenant: usize) -> Option<()> {
        let present = self.voters(fleet, tenant).await?;
        let mut voters: Vec<NodeId> = fleet.machines().map(|machine| fleet.id(machine)).collect();
        voters.sort_by_key(|node| !present.contains(node));
        voters.truncate(self.scenario.replicas);
        self.reshape(fleet, tenant, voters, None).await
    }
}

struct KvSession {
    fleet: Arc<Fleet>,
    partition: PartitionId,
    tickets_may_expire: bool,
    hasty_odds: u32,
    machine: usize,
    handle: u64,
    /// Until the first order is sent, whether the transaction is read-only.
    opens: Option<bool>,
    leader: Option<NodeId>,
    /// The latest, whose lane can be used again only if its outcome is known.
    ticket: Ticket,
    lane_is_free: bool,
}

impl KvSession {
    async fn order(
        &mut self,
        step: Option<&Step>,
        commit: Option<Ticket>,
    ) -> Result<Answer, Failure> {
        let order = Order { step: step.cloned(), commit };
        let request = Request::Order { handle: self.handle, opens: self.opens.take(), order };
        let called = call(&self.fleet, self.machine, self.partition, self.leader, &request).await;
        let (leader, reply) = called.map_err(|error| match error {
            RouteError::Unavailable => Failure::Refused("no leader".into()),
            RouteError::Lost => Failure::Unknown,
            RouteError::Gone => panic!("{} is said to be gone", self.partition),
        })?;
        self.leader = Some(leader);
        match reply {
            Ok(Reply::Answer(answer)) => Ok(answer),
            Err(kv::Error::OutcomeUnknown) => Err(Failure::Unknown),
            Err(kv::Error::AlreadyCommitted) => Err(Failure::AlreadyCommitted),
            Err(error) if error.is_retryable() => Err(Failure::Refused(error.to_string())),
            unexpected => panic!("{step:?} was answered with {unexpected:?}"),
        }
    }

    async fn finish(&mut self, step: Option<&Step>) -> Result<Answer, Failure> {
        let fleet = self.fleet.clone();
        self.ticket.lane += u32::from(!std::mem::take(&mut self.lane_is_free));
        self.ticket.sequence += 1;
        let gateway = fleet.node(self.machine).map(|node| node.cluster.env().clone());
        self.ticket.issued = gateway.as_ref().unwrap_or(&fleet.outside).wall_clock();
        let hasty = fleet.dice().one_in(self.hasty_odds);
        let limit = if hasty {
            fleet.dice().spread(Duration::from_micros(100)..PATIENCE)
        } else {
            3 * PATIENCE
        };
        let outcome = match fleet.outside.timeout(limit, self.order(step, Some(self.ticket))).await
        {
            Ok(Err(Failure::Unknown)) | Err(_) => self.resolve().await,
            Ok(outcome) => outcome,
        };
        self.lane_is_free = outcome != Err(Failure::Unknown);
        outcome
    }

    async fn resolve(&self) -> Result<Answer, Failure> {
        let (fleet, request) = (&self.fleet, Request::Resolve(self.ticket));
        loop {
            match call(fleet, fleet.any_machine(), self.partition, None, &request).await {
                Ok((_, Ok(Reply::Answer(answer)))) => {
                    info!("a ticket is resolved as committed");
                    return Ok(answer);
                }
                Ok((_, Ok(Reply::Aborted))) => {
                    info!("a ticket is resolved as aborted");
                    return Err(Failure::Refused("barred".into()));
                }
                Ok((_, Ok(_))) => {
                    assert!(self.tickets_may_expire, "a ticket expired within the hour");
                    return Err(Failure::Unknown);
                }
                _ => fleet.outside.sleep(RESOLVE_PAUSE).await,
            }
        }
    }
}

#[async_trait]
impl Session for KvSession {
    fn enter_by(&mut self, machine: usize) {
        self.machine = machine;
    }

    fn begin(&mut self, read_only: bool) {
        (self.handle, self.opens, self.leader) =
            (self.fleet.dice().number(), Some(read_only), None);
    }

    async fn step(&mut self, step: &Step) -> Result<Answer, Failure> {
        self.order(Some(step), None).await
    }

    async fn commit(&mut self) -> Result<(), Failure> {
        self.finish(None).await.map(drop)
    }

    async fn step_alone(&mut self, step: &Step) -> Result<Answer, Failure> {
        self.begin(matches!(step, Step::Get { .. } | Step::Scan { .. }));
        self.finish(Some(step)).await
    }

    async fn abandon(&mut self) {
        let request = Request::RollBack { handle: self.handle };
        let rolled_back = call(&self.fleet, self.machine, self.partition, self.leader, &request);
        drop(self.fleet.outside.timeout(PATIENCE, rolled_back).await);
    }
}
