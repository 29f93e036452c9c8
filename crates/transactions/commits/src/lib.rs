//! A tenant's commits, whole and in a serial order, from a cut.
//!
//! Each partition logs its own part of a commit, when that is decided. So a commit is spread over several logs,
//! no log is in the order of its timestamps, and a large commit's rows lie far before it, in *runs*. A [`Reader`]
//! puts all that together. It is given the [`Logs`], wherever they are kept, and the [`Epoch`]s to read of them.
//!
//! ```text
//! let mut reader = Reader::new(logs, deletions, &epochs, Span { after, up_to }, MEMORY_BYTES);
//! while let Some(mut commit) = reader.next().await? {
//!     while let Some(piece) = commit.next().await? {
//!         // Apply piece.writes, and then piece.discards.
//!     }
//! }
//! ```
//!
//! READ-1. It gives each commit of its span once, with all its parts, and nothing that was rolled back.
//! READ-2. Epochs come in turn, and within each the timestamps ascend. That is a serial order (TIME-1).
//! READ-3. What has no known order is given as one commit: those that share a timestamp, and all of an
//!         epoch in which one has none.
//! READ-4. Applied to one copy of the tenant in the order given, a commit's writes leave what its partitions
//!         had between them. A floating row may have left one for another. So floating rows' deletes come
//!         first, and nothing follows that a partition wrote to a key before it last deleted that.
//! READ-5. What is written to a copied index is given once, from the epoch's first log.
//! READ-6. Its memory does not grow with the number of commits, keys or partitions, nor with a commit's size.
//!         What does not fit is read again, or is kept in the [`Deletions`]. Beyond the bytes that it is
//!         allowed, it holds two reads of a log, and a few words for each run and each page (`merge`).
//! READ-7. What it gives depends on the logs' records alone, not on its memory or on how they are read. So
//!         whoever has counted it can go on after a failure.
//!
//! It does not choose the cut, or know that the logs have every commit up to it. A resolved timestamp shows that.

mod commit;
mod merge;
#[cfg(test)]
mod model;
mod reader;
mod walk;

use std::collections::BTreeMap;
use std::ops::Range;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Layout, PartitionId};
use rookery_transaction::{LogRecord, Timestamp, Write};

pub use commit::{Commit, Piece};
pub use reader::Reader;

/// What a tenant logged under one layout.
#[derive(Clone)]
pub struct Epoch {
    pub layout: Layout,
    /// For each partition, the entries after the start of a range, up to and including its end. They have
    /// every commit of the span, with its runs, and may have others.
    pub entries: Vec<(PartitionId, Range<u64>)>,
}

/// The commits between two cuts. Those that have no timestamp are in every span.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    /// It lies within the first epoch, and counts for no other.
    pub after: Timestamp,
    pub up_to: Timestamp,
}

/// Where a tenant's logs are read.
pub trait Logs: Send {
    type Error: From<kv::Error> + From<MissingRun> + Send;

    /// The records of the first few `entries`, which are not empty. It is asked for most entries twice.
    fn read(
        &mut self,
        partition: PartitionId,
        entries: Range<u64>,
    ) -> BoxFuture<'_, Result<Excerpt, Self::Error>>;
}

/// What some consecutive entries of a log did to the tenant's rows.
pub struct Excerpt {
    /// In the log's order.
    pub records: Vec<LogRecord>,
    /// The index of the last entry, which may have no record.
    pub through: u64,
}

/// A commit publishes a run that its epoch's entries lack.
#[derive(Debug, PartialEq, Eq)]
pub struct MissingRun;

/// For READ-4: the number of the write with which each partition last deleted each floating key, in one commit.
/// Only a commit that is large and has several parts needs it, and then it can be as large.
pub trait Deletions: Send {
    fn put<'a>(
        &'a mut self,
        partition: PartitionId,
        write: &'a Write<'a>,
        number: u64,
    ) -> BoxFuture<'a, kv::Result<()>>;

    /// Of the key that `write` has.
    fn get<'a>(
        &'a mut self,
        partition: PartitionId,
        write: &'a Write<'a>,
    ) -> BoxFuture<'a, kv::Result<Option<u64>>>;

    fn clear(&mut self);
}

/// It will do for a reader of one log, which never uses it.
#[derive(Default)]
pub struct DeletionsInMemory(BTreeMap<(PartitionId, IndexId, Vec<u8>), u64>);

impl Span {
    fn has(self, timestamp: Timestamp) -> bool {
        timestamp == Timestamp::ZERO || self.after < timestamp && timestamp <= self.up_to
    }
}

impl Deletions for DeletionsInMemory {
    fn put(
        &mut self,
        at: PartitionId,
        write: &Write,
        number: u64,
    ) -> BoxFuture<'_, kv::Result<()>> {
        self.0.insert((at, write.index, write.key.to_vec()), number);
        ready(Ok(())).boxed()
    }

    fn get(&mut self, at: PartitionId, write: &Write) -> BoxFuture<'_, kv::Result<Option<u64>>> {
        ready(Ok(self.0.get(&(at, write.index, write.key.to_vec())).copied())).boxed()
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}
