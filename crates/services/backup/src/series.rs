//! The backups of one tenant: what they are called, and which is the latest.
//!
//! ```text
//! ROOT/rookery-backups.txt                           shows that the place is the one that was meant
//! ROOT/shop/20270104T020000Z-5f3a9c1e-t12-8000000a3/  time, cluster, tenant, and a unique id of its home
//! ROOT/shop/5f3a9c1e-t12-0-7000000f1.removed          a tombstone: cluster, tenant, first and last id
//! ROOT/shop/20270105T020000Z-5f3a9c1e.0b17d2e4-t12-9000000c2/  on a later `branch` of that cluster
//! ROOT/shop/5f3a9c1e.0b17d2e4-t12.adopted            empty: the earlier branches are that one's alone
//! ROOT/shop.old-disks/20270106T090000Z-5f3a9c1e-t12-6000000b1/  of disks that lacked archived commits
//! ROOT/shop.rewinding/20270107T100000Z-5f3a9c1e-t15-2000000a1/  a `stopgap`
//! ```
//!
//! Names are used again, and clusters may share a root, so one folder can hold several series. Within
//! a series the branches and then the ids give the order. Between series the times do, and so a backup is named after a later
//! time than all of other series that are in its folder already, whatever the clock says (R1).
//!
//! A folder whose name is not of this form, or is not the one that it was written under, was *renamed* by somebody. It is
//! in no series, and so is neither removed nor taken for the latest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::DateTime;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_runtime::format::Format;
use serde::{Deserialize, Serialize};

use crate::manifest::{self, Checksum, Manifest};
use crate::tombstone::Tombstone;
use crate::verify::DAMAGE_NOTE;
use crate::{Address, Backups, Error, Listing, Result, Source, Writer};

/// In the folder of a customer's backup, with that customer's name.
pub(crate) const OWNER: &str = "customer";
/// Of an empty file in a backup's folder, after the name that the folder was given.
pub(crate) const NAME_SUFFIX: &str = ".name";
pub(crate) const ADOPTED_SUFFIX: &str = ".adopted";
/// No database has a dot in its name.
pub(crate) const OLD_DISKS_SUFFIX: &str = ".old-disks";
const TIME_FORMAT: &str = "%Y%m%dT%H%M%SZ";
/// Each look but the first follows a removal that fell inside the one before.
const LOOKS_MAX: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    pub root: Address,
    pub database: String,
    pub writer: Writer,
    pub tenant: TenantId,
}

/// A backup that was finished, and has not necessarily stayed sound.
pub struct Entry {
    pub name: String,
    pub address: Address,
    pub manifest: Result<Manifest>,
    pub(crate) is_renamed: bool,
    /// When its database went on in another branch, if that has been looked up.
    pub(crate) left_at: Option<UnixMicros>,
}

impl Entry {
    /// Builds before format 12 broke WITNESS-3. No archive continues what they took of old disks.
    pub fn may_be_of_old_disks(&self) -> bool {
        self.manifest.as_ref().is_ok_and(|it| it.format < Format::TWELVE && it.log_start.is_none())
    }
}

/// A sound backup.
struct Found {
    name: String,
    source: Source,
    manifest: Manifest,
    is_renamed: bool,
}

/// A search for the latest backup, which takes many requests while others add and remove backups (K8).
#[derive(Default)]
struct Search {
    looks: usize,
    /// The folders in which this look has found no backup, ahead of the first in which it has.
    passed_over: Vec<String>,
    /// Those of earlier looks that had been given up. Whatever replaced them is older than this look.
    given_up: BTreeSet<String>,
}

/// What a backup's name says.
pub(crate) struct Name<'a> {
    time: DateTime,
    /// The cluster, the branch and the tenant.
    pub lineage: &'a str,
    pub cluster: u32,
    pub branch: Option<u32>,
    pub tenant: TenantId,
    pub id: u64,
}

