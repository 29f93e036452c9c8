//! What a session owns in the database, advisory locks and temporary tables, when things end badly.

use crate::altering::on_both;
use crate::harness::{Cluster, eventually, sql, try_sql};
use crate::wire::Wire;

fn is_free(url: &str, key: u32) -> bool {
    sql(url, &format!("SELECT pg_try_advisory_xact_lock({key})")) == "t"
}

fn temporary_tables(url: &str) -> String {
    sql(url, "SELECT relname FROM pg_class WHERE relpersistence = 't' ORDER BY 1")
}

fn locking(url: &str, key: u32) -> Wire {
    let mut wire = Wire::open(url);
    assert!(wire.query(&format!("SELECT pg_advisory_lock({key})")).ends_with("SELECT 1 | ready I"));
    wire
}

#[test]
fn they_go_when_the_connection_does() {
    let cluster = Cluster::start();
    for url in [cluster.create("whole"), cluster.create_split("split")] {
        let mut owner = locking(&url, 1);
        owner.query("CREATE TEMP TABLE scratch (a int); SET default_transaction_read_only = on");
        owner.query("BEGIN; SELECT * FROM scratch");
        let mut heir = Wire::open(&url);
        heir.say(&["query SELECT pg_advisory_lock(1)"]);
        assert!(!is_free(&url, 1) && temporary_tables(&url) == "scratch");
        drop(owner);
        assert!(heir.hear().ends_with("SELECT 1 | ready I"));
        eventually("the table's end", || temporary_tables(&url).is_empty().then_some(()));
    }
}

#[test]
fn sessions_that_wait_for_each_other_are_told() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    let answers = std::thread::scope(|scope| {
        let racers = [(locking(&url, 1), 2), (locking(&url, 2), 1)];
        let racers = racers.map(|(mut wire, key)| {
            scope.spawn(move || wire.query(&format!("SELECT pg_advisory_lock({key})")))
        });
        racers.map(|racer| racer.join().unwrap())
    });
    assert_eq!(
        answers.iter().filter(|answer| answer.contains("ERROR 40P01")).count(),
        1,
        "{answers:?}"
    );
}

#[test]
fn a_deadlock_between_a_sessions_lock_and_a_row_is_found() {
    on_both(|url| {
        sql(url, "CREATE TABLE job (id int PRIMARY KEY, n int); INSERT INTO job VALUES (1, 0)");
        for (key, function) in (1..).zip(["pg_advisory_lock", "pg_advisory_xact_lock"]) {
            let (keyholder, mut writer) = (locking(url, key), Wire::open(url));
            writer.query("BEGIN; UPDATE job SET n = 1 WHERE id = 1");
            let racers = [
                (keyholder, "UPDATE job SET n = 2 WHERE id = 1".to_owned()),
                (writer, format!("SELECT {function}({key})")),
            ];
            let answers = std::thread::scope(|scope| {
                let racers = racers.map(|(mut wire, text)| scope.spawn(move || wire.query(&text)));
                racers.map(|racer| racer.join().unwrap())
            });
            let failures = Vec::from_iter(answers.iter().filter(|answer| answer.contains("ERROR")));
            assert!(matches!(failures[..], [one] if one.contains("ERROR 40P01")), "{answers:?}");
        }
    });
}

/// Once another may have the lock, its old holder must commit nothing more.
#[test]
fn a_failover_keeps_the_tables_and_ends_the_sessions_whose_locks_it_loses() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE report (a int)");
    let leader = cluster.leader("shop");
    let (near, far) = (cluster.url_at(&url, leader), cluster.url_at(&url, (leader + 1) % 3));
    let (mut holder, mut survivor, mut victim) =
        (locking(&far, 1), Wire::open(&far), Wire::open(&near));
    survivor.query("CREATE TEMP TABLE kept AS SELECT 7 AS a");
    victim.query("CREATE TEMP TABLE orphan (a int)");

    cluster.kill(leader);
    assert!(is_free(&far, 1));
    assert_eq!(holder.query("INSERT INTO report VALUES (1)"), "FATAL 57P01 | closed");
    assert_eq!(sql(&far, "SELECT count(*) FROM report"), "0");
    assert_eq!(survivor.query("INSERT INTO report SELECT * FROM kept"), "INSERT 0 1 | ready I");

    cluster.restart(leader);
    cluster.await_up(leader);
    assert_eq!(temporary_tables(&far), "kept\norphan");
    sql(&near, "CREATE TEMP TABLE brief (a int); DISCARD TEMP");
    assert_eq!(temporary_tables(&far), "kept");
}

#[test]
fn sessions_keep_their_locks_through_splits_and_a_merge() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(
        &url,
        "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 12)",
    );
    let mut holders = Vec::new();
    for partitions in [3, 2, 1] {
        for key in (holders.len() as u32 + 1..).take(4) {
            let mut wire = Wire::open(&url);
            // Its row chooses the partition at which the session stays.
            wire.query(&format!(
                "DELETE FROM job WHERE id = {key}; SELECT pg_advisory_lock({key})"
            ));
            holders.push((key, wire));
        }
        cluster.run(&format!("db split shop --partitions {partitions} --by hash --wait"));
        for (key, holder) in &mut holders {
            assert!(!is_free(&url, *key));
            assert_eq!(holder.query("DELETE FROM job WHERE id = 0"), "DELETE 0 | ready I");
        }
    }
    for (key, holder) in &mut holders {
        holder.query("SELECT pg_advisory_unlock_all()");
        sql(&url, &format!("SELECT pg_advisory_xact_lock({key})"));
    }
}

