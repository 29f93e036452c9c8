//! Keeping in the archive what a new cluster needs of this directory: who has which database, and may log in.

use std::sync::Arc;
use std::time::Duration;

use rookery_auth::hash;
use rookery_backup::Address;
use rookery_layout::{Quota, TenantId};
use rookery_runtime::format::{self, Format, FormatError};
use rookery_runtime::{CellId, UnixMicros};
use serde::{Deserialize, Serialize};

use super::root_sync::Edition;
use super::rows::Rows;
use super::{Archive, DirectoryLeader};
use crate::Result;
use crate::api::{RetirePolicy, Totals};
use crate::credentials::{Inheritance, Verifier};
use crate::node::mirror::Mirror;
use crate::node::node_sync::PATIENCE;
use crate::record::{TenantRecord, TokenRecord};

const SAVE_PAUSE: Duration = Duration::from_secs(2);
/// So often it sees that its file is still there.
const ROUNDS_PER_LOOK: u32 = 5;
/// The moments of earlier ones are restored by the address of a backup.
const LINEAGES_MAX: usize = 128;
const DEPARTURE_POLL: Duration = Duration::from_secs(1);
const DEPARTURE_RETRY_PAUSE: Duration = Duration::from_secs(8);

/// From format 11 on, in a fleet of several cells, its file goes on with an [`Edition`].
#[derive(Serialize, Deserialize)]
pub struct ArchivedDirectory {
    /// The cell's own, but for those that are dropped or being restored. One that leaves stays until its new cell lists it.
    pub tenants: Vec<ArchivedTenant>,
    /// These two are the whole fleet's.
    pub tokens: Vec<TokenRecord>,
    pub quotas: Vec<(Option<Arc<str>>, Totals)>,
    pub saved_at: UnixMicros,
}

#[derive(Serialize, Deserialize)]
pub struct ArchivedTenant {
    pub name: String,
    pub id: TenantId,
    pub customer: Option<String>,
    pub quota: Quota,
    pub verifier: Verifier,
    /// As the tenant that takes its place is to have them.
    pub former_verifiers: Vec<Verifier>,
    pub is_suspended: bool,
    pub retire_policy: RetirePolicy,
}

/// Notes of its backups from before its last rewind or branch, and from clusters that were lost.
fn earlier_lineages(archive: &Archive, record: &TenantRecord) -> Vec<Verifier> {
    let states = record.inherited(Inheritance::History).chain([record.id]);
    let own = states.flat_map(|it| archive.series_of(&record.name, it).lineage_ids());
    let all = Vec::from_iter(record.inherited(Inheritance::Lineage).chain(own.map(TenantId)));
    let earlier = &all[all.len().saturating_sub(LINEAGES_MAX)..all.len() - 1];
    earlier.iter().map(|&it| record.verifier.noting(Inheritance::Lineage, it)).collect()
}

fn departures(mirror: &Mirror) -> impl Iterator<Item = Arc<TenantRecord>> {
    let is_archived = mirror.read().fleet_settings.archives_logs();
    mirror.departures().into_iter().filter(move |it| is_archived && !it.is_dropped())
}

/// What a directory's leader knows of its list in the archive.
#[derive(Default)]
struct Keeper {
    /// The mirror's generation, unless something else calls for another look.
    seen: Option<u64>,
    saved: Option<Saved>,
    /// The digest of the first list of this term, and whether a later one has differed.
    first: Option<[u8; 32]>,
    has_changed: bool,
    edition: Option<Edition>,
    handed_on: Vec<Arc<TenantRecord>>,
    /// The cells that the fleet had when it last looked there for those that were given up.
    noted: Option<(Address, Vec<CellId>)>,
}

struct Saved {
    folder: Address,
    version: u64,
    /// The list's digest, its edition, and whether logs were archived.
    contents: ([u8; 32], Option<Edition>, bool),
}

impl ArchivedDirectory {
    /// With how far its copies of the fleet's records reach. A cell that is cut off may save old ones late.
    pub fn decode(bytes: &[u8]) -> std::result::Result<(ArchivedDirectory, Edition), FormatError> {
        format::decode(bytes).or_else(|_| Ok((format::decode(bytes)?, Edition::default())))
    }

    /// `handed_on` are departures that their new cells list.
    fn of(mirror: &Mirror, handed_on: &[Arc<TenantRecord>]) -> ArchivedDirectory {
        let is_in_force = mirror.read().fleet_settings.format >= Format::EIGHT;
        let archive = Archive::of(&mirror.read()).filter(|_| is_in_force);
        let describe = |it: Arc<TenantRecord>| {
            let login = it.verifier.noting(Inheritance::Login, it.login_id());
            ArchivedTenant {
                name: it.name.to_string(),
                id: it.id,
                customer: it.customer.as_deref().map(String::from),
                quota: it.quota,
                verifier: it.verifier.clone(),
                former_verifiers: [login]
                    .into_iter()
                    .chain(archive.iter().flat_map(|archive| earlier_lineages(archive, &it)))
                    .chain(it.former_passwords().cloned())
                    .collect(),
                retire_policy: mirror.retire_policy(it.id),
                is_suspended: mirror.read().suspended.contains(&it.id),
            }
        };
        let mut tenants = mirror.served();
        tenants.extend(departures(mirror).filter(|it| !handed_on.contains(it)));
        let tenants = tenants.into_iter().filter(|it| !it.is_restoring()).map(describe).collect();
        let state = mirror.read();
        let (tokens, quotas) =
            (state.tokens.values().cloned().collect(), Vec::from_iter(state.quotas.clone()));
        ArchivedDirectory { tenants, tokens, quotas, saved_at: UnixMicros::default() }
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
        for cell in self.directory.backups.archived_cells(archive).await? {
            if self.agent().is_given_up(cell).await? {
                self.directory.backups.note_given_up(archive, cell).await?;
            }
        }
        Ok(())
    }

