//! Which of a series' backups stay (K3).
//!
//! A count alone would let a burst of backups push out the only one from before a mistake. So a backup
//! also stays while it is young. And since an unchanged database is not copied again, a backup stands for all the
//! time until the next: it stays until a later one is old too. Both its time and the present are the cell's,
//! which one wrong clock does not move, and one that seems to be from the future is young.
//!
//! A database that was rewound has a series for each of its states. An earlier state's backups go by the
//! same rule, with those of the later states counted, but only once that state ended long enough ago.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rookery_layout::TenantId;
use rookery_runtime::UnixMicros;

use crate::archive::tenant_folder;
use crate::series::{ADOPTED_SUFFIX, Name, is_covered, latest_first};
use crate::tombstone::Tombstone;
use crate::{Address, Backups, Entry, Error, Manifest, Result, Series};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// So many sound backups stay however old they are. At least one.
    pub count: u32,
    /// No finished backup is removed until both it and a later one are older than this.
    pub age: Duration,
}

/// A damaged backup has only its name to go by.
fn taken_at(entry: &Entry) -> UnixMicros {
    match &entry.manifest {
        Ok(manifest) => manifest.taken_at,
        Err(_) => Name::parse(&entry.name).expect("it is of the series").unix_time(),
    }
}

impl Backups {
    /// If the series has `young_max` backups that are too young to be removed, when it will have fewer.
    pub async fn full_until(
        &self,
        series: &Series,
        retention: Retention,
        young_max: usize,
    ) -> Result<Option<UnixMicros>> {
        let (folder, writer) = (series.folder(), Some(&series.writer));
        let mut names = self.names(&folder, writer).await?;
        names.retain(|name| series.has(name));
        if names.len() < young_max {
            return Ok(None);
        }
        let (now, mut ends) = (self.now().await, Vec::new());
        for entry in self.list(&folder, writer, |name| series.has(name)).await? {
            // What was taken under clocks that were far ahead must not keep anyone from a backup.
            let (at, is_sound) = (taken_at(&entry), entry.manifest.is_ok() && !entry.is_renamed);
            if is_sound && at > now - retention.age && at - retention.age < now {
                ends.push(UnixMicros(at.0.saturating_add(retention.age.as_micros() as i64)));
            }
        }
        ends.sort();
        Ok(ends.len().checked_sub(young_max).map(|excess| ends[excess]))
    }

    /// `earlier` are the tenants that the database was before its rewinds, the latest last.
    pub async fn prune(
        &self,
        series: &Series,
        earlier: &[TenantId],
        retention: Retention,
    ) -> Result<()> {
        assert!(retention.count > 0);
        let expired = self.expired_states(series, earlier, retention).await?;
        let mut kept = self.prune_series(series, retention, 0).await?;
        for state in expired.iter().rev() {
            kept = self.prune_series(state, retention, kept).await?;
        }
        Ok(())
    }

    /// Those whose backups all precede another state's that is old. They had ended when that was taken.
    async fn expired_states(
        &self,
        series: &Series,
        earlier: &[TenantId],
        retention: Retention,
    ) -> Result<Vec<Series>> {
        if earlier.is_empty() {
            return Ok(Vec::new());
        }
        let young_after = self.now().await - retention.age;
        let names = self.names(&series.folder(), None).await?;
        let state = |tenant| Series { tenant, ..series.clone() };
        let (mut last_times, mut last_old) = (BTreeMap::<TenantId, UnixMicros>::new(), None);
        for (text, name) in names.iter().filter_map(|it| Some((it, Name::parse(it)?))) {
            let (tenant, time) = (name.tenant, name.unix_time());
            if (tenant == series.tenant || earlier.contains(&tenant)) && state(tenant).has(text) {
                let last = last_times.entry(tenant).or_insert(time);
                *last = time.max(*last);
                last_old = last_old.max(Some(time).filter(|it| *it < young_after));
            }
        }
        let has_expired =
            |it: &TenantId| last_times.get(it).is_some_and(|&last| Some(last) < last_old);
        Ok(earlier.iter().copied().filter(has_expired).map(state).collect())
    }

