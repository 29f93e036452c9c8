//! The calls about backups, on any node.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::try_join_all;
use jiff::Timestamp;
use rookery_backup::{Address, Backups, Entry, Hold, Manifest, Replay, Series, Source};
use rookery_layout::TenantId;
use rookery_runtime::format;

use super::CHANGE_PATIENCE;
use super::databases::{SIZE_BYTES_MIN, check_name, summary};
use super::moments::parse_moment;
use crate::api::{
    Backup, BackupSchedule, CreateDatabase, CreatedDatabase, Database, FleetBackups, OrderBackup,
    Propagated, RestoreDatabase, RestoreDatabaseAt,
};
use crate::credentials::Inheritance;
use crate::directory::{Archive, ArchiveRequest, Request, Restore};
use crate::node::agent::Agent;
use crate::orders::{Call, check_meant};
use crate::record::{BackupJob, FleetSettings, SettingsChange, TenantRecord};
use crate::{Control, Error, Result, Scope};

const KEEP_MAX: u32 = 1000;
const PERIOD_DAYS_MAX: u64 = 366;
/// A customer may have so many backups of a database that are too young to be removed, beyond `keep`.
const EXTRA_BACKUPS_MAX: usize = 20;
const FINDS_MAX: usize = 3;
/// A hold whose order had no answer is asked about for at least a day.
const ENQUIRY_PAUSE: Duration = Duration::from_secs(5);
const ENQUIRIES_MAX: usize = 24 * 720;

/// The hold of an order to restore. If it is dropped unsettled, because the order had no answer or its
/// caller has left, it is released as soon as every directory says that it has no such restore.
pub(super) struct Held {
    agent: Arc<Agent>,
    backups: Arc<Backups>,
    call: Option<Call>,
    /// Of the new database.
    name: String,
    pub source: Source,
    pub hold: Hold,
    is_settled: bool,
}

impl Held {
    pub fn restore(
        &self,
        manifest: &Manifest,
        replay: Option<Replay>,
        replaces: Option<TenantId>,
    ) -> Restore {
        let partitions = replay.as_ref().map_or(manifest.parts.len(), |it| it.partitions);
        let (source, hold) = (self.source.clone(), self.hold);
        let backup_job = Box::new(match (&replay, replaces) {
            (None, None) => BackupJob::Restore { source, partitions, hold },
            _ => BackupJob::RestoreAt { source, partitions, hold, replay, replaces },
        });
        let (granted_tps, stored_bytes) = (manifest.quota.tps, manifest.stored_bytes());
        Restore { backup_job, granted_tps, stored_bytes, partitions }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if self.is_settled {
            return;
        }
        let (agent, backups, call) = (self.agent.clone(), self.backups.clone(), self.call.take());
        let (source, hold) = (self.source.clone(), self.hold);
        let question =
            Request::Archive(ArchiveRequest::NeedsHold { name: self.name.clone(), hold });
        self.agent.cluster.env().spawn(async move {
            for _ in 0..ENQUIRIES_MAX {
                agent.cluster.env().sleep(ENQUIRY_PAUSE).await;
                // ORDER-2: until it is closed, the order may yet be committed.
                if call.as_ref().is_some_and(|it| agent.calls.numbers().contains(&it.number)) {
                    continue;
                }
                let ask = |cell| agent.ask_directory::<bool>(cell, &question, CHANGE_PATIENCE);
                match try_join_all(agent.cells().into_iter().map(ask)).await {
                    Ok(needs) if needs.contains(&true) => return,
                    Ok(_) => return backups.release(&source, hold).await,
                    Err(_) => {}
                }
            }
        });
    }
}

