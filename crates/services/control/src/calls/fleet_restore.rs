//! Making a cluster that was lost again, from its backups and its archive.
//!
//! Each database is an ordinary restore to the latest moment, which keeps its logins. What has been restored
//! once is left as it has since become, so the whole can be repeated.
//!
//! An archive may also be of the fleet's own *past*: a former branch or place, or that of a cluster which it descends
//! from. What the fleet lacks of its tokens and quotas has then been removed since. So it gives only databases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use jiff::Timestamp;
use rookery_backup::{Address, Forebear, Moment, lineage_id};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::Format;

use super::CHANGE_PATIENCE;
use crate::api::{
    END_UNCHECKED, FleetRestore, OrderedRestore, RestoreFleet, RetirePolicy, STILL_READING,
};
use crate::credentials::Inheritance;
use crate::directory::{
    Archive, ArchiveRequest, ArchivedDirectory, ArchivedTenant, Fate, List, NewTenant, Request,
};
use crate::record::{Change, LoginKey, TenantRecord};
use crate::{Control, Error, Result};

const DATABASES_PER_CALL: usize = 16;
const ENDED_LATER: &str = "a later archive of that cluster, from which this one was restored, shows that it has been \
                           dropped since; `rookery db restore` restores it by its address";
const UNATTESTED_MICROS_MAX: i64 = 15_000_000;
const RECORDS_AT_ONCE: usize = 64;

fn once(change: Change) -> Request {
    Request::Archive(ArchiveRequest::RestoreOnce(Box::new(change)))
}

fn is_as_restored(record: &TenantRecord) -> bool {
    let has = |kind| record.inherited(kind).next().is_some();
    has(Inheritance::Lineage) && !has(Inheritance::History)
}

fn ambiguous(last: &ArchivedTenant, others: &[ArchivedTenant]) -> Error {
    let others = Vec::from_iter(others.iter().map(|it| it.id.to_string())).join(" and ");
    Error::Refused(format!(
        "nodes have run on old disks, so {others} and {0} have this name, and neither has ended; \
         --partial restores {0}, which was served last, and `rookery db restore` any by the address \
         of one of its backups",
        last.id
    ))
}

impl Control {
    pub async fn restore_fleet(&self, order: RestoreFleet) -> Result<FleetRestore> {
        self.restore_fleet_to(order, Moment::Latest).await
    }

    /// The same, of as much as an archive with gaps or damage still has.
    pub async fn restore_fleet_partly(&self, order: RestoreFleet) -> Result<FleetRestore> {
        self.restore_fleet_to(order, Moment::LastWhole).await
    }

