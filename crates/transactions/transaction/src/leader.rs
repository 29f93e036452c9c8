//! One term of leadership of one partition: the state that its transactions share.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use rookery_kv::{self as kv, TransactionId};
use rookery_layout::{Account, Layout, LayoutVersion, PartitionId, TenantNonce};
use rookery_memory::Allowance;
use rookery_multiraft::{Command, Commit, Event, RunId, State, Tally, View};
use rookery_runtime::panic::{Mutex, MutexGuard};
use rookery_runtime::{Moment, NodeId, SharedEnv, format};
use rookery_storage::{SpillSpace, Store};
use tokio::sync::{Notify, OnceCell, mpsc, oneshot};

use crate::anchor_guard::Barriers;
use crate::atomics::LeaderAtomics;
use crate::capture::Captures;
use crate::clock::Clock;
use crate::early_release::EarlyReleaser;
use crate::expiry::Sweeps;
use crate::forwarded::ForwardedCall;
use crate::locks::{LockRequest, LockTable, Verdict};
use crate::old_views::OldViews;
use crate::prepared::Prepared;
use crate::sequence::Sequences;
use crate::soft_locks::SoftLocks;
use crate::succession::{OpenPart, Succession};
use crate::transaction::StandIns;
use crate::{
    AnchorGuard, Disks, GlobalTxnId, LocalTransaction, Meter, PresentLeaders, Wait, WaitCounter,
};

const TRANSACTIONS_MAX: usize = 4096;
const SPINS_MAX: usize = 400;
/// A leader without transactions for a while drops its caches (R8). Each time that they are soon
/// wanted again, it waits twice as long.
const REST_AFTER: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(24);
/// A replica that hears nothing leaves memory, though a transaction may be open and silent.
const REMINDER_INTERVAL: Duration = Duration::from_secs(15);
/// Whoever waits for the leader's state to change looks again this often, for its own deadlines.
const RECHECK_INTERVAL: Duration = Duration::from_millis(10);
const DECISION_PATIENCE: Duration = Duration::from_millis(250);
/// A unique id is the term followed by a count. Raft gives a term one leader, so none repeats.
pub(crate) const COUNT_BITS: u32 = 38;
const TERM_BITS: u32 = 63 - COUNT_BITS;

/// Tells a transaction that spans partitions to give way. It must not wait, or call the leader.
pub type YieldRequest = Arc<dyn Fn() + Send + Sync>;

/// What the leaders on a node share.
#[derive(Clone)]
pub struct NodeState {
    pub disks: Arc<Disks>,
    pub waits: Arc<WaitCounter>,
    /// The number of the one in force.
    pub format: Arc<AtomicU8>,
    pub present_leaders: Arc<OnceLock<Arc<dyn PresentLeaders>>>,
}

pub struct Leader {
    pub(crate) this: Weak<Leader>,
    partition: PartitionId,
    term: u64,
    /// Of the last entry that was applied when it began to serve.
    pub(crate) first_index: u64,
    pub(crate) present_leaders: Arc<OnceLock<Arc<dyn PresentLeaders>>>,
    pub(crate) stand_ins: StandIns,
    pub(crate) env: SharedEnv,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) disks: Arc<Disks>,
    /// What the tenant's open transactions have staged here.
    pub(crate) staged_bytes: Arc<AtomicU64>,
    host: mpsc::UnboundedSender<Event>,
    shared: Mutex<Shared>,
    pub(crate) atomics: LeaderAtomics,
    pub(crate) clock: Clock,
    format: Arc<AtomicU8>,
    /// The source of rounds and unique ids.
    pub(crate) count: AtomicU64,
    /// Added to the term in unique ids, in a tenant that was restored from a backup.
    pub(crate) terms_skipped: AtomicU64,
    pub(crate) opened: OnceCell<()>,
    pub(crate) tenant: OnceLock<TenantNonce>,
    pub(crate) withdrawn: crate::revocations::Withdrawn,
    pub(crate) changing: Notify,
    deposing: Notify,
    pub(crate) sequences: Sequences,
    meter: Meter,
    pub(crate) node_waits: Arc<WaitCounter>,
    old_views: Arc<OldViews>,
    pub(crate) spill_space: Arc<SpillSpace>,
    /// Set once a tenant has worked here. Rookery's own work is bounded in other ways.
    pub allowance: OnceLock<Arc<Allowance>>,
}

/// What a transaction that gave way goes on with.
pub(crate) struct RetainedSnapshot {
    pub view: Arc<View>,
    pub reads: Vec<LockRequest>,
    /// The statement that it gave way to.
    pub other_statement: Option<kv::QueryId>,
}

