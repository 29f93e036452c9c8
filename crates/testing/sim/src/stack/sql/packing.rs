//! The life of a fleet under the autopilot, which takes too many minutes for a real cluster's test.

use std::sync::Arc;
use std::time::Duration;

use rookery_cluster::Shape;
use rookery_control::Scope;
use rookery_control::api::{MovePartition, NodeName};
use rookery_layout::{PartitionId, Scheme};
use rookery_runtime::CellId;
use rookery_transaction::MovePriority;

use super::{SqlSession, SqlStack, name, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Operator;
use crate::world::{Process, World};

const MACHINES: usize = 6;
const TENANTS: usize = 4;

struct Flight {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

impl Flight {
    /// Every tenant writes once a second.
    async fn work(&self, seconds: u32) {
        let session = |tenant| SqlSession::new(&self.fleet, &self.stack.listing, tenant);
        let mut sessions: Vec<_> = (0..TENANTS).map(session).collect();
        for _ in 0..seconds {
            for session in &mut sessions {
                // One that meets a handover is refused, and the seeded runs judge the answers.
                _ = session.run_script("UPDATE beat SET n = n + 1").await;
            }
            self.fleet.outside.sleep(Duration::from_secs(1)).await;
        }
    }

    async fn in_use(&self) -> Vec<usize> {
        let status = self.stack.control(&self.fleet, |it| async move { it.fleet_status().await });
        let nodes = status.await.unwrap().nodes.into_iter().enumerate();
        nodes.filter(|(_, node)| node.replicas > 0).map(|(machine, _)| machine).collect()
    }

    async fn moves_done(&self) -> u64 {
        let list = self
            .stack
            .control(&self.fleet, |it| async move { it.list_databases(&Scope::Operator).await });
        list.await.unwrap().unwrap().iter().map(|database| database.moves_done).sum()
    }

    async fn switch(&self, on: Option<bool>) -> bool {
        let switch = self.stack.control(&self.fleet, |it| async move { it.autopilot(on).await });
        switch.await.unwrap().unwrap().on
    }

    async fn peak_commits(&self) -> f32 {
        let profile =
            self.stack.control(&self.fleet, |it| async move { it.profile(&name(0)).await });
        profile.await.unwrap().unwrap().partitions[0].peak.commits
    }

    async fn restart_all(&self) {
        self.fleet.machines().for_each(|machine| self.fleet.crash(machine));
        run::start(&self.fleet).await;
        self.fleet.outside.sleep(Duration::from_secs(10)).await;
    }

    async fn order_move(&self, to: usize) {
        let partition = self.fleet.stack.partitions(0)[0].0;
        let order = MovePartition { partition, to: NodeName::Index(to as u32) };
        let ordering = self
            .stack
            .control(&self.fleet, |it| async move { it.move_partition(&name(0), order).await });
        ordering.await.unwrap().unwrap();
    }

    async fn found(&self) {
        run::start(&self.fleet).await;
        self.fleet.stack.found(&self.fleet).await;
        for tenant in 0..TENANTS {
            let script = "CREATE TABLE beat (n integer); INSERT INTO beat VALUES (0)";
            let mut session = SqlSession::new(&self.fleet, &self.stack.listing, tenant);
            session.run_script(script).await.unwrap();
        }
    }

    /// Gives the first tenant the orders that the autopilot would have, had it not known better.
    async fn order_sparingly(&self, with_layout: bool) {
        let (home, sparing) = (self.fleet.stack.partitions(0)[0], MovePriority::Sparing);
        let (machine, leader) = self.fleet.leader_of(home).unwrap();
        let (node, voters) = (self.stack.listing.nodes.lock()[&machine].clone(), leader.voters());
        let heir = voters.iter().copied().find(|&voter| voter != self.fleet.id(machine));
        let orders = self.fleet.on(machine, |_| async move {
            let whole = Scheme::hashed(vec![home]);
            if with_layout {
                node.coordinator.relayout(&whole, 1, sparing, &[]).await.unwrap();
            }
            let shape = Shape { voters, lead: heir, insistence: sparing, zones: [].into() };
            node.cluster.reshape(home, &[], &shape, Duration::from_secs(15)).await
        });
        assert!(orders.await.unwrap().is_err(), "the handover waits");
    }

    async fn fly_past_locks(self) {
        self.found().await;
        let session = |tenant| SqlSession::new(&self.fleet, &self.stack.listing, tenant);
        let mut holders: Vec<_> = (0..TENANTS).map(session).collect();
        for holder in &mut holders {
            holder.run_script("SELECT pg_advisory_lock(1)").await.unwrap();
        }
        self.order_sparingly(true).await;
        self.work(90).await;
        for holder in &mut holders {
            holder.run_script("SELECT 1 / pg_advisory_unlock(1)::int").await.unwrap();
        }
        assert_eq!(self.moves_done().await, 0);
        self.work(90).await;
        assert_eq!(self.in_use().await.len(), 3, "it was only the locks that held it back");
    }

    async fn fly_past_a_load(self) {
        self.found().await;
        let (home, mut loader) = (
            self.fleet.stack.partitions(0)[0],
            SqlSession::new(&self.fleet, &self.stack.listing, 0),
        );
        let load = |rows: u32| {
            format!("INSERT INTO bulk SELECT repeat('x', 100000) FROM generate_series(1, {rows})")
        };
        loader.run_script("CREATE TABLE bulk (body text)").await.unwrap();
        loader.run_script(&format!("BEGIN; {}", load(100))).await.unwrap();
        let (machine, leader) = self.fleet.leader_of(home).unwrap();
        assert!(leader.state().is_staging());

        self.order_sparingly(false).await;
        self.stack.squeeze(machine, true);
        for _ in 0..8 {
            loader.run_script(&load(1)).await.unwrap();
            self.work(3).await;
        }
        let shown = self.stack.settled(&self.fleet, 0).await.unwrap();
        assert_eq!(shown[0].leader, NodeName::Index(machine as u32), "no move is begun");
        loader.run_script("COMMIT").await.unwrap();
        self.work(30).await;
        assert_ne!(self.fleet.leader_of(home).unwrap().0, machine, "and then it is relieved");
    }

    async fn fly_past_a_long_transaction(self) {
        self.found().await;
        let home = self.fleet.stack.partitions(0)[0];
        let mut session = SqlSession::new(&self.fleet, &self.stack.listing, 0);
        session.run_script("CREATE TABLE slow (n integer)").await.unwrap();
        session.run_script("BEGIN; INSERT INTO slow VALUES (1)").await.unwrap();
        self.work(3).await;
        let machine = self.fleet.leader_of(home).unwrap().0;

        self.order_sparingly(false).await;
        self.stack.squeeze(machine, true);
        for _ in 0..8 {
            session.run_script("INSERT INTO slow VALUES (2)").await.unwrap();
            self.work(3).await;
        }
        assert_eq!(self.fleet.leader_of(home).unwrap().0, machine);
        session.run_script("COMMIT").await.unwrap();
        self.work(30).await;
        assert_ne!(self.fleet.leader_of(home).unwrap().0, machine, "and then it is relieved");
    }

    async fn fly_past_a_short_need(self) {
        self.found().await;
        self.work(90).await;
        let (fleet, in_use) = (&self.fleet, self.in_use().await);
        let steward = fleet.leader_of(PartitionId::ROOT).unwrap().0;
        let home = |tenant| fleet.stack.partitions(tenant)[0];
        let led = |tenant| (tenant, fleet.leader_of(home(tenant)).unwrap().0);
        let (tenant, leader) = (0..TENANTS).map(led).find(|it| it.1 != steward).unwrap();
        let load = "CREATE TABLE bulk (body text);
            INSERT INTO bulk SELECT repeat('x', 100000) FROM generate_series(1, 400)";
        SqlSession::new(fleet, &self.stack.listing, tenant).run_script(load).await.unwrap();
        self.work(70).await;
        let voters = voters_of(fleet, home(tenant)).await.unwrap();

        // So that the copy lasts.
        for spare in fleet.machines().filter(|it| !in_use.contains(it)) {
            fleet.node(spare).unwrap().process.set_job_time_max(Duration::from_millis(400));
        }
        let follower = in_use.iter().copied().find(|it| ![leader, steward].contains(it)).unwrap();
        for is_squeezed in [true, false] {
            self.stack.squeeze(follower, is_squeezed);
            let follows = || async {
                self.work(1).await;
                (self.stack.settled(fleet, tenant).await.is_none() == is_squeezed).then_some(())
            };
            fleet.insist("a copy begins, and then ends", follows).await;
        }
        assert_eq!(voters_of(fleet, home(tenant)).await.unwrap(), voters);
    }

    async fn cells(&self) -> Vec<u16> {
        let mut cells = Vec::new();
        for tenant in 0..TENANTS {
            let cell = self
                .stack
                .control(&self.fleet, |it| async move { it.cell_of_tenant(&name(tenant)).await });
            cells.push(cell.await.unwrap().unwrap().unwrap().0);
        }
        cells
    }

    async fn take_off(&self) {
        self.found().await;
    }

    async fn overflow(self) {
        self.take_off().await;
        self.work(30).await;
        let at_first = self.cells().await;
        assert!(
            at_first.contains(&0) && at_first.contains(&1),
            "new tenants are spread: {at_first:?}"
        );

        let [first, second] = [0, 1].map(|cell| self.fleet.machines_in(CellId(cell))[0]);
        self.switch(Some(false)).await;
        self.stack.squeeze(second, true);
        self.work(30).await;
        assert_eq!(self.cells().await, at_first, "nothing moves while it is off");

        self.switch(Some(true)).await;
        self.work(40).await;
        assert_eq!(self.cells().await, [0; TENANTS]);

        self.stack.squeeze(second, false);
        self.stack.squeeze(first, true);
        self.work(90).await;
        let swapped = Vec::from_iter(at_first.iter().map(|cell| 1 - cell));
        assert_eq!(self.cells().await, swapped, "those that have just come are not sent back");
    }

    async fn fly(self) {
        self.take_off().await;
        self.switch(Some(false)).await;
        self.work(100).await;
        assert_eq!(self.in_use().await.len(), MACHINES, "nothing moves while it is off");

        self.restart_all().await;
        assert!(!self.switch(None).await, "the switch survives");
        assert!(self.peak_commits().await > 0.5, "and so do profiles");

        self.switch(Some(true)).await;
        self.work(90).await;
        let (packed, moves) = (self.in_use().await, self.moves_done().await);
        assert_eq!(packed.len(), 3, "the directory too has left the other nodes");
        self.work(90).await;
        assert_eq!(self.moves_done().await, moves, "it has settled");

        self.stack.squeeze(packed[0], true);
        self.work(15).await;
        assert_eq!(
            self.in_use().await.len(),
            4,
            "an empty node has relieved the one that is short"
        );
        self.work(90).await;
        let relieved = self.in_use().await;
        assert!(relieved.len() == 3 && !relieved.contains(&packed[0]), "{relieved:?}");

        self.stack.squeeze(packed[0], false);
        self.order_move(packed[0]).await;
        self.work(150).await;
        let shown = self.stack.settled(&self.fleet, 0).await.unwrap();
        assert_eq!(shown[0].leader, NodeName::Index(packed[0] as u32), "an order stands");
    }
}

fn play<F: Future<Output = ()> + 'static>(seed: u64, story: impl FnOnce(Flight) -> F) {
    let (world, stack) = (World::new(seed), SqlStack::new(TENANTS, MACHINES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    world.block_on(&outside, story(Flight { fleet: fleet.clone(), stack }));
    run::end(&fleet);
}

#[test]
fn a_fleet_is_packed_settles_is_relieved_and_keeps_an_operators_order() {
    (0..2).for_each(|seed| play(seed, Flight::fly));
}

/// The simulator checks R13 at every change of members.
#[test]
fn a_fleet_in_three_zones_is_packed_with_no_two_replicas_ever_in_one() {
    let (world, stack) = (World::new(0), SqlStack::new(TENANTS, 9).in_zones(3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 9, Box::new(stack.clone()));
    let flight = Flight { fleet: fleet.clone(), stack };
    world.block_on(&outside, async move {
        flight.found().await;
        assert_eq!(flight.in_use().await.len(), 9);
        flight.work(180).await;
        assert_eq!(flight.in_use().await.len(), 3);
    });
    run::end(&fleet);
}

#[test]
fn the_autopilot_takes_no_advisory_lock_from_a_session() {
    play(0, Flight::fly_past_locks);
}

#[test]
fn relief_waits_for_a_bulk_load_to_commit() {
    play(0, Flight::fly_past_a_load);
}

#[test]
fn a_large_copy_is_given_up_when_the_node_that_it_was_to_relieve_has_room_again() {
    play(0, Flight::fly_past_a_short_need);
}

#[test]
fn relief_waits_for_a_long_transaction_to_commit() {
    play(0, Flight::fly_past_a_long_transaction);
}

#[test]
fn a_full_cell_sends_its_busy_tenants_to_one_with_room_and_they_stay_there() {
    let (world, stack) = (World::new(0), SqlStack::new(TENANTS, MACHINES / 2));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    world.block_on(&outside, Flight { fleet: fleet.clone(), stack }.overflow());
    run::end(&fleet);
}
