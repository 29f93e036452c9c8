//! SKIP LOCKED passes over locked rows, and is serializable in all else.

use futures::future::{join, join_all};
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement, Slot};
use tokio_postgres::Client;

use super::queues::{batches, take};
use super::{Story, ask, number, play};

const ADD: &str = "INSERT INTO t (bank) VALUES (0)";

/// The worker has taken the only job and is done with it, and the producer has then added another. Returns the first.
async fn overtaken(worker: &Client, producer: &Client) -> i64 {
    ask(producer, &format!("DELETE FROM t; {ADD}")).await.unwrap();
    let job = number(worker, &format!("BEGIN; {}", take(8))).await;
    ask(worker, &format!("DELETE FROM t WHERE id = {job}")).await.unwrap();
    ask(producer, ADD).await.unwrap();
    job
}

fn whole_and_split<F: Future<Output = ()> + Send + 'static>(
    story: impl Fn(Story, bool) -> F + Copy + Send + 'static,
) {
    [false, true].into_iter().for_each(|is_split| play(0, move |it| story(it, is_split)));
}

#[test]
fn no_part_of_a_statement_acts_on_a_search_that_has_missed_a_row() {
    const SCRIPT: &str = "
        CREATE FUNCTION is_absent(wanted int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM t WHERE bank = wanted FOR UPDATE SKIP LOCKED; RETURN NOT FOUND; END $$;
        CREATE FUNCTION add_once(wanted int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            IF is_absent(wanted) THEN PERFORM pg_sleep(2); INSERT INTO t (bank) VALUES (wanted); END IF; END $$;
        CREATE FUNCTION add_later() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM add_once(NEW.n); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER later AFTER UPDATE ON flag INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION add_later()";
    const WAYS: [&str; 4] = [
        "SELECT add_once($n)",
        "DO $$ BEGIN PERFORM add_once($n); END $$",
        "UPDATE flag SET n = $n WHERE id = 1",
        "INSERT INTO t (bank) SELECT $n + length(pg_sleep(2)::text)
            WHERE NOT EXISTS (SELECT FROM t WHERE bank = $n FOR UPDATE SKIP LOCKED)",
    ];
    whole_and_split(async |it, is_split| {
        let (worker, rival) = batches(&it, is_split).await;
        ask(&worker, SCRIPT).await.unwrap();
        for (bank, way) in (1..).zip(WAYS) {
            let add = async {
                it.wait(700).await;
                let add = format!("INSERT INTO t (bank) SELECT {bank} WHERE is_absent({bank})");
                ask(&rival, &add).await.unwrap();
            };
            let (slow, ()) = join(ask(&worker, &way.replace("$n", &bank.to_string())), add).await;
            assert!(slow.as_ref().err().is_none_or(|it| it == "40001"), "{slow:?}");
            let count = format!("SELECT count(*) FROM t WHERE bank = {bank}");
            assert_eq!(number(&rival, &count).await, 1, "{way}");
        }
    });
}

#[test]
fn a_reader_that_sees_the_producer_sees_the_worker() {
    // The last begins before the worker commits, and reads its row afterwards.
    const WAYS: [(&str, &str); 3] = [
        ("SELECT count(*) FROM t", ""),
        ("SELECT count(*) + 1 FROM t WHERE id = $job", ""),
        ("BEGIN READ ONLY; SELECT FROM pg_export_snapshot()", "SELECT count(*) FROM t; COMMIT"),
    ];
    for (before, after) in WAYS {
        whole_and_split(move |it, is_split| async move {
            let ((worker, producer), reader) = (batches(&it, is_split).await, it.connect().await);
            let job = overtaken(&worker, &producer).await;
            let commit = async {
                it.wait(2000).await;
                ask(&worker, "COMMIT").await
            };
            let before = before.replace("$job", &job.to_string());
            let (mut seen, committed) = join(ask(&reader, &before), commit).await;
            if !after.is_empty() {
                seen = ask(&reader, after).await;
            }
            match seen.unwrap().last().unwrap().as_str() {
                "1" => assert_eq!(committed, Ok(Vec::new())),
                _ => assert_eq!(committed, Err("40001".into()), "{before}"),
            }
        });
    }
}

#[test]
fn no_query_sees_the_producer_alone_while_the_worker_commits() {
    for delay in 0..8 {
        whole_and_split(move |it, is_split| async move {
            let ((worker, producer), reader) = (batches(&it, is_split).await, it.connect().await);
            let job = overtaken(&worker, &producer).await;
            let read = async {
                it.wait(2 * delay).await;
                number(&reader, &format!("SELECT count(*) FROM t WHERE id = {job}")).await
            };
            let (left, committed) = join(read, ask(&worker, "COMMIT")).await;
            assert!(left == 0 || committed.is_err(), "after {delay}");
        });
    }
}

#[test]
fn a_worker_minds_neither_readers_of_other_rows_nor_moves() {
    whole_and_split(async |it, is_split| {
        let (worker, producer) = batches(&it, is_split).await;
        for moves_before in [false, true] {
            ask(&producer, &format!("DELETE FROM t; {ADD}")).await.unwrap();
            ask(&worker, "BEGIN; UPDATE flag SET n = n + 1 WHERE id = 1").await.unwrap();
            if moves_before {
                it.move_leaders().await;
            }
            let job = number(&worker, &take(8)).await;
            let next = number(&producer, &format!("{ADD} RETURNING id")).await;
            number(&producer, &format!("SELECT bank FROM t WHERE id = {next}")).await;
            it.move_leaders().await;
            number(&producer, "SELECT n FROM flag WHERE id = 2").await;
            ask(&worker, &format!("DELETE FROM t WHERE id = {job}")).await.unwrap();
            ask(&worker, "COMMIT").await.unwrap();
        }
    });
}

#[test]
fn a_move_hides_neither_a_producer_nor_a_reader_from_a_worker() {
    for working in ["SELECT n FROM flag WHERE id = 1", "COMMIT"] {
        whole_and_split(move |it, is_split| async move {
            let (worker, producer) = batches(&it, is_split).await;
            overtaken(&worker, &producer).await;
            let other = if working == "COMMIT" { "TABLE t" } else { "UPDATE flag SET n = 1" };
            ask(&producer, other).await.unwrap();
            it.move_leaders().await;
            assert_eq!(ask(&worker, working).await, Err("40001".into()));
        });
    }
}

/// The other has found no job in its queue, and has added one to the worker's.
#[test]
fn a_worker_does_not_come_first_if_another_has_missed_what_it_adds() {
    whole_and_split(async |it, is_split| {
        let (worker, other) = batches(&it, is_split).await;
        ask(&other, &format!("CREATE TABLE u (id int PRIMARY KEY); {ADD}")).await.unwrap();
        number(&worker, &format!("BEGIN; {}", take(8))).await;
        let add = format!("BEGIN; SELECT id FROM u FOR UPDATE SKIP LOCKED; {ADD}; COMMIT");
        assert_eq!(ask(&other, &add).await, Ok(Vec::new()));
        assert_eq!(ask(&worker, "INSERT INTO u VALUES (1); COMMIT").await, Err("40001".into()));
    });
}

#[test]
fn a_search_of_an_index_hears_of_a_row_that_lies_apart_from_its_entry() {
    play(0, |it| async move {
        let (worker, producer) = (it.connect().await, it.connect().await);
        let script = "CREATE TABLE t (id int PRIMARY KEY, batch int); CREATE INDEX ON t (batch);
            CREATE TABLE closed (id int PRIMARY KEY);
            INSERT INTO t SELECT n, n FROM generate_series(1000, 4000) n";
        ask(&worker, script).await.unwrap();
        let tables = [("closed".into(), DeclaredPlacement::Whole(Slot(0)))].into_iter().collect();
        it.split(Cut::Layout(Declaration { tables, ..Declaration::default() })).await;
        for batch in 1..=12 {
            let search =
                format!("BEGIN; SELECT id FROM t WHERE batch = {batch} FOR UPDATE SKIP LOCKED");
            assert_eq!(ask(&worker, &search).await, Ok(Vec::new()));
            ask(&producer, &format!("INSERT INTO t VALUES ({batch}, {batch})")).await.unwrap();
            let close = format!("INSERT INTO closed VALUES ({batch}); COMMIT");
            assert_eq!(ask(&worker, &close).await, Err("40001".into()), "{batch}");
            ask(&worker, "ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_worker_keeps_no_row_that_it_was_not_given_though_its_rivals_end_at_once() {
    play(0, |it| async move {
        let script = "CREATE TABLE t (id serial PRIMARY KEY, bank int);
            INSERT INTO t (bank) SELECT generate_series(1, 100)";
        let other = it.float(script).await;
        let crowd = join_all((0..10).map(|_| it.connect())).await;
        for ending in ["ROLLBACK", "COMMIT"].repeat(10) {
            let work = crowd.iter().zip(0..).map(async |(worker, number)| {
                it.wait(it.fleet.dice().below(8) as u64).await;
                let end = if number % 2 == 0 { ending } else { "" };
                let rows = ask(worker, &format!("BEGIN; {}; {end}", take(1 + number % 5))).await;
                rows.map_or(0, |it| it.len()) * (number % 2)
            });
            let held: usize = join_all(work).await.into_iter().sum();
            it.wait(500).await;
            assert_eq!(ask(&other, &take(100)).await.unwrap().len(), 100 - held);
            join_all(crowd.iter().map(|it| ask(it, "ROLLBACK"))).await;
        }
    });
}

#[test]
fn producers_wait_for_a_lone_statement_that_they_have_made_fail() {
    const DRAIN: &str = "DO $$ BEGIN PERFORM FROM t FOR UPDATE SKIP LOCKED; PERFORM pg_sleep(0.2);
        UPDATE flag SET n = 1 WHERE id = 1; END $$";
    whole_and_split(async |it, is_split| {
        let (worker, producer) = batches(&it, is_split).await;
        ask(&producer, ADD).await.unwrap();
        let produce = async {
            loop {
                ask(&producer, ADD).await.unwrap();
                it.wait(20).await;
            }
        };
        tokio::select! {
            biased;
            drained = ask(&worker, DRAIN) => assert_eq!(drained, Ok(Vec::new())),
            () = produce => {}
        }
    });
}
