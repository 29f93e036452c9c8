//! A session's advisory locks, which are the one thing that a leader keeps between transactions.
//!
//! Each key is locked by a transaction of its own that does nothing else, and waits on the shelf.
//! It is lost as any transaction is: in a failover, or with the gateway.
//!
//! A1. A session that holds locks sends every step to the partition where it took them.
//! A2. Its locks are confirmed after each step's work. If one is lost, the step fails with an
//!     error that ends the connection, so nothing is read or committed under a lock that is gone.
//!     So are those that its transaction has prolonged, whose loss ends only the transaction.
//! A3. What a step does to them counts only if its reply says so. The gateway repeats other steps.
//!     So a step that changes them does not also commit writes, whose receipt might say otherwise.
//! A4. While it holds any, it pleads with the autopilot to leave its database's leader where it is.
//! A5. A handover carries them like any transaction. Before the session's next transaction, or once it is idle,
//!     its gateway has new ones at the successor share their locks, and only then frees the old.
//! A6. Keys are locked at the tenant's home, which no split or merge changes, so their holders go on through
//!     one. If it leaves their anchor out, they follow as in A5. That needs format 7.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, join_all, try_join_all};
use rookery_coordinator::{AdvisoryWaitEdge, TenantTransaction};
use rookery_kv::{self as kv, Wait};
use rookery_layout::{Account, TenantId};
use rookery_runtime::panic::Mutex;
use rookery_runtime::{Caller, Link};
use rookery_sql::{AdvisoryLock, kv_error};
use rookery_transaction::{GlobalTxnId, Leader, LeadershipPin};
use rookery_value::{Error, ErrorKind, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::Backend;
use crate::owners::Listed;
use crate::resend::Repetition;

const KEYS_PER_SESSION_MAX: usize = 1024;

/// The locks of one session.
pub(crate) struct Holdings {
    leader: Arc<Leader>,
    link: Link,
    keys: BTreeMap<(bool, i64), Holding>,
    _plea: LeadershipPin,
}

/// A5. One of a session's locks, between two transactions.
#[derive(Serialize, Deserialize)]
pub struct HeldLock {
    key: (bool, i64),
    holder: GlobalTxnId,
    is_shared: bool,
    counts: [u64; 2],
}

struct Holding {
    owner: GlobalTxnId,
    /// Shared with the session's own transaction, if that has asked for the same key.
    transaction: Holder,
    is_shared: bool,
    /// How often it was taken in each mode, exclusive first,
    counts: [u64; 2],
    /// and what the gateway was last told.
    told: [u64; 2],
}

/// Keeps a lock for as long as it lives.
pub(crate) type Holder = Arc<HoldingTransaction>;
type HoldingTransaction = Listed<tokio::sync::Mutex<TenantTransaction>>;

/// FORWARD-4. Holders that may be about to go, each with the end of its stand-in if it was carried.
#[derive(Default)]
pub(crate) struct Freeing(Vec<(Weak<HoldingTransaction>, OptionFuture<BoxFuture<'static, ()>>)>);

/// By key, the session's locks that its transaction has asked for too, whether each is shared, and
/// how many it had asked for before.
pub(crate) type Prolonged = BTreeMap<(bool, i64), (Holder, bool, usize)>;

/// The sessions on this node that wait for a lock: which, and what they hold meanwhile.
pub(crate) type Waiters = Mutex<BTreeMap<(TenantId, u64), (AdvisoryLock, Vec<AdvisoryLock>)>>;

/// A session's locks during one step.
pub(crate) struct AdvisoryLocks<'a> {
    pub backend: &'a Backend,
    pub leader: &'a Arc<Leader>,
    pub caller: &'a Caller,
    pub account: Account,
    pub session: u64,
    pub pid: i32,
    pub holdings: Option<Box<Holdings>>,
    pub prolonged: Prolonged,
    pub repetition: Repetition,
    /// The session's own transaction, once the step has it, and the leader that it began at.
    pub transaction: Option<(GlobalTxnId, Arc<Leader>)>,
    /// The transaction that has this step taken apart from it, and waits for it.
    pub awaited_by: Option<GlobalTxnId>,
}

impl Freeing {
    fn watch<'a>(&mut self, holders: impl Iterator<Item = &'a Holder>) {
        let end = |it: &Holder| Some((Arc::downgrade(it), it.try_lock().ok()?.await_end()));
        self.0.extend(holders.filter_map(end));
    }

    pub fn watch_held(&mut self, holdings: &Holdings) {
        self.watch(holdings.keys.values().map(|it| &it.transaction));
    }

    pub fn watch_prolonged(&mut self, prolonged: &Prolonged) {
        self.watch(prolonged.values().map(|it| &it.0));
    }

    /// Until the locks of those that have gone are free.
    pub async fn wait(self) {
        if !self.0.is_empty() {
            let gone = self.0.into_iter().filter(|it| it.0.strong_count() == 0);
            join_all(gone.map(|it| it.1)).await;
        }
    }
}

impl Holdings {
    fn new(
        leader: &Arc<Leader>,
        caller: &Caller,
        keys: BTreeMap<(bool, i64), Holding>,
    ) -> Box<Self> {
        let (leader, link) = (leader.clone(), caller.link.clone());
        Box::new(Holdings { _plea: leader.plead(), leader, link, keys })
    }

    pub fn is_orphan(&self) -> bool {
        self.link.is_broken() || self.leader.is_deposed() && !self.leader.has_moved()
    }

    /// A6.
    fn is_left_out(&self) -> bool {
        !self.leader.layout().scheme.partitions.contains(&self.leader.partition())
    }

    pub fn list_if_moved(&self) -> Vec<HeldLock> {
        let describe = |(&key, it): (_, &Holding)| HeldLock {
            key,
            holder: it.owner,
            is_shared: it.is_shared,
            counts: it.counts,
        };
        let has_moved = self.leader.is_deposed() || self.is_left_out();
        self.keys.iter().filter(|_| has_moved).map(describe).collect()
    }

    /// A3. Nothing is left if it holds no more.
    pub fn settle(mut self: Box<Self>, is_told: bool) -> Option<Box<Holdings>> {
        self.keys.retain(|_, holding| {
            holding.counts = if is_told { holding.counts } else { holding.told };
            holding.told = holding.counts;
            holding.is_held()
        });
        (!self.keys.is_empty()).then_some(self)
    }
}

impl Backend {
    pub(crate) async fn unlock(&self, session: u64) {
        let mut freeing = Freeing::default();
        self.open_txns.take_locks(session).inspect(|it| freeing.watch_held(it));
        freeing.wait().await;
    }

    /// A5.
    pub(crate) async fn adopt_locks(
        &self,
        leader: &Arc<Leader>,
        caller: &Caller,
        account: Account,
        (session, pid): (u64, i32),
        locks: Vec<HeldLock>,
    ) -> Option<()> {
        let adopt = async |HeldLock { key, holder, is_shared, counts }| {
            let mut transaction = self.coordinator.begin_holder(leader, account, None).await?;
            let (owner, encoded) =
                (transaction.owner(), AdvisoryLock { key, is_shared }.encode_key());
            if !transaction.share_lock(holder, kv::IndexId::ADVISORY_LOCKS, &encoded).await? {
                return Err(kv::Error::LeaderLost);
            }
            transaction.outlast_layout(&encoded).await?;
            let transaction = Arc::new(self.owners.list(owner, pid, transaction.into()));
            Ok((key, Holding { owner, transaction, is_shared, counts, told: counts }))
        };
        let keys = try_join_all(locks.into_iter().map(&adopt)).await.ok()?.into_iter().collect();
        self.open_txns.put_locks(session, Holdings::new(leader, caller, keys));
        Some(())
    }
}

impl Holding {
    fn is_held(&self) -> bool {
        self.counts != [0; 2]
    }
}

impl AdvisoryLocks<'_> {
    /// For the gateway. `None` if the session has had nothing to do with locks.
    pub fn holds_any(&self) -> Option<bool> {
        Some(self.holdings.as_ref()?.keys.values().any(Holding::is_held))
    }

    /// A3.
    pub fn has_news(&self) -> bool {
        self.holdings.iter().flat_map(|it| it.keys.values()).any(|it| it.counts != it.told)
    }

    /// For a session whose gateway believes that it holds some.
    pub fn require(&self) -> Result<&Holdings> {
        self.holdings.as_deref().filter(|holdings| !holdings.is_orphan()).ok_or_else(lost)
    }

    /// The same before a step. If that `begins` a transaction, the gateway can make them follow and send it again (A6).
    pub fn require_for(&self, begins: bool) -> Result<()> {
        if self.require()?.is_left_out() && begins { Err(lost()) } else { Ok(()) }
    }

    /// Lets a deadlock be found that runs through these locks and through the session's transaction.
    pub fn attend(&mut self, own: GlobalTxnId, leader: Arc<Leader>) -> Option<AdvisoryWaitEdge> {
        self.transaction = Some((own, leader));
        let held = self.holdings.iter().flat_map(|holdings| holdings.keys.values());
        let holders =
            held.map(|holding| &holding.transaction).chain(self.prolonged.values().map(|it| &it.0));
        let holders = holders.filter_map(|it| Some(it.try_lock().ok()?.owner()));
        let idle = Vec::from_iter(holders.chain(self.awaited_by));
        (!idle.is_empty()).then(|| self.bind(idle, own))
    }

    pub fn own_transaction(&self) -> Option<GlobalTxnId> {
        self.transaction.as_ref().map(|it| it.0)
    }

    /// A former leader reports edges only while it has transactions, and the one that let the step in may have none.
    fn bind(&self, idle: Vec<GlobalTxnId>, active: GlobalTxnId) -> AdvisoryWaitEdge {
        let carrier = self.transaction.as_ref().map(|it| &it.1).filter(|it| it.has_moved());
        self.backend.coordinator.bind(carrier.unwrap_or(self.leader), idle, active)
    }

    /// A2. `holds_locks` is what the gateway believed when it sent the step.
    pub async fn confirm(&self, holds_locks: bool) -> Result<()> {
        if holds_locks {
            let held = self.require()?.keys.values().map(|holding| reconfirm(&holding.transaction));
            try_join_all(held).await.map_err(|_| lost())?;
        }
        let prolonged = self.prolonged.values().map(|(holder, ..)| reconfirm(holder));
        try_join_all(prolonged).await.map(drop).map_err(kv_error)
    }

    pub async fn lock(
        &mut self,
        lock: AdvisoryLock,
        wait: Wait,
        limit: Option<Duration>,
    ) -> Result<bool> {
        let prolonged = self.prolonged.get(&lock.key).cloned();
        let is_shared = lock.is_shared && prolonged.as_ref().is_none_or(|it| it.1);
        let transaction = match self.holding(lock) {
            Some(holding) if lock.is_shared || !holding.is_shared => {
                holding.counts[usize::from(lock.is_shared)] += 1;
                return Ok(true);
            }
            Some(holding) => holding.transaction.clone(),
            None => match prolonged {
                Some((holder, ..)) => holder,
                None => self.begin().await?,
            },
        };
        let owner = {
            let _waiting = (wait == Wait::Yes).then(|| self.wait_for(lock)).transpose()?;
            let mut transaction = transaction.lock().await;
            let _bond = self.bind(Vec::from_iter(self.own_transaction()), transaction.owner());
            transaction.set_lock_timeout(limit);
            let is_taken = lock.take(transaction.kv(), wait).await?;
            transaction.confirm().await.map_err(kv_error)?;
            if !is_taken {
                return Ok(false);
            }
            transaction.outlast_layout(&lock.encode_key()).await.map_err(kv_error)?;
            transaction.owner()
        };
        let holdings = self
            .holdings
            .get_or_insert_with(|| Holdings::new(self.leader, self.caller, BTreeMap::new()));
        let new = Holding { owner, transaction, is_shared: true, counts: [0; 2], told: [0; 2] };
        let holding = holdings.keys.entry(lock.key).or_insert(new);
        holding.is_shared = is_shared;
        holding.counts[usize::from(lock.is_shared)] += 1;
        Ok(true)
    }

    pub fn unlock(&mut self, lock: AdvisoryLock) -> bool {
        let count =
            self.holding(lock).map(|holding| &mut holding.counts[usize::from(lock.is_shared)]);
        count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    pub fn unlock_all(&mut self) {
        let all = self.holdings.iter_mut().flat_map(|holdings| holdings.keys.values_mut());
        all.for_each(|holding| holding.counts = [0; 2]);
    }

    pub fn prolong(&mut self, lock: AdvisoryLock) -> Result<bool> {
        let held = self.holding(lock).map(|it| (it.transaction.clone(), it.is_shared));
        let known = self.prolonged.get(&lock.key);
        let earlier = known.map_or(self.prolonged.len(), |it| it.2);
        let Some((holder, is_shared)) = held.or_else(|| known.map(|it| (it.0.clone(), it.1)))
        else {
            return Ok(false);
        };
        if is_shared && !lock.is_shared {
            return Err(Error::unsupported(
                "locking for the transaction a key that its session shares",
            ));
        }
        self.prolonged.insert(lock.key, (holder, is_shared, earlier));
        Ok(true)
    }

    fn holding(&mut self, lock: AdvisoryLock) -> Option<&mut Holding> {
        self.holdings.as_mut()?.keys.get_mut(&lock.key)
    }

    async fn begin(&self) -> Result<Holder> {
        if self
            .holdings
            .as_ref()
            .is_some_and(|holdings| holdings.keys.len() >= KEYS_PER_SESSION_MAX)
        {
            let message =
                format!("a session can hold at most {KEYS_PER_SESSION_MAX} advisory locks");
            return Err(Error::new(SqlState::OUT_OF_MEMORY, message));
        }
        let holder = self
            .backend
            .coordinator
            .begin_holder(self.leader, self.account, self.own_transaction())
            .await
            .map_err(kv_error)?;
        Ok(Arc::new(self.backend.owners.list(holder.owner(), self.pid, holder.into())))
    }

    /// Sessions that wait only for each other's keys are found here, at once. The lock table names
    /// one blocker to a waiter, which for a shared key may be a holder that has no part in it.
    fn wait_for(&self, lock: AdvisoryLock) -> Result<Waiting<'_>> {
        let keys = self.holdings.iter().flat_map(|holdings| &holdings.keys);
        let held: Vec<_> = keys
            .map(|(&key, holding)| AdvisoryLock { key, is_shared: holding.is_shared })
            .collect();
        let blocks =
            |held: &[AdvisoryLock], wanted| held.iter().any(|one| one.conflicts_with(wanted));
        let (tenant, mut waiters) = (self.account.tenant, self.backend.waiters.lock());
        let mut others: Vec<_> =
            waiters.range((tenant, 0)..=(tenant, u64::MAX)).map(|(_, waiter)| waiter).collect();
        let mut unexplored = vec![lock];
        while let Some(wanted) = unexplored.pop() {
            for (next, _) in others.extract_if(.., |(_, theirs)| blocks(theirs, wanted)) {
                if blocks(&held, *next) {
                    let (among_writers, is_upgrade, other_statement) = (true, false, None);
                    return Err(kv_error(kv::Error::Deadlock {
                        among_writers,
                        is_upgrade,
                        other_statement,
                    }));
                }
                unexplored.push(*next);
            }
        }
        if !held.is_empty() {
            waiters.insert((tenant, self.session), (lock, held));
        }
        Ok(Waiting(&self.backend.waiters, (tenant, self.session)))
    }
}

struct Waiting<'a>(&'a Waiters, (TenantId, u64));

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

async fn reconfirm(holder: &Holder) -> kv::Result<()> {
    holder.lock().await.reconfirm().await
}

fn lost() -> Error {
    let message =
        "terminating connection because its advisory locks were lost in a failover or a move";
    Error::new(SqlState::ADMIN_SHUTDOWN, message).with_kind(ErrorKind::LocksLost)
}
