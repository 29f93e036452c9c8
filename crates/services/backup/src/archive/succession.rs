//! Showing in an archive that a cluster was restored from it, and backs up elsewhere.
//!
//! ```text
//! ARCHIVE/directory/CLUSTER.successor   when the archive had last been attested, and the successor's place
//! ```
//!
//! A drill leaves the same sign. It is void once the archive has been attested again, since its cluster was not lost.

use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use super::directory::FOLDER;
use crate::{Address, Backups, Result};

const SUFFIX: &str = ".successor";

/// An archive from which this cluster was restored. From format 10 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forebear {
    pub archive: Address,
    pub attested_at: Option<UnixMicros>,
}

impl Forebear {
    /// Whether it is another branch or place of that archive's cluster, and was in use for longer.
    pub fn is_after(&self, other: &Address, attested_at: Option<UnixMicros>) -> bool {
        let [own, others] = [&self.archive, other].map(|it| it.name().split('.').nth(1));
        own == others && self.archive != *other && self.attested_at > attested_at
    }
}

fn sign_of(cluster: u32) -> String {
    format!("{cluster:08x}{SUFFIX}")
}

impl Backups {
    /// `root` is this cluster's place. One that has both archives needs no sign.
    pub async fn note_succession(&self, of: &Forebear, cluster: u32, root: &Address) -> Result<()> {
        if of.archive.parent().as_ref() == Some(root) {
            return Ok(());
        }
        let sign = of.archive.join(FOLDER).join(&sign_of(cluster));
        self.check_place(&sign).await?;
        let text = format!("{} {root}", of.attested_at.unwrap_or_default().0);
        self.backup_store.put(&sign, text.into()).await
    }

    /// The sign and the place of one that is not the `own` cluster.
    pub async fn successor(
        &self,
        of: &Forebear,
        own: Option<u32>,
    ) -> Result<Option<(Address, String)>> {
        let (folder, own) = (of.archive.join(FOLDER), own.map(sign_of));
        let names = self.backup_store.list(&folder).await?.files.into_keys();
        for name in
            names.filter(|it| it.ends_with(SUFFIX) && Some(it) != own.as_ref()).collect::<Vec<_>>()
        {
            let sign = folder.join(&name);
            let bytes = self.get_if_legible(&sign).await?;
            let text = String::from_utf8_lossy(&bytes);
            let (time, place) = text.split_once(' ').unwrap_or(("", "another place"));
            if !time.parse().is_ok_and(|it| Some(UnixMicros(it)) < of.attested_at) {
                return Ok(Some((sign, place.into())));
            }
        }
        Ok(None)
    }
}
