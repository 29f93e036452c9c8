//! Backups under a database's name that another cluster has taken, and that must not pass for its own.
//!
//! A cluster that was lost may come back, a drill may use the place, and a copy's original goes on.

use std::collections::BTreeMap;

use crate::series::{Name, lineage_id, unordered};
use crate::{Address, Backups, Entry, Manifest, Result, Writer};

impl Writer {
    /// Of one database's backups, those that a lost cluster or an earlier branch has taken since a later one's first.
    /// Names give that order, whatever the clocks say. `lost` has its lineages in lost clusters, the earliest first.
    pub fn leave_out_rivals(&self, lost: &[u64], backups: &mut Vec<Entry>) {
        // The states of one branch may take turns, so they share a rank.
        let mut lost_ranks = BTreeMap::new();
        for entry in backups.iter() {
            let position = lost.iter().position(|&it| Some(it) == lineage_id(&entry.name));
            if let Some((name, position)) = Name::parse(&entry.name).zip(position) {
                let rank = lost_ranks.entry((name.cluster, name.branch)).or_insert(position);
                *rank = position.min(*rank);
            }
        }
        let rank = |it: &Name| match it.rank(Some(self)) {
            None => (None, lost_ranks.get(&(it.cluster, it.branch)).copied()),
            own => (own, None),
        };
        let place = |it: &Entry| Name::parse(&it.name).map(|it| (rank(&it), it.unix_time()));
        let mut firsts = BTreeMap::new();
        for (rank, time) in backups.iter().filter(|it| !it.is_renamed).filter_map(place) {
            firsts.entry(rank).and_modify(|first| *first = time.min(*first)).or_insert(time);
        }
        let is_rivals =
            |(rank, time)| firsts.iter().any(|(&later, &first)| later > rank && first < time);
        backups.retain(|it| !place(it).is_some_and(is_rivals));
    }
}

impl Backups {
    /// Refuses to take another cluster's backup for the latest under a name, if the asker has one there too, or if a
    /// third cluster that has one was still running afterwards.
    pub(crate) async fn check_cluster(
        &self,
        (folder, names): (&Address, &[String]),
        (latest, manifest): (&Address, &Manifest),
        writer: Option<&Writer>,
    ) -> Result<()> {
        let (own, mut seen) = (writer.map(|it| it.cluster), Vec::new());
        let Some(chosen) = Name::parse(latest.name()).filter(|it| Some(it.cluster) != own) else {
            return Ok(());
        };
        for (text, name) in names.iter().filter_map(|it| Some((it, Name::parse(it)?))) {
            if name.cluster == chosen.cluster || seen.contains(&name.cluster) {
                continue;
            }
            let Some(rival) = self.entry(folder, text.clone()).await? else { continue };
            seen.push(name.cluster);
            let archive = name.archive(&folder.parent().unwrap_or(folder.clone()));
            if Some(name.cluster) == own
                || self.last_attested(&archive).await? > Some(manifest.taken_at)
            {
                return Err(unordered(latest, &rival.address, "two clusters have had that name"));
            }
        }
        Ok(())
    }
}
