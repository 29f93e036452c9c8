//! Every tenant's traffic over the last minutes, and more coarsely over the last day.
//!
//! It is kept by period and not by tenant, so a tenant takes room only in the periods in which it
//! committed something, and is forgotten with the last of them. A period is a whole number of the
//! census's rounds, or rates would beat against them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rookery_layout::TenantId;
use rookery_runtime::{Moment, UnixMicros};
use rookery_transaction::Latencies;

use crate::api::{Period, Traffic};
use crate::node::machine::Reading;

/// Of all tenants and periods on one track, at 24 bytes each. Past it the track is shorter.
const POINTS_MAX: usize = 1 << 20;

pub struct History {
    pub minutes: Track,
    pub day: Track,
}

pub struct Track {
    period: Duration,
    periods_max: usize,
    /// `None` until a round has ended, since nobody knows when the first began.
    opened_at: Option<Moment>,
    open: BTreeMap<TenantId, Sum>,
    closed: VecDeque<Closed>,
}

struct Closed {
    fleet: Period,
    /// In order of id.
    tenants: Box<[(TenantId, Traffic)]>,
}

#[derive(Default)]
struct Sum {
    latencies: Latencies,
    crossed: u64,
}

impl Default for History {
    fn default() -> History {
        History {
            minutes: Track::new(Duration::from_secs(4), 150),
            day: Track::new(Duration::from_secs(300), 288),
        }
    }
}

impl History {
    pub fn add(&mut self, tenant: TenantId, reading: &Reading) {
        for track in [&mut self.minutes, &mut self.day] {
            track.add(tenant, &reading.latencies, reading.crossed);
        }
    }

    pub fn end_round(&mut self, now: Moment, clock: UnixMicros) {
        self.minutes.end_round(now, clock);
        self.day.end_round(now, clock);
    }
}

impl Track {
    fn new(period: Duration, periods_max: usize) -> Track {
        let (opened_at, open, closed) = Default::default();
        Track { period, periods_max, opened_at, open, closed }
    }

    pub fn has_periods(&self) -> bool {
        !self.closed.is_empty()
    }

    pub fn of_fleet(&self) -> Vec<Period> {
        self.closed.iter().map(|closed| closed.fleet).collect()
    }

    pub fn of_tenant(&self, tenant: TenantId) -> Vec<Period> {
        self.closed.iter().map(|it| Period { traffic: it.traffic(tenant), ..it.fleet }).collect()
    }

    pub fn latest(&self, tenant: TenantId) -> Option<Traffic> {
        self.closed.back()?.traffic(tenant)
    }

    fn add(&mut self, tenant: TenantId, latencies: &Latencies, crossed: u64) {
        if latencies.transactions() > 0 {
            self.open.entry(tenant).or_default().add(latencies, crossed);
        }
    }

    fn end_round(&mut self, now: Moment, clock: UnixMicros) {
        match self.opened_at.map(|then| now - then) {
            Some(length) if length < self.period => return,
            Some(length) => self.close(length, clock),
            None => {}
        }
        self.opened_at = Some(now);
        self.open.clear();
    }

    fn close(&mut self, length: Duration, clock: UnixMicros) {
        let mut all = Sum::default();
        self.open.values().for_each(|sum| all.add(&sum.latencies, sum.crossed));
        let fleet = Period { unix_seconds: clock.0 / 1_000_000, traffic: all.over(length) };
        let tenants = self.open.iter().filter_map(|(&id, sum)| Some((id, sum.over(length)?)));
        self.closed.push_back(Closed { fleet, tenants: tenants.collect() });
        while self.closed.len() > self.periods_max
            || self.closed.iter().map(|it| it.tenants.len()).sum::<usize>() > POINTS_MAX
        {
            self.closed.pop_front();
        }
    }
}

impl Closed {
    fn traffic(&self, tenant: TenantId) -> Option<Traffic> {
        Some(self.tenants[self.tenants.binary_search_by_key(&tenant, |it| it.0).ok()?].1)
    }
}

impl Sum {
    fn add(&mut self, latencies: &Latencies, crossed: u64) {
        self.latencies += latencies;
        self.crossed += crossed;
    }

    fn over(&self, length: Duration) -> Option<Traffic> {
        let transactions = self.latencies.transactions() as f32;
        Some(Traffic {
            tps: transactions / length.as_secs_f32(),
            p50_seconds: self.latencies.quantile(0.5)? as f32,
            p99_seconds: self.latencies.quantile(0.99)? as f32,
            cross_partition_share: (self.crossed as f32 / transactions).min(1.0),
        })
    }
}

#[cfg(test)]
mod tests {
    use rookery_transaction::LatencyCounter;

    use super::*;

    #[test]
    fn a_tenant_that_stops_is_shown_as_idle_and_then_takes_no_room() {
        let (tenant, mut track) = (TenantId(7), Track::new(Duration::from_secs(4), 3));
        let mut round = |second: u64, transactions: u32| {
            let counter = LatencyCounter::default();
            (0..transactions).for_each(|_| counter.count(Duration::from_millis(3)));
            track.add(tenant, &counter.take(), u64::from(transactions / 4));
            track.end_round(Moment(Duration::from_secs(second)), UnixMicros::default());
            let shown = track.of_tenant(tenant).into_iter().map(|it| it.traffic);
            Vec::from_iter(shown.map(|it| it.map(|it| (it.tps, it.cross_partition_share))))
        };
        assert_eq!(round(0, 999), []);
        assert_eq!(round(2, 20), []);
        assert_eq!(round(4, 20), [Some((10.0, 0.25))]);
        assert_eq!(round(8, 0), [Some((10.0, 0.25)), None]);
        round(12, 0);
        assert_eq!(round(16, 0), [None, None, None]);
        assert!(track.closed.iter().all(|it| it.tenants.is_empty()));
    }
}
