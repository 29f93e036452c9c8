//! Stories of moves that must end, whatever their tenant does, and without keeping its readers waiting.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rookery_checker::Failure;
use rookery_kv::{self as kv, ColumnId, IndexId, Transaction, cells};
use rookery_layout::PartitionId;
use rookery_multiraft::View;
use rookery_storage::{Order, Reach, Store};
use rookery_transaction::{GlobalTxnId, Leader};

use super::handovers::leader;
use super::inside::{create, once};
use super::unlocked::connect;
use super::{reshape, schedules, split, spread};
use crate::fleet::Fleet;
use crate::scenario::Workload;
use crate::stack::{Cut, Place};

const INSTANT: Duration = Duration::from_millis(1);

pub(super) async fn await_that(fleet: &Fleet, is_so: impl Fn() -> bool) {
    while !is_so() {
        fleet.outside.sleep(INSTANT).await;
    }
}

pub(super) fn is_fenced(home: &Arc<Leader>) -> bool {
    home.anchor(None).now_or_never().is_none()
}

/// The size of its largest shadow.
pub(super) fn filled(leader: &Leader) -> kv::IndexSize {
    let shadows = leader.state().sizes.clone().into_iter().filter(|it| it.0.is_shadow());
    shadows.map(|it| it.1).max_by_key(|it| it.bytes).unwrap_or_default()
}

/// Has every node's moves take two rows at a time.
pub(super) fn slow_moves(fleet: &Fleet) {
    fleet.stack.limit_move_batches(2);
}

/// Splits the tenant and merges it again, while a client repeats each script and another only reads.
/// Returns how many of the scripts have committed.
async fn split_and_merge_under(fleet: &Arc<Fleet>, scripts: &[String]) -> usize {
    const READ_MAX: Duration = Duration::from_millis(500);
    let commits = AtomicUsize::new(0);
    for slots in [vec![0, 1, 2], vec![0]] {
        let moving = split(fleet, Cut::by_row(slots)).shared();
        let write = async |script: &String| {
            let mut session = connect(fleet, 3, "SELECT").await;
            while moving.peek().is_none() {
                match session.query(script, false).await {
                    Ok(_) => _ = commits.fetch_add(1, Relaxed),
                    Err(failure) => assert!(matches!(failure, Failure::Refused(_))),
                }
            }
        };
        let read = async {
            let mut session = connect(fleet, 3, "SELECT").await;
            while moving.peek().is_none() {
                let reading = session.run_script("BEGIN; SELECT FROM items WHERE id = 0; COMMIT");
                fleet.outside.timeout(READ_MAX, reading).await.expect("it was held up").unwrap();
                fleet.outside.sleep(20 * INSTANT).await;
            }
        };
        futures::join!(moving.clone(), join_all(scripts.iter().map(write)), read);
    }
    commits.into_inner()
}

/// MOVE-8. Any one of the statements writes more than a batch.
#[test]
fn a_move_ends_though_its_tenant_writes_faster_than_it_catches_up() {
    const COUNTERS: &str = "CREATE TABLE counters (id int PRIMARY KEY, count int);
        INSERT INTO counters SELECT id, 0 FROM generate_series(0, 79) id";
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, COUNTERS).await;
        let add = |client: usize| {
            let (first, last) = (20 * client, 20 * client + 19);
            format!("UPDATE counters SET count = count + 1 WHERE id BETWEEN {first} AND {last}")
        };
        let commits = split_and_merge_under(&fleet, &[0, 1, 2, 3].map(add)).await;
        let sum = session.query("SELECT sum(count) FROM counters", false).await.unwrap();
        assert_eq!(sum[0][0], Some((20 * commits).to_string()));
        session.run_script("DROP TABLE counters").await.unwrap();
    });
}

