//! The backups of one tenant: what they are called, which is the latest, and which may go.
//!
//! ```text
//! ROOT/rookery-backups.txt                           shows that the place is the one that was meant
//! ROOT/shop/20270104T020000Z-5f3a9c1e-t12-8000000a3/  time, cluster, tenant, and a unique id of its home
//! ROOT/shop/5f3a9c1e-t12-0-7000000f1.removed          a tombstone: cluster, tenant, first and last id
//! ```
//!
//! Names are used again, and clusters may share a root, so one folder can hold several series. Within
//! a series the ids give the order, and the time is only for people (R1).

use std::cmp::Reverse;

use bytes::Bytes;
use futures::future::join_all;
use rookery_layout::TenantId;
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use crate::manifest::{self, Manifest};
use crate::service::Question;
use crate::tombstone::Tombstone;
use crate::{Address, Backups, Error, Result};

const MARKER: &str = "rookery-backups.txt";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    pub root: Address,
    pub database: String,
    /// Tells this cluster's backups from another's.
    pub cluster: u32,
    pub tenant: TenantId,
}

/// A backup that was finished, and has not necessarily stayed sound.
pub struct Entry {
    pub name: String,
    pub address: Address,
    pub manifest: Result<Manifest>,
}

/// What a backup's name says.
pub(crate) struct Name<'a> {
    time: &'a str,
    pub lineage: &'a str,
    pub id: u64,
}

impl Name<'_> {
    fn parse(name: &str) -> Option<Name<'_>> {
        let (time, rest) = name.split_once('-')?;
        let (lineage, id) = rest.rsplit_once('-')?;
        Some(Name { time, lineage, id: u64::from_str_radix(id, 16).ok()? })
    }
}

impl Series {
    pub fn folder(&self) -> Address {
        self.root.join(&self.database)
    }

    fn lineage(&self) -> String {
        format!("{:08x}-{}", self.cluster, self.tenant)
    }

    pub fn has(&self, name: &str) -> bool {
        Name::parse(name).is_some_and(|name| name.lineage == self.lineage())
    }

    pub(crate) fn name(&self, at: UnixMicros, id: u64) -> String {
        let time = jiff::Timestamp::from_microsecond(at.0).unwrap_or_default();
        format!("{}-{}-{id:x}", time.strftime("%Y%m%dT%H%M%SZ"), self.lineage())
    }
}

/// Drops what is not a backup's name. The series that was last added to comes first.
fn latest_first(mut names: Vec<String>) -> Vec<String> {
    let all = names.clone();
    let parsed = || all.iter().filter_map(|name| Name::parse(name));
    names.retain(|name| Name::parse(name).is_some());
    names.sort_by_cached_key(|name| {
        let Name { lineage, id, .. } = Name::parse(name).expect("the others were dropped");
        let last_time = parsed().filter(|it| it.lineage == lineage).map(|it| it.time).max();
        Reverse((last_time, lineage.to_owned(), id))
    });
    names
}

fn is_covered(backup: &Name, tombstones: &[Tombstone]) -> bool {
    tombstones.iter().any(|it| it.covers(&Tombstone::of(backup)))
}

