//! Locks that only keep transactions from a conflict that would abort one of them.
//!
//! Two transactions that have both shown a row to their clients cannot both write it. So one that is
//! expected to write what it reads takes an *update lock* first, which excludes only other update
//! locks. And one that is expected to take several, in no fixed order, takes its tenant's one *serial
//! lock* until it has them all. What is expected is the caller's business.
//!
//! SOFT-1. No answer depends on them. Every row is also locked in the lock table, as without them.
//! SOFT-2. A wait for one never fails. If it is part of a deadlock, the waiter goes on without.
//! SOFT-3. A holder that keeps others waiting, and is idle or has had them for long, loses them. Its
//!         application may be waiting for one of those very others, on a second connection.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_kv::{self as kv, Access, Advice, ColumnId, ColumnSet, IndexId};
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::leader::Shared;
use crate::locks::{Claim, LockTable, Role, Span, Verdict};
use crate::{Leader, Owner, Reason, Wait};

/// SOFT-3. A lone waiter may be the holder's second connection. A crowd is an application under load,
/// whose transactions pause for longer.
const IDLE_PER_WAITER: Duration = Duration::from_millis(100);
const IDLE_FOR_WAITERS_MAX: Duration = Duration::from_secs(1);
/// A holder that is not idle may keep its locks this many times as long.
const BUSY_FACTOR: u32 = 5;
/// A waiter looks for a deadlock and for an idle holder this often, and less often in a crowd.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const WAITERS_PER_CHECK_INTERVAL: usize = 32;
/// A longer cycle is ended by SOFT-3.
const CYCLE_LENGTH_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Update,
    Serial,
}

/// How a request for one went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SoftWait {
    None,
    /// With the number of those that were still waiting afterwards.
    Queued(usize),
    /// It took the lock from its holder.
    Outlasted,
    /// It does not have the lock.
    Skipped,
}

/// Each owner has one wait at most, and at most `UPDATE_LOCKS_MAX` locks.
#[derive(Default)]
pub(crate) struct SoftLocks {
    table: LockTable,
    holders: BTreeMap<Owner, Holder>,
    waiters: BTreeMap<Owner, Waiter>,
}

struct Holder {
    since: Moment,
    heard_at: Moment,
    patience: Duration,
}

struct Waiter {
    claim: Claim,
    since: Moment,
    patience: Duration,
    granted: oneshot::Sender<()>,
}

/// The update lock that `advice` calls for before `read`, if any.
///
/// Two that read the same keys deadlock only if each writes where the other has read. So one that
/// searches a table and then adds to it need not wait for one that changes a single row.
pub(crate) fn update_lock_for(read: &Claim, advice: &Advice) -> Option<Claim> {
    let (gaps, rows) = (ColumnSet::of(ColumnId(0)), ColumnSet::of(ColumnId(1)));
    let expected = advice.upgrades.iter().flatten().filter(|it| it.index == read.index);
    let parts = expected.map(|upgrade| match read.span {
        _ if upgrade.inserts => gaps,
        Span::Key(_) => rows,
        Span::Range(_) => gaps | rows,
    });
    let parts = parts.reduce(|one, other| one | other).filter(|_| read.reads_rows())?;
    let mut lock = read.clone();
    lock.access = Access::new(ColumnSet::NONE, parts);
    Some(lock)
}

impl SoftLocks {
    pub fn try_acquire(
        &mut self,
        owner: Owner,
        claim: Claim,
        patience: Duration,
        now: Moment,
    ) -> Result<(), Claim> {
        self.table.set_role(owner, Role::Writer);
        self.table.try_acquire(owner, claim).map(|()| self.note_holder(owner, patience, now))
    }

    pub fn renew(&mut self, owner: Owner, now: Moment) {
        self.holders.entry(owner).and_modify(|holder| holder.heard_at = now);
    }

