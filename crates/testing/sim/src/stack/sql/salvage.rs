//! Partitions that have lost two replicas of three, or seem to have, and what `fleet forget` does then.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_cluster::{DiskOrigin, Shape};
use rookery_control::api::{Consent, CreateDatabase, Cut, SplitDatabase};
use rookery_control::{Error, Scope};
use rookery_layout::PartitionId;
use rookery_transaction::MovePriority;

use super::{SqlStack, name, voters_of};
use crate::fleet::{Fleet, Node};
use crate::run;
use crate::stack::{Operator, Stack};
use crate::world::{Process, World};

const SEEDS: u64 = 4;
/// Long enough for every mirror to be flushed.
pub(super) const REST: Duration = Duration::from_secs(6);

pub(super) struct Scene {
    pub fleet: Arc<Fleet>,
    pub stack: SqlStack,
}

pub(super) fn play<F: Future<Output = ()> + 'static>(
    machines: usize,
    act: impl FnOnce(Scene) -> F + Copy + Send + 'static,
) {
    play_in_cells(machines, machines, act);
}

pub(super) fn play_in_cells<F: Future<Output = ()> + 'static>(
    machines: usize,
    cell_nodes: usize,
    act: impl FnOnce(Scene) -> F + Copy + Send + 'static,
) {
    for seed in super::seeds(SEEDS) {
        println!("seed {seed}");
        let (world, stack) = (World::new(seed), SqlStack::new(1, cell_nodes));
        let recording = std::env::var_os("TRACE").map(|_| crate::trace::record(&world, true));
        let _told = recording.as_ref().map(|(trace, _)| crate::trace::TellOnFailure(trace.clone()));
        let outside = Process::new(&world, String::new());
        let fleet = Fleet::new(&outside, machines, Box::new(stack.clone()));
        let scene = Scene { fleet: fleet.clone(), stack };
        world.block_on(&outside, async move {
            run::start(&scene.fleet).await;
            scene.stack.found(&scene.fleet).await;
            act(scene).await;
        });
        run::end(&fleet);
    }
}

impl Scene {
    pub async fn run(&self, script: &str) {
        self.fleet.insist(script, || self.stack.run_script(&self.fleet, 0, script)).await;
    }

    pub async fn forget(&self, machine: usize) {
        self.fleet.redundancy.set_forgotten(self.fleet.id(machine), true);
        let forget = || async {
            let name = machine.to_string();
            self.stack
                .control(&self.fleet, |it| async move { it.forget(&name, Consent::GIVEN).await })
                .await?
                .ok()
        };
        self.fleet.insist("forget", forget).await;
    }

    pub async fn repair(&self) {
        self.fleet.insist("repair", || self.stack.repair(&self.fleet, 0)).await;
    }

    /// In a fleet of three.
    async fn hand_over(&self, heir: usize) {
        let (fleet, home) = (&*self.fleet, self.stack.partitions(0)[0]);
        let hand_over = || async {
            let (voters, lead) = ([0, 1, 2].map(|it| fleet.id(it)).into(), Some(fleet.id(heir)));
            let shape = Shape { voters, lead, insistence: MovePriority::Firm, zones: [].into() };
            let handed = fleet.on(heir, |node| async move {
                node.cluster.reshape(home, &[], &shape, REST).await
            });
            handed.await?.ok()
        };
        fleet.insist("hand over", hand_over).await;
    }

    async fn create(&self, name: &'static str) {
        let create = || async {
            let order =
                CreateDatabase { name: name.into(), size_bytes: 1 << 20, tps: 1, customer: None };
            let created = self.stack.control(&self.fleet, |it| async move {
                it.create_database(&Scope::Operator, order, None).await
            });
            matches!(created.await?, Ok(_) | Err(Error::Refused(_))).then_some(())
        };
        self.fleet.insist("create a tenant", create).await;
    }

    /// The partitions of which some running machine has a replica.
    async fn hosted(&self) -> BTreeSet<PartitionId> {
        let mut hosted = BTreeSet::new();
        for machine in self.fleet.machines() {
            hosted.extend(self.fleet.hosted(machine).await.into_iter().flatten());
        }
        hosted
    }

