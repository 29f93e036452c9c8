//! Stories of a replica that is installing a snapshot, which need its disk held at one moment.

use std::time::Duration;

use rookery_runtime::{ServiceId, format};

use super::{Command, HOME, perform, schedules};
use crate::fleet::Node;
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
            let (node, leader) = (fleet.node(2).unwrap(), fleet.leader_of(HOME).unwrap().1);
            let (term, owed) = (leader.term(), leader.state().applied.index);
            node.process.set_job_time_max(HELD_JOB_MAX);
            while world.block_on(outside, applied(node.clone())) < Some(owed) {
                play(vec![Wait(0.5)]);
            }
            // A checkpoint that began before the snapshot came could otherwise flush it.
            node.process.set_jobs_held(true);

            // It has written the snapshot, and waits for the flush. Meanwhile the others begin a term,
            // and one of them restarts, so that machine 2 asks again and hears of it.
            play(vec![Crash(vec![0]), Start(vec![0]), Wait(2.0)]);
            assert_eq!(play(vec![Append(0, 2, 3)]), "row 0 is [1, 2]\n");
            assert!(fleet.leader_of(HOME).unwrap().1.term() > term);
            play(vec![Crash(vec![1]), Start(vec![1]), Wait(2.0)]);
            assert!(node.store.unflushed_batches() > 0, "it is still switching");

            node.process.set_jobs_held(false);
            node.process.set_job_time_max(Process::JOB_TIME_USUAL);
            play(vec![Wait(1.1 * HELD_JOB_MAX.as_secs_f64()), Read(0, 3, 0), Wait(2.0)]);
            assert!(play(vec![Status]).contains("2 has caught up"));
        });
    }
}

/// How far the node's replica of the home has applied the log, as it would tell a leader.
async fn applied(Node { process, cluster, .. }: Node) -> Option<u64> {
    let question = format::encode(&HOME).into();
    let answer = process.run(async move {
        cluster.network().call(cluster.network().me(), ServiceId::Replication, question).await
    });
    format::decode(&answer.await.ok()?.ok()?).ok()?
}
