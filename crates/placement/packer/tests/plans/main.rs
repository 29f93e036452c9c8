//! What the packer does with small fleets, and how well it does with a large one.

mod descent;
mod health;
mod larkspur;
mod leaders;
mod limit;
mod nearly_full;
mod stage;
mod sums;

use rookery_layout::TenantId;
use rookery_packer::{Demand, Load, Partition, Profile, RECENT_SLOTS, Resource, Second};
use rookery_runtime::NodeId;

use stage::{GB, Stage, capacity, cpu, log};

/// Each has a ceiling of 3.2 cores, and of 20 MB of log a second.
fn nodes(count: u64, zones: u64) -> Stage {
    Stage::new(count, zones, capacity(3.2 / 0.95, 100.0, 100))
}

fn spread_over_nine(load: impl Fn(u64, usize) -> Load) -> Stage {
    let mut stage = nodes(9, 3);
    for tenant in 0..30 {
        stage.add([0, 1, 2].map(|seat| (tenant + seat) % 9), |slot| load(tenant, slot));
    }
    stage
}

#[test]
fn quiet_tenants_end_up_on_one_node_in_each_zone_and_then_nothing_moves() {
    let mut stage = spread_over_nine(|_, _| log(0.1));
    stage.act();
    assert_eq!(stage.in_use().len(), 3);
    stage.assert_spread();
    assert!(stage.act().moves.is_empty());
}

#[test]
fn a_node_at_which_connections_are_pinned_keeps_their_leader_and_is_not_emptied() {
    let mut stage = spread_over_nine(|_, _| log(0.1));
    for partition in [3, 6] {
        stage.fleet.partitions[partition].pinned_at = Some(NodeId(partition as u64));
    }
    stage.act();
    assert_eq!([3, 6].map(|partition| stage.fleet.partitions[partition].voters[0].0), [3, 6]);
    assert_eq!(stage.in_use().len(), 4);
}

#[test]
fn a_pinned_leader_is_the_last_to_leave_a_node_that_is_short_of_processor() {
    let leaders_after = |pinned: usize| {
        let mut stage = nodes(9, 0);
        for (tenant, cores) in (0..4).zip([1.2, 1.0, 0.8, 0.6]) {
            let partition = stage.add([0, 1 + 2 * tenant, 2 + 2 * tenant], |_| cpu(cores));
            partition.pinned_at = ((tenant as usize) < pinned).then_some(NodeId(0));
        }
        stage.act();
        Vec::from_iter(stage.fleet.partitions.iter().map(|it| it.voters[0] == NodeId(0)))
    };
    assert_eq!(leaders_after(1), [true, false, true, true]);
    assert_eq!(leaders_after(4), [false, true, true, true]);
}

#[test]
fn tenants_share_nodes_only_if_their_peaks_do_not_coincide() {
    let together = |_, slot: usize| log(if slot == RECENT_SLOTS + 5 { 1.0 } else { 0.1 });
    let by_turns = |tenant, slot: usize| together(tenant, slot + tenant as usize % 3);
    let nodes_for = |mut stage: Stage| {
        stage.act();
        assert!(stage.fullest() <= 0.851);
        stage.in_use().len()
    };
    assert_eq!(nodes_for(spread_over_nine(together)), 6);
    assert_eq!(nodes_for(spread_over_nine(by_turns)), 3);
}

#[test]
fn room_is_kept_for_the_leaders_of_a_node_that_fails() {
    // Three nodes would be at 0.63 of their ceilings, and two at 0.94.
    let mut stage = spread_over_nine(|_, _| cpu(0.2));
    stage.act();
    assert!((4..=5).contains(&stage.in_use().len()), "{:?}", stage.in_use());
    assert!(stage.fullest() <= 0.851);
}

#[test]
fn a_reserve_for_a_failure_is_worth_no_forwarding_and_no_moves_in_a_fleet_that_lacks_it() {
    let moves = |nodes_count, is_pinned: bool| {
        let mut stage = nodes(nodes_count, 0);
        for tenant in 0..40 {
            let voters = [[0, 1, 2], [1, 2, 3], [2, 1, 0], [3, 0, 2]][tenant % 4];
            stage.add(voters, |_| cpu(0.22)).pinned_at = is_pinned.then_some(NodeId(voters[0]));
        }
        let moves = stage.act().moves.len();
        let is_forwarded = |it: &Partition| it.pinned_at.is_some_and(|node| node != it.voters[0]);
        assert!(!stage.fleet.partitions.iter().any(is_forwarded));
        moves
    };
    assert_eq!(moves(4, false), 0);
    assert!(moves(6, false) > 0 && moves(6, true) > 0);
}

#[test]
fn a_node_short_of_processor_gives_up_leaders_and_copies_nothing() {
    let mut stage = nodes(6, 0);
    (0..20).for_each(|_| _ = stage.add([0, 1, 2], |_| cpu(0.2)));
    let plan = stage.act();
    assert!(!plan.moves.is_empty() && plan.moves.iter().all(|it| it.copies == 0));
    assert!(stage.fullest() <= 1.0);
}

