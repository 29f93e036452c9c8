//! The three things that the packer does to a placement: relieve, consolidate and gather. And the
//! order in which to get there.
//!
//! Nodes are filled to [`FILL`] and relieved only past their ceilings, so a load that wavers by less
//! than the gap moves nothing.

use std::collections::{BTreeMap, BTreeSet};

use crate::bin::Role;
use crate::board::{Lifted, ROUNDING, Seats, WorkingPlacement, orders};
use crate::{Move, Reason, Resource};

/// The share of its ceilings to which a node is filled.
pub const FILL: f32 = 0.85;
/// A node may be filled this far on the way to a plan's end, or to spare one that is desperate.
const BRIM: f32 = 0.95;
/// A node that is already being emptied is not left half done because the load has wavered.
const FILL_TO_FINISH: f32 = 0.92;
/// On paper, and until smaller replicas have made way.
const CRAMMED: f32 = 1.0;
const DESPERATE: f32 = 1.2;
/// A move must take this share of a ceiling off a node to be worth its disturbance.
const RELIEF_MIN: f32 = 0.002;
/// What moving a replica costs besides its bytes, in bytes.
const MOVE_OVERHEAD_BYTES: f64 = 1e6;
/// Consolidation ends once so many nodes in a row could not be emptied.
const FAILURES_MAX: usize = 4;

