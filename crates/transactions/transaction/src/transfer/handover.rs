//! Ending a leadership without ending its transactions.
//!
//! Locks live in the leader's memory, so before it hands over it *drains*: it takes no new
//! transactions, and waits for those that hold locks. A tenant's get only a moment, since the rest can be
//! carried to the successor (`succession`). For that, this node must go on running.
//!
//! One that reads a single view needs no leader once it has been confirmed, and goes on at this node for as
//! long as it likes. So readers that cannot be carried are asked to give way, and the drain does not wait for them.
//!
//! A session's advisory lock may be held for hours, and for a moment after a handover needs both nodes. Its holder
//! makes a [`LeadershipPin`], which puts off the moves that nobody is waiting for. So does a long transaction, which
//! would be slow once it was carried.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rookery_kv::{self as kv, SequenceId, SequenceState, TransactionId, TransactionStatus};
use rookery_layout::PartitionId;
use rookery_runtime::{Moment, NodeId};
use serde::{Deserialize, Serialize};

use crate::leader::Shared;
use crate::transfer::succession::OpenPart;
use crate::transfer::venue::HANDED_OVER;
use crate::{Drawn, Forwarded, GlobalTxnId, Leader, LocalTransaction, Returned};

const WAVE_INTERVAL: Duration = Duration::from_millis(150);
/// A transaction that has only read, and still runs after this long, must give way.
const READERS_PATIENCE: Duration = Duration::from_millis(40);
/// A transaction that is carried pays round trips for each row, so short ones are left to end.
const CARRY_AFTER: Duration = Duration::from_millis(15);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A handover loses the readers that have yet to be confirmed. So it waits for followers that are merely
/// slow. Those that are silent for this long have failed.
const CONFIRMATION_MAX: Duration = Duration::from_secs(3);
/// How long an unbroken run of pleas is heard. After that a tenant could pin itself to a node.
const SPARING_MAX: Duration = Duration::from_secs(3600);
/// A transaction that has lasted so long may last much longer. Load alone makes few so slow.
const LONG_TRANSACTION: Duration = Duration::from_secs(2);

/// How a move treats a leader that has a [`LeadershipPin`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MovePriority {
    /// An operator or a repair is waiting for it, so it goes ahead.
    #[default]
    Firm,
    /// The autopilot thought of it, so it waits.
    Sparing,
}

/// Whoever leads a partition now. Sequences and outcomes are in no view, so a reader that may have
/// outlived its own leader asks there. The answers are confirmed.
pub trait PresentLeaders: Send + Sync {
    fn sequence_state(
        &self,
        partition: PartitionId,
        id: SequenceId,
    ) -> BoxFuture<'_, kv::Result<Option<SequenceState>>>;
    fn status_of(
        &self,
        partition: PartitionId,
        id: TransactionId,
    ) -> BoxFuture<'_, kv::Result<TransactionStatus>>;
    fn sequence_draw(
        &self,
        partition: PartitionId,
        id: SequenceId,
        rule: kv::SequenceRule,
    ) -> BoxFuture<'_, kv::Result<Option<Drawn>>>;
    fn sequence_set(
        &self,
        partition: PartitionId,
        id: SequenceId,
        state: SequenceState,
    ) -> BoxFuture<'_, kv::Result<()>>;
    /// It is not confirmed.
    fn sample(
        &self,
        partition: PartitionId,
        index: kv::IndexId,
    ) -> BoxFuture<'_, kv::Result<Vec<kv::sample::SampledRun>>>;
    /// Also says which node answered. Any error but [`kv::Error::OutcomeUnknown`] means that it was not delivered.
    fn forward(
        &self,
        partition: PartitionId,
        request: Forwarded,
    ) -> BoxFuture<'_, kv::Result<(NodeId, Returned)>>;
}

impl LocalTransaction {
    pub(crate) fn leaders_for_a_viewer(&self) -> Option<Arc<dyn PresentLeaders>> {
        let is_viewer = self.leader.shared().readers.viewers.contains(&self.owner());
        self.leader.present_leaders().filter(|_| is_viewer)
    }
}

/// While it lives, the leader holds locks that a handover or a change of layout would take away.
pub struct LeadershipPin(Arc<Leader>);

impl Drop for LeadershipPin {
    fn drop(&mut self) {
        self.0.shared().drain.pleas -= 1;
    }
}

