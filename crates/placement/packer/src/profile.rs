//! What one partition has used over time.
//!
//! Time is cut into *slots*: the last few *windows* of some seconds, which show what is happening,
//! and the hours of the day, which show what will. Only periods with some load are kept, under their
//! numbers since 1970. So nothing need run for a profile to age, and an idle one is a few words.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Mul};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(crate) const WINDOW_SECONDS: f64 = 5.0;
const HOUR_SECONDS: f64 = 3600.0;
pub(crate) const HOURS: u32 = 24;
/// The first slots are the windows, newest first. The hours follow.
pub(crate) const RECENT_SLOTS: usize = 18;
/// An hour below both of these is not worth its memory. Nodes keep room for tenants that wake.
const NEGLIGIBLE_CORES: f32 = 2e-5;
const NEGLIGIBLE_LOG_BYTES: f32 = 50.0;
/// Transactions of this many rows are a bulk load.
const BULK_ROWS: f32 = 500.0;
/// As a mean over one window.
const VISIT_TPS_MAX: f32 = 20.0;

/// A reading of the wall clock, in seconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Second(pub f64);

/// Each is an amount per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Load {
    /// What the leader spends on statements, beyond `replica_cores`.
    pub leader_cores: f32,
    /// What every replica spends on logging and applying.
    pub replica_cores: f32,
    /// Those that only read too.
    pub transactions: f32,
    /// Entries of the log.
    pub commits: f32,
    pub log_bytes: f32,
    pub rows_written: f32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub stored_bytes: u64,
    /// Only the leader reads, so only it needs this much cache.
    pub working_set_bytes: u64,
    /// The share of its latest transactions that also used another partition.
    pub crossing: f32,
    windows: Periods,
    hours: Periods,
}

/// Mean loads by the number of their period, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Periods(Vec<(u32, Load)>);

/// What several partitions have used together, to be dealt out again when their rows are.
#[derive(Clone, Debug, Default)]
pub struct PooledProfile {
    present: Load,
    working_set_bytes: u64,
    hours: BTreeMap<u32, Load>,
}

impl PooledProfile {
    pub fn add(&mut self, profile: &Profile, present: Load) {
        self.present += present;
        self.working_set_bytes += profile.working_set_bytes;
        for &(hour, load) in &profile.hours.0 {
            *self.hours.entry(hour).or_default() += load;
        }
    }
}

impl Profile {
    /// Replaces its history with `share` of an estate, as if it had always had the rows that it has.
    pub fn inherit(&mut self, estate: &PooledProfile, share: f32, now: Second) {
        self.working_set_bytes = (estate.working_set_bytes as f32 * share) as u64;
        self.hours = Periods(estate.hours.iter().map(|(&hour, &it)| (hour, it * share)).collect());
        (self.windows, self.crossing) = (Periods::default(), 0.0);
        let seconds = (RECENT_SLOTS + 1) as f64 * WINDOW_SECONDS;
        self.windows.add(WINDOW_SECONDS, RECENT_SLOTS as u32, now, seconds, estate.present * share);
    }

    /// Notes that the partition carried `load` during the `seconds` before `now`.
    pub fn record(&mut self, now: Second, seconds: f64, load: Load) {
        self.windows.add(WINDOW_SECONDS, RECENT_SLOTS as u32, now, seconds, load);
        self.hours.add(HOUR_SECONDS, HOURS, now, seconds, load);
    }

    /// Frees what no longer counts.
    pub fn forget(&mut self, now: Second) {
        let (window, hour) = (now.period(WINDOW_SECONDS), now.period(HOUR_SECONDS));
        self.windows.keep(window, RECENT_SLOTS as u32, |_| true);
        self.hours.keep(hour, HOURS, |load| {
            !self.windows.0.is_empty()
                || load.leader_cores + load.replica_cores >= NEGLIGIBLE_CORES
                || load.log_bytes >= NEGLIGIBLE_LOG_BYTES
        });
    }

    /// The slots that have any load. `now` is a time up to which everything has been recorded.
    pub fn slots(&self, now: Second) -> impl Iterator<Item = (usize, Load)> {
        let (window, hour) = (now.period(WINDOW_SECONDS), now.period(HOUR_SECONDS));
        let windows = self.windows.0.iter().filter_map(move |&(number, load)| {
            let age = window.checked_sub(number)?.checked_sub(1)? as usize;
            (age < RECENT_SLOTS).then_some((age, load))
        });
        // This hour has only begun, and until it outdoes yesterday's, that one says more.
        let hours = (0..HOURS).filter_map(move |age| {
            let ages = [age].into_iter().chain((age == 0).then_some(HOURS));
            let load = ages.filter_map(|age| self.hours.get(hour.checked_sub(age)?));
            Some((RECENT_SLOTS + age as usize, load.reduce(Load::max)?))
        });
        windows.chain(hours)
    }

    /// The mean over the last `seconds`, as far as the windows reach.
    pub fn mean(&self, now: Second, seconds: f64) -> Load {
        let windows = ((seconds / WINDOW_SECONDS) as usize).clamp(1, RECENT_SLOTS);
        let mut sum = Load::default();
        self.slots(now).filter(|&(slot, _)| slot < windows).for_each(|(_, load)| sum += load);
        sum * (1.0 / windows as f32)
    }

    pub fn was_used_lately(&self, now: Second) -> bool {
        let is_kept = |number: u32| number + RECENT_SLOTS as u32 >= now.period(WINDOW_SECONDS);
        self.windows.0.iter().any(|&(number, load)| load.transactions > 0.0 && is_kept(number))
    }

