//! Each cell's list of tenants and customers, from which a cluster that was lost is made again. What it
//! says is the control plane's business.

use std::collections::BTreeMap;

use rookery_layout::TenantId;
use rookery_runtime::CellId;

use crate::manifest::checksum;
use crate::series::Name;
use crate::{Address, Backups, Entry, Error, Result};

const FOLDER: &str = "directory";

fn parse(name: &str) -> Option<(CellId, u64)> {
    let (cell, version) = name.split_once('-')?;
    Some((CellId(cell.parse().ok()?), u64::from_str_radix(version, 16).ok()?))
}

impl Backups {
    /// It takes the place of the cell's earlier versions.
    pub async fn save_directory(
        &self,
        cell: CellId,
        version: u64,
        mut bytes: Vec<u8>,
    ) -> Result<()> {
        let archive = self.archiver.policy.folder().await;
        let archive =
            archive.ok_or_else(|| Error::Interrupted("the branch is not known yet".into()))?;
        self.check_mount(&archive).await?;
        let folder = archive.join(FOLDER);
        bytes.extend(checksum(&bytes));
        self.backup_store
            .put(&folder.join(&format!("{cell}-{version:016x}")), bytes.into())
            .await?;
        for name in self.backup_store.list(&folder).await?.files.into_keys() {
            if parse(&name).is_some_and(|it| it.0 == cell && it.1 < version) {
                self.backup_store.remove(&folder.join(&name)).await?;
            }
        }
        Ok(())
    }

    /// The latest of each cell.
    pub async fn read_directories(&self, archive: &Address) -> Result<Vec<Vec<u8>>> {
        let (folder, mut all) = (archive.join(FOLDER), Vec::new());
        let names = self.backup_store.list(&folder).await?.files.into_keys();
        let latest = BTreeMap::from_iter(
            names.filter_map(|name| Some((parse(&name)?.0, folder.join(&name)))),
        );
        for file in latest.into_values() {
            let bytes = self.backup_store.get(&file).await?;
            let bytes = bytes.ok_or_else(|| Error::Interrupted(format!("{file} was replaced")))?;
            match bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum) {
                Some((body, _)) => all.push(body.to_vec()),
                None => {
                    return Err(Error::Refused(format!(
                        "the archive is damaged: {file} has the wrong checksum; restore each database by its address"
                    )));
                }
            }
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