pub(crate) struct Shared {
    pub deposed: bool,
    pub succession: Option<Box<Succession>>,
    pub drain: crate::handover::Drain,
    pub state: Arc<State>,
    pub layout: Arc<Layout>,
    /// Always present while entries are in flight, when the store may run ahead of `state`.
    /// Otherwise it is taken on demand, so that an idle partition pins nothing.
    view: Option<Arc<View>>,
    pub open: BTreeMap<GlobalTxnId, OpenPart>,
    /// Open transactions that have been aborted from outside, and what to tell them.
    wounded: BTreeMap<GlobalTxnId, kv::Error>,
    pub locks: LockTable,
    pub update_locks: SoftLocks,
    pub searched: crate::searched::Searched,
    /// Only a tenant's home uses it.
    pub serial_lock: SoftLocks,
    /// In the order of the log.
    pub lenders: VecDeque<EarlyReleaser>,
    /// The nodes that make a majority together with this one, each with its word for this term.
    pub partners: Vec<(NodeId, u64)>,
    pub waiting: BTreeMap<GlobalTxnId, (Moment, oneshot::Sender<kv::Result<()>>)>,
    /// Open writers, each with when its anchor last said that it is idle.
    pub idle: BTreeMap<GlobalTxnId, Moment>,
    pub gave_way: BTreeMap<GlobalTxnId, RetainedSnapshot>,
    /// The transactions that read one view, and so outlast this leadership.
    pub viewers: BTreeSet<GlobalTxnId>,
    pub exported: crate::exported::ExportedViews,
    /// Ids given to transactions that have neither ended nor had their commit applied.
    pub running: BTreeMap<TransactionId, GlobalTxnId>,
    /// Those that open transactions have staged.
    pub runs: BTreeMap<RunId, GlobalTxnId>,
    pub barriers: Barriers,
    pub captures: Captures,
    pub throttle: crate::throttle::Throttle,
    pub moving: crate::shadow::MoveMemory,
    pub prepared: BTreeMap<GlobalTxnId, Prepared>,
    pub forgotten: Vec<GlobalTxnId>,
    /// Each entry with the round that it confirms, since a majority takes it only from its leader.
    in_flight: VecDeque<(u64, Bytes, OnApply, oneshot::Sender<()>)>,
    confirming: VecDeque<(u64, oneshot::Sender<()>)>,
    /// A majority has confirmed this leader since its `count` was lower than this.
    pub confirmed_round: u64,
    /// Read-only commits that no entry has counted yet.
    pub uncounted: Tally,
    attachment: Option<Arc<dyn Any + Send + Sync>>,
    used: bool,
    used_at: Option<Moment>,
    rests: bool,
    rest_after: Duration,
    remind_at: Moment,
    pub sweeps: Sweeps,
}

/// What a transaction holds until it ends, or if it commits, until its writes are applied.
#[derive(Clone, Copy)]
pub(crate) struct Hold {
    pub owner: GlobalTxnId,
    pub id: Option<TransactionId>,
}

/// What happens once an entry has come into view.
pub(crate) enum OnApply {
    Nothing,
    Committed([Option<Hold>; 2], Option<AnchorGuard>),
    Prepared(GlobalTxnId),
    Decided { owner: GlobalTxnId, commits: bool, layout: Option<Arc<Layout>> },
}

/// `None` if the leader has handed over, so that its successor is to be asked.
pub(crate) fn unless_moved<T>(result: kv::Result<T>) -> kv::Result<Option<T>> {
    match result {
        Err(kv::Error::LeaderMoved) => Ok(None),
        result => result.map(Some),
    }
}

/// Asserts a rule before anything has been changed. The mutex is let go first, so that a breach ends
/// one transaction and not the node.
#[track_caller]
pub(crate) fn uphold<'a>(
    shared: MutexGuard<'a, Shared>,
    is_kept: bool,
    breach: &'static str,
) -> MutexGuard<'a, Shared> {
    if !is_kept {
        drop(shared);
        std::panic::panic_any(breach);
    }
    shared
}

