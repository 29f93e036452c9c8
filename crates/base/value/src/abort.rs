//! Why a transaction was aborted with an error that may be retried.

use serde::{Deserialize, Serialize};

/// It goes with the error as far as the gateway, which counts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Abort {
    pub cause: AbortCause,
    /// The `queryid` of the statement on the other side of a conflict.
    pub other_statement: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AbortCause {
    /// It wanted to write what it had read, and another reader of that was waiting for it.
    UpgradeDeadlock,
    /// Transactions took their locks in different orders.
    OrderDeadlock,
    /// It gave up its read locks, another transaction changed those rows, and then it wrote.
    StaleRead,
    SchemaChange,
    Move,
    Failover,
    Overload,
    /// A statement was cancelled while it ran at another partition.
    Cancellation,
    /// It waited for an idle transaction, at a lock that PostgreSQL does not take.
    IdleTransaction,
}

impl AbortCause {
    pub fn name(self) -> &'static str {
        match self {
            AbortCause::UpgradeDeadlock => "upgrade_deadlock",
            AbortCause::OrderDeadlock => "order_deadlock",
            AbortCause::StaleRead => "stale_read",
            AbortCause::SchemaChange => "schema_change",
            AbortCause::Move => "move",
            AbortCause::Failover => "failover",
            AbortCause::Overload => "overload",
            AbortCause::Cancellation => "cancellation",
            AbortCause::IdleTransaction => "idle_transaction",
        }
    }
}
