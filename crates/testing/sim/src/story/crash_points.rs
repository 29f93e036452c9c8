//! A crash at every step of a commit and of a move.
//!
//! A step is one poll of one task, and nothing smaller can be told apart from outside a node. An
//! operation is run once to count its steps, and then again for each: the node that took the step
//! crashes, be it the gateway, the anchor, a participant, a follower or the directory's leader. If
//! the step was a disk's, it is run once more, and all nodes crash. Each run is then audited, which
//! takes every lock and looks inside every partition.
//!
//! `make test` tries a sample of the steps, with every disk's where there is no SQL to make that slow,
//! and `make crash-points` all of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rookery_checker::Key;

use super::{Command, Runner, Schedule, perform, reshape, split};
use crate::fleet::Fleet;
use crate::run;
use crate::scenario::Workload;
use crate::stack::{Cut, Place};

/// Enough to outlast a move that nothing interrupts.
const APPENDS_MAX: Key = 40;
const SAMPLED_STEPS: usize = 20;
/// What follows an operation's answer, such as applying it, is over by then.
const AFTERMATH: Duration = Duration::from_millis(40);
const DOWNTIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct Step {
    machine: usize,
    is_disk_job: bool,
}

/// `begin` starts the operation, and returns a task that ends with it. `outlast` is what must be
/// possible while one node is down.
struct Operation<B, O> {
    schedule: Schedule,
    begin: B,
    outlast: O,
}

type Running = tokio::sync::oneshot::Receiver<String>;

impl<B: Fn(&Runner, Arc<Fleet>) -> Running + Sync, O: Fn(&Runner) + Sync> Operation<B, O> {
    /// Takes up to `limit` steps, has `then` act on them, and sees the operation through.
    fn run(&self, limit: usize, then: impl FnOnce(&Runner, &Fleet)) -> (Vec<Step>, String) {
        perform(self.schedule, |runner| {
            let fleet = runner.stage.blocking_lock().crowd.fleet.clone();
            let running = (self.begin)(runner, fleet.clone());
            let (mut steps, mut end) = (Vec::new(), None);
            while steps.len() < limit && end.is_none_or(|end| fleet.world.now() < end) {
                steps.extend(step(&fleet));
                end = end.or((!running.is_empty()).then(|| fleet.world.now() + AFTERMATH));
            }
            then(runner, &fleet);
            let outcome = fleet.world.block_on(&runner.outside, running);
            (steps, outcome.expect("the outside never crashes"))
        })
    }

    /// Returns the outcomes that there were.
    fn crash_everywhere(&self) -> Vec<String> {
        let (steps, outcome) = self.run(usize::MAX, |_, _| {});
        let stride = if run::is_thorough() { 1 } else { steps.len() / SAMPLED_STEPS };
        let is_tried = |&(before, step): &(usize, &Step)| {
            before % stride == 0 || step.is_disk_job && self.schedule.0 == Workload::Kv
        };
        let ways = |(before, &step): (usize, &Step)| {
            let ways = [false, true].into_iter().take(1 + usize::from(step.is_disk_job));
            ways.map(move |everyone| (before, step, everyone))
        };
        let crashes = Vec::from_iter(steps.iter().enumerate().filter(is_tried).flat_map(ways));
        println!("{} crashes in {} steps", crashes.len(), steps.len());
        let outcomes = run::try_each(&crashes, |&(before, step, everyone)| {
            let _told = TellOnFailure(before, step, everyone);
            let crash = |runner: &Runner, fleet: &Fleet| {
                let victims = fleet.machines().filter(|&it| everyone || it == step.machine);
                victims.for_each(|victim| fleet.crash(victim));
                runner.play(Command::Wait(DOWNTIME.as_secs_f64()));
                if !everyone {
                    (self.outlast)(runner);
                }
                runner.play(Command::Start(fleet.machines().collect()));
            };
            self.run(before + 1, crash).1
        });
        Vec::from_iter(BTreeSet::from_iter(outcomes.into_iter().chain([outcome])))
    }
}