    pub async fn holders(&self, partition: PartitionId) -> Vec<usize> {
        let voters = self.fleet.insist("find a leader", || voters_of(&self.fleet, partition)).await;
        voters.into_iter().map(Fleet::machine_named_in).collect()
    }
}

#[test]
fn the_last_replica_goes_on_once_both_others_are_forgotten_and_they_are_rebuilt_if_they_return() {
    play(3, async |scene: Scene| {
        let fleet = &*scene.fleet;
        scene.run("CREATE TABLE kept (a int)").await;
        fleet.outside.sleep(REST).await;
        fleet.crash(0);
        scene.run("CREATE TABLE lost (a int)").await;
        [1, 2].into_iter().for_each(|machine| fleet.crash(machine));
        fleet.start(0);

        scene.forget(1).await;
        fleet.outside.sleep(REST).await;
        assert!(fleet.leader_of(PartitionId::ROOT).is_none());
        scene.forget(2).await;
        fleet.crash(0);
        fleet.start(0);
        scene.run("SELECT * FROM kept; CREATE TABLE lost (b int)").await;

        for machine in [1, 2] {
            fleet.redundancy.set_forgotten(fleet.id(machine), false);
            fleet.start(machine);
        }
        scene.repair().await;
        fleet.outside.sleep(REST).await;
        fleet.crash(0);
        scene.run("SELECT * FROM kept; SELECT b FROM lost").await;
    });
}

/// The last replica is in the same round as the others, but has missed some of its batches.
#[test]
fn a_split_starts_again_if_a_new_partition_is_salvaged_in_its_midst() {
    const ROWS: u64 = 1000;
    play(9, async |scene: Scene| {
        let (fleet, stack, home) = (&scene.fleet, &scene.stack, scene.stack.partitions(0)[0]);
        stack.control(fleet, |it| async move { it.autopilot(Some(false)).await.unwrap() }).await;
        stack.listing.nodes.lock().values().for_each(|node| node.coordinator.limit_move_batches(2));
        scene.run("CREATE TABLE t (id int PRIMARY KEY)").await;
        let (mut session, at_home) = (stack.connect(fleet, 0), scene.holders(home).await);
        let load = format!("BEGIN; INSERT INTO t SELECT generate_series(1, {ROWS})");
        session.run_script(&load).await.unwrap();
        let before = scene.hosted().await;
        let order = stack.control(fleet, |it| async move {
            it.split_database(&name(0), SplitDatabase { partitions: 2, by: Cut::Hash }).await
        });
        order.await.unwrap().unwrap();
        fleet.insist("begin", async || fleet.leader_of(home)?.1.state().shadowing).await;
        let new = *scene.hosted().await.difference(&before).next().unwrap();
        let (mut holders, directory) =
            (scene.holders(new).await, scene.holders(PartitionId::ROOT).await);
        holders.sort_by_key(|it| (!at_home.contains(it), !directory.contains(it)));
        session.run_script("COMMIT").await.unwrap();

        let await_rows = async |rows| {
            let has_them =
                || Some(fleet.leader_of(new)?.1.state().sizes.values().any(|it| it.rows > rows));
            while has_them() != Some(true) {
                fleet.outside.sleep(Duration::from_millis(1)).await;
            }
        };
        await_rows(20).await;
        fleet.crash(holders[0]);
        await_rows(100).await;
        holders[1..].iter().for_each(|&machine| fleet.crash(machine));
        fleet.start(holders[0]);
        fleet.outside.sleep(REST).await;
        for &machine in &holders[1..] {
            scene.forget(machine).await;
        }

        assert_eq!(fleet.insist("split", || stack.settled(fleet, 0)).await.len(), 2);
        assert!(fleet.leader_of(new).unwrap().1.state().applied.salvages() > 0);
        assert_eq!(stack.connect(fleet, holders[0]).count("t").await, Some(ROWS));
    });
}

