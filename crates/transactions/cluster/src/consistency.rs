//! Comparing a partition's replicas by checksum, as CockroachDB's consistency checker does.
//!
//! A *pass* covers all of a partition's rows, one *slice* after another. For each slice the leader logs
//! an entry, every replica keeps its view at that entry, and each voter hashes the same stretch of it.
//!
//! CHECKSUM-1. Only checksums of the same entry are compared. A voter that does not answer holds the pass
//!             up, and is no difference.
//! CHECKSUM-2. A difference is recorded in the partition itself, and no row is changed for it. It stays until an
//!             ordered pass has found none. Till then a replica that it *accuses* is the last to lead or be copied.
//! CHECKSUM-3. A view is held for one slice, so it pins little. Where the pass goes on is recorded too, so
//!             it outlasts any number of leaders.
//! CHECKSUM-4. A routine slice is taken only at a leader that is awake, and whose tenant has done something
//!             since the last (R8). All of a node's together take a hundredth of one thread's time,
//!             and its ordered slices a tenth. Waiting for the disk or for a thread counts as time.
//! CHECKSUM-5. A difference ends no pass, since another replica may be wrong further on. The rest is compared at
//!             once, as if it had been ordered.

mod uncompared;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use rookery_kv as kv;
use rookery_layout::PartitionId;
use rookery_multiraft::{Event, View};
use rookery_runtime::format::{self, Format};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Caller, Moment, NodeId, Service, ServiceId};
use rookery_transaction::{Checks, Checksum, Difference, Leader, Pass, Slice};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell};

use crate::{Cluster, LeaderService, RouteError};

const ROUTINE: Effort =
    Effort { slice_bytes: 4 << 20, rest_factor: 100, patience: Duration::from_secs(300) };
const ORDERED: Effort =
    Effort { slice_bytes: 8 << 20, rest_factor: 10, patience: Duration::from_secs(30) };
/// A statement may wait behind one step, which takes about a third of a millisecond.
const STEP_BYTES: usize = 128 << 10;
/// After a step that has stalled.
const REST_MAX: Duration = Duration::from_secs(2);
/// A leader counts as used for a minute after its last use, so each that is used gets a look.
const LOOK_INTERVAL: Duration = Duration::from_secs(30);
/// A node that has just started has enough to do.
const FIRST_LOOK_AFTER: Duration = Duration::from_secs(600);
/// How long one partition's slices follow each other, before another's turn or an answer.
const ROUTINE_TURN: Duration = Duration::from_secs(30);
const ORDERED_TURN: Duration = Duration::from_secs(2);
/// How long a view waits to be asked for, and a question for its view.
const VIEW_WAIT_MAX: Duration = Duration::from_secs(5);
const VIEWS_MAX: usize = 1024;

/// CHECKSUM-4.
struct Effort {
    /// Replicas must agree on it, so it belongs to the format.
    slice_bytes: usize,
    /// A step and the rest after it last this many times as long as the step.
    rest_factor: u32,
    /// How long a voter may take over a slice.
    patience: Duration,
}

impl Effort {
    fn of(is_ordered: bool) -> Effort {
        if is_ordered { ORDERED } else { ROUTINE }
    }
}

/// How an ordered pass stands.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    pub is_done: bool,
    /// What this call has compared.
    pub bytes: u64,
    /// The voters that hold it up.
    pub silent: Vec<NodeId>,
    pub differences: Vec<Difference>,
}

#[derive(Default)]
pub(crate) struct Consistency {
    /// Each with the id of its entry, and when that was applied.
    views: Mutex<VecDeque<(u64, Moment, View)>>,
    view_added: Notify,
    /// When the next routine step may be taken, and the next ordered one.
    free_at: [tokio::sync::Mutex<Moment>; 2],
    /// The replicas whose records may have a difference, each with the entry that last suggested it.
    suspects: Mutex<BTreeMap<PartitionId, u64>>,
    /// At first, all are suspects.
    all_suspected: OnceCell<()>,
    /// So that the host hears the later record last.
    reviewing: tokio::sync::Mutex<()>,
}

