//! The moments between the last commit of one archive and the first backup that the next continues, if there is a next.

use std::ops::Range;

use futures::future::OptionFuture;
use rookery_layout::{PartitionId, TenantId};
use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;

use super::file::Section;
use super::index::Index;
use super::plan::{Base, Moment, OrderedBy, Plan, index_of, replay_to};
use super::reader::Commits;
use super::resolved::Cut;
use crate::series::Name;
use crate::{Address, Backups, Placed, Replay, Result};

const NEVER: Timestamp = Timestamp(u64::MAX);

impl Backups {
    /// `index` is that of `base`, and has no cut as late as `time`. `None` unless a state is sure to be that moment's.
    pub(super) async fn plan_beyond_end(
        &self,
        base: &Base<'_>,
        index: Index,
        next: Option<&Base<'_>>,
        time: UnixMicros,
        order: OrderedBy,
    ) -> Result<Option<Plan>> {
        let Ok(replay) = replay_to(&index, base, Moment::Latest, None) else { return Ok(None) };
        let start = || Cut { timestamp: base.start.timestamp, through: base.start.after.clone() };
        let end = replay.as_ref().map_or_else(start, |it| it.cut.clone());
        let (tenant, last) =
            (TenantId(base.manifest.layout.home().0), (base.entry.address.clone(), replay));
        let left_at = base.left_before(Moment::At(time, order));
        if left_at.is_none()
            && self.idle_until(&base.archive, tenant, (&index, &end)).await? >= Some(time)
        {
            return Ok(Some(last));
        }
        let Some(next) = next else { return Ok(None) };
        let (has_gone_on, moment) = (next.start.timestamp > end.timestamp, Timestamp::from(time));
        if has_gone_on && next.start.timestamp <= moment {
            return Ok(Some((next.entry.address.clone(), None)));
        }
        // Its last state may then be a twin's, and later than the moment.
        let has_outlived = left_at.is_some_and(|it| end.timestamp > it.into());
        if has_outlived && (!has_gone_on || end.timestamp > moment) {
            return Ok(None);
        }
        let writer = |it: &Base| Name::parse(&it.entry.name).map(|it| (it.cluster, it.tenant));
        // Only disks that have all of the archive can show that it lacks nothing.
        if writer(base) != writer(next)
            || end.through.iter().any(|it| index_of(&next.start.after, it.0) < Some(it.1))
        {
            return Ok(None);
        } else if !has_gone_on {
            return Ok(Some(last));
        }
        let mut later = self.read_index(&next.archive, tenant, |_, _| true).await?;
        for archive in self.archives_between(&base.archive, &next.archive).iter().rev() {
            let between = self.read_index(archive, tenant, |_, _| true).await?;
            let is_lost = |it: &Section| {
                it.timestamp > Timestamp::ZERO
                    && index_of(&next.start.after, it.partition) < Some(it.last.index)
            };
            if between.all_sections().any(is_lost)
                || !self.goes_on_from(archive, tenant, &later).await?
            {
                return Ok(None);
            }
            later.join(between);
        }
        if !self.goes_on_from(&base.archive, tenant, &later).await? {
            return Ok(None);
        }
        later.join(index);
        let Some(stretches) = later.stretches(&end, next) else { return Ok(None) };
        if !self.has_commit(&later, &stretches, end.timestamp..moment).await? {
            return Ok(Some(last));
        }
        let mut replay = self.choose_cut(&later, base, time, order).await?.into_replay(base)?;
        // It may have been idle from its last cut until the backup.
        if replay.is_none()
            && let Ok(Some(latest)) = replay_to(&later, base, Moment::Latest, None)
            && latest.cut.timestamp <= moment
            && !self.has_commit(&later, &stretches, latest.cut.timestamp..moment).await?
        {
            replay = Some(latest);
        }
        Ok(replay.map(|it| (last.0, Some(Replay { archive: next.archive.clone(), ..it }))))
    }

    /// Those of this cluster's branches that ended before they had a backup.
    pub(super) fn archives_between(&self, first: &Address, last: &Address) -> Vec<Address> {
        let all = self.archiver.policy.branch_folders();
        let [first, last] = [first, last].map(|one| all.iter().position(|it| it == one));
        let between = first.zip(last).and_then(|(first, last)| all.get(first + 1..last));
        between.unwrap_or_default().to_vec()
    }

    /// Whether the `later` branches show that a tenant's home went on without some commits of an `earlier` one.
    /// `living` is that home, if it still serves.
    pub(crate) async fn has_parted_from(
        &self,
        (earlier, later): (&Address, &[Address]),
        tenant: TenantId,
        living: Option<&Placed>,
    ) -> Result<bool> {
        let home = PartitionId(tenant.0);
        let mut end =
            OptionFuture::from(living.map(|it| self.archive_home(it))).await.transpose()?;
        for archive in later {
            let mut index = self.read_index(archive, tenant, |it, _| it == home).await?;
            index.logs.retain(|&it, _| it == home);
            if !self.goes_on_from(earlier, tenant, &index).await? {
                return Ok(true);
            }
            end = end.max(index.all_sections().map(|it| it.last.index).max());
        }
        let Some(end) = end else { return Ok(false) };
        let is_beyond = |it, entries: Range<u64>| it == home && entries.end > end;
        let beyond = self.read_index(earlier, tenant, is_beyond).await?;
        let mut beyond = beyond.sections(home).iter().map(|it| &it.0);
        Ok(beyond.any(|it| it.last.index > end && it.timestamp > Timestamp::ZERO))
    }

    /// After the start of `times`, up to and including its end.
    async fn has_commit(
        &self,
        index: &Index,
        stretches: &[(PartitionId, Range<u64>)],
        times: Range<Timestamp>,
    ) -> Result<bool> {
        for (partition, entries) in stretches {
            let commits =
                Commits::new(self, index.sections(*partition), entries.clone(), times.end);
            if commits.any_after(times.start).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Disks that were old have logged other commits at the entries that both archives have.
    async fn goes_on_from(
        &self,
        archive: &Address,
        tenant: TenantId,
        later: &Index,
    ) -> Result<bool> {
        let may_be_shared = |partition, entries: Range<u64>| {
            later.logs.get(&partition).is_some_and(|it| it.spans[0].start < entries.end)
        };
        let earlier = self.read_index(archive, tenant, may_be_shared).await?;
        for (partition, log) in &earlier.logs {
            let Some(other) = later.logs.get(partition) else { continue };
            let (last, first) = (&log.spans[log.spans.len() - 1], &other.spans[0]);
            let shared = last.start.max(first.start)..last.end.min(first.end);
            let [one, other] =
                [log, other].map(|it| Commits::new(self, &it.sections, shared.clone(), NEVER));
            if !shared.is_empty() && !one.equal(other).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Index {
    /// The entries that have the commits between `end` and `next`, if it has them all.
    fn stretches(&self, end: &Cut, next: &Base) -> Option<Vec<(PartitionId, Range<u64>)>> {
        let stretch = |&(partition, last): &(PartitionId, u64)| {
            let through = index_of(&end.through, partition)?;
            let later = self.sections(partition).iter().find(|it| it.0.timestamp > end.timestamp);
            let entries = later.map_or(through, |it| it.0.after.min(through))..last;
            let is_there = entries.is_empty() || self.logs.get(&partition)?.covers(&entries);
            is_there.then_some((partition, entries))
        };
        let all: Vec<_> = next.start.after.iter().map(stretch).collect::<Option<_>>()?;
        (all.len() == end.through.len())
            .then(|| all.into_iter().filter(|it| !it.1.is_empty()).collect())
    }
}
