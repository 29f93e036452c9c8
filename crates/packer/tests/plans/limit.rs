//! How what machines and tenants are measured to have bounds the packing.

use std::time::Duration;

use rookery_packer::{
    Arrivals, Busy, CpuUse, Derating, Level, Peaks, Processor, Processors, Second, nodes_min,
};
use rookery_runtime::{Moment, NodeId};

use crate::stage::{Stage, cpu};
use crate::{nodes, spread_over_nine};

fn in_use_after(change: impl Fn(&mut Stage)) -> usize {
    let mut stage = spread_over_nine(|_, _| cpu(0.1));
    change(&mut stage);
    stage.act();
    stage.in_use().len()
}

#[test]
fn the_nearer_a_tenant_is_to_the_limit_the_fewer_nodes_may_be_emptied() {
    let allowed = |tail_seconds| {
        let mut nodes = [Busy { tenants: 0.25, background: 0.0, tail_seconds: 0.005 }; 12];
        nodes[7].tail_seconds = tail_seconds;
        nodes_min(&nodes)
    };
    let expected = [Some(4), Some(5), Some(9), None, None];
    assert_eq!([0.01, 0.02, 0.035, 0.045, 0.2].map(allowed), expected);
    assert_eq!([0, 7].map(|least| in_use_after(|it| it.fleet.nodes_min = least)), [3, 7]);
}

#[test]
fn a_load_that_costs_the_machines_more_than_the_process_keeps_more_of_them() {
    let at = |processor: Processor| {
        in_use_after(|it| it.fleet.nodes.iter_mut().for_each(|node| node.processor = processor))
    };
    assert!(at(Processor { price: 2.5, background_cores: 0.0 }) >= 4);
    assert!(at(Processor { price: 1.0, background_cores: 1.6 }) >= 4);
}

#[test]
fn a_machine_is_as_busy_as_all_its_work_makes_it_unless_the_node_never_waits_for_that() {
    let utilization = |cores, idle_cores, waiting_threads| {
        CpuUse { cores, own_cores: 1.0, idle_cores, waiting_threads, ..CpuUse::default() }
            .utilization()
    };
    assert_eq!(utilization(4.0, 1.0, 0.5), 0.75, "a tunnel takes two cores");
    assert_eq!(utilization(2.0, 20.0, 0.0), 0.5, "it is given two cores of a large machine");
    assert_eq!(utilization(4.0, 0.0, 0.0), 0.5, "the other work gives way");
    assert_eq!(utilization(4.0, 0.0, 2.0), 1.0);
}

/// Four machines with `processors` each, on which a tunnel takes as much as the node does. The third is
/// half as fast, and the last holds nothing.
fn run_machines(prices: &mut Processors, processors: f32, profiled: f32) -> [f32; 4] {
    for (node, profiled, slowness) in (0..50)
        .flat_map(|_| [(0, profiled, 0.75), (1, profiled, 0.75), (2, profiled, 1.5), (3, 0.0, 1.0)])
    {
        let own_cores = 0.01 + profiled * slowness;
        let idle_cores = processors - 2.0 * own_cores;
        let cpu = CpuUse {
            cores: 4.0,
            processors,
            own_cores,
            idle_cores,
            stolen_share: 0.0,
            waiting_threads: 1.0,
        };
        prices.observe(NodeId(node), profiled, cpu);
    }
    [0, 1, 2, 3].map(|node| (prices.of(NodeId(node)).price * 10.0).round() / 10.0)
}

#[test]
fn each_machine_has_its_own_price_which_is_learned_only_under_load() {
    let mut prices = Processors::default();
    assert_eq!(run_machines(&mut prices, 4.0, 0.001), [1.0; 4]);
    assert_eq!(run_machines(&mut prices, 4.0, 1.0), [1.5, 1.5, 3.0, 2.0]);
    assert_eq!(run_machines(&mut prices, 4.0, 0.001), [1.5, 1.5, 3.0, 2.0]);
    let shared = run_machines(&mut Processors::default(), 32.0, 1.0);
    assert_eq!(shared, [0.8, 0.8, 1.5, 1.0], "other work on a shared machine is not the node's");
}

