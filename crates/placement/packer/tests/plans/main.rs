//! What the packer does with small fleets, and how well it does with a large one.

mod days;
mod health;
mod larkspur;
mod stage;
mod sums;

use std::collections::BTreeSet;

use rookery_packer::{
    Condition, CpuUse, Demand, Experience, FILL, Knees, Load, Mobility, NOW, Planner, Profile,
    Reason, Resource, Second, Stay,
};
use rookery_runtime::{Moment, NodeId};

use stage::{GB, Stage, capacity, cpu, log};

/// Each has a ceiling of 3.2 cores, and of 20 MB of log a second.
fn nodes(count: u64, zones: u64) -> Stage {
    Stage::new(count, zones, capacity(3.8904, 100.0, 100))
}

fn spread_over_nine(load: impl Fn(u64, usize) -> Load) -> Stage {
    let mut stage = nodes(9, 3);
    for tenant in 0..30 {
        stage.add([0, 1, 2].map(|seat| (tenant + seat) % 9), |slot| load(tenant, slot));
    }
    stage
}

fn led_by(stage: &Stage, node: u64) -> usize {
    stage.fleet.partitions.iter().filter(|it| it.voters[0].0 == node).count()
}

#[test]
fn quiet_tenants_end_up_on_one_node_in_each_zone_beside_a_spare() {
    let mut stage = spread_over_nine(|_, _| log(0.1));
    let plan = stage.settle();
    assert_eq!((stage.in_use().len(), plan.nodes_wanted), (3, 4));
    assert!(plan.nodes.iter().all(|it| it.stays == (it.replicas > 0).then_some(Stay::Copies)));
    stage.assert_spread();
}

#[test]
fn a_new_fleet_is_emptied_a_quarter_at_a_time_and_no_replica_moves_twice() {
    let mut stage = nodes(99, 3);
    (0..990).for_each(|it| _ = stage.add([0, 1, 2].map(|seat| (it + seat) % 99), |_| cpu(0.03)));
    assert!(stage.act().moves.is_empty(), "at first nothing is known");
    let (mut copies, mut counts) = (0, vec![99]);
    for _ in 0..12 {
        copies += stage.act().moves.iter().map(|it| it.copies).sum::<usize>();
        counts.push(stage.in_use().len());
    }
    assert!(counts.windows(2).all(|it| it[1] >= it[0] * 3 / 4) && counts[12] == 12, "{counts:?}");
    assert!(copies <= 3 * 990 * (99 - 12) / 99 + 30, "{copies}");
}

#[test]
fn pools_that_stay_make_a_node_the_last_to_be_emptied_and_only_a_refusal_keeps_it() {
    let in_use = |pinned: std::ops::Range<usize>, refusing: &[usize]| {
        let mut stage = spread_over_nine(|_, _| cpu(0.01));
        for partition in &mut stage.fleet.partitions {
            partition.pinned_at =
                Some(partition.voters[0]).filter(|it| pinned.contains(&(it.0 as usize)));
        }
        refusing.iter().for_each(|&it| stage.fleet.nodes[it].keeps_sessions = true);
        let plan = stage.settle();
        assert!(refusing.iter().all(|&it| plan.nodes[it].stays.is_some()));
        stage.in_use()
    };
    assert_eq!(in_use(6..9, &[]), [6, 7, 8]);
    assert_eq!(in_use(0..9, &[]).len(), 4, "the spare may as well keep its pools");
    assert_eq!(in_use(0..0, &[3, 4, 6, 7, 8]), [3, 4, 6, 7, 8]);
}

#[test]
fn a_pinned_leader_is_the_last_to_leave_a_node_that_is_short_of_processor_and_comes_back() {
    let stage_with = |pinned: usize, scale: f32| {
        let mut stage = nodes(9, 0);
        for (tenant, cores) in (0..4).zip([1.2, 1.0, 0.8, 0.6]) {
            let partition = stage.add([0, 1 + 2 * tenant, 2 + 2 * tenant], |_| cpu(cores * scale));
            partition.pinned_at = ((tenant as usize) < pinned).then_some(NodeId(0));
        }
        stage
    };
    let leaders_after = |pinned| {
        let mut stage = stage_with(pinned, 1.0);
        stage.act();
        Vec::from_iter(stage.fleet.partitions.iter().map(|it| it.voters[0] == NodeId(0)))
    };
    assert_eq!(leaders_after(1)[..2], [true, false]);
    assert!(!leaders_after(4)[0]);
    let mut calm = stage_with(4, 0.3);
    calm.fleet.partitions.iter_mut().for_each(|it| it.voters.reverse());
    calm.settle();
    assert_eq!(led_by(&calm, 0), 4);
}

