//! What waiting for a lock asks of other partitions.

use std::time::Duration;

use futures::future::{join, join_all};
use rookery_control::api::Cut;
use tokio_postgres::Client;

use super::{Story, ask, number, play};

async fn begin(it: &Story) -> Client {
    let client = it.connect().await;
    let script = "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0);
        INSERT INTO t SELECT generate_series(0, 19)";
    ask(&client, script).await.unwrap();
    it.split(Cut::Hash).await;
    client
}

fn update(id: usize) -> String {
    format!("UPDATE t SET n = n + 1 WHERE id = {id} RETURNING n")
}

async fn queue(it: Story) {
    let (holder, waiters) = (begin(&it).await, join_all((0..5).map(|_| it.connect())).await);
    ask(&holder, "BEGIN; UPDATE t SET n = 1").await.unwrap();
    let (before, update) = (it.requests(&["deadlock"]), update(0));
    let release = async {
        it.wait(500).await;
        ask(&holder, "COMMIT").await.unwrap();
    };
    let counts = join(join_all(waiters.iter().map(|it| number(it, &update))), release).await.0;
    assert_eq!(counts.into_iter().max(), Some(6));
    assert_eq!(it.requests(&["deadlock"]), before);
}

#[test]
fn a_queue_for_one_row_asks_no_other_partition_about_deadlocks() {
    play(0, queue);
}

/// The rows of a ring fall on the partitions in various ways, so some of its transactions keep to their anchor.
async fn rings(it: Story) {
    let clients = [begin(&it).await, it.connect().await, it.connect().await];
    for first in 0..18 {
        for (place, client) in clients.iter().enumerate() {
            number(client, &format!("BEGIN; {}", update(first + place))).await;
        }
        let close = async |place: usize| {
            let outcome = ask(&clients[place], &update(first + (place + 1) % 3)).await;
            ask(&clients[place], "ROLLBACK").await.unwrap();
            outcome.err()
        };
        let errors = join_all((0..3).map(&close)).await;
        assert_eq!(Vec::from_iter(errors.into_iter().flatten()), ["40P01"]);
    }
}

#[test]
fn a_ring_of_three_writers_is_broken_wherever_its_rows_are() {
    play(0, rings);
}

async fn readers(it: Story) {
    let (reader, writer) = (begin(&it).await, it.connect().await);
    let (read, update) = ("SELECT n FROM t WHERE id = 0", update(0));
    // One that stays gives way, the second time after its grace.
    for turn in 0..2 {
        assert_eq!(number(&reader, &format!("BEGIN READ ONLY; {read}")).await, turn);
        assert_eq!(number(&writer, &update).await, turn + 1);
        assert_eq!(number(&reader, &format!("{read}; COMMIT")).await, turn);
    }
    let before = it.requests(&["rows"]);
    for turn in 2..22 {
        assert_eq!(number(&reader, &format!("BEGIN READ ONLY; {read}")).await, turn);
        let end = async {
            assert_eq!(number(&reader, read).await, turn);
            ask(&reader, "COMMIT").await.unwrap();
        };
        join(number(&writer, &update), end).await;
    }
    let requests = it.requests(&["rows"]) - before;
    assert!(requests < 30, "{requests} requests for snapshots that nobody needed");
}

#[test]
fn a_reader_that_is_about_to_end_takes_no_snapshot() {
    play(0, readers);
}

/// FENCE-2.
async fn aborted_keyholders(it: Story) {
    let (holder, rival) = (it.connect().await, it.connect().await);
    ask(&rival, "CREATE TABLE job (id int PRIMARY KEY)").await.unwrap();
    let is_free =
        async || ask(&rival, "SELECT pg_try_advisory_xact_lock(1)").await.unwrap() == ["t"];
    for (id, partitions) in [3, 4, 3, 1, 4, 1, 4, 1].into_iter().enumerate() {
        let job = format!("BEGIN; INSERT INTO job VALUES ({id}); SELECT pg_advisory_xact_lock(1)");
        ask(&holder, &job).await.unwrap();
        it.split_into(partitions, super::Cut::Hash).await;
        it.wait(10_000).await;
        assert!(!is_free().await, "{id}");
        assert_eq!(ask(&holder, "COMMIT").await, Err("40001".into()));
        assert!(is_free().await, "{id}");
    }
}

#[test]
fn a_writer_that_a_split_aborts_keeps_its_advisory_lock_until_it_is_told() {
    play(0, aborted_keyholders);
}

