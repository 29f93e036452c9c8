//! SKIP LOCKED on rows that float.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::{join, join_all};
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement, Slot};

use tokio_postgres::Client;

use super::{PARTITIONS, Story, ask, number, play, seeds};

const SCRIPT: &str = "CREATE TABLE t (id serial PRIMARY KEY, bank int);
    INSERT INTO t (bank) SELECT generate_series(1, 600)";

pub(super) fn take(count: usize) -> String {
    format!("SELECT id FROM t ORDER BY id LIMIT {count} FOR UPDATE SKIP LOCKED")
}

fn ids(range: std::ops::RangeInclusive<usize>) -> Result<Vec<String>, String> {
    Ok(range.map(|it| it.to_string()).collect())
}

async fn held_rows(it: Story) {
    let (holder, worker) = (it.float(SCRIPT).await, it.connect().await);
    assert_eq!(ask(&holder, &format!("BEGIN; {}", take(100))).await, ids(1..=100));
    let before = it.requests(&["rows", "location"]);
    assert_eq!(ask(&worker, &format!("BEGIN; {}", take(10))).await, ids(101..=110));
    let requests = it.requests(&["rows", "location"]) - before;
    assert!(requests < 10 * PARTITIONS as u64, "{requests} requests to pass 100 rows");
    // Nothing is claimed that was not given, and nothing stays claimed once its client has been told.
    let first = format!("SELECT * FROM ({}) jobs LIMIT 2", take(10));
    assert_eq!(ask(&holder, &format!("ROLLBACK; BEGIN; {first}")).await, ids(1..=2));
    assert_eq!(ask(&worker, &format!("ROLLBACK; {}", take(120))).await, ids(3..=122));
}

#[test]
fn skip_locked_passes_held_rows_without_a_request_for_each() {
    play(0, held_rows);
}

async fn workers(it: Story) {
    it.float(SCRIPT).await;
    let work = async |count| {
        let (client, mut done) = (it.connect().await, Vec::new());
        loop {
            match ask(&client, &format!("DELETE FROM t WHERE id IN ({}) RETURNING id", take(count)))
                .await
                .unwrap()
            {
                jobs if jobs.is_empty() => return done,
                jobs => done.extend(jobs.iter().map(|it| it.parse::<usize>().unwrap())),
            }
        }
    };
    let mut done = join_all((1..=8).map(&work)).await.concat();
    done.sort_unstable();
    assert_eq!(done, Vec::from_iter(1..=600));
}

#[test]
fn workers_that_race_take_each_job_once() {
    (0..3).for_each(|seed| play(seed, workers));
}

/// The producer's commit is decided at its own anchor, where the worker waits for it, before it is at the queue.
async fn late_job(it: Story) {
    let (worker, producer) = (it.connect().await, it.connect().await);
    let script =
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE owner (id int PRIMARY KEY, jobs int);
        INSERT INTO owner SELECT generate_series(1, 20), 0";
    ask(&worker, script).await.unwrap();
    let tables = [("t".into(), DeclaredPlacement::Whole(Slot(0)))].into_iter().collect();
    it.split(Cut::Layout(Declaration { tables, ..Declaration::default() })).await;
    for id in 1..=20 {
        assert_eq!(ask(&worker, &format!("BEGIN; {}", take(1))).await, Ok(Vec::new()));
        let add = format!(
            "BEGIN; UPDATE owner SET jobs = 1 WHERE id = {id}; INSERT INTO t VALUES ({id})"
        );
        ask(&producer, &add).await.unwrap();
        let read = format!("SELECT jobs FROM owner WHERE id = {id} FOR UPDATE");
        let (seen, committed) = join(ask(&worker, &read), ask(&producer, "COMMIT")).await;
        assert_eq!((seen, committed), (Err("40001".into()), Ok(Vec::new())));
        ask(&worker, "ROLLBACK; DELETE FROM t").await.unwrap();
    }
}

#[test]
fn a_worker_that_found_no_job_does_not_see_what_was_committed_along_with_one() {
    play(0, late_job);
}

#[test]
fn rows_that_are_found_by_an_index_come_along_with_its_entries() {
    play(0, |it| async move {
        let script = format!(
            "{SCRIPT}; ALTER TABLE t ADD due int; UPDATE t SET due = id; CREATE INDEX ON t (due)"
        );
        let (holder, worker) = (it.float(&script).await, it.connect().await);
        let take = |count| format!("BEGIN; {}", take(count).replace("BY id", "BY due"));
        assert_eq!(ask(&holder, &take(100)).await, ids(1..=100));
        assert_eq!(ask(&worker, &format!("{}; ROLLBACK", take(10))).await, ids(101..=110));
        let before = it.requests(&["rows", "location"]);
        assert_eq!(ask(&worker, &take(10)).await, ids(101..=110));
        let requests = it.requests(&["rows", "location"]) - before;
        assert!(requests < 6 * PARTITIONS as u64, "{requests} requests to pass 100 rows");
    });
}

