//! Passwords and tokens, coming and going.

use std::mem::replace;

use rookery_layout::TenantId;

use super::DirectoryLeader;
use super::rows::Rows;
use crate::credentials::Verifier;
use crate::record::{Change, TokenRecord};
use crate::{Error, Result};

/// Valid at once, for one database. Each costs a failed login two hashes.
const PASSWORDS_MAX: usize = 4;
/// For each customer, and for the operators. Every node keeps all of them in memory.
const TOKENS_MAX: usize = 64;

impl DirectoryLeader {
    pub(super) async fn add_password(
        &self,
        name: &str,
        id: TenantId,
        verifier: Verifier,
    ) -> Result<()> {
        let (rows, mut record) = self.lock_tenant(name, |it| it.id == id).await?;
        if record.verifier == verifier || record.former_verifiers.contains(&verifier) {
            return rows.conclude(Ok(())).await;
        }
        if record.former_passwords().count() + 1 >= PASSWORDS_MAX {
            let reason = format!(
                "database {name:?} has {PASSWORDS_MAX} passwords; retire the older ones with `rookery db password --retire`"
            );
            return rows.conclude(Err(Error::Refused(reason))).await;
        }
        record.former_verifiers.push(replace(&mut record.verifier, verifier));
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    pub(super) async fn retire_passwords(
        &self,
        name: &str,
        id: TenantId,
        verifiers: &[Verifier],
    ) -> Result<()> {
        let (rows, mut record) = self.lock_tenant(name, |it| it.id == id).await?;
        // The cell that it is leaving would go on accepting them.
        if record.migration.is_some() {
            return rows.conclude(Err(Error::busy(name))).await;
        }
        record.former_verifiers.retain(|former| !verifiers.contains(former));
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    pub(super) async fn issue_token(&self, record: TokenRecord) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        let held = rows.tokens(record.customer.as_deref()).await?;
        if held.contains(&record) {
            return rows.conclude(Ok(())).await;
        }
        if held.len() >= TOKENS_MAX {
            let reason = format!("there are {TOKENS_MAX} such tokens already; revoke some first");
            return rows.conclude(Err(Error::Refused(reason))).await;
        }
        rows.publish(&self.directory.feed, Change::Token(record)).await
    }

    pub(super) async fn revoke_token(&self, record: TokenRecord) -> Result<()> {
        let (subject, at) = (record.subject(), self.cluster().env().wall_clock());
        let rows = Rows::locking(&self.leader).await?;
        rows.publish(&self.directory.feed, Change::Removed { subject, at }).await
    }
}