impl Control {
    /// Makes whatever change is asked for, once the nodes of this cell have shown that they see the place.
    pub async fn schedule_backups(
        &self,
        order: BackupSchedule,
    ) -> Result<Propagated<FleetBackups>> {
        if order.keep.is_some_and(|keep| !(1..=KEEP_MAX).contains(&keep)) {
            return Err(Error::Invalid(format!("keep from 1 to {KEEP_MAX} backups")));
        }
        if order.every_seconds.is_some_and(|seconds| seconds > PERIOD_DAYS_MAX * 24 * 3600) {
            return Err(Error::Invalid(format!("the period is at most {PERIOD_DAYS_MAX} days")));
        }
        // It needs every cell, and a call that fails for want of one must not have changed anything.
        let mut failing = self.list_databases(&Scope::Operator).await?;
        failing.retain(|database| database.failure.is_some());
        let request = Request::Archive(ArchiveRequest::Unpruned);
        let ask = |cell| self.agent.ask_directory::<Vec<Database>>(cell, &request, CHANGE_PATIENCE);
        failing.extend(try_join_all(self.agent.cells().into_iter().map(ask)).await?.concat());
        let mut policy = self.archive().await?.map(|it| it.policy);
        let branches = self.mirror.read().branches.clone();
        let adopted = branches.last().map(|_| order.adopted.unwrap_or(branches.are_adopted));
        let mut cells_not_told = Vec::new();
        if order.to.is_some() || order.every_seconds.is_some() || order.keep.is_some() {
            let root =
                order.to.as_deref().map(Address::parse).transpose().map_err(Error::Invalid)?;
            if let Some(root) = &root {
                self.backups.claim(root).await?;
                Box::pin(self.prepare_departure(root)).await?;
            }
            let (period, keep) = (order.every_seconds.map(Duration::from_secs), order.keep);
            let request = Request::Amend(SettingsChange::Backups { root, period, keep });
            let amended = self.change_fleet_wide::<FleetSettings>(&request).await?;
            (policy, cells_not_told) = (amended.outcome.backups, amended.cells_not_told);
        }
        if let Some(is_meant) = adopted.filter(|&it| it != branches.are_adopted) {
            // A cell that copies this change copies the one above too.
            let request = Request::Archive(ArchiveRequest::AdoptBackups(is_meant));
            cells_not_told = self.change_fleet_wide::<()>(&request).await?.cells_not_told;
        }
        let schedule = policy.map(|policy| BackupSchedule {
            to: Some(policy.root.to_string()),
            every_seconds: Some(policy.period.unwrap_or_default().as_secs()),
            keep: Some(policy.keep),
            adopted,
        });
        let outcome = FleetBackups { schedule: schedule.unwrap_or_default(), failing };
        Ok(Propagated { outcome, cells_not_told })
    }

    async fn prepare_departure(&self, to: &Address) -> Result<()> {
        if self.archive().await?.is_none_or(|it| it.policy.root == *to) {
            return Ok(());
        }
        // A test bed must not say that its original has left.
        self.learn_branch().await?;
        let archive = self.archive().await?.ok_or_else(Error::no_vault)?;
        let (from, to) = (archive.folder(), archive.writer.archive(to));
        for cell in self.agent.cells() {
            self.backups.prepare_departure(cell, &from, &to).await?;
        }
        Ok(())
    }

    /// Returns once the order is recorded. The backup will have every commit from before this call.
    pub async fn back_up(&self, scope: &Scope, name: &str, order: OrderBackup) -> Result<Database> {
        let archive = self.archive().await?.ok_or_else(Error::no_vault)?;
        let record = self.current_in(scope, name).await?;
        if *scope != Scope::Operator {
            self.check_backup_limit(&archive, &record).await?;
        }
        let request = Request::Archive(ArchiveRequest::BackUp {
            name: name.to_owned(),
            id: record.id,
            is_fresh: order.force,
        });
        Ok(summary(&self.order(&request).await?))
    }

    /// Young backups cannot be removed, so nothing else keeps one customer from filling the place.
    async fn check_backup_limit(&self, archive: &Archive, record: &TenantRecord) -> Result<()> {
        let (series, retention) = (archive.series(record), archive.policy.retention());
        let most = retention.count as usize + EXTRA_BACKUPS_MAX;
        let Some(until) = self.backups.full_until(&series, retention, most).await? else {
            return Ok(());
        };
        let next = Timestamp::from_second(until.0 / 1_000_000 + 1).unwrap_or(Timestamp::MAX);
        Err(Error::Refused(format!(
            "database {:?} has reached its limit of {most} backups that are too recent to be removed; \
             the next can be taken at {next}, or by the operator",
            record.name
        )))
    }

    /// What the directory has of a database at this moment. It wakes nothing.
    pub async fn state_of(&self, scope: &Scope, name: &str) -> Result<Database> {
        Ok(summary(&*self.current_in(scope, name).await?))
    }

    /// Those of the database that has this name now, the latest first.
    pub async fn backups_of(&self, scope: &Scope, name: &str) -> Result<Vec<Backup>> {
        let record = self.current_in(scope, name).await?;
        let Some(archive) = self.archive().await? else { return Ok(Vec::new()) };
        let (series, writer) = (archive.series(&record), Some(&archive.writer));
        let entries = self.backups.list(&series.folder(), writer, |name| series.has(name)).await?;
        Ok(entries.into_iter().map(describe).collect())
    }

    pub async fn backups_before_rewinds(&self, scope: &Scope, name: &str) -> Result<Vec<Backup>> {
        let record = self.current_in(scope, name).await?;
        let states = Vec::from_iter(record.inherited(Inheritance::History));
        let archive = self.archive().await?.filter(|_| !states.is_empty());
        let Some(archive) = archive else { return Ok(Vec::new()) };
        let earlier = Vec::from_iter(states.into_iter().map(|it| archive.series_of(name, it)));
        let is_earlier = |name: &str| earlier.iter().any(|it| it.has(name));
        let folder = archive.series(&record).folder();
        let entries = self.backups.list(&folder, Some(&archive.writer), is_earlier).await?;
        Ok(entries.into_iter().map(describe).collect())
    }

