//! When a tenant should be split, cut again or merged. It is plain data, and is told the time.
//!
//! A [`Watch`] only says when to ask the cutter, and for how many partitions. Whether the answer is
//! worth moving rows for is the cutter's to say, on trace that it has held back. Each time that it
//! is not, the pause before the next question grows, so a steady tenant is soon left in peace.

use std::time::Duration;

use rookery_layout::Scheme;
use rookery_packer::Resource;
use rookery_partitioner::Figures;
use rookery_runtime::Moment;

/// Strains, as shares of what makes one node full. A partition that is above the first is split.
/// What a full node would have carried is not known, so a split leaves more room than a merge.
const STRAIN_MAX: f32 = 0.9;
/// The leaders of a split tenant share their nodes with its followers and gateways, so those are
/// full before any one partition has that much. It is split further when they have this on average.
const MEAN_STRAIN_MAX: f32 = 0.55;
pub const STRAIN_AFTER_SPLIT: f32 = 0.35;
const STRAIN_AFTER_MERGE: f32 = 0.5;
/// A partition whose load is rising is split in time for it, once it has this much.
const RISING_STRAIN_MIN: f32 = 0.5;
/// A trend is not followed further than to this multiple of the present load.
const GROWTH_MAX: f32 = 2.0;
/// A split takes about this long, and longer for each byte.
const SPLIT_SECONDS_MIN: f32 = 60.0;
const SPLIT_BYTES_PER_SECOND: f32 = 10e6;
/// A trend is taken from the rates in so many spans of either length. The shorter shows only a steep one.
pub const TREND_SPANS: usize = 6;
pub const TREND_SPAN_SECONDS: [f32; 2] = [15.0, 5.0];
/// Most statements of a split tenant are forwarded, and its leaders' nodes follow each other. So three partitions
/// carry little more than one, and a tenant that is short of processor time gets this many if there are the nodes.
const PROCESSOR_PARTITIONS_MIN: usize = 8;
/// On no more nodes than this, each holds every replica, and only the leaders' work can be shared.
const REPLICAS: usize = 3;

/// A layout is not worth questioning below the first two, or with less traffic than the third.
const CROSSING_MIN: f32 = 0.01;
const UNEVENNESS_MIN: f32 = 1.25;
pub const TRANSACTIONS_MIN: f32 = 5.0;
/// A rise of the share that crosses by this much is taken for a drift.
const DRIFT_MIN: f32 = 0.025;

/// Long enough for profiles and traces to show what is new.
const PAUSE_MIN: Duration = Duration::from_secs(15);
const PAUSE_GROWTH: f32 = 1.5;
const PAUSE_MAX: Duration = Duration::from_secs(1800);
const MERGE_AFTER: Duration = Duration::from_secs(120);

