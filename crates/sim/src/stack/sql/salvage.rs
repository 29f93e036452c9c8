//! Partitions that have lost two replicas of three, or seem to have, and what `fleet forget` does then.

use std::sync::Arc;
use std::time::Duration;

use rookery_layout::PartitionId;

use super::{SqlStack, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Operator, Stack};
use crate::world::{Process, World};

const SEEDS: u64 = 4;
/// Long enough for every mirror to be flushed.
const REST: Duration = Duration::from_secs(6);

struct Scene {
    fleet: Arc<Fleet>,
    stack: SqlStack,
}

fn play<F: Future<Output = ()> + Send + 'static>(
    machines: usize,
    act: impl FnOnce(Scene) -> F + Copy + Send + 'static,
) {
    for seed in 0..SEEDS {
        let (world, stack) = (World::new(seed), SqlStack::new(1, machines));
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
    async fn run(&self, script: &str) {
        self.fleet.insist(script, || self.stack.run_script(&self.fleet, 0, script)).await;
    }

    async fn forget(&self, machine: usize) {
        self.fleet.redundancy.set_forgotten(self.fleet.id(machine), true);
        let forget = || async {
            let name = machine.to_string();
            self.stack.control(&self.fleet, |it| async move { it.forget(&name).await }).await?.ok()
        };
        self.fleet.insist("forget", forget).await;
    }

    async fn repair(&self) {
        self.fleet.insist("repair", || self.stack.repair(&self.fleet, 0)).await;
    }

    async fn holders(&self, partition: PartitionId) -> Vec<usize> {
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
