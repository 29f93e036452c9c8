//! Which moves to make. Each must lower the score by more than its *fee*, unless a node is slow or being emptied.
//!
//! A fee is in proportion to the load that is disturbed, so it sets how far apart two nodes must be, and that is the
//! hysteresis. A handover's is the least: it pays from about 70% of a ceiling, and across five points at the ceiling.
//! A copy's is higher, and the more so the longer it takes. So leaders follow the load of the moment, and large replicas
//! move only for a peak. To leave connections behind costs most, and relieves least.

use std::collections::BTreeMap;

use crate::board::{Board, Seats, pressure};
use crate::demand::Slots;
use crate::{Condition, Mobility, Move, Reason, Resource, Stay};

const HANDOVER_FEE: f32 = 0.25;
const COPY_FEE: f32 = 0.35;
/// For each time that a copy's seconds grow by a factor of e.
const COPY_TIME_FEE: f32 = 0.05;
pub const COPY_BYTES_PER_SECOND: f32 = 50e6;
/// Each statement then takes another round trip.
const FORWARDING_FEE: f32 = 0.6;
/// For any move, so that a crowd of tiny tenants is stirred only in need.
const FIXED_FEE: f64 = 4e-4;
/// Each further set of nodes is one more way for three failures to lose data.
const COPYSET_FEE: f64 = 1e-4;
/// A larger partition gets one new replica at a time, since its leader waits for all of them.
const SMALL_BYTES_MAX: u64 = 4 << 20;
/// Of the nodes that could take a replica, so many are compared that make no new set, and so many that do.
const TAKERS_MAX: usize = 4;
const RELIEFS_MAX: usize = 256;
/// A leader goes back where it belongs if it leaves that node no fuller than this, or than the one it is on.
const RETURN_FULLNESS_MAX: f32 = 0.7;
/// One in so many goes back in one plan.
const RETURN_DIVISOR: usize = 4;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Means {
    Handovers,
    Copies,
    Forwarding,
}

#[derive(Clone)]
pub struct Search<'a> {
    pub board: Board<'a>,
    /// The nodes that are given replicas and leaders.
    pub takers: Vec<bool>,
    /// For each partition that has been moved: its turn, where it was, and why.
    moved: BTreeMap<usize, (usize, Seats, Reason)>,
}

