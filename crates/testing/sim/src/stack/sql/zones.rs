//! Zones that go down, or are lost for good, while replicas move (R13).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Zones;
use rookery_control::api::{ChangeCell, Consent};
use rookery_control::{Control, directory_of};
use rookery_kv::{Access, IndexId, Sees, Transaction};
use rookery_layout::PartitionId;
use rookery_runtime::{CellId, NodeId};

use super::{SqlStack, name};
use crate::fleet::{Fleet, Node};
use crate::run;
use crate::stack::Operator;
use crate::world::{Process, World};

const ZONES: usize = 3;
const MACHINES: usize = 6;
/// Three replicas are each invited, and swapped in two changes.
const CHANGES_PER_PASSAGE: usize = 9;
/// Longer than repair waits for a silent node.
const LONG_OUTAGE: Duration = Duration::from_secs(90);

struct Trial {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl Trial {
    fn home(&self) -> PartitionId {
        self.fleet.stack.partitions(0)[0]
    }

    fn machines_in(&self, zone: usize) -> impl Iterator<Item = usize> {
        self.fleet.machines().filter(move |machine| machine % ZONES == zone)
    }

    async fn sql(&self, script: &str) {
        self.fleet.insist(script, || self.stack.run_script(&self.fleet, 0, script)).await;
    }

    async fn voters(&self) -> Vec<NodeId> {
        self.fleet.insist("end a move", || self.fleet.stack.voters(&self.fleet, self.home())).await
    }

    /// Of the tenant's voters and of the directory's, as their leaders have them.
    fn zones_in_use(&self) -> [usize; 2] {
        [self.home(), directory_of(CellId::FIRST)].map(|partition| {
            let voters = self.fleet.leader_of(partition).expect("it is awake").1.voters();
            BTreeSet::from_iter(voters.iter().map(|&it| Fleet::machine_named_in(it) % ZONES)).len()
        })
    }

    async fn forget(&self, machine: usize) {
        self.fleet.redundancy.set_forgotten(self.fleet.id(machine), true);
        let forget = |it: Arc<Control>| async move {
            it.forget(&machine.to_string(), Consent::WITHHELD).await
        };
        let attempt = || async { self.stack.control(&self.fleet, forget).await?.ok() };
        self.fleet.insist("forget a node", attempt).await;
    }

    async fn await_all_up(&self) {
        let all_up = || async {
            let status =
                self.stack.control(&self.fleet, |it| async move { it.fleet_status().await });
            let nodes = status.await?.nodes;
            (nodes.iter().filter(|node| node.up).count() == MACHINES).then_some(())
        };
        self.fleet.insist("have every node up", all_up).await;
    }

    async fn lose_zone_in_passage(self, zone: usize, changes: usize) {
        let fleet = &*self.fleet;
        let home = self.stack.control(fleet, |it| async move { it.cell_of_tenant(&name(0)).await });
        let order = ChangeCell { cell: 1 - home.await.unwrap().unwrap().unwrap().0 };
        let send =
            |it: Arc<Control>, name: String| async move { it.change_cell(&name, order).await };
        let mut lists = BTreeSet::new();
        let first_voters = fleet.leader_of(self.home()).unwrap().1.voters();
        let watch = async {
            // Two changes may be applied between two looks, so the last is also known by its voters.
            let mut is_over = false;
            while lists.len() <= changes && !is_over {
                if let Some((_, leader)) = fleet.leader_of(self.home()) {
                    let members = leader.state().members.clone();
                    lists.insert(members.since);
                    is_over = members.all().all(|node| !first_voters.contains(&node));
                }
                fleet.outside.sleep(Duration::from_micros(50)).await;
            }
            self.machines_in(zone).for_each(|machine| _ = fleet.wipe(machine));
        };
        futures::join!(self.stack.about(fleet, name(0), send), watch);
        self.sql("UPDATE kept SET n = 1; SELECT 1 / count(*) FROM kept").await;

        self.machines_in(zone).for_each(|machine| fleet.start(machine));
        fleet.insist("end the passage", || fleet.stack.repair(fleet, 0)).await;
    }

