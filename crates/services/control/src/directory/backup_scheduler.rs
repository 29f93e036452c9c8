//! Seeing backups and restores through, at the directory's leader.
//!
//! One that was asked for is a [`BackupJob`] in its tenant's record, which the steward tries until it is
//! done or has failed for good. So it survives any crash. The schedule needs no record: the vault says
//! when each tenant was last backed up, and the [`Calendar`] only saves asking it again too soon.
//!
//! V1. A restored tenant is created with its chore, and nobody is let in while it has that.
//! V2. The chore ends only once every partition has committed all its rows and the layout.
//! V3. The backup is held before the chore is recorded, and released before it ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rookery_backend::discard_leftovers;
use rookery_backup::{self as backup, Hold, Need, Order, Outcome, Placed, Series, Site, Writer};
use rookery_layout::TenantId;
use rookery_runtime::Moment;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::reconciler::Task;
use super::rows::{Rows, SHARED};
use super::{DirectoryLeader, NewTenant, reply};
use crate::api::Database;
use crate::calls::summary;
use crate::credentials::{Inheritance, Verifier};
use crate::node::mirror::{Mirror, State};
use crate::record::{BackupJob, BackupPolicy, Change, LoginKey, TenantRecord};
use crate::{Error, Result};

const SCHEDULED_AT_ONCE_MAX: usize = 16;
const TICK: Duration = Duration::from_millis(500);
/// The tenants are gone through ten times a period, and at least this often. A scheduled backup that
/// has failed is tried again then.
const SWEEP_PAUSE_MAX: Duration = Duration::from_secs(60);
/// A scheduled backup that failovers or moves interrupt has failed only once that has gone on for this long.
const INTERRUPTION_MAX: Duration = Duration::from_secs(15);

/// Each is answered with the type that its comment names.
#[derive(Debug, Serialize, Deserialize)]
pub enum ArchiveRequest {
    /// `TenantRecord`, once the order is recorded.
    BackUp { name: String, id: TenantId, is_fresh: bool },
    /// `()`, once the fleet's backups go to a branch that was begun at this site, or to a later one.
    BeginBranch(Site),
    /// `()`
    AdoptBackups(bool),
    /// `bool`: whether that tenant is being restored under this hold, or ever will be by an order whose
    /// call has been closed.
    NeedsHold { name: String, hold: Hold },
    /// `()`, once the cell has begun a branch if it has to.
    CheckSites,
    /// `Vec<Database>`: those whose backup waits for its place, or whose older ones cannot be removed, with that
    /// as their failure. From format 6 on.
    Unpruned,
    /// `()`, once a backup is ordered, or needless. A late copy only costs a backup. From format 6 on.
    MendGap { name: String, id: TenantId },
    /// `()`, once it is recorded that the tenant lacks commits which its archive has. From format 6 on.
    Stop { name: String, id: TenantId },
    /// `TenantRecord`. It creates one with the logins that it had in another cluster. From format 6 on.
    Recreate { tenant: Box<NewTenant>, former_verifiers: Vec<Verifier> },
    /// `()`, once this fleet-wide record of a lost cluster has been restored, now or before. From format 8 on.
    RestoreOnce(Box<Change>),
    /// `bool`: whether a tenant with this URL has been dropped or purged here. From format 8 on.
    HasEnded(LoginKey),
    /// `()`, once it is recorded that the cluster is restored from there. From format 10 on.
    NoteForebear(backup::Forebear),
    /// `Vec<Forebear>`: all of those. From format 15 on.
    Forebears,
}

