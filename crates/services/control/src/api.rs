//! What customers and operators send and get back. The field names are those of the JSON.

mod access;
mod addresses;
mod database_log;
mod set_aside;
mod watching;

use std::collections::BTreeMap;
use std::fmt;

pub use access::*;
pub use addresses::*;
pub use database_log::*;
pub use rookery_layout::Declaration;
pub use rookery_packer::{Bounds, Capacity, Load};
pub use rookery_partitioner::{Crossing, Figures, Rival, Sketch, TableNote};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use set_aside::*;
pub use watching::*;

/// The header that makes a repeated `POST /v1/databases` return the database that it first made.
pub const REQUEST_KEY_HEADER: &str = "idempotency-key";

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreateDatabase {
    pub name: String,
    pub size_bytes: u64,
    pub tps: u32,
    /// Whose tokens will reach it. By default, the caller's.
    pub customer: Option<String>,
}

/// What is left out stays as it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ResizeDatabase {
    pub size_bytes: Option<u64>,
    pub tps: Option<u32>,
}

/// Asks for a partition to be led from a node, which gets a replica first if it has none.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct MovePartition {
    pub partition: u64,
    pub to: NodeName,
}

/// Asks for a database to be moved to another cell, whole.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChangeCell {
    pub cell: u16,
}

/// Asks for a database's rows to be spread over this many partitions. One merges them.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SplitDatabase {
    pub partitions: usize,
    pub by: Cut,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cut {
    /// Every key by its own hash.
    Hash,
    Layout(Declaration),
    /// As the transactions that were traced so far call for.
    Workload,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct StartedSplit {
    #[serde(flatten)]
    pub database: Database,
    /// What the cutter says of the layout, if it made it.
    pub note: Option<String>,
}

/// What has become of a database's latest split or merge.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SplitState {
    pub running: bool,
    /// Why it is being called off, or was. The database then keeps the layout that it had.
    pub cancelled: Option<String>,
}

/// How a database's rows are placed, why, and how well that works.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Explained {
    pub name: String,
    pub partitions: usize,
    pub summary: String,
    pub tables: Vec<TableNote>,
    /// What the cutter expected of the layout, if it made it.
    pub predicted: Option<Figures>,
    /// What else it tried.
    pub rivals: Vec<Rival>,
    /// Of the transactions that have committed since the last row was in place.
    pub measured_cross_partition_share: Option<f64>,
    pub measured_transactions: u64,
    /// From the latest of the trace.
    pub crossings: Vec<Crossing>,
    /// A small part of it, without keys.
    pub graph: Sketch,
    pub aborts: Vec<Aborts>,
    #[serde(default)]
    pub waits: Vec<Waits>,
}

/// Waits for one kind of lock, at each partition since its present leader began.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Waits {
    /// `lock`, `update_lock`, `serial_unknown`, `serial_tables`, `serial_key`, `serial_slot`, `snapshot` or `move`.
    pub kind: String,
    pub count: u64,
    pub micros: u64,
}

/// Transactions that failed with 40001 or 40P01, for one reason and at one statement. They are
/// counted as `pg_stat_statements` is: in the nodes' memory, and until that is reset.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Aborts {
    /// `upgrade_deadlock`, `order_deadlock`, `stale_read`, `schema_change`, `move`, `failover`,
    /// `overload`, `cancellation` or `idle_transaction`. If some nodes did not answer, so that their
    /// clients are left out, a list ends with `not_heard`, whose count is zero.
    pub cause: String,
    pub count: u64,
    /// The one that failed, without its constants. There is none for a commit at Sync, or once
    /// too many kinds have failed.
    pub statement: Option<String>,
    /// The one that it conflicted with.
    pub other_statement: Option<String>,
}

impl Aborts {
    pub const NOT_HEARD: &str = "not_heard";
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct OrderBackup {
    /// Copy it even if it has not changed since its latest backup.
    #[serde(default)]
    pub force: bool,
}

/// Asks for a new database that holds what a backup does. By default it has the old one's size and rate.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RestoreDatabase {
    pub name: String,
    /// `DATABASE` for its latest backup, `DATABASE/BACKUP`, or the whole address of either.
    pub from: String,
    pub size_bytes: Option<u64>,
    pub tps: Option<u32>,
    /// Who is to own it. A customer's token makes it that customer's.
    pub customer: Option<String>,
}

