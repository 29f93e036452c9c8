//! Which errors a transaction may meet, and what each says about its outcome.

use rookery_checker::Failure;

/// What a transaction sets out to do, which limits how it may fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// It only reads, so no conflict may abort it.
    Read,
    /// It writes rows in the same order as its rivals, so PostgreSQL would never deadlock.
    WriteInOrder,
    Write,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Error {
    Told {
        code: String,
        message: String,
    },
    /// The connection broke, or the client stopped waiting.
    Severed,
}

impl Error {
    pub fn is(&self, wanted: &str) -> bool {
        matches!(self, Error::Told { code, .. } if code == wanted)
    }

    pub fn ends_connection(&self) -> bool {
        match self {
            Error::Told { code, .. } => code.starts_with("08") || code.starts_with("57P"),
            Error::Severed => true,
        }
    }

    pub fn outcome(&self, commit_sent: bool) -> Failure {
        if commit_sent && (self.ends_connection() || self.is("40003")) {
            Failure::Unknown
        } else if self.is("RK001") {
            Failure::AlreadyCommitted
        } else {
            Failure::Refused(self.to_string())
        }
    }

    /// The promise that it breaks, if any. `foreseen` are the codes that the data may give rise to.
    pub fn breach(&self, intent: Intent, foreseen: &[&str]) -> Option<&'static str> {
        let Error::Told { code, message } = self else { return None };
        let words = ["could not serialize access", "conflict", "deadlock"];
        let blames_conflict = words.iter().any(|word| message.contains(word));
        match code.as_str() {
            "40001" | "40P01" if intent == Intent::Read && blames_conflict => {
                Some("a conflict aborted a transaction that only reads")
            }
            "40P01" if intent != Intent::Write => Some("PostgreSQL would not have deadlocked"),
            "40001" | "40P01" | "40003" => None,
            code if self.ends_connection() || foreseen.contains(&code) => None,
            _ => Some("no fault may cause this error"),
        }
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Error {
        error.as_db_error().map_or(Error::Severed, |told| Error::Told {
            code: told.code().code().to_owned(),
            message: told.message().to_owned(),
        })
    }
}

impl std::fmt::Display for Error {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Error::Told { code, message } => write!(f, "{code} {message}"),
            Error::Severed => write!(f, "----- the connection was lost"),
        }
    }
}

impl std::error::Error for Error {}

#[cfg(test)]
mod tests {
    use super::Intent::*;
    use super::*;

    fn told(code: &str, message: &str) -> Error {
        Error::Told { code: code.into(), message: message.into() }
    }

    #[test]
    fn errors_outside_the_table_are_breaches() {
        let cases = [
            ("40001", "the leader changed", Read, false),
            ("40001", "a conflict with another transaction", Read, true),
            ("40001", "a conflict with another transaction", WriteInOrder, false),
            ("40P01", "deadlock detected", Write, false),
            ("40P01", "deadlock detected", WriteInOrder, true),
            ("40P01", "deadlock detected", Read, true),
            ("57P01", "shutting down", Read, false),
            ("23505", "duplicate key", Write, false),
            ("23503", "no such parent", Write, true),
            ("42P01", "no such table", Read, true),
            ("XX000", "internal error", Write, true),
        ];
        for (code, message, intent, is_breach) in cases {
            let breach = told(code, message).breach(intent, &["23505"]);
            assert_eq!(breach.is_some(), is_breach, "{code} {message} {intent:?}");
        }
    }

    #[test]
    fn only_a_commit_that_was_sent_can_be_in_doubt() {
        for error in [told("40003", ""), told("08006", ""), told("57P01", ""), Error::Severed] {
            assert_eq!(error.outcome(true), Failure::Unknown);
            assert!(matches!(error.outcome(false), Failure::Refused(_)));
        }
        assert!(matches!(told("40001", "").outcome(true), Failure::Refused(_)));
    }
}
