//! Stories of moves that take only some of a tenant's rows.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use rookery_checker::Failure;
use rookery_kv::{self as kv, IndexId, KeyRange, PackedRows, Transaction, cells};
use rookery_layout::{Destination, PartitionId, Placement, Scheme, Slot, Transition};
use rookery_runtime::format;
use rookery_storage::Store;
use rookery_transaction::{CopyBatch, CopyStream, Leader, ShadowStep, Shadowing, mark};

use super::handovers::leader;
use super::inside::once;
use super::moves::await_that;
use super::unlocked::connect;
use super::{HOME, schedules, split};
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

async fn take_step(
    leader: &std::sync::Arc<Leader>,
    step: ShadowStep,
    transition: Option<&Transition>,
) {
    let mut transaction = leader.begin(None).unwrap();
    transaction.enter_move().await.unwrap();
    transaction.set_shadow_step(&step);
    transition.inspect(|it| transaction.set_transition(it));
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

/// OVERLAY-2, OVERLAY-4. Its rows are changed before they have been folded in.
#[test]
fn a_family_that_returns_brings_no_deleted_row_back() {
    const CHANGE: &str = "DELETE FROM notes WHERE item = 100 AND id % 2 = 0;
        UPDATE notes SET mark = 1 WHERE item = 100";
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, &fill(100..102, "0", 400)).await;
        split(&fleet, by_family([0, 1, 1, 1])).await;
        let home = leader(&fleet, 0).await;
        let changing = async {
            await_that(&fleet, || home.state().is_folding()).await;
            session.run_script(CHANGE).await.unwrap();
            assert!(home.state().is_folding(), "the change came too late");
        };
        join(split(&fleet, by_family([1, 0, 1, 1])), changing).await;
        split(&fleet, by_family([0, 1, 1, 1])).await;
        for (notes, count) in [("item = 100", 200), ("mark = 1", 200), ("item + 0 >= 100", 600)] {
            assert_eq!(session.count(&format!("notes WHERE {notes}")).await, Some(count));
        }
        session.run_script("DELETE FROM items WHERE id >= 100").await.unwrap();
    });
}

/// CATCH-UP-1, NOTES-1, SHADOW-5. With their foreign key gone, notes outlast their items, which come back in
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

/// SHADOW-5. The notes have been copied after their item. It is deleted, and some rounds later is made anew
/// in a family that stays. Meanwhile an open write keeps the move from ending.
#[test]
fn a_parent_that_is_made_anew_and_stays_fetches_its_children_back() {
    let add =
        |id| format!("INSERT INTO items (id, birth, twin, family) VALUES ({id}, -{id}, {id}, 0)");
    once((Workload::Sql, 0), async move |fleet| {
        let mut session = connect(&fleet, 3, &fill(100..101, "1", 60)).await;
        let (mut writer, home) = (connect(&fleet, 3, "SELECT").await, leader(&fleet, 0).await);
        let round = || home.state().shadowing.map_or(0, |it| it.open_round);
        let meddling = async {
            await_that(&fleet, || round() > 0).await;
            session.run_script(UNLINK).await.unwrap();
            writer.run_script(&format!("BEGIN; {}", add(101))).await.unwrap();
            await_that(&fleet, || round() > 1).await;
            session.run_script("DELETE FROM items WHERE id = 100").await.unwrap();
            let deleted_in = round();
            await_that(&fleet, || round() > deleted_in + 1).await;
            writer.run_script(&format!("{}; COMMIT", add(100))).await.unwrap();
        };
        join(split(&fleet, by_family([0, 1, 1, 1])), meddling).await;
        assert_eq!(session.count("notes WHERE item = 100").await, Some(60));
        session.run_script(&format!("{LINK}; DELETE FROM items WHERE id >= 100")).await.unwrap();
    });
}

