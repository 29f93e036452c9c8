//! Runs a node's replicas, and takes requests to the leader of any partition.
//!
//! The `driver` is the thin shell around the `partition` crate's state machine: one task that feeds
//! it events and carries out its effects. The `router` finds a partition's leader, wherever it is,
//! and the `dispatch` on that node lets the request in once the leader is awake. Copies keep to the
//! node's `pace`. Replicas are compared with each other for `consistency`.
//!
//! It knows nothing of what requests mean, and reaches the world only through `Env` and `Network`.

mod consistency;
mod dispatch;
mod driver;
mod files;
mod held_logs;
mod idle;
mod pace;
mod reshape;
mod room;
mod router;
mod set_aside;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rookery_layout::{PartitionId, TenantNonce};
use rookery_multiraft::{Event, Host, Purpose};
use rookery_runtime::format::Format;
use rookery_runtime::panic::{Mutex, RwLock};
use rookery_runtime::{Moment, NodeId, ServiceId, SharedEnv, SharedNetwork};
use rookery_storage::{self as storage, Log, Room, Store};
use rookery_transaction::{
    Disks, LatencyCounter, Leader, PresentLeaders, WaitCounter, tenant_at_rest,
};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};

pub use consistency::Verification;
pub use dispatch::LeaderService;
pub use pace::CopyThrottle;
pub use reshape::{ReshapeError, Shape};
pub use rookery_multiraft::{
    Candidate, Claim, DiskOrigin, Disposal, Goal, HeldLog, Lag, Members, Position, Quarantine,
    RecordSummary, Refusal, Stamp, Status, UnprovedStarts, Zones, is_partition,
};
pub use router::RouteError;
pub use set_aside::SetAsideFile;

/// How long a node that is stopping waits for its transactions to end before it hands over, and
/// then again for the readers that have outlived their leaders.
const RETIRING_DRAIN_MAX: Duration = Duration::from_secs(1);
/// Between one handover and the next. Thousands at once would keep the heirs too busy to answer the
/// transactions that are being waited for.
const RETIRING_INTERVAL: Duration = Duration::from_micros(250);
/// A node that is stopping takes about this long over them all, within those bounds.
const RETIRING_SPAN: Duration = Duration::from_secs(2);
const RETIRING_INTERVAL_MAX: Duration = Duration::from_millis(4);
/// For a leader that hands over to give back the values that it has reserved. By then that is in the log, or they are skipped.
const SEQUENCES_PATIENCE: Duration = Duration::from_millis(50);
/// From when a node is told to stop.
const STOP_GRACE: Duration = Duration::from_secs(7);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The waits that all of a node's tenants have alike. The autopilot takes them every few seconds.
#[derive(Default)]
pub struct Delays {
    pub log_writes: LatencyCounter,
    /// From asking to commit until that is durable or confirmed, for transactions of ordinary size.
    pub commits: LatencyCounter,
}

/// One node's part in the cluster.
pub struct Cluster {
    env: SharedEnv,
    network: SharedNetwork,
    /// Unbounded in form only: whoever sends here has a bound of its own on what is unanswered.
    events: mpsc::UnboundedSender<Event>,
    questions: mpsc::UnboundedSender<driver::Question>,
    leaders: RwLock<FxHashMap<PartitionId, Arc<Leader>>>,
    /// Leaders of the past that readers may still be using.
    former_leaders: Mutex<BTreeMap<PartitionId, Vec<Weak<Leader>>>>,
    /// Requests that wait at this node for a partition's leader to be known.
    waiting: Mutex<BTreeMap<PartitionId, Vec<oneshot::Sender<dispatch::Found>>>>,
    /// The partitions of tenants that have been dropped, and are kept.
    refusing: RwLock<BTreeSet<PartitionId>>,
    witnessed: RwLock<FxHashMap<PartitionId, u64>>,
    routes: router::Routes,
    call_lost: Notify,
    pace: Arc<CopyThrottle>,
    files: files::Files,
    archiving: held_logs::Archiving,
    consistency: consistency::Consistency,
    latencies: Arc<LatencyCounter>,
    waits: Arc<WaitCounter>,
    delays: Arc<Delays>,
    disk: driver::Disk,
    disks: Arc<Disks>,
    set_aside: set_aside::Files,
    format: Arc<AtomicU8>,
    present_leaders: Arc<OnceLock<Weak<dyn PresentLeaders>>>,
    is_short_of_memory: AtomicBool,
    is_warm: AtomicBool,
    retiring_since: OnceLock<rookery_runtime::Moment>,
    failure: OnceLock<storage::Error>,
    failing: Notify,
}

