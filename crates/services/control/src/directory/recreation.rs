//! What a directory records of a restore of a whole cluster, so that a repeat undoes nothing that was done since.

use std::time::Duration;

use rookery_backup::Forebear;
use rookery_kv::{IndexId, KeyRange};
use rookery_runtime::format::{self, Format};

use super::rows::{EXCLUSIVE, Rows, SHARED, SUBJECTS};
use super::{Archive, ArchiveRequest, DirectoryLeader, Request};
use crate::Result;
use crate::credentials::Inheritance;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, LoginKey, TenantRecord};

/// At the root: the subjects that have been restored. From format 8 on, like the next.
const RESTORED_SUBJECTS: IndexId = IndexId(SUBJECTS.0 + 78);
/// The [`LoginKey`] of each purged tenant that had taken another's URL, and had been served.
const PURGED_LOGINS: IndexId = IndexId(SUBJECTS.0 + 79);
/// At the root: each [`Forebear`], by its address. From format 10 on.
const FOREBEARS: IndexId = IndexId(SUBJECTS.0 + 85);

const SUCCESSION_POLL: Duration = Duration::from_secs(1);
/// A place may never take a write again, so it is tried ever less often.
const SUCCESSION_PAUSE_MAX: Duration = Duration::from_secs(600);

impl DirectoryLeader {
    pub(super) async fn note_forebear(&self, forebear: &Forebear) -> Result<()> {
        let mut rows = Rows::locking(&self.leader).await?;
        rows.set(FOREBEARS, forebear.archive.to_string().as_bytes(), Some(forebear)).await?;
        rows.commit().await
    }

    pub(super) async fn forebears(&self) -> Result<Vec<Forebear>> {
        Rows::snapshot(&self.leader)?.scan(FOREBEARS, KeyRange::ALL, SHARED, None).await
    }

    /// Runs until the term ends.
    pub(super) async fn keep_noting_successions(&self) {
        let (env, mut noted, mut pause) = (self.cluster().env(), None, SUCCESSION_POLL);
        loop {
            env.sleep(pause).await;
            let archive = Archive::of(&self.agent().mirror.read());
            let Some(archive) = archive.filter(|it| noted != Some(it.folder())) else { continue };
            (noted, pause) = match Box::pin(self.note_successions(&archive)).await {
                Ok(()) => (Some(archive.folder()), SUCCESSION_POLL),
                Err(error) => {
                    tracing::info!(%error, "the place that this cluster was restored from does not show that yet");
                    (None, SUCCESSION_PAUSE_MAX.min(2 * pause))
                }
            };
        }
    }

    async fn note_successions(&self, Archive { policy, .. }: &Archive) -> Result<()> {
        let mut outcome = Ok(());
        for forebear in &self.forebears().await? {
            let noted =
                self.directory.backups.note_succession(forebear, policy.cluster, &policy.root);
            outcome = outcome.and(noted.await);
        }
        Ok(outcome?)
    }

    pub(super) async fn restore_once(&self, change: Change) -> Result<()> {
        let (mut rows, key) = (Rows::locking(&self.leader).await?, change.subject().key());
        if rows.get::<()>(RESTORED_SUBJECTS, &key, EXCLUSIVE).await?.is_some() {
            return rows.conclude(Ok(())).await;
        }
        rows.set(RESTORED_SUBJECTS, &key, Some(&())).await?;
        match rows.latest(&change.subject(), EXCLUSIVE).await? {
            Some(_own) => rows.commit().await,
            None => rows.publish(&self.directory.feed, change).await,
        }
    }

    /// Before a restored tenant is served. Whoever ordered it may have crashed before suspending it.
    pub(super) async fn restore_suspension(&self, record: &TenantRecord) -> Result<()> {
        if record.inherited(Inheritance::Suspension).next().is_none() {
            return Ok(());
        }
        self.suspend_once(record.id).await
    }

    /// It is not suspended again if it has been resumed since.
    pub(super) async fn suspend_once(&self, tenant: rookery_layout::TenantId) -> Result<()> {
        let request =
            Request::Archive(ArchiveRequest::RestoreOnce(Box::new(Change::Suspension(tenant))));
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
        if is_heir && !record.is_restoring() {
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