impl ArchiveRequest {
    pub(super) fn is_order(&self) -> bool {
        match self {
            ArchiveRequest::BackUp { .. }
            | ArchiveRequest::Recreate { .. }
            | ArchiveRequest::AdoptBackups(_) => true,
            ArchiveRequest::BeginBranch(_)
            | ArchiveRequest::NeedsHold { .. }
            | ArchiveRequest::CheckSites
            | ArchiveRequest::Unpruned
            | ArchiveRequest::Stop { .. }
            | ArchiveRequest::RestoreOnce(_)
            | ArchiveRequest::HasEnded(_)
            | ArchiveRequest::NoteForebear(_)
            | ArchiveRequest::Forebears
            | ArchiveRequest::MendGap { .. } => false,
        }
    }
}

pub struct Calendar {
    /// When each tenant is next due, under the policy that was last seen.
    due: Mutex<(Option<BackupPolicy>, BTreeMap<TenantId, Due>)>,
    slots: Arc<Semaphore>,
    /// Since when each tenant's scheduled backups have all been interrupted.
    interrupted: Mutex<BTreeMap<TenantId, Moment>>,
}

/// At this time, or once it has made another move.
struct Due {
    at: Moment,
    moves_done: u64,
}

impl Default for Calendar {
    fn default() -> Calendar {
        Calendar {
            due: Mutex::default(),
            interrupted: Mutex::default(),
            slots: Arc::new(Semaphore::new(SCHEDULED_AT_ONCE_MAX)),
        }
    }
}

impl Calendar {
    pub fn make_due(&self, tenant: TenantId) {
        self.due.lock().1.remove(&tenant);
    }

    /// Notes how an attempt has ended, and says whether it is too early to call that a failure.
    fn may_pass(&self, tenant: TenantId, is_interrupted: bool, began: Moment) -> bool {
        let mut interrupted = self.interrupted.lock();
        if !is_interrupted {
            interrupted.remove(&tenant);
            return false;
        }
        began - *interrupted.entry(tenant).or_insert(began) < INTERRUPTION_MAX
    }
}

/// A fleet's policy, with the branch that it is carried out on.
#[derive(Clone)]
pub struct Archive {
    pub policy: BackupPolicy,
    pub writer: Writer,
}

impl Archive {
    pub fn of(mirror: &State) -> Option<Archive> {
        let policy = mirror.fleet_settings.backups.clone()?;
        let writer = Writer { cluster: policy.cluster, branches: mirror.branches.clone() };
        Some(Archive { policy, writer })
    }

    /// Where logs are archived.
    pub fn folder(&self) -> backup::Address {
        self.writer.archive(&self.policy.root)
    }

    pub fn order(&self, record: &TenantRecord, need: Need) -> Order {
        let (series, customer) = (self.series(record), record.customer.as_deref().map(Into::into));
        Order { series, customer, quota: record.quota, need, keep: self.policy.keep }
    }

    pub fn series(&self, record: &TenantRecord) -> Series {
        self.series_of(&record.name, record.id)
    }

    pub fn series_of(&self, database: &str, tenant: TenantId) -> Series {
        let (root, database) = (self.policy.root.clone(), database.to_owned());
        Series { root, database, writer: self.writer.clone(), tenant }
    }
}

pub fn unpruned(mirror: &Mirror) -> Vec<Database> {
    let describe = |record: Arc<TenantRecord>| {
        let failure = format!("its older backups cannot be removed: {}", record.pruning_failure()?);
        Some(Database { failure: Some(failure), ..summary(&record) })
    };
    mirror.served().into_iter().filter_map(describe).collect()
}

pub(super) fn placed(record: &TenantRecord) -> Vec<Placed> {
    record.serving().map(|it| it.placed()).collect()
}

