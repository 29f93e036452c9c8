//! Creating a partition, and changing which nodes hold it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use rookery_kv as kv;
use rookery_layout::{PartitionId, TenantNonce};
use rookery_multiraft::{Event, Goal, Members, Quarantine, Refusal, Zones};
use rookery_runtime::{Caller, NodeId, ServiceId, format};
use rookery_transaction::{Leader, MovePriority};
use serde::{Deserialize, Serialize};

use crate::dispatch::{Found, RequestMode, Verdict};
use crate::{Cluster, LeaderService, POLL_INTERVAL, RouteError, SEQUENCES_PATIENCE};

/// One request waits this long for the shape, so that none outlives a caller that gave up.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// While a learner is filled it looks ever less often, and so sees the shape late by this part of its wait at most.
const POLLS_PER_WAIT: u32 = 4;
const HEIR_LAG_MAX: Duration = Duration::from_millis(30);
/// How long a handover holds new transactions up while it waits for running ones. With the election
/// that follows, that is under 100 ms.
const SHORT_DRAIN_PATIENCE: Duration = Duration::from_millis(50);
const SHORT_DRAINS: u32 = 4;
/// For a tenant that always has a slow transaction open. A longer pause is better than aborting it.
const DRAIN_PATIENCE: Duration = Duration::from_millis(180);
const DRAIN_RETRY: Duration = Duration::from_millis(500);
/// Writers that have outlasted this many drains are aborted by the next.
const DRAINS_BEFORE_FORCE: u32 = SHORT_DRAINS + 8;
/// Readers are not, and across partitions they need five round trips to give way. Each further drain
/// waits this much longer for them, up to a limit.
const READERS_PATIENCE_STEP: Duration = Duration::from_millis(500);
const READERS_PATIENCE_MAX: Duration = Duration::from_secs(3);

