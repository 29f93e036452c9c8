//! Machines that restart on snapshots, of which only a node without a replica knows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_control::Control;

use super::{SqlStack, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Operator, Stack};
use crate::world::{Process, World};

const SEEDS: u64 = 3;
const REST: Duration = Duration::from_secs(6);

/// One replica is down, and the machines of the other two commit, and then lose power while the fourth node stands
/// still. Checks which nodes have an alert once that is back. The two crash `[before, after]` times around that.
fn play(seed: u64, are_on_snapshots: bool, [before, after]: [usize; 2]) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, 4));
    let outside = Process::new(&world, String::new());
    let whole = Fleet::new(&outside, 4, Box::new(stack.clone()));
    let fleet = whole.clone();
    world.block_on(&outside, async move {
        run::start(&fleet).await;
        stack.found(&fleet).await;
        let run = async |script| fleet.insist(script, || stack.run_script(&fleet, 0, script)).await;
        let control =
            |machine| -> Arc<Control> { stack.listing.nodes.lock()[&machine].control.clone() };
        let home = stack.partitions(0)[0];
        let voters = fleet.insist("find the voters", || voters_of(&fleet, home)).await;
        let mut holders = Vec::from_iter(voters.into_iter().map(Fleet::machine_named_in));
        let bystander = fleet.machines().find(|it| !holders.contains(it)).unwrap();
        // The directory must not be what tells them, so the fourth node is to hold nothing.
        fleet.insist("drain", || stack.set_draining(&fleet, bystander, true)).await;
        let is_empty = async || fleet.hosted(bystander).await.filter(Vec::is_empty);
        fleet.insist("empty the fourth node", is_empty).await;
        fleet.outside.sleep(REST).await;
        fleet.cut_power(holders.pop().unwrap());
        let snapshots = Vec::from_iter(holders.iter().map(|&it| (it, fleet.back_up(it))));
        run("CREATE TABLE acknowledged ()").await;
        fleet.outside.sleep(REST).await;

        let process = fleet.node(bystander).unwrap().process;
        process.set_paused(true);
        for (machine, snapshot) in &snapshots {
            if are_on_snapshots {
                fleet.redundancy.set_forgotten(fleet.id(*machine), true);
                fleet.restore(*machine, snapshot);
            } else {
                fleet.cut_power(*machine);
            }
        }
        fleet.machines().for_each(|machine| fleet.start(machine));
        fleet.outside.sleep(REST * 2).await;
        for &machine in &holders {
            let status = fleet.on(machine, async |it| it.cluster.status().await).await.unwrap();
            assert!(status.caught_up, "it goes on without the fourth node: {status:?}");
        }
        let crash_in_turn = async |times: usize| {
            for &machine in holders.iter().cycle().take(2 * times) {
                fleet.crash(machine);
                fleet.start(machine);
                fleet.outside.sleep(REST).await;
            }
        };
        crash_in_turn(before).await;
        process.set_paused(false);
        fleet.outside.sleep(REST).await;
        crash_in_turn(after).await;

        let ask = async |machine| {
            let it = control(machine);
            let ask =
                async move { (faults_among(it.fleet_status().await.alerts), it.metrics().await) };
            let (alerts, metrics) = fleet.on(machine, |_| ask).await.unwrap();
            (alerts, metrics.contains("\nrookery_served_from_old_disk 1\n"))
        };
        let answers = join_all(fleet.machines().map(&ask)).await;
        // One of the two may have been caught up by a leader that the other had helped to elect.
        let alerted = Vec::from_iter(fleet.machines().filter(|&machine| answers[machine].1));
        assert_eq!(!alerted.is_empty(), are_on_snapshots);
        assert!(alerted.iter().all(|machine| holders.contains(machine)), "{alerted:?}");
        for (alerts, _) in &answers {
            assert_eq!(alerts.len(), alerted.len(), "{alerts:?}");
            for machine in &alerted {
                let beginning = format!("Node {machine} started on an old disk");
                assert!(alerts.iter().any(|it| it.starts_with(&beginning)), "{alerts:?}");
            }
        }
    });
    run::end(&whole);
}

#[test]
fn two_snapshots_that_only_a_bystander_knows_for_old_raise_an_alert_once_it_is_back() {
    (0..SEEDS).for_each(|seed| play(seed, true, [0, 0]));
}

#[test]
fn the_alert_about_an_old_disk_outlasts_crashes_before_and_after_the_bystander_is_back() {
    for crashes in [[1, 0], [3, 0], [0, 1]] {
        (0..SEEDS).for_each(|seed| play(seed, true, crashes));
    }
}

#[test]
fn a_power_cut_that_a_bystander_sleeps_through_raises_no_alert() {
    for crashes in [[0, 0], [2, 1]] {
        (0..SEEDS).for_each(|seed| play(seed, false, crashes));
    }
}

/// These fleets take no backups.
pub fn faults_among(mut alerts: Vec<String>) -> Vec<String> {
    alerts.retain(|it| !it.starts_with("No backups are scheduled"));
    alerts
}