#[test]
fn a_split_tenant_is_not_led_from_a_busy_node_that_has_all_its_connections() {
    let mut stage = nodes(8, 0);
    for part in 0..8 {
        let part = stage.add([0, 1, 2].map(|seat| (part + seat) % 8), |_| cpu(0.5));
        (part.pinned_at, part.is_part) = (Some(NodeId(0)), true);
    }
    stage.fleet.nodes.iter_mut().for_each(|it| it.keeps_sessions = true);
    stage.settle();
    assert_eq!(led_by(&stage, 0), 0);
}

#[test]
fn tenants_share_nodes_only_if_their_peaks_do_not_coincide() {
    let together = |_, slot: usize| log(if slot == 6 { 0.9 } else { 0.1 });
    let by_turns = |tenant, slot: usize| together(tenant, slot + tenant as usize % 3);
    let nodes_for = |mut stage: Stage| {
        stage.settle();
        assert!(stage.fullest() <= FILL);
        stage.in_use().len()
    };
    assert_eq!(nodes_for(spread_over_nine(together)), 6);
    assert_eq!(nodes_for(spread_over_nine(by_turns)), 3);
}

#[test]
fn room_is_kept_for_the_leaders_of_a_node_that_fails() {
    // Three nodes would be at 0.63 of their ceilings, and two at 0.94.
    let mut stage = spread_over_nine(|_, _| cpu(0.2));
    stage.settle();
    assert_eq!(stage.in_use().len(), 4);
    assert!(stage.fullest() <= 1.0);
}

/// Six nodes in two sets, each at 0.7 of its ceiling. Every fourth pool stays where it is.
fn two_sets() -> Stage {
    let mut stage = nodes(6, 3);
    for tenant in 0..96 {
        let voters = [0, 1, 2].map(|seat| tenant % 2 * 3 + (tenant / 2 + seat) % 3);
        stage.add(voters, |_| cpu(0.14)).pinned_at = (tenant >= 72).then_some(NodeId(voters[0]));
    }
    stage
}

#[test]
fn no_heir_would_be_past_its_ceiling_and_no_leader_moves_for_that() {
    let mut stage = two_sets();
    assert!(stage.fullest() > 1.39);
    let plan = stage.act();
    assert!(stage.fullest() <= 1.0, "{}", stage.fullest());
    assert_eq!([0, 1, 2, 3, 4, 5].map(|it| led_by(&stage, it)), [16; 6]);
    assert!(plan.moves.iter().map(|it| it.copies).sum::<usize>() <= 6 * 4);
    assert!(stage.act().moves.is_empty());
}

#[test]
fn no_heir_gets_a_copy_in_a_rise_or_in_a_short_lull_of_a_load_that_leaves_no_room() {
    let copies = |stage: &mut Stage| stage.act().moves.iter().map(|it| it.copies).sum::<usize>();
    let mut rising = two_sets();
    rising.act_on_first(0);
    rising.fleet.counted_cores = 10.0;
    assert!(copies(&mut rising) == 0 && copies(&mut rising) > 0);
    let mut lull = nodes(6, 3);
    for partition in two_sets().fleet.partitions {
        let voters = [0, 1, 2].map(|seat| partition.voters[seat].0);
        lull.add(voters, |slot| cpu(if slot == NOW + 1 { 0.16 } else { 0.0 }));
    }
    assert_eq!(copies(&mut lull), 0);
}

