//! GIN indexes from before format 6 get their entries in the background.

use std::sync::Arc;
use std::time::Duration;

use rookery_control::api::{Cut, SplitDatabase};
use rookery_kv::{Access, IndexId, Sees, Transaction};
use rookery_runtime::ServiceId;
use rookery_runtime::panic::FATAL_PANIC;
use rookery_sql::catalog::{Catalog, Entry, Table};

use super::{SqlSession, SqlStack, name};
use crate::fleet::Fleet;
use crate::run;
use crate::stack::Stack;
use crate::world::{Process, World};

const MACHINES: usize = 3;
/// The second index fails on a row, which nobody noticed while it had no entries.
const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX one ON t USING gin (tags);
    CREATE TABLE u (n int); CREATE INDEX two ON u USING gin ((ARRAY[1 / n]))";
const ROWS: &str = "
    DROP INDEX one, two; INSERT INTO u VALUES (0);
    INSERT INTO t SELECT n, ARRAY[n % 100, n + 100] FROM generate_series(1, 2000) n";
const SEARCH: &str = "SELECT id FROM t WHERE tags @> '{7}' ORDER BY id + 0";

#[derive(Clone, Copy, PartialEq)]
enum Hindrance {
    OpenTransaction,
    Crash,
}

/// Leaves the tables as a build before format 6 did: with rows, and with indexes that have no entries.
async fn furnish(fleet: &Arc<Fleet>, stack: &SqlStack, session: &mut SqlSession) {
    let (machine, leader) = fleet.leader_of(stack.partitions(0)[0]).unwrap();
    session.run_script(TABLES).await.unwrap();
    let mut reader = leader.begin(None).unwrap();
    let read = fleet.on(machine, async move |_| reader.read_catalog().await.unwrap().1);
    let mut catalog = Catalog::decode(&read.await.unwrap()).unwrap();
    session.run_script(ROWS).await.unwrap();
    let write = async move |_| {
        let mut writer = leader.begin(None).unwrap();
        for mut table in Vec::from_iter(catalog.tables().map(|it| Table::clone(it))) {
            table.indexes.iter_mut().for_each(|it| it.has_terms = false);
            let (oid, key) = (table.oid, table.oid.key());
            catalog.put(Entry::Table(Arc::new(table)));
            let old = writer.get(IndexId::CATALOG, &key, Access::EXCLUSIVE, Sees::Everything).await;
            let (old, new) = (old.unwrap().unwrap(), catalog.encode(oid).unwrap());
            writer.update(IndexId::CATALOG, &key, &old, new).await.unwrap();
        }
        writer.commit(None).await.unwrap();
    };
    fleet.on(machine, write).await.unwrap();
}

fn crash_each(fleet: &Arc<Fleet>) {
    for machine in fleet.machines() {
        let network = fleet.node((machine + 1) % MACHINES).unwrap().cluster.network().clone();
        network.send(fleet.id(machine), ServiceId::Gateway, FATAL_PANIC.clone());
    }
}

async fn fill(fleet: Arc<Fleet>, stack: SqlStack, partitions: usize, hindrance: Option<Hindrance>) {
    run::start(&fleet).await;
    fleet.stack.found(&fleet).await;
    let mut session = SqlSession::new(&fleet, &stack.listing, 0);
    furnish(&fleet, &stack, &mut session).await;
    let uses_index = async |session: &mut SqlSession| {
        format!("{:?}", session.query(&format!("EXPLAIN {SEARCH}"), false).await.unwrap())
            .contains("(terms)")
    };
    if hindrance == Some(Hindrance::Crash) {
        crash_each(&fleet);
        fleet.outside.sleep(Duration::from_secs(3)).await;
    }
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
        let (world, stack) = (World::new(0), SqlStack::new(1, MACHINES));
        let outside = Process::new(&world, String::new());
        let fleet = Fleet::new(&outside, MACHINES, Box::new(stack.clone()));
        world.block_on(&outside, fill(fleet.clone(), stack, partitions, hindrance));
        run::end(&fleet);
    }
}
