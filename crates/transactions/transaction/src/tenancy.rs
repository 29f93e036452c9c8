//! A partition knows whose it is, and begins no transaction for anybody else.
//!
//! It is bound to its tenant once, before anything is in it. One that was made in format 1 never was,
//! and never can be: its id is of a kind that its directory no longer draws.

use std::sync::Arc;

use rookery_kv::{self as kv, IndexId};
use rookery_layout::{Account, PartitionId, TenantNonce};
use rookery_multiraft::index_at_rest;
use rookery_storage::{Log, Store};

use crate::Leader;
use crate::commit::outcome::decode;
use crate::reading::read::Reader;

/// The row with the empty key is the [`TenantNonce`].
pub(crate) const TENANT: IndexId = IndexId(13);

/// Whose a replica is, read from the disk without waking it.
pub fn tenant_at_rest(
    partition: PartitionId,
    log: &dyn Log,
    store: &dyn Store,
) -> kv::Result<Option<TenantNonce>> {
    let rows = index_at_rest(partition, TENANT, log, store);
    let rows = rows.map_err(|error| kv::Error::Disk(error.to_string()))?;
    rows.first().map(|row| decode(row)).transpose()
}

impl Leader {
    /// Fails if the partition is another tenant's, or has ever held anybody's rows.
    pub async fn bind(self: &Arc<Self>, tenant: TenantNonce) -> kv::Result<()> {
        let mut transaction = self.begin(None)?;
        match transaction.lock_record::<TenantNonce>(TENANT, &[]).await? {
            Some(bound) if bound == tenant => {}
            None if self.state().revision == 0 => transaction.put_record(TENANT, &[], &tenant),
            _ => return Err(kv::Error::WrongTenant),
        }
        transaction.commit(None).await?;
        self.tenant.get_or_init(|| tenant);
        Ok(())
    }

    pub fn tenant(&self) -> Option<TenantNonce> {
        self.tenant.get().copied()
    }

    pub(crate) async fn recall_tenant(&self, reader: &Reader<'_>) -> kv::Result<()> {
        if let Some(row) = reader.get(TENANT, &[]).await? {
            let tenant = decode(&row)?;
            self.tenant.get_or_init(|| tenant);
        }
        Ok(())
    }

    pub(crate) fn check_tenant(&self, account: Option<Account>) -> kv::Result<()> {
        match (self.tenant(), account) {
            (Some(tenant), Some(account)) if tenant != account.nonce => Err(kv::Error::WrongTenant),
            _ => Ok(()),
        }
    }
}
