//! Why a transaction could not go on.

use serde::{Deserialize, Serialize};

use crate::QueryId;

pub type Result<T> = std::result::Result<T, Error>;

/// Every one of these but `OutcomeUnknown` means that nothing was applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("deadlock detected")]
    Deadlock {
        /// The cycle is all writers waiting for writers, so PostgreSQL would have met it too.
        among_writers: bool,
        /// The transaction was waiting to write what it had read.
        is_upgrade: bool,
        /// The statement that took the lock for which it waited.
        other_statement: Option<QueryId>,
    },
    /// With the statement to which the transaction gave way.
    #[error("could not serialize access: another transaction changed what this one read")]
    StaleRead(Option<QueryId>),
    #[error("the transaction was lost in a failover")]
    LeaderLost,
    #[error("the transaction was lost when a statement was cancelled at another partition")]
    Interrupted,
    #[error("the database's rows have moved")]
    StaleLayout,
    #[error("the database is overloaded: {0}")]
    Overloaded(String),
    #[error("canceling statement due to lock timeout")]
    LockTimeout,
    #[error("the database has reached its size of {size_bytes} bytes; delete rows or resize it")]
    Full { size_bytes: u64 },
    #[error("{0}")]
    TooLarge(String),
    #[error("a transaction with this idempotency key has already committed")]
    AlreadyCommitted,
    #[error("the transaction is read-only")]
    ReadOnly,
    #[error("this node could not read its disk: {0}")]
    Disk(String),
    #[error("the leader was lost during the commit, so its outcome is not yet known")]
    OutcomeUnknown,
    #[error("{0}")]
    NoRoomToSpill(String),
    #[error(
        "snapshot too old: this database has too many transactions that read old snapshots, or its disk is full"
    )]
    SnapshotTooOld,
    #[error("the statement met a bug in Rookery, and its transaction was rolled back")]
    Panicked,
    #[error("the transaction was rolled back, because another partition's node needed its memory")]
    Evicted,
    /// On a disk, or for the writes of open transactions.
    #[error("{0}")]
    NoRoom(String),
    #[error("a partition of this database belongs to another; tell the operator")]
    WrongTenant,
    /// With the statement that took the lock.
    #[error("could not serialize access: a transaction that must come first has long been idle")]
    IdleHolder(Option<QueryId>),
    /// The leader has handed over, so the same may be asked of its successor.
    #[error("the transaction could not follow its database's leader to another node")]
    LeaderMoved,
    /// Only a search gets it, which can then go on: see [`crate::Transaction::set_plain_read`].
    #[error("could not serialize access: a transaction that must come first has long been idle")]
    SearchHeldUp,
}

impl Error {
    /// Whether the leader that was asked has failed, or has handed over.
    pub fn is_leader_gone(&self) -> bool {
        matches!(self, Error::LeaderLost | Error::LeaderMoved)
    }

    /// Whether running the same transaction again may well succeed.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Error::Deadlock { .. }
                | Error::StaleRead(_)
                | Error::IdleHolder(_)
                | Error::SearchHeldUp
                | Error::LeaderLost
                | Error::LeaderMoved
                | Error::Interrupted
                | Error::StaleLayout
                | Error::Overloaded(_)
        )
    }
}