#[test]
fn a_load_that_pauses_keeps_its_nodes_but_a_steady_one_is_not_held_to_a_bad_minute() {
    let nodes_min_at = |end: u32, level: fn(u32) -> (f32, usize)| {
        let mut peaks = Peaks::default();
        for (second, (tps, nodes)) in (0..=end).map(|second| (second, level(second))) {
            peaks.observe(Second(second.into()), Level { tps, nodes });
        }
        peaks.nodes_min(level(end).0)
    };
    let pausing = |second| if second < 300 { (30e3, 11) } else { (0.0, 1) };
    assert_eq!([400, 2400, 3100].map(|end| nodes_min_at(end, pausing)), [11, 11, 0]);
    assert_eq!(nodes_min_at(400, |second| (30e3, if second < 200 { 12 } else { 7 })), 0);
    assert_eq!(nodes_min_at(400, |second| if second == 90 { (30e3, 11) } else { (5.0, 1) }), 0);
}

#[test]
fn young_tenants_keep_cores_for_ten_minutes_or_until_there_is_traffic_to_go_by() {
    let mut arrivals = Arrivals::default();
    let mut cores_at = |second: f64, declared_tps, tps| {
        arrivals.observe(Second(second), declared_tps);
        arrivals.cores_min(tps)
    };
    assert_eq!(cores_at(0.0, 900_000, 0.0), 0.0, "those that were there at first are not young");
    assert_eq!(cores_at(100.0, 1_400_000, 0.0), 50.0);
    assert_eq!(cores_at(690.0, 1_400_000, 20.0), 0.0);
    assert_eq!(cores_at(695.0, 1_400_000, 0.0), 50.0);
    assert_eq!(cores_at(705.0, 1_400_000, 0.0), 0.0);
}

#[test]
fn tenants_that_are_over_the_limit_below_the_ceilings_are_spread_onto_idle_nodes() {
    let mut stage = nodes(6, 0);
    for tenant in 0..30 {
        stage.add([0, 1, 2].map(|seat| (tenant + seat) % 3), |_| cpu(0.14));
    }
    let pressure = stage.act().nodes[0].present_fullness.greatest().1;
    assert_eq!(stage.in_use().len(), 3);

    let (mut derating, at) = (Derating::default(), |second| Moment(Duration::from_secs(second)));
    assert!(!derating.observe(at(0), Some(0.2)), "an idle node is not slow for want of capacity");
    assert!(derating.observe(at(2), Some(pressure)));
    assert!(!derating.observe(at(4), Some(0.9)), "relief is given time");
    stage.fleet.derating = derating.share;
    (0..5).for_each(|_| _ = stage.act());
    assert!(stage.in_use().len() > 3, "and they are not packed again");

    (5..7200).for_each(|second| _ = derating.observe(at(second), None));
    assert_eq!(derating.share, 1.0);
}

#[test]
fn a_fleet_whose_processors_are_all_but_full_copies_nothing() {
    let mut stage = nodes(6, 0);
    for (leader, count) in (0..6).zip([60, 34, 34, 34, 34, 34]) {
        for _ in 0..count {
            stage.add([0, 1, 2].map(|seat| (leader + seat) % 6), |_| cpu(0.06));
        }
    }
    stage.fleet.is_calm = false;
    assert!(stage.act().moves.is_empty());
}

#[test]
fn the_nodes_that_are_being_emptied_are_finished_before_others_are_chosen() {
    let mut stage = spread_over_nine(|_, _| cpu(0.01));
    stage.fleet.nodes[4].is_spare = true;
    stage.act();
    assert_eq!(stage.in_use(), [0, 1, 2, 3, 5, 6, 7, 8]);
    stage.act();
    assert_eq!(stage.in_use().len(), 3);
}