impl Cluster {
    /// `store` must merge with `rookery_kv::cells::merge`. Idle replicas are evicted while more than
    /// `loaded_max` are in memory.
    pub fn start(
        env: SharedEnv,
        network: SharedNetwork,
        log: Arc<dyn Log>,
        store: Arc<dyn Store>,
        origin: DiskOrigin,
        loaded_max: usize,
    ) -> Arc<Cluster> {
        let (events, event_queue) = mpsc::unbounded_channel();
        let (questions, question_queue) = mpsc::unbounded_channel();
        let disk = driver::Disk { log, store };
        let disks = Arc::new(Disks::new(network.me()));
        let cluster = Arc::new(Cluster {
            env,
            network,
            events,
            questions,
            leaders: RwLock::default(),
            former_leaders: Mutex::default(),
            waiting: Mutex::default(),
            refusing: RwLock::default(),
            witnessed: RwLock::default(),
            routes: router::Routes::default(),
            call_lost: Notify::new(),
            pace: Arc::default(),
            files: Default::default(),
            archiving: Default::default(),
            consistency: Default::default(),
            latencies: Arc::default(),
            waits: Arc::default(),
            delays: Arc::default(),
            disk: disk.clone(),
            disks,
            set_aside: Default::default(),
            format: Arc::new(Format::BASE.0.into()),
            present_leaders: Arc::default(),
            is_short_of_memory: false.into(),
            is_warm: AtomicBool::new(false),
            retiring_since: OnceLock::new(),
            failure: OnceLock::new(),
            failing: Notify::new(),
        });
        let host = (origin, loaded_max);
        let driver = driver::run(cluster.clone(), disk, host, event_queue, question_queue);
        cluster.env.spawn_urgently(Box::pin(driver));
        cluster.network.serve(ServiceId::Room, Arc::new(room::Listener(cluster.disks.clone())));
        cluster.network.serve(ServiceId::Files, Arc::new(files::Sender(cluster.clone())));
        cluster.serve(ServiceId::Membership, Arc::new(reshape::Membership(cluster.clone())));
        let checks = Arc::new(consistency::Services(cluster.clone()));
        cluster.serve(ServiceId::Consistency, checks.clone());
        cluster.network.serve(ServiceId::Checksum, checks);
        cluster
    }

    pub fn env(&self) -> &SharedEnv {
        &self.env
    }

    pub fn network(&self) -> &SharedNetwork {
        &self.network
    }

    /// Of every transaction that has committed at this node since it started.
    pub fn latencies(&self) -> &Arc<LatencyCounter> {
        &self.latencies
    }

    /// Of every tenant's transaction that has waited at this node since it started.
    pub fn waits(&self) -> &WaitCounter {
        &self.waits
    }

    pub fn delays(&self) -> &Arc<Delays> {
        &self.delays
    }

    /// The newest format that this node knows to be in force, and so may store and send.
    pub fn format(&self) -> Format {
        Format(self.format.load(Ordering::Relaxed))
    }

    /// Says how a former leader's transactions reach its successor.
    pub fn reach_leaders_by(&self, leaders: Arc<dyn PresentLeaders>) {
        self.present_leaders.get_or_init(|| Arc::downgrade(&leaders));
    }

    /// One on this node that has been deposed, and still has transactions.
    pub fn former_leader(&self, partition: PartitionId, term: u64) -> Option<Arc<Leader>> {
        self.former_leaders(partition).into_iter().find(|it| it.term() == term)
    }

