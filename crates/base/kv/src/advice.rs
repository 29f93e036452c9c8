//! What the lock table is told about a statement, before the statement asks for any lock.
//!
//! Most of it is a prediction. A wrong one can cost a wait or an abort, and never an answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::IndexId;

/// The `queryid` of `pg_stat_statements`: the same for statements that differ only in constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryId(pub i64);

/// It holds until the next statement's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// To name in the error of a transaction that conflicts with this one.
    pub statement: Option<QueryId>,
    /// It is a query that neither writes nor locks rows, so it may read around an unfinished writer.
    pub is_plain_read: bool,
    /// Unless this is zero the transaction is expected to write, which it may be unable to once it has
    /// given way. So it waits this long for a writer, and is waited for as long.
    pub patience: Duration,
    /// The session's. It then goes on without a lock that it would only have taken on this advice.
    pub lock_timeout: Option<Duration>,
    pub upgrades: [Option<Upgrade>; 8],
    /// Nothing says what it will write, so it may be anything that it reads. It is not kept waiting
    /// long for that.
    pub is_guess: bool,
    /// It would be a guess, but for what was learned while its transaction waited for the serial lock.
    pub was_guess: bool,
    /// How long the statement has waited for the serial lock.
    pub queued: Duration,
}

/// Where the statement reads in this index, its transaction is expected to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Upgrade {
    pub index: IndexId,
    /// It will add a row there, and not change one that it has read.
    pub inserts: bool,
}
