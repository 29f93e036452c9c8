//! Which leaders to hand over now: off nodes that are slow, and off those that are much busier than
//! their followers. A handover copies nothing, so this is the first remedy, and it looks only at the
//! present load of the partitions that are in use.
//!
//! Each handover costs its tenant a pause and its connections. So balancing takes the few largest
//! steps, and stops well short of even.

use std::collections::BTreeMap;

use rookery_runtime::NodeId;

/// A slow node's large leaders go only where they leave this utilization, or less.
const TAKER_UTILIZATION_MAX: f32 = 0.75;
/// A leader that takes less of a machine than this fits anywhere.
const SMALL_UTILIZATION: f32 = 0.02;
/// Added for each leader that is taken, so that those without any load are spread too.
const LEADER_UTILIZATION: f32 = 1e-5;
/// Below this a node is as quick as an idle one, and there is nothing to gain.
const GIVER_UTILIZATION_MIN: f32 = 0.3;
const GAP_MIN: f32 = 0.12;
const GAIN_MIN: f32 = 0.003;
const BALANCING_MAX: usize = 8;
/// Leaders go back to a node that has recovered while it is no busier than this above their present one.
const RETURN_TOLERANCE: f32 = 0.05;
/// One in so many goes back each time.
const RETURN_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub condition: Condition,
    /// The share of the machine that is used whatever it holds.
    pub background: f32,
    /// The share that each core of a profile takes.
    pub per_core: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Sound,
    /// It takes leaders only from a slow node, since it is being emptied now.
    Spare,
    /// It takes no leaders.
    Suspect,
    Slow,
}