/// The same, or one that holds what the old database did at a moment.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RestoreDatabaseAt {
    pub name: String,
    /// `DATABASE`, `DATABASE/BACKUP`, or the whole address of either.
    pub from: String,
    /// A time such as `2031-04-01T07:30:00Z`, or `latest` for all that is archived. Without it, a backup alone is restored.
    pub at: Option<String>,
    /// If it was split and has no clean cut near that time, let its leaders' clocks order its commits. If those
    /// differed, a commit may then come without an earlier one.
    #[serde(default)]
    pub by_clocks: bool,
    pub size_bytes: Option<u64>,
    pub tps: Option<u32>,
    /// Who is to own it. A customer's token makes it that customer's.
    pub customer: Option<String>,
}

/// Asks for the databases, tokens and quotas of a cluster that was lost, a few databases with each call.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RestoreFleet {
    /// The place that it was backed up to, or the address of its archive there.
    pub from: String,
    /// The last database in the previous answer.
    pub after: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FleetRestore {
    /// How many databases the cluster had.
    pub count: usize,
    /// The next few, in order of name. There are none once all have been ordered.
    pub databases: Vec<OrderedRestore>,
    /// In the first answer: about when that cluster last used the place, if that shows. It has no later commits.
    pub used_until_unix_seconds: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct OrderedRestore {
    pub name: String,
    /// Why it cannot be restored.
    pub failure: Option<String>,
}

/// Asks for a database to be as it was, at the same URL.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RewindDatabase {
    /// A time such as `2031-04-01T07:30:00Z`, or `latest` for all that is archived.
    pub to: String,
    /// If it was split and has no clean cut near that time, let its leaders' clocks order its commits. If those
    /// differed, a commit may then come without an earlier one.
    #[serde(default)]
    pub by_clocks: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Backup {
    pub name: String,
    /// What to restore from, on any cluster.
    pub address: String,
    /// These three are unknown if it has a `flaw`.
    pub unix_seconds: Option<i64>,
    pub used_bytes: Option<u64>,
    pub stored_bytes: Option<u64>,
    /// Why it would be refused. Its rows' checksums are compared only when it is restored.
    pub flaw: Option<String>,
}

/// What is left out stays as it is. At first that is a backup a day, and seven kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BackupSchedule {
    /// A directory that every node sees, or `s3://BUCKET/PREFIX`.
    pub to: Option<String>,
    /// Zero means only on demand.
    pub every_seconds: Option<u64>,
    /// How many of each database's backups stay.
    pub keep: Option<u32>,
    /// Whether `keep` also removes the backups from before all nodes were moved, copied or rebooted. Say so
    /// only if no other cluster, such as this one's original, needs them. It is null if that never happened.
    pub adopted: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FleetBackups {
    #[serde(flatten)]
    pub schedule: BackupSchedule,
    /// The databases whose restore or latest backup has failed.
    pub failing: Vec<Database>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FleetFormat {
    /// The version of all that is stored and sent.
    pub in_force: u8,
    pub nodes: Vec<NodeFormat>,
}

/// Both are unknown of a node that does not answer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NodeFormat {
    pub node: NodeName,
    /// The newest format that its build reads.
    pub reads: Option<u8>,
    /// No build that cannot read this one will start on its disk.
    pub requires: Option<u8>,
}

/// What the directory knows of a database.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Database {
    pub name: String,
    /// No other has it, not even a later one of this name. It is what `If-Match` takes.
    #[serde(default)]
    pub id: String,
    /// `None` if only operators reach it.
    pub customer: Option<String>,
    pub size_bytes: u64,
    pub tps: u32,
    pub moves_running: u64,
    pub moves_done: u64,
    /// A backup that was asked for is not yet durable.
    pub backing_up: bool,
    /// It is not served until this is false, which it never will be if there is a `failure`.
    pub restoring: bool,
    /// Why its restore failed, or else its latest backup.
    pub failure: Option<String>,
}

