//! A panic or an eviction at each point of a tenant's work at which it reads a clock (R10, R14).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rookery_budget::Budget;
use rookery_runtime::ServiceId;
use rookery_runtime::panic::FATAL_PANIC;
use tokio::sync::oneshot;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use super::SqlStack;
use crate::fleet::Fleet;
use crate::run;
use crate::stack::{Cut, Stack};
use crate::world::{Process, World};

/// A new tenant's schema is drawn by chance, and may forbid equal births.
const ROWS: &str = "DROP INDEX IF EXISTS births;
    INSERT INTO items (id, birth, twin, family) SELECT n, 0, n, 0 FROM generate_series(0, 2) n";
const ADD: &str = "UPDATE items SET birth = birth + 1";
const READ: &str = "SELECT birth FROM items";

/// With the error that it leads to.
type Fault = (fn(&Budget), SqlState);

const PANIC: Fault = (|_| panic!("a planted panic"), SqlState::INTERNAL_ERROR);
const EVICTION: Fault = (Budget::evict, SqlState::OUT_OF_MEMORY);

async fn connect(fleet: &Fleet, stack: &SqlStack, machine: usize) -> Client {
    connect_and_listen(fleet, stack, machine).await.0
}

/// Also gives the error that ends the connection. The driver hands it to no query if it comes between two.
async fn connect_and_listen(
    fleet: &Fleet,
    stack: &SqlStack,
    machine: usize,
) -> (Client, oneshot::Receiver<Result<(), tokio_postgres::Error>>) {
    let stream = stack.listing.dial(fleet, machine).unwrap();
    let (client, traffic) = stack.listing.credentials(0).connect_raw(stream, NoTls).await.unwrap();
    let (ending, end) = oneshot::channel();
    fleet.outside.spawn(async { _ = ending.send(traffic.await) });
    (client, end)
}

/// It fails if a lock was left, or if the rows differ.
async fn count(observer: &Client) -> u64 {
    let query = "SET lock_timeout = '5s'; SELECT birth FROM items FOR UPDATE";
    let counts =
        observer.simple_query(query).await.unwrap().into_iter().filter_map(|it| match it {
            SimpleQueryMessage::Row(row) => row.get(0)?.parse::<u64>().ok(),
            _ => None,
        });
    let counts = BTreeSet::from_iter(counts);
    assert_eq!(counts.len(), 1, "{counts:?}");
    counts.into_iter().sum()
}

/// With a `reader`, the script must wait for an idle transaction that has run that query to give way.
async fn strike_everywhere(
    world: &World,
    fleet: &Fleet,
    stack: &SqlStack,
    (script, reader): (&[&str], Option<&str>),
    (fault, is_at_leader): &(Fault, bool),
    heard: &Mutex<BTreeSet<String>>,
) {
    let home = fleet.leader_of(stack.partitions(0)[0]).unwrap().0;
    let gateway = fleet.machines().find(|&it| (it == home) == *is_at_leader).unwrap();
    let observer = connect(fleet, stack, home).await;
    let (mut client, mut end) = connect_and_listen(fleet, stack, gateway).await;
    let mut has_heard_leader = false;
    for reading in 1.. {
        let before = count(&observer).await;
        if let Some(query) = reader {
            observer.batch_execute(&format!("BEGIN; {query}")).await.unwrap();
        }
        world.strike_at(reading, fault.0);
        let mut outcome = Ok(());
        for query in script {
            outcome = match outcome {
                Ok(()) => client.batch_execute(query).await,
                failed => failed,
            };
        }
        let was_spared = world.cancel_strike();
        if reader.is_some() {
            observer.batch_execute("ROLLBACK").await.unwrap();
        }
        if was_spared {
            outcome.unwrap();
            break;
        }
        if outcome.as_ref().is_err_and(|it| it.is_closed()) {
            outcome = (&mut end).await.unwrap().and(outcome);
        }
        let error = outcome.as_ref().err().map(|it| it.as_db_error().expect("the client is told"));
        has_heard_leader |= error.is_some_and(|it| it.severity() == "ERROR");
        heard.lock().extend(error.map(|it| it.message().to_owned()));
        let added = count(&observer).await - before;
        match error.map(|it| it.code()) {
            None => assert_eq!(added, 1, "at {reading}"),
            Some(code) if *code == fault.1 => assert_eq!(added, 0, "at {reading}"),
            Some(&SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN) => assert!(added <= 1),
            _ => panic!("at {reading}: {error:?}"),
        }
        if client.batch_execute("ROLLBACK").await.is_err() {
            (client, end) = connect_and_listen(fleet, stack, gateway).await;
        }
    }
    assert!(has_heard_leader, "a step that was struck was sent again");
}

