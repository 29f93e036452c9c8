//! Cursors that are read on after their own transaction has written.

use postgres::error::SqlState;
use postgres::{Client, SimpleQueryMessage};

use crate::harness::{Cluster, connect, open_write, sql};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, k int, v int); CREATE INDEX ON t (k);
    INSERT INTO t SELECT g, g * 7 % 6000, g FROM generate_series(1, 6000) g;
    CREATE FUNCTION v_of(int) RETURNS int STABLE LANGUAGE sql AS 'SELECT v FROM t WHERE id = $1'";
const QUERIES: [&str; 9] = [
    "SELECT id, v FROM t",
    "SELECT id, v FROM t WHERE v % 3 <> 0",
    "SELECT id, v FROM t ORDER BY id DESC",
    "SELECT k, v FROM t WHERE k < 3000 ORDER BY k LIMIT 2500",
    "SELECT id, k FROM t ORDER BY k OFFSET 10",
    "SELECT DISTINCT v / 2, 0 FROM t",
    "SELECT v / 2, count(*) FROM t GROUP BY 1",
    "SELECT a.id, b.v FROM t a JOIN t b ON b.id = a.k",
    "SELECT id, v_of(k) FROM t WHERE id < 400",
];
const WRITES: &str =
    "UPDATE t SET v = -v, k = k + 1 WHERE id % 50 = 0; DELETE FROM t WHERE id % 70 = 1;
    INSERT INTO t SELECT g, g % 6000, 1 FROM generate_series(7000, 7050) g";

fn rows(client: &mut Client, statements: &str) -> Vec<String> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => Some(format!("{:?}", (row.get(0), row.get(1)))),
        _ => None,
    };
    let mut rows =
        Vec::from_iter(client.simple_query(statements).unwrap().into_iter().filter_map(row));
    rows.sort();
    rows
}

#[test]
fn a_cursor_shows_no_later_write_however_far_it_has_been_read() {
    let cluster = Cluster::start();
    let urls = [cluster.create("whole"), cluster.create("split")];
    urls.iter().for_each(|url| drop(sql(url, SCHEMA)));
    cluster.run("db split split --partitions 3 --by hash");
    for url in urls {
        let mut client = connect(&url).unwrap();
        for query in QUERIES {
            let before = rows(&mut client, query);
            for fetch in
                ["", "FETCH 1 c;", "FETCH 300 c;", "FETCH 2000 c;", "FETCH 1 c; REINDEX TABLE t;"]
            {
                let script = format!(
                    "BEGIN; DECLARE c CURSOR FOR {query}; {fetch} {WRITES}; FETCH 5 c;
                    UPDATE t SET v = 0 WHERE id % 100 < 2; FETCH ALL c; ROLLBACK"
                );
                assert!(rows(&mut client, &script) == before, "{script} at {url}");
            }
        }
    }
}

#[test]
fn a_cursor_outlasts_another_statement_that_is_cancelled() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT 1 AS id, 0 AS n; CREATE TABLE log (note text)");
    for slow in ["INSERT INTO log SELECT pg_sleep(600)", "DO 'BEGIN PERFORM pg_sleep(600); END'"] {
        let (mut client, mut writer) =
            (connect(&url).unwrap(), open_write(&url, "UPDATE t SET n = 1"));
        let before = rows(&mut client, "TABLE t");
        rows(&mut client, "BEGIN; INSERT INTO log VALUES (''); DECLARE c CURSOR FOR TABLE t");
        rows(&mut client, "SAVEPOINT s; SET LOCAL statement_timeout = 300");
        assert_eq!(client.simple_query(slow).unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        rows(&mut writer, "ROLLBACK");
        assert_eq!(rows(&mut client, "ROLLBACK TO s; FETCH ALL c; ROLLBACK"), before);
    }
}

#[test]
fn idle_cursors_do_not_multiply_the_memory_of_a_write() {
    let cluster = Cluster::start_with("--node-memory 1GiB");
    let url = cluster.create("shop");
    sql(&url, "CREATE TABLE t AS SELECT repeat('x', 1000) AS note FROM generate_series(1, 10000)");
    let declare = |n| format!("DECLARE c{n} CURSOR FOR SELECT 1 FROM t LIMIT 1; MOVE c{n};");
    let cursors = String::from_iter((0..100).map(declare));
    sql(&url, &format!("BEGIN; {cursors} UPDATE t SET note = ''; COMMIT"));
    assert_eq!(sql(&url, "SELECT max(length(note)) FROM t"), "0");
}

