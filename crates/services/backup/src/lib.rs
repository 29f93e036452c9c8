//! Copying a tenant to a [`BackupStore`], and filling a new tenant from there.
//!
//! A backup is a folder of `chunk`s of rows and one `manifest`, which describes them and needs
//! nothing else. The home's leader writes it from one consistent export (`take`). A tenant's backups
//! are a `series`. To restore one, each partition of a new tenant loads what the same partition of the
//! old one had, and then they are given its layout (`restore`). The `archive` has the commits since.
//!
//! K1. The manifest is written once every chunk is durable. A folder without one is no backup, unless a
//!     later file says that it was finished. It is then a damaged one.
//! K2. Nothing is loaded before its checksum has been compared with the manifest's, nor is a manifest
//!     believed before its own has.
//! K3. A backup is removed only for later ones of the same database that are all there, and never while
//!     it is young (`retention`).
//! K4. Every call can be repeated, and the vault is the only record of which backups exist.
//! K5. A `tombstone` is durable before another's backup is removed, and stays until a wider one is. What
//!     is left of a backup under a tombstone is no backup, whatever its writer adds to it later.
//! K6. No chunk is removed from a backup on which a restore has a `hold`.
//! K7. A cluster that may be a copy keeps to a `branch` of its own.
//! K8. The latest backup may be replaced and removed while a folder is being read. Whoever finds one gone
//!     that way reads the folder again, rather than take an older one, or none, for the latest.
//! K9. A cluster believes only what it has written itself under its own names (`signing`).
//!
//! This crate knows nothing of the directory, nor of when a backup is due. Left out: a backup holds
//! all rows, however few have changed.

mod archive;
mod backup_store;
mod branch;
mod chunk;
mod files;
mod former_keys;
mod heritage;
mod hold;
mod manifest;
mod marker;
mod restore;
mod resume;
mod retention;
mod rivals;
mod series;
mod service;
mod set_aside;
mod signing;
mod stalls;
mod stopgap;
mod take;
mod tombstone;
mod verify;

use std::sync::Arc;

use futures::future::BoxFuture;
use rookery_cluster::Cluster;
use rookery_coordinator::Coordinator;
use rookery_layout::PartitionId;
use rookery_runtime::{NodeId, UnixMicros};
use serde::{Deserialize, Serialize};

pub use archive::{
    ArchivePolicy, Forebear, Incoming, Moment, OrderedBy, Origin, Plan, Reach, Reachable, Replay,
    Rest, Shelf,
};
pub use backup_store::{Address, BackupStore, FILE_BYTES_MAX, Listing};
pub use branch::{Branches, Site, Writer};
pub use heritage::Heritage;
pub use hold::Hold;
pub use manifest::Manifest;
pub use restore::Source;
pub use retention::Retention;
pub use series::{Entry, Series, lineage_id};
pub use set_aside::SetAsidePart;
pub use signing::Signing;
pub use stopgap::REWINDING_SUFFIX;
pub use take::{Need, Order, Outcome};
pub use verify::Scrub;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// By a failover or a move. The next try is likely to succeed.
    #[error("it was interrupted: {0}")]
    Interrupted(String),
    /// The vault did not do as it was asked.
    #[error("{0}")]
    BackupStore(String),
    /// No further try will help: the backup is missing, damaged, too new, or too large.
    #[error("{0}")]
    Refused(String),
}

impl From<rookery_kv::Error> for Error {
    fn from(error: rookery_kv::Error) -> Error {
        Error::Interrupted(error.to_string())
    }
}

/// A partition, and every node that may hold a replica of it.
pub type Placed = (PartitionId, Vec<NodeId>);

/// Tells the time that most of the cell's nodes agree on.
pub type Clock = Box<dyn Fn() -> BoxFuture<'static, UnixMicros> + Send + Sync>;

/// One node's part in all backups.
pub struct Backups {
    cluster: Arc<Cluster>,
    coordinator: Arc<Coordinator>,
    backup_store: Arc<dyn BackupStore>,
    site: Site,
    clock: Clock,
    turns: service::Turns,
    archiver: archive::Archiver,
    vouchers: signing::Vouchers,
}
