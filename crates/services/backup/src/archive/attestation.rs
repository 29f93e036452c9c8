//! What each cell last said of its archive, every few seconds. From format 10 on.
//!
//! ```text
//! ARCHIVE/directory/CELL.attested
//! ```
//!
//! An archive that ends looks the same whether its tenant was idle or its place was away. This tells them apart,
//! and says until when the place was in use.

use std::collections::BTreeMap;

use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::format::{self, Format};
use rookery_runtime::{CellId, UnixMicros};
use serde::{Deserialize, Serialize};

use super::directory::FOLDER;
use super::index::Index;
use super::plan::index_of;
use super::resolved::Cut;
use crate::former_keys::unless_of_former_key;
use crate::manifest::checksum;
use crate::{Address, Backups, Result};

pub(super) const SUFFIX: &str = ".attested";

/// No log of a tenant went beyond these ends at that time.
pub type Rest = (UnixMicros, Vec<(PartitionId, u64)>);

#[derive(Default, Serialize, Deserialize)]
struct Attestation {
    at: UnixMicros,
    rests: BTreeMap<TenantId, Rest>,
}

impl Index {
    /// Whether it shows that the logs have no commit between `cut` and these ends.
    fn is_idle(&self, cut: &Cut, ends: &[(PartitionId, u64)]) -> bool {
        cut.through.iter().all(|&(partition, through)| {
            let Some(end) = index_of(ends, partition) else { return false };
            let mut earlier = self.sections(partition).iter().filter(|it| it.0.after < end);
            earlier.all(|it| it.0.timestamp <= cut.timestamp)
                && (end <= through
                    || self.logs.get(&partition).is_some_and(|it| it.covers(&(through..end))))
        })
    }
}

impl Backups {
    /// `tenants` are all that the cell has. One that is not at rest keeps what was said of it before.
    pub async fn attest(
        &self,
        archive: &Address,
        cell: CellId,
        tenants: Vec<(TenantId, Option<Rest>)>,
    ) -> Result<()> {
        self.check_mount(archive).await?;
        // A copy must not speak for its original.
        if self.archiver.policy.folder().await.as_ref() != Some(archive) {
            return Ok(());
        }
        let file = archive.join(FOLDER).join(&format!("{cell}{SUFFIX}"));
        let mut former = self.read_attestation(&file).await?.rests;
        let latest = |(id, rest): (_, Option<Rest>)| Some((id, rest.or(former.remove(&id))?));
        let rests = tenants.into_iter().filter_map(latest).collect();
        let mut bytes =
            format::encode_in(Format::TEN, &Attestation { at: self.now().await, rests });
        bytes.extend(checksum(&bytes));
        self.backup_store.put(&file, self.signed(&file, bytes)).await
    }

    /// One that is missing, damaged or a stranger's attests to nothing.
    async fn read_attestation(&self, file: &Address) -> Result<Attestation> {
        let bytes = self.get_if_legible(file).await?;
        let body = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        if body.is_some() && !self.believes(file, &bytes).await.or_else(unless_of_former_key)? {
            return Ok(Attestation::default());
        }
        Ok(body.and_then(|it| format::decode(it.0).ok()).unwrap_or_default())
    }

    async fn attestations(&self, archive: &Address) -> Result<Vec<Attestation>> {
        let (folder, mut all) = (archive.join(FOLDER), Vec::new());
        for name in self.backup_store.list(&folder).await?.files.into_keys() {
            if name.ends_with(SUFFIX) {
                all.push(self.read_attestation(&folder.join(&name)).await?);
            }
        }
        Ok(all)
    }

    /// When its cluster was last known to use it.
    pub async fn last_attested(&self, archive: &Address) -> Result<Option<UnixMicros>> {
        Ok(self.attestations(archive).await?.iter().map(|it| it.at).filter(|it| it.0 > 0).max())
    }

    /// Until when the tenant is known to have had no commit after `cut`.
    pub(super) async fn idle_until(
        &self,
        archive: &Address,
        tenant: TenantId,
        (index, cut): (&Index, &Cut),
    ) -> Result<Option<UnixMicros>> {
        let all = self.attestations(archive).await?;
        let rests = all.iter().filter_map(|it| it.rests.get(&tenant));
        Ok(rests.filter(|it| index.is_idle(cut, &it.1)).map(|it| it.0).max())
    }
}
