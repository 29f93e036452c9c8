//! Creating a partition, and changing which nodes hold it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use rookery_layout::PartitionId;
use rookery_partition::Event;
use rookery_runtime::{Caller, NodeId, ServiceId, format};
use rookery_transaction::{Insistence, Leader};
use serde::{Deserialize, Serialize};

use crate::door::{Found, Knock, Verdict};
use crate::{Cluster, LeaderService, POLL_INTERVAL, RouteError};

/// One request waits this long for the shape, so that none outlives a caller that gave up.
const WAIT_MAX: Duration = Duration::from_millis(500);
const HEIR_LAG_MAX: Duration = Duration::from_millis(30);
/// The longest that a handover holds new transactions up while it waits for running ones.
const DRAIN_PATIENCE: Duration = Duration::from_millis(180);
const DRAIN_RETRY: Duration = Duration::from_millis(500);
/// Transactions that have outlasted this many drains are aborted by the next.
const DRAINS_BEFORE_FORCE: u32 = 8;

#[derive(Serialize, Deserialize)]
struct Shape {
    voters: Vec<NodeId>,
    lead: Option<NodeId>,
    insistence: Insistence,
}

impl Cluster {
    /// Creates a partition, led by the first of `voters` that can be reached, and waits until it
    /// serves. Call it once for an id, ever: the replicas trust that they have no past.
    pub async fn create(
        &self,
        partition: PartitionId,
        voters: &[NodeId],
        patience: Duration,
    ) -> Result<(), RouteError> {
        let request = Knock::Founding.seal(partition, format::encode(voters).into());
        for &founder in voters {
            if let Verdict::Answered(_) =
                self.knock(founder, ServiceId::Membership, request.clone()).await?
            {
                self.routes.set(partition, founder);
                return self
                    .reshape(partition, voters, voters, None, Insistence::Firm, patience)
                    .await;
            }
        }
        Err(RouteError::Unavailable)
    }

    pub(crate) fn found(&self, partition: PartitionId, voters: &[u8]) {
        if let Ok(voters) = format::decode(voters) {
            self.tell(Event::Create { partition, voters });
        }
    }

    /// Moves replicas, live, until `voters` hold the partition and `lead`, if given, leads it.
    /// If it fails, the move may go on or stop midway; calling again resumes it.
    pub async fn reshape(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        voters: &[NodeId],
        lead: Option<NodeId>,
        insistence: Insistence,
        patience: Duration,
    ) -> Result<(), RouteError> {
        assert!(!voters.is_empty() && lead.is_none_or(|lead| voters.contains(&lead)));
        let request =
            Bytes::from(format::encode(&Shape { voters: voters.to_vec(), lead, insistence }));
        let (hints, deadline) = ([hints, voters].concat(), self.env.now() + patience);
        loop {
            let patience = deadline - self.env.now();
            match self
                .call(partition, &hints, ServiceId::Membership, request.clone(), patience)
                .await
            {
                Ok((_, reply)) if format::decode(&reply) == Ok(true) => return Ok(()),
                Err(RouteError::Gone) => return Err(RouteError::Gone),
                _ if self.env.now() >= deadline => return Err(RouteError::Lost),
                _ => self.env.sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Works toward `shape` for a while, and returns whether the partition has it.
    async fn approach(&self, leader: &Arc<Leader>, shape: Shape) -> bool {
        let Shape { voters: goal, lead, insistence } = shape;
        let (me, deadline) = (self.network.me(), self.env.now() + WAIT_MAX);
        let (partition, term) = (leader.partition(), leader.term());
        self.tell(Event::Reshape { partition, term, voters: goal.clone() });
        while self.env.now() < deadline {
            let voters = leader.voters();
            let joined = goal.iter().all(|node| voters.contains(node))
                && leader.state().members.learners.is_empty();
            if joined && voters.iter().all(|node| goal.contains(node) || *node == me) {
                if goal.contains(&me) && lead.is_none_or(|lead| lead == me) {
                    return true;
                }
                if must_wait(leader, insistence) {
                    self.env.sleep(DRAIN_RETRY).await;
                    return false;
                }
                let heirs = self.ready_heirs(leader, lead.map_or(goal, |lead| vec![lead])).await;
                if !heirs.is_empty() {
                    self.try_to_hand_over(leader, heirs, insistence).await;
                }
                return false;
            }
            if self.env.timeout(POLL_INTERVAL, leader.deposed()).await.is_ok() {
                break;
            }
        }
        false
    }

    /// Those that could serve at once. A new replica has the whole log long before it has applied
    /// it, and as leader it would keep everybody waiting until it had.
    async fn ready_heirs(&self, leader: &Leader, mut heirs: Vec<NodeId>) -> Vec<NodeId> {
        let (applied, partition) = (leader.state().applied.index, leader.partition());
        // Nor could one that lacks some of the log, and each attempt would restart its snapshot.
        let keeping_up = self.ask(move |host| {
            heirs.retain(|&heir| host.is_ready_heir(partition, heir));
            heirs
        });
        let heirs = keeping_up.await;
        self.env.sleep(HEIR_LAG_MAX).await;
        let request = Bytes::from(format::encode(&partition));
        let is_ready = async |heir| {
            let reply = self.network.call(heir, ServiceId::Replication, request.clone()).await;
            let theirs: Option<u64> = format::decode(&reply.ok()?).ok()?;
            theirs.is_none_or(|theirs| theirs >= applied).then_some(heir)
        };
        join_all(heirs.into_iter().map(&is_ready)).await.into_iter().flatten().collect()
    }

    /// Lets new transactions in again, rather than keep them waiting for one that is slow.
    async fn try_to_hand_over(
        &self,
        leader: &Arc<Leader>,
        heirs: Vec<NodeId>,
        insistence: Insistence,
    ) {
        let draining = leader.drain();
        let may_force =
            || draining.predecessors() >= DRAINS_BEFORE_FORCE && !must_wait(leader, insistence);
        if draining.finish(DRAIN_PATIENCE).await || may_force() {
            return self.hand_over(leader, heirs).await;
        }
        drop(draining);
        if !leader.is_draining() {
            self.answer_waiters(leader.partition(), &Found::Here(leader.clone()));
        }
        self.env.sleep(DRAIN_RETRY).await;
    }
}

/// A large transaction outlasts any drain, and may have begun after the move was planned.
fn must_wait(leader: &Leader, insistence: Insistence) -> bool {
    leader.is_spared_by(insistence)
        || insistence == Insistence::Sparing && leader.state().is_staging()
}

pub(crate) struct Membership(pub Arc<Cluster>);

#[async_trait]
impl LeaderService for Membership {
    async fn answer(&self, leader: Arc<Leader>, _: Caller, request: Bytes) -> Bytes {
        let reached = match format::decode(&request) {
            Ok(shape) => self.0.approach(&leader, shape).await,
            Err(_) => false,
        };
        format::encode(&reached).into()
    }
}
