//! The moments between the end of one archive and the first backup that the next continues, as after a new branch.

use rookery_layout::TenantId;
use rookery_transaction::{LogEffect, Timestamp};

use super::plan::{Base, Plan, index_of};
use super::reader::Commits;
use super::resolved::Cut;
use crate::series::Name;
use crate::{Backups, Replay};

impl Backups {
    /// `replay` takes `base` to the end of its archive. `None` unless that state or `next` is sure to be the moment's.
    pub(super) async fn plan_in_interval(
        &self,
        (base, replay): (&Base<'_>, Option<Replay>),
        next: &Base<'_>,
        moment: Timestamp,
    ) -> Option<Plan> {
        let start = || Cut { timestamp: base.start.timestamp, through: base.start.after.clone() };
        let end = replay.as_ref().map_or_else(start, |it| it.cut.clone());
        let has_gone_on = next.start.timestamp > end.timestamp;
        if has_gone_on && next.start.timestamp <= moment {
            return Some((next.entry.address.clone(), None));
        }
        let writer = |it: &Base| Name::parse(&it.entry.name).map(|it| (it.cluster, it.tenant));
        // Only disks that have all of the archive can show that it lacks nothing.
        let was_idle = writer(base) == writer(next)
            && end.through.iter().all(|it| index_of(&next.start.after, it.0) >= Some(it.1))
            && (!has_gone_on || self.prove_idle(&end, next, moment).await.is_some());
        was_idle.then(|| (base.entry.address.clone(), replay))
    }

    /// By the logs that led to `next`, if its archive has them from the `end` of the other on.
    async fn prove_idle(&self, end: &Cut, next: &Base<'_>, until: Timestamp) -> Option<()> {
        let tenant = TenantId(next.manifest.layout.home().0);
        let is_earlier = |it, entries: std::ops::Range<u64>| {
            Some(entries.start) < index_of(&next.start.after, it)
        };
        let index = self.read_index(&next.archive, tenant, is_earlier).await.ok()?;
        for &(partition, last) in &next.start.after {
            let (log, through) = (index.logs.get(&partition)?, index_of(&end.through, partition)?);
            let entries = log.sections[0].0.after.min(through)..last;
            let entries = Some(entries).filter(|it| log.covers(it))?;
            let mut commits = Commits::new(self, &log.sections, entries, until);
            while let Some(record) = commits.next().await.ok()? {
                if matches!(record.effect, LogEffect::Commit { timestamp, .. } if timestamp > end.timestamp)
                {
                    return None;
                }
            }
        }
        Some(())
    }
}