/// A partition that has lately been used.
#[derive(Clone, Debug)]
pub struct Led {
    /// The leader first.
    pub voters: Vec<NodeId>,
    pub leader_cores: f32,
    pub replica_cores: f32,
    pub mobility: Mobility,
    /// The node that led it until that was found slow, or at which its connections are pinned.
    pub displaced_from: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mobility {
    Fixed,
    /// It leaves a slow node, and goes back there, but is not moved for balance.
    Reluctant,
    Free,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Handover {
    /// Its index among those given.
    pub partition: usize,
    pub from: NodeId,
    /// The new leader first.
    pub voters: Vec<NodeId>,
    pub motive: Motive,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Motive {
    Evacuate,
    /// With the utilizations that the two nodes had.
    Balance {
        from: f32,
        to: f32,
    },
    Return,
}

/// Only slow nodes are seen to unless `may_balance`.
pub fn handovers(hosts: &BTreeMap<NodeId, Host>, led: &[Led], may_balance: bool) -> Vec<Handover> {
    let utilization = hosts.iter().map(|(&node, host)| (node, host.background)).collect();
    let mut planner = Planner { hosts, led, utilization, handovers: Vec::new() };
    for Led { voters, leader_cores, replica_cores, .. } in led {
        voters.iter().for_each(|&node| planner.add(node, *replica_cores));
        voters.first().inspect(|&&node| planner.add(node, *leader_cores));
    }
    planner.evacuate();
    if may_balance {
        let most = planner.handovers.len() + BALANCING_MAX;
        while planner.handovers.len() < most && planner.balance_one() {}
        planner.return_some();
    }
    planner.handovers
}

struct Planner<'a> {
    hosts: &'a BTreeMap<NodeId, Host>,
    led: &'a [Led],
    utilization: BTreeMap<NodeId, f32>,
    handovers: Vec<Handover>,
}

impl Planner<'_> {
    fn evacuate(&mut self) {
        let mut leaving = self.movable(Mobility::Reluctant);
        leaving.retain(|&it| self.hosts[&self.led[it].voters[0]].condition == Condition::Slow);
        leaving.sort_by(|&a, &b| self.led[b].leader_cores.total_cmp(&self.led[a].leader_cores));
        for partition in leaving {
            let fits = |&node: &NodeId| {
                matches!(self.hosts[&node].condition, Condition::Sound | Condition::Spare)
                    && (self.cost(partition, node) <= SMALL_UTILIZATION
                        || self.with(partition, node) <= TAKER_UTILIZATION_MAX)
            };
            let takers = self.led[partition].voters[1..].iter().copied().filter(fits);
            let best =
                takers.min_by(|&a, &b| self.with(partition, a).total_cmp(&self.with(partition, b)));
            best.inspect(|&to| self.hand_over(partition, to, Motive::Evacuate));
        }
    }

    /// Makes the handover that most lowers the busier of its two nodes, busiest nodes first.
    fn balance_one(&mut self) -> bool {
        let options = self.movable(Mobility::Free).into_iter().flat_map(|partition| {
            self.led[partition].voters[1..].iter().map(move |&to| (partition, to))
        });
        let options = options.filter_map(|(partition, to)| {
            let leader = self.led[partition].voters[0];
            let (from, gap) =
                (self.utilization[&leader], self.utilization[&leader] - self.utilization[&to]);
            let after = self.with(partition, to).max(from - self.cost(partition, leader));
            let gain = from - after;
            // A large leader that only trades its two nodes' places would be sent back by any noise.
            let is_worth = gain >= GAIN_MIN.max(self.cost(partition, leader) / 3.0);
            let is_due = from >= GIVER_UTILIZATION_MIN && gap >= GAP_MIN;
            (is_due && is_worth && self.hosts[&to].condition == Condition::Sound)
                .then_some((from, gain, partition, to))
        });
        let best = options.max_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let Some((from, _, partition, to)) = best else { return false };
        self.hand_over(partition, to, Motive::Balance { from, to: self.utilization[&to] });
        true
    }

    fn return_some(&mut self) {
        let displaced = self.movable(Mobility::Reluctant).into_iter().filter_map(|partition| {
            let Led { voters, displaced_from, .. } = &self.led[partition];
            let is_sound = |node: &NodeId| self.hosts[node].condition == Condition::Sound;
            Some((partition, displaced_from.filter(|it| voters[1..].contains(it) && is_sound(it))?))
        });
        let displaced = Vec::from_iter(displaced);
        let most = self.handovers.len() + displaced.len().div_ceil(RETURN_DIVISOR);
        for (partition, to) in displaced {
            let from = self.utilization[&self.led[partition].voters[0]];
            let room = (from + RETURN_TOLERANCE).max(GIVER_UTILIZATION_MIN);
            if self.handovers.len() < most && self.with(partition, to) <= room {
                self.hand_over(partition, to, Motive::Return);
            }
        }
    }

    /// Those that this plan has yet to touch, and that have no voter away.
    fn movable(&self, least: Mobility) -> Vec<usize> {
        let is_movable = |&partition: &usize| {
            let Led { voters, mobility, .. } = &self.led[partition];
            *mobility >= least
                && voters.len() > 1
                && voters.iter().all(|node| self.hosts.contains_key(node))
                && self.handovers.iter().all(|it| it.partition != partition)
        };
        (0..self.led.len()).filter(is_movable).collect()
    }

    fn hand_over(&mut self, partition: usize, to: NodeId, motive: Motive) {
        let Led { voters, leader_cores, .. } = &self.led[partition];
        let (from, mut voters) = (voters[0], voters.clone());
        // The order says who inherits from a leader that fails, and a slow node should be last.
        voters.sort_by_key(|&node| (node != to, self.hosts[&node].condition == Condition::Slow));
        self.add(from, -leader_cores);
        self.add(to, *leader_cores);
        self.utilization.entry(to).and_modify(|it| *it += LEADER_UTILIZATION);
        self.handovers.push(Handover { partition, from, voters, motive });
    }

    fn add(&mut self, node: NodeId, cores: f32) {
        self.utilization.entry(node).and_modify(|it| *it += cores * self.hosts[&node].per_core);
    }

    fn cost(&self, partition: usize, node: NodeId) -> f32 {
        self.led[partition].leader_cores * self.hosts[&node].per_core
    }

    fn with(&self, partition: usize, node: NodeId) -> f32 {
        self.utilization[&node] + self.cost(partition, node)
    }
}