    /// All that are under a name or an address: of dropped databases too, and of other clusters.
    pub async fn backups_at(&self, place: &str) -> Result<Vec<Backup>> {
        let folder = self.locate(place).await?;
        let writer = Archive::of(&self.mirror.read()).map(|it| it.writer);
        let entries = self.backups.list(&folder, writer.as_ref(), |_| true).await?;
        Ok(entries.into_iter().map(describe).collect())
    }

    /// Returns once the database is recorded. It is then filled whatever crashes, and served when full.
    pub async fn restore_database(
        &self,
        scope: &Scope,
        order: RestoreDatabase,
        request_key: Option<&[u8]>,
    ) -> Result<CreatedDatabase> {
        let RestoreDatabase { name, from, size_bytes, tps, customer } = order;
        let order =
            RestoreDatabaseAt { name, from, at: None, by_clocks: false, size_bytes, tps, customer };
        self.restore_database_at(scope, order, request_key).await
    }

    /// The same, to a moment if the order has one.
    pub async fn restore_database_at(
        &self,
        scope: &Scope,
        order: RestoreDatabaseAt,
        request_key: Option<&[u8]>,
    ) -> Result<CreatedDatabase> {
        let RestoreDatabaseAt { name, from, at, by_clocks, size_bytes, tps, customer } = order;
        let moment = at.as_deref().map(|it| parse_moment(it, by_clocks)).transpose()?;
        let customer = scope.owner(customer)?;
        check_name("database", &name)?;
        self.learn_branch().await?;
        let (series, record) = self.series_meant(scope, &from, &name).await?.unzip();
        if let Some(record) = record.as_ref().filter(|_| *scope != Scope::Operator) {
            self.check_not_suspended(record)?;
        }
        let (place, hold) =
            (self.locate(&from).await?, self.draw_hold(&name, &customer, request_key));
        let (backup, replay) = match moment {
            Some(moment) => {
                Box::pin(self.plan_restore(&place, record.as_ref(), moment, false)).await?
            }
            None => (place.clone(), None),
        };
        let (held, manifest) = self.hold_backup(&backup, series.as_ref(), &name, hold).await?;
        let source = held.source.clone();
        let former_bytes = manifest.quota.size_bytes.max(manifest.used_bytes);
        // It may have been resized since that backup.
        let former_bytes = former_bytes.max(moment.and(record).map_or(0, |it| it.quota.size_bytes));
        let order = CreateDatabase {
            name,
            customer,
            size_bytes: size_bytes.unwrap_or(former_bytes.max(SIZE_BYTES_MIN)),
            tps: tps.unwrap_or(manifest.quota.tps),
        };
        let is_by_name_alone = series.is_none() && source.address != place;
        let checked = self.check_restore(&order, &source, &manifest, is_by_name_alone).await;
        let checked = checked.and(check_size(size_bytes, &manifest));
        let restore = held.restore(&manifest, replay, None);
        let created = match checked {
            Ok(()) => self.create(scope, order, request_key, Some(restore)).await,
            Err(refusal) => Err(refusal),
        };
        self.conclude_order(held, created).await
    }

    pub(super) fn draw_hold(
        &self,
        name: &str,
        customer: &Option<String>,
        request_key: Option<&[u8]>,
    ) -> Hold {
        let chance = self.cluster.env().random_u64();
        let key = request_key.map_or_else(|| chance.to_be_bytes().into(), <[u8]>::to_vec);
        Hold::of_attempt(&format::encode(&(name, customer, key)), chance)
    }

    pub(super) async fn conclude_order<T>(&self, held: Held, created: Result<T>) -> Result<T> {
        if !matches!(created, Err(Error::Unavailable(_))) {
            self.settle_hold(held, created.is_ok()).await;
        }
        created
    }

    /// BRANCH-3. A cluster that has just come up on old disks must not take the branch that those were on
    /// for its own, and another cell may just have begun one.
    pub(super) async fn learn_branch(&self) -> Result<()> {
        if self.archive().await?.is_some() {
            let check = Request::Archive(ArchiveRequest::CheckSites);
            self.agent.ask_directory::<()>(self.agent.root(), &check, CHANGE_PATIENCE).await?;
        }
        self.catch_up_with_root().await
    }

