//! Lone queries of a split tenant, which take no locks where one partition is enough.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all, select};
use rookery_control::api::Cut;
use tokio_postgres::Client;

use super::{Story, ask, number, play, seeds};

const ROWS: usize = 16;

fn read(id: usize) -> String {
    format!("SELECT n FROM t WHERE id = {id}")
}

/// A writer, and a reader whose gateway knows where the rows are.
async fn clients(it: &Story) -> (Client, Client) {
    let (writer, reader) = (it.connect().await, it.connect().await);
    let script = format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, {ROWS}), 0"
    );
    ask(&writer, &script).await.unwrap();
    it.split(Cut::Hash).await;
    for id in 1..=ROWS {
        number(&reader, &read(id)).await;
    }
    (writer, reader)
}

#[test]
fn a_lone_query_does_not_wait_for_a_writer_of_its_own_partition() {
    play(0, |it| async move {
        let (writer, reader) = clients(&it).await;
        for id in 1..=ROWS {
            ask(&writer, &format!("BEGIN; UPDATE t SET n = 1 WHERE id = {id}")).await.unwrap();
            let (requests, sql) = (it.requests(&["rows"]), read(id));
            let reading =
                it.fleet.outside.timeout(Duration::from_millis(90), number(&reader, &sql));
            assert_eq!(reading.await.ok(), Some(0));
            assert_eq!(it.requests(&["rows"]), requests);
            ask(&writer, "COMMIT").await.unwrap();
            assert_eq!(number(&reader, &sql).await, 1);
        }
    });
}

/// Such a commit is answered before it is applied.
#[test]
fn a_lone_query_sees_every_commit_across_partitions_that_was_answered() {
    for seed in seeds(3) {
        play(seed, |it| async move {
            let (writer, reader) = clients(&it).await;
            for turn in 1..=100 {
                ask(&writer, "UPDATE t SET n = n + 1").await.unwrap();
                assert_eq!(number(&reader, &read(1 + turn % ROWS)).await, turn as i64);
                // These keep its view worth trying.
                it.wait(200).await;
                for id in 1..=4 {
                    number(&reader, &read(id)).await;
                }
            }
        });
    }
}

/// LOCAL-4.
#[test]
fn a_lone_query_that_meets_a_commit_across_partitions_joins_no_queue() {
    play(0, |it| async move {
        let (writer, reader) = clients(&it).await;
        it.fleet.world.make_punctual();
        it.fleet.wires.set_round_trip(Some(Duration::from_millis(1)));
        let waits = it.lock_waits().await;
        for turn in 1..=40 {
            ask(&writer, "UPDATE t SET n = n + 1").await.unwrap();
            assert_eq!(number(&reader, &read(1 + turn % ROWS)).await, turn as i64);
            it.wait(200).await;
        }
        assert_eq!(it.lock_waits().await, waits);
    });
}

#[test]
fn a_lone_query_that_goes_on_to_another_partition_sees_one_state() {
    for seed in seeds(2) {
        play(seed, |it| async move {
            let (writer, reader) = clients(&it).await;
            let writing = async {
                for turn in 0..60 {
                    let [from, to] = [turn, turn + 5].map(|it| 1 + it % ROWS);
                    let transfer = format!(
                        "BEGIN; UPDATE t SET n = n - 1 WHERE id = {from}; UPDATE t SET n = n + 1 WHERE id = {to}; COMMIT"
                    );
                    ask(&writer, &transfer).await.unwrap();
                }
            };
            let reading = async {
                for id in (1..=ROWS).cycle().take(80) {
                    let sum =
                        format!("SELECT ({}) + (SELECT sum(n) FROM t WHERE id <> {id})", read(id));
                    assert_eq!(number(&reader, &sum).await, 0);
                }
            };
            join(writing, reading).await;
        });
    }
}

#[test]
fn a_lone_query_takes_no_lock_while_snapshots_are_taken() {
    play(0, |it| async move {
        let (writer, reader) = clients(&it).await;
        ask(&writer, "BEGIN; UPDATE t SET n = 1 WHERE id = 1").await.unwrap();
        let reporting = join_all((0..4).map(async |_| {
            let client = it.connect().await;
            loop {
                ask(&client, "BEGIN READ ONLY; SELECT pg_export_snapshot(); COMMIT").await.unwrap();
            }
        }));
        let reading = async {
            it.wait(500).await;
            let (waits, sql) = (it.lock_waits().await, read(1));
            for _ in 0..40 {
                assert_eq!(number(&reader, &sql).await, 0);
            }
            assert_eq!(it.lock_waits().await, waits);
        };
        select(pin!(reporting), pin!(reading)).await;
    });
}

/// The row is never free, and each writer has it for longer than a reader waits at a time.
#[test]
fn a_reader_keeps_its_place_in_a_queue_of_writers_and_so_needs_no_snapshot() {
    play(0, |it| async move {
        let (_, reader) = clients(&it).await;
        it.fleet.world.make_punctual();
        it.fleet.wires.set_round_trip(Some(Duration::from_micros(200)));
        let writing = join_all((0..3).map(async |_| {
            let client = it.connect().await;
            let hold = "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; SELECT pg_sleep(0.012); COMMIT";
            loop {
                ask(&client, hold).await.unwrap();
            }
        }));
        let reading = async {
            let twice = format!("BEGIN; {0}; {0}; COMMIT", read(1));
            it.wait(1000).await;
            let before = it.requests(&["rows"]);
            for _ in 0..20 {
                let seen = ask(&reader, &twice).await.unwrap();
                assert_eq!(seen[0], seen[1]);
            }
            assert_eq!(it.requests(&["rows"]), before);
        };
        select(pin!(writing), pin!(reading)).await;
    });
}