/// COPY-3. The first attempt has sent one row elsewhere than the second would, and has kept one.
#[test]
fn a_source_keeps_to_what_its_first_attempt_decided() {
    let [wanted, decided] = [98, 99].map(PartitionId);
    once((Workload::Kv, 0), async move |fleet| {
        let (home, shadowing, row) =
            (leader(&fleet, 0).await, Shadowing::new(1), cells::single(b"row"));
        let mut transaction = home.begin(None).unwrap();
        for key in 0..3 {
            transaction.insert(INDEX, &[key], row.clone()).await.unwrap();
        }
        transaction.commit(None).await.unwrap();
        let placements = [(INDEX, Placement::Whole(Slot(1)))].into();
        let to = Scheme { placements, ..Scheme::hashed(vec![HOME, wanted]) };
        take_step(
            &home,
            ShadowStep::Begin(shadowing),
            Some(&Transition::new(Scheme::hashed(vec![HOME]), to)),
        )
        .await;
        let stream = CopyStream { shadowing, index: INDEX, source: HOME };
        for outcome in [Ok(()), Err(kv::Error::Interrupted)] {
            let (range, mut rows) =
                (KeyRange { start: Vec::new(), end: Some(vec![2]) }, PackedRows::default());
            rows.push(&[0], &mark(Some(&row), decided));
            let batch = CopyBatch { stream, range, rows, may_repeat_keys: false };
            assert_eq!(home.mark_for_copy(batch, &[]).await, outcome);
        }
        let (cursor, mut all) = (home.copy_cursor(stream).await.unwrap(), KeyRange::ALL);
        let read = home.read_for_copy(stream, &mut all, cursor, (9, 1 << 20)).await.unwrap();
        assert_eq!(read.destinations, [decided, wanted].map(Destination::Partition));
        take_step(&home, ShadowStep::Abandon, None).await;
        let mut transaction = home.begin(None).unwrap();
        transaction.discard(INDEX);
        transaction.commit(None).await.unwrap();
    });
}

/// PAGE-2, PAGE-4. The first row's mark is discarded with its shadow. The second row leaves, and is made anew.
#[test]
fn a_mark_in_a_page_hides_only_the_row_that_it_was_made_for() {
    let other = PartitionId(99);
    once((Workload::Kv, 0), async move |fleet| {
        let (home, shadowing, row) =
            (leader(&fleet, 0).await, Shadowing::new(1), cells::single(b"row"));
        let insert = async |key: u8| {
            let mut transaction = home.begin(None).unwrap();
            transaction.insert(INDEX, &[key], row.clone()).await.unwrap();
            transaction.commit(None).await.unwrap();
        };
        let discard = async |index| {
            let mut transaction = home.begin(None).unwrap();
            transaction.discard(index);
            transaction.commit(None).await.unwrap();
        };
        let keys = [0, 1].map(|key| (INDEX, vec![key].into()));
        let present = async || home.begin(None).unwrap().has_rows(&keys).await.unwrap();
        let send_away = async |start: Vec<u8>, key: u8| {
            let (stream, mut rows) =
                (CopyStream { shadowing, index: INDEX, source: HOME }, PackedRows::default());
            rows.push(&[key], &mark(Some(&row), other));
            let range = KeyRange { start: start.clone(), end: Some(vec![key + 1]) };
            let batch = CopyBatch { stream, range, rows, may_repeat_keys: false };
            home.mark_for_copy(batch, &start).await.unwrap();
        };
        join(insert(0), insert(1)).await;
        take_step(&home, ShadowStep::Begin(shadowing), None).await;
        send_away(Vec::new(), 0).await;
        discard(INDEX.shadow()).await;
        send_away(vec![1], 1).await;
        let (gained, lost) = Default::default();
        take_step(&home, ShadowStep::HandOver { gained, lost, overlaid: vec![INDEX] }, None).await;
        assert_eq!(present().await, [true, false]);
        insert(1).await;
        assert!(home.state().is_folding(), "the row came too late");
        assert_eq!(present().await, [true, true]);
        home.fold((9, 1 << 20)).await.unwrap();
        assert_eq!((home.state().is_folding(), present().await), (false, vec![true, true]));
        discard(INDEX).await;
    });
}

/// SHADOW-6, MOVE-11. Its record says that the very order is under way, with nothing left to copy.
#[test]
fn a_move_that_an_earlier_build_began_starts_again() {
    once((Workload::Kv, 0), async |fleet| {
        let earlier: Shadowing =
            format::decode(&format::encode(&(1_u64 << 63 | 1, 5_u32))).unwrap();
        for partition in [0, 1] {
            take_step(&leader(&fleet, partition).await, ShadowStep::Begin(earlier), None).await;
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