impl Leader {
    pub fn new(
        partition: PartitionId,
        term: u64,
        state: Arc<State>,
        env: SharedEnv,
        store: Arc<dyn Store>,
        NodeState { disks, waits: node_waits, format, present_leaders }: NodeState,
        host: mpsc::UnboundedSender<Event>,
    ) -> Arc<Leader> {
        let (clock, first_index) = (Clock::default(), state.applied.index);
        clock.advance(state.timestamp);
        let shared = Mutex::new(Shared::new(partition, state, env.now()));
        let atomics = LeaderAtomics::default();
        atomics.post(&shared.lock());
        let (opened, changing, deposing, sequences, meter) = Default::default();
        Arc::new_cyclic(|this| Leader {
            this: this.clone(),
            partition,
            term,
            first_index,
            present_leaders,
            stand_ins: StandIns::default(),
            old_views: OldViews::new(env.clone(), store.clone()),
            spill_space: Arc::default(),
            env,
            store,
            disks,
            staged_bytes: Arc::default(),
            host,
            shared,
            atomics,
            clock,
            format,
            count: AtomicU64::new(0),
            terms_skipped: AtomicU64::new(0),
            opened,
            tenant: OnceLock::new(),
            withdrawn: Default::default(),
            changing,
            deposing,
            sequences,
            meter,
            node_waits,
            allowance: OnceLock::new(),
        })
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// The one in force, as far as this node knows.
    pub fn format(&self) -> format::Format {
        format::Format(self.format.load(Ordering::Relaxed))
    }

    pub fn state(&self) -> Arc<State> {
        self.shared().state.clone()
    }

    pub fn schema_version(&self) -> kv::SchemaVersion {
        self.atomics.schema()
    }

    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// Includes commits that are not yet counted durably, so it may fall when the leader changes.
    pub fn tally(&self) -> Tally {
        let shared = self.shared();
        let mut tally = shared.state.tally;
        tally += shared.uncounted;
        tally
    }

    pub fn layout(&self) -> Arc<Layout> {
        self.shared().layout.clone()
    }

    /// What counts against the tenant's size here. A copied index counts once, at the home.
    pub fn counted_bytes(&self) -> u64 {
        let (state, layout) = (self.state(), self.layout());
        let is_copy = |index| layout.is_copied(index) && layout.home() != self.partition;
        let sizes = state.sizes.range(..kv::IndexId::FIRST_SHADOW).filter(|it| !is_copy(*it.0));
        sizes.map(|(_, size)| size.bytes.max(0) as u64).sum()
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.state().members.voters.clone()
    }

    /// Begins a transaction that has nothing to do with other partitions, whatever the layout.
    /// `account` is whom to charge, or `None` for Rookery's own work.
    pub fn begin(self: &Arc<Self>, account: Option<Account>) -> kv::Result<LocalTransaction> {
        self.open_transaction(&mut *self.lock()?, None, account)
    }

    /// Begins this partition's part of a transaction that is anchored at another. The layout is
    /// checked (R5), except for the transaction that changes it, which gives no `version`.
    pub async fn join(
        self: &Arc<Self>,
        owner: GlobalTxnId,
        account: Option<Account>,
        version: Option<LayoutVersion>,
    ) -> kv::Result<LocalTransaction> {
        self.open_under(version, Some(owner), account).await
    }

    /// Like [`Leader::begin`], for Rookery's own look at the rows that this partition has under one
    /// version of the layout (R5).
    pub async fn begin_under(
        self: &Arc<Self>,
        version: LayoutVersion,
    ) -> kv::Result<LocalTransaction> {
        self.open_under(Some(version), None, None).await
    }

    async fn open_under(
        self: &Arc<Self>,
        version: Option<LayoutVersion>,
        owner: Option<GlobalTxnId>,
        account: Option<Account>,
    ) -> kv::Result<LocalTransaction> {
        let open = |shared: &mut Shared| match version {
            _ if owner.is_some() && shared.drain.is_closed => None,
            // The change may have been applied at the anchor, and be on its way here.
            Some(version) if version > shared.layout.version && shared.barriers.fence.is_some() => {
                None
            }
            Some(version) if version != shared.layout.version => Some(Err(kv::Error::StaleLayout)),
            _ => Some(self.open_transaction(shared, owner, account)),
        };
        let mut transaction = self.until(open).await??;
        transaction.layout_version = version;
        Ok(transaction)
    }

    pub(crate) fn open_transaction(
        self: &Arc<Self>,
        shared: &mut Shared,
        owner: Option<GlobalTxnId>,
        account: Option<Account>,
    ) -> kv::Result<LocalTransaction> {
        self.check_tenant(account)?;
        // Our own work is bounded by the transactions that it serves, and must not fail them.
        if account.is_some() && shared.open.len() >= TRANSACTIONS_MAX {
            return Err(kv::Error::Overloaded(format!("{TRANSACTIONS_MAX} transactions are open")));
        }
        let owner = match owner {
            Some(owner) => owner,
            None => GlobalTxnId { id: self.unique_id()?, anchor: self.partition },
        };
        if shared.open.contains_key(&owner) {
            return Err(kv::Error::LeaderLost);
        }
        let tenant = account.map(|it| (it, shared.layout.version));
        shared.open.insert(owner, OpenPart { tenant, ..OpenPart::default() });
        shared.used = true;
        Ok(LocalTransaction::new(self.clone(), owner, shared, account))
    }

    /// A cache that lives while this leader is busy. A leader has one, of one type.
    pub fn attachment<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut shared = self.shared();
        shared.used = true;
        let attachment = shared.attachment.get_or_insert_with(|| Arc::new(T::default())).clone();
        attachment.downcast().expect("one service uses a partition")
    }

