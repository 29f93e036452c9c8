//! Keeping this cell's list in the archive current, by the rules in `lists.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_auth::Fingerprint;
use rookery_backup::{Address, Shelf};
use rookery_kv::{IndexId, KeyRange};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::Format;
use rookery_runtime::{CellId, UnixMicros};
use serde::{Deserialize, Serialize};

use super::lists::{ArchivedDirectory, ArchivedTenant, Carried, List, Sequel, version_after};
use super::root_sync::Edition;
use super::rows::{Rows, SHARED, SUBJECTS};
use super::signatures::Purpose;
use super::{Archive, DirectoryLeader, DropRequest, DroppedTenant, Request};
use crate::credentials::{Inheritance, Verifier};
use crate::node::mirror::Mirror;
use crate::node::node_sync::PATIENCE;
use crate::record::{Change, Subject, TenantRecord, Version};
use crate::{Error, Result, Scope};

/// Each [`PurgedArrival`], by its tenant.
const PURGED_ARRIVALS: IndexId = IndexId(SUBJECTS.0 + 86);

const SAVE_PAUSE: Duration = Duration::from_secs(2);
/// So often it sees that its list is still the latest, and what has become of the tenants that it carries.
const ROUNDS_PER_LOOK: u32 = 5;
/// A cell that is silent must not hold this one's list up.
const ENQUIRY_PATIENCE: Duration = Duration::from_millis(500);
/// A list that a tenant's former cell was still writing is in the archive by then.
const END_LIFETIME_MIN: Duration = Duration::from_secs(120);
/// The moments of earlier ones are restored by the address of a backup.
const LINEAGES_MAX: usize = 128;
const DEPARTURE_POLL: Duration = Duration::from_secs(1);
const DEPARTURE_RETRY_PAUSE: Duration = Duration::from_secs(8);

/// A tenant that had come from another cell, whose list may still have it (LIST-3).
#[derive(Serialize, Deserialize)]
struct PurgedArrival {
    tenant: TenantId,
    purged_at: UnixMicros,
}

/// What a directory's leader knows of the lists in the archive.
#[derive(Default)]
struct Keeper {
    /// The mirror's generation, unless something else calls for a comparison.
    seen: Option<u64>,
    edition: Option<Edition>,
    /// What the archive was last brought up to.
    saved: Option<Contents>,
    /// Those that were last read or written there, with the versions in their names.
    lists: BTreeMap<CellId, (u64, List)>,
    /// The cells that the fleet had when it last looked there for those that were given up.
    noted: Option<(Address, Vec<CellId>)>,
}

#[derive(PartialEq)]
struct Contents {
    archive: Address,
    has_schedule: bool,
    digest: [u8; 32],
    /// Another after `fleet upgrade`, and once the secret has been replaced.
    signer: Option<Fingerprint>,
}

/// Notes of its backups from before its last rewind or branch, and from clusters that were lost.
fn earlier_lineages(archive: &Archive, record: &TenantRecord) -> Vec<Verifier> {
    let states = record.inherited(Inheritance::History).chain([record.id]);
    let states = states.chain(record.inherited(Inheritance::Successor));
    let own = states.flat_map(|it| archive.series_of(&record.name, it).lineage_ids());
    let own = own.map(|it| record.verifier.noting(Inheritance::Lineage, TenantId(it)));
    let all = Vec::from_iter(record.lost_lineages().cloned().chain(own));
    all[all.len().saturating_sub(LINEAGES_MAX)..all.len() - 1].to_vec()
}

/// LIST-7. Whether `fleet restore` made `record`, or an earlier state of it, from the backups of `lost`.
fn is_restored_from(archive: &Archive, record: &TenantRecord, lost: TenantId) -> bool {
    record.inherited(Inheritance::Lineage).any(|lineage| {
        archive.series_of(record.given_name(), lost).lineage_ids().contains(&lineage.0)
    })
}