/// Nodes that lead twenty partitions each, of so many cores together. Those of node 0 are `large` bytes, and `may_be_handed` to the others.
fn led_with(cores: [f32; 4], large: u64, may_be_handed: bool) -> Stage {
    let mut stage = nodes(6, 0);
    for node in (0..4).flat_map(|node| [node; 20]) {
        let followers = if node == 0 && may_be_handed { [1, 2] } else { [4, 5] };
        let (voters, bytes) =
            ([node, followers[0], followers[1]], if node == 0 { large } else { 0 });
        stage.add_sized(voters, bytes, 0, |_| cpu(cores[node as usize] / 20.0));
    }
    stage.fleet.nodes.iter_mut().for_each(|it| it.keeps_sessions = true);
    stage.fleet.nodes[4..].iter_mut().for_each(|it| it.condition = Condition::Suspect);
    stage
}

fn reliefs(stage: &mut Stage) -> usize {
    stage.act().moves.iter().filter(|it| matches!(it.reason, Reason::Relieve { .. })).count()
}

#[test]
fn a_node_just_past_its_ceiling_passes_nothing_to_one_just_short_of_it() {
    let [close, apart] = [3.04, 2.7].map(|others| [3.26, others, others, others]);
    assert_eq!(reliefs(&mut led_with(close, 0, true)), 0);
    assert!(reliefs(&mut led_with(apart, 0, true)) > 0);
    assert_eq!(reliefs(&mut led_with(apart, 0, false)), 0, "a copy needs a wider gap");
}

#[test]
fn a_copy_waits_until_the_gap_has_lasted_as_long_as_it_will_take_to_pay_for_itself() {
    let minutes = [GB / 1000, GB / 4, 100 * GB / 40].map(|bytes| {
        let mut stage = led_with([3.4, 1.0, 1.0, 1.0], bytes, false);
        // So that it is given no heirs, to which it could hand over.
        stage.fleet.partitions.iter_mut().for_each(|it| it.mobility = Mobility::Resting);
        (0..20).find(|_| reliefs(&mut stage) > 0)
    });
    assert_eq!(minutes, [0, 1, 5].map(Some));
}

#[test]
fn in_a_rise_leaders_are_evened_out_while_there_is_room() {
    let reliefs_after = |counted_cores| {
        let mut stage = led_with([2.0, 1.3, 1.3, 1.3], 0, true);
        stage.fleet.counted_cores = 1.0;
        assert_eq!(reliefs(&mut stage), 0);
        stage.fleet.counted_cores = counted_cores;
        reliefs(&mut stage)
    };
    assert!(reliefs_after(1.0) == 0 && reliefs_after(1.3) > 0);
}

#[test]
fn a_node_that_has_restarted_is_given_its_share_at_once_but_no_pool_is_left_behind() {
    let mut stage = nodes(3, 0);
    for tenant in 0..30 {
        let voters = [[1, 2, 0], [2, 1, 0]][tenant % 2];
        stage.add(voters, |_| cpu(0.1)).pinned_at = (tenant < 10).then_some(NodeId(voters[0]));
    }
    let ceilings = stage.fleet.nodes[0].ceilings.take();
    assert!(stage.act().moves.is_empty());
    stage.fleet.nodes[0].ceilings = ceilings;
    let plan = stage.act();
    assert!(plan.moves.iter().all(|it| it.partition >= 10 && it.copies == 0));
    assert_eq!([0, 1, 2].map(|it| led_by(&stage, it)), [10; 3]);
}

#[test]
fn a_node_short_of_processor_gives_up_leaders_and_copies_nothing() {
    let mut stage = nodes(6, 0);
    (0..20).for_each(|_| _ = stage.add([0, 1, 2], |_| cpu(0.2)));
    let plan = stage.act();
    assert!(!plan.moves.is_empty() && plan.moves.iter().all(|it| it.copies == 0));
    assert!(stage.fullest_while_all_run() <= 0.75);
}

#[test]
fn nothing_moves_in_a_fleet_that_is_light_or_nearly_even_or_full_everywhere() {
    for cores in [[0.09, 0.01, 0.01], [0.145, 0.14, 0.137], [0.3, 0.25, 0.2]] {
        let mut stage = nodes(3, 0);
        (0..60).for_each(|it| {
            _ = stage.add([0, 1, 2].map(|seat| (it + seat) % 3), |_| cpu(cores[it as usize % 3]))
        });
        assert!(stage.act().moves.is_empty(), "{cores:?}");
    }
}

