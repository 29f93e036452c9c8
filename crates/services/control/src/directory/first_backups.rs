//! Backing a restored or rewound tenant up before it is served.
//!
//! The archive continues only a backup, and that of a large tenant takes hours. No commit of those hours could be restored.
//!
//! FIRST-1. Under a schedule, a tenant that has been filled is served only once it has a backup, unless the place fails.
//!          Nothing is promised of a place that fails, and it must not keep anyone from their rows.
//! FIRST-2. A rewind's is a *stopgap*. It goes once the database has another backup, or its tenant has been purged.

use std::time::Duration;

use rookery_backup::{self as backup, Need, Series};

use super::backup_scheduler::placed;
use super::rows::Rows;
use super::{Archive, DirectoryLeader};
use crate::Result;
use crate::credentials::Inheritance;
use crate::record::TenantRecord;

const STALL_POLL: Duration = Duration::from_secs(1);

impl DirectoryLeader {
    /// FIRST-1.
    pub(super) async fn back_up_before_serving(&self, record: &TenantRecord) -> Result<()> {
        if !self.agent().mirror.read().fleet_settings.archives_logs() {
            return Ok(());
        }
        self.check_sites().await?;
        let archive = Archive::of(&self.agent().mirror.read());
        let Some((period, archive)) = archive.and_then(|it| Some((it.policy.period?, it))) else {
            return Ok(());
        };
        let (backups, partitions) = (&self.directory.backups, placed(record));
        let order = archive.order(record, Need::Within(period));
        let stall = async {
            loop {
                self.cluster().env().sleep(STALL_POLL).await;
                if let Some(reason) = backups.stalls().await.into_values().next() {
                    return backup::Error::BackupStore(reason);
                }
            }
        };
        let failure = tokio::select! {
            biased;
            outcome = backups.back_up(&order, &partitions) => outcome.err(),
            error = stall => Some(error),
        };
        match failure {
            Some(error @ backup::Error::Interrupted(_)) => return Err(error.into()),
            Some(error) => {
                tracing::warn!(tenant = %record.id, %error, "a database is served without a backup")
            }
            None => {}
        }
        Ok(())
    }

    /// FIRST-2, once `record` has been backed up as `series`.
    pub(super) async fn remove_stopgaps(
        &self,
        record: &TenantRecord,
        series: &Series,
    ) -> Result<()> {
        let backups = &self.directory.backups;
        for (tenant, stopgap) in backups.stopgaps(series).await? {
            if record.inherited(Inheritance::History).chain([record.id]).any(|it| it == tenant)
                || self.was_purged(&mut Rows::snapshot(&self.leader)?, tenant).await?
            {
                backups.remove_stopgap(&stopgap).await?;
            }
        }
        Ok(())
    }
}
