//! Which timestamp stands for a time of day.

use std::iter::successors;
use std::time::Duration;

use rookery_runtime::UnixMicros;
use rookery_transaction::Timestamp;

use super::clean_cuts::{CleanCut, SMALL_ERROR, UNSURVEYED_MAX};
use super::index::Index;
use super::reader::Commits;
use crate::{Backups, Error};

/// A moment is right to a second, and clocks may be 100 ms off.
const NEAR: Duration = Duration::from_millis(650);
/// The search for a timestamp or a moment that is not in doubt goes on by this.
const STEP: Duration = Duration::from_millis(100);
const SEARCH_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

impl CleanCut {
    fn is_near(&self, time: UnixMicros) -> bool {
        self.time >= time - NEAR && time >= self.time - NEAR
    }

    /// What the slowest leader's clock said at `time`. No later commit has a lower timestamp.
    fn by_slowest(&self, time: UnixMicros) -> Timestamp {
        UnixMicros(time.0 - (self.time.0 - self.slowest.0)).into()
    }
}

impl Index {
    /// The best comes first. There is none if the moment is in doubt.
    pub(super) fn timestamps_at(&self, time: UnixMicros, least: Timestamp) -> Vec<Timestamp> {
        let (before, after) = self.clean_cuts_around(time);
        let near = before.iter().rev().chain(after).filter(|it| it.is_near(time));
        let past = self.surely_by(time).max(least);
        // The commits just after a clean cut have no other if their leaders then crashed.
        let has_tail = |it: &&CleanCut| {
            it.timestamp == past && Timestamp::from(time) < it.timestamp + UNSURVEYED_MAX
        };
        let own = before.last().filter(has_tail).map_or(past.max(time.into()), |it| it.timestamp);
        // A timestamp that is ahead of the time of day may be followed by hours of commits within a step.
        let slack = if own == time.into() { NEAR } else { Duration::ZERO };
        let soon = (0..).map(|it| STEP * it).take_while(|&it| it <= slack);
        let own = soon.map(|it| own + it).find(|&it| !self.is_in_doubt(it));
        // A slow clock gives early timestamps to later commits.
        let has_later =
            |it: &CleanCut| it.slowest < it.time - SMALL_ERROR && it.slowest - NEAR <= time;
        let far = after.first().filter(|it| has_later(it)).map(|it| past.max(it.by_slowest(time)));
        let plain = match far {
            Some(far) if self.is_in_doubt(far) => [None; 2],
            _ => [far, own],
        };
        let near = near.map(|it| it.timestamp).filter(|&it| it >= least);
        near.chain(plain.into_iter().flatten()).collect()
    }

    /// Fails for a moment that is in doubt, and names one on each side that is not.
    pub(super) fn check_order(&self, time: UnixMicros, least: Timestamp) -> crate::Result<()> {
        let is_clear = |it: &UnixMicros| !self.timestamps_at(*it, least).is_empty();
        if is_clear(&time) {
            return Ok(());
        }
        let nearest = |sign: i64| {
            let distances = successors(Some(STEP), |&it| Some(it + STEP.max(it / 16)));
            let distances = distances.take_while(|&it| it < SEARCH_MAX);
            let mut moments = distances.map(|it| UnixMicros(time.0 + sign * it.as_micros() as i64));
            Some(jiff::Timestamp::from_microsecond(moments.find(is_clear)?.0).ok()?.to_string())
        };
        Err(Error::Refused(format!(
            "the order of its commits at that moment is not known, since its leaders' clocks differed and \
             not all of them answered; choose another, such as {}",
            Vec::from_iter([-1, 1].into_iter().filter_map(nearest)).join(" or ")
        )))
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
        // Commits that one node has only just archived may have others on both sides of them elsewhere.
        if past > index.surely_by(time - NEAR).max(least) {
            return;
        }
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
        let later = index.clean_cuts.split_off(index.clean_cuts_around(time).0.len());
        if index.timestamps_at(time, least).is_empty() {
            index.clean_cuts.extend(later);
        }
    }
}

#[cfg(test)]
mod tests {
    use rookery_layout::TenantId;

    use super::*;

    #[test]
    fn a_moment_before_a_slow_clocks_first_cut_goes_back_no_further_than_that_clock_is_behind() {
        let millis = |millis: i64| UnixMicros(60_000_000 + millis * 1000);
        for (cut_at, behind, expected) in [(900, 400, -400), (3000, 2500, -2500), (2000, 400, 0)] {
            let (time, slowest) = (millis(cut_at), millis(cut_at - behind));
            let (tenant, timestamp) = (TenantId(1), time.into());
            let cut = CleanCut { tenant, timestamp, time, slowest, home_index: 1 };
            let index = Index { clean_cuts: vec![cut], ..Index::default() };
            assert_eq!(index.timestamps_at(millis(0), Timestamp::ZERO)[0], millis(expected).into());
        }
    }
}