/// MOVE-8. Every key is new, and each batch has far to go, so a round that is left to end leaves a longer one.
#[test]
fn a_move_slows_writers_within_the_round_in_which_they_outrun_it() {
    const LOAD: &str = "INSERT INTO events SELECT FROM generate_series(1, 40000)";
    const APPEND: &str = "INSERT INTO events SELECT FROM generate_series(1, 2000)";
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 0, "CREATE TABLE events (id serial PRIMARY KEY)").await;
        let home = leader(&fleet, 0).await;
        slow_moves(&fleet);
        session.run_script(&format!("BEGIN; {LOAD}")).await.unwrap();
        let appending = async {
            await_that(&fleet, || is_fenced(&home)).await;
            await_that(&fleet, || !is_fenced(&home)).await;
            session.run_script("COMMIT").await.unwrap();
            fleet.wires.set_round_trip(Some(40 * INSTANT));
            while !home.is_throttled() {
                assert!(filled(&home).rows < 20_000, "the round of the load has ended");
                session.run_script(APPEND).await.unwrap();
                fleet.outside.sleep(200 * INSTANT).await;
            }
            fleet.wires.set_round_trip(None);
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), appending).await;
        session.run_script("DROP TABLE events").await.unwrap();
    });
}

/// Splits a table of 200 rows and any `outliers`. From early in its copy until that has ended, a client
/// inserts the next keys much faster than they are copied.
async fn split_while_appending(fleet: &Arc<Fleet>, outliers: u64) {
    let append = |first: u64, rows: u64| {
        format!("INSERT INTO events SELECT generate_series({first}, {})", first + rows - 1)
    };
    let create = "CREATE TABLE events (id int PRIMARY KEY)";
    let fill = format!("{create}; {}; {}", append(0, 200), append(1 << 30, outliers));
    let (mut session, home) = (connect(fleet, 3, &fill).await, leader(fleet, 0).await);
    slow_moves(fleet);
    let appending = async {
        let events = *home.state().sizes.iter().find(|it| it.1.rows >= 200).unwrap().0;
        let copied = || home.state().sizes.get(&events.shadow()).map_or(0, |it| it.rows);
        await_that(fleet, || copied() > 10).await;
        let mut rows = 200;
        // The home is to have about half of them.
        while copied() < 130 && home.layout().is_whole() {
            assert!(rows < 20_000, "the copy keeps following them");
            assert!(!home.is_throttled(), "their writer is slowed for the copy's sake");
            session.run_script(&append(rows, 20)).await.unwrap();
            rows += 20;
        }
        assert!(rows > 400, "they were not inserted faster than they are copied");
        rows
    };
    let ((), rows) = join(split(fleet, Cut::by_row(vec![0, 1])), appending).await;
    let found = session.query("SELECT count(*), max(id) FROM events WHERE id < 1 << 30", false);
    assert_eq!(found.await.unwrap()[0], [rows, rows - 1].map(|it| Some(it.to_string())));
    assert_eq!(session.count("events").await, Some(rows + outliers));
    session.run_script("DROP TABLE events").await.unwrap();
}

#[test]
fn a_bulk_copy_leaves_rows_that_are_appended_to_the_next_round() {
    once((Workload::Sql, 0), async |fleet| split_while_appending(&fleet, 0).await);
}

/// The new keys are not the last, as in an index that starts with a customer or a status.
#[test]
fn a_bulk_copy_does_not_follow_writers_that_insert_just_ahead_of_it() {
    once((Workload::Sql, 0), async |fleet| split_while_appending(&fleet, 1).await);
}

/// MOVE-8. The new rows outnumber those that are copied, but keep no move from ending.
#[test]
fn a_bulk_copy_of_wide_rows_slows_nobody_who_appends_small_ones() {
    const DOCS: &str = "CREATE TABLE docs (id serial PRIMARY KEY, doc text);
        INSERT INTO docs (doc) SELECT repeat('x', 32000) FROM generate_series(1, 1200)";
    const APPEND: &str = "BEGIN; INSERT INTO docs (doc) SELECT '' FROM generate_series(1, 40)";
    once((Workload::Sql, 0), async |fleet| {
        let (mut session, home) = (connect(&fleet, 3, DOCS).await, leader(&fleet, 0).await);
        slow_moves(&fleet);
        let appending = async {
            await_that(&fleet, || filled(&home).bytes > 200_000).await;
            let began = fleet.outside.now();
            while home.layout().is_whole() {
                assert!(!home.is_throttled(), "it is slowed for nothing");
                session.run_script(APPEND).await.unwrap();
                // This leaves no room under the limit, which keeps the copy slow.
                fleet.outside.sleep(40 * INSTANT).await;
                session.run_script("COMMIT").await.unwrap();
            }
            assert!(fleet.outside.now() - began > Duration::from_secs(4), "too short to be judged");
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), appending).await;
        session.run_script("DROP TABLE docs").await.unwrap();
    });
}

