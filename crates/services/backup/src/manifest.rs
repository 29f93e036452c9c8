//! The file that makes a folder a backup, and says all that a restore must know.
//!
//! ```text
//! "rookery backup\n" | the format's version (1) | Manifest | a signature, from format 16 on | SHA-256 of all before it (32)
//! ```
//!
//! The first two and the last stay as they are in every version, so that damage is never taken for a
//! newer format, nor a newer format for damage.

use bytes::Bytes;
use ring::digest::{SHA256, digest};
use rookery_layout::{Layout, PartitionId, Quota};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::{self, Format, FormatError};
use serde::{Deserialize, Serialize};

use crate::archive::{Cut, LogStart};
use crate::chunk::Chunk;
use crate::{Address, Backups, Error, FILE_BYTES_MAX, Listing, Result};

pub(crate) const NAME: &str = "manifest";
/// Beside a manifest that has no [`LogStart`]: the same with one, from when the tenant was later found unchanged.
pub(crate) const CONTINUED: &str = "manifest.continued";
/// An empty file that follows the manifest, and so tells a backup that has lost that from an unfinished one.
pub(crate) const FINISHED: &str = "finished";
const MAGIC: &[u8] = b"rookery backup\n";

pub(crate) type Checksum = [u8; 32];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The one that was in force, and that the rows may therefore be in.
    #[serde(skip)]
    pub format: Format,
    pub database: String,
    pub quota: Quota,
    pub taken_at: UnixMicros,
    pub used_bytes: u64,
    pub layout: Layout,
    /// Each partition and its revision. Those that the rows belong in come first, in the scheme's order.
    pub parts: Vec<(PartitionId, u64)>,
    /// No unique id in the rows has a later term than this one.
    pub(crate) last_id: u64,
    pub(crate) chunks: Vec<Chunk>,
    /// Where the archive continues it, if the log was being archived. From format 6 on, this and the next
    /// follow the rest in the file.
    #[serde(skip)]
    pub(crate) log_start: Option<LogStart>,
    /// Its chunks are of several snapshots, and are of one moment once its own log is laid over them (`resume`).
    #[serde(skip)]
    pub(crate) own_cut: Option<Cut>,
}

pub(crate) fn is_name(name: &str) -> bool {
    [NAME, CONTINUED].contains(&name)
}

