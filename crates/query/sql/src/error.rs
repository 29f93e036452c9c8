//! The SQLSTATE of each way in which a transaction can fail beneath SQL.

use rookery_kv as kv;
use rookery_memory::Shortage;
use rookery_value::{Abort, AbortCause, Error, ErrorKind, Result, SqlState};

const DEPENDENCIES: &str =
    "could not serialize access due to read/write dependencies among transactions";

pub fn kv_error(error: kv::Error) -> Error {
    use AbortCause::*;
    let state = match &error {
        &kv::Error::Deadlock { among_writers, is_upgrade, other_statement } => {
            let cause = if is_upgrade { UpgradeDeadlock } else { OrderDeadlock };
            let mut reported = conflict(cause, DEPENDENCIES, other_statement);
            if among_writers {
                (reported.state, reported.message) =
                    (SqlState::DEADLOCK_DETECTED, error.to_string());
            }
            return reported;
        }
        &kv::Error::StaleRead(other) => return conflict(StaleRead, &error.to_string(), other),
        &kv::Error::IdleHolder(other) => {
            return conflict(IdleTransaction, &error.to_string(), other);
        }
        kv::Error::SearchHeldUp => {
            return conflict(IdleTransaction, &error.to_string(), None)
                .with_kind(ErrorKind::SearchHeldUp);
        }
        kv::Error::LeaderLost => return Error::aborted(Failover, error.to_string()),
        kv::Error::Interrupted => return Error::aborted(Cancellation, error.to_string()),
        kv::Error::StaleLayout | kv::Error::LeaderMoved => {
            return Error::aborted(Move, error.to_string());
        }
        // The routine names the limit, for the operator.
        kv::Error::Overloaded(_) => {
            return Error::aborted(Overload, error.to_string()).with_routine("overloaded");
        }
        kv::Error::LockTimeout => SqlState::LOCK_NOT_AVAILABLE,
        kv::Error::Full { .. } | kv::Error::NoRoom(_) => SqlState::DISK_FULL,
        kv::Error::NoRoomToSpill(_) => {
            return Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, error.to_string())
                .with_hint("Sort, group or join fewer rows at a time, or resize the database.");
        }
        kv::Error::SnapshotTooOld => {
            return Error::new(SqlState::INSUFFICIENT_RESOURCES, error.to_string())
                .with_hint("End the transactions that are idle, and begin this one again.");
        }
        kv::Error::TooLarge(_) => SqlState::PROGRAM_LIMIT_EXCEEDED,
        kv::Error::AlreadyCommitted => SqlState::ALREADY_COMMITTED,
        kv::Error::ReadOnly => {
            return Error::new(SqlState::READ_ONLY_SQL_TRANSACTION, error.to_string())
                .with_kind(ErrorKind::Uncatchable);
        }
        kv::Error::Panicked => SqlState::INTERNAL_ERROR,
        kv::Error::Evicted => SqlState::OUT_OF_MEMORY,
        kv::Error::WrongTenant => SqlState::INTERNAL_ERROR,
        kv::Error::Disk(_) => SqlState::IO_ERROR,
        kv::Error::OutcomeUnknown => SqlState::STATEMENT_COMPLETION_UNKNOWN,
    };
    Error::new(state, error.to_string())
}

/// For a call that only reads, where it is no row of the client's that is too large.
pub(crate) fn read_error(error: kv::Error) -> Error {
    match error {
        kv::Error::TooLarge(_) => kv_error(error).with_kind(ErrorKind::Uncatchable),
        _ => kv_error(error),
    }
}

fn conflict(cause: AbortCause, message: &str, other: Option<kv::QueryId>) -> Error {
    Error::aborted(cause, message)
        .with_abort(Abort { cause, other_statement: other.map(|it| it.0) })
}

pub fn memory_error(shortage: Shortage) -> Error {
    match shortage {
        Shortage::ForNow => kv_error(kv::Error::Overloaded(
            "its statements are using all of its share of the node's memory".into(),
        ))
        .with_kind(ErrorKind::ShortOfMemory),
        Shortage::ForGood { bytes_max } => Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(format!("A statement may hold {} MiB of rows.", bytes_max >> 20))
            .with_hint("Sort, group or join fewer rows at a time, or add an index."),
    }
}

pub(crate) trait KvResult<T> {
    /// Turns the store's error into the client's.
    fn sql(self) -> Result<T>;
}

impl<T> KvResult<T> for kv::Result<T> {
    fn sql(self) -> Result<T> {
        self.map_err(kv_error)
    }
}
