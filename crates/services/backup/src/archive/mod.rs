//! The archive of the log, from which a tenant is restored to any moment after one of its backups.
//!
//! Every node uploads what its replicas have applied, in one `file` for all tenants (`upload`). Later it
//! sorts those files by tenant (`sorting`). A restore reads a tenant's `index`, chooses a backup and
//! a cut (`plan`), and lays the commits up to there over that backup (`replay`).
//!
//! ```text
//! ROOT/archive.5f3a9c1e/incoming/TIME-NODE-HASH-HEAD.log          a few seconds of one node
//! ROOT/archive.5f3a9c1e/t12/PARTITION-AFTER-LAST-HASH-HEAD.log    a few minutes of one partition
//! ROOT/archive.5f3a9c1e/directory/CELL-VERSION                    which tenants and customers there are
//! ```
//!
//! ARCHIVE-1. It holds what commits did to a tenant's rows, and nothing of how a move carried them.
//! ARCHIVE-2. A replica keeps its log, and a leader stays, until that is archived, within a bound. Any replica may
//!            archive what it has applied, so none has to wake, and the same entries may be there several times.
//! ARCHIVE-3. A file's name holds its checksum, so none is ever overwritten with anything else.
//! ARCHIVE-4. A cut is used only with proof that the archive has every commit up to it. For a split
//!            tenant that is a `resolved` timestamp. The time of day only chooses among cuts (R1, `timing`).
//!            A split tenant's moment is one of its `clean_cuts`, or is refused.
//! ARCHIVE-5. Each branch of a cluster has an archive of its own, which continues only that branch's backups.
//! ARCHIVE-6. A partition's last commits are followed by a *mark* in a later file. So the archive itself shows
//!            whether it has lost them, or has long lacked a cut for them. `latest` is then refused (`reach`).
//! ARCHIVE-7. What a node has yet to archive is only in its memory and its log. So the directory keeps holding each
//!            tenant's reach against its logs, and mends what is short.

mod attestation;
mod authorship;
mod beginnings;
mod bodies;
mod clean_cuts;
mod deletions;
mod departure;
mod directory;
mod file;
mod index;
mod interval;
mod plan;
mod reach;
mod reader;
mod replay;
mod resolved;
mod sorting;
mod succession;
mod timing;
mod upload;
mod witness;

use futures::future::BoxFuture;
use rookery_layout::{PartitionId, TenantId};

pub use attestation::Rest;
pub use directory::Shelf;
pub(crate) use directory::is_small_file;
pub(crate) use file::is_log_name;
pub use index::Incoming;
pub(crate) use plan::archive_of;
pub use plan::{Moment, OrderedBy, Plan, Reachable, Replay};
pub use reach::{Origin, Reach};
pub(crate) use resolved::{Cut, LogStart, Request};
pub use succession::Forebear;
pub(crate) use upload::Archiver;

use crate::{Address, Placed, Retention, Signing, Writer};

/// So many requests of one task are at the backup store at once.
pub(crate) const REQUESTS_AT_ONCE: usize = 16;
/// No database has a dot in its name.
const PREFIX: &str = "archive.";
const DAMAGED: &str = "damaged";
const STRANGERS: &str = "strangers";
pub(crate) const INCOMING: &str = "incoming";

/// What the archive needs of the control plane.
pub trait ArchivePolicy: Send + Sync + 'static {
    /// Whether logs are to be archived, as far as this node has heard.
    fn is_on(&self) -> bool;

    /// Where backups go, and how long they stay.
    fn terms(&self) -> Option<(Address, Retention)>;

    /// Returns once this node has heard the latest, or cannot.
    fn refresh(&self) -> BoxFuture<'_, ()>;

    /// `None` until this node knows which branch is its cluster's.
    fn folder(&self) -> BoxFuture<'_, Option<Address>>;

    /// The archives of its cluster's branches, the latest last.
    fn branch_folders(&self) -> Vec<Address>;

    /// `None` before format 16.
    fn signing(&self) -> Option<(Signing, Writer)>;

    /// Whether the operator has said that this node runs on a copy of another cluster's disk (WITNESS-4).
    fn is_test_bed(&self) -> bool;

    /// For a partition that this node holds: its tenant's home, and whether the tenant has others.
    fn home_of(&self, partition: PartitionId) -> Option<(Placed, bool)>;

    fn is_restoring(&self, partition: PartitionId) -> bool;

    /// Has the partition's tenant backed up, since its archive has a gap. Says whether that is recorded.
    fn order_backup(&self, partition: PartitionId) -> BoxFuture<'_, bool>;

    /// Has the partition's tenant stopped, since it lacks commits that the archive has (WITNESS-2).
    fn stop_tenant(&self, partition: PartitionId) -> BoxFuture<'_, ()>;
}

impl Writer {
    /// Where it archives its logs (ARCHIVE-5).
    pub fn archive(&self, root: &Address) -> Address {
        folder_of(root, self.cluster, self.branches.last())
    }

    /// Whether it has written that archive, on any branch and in any place, or a copy of it has.
    pub fn is_cluster_of(&self, archive: &Address) -> bool {
        archive.name().starts_with(&format!("{PREFIX}{:08x}", self.cluster))
    }

    /// Whether that is the archive of one of its branches, in any place.
    pub(crate) fn has_archive(&self, archive: &Address) -> bool {
        let branch =
            archive.name().split('.').nth(2).and_then(|it| u32::from_str_radix(it, 16).ok());
        self.branches.rank(branch).is_some()
            && archive.parent().is_some_and(|it| folder_of(&it, self.cluster, branch) == *archive)
    }

    /// Those of all its branches, the latest last.
    pub fn archives(&self, root: &Address) -> Vec<Address> {
        self.branches.all().map(|it| folder_of(root, self.cluster, it)).collect()
    }
}

pub(crate) fn folder_of(root: &Address, cluster: u32, branch: Option<u32>) -> Address {
    let branch = branch.map(|id| format!(".{id:08x}"));
    root.join(&format!("{PREFIX}{cluster:08x}{}", branch.unwrap_or_default()))
}

pub(crate) fn tenant_folder(archive: &Address, tenant: TenantId) -> Address {
    archive.join(&tenant.to_string())
}