#[test]
fn no_leader_is_passed_to_a_node_whose_processors_are_full_whatever_its_work_is_priced_at() {
    let moves = |condition| {
        let mut stage = nodes(3, 0);
        (0..60).for_each(|it| {
            _ = stage.add([0, 1, 2].map(|seat| (it + seat) % 3), |_| {
                cpu([0.2, 0.12, 0.12][it as usize % 3])
            })
        });
        stage.fleet.nodes.iter_mut().for_each(|it| it.condition = condition);
        stage.act().moves.len()
    };
    assert!(moves(Condition::Tense) > 0 && moves(Condition::Full) == 0);
}

#[test]
fn the_heirs_of_a_lost_node_are_relieved_by_replicas_that_take_its_place_and_only_in_need() {
    let voters_after = |cores| {
        let mut stage = nodes(5, 0);
        (0..20).for_each(|it| _ = stage.add([[0, 1, 2], [1, 0, 2]][it % 2], |_| cpu(cores)));
        stage.fleet.nodes[2].ceilings = None;
        let moves = stage.act().moves.into_iter();
        (Vec::from_iter(moves.map(|it| it.voters)), stage.fullest_while_all_run())
    };
    assert!(voters_after(0.3).0.is_empty());
    let (moves, fullest) = voters_after(0.4);
    assert!(
        fullest <= 1.0 && moves.iter().all(|it| it.contains(&NodeId(0)) && it.contains(&NodeId(1)))
    );
}

#[test]
fn a_tenant_that_only_wakes_for_a_visit_is_not_handed_back_to_a_node_that_was_slow() {
    let mut stage = nodes(3, 0);
    stage.add([1, 0, 2], |slot| cpu(if slot == NOW { 0.001 } else { 0.0 }));
    stage.add([1, 0, 2], |_| cpu(0.001));
    stage.fleet.partitions.iter_mut().for_each(|it| it.displaced_from = Some(NodeId(0)));
    stage.settle();
    assert_eq!(Vec::from_iter(stage.fleet.partitions.iter().map(|it| it.voters[0].0)), [1, 0]);
}

#[test]
fn a_tenant_that_fills_any_node_is_left_on_its_own_and_not_passed_round() {
    let mut stage = nodes(6, 0);
    stage.add([0, 1, 2], |_| cpu(3.5));
    (0..12).for_each(|it| _ = stage.add([0, 1, 2].map(|seat| (it + seat) % 6), |_| cpu(0.2)));
    let plan = stage.settle();
    assert_eq!((stage.fleet.partitions[0].voters[0].0, led_by(&stage, 0)), (0, 1));
    assert!(plan.nodes_wanted <= 6);
}

#[test]
fn a_slow_nodes_leaders_leave_at_once_for_no_suspect_and_come_back_by_degrees() {
    let mut stage = nodes(5, 0);
    (0..20).for_each(|it| _ = stage.add([[0, 1, 2], [0, 3, 4]][it % 2], |_| cpu(0.05)));
    (stage.fleet.nodes[0].condition, stage.fleet.nodes[1].condition) =
        (Condition::Slow, Condition::Suspect);
    assert!(stage.act().moves.iter().all(|it| it.reason == Reason::Evacuate(NodeId(0))));
    assert_eq!([0, 1, 2, 3, 4].map(|it| led_by(&stage, it)), [0, 0, 10, 5, 5]);
    assert!(
        stage.fleet.partitions.iter().all(|it| it.voters[0].0 == 2 || it.voters[2].0 == 0),
        "nor is it their heir"
    );
    stage
        .fleet
        .nodes
        .iter_mut()
        .for_each(|it| (it.condition, it.keeps_sessions) = (Condition::Sound, true));
    stage.fleet.partitions.iter_mut().for_each(|it| it.displaced_from = Some(NodeId(0)));
    assert_eq!([(); 10].map(|()| stage.act().moves.len()), [5, 4, 3, 2, 2, 1, 1, 1, 1, 0]);
}

