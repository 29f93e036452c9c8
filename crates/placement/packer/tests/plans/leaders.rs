//! Leaders on twelve machines in three zones, which are measured, planned for and changed in turn.
//!
//! The machines are like those of a real run: the first load takes two fifths of one, and each further
//! thousand transactions a second take a twentieth.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rookery_packer::{
    Condition, CpuUse, Handover, Host, Led, Mobility, Motive, Processors, handovers,
};
use rookery_runtime::NodeId;

const NODES: u64 = 12;
const SETS: [[u64; 3]; 8] =
    [[0, 1, 2], [3, 4, 5], [6, 7, 8], [9, 10, 11], [0, 4, 8], [3, 7, 11], [6, 10, 2], [9, 1, 5]];
const CORES_PER_TPS: f32 = 250e-6;
const LEADING_SHARE: f32 = 0.7;

#[derive(Default)]
struct Floor {
    led: Vec<Led>,
    conditions: BTreeMap<u64, Condition>,
    slowness: BTreeMap<u64, f32>,
    processors: Processors,
    /// Each reading is off by up to this much, and stays so for three rounds.
    noise: f32,
    readings: u64,
}

impl Floor {
    /// Each node leads twenty tenants, which together send `tps`.
    fn at(tps: f32) -> Floor {
        let mut floor = Floor::default();
        (0..NODES).for_each(|node| floor.add(node, 20, tps / 20.0));
        floor
    }

    fn add(&mut self, leader: u64, count: usize, tps: f32) {
        let sets = SETS.iter().filter(|set| set.contains(&leader));
        sets.cycle().take(count).for_each(|&set| self.add_on(leader, set, tps));
    }

    fn add_on(&mut self, leader: u64, set: [u64; 3], tps: f32) {
        let (mut voters, cores) = (set.map(NodeId).to_vec(), tps * CORES_PER_TPS);
        voters.sort_by_key(|node| node.0 != leader);
        self.led.push(Led {
            voters,
            leader_cores: cores * LEADING_SHARE,
            replica_cores: cores * (1.0 - LEADING_SHARE) / 3.0,
            stored_bytes: 2 << 20,
            mobility: Mobility::Free,
            displaced_from: None,
            pinned_at: None,
        });
    }

    fn cores(&self, node: u64) -> f32 {
        let held = self.led.iter().filter(|it| it.voters.contains(&NodeId(node)));
        let pinned = self.led.iter().filter(|it| it.pinned_at == Some(NodeId(node)));
        let forwarded = pinned.filter(|it| it.voters[0].0 != node).map(|it| 0.4 * it.leader_cores);
        let led = self.led_by(node).map(|it| it.leader_cores);
        held.map(|it| it.replica_cores).chain(led).chain(forwarded).sum()
    }

    fn utilization(&self, node: u64) -> f32 {
        let tps = self.cores(node) / CORES_PER_TPS * self.slowness.get(&node).unwrap_or(&1.0);
        (0.4 * (tps / 700.0).min(1.0) + tps * 0.05e-3).min(1.0)
    }

    fn busiest(&self) -> f32 {
        (0..NODES).map(|node| self.utilization(node)).fold(0.0, f32::max)
    }

    fn measure(&mut self) {
        let mut random = SmallRng::seed_from_u64(self.readings / 3);
        self.readings += 1;
        let readings = Vec::from_iter((0..NODES).map(|node| {
            let used = 4.0 * (self.utilization(node) + self.noise * random.random_range(-1.0..1.0));
            let (own_cores, idle_cores, waiting_threads) = (used / 2.0, 4.0 - used, used);
            let cpu = CpuUse {
                cores: 4.0,
                processors: 4.0,
                own_cores,
                idle_cores,
                waiting_threads,
                stolen_share: 0.0,
            };
            (NodeId(node), self.cores(node), cpu)
        }));
        self.processors.observe(&readings);
    }