    async fn outlast_a_zone(self) {
        let (fleet, before) = (&*self.fleet, self.voters().await);
        self.machines_in(2).for_each(|machine| fleet.crash(machine));
        fleet.outside.sleep(LONG_OUTAGE).await;
        assert_eq!(self.voters().await, before, "a zone that is down still counts");

        for machine in self.machines_in(2) {
            self.forget(machine).await;
        }
        let is_rebuilt = || async { (self.zones_in_use() == [2, 2]).then_some(()) };
        fleet.insist("rebuild the replicas in the other zones", is_rebuilt).await;
        fleet.outside.sleep(Duration::from_secs(5)).await;

        for machine in self.machines_in(2) {
            fleet.wipe(machine);
            fleet.start(machine);
            // So that the copies take longer than joining does.
            fleet.node(machine).unwrap().process.set_job_time_max(Duration::from_secs(1));
        }
        self.await_all_up().await;
        for partition in [self.home(), directory_of(CellId::FIRST)] {
            // Members change when their entry is committed. The leader's store applies it a job later.
            let ask = |node: Node| async move { node.cluster.members(vec![partition]).await };
            let lists = fleet.on(fleet.leader_of(partition).unwrap().0, ask).await.unwrap();
            let [(_, members)] = &lists[..] else { panic!("its leader does not hold {partition}") };
            let survives =
                |zone| members.majority(|it| Fleet::machine_named_in(it) % ZONES != zone);
            assert!((0..ZONES).all(survives), "all are up, and {partition} has {members:?}");
        }
    }

    /// Both orders wait for a silent node, and are let go at the same moment.
    async fn drain_just_after_an_order_not_to(self) {
        let fleet = &*self.fleet;
        let (leader, _) = fleet.leader_of(directory_of(CellId::FIRST)).unwrap();
        let [silent, drained] = [1, 2].map(|offset| (leader + offset) % MACHINES);
        let control = &self.stack.listing.nodes.lock()[&leader].control.clone();
        let order = async |delay_millis, draining| {
            fleet.outside.sleep(Duration::from_millis(delay_millis)).await;
            let control = control.clone();
            let set = |_| async move { control.set_draining(&drained.to_string(), draining).await };
            fleet.on(leader, set).await.unwrap().unwrap();
        };
        fleet.node(silent).unwrap().process.set_paused(true);
        futures::join!(order(0, false), order(100, false), order(200, false), order(300, true));
        fleet.node(silent).unwrap().process.set_paused(false);
        let is_empty = || async { fleet.hosted(drained).await?.is_empty().then_some(()) };
        fleet.insist("empty the machine", is_empty).await;
        let control = control.clone();
        let status = fleet.on(leader, |_| async move { control.fleet_status().await }).await;
        assert_eq!(status.unwrap().nodes.iter().filter(|node| node.draining).count(), 1);
    }

    /// The directory keeps no record of its own moves, so nothing says that it counts on the second.
    async fn drain_a_whole_zone(self) {
        let fleet = &*self.fleet;
        self.stack.drop_tenant(fleet, 0).await.unwrap();
        let holders = fleet.leader_of(directory_of(CellId::FIRST)).unwrap().1.voters();
        let holder = Fleet::machine_named_in(holders[0]);
        let successor = (holder + ZONES) % MACHINES;
        fleet.node(successor).unwrap().process.set_job_time_max(Duration::from_secs(1));
        assert!(self.stack.set_draining(fleet, holder, true).await.is_some());
        assert!(self.stack.set_draining(fleet, successor, true).await.is_none());
    }

    /// The second's disk stands still, so it has no replica of its own to be refused for.
    async fn drain_a_successor_that_has_yet_to_join(self) {
        let fleet = &*self.fleet;
        self.stack.drop_tenant(fleet, 0).await.unwrap();
        let holders = || fleet.leader_of(directory_of(CellId::FIRST)).unwrap().1.voters();
        let holder = Fleet::machine_named_in(holders()[0]);
        let successor = (holder + ZONES) % MACHINES;
        fleet.node(successor).unwrap().process.set_jobs_held(true);
        assert!(self.stack.set_draining(fleet, holder, true).await.is_some());
        let drain =
            |it: Arc<Control>| async move { it.set_draining(&successor.to_string(), true).await };
        let refusal = self.stack.control(fleet, drain).await.unwrap().unwrap_err().to_string();
        assert!(refusal.contains("a replica of the directory"), "{refusal}");
        assert!(!holders().contains(&fleet.id(successor)));
    }

