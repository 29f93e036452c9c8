//! Making a cluster that was lost again, from its backups and its archive.
//!
//! Each database is an ordinary restore to the latest moment, which keeps its logins. What is there already
//! is left as it is, so the whole can be repeated.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use jiff::Timestamp;
use rookery_backup::{Address, Moment};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::{self, Format};

use super::CHANGE_PATIENCE;
use crate::api::{FleetRestore, OrderedRestore, RestoreFleet, RetirePolicy, SetQuota, Totals};
use crate::directory::{ArchiveRequest, ArchivedDirectory, ArchivedTenant, NewTenant, Request};
use crate::{Control, Error, Result};

const DATABASES_PER_CALL: usize = 16;
const RECORDS_AT_ONCE: usize = 64;

impl Control {
    pub async fn restore_fleet(&self, order: RestoreFleet) -> Result<FleetRestore> {
        if self.format_in_force().await? < Format::SIX {
            return Err(Error::Refused("this cluster needs `rookery fleet upgrade` first".into()));
        }
        let (archive, cells) =
            self.find_archive(&Address::parse(&order.from).map_err(Error::Invalid)?).await?;
        if order.after.is_none() {
            // Otherwise each restore reads every unsorted file, as it must where the place may only be read.
            _ = self.backups.sort(&archive, UnixMicros(i64::MAX)).await;
            self.restore_customers(&cells[cells.len() - 1]).await?;
        }
        let tenants = cells.into_iter().flat_map(|it| it.tenants);
        let tenants = BTreeMap::from_iter(tenants.map(|it| (Some(it.name.clone()), it)));
        let count = tenants.len();
        let next = tenants.iter().filter(|it| *it.0 > order.after).take(DATABASES_PER_CALL);
        let restores = Vec::from_iter(next.map(|(_, tenant)| self.order_restore(&archive, tenant)));
        Ok(FleetRestore { count, databases: join_all(restores).await })
    }

    /// With the directories of its cells, the latest last. This cluster's own archive is not meant.
    async fn find_archive(&self, at: &Address) -> Result<(Address, Vec<ArchivedDirectory>)> {
        let (own, mut found) = (self.archive().await?.map(|it| it.folder()), Vec::new());
        for archive in self.backups.archives_at(at).await? {
            let mut cells = Vec::<ArchivedDirectory>::new();
            if Some(&archive) != own.as_ref() {
                for bytes in self.backups.read_directories(&archive).await? {
                    let unreadable =
                        |error| Error::Refused(format!("cannot read {archive}: {error}"));
                    cells.push(format::decode(&bytes).map_err(unreadable)?);
                }
            }
            cells.sort_by_key(|it| it.saved_at);
            found.extend((!cells.is_empty()).then_some((archive, cells)));
        }
        if found.len() > 1 {
            let describe = |(archive, cells): &(Address, Vec<ArchivedDirectory>)| {
                let time = Timestamp::from_second(cells[cells.len() - 1].saved_at.0 / 1_000_000);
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
        let set_quota = |(customer, limit): &(Option<std::sync::Arc<str>>, Totals)| {
            let (databases, size_bytes, tps) =
                (Some(limit.databases), Some(limit.size_bytes), Some(limit.tps));
            Request::SetQuota(SetQuota {
                customer: customer.as_deref().map(String::from),
                databases,
                size_bytes,
                tps,
            })
        };
        let tokens = directory.tokens.iter().cloned().map(Request::IssueToken);
        let requests = Vec::from_iter(directory.quotas.iter().map(set_quota).chain(tokens));
        for requests in requests.chunks(RECORDS_AT_ONCE) {
            let ask = |it| self.agent.ask_directory::<()>(self.agent.root(), it, CHANGE_PATIENCE);
            try_join_all(Vec::from_iter(requests.iter().map(ask))).await?;
        }
        Ok(())
    }

    async fn order_restore(&self, archive: &Address, tenant: &ArchivedTenant) -> OrderedRestore {
        let failure = Box::pin(self.recreate(archive, tenant)).await.err();
        OrderedRestore { name: tenant.name.clone(), failure: failure.map(|it| it.to_string()) }
    }

    async fn recreate(&self, archive: &Address, old: &ArchivedTenant) -> Result<()> {
        let ArchivedTenant { name, customer, .. } = old;
        let seen = self.tenants.search(name, None, CHANGE_PATIENCE).await?;
        let record = match seen.filter(|it| it.record.verifier.salt() == old.verifier.salt()) {
            Some(seen) if !seen.record.is_restoring() => return Ok(()),
            Some(seen) => seen.record.clone(),
            None => {
                let backups = self.backups.list_for(archive, name, old.id).await?;
                if backups.is_empty() {
                    return Err(Error::Refused("it had not been backed up yet".into()));
                }
                let (backup, replay) = self.backups.plan(&backups, Moment::Latest, None).await?;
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
                let former_verifiers = old.former_verifiers.clone();
                let request =
                    Request::Archive(ArchiveRequest::Recreate { tenant, former_verifiers });
                self.conclude_order(held, self.create_somewhere(name, &request).await).await?.1
            }
        };
        let (tenant, policy) = (record.id, old.retire_policy);
        if old.is_suspended {
            self.change_fleet_wide::<()>(&Request::Suspend { tenant, is_suspended: true }).await?;
        }
        if policy != RetirePolicy::Auto {
            self.change_fleet_wide::<()>(&Request::SetRetirePolicy { tenant, policy }).await?;
        }
        Ok(())
    }
}
