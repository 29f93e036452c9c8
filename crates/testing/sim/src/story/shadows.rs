//! Stories of what a move writes in its shadows.

use futures::future::join;
use rookery_storage::Store;

use super::differences::alerts;
use super::handovers::leader;
use super::inside::once;
use super::moves::{await_that, is_fenced};
use super::unlocked::connect;
use super::{reshape, split};
use crate::scenario::Workload;
use crate::stack::{Cut, Place};

/// Family 0 stays at the home, and the others leave it with their notes.
fn by_family() -> Cut {
    Cut { rows: Place::ByColumn { changes: true }, ..Cut::by_row(vec![0, 1]) }
}

fn insert_items(ids: &str, family: &str) -> String {
    format!(
        "INSERT INTO items (id, birth, twin, family)
        SELECT id, id, id, {family} FROM generate_series({ids}) id"
    )
}

/// FILL-7. A replica that came as a snapshot's chunks has its rows in the second generation.
#[test]
fn files_fill_the_shadows_of_replicas_in_either_generation() {
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, &insert_items("100, 199", "id % 2")).await;
        let home = leader(&fleet, 0).await;
        let mut machines = Vec::from_iter(fleet.machines());
        machines.sort_by_key(|&it| home.voters().contains(&fleet.id(it)));
        let (home, machines) = (home.partition(), &mut machines[..3]);
        reshape(&fleet, home, machines).await;
        fleet.stack.limit_move_batches(7);
        split(&fleet, by_family()).await;
        let mut generations = std::collections::BTreeSet::new();
        for _ in 0..3 {
            machines.rotate_left(1);
            reshape(&fleet, home, machines).await;
            let store = fleet.node(machines[0]).unwrap().store.snapshot();
            let view = rookery_multiraft::View::new(home, leader(&fleet, 0).await.state(), store);
            generations.insert(view.keys().start);
            let mut session = connect(&fleet, 3, "SELECT").await;
            assert_eq!(session.count("items WHERE id >= 100").await, Some(100));
        }
        assert_eq!((generations.len(), fleet.verify(home).await), (2, vec![]));
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// So few of the notes leave that no batch is worth a commit by itself.
#[test]
fn a_few_children_among_many_that_stay_follow_their_parent() {
    const NOTES: &str = "INSERT INTO notes (item)
        SELECT 100 + (place % 7 = 0)::int FROM generate_series(1, 7 * 53) place";
    once((Workload::Sql, 0), async |fleet| {
        fleet.stack.limit_move_batches(7);
        let fill = format!("{}; {NOTES}", insert_items("100, 101", "id - 100"));
        let mut session = connect(&fleet, 3, &fill).await;
        split(&fleet, by_family()).await;
        let sizes = leader(&fleet, 1).await.state().index_sizes();
        assert_eq!(sizes.values().filter(|it| it.rows == 53).count(), 2, "{sizes:?}");
        assert_eq!(alerts(&fleet, 1).await, []);
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// The table is filled anew after its bulk copy, with rows that stay where the former left.
#[test]
fn the_shadows_of_a_table_that_is_replaced_end_with_it() {
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, &insert_items("100, 101", "id - 100")).await;
        let fill = |item| format!("INSERT INTO notes SELECT generate_series(1001, 1040), {item}");
        session.run_script(&fill(101)).await.unwrap();
        session.run_script(&format!("BEGIN; TRUNCATE notes; {}", fill(100))).await.unwrap();
        let home = leader(&fleet, 0).await;
        let replacing = async {
            await_that(&fleet, || is_fenced(&home)).await;
            session.run_script("COMMIT").await.unwrap();
            await_that(&fleet, || home.state().shadowing.is_none()).await;
            assert!(!home.layout().is_whole(), "the move was called off");
        };
        join(split(&fleet, by_family()), replacing).await;
        assert_eq!(session.count("notes WHERE id > 1000").await, Some(40));
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// Its former partition has just erased it.
#[test]
fn a_row_that_returns_right_after_a_handover_is_kept() {
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, &insert_items("2100, 3100", "1")).await;
        let home = leader(&fleet, 0).await;
        let returning = async {
            await_that(&fleet, || !home.layout().is_whole()).await;
            session.run_script("DELETE FROM items WHERE id = 3100").await.unwrap();
            session.run_script(&insert_items("3100, 3100", "0")).await.unwrap();
        };
        join(split(&fleet, by_family()), returning).await;
        assert_eq!(session.count("items WHERE id = 3100 AND family = 0").await, Some(1));
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// PLACE-2. The notes are scattered for want of parents, and those then come.
#[test]
fn a_parent_that_is_inserted_after_the_bulk_copy_is_with_its_children() {
    const ORPHANS: &str = "ALTER TABLE notes DROP CONSTRAINT notes_item_fkey;
        INSERT INTO notes (item) SELECT 100 + place % 2 FROM generate_series(1, 40) place;
        ALTER TABLE notes ADD FOREIGN KEY (item) REFERENCES items ON DELETE CASCADE NOT VALID";
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, ORPHANS).await;
        split(&fleet, Cut::by_row(vec![0, 1])).await;
        let insert = format!("BEGIN; {}", insert_items("100, 101", "id - 100"));
        session.run_script(&insert).await.unwrap();
        let home = leader(&fleet, 0).await;
        let version = home.layout().version;
        let inserting = async {
            await_that(&fleet, || is_fenced(&home)).await;
            session.run_script("COMMIT").await.unwrap();
            await_that(&fleet, || home.state().shadowing.is_none()).await;
            assert!(home.layout().version > version, "the move was called off");
        };
        join(split(&fleet, by_family()), inserting).await;
        for item in [100, 101] {
            assert_eq!(session.count(&format!("notes WHERE item = {item}")).await, Some(20));
        }
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
        assert_eq!(session.count("notes WHERE item >= 100").await, Some(0));
    });
}

/// SPOOL-2. Each source has several batches of writes to each index, some staged before the cut.
#[test]
fn many_writes_to_a_split_tenant_are_caught_up_with_at_all_its_sources() {
    const COUNTERS: &str = "CREATE TABLE counters (id int PRIMARY KEY, count int);
        CREATE INDEX ON counters (count);
        INSERT INTO counters SELECT id, 0 FROM generate_series(1, 30) id";
    const WRITE: &str = "BEGIN; UPDATE counters SET count = 1;
        INSERT INTO counters SELECT id, 1 FROM generate_series(31, 15000) id";
    once((Workload::Sql, 0), async |fleet| {
        fleet.stack.limit_move_batches(usize::MAX);
        let mut session = connect(&fleet, 3, COUNTERS).await;
        split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
        session.run_script(WRITE).await.unwrap();
        let home = leader(&fleet, 0).await;
        let version = home.layout().version;
        let writing = async {
            await_that(&fleet, || is_fenced(&home)).await;
            session.run_script("COMMIT").await.unwrap();
            await_that(&fleet, || home.state().shadowing.is_none()).await;
            assert!(home.layout().version > version, "the move was called off");
        };
        join(split(&fleet, Cut::by_row(vec![0, 1, 2, 3])), writing).await;
        for rows in ["counters", "counters WHERE count = 1"] {
            assert_eq!(session.count(rows).await, Some(15000));
        }
        session.run_script("DROP TABLE counters").await.unwrap();
    });
}