impl WorkingPlacement<'_> {
    /// Takes load off every node that is past a ceiling.
    pub fn relieve(&mut self) {
        let pressed =
            (0..self.bins.len()).map(|node| (node, self.bins[node].pressure().greatest()));
        let mut pressed: Vec<_> = pressed.filter(|(_, (_, share))| *share > 1.0).collect();
        pressed.retain(|&(node, (resource, _))| {
            self.bins[node].own_pressure().greatest().1 > 1.0
                || self.is_reserve_worth_moves(resource)
        });
        pressed.sort_by(|one, other| other.1.1.total_cmp(&one.1.1));
        for limit in [FILL, BRIM] {
            for &(node, (resource, share)) in &pressed {
                if limit == BRIM && self.bins[node].pressure().greatest().1 < DESPERATE {
                    continue;
                }
                // To try each partition in vain would take time from a fleet that has none to spare.
                if self.open_nodes().all(|it| self.bins[it].fullness().of(resource) >= limit) {
                    continue;
                }
                let reason = Reason::Relieve { node: self.fleet.nodes[node].id, resource, share };
                self.shed_leaders(node, limit, reason);
                self.shed_replicas(node, resource, limit, reason, false);
                // A node that is empty is called on only when those in use have taken all they can.
                self.shed_replicas(node, resource, limit, reason, true);
            }
        }
    }

    /// A node that only a failure would overload is worth no forwarding. Nor is it worth any move if the
    /// fleet as a whole lacks that reserve, or is using it: moves would only pass the shortage on, and add to the load.
    fn is_reserve_worth_moves(&self, resource: Resource) -> bool {
        let each = self.open_nodes().map(|node| self.bins[node].pressure().of(resource));
        self.keeps_pins
            && self.is_whole()
            && each.sum::<f32>() < FILL * self.open_nodes().count() as f32
    }

    fn shed_leaders(&mut self, node: usize, limit: f32, reason: Reason) {
        let weight = |board: &WorkingPlacement, partition: usize| {
            let demand = &board.fleet.partitions[partition].demand;
            let leading = demand.peak(true).zip(demand.peak(false), |leader, other| leader - other);
            board.share(node, leading).greatest().1.into()
        };
        for partition in self.heaviest_first(node, weight) {
            if self.bins[node].excess(limit) == 0.0 {
                return;
            }
            let Some(seats) = self.movable(partition) else { continue };
            let seat = |seats: &Seats| seats.iter().position(|&it| it == node);
            let mut humbler: Vec<_> = orders(seats).filter(|it| seat(it) > seat(&seats)).collect();
            humbler.sort_by_key(|it| std::cmp::Reverse(seat(it)));
            self.reseat_if_it_helps(partition, node, limit, reason, |board, lifted| {
                humbler.into_iter().find(|&seats| board.fits(&lifted, seats, limit))
            });
        }
    }

    fn shed_replicas(
        &mut self,
        node: usize,
        resource: Resource,
        limit: f32,
        reason: Reason,
        takes_spares: bool,
    ) {
        let relief_per_byte = |board: &WorkingPlacement, partition: usize| {
            let demand = &board.fleet.partitions[partition].demand;
            let leads = board.seats[partition].is_some_and(|seats| seats[2] != node);
            let relief = f64::from(demand.peak(leads).of(resource));
            relief / (demand.stored_bytes as f64 + MOVE_OVERHEAD_BYTES)
        };
        let (mut takers, spares): (Vec<_>, Vec<_>) =
            self.open_nodes().partition(|&it| self.is_in_use(it));
        for partition in self.heaviest_first(node, relief_per_byte) {
            if self.bins[node].excess(limit) == 0.0 {
                return;
            }
            if self.movable(partition).is_some_and(|seats| seats.contains(&node)) {
                self.reseat_if_it_helps(partition, node, limit, reason, |board, lifted| {
                    let spare = || board.replace(&lifted, node, &spares, limit);
                    let in_use = board.replace(&lifted, node, &takers, limit);
                    in_use.or_else(|| takes_spares.then(spare)?)
                });
                takers = self.open_nodes().filter(|&it| self.is_in_use(it)).collect();
            }
        }
    }

    fn reseat_if_it_helps(
        &mut self,
        partition: usize,
        node: usize,
        limit: f32,
        reason: Reason,
        choose: impl FnOnce(&WorkingPlacement, Lifted) -> Option<Seats>,
    ) {
        let (seats, excess) = (self.seats[partition], self.bins[node].excess(limit));
        if !self.reseat(partition, choose) {
            return;
        }
        let left = self.bins[node].excess(limit);
        let is_crowd = self.bins[node].fullness().of(Resource::Replicas) > limit;
        if left == 0.0 || excess - left >= RELIEF_MIN || is_crowd {
            self.reasons.entry(partition).or_insert(reason);
        } else {
            self.reseat(partition, |_, _| seats);
        }
    }

    /// Empties as many nodes as the others can stand in for, those with the least to copy first.
    /// While an earlier choice of nodes is being emptied, no other is added to it.
    pub fn consolidate(&mut self, mut nodes_min: usize) {
        let mut victims: Vec<_> = self.open_nodes().filter(|&it| self.is_in_use(it)).collect();
        let cost = |node: usize| {
            let bin = &self.bins[node];
            let bytes = bin.stored_bytes + bin.partitions.len() as f64 * MOVE_OVERHEAD_BYTES;
            (!self.fleet.nodes[node].is_spare, bytes as u64, std::cmp::Reverse(node))
        };
        victims.sort_by_key(|&node| cost(node));
        let (mut in_use, mut failures) = (victims.len(), 0);
        let pinned = BTreeSet::from_iter(self.fleet.partitions.iter().flat_map(|it| it.pinned_at));
        victims.retain(|&node| !pinned.contains(&self.fleet.nodes[node].id));
        if victims.iter().any(|&node| self.fleet.nodes[node].is_spare) {
            victims.retain(|&node| self.fleet.nodes[node].is_spare);
        } else {
            nodes_min = nodes_min.max(self.fleet.nodes_min);
        }
        for victim in victims {
            if in_use <= nodes_min || failures == FAILURES_MAX {
                return;
            }
            if self.bins[victim].partitions.iter().all(|&it| self.movable(it).is_some()) {
                let is_empty = self.empty(victim, &[FILL])
                    || self.attempt(|trial| trial.cram(victim))
                    || self.attempt(|trial| trial.level_and_cram(victim))
                    || self.fleet.nodes[victim].is_spare
                        && self.empty(victim, &[FILL, FILL_TO_FINISH]);
                (in_use, failures) =
                    if is_empty { (in_use - 1, 0) } else { (in_use, failures + 1) };
            }
        }
    }

    /// What `change` does is kept only if it succeeds.
    fn attempt(&mut self, change: impl FnOnce(&mut Self) -> bool) -> bool {
        let mut trial = self.clone();
        let succeeded = change(&mut trial);
        if succeeded {
            *self = trial;
        }
        succeeded
    }

    fn level_and_cram(&mut self, victim: usize) -> bool {
        self.level(&self.others_in_use(victim), Reason::Empty(self.fleet.nodes[victim].id));
        self.cram(victim)
    }

    /// Empties a node whose large replicas fit in no gap. They overfill other nodes, which then pass
    /// small ones on to the gaps that there are.
    fn cram(&mut self, victim: usize) -> bool {
        let reason = Reason::Empty(self.fleet.nodes[victim].id);
        let fullest =
            |board: &WorkingPlacement, node: usize| board.bins[node].fullness().greatest();
        let others = self.others_in_use(victim).into_iter();
        let limits: Vec<_> = others.map(|it| (it, FILL.max(fullest(self, it).1))).collect();
        self.empty(victim, &[FILL, CRAMMED])
            && limits.into_iter().all(|(node, limit)| {
                let (resource, share) = fullest(self, node);
                if share > limit * ROUNDING {
                    self.shed_leaders(node, FILL, reason);
                    self.shed_replicas(node, resource, FILL, reason, false);
                }
                fullest(self, node).1 <= limit * ROUNDING
            })
    }

    fn others_in_use(&self, node: usize) -> Vec<usize> {
        self.open_nodes().filter(|&it| it != node && self.is_in_use(it)).collect()
    }

    /// Moves everything off `victim`, or nothing. Each replica keeps to the first limit that it can.
    fn empty(&mut self, victim: usize, limits: &[f32]) -> bool {
        let takers = self.others_in_use(victim);
        let size = |board: &WorkingPlacement, partition: usize| {
            board
                .share(victim, board.fleet.partitions[partition].demand.peak(true))
                .greatest()
                .1
                .into()
        };
        let mut moved = Vec::new();
        for partition in self.heaviest_first(victim, size) {
            let seats = self.seats[partition];
            if !self.reseat(partition, |board, it| {
                limits.iter().find_map(|&limit| board.replace(&it, victim, &takers, limit))
            }) {
                for (partition, seats) in moved {
                    self.reseat(partition, |_, _| seats);
                }
                return false;
            }
            moved.push((partition, seats));
        }
        for (partition, _) in moved {
            self.reasons.entry(partition).or_insert(Reason::Empty(self.fleet.nodes[victim].id));
        }
        true
    }

    /// Has partitions that share transactions led from one node, as far as that node has room.
    pub fn gather(&mut self) {
        let mut kin = BTreeMap::<_, Vec<usize>>::new();
        for (index, partition) in self.fleet.partitions.iter().enumerate() {
            if partition.shares_transactions {
                kin.entry(partition.tenant).or_default().push(index);
            }
        }
        for partitions in kin.into_values() {
            let leaders: Vec<_> =
                partitions.iter().flat_map(|&it| Some(self.seats[it]?[0])).collect();
            let following = |node: &usize| leaders.iter().filter(|&it| it == node).count();
            let Some(hub) = leaders.iter().copied().rev().max_by_key(following) else { continue };
            for partition in partitions {
                if self.is_open(hub) && self.movable(partition).is_some_and(|it| it[0] != hub) {
                    self.lead_from(partition, hub);
                }
            }
        }
    }

    fn lead_from(&mut self, partition: usize, hub: usize) {
        let moved = self.reseat(partition, |board, lifted| {
            let (seats, demand) = (lifted.seats, &board.fleet.partitions[partition].demand);
            if board.bins[hub].fullness_with(demand, Role::Leader).greatest().1 > FILL {
                return None;
            }
            let leavers = seats.into_iter().filter(|&it| board.may_replace(seats, it, hub));
            let sets = leavers.map(|leaver| seats.map(|it| if it == leaver { hub } else { it }));
            let mut options = sets.chain([seats]).flat_map(orders);
            options.find(|&seats| seats[0] == hub && board.fits(&lifted, seats, FILL))
        });
        if moved {
            self.reasons.entry(partition).or_insert(Reason::Gather(self.fleet.nodes[hub].id));
        }
    }

    /// Makes the moves that lead to `goal`, each only once its nodes have room for it.
    pub fn approach(&mut self, goal: &WorkingPlacement) -> Vec<Move> {
        let wanted = goal.reasons.iter().filter_map(|(&partition, &reason)| {
            let (from, to) = self.seats[partition].zip(goal.seats[partition])?;
            let copies = to.iter().filter(|node| !from.contains(node)).count();
            let voters = to.map(|node| self.fleet.nodes[node].id).to_vec();
            (from != to).then_some((to, Move { partition, voters, copies, reason }))
        });
        let (mut wanted, mut moves): (Vec<_>, Vec<_>) = (wanted.collect(), Vec::new());
        let is_idle = |partition: usize| self.fleet.partitions[partition].demand.is_idle();
        wanted.sort_by_key(|(_, it)| (it.copies > 0, is_idle(it.partition)));
        loop {
            let made = moves.len();
            let possible = wanted.extract_if(.., |(to, planned)| {
                self.reseat(planned.partition, |board, it| {
                    board.fits(&it, *to, BRIM).then_some(*to)
                })
            });
            moves.extend(possible.map(|(_, planned)| planned));
            if moves.len() == made {
                return moves;
            }
        }
    }

    fn open_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.bins.len()).filter(|&node| self.is_open(node))
    }

    /// The partitions on `node` that have any weight.
    fn heaviest_first(
        &self,
        node: usize,
        weight: impl Fn(&WorkingPlacement, usize) -> f64,
    ) -> Vec<usize> {
        let weighed = self.bins[node].partitions.iter().map(|&it| (weight(self, it), it));
        let mut weighed: Vec<_> = weighed.filter(|&(weight, _)| weight > 0.0).collect();
        weighed.sort_by(|one, other| other.0.total_cmp(&one.0));
        weighed.into_iter().map(|(_, partition)| partition).collect()
    }
}
