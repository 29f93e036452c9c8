//! A crash at every step: after the first disk job of an operation, then after the second, and so
//! on until the operation is over first. Once it takes the node that did the job, once all nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;

use super::{Command, Runner, perform, split};
use crate::fleet::Fleet;

/// An operation is over when no disk has had work for this long.
const QUIET: Duration = Duration::from_millis(150);
const DOWNTIME: Duration = Duration::from_secs(2);

/// Returns whether there were that many jobs.
async fn crash_after(fleet: Arc<Fleet>, jobs: usize, all: bool) -> bool {
    let nodes: Vec<_> = fleet.machines().filter_map(|machine| fleet.node(machine)).collect();
    let mut last = 0;
    for _ in 0..jobs {
        let next = select_all(nodes.iter().map(|node| Box::pin(node.process.next_job_finished())));
        let Ok(((), machine, _)) = fleet.outside.timeout(QUIET, next).await else { return false };
        last = machine;
    }
    fleet.machines().filter(|&machine| all || machine == last).for_each(|it| fleet.crash(it));
    fleet.outside.sleep(DOWNTIME).await;
    fleet.machines().for_each(|machine| fleet.start(machine));
    true
}

/// `begin` starts the operation, and `finish` sees it through. Returns how many steps it had.
fn crash_everywhere(begin: impl Fn(&Runner, &Arc<Fleet>), finish: impl Fn(&Runner)) -> usize {
    let attempt = |jobs, all| {
        perform(0, |runner| {
            let fleet = runner.stage.blocking_lock().crowd.fleet.clone();
            begin(runner, &fleet);
            let crashed =
                fleet.world.block_on(&runner.outside, crash_after(fleet.clone(), jobs, all));
            finish(runner);
            crashed
        })
    };
    (1..).take_while(|&jobs| attempt(jobs, false) && attempt(jobs, true)).count()
}

#[test]
fn a_commit_across_three_partitions() {
    let outcomes = std::cell::RefCell::new(std::collections::BTreeSet::new());
    let begin = |runner: &Runner, _: &Arc<Fleet>| {
        runner.play(Command::Split);
        runner.play(Command::Begin("t".into(), 3));
        for key in 0..3 {
            runner.play(Command::Put("t".into(), key, key.into(), 0));
        }
        runner.play(Command::Commit("t".into()));
    };
    let finish = |runner: &Runner| {
        outcomes.borrow_mut().insert(runner.play(Command::Outcome("t".into())));
    };
    assert!(crash_everywhere(begin, finish) >= 18, "nine replicas each log twice");
    assert_eq!(Vec::from_iter(outcomes.take()), ["committed\n", "refused\n"]);
}

#[test]
fn a_move_of_rows() {
    let begin = |runner: &Runner, fleet: &Arc<Fleet>| {
        let fleet = fleet.clone();
        runner.outside.run(async move { split(&fleet, vec![0, 1, 1]).await });
    };

    let finish = |runner: &Runner| drop(runner.play(Command::AwaitSplit));
    assert!(crash_everywhere(begin, finish) >= 36, "three commits at two partitions");
}
