//! What has become of a partition, for a node that holds a replica which its mirror does not give it.
//!
//! A directory can lose commits, so a row that is missing proves nothing. It records each purge and
//! each retirement for good instead. `disposal.rs` has the rules by which nodes act on that.
//!
//! Those records name partitions. A nonce does not tell tenants apart: a rewind hands it on, and a
//! creation that is repeated with the same key gets it again.

use std::collections::BTreeSet;
use std::sync::Arc;

use rookery_kv::{IndexId, KeyRange};
use rookery_layout::{PartitionId, TenantId, TenantNonce};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::DirectoryLeader;
use super::rows::{Rows, SHARED, SUBJECTS};
use crate::Result;
use crate::node::node_sync::PATIENCE;
use crate::record::{TenantRecord, Version};

/// From a partition to its [`Fate`], if it was purged or retired here.
const ENDED: IndexId = IndexId(SUBJECTS.0 + 80);
/// Formats 5 to 7 have the nonces of purged tenants here. They prove nothing.
#[expect(dead_code, reason = "its id must not be used again")]
const PURGED: IndexId = IndexId(SUBJECTS.0 + 81);
/// Among more, one is taken to be a purge.
const ENDS_READ_MAX: usize = 1024;

/// Where cells differ, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    Unknown,
    /// Its tenant has left it, and goes on.
    Retired,
    Purged,
    /// No record lists it, but its tenant's layout may have rows in it, as when a split's record was lost.
    InUse,
    Listed,
}

/// A partition, and the tenant that a replica of it is bound to.
pub type Stranger = (PartitionId, Option<TenantNonce>);

#[derive(Debug, Serialize, Deserialize)]
pub struct Verdicts {
    /// In the order of the question.
    pub fates: Vec<Fate>,
    /// Later than every change that this directory knows.
    pub as_of: Version,
}

impl DirectoryLeader {
    pub(super) async fn fates(&self, strangers: Vec<Stranger>) -> Result<Verdicts> {
        // P1. Once it has had these locks, each creation has been recorded or has failed for good.
        let mut rows = Rows::locking(&self.leader).await?;
        for &(partition, _) in &strangers {
            rows.has_partition(partition).await?;
        }
        let as_of = Version(rows.draw()?);
        rows.conclude(Ok(())).await?;
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        // The mirror is read first, so a removal that it shows is in the rows.
        let tenants = [mirror.tenants(), mirror.departures()].concat();
        let (mut rows, mut fates) = (Rows::snapshot(&self.leader)?, Vec::new());
        let listed = tenants.iter().flat_map(|it| &it.partitions).map(|it| it.id);
        let listed = BTreeSet::from_iter(listed);
        for (partition, nonce) in strangers {
            fates.push(if listed.contains(&partition) {
                Fate::Listed
            } else {
                self.fate_of_unlisted(&mut rows, (partition, nonce), &tenants).await?
            });
        }
        rows.conclude(Ok(Verdicts { fates, as_of })).await
    }

    async fn fate_of_unlisted(
        &self,
        rows: &mut Rows,
        (partition, nonce): Stranger,
        tenants: &[Arc<TenantRecord>],
    ) -> Result<Fate> {
        if let Some(fate) = rows.get(ENDED, &partition.0.to_be_bytes(), SHARED).await? {
            return Ok(fate);
        }
        let holders = tenants.iter().filter(|it| Some(it.verifier.nonce()) == nonce);
        // Those without a password all have one nonce, and are not all woken for this.
        let name = holders.clone().next().map(|it| it.given_name());
        for tenant in holders.filter(|it| Some(it.given_name()) == name) {
            if !self.has_left(tenant, partition, &OnceCell::new()).await {
                return Ok(Fate::InUse);
            }
        }
        Ok(Fate::Unknown)
    }

    pub(super) async fn was_purged(&self, rows: &mut Rows, tenant: TenantId) -> Result<bool> {
        Ok(rows.get(ENDED, &tenant.0.to_be_bytes(), SHARED).await? == Some(Fate::Purged))
    }

    pub(super) async fn has_purged(&self) -> Result<bool> {
        let mut rows = Rows::snapshot(&self.leader)?;
        let fates: Vec<Fate> = rows.scan(ENDED, KeyRange::ALL, SHARED, Some(ENDS_READ_MAX)).await?;
        Ok(fates.contains(&Fate::Purged) || fates.len() == ENDS_READ_MAX)
    }

    pub(super) async fn record_purge(&self, rows: &mut Rows, record: &TenantRecord) -> Result<()> {
        for partition in &record.partitions {
            self.record_end(rows, partition.id, Fate::Purged).await?;
        }
        Ok(())
    }

    pub(super) async fn record_end(
        &self,
        rows: &mut Rows,
        partition: PartitionId,
        fate: Fate,
    ) -> Result<()> {
        rows.set(ENDED, &partition.0.to_be_bytes(), Some(&fate)).await
    }
}
