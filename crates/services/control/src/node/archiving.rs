//! What this node's archiver is told by the control plane: whether to archive, where, and whose each log is.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::BoxFuture;
use rookery_backup::{Address, ArchivePolicy, Placed, Retention, Signing, Writer};
use rookery_layout::PartitionId;

use crate::directory::{self, Archive, ArchiveRequest, Request};
use crate::node::agent::Agent;
use crate::node::node_sync::PATIENCE;

pub struct Archiving {
    agent: Arc<Agent>,
    /// The directory has made sure, since this node started, that the cluster is no copy on its original's branch.
    knows_branch: AtomicBool,
    is_test_bed: bool,
}

impl Archiving {
    pub fn new(agent: Arc<Agent>, is_test_bed: bool) -> Archiving {
        Archiving { agent, knows_branch: AtomicBool::new(false), is_test_bed }
    }

    async fn ask(&self, request: ArchiveRequest) -> crate::Result<()> {
        directory::ask(&self.agent.cluster, &Request::Archive(request), PATIENCE).await
    }
}

impl ArchivePolicy for Archiving {
    fn is_on(&self) -> bool {
        self.agent.mirror.read().fleet_settings.archives_logs()
    }

    fn terms(&self) -> Option<(Address, Retention)> {
        self.agent
            .mirror
            .read()
            .fleet_settings
            .backups
            .as_ref()
            .map(|it| (it.root.clone(), it.retention()))
    }

    fn refresh(&self) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            _ = self.agent.mirror.catch_up(PATIENCE).await;
        })
    }

    fn folder(&self) -> BoxFuture<'_, Option<Address>> {
        Box::pin(async move {
            if !self.knows_branch.load(Relaxed) {
                self.ask(ArchiveRequest::CheckSites).await.ok()?;
                self.agent.mirror.catch_up(PATIENCE).await.ok()?;
                self.knows_branch.store(true, Relaxed);
            }
            Archive::of(&self.agent.mirror.read()).map(|it| it.folder())
        })
    }

    fn branch_folders(&self) -> Vec<Address> {
        let archive = Archive::of(&self.agent.mirror.read());
        archive.map(|it| it.writer.archives(&it.policy.root)).unwrap_or_default()
    }

    fn signing(&self) -> Option<(Signing, Writer)> {
        let state = self.agent.mirror.read();
        Some((state.signing.clone()?, Archive::of(&state)?.writer))
    }

    fn is_test_bed(&self) -> bool {
        self.is_test_bed
    }

    fn home_of(&self, partition: PartitionId) -> Option<(Placed, bool)> {
        let record = self.agent.mirror.read().own.get(&partition)?.clone();
        Some((record.home().placed(), record.partitions.len() > 1))
    }

    fn is_restoring(&self, partition: PartitionId) -> bool {
        self.agent.mirror.read().own.get(&partition).is_some_and(|it| it.is_restoring())
    }

    fn order_backup(&self, partition: PartitionId) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            let Some(record) = self.agent.mirror.read().own.get(&partition).cloned() else {
                return true;
            };
            let (name, id) = (record.name.to_string(), record.id);
            self.ask(ArchiveRequest::MendGap { name, id }).await.is_ok()
        })
    }

    fn stop_tenant(&self, partition: PartitionId) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let record = self.agent.mirror.read().own.get(&partition).cloned();
            if let Some(record) =
                record.filter(|it| !it.lacks_archived_commits() && !it.is_restoring())
            {
                tracing::error!(%partition, "a replica lacks commits that the archive has, so its database is stopped");
                _ = self
                    .ask(ArchiveRequest::Stop { name: record.name.to_string(), id: record.id })
                    .await;
            }
        })
    }
}