/// Which nodes are to hold a partition, and which to lead it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub voters: Vec<NodeId>,
    pub lead: Option<NodeId>,
    pub insistence: MovePriority,
    /// Of the old voters and the new. The leader needs it only for those that it has no link to.
    pub zones: BTreeMap<NodeId, Option<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReshapeError {
    #[error(transparent)]
    Route(#[from] RouteError),
    /// With the voters that the partition has instead (R13).
    #[error("the partition cannot be given those replicas: {reason}")]
    Refused { reason: Refusal, voters: Vec<NodeId> },
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with a [`Reply`].
    Approach(Shape),
    /// Answered with a `kv::Result<()>`.
    Bind(TenantNonce),
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Reached,
    Underway,
    Refused { reason: Refusal, voters: Vec<NodeId> },
}

impl Cluster {
    /// Creates a partition, led by the first of `voters` that can be reached, and waits until it
    /// serves. Call it once for an id, ever: the replicas trust that they have no past.
    /// `candidates` are all the nodes that could have held it.
    pub async fn create(
        &self,
        partition: PartitionId,
        voters: &[NodeId],
        candidates: &Zones,
        patience: Duration,
    ) -> Result<(), ReshapeError> {
        let refused = |reason| ReshapeError::Refused { reason, voters: Vec::new() };
        candidates.check_first_voters(voters).map_err(refused)?;
        let request = RequestMode::Bootstrap.seal(partition, format::encode(voters).into());
        for &founder in voters {
            if let Verdict::Answered(_) =
                self.knock(founder, ServiceId::Membership, request.clone()).await?
            {
                self.routes.set(partition, founder);
                let (insistence, zones) = (MovePriority::Firm, BTreeMap::new());
                let shape = Shape { voters: voters.to_vec(), lead: None, insistence, zones };
                return self.reshape(partition, voters, &shape, patience).await;
            }
        }
        Err(RouteError::Unavailable.into())
    }

    /// Makes a partition that has just been created `tenant`'s for good. False if it has a past.
    pub async fn bind(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        tenant: TenantNonce,
        patience: Duration,
    ) -> Result<bool, RouteError> {
        let request = format::encode(&Request::Bind(tenant)).into();
        let (_, reply) =
            self.call(partition, hints, ServiceId::Membership, request, patience).await?;
        match format::decode(&reply) {
            Ok(Ok(())) => Ok(true),
            Ok(Err(kv::Error::WrongTenant)) => Ok(false),
            _ => Err(RouteError::Lost),
        }
    }

    pub(crate) fn found(&self, partition: PartitionId, voters: &[u8]) {
        if let Ok(voters) = format::decode(voters) {
            self.tell(Event::Create { partition, voters });
        }
    }

    /// Moves replicas, live, until the partition has `shape`, unless that would make it less safe.
    /// If it fails, the move may go on or stop midway; calling again resumes it.
    pub async fn reshape(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        shape: &Shape,
        patience: Duration,
    ) -> Result<(), ReshapeError> {
        let Shape { voters, lead, .. } = shape;
        assert!(!voters.is_empty() && lead.is_none_or(|lead| voters.contains(&lead)));
        let request = Bytes::from(format::encode(&Request::Approach(shape.clone())));
        let (hints, deadline) = ([hints, voters].concat(), self.env.now() + patience);
        loop {
            let patience = deadline - self.env.now();
            let call =
                self.call(partition, &hints, ServiceId::Membership, request.clone(), patience);
            match call.await.map(|(_, reply)| format::decode(&reply)) {
                Ok(Ok(Reply::Reached)) => return Ok(()),
                Ok(Ok(Reply::Refused { reason, voters })) => {
                    return Err(ReshapeError::Refused { reason, voters });
                }
                Err(RouteError::Gone) => return Err(RouteError::Gone.into()),
                _ if self.env.now() >= deadline => return Err(RouteError::Lost.into()),
                _ => self.env.sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns once the leader's state has every change of members that is committed by now, or it is
    /// deposed. Other nodes act on a change without waiting for the leader's disk.
    pub async fn await_members(&self, leader: &Leader) {
        let partition = leader.partition();
        let changed_by = self.ask(move |host| host.members_changed_by(partition)).await;
        while leader.state().applied.index < changed_by && !leader.is_deposed() {
            self.env.sleep(POLL_INTERVAL).await;
        }
    }

    /// An order is believed only about the zones of nodes that cannot speak for themselves.
    async fn goal(&self, leader: &Leader, shape: Shape) -> Goal {
        let (Shape { voters, zones: of, .. }, state) = (shape, leader.state());
        let (mut zones, linked) = (Zones { of, ..Zones::default() }, self.network.linked());
        for node in state.members.all().chain(voters.iter().copied()) {
            if let Some(linked) = linked.iter().find(|it| it.id == node) {
                zones.of.insert(node, linked.zone.clone());
            } else if self.durable_bar(node).await == Some(Quarantine::Forgotten) {
                zones.forgotten.insert(node);
            }
        }
        Goal { voters, zones }
    }

    /// A late order may name a disk that has just been lost, and still passes for alive. Once that was
    /// invited, a power cut would leave the partition waiting for it.
    async fn newcomers_answer(&self, leader: &Leader, goal: &Goal) -> bool {
        let (members, mut newcomers) = (leader.state().members.clone(), goal.voters.clone());
        newcomers
            .retain(|it| !members.lasting_voters().contains(it) && !members.learners.contains(it));
        if newcomers.is_empty() {
            return true;
        }
        let invitable = self.ask(|host| {
            newcomers.retain(|&it| host.is_alive(it));
            newcomers
        });
        let request = Bytes::from(format::encode(&leader.partition()));
        let call = |node| self.network.call(node, ServiceId::Replication, request.clone());
        join_all(invitable.await.into_iter().map(call)).await.iter().all(Result::is_ok)
    }

    /// Works toward `shape` for a while.
    async fn approach(&self, leader: &Arc<Leader>, shape: Shape) -> Reply {
        let Shape { lead, insistence, .. } = shape;
        let (partition, term) = (leader.partition(), leader.term());
        // CHECKSUM-2. It would never take the lead, and the rest of the move must end.
        let Ok(sound) = leader.sound_voters().await else { return Reply::Underway };
        let lead = lead.filter(|it| sound.contains(it) || !leader.voters().contains(it));
        let goal = self.goal(leader, shape).await;
        if !self.newcomers_answer(leader, &goal).await {
            return Reply::Underway;
        }
        // Even a goal that will be refused, since a swap that has begun needs one to end.
        self.tell(Event::Reshape { partition, term, goal: Box::new(goal.clone()) });
        let (me, began) = (self.network.me(), self.env.now());
        while self.env.now() - began < WAIT_MAX {
            let members = leader.state().members.clone();
            if let Some(transferees) = heirs_of_an_unwanted_swap(&members, &goal, me) {
                return self.leave(leader, transferees, insistence).await;
            }
            let Members { voters, learners, swap, .. } = members;
            if let (Err(reason), None) = (goal.check(&voters), swap) {
                return Reply::Refused { reason, voters };
            }
            let goal = &goal.voters;
            let joined = goal.iter().all(|node| voters.contains(node)) && learners.is_empty();
            if joined && voters.iter().all(|node| goal.contains(node) || *node == me) {
                if goal.contains(&me) && lead.is_none_or(|lead| lead == me) {
                    return Reply::Reached;
                }
                if !goal.contains(&me) {
                    self.await_archived(leader).await;
                }
                let transferees = lead.map_or_else(|| goal.clone(), |lead| vec![lead]);
                return self.leave(leader, transferees, insistence).await;
            }
            // Hundreds may be waiting for their copies.
            let pause = POLL_INTERVAL
                .max((self.env.now() - began) * learners.len() as u32 / POLLS_PER_WAIT);
            if self.env.timeout(pause, leader.deposed()).await.is_ok() {
                break;
            }
        }
        Reply::Underway
    }

    /// DISK-8. Each write that is refused asks again.
    pub(crate) fn hand_over_for_room(self: &Arc<Self>) {
        let leaders = self.disks.take_handovers().into_iter().filter_map(|it| self.leader(it));
        for leader in leaders.filter(|it| !it.is_draining()) {
            let (cluster, mut others) = (self.clone(), leader.voters());
            others.retain(|&it| it != self.network.me());
            self.env
                .spawn(async move { _ = cluster.leave(&leader, others, MovePriority::Firm).await });
        }
    }

    /// Makes one attempt to pass the lead to one of `transferees`.
    async fn leave(
        &self,
        leader: &Arc<Leader>,
        transferees: Vec<NodeId>,
        insistence: MovePriority,
    ) -> Reply {
        if must_wait(leader, insistence) {
            self.env.sleep(DRAIN_RETRY).await;
            return Reply::Underway;
        }
        let transferees = self.ready_heirs(leader, transferees).await;
        if !transferees.is_empty() {
            self.try_to_hand_over(leader, transferees, insistence).await;
        }
        Reply::Underway
    }

    /// Those that could serve at once. A new replica has the whole log long before it has applied
    /// it, and as leader it would keep everybody waiting until it had.
    async fn ready_heirs(&self, leader: &Leader, mut transferees: Vec<NodeId>) -> Vec<NodeId> {
        let (applied, partition) = (leader.state().applied.index, leader.partition());
        // Nor could one that lacks some of the log, and each attempt would restart its snapshot.
        let keeping_up = self.ask(move |host| {
            transferees.retain(|&transferee| host.is_ready_heir(partition, transferee));
            transferees
        });
        let transferees = keeping_up.await;
        self.env.sleep(HEIR_LAG_MAX).await;
        let request = Bytes::from(format::encode(&partition));
        let is_ready = async |transferee| {
            let reply =
                self.network.call(transferee, ServiceId::Replication, request.clone()).await;
            let theirs: Option<u64> = format::decode(&reply.ok()?).ok()?;
            theirs.is_none_or(|theirs| theirs >= applied).then_some(transferee)
        };
        join_all(transferees.into_iter().map(&is_ready)).await.into_iter().flatten().collect()
    }

    /// On a task of its own, since a leader that has stopped serving must not stay.
    pub(crate) async fn carry_and_hand_over(&self, leader: &Arc<Leader>, transferees: Vec<NodeId>) {
        self.env.timeout(SEQUENCES_PATIENCE, leader.return_sequences()).await.ok();
        let (leaving, host) = (leader.clone(), self.events.clone());
        self.env.spawn(async move {
            leaving.carry_transactions().await;
            _ = host.send(Event::HandOver { partition: leaving.partition(), transferees });
        });
        leader.deposed().await;
    }

    /// Lets new transactions in again, rather than keep them waiting for one that is slow. The next
    /// attempt then waits for a moment when none is open.
    async fn try_to_hand_over(
        &self,
        leader: &Arc<Leader>,
        transferees: Vec<NodeId>,
        insistence: MovePriority,
    ) {
        let failures = leader.drains_given_up();
        if failures > 0 {
            leader.await_lull(DRAIN_RETRY).await;
        }
        let draining = leader.drain().carrying();
        let patience = if failures < SHORT_DRAINS { SHORT_DRAIN_PATIENCE } else { DRAIN_PATIENCE };
        let may_force = || failures >= DRAINS_BEFORE_FORCE && !must_wait(leader, insistence);
        if draining.finish(patience).await {
            return self.carry_and_hand_over(leader, transferees).await;
        }
        let for_readers = may_force().then(|| {
            (READERS_PATIENCE_STEP * (failures - DRAINS_BEFORE_FORCE + 1)).min(READERS_PATIENCE_MAX)
        });
        if let Some(patience) = for_readers
            && draining.spare_readers(patience).await
        {
            return self.carry_and_hand_over(leader, transferees).await;
        }
        drop(draining);
        if !leader.is_draining() {
            self.answer_waiters(leader.partition(), &Found::Here(leader.clone()));
        }
        // The tenant gets as long as it was held up.
        if let Some(patience) = for_readers {
            leader.await_lull(patience).await;
        }
    }
}

/// The other voters, if `leader` is being swapped out and they are not the goal: that has changed, or
/// the zones had the leader go before the others. A swap cannot be called off, and only an heir can end it.
fn heirs_of_an_unwanted_swap(
    members: &Members,
    goal: &Goal,
    leader: NodeId,
) -> Option<Vec<NodeId>> {
    members.swap.filter(|swap| swap.leaving == leader)?;
    let others = Vec::from_iter(members.voters.iter().copied().filter(|&it| it != leader));
    let is_wanted =
        others.len() == goal.voters.len() && goal.voters.iter().all(|it| others.contains(it));
    (!is_wanted).then_some(others)
}

/// A large or long transaction would be slow once it was carried, and may have begun after the move was planned.
fn must_wait(leader: &Leader, insistence: MovePriority) -> bool {
    leader.is_spared_by(insistence)
        || insistence == MovePriority::Sparing && leader.state().is_staging()
        || insistence == MovePriority::Sparing && leader.has_long_work()
}

pub(crate) struct Membership(pub Arc<Cluster>);

impl LeaderService for Membership {
    fn answer(&self, leader: Arc<Leader>, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let reply = match format::decode(&request) {
                Ok(Request::Approach(shape)) => self.0.approach(&leader, shape).await,
                Ok(Request::Bind(tenant)) => {
                    return format::encode(&leader.bind(tenant).await).into();
                }
                Err(_) => Reply::Underway,
            };
            // A leader that was replaced while its group slept still has the members of its day (R1).
            let is_true = matches!(reply, Reply::Underway) || leader.confirm().await.is_ok();
            format::encode(&if is_true { reply } else { Reply::Underway }).into()
        })
    }
}
