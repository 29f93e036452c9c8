//! Which nodes are slow though not dead, and which are too busy for their tenants.
//!
//! A node is judged each round by its [`Vitals`], against the median of its peers. So a fleet that is
//! slow everywhere has no slow node. One bad round makes a node a *suspect*, which is given no leaders.
//! Several make it *slow*, until it has been well for a while.
//!
//! SLOW-1. At most a quarter of the nodes are held slow at once, though always one may be.
//! SLOW-2. A node that relapses is held twice as long as the last time.
//! SLOW-3. After verdicts on spells that ended by themselves at once, the next needs more rounds.
//! SLOW-4. A node that carries more than its peers needs more rounds, since balancing may cure it.
//! SLOW-5. One that is also nearly full is overloaded, and its delays are no sign that it is slow. Nor are
//!         those of one that fills its cores by itself, with whatever work, the kernel's for its packets included.
//! SLOW-6. Other tasks do not make a node slow whose tenants are served about as quickly as its peers'.
//! SLOW-7. While its peers are nearly full, a node need be well only briefly: its absence would cost more than a relapse.
//! SLOW-8. One that is *starved*, with tenants late and a delay of twice the threshold, needs two rounds, however much it carries.
//! SLOW-9. A log that waits behind a copy or a bulk load makes no node slow, unless that is strained.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rookery_runtime::{Moment, NodeId};

use crate::prices::OVERHEAD_MAX;
use crate::{CpuUse, LIMIT_SECONDS};

/// The bad rounds that make a node slow. One good round among them is overlooked.
const ROUNDS_MIN: u32 = 3;
const ROUNDS_MAX: u32 = 6;
/// SLOW-8.
const STARVED_ROUNDS: u32 = 2;
const STARVED_SEVERITY: f32 = 2.0;
const HOLD_MIN: Duration = Duration::from_secs(30);
const HOLD_MAX: Duration = Duration::from_secs(480);
/// SLOW-7.
const NEEDED_HOLD: Duration = Duration::from_secs(8);
/// A spell that ends this soon after its verdict was not worth the handovers.
const SHORT_SPELL: Duration = Duration::from_secs(8);
/// For relapses and for short spells.
const MEMORY: Duration = Duration::from_secs(600);
/// A node that is held slow stays so while it is this far from its peers toward the threshold.
const RECOVERY_SHARE: f32 = 0.7;
const BUSY_UTILIZATION_MIN: f32 = 0.35;
const OVERLOADED_UTILIZATION_MIN: f32 = 0.7;
const BUSIER_FACTOR: f32 = 1.1;
/// SLOW-6.
const FELT_FACTOR_MIN: f32 = 1.25;

/// What was measured of one node in one round. Times are in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// Of its peers' probes, so with the wait for one of its threads.
    pub round_trip: Option<f32>,
    /// The median write of its log.
    pub flush: Option<f32>,
    /// It takes part in a copy or a bulk load, which may have all of the disk that its tenants leave.
    pub is_copying: bool,
    /// The share of its processors' time that the hypervisor gave to others.
    pub stolen: f32,
    /// The share that the machine's other tasks took. In slices of a few milliseconds it delays no probe much.
    pub others: f32,
    /// Whether that is at the node's expense.
    pub yields_to_others: bool,
    /// The 99th percentile of a small transaction that waits for no lock and no client.
    pub service_time: Option<f32>,
    /// The share of its active tenants that were over the limit, for whatever reason.
    pub over_limit: f32,
    pub utilization: f32,
    /// The share of its cores that its own process used, and that the kernel may have used for it.
    pub own_use: f32,
    /// What its tenants ask of it, as a share of its cores.
    pub demand: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    Flush,
    Stolen,
    Others,
    RoundTrip,
    ServiceTime,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slowness {
    pub symptom: Symptom,
    pub own: f32,
    pub peers: f32,
}

#[derive(Debug, Default)]
pub struct Health {
    nodes: BTreeMap<NodeId, History>,
    short_spells: Vec<Moment>,
    rounds: u32,
}

#[derive(Debug, Default)]
struct History {
    /// One bit for each round, with the latest lowest.
    bad_rounds: u32,
    strained_rounds: u32,
    hold: Option<Hold>,
    /// How long the last hold asked it to be well, and when that ended.
    released: Option<(Duration, Moment)>,
}

#[derive(Clone, Copy, Debug)]
struct Hold {
    slowness: Slowness,
    since: Moment,
    last_bad: Moment,
    length: Duration,
}

impl Vitals {
    pub fn note_processors(&mut self, cpu: &CpuUse) {
        (self.stolen, self.utilization) = (cpu.stolen_share, cpu.utilization());
        self.own_use = cpu.attributable();
        (self.others, self.yields_to_others) = (cpu.others_share(), cpu.yields_to_others());
    }

    /// Tenants are over the limit, and the node's own delays are a large part of why.
    pub fn is_strained(&self) -> bool {
        self.over_limit >= 0.1 && self.is_to_blame()
    }

