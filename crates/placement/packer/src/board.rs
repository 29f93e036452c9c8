//! A placement that is being changed one partition at a time, and the rules for each change.

use std::collections::BTreeMap;

use rookery_runtime::NodeId;

use crate::bin::{Bin, Role};
use crate::{Amounts, Fleet, Partition, Reason};

/// Indexes of nodes: the leader, its heir, and the other follower.
pub type Seats = [usize; 3];

/// The first keeps everyone's seat, and the second keeps the leader's.
const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
/// Of the nodes that could take a replica, so many are compared.
const CHOICES_MAX: usize = 8;

#[derive(Clone)]
pub struct WorkingPlacement<'a> {
    pub fleet: &'a Fleet,
    pub bins: Vec<Bin>,
    /// `None` for a partition that has not exactly three known voters. Repair sees to those.
    pub seats: Vec<Option<Seats>>,
    pub reasons: BTreeMap<usize, Reason>,
    /// Whether a leader must stay with the connections that are pinned at its node.
    pub keeps_pins: bool,
    zones: Vec<Option<usize>>,
    /// How many partitions have each set of nodes.
    copysets: BTreeMap<Seats, usize>,
}

impl<'a> WorkingPlacement<'a> {
    pub fn new(fleet: &'a Fleet) -> WorkingPlacement<'a> {
        let nodes = || fleet.nodes.iter();
        let indexes: BTreeMap<_, _> = nodes().enumerate().map(|(at, it)| (it.id, at)).collect();
        let zone_of =
            |zone: &Option<String>| nodes().position(|it| it.zone.is_some() && it.zone == *zone);
        let mut board = WorkingPlacement {
            fleet,
            bins: fleet.ceilings().into_iter().map(Bin::new).collect(),
            seats: vec![None; fleet.partitions.len()],
            reasons: BTreeMap::new(),
            keeps_pins: true,
            zones: nodes().map(|node| zone_of(&node.zone)).collect(),
            copysets: BTreeMap::new(),
        };
        for (partition, Partition { voters, demand, .. }) in fleet.partitions.iter().enumerate() {
            let nodes: Vec<usize> = voters.iter().flat_map(|it| indexes.get(it)).copied().collect();
            match nodes[..].try_into() {
                Ok(seats) if voters.len() == 3 => board.seat(partition, seats),
                _ => {
                    let roles = [Role::Leader].into_iter().chain(std::iter::repeat(Role::Follower));
                    for (node, role) in nodes.into_iter().zip(roles) {
                        board.bins[node].add(partition, demand, role);
                    }
                }
            }
        }
        board
    }

    pub fn is_open(&self, node: usize) -> bool {
        self.bins[node].ceilings.is_some()
    }

    pub fn is_in_use(&self, node: usize) -> bool {
        !self.bins[node].partitions.is_empty()
    }

    /// With a node away, the others' load is not what it will be.
    pub fn is_whole(&self) -> bool {
        (0..self.bins.len()).all(|node| self.is_open(node) || !self.is_in_use(node))
    }

    /// Its seats, unless it must stay as it is.
    pub fn movable(&self, partition: usize) -> Option<Seats> {
        let is_movable = self.fleet.partitions[partition].is_movable();
        let is_whole = |seats: &Seats| seats.iter().all(|&node| self.is_open(node));
        self.seats[partition].filter(|seats| is_movable && is_whole(seats))
    }

    /// What `amounts` are of an open node's ceilings.
    pub fn share(&self, node: usize, amounts: Amounts) -> Amounts {
        let ceilings = self.bins[node].ceilings.expect("the node is open");
        amounts.zip(ceilings, |amount, ceiling| amount / ceiling)
    }

    pub fn copysets(&self) -> Vec<[NodeId; 3]> {
        self.copysets.keys().map(|set| set.map(|node| self.fleet.nodes[node].id)).collect()
    }

    /// Gives a partition the seats that `choose` finds for it, if any. `choose` sees the board
    /// without it, and how full each of its nodes was with it.
    pub fn reseat(
        &mut self,
        partition: usize,
        choose: impl FnOnce(&WorkingPlacement<'a>, Lifted) -> Option<Seats>,
    ) -> bool {
        let seats = self.seats[partition].expect("only what is seated is moved");
        let fullness = seats.map(|node| self.bins[node].fullness().greatest().1);
        self.unseat(partition, seats);
        let chosen = choose(self, Lifted { partition, seats, fullness });
        self.seat(partition, chosen.unwrap_or(seats));
        chosen.is_some()
    }

    /// The best way to do without `leaver`, among `takers`, that fills no node past `limit`.
    ///
    /// A set of nodes that other partitions already have comes first, since each new one is one more
    /// way for three failures to lose data. Then comes the node that ends up least full.
    pub fn replace(
        &self,
        lifted: &Lifted,
        leaver: usize,
        takers: &[usize],
        limit: f32,
    ) -> Option<Seats> {
        let demand = &self.fleet.partitions[lifted.partition].demand;
        let with = |taker| lifted.seats.map(|node| if node == leaver { taker } else { node });
        let mut options: Vec<_> = (takers.iter().copied())
            .filter(|&taker| self.may_replace(lifted.seats, leaver, taker))
            .map(|taker| (taker, self.bins[taker].fullness().greatest().1))
            .filter(|&(_, fullness)| fullness < limit)
            .map(|(taker, fullness)| (self.is_new_copyset(with(taker)), fullness, taker))
            .collect();
        options.sort_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
        options.chunk_by(|one, other| one.0 == other.0).find_map(|options| {
            let fitting = options.iter().filter_map(|&(_, _, taker)| {
                let fullness = self.bins[taker].fullness_with(demand, Role::Follower).greatest().1;
                let seats =
                    (fullness <= limit).then(|| self.arrange(lifted, with(taker), limit))?;
                Some((fullness, seats?))
            });
            let best = fitting.take(CHOICES_MAX).min_by(|one, other| one.0.total_cmp(&other.0));
            best.map(|(_, seats)| seats)
        })
    }

    /// Whether `taker` is new to the partition, and leaves it spread over as many zones.
    pub fn may_replace(&self, seats: Seats, leaver: usize, taker: usize) -> bool {
        let crowding = |node: usize| {
            let shares_zone =
                |other| self.zones[node].is_some() && self.zones[other] == self.zones[node];
            seats.iter().filter(|&&other| other != leaver && shares_zone(other)).count()
        };
        !seats.contains(&taker) && crowding(taker) <= crowding(leaver)
    }

    /// The order of `nodes` that fits, and changes least.
    fn arrange(&self, lifted: &Lifted, nodes: Seats, limit: f32) -> Option<Seats> {
        orders(nodes).find(|&seats| self.fits(lifted, seats, limit))
    }

    /// Whether each node would be within `limit`, or at least no fuller than it was.
    pub fn fits(&self, lifted: &Lifted, seats: Seats, limit: f32) -> bool {
        let Partition { demand, pinned_at, .. } = &self.fleet.partitions[lifted.partition];
        let is_pinned = *pinned_at == Some(self.fleet.nodes[lifted.seats[0]].id);
        if self.keeps_pins && is_pinned && seats[0] != lifted.seats[0] {
            return false;
        }
        self.roles(seats).into_iter().all(|(node, role)| {
            let before =
                lifted.seats.iter().position(|&it| it == node).map(|it| lifted.fullness[it]);
            let allowed = before.map_or(limit, |before| limit.max(before * ROUNDING));
            self.bins[node].fullness_with(demand, role).greatest().1 <= allowed
        })
    }

    pub fn is_new_copyset(&self, seats: Seats) -> bool {
        !self.copysets.contains_key(&copyset(seats))
    }

    pub fn roles(&self, [leader, heir, third]: Seats) -> [(usize, Role); 3] {
        // With a voter away, a second failure stops the partition, and nobody inherits anything.
        let inherits = [leader, heir, third].iter().all(|&node| self.is_open(node));
        let role = if inherits { Role::HeirTo(leader) } else { Role::Follower };
        [(leader, Role::Leader), (heir, role), (third, Role::Follower)]
    }

    fn seat(&mut self, partition: usize, seats: Seats) {
        for (node, role) in self.roles(seats) {
            self.bins[node].add(partition, &self.fleet.partitions[partition].demand, role);
        }
        *self.copysets.entry(copyset(seats)).or_default() += 1;
        self.seats[partition] = Some(seats);
    }

    fn unseat(&mut self, partition: usize, seats: Seats) {
        for (node, role) in self.roles(seats) {
            self.bins[node].remove(partition, &self.fleet.partitions[partition].demand, role);
        }
        let count = self.copysets.get_mut(&copyset(seats)).expect("it was seated");
        *count -= 1;
        if *count == 0 {
            self.copysets.remove(&copyset(seats));
        }
    }
}

/// Taking a load off a sum and putting it back need not give quite the same sum.
pub const ROUNDING: f32 = 1.000_01;

/// A partition that is off the board while a place is found for it.
pub struct Lifted {
    pub partition: usize,
    pub seats: Seats,
    fullness: [f32; 3],
}

pub fn orders(nodes: Seats) -> impl Iterator<Item = Seats> {
    ORDERS.into_iter().map(move |order| order.map(|seat| nodes[seat]))
}

fn copyset(mut seats: Seats) -> Seats {
    seats.sort_unstable();
    seats
}
