//! A session is its own gateway: it finds an anchor, has a lane, and resolves its tickets, sometimes
//! while the commit is still on its way.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_checker::{Answer, Failure, Step};
use rookery_cluster::RouteError;
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_runtime::NodeId;
use rookery_transaction::CommitToken;
use tracing::info;

use super::service::{Opening, Order, Reply, Request};
use super::{PATIENCE, call};
use crate::fleet::Fleet;
use crate::scenario::Scenario;
use crate::stack::{Manner, Session};

const RESOLVE_PAUSE: Duration = Duration::from_millis(100);

pub struct KvSession {
    fleet: Arc<Fleet>,
    /// Where the last transaction was anchored, and the next starts.
    partition: PartitionId,
    tickets_may_expire: bool,
    hasty_odds: u32,
    machine: usize,
    handle: u64,
    /// Until the first order is sent.
    opening: Option<Opening>,
    leader: Option<NodeId>,
    /// The latest, whose lane can be used again only if its outcome is known.
    ticket: CommitToken,
    lane_is_free: bool,
}

impl KvSession {
    pub fn new(fleet: &Arc<Fleet>, scenario: &Scenario, home: PartitionId) -> KvSession {
        let issued = fleet.outside.wall_clock();
        KvSession {
            fleet: fleet.clone(),
            partition: home,
            tickets_may_expire: scenario.outcomes_may_expire(),
            hasty_odds: scenario.hasty_odds,
            machine: fleet.any_machine(),
            handle: 0,
            opening: None,
            leader: None,
            ticket: CommitToken { gateway: fleet.dice().number(), lane: 0, sequence: 0, issued },
            lane_is_free: true,
        }
    }

    fn open(&mut self, opening: Opening) {
        (self.handle, self.opening, self.leader) =
            (self.fleet.dice().number(), Some(opening), None);
    }

    async fn order(
        &mut self,
        step: Option<&Step>,
        commit: Option<CommitToken>,
    ) -> Result<Answer, Failure> {
        let order = Order { step: step.cloned(), commit };
        let opening = self.opening.take();
        let request = Request::Order { handle: self.handle, opening, order };
        let called = call(&self.fleet, self.machine, self.partition, self.leader, &request).await;
        let (leader, reply) = called.map_err(|error| match error {
            RouteError::Unavailable => Failure::Refused("no leader".into()),
            RouteError::Lost => Failure::Unknown,
            RouteError::Gone => panic!("{} is said to be gone", self.partition),
        })?;
        self.leader = Some(leader);
        match reply {
            Ok(Reply::Answer(answer)) => Ok(answer),
            Ok(Reply::Elsewhere(partition)) => {
                self.partition = partition;
                self.open(Opening {
                    loose: false,
                    ..opening.expect("only a first order is sent on")
                });
                Box::pin(self.order(step, commit)).await
            }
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

impl Session for KvSession {
    fn enter_by(&mut self, machine: usize) {
        self.machine = machine;
    }

    fn token(&self) -> Option<CommitToken> {
        Some(self.ticket)
    }

    fn begin(&mut self, read_only: bool) {
        self.open(Opening { read_only, loose: self.fleet.dice().one_in(2) });
    }

    fn step<'a>(&'a mut self, step: &'a Step, _: Manner) -> BoxFuture<'a, Result<Answer, Failure>> {
        Box::pin(async move { self.order(Some(step), None).await })
    }

    fn commit(&mut self) -> BoxFuture<'_, Result<(), Failure>> {
        Box::pin(async move { self.finish(None).await.map(drop) })
    }

    fn step_alone<'a>(
        &'a mut self,
        step: &'a Step,
        _: Manner,
    ) -> BoxFuture<'a, Result<Answer, Failure>> {
        Box::pin(async move {
            self.begin(step.only_reads());
            self.finish(Some(step)).await
        })
    }

    fn abandon(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let request = Request::RollBack { handle: self.handle };
            let rolled_back =
                call(&self.fleet, self.machine, self.partition, self.leader, &request);
            drop(self.fleet.outside.timeout(PATIENCE, rolled_back).await);
        })
    }
}