    /// Whether it has load now, and more or for longer than one short visit would bring.
    pub fn is_in_use(&self, now: Second) -> bool {
        let windows = || self.windows.0.iter().filter(|(_, load)| load.transactions > 0.0);
        let is_recent = |&&(number, _): &&(u32, Load)| number + 3 >= now.period(WINDOW_SECONDS);
        let is_lasting = windows().count() >= 3;
        windows()
            .filter(is_recent)
            .any(|(_, load)| is_lasting || load.transactions >= VISIT_TPS_MAX)
    }

    /// The most of each amount in any slot.
    pub fn peak(&self, now: Second) -> Load {
        self.slots(now).map(|(_, load)| load).fold(Load::default(), Load::max)
    }
}

impl Second {
    fn period(self, length: f64) -> u32 {
        (self.0 / length) as u32
    }
}

impl Periods {
    fn add(&mut self, length: f64, kept: u32, now: Second, seconds: f64, load: Load) {
        let (start, last) = (Second(now.0 - seconds), now.period(length));
        self.0.retain(|&(number, _)| number <= last && last - number <= kept);
        for number in start.period(length).max(last.saturating_sub(kept))..=last {
            let begins = f64::from(number) * length;
            let overlap = now.0.min(begins + length) - start.0.max(begins);
            let place = self.0.binary_search_by_key(&number, |it| it.0).unwrap_or_else(|place| {
                self.0.reserve_exact(1);
                self.0.insert(place, (number, Load::default()));
                place
            });
            self.0[place].1 += load * (overlap / length) as f32;
        }
    }

    /// Periods in the future are from a clock that was wrong.
    fn keep(&mut self, last: u32, kept: u32, matters: impl Fn(&Load) -> bool) {
        self.0.retain(|(number, load)| *number <= last && last - number <= kept && matters(load));
        self.0.shrink_to_fit();
    }

    fn get(&self, number: u32) -> Option<Load> {
        self.0.binary_search_by_key(&number, |it| it.0).ok().map(|place| self.0[place].1)
    }
}

impl Load {
    /// Whether any one machine could have carried it.
    pub(crate) fn is_plausible(&self) -> bool {
        let cores = [self.leader_cores, self.replica_cores].map(|it| (it, 1e4));
        let counts = [self.transactions, self.commits, self.rows_written].map(|it| (it, 1e9));
        let mut amounts = cores.into_iter().chain(counts).chain([(self.log_bytes, 1e11)]);
        amounts.all(|(amount, most)| (0.0..most).contains(&amount))
    }

    pub fn is_bulk(&self) -> bool {
        self.rows_written > BULK_ROWS * self.transactions
    }

    pub fn max(self, other: Load) -> Load {
        self.zip(other, f32::max)
    }

    pub fn min(self, other: Load) -> Load {
        self.zip(other, f32::min)
    }

    fn zip(self, other: Load, join: impl Fn(f32, f32) -> f32) -> Load {
        Load {
            leader_cores: join(self.leader_cores, other.leader_cores),
            replica_cores: join(self.replica_cores, other.replica_cores),
            transactions: join(self.transactions, other.transactions),
            commits: join(self.commits, other.commits),
            log_bytes: join(self.log_bytes, other.log_bytes),
            rows_written: join(self.rows_written, other.rows_written),
        }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        *self = self.zip(other, |one, other| one + other);
    }
}

impl Mul<f32> for Load {
    type Output = Load;

    fn mul(self, factor: f32) -> Load {
        self.zip(self, |amount, _| amount * factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: f64 = 1_000.0 * 86_400.0 + 12.0 * 3600.0;

    /// Readings every two seconds, which do not line up with the windows.
    fn run(profile: &mut Profile, from: f64, seconds: u32, commits: f32) {
        let load = Load { commits, log_bytes: commits * 100.0, ..Load::default() };
        (1..=seconds / 2)
            .for_each(|it| profile.record(Second(from + f64::from(it * 2)), 2.0, load));
    }

    #[test]
    fn a_steady_load_reads_back_in_every_window_that_is_over() {
        let mut profile = Profile::default();
        run(&mut profile, NOON, 122, 50.0);
        let windows = profile.slots(Second(NOON + 122.0)).filter(|it| it.0 < RECENT_SLOTS);
        assert_eq!(windows.filter(|it| (it.1.commits - 50.0).abs() < 0.01).count(), RECENT_SLOTS);
    }

    #[test]
    fn a_busy_hour_is_remembered_until_it_has_come_round_again() {
        let mut profile = Profile::default();
        run(&mut profile, NOON, 3600, 50.0);
        let peak_after = |hours: f64| profile.peak(Second(NOON + hours * 3600.0)).commits.round();
        assert_eq!([6.0, 23.5, 24.5, 25.5].map(peak_after), [50.0, 50.0, 50.0, 0.0]);
    }

    #[test]
    fn after_a_split_each_partition_has_its_share_of_the_past_and_nothing_of_the_move() {
        let (mut profile, mut estate) = (Profile::default(), PooledProfile::default());
        run(&mut profile, NOON, 3600, 60.0);
        run(&mut profile, NOON + 3600.0, 60, 30.0);
        estate.add(&profile, profile.mean(Second(NOON + 3660.0), 10.0));
        run(&mut profile, NOON + 3660.0, 40, 9000.0);
        let now = Second(NOON + 3700.0);
        profile.inherit(&estate, 1.0 / 3.0, now);
        let loads = [profile.mean(now, 90.0), profile.peak(now)];
        assert_eq!(loads.map(|it| it.commits.round()), [10.0, 20.0]);
    }

    #[test]
    fn a_tenant_that_woke_once_is_soon_as_cheap_as_one_that_never_did() {
        let mut profile = Profile::default();
        run(&mut profile, NOON, 10, 5.0);
        profile.forget(Second(NOON + 120.0));
        assert_eq!(profile, Profile::default());
        assert!(size_of::<Profile>() <= 80);
    }
}
