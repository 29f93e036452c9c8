//! Locks that only keep transactions from a conflict that would abort one of them.
//!
//! Two transactions that have both shown a row to their clients cannot both write it. So one that is
//! expected to write what it reads takes an *update lock* first, which excludes only other update
//! locks. And one that is expected to take several, in no fixed order, takes a *serial lock*
//! until it has them all. That keeps out those whose [`SerialScope`] overlaps its own. What is expected is the caller's business.
//!
//! SOFT-1. No answer depends on them. Every row is also locked in the lock table, as without them.
//! SOFT-2. A wait for one never fails. If it is part of a deadlock, the waiter goes on without.
//! SOFT-3. A holder that keeps others waiting, and is idle or has worked under them for long, loses them. Its
//!         application may be waiting for one of those very others, on a second connection.
//! SOFT-4. A waiter goes on without once it has reached its [`WaitLimits`], however many are ahead of it.
//!         It stays longest in a queue that moves. A queue also moves while its holder waits in one that does.
//! SOFT-5. One that only guesses, and whose indexes nobody else at the serial lock uses, soon goes on
//!         without that. Others may be waiting for its answer, as for the refresh of a cache.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rookery_kv::{self as kv, Access, Advice, ColumnId, ColumnSet, IndexId, KeyRange};
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::leader::Shared;
use crate::locks::{CarriedLocks, LockRequest, LockTable, Rank, Role, Span, Verdict};
use crate::{GlobalTxnId, Leader, Reason, Wait, WaitKind};

/// SOFT-3. A lone waiter may be the holder's second connection. A crowd is an application under load,
/// whose transactions pause for longer.
const IDLE_PER_WAITER: Duration = Duration::from_millis(100);
const IDLE_FOR_WAITERS_MAX: Duration = Duration::from_secs(1);
/// A holder that is not idle may keep its locks this many times as long.
const BUSY_FACTOR: u32 = 5;
/// An update lock keeps out only those that want the same rows, so even one of an unknown kind is
/// worth this much patience.
const UPDATE_PATIENCE_MIN: Duration = Duration::from_millis(1500);
/// SOFT-4. A holder that has not been heard from for this long is stalled, like one that waits.
const STALLED_AFTER: Duration = Duration::from_millis(100);
/// SOFT-4.
const GUESS_WAIT_MAX: Duration = Duration::from_secs(8);
const WAIT_MAX: Duration = Duration::from_secs(30);
/// A fence that has been up for this long is one that stays until those in its way have ended.
const LASTING_FENCE: Duration = Duration::from_millis(300);
/// SOFT-5. By then the holder has mostly shown what it uses.
const UNRELATED_WAIT_MAX: Duration = Duration::from_secs(1);
/// SOFT-5. Of one owner.
const USED_INDEXES_MAX: usize = 1024;
/// A waiter looks for a deadlock and for an idle holder this often, and less often in a crowd.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const WAITERS_PER_CHECK_INTERVAL: usize = 32;
/// A longer cycle is ended by SOFT-4.
const CYCLE_LENGTH_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Update,
    Serial,
}

/// SOFT-4. How long a waiter waits.
#[derive(Clone, Copy)]
struct WaitLimits {
    /// Behind holders that are stalled, since the last that freed the lock of its own accord.
    stalled: Duration,
    /// In all. It no longer holds once one that was ahead has written the very rows.
    on_a_guess: Option<Duration>,
    lock_timeout: Duration,
}

/// Who asks for one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SoftLockRequest {
    pub owner: GlobalTxnId,
    /// SOFT-3. How long it may be idle once it holds the lock.
    pub patience: Duration,
    /// No conflict is expected of it. It asks only because too little is known.
    pub is_guess: bool,
    /// It has outwaited holders on a guess already, before its conflict came to be expected.
    pub was_guess: bool,
    /// How long it has waited already, for locks that share this one's limit.
    pub waited: Duration,
    /// SOFT-4. Its session's, if that has one.
    pub lock_timeout: Option<Duration>,
}