    /// For a tenant that is gone. Its backups stay. It returns false, and removes nothing, while one is held (K6).
    pub async fn remove_archive(&self, series: &Series) -> Result<bool> {
        self.check_marker(&series.root).await?;
        let (folder, mut archives) =
            (series.folder(), BTreeSet::from([series.writer.archive(&series.root)]));
        let mut names = self.names(&folder, None).await?;
        names.retain(|name| series.may_remove(name));
        for name in &names {
            if self.is_held(&folder.join(name)).await? {
                return Ok(false);
            }
            archives.extend(Name::parse(name).map(|it| it.archive(&series.root)));
        }
        for archive in archives {
            self.backup_store.remove_folder(&tenant_folder(&archive, series.tenant)).await?;
        }
        Ok(true)
    }

    /// What an interrupted backup left behind goes as soon as a later one has been finished.
    /// `kept` counts the sound backups that stay: those of later states, one of which is old, and on return these too.
    async fn prune_series(
        &self,
        series: &Series,
        retention: Retention,
        mut kept: u32,
    ) -> Result<u32> {
        let (folder, young_after) = (series.folder(), self.now().await - retention.age);
        let listing = self.backup_store.list(&folder).await?;
        let mut tombstones = Tombstone::all_in(&listing);
        let adoption = format!("{}{ADOPTED_SUFFIX}", series.lineage());
        match (series.writer.branches.are_adopted, listing.files.contains_key(&adoption)) {
            (true, false) => self.backup_store.put(&folder.join(&adoption), Bytes::new()).await?,
            (false, true) => self.backup_store.remove(&folder.join(&adoption)).await?,
            _ => {}
        }
        // Each that goes has a flag: whether all before it go too, so that its tombstone may cover them.
        let mut removals = Vec::<(String, bool)>::new();
        let names = latest_first(listing.folders, Some(&series.writer));
        // For each archive, the oldest backup that it continues and that stays.
        let mut bases = BTreeMap::<Address, Option<Manifest>>::new();
        let (mut has_old_successor, mut is_any_illegible) = (kept > 0, false);
        for name in names.into_iter().filter(|name| series.may_remove(name)) {
            let parsed = Name::parse(&name).expect("it is of the series");
            let base = bases.entry(parsed.archive(&series.root)).or_default();
            // One under a tombstone may look sound, but someone else is about to remove it.
            if !is_covered(&parsed, &tombstones)
                && let Some(entry) = self.entry(&folder, name.clone()).await?
                && (kept < retention.count || !has_old_successor || taken_at(&entry) > young_after)
            {
                let is_sound = entry.manifest.is_ok() && !entry.is_renamed;
                if is_sound {
                    self.note_finished(&entry.address).await;
                    kept += 1;
                }
                has_old_successor |= is_sound && taken_at(&entry) <= young_after;
                is_any_illegible |= entry.manifest.as_ref().is_err_and(Error::is_of_former_key);
                removals.iter_mut().for_each(|(_, is_wide)| *is_wide = false);
                *base = entry
                    .manifest
                    .ok()
                    .filter(|it| it.log_start.is_some() && !entry.is_renamed)
                    .or(base.take());
                continue;
            } else if kept == 0 || self.was_renamed(&folder, &name).await? {
                continue;
            }
            removals.push((name, kept >= retention.count));
        }
        let mut have_all_gone = !removals.is_empty() && !is_any_illegible; // KEY-2
        for (name, is_wide) in removals {
            let parsed = Name::parse(&name).expect("it is of the series");
            if !is_covered(&parsed, &tombstones) {
                let of = if is_wide { Tombstone::of_all_through } else { Tombstone::of };
                let tombstone = of(&parsed);
                self.backup_store.put(&folder.join(&tombstone.to_string()), Bytes::new()).await?; // K5
                tombstones.push(tombstone);
            }
            have_all_gone &= self.discard(&folder.join(&name)).await?;
        }
        // A restore that holds a backup may need its archive too (K6).
        for (archive, base) in if have_all_gone { bases } else { BTreeMap::new() } {
            self.prune_archive(&archive, series.tenant, base.as_ref()).await?;
        }
        for tombstone in &tombstones {
            if tombstones.iter().any(|wider| wider != tombstone && wider.covers(tombstone)) {
                self.backup_store.remove(&folder.join(&tombstone.to_string())).await?;
            }
        }
        Ok(kept)
    }
}
