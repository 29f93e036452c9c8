//! Each cell's list of tenants and customers, from which a cluster that was lost is made again. What it
//! says is the control plane's business.

use std::collections::{BTreeMap, BTreeSet};

use rookery_layout::TenantId;
use rookery_runtime::CellId;

use super::{attestation, beginnings};
use crate::manifest::checksum;
use crate::series::Name;
use crate::{Address, Backups, Entry, Error, Result};

pub(super) const FOLDER: &str = "directory";
/// Of an empty file after a cell's id, which shows that the cell's directory should be there.
const CELL_SUFFIX: &str = ".cell";
/// Of another, which shows that the cell was given up, so that its databases have ended as after a drop.
const GIVEN_UP_SUFFIX: &str = ".forgotten";

fn parse(name: &str) -> Option<(CellId, u64)> {
    let (cell, version) = name.split_once('-')?;
    let (cell, version) = (CellId(cell.parse().ok()?), u64::from_str_radix(version, 16).ok()?);
    (name == name_of(cell, version)).then_some((cell, version))
}

fn name_of(cell: CellId, version: u64) -> String {
    format!("{cell}-{version:016x}")
}

/// Whether it is one of the archive's that are signed as a whole: a list, an attestation or a beginning.
pub(crate) fn is_small_file(name: &str) -> bool {
    parse(name).is_some() || name.ends_with(attestation::SUFFIX) || name == beginnings::FILE
}

/// Or what is wrong with it.
type ListBytes = std::result::Result<Vec<u8>, String>;

/// The files that an archive's folder of lists had at one time.
pub struct Shelf {
    archive: Address,
    files: BTreeMap<String, u64>,
}

impl Shelf {
    pub fn archive(&self) -> &Address {
        &self.archive
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// The highest version of each cell's list.
    pub fn latest(&self) -> BTreeMap<CellId, u64> {
        self.files.keys().filter_map(|name| parse(name)).collect()
    }

    /// Of all the cell's lists, the lowest first.
    pub fn versions(&self, cell: CellId) -> BTreeSet<u64> {
        let all = self.files.keys().filter_map(|name| parse(name));
        all.filter(|it| it.0 == cell).map(|it| it.1).collect()
    }

    /// Those that have saved a list, and are not known to be given up.
    pub fn cells(&self) -> BTreeSet<CellId> {
        let signed = self.files.keys().filter_map(|it| it.strip_suffix(CELL_SUFFIX)?.parse().ok());
        let cells = signed.map(CellId).chain(self.latest().into_keys());
        cells.filter(|cell| !self.files.contains_key(&format!("{cell}{GIVEN_UP_SUFFIX}"))).collect()
    }

    fn file(&self, name: &str) -> Address {
        self.archive.join(FOLDER).join(name)
    }
}

impl Backups {
    pub async fn shelf(&self, archive: &Address) -> Result<Shelf> {
        let files = self.backup_store.list(&archive.join(FOLDER)).await?.files;
        Ok(Shelf { archive: archive.clone(), files })
    }

    /// Of the archive that this cluster writes to.
    pub async fn own_shelf(&self) -> Result<Shelf> {
        let archive = self.archiver.policy.folder().await;
        let archive =
            archive.ok_or_else(|| Error::Interrupted("the branch is not known yet".into()))?;
        self.check_mount(&archive).await?;
        self.shelf(&archive).await
    }

    pub async fn save_list(
        &self,
        shelf: &Shelf,
        cell: CellId,
        version: u64,
        mut bytes: Vec<u8>,
    ) -> Result<()> {
        bytes.extend(checksum(&bytes));
        let file = shelf.file(&name_of(cell, version));
        self.backup_store.put(&file, self.signed(&file, bytes)).await
    }

    /// Once the cell's list of this version is durable, and has taken the place of its earlier ones.
    pub async fn retire_lists(&self, shelf: &Shelf, cell: CellId, version: u64) -> Result<()> {
        let sign = format!("{cell}{CELL_SUFFIX}");
        if !shelf.files.contains_key(&sign) {
            self.backup_store.put(&shelf.file(&sign), Default::default()).await?;
        }
        let is_earlier =
            |name: &&String| parse(name).is_some_and(|it| it.0 == cell && it.1 < version);
        for name in Vec::from_iter(shelf.files.keys().filter(is_earlier)) {
            // A bucket may forbid removing, and no restore reads them.
            if self.backup_store.remove(&shelf.file(name)).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    pub async fn read_list(&self, shelf: &Shelf, cell: CellId, version: u64) -> Result<ListBytes> {
        let file = shelf.file(&name_of(cell, version));
        let bytes = self.backup_store.get(&file).await?;
        let bytes = bytes.ok_or_else(|| Error::Interrupted(format!("{file} was replaced")))?;
        let sound = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        Ok(sound.map(|it| it.0.to_vec()).ok_or_else(|| format!("{file} has the wrong checksum")))
    }

    async fn read_believed_list(
        &self,
        shelf: &Shelf,
        cell: CellId,
        version: u64,
    ) -> Result<ListBytes> {
        let (file, read) =
            (shelf.file(&name_of(cell, version)), self.read_list(shelf, cell, version).await?);
        if let Ok(body) = &read
            && !self.believes(&file, &[body, &checksum(body)[..]].concat()).await?
        {
            return Ok(Err(format!("{file} was not written by this cluster")));
        }
        Ok(read)
    }

    /// Otherwise it is to be written again, before its key is removed.
    pub async fn is_list_under_own_key(
        &self,
        shelf: &Shelf,
        cell: CellId,
        version: u64,
    ) -> Result<bool> {
        self.backup_store.is_under_own_key(&shelf.file(&name_of(cell, version))).await
    }

    pub async fn has_directory(&self, archive: &Address, cell: CellId) -> Result<bool> {
        Ok(self.shelf(archive).await?.latest().contains_key(&cell))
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
    pub async fn read_lists(&self, archive: &Address) -> Result<Vec<ListBytes>> {
        let (shelf, mut all) = (self.shelf(archive).await?, Vec::new());
        for cell in shelf.cells() {
            all.push(match shelf.latest().get(&cell) {
                Some(&version) => self.read_believed_list(&shelf, cell, version).await?,
                None => Err(format!(
                    "{archive}/{FOLDER} lacks the list of the databases of cell {cell}"
                )),
            });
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
        let is_wanted = |name: &str| Name::parse(name).is_some_and(is_own);
        self.list_or_stopgaps(&root.join(database), None, is_wanted).await
    }
}