/// What the mirror has, with nothing carried.
fn list_of(mirror: &Mirror, archive: &Archive, edition: Option<Edition>) -> List {
    let describe = |it: &Arc<TenantRecord>| {
        let login = it.verifier.noting(Inheritance::Login, it.login_id());
        ArchivedTenant {
            name: it.name.to_string(),
            id: it.latest_state(),
            customer: it.customer.as_deref().map(String::from),
            quota: it.quota,
            verifier: it.verifier.clone(),
            former_verifiers: [login]
                .into_iter()
                .chain(earlier_lineages(archive, it))
                .chain(it.former_passwords().cloned())
                .collect(),
            retire_policy: mirror.retire_policy(it.id),
            is_suspended: mirror.read().suspended.contains(&it.id),
        }
    };
    let (cursor, records) = (mirror.cursor(), mirror.tenants());
    let served = records.iter().filter(|it| !it.is_dropped() && !it.is_restoring());
    let tenants = Vec::from_iter(served.filter(|it| !it.has_ended_in_archive()).map(describe));
    let mut ended =
        BTreeSet::from_iter(records.iter().filter(|it| it.is_dropped()).map(|it| it.id));
    tenants.iter().for_each(|it| _ = ended.remove(&it.id));
    let state = mirror.read();
    let (suspended, retire_policies) = (state.suspended.clone(), state.retire_policies.clone());
    let (tokens, quotas) =
        (state.tokens.values().cloned().collect(), Vec::from_iter(state.quotas.clone()));
    List {
        directory: ArchivedDirectory { tenants, tokens, quotas, ..Default::default() },
        edition: edition.unwrap_or_default(),
        sequel: Sequel { cursor, ended, suspended, retire_policies, ..Default::default() },
        allowed_addresses: Vec::from_iter(state.allowed_addresses.clone()),
        signer: None,
    }
}

impl DirectoryLeader {
    /// Runs until the term ends. A former place may hang for good, so nothing else waits for it.
    pub(super) async fn keep_noting_departures(&self) {
        let (env, mut looked_at, mut retry_at) = (self.cluster().env(), None, None);
        loop {
            env.sleep(DEPARTURE_POLL).await;
            let archive = Archive::of(&self.agent().mirror.read());
            let Some(folder) = archive.map(|it| it.folder()) else { continue };
            let has_changed = looked_at.replace(folder.clone()).as_ref() != Some(&folder);
            if has_changed || retry_at.is_some_and(|it| it <= env.now()) {
                let noted = self.directory.backups.note_departures(self.cell(), &folder);
                retry_at = Box::pin(noted).await.err().map(|error| {
                    tracing::info!(%error, "a former place for backups does not show yet that it was left");
                    env.now() + DEPARTURE_RETRY_PAUSE
                });
            }
        }
    }

    /// The databases of a cell that was given up have ended, and its last list must not bring them back.
    async fn note_cells_given_up(&self, archive: &Address) -> Result<()> {
        for cell in self.directory.backups.shelf(archive).await?.cells() {
            if self.agent().is_given_up(cell).await? {
                self.directory.backups.note_given_up(archive, cell).await?;
            }
        }
        Ok(())
    }

    /// The mirror has all of it. `known` is an earlier answer.
    async fn archived_edition(&self, known: Option<Edition>) -> Result<Option<Edition>> {
        if self.agent().is_alone() {
            return Ok(None);
        }
        let edition = Some(self.edition(&mut Rows::snapshot(&self.leader)?).await?);
        if edition != known {
            self.agent().mirror.catch_up(PATIENCE).await?;
        }
        Ok(edition)
    }

    /// LIST-3, in the transaction that purges the tenant.
    pub(super) async fn note_purged_arrival(
        &self,
        rows: &mut Rows,
        tenant: TenantId,
    ) -> Result<()> {
        let has_place = self.agent().mirror.read().fleet_settings.backups.is_some();
        if has_place && rows.has_arrived(tenant).await? {
            let purged = PurgedArrival { tenant, purged_at: self.agent().cell_time().await };
            rows.set(PURGED_ARRIVALS, &tenant.0.to_be_bytes(), Some(&purged)).await?;
        }
        Ok(())
    }

    async fn purged_arrivals(&self) -> Result<Vec<PurgedArrival>> {
        Rows::snapshot(&self.leader)?.scan(PURGED_ARRIVALS, KeyRange::ALL, SHARED, None).await
    }

    /// Runs until the term ends.
    pub(super) async fn keep_archived(&self) {
        let (controller, mut keeper) = (self.on_own_authority(), Keeper::default());
        for round in (0..ROUNDS_PER_LOOK).cycle() {
            self.cluster().env().sleep(SAVE_PAUSE).await;
            if let Err(error) = Box::pin(controller.archive_list(&mut keeper, round == 0)).await {
                tracing::info!(%error, "the directory will be archived later");
                keeper.seen = None;
            }
        }
    }

