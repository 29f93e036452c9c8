//! Stories of moves that take only some of a tenant's rows.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use rookery_checker::Failure;
use rookery_kv::{IndexId, Transaction, cells};
use rookery_runtime::format;
use rookery_storage::Store;
use rookery_transaction::{Leader, ShadowStep, Shadowing};

use super::handovers::leader;
use super::inside::once;
use super::moves::{await_that, is_fenced};
use super::unlocked::connect;
use super::{schedules, split};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Cut, Place};

const INDEX: IndexId = IndexId(99);
const UNLINK: &str = "ALTER TABLE notes DROP CONSTRAINT notes_item_fkey";
const LINK: &str = "ALTER TABLE notes ADD CONSTRAINT notes_item_fkey FOREIGN KEY (item)
    REFERENCES items ON DELETE CASCADE NOT VALID";
/// Longer than a follower puts off applying.
const SETTLING: Duration = Duration::from_secs(5);

/// Items float by their family, and their notes with them.
fn by_family(slots: [u8; 4]) -> Cut {
    Cut { rows: Place::ByColumn { changes: true }, ..Cut::by_row(slots.into()) }
}

fn fill(items: Range<u32>, family: &str, notes_each: u32) -> String {
    let items = format!("generate_series({}, {}) item", items.start, items.end - 1);
    format!(
        "INSERT INTO items (id, birth, twin, family) SELECT item, -item, item, {family} FROM {items};
        INSERT INTO notes (item, mark) SELECT item, 0 FROM {items}, generate_series(1, {notes_each})"
    )
}

async fn take_step(leader: &std::sync::Arc<Leader>, step: ShadowStep) {
    let mut transaction = leader.begin(None).unwrap();
    transaction.enter_move().await.unwrap();
    transaction.set_shadow_step(&step);
    transaction.commit(None).await.unwrap();
}

async fn bytes_written_by(fleet: &Fleet, cut: Cut) -> u64 {
    let written = async || {
        fleet.outside.sleep(SETTLING).await;
        fleet.machines().map(|it| fleet.node(it).unwrap().store.written_bytes()).sum::<u64>()
    };
    let before = written().await;
    split(fleet, cut).await;
    written().await - before
}