    async fn restore_fleet_to(&self, order: RestoreFleet, moment: Moment) -> Result<FleetRestore> {
        self.mirror.catch_up(CHANGE_PATIENCE).await?;
        let (archive, lists) = self
            .find_archive(&Address::parse(&order.from).map_err(Error::Invalid)?, moment)
            .await?;
        if moment == Moment::Latest
            && let Some(place) = self.backups.left_for(&archive).await?
        {
            return Err(Error::Refused(format!(
                "this place may lack commits that the cluster archived at {place}; restore from there, \
                 or with --partial what there is here"
            )));
        }
        let (attested_at, now) =
            (self.backups.last_attested(&archive).await?, self.agent.cell_time().await);
        // The lost cluster's clocks may have been ahead.
        let left_at = attested_at
            .filter(|&it| it > now)
            .map_or(now, |it| UnixMicros(it.0 + UNATTESTED_MICROS_MAX));
        if order.after.is_none() {
            Box::pin(self.succeed(Forebear { archive: archive.clone(), attested_at }, moment))
                .await?;
            // Otherwise each restore reads every unsorted file, as it must where the place may only be read.
            _ = self.backups.sort_foreign(&archive).await;
            let latest = &lists[lists.len() - 1];
            // No database is restored before all tokens are, so a repeat needs none of them either.
            if !self.is_own(&archive) && !self.has_any_of(&lists).await? {
                self.restore_customers(&latest.directory).await?;
            }
            Box::pin(self.restore_addresses(latest, &lists)).await?;
        }
        let survivors = Box::pin(self.survivors_of(&archive, attested_at)).await?;
        let named = List::databases(lists);
        let has_survived = |it: &ArchivedTenant| {
            survivors.as_ref().is_none_or(|all| all.contains(&it.login_key()))
        };
        let count = named.len();
        let next = named.iter().filter(|it| Some(it.0) > order.after.as_ref());
        let restore = async |(name, namesakes): (&String, &Vec<ArchivedTenant>)| {
            if !namesakes.iter().any(has_survived) {
                return Some(OrderedRestore {
                    name: name.clone(),
                    failure: Some(ENDED_LATER.into()),
                });
            }
            // What the fleet has is later than all that such an archive says of it.
            if (survivors.is_some() || self.is_own(&archive))
                && let Ok(Some(seen)) = self.tenants.search(name, None, CHANGE_PATIENCE).await
                && namesakes.iter().any(|it| it.login_key() == seen.record.login_key())
                && !seen.record.is_restoring()
            {
                return Some(OrderedRestore { name: name.clone(), failure: None });
            }
            self.order_restore((&archive, left_at), namesakes, moment).await
        };
        let restores = Vec::from_iter(next.take(DATABASES_PER_CALL).map(&restore));
        let ordered = join_all(restores).await;
        if matches!(ordered.first(), Some(None)) {
            return Err(Error::Unavailable(STILL_READING.into()));
        }
        let mut databases = Vec::from_iter(ordered.into_iter().map_while(|it| it));
        if moment == Moment::Latest && !self.backups.shows_its_end(&archive).await? {
            databases.iter_mut().for_each(|it| _ = it.failure.get_or_insert(END_UNCHECKED.into()));
        }
        let used_until_unix_seconds =
            attested_at.filter(|_| order.after.is_none()).map(|it| it.0 / 1_000_000);
        Ok(FleetRestore { count, databases, used_until_unix_seconds })
    }

    /// The URLs that the archive's cluster still listed later, if the fleet has been restored from a later archive of it.
    async fn survivors_of(
        &self,
        archive: &Address,
        attested_at: Option<UnixMicros>,
    ) -> Result<Option<BTreeSet<LoginKey>>> {
        if self.cluster.format() < Format::FIFTEEN {
            return Ok(None);
        }
        let request = Request::Archive(ArchiveRequest::Forebears);
        let mut later: Vec<Forebear> =
            self.agent.ask_directory(self.agent.root(), &request, CHANGE_PATIENCE).await?;
        later.retain(|it| it.is_after(archive, attested_at));
        let Some(last) = later.into_iter().max_by_key(|it| it.attested_at) else { return Ok(None) };
        let lists = self.backups.read_lists(&last.archive).await?.into_iter();
        // A list that is damaged or gone shows nothing.
        let lists: Option<Vec<_>> = lists.map(|it| List::decode(&it.ok()?).ok()).collect();
        let logins = |lists| {
            List::databases(lists).into_values().flatten().map(|it| it.login_key()).collect()
        };
        Ok(lists.filter(|it| !it.is_empty()).map(logins))
    }

    /// Whether the fleet has, or has had, a database with one of their URLs.
    async fn has_any_of(&self, lists: &[List]) -> Result<bool> {
        // The mirror lacks those of other cells, and those that were purged.
        let sample = lists.iter().flat_map(|it| it.directory.tenants.iter().take(RECORDS_AT_ONCE));
        Ok(lists.iter().any(|it| it.shares_a_database_with(&self.mirror))
            || try_join_all(Vec::from_iter(sample.map(|it| self.has_had(it))))
                .await?
                .contains(&true))
    }

    async fn has_had(&self, old: &ArchivedTenant) -> Result<bool> {
        let seen = self.tenants.search(&old.name, None, CHANGE_PATIENCE).await?;
        Ok(seen.is_some_and(|it| it.record.login_key() == old.login_key())
            || self.has_ended(old).await?)
    }

