//! Going back to a moment: what a restore needs for that, and the call to rewind a database.

use jiff::Timestamp;
use rookery_backup::{
    Address, Entry, Moment, Need, Order, OrderedBy, Plan, REWINDING_SUFFIX, Reachable, lineage_id,
};
use rookery_layout::TenantId;
use rookery_runtime::UnixMicros;

use super::{CHANGE_PATIENCE, summary};
use crate::api::{Database, RetirePolicy, RewindDatabase};
use crate::credentials::{Inheritance, Verifier};
use crate::directory::{Archive, NewTenant, Request, Restore, rewinding_name};
use crate::record::TenantRecord;
use crate::{Control, Error, Result, Scope};

pub(super) fn parse_moment(text: &str, by_clocks: bool) -> Result<Moment> {
    if text == "latest" {
        return Ok(Moment::Latest);
    }
    let order = if by_clocks { OrderedBy::Clocks } else { OrderedBy::CleanCut };
    let fault = match (text.parse::<Timestamp>(), text.parse::<jiff::civil::DateTime>()) {
        (Ok(time), _) => return Ok(Moment::At(UnixMicros(time.as_microsecond()), order)),
        (_, Ok(time)) => format!(
            "{text:?} has no time zone; for UTC write {time}Z, or add an offset such as +02:00"
        ),
        _ => {
            "a moment looks like 2031-04-01T07:30:00Z or 2031-04-01T09:30:00+02:00, or is `latest`"
                .into()
        }
    };
    Err(Error::Invalid(fault))
}

fn follows(moment: Moment, left_at: Option<UnixMicros>) -> bool {
    matches!(moment, Moment::At(time, _) if left_at.is_some_and(|left| time > left))
}

/// Whether it is after the last `fleet restore` of the database.
fn follows_recreation(record: &TenantRecord, moment: Moment) -> bool {
    follows(moment, record.lost_lineages().filter_map(Verifier::date).last())
}

/// The lineages that it has had in clusters that were lost, the earliest first. Such a cluster may come back, and go on.
/// So it has no moments from after the database was restored from it. The last of each cluster's notes has that date.
fn lost_lineages(record: &TenantRecord, moment: Moment) -> Vec<u64> {
    let notes = Vec::from_iter(record.lost_lineages());
    let ended = notes.iter().rposition(|it| follows(moment, it.date())).map_or(0, |it| it + 1);
    notes[ended..].iter().filter_map(|it| Some(it.inherited(Inheritance::Lineage)?.0)).collect()
}

impl Control {
    /// The backup to restore, and what to lay over it. `record` is of the database that `place` belongs to,
    /// if this cluster has that. `must_answer` is as in [`Reachable`].
    pub(super) async fn plan_restore(
        &self,
        place: &Address,
        record: Option<&TenantRecord>,
        moment: Moment,
        must_answer: bool,
    ) -> Result<Plan> {
        self.mirror.catch_up(super::CHANGE_PATIENCE).await?;
        let now = self.agent.cell_time().await.max(self.cluster.env().wall_clock());
        if matches!(moment, Moment::At(time, _) if time > now) {
            let now = Timestamp::from_second(now.0 / 1_000_000).unwrap_or(Timestamp::MAX);
            return Err(Error::Invalid(format!("that moment is yet to come; it is {now} now")));
        }
        let archive = self.archive().await?;
        let backups = match archive.as_ref().zip(record) {
            Some((archive, record)) if archive.series(record).folder() == *place => {
                self.backups_for(archive, record, moment).await?
            }
            _ => Box::pin(self.backups_like_latest(place, archive.as_ref(), moment)).await?,
        };
        let reach = |record: &TenantRecord, ended_at| {
            let archive = archive.as_ref().filter(|_| !record.lacks_archived_commits())?.folder();
            Some(Reachable { home: record.home().placed(), archive, ended_at, must_answer })
        };
        let is_archived = self.mirror.read().fleet_settings.archives_logs();
        if backups.is_empty() && is_archived && record.is_some_and(|it| it.failure().is_none()) {
            return Err(Error::Unavailable(
                "its first backup since it was created or rewound is not finished; try again"
                    .into(),
            ));
        }
        let id = match moment.tenant_among(&backups) {
            Err(error) if record.is_some_and(|it| follows_recreation(it, moment)) => {
                return Err(Error::Refused(format!(
                    "the lost cluster's archive does not reach that far, and in this cluster {error}"
                )));
            }
            id => id?,
        };
        let tenant = match record.filter(|it| it.id == id) {
            Some(record) => Ok(reach(record, None)),
            // Any replicas that it has here are old too.
            None if record.is_some_and(|it| it.latest_state() == id) => Ok(None),
            None => self
                .find_tenant(&backups, |it| it == id)
                .await
                .map(|it| it.and_then(|(record, dropped_at)| reach(&record, dropped_at))),
        };
        match tenant {
            Ok(tenant) => self.backups.plan(&backups, moment, tenant).await.map_err(Error::from),
            // A cell that is away matters only if the archive lacks the moment.
            Err(silence) => self.backups.plan(&backups, moment, None).await.map_err(|_| silence),
        }
    }

