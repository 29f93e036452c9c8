//! Portals, notices and pings, where what the gateway keeps could differ from what PostgreSQL does.

use std::thread::sleep;
use std::time::Duration;

use crate::harness::{Cluster, eventually, sql};
use crate::reference::Postgres;
use crate::wire::Wire;

const SCHEMA: &str = "CREATE SCHEMA one; CREATE SCHEMA two; CREATE TABLE names (name text);
    CREATE TABLE one.t AS SELECT 1 AS a; CREATE TABLE two.t AS SELECT 2 AS a;
    CREATE FUNCTION by_path() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE t); END';
    CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE one.t SET a = a + 100 RETURNING 0'";
const REPATH: &str = "bind p s / sync / query SET search_path = two / execute p / sync";
const CONVERSATIONS: [&str; 18] = [
    "query BEGIN; SET search_path = one / parse s TRUNCATE t / $REPATH / query TABLE two.t",
    "query BEGIN; SET search_path = one / parse s SELECT a INTO u FROM t / $REPATH / query TABLE two.u",
    "query BEGIN; SET search_path = one / parse s TABLE t / $REPATH",
    "query BEGIN; SET search_path = one / parse s DELETE FROM t / $REPATH / query TABLE two.t",
    "query BEGIN; SET search_path = one / parse s SELECT a, public.by_path(), current_schema() FROM t / $REPATH",
    "query BEGIN; SET search_path = one / parse s COPY t TO STDOUT / $REPATH",
    "query SET client_encoding = LATIN1 / parse - SET client_encoding = UTF8 / $RUN / parse - SELECT length('Müller') / $RUN / sync",
    "query BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 10) / execute c 3 / sync / query FETCH ABSOLUTE 5 c",
    "parse - DELETE FROM names RETURNING * / bind - - / execute - 5 / execute - 5 / sync",
    "parse - INSERT INTO names VALUES ('a') RETURNING * / bind - - / execute - 5 / execute - 5 / sync",
    "query DO $$BEGIN FOR i IN 1..1000 LOOP RAISE DEBUG 'row'; END LOOP; RAISE WARNING 'end'; END$$",
    "query DO $$BEGIN FOR i IN 1..3000 LOOP RAISE NOTICE 'row'; END LOOP; RAISE WARNING 'end'; END$$",
    "query SET DateStyle = 'SQL, DMY' / query DECLARE c CURSOR WITH HOLD FOR SELECT date '2020-01-02', NULL, ARRAY[date '2020-03-04'] / query SET DateStyle = 'SQL, MDY' / query FETCH c",
    "query SET client_encoding = LATIN1 / query DECLARE c CURSOR WITH HOLD FOR SELECT chr(233) / query SET client_encoding = UTF8 / query FETCH c",
    "query DECLARE c CURSOR WITH HOLD FOR SELECT timestamptz '2020-01-02 03:04Z' / query SET TimeZone = 'Asia/Tokyo' / query FETCH c",
    "query SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata' / query DECLARE c CURSOR WITH HOLD FOR SELECT t, ARRAY[t] FROM to_timestamp(1e9) t / query SET extra_float_digits = 0 / query FETCH c",
    "query SET DateStyle = Postgres; SET TimeZone = 'Asia/Shanghai' / query DECLARE c CURSOR WITH HOLD FOR SELECT t, tstzrange(t, NULL) FROM to_timestamp(1e9) t / query SET TimeZone = UTC / query FETCH c",
    "query PREPARE p (int) AS SELECT $1 / query BEGIN; DECLARE c CURSOR FOR TABLE one.t; EXECUTE p (bump()); FETCH c",
];

fn converse(url: &str, conversation: &str) -> Vec<String> {
    let conversation =
        conversation.replace("$REPATH", REPATH).replace("$RUN", "bind - - / execute -");
    let (lines, mut wire) = (Vec::from_iter(conversation.split(" / ")), Wire::open(url));
    let exchange = |lines| {
        wire.say(lines);
        wire.hear()
    };
    lines.split_inclusive(|it| *it == "sync" || it.starts_with("query")).map(exchange).collect()
}

