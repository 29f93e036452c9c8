//! Twelve nodes are measured every two seconds, and some of them fall ill.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_packer::{CpuUse, Health, Symptom, Vitals, round_trips};
use rookery_runtime::{Moment, NodeId};

const WELL: Vitals = Vitals {
    round_trip: Some(0.002),
    flush: Some(0.002),
    is_copying: false,
    stolen: 0.02,
    others: 0.1,
    yields_to_others: true,
    service_time: Some(0.018),
    over_limit: 0.0,
    utilization: 0.4,
    own_use: 0.3,
    demand: 0.2,
};
const FAR: Vitals = Vitals { round_trip: Some(0.007), ..WELL };
const ROBBED: Vitals = Vitals { stolen: 0.4, ..WELL };
const STRAINED: Vitals = Vitals { service_time: Some(0.09), over_limit: 0.8, ..WELL };

fn play(seconds: u64, vitals: impl Fn(u64, u64) -> Vitals, mut look: impl FnMut(u64, &Health)) {
    let mut health = Health::default();
    for second in (2..=seconds).step_by(2) {
        let round: BTreeMap<_, _> = (0..12).map(|it| (NodeId(it), vitals(it, second))).collect();
        health.observe(Moment(Duration::from_secs(second)), &round);
        look(second, &health);
    }
}

/// Each second of ten minutes at which the slow nodes change, with what they are then.
fn verdicts(vitals: impl Fn(u64, u64) -> Vitals) -> Vec<(u64, Vec<u64>)> {
    let mut verdicts = vec![(0, Vec::new())];
    play(600, vitals, |second, health| {
        let slow = Vec::from_iter(health.slow().map(|(node, _)| node.0));
        if verdicts.last().unwrap().1 != slow {
            verdicts.push((second, slow));
        }
    });
    verdicts.split_off(1)
}

/// Node 3 is `ill` whenever `is_ill` says so.
fn one(ill: Vitals, is_ill: impl Fn(u64) -> bool) -> impl Fn(u64, u64) -> Vitals {
    move |node, second| if node == 3 && is_ill(second) { ill } else { WELL }
}

#[test]
fn a_log_that_waits_behind_a_copy_makes_a_node_slow_only_if_its_tenants_suffer() {
    let copying = |vitals| Vitals { flush: Some(0.02), is_copying: true, ..vitals };
    assert_eq!(verdicts(one(copying(WELL), |_| true)), []);
    assert_eq!(verdicts(one(copying(STRAINED), |_| true)), [(4, vec![3])]);
}

#[test]
fn each_kind_of_slow_node_is_found_in_six_seconds_and_let_go_when_it_has_been_well_for_thirty() {
    let kinds = [
        (Symptom::RoundTrip, FAR),
        (Symptom::Flush, Vitals { flush: Some(0.02), ..WELL }),
        (Symptom::Stolen, ROBBED),
        (Symptom::ServiceTime, STRAINED),
    ];
    for (symptom, ill) in kinds {
        let story = one(ill, |second| (101..=200).contains(&second));
        assert_eq!(verdicts(&story), [(106, vec![3]), (230, vec![])], "{symptom:?}");
        play(106, story, |_, health| assert!(health.slow().all(|it| it.1.symptom == symptom)));
    }
}

/// Its probes come back about a millisecond later, which is far from the margin.
#[test]
fn a_node_is_slow_if_another_task_takes_two_fifths_of_its_processors_and_not_of_spare_ones() {
    let on = |processors: f32, others_share: f32, waiting_threads| {
        let (cores, own_cores, mut vitals) = (4.0, 1.6, WELL);
        let idle_cores = processors * (1.0 - others_share) - own_cores;
        let stolen_share = 0.0;
        let cpu =
            CpuUse { cores, processors, own_cores, idle_cores, stolen_share, waiting_threads };
        vitals.note_processors(&cpu);
        vitals
    };
    for (processors, waiting_threads, is_slow) in
        [(4.0, 0.3, true), (4.0, 0.01, false), (32.0, 1.0, true), (32.0, 0.1, false)]
    {
        let unfelt = Vitals { round_trip: Some(0.003), ..on(processors, 0.55, waiting_threads) };
        let felt = Vitals { service_time: Some(0.024), ..unfelt };
        let found =
            |ill| verdicts(|node, _| if node == 3 { ill } else { on(processors, 0.15, 0.1) });
        assert_eq!(found(felt), Vec::from_iter(is_slow.then(|| (6, vec![3]))));
        assert_eq!(found(unfelt), []);
    }
    assert_eq!(verdicts(|node, _| on(32.0, 0.95, node as f32)), [], "they share one full machine");
}

#[test]
fn the_kernels_work_for_a_busy_node_is_not_another_tasks() {
    let busy = Vitals { demand: 0.4, others: 0.5, utilization: 0.9, ..WELL };
    let calm = Vitals { demand: 0.1, others: 0.15, utilization: 0.25, ..WELL };
    assert_eq!(verdicts(|node, _| if node == 3 { busy } else { calm }), []);
}

#[test]
fn of_two_nodes_on_one_machine_the_idle_one_is_not_slow() {
    let (mut health, idle) = (Health::default(), Vitals { others: 0.5, demand: 0.0, ..WELL });
    let round = BTreeMap::from([(NodeId(0), WELL), (NodeId(1), idle)]);
    (0..10).for_each(|it| health.observe(Moment(Duration::from_secs(2 * it)), &round));
    assert_eq!(health.slow().count(), 0);
}