/// A worker and a producer, once the worker is known to keep to itself.
pub(super) async fn batches(it: &Story, is_split: bool) -> (Client, Client) {
    let script = "CREATE TABLE t (id serial PRIMARY KEY, bank int);
        CREATE TABLE flag (id int PRIMARY KEY, n int); INSERT INTO flag SELECT generate_series(1, 40), 0";
    let worker = if is_split { it.float(script).await } else { it.connect().await };
    if !is_split {
        ask(&worker, script).await.unwrap();
    }
    for _ in 0..100 {
        ask(&worker, &take(8)).await.unwrap();
    }
    (worker, it.connect().await)
}

#[test]
fn a_batch_that_touches_nothing_of_a_producers_neither_holds_it_up_nor_fails() {
    for is_split in [false, true] {
        play(0, move |it| async move {
            let (worker, producer) = batches(&it, is_split).await;
            let add = |bank| format!("INSERT INTO t (bank) VALUES ({bank}) RETURNING id");
            number(&producer, &add(0)).await;
            for bank in 1..=20 {
                let job = number(&worker, &format!("BEGIN; {}", take(8))).await;
                let began = it.fleet.outside.now();
                number(&producer, &add(bank)).await;
                assert!((it.fleet.outside.now() - began).as_millis() < 250);
                let finish = format!("DELETE FROM t WHERE id = {job}");
                ask(&worker, &finish).await.unwrap();
                ask(&worker, &format!("UPDATE flag SET n = 1 WHERE id = {bank}")).await.unwrap();
                ask(&worker, "COMMIT").await.unwrap();
            }
        });
    }
}

/// A rival has all the new jobs but one, which is the last or in the middle.
#[test]
fn a_worker_that_has_missed_a_job_finds_that_out_without_a_request_for_each_newer_one() {
    for (left, requests_max) in [(300, 60), (101, u64::MAX)] {
        play(0, move |it| async move {
            let ((worker, producer), rival) = (batches(&it, true).await, it.connect().await);
            ask(&producer, "INSERT INTO t VALUES (0, 0)").await.unwrap();
            number(&worker, &format!("BEGIN; {}", take(8))).await;
            let add =
                "INSERT INTO t SELECT n, n FROM generate_series(1, 300) n; UPDATE flag SET n = 1";
            ask(&producer, add).await.unwrap();
            let claim =
                format!("BEGIN; SELECT id FROM t WHERE id <> {left} FOR UPDATE SKIP LOCKED");
            assert_eq!(ask(&rival, &claim).await.unwrap().len(), 299);
            let before = it.requests(&["rows"]);
            assert_eq!(ask(&worker, "SELECT n FROM flag WHERE id = 1").await, Err("40001".into()));
            let requests = it.requests(&["rows"]) - before;
            assert!(requests <= requests_max, "{requests}");
        });
    }
}

/// The worker has taken all jobs, and then does something that puts it after the one who added another.
#[test]
fn a_batch_that_must_come_after_a_producer_does_not_miss_its_job() {
    const ADD: &str = "INSERT INTO t (bank) VALUES ($n)";
    const READ: &str = "SELECT n FROM flag WHERE id = $n";
    const WRITE: &str = "UPDATE flag SET n = n + 1 WHERE id = $n";
    let cases: [(&[&str], &str); 5] = [
        (&["BEGIN", READ, ADD, "COMMIT"], WRITE),
        (&["BEGIN", WRITE, ADD, "COMMIT"], READ),
        (&[ADD, WRITE], READ),
        (
            &["BEGIN", "INSERT INTO flag VALUES (-$n)", ADD, "COMMIT"],
            "INSERT INTO flag VALUES (-$n)",
        ),
        (&[ADD], "SELECT count(*) FROM t"),
    ];
    for (is_split, (producing, working)) in
        [false, true].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        play(0, move |it| async move {
            let (worker, producer) = batches(&it, is_split).await;
            for n in 1..=4 {
                let fill = |sql: &str| sql.replace("$n", &n.to_string());
                ask(&producer, &format!("DELETE FROM t; {}", fill(ADD))).await.unwrap();
                number(&worker, &format!("BEGIN; {}", take(8))).await;
                for sql in producing {
                    ask(&producer, &fill(sql)).await.unwrap();
                }
                assert_eq!(ask(&worker, &fill(working)).await, Err("40001".into()), "{working}");
                ask(&worker, "ROLLBACK").await.unwrap();
            }
        });
    }
}