    /// Whether its own delays take half of the limit.
    pub fn is_to_blame(&self) -> bool {
        self.service_time >= Some(LIMIT_SECONDS / 2.0)
    }
}

impl Symptom {
    /// The most specific come first, since a slow disk or processor also makes for a slow service.
    const ALL: [Symptom; 5] = [
        Symptom::Flush,
        Symptom::Stolen,
        Symptom::Others,
        Symptom::RoundTrip,
        Symptom::ServiceTime,
    ];

    fn read(self, vitals: &Vitals) -> Option<f32> {
        match self {
            Symptom::Flush => vitals.flush,
            Symptom::Stolen => Some(vitals.stolen),
            Symptom::Others => Some(vitals.others),
            Symptom::RoundTrip => vitals.round_trip,
            Symptom::ServiceTime => vitals.service_time,
        }
    }

    /// Each has a factor, which noise does not reach, and a margin, below which no tenant would care.
    fn threshold(self, peers: f32) -> f32 {
        let (factor, margin) = match self {
            Symptom::Flush => (3.0, 0.007),
            Symptom::Stolen | Symptom::Others => (2.0, 0.25),
            Symptom::RoundTrip => (1.5, 0.003),
            Symptom::ServiceTime => (2.5, 0.025),
        };
        (peers * factor).max(peers + margin)
    }
}

impl Slowness {
    fn severity(&self) -> f32 {
        self.own / self.symptom.threshold(self.peers)
    }
}

impl fmt::Display for Slowness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, scale, unit) = match self.symptom {
            Symptom::Flush => ("a write of its log takes", 1e3, " ms"),
            Symptom::Stolen => ("its stolen time is", 1e2, "%"),
            Symptom::Others => ("the share of its processors that other tasks take is", 1e2, "%"),
            Symptom::RoundTrip => ("a round trip to it takes", 1e3, " ms"),
            Symptom::ServiceTime => ("its small transactions have a p99 of", 1e3, " ms"),
        };
        let (own, peers) = (self.own * scale, self.peers * scale);
        write!(f, "{what} {own:.1}{unit}, against {peers:.1}{unit} for its peers")
    }
}

impl Health {
    /// Takes one round's vitals of every node that is up.
    pub fn observe(&mut self, now: Moment, round: &BTreeMap<NodeId, Vitals>) {
        self.rounds = self.rounds.saturating_add(1);
        self.short_spells.retain(|&at| now - at < MEMORY);
        self.nodes.retain(|node, _| round.contains_key(node));
        let mut candidates = Vec::new();
        for (&node, vitals) in round {
            let peers = || round.iter().filter(|it| *it.0 != node).map(|it| it.1);
            let history = self.nodes.entry(node).or_default();
            let strictness = if history.hold.is_some() { RECOVERY_SHARE } else { 1.0 };
            let is_busier = vitals.utilization >= BUSY_UTILIZATION_MIN
                && median(peers().map(|it| it.demand * BUSIER_FACTOR)) < Some(vitals.demand);
            let is_overloaded = is_busier
                && vitals.utilization >= OVERLOADED_UTILIZATION_MIN
                && median(peers().map(|it| it.utilization * BUSIER_FACTOR))
                    < Some(vitals.utilization)
                || vitals.own_use >= OVERLOADED_UTILIZATION_MIN;
            let slowness = diagnose(vitals, peers, strictness).filter(|it| {
                !is_overloaded
                    || matches!(it.symptom, Symptom::Flush | Symptom::Stolen | Symptom::Others)
            });
            history.bad_rounds = history.bad_rounds << 1 | u32::from(slowness.is_some());
            history.strained_rounds =
                history.strained_rounds << 1 | u32::from(vitals.is_strained());
            let is_starved = vitals.over_limit > 0.0
                && slowness.is_some_and(|it| {
                    it.symptom != Symptom::ServiceTime && it.severity() >= STARVED_SEVERITY
                });
            let least = if is_starved {
                STARVED_ROUNDS
            } else if is_busier {
                ROUNDS_MAX
            } else {
                ROUNDS_MIN
            };
            let rounds = (least + self.short_spells.len() as u32).min(ROUNDS_MAX);
            let is_needed =
                median(peers().map(|it| it.own_use)) >= Some(OVERLOADED_UTILIZATION_MIN);
            let length = |hold: &Hold| if is_needed { NEEDED_HOLD } else { hold.length };
            match (&mut history.hold, slowness) {
                // A lone bad round does not begin the hold again.
                (Some(hold), Some(slowness)) if history.bad_rounds & 0b1110 != 0 => {
                    (hold.slowness, hold.last_bad) = (slowness, now);
                }
                (Some(hold), _) if now - hold.last_bad >= length(hold) => self.release(node, now),
                (None, Some(slowness)) if latest(history.bad_rounds, rounds + 1) >= rounds => {
                    candidates.push((node, slowness));
                }
                _ => {}
            }
        }
        candidates.sort_by(|one, other| other.1.severity().total_cmp(&one.1.severity()));
        candidates.into_iter().for_each(|(node, slowness)| self.hold(node, slowness, now));
    }

