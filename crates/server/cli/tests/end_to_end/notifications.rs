//! LISTEN and NOTIFY.

use std::time::Duration;

use postgres::Client;
use postgres::fallible_iterator::FallibleIterator;

use crate::harness::{Cluster, connect, eventually, sql, try_sql};
use crate::wire::Wire;

fn listen(url: &str, statements: &str) -> Client {
    let mut session = connect(url).unwrap();
    session.batch_execute(statements).unwrap();
    session
}

/// The payloads before the one that says "end".
fn heard(session: &mut Client) -> Vec<String> {
    let mut all = session.notifications();
    let mut all = all.timeout_iter(Duration::from_secs(30));
    let next = || all.next().unwrap().expect("a notification").payload().to_owned();
    std::iter::repeat_with(next).take_while(|payload| payload != "end").collect()
}

#[test]
fn listeners_at_every_node_hear_what_committed_in_the_order_of_the_commits() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        sql(
            &url,
            "CREATE TABLE counter (id int PRIMARY KEY, n int);
            INSERT INTO counter SELECT generate_series(0, 6), 0",
        );
        let mut listeners =
            [0, 1, 2].map(|node| listen(&cluster.url_at(&url, node), "LISTEN news"));
        std::thread::scope(|scope| {
            for own in 1..=6 {
                let mut session = connect(&cluster.url_at(&url, own % 3)).unwrap();
                let count = format!(
                    "UPDATE counter SET n = n + 1 WHERE id = {own};
                    UPDATE counter SET n = n + 1 WHERE id = 0 RETURNING pg_notify('news', n::text)"
                );
                scope.spawn(move || {
                    for _ in 0..20 {
                        while let Err(error) = session.batch_execute(&count) {
                            assert_eq!(error.code().unwrap().code(), "40001");
                        }
                    }
                });
            }
        });
        sql(&url, "NOTIFY news, 'end'");
        for listener in &mut listeners {
            assert_eq!(heard(listener), Vec::from_iter((1..=120).map(|n| n.to_string())));
        }
    }
}

#[test]
fn listening_and_notifying_are_undone_with_their_transaction() {
    let cluster = Cluster::start();
    let url = cluster.create("own");
    let mut listener = listen(&url, "BEGIN; LISTEN a; LISTEN b; SAVEPOINT s; LISTEN c; UNLISTEN a; ROLLBACK TO s; UNLISTEN b; COMMIT;
        BEGIN; UNLISTEN *; LISTEN d; ROLLBACK");
    sql(&url, "BEGIN; NOTIFY a, 'undone'; ROLLBACK;
        BEGIN; NOTIFY a, 'z'; NOTIFY b; NOTIFY c; NOTIFY d; SAVEPOINT s; NOTIFY a, 'undone'; ROLLBACK TO s;
        DO $$ BEGIN NOTIFY a, 'caught'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NOTIFY a, 'y'; END $$;
        NOTIFY a, 'z'; COMMIT");
    sql(&cluster.create("other"), "NOTIFY a, 'foreign'");
    listener.batch_execute("NOTIFY a, 'end'").unwrap();
    assert_eq!(heard(&mut listener), ["z", "y"]);
}

#[test]
fn a_listener_that_may_have_missed_something_loses_its_connection() {
    let cluster = Cluster::start();
    let url = cluster.create("own");
    sql(&url, "CREATE TABLE t ()");
    let is_cut_off = |session: &mut Client| session.batch_execute("").err().map(drop);

    let mut behind = Wire::open(&url);
    assert_eq!(
        behind.query("BEGIN; LISTEN a; COMMIT; BEGIN"),
        "BEGIN | LISTEN | COMMIT | BEGIN | ready T"
    );
    for _ in 0..8 {
        sql(
            &url,
            "SELECT count(pg_notify('a', n || repeat('x', 7900))) FROM generate_series(1, 1000) n",
        );
    }
    // A driver may report the end of the connection in place of the answer that came before it.
    behind.say(&["query ROLLBACK"]);
    let answers = std::iter::repeat_with(|| behind.hear_one()).filter(|it| it != "notification");
    assert_eq!(Vec::from_iter(answers.take(4)), ["ROLLBACK", "ready I", "FATAL 57P01", "closed"]);

    let leader = cluster.leader("own");
    let url = cluster.url_at(&url, (leader + 1) % 3);
    let mut listener = listen(&url, "LISTEN a");
    cluster.kill(leader);
    eventually("the end of a listener whose leader died", || is_cut_off(&mut listener));
    eventually("a new leader", || try_sql(&url, "LISTEN a").ok());
    let mut listener = listen(&url, "LISTEN a");
    sql(&url, "NOTIFY a, 'again'; NOTIFY a, 'end'");
    assert_eq!(heard(&mut listener), ["again"]);
}

/// A reset would take along what a slower one has yet to read, and so the reason.
#[test]
fn a_listener_that_is_cut_off_is_not_reset_if_it_goes_on_sending() {
    let cluster = Cluster::start_with("--nodes 1");
    let url = cluster.create("own");
    let mut behind = Wire::open(&url);
    behind.query("LISTEN a; COMMIT; BEGIN");
    for _ in 0..8 {
        sql(
            &url,
            "SELECT count(pg_notify('a', n || repeat('x', 7900))) FROM generate_series(1, 1000) n",
        );
    }
    behind.query("ROLLBACK");
    assert!(behind.hear().ends_with("FATAL 57P01 | closed"));
    // After a reset, the next of these fails.
    for _ in 0..20 {
        std::io::Write::write_all(&mut behind.socket, b"H\0\0\0\x04").unwrap();
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

#[test]
fn a_payload_that_the_listeners_encoding_lacks_ends_its_session() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let mut wire = Wire::open_with(&url, &["client_encoding", "LATIN1"]).unwrap();
    wire.query("LISTEN a");
    sql(&url, "NOTIFY a, 'é'; NOTIFY a, '€'");
    assert!(wire.receive().unwrap().1.ends_with(b"a\0\xe9\0"));
    assert_eq!(wire.hear_one(), "FATAL 22P05");
}

/// A node of this size keeps 32 MiB for all its databases' listeners.
#[test]
fn the_listener_that_keeps_most_is_cut_off_when_a_node_has_too_much_for_all_together() {
    let cluster = Cluster::start_with("--nodes 1 --node-memory 256MiB");
    let [mut largest, mut smaller] = [("largest", 28), ("smaller", 12)].map(|(name, megabytes)| {
        let url = cluster.create(name);
        let mut wire = Wire::open(&url);
        wire.query("LISTEN a; COMMIT; BEGIN");
        for _ in 0..megabytes {
            sql(&url, "SELECT count(pg_notify('a', n || repeat('x', 5000))) FROM generate_series(1, 200) n");
        }
        wire
    });
    [&mut largest, &mut smaller].iter_mut().for_each(|wire| drop(wire.query("COMMIT")));
    assert!(largest.hear().ends_with("FATAL 57P01 | closed"));
    assert!((0..2400).all(|_| smaller.hear_one() == "notification"));
}
