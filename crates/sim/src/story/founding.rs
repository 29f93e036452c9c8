//! What goes wrong before a story's stage is set.

use std::time::Duration;

use super::{HOME, Stage, with_crowd};
use crate::run;
use crate::scenario::Workload;

/// Machine 2 hears nothing of a new partition, and the founder's disk is lost before it does.
#[test]
fn founder_is_lost() {
    with_crowd((Workload::Kv, 0), |outside, crowd| {
        let (stagehand, crowd) = (outside.clone(), crowd.clone());
        outside.world.block_on(outside, async move {
            let fleet = &crowd.fleet;
            run::start(fleet).await;
            for partition in fleet.stack.partitions(0) {
                fleet.wires.cut(0, 2);
                let voters = [0, 1, 2].map(|machine| fleet.id(machine));
                let created = fleet.on(0, |node| async move {
                    node.cluster.create(partition, &voters, Duration::from_secs(1)).await
                });
                assert_eq!(created.await, Some(Ok(())));
            }
            let gone = fleet.wipe(0);
            fleet.wires.mend(0, 2);
            fleet.start(0);
            fleet.stack.forget(fleet, gone).await;
            fleet.insist("find a leader", || fleet.stack.voters(fleet, HOME)).await;
            fleet.insist("repair", || fleet.stack.repair(fleet, 0)).await;
            Stage::fill(stagehand, crowd).await;
        });
    });
}
