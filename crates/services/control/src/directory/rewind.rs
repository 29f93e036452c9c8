//! Putting a tenant that has been restored in the place of the one that it was restored from.
//!
//! REWIND-1. Until then it is an ordinary restore, under a name of its own, and the database serves as it is.
//!           Dropping that name calls the rewind off.
//! REWIND-2. One commit drops the former state, and gives the new one its name, logins, customer and quota
//!           as they are at that moment.
//! REWIND-3. A rewind ends no suspension.
//! REWIND-4. The former state is fenced before that commit (WITHDRAW-3), since its leaders may not hear of it.
//!           While one of its partitions cannot be reached, the rewind waits.
//! REWIND-5. A purge of the database also erases what its rewind has restored.
//! REWIND-6. Between the fence and that commit, the new state takes over the former's logins of roles and its ids.
//!           If the former's disks are lost or old, it takes them from the archive, beforehand. Old disks that have
//!           begun a branch are a rival history, and a password stays only if both have it.
//! REWIND-7. An order that is repeated, even after that commit, rewinds only once.

use rookery_backup::{Heritage, REWINDING_SUFFIX as SUFFIX};
use rookery_layout::TenantId;

use super::rows::Rows;
use super::{Archive, DirectoryLeader};
use crate::credentials::{Inheritance, Verifier};
use crate::record::{BackupJob, Change, Subject, TenantRecord};
use crate::revocations::Withdrawer;
use crate::{Error, Result};

/// The moments of a state that is more rewinds back are restored by the address of one of its backups.
const HISTORIES_MAX: usize = 1024;

/// REWIND-1.
pub fn rewinding_name(name: &str) -> String {
    format!("{name}{SUFFIX}")
}

/// What the successor of `former` has as its `former_verifiers`.
fn inheritance(former: &TenantRecord) -> Vec<Verifier> {
    let histories = Vec::from_iter(former.other_states().chain([former.id]));
    let kept = &histories[histories.len().saturating_sub(HISTORIES_MAX)..];
    let notes = kept.iter().map(|&id| former.verifier.noting(Inheritance::History, id));
    let login = former.verifier.noting(Inheritance::Login, former.login_id());
    let lineages = former.lost_lineages();
    notes.chain([login]).chain(lineages.chain(former.former_passwords()).cloned()).collect()
}

/// REWIND-7, as a tenant with this name and job is created.
pub(super) async fn check_replaces(rows: &mut Rows, own_name: &str, job: &BackupJob) -> Result<()> {
    let BackupJob::RestoreAt { replaces: Some(id), .. } = *job else { return Ok(()) };
    let name = own_name.strip_suffix(SUFFIX).expect("REWIND-1");
    if rows.tenant(name).await?.is_some_and(|it| it.id == id) {
        return Ok(());
    }
    rows.confirm().await?;
    Err(Error::Refused(format!("database {name:?} has just been rewound, dropped or moved")))
}

impl DirectoryLeader {
    fn withdrawer(&self) -> Withdrawer<'_> {
        Withdrawer { agent: self.agent(), coordinator: &self.directory.coordinator }
    }

    /// REWIND-4. It holds no lock, so a rewind that waits here can be called off. It returns any rival (REWIND-6).
    pub(super) async fn prepare_to_replace(
        &self,
        restored: &TenantRecord,
        id: TenantId,
    ) -> Result<Option<Heritage>> {
        let (name, mirror) =
            (restored.name.strip_suffix(SUFFIX).expect("REWIND-1"), &self.agent().mirror);
        let Some(former) = mirror.tenant(name).filter(|it| it.id == id) else { return Ok(None) };
        self.withdrawer().check_fenceable(&former).await?;
        let Some(BackupJob::RestoreAt { source, .. }) = restored.backup_job.as_deref() else {
            return Ok(None);
        };
        let archive = Archive::of(&mirror.read()).ok_or_else(Error::no_vault)?;
        let series = archive.series_of(name, former.latest_state());
        let backups = &self.directory.backups;
        if self.withdrawer().knows_present(&former).await {
            return Ok(backups.rival_heritage(&series, &former.home().placed(), source).await?);
        }
        let heir = (&restored.home().placed(), restored.account());
        backups.hand_down_archived(&series, heir, source, former.lacks_archived_commits()).await?;
        Ok(None)
    }

    /// REWIND-5, before the tenant with this id, which has or had that name, is purged.
    pub(super) async fn erase_rewind(&self, name: &str, id: TenantId) -> Result<()> {
        let is_meant = |it: &TenantRecord| match it.backup_job.as_deref() {
            Some(BackupJob::RestoreAt { replaces, .. }) => *replaces == Some(id),
            _ => it.is_restoring(),
        };
        let mut rows = Rows::locking(&self.leader).await?;
        let Some(restored) = rows.tenant(&rewinding_name(name)).await?.filter(is_meant) else {
            return Ok(());
        };
        self.erase(rows, restored.clone()).await?;
        if let Some((source, hold)) = restored.held() {
            self.directory.backups.release_order(source, hold).await;
        }
        Ok(())
    }

    /// REWIND-2. `rows` has `restored` locked.
    pub(super) async fn replace(
        &self,
        mut rows: Rows,
        mut restored: TenantRecord,
        id: TenantId,
        rival: Option<Heritage>,
    ) -> Result<()> {
        let (feed, own_name) = (&self.directory.feed, restored.name.clone());
        let name = own_name.strip_suffix(SUFFIX).expect("REWIND-1");
        let former = match rows.tenant(name).await?.filter(|it| it.id == id) {
            Some(former) => Some((self.withdrawer().ask_root(&former).await?, former)),
            None if self.was_purged(&mut rows, id).await? => {
                return self.erase(rows, restored).await; // REWIND-5
            }
            None => None,
        };
        let Some((present, mut former)) = former.filter(|it| !it.0.suspension.is_in_force) else {
            let reason =
                format!("{name:?} was dropped, suspended or moved to another cell meanwhile");
            restored.backup_job = Some(Box::new(BackupJob::FailedRestore(reason)));
            return rows.publish(feed, Change::Tenant(restored)).await;
        };
        if former.migration.is_some() {
            return Err(Error::busy(name));
        }
        self.withdrawer().fence(&former, present).await?; // REWIND-4
        self.withdrawer().hand_down(&self.directory.backups, &former, rival, &restored).await?;
        let order = restored
            .hold()
            .map(|it| former.verifier.noting(Inheritance::Rewind, TenantId(it.order())));
        let rewound = TenantRecord {
            name: former.name.clone(),
            quota: former.quota,
            customer: former.customer.clone(),
            verifier: former.verifier.clone(),
            former_verifiers: inheritance(&former).into_iter().chain(order).collect(),
            // Its own moments can be restored only from its first backup under this name on.
            backup_job: Some(Box::new(BackupJob::Backup { order: rows.draw()?, is_fresh: false })),
            ..restored
        };
        self.mark_dropped(&mut rows, &mut former, None).await?;
        self.monitoring().book(&mut rows, &rewound).await?;
        let release = self.release(&mut rows, &own_name).await?;
        let at = self.cluster().env().wall_clock();
        let removal = Change::Removed { subject: Subject::Tenant(own_name), at };
        let _until_committed =
            [rows.append(feed, removal).await?, rows.append(feed, Change::Tenant(rewound)).await?];
        rows.publish(feed, Change::Tenant(former)).await?;
        tracing::info!(tenant = %id, "a tenant has been rewound");
        self.cluster().env().spawn(release);
        Ok(())
    }
}
