//! What code may ask of an error besides its SQLSTATE. Its message is for people alone.

/// An error that Rookery acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The step was ended only so that it queues at its leader's successor, or behind a fence. That is no
    /// failure, however often it happens.
    Requeue,
    /// The step failed only because its gateway had not promised to send it once.
    SendOnce,
    /// The session's advisory locks are not at this leader.
    LocksLost,
    /// The session's password was retired, or its database suspended.
    LoginWithdrawn,
    /// A prepared statement's columns are no longer those that were described.
    ChangeOfShape,
    /// A search has waited long for an idle writer, and may read around it.
    SearchHeldUp,
    /// It comes of how Rookery runs a statement, and not of what that says. PostgreSQL would have
    /// raised none, so no handler may act on it.
    Uncatchable,
    /// The tenant's other statements hold its share of memory for now.
    ShortOfMemory,
    /// The catalog has changed under the statement.
    SchemaOvertaken,
    /// DDL has used up the ids that it reserved.
    OutOfIds,
    StatementTimeout,
}

/// A kind is sent to another node as its error's routine. The rest are acted on where they arise.
const ROUTINES: [(ErrorKind, &str); 7] = [
    (ErrorKind::Requeue, "requeue"),
    (ErrorKind::SendOnce, "send_once"),
    (ErrorKind::LocksLost, "advisory_locks_lost"),
    (ErrorKind::LoginWithdrawn, "CheckLogin"),
    (ErrorKind::ChangeOfShape, "RevalidateCachedQuery"),
    (ErrorKind::SearchHeldUp, "search_held_up"),
    (ErrorKind::Uncatchable, "execution_limit"),
];

impl ErrorKind {
    pub(crate) fn routine(self) -> Option<&'static str> {
        ROUTINES.iter().find(|it| it.0 == self).map(|it| it.1)
    }

    pub(crate) fn of_routine(routine: &str) -> Option<ErrorKind> {
        ROUTINES.iter().find(|it| it.1 == routine).map(|it| it.0)
    }
}