impl Name<'_> {
    pub(crate) fn parse(name: &str) -> Option<Name<'_>> {
        let (time, rest) = name.split_once('-')?;
        let (lineage, id) = rest.rsplit_once('-')?;
        let (cluster, tenant) = lineage.split_once("-t")?;
        let hex = |digits| u32::from_str_radix(digits, 16).ok();
        let (cluster, branch) = match cluster.split_once('.') {
            Some((cluster, branch)) => (hex(cluster)?, Some(hex(branch)?)),
            None => (hex(cluster)?, None),
        };
        let (tenant, id) = (TenantId(tenant.parse().ok()?), u64::from_str_radix(id, 16).ok()?);
        let time = DateTime::strptime(TIME_FORMAT, time).ok()?;
        Some(Name { time, lineage, cluster, branch, tenant, id })
    }

    /// The one that continues it (ARCHIVE-5).
    pub(crate) fn archive(&self, root: &Address) -> Address {
        crate::archive::folder_of(root, self.cluster, self.branch)
    }

    pub(crate) fn unix_time(&self) -> UnixMicros {
        UnixMicros(Offset::UTC.to_timestamp(self.time).map_or(i64::MAX, |it| it.as_microsecond()))
    }

    /// Among the branches of `writer`, if it is on one of them.
    pub(crate) fn rank(&self, writer: Option<&Writer>) -> Option<usize> {
        writer.filter(|it| it.cluster == self.cluster)?.branches.rank(self.branch)
    }

    /// Whether it was written by another copy of that cluster.
    fn is_twins(&self, writer: Option<&Writer>) -> bool {
        writer.is_some_and(|it| it.cluster == self.cluster) && self.rank(writer).is_none()
    }

    /// The later backups of other tenants on its branch. Those have had the database's name since.
    fn successors<'a>(&self, names: &'a [String]) -> impl Iterator<Item = Name<'a>> {
        names.iter().filter_map(|it| Name::parse(it)).filter(|it| {
            (it.cluster, it.branch) == (self.cluster, self.branch)
                && it.tenant != self.tenant
                && it.time > self.time
        })
    }

    fn is_on_last_branch(&self, writer: &Writer) -> bool {
        (self.cluster, self.branch) == (writer.cluster, writer.branches.last())
    }
}

/// It is the same for the backups of one tenant on one branch of one cluster. `None` if that is no backup's name.
pub fn lineage_id(backup: &str) -> Option<u64> {
    Some(id_of_lineage(Name::parse(backup)?.lineage))
}

fn id_of_lineage(lineage: &str) -> u64 {
    u64::from_be_bytes(
        *manifest::checksum(lineage.as_bytes()).first_chunk().expect("it has 32 bytes"),
    )
}

impl Found {
    fn parsed_name(&self) -> Name<'_> {
        Name::parse(&self.name).expect("it was not renamed")
    }
}

/// Backups of formats 1 and 2 do not note their names, and only their manifests can show it.
fn is_renamed(name: &str, folder: &Listing, manifest: Option<&Manifest>) -> bool {
    let Some(parsed) = Name::parse(name) else { return true };
    let is_anothers = |it: &Manifest| {
        it.last_id != parsed.id
            || it.layout.home().0 != parsed.tenant.0
            || it.format == Format::FIRST && !name.starts_with(&written(civil_time(it.taken_at)))
    };
    let mut noted = folder.files.keys().filter_map(|file| file.strip_suffix(NAME_SUFFIX));
    noted.any(|noted| noted != name) || manifest.is_some_and(is_anothers)
}

fn civil_time(at: UnixMicros) -> DateTime {
    Offset::UTC.to_datetime(Timestamp::from_microsecond(at.0).unwrap_or_default())
}

fn written(time: DateTime) -> String {
    time.strftime(TIME_FORMAT).to_string()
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

    /// Where the same tenant is backed up though it lacks archived commits (WITNESS-3).
    pub fn of_old_disks(self) -> Series {
        Series { database: self.database + OLD_DISKS_SUFFIX, ..self }
    }

    pub(crate) fn is_of_old_disks(&self) -> bool {
        self.database.ends_with(OLD_DISKS_SUFFIX)
    }

    /// Of the branch that is written to.
    pub(crate) fn lineage(&self) -> String {
        self.lineage_on(self.writer.branches.last())
    }

    /// The [`lineage_id`] of its backups on each of its branches, the latest last.
    pub fn lineage_ids(&self) -> Vec<u64> {
        self.writer.branches.all().map(|it| id_of_lineage(&self.lineage_on(it))).collect()
    }

    fn lineage_on(&self, branch: Option<u32>) -> String {
        let branch = branch.map(|id| format!(".{id:08x}"));
        format!("{:08x}{}-{}", self.writer.cluster, branch.unwrap_or_default(), self.tenant)
    }

    pub fn has(&self, name: &str) -> bool {
        Name::parse(name)
            .is_some_and(|it| it.tenant == self.tenant && it.rank(Some(&self.writer)).is_some())
    }

    /// The folders of those of `names` that were begun on its branch after the backup with this id.
    pub(crate) fn later_than(&self, id: u64, names: &[String]) -> Vec<Address> {
        let is_later = |it: Name| it.lineage == self.lineage() && it.id > id;
        let later = names.iter().filter(|name| Name::parse(name).is_some_and(is_later));
        later.map(|name| self.folder().join(name)).collect()
    }

    /// BRANCH-1.
    pub(crate) fn may_remove(&self, name: &str) -> bool {
        let is_last = Name::parse(name).is_some_and(|it| it.is_on_last_branch(&self.writer));
        self.has(name) && (is_last || self.writer.branches.are_adopted)
    }

    /// Of a new backup, in a folder that has `others`.
    pub(crate) fn name(&self, at: UnixMicros, id: u64, others: &[String]) -> String {
        let (lineage, others) = (self.lineage(), others.iter().filter_map(|it| Name::parse(it)));
        let after = |it: Name| it.time.saturating_add(SignedDuration::from_secs(1));
        let strangers = others.filter(|it| it.lineage != lineage);
        let time = strangers.map(after).fold(civil_time(at), DateTime::max);
        format!("{}-{lineage}-{id:x}", written(time))
    }
}