#[test]
fn a_held_cursor_writes_nothing_ahead_of_its_fetch() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(
        &url,
        "CREATE TABLE log (n int);
         CREATE FUNCTION define() RETURNS int LANGUAGE sql AS 'CREATE TABLE more (); SELECT 2';
         CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1) RETURNING n';
         CREATE FUNCTION veiled(n int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
             IF n = 1 THEN RETURN note(n); ELSIF n = 2 THEN RETURN define(); END IF;
             RETURN n;
         EXCEPTION WHEN OTHERS THEN RETURN -1; END $$",
    );
    let mut client = connect(&url).unwrap();
    for kind in ["CURSOR WITH HOLD", "SCROLL CURSOR"] {
        let declare = |n| {
            format!("BEGIN; INSERT INTO log VALUES (0); DECLARE c {kind} FOR SELECT veiled({n}), 0")
        };
        for writes in [1, 2] {
            let error = client.simple_query(&declare(writes)).unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
            rows(&mut client, "ROLLBACK");
        }
        let fetched = rows(&mut client, &format!("{}; FETCH ALL c; ROLLBACK", declare(3)));
        assert_eq!(fetched, rows(&mut client, "SELECT 3, 0"));
    }
}

#[test]
fn a_cursor_has_no_effect_ahead_of_its_fetch() {
    let cluster = Cluster::start();
    let url = cluster.create("shop");
    sql(
        &url,
        "CREATE SEQUENCE ids; CREATE TABLE t AS SELECT generate_series(1, 3) AS n;
         CREATE FUNCTION note() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (9) RETURNING n';
         CREATE FUNCTION plain(n int) RETURNS int STABLE SET search_path = '' LANGUAGE sql AS 'SELECT n'",
    );
    let mut client = connect(&url).unwrap();
    let effects = [
        "nextval('ids')",
        "setval('ids', 7)",
        "pg_advisory_xact_lock(1)",
        "pg_try_advisory_lock(1)",
        "pg_notify('news', '')",
        "set_config('shop.till', '1', false)",
        "note()",
    ];
    // The first two are read when they are declared, and the last before the DDL.
    let cursors = [
        "CURSOR WITH HOLD FOR SELECT f(n), 0 FROM t",
        "SCROLL CURSOR FOR SELECT f(n), 0 FROM t",
        "CURSOR FOR SELECT n, 0 FROM t WHERE f(n) > 0; CREATE TABLE more ()",
    ];
    for effect in effects {
        let body =
            format!("BEGIN PERFORM {effect}; RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -1; END");
        sql(
            &url,
            &format!(
                "CREATE OR REPLACE FUNCTION f(n int) RETURNS int STABLE LANGUAGE plpgsql AS $${body}$$"
            ),
        );
        for cursor in cursors {
            let error =
                client.simple_query(&format!("BEGIN; DECLARE c {cursor}; FETCH c")).unwrap_err();
            assert_eq!(
                error.code(),
                Some(&SqlState::FEATURE_NOT_SUPPORTED),
                "{effect} in {cursor}"
            );
            rows(&mut client, "ROLLBACK");
        }
    }
    assert_eq!(
        sql(&url, "SELECT nextval('ids'), pg_try_advisory_lock(1)"),
        sql(&url, "SELECT 1, true")
    );
    for cursor in cursors.map(|it| it.replace("f(n)", "plain(n)")) {
        assert_eq!(
            rows(&mut client, &format!("BEGIN; DECLARE c {cursor}; FETCH ALL c; ROLLBACK")).len(),
            3
        );
    }
    // Outside a block nothing can come in between.
    rows(&mut client, "DECLARE c CURSOR WITH HOLD FOR SELECT f(1), nextval('ids')");
    assert_eq!(rows(&mut client, "FETCH c"), rows(&mut client, "SELECT 1, 2"));
}