#[test]
fn empty_nodes_are_brought_back_as_load_grows_but_no_more_than_are_needed_and_those_that_are_off_are_asked_for()
 {
    let mut stage = nodes(12, 0);
    (0..20).for_each(|_| _ = stage.add([0, 1, 2], |_| log(1.5)));
    stage.fleet.nodes[3..].iter_mut().for_each(|it| it.is_spare = true);
    let mut off = stage.fleet.clone();
    off.nodes[3..].iter_mut().for_each(|it| (it.ceilings, it.is_off) = (None, true));
    let plan = Planner::default().plan(stage.now, &off);
    assert_eq!((plan.moves.len(), plan.nodes_wanted), (0, 6));
    stage.act();
    assert!(stage.in_use().len() == 6 && stage.fullest() <= FILL, "{:?}", stage.in_use());
}

#[test]
fn a_burst_that_is_over_moves_nothing() {
    let mut stage = nodes(6, 0);
    (0..20).for_each(|_| {
        _ = stage.add([0, 1, 2], |slot| log(if slot == NOW + 1 { 9.0 } else { 0.1 }))
    });
    assert!(stage.act().moves.is_empty() && stage.act().moves.is_empty());
}

#[test]
fn a_fleet_with_no_room_names_what_is_short_and_overloads_no_other_node() {
    let mut stage = nodes(4, 0);
    (0..40).for_each(|_| _ = stage.add([0, 1, 2], |_| log(1.0)));
    let plan = stage.act();
    assert!(plan.nodes.iter().any(|node| node.shortage == Some(Resource::DiskWrites)));
    assert!(plan.nodes[3].planned_fullness.greatest().1 <= 1.0 && plan.nodes_wanted == 8);
    assert!(stage.act().moves.is_empty());
}

#[test]
fn the_nodes_with_the_most_to_copy_are_the_ones_that_stay() {
    let mut stage = nodes(6, 0);
    stage.add_sized([3, 4, 5], 20 * GB, 0, |_| Load::default());
    (0..50).for_each(|_| _ = stage.add([0, 1, 2], |_| Load::default()));
    stage.settle();
    assert_eq!(stage.in_use(), [3, 4, 5]);
}

#[test]
fn a_node_is_emptied_once_the_rest_could_have_done_without_it_for_as_long_as_that_takes() {
    let minutes_after_a_peak = |stored_bytes| {
        let [mut stage, light] = [0.55, 0.1].map(|cores| {
            let mut stage = nodes(6, 0);
            for it in 0..24 {
                stage.add_sized([0, 1, 2].map(|seat| (it + seat) % 6), stored_bytes, 0, |_| {
                    cpu(cores)
                });
            }
            stage
        });
        (0..30).for_each(|_| assert!(stage.act().spare.len() < 2));
        let spare = stage.act().spare.len();
        let demands = light.fleet.partitions.into_iter().map(|it| it.demand);
        stage.fleet.partitions.iter_mut().zip(demands).for_each(|(it, demand)| it.demand = demand);
        (0..60).find(|_| stage.act().spare.len() > spare)
    };
    assert!(matches!(minutes_after_a_peak(GB / 100), Some(..=1)));
    assert!(matches!(minutes_after_a_peak(3 * GB), Some(9..=13)));
}

#[test]
fn the_spare_takes_its_part_of_any_real_work() {
    let in_use = |cores| {
        let mut stage = spread_over_nine(|_, _| cpu(cores));
        (stage.settle().nodes_wanted, stage.in_use().len())
    };
    assert_eq!([0.01, 0.05].map(in_use), [(4, 3), (4, 4)]);
}