    /// Those that somebody still uses.
    pub fn former_leaders(&self, partition: PartitionId) -> Vec<Arc<Leader>> {
        let all = self.former_leaders.lock();
        all.get(&partition).into_iter().flatten().filter_map(Weak::upgrade).collect()
    }

    pub fn take_up_format(&self, format: Format) {
        self.format.fetch_max(format.0, Ordering::Relaxed);
        if format >= Format::TWELVE {
            self.disk.store.allow_own_files();
        }
    }

    /// On this node's disk, if that is known.
    pub fn room(&self) -> Option<Room> {
        self.disk.store.room()
    }

    /// Whether a disk that is not ample is about to get the room of purged rows back.
    pub fn awaits_room(&self) -> bool {
        self.room().is_some_and(|it| !it.is_ample()) && self.disk.store.is_shredding()
    }

    pub fn pace(&self) -> &Arc<CopyThrottle> {
        &self.pace
    }

    /// Waits until the node may copy more, after copying `bytes` since `began`.
    pub async fn rest_after_copying(&self, began: Moment, bytes: usize) {
        self.rest(began, bytes, Purpose::Move).await;
    }

    async fn rest(&self, began: Moment, bytes: usize, purpose: Purpose) {
        let rest = self.pace.charge(began, bytes, purpose) - self.env.now();
        if !rest.is_zero() {
            self.env.sleep(rest).await;
        }
    }

    /// Ends this node's replica, on the directory's word that no database has its partition.
    pub fn dispose(&self, partition: PartitionId, disposal: Disposal) {
        self.tell(Event::Dispose { partition, disposal });
    }

    /// Lets a partition that was dropped here have a replica again, on the directory's word that a database has it.
    pub fn clear_tombstone(&self, partition: PartitionId) {
        self.tell(Event::ClearTombstone { partition });
    }

    /// The partitions whose replicas have left this node, and whose deleted rows may still be in its files.
    pub async fn unshredded(&self) -> Vec<PartitionId> {
        let mut departed: Vec<_> = self.ask(|host| host.departed().collect()).await;
        departed.retain(|&it| !rookery_multiraft::has_shredded(it, &*self.disk.store));
        departed
    }

    /// Whether any of these partitions has been dropped here or has left, and may still have rows in the files.
    pub async fn has_unshredded(&self, partitions: Vec<PartitionId>) -> bool {
        let has_left = self.unshredded().await.iter().any(|it| partitions.contains(it));
        let dropped = self.dropped(partitions).await;
        has_left
            || dropped.iter().any(|&it| !rookery_multiraft::has_shredded(it, &*self.disk.store))
    }

    /// Has their deleted rows taken out of this node's files. It deletes none.
    pub async fn shred(&self, partitions: Vec<PartitionId>) {
        let store = self.disk.store.clone();
        let shred = move || partitions.iter().for_each(|&it| rookery_multiraft::shred(it, &*store));
        self.env.offload(shred).await;
    }

    /// Those of these partitions that were dropped here.
    pub async fn dropped(&self, mut partitions: Vec<PartitionId>) -> Vec<PartitionId> {
        self.ask(|host| {
            partitions.retain(|&it| host.is_dropped(it));
            partitions
        })
        .await
    }

    /// Grows whenever a peer says that a partition which this node holds or recalls was dropped.
    pub async fn tombstones_heard(&self) -> u64 {
        self.ask(|host| host.tombstones_heard()).await
    }

    pub async fn recalling(&self) -> Vec<PartitionId> {
        self.ask(|host| host.recalling().collect()).await
    }

    /// The tenant that this node's replica is bound to. It wakes nothing.
    pub async fn tenant_at_rest(
        &self,
        partition: PartitionId,
    ) -> rookery_kv::Result<Option<TenantNonce>> {
        let driver::Disk { log, store } = self.disk.clone();
        self.env.offload(move || tenant_at_rest(partition, &*log, &*store)).await
    }

