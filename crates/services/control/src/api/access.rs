//! Tokens, passwords and the audit log.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::NodeName;

/// The answer to a change that the root records, and every other cell then copies.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Propagated<T> {
    #[serde(flatten)]
    pub outcome: T,
    /// These cells have yet to hear of the change, and copy it when they next reach the root. If the
    /// root's own cell is forgotten first, or has been already, the change may be lost.
    #[serde(default)]
    pub cells_not_told: Vec<u16>,
}

impl<T> Propagated<T> {
    pub(crate) fn with<U>(self, outcome: U) -> Propagated<U> {
        Propagated { outcome, cells_not_told: self.cells_not_told }
    }
}

impl<T> std::ops::Deref for Propagated<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.outcome
    }
}

/// A customer needs to say nothing, and gets another token like its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct IssueToken {
    /// It will reach only this customer's databases.
    pub customer: Option<String>,
    /// It will reach everything.
    pub operator: bool,
    /// It will change nothing: for Prometheus, or for a screen on the wall.
    pub read_only: bool,
    /// A note of what it is for.
    pub label: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Token {
    pub id: String,
    /// `None` for an operator's.
    pub customer: Option<String>,
    pub read_only: bool,
    pub label: String,
    pub issued_unix_seconds: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct IssuedToken {
    /// The only time that it is told.
    pub token: String,
    #[serde(flatten)]
    pub about: Token,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AuditQuery {
    /// Only the entries that contain this, such as a name, an address or a token's id.
    pub matching: Option<String>,
    /// Whether calls that only read are wanted too.
    #[serde(default)]
    pub reads: bool,
    /// How many of the latest: 100 unless given, and 10,000 at most.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct AuditLog {
    /// Oldest first, by each node's own clock.
    pub entries: Vec<AuditEntry>,
    /// The nodes whose entries are missing, since they did not answer.
    pub not_heard: Vec<NodeName>,
}

/// One call, as the node that took it saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AuditEntry {
    pub unix_micros: i64,
    pub node: String,
    pub address: String,
    /// Its id, if it was a valid one.
    pub token: Option<String>,
    pub customer: Option<String>,
    pub method: String,
    pub path: String,
    /// The names and figures in its body.
    pub details: String,
    /// `None` for a change that was begun, and whose end was not seen.
    pub status: Option<u16>,
}

/// Sums over a customer's databases, of what was declared and not of what is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Totals {
    pub databases: u64,
    pub size_bytes: u64,
    pub tps: u64,
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Totals>>(totals: I) -> Totals {
        totals.fold(Totals::default(), |sum, it| Totals {
            databases: sum.databases + it.databases,
            size_bytes: sum.size_bytes.saturating_add(it.size_bytes),
            tps: sum.tps + it.tps,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CustomerQuota {
    /// `None` for the quota of every customer that has none of its own.
    pub customer: Option<String>,
    pub limit: Totals,
    pub used: Totals,
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct SetQuota {
    /// Left out, every customer that has no quota of its own.
    pub customer: Option<String>,
    pub databases: Option<u64>,
    pub size_bytes: Option<u64>,
    pub tps: Option<u64>,
}