#[test]
fn a_large_copy_is_given_up_once_its_reason_has_gone() {
    let is_given_up = |reason, stored_bytes, cores_there: f32, spare: Option<usize>| {
        let mut stage = nodes(5, 0);
        stage.add([0, 1, 2], |_| cpu(cores_there)).mobility = Mobility::Held;
        let copied = stage.add_sized([3, 1, 2], stored_bytes, 0, |_| cpu(0.3));
        copied.leaving = Some(([0, 1, 2].map(NodeId).to_vec(), reason));
        copied.mobility = Mobility::Moving;
        spare.inspect(|&it| stage.fleet.nodes[it].is_spare = true);
        let given_up = stage.act().moves.into_iter().find(|it| it.reason == Reason::GiveUp);
        given_up.inspect(|it| assert_eq!((it.copies, it.voters[0]), (0, NodeId(0)))).is_some()
    };
    let (node, resource) = (NodeId(0), Resource::Processor);
    let relief = Reason::Relieve { node, resource, share: 1.0 };
    assert!(is_given_up(relief, GB, 1.0, None) && !is_given_up(relief, GB, 2.5, None));
    assert!(!is_given_up(relief, GB / 1000, 1.0, None), "a small one is soon over");
    let (emptying, filling) = (Reason::Empty(node), Reason::Fill(NodeId(3)));
    assert!(is_given_up(emptying, GB, 1.0, None) && !is_given_up(emptying, GB, 1.0, Some(0)));
    assert!(!is_given_up(emptying, GB, 3.1, None), "the node has no room for it any longer");
    assert!(is_given_up(filling, GB, 1.0, Some(3)) && !is_given_up(filling, GB, 1.0, None));
}

#[test]
fn a_copy_that_was_begun_for_a_rise_goes_on_while_that_does() {
    let mut stage = led_with([1.7, 1.3, 1.3, 1.3], GB, true);
    stage.act_on_first(0);
    let relief = Reason::Relieve { node: NodeId(0), resource: Resource::Processor, share: 0.55 };
    let copied = &mut stage.fleet.partitions[0];
    copied.leaving =
        Some((std::mem::replace(&mut copied.voters, [3, 1, 2].map(NodeId).to_vec()), relief));
    (copied.mobility, stage.fleet.counted_cores) = (Mobility::Moving, 1.0);
    let mut gives_up = || stage.act_on_first(0).moves.iter().any(|it| it.reason == Reason::GiveUp);
    assert_eq!([gives_up(), gives_up()], [false, true]);
}

#[test]
fn disks_are_filled_to_four_fifths_with_room_to_rebuild_any_one() {
    let mut stage = nodes(30, 0);
    (0..240).for_each(|it| {
        _ = stage.add_sized([0, 1, 2].map(|seat| (it + seat) % 30), GB, 0, |_| Load::default())
    });
    stage.settle();
    assert_eq!(stage.in_use().len(), 720 / 80 + 1);
}

#[test]
fn a_disk_that_another_program_has_filled_loses_its_replicas() {
    let (mut stage, disk) = (nodes(4, 0), capacity(4.0, 100.0, 0));
    (0..50).for_each(|_| _ = stage.add([0, 1, 2], |_| Load::default()));
    stage.settle();
    stage.fleet.nodes[1].ceilings.as_mut().unwrap()[Resource::Storage] =
        disk.storage_ceiling(50e6, GB, -1 << 28, 1.0);
    stage.act();
    assert_eq!(stage.in_use(), [0, 2, 3]);
}

#[test]
fn what_an_operator_placed_or_is_busy_stays_where_it_is_and_the_plan_says_so() {
    let mut stage = nodes(9, 0);
    stage.add([0, 1, 2], |_| Load::default()).mobility = Mobility::Held;
    stage.add([3, 4, 5], |_| Load::default()).mobility = Mobility::Busy;
    stage.add([6, 7, 8], |_| Load::default());
    let stays = stage.settle().nodes.into_iter().map(|it| it.stays);
    assert_eq!(stage.in_use(), [0, 1, 2, 3, 4, 5]);
    assert!(stays.skip(3).eq([[Some(Stay::Immovable(1)); 3], [None; 3]].concat()));
}

#[test]
fn an_absurd_profile_is_no_profile_and_an_absurd_node_has_no_ceilings() {
    let now = Second(1e9);
    for absurd in [f32::NAN, f32::INFINITY, -1.0, 1e20] {
        let (mut profile, mut node) = (Profile::default(), capacity(4.0, 100.0, 100));
        profile.record(now, 10.0, cpu(absurd));
        node.disk.amplification = f64::from(absurd);
        assert!(
            Demand::measured(&profile, now, 100).is_none() && node.ceilings(0.0).is_none(),
            "{absurd}"
        );
    }
}