    /// Those of these replicas that the others may have gone on without.
    pub async fn maybe_given_up(&self, mut partitions: Vec<PartitionId>) -> Vec<PartitionId> {
        self.ask(|host| {
            partitions.retain(|&it| host.may_have_been_given_up(it));
            partitions
        })
        .await
    }

    /// The list to retire one of those with, given those that `other` nodes know. `None` if it must wait.
    pub async fn judge_drop(
        &self,
        partition: PartitionId,
        others: Vec<(NodeId, Members)>,
        is_any_silent: bool,
    ) -> Option<Members> {
        self.ask(move |host| host.judge_drop(partition, &others, is_any_silent)).await
    }

    /// The latest lists that this node knows, also of partitions that it holds no longer.
    pub async fn last_members(&self, partitions: Vec<PartitionId>) -> Vec<(PartitionId, Members)> {
        let list = |host: &Host, partition| Some((partition, host.last_members(partition)?));
        self.ask(move |host| partitions.into_iter().filter_map(|it| list(host, it)).collect()).await
    }

    /// Bars a disk on an operator's word, given just now. It must never come from this node's disk.
    pub fn forget(&self, node: NodeId) {
        self.tell(Event::Forget { node });
    }

    /// Says that an operator told an earlier run on this disk to forget `node`.
    pub fn note_forgotten_earlier(&self, node: NodeId) {
        self.tell(Event::ForgottenEarlier { node });
    }

    /// Goes on with the old disk that `node` runs on, likewise on an operator's word.
    pub fn accept(&self, node: NodeId) {
        self.tell(Event::Accept { node });
    }

    /// The partitions here that may lose commits, if the disks of these nodes are given up.
    pub async fn at_risk_without(&self, nodes: Vec<NodeId>) -> Vec<PartitionId> {
        self.ask(move |host| host.at_risk_without(&nodes)).await
    }

    /// Bars a disk because another answers to its node's name.
    pub fn note_replaced(&self, node: NodeId) {
        self.tell(Event::Replaced { node });
    }

    pub async fn was_ever_forgotten(&self, node: NodeId) -> bool {
        self.ask(move |host| host.was_ever_forgotten(node)).await
    }

    pub async fn is_barred(&self, node: NodeId) -> bool {
        self.ask(move |host| host.is_barred(node)).await
    }

    /// Why a disk is barred, if it is and this node's disk has that.
    pub async fn durable_bar(&self, node: NodeId) -> Option<Quarantine> {
        self.ask(move |host| host.durable_bar(node)).await
    }

    /// The replicas that have no majority without the nodes that were forgotten.
    pub async fn salvageable(&self) -> Vec<Candidate> {
        self.ask(|host| host.salvageable()).await
    }

    pub async fn claims(&self, partitions: Vec<PartitionId>) -> Vec<Claim> {
        self.ask(|host| partitions.into_iter().map(|it| host.claim(it)).collect()).await
    }

    /// Tries once to have those replicas go on alone. No node may know later members for them.
    pub fn salvage(&self, partitions: Vec<PartitionId>) {
        self.tell(Event::Salvage { partitions });
    }

    /// Whether every follower of a partition that this node leads has the log up to `index`.
    pub async fn is_on_every_follower(&self, partition: PartitionId, index: u64) -> bool {
        self.ask(move |host| host.is_on_every_follower(partition, index)).await
    }

    /// The partitions of which this node is the only voter.
    pub async fn held_alone(&self) -> Vec<PartitionId> {
        self.ask(|host| host.held_alone().collect()).await
    }

    /// Whether the node's disk is known to hold all that it has promised, and could prove that.
    pub async fn is_current(&self) -> bool {
        self.ask(|host| host.is_current()).await
    }

    /// They are to be kept, and given to the next run.
    pub async fn unproved_starts(&self) -> UnprovedStarts {
        self.ask(|host| host.unproved_starts()).await
    }

    /// See [`Event::UnprovedStarts`].
    pub fn note_unproved_starts(&self, earlier: UnprovedStarts) {
        self.tell(Event::UnprovedStarts(earlier));
    }

