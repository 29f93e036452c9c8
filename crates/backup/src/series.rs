//! The backups of one tenant: what they are called, which is the latest, and which may go.
//!
//! ```text
//! ROOT/rookery-backups.txt                           shows that the place is the one that was meant
//! ROOT/shop/20270104T020000Z-5f3a9c1e-t12-8000000a3/  time, cluster, tenant, and a unique id of its home
//! ROOT/shop/5f3a9c1e-t12-0-7000000f1.removed          a tombstone: cluster, tenant, first and last id
//! ```
//!
//! Names are used again, and clusters may share a root, so one folder can hold several series. Within
//! a series the ids give the order. Between series the times do, and so a backup is named after a later
//! time than all of other series that are in its folder already, whatever the clock says (R1).
//!
//! A folder whose name is not of this form, or has not its manifest's id, was *renamed* by somebody. It is
//! in no series, and so is neither removed nor taken for the latest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use rookery_layout::TenantId;
use rookery_runtime::UnixMicros;
use serde::{Deserialize, Serialize};

use crate::manifest::Manifest;
use crate::service::Question;
use crate::tombstone::Tombstone;
use crate::{Address, Backups, Error, Result, Source};

pub(crate) const MARKER: &str = "rookery-backups.txt";
/// In the folder of a customer's backup, with that customer's name.
pub(crate) const OWNER: &str = "customer";
const TIME_FORMAT: &str = "%Y%m%dT%H%M%SZ";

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
    time: DateTime,
    pub lineage: &'a str,
    pub id: u64,
}

impl Name<'_> {
    fn parse(name: &str) -> Option<Name<'_>> {
        let (time, rest) = name.split_once('-')?;
        let (lineage, id) = rest.rsplit_once('-')?;
        let (cluster, tenant) = lineage.split_once("-t")?;
        u32::from_str_radix(cluster, 16).ok().zip(tenant.parse::<u64>().ok())?;
        let time = DateTime::strptime(TIME_FORMAT, time).ok()?;
        Some(Name { time, lineage, id: u64::from_str_radix(id, 16).ok()? })
    }
}

impl Entry {
    fn is_renamed(&self) -> bool {
        is_renamed(&self.name, self.manifest.as_ref().ok())
    }
}

fn is_renamed(name: &str, manifest: Option<&Manifest>) -> bool {
    Name::parse(name).is_none_or(|name| manifest.is_some_and(|it| it.last_id != name.id))
}

