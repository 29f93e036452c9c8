//! What a statement can learn of the database's other sessions, and do to them. How they are found
//! is the business of whoever implements [`Sessions`].

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_kv::{Access, IndexId};
use rookery_runtime::UnixMicros;
use rookery_value::Result;
use serde::{Deserialize, Serialize};

use crate::advisory;
use crate::catalog::Oid;

/// All the sessions of one database, but for those that cannot be reached.
pub trait Sessions {
    /// The same for a whole statement, so that the views can be joined.
    fn activity(&mut self) -> BoxFuture<'_, Result<Arc<Activity>>>;

    fn statements(&mut self) -> BoxFuture<'_, Result<Arc<[StatementStatistics]>>>;

    fn reset_statements(&mut self) -> BoxFuture<'_, Result<()>>;

    /// Notes that an index is searched, or that a table is read without one.
    fn count_scan(&mut self, relation: Oid);

    /// How often all sessions have done so.
    fn scans(&mut self, relation: Oid) -> BoxFuture<'_, Result<u64>>;

    /// Says whether the database has such a session.
    fn interrupt(&mut self, pid: i32, how: Interruption) -> BoxFuture<'_, Result<bool>>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interruption {
    Cancel,
    Terminate,
}

pub struct Activity {
    pub sessions: Vec<SessionStatus>,
    pub locks: Vec<Lock>,
    /// By the process id of the session that waits.
    pub waits: BTreeMap<i32, LockWait>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionStatus {
    pub pid: i32,
    pub client_address: IpAddr,
    /// Unless the owner has logged in, a NUL and the role's oid follow, since the fields of this message are fixed.
    pub application_name: String,
    pub state: SessionState,
    /// The start of the one that is running, or else of the last.
    pub query: String,
    pub session_start: UnixMicros,
    pub transaction_start: Option<UnixMicros>,
    pub query_start: Option<UnixMicros>,
    pub state_change: UnixMicros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    Active,
    Idle,
    IdleInTransaction,
    IdleInFailedTransaction,
}

/// One lock in an index of [`Lock::KEYED`], or one that stands for many in any other.
pub struct Lock {
    /// `None` for Rookery's own work, and for a transaction whose session has already gone on.
    pub pid: Option<i32>,
    pub index: IndexId,
    pub key: Option<Vec<u8>>,
    pub access: Access,
    /// `None` if it is held.
    pub awaited_since: Option<UnixMicros>,
}

pub struct LockWait {
    pub index: IndexId,
    /// Process ids, with zero for a holder that is no session.
    pub blockers: BTreeSet<i32>,
}

/// Of the successful runs of statements that differ only in their constants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementStatistics {
    pub id: i64,
    pub query: String,
    pub calls: u64,
    pub rows: u64,
    pub total_nanos: u64,
    pub min_nanos: u64,
    pub max_nanos: u64,
    pub sum_of_squared_nanos: f64,
}

impl SessionState {
    pub fn name(self) -> &'static str {
        match self {
            SessionState::Active => "active",
            SessionState::Idle => "idle",
            SessionState::IdleInTransaction => "idle in transaction",
            SessionState::IdleInFailedTransaction => "idle in transaction (aborted)",
        }
    }
}

impl Lock {
    /// Their keys are not rows, but advisory locks and whole tables.
    pub const KEYED: [IndexId; 2] = [advisory::LOCKS, IndexId::CATALOG];
}

impl StatementStatistics {
    /// Takes in other runs of the same statement.
    pub fn add(&mut self, other: &StatementStatistics) {
        self.calls += other.calls;
        self.rows = self.rows.saturating_add(other.rows);
        self.total_nanos = self.total_nanos.saturating_add(other.total_nanos);
        self.min_nanos = self.min_nanos.min(other.min_nanos);
        self.max_nanos = self.max_nanos.max(other.max_nanos);
        self.sum_of_squared_nanos += other.sum_of_squared_nanos;
    }
}

impl SessionStatus {
    pub fn set_names(&mut self, application: &str, login: Option<&str>) {
        application.clone_into(&mut self.application_name);
        self.application_name.extend(login.into_iter().flat_map(|oid| ["\0", oid]));
    }

    pub fn application(&self) -> &str {
        self.application_name.split('\0').next().unwrap_or_default()
    }

    pub fn role(&self) -> Oid {
        let oid = self.application_name.split_once('\0').and_then(|it| it.1.parse().ok());
        oid.map_or(crate::catalog::Roles::OWNER, Oid)
    }
}