#[derive(Default)]
pub(crate) struct Drain {
    since: Moment,
    /// An operator's move and the node's own stop may come at once.
    pub askers: u32,
    /// The handover is about to happen, and would take with it whatever began or joined now.
    pub is_closed: bool,
    /// They have only read here, and will not give way, since they write at other partitions.
    writers_elsewhere: BTreeSet<GlobalTxnId>,
    given_up: u32,
    pleas: u32,
    pleading_since: Moment,
    /// Since when every look has found a long transaction.
    long_work_since: Option<Moment>,
}

/// While it lasts, no new work should be sent to the leader.
/// With whether the tenant's transactions will be carried.
pub struct Draining<'a>(&'a Leader, bool);

impl Drop for Draining<'_> {
    fn drop(&mut self) {
        let mut shared = self.0.shared();
        shared.drain.askers -= 1;
        shared.drain.is_closed &= shared.drain.askers > 0;
        shared.drain.writers_elsewhere.clear();
        shared.drain.given_up += 1;
        self.0.atomics.post(&shared);
    }
}

impl Draining<'_> {
    /// For a handover that [`Leader::carry_transactions`] will precede.
    pub fn carrying(mut self) -> Self {
        self.1 = self.0.can_carry();
        self
    }

    /// Waits at most `patience` until a handover would harm no transaction, and says whether it has.
    pub async fn finish(&self, patience: Duration) -> bool {
        // One that is expected to write would fail if it gave way, so it gets longer to end.
        let grace = |shared: &Shared, owner| {
            READERS_PATIENCE.max(shared.locks.patience(owner).min(patience / 2))
        };
        self.await_transactions(patience, grace, |_, _| true).await
    }

    /// For a handover that will not wait for writers any longer. Says whether all that only read have
    /// ended or given way within `patience`.
    pub async fn spare_readers(&self, patience: Duration) -> bool {
        self.0.shared().drain.is_closed = true;
        let is_reader = |shared: &Shared, owner| {
            !shared.locks.is_writer(owner) && !shared.drain.writers_elsewhere.contains(&owner)
        };
        self.await_transactions(patience, |_, _| Duration::ZERO, is_reader).await
    }

    /// Says whether all that are `awaited` have ended or given way. Each is asked to give way after
    /// its `grace`, also one that joins meanwhile.
    async fn await_transactions(
        &self,
        patience: Duration,
        grace: impl Fn(&Shared, GlobalTxnId) -> Duration,
        awaited: impl Fn(&Shared, GlobalTxnId) -> bool,
    ) -> bool {
        let (leader, began) = (self.0, self.0.env.now());
        // When each was first seen, until it has been asked.
        let mut unasked_since = BTreeMap::<GlobalTxnId, Option<Moment>>::new();
        let is_drained = loop {
            let now = leader.env.now();
            {
                let Ok(mut shared) = leader.lock() else { return true };
                let is_carried =
                    |part: &OpenPart| self.1 && (part.tenant.is_some() || part.is_logged);
                let uncarried =
                    shared.transactions.open.iter().filter(|it| !is_carried(it.1)).map(|it| *it.0);
                for owner in Vec::from_iter(uncarried) {
                    let is_due = |since: &mut Moment| now - *since >= grace(&shared, owner);
                    if unasked_since.entry(owner).or_insert(Some(now)).take_if(is_due).is_some() {
                        leader.ask_to_give_way(&mut shared, owner);
                    }
                }
                let carries = self.1 && now - began >= CARRY_AFTER;
                let is_safe = |(it, part)| {
                    shared.readers.viewers.contains(it)
                        || !awaited(&shared, *it)
                        || carries && is_carried(part)
                };
                let is_drained = shared.transactions.open.iter().all(is_safe);
                let is_settled = carries || !shared.prepared.keys().any(|&it| awaited(&shared, it));
                if is_drained && is_settled || now - began >= patience {
                    shared.drain.is_closed |= is_drained;
                    break is_drained;
                }
            }
            leader.env.sleep(POLL_INTERVAL).await;
        };
        if !self.1 && !leader.shared().readers.viewers.is_empty() {
            leader.env.timeout(CONFIRMATION_MAX, leader.confirm()).await.ok();
        }
        is_drained
    }
}