/// The error of a partial restore of a fleet that is to be asked for again.
pub const STILL_READING: &str =
    "the backups are still being read, to see which are sound; try again";
/// The failure of a database that a restore of a fleet brings back all the same.
pub const END_UNCHECKED: &str = "the archive is an earlier release's, and cannot show whether it has lost \
    its last files, or was left for another place";

/// A database that has been dropped, and can be brought back.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DroppedDatabase {
    #[serde(flatten)]
    pub database: Database,
    pub held_bytes: u64,
    pub dropped_unix_seconds: i64,
    /// It is purged soon after this. That is later if the cluster is down meanwhile.
    pub expires_unix_seconds: i64,
    /// False, unless a node of an earlier release leads its cell, and would purge it early to make room.
    pub surplus: bool,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
pub struct DropQuery {
    /// Erase it now, even if it has been dropped already. That needs its `id` in `If-Match`.
    #[serde(default)]
    pub purge: bool,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
pub struct BackupsQuery {
    /// List instead those from before its rewinds, from which earlier moments are restored.
    #[serde(default)]
    pub earlier: bool,
}

/// The answer to a drop or a purge.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Dropped {
    #[serde(flatten)]
    pub database: Database,
    /// After a purge, a sentence for each directory that may still have its rows, and that an operator must see to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remains: Vec<String>,
    /// The same for the nodes that may still have some of it, and will erase that by themselves.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pending: Vec<String>,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
pub struct Consent {
    /// Go on though commits, or parts of them, may be lost. Without it such a call gets 409, which says why.
    #[serde(default)]
    pub accept_loss: bool,
}

impl Consent {
    pub const GIVEN: Consent = Consent { accept_loss: true };
    pub const WITHHELD: Consent = Consent { accept_loss: false };
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
pub struct RestoreFleetQuery {
    /// Restore each database to its last whole moment, even if the archive shows that it had later commits.
    #[serde(default)]
    pub partial: bool,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
pub struct DroppedQuery {
    /// Only those that had this name.
    pub name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreatedDatabase {
    /// The only time that the password is told.
    pub url: String,
    /// The same for an application's pool, with the further hosts and the deadlines that each driver can use.
    #[serde(default)]
    pub urls: BTreeMap<Driver, String>,
    #[serde(flatten)]
    pub database: Database,
}

/// One that can do more with a URL of its own.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Driver {
    /// The drivers that are built on it, and tokio-postgres.
    Libpq,
    Jdbc,
    Pgx,
    Asyncpg,
}

impl Driver {
    pub const ALL: [Driver; 4] = [Driver::Libpq, Driver::Jdbc, Driver::Pgx, Driver::Asyncpg];
}

/// A database and what its partitions say. Its counts only grow.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseDetail {
    #[serde(flatten)]
    pub database: Database,
    /// An operator has shut its clients out.
    pub suspended: bool,
    pub retire_connections: RetirePolicy,
    /// The cell that is responsible for it. Its replicas may still be on their way there.
    pub cell: u16,
    pub used_bytes: u64,
    pub partitions: Vec<PartitionDetail>,
    pub committed: u64,
    pub committed_cross_partition: u64,
    pub committed_cross_node: u64,
    pub lookups_fanned_out: u64,
    pub lock_waits: u64,
    pub lock_wait_micros: u64,
    /// The latest of those, by kind. Unlike the other counts, these start again with a new leader.
    #[serde(default)]
    pub waits: Vec<Waits>,
    /// How far a split has come, in rows looked at.
    pub split_rows_done: u64,
    pub split_rows: u64,
}

/// What becomes of a connection that stays behind when its database's leader moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum RetirePolicy {
    /// It is retired if its pool absorbs that, or if its node has become too slow.
    #[default]
    Auto,
    /// It stays.
    Off,
    /// It is retired in any case, though the application may see SQLSTATE 57P01 for it.
    Always,
}

impl RetirePolicy {
    pub fn named(name: &str) -> Option<RetirePolicy> {
        match name {
            "auto" => Some(RetirePolicy::Auto),
            "off" => Some(RetirePolicy::Off),
            "always" => Some(RetirePolicy::Always),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChangeConnections {
    pub retire: RetirePolicy,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PartitionDetail {
    pub id: u64,
    pub leader: NodeName,
    pub replicas: Vec<NodeName>,
    pub bytes: u64,
    /// What its present leader has sent to new replicas, which shows how far a move has come.
    pub copied_bytes: u64,
    /// The transactions that ran here. The first partition takes over the count of any that leave.
    pub committed: u64,
    /// Of those under its present leader, the ones whose clients were connected to that node.
    pub entered_at_leader: u64,
    /// The others, each statement of which cost another round trip.
    pub entered_elsewhere: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FleetStatus {
    /// What to do, if partitions wait for nodes that may never answer.
    pub advice: Option<String>,
    /// What the nodes have found that may have cost data, though they serve.
    #[serde(default)]
    pub alerts: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    /// Their directories did not answer. Of these, only some nodes may be listed, `draining` may be out
    /// of date, and nothing is known of a node that does not answer.
    pub cells_not_heard: Vec<u16>,
    /// The listed nodes that may hold a replica or have a client. The others can be switched off.
    pub nodes_in_use: usize,
    /// How many should run, the spare included. Start nodes that are `off` until so many do.
    #[serde(default)]
    pub nodes_wanted: usize,
    /// Each cell, and its part of those.
    #[serde(default)]
    pub nodes_wanted_by_cell: Vec<(u16, usize)>,
    /// The sum over the nodes.
    pub tenants_over_limit: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Verify {
    /// As in the last answer, to go on from there. Any other partition is compared from its first row.
    #[serde(default)]
    pub begun: Vec<u64>,
}

/// A call compares replicas for a few seconds. Repeat it with `begun` until it is `done`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Verification {
    pub done: bool,
    pub begun: Vec<u64>,
    /// About how much of one replica this call has compared.
    pub bytes: u64,
    /// What has held it up.
    pub waiting_for: Option<String>,
    /// Until it is done, these include what earlier checks found.
    pub differences: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NodeStatus {
    pub id: NodeName,
    /// It runs and has caught up, so the next node may safely go.
    pub up: bool,
    /// Its process does, whether or not it has caught up.
    pub answers: bool,
    pub zone: Option<String>,
    /// `None` until it has joined one.
    pub cell: Option<u16>,
    pub replicas: usize,
    /// It is known to hold no replica: it says so itself, or the directory does.
    pub is_empty: bool,
    pub leaders: usize,
    /// Its clients' connections.
    pub sessions: u64,
    /// How many it has ended since it started, so that their pools would connect to the leader.
    pub sessions_retired: u64,
    /// The commits of whole databases that its clients have made since then, and that it led.
    pub entered_at_leader: u64,
    /// Those that it forwarded.
    pub entered_elsewhere: u64,
    pub draining: bool,
    #[serde(default)]
    pub power: Power,
    pub holds_directory: bool,
    /// Why it is not up.
    pub waiting_for: Option<String>,
    /// `None` if the directory has not measured it, or does not answer.
    pub load: Option<NodeLoad>,
}

/// Whether a node's machine should run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Power {
    #[default]
    Needed,
    /// It is not needed, and still has replicas or sessions.
    Emptying,
    /// It holds nothing, has no session, and can be killed at once.
    MayStop,
    /// It holds nothing, and does not answer.
    Off,
}

/// What the autopilot has measured of a node. It is of the last few seconds, unless it says otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct NodeLoad {
    /// And so runs the autopilot, whose decisions are in its log.
    pub leads_directory: bool,
    /// Why leaders are kept off it.
    pub slow: Option<String>,
    /// Its tenants are over the limit, and its own delays are a large part of why.
    pub strained: bool,
    /// The share of its cores that is in use, by anything on the machine.
    pub utilization: f32,
    /// The cores that its own process uses.
    pub own_cores: f32,
    pub stolen_share: f32,
    /// How many of its threads were waiting for a processor, on average.
    pub waiting_threads: f32,
    /// The share of its cores that its replicas' profiles add up to.
    pub demand: f32,
    /// Always one, since `demand` is priced at what it would add to a full node.
    pub slope: f32,
    /// The mean of its peers' probes, with the wait for one of its threads.
    pub round_trip_ms: Option<f32>,
    /// The median write of its log.
    pub flush_ms: Option<f32>,
    /// The p99 of a transaction of four round trips that waits for no lock and no client.
    pub service_p99_ms: Option<f32>,
    /// The partitions that it leads and that committed anything in the last half minute or so.
    pub tenants_active: usize,
    /// Those of them whose p99 was over 50 ms, for whatever reason.
    pub tenants_over_limit: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Autopilot {
    pub on: bool,
    /// The latest, oldest first.
    pub decisions: Vec<Decision>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SwitchAutopilot {
    pub on: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Decision {
    pub unix_seconds: i64,
    pub action: String,
    pub reason: String,
}

/// What a database has been measured to use.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseProfile {
    /// The autopilot leaves it as an operator has put it.
    pub held: bool,
    /// Those that have been measured.
    pub partitions: Vec<PartitionProfile>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PartitionProfile {
    pub id: u64,
    pub leader: Option<String>,
    pub stored_bytes: u64,
    pub working_set_bytes: u64,
    /// The reads that went to the disk, since the directory last changed its leader.
    pub cache_misses: u64,
    /// Over the last few seconds.
    pub now: Load,
    /// Over the last day.
    pub peak: Load,
}

/// What the autopilot would do next.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FleetPlan {
    pub autopilot: bool,
    /// Until then it relieves nodes, and empties none.
    pub calm_in_seconds: u64,
    pub nodes_in_use: usize,
    pub nodes_planned: usize,
    /// How many would then have to run, the spare included.
    pub nodes_min: usize,
    /// Counts of nodes to hold that against.
    pub bounds: Bounds,
    /// How many different sets of nodes would hold a partition.
    pub copysets: usize,
    /// What the moves are for, and why each node that runs is kept.
    pub reasons: Vec<String>,
    pub nodes: Vec<NodePlan>,
    pub moves_planned: usize,
    /// The first of them.
    pub moves: Vec<PlannedMove>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct NodePlan {
    pub node: String,
    pub replicas: usize,
    pub planned_replicas: usize,
    pub fullness: Fullness,
    pub planned_fullness: Fullness,
    pub log_bytes_per_second: f32,
    /// How much log it is expected to take within the limit.
    pub knee_bytes_per_second: Option<f64>,
    /// `None` while it is down, being drained, or yet to be measured.
    pub capacity: Option<Capacity>,
}

/// Now or in the coming hours. At one, its tenants would begin to wait too long.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Fullness {
    pub cpu: f32,
    pub disk_writes: f32,
    pub cache: f32,
    pub storage: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PlannedMove {
    /// `None` for the directory.
    pub database: Option<String>,
    pub partition: u64,
    /// The leader comes first.
    pub from: Vec<String>,
    pub to: Vec<String>,
    pub bytes: u64,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Forgotten {
    pub node: NodeName,
    pub told: Vec<NodeName>,
    /// These go on waiting for the node until they too are told.
    pub not_told: Vec<NodeName>,
    pub risk: String,
    /// The databases that may have lost commits by this.
    pub at_risk: Vec<String>,
    /// Those of them that may be split, and so may have lost only a part of a transaction.
    #[serde(default)]
    pub may_be_torn: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Failure {
    pub error: String,
}

/// What operators call a machine. The nodes of a local cluster are numbers, in JSON too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
pub enum NodeName {
    Index(u32),
    Host(String),
}

impl From<&str> for NodeName {
    fn from(name: &str) -> NodeName {
        match name.parse::<u32>() {
            Ok(index) if index.to_string() == name => NodeName::Index(index),
            _ => NodeName::Host(name.to_owned()),
        }
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            NodeName::Index(index) => index.fmt(f),
            NodeName::Host(host) => host.fmt(f),
        }
    }
}
