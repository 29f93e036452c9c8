//! What work costs on a node that is full.
//!
//! Only statements are timed. The gateway, the network, consensus and the store work for all tenants at once, so
//! their part is *counted*: so much for a transaction, an entry, a row and a byte, times one factor for the fleet.
//! That factor is fitted to the time of the nodes' own processes, and mostly to their busiest rounds.
//!
//! A node's use is far from proportional to its load: the first thousand transactions a second wake a thread and send
//! a packet each, and later ones share those. So its time is discounted along the tangent, to what it would be if the
//! node were full. A tangent lies above a concave curve, so that errs toward more nodes.

use serde::{Deserialize, Serialize};

use crate::{Load, processor_knee};

const TRANSACTION_SECONDS: f32 = 120e-6;
/// A transaction of many statements has the gateway do more too.
const UNTIMED_PER_TIMED: f32 = 0.5;
const ENTRY_SECONDS: f32 = 40e-6;
const ROW_SECONDS: f32 = 3e-6;
const BYTE_SECONDS: f32 = 5e-9;
const FACTOR: std::ops::RangeInclusive<f32> = 0.05..=4.0;
/// The marginal cost of load, as a share of its mean cost. Nodes have shown 0.4 to 0.6.
const MARGINAL_SHARE: f32 = 0.6;
/// How far one round that is as busy as any takes the factor toward its own.
const GAIN: f32 = 0.2;
/// The same for one that is busier than any by this factor, of which the earlier ones said little.
const SURPRISE: (f32, f32) = (1.5, 0.6);
/// The busiest round is forgotten by half in about an hour.
const BUSIEST_MEMORY: f32 = 0.9996;
/// A round in which less of a node's cores is counted says little but what an idle node costs.
const TELLING_SHARE: f32 = 0.05;

/// Of the work of leading, what a node that forwards for the leader has, and what the leader then has.
pub const FORWARDING: (f32, f32) = (0.7, 0.8);

/// The kernel and a tunnel may together make the node's work this many times as dear.
pub(crate) const OVERHEAD_MAX: f32 = 2.5;
/// Other work fills a machine no further than this, unless the node's threads have to wait for it.
const UNFELT_UTILIZATION_MAX: f32 = 0.5;
/// Of the time that its threads run, they wait this much even on a machine that has room.
const FELT_DELAY_MIN: f32 = 0.25;
const FELT_WAITING_MIN: f32 = 0.05;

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

    /// Other tasks take nothing from it unless they keep it waiting. They may have a lower priority, or processors to spare.
    pub fn yields_to_others(&self) -> bool {
        let delay = if self.processors <= self.cores { 0.0 } else { FELT_DELAY_MIN };
        self.waiting_threads >= FELT_WAITING_MIN.max(delay * self.own_cores)
    }

    /// As much of its utilization as could be for the node's sake. On a shared machine, that is its own work.
    pub(crate) fn attributable(&self) -> f32 {
        let overhead = if self.processors > self.cores { 1.0 } else { OVERHEAD_MAX };
        self.utilization().min(self.own_cores * overhead / self.cores)
    }
}

/// What one node did in a round, in cores.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The time of the statements that it ran.
    pub timed: f32,
    /// See [`Prices::counted`].
    pub counted: f32,
}

#[derive(Debug)]
pub struct Prices {
    factor: f32,
    /// The greatest share of the nodes' cores that has lately been counted.
    busiest: f32,
}

impl Default for Prices {
    fn default() -> Prices {
        Prices { factor: 1.0, busiest: TELLING_SHARE }
    }
}

impl Prices {
    /// The untimed cores of a leader and of each replica, before the factor. `load` has only the timed ones.
    pub fn counted(load: &Load) -> (f32, f32) {
        let leader =
            load.transactions * TRANSACTION_SECONDS + load.leader_cores * UNTIMED_PER_TIMED;
        let replica = load.commits * ENTRY_SECONDS
            + load.rows_written * ROW_SECONDS
            + load.log_bytes * BYTE_SECONDS;
        (leader, replica)
    }

    /// Adds the untimed cores to `load`.
    pub fn price(&self, load: Load) -> Load {
        let (leader, replica) = Prices::counted(&load);
        let leader_cores = load.leader_cores + self.factor * leader;
        Load { leader_cores, replica_cores: self.factor * replica, ..load }
    }

    pub fn cores(&self, work: Work) -> f32 {
        work.timed + self.factor * work.counted
    }

    /// Takes one round of the nodes that did nothing else, such as an import or a copy.
    pub fn observe(&mut self, nodes: impl Iterator<Item = (Work, CpuUse)>) {
        let (mut products, mut squares, mut cubes) = (0.0, 0.0, 0.0);
        for (work, cpu) in nodes {
            let (used, counted) = (cpu.own_cores / cpu.cores, work.counted / cpu.cores);
            let knee = processor_knee(cpu.cores);
            let fixed = (1.0 - MARGINAL_SHARE) * used.min(knee);
            let when_full = used * MARGINAL_SHARE * knee / (knee - fixed);
            products += counted * (when_full - work.timed / cpu.cores);
            (squares, cubes) = (squares + counted.powi(2), cubes + counted.powi(3));
        }
        let (fitted, share) = (products / squares, cubes / squares);
        if fitted.is_finite() && share.is_finite() {
            let gain = if share > SURPRISE.0 * self.busiest { SURPRISE.1 } else { GAIN };
            // A backlog that drains is quicker than any steady load, so one round is not believed in full.
            self.busiest =
                TELLING_SHARE.max(share.min(1.2 * self.busiest).max(self.busiest * BUSIEST_MEMORY));
            let step = fitted.clamp(self.factor / 2.0, self.factor * 2.0) - self.factor;
            let weight = (share / self.busiest).min(1.0).powi(4);
            self.factor =
                (self.factor + gain * weight * step).clamp(*FACTOR.start(), *FACTOR.end());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_real_load_is_priced_within_a_tenth_after_three_rounds() {
        let work = Work { timed: 0.3, counted: 1.2 };
        let (mut prices, cpu) =
            (Prices::default(), CpuUse { cores: 2.0, own_cores: 1.1, ..CpuUse::default() });
        let mut round = || {
            prices.observe([(work, cpu)].into_iter());
            prices.cores(work)
        };
        let priced = Vec::from_iter((0..50).map(|_| round()));
        assert!(priced[2] < 1.1 * priced[49], "{priced:?}");
    }
}