    /// The mirror has all of it. `known` is an earlier answer.
    async fn archived_edition(&self, known: Option<Edition>) -> Result<Option<Edition>> {
        if self.agent().is_alone() || self.cluster().format() < Format::ELEVEN {
            return Ok(None);
        }
        let edition = Some(self.edition(&mut Rows::snapshot(&self.leader)?).await?);
        if edition != known {
            self.agent().mirror.catch_up(PATIENCE).await?;
        }
        Ok(edition)
    }

    /// Whether the cell that a tenant leaves for has it in its archived list, or logs are not archived.
    pub(super) async fn is_archived_abroad(&self, record: &TenantRecord) -> Result<bool> {
        let mirror = &self.agent().mirror;
        let is_archived = mirror.read().fleet_settings.archives_logs();
        let archive = Archive::of(&mirror.read()).filter(|_| is_archived);
        let Some((archive, cell)) = archive.zip(record.leaving_for()) else { return Ok(true) };
        let bytes = self.directory.backups.read_directory(&archive.folder(), cell).await?;
        let list = bytes.and_then(|it| ArchivedDirectory::decode(&it).ok());
        Ok(list.is_some_and(|it| it.0.tenants.iter().any(|it| *it.name == *record.name)))
    }

    /// Runs until the term ends.
    pub(super) async fn keep_archived(&self) {
        let (backups, mut keeper) = (&self.directory.backups, Keeper::default());
        for round in (0..ROUNDS_PER_LOOK).cycle() {
            self.cluster().env().sleep(SAVE_PAUSE).await;
            if let (0, Some(Saved { folder, version, contents: (.., true) })) =
                (round, &keeper.saved)
                && backups
                    .directory_versions(folder, self.cell())
                    .await
                    .is_ok_and(|it| !it.contains(version))
            {
                (keeper.seen, keeper.saved) = (None, None);
            }
            if let Err(error) = Box::pin(self.archive_list(&mut keeper)).await {
                tracing::info!(%error, "the directory will be archived later");
            }
        }
    }

    async fn archive_list(&self, keeper: &mut Keeper) -> Result<()> {
        let mirror = &self.agent().mirror;
        let settings = mirror.read().fleet_settings.clone();
        if settings.format < Format::SIX || settings.backups.is_none() {
            return Ok(());
        }
        let (edition, mut handed_on) = (self.archived_edition(keeper.edition).await?, Vec::new());
        for record in Vec::from_iter(departures(mirror)) {
            if keeper.handed_on.contains(&record) || self.is_archived_abroad(&record).await? {
                handed_on.push(record);
            }
        }
        keeper.seen.take_if(|_| edition != keeper.edition || handed_on != keeper.handed_on);
        (keeper.edition, keeper.handed_on) = (edition, handed_on);
        let (generation, version) = (mirror.generation(), mirror.cursor().0);
        let folder = Archive::of(&mirror.read()).map(|it| it.folder());
        let Some(folder) = folder.filter(|_| keeper.seen != Some(generation)) else {
            return Ok(());
        };
        let mut directory = ArchivedDirectory::of(mirror, &keeper.handed_on);
        let digest = hash(&format::encode(&directory));
        keeper.has_changed |= *keeper.first.get_or_insert(digest) != digest;
        let contents = (digest, edition, mirror.read().fleet_settings.archives_logs());
        if keeper.saved.as_ref().is_none_or(|it| it.contents != contents || it.folder != folder) {
            directory.saved_at = self.agent().cell_time().await;
            let bytes = match edition {
                Some(edition) => format::encode_in(Format::SIX, &(directory, edition)),
                None => format::encode_in(Format::SIX, &directory),
            };
            // Old disks that have only been switched on are not the history that the operator has chosen.
            let has_changed = keeper.has_changed;
            let is_present = async move { has_changed && self.leader.confirm().await.is_ok() };
            self.directory.backups.save_directory(self.cell(), version, bytes, is_present).await?;
            keeper.saved = Some(Saved { folder: folder.clone(), version, contents });
        }
        let fleet = (folder, self.agent().cells());
        if keeper.noted.as_ref() != Some(&fleet) {
            self.note_cells_given_up(&fleet.0).await?;
            keeper.noted = Some(fleet);
        }
        keeper.seen = Some(generation);
        Ok(())
    }
}
