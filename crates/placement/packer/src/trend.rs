//! What the whole fleet has used over the last hour, and where that may be going.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rookery_runtime::Moment;

use crate::{Amounts, Resource};

pub const MEMORY: Duration = Duration::from_secs(3600);
/// How long a machine takes to start and be given its share.
const LEAD_TIME: Duration = Duration::from_secs(45);
/// A trend is taken from so many spans. A load that has jumped has none.
const SPAN: Duration = Duration::from_secs(7);
const TREND_SPANS: u32 = 4;
/// A rise within so many spans may go on, by steps or evenly, and for so long. Less than that off would not pay for a node's moves.
const RISE_SPANS: u32 = 6;
const RISE_LASTS: Duration = Duration::from_secs(120);
/// A level load differs from round to round by less than this factor.
const NOISE: f32 = 1.05;
const RATES: [Resource; 2] = [Resource::Processor, Resource::DiskWrites];

#[derive(Clone, Debug, Default)]
pub struct Trend(VecDeque<Sample>);

/// It holds until the next.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    at: Moment,
    total: Amounts,
    /// The same, with the processor's work at fixed prices.
    counted: Amounts,
}

impl Trend {
    pub fn note(&mut self, at: Moment, total: Amounts, counted_cores: f32) {
        let mut counted = total;
        counted[Resource::Processor] = counted_cores;
        self.0.push_back(Sample { at, total, counted });
        while self.0.get(1).is_some_and(|it| at - it.at >= MEMORY) {
            self.0.pop_front();
        }
    }

    /// What the total will be by the time that another machine could help.
    pub fn expected(&self) -> Amounts {
        let Sample { at: now, total: mut expected, .. } = self.latest();
        let before = |spans| self.0.iter().rev().find(|it| now - it.at >= SPAN * spans);
        let Some(points) = Option::<Vec<_>>::from_iter((0..=TREND_SPANS).map(before)) else {
            return expected;
        };
        for resource in RATES {
            let slope = |it: &[&Sample]| {
                (it[0].total[resource] - it[1].total[resource])
                    / (it[0].at - it[1].at).as_secs_f32().max(1.0)
            };
            let mut slopes = Vec::from_iter(points.windows(2).map(slope));
            let latest = slopes[0];
            slopes.sort_by(f32::total_cmp);
            expected[resource] += slopes[1].min(latest).max(0.0) * LEAD_TIME.as_secs_f32();
        }
        expected
    }

    /// What it comes to if the steepest of its late rises goes on.
    pub fn at_worst(&self) -> Amounts {
        self.peak(SPAN).zip(self.growth(RISE_SPANS), |total, growth| total * (1.0 + growth))
    }

    /// Whether it has not risen in the time that a trend is taken from.
    pub fn is_level(&self) -> bool {
        self.growth(TREND_SPANS) == Amounts::default()
    }

    /// What the steepest rise within so many spans would add, as a share. It is from crest to crest, so a load that wavers has none.
    fn growth(&self, spans: u32) -> Amounts {
        let crest = |ages| self.most(ages, |it| it.counted);
        let (present, mut growth) = (crest(Duration::ZERO..SPAN), Amounts::default());
        for age in (1..=spans).map(|it| SPAN * it).filter(|&it| it <= self.length()) {
            let earlier = crest(age..age + 2 * SPAN);
            for resource in RATES.into_iter().filter(|&it| present[it] > 0.0) {
                let risen = 1.0 - NOISE * earlier[resource] / present[resource];
                growth[resource] = growth[resource].max(risen * RISE_LASTS.div_duration_f32(age));
            }
        }
        growth
    }

    /// The most that it has been, in so long.
    pub fn peak(&self, within: Duration) -> Amounts {
        self.most(Duration::ZERO..within, |it| it.total)
    }

    fn most(&self, ages: Range<Duration>, of: impl Fn(&Sample) -> Amounts) -> Amounts {
        let (now, mut most) = (self.latest().at, Amounts::default());
        for sample in self.0.iter().rev().skip_while(|it| now - it.at < ages.start) {
            most = most.zip(of(sample), f32::max);
            if now - sample.at >= ages.end {
                break;
            }
        }
        most
    }

    /// How far back it knows.
    pub fn length(&self) -> Duration {
        self.0.front().map_or(Duration::ZERO, |it| self.latest().at - it.at)
    }

    fn latest(&self) -> Sample {
        self.0.back().copied().unwrap_or_default()
    }
}
