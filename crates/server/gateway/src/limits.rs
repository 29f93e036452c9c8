//! Which errors are limits. Every error passes here on its way to a client, so none is missed.

use rookery_value::{Error, SqlState};

use crate::Gateway;

impl Gateway {
    pub(crate) fn note_error(&self, database: &str, error: &Error) {
        if let Some(limit) = limit(error) {
            rookery_budget::uncharged(|| self.strikes.note(database, limit));
        }
    }
}

/// A limit that has a name of its own gives it as the error's routine.
fn limit(error: &Error) -> Option<&str> {
    let general = match error.state {
        SqlState::SERIALIZATION_FAILURE => return error.routine.as_deref(),
        SqlState::DISK_FULL => "size",
        SqlState::OUT_OF_MEMORY => "memory",
        SqlState::TOO_MANY_CONNECTIONS => "connections",
        SqlState::STATEMENT_TOO_COMPLEX => "statement_complexity",
        _ if error.state.as_str().starts_with("53") => "resources",
        _ if error.state.as_str().starts_with("54") => "program_limit",
        _ => return None,
    };
    Some(error.routine.as_deref().unwrap_or(general))
}
