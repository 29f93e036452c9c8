//! Each cell's list of tenants and customers, from which a cluster that was lost is made again. What it
//! says is the control plane's business.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::TenantId;
use rookery_runtime::CellId;

use crate::manifest::checksum;
use crate::series::Name;
use crate::{Address, Backups, Entry, Error, Listing, Result};

pub(super) const FOLDER: &str = "directory";
/// Of an empty file after a cell's id, which shows that the cell's directory should be there.
const CELL_SUFFIX: &str = ".cell";
/// Of another, which shows that the cell was given up, so that its databases have ended as after a drop.
const GIVEN_UP_SUFFIX: &str = ".forgotten";
/// After the name of a list of a history that its cell has left. It may have the only logins of later databases.
const ABANDONED_SUFFIX: &str = ".abandoned";

fn parse(name: &str) -> Option<(CellId, u64)> {
    let (cell, version) = name.split_once('-')?;
    Some((CellId(cell.parse().ok()?), u64::from_str_radix(version, 16).ok()?))
}

fn name_of(cell: CellId, version: u64) -> String {
    format!("{cell}-{version:016x}")
}

/// The latest comes last.
fn versions_of(cell: CellId, files: &BTreeMap<String, u64>) -> impl Iterator<Item = u64> {
    files.keys().filter_map(|name| parse(name)).filter(move |it| it.0 == cell).map(|it| it.1)
}

fn body_of(file: &[u8]) -> Option<Vec<u8>> {
    file.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum).map(|it| it.0.to_vec())
}

fn cells_among(Listing { files, .. }: &Listing) -> BTreeSet<CellId> {
    let signed = files.keys().filter_map(|it| it.strip_suffix(CELL_SUFFIX)?.parse().ok());
    let cells = signed.map(CellId).chain(files.keys().filter_map(|name| Some(parse(name)?.0)));
    cells.filter(|cell| !files.contains_key(&format!("{cell}{GIVEN_UP_SUFFIX}"))).collect()
}

impl Backups {
    /// It takes the place of the cell's earlier versions. Without a schedule it only keeps an archive current
    /// that there is, so that a restore from there lacks no later database.
    ///
    /// A later version is a successor's, or is of a history that the cell has left for older disks. That is set aside
    /// if `is_present` says so, which is asked once the versions have been listed.
    pub async fn save_directory(
        &self,
        cell: CellId,
        version: u64,
        mut bytes: Vec<u8>,
        is_present: impl Future<Output = bool>,
    ) -> Result<()> {
        let archive = self.archiver.policy.folder().await;
        let archive =
            archive.ok_or_else(|| Error::Interrupted("the branch is not known yet".into()))?;
        self.check_mount(&archive).await?;
        let folder = archive.join(FOLDER);
        let earlier = self.backup_store.list(&folder).await?.files;
        if earlier.is_empty() && !self.archiver.policy.is_on() {
            return Ok(());
        }
        bytes.extend(checksum(&bytes));
        self.backup_store.put(&folder.join(&name_of(cell, version)), bytes.into()).await?;
        let sign = format!("{cell}{CELL_SUFFIX}");
        if !earlier.contains_key(&sign) {
            self.backup_store.put(&folder.join(&sign), Default::default()).await?;
        }
        let mut others = Vec::from_iter(versions_of(cell, &earlier).filter(|&it| it != version));
        if others.last().is_some_and(|&it| it > version) && !is_present.await {
            others.retain(|&it| it < version);
        }
        for other in others.into_iter().rev() {
            let name = name_of(cell, other);
            if other > version
                && let Some(bytes) = self.backup_store.get(&folder.join(&name)).await?
            {
                self.backup_store
                    .put(&folder.join(&(name.clone() + ABANDONED_SUFFIX)), bytes)
                    .await?;
            }
            self.backup_store.remove(&folder.join(&name)).await?;
        }
        Ok(())
    }