    /// Frees all that `owner` holds, and ends its wait.
    pub fn release(&mut self, owner: Owner, now: Moment) {
        self.holders.remove(&owner);
        self.waiters.remove(&owner);
        self.table.release(owner);
        self.announce(now);
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// For holders at other partitions, whose word that they are done may have been lost.
    pub fn expire(&mut self, now: Moment) {
        let limit = |it: &Holder| (it.patience + IDLE_FOR_WAITERS_MAX) * BUSY_FACTOR;
        let silent = self.holders.iter().filter(|(_, it)| now - it.heard_at >= limit(it));
        Vec::from_iter(silent.map(|it| *it.0)).into_iter().for_each(|it| self.release(it, now));
    }

    pub fn awaited_index(&self, owner: Owner) -> Option<IndexId> {
        Some(self.waiters.get(&owner)?.claim.index)
    }

    pub fn shrink(&mut self) {
        self.table.shrink();
    }

    fn note_holder(&mut self, owner: Owner, patience: Duration, now: Moment) {
        let since = self.holders.get(&owner).map_or(now, |holder| holder.since);
        self.holders.insert(owner, Holder { since, heard_at: now, patience });
    }

    fn cancel_wait(&mut self, owner: Owner, now: Moment) {
        if self.waiters.remove(&owner).is_some() {
            match self.holders.contains_key(&owner) {
                true => self.table.cancel_wait(owner),
                false => self.table.release(owner),
            }
            self.announce(now);
        }
    }

    fn announce(&mut self, now: Moment) {
        while let Some((owner, verdict)) = self.table.verdicts.pop() {
            if let (Some(waiter), Verdict::Granted) = (self.waiters.remove(&owner), verdict) {
                self.note_holder(owner, waiter.patience, now);
                _ = waiter.granted.send(());
            }
        }
    }

    /// It points past the queue, at a holder.
    fn wait_of(&self, waiter: Owner, reason: Reason) -> Option<Wait> {
        let holder = self.table.holders(waiter, &self.waiters.get(&waiter)?.claim).next();
        let blocker =
            holder.map(|it| it.0).or_else(|| Some(self.table.wait_of(waiter)?.blocker))?;
        Some(Wait { waiter, blocker, reason, writes: true, may_overtake: false })
    }

    /// SOFT-3.
    fn has_outstayed(&self, owner: Owner, now: Moment) -> bool {
        let for_waiters = IDLE_FOR_WAITERS_MAX.min(IDLE_PER_WAITER * self.waiters.len() as u32);
        self.holders.get(&owner).is_some_and(|&Holder { since, heard_at, patience }| {
            let limit = patience + for_waiters;
            now - heard_at >= limit || now - since >= limit * BUSY_FACTOR
        })
    }
}

impl Kind {
    fn reason(self) -> Reason {
        match self {
            Kind::Update => Reason::UpdateLock,
            Kind::Serial => Reason::SerialLock,
        }
    }
}

impl Shared {
    fn soft(&mut self, kind: Kind) -> &mut SoftLocks {
        match kind {
            Kind::Update => &mut self.update_locks,
            Kind::Serial => &mut self.serial_lock,
        }
    }

    /// Each with when it began.
    pub(crate) fn soft_waits(&self) -> impl Iterator<Item = (Wait, Moment)> {
        let both = [(&self.update_locks, Kind::Update), (&self.serial_lock, Kind::Serial)];
        both.into_iter().flat_map(|(locks, kind)| {
            let waiters = locks.waiters.iter();
            waiters.filter_map(move |(&owner, it)| {
                Some((locks.wait_of(owner, kind.reason())?, it.since))
            })
        })
    }

    /// Ends any kind of wait that is part of a deadlock, if it still stands.
    pub(crate) fn break_wait(&mut self, wait: Wait, among_writers: bool, now: Moment) {
        match wait.reason {
            Reason::UpdateLock => self.update_locks.cancel_wait(wait.waiter, now),
            Reason::SerialLock => self.serial_lock.cancel_wait(wait.waiter, now),
            _ => self.locks.break_wait(wait, among_writers),
        }
    }

    fn any_wait_of(&self, owner: Owner) -> Option<Wait> {
        let update = || self.update_locks.wait_of(owner, Reason::UpdateLock);
        let serial = || self.serial_lock.wait_of(owner, Reason::SerialLock);
        self.locks.wait_of(owner).or_else(update).or_else(serial)
    }