    async fn archive_list(&self, keeper: &mut Keeper, is_look: bool) -> Result<()> {
        let mirror = &self.agent().mirror;
        if mirror.read().fleet_settings.backups.is_none() {
            return Ok(());
        }
        let edition = self.archived_edition(keeper.edition).await?;
        let is_outdated = keeper.saved.as_ref().is_some_and(|it| it.signer != self.signer());
        keeper.seen.take_if(|_| edition != keeper.edition || is_outdated);
        keeper.edition = edition;
        let generation = mirror.generation();
        if keeper.seen != Some(generation) {
            let (_, contents) = self.present_list(edition).await?;
            if keeper.saved.as_ref() != Some(&contents) {
                self.save_list(keeper, &self.directory.backups.own_shelf().await?).await?;
            }
            let fleet = (contents.archive, self.agent().cells());
            if keeper.noted.as_ref() != Some(&fleet) {
                self.note_cells_given_up(&fleet.0).await?;
                keeper.noted = Some(fleet);
            }
            keeper.seen = Some(generation);
        }
        if is_look { self.review_list(keeper).await } else { Ok(()) }
    }

    /// Before format 13 a node with a key writes nothing.
    async fn is_under_own_key(&self, shelf: &Shelf, version: u64) -> Result<bool> {
        Ok(self.cluster().format() < Format::THIRTEEN
            || self.directory.backups.is_list_under_own_key(shelf, self.cell(), version).await?)
    }

    /// For what changes outside the mirror.
    async fn review_list(&self, keeper: &mut Keeper) -> Result<()> {
        let (own, mut purged) = (keeper.lists.get(&self.cell()), self.purged_arrivals().await?);
        let has_schedule = keeper.saved.as_ref().is_some_and(|it| it.has_schedule);
        if own.is_none() && !has_schedule && purged.is_empty() {
            return Ok(());
        }
        let shelf = self.directory.backups.own_shelf().await?;
        let is_settled = match own {
            Some((version, list)) => {
                shelf.latest().get(&self.cell()) == Some(version)
                    && list.sequel.carried.is_empty()
                    && self.is_under_own_key(&shelf, *version).await?
            }
            None => false,
        };
        if !is_settled {
            self.save_list(keeper, &shelf).await?;
        }
        let old = self.agent().cell_time().await - END_LIFETIME_MIN;
        purged.retain(|it| it.purged_at < old);
        if purged.is_empty() {
            return Ok(());
        }
        let listed = self.lists_abroad_on(keeper, &shelf).await?.flat_map(List::ids);
        let listed = BTreeSet::from_iter(listed);
        for PurgedArrival { tenant, .. } in purged.iter().filter(|it| !listed.contains(&it.tenant))
        {
            let mut rows = Rows::locking(&self.leader).await?;
            rows.set::<PurgedArrival>(PURGED_ARRIVALS, &tenant.0.to_be_bytes(), None).await?;
            rows.commit().await?;
        }
        Ok(())
    }

    async fn present_list(&self, edition: Option<Edition>) -> Result<(List, Contents)> {
        let mirror = &self.agent().mirror;
        let archive = Archive::of(&mirror.read()).ok_or_else(Error::no_vault)?;
        let mut list = list_of(mirror, &archive, edition);
        list.sequel.ended.extend(self.purged_arrivals().await?.iter().map(|it| it.tenant));
        let (has_schedule, digest) = (archive.policy.period.is_some(), list.digest());
        Ok((
            list,
            Contents { archive: archive.folder(), has_schedule, digest, signer: self.signer() },
        ))
    }

