//! What [`Control`](crate::Control) offers to customers and operators, on any node.
//!
//! A call checks its arguments, and then asks whoever knows: the mirror, the directory's leader, the
//! nodes' agents or the tenant's own partitions. It keeps nothing, so after a crash it is simply made
//! again somewhere else. Nothing here knows of HTTP.

mod aborts;
mod access;
mod addresses;
mod audit;
mod backups;
mod connections;
mod database_log;
mod databases;
mod dropped;
mod fleet_restore;
mod former_states;
mod layouts;
mod metrics;
mod moments;
mod moves;
mod nodes;
mod passwords;
mod quotas;
mod sessions;
mod set_aside;
mod suspension;
mod upgrade;
mod urls;
mod verification;
mod watching;

use std::time::Duration;

pub use access::{Bearer, CHECK_PATIENCE, Scope};
pub use databases::{NAME_BYTES_MAX, summary};
pub use layouts::consult_cutter;
pub use metrics::Gauge;
pub use quotas::QuotaCheck;
pub use verification::CHECK_INTERVAL;

/// How long a change waits for the directory: several elections.
pub const CHANGE_PATIENCE: Duration = Duration::from_secs(15);
/// How long a report waits for what it can do without: one election.
pub const REPORT_PATIENCE: Duration = Duration::from_secs(3);
