//! Where the leaders of the partitions in use should be now: off nodes that are slow, and spread so
//! that machines are about equally busy. It looks only at the present load, and is asked every round.
//!
//! Each move costs its tenant a pause and its connections. So the largest steps are taken first, and
//! all at once. The cheapest are *transfers*: a large leader goes to a follower, and its connections follow.
//! Copies, to empty nodes too, forwarding and crowds of small moves add to the fleet's work. So a plan that has those is taken
//! only if it relieves some *pressed* node clearly more than transfers alone would.
//!
//! A new load is balanced on principle. After that a node must be near trouble, or it would never settle.
//! One that is nearly full is evened out to half of the gap that would set that off again (hysteresis).
//!
//! A leader whose connections are *pinned* leaves them only while its node is pressed. That node goes
//! on forwarding for it, so it is spared only a part of the work. It keeps its replica, and gets the leader back.

use std::collections::{BTreeMap, BTreeSet};

use rookery_runtime::NodeId;

use crate::Line;

/// A slow node's large leaders go only where they leave this utilization, or less.
const TAKER_UTILIZATION_MAX: f32 = PRESSED_UTILIZATION;
/// A leader that takes less of a machine than this fits anywhere.
const SMALL_UTILIZATION: f32 = 0.01;
/// Added for each leader that is taken, so that those without any load are spread too.
const LEADER_UTILIZATION: f32 = 1e-5;
/// Below this a node is as quick as an idle one, and there is nothing to gain.
const GIVER_UTILIZATION_MIN: f32 = 0.3;
/// A node is pressed above the first. It, or one that is strained, is to get down to the second, and
/// by the third share at least.
pub const PRESSED_UTILIZATION: f32 = 0.9;
const RELIEVED_UTILIZATION: f32 = 0.7;
const RELIEF_SHARE_MIN: f32 = 0.15;
/// One that is both does less than it is asked to, by an unknown amount, and so is to get down to this.
const UNSWAMPED_UTILIZATION: f32 = 0.55;
/// A new load that takes a node above this is expected to strain it.
pub(crate) const SURGING_UTILIZATION: f32 = 0.75;
/// A node that is busier takes nothing for balance.
const FULL_UTILIZATION: f32 = 0.85;
/// Of a leader's work, what stays at a node that has its connections.
pub const FORWARDING_SHARE: f32 = 0.5;
/// A leader goes back to its connections if that leaves their node no busier than this.
const REUNITED_UTILIZATION_MAX: f32 = 0.6;
/// Between two nodes' utilizations, for a leader to go from one to the other.
const GAP_MIN: f32 = 0.1;
const PRESSED_GAP_MIN: f32 = 0.05;
/// Under a load that has lasted, for a node that is not pressed.
const LASTING_GIVER_UTILIZATION_MIN: f32 = 0.62;
const LASTING_GAP_MIN: f32 = 0.15;
/// The busiest node sets what the fleet can carry, so from here on it is evened out as closely as a pressed one.
const NEARLY_FULL_UTILIZATION: f32 = 0.72;
/// A copy costs both nodes processor time for seconds, which a narrower gap does not repay.
const COPY_GAP_MIN: f32 = 0.1;
/// A lighter leader is moved only off a node that is pressed, and only across the wider gap.
const STEP_MIN: f32 = 0.003;
/// A move that copies must gain this many times what a handover would.
const COPY_HANDICAP: f32 = 2.0;
/// A plan with copies or forwarding must leave some pressed node this much less busy than transfers would.
const COSTLY_RELIEF_MIN: f32 = 0.04;
/// A larger partition changes one replica at most: the node that needs the relief sends every copy, and slowly.
const CHEAP_BYTES_MAX: u64 = 4 << 20;
/// In one plan.
const BALANCING_MAX: usize = 96;
const COPIED_BYTES_MAX: u64 = 8 << 30;
const OUTSIDERS_MAX: usize = 3;
/// Leaders go back to a node that has recovered while it is no busier than this above their present one.
const RETURN_TOLERANCE: f32 = 0.03;
/// One in so many goes back each time.
const RETURN_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    NewLoad,
    LastingLoad,
}

