//! What a tenant's load costs on one machine, counting all that the machine does.
//!
//! Profiles count the time of the node's own process, at the mean speed of the fleet. A machine also
//! runs the kernel's network stack and perhaps a tunnel, may be slower than the others, and may lose
//! time to neighbours. So each is measured as a whole, and that is explained as a *price* for every
//! core that the profiles put on it, and a *background* which would stay if they left. A
//! price is learned only under load, since it is also applied to the busy hours of the past.

use std::collections::BTreeMap;
use std::ops::Range;

use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

/// What each round keeps of the earlier ones.
const MEMORY: f32 = 0.85;
/// The kernel and a tunnel may together make the node's work this many times as dear.
const OVERHEAD_MAX: f32 = 2.5;
/// Between one node's price and the fleet's, either way.
const PRICE_RATIO_MAX: f32 = 2.0;
/// Shares of its cores in tenants' use. Below the first a machine's use says nothing of its price.
const TELLING_SHARE: Range<f32> = 0.03..0.1;
/// A first guess at a price counts for as much as this many cores at the real one.
const GUESS_CORES: f32 = 0.02;
/// Of its cores. A node that loses more is not full but slow, which its peers find out.
const BACKGROUND_SHARE_MAX: f32 = 0.4;
/// Other work fills a machine no further than this, unless the node's threads have to wait for it.
const UNFELT_UTILIZATION_MAX: f32 = 0.5;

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

    /// As much of the machine's work as could be for the node's sake. On a shared one, that is its own.
    fn attributable_cores(&self) -> f32 {
        let overhead = if self.processors > self.cores { 1.0 } else { OVERHEAD_MAX };
        (self.utilization() * self.cores).min(self.own_cores * overhead)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Processor {
    /// The machine's cores that are used for each core of a profile.
    pub price: f32,
    pub background_cores: f32,
}

impl Default for Processor {
    fn default() -> Processor {
        Processor { price: 1.0, background_cores: 0.0 }
    }
}

/// The latest loads of a fleet's machines.
#[derive(Debug, Default)]
pub struct Processors(BTreeMap<NodeId, Measured>);

#[derive(Clone, Copy, Debug, Default)]
struct Measured {
    cores: f32,
    lately: Cores,
    under_load: Cores,
}

#[derive(Clone, Copy, Debug, Default)]
struct Cores {
    profiled: f32,
    used: f32,
}

impl Cores {
    fn approach(&mut self, new: Cores, weight: f32) {
        self.profiled += (new.profiled - self.profiled) * weight;
        self.used += (new.used - self.used) * weight;
    }

    fn price(&self, guess: f32) -> f32 {
        (self.used + GUESS_CORES * guess) / (self.profiled + GUESS_CORES)
    }
}

impl Processors {
    /// Notes what a machine used while its replicas asked `profiled` cores of it.
    pub fn observe(&mut self, node: NodeId, profiled: f32, cpu: CpuUse) {
        let lately = Cores { profiled, used: cpu.utilization() * cpu.cores };
        if !(lately.profiled + lately.used).is_finite() {
            return;
        }
        let measured = self.0.entry(node).or_insert(Measured { lately, ..Measured::default() });
        let Range { start, end } = TELLING_SHARE;
        let trust = ((profiled / cpu.cores - start) / (end - start)).clamp(0.0, 1.0);
        measured.cores = cpu.cores;
        measured.lately.approach(lately, 1.0 - MEMORY);
        let used = cpu.attributable_cores();
        measured.under_load.approach(Cores { profiled, used }, (1.0 - MEMORY) * trust);
    }

    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.0.retain(|&node, _| is_member(node));
    }

    pub fn of(&self, node: NodeId) -> Processor {
        let Measured { cores, lately, under_load } = self.0.get(&node).copied().unwrap_or_default();
        let sum = |of: fn(&Cores) -> f32| self.0.values().map(|it| of(&it.under_load)).sum();
        let fleet = Cores { profiled: sum(|it| it.profiled), used: sum(|it| it.used) };
        let fleet = fleet.price(1.0).clamp(1.0, OVERHEAD_MAX * PRICE_RATIO_MAX);
        let price = under_load.price(fleet).clamp(fleet / PRICE_RATIO_MAX, fleet * PRICE_RATIO_MAX);
        let rest = lately.used - price * lately.profiled;
        Processor { price, background_cores: rest.clamp(0.0, BACKGROUND_SHARE_MAX * cores) }
    }
}