/// All that the leader's store has, wherever they lie.
fn count_pieces(fleet: &Fleet, leader: &Leader) -> usize {
    let machine = fleet.leader_of(leader.partition()).unwrap().0;
    let store = fleet.node(machine).unwrap().store.snapshot();
    let (rows, mut pieces) =
        (View::new(leader.partition(), leader.state(), store.clone()).keys(), 0);
    let scan =
        store.scan(&rows.start[..]..&rows.end, Order::Ascending, Reach::Disk, &mut |key, _| {
            let key = &key[rows.start.len()..];
            let key = key.strip_prefix(&[0xff; 4]).map_or(key, |run| &run[8..]);
            pieces +=
                usize::from(IndexId(u32::from_be_bytes(*key.first_chunk().unwrap())).is_overflow());
            ControlFlow::Continue(())
        });
    scan.map(|()| pieces).unwrap()
}

/// OVERFLOW-5.
#[test]
fn a_move_leaves_large_rows_with_just_their_pieces_though_they_keep_changing() {
    const DOCS: &str = "CREATE TABLE docs (id int PRIMARY KEY, doc text, sum text);
        INSERT INTO docs SELECT generate_series(0, 5), doc, md5(doc) FROM repeat('x', 2500000) doc";
    const CHECK: &str =
        "SELECT count(*), sum((length(doc) + 131071) / 131072) FROM docs WHERE md5(doc) = sum";
    once((Workload::Sql, 0), async |fleet| {
        let mut session = connect(&fleet, 3, DOCS).await;
        let rewrite = |id: usize| {
            let new = "repeat(md5(random()::text), 10000 + (random() * 60000)::int)";
            format!(
                "UPDATE docs SET doc = new, sum = md5(new) FROM (SELECT {new} new) it WHERE id = {id}"
            )
        };
        split_and_merge_under(&fleet, &[0, 3, 5].map(rewrite)).await;
        let found = session.query(CHECK, false).await.unwrap();
        let home = leader(&fleet, 0).await;
        let pieces = count_pieces(&fleet, &home);
        assert_eq!(found[0], [6, pieces].map(|it| Some(it.to_string())));
        session.run_script("DROP TABLE docs").await.unwrap();
    });
}

#[test]
fn an_index_that_is_dropped_once_entries_were_copied_leaves_none() {
    const TAGS: &str = "CREATE TABLE tags (id int PRIMARY KEY, tag text);
        CREATE INDEX doomed ON tags (tag);
        INSERT INTO tags SELECT id, id::text FROM generate_series(1, 300) id";
    once((Workload::Sql, 0), async |fleet| {
        let (mut session, home) = (connect(&fleet, 3, TAGS).await, leader(&fleet, 0).await);
        let doomed = *home.state().sizes.keys().max().unwrap();
        slow_moves(&fleet);
        let dropping = async {
            await_that(&fleet, || home.state().sizes.contains_key(&doomed.shadow())).await;
            session.run_script("DROP INDEX doomed").await.unwrap();
            assert!(home.state().shadowing.is_some(), "the move has ended");
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), dropping).await;
        for slot in 0..2 {
            let sizes = leader(&fleet, slot).await.state().sizes.clone();
            assert!(sizes.keys().all(|&it| it != doomed && !it.is_shadow()), "{sizes:?}");
        }
        session.run_script("DROP TABLE tags").await.unwrap();
    });
}

