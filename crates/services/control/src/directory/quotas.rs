//! Recording customers' quotas and databases' suspensions and policies, and holding a change to a quota.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use rookery_kv::IndexId;
use rookery_layout::{Quota, TenantId};
use rookery_transaction::{Suspension, Whereabouts};

use super::DirectoryLeader;
use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use crate::api::{AddressRange, RetirePolicy, SetQuota, Totals};
use crate::calls::QuotaCheck;
use crate::node::node_sync::PATIENCE;
use crate::record::{CUSTOMER_QUOTA_DEFAULT, Change, LoginKey, Subject};
use crate::{Error, Result};

/// It has no rows. A customer's name is locked here while what it has is added up and added to.
const CUSTOMER_LOCKS: IndexId = IndexId(SUBJECTS.0 + 30);
/// By tenant, the sizes that a directory of format 4 may go back to. This build neither adds nor reads any.
const SHRINKINGS: IndexId = IndexId(SUBJECTS.0 + 70);

impl Rows {
    /// In the root's order of changes. It is drawn under the caller's lock, so a later answer has a larger one.
    async fn draw_place(&mut self) -> Result<u64> {
        // HEIR-3. Each root's numbers lie in the lower half of what those before it have left.
        let roots_before = self.succession().await?.count.into();
        Ok(self.draw()?.saturating_add(!u64::MAX.unbounded_shr(roots_before)))
    }

    /// Or an older build that leads the directory next could undo the resize that calls this.
    pub(super) async fn forget_shrinking(&mut self, tenant: TenantId) -> Result<()> {
        self.set::<()>(SHRINKINGS, &tenant.0.to_be_bytes(), None).await
    }
}

impl DirectoryLeader {
    pub(super) async fn set_quota(&self, order: SetQuota) -> Result<Totals> {
        let customer = order.customer.map(Into::into);
        let mut rows = Rows::locking(&self.leader).await?;
        let mut limit = CUSTOMER_QUOTA_DEFAULT;
        for whose in [None, customer.clone()] {
            let latest = rows.latest(&Subject::Quota(whose), EXCLUSIVE).await?;
            if let Some(Change::Quota { limit: recorded, .. }) = latest {
                limit = recorded;
            }
        }
        let limit = Totals {
            databases: order.databases.unwrap_or(limit.databases),
            size_bytes: order.size_bytes.unwrap_or(limit.size_bytes),
            tps: order.tps.unwrap_or(limit.tps),
        };
        rows.publish(&self.directory.feed, Change::Quota { customer, limit }).await.map(|()| limit)
    }

    pub(super) async fn set_suspended(&self, tenant: TenantId, is_suspended: bool) -> Result<()> {
        let (subject, at) = (Subject::Suspension(tenant), self.cluster().env().wall_clock());
        let change =
            if is_suspended { Change::Suspension(tenant) } else { Change::Removed { subject, at } };
        Rows::locking(&self.leader).await?.publish(&self.directory.feed, change).await
    }

    pub(super) async fn suspension(&self, tenant: TenantId) -> Result<Suspension> {
        let mut rows = Rows::locking(&self.leader).await?;
        let is_in_force = rows.latest(&Subject::Suspension(tenant), SHARED).await?.is_some();
        let as_of = rows.draw_place().await?;
        rows.conclude(Ok(Suspension { as_of, is_in_force })).await
    }

    pub(super) async fn whereabouts(&self, login: LoginKey) -> Result<Whereabouts> {
        let mut rows = Rows::locking(&self.leader).await?;
        let ranges = match rows.latest(&Subject::AllowedAddresses(login), SHARED).await? {
            Some(Change::AllowedAddresses(_, ranges)) => {
                Some(ranges.iter().map(AddressRange::ends).collect())
            }
            _ => None,
        };
        let as_of = rows.draw_place().await?;
        rows.conclude(Ok(Whereabouts { as_of, ranges })).await
    }

    pub(super) async fn set_retire_policy(
        &self,
        tenant: TenantId,
        policy: RetirePolicy,
    ) -> Result<()> {
        let (subject, at) = (Subject::RetirePolicy(tenant), self.cluster().env().wall_clock());
        let change = match policy {
            RetirePolicy::Auto => Change::Removed { subject, at },
            _ => Change::RetirePolicy(tenant, policy),
        };
        Rows::locking(&self.leader).await?.publish(&self.directory.feed, change).await
    }

    pub(super) async fn allow_addresses(
        &self,
        login: LoginKey,
        ranges: Option<Vec<AddressRange>>,
    ) -> Result<()> {
        let (subject, at) = (Subject::AllowedAddresses(login), self.cluster().env().wall_clock());
        let change = match ranges {
            Some(ranges) => Change::AllowedAddresses(login, ranges.into()),
            None => Change::Removed { subject, at },
        };
        Rows::locking(&self.leader).await?.publish(&self.directory.feed, change).await
    }

    pub(super) async fn has_login(&self, login: LoginKey) -> Result<bool> {
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        let state = mirror.read();
        Ok(state.tenants.values().chain(state.passages.values()).any(|it| it.login_key() == login))
    }

    /// Refuses to give the database `name` a size and rate that take its customer past its quota,
    /// or further past it. The inner result is the verdict, which holds until `rows` ends.
    pub(super) async fn check_quota(
        &self,
        rows: &mut Rows,
        check: Option<QuotaCheck>,
        name: &str,
        wanted: Quota,
    ) -> Result<Result<()>> {
        let Some(QuotaCheck { customer, limit, listed }) = check else { return Ok(Ok(())) };
        rows.get::<()>(CUSTOMER_LOCKS, customer.as_bytes(), EXCLUSIVE).await?;
        let mirror = &self.agent().mirror;
        mirror.catch_up(PATIENCE).await?;
        let mut databases = BTreeMap::from_iter(listed);
        for record in mirror.served().iter().filter(|it| it.customer.as_ref() == Some(&customer)) {
            let listed_bytes = databases.get(&*record.name).map_or(0, |it| it.size_bytes);
            let size_bytes = record.quota.size_bytes.max(listed_bytes);
            databases.insert(record.name.to_string(), totals(Quota { size_bytes, ..record.quota }));
        }
        let before: Totals = databases.values().copied().sum();
        databases.insert(name.to_owned(), totals(wanted));
        let after: Totals = databases.into_values().sum();
        let grows_past = |part: fn(Totals) -> u64| part(after) > part(limit).max(part(before));
        let exceeded = match () {
            () if grows_past(|it| it.databases) => format!("{} databases", limit.databases),
            () if grows_past(|it| it.size_bytes) => {
                ByteSize(limit.size_bytes).display().si().to_string()
            }
            () if grows_past(|it| it.tps) => format!("{} tps", limit.tps),
            () => return Ok(Ok(())),
        };
        Ok(Err(Error::Forbidden(format!(
            "that would exceed the quota of customer {customer:?}, which is {exceeded} in all; drop \
             or shrink a database, or ask the operator for more (`rookery quota`)"
        ))))
    }
}

fn totals(quota: Quota) -> Totals {
    Totals { databases: 1, size_bytes: quota.size_bytes, tps: quota.tps.into() }
}