/// What a serial lock covers. Two exclude each other if one writes a table that the other uses, unless
/// they have different keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SerialScope {
    /// Each of its columns stands for some of the tenant's indexes.
    pub tables: Access,
    pub key: Option<SerialKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SerialKey {
    /// A hash of what names a family of rows.
    Family(u64),
    /// One of a number, which is then the most that run at once.
    Slot(u16),
}

impl SerialScope {
    /// It stands for no table. Only the first transaction of each kind asks for it, since two such may each
    /// go on to write the table that the other has read.
    pub const NEW_KIND: Access = Access::new(ColumnSet::NONE, ColumnSet::PROBE_MARK);
    pub const EVERYTHING: SerialScope = SerialScope { tables: Access::EXCLUSIVE, key: None };

    fn claim(self) -> LockRequest {
        let key = |key: &[u8]| LockRequest::key(IndexId::CONTENTION, key, self.tables);
        match self.key {
            Some(SerialKey::Family(hash)) => key(&hash.to_be_bytes()),
            Some(SerialKey::Slot(slot)) => key(&slot.to_be_bytes()),
            None => LockRequest::range(IndexId::CONTENTION, KeyRange::ALL, self.tables),
        }
    }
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
    /// SOFT-4. Nor does it now. With the number of those that were still waiting.
    Expired(usize),
    /// SOFT-5. Nor does it now, but it is to ask again before it uses other indexes.
    Unrelated,
}

/// Each owner has one wait at most, and at most `UPDATE_LOCKS_MAX` locks.
#[derive(Default)]
pub(crate) struct SoftLocks {
    table: LockTable,
    holders: BTreeMap<GlobalTxnId, Holder>,
    waiters: BTreeMap<GlobalTxnId, Waiter>,
    /// SOFT-4. The waiters that a holder's end concerns: those that have been stalled, and those still on a guess.
    stalled: BTreeSet<GlobalTxnId>,
    guessing: BTreeSet<GlobalTxnId>,
    /// SOFT-5. Those of each holder's and waiter's statements, since it asked.
    used_indexes: BTreeMap<GlobalTxnId, BTreeSet<IndexId>>,
}

/// One holder's, as they go from a leader to its successor.
#[derive(Serialize, Deserialize)]
pub(crate) struct CarriedSoftLocks {
    owner: GlobalTxnId,
    patience: Duration,
    /// SOFT-3 runs on, or moves in quick succession would let an idle holder stay for good.
    held_for: Duration,
    idle_for: Duration,
    locks: CarriedLocks,
}

struct Holder {
    since: Moment,
    heard_at: Moment,
    patience: Duration,
}

struct Waiter {
    claim: LockRequest,
    since: Moment,
    waited_before: Duration,
    patience: Duration,
    is_guess: bool,
    /// SOFT-5. So far.
    is_unrelated: bool,
    endurance: WaitLimits,
    stalled: Duration,
    checked_at: Moment,
    /// As of that check.
    root: Option<Root>,
    granted: oneshot::Sender<()>,
}

/// Whom a holder waits for in the end, through any others.
#[derive(Clone, Copy)]
struct Root {
    owner: GlobalTxnId,
    is_at_work: bool,
}

/// The update lock that `advice` calls for before `read`, if any.
///
/// Two that read the same keys deadlock only if each writes where the other has read. So one that
/// searches a table and then adds to it need not wait for one that changes a single row.
pub(crate) fn update_lock_for(
    read: &LockRequest,
    advice: &Advice,
    guesses: bool,
) -> Option<LockRequest> {
    let (gaps, rows) = (ColumnSet::of(ColumnId(0)), ColumnSet::of(ColumnId(1)));
    let expected = advice.upgrades.iter().flatten().filter(|it| it.index == read.index);
    let parts = expected.map(|upgrade| match read.span {
        _ if upgrade.inserts => gaps,
        Span::Key(_) => rows,
        Span::Range(_) => gaps | rows,
    });
    let guessed = if matches!(read.span, Span::Key(_)) { rows } else { gaps | rows };
    let parts = parts.chain(guesses.then_some(guessed));
    let parts = parts.reduce(|one, other| one | other).filter(|_| read.reads_rows())?;
    let mut lock = read.clone();
    lock.access = Access::new(ColumnSet::NONE, parts);
    Some(lock)
}