#[test]
fn hiccups_and_differences_that_no_tenant_would_feel_are_let_be() {
    assert_eq!(verdicts(one(FAR, |second| second % 20 < 4)), []);
    let quick = Vitals { flush: Some(0.0002), round_trip: Some(0.0001), ..WELL };
    assert_eq!(verdicts(|node, _| if node == 3 { WELL } else { quick }), []);
}

#[test]
fn a_node_whose_tenants_are_slow_by_themselves_is_neither_slow_nor_strained() {
    play(100, one(Vitals { over_limit: 1.0, ..WELL }, |_| true), |_, health| {
        assert!(health.slow().next().is_none() && !health.is_strained(NodeId(3)));
    });
}

#[test]
fn a_fleet_that_is_slow_everywhere_is_strained_and_has_no_slow_node() {
    let awful = Vitals { round_trip: Some(0.03), flush: Some(0.05), stolen: 0.4, ..STRAINED };
    play(
        100,
        |_, _| awful,
        |second, health| {
            assert!(health.slow().next().is_none());
            assert_eq!(health.is_strained(NodeId(3)), second >= 6);
        },
    );
}

#[test]
fn no_more_than_a_quarter_of_the_nodes_are_held_and_those_are_the_worst() {
    let trip = |node| Some(0.002 + 0.005 * u64::saturating_sub(node, 6) as f32);
    assert_eq!(
        verdicts(|node, _| Vitals { round_trip: trip(node), ..WELL }),
        [(6, vec![9, 10, 11])]
    );
}

#[test]
fn a_node_that_keeps_relapsing_is_soon_held_for_good() {
    let verdicts = verdicts(one(FAR, |second| second % 100 < 30));
    assert_eq!(Vec::from_iter(verdicts.iter().map(|it| it.0)), [6, 58, 104, 188, 204]);
}

#[test]
fn short_spells_that_wander_through_the_fleet_soon_move_nothing() {
    let wandering = |node, second| if second / 8 % 12 == node { ROBBED } else { WELL };
    let verdicts = verdicts(wandering);
    assert!(verdicts.last().unwrap().0 < 100, "{verdicts:?}");
}

#[test]
fn a_node_that_carries_more_than_its_peers_is_given_time_to_be_balanced() {
    assert_eq!(verdicts(one(Vitals { demand: 0.5, ..FAR }, |_| true)), [(12, vec![3])]);
}

#[test]
fn a_starved_node_is_found_in_four_seconds_however_much_it_carries_but_one_stall_is_let_be() {
    let starved = Vitals { round_trip: Some(0.012), demand: 0.5, ..STRAINED };
    assert_eq!(verdicts(one(starved, |_| true)), [(4, vec![3])]);
    assert_eq!(verdicts(one(starved, |second| second % 20 == 0)), []);
}

#[test]
fn a_node_that_its_own_tenants_overload_is_strained_and_not_slow() {
    let full = Vitals { round_trip: Some(0.009), utilization: 0.85, ..STRAINED };
    play(100, one(Vitals { demand: 0.5, ..full }, |_| true), |second, health| {
        assert!(health.slow().next().is_none() && !health.is_suspect(NodeId(3)));
        assert_eq!(health.is_strained(NodeId(3)), second >= 6);
    });
    assert_eq!(verdicts(one(full, |_| true)), [(6, vec![3])], "but one that a neighbour fills is");
}

#[test]
fn a_node_that_is_busy_with_other_work_than_its_tenants_is_not_slow() {
    assert_eq!(verdicts(one(Vitals { own_use: 0.8, utilization: 0.9, ..FAR }, |_| true)), []);
}

#[test]
fn a_slow_prober_makes_no_other_node_seem_slow() {
    let probes = [(0, 0.001), (0, 0.011), (1, 0.011), (1, 0.002), (2, 0.011), (2, 0.012)];
    let trips = round_trips(probes.into_iter().map(|(node, seconds)| (NodeId(node), seconds)));
    assert_eq!(Vec::from_iter(trips.into_values()), [0.001, 0.002, 0.011]);
}

#[test]
fn a_machine_that_the_packets_of_its_own_tenants_fill_is_not_slow() {
    let on = |processors: f32| {
        let (mut vitals, idle_cores) = (FAR, 0.8);
        let cpu = CpuUse { cores: 4.0, own_cores: 1.6, waiting_threads: 1.0, ..CpuUse::default() };
        vitals.note_processors(&CpuUse { processors, idle_cores, ..cpu });
        verdicts(one(Vitals { others: WELL.others, ..vitals }, |_| true))
    };
    assert_eq!((on(4.0), on(32.0)), (vec![], vec![(6, vec![3])]));
}

#[test]
fn a_node_that_is_well_again_is_let_go_in_eight_seconds_if_its_peers_are_nearly_full() {
    let story = one(FAR, |second| (101..=200).contains(&second));
    let vitals = |node, second| match node {
        3 => story(node, second),
        _ => Vitals { own_use: 0.8, utilization: 0.8, ..WELL },
    };
    assert_eq!(verdicts(vitals), [(106, vec![3]), (208, vec![])]);
}
