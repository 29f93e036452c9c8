//! Keeping in the archive what a new cluster needs of this directory: who has which database, and may log in.

use std::sync::Arc;
use std::time::Duration;

use rookery_auth::hash;
use rookery_layout::{Quota, TenantId};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::{self, Format};
use serde::{Deserialize, Serialize};

use super::{Archive, DirectoryLeader};
use crate::api::{RetirePolicy, Totals};
use crate::credentials::{Inheritance, Verifier};
use crate::node::mirror::Mirror;
use crate::record::{TenantRecord, TokenRecord};

const SAVE_PAUSE: Duration = Duration::from_secs(2);
/// So often it sees that its file is still there.
const ROUNDS_PER_LOOK: u32 = 5;
/// The moments of earlier ones are restored by the address of a backup.
const LINEAGES_MAX: usize = 128;
const DEPARTURE_POLL: Duration = Duration::from_secs(1);
const DEPARTURE_RETRY_PAUSE: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
pub struct ArchivedDirectory {
    /// The cell's own, but for those that are dropped or being restored.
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

impl ArchivedDirectory {
    fn of(mirror: &Mirror) -> ArchivedDirectory {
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
        let tenants =
            mirror.served().into_iter().filter(|it| !it.is_restoring()).map(describe).collect();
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

    /// Runs until the term ends.
    pub(super) async fn keep_archived(&self) {
        let (mirror, mut seen, mut saved) = (&self.agent().mirror, None, None);
        for round in (0..ROUNDS_PER_LOOK).cycle() {
            self.cluster().env().sleep(SAVE_PAUSE).await;
            if let (0, Some((_, Some(folder), true))) = (round, &saved)
                && self.directory.backups.has_directory(folder, self.cell()).await == Ok(false)
            {
                (seen, saved) = (None, None);
            }
            let (generation, version) = (mirror.generation(), mirror.cursor());
            let settings = mirror.read().fleet_settings.clone();
            if seen == Some(generation)
                || settings.format < Format::SIX
                || settings.backups.is_none()
            {
                continue;
            }
            let (mut directory, folder) =
                (ArchivedDirectory::of(mirror), Archive::of(&mirror.read()).map(|it| it.folder()));
            let digest =
                Some((hash(&format::encode(&directory)), folder, settings.archives_logs()));
            if digest != saved {
                directory.saved_at = self.agent().cell_time().await;
                let bytes = format::encode_in(Format::SIX, &directory);
                if let Err(error) =
                    self.directory.backups.save_directory(self.cell(), version.0, bytes).await
                {
                    tracing::info!(%error, "the directory will be archived later");
                    continue;
                }
            }
            (seen, saved) = (Some(generation), digest);
        }
    }
}