#[derive(Serialize, Deserialize)]
struct ChecksumRequest {
    partition: PartitionId,
    id: u64,
    pass: Pass,
}

impl Consistency {
    pub fn keep(&self, id: u64, view: View, now: Moment) {
        self.suspects.lock().insert(view.partition, id);
        let mut views = self.views.lock();
        if views.len() >= VIEWS_MAX {
            views.pop_front();
        }
        views.push_back((id, now, view));
        self.view_added.notify_waiters();
    }

    /// Nobody asks for those of learners, nor for those of entries that are replayed.
    pub fn expire(&self, now: Moment) {
        self.views.lock().retain(|&(_, since, _)| now - since < VIEW_WAIT_MAX);
    }

    async fn take(&self, partition: PartitionId, id: u64) -> View {
        loop {
            let added = self.view_added.notified();
            {
                let mut views = self.views.lock();
                let at = views.iter().position(|it| (it.2.partition, it.0) == (partition, id));
                if let Some((_, _, view)) = at.and_then(|at| views.remove(at)) {
                    return view;
                }
            }
            added.await;
        }
    }
}

impl Cluster {
    /// The view that this node's replica has had at [`Leader::propose_checksum`], once it has come that far.
    pub async fn take_view(&self, partition: PartitionId, id: u64) -> View {
        self.consistency.take(partition, id).await
    }

    /// Works on an ordered pass for a few seconds, from the first row if it `begins`.
    pub async fn verify(
        &self,
        partition: PartitionId,
        hints: &[NodeId],
        begins: bool,
        patience: Duration,
    ) -> Result<Verification, RouteError> {
        let request = format::encode_in(Format::FIVE, &begins).into();
        let (_, reply) =
            self.call(partition, hints, ServiceId::Consistency, request, patience).await?;
        format::decode::<kv::Result<_>>(&reply).ok().and_then(Result::ok).ok_or(RouteError::Lost)
    }

    /// Begins a pass over each partition that this node leads, `interval` after its last ended (CHECKSUM-4).
    pub async fn verify_routinely(self: Arc<Self>, interval: Duration) {
        self.env.sleep(FIRST_LOOK_AFTER.min(interval)).await;
        loop {
            let next_look = self.env.now() + LOOK_INTERVAL.min(interval);
            let mut leaders = self.leaders();
            leaders.retain(|it| !self.is_unused(it));
            for leader in &leaders {
                if let Err(error) = self.take_routine_turn(leader, interval).await {
                    tracing::debug!(partition = %leader.partition(), %error, "a check is put off");
                }
            }
            self.finish_urgent_passes().await;
            self.env.sleep(next_look - self.env.now()).await;
        }
    }

    /// CHECKSUM-5. A pass needs all voters, so it is enough that the first sees to it.
    async fn finish_urgent_passes(&self) {
        let differing = Vec::from_iter(self.differences().await.into_iter().map(|it| it.0));
        for (partition, members) in self.members(differing).await {
            while members.voters.iter().min() == Some(&self.network.me())
                && self.read_checks(partition).await.is_ok_and(|it| it.is_urgent())
                && let Ok(pass) =
                    self.verify(partition, &members.voters, false, VIEW_WAIT_MAX).await
                && !pass.is_done
                && pass.silent.is_empty()
            {}
        }
    }

    /// Those that this node's replicas have on record. It wakes none.
    pub async fn differences(&self) -> Vec<(PartitionId, Difference)> {
        let Consistency { suspects, all_suspected, .. } = &self.consistency;
        let suspect_all = async || {
            for partition in self.hosted().await {
                suspects.lock().entry(partition).or_default();
            }
        };
        all_suspected.get_or_init(suspect_all).await;
        let (mut differences, suspected) = (Vec::new(), suspects.lock().clone());
        for (partition, id) in suspected {
            let disk = self.disk.clone();
            let read = move || Checks::at_rest(partition, &*disk.log, &*disk.store);
            let Ok(checks) = self.env.offload(read).await else { continue };
            let mut suspects = suspects.lock();
            if checks.differences.is_empty() && suspects.get(&partition) == Some(&id) {
                suspects.remove(&partition);
            }
            differences.extend(checks.differences.into_iter().map(|it| (partition, it)));
        }
        differences
    }