    /// Without a schedule it only keeps an archive current that there is, so that a restore from there lacks no later database.
    async fn save_list(&self, keeper: &mut Keeper, shelf: &Shelf) -> Result<()> {
        let (backups, cell) = (&self.directory.backups, self.cell());
        let serial = self.draw_serial(shelf).await?;
        // In this order, so that what it writes is later than all that is on the shelf (LIST-2).
        self.agent().mirror.catch_up(PATIENCE).await?;
        self.leader.confirm().await?;
        let (mut list, contents) = self.present_list(keeper.edition).await?;
        if contents.archive != *shelf.archive() {
            return Err(Error::Unavailable("the place for backups has just changed".into()));
        } else if keeper.saved.take().is_none_or(|it| it.archive != contents.archive) {
            keeper.lists.clear();
        }
        if !shelf.is_empty() || contents.has_schedule {
            self.fetch_list(keeper, shelf, cell).await?;
            let (mut version, previous) = match keeper.lists.remove(&cell) {
                Some(latest) => latest,
                None if shelf.cells().contains(&cell) => Default::default(),
                None => (0, self.parents_list(shelf).await?),
            };
            let carried = self.still_carried(keeper, shelf, &previous, &list).await?;
            let has_version = self.cluster().format() >= Format::TWELVE;
            list.carry(&previous, carried);
            if version > 0
                && shelf.latest().get(&cell) == Some(&version)
                && previous.has_serial()
                && previous.signer == contents.signer
                && list.digest() == previous.digest()
                && self.is_under_own_key(shelf, version).await?
            {
                (list.directory.saved_at, list.signer) =
                    (previous.directory.saved_at, previous.signer);
                list.sequel = Sequel { carried: list.sequel.carried, ..previous.sequel };
            } else {
                let latest = shelf.latest();
                version = match has_version {
                    true => {
                        version_after(latest.into_values().max().unwrap_or(0), self.leader.term())
                    }
                    // A leader of an earlier build names its list by its cursor, and must come after this one.
                    false => list
                        .sequel
                        .cursor
                        .0
                        .max(latest.get(&cell).map_or(0, |it| it.saturating_add(1))),
                };
                list.sequel.version = if has_version { version } else { 0 };
                list.sequel.serial = serial;
                list.directory.saved_at = self.agent().cell_time().await;
                self.write_list(shelf, version, &mut list).await?;
            }
            backups.retire_lists(shelf, cell, version).await?;
            self.stop_superseded(&list).await?;
            keeper.lists.insert(cell, (version, list));
        }
        self.demand_signatures(contents.signer).await?;
        keeper.saved = Some(contents);
        Ok(())
    }

    /// LIST-5. It needs no serial, so a list of release 0.2.0 shows it too.
    async fn stop_superseded(&self, list: &List) -> Result<()> {
        let archive = Archive::of(&self.agent().mirror.read()).ok_or_else(Error::no_vault)?;
        for successor in Vec::from_iter(list.carried()) {
            let is_unaware = |it: &TenantRecord| {
                it.login_key() == successor.login_key()
                    && !it.other_states().chain([it.id]).any(|it| it == successor.id)
                    && !is_restored_from(&archive, it, successor.id)
            };
            if self.agent().mirror.tenant(&successor.name).is_some_and(|it| is_unaware(&it)) {
                let (rows, mut record) = self.lock_tenant(&successor.name, is_unaware).await?;
                record.stop_for(Some(successor));
                rows.publish(&self.directory.feed, Change::Tenant(record)).await?;
            }
        }
        Ok(())
    }

    /// Leaves the cell's latest sound one with the keeper, if it has any.
    async fn fetch_list(&self, keeper: &mut Keeper, shelf: &Shelf, cell: CellId) -> Result<()> {
        let latest = shelf.latest().get(&cell).copied();
        if keeper.lists.get(&cell).map(|it| it.0) == latest {
            return Ok(());
        }
        keeper.lists.remove(&cell);
        let list = self.latest_list(shelf, cell, Purpose::Carry).await?;
        keeper.lists.extend(list.map(|it| (cell, it)));
        Ok(())
    }

    /// This cell's, in the last of its cluster's branches that has one (WITNESS-4), with that one's archive and the version in its name.
    pub(super) async fn last_list(
        &self,
        own: &Shelf,
        purpose: Purpose,
    ) -> Result<Option<(Address, u64, List)>> {
        let (backups, cell) = (&self.directory.backups, self.cell());
        let (mut parents, mut parent) = (backups.parent_archives(own.archive()), None);
        loop {
            let shelf = parent.as_ref().unwrap_or(own);
            if shelf.latest().contains_key(&cell) {
                let list = self.latest_list(shelf, cell, purpose).await?;
                return Ok(list.map(|(version, it)| (shelf.archive().clone(), version, it)));
            }
            match parents.pop().filter(|_| !own.cells().contains(&cell)) {
                Some(archive) => parent = Some(backups.shelf(&archive).await?),
                None => return Ok(None),
            }
        }
    }

    /// What a branch's first list goes on from.
    async fn parents_list(&self, own: &Shelf) -> Result<List> {
        let mut list =
            self.last_list(own, Purpose::Carry).await?.map(|it| it.2).unwrap_or_default();
        // Versions count from the start in each archive.
        list.sequel.version = 0;
        list.sequel.carried.values_mut().for_each(|it| it.version = 0);
        Ok(list)
    }