    pub async fn directory_versions(&self, archive: &Address, cell: CellId) -> Result<Vec<u64>> {
        let files = self.backup_store.list(&archive.join(FOLDER)).await?.files;
        Ok(versions_of(cell, &files).collect())
    }

    /// The cell's latest, unless it has none that is sound.
    pub async fn read_directory(&self, archive: &Address, cell: CellId) -> Result<Option<Vec<u8>>> {
        let Some(version) = self.directory_versions(archive, cell).await?.pop() else {
            return Ok(None);
        };
        let bytes =
            self.backup_store.get(&archive.join(FOLDER).join(&name_of(cell, version))).await?;
        Ok(bytes.and_then(|it| body_of(&it)))
    }

    pub async fn has_directory(&self, archive: &Address, cell: CellId) -> Result<bool> {
        Ok(!self.directory_versions(archive, cell).await?.is_empty())
    }

    /// Those that have saved a directory there, and are not known there to be given up.
    pub async fn archived_cells(&self, archive: &Address) -> Result<BTreeSet<CellId>> {
        Ok(cells_among(&self.backup_store.list(&archive.join(FOLDER)).await?))
    }

    /// Its directory stays, but is no longer read.
    pub async fn note_given_up(&self, archive: &Address, cell: CellId) -> Result<()> {
        let sign = archive.join(FOLDER).join(&format!("{cell}{GIVEN_UP_SUFFIX}"));
        self.backup_store.put(&sign, Default::default()).await
    }

    /// Whether it would show the loss of its last files (ARCHIVE-6). No build before format 8 wrote marks, or signs of cells.
    pub async fn shows_its_end(&self, archive: &Address) -> Result<bool> {
        let files = self.backup_store.list(&archive.join(FOLDER)).await?.files;
        Ok(files.keys().any(|it| it.ends_with(CELL_SUFFIX)))
    }

    /// The latest of each cell, or why it cannot be had.
    pub async fn read_directories(
        &self,
        archive: &Address,
    ) -> Result<Vec<std::result::Result<Vec<u8>, String>>> {
        let folder = archive.join(FOLDER);
        let listing = self.backup_store.list(&folder).await?;
        let cells = cells_among(&listing);
        let all = listing.files.keys().filter_map(|name| Some((parse(name)?.0, folder.join(name))));
        let latest = BTreeMap::from_iter(all.filter(|it| cells.contains(&it.0)));
        let missing = cells.iter().filter(|it| !latest.contains_key(it));
        let mut all = Vec::from_iter(
            missing.map(|it| Err(format!("{folder} lacks the list of the databases of cell {it}"))),
        );
        for file in latest.into_values() {
            let bytes = self.backup_store.get(&file).await?;
            let bytes = bytes.ok_or_else(|| Error::Interrupted(format!("{file} was replaced")))?;
            all.push(body_of(&bytes).ok_or_else(|| format!("{file} has the wrong checksum")));
        }
        Ok(all)
    }

    /// The archive at an address, or else those under it.
    pub async fn archives_at(&self, at: &Address) -> Result<Vec<Address>> {
        if at.name().starts_with(super::PREFIX) {
            return Ok(vec![at.clone()]);
        }
        let folders = self.backup_store.list(at).await?.folders.into_iter();
        Ok(folders.filter(|it| it.starts_with(super::PREFIX)).map(|it| at.join(&it)).collect())
    }

    /// A tenant's backups that an archive continues, the latest first.
    pub async fn list_for(
        &self,
        archive: &Address,
        database: &str,
        tenant: TenantId,
    ) -> Result<Vec<Entry>> {
        let Some(root) = archive.parent() else { return Ok(Vec::new()) };
        let is_own = |it: Name| it.tenant == tenant && it.archive(&root) == *archive;
        self.list(&root.join(database), None, |name| Name::parse(name).is_some_and(is_own)).await
    }
}
