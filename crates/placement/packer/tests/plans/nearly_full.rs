//! The measure's tenants on four and five nodes that are nearly full, in fifty random placements.
//!
//! With `--nocapture` it prints the figures in journal/evening-out-a-full-fleet.md.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{Condition, Host, Led, Line, Mobility, Motive, Phase, handovers};
use rookery_runtime::NodeId;

const SEEDS: u64 = 50;
/// Of the mean node's utilization, the first part grows with its load.
const LOADED: f32 = 0.47;
const BASE: f32 = 0.31;
const LEADING_SHARE: f32 = 0.8;
const TRUE_FORWARDING_SHARE: f32 = 0.6;

struct Fleet {
    nodes: u64,
    led: Vec<Led>,
    dice: SmallRng,
}

impl Fleet {
    /// Large tenants are dealt out by their declared plans, and every other pool is pinned.
    fn new(nodes: u64, seed: u64) -> Fleet {
        let (mut dice, mut led) = (SmallRng::seed_from_u64(seed), Vec::new());
        let mut declared = vec![0; nodes as usize];
        for (count, spread, share) in [(40, 1.2_f32, 0.8), (480, 1.8, 0.2)] {
            let weights =
                Vec::from_iter((0..count).map(|_| dice.random_range(-spread..spread).exp()));
            for (number, weight) in (0..).zip(&weights) {
                let share = share * weight / weights.iter().sum::<f32>();
                let mut voters = Vec::from_iter((0..3).map(|seat| NodeId((number + seat) % nodes)));
                voters.sort_by_key(|node| declared[node.0 as usize]);
                let plans = [50, 200, 1000, 5000].into_iter();
                declared[voters[0].0 as usize] +=
                    plans.filter(|&it| it as f32 >= share * 60e3).min().unwrap_or(5000);
                let cores = share * LOADED * nodes as f32;
                led.push(Led {
                    pinned_at: dice.random_bool(0.5).then_some(voters[0]),
                    voters,
                    leader_cores: cores * LEADING_SHARE,
                    replica_cores: cores * (1.0 - LEADING_SHARE) / 3.0,
                    stored_bytes: (share * 3e9) as u64,
                    mobility: Mobility::Free,
                    displaced_from: None,
                });
            }
        }
        Fleet { nodes, led, dice }
    }

    fn busiest(&self) -> f32 {
        let share = |led: &Led, node| {
            let forwards = f32::from(led.pinned_at == Some(node)) * TRUE_FORWARDING_SHARE;
            led.leader_cores * if led.voters[0] == node { 1.0 } else { forwards }
                + led.replica_cores * f32::from(led.voters.contains(&node))
        };
        let load = |node| self.led.iter().map(|led| share(led, NodeId(node))).sum::<f32>();
        BASE + (0..self.nodes).map(load).fold(0.0, f32::max)
    }

    /// Each utilization is misread by up to `error`. Returns how many moves and copies were made.
    fn plan(&mut self, phase: Phase, error: f32) -> (usize, usize) {
        let mut host = || Host {
            zone: None,
            condition: Condition::Sound,
            is_strained: false,
            cores: 1.0,
            line: Line { base: BASE + self.dice.random_range(-error..error), slope: 1.0, error },
            room_bytes: 1 << 40,
        };
        let hosts = BTreeMap::from_iter((0..self.nodes).map(|node| (NodeId(node), host())));
        let (made, mut all_copies) = (handovers(&hosts, &self.led, Some(phase)), 0);
        for handover in &made {
            self.led[handover.partition].voters = handover.voters.clone();
            if let Motive::Balance { copies, .. } = handover.motive {
                all_copies += copies;
            }
        }
        (made.len(), all_copies)
    }

    fn forwarded(&self) -> usize {
        self.led.iter().filter(|it| it.pinned_at.is_some_and(|node| node != it.voters[0])).count()
    }
}

#[test]
fn a_nearly_full_fleet_is_evened_out_by_transfers_in_one_plan_and_then_left_alone() {
    let outcomes = [4, 5].map(|nodes| {
        let (mut before, mut after, mut worst) = (0.0, 0.0, 0.0_f32);
        let (mut moves, mut copies, mut forwarded, mut later) = (0, 0, 0, 0);
        for seed in 0..SEEDS {
            let mut fleet = Fleet::new(nodes, seed);
            before += fleet.busiest() / SEEDS as f32;
            let first = fleet.plan(Phase::NewLoad, 0.01);
            (moves, copies) = (moves + first.0, copies + first.1);
            forwarded += fleet.forwarded();
            (after, worst) = (after + fleet.busiest() / SEEDS as f32, worst.max(fleet.busiest()));
            later += (0..20).map(|_| fleet.plan(Phase::LastingLoad, 0.01).0).sum::<usize>();
        }
        println!(
            "{nodes} nodes: the busiest from {before:.3} to {after:.3}, at worst {worst:.3}; \
             {moves} moves, {copies} copies, {forwarded} forwarded, and {later} moves later"
        );
        (after, copies + forwarded, later)
    });
    for (busiest, costly, later) in outcomes {
        assert!(busiest < BASE + LOADED + 0.02 && costly <= 10 && later < SEEDS as usize);
    }
}