/// The gateway then hears of the commit only from its receipt, as when another partition is lost.
#[test]
fn a_session_has_the_advisory_lock_that_it_is_told_of_after_a_commit_that_was_resolved() {
    let (world, stack) = (World::new(0), SqlStack::new(1, 3));
    world.expect_panics();
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let (running, faulty) = (fleet.clone(), world.clone());
    world.block_on(&outside, async move {
        let fleet = &*running;
        run::start(&running).await;
        fleet.stack.found(&running).await;
        let rival = connect(fleet, &stack, 0).await;
        rival.batch_execute(ROWS).await.unwrap();
        for key in 1.. {
            let client = connect(fleet, &stack, 1).await;
            client.batch_execute("SELECT pg_advisory_lock_shared(0)").await.unwrap();
            faulty.strike_at(key, PANIC.0);
            let statement = format!("{ADD} WHERE id = 0 RETURNING pg_advisory_lock({key})");
            let outcome = client.batch_execute(&statement).await;
            if faulty.cancel_strike() {
                break;
            }
            let attempt = format!("SELECT pg_try_advisory_xact_lock({key})");
            let is_free: bool = rival.query_one(&attempt, &[]).await.unwrap().get(0);
            assert!(outcome.is_err() || !is_free, "at {key}");
        }
    });
    run::end(&fleet);
}

#[test]
fn a_step_is_not_sent_again_if_its_leader_said_that_a_panic_was_ending_it() {
    let (world, stack) = (World::new(0), SqlStack::new(1, 3));
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let running = fleet.clone();
    world.block_on(&outside, async move {
        let fleet = &*running;
        run::start(&running).await;
        fleet.stack.found(&running).await;
        for has_panicked in [true, false] {
            connect(fleet, &stack, 0).await.batch_execute("TABLE items").await.unwrap();
            let leader = fleet.leader_of(stack.partitions(0)[0]).unwrap().0;
            let gateway = fleet.machines().find(|&it| it != leader).unwrap();
            let client = connect(fleet, &stack, gateway).await;
            let end = async {
                fleet.outside.sleep(Duration::from_secs(1)).await;
                if has_panicked {
                    let network = fleet.node(leader).unwrap().cluster.network().clone();
                    network.send(fleet.id(gateway), ServiceId::Gateway, FATAL_PANIC.clone());
                }
                fleet.outside.sleep(Duration::from_millis(200)).await;
                fleet.crash(leader);
            };
            let (outcome, ()) = futures::join!(client.batch_execute("SELECT pg_sleep(5)"), end);
            let expected = has_panicked.then_some(SqlState::T_R_SERIALIZATION_FAILURE);
            assert_eq!(outcome.err().map(|it| it.code().unwrap().clone()), expected);
            run::start(&running).await;
            fleet.outside.sleep(Duration::from_secs(5)).await;
        }
    });
    run::end(&fleet);
}

#[test]
fn a_panic_anywhere_in_a_tenants_work_ends_only_its_transaction_and_the_outcome_is_true() {
    strike_whole_and_split(PANIC, false);
}

#[test]
fn an_eviction_anywhere_in_a_tenants_work_leaves_no_lock_and_the_outcome_is_true() {
    let heard = strike_whole_and_split(EVICTION, false);
    let elsewhere = rookery_kv::Error::Evicted.to_string();
    assert!(heard.contains(&elsewhere), "only an anchor could evict: {heard:?}");
}

/// There a step runs within its session, and a panic in that drops the step wherever it waits.
#[test]
fn a_panic_or_an_eviction_at_the_leaders_own_gateway_leaves_no_lock_and_the_outcome_is_true() {
    strike_whole_and_split(PANIC, true);
    strike_whole_and_split(EVICTION, true);
}

/// Returns the messages of the errors that it led to.
fn strike_whole_and_split(fault: Fault, is_at_leader: bool) -> BTreeSet<String> {
    let fault = (fault, is_at_leader);
    let heard = Arc::new(Mutex::default());
    let messages = heard.clone();
    let (world, stack) = (World::new(0), SqlStack::new(1, 3));
    world.expect_panics();
    let outside = Process::new(&world, String::new());
    let fleet = Fleet::new(&outside, 3, Box::new(stack.clone()));
    let (running, faulty) = (fleet.clone(), world.clone());
    world.block_on(&outside, async move {
        let fleet = &*running;
        run::start(&running).await;
        fleet.stack.found(&running).await;
        connect(fleet, &stack, 0).await.batch_execute(ROWS).await.unwrap();
        let last = format!("ROLLBACK TO s; {ADD}; COMMIT");
        let block = ["BEGIN; SELECT FROM families; SAVEPOINT s", ADD, &last];
        for script in [&[ADD][..], &block] {
            strike_everywhere(&faulty, fleet, &stack, (script, None), &fault, &messages).await;
        }
        stack.order_split(0, Cut::by_row(vec![0, 1, 2]));
        fleet.insist("split", || stack.pursue_split(fleet, 0)).await;
        for (machine, partition) in stack.partitions(0).into_iter().enumerate() {
            let lead = || stack.reshape(fleet, partition, vec![fleet.id(machine)], None);
            fleet.insist("move the lead", lead).await;
        }
        fleet.outside.sleep(Duration::from_secs(1)).await;
        for script in [(&[ADD][..], None), (&block, None), (&block, Some(READ))] {
            strike_everywhere(&faulty, fleet, &stack, script, &fault, &messages).await;
        }
        // Away from its anchor, a transaction reads a clock only when it waits. A reader of all rows
        // gives way everywhere at once, so it is waited for only at the first partition.
        for id in 0..3 {
            let reader = format!("{READ} WHERE id = {id}");
            let script = (&block[..], Some(&reader[..]));
            strike_everywhere(&faulty, fleet, &stack, script, &fault, &messages).await;
        }
    });
    run::end(&fleet);
    heard.lock().clone()
}