#[test]
fn a_replica_that_missed_its_own_removal_is_not_taken_for_the_last() {
    play(6, async |scene: Scene| {
        let (fleet, stack) = (&*scene.fleet, &scene.stack);
        let former = scene.holders(stack.partitions(0)[0]).await;
        fleet.outside.sleep(REST).await;
        let backup = fleet.back_up(former[0]);
        for &machine in &former {
            fleet.insist("drain", || stack.set_draining(fleet, machine, true)).await;
            let is_empty = || async { fleet.hosted(machine).await?.is_empty().then_some(()) };
            fleet.insist("empty a machine", is_empty).await;
        }
        scene.run("CREATE TABLE kept (a int)").await;

        former.iter().for_each(|&machine| fleet.crash(machine));
        fleet.outside.sleep(REST).await;
        fleet.restore(former[0], &backup);
        fleet.start(former[0]);
        // Before it has got round to asking those that it does not take for members (P7).
        fleet.outside.sleep(Duration::from_millis(300)).await;
        futures::join!(scene.forget(former[1]), scene.forget(former[2]));
        let node = fleet.node(former[0]).unwrap();
        let alone = fleet.on(former[0], |_| async move { node.cluster.held_alone().await });
        assert_eq!(alone.await, Some(Vec::new()));
        fleet.outside.sleep(REST).await;
        scene.run("SELECT * FROM kept").await;
    });
}

#[test]
fn a_salvaged_directory_erases_no_tenant_that_it_missed_and_draws_no_id_twice() {
    play(6, async |scene: Scene| {
        let (fleet, stack) = (&*scene.fleet, &scene.stack);
        let (directory, first) = (scene.holders(PartitionId::ROOT).await, stack.partitions(0)[0]);
        fleet.outside.sleep(REST).await;
        fleet.crash(directory[0]);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        for name in ["missed", "missed_too"] {
            scene.create(name).await;
        }
        // Before the mirrors are flushed, so that nothing but their replicas tells of the two.
        fleet.machines().for_each(|machine| fleet.crash(machine));
        fleet.machines().filter(|it| !directory[1..].contains(it)).for_each(|it| fleet.start(it));
        fleet.outside.sleep(REST).await;
        let before = scene.hosted().await;
        for &machine in &directory[1..] {
            scene.forget(machine).await;
        }

        scene.create("later").await;
        fleet.outside.sleep(REST * 10).await;
        let after = scene.hosted().await;
        assert!(after.is_superset(&before) && after != before, "{before:?} became {after:?}");

        fleet.insist("drop a tenant", || stack.drop_tenant(fleet, 0)).await;
        let is_erased = || async { (!scene.hosted().await.contains(&first)).then_some(()) };
        fleet.insist("erase a tenant from before the salvage", is_erased).await;
    });
}

