//! What the lock table is told about a statement, before the statement asks for any lock.

use serde::{Deserialize, Serialize};

/// The `queryid` of `pg_stat_statements`: the same for statements that differ only in constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryId(pub i64);

/// It holds until the next statement's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// To name in the error of a transaction that conflicts with this one.
    pub statement: Option<QueryId>,
}