impl SoftLockRequest {
    pub(crate) fn for_update_lock(owner: GlobalTxnId, advice: &Advice) -> SoftLockRequest {
        let patience = advice.patience.max(UPDATE_PATIENCE_MIN);
        let Advice { is_guess, was_guess, lock_timeout, .. } = *advice;
        SoftLockRequest {
            owner,
            patience,
            is_guess,
            was_guess,
            waited: Duration::ZERO,
            lock_timeout,
        }
    }
}

impl SoftLocks {
    pub fn try_acquire(
        &mut self,
        owner: GlobalTxnId,
        claim: LockRequest,
        patience: Duration,
        now: Moment,
    ) -> Result<(), LockRequest> {
        self.table.set_role(owner, Role::Writer);
        self.table.try_acquire(owner, claim).map(|()| self.note_holder(owner, patience, now))
    }

    pub fn export(
        &self,
        is_carried: impl Fn(GlobalTxnId) -> bool,
        now: Moment,
    ) -> Vec<CarriedSoftLocks> {
        let carry = |(&owner, it): (_, &Holder)| CarriedSoftLocks {
            owner,
            patience: it.patience,
            held_for: now - it.since,
            idle_for: now - it.heard_at,
            locks: self.table.export(owner).into_carried(false).0,
        };
        self.holders.iter().filter(|it| is_carried(*it.0)).map(carry).collect()
    }

    pub fn import(&mut self, carried: Vec<CarriedSoftLocks>, now: Moment) {
        for CarriedSoftLocks { owner, patience, held_for, idle_for, locks } in carried {
            self.table.import(owner, locks, None);
            let [since, heard_at] = [held_for, idle_for].map(|it| Moment(now.0.saturating_sub(it)));
            self.holders.insert(owner, Holder { since, heard_at, patience });
        }
    }

    pub fn renew(&mut self, owner: GlobalTxnId, now: Moment) {
        self.holders.entry(owner).and_modify(|holder| holder.heard_at = now);
    }

    /// SOFT-3. A holder was neither idle nor at work while it `waited` for some other lock.
    pub fn discount_wait(&mut self, owner: GlobalTxnId, waited: Duration, now: Moment) {
        if let Some(Holder { since, heard_at, .. }) = self.holders.get_mut(&owner) {
            (*since, *heard_at) = (now.min(*since + waited), now.min(*heard_at + waited));
        }
    }

    /// Frees all that `owner` holds, and ends its wait. Those who wait for it see their queue move.
    pub fn release(&mut self, owner: GlobalTxnId, now: Moment) {
        // One that lets go unheard from has got nothing done. It may only be bound for another anchor.
        let has_worked = self.holders.get(&owner).is_some_and(|it| it.heard_at > it.since);
        self.stalled.retain(|it| {
            let Some(waiter) = self.waiters.get_mut(it) else { return false };
            if has_worked && self.table.holds_against(owner, &waiter.claim).is_some() {
                waiter.stalled = Duration::ZERO;
            }
            !waiter.stalled.is_zero()
        });
        self.revoke(owner, now);
    }

    /// SOFT-4. Call it when `owner` ends, while it still has its `locks`.
    pub fn confirm_guesses(&mut self, owner: GlobalTxnId, locks: &LockTable) {
        self.guessing.retain(|it| {
            let Some(waiter) = self.waiters.get_mut(it) else { return false };
            let mut read = waiter.claim.clone();
            read.access = Access::read(ColumnSet::UNMARKED);
            waiter.endurance.on_a_guess.take_if(|_| locks.holds_against(owner, &read).is_some());
            waiter.endurance.on_a_guess.is_some()
        });
    }