    /// A tenant can make it hundreds of megabytes of small pieces, so no task waits for that.
    fn drop_attachment(&self, shared: &mut Shared) {
        if let Some(attachment) = shared.attachment.take() {
            self.env.offload_boxed(Box::new(move || drop(attachment)));
        }
    }

    /// Resolves when this leadership has ended, and with it all transactions that hold locks.
    pub async fn deposed(&self) {
        let deposing = self.deposing.notified();
        if !self.is_deposed() {
            deposing.await;
        }
    }

    pub fn is_deposed(&self) -> bool {
        self.atomics.is_deposed()
    }

    /// The partition's state and layout, with every commit so far counted. Only what is durable is
    /// reported, so that counts never fall.
    pub async fn settled_state(&self) -> kv::Result<(Arc<State>, Arc<Layout>)> {
        // A commit across partitions is acknowledged before it is counted. One that is stuck was not.
        self.env.timeout(DECISION_PATIENCE, self.await_rows()).await.ok();
        let tally = std::mem::take(&mut self.lock()?.uncounted);
        if tally != Tally::default() {
            let command = self.local_commit(Commit { tally, ..Commit::default() });
            self.propose(&command, OnApply::Nothing)?.await.map_err(|_| kv::Error::LeaderLost)?;
        }
        self.confirm().await?;
        self.lock().map(|shared| (shared.state.clone(), shared.layout.clone()))
    }

    /// Counts a commit that logs nothing.
    pub fn count(&self, tally: Tally) {
        self.shared().uncounted += tally;
    }

    /// Unique ids for another partition of the tenant to give out.
    pub fn reserve_ids(&self, count: u32) -> kv::Result<Range<u64>> {
        let last = self.draw_ids(count.into())?;
        Ok(last + 1 - u64::from(count)..last + 1)
    }

    /// Who waits for whom here, if anybody has waited for `age`.
    pub fn waits(&self, age: Duration) -> Vec<Wait> {
        let (shared, now) = (self.shared(), self.env.now());
        let (soft, soft_since): (Vec<_>, Vec<_>) = shared.soft_waits().unzip();
        let mut since = shared.waiting.values().map(|(since, _)| *since).chain(soft_since);
        let overdue = since.any(|since| now - since >= age);
        if overdue { shared.locks.waits().chain(soft).collect() } else { Vec::new() }
    }

    /// Ends a wait that is part of a deadlock across partitions, if it still stands.
    pub fn break_wait(&self, wait: Wait, among_writers: bool) {
        if let Ok(mut shared) = self.lock() {
            shared.break_wait(wait, among_writers, self.env.now());
            self.announce(&mut shared);
        }
    }

    /// Fails a transaction's wait for a lock, if it is in one. It keeps the locks that it has.
    pub fn interrupt(&self, owner: GlobalTxnId) -> kv::Result<()> {
        let mut shared = self.lock()?;
        shared.update_locks.release(owner, self.env.now());
        if let Some((_, waiter)) = shared.waiting.remove(&owner) {
            let _ = waiter.send(Err(kv::Error::Interrupted));
            shared.locks.cancel_wait(owner);
            self.announce(&mut shared);
        }
        Ok(())
    }

    /// Aborts this partition's part of a transaction, unless it has prepared.
    pub fn wound(&self, owner: GlobalTxnId) {
        let mut shared = self.shared();
        match shared.deposed {
            true => drop(shared.stop_forwarding(owner)),
            false => self.wound_locked(&mut shared, owner, kv::Error::LeaderLost),
        }
    }

