//! SKIP LOCKED on rows that float.

use futures::future::{join, join_all};
use rookery_control::api::Cut;
use rookery_layout::{Declaration, DeclaredPlacement, Slot};

use super::{PARTITIONS, Story, ask, play};

const SCRIPT: &str = "CREATE TABLE t (id serial PRIMARY KEY, bank int);
    INSERT INTO t (bank) SELECT generate_series(1, 600)";

fn take(count: usize) -> String {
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