fn step(fleet: &Fleet) -> Option<Step> {
    let nodes = || fleet.machines().filter_map(|machine| fleet.node(machine));
    let jobs = || nodes().map(|node| node.process.jobs_finished()).sum::<u64>();
    let jobs_before = jobs();
    let process = fleet.world.step(Arc::clone)?;
    let machine = nodes().position(|node| Arc::ptr_eq(&node.process, &process))?;
    Some(Step { machine, is_disk_job: jobs() > jobs_before })
}

struct TellOnFailure(usize, Step, bool);

impl Drop for TellOnFailure {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("the crash followed step {}, {:?}; of all nodes: {}", self.0, self.1, self.2);
        }
    }
}

/// With any one node down, the rest finish the commit or undo it, and free its locks.
fn commit(workload: Workload, layout: &Command) -> Vec<String> {
    let begin = |runner: &Runner, _| {
        runner.play(layout.clone());
        runner.play(Command::Begin("t".into(), 3));
        runner.play(Command::DrawId("t".into()));
        for key in 0..3 {
            runner.play(Command::Put("t".into(), key, key.into(), 0));
        }
        runner.play(Command::Commit("t".into()));
        let mut stage = runner.stage.blocking_lock();
        stage.held.clear();
        stage.pending.remove("t").unwrap()
    };
    let outlast = |runner: &Runner| {
        let crowd = runner.stage.blocking_lock().crowd.clone();
        runner.outside.world.block_on(&runner.outside, async move {
            crowd.fleet.insist("take every lock", || run::write_all(&crowd, 0)).await
        });
    };
    Operation { schedule: (workload, 0), begin, outlast }.crash_everywhere()
}

fn move_rows(workload: Workload, from: Option<&Command>, slots: &[u8]) {
    let begin = |runner: &Runner, fleet: Arc<Fleet>| {
        from.map(|layout| runner.play(layout.clone()));
        let cut = Cut::by_row(slots.to_vec());
        runner.outside.run(async move {
            split(&fleet, cut).await;
            String::new()
        })
    };
    Operation { schedule: (workload, 0), begin, outlast: |_: &Runner| {} }.crash_everywhere();
}

/// From one floating layout to another, while rows are written, which at first takes them to other
/// families. If the move is `cancelled` meanwhile, it is then ordered again.
fn move_busy_rows(workload: Workload, cancelled: bool) {
    let begin = |runner: &Runner, fleet: Arc<Fleet>| {
        runner.play(Command::Float);
        let mut client = runner.stage.blocking_lock().client(3);
        let cut = Cut { rows: Place::ByColumn { changes: true }, ..Cut::by_row(vec![1, 0, 1]) };
        runner.outside.run(async move {
            let moving = split(&fleet, cut).shared();
            let meddle = async {
                let home = fleet.stack.partitions(0)[0];
                let has_begun =
                    || fleet.leader_of(home).is_none_or(|it| it.1.state().shadowing.is_some());
                for _ in (0..1000).take_while(|_| !has_begun()) {
                    fleet.outside.sleep(Duration::from_millis(1)).await;
                }
                for turn in (0..APPENDS_MAX).take_while(|_| moving.peek().is_none()) {
                    let (key, mark) = (turn % 3, (turn + 1).into());
                    drop(client.alone(rookery_checker::Step::Append { key, list: 0, mark }).await);
                    if cancelled && turn == 0 {
                        fleet.stack.cancel_split(&fleet, 0).await;
                    }
                }
            };
            futures::future::join(moving.clone(), meddle).await;
            String::new()
        })
    };
    Operation { schedule: (workload, 0), begin, outlast: |_: &Runner| {} }.crash_everywhere();
}

/// To the one machine that has no replica, which is then to lead.
fn move_replica(schedule: Schedule) {
    let begin = |runner: &Runner, fleet: Arc<Fleet>| {
        let home = fleet.stack.partitions(0)[0];
        let voters = fleet.leader_of(home).expect("it has just committed").1.voters();
        let mut machines = Vec::from_iter(fleet.machines());
        machines.sort_by_key(|&machine| (voters.contains(&fleet.id(machine)), machine == 0));
        runner.outside.run(async move {
            reshape(&fleet, home, &machines[..3]).await;
            String::new()
        })
    };
    Operation { schedule, begin, outlast: |_: &Runner| {} }.crash_everywhere();
}

