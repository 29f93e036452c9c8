//! Which timestamp stands for a time of day.

use std::time::Duration;

use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;

use super::clean_cuts::{CleanCut, SMALL_ERROR};
use super::index::Index;
use super::reader::Commits;
use crate::Backups;

/// A moment is right to a second, and clocks may be 100 ms off.
const NEAR: Duration = Duration::from_millis(650);

impl CleanCut {
    fn is_near(&self, time: UnixMicros) -> bool {
        self.time >= time - NEAR && time >= self.time - NEAR
    }
}

impl Index {
    /// The best comes first.
    pub(super) fn timestamps_at(&self, time: UnixMicros, least: Timestamp) -> Vec<Timestamp> {
        let (before, after) = self.clean_cuts_around(time);
        let near = before.iter().rev().chain(after).filter(|it| it.is_near(time));
        let past = self.surely_by(time).max(least);
        let own = past.max(time.into());
        // A slow clock gives early timestamps to later commits.
        let has_later =
            |it: &CleanCut| it.slowest < it.time - SMALL_ERROR && it.slowest - NEAR <= time;
        let far = after.first().is_some_and(has_later).then_some(past).into_iter();
        near.map(|it| it.timestamp).filter(|&it| it >= least).chain(far).chain([own]).collect()
    }

    /// No commit up to this began after `time`. A clock that is ahead takes it beyond that.
    fn surely_by(&self, time: UnixMicros) -> Timestamp {
        let logs = self.logs.values().map(|log| log.sections.iter().map(|it| &it.0));
        let applied = logs.flat_map(|log| log.take_while(|it| it.applied_by <= time));
        let clean = self.clean_cuts_around(time).0.iter().map(|it| it.timestamp);
        // Beyond the last commit it would change nothing, and nothing might be resolved.
        let last = self.all_sections().map(|it| it.timestamp).max();
        applied.map(|it| it.timestamp).chain(clean).max().min(last).unwrap_or_default()
    }

    fn clean_cuts_around(&self, time: UnixMicros) -> (&[CleanCut], &[CleanCut]) {
        self.clean_cuts.split_at(self.clean_cuts.partition_point(|it| it.time <= time))
    }
}

impl Backups {
    /// A moment at which the tenant was idle is exact, and must not be taken past the commits that soon followed.
    pub(super) async fn drop_needless_cuts(
        &self,
        index: &mut Index,
        time: UnixMicros,
        least: Timestamp,
    ) {
        let (before, after) = index.clean_cuts_around(time);
        let is_near = |it: Option<&CleanCut>| it.is_some_and(|it| it.is_near(time));
        if is_near(before.last()) || !is_near(after.first()) {
            return;
        }
        let past = index.surely_by(time).max(least);
        for log in index.logs.values() {
            let Some(first) = log.sections.iter().find(|it| it.0.timestamp > past) else {
                continue;
            };
            let (sections, entries) =
                (std::slice::from_ref(first), first.0.after..first.0.last.index);
            if Commits::new(self, sections, entries, time.into()).any_after(past).await != Ok(false)
            {
                return;
            }
        }
        index.clean_cuts.retain(|it| it.time <= time);
    }
}