    fn remove_waiter(&mut self, owner: GlobalTxnId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&owner)?;
        self.stalled.remove(&owner);
        self.guessing.remove(&owner);
        Some(waiter)
    }

    fn revoke(&mut self, owner: GlobalTxnId, now: Moment) {
        self.holders.remove(&owner);
        self.used_indexes.remove(&owner);
        self.remove_waiter(owner);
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
        Vec::from_iter(silent.map(|it| *it.0)).into_iter().for_each(|it| self.revoke(it, now));
    }

    pub fn awaited_index(&self, owner: GlobalTxnId) -> Option<IndexId> {
        Some(self.waiters.get(&owner)?.claim.index)
    }

    pub fn shrink(&mut self) {
        self.table.shrink();
    }

    fn note_holder(&mut self, owner: GlobalTxnId, patience: Duration, now: Moment) {
        let since = self.holders.get(&owner).map_or(now, |holder| holder.since);
        self.holders.insert(owner, Holder { since, heard_at: now, patience });
    }

    fn note_indexes(&mut self, owner: GlobalTxnId, indexes: impl Iterator<Item = IndexId>) {
        let mut indexes = indexes.peekable();
        let is_here = || self.holders.contains_key(&owner) || self.waiters.contains_key(&owner);
        if indexes.peek().is_some() && is_here() {
            let used = self.used_indexes.entry(owner).or_default();
            used.extend(indexes.take(USED_INDEXES_MAX.saturating_sub(used.len())));
        }
    }

    /// SOFT-5. Whether the waiter is to go on. Once it has met another, it stays for its turn.
    fn is_excused(&mut self, owner: GlobalTxnId, now: Moment) -> bool {
        let (waiter, used) = (self.waiters.get_mut(&owner).expect("it waits"), &self.used_indexes);
        let is_alone = |own| used.iter().all(|(&other, it)| other == owner || it.is_disjoint(own));
        waiter.is_unrelated = waiter.is_unrelated && used.get(&owner).is_some_and(is_alone);
        waiter.is_unrelated && waiter.waited(now) >= UNRELATED_WAIT_MAX
    }

    fn cancel_wait(&mut self, owner: GlobalTxnId, now: Moment) {
        if self.remove_waiter(owner).is_some() {
            match self.holders.contains_key(&owner) {
                true => self.table.cancel_wait(owner),
                false => return self.revoke(owner, now),
            }
            self.announce(now);
        }
    }

    fn announce(&mut self, now: Moment) {
        while let Some((owner, verdict)) = self.table.verdicts.pop() {
            if let (Some(waiter), Verdict::Granted) = (self.remove_waiter(owner), verdict) {
                self.discount_wait(owner, now - waiter.since, now);
                self.note_holder(owner, waiter.patience, now);
                _ = waiter.granted.send(());
            }
        }
    }

    /// It points past the queue, at a holder. That one may itself be waiting in `locks`.
    fn wait_of(&self, waiter: GlobalTxnId, reason: Reason, locks: &LockTable) -> Option<Wait> {
        let Waiter { claim, is_guess, .. } = self.waiters.get(&waiter)?;
        let holder = self.table.holders(waiter, claim).next();
        let blocker =
            holder.map(|it| it.0).or_else(|| Some(self.table.wait_of(waiter)?.blocker))?;
        // A holder that has not been shown the rows will see what the waiter makes of them.
        let averts_abort = !is_guess && !locks.waits_to_read(blocker, claim);
        Some(Wait { waiter, blocker, reason, writes: true, may_overtake: false, averts_abort })
    }

    /// SOFT-3.
    fn has_outstayed(&self, owner: GlobalTxnId, now: Moment) -> bool {
        let for_waiters = IDLE_FOR_WAITERS_MAX.min(IDLE_PER_WAITER * self.waiters.len() as u32);
        self.holders.get(&owner).is_some_and(|&Holder { since, heard_at, patience }| {
            let limit = patience + for_waiters;
            now - heard_at >= limit || now - since >= limit * BUSY_FACTOR
        })
    }

    /// SOFT-4. Counts the time since the last call, and returns whether the waiter has had enough.
    fn endure(&mut self, wait: Wait, holder_waits: bool, now: Moment) -> bool {
        let is_silent = |holder: &Holder| now - holder.heard_at >= STALLED_AFTER;
        let waiter = self.waiters.get_mut(&wait.waiter).expect("it waits");
        let is_stalled = match holder_waits {
            true => !waiter.root.is_some_and(|root| root.is_at_work),
            false => self.holders.get(&wait.blocker).is_some_and(is_silent),
        };
        let checked_at = std::mem::replace(&mut waiter.checked_at, now);
        if is_stalled {
            waiter.stalled += now - checked_at;
            self.stalled.insert(wait.waiter);
        }
        let WaitLimits { stalled, on_a_guess, lock_timeout } = waiter.endurance;
        waiter.stalled >= stalled
            || waiter.waited(now) >= lock_timeout.min(on_a_guess.unwrap_or(WAIT_MAX))
    }
}

