//! How what machines and tenants are measured to have bounds the packing.

use rookery_packer::{Arrivals, CpuUse, Level, Peaks, Second};

use crate::spread_over_nine;
use crate::stage::{Stage, cpu};

fn in_use_after(change: impl Fn(&mut Stage)) -> usize {
    let mut stage = spread_over_nine(|_, _| cpu(0.1));
    change(&mut stage);
    stage.act();
    stage.in_use().len()
}

#[test]
fn no_node_is_emptied_that_would_leave_fewer_than_latency_allows() {
    assert_eq!([0, 7].map(|least| in_use_after(|it| it.fleet.nodes_min = least)), [3, 7]);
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
fn the_nodes_that_are_being_emptied_are_finished_before_others_are_chosen() {
    let mut stage = spread_over_nine(|_, _| cpu(0.01));
    stage.fleet.nodes[4].is_spare = true;
    stage.act();
    assert_eq!(stage.in_use(), [0, 1, 2, 3, 5, 6, 7, 8]);
    stage.act();
    assert_eq!(stage.in_use().len(), 3);
}
