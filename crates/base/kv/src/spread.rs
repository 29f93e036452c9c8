//! Sending work to the partitions of a split tenant, instead of fetching all their rows.
//!
//! The work is a *fragment*: bytes that only the SQL engine understands. It runs beside the rows,
//! within the transaction's own part there, and takes the locks that the plain scan would.

use futures::future::BoxFuture;

use crate::{Access, IndexId, KeyRange, Pair, Result, Scan, Sees, SequenceId, Transaction};

/// A call of [`Transaction::get`] that is yet to be made.
pub struct Read {
    pub index: IndexId,
    pub key: Vec<u8>,
    pub access: Access,
    pub sees: Sees,
    /// False for a check that a key is free.
    pub expects_row: bool,
}

/// What one read of an index covers.
#[derive(Clone, PartialEq)]
pub enum Stretch {
    /// A whole key of a unique index.
    Point(Vec<u8>),
    Range(KeyRange),
}

impl Stretch {
    pub fn start(&self) -> &[u8] {
        match self {
            Stretch::Point(start) | Stretch::Range(KeyRange { start, .. }) => start,
        }
    }
}

/// Moves a scan on by a bounded amount, and answers with what the fragment makes of those rows.
/// The answer is empty only if the scan is over.
pub type Evaluator =
    for<'a> fn(&'a mut dyn Transaction, &'a mut Scan, &'a [u8]) -> BoxFuture<'a, Result<Vec<Pair>>>;

/// What a transaction in a split tenant can do besides.
pub trait Spread: Send {
    /// Whether some of the range may be at another partition, which it never is if the index is
    /// copied. The other methods are not for such an index.
    fn is_remote(&self, index: IndexId, range: &KeyRange) -> bool;

    /// Whether a new row of the index, and the rows that it refers to, are probably at the anchor.
    fn expects_here(&self, index: IndexId) -> bool;

    /// The partitions that a read might ask, by the numbers that operators see. A copy counts for none.
    fn partitions_for(&self, index: IndexId, stretch: &Stretch) -> Vec<u64>;

    /// Those that the statement has read or written so far.
    fn partitions_touched(&mut self) -> BoxFuture<'_, Result<Vec<u64>>>;

    fn partition_count(&self) -> usize;

    /// Brings [`Transaction::size`] up to date, as far as the partitions answer in a moment.
    fn recount(&mut self) -> BoxFuture<'_, ()>;

    /// Waits for the writes that are still on their way to other partitions. Until then, any call may fail
    /// for one of those. It must come between a write and a [`Transaction::savepoint`].
    fn flush_writes(&mut self) -> BoxFuture<'_, Result<()>>;

    /// Locks keys of a copied index exclusively, in their order, and in two rounds however many they are.
    fn lock_copies(&mut self, index: IndexId, keys: Vec<Vec<u8>>) -> BoxFuture<'_, Result<()>>;

    /// Announces reads that the statement is about to make, so that they share their round trips.
    /// It may take their locks, but waits for none, and changes no answer.
    fn prefetch_reads(&mut self, reads: Vec<Read>) -> BoxFuture<'_, Result<()>>;

    /// The same for the start of scans of one index, which only read. It may wait for their locks. If they are of
    /// entries, their `rows` are read too where those lie beside them, and the other entries are returned.
    /// One that sees the statement's own writes must be of all the keys with some prefix.
    fn prefetch_scans(
        &mut self,
        scans: Vec<Scan>,
        rows: Option<(IndexId, Access)>,
    ) -> BoxFuture<'_, Result<Vec<Vec<u8>>>>;

    /// Says that the statement's scans of `index` without locks are for rows of `table`, which are wanted along with
    /// them. Those that others have claimed against `access` do not count towards a scan's limit.
    fn expect_claims(&mut self, index: IndexId, table: IndexId, access: Option<Access>);

    /// For SKIP LOCKED: locks up to `wanted` of these rows, the first that are free, all in one round. The statement
    /// has seen them without locks. Returns how many of `keys` it has dealt with.
    fn claim_rows<'a>(
        &'a mut self,
        index: IndexId,
        keys: &'a [&'a [u8]],
        access: Access,
        wanted: usize,
    ) -> BoxFuture<'a, Result<usize>>;

    /// Whether that has shown another transaction to have claimed the row during this statement.
    fn is_taken(&self, index: IndexId, key: &[u8], access: Access) -> bool;

    /// The same, for the last time that the search asks.
    fn pass_if_taken(&mut self, index: IndexId, key: &[u8], access: Access) -> bool;

    /// Says whether its scans without locks only look for phantoms of an earlier search. A new statement's do not.
    fn set_validating(&mut self, is_validating: bool);

    /// Says that the sequence which is next drawn from or set has a CACHE of so many values.
    fn allow_cache(&mut self, id: SequenceId, values: u32);

    /// Says that the statement has learnt of others by another way than this transaction, so that
    /// what it draws from a sequence from now on must be later than what they drew.
    fn outdate_draws(&mut self);

    /// Like [`Transaction::scan`], for a fragment that answers with some of the rows, in order.
    fn sift<'a>(
        &'a mut self,
        scan: &'a mut Scan,
        fragment: &'a [u8],
    ) -> BoxFuture<'a, Result<Vec<Pair>>>;

    /// Some answers from each partition that has more to read, in no order, and none once all are
    /// done. Every row is in exactly one. `rests` starts empty, and keeps how far each has got.
    fn fold<'a>(
        &'a mut self,
        scan: &'a Scan,
        fragment: &'a [u8],
        rests: &'a mut Vec<(u64, KeyRange)>,
    ) -> BoxFuture<'a, Result<Vec<Pair>>>;
}