#[test]
fn nothing_is_packed_tighter_while_a_node_is_away_or_many_have_tenants_near_the_limit() {
    for is_away in [true, false] {
        let mut stage = spread_over_nine(|_, _| log(0.1));
        for node in &mut stage.fleet.nodes[if is_away { 4..5 } else { 4..8 }] {
            (node.ceilings, node.condition) =
                (node.ceilings.filter(|_| !is_away), Condition::Tense);
        }
        assert!(stage.settle().nodes.iter().any(|it| it.stays == Some(Stay::Trouble(NodeId(4)))));
        assert_eq!(stage.in_use().len(), 9);
    }
}

#[test]
fn one_node_with_a_tenant_near_the_limit_is_given_nothing_and_keeps_no_other_on() {
    let mut stage = spread_over_nine(|_, _| log(0.1));
    stage.fleet.nodes[4].condition = Condition::Tense;
    let (led, held) = (led_by(&stage, 4), stage.preview().nodes[4].replicas);
    let plan = stage.settle();
    assert_eq!((led_by(&stage, 4), plan.nodes[4].replicas, stage.in_use().len()), (led, held, 4));
}

#[test]
fn a_flood_is_planned_for_at_little_more_than_its_declared_rate_and_an_import_not_at_all() {
    let cores = |transactions, rows_written, tps| {
        let (mut profile, now) = (Profile::default(), Second(1e9));
        profile.record(now, 60.0, Load { transactions, rows_written, ..cpu(2.0) });
        Demand::measured(&profile, now, tps).unwrap().peak(true).of(Resource::Processor)
    };
    assert!(
        (cores(5e3, 0.0, 5000) - 2.0).abs() < 0.01 && (cores(5e3, 0.0, 100) - 0.06).abs() < 0.001
    );
    assert_eq!(cores(3.0, 2e5, 5000), 0.0);
}

#[test]
fn yesterdays_peak_keeps_nodes_for_as_long_ahead_as_they_take_to_fill() {
    let (mut profile, noon) = (Profile::default(), 1000.0 * 86_400.0 + 12.0 * 3600.0);
    profile.record(Second(noon + 3600.0), 3600.0, cpu(2.0));
    let is_kept = |hours_before: f64, stored_bytes| {
        let (now, hours) =
            (Second(noon + (24.0 - hours_before) * 3600.0), Planner::horizon_hours(stored_bytes));
        let demand = Demand::forecast(&profile, now, 1, Load::default(), hours).unwrap();
        demand.peak(true).of(Resource::Processor) > 1.9
    };
    assert_eq!([is_kept(0.5, 1e9), is_kept(3.0, 1e9), is_kept(12.0, 1.5e12)], [true, false, true]);
}

#[test]
fn working_sets_count_only_once_misses_have_cost_latency() {
    let (mut knees, node) = (Knees::default(), NodeId(0));
    let fullness =
        [(0.0, true), (0.5, false), (0.5, true)].map(|(misses_per_transaction, is_late)| {
            knees.observe(
                Moment::default(),
                node,
                Experience { misses_per_transaction, is_late, ..Experience::default() },
            );
            let mut ceilings = capacity(1.0, 100.0, 100).ceilings(0.0).unwrap();
            knees.correct(node, &mut ceilings, 2.4e9);
            (24e9 / ceilings.of(Resource::Cache)).round()
        });
    assert_eq!(fullness, [6.0, 6.0, 20.0]);
}

#[test]
fn a_plan_that_is_carried_out_a_few_moves_at_a_time_ends_where_it_was_going() {
    let mut stage = spread_over_nine(|tenant, _| log(0.4 + tenant as f32 / 30.0));
    let planned = stage.preview();
    let rounds = (0..100).filter(|_| {
        assert!(stage.fullest() <= 1.0);
        !stage.act_on_first(2).moves.is_empty()
    });
    assert!(rounds.count() <= planned.moves.len());
    let kept = BTreeSet::from_iter(stage.in_use().into_iter().map(NodeId));
    assert!(kept.len() == 6 && kept.is_disjoint(&planned.spare), "{kept:?}");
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