impl Leader {
    pub fn drain(&self) -> Draining<'_> {
        let mut shared = self.shared();
        if shared.drain.askers == 0 {
            shared.drain.since = self.env.now();
        }
        shared.drain.askers += 1;
        self.atomics.post(&shared);
        Draining(self, false)
    }

    /// At its anchor, this holds for the whole of a transaction.
    pub fn is_writer(&self, owner: GlobalTxnId) -> bool {
        self.shared().locks.is_writer(owner)
    }

    /// Has the present drain count a transaction's part here as a writer's.
    pub fn note_writer_elsewhere(&self, owner: GlobalTxnId) {
        let drain = &mut self.shared().drain;
        drain.writers_elsewhere.extend((drain.askers > 0).then_some(owner));
    }

    /// How many drains have ended without a handover.
    pub fn drains_given_up(&self) -> u32 {
        self.shared().drain.given_up
    }

    /// Waits at most `patience`, and holds nothing up, until a drain would have nothing to wait for.
    pub async fn await_lull(&self, patience: Duration) {
        let deadline = self.env.now() + patience;
        let is_busy = || {
            self.lock().is_ok_and(|shared| {
                !shared.transactions.open.keys().all(|it| shared.readers.viewers.contains(it))
            })
        };
        while is_busy() && self.env.now() < deadline {
            self.env.sleep(POLL_INTERVAL).await;
        }
    }

    pub fn plead(self: &Arc<Self>) -> LeadershipPin {
        let drain = &mut self.shared().drain;
        if drain.pleas == 0 {
            drain.pleading_since = self.env.now();
        }
        drain.pleas += 1;
        LeadershipPin(self.clone())
    }

    /// How much longer a [`MovePriority::Sparing`] move would wait, if nothing changed.
    pub fn reprieve(&self) -> Duration {
        let Drain { pleas: 1.., pleading_since, .. } = self.shared().drain else {
            return Duration::ZERO;
        };
        pleading_since + SPARING_MAX - self.env.now()
    }

    /// Whether a transaction is open for which a [`MovePriority::Sparing`] handover waits.
    pub fn has_long_work(&self) -> bool {
        let (now, mut shared) = (self.env.now(), self.shared());
        let is_long = |(owner, part): (&GlobalTxnId, &OpenPart)| {
            part.begun_at.is_some_and(|at| now - at >= LONG_TRANSACTION)
                && !shared.readers.viewers.contains(owner)
        };
        let since = shared.drain.long_work_since.unwrap_or(now);
        shared.drain.long_work_since =
            shared.transactions.open.iter().any(is_long).then_some(since);
        shared.drain.long_work_since.is_some() && now - since < SPARING_MAX
    }

    pub fn is_spared_by(&self, insistence: MovePriority) -> bool {
        insistence == MovePriority::Sparing && !self.reprieve().is_zero()
    }

    pub fn is_draining(&self) -> bool {
        self.atomics.is_draining()
    }

    /// Waits until a transaction that began `age` ago at another partition may join this one, or
    /// the leadership has ended. A leader that drains cannot shut them all out, since its own may
    /// be waiting for their locks. It lets them in by waves, and hands over in the lull after one.
    pub async fn await_wave(&self, age: Duration) {
        let Drain { since, askers: 1.., .. } = self.shared().drain else { return };
        let drained_us = (self.env.now() - since).as_micros();
        let since_wave = Duration::from_micros((drained_us % WAVE_INTERVAL.as_micros()) as u64);
        if age < since_wave {
            self.env.timeout(WAVE_INTERVAL - since_wave, self.deposed()).await.ok();
        }
        while self.lock().is_ok_and(|shared| shared.drain.is_closed) {
            self.env.timeout(POLL_INTERVAL, self.deposed()).await.ok();
        }
    }

    /// Resolves if this leadership ends, and takes `owner` with it. A handover lets go of one that `may_begin_again`
    /// and queues for a soft lock: were a whole queue carried, each of its turns would take several round trips.
    pub async fn loses(&self, owner: GlobalTxnId, may_begin_again: bool) -> kv::Error {
        self.deposed().await;
        if may_begin_again && self.has_moved() && self.shared().awaits_soft_lock(owner) {
            return HANDED_OVER;
        }
        let goes_on = |it: &Shared| it.reads_on(owner) || it.is_carried(owner);
        if goes_on(&self.shared()) {
            std::future::pending::<()>().await;
        }
        kv::Error::LeaderLost
    }
}
