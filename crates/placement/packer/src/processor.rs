//! How busy each machine is, counting all that it does, and how that would change with its load.
//!
//! Profiles count the time of the node's own process. A machine also runs the kernel's network stack
//! and perhaps a tunnel, and may lose time to neighbours. And its use is far from proportional to its
//! load: the first thousand transactions a second wake a thread and send a packet each, and later ones
//! share those. So the fleet's machines are fitted to one line, whose slope is the *marginal* cost of
//! load. Each machine keeps its own distance from that line, which is how a slower one gets less.
//!
//! Load is *priced* at what it would cost on a machine that is full, by that line. So prices add up
//! to a node's ceiling just when the node is full, however thinly the load is spread now.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

use crate::Phase;
use crate::demand::CORES_CEILING;
use crate::leaders::SURGING_UTILIZATION;

/// A machine's use wavers by ten points from round to round, so it is taken over about a minute.
const LASTING_ROUNDS: u32 = 25;
const LATEST_ROUNDS: u32 = 4;
/// Two machines with the same load may be this far apart in one round. A mean's error falls with the root of its rounds.
const ROUND_ERROR: f32 = 0.14;
/// When the fleet's load grows by this factor in one round, earlier rounds are forgotten.
const SURGE_FACTOR: f32 = 1.3;
/// The rounds after a surge in which a load is known, and new.
const NEW_LOAD_ROUNDS: Range<u32> = 2..15;
/// The kernel and a tunnel may together make the node's work this many times as dear.
pub(crate) const OVERHEAD_MAX: f32 = 2.5;
/// With less of its cores in tenants' use, a machine says nothing of what load costs.
const TELLING_SHARE: f32 = 0.03;
/// The marginal cost, as a share of the mean cost. The guess is off by less than twice either way.
const MARGINAL_SHARE: RangeInclusive<f32> = 0.35..=1.0;
const MARGINAL_SHARE_GUESS: f32 = 0.6;
/// A fit counts only with so many machines, whose loads differ so much and explain so much.
const FIT_MACHINES_MIN: usize = 4;
const FIT_SPREAD_MIN: f32 = 0.25;
const FIT_EXPLAINED_MIN: f32 = 0.5;
/// Other work fills a machine no further than this, unless the node's threads have to wait for it.
const UNFELT_UTILIZATION_MAX: f32 = 0.5;
/// Of the time that its threads run, they wait this much even on a machine that has room.
const FELT_DELAY_MIN: f32 = 0.25;

/// Means over some seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CpuUse {
    /// What the node may use: its `--cores`, or its cgroup's limit if that is less.
    pub cores: f32,
    /// All that it may run on, which on a shared machine are more than `cores`.
    pub processors: f32,
    pub own_cores: f32,
    /// Of all those processors.
    pub idle_cores: f32,
    pub stolen_share: f32,
    /// The threads of its own that were ready and had no processor.
    pub waiting_threads: f32,
}

impl CpuUse {
    /// The share of its cores that it could not have had more of.
    pub fn utilization(&self) -> f32 {
        let delay = self.waiting_threads / self.own_cores.max(f32::EPSILON);
        let felt = UNFELT_UTILIZATION_MAX + delay + self.stolen_share;
        let machine = (1.0 - self.idle_cores / self.cores).min(felt);
        machine.max(self.own_cores / self.cores).clamp(0.0, 1.0)
    }

    /// The share of its processors' time that went to the machine's other tasks.
    pub fn others_share(&self) -> f32 {
        let busy_share = 1.0 - (self.idle_cores + self.own_cores) / self.processors;
        (busy_share - self.stolen_share).max(0.0)
    }

    /// With more processors than it may use, other tasks take nothing from it unless they keep it waiting.
    pub fn yields_to_others(&self) -> bool {
        self.processors <= self.cores || self.waiting_threads >= FELT_DELAY_MIN * self.own_cores
    }

    /// As much of its utilization as could be for the node's sake. On a shared machine, that is its own work.
    pub(crate) fn attributable(&self) -> f32 {
        let overhead = if self.processors > self.cores { 1.0 } else { OVERHEAD_MAX };
        self.utilization().min(self.own_cores * overhead / self.cores)
    }
}

/// One machine over some rounds, in shares of its cores.
#[derive(Clone, Copy, Debug, Default)]
pub struct Processor {
    pub utilization: f32,
    /// The part of that which would leave with its tenants.
    pub attributable: f32,
    /// What the profiles of its replicas add up to.
    pub demand: f32,
}

impl Processor {
    fn approach(&mut self, new: Processor, rounds: u32) {
        self.utilization += (new.utilization - self.utilization) / rounds as f32;
        self.attributable += (new.attributable - self.attributable) / rounds as f32;
        self.demand += (new.demand - self.demand) / rounds as f32;
    }
}

/// A machine's utilization is expected to be `base + slope * demand`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Line {
    pub base: f32,
    pub slope: f32,
    /// A narrower gap to another machine may be chance.
    pub error: f32,
}

#[derive(Debug, Default)]
pub struct Processors {
    machines: BTreeMap<NodeId, Processor>,
    latest: BTreeMap<NodeId, Processor>,
    /// As last fitted or learned.
    marginal_share: Option<f32>,
    rounds_since_surge: u32,
}

