//! The archive of a tenant that is dropped, rewound or purged.
//!
//! ENDED-1. While its leaders are still there, they are asked to archive its last commits, and to record
//!          that there are no more. A place that is away holds a purge up only briefly.
//! ENDED-2. The archive is removed once the purge is older than the retention of backups, by the cell's
//!          time. Only the purge's own row says so: a tenant that the directory lacks proves nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_kv::{IndexId, KeyRange};
use rookery_layout::TenantId;
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use super::rows::{Rows, SHARED, SUBJECTS};
use super::{Archive, DirectoryLeader};
use crate::Result;
use crate::record::TenantRecord;

/// Each [`PurgedArchive`], the oldest first. From format 7 on.
const PURGED_ARCHIVES: IndexId = IndexId(SUBJECTS.0 + 77);

/// By then a tenant's nodes have heard that it is dropped.
const DROP_SPREAD: Duration = Duration::from_millis(500);
const PURGE_DELAY_MAX: Duration = Duration::from_secs(3);
const CONCLUSION_POLL: Duration = Duration::from_millis(20);
const REMOVAL_INTERVAL: Duration = Duration::from_secs(60);
const REMOVALS_AT_ONCE_MAX: usize = 1024;
/// By then the tenant's last files have been sorted into its folder, even those of a node that failed.
const RETENTION_MIN: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
struct PurgedArchive {
    purged_at: UnixMicros,
    tenant: TenantId,
    database: String,
}

impl PurgedArchive {
    fn key(&self) -> Vec<u8> {
        [self.purged_at.0.to_be_bytes(), self.tenant.0.to_be_bytes()].concat()
    }
}

/// The tenants whose archives this node is concluding.
pub type Conclusions = Arc<Mutex<BTreeSet<TenantId>>>;

impl DirectoryLeader {
    /// ENDED-1, for a tenant that is being dropped.
    pub(super) fn conclude_archive(&self, record: &TenantRecord) {
        self.conclude_archive_after(DROP_SPREAD, record);
    }

    fn conclude_archive_after(&self, pause: Duration, record: &TenantRecord) {
        if !record.can_be_backed_up() || !self.agent().mirror.read().fleet_settings.archives_logs()
        {
            return;
        }
        let (backups, running) =
            (self.directory.backups.clone(), self.directory.conclusions.clone());
        let (id, home, pause) =
            (record.id, record.home().placed(), self.cluster().env().sleep(pause));
        running.lock().insert(id);
        self.cluster().env().spawn(async move {
            pause.await;
            if let Err(error) = backups.conclude_archive(&home).await {
                tracing::info!(%error, "a dropped database's archive ends at its last commit");
            }
            running.lock().remove(&id);
        });
    }

    /// ENDED-1, before a purge takes any lock.
    pub(super) async fn await_last_commits(&self, name: &str, id: TenantId) {
        if let Some(live) = self.agent().mirror.tenant(name).filter(|it| it.id == id) {
            self.conclude_archive_after(Duration::ZERO, &live);
        }
        let env = self.cluster().env();
        let deadline = env.now() + PURGE_DELAY_MAX;
        while self.directory.conclusions.lock().contains(&id) && env.now() < deadline {
            env.sleep(CONCLUSION_POLL).await;
        }
    }

    /// ENDED-2, in the transaction that purges the tenant.
    pub(super) async fn note_purged_archive(
        &self,
        rows: &mut Rows,
        record: &TenantRecord,
    ) -> Result<()> {
        let has_place = self.agent().mirror.read().fleet_settings.backups.is_some();
        if !has_place {
            return Ok(());
        }
        let (purged_at, database) = (self.agent().cell_time().await, record.given_name().into());
        let purged = PurgedArchive { purged_at, tenant: record.id, database };
        rows.set(PURGED_ARCHIVES, &purged.key(), Some(&purged)).await
    }

    /// Runs until the term ends.
    pub(super) async fn remove_archives_when_due(&self) {
        let controller = self.on_own_authority();
        loop {
            self.cluster().env().sleep(REMOVAL_INTERVAL).await;
            if let Err(error) = Box::pin(controller.remove_expired_archives()).await {
                tracing::warn!(%error, "the archives of purged databases stay for now");
            }
        }
    }

    async fn remove_expired_archives(&self) -> Result<()> {
        let archive = || Archive::of(&self.agent().mirror.read());
        if archive().is_none() {
            return Ok(());
        }
        self.check_sites().await?; // BRANCH-1
        let Some(archive) = archive() else { return Ok(()) };
        let retention = archive.policy.retention().age.max(RETENTION_MIN);
        let expired_by = self.agent().cell_time().await - retention;
        let mut rows = Rows::snapshot(&self.leader)?;
        let oldest =
            rows.scan(PURGED_ARCHIVES, KeyRange::ALL, SHARED, Some(REMOVALS_AT_ONCE_MAX)).await;
        let oldest: Vec<PurgedArchive> = rows.conclude(oldest).await?;
        for purged in &oldest[..oldest.partition_point(|it| it.purged_at <= expired_by)] {
            let series = archive.series_of(&purged.database, purged.tenant);
            if self.directory.backups.remove_archive(&series).await? {
                let mut rows = Rows::locking(&self.leader).await?;
                rows.set::<PurgedArchive>(PURGED_ARCHIVES, &purged.key(), None).await?;
                rows.commit().await?;
            }
        }
        Ok(())
    }
}