impl Waiter {
    /// The first of each kind go first, and then those who have waited longest. So one that asks again keeps its place.
    fn rank(&self) -> Rank {
        let began = self.since.0.as_nanos() as i64 - self.waited_before.as_nanos() as i64;
        (u8::from(!self.claim.access.covers(SerialScope::NEW_KIND)), began)
    }

    fn waited(&self, now: Moment) -> Duration {
        self.waited_before + (now - self.since)
    }
}

impl Kind {
    /// One that expects a conflict would fail without the lock. So it outwaits one idle holder, who
    /// loses first this lock and then its read locks.
    fn endurance(self, is_guess: bool, was_guess: bool, limit: Option<Duration>) -> WaitLimits {
        let stalled = Duration::from_secs(match self {
            Kind::Serial if is_guess => 1,
            _ if is_guess || was_guess => 2,
            _ => 6,
        });
        let on_a_guess = is_guess.then_some(GUESS_WAIT_MAX);
        WaitLimits { stalled, on_a_guess, lock_timeout: limit.unwrap_or(Duration::MAX) }
    }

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

    pub(crate) fn awaits_soft_lock(&self, owner: GlobalTxnId) -> bool {
        [&self.update_locks, &self.serial_lock].iter().any(|it| it.waiters.contains_key(&owner))
            || self.transactions.open.get(&owner).is_some_and(|it| it.queues_at_home)
    }

