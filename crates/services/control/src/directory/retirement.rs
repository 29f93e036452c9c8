//! Destroying the partitions that a tenant has left, once nobody can still be asking them (S3).
//!
//! The wait is counted and not read off a wall clock, which may jump and differs between leaders
//! (R1). The steward sleeps for a while and then adds that to a row, so a new leader loses at most
//! one such interval.

use std::sync::Arc;
use std::time::Duration;

use rookery_kv::IndexId;
use rookery_layout::{Layout, PartitionId};
use tokio::sync::OnceCell;

use super::rows::{Rows, SHARED, SUBJECTS};
use super::{DirectoryLeader, Fate};
use crate::Result;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, TenantRecord};

/// From a retired partition to how long it has been so, at least.
const RETIRED_FOR: IndexId = IndexId(SUBJECTS.0 + 15);

/// Several times as long as a gateway keeps asking.
const RETIREMENT: Duration = Duration::from_secs(120);
const COUNT_INTERVAL: Duration = Duration::from_secs(10);

impl DirectoryLeader {
    /// Counts one interval for the partitions that are retired in `seen`, and disowns those whose
    /// time is up. Their nodes then destroy them.
    pub(super) async fn reap(self, seen: Arc<TenantRecord>) -> Result<()> {
        self.cluster().env().sleep(COUNT_INTERVAL).await;
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(mut record) = rows.tenant(&seen.name).await? else { return Ok(()) };
        let (count, layout) = (record.partitions.len(), OnceCell::new());
        for id in seen.retired() {
            if record.partition_mut(id).is_none() {
                continue;
            }
            let waited = rows.retired_for(id).await? + COUNT_INTERVAL;
            // During a passage, some of its replicas are in a cell that never disowns them (C4).
            if waited < RETIREMENT
                || record.migration.is_some()
                || !self.has_left(&seen, id, &layout).await
            {
                rows.set_retired_for(id, Some(waited)).await?;
            } else {
                record.partitions.retain(|partition| partition.id != id);
                rows.remove_partition(id).await?;
                self.record_end(&mut rows, id, Fate::Retired).await?;
            }
        }
        if record.partitions.len() == count {
            return rows.commit().await;
        }
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// Whether the home still says so. It may have been salvaged since, and have its former layout back.
    pub(super) async fn has_left(
        &self,
        record: &TenantRecord,
        partition: PartitionId,
        layout: &OnceCell<Option<Arc<Layout>>>,
    ) -> bool {
        let (home, hints) = (record.home().id, Vec::from_iter(record.home().holders()));
        let ask = || async {
            Some(self.directory.coordinator.report(home, &hints, PATIENCE).await?.layout)
        };
        let Some(layout) = layout.get_or_init(ask).await else { return false };
        let is_in_use = layout.may_have_rows_in(partition);
        if is_in_use {
            tracing::warn!(%partition, "a partition that is retired or unlisted is in use, and stays until the next split or merge");
        }
        !is_in_use
    }
}

impl Rows {
    pub async fn retired_for(&mut self, partition: PartitionId) -> Result<Duration> {
        let waited = self.get(RETIRED_FOR, &partition.0.to_be_bytes(), SHARED).await?;
        Ok(waited.unwrap_or_default())
    }

    pub async fn set_retired_for(
        &mut self,
        partition: PartitionId,
        waited: Option<Duration>,
    ) -> Result<()> {
        self.set(RETIRED_FOR, &partition.0.to_be_bytes(), waited.as_ref()).await
    }
}