/// OVERFLOW-5. The writer stays open until a row has been copied, and holds up the handover.
#[test]
fn a_move_leaves_no_pieces_of_rows_that_shrank_after_they_were_copied() {
    const DOCS: &str = "CREATE TABLE docs (id int PRIMARY KEY, doc text);
        INSERT INTO docs SELECT generate_series(0, 11), repeat('x', 500000)";
    once((Workload::Sql, 0), async |fleet| {
        let (mut session, home) = (connect(&fleet, 3, DOCS).await, leader(&fleet, 0).await);
        slow_moves(&fleet);
        session.run_script("BEGIN; UPDATE docs SET doc = 'x'").await.unwrap();
        let shrinking = async {
            await_that(&fleet, || filled(&home).bytes > 1_000_000).await;
            session.run_script("COMMIT").await.unwrap();
        };
        join(split(&fleet, Cut::by_row(vec![0, 1])), shrinking).await;
        let pieces = count_pieces(&fleet, &home) + count_pieces(&fleet, &*leader(&fleet, 1).await);
        assert_eq!((session.count("docs WHERE doc = 'x'").await, pieces), (Some(12), 0));
        session.run_script("DROP TABLE docs").await.unwrap();
    });
}

/// THROTTLE-2.
#[test]
fn a_writer_that_a_move_slows_heeds_its_lock_timeout() {
    const WRITE: &str = "SET lock_timeout = '200ms'; UPDATE items SET twin = twin WHERE id = 0";
    once((Workload::Sql, 0), async |fleet| {
        for slots in [vec![0, 1], vec![0]] {
            let (mut session, home) = (connect(&fleet, 3, "SELECT").await, leader(&fleet, 0).await);
            // It keeps the move from ending.
            let (mut writer, anchor_guard) = home.anchor(None).await.unwrap();
            writer.intend_to_write().await.unwrap();
            let writing = async {
                await_that(&fleet, || home.state().shadowing.is_some()).await;
                for partition in home.layout().partitions() {
                    fleet.leader_of(partition).unwrap().1.throttle(Duration::from_secs(2));
                }
                assert_eq!(session.state_after(WRITE).await, "55P03");
                drop((writer, anchor_guard));
            };
            join(split(&fleet, Cut::by_row(slots)), writing).await;
        }
    });
}

/// MOVE-8. Each reload is more than a batch.
#[test]
fn a_move_ends_though_tables_are_reloaded_again_and_again() {
    const TABLES: [&str; 2] = ["one", "two"];
    once((Workload::Sql, 0), async |fleet| {
        let create = TABLES.map(|it| format!("CREATE TABLE {it} (id int PRIMARY KEY)"));
        let mut session = connect(&fleet, 3, &create.join(";")).await;
        let reload = |it| format!("TRUNCATE {it}; INSERT INTO {it} SELECT generate_series(1, 50)");
        split_and_merge_under(&fleet, &TABLES.map(reload)).await;
        for table in TABLES {
            assert_eq!(session.count(table).await, Some(50));
        }
        session.run_script("DROP TABLE one, two").await.unwrap();
    });
}

/// PLACE-1. The parent changes families under the fence.
#[test]
fn a_handover_does_not_carry_a_large_family() {
    const NOTES: i64 = 6000;
    once((Workload::Sql, 0), async |fleet| {
        fleet.stack.limit_move_batches(usize::MAX);
        let fill = format!(
            "INSERT INTO items (id, birth, twin, family) VALUES (99, 0, 99, 0);
            INSERT INTO notes (item) SELECT 99 FROM generate_series(1, {NOTES})"
        );
        let (mut session, home) = (connect(&fleet, 3, &fill).await, leader(&fleet, 0).await);
        session.run_script("BEGIN; UPDATE items SET family = 1 WHERE id = 99").await.unwrap();
        let cut = Cut { rows: Place::ByColumn { changes: true }, ..Cut::by_row(vec![0, 1]) };
        let watching = async {
            await_that(&fleet, || is_fenced(&home)).await;
            session.run_script("COMMIT").await.unwrap();
            let committed_at = fleet.outside.now();
            await_that(&fleet, || !is_fenced(&home)).await;
            assert!(fleet.outside.now() - committed_at < 100 * INSTANT, "it has carried them");
        };
        join(split(&fleet, cut), watching).await;
        let listed = session.query("SELECT FROM notes WHERE item = 99", false).await.unwrap();
        assert_eq!(listed.len() as i64, NOTES);
        session.run_script("DELETE FROM items WHERE id = 99").await.unwrap();
    });
}

