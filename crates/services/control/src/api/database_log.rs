//! Who has logged in to a database, who has failed to, and who has changed its schema.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::NodeName;

const EVENTS_DEFAULT: usize = 100;
const EVENTS_MAX: usize = 5000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseLogQuery {
    /// Only events of this kind.
    pub kind: Option<EventKind>,
    /// Only those before this time. Give the oldest event's, to get the page before.
    pub before_unix_micros: Option<i64>,
    /// How many of the latest: 100 unless given, and 5,000 at most.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseLog {
    /// Oldest first, by each node's own clock.
    pub events: Vec<DatabaseEvent>,
    /// The nodes whose events are missing, since they did not answer.
    pub not_heard: Vec<NodeName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseEvent {
    pub unix_micros: i64,
    pub kind: EventKind,
    pub user: String,
    pub address: String,
    /// The application's name, why the login failed, or the statement without its strings.
    pub details: String,
    /// Logins that are alike are counted together for a second.
    pub count: u32,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum EventKind {
    Login,
    FailedLogin,
    Ddl,
}

impl EventKind {
    pub const ALL: [EventKind; 3] = [EventKind::Login, EventKind::FailedLogin, EventKind::Ddl];
}

impl fmt::Display for EventKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl DatabaseLogQuery {
    /// Leaves those of `events` that it asks for, in order.
    pub fn select(&self, events: &mut Vec<DatabaseEvent>) {
        events.retain(|it| self.before_unix_micros.is_none_or(|end| it.unix_micros < end));
        events.sort_by_key(|it| it.unix_micros);
        let wanted = self.limit.unwrap_or(EVENTS_DEFAULT).min(EVENTS_MAX);
        events.drain(..events.len().saturating_sub(wanted));
    }
}