impl<'a> Search<'a> {
    pub fn new(board: Board<'a>, takers: Vec<bool>) -> Search<'a> {
        Search { board, takers, moved: BTreeMap::new() }
    }

    pub fn moves(&self) -> Vec<Move> {
        let mut moved = Vec::from_iter(&self.moved);
        moved.sort_by_key(|(_, it)| it.0);
        let moves = moved.into_iter().filter_map(|(&partition, &(_, from, reason))| {
            let to = self.board.seats[partition].filter(|&to| to != from)?;
            let voters = to.map(|node| self.board.fleet.nodes[node].id).to_vec();
            Some(Move { partition, voters, copies: copies(from, to), reason })
        });
        moves.collect()
    }

    /// Takes the leaders that are in use off slow nodes. Those hand idle ones over by themselves (R8).
    pub fn evacuate(&mut self) {
        let fleet = self.board.fleet;
        for node in
            (0..fleet.nodes.len()).filter(|&it| fleet.nodes[it].condition == Condition::Slow)
        {
            for (partition, seats) in self.heaviest_on(node, Resource::Processor) {
                let it = &fleet.partitions[partition];
                let may_go =
                    matches!(it.mobility, Mobility::Yielding | Mobility::Resting | Mobility::Free);
                if seats[0] == node && may_go && it.demand.is_in_use() {
                    let best = self.best(partition, self.handovers(seats), Slots::Coming, |_| 0.0);
                    best.inspect(|it| {
                        self.make(partition, it.0, Reason::Evacuate(fleet.nodes[node].id))
                    });
                }
            }
        }
    }

    /// The node under the most pressure gives next, its heaviest partitions first, by the cheapest means first.
    pub fn relieve(&mut self) {
        let (nodes, most) = (0..self.takers.len(), self.moved.len() + RELIEFS_MAX);
        let before = Vec::from_iter(self.board.bins.iter().map(|it| it.fullness));
        for means in [Means::Handovers, Means::Copies, Means::Forwarding] {
            let pressed = nodes.clone().filter(|&it| self.pressure(it).1 > HANDOVER_FEE);
            let queue = |it| (it, self.heaviest_on(it, self.pressure(it).0).into_iter());
            let mut queues = Vec::from_iter(pressed.map(queue));
            while self.moved.len() < most {
                queues.retain(|(node, queue)| queue.len() > 0 && self.may_give(*node));
                let order = |it: &usize| self.pressure(*it).1;
                let next = queues.iter_mut().max_by(|a, b| order(&a.0).total_cmp(&order(&b.0)));
                let Some((node, Some((partition, _)))) = next.map(|it| (it.0, it.1.next())) else {
                    break;
                };
                let (id, resource) = (self.board.fleet.nodes[node].id, self.pressure(node).0);
                if let Some(to) = self.relief(partition, node, means) {
                    let share = before[node].of(resource);
                    self.make(partition, to, Reason::Relieve { node: id, resource, share });
                }
            }
        }
    }

    /// Whether any node has so much less pressure that the least fee could be paid.
    fn may_give(&self, node: usize) -> bool {
        let (resource, own) = self.pressure(node);
        let mut takers = (0..self.takers.len()).filter(|&it| self.takers[it]);
        takers.any(|taker| {
            let mut only = crate::Amounts::default();
            only[resource] = self.board.bins[taker].fullness.of(resource);
            only[resource] < 1.0 && own - pressure(only).1 > HANDOVER_FEE
        })
    }

    fn relief(&self, partition: usize, giver: usize, means: Means) -> Option<Seats> {
        let (it, seats) = (&self.board.fleet.partitions[partition], self.board.seats[partition]?);
        let (resource, _) = self.pressure(giver);
        let is_urgent = self.board.bins[giver].fullness.of(resource) > 1.0;
        let is_whole = seats.iter().all(|&node| self.board.bins[node].ceilings.is_some());
        let may_move = match it.mobility {
            _ if self.moved.contains_key(&partition) => it.demand.stored_bytes <= SMALL_BYTES_MAX,
            Mobility::Free => is_whole || is_urgent,
            Mobility::Resting => is_urgent,
            _ => false,
        };
        let is_pinned = self.board.pin(partition) == Some(seats[0]);
        if !may_move || !seats.contains(&giver) || means == Means::Forwarding && !is_pinned {
            return None;
        }
        let mut options = if seats[0] == giver { self.handovers(seats) } else { Vec::new() };
        // While a voter is away, repair has the say over the members.
        if means >= Means::Copies && is_whole {
            options.extend(self.replacements(seats, giver, resource));
        }
        options.retain(|to| !is_pinned || (to[0] != seats[0]) == (means == Means::Forwarding));
        let seconds = it.demand.stored_bytes as f32 / COPY_BYTES_PER_SECOND;
        let fee = |to: Seats| {
            let fee = match copies(seats, to) {
                0 => HANDOVER_FEE,
                _ => COPY_FEE + COPY_TIME_FEE * seconds.ln_1p(),
            };
            fee + if means == Means::Forwarding { FORWARDING_FEE } else { 0.0 }
        };
        let (to, profit) = self.best(partition, options, Slots::Coming, fee)?;
        let is_crowd = is_urgent && matches!(resource, Resource::Storage | Resource::Replicas);
        (profit > FIXED_FEE || is_crowd && copies(seats, to) > 0).then_some(to)
    }

    /// Sends some leaders back to their connections, or to the nodes that are meant to lead them.
    pub fn return_some(&mut self) {
        let fleet = self.board.fleet;
        let astray = fleet.partitions.iter().enumerate().filter_map(|(partition, it)| {
            let meant = it.displaced_from.and_then(|node| self.board.indexes.get(&node)).copied();
            let (home, seats) =
                (self.board.pin(partition).or(meant)?, self.board.seats[partition]?);
            let may_go = match it.mobility {
                Mobility::Yielding | Mobility::Resting => meant.is_some(),
                mobility => mobility == Mobility::Free,
            };
            let is_due = may_go && seats[0] != home && self.may_lead(home) && it.demand.is_in_use();
            (is_due && !self.moved.contains_key(&partition)).then_some((partition, seats, home))
        });
        let astray = Vec::from_iter(astray);
        let most = self.moved.len() + astray.len().div_ceil(RETURN_DIVISOR);
        for (partition, seats, home) in astray {
            let demand = &fleet.partitions[partition].demand;
            let with_home = |leaver| seats.map(|it| if it == leaver { home } else { it });
            let is_small = demand.stored_bytes <= SMALL_BYTES_MAX;
            let leaver =
                seats.into_iter().find(|&it| is_small && self.board.may_replace(seats, it, home));
            let Some(nodes) = leaver.map(with_home).or(seats.contains(&home).then_some(seats))
            else {
                continue;
            };
            let to = self.board.led_by(home, nodes, |it| self.may_lead(it));
            let processor =
                |board: &Board, node: usize| board.bins[node].fullness.of(Resource::Processor);
            let is_whole = seats.iter().all(|&node| self.board.bins[node].ceilings.is_some());
            if self.moved.len() == most
                || !is_whole
                || self.board.effect(partition, to, Slots::Coming).overfills
            {
                continue;
            }
            self.board.reseat(partition, to);
            let fits = processor(&self.board, home)
                <= RETURN_FULLNESS_MAX.max(processor(&self.board, seats[0]));
            self.board.reseat(partition, seats);
            if fits {
                self.make(partition, to, Reason::Return(fleet.nodes[home].id));
            }
        }
    }

    /// Moves all that can be moved off `node`, the busiest first. It says why, if anything is left.
    pub fn empty(&mut self, node: usize) -> Option<Stay> {
        let fleet = self.board.fleet;
        self.board.unpin(node);
        let ceilings = self.board.bins[node].ceilings?;
        let size = |it: usize| {
            fleet.partitions[it].demand.peak(true).zip(ceilings, |a, b| a / b).greatest()
        };
        let mut partitions =
            Vec::from_iter(self.board.bins[node].partitions.iter().map(|&it| (it, size(it))));
        partitions.sort_by(|one, other| other.1.1.total_cmp(&one.1.1));
        // It may well have room again in a moment.
        let suspect = (0..self.takers.len()).find(|&it| self.takers[it] && !self.may_lead(it));
        let (suspect, mut stays) = (suspect.map(|it| fleet.nodes[it].id), None);
        for (partition, (resource, _)) in partitions {
            let is_whole =
                |seats: &Seats| seats.iter().all(|&it| self.board.bins[it].ceilings.is_some());
            let may_go =
                matches!(fleet.partitions[partition].mobility, Mobility::Resting | Mobility::Free);
            let Some(seats) = self.board.seats[partition].filter(|it| may_go && is_whole(it))
            else {
                stays = stays.or(Some(Stay::Immovable(partition)));
                continue;
            };
            match self
                .best(partition, self.replacements(seats, node, resource), Slots::All, |_| 0.0)
            {
                Some((to, _)) => self.make(partition, to, Reason::Empty(fleet.nodes[node].id)),
                None => stays = Some(suspect.map_or(Stay::NoRoom(partition), Stay::Trouble)),
            }
        }
        stays
    }

    fn handovers(&self, seats: Seats) -> Vec<Seats> {
        let heirs = seats[1..].iter().filter(|&&node| self.may_lead(node));
        heirs.map(|&heir| self.board.led_by(heir, seats, |it| self.may_lead(it))).collect()
    }

    /// Ways to do without `leaver`, with the nodes that have the most room in `resource`.
    fn replacements(&self, seats: Seats, leaver: usize, resource: Resource) -> Vec<Seats> {
        let with = |taker| seats.map(|node| if node == leaver { taker } else { node });
        let takers = (0..self.takers.len())
            .filter(|&it| self.takers[it] && self.board.may_replace(seats, leaver, it));
        let fullness = |it: usize| self.board.bins[it].fullness;
        let rank = |it| {
            (
                self.board.is_new_copyset(with(it)),
                fullness(it).of(resource) + fullness(it).greatest().1,
                it,
            )
        };
        let mut takers = Vec::from_iter(takers.map(rank));
        takers.sort_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
        let takers = takers
            .chunk_by(|one, other| one.0 == other.0)
            .flat_map(|it| it.iter().take(TAKERS_MAX));
        let options = takers.flat_map(|&(.., taker)| {
            let may_lead = move |&it: &usize| {
                if seats[0] == leaver { self.may_lead(it) } else { it == seats[0] }
            };
            let leaders = with(taker).into_iter().filter(may_lead);
            leaders
                .map(move |leader| self.board.led_by(leader, with(taker), |it| self.may_lead(it)))
        });
        options.collect()
    }

    /// The option that overfills no node and gains most beyond its fees, and by how much.
    fn best(
        &self,
        partition: usize,
        options: Vec<Seats>,
        slots: Slots,
        fee: impl Fn(Seats) -> f32,
    ) -> Option<(Seats, f64)> {
        let profits = options.into_iter().filter_map(|to| {
            let effect = self.board.effect(partition, to, slots);
            let fixed = if self.board.is_new_copyset(to) { COPYSET_FEE } else { 0.0 };
            (!effect.overfills)
                .then(|| (to, effect.gain - f64::from(fee(to) * effect.shifted) - fixed))
        });
        profits.max_by(|one, other| one.1.total_cmp(&other.1))
    }

    fn make(&mut self, partition: usize, to: Seats, reason: Reason) {
        let (turn, from) = (self.moved.len(), self.board.seats[partition].expect("it is seated"));
        self.moved.entry(partition).or_insert((turn, from, reason));
        self.board.reseat(partition, to);
    }

    fn may_lead(&self, node: usize) -> bool {
        let condition = self.board.fleet.nodes[node].condition;
        self.takers[node] && matches!(condition, Condition::Sound | Condition::Tense)
    }

    fn pressure(&self, node: usize) -> (Resource, f32) {
        pressure(self.board.bins[node].fullness)
    }

    /// The partitions that take any of `resource` there.
    fn heaviest_on(&self, node: usize, resource: Resource) -> Vec<(usize, Seats)> {
        let weighed = self.board.bins[node].partitions.iter().filter_map(|&partition| {
            let seats = self.board.seats[partition]?;
            let demand = &self.board.fleet.partitions[partition].demand;
            let weight = demand.peak(seats[0] == node).of(resource);
            (weight > 0.0).then_some((weight, (partition, seats)))
        });
        let mut weighed = Vec::from_iter(weighed);
        weighed.sort_by(|one, other| other.0.total_cmp(&one.0));
        weighed.into_iter().map(|it| it.1).collect()
    }
}

fn copies(from: Seats, to: Seats) -> usize {
    to.iter().filter(|node| !from.contains(node)).count()
}
