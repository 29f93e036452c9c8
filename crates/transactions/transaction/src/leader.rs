//! One term of leadership of one partition: the state that its transactions share.

mod housekeeping;
mod lock_waits;
pub(crate) mod proposals;
mod readers;
mod transactions;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rookery_kv as kv;
use rookery_layout::{Layout, PartitionId, TenantNonce};
use rookery_memory::Allowance;
use rookery_multiraft::{Commit, Event, State, Tally, View};
use rookery_runtime::panic::{Mutex, MutexGuard};
use rookery_runtime::{Moment, NodeId, SharedEnv, format};
use rookery_storage::{SpillSpace, Store};
use tokio::sync::{Notify, OnceCell, mpsc};

use self::housekeeping::Activity;
use self::lock_waits::LockWaiters;
pub(crate) use self::proposals::OnApply;
use self::proposals::Proposals;
use self::readers::Readers;
pub(crate) use self::readers::RetainedSnapshot;
pub(crate) use self::transactions::Hold;
use self::transactions::Transactions;
use crate::atomics::LeaderAtomics;
use crate::commit::anchor_guard::Barriers;
use crate::commit::capture::Captures;
use crate::commit::clock::Clock;
use crate::commit::early_release::EarlyReleaser;
use crate::commit::expiry::Sweeps;
use crate::commit::prepared::Prepared;
use crate::contention::reservations::Reservations;
use crate::contention::soft_locks::SoftLocks;
use crate::locks::LockTable;
use crate::reading::old_views::OldViews;
use crate::sequence::Sequences;
use crate::transaction::StandIns;
use crate::transfer::succession::Succession;
use crate::{Disks, GlobalTxnId, Meter, PresentLeaders, WaitCounter};

const SPINS_MAX: usize = 400;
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
    pub present_leaders: Arc<OnceLock<Weak<dyn PresentLeaders>>>,
}

pub struct Leader {
    pub(crate) this: Weak<Leader>,
    partition: PartitionId,
    term: u64,
    /// Of the last entry that was applied when it began to serve.
    pub(crate) first_index: u64,
    pub(crate) present_leaders: Arc<OnceLock<Weak<dyn PresentLeaders>>>,
    pub(crate) stand_ins: StandIns,
    pub(crate) env: SharedEnv,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) disks: Arc<Disks>,
    pub(crate) preloading: crate::reading::preload::Preloading,
    /// When a read first met damage.
    pub(crate) damaged_at: OnceLock<rookery_runtime::Moment>,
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
    /// A fence is being raised.
    pub(crate) fencing: Notify,
    pub(crate) sequences: Sequences,
    meter: Meter,
    pub(crate) node_waits: Arc<WaitCounter>,
    old_views: Arc<OldViews>,
    pub(crate) spill_space: Arc<SpillSpace>,
    /// Set once a tenant has worked here. Rookery's own work is bounded in other ways.
    pub allowance: OnceLock<Arc<Allowance>>,
}

/// All that the leader's mutex guards. Each part belongs to the module that its type is from.
pub(crate) struct Shared {
    pub deposed: bool,
    pub succession: Option<Box<Succession>>,
    pub drain: crate::transfer::handover::Drain,
    pub services: crate::transfer::service_state::ServiceStates,
    activity: Activity,
    pub sweeps: Sweeps,

    pub state: Arc<State>,
    pub layout: Arc<Layout>,
    /// Always present while entries are in flight, when the store may run ahead of `state`.
    /// Otherwise it is taken on demand, so that an idle partition pins nothing.
    view: Option<Arc<View>>,
    pub log: Proposals,
    /// Read-only commits that no entry has counted yet.
    pub uncounted: Tally,

    pub transactions: Transactions,
    pub readers: Readers,

    pub locks: LockTable,
    pub waiting: LockWaiters,
    pub update_locks: SoftLocks,
    pub serial_lock: SoftLocks,
    pub searched: crate::contention::searched::Searched,
    /// In the order of the log.
    pub lenders: VecDeque<EarlyReleaser>,

    pub barriers: Barriers,
    pub captures: Captures,
    pub reservations: Reservations,
    pub prepared: BTreeMap<GlobalTxnId, Prepared>,
    pub forgotten: Vec<GlobalTxnId>,

    pub throttle: crate::repartition::throttle::Throttle,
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
            preloading: Default::default(),
            damaged_at: OnceLock::new(),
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
            fencing: Notify::new(),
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

    /// Like [`Leader::lock`], but a transaction that reads one view gets in to the end.
    pub(crate) fn lock_for(&self, owner: GlobalTxnId) -> kv::Result<MutexGuard<'_, Shared>> {
        let shared = self.shared();
        shared.check_unwounded(owner)?;
        if shared.deposed && !shared.reads_on(owner) {
            return Err(shared.refusal());
        }
        Ok(shared)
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
        let Shared { view, state, log, .. } = shared;
        assert!(
            view.is_some() || log.in_flight.is_empty(),
            "APPLY-2: a view is taken during a job"
        );
        let partition = self.partition;
        let take = || {
            self.old_views.note_new_view();
            Arc::new(View::new(partition, state.clone(), self.store.snapshot()))
        };
        view.get_or_insert_with(take).clone()
    }

    pub(crate) fn unique_id(&self) -> kv::Result<u64> {
        self.draw_ids(1)
    }

    /// In which the id was drawn, with those that a restore has skipped.
    pub fn term_of(id: u64) -> u64 {
        id >> COUNT_BITS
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

    fn tell(&self, event: Event) {
        // The host outlives its leaders, unless the node is stopping.
        let _ = self.host.send(event);
    }

    pub fn on_deposed(&self) {
        let mut shared = self.shared();
        shared.succession.iter_mut().for_each(|it| it.is_over = true);
        self.refuse_work(&mut shared);
        self.drop_attachment(&mut shared);
        self.old_views.retire(shared.view.take());
        shared.transactions.open.clear();
        shared.prepared.clear();
        shared.log.confirming.clear();
        self.atomics.post(&shared);
        let in_flight = std::mem::take(&mut shared.log.in_flight);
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

    pub fn is_idle(&self) -> bool {
        let shared = self.shared();
        shared.transactions.open.is_empty()
            && shared.readers.viewers.is_empty()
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
                && shared.transactions.running.is_empty()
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
            services: Default::default(),
            activity: Activity::new(now),
            sweeps: Sweeps::new(now),
            state,
            layout: Arc::new(Layout::whole(partition)),
            view: None,
            log: Proposals::default(),
            uncounted: Tally::default(),
            transactions: Transactions::default(),
            readers: Readers::default(),
            locks: LockTable::default(),
            waiting: LockWaiters::new(),
            update_locks: SoftLocks::default(),
            serial_lock: SoftLocks::default(),
            searched: Default::default(),
            lenders: VecDeque::new(),
            barriers: Barriers::default(),
            captures: Captures::default(),
            reservations: Reservations::default(),
            prepared: BTreeMap::new(),
            forgotten: Vec::new(),
            throttle: Default::default(),
        }
    }
}