/// The series that was last added to comes first, and what is not a backup's name comes last. The
/// backups of `writer` are in the order of its branches, and come before those of its twins.
pub(crate) fn latest_first(mut names: Vec<String>, writer: Option<&Writer>) -> Vec<String> {
    let series =
        |it: &Name| (it.cluster, it.branch.filter(|_| it.rank(writer).is_none()), it.tenant);
    let mut last_times = BTreeMap::<_, DateTime>::new();
    for name in names.iter().filter_map(|name| Name::parse(name)) {
        let last = last_times.entry(series(&name)).or_insert(name.time);
        *last = name.time.max(*last);
    }
    names.sort_by_cached_key(|name| {
        Reverse(Name::parse(name).map(|it| {
            (!it.is_twins(writer), last_times[&series(&it)], series(&it), it.rank(writer), it.id)
        }))
    });
    names
}

pub(crate) fn unordered(one: &Address, other: &Address, reason: &str) -> Error {
    Error::Refused(format!(
        "cannot tell whether {one} or {other} is the latest, since {reason}; name the one to restore"
    ))
}

pub(crate) fn is_covered(backup: &Name, tombstones: &[Tombstone]) -> bool {
    tombstones.iter().any(|it| it.covers(&Tombstone::of(backup)))
}

impl Backups {
    pub(crate) async fn names(
        &self,
        folder: &Address,
        writer: Option<&Writer>,
    ) -> Result<Vec<String>> {
        Ok(latest_first(self.backup_store.list(folder).await?.folders, writer))
    }

    /// `None` if it was never finished, or is being removed.
    pub(crate) async fn entry(&self, folder: &Address, name: String) -> Result<Option<Entry>> {
        let address = folder.join(&name);
        let listing = self.backup_store.list(&address).await?;
        let manifest = match self.read_unless_removed(&address, &listing).await {
            Ok(None) => return Ok(None),
            Ok(Some(_)) if listing.files.contains_key(DAMAGE_NOTE) => Err(manifest::damaged(
                &address,
                format!("its file `{DAMAGE_NOTE}` says what was found"),
            )),
            Ok(Some((manifest, _))) => Ok(manifest),
            Err(refusal @ Error::Refused(_)) => Err(refusal),
            Err(error) if error.is_of_former_key() => Err(error), // KEY-1
            Err(error) => return Err(error),
        };
        let is_renamed = is_renamed(&name, &listing, manifest.as_ref().ok());
        Ok(Some(Entry { name, address, manifest, is_renamed, left_at: None }))
    }

    /// The same, without a look at its chunks, of which a bucket lists only a thousand at a time.
    async fn entry_by_manifest(&self, folder: &Address, name: String) -> Result<Option<Entry>> {
        let address = folder.join(&name);
        let Some(bytes) = self.backup_store.get(&address.join(manifest::NAME)).await? else {
            return match self.backup_store.get(&address.join(manifest::FINISHED)).await? {
                Some(_) => self.entry(folder, name).await,
                None => Ok(None),
            };
        };
        let damage = self.backup_store.get(&address.join(DAMAGE_NOTE)).await?;
        let noted = self.backup_store.get(&address.join(&format!("{name}{NAME_SUFFIX}"))).await?;
        let is_believed = self.believes(&address.join(manifest::NAME), &bytes).await?;
        let is_own =
            |it: &Manifest| is_believed && !is_renamed(&name, &Listing::default(), Some(it));
        match Manifest::unseal(&bytes, &address) {
            Ok((manifest, _)) if noted.is_some() && damage.is_none() && is_own(&manifest) => {
                let manifest = manifest.continued(self, &address).await?;
                Ok(Some(Entry {
                    name,
                    address,
                    manifest: Ok(manifest),
                    is_renamed: false,
                    left_at: None,
                }))
            }
            _ => self.entry(folder, name).await,
        }
    }