    /// Those of a database's present state, and unless the latest moment is meant, those of its earlier ones.
    async fn backups_for(
        &self,
        archive: &Archive,
        record: &TenantRecord,
        moment: Moment,
    ) -> Result<Vec<Entry>> {
        let series = |state| archive.series_of(record.given_name(), state);
        let own = series(record.latest_state());
        let earlier = Vec::from_iter(record.other_states().chain([record.id]).map(series));
        let lost = lost_lineages(record, moment);
        let is_earlier = |name: &str| {
            earlier.iter().any(|it| it.has(name))
                || lineage_id(name).is_some_and(|it| lost.contains(&it))
        };
        let is_its = |name: &str| own.has(name) || moment != Moment::Latest && is_earlier(name);
        let (folder, writer) = (own.folder(), Some(&archive.writer));
        let mut backups = match moment {
            Moment::Latest => self.backups.list_or_stopgaps(&folder, writer, is_its).await?,
            _ => self.backups.list(&folder, writer, is_its).await?,
        };
        archive.writer.leave_out_rivals(&lost, &mut backups);
        if moment != Moment::Latest {
            self.backups.date_departures(&mut backups).await?;
        }
        backups.retain(|it| !(record.lacks_archived_commits() && it.may_be_of_old_disks()));
        Ok(backups)
    }

    /// The same for the database that had the name at `place` last. Only one that is still kept knows its earlier states.
    async fn backups_like_latest(
        &self,
        place: &Address,
        archive: Option<&Archive>,
        moment: Moment,
    ) -> Result<Vec<Entry>> {
        let backups = self.backups.list_like_latest(place, archive.map(|it| &it.writer)).await?;
        let Some(latest) = backups.first().filter(|it| it.address != *place) else {
            return Ok(backups);
        };
        if let (Some(archive), Ok(manifest)) = (archive, &latest.manifest)
            && let series = archive.series_of(place.name(), TenantId(manifest.layout.home().0))
            && series.folder() == *place
            && series.has(&latest.name)
            && let Ok(Some((record, dropped_at))) = self.find_tenant(&backups, |_| true).await
            // One that was brought back may have no backup since.
            && (record.id == series.tenant || dropped_at.is_none_or(|it| it > manifest.taken_at))
        {
            let own = self.backups_for(archive, &record, moment).await?;
            if !own.is_empty() {
                return Ok(own);
            } else if record.other_states().any(|it| it == series.tenant) {
                return Err(Error::Refused(
                    "it has had no backup since its rewind; `rookery db undrop` brings it back, if it was dropped".into(),
                ));
            }
        }
        if let Moment::At(time, _) = moment {
            self.backups.check_had_name(&backups, time).await?;
        }
        Ok(backups)
    }

    /// The last tenant of this cluster that is meant and has had the name of `backups`, and when it was dropped.
    async fn find_tenant(
        &self,
        backups: &[Entry],
        is_meant: impl Fn(TenantId) -> bool,
    ) -> Result<Option<(TenantRecord, Option<UnixMicros>)>> {
        let mut manifests = backups.iter().flat_map(|it| &it.manifest);
        let Some(name) = manifests.next().map(|it| &*it.database) else { return Ok(None) };
        let name = name.strip_suffix(REWINDING_SUFFIX).unwrap_or(name);
        let seen = self.tenants.search(name, None, CHANGE_PATIENCE).await?;
        if let Some(seen) = seen.filter(|it| is_meant(it.record.id)) {
            seen.nodes.iter().for_each(|it| self.cluster.network().introduce(it));
            return Ok(Some((seen.record.clone(), None)));
        }
        let mut dropped = self.dropped(&Scope::Operator, Some(name)).await?.into_iter();
        Ok(dropped
            .rfind(|it| is_meant(it.1.record.id))
            .map(|(_, it)| (it.record, Some(it.dropped_at))))
    }