    /// Fails if another cluster has gone on from there.
    async fn succeed(&self, forebear: Forebear, moment: Moment) -> Result<()> {
        let own = self.archive().await?.map(|it| it.policy);
        if moment == Moment::Latest
            && let Some((sign, place)) =
                self.backups.successor(&forebear, own.as_ref().map(|it| it.cluster)).await?
        {
            return Err(Error::Refused(format!(
                "this place may lack commits, since a cluster that was restored from it has gone on at {place}; \
                 restore from there, or if that was only a drill, remove {sign}"
            )));
        }
        let request = Request::Archive(ArchiveRequest::NoteForebear(forebear.clone()));
        self.agent.ask_directory::<()>(self.agent.root(), &request, CHANGE_PATIENCE).await?;
        if let Some(own) = own {
            // The place may be one that can only be read.
            _ = self.backups.note_succession(&forebear, own.cluster, &own.root).await;
        }
        Ok(())
    }

    /// With the lists of its cells, the one with the fleet's latest records last. This cluster's own archive is not meant.
    async fn find_archive(&self, at: &Address, moment: Moment) -> Result<(Address, Vec<List>)> {
        let (own, mut found) = (self.archive().await?.map(|it| it.folder()), Vec::new());
        for archive in self.backups.archives_at(at).await? {
            let mut cells = Vec::new();
            if Some(&archive) != own.as_ref() {
                for bytes in self.backups.read_lists(&archive).await? {
                    let bytes = match bytes {
                        Ok(bytes) => bytes,
                        Err(_) if moment == Moment::LastWhole => continue,
                        Err(flaw) => {
                            return Err(Error::Refused(format!(
                                "the archive is damaged: {flaw}; --partial restores those of any other cells, \
                                 and `rookery db restore` each of the rest by its address"
                            )));
                        }
                    };
                    let unreadable =
                        |error| Error::Refused(format!("cannot read {archive}: {error}"));
                    cells.push(List::decode(&bytes).map_err(unreadable)?);
                }
            }
            cells.sort_by_key(|it| (it.edition, it.directory.saved_at));
            found.extend((!cells.is_empty()).then_some((archive, cells)));
        }
        if found.len() > 1 {
            let describe = |(archive, cells): &(Address, Vec<List>)| {
                let saved_at = cells[cells.len() - 1].directory.saved_at;
                let time = Timestamp::from_second(saved_at.0 / 1_000_000);
                format!("{archive} (of {})", time.unwrap_or_default())
            };
            let all = Vec::from_iter(found.iter().map(describe)).join(", ");
            return Err(Error::Refused(format!(
                "several clusters or branches have archived there; name one of {all}"
            )));
        }
        found.pop().ok_or_else(|| {
            Error::Refused(format!("no other cluster has an archive at {at}; `rookery db restore` restores a backup by its address"))
        })
    }

    async fn restore_customers(&self, directory: &ArchivedDirectory) -> Result<()> {
        let quotas = directory
            .quotas
            .iter()
            .cloned()
            .map(|(customer, limit)| Change::Quota { customer, limit });
        let tokens = directory.tokens.iter().cloned().map(Change::Token);
        let requests = Vec::from_iter(quotas.chain(tokens).map(once));
        for requests in requests.chunks(RECORDS_AT_ONCE) {
            let ask = |it| self.agent.ask_directory::<()>(self.agent.root(), it, CHANGE_PATIENCE);
            try_join_all(Vec::from_iter(requests.iter().map(ask))).await?;
        }
        Ok(())
    }

    /// Every cell has them before any of their databases is served. One that the fleet has had keeps what it has now.
    async fn restore_addresses(&self, latest: &List, all: &[List]) -> Result<()> {
        let tenants = all.iter().flat_map(|it| &it.directory.tenants);
        let tenants = BTreeMap::from_iter(tenants.map(|it| (it.login_key(), it)));
        let restore = async |(login, ranges): &(_, Arc<[_]>)| match tenants.get(login) {
            Some(tenant) if !self.has_had(tenant).await? => {
                self.check_addresses_are_heeded()?;
                let request = once(Change::AllowedAddresses(*login, ranges.clone()));
                self.change_fleet_wide::<()>(&request).await.map(drop)
            }
            _ => Ok(()),
        };
        for some in latest.allowed_addresses.chunks(RECORDS_AT_ONCE) {
            try_join_all(Vec::from_iter(some.iter().map(&restore))).await?;
        }
        Ok(())
    }

