//! What a statement can do inside a transaction. Beginning and ending one is not its business.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::sample::Sample;
use crate::{
    Access, Direction, IndexId, KeyRange, PackedRows, Preload, Result, SchemaVersion, Spread,
};

/// A strictly serializable transaction.
///
/// Reads take the locks that their [`Access`] names, on absent keys and on gaps too, and hold them
/// to the end. A read returns the whole row, but only the columns that it named may be used.
/// Writes are buffered, seen by this transaction alone, and spilled when they grow large.
///
/// Any call may be cancelled by dropping its future. After that or an error, the only things
/// left to do are to roll back to a savepoint or to drop the transaction.
pub trait Transaction: Send {
    /// Starts a statement: what was written so far becomes visible to [`Sees::EarlierStatements`].
    fn begin_statement(&mut self);

    /// Says that the statement will write or take write locks. Call it before the statement's
    /// first read. A transaction that has only read gives way to writers; from here on it does
    /// not, and if it already has, its reads are locked again and must be unchanged.
    fn intend_to_write(&mut self) -> BoxFuture<'_, Result<()>>;

    fn get<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        sees: Sees,
    ) -> BoxFuture<'a, Result<Option<Vec<u8>>>>;

    /// [`Transaction::get`] of a unique key that is probably free, seeing every write. A split tenant may then
    /// prove it absent without asking each partition.
    ///
    /// That proof knows only the keys that were locked with [`Access::EXCLUSIVE`] before they were inserted, by a
    /// read or by [`Transaction::lock_range`]. So this is never for a key that is unique by holding a row's key or id.
    fn claim_new<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
    ) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        self.get(index, key, access, Sees::Everything)
    }

    /// [`Transaction::get`] of the first of `keys`, for a query that only reads. It gives at least one, and stops short if they are large.
    fn get_many<'a>(
        &'a mut self,
        index: IndexId,
        keys: &'a [&'a [u8]],
        access: Access,
    ) -> BoxFuture<'a, Result<Vec<Option<Vec<u8>>>>> {
        Box::pin(async move { get_each(self, index, keys, access).await })
    }

    /// Whether reads have lately waited for the disk, so that it pays to [`Transaction::preload`].
    fn is_cold(&self) -> bool;

    /// Brings rows into the cache, many at a time. It takes no lock, and changes no answer.
    fn preload(&mut self, wanted: Vec<Preload>) -> BoxFuture<'_, ()>;

    /// A row that was read in order to update it may hold changes that are not yet durable. These
    /// are then the versions that could come to stand instead, and the client's answer will wait.
    fn rivals(&self, _index: IndexId, _key: &[u8]) -> &[Vec<u8>] {
        &[]
    }

    /// Says that with any of the row's rivals the client would get the same answer, and that
    /// nothing but the row itself was written from it. So the answer need not wait.
    fn vouch(&mut self, _index: IndexId, _key: &[u8]) {}

    /// Returns the next rows of a scan and moves it past them. No rows means that it is over.
    fn scan<'a>(&'a mut self, scan: &'a mut Scan) -> BoxFuture<'a, Result<Vec<Pair>>>;

    /// Locks the rest of a scan that only reads, and lets any thread read it, if that can be.
    /// What is read so stays true, but the reader must not be kept for long.
    fn share<'a>(
        &'a mut self,
        _scan: &'a Scan,
    ) -> BoxFuture<'a, Result<Option<Arc<dyn RangeReader>>>> {
        Box::pin(async move { Ok(None) })
    }

    /// Only a split tenant has this.
    fn spread(&mut self) -> Option<&mut dyn Spread> {
        None
    }

    /// Changes [`crate::Advice::is_plain_read`] for a part of the statement.
    ///
    /// A lock that is asked for meanwhile, and writes or is conditional, is that of a search for rows to claim.
    /// Where a query would read around an idle writer, that fails with [`crate::Error::SearchHeldUp`].
    fn set_plain_read(&mut self, _is_plain: bool) {}

    /// The statement under way has changed `lock_timeout`.
    fn change_lock_timeout(&mut self, _limit: Option<Duration>) {}

    /// Says that a key was made of random bits a moment ago, and that nobody has been told of it.
    /// So whichever index it is about to go into, it is not there yet.
    fn declare_random(&mut self, _key: &[u8]) {}

    /// Whether it reads one snapshot and will never write, so that a lock for reading would do nothing.
    fn needs_no_locks(&self) -> bool {
        false
    }

    /// Locks a key without reading it. Returns false only under [`Wait::No`].
    /// An advisory lock, even a shared one, keeps the transaction from giving way to writers.
    fn lock<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        access: Access,
        wait: Wait,
    ) -> BoxFuture<'a, Result<bool>>;

    /// Says that the row which was just read with a [conditional](Access::conditional) lock is not
    /// wanted. If the lock was taken for that read, it becomes one for reading the same columns.
    fn unclaim<'a>(&'a mut self, index: IndexId, key: &'a [u8]) -> BoxFuture<'a, Result<()>>;

    /// Some of the keys and ranges within `range` that others have locked for writing just now. It
    /// takes no lock. Of a single key it always tells, or fails if that merely lies amid very many locks. Those who insert there within `delay` wait
    /// until then for this transaction to end.
    fn claims<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        delay: Duration,
    ) -> BoxFuture<'a, Result<Vec<(KeyRange, Access)>>>;

    /// For a search without locks that is about to read `range`: has its partitions keep track of the locks that others free.
    /// If this returns false, they may not, and [`Meanwhile::claimed`] will be empty.
    fn watch(&mut self, index: IndexId, range: &KeyRange) -> bool;

    /// What others have done since the watch began. `tables` are the indexes that were searched, and those that have their rows.
    fn meanwhile<'a>(&'a mut self, tables: &'a [IndexId]) -> BoxFuture<'a, Result<Meanwhile>>;

    /// Lets the watch begin where [`Transaction::meanwhile`] was last asked.
    fn renew_watch(&mut self);

    /// For a writer that has all its locks, is [preceded](Meanwhile::is_preceded) by nobody, and is about to commit. Says
    /// whether it may come before all who have committed since the watch began. If so, no reader will see those without it.
    /// `produced` are the indexes into which it has put what a search could have found.
    fn come_first<'a>(&'a mut self, produced: &'a [IndexId]) -> BoxFuture<'a, Result<bool>>;

    /// Takes the locks that have been left for the commit to take, so that it will wait for none.
    fn complete_locks(&mut self) -> BoxFuture<'_, Result<()>>;

    /// Locks a range without reading it, such as a whole index ahead of a bulk write.
    fn lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, Result<()>>;

    /// The same under [`Wait::No`].
    fn try_lock_range<'a>(
        &'a mut self,
        index: IndexId,
        range: &'a KeyRange,
        access: Access,
    ) -> BoxFuture<'a, Result<bool>>;

    /// Locks `key` and adds a row there. The caller knows that the key is absent: it has read it
    /// with [`Access::EXCLUSIVE`], or the key holds something unique, such as a primary key.
    fn insert<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        row: Vec<u8>,
    ) -> BoxFuture<'a, Result<()>>;

    /// Inserts all of `rows` at once, if their keys are distinct, absent and held by nobody else.
    /// Otherwise it may write nothing and return false, and they must be inserted one by one.
    fn insert_together<'a>(
        &'a mut self,
        _index: IndexId,
        _rows: &'a PackedRows,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move { Ok(false) })
    }

    /// The same for rows that are known to be absent, as [`Transaction::insert`]'s is. They are not looked for.
    fn insert_absent_together<'a>(
        &'a mut self,
        _index: IndexId,
        _rows: &'a PackedRows,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move { Ok(false) })
    }

    /// Locks and replaces the cells in `patch`, in a row that exists and was read as `old`.
    fn update<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
        patch: Vec<u8>,
    ) -> BoxFuture<'a, Result<()>>;

    /// Locks and removes a row that exists and was read as `old`.
    fn delete<'a>(
        &'a mut self,
        index: IndexId,
        key: &'a [u8],
        old: &'a [u8],
    ) -> BoxFuture<'a, Result<()>>;

    /// Adds a message to what the tenant's change stream will say of this transaction. It is undone as a write is.
    fn record_change(&mut self, message: Vec<u8>) -> BoxFuture<'_, Result<()>>;

    /// Removes a whole index at commit, at a cost that does not grow with its size. The caller
    /// has locked everyone else out through the catalog, and never uses this id again.
    fn discard(&mut self, index: IndexId);

    fn savepoint(&mut self) -> Savepoint;

    /// Undoes the writes since `savepoint`, which stays, and forgets later savepoints. The locks since
    /// then claim nothing any more, but still guard what was read, since the client may use that.
    fn rollback_to(&mut self, savepoint: Savepoint);

    /// Forgets `savepoint` and those after it, and keeps their writes.
    fn release(&mut self, savepoint: Savepoint);

    /// The version of the committed catalog that the transaction would read at this moment.
    fn schema_version(&mut self) -> Result<SchemaVersion>;

    /// The whole committed catalog at one version, without locks or this transaction's writes.
    /// To rely on an entry, lock it and then check that `schema_version` has not changed.
    fn read_catalog(&mut self) -> BoxFuture<'_, Result<(SchemaVersion, Vec<Pair>)>>;

    /// The committed size of an index, for planning. It takes no lock.
    fn size(&self, index: IndexId) -> IndexSize;

    /// Some committed rows of an index, for planning. They are read outside the transaction, and what
    /// cannot be read in a moment is left out. Other partitions are asked only if `everywhere`.
    fn sample(&mut self, index: IndexId, everywhere: bool) -> BoxFuture<'_, Sample>;

    /// A number below 2^63 that this tenant never gives out again, whatever aborts or crashes.
    /// Until the tenant is first split, later ones are larger, so rows without a primary key are
    /// kept in the order they came.
    fn unique_id(&mut self) -> Result<u64>;

    /// Draws from a sequence, outside the transaction: no rollback or crash gives a value back.
    /// `None` means that the sequence has run out.
    fn sequence_next<'a>(
        &'a mut self,
        id: SequenceId,
        rule: &'a SequenceRule,
    ) -> BoxFuture<'a, Result<Option<i64>>>;

    /// Where a sequence stands, or `None` if it was never drawn from or set.
    fn sequence_state(&mut self, id: SequenceId) -> BoxFuture<'_, Result<Option<SequenceState>>>;

    /// Moves a sequence, durably and outside the transaction.
    fn sequence_set(&mut self, id: SequenceId, state: SequenceState) -> BoxFuture<'_, Result<()>>;

    /// Removes a sequence at commit.
    fn sequence_discard(&mut self, id: SequenceId) -> BoxFuture<'_, Result<()>>;

    /// This transaction's id, assigned on first use.
    fn id(&mut self) -> BoxFuture<'_, Result<TransactionId>>;

    fn id_if_assigned(&self) -> Option<TransactionId>;

    /// Whether its commit would change anything. To have an id is such a change.
    fn has_writes(&self) -> bool;

    fn status_of(&mut self, id: TransactionId) -> BoxFuture<'_, Result<TransactionStatus>>;

    /// From now on it reads one snapshot, which others can import by the id that this returns.
    /// `None` if it has written, or locked rows for that.
    fn export_snapshot(&mut self) -> BoxFuture<'_, Result<Option<u128>>>;

    /// Lets other tenants run. Call it every thousand rows or so of work that reads nothing.
    fn yield_now(&mut self) -> BoxFuture<'_, ()>;
}