    /// Returns the restore that will take the database's place, once that is recorded. The rewind is done
    /// when the database has that one's id.
    pub async fn rewind_database(
        &self,
        scope: &Scope,
        name: &str,
        order: RewindDatabase,
        request_key: Option<&[u8]>,
    ) -> Result<Database> {
        let outcome = Box::pin(self.order_rewind(scope, name, order, request_key)).await;
        // An earlier attempt may have ended during this one.
        if outcome.is_err()
            && let Ok(record) = self.current_in(scope, name).await
            && let Some(done) = self.rewound_by(&record, request_key)
        {
            return Ok(done);
        }
        outcome
    }

    /// REWIND-7. The answer to the order with this key, if that has made the database what it is.
    fn rewound_by(&self, record: &TenantRecord, request_key: Option<&[u8]>) -> Option<Database> {
        let (name, customer) =
            (rewinding_name(&record.name), record.customer.as_deref().map(String::from));
        let order = self.draw_hold(&name, &customer, Some(request_key?)).order();
        record
            .inherited(Inheritance::Rewind)
            .any(|it| it.0 == order)
            .then(|| Database { name, ..summary(record) })
    }

    async fn order_rewind(
        &self,
        scope: &Scope,
        name: &str,
        order: RewindDatabase,
        request_key: Option<&[u8]>,
    ) -> Result<Database> {
        let moment = (order.to != "present")
            .then(|| parse_moment(&order.to, order.by_clocks))
            .transpose()?;
        self.learn_branch().await?;
        let record = self.current_in(scope, name).await?;
        if let Some(done) = self.rewound_by(&record, request_key) {
            return Ok(done);
        }
        if record.is_restoring() {
            return Err(Error::restoring(name));
        }
        self.check_not_suspended(&record)?;
        let archive = self.archive().await?.ok_or_else(Error::no_vault)?;
        self.check_dropped(scope, None).await?;
        self.withdrawer().check_fenceable(&record).await?;
        let series = archive.series(&record);
        let (backup, replay) = match moment {
            Some(moment) => {
                let is_living = self.withdrawer().are_all_living(&record).await;
                Box::pin(self.plan_restore(&series.folder(), Some(&record), moment, is_living))
                    .await?
            }
            // Its log cannot continue its archive, so its rows go on as another tenant's.
            None if record.lacks_archived_commits() => {
                let partitions = Vec::from_iter(record.serving().map(|it| it.placed()));
                let series = series.clone().of_old_disks(); // WITNESS-3
                let order = Order { series, ..archive.order(&record, Need::Current) };
                self.backups.back_up(&order, &partitions).await?;
                (order.series.folder(), None)
            }
            None => {
                return Err(Error::Invalid(
                    "`present` is only for a database that its archive has stopped".into(),
                ));
            }
        };
        let (own_name, customer) =
            (rewinding_name(name), record.customer.as_deref().map(String::from));
        let hold = self.draw_hold(&own_name, &customer, request_key);
        let (held, manifest) = self.hold_backup(&backup, Some(&series), &own_name, hold).await?;
        let restore = held.restore(&manifest, replay, Some(record.id));
        let create = Request::Create(NewTenant {
            name: own_name.clone(),
            customer,
            quota: record.quota,
            verifier: record.verifier.clone(),
            restore: Some(Restore { granted_tps: record.quota.tps, ..restore }),
            check: None,
        });
        let created: TenantRecord = self.conclude_order(held, self.order(&create).await).await?;
        if !created.hold().is_some_and(|it| it.is_of_same_order(hold)) {
            return Err(Error::Refused(format!(
                "database {name:?} is being rewound already; `rookery db drop {own_name}` calls that off"
            )));
        }
        let policy = self.mirror.retire_policy(record.id);
        if policy != RetirePolicy::Auto {
            self.change_fleet_wide::<()>(&Request::SetRetirePolicy { tenant: created.id, policy })
                .await?;
        }
        Ok(summary(&created))
    }
}
