//! Going on with a backup that a failover has interrupted.
//!
//! Its snapshot went with the leader. So the next attempt takes over the chunks that were written, and reads
//! the rest from a snapshot of its own. The commits between the two come from the archive into the backup's
//! folder, and a restore lays them over all the rows, as PostgreSQL does with a base backup.
//!
//! The earlier writer may only have been paused. So the chunks are copied to a new folder, within the backup
//! store, and no two attempts ever write to the same one.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rookery_kv::{IndexId, KeyRange};
use rookery_runtime::format;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::archive::{LogStart, REQUESTS_AT_ONCE};
use crate::chunk::Chunk;
use crate::manifest::{checksum, damaged};
use crate::{Address, Backups, Error, Manifest, Replay, Result};

/// In a backup's folder: a [`Bookmark`], the manifest of all before that, and the checksum of both.
pub(crate) const PROGRESS: &str = "progress";
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// In a backup's folder, and laid out like an archive.
pub(crate) const OWN_LOG: &str = "log";

/// The rows that a backup is to read next.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bookmark {
    /// As in [`Chunk`].
    pub part: Option<usize>,
    pub index: IndexId,
    pub rest: KeyRange,
}

impl Bookmark {
    pub fn seal(&self, so_far: &Manifest) -> Bytes {
        let mut bytes = format::encode(&(self, ByteBuf::from(so_far.seal())));
        bytes.extend(checksum(&bytes));
        bytes.into()
    }

    fn unseal(bytes: &[u8], folder: &Address) -> Result<(Bookmark, Manifest)> {
        let body = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        let decoded = body.and_then(|it| format::decode::<(Bookmark, ByteBuf)>(it.0).ok());
        let (bookmark, so_far) =
            decoded.ok_or_else(|| damaged(folder, "its progress is illegible"))?;
        Ok((bookmark, Manifest::unseal(&so_far, folder)?.0))
    }
}

impl Manifest {
    /// What must be laid over the chunks in its `folder`, if anything must.
    pub(crate) fn own_replay(&self, folder: &Address) -> Option<Replay> {
        let (archive, partitions) = (folder.join(OWN_LOG), self.parts.len());
        Some(Replay { archive, cut: self.own_cut.clone()?, partitions })
    }
}

impl Backups {
    /// Gives `manifest`, which has no chunks yet, those of the first of the `unfinished` backups that has noted
    /// its progress. If that cannot be done, the backup starts over.
    pub(crate) async fn resume(
        &self,
        unfinished: &[Address],
        folder: &Address,
        manifest: &mut Manifest,
    ) -> Option<Bookmark> {
        manifest.log_start.as_ref()?;
        for earlier in unfinished {
            let Some(progress) = self.backup_store.get(&earlier.join(PROGRESS)).await.ok()? else {
                continue;
            };
            let taken = self.take_over((earlier, &progress), folder, manifest.clone()).await;
            let bookmark;
            (bookmark, *manifest) =
                taken.inspect_err(|error| tracing::info!(%error, "a backup starts over")).ok()?;
            return Some(bookmark);
        }
        None
    }

    async fn take_over(
        &self,
        (earlier, progress): (&Address, &[u8]),
        folder: &Address,
        mut manifest: Manifest,
    ) -> Result<(Bookmark, Manifest)> {
        let (bookmark, so_far) = Bookmark::unseal(progress, earlier)?;
        if !self.believes(&earlier.join(PROGRESS), progress).await? {
            return Err(damaged(earlier, "its progress was not written by this cluster"));
        }
        let archive =
            self.archiver.policy.folder().await.filter(|_| so_far.layout == manifest.layout);
        let (Some(archive), Some(first), Some(last)) =
            (archive, so_far.log_start, manifest.log_start)
        else {
            return Err(Error::Interrupted("its rows have been moved since".into()));
        };
        (manifest.log_start, manifest.chunks) =
            (Some(LogStart { after: first.after, ..last }), so_far.chunks);
        manifest.own_cut = Some(self.archive_present(&(manifest.layout.home(), Vec::new())).await?);
        let own = manifest.own_replay(folder).expect("it has a cut");
        self.copy_log(&manifest, &Replay { archive, ..own.clone() }, &own.archive).await?;
        let copy = |name: String| async move {
            let (from, to) = (earlier.join(&name), folder.join(&name));
            self.backup_store.copy(&from, &to).await
        };
        // None may be under way if one fails, since the backup then writes others under the same names.
        let copies = stream::iter((0..manifest.chunks.len()).map(Chunk::name)).map(copy);
        let outcomes: Vec<_> = copies.buffered(REQUESTS_AT_ONCE).collect().await;
        outcomes.into_iter().collect::<Result<()>>()?;
        tracing::info!(%earlier, chunks = manifest.chunks.len(), "a backup goes on from one that was interrupted");
        Ok((bookmark, manifest))
    }
}
