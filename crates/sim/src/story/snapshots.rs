//! Stories of a replica that is installing a snapshot, which need its disk held at one moment.

use std::time::Duration;

use super::{Command, HOME, perform, schedules};
use crate::scenario::Workload;
use crate::world::Process;

/// A job then takes at least a sixty-fourth of this, which is time for two restarts and an election.
const HELD_JOB_MAX: Duration = Duration::from_secs(640);

#[test]
fn a_snapshot_is_installed_though_a_recall_raises_the_term_meanwhile() {
    use Command::*;
    for seed in schedules() {
        perform((Workload::Kv, seed), |runner| {
            let (world, outside) = (&runner.outside.world, &runner.outside);
            let fleet = runner.stage.blocking_lock().crowd.fleet.clone();
            let play = |commands: Vec<Command>| {
                commands.into_iter().map(|it| runner.play(it)).collect::<String>()
            };

            // Machine 2 misses a commit that is then truncated, and comes back owing it.
            play(vec![
                Wait(10.0),
                Crash(vec![2]),
                Wait(2.0),
                Append(0, 1, 3),
                Wait(10.0),
                Start(vec![2]),
            ]);
            let node = fleet.node(2).unwrap();
            let (process, store) = (node.process.clone(), node.store.clone());
            world.block_on(outside, async move {
                while store.unflushed_batches() == 0 {
                    process.next_job_finished().await;
                }
            });
            // It has written the snapshot, and the flush that ends the switch is held up.
            let term = fleet.leader_of(HOME).unwrap().1.term();
            node.process.set_job_time_max(HELD_JOB_MAX);
            play(vec![Wait(0.3)]);
            node.process.set_job_time_max(Process::JOB_TIME_USUAL);

            // The others begin a term. One restarts after that, so machine 2 asks again and hears of it.
            play(vec![Crash(vec![0]), Start(vec![0]), Wait(2.0)]);
            assert_eq!(play(vec![Append(0, 2, 3)]), "row 0 is [1, 2]\n");
            assert!(fleet.leader_of(HOME).unwrap().1.term() > term);
            play(vec![Crash(vec![1]), Start(vec![1]), Wait(2.0)]);
            assert!(node.store.unflushed_batches() > 0, "it is still switching");

            play(vec![Wait(HELD_JOB_MAX.as_secs_f64()), Read(0, 3, 0), Wait(2.0)]);
            assert!(play(vec![Status]).contains("2 has caught up"));
        });
    }
}
