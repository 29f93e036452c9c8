//! Which timestamp stands for a time of day.
//!
//! Any will do while a tenant is whole, since one log orders its commits. While it is split, only the clean cut
//! before the moment and the one after it will. Clocks choose between those two, or refuse both, and order nothing.

use std::ops::Range;
use std::time::Duration;

use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;

use super::index::Index;
use super::plan::{Base, OrderedBy, Replay};
use super::reader::Commits;
use crate::{Backups, Error, Result};

/// A moment is right to a second. The rest of that is for clocks that are 100 ms off, and for timestamps that lead them.
const NEAR: Duration = Duration::from_millis(650);

/// A clean cut, or either side of a handover, which is as clean since nothing runs under its fence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Point {
    time: UnixMicros,
    timestamp: Timestamp,
}

pub(super) enum Choice {
    Found(Replay),
    /// The archive does not take this backup as far as the moment.
    OutOfReach,
    /// The tenant was split, and no cut is that moment's state. These come before it and after it.
    Uncut([Option<Point>; 2]),
}

/// The archive of one backup's tenant, around one moment.
struct Search<'a> {
    backups: &'a Backups,
    index: &'a Index,
    base: &'a Base<'a>,
    /// How far the slowest leader's clock was behind, at the cuts on both sides.
    lag: Duration,
}

impl Choice {
    pub fn into_replay(self, base: &Base) -> Result<Option<Replay>> {
        let [before, after] = match self {
            Choice::Found(replay) => return Ok(Some(replay)),
            Choice::OutOfReach => return Ok(None),
            Choice::Uncut(neighbours) => neighbours.map(|it| {
                jiff::Timestamp::from_microsecond(it?.time.0).ok().map(|it| it.to_string())
            }),
        };
        let after = after.unwrap_or_else(|| "latest".into());
        let others = match before {
            Some(before) => format!("{before} or {after}"),
            None => format!("{after}, or restore {} by itself", base.entry.address),
        };
        Err(Error::Refused(format!(
            "it was split and has no clean cut near that moment, as in a failover or in an older archive, so the \
             order of its commits is not known; trust its leaders' clocks with --by-clocks, or choose another \
             moment, such as {others}"
        )))
    }
}

impl Index {
    /// Those to which it takes `base`, in order of time.
    fn points(&self, base: &Base) -> Vec<Point> {
        let cuts =
            self.clean_cuts.iter().map(|it| Point { time: it.time, timestamp: it.timestamp });
        let mut points = Vec::from_iter(cuts.clone());
        for (section, _) in self.sections(base.manifest.layout.home()) {
            for at in section.handovers.iter().map(|it| it.timestamp) {
                // Its timestamp may be from a wrong clock.
                let earlier =
                    cuts.clone().filter(|it| it.timestamp < at).max_by_key(|it| it.timestamp);
                let later =
                    cuts.clone().filter(|it| it.timestamp >= at).min_by_key(|it| it.timestamp);
                let time = UnixMicros(at.0 as i64).min(section.applied_by);
                let time = later.map_or(time, |it| time.min(it.time));
                let time = earlier.map_or(time, |it| time.max(it.time));
                let sides = [Timestamp(at.0.saturating_sub(1)), at];
                points.extend(sides.map(|timestamp| Point { time, timestamp }));
            }
        }
        let reached = self.last_cut(&base.manifest.layout, base.start).map(|it| it.0.timestamp);
        points.retain(|it| base.start.timestamp <= it.timestamp && Some(it.timestamp) <= reached);
        points.iter_mut().for_each(|it| it.time = it.time.max(base.earliest));
        points.sort();
        points
    }

    /// The timestamp that the clocks give `time`, within what the archive shows of them.
    fn by_clocks(&self, time: UnixMicros, [before, after]: [Option<Point>; 2]) -> Timestamp {
        // A clock that is ahead takes these beyond the time of day.
        let logs = self.logs.values().map(|log| log.sections.iter().map(|it| &it.0));
        let applied = logs.flat_map(|log| log.take_while(|it| it.applied_by <= time));
        let past = applied.map(|it| it.timestamp).chain(before.map(|it| it.timestamp));
        let timestamp = past.fold(time.into(), Timestamp::max);
        after.map_or(timestamp, |it| timestamp.min(it.timestamp))
    }

    fn lag_around(&self, time: UnixMicros) -> Duration {
        let (before, after) =
            self.clean_cuts.split_at(self.clean_cuts.partition_point(|it| it.time <= time));
        let lags =
            before.last().into_iter().chain(after.first()).map(|it| it.time.0 - it.slowest.0);
        Duration::from_micros(lags.fold(0, i64::max) as u64)
    }
}

