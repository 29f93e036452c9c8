//! What a directory records of a restore of a whole cluster, so that a repeat undoes nothing that was done since.

use rookery_kv::IndexId;
use rookery_runtime::format::{self, Format};

use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use super::{ArchiveRequest, DirectoryLeader, Request};
use crate::Result;
use crate::credentials::Inheritance;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, LoginKey, TenantRecord};

/// At the root: the subjects that have been restored. From format 8 on, like the next.
const RESTORED_SUBJECTS: IndexId = IndexId(SUBJECTS.0 + 78);
/// The [`LoginKey`] of each purged tenant that had taken another's URL, and had been served.
const PURGED_LOGINS: IndexId = IndexId(SUBJECTS.0 + 79);

impl DirectoryLeader {
    pub(super) async fn restore_once(&self, change: Change) -> Result<()> {
        let (mut rows, key) = (Rows::locking(&self.leader).await?, change.subject().key());
        if rows.get::<()>(RESTORED_SUBJECTS, &key, EXCLUSIVE).await?.is_some() {
            return rows.conclude(Ok(())).await;
        }
        rows.set(RESTORED_SUBJECTS, &key, Some(&())).await?;
        rows.publish(&self.directory.feed, change).await
    }

    /// Before a restored tenant is served. Whoever ordered it may have crashed before suspending it.
    pub(super) async fn restore_suspension(&self, record: &TenantRecord) -> Result<()> {
        if record.inherited(Inheritance::Suspension).next().is_none() {
            return Ok(());
        }
        let request =
            Request::Archive(ArchiveRequest::RestoreOnce(Box::new(Change::Suspension(record.id))));
        self.agent().ask_directory::<()>(self.agent().root(), &request, PATIENCE).await?;
        if self.is_root() { Ok(()) } else { self.report_to_root().await }
    }

    /// In the transaction that purges the tenant.
    pub(super) async fn note_purged_login(
        &self,
        rows: &mut Rows,
        record: &TenantRecord,
    ) -> Result<()> {
        let is_heir = record.inherited(Inheritance::Login).next().is_some();
        if is_heir && !record.is_restoring() && self.cluster().format() >= Format::EIGHT {
            rows.set(
                PURGED_LOGINS,
                &format::encode_in(Format::EIGHT, &record.login_key()),
                Some(&()),
            )
            .await?;
        }
        Ok(())
    }

    pub(super) async fn has_ended(&self, login: LoginKey) -> Result<bool> {
        self.agent().mirror.catch_up(PATIENCE).await?;
        let is_dropped = self.agent().mirror.dropped().iter().any(|it| it.login_key() == login);
        let mut rows = Rows::snapshot(&self.leader)?;
        let purge = rows
            .get::<()>(PURGED_LOGINS, &format::encode_in(Format::EIGHT, &login), SHARED)
            .await?;
        rows.conclude(Ok(is_dropped || purge.is_some())).await
    }
}
