//! Seeing that a database is counted again after its customer has made it smaller.
//!
//! Commits go on until their nodes hear of the new size. The node that took the call counts once they
//! have, but it may crash first. So the former size stays on record until somebody has counted, and the steward counts too.

use std::sync::Arc;

use rookery_kv::{IndexId, KeyRange};
use rookery_layout::TenantId;
use serde::{Deserialize, Serialize};

use super::DirectoryLeader;
use super::reconciler::Task;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::calls::{CHANGE_PATIENCE, REPORT_PATIENCE, announce_size};
use crate::record::{Change, TenantRecord};
use crate::{Error, Result};

/// From a tenant to its [`Shrinking`].
const SHRINKINGS: IndexId = IndexId(SUBJECTS.0 + 70);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Shrinking {
    name: Arc<str>,
    id: TenantId,
    former_bytes: u64,
    /// Tells it from an earlier one, whose count may be out of date.
    number: u64,
}

impl Rows {
    async fn shrinking(&mut self, tenant: TenantId) -> Result<Option<Shrinking>> {
        self.get(SHRINKINGS, &tenant.0.to_be_bytes(), EXCLUSIVE).await
    }

    async fn end_shrinking(&mut self, tenant: TenantId) -> Result<()> {
        self.set::<Shrinking>(SHRINKINGS, &tenant.0.to_be_bytes(), None).await
    }

    pub(super) async fn is_shrinking(&mut self, tenant: TenantId) -> Result<bool> {
        Ok(self.shrinking(tenant).await?.is_some())
    }

    /// Before `record` is given a new size. An operator may give it any.
    pub(super) async fn note_new_size(
        &mut self,
        record: &TenantRecord,
        size_bytes: u64,
        is_by_customer: bool,
    ) -> Result<()> {
        let (name, id) = (record.name.clone(), record.id);
        let former_bytes =
            self.shrinking(id).await?.map_or(record.quota.size_bytes, |it| it.former_bytes);
        if !is_by_customer || size_bytes >= former_bytes {
            return self.end_shrinking(id).await;
        }
        let shrinking = Shrinking { name, id, former_bytes, number: self.draw()? };
        self.set(SHRINKINGS, &id.0.to_be_bytes(), Some(&shrinking)).await
    }
}

impl DirectoryLeader {
    /// Says whether the tenant still has that size.
    pub(super) async fn keep_size(
        &self,
        name: &str,
        id: TenantId,
        size_bytes: u64,
    ) -> Result<bool> {
        let mut rows = Rows::locking(&self.leader).await?;
        let record = rows.record(name).await?;
        if record.is_none_or(|it| it.id != id || it.quota.size_bytes != size_bytes) {
            return rows.conclude(Ok(false)).await;
        }
        rows.end_shrinking(id).await?;
        rows.commit().await.map(|()| true)
    }

    /// Says whether there are any.
    pub(super) async fn launch_recounts(&self) -> Result<bool> {
        let all: Vec<Shrinking> =
            Rows::snapshot(&self.leader)?.scan(SHRINKINGS, KeyRange::ALL, SHARED, None).await?;
        for shrinking in &all {
            self.launch(Task::Recount(shrinking.id), self.clone().recount(shrinking.clone())).await;
        }
        Ok(!all.is_empty())
    }

    async fn recount(self, shrinking: Shrinking) -> Result<()> {
        let (agent, coordinator) = (self.agent(), &self.directory.coordinator);
        agent.mirror.catch_up(CHANGE_PATIENCE).await?;
        let seen = agent.mirror.tenant(&shrinking.name).filter(|it| it.id == shrinking.id);
        let has_outgrown = match seen {
            Some(seen) => {
                announce_size(agent, coordinator, &seen).await?;
                self.count_bytes(&seen).await? > seen.quota.size_bytes
            }
            None => false,
        };
        let mut rows = Rows::locking(&self.leader).await?;
        let record = rows.record(&shrinking.name).await?.filter(|it| it.id == shrinking.id);
        if rows.shrinking(shrinking.id).await?.as_ref() != Some(&shrinking) {
            return Ok(());
        }
        rows.end_shrinking(shrinking.id).await?;
        let Some(mut record) = record.filter(|_| has_outgrown) else { return rows.commit().await };
        record.quota.size_bytes = shrinking.former_bytes;
        self.book(&mut rows, &record).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        tracing::info!(name = &*record.name, "a database outgrew its new size, and keeps the old");
        // No count follows this one.
        _ = announce_size(agent, coordinator, &record).await;
        Ok(())
    }

    async fn count_bytes(&self, record: &TenantRecord) -> Result<u64> {
        let (home, coordinator) = (record.home(), &self.directory.coordinator);
        let hints = Vec::from_iter(home.holders());
        let report = coordinator.report(home.id, &hints, REPORT_PATIENCE).await;
        let counted = report.and_then(|report| {
            report.partitions.into_iter().map(|(_, seen)| Some(seen?.1.counted_bytes)).sum()
        });
        counted.ok_or_else(|| Error::Unavailable("a partition has no leader".into()))
    }
}