    pub(crate) fn wound_locked(&self, shared: &mut Shared, owner: GlobalTxnId, error: kv::Error) {
        if shared.open.contains_key(&owner) && !shared.prepared.contains_key(&owner) {
            shared.waiting.remove(&owner).map(|(_, waiter)| waiter.send(Err(error.clone())));
            shared.wounded.insert(owner, error);
            shared.update_locks.release(owner, self.env.now());
            shared.locks.release(owner);
            self.announce(shared);
        }
    }

    /// The mutex is held for a microsecond or so, and putting a thread to sleep costs far more.
    pub(crate) fn shared(&self) -> MutexGuard<'_, Shared> {
        for _ in 0..SPINS_MAX {
            if let Some(shared) = self.shared.try_lock() {
                return shared;
            }
            std::hint::spin_loop();
        }
        self.shared.lock()
    }

    pub(crate) fn lock(&self) -> kv::Result<MutexGuard<'_, Shared>> {
        let shared = self.shared();
        if shared.deposed { Err(shared.refusal()) } else { Ok(shared) }
    }

    /// `None` if it has handed over.
    pub(crate) fn lock_unless_moved(&self) -> kv::Result<Option<MutexGuard<'_, Shared>>> {
        unless_moved(self.lock())
    }

    /// Like [`Leader::lock`], but a transaction that reads one view gets in to the end.
    pub(crate) fn lock_for(&self, owner: GlobalTxnId) -> kv::Result<MutexGuard<'_, Shared>> {
        let shared = self.shared();
        if shared.deposed && !shared.viewers.contains(&owner) {
            return Err(shared.refusal());
        }
        shared.check_unwounded(owner).map(|()| shared)
    }

    /// Calls `attempt` until it yields something.
    pub(crate) async fn until<T>(
        &self,
        mut attempt: impl FnMut(&mut Shared) -> Option<T>,
    ) -> kv::Result<T> {
        loop {
            let changing = self.changing.notified();
            if let Some(result) = attempt(&mut *self.lock()?) {
                return Ok(result);
            }
            self.env.timeout(RECHECK_INTERVAL, changing).await.ok();
        }
    }

    /// Wakes those in [`Leader::until`].
    pub(crate) fn changed(&self) {
        self.changing.notify_waiters();
    }

    pub(crate) fn view(&self, shared: &mut Shared) -> Arc<View> {
        let Shared { view, state, in_flight, .. } = shared;
        assert!(view.is_some() || in_flight.is_empty(), "APPLY-2: a view is taken during a job");
        let partition = self.partition;
        let take = || Arc::new(View::new(partition, state.clone(), self.store.snapshot()));
        view.get_or_insert_with(take).clone()
    }

    /// Has a transaction that has only read give way. One that reads a view already is left alone:
    /// it has no locks left to say what it has read, and its view must stay the one that it has.
    pub(crate) fn ask_to_give_way(&self, shared: &mut Shared, owner: GlobalTxnId) {
        if shared.open.contains_key(&owner) && !shared.viewers.contains(&owner) {
            shared.locks.ask_to_give_way(owner);
            self.announce(shared);
        }
    }

    /// Passes on what the lock table has decided. It follows every change to the table.
    pub(crate) fn announce(&self, shared: &mut Shared) {
        while let Some((owner, verdict)) = shared.locks.verdicts.pop().filter(|_| !shared.deposed) {
            let result = match verdict {
                Verdict::Granted => Ok(()),
                Verdict::Deadlock(error) => Err(error),
                Verdict::GaveWay(reads, other_statement) => {
                    let view = self.view(shared);
                    let kept = RetainedSnapshot { view, reads, other_statement };
                    let is_first = shared.gave_way.insert(owner, kept).is_none();
                    let is_wounded = shared.wounded.contains_key(&owner);
                    assert!(is_first || is_wounded, "{owner:?} has given way twice");
                    shared.viewers.extend(shared.open.contains_key(&owner).then_some(owner));
                    shared.barriers.leave(owner);
                    Ok(())
                }
                Verdict::Nudged => {
                    shared
                        .open
                        .get(&owner)
                        .into_iter()
                        .flat_map(|it| &it.nudge)
                        .for_each(|nudge| nudge());
                    continue;
                }
            };
            shared.waiting.remove(&owner).map(|(_, waiter)| waiter.send(result));
        }
        if shared.locks.begin_sweeping() {
            self.this.upgrade().inspect(|leader| self.env.spawn(leader.clone().sweep_locks()));
        }
    }

    pub(crate) fn unique_id(&self) -> kv::Result<u64> {
        self.draw_ids(1)
    }

    /// Returns the last.
    fn draw_ids(&self, wanted: u64) -> kv::Result<u64> {
        let count = self.count.fetch_add(wanted, Ordering::SeqCst) + wanted;
        if count >> COUNT_BITS != 0 {
            self.tell(Event::HandOver { partition: self.partition, transferees: Vec::new() });
            return Err(kv::Error::LeaderLost);
        }
        let term = self.term + self.terms_skipped.load(Ordering::SeqCst);
        if term >> TERM_BITS != 0 {
            return Err(kv::Error::TooLarge("the database has run out of transaction ids".into()));
        }
        Ok(term << COUNT_BITS | count)
    }

    /// Resolves once the command is applied, and fails if the leadership ends first.
    pub(crate) fn propose(
        &self,
        command: &Command<'_>,
        sequel: OnApply,
    ) -> kv::Result<oneshot::Receiver<()>> {
        self.meter.count_rows(command.writes().len());
        let command = format::encode(command);
        let mut shared = self.lock()?;
        Ok(self.propose_locked(&mut shared, command, sequel))
    }

    pub(crate) fn propose_locked(
        &self,
        shared: &mut Shared,
        mut command: Vec<u8>,
        sequel: OnApply,
    ) -> oneshot::Receiver<()> {
        let (applied, receiver) = oneshot::channel();
        self.stamp(shared, &mut command);
        let command = Bytes::from(command);
        self.meter.count_entry(command.len());
        self.view(shared);
        if let OnApply::Prepared(owner) | OnApply::Committed([Some(Hold { owner, .. }), _], _) =
            sequel
        {
            shared.open.entry(owner).and_modify(|it| it.is_logged = true);
        }
        shared.in_flight.push_back((self.next_round(), command.clone(), sequel, applied));
        // Sent under the mutex, so that the log's order is that of `in_flight`.
        self.tell(Event::Propose { partition: self.partition, term: self.term, command });
        receiver
    }

    /// Resolves once a majority has said, after this call, that no later leader exists (R1).
    pub async fn confirm(&self) -> kv::Result<()> {
        let (sender, confirmed) = oneshot::channel();
        {
            let mut shared = self.lock()?;
            let round = self.next_round();
            shared.confirming.push_back((round, sender));
            self.tell(Event::Confirm { partition: self.partition, term: self.term, round });
        }
        confirmed.await.map_err(|_| kv::Error::LeaderLost)
    }

    fn next_round(&self) -> u64 {
        self.count.fetch_add(1, Ordering::SeqCst) + 1
    }

    pub(crate) fn end(&self, shared: &mut Shared, hold: Hold) {
        if shared.deposed {
            shared.viewers.remove(&hold.owner);
            shared.gave_way.remove(&hold.owner);
            shared.stop_forwarding(hold.owner);
        } else {
            self.let_go(shared, hold);
        }
    }

    /// For one that goes on in a view.
    pub(crate) fn release_locks(&self, shared: &mut Shared, owner: GlobalTxnId) {
        shared.post(owner, ForwardedCall::ReleaseLocks);
        shared.locks.release(owner);
        shared.barriers.leave(owner);
        self.announce(shared);
    }

    pub(crate) fn let_go(&self, shared: &mut Shared, Hold { owner, id }: Hold) {
        assert!(!shared.is_in_doubt(owner), "COMMIT-4: locks are freed before the decision");
        shared.open.remove(&owner);
        shared.wounded.remove(&owner);
        shared.waiting.remove(&owner);
        shared.idle.remove(&owner);
        shared.gave_way.remove(&owner);
        shared.viewers.remove(&owner);
        shared.lenders.pop_front_if(|(lender, _)| *lender == owner);
        id.inspect(|id| _ = shared.running.remove(id));
        if !shared.runs.is_empty() {
            shared.runs.retain(|_, it| *it != owner);
        }
        if shared.barriers.lift(owner) | shared.captures.end(owner) | shared.searched.release(owner)
        {
            self.changed();
        }
        if !shared.update_locks.is_empty() {
            shared.update_locks.release(owner, self.env.now());
        }
        shared.locks.release(owner);
        self.announce(shared);
    }

    fn tell(&self, event: Event) {
        // The host outlives its leaders, unless the node is stopping.
        let _ = self.host.send(event);
    }
}

