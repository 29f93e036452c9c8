//! Noticing that a cell may be a copy, before it writes to the place for backups (`backup/src/branch.rs`).
//!
//! Each directory records the sites of its nodes. While one of them is still at a recorded site, the cell
//! is the one that made the record. Otherwise the root begins a new branch, and only then is the record replaced.

use std::collections::BTreeSet;

use rookery_backup::{Branches, Site};
use rookery_runtime::NodeId;

use super::rows::{EXCLUSIVE, Rows, Single};
use super::{ArchiveRequest, DirectoryLeader, Request};
use crate::Result;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, Subject};

/// The term in which the sites were last recorded, and the nodes that were linked then.
pub type Checked = tokio::sync::Mutex<(u64, Vec<NodeId>)>;

impl DirectoryLeader {
    /// Returns once the last branch in the mirror is this cluster's alone.
    pub(super) async fn check_sites(&self) -> Result<()> {
        let mut checked = self.directory.sites_checked.lock().await;
        // A node changes its site only while it is away.
        let linked = self.cluster().network().linked().into_iter().map(|node| node.id);
        let present = (self.leader.term(), Vec::from_iter(linked));
        if *checked == present {
            return Ok(());
        }
        let sites = self.directory.backups.sites().await;
        let mut rows = Rows::snapshot(&self.leader)?;
        let recorded: Option<BTreeSet<u64>> = rows.single(Single::Sites).await?;
        drop(rows);
        if !Site::have_stayed(&sites, recorded.as_ref()) {
            let begin =
                Request::Archive(ArchiveRequest::BeginBranch(self.directory.backups.site()));
            self.agent().ask_directory::<()>(self.agent().root(), &begin, PATIENCE).await?;
            if !self.is_root() {
                self.report_to_root().await?;
            }
        }
        let found = BTreeSet::from_iter(sites.iter().map(|site| site.fingerprint));
        if recorded.is_none_or(|recorded| !recorded.is_superset(&found)) {
            let mut rows = Rows::locking(&self.leader).await?;
            rows.replace_single(Single::Sites, |_| found).await?;
            rows.commit().await?;
        }
        self.agent().mirror.catch_up(PATIENCE).await.map(|()| *checked = present)
    }

    pub(super) async fn begin_branch(&self, at: Site) -> Result<()> {
        tracing::warn!(
            "no node is where it last ran, so this may be a copy of a cluster, and the backups that \
             were taken until now will stay; see `rookery fleet backups`"
        );
        self.amend_branches(|branches| branches.begin(at)).await
    }

    /// At the root.
    pub(super) async fn amend_branches(&self, amend: impl FnOnce(&mut Branches)) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let mut branches = match rows.latest(&Subject::Branches, EXCLUSIVE).await? {
            Some(Change::Branches(branches)) => branches,
            _ => Branches::default(),
        };
        amend(&mut branches);
        rows.publish(&self.directory.feed, Change::Branches(branches)).await
    }
}