/// `make crash-points` makes tens of thousands in one process.
#[test]
fn a_world_that_has_ended_is_freed() {
    for workload in [Workload::Kv, Workload::Sql] {
        let world = perform((workload, 0), |runner| {
            runner.play(Command::Split);
            runner.play(Command::Crash(vec![0]));
            runner.play(Command::Start(vec![0]));
            Arc::downgrade(&runner.outside.world)
        });
        assert_eq!(world.strong_count(), 0, "{workload:?}");
    }
}

#[test]
fn a_commit_across_three_partitions() {
    assert_eq!(commit(Workload::Kv, &Command::Split), ["committed\n", "refused\n"]);
}

#[test]
fn a_commit_through_a_gateway() {
    let outcomes = commit(Workload::Sql, &Command::Split);
    assert!(outcomes.contains(&"committed\n".into()) && outcomes.len() > 1, "{outcomes:?}");
}

#[test]
fn a_commit_of_copied_rows() {
    assert_eq!(commit(Workload::Kv, &Command::Copy), ["committed\n", "refused\n"]);
}

#[test]
fn a_move_of_rows() {
    move_rows(Workload::Kv, None, &[0, 1, 1]);
}

/// FILL-5. Every row goes in a file, whoever builds the move.
#[test]
fn a_move_of_rows_as_files() {
    let begin = |runner: &Runner, fleet: Arc<Fleet>| {
        super::moves::slow_moves(&fleet);
        runner.outside.run(async move {
            split(&fleet, Cut::by_row(vec![0, 1, 1])).await;
            String::new()
        })
    };
    Operation { schedule: (Workload::Kv, 0), begin, outlast: |_: &Runner| {} }.crash_everywhere();
}

#[test]
fn a_move_of_rows_that_change_meanwhile() {
    move_busy_rows(Workload::Sql, false);
}

#[test]
fn a_move_of_rows_that_is_cancelled() {
    move_busy_rows(Workload::Sql, true);
}

#[test]
fn a_split_by_the_control_plane() {
    move_rows(Workload::Sql, None, &[0, 1, 1]);
}

#[test]
fn a_merge_by_the_control_plane() {
    move_rows(Workload::Sql, Some(&Command::Split), &[0]);
}

#[test]
fn a_move_of_a_replica() {
    move_replica((Workload::Kv, 0));
}

#[test]
fn a_move_of_a_replica_by_the_control_plane() {
    move_replica((Workload::Sql, 0));
}

#[test]
fn a_move_of_a_replica_as_files() {
    move_replica((Workload::Kv, super::schedules_with_files().next().unwrap()));
}

#[test]
fn a_zone_is_lost_while_a_replica_moves_within_it() {
    let begin = |runner: &Runner, fleet: Arc<Fleet>| {
        runner.outside.run(async move {
            reshape(&fleet, fleet.stack.partitions(0)[0], &[3, 1, 2]).await;
            String::new()
        })
    };
    let operation = Operation { schedule: (Workload::Kv, 0), begin, outlast: |_: &Runner| {} };
    let (steps, _) = operation.run(usize::MAX, |_, _| {});
    let jobs: Vec<usize> = (0..steps.len()).filter(|&at| steps[at].is_disk_job).collect();
    assert!(jobs.len() >= 9, "three replicas each log three changes");
    for before in jobs {
        operation.run(before + 1, |runner, _| {
            runner.play(Command::Crash(vec![0, 3]));
            runner.play(Command::Wait(DOWNTIME.as_secs_f64()));
            assert_eq!(
                runner.play(Command::Append(0, 1, 1)),
                "row 0 is [1]\n",
                "after step {before}"
            );
            runner.play(Command::Start(vec![0, 3]));
        });
    }
}