    /// Says that the node has all that it should, whatever its disk began as.
    pub fn note_caught_up(&self) {
        self.tell(Event::CaughtUp);
    }

    pub async fn status(&self) -> Status {
        self.ask(|host| host.status()).await
    }

    /// The partition's leader, if it is awake on this node. It may have been replaced unawares.
    pub fn leader(&self, partition: PartitionId) -> Option<Arc<Leader>> {
        self.leaders.read().get(&partition).cloned()
    }

    /// Every leader that is in memory on this node.
    pub fn leaders(&self) -> Vec<Arc<Leader>> {
        let mut leaders: Vec<_> = self.leaders.read().values().cloned().collect();
        leaders.sort_unstable_by_key(|leader| leader.partition());
        leaders
    }

    /// The word of this node's replica of the partition that it has so far seen no term after its leader's.
    pub fn witness(&self, partition: PartitionId) -> Option<u64> {
        self.witnessed.read().get(&partition).copied()
    }

    /// The revision of the tenant's content in this node's replica, if that has applied all
    /// that it holds. It wakes nothing (R8).
    pub async fn revision_at_rest(&self, partition: PartitionId) -> Option<u64> {
        Some(self.state_at_rest(partition).await?.revision)
    }

    /// The same, with all else that the replica knows of its content.
    pub async fn state_at_rest(&self, partition: PartitionId) -> Option<rookery_multiraft::State> {
        let driver::Disk { log, store } = self.disk.clone();
        let read = move || rookery_multiraft::state_at_rest(partition, &*log, &*store);
        self.env.offload(read).await.ok()?
    }

    pub async fn hosted(&self) -> Vec<PartitionId> {
        self.ask(|host| host.hosted().collect()).await
    }

    /// The partitions that this node holds, and that would have no majority without `nodes`.
    pub async fn stopped_without(&self, nodes: BTreeSet<NodeId>) -> Vec<PartitionId> {
        self.ask(move |host| host.stopped_without(&nodes)).await
    }

    /// The members of those of `partitions` that this node holds, as far as it knows. It wakes none.
    pub async fn members(&self, partitions: Vec<PartitionId>) -> Vec<(PartitionId, Members)> {
        self.ask(move |host| {
            partitions.into_iter().filter_map(|it| Some((it, host.members(it)?.clone()))).collect()
        })
        .await
    }

    /// The same, of every partition that this node holds or is recalling, in order.
    pub async fn known_members(&self) -> Vec<(PartitionId, Members)> {
        let mut partitions = self.ask(|host| Vec::from_iter(host.known_partitions())).await;
        partitions.sort_unstable();
        let mut lists = Vec::new();
        for slice in partitions.chunks(rookery_multiraft::SLICE_REPLICAS_MAX).map(<[_]>::to_vec) {
            lists.extend(self.ask(|host| host.known_members(slice)).await);
        }
        lists
    }

    /// Takes what [`Cluster::members`] gave on another node. If this node is not among them, it erases
    /// its replica and waits for none.
    pub fn hear_members(&self, partition: PartitionId, members: Members) {
        self.tell(Event::Members { partition, members: Box::new(members) });
    }

    /// The nodes that this one shares a replica with, as far as it knows.
    pub async fn associates(&self) -> BTreeSet<NodeId> {
        self.ask(|host| host.associates()).await
    }

    /// Lets running transactions finish, hands over every leadership, and seeks no more.
    pub async fn retire(&self) {
        let leaders = self.leaders();
        self.give_up_leading(&BTreeMap::new(), false).await;
        self.await_readers(leaders).await;
        // The heirs need the last entries and the word to campaign before this node goes, and the
        // readers their last answers.
        self.env.sleep(2 * rookery_multiraft::TICK).await;
    }