/// PLACE-1.
#[test]
fn a_large_family_that_keeps_changing_hardly_slows_its_writers() {
    const NOTES: usize = 6000;
    once((Workload::Sql, 0), async |fleet| {
        let fill = format!(
            "INSERT INTO items (id, birth, twin, family) VALUES (99, 0, 99, 0);
            INSERT INTO notes (item) SELECT 99 FROM generate_series(1, {NOTES})"
        );
        let (mut session, home) = (connect(&fleet, 3, &fill).await, leader(&fleet, 0).await);
        let cut = Cut { rows: Place::ByColumn { changes: true }, ..Cut::by_row(vec![0, 1]) };
        let moving = split(&fleet, cut).shared();
        let changing = async {
            while moving.peek().is_none() {
                // Always the family that its notes are not with.
                let sizes = home.state().sizes.clone();
                let by_item =
                    sizes.iter().rfind(|it| it.1.rows >= NOTES as i64).map(|it| it.0.shadow());
                let marked = by_item.and_then(|it| sizes.get(&it)).map_or(0, |it| -it.rows);
                let family = u8::from(marked < NOTES as i64);
                let change = format!("UPDATE items SET family = {family} WHERE id = 99");
                let changed = fleet.outside.timeout(400 * INSTANT, session.run_script(&change));
                changed.await.expect("it was held up").unwrap();
            }
        };
        join(moving.clone(), changing).await;
        let listed = session.query("SELECT FROM notes WHERE item = 99", false).await.unwrap();
        assert_eq!(listed.len(), NOTES);
        session.run_script("DELETE FROM items WHERE id = 99").await.unwrap();
    });
}

/// PLACE-1.
#[test]
fn a_move_ends_soon_though_a_large_family_changes_in_every_round() {
    // Enough to make a round long.
    const NOTES: usize = 12_000;
    once((Workload::Sql, 0), async |fleet| {
        fleet.stack.limit_move_batches(usize::MAX);
        let fill = format!(
            "INSERT INTO items (id, birth, twin, family) VALUES (99, 0, 99, 0);
            INSERT INTO notes (item) SELECT 99 FROM generate_series(1, {NOTES})"
        );
        let (mut session, home) = (connect(&fleet, 3, &fill).await, leader(&fleet, 0).await);
        let cut = Cut { rows: Place::ByColumn { changes: true }, ..Cut::by_row(vec![0, 1]) };
        let moving = split(&fleet, cut).shared();
        let changing = async {
            await_that(&fleet, || home.state().shadowing.is_some()).await;
            let mut family = 0;
            while !is_fenced(&home) && home.layout().is_whole() {
                assert!(!home.is_throttled(), "each round carries the family");
                family = 1 - family;
                // One that met the handover would carry the family itself.
                let mut pause = home.begin(None).unwrap();
                if pause.enter_move().await.unwrap().is_none() {
                    break;
                }
                let change = format!("UPDATE items SET family = {family} WHERE id = 99");
                let changed = fleet.outside.timeout(400 * INSTANT, session.run_script(&change));
                changed.await.expect("it was held up").unwrap();
                drop(pause);
                fleet.outside.sleep(20 * INSTANT).await;
            }
        };
        join(moving.clone(), changing).await;
        let listed = session.query("SELECT FROM notes WHERE item = 99", false).await.unwrap();
        assert_eq!(listed.len(), NOTES);
        session.run_script("DELETE FROM items WHERE id = 99").await.unwrap();
    });
}