impl Backups {
    /// Marks a root as the place for backups, and sees that every node that is up finds the mark.
    pub async fn claim(&self, root: &Address) -> Result<()> {
        let nonce = self.cluster.env().random_u64();
        let text = format!("Rookery keeps backups here, and only while this file is. {nonce:x}\n");
        self.vault.put(&root.join(MARKER), text.clone().into()).await?;
        let (question, nodes) = (Question::Marker(root.clone()), self.cluster.network().linked());
        let answers = join_all(nodes.iter().map(|it| self.ask::<Result<String>>(it.id, &question)));
        for (node, answer) in nodes.iter().zip(answers.await) {
            match answer {
                Some(Err(error)) => {
                    return Err(Error::Vault(format!("at node {}, {error}", node.name)));
                }
                Some(Ok(seen)) if seen != text => {
                    let name = &node.name;
                    return Err(Error::Vault(format!(
                        "node {name} has a {root} of its own; share one"
                    )));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A directory whose file system is not mounted must not be taken for an empty one.
    pub(crate) async fn read_marker(&self, root: &Address) -> Result<String> {
        let marker = self.vault.get(&root.join(MARKER)).await?.ok_or_else(|| {
            Error::Vault(format!(
                "{root} lacks its file {MARKER}; every node must see the same place, which `rookery \
                 fleet backups --to` sets up"
            ))
        })?;
        Ok(String::from_utf8_lossy(&marker).into_owned())
    }

    pub(crate) async fn names(&self, folder: &Address) -> Result<Vec<String>> {
        Ok(latest_first(self.vault.list(folder).await?.folders))
    }

    async fn names_of(&self, series: &Series) -> Result<Vec<String>> {
        let mut names = self.names(&series.folder()).await?;
        names.retain(|name| series.has(name));
        Ok(names)
    }

    /// `None` if it was never finished, or is being removed.
    async fn entry(&self, folder: &Address, name: String) -> Result<Option<Entry>> {
        let address = folder.join(&name);
        let manifest = match Manifest::open(&*self.vault, &address).await {
            Ok(None) => return Ok(None),
            Ok(Some((manifest, _))) => Ok(manifest),
            // Asked only now, since it may have been removed while it was being read.
            Err(Error::Refused(_)) if self.has_tombstone(folder, &name).await? => return Ok(None),
            Err(refusal @ Error::Refused(_)) => Err(refusal),
            Err(error) => return Err(error),
        };
        Ok(Some(Entry { name, address, manifest }))
    }

    async fn has_tombstone(&self, folder: &Address, name: &str) -> Result<bool> {
        let tombstones = Tombstone::all_in(&self.vault.list(folder).await?);
        Ok(Name::parse(name).is_some_and(|name| is_covered(&name, &tombstones)))
    }

    /// The backups in a database's folder whose names are `wanted`, the latest first.
    pub async fn list(
        &self,
        folder: &Address,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for name in self.names(folder).await? {
            if wanted(&name) {
                entries.extend(self.entry(folder, name).await?);
            }
        }
        Ok(entries)
    }

    /// `None` too if the latest is damaged, so that another is taken.
    pub(crate) async fn latest(&self, series: &Series) -> Result<Option<Manifest>> {
        for name in self.names_of(series).await? {
            if let Some(entry) = self.entry(&series.folder(), name).await? {
                return Ok(entry.manifest.ok());
            }
        }
        Ok(None)
    }

    /// K3. What an interrupted backup left behind goes as soon as a later one has been finished.
    pub(crate) async fn prune(&self, series: &Series, keep: u32) -> Result<()> {
        assert!(keep > 0);
        let (folder, mut kept) = (series.folder(), 0);
        let listing = self.vault.list(&folder).await?;
        let mut tombstones = Tombstone::all_in(&listing);
        for name in latest_first(listing.folders).into_iter().filter(|name| series.has(name)) {
            let parsed = Name::parse(&name).expect("it is of the series");
            // One under a tombstone may look sound, but someone else is about to remove it.
            if !is_covered(&parsed, &tombstones) {
                let tombstone = if kept == keep {
                    Tombstone::of_all_through(&parsed)
                } else if let Some(entry) = self.entry(&folder, name.clone()).await? {
                    kept += u32::from(entry.manifest.is_ok());
                    continue;
                } else if kept == 0 {
                    continue;
                } else {
                    Tombstone::of(&parsed)
                };
                self.vault.put(&folder.join(&tombstone.to_string()), Bytes::new()).await?; // K5
                tombstones.push(tombstone);
            }
            if kept > 0 {
                self.discard(&folder.join(&name)).await?;
            }
        }
        for tombstone in &tombstones {
            if tombstones.iter().any(|wider| wider != tombstone && wider.covers(tombstone)) {
                self.vault.remove(&folder.join(&tombstone.to_string())).await?;
            }
        }
        Ok(())
    }

    /// The manifest goes first, so that what a crash leaves is no backup rather than a damaged one.
    pub(crate) async fn discard(&self, backup: &Address) -> Result<()> {
        self.vault.remove(&backup.join(manifest::NAME)).await?;
        self.vault.remove_folder(backup).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn within_a_series_no_clock_decides_which_is_the_latest() {
        let names = ["2026-c-t1-ff", "2031-c-t2-9", "notes", "2027-c-t2-a"].map(String::from);
        assert_eq!(latest_first(names.into()), ["2027-c-t2-a", "2031-c-t2-9", "2026-c-t1-ff"]);
    }
}