#[test]
fn moving_a_small_family_writes_little_beside_large_ones() {
    once((Workload::Sql, 0), async |fleet| {
        let rows = [fill(100..130, "1 + item % 2", 200), fill(130..132, "3", 10)];
        let mut session = connect(&fleet, 3, &rows.join(";")).await;
        let all = bytes_written_by(&fleet, by_family([0, 1, 2, 1])).await;
        let one = bytes_written_by(&fleet, by_family([0, 1, 2, 2])).await;
        assert!(one < all / 10, "{one} bytes, and {all} for all");
        assert_eq!(session.count("notes WHERE item = 130").await, Some(10));
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// Its rows are changed right after the handover.
#[test]
fn a_family_that_returns_brings_no_deleted_row_back() {
    const CHANGE: &str = "DELETE FROM notes WHERE item = 100 AND id % 2 = 0;
        UPDATE notes SET mark = 1 WHERE item = 100";
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, &fill(100..102, "0", 400)).await;
        split(&fleet, by_family([0, 1, 1, 1])).await;
        let home = leader(&fleet, 0).await;
        let changing = async {
            let version = home.layout().version;
            await_that(&fleet, || home.layout().version > version).await;
            session.run_script(CHANGE).await.unwrap();
        };
        join(split(&fleet, by_family([1, 0, 1, 1])), changing).await;
        split(&fleet, by_family([0, 1, 1, 1])).await;
        for (notes, count) in [("item = 100", 200), ("mark = 1", 200), ("item + 0 >= 100", 600)] {
            assert_eq!(session.count(&format!("notes WHERE {notes}")).await, Some(count));
        }
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// PLACE-2. With their foreign key gone, notes outlast their items, which come back in
/// other families. The notes themselves are never written.
#[test]
fn children_end_up_with_parents_that_come_and_go_during_a_move() {
    for seed in schedules() {
        once((Workload::Sql, seed), async move |fleet| {
            let mut session = connect(&fleet, 3, &fill(100..112, "item % 4", 6)).await;
            let (home, mut turn) = (leader(&fleet, 0).await.partition(), seed);
            // The autopilot may give the home another leader between two moves.
            let is_moving =
                || fleet.leader_of(home).is_some_and(|it| it.1.state().shadowing.is_some());
            let hashed = Cut { rows: Place::Hashed, ..Cut::by_row(vec![0, 1, 2]) };
            for cut in
                [by_family([0, 1, 2, 0]), by_family([0, 2, 1, 1]), hashed, by_family([2, 0, 1, 0])]
            {
                let moving = split(&fleet, cut).shared();
                let meddling = async {
                    await_that(&fleet, is_moving).await;
                    session.run_script(UNLINK).await.unwrap();
                    while moving.peek().is_none() {
                        turn += 1;
                        let (id, family) = (100 + turn * 5 % 12, turn / 7 % 4);
                        let script = match turn % 5 {
                            0 | 1 => format!("DELETE FROM items WHERE id = {id}"),
                            2 => format!("UPDATE items SET family = {family} WHERE id = {id}"),
                            _ => format!(
                                "INSERT INTO items (id, birth, twin, family)
                                VALUES ({id}, -{id}, {id}, {family}) ON CONFLICT DO NOTHING"
                            ),
                        };
                        let outcome = session.query(&script, false).await;
                        assert!(matches!(outcome, Ok(_) | Err(Failure::Refused(_))));
                    }
                };
                join(moving.clone(), meddling).await;
                fleet.insist("count", || crate::remains::count(&fleet, 0)).await;
                assert_eq!(session.count("notes WHERE item >= 100").await, Some(72));
                session.run_script(LINK).await.unwrap();
            }
            session
                .run_script(
                    "DELETE FROM notes WHERE item >= 100; DELETE FROM items WHERE id >= 100",
                )
                .await
                .unwrap();
        });
    }
}

/// PLACE-1. The notes have been copied after their item. It is deleted, and some rounds later is made anew
/// in a family that stays. Meanwhile an open write keeps the move from ending.
#[test]
fn a_parent_that_is_made_anew_in_another_family_is_with_its_children() {
    let add =
        |id| format!("INSERT INTO items (id, birth, twin, family) VALUES ({id}, -{id}, {id}, 0)");
    once((Workload::Sql, 0), async move |fleet| {
        let mut session = connect(&fleet, 3, &fill(100..101, "1", 60)).await;
        let (mut writer, home) = (connect(&fleet, 3, "SELECT").await, leader(&fleet, 0).await);
        super::moves::slow_moves(&fleet);
        let next_fence = async || {
            await_that(&fleet, || !is_fenced(&home)).await;
            await_that(&fleet, || is_fenced(&home)).await;
        };
        let meddling = async {
            await_that(&fleet, || home.state().shadowing.is_some()).await;
            session.run_script(UNLINK).await.unwrap();
            writer.run_script(&format!("BEGIN; {}", add(101))).await.unwrap();
            next_fence().await;
            session.run_script("DELETE FROM items WHERE id = 100").await.unwrap();
            next_fence().await;
            writer.run_script(&format!("{}; COMMIT", add(100))).await.unwrap();
        };
        join(split(&fleet, by_family([0, 1, 1, 1])), meddling).await;
        assert_eq!(session.count("notes WHERE item = 100").await, Some(60));
        session.run_script(&format!("{LINK}; DELETE FROM items WHERE id >= 100")).await.unwrap();
    });
}

/// OVERLAY-1, OVERLAY-4. An earlier build has handed over, and has left the rows that arrived in an overlay.
#[test]
fn what_an_earlier_build_has_yet_to_fold_is_folded_or_moved() {
    for moves in [false, true] {
        once((Workload::Kv, 0), async move |fleet| {
            let (home, row) = (leader(&fleet, 0).await, cells::single(b"row"));
            let insert = async |index, keys: Range<u8>| {
                let mut transaction = home.begin(None).unwrap();
                for key in keys {
                    transaction.insert(index, &[key], row.clone()).await.unwrap();
                }
                transaction.commit(None).await.unwrap();
            };
            insert(INDEX, 0..100).await;
            let earlier = format::decode(&format::encode(&(3_u64 << 62 | 1, 1_u32))).unwrap();
            take_step(&home, ShadowStep::Begin(earlier)).await;
            insert(INDEX.shadow(), 100..250).await;
            let (gained, lost) = Default::default();
            take_step(&home, ShadowStep::HandOver { gained, lost, overlaid: vec![INDEX] }).await;
            assert!(home.state().is_folding());
            let cut = Cut::by_row(if moves { vec![0, 1] } else { vec![0] });
            split(&fleet, cut).await;
            await_that(&fleet, || !home.state().is_folding()).await;
            let counts = fleet.insist("count", || crate::remains::count(&fleet, 0)).await;
            assert_eq!(counts[&INDEX], 250);
            for partition in [0, 1] {
                let mut transaction = leader(&fleet, partition).await.begin(None).unwrap();
                transaction.discard(INDEX);
                transaction.commit(None).await.unwrap();
            }
        });
    }
}

/// SHADOW-6, MOVE-11. Its record says that the very order is under way, with nothing left to copy.
#[test]
fn a_move_that_an_earlier_build_began_starts_again() {
    once((Workload::Kv, 0), async |fleet| {
        let earlier: Shadowing =
            format::decode(&format::encode(&(1_u64 << 63 | 1, 5_u32))).unwrap();
        for partition in [0, 1] {
            take_step(&leader(&fleet, partition).await, ShadowStep::Begin(earlier)).await;
        }
        let (home, partitions) = (leader(&fleet, 0).await, fleet.stack.partitions(0));
        let mut transaction = home.begin(None).unwrap();
        transaction.move_progress::<()>().await.unwrap();
        transaction.set_move_progress(&(1_u64, &partitions[..2], Some(earlier), None::<()>, 0_u64));
        transaction.commit(None).await.unwrap();
        split(&fleet, Cut::by_row(vec![0, 1])).await;
        assert_eq!(home.layout().order, 1);
    });
}