/// MOVE-8. The reader does not heed its nudge, as if it were in a very long call.
#[test]
fn a_move_is_called_off_rather_than_abort_a_reader() {
    once((Workload::Sql, 0), async |fleet| {
        let home = leader(&fleet, 0).await;
        let (mut reader, anchor_guard) = home.anchor(None).await.unwrap();
        reader.enlist(Arc::new(|| {})).unwrap();
        fleet.stack.order_split(0, Cut::by_row(vec![0, 1]));
        let has_begun = async || {
            fleet.stack.pursue_split(&fleet, 0).await;
            home.state().shadowing
        };
        fleet.insist("begin", has_begun).await;
        let ending = await_that(&fleet, || home.state().shadowing.is_none());
        fleet.outside.timeout(Duration::from_secs(180), ending).await.expect("it never ends");
        assert!(home.layout().is_whole() && !home.is_throttled());
        assert_eq!(reader.reconfirm().await, Ok(()));
        drop((reader, anchor_guard));
        split(&fleet, Cut::by_row(vec![0, 1])).await;
    });
}

#[test]
fn a_leader_hands_over_only_once_a_slow_reader_has_given_way() {
    once((Workload::Kv, 0), async |fleet| {
        let home = leader(&fleet, 0).await;
        let mut reader = home.begin(None).unwrap();
        reader.enlist(Arc::new(|| {})).unwrap();
        let give_way = async {
            fleet.outside.sleep(Duration::from_secs(20)).await;
            assert_eq!(reader.open_view().and_then(|()| reader.keep_view()), Ok(()));
        };
        join(reshape(&fleet, home.partition(), &[1, 2, 0]), give_way).await;
    });
}

/// It waits for a lock at its anchor, so it has told no other partition that it writes.
#[test]
fn a_leader_does_not_take_a_writer_that_has_only_read_there_for_a_reader() {
    const READ: &str = "BEGIN; SELECT FROM items WHERE id = 0; SELECT FROM items WHERE id = 1";
    const WRITE: &str = "UPDATE items SET twin = twin WHERE id = 0";
    once((Workload::Sql, 0), async |fleet| {
        spread(&fleet, Place::ByKey).await;
        let mut holder = connect(&fleet, 3, &format!("BEGIN; {WRITE}")).await;
        let (mut waiter, other) = (connect(&fleet, 3, READ).await, leader(&fleet, 1).await);
        let mut heirs = other.voters().into_iter().filter_map(|it| fleet.machine_of(it));
        let moving = async {
            fleet.outside.sleep(100 * INSTANT).await;
            // A drain that carries nothing, as before format 6, waits for readers but not for writers.
            let draining = other.drain();
            assert!(!draining.finish(200 * INSTANT).await, "the transaction was not in the way");
            assert!(draining.spare_readers(1000 * INSTANT).await, "it is taken for a reader");
            drop(draining);
            reshape(&fleet, other.partition(), &[heirs.find(|&it| it != 1).unwrap()]).await;
            assert!(other.is_deposed() && !other.is_idle(), "the transaction was not in the way");
            holder.run_script("ROLLBACK").await.unwrap();
        };
        let (written, ()) = join(waiter.query(WRITE, false), moving).await;
        written.unwrap();
        waiter.run_script("COMMIT").await.unwrap();
    });
}

/// MOVE-9.
#[test]
fn the_home_has_abandoned_a_move_by_the_time_that_it_says_so() {
    for seed in schedules() {
        once((Workload::Kv, seed), async |fleet| {
            let home = leader(&fleet, 0).await;
            let (mut writer, anchor_guard) = home.anchor(None).await.unwrap();
            writer.intend_to_write().await.unwrap();
            fleet.stack.order_split(0, Cut::by_row(vec![0, 1, 2]));
            fleet.stack.pursue_split(&fleet, 0).await;
            await_that(&fleet, || home.state().shadowing.is_some()).await;
            fleet.stack.cancel_split(&fleet, 0).await;
            assert_eq!(home.state().shadowing, None);
            drop((writer, anchor_guard));
            split(&fleet, Cut::by_row(vec![0, 1, 2])).await;
        });
    }
}