    async fn read_checks(&self, partition: PartitionId) -> kv::Result<Checks> {
        let store = self.disk.store.clone();
        self.env.offload(move || Checks::stored(partition, &*store)).await
    }

    /// CHECKSUM-2. Tells the host whom this node's replica knows to be accused.
    pub(crate) fn review_accused(self: &Arc<Self>, view: &View) {
        let (cluster, partition) = (self.clone(), view.partition);
        if let (Ok(_turn), Some(checks)) =
            (self.consistency.reviewing.try_lock(), Checks::in_memory(view))
        {
            return self.tell(Event::Accused { partition, nodes: checks.accused() });
        }
        self.env.spawn(async move {
            let _turn = cluster.consistency.reviewing.lock().await;
            if let Ok(checks) = cluster.read_checks(partition).await {
                cluster.tell(Event::Accused { partition, nodes: checks.accused() });
            }
        });
    }

    async fn take_routine_turn(&self, leader: &Arc<Leader>, interval: Duration) -> kv::Result<()> {
        let (mut checks, until) =
            (self.read_checks(leader.partition()).await?, self.env.now() + ROUTINE_TURN);
        let since = Duration::from_micros(self.env.wall_clock().0.abs_diff(checks.ended_at.0));
        let mut is_due = checks.pass.is_some() || since >= interval;
        while is_due && checks.activity != leader.activity() && self.env.now() < until {
            leader.open().await?;
            let mut progress = Verification::default();
            checks = self.compare_slice(leader, checks, false, &mut progress).await?;
            is_due = checks.pass.is_some() && !checks.is_urgent() && progress.silent.is_empty();
        }
        Ok(())
    }

    async fn take_ordered_turn(
        &self,
        leader: &Arc<Leader>,
        begins: bool,
    ) -> kv::Result<Verification> {
        let (mut progress, until) = (Verification::default(), self.env.now() + ORDERED_TURN);
        let begin = |checks: &mut Checks| {
            checks.pass = begins.then(|| Pass::new(true)).or(checks.pass.take())
        };
        let is_under_way = |checks: &Checks| {
            checks.is_urgent() || checks.pass.as_ref().is_some_and(|it| it.is_ordered)
        };
        let mut checks = leader.change_checks(begin).await?;
        while is_under_way(&checks) {
            checks = self.compare_slice(leader, checks, true, &mut progress).await?;
            if !progress.silent.is_empty() || self.env.now() >= until {
                break;
            }
        }
        Ok(Verification {
            is_done: !is_under_way(&checks),
            differences: checks.differences,
            ..progress
        })
    }

