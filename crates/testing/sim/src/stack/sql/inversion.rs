//! GIN indexes from before format 6 get their entries in the background.

use std::sync::Arc;
use std::time::Duration;

use rookery_control::api::{Cut, SplitDatabase};
use rookery_runtime::ServiceId;
use rookery_runtime::format::Format;
use rookery_runtime::panic::FATAL_PANIC;

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::world::{Process, World};

const MACHINES: usize = 3;
/// The second index fails on a row, which nobody noticed while it had no entries.
const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX ON t USING gin (tags);
    INSERT INTO t SELECT n, ARRAY[n % 100, n + 100] FROM generate_series(1, 2000) n;
    CREATE TABLE u (n int); CREATE INDEX ON u USING gin ((ARRAY[1 / n])); INSERT INTO u VALUES (0)";
const SEARCH: &str = "SELECT id FROM t WHERE tags @> '{7}' ORDER BY id + 0";

#[derive(Clone, Copy, PartialEq)]
enum Hindrance {
    OpenTransaction,
    Crash,
}

async fn upgrade(fleet: &Arc<Fleet>, stack: &SqlStack, hindrance: Option<Hindrance>) {
    for machine in fleet.machines() {
        fleet.crash(machine);
        stack.listing.machines.lock()[&machine].formats.lock().newest = Format::NEWEST;
        fleet.start(machine);
        fleet.outside.sleep(Duration::from_secs(10)).await;
    }
    for machine in fleet.machines().filter(|_| hindrance == Some(Hindrance::Crash)) {
        let network = fleet.node((machine + 1) % MACHINES).unwrap().cluster.network().clone();
        network.send(fleet.id(machine), ServiceId::Gateway, FATAL_PANIC.clone());
    }
    let upgrade = async || stack.control(fleet, |it| async move { it.upgrade().await }).await;
    fleet.insist("reach a node", &upgrade).await.unwrap();
}

async fn fill(fleet: Arc<Fleet>, stack: SqlStack, partitions: usize, hindrance: Option<Hindrance>) {
    run::start(&fleet).await;
    fleet.stack.found(&fleet).await;
    let mut session = SqlSession::new(&fleet, &stack.listing, 0);
    session.run_script(TABLES).await.unwrap();
    let uses_index = async |session: &mut SqlSession| {
        format!("{:?}", session.query(&format!("EXPLAIN {SEARCH}"), false).await.unwrap())
            .contains("(terms)")
    };
    assert!(!uses_index(&mut session).await);
    upgrade(&fleet, &stack, hindrance).await;
    if partitions > 1 {
        let order = SplitDatabase { partitions, by: Cut::Hash };
        let split =
            stack.control(&fleet, |it| async move { it.split_database(&name(0), order).await });
        split.await.unwrap().unwrap();
        fleet.insist("split", || stack.settled(&fleet, 0)).await;
    }
    if hindrance == Some(Hindrance::Crash) {
        for _ in 0..10 {
            session.state_after(SEARCH).await;
            fleet.outside.sleep(Duration::from_secs(3)).await;
        }
        assert!(!uses_index(&mut session).await, "filling it may have caused the crash");
        fleet.outside.sleep(Duration::from_secs(600)).await;
    }
    if hindrance == Some(Hindrance::OpenTransaction) {
        session.run_script("CREATE TABLE w (n int)").await.unwrap();
        let mut other = SqlSession::new(&fleet, &stack.listing, 0);
        other
            .run_script("BEGIN; INSERT INTO w VALUES (1); SELECT count(*) FROM pg_class")
            .await
            .unwrap();
        for _ in 0..2 {
            session.state_after(&format!("SET LOCAL statement_timeout = 100; {SEARCH}")).await;
        }
        fleet.outside.sleep(Duration::from_secs(3)).await;
        other.run_script("COMMIT").await.unwrap();
    }

    let mut writes = 0;
    while session.run_script("SELECT").await.is_err() || !uses_index(&mut session).await {
        writes += 1;
        assert!(writes < 400, "the index was never filled");
        let (changed, deleted) = (writes * 397 % 2000, writes * 700 % 2000 + 7);
        let script = format!(
            "UPDATE t SET tags = '{{7}}' WHERE id = {changed}; DELETE FROM t WHERE id = {deleted}"
        );
        assert!(["ok", "40001"].contains(&&*session.state_after(&script).await));
        fleet.outside.sleep(Duration::from_millis(10)).await;
    }
    assert!(writes > 0, "the index was filled before any write");
    let found = session.query(SEARCH, false).await.unwrap();
    assert!(!found.is_empty());
    assert_eq!(
        found,
        session.query("SELECT id FROM t WHERE 7 = ANY (tags) ORDER BY id", false).await.unwrap()
    );
    session.run_script("TABLE u").await.unwrap();
    fleet.outside.sleep(Duration::from_secs(3)).await;
    assert_eq!(session.state_after("INSERT INTO u VALUES (0)").await, "ok");
}

#[test]
fn an_old_gin_index_is_filled_under_writes_unless_a_row_fails() {
    play(None);
}

#[test]
fn an_old_gin_index_is_filled_though_a_step_of_that_has_waited_long() {
    play(Some(Hindrance::OpenTransaction));
}

#[test]
fn an_old_gin_index_is_not_filled_until_a_node_that_crashed_has_had_time_to_return() {
    play(Some(Hindrance::Crash));
}

fn play(hindrance: Option<Hindrance>) {
    for partitions in [1, 3] {
        let (world, stack) =
            (World::new(0), SqlStack::new(1, MACHINES).in_format(Format::FIVE, MACHINES));
        let outside = Process::new(&world, String::new());
        let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
        world.block_on(&outside, fill(fleet.clone(), stack, partitions, hindrance));
        run::end(&fleet);
    }
}
