//! The lock table: who holds which columns of which keys and ranges, and who waits for whom.
//!
//! It is plain data. Requests that must wait are answered later, through [`LockTable::verdicts`].
//!
//! Waiting is first come, first served, so that a stream of readers cannot starve a writer. Each
//! waiter points at one transaction that it cannot pass, and is looked at again when that one
//! leaves. A deadlock is a cycle of those pointers, found at the moment that it closes. It costs an
//! abort only if nobody in it can jump a queue, give way, or read around a writer (`overtaking`).

mod advisory;
mod carrying;
mod claimed;
mod freed;
mod holders;
mod listing;
mod onlookers;
mod overtaking;
mod queue;
mod ranges;
mod savepoints;
mod searches;
mod stale;
mod standing;
mod summary;

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_kv::{self as kv, Access, ColumnSet, IndexId, KeyRange, QueryId};
use rookery_layout::PartitionId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use carrying::{CarriedLock, CarriedLocks, LockHistory};
use claimed::{Claimed, may_be_skipped};
use freed::Freed;
use holders::Holders;
pub use listing::ListedLock;
pub(crate) use onlookers::CarriedWatch;
use onlookers::Onlookers;
use overtaking::Overtaking;
pub(crate) use queue::{Position, Rank};
use queue::{Queue, Waiter};
use ranges::Ranges;
use savepoints::{Replaced, Serial};
use stale::{REMOVED_AT_ONCE_MAX, Stale};
pub(crate) use standing::Standing;
pub(crate) use summary::Summary;

use crate::transaction::UNLOCKED_READS_MAX;

/// Each time a transaction's locks on one index come to weigh this much, they are replaced by one
/// range that spans them, if that is free. A short key weighs one.
const SPAN_WEIGHT: usize = 1 << 16;
/// At this weight the transaction waits for that range, which bounds its memory.
const WEIGHT_MAX: usize = 8 * SPAN_WEIGHT;
/// Beyond this weight on all indexes together, that is also tried at `EARLY_SPAN_WEIGHT`, and each time that has doubled.
const TOTAL_WEIGHT: usize = 2 * SPAN_WEIGHT + SPAN_WEIGHT / 2;
const EARLY_SPAN_WEIGHT: usize = UNSPANNED_MAX * 5 / 4;
/// But not on an index with so many times less than the heaviest, which others may be using.
const LIGHTNESS: usize = 16;
/// The first locks stay out of a span, which would otherwise claim all the rows from a job that was
/// picked to those that were then loaded. They must not come near to needing a span themselves.
const UNSPANNED_MAX: usize = 512;
const UNSPANNED_WEIGHT_MAX: usize = SPAN_WEIGHT / 2;
/// A long key takes more memory.
const KEY_BYTES_PER_WEIGHT: usize = 64;
/// Ranges take longer to search, so there may be far fewer of them.
const RANGE_WEIGHT: usize = 256;
/// But a span of those that write or claim would keep SKIP LOCKED from the rows between. Unit tests want spans sooner.
const CLAIMING_RANGE_WEIGHT: usize = if cfg!(test) { RANGE_WEIGHT } else { 8 };
const CLAIMS_SEARCHED_MAX: usize = 1024;

pub(crate) type Key = SmallVec<[u8; 32]>;

/// One transaction, at every partition that it touches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GlobalTxnId {
    /// A unique id of the anchor.
    pub id: u64,
    pub anchor: PartitionId,
}

impl GlobalTxnId {
    pub(crate) fn key(self) -> [u8; 16] {
        (u128::from(self.anchor.0) << 64 | u128::from(self.id)).to_be_bytes()
    }

    pub(crate) fn from_key(key: &[u8]) -> GlobalTxnId {
        let number = u128::from_be_bytes(key.try_into().expect("the key is an owner's"));
        GlobalTxnId { id: number as u64, anchor: PartitionId((number >> 64) as u64) }
    }
}

/// One edge of the graph of who waits for whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: GlobalTxnId,
    pub blocker: GlobalTxnId,
    pub reason: Reason,
    /// If not, the waiter will give way sooner or later, and need not be aborted.
    pub writes: bool,
    pub may_overtake: bool,
    /// To go on now would likely cost an abort later, when what it is about to read is written.
    pub averts_abort: bool,
}

