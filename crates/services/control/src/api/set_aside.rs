//! Replicas that nodes keep in files, since they may hold the last copy of some commits.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetAside {
    pub replicas: Vec<SetAsideReplica>,
    /// The nodes and cells that did not answer.
    pub not_heard: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetAsideReplica {
    /// `NODE/FILE`.
    pub id: String,
    pub bytes: u64,
    /// The name of the database that it was part of, if that is still listed.
    pub database: Option<String>,
    /// That database's id. A replica of the directory has none. It and the next two are unknown if the file has a `flaw`.
    pub database_id: Option<String>,
    pub partition: Option<u64>,
    /// How many partitions the database had.
    pub partitions: Option<usize>,
    /// Why it cannot be read.
    pub flaw: Option<String>,
}

/// Asks for a new database that holds what a replica does.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RestoreSetAside {
    pub name: String,
    /// The replica's `id`. For each other partition of its database, the latest that was set aside is taken.
    pub from: String,
    /// By default as the old database, if that is still listed, and no less than twice its files.
    pub size_bytes: Option<u64>,
    /// By default as the old database, or else 10.
    pub tps: Option<u32>,
    /// Who is to own it.
    pub customer: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RestoredSetAside {
    #[serde(flatten)]
    pub created: super::CreatedDatabase,
    /// It is made from several files, which may be from different moments. So it may show part of a transaction.
    #[serde(default)]
    pub may_be_torn: bool,
}