/// What the node's driver calls, as the host reports on the partition.
impl Leader {
    pub fn on_applied(&self, view: View, commands: usize) {
        let mut shared = self.shared();
        if let Some(view) = self.unless_held(&mut shared, view, commands) {
            self.take_effect(shared, view, commands);
        }
    }

    pub(crate) fn take_effect(
        &self,
        mut shared: MutexGuard<'_, Shared>,
        view: View,
        commands: usize,
    ) {
        let (view, mut applied) = (Arc::new(view), Vec::with_capacity(commands));
        let (before, now) = (shared.state.applied, view.state.applied);
        let is_own = now.term == self.term && now.index >= before.index + commands as u64;
        assert!(is_own, "APPLY-1: a view lacks the commands that it is said to hold");
        let lenders = shared.lenders.len();
        assert!(lenders <= shared.in_flight.len(), "LEND-1: a lender has no entry in the log");
        let stale =
            (std::mem::replace(&mut shared.state, view.state.clone()), shared.view.replace(view));
        for _ in 0..commands {
            let (round, entry, mut sequel, waiter) =
                shared.in_flight.pop_front().expect("only we propose in our term");
            shared.confirm_through(round);
            shared.captures.note_applied(&entry);
            match &mut sequel {
                OnApply::Nothing => {}
                OnApply::Committed(holds, _) => {
                    for id in holds.iter().flatten().filter_map(|hold| hold.id) {
                        shared.running.remove(&id);
                    }
                }
                OnApply::Prepared(owner) => self.on_prepared(&mut shared, *owner),
                OnApply::Decided { owner, commits, layout } => {
                    if let Some(layout) = layout.take() {
                        shared.layout = layout;
                    }
                    self.on_decided(&mut shared, *owner, *commits);
                }
            }
            applied.push((sequel, waiter));
        }
        self.atomics.post(&shared);
        drop(shared);
        self.old_views.retire(stale.1);
        // One at a time, so that a large batch does not keep every statement waiting for the mutex.
        for (sequel, waiter) in applied {
            if let OnApply::Committed(holds, mut anchor_guard) = sequel {
                let mut shared = self.shared();
                holds.into_iter().flatten().for_each(|hold| self.end(&mut shared, hold));
                if let Some(anchor_guard) = &mut anchor_guard {
                    anchor_guard.leave_for_good(&mut shared);
                }
            }
            let _ = waiter.send(());
        }
        self.changed();
    }