    async fn lists_abroad_on<'a>(
        &self,
        keeper: &'a mut Keeper,
        shelf: &Shelf,
    ) -> Result<impl Iterator<Item = &'a List> + use<'a>> {
        let mut cells = shelf.latest();
        cells.remove(&self.cell());
        for &cell in cells.keys() {
            self.fetch_list(keeper, shelf, cell).await?;
        }
        Ok(keeper.lists.iter().filter(move |it| cells.contains_key(it.0)).map(|it| &it.1.1))
    }

    /// LIST-1. The tenants that `next` must take over from the `previous` list.
    async fn still_carried(
        &self,
        keeper: &mut Keeper,
        shelf: &Shelf,
        previous: &List,
        next: &List,
    ) -> Result<BTreeMap<TenantId, Carried>> {
        let mut carried = previous.missing_from(next);
        self.remove_ended_here(&mut carried, previous).await?;
        self.remove_restored_here(&mut carried, previous, next)?;
        if !carried.is_empty() {
            for list in self.lists_abroad_on(keeper, shelf).await? {
                let spoken_for = list.spoken_for();
                carried
                    .retain(|id, it| !spoken_for.contains(id) || list.sequel.version < it.version);
            }
        }
        if !carried.is_empty() {
            let homes = Vec::from_iter(carried.keys().map(|it| PartitionId(it.0)));
            let cells = self.agent().other_cells().into_iter();
            let ended = join_all(cells.map(|cell| self.ended_in(cell, &homes))).await.concat();
            ended.iter().for_each(|id| _ = carried.remove(id));
        }
        Ok(carried)
    }

    async fn remove_ended_here(
        &self,
        missing: &mut BTreeMap<TenantId, Carried>,
        listed_in: &List,
    ) -> Result<()> {
        if missing.is_empty() {
            return Ok(());
        }
        let records = self.agent().mirror.tenants();
        let dropped = records.iter().filter(|it| it.is_dropped());
        let dropped = BTreeMap::from_iter(dropped.map(|it| (it.id, it.name.clone())));
        let served = || records.iter().filter(|it| !it.is_dropped());
        let left = served().filter(|it| it.latest_state() != it.id || it.has_ended_in_archive());
        let rewound = served().flat_map(|it| it.inherited(Inheritance::History));
        let replaced = BTreeSet::from_iter(rewound.chain(left.map(|it| it.id)));
        missing.retain(|id, _| !replaced.contains(id));
        let mut rows = Rows::snapshot(&self.leader)?;
        for (id, mut carried) in std::mem::take(missing) {
            if let Some(name) = dropped.get(&id) {
                // The version is exact within one history, and the time tells two histories apart.
                let subject = Subject::Tenant(name.clone()).key();
                let version: Option<Version> = rows.get(SUBJECTS, &subject, SHARED).await?;
                carried.was_undropped |= version.is_some_and(|it| it <= listed_in.sequel.cursor)
                    && rows.dropped_at(id).await? < listed_in.directory.saved_at;
            }
            let has_ended = dropped.contains_key(&id) || self.was_purged(&mut rows, id).await?;
            if carried.was_undropped || !has_ended {
                missing.insert(id, carried);
            }
        }
        Ok(())
    }

    /// LIST-7.
    fn remove_restored_here(
        &self,
        missing: &mut BTreeMap<TenantId, Carried>,
        listed_in: &List,
        next: &List,
    ) -> Result<()> {
        let (mirror, served) = (&self.agent().mirror, next.ids());
        let archive = Archive::of(&mirror.read()).ok_or_else(Error::no_vault)?;
        for lost in &listed_in.directory.tenants {
            if missing.contains_key(&lost.id)
                && let Some(heir) = mirror.tenant(&lost.name)
                && served.contains(&heir.id)
                && is_restored_from(&archive, &heir, lost.id)
            {
                missing.remove(&lost.id);
            }
        }
        Ok(())
    }

    /// The ends that a cell's list may lack, as far as it answers. Its list forgets purges, and one of release 0.2.0 has none.
    async fn ended_in(&self, cell: CellId, homes: &[PartitionId]) -> Vec<TenantId> {
        let (agent, request) = (self.agent(), Request::Dropped(homes.to_vec()));
        let purged =
            agent.ask_directory::<Vec<PartitionId>>(cell, &request, ENQUIRY_PATIENCE).await;
        let mut ended = Vec::from_iter(purged.into_iter().flatten().map(|it| TenantId(it.0)));
        if self.cluster().format() < Format::TWELVE {
            let request = Request::Drops(DropRequest::List(Scope::Operator, None));
            let kept = agent.ask_directory::<Vec<DroppedTenant>>(cell, &request, ENQUIRY_PATIENCE);
            ended.extend(kept.await.into_iter().flatten().map(|it| it.record.id));
        }
        ended
    }
}