#[derive(Clone, Debug)]
pub struct Host {
    pub zone: Option<String>,
    pub condition: Condition,
    /// Its tenants are over the limit, and its own delays are a large part of why.
    pub is_strained: bool,
    pub cores: f32,
    pub line: Line,
    /// What it could take of other nodes' replicas. Zero if it is short of anything but processor.
    pub room_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Sound,
    /// It is empty or being emptied, and takes leaders only from a node that is slow or pressed.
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
    pub stored_bytes: u64,
    pub mobility: Mobility,
    /// The node that led it until that was found slow or failed.
    pub displaced_from: Option<NodeId>,
    /// Where its connections are, if they would not follow it.
    pub pinned_at: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mobility {
    Fixed,
    /// It leaves a slow node, and goes back there, but is not moved for balance.
    Reluctant,
    /// It has lately been moved, and is moved again only off a node that is pressed.
    Resting,
    Free,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Handover {
    /// Its index among those given.
    pub partition: usize,
    pub from: NodeId,
    /// The new leader first. Any of them may first need a replica.
    pub voters: Vec<NodeId>,
    pub motive: Motive,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Motive {
    Evacuate,
    /// With the utilization that the old leader's node had, and how many replicas are made.
    Balance {
        utilization: f32,
        copies: usize,
    },
    Return,
}

impl Led {
    fn returns_to(&self) -> Option<NodeId> {
        self.pinned_at
            .or(self.displaced_from)
            .filter(|node| self.voters.iter().skip(1).any(|it| it == node))
    }
}

/// Without a `phase`, only slow nodes are seen to.
pub fn handovers(
    hosts: &BTreeMap<NodeId, Host>,
    led: &[Led],
    phase: Option<Phase>,
) -> Vec<Handover> {
    let mut planner = Planner::new(hosts, led);
    planner.evacuate();
    if let Some(phase) = phase {
        planner = planner.cheapest_balance(phase);
        planner.return_some();
    }
    planner.handovers
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Means {
    Transfers,
    Any,
}

#[derive(Clone)]
struct Planner<'a> {
    hosts: &'a BTreeMap<NodeId, Host>,
    led: &'a [Led],
    utilization: BTreeMap<NodeId, f32>,
    /// By leader, those that this plan has yet to touch and that have no voter away.
    movable: BTreeMap<NodeId, Vec<usize>>,
    /// Of the partitions in use, each in order of id.
    copysets: BTreeSet<Vec<NodeId>>,
    /// Leaders are on their way back to these, by degrees.
    recovering: BTreeSet<NodeId>,
    /// This plan takes a large leader off each. Their many small ones wait to see whether that was enough.
    lightened: BTreeSet<NodeId>,
    /// What this plan copies to each node.
    taken_bytes: BTreeMap<NodeId, u64>,
    handovers: Vec<Handover>,
}

impl<'a> Planner<'a> {
    fn new(hosts: &'a BTreeMap<NodeId, Host>, led: &'a [Led]) -> Planner<'a> {
        let utilization = hosts.iter().map(|(&node, host)| (node, host.line.base)).collect();
        let (movable, copysets, taken_bytes, handovers) = Default::default();
        let displaced = led.iter().filter(|it| it.displaced_from.is_some());
        let recovering = displaced.filter_map(Led::returns_to).collect();
        let mut planner = Planner {
            hosts,
            led,
            utilization,
            movable,
            copysets,
            recovering,
            lightened: BTreeSet::new(),
            taken_bytes,
            handovers,
        };
        for (partition, Led { voters, mobility, .. }) in led.iter().enumerate() {
            planner.add(partition, voters, 1.0);
            if voters.len() > 1 && voters.iter().all(|node| hosts.contains_key(node)) {
                planner.copysets.insert(copyset(voters));
                let movable = planner.movable.entry(voters[0]).or_default();
                movable.extend((*mobility > Mobility::Fixed).then_some(partition));
            }
        }
        for movable in planner.movable.values_mut() {
            movable.sort_by(|&a, &b| led[b].leader_cores.total_cmp(&led[a].leader_cores));
        }
        planner
    }

    fn evacuate(&mut self) {
        let is_slow = |node: &NodeId| self.hosts[node].condition == Condition::Slow;
        let leaving = self.movable.iter().filter(|it| is_slow(it.0)).flat_map(|it| it.1.clone());
        for partition in Vec::from_iter(leaving) {
            let fits = |&node: &NodeId| {
                self.takes_leaders(node, true)
                    && (self.step(partition, node) <= SMALL_UTILIZATION
                        || self.with(partition, node) <= TAKER_UTILIZATION_MAX)
            };
            let takers = self.led[partition].voters[1..].iter().copied().filter(fits);
            if let Some(to) = least(takers, |&node| self.with(partition, node)) {
                self.make(
                    partition,
                    self.led_by(to, &self.led[partition].voters),
                    Motive::Evacuate,
                );
            }
        }
    }

    fn cheapest_balance(self, phase: Phase) -> Self {
        let pressed = self.utilization.iter().filter_map(|(&node, &utilization)| {
            // Latency would take several rounds to tell.
            let is_surging = phase == Phase::NewLoad && utilization > SURGING_UTILIZATION;
            let is_strained = is_surging || self.hosts[&node].is_strained;
            let aim = match (is_strained, utilization > PRESSED_UTILIZATION) {
                (false, false) => return None,
                (true, true) => UNSWAMPED_UTILIZATION,
                _ => RELIEVED_UTILIZATION.min(utilization * (1.0 - RELIEF_SHARE_MIN)),
            };
            Some((node, aim))
        });
        let aims = BTreeMap::from_iter(pressed);
        let cheap = self.clone().balance(phase, &aims, Means::Transfers);
        let unrelieved = Vec::from_iter(aims.keys().filter(|it| cheap.utilization[it] > aims[it]));
        if unrelieved.is_empty() {
            return cheap;
        }
        let costly = self.balance(phase, &aims, Means::Any);
        let gains = |node| cheap.utilization[node] - costly.utilization[node] >= COSTLY_RELIEF_MIN;
        if unrelieved.into_iter().any(gains) { costly } else { cheap }
    }

    /// `aims` are the utilizations that pressed nodes should get down to.
    fn balance(mut self, phase: Phase, aims: &BTreeMap<NodeId, f32>, means: Means) -> Self {
        for _ in 0..BALANCING_MAX {
            let Some((partition, voters)) = self.next_move(phase, aims, means) else { break };
            let utilization = self.utilization[&self.led[partition].voters[0]];
            let copies = self.newcomers(partition, &voters).count();
            self.make(partition, voters, Motive::Balance { utilization, copies });
        }
        self
    }

    /// The best move of the busiest node that has any.
    fn next_move(
        &self,
        phase: Phase,
        aims: &BTreeMap<NodeId, f32>,
        means: Means,
    ) -> Option<(usize, Vec<NodeId>)> {
        let givers = self.utilization.clone().into_iter();
        let mut givers = Vec::from_iter(givers.filter(|it| it.1 >= GIVER_UTILIZATION_MIN));
        givers.sort_by(|one, other| other.1.total_cmp(&one.1));
        givers.into_iter().find_map(|(giver, utilization)| {
            let aim = aims.get(&giver).copied().filter(|&aim| utilization > aim);
            let narrowest = PRESSED_GAP_MIN.max(self.hosts[&giver].line.error);
            let is_nearly_full = utilization >= NEARLY_FULL_UTILIZATION;
            let gap_min = match (aim, phase) {
                _ if is_nearly_full && self.lightened.contains(&giver) => narrowest / 2.0,
                (Some(_), _) => narrowest,
                (None, _) if is_nearly_full => narrowest,
                (None, Phase::NewLoad) => GAP_MIN,
                (None, _) if utilization >= LASTING_GIVER_UTILIZATION_MIN => LASTING_GAP_MIN,
                (None, _) => return None,
            };
            self.best_move(giver, aim, gap_min, means)
        })
    }

    /// `aim` is the utilization that it should get down to, if it is pressed.
    fn best_move(
        &self,
        giver: NodeId,
        aim: Option<f32>,
        gap_min: f32,
        means: Means,
    ) -> Option<(usize, Vec<NodeId>)> {
        let mobility_min = if aim.is_some() { Mobility::Resting } else { Mobility::Free };
        let partitions = self.movable.get(&giver)?.iter().copied();
        let partitions = partitions.filter(|&it| {
            let Led { mobility, pinned_at, .. } = self.led[it];
            let is_cheap = pinned_at.is_none() && self.step(it, giver) >= STEP_MIN;
            mobility >= mobility_min && (is_cheap || aim.is_some() && means == Means::Any)
        });
        let may_copy =
            means == Means::Any && self.taken_bytes.values().sum::<u64>() < COPIED_BYTES_MAX;
        let outsiders = aim.filter(|_| may_copy).map(|aim| self.by_room(aim)).unwrap_or_default();
        let options = partitions.flat_map(|partition| {
            let voters = &self.led[partition].voters;
            let near = voters[1..].iter().map(|&to| self.led_by(to, voters));
            let far = outsiders.iter().filter(|node| !voters.contains(node));
            let far = far.filter_map(|&to| self.relocated(partition, to, &outsiders));
            Vec::from_iter(near.chain(far.take(OUTSIDERS_MAX)).map(|voters| (partition, voters)))
        });
        let gains = options.filter_map(|(partition, voters)| {
            Some((self.gain(partition, &voters, aim.is_some(), gap_min)?, (partition, voters)))
        });
        least(gains, |(gain, _)| -gain).map(|(_, option)| option)
    }

    /// By how much a move lowers the sum of the squares of all utilizations, if it is worth making.
    fn gain(
        &self,
        partition: usize,
        voters: &[NodeId],
        is_pressed: bool,
        gap_min: f32,
    ) -> Option<f32> {
        let (led, to) = (&self.led[partition], voters[0]);
        let step = self.step(partition, to);
        let gap = self.utilization[&led.voters[0]] - self.utilization[&to];
        let gap_min = match (is_pressed, step >= STEP_MIN) {
            // Between nodes that are both full, a difference is only noise.
            _ if self.utilization[&to] > FULL_UTILIZATION => return None,
            (_, true) => gap_min,
            (true, false) if !self.lightened.contains(&led.voters[0]) => GAP_MIN,
            (_, false) => return None,
        };
        // Forwarding adds to the fleet's work.
        let gap_min = led.pinned_at.map_or(gap_min, |_| gap_min.max(LASTING_GAP_MIN));
        let is_copy = self.newcomers(partition, voters).next().is_some();
        let gap_min = if is_copy { gap_min.max(COPY_GAP_MIN) } else { gap_min };
        // A large leader that only traded its two nodes' places would be sent back by any noise.
        if gap < gap_min.max(1.3 * step)
            || !self.takes_leaders(to, is_pressed)
            || !is_pressed && self.recovering.contains(&to)
        {
            return None;
        }
        let nodes = led.voters.iter().copied().chain(self.newcomers(partition, voters));
        let squares = nodes.map(|node| {
            let change = self.share(led, voters, node) - self.share(led, &led.voters, node);
            self.utilization[&node].powi(2) - (self.utilization[&node] + change).powi(2)
        });
        let moved = if led.pinned_at == Some(led.voters[0]) { 1.0 - FORWARDING_SHARE } else { 1.0 };
        // Squared, since it also costs the tenant a round trip for each statement.
        Some(squares.sum::<f32>() * moved.powi(2) / if is_copy { COPY_HANDICAP } else { 1.0 })
            .filter(|&it| it > 0.0)
    }

    /// The nodes that could take a replica, idlest first. An empty node is called on only when those
    /// in use are nearly at `aim`, so that a little overload does not bring them all back.
    fn by_room(&self, aim: f32) -> Vec<NodeId> {
        let rank = |node: &NodeId| {
            let is_unused = self.hosts[node].condition == Condition::Spare
                && !self.taken_bytes.contains_key(node);
            self.utilization[node].max(if is_unused { aim - PRESSED_GAP_MIN } else { 0.0 })
        };
        let mut nodes = Vec::from_iter(self.hosts.keys().copied());
        nodes.retain(|&node| self.takes_leaders(node, true));
        nodes.sort_by(|one, other| rank(one).total_cmp(&rank(other)));
        nodes
    }

    /// The voters with which an outsider would lead a partition. Best is a set that others have, so
    /// that no node gains a peer. Otherwise it keeps those of its voters that are not too busy.
    fn relocated(&self, partition: usize, to: NodeId, outsiders: &[NodeId]) -> Option<Vec<NodeId>> {
        let Led { voters, stored_bytes, pinned_at, .. } = &self.led[partition];
        let is_easy = |node: &NodeId| self.utilization[node] <= self.with(partition, to) + GAP_MIN;
        let is_sound = |set: &Vec<NodeId>| {
            let has_room = |node| {
                let taken_bytes = self.taken_bytes.get(&node).copied().unwrap_or(0);
                outsiders.contains(&node)
                    && taken_bytes + stored_bytes < self.hosts[&node].room_bytes
            };
            pinned_at.is_none_or(|it| set.contains(&it) || !voters.contains(&it))
                && self.zones(set) >= self.zones(voters)
                && self.newcomers(partition, set).all(has_room)
        };
        let replaced = |set: &[NodeId], leaver, taker| {
            Some(Vec::from_iter(set.iter().map(|&it| if it == leaver { taker } else { it })))
                .filter(|new| !set.contains(&taker) && is_sound(new))
        };
        let options =
            voters.iter().filter_map(|&leaver| Some((leaver, replaced(voters, leaver, to)?)));
        let (_, mut set) = least(options, |(leaver, _)| -self.utilization[leaver])?;
        if *stored_bytes <= CHEAP_BYTES_MAX {
            let known = self.copysets.iter().filter(|it| it.contains(&to) && it.len() == set.len());
            let known = known.filter(|it| it.iter().all(is_easy) && is_sound(it));
            if let Some(known) = least(known, |it| it.iter().map(|it| self.utilization[it]).sum()) {
                return Some(self.led_by(to, known));
            }
            for leaver in Vec::from_iter(set.iter().copied().filter(|it| !is_easy(it))) {
                let mut takers = outsiders.iter().filter(|it| is_easy(it));
                set = takers.find_map(|&taker| replaced(&set, leaver, taker)).unwrap_or(set);
            }
        }
        Some(self.led_by(to, &set))
    }

    fn return_some(&mut self) {
        let displaced = self.movable.values().flatten().filter_map(|&partition| {
            let to = self.led[partition].returns_to();
            Some((partition, to.filter(|&node| self.takes_leaders(node, false))?))
        });
        let displaced = Vec::from_iter(displaced);
        let most = self.handovers.len() + displaced.len().div_ceil(RETURN_DIVISOR);
        for (partition, to) in displaced {
            let Led { voters, pinned_at, displaced_from, mobility, .. } = &self.led[partition];
            let has_given =
                self.handovers.iter().any(|it| it.from == to && it.motive != Motive::Return);
            let was_balanced = displaced_from.is_none() && *mobility == Mobility::Resting;
            let light = match pinned_at {
                _ if has_given => continue,
                Some(_) if was_balanced || self.hosts[&to].is_strained => continue,
                Some(_) => REUNITED_UTILIZATION_MAX,
                None => GIVER_UTILIZATION_MIN,
            };
            // A strained node would give others away for it.
            let tolerance =
                if self.hosts[&to].is_strained { -PRESSED_GAP_MIN } else { RETURN_TOLERANCE };
            let room = (self.utilization[&voters[0]] + tolerance).max(light);
            if self.handovers.len() < most && self.with(partition, to) <= room {
                self.make(partition, self.led_by(to, voters), Motive::Return);
            }
        }
    }

    fn make(&mut self, partition: usize, voters: Vec<NodeId>, motive: Motive) {
        let led = &self.led[partition];
        for node in Vec::from_iter(self.newcomers(partition, &voters)) {
            *self.taken_bytes.entry(node).or_default() += led.stored_bytes;
        }
        self.add(partition, &led.voters, -1.0);
        self.add(partition, &voters, 1.0);
        self.utilization.entry(voters[0]).and_modify(|it| *it += LEADER_UTILIZATION);
        self.movable.entry(led.voters[0]).or_default().retain(|&it| it != partition);
        self.copysets.insert(copyset(&voters));
        self.lightened
            .extend((self.step(partition, voters[0]) >= STEP_MIN).then_some(led.voters[0]));
        self.handovers.push(Handover { partition, from: led.voters[0], voters, motive });
    }

    fn add(&mut self, partition: usize, voters: &[NodeId], times: f32) {
        for &node in voters.iter().filter(|node| self.hosts.contains_key(node)) {
            let share = self.share(&self.led[partition], voters, node);
            self.utilization.entry(node).and_modify(|it| *it += share * times);
        }
        let forwards = |node: &NodeId| *node != voters[0] && self.hosts.contains_key(node);
        if let Some(node) = self.led[partition].pinned_at.filter(forwards) {
            let share = FORWARDING_SHARE * self.step(partition, node);
            self.utilization.entry(node).and_modify(|it| *it += share * times);
        }
    }

    /// The order says who inherits from a leader that fails, and a slow node should be last.
    fn led_by(&self, leader: NodeId, voters: &[NodeId]) -> Vec<NodeId> {
        let mut voters = voters.to_vec();
        voters
            .sort_by_key(|&node| (node != leader, self.hosts[&node].condition == Condition::Slow));
        voters
    }

    fn takes_leaders(&self, node: NodeId, is_urgent: bool) -> bool {
        let condition = self.hosts[&node].condition;
        condition == Condition::Sound || is_urgent && condition == Condition::Spare
    }

    fn newcomers(&self, partition: usize, voters: &[NodeId]) -> impl Iterator<Item = NodeId> {
        voters.iter().copied().filter(move |node| !self.led[partition].voters.contains(node))
    }

    /// Nodes without a zone fail alone.
    fn zones(&self, voters: &[NodeId]) -> usize {
        BTreeSet::from_iter(voters.iter().map(|node| self.hosts[node].zone.as_ref().ok_or(node)))
            .len()
    }

    /// What a partition would take of `node`, if it had these voters.
    fn share(&self, led: &Led, voters: &[NodeId], node: NodeId) -> f32 {
        let cores = match voters.iter().position(|&it| it == node) {
            Some(0) => led.leader_cores + led.replica_cores,
            Some(_) => led.replica_cores,
            None => 0.0,
        };
        cores * self.hosts[&node].line.slope / self.hosts[&node].cores
    }

    /// What leading a partition takes of `node`, beyond following it.
    fn step(&self, partition: usize, node: NodeId) -> f32 {
        self.led[partition].leader_cores * self.hosts[&node].line.slope / self.hosts[&node].cores
    }

    fn with(&self, partition: usize, node: NodeId) -> f32 {
        self.utilization[&node] + self.step(partition, node)
    }
}

fn least<T>(items: impl Iterator<Item = T>, key: impl Fn(&T) -> f32) -> Option<T> {
    items.min_by(|one, other| key(one).total_cmp(&key(other)))
}

fn copyset(voters: &[NodeId]) -> Vec<NodeId> {
    let mut set = voters.to_vec();
    set.sort_unstable();
    set
}
