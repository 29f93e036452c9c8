//! Leaders on six machines of four cores, each of which shares replicas with four others.

use std::collections::BTreeMap;

use rookery_packer::{Condition, Handover, Host, Led, Mobility, Motive, handovers};
use rookery_runtime::NodeId;

const SETS: [[u64; 3]; 4] = [[0, 1, 2], [3, 4, 5], [0, 3, 4], [1, 2, 5]];

struct Floor {
    hosts: BTreeMap<NodeId, Host>,
    led: Vec<Led>,
}

impl Floor {
    /// Each node leads twenty tenants, which together take `utilization` of it.
    fn at(utilization: f32) -> Floor {
        let host = Host { condition: Condition::Sound, background: 0.0, per_core: 0.25 };
        let hosts = (0..6).map(|node| (NodeId(node), host)).collect();
        let mut floor = Floor { hosts, led: Vec::new() };
        (0..6).for_each(|node| floor.add(node, 20, utilization / 20.0));
        floor
    }

    fn add(&mut self, leader: u64, count: usize, utilization: f32) {
        for set in SETS.iter().filter(|set| set.contains(&leader)).cycle().take(count) {
            let mut voters = set.map(NodeId).to_vec();
            voters.sort_by_key(|node| node.0 != leader);
            let (leader_cores, mobility) = (utilization * 4.0, Mobility::Free);
            self.led.push(Led {
                voters,
                leader_cores,
                replica_cores: 0.0,
                mobility,
                displaced_from: None,
            });
        }
    }

    fn host(&mut self, node: u64) -> &mut Host {
        self.hosts.get_mut(&NodeId(node)).unwrap()
    }

    /// Makes rounds of handovers until there are none, and returns how many each had.
    fn settle(&mut self) -> Vec<usize> {
        let round = |_| {
            let made = handovers(&self.hosts, &self.led, true);
            for Handover { partition, from, voters, motive } in made.clone() {
                self.led[partition].voters = voters;
                self.led[partition].displaced_from = (motive == Motive::Evacuate).then_some(from);
            }
            made.len()
        };
        (0..100).map(round).take_while(|&count| count > 0).collect()
    }

    fn led_by(&self, node: u64) -> impl Iterator<Item = &Led> {
        self.led.iter().filter(move |it| it.voters[0].0 == node)
    }

    fn counts(&self) -> [usize; 6] {
        [0, 1, 2, 3, 4, 5].map(|node| self.led_by(node).count())
    }

    fn busiest(&self) -> f32 {
        let utilization = |(node, host): (&NodeId, &Host)| {
            let cores: f32 = self.led_by(node.0).map(|it| it.leader_cores).sum();
            host.background + host.per_core * cores
        };
        self.hosts.iter().map(utilization).fold(0.0, f32::max)
    }
}

#[test]
fn a_slow_nodes_leaders_leave_at_once_for_all_its_peers_and_come_back_by_degrees() {
    let mut floor = Floor::at(0.2);
    floor.host(0).condition = Condition::Slow;
    assert_eq!(floor.settle(), [20]);
    assert_eq!(floor.counts(), [0, 25, 25, 25, 25, 20]);
    assert!(floor.led[..20].iter().all(|it| it.voters[2].0 == 0), "nor is it their heir");
    floor.host(0).condition = Condition::Sound;
    assert_eq!(floor.settle(), [5, 4, 3, 2, 2, 1, 1, 1, 1]);
    assert_eq!(floor.counts(), [20; 6]);
}

#[test]
fn they_go_to_no_suspect_and_a_large_one_to_no_node_that_it_would_overload() {
    let mut floor = Floor::at(0.3);
    floor.add(0, 1, 0.6);
    (floor.host(0).condition, floor.host(1).condition) = (Condition::Slow, Condition::Suspect);
    floor.settle();
    assert_eq!(floor.counts()[..2], [1, 20]);
    assert!(floor.led_by(0).all(|it| it.leader_cores > 2.0));
}

#[test]
fn large_tenants_that_began_on_one_node_are_spread_with_a_few_handovers() {
    let mut floor = Floor::at(0.1);
    floor.add(0, 5, 0.2);
    assert_eq!(floor.settle().len(), 1);
    assert!(floor.busiest() < 0.31);
}

#[test]
fn a_machine_that_is_half_as_fast_ends_up_with_less() {
    let mut floor = Floor::at(0.4);
    floor.host(0).per_core *= 2.0;
    assert!(floor.settle().iter().sum::<usize>() <= 10);
    assert!(floor.busiest() < 0.57, "{}", floor.busiest());
}

#[test]
fn nothing_moves_in_a_fleet_that_is_light_or_nearly_even_or_full_everywhere() {
    for (utilization, more) in [(0.05, 0.2), (0.5, 0.1), (1.5, 0.1)] {
        let mut floor = Floor::at(utilization);
        floor.add(0, 4, more / 4.0);
        assert!(floor.settle().is_empty(), "{utilization}");
    }
}

#[test]
fn a_tenant_that_fills_any_node_is_left_on_its_own_and_not_passed_round() {
    let mut floor = Floor::at(0.1);
    floor.add(0, 1, 0.8);
    assert!(floor.settle().len() < 5);
    assert!(floor.led_by(0).any(|it| it.leader_cores > 3.0));
}