    /// `None` while its files are still being read.
    async fn order_restore(
        &self,
        source: (&Address, UnixMicros),
        namesakes: &[ArchivedTenant],
        moment: Moment,
    ) -> Option<OrderedRestore> {
        let (tenant, others) = namesakes.split_last().expect("some tenant has each name");
        let failure = match others.is_empty() || moment == Moment::LastWhole {
            true => Box::pin(self.recreate(source, tenant, moment)).await.err(),
            false => Some(ambiguous(tenant, others)),
        };
        let failure = failure.map(|it| it.to_string());
        (failure.as_deref() != Some(STILL_READING))
            .then(|| OrderedRestore { name: tenant.name.clone(), failure })
    }

    async fn recreate(
        &self,
        (archive, left_at): (&Address, UnixMicros),
        old: &ArchivedTenant,
        moment: Moment,
    ) -> Result<()> {
        let ArchivedTenant { name, customer, .. } = old;
        let seen = self.tenants.search(name, None, CHANGE_PATIENCE).await?;
        let record = match seen.filter(|it| it.record.verifier.salt() == old.verifier.salt()) {
            // It has been rewound since, or was restored by a build that recorded nothing of that.
            Some(seen) if !is_as_restored(&seen.record) => return Ok(()),
            Some(seen) => seen.record.clone(),
            None => {
                self.check_not_ended(archive, old).await?;
                let backups = self.backups.list_for(archive, name, old.id).await?;
                let Some(lineage) = backups.first().and_then(|it| lineage_id(&it.name)) else {
                    return Err(Error::Refused("it had not been backed up yet".into()));
                };
                let (backup, replay) = match moment {
                    Moment::LastWhole => (self.backups.plan_last_whole(backups).await)
                        .ok_or_else(|| Error::Unavailable(STILL_READING.into()))??,
                    _ => self.backups.plan(&backups, moment, None).await?,
                };
                let (held, manifest) = self
                    .hold_backup(&backup, None, name, self.draw_hold(name, customer, None))
                    .await?;
                let mut restore = held.restore(&manifest, replay, None);
                restore.granted_tps = old.quota.tps;
                let tenant = Box::new(NewTenant {
                    name: name.clone(),
                    customer: customer.clone(),
                    quota: old.quota,
                    verifier: old.verifier.clone(),
                    restore: Some(restore),
                    check: None,
                });
                let mut former_verifiers = old.former_verifiers.clone();
                let lineage = old.verifier.noting(Inheritance::Lineage, TenantId(lineage));
                former_verifiers.push(lineage.dated(left_at));
                former_verifiers.extend(
                    old.is_suspended.then(|| old.verifier.noting(Inheritance::Suspension, old.id)),
                );
                let request =
                    Request::Archive(ArchiveRequest::Recreate { tenant, former_verifiers });
                self.conclude_order(held, self.create_somewhere(name, &request).await).await?.1
            }
        };
        let (tenant, policy) = (record.id, old.retire_policy);
        if old.is_suspended {
            self.change_fleet_wide::<()>(&once(Change::Suspension(tenant))).await?;
        }
        if policy != RetirePolicy::Auto {
            self.change_fleet_wide::<()>(&once(Change::RetirePolicy(tenant, policy))).await?;
        }
        Ok(())
    }

    /// Whether this very cluster has written it.
    fn is_own(&self, archive: &Address) -> bool {
        Archive::of(&self.mirror.read()).is_some_and(|it| it.writer.is_cluster_of(archive))
    }

    async fn has_ended(&self, old: &ArchivedTenant) -> Result<bool> {
        let request = Request::Archive(ArchiveRequest::HasEnded(old.login_key()));
        let ask = |cell| self.agent.ask_directory::<bool>(cell, &request, CHANGE_PATIENCE);
        Ok(try_join_all(self.agent.cells().into_iter().map(ask)).await?.contains(&true))
    }

    async fn check_not_ended(&self, archive: &Address, old: &ArchivedTenant) -> Result<()> {
        // A purge notes the URL only of one that was restored or rewound. Any other is known by its id.
        let home = PartitionId(old.id.0);
        if self.has_ended(old).await?
            || self.is_own(archive)
                && self.agent.fates(&[(home, None)]).await? == [(home, Fate::Purged)]
        {
            return Err(Error::Refused(
                "this cluster has had it, and it has been dropped since".into(),
            ));
        }
        Ok(())
    }
}