impl Processors {
    /// Notes what each machine used in a round, while its replicas asked so many cores of it.
    pub fn observe(&mut self, round: &[(NodeId, f32, CpuUse)]) {
        let round = round.iter().filter(|(_, cores, cpu)| (cores + cpu.utilization()).is_finite());
        let demand: f32 = round.clone().map(|(_, cores, cpu)| cores / cpu.cores).sum();
        let usual: f32 = self.latest.values().map(|it| it.demand).sum();
        let is_surge = demand > SURGE_FACTOR * usual + TELLING_SHARE;
        self.rounds_since_surge =
            if is_surge { 0 } else { self.rounds_since_surge.saturating_add(1) };
        for &(node, cores, cpu) in round {
            let (utilization, attributable) = (cpu.utilization(), cpu.attributable());
            let new = Processor { utilization, attributable, demand: cores / cpu.cores };
            let rounds = self.rounds_since_surge.saturating_add(1);
            self.machines.entry(node).or_insert(new).approach(new, rounds.min(LASTING_ROUNDS));
            self.latest.entry(node).or_insert(new).approach(new, rounds.min(LATEST_ROUNDS));
        }
        self.marginal_share = self.fit().or(self.marginal_share);
    }

    /// `None` while the load is growing, and it is not yet known what there is to balance.
    pub fn phase(&self) -> Option<Phase> {
        let is_new = self.rounds_since_surge < NEW_LOAD_ROUNDS.end;
        let is_known =
            self.rounds_since_surge >= NEW_LOAD_ROUNDS.start - u32::from(self.is_peaking());
        is_known.then_some(if is_new { Phase::NewLoad } else { Phase::LastingLoad })
    }

    /// Whether the load grew so much in the last round that earlier ones say nothing of it.
    pub fn has_just_surged(&self) -> bool {
        self.rounds_since_surge == 0
    }

    /// Whether a load that has only just come has nearly filled a machine.
    pub fn is_peaking(&self) -> bool {
        self.rounds_since_surge < NEW_LOAD_ROUNDS.start
            && self.latest.values().any(|it| it.attributable > SURGING_UTILIZATION)
    }

    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.machines.retain(|&node, _| is_member(node));
        self.latest.retain(|&node, _| is_member(node));
    }

    pub fn of(&self, node: NodeId) -> Processor {
        self.machines.get(&node).copied().unwrap_or_default()
    }

    /// Over its last few rounds only.
    pub fn latest_of(&self, node: NodeId) -> Processor {
        self.latest.get(&node).copied().unwrap_or_default()
    }

    /// The marginal cost of load, as a share of its mean cost.
    pub fn marginal_share(&self) -> f32 {
        self.marginal_share.unwrap_or(MARGINAL_SHARE_GUESS)
    }

    /// Notes what became of the machines' utilization when their load grew. The more it grew, the more that counts.
    pub fn learn(&mut self, load_factor: f32, utilization_factor: f32) {
        let (seen, old) = (utilization_factor.log(load_factor), self.marginal_share());
        let share = old + (seen - old) * load_factor.log2().min(1.0);
        self.marginal_share = Some(share.clamp(*MARGINAL_SHARE.start(), *MARGINAL_SHARE.end()));
    }

    /// What a second of this machine's work would take if the machine were full.
    pub fn price(&self, cpu: &CpuUse) -> f32 {
        let used = cpu.attributable();
        let marginal = self.marginal_share();
        (marginal * CORES_CEILING / (CORES_CEILING - (1.0 - marginal) * used)).min(1.0)
    }

    /// A machine that `is_strained` counts by its latest rounds, if those were worse.
    pub fn line(&self, node: NodeId, is_strained: bool) -> Line {
        let error = ROUND_ERROR / (self.rounds_since_surge as f32 + 1.0).sqrt();
        let Some(mean) = self.mean_loaded() else {
            return Line { base: self.of(node).utilization, slope: 1.0, error };
        };
        let slope = self.marginal_share() * mean.attributable / mean.demand;
        let base_of = |it: Processor| it.utilization - slope * it.demand;
        let latest = self.latest.get(&node).filter(|_| is_strained).map(|&it| base_of(it));
        let (own, usual) =
            (latest.into_iter().fold(base_of(self.of(node)), f32::max), base_of(mean));
        // One that has little load has yet to pay the cost of having any.
        let trust = (2.0 * self.of(node).demand / mean.demand).min(1.0);
        Line { base: own.max(usual + (own - usual) * trust), slope, error }
    }

    fn loaded(&self) -> impl Iterator<Item = &Processor> {
        self.machines.values().filter(|it| it.demand >= TELLING_SHARE)
    }

    fn mean_loaded(&self) -> Option<Processor> {
        let count = Some(self.loaded().count() as f32).filter(|&count| count > 0.0)?;
        let mean = |of: fn(&Processor) -> f32| self.loaded().map(of).sum::<f32>() / count;
        let (utilization, attributable) = (mean(|it| it.utilization), mean(|it| it.attributable));
        Some(Processor { utilization, attributable, demand: mean(|it| it.demand) })
    }

    /// By least squares. Once loads are balanced they tell nothing, and the last fit stands.
    fn fit(&self) -> Option<f32> {
        let (mean, count) = (self.mean_loaded()?, self.loaded().count());
        let moment = |of: fn(f32, f32) -> f32| {
            let each =
                |it: &Processor| of(it.demand - mean.demand, it.utilization - mean.utilization);
            self.loaded().map(each).sum::<f32>() / count as f32
        };
        let (xx, xy, yy) = (moment(|x, _| x * x), moment(|x, y| x * y), moment(|_, y| y * y));
        let is_telling = count >= FIT_MACHINES_MIN
            && xx.sqrt() >= FIT_SPREAD_MIN * mean.demand
            && xy > (FIT_EXPLAINED_MIN * xx * yy).sqrt();
        let share = xy / xx * mean.demand / mean.attributable;
        is_telling.then(|| share.clamp(*MARGINAL_SHARE.start(), *MARGINAL_SHARE.end()))
    }
}
