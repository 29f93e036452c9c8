//! Making room by evening out what the nodes carry.
//!
//! Placing one replica at a time leaves nodes full of one thing and empty of another, and leaves a
//! few heirs to inherit all of a leader's work. Either can keep a node from being emptied though
//! the fleet has room. Here the heaviest partitions each go where they strain the fleet least.

use crate::bin::Role;
use crate::board::{Lifted, Seats, WorkingPlacement, orders};
use crate::{Amounts, FILL, Reason};

const PARTITIONS_MAX: usize = 600;
const TAKERS_MAX: usize = 6;
/// A copy must lessen the strain by this much, and twice that if it makes a new set of nodes.
const GAIN_MIN: f32 = 0.002;

/// Steep, so that the fullest resource of the fullest node counts most.
fn strain(fullness: Amounts) -> f32 {
    fullness.0.iter().map(|share| share.powi(6)).sum()
}

impl WorkingPlacement<'_> {
    pub fn level(&mut self, takers: &[usize], reason: Reason) {
        let movable = (0..self.seats.len()).filter_map(|it| Some((it, self.movable(it)?[0])));
        let weight = |partition: usize, node| {
            self.share(node, self.fleet.partitions[partition].demand.peak(true)).greatest().1
        };
        let mut heaviest: Vec<_> = movable.map(|(it, leader)| (weight(it, leader), it)).collect();
        heaviest.sort_by(|one, other| other.0.total_cmp(&one.0));
        for &(_, partition) in heaviest.iter().take(PARTITIONS_MAX) {
            if self.reseat(partition, |board, lifted| board.easiest_seats(&lifted, takers)) {
                self.reasons.entry(partition).or_insert(reason);
            }
        }
    }

    fn easiest_seats(&self, lifted: &Lifted, takers: &[usize]) -> Option<Seats> {
        let (seats, demand) = (lifted.seats, &self.fleet.partitions[lifted.partition].demand);
        let added = |(node, role): (usize, Role)| {
            let bin = &self.bins[node];
            strain(bin.fullness_with(demand, role)) - strain(bin.fullness())
        };
        let mut sets = vec![(seats, GAIN_MIN / 2.0)];
        for leaver in seats {
            let role = if leaver == seats[0] { Role::Leader } else { Role::HeirTo(seats[0]) };
            let takers = takers.iter().filter(|&&taker| self.may_replace(seats, leaver, taker));
            let mut takers: Vec<_> = takers.map(|&taker| (added((taker, role)), taker)).collect();
            takers.sort_by(|one, other| one.0.total_cmp(&other.0));
            for &(_, taker) in takers.iter().take(TAKERS_MAX) {
                let set = seats.map(|node| if node == leaver { taker } else { node });
                sets.push((set, if self.is_new_copyset(set) { 2.0 * GAIN_MIN } else { GAIN_MIN }));
            }
        }
        let cost = |seats| self.roles(seats).into_iter().map(added).sum::<f32>();
        let present = cost(seats);
        let options = sets.into_iter().flat_map(|(set, fee)| orders(set).map(move |it| (it, fee)));
        let options = options.map(|(seats, fee)| (cost(seats) + fee, seats));
        let better = options.filter(|it| it.0 < present && self.fits(lifted, it.1, FILL));
        better.min_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, seats)| seats)
    }
}
