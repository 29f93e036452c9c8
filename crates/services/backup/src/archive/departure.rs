//! Showing in an archive that its cluster has gone on in another place, so that no restore takes it for the latest.
//!
//! ```text
//! ARCHIVE/directory/CELL.left   the address of the archive that has the cell's later commits
//! ARCHIVE/former/CELL-HASH      that of an archive which the cell has left, and which has no such file yet
//! ```
//!
//! The second is written before the place changes, so the first follows whatever crashes, and however long the
//! former place is away. A place that is taken up again, or is a copy, counts as left until it has caught up.

use rookery_runtime::CellId;

use super::directory::FOLDER;
use super::file::short_checksum;
use crate::{Address, Backups, Result};

const LEFT_SUFFIX: &str = ".left";
const FORMER: &str = "former";

fn sign(archive: &Address, cell: CellId) -> Address {
    archive.join(FOLDER).join(&format!("{cell}{LEFT_SUFFIX}"))
}

impl Backups {
    /// Before a cell changes from one archive to another.
    pub async fn prepare_departure(
        &self,
        cell: CellId,
        from: &Address,
        to: &Address,
    ) -> Result<()> {
        self.note_left(to, cell, from).await?;
        let name = format!("{cell}-{:x}", short_checksum(from.to_string().as_bytes()));
        self.backup_store.put(&to.join(FORMER).join(&name), from.to_string().into()).await
    }

    /// Leaves a sign in each archive that the cell had before its `present` one. It fails unless all have one.
    pub async fn note_departures(&self, cell: CellId, present: &Address) -> Result<()> {
        let (mut due, mut outcome) = (self.former_archives(cell, present).await?, Ok(()));
        while let Some((note, former)) = due.pop() {
            let settle = async {
                if former != *present {
                    self.check_mount(&former).await?;
                    self.note_left(&former, cell, present).await?;
                    for (note, earlier) in self.former_archives(cell, &former).await? {
                        let inherited = present.join(FORMER).join(note.name());
                        self.backup_store.put(&inherited, earlier.to_string().into()).await?;
                        self.backup_store.remove(&note).await?;
                        due.push((inherited, earlier));
                    }
                }
                self.backup_store.remove(&note).await
            };
            outcome = outcome.and(settle.await);
        }
        outcome
    }

    /// Each with the file that names it.
    async fn former_archives(&self, cell: CellId, of: &Address) -> Result<Vec<(Address, Address)>> {
        let (folder, prefix, mut all) = (of.join(FORMER), format!("{cell}-"), Vec::new());
        self.check_mount(of).await?;
        for name in self.backup_store.list(&folder).await?.files.into_keys() {
            if name.starts_with(&prefix) {
                let former = self.read_address(&folder.join(&name)).await?;
                all.extend(former.map(|it| (folder.join(&name), it)));
            }
        }
        Ok(all)
    }

    async fn read_address(&self, file: &Address) -> Result<Option<Address>> {
        let bytes = self.get_if_legible(file).await?;
        Ok(Address::parse(&String::from_utf8_lossy(&bytes)).ok())
    }

    async fn note_left(&self, archive: &Address, cell: CellId, other: &Address) -> Result<()> {
        match self.has_directory(archive, cell).await? {
            true => self.backup_store.put(&sign(archive, cell), other.to_string().into()).await,
            false => Ok(()),
        }
    }

    /// Once the archive has all of the cell's tenants whole. A bucket may forbid removing, so the sign is emptied.
    pub async fn note_caught_up(&self, archive: &Address, cell: CellId) -> Result<()> {
        let sign = sign(archive, cell);
        let is_there = match self.backup_store.get(&sign).await {
            Err(error) if error.is_of_former_key() => true,
            found => found?.is_some_and(|it| !it.is_empty()),
        };
        if is_there && self.archiver.policy.folder().await.as_ref() == Some(archive) {
            self.backup_store.put(&sign, Default::default()).await?;
        }
        Ok(())
    }

    /// Where a cell of this archive's cluster has later commits, if one has.
    pub async fn left_for(&self, archive: &Address) -> Result<Option<String>> {
        let folder = archive.join(FOLDER);
        let files = self.backup_store.list(&folder).await?.files;
        let Some((name, _)) = files.iter().find(|it| it.0.ends_with(LEFT_SUFFIX) && *it.1 > 0)
        else {
            return Ok(None);
        };
        let place = self.read_address(&folder.join(name)).await?.and_then(|it| it.parent());
        Ok(Some(place.map_or("another place".into(), |it| it.to_string())))
    }
}