#[test]
fn a_transaction_does_not_commit_under_a_prolonged_lock_that_it_has_lost() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let url = cluster.url_at(&cluster.create("shop"), 1);
    sql(
        &url,
        "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 24)",
    );
    cluster.run("db split shop --partitions 2 --by hash --wait");
    for (node, partition) in
        cluster.show("shop")["partitions"].as_array().unwrap().iter().enumerate()
    {
        cluster.run(&format!("db move shop --partition {} --to {node} --wait", partition["id"]));
    }
    let holders = Vec::from_iter((1..=24).map(|key| {
        let mut wire = Wire::open(&url);
        // The key is at the home, and the row ties about half of the transactions to the other partition.
        wire.query(&format!(
            "BEGIN; DELETE FROM job WHERE id = {key}; SELECT pg_advisory_lock({key});
             SELECT pg_advisory_xact_lock({key}); SELECT pg_advisory_unlock({key})"
        ));
        (key, wire)
    }));
    cluster.kill(0);
    let lost = Vec::from_iter(holders.into_iter().filter_map(|(key, mut wire)| {
        let try_lock = format!("SELECT pg_try_advisory_xact_lock({key})");
        let is_free = eventually("a leader", || try_sql(&url, &try_lock).ok()) == "t";
        is_free.then(|| wire.query("COMMIT"))
    }));
    assert!(!lost.is_empty() && lost.iter().all(|it| it == "ERROR 40001 | ready I"), "{lost:?}");
}

#[test]
fn a_copy_that_times_out_as_it_begins_is_ready_once() {
    let cluster = Cluster::start_with("--rtt 100ms");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int)");
    let mut wire = Wire::open(&cluster.url_at(&url, (cluster.leader("shop") + 1) % 3));
    for millis in [30, 60, 90] {
        wire.query(&format!("SET statement_timeout = {millis}"));
        wire.say(&["parse - COPY t FROM STDIN", "bind - -", "execute -", "sync"]);
        let heard = [(); 3].map(|()| wire.hear_one());
        if heard[2] == "copy in" {
            assert_eq!(wire.hear_one(), "ERROR 57014");
            wire.say(&["copy-data 1\\n", "copy-done", "sync"]);
        }
        assert_eq!(wire.hear(), "ready I");
        assert_eq!(wire.query(""), "empty | ready I");
    }
}

#[test]
fn a_commit_is_answered_in_full_by_a_node_that_is_stopping() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t (id int)");
    let node = (cluster.leader("shop") + 1) % 3;
    let [mut writer, mut idler] = [(); 2].map(|()| Wire::open(&cluster.url_at(&url, node)));
    writer.query("BEGIN; INSERT INTO t VALUES (1)");
    cluster.signal(node, rustix::process::Signal::TERM);
    assert_eq!(idler.hear(), "FATAL 57P01 | closed");
    writer.say(&["parse - COMMIT", "bind - -", "execute -", "sync"]);
    assert_eq!(writer.hear(), "parsed | bound | COMMIT | ready I");
    assert_eq!(writer.hear(), "FATAL 57P01 | closed");
}

#[test]
fn a_read_only_transaction_holds_its_advisory_locks_until_it_ends() {
    on_both(|url| {
        let (mut reader, _rival) = (Wire::open(url), locking(url, 3));
        reader.query("BEGIN READ ONLY; SELECT FROM pg_class");
        let locks = "SELECT FROM pg_advisory_xact_lock(1), pg_advisory_xact_lock_shared(2)";
        assert_eq!(reader.query(locks), "columns | row | SELECT 1 | ready T");
        assert!(reader.query("SELECT pg_try_advisory_xact_lock(3)").contains("row f"));
        reader.query("SELECT pg_advisory_unlock_all()");
        assert!(!is_free(url, 1) && !is_free(url, 2));
        assert_eq!(sql(url, "SELECT pg_try_advisory_xact_lock_shared(2)"), "t");
        assert_eq!(reader.query("COMMIT"), "COMMIT | ready I");
        sql(
            url,
            "SET lock_timeout = '60s'; SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)",
        );
    });
}

#[test]
fn a_transaction_that_has_written_has_an_id() {
    on_both(|url| {
        sql(url, "CREATE TABLE t (id int PRIMARY KEY)");
        let has_id = "SELECT pg_current_xact_id_if_assigned() IS NOT NULL";
        assert_eq!(sql(url, &format!("SELECT FROM t; {has_id}")), "f");
        assert_eq!(sql(url, &format!("CREATE TABLE u (); {has_id}")), "t");
        let id = sql(url, "INSERT INTO t VALUES (1); SELECT txid_current_if_assigned()");
        assert_eq!(sql(url, &format!("SELECT txid_status({id})")), "committed");
    });
}
