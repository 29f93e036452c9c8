//! Calling off a split, on an operator's word, because a node is running out of room, or because it cannot end.
//!
//! CANCEL-1. A cancellation is only recorded here. The steward then has the tenant's home abandon the
//!           move, and keeps the partitions of whichever layout the home says is in force. So one
//!           that comes after the handover changes nothing.
//! CANCEL-2. The autopilot leaves the tenant alone afterwards, as after any order, or it would try again.

use rookery_kv::IndexId;
use rookery_layout::TenantId;

use super::DirectoryLeader;
use super::rows::{Rows, SHARED, SUBJECTS};
use crate::api::SplitState;
use crate::record::{Change, Provenance, TenantRecord};
use crate::{Error, Result};

/// From a tenant whose latest split was called off to the reason.
const CANCELLATIONS: IndexId = IndexId(SUBJECTS.0 + 40);
/// From a tenant that is splitting to the [`Provenance`] of the scheme that it has meanwhile.
const FORMER_PROVENANCES: IndexId = IndexId(SUBJECTS.0 + 41);

impl DirectoryLeader {
    /// `order` is the one that is meant, if it matters.
    pub(super) async fn cancel_split(
        &self,
        name: &str,
        id: TenantId,
        order: Option<u64>,
        reason: &str,
    ) -> Result<TenantRecord> {
        let (mut rows, mut record) = self.lock_tenant(name, |it| it.id == id).await?;
        if !record.splitting || order.is_some_and(|it| it != record.schemes_ordered) {
            let refusal = format!("database {name:?} is not being split or merged");
            return rows.conclude(Err(Error::Refused(refusal))).await;
        }
        tracing::warn!(tenant = %id, "a split is called off: {reason}");
        record.ordered_at = self.cluster().env().wall_clock(); // CANCEL-2
        rows.set_cancellation(id, Some(reason)).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        Ok(record)
    }

    pub(super) async fn split_state(&self, id: TenantId) -> Result<SplitState> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let (running, cancelled) = (rows.target(id).await?.is_some(), rows.cancellation(id).await?);
        rows.conclude(Ok(SplitState { running, cancelled })).await
    }
}

impl Rows {
    pub async fn cancellation(&mut self, tenant: TenantId) -> Result<Option<String>> {
        self.get(CANCELLATIONS, &tenant.0.to_be_bytes(), SHARED).await
    }

    pub async fn set_cancellation(&mut self, tenant: TenantId, reason: Option<&str>) -> Result<()> {
        self.set(CANCELLATIONS, &tenant.0.to_be_bytes(), reason.as_ref()).await
    }

    /// Keeps the tenant's provenance aside, in case the split that replaces it is called off.
    pub async fn save_provenance(&mut self, tenant: TenantId) -> Result<()> {
        let present = self.provenance(tenant).await?;
        self.set(FORMER_PROVENANCES, &tenant.0.to_be_bytes(), present.as_ref()).await
    }

    pub async fn take_saved_provenance(&mut self, tenant: TenantId) -> Result<Option<Provenance>> {
        self.take(FORMER_PROVENANCES, &tenant.0.to_be_bytes()).await
    }
}