#[test]
fn a_worker_does_not_ask_again_for_the_rows_that_it_has_claimed() {
    play(0, |it| async move {
        let (worker, other) = (it.float(SCRIPT).await, it.connect().await);
        ask(&worker, &format!("BEGIN; {}", take(40))).await.unwrap();
        let before = it.requests(&["rows", "location"]);
        let read = "SELECT sum(bank) FROM t WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)";
        assert_eq!(number(&worker, read).await, 36);
        let requests = it.requests(&["rows", "location"]) - before;
        assert!(requests <= 2 * PARTITIONS as u64, "{requests} requests");
        // It sees what it has written, and what it has undone.
        ask(&worker, "SAVEPOINT s; DELETE FROM t WHERE id IN (1, 2, 3, 4)").await.unwrap();
        assert_eq!(number(&worker, read).await, 26);
        ask(&worker, "ROLLBACK TO s; UPDATE t SET bank = -bank WHERE id IN (5, 6, 7, 8)")
            .await
            .unwrap();
        assert_eq!(number(&worker, read).await, -16);
        ask(&worker, "ROLLBACK").await.unwrap();
        // A claim that was given back has to be made again.
        ask(&worker, &format!("BEGIN; SAVEPOINT s; {}; ROLLBACK TO s", take(8))).await.unwrap();
        ask(&worker, "SELECT FROM t WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8) FOR UPDATE")
            .await
            .unwrap();
        assert_eq!(ask(&other, &take(2)).await, ids(9..=10));
    });
}

#[test]
fn a_crowd_of_workers_does_not_race_for_each_job() {
    play(0, |it| async move {
        it.float(SCRIPT).await;
        let crowd = join_all((0..30).map(|_| it.connect())).await;
        let (before, take) = (it.requests(&["rows"]), format!("BEGIN; {}", take(4)));
        let taken =
            join_all(crowd.iter().map(async |worker| ask(worker, &take).await.unwrap())).await;
        let mut taken =
            Vec::from_iter(taken.concat().iter().map(|it| it.parse::<usize>().unwrap()));
        taken.sort_unstable();
        assert_eq!(taken, Vec::from_iter(1..=120));
        let each = (it.requests(&["rows"]) - before) / 30;
        assert!(each < 6 * PARTITIONS as u64, "{each} requests for each");
    });
}

/// The same, once the worker is known to end when it finds no job.
async fn idlers(it: &Story, is_split: bool) -> (Client, Client) {
    let (worker, producer) = batches(it, is_split).await;
    for client in [&worker, &producer].repeat(40) {
        ask(client, &format!("BEGIN; {}", take(8))).await.unwrap();
        ask(client, "COMMIT").await.unwrap();
    }
    (worker, producer)
}

#[test]
fn a_worker_that_finds_no_job_and_does_nothing_neither_holds_a_producer_up_nor_fails() {
    for is_split in [false, true] {
        play(0, move |it| async move {
            let (worker, producer) = idlers(&it, is_split).await;
            ask(&producer, "INSERT INTO t (bank) VALUES (0); DELETE FROM t").await.unwrap();
            for bank in 1..=8 {
                assert_eq!(ask(&worker, &format!("BEGIN; {}", take(8))).await, Ok(Vec::new()));
                let began = it.fleet.outside.now();
                ask(&producer, &format!("INSERT INTO t (bank) VALUES ({bank})")).await.unwrap();
                assert!((it.fleet.outside.now() - began).as_millis() < 250);
                ask(&worker, "DELETE FROM t WHERE id = ANY('{}')").await.unwrap();
                ask(&worker, "COMMIT; DELETE FROM t").await.unwrap();
            }
        });
    }
}

#[test]
fn a_worker_that_finds_no_job_and_acts_on_that_does_not_miss_one() {
    const ADD: &str = "INSERT INTO t (bank) VALUES (1)";
    let both = "BEGIN; UPDATE flag SET n = 1 WHERE id = 1; INSERT INTO t (bank) VALUES (1); COMMIT";
    let cases = [
        ("BEGIN; SELECT FROM t LIMIT 8 FOR UPDATE SKIP LOCKED; $add; COMMIT", ADD),
        (ADD, "UPDATE flag SET n = 1 WHERE id = 2"),
        (ADD, "SELECT count(*) FROM t"),
        (both, "SELECT n FROM flag WHERE id = 1"),
    ];
    for (is_split, (producing, working)) in
        [false, true].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        play(0, move |it| async move {
            let (worker, producer) = idlers(&it, is_split).await;
            assert_eq!(ask(&worker, &format!("BEGIN; {}", take(8))).await, Ok(Vec::new()));
            ask(&producer, &producing.replace("$add", ADD)).await.unwrap();
            assert_eq!(ask(&worker, working).await, Err("40001".into()), "{working}");
        });
    }
}

