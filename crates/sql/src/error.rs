//! The SQLSTATE of each way in which a transaction can fail beneath SQL.

use rookery_kv as kv;
use rookery_memory::Shortage;
use rookery_value::{Error, Result, SqlState};

pub fn kv_error(error: kv::Error) -> Error {
    let state = match &error {
        kv::Error::Deadlock { among_writers: true } => SqlState::DEADLOCK_DETECTED,
        kv::Error::Deadlock { among_writers: false } => {
            let message = "could not serialize access due to read/write dependencies among \
                           transactions";
            return retry(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        kv::Error::StaleRead
        | kv::Error::LeaderLost
        | kv::Error::Interrupted
        | kv::Error::StaleLayout
        | kv::Error::Overloaded(_) => SqlState::SERIALIZATION_FAILURE,
        kv::Error::LockTimeout => SqlState::LOCK_NOT_AVAILABLE,
        kv::Error::Full { .. } => SqlState::DISK_FULL,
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
        kv::Error::ReadOnly => SqlState::READ_ONLY_SQL_TRANSACTION,
        kv::Error::Disk(_) => SqlState::IO_ERROR,
        kv::Error::OutcomeUnknown => SqlState::STATEMENT_COMPLETION_UNKNOWN,
    };
    let mut reported = Error::new(state, error.to_string());
    // The routine names the limit, for the operator.
    reported.routine = matches!(error, kv::Error::Overloaded(_)).then(|| "overloaded".to_owned());
    if error.is_retryable() { retry(reported) } else { reported }
}

pub fn memory_error(shortage: Shortage) -> Error {
    match shortage {
        Shortage::ForNow => kv_error(kv::Error::Overloaded(
            "its statements are using all of its share of the node's memory".into(),
        )),
        Shortage::ForGood { bytes_max } => Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(format!("A statement may hold {} MiB of rows.", bytes_max >> 20))
            .with_hint("Sort, group or join fewer rows at a time, or add an index."),
    }
}

fn retry(error: Error) -> Error {
    error.with_hint("The transaction might succeed if retried.")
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