impl DirectoryLeader {
    pub(super) async fn answer_as_archivist(&self, request: ArchiveRequest) -> Bytes {
        match request {
            ArchiveRequest::BackUp { name, id, is_fresh } => {
                reply(self.order_backup(&name, id, is_fresh).await)
            }
            ArchiveRequest::BeginBranch(at) => reply(self.begin_branch(at).await),
            ArchiveRequest::AdoptBackups(is_meant) => {
                reply(self.amend_branches(|it| it.are_adopted = is_meant).await)
            }
            ArchiveRequest::NeedsHold { name, hold } => reply(self.needs_hold(&name, hold).await),
            ArchiveRequest::CheckSites => reply(self.check_sites().await),
            ArchiveRequest::MendGap { name, id } => reply(self.mend_gap(&name, id).await),
            ArchiveRequest::Stop { name, id } => reply(self.stop(&name, id).await),
            ArchiveRequest::Recreate { tenant, former_verifiers } => {
                reply(Box::pin(self.create(*tenant, former_verifiers)).await)
            }
            ArchiveRequest::RestoreOnce(change) => reply(self.restore_once(*change).await),
            ArchiveRequest::HasEnded(login) => reply(self.has_ended(login).await),
            ArchiveRequest::NoteForebear(it) => reply(self.note_forebear(&it).await),
            ArchiveRequest::Forebears => reply(self.forebears().await),
            ArchiveRequest::Unpruned => {
                reply(Ok([self.stalled().await, unpruned(&self.agent().mirror)].concat()))
            }
        }
    }

    async fn stalled(&self) -> Vec<Database> {
        let stalls = self.directory.backups.stalls().await;
        let describe = |record: Arc<TenantRecord>| {
            let error = stalls.get(&record.id).filter(|_| record.failure().is_none())?;
            let failure = format!("its backup waits for the place: {error}");
            Some(Database { failure: Some(failure), ..summary(&record) })
        };
        self.agent().mirror.served().into_iter().filter_map(describe).collect()
    }

    async fn order_backup(&self, name: &str, id: TenantId, is_fresh: bool) -> Result<TenantRecord> {
        let (mut rows, mut record) = self.lock_tenant(name, |it| it.id == id).await?;
        if record.is_restoring() {
            return rows.conclude(Err(Error::restoring(name))).await;
        } else if let Some(reason) = record.failure().filter(|_| !record.can_be_backed_up()) {
            return rows.conclude(Err(Error::Refused(reason.into()))).await;
        }
        let is_fresh = is_fresh
            || matches!(
                record.backup_job.as_deref(),
                Some(BackupJob::Backup { is_fresh: true, .. })
            );
        record.backup_job = Some(Box::new(BackupJob::Backup { order: rows.draw()?, is_fresh }));
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        self.nudge_steward();
        Ok(record)
    }