    /// Repair turns the move to another zone, which was right for the voters that were planned.
    async fn lose_the_node_that_a_drain_counts_on(self) {
        let (fleet, before) = (&*self.fleet, self.voters().await);
        let drained = Fleet::machine_named_in(before[0]);
        let successor = (drained + ZONES) % MACHINES;
        fleet.node(successor).unwrap().process.set_job_time_max(Duration::from_secs(3));
        self.stack.set_draining(fleet, drained, true).await.unwrap();
        let learners = || fleet.leader_of(self.home()).unwrap().1.state().members.learners.len();
        fleet.insist("begin to copy", || async { (learners() > 0).then_some(()) }).await;
        fleet.crash(successor);
        self.forget(successor).await;
        assert_eq!(self.voters().await, before);
        assert_eq!(learners(), 0);
    }
}

fn play<F: Future<Output = ()> + 'static>(
    cell_nodes: usize,
    story: impl FnOnce(Trial) -> F + Send + 'static,
) {
    play_with_seed(0, cell_nodes, story);
}

fn play_with_seed<F: Future<Output = ()> + 'static>(
    seed: u64,
    cell_nodes: usize,
    story: impl FnOnce(Trial) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, cell_nodes).in_zones(ZONES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let trial = Trial { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        let fleet = &trial.fleet;
        run::start(fleet).await;
        fleet.stack.found(fleet).await;
        let switch =
            trial.stack.control(fleet, |it| async move { it.autopilot(Some(false)).await });
        switch.await.unwrap().unwrap();
        trial.sql("CREATE TABLE kept AS SELECT 0 AS n").await;
        story(trial).await;
    });
    run::end(&fleet);
}

#[test]
fn any_zone_is_lost_for_good_after_any_change_of_members_in_a_move_between_cells() {
    for (zone, changes) in (0..ZONES).flat_map(|it| (1..=CHANGES_PER_PASSAGE).map(move |n| (it, n)))
    {
        println!("zone {zone} is lost after {changes} changes");
        play(MACHINES / 2, move |trial| trial.lose_zone_in_passage(zone, changes));
    }
}

#[test]
fn a_zone_counts_until_it_is_forgotten_and_all_are_up_only_once_its_successor_has_its_replicas() {
    // Whether a node could say that it is up too soon depends on the schedule.
    for seed in 0..12 {
        println!("seed {seed}");
        play_with_seed(seed, MACHINES, Trial::outlast_a_zone);
    }
}

#[test]
fn a_move_that_can_no_longer_be_made_safely_is_given_up() {
    play(MACHINES, Trial::lose_the_node_that_a_drain_counts_on);
}

#[test]
fn orders_to_drain_take_effect_as_they_arrived() {
    (0..4).for_each(|seed| play_with_seed(seed, MACHINES, Trial::drain_just_after_an_order_not_to));
}

#[test]
fn a_drain_that_would_keep_another_from_ending_is_refused() {
    play(MACHINES, Trial::drain_a_whole_zone);
}

#[test]
fn a_drain_is_refused_if_another_counts_on_a_node_that_has_yet_to_join() {
    play(MACHINES, Trial::drain_a_successor_that_has_yet_to_join);
}

/// The one new node that is up is in the leader's zone, so the leader must be the first to make way.
#[test]
fn a_leader_that_is_replaced_before_its_followers_has_its_readers_give_way() {
    const APART: PartitionId = PartitionId(99);
    play(MACHINES, async |Trial { fleet, .. }| {
        let goal = [3, 4, 2].map(|machine| fleet.id(machine));
        fleet.crash(4);
        fleet.outside.sleep(Duration::from_secs(5)).await;
        let voters = [0, 1, 2].map(|machine| fleet.id(machine));
        let zones = Zones { of: fleet.redundancy.zones(), ..Zones::default() };
        let create = async move |node: Node| {
            node.cluster.create(APART, &voters, &zones, Duration::from_secs(1)).await
        };
        assert_eq!(fleet.on(0, create).await, Some(Ok(())));
        let (machine, leader) = fleet.leader_of(APART).unwrap();
        assert_eq!(machine, 0);
        let (mut reader, anchor_guard) = leader.anchor(None).await.unwrap();
        reader.pin_anchor(anchor_guard);
        let index = IndexId::FIRST_USER;
        assert_eq!(reader.get(index, b"k", Access::EXISTS, Sees::Everything).await, Ok(None));
        fleet.order_late(2, APART, goal.into()).await;
        assert!(leader.is_deposed());
        assert_eq!(reader.get(index, b"j", Access::EXISTS, Sees::Everything).await, Ok(None));
        assert_eq!(reader.commit(None).await, Ok(()));
    });
}