    /// Hands every leadership over, and seeks no more. Only a node that goes on running for a while `carries` open transactions.
    pub async fn give_up_leading(&self, heirs: &BTreeMap<PartitionId, NodeId>, carries: bool) {
        self.tell(Event::Retire);
        if carries {
            self.retiring_since.get_or_init(|| self.env.now());
        }
        let (mut leaders, now) = (self.leaders(), self.env.now());
        // Their pools need the longest to follow.
        leaders.sort_by_cached_key(|leader| leader.unused_for(now));
        let interval = (RETIRING_SPAN / leaders.len().max(1) as u32)
            .clamp(RETIRING_INTERVAL, RETIRING_INTERVAL_MAX);
        let hand_over = async |turn: u32, leader: &Arc<Leader>| {
            self.env.sleep(interval * turn).await;
            let draining = if carries { leader.drain().carrying() } else { leader.drain() };
            draining.finish(RETIRING_DRAIN_MAX).await;
            // Voters are in the order of their placement, which spreads the heirs.
            let next = || leader.voters().into_iter().find(|&it| it != self.network.me());
            let heir = heirs.get(&leader.partition()).copied().or_else(next);
            self.carry_and_hand_over(leader, Vec::from_iter(heir)).await;
        };
        let turns = (0..).zip(&leaders);
        futures::future::join_all(turns.map(|(turn, leader)| hand_over(turn, leader))).await;
    }

    /// How much longer a node that stops lets the transactions run that it has carried.
    pub fn grace_left(&self) -> Duration {
        self.retiring_since.get().map_or(Duration::ZERO, |&it| it + STOP_GRACE - self.env.now())
    }

    /// No drain waits for the reader of a view, which needs no leader. But it does need this node,
    /// whether it began at one of the leaders just `deposed` or at an earlier one.
    async fn await_readers(&self, mut deposed: Vec<Arc<Leader>>) {
        deposed.extend(self.former_leaders.lock().values().flatten().filter_map(Weak::upgrade));
        let deadline = self.env.now() + self.grace_left().max(RETIRING_DRAIN_MAX);
        while !deposed.iter().all(|leader| leader.is_idle()) && self.env.now() < deadline {
            self.env.sleep(POLL_INTERVAL).await;
        }
        deposed.iter().for_each(|leader| leader.abandon_carried());
    }

    /// Hands over the awake leaderships that one of `transferees` can take. It may be elected again.
    pub async fn hand_all_to(&self, transferees: &[NodeId]) {
        let hand_over = async |(place, leader): (u32, Arc<Leader>)| {
            self.env.sleep(RETIRING_INTERVAL * place).await;
            let mut voters = leader.voters();
            voters.retain(|voter| transferees.contains(voter));
            if !voters.is_empty() {
                let draining = leader.drain();
                draining.finish(RETIRING_DRAIN_MAX).await;
                _ = self.env.timeout(RETIRING_DRAIN_MAX, self.hand_over(&leader, voters)).await;
            }
        };
        futures::future::join_all((0..).zip(self.leaders()).map(&hand_over)).await;
    }

    /// Resolves if the disk fails. The node has then stopped taking part, and should exit.
    pub async fn failed(&self) -> storage::Error {
        loop {
            let failing = self.failing.notified();
            match self.failure.get() {
                Some(error) => return error.clone(),
                None => failing.await,
            }
        }
    }

    fn fail(&self, error: storage::Error) {
        self.failure.get_or_init(|| error);
        self.failing.notify_waiters();
    }

    async fn hand_over(&self, leader: &Arc<Leader>, transferees: Vec<NodeId>) {
        self.env.timeout(SEQUENCES_PATIENCE, leader.return_sequences()).await.ok();
        self.tell(Event::HandOver { partition: leader.partition(), transferees });
        leader.deposed().await;
    }

    fn tell(&self, event: Event) {
        // The driver stops only when the disk has failed, and `failed` reports that.
        let _ = self.events.send(event);
    }

    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&rookery_multiraft::Host) -> T + Send + 'static,
    ) -> T {
        let (sender, answer) = oneshot::channel();
        let _ = self.questions.send(Box::new(move |host| drop(sender.send(question(host)))));
        match answer.await {
            Ok(answer) => answer,
            Err(_) => std::future::pending().await,
        }
    }
}