impl Wait {
    /// Of the waits in a deadlock, the one for which this is least is ended. `None` if that would
    /// abort its transaction.
    pub fn cost_of_ending(&self) -> Option<u8> {
        match self.reason {
            Reason::SerialLock => Some(0),
            Reason::QueuedEarlier => Some(1),
            _ if self.may_overtake => Some(if self.averts_abort { 4 } else { 2 }),
            Reason::UpdateLock => Some(if self.averts_abort { 5 } else { 3 }),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct LockRequest {
    pub index: IndexId,
    pub span: Span,
    pub access: Access,
    /// Whether it may pass the locks of those that lend.
    passes: bool,
    /// The statement that asked for it.
    statement: Option<QueryId>,
    is_plain_read: bool,
    /// It is a read that took an update lock.
    is_for_update: bool,
    /// It is for finding a row, and not for seeing that a key is free.
    is_query: bool,
    standing: Standing,
    /// Set when it is granted.
    serial: Serial,
}

#[derive(Clone, Debug)]
pub(crate) enum Span {
    Key(Key),
    Range(KeyRange),
}

#[derive(Debug)]
pub(crate) enum Verdict {
    Granted,
    Deadlock(kv::Error),
    /// The owner, waiting or not, has lost these locks, and must keep the present view instead.
    /// With them is the statement that it gave way to.
    GaveWay(Vec<LockRequest>, Option<QueryId>),
    /// The owner should give way, and must arrange that with its other partitions first.
    Nudged,
}

#[derive(Default)]
pub(crate) struct LockTable {
    indexes: FxHashMap<IndexId, IndexLocks>,
    holdings: FxHashMap<GlobalTxnId, Holdings>,
    waiters: Queue,
    stale: Stale,
    freed: Freed,
    freed_by_commits: Freed,
    freed_by_crossers: Freed,
    onlookers: Onlookers,
    /// Of those that have had a span.
    claimed: BTreeMap<GlobalTxnId, Claimed>,
    serial: Serial,
    /// UNDO-2.
    unused_table_locks: Vec<(GlobalTxnId, IndexId, Serial)>,
    pub verdicts: Vec<(GlobalTxnId, Verdict)>,
}

#[derive(Default)]
struct IndexLocks {
    keys: BTreeMap<Key, Holders>,
    ranges: Ranges,
}

#[derive(Clone, Default)]
struct Holdings {
    claims: Vec<LockRequest>,
    weights: SmallVec<[(Class, usize); 8]>,
    /// The classes whose locks have been replaced by a span. Their spans are the first of `claims`.
    spanned: Vec<Class>,
    /// For each savepoint, the last lock that had been granted then. Some may have been released.
    savepoints: Vec<Serial>,
    /// UNDO-4. Those that were replaced first come first.
    replaced: BTreeMap<Class, Vec<Replaced>>,
    role: Role,
    /// How long a writer waits before it has this one give way, beyond what it waits for any reader.
    patience: Duration,
    overtaking: Overtaking,
    /// The writers that it has overtaken.
    overtaken: Vec<GlobalTxnId>,
    /// It has rolled back to a savepoint, past some of its locks.
    has_undone: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Role {
    /// It has only read, and its locks can be taken from it.
    #[default]
    Reader,
    /// It has only read, but in other partitions too, so it can only be asked for its locks.
    Enlisted,
    Writer,
    /// Its commit has its place in the log, and it lends its rows (`early_release`).
    EarlyReleaser,
}

/// Locks that may be replaced by one: those on one index that all write, or all do not.
type Class = (IndexId, bool);

#[derive(Clone, Copy)]
struct Blocker {
    owner: GlobalTxnId,
    reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    BothWrite,
    OneWrites,
    QueuedEarlier,
    /// Both are one session's, so the waiter cannot end while the other waits. No lock table says this.
    SameSession,
    /// These two are for advisory waits, which are kept apart from the lock table (`soft_locks`).
    UpdateLock,
    SerialLock,
}

impl LockRequest {
    pub fn key(index: IndexId, key: &[u8], access: Access) -> LockRequest {
        LockRequest {
            index,
            span: Span::Key(Key::from_slice(key)),
            access,
            passes: false,
            statement: None,
            is_plain_read: false,
            is_for_update: false,
            is_query: false,
            standing: Standing::Firm,
            serial: Serial::default(),
        }
    }

    pub fn range(index: IndexId, range: KeyRange, access: Access) -> LockRequest {
        LockRequest {
            index,
            span: Span::Range(range),
            access,
            passes: false,
            statement: None,
            is_plain_read: false,
            is_for_update: false,
            is_query: true,
            standing: Standing::Firm,
            serial: Serial::default(),
        }
    }

    pub fn insert(index: IndexId, key: &[u8]) -> LockRequest {
        LockRequest {
            standing: Standing::Inserted,
            ..LockRequest::key(index, key, Access::EXCLUSIVE)
        }
    }

    pub fn for_update(self) -> LockRequest {
        LockRequest { is_for_update: true, ..self }
    }

    pub fn advised(self, advice: &kv::Advice) -> LockRequest {
        // One that is taken again, after giving way, is still that of the query that first took it.
        let is_plain_read = self.is_plain_read
            || advice.is_plain_read && self.reads_rows() && !self.is_search(advice);
        LockRequest { statement: advice.statement, is_plain_read, ..self }
    }

    /// Whether it only reads, and in one of the tenant's tables.
    pub fn reads_rows(&self) -> bool {
        self.index >= IndexId::FIRST_USER && self.access.writes().is_empty()
    }

    /// Whether PostgreSQL has no such lock. A read of one key may be a foreign key's, and one of a
    /// mark is FOR SHARE's or LOCK's.
    fn only_guards_a_read(&self) -> bool {
        let reads_no_mark = ColumnSet::UNMARKED.covers(self.access.reads());
        let is_search = self.reads_rows() && reads_no_mark && matches!(self.span, Span::Range(_));
        self.is_plain_read || is_search || self.is_marker()
    }

    pub fn passing(self) -> LockRequest {
        LockRequest { passes: true, ..self }
    }

    pub fn passes(&self) -> bool {
        self.passes
    }

    pub fn is_key(&self, index: IndexId, key: &[u8]) -> bool {
        self.index == index && matches!(&self.span, Span::Key(own) if **own == *key)
    }

    /// Whether both are on one key.
    pub fn is_at(&self, other: &LockRequest) -> bool {
        matches!(&other.span, Span::Key(key) if self.is_key(other.index, key))
    }

    pub fn to_range(&self) -> KeyRange {
        match &self.span {
            Span::Key(key) => KeyRange { start: key.to_vec(), end: Some(KeyRange::successor(key)) },
            Span::Range(range) => range.clone(),
        }
    }

    fn class(&self) -> Class {
        (self.index, !self.access.writes().is_empty())
    }

    fn touches(&self, range: &KeyRange) -> bool {
        match &self.span {
            Span::Key(key) => range.contains(key),
            Span::Range(own) => range.overlaps(own),
        }
    }

    pub fn conflicts_with(&self, other: &LockRequest) -> bool {
        self.index == other.index
            && self.access.conflicts_with(other.access)
            && match (&self.span, &other.span) {
                (Span::Key(key), Span::Key(other)) => key == other,
                (_, Span::Range(range)) => self.touches(range),
                (Span::Range(range), _) => other.touches(range),
            }
    }
}

impl IndexLocks {
    /// The locks on any key of `claim`, of which those that cannot conflict may be left out.
    fn overlapping(&self, claim: &LockRequest) -> impl Iterator<Item = (GlobalTxnId, Access)> {
        let (one, many) = match &claim.span {
            Span::Key(key) => (self.keys.get(key), None),
            Span::Range(range) => (None, Some(self.keys.range::<[u8], _>(range.bounds()))),
        };
        let keys = one.into_iter().chain(many.into_iter().flatten().map(|(_, holders)| holders));
        let ranges = self.ranges.near(claim).filter(|(_, _, range)| claim.touches(range));
        keys.flat_map(|it| it.against(claim.access))
            .chain(ranges.map(|&(owner, access, _)| (owner, access)))
    }

    fn holds(&self, owner: GlobalTxnId, claim: &LockRequest) -> bool {
        let enough =
            |holder: GlobalTxnId, access: Access| holder == owner && access.covers(claim.access);
        let mut ranges = self.ranges.near(claim).filter(|it| enough(it.0, it.1)).map(|it| &it.2);
        match &claim.span {
            Span::Range(wanted) => ranges.any(|range| range.covers(wanted)),
            Span::Key(key) => {
                ranges.any(|range| range.contains(key))
                    || self.keys.get(key).is_some_and(|it| it.covers(owner, claim.access))
            }
        }
    }

    fn remove_key(&mut self, owner: GlobalTxnId, key: &Key, access: Access) {
        let std::collections::btree_map::Entry::Occupied(mut holders) =
            self.keys.entry(key.clone())
        else {
            unreachable!("a claim that is held is in the table");
        };
        holders.get_mut().remove(owner, access);
        if holders.get().is_empty() {
            holders.remove();
        }
    }
}

impl Holdings {
    /// For a lock that comes, goes or changes. A class is listed for as long as it has one, and its ranges are freed by that list.
    #[inline]
    fn reweigh(&mut self, class: Class, before: usize, after: usize) {
        let place = self.weights.iter().position(|it| it.0 == class).unwrap_or_else(|| {
            self.weights.push((class, 0));
            self.weights.len() - 1
        });
        let total = (self.weights[place].1 + after).checked_sub(before);
        match total.expect("a claim that is held is weighed") {
            0 => drop(self.weights.remove(place)),
            total => self.weights[place].1 = total,
        }
    }

    /// Tells which of its locks a new span of `class` replaces: all but the first few.
    fn spannable(&self, class: Class) -> impl Fn(&LockRequest) -> bool + use<> {
        let (mut held, mut total) = (self.claims.iter().filter(|it| it.class() == class), 0);
        let oldest = if self.spanned.contains(&class) {
            held.next().expect("the span is the first of its class").serial
        } else {
            let rest = held.enumerate().skip_while(|(count, it)| {
                total += weight(it);
                *count < UNSPANNED_MAX && total <= UNSPANNED_WEIGHT_MAX
            });
            rest.map(|(_, it)| it.serial).min().unwrap_or_default()
        };
        move |it| it.class() == class && it.serial >= oldest
    }
}

impl LockTable {
    /// Grants `claim` if that needs no waiting, and otherwise hands it back.
    pub fn try_acquire(
        &mut self,
        owner: GlobalTxnId,
        claim: LockRequest,
    ) -> Result<(), LockRequest> {
        self.sweep_if_released(owner);
        self.note_use(owner, &claim);
        if self.holds(owner, &claim) || self.stretch(owner, &claim) {
            self.note_absorbed(owner, &claim);
            return Ok(());
        }
        let claim = match self.weight(owner, claim.class()) {
            WEIGHT_MAX.. if claim.may_be_spanned() => {
                self.note_absorbed(owner, &claim);
                self.spanning(owner, claim)
            }
            _ => claim,
        };
        if self.blocker(owner, &claim, Position::LAST).is_some() {
            return Err(claim);
        }
        self.grant(owner, claim);
        Ok(())
    }

    pub fn held_by(&self, owner: GlobalTxnId) -> &[LockRequest] {
        self.holdings.get(&owner).map_or(&[], |it| &it.claims)
    }

    pub fn holds(&self, owner: GlobalTxnId, claim: &LockRequest) -> bool {
        self.indexes.get(&claim.index).is_some_and(|locks| locks.holds(owner, claim))
    }

    /// Leaves of a lock on a key only what reads the row. Nothing may have been written under it.
    pub fn downgrade(&mut self, owner: GlobalTxnId, claim: &LockRequest) {
        let access = Access::read(claim.access.reads() & ColumnSet::UNMARKED);
        let read = LockRequest { access, ..claim.clone() };
        let is_light = self.weight(owner, read.class()) < SPAN_WEIGHT;
        let holdings = self.holdings.get_mut(&owner).filter(|_| is_light);
        let (Span::Key(key), Some(holdings)) = (&claim.span, holdings) else { return };
        let is_it =
            |held: &LockRequest| held.is_key(claim.index, key) && held.access == claim.access;
        // It may have been replaced by a span, or have left one to cover it.
        let mut latest = holdings.claims.iter().enumerate().rev().take(CLAIMS_SEARCHED_MAX);
        let Some((place, _)) = latest.find(|it| is_it(it.1)) else { return };
        holdings.claims.remove(place);
        holdings.reweigh(claim.class(), weight(claim), 0);
        self.indexes.entry(claim.index).or_default().remove_key(owner, key, claim.access);
        if !self.holds(owner, &read) {
            self.record(owner, read);
        }
        self.cancel_wait(owner);
    }

    /// Like [`LockTable::try_acquire`], but ahead of those who wait.
    pub fn try_acquire_first(&mut self, owner: GlobalTxnId, claim: LockRequest) -> bool {
        let Err(claim) = self.try_acquire(owner, claim) else { return true };
        let is_free = self.conflicting(owner, &claim).next().is_none();
        if is_free {
            self.grant(owner, claim);
        }
        is_free
    }

    /// Some of what is locked for writing in `range`, by those for whom `counts` holds.
    pub fn written(
        &self,
        index: IndexId,
        range: &KeyRange,
        counts: impl Fn(GlobalTxnId) -> bool,
    ) -> Vec<(KeyRange, Access)> {
        let Some(locks) = self.indexes.get(&index).filter(|_| !range.is_empty()) else {
            return Vec::new();
        };
        let writes = |&(holder, access): &(GlobalTxnId, Access)| {
            !access.writes().is_empty() && counts(holder) && !self.stale.is_released(holder)
        };
        let keys = locks.keys.range::<[u8], _>(range.bounds()).take(CLAIMS_SEARCHED_MAX);
        let keys = keys.flat_map(|(key, holders)| {
            let held = holders.against(Access::EXISTS).filter(writes);
            held.map(move |(_, access)| (LockRequest::key(index, key, access).to_range(), access))
        });
        let ranges = locks.ranges.overlapping(range).filter(|it| writes(&(it.0, it.1)));
        keys.chain(ranges.map(|it| (it.2.clone(), it.1))).take(CLAIMS_SEARCHED_MAX).collect()
    }

    /// Takes each of `keys`, which ascend through `range`, and stops at one that needs waiting for.
    pub fn try_acquire_ascending(
        &mut self,
        owner: GlobalTxnId,
        index: IndexId,
        keys: &[&[u8]],
        range: &KeyRange,
    ) -> bool {
        let claim = |key| LockRequest::insert(index, key);
        keys.last().inspect(|last| _ = self.stretch(owner, &claim(last)));
        let all = LockRequest::range(index, range.clone(), Access::EXCLUSIVE);
        self.indexes.get(&index).is_some_and(|locks| locks.holds(owner, &all))
            || keys.iter().all(|key| self.try_acquire(owner, claim(key)).is_ok())
    }

    /// Queues a claim that [`LockTable::try_acquire`] handed back. A verdict follows, maybe at once.
    pub fn wait(&mut self, owner: GlobalTxnId, claim: LockRequest) {
        self.wait_at(Rank::default(), owner, claim);
    }

    /// Like [`LockTable::wait`], but ahead of those of a greater rank.
    pub fn wait_at(&mut self, rank: Rank, owner: GlobalTxnId, claim: LockRequest) {
        let blocker = Blocker { owner, reason: Reason::QueuedEarlier };
        self.waiters.insert(rank, Waiter { owner, claim, blocker, jumps_queue: false });
        self.reconsider(vec![owner]);
    }

    /// Like [`LockTable::wait`], at the [`LockTable::position`] of a wait that `owner` has just broken off.
    pub fn wait_again(&mut self, position: Position, owner: GlobalTxnId, claim: LockRequest) {
        let blocker = Blocker { owner, reason: Reason::QueuedEarlier };
        self.waiters.insert_again(position, Waiter { owner, claim, blocker, jumps_queue: false });
        self.reconsider(vec![owner]);
    }

    /// No key of `range` beyond this is locked against its coming or going.
    pub fn last_claimed(&self, index: IndexId, range: &KeyRange) -> Option<Vec<u8>> {
        let locks = self.indexes.get(&index)?;
        let claims = |access: Access| access.writes().overlaps(ColumnSet::EXISTENCE);
        let mut keys = locks.keys.range::<[u8], _>(range.bounds());
        let counts = |(holder, access)| claims(access) && !self.stale.is_released(holder);
        let key = keys.rfind(|(_, holders)| holders.against(Access::EXISTS).any(counts));
        let ranges = locks.ranges.overlapping(range).filter(|it| claims(it.1));
        let ends = ranges.map(|it| it.2.end.clone().unwrap_or(vec![u8::MAX]));
        ends.chain(key.map(|it| it.0.to_vec())).max()
    }

    pub fn cancel_wait(&mut self, owner: GlobalTxnId) {
        let unblocked = self.dequeue(owner);
        self.reconsider(unblocked);
    }

    pub fn release(&mut self, owner: GlobalTxnId) {
        self.freed.end_watch(owner);
        self.freed_by_commits.end_watch(owner);
        self.freed_by_crossers.end_watch(owner);
        self.list_as_freed(owner);
        self.remove_all(owner);
        let mut unblocked = self.dequeue(owner);
        unblocked.extend(self.end_as_onlooker_or_worker(owner));
        self.reconsider(unblocked);
    }

    pub fn release_all_but_advisory(&mut self, owner: GlobalTxnId) {
        self.remove_all_but_advisory(owner);
        self.cancel_wait(owner);
    }

    pub fn set_role(&mut self, owner: GlobalTxnId, role: Role) {
        self.holdings.entry(owner).or_default().role = role;
    }

    pub fn set_patience(&mut self, owner: GlobalTxnId, patience: Duration) {
        self.holdings.entry(owner).or_default().patience = patience;
    }

    pub fn patience(&self, owner: GlobalTxnId) -> Duration {
        self.holdings.get(&owner).map_or(Duration::ZERO, |holdings| holdings.patience)
    }

    /// Lets those who wait for `owner`, and may pass a lender, do so.
    pub fn lend(&mut self, owner: GlobalTxnId) {
        self.list_as_freed(owner);
        self.set_role(owner, Role::EarlyReleaser);
        self.cancel_wait(owner);
    }

    /// Those whose locks `owner` has passed, given that it holds `claim`.
    pub fn passed(&self, owner: GlobalTxnId, claim: &LockRequest) -> SmallVec<[GlobalTxnId; 8]> {
        self.clashing(owner, claim).map(|(holder, _)| holder).collect()
    }

    /// Gives back the locks that a prepared transaction had at an earlier leader. Ranges may be
    /// wider than they were, and so overlap those of another, which does no harm.
    pub fn restore(&mut self, owner: GlobalTxnId, claims: impl Iterator<Item = LockRequest>) {
        self.sweep_if_released(owner);
        self.set_role(owner, Role::Writer);
        claims.for_each(|claim| self.record(owner, claim));
    }

    /// Frees an owner's locks, and says which they were.
    pub fn surrender(&mut self, owner: GlobalTxnId) -> Vec<LockRequest> {
        let claims = self.take_claims(owner);
        self.cancel_wait(owner);
        claims
    }

    /// Takes the locks of a transaction, or asks for them, if it has only read.
    pub fn ask_to_give_way(&mut self, owner: GlobalTxnId) {
        if !self.is_writer(owner) {
            let unblocked = self.evict(owner);
            self.reconsider(unblocked);
        }
    }

    pub fn waits(&self) -> impl Iterator<Item = Wait> {
        self.waiters.iter().map(|waiter| self.describe(waiter))
    }

    pub fn wait_of(&self, owner: GlobalTxnId) -> Option<Wait> {
        Some(self.describe(&self.waiters[self.position(owner)?]))
    }

    /// Whether `owner` has yet to read some of the keys of `claim`, and is waiting to.
    pub fn waits_to_read(&self, owner: GlobalTxnId, claim: &LockRequest) -> bool {
        self.position(owner).map(|it| &self.waiters[it].claim).is_some_and(|wanted| {
            wanted.is_for_update && wanted.index == claim.index && wanted.touches(&claim.to_range())
        })
    }

    fn describe(&self, waiter: &Waiter) -> Wait {
        Wait {
            waiter: waiter.owner,
            blocker: waiter.blocker.owner,
            reason: self.reason(waiter),
            writes: self.is_writer(waiter.owner),
            may_overtake: self.may_overtake(waiter),
            averts_abort: waiter.claim.is_for_update,
        }
    }

    /// Lets a waiter jump the queue or overtake, if it can, and otherwise fails its wait.
    pub fn break_wait(&mut self, wait: Wait, among_writers: bool) {
        let stands = |it: &Position| self.describe(&self.waiters[*it]) == wait;
        let Some(position) = self.position(wait.waiter).filter(stands) else { return };
        let unblocked = self.end_wait(position, among_writers);
        self.reconsider(unblocked);
    }

    /// Makes every transaction that has only read, and that holds up `waiter`, give way, unless it
    /// is to be waited for longer.
    pub fn clear_readers_before(&mut self, waiter: GlobalTxnId, waited: Duration) {
        if let Some(position) = self.position(waiter) {
            self.clear_readers(waiter, &self.waiters[position].claim.clone(), waited);
        }
    }

    pub fn clear_readers(&mut self, owner: GlobalTxnId, claim: &LockRequest, waited: Duration) {
        // A range may have any number of writers' keys in it.
        if matches!(claim.span, Span::Range(_)) && !self.has_reader(claim.index) {
            return;
        }
        let holders = self.conflicting(owner, claim);
        let mut readers: Vec<_> = holders
            .map(|it| it.owner)
            .filter(|&it| !self.is_writer(it) && self.patience(it) <= waited)
            .collect();
        readers.sort_unstable();
        readers.dedup();
        let unblocked = readers.into_iter().flat_map(|reader| self.evict(reader)).collect();
        self.reconsider(unblocked);
    }

    /// Who holds a lock that conflicts with `claim`, and whether each is a writer.
    pub fn holders(
        &self,
        owner: GlobalTxnId,
        claim: &LockRequest,
    ) -> impl Iterator<Item = (GlobalTxnId, bool)> {
        self.conflicting(owner, claim).map(|it| (it.owner, self.is_writer(it.owner)))
    }

    /// The statement that holds `owner` up, or else one that `owner` holds up.
    pub fn opposing_statement(&self, owner: GlobalTxnId) -> Option<QueryId> {
        let Some(position) = self.position(owner) else {
            let mut held_up =
                self.waiters.iter().filter(|it| self.holds_against(owner, &it.claim).is_some());
            return held_up.next()?.claim.statement;
        };
        let Waiter { claim, blocker, .. } = &self.waiters[position];
        let queued = || Some(&self.waiters[self.position(blocker.owner)?].claim);
        self.holds_against(blocker.owner, claim).or_else(queued)?.statement
    }

    /// One of `owner`'s locks that conflicts with `claim`. The whole node may be waiting for the
    /// answer, which decides no answer to a client, so the search is cut short.
    pub fn holds_against(&self, owner: GlobalTxnId, claim: &LockRequest) -> Option<&LockRequest> {
        let claims = self.holdings.get(&owner)?.claims.iter();
        claims.take(CLAIMS_SEARCHED_MAX).find(|held| held.conflicts_with(claim))
    }

    pub fn is_empty(&self) -> bool {
        self.holdings.is_empty() && self.waiters.is_empty()
    }

    pub fn shrink(&mut self) {
        self.indexes.retain(|_, locks| !locks.keys.is_empty() || !locks.ranges.is_empty());
        self.indexes.shrink_to_fit();
        self.holdings.shrink_to_fit();
        if self.waiters.is_empty() {
            self.waiters = Queue::default();
        }
    }

    fn role(&self, owner: GlobalTxnId) -> Role {
        self.holdings.get(&owner).map_or(Role::Reader, |holdings| holdings.role)
    }

    pub fn is_writer(&self, owner: GlobalTxnId) -> bool {
        matches!(self.role(owner), Role::Writer | Role::EarlyReleaser)
    }

    fn has_reader(&self, index: IndexId) -> bool {
        let on_index = |it: &Holdings| it.weights.iter().any(|(class, _)| class.0 == index);
        self.holdings.iter().any(|(&owner, it)| on_index(it) && !self.is_writer(owner))
    }

    fn expects_to_write(&self, owner: GlobalTxnId) -> bool {
        self.is_writer(owner) || !self.patience(owner).is_zero()
    }

    pub fn position(&self, owner: GlobalTxnId) -> Option<Position> {
        self.waiters.position(owner)
    }

    fn clashing(
        &self,
        owner: GlobalTxnId,
        claim: &LockRequest,
    ) -> impl Iterator<Item = (GlobalTxnId, Access)> {
        let locks = self.indexes.get(&claim.index).into_iter().flat_map(|it| it.overlapping(claim));
        locks.filter(move |&(holder, access)| {
            holder != owner
                && access.conflicts_with(claim.access)
                && !self.stale.is_released(holder)
        })
    }

    fn conflicting(
        &self,
        owner: GlobalTxnId,
        claim: &LockRequest,
    ) -> impl Iterator<Item = Blocker> {
        let lends = |&(holder, access): &(GlobalTxnId, Access)| {
            !access.writes().overlaps(ColumnSet::EXISTENCE)
                && self.role(holder) == Role::EarlyReleaser
        };
        let locks = self.clashing(owner, claim).filter(move |lock| !(claim.passes && lends(lock)));
        let locks = locks.filter(move |lock| !self.has_overtaken(owner, claim, lock.0));
        locks.map(|(owner, access)| {
            let both_write = access.writes().overlaps(claim.access.writes());
            Blocker {
                owner,
                reason: if both_write { Reason::BothWrite } else { Reason::OneWrites },
            }
        })
    }

    /// Somebody whom `claim` cannot pass: the nearest waiter ahead of `position`, or a holder.
    fn blocker(
        &self,
        owner: GlobalTxnId,
        claim: &LockRequest,
        position: Position,
    ) -> Option<Blocker> {
        if let Some(owner) = self.waiters.nearest_against(claim, position) {
            return Some(Blocker { owner, reason: Reason::QueuedEarlier });
        }
        let mut holders = self.conflicting(owner, claim);
        let first = holders.next()?;
        // A holder that is itself waiting may be waiting for us, and the sooner we know the better.
        Some(holders.take(16).find(|it| self.position(it.owner).is_some()).unwrap_or(first))
    }

    fn grant(&mut self, owner: GlobalTxnId, claim: LockRequest) {
        if !claim.may_be_spanned() {
            return self.record(owner, claim);
        }
        let before = self.weight(owner, claim.class());
        if before >= WEIGHT_MAX {
            return self.replace_with_span(owner, claim);
        }
        let crosses_mark = (before + weight(&claim)) / SPAN_WEIGHT > before / SPAN_WEIGHT;
        if crosses_mark || self.is_span_due_early(owner, &claim, before) {
            let span = self.spanning(owner, claim.clone());
            if self.conflicting(owner, &span).next().is_none() {
                self.replace_with_span(owner, span);
                return self.note_absorbed(owner, &claim);
            }
        }
        let table_lock = claim.is_table_lock().then_some(claim.index);
        self.record(owner, claim);
        self.unused_table_locks.extend(table_lock.map(|index| (owner, index, self.serial)));
    }

    /// A load over many tables may have too few locks on each for a span, and too many in all.
    fn is_span_due_early(&self, owner: GlobalTxnId, claim: &LockRequest, before: usize) -> bool {
        let doublings = |weight: usize| (weight / EARLY_SPAN_WEIGHT).checked_ilog2();
        let weights = || self.holdings[&owner].weights.iter().map(|it| it.1);
        before >= UNSPANNED_MAX
            && doublings(before + weight(claim)) > doublings(before)
            && claim.index >= IndexId::FIRST_USER
            && weights().sum::<usize>() > TOTAL_WEIGHT
            && weights().all(|it| it <= before * LIGHTNESS)
    }

    fn record(&mut self, owner: GlobalTxnId, mut claim: LockRequest) {
        claim.serial = self.serial.advance();
        self.record_as_granted(owner, claim);
    }

    fn record_as_granted(&mut self, owner: GlobalTxnId, claim: LockRequest) {
        let locks = self.indexes.entry(claim.index).or_default();
        match &claim.span {
            Span::Key(key) => locks.keys.entry(key.clone()).or_default().add(owner, claim.access),
            Span::Range(range) => locks.ranges.add((owner, claim.access, range.clone())),
        }
        let holdings = self.holdings.entry(owner).or_default();
        holdings.reweigh(claim.class(), 0, weight(&claim));
        holdings.claims.push(claim);
    }

    fn weight(&self, owner: GlobalTxnId, class: Class) -> usize {
        let weights = self.holdings.get(&owner).map_or(&[][..], |holdings| &holdings.weights);
        weights.iter().find(|it| it.0 == class).map_or(0, |it| it.1)
    }

    /// One claim that covers `claim` and all of its class that `owner` would give up for a span.
    fn spanning(&self, owner: GlobalTxnId, claim: LockRequest) -> LockRequest {
        let holdings = &self.holdings[&owner];
        let is_spannable = holdings.spannable(claim.class());
        span_of(&claim, holdings.claims.iter().filter(|it| is_spannable(it)))
    }

    fn replace_with_span(&mut self, owner: GlobalTxnId, span: LockRequest) {
        assert!(span.may_be_spanned(), "a span holds advisory locks that nobody took");
        let holdings = self.holdings.entry(owner).or_default();
        let is_spannable = holdings.spannable(span.class());
        let claims = Vec::from_iter(holdings.claims.extract_if(.., |it| is_spannable(it)));
        let claimed = self.claimed.entry(owner).or_default();
        let own = claims.iter().skip(holdings.spanned.contains(&span.class()).into());
        own.for_each(|it| claimed.note(it, it.serial));
        let left = || holdings.claims.iter().filter(|it| it.class() == span.class());
        let left_ranges = Vec::from_iter(left().filter_map(|it| match &it.span {
            Span::Key(_) => None,
            Span::Range(range) => Some((owner, it.access, range.clone())),
        }));
        holdings.weights.retain(|(class, _)| *class != span.class());
        holdings.weights.push((span.class(), left().map(weight).sum()));
        holdings.remember(span.class(), &claims, self.serial);
        if !holdings.spanned.contains(&span.class()) {
            holdings.spanned.push(span.class());
        }
        self.remove(owner, claims, [span.class()]);
        let ranges = &mut self.indexes.entry(span.index).or_default().ranges;
        left_ranges.into_iter().for_each(|it| ranges.add(it));
        self.record(owner, span);
        // To the front, where `stretch` finds it at once however much else the owner holds.
        self.holdings.entry(owner).or_default().claims.rotate_right(1);
    }

    /// A bulk load mostly goes up through the keys, so its span grows to the next if that is free.
    fn stretch(&mut self, owner: GlobalTxnId, claim: &LockRequest) -> bool {
        let (Span::Key(key), Some(holdings)) = (&claim.span, self.holdings.get(&owner)) else {
            return false;
        };
        if !holdings.spanned.contains(&claim.class()) {
            return false;
        }
        let place = holdings.claims.iter().position(|held| held.class() == claim.class());
        let place = place.expect("the span is the first of its class");
        let LockRequest { span: Span::Range(span), access, .. } = &holdings.claims[place] else {
            unreachable!("the span is the first of its class");
        };
        if !holdings.is_since_savepoint(&holdings.claims[place]) {
            return false;
        }
        let Some(end) = span.end.as_ref().filter(|end| end[..] <= key[..]) else { return false };
        let gap = KeyRange { start: end.clone(), end: Some(KeyRange::successor(key)) };
        let (access, gap) = (*access, LockRequest::range(claim.index, gap, *access));
        if !access.covers(claim.access) || self.blocker(owner, &gap, Position::LAST).is_some() {
            return false;
        }
        let ranges = &mut self.indexes.get_mut(&claim.index).expect("it has the span").ranges;
        let mut listed = ranges.remove(owner, access, span);
        listed.2.end = Some(KeyRange::successor(key));
        let holdings = self.holdings.get_mut(&owner).expect("it holds the span");
        let before = weight(&holdings.claims[place]);
        holdings.claims[place].span = Span::Range(listed.2.clone());
        holdings.reweigh(claim.class(), before, weight(&holdings.claims[place]));
        ranges.add(listed);
        true
    }

    /// Of more than can be locked again, it returns only enough to tell that.
    fn take_claims(&mut self, owner: GlobalTxnId) -> Vec<LockRequest> {
        let claims = self.holdings.get(&owner).map_or(&[][..], |holdings| &holdings.claims);
        let claims = claims[..claims.len().min(UNLOCKED_READS_MAX + 1)].to_vec();
        self.remove_all_but_advisory(owner);
        claims
    }

    fn remove_all(&mut self, owner: GlobalTxnId) {
        let Some(Holdings { claims, weights, .. }) = self.holdings.remove(&owner) else { return };
        self.remove(owner, claims, weights.iter().map(|(class, _)| *class));
        self.stale.release(owner);
        self.claimed.remove(&owner);
        self.unused_table_locks.retain(|it| it.0 != owner);
    }

    /// Removes the keys among `claims`, and all the ranges that `owner` holds of `classes`.
    fn remove(
        &mut self,
        owner: GlobalTxnId,
        claims: Vec<LockRequest>,
        classes: impl IntoIterator<Item = Class>,
    ) {
        for (index, writes) in classes {
            self.indexes.entry(index).or_default().ranges.remove_all(owner, writes);
        }
        if claims.len() > REMOVED_AT_ONCE_MAX {
            return self.stale.add(owner, claims);
        }
        for claim in &claims {
            if let Span::Key(key) = &claim.span {
                self.indexes.entry(claim.index).or_default().remove_key(owner, key, claim.access);
            }
        }
    }

    /// Ends `owner`'s wait, and returns the waiters that point at it.
    fn dequeue(&mut self, owner: GlobalTxnId) -> Vec<GlobalTxnId> {
        if self.waiters.is_empty() {
            return Vec::new();
        }
        self.waiters.remove(owner);
        self.waiters.blocked_by(owner).collect()
    }

    fn evict(&mut self, reader: GlobalTxnId) -> Vec<GlobalTxnId> {
        assert!(!self.is_writer(reader), "a writer keeps its locks");
        if self.role(reader) == Role::Enlisted {
            self.verdicts.push((reader, Verdict::Nudged));
            return Vec::new();
        }
        if self.onlookers.puts_off(reader) {
            return Vec::new();
        }
        let (other_statement, claims) = (self.opposing_statement(reader), self.take_claims(reader));
        self.verdicts.push((reader, Verdict::GaveWay(claims, other_statement)));
        self.dequeue(reader)
    }

    fn reconsider(&mut self, owners: Vec<GlobalTxnId>) {
        let mut owners = std::collections::VecDeque::from(owners);
        while let Some(owner) = owners.pop_front() {
            let Some(position) = self.position(owner) else { continue };
            let Waiter { claim, jumps_queue, .. } = &self.waiters[position];
            match self.blocker(owner, claim, if *jumps_queue { Position::FIRST } else { position })
            {
                Some(blocker) => {
                    self.waiters.set_blocker(position, blocker);
                    owners.extend(self.break_cycle(position));
                }
                None => {
                    let claim = self.waiters.remove(owner).expect("it waits");
                    self.grant(owner, claim);
                    self.verdicts.push((owner, Verdict::Granted));
                    owners.extend(self.dequeue(owner));
                }
            }
        }
    }

    /// Breaks the cycle through a waiter, if there is one, and returns whom to look at again.
    fn break_cycle(&mut self, start: Position) -> Vec<GlobalTxnId> {
        let Some(cycle) = self.waiters.cycle(start) else { return Vec::new() };
        let reason = |position: &Position| self.waiters[*position].blocker.reason;
        if let Some(&queued) = cycle.iter().find(|it| reason(it) == Reason::QueuedEarlier) {
            return self.end_wait(queued, false);
        }
        let mut owners = cycle.iter().map(|&position| self.waiters[position].owner);
        if let Some(reader) = owners.clone().find(|&owner| !self.expects_to_write(owner)) {
            return self.evict(reader);
        }
        if let Some(&reading) = cycle.iter().find(|&&it| self.may_overtake(&self.waiters[it])) {
            return self.end_wait(reading, false);
        }
        if let Some(reader) = owners.find(|&owner| !self.is_writer(owner)) {
            return self.evict(reader);
        }
        let among_writers =
            cycle.iter().all(|&it| self.reason(&self.waiters[it]) == Reason::BothWrite);
        let overtaker = cycle.iter().find(|&&it| self.waits_for_overtaken(&self.waiters[it]));
        let loser = overtaker.or_else(|| self.in_the_way_of_a_change(&cycle));
        self.end_wait(*loser.unwrap_or(&start), among_writers)
    }

    fn end_wait(&mut self, position: Position, among_writers: bool) -> Vec<GlobalTxnId> {
        let Waiter { owner, blocker, .. } = self.waiters[position];
        if blocker.reason == Reason::QueuedEarlier {
            self.waiters.let_jump(position);
            return vec![owner];
        }
        if self.may_overtake(&self.waiters[position]) {
            self.overtake(owner, blocker.owner);
            return vec![owner];
        }
        let is_upgrade = self.holds_against(owner, &self.waiters[position].claim).is_some();
        let other_statement = self.opposing_statement(owner);
        let deadlock = kv::Error::Deadlock { among_writers, is_upgrade, other_statement };
        self.verdicts.push((owner, Verdict::Deadlock(deadlock)));
        self.dequeue(owner)
    }
}

fn span_of<'a>(claim: &LockRequest, others: impl Iterator<Item = &'a LockRequest>) -> LockRequest {
    let (mut span, mut access) = (claim.to_range(), claim.access);
    // Keys mostly come in order, so the first and `claim` leave little to extend.
    for held in others {
        access = access | held.access;
        if matches!(&held.span, Span::Key(key) if span.contains(key)) {
            continue;
        }
        let KeyRange { start, end } = held.to_range();
        span.start = span.start.min(start);
        span.end = span.end.zip(end).map(|(one, other)| one.max(other));
    }
    LockRequest::range(claim.index, span, access)
}

fn weight(claim: &LockRequest) -> usize {
    match &claim.span {
        Span::Key(key) => 1 + key.len() / KEY_BYTES_PER_WEIGHT,
        Span::Range(KeyRange { start, end }) if claim.class().1 || may_be_skipped(claim.access) => {
            CLAIMING_RANGE_WEIGHT
                + (start.len() + end.as_ref().map_or(0, Vec::len)) / KEY_BYTES_PER_WEIGHT
        }
        Span::Range(_) => RANGE_WEIGHT,
    }
}

#[cfg(test)]
mod stories;
