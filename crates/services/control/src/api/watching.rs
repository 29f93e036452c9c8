//! What the console draws, and what a host bills by.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Bounds, Database, Fullness, NodeName};

/// One cell at a glance. It is at most a few seconds old, and asking wakes no database.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Overview {
    pub databases: usize,
    /// Those that committed anything in the last few seconds.
    pub databases_active: usize,
    /// Those of them that kept to their rates, and still had a p99 of more than 50 ms.
    pub databases_slow: usize,
    /// Those that have used nine tenths of their sizes.
    pub databases_nearly_full: usize,
    /// Those whose restore or latest backup has failed.
    pub databases_failing: usize,
    pub declared_bytes: u64,
    pub declared_tps: u64,
    pub used_bytes: u64,
    /// Counts of nodes to hold the number in use against.
    pub bounds: Option<Bounds>,
    /// Those that are up, are not being drained, and have been measured.
    pub nodes: Vec<NodePacking>,
    pub moves_running: usize,
    /// The first of them.
    pub moves: Vec<RunningMove>,
    /// Of all databases together, over the last ten minutes.
    pub history: Vec<Period>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NodePacking {
    pub node: String,
    /// In cores.
    pub cpu: Filling,
    /// In bytes, against the cache.
    pub working_set: Filling,
    /// In bytes a second, against the knee of the disk.
    pub log: Filling,
    pub fullness: Fullness,
    /// What it is short of and cannot be relieved of, since no other node has room.
    pub shortage: Option<String>,
}

/// Who uses one resource of one node.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Filling {
    pub limit: f32,
    /// Over the last few seconds.
    pub now: f32,
    /// What the autopilot reckons with, from the last day.
    pub peak: f32,
    /// The greatest parts of `now`, greatest first.
    pub largest: Vec<Portion>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Portion {
    pub database: String,
    pub amount: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RunningMove {
    pub database: String,
    /// `None` if it is rows that move, from partition to partition, and then no node is named.
    pub partition: Option<u64>,
    pub from: Vec<String>,
    pub to: Vec<String>,
    pub leader: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Period {
    /// When it ended.
    pub unix_seconds: i64,
    /// `None` if nothing was committed.
    pub traffic: Option<Traffic>,
}

/// Committed transactions, each timed at its leader from its first statement to its commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Traffic {
    pub tps: f32,
    pub p50_seconds: f32,
    pub p99_seconds: f32,
    pub cross_partition_share: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Search {
    /// Any part of a database's name or of its customer's, in either case.
    #[serde(default)]
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Found {
    pub count: usize,
    /// The first hundred: an exact match, then the busiest, then by name.
    pub databases: Vec<Glance>,
    /// Their databases are missing.
    pub cells_not_heard: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct SearchAnswer {
    #[serde(flatten)]
    pub found: Found,
    /// The ids of those that are suspended.
    pub suspended: Vec<String>,
    /// The ids of those whose `traffic` is not known, since their directory has a new leader.
    pub unmeasured: Vec<String>,
}

/// A database as it was last measured.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Glance {
    pub database: Database,
    /// Whom its clients log in as.
    pub user: String,
    pub partitions: usize,
    pub used_bytes: u64,
    /// Over the last few seconds.
    pub traffic: Option<Traffic>,
}

/// What a database has done, for as long as the directory has been led from its present node.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Activity {
    pub now: Glance,
    /// Its URL, but for the password.
    pub url: String,
    /// The last ten minutes, oldest first.
    pub minutes: Vec<Period>,
    /// The last day, oldest first.
    pub day: Vec<Period>,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct ActivityAnswer {
    #[serde(flatten)]
    pub activity: Activity,
    pub suspended: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Billing {
    /// In UTC, such as 2031-04. By default the present one, so far.
    pub month: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UsageReport {
    pub month: String,
    /// All that existed during the month, oldest first.
    pub databases: Vec<DatabaseUsage>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseUsage {
    pub name: String,
    /// A name can be used again after a drop, and this cannot.
    pub id: u64,
    pub customer: Option<String>,
    pub dropped: bool,
    pub usage: Usage,
}

/// Nothing is ever counted twice. A crash can leave its last half minute uncounted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Usage {
    /// Committed ones, those that only read too.
    pub transactions: u64,
    /// That its own transactions wrote, before replication.
    pub log_bytes: u64,
    /// For which its statements held a thread.
    pub cpu_seconds: f64,
    pub used_byte_hours: f64,
    /// Of the size that it asked for.
    pub size_byte_hours: f64,
    /// Of the rate that it asked for.
    pub tps_hours: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseSessions {
    /// Those whose transactions are oldest come first.
    pub sessions: Vec<DatabaseSession>,
    /// False if a node of the database's cell, or all of another cell, did not answer in time.
    pub complete: bool,
    pub suspended: bool,
}

/// What `pg_stat_activity` shows of one connection.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseSession {
    pub pid: i32,
    /// The one that its client is connected to. Only operators are told.
    pub node: Option<NodeName>,
    pub client_address: String,
    pub application_name: String,
    pub state: String,
    /// The start of the one that is running, or else of the last.
    pub query: String,
    /// While it waits for a lock: the sessions in its way, with zero for Rookery's own work.
    pub blocked_by: Option<Vec<i32>>,
    /// How long it has been connected, in its transaction, and in its state.
    pub session_seconds: f64,
    pub transaction_seconds: Option<f64>,
    pub state_seconds: f64,
}
