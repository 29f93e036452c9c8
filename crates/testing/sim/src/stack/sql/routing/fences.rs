//! What the fence of a split or a merge does to the transactions that are open (FENCE-1 to FENCE-3).

use futures::FutureExt;
use futures::future::{join, join_all};
use tokio_postgres::Client;

use super::{MACHINES, Story, ask, number, play};
use crate::stack::Stack;

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    INSERT INTO t SELECT generate_series(0, 19), 0";
/// What comes before the transactions begin, and what while they are open.
const REARRANGEMENTS: [(&str, &str); 8] = [
    ("", "3"),
    ("", "3m"),
    ("", "m3"),
    ("", "m3mm1"),
    ("4", "1"),
    ("4", "3m"),
    ("4", "m3"),
    ("4", "m1mm3"),
];

async fn begin(it: &Story, steps: &str, clients: usize) -> (Client, Vec<Client>) {
    let other = it.connect().await;
    ask(&other, SCHEMA).await.unwrap();
    it.rearrange(steps).await;
    (other, join_all((0..clients).map(|_| it.connect())).await)
}

async fn is_free(client: &Client, key: usize) -> bool {
    ask(client, &format!("SELECT pg_try_advisory_xact_lock({key})")).await.unwrap() == ["t"]
}

#[test]
fn an_aborted_writer_keeps_its_advisory_lock_through_later_moves() {
    for (before, between) in REARRANGEMENTS {
        play(0, async move |it| {
            let (rival, holders) = begin(&it, before, 6).await;
            for (id, holder) in holders.iter().enumerate() {
                let job = format!(
                    "BEGIN; UPDATE t SET n = 1 WHERE id = {id}; SELECT pg_advisory_xact_lock({id})"
                );
                ask(holder, &job).await.unwrap();
            }
            it.rearrange(between).await;
            it.wait(10_000).await;
            for (id, holder) in holders.iter().enumerate() {
                let next = ["COMMIT", "TABLE t", "INSERT INTO t VALUES (99, 1)"][id % 3];
                assert!(!is_free(&rival, id).await, "{before}, {between}: {id}");
                assert_eq!(ask(holder, next).await, Err("40001".into()), "{between}: {next}");
                it.wait(100).await;
                assert!(is_free(&rival, id).await, "{before}, {between}: {id}");
            }
            assert_eq!(number(&rival, "SELECT sum(n) FROM t").await, 0);
        });
    }
}

#[test]
fn a_reader_with_advisory_locks_outlasts_splits_merges_and_moves() {
    const JOBS: [&str; 4] = [
        "SELECT pg_advisory_xact_lock(#)",
        "SELECT pg_try_advisory_xact_lock_shared(#); TABLE t",
        "SELECT n FROM t WHERE id = #; SELECT pg_advisory_xact_lock(#)",
        "SELECT n FROM t WHERE id = #; SELECT pg_advisory_xact_lock_shared(#); TABLE t",
    ];
    for (before, between) in REARRANGEMENTS {
        play(0, async move |it| {
            println!("{before}, {between}");
            let (rival, holders) = begin(&it, before, 8).await;
            for (id, holder) in holders.iter().enumerate() {
                let job = JOBS[id % 4].replace('#', &id.to_string());
                let more = format!("SAVEPOINT s; SELECT pg_advisory_xact_lock(100 + {id})");
                ask(holder, &format!("BEGIN; {job}; {more}")).await.unwrap();
            }
            it.rearrange(between).await;
            ask(&rival, "UPDATE t SET n = 1").await.unwrap();
            for (id, holder) in holders.iter().enumerate() {
                assert_eq!(number(holder, "SELECT count(*) FROM t WHERE n = 0").await, 20);
                assert!(!is_free(&rival, 100 + id).await, "{id}");
                ask(holder, "ROLLBACK TO s").await.unwrap();
            }
            it.move_leaders().await;
            it.wait(10_000).await;
            for (id, holder) in holders.iter().enumerate() {
                assert_eq!(number(holder, "SELECT count(*) FROM t WHERE n = 0").await, 20);
                assert!(!is_free(&rival, id).await && is_free(&rival, 100 + id).await, "{id}");
                let (end, expected) = match id < 4 {
                    true => ("COMMIT", Ok(vec![])),
                    false => ("UPDATE t SET n = n + 5; COMMIT", Err("40001".into())),
                };
                assert_eq!(ask(holder, end).await, expected);
                it.wait(100).await;
                assert!(is_free(&rival, id).await, "{id}");
            }
            assert_eq!(number(&rival, "SELECT sum(n) FROM t").await, 20);
        });
    }
}

#[test]
fn a_reader_that_has_kept_its_advisory_lock_is_told_when_a_failover_loses_it() {
    for (before, between) in REARRANGEMENTS.into_iter().chain([("3", "2")]) {
        play(0, async move |it| {
            let (_, mut holders) = begin(&it, before, 0).await;
            let listing = &it.stack.listing;
            for id in 0..2 * MACHINES {
                let holder = listing
                    .log_in(&it.fleet, &listing.credentials(0), id % MACHINES)
                    .await
                    .unwrap();
                let job = format!(
                    "BEGIN; SELECT n FROM t WHERE id = {id}; SELECT pg_advisory_xact_lock({id})"
                );
                ask(&holder, &job).await.unwrap();
                holders.push(holder);
            }
            it.rearrange(between).await;
            for holder in &holders[..MACHINES] {
                assert_eq!(number(holder, "SELECT count(*) FROM t").await, 20);
            }
            it.fleet.crash(it.fleet.leader_of(it.stack.partitions(0)[0]).unwrap().0);
            for (id, holder) in holders.iter().enumerate() {
                let told = ask(holder, ["COMMIT", "SELECT n FROM t WHERE id = 1"][id % 2]).await;
                assert!(told.is_err(), "{before}, {between}: {id}");
            }
        });
    }
}