    async fn stop(&self, name: &str, id: TenantId) -> Result<()> {
        let (rows, mut record) =
            self.lock_tenant(name, |it| it.id == id && !it.is_restoring()).await?;
        record.backup_job = Some(Box::new(BackupJob::LacksArchivedCommits));
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    pub(super) async fn mend_gap(&self, name: &str, id: TenantId) -> Result<()> {
        match self.agent().mirror.tenant(name).filter(|it| it.id == id && it.can_be_backed_up()) {
            Some(_) => self.order_backup(name, id, true).await.map(drop),
            None => Ok(()),
        }
    }

    /// It waits for the lock of an order that is being committed.
    async fn needs_hold(&self, name: &str, hold: Hold) -> Result<bool> {
        let mut rows = Rows::locking(&self.leader).await?;
        let record = rows.record(name).await?;
        rows.conclude(Ok(record.is_some_and(|it| it.hold() == Some(hold)))).await
    }

    pub(super) async fn do_chore(self, seen: Arc<TenantRecord>) -> Result<()> {
        match seen.backup_job.as_deref() {
            Some(&BackupJob::Backup { is_fresh, order }) => {
                let need = match is_fresh {
                    true => Need::FreshFor(order),
                    false => Need::Current,
                };
                match self.back_up(&seen, need).await {
                    Err(error @ backup::Error::Interrupted(_)) => Err(error.into()),
                    Err(error) => self.conclude_chore(&seen, Some(failed_backup(error))).await,
                    Ok((_, unpruned)) => self.conclude_chore(&seen, unpruned).await,
                }
            }
            Some(
                BackupJob::Restore { source, partitions, .. }
                | BackupJob::UnheldRestore { source, partitions },
            ) => {
                let backups = &self.directory.backups;
                let fill = |placed: Vec<Placed>| async move {
                    backups.restore(source, None, &placed).await
                };
                self.restore(&seen, *partitions, fill).await
            }
            Some(BackupJob::RestoreAt { source, partitions, replay, .. }) => {
                let backups = &self.directory.backups;
                let fill = |placed: Vec<Placed>| async move {
                    backups.restore(source, replay.as_ref(), &placed).await
                };
                self.restore(&seen, *partitions, fill).await
            }
            Some(BackupJob::RestoreSetAside(parts)) => {
                let backups = &self.directory.backups;
                let fill = |placed: Vec<Placed>| async move {
                    backups.restore_set_aside(parts, &placed).await
                };
                self.restore(&seen, parts.len(), fill).await
            }
            _ => Ok(()),
        }
    }

    /// It then removes older backups, and also returns what to record if it cannot.
    async fn back_up(
        &self,
        record: &TenantRecord,
        need: Need,
    ) -> backup::Result<(Outcome, Option<BackupJob>)> {
        self.check_sites().await.map_err(|it| backup::Error::Interrupted(it.to_string()))?;
        let archive = Archive::of(&self.agent().mirror.read());
        let archive =
            archive.ok_or_else(|| backup::Error::Refused(Error::no_vault().to_string()))?;
        let order = archive.order(record, need);
        let backups = &self.directory.backups;
        let outcome = backups.back_up(&order, &placed(record)).await;
        let archive = Archive::of(&self.agent().mirror.read()).unwrap_or(archive);
        let earlier = Vec::from_iter(record.inherited(Inheritance::History));
        // Also if the backup has failed, which may be for want of room.
        let pruned = backups.prune(&order.series, &earlier, archive.policy.retention()).await;
        let outcome = outcome?;
        if outcome == Outcome::Taken {
            // The next backup tries again.
            _ = Box::pin(self.remove_stopgaps(record, &order.series)).await;
        }
        // A bucket may well forbid removing, and the backup is no worse for that.
        let Err(error) = pruned else {
            return Ok((outcome, None));
        };
        tracing::warn!(tenant = %record.id, %error, "older backups stay for now");
        Ok((outcome, Some(BackupJob::FailedPruning(error.to_string()))))
    }

    /// The tenant's record, locked, unless its chore is no longer the one that was seen.
    async fn still(&self, seen: &TenantRecord) -> Result<Option<(Rows, TenantRecord)>> {
        let mut rows = Rows::locking(&self.leader).await?;
        let record = rows.tenant(&seen.name).await?;
        Ok(record
            .filter(|it| (it.id, &it.backup_job) == (seen.id, &seen.backup_job))
            .map(|it| (rows, it)))
    }

    pub(super) async fn conclude_chore(
        &self,
        seen: &TenantRecord,
        failure: Option<BackupJob>,
    ) -> Result<()> {
        let Some((rows, mut record)) = self.still(seen).await? else { return Ok(()) };
        record.backup_job = failure.map(Box::new);
        if let Some(reason) = record.failure() {
            tracing::warn!(tenant = %record.id, "a backup or a restore has failed: {reason}");
        }
        rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
        // Or the steward would find the same chore there, and do it again.
        self.agent().mirror.catch_up(crate::node::node_sync::PATIENCE).await
    }

    async fn restore<F: Future<Output = backup::Result<()>>>(
        &self,
        seen: &TenantRecord,
        partitions: usize,
        fill: impl FnOnce(Vec<Placed>) -> F,
    ) -> Result<()> {
        let Some(record) = self.provide(seen, partitions).await? else { return Ok(()) };
        let failure = match fill(placed(&record)).await {
            Ok(()) => self.discard_leftovers(&record).await.map(|()| None)?,
            Err(backup::Error::Refused(reason)) => Some(BackupJob::FailedRestore(reason)),
            Err(error) => return Err(error.into()),
        };
        if failure.is_none() {
            let is_rewind = matches!(
                seen.backup_job.as_deref(),
                Some(BackupJob::RestoreAt { replaces: Some(_), .. })
            );
            if !is_rewind && record.inherited(Inheritance::Login).next().is_none() {
                self.directory
                    .backups
                    .end_logins((&record.home().placed(), record.account()))
                    .await?;
            }
            Box::pin(self.back_up_before_serving(&record)).await?;
        }
        if let Some((source, hold)) = seen.held() {
            self.directory.backups.release_order(source, hold).await; // V3
        }
        if failure.is_some() {
            return self.conclude_chore(seen, failure).await;
        }
        if let Some(&BackupJob::RestoreAt { replaces: Some(id), .. }) = seen.backup_job.as_deref() {
            let rival = Box::pin(self.prepare_to_replace(&record, id)).await?;
            let Some((rows, record)) = self.still(seen).await? else { return Ok(()) };
            return self.replace(rows, record, id, rival).await;
        }
        self.restore_suspension(seen).await?;
        let Some((rows, mut record)) = self.still(seen).await? else { return Ok(()) };
        record.backup_job = None; // V2
        tracing::info!(tenant = %record.id, "a tenant has been restored");
        rows.publish(&self.directory.feed, Change::Tenant(record)).await
    }

    /// What cannot be dropped stays for good. It must keep nobody from their rows.
    async fn discard_leftovers(&self, record: &TenantRecord) -> Result<()> {
        let (home, hints) = (record.home().id, Vec::from_iter(record.home().holders()));
        let outcome = discard_leftovers(self.cluster(), record.account(), home, &hints).await;
        let silence = || Error::Unavailable("the restored database is not answering".into());
        if let Err(reason) = outcome.ok_or_else(silence)? {
            tracing::warn!(tenant = %record.id, "a restore has kept a temporary type for good, in {reason}");
        }
        Ok(())
    }

    /// Gives a tenant that is being restored as many partitions as its backup has.
    async fn provide(
        &self,
        seen: &TenantRecord,
        partitions: usize,
    ) -> Result<Option<TenantRecord>> {
        let Some((mut rows, mut record)) = self.still(seen).await? else { return Ok(None) };
        if record.partitions.len() == partitions {
            return rows.conclude(Ok(Some(record))).await;
        }
        let (members, mut reservations) = (rows.members(SHARED).await?, Vec::new());
        while record.partitions.len() < partitions {
            let fleet = self.fleet(members.clone());
            let (born, reservation) =
                self.conceive_beside(&mut rows, &fleet, &record.partitions).await?;
            record.partitions.push(born);
            reservations.push(reservation);
        }
        let fleet = self.fleet(members);
        let nonce = record.account().nonce;
        try_join_all(record.partitions[1..].iter().map(|it| self.found(it, nonce, &fleet))).await?;
        rows.publish(&self.directory.feed, Change::Tenant(record.clone())).await?;
        reservations.into_iter().for_each(|reservation| reservation.hand_to_mirror());
        Ok(Some(record))
    }

    /// Runs until the term ends.
    pub(super) async fn keep_calendar(&self) {
        let (env, calendar, mut sweep_at) =
            (self.cluster().env(), &self.directory.calendar, Moment::default());
        let mut generation = 0;
        loop {
            env.sleep(TICK).await;
            let policy = self.agent().mirror.read().fleet_settings.backups.clone();
            if policy.is_some()
                && let Err(error) = self.check_sites().await
            {
                tracing::debug!(%error, "could not check where the nodes run");
            }
            let period = policy.as_ref().and_then(|policy| policy.period);
            if calendar.due.lock().0 != policy {
                (*calendar.due.lock(), sweep_at) = ((policy, BTreeMap::new()), env.now());
            }
            let Some(period) = period else { continue };
            // A new tenant does not wait for the sweep, since its archive is of no use until it has a backup.
            let (is_sweep, present) = (env.now() >= sweep_at, self.agent().mirror.generation());
            if is_sweep {
                sweep_at = env.now() + (period / 10).min(SWEEP_PAUSE_MAX);
            } else if std::mem::replace(&mut generation, present) == present {
                continue;
            }
            for name in self.tenants_due(is_sweep) {
                let slot = calendar.slots.clone().acquire_owned().await;
                let record = self.agent().mirror.tenant(&name);
                let Some(record) = record.filter(|it| it.can_be_backed_up()) else { continue };
                self.launch_backup(record, Need::Within(period), slot.expect("it is never closed"))
                    .await;
            }
        }
    }

    /// For a check of the archive, which asks again if all slots are taken.
    pub(super) async fn back_up_now(&self, record: Arc<TenantRecord>, need: Need) {
        if let Ok(slot) = self.directory.calendar.slots.clone().try_acquire_owned() {
            self.launch_backup(record, need, slot).await;
        }
    }

    async fn launch_backup(
        &self,
        record: Arc<TenantRecord>,
        need: Need,
        slot: OwnedSemaphorePermit,
    ) {
        let (controller, task) = (self.clone(), Task::BackupJob(record.id));
        let work = async move {
            let _slot = slot;
            controller.back_up_unasked(&record, need).await
        };
        self.launch(task, work).await;
    }

    /// It also forgets those that have been dropped.
    fn tenants_due(&self, retries: bool) -> Vec<Arc<str>> {
        let (mut tenants, now) = (self.agent().mirror.served(), self.cluster().env().now());
        let is_served = |id: &TenantId| tenants.iter().any(|it| it.id == *id);
        self.directory.calendar.interrupted.lock().retain(|id, _| is_served(id));
        let due = &mut self.directory.calendar.due.lock().1;
        due.retain(|_, it| it.at > now);
        tenants.retain(|record| {
            due.get(&record.id).is_none_or(|it| it.moves_done != record.moves_done)
                && !record.has_chore_to_do()
        });
        tenants.retain(|record| retries || record.failure().is_none());
        tenants.iter().map(|record| record.name.clone()).collect()
    }

    async fn back_up_unasked(&self, seen: &TenantRecord, need: Need) -> Result<()> {
        let (began, due) = (self.cluster().env().now(), &self.directory.calendar.due);
        let policy = due.lock().0.clone();
        let outcome = self.back_up(seen, need).await;
        if let (Ok((outcome, _)), (current, due)) = (&outcome, &mut *due.lock())
            && *current == policy
            && let Need::Within(period) = need
        {
            let at = began + if let Outcome::NotDue(rest) = *outcome { rest } else { period };
            due.insert(seen.id, Due { at, moves_done: seen.moves_done });
        }
        let is_interrupted = matches!(outcome, Err(backup::Error::Interrupted(_)));
        let may_pass = self.directory.calendar.may_pass(seen.id, is_interrupted, began);
        match (outcome, seen.backup_job.as_deref()) {
            (Err(error), None | Some(BackupJob::FailedPruning(_))) if !may_pass => {
                self.conclude_chore(seen, Some(failed_backup(error))).await
            }
            (
                Ok((Outcome::Taken | Outcome::Unchanged, unpruned)),
                Some(BackupJob::FailedBackup(_)),
            )
            | (Ok((_, unpruned @ None)), Some(BackupJob::FailedPruning(_)))
            | (Ok((_, unpruned @ Some(_))), None) => self.conclude_chore(seen, unpruned).await,
            (outcome, _) => Ok(outcome.map(drop)?),
        }
    }
}

fn failed_backup(error: backup::Error) -> BackupJob {
    BackupJob::FailedBackup(error.to_string())
}