#[test]
fn each_node_of_a_new_database_knows_it_by_the_time_that_it_is_confirmed() {
    play(3, async |scene: Scene| {
        let fleet = &scene.fleet;
        fleet.outside.sleep(REST).await;
        scene.holders(PartitionId::ROOT).await;
        let leader = fleet.leader_of(PartitionId::ROOT).unwrap().0;
        let (slow, control) = (
            fleet.node((leader + 1) % 3).unwrap().process.clone(),
            scene.stack.listing.nodes.lock()[&leader].control.clone(),
        );
        // Too short for its links to end.
        slow.set_paused(true);
        let resume = async {
            fleet.outside.sleep(Duration::from_millis(600)).await;
            slow.set_paused(false);
            std::future::pending().await
        };
        let order =
            CreateDatabase { name: "new".into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let create = async move { control.create_database(&Scope::Operator, order, None).await };
        tokio::select! {
            biased;
            created = fleet.on(leader, |_| create) => drop(created.unwrap().unwrap()),
            () = resume => {}
        }
        fleet.machines().for_each(|machine| fleet.crash(machine));
        fleet.start((leader + 1) % 3);
        fleet.outside.sleep(REST).await;
        scene.forget(leader).await;
        scene.forget((leader + 2) % 3).await;
        let list = async || {
            let list = |it: Arc<rookery_control::Control>| async move {
                it.list_databases(&Scope::Operator).await
            };
            scene.stack.control(fleet, list).await?.ok()
        };
        assert_eq!(fleet.insist("list", list).await.len(), 2);
    });
}

#[test]
fn a_forgotten_disk_that_returns_with_commits_that_were_given_up_is_rebuilt() {
    // The survivors' next term is later than that of the lost commits, or the same, or earlier.
    for (lost_tables, handovers) in [(1, 0), (8, 0), (1, 1), (8, 3)] {
        play(3, move |scene: Scene| async move {
            let fleet = &*scene.fleet;
            scene.hand_over(0).await;
            fleet.outside.sleep(REST).await;
            let backup = fleet.back_up(0);
            fleet.crash(1);
            for heir in [2, 0, 2].into_iter().take(handovers) {
                scene.hand_over(heir).await;
            }
            for table in 0..lost_tables {
                scene.run(&format!("CREATE TABLE lost{table} (a int)")).await;
            }
            fleet.outside.sleep(REST).await;
            [0, 2].into_iter().for_each(|machine| fleet.crash(machine));
            fleet.restore(0, &backup);
            [0, 1].into_iter().for_each(|machine| fleet.start(machine));
            fleet.outside.sleep(REST).await;
            scene.forget(2).await;
            scene.run("CREATE TABLE kept (a int)").await;

            fleet.start(2);
            fleet.outside.sleep(REST).await;
            fleet.redundancy.set_forgotten(fleet.id(2), false);
            scene.hand_over(2).await;
            scene.run("SELECT * FROM kept; CREATE TABLE lost0 (b int)").await;
        });
    }
}

/// The third replica's silence has yet to be noticed, so no mirror is flushed at once.
#[test]
fn a_salvaged_directory_erases_no_tenant_of_which_no_mirror_knows() {
    play(6, async |scene: Scene| {
        let fleet = &*scene.fleet;
        let mut directory = scene.holders(PartitionId::ROOT).await;
        fleet.outside.sleep(REST).await;
        directory.sort_by_key(|&it| it == fleet.leader_of(PartitionId::ROOT).unwrap().0);
        let control = scene.stack.listing.nodes.lock()[&directory[2]].control.clone();
        fleet.node(directory[0]).unwrap().process.set_paused(true);
        let order =
            CreateDatabase { name: "missed".into(), size_bytes: 1 << 20, tps: 1, customer: None };
        let create = async move { control.create_database(&Scope::Operator, order, None).await };
        fleet.on(directory[2], |_| create).await.unwrap().unwrap();
        fleet.machines().for_each(|machine| fleet.crash(machine));
        fleet.machines().filter(|it| !directory[1..].contains(it)).for_each(|it| fleet.start(it));
        fleet.outside.sleep(REST).await;
        let before = scene.hosted().await;
        for &machine in &directory[1..] {
            scene.forget(machine).await;
        }
        fleet.outside.sleep(REST * 10).await;
        assert!(scene.hosted().await.is_superset(&before));
    });
}

#[test]
fn a_directory_on_two_old_disks_waits_and_then_takes_what_it_lost_from_the_mirrors() {
    play(6, async |scene: Scene| {
        let (fleet, stack) = (&*scene.fleet, &scene.stack);
        let directory = scene.holders(PartitionId::ROOT).await;
        fleet.outside.sleep(REST).await;
        let copies = [1, 2].map(|it| (directory[it], fleet.back_up(directory[it])));
        fleet.crash(directory[0]);
        fleet.outside.sleep(Duration::from_secs(2)).await;
        scene.create("missed").await;
        fleet.outside.sleep(REST).await;
        copies.iter().for_each(|(machine, copy)| fleet.put_in(*machine, copy, DiskOrigin::Copy));
        directory.iter().for_each(|&machine| fleet.start(machine));
        fleet.outside.sleep(REST).await;
        assert!(fleet.leader_of(PartitionId::ROOT).is_none());

        scene.forget(directory[1]).await;
        scene.create("later").await;
        fleet.outside.sleep(REST).await;
        let control = stack.listing.nodes.lock()[&directory[0]].control.clone();
        let list = async move { control.list_databases(&Scope::Operator).await };
        assert_eq!(fleet.on(directory[0], |_| list).await.unwrap().unwrap().len(), 3);
    });
}

/// Its leader leaves, so the swap lasts until that has handed over. Returns the old voters, the leader first.
async fn begin_swap(scene: &Scene, absent: Option<usize>) -> Vec<usize> {
    let (fleet, home) = (&*scene.fleet, scene.stack.partitions(0)[0]);
    let mut machines = scene.holders(home).await;
    machines.sort_by_key(|&it| (it != fleet.leader_of(home).unwrap().0, Some(it) == absent));
    let is_heir = |it: &usize| {
        !machines.contains(it) && scene.stack.zone(*it) == scene.stack.zone(machines[0])
    };
    machines.extend(fleet.machines().find(is_heir));
    let voters = Vec::from_iter(machines[1..].iter().map(|&it| fleet.id(it)));
    let node = fleet.node(machines[0]).unwrap();
    let shape = Shape {
        voters,
        lead: None,
        insistence: MovePriority::Firm,
        zones: fleet.redundancy.zones(),
    };
    let cluster = node.cluster.clone();
    node.cluster.env().spawn(async move { _ = cluster.reshape(home, &[], &shape, REST).await });
    while fleet.leader_of(home).is_none_or(|(_, leader)| leader.state().members.swap.is_none()) {
        fleet.outside.sleep(Duration::from_micros(200)).await;
    }
    machines
}

#[test]
fn a_partition_goes_on_from_one_of_the_two_replicas_that_are_left_in_the_midst_of_a_move() {
    for lost in [[0, 1], [1, 2], [1, 3]] {
        play(6, move |scene: Scene| async move {
            scene.run("CREATE TABLE kept (a int)").await;
            scene.fleet.outside.sleep(REST).await;
            scene.run("SELECT * FROM kept").await;
            let machines = begin_swap(&scene, None).await;
            lost.iter().for_each(|&it| scene.fleet.crash(machines[it]));
            scene.fleet.outside.sleep(REST).await;
            for it in lost {
                scene.forget(machines[it]).await;
            }
            scene.run("SELECT * FROM kept; CREATE TABLE later (a int)").await;
            scene.repair().await;
            scene.run("SELECT * FROM later").await;
        });
    }
}

#[test]
fn the_replica_that_was_joining_goes_on_if_it_has_commits_that_the_last_voter_lacks() {
    play(6, async |scene: Scene| {
        let (fleet, home) = (&*scene.fleet, scene.stack.partitions(0)[0]);
        fleet.outside.sleep(REST).await;
        let holders = scene.holders(home).await;
        let laggard = *holders.iter().find(|&&it| it != fleet.leader_of(home).unwrap().0).unwrap();
        fleet.crash(laggard);
        scene.run("CREATE TABLE kept (a int)").await;
        let machines = begin_swap(&scene, Some(laggard)).await;
        machines[..2].iter().for_each(|&machine| fleet.crash(machine));
        fleet.start(laggard);
        fleet.outside.sleep(REST).await;
        for &machine in &machines[..2] {
            scene.forget(machine).await;
        }
        scene.run("SELECT * FROM kept").await;
    });
}

#[test]
fn of_two_replicas_with_the_same_log_only_one_goes_on_however_long_that_takes() {
    for lost in [[1, 2], [1, 3], [2, 3]] {
        play(6, move |scene: Scene| async move {
            let (fleet, home) = (&*scene.fleet, scene.stack.partitions(0)[0]);
            fleet.outside.sleep(REST).await;
            scene.run("CREATE TABLE kept (a int)").await;
            let machines = begin_swap(&scene, None).await;
            lost.iter().for_each(|&it| fleet.crash(machines[it]));
            fleet.outside.sleep(REST).await;
            scene.forget(machines[lost[0]]).await;
            fleet.node(machines[0]).unwrap().process.set_job_time_max(Duration::from_millis(300));
            // Each call has both survivors judge anew. The last ones may find no such node any more.
            fleet.redundancy.set_forgotten(fleet.id(machines[lost[1]]), true);
            let forget = async |number: u32| {
                fleet.outside.sleep(number * Duration::from_millis(30)).await;
                let name = machines[lost[1]].to_string();
                scene
                    .stack
                    .control(fleet, |it| async move { it.forget(&name, Consent::GIVEN).await })
                    .await;
            };
            let count_alone = async {
                let mut alone = BTreeSet::new();
                for _ in 0..500 {
                    for &machine in &machines {
                        let ask = |node: Node| async move { node.cluster.held_alone().await };
                        let held = fleet.on(machine, ask).await.unwrap_or_default();
                        alone.extend(held.contains(&home).then_some(machine));
                    }
                    fleet.outside.sleep(Duration::from_millis(10)).await;
                }
                alone.len()
            };
            let (_, count) = futures::join!(join_all((0..100).map(forget)), count_alone);
            assert!(count <= 1, "{count} replicas went on alone");
            scene.run("SELECT * FROM kept").await;
        });
    }
}

#[test]
fn the_last_replica_goes_on_though_it_missed_the_whole_of_a_move() {
    for (restarts, pause) in [(true, REST), (false, REST), (true, Duration::from_secs(2))] {
        play(6, move |scene: Scene| async move {
            let (fleet, home) = (&*scene.fleet, scene.stack.partitions(0)[0]);
            scene.run("CREATE TABLE kept (a int)").await;
            fleet.outside.sleep(REST).await;
            scene.run("SELECT * FROM kept").await;
            let holders = scene.holders(home).await;
            let leader = fleet.leader_of(home).unwrap().0;
            let last = *holders.iter().find(|&&it| it != leader).unwrap();
            let links = fleet.machines().filter(|&it| it != last);
            let links = Vec::from_iter(links.flat_map(|it| [(it, last), (last, it)]));
            links.iter().for_each(|&(from, to)| fleet.wires.cut(from, to));
            fleet.outside.sleep(REST).await;
            scene.run("SELECT * FROM kept").await;
            let ordered_at = fleet.outside.now();
            let machines = begin_swap(&scene, Some(last)).await;
            let has_left =
                async || fleet.hosted(machines[0]).await.filter(|it| !it.contains(&home));
            fleet.insist("end the move", has_left).await;
            assert!(fleet.outside.now() - ordered_at < Duration::from_secs(20));

            let lost = [machines[1], machines[3]];
            lost.into_iter().for_each(|machine| fleet.crash(machine));
            if restarts {
                fleet.crash(last);
                fleet.start(last);
            }
            links.iter().for_each(|&(from, to)| fleet.wires.mend(from, to));
            fleet.outside.sleep(pause).await;
            for machine in lost {
                scene.forget(machine).await;
            }
            let forgotten_at = fleet.outside.now();
            scene.run("SELECT * FROM kept; CREATE TABLE later (a int)").await;
            assert!(fleet.outside.now() - forgotten_at < Duration::from_secs(10));
        });
    }
}

#[test]
fn a_cluster_whose_disks_are_all_unproved_serves_soon_and_without_a_command() {
    play(3, async |scene: Scene| {
        let fleet = &*scene.fleet;
        scene.run("CREATE TABLE kept (a int)").await;
        fleet.machines().for_each(|machine| fleet.cut_power(machine));
        fleet.machines().for_each(|machine| fleet.start(machine));
        let started_at = fleet.outside.now();
        scene.run("SELECT * FROM kept").await;
        assert!(fleet.outside.now() - started_at < Duration::from_secs(15));
    });
}

#[test]
fn a_move_that_names_a_lost_disk_does_not_hold_up_its_repair() {
    play(3, async |scene: Scene| {
        let (fleet, home) = (&*scene.fleet, scene.stack.partitions(0)[0]);
        scene.hand_over(1).await;
        fleet.outside.sleep(REST).await;
        let order = rookery_control::api::MovePartition { partition: home.0, to: "0".into() };
        let control = scene.stack.listing.nodes.lock()[&0].control.clone();
        let order = async move { control.move_partition(&name(0), order).await };
        fleet.on(0, |_| order).await.unwrap().unwrap();
        for machine in [1, 2] {
            fleet.redundancy.set_forgotten(fleet.id(machine), true);
            fleet.wipe(machine);
        }
        fleet.start(1);
        fleet.outside.sleep(REST).await;
        scene.forget(1).await;
        scene.forget(2).await;
        let has_two = async || voters_of(fleet, home).await.filter(|it| it.len() == 2);
        fleet.insist("rebuild one replica", has_two).await;
        fleet.start(2);
        fleet.outside.sleep(REST).await;
        assert_eq!(scene.holders(home).await.len(), 3);
    });
}
