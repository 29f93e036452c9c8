//! What a tenant's load costs on one machine, counting all that the machine does.
//!
//! Profiles count the time of the node's own process, at the mean speed of the fleet. A machine also
//! runs the kernel's network stack and perhaps a tunnel, may be slower than the others, and may lose
//! time to neighbours. So each is measured as a whole, and that is explained as a *price* for every
//! core that the profiles put on it, and a *background* which would stay if they left.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rookery_runtime::NodeId;
use serde::{Deserialize, Serialize};

/// What each round keeps of the earlier ones.
const MEMORY: f32 = 0.85;
const FLEET_PRICE: RangeInclusive<f32> = 1.0..=3.0;
/// Between one node's price and the fleet's, either way.
const PRICE_RATIO_MAX: f32 = 2.0;
/// With this share of its cores in tenants' use, a node's own price counts as much as the fleet's.
const TELLING_SHARE: f32 = 0.05;
/// Of its cores. A node that loses more is not full but slow, which its peers find out.
const BACKGROUND_SHARE_MAX: f32 = 0.4;
/// Other work fills a machine no further than this, unless the node's threads have to wait for it.
const UNFELT_UTILIZATION_MAX: f32 = 0.5;

/// Means over some seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CpuUse {
    /// What the node may use: its `--cores`, or its cgroup's limit if that is less.
    pub cores: f32,
    pub own_cores: f32,
    /// Of all the processors that it may run on, which on a shared machine are more than `cores`.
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

#[derive(Clone, Copy, Debug)]
struct Measured {
    cores: f32,
    profiled_cores: f32,
    used_cores: f32,
}

impl Processors {
    /// Notes what a machine used while its replicas asked `profiled_cores` of it.
    pub fn observe(&mut self, node: NodeId, profiled_cores: f32, cpu: CpuUse) {
        let (cores, used_cores) = (cpu.cores, cpu.utilization() * cpu.cores);
        if !(profiled_cores + used_cores).is_finite() {
            return;
        }
        let new = Measured { cores, profiled_cores, used_cores };
        let old = *self.0.get(&node).unwrap_or(&new);
        let blend = |old: f32, new: f32| old * MEMORY + new * (1.0 - MEMORY);
        let profiled_cores = blend(old.profiled_cores, profiled_cores);
        let used_cores = blend(old.used_cores, used_cores);
        self.0.insert(node, Measured { cores, profiled_cores, used_cores });
    }

    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.0.retain(|&node, _| is_member(node));
    }

    pub fn of(&self, node: NodeId) -> Processor {
        let Some(&Measured { cores, profiled_cores, used_cores }) = self.0.get(&node) else {
            return Processor::default();
        };
        let fleet = self.fleet_price();
        let telling_cores = TELLING_SHARE * cores;
        let price = (used_cores + telling_cores) / (profiled_cores + telling_cores / fleet);
        let price = price.clamp(fleet / PRICE_RATIO_MAX, fleet * PRICE_RATIO_MAX);
        // An idle machine's use says nothing of what tenants would cost there.
        let trust = (profiled_cores / telling_cores).min(1.0);
        let price = fleet + (price - fleet) * trust;
        let rest = used_cores - price * profiled_cores;
        Processor { price, background_cores: rest.clamp(0.0, BACKGROUND_SHARE_MAX * cores) }
    }

    fn fleet_price(&self) -> f32 {
        // Weighted by load, so that what idle machines use is not put down to the tenants of others.
        let sum = |of: fn(&Measured) -> f32| {
            self.0.values().map(|it| of(it) * it.profiled_cores).sum::<f32>()
        };
        let price = sum(|it| it.used_cores) / sum(|it| it.profiled_cores).max(f32::EPSILON);
        price.clamp(*FLEET_PRICE.start(), *FLEET_PRICE.end())
    }
}