    /// Compares the slice that is next by `checks`, and returns how they stand afterwards.
    async fn compare_slice(
        &self,
        leader: &Arc<Leader>,
        checks: Checks,
        is_ordered: bool,
        progress: &mut Verification,
    ) -> kv::Result<Checks> {
        let (partition, voters, activity) =
            (leader.partition(), leader.voters(), leader.activity());
        progress.silent = voters.iter().copied().filter(|&it| !self.is_linked(it)).collect();
        if leader.is_draining() {
            return Err(kv::Error::LeaderLost);
        } else if !progress.silent.is_empty() {
            return Ok(checks);
        }
        let pass = checks.pass.clone().unwrap_or(Pass::new(false));
        let id = leader.propose_checksum().await?;
        let request = ChecksumRequest { partition, id, pass: Pass { is_ordered, ..pass.clone() } };
        let request = Bytes::from(format::encode_in(Format::FIVE, &request));
        let ask = async |&node: &NodeId| {
            let call = self.network.call(node, ServiceId::Checksum, request.clone());
            let reply = self.env.timeout(Effort::of(is_ordered).patience, call).await.ok()?.ok()?;
            Some((node, format::decode::<Option<Checksum>>(&reply).ok()??))
        };
        let mut answers =
            Vec::from_iter(join_all(voters.iter().map(&ask)).await.into_iter().flatten());
        let Some((_, own)) = answers.iter().find(|it| it.0 == self.network.me()).cloned() else {
            return Err(kv::Error::LeaderLost);
        };
        answers.retain(|(_, checksum)| checksum.at == own.at); // CHECKSUM-1
        progress.silent = voters
            .iter()
            .copied()
            .filter(|&it| answers.iter().all(|answer| answer.0 != it))
            .collect();
        let is_alike = answers.iter().all(|(_, checksum)| checksum.hash == own.hash);
        if is_alike && !progress.silent.is_empty() {
            return Ok(checks);
        }
        let agreeing = |hash| answers.iter().filter(|it| it.1.hash == hash).count();
        let odd = answers.iter().filter(|it| 2 * agreeing(it.1.hash) <= voters.len());
        let (at, nodes, now) = (own.at, Vec::from_iter(odd.map(|it| it.0)), self.env.wall_clock());
        match is_alike {
            true => tracing::debug!(%partition, is_ordered, "a slice is alike on all replicas"),
            false => tracing::error!(%partition, ?at, ?nodes, "the replicas of a partition differ"),
        }
        progress.bytes += own.bytes as u64;
        // Slices that differ can end at different rows, and none is to be passed over.
        let next = answers.iter().filter_map(|it| it.1.next.clone()).min();
        let record = |latest: &mut Checks| {
            let is_compared = latest.pass == checks.pass && progress.silent.is_empty();
            latest.activity = activity;
            if !is_alike {
                latest.pass.get_or_insert(Pass::new(false));
                latest.accuse(at, nodes, &voters); // CHECKSUM-5
            }
            match next {
                _ if !is_compared => {}
                Some(next) => latest.pass.get_or_insert(pass).next = next,
                None => latest.end_pass(now), // CHECKSUM-2
            }
        };
        leader.change_checks(record).await
    }

    async fn checksum(
        &self,
        ChecksumRequest { partition, id, pass }: ChecksumRequest,
    ) -> Option<Checksum> {
        let view =
            self.env.timeout(VIEW_WAIT_MAX, self.consistency.take(partition, id)).await.ok()?;
        let Effort { slice_bytes, rest_factor, .. } = Effort::of(pass.is_ordered);
        let mut slice = Slice::new(view, pass.next, slice_bytes);
        let mut free_at = self.consistency.free_at[usize::from(pass.is_ordered)].lock().await;
        while slice.checksum().is_none() {
            self.env.sleep(*free_at - self.env.now()).await;
            let began = self.env.now();
            slice =
                self.env.offload(move || slice.extend(STEP_BYTES).map(|()| slice)).await.ok()?;
            *free_at = began + REST_MAX.min((self.env.now() - began) * rest_factor);
        }
        slice.checksum()
    }
}

pub(crate) struct Services(pub Arc<Cluster>);

impl LeaderService for Services {
    fn answer(&self, leader: Arc<Leader>, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(begins) = format::decode(&request) else { return Bytes::new() };
            format::encode_in(Format::FIVE, &self.0.take_ordered_turn(&leader, begins).await).into()
        })
    }
}

impl Service for Services {
    fn answer(&self, _: Caller, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(async move {
            let Ok(request) = format::decode::<ChecksumRequest>(&request) else {
                return Bytes::new();
            };
            let checksum = self
                .0
                .env
                .timeout(Effort::of(request.pass.is_ordered).patience, self.0.checksum(request));
            format::encode_in(Format::FIVE, &checksum.await.ok().flatten()).into()
        })
    }
}