/// The partitions are in no layout yet, so nobody looks for deadlocks there.
#[test]
fn a_move_does_not_deadlock_with_that_of_a_deposed_leader() {
    once((Workload::Kv, 0), async |fleet| {
        let owner = GlobalTxnId { id: 1, anchor: fleet.stack.partitions(0)[0] };
        let (one, other) = (leader(&fleet, 1).await, leader(&fleet, 2).await);
        let deposed = async {
            let mut first = one.join(owner, None, None).await.unwrap();
            first.enter_move().await.unwrap();
            await_that(&fleet, || !one.waits(Duration::from_millis(100)).is_empty()).await;
            let mut second = other.join(owner, None, None).await.unwrap();
            let mut entering = Box::pin(second.enter_move());
            assert!((&mut entering).now_or_never().is_none(), "there was no deadlock");
            entering.await.unwrap();
        };
        join(deposed, split(&fleet, Cut::by_row(vec![0, 1, 2]))).await;
    });
}

/// OVERFLOW-4.
#[test]
fn updates_of_different_columns_do_not_take_a_row_past_its_limit() {
    const APART: PartitionId = PartitionId(99);
    const INDEX: IndexId = IndexId(99);
    let patch = |column, bytes| {
        let mut patch = Vec::new();
        cells::push(&mut patch, (ColumnId(column), Some(&vec![7; bytes])));
        patch
    };
    once((Workload::Kv, 0), async move |fleet| {
        create(&fleet, APART).await;
        let leader = fleet.leader_of(APART).unwrap().1;
        let ([mut maker, mut first, mut second], row) =
            ([(); 3].map(|()| leader.begin(None).unwrap()), patch(0, 1));
        maker.insert(INDEX, b"k", row.clone()).await.unwrap();
        maker.commit(None).await.unwrap();
        first.update(INDEX, b"k", &row, patch(1, 2 << 20)).await.unwrap();
        let growing = second.update(INDEX, b"k", &row, patch(2, kv::ROW_BYTES_MAX - (1 << 20)));
        let (grown, committed) = join(growing, first.commit(None)).await;
        assert!(matches!((grown, committed), (Err(kv::Error::TooLarge(_)), Ok(()))));
    });
}

/// MOVE-2, BUILD-3. Only the builder's own failure makes a move begin again, though rows are written all along.
#[test]
fn a_move_goes_on_from_where_it_was_unless_its_builder_fails() {
    const EVENTS: &str = "CREATE TABLE events (id serial PRIMARY KEY);
        INSERT INTO events SELECT FROM generate_series(1, 2000)";
    let mut restarts = 0;
    for victim in 0..3 {
        let has_restarted = Arc::new(AtomicUsize::new(0));
        let noted = has_restarted.clone();
        once((Workload::Sql, 0), async move |fleet| {
            let (mut session, home) = (connect(&fleet, 3, EVENTS).await, leader(&fleet, 0).await);
            let machine = fleet.machine_of(home.voters()[victim]).unwrap();
            slow_moves(&fleet);
            let moving = split(&fleet, Cut::by_row(vec![0, 1])).shared();
            let failing = async {
                await_that(&fleet, || filled(&home).rows > 100).await;
                let (began, mut rows) = (home.state().shadowing.unwrap(), 2000);
                fleet.crash(machine);
                fleet.outside.sleep(Duration::from_secs(2)).await;
                while moving.peek().is_none() {
                    let now =
                        fleet.leader_of(home.partition()).and_then(|it| it.1.state().shadowing);
                    noted.fetch_or(now.is_some_and(|it| !it.is_same_move(began)).into(), Relaxed);
                    match session.query("INSERT INTO events DEFAULT VALUES", false).await {
                        Ok(_) => rows += 1,
                        Err(failure) => assert!(matches!(failure, Failure::Refused(_))),
                    }
                }
                fleet.start(machine);
                rows
            };
            let ((), rows) = join(moving.clone(), failing).await;
            assert_eq!(session.count("events").await, Some(rows));
            session.run_script("DROP TABLE events").await.unwrap();
        });
        restarts += has_restarted.load(Relaxed);
    }
    assert_eq!(restarts, 1);
}
