//! A placement that is changed one partition at a time, and its score.
//!
//! The score is the sum of every node's *strain* in each resource, which is nearly nothing up to two fifths of the
//! ceiling and grows with the cube from there. So light nodes are left alone, and full ones are evened out closely.

use std::collections::{BTreeMap, BTreeSet};

use rookery_runtime::NodeId;

use crate::demand::{Activity, Slots};
use crate::{Amounts, FORWARDING, Fleet, Resource};

/// Indexes of nodes: the leader, its heir, and the other follower.
pub type Seats = [usize; 3];

const EASY_FULLNESS: f64 = 0.4;
/// A disk serves as well when it is nearly full, so its strain begins this much later.
const SPACE_ALLOWANCE: f32 = 0.2;
/// What spreads load among nodes that all have room. It is too little to pay for a move.
const EVENNESS: f64 = 0.02;
/// Beyond a ceiling, any move pays.
const EXCESS: f64 = 2.0;
/// Idle leaders are spread as if so many filled a node.
const LEADERS_CEILING: f64 = 1e5;

#[derive(Clone, Copy, Default)]
pub struct Sums {
    activity: Activity,
    stored_bytes: f64,
    replicas: f64,
    leaders: f64,
}

impl Sums {
    /// The most of each resource that is used in any of `slots`.
    pub fn peak(&self, slots: Slots) -> Amounts {
        self.activity.amounts(self.stored_bytes as f32, self.replicas as f32, |it| it.max(slots))
    }

    /// What has been used throughout the last minute.
    pub fn lasting(&self) -> Amounts {
        self.activity.amounts(self.stored_bytes as f32, self.replicas as f32, |it| it.lasting())
    }
}

#[derive(Clone, Default)]
pub struct Bin {
    pub ceilings: Option<Amounts>,
    pub sums: Sums,
    pub partitions: BTreeSet<usize>,
    /// Now and in the coming hours. A burst that is over is no reason to move anything.
    pub fullness: Amounts,
    strain: f64,
    zone: Option<usize>,
}

impl Bin {
    /// In the last spans too.
    pub fn fullness_lately(&self) -> Amounts {
        self.weigh(&self.sums, Slots::All)
    }

    fn weigh(&self, sums: &Sums, slots: Slots) -> Amounts {
        self.ceilings
            .map(|it| sums.peak(slots).zip(it, |used, most| used / most))
            .unwrap_or_default()
    }
}

/// What it would do to give a partition other seats.
pub struct Effect {
    /// By how much the score falls.
    pub gain: f64,
    /// The greatest share of a ceiling that any node is relieved of.
    pub shifted: f32,
    /// Whether a node would be taken past a ceiling, or further past it.
    pub overfills: bool,
}

#[derive(Clone)]
pub struct Board<'a> {
    pub fleet: &'a Fleet,
    pub bins: Vec<Bin>,
    /// `None` for a partition that has not exactly three known voters. Repair sees to those.
    pub seats: Vec<Option<Seats>>,
    pub indexes: BTreeMap<NodeId, usize>,
    /// Where each partition's connections stay.
    pins: Vec<Option<usize>>,
    /// How many partitions have each set of nodes.
    copysets: BTreeMap<Seats, usize>,
    /// The work that each heir would inherit from each leader, by heir.
    legacies: BTreeMap<(usize, usize), Activity>,
}