async fn carried_bulk_writes(it: Story) {
    let client = it.connect().await;
    let script = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 10000), 0";
    ask(&client, script).await.unwrap();
    ask(&client, "BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    it.move_leaders().await;
    let before = it.requests(&["other"]);
    ask(&client, "UPDATE t SET v = 1; DELETE FROM t").await.unwrap();
    ask(&client, "INSERT INTO t SELECT generate_series(1, 10000), 2; COMMIT").await.unwrap();
    let requests = it.requests(&["other"]) - before;
    assert!(requests < 2000, "{requests} requests");
    assert_eq!(number(&client, "SELECT sum(v) FROM t").await, 20_000);
}

#[test]
fn a_carried_transaction_makes_no_request_for_each_row_that_it_changes_where_it_has_scanned() {
    play(0, carried_bulk_writes);
}

#[test]
fn a_lock_timeout_that_a_function_sets_holds_for_as_long_as_the_setting_does() {
    const FUNCTIONS: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t SELECT generate_series(0, 19), 0;
        CREATE FUNCTION hasty(int) RETURNS int LANGUAGE sql SET lock_timeout = 100
            AS 'UPDATE t SET n = 1 WHERE id = $1 RETURNING 0'";
    const CASES: [(&str, bool); 5] = [
        ("SELECT hasty(19), hasty(#)", true),
        ("DO 'BEGIN SET LOCAL lock_timeout = 100; UPDATE t SET n = 1; END'", true),
        ("DO 'BEGIN SET LOCAL lock_timeout = 100; ALTER TABLE t ADD more int; END'", true),
        ("UPDATE t SET n = 1 WHERE id = (SELECT # + hasty(19))", false),
        (
            "DO 'BEGIN SET LOCAL lock_timeout = 100; UPDATE t SET n = 1;
                EXCEPTION WHEN lock_not_available THEN UPDATE t SET n = 2; END'",
            false,
        ),
    ];
    for before in ["", "4"] {
        play(0, async move |it| {
            let (holder, waiter) = (it.connect().await, it.connect().await);
            ask(&holder, FUNCTIONS).await.unwrap();
            it.rearrange(before).await;
            for (id, (sql, times_out)) in (0..4).flat_map(|id| CASES.map(|case| (id, case))) {
                ask(&holder, &format!("BEGIN; UPDATE t SET n = 3 WHERE id = {id}")).await.unwrap();
                let release = async {
                    it.wait(3000).await;
                    ask(&holder, "COMMIT").await.unwrap();
                };
                let sql = sql.replace('#', &id.to_string());
                let (told, ()) = futures::join!(ask(&waiter, &sql), release);
                assert_eq!(told.err(), times_out.then(|| "55P03".into()), "{before}: {sql}");
            }
        });
    }
}

/// Each has waited for long, and so asks for consent. One that left its commit to a next step would take three round trips.
#[test]
fn a_long_queue_of_lone_writes_moves_by_one_in_each_round_trip() {
    const WRITERS: u32 = 40;
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    for partitions in [1, 2] {
        play(0, move |it| async move {
            let (holder, reader) = (it.connect().await, it.connect().await);
            let script = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
            ask(&holder, script).await.unwrap();
            it.split_into(partitions, Cut::Hash).await;
            let writers = join_all((0..WRITERS).map(|_| it.connect())).await;
            it.fleet.world.make_punctual();
            it.fleet.wires.set_round_trip(Some(ROUND_TRIP));
            let (add, read) =
                ("UPDATE t SET n = n + 1 WHERE id = 1", "SELECT n FROM t WHERE id = 1");
            ask(&holder, &format!("BEGIN; {add}")).await.unwrap();
            let holding = async {
                for _ in 0..15 {
                    it.wait(100).await;
                    number(&holder, read).await;
                }
                ask(&holder, "COMMIT").await.unwrap();
                it.fleet.outside.now()
            };
            let writing = join_all(writers.iter().map(async |it| ask(it, add).await.unwrap()));
            let (freed_at, _) = futures::join!(holding, writing);
            let round_trips = (it.fleet.outside.now() - freed_at).div_duration_f64(ROUND_TRIP);
            assert!(round_trips < 1.25 * f64::from(WRITERS), "{round_trips}");
            assert_eq!(number(&reader, read).await, i64::from(WRITERS) + 1);
        });
    }
}