    /// Each with when it began.
    pub(crate) fn soft_waits(&self) -> impl Iterator<Item = (Wait, Moment)> {
        let both = [(&self.update_locks, Kind::Update), (&self.serial_lock, Kind::Serial)];
        both.into_iter().flat_map(move |(locks, kind)| {
            let waiters = locks.waiters.iter();
            waiters.filter_map(move |(&owner, it)| {
                Some((locks.wait_of(owner, kind.reason(), &self.locks)?, it.since))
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

    fn any_wait_of(&self, owner: GlobalTxnId) -> Option<Wait> {
        let soft = |kind| move || self.soft_wait_of(kind, owner);
        self.locks.wait_of(owner).or_else(soft(Kind::Update)).or_else(soft(Kind::Serial))
    }

    fn soft_wait_of(&self, kind: Kind, owner: GlobalTxnId) -> Option<Wait> {
        let locks = if kind == Kind::Update { &self.update_locks } else { &self.serial_lock };
        locks.wait_of(owner, kind.reason(), &self.locks)
    }

    /// `None` if `holder` does not wait, or too many are in between.
    fn root_of(&self, holder: GlobalTxnId, now: Moment) -> Option<Root> {
        let next = |last: &Wait| self.any_wait_of(last.blocker);
        let last =
            std::iter::successors(self.any_wait_of(holder), next).take(CYCLE_LENGTH_MAX).last()?;
        // Only a soft lock is lost by a root that works for ever.
        let held = match last.reason {
            Reason::UpdateLock => self.update_locks.holders.get(&last.blocker),
            Reason::SerialLock => self.serial_lock.holders.get(&last.blocker),
            _ => None,
        };
        let is_at_work = held.is_some_and(|it| now - it.heard_at < STALLED_AFTER);
        next(&last).is_none().then_some(Root { owner: last.blocker, is_at_work })
    }

    /// SOFT-4. Notes whether the queue that the holder is in has moved. A root that was robbed for being idle has not moved it.
    fn follow_root(&mut self, kind: Kind, wait: Wait, now: Moment) {
        let root = self.root_of(wait.blocker, now);
        let waiter = self.soft(kind).waiters.get_mut(&wait.waiter).filter(|it| !it.is_guess);
        if let Some(former) = waiter.and_then(|it| std::mem::replace(&mut it.root, root))
            && root.is_none_or(|root| root.owner != former.owner)
            && self.any_wait_of(former.owner).is_none()
            && (former.is_at_work || !self.transactions.open.contains_key(&former.owner))
        {
            self.soft(kind).waiters.entry(wait.waiter).and_modify(|it| it.stalled = Duration::ZERO);
        }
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

/// Counts a wait, and ends it if its future is dropped.
struct Waiting<'a> {
    leader: &'a Leader,
    kind: Kind,
    counted_as: WaitKind,
    owner: GlobalTxnId,
    since: Moment,
    grant: oneshot::Receiver<()>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let now = self.leader.env.now();
        self.leader.count_wait(self.counted_as, now - self.since);
        self.grant.close();
        let mut shared = self.leader.shared();
        let other = if self.kind == Kind::Update { Kind::Serial } else { Kind::Update };
        shared.soft(other).discount_wait(self.owner, now - self.since, now);
        shared.prolong_youth(self.owner, now - self.since);
        let locks = shared.soft(self.kind);
        // Its owner may have asked again, for less, and that wait goes on.
        if locks.waiters.get(&self.owner).is_some_and(|it| it.granted.is_closed()) {
            locks.cancel_wait(self.owner, now);
        }
    }
}

/// While it lives, a transaction's anchor treats it as one that queues there.
struct QueuingAtHome<'a>(&'a Leader, GlobalTxnId, Moment);

impl Drop for QueuingAtHome<'_> {
    fn drop(&mut self) {
        let mut shared = self.0.shared();
        shared.transactions.open.entry(self.1).and_modify(|it| it.queues_at_home = false);
        shared.prolong_youth(self.1, self.0.env.now() - self.2);
    }
}

impl Leader {
    /// FENCE-1. At its anchor, for a request that `owner` makes for the serial lock at another partition.
    pub async fn queue_at_home<F: Future>(&self, owner: GlobalTxnId, request: F) -> F::Output {
        let (mut request, since) = (std::pin::pin!(request), self.env.now());
        if let Ok(answer) = self.env.timeout(STALLED_AFTER, &mut request).await {
            return answer;
        }
        self.shared().transactions.open.entry(owner).and_modify(|it| it.queues_at_home = true);
        let _queuing = QueuingAtHome(self, owner, since);
        request.await
    }

    /// The applicant may be anchored at any of the tenant's partitions, and need have no part here.
    pub async fn take_serial_lock(
        &self,
        applicant: SoftLockRequest,
        scope: SerialScope,
        indexes: &[IndexId],
    ) -> kv::Result<SoftWait> {
        let kind = match scope.key {
            Some(SerialKey::Family(_)) => WaitKind::SerialKey,
            Some(SerialKey::Slot(_)) => WaitKind::SerialSlot,
            None if applicant.is_guess => WaitKind::SerialUnknown,
            None => WaitKind::SerialTables,
        };
        self.take_soft_lock(kind, applicant, scope.claim(), indexes).await
    }

    /// Says that its holder is not idle, and uses `indexes` too.
    pub fn renew_serial_lock(&self, owner: GlobalTxnId, indexes: impl Iterator<Item = IndexId>) {
        let lock = &mut self.shared().serial_lock;
        lock.renew(owner, self.env.now());
        lock.note_indexes(owner, indexes);
    }

    /// For one that has shown nothing to its client. Resolves if a fence waits for it while it queues here for a soft
    /// or an advisory lock. A queue may be longer than any fence lasts, so it had better begin again.
    pub async fn queues_at_fence(&self, owner: GlobalTxnId) {
        let fencing = self.fencing.notified();
        if !self.atomics.is_moving() {
            fencing.await;
        }
        let mut unfenced_at = self.env.now();
        while self.atomics.is_moving() && !self.is_deposed() {
            self.env.sleep(CHECK_INTERVAL).await;
            let mut shared = self.shared();
            if shared.barriers.fence.is_none() {
                unfenced_at = self.env.now();
            } else if shared.throttle.waiters.contains(&owner) {
                shared.end_youth(owner); // THROTTLE-4
            }
            if self.env.now() - unfenced_at >= LASTING_FENCE && shared.awaits_advisory_lock(owner) {
                return;
            }
            if shared.awaits_soft_lock(owner) && shared.barriers.fence.is_some() {
                return;
            }
        }
        std::future::pending().await
    }

    /// For a wait in the lock table that has just ended.
    pub(crate) fn note_lock_wait(&self, owner: GlobalTxnId, waited: Duration) {
        self.count_wait(WaitKind::Lock, waited);
        if waited >= STALLED_AFTER {
            self.discount_wait(owner, waited);
        }
    }

    /// SOFT-3, for a wait here or at another partition.
    pub fn discount_wait(&self, owner: GlobalTxnId, waited: Duration) {
        let (mut shared, now) = (self.shared(), self.env.now());
        shared.update_locks.discount_wait(owner, waited, now);
        shared.serial_lock.discount_wait(owner, waited, now);
    }

    pub fn free_serial_lock(&self, owner: GlobalTxnId) {
        self.shared().serial_lock.release(owner, self.env.now());
    }

    pub(crate) async fn take_soft_lock(
        &self,
        counted_as: WaitKind,
        SoftLockRequest { owner, patience, is_guess, was_guess, waited, lock_timeout }: SoftLockRequest,
        claim: LockRequest,
        indexes: &[IndexId],
    ) -> kv::Result<SoftWait> {
        let kind = if counted_as == WaitKind::UpdateLock { Kind::Update } else { Kind::Serial };
        let ((granted, grant), since) = (oneshot::channel(), self.env.now());
        let crowd = {
            let mut shared = self.lock()?;
            let locks = shared.soft(kind);
            locks.cancel_wait(owner, since);
            let Err(claim) = locks.try_acquire(owner, claim, patience, since) else {
                locks.note_indexes(owner, indexes.iter().copied());
                return Ok(SoftWait::None);
            };
            let waiter = Waiter {
                claim: claim.clone(),
                since,
                waited_before: waited,
                patience,
                is_guess,
                is_unrelated: is_guess,
                endurance: kind.endurance(is_guess, was_guess, lock_timeout),
                stalled: Duration::ZERO,
                checked_at: since,
                root: None,
                granted,
            };
            let rank = if kind == Kind::Serial { waiter.rank() } else { Rank::default() };
            locks.waiters.insert(owner, waiter);
            locks.guessing.extend(is_guess.then_some(owner));
            locks.note_indexes(owner, indexes.iter().copied());
            locks.table.wait_at(rank, owner, claim);
            locks.announce(since);
            locks.waiters.len()
        };
        let interval = CHECK_INTERVAL * (1 + crowd / WAITERS_PER_CHECK_INTERVAL) as u32;
        let mut waiting = Waiting { leader: self, kind, counted_as, owner, since, grant };
        let mut has_outlasted = false;
        loop {
            match self.env.timeout(interval, &mut waiting.grant).await {
                Ok(Ok(())) if has_outlasted => return Ok(SoftWait::Outlasted),
                Ok(Ok(())) => return Ok(SoftWait::Queued(self.lock()?.soft(kind).waiters.len())),
                Ok(Err(_)) => return Ok(SoftWait::Skipped),
                Err(_) => match self.check_soft_wait(kind, owner)? {
                    SoftWait::Outlasted => has_outlasted = true,
                    ended @ (SoftWait::Expired(_) | SoftWait::Unrelated) => return Ok(ended),
                    _ => {}
                },
            }
        }
    }

    /// Says if it has taken a holder's locks away, or has ended the wait.
    fn check_soft_wait(&self, kind: Kind, owner: GlobalTxnId) -> kv::Result<SoftWait> {
        let (mut shared, now) = (self.lock()?, self.env.now());
        let Some(wait) = shared.soft_wait_of(kind, owner) else {
            return Ok(SoftWait::None);
        };
        if let Some(cheapest) = shared.wait_to_break(wait) {
            shared.break_wait(cheapest, false, now);
            self.announce(&mut shared);
            return Ok(SoftWait::None);
        }
        shared.follow_root(kind, wait, now);
        let holder_waits = shared.any_wait_of(wait.blocker).is_some();
        if holder_waits {
            shared.soft(kind).renew(wait.blocker, now);
        }
        let locks = shared.soft(kind);
        let has_had_enough = locks.endure(wait, holder_waits, now);
        let is_first =
            locks.table.wait_of(owner).is_some_and(|it| it.reason != Reason::QueuedEarlier);
        let has_outstayed = is_first && !holder_waits && locks.has_outstayed(wait.blocker, now);
        if has_outstayed || has_had_enough {
            let held =
                locks.holders.get(&wait.blocker).map(|it| (now - it.since, now - it.heard_at));
            let (held_for, idle_for) = held.unzip();
            tracing::debug!(
                ?wait,
                ?held_for,
                ?idle_for,
                holder_waits,
                has_outstayed,
                "a soft lock is passed"
            );
        }
        if has_outstayed {
            locks.revoke(wait.blocker, now);
            return Ok(SoftWait::Outlasted);
        }
        if has_had_enough {
            locks.cancel_wait(owner, now);
            return Ok(SoftWait::Expired(locks.waiters.len()));
        }
        if locks.is_excused(owner, now) {
            locks.cancel_wait(owner, now);
            return Ok(SoftWait::Unrelated);
        }
        Ok(SoftWait::None)
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::PartitionId;

    use super::*;

    #[test]
    fn only_a_holder_that_has_been_heard_from_moves_the_queue_when_it_leaves() {
        let [holder, next, last] = [1, 2, 3].map(|id| GlobalTxnId { id, anchor: PartitionId(1) });
        let (since, patience) = (Moment(Duration::ZERO), Duration::ZERO);
        let claim = || SerialScope::EVERYTHING.claim();
        for is_heard_from in [false, true] {
            let mut locks = SoftLocks::default();
            assert!(locks.try_acquire(holder, claim(), patience, since).is_ok());
            for owner in [next, last] {
                assert!(locks.try_acquire(owner, claim(), patience, since).is_err());
                let waiter = Waiter {
                    claim: claim(),
                    since,
                    waited_before: Duration::ZERO,
                    patience,
                    is_guess: true,
                    is_unrelated: false,
                    endurance: Kind::Serial.endurance(true, false, None),
                    stalled: STALLED_AFTER,
                    checked_at: since,
                    root: None,
                    granted: oneshot::channel().0,
                };
                locks.waiters.insert(owner, waiter);
                locks.stalled.insert(owner);
                locks.table.wait(owner, claim());
            }
            if is_heard_from {
                locks.renew(holder, since + STALLED_AFTER);
            }
            locks.release(holder, since + STALLED_AFTER);
            assert_eq!(locks.waiters[&last].stalled.is_zero(), is_heard_from);
        }
    }
}