    /// About 15 s.
    fn round(&mut self) -> Vec<Handover> {
        (0..8).for_each(|_| self.measure());
        let host = |node: u64| Host {
            zone: Some((node % 3).to_string()),
            condition: self.conditions.get(&node).copied().unwrap_or(Condition::Sound),
            is_strained: self.utilization(node) > 0.67,
            cores: 4.0,
            line: self.processors.line(NodeId(node), self.utilization(node) > 0.67),
            room_bytes: 1 << 40,
        };
        let hosts = (0..NODES).map(|node| (NodeId(node), host(node))).collect();
        let made = handovers(&hosts, &self.led, self.processors.phase());
        for Handover { partition, from, voters, motive } in made.clone() {
            assert_eq!(BTreeSet::from_iter(voters.iter().map(|node| node.0 % 3)).len(), 3);
            let is_spare = |node: &u64, it: &Condition| {
                *it == Condition::Spare && voters.contains(&NodeId(*node))
            };
            self.conditions.retain(|node, it| !is_spare(node, it));
            self.led[partition].voters = voters;
            self.led[partition].displaced_from = (motive == Motive::Evacuate).then_some(from);
        }
        made
    }

    /// Makes rounds until one moves nothing, and returns how many moves each had.
    fn settle(&mut self) -> Vec<usize> {
        (0..100).map(|_| self.round().len()).take_while(|&count| count > 0).collect()
    }

    fn led_by(&self, node: u64) -> impl Iterator<Item = &Led> {
        self.led.iter().filter(move |it| it.voters[0].0 == node)
    }

    fn counts(&self) -> Vec<usize> {
        (0..NODES).map(|node| self.led_by(node).count()).collect()
    }

    fn copysets(&self) -> usize {
        BTreeSet::from_iter(self.led.iter().map(|it| BTreeSet::from_iter(&it.voters))).len()
    }
}

/// Forty of them, which send 48,000 a second. The largest is ten times the smallest.
fn large_tenants() -> impl Iterator<Item = (u64, f32)> {
    (0..40).map(|number| (number, 296.0 * 10_f32.powf((number * 7 % 40) as f32 / 39.0)))
}

#[test]
fn a_slow_nodes_leaders_leave_at_once_for_all_its_peers_and_come_back_by_degrees() {
    let mut floor = Floor::at(1000.0);
    floor.conditions.insert(0, Condition::Slow);
    assert_eq!(floor.settle(), [20]);
    assert_eq!(floor.counts(), [0, 25, 25, 20, 25, 20, 20, 20, 25, 20, 20, 20]);
    assert!(floor.led[..20].iter().all(|it| it.voters[2].0 == 0), "nor is it their heir");
    floor.conditions.clear();
    assert_eq!(floor.settle(), [5, 4, 3, 2, 2, 1, 1, 1, 1]);
    assert_eq!(floor.counts(), [20; 12]);
}

#[test]
fn they_go_to_no_suspect_and_a_large_one_to_no_node_that_it_would_overload() {
    let mut floor = Floor::at(2000.0);
    floor.add(0, 1, 9000.0);
    floor.conditions.extend([(0, Condition::Slow), (1, Condition::Suspect)]);
    floor.settle();
    assert!(floor.led_by(0).map(|it| it.leader_cores > 1.0).eq([true]));
    assert!(floor.led_by(1).count() <= 20);
}

#[test]
fn large_tenants_that_fell_unevenly_are_spread_in_one_round() {
    let mut floor = Floor::at(1000.0);
    large_tenants().for_each(|(number, tps)| floor.add(number * number % 11, 1, tps));
    assert!(floor.busiest() > 0.85);
    let moves = floor.round().len();
    assert!(floor.busiest() < 0.71, "{}", floor.busiest());
    let more = floor.settle();
    assert!(floor.busiest() < 0.69, "{}", floor.busiest());
    assert!(moves + more.iter().sum::<usize>() < 20 && more.len() <= 2, "{moves} {more:?}");
    assert!(floor.copysets() <= 10, "{}", floor.copysets());
}

#[test]
fn machines_whose_use_wavers_by_ten_points_are_balanced_once_and_then_left_alone() {
    for load_share in [0.3, 0.5, 0.8] {
        let mut floor = Floor { noise: 0.1, ..Floor::at(1000.0 * load_share) };
        for (number, tps) in large_tenants() {
            floor.add(number * number % 11, 1, tps * load_share);
        }
        let moves = Vec::from_iter((0..120).map(|_| floor.round().len()));
        assert!(moves[0] > 0 && moves[8..].iter().sum::<usize>() <= 2, "{load_share}: {moves:?}");
    }
}