/// What has been measured of one tenant.
#[derive(Clone, Copy, Debug)]
pub struct Measures {
    pub partitions: usize,
    /// The nodes that could take a replica, also once they were switched on.
    pub nodes: usize,
    /// The strain that the emptiest node could still take, of the resource that is tightest.
    pub room: f32,
    /// The nodes that could lead a part: those with that much room, those that are off, and those that a split would relieve.
    pub nodes_with_room: usize,
    /// An operator has lately chosen the number of partitions.
    pub is_held: bool,
    /// The resource that one of its partitions is shortest of, and that partition's strain.
    pub tightest: (Resource, f32),
    /// The sum of its partitions' strains, now and at the worst time of the past day.
    pub strain: f32,
    pub peak_strain: f32,
    /// What its load is expected to be multiplied by in the time that a split takes: see [`growth`].
    pub growth: f32,
    /// The strain of the busiest partition's work, whether or not that is within its rate.
    pub busiest_work: f32,
    /// The p99 of one of its partitions is.
    pub is_over_limit: bool,
    /// Each second.
    pub transactions: f32,
    pub crossing: f32,
    /// The busiest partition's transactions, over the mean.
    pub unevenness: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    Split(usize),
    Recut,
    Merge(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Watch {
    /// The number of partitions, and since when. A re-cut does not put a merge off.
    size: Option<(usize, Moment)>,
    asked_at: Moment,
    pause: Duration,
    /// The least share that has crossed since the cutter was last asked.
    crossing: f32,
    refused: Option<Advice>,
}

/// From a tenant's latest rates, the newest first. The slope is the second least of the steps between them, so a
/// load that has jumped, or that swings, has none.
pub fn growth(rates: [f32; TREND_SPANS], span_seconds: f32, stored_bytes: u64) -> f32 {
    let mut steps = Vec::from_iter(rates.windows(2).map(|it| it[0] - it[1]));
    steps.sort_by(f32::total_cmp);
    // Arrivals are random, and short spans often rise four times in five by chance.
    let is_short = span_seconds < TREND_SPAN_SECONDS[0];
    let chance = if is_short { (2.0 * rates[0] / span_seconds).sqrt() } else { 0.0 };
    let slope = (steps[steps.len() / 2 - 1] - chance) / span_seconds;
    let seconds = SPLIT_SECONDS_MIN + stored_bytes as f32 / SPLIT_BYTES_PER_SECOND;
    (1.0 + slope * seconds / rates[0].max(TRANSACTIONS_MIN)).clamp(1.0, GROWTH_MAX)
}

impl Measures {
    /// Whether there is anything to keep a [`Watch`] for. One that grows is watched early, so that its first pause is over in time.
    pub fn is_remarkable(&self) -> bool {
        let (resource, strain) = self.tightest;
        self.partitions > 1
            || strain >= STRAIN_MAX
            || is_work(resource) && self.growth > 1.0 && strain >= RISING_STRAIN_MIN / 2.0
    }

    pub fn is_about_to_fill(&self) -> bool {
        let (resource, strain) = self.tightest;
        is_work(resource)
            && (RISING_STRAIN_MIN..STRAIN_MAX).contains(&strain)
            && strain * self.growth >= STRAIN_MAX
    }

    /// Whether a new layout promises clearly better than the present one, both as that is measured
    /// and as the cutter estimates it. A move inflates the first, and a thin trace the second.
    pub fn are_bettered_by(&self, predicted: &Figures, present: &Figures) -> bool {
        let crossing = predicted.cross_partition_share as f32;
        let evens_out = self.unevenness >= UNEVENNESS_MIN
            && (predicted.busiest_load as f32) < self.unevenness
            && crossing < self.crossing + DRIFT_MIN;
        crossing + CROSSING_MIN < self.crossing.min(present.cross_partition_share as f32)
            || evens_out
    }

    fn wider(&self) -> Option<usize> {
        let is_shared = matches!(self.tightest.0, Resource::Processor | Resource::Cache);
        let most = if is_shared || self.nodes > REPLICAS { self.nodes } else { 0 };
        let growth = if is_work(self.tightest.0) { self.growth } else { 1.0 };
        let wanted = (self.strain * growth / STRAIN_AFTER_SPLIT).ceil() as usize;
        let wanted = wanted.max(self.partitions_min());
        let most = most.min(self.nodes_with_room).min(Scheme::PARTITIONS_MAX);
        // A second split, for only the last few nodes, would move most rows again.
        let wanted = if wanted * 3 >= most * 2 { most } else { wanted };
        let are_nodes_full = self.partitions > 1
            && self.tightest.0 == Resource::Processor
            && self.strain >= MEAN_STRAIN_MAX * self.partitions as f32;
        let is_due = self.tightest.1 >= STRAIN_MAX || self.is_about_to_fill() || are_nodes_full;
        (is_due && wanted > self.partitions && self.room >= STRAIN_AFTER_SPLIT).then_some(wanted)
    }

    fn narrower(&self) -> Option<usize> {
        let wanted = ((self.peak_strain / STRAIN_AFTER_MERGE).ceil() as usize).max(1);
        let wanted = if wanted > 1 { wanted.max(self.partitions_min()) } else { wanted };
        (wanted <= self.partitions / 2).then_some(wanted)
    }

    fn partitions_min(&self) -> usize {
        if self.tightest.0 == Resource::Processor { PROCESSOR_PARTITIONS_MIN } else { 2 }
    }

    fn could_be_better_cut(&self) -> bool {
        self.partitions > 1
            && self.transactions >= TRANSACTIONS_MIN
            && (self.crossing >= CROSSING_MIN || self.unevenness >= UNEVENNESS_MIN)
    }
}

/// Whether a tenant needs more of it as its rate grows.
pub fn is_work(resource: Resource) -> bool {
    !matches!(resource, Resource::Storage | Resource::Cache)
}

impl Watch {
    /// For a tenant that has just come to notice.
    pub fn new(now: Moment) -> Watch {
        Watch { size: None, asked_at: now, pause: PAUSE_MIN, crossing: 1.0, refused: None }
    }

    /// For when rows are moving, or the workload has changed.
    pub fn start_over(&mut self, now: Moment) {
        *self = Watch { size: self.size, ..Watch::new(now) };
    }

    pub fn advise(&mut self, now: Moment, measures: &Measures) -> Option<Advice> {
        if measures.crossing > self.crossing + DRIFT_MIN {
            self.start_over(now);
        } else if self.pause > PAUSE_MIN {
            self.crossing = self.crossing.min(measures.crossing);
        }
        self.size.take_if(|size| size.0 != measures.partitions);
        let is_settled = now - self.size.get_or_insert((measures.partitions, now)).1 >= MERGE_AFTER;
        let merge = measures.narrower().filter(|_| is_settled).map(Advice::Merge);
        let resize = measures.wider().map(Advice::Split).or(merge).filter(|_| !measures.is_held);
        let recut = measures.could_be_better_cut().then_some(Advice::Recut);
        let is_due = now - self.asked_at >= self.pause;
        match resize {
            Some(new) if self.refused != resize => {
                (now - self.asked_at >= PAUSE_MIN).then_some(new)
            }
            // A tenant that cannot have more partitions may still have better ones.
            Some(_) if is_due && recut.is_some() => {
                self.refused = None;
                recut
            }
            _ => resize.or(recut).filter(|_| is_due),
        }
    }

    /// Notes that advice led to no change, and says whether that is news.
    pub fn refuse(&mut self, now: Moment, advice: Advice) -> bool {
        (self.asked_at, self.pause) = (now, self.pause.mul_f32(PAUSE_GROWTH).min(PAUSE_MAX));
        advice != Advice::Recut && self.refused.replace(advice) != Some(advice)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A tenant on twelve nodes, each of whose partitions has this strain.
    pub fn tenant(partitions: usize, strain: f32, crossing: f32) -> Measures {
        let all = strain * partitions as f32;
        Measures {
            partitions,
            nodes: 12,
            room: 1.0,
            nodes_with_room: 12,
            growth: 1.0,
            busiest_work: strain,
            is_over_limit: false,
            is_held: false,
            tightest: (Resource::Processor, strain),
            strain: all,
            peak_strain: all,
            transactions: 1000.0 * all,
            crossing,
            unevenness: 1.0,
        }
    }

    /// What is advised in an hour and at which seconds, if the cutter refuses it all.
    fn advice(measures: impl Fn(u64) -> Measures) -> Vec<(u64, Advice)> {
        let at = |second| Moment(Duration::from_secs(1000 + second));
        let mut watch = Watch::new(at(0));
        let advised = |second| {
            let advice = watch.advise(at(second), &measures(second))?;
            watch.refuse(at(second), advice);
            Some((second, advice))
        };
        (0..3600).filter_map(advised).collect()
    }

    fn first(measures: Measures) -> Option<(u64, Advice)> {
        advice(|_| measures).first().copied()
    }

    #[test]
    fn a_tenant_is_split_when_it_fills_a_node_and_over_no_more_nodes_than_there_are() {
        assert_eq!(first(tenant(1, 0.8, 0.0)), None);
        assert_eq!(first(tenant(1, 1.25, 0.0)), Some((15, Advice::Split(12))));
        let many = Measures { nodes: 40, nodes_with_room: 40, ..tenant(1, 1.25, 0.0) };
        assert_eq!(first(many), Some((15, Advice::Split(8))));
        assert_eq!(first(tenant(4, 1.25, 0.0)), Some((15, Advice::Split(12))));
        assert_eq!(first(tenant(1, 3.0, 0.0)), Some((15, Advice::Split(12))));
        assert_eq!(first(tenant(5, 0.5, 0.0)), None);
        assert_eq!(first(tenant(5, 0.6, 0.0)), Some((15, Advice::Split(12))));
        assert_eq!(first(tenant(12, 1.25, 0.0)), None);
        let large = Measures { tightest: (Resource::Storage, 1.0), ..tenant(1, 1.0, 0.0) };
        assert_eq!(first(large), Some((15, Advice::Split(3))));
        assert_eq!(first(Measures { nodes: 3, ..large }), None);
    }

    #[test]
    fn it_is_not_split_where_no_node_has_room_for_a_part() {
        assert_eq!(first(Measures { room: 0.3, ..tenant(1, 1.25, 0.0) }), None);
        assert!(first(Measures { room: 0.4, ..tenant(1, 1.25, 0.0) }).is_some());
        let crowded = Measures { nodes_with_room: 5, ..tenant(1, 3.0, 0.0) };
        assert_eq!(first(crowded), Some((15, Advice::Split(5))));
    }

    #[test]
    fn a_rising_load_is_split_for_in_time_and_one_that_has_only_jumped_is_not() {
        let in_spans = |seconds, rates, bytes| {
            first(Measures { growth: growth(rates, seconds, bytes), ..tenant(1, 0.7, 0.0) })
        };
        let advised = |rates, bytes| in_spans(15.0, rates, bytes);
        let steadily = [700.0, 640.0, 580.0, 520.0, 460.0, 400.0];
        assert_eq!(advised(steadily, 0), Some((15, Advice::Split(12))));
        assert!(in_spans(5.0, steadily, 0).is_some());
        assert_eq!(in_spans(5.0, [21.0, 19.0, 17.0, 15.0, 20.0, 18.0], 0), None, "that is chance");
        let slowly = [700.0, 690.0, 680.0, 670.0, 660.0, 650.0];
        assert_eq!(advised(slowly, 0), None);
        assert!(advised(slowly, 10 << 30).is_some());
        assert_eq!(advised([700.0, 700.0, 350.0, 0.0, 0.0, 0.0], 10 << 30), None);
        assert_eq!(advised([700.0, 400.0, 700.0, 400.0, 700.0, 400.0], 10 << 30), None);
    }

    #[test]
    fn it_is_merged_once_the_whole_day_would_fit_in_half_as_many() {
        assert_eq!(first(tenant(4, 0.3, 0.0)), None);
        assert_eq!(first(tenant(4, 0.0, 0.0)), Some((120, Advice::Merge(1))));
        assert_eq!(first(tenant(8, 0.1, 0.0)), None, "two would carry no more than one");
        assert_eq!(first(tenant(24, 0.05, 0.0)), Some((120, Advice::Merge(8))));
        assert_eq!(first(Measures { peak_strain: 3.0, ..tenant(4, 0.0, 0.0) }), None);
    }

    #[test]
    fn it_is_cut_again_only_for_better_than_is_measured_and_that_puts_no_merge_off() {
        let promise = |cross_partition_share, busiest_load| Figures {
            cross_partition_share,
            busiest_load,
            ..Figures::default()
        };
        let (even, at) = (tenant(4, 0.01, 0.47), |second| Moment(Duration::from_secs(second)));
        let poor = promise(0.7, 1.0);
        assert!(even.are_bettered_by(&promise(0.3, 1.1), &poor));
        assert!(!even.are_bettered_by(&promise(0.62, 1.0), &poor));
        assert!(!even.are_bettered_by(&promise(0.3, 1.0), &promise(0.3, 1.2)));
        assert!(Measures { unevenness: 2.0, ..even }.are_bettered_by(&promise(0.48, 1.1), &poor));
        let mut watch = Watch::new(at(0));
        let merged_at = (0..600).find(|&second| match watch.advise(at(second), &even) {
            Some(Advice::Recut) => {
                watch.start_over(at(second));
                false
            }
            advice => advice.is_some(),
        });
        assert_eq!(merged_at, Some(120));
    }

    #[test]
    fn an_operators_number_of_partitions_stands() {
        for strain in [0.0, 1.25] {
            assert_eq!(first(Measures { is_held: true, ..tenant(4, strain, 0.0) }), None);
        }
    }

    #[test]
    fn the_cutter_is_asked_ever_less_often_until_the_workload_drifts() {
        let asked = advice(|second| tenant(4, 0.5, if second < 3000 { 0.1 } else { 0.14 }));
        let within =
            |span: std::ops::Range<u64>| asked.iter().filter(|it| span.contains(&it.0)).count();
        assert_eq!([0..300, 2000..3000, 3000..3020, 3000..3300].map(within), [5, 1, 1, 5]);
        assert!(advice(|_| tenant(1, 1.25, 0.0)).len() < 15, "no cut pays, and it is left alone");
        assert!(advice(|_| tenant(4, 1.25, 0.5)).len() < 15);
    }
}
