//! What an operator is shown once a drain has ended.

use std::time::Duration;

use rookery_control::Scope;

use super::{SqlStack, name, voters_of};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

const MACHINES: usize = 4;
const SLOW_JOB_MAX: Duration = Duration::from_millis(400);

/// A follower is removed as soon as that is committed, which a slow leader applies much later.
#[test]
fn a_node_that_has_let_go_of_its_replica_is_not_shown_to_hold_it() {
    for seed in 0..8 {
        let (world, stack) = (World::new(seed), SqlStack::new(1, MACHINES));
        let outside = Process::new(&world, String::new());
        let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
        let ended = fleet.clone();
        world.block_on(&outside, async move {
            run::start(&fleet).await;
            fleet.stack.found(&fleet).await;
            stack.control(&fleet, |it| async move { it.autopilot(Some(false)).await }).await;
            let home = stack.partitions(0)[0];
            let voters = fleet.insist("find the voters", || voters_of(&fleet, home)).await;
            let leader = fleet.leader_of(home).unwrap().0;
            let mut holders = voters.iter().map(|&voter| fleet.machine_of(voter).unwrap());
            let drained = holders.find(|&machine| machine != leader).unwrap();
            let order = stack.control(&fleet, move |it| async move {
                it.set_draining(&drained.to_string(), true).await
            });
            order.await.unwrap().unwrap();
            fleet.node(leader).unwrap().process.set_job_time_max(SLOW_JOB_MAX);

            let has_let_go = async || {
                let hosted = fleet.on(drained, |node| async move { node.cluster.hosted().await });
                hosted.await.filter(|hosted| !hosted.contains(&home))
            };
            fleet.insist("drain", has_let_go).await;
            let show = async || {
                let shown = stack.control(&fleet, |it| async move {
                    it.show_database(&Scope::Operator, &name(0)).await
                });
                shown.await?.ok()
            };
            let replicas = fleet.insist("show", show).await.partitions.remove(0).replicas;
            let is_shown = replicas.iter().any(|node| node.to_string() == drained.to_string());
            assert!(!is_shown, "seed {seed}: node {drained} is among {replicas:?}");
        });
        run::end(&ended);
    }
}