fn packed(load_share: f32) -> Floor {
    let mut floor = Floor::default();
    floor.conditions.extend((3..NODES).map(|node| (node, Condition::Spare)));
    let small = (0..240).map(|number| (number, 50.0));
    for (number, tps) in large_tenants().chain(small) {
        floor.add_on(number % 3, SETS[0], tps * load_share);
    }
    floor
}

#[test]
fn a_packed_fleet_that_is_swamped_spreads_over_its_empty_nodes_at_once() {
    let mut floor = packed(1.0);
    floor.round();
    floor.round();
    assert!(floor.busiest() < 0.72, "{}", floor.busiest());
    assert!(floor.settle().len() <= 2 && floor.busiest() < 0.69, "{}", floor.busiest());
    assert!(floor.copysets() <= 8, "{}", floor.copysets());
}

#[test]
fn one_that_is_a_little_overloaded_takes_only_a_few_of_them_and_one_that_is_not_takes_none() {
    let nodes_at = |load_share| {
        let mut floor = packed(load_share);
        floor.settle();
        NODES as usize - floor.conditions.len()
    };
    assert_eq!(nodes_at(0.25), 3);
    assert!((4..=7).contains(&nodes_at(0.3)), "{}", nodes_at(0.3));
}

#[test]
fn a_machine_that_is_half_as_fast_ends_up_with_less() {
    let mut floor = Floor::at(4000.0);
    floor.slowness.insert(0, 2.0);
    assert!(floor.settle().iter().sum::<usize>() <= 20);
    assert!(floor.busiest() < 0.68, "{}", floor.busiest());
}

#[test]
fn nothing_moves_in_a_fleet_that_is_light_or_nearly_even_or_full_everywhere() {
    for (tps, more) in [(100.0, 300.0), (3000.0, 1000.0), (9000.0, 500.0)] {
        let mut floor = Floor::at(tps);
        floor.add(0, 4, more / 4.0);
        assert!(floor.settle().is_empty(), "{tps}");
    }
}

#[test]
fn a_tenant_that_fills_any_node_is_left_on_its_own_and_not_passed_round() {
    let mut floor = Floor::at(1000.0);
    floor.add(0, 1, 10_000.0);
    assert!(floor.settle().len() < 3);
    assert!(floor.led_by(0).map(|it| it.leader_cores > 1.0).eq([true]));
}

#[test]
fn leaders_leave_pinned_connections_only_for_a_peak_and_come_back_after_it() {
    let mut floor = packed(0.06);
    floor.led.iter_mut().for_each(|it| it.pinned_at = Some(it.voters[0]));
    let scale = |floor: &mut Floor, factor: f32| {
        for led in &mut floor.led {
            (led.leader_cores, led.replica_cores) =
                (led.leader_cores * factor, led.replica_cores * factor);
        }
    };
    assert!(floor.settle().is_empty());
    scale(&mut floor, 6.0);
    assert!(floor.busiest() > 0.75);
    for _ in 0..20 {
        floor.round();
        assert!(floor.busiest() < 0.67, "{}", floor.busiest());
    }
    scale(&mut floor, 1.0 / 6.0);
    (0..40).for_each(|_| drop(floor.round()));
    assert!(floor.led.iter().all(|it| it.pinned_at == Some(it.voters[0])));
}

#[test]
fn no_leader_goes_back_to_a_node_in_the_round_in_which_it_gives_others_away() {
    let mut floor = Floor::at(4500.0);
    floor.add(0, 4, 1000.0);
    for led in floor.led.iter_mut().filter(|it| it.voters[1..].contains(&NodeId(0))) {
        led.displaced_from = Some(NodeId(0));
    }
    (0..40).for_each(|_| floor.add_on(1, SETS[0], 1.0));
    floor.led.iter_mut().rev().take(40).for_each(|it| it.displaced_from = Some(NodeId(0)));
    let made = floor.round();
    assert!(made.iter().any(|it| it.from.0 == 0) && made.iter().all(|it| it.voters[0].0 != 0));
}
