//! What a client is told when a statement fails, or has something to remark.

use std::fmt;
use std::ops::{Deref, DerefMut};

use rookery_budget::Stop;
use serde::{Deserialize, Serialize};

use crate::{Abort, AbortCause, ErrorKind, SqlState};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A boxed [`Report`], so that a `Result` is no larger than its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error(Box<(Report, Option<Abort>)>);

impl Error {
    /// Hides a code that a tenant's function chose, so that no node takes it for a conflict or a fault.
    pub fn masked(mut self) -> Error {
        if self.state != SqlState::RAISE_EXCEPTION {
            self.message = format!("{}{}", self.state, self.message);
            (self.state, self.kind) = (SqlState::MASKED, None);
        }
        self
    }

    /// As a handler or the client must see it.
    pub fn unmasked(mut self) -> Error {
        if self.state == SqlState::MASKED
            && let Some(state) = self.message.get(..5).and_then(SqlState::parse)
        {
            self.message.drain(..5);
            self.state = state;
        }
        self
    }
}

/// The fields of PostgreSQL's ErrorResponse and NoticeResponse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// Where in the query text the fault lies, counted in characters from one.
    pub position: Option<u32>,
    /// What was being done, such as which line of a COPY.
    pub context: Option<String>,
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    /// The function that PostgreSQL would have failed in. Drivers tell one error by it.
    pub routine: Option<String>,
    /// One that is not sent. Ask [`Error::kind`].
    #[serde(skip)]
    pub kind: Option<ErrorKind>,
}

macro_rules! builders {
    ($($method:ident sets $field:ident,)*) => {$(
        #[must_use]
        pub fn $method(mut self, $field: impl Into<String>) -> Self {
            self.$field = Some($field.into());
            self
        }
    )*};
}

impl Error {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Error {
        Error(Box::new((
            Report {
                state,
                message: message.into(),
                detail: None,
                hint: None,
                position: None,
                context: None,
                schema: None,
                table: None,
                column: None,
                constraint: None,
                routine: None,
                kind: None,
            },
            None,
        )))
    }

    /// 40001: the transaction was not applied, and may be run again.
    pub fn aborted(cause: AbortCause, message: impl Into<String>) -> Error {
        Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("The transaction might succeed if retried.")
            .with_abort(Abort { cause, other_statement: None })
    }

    #[must_use]
    pub fn with_abort(mut self, abort: Abort) -> Self {
        self.0.1 = Some(abort);
        self
    }

    #[must_use]
    pub fn with_kind(mut self, kind: ErrorKind) -> Self {
        match kind.routine() {
            Some(routine) => self.routine = Some(routine.into()),
            None => self.kind = Some(kind),
        }
        self
    }

    pub fn kind(&self) -> Option<ErrorKind> {
        self.kind.or_else(|| ErrorKind::of_routine(self.routine.as_deref()?))
    }

    pub fn is(&self, kind: ErrorKind) -> bool {
        self.kind() == Some(kind)
    }

    pub fn abort_cause(&self) -> Option<AbortCause> {
        self.0.1.map(|abort| abort.cause)
    }

    pub fn take_abort(&mut self) -> Option<Abort> {
        self.0.1.take()
    }

    /// 0A000, reading "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> Error {
        Error::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{feature} is not supported"))
    }

    /// XX000: our own bug, reported in place of a panic because tenants share the process.
    pub fn internal(message: impl Into<String>) -> Error {
        Error::new(SqlState::INTERNAL_ERROR, message)
    }

    pub fn division_by_zero() -> Error {
        Error::new(SqlState::DIVISION_BY_ZERO, "division by zero")
    }

    pub(crate) fn syntax(state: SqlState, ty: impl fmt::Display, text: &str) -> Error {
        Error::new(state, format!("invalid input syntax for type {ty}: \"{text}\""))
    }

    /// The innermost position is the most precise, so one already set is kept.
    #[must_use]
    pub fn with_position(mut self, position: u32) -> Self {
        self.position.get_or_insert(position);
        self
    }

    builders! {
        with_detail sets detail,
        with_hint sets hint,
        with_context sets context,
        with_schema sets schema,
        with_table sets table,
        with_column sets column,
        with_constraint sets constraint,
        with_routine sets routine,
    }
}

/// The routine names the limit, for the operator's log and metrics.
impl From<Stop> for Error {
    fn from(stop: Stop) -> Error {
        let smaller = "Work on less at a time, and close unused cursors and prepared statements.";
        match stop {
            Stop::Cancelled => Error::new(SqlState::QUERY_CANCELED, "canceling statement"),
            Stop::OutOfMemory { share_bytes } => {
                Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
                    .with_detail(format!(
                        "This database may hold {} MiB of this node's memory just now.",
                        share_bytes >> 20
                    ))
                    .with_hint(smaller)
                    .with_routine("memory_share")
            }
            Stop::Evicted => Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .with_detail("The node is short of memory, and this session held the most.")
                .with_hint(smaller)
                .with_routine("node_memory"),
            Stop::TooLong => {
                let message = "the statement has computed for too long without a pause";
                Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                    .with_hint("Split it into simpler ones.")
                    .with_routine("computation_time")
            }
            Stop::TooDeep => {
                Error::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
                    .with_routine("stack_depth")
            }
        }
    }
}

impl Deref for Error {
    type Target = Report;

    fn deref(&self) -> &Report {
        &self.0.0
    }
}

impl DerefMut for Error {
    fn deref_mut(&mut self) -> &mut Report {
        &mut self.0.0
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for Error {}

/// A remark that does not end the statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub severity: Severity,
    pub report: Report,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Severity {
    Notice,
    Warning,
    // Only RAISE gives these, and so only from format 6 on.
    Info,
    Log,
    Debug,
}

impl Severity {
    pub fn as_str(self) -> &'static str {
        match self {
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
            Severity::Info => "INFO",
            Severity::Log => "LOG",
            Severity::Debug => "DEBUG",
        }
    }
}

impl Notice {
    pub fn new(state: SqlState, message: impl Into<String>) -> Notice {
        Notice { severity: Severity::Notice, report: Error::new(state, message).0.0 }
    }

    pub fn warning(state: SqlState, message: impl Into<String>) -> Notice {
        Notice { severity: Severity::Warning, ..Notice::new(state, message) }
    }

    builders! {
        with_detail sets detail,
        with_hint sets hint,
    }
}

impl Deref for Notice {
    type Target = Report;

    fn deref(&self) -> &Report {
        &self.report
    }
}

impl DerefMut for Notice {
    fn deref_mut(&mut self) -> &mut Report {
        &mut self.report
    }
}