    /// SOFT-2. If `first` is part of a deadlock at this partition, the wait that is cheapest to end.
    fn wait_to_break(&self, first: Wait) -> Option<Wait> {
        let next =
            |last: &Wait| self.any_wait_of(last.blocker).filter(|it| it.waiter != first.waiter);
        let path = Vec::from_iter(std::iter::successors(Some(first), next).take(CYCLE_LENGTH_MAX));
        let is_cycle = path.last()?.blocker == first.waiter;
        path.into_iter()
            .filter(|_| is_cycle)
            .min_by_key(|it| it.cost_of_ending().unwrap_or(u8::MAX))
    }
}

/// Ends a wait whose future is dropped.
struct Waiting<'a>(&'a Leader, Kind, Owner);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.shared().soft(self.1).cancel_wait(self.2, self.0.env.now());
    }
}

impl Leader {
    /// `owner` may be anchored at any of the tenant's partitions, and need have no part here.
    pub async fn take_serial_lock(&self, owner: Owner, patience: Duration) -> kv::Result<SoftWait> {
        let claim = Claim::key(IndexId::CONTENTION, &[], Access::EXCLUSIVE);
        self.take_soft_lock(Kind::Serial, owner, claim, patience).await
    }

    /// Says that its holder is not idle.
    pub fn renew_serial_lock(&self, owner: Owner) {
        self.shared().serial_lock.renew(owner, self.env.now());
    }

    pub fn free_serial_lock(&self, owner: Owner) {
        self.shared().serial_lock.release(owner, self.env.now());
    }

    pub(crate) async fn take_soft_lock(
        &self,
        kind: Kind,
        owner: Owner,
        claim: Claim,
        patience: Duration,
    ) -> kv::Result<SoftWait> {
        let (granted, mut grant) = oneshot::channel();
        let crowd = {
            let (mut shared, since) = (self.lock()?, self.env.now());
            let locks = shared.soft(kind);
            locks.cancel_wait(owner, since);
            let Err(claim) = locks.try_acquire(owner, claim, patience, since) else {
                return Ok(SoftWait::None);
            };
            locks.waiters.insert(owner, Waiter { claim: claim.clone(), since, patience, granted });
            locks.table.wait(owner, claim);
            locks.announce(since);
            locks.waiters.len()
        };
        let interval = CHECK_INTERVAL * (1 + crowd / WAITERS_PER_CHECK_INTERVAL) as u32;
        let (_waiting, mut has_outlasted) = (Waiting(self, kind, owner), false);
        loop {
            match self.env.timeout(interval, &mut grant).await {
                Ok(Ok(())) if has_outlasted => return Ok(SoftWait::Outlasted),
                Ok(Ok(())) => return Ok(SoftWait::Queued(self.lock()?.soft(kind).waiters.len())),
                Ok(Err(_)) => return Ok(SoftWait::Skipped),
                Err(_) => has_outlasted |= self.check_soft_wait(kind, owner)?,
            }
        }
    }

    /// Returns whether it has taken a holder's locks away.
    fn check_soft_wait(&self, kind: Kind, owner: Owner) -> kv::Result<bool> {
        let (mut shared, now) = (self.lock()?, self.env.now());
        let Some(wait) = shared.soft(kind).wait_of(owner, kind.reason()) else { return Ok(false) };
        if let Some(cheapest) = shared.wait_to_break(wait) {
            shared.break_wait(cheapest, false, now);
            self.announce(&mut shared);
            return Ok(false);
        }
        if shared.any_wait_of(wait.blocker).is_some() {
            shared.soft(kind).renew(wait.blocker, now);
        }
        let locks = shared.soft(kind);
        let is_first =
            locks.table.wait_of(owner).is_some_and(|it| it.reason != Reason::QueuedEarlier);
        let has_outstayed = is_first && locks.has_outstayed(wait.blocker, now);
        if has_outstayed {
            locks.release(wait.blocker, now);
        }
        Ok(has_outstayed)
    }
}