/// Twelve clients each repeat a transaction on a row of their own, so that several are always open.
async fn serve_through(it: &Story, pause_ms: u64, work: impl Future<Output = ()>) {
    let (other, clients) = begin(it, "", 12).await;
    println!("pauses of {pause_ms} ms");
    let work = work.shared();
    let serve = async |id: usize| {
        let statements = [
            format!("BEGIN; SELECT n FROM t WHERE id = {id}"),
            format!("UPDATE t SET n = n + 1 WHERE id = {id}; SELECT pg_advisory_lock({id})"),
        ];
        it.wait(pause_ms * id as u64 / 6).await;
        let mut commits = 0;
        while work.peek().is_none() {
            for statement in &statements {
                clients[id].batch_execute(statement).await.unwrap();
                it.wait(pause_ms).await;
            }
            clients[id].batch_execute("SELECT pg_advisory_unlock_all(); COMMIT").await.unwrap();
            commits += 1;
        }
        commits
    };
    let (commits, ()) = join(join_all((0..clients.len()).map(&serve)), work.clone()).await;
    assert_eq!(number(&other, "SELECT sum(n) FROM t").await, commits.iter().sum::<i64>());
}

#[test]
fn transactions_of_up_to_five_seconds_outlast_a_split_though_many_are_always_open() {
    for pause_ms in [250, 1000, 2300] {
        play(0, async move |it| serve_through(&it, pause_ms, it.rearrange("3m41")).await);
    }
}

/// THROTTLE-4.
#[test]
fn short_transactions_that_a_move_has_slowed_outlast_its_fence() {
    play(0, async |it| {
        let throttling = async {
            loop {
                for partition in it.stack.partitions(0) {
                    let leader = it.fleet.leader_of(partition);
                    leader.inspect(|it| it.1.throttle(std::time::Duration::from_secs(2)));
                }
                it.wait(100).await;
            }
        };
        let work = futures::future::select(it.rearrange("31").boxed(), throttling.boxed());
        serve_through(&it, 250, async { _ = work.await }).await;
    });
}

/// MOVE-6 and THROTTLE-5. Whenever a fence has waited for them, they have left it much to do.
#[test]
fn short_transactions_outlast_a_split_however_much_they_write() {
    const WRITES: [&str; 3] = [
        "UPDATE own# SET n = n + 1",
        "UPDATE own# SET n = n + 1, doc = repeat(md5(n::text), 100000) WHERE id = 1",
        "TRUNCATE scratch#; INSERT INTO scratch# VALUES (1); CREATE INDEX passing# ON own# (n);
            DROP INDEX IF EXISTS kept#; ALTER INDEX passing# RENAME TO kept#;
            UPDATE own# SET n = n + 1 WHERE id = 1",
    ];
    for write in WRITES {
        play(0, async move |it| {
            println!("{write}");
            let (_, clients) = begin(&it, "", 4).await;
            let own = |sql: &str, id: usize| sql.replace('#', &id.to_string());
            for (id, client) in clients.iter().enumerate() {
                let create = "CREATE TABLE own# (id int PRIMARY KEY, n int, doc text);
                    CREATE TABLE scratch# (id int PRIMARY KEY);
                    INSERT INTO own# SELECT generate_series(1, 4000), 0, repeat('x', 500)";
                ask(client, &own(create, id)).await.unwrap();
            }
            let work = it.rearrange("31").shared();
            let serve = async |id: usize| {
                it.wait(400 * id as u64).await;
                for commits in (0..).take_while(|_| work.peek().is_none()) {
                    let read = own("BEGIN; SELECT n FROM own# WHERE id = 1", id);
                    assert_eq!(number(&clients[id], &read).await, commits);
                    it.wait(1500).await;
                    clients[id].batch_execute(&own(write, id)).await.unwrap();
                    clients[id].batch_execute("COMMIT").await.unwrap();
                }
            };
            join(join_all((0..clients.len()).map(&serve)), work.clone()).await;
        });
    }
}

/// A rival that hears of the end at once, by whatever way, must find the lock free.
#[test]
fn an_advisory_lock_is_free_once_the_end_of_its_transaction_is_answered() {
    const JOBS: [&str; 2] = ["SELECT n FROM t WHERE id = #", "UPDATE t SET n = 1 WHERE id = #"];
    const ENDS: [&str; 4] =
        ["COMMIT", "ROLLBACK", "SELECT 1 / 0", "DELETE FROM t WHERE id = #; COMMIT"];
    let steady = [("", ""), ("", "m"), ("4", ""), ("4", "m")];
    for (before, between) in steady.into_iter().chain(REARRANGEMENTS) {
        play(0, async move |it| {
            let (rival, holders) = begin(&it, before, 16).await;
            for (id, holder) in holders.iter().enumerate() {
                let job = format!("BEGIN; {}; SELECT pg_advisory_xact_lock(#)", JOBS[id / 4 % 2]);
                ask(holder, &job.replace('#', &id.to_string())).await.unwrap();
            }
            it.rearrange(between).await;
            for (id, holder) in holders.iter().enumerate() {
                assert!(!is_free(&rival, id).await, "{before}, {between}: {id}");
                _ = ask(holder, &ENDS[id % 4].replace('#', &id.to_string())).await;
                assert!(is_free(&rival, id).await, "{before}, {between}: {id}");
            }
        });
    }
}
