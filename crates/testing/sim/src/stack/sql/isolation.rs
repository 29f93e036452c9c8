//! What the clients of a node see when it is cut off from its peers, and not from them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rookery_checker::Failure;
use rookery_control::Scope;
use rookery_layout::PartitionId;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, Wires, World};

const MACHINES: usize = 6;
const TENANTS: usize = 6;
const ZONES: usize = 3;
const BEAT: &str = "UPDATE beat SET n = n + 1";

/// Cuts these machines off for so long. Returns, for a session of every tenant at each, how its write
/// ended and when. The write is sent `delay` after the cut.
fn cut_off(
    machines: &'static [usize],
    lasting: Duration,
    delay: Duration,
) -> Vec<(Result<(), Failure>, Duration)> {
    let (world, stack) = (World::new(0), SqlStack::new(TENANTS, MACHINES).in_zones(ZONES));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
    let running = fleet.clone();
    let outcomes = world.block_on(&outside, async move {
        let (fleet, env) = (&running, &running.outside);
        let sessions = connect(fleet, &stack, machines).await;
        let others = fleet.machines().filter(|other| !machines.contains(other));
        let pairs = others
            .flat_map(|other| machines.iter().flat_map(move |&it| [(it, other), (other, it)]));
        let (pairs, began) = (Vec::from_iter(pairs), env.now());
        pairs.iter().for_each(|&(from, to)| fleet.wires.cut(from, to));
        let mend = async {
            env.sleep(lasting).await;
            pairs.iter().for_each(|&(from, to)| fleet.wires.mend(from, to));
        };
        let write = |mut session: SqlSession| async move {
            env.sleep(delay).await;
            (session.run_script(BEAT).await, env.now() - began - delay)
        };
        futures::join!(mend, join_all(sessions.into_iter().map(write))).1
    });
    run::end(&fleet);
    outcomes
}

async fn connect(fleet: &Arc<Fleet>, stack: &SqlStack, machines: &[usize]) -> Vec<SqlSession> {
    run::start(fleet).await;
    fleet.stack.found(fleet).await;
    let mut sessions = Vec::new();
    for tenant in 0..TENANTS {
        let session = || SqlSession::new(fleet, &stack.listing, tenant);
        session().run_script("CREATE TABLE beat AS SELECT 0 AS n").await.unwrap();
        for &machine in machines {
            let mut session = session();
            crate::stack::Session::enter_by(&mut session, machine);
            session.run_script(BEAT).await.unwrap();
            sessions.push(session);
        }
    }
    fleet.outside.sleep(Duration::from_secs(1)).await;
    sessions
}

#[test]
fn a_node_or_a_zone_that_is_cut_off_keeps_nobody_waiting() {
    let seconds = Duration::from_secs;
    for machines in [&[0][..], &[0, ZONES]] {
        for (outcome, waited) in cut_off(machines, seconds(20), Duration::ZERO) {
            assert!(outcome.is_err() && waited < seconds(4), "{outcome:?} after {waited:?}");
        }
        for (outcome, waited) in cut_off(machines, seconds(20), seconds(4)) {
            let is_retryable = matches!(outcome, Err(Failure::Refused(_)));
            assert!(is_retryable && waited < seconds(1), "{outcome:?} after {waited:?}");
        }
    }
}

/// It is long enough for every link to be given up.
#[test]
fn a_short_cut_fails_nothing() {
    let millis = Duration::from_millis;
    for delay in [0, 1650] {
        for (outcome, _) in cut_off(&[0], millis(1700), millis(delay)) {
            outcome.unwrap();
        }
    }
}

/// The story is given a machine that does not lead the directory, and the one that does.
fn play<F: Future<Output = ()> + 'static>(
    seed: u64,
    story: impl FnOnce(Arc<Fleet>, SqlStack, usize, usize) -> F + Send + 'static,
) {
    let (world, stack) = (World::new(seed), SqlStack::new(1, 3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let running = fleet.clone();
    world.block_on(&outside, async move {
        run::start(&running).await;
        running.stack.found(&running).await;
        let (leader, _) = running.leader_of(PartitionId::ROOT).unwrap();
        story(running, stack, (leader + 1) % 3, leader).await;
    });
    run::end(&fleet);
}

fn isolate(fleet: &Fleet, machine: usize, change: fn(&Wires, usize, usize)) {
    for other in fleet.machines().filter(|&other| other != machine) {
        change(&fleet.wires, machine, other);
        change(&fleet.wires, other, machine);
    }
}

/// The statement is sent after the change was acknowledged, and is there first when the node wakes.
/// The leader would refuse the write in any case, but the gateway alone answers SHOW.
#[test]
fn a_node_that_wakes_serves_no_session_whose_right_has_ended_meanwhile() {
    for (seed, statement) in (0..6).flat_map(|seed| [(seed, BEAT), (seed, "SHOW TimeZone")]) {
        play(seed, async move |fleet: Arc<Fleet>, stack: SqlStack, away, leader| {
            let (listing, process) = (&stack.listing, fleet.node(away).unwrap().process);
            let session = listing.log_in(&fleet, &listing.credentials(0), away).await.unwrap();
            session.batch_execute("CREATE TABLE beat AS SELECT 0 AS n").await.unwrap();
            process.set_paused(true);
            fleet.outside.sleep(Duration::from_secs(3)).await;
            let control = listing.nodes.lock()[&leader].control.clone();
            let end = async move {
                if seed % 2 == 0 {
                    return control.set_suspended(&name(0), true).await.map(|it| it.outcome);
                }
                control.add_password(&Scope::Operator, &name(0)).await?;
                control.retire_passwords(&Scope::Operator, &name(0)).await
            };
            fleet.on(leader, |_| end).await.unwrap().unwrap();
            let wake = async {
                fleet.outside.sleep(Duration::from_secs(1)).await;
                process.set_paused(false);
            };
            assert!(futures::join!(session.batch_execute(statement), wake).0.is_err());
        });
    }
}

#[test]
fn a_node_that_is_cut_off_says_so_before_it_speaks_of_forgetting_the_others() {
    play(0, async |fleet: Arc<Fleet>, stack: SqlStack, away, leader| {
        fleet.outside.sleep(Duration::from_secs(1)).await;
        isolate(&fleet, away, Wires::cut);
        fleet.outside.sleep(Duration::from_secs(4)).await;
        let replicas = Vec::from_iter(fleet.machines().map(|machine| fleet.id(machine)));
        let doubts_itself = |machine| {
            let advice =
                stack.listing.nodes.lock()[&machine].control.tenants().explain_outage(&replicas);
            advice.split_once("fleet forget").unwrap().0.contains("forget no node that still runs")
        };
        assert_eq!([away, leader].map(doubts_itself), [true, false]);
    });
}