#[test]
fn empty_nodes_are_brought_back_as_load_grows_but_no_more_than_are_needed() {
    let mut stage = nodes(12, 0);
    (0..20).for_each(|_| _ = stage.add([0, 1, 2], |_| log(1.5)));
    stage.fleet.is_calm = false;
    assert!(stage.fullest() > 1.4);
    stage.act();
    assert!((5..=6).contains(&stage.in_use().len()), "{:?}", stage.in_use());
    assert!(stage.fullest() <= 0.851);
}

#[test]
fn a_burst_that_is_over_moves_nothing() {
    let mut stage = nodes(6, 0);
    (0..20).for_each(|_| _ = stage.add([0, 1, 2], |slot| log(if slot == 3 { 9.0 } else { 0.1 })));
    assert!(stage.act().moves.is_empty());
}

#[test]
fn a_fleet_with_no_room_names_what_is_short_and_overloads_no_other_node() {
    let mut stage = nodes(4, 0);
    (0..40).for_each(|_| _ = stage.add([0, 1, 2], |_| log(1.0)));
    let plan = stage.act();
    assert!(plan.nodes.iter().any(|node| node.shortage == Some(Resource::DiskWrites)));
    assert!(plan.nodes[3].planned_fullness.greatest().1 <= 1.0);
    assert!(stage.act().moves.is_empty());
}

#[test]
fn the_nodes_with_the_most_to_copy_are_the_ones_that_stay() {
    let mut stage = nodes(6, 0);
    stage.add_sized([3, 4, 5], 20 * GB, 0, |_| Load::default());
    (0..50).for_each(|_| _ = stage.add([0, 1, 2], |_| Load::default()));
    stage.act();
    assert_eq!(stage.in_use(), [3, 4, 5]);
}

#[test]
fn what_an_operator_placed_or_nobody_has_measured_stays_where_it_is() {
    let mut stage = nodes(9, 0);
    stage.add([0, 1, 2], |_| Load::default()).is_fixed = true;
    stage.add([3, 4, 5], |_| Load::default()).demand = Demand::expected(10 * GB, 200);
    stage.add([6, 7, 8], |_| Load::default());
    assert_eq!(stage.act().moves.len(), 1);
    assert_eq!(stage.in_use(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn an_absurd_profile_is_no_profile_and_an_absurd_node_is_given_nothing() {
    let now = Second(1e9);
    for absurd in [f32::NAN, f32::INFINITY, -1.0, 1e20] {
        let mut profile = Profile::default();
        profile.record(now, 10.0, cpu(absurd));
        assert!(Demand::measured(&profile, now, 100).is_none(), "{absurd}");

        let mut stage = nodes(4, 0);
        (0..40).for_each(|_| _ = stage.add([0, 1, 2], |_| log(1.0)));
        stage.fleet.nodes[3].capacity.as_mut().unwrap().disk.amplification = f64::from(absurd);
        assert!(stage.act().moves.is_empty(), "{absurd}");
    }
}

#[test]
fn nothing_is_packed_tighter_while_a_node_is_away() {
    let mut stage = spread_over_nine(|_, _| log(0.1));
    stage.fleet.nodes[4].capacity = None;
    assert!(stage.act().moves.is_empty());
}

#[test]
fn a_flood_is_planned_for_at_little_more_than_its_declared_rate() {
    let (mut profile, now) = (Profile::default(), Second(1e9));
    profile.record(now, 60.0, Load { transactions: 5000.0, ..cpu(2.0) });
    let cores =
        |tps| Demand::measured(&profile, now, tps).unwrap().peak(true).of(Resource::Processor);
    assert!((cores(5000) - 2.0).abs() < 0.01 && (cores(100) - 0.06).abs() < 0.001);
}

#[test]
fn partitions_that_share_transactions_are_led_from_one_node_if_it_has_room() {
    let leaders_at = |cores| {
        let mut stage = nodes(3, 0);
        for voters in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
            let partition = stage.add(voters, |_| cpu(cores));
            (partition.tenant, partition.shares_transactions) = (TenantId(1), true);
        }
        stage.act();
        assert!(stage.act().moves.is_empty());
        stage.fleet.partitions.iter().filter(|it| it.voters[0] == NodeId(0)).count()
    };
    assert_eq!((leaders_at(0.5), leaders_at(1.5)), (3, 1));
}

#[test]
fn a_plan_that_is_carried_out_a_few_moves_at_a_time_ends_where_it_was_going() {
    let mut stage = spread_over_nine(|tenant, _| log(0.5 + tenant as f32 / 30.0));
    let planned = stage.act_on_first(0);
    let rounds = (0..100).take_while(|_| {
        assert!(stage.fullest() <= 0.851);
        !stage.act_on_first(2).moves.is_empty()
    });
    assert!(rounds.count() <= planned.moves.len());
    assert_eq!(stage.in_use().len(), 6);
}