    pub fn on_partners(&self, partners: Vec<(NodeId, u64)>) {
        self.shared().partners = partners;
    }

    pub fn on_confirmed(&self, round: u64) {
        self.shared().confirm_through(round);
    }

    pub fn on_deposed(&self) {
        let mut shared = self.shared();
        shared.succession.iter_mut().for_each(|it| it.is_over = true);
        self.refuse_work(&mut shared);
        self.drop_attachment(&mut shared);
        self.old_views.retire(shared.view.take());
        shared.open.clear();
        shared.prepared.clear();
        shared.confirming.clear();
        self.atomics.post(&shared);
        let in_flight = std::mem::take(&mut shared.in_flight);
        drop(shared);
        drop(in_flight);
        self.announce_end();
    }

    /// Entries that are in flight still take effect.
    pub(crate) fn refuse_work(&self, shared: &mut Shared) {
        shared.deposed = true;
        shared.lenders.clear();
        shared.captures = Captures::default();
        for (_, waiter) in std::mem::take(&mut shared.waiting).into_values() {
            _ = waiter.send(Err(shared.refusal()));
        }
        self.atomics.post(shared);
    }

    pub(crate) fn announce_end(&self) {
        self.deposing.notify_waiters();
        self.changed();
    }

    /// Housekeeping, about once a second.
    pub fn tend(self: &Arc<Self>, now: Moment) {
        let Ok(mut shared) = self.lock() else { return };
        if shared.in_flight.is_empty() {
            self.old_views.retire(shared.view.take());
        }
        self.flush_forgotten(&mut shared);
        self.announce(&mut shared);
        shared.serial_lock.expire(now);
        if std::mem::take(&mut shared.used) || !shared.open.is_empty() {
            let last_use = shared.used_at.replace(now);
            if std::mem::take(&mut shared.rests) {
                shared.rest_after = match last_use.is_some_and(|it| now - it < REST_AFTER.end) {
                    true => REST_AFTER.end.min(shared.rest_after * 2),
                    false => REST_AFTER.start,
                };
            }
            self.meter.working_set.age(now);
            if now >= shared.remind_at {
                shared.remind_at = now + REMINDER_INTERVAL;
                self.tell(Event::Want { partition: self.partition });
            }
            if shared.sweeps.is_due(now) {
                let leader = self.clone();
                self.env.spawn(async move { drop(leader.sweep().await) });
            }
        } else if !shared.rests && shared.used_at.is_some_and(|it| now - it >= shared.rest_after) {
            shared.rests = true;
            self.drop_attachment(&mut shared);
            self.meter.working_set.rest();
            shared.locks.shrink();
            shared.update_locks.shrink();
            shared.serial_lock.shrink();
            shared.in_flight.shrink_to_fit();
            shared.lenders.shrink_to_fit();
            shared.confirming.shrink_to_fit();
        }
    }