    /// Whether a node that is slow would have been found by now.
    pub fn is_informed(&self) -> bool {
        self.rounds >= ROUNDS_MIN
    }

    /// The nodes that are held slow, and why.
    pub fn slow(&self) -> impl Iterator<Item = (NodeId, Slowness)> {
        self.nodes.iter().filter_map(|(&node, it)| Some((node, it.hold?.slowness)))
    }

    pub fn slowness(&self, node: NodeId) -> Option<Slowness> {
        Some(self.nodes.get(&node)?.hold?.slowness)
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| latest(it.bad_rounds, 2) > 0)
    }

    /// Whether it has kept tenants over the limit in three of its last four rounds.
    pub fn is_strained(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| latest(it.strained_rounds, 4) >= 3)
    }

    /// The same in six of its last eight. A compaction or a tenant's arrival does not last so long.
    pub fn has_long_been_strained(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| latest(it.strained_rounds, 8) >= 6)
    }

    fn hold(&mut self, node: NodeId, slowness: Slowness, now: Moment) {
        if self.slow().count() >= (self.nodes.len() / 4).max(1) {
            let recovering = self.slow().map(|it| it.0).find(|&it| !self.is_suspect(it));
            let Some(recovering) = recovering else { return };
            self.release(recovering, now);
        }
        let history = self.nodes.get_mut(&node).expect("it was in this round");
        let relapse = history.released.filter(|&(_, at)| now - at < MEMORY);
        let length = relapse.map_or(HOLD_MIN, |(length, _)| (length * 2).min(HOLD_MAX));
        history.hold = Some(Hold { slowness, since: now, last_bad: now, length });
    }

    fn release(&mut self, node: NodeId, now: Moment) {
        let history = self.nodes.get_mut(&node).expect("it is held");
        let hold = history.hold.take().expect("it is held");
        history.released = Some((hold.length, now));
        // Without its leaders a node has no service time, so that spell always seems to end at once.
        if hold.last_bad - hold.since < SHORT_SPELL && hold.slowness.symptom != Symptom::ServiceTime
        {
            self.short_spells.push(now);
        }
    }
}

fn diagnose<'a, Peers: Iterator<Item = &'a Vitals>>(
    vitals: &Vitals,
    peers: impl Fn() -> Peers,
    strictness: f32,
) -> Option<Slowness> {
    // The kernel's work for a busier node looks like another task's. So does a lone peer on the same machine.
    let more_demand = (vitals.demand - median(peers().map(|it| it.demand))?).max(0.0);
    let (own_overhead, has_several_peers) =
        (more_demand * (OVERHEAD_MAX - 1.0), peers().count() > 1);
    let service_times = vitals.service_time.zip(median(peers().filter_map(|it| it.service_time)));
    let serves_well = service_times.is_some_and(|(own, peers)| own <= peers * FELT_FACTOR_MIN);
    Symptom::ALL.into_iter().find_map(|symptom| {
        let (own, peers) =
            (symptom.read(vitals)?, median(peers().filter_map(|it| symptom.read(it)))?);
        let own = if symptom == Symptom::Others { own - own_overhead } else { own };
        let matters = match symptom {
            // One that is held slow has too little to do to be kept waiting.
            Symptom::Others => {
                (vitals.yields_to_others || strictness < 1.0) && has_several_peers && !serves_well
            }
            Symptom::Flush => !vitals.is_copying || vitals.is_strained(),
            Symptom::ServiceTime => vitals.is_strained(),
            _ => true,
        };
        let is_bad = own - peers >= (symptom.threshold(peers) - peers) * strictness;
        (is_bad && matters).then_some(Slowness { symptom, own, peers })
    })
}

/// Each node's round trip, from the mean that each of its probers saw. It is the lower median, since
/// a prober that is slow itself sees every node as slow.
pub fn round_trips(probes: impl Iterator<Item = (NodeId, f32)>) -> BTreeMap<NodeId, f32> {
    let mut seen = BTreeMap::<NodeId, Vec<f32>>::new();
    probes.for_each(|(node, seconds)| seen.entry(node).or_default().push(seconds));
    let lower_median = |seconds: Vec<f32>| median(seconds.into_iter().map(|it| -it));
    seen.into_iter().filter_map(|(node, seconds)| Some((node, -lower_median(seconds)?))).collect()
}

/// Of an even number, the greater of the two in the middle.
fn median(values: impl Iterator<Item = f32>) -> Option<f32> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f32::total_cmp);
    values.get(values.len() / 2).copied()
}

fn latest(bits: u32, rounds: u32) -> u32 {
    (bits & ((1 << rounds) - 1)).count_ones()
}