pub(crate) fn checksum(bytes: &[u8]) -> Checksum {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub(crate) fn damaged(folder: &Address, what: impl std::fmt::Display) -> Error {
    Error::Refused(format!("the backup {folder} is damaged: {what}; use another"))
}

impl Manifest {
    /// What it takes in the vault.
    pub fn stored_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.bytes).sum()
    }

    pub(crate) fn seal(&self) -> Bytes {
        let body = match self.format >= Format::SIX {
            true => format::encode_in(self.format, &(self, &self.log_start, &self.own_cut)),
            false => format::encode_in(self.format, self),
        };
        let mut bytes = [MAGIC, &body].concat();
        bytes.extend(checksum(&bytes));
        bytes.into()
    }

    /// Reads a folder's manifest, and sees that every chunk is there at its full size. `None` means
    /// that the backup was never finished (K1).
    pub(crate) async fn open(
        backups: &Backups,
        folder: &Address,
    ) -> Result<Option<(Manifest, Checksum)>> {
        Manifest::read(backups, folder, &backups.backup_store.list(folder).await?, NAME).await
    }

    /// The same, of the file `name`, in a folder that has been listed.
    pub(crate) async fn read(
        backups: &Backups,
        folder: &Address,
        Listing { files, .. }: &Listing,
        name: &str,
    ) -> Result<Option<(Manifest, Checksum)>> {
        let backup_store = &backups.backup_store;
        let bytes = match files.get(name) {
            None if files.contains_key(FINISHED) => {
                return Err(damaged(folder, "its manifest is missing"));
            }
            None => None,
            Some(..=FILE_BYTES_MAX) => backup_store.get(&folder.join(name)).await?,
            Some(_) => return Err(damaged(folder, "its manifest is too large")),
        };
        let Some(bytes) = bytes else { return Ok(None) };
        let (manifest, sum) = Manifest::unseal(&bytes, folder)?;
        // A hold is a copy.
        if !backups.believes(&folder.join(NAME), &bytes).await? {
            return Err(damaged(folder, "its manifest was not written by this cluster"));
        }
        for (number, chunk) in manifest.chunks.iter().enumerate() {
            let name = Chunk::name(number);
            match files.get(&name) {
                Some(&bytes) if backup_store.is_size_of(bytes, chunk.bytes) => {}
                Some(_) => return Err(damaged(folder, format!("{name} has the wrong size"))),
                None => return Err(damaged(folder, format!("{name} is missing"))),
            }
        }
        match files.contains_key(CONTINUED) {
            true => Ok(Some((manifest.continued(backups, folder).await?, sum))),
            false => Ok(Some((manifest, sum))),
        }
    }

    /// With the [`LogStart`] that it has been given since, if it had none.
    pub(crate) async fn continued(
        mut self,
        backups: &Backups,
        folder: &Address,
    ) -> Result<Manifest> {
        if self.log_start.is_none()
            && let Some(bytes) = backups.backup_store.get(&folder.join(CONTINUED)).await?
            && backups.believes(&folder.join(CONTINUED), &bytes).await?
        {
            self.log_start = Manifest::unseal(&bytes, folder).ok().and_then(|it| it.0.log_start);
        }
        Ok(self)
    }

    pub(crate) fn unseal(bytes: &[u8], folder: &Address) -> Result<(Manifest, Checksum)> {
        let (body, sum) = (bytes.split_last_chunk())
            .filter(|(body, sum)| body.starts_with(MAGIC) && checksum(body) == **sum)
            .ok_or_else(|| damaged(folder, "its manifest has the wrong checksum"))?;
        let body = &body[MAGIC.len()..];
        match Manifest::decode(body) {
            Ok(manifest) if manifest.layout.half_moved_from.is_some() => Err(Error::Refused(
                format!("cannot use the backup {folder}: {}", Layout::HALF_MOVED),
            )),
            Ok(manifest) if manifest.is_sound() => Ok((manifest, *sum)),
            Ok(_) | Err(FormatError::Malformed) => {
                Err(damaged(folder, "its manifest makes no sense"))
            }
            Err(error) => Err(Error::Refused(format!("cannot read the backup {folder}: {error}"))),
        }
    }

    fn decode(body: &[u8]) -> std::result::Result<Manifest, FormatError> {
        let format = Format::of(body)?;
        let (rest, log_start, own_cut) = match format >= Format::SIX {
            true => format::decode(body)?,
            false => (format::decode(body)?, None, None),
        };
        Ok(Manifest { format, log_start, own_cut, ..rest })
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.layout.scheme.check().is_ok()
            && self.parts.iter().map(|part| &part.0).eq(&self.layout.scheme.partitions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed() -> Vec<u8> {
        sealed_with(Layout::whole(PartitionId(1)))
    }

    fn sealed_with(layout: Layout) -> Vec<u8> {
        let manifest = Manifest {
            format: Format::FIRST,
            database: "shop".into(),
            quota: Quota { size_bytes: 1, tps: 1 },
            taken_at: UnixMicros(1),
            used_bytes: 0,
            layout,
            parts: vec![(PartitionId(1), 7)],
            last_id: 1,
            chunks: Vec::new(),
            log_start: None,
            own_cut: None,
        };
        manifest.seal().into()
    }

    fn refusal(bytes: &[u8]) -> String {
        Manifest::unseal(bytes, &Address::parse("/shop").unwrap()).unwrap_err().to_string()
    }

    #[test]
    fn no_changed_bit_and_no_lost_end_goes_unnoticed() {
        for bit in 0..8 * sealed().len() {
            let mut bytes = sealed();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(refusal(&bytes).contains("wrong checksum"));
            assert!(refusal(&sealed()[..bit / 8]).contains("wrong checksum"));
        }
    }

    #[test]
    fn a_backup_that_an_earlier_build_took_in_the_midst_of_a_move_is_refused_as_such() {
        let mut layout = Layout::whole(PartitionId(1));
        layout.half_moved_from = Some(layout.scheme.clone());
        assert!(refusal(&sealed_with(layout)).contains("an earlier build"));
    }

    #[test]
    fn a_newer_backup_is_refused_as_such() {
        let mut bytes = sealed();
        bytes.truncate(bytes.len() - size_of::<Checksum>());
        bytes[MAGIC.len()] = u8::MAX;
        bytes.extend(checksum(&bytes));
        assert!(refusal(&bytes).contains("format 255 is newer"));
    }
}