/// A renamed backup's manifest says which tenant it is of, though not of which cluster.
fn may_be_later(renamed: &Manifest, other: &Manifest, is_any_tenant_meant: bool) -> bool {
    if renamed.layout.home() == other.layout.home() {
        renamed.last_id > other.last_id
    } else {
        is_any_tenant_meant && renamed.taken_at >= other.taken_at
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

    /// Of a new backup, in a folder that has `others`.
    pub(crate) fn name(&self, at: UnixMicros, id: u64, others: &[String]) -> String {
        let now = Offset::UTC.to_datetime(Timestamp::from_microsecond(at.0).unwrap_or_default());
        let strangers = others.iter().filter(|it| !self.has(it)).filter_map(|it| Name::parse(it));
        let after = |it: Name| it.time.saturating_add(SignedDuration::from_secs(1));
        let time = strangers.map(after).fold(now, DateTime::max);
        format!("{}-{}-{id:x}", time.strftime(TIME_FORMAT), self.lineage())
    }
}

/// The series that was last added to comes first, and what is not a backup's name comes last.
fn latest_first(mut names: Vec<String>) -> Vec<String> {
    let mut last_times = BTreeMap::<String, DateTime>::new();
    for Name { time, lineage, .. } in names.iter().filter_map(|name| Name::parse(name)) {
        let last = last_times.entry(lineage.to_owned()).or_insert(time);
        *last = time.max(*last);
    }
    names.sort_by_cached_key(|name| {
        let place = |it: Name| (last_times[it.lineage], it.lineage.to_owned(), it.id);
        Reverse(Name::parse(name).map(place))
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
        entries.sort_by_key(Entry::is_renamed);
        Ok(entries)
    }

    /// The backup at an address, or if that is a database's folder, the latest there, of `series` if one
    /// is meant. If that one is damaged, or may have been renamed, no older one is quietly taken for it.
    pub async fn find(&self, at: &Address, series: Option<&Series>) -> Result<(Source, Manifest)> {
        if let Some((manifest, checksum)) = Manifest::open(&*self.vault, at).await? {
            return Ok((Source { address: at.clone(), checksum }, manifest));
        }
        let (mut latest, mut renamed) = (None, Vec::new());
        for name in self.names(at).await? {
            let is_meant = series.is_none_or(|it| it.has(&name));
            let is_candidate = Name::parse(&name).map(|_| is_meant && latest.is_none());
            let address = at.join(&name);
            let opened = match is_candidate {
                Some(false) => continue,
                Some(true) => Manifest::open(&*self.vault, &address).await?,
                None => match Manifest::open(&*self.vault, &address).await {
                    Err(Error::Refused(_)) => continue,
                    opened => opened?,
                },
            };
            let Some((manifest, checksum)) = opened else { continue };
            if is_renamed(&name, Some(&manifest)) {
                renamed.push((Source { address, checksum }, manifest));
            } else {
                latest = Some((Source { address, checksum }, manifest));
            }
        }
        if latest.is_none() && series.is_none() {
            renamed.sort_by_key(|(_, manifest)| manifest.last_id);
            latest = renamed.pop();
        }
        let (source, manifest) = latest.ok_or_else(|| {
            Error::Refused(format!(
                "there is no finished backup at {at}; `rookery db backups` lists them"
            ))
        })?;
        match renamed.iter().find(|it| may_be_later(&it.1, &manifest, series.is_none())) {
            Some((Source { address, .. }, _)) => Err(Error::Refused(format!(
                "the backup {address} was renamed, and may be later than {}; name the one to restore",
                source.address
            ))),
            None => Ok((source, manifest)),
        }
    }

    /// The customer whose database it was, if it had one and the backup says so.
    pub async fn owner(&self, source: &Source) -> Result<Option<String>> {
        let name = self.vault.get(&source.address.join(OWNER)).await?;
        Ok(name.map(|name| String::from_utf8_lossy(&name).into_owned()))
    }

    /// Its id, and its manifest unless it is damaged, so that another is taken.
    pub(crate) async fn latest(&self, series: &Series) -> Result<(u64, Option<Manifest>)> {
        for name in self.names_of(series).await? {
            let entry = self.entry(&series.folder(), name).await?;
            if let Some(entry) = entry.filter(|it| !it.is_renamed()) {
                let id = Name::parse(&entry.name).expect("it is of the series").id;
                return Ok((id, entry.manifest.ok()));
            }
        }
        Ok((0, None))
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
                    kept += u32::from(entry.manifest.is_ok() && !entry.is_renamed());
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
}

#[cfg(test)]
mod tests {
    use super::*;

    fn series(tenant: u64) -> Series {
        let (root, database) = (Address::parse("/vault").unwrap(), "shop".into());
        Series { root, database, cluster: 7, tenant: TenantId(tenant) }
    }

    #[test]
    fn no_clock_decides_which_backup_is_the_latest() {
        let mut names = Vec::new();
        for (tenant, id, day) in [(5, 0xff, 900), (2, 9, 3), (2, 10, 1), (1, 4, 1), (5, 0x100, 0)] {
            let name = series(tenant).name(UnixMicros(day * 86_400_000_000), id, &names);
            names.push(name.clone());
            assert_eq!(latest_first(names.clone())[0], name);
        }
    }

    #[test]
    fn a_name_that_somebody_chose_is_in_no_series() {
        let own = series(2).name(UnixMicros(0), 9, &[]);
        assert_eq!(own, "19700101T000000Z-00000007-t2-9");
        for chosen in ["before-migration-2027", "kept-00000007-t2-a", &format!("{own}-2027")] {
            assert_eq!(latest_first(vec![chosen.into(), own.clone()])[0], own);
            assert!(!series(2).has(chosen));
        }
    }
}