    /// `None` if it was never finished. One that is damaged is refused.
    async fn open(&self, folder: &Address, name: &str) -> Result<Option<Found>> {
        let address = folder.join(name);
        let listing = self.backup_store.list(&address).await?;
        let opened = self.read_unless_removed(&address, &listing).await?;
        Ok(opened.map(|(manifest, checksum)| Found {
            name: name.to_owned(),
            is_renamed: is_renamed(name, &listing, Some(&manifest)),
            source: Source { address, checksum },
            manifest,
        }))
    }

    async fn read_unless_removed(
        &self,
        backup: &Address,
        listing: &Listing,
    ) -> Result<Option<(Manifest, Checksum)>> {
        match Manifest::read(self, backup, listing, manifest::NAME).await {
            // Asked only now, since it may have been removed while it was being read.
            Err(Error::Refused(_)) if self.has_tombstone(backup).await? => Ok(None),
            opened => opened,
        }
    }

    pub(crate) async fn has_tombstone(&self, backup: &Address) -> Result<bool> {
        let Some((folder, name)) = backup.parent().zip(Name::parse(backup.name())) else {
            return Ok(false);
        };
        Ok(is_covered(&name, &Tombstone::all_in(&self.backup_store.list(&folder).await?)))
    }

    /// The backups in a database's folder whose names are `wanted`, the latest first.
    pub async fn list(
        &self,
        folder: &Address,
        writer: Option<&Writer>,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<Entry>> {
        let mut search = Search::default();
        loop {
            let mut entries = Vec::<Entry>::new();
            let listing = self.backup_store.list(folder).await?;
            let tombstones = Tombstone::all_in(&listing);
            for name in latest_first(listing.folders, writer) {
                if !wanted(&name) {
                    continue;
                }
                // One under a tombstone is whole only while a restore holds it.
                let entry = match Name::parse(&name).is_some_and(|it| is_covered(&it, &tombstones))
                {
                    true => self.entry(folder, name.clone()).await?,
                    false => match self.entry_by_manifest(folder, name.clone()).await {
                        Err(it) if it.is_of_former_key() => {
                            self.entry(folder, name.clone()).await?
                        }
                        entry => entry?,
                    },
                };
                match entry {
                    None if entries.iter().all(|it| it.is_renamed) => search.passed_over.push(name),
                    entry => entries.extend(entry),
                }
            }
            if !self.must_look_again(folder, &mut search).await? {
                entries.sort_by_key(|it| it.is_renamed);
                return Ok(entries);
            }
        }
    }

    /// The backups, the latest first, of the tenant and branch that [`Backups::find`] finds at an address.
    pub async fn list_like_latest(
        &self,
        at: &Address,
        writer: Option<&Writer>,
    ) -> Result<Vec<Entry>> {
        let latest = self.find(at, writer, None).await?.0.address;
        let lineage = Name::parse(latest.name()).map(|it| it.lineage);
        let is_meant = |name: &str| match latest == *at {
            true => name == latest.name(),
            false => Name::parse(name).map(|it| it.lineage) == lineage,
        };
        self.list(&latest.parent().unwrap_or(at.clone()), writer, is_meant).await
    }

    /// Refuses a time at which the tenant that `backups` are of had given its name up to another.
    pub async fn check_had_name(&self, backups: &[Entry], time: UnixMicros) -> Result<()> {
        let own = backups.iter().filter_map(|it| Name::parse(&it.name).zip(it.address.parent()));
        let last = own.filter(|it| it.0.unix_time() <= time).max_by_key(|it| it.0.time);
        let Some((last, folder)) = last else { return Ok(()) };
        match last.successors(&self.names(&folder, None).await?).find(|it| it.unix_time() <= time) {
            Some(other) => Err(Error::Refused(format!(
                "at that moment another database or state had this name, with the id {}; give the address \
                 of one of its backups at {folder}",
                other.tenant
            ))),
            None => Ok(()),
        }
    }

    /// K8. Whether a folder that was passed over may have held the latest backup when this look began.
    async fn must_look_again(&self, folder: &Address, search: &mut Search) -> Result<bool> {
        if search.passed_over.is_empty() {
            return Ok(false);
        }
        let listing = self.backup_store.list(folder).await?;
        let (tombstones, known) = (Tombstone::all_in(&listing), search.given_up.len());
        let is_given_up = |name: &String| {
            !listing.folders.contains(name)
                || Name::parse(name).is_some_and(|it| is_covered(&it, &tombstones))
        };
        search.given_up.extend(search.passed_over.drain(..).filter(is_given_up));
        search.looks += 1;
        match search.given_up.len() > known {
            true if search.looks == LOOKS_MAX => Err(Error::Interrupted(format!(
                "the backups at {folder} are replaced faster than they can be read"
            ))),
            is_news => Ok(is_news),
        }
    }

    /// The backup at an address, or if that is a database's folder, the latest there, of `series` if one
    /// is meant. If that one is damaged, or may have been renamed, no older one is quietly taken for it.
    pub async fn find(
        &self,
        at: &Address,
        writer: Option<&Writer>,
        series: Option<&Series>,
    ) -> Result<(Source, Manifest)> {
        if let Some((manifest, checksum)) = Manifest::open(self, at).await? {
            return Ok((Source { address: at.clone(), checksum }, manifest));
        }
        let mut search = Search::default();
        let (names, mut latest, mut renamed) = loop {
            let (names, mut latest, mut renamed) =
                (self.names(at, writer).await?, None, Vec::new());
            for name in &names {
                let is_meant = series.is_none_or(|it| it.has(name));
                let found = match Name::parse(name).map(|_| is_meant && latest.is_none()) {
                    Some(false) => continue,
                    Some(true) => self.open(at, name).await?,
                    None => match self.open(at, name).await {
                        Err(Error::Refused(_)) => continue,
                        opened => opened?,
                    },
                };
                match found {
                    Some(found) if found.is_renamed => renamed.push(found),
                    Some(found) => latest = Some(found),
                    None if latest.is_none() => search.passed_over.push(name.clone()),
                    None => {}
                }
            }
            if !self.must_look_again(at, &mut search).await? {
                break (names, latest, renamed);
            }
        };
        if let Some(found) = &latest {
            self.check_branch(at, found, &names, writer, series).await?;
        }
        if series.is_none() {
            if let Some(Found { source, manifest, .. }) = &latest {
                self.check_cluster((at, &names), (&source.address, manifest), writer).await?;
            }
            renamed.sort_by_key(|it| it.manifest.last_id);
            latest = match latest {
                Some(found) => Some(self.correct_for_clocks(at, found, &names).await?),
                None => renamed.pop(),
            };
        }
        let Found { source, manifest, .. } = latest.ok_or_else(|| {
            Error::Refused(format!(
                "there is no finished backup at {at}; `rookery db backups` lists them"
            ))
        })?;
        match renamed.iter().find(|it| may_be_later(&it.manifest, &manifest, series.is_none())) {
            Some(later) => Err(Error::Refused(format!(
                "the backup {} was renamed, and may be later than {}; name the one to restore",
                later.source.address, source.address
            ))),
            None => Ok((source, manifest)),
        }
    }

    /// BRANCH-3. A branch that is not the asker's may be a test bed's, or may be the later life of the
    /// cluster that is being recovered. Only on its own last branch is the asker sure not to want it.
    async fn check_branch(
        &self,
        folder: &Address,
        latest: &Found,
        names: &[String],
        writer: Option<&Writer>,
        series: Option<&Series>,
    ) -> Result<()> {
        let (chosen, address) = (latest.parsed_name(), &latest.source.address);
        if writer.is_some_and(|it| chosen.is_on_last_branch(it)) {
            return Ok(());
        } else if chosen.is_twins(writer) {
            return Err(Error::Refused(format!(
                "the backup {address} was taken by another copy of this cluster; name it if it is meant"
            )));
        }
        let is_rival = |it: Name| {
            (it.cluster == chosen.cluster && it.branch != chosen.branch)
                && it.rank(writer).is_none()
                && series.is_none_or(|series| series.tenant == it.tenant)
        };
        for name in names.iter().filter(|name| Name::parse(name).is_some_and(is_rival)) {
            let Some(rival) = self.entry(folder, name.clone()).await? else { continue };
            let adoption = folder.join(&format!("{}{ADOPTED_SUFFIX}", chosen.lineage));
            if chosen.rank(writer).is_none() && self.backup_store.get(&adoption).await?.is_some() {
                return Ok(());
            }
            return Err(unordered(
                address,
                &rival.address,
                "a copy of the cluster may have taken one",
            ));
        }
        Ok(())
    }

    /// Format 1 named a backup by the clock alone. But each of its directories counted its tenants, and
    /// gave a name to one only after the last to have it was dropped.
    async fn correct_for_clocks(
        &self,
        folder: &Address,
        mut latest: Found,
        names: &[String],
    ) -> Result<Found> {
        if latest.manifest.format > Format::FIRST {
            return Ok(latest);
        }
        let directory = |it: &Name| (it.cluster, it.tenant.0 >> PartitionId::SERIAL_BITS);
        for (name, other) in names.iter().filter_map(|name| Some((name, Name::parse(name)?))) {
            let chosen = latest.parsed_name();
            let is_counted_alike = directory(&other) == directory(&chosen);
            if is_counted_alike && other.tenant <= chosen.tenant || other.branch.is_some() {
                continue;
            }
            match self.open(folder, name).await?.filter(|it| !it.is_renamed) {
                Some(later) if is_counted_alike => latest = later,
                Some(other) => {
                    let reason = "an earlier build ordered them only by its clocks";
                    return Err(unordered(&latest.source.address, &other.source.address, reason));
                }
                None => {}
            }
        }
        Ok(latest)
    }

    /// The customer whose database it was, if it had one and the backup says so.
    pub async fn owner(&self, source: &Source) -> Result<Option<String>> {
        let name = self.backup_store.get(&source.address.join(OWNER)).await?;
        Ok(name.map(|name| String::from_utf8_lossy(&name).into_owned()))
    }

    /// Its id, and its manifest unless another is to be taken: because it is damaged, or is on an earlier
    /// branch, from which another cluster may remove it, or because another tenant has had the name since.
    pub(crate) async fn latest(&self, series: &Series) -> Result<(u64, Option<Manifest>)> {
        let names = self.names(&series.folder(), Some(&series.writer)).await?;
        for name in names.iter().filter(|name| series.has(name)) {
            let entry = self.entry(&series.folder(), name.clone()).await?;
            if let Some(entry) = entry.filter(|it| !it.is_renamed) {
                let name = Name::parse(&entry.name).expect("it is of the series");
                let is_last = name.is_on_last_branch(&series.writer)
                    && name.successors(&names).next().is_none();
                let manifest = entry.manifest.ok().filter(|_| is_last);
                return Ok((name.id, manifest));
            }
        }
        Ok((0, None))
    }

    /// Of a folder that may be damaged or unfinished.
    pub(crate) async fn was_renamed(&self, folder: &Address, name: &str) -> Result<bool> {
        match self.open(folder, name).await {
            Ok(Some(found)) => Ok(found.is_renamed),
            Err(it) if !matches!(it, Error::Refused(_)) && !it.is_of_former_key() => Err(it),
            _ => Ok(is_renamed(name, &self.backup_store.list(&folder.join(name)).await?, None)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn series(tenant: u64) -> Series {
        let (root, database) = (Address::parse("/vault").unwrap(), "shop".into());
        let writer = Writer { cluster: 7, branches: Default::default() };
        Series { root, database, writer, tenant: TenantId(tenant) }
    }

    #[test]
    fn no_clock_decides_which_backup_is_the_latest() {
        let mut names = Vec::new();
        for (tenant, id, day) in [(5, 0xff, 900), (2, 9, 3), (2, 10, 1), (1, 4, 1), (5, 0x100, 0)] {
            let name = series(tenant).name(UnixMicros(day * 86_400_000_000), id, &names);
            names.push(name.clone());
            assert_eq!(latest_first(names.clone(), None)[0], name);
        }
    }

    #[test]
    fn a_name_that_somebody_chose_is_in_no_series() {
        let own = series(2).name(UnixMicros(0), 9, &[]);
        assert_eq!(own, "19700101T000000Z-00000007-t2-9");
        for chosen in ["before-migration-2027", "kept-00000007-t2-a", &format!("{own}-2027")] {
            assert_eq!(latest_first(vec![chosen.into(), own.clone()], None)[0], own);
            assert!(!series(2).has(chosen));
        }
    }
}