impl Backups {
    pub(super) async fn choose_cut(
        &self,
        index: &Index,
        base: &Base<'_>,
        time: UnixMicros,
        order: OrderedBy,
    ) -> Result<Choice> {
        let points = index.points(base);
        let (earlier, later) = points.split_at(points.partition_point(|it| it.time <= time));
        // Times are out of the order of timestamps if the cell's time has gone back.
        let before = earlier.last().copied();
        let beyond = later.iter().filter(|it| before.is_none_or(|at| at.timestamp <= it.timestamp));
        let neighbours = [before, beyond.min_by_key(|it| it.timestamp).copied()];
        let by_clocks =
            base.replay_at(index, index.by_clocks(time, neighbours).max(base.start.timestamp));
        if by_clocks.as_ref().is_none_or(|it| it.partitions > 1) {
            let search = Search { backups: self, index, base, lag: index.lag_around(time) };
            let point = search.choose(time, neighbours, by_clocks.as_ref()).await?;
            let replay = point.and_then(|it| base.replay_at(index, it.timestamp));
            // A whole tenant's moment is not rounded.
            let is_split = |it: &Replay| by_clocks.is_some() || it.partitions > 1;
            if let Some(replay) = replay.filter(is_split) {
                return Ok(Choice::Found(replay));
            } else if by_clocks.is_some() && order == OrderedBy::CleanCut {
                return Ok(Choice::Uncut(neighbours));
            }
        }
        Ok(by_clocks.map_or(Choice::OutOfReach, Choice::Found))
    }
}

impl Search<'_> {
    /// An exact state comes first, and then an early one, since a moment is mostly chosen to lie before a mistake.
    /// `reach` has every commit up to the moment, if the archive does.
    async fn choose(
        &self,
        time: UnixMicros,
        [before, after]: [Option<Point>; 2],
        reach: Option<&Replay>,
    ) -> Result<Option<Point>> {
        // The moment that a refusal has named is that very cut.
        if let Some(after) = after.filter(|_| before.is_none_or(|it| it.time < time))
            && self.is_all_made_by(time, before, after).await?
        {
            return Ok(Some(after));
        }
        if let Some(before) = before
            && (before.time >= time - NEAR
                || self.has_all_made_by(time - NEAR, before, reach).await?)
        {
            return Ok(Some(before));
        }
        let (Some(after), soon) = (after, UnixMicros(time.0 + NEAR.as_micros() as i64)) else {
            return Ok(None);
        };
        Ok((after.time <= soon || self.is_all_made_by(soon, before, after).await?).then_some(after))
    }

    /// A commit with at most this timestamp was made by `time`, since none is behind its leader's clock.
    fn surely_by(&self, time: UnixMicros) -> Timestamp {
        (time - self.lag).into()
    }

    /// Whether no commit beyond `point` shows that it was made by `time`.
    async fn has_all_made_by(
        &self,
        time: UnixMicros,
        point: Point,
        reach: Option<&Replay>,
    ) -> Result<bool> {
        let Some(reach) = reach else { return Ok(false) };
        let mut beyond = self.index.all_sections().filter(|it| it.timestamp > point.timestamp);
        let older = point.timestamp..self.surely_by(time).min(reach.cut.timestamp);
        Ok(beyond.all(|it| it.applied_by > time) && !self.has_commit(reach, older, None).await?)
    }

    /// Whether every commit up to `point` shows that it was made by `time`. Those up to `before` do.
    async fn is_all_made_by(
        &self,
        time: UnixMicros,
        before: Option<Point>,
        point: Point,
    ) -> Result<bool> {
        let (start, sure) = (self.base.start, self.surely_by(time));
        let backed_up = (start.time <= time || start.timestamp <= sure).then_some(start.timestamp);
        let (Some(known), Some(replay)) = (
            before.map(|it| it.timestamp).or(backed_up),
            self.base.replay_at(self.index, point.timestamp),
        ) else {
            return Ok(false);
        };
        match self.has_commit(&replay, known.max(sure)..point.timestamp, Some(time)).await {
            Ok(has_later) => Ok(!has_later),
            // Damage there need not keep the earlier cut from being restored.
            Err(Error::Refused(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// After the start of `timestamps`, up to and including its end. It passes over what was `applied_by` a time.
    async fn has_commit(
        &self,
        within: &Replay,
        timestamps: Range<Timestamp>,
        applied_by: Option<UnixMicros>,
    ) -> Result<bool> {
        let epochs = self.index.epochs(&self.base.manifest.layout, self.base.start, &within.cut);
        let epochs = epochs.expect("the archive has what a replay needs");
        for (partition, entries) in Vec::from_iter(epochs.into_iter().flat_map(|it| it.entries)) {
            let sections = self.index.sections(partition);
            let all = || sections.iter().map(|it| &it.0);
            let Some(first) = all().find(|it| it.timestamp > timestamps.start) else { continue };
            let applied = all().filter(|it| Some(it.applied_by) <= applied_by);
            let after = applied.map(|it| it.last.index).fold(first.after, u64::max);
            let entries = entries.start.max(after)..entries.end;
            if !entries.is_empty() && !timestamps.is_empty() {
                let commits = Commits::new(self.backups, sections, entries, timestamps.end);
                if commits.any_after(timestamps.start).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