    /// Of an order that was answered. If that was a repeat, the restore has the hold of the first.
    async fn settle_hold(&self, mut held: Held, was_granted: bool) {
        let Ok(seen) = self.tenants.search(&held.name, None, CHANGE_PATIENCE).await else { return };
        match seen.and_then(|it| it.record.hold()) {
            Some(hold) if hold == held.hold => {}
            None if was_granted => return,
            _ => self.backups.release(&held.source, held.hold).await,
        }
        held.is_settled = true;
    }

    /// The latest may be removed just as it is found, and is then no longer the latest.
    pub(super) async fn hold_backup(
        &self,
        place: &Address,
        series: Option<&Series>,
        name: &str,
        hold: Hold,
    ) -> Result<(Held, Manifest)> {
        let writer = Archive::of(&self.mirror.read()).map(|it| it.writer);
        for _ in 0..FINDS_MAX {
            let (source, manifest) = self.backups.find(place, writer.as_ref(), series).await?;
            let (agent, backups) = (self.agent.clone(), self.backups.clone());
            let (name, call) = (name.to_owned(), Call::current());
            let mut held = Held { agent, backups, call, name, source, hold, is_settled: false };
            if self.backups.hold(&held.source, hold).await? {
                return Ok((held, manifest));
            }
            held.is_settled = true;
        }
        Err(Error::Unavailable(format!("the backups at {place} are being removed; try again")))
    }

    async fn check_restore(
        &self,
        order: &CreateDatabase,
        source: &Source,
        manifest: &Manifest,
        is_by_name_alone: bool,
    ) -> Result<()> {
        if manifest.format > self.format_in_force().await? {
            let format = manifest.format;
            return Err(Error::Refused(format!(
                "the backup is in {format}; see `rookery fleet upgrade`"
            )));
        }
        if let Some(customer) = order.customer.as_ref().filter(|_| is_by_name_alone)
            && let Some(owner) = self.backups.owner(source).await?.filter(|it| it != customer)
        {
            return Err(Error::Refused(format!(
                "the latest backup there is of a database of customer {owner:?}; if it is meant for \
                 {customer:?}, give its whole address, {}",
                source.address
            )));
        }
        Ok(self.backups.check_shared(source).await?)
    }

    /// A name means the database that has it now, unless that is the one being made. A customer can
    /// mean nothing else, since the rest of a name's backups may be those of its earlier owners.
    async fn series_meant(
        &self,
        scope: &Scope,
        from: &str,
        new: &str,
    ) -> Result<Option<(Series, TenantRecord)>> {
        let (database, backup) = from.split_once('/').map_or((from, None), |it| (it.0, Some(it.1)));
        if *scope == Scope::Operator && (backup.is_some() || from == new) {
            return Ok(None);
        }
        let archive = self.archive().await?.ok_or_else(Error::no_vault)?;
        let seen = self.tenants.search(database, None, CHANGE_PATIENCE).await?;
        seen.iter().flat_map(|it| &it.nodes).for_each(|it| self.cluster.network().introduce(it));
        let seen = seen.filter(|seen| scope.reaches(&seen.record));
        check_meant(database, seen.as_ref().map(|it| it.record.id))?;
        let (series, record) = match seen {
            Some(seen) => (archive.series(&seen.record), seen.record.clone()),
            None if *scope == Scope::Operator => return Ok(None),
            None => return Err(Error::no_database(database)),
        };
        if backup.is_some_and(|backup| backup.contains('/') || !series.has(backup)) {
            return Err(Error::not_for_customers());
        }
        Ok(Some((series, record)))
    }

    pub(super) async fn archive(&self) -> Result<Option<Archive>> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        Ok(Archive::of(&self.mirror.read()))
    }

    async fn locate(&self, place: &str) -> Result<Address> {
        if place.starts_with('/') || place.contains(':') {
            return Address::parse(place).map_err(Error::Invalid);
        }
        let root = self.archive().await?.ok_or_else(Error::no_vault)?.policy.root;
        Address::parse(&format!("{root}/{place}")).map_err(Error::Invalid)
    }
}

fn check_size(size_bytes: Option<u64>, manifest: &Manifest) -> Result<()> {
    if size_bytes.is_some_and(|size_bytes| size_bytes < manifest.used_bytes) {
        let used = ByteSize(manifest.used_bytes).display().si();
        return Err(Error::Invalid(format!("the backup holds {used}; give a larger size")));
    }
    Ok(())
}

fn describe(Entry { name, address, manifest, .. }: Entry) -> Backup {
    let sound = manifest.as_ref().ok();
    Backup {
        name,
        address: address.to_string(),
        unix_seconds: sound.map(|it| it.taken_at.0.div_euclid(1_000_000)),
        used_bytes: sound.map(|it| it.used_bytes),
        stored_bytes: sound.map(|it| it.stored_bytes()),
        flaw: manifest.as_ref().err().map(ToString::to_string),
    }
}