#[test]
fn portals_and_notices_are_as_in_postgresql() {
    let (cluster, postgres) = (Cluster::start(), Postgres::start());
    let (ours, theirs) = (cluster.create("shop"), postgres.create("shop"));
    sql(&ours, SCHEMA);
    sql(&theirs, SCHEMA);
    for it in CONVERSATIONS {
        assert_eq!(converse(&ours, it), converse(&theirs, it), "{it}");
    }
}

#[test]
fn a_client_is_not_idle_before_its_sync_and_hears_of_notices_that_are_left_out() {
    let cluster = Cluster::start();
    let limit = ["idle_in_transaction_session_timeout", "50"];
    let mut wire = Wire::open_with(&cluster.create("shop"), &limit).unwrap();
    wire.say(&["parse - VALUES (1), (2)", "bind - -", "execute - 1", "flush"]);
    sleep(Duration::from_millis(500));
    wire.say(&["execute -", "sync"]);
    assert!(wire.hear().contains("row 2"));
    let heard = wire.query(
        "DO $$BEGIN FOR i IN 1..50 LOOP RAISE NOTICE '%', repeat('x', 400000); END LOOP; RAISE WARNING 'end'; END$$",
    );
    assert!(heard.ends_with("WARNING 54000 | WARNING 01000 | DO | ready I"), "{heard}");
}

#[test]
fn no_ping_succeeds_once_an_advisory_lock_is_lost() {
    let cluster = Cluster::start();
    cluster.run("fleet autopilot off");
    let (url, leader) = (cluster.create("shop"), cluster.leader("shop"));
    let url = cluster.url_at(&url, (leader + 1) % 3);
    let (open, failed) = ("BEGIN; SAVEPOINT s; SELECT 1", "BEGIN; SAVEPOINT s; SELECT 1 / 0");
    let pings: [(&str, &[&str]); _] = [
        ("", &["query"]),
        ("", &["query -- ping"]),
        ("", &["query SHOW TimeZone"]),
        ("", &["query BEGIN; COMMIT"]),
        ("", &["sync"]),
        ("", &["flush", "sync"]),
        ("", &["close-statement -", "sync"]),
        ("", &["query ROLLBACK"]),
        ("", &["query COMMIT"]),
        ("", &["parse - ROLLBACK", "bind - -", "execute -", "sync"]),
        ("PREPARE p AS SELECT 1", &["describe-statement p", "sync"]),
        ("BEGIN", &["query COMMIT"]),
        (open, &["query ROLLBACK"]),
        (open, &["query SAVEPOINT t"]),
        (open, &["query RELEASE s"]),
        (open, &["sync"]),
        (failed, &["query ROLLBACK TO s"]),
        (failed, &["query COMMIT"]),
    ];
    let holders = Vec::from_iter(pings.iter().enumerate().map(|(key, (state, ping))| {
        let mut wire = Wire::open(&url);
        wire.query(&format!("SELECT pg_advisory_lock({key})"));
        wire.query(state);
        wire.say(ping);
        let heard = wire.hear();
        assert!(heard.contains("ready") && !heard.contains("ERROR"), "{ping:?}: {heard}");
        wire.query("ROLLBACK; DEALLOCATE ALL");
        wire.query(state);
        wire
    }));
    cluster.kill(leader);
    eventually("a new leader", || {
        (sql(&url, "SELECT pg_try_advisory_lock(0)") == "t").then_some(())
    });
    for (mut wire, (state, ping)) in holders.into_iter().zip(pings) {
        wire.say(ping);
        let heard = wire.hear();
        assert!(heard.ends_with("FATAL 57P01 | closed"), "{state}, {ping:?}: {heard}");
    }
}