impl<'a> Board<'a> {
    pub fn new(fleet: &'a Fleet) -> Board<'a> {
        let nodes = || fleet.nodes.iter();
        let indexes = BTreeMap::from_iter(nodes().enumerate().map(|(at, it)| (it.id, at)));
        let bins = nodes().map(|node| Bin {
            ceilings: node.ceilings,
            zone: nodes().position(|it| it.zone.is_some() && it.zone == node.zone),
            ..Bin::default()
        });
        let pins = fleet.partitions.iter().map(|it| indexes.get(&it.pinned_at?).copied()).collect();
        let (seats, (copysets, legacies)) =
            (vec![None; fleet.partitions.len()], Default::default());
        let mut board =
            Board { fleet, bins: bins.collect(), seats, indexes, pins, copysets, legacies };
        for (at, partition) in fleet.partitions.iter().enumerate() {
            let nodes = Vec::from_iter(
                partition.voters.iter().flat_map(|it| board.indexes.get(it)).copied(),
            );
            board.seats[at] = nodes[..].try_into().ok().filter(|_| partition.voters.len() == 3);
            board.enter(at, &nodes, 1.0);
        }
        board
    }

    /// What the whole fleet uses.
    pub fn total(&self) -> Sums {
        let mut total = Sums::default();
        for Sums { activity, stored_bytes, replicas, .. } in self.bins.iter().map(|it| &it.sums) {
            total.activity.add(activity, [1.0; 3]);
            (total.stored_bytes, total.replicas) =
                (total.stored_bytes + stored_bytes, total.replicas + replicas);
        }
        total
    }

    /// How many replicas a node has.
    pub fn held(&self, node: usize) -> usize {
        self.bins[node].partitions.len()
    }

    pub fn pin(&self, partition: usize) -> Option<usize> {
        self.pins[partition]
    }

    /// The node at which a partition's leader would be with its connections.
    pub fn anchor(&self, partition: usize) -> Option<usize> {
        self.pins[partition].filter(|_| !self.fleet.partitions[partition].is_part)
    }

    /// Takes every node to be so many times as busy as it is.
    pub fn suppose_busier(&mut self, factor: f32) {
        for (bin, node) in self.bins.iter_mut().zip(&self.fleet.nodes) {
            bin.ceilings = node.ceilings;
            bin.ceilings.iter_mut().for_each(|it| it[Resource::Processor] /= factor);
            bin.fullness = bin.weigh(&bin.sums, Slots::Coming);
            bin.strain = strain(bin.fullness, bin.sums.leaders);
        }
    }

    /// The connections at `node` are going to be ended, and will then be wherever their leaders are.
    pub fn unpin(&mut self, node: usize) {
        for partition in 0..self.pins.len() {
            if let Some(seats) =
                self.seats[partition].filter(|_| self.pins[partition] == Some(node))
            {
                self.enter(partition, &seats, -1.0);
                self.pins[partition] = None;
                self.enter(partition, &seats, 1.0);
            }
        }
    }

    pub fn copysets(&self) -> Vec<[NodeId; 3]> {
        self.copysets.keys().map(|set| set.map(|node| self.fleet.nodes[node].id)).collect()
    }

    pub fn is_new_copyset(&self, seats: Seats) -> bool {
        !self.copysets.contains_key(&copyset(seats))
    }

    /// Whether `taker` is new to the partition, and leaves it spread over as many zones.
    pub fn may_replace(&self, seats: Seats, leaver: usize, taker: usize) -> bool {
        let crowding = |node: usize| {
            let zone = self.bins[node].zone;
            seats
                .iter()
                .filter(|&&it| it != leaver && zone.is_some() && self.bins[it].zone == zone)
                .count()
        };
        !seats.contains(&taker) && crowding(taker) <= crowding(leaver)
    }

    /// How full `heir` would be at the moment when `leader` has failed, and of what.
    pub fn after_failure(&self, leader: usize, heir: usize) -> (Resource, f32) {
        let (bin, mut sums) = (&self.bins[heir], self.bins[heir].sums);
        self.legacies.get(&(heir, leader)).inspect(|it| sums.activity.add(it, [0.0, 1.0, 1.0]));
        let fullness = bin.weigh(&sums, Slots::All);
        Amounts(Resource::ALL.map(|it| fullness.of(it) * f32::from(it.is_leaders()))).greatest()
    }

    /// The nodes that `heir` would inherit from.
    pub fn testators(&self, heir: usize) -> impl Iterator<Item = usize> {
        self.legacies.range((heir, 0)..(heir + 1, 0)).map(|(&(_, leader), _)| leader)
    }

    /// `nodes` with `leader` first, and then the follower that its failure would leave less full.
    pub fn led_by(
        &self,
        leader: usize,
        mut nodes: Seats,
        may_lead: impl Fn(usize) -> bool,
    ) -> Seats {
        let fullness = |heir| (self.after_failure(leader, heir).1 * 1e6) as i64;
        nodes.sort_by_cached_key(|&node| (node != leader, !may_lead(node), fullness(node)));
        nodes
    }

    /// Nodes must stay within their ceilings in all of `slots`.
    pub fn effect(&self, partition: usize, to: Seats, slots: Slots) -> Effect {
        let from = self.seats[partition].expect("only what is seated is moved");
        let mut effect = Effect { gain: 0.0, shifted: 0.0, overfills: false };
        for node in self.involved(partition, &[from, to].concat()) {
            let (bin, mut sums) = (&self.bins[node], self.bins[node].sums);
            let [old, new] = [from, to].map(|seats| self.part(partition, &seats, node));
            self.add(&mut sums, partition, std::array::from_fn(|it| new[it] - old[it]));
            let fullness = bin.weigh(&sums, Slots::Coming);
            effect.gain += bin.strain - strain(fullness, sums.leaders);
            effect.shifted =
                effect.shifted.max(bin.fullness.zip(fullness, |a, b| a - b).greatest().1);
            let [before, after] = [&bin.sums, &sums].map(|it| bin.weigh(it, slots));
            effect.overfills |= after.zip(before, |new, old| new - old.max(1.0)).greatest().1 > 0.0;
        }
        effect
    }

    pub fn reseat(&mut self, partition: usize, to: Seats) {
        let from = self.seats[partition].replace(to).expect("only what is seated is moved");
        self.enter(partition, &from, -1.0);
        self.enter(partition, &to, 1.0);
    }

    fn involved(&self, partition: usize, voters: &[usize]) -> Vec<usize> {
        let mut nodes = Vec::from_iter(voters.iter().copied().chain(self.pins[partition]));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// How much `node` has of a replica, of the leader's work, and of its cache.
    fn part(&self, partition: usize, voters: &[usize], node: usize) -> [f32; 3] {
        let leads = voters.first() == Some(&node);
        let work = match self.pins[partition].filter(|pin| voters.first() != Some(pin)) {
            Some(pin) if pin == node => FORWARDING.0,
            Some(_) if leads => FORWARDING.1,
            _ => leads.into(),
        };
        [voters.contains(&node).into(), work, leads.into()]
    }

    fn add(&self, sums: &mut Sums, partition: usize, part: [f32; 3]) {
        let demand = &self.fleet.partitions[partition].demand;
        sums.stored_bytes += demand.stored_bytes as f64 * f64::from(part[0]);
        sums.replicas += f64::from(part[0]);
        sums.leaders += f64::from(part[2]);
        demand.activity.iter().for_each(|it| sums.activity.add(it, part));
    }

    /// `sign` is one to put a partition on these nodes, and minus one to take it off.
    fn enter(&mut self, partition: usize, voters: &[usize], sign: f32) {
        for node in self.involved(partition, voters) {
            let mut sums = self.bins[node].sums;
            self.add(&mut sums, partition, self.part(partition, voters, node).map(|it| it * sign));
            let bin = &mut self.bins[node];
            (bin.sums, bin.fullness) = (sums, bin.weigh(&sums, Slots::Coming));
            bin.strain = strain(bin.fullness, sums.leaders);
            match sign > 0.0 && voters.contains(&node) {
                true => bin.partitions.insert(partition),
                false => bin.partitions.remove(&partition),
            };
        }
        let Ok(seats) = Seats::try_from(voters) else { return };
        if let Some(activity) = &self.fleet.partitions[partition].demand.activity {
            let more_work = 1.0 - self.part(partition, voters, seats[1])[1];
            let legacy = self.legacies.entry((seats[1], seats[0])).or_default();
            legacy.add(activity, [0.0, sign * more_work, sign]);
        }
        let count = self.copysets.entry(copyset(seats)).or_default();
        *count = count.wrapping_add_signed(sign as isize);
        if *count == 0 {
            self.copysets.remove(&copyset(seats));
        }
    }
}

fn strain(fullness: Amounts, leaders: f64) -> f64 {
    let each = Resource::ALL.into_iter().map(|resource| {
        let share = f64::from(fullness.of(resource));
        let (bounded, felt) = (share.min(2.0), f64::from(felt(resource, share as f32).min(2.0)));
        EVENNESS * bounded.powi(2)
            + (felt - EASY_FULLNESS).max(0.0).powi(3)
            + EXCESS * (share - 1.0).max(0.0)
    });
    each.sum::<f64>() + EVENNESS * (leaders / LEADERS_CEILING).powi(2)
}

fn felt(resource: Resource, share: f32) -> f32 {
    if resource == Resource::Storage { share - SPACE_ALLOWANCE } else { share }
}

/// The resource of which a little less would lower a node's strain most, and by how much for each share.
pub fn pressure(fullness: Amounts) -> (Resource, f32) {
    let slope = |resource| {
        let share = fullness.of(resource);
        let cubic = 3.0 * (felt(resource, share) - EASY_FULLNESS as f32).max(0.0).powi(2);
        cubic + if share > 1.0 { EXCESS as f32 } else { 0.0 }
    };
    Amounts(Resource::ALL.map(slope)).greatest()
}

fn copyset(mut seats: Seats) -> Seats {
    seats.sort_unstable();
    seats
}