/// Which of the transaction's own writes a read sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sees {
    /// For a statement's query, which must not meet the rows that the statement itself writes.
    EarlierStatements,
    /// For constraint checks and `ON CONFLICT`.
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    Yes,
    No,
}

/// A key and its row.
pub type Pair = (Vec<u8>, Vec<u8>);

/// A scan in progress. It is plain data, so any number can be open at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub index: IndexId,
    /// What is still to be read.
    pub range: KeyRange,
    pub direction: Direction,
    pub access: Access,
    pub sees: Sees,
    /// With a limit, a call returns at most that many rows and locks only as far as it read, so
    /// taking the head of a queue does not block its tail. Without, it locks the whole range.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Savepoint(pub usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSize {
    pub rows: i64,
    pub bytes: i64,
}

/// The counter behind a sequence, from [`Transaction::unique_id`]. To restart a sequence in a way
/// that can be rolled back, give it a new counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceId(pub u64);

impl SequenceId {
    /// Numbers the catalog's entries.
    pub const CATALOG: SequenceId = SequenceId(u64::MAX);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceRule {
    pub start: i64,
    /// Never zero.
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceState {
    pub last_value: i64,
    /// Whether `last_value` has been given out, or is the next to be.
    pub is_called: bool,
}

/// What `pg_current_xact_id()` returns. It fits a `bigint`, and locates its own outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransactionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionStatus {
    InProgress,
    Committed,
    Aborted,
    /// The outcome is no longer kept.
    Expired,
    /// The id has not been given out.
    InTheFuture,
}

/// [`Transaction::get_many`] stops after the row that takes it past this.
pub const GOT_BYTES_MAX: usize = 1 << 20;

/// [`Transaction::get_many`], one key at a time.
pub async fn get_each(
    transaction: &mut (impl Transaction + ?Sized),
    index: IndexId,
    keys: &[&[u8]],
    access: Access,
) -> Result<Vec<Option<Vec<u8>>>> {
    let (mut rows, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    while let Some(key) = keys.get(rows.len()).filter(|_| bytes < GOT_BYTES_MAX) {
        let row = transaction.get(index, key, access, Sees::EarlierStatements).await?;
        bytes += row.as_ref().map_or(0, Vec::len);
        rows.push(row);
    }
    Ok(rows)
}

/// The first rows of a range, and the key at which it goes on.
pub type RangeStart = (PackedRows, Option<Vec<u8>>);

/// See [`Transaction::share`].
pub trait RangeReader: Send + Sync {
    /// The first rows of a part of the range, and where all of it goes on, unless it has ended. Unless it
    /// `may_block` it stops at the first row that is not in memory.
    fn read(&self, part: &KeyRange, size_max: IndexSize, may_block: bool) -> Result<RangeStart>;

    /// A read that may block, on a thread that may.
    fn read_aside(
        self: Arc<Self>,
        part: KeyRange,
        size_max: IndexSize,
    ) -> BoxFuture<'static, Result<RangeStart>>;

    /// Among neighbours a statement keeps to its own turns.
    fn is_among_neighbours(&self) -> bool;
}

/// See [`Transaction::meanwhile`]. What is not known counts as having happened.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Meanwhile {
    /// Another has freed a lock that conflicts with one of this transaction's, which must therefore come after it.
    pub is_preceded: bool,
    /// Another may have written one of the tables.
    pub has_changed: bool,
    /// What [`Transaction::claims`] would have said of the watched range at first. It is given once.
    pub claimed: Vec<(KeyRange, Access)>,
}

impl Meanwhile {
    pub const UNKNOWN: Meanwhile =
        Meanwhile { is_preceded: true, has_changed: true, claimed: Vec::new() };
}
