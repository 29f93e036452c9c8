//! The calls about backups, on any node.

use std::time::Duration;

use bytesize::ByteSize;
use rookery_backup::{Address, Entry, Hold, Manifest, Series, Source};
use rookery_runtime::format;

use super::CHANGE_PATIENCE;
use super::databases::{check_name, summary};
use crate::api::{
    Backup, BackupSchedule, CreateDatabase, CreatedDatabase, Database, FleetBackups, OrderBackup,
    RestoreDatabase,
};
use crate::directory::{Request, Restore};
use crate::record::{Amendment, BackupPolicy, Charter, Chore};
use crate::{Control, Error, Result, Scope};

const KEEP_MAX: u32 = 1000;
const FINDS_MAX: usize = 3;

impl Control {
    /// Makes whatever change is asked for, once the nodes of this cell have shown that they see the place.
    pub async fn schedule_backups(&self, order: BackupSchedule) -> Result<FleetBackups> {
        if order.keep.is_some_and(|keep| !(1..=KEEP_MAX).contains(&keep)) {
            return Err(Error::Invalid(format!("keep from 1 to {KEEP_MAX} backups")));
        }
        // It needs every cell, and a call that fails for want of one must not have changed anything.
        let mut failing = self.list_databases(&Scope::Operator).await?;
        failing.retain(|database| database.failure.is_some());
        let mut policy = self.backup_policy().await?;
        if order != BackupSchedule::default() {
            let root =
                order.to.as_deref().map(Address::parse).transpose().map_err(Error::Invalid)?;
            if let Some(root) = &root {
                self.backups.claim(root).await?;
            }
            let (period, keep) = (order.every_seconds.map(Duration::from_secs), order.keep);
            let request = Request::Amend(Amendment::Backups { root, period, keep });
            policy = self.change_fleet_wide::<Charter>(&request).await?.backups;
        }
        let schedule = policy.map(|policy| BackupSchedule {
            to: Some(policy.root.to_string()),
            every_seconds: Some(policy.period.unwrap_or_default().as_secs()),
            keep: Some(policy.keep),
        });
        Ok(FleetBackups { schedule: schedule.unwrap_or_default(), failing })
    }

    /// Returns once the order is recorded. The backup will have every commit from before this call.
    pub async fn back_up(&self, scope: &Scope, name: &str, order: OrderBackup) -> Result<Database> {
        self.backup_policy().await?.ok_or_else(Error::no_vault)?;
        let id = self.current_in(scope, name).await?.id;
        let request = Request::BackUp { name: name.to_owned(), id, is_fresh: order.force };
        Ok(summary(&self.order(&request).await?))
    }

    /// What the directory has of a database at this moment. It wakes nothing.
    pub async fn state_of(&self, scope: &Scope, name: &str) -> Result<Database> {
        Ok(summary(&*self.current_in(scope, name).await?))
    }

    /// Those of the database that has this name now, the latest first.
    pub async fn backups_of(&self, scope: &Scope, name: &str) -> Result<Vec<Backup>> {
        let record = self.current_in(scope, name).await?;
        let Some(policy) = self.backup_policy().await? else { return Ok(Vec::new()) };
        let series = policy.series(&record);
        let entries = self.backups.list(&series.folder(), |name| series.has(name)).await?;
        Ok(entries.into_iter().map(describe).collect())
    }

    /// All that are under a name or an address: of dropped databases too, and of other clusters.
    pub async fn backups_at(&self, place: &str) -> Result<Vec<Backup>> {
        let entries = self.backups.list(&self.locate(place).await?, |_| true).await?;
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
        let customer = scope.owner(customer)?;
        check_name("database", &name)?;
        let series = self.series_meant(scope, &from, &name).await?;
        let (place, env) = (self.locate(&from).await?, self.cluster.env());
        let key = request_key.map_or_else(|| env.random_u64().to_be_bytes().into(), <[u8]>::to_vec);
        let hold = Hold::of_order(&format::encode(&(&name, &customer, key)));
        let (source, manifest) = self.hold_backup(&place, series.as_ref(), hold).await?;
        let order = CreateDatabase {
            name,
            customer,
            size_bytes: size_bytes.unwrap_or(manifest.quota.size_bytes.max(manifest.used_bytes)),
            tps: tps.unwrap_or(manifest.quota.tps),
        };
        let is_by_name_alone = series.is_none() && source.address != place;
        let checked = self.check_restore(&order, &source, &manifest, is_by_name_alone).await;
        let checked = checked.and(check_size(size_bytes, &manifest));
        let (name, partitions) = (order.name.clone(), manifest.parts.len());
        let chore = Box::new(Chore::Restore { source: source.clone(), partitions, hold });
        let (granted_tps, stored_bytes) = (manifest.quota.tps, manifest.stored_bytes());
        let restore = Restore { chore, granted_tps, stored_bytes, partitions };
        let created = match checked {
            Ok(()) => self.create(scope, order, request_key, Some(restore)).await,
            Err(refusal) => Err(refusal),
        };
        if !self.may_need(&name, (&source, hold), &created).await {
            self.backups.release(&source, hold).await;
        }
        created
    }

    /// An order that is repeated may be refused though the first was granted, or find a later backup.
    async fn may_need(
        &self,
        name: &str,
        held: (&Source, Hold),
        created: &Result<CreatedDatabase>,
    ) -> bool {
        match created {
            Ok(it) if !it.database.restoring || it.database.failure.is_some() => return false,
            Err(Error::Unavailable(_)) => return true,
            _ => {}
        }
        let Ok(seen) = self.tenants.search(name, None, CHANGE_PATIENCE).await else { return true };
        match seen.as_ref().and_then(|it| it.record.chore.as_deref()) {
            Some(Chore::Restore { source, hold, .. }) if *hold == held.1 => source == held.0,
            _ => created.is_ok(),
        }
    }

    /// The latest may be removed just as it is found, and is then no longer the latest.
    async fn hold_backup(
        &self,
        place: &Address,
        series: Option<&Series>,
        hold: Hold,
    ) -> Result<(Source, Manifest)> {
        for _ in 0..FINDS_MAX {
            let (source, manifest) = self.backups.find(place, series).await?;
            if self.backups.hold(&source, hold).await? {
                return Ok((source, manifest));
            }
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
    async fn series_meant(&self, scope: &Scope, from: &str, new: &str) -> Result<Option<Series>> {
        let (database, backup) = from.split_once('/').map_or((from, None), |it| (it.0, Some(it.1)));
        if *scope == Scope::Operator && (backup.is_some() || from == new) {
            return Ok(None);
        }
        let policy = self.backup_policy().await?.ok_or_else(Error::no_vault)?;
        let seen = self.tenants.search(database, None, CHANGE_PATIENCE).await?;
        let series = match seen.filter(|seen| scope.reaches(&seen.record)) {
            Some(seen) => policy.series(&seen.record),
            None if *scope == Scope::Operator => return Ok(None),
            None => return Err(Error::no_database(database)),
        };
        if backup.is_some_and(|backup| backup.contains('/') || !series.has(backup)) {
            return Err(Error::not_for_customers());
        }
        Ok(Some(series))
    }

    async fn backup_policy(&self) -> Result<Option<BackupPolicy>> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        Ok(self.mirror.read().charter.backups.clone())
    }

    async fn locate(&self, place: &str) -> Result<Address> {
        if place.starts_with('/') || place.contains(':') {
            return Address::parse(place).map_err(Error::Invalid);
        }
        let root = self.backup_policy().await?.ok_or_else(Error::no_vault)?.root;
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

fn describe(Entry { name, address, manifest }: Entry) -> Backup {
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