    /// Zero until it rests.
    pub fn unused_for(&self, now: Moment) -> Duration {
        let shared = self.shared();
        let since = shared.used_at.unwrap_or(shared.remind_at);
        if shared.rests && !shared.used { now - since } else { Duration::ZERO }
    }

    pub fn is_idle(&self) -> bool {
        let shared = self.shared();
        shared.open.is_empty()
            && shared.viewers.is_empty()
            && shared.prepared.is_empty()
            && shared.succession.as_ref().is_none_or(|it| it.forwarders.is_empty())
    }

    /// Whether transactions have left nothing behind: no lock, and nobody at the fence or the gate.
    pub fn is_at_rest(&self) -> bool {
        self.is_idle() && {
            let shared = self.shared.lock();
            shared.locks.is_empty()
                && shared.update_locks.is_empty()
                && shared.barriers.is_empty()
                && shared.captures.is_empty()
                && shared.running.is_empty()
        }
    }

    /// Whether anything here may wait for, or be waited for by, another partition.
    pub fn is_entangled(&self) -> bool {
        self.atomics.is_entangled()
    }
}

impl Shared {
    fn new(partition: PartitionId, state: Arc<State>, now: Moment) -> Shared {
        Shared {
            deposed: false,
            succession: None,
            drain: Default::default(),
            state,
            layout: Arc::new(Layout::whole(partition)),
            view: None,
            open: BTreeMap::new(),
            wounded: BTreeMap::new(),
            locks: LockTable::default(),
            update_locks: SoftLocks::default(),
            searched: Default::default(),
            serial_lock: SoftLocks::default(),
            lenders: VecDeque::new(),
            partners: Vec::new(),
            waiting: BTreeMap::new(),
            idle: BTreeMap::new(),
            gave_way: BTreeMap::new(),
            viewers: BTreeSet::new(),
            exported: BTreeMap::new(),
            running: BTreeMap::new(),
            runs: BTreeMap::new(),
            barriers: Barriers::default(),
            captures: Captures::default(),
            throttle: Default::default(),
            moving: Default::default(),
            prepared: BTreeMap::new(),
            forgotten: Vec::new(),
            in_flight: VecDeque::new(),
            confirming: VecDeque::new(),
            confirmed_round: 0,
            uncounted: Tally::default(),
            attachment: None,
            used: false,
            used_at: None,
            rests: true,
            rest_after: REST_AFTER.start,
            remind_at: now,
            sweeps: Sweeps::new(now),
        }
    }

    fn confirm_through(&mut self, round: u64) {
        self.confirmed_round = self.confirmed_round.max(round);
        while let Some((_, waiter)) = self.confirming.pop_front_if(|(asked, _)| *asked <= round) {
            let _ = waiter.send(());
        }
    }

    /// Why a leader that is deposed does nothing.
    pub fn refusal(&self) -> kv::Error {
        if self.succession.is_some() { kv::Error::LeaderMoved } else { kv::Error::LeaderLost }
    }

    /// That of the next entry is greater only if the members are changing.
    pub fn next_index_min(&self) -> u64 {
        self.state.applied.index + self.in_flight.len() as u64 + 1
    }

    pub fn last_round(&self) -> u64 {
        self.in_flight.back().expect("an entry was proposed").0
    }

    pub fn last_proposed(&self) -> Bytes {
        self.in_flight.back().expect("an entry was proposed").1.clone()
    }

    pub fn check_unwounded(&self, owner: GlobalTxnId) -> kv::Result<()> {
        self.wounded.get(&owner).cloned().map_or(Ok(()), Err)
    }

    /// OVERTAKE-3 and OVERTAKE-4.
    pub fn check_certified(&mut self, owner: GlobalTxnId) -> kv::Result<()> {
        let (among_writers, is_upgrade, other_statement) = (false, false, None);
        let deadlock = kv::Error::Deadlock { among_writers, is_upgrade, other_statement };
        self.locks.bar_overtaking(owner).map_err(|_| deadlock)
    }
}