#[test]
fn producers_wait_for_a_kind_of_worker_that_acts_on_finding_no_job() {
    for acting in ["SELECT n FROM flag WHERE id = 1", "UPDATE flag SET n = n + 1 WHERE id = 2"] {
        play(0, move |it| async move {
            let (worker, producer) = idlers(&it, false).await;
            ask(&worker, &format!("BEGIN; {}", take(8))).await.unwrap();
            ask(&worker, &format!("{acting}; COMMIT")).await.unwrap();
            ask(&worker, &format!("BEGIN; {}", take(8))).await.unwrap();
            let finishing = async {
                it.wait(100).await;
                ask(&worker, &format!("{acting}; COMMIT")).await.unwrap();
            };
            let add = "INSERT INTO t (bank) VALUES (1); UPDATE flag SET n = 1 WHERE id = 1";
            join(ask(&producer, add), finishing).await.0.unwrap();
        });
    }
}

/// Rows that one was offered are often done by the time that it claims them.
#[test]
fn workers_that_race_neither_fail_nor_hold_producers_up() {
    const TAKE: &str =
        "BEGIN; SELECT id FROM t WHERE NOT is_done ORDER BY id LIMIT 50 FOR UPDATE SKIP LOCKED";
    for seed in seeds(1) {
        play(seed, |it| async move {
            it.float(
                "CREATE TABLE t (id serial PRIMARY KEY, bank int, is_done bool DEFAULT false)",
            )
            .await;
            let (added, done, failures) = (Cell::new(0), RefCell::new(Vec::new()), Cell::new(0));
            let working = join_all((0..6).map(async |_| {
                let client = it.connect().await;
                while done.borrow().len() < 600 {
                    let jobs = ask(&client, TAKE).await.unwrap();
                    let list = jobs.join(",");
                    let finish =
                        format!("UPDATE t SET is_done = true WHERE id = ANY('{{{list}}}')");
                    match ask(&client, &format!("{finish}; COMMIT")).await {
                        Ok(_) => done.borrow_mut().extend(jobs),
                        Err(state) => {
                            assert_eq!(state, "40001");
                            failures.set(failures.get() + 1);
                            ask(&client, "ROLLBACK").await.unwrap();
                        }
                    }
                }
            }));
            let producing = async {
                // Until then every anchor is wary.
                it.wait(3000).await;
                join_all((0..4).map(async |_| {
                    let client = it.connect().await;
                    while added.replace(added.get() + 1) < 600 {
                        let add = format!("INSERT INTO t (bank) VALUES ({})", added.get());
                        ask(&client, &add).await.unwrap();
                    }
                }))
                .await;
            };
            join(working, producing).await;
            assert_eq!(BTreeSet::from_iter(done.take()).len(), 600);
            let waits = it.lock_waits().await;
            assert!(failures.get() == 0 && waits < 100, "{failures:?} failures, {waits} waits");
        });
    }
}

#[test]
fn a_batch_is_taken_in_two_rounds_and_marked_as_done_in_one() {
    play(0, |it| async move {
        let worker = it.connect().await;
        let script = "CREATE TABLE t (id int PRIMARY KEY, due int); CREATE INDEX ON t (due);
            INSERT INTO t SELECT n, n FROM generate_series(1, 600) n";
        ask(&worker, script).await.unwrap();
        let by_id = DeclaredPlacement::By { columns: vec!["id".into()], map: None };
        let tables = [("t".into(), by_id)].into_iter().collect();
        it.split(Cut::Layout(Declaration { tables, ..Declaration::default() })).await;
        let take = format!("BEGIN; {}", take(30).replace("BY id", "BY due"));
        for round in 0..80 {
            let at_first = it.requests(&["rows"]);
            let jobs = ask(&worker, &take).await.unwrap().join(",");
            let before = it.requests(&["rows"]);
            let finish = format!("UPDATE t SET due = due + 600 WHERE id = ANY('{{{jobs}}}')");
            ask(&worker, &finish).await.unwrap();
            let requests = [before - at_first, it.requests(&["rows"]) - before];
            let rounds = requests.map(|it| it.div_ceil(PARTITIONS as u64 - 1));
            // Until then its anchor may be wary.
            assert!(round < 70 || rounds == [2, 1], "{requests:?} requests");
            ask(&worker, "COMMIT").await.unwrap();
        }
    });
}

/// A partition lists only so many of its locks at a time.
#[test]
fn skip_locked_passes_any_number_of_held_rows_without_a_request_for_each() {
    play(0, |it| async move {
        let (holder, worker) = (it.float(&SCRIPT.replace("600", "6100")).await, it.connect().await);
        assert_eq!(ask(&holder, &format!("BEGIN; {}", take(6000))).await, ids(1..=6000));
        let before = it.requests(&["rows", "location"]);
        assert_eq!(ask(&worker, &take(10)).await, ids(6001..=6010));
        let requests = it.requests(&["rows", "location"]) - before;
        assert!(requests < 5 * PARTITIONS as u64, "{requests} requests to pass 6,000 rows");
    });
}
