//! Which of a series' backups stay (K3).
//!
//! A count alone would let a burst of backups push out the only one from before a mistake. So a backup
//! also stays while it is young. Both its time and the present are the cell's, which one wrong clock
//! does not move, and one that seems to be from the future is young.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rookery_runtime::UnixMicros;

use crate::series::{ADOPTED_SUFFIX, Name, is_covered, latest_first};
use crate::tombstone::Tombstone;
use crate::{Address, Backups, Entry, Manifest, Result, Series};

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// So many sound backups stay however old they are. At least one.
    pub count: u32,
    /// No finished backup is removed while it is younger than this.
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

    /// What an interrupted backup left behind goes as soon as a later one has been finished.
    pub async fn prune(&self, series: &Series, retention: Retention) -> Result<()> {
        assert!(retention.count > 0);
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
        let (mut kept, mut removals) = (0, Vec::<(String, bool)>::new());
        let names = latest_first(listing.folders, Some(&series.writer));
        // For each archive, the oldest backup that it continues and that stays.
        let mut bases = BTreeMap::<Address, Option<Manifest>>::new();
        for name in names.into_iter().filter(|name| series.may_remove(name)) {
            let parsed = Name::parse(&name).expect("it is of the series");
            let base = bases.entry(parsed.archive(&series.root)).or_default();
            // One under a tombstone may look sound, but someone else is about to remove it.
            if !is_covered(&parsed, &tombstones)
                && let Some(entry) = self.entry(&folder, name.clone()).await?
                && (kept < retention.count || taken_at(&entry) > young_after)
            {
                kept += u32::from(entry.manifest.is_ok() && !entry.is_renamed);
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
        let mut have_all_gone = !removals.is_empty();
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
        Ok(())
    }
}
